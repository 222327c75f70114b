//! A summary's table of contents, and what it says is missing.
//!
//! With 3,000 services a footer lists some 20,000 labels, blocks and segments, of which a query wants a
//! few. So the entries stay encoded, and a binary search decodes those that it meets.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use stratum_format::{
    FormatError,
    derived::{self, Damage},
};
use stratum_model::{Entry, Extent, MINUTE, Nanos, ObjectName, TimeRange};

use super::{Block, block::Rows, label_order};
use crate::{Lookup, Resolution, Segment, SegmentEntry, SegmentName, interner::Arena};

/// Gaps that are this near become one, so that a day has few.
const GAPS_JOINED_WITHIN: Nanos = 10 * MINUTE;

/// The footer of a summary.
#[derive(Debug)]
pub struct SummaryFooter {
    object: ObjectName,
    object_bytes: u64,
    pub(crate) labels: Arc<Arena<u8>>,
    blocks: Arena<u8>,
    gaps: Vec<Gap>,
    segments: Arena<u8>,
}

#[derive(Debug, Default)]
pub(super) struct Contents {
    /// A severity and a service each.
    pub labels: Arena<u8>,
    /// Each is an encoded [`BlockEntry`].
    pub blocks: Arena<u8>,
    pub gaps: Vec<Gap>,
    /// Each is an encoded [`SegmentEntry`]. They are in the order of their names' places.
    pub segments: Arena<u8>,
}

#[derive(Debug)]
pub(super) struct BlockEntry {
    pub first_head: Bytes,
    pub last_head: Bytes,
    pub extent: Extent,
    /// They hold the labels of its cells. `None` in older summaries.
    pub labels: Option<Range<u32>>,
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
stratum_wire::message!(BlockEntry { 1 first_head, 2 last_head, 3 extent, 4 labels });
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
        let Contents {
            mut labels,
            mut blocks,
            mut gaps,
            mut segments,
        } = derived::open(entry, bytes)?;
        // As in any derived object, the entry alone says which day it is of.
        for gap in &mut gaps {
            gap.times = gap.times.on_day_of(entry.times.hull().min);
        }
        for list in [&mut labels, &mut blocks, &mut segments] {
            list.shrink_to_fit();
        }
        Ok(Self {
            object: entry.object.clone(),
            object_bytes: entry.bytes,
            labels: labels.into(),
            blocks,
            gaps,
            segments,
        })
    }

    /// Verifies every checksum of a `whole` summary, and decodes every block and segment.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let part = |extent| derived::verified(&entry.object, whole, extent);
        let footer = Self::decode(entry, &part(entry.footer)?)?;
        for block in 0..footer.block_count() {
            let block = footer.block(&part(footer.extent(block)?)?)?;
            block
                .unpack_all()
                .map_err(|damage| footer.damaged(damage))?;
        }
        footer.all_segments()?.iter().try_for_each(|segment| {
            let (header, body) = (part(segment.header)?, part(segment.body)?);
            Segment::check(segment, &header, &body).map_err(|damage| footer.damaged(damage))
        })
    }

    /// What its counts lack.
    pub fn gaps(&self) -> &[Gap] {
        &self.gaps
    }

    /// The numbers of the labels of each of the `services`, or else of all.
    pub fn labels_of(&self, services: Option<&[String]>) -> Vec<Range<u32>> {
        let of_service = |name: &String| {
            let first_not = |holds: fn(&[u8], &[u8]) -> bool| {
                (self.labels).partition_point(|it| holds(label_order(it).0, name.as_bytes()))
            };
            first_not(|a, b| a < b)..first_not(|a, b| a <= b)
        };
        match services {
            Some(names) => names.iter().map(of_service).collect(),
            None => Vec::from_iter(Some(0..self.labels.len())),
        }
    }

    /// Where the blocks are that may have what a look-up wants of these [labels](Self::labels_of).
    pub fn blocks_for(
        &self,
        lookup: &Lookup,
        labels: &[Range<u32>],
    ) -> Result<Vec<Extent>, FormatError> {
        let is_before = |block| Ok(*self.block_entry(block)?.last_head < **lookup.heads.start());
        let is_wanted = |own: Range<u32>| {
            (labels.iter()).any(|it| it.start.max(own.start) < it.end.min(own.end))
        };
        let mut extents = Vec::new();
        for block in try_partition_point(self.blocks.len(), is_before)?..self.blocks.len() {
            let block = self.block_entry(block)?;
            if *block.first_head > **lookup.heads.end() {
                break;
            } else if is_wanted(block.labels.unwrap_or(0..u32::MAX)) {
                extents.push(block.extent);
            }
        }
        Ok(extents)
    }

    /// Those of one name.
    pub fn segments(&self, name: &SegmentName) -> Result<Vec<SegmentEntry>, FormatError> {
        let (count, place) = (self.segments.len(), name.place());
        let first = try_partition_point(count, |it| Ok(self.segment(it)?.name.place() < place))?;
        let rest = (first..count).map(|it| self.segment(it));
        (rest.take_while(|it| !matches!(it, Ok(other) if other.name != *name))).collect()
    }

    pub(super) fn all_segments(&self) -> Result<Vec<SegmentEntry>, FormatError> {
        let numbers = 0..self.segments.len();
        numbers.map(|it| self.segment(it)).collect()
    }

    pub(super) fn block_count(&self) -> u32 {
        self.blocks.len()
    }

    pub(crate) fn extent(&self, block: u32) -> Result<Extent, FormatError> {
        Ok(self.block_entry(block)?.extent)
    }

    fn block_entry(&self, number: u32) -> Result<BlockEntry, FormatError> {
        let is_sound = |it: &BlockEntry| self.holds(it.extent);
        self.checked(self.blocks.get(number), is_sound)
    }

    fn segment(&self, number: u32) -> Result<SegmentEntry, FormatError> {
        let is_sound =
            |it: &SegmentEntry| it.is_sound() && self.holds(it.body) && self.holds(it.header);
        self.checked(self.segments.get(number), is_sound)
    }

    fn holds(&self, extent: Extent) -> bool {
        extent.range().end <= self.object_bytes
    }

    fn checked<T: stratum_wire::Message>(
        &self,
        bytes: &[u8],
        is_sound: impl Fn(&T) -> bool,
    ) -> Result<T, FormatError> {
        let check = |it| Damage::check(is_sound(&it), "a block lies beyond its end").map(|()| it);
        (derived::decode(bytes).and_then(check)).map_err(|damage| self.damaged(damage))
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
        let lists = [&*self.labels, &self.blocks, &self.segments];
        256 + lists.map(Arena::memory_bytes).iter().sum::<usize>() + self.gaps.len() * 128
    }
}

/// The first of the numbers below `count` that is not before what is sought.
fn try_partition_point(
    count: u32,
    is_before: impl Fn(u32) -> Result<bool, FormatError>,
) -> Result<u32, FormatError> {
    let mut failure = Ok(());
    let point = crate::interner::partition_point(count, |number| {
        is_before(number).unwrap_or_else(|error| {
            failure = Err(error);
            false
        })
    });
    failure.map(|()| point)
}
