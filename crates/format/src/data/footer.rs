//! A data file's table of contents: what each row group holds, and where its bytes are.

use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use ahash::AHashSet;
use bytes::Bytes;
use stratum_model::{
    Entry, Extent, Kind, LateRows, NestedKeys, ObjectName, Part, ServiceRange, Signal, TimeRange,
    TimeRanges, checksum,
};
use stratum_wire::{enumeration, message};

use super::{
    chunk_list::{Chunk, ChunkList},
    key_counts::KeyCount,
    layout::{Layout, Leaf},
};
use crate::{
    AttributeMap, Column, EncodedFile, Fixed, FormatError, KeyClass, Severities, error::Damage,
    names::Names, sealed, sentences::Sentences,
};

#[derive(Debug)]
pub struct Footer {
    pub(super) object: ObjectName,
    pub(super) layout: Layout,
    pub(super) contents: Contents,
    /// Of the decompressed footer, which the lists of chunks keep alive.
    plain_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Contents {
    pub signal: Signal,
    /// The path of each Parquet leaf. Only a merge keeps them in memory.
    pub columns: Names,
    pub resource_keys: Keys,
    pub attribute_keys: Keys,
    /// In order.
    pub services: Names,
    pub filters: Filters,
    /// In the order of their services, which starts again with the late ones.
    pub groups: Vec<Group>,
    /// So many of the last hold [`LateRows`].
    pub late_groups: usize,
    pub lineage: Extent,
    /// The weight of its largest row group. 0 in older files.
    pub group_bytes: u32,
    /// That of its filters and its templates.
    pub token_version: u32,
    pub nested_keys: NestedKeys,
    /// In a large flush: the [`Sentences`] of each run of [`Sentences::ROWS_MAX`] rows that are not late. The
    /// last run may be shorter, and each ends with a row group.
    pub sentences: Vec<Extent>,
}
message!(Contents {
    1 signal,
    2 columns,
    3 resource_keys,
    4 attribute_keys,
    5 services,
    6 filters,
    7 groups,
    8 lineage,
    50 group_bytes,
    20 token_version,
    60 nested_keys,
    66 late_groups,
    85 sentences,
});

/// What is known of one attribute map's keys.
#[derive(Debug)]
pub(super) struct Keys {
    /// Of those with the best claim to a column. Only a merge keeps them in memory, or reads their names.
    pub counts: Vec<(Bytes, KeyCount)>,
    /// The checksum of every key that is in some residual, in order, if `are_all_listed`.
    pub in_residuals: Vec<u32>,
    pub are_all_listed: bool,
}
message!(Keys { 1 counts, 2 in_residuals, 3 are_all_listed });

impl Keys {
    /// They only decide which keys get columns, so a name that is not text is passed over.
    pub fn counts(&self) -> impl Iterator<Item = (&str, KeyCount)> {
        (self.counts.iter()).filter_map(|(key, count)| Some((str::from_utf8(key).ok()?, *count)))
    }
}

/// What the row groups' bloom filters hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Filters {
    /// Traces and ids, in a flushed file, which no index covers yet.
    Ids,
    Words,
    /// In a file from a degraded flush. Every look-up reads its rows, until they are merged.
    Nothing,
}
enumeration!(Filters { 0 Nothing, 1 Ids, 2 Words });

#[derive(Clone, Debug)]
pub struct Group {
    pub rows: u32,
    pub times: TimeRanges,
    /// For spans.
    pub durations: Option<RangeInclusive<i64>>,
    /// In the order of the rows.
    pub(super) segments: Vec<StoredSegment>,
    pub(super) filter: Option<Extent>,
    pub(super) chunks: ChunkList,
    /// Of all its chunks, if a merge may [copy](super::copy) it. Otherwise 0.
    pub(super) fingerprint: u64,
}

#[derive(Clone, Copy, Debug)]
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

