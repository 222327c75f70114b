//! A data file's table of contents: what each row group holds, and where its bytes are.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use stratum_model::{Entry, Extent, ObjectName, Signal, TimeRange, TimeRanges};

use super::layout::Layout;
use crate::{
    AttributeMap, Column, Fixed, FormatError, KeyClass, Severities, error::Damage, names::Names,
    sealed,
};

#[derive(Debug)]
pub struct Footer {
    pub(super) object: ObjectName,
    pub(super) contents: Contents,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Contents {
    pub layout: Layout,
    /// By attribute map: the most frequent keys, with the number of rows that have each. Only a
    /// merge keeps them in memory.
    pub key_counts: [Vec<(Arc<str>, u64)>; 2],
    /// In order.
    pub services: Names,
    pub filters: Filters,
    pub groups: Vec<Group>,
}

/// What the row groups' bloom filters hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Filters {
    /// Traces and ids, in a flushed file, which no index covers yet.
    Ids,
    Words,
    /// In a file from a degraded flush. Every look-up reads its rows, until they are merged.
    Nothing,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Group {
    pub rows: u32,
    pub times: TimeRanges,
    /// For spans.
    pub durations: Option<RangeInclusive<i64>>,
    /// In the order of the rows.
    pub(super) segments: Vec<StoredSegment>,
    pub(super) filter: Option<Extent>,
    /// By Parquet leaf. `None` where no row has a value, which saves the read.
    pub(super) chunks: Vec<Option<Chunk>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct StoredSegment {
    pub service: u32,
    /// The row after its last.
    pub end: u32,
    pub severities: Severities,
    /// Which 256ths of the group's time its first and last rows are in.
    pub times: [u8; 2],
}

/// The rows of a row group that are of one service, and either all errors or all not. They are in
/// order of time.
#[derive(Clone, Debug)]
pub struct Segment<'a> {
    pub service: &'a str,
    pub rows: Range<u32>,
    pub severities: Severities,
    /// Holds all their times, and perhaps a little more.
    pub times: TimeRange,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub extent: Extent,
    pub has_dictionary: bool,
}

impl Group {
    /// A look-up fetches and decodes whole row groups, so they are small; but each has dictionaries
    /// and a footer entry of its own, so not smaller. journal/file-layout.md has the numbers.
    pub const ROWS_MAX: usize = 16_384;

    fn extents(&self) -> impl Iterator<Item = Extent> {
        self.chunks
            .iter()
            .flatten()
            .map(|chunk| chunk.extent)
            .chain(self.filter)
    }
}

/// The length of each of the 256 slices of `times`.
pub(super) fn slice_length(times: TimeRange) -> u64 {
    times.max.abs_diff(times.min) / 256 + 1
}

impl Footer {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let mut footer = Self::decode_for_merging(entry, bytes)?;
        footer.contents.key_counts = Default::default();
        Ok(footer)
    }

    pub(super) fn decode_for_merging(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let contents: Contents = sealed::open(entry, bytes)?;
        contents
            .check(entry)
            .map_err(|damage| damage.of(&entry.object))?;
        Ok(Self {
            object: entry.object.clone(),
            contents,
        })
    }

    pub fn object(&self) -> &ObjectName {
        &self.object
    }

    pub fn signal(&self) -> Signal {
        self.contents.layout.signal
    }

    pub fn groups(&self) -> &[Group] {
        &self.contents.groups
    }

    pub fn memory_bytes(&self) -> usize {
        let group_bytes =
            |group: &Group| 192 + size_of_val(&group.chunks[..]) + size_of_val(&group.segments[..]);
        let keys: usize = AttributeMap::ALL
            .into_iter()
            .map(|attribute_map| self.contents.layout.promoted(attribute_map).len())
            .sum();
        512 + keys * 64
            + self.contents.services.memory_bytes()
            + self.groups().iter().map(group_bytes).sum::<usize>()
    }

    /// Every segment that has one of `severities`, in order, with the number of its row group.
    pub fn segments(&self, severities: Severities) -> impl Iterator<Item = (usize, Segment<'_>)> {
        self.segments_in(0..u32::MAX, severities)
    }

