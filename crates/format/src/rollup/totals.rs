//! Adds up the cells of blocks over all that a query does not tell apart.
//!
//! A month's chart by level reads millions of cells, and has a few hundred numbers.

use ahash::AHashMap;
use stratum_model::{Nanos, TimeRange};

use super::{
    Counts,
    block::{Cell, Series},
};
use crate::{Fixed, Severity, names::Numbering};

/// The sums of the blocks that have been added.
#[derive(Default)]
pub struct RollupTotals {
    names: Numbering,
    series: Vec<Series>,
    series_numbers: AHashMap<Series, u32>,
    cells: Vec<Cell>,
    cell_numbers: AHashMap<(u32, Nanos), usize>,
}

impl RollupTotals {
    /// Keeps apart the values of `columns`, and the ranges that `times_like` puts times into.
    pub fn add(
        &mut self,
        counts: &Counts,
        columns: &[Fixed],
        times_like: impl Fn(Nanos) -> TimeRange,
    ) {
        let [service, level, name, kind, status] =
            Counts::DIMENSIONS.map(|it| columns.contains(&it));
        // Neighbours mostly differ in nothing that is kept, and then need no look-up.
        let (mut last, mut series, mut range, mut sum) = (None, 0, TimeRange::EMPTY, 0);
        for cells in counts.cells.chunk_by(|a, b| a.series == b.series) {
            let own = counts.series[cells[0].series as usize];
            let kept = Series {
                service: if service { own.service } else { 0 },
                name: if name { own.name } else { 0 },
                kind: if kind { own.kind } else { 0 },
                severity: if level || status {
                    own.severity
                } else {
                    Severity::default()
                },
            };
            if last.replace(kept) != Some(kept) {
                let mut number = |is_kept, name| if is_kept { self.names.number(name) } else { 0 };
                let renumbered = Series {
                    service: number(service, counts.services.get(own.service)),
                    name: number(name, counts.names.get(own.name)),
                    ..kept
                };
                series = *self.series_numbers.entry(renumbered).or_insert_with(|| {
                    self.series.push(renumbered);
                    self.series.len() as u32 - 1
                });
                range = TimeRange::EMPTY;
            }
            for cell in cells {
                if !range.contains(cell.time) {
                    range = times_like(cell.time);
                    sum = *self
                        .cell_numbers
                        .entry((series, range.min))
                        .or_insert_with(|| {
                            self.cells.push(Cell {
                                series,
                                count: 0,
                                ..*cell
                            });
                            self.cells.len() - 1
                        });
                }
                self.cells[sum].count = self.cells[sum].count.wrapping_add(cell.count);
            }
        }
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        (self.cells.len() + self.series.len()) * 56 + 2 * self.names.names.memory_bytes()
    }

    /// Only the columns that were kept may be read. A cell has one of the times that it stands for.
    pub fn into_counts(self) -> Counts {
        Counts {
            services: self.names.names.clone(),
            names: self.names.names,
            series: self.series,
            cells: self.cells,
        }
    }
}
