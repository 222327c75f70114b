//! What the catalog knows of one object: enough to skip it, or to open it in one read.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Arc,
};

use stratum_wire::{message, oneof};

use crate::{
    ClassId, Extent, Kind, NestedKeys, ObjectName, PurgeMark, PurgeState, Region, Signal,
    TimeRange, TimeRanges, Version, token,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub object: ObjectName,
    pub signal: Signal,
    pub bytes: u64,
    /// For an index its postings, for a rollup its cells, and for a summary its cells and text.
    pub rows: u64,
    /// For data: the bytes of text in its largest row group, once decoded. 0 if that is not known.
    pub group_bytes: u32,
    pub times: TimeRanges,
    /// For flushed data: its late rows, if they lie apart from the others.
    pub late: Option<Arc<LateRows>>,
    /// For data.
    pub services: ServiceRange,
    /// For data.
    pub nested_keys: NestedKeys,
    /// For all but data.
    pub part: Part,
    /// How many merges lie behind it: 0 for a file that an ingester flushed.
    pub merges: u8,
    /// For merged data: the least [`Self::oldest_version`] of its inputs. 0 if that is not known.
    pub oldest_input: Version,
    /// For data: whether its rows are in the indexes and rollups of the same snapshot. Those hold
    /// no other rows.
    pub covered: bool,
    /// For covered data: whether its rows are in the summaries too, which hold no other rows.
    pub summarized: bool,
    /// The retention class of all its rows. Without one, as in a flushed file, they may be of any.
    pub class: Option<ClassId>,
    /// Its part in a purge.
    pub purge: Option<Arc<PurgeMark>>,
    /// Its part in replacing derived objects, while that is under way.
    pub rederiving: Option<Rederiving>,
    /// Whether compactors have failed on it.
    pub setback: Option<Setback>,
    /// For an index, a summary or a timeline: the oldest [`token::VERSION`] that any of it was made with.
    pub token_version: u32,
    /// Where the object's table of contents is.
    pub footer: Extent,
    /// For an index whose blocks can be found without that.
    pub key_layout: Option<KeyLayout>,
}
// Field 13 is retired.
message!(Entry {
    1 object,
    2 signal,
    3 bytes,
    4 rows,
    5 times,
    6 services,
    7 part,
    8 merges,
    9 covered,
    10 footer,
    11 summarized,
    12 rederiving,
    91 class,
    92 purge,
    50 setback,
    51 group_bytes,
    20 token_version,
    60 nested_keys,
    66 late,
    67 oldest_input,
    72 key_layout,
});

impl Entry {
    /// No row of this data file was committed before this version.
    pub fn oldest_version(&self) -> Version {
        match self.merges {
            0 => self.object.began,
            _ => self.oldest_input,
        }
    }

    /// A guess, as if its rows were spread evenly over its times.
    pub fn rows_in(&self, times: TimeRange) -> f64 {
        let spread = |rows: u64, over: &TimeRanges| rows as f64 * over.share_in(times);
        match self.late.as_deref() {
            Some(&LateRows { rows, others, .. }) => {
                spread(rows, &self.times) + spread(self.rows.saturating_sub(rows), &others.into())
            }
            None => spread(self.rows, &self.times),
        }
    }

    /// What has yet to be derived again from this data file.
    pub fn wanted(&self) -> Derivatives {
        match self.rederiving {
            Some(Rederiving::Source(wanted)) => wanted,
            _ => Derivatives::default(),
        }
    }

    /// Only tombstones have one.
    pub fn purge_state(&self) -> Option<PurgeState> {
        match self.purge.as_deref()? {
            PurgeMark::State(state, _) => Some(*state),
            PurgeMark::Stale(_) => None,
        }
    }

    /// Of tombstones: when their purge was asked for.
    pub fn purge_time(&self) -> crate::Nanos {
        match self.purge.as_deref() {
            Some(&PurgeMark::State(_, asked_at)) => asked_at,
            _ => 0,
        }
    }

    /// The same tombstones, once their purge has reached this `state`.
    #[must_use]
    pub fn with_purge_state(&self, state: PurgeState) -> Self {
        Self {
            purge: Some(PurgeMark::State(state, self.purge_time()).into()),
            ..self.clone()
        }
    }