impl Group {
    /// A look-up fetches and decodes whole row groups, so they are small; but each has dictionaries
    /// and a footer entry of its own, so not smaller. journal/file-layout.md has the numbers.
    pub const ROWS_MAX: usize = 16_384;

    pub(super) fn chunk(&self, leaf: Option<Leaf>) -> Option<Chunk> {
        self.chunks.get(leaf?)
    }

    /// All its chunks, and its filter.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.chunks.extents().chain(self.filter)
    }
}

/// The length of each of the 256 slices of `times`.
pub(super) fn slice_length(times: TimeRange) -> u64 {
    times.max.abs_diff(times.min) / 256 + 1
}

impl Footer {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(Self::checked(entry, bytes)?.for_reading())
    }

    /// The same, but where a row group's chunks are is checked only when that is asked.
    pub fn decode_lazily(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(Self::new(entry, bytes)?.for_reading())
    }

    fn checked(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let footer = Self::new(entry, bytes)?;
        (footer.contents.check_chunks(entry)).map_err(|damage| damage.of(&entry.object))?;
        Ok(footer)
    }

    fn for_reading(mut self) -> Self {
        self.contents.groups.shrink_to_fit();
        self.contents.columns = Names::default();
        self.contents.resource_keys.counts = Vec::new();
        self.contents.attribute_keys.counts = Vec::new();
        self
    }

    /// Refuses a file with values in a column that a later release added: a merge would lose them.
    pub(super) fn decode_for_merging(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let footer = Self::checked(entry, bytes)?;
        let known: AHashSet<_> = footer.layout.leaves().collect();
        let lists = footer.groups().iter().filter_map(|it| it.chunks.all());
        let unknown = lists.flatten().find(|chunk| !known.contains(&chunk.leaf));
        match unknown {
            Some(unknown) => Err(FormatError::TooNew {
                object: entry.object.clone(),
                novelty: format!(
                    "its column {:?}",
                    footer.contents.columns.get(unknown.leaf.into())
                ),
            }),
            None => Ok(footer),
        }
    }

    fn new(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let (contents, plain_bytes): (Contents, _) = sealed::open_sharing(entry, bytes)?;
        contents
            .check(entry)
            .map_err(|damage| damage.of(&entry.object))?;
        Ok(Self {
            object: entry.object.clone(),
            layout: Layout::new(contents.signal, &contents.columns),
            contents,
            plain_bytes,
        })
    }

    pub fn object(&self) -> &ObjectName {
        &self.object
    }

    pub fn signal(&self) -> Signal {
        self.contents.signal
    }

    pub fn groups(&self) -> &[Group] {
        &self.contents.groups
    }

    /// The numbers of the row groups that hold [`LateRows`]. They are the last.
    pub fn late_groups(&self) -> Range<usize> {
        self.groups().len() - self.contents.late_groups..self.groups().len()
    }

    pub fn memory_bytes(&self) -> usize {
        let group_bytes =
            |group: &Group| size_of::<Group>() + 32 + size_of_val(&group.segments[..]);
        let key_bytes = |map| {
            64 * self.layout.map(map).shredded.len()
                + size_of_val(&self.contents.keys(map).in_residuals[..])
        };
        size_of::<Self>()
            + self.plain_bytes
            + AttributeMap::ALL.map(key_bytes).iter().sum::<usize>()
            + self.contents.services.memory_bytes()
            + self.groups().iter().map(group_bytes).sum::<usize>()
    }

    /// Every segment that has one of `severities`, in order, with the number of its row group.
    pub fn segments(&self, severities: Severities) -> impl Iterator<Item = (usize, Segment<'_>)> {
        self.segments_in(0..u32::MAX, severities)
    }

    /// In the order of the file. Those of a later service may come before its late rows.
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
        let runs = [0..self.late_groups().start, self.late_groups()];
        let runs = runs.into_iter().filter(move |_| start < end);
        let within = runs.flat_map(move |run| {
            let groups = &self.groups()[run.clone()];
            let is_before = |it: &Group| it.segments.last().is_some_and(|it| it.service < start);
            let from_first = run.zip(groups).skip(groups.partition_point(is_before));
            from_first.take_while(move |(_, group)| group.segments[0].service < end)
        });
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

    pub(super) fn first_segment(&self, group: usize) -> Segment<'_> {
        let group = &self.groups()[group];
        self.segment(group, group.times.hull(), 0)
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
            _ if class != KeyClass::Trace && !self.has_current_tokens() => false,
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
        // The footer has the services.
        let stored = columns
            .into_iter()
            .filter(|&column| *column != Column::Fixed(Fixed::Service));
        let mut leaves = Vec::from_iter(stored.flat_map(|column| self.leaves(column)));
        leaves.sort_unstable();
        let chunks = self.groups()[group].chunks.select(leaves);
        let mut extents: Vec<_> = chunks.map(|chunk| chunk.extent).collect();
        extents.sort_unstable();
        extents.dedup();
        extents
    }

    pub fn all_extents(&self) -> impl Iterator<Item = Extent> {
        self.groups()
            .iter()
            .flat_map(Group::extents)
            .chain([self.contents.lineage])
    }

    /// Whether some row of the group may have a value for `column`.
    pub fn may_have(&self, group: usize, column: &Column) -> bool {
        (self.leaves(column)).any(|leaf| self.groups()[group].chunks.get(leaf).is_some())
    }

    /// The stored bytes of a key's own column in a row group, if its values do not repeat there. Otherwise 0.
    pub fn unrepeated_bytes(&self, group: usize, map: AttributeMap, key: &str) -> u32 {
        let chunk = self.groups()[group].chunk(self.layout.shredded(map, key));
        (chunk.filter(|it| !it.has_dictionary)).map_or(0, |it| it.extent.length)
    }

    /// Whether the row group has the template of each body, in [`Fixed::Template`].
    pub fn has_templates(&self, group: usize) -> bool {
        self.has_current_tokens() && self.may_have(group, &Column::Fixed(Fixed::Template))
    }

    /// Where the [`Sentences`] of exactly these row groups are, if they are stored. They are not among
    /// [`Self::all_extents`], since no row is lost with them.
    pub fn sentences(&self, groups: Range<usize>) -> Option<Extent> {
        let rows_before = |group| -> usize {
            (self.groups()[..group].iter())
                .map(|it| it.rows as usize)
                .sum()
        };
        let (rows, timely) = (
            rows_before(groups.start)..rows_before(groups.end),
            rows_before(self.late_groups().start),
        );
        let is_run = rows.start.is_multiple_of(Sentences::ROWS_MAX)
            && rows.end == timely.min(rows.start + Sentences::ROWS_MAX);
        let stored = self
            .contents
            .sentences
            .get(rows.start / Sentences::ROWS_MAX);
        stored
            .copied()
            .filter(|_| is_run && self.has_current_tokens())
    }

    /// If not, its templates are neither searched nor carried into a merge, and likewise its filters of
    /// words and ids.
    pub(super) fn has_current_tokens(&self) -> bool {
        self.contents.token_version == stratum_model::token::VERSION
    }

    /// Every column, as is needed to rebuild whole records.
    pub fn all_columns(signal: Signal) -> Vec<Column> {
        Fixed::of(signal)
            .iter()
            .map(|&fixed| Column::Fixed(fixed))
            .chain(AttributeMap::ALL.map(Column::Whole))
            .collect()
    }

    /// Whether some row of the file may have `key` outside the shredded columns.
    pub(super) fn residuals_may_have(&self, map: AttributeMap, key: &str) -> bool {
        let keys = self.contents.keys(map);
        !keys.are_all_listed
            || keys
                .in_residuals
                .binary_search(&checksum(key.as_bytes()))
                .is_ok()
    }

    fn leaves(&self, column: &Column) -> impl Iterator<Item = Leaf> + use<'_> {
        let layout = &self.layout;
        let (leaves, shredded) = match column {
            Column::Fixed(fixed) => ([layout.fixed(*fixed), layout.nanos(*fixed), None], &[][..]),
            Column::Whole(map) => {
                let host = layout
                    .fixed(Fixed::Host)
                    .filter(|_| *map == AttributeMap::Resource);
                let map = layout.map(*map);
                ([map.metadata, map.residual, host], &map.shredded[..])
            }
            Column::Attribute(map, key) => match layout.shredded(*map, key) {
                None if self.residuals_may_have(*map, key) => {
                    let map = layout.map(*map);
                    ([map.metadata, map.residual, None], &[][..])
                }
                leaf => ([leaf, None, None], &[][..]),
            },
        };
        (leaves.into_iter().flatten()).chain(shredded.iter().map(|it| it.1))
    }
}

