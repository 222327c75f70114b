//! Folds a few seconds of real postings into a day of one slice of the hash space.
#![allow(missing_docs, reason = "a probe")]

use std::sync::Arc;

use bytes::Bytes;
use stratum_model::{Entry, Part, Signal, TimeRange};

use super::{
    IndexDirectory,
    posting::{Posting, normalise},
    writer::IndexWriter,
};
use crate::{EncodedFile, Key, KeyClass, encoded::verified, names::Names};

pub struct Sample {
    signal: Signal,
    services: Names,
    postings: Vec<Posting>,
    next: usize,
    salt: u64,
}

impl Sample {
    pub fn of((entry, bytes): &(Arc<Entry>, Bytes)) -> Self {
        let index = IndexDirectory::decode(entry, &verified(&entry.object, bytes, entry.directory).unwrap()).unwrap();
        let block =
            |block| index.postings(block, &verified(&entry.object, bytes, index.extent(block)).unwrap(), |_| true);
        let postings = (0..index.contents.blocks.len()).flat_map(|number| block(number).unwrap()).collect();
        Self { signal: entry.signal, services: index.contents.services.clone(), postings, next: 0, salt: 1 }
    }

    /// Postings, and keys.
    pub fn count(&self, class: KeyClass) -> (usize, usize) {
        let keys = self.postings.chunk_by(|a, b| a.key == b.key).filter(|same| same[0].key.class() == class);
        keys.fold((0, 0), |(postings, keys), same| (postings + same.len(), keys + 1))
    }

    /// The next `rows` postings, with new keys inside `part`, moved to times within `times`.
    pub fn fold(&mut self, rows: u64, part: Part, times: TimeRange) -> EncodedFile {
        let [first, last] = [times.min, times.max].map(|time| Posting::at(Key(0), 0, time).first);
        let width = (u64::from(part.max - part.min) + 1) << (Key::BITS - 32);
        let mut postings = Vec::new();
        while (postings.len() as u64) < rows {
            let same = self.postings[self.next..].chunk_by(|a, b| a.key == b.key).next().unwrap();
            let hash = xxhash_rust::xxh3::xxh3_128_with_seed(&same[0].key.0.to_le_bytes(), self.salt);
            let key = Key(((u64::from(part.min) << (Key::BITS - 32)) + hash as u64 % width) & !3 | same[0].key.0 & 3);
            let (to, from) = (first + (hash >> 64) as u32 % (last - first + 1), same[0].first);
            let shift = |second: u32| (second + to).saturating_sub(from).min(86_399);
            postings.extend(same.iter().map(|it| Posting { key, first: shift(it.first), last: shift(it.last), ..*it }));
            self.next += same.len();
            if self.next == self.postings.len() {
                (self.next, self.salt) = (0, self.salt + 1);
            }
        }
        normalise(&mut postings, part);
        // Keys beyond the part are looked up in its last block, which should be as full as any.
        let (mut closed, mut open) = (0, 0);
        for same in postings.chunk_by(|a, b| a.key == b.key) {
            open += same.len();
            closed += if open >= 4096 { std::mem::take(&mut open) } else { 0 };
        }
        postings.truncate(closed);
        let mut writer = IndexWriter::new(self.signal, part);
        postings.chunk_by(|a, b| a.key.0 / (width / 64) == b.key.0 / (width / 64)).for_each(|some| writer.append(some));
        writer.finish(&self.services, &times.into()).unwrap()
    }
}

/// What is left of one key's sightings, each a service and a second: a service, and a first and last second.
pub fn joined(sightings: &[(u32, u32)]) -> Vec<(u32, u32, u32)> {
    let posting = |&(service, second): &(u32, u32)| Posting { key: Key(1), service, first: second, last: second };
    let mut postings = sightings.iter().map(posting).collect();
    normalise(&mut postings, Part::WHOLE.divide(4096).next().unwrap());
    postings.iter().map(|it| (it.service, it.first, it.last)).collect()
}