    /// Where a derived object still has rows that a purge has removed.
    pub fn stale_region(&self) -> Option<&Region> {
        match self.purge.as_deref()? {
            PurgeMark::State(..) => None,
            PurgeMark::Stale(region) => Some(region),
        }
    }

    /// Whether a derived object has tokens as this release cuts them.
    pub fn has_current_tokens(&self) -> bool {
        self.token_version == token::VERSION
    }

    /// Whether all of `extents` lie within the object.
    pub fn holds(&self, mut extents: impl Iterator<Item = Extent>) -> bool {
        extents.all(|extent| extent.range().end <= self.bytes)
    }
}

/// The last row groups of a flushed file, which hold the rows that were old when they arrived. A query
/// that ends before the newest seconds needs no others, and gets these with the footer in one small read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateRows {
    pub rows: u64,
    /// Holds all their chunks and filters.
    pub extent: Extent,
    /// Holds the times of all the file's other rows.
    pub others: TimeRange,
}
message!(LateRows { 1 rows, 2 extent, 3 others });

/// Records that jobs which read an object have run out of memory, failed or been killed. It is in the
/// entry so that every compactor takes smaller jobs from then on, whichever of them restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Setback {
    /// The higher, the fewer inputs a job with this object may have.
    pub level: u8,
    /// The budget of the compactor that failed. One with much more starts afresh.
    pub memory_bytes: u64,
    /// When, in days since 1970.
    pub day: i64,
}
message!(Setback { 1 level, 2 memory_bytes, 3 day });

/// An entry's part in deriving indexes, rollups or summaries again, from data files that stay as
/// they are. The old objects answer queries until the new ones are complete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Rederiving {
    /// A data file that has yet to be read for these. It is not merged until it has been.
    Source(Derivatives),
    /// A derived object that is being replaced. Queries read it, and merges leave it alone.
    Outgoing,
    /// A rollup or summary of the sources read so far. Queries do not see it.
    Incoming,
}
oneof!(Rederiving { 1 Source(wanted), 2 Outgoing, 3 Incoming });

/// What to derive from a data file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Derivatives {
    /// The postings of the keys in this part.
    pub index: Option<Part>,
    pub rollup: bool,
    pub summary: bool,
}
message!(Derivatives { 1 index, 2 rollup, 3 summary });

impl Derivatives {
    pub fn includes(self, kind: Kind) -> bool {
        match kind {
            Kind::Data | Kind::Timeline | Kind::Tombstones => false,
            Kind::Index => self.index.is_some(),
            Kind::Rollup => self.rollup,
            Kind::Summary => self.summary,
        }
    }
}

/// Which share of an index or a rollup an object holds, once one object is too small for all: a
/// range of the index's keys, or of the rollup's grains. Both bounds are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Part {
    pub min: u32,
    pub max: u32,
}
message!(Part { 1 min, 2 max });

impl Part {
    pub const WHOLE: Self = Self {
        min: 0,
        max: u32::MAX,
    };

    pub fn contains(self, position: u32) -> bool {
        self.min <= position && position <= self.max
    }

    /// How many parts of this size make the whole.
    pub fn peers(self) -> u64 {
        (1 << u32::BITS) / (u64::from(self.max.saturating_sub(self.min)) + 1)
    }

    /// Up to `count` parts of equal size, in order.
    pub fn divide(self, count: u32) -> impl Iterator<Item = Self> {
        let size = u64::from(self.max - self.min) / u64::from(count) + 1;
        let part = move |min: u64| Self {
            min: min as u32,
            max: (min + size - 1).min(self.max.into()) as u32,
        };
        (u64::from(self.min)..=u64::from(self.max))
            .step_by(size as usize)
            .map(part)
    }
}

/// Where an index has the block of any key: near the offset that is proportional to the key's position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyLayout {
    /// These positions are spread evenly over the object's first `spread_bytes`.
    pub part: Part,
    pub spread_bytes: u32,
    /// How much to read around a position's offset.
    pub probe_bytes: u32,
}
message!(KeyLayout { 1 part, 2 spread_bytes, 3 probe_bytes });

