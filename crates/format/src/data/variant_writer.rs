//! Collects one attribute map of one row group, as a shredded Variant.
//!
//! A shredded key's value goes to its column. A row's other pairs are encoded as one object, its
//! residual, and equal residuals share a dictionary code. For a resource that code is the row's
//! stream, and is worked out once for all the rows that came with that resource.
//!
//! Residuals refer to their keys by number. Rows share one list of keys, the Variant's metadata,
//! until it grows long, and then begin another: other engines copy the list for every row.

use std::{ops::Range, sync::Arc};

use ahash::{AHashMap, AHashSet};
use parquet::errors::Result;

use super::{
    group_chunks::{GroupChunks, Presence},
    key_counts::{KeyCount, KeyCounts},
    layout::MapLeaves,
    texts::Texts,
    variant::{self, Object},
};
use crate::{
    AttributeMap, Fixed,
    column::HOST_KEY,
    rows::{Cell, Source, Table},
};

const KEY_LIST_BYTES_MAX: usize = 4 << 10;

pub(super) struct VariantWriter {
    map: AttributeMap,
    leaves: MapLeaves,
    rows: usize,
    /// By slot.
    shredded: Vec<(Presence, Texts)>,
    residuals: (Presence, Texts),
    /// Those of the residuals.
    keys: AHashMap<Arc<str>, Key>,
    /// The last is open.
    key_lists: Vec<KeyList>,
    /// The code of a resource's residual, by its source, pairs and host.
    streams: AHashMap<(u32, Range<u32>, Cell), u32>,
    /// A hash of each distinct pair in the streams.
    stream_pairs: AHashSet<u64>,
    fields: Vec<Field>,
    encoded: Vec<u8>,
}

#[derive(Default)]
struct Key {
    count: KeyCount,
    /// The last list that has it, from 1, and its number there.
    list: usize,
    number: u32,
}

#[derive(Default)]
struct KeyList {
    first_row: usize,
    keys: Vec<Arc<str>>,
    bytes: usize,
}

/// A pair of the residual that is being encoded.
struct Field {
    /// NULL for the host, which a table keeps apart from its pairs.
    key: Cell,
    value: Cell,
    number: u32,
}

impl Field {
    fn key<'a>(&self, table: &'a Table) -> &'a str {
        table.get(self.key).unwrap_or(HOST_KEY)
    }
}

impl VariantWriter {
    pub fn new(map: AttributeMap, leaves: MapLeaves) -> Self {
        let column = || (Presence::default(), Texts::labels());
        Self {
            map,
            rows: 0,
            shredded: leaves.shredded.iter().map(|_| column()).collect(),
            residuals: column(),
            keys: AHashMap::new(),
            key_lists: vec![KeyList::default()],
            streams: AHashMap::new(),
            stream_pairs: AHashSet::new(),
            fields: Vec::new(),
            encoded: Vec::new(),
            leaves,
        }
    }

    pub fn clear(&mut self) {
        for (presence, texts) in self.shredded.iter_mut().chain([&mut self.residuals]) {
            presence.clear();
            *texts = Texts::labels().sized_like(texts);
        }
        (self.rows, self.key_lists) = (0, vec![KeyList::default()]);
        self.keys.clear();
        self.streams.clear();
        self.stream_pairs.clear();
    }

    #[inline]
    pub fn append(&mut self, source: &Source, row: usize) {
        let pairs = source.table().attribute_map(self.map);
        // With no key shredded, Parquet requires a residual, if only an empty one.
        let mut has_residual = self.shredded.is_empty();
        if !has_residual {
            for pair in pairs.of_row(row) {
                let Some(slot) = source.slots[self.map as usize][pair.key as usize] else {
                    has_residual = true;
                    continue;
                };
                let (presence, values) = &mut self.shredded[slot as usize];
                // Only a file that we did not write can give a row the same key twice.
                if presence.mark(self.rows) {
                    values.push(source, pair.value);
                }
            }
        }
        match self.map {
            AttributeMap::Resource => self.append_stream(source, row),
            AttributeMap::Attributes if has_residual => _ = self.append_residual(source, row, None),
            AttributeMap::Attributes => {}
        }
        self.rows += 1;
    }

    fn append_stream(&mut self, source: &Source, row: usize) {
        let table = source.table();
        let (pairs, host) = (table.attribute_map(self.map), table.cell(Fixed::Host, row));
        let resource = (source.serial, pairs.rows[row].clone(), host);
        let known = self.streams.get(&resource);
        if known.is_some_and(|&code| self.residuals.1.repeat(code)) {
            self.residuals.0.mark(self.rows);
            return;
        }
        let streams_before = self.residuals.1.distinct_len();
        let code = self.append_residual(source, row, Some(host).filter(|&it| it != Cell::NULL));
        self.streams.extend(code.map(|code| (resource, code)));
        if self.residuals.1.distinct_len() > streams_before {
            for field in &self.fields {
                let pair = (field.key(table), table.bytes(field.value));
                if self.stream_pairs.insert(self.keys.hasher().hash_one(pair)) {
                    let key = self.keys.get_mut(pair.0).expect("it was just numbered");
                    key.count.values += 1;
                }
            }
        }
    }