impl Contents {
    pub fn keys(&self, map: AttributeMap) -> &Keys {
        match map {
            AttributeMap::Resource => &self.resource_keys,
            AttributeMap::Attributes => &self.attribute_keys,
        }
    }

    /// What the catalog is to know of the file whose `footer` this is.
    pub fn describe(&self, bytes: Bytes, footer: Extent) -> EncodedFile {
        let mut services = self.services.iter();
        let first = services.next().unwrap_or_default();
        let times = self.groups.iter().flat_map(|group| group.times.ranges());
        EncodedFile {
            late: self.late_rows(&bytes).map(Arc::new),
            bytes,
            kind: Kind::Data,
            signal: self.signal,
            part: Part::WHOLE,
            rows: self.groups.iter().map(|group| u64::from(group.rows)).sum(),
            group_bytes: self.group_bytes,
            nested_keys: self.nested_keys.clone(),
            times: TimeRanges::covering(times.copied()),
            services: ServiceRange::new(first, services.last().unwrap_or(first)),
            footer,
            key_layout: None,
        }
    }

    fn late_rows(&self, whole: &[u8]) -> Option<LateRows> {
        let (others, late) =
            (self.groups).split_at(self.groups.len().checked_sub(self.late_groups)?);
        let ranges = late.iter().flat_map(Group::extents).map(|it| it.range());
        let range = ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
        let bytes = whole.get(range.start as usize..range.end as usize)?;
        Some(LateRows {
            rows: late.iter().map(|group| u64::from(group.rows)).sum(),
            extent: Extent::of(range.start, bytes),
            others: (others.iter().map(|it| it.times.hull())).reduce(TimeRange::hull)?,
        })
    }

