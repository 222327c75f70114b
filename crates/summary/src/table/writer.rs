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
    promotion::Promoter,
};
use crate::{
    interner::Arena,
    key,
    shapes::{EncodedSegment, SegmentEntry},
};

/// A block's weight is its cells, and one for every so many bytes of its keys.
const BYTES_PER_WEIGHT: usize = 16;
/// About 30 kB, decoded in a third of a millisecond.
const BLOCK_WEIGHT: usize = 16_384;
/// Beside its cells: a merge holds its entry and its header.
const SEGMENT_WEIGHT: usize = 32;

pub(crate) struct Writer {
    promoter: Promoter,
    objects: Objects,
}

struct Objects {
    signal: Signal,
    times: TimeRanges,
    labels: Arena<u8>,
    gaps: Vec<Gap>,
    /// Those still to be finished, last first.
    parts: Vec<Part>,
    finished: Vec<EncodedFile>,
    bytes: Blocks,
    /// Each is an encoded [`BlockEntry`].
    blocks: Arena<u8>,
    object_weight: usize,
    block: Rows,
    block_weight: usize,
    /// Their headers are written last, so that one read has those of many.
    segments: Vec<(SegmentEntry, Bytes)>,
}

impl Writer {
    /// `labels` are in their [order](super::label_order). So are `parts`, which hold every key that
    /// will come.
    pub fn new(
        signal: Signal,
        times: TimeRanges,
        labels: Arena<u8>,
        mut gaps: Vec<Gap>,
        mut parts: Vec<Part>,
    ) -> Self {
        Gap::join(&mut gaps);
        parts.reverse();
        Self {
            promoter: Promoter::new(&gaps),
            objects: Objects {
                signal,
                times,
                labels,
                gaps,
                parts,
                finished: Vec::new(),
                bytes: Blocks::default(),
                blocks: Arena::default(),
                object_weight: 0,
                block: Rows::default(),
                block_weight: 0,
                segments: Vec::new(),
            },
        }
    }

    /// Each key comes once. `None` if it makes no sense.
    #[must_use]
    pub fn push(&mut self, row: Row) -> Option<()> {
        self.promoter.push(row, &mut |row| self.objects.push(row))
    }

    /// They come after all keys, in the order of their places.
    pub fn push_segment(&mut self, segment: EncodedSegment) {
        let objects = self.end_keys();
        objects.go_to(segment.entry.name.position());
        objects.object_weight += SEGMENT_WEIGHT + segment.entry.cells as usize;
        let entry = SegmentEntry {
            body: objects.bytes.push(&segment.body),
            ..segment.entry
        };
        objects.segments.push((entry, segment.header));
    }

    pub fn finish(mut self) -> Vec<EncodedFile> {
        let objects = self.end_keys();
        while !objects.parts.is_empty() {
            objects.end_part();
        }
        self.objects.finished
    }

    fn end_keys(&mut self) -> &mut Objects {
        self.promoter.finish(&mut |row| self.objects.push(row));
        self.objects.end_block();
        &mut self.objects
    }
}

impl Objects {
    fn push(&mut self, row: Row) {
        self.go_to(key::position_of(row.key));
        for cells in row.cells.chunks(BLOCK_WEIGHT) {
            self.block.push(Row { cells, ..row });
            self.block_weight += cells.len() + row.key.len() / BYTES_PER_WEIGHT;
            if self.block_weight >= BLOCK_WEIGHT {
                self.end_block();
            }
        }
    }

    fn go_to(&mut self, position: u32) {
        while self.parts.len() > 1 && position > self.parts[self.parts.len() - 1].max {
            self.end_part();
        }
    }

    fn end_block(&mut self) {
        if self.block.len() == 0 {
            return;
        }
        let extent = self.bytes.push(&self.block.encode());
        let head = |number| Bytes::copy_from_slice(head_of(self.block.get(number)));
        self.blocks.push(&stratum_wire::encode(&BlockEntry {
            first_head: head(0),
            last_head: head(self.block.len() - 1),
            extent,
            labels: Some(self.block.labels()),
        }));
        self.object_weight += std::mem::take(&mut self.block_weight);
        self.block.clear();
    }

    fn end_part(&mut self) {
        self.end_block();
        let part = self.parts.pop().expect("there is one open");
        // A look-up that finds no object takes it that there are no rows.
        if self.blocks.is_empty() && self.segments.is_empty() && self.gaps.is_empty() {
            return;
        }
        let mut contents = Contents {
            blocks: std::mem::take(&mut self.blocks),
            gaps: self.gaps.clone(),
            ..Contents::default()
        };
        if !contents.blocks.is_empty() {
            contents.labels = self.labels.clone();
        }
        for (entry, header) in self.segments.drain(..) {
            let header = self.bytes.push(&header);
            (contents.segments).push(&stratum_wire::encode(&SegmentEntry { header, ..entry }));
        }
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
    &row.key[..key::name_end(row.key).expect("it was checked") + key::WINDOW_BYTES]
}
