//! Keeps a `sum`, `min` or `max` of integers exact where a float would round it.
//!
//! An attribute is text, and is measured as a float. Measures that are not shown follow the others in
//! the scan's answer:
//!
//! 1. The first scan has the least and the greatest value of each sum, since large values can cancel.
//! 2. If a column has a value or a result beyond 2⁵³, a second scan also measures its integers alone.
//! 3. Each group takes that measure, unless a number that is no integer took part in its result.
//!
//! The second scan fails if the integers of any group overflow. That sum then stays a float.

use stratum_plan::{Measure, Scalar};

use super::{Cell, Stats};
use crate::quantity::EXACT_FLOAT_MAX;

/// Of each column that is measured as integers too: that measure, and the counts of its numbers and of
/// its integers.
const HIDDEN_EACH: usize = 3;

impl Stats {
    pub(super) fn hidden_measures(&self) -> Vec<Measure> {
        if self.doubled.is_empty() {
            let summed = self.measures.iter().filter_map(summed);
            return Vec::from_iter(
                summed.flat_map(|it| [Measure::Min, Measure::Max].map(|of| of(it.clone()))),
            );
        }
        let hidden = |&column: &usize| -> [Measure; HIDDEN_EACH] {
            let measure = &self.measures[column - self.keys.len()];
            let integers = of_integers(measure).expect("no other is rounded");
            let [all, some] =
                [measure, &integers].map(|it| it.argument().cloned().map(Measure::Count));
            [Some(integers), all, some].map(|it| it.expect("both have an argument"))
        };
        self.doubled.iter().flat_map(hidden).collect()
    }

    /// The same step with the measures for a second scan, if the first one's `columns` call for it.
    pub fn with_integers(&self, columns: &[Vec<Cell>]) -> Option<Self> {
        let size = |cell: &Cell| cell.number().map_or(0.0, |it| it.float.abs());
        let largest = |column: &Vec<Cell>| column.iter().map(size).fold(0.0, f64::max);
        let mut bounds = columns[self.end_of_counts()..].iter().map(largest);
        let mut doubled = Vec::new();
        for (measure, column) in self.measures.iter().zip(self.keys.len()..) {
            let (result, is_sum) = (largest(&columns[column]), summed(measure).is_some());
            let reached = bounds
                .by_ref()
                .take(if is_sum { 2 } else { 0 })
                .fold(result, f64::max);
            // A sum that overflowed would fail, and that of the floats is only near it.
            let fits = !is_sum || result < 0.999 * i64::MAX as f64;
            if of_integers(measure).is_some() && fits && reached >= EXACT_FLOAT_MAX {
                doubled.push(column);
            }
        }
        (!doubled.is_empty()).then(|| Self {
            doubled,
            ..self.clone()
        })
    }

    /// For each sum that is measured as integers: its column, and the step with no other such measure.
    pub fn sums_alone(&self) -> Vec<(usize, Self)> {
        let is_sum = |&&column: &&usize| self.measure_in(column).and_then(summed).is_some();
        let alone = |&column: &usize| {
            let doubled = vec![column];
            (
                column,
                Self {
                    doubled,
                    ..self.clone()
                },
            )
        };
        self.doubled.iter().filter(is_sum).map(alone).collect()
    }

    /// Leaves the column to floats.
    pub fn keep_rounded(&mut self, column: usize) {
        self.doubled.retain(|&it| it != column);
    }

    /// Of the second scan's `columns`, the place and the exact values of each that was in doubt.
    /// One that has only integers is shown so in SQL from now on.
    pub fn exact_columns(&mut self, columns: &[Vec<Cell>]) -> Vec<(usize, Vec<Cell<'static>>)> {
        let hidden = columns[self.end_of_counts()..].as_chunks::<HIDDEN_EACH>().0;
        let mut exact = Vec::new();
        for (&column, [integers, all, some]) in self.doubled.iter().zip(hidden) {
            let measure = &mut self.measures[column - self.keys.len()];
            // At the end of the integers' range, a number beyond it rounds to the same float.
            let is_within_range = |float: f64| match *measure {
                Measure::Min(_) => float > i64::MIN as f64,
                Measure::Max(_) => float < i64::MAX as f64,
                _ => false,
            };
            let cell = |row: usize| match (&columns[column][row], &integers[row]) {
                (&Cell::Float(float), &Cell::Integer(integer))
                    if all[row] == some[row]
                        || is_within_range(float) && integer as f64 == float =>
                {
                    Cell::Integer(integer)
                }
                (&Cell::Float(float), _) => Cell::Float(float),
                _ => Cell::Null,
            };
            let cells = Vec::from_iter((0..integers.len()).map(cell));
            if !cells.iter().any(|it| matches!(it, Cell::Float(_))) {
                *measure = of_integers(measure).expect("no other is rounded");
            }
            exact.push((column, cells));
        }
        self.doubled.clear();
        exact
    }
}

/// The numbers that it adds up, if those are texts read as floats.
fn summed(measure: &Measure) -> Option<&Scalar> {
    match measure {
        Measure::Sum(numbers @ Scalar::Number(_)) => Some(numbers),
        _ => None,
    }
}

/// The same measure of only those values that are 64-bit integers.
fn of_integers(measure: &Measure) -> Option<Measure> {
    Some(match measure {
        Measure::Sum(Scalar::Number(of)) => Measure::Sum(Scalar::Integer(of.clone())),
        Measure::Min(Scalar::Number(of)) => Measure::Min(Scalar::Integer(of.clone())),
        Measure::Max(Scalar::Number(of)) => Measure::Max(Scalar::Integer(of.clone())),
        _ => return None,
    })
}
