//! A summary's lists at the finest resolution, and their writing at every resolution.

use std::ops::Range;

use stratum_format::EncodedFile;

use crate::{
    interner::{Arena, Interner},
    key::{self, List},
    resolution::Level,
    shapes::{EncodedSegment, position_of},
    table::{Cell, Row, Writer},
};

/// A cell, with the number of its key's tail. Its period is a tick: ten seconds of the day.
pub(super) type Count = (u32, Cell);

#[derive(Default)]
pub(super) struct Draft {
    pub labels: Interner<u8>,
    /// Those of one name must be numbered in their order.
    tails: Arena<u8>,
    stamps: Arena<u32>,
    names: Arena<u8>,
    /// By name.
    lists: Vec<(List, Range<usize>)>,
    /// Each name, with each level that it is written at.
    levels: Vec<(u32, Level)>,
    counts: Vec<Count>,
}

/// Sorts counts, adds up those that are alike, and drops those that come to nothing.
pub(super) fn add_up(counts: &mut Vec<Count>) {
    counts.sort_unstable_by_key(|(tail, cell)| {
        let labels = u64::from(cell.labels[0]) << 32 | u64::from(cell.labels[1]);
        u128::from(*tail) << 96
            | u128::from(labels) << 32
            | u128::from(cell.bucket.0) << 16
            | u128::from(cell.period)
    });
    add_up_sorted(counts);
}

fn add_up_sorted(counts: &mut Vec<Count>) {
    counts.dedup_by(|next, last| next.0 == last.0 && last.1.absorb(&next.1));
    counts.retain(|(_, cell)| cell.count != 0);
}

impl Draft {
    pub fn add_tail(&mut self, tail: &[u8], stamps: &[u32]) -> u32 {
        self.stamps.push(stamps);
        self.tails.push(tail)
    }

    /// The counts are in order, and are all that the name has at those levels of the list.
    pub fn add(
        &mut self,
        list: List,
        name: &[u8],
        levels: impl IntoIterator<Item = Level>,
        counts: impl IntoIterator<Item = Count>,
    ) {
        let start = self.counts.len();
        self.counts.extend(counts);
        if self.counts.len() > start {
            let name = self.names.push(name);
            self.lists.push((list, start..self.counts.len()));
            self.levels
                .extend(levels.into_iter().map(|level| (name, level)));
        }
    }

    pub fn write(self, mut writer: Writer, mut segments: Vec<EncodedSegment>) -> Vec<EncodedFile> {
        let place = |&(name, level): &(u32, Level)| {
            let (list, text) = (self.lists[name as usize].0, self.names.get(name));
            (
                list.position(level, text),
                list,
                level,
                (text.len(), text),
                name,
            )
        };
        let mut order: Vec<_> = self.levels.iter().map(place).collect();
        order.sort_unstable();

        let (mut key, mut counts, mut cells) = (Vec::new(), Vec::new(), Vec::new());
        for (position, list, level, _, name) in order {
            let coarse = |&(tail, cell): &Count| {
                (
                    tail,
                    Cell {
                        period: cell.period / level.resolution().ticks(),
                        ..cell
                    },
                )
            };
            counts.clear();
            counts.extend(
                self.counts[self.lists[name as usize].1.clone()]
                    .iter()
                    .map(coarse),
            );
            add_up_sorted(&mut counts);
            let window = |count: &Count| level.window_of(count.1.period);
            counts.sort_by_key(window);
            for counts in counts.chunk_by(|a, b| a.0 == b.0 && window(a) == window(b)) {
                let (tail, window) = (counts[0].0, window(&counts[0]));
                key::write_head(
                    &mut key,
                    position,
                    list,
                    level,
                    self.names.get(name),
                    window,
                );
                key.extend(self.tails.get(tail));
                cells.clear();
                cells.extend(counts.iter().map(|count| count.1));
                writer.push(
                    Row {
                        key: &key,
                        stamps: self.stamps.get(tail),
                        cells: &cells,
                    },
                    &self.labels,
                );
            }
        }
        segments
            .sort_by_cached_key(|it| (position_of(&it.entry.service), it.entry.service.clone()));
        for segment in segments {
            writer.push_segment(segment, &self.labels);
        }
        writer.finish(&self.labels)
    }
}
