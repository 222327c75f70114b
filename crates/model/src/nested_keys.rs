//! Which attributes of a data file hold a list or a map.
//!
//! Indexes and summaries know such a value only as one JSON text, so they cannot rule out that it has
//! a member that a search wants. Few keys ever hold one. Where no file in its range lists a key, a
//! search for that key need not look for members, and keeps every shortcut.
//!
//! Invariant: a key that is not listed holds no list or map, in either attribute map. A file that
//! has no such list may have one under any key.

use stratum_wire::message;

use crate::checksum;

/// They are in every catalog entry. A file with more says nothing.
const KEYS_MAX: usize = 256;

/// The keys whose values may be lists or maps. By default that is any key.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NestedKeys {
    /// In order. A collision only costs a search its shortcuts.
    hashes: Vec<u16>,
    is_complete: bool,
}
message!(NestedKeys { 1 hashes, 2 is_complete });

impl NestedKeys {
    /// Of rows that have no list or map.
    pub const NONE: Self = Self {
        hashes: Vec::new(),
        is_complete: true,
    };

    /// Whether an attribute's text may be the JSON of a list or a map.
    #[inline]
    pub fn is_nested(value: &[u8]) -> bool {
        matches!(value.trim_ascii_start(), [b'[' | b'{', ..])
    }

    pub fn add(&mut self, key: &str) {
        self.insert(hash(key));
    }

    /// Adds those of another file.
    pub fn extend(&mut self, other: &Self) {
        match other.is_complete {
            true => other.hashes.iter().for_each(|&it| self.insert(it)),
            false => *self = Self::default(),
        }
    }

    pub fn may_have(&self, key: &str) -> bool {
        !self.is_complete || !self.hashes.is_empty() && self.hashes.contains(&hash(key))
    }

    fn insert(&mut self, hash: u16) {
        match self.hashes.binary_search(&hash) {
            Ok(_) => {}
            Err(at) if self.is_complete && self.hashes.len() < KEYS_MAX => {
                self.hashes.insert(at, hash)
            }
            Err(_) => *self = Self::default(),
        }
    }
}

fn hash(key: &str) -> u16 {
    checksum(key.as_bytes()) as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_not_known_may_be_any_key() {
        let mut keys = NestedKeys::NONE;
        keys.add("roles");
        assert!(keys.may_have("roles") && !keys.may_have("user"));

        let (mut merged, of_an_older_file) = (keys.clone(), stratum_wire::decode(&[]).unwrap());
        merged.extend(&of_an_older_file);
        merged.extend(&keys);
        assert!(merged.may_have("user"));

        (0..2 * KEYS_MAX).for_each(|number| keys.add(&number.to_string()));
        assert_eq!(keys, NestedKeys::default());
    }
}
