//! Merges index objects, a block of each at a time.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use stratum_model::{Entry, Part, TimeRanges};

use super::{
    IndexFooter,
    posting::{Posting, normalise},
    writer::IndexWriter,
};
use crate::{EncodedFile, FormatError, Key, encoded::verified, names::Numbering};

/// Each cut makes objects small enough to merge with their like again, and adds a few to those that
/// a look-up reads.
const PARTS_PER_CUT: u32 = 16;

/// The inputs are of one signal, day and part. If `cut`, the output is divided into smaller parts.
pub fn merge_indexes(
    inputs: &[(Arc<Entry>, Bytes)],
    cut: bool,
) -> Result<Vec<EncodedFile>, FormatError> {
    let Some((first, _)) = inputs.first() else {
        return Ok(Vec::new());
    };
    let open = |(entry, bytes): &(Arc<Entry>, Bytes)| {
        IndexFooter::decode(entry, &verified(&entry.object, bytes, entry.footer)?)
    };
    let footers = inputs.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    // In order, so that indexes of the same services have the same list.
    let mut services = Numbering::default();
    for name in BTreeSet::from_iter(footers.iter().flat_map(|it| it.services().0.iter())) {
        services.number(name);
    }
    let mut cursors = Vec::new();
    for ((entry, bytes), footer) in inputs.iter().zip(footers) {
        let names = footer.services().0.iter();
        cursors.push(Cursor {
            entry,
            bytes,
            services: names.map(|name| services.number(name)).collect(),
            footer,
            next_block: 0,
            unmerged: Vec::new(),
        });
    }
    let parts: Vec<Part> = first
        .part
        .divide(if cut { PARTS_PER_CUT } else { 1 })
        .collect();
    let mut writers: Vec<_> = parts
        .into_iter()
        .map(|part| IndexWriter::new(first.signal, part))
        .collect();

    let mut ready = Vec::new();
    loop {
        cursors.iter_mut().try_for_each(Cursor::fill)?;
        // Every posting up to the earliest end of a block has been read.
        let Some(bound) = cursors
            .iter()
            .filter_map(|cursor| Some(cursor.unmerged.last()?.key))
            .min()
        else {
            break;
        };
        ready.clear();
        cursors
            .iter_mut()
            .for_each(|cursor| cursor.take_until(bound, &mut ready));
        normalise(&mut ready, first.part);
        for writer in &mut writers {
            let start = ready.partition_point(|posting| posting.key.position() < writer.part.min);
            let end = ready.partition_point(|posting| posting.key.position() <= writer.part.max);
            writer.append(&ready[start..end]);
        }
    }
    let times = TimeRanges::covering(
        inputs
            .iter()
            .flat_map(|(entry, _)| entry.times.ranges())
            .copied(),
    );
    Ok(writers
        .into_iter()
        .filter_map(|writer| writer.finish(&services.names, &times))
        .collect())
}

struct Cursor<'a> {
    entry: &'a Entry,
    bytes: &'a Bytes,
    footer: IndexFooter,
    /// The output's number for each of this input's.
    services: Vec<u32>,
    next_block: usize,
    unmerged: Vec<Posting>,
}

impl Cursor<'_> {
    fn fill(&mut self) -> Result<(), FormatError> {
        while self.unmerged.is_empty() && self.next_block < self.footer.contents.blocks.len() {
            let block = self.footer.contents.block(self.next_block);
            let bytes = verified(&self.entry.object, self.bytes, block.extent)?;
            self.unmerged = self.footer.postings(block, &bytes, |_| true)?;
            self.next_block += 1;
        }
        Ok(())
    }

    fn take_until(&mut self, bound: Key, ready: &mut Vec<Posting>) {
        let count = self
            .unmerged
            .partition_point(|posting| posting.key <= bound);
        let renumber = |posting: Posting| Posting {
            service: self.services[posting.service as usize],
            ..posting
        };
        ready.extend(self.unmerged.drain(..count).map(renumber));
    }
}
