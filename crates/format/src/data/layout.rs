//! Which Parquet columns a file has.
//!
//! First come the fixed columns. Then, for each bag, a column for each of the file's frequent keys, named like
//! `attributes.http.route`, and a map of all its other keys, named like `other_attributes`.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use ahash::AHashMap;
use arrow::datatypes::{DataType, Field, Fields, Schema, TimeUnit};
use serde::{Deserialize, Serialize};
use stratum_model::Signal;

use crate::{Bag, Fixed, Storage};

/// Every column costs about 100 bytes of footer in every row group, even one that has no value for it.
const PROMOTED_KEYS_MAX: usize = 64;
/// Below this many values a column is larger than the pairs that it replaces.
const PROMOTED_ROWS_MIN: u64 = 256;
const PROMOTED_KEY_BYTES_MAX: usize = 128;
/// Counts are kept for runners-up too, so that a key that is modest in each input can earn a column in their merge.
const COUNTED_KEYS_MAX: usize = 2 * PROMOTED_KEYS_MAX;

/// How many rows have each key, by bag.
#[derive(Debug, Default)]
pub(super) struct KeyCounts([AHashMap<Arc<str>, u64>; 2]);

impl KeyCounts {
    pub fn add(&mut self, bag: Bag, key: &str, rows: u64) {
        let counts = &mut self.0[bag as usize];
        match counts.get_mut(key) {
            Some(count) => *count = count.saturating_add(rows),
            None if rows > 0 && key.len() <= PROMOTED_KEY_BYTES_MAX => drop(counts.insert(key.into(), rows)),
            None => {}
        }
    }

    /// Most frequent first.
    pub fn most_frequent(&self, bag: Bag) -> Vec<(Arc<str>, u64)> {
        let mut counts: Vec<_> = self.0[bag as usize].iter().collect();
        counts.sort_unstable_by_key(|&(key, count)| (Reverse(count), key));
        counts.into_iter().take(COUNTED_KEYS_MAX).map(|(key, count)| (key.clone(), *count)).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub signal: Signal,
    /// By bag, in byte order.
    promoted: [Vec<Arc<str>>; 2],
}

impl Layout {
    pub fn choose(signal: Signal, counts: &KeyCounts) -> Self {
        let promoted = Bag::ALL.map(|bag| {
            let mut keys: Vec<Arc<str>> = Vec::new();
            for (key, count) in counts.most_frequent(bag) {
                // Some readers fold the case of column names.
                let clashes = keys.iter().any(|other| other.eq_ignore_ascii_case(&key));
                if count >= PROMOTED_ROWS_MIN && keys.len() < PROMOTED_KEYS_MAX && !clashes {
                    keys.push(key);
                }
            }
            keys.sort_unstable();
            keys
        });
        Self { signal, promoted }
    }

    pub fn fixed(&self) -> &'static [Fixed] {
        Fixed::of(self.signal)
    }

    pub fn promoted(&self, bag: Bag) -> &[Arc<str>] {
        &self.promoted[bag as usize]
    }

    /// The position of `key` among the bag's promoted keys.
    pub fn slot(&self, bag: Bag, key: &str) -> Option<usize> {
        self.promoted(bag).binary_search_by(|other| (**other).cmp(key)).ok()
    }

    pub fn leaf_count(&self) -> usize {
        self.bag_leaves(Bag::Attributes).end
    }

    pub fn fixed_leaf(&self, column: Fixed) -> usize {
        self.fixed().iter().position(|&other| other == column).expect("callers ask only for their signal's columns")
    }

    /// The promoted keys' leaves, then the map's two.
    pub fn bag_leaves(&self, bag: Bag) -> Range<usize> {
        let start = match bag {
            Bag::Resource => self.fixed().len(),
            Bag::Attributes => self.bag_leaves(Bag::Resource).end,
        };
        start..start + self.promoted(bag).len() + 2
    }

    pub fn map_leaves(&self, bag: Bag) -> Range<usize> {
        let end = self.bag_leaves(bag).end;
        end - 2..end
    }

    pub fn schema(&self) -> Schema {
        let fixed = |column: &Fixed| Field::new(column.name(), stored_type(column.storage()), column.is_nullable());
        let mut fields: Vec<_> = self.fixed().iter().map(fixed).collect();
        for bag in Bag::ALL {
            let promoted = |key| Field::new(format!("{}.{key}", bag.name()), DataType::Utf8, true);
            fields.extend(self.promoted(bag).iter().map(promoted));
            fields.push(Field::new(format!("other_{}", bag.name()), string_map_type(), false));
        }
        Schema::new(fields)
    }
}

pub(super) fn stored_type(storage: Storage) -> DataType {
    match storage {
        Storage::Time => DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into())),
        Storage::Integer => DataType::Int64,
        Storage::Label | Storage::Prose => DataType::Utf8,
        Storage::Id(bytes) => DataType::FixedSizeBinary(bytes as i32),
    }
}

/// The type of a whole bag.
pub(super) fn string_map_type() -> DataType {
    map_type(DataType::Utf8)
}

pub(super) fn map_type(key: DataType) -> DataType {
    let entry = Fields::from(vec![Field::new("key", key, false), Field::new("value", DataType::Utf8, true)]);
    DataType::Map(Arc::new(Field::new("key_value", DataType::Struct(entry), false)), false)
}
