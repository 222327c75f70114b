//! Decides what is worth adding up, and what is worth keeping at all.
//!
//! A list by long periods is small because many rows fall into each cell. Where few would, it costs
//! as much as the rows and saves nothing. The decisions are made from the few seconds of rows that
//! one merge sees, so they go by rates and shares, which those tell well, and not by sizes.

use super::{draft::Count, service::ServiceRows};
use crate::Resolution;

/// A template with no more rows than this in one merge is rare, and so is a phrase with no more cells.
pub(super) const RARE_MAX: usize = 3;
/// A service's ten seconds are sparse if they have fewer rows: it is quiet, or they came late.
const ROWS_IN_DENSE_TICK_MIN: i64 = 100;
/// A term is sparse if it has no more cells than this in each ten seconds. A day of it is then 50 kB.
const CELLS_IN_SPARSE_TICK_MAX: usize = 4;
/// A cell takes about two bytes, and a row forty.
const CELLS_PER_ROW_MAX: f64 = 0.4;
/// Fewer rows are mostly different in any service.
const ROWS_TO_JUDGE_TEMPLATES: usize = 1_000;
const TEMPLATES_PER_ROW_MAX: f64 = 0.35;

/// Not if most rows have a template to themselves, as in an access log.
pub(super) fn has_templates_worth_keeping(service: &ServiceRows) -> bool {
    let rows = service.rows.len();
    rows < ROWS_TO_JUDGE_TEMPLATES
        || f64::from(service.templates.len()) <= rows as f64 * TEMPLATES_PER_ROW_MAX
}

/// By tick. `None` for one that has no rows.
pub(super) fn sparse_ticks(counts: &[Count]) -> Vec<Option<bool>> {
    let mut rows = vec![
        0;
        counts
            .iter()
            .map(|it| usize::from(it.1.period) + 1)
            .max()
            .unwrap_or(0)
    ];
    counts
        .iter()
        .for_each(|(_, cell)| rows[usize::from(cell.period)] += cell.count);
    rows.into_iter()
        .map(|rows| (rows > 0).then_some(rows < ROWS_IN_DENSE_TICK_MIN))
        .collect()
}

/// Whether all the counts of a word, a value or the start of a phrase are few enough to be sparse.
pub(super) fn is_name_sparse(counts: &[Count]) -> bool {
    counts.len() <= CELLS_IN_SPARSE_TICK_MAX || {
        let mut ticks = Vec::from_iter(counts.iter().map(|(_, cell)| cell.period));
        ticks.sort_unstable();
        let is_few = |same: &[u16]| same.len() <= CELLS_IN_SPARSE_TICK_MAX;
        ticks.chunk_by(PartialEq::eq).all(is_few)
    }
}

/// Whether a whole period of a list would have few cells for its rows.
///
/// `shapes` are a sample of them, in order. If a shape has `n` of a period's rows, and they fall on
/// `s` streams at random, they are expected to fill `s × (1 − e^(−n/s))` cells.
pub(super) fn is_list_small(
    shapes: &[Count],
    streams: usize,
    rows_per_second: f64,
    resolution: Resolution,
) -> bool {
    let rows_of = |counts: &[Count]| counts.iter().map(|it| it.1.count).sum::<i64>() as f64;
    let (sample, streams) = (rows_of(shapes), streams as f64);
    let rows = rows_per_second * f64::from(resolution.ticks()) * 10.0;
    let is_same =
        |a: &Count, b: &Count| (a.0, a.1.labels, a.1.bucket) == (b.0, b.1.labels, b.1.bucket);
    let cells =
        |shape: &[Count]| streams * (1.0 - (-rows * rows_of(shape) / sample / streams).exp());
    shapes.chunk_by(is_same).map(cells).sum::<f64>() <= rows * CELLS_PER_ROW_MAX
}