impl KeyLayout {
    /// The bytes to read for a key at `position`. They may reach beyond the object.
    pub fn probe(self, position: u32) -> Range<u64> {
        let from_min = |it: u32| u64::from(it.min(self.part.max).saturating_sub(self.part.min));
        let offset = from_min(position) * u64::from(self.spread_bytes) / (from_min(u32::MAX) + 1);
        let start = offset.saturating_sub(u64::from(self.probe_bytes / 2));
        start..start + u64::from(self.probe_bytes)
    }
}

/// Bounds on service names, both included, in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ServiceRange {
    min: Arc<str>,
    /// A prefix: it stands for every name that starts with it, if it was cut.
    max: Arc<str>,
}
message!(ServiceRange { 1 min, 2 max });

impl ServiceRange {
    /// Names come from clients, and every node holds every entry in memory.
    const BYTES_MAX: usize = 48;

    pub fn new(min: &str, max: &str) -> Self {
        Self {
            min: Self::cut(min).into(),
            max: Self::cut(max).into(),
        }
    }

    pub fn may_contain(&self, service: &str) -> bool {
        let service = Self::cut(service);
        // Cutting at a character can leave a name up to three bytes shorter than its neighbour, so
        // compare prefixes.
        (*self.min <= *service || self.min.starts_with(service)) && self.may_reach(service)
    }

    /// Whether its last name may be `service`, or come after it.
    pub fn may_reach(&self, service: &str) -> bool {
        *service <= *self.max || self.may_be_cut_at_end() && service.starts_with(&*self.max)
    }

    /// Whether it [may reach](Self::may_reach) a name that `other` does not.
    pub fn ends_after(&self, other: &Self) -> bool {
        // No text has this byte, so it comes after whatever was cut off.
        let [own, other] =
            [self, other].map(|it| it.max.bytes().chain(it.may_be_cut_at_end().then_some(0xff)));
        own.gt(other)
    }

    fn may_be_cut_at_end(&self) -> bool {
        self.max.len() + 3 >= Self::BYTES_MAX
    }

    /// The items of `by_service` that it may contain, in order.
    pub fn among<'a, T>(
        &'a self,
        by_service: &'a BTreeMap<String, T>,
    ) -> impl Iterator<Item = (&'a String, &'a T)> {
        let from_first =
            by_service.range::<str, _>((Bound::Included(&*self.min), Bound::Unbounded));
        from_first.take_while(|(service, _)| self.may_reach(service))
    }

    /// `None` if a name is so long that the range would stand for others too.
    pub fn exact(min: &str, max: &str) -> Option<Self> {
        let range = Self::new(min, max);
        range.is_exact().then_some(range)
    }

    fn is_exact(&self) -> bool {
        (self.bounds().iter()).all(|it| it.len() + 3 < Self::BYTES_MAX)
    }

    /// Whether `service` lies within it. Only if it is not [`Self::exact`] can that be true of others.
    pub fn contains(&self, service: &str) -> bool {
        !self.is_exact() || (&*self.min..=&*self.max).contains(&service)
    }

    pub fn may_overlap(&self, other: &Self) -> bool {
        self.may_contain(&other.min) || other.may_contain(&self.min)
    }

    /// Of two that are [`Self::exact`]. `None` if no name is in both.
    pub fn intersection(&self, other: &Self) -> Option<Self> {
        let min = Ord::max(&self.min, &other.min).clone();
        let max = Ord::min(&self.max, &other.max).clone();
        (min <= max).then_some(Self { min, max })
    }

    /// For comparing ranges with each other. To test a name, use [`Self::may_contain`].
    pub fn bounds(&self) -> [&str; 2] {
        [&self.min, &self.max]
    }

    fn cut(name: &str) -> &str {
        &name[..name.floor_char_boundary(Self::BYTES_MAX)]
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn excludes_names_outside() {
        let range = ServiceRange::new("cart", "ledger");
        assert!(range.may_contain("checkout"));
        assert!(!range.may_contain("auth"));
        assert!(!range.may_contain("ledger-api"));
    }

    proptest! {
        #[test]
        fn long_names_stay_inside(mut names in prop::array::uniform3("a{44}[ab\u{e9}\u{1f600}]{0,6}")) {
            names.sort();
            let range = ServiceRange::new(&names[0], &names[2]);
            prop_assert!(names.iter().all(|name| range.may_contain(name)));
            let by_service = BTreeMap::from(names.map(|name| (name, ())));
            prop_assert_eq!(range.among(&by_service).count(), by_service.len());
        }
    }
}
