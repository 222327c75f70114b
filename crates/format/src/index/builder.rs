//! Builds the index of rows as they go into a file.

use std::collections::hash_map::Entry;

use ahash::AHashMap;
use stratum_model::{Part, Signal, TimeRanges};

use super::{
    posting::{Posting, normalise},
    writer::IndexWriter,
};
use crate::{EncodedFile, Fixed, Key, names::Numbering, rows::Source};

/// For rows of one UTC day. It is quickest if those of a service come together.
#[derive(Default)]
pub(crate) struct IndexBuilder {
    services: Numbering,
    service: Option<u32>,
    postings: Vec<Posting>,
    /// Where in `postings` the current service last had each key.
    latest: AHashMap<Key, u32>,
}

/// A larger map would miss the processor's cache, and what it forgets is joined by the final sort anyway.
const LATEST_MAX: usize = 14_000;

impl IndexBuilder {
    pub fn add(&mut self, source: &Source, row: usize) {
        let table = source.table();
        let name = table.text_at(Fixed::Service, row).unwrap_or_default();
        let known = self.service.filter(|&service| self.services.names.get(service) == name);
        if known.is_none() || self.latest.len() > LATEST_MAX {
            self.latest.clear();
        }
        let service = *self.service.insert(known.unwrap_or_else(|| self.services.number(name)));

        let here = Posting::at(Key(0), service, table.time_at(row));
        let mut add = |key| {
            let posting = Posting { key, ..here };
            match self.latest.entry(key) {
                Entry::Occupied(latest) if self.postings[*latest.get() as usize].absorb(posting) => {}
                latest => {
                    latest.insert_entry(self.postings.len() as u32);
                    self.postings.push(posting);
                }
            }
        };
        table.for_each_exact_key(row, &mut add);
        source.for_each_trait(row, &mut add);
    }

    /// `times` are those of the rows. `None` if they have no keys.
    pub fn finish(mut self, signal: Signal, times: &TimeRanges) -> Option<EncodedFile> {
        self.postings.sort_unstable_by_key(|posting| posting.key);
        normalise(&mut self.postings);
        let mut writer = IndexWriter::new(signal, Part::WHOLE);
        writer.append(&self.postings);
        writer.finish(&self.services.names, times)
    }
}
