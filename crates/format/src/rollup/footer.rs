//! A rollup object's table of contents.

use bytes::Bytes;
use stratum_model::{Entry, Extent, ObjectName, ServiceRange, TimeRange};
use stratum_wire::message;

use super::{Counts, Grain};
use crate::{FormatError, encoded::verified, error::Damage, sealed};

#[derive(Debug)]
pub struct RollupFooter {
    object: ObjectName,
    blocks: Vec<RollupBlock>,
}

#[derive(Debug)]
pub struct RollupBlock {
    pub grain: Grain,
    /// Whether it counts errors, or everything else.
    pub is_of_errors: bool,
    /// From the start of its first period to the start of its last.
    pub times: TimeRange,
    pub services: ServiceRange,
    pub extent: Extent,
}
message!(RollupBlock { 1 grain, 2 is_of_errors, 3 times, 4 services, 5 extent });

impl RollupFooter {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let (mut blocks,): (Vec<RollupBlock>,) = sealed::open(entry, bytes)?;
        // As in any derived object, the entry alone says which day it is of.
        for block in &mut blocks {
            block.times = block.times.on_day_of(entry.times.hull().min);
        }
        let is_sound = entry.holds(blocks.iter().map(|block| block.extent));
        Damage::check(is_sound, "a block lies beyond its end")
            .map_err(|damage| damage.of(&entry.object))?;
        Ok(Self {
            object: entry.object.clone(),
            blocks,
        })
    }

    /// Verifies every checksum of a `whole` rollup, and decodes every block.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let part = |extent| verified(&entry.object, whole, extent);
        let footer = Self::decode(entry, &part(entry.footer)?)?;
        let mut blocks = footer.blocks.iter();
        blocks.try_for_each(|block| footer.check_block(block, &part(block.extent)?))
    }

    /// Fails if [`Self::counts`] would.
    pub fn check_block(&self, block: &RollupBlock, bytes: &[u8]) -> Result<(), FormatError> {
        self.counts(block, bytes, &[], |_| false).map(drop)
    }

    pub fn blocks(&self) -> &[RollupBlock] {
        &self.blocks
    }

    pub fn memory_bytes(&self) -> usize {
        256 + self.blocks.len() * 192
    }

    /// The cells of a block whose periods start in `times`, of the services that `is_wanted`.
    pub fn counts(
        &self,
        block: &RollupBlock,
        bytes: &[u8],
        times: &[TimeRange],
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Counts, FormatError> {
        Counts::decode(bytes, block.grain, block.times.min, times, is_wanted)
            .map_err(|damage| damage.of(&self.object))
    }
}
