//! Merges summaries, a block of each at a time, by adding up the cells of equal keys.

use std::sync::Arc;

use bytes::Bytes;
use stratum_format::{EncodedFile, FormatError, derived::verified};
use stratum_model::{Entry, TimeRanges};

use super::{
    Cell, Row, SummaryFooter, Writer,
    block::{Rows, senseless_key},
    label_order,
};
use crate::{interner::Arena, shapes::merge_segments};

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
    let (mut cursors, mut gaps) = (Vec::new(), Vec::new());
    let open = |(entry, bytes): &(Arc<Entry>, Bytes)| {
        SummaryFooter::decode(entry, &verified(&entry.object, bytes, entry.footer)?)
    };
    let footers = inputs.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    let of_each = footers.iter().map(SummaryFooter::all_segments);
    let (of_each, mut segments) = (of_each.collect::<Result<Vec<_>, _>>()?, Vec::new());
    let mut labels = Vec::from_iter(footers.iter().flat_map(|footer| footer.labels.iter()));
    labels.sort_by_key(|label| label_order(label));
    labels.dedup();
    let number = |label| labels.partition_point(|it| label_order(it) < label_order(label)) as u32;
    for (((entry, bytes), footer), own) in inputs.iter().zip(&footers).zip(&of_each) {
        segments.extend(own.iter().map(|it| (it, &entry.object, bytes)));
        gaps.extend_from_slice(footer.gaps());
        let mut cursor = Cursor {
            entry,
            bytes,
            footer,
            next_block: 0,
            block: Rows::default(),
            row: 0,
            labels: footer.labels.iter().map(number).collect(),
        };
        if cursor.load()? {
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
    let (times, mut all_labels) = (TimeRanges::covering(times), Arena::default());
    labels.iter().for_each(|label| _ = all_labels.push(label));
    let mut writer = Writer::new(first.signal, times, all_labels, gaps, parts);

    // The cursor with the least key is last.
    cursors.sort_unstable_by(|one, other| other.row().key.cmp(one.row().key));
    let mut cursors = Vec::from_iter(cursors.into_iter().map(Box::new));
    let (mut key, mut cells) = (Vec::new(), Vec::new());
    while let Some(least) = cursors.last() {
        let footer = least.footer;
        least.row().key.clone_into(&mut key);
        cells.clear();
        let mut runs = 0;
        while let Some(mut cursor) = cursors.pop_if(|it| runs == 0 || it.row().key == key) {
            cells.extend(cursor.row().cells.iter().map(|&cell| Cell {
                label: cursor.labels[cell.label as usize],
                ..cell
            }));
            (runs, cursor.row) = (runs + 1, cursor.row + 1);
            if cursor.load()? {
                let place = cursors.partition_point(|other| other.row().key > cursor.row().key);
                cursors.insert(place, cursor);
            }
        }
        if runs > 1 {
            Cell::add_up(&mut cells);
        }
        let written = writer.push(Row {
            key: &key,
            cells: &cells,
        });
        written.ok_or_else(|| footer.damaged(senseless_key()))?;
    }
    let input_bytes = inputs.iter().map(|it| it.1.len()).sum();
    merge_segments(segments, input_bytes, |it| writer.push_segment(it))?;
    Ok(writer.finish())
}

/// The next unmerged key of an input.
struct Cursor<'a> {
    entry: &'a Entry,
    bytes: &'a Bytes,
    footer: &'a SummaryFooter,
    next_block: u32,
    block: Rows,
    row: u32,
    /// For each of the input's labels, its number in the merge.
    labels: Vec<u32>,
}

impl Cursor<'_> {
    fn row(&self) -> Row<'_> {
        self.block.get(self.row)
    }

    /// Goes on to the next block if this one is used up. False at the end of the input.
    fn load(&mut self) -> Result<bool, FormatError> {
        while self.row == self.block.len() {
            if self.next_block == self.footer.block_count() {
                return Ok(false);
            }
            let bytes = verified(
                &self.entry.object,
                self.bytes,
                self.footer.extent(self.next_block)?,
            )?;
            (self.block, self.row) = (self.footer.rows(&bytes)?, 0);
            self.next_block += 1;
        }
        Ok(true)
    }
}
