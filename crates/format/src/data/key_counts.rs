//! Which attribute keys get columns of their own, and the counts that decide it.
//!
//! A record's attributes mostly differ from row to row, so each frequent key is *shredded* into a
//! column. Its resource is one of a few, so the resource is stored whole, in a dictionary, and a
//! row has one code for all its keys: its *stream*. A resource key is shredded only if it would
//! swell that dictionary, as a request's id would.

use std::{cmp::Reverse, sync::Arc};

use ahash::AHashMap;
use stratum_model::NestedKeys;
use stratum_wire::message;

use crate::{AttributeMap, column::HOST_KEY, rows::Table};

/// Every shredded key costs about 200 bytes of Parquet's footer in every row group, even one that
/// has no value for it.
const SHREDDED_KEYS_MAX: usize = 64;
/// Below this many values a column is larger than the pairs that it replaces.
const SHREDDED_ROWS_MIN: u64 = 256;
const SHREDDED_KEY_BYTES_MAX: usize = 128;
/// Counts are kept for runners-up too, so that a key that is modest in each input can earn a column
/// in their merge.
const COUNTED_KEYS_MAX: usize = 2 * SHREDDED_KEYS_MAX;
/// A resource key stays in the stream if it has a value for every so many rows, or fewer.
const ROWS_PER_VALUE_MIN: u64 = 8;
/// It also stays if it has at most so many values for each host, which is in the stream anyway.
const VALUES_PER_HOST_MAX: u64 = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct KeyCount {
    /// The rows that have the key. For a resource key, all those of the row groups that have it.
    pub rows: u64,
    /// For a resource key: its distinct values in each row group, added up.
    pub values: u64,
}
message!(KeyCount { 1 rows, 2 values });

/// What is known of the keys of the rows that a file is to have.
#[derive(Debug)]
pub(super) struct KeyCounts {
    /// By attribute map and key.
    counts: [AHashMap<Arc<str>, KeyCount>; 2],
    pub nested: NestedKeys,
}

impl Default for KeyCounts {
    fn default() -> Self {
        Self {
            counts: Default::default(),
            nested: NestedKeys::NONE,
        }
    }
}

impl KeyCounts {
    pub fn add(&mut self, map: AttributeMap, key: &str, more: KeyCount) {
        let counts = &mut self.counts[map as usize];
        match counts.get_mut(key) {
            Some(count) => {
                count.rows = count.rows.saturating_add(more.rows);
                count.values = count.values.saturating_add(more.values);
            }
            None if more.rows > 0 && (1..=SHREDDED_KEY_BYTES_MAX).contains(&key.len()) => {
                stratum_memory::job::checkpoint();
                counts.insert(key.into(), more);
            }
            None => {}
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        for map in AttributeMap::ALL {
            for (key, count) in &other.counts[map as usize] {
                self.add(map, key, *count);
            }
        }
    }

    /// For rows that are in no file yet. Resources are left to the first merge.
    pub fn add_attributes_of(&mut self, table: &Table) {
        let pairs = table.attribute_map(AttributeMap::Attributes);
        let mut rows = vec![0; pairs.keys.len()];
        for (count, pairs) in pairs.runs() {
            for pair in pairs {
                rows[pair.key as usize] += count as u64;
            }
        }
        for (&key, rows) in pairs.keys.iter().zip(rows) {
            let count = KeyCount { rows, values: 0 };
            self.add(AttributeMap::Attributes, table.str(key), count);
        }
    }

    /// Notes the keys that hold a list or a map, in rows that are in no file yet.
    pub fn add_nested_of(&mut self, table: &Table) {
        for map in AttributeMap::ALL {
            let pairs = table.attribute_map(map);
            for pair in pairs.runs().flat_map(|(_, pairs)| pairs) {
                if NestedKeys::is_nested(table.bytes(pair.value)) {
                    self.nested.add(table.str(pairs.keys[pair.key as usize]));
                }
            }
        }
    }

    /// The keys with the best claim to a column, best first.
    pub fn leading(&self, map: AttributeMap) -> Vec<(Arc<str>, KeyCount)> {
        let mut counts: Vec<_> = self.counts[map as usize].iter().collect();
        counts.sort_unstable_by_key(|&(key, count)| (Reverse((count.values, count.rows)), key));
        let leading = counts.into_iter().take(COUNTED_KEYS_MAX);
        leading.map(|(key, count)| (key.clone(), *count)).collect()
    }

    /// In byte order.
    pub fn keys_to_shred(&self, map: AttributeMap) -> Vec<Arc<str>> {
        let hosts = self.counts[map as usize].get(HOST_KEY);
        let hosts = hosts.map_or(0, |count| count.values);
        let mut keys: Vec<Arc<str>> = Vec::new();
        for (key, KeyCount { rows, values }) in self.leading(map) {
            let earns_column = match map {
                AttributeMap::Attributes => rows >= SHREDDED_ROWS_MIN,
                AttributeMap::Resource => {
                    values >= SHREDDED_ROWS_MIN
                        && values > rows / ROWS_PER_VALUE_MIN
                        && values / VALUES_PER_HOST_MAX > hosts
                }
            };
            // Some readers fold the case of column names.
            let clashes = keys.iter().any(|other| other.eq_ignore_ascii_case(&key));
            if earns_column && keys.len() < SHREDDED_KEYS_MAX && !clashes {
                keys.push(key);
            }
        }
        keys.sort_unstable();
        keys
    }
}
