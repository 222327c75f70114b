//! A data file's table of contents: what each row group may hold, and where its bytes are.

use std::{ops::RangeInclusive, sync::Arc};

use parquet::bloom_filter::Sbbf;
use serde::{Deserialize, Serialize};
use stratum_model::{Entry, Extent, ObjectName, Signal, TimeRanges, TraceId};

use super::layout::Layout;
use crate::{Bag, Column, Fixed, FormatError, error::Damage, sealed};

#[derive(Debug)]
pub struct Directory {
    pub(super) object: ObjectName,
    pub(super) contents: Contents,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Contents {
    pub layout: Layout,
    /// By bag: the most frequent keys, with the number of rows that have each.
    pub key_counts: [Vec<(Arc<str>, u64)>; 2],
    pub groups: Vec<Group>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Group {
    pub rows: u32,
    pub times: TimeRanges,
    pub services: RangeInclusive<Box<str>>,
    /// The values of [`Fixed::outcome`] that occur.
    pub outcomes: Vec<Option<Box<str>>>,
    /// For spans.
    pub durations: Option<RangeInclusive<i64>>,
    /// Where its [`TraceFilter`] is. `None` if no row has a trace id.
    pub trace_filter: Option<Extent>,
    /// By Parquet leaf. `None` where no row has a value, which saves the read.
    pub(super) chunks: Vec<Option<Chunk>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Chunk {
    pub extent: Extent,
    pub has_dictionary: bool,
}

impl Group {
    /// A look-up fetches and decodes whole row groups, so they are small; but each has dictionaries and a footer entry
    /// of its own, so not smaller. journal/file-layout.md has the numbers.
    pub const ROWS_MAX: usize = 16_384;
}

impl Directory {
    /// `bytes` are those at `entry.directory`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let contents: Contents = sealed::open(&entry.object, bytes)?;
        contents.check(entry).map_err(|damage| damage.of(&entry.object))?;
        Ok(Self { object: entry.object.clone(), contents })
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
        let group_bytes = |group: &Group| 256 + size_of_val(&group.chunks[..]);
        let keys: usize = self.contents.key_counts.iter().map(Vec::len).sum();
        512 + keys * 96 + self.groups().iter().map(group_bytes).sum::<usize>()
    }

    /// What must be fetched to read `columns` of a row group, in the order of the file. Empty if all are NULL there.
    pub fn extents<'a>(&self, group: usize, columns: impl IntoIterator<Item = &'a Column>) -> Vec<Extent> {
        let chunks = &self.groups()[group].chunks;
        let leaves = columns.into_iter().flat_map(|column| self.leaves(column));
        let mut extents: Vec<_> = leaves.filter_map(|leaf| chunks[leaf]).map(|chunk| chunk.extent).collect();
        extents.sort_unstable();
        extents.dedup();
        extents
    }

    /// Whether some row of the group may have a value for `column`.
    pub fn may_have(&self, group: usize, column: &Column) -> bool {
        self.leaves(column).any(|leaf| self.groups()[group].chunks[leaf].is_some())
    }

    /// Every column, as is needed to rebuild whole records.
    pub fn all_columns(signal: Signal) -> Vec<Column> {
        Fixed::of(signal).iter().map(|&fixed| Column::Fixed(fixed)).chain(Bag::ALL.map(Column::Whole)).collect()
    }

    fn leaves(&self, column: &Column) -> impl Iterator<Item = usize> + use<> {
        let layout = &self.contents.layout;
        let one = |leaf: usize| leaf..leaf + 1;
        let leaves = match column {
            Column::Fixed(fixed) => one(layout.fixed_leaf(*fixed)),
            Column::Whole(bag) => layout.bag_leaves(*bag),
            Column::Attribute(bag, key) => match layout.slot(*bag, key) {
                Some(slot) => one(layout.bag_leaves(*bag).start + slot),
                None => layout.map_leaves(*bag),
            },
        };
        leaves.chain((*column == Column::Whole(Bag::Resource)).then(|| layout.fixed_leaf(Fixed::Host)))
    }
}

impl Contents {
    /// Everything that readers later index by without looking.
    fn check(&self, entry: &Entry) -> Result<(), Damage> {
        Damage::check(self.layout.signal == entry.signal, "it holds the other signal")?;
        let rows: u64 = self.groups.iter().map(|group| u64::from(group.rows)).sum();
        Damage::check(rows == entry.rows, "its rows are not those that the catalog lists")?;
        for group in &self.groups {
            Damage::check((1..=Group::ROWS_MAX).contains(&(group.rows as usize)), "a row group's size is absurd")?;
            Damage::check(group.chunks.len() == self.layout.leaf_count(), "a row group has the wrong columns")?;
            let mut extents = group.chunks.iter().flatten().map(|chunk| chunk.extent).chain(group.trace_filter);
            Damage::check(extents.all(|extent| extent.range().end <= entry.bytes), "a chunk lies beyond its end")?;
        }
        Ok(())
    }
}

/// Parquet's bloom filter over the trace ids of one row group.
pub struct TraceFilter(Option<Sbbf>);

impl TraceFilter {
    /// A filter that cannot be read rules nothing out.
    pub fn decode(bytes: &[u8]) -> Self {
        Self(Sbbf::from_bytes(bytes).ok().filter(|filter| filter.num_blocks() > 0))
    }

    pub fn may_contain(&self, id: TraceId) -> bool {
        self.0.as_ref().is_none_or(|filter| filter.check(&id.0[..]))
    }
}
