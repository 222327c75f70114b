//! Moves a key's counts from the sparse level to every resolution, once that saves queries work.
//!
//! A build sees 20 seconds, so adding its counts up by the minute or the hour would only copy them.
//! It writes each count once, as sparse, and so do the first merges. A query reads all of a name's
//! sparse counts, whatever its resolution. When a merge has gathered so many in a window that this
//! would show, they are promoted. Most keys never are.
//!
//! A name's sparse keys come first, so what is promoted can be added to the keys that follow.

use std::ops::RangeInclusive;

use super::{Cell, Gap, Row};
use crate::{
    Resolution,
    interner::Arena,
    key::{self, WINDOW_BYTES},
    resolution::Level,
};

/// So many of a name's cells may stay sparse in a window. A day of it is then about 35 kB.
const SPARSE_CELLS_MAX: usize = 768;
/// With fewer for each label, a long period would have hardly fewer cells than the short ones.
const CELLS_PER_LABEL_MIN: usize = 8;
/// A word of thousands of services has most of its cells in a few busy ones. With so many, those labels are
/// promoted without the others.
const DIVIDED_CELLS_MIN: usize = 2_048;

pub(super) struct Promoter {
    /// By resolution: the ticks at which no query reads it.
    gaps: [Vec<RangeInclusive<u16>>; 4],
    /// The head of the last key, and where its name ends.
    head: Vec<u8>,
    name_end: usize,
    sparse_cells: usize,
    /// What has been promoted of the name, and is still to be written.
    keys: Arena<u8>,
    cells: Arena<Cell>,
    /// Their numbers. Last first, if `is_sorted`.
    waiting: Vec<u32>,
    is_sorted: bool,
    scratch: Vec<Cell>,
}

impl Promoter {
    pub fn new(gaps: &[Gap]) -> Self {
        let tick = |time| Resolution::TenSeconds.period_of(time);
        let of_resolution = |resolution| {
            let own = gaps
                .iter()
                .filter(|it| it.resolution == resolution && it.service.is_none());
            own.map(|gap| tick(gap.times.min)..=tick(gap.times.max))
                .collect()
        };
        Self {
            gaps: Resolution::ALL.map(of_resolution),
            head: Vec::new(),
            name_end: 0,
            sparse_cells: 0,
            keys: Arena::default(),
            cells: Arena::default(),
            waiting: Vec::new(),
            is_sorted: true,
            scratch: Vec::new(),
        }
    }

    /// Takes keys in order, each once, and passes them on to `write` likewise. `None` for one that
    /// makes no sense.
    pub fn push(&mut self, row: Row, write: &mut impl FnMut(Row)) -> Option<()> {
        if self.head.is_empty() || !row.key.starts_with(&self.head) {
            let name_end = key::name_end(row.key)?;
            self.head.clear();
            self.head
                .extend_from_slice(&row.key[..name_end + WINDOW_BYTES]);
            (self.name_end, self.sparse_cells) = (name_end, 0);
        }
        let is_sparse = key::is_sparse(&row.key[self.name_end..]);
        let name = &row.key[..self.name_end];
        let may_wait = self.waiting.is_empty() || is_sparse && self.keys.get(0).starts_with(name);
        if !may_wait {
            let mut cells = self.write_before(Some(row.key), write);
            if !cells.is_empty() {
                cells.extend_from_slice(row.cells);
                Cell::add_up(&mut cells);
                write(Row {
                    cells: &cells,
                    ..row
                });
                return Some(());
            }
        }
        if !is_sparse || self.sparse_cells + row.cells.len() <= SPARSE_CELLS_MAX {
            self.keep(row, write);
        } else if repeats(row.cells) {
            self.promote(row);
        } else if row.cells.len() < DIVIDED_CELLS_MIN {
            self.keep(row, write);
        } else {
            let series = row.cells.chunk_by(|a, b| a.label == b.label);
            let (busy, quiet): (Vec<_>, Vec<_>) = series.partition(|it| repeats(it));
            let [busy, quiet] = [busy, quiet].map(|it| it.concat());
            self.promote(Row {
                cells: &busy,
                ..row
            });
            self.keep(
                Row {
                    cells: &quiet,
                    ..row
                },
                write,
            );
        }
        Some(())
    }

    /// Writes all that waits.
    pub fn finish(&mut self, write: &mut impl FnMut(Row)) {
        self.write_before(None, write);
    }

    fn keep(&mut self, row: Row, write: &mut impl FnMut(Row)) {
        self.sparse_cells += row.cells.len();
        write(row);
    }

    fn promote(&mut self, row: Row) {
        let (mut key, cells) = (row.key.to_vec(), &mut self.scratch);
        for (resolution, gaps) in Resolution::ALL.into_iter().zip(&self.gaps) {
            let (level, ticks) = (Level::At(resolution), resolution.ticks());
            let is_read = |cell: &&Cell| !gaps.iter().any(|gap| gap.contains(&cell.period));
            cells.clear();
            cells.extend(row.cells.iter().filter(is_read).map(|&cell| Cell {
                period: cell.period / ticks,
                ..cell
            }));
            Cell::add_up(cells);
            let window = |cell: &Cell| key::window_bytes(level, cell.period);
            cells.sort_by_cached_key(|cell| level.window_of(cell.period));
            for cells in cells.chunk_by(|a, b| window(a) == window(b)) {
                key[self.name_end..][..WINDOW_BYTES].copy_from_slice(&window(&cells[0]));
                self.waiting.push(self.keys.push(&key));
                self.cells.push(cells);
            }
        }
        self.is_sorted = false;
    }

    /// Writes the waiting keys that come before `bound`, and returns the cells of `bound` itself.
    fn write_before(&mut self, bound: Option<&[u8]>, write: &mut impl FnMut(Row)) -> Vec<Cell> {
        let (keys, mut cells) = (&self.keys, Vec::new());
        if !std::mem::replace(&mut self.is_sorted, true) {
            (self.waiting).sort_unstable_by_key(|&it| std::cmp::Reverse((keys.get(it), it)));
        }
        while let Some(key) = self.waiting.last().map(|&it| keys.get(it))
            && bound.is_none_or(|bound| key <= bound)
        {
            while let Some(same) = self.waiting.pop_if(|it| keys.get(*it) == key) {
                cells.extend_from_slice(self.cells.get(same));
            }
            if Some(key) != bound {
                Cell::add_up(&mut cells);
                write(Row { key, cells: &cells });
                cells.clear();
            }
        }
        if self.waiting.is_empty() {
            self.keys.clear();
            self.cells.clear();
        }
        cells
    }
}

fn repeats(cells: &[Cell]) -> bool {
    cells.len() >= CELLS_PER_LABEL_MIN * cells.chunk_by(|a, b| a.label == b.label).count()
}
