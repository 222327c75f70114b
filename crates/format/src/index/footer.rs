//! An index object's table of contents.

use bytes::Bytes;
use stratum_model::{Entry, Extent, ObjectName};
use stratum_wire::message;

use super::{IndexBlock, IndexServices, layout, posting::Posting};
use crate::{FormatError, Key, encoded::verified, error::Damage, sealed};

#[derive(Debug)]
pub struct IndexFooter {
    object: ObjectName,
    pub(super) contents: Contents,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    pub services: IndexServices,
    /// Each with its first key. A key's postings are all in one block.
    pub blocks: Vec<(u64, Extent)>,
    pub trace_filter: Option<Extent>,
}
message!(Contents { 1 services, 2 blocks, 3 trace_filter });

impl Contents {
    pub fn block(&self, number: usize) -> IndexBlock {
        let (first_key, extent) = self.blocks[number];
        IndexBlock {
            first_key: Key(first_key),
            extent,
        }
    }

    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.blocks
            .iter()
            .map(|block| block.1)
            .chain(self.trace_filter)
    }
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
            contents,
        })
    }

    /// Verifies every checksum of a `whole` index, and decodes every block.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let part = |extent| verified(&entry.object, whole, extent);
        let footer = Self::decode(entry, &part(entry.footer)?)?;
        footer.trace_filter().map(part).transpose()?;
        layout::check(entry, &footer.contents, whole).map_err(|it| it.of(&entry.object))?;
        (0..footer.contents.blocks.len()).try_for_each(|number| {
            let block = footer.contents.block(number);
            // Wanting one key has all the postings decoded, and few kept.
            let is_first = |key| key == block.first_key;
            footer
                .postings(block, &part(block.extent)?, is_first)
                .map(drop)
        })
    }

    pub fn services(&self) -> &IndexServices {
        &self.contents.services
    }

    pub fn memory_bytes(&self) -> usize {
        256 + self.contents.services.memory_bytes() + size_of_val(&self.contents.blocks[..])
    }

    /// A [`Bloom`](crate::Bloom) of the trace keys, which only small indexes of spans have.
    pub fn trace_filter(&self) -> Option<Extent> {
        self.contents.trace_filter
    }

    /// The block to read for `key`.
    pub fn block_of(&self, key: Key) -> Option<IndexBlock> {
        let after = self.contents.blocks.partition_point(|it| it.0 <= key.0);
        Some(self.contents.block(after.checked_sub(1)?))
    }

    pub fn all_extents(&self) -> impl Iterator<Item = Extent> {
        self.contents.extents()
    }

    pub(super) fn postings(
        &self,
        block: IndexBlock,
        bytes: &[u8],
        is_wanted: impl Fn(Key) -> bool,
    ) -> Result<Vec<Posting>, FormatError> {
        let postings = block.decode(bytes, self.services().0.len(), is_wanted);
        postings.map_err(|damage| damage.of(&self.object))
    }
}
