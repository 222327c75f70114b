//! A row group's bloom filter, made from its gathered columns, where a value that repeats is met only once.

use ahash::AHashSet;
use stratum_model::TraceId;

use super::{directory::Filters, gather::GroupBuilder};
use crate::{Bloom, Key};

/// `None` if it would be empty.
pub(super) fn of_group(group: &GroupBuilder, filters: Filters) -> Option<Vec<u8>> {
    let mut keys = AHashSet::with_capacity(if filters == Filters::Ids { 2 * group.rows() } else { 0 });
    match filters {
        Filters::Ids => {
            keys.extend(group.trace_ids().filter_map(TraceId::from_bytes).map(Key::of_trace));
            for text in group.bodies().chain(group.attribute_values()) {
                Key::for_each_id(text, |key| _ = keys.insert(key));
            }
        }
        Filters::Words => Key::for_each_new_word(group.bodies(), |key| _ = keys.insert(key)),
    }
    (!keys.is_empty()).then(|| Bloom::encode(keys.into_iter()))
}
