//! An index object's table of contents, and look-ups through it.

use bytes::Bytes;
use stratum_model::{DAY, Entry, Extent, Nanos, ObjectName, TimeRange};
use stratum_wire::message;

use super::{block, posting::Posting};
use crate::{FormatError, Key, encoded::verified, error::Damage, names::Names, sealed};

#[derive(Debug)]
pub struct IndexFooter {
    object: ObjectName,
    pub(super) day_start: Nanos,
    pub(super) contents: Contents,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    pub services: Names,
    /// Each with its first key. A key's postings are all in one block.
    pub blocks: Vec<(u64, Extent)>,
    pub trace_filter: Option<Extent>,
}
message!(Contents { 1 services, 2 blocks, 3 trace_filter });

impl Contents {
    fn extents(&self) -> impl Iterator<Item = Extent> {
        self.blocks
            .iter()
            .map(|block| block.1)
            .chain(self.trace_filter)
    }
}

/// Somewhere that a key may occur.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexHit<'a> {
    pub key: Key,
    pub service: &'a str,
    pub times: TimeRange,
}

impl IndexFooter {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let contents: Contents = sealed::open(entry, bytes)?;
        let is_sound =
            contents.blocks.is_sorted_by(|a, b| a.0 < b.0) && entry.holds(contents.extents());
        Damage::check(is_sound, "its blocks are out of place")
            .map_err(|damage| damage.of(&entry.object))?;
        Ok(Self {
            object: entry.object.clone(),
            day_start: TimeRange::window(entry.times.hull().min, DAY).min,
            contents,
        })
    }

    /// Verifies every checksum of a `whole` index, and decodes every block.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let part = |extent| verified(&entry.object, whole, extent);
        let footer = Self::decode(entry, &part(entry.footer)?)?;
        footer.trace_filter().map(part).transpose()?;
        (0..footer.contents.blocks.len()).try_for_each(|block| {
            // Wanting one key has all the postings decoded, and few kept.
            let first = Key(footer.contents.blocks[block].0);
            let bytes = part(footer.extent(block))?;
            footer.postings(block, &bytes, |key| key == first).map(drop)
        })
    }

    pub fn memory_bytes(&self) -> usize {
        256 + self.contents.services.memory_bytes() + size_of_val(&self.contents.blocks[..])
    }

    /// A [`Bloom`](crate::Bloom) of the trace keys, which only small indexes of spans have.
    pub fn trace_filter(&self) -> Option<Extent> {
        self.contents.trace_filter
    }

    /// The block to read for `key`.
    pub fn block_of(&self, key: Key) -> Option<usize> {
        self.contents
            .blocks
            .partition_point(|block| block.0 <= key.0)
            .checked_sub(1)
    }

    pub fn extent(&self, block: usize) -> Extent {
        self.contents.blocks[block].1
    }

    pub fn all_extents(&self) -> impl Iterator<Item = Extent> {
        self.contents.extents()
    }

    /// `keys` must be in order.
    pub fn find(
        &self,
        block: usize,
        bytes: &[u8],
        keys: &[Key],
    ) -> Result<Vec<IndexHit<'_>>, FormatError> {
        let postings = self.postings(block, bytes, |key| keys.binary_search(&key).is_ok())?;
        let hit = |posting: Posting| IndexHit {
            key: posting.key,
            service: self.contents.services.get(posting.service),
            times: posting.times(self.day_start),
        };
        Ok(postings.into_iter().map(hit).collect())
    }

    pub(super) fn postings(
        &self,
        block: usize,
        bytes: &[u8],
        is_wanted: impl Fn(Key) -> bool,
    ) -> Result<Vec<Posting>, FormatError> {
        block::decode(
            bytes,
            Key(self.contents.blocks[block].0),
            self.contents.services.len(),
            is_wanted,
        )
        .map_err(|damage| damage.of(&self.object))
    }
}
