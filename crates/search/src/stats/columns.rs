//! What the columns of a `stats` step mean, so that whoever draws them need not guess.

use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Nanos;
use stratum_plan::{Fixed, Measure, Scalar};

use super::{GroupStep, Key, Stats};
use crate::time::Steps;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// The start of a step of time. At most one column is.
    Time,
    Group,
    /// A measure that is 0 for a group without rows.
    Count,
    /// One that such a group lacks.
    Measure,
}

impl Stats {
    /// Of each column that is shown.
    pub fn roles(&self) -> Vec<Role> {
        let time = self.time_column().map(|(place, _)| place);
        let role = |(place, &column): (usize, &usize)| match self.measure_in(column) {
            None if Some(place) == time => Role::Time,
            None => Role::Group,
            _ if self.is_formula(column) => Role::Measure,
            Some(Measure::CountRows | Measure::Count(_) | Measure::CountDistinct(_)) => Role::Count,
            Some(_) => Role::Measure,
        };
        self.shown.iter().enumerate().map(role).collect()
    }

    /// Whether the column that is shown at this place counts every row.
    pub fn counts_all_rows(&self, place: usize) -> bool {
        let column = self.shown[place];
        matches!(self.measure_in(column), Some(Measure::CountRows))
            && !self.computed.contains_key(&column)
    }

    /// Of the column whose role is [`Role::Time`].
    pub fn step(&self, steps: Steps) -> Option<Nanos> {
        let (_, length) = self.time_column()?;
        Some(length.unwrap_or(steps.length))
    }

    /// For each column that is shown, whether it measures or buckets durations, in nanoseconds.
    pub fn durations(&self) -> impl Iterator<Item = bool> {
        let is_duration = |value: &Scalar| match value {
            Scalar::Float(value) => value.is(Fixed::Duration),
            value => value.is(Fixed::Duration),
        };
        let shown = self.shown.iter();
        shown.map(move |&column| match self.measure_in(column) {
            None => matches!(self.keys[column], Key::Value(Scalar::RoundedDown(_))),
            Some(
                Measure::Min(of)
                | Measure::Max(of)
                | Measure::Sum(of)
                | Measure::Average(of)
                | Measure::Percentile(of, _),
            ) => is_duration(of) || self.is_in_nanoseconds(column),
            Some(_) => false,
        })
    }

    /// Whether an answer of so many rows surely has every group that has any.
    pub fn keeps_every_group(&self, rows: usize) -> bool {
        self.steps.iter().all(|step| match step {
            GroupStep::Where(_) => false,
            GroupStep::Sort(_) => true,
            GroupStep::Limit(limit) => rows < *limit,
        })
    }

    pub(super) fn measure_in(&self, column: usize) -> Option<&Measure> {
        self.measures.get(column.checked_sub(self.keys.len())?)
    }

    /// Its place among the columns that are shown, and the length that it names.
    fn time_column(&self) -> Option<(usize, Option<Nanos>)> {
        let mut shown = self.shown.iter().enumerate();
        shown.find_map(|(place, &column)| match self.keys.get(column)? {
            Key::Time(length) => Some((place, *length)),
            Key::Value(_) => None,
        })
    }
}
