//! The texts of one column chunk, held as its pages will have them: in a dictionary if they repeat.

use std::ops::Range;

use ahash::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use parquet::{basic::Encoding, errors::Result};

use super::chunk_writer::ChunkWriter;
use crate::rows::{Cell, Source};

/// Whether texts repeat is judged by the first. Among 512 drawn from 10,000 distinct ones, about 13
/// repeat.
const SAMPLE: usize = 512;
const REPEATS_MIN: usize = 12;
const RECENT_BITS: u32 = 9;

pub(super) struct Texts {
    /// Every text, or with a dictionary every distinct one.
    plain: Plain,
    dictionary: Option<Dictionary>,
}

/// Parquet's plain encoding: each text after its length.
struct Plain {
    bytes: Vec<u8>,
    /// Where each text's length starts, and where the last text ends.
    starts: Vec<u32>,
}

#[derive(Default)]
struct Dictionary {
    codes: Vec<u32>,
    known: HashTable<u32>,
    hasher: RandomState,
    /// Rows that share a resource, or a value of their file's dictionary, share a cell. This finds
    /// its code without looking at the text.
    recent: Vec<Recent>,
}

#[derive(Clone, Copy)]
struct Recent {
    source: u32,
    cell: Cell,
    code: u32,
}

impl Texts {
    /// For texts that seldom repeat.
    pub fn prose() -> Self {
        Self {
            plain: Plain::with_capacity(0, 0),
            dictionary: None,
        }
    }

    pub fn labels() -> Self {
        Self {
            dictionary: Some(Dictionary::default()),
            ..Self::prose()
        }
    }

    /// Makes room for as much as `earlier` holds, which saves growing step by step.
    pub fn sized_like(mut self, earlier: &Self) -> Self {
        self.plain = Plain::with_capacity(earlier.plain.len(), earlier.plain.bytes.len());
        if let (Some(dictionary), Some(earlier)) = (&mut self.dictionary, &earlier.dictionary) {
            dictionary.codes = Vec::with_capacity(earlier.codes.len());
            dictionary.known = HashTable::with_capacity(earlier.known.len());
        }
        self
    }

    pub fn len(&self) -> usize {
        self.dictionary
            .as_ref()
            .map_or(self.plain.len(), |dictionary| dictionary.codes.len())
    }

