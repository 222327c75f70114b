//! Measures of texts that are lengths of time, such as `1.5s`, and the values that a measure skips.
//!
//! Only the rows can tell whether a field has numbers or durations. So for each field that is measured,
//! the scan also counts its values, its numbers and its durations. If it has durations, a second scan
//! measures those:
//!
//! - Under a key that names a unit, as `took_ms` does, they join the numbers, in that unit.
//! - Under any other, a bare number has no unit to be added in. Whichever kind has more values is
//!   measured, durations in nanoseconds, and the other is reported as skipped.
//!
//! All the matches decide that. So if the scan dropped groups for a `limit`, they are counted anew.

use stratum_model::Nanos;
use stratum_plan::{Extraction, Measure, Output, Scalar};

use super::{Cell, Computed, Stats};
use crate::{
    mistake::{Mistake, Result},
    quantity::{in_unit, stated_nanoseconds},
};

/// The counts of a field's values, of its numbers and of its durations.
const COUNTS_EACH: usize = 3;

/// A field of texts that some measures read as numbers.
#[derive(Clone, Debug)]
pub(super) struct Measured {
    text: Scalar,
    /// The length of the unit that its key ends in.
    unit: Option<Nanos>,
    /// Those of its measures.
    columns: Vec<usize>,
    /// Whether those take its durations.
    as_durations: bool,
    /// Of a filter that compares one of them with a duration. It stands if they take bare numbers.
    needs_durations: Option<Mistake>,
}

impl Measured {
    /// `units` are those of all the columns, of which `measures` are the last.
    pub fn of(measures: &[Measure], units: &[Option<Nanos>]) -> Vec<Self> {
        let mut fields = Vec::<Self>::new();
        for (measure, column) in measures.iter().zip(units.len() - measures.len()..) {
            let Some(Scalar::Number(text)) = measure.argument() else {
                continue;
            };
            match fields.iter_mut().find(|it| it.text == **text) {
                Some(field) => field.columns.push(column),
                None => fields.push(Self {
                    text: (**text).clone(),
                    unit: units[column],
                    columns: vec![column],
                    as_durations: false,
                    needs_durations: None,
                }),
            }
        }
        fields
    }

    /// What its measures take once they take durations.
    fn durations(&self) -> Scalar {
        match self.unit {
            None => stated_nanoseconds(self.text.clone()),
            unit => in_unit(self.text.clone(), unit),
        }
    }
}

impl Stats {
    /// They follow the measures that are shown.
    pub(super) fn hidden_counts(&self) -> impl Iterator<Item = Measure> {
        self.measured
            .iter()
            .flat_map(|Measured { text, .. }| -> [_; COUNTS_EACH] {
                let numbers = Scalar::Number(text.clone().into());
                [
                    text.clone(),
                    numbers,
                    text.clone().extract(Extraction::Nanoseconds),
                ]
                .map(Measure::Count)
            })
    }

    /// The place after those in the scan's answer.
    pub(super) fn end_of_counts(&self) -> usize {
        self.names.len() + COUNTS_EACH * self.measured.len()
    }

    /// Notes that a filter compares the column with a duration, which is a `mistake` unless it measures those.
    pub(super) fn expect_durations(&mut self, column: usize, mistake: Mistake) -> Result<()> {
        match self
            .measured
            .iter_mut()
            .find(|it| it.columns.contains(&column))
        {
            Some(field) => field.needs_durations = Some(mistake),
            None => return Err(mistake),
        }
        Ok(())
    }

    /// Whether a scan that gave so many groups may have dropped some that decide what a measure takes.
    pub fn needs_totals(&self, groups: usize) -> bool {
        let is_cut = !self.keys.is_empty() && self.cut().is_some_and(|(_, limit)| groups >= limit);
        is_cut && self.measured.iter().any(|it| it.unit.is_none())
    }

    /// Of the scan for those: the hidden counts of all the matches.
    pub(crate) fn totals_output(&self) -> Output {
        Output::Groups {
            keys: Vec::new(),
            measures: self.hidden_counts().collect(),
        }
    }

    /// The same step for a second scan, if a field has durations. The first one's `columns` show
    /// that, unless it [needs](Self::needs_totals) `totals`.
    pub fn with_durations(
        &self,
        columns: &[Vec<Cell>],
        totals: Option<&[Vec<Cell>]>,
    ) -> Result<Option<Self>> {
        let hidden = totals.unwrap_or(&columns[self.names.len()..]);
        let mut again = self.clone();
        for (at, field) in again.measured.iter_mut().enumerate() {
            let [_, numbers, durations] = counts(at, hidden, 0..hidden[0].len());
            field.as_durations = durations > 0 && (field.unit.is_some() || durations >= numbers);
            if field.as_durations {
                for column in &field.columns {
                    let argument = again.measures[column - self.keys.len()].argument_mut();
                    *argument.expect("it reads the field") = field.durations();
                }
            } else if let Some(mistake) = field.needs_durations.clone().filter(|_| numbers > 0) {
                return Err(mistake);
            }
        }
        Ok(again
            .measured
            .iter()
            .any(|it| it.as_durations)
            .then_some(again))
    }

    /// For each column that is shown, how many values of the groups in `rows` its measure left out.
    /// `None` unless it reads texts as numbers.
    pub fn skipped(&self, columns: &[Vec<Cell>], rows: &[usize]) -> Vec<Option<i64>> {
        let hidden = &columns[self.names.len()..];
        let of_field = |(at, field): (usize, &Measured)| {
            let [values, numbers, durations] = counts(at, hidden, rows.iter().copied());
            match (field.as_durations, field.unit) {
                (false, _) => values - numbers,
                (true, None) => values - durations,
                (true, Some(_)) => values - numbers - durations,
            }
        };
        let skipped = |column: &usize| {
            let operands = match self.computed.get(column) {
                Some(Computed::Formula(formula)) => formula.columns(),
                _ => vec![*column],
            };
            let fields = self.measured.iter().enumerate();
            let fields = fields.filter(|it| it.1.columns.iter().any(|it| operands.contains(it)));
            fields.map(of_field).reduce(|all, more| all + more)
        };
        self.shown.iter().map(skipped).collect()
    }

    /// Whether the column measures durations that were texts, in nanoseconds.
    pub(super) fn is_in_nanoseconds(&self, column: usize) -> bool {
        let mut in_nanoseconds = self
            .measured
            .iter()
            .filter(|it| it.as_durations && it.unit.is_none());
        in_nanoseconds.any(|it| it.columns.contains(&column))
    }
}

/// Of the field with this number, in some groups. `hidden` starts with the hidden counts.
fn counts(
    field: usize,
    hidden: &[Vec<Cell>],
    rows: impl Iterator<Item = usize> + Clone,
) -> [i64; COUNTS_EACH] {
    std::array::from_fn(|count| {
        let column = &hidden[COUNTS_EACH * field + count];
        rows.clone().map(|row| column[row].as_stored().1).sum()
    })
}
