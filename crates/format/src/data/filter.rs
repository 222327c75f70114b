//! A row group's bloom filter, made from its gathered columns, where a value that repeats is met
//! only once.

use ahash::AHashSet;
use stratum_model::TraceId;

use super::{footer::Filters, gather::GroupBuilder};
use crate::{Bloom, Fixed, Key};

/// A look-up asks every flushed file, and the smaller they are the more there are. So small ones
/// get filters that err once in 25,000 times or less.
const SMALL_BYTES_PER_ID: usize = 4;
const SMALL_BYTES_MAX: usize = 16 << 10;

/// `None` if it would be empty.
pub(super) fn of_group(group: &GroupBuilder, filters: Filters) -> Option<Vec<u8>> {
    let mut keys = AHashSet::with_capacity(if filters == Filters::Ids {
        2 * group.rows()
    } else {
        0
    });
    match filters {
        Filters::Ids => {
            keys.extend(
                group
                    .trace_ids()
                    .filter_map(TraceId::from_bytes)
                    .map(Key::of_trace),
            );
            let texts = [Fixed::Body, Fixed::Name, Fixed::Events].map(|it| group.texts(it));
            for text in texts.into_iter().flatten().chain(group.attribute_values()) {
                Key::for_each_id(text, |key| _ = keys.insert(key));
            }
        }
        Filters::Words => Key::for_each_new_word(group.words(), |key| _ = keys.insert(key)),
        Filters::Nothing => {}
    }
    let if_small = if filters == Filters::Ids {
        SMALL_BYTES_MAX.min(keys.len() * SMALL_BYTES_PER_ID)
    } else {
        0
    };
    let size_bytes = if_small.max(keys.len() * Bloom::BITS_PER_KEY_MIN / 8);
    (!keys.is_empty()).then(|| Bloom::encode_in(size_bytes, keys.into_iter()))
}
