//! A summary as an object: its keys in order, cut into blocks, and a footer that lists those.
//!
//! Under each key are [`Cell`]s, which are counts. `writer` takes keys in order, whether from rows
//! or from `merge`.

mod block;
mod footer;
mod merge;
mod writer;

pub use block::Block;
pub use footer::{Gap, SummaryFooter};
pub use merge::merge_summaries;
pub(crate) use writer::Writer;

use crate::DurationBucket;

/// How many rows of one period have a key and two labels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Cell {
    /// For a shape, its attributes and its stream. For a term, its service and severity, twice.
    pub labels: [u32; 2],
    pub bucket: DurationBucket,
    /// Its number in the day.
    pub period: u16,
    pub count: i64,
}

impl Cell {
    /// Adds `other` to it if they differ only in their counts, and says whether it did.
    #[inline]
    pub fn absorb(&mut self, other: &Self) -> bool {
        let is_same =
            (self.labels, self.bucket, self.period) == (other.labels, other.bucket, other.period);
        if is_same {
            self.count = self.count.wrapping_add(other.count);
        }
        is_same
    }

    /// Sorts the cells, adds up those that are alike, and drops those that come to nothing.
    pub fn add_up(cells: &mut Vec<Self>) {
        cells.sort_unstable();
        cells.dedup_by(|next, last| last.absorb(next));
        cells.retain(|cell| cell.count != 0);
    }
}

/// A key, with what is stored under it.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    /// For a template. Merging joins their bits.
    pub stamps: &'a [u32],
    pub cells: &'a [Cell],
}
