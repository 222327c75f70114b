//! The names behind an index's numbers of services, and what its blocks say once those are known.
//!
//! A merge lists the names in order. So the thousands of parts of a day mostly have the same list, and a node
//! that has read it from one footer needs no other.

use stratum_model::{DAY, Entry, TimeRange};

use super::{IndexBlock, posting::Posting};
use crate::{FormatError, Key, names::Names};

/// The services of one index, or of several.
#[derive(Clone, Debug, Default)]
pub struct IndexServices(pub(super) Names);
stratum_wire::convert!(IndexServices as Names, |it| it.0.clone(), |names| Ok(
    IndexServices(names)
));

/// Stands for an [`IndexServices`]. Nobody can make two lists that have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServicesDigest(pub [u64; 2]);

/// Somewhere that a key may occur.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexHit {
    pub key: Key,
    pub service: String,
    pub times: TimeRange,
}
stratum_wire::message!(IndexHit { 1 key, 2 service, 3 times });

impl IndexServices {
    pub fn digest(&self) -> ServicesDigest {
        let mut encoded = Vec::new();
        stratum_wire::Value::put(&self.0, &mut encoded);
        let hash = blake3::hash(&encoded);
        ServicesDigest([0, 1].map(|word| u64::from_le_bytes(hash.as_bytes().as_chunks().0[word])))
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
    }

    /// Where `keys`, which are in order, may occur by the `bytes` of one block of an `index` of these services.
    pub fn find(
        &self,
        index: &Entry,
        block: IndexBlock,
        bytes: &[u8],
        keys: &[Key],
    ) -> Result<Vec<IndexHit>, FormatError> {
        let postings = block.decode(bytes, self.0.len(), |key| keys.binary_search(&key).is_ok());
        let day_start = TimeRange::window(index.times.hull().min, DAY).min;
        let hit = |posting: Posting| IndexHit {
            key: posting.key,
            service: self.0.get(posting.service).to_owned(),
            times: posting.times(day_start),
        };
        let postings = postings.map_err(|damage| damage.of(&index.object))?;
        Ok(postings.into_iter().map(hit).collect())
    }
}