    pub fn segments_of(
        &self,
        service: &str,
        severities: Severities,
    ) -> impl Iterator<Item = (usize, Segment<'_>)> + use<'_> {
        self.segments_in(
            self.contents
                .services
                .find(service)
                .map_or(0..0, |number| number..number + 1),
            severities,
        )
    }

    fn segments_in(
        &self,
        services: Range<u32>,
        severities: Severities,
    ) -> impl Iterator<Item = (usize, Segment<'_>)> {
        let Range { start, end } = services;
        let groups = if services.is_empty() {
            &[]
        } else {
            self.groups()
        };
        let first = groups.partition_point(|group| {
            group
                .segments
                .last()
                .is_some_and(|last| last.service < start)
        });
        let within = groups
            .iter()
            .enumerate()
            .skip(first)
            .take_while(move |(_, group)| group.segments[0].service < end);
        within.flat_map(move |(number, group)| {
            let position = |service| {
                group
                    .segments
                    .partition_point(|segment| segment.service < service)
            };
            let hull = group.times.hull();
            let positions = position(start)..position(end);
            let wanted = positions
                .filter(move |&position| group.segments[position].severities.meets(severities));
            wanted.map(move |position| (number, self.segment(group, hull, position)))
        })
    }

    fn segment(&self, group: &Group, hull: TimeRange, position: usize) -> Segment<'_> {
        let StoredSegment {
            service,
            end,
            severities,
            times: [first, last],
        } = group.segments[position];
        let start_of = |slice: u64| {
            hull.min
                .saturating_add_unsigned(slice.saturating_mul(slice_length(hull)))
        };
        let max = if last == u8::MAX {
            hull.max
        } else {
            (start_of(u64::from(last) + 1).saturating_sub(1)).min(hull.max)
        };
        Segment {
            service: self.contents.services.get(service),
            rows: position
                .checked_sub(1)
                .map_or(0, |before| group.segments[before].end)..end,
            severities,
            times: TimeRange {
                min: start_of(first.into()),
                max,
            },
        }
    }

    /// Whether the row groups have bloom filters that hold every key of this class.
    pub fn filters(&self, class: KeyClass) -> bool {
        match self.contents.filters {
            Filters::Ids => matches!(class, KeyClass::Trace | KeyClass::Id),
            Filters::Words => class == KeyClass::Word && self.signal() == Signal::Logs,
            Filters::Nothing => false,
        }
    }

    /// Where a row group's [`Bloom`](crate::Bloom) is. `None` if it would be empty.
    pub fn filter(&self, group: usize) -> Option<Extent> {
        self.groups()[group].filter
    }

    /// What must be fetched to read `columns` of a row group, in the order of the file. Empty if
    /// all are NULL there.
    pub fn extents<'a>(
        &self,
        group: usize,
        columns: impl IntoIterator<Item = &'a Column>,
    ) -> Vec<Extent> {
        let chunks = &self.groups()[group].chunks;
        // The footer has the services.
        let stored = columns
            .into_iter()
            .filter(|&column| *column != Column::Fixed(Fixed::Service));
        let leaves = stored.flat_map(|column| self.leaves(column));
        let mut extents: Vec<_> = leaves
            .filter_map(|leaf| chunks[leaf])
            .map(|chunk| chunk.extent)
            .collect();
        extents.sort_unstable();
        extents.dedup();
        extents
    }

    pub(crate) fn all_extents(&self) -> impl Iterator<Item = Extent> {
        self.groups().iter().flat_map(Group::extents)
    }

    /// Whether some row of the group may have a value for `column`.
    pub fn may_have(&self, group: usize, column: &Column) -> bool {
        self.leaves(column)
            .any(|leaf| self.groups()[group].chunks[leaf].is_some())
    }

    /// Every column, as is needed to rebuild whole records.
    pub fn all_columns(signal: Signal) -> Vec<Column> {
        Fixed::of(signal)
            .iter()
            .map(|&fixed| Column::Fixed(fixed))
            .chain(AttributeMap::ALL.map(Column::Whole))
            .collect()
    }

    fn leaves(&self, column: &Column) -> impl Iterator<Item = usize> + use<> {
        let layout = &self.contents.layout;
        let one = |leaf: usize| leaf..leaf + 1;
        let leaves = match column {
            Column::Fixed(fixed) => one(layout.fixed_leaf(*fixed)),
            Column::Whole(attribute_map) => layout.attribute_map_leaves(*attribute_map),
            Column::Attribute(attribute_map, key) => match layout.slot(*attribute_map, key) {
                Some(slot) => one(layout.attribute_map_leaves(*attribute_map).start + slot),
                None => layout.map_leaves(*attribute_map),
            },
        };
        leaves.chain(
            (*column == Column::Whole(AttributeMap::Resource))
                .then(|| layout.fixed_leaf(Fixed::Host)),
        )
    }
}

impl Contents {
    /// Everything that readers later index by without looking.
    fn check(&self, entry: &Entry) -> Result<(), Damage> {
        Damage::check(
            self.layout.signal == entry.signal,
            "it holds the other signal",
        )?;
        let rows: u64 = self.groups.iter().map(|group| u64::from(group.rows)).sum();
        Damage::check(
            rows == entry.rows,
            "its rows are not those that the catalog lists",
        )?;
        for group in &self.groups {
            Damage::check(
                (1..=Group::ROWS_MAX).contains(&(group.rows as usize)),
                "a row group's size is absurd",
            )?;
            Damage::check(
                group.chunks.len() == self.layout.leaf_count(),
                "a row group has the wrong columns",
            )?;
            Damage::check(entry.holds(group.extents()), "a chunk lies beyond its end")?;
            let is_tiled = group
                .segments
                .is_sorted_by(|a, b| a.end < b.end && a.service <= b.service)
                && group.segments.first().is_some_and(|first| first.end > 0)
                && (group.segments.last()).is_some_and(|last| {
                    last.end == group.rows && (last.service as usize) < self.services.len()
                });
            Damage::check(is_tiled, "a row group's services do not match its rows")?;
        }
        Ok(())
    }
}
