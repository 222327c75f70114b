//! Guesses at how many rows a request finds, good only for comparing two.

use stratum_format::{Column, Fixed, Group};
use stratum_model::TimeRange;

use crate::{Comparison, Condition, Predicate, ScanRequest};

/// The share of rows that any test passes of which nothing more is known.
pub const SELECTIVITY_DEFAULT: f64 = 0.2;

impl ScanRequest {
    /// How many rows pass its predicate, given how many the files that overlap a range have.
    pub fn rows_expected(&self, rows_in: impl FnOnce(TimeRange) -> u64) -> u64 {
        let condition = Condition::of(&self.predicate);
        if condition.names_ids() {
            return Group::ROWS_MAX as u64 / 16;
        }
        let selectivity = |test: &Predicate| {
            let reads_only = |column| test.columns().all(|read| read == Column::Fixed(column));
            match (
                reads_only(Fixed::Service),
                reads_only(Fixed::severity(self.signal)),
            ) {
                (true, _) => 0.05,
                (_, true) if passes_only_errors(test) => 0.02,
                (_, true) => 1.0,
                _ => SELECTIVITY_DEFAULT,
            }
        };
        let share: f64 = self.predicate.conjuncts().iter().map(selectivity).product();
        (rows_in(self.times.intersection(condition.times())) as f64 * share).ceil() as u64
    }
}

fn passes_only_errors(test: &Predicate) -> bool {
    let is_error = |name: &crate::Literal| matches!(name.as_text(), Some("ERROR" | "FATAL"));
    match test {
        Predicate::Or(parts) => parts.iter().all(passes_only_errors),
        Predicate::Compare(_, Comparison::Equal, name) => is_error(name),
        Predicate::In(_, names) => names.iter().all(is_error),
        _ => false,
    }
}