    /// Returns its code, if the residuals have a dictionary.
    fn append_residual(&mut self, source: &Source, row: usize, host: Option<Cell>) -> Option<u32> {
        let (table, slots) = (source.table(), &source.slots[self.map as usize]);
        let pairs = table.attribute_map(self.map);
        let own = pairs.of_row(row).iter();
        let own = own.filter(|pair| slots[pair.key as usize].is_none());
        let own = own.map(|pair| (pairs.keys[pair.key as usize], pair.value));
        let all = host.map(|host| (Cell::NULL, host)).into_iter().chain(own);
        self.fields.clear();
        self.fields.extend(all.map(|(key, value)| Field {
            key,
            value,
            number: 0,
        }));
        self.fields.sort_by_key(|field| field.key(table));
        self.number_fields(table);

        let fields = self.fields.iter();
        self.encoded.clear();
        variant::write_object(
            fields.map(|field| (field.number, table.bytes(field.value))),
            &mut self.encoded,
        );
        self.residuals.0.mark(self.rows);
        self.residuals.1.push_bytes(&self.encoded)
    }

    fn number_fields(&mut self, table: &Table) {
        if (self.key_lists.last()).is_some_and(|list| list.bytes > KEY_LIST_BYTES_MAX) {
            self.key_lists.push(KeyList {
                first_row: self.rows,
                ..KeyList::default()
            });
            self.streams.clear();
        }
        stratum_memory::job::checkpoint();
        let open = self.key_lists.len();
        let list = &mut self.key_lists[open - 1];
        for field in &mut self.fields {
            let name = field.key(table);
            let key = match self.keys.get_mut(name) {
                Some(key) => key,
                None => self.keys.entry(name.into()).or_default(),
            };
            if key.list != open {
                (key.list, key.number) = (open, list.keys.len() as u32);
                list.keys.push(name.into());
                list.bytes += name.len() + 2;
            }
            key.count.rows += 1;
            field.number = key.number;
        }
    }

    /// Each at least once.
    pub fn values(&self) -> impl Iterator<Item = &[u8]> {
        let residuals = self.residuals.1.distinct().flat_map(Object::read);
        let others = residuals.flat_map(|it| (0..it.len()).flat_map(move |field| it.bytes(field)));
        let shredded = self.shredded.iter().flat_map(|(_, texts)| texts.distinct());
        shredded.chain(others)
    }

    pub fn residual_keys(&self) -> impl Iterator<Item = &str> {
        self.keys.keys().map(|key| &**key)
    }

    pub fn count_keys(&self, counts: &mut KeyCounts) {
        let shredded = self.leaves.shredded.iter().zip(&self.shredded);
        let shredded = shredded.map(|((key, _), (_, texts))| {
            let [rows, values] = [texts.len(), texts.distinct_len()].map(|count| count as u64);
            (key, KeyCount { rows, values })
        });
        for (key, count) in shredded.chain(self.keys.iter().map(|(name, key)| (name, key.count))) {
            let count = match self.map {
                AttributeMap::Resource if count.rows > 0 => KeyCount {
                    rows: self.rows as u64,
                    ..count
                },
                _ => KeyCount { values: 0, ..count },
            };
            counts.add(self.map, key, count);
        }
    }

    pub fn encode(&mut self, chunks: &mut GroupChunks) -> Result<()> {
        let mut metadata = self.metadata();
        let for_us = !self.keys.is_empty();
        let mut write = |leaf, presence: &mut Presence, texts: &mut Texts, for_us| -> Result<()> {
            if texts.len() > 0 {
                let chunk = chunks.write(leaf, presence, |chunk| texts.write(chunk))?;
                chunk.is_read = for_us;
            }
            Ok(())
        };
        let (presence, residuals) = &mut self.residuals;
        write(self.leaves.residual, presence, residuals, for_us)?;
        let mut every_row = Presence::of_all(self.rows);
        write(self.leaves.metadata, &mut every_row, &mut metadata, for_us)?;
        for ((_, leaf), (presence, texts)) in self.leaves.shredded.iter().zip(&mut self.shredded) {
            write(Some(*leaf), presence, texts, true)?;
        }
        Ok(())
    }

    /// The standard wants the shredded keys listed too.
    fn metadata(&self) -> Texts {
        let shredded = self.leaves.shredded.iter().zip(&self.shredded);
        let shredded = shredded.filter_map(|((key, _), (_, it))| (it.len() > 0).then_some(key));
        let (mut column, mut encoded) = (Texts::labels(), Vec::new());
        let ends = self.key_lists[1..].iter().map(|next| next.first_row);
        for (list, end) in self.key_lists.iter().zip(ends.chain([self.rows])) {
            let keys = list.keys.iter().chain(shredded.clone());
            encoded.clear();
            variant::write_metadata(keys.map(|key| key.as_bytes()), &mut encoded);
            column.push_run(&encoded, end - list.first_row);
        }
        column
    }
}
