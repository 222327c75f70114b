//! Chooses the times that a selection is compared with, unless the caller does.
//!
//! A rare operation needs many usual runs before a change in it can be told from chance, and the
//! minutes next to an incident often hold another bout of it. So the baseline has as many rows as can
//! be afforded, the nearest first.

use itertools::Itertools;
use stratum_model::TimeRange;

/// The selection, widened by the nearest `steps` while those have at most `rows_max` rows in all.
/// A step is some times and their rows.
pub fn widened(selection: TimeRange, steps: &[(TimeRange, f64)], rows_max: f64) -> TimeRange {
    let distance = |it: TimeRange| (selection.min - it.max).max(it.min - selection.max);
    let around = steps.iter().filter(|it| !selection.covers(it.0));
    let nearest = around.sorted_by_key(|it| (distance(it.0), it.0.min));
    let taken = nearest.scan(0.0, |rows, step| {
        *rows += step.1;
        (*rows <= rows_max).then_some(step.0)
    });
    taken.fold(selection, TimeRange::hull)
}
