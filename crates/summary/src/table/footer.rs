//! A summary's table of contents, and what it says is missing.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use stratum_format::{
    FormatError,
    derived::{self, Damage},
};
use stratum_model::{Entry, Extent, MINUTE, Nanos, ObjectName, TimeRange};

use super::{Block, block::Rows};
use crate::{Lookup, Resolution, Segment, SegmentEntry, SegmentName, interner::Arena};

/// Gaps that are this near become one, so that a day has few.
const GAPS_JOINED_WITHIN: Nanos = 10 * MINUTE;

/// The footer of a summary.
#[derive(Debug)]
pub struct SummaryFooter {
    object: ObjectName,
    contents: Contents,
    pub(super) labels: Arc<Arena<u8>>,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    /// A severity and a service each. Only [`SummaryFooter`] keeps them.
    pub labels: Vec<Bytes>,
    pub blocks: Vec<BlockEntry>,
    pub gaps: Vec<Gap>,
    /// In the order of their names' places.
    pub segments: Vec<SegmentEntry>,
}

#[derive(Debug)]
pub(super) struct BlockEntry {
    pub first_head: Bytes,
    pub last_head: Bytes,
    pub extent: Extent,
}

/// Times in which some rows were not counted, because that would have cost too much.
///
/// Every part of a summary lists all its gaps, so any look-up learns of them. A merge joins near ones,
/// so one part's gaps may be wider than another's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    /// The counts that lack the rows.
    pub resolution: Resolution,
    /// With a service, only the terms lack them, and only its rows. Without, every list does.
    pub service: Option<String>,
    /// They hold the rows' times.
    pub times: TimeRange,
}

stratum_wire::message!(Contents { 1 blocks, 2 gaps, 3 segments, 4 labels });
stratum_wire::message!(BlockEntry { 1 first_head, 2 last_head, 3 extent });
stratum_wire::message!(Gap { 1 resolution, 2 service, 3 times });

impl Gap {
    pub(super) fn join(gaps: &mut Vec<Self>) {
        gaps.sort_unstable();
        gaps.dedup_by(|next, last| {
            let is_near = (next.resolution, &next.service) == (last.resolution, &last.service)
                && next.times.min <= last.times.max.saturating_add(GAPS_JOINED_WITHIN);
            if is_near {
                last.times = last.times.hull(next.times);
            }
            is_near
        });
    }
}

impl SummaryFooter {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let mut contents: Contents = derived::open(entry, bytes)?;
        // As in any derived object, the entry alone says which day it is of.
        for gap in &mut contents.gaps {
            gap.times = gap.times.on_day_of(entry.times.hull().min);
        }
        let segments = || contents.segments.iter();
        let is_sound = entry.holds(contents.blocks.iter().map(|block| block.extent))
            && entry.holds(segments().flat_map(|it| [it.body, it.header]))
            && segments().all(SegmentEntry::is_sound);
        Damage::check(is_sound, "a block lies beyond its end")
            .map_err(|it| it.of(&entry.object))?;
        let mut labels = Arena::default();
        for label in std::mem::take(&mut contents.labels) {
            labels.push(&label);
        }
        Ok(Self {
            labels: labels.into(),
            object: entry.object.clone(),
            contents,
        })
    }

    /// Verifies every checksum of a `whole` summary, and decodes every block and segment.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let part = |extent| derived::verified(&entry.object, whole, extent);
        let footer = Self::decode(entry, &part(entry.footer)?)?;
        for extent in footer.extents() {
            footer.rows(&part(extent)?)?;
        }
        footer.all_segments().iter().try_for_each(|segment| {
            let (header, body) = (part(segment.header)?, part(segment.body)?);
            Segment::check(segment, &header, &body).map_err(|damage| footer.damaged(damage))
        })
    }

    /// What its counts lack.
    pub fn gaps(&self) -> &[Gap] {
        &self.contents.gaps
    }

    /// The numbers of the blocks that may have what a look-up wants.
    pub fn blocks_for(&self, lookup: &Lookup) -> Range<usize> {
        let blocks = &self.contents.blocks;
        blocks.partition_point(|block| *block.last_head < **lookup.heads.start())
            ..blocks.partition_point(|block| *block.first_head <= **lookup.heads.end())
    }

    /// Those of one name.
    pub fn segments(&self, name: &SegmentName) -> &[SegmentEntry] {
        let (all, place) = (&self.contents.segments, name.place());
        let rest = &all[all.partition_point(|it| it.name.place() < place)..];
        &rest[..rest.iter().take_while(|it| it.name == *name).count()]
    }

    /// Of every service.
    pub fn all_segments(&self) -> &[SegmentEntry] {
        &self.contents.segments
    }

    /// Of each block, in order.
    pub fn extents(&self) -> impl ExactSizeIterator<Item = Extent> {
        self.contents.blocks.iter().map(|block| block.extent)
    }

    /// Where a block is.
    pub fn extent(&self, block: usize) -> Extent {
        self.contents.blocks[block].extent
    }

    /// `bytes` are those at one of its extents.
    pub fn block(&self, bytes: &[u8]) -> Result<Block, FormatError> {
        Block::decode(bytes, self.labels.clone()).map_err(|damage| self.damaged(damage))
    }

    /// The same, all decoded.
    pub(super) fn rows(&self, bytes: &[u8]) -> Result<Rows, FormatError> {
        (self.block(bytes)?.into_rows()).map_err(|damage| self.damaged(damage))
    }

    /// The error for something in it that makes no sense.
    pub fn damaged(&self, damage: Damage) -> FormatError {
        damage.of(&self.object)
    }

    /// About what it takes in a cache.
    pub fn memory_bytes(&self) -> usize {
        256 + self.contents.blocks.len() * 192
            + self.labels.items().len()
            + 8 * self.labels.len() as usize
            + (self.contents.gaps.len() + self.contents.segments.len()) * 128
    }
}