    fn check_chunks(&self, entry: &Entry) -> Result<(), Damage> {
        let is_known = |chunk: Chunk| usize::from(chunk.leaf) < self.columns.len();
        for group in &self.groups {
            Damage::check(
                (group.chunks.all()).is_some_and(|mut all| all.all(is_known)),
                "a row group has the wrong columns",
            )?;
            Damage::check(entry.holds(group.extents()), "a chunk lies beyond its end")?;
        }
        Ok(())
    }

    /// Everything that readers later index by without looking.
    fn check(&self, entry: &Entry) -> Result<(), Damage> {
        Damage::check(self.signal == entry.signal, "it holds the other signal")?;
        let rows: u64 = self.groups.iter().map(|group| u64::from(group.rows)).sum();
        Damage::check(
            rows == entry.rows,
            "its rows are not those that the catalog lists",
        )?;
        Damage::check(
            self.late_groups <= self.groups.len(),
            "it lacks its late rows",
        )?;
        Damage::check(
            entry.holds(self.sentences.iter().copied()),
            "its sentences lie beyond its end",
        )?;
        for group in &self.groups {
            Damage::check(
                (1..=Group::ROWS_MAX).contains(&(group.rows as usize)),
                "a row group's size is absurd",
            )?;
            Damage::check(
                entry.holds(group.filter.into_iter()),
                "a filter lies beyond its end",
            )?;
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
