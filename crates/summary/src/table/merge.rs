//! Merges summaries, a block of each at a time, by adding up the cells of equal keys.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{EncodedFile, FormatError, derived::verified};
use stratum_model::{Entry, TimeRanges};

use super::{Block, Cell, Row, SummaryFooter, Writer};
use crate::{interner::Interner, shapes::merge_segments};

/// How many parts a summary is cut into, once it is too large.
const PARTS: u32 = 16;

/// The inputs are whole objects of one signal, day and part.
pub fn merge_summaries(
    inputs: &[(Arc<Entry>, Bytes)],
    should_cut: bool,
) -> Result<Vec<EncodedFile>, FormatError> {
    let Some((first, _)) = inputs.first() else {
        return Ok(Vec::new());
    };
    let (mut labels, mut cursors, mut gaps) = (Interner::default(), Vec::new(), Vec::new());
    let open = |(entry, bytes): &(Arc<Entry>, Bytes)| {
        SummaryFooter::decode(entry, &verified(&entry.object, bytes, entry.footer)?)
    };
    let (footers, mut segments) = (
        inputs.iter().map(open).collect::<Result<Vec<_>, _>>()?,
        Vec::new(),
    );
    for ((entry, bytes), footer) in inputs.iter().zip(&footers) {
        segments.extend(
            footer
                .all_segments()
                .iter()
                .map(|it| (it, &entry.object, bytes)),
        );
        gaps.extend_from_slice(footer.gaps());
        let mut cursor = Cursor {
            entry,
            bytes,
            footer,
            next_block: 0,
            block: Block::default(),
            row: 0,
            labels: Vec::new(),
        };
        if cursor.load(&mut labels)? {
            cursors.push(cursor);
        }
    }
    let times = inputs
        .iter()
        .flat_map(|(entry, _)| entry.times.ranges())
        .copied();
    let parts = first
        .part
        .divide(if should_cut { PARTS } else { 1 })
        .collect();
    let mut writer = Writer::new(first.signal, TimeRanges::covering(times), gaps, parts);

    // The cursor with the least key is last.
    cursors.sort_unstable_by(|one, other| other.row().key.cmp(one.row().key));
    let mut cursors = Vec::from_iter(cursors.into_iter().map(Box::new));
    let (mut key, mut stamps, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(least) = cursors.last() {
        least.row().key.clone_into(&mut key);
        stamps.clear();
        cells.clear();
        while let Some(mut cursor) = cursors.pop_if(|cursor| cursor.row().key == key) {
            let row = cursor.row();
            stamps.resize(stamps.len().max(row.stamps.len()), 0);
            stamps
                .iter_mut()
                .zip(row.stamps)
                .for_each(|(all, more)| *all |= more);
            let relabel = |cell: &Cell| Cell {
                labels: cell.labels.map(|it| cursor.labels[it as usize]),
                ..*cell
            };
            cells.extend(row.cells.iter().map(relabel));
            cursor.row += 1;
            if cursor.load(&mut labels)? {
                let place = cursors.partition_point(|other| other.row().key > cursor.row().key);
                cursors.insert(place, cursor);
            }
        }
        Cell::add_up(&mut cells);
        writer.push(
            Row {
                key: &key,
                stamps: &stamps,
                cells: &cells,
            },
            &labels,
        );
    }
    let input_bytes = inputs.iter().map(|it| it.1.len()).sum();
    merge_segments(segments, input_bytes, |it| writer.push_segment(it, &labels))?;
    Ok(writer.finish(&labels))
}

/// The next unmerged key of an input.
struct Cursor<'a> {
    entry: &'a Entry,
    bytes: &'a Bytes,
    footer: &'a SummaryFooter,
    next_block: usize,
    block: Block,
    row: u32,
    /// For each of the block's labels, its number in the merge.
    labels: Vec<u32>,
}

impl Cursor<'_> {
    fn row(&self) -> Row<'_> {
        self.block.rows.get(self.row)
    }

    /// Goes on to the next block if this one is used up. False at the end of the input.
    fn load(&mut self, labels: &mut Interner<u8>) -> Result<bool, FormatError> {
        while self.row == self.block.rows.len() {
            if self.next_block == self.footer.extents().len() {
                return Ok(false);
            }
            let bytes = verified(
                &self.entry.object,
                self.bytes,
                self.footer.extent(self.next_block),
            )?;
            (self.block, self.row) = (self.footer.block(&bytes)?, 0);
            self.labels = self
                .block
                .labels
                .iter()
                .map(|label| labels.intern(label))
                .collect();
            self.next_block += 1;
        }
        Ok(true)
    }
}
