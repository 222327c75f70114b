//! A summary as an object: its keys in order, cut into blocks, and a footer that lists those.
//!
//! Under each key are [`Cell`]s, which are counts. `writer` takes keys in order, whether from rows
//! or from `merge`, and `promotion` decides on the way which are kept at several resolutions.

mod block;
mod footer;
mod merge;
mod promotion;
mod writer;

use crate::Longest;

pub use block::Block;
pub use footer::{Gap, SummaryFooter};
pub use merge::merge_summaries;
pub(crate) use writer::Writer;

/// How many rows of one label and period have a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cell {
    /// Its number among the summary's labels, each of which is a severity and a service.
    pub label: u32,
    /// Its number in the day.
    pub period: u16,
    pub count: i64,
    pub longest: Longest,
}

impl Cell {
    /// Sorts the cells, adds up those that are alike, and drops those that come to nothing.
    pub fn add_up(cells: &mut Vec<Self>) {
        let place = |cell: &Self| u64::from(cell.label) << 16 | u64::from(cell.period);
        // Stable, which is quick on the sorted runs that a merge brings.
        cells.sort_by_key(place);
        cells.dedup_by(|next, last| {
            let is_same = place(next) == place(last);
            if is_same {
                last.count = last.count.wrapping_add(next.count);
                last.longest = last.longest.with(next.longest);
            }
            is_same
        });
        cells.retain(|cell| cell.count != 0);
    }
}

/// Labels are numbered in the order of this, in every summary, so merging keeps cells in order.
pub(crate) fn label_order(label: &[u8]) -> (&[u8], Option<&u8>) {
    (label.get(1..).unwrap_or_default(), label.first())
}

/// A key, with its cells in order.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub key: &'a [u8],
    pub cells: &'a [Cell],
}
