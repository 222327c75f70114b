//! Writes keys that are already in order as one summary, or as the parts of one.

use bytes::Bytes;
use stratum_format::{
    EncodedFile,
    derived::{Blocks, Description},
};
use stratum_model::{Kind, Part, Signal, TimeRanges};

use super::{
    Gap, Row,
    block::Rows,
    footer::{BlockEntry, Contents},
};
use crate::{
    interner::Arena,
    key,
    shapes::{EncodedSegment, SegmentEntry, position_of},
};

/// A block's weight is its cells, and one for every so many bytes of its keys and labels.
const BYTES_PER_WEIGHT: usize = 16;
/// About 30 kB, decoded in a third of a millisecond.
const BLOCK_WEIGHT: usize = 16_384;
/// Each block repeats the labels that it uses. Where those are most of it, it grows, up to this.
const BLOCK_WEIGHT_MAX: usize = 8 * BLOCK_WEIGHT;

pub(crate) struct Writer {
    signal: Signal,
    times: TimeRanges,
    gaps: Vec<Gap>,
    /// Those still to be finished, last first.
    parts: Vec<Part>,
    finished: Vec<EncodedFile>,
    bytes: Blocks,
    blocks: Vec<BlockEntry>,
    object_weight: usize,
    block: Rows,
    /// Of the open block: of its keys and cells, and of its labels.
    weights: [usize; 2],
    used_labels: Vec<u32>,
    /// By label: its place among the open block's, if it is used there.
    places: Vec<Option<u32>>,
    /// Their headers are written last, so that one read has those of many.
    segments: Vec<(SegmentEntry, Bytes)>,
}

impl Writer {
    /// `parts` are in order, and hold every key that will come.
    pub fn new(
        signal: Signal,
        times: TimeRanges,
        mut gaps: Vec<Gap>,
        mut parts: Vec<Part>,
    ) -> Self {
        Gap::join(&mut gaps);
        parts.reverse();
        Self {
            signal,
            times,
            gaps,
            parts,
            finished: Vec::new(),
            bytes: Blocks::default(),
            blocks: Vec::new(),
            object_weight: 0,
            block: Rows::default(),
            weights: [0; 2],
            used_labels: Vec::new(),
            places: Vec::new(),
            segments: Vec::new(),
        }
    }

    /// Each key comes once. `labels` may grow from one call to the next.
    pub fn push(&mut self, row: Row, labels: &Arena<u8>) {
        self.go_to(key::position_of(row.key), labels);
        self.places.resize(labels.len() as usize, None);
        for cells in row.cells.chunks(BLOCK_WEIGHT) {
            self.block.push(Row { cells, ..row });
            self.weights[0] += cells.len() + row.key.len() / BYTES_PER_WEIGHT;
            for label in cells.iter().flat_map(|cell| cell.labels) {
                if self.places[label as usize].replace(0).is_none() {
                    self.used_labels.push(label);
                    self.weights[1] += 1 + labels.get(label).len() / BYTES_PER_WEIGHT;
                }
            }
            let [own, of_labels] = self.weights;
            if own >= BLOCK_WEIGHT.max(8 * of_labels) || own + of_labels >= BLOCK_WEIGHT_MAX {
                self.end_block(labels);
            }
        }
    }

    /// They come after all keys, in the order of their places.
    pub fn push_segment(&mut self, segment: EncodedSegment, labels: &Arena<u8>) {
        self.end_block(labels);
        self.go_to(position_of(&segment.entry.service), labels);
        self.object_weight += segment.entry.cells as usize;
        let body = self.bytes.push(&segment.body);
        self.segments.push((
            SegmentEntry {
                body,
                ..segment.entry
            },
            segment.header,
        ));
    }

    pub fn finish(mut self, labels: &Arena<u8>) -> Vec<EncodedFile> {
        while !self.parts.is_empty() {
            self.end_part(labels);
        }
        self.finished
    }

    fn go_to(&mut self, position: u32, labels: &Arena<u8>) {
        while self.parts.len() > 1 && position > self.parts[self.parts.len() - 1].max {
            self.end_part(labels);
        }
    }

    fn end_block(&mut self, labels: &Arena<u8>) {
        if self.block.len() == 0 {
            return;
        }
        // In the order in which cells are sorted, so that their differences stay small.
        self.used_labels.sort_unstable();
        for (place, &label) in (0..).zip(&self.used_labels) {
            self.places[label as usize] = Some(place);
        }
        let place = |label: u32| self.places[label as usize].unwrap_or_default();
        let extent = self
            .bytes
            .push(&self.block.encode(labels, &self.used_labels, place));
        let head = |number| Bytes::copy_from_slice(head_of(self.block.get(number)));
        self.blocks.push(BlockEntry {
            first_head: head(0),
            last_head: head(self.block.len() - 1),
            extent,
        });
        self.used_labels
            .drain(..)
            .for_each(|label| self.places[label as usize] = None);
        self.object_weight += std::mem::take(&mut self.weights).iter().sum::<usize>();
        self.block.clear();
    }

    fn end_part(&mut self, labels: &Arena<u8>) {
        self.end_block(labels);
        let part = self.parts.pop().expect("there is one open");
        // A look-up that finds no object takes it that there are no rows.
        if self.blocks.is_empty() && self.segments.is_empty() && self.gaps.is_empty() {
            return;
        }
        let place = |(entry, header): (SegmentEntry, Bytes)| SegmentEntry {
            header: self.bytes.push(&header),
            ..entry
        };
        let contents = Contents {
            segments: self.segments.drain(..).map(place).collect(),
            blocks: std::mem::take(&mut self.blocks),
            gaps: self.gaps.clone(),
        };
        let description = Description {
            kind: Kind::Summary,
            signal: self.signal,
            rows: std::mem::take(&mut self.object_weight) as u64,
            times: self.times.clone(),
            part,
        };
        self.finished
            .push(std::mem::take(&mut self.bytes).finish(&contents, description));
    }
}

fn head_of(row: Row<'_>) -> &[u8] {
    key::split(row.key).expect("it was checked or made here").0
}
