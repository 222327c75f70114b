//! Which Parquet columns a file has.
//!
//! First come the fixed columns. Then, for each attribute map, a column for each of the file's
//! frequent keys, named like `attributes.http.route`, and a map of all its other keys, named like
//! `other_attributes`.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use ahash::AHashMap;
use arrow::datatypes::{DataType, Field, Fields, Schema, TimeUnit};
use serde::{Deserialize, Serialize};
use stratum_model::Signal;

use crate::{AttributeMap, Fixed, Storage};

/// Every column costs about 100 bytes of Parquet's footer in every row group, even one that has no
/// value for it.
const PROMOTED_KEYS_MAX: usize = 64;
/// Below this many values a column is larger than the pairs that it replaces.
const PROMOTED_ROWS_MIN: u64 = 256;
const PROMOTED_KEY_BYTES_MAX: usize = 128;
/// Counts are kept for runners-up too, so that a key that is modest in each input can earn a column
/// in their merge.
const COUNTED_KEYS_MAX: usize = 2 * PROMOTED_KEYS_MAX;

/// How many rows have each key, by attribute map.
#[derive(Debug, Default)]
pub(super) struct KeyCounts([AHashMap<Arc<str>, u64>; 2]);

impl KeyCounts {
    pub fn add(&mut self, attribute_map: AttributeMap, key: &str, rows: u64) {
        let counts = &mut self.0[attribute_map as usize];
        match counts.get_mut(key) {
            Some(count) => *count = count.saturating_add(rows),
            None if rows > 0 && key.len() <= PROMOTED_KEY_BYTES_MAX => {
                counts.insert(key.into(), rows);
            }
            None => {}
        }
    }

    /// Most frequent first.
    pub fn most_frequent(&self, attribute_map: AttributeMap) -> Vec<(Arc<str>, u64)> {
        let mut counts: Vec<_> = self.0[attribute_map as usize].iter().collect();
        counts.sort_unstable_by_key(|&(key, count)| (Reverse(count), key));
        counts
            .into_iter()
            .take(COUNTED_KEYS_MAX)
            .map(|(key, count)| (key.clone(), *count))
            .collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub signal: Signal,
    /// By attribute map, in byte order.
    promoted: [Vec<Arc<str>>; 2],
}

impl Layout {
    pub fn choose(signal: Signal, counts: &KeyCounts) -> Self {
        let promoted = AttributeMap::ALL.map(|attribute_map| {
            let mut keys: Vec<Arc<str>> = Vec::new();
            for (key, count) in counts.most_frequent(attribute_map) {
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

    pub fn promoted(&self, attribute_map: AttributeMap) -> &[Arc<str>] {
        &self.promoted[attribute_map as usize]
    }

    /// The position of `key` among the attribute map's promoted keys.
    pub fn slot(&self, attribute_map: AttributeMap, key: &str) -> Option<usize> {
        self.promoted(attribute_map)
            .binary_search_by(|other| (**other).cmp(key))
            .ok()
    }

    pub fn leaf_count(&self) -> usize {
        self.attribute_map_leaves(AttributeMap::Attributes).end
    }

    pub fn fixed_leaf(&self, column: Fixed) -> usize {
        self.fixed()
            .iter()
            .position(|&other| other == column)
            .expect("callers ask only for their signal's columns")
    }

    /// The promoted keys' leaves, then the map's two.
    pub fn attribute_map_leaves(&self, attribute_map: AttributeMap) -> Range<usize> {
        let start = match attribute_map {
            AttributeMap::Resource => self.fixed().len(),
            AttributeMap::Attributes => self.attribute_map_leaves(AttributeMap::Resource).end,
        };
        start..start + self.promoted(attribute_map).len() + 2
    }

    pub fn map_leaves(&self, attribute_map: AttributeMap) -> Range<usize> {
        let end = self.attribute_map_leaves(attribute_map).end;
        end - 2..end
    }

    pub fn schema(&self) -> Schema {
        let fixed = |column: &Fixed| {
            Field::new(
                column.name(),
                stored_type(column.storage()),
                column.is_nullable(),
            )
        };
        let mut fields: Vec<_> = self.fixed().iter().map(fixed).collect();
        for attribute_map in AttributeMap::ALL {
            let promoted = |key| {
                Field::new(
                    format!("{}.{key}", attribute_map.name()),
                    DataType::Utf8,
                    true,
                )
            };
            fields.extend(self.promoted(attribute_map).iter().map(promoted));
            fields.push(Field::new(
                format!("other_{}", attribute_map.name()),
                string_map_type(),
                false,
            ));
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

/// The type of a whole attribute map.
pub(super) fn string_map_type() -> DataType {
    map_type(DataType::Utf8)
}

pub(super) fn map_type(key: DataType) -> DataType {
    let entry = Fields::from(vec![
        Field::new("key", key, false),
        Field::new("value", DataType::Utf8, true),
    ]);
    DataType::Map(
        Arc::new(Field::new("key_value", DataType::Struct(entry), false)),
        false,
    )
}