    pub fn get(&self, position: usize) -> &[u8] {
        self.plain.get(
            self.dictionary
                .as_ref()
                .map_or(position, |dictionary| dictionary.codes[position] as usize),
        )
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|position| self.get(position))
    }

    /// How many [`Self::distinct`] gives.
    pub fn distinct_len(&self) -> usize {
        self.plain.len()
    }

    /// Of what [`Self::distinct`] gives.
    pub fn bytes(&self) -> usize {
        self.plain.bytes.len()
    }

    /// Without a dictionary, there may be repeats.
    pub fn distinct(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.plain.len()).map(|position| self.plain.get(position))
    }

    #[inline(always)]
    pub fn push(&mut self, source: &Source, cell: Cell) {
        let Some(dictionary) = &mut self.dictionary else {
            return self.plain.push(source.table().bytes(cell));
        };
        let slot = cell.slot(source.serial, RECENT_BITS);
        let code = match dictionary.recent.get(slot) {
            Some(recent) if recent.cell == cell && recent.source == source.serial => recent.code,
            _ => dictionary.look_up(source, cell, slot, &mut self.plain),
        };
        self.repeat(code);
    }

    /// Returns its code, if there is a dictionary.
    pub fn push_bytes(&mut self, text: &[u8]) -> Option<u32> {
        let Some(dictionary) = &mut self.dictionary else {
            self.plain.push(text);
            return None;
        };
        let code = dictionary.code_of(text, &mut self.plain);
        self.repeat(code).then_some(code)
    }

    /// Pushes `text` for each of `rows`. Nothing else may be pushed, so there is a dictionary.
    pub fn push_run(&mut self, text: &[u8], rows: usize) {
        let dictionary = self.dictionary.get_or_insert_default();
        let code = dictionary.code_of(text, &mut self.plain);
        dictionary.codes.extend(std::iter::repeat_n(code, rows));
    }

    /// Pushes the text that has this code, unless the dictionary has since been dropped.
    #[inline(always)]
    pub fn repeat(&mut self, code: u32) -> bool {
        let Some(dictionary) = &mut self.dictionary else {
            return false;
        };
        dictionary.codes.push(code);
        if dictionary.codes.len() == SAMPLE {
            self.drop_useless_dictionary();
        }
        true
    }

    #[cold]
    fn drop_useless_dictionary(&mut self) {
        let (distinct, repeats) = (self.plain.len(), self.len() - self.plain.len());
        if self.dictionary.is_some() && (repeats < REPEATS_MIN.min(distinct) || distinct == 0) {
            let mut plain =
                Plain::with_capacity(self.plain.starts.capacity(), self.plain.bytes.capacity());
            self.iter().for_each(|text| plain.push(text));
            *self = Self {
                plain,
                dictionary: None,
            };
        }
    }

    /// As [`Self::write`], with the dictionary in order. Long texts that start alike then compress
    /// better.
    pub fn write_sorted(&mut self, chunk: &mut ChunkWriter) -> Result<()> {
        let Some(dictionary) = self.dictionary.as_ref() else {
            return self.write(chunk);
        };
        let mut order = Vec::from_iter(self.distinct().zip(0..));
        order.sort_unstable();
        let mut sorted = Plain::with_capacity(order.len(), self.bytes());
        let mut ranks = vec![0; order.len()];
        for (rank, (text, code)) in (0..).zip(order) {
            sorted.push(text);
            ranks[code] = rank;
        }
        let codes = Vec::from_iter(dictionary.codes.iter().map(|&code| ranks[code as usize]));
        chunk.write_coded(&sorted.bytes, sorted.len(), &codes)
    }

    pub fn write(&mut self, chunk: &mut ChunkWriter) -> Result<()> {
        self.drop_useless_dictionary();
        match &self.dictionary {
            Some(dictionary) => {
                chunk.write_coded(&self.plain.bytes, self.plain.len(), &dictionary.codes)
            }
            None => chunk.write(Encoding::PLAIN, |texts, page| {
                page.extend_from_slice(self.plain.encoded(texts))
            }),
        }
    }
}

impl Dictionary {
    #[inline]
    fn code_of(&mut self, text: &[u8], distinct: &mut Plain) -> u32 {
        let is_it = |&code: &u32| distinct.get(code as usize) == text;
        let rehash = |&code: &u32| self.hasher.hash_one(distinct.get(code as usize));
        match self.known.entry(self.hasher.hash_one(text), is_it, rehash) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                distinct.push(text);
                *new.insert(distinct.len() as u32 - 1).get()
            }
        }
    }

    #[inline(never)]
    fn look_up(&mut self, source: &Source, cell: Cell, slot: usize, distinct: &mut Plain) -> u32 {
        let code = self.code_of(source.table().bytes(cell), distinct);
        let recent = Recent {
            source: source.serial,
            cell,
            code,
        };
        if self.recent.is_empty() {
            self.recent = vec![recent; 1 << RECENT_BITS];
        }
        self.recent[slot] = recent;
        code
    }
}

impl Plain {
    fn with_capacity(texts: usize, bytes: usize) -> Self {
        let mut starts = Vec::with_capacity(texts + 1);
        starts.push(0);
        Self {
            bytes: Vec::with_capacity(bytes),
            starts,
        }
    }

    fn len(&self) -> usize {
        self.starts.len() - 1
    }

    fn push(&mut self, text: &[u8]) {
        self.bytes
            .extend_from_slice(&(text.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(text);
        self.starts.push(self.bytes.len() as u32);
    }

    fn encoded(&self, texts: Range<usize>) -> &[u8] {
        &self.bytes[self.starts[texts.start] as usize..self.starts[texts.end] as usize]
    }

    #[inline]
    fn get(&self, position: usize) -> &[u8] {
        &self.encoded(position..position + 1)[4..]
    }
}
