//! An immutable object under `ids/`: a *segment* of sorted ids of one kind, or a *list* of others.
//!
//! ```text
//! page | page | ... | filter | footer | its length | its checksum
//! ```
//!
//! A page is an [`IdSet`]. The footer gives each page's place, checksum, and first and last id.
//! The manifest gives the place of the footer, so the last two fields, of 4 bytes each, serve
//! only to read a segment without it.
//!
//! A list has no pages and no filter. Its footer has entries like those of the manifest (`lists`).

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use itertools::Itertools;
use stratum_model::{Extent, Nanos, Version};
use stratum_wire::{Error, convert, decode, encode, message};

use super::{
    filter::{Filter, Key},
    objects::SegmentName,
    section::Section,
};
use crate::{Cutoff, Id, IdKind, IdSet, set::is_legacy_part};

/// Of this kind of object. Version 1 had hashes of 64 bits.
const SEGMENT_VERSION: u32 = 2;
const LIST_VERSION: u32 = 3;
/// A flag in the number of a kind.
const LIST_KIND: u32 = 1 << 6;
/// The footer's length and checksum.
pub const TRAILER_BYTES: u64 = 8;

/// What the manifest, or a list, says of a segment. If it is itself a list, it is described as one
/// segment with all the ids beneath it would be.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Segment {
    pub name: SegmentName,
    pub kind: IdKind,
    /// 0 if it was written from memory. Segments of any one higher level do not overlap.
    pub level: u8,
    pub ids: u64,
    pub first: Id,
    pub last: Id,
    pub footer: Extent,
    /// Of the rows under its ids. `None` for legacy ids of blocks and records.
    pub newest_row: Option<Nanos>,
    /// In the leaders' uptime. Only those legacy ids expire by it.
    pub written_at: Duration,
    /// Earlier releases wrote none.
    pub filter: Option<Extent>,
    pub list: Option<List>,
    /// `None` for lasting ids.
    pub generation: Option<Generation>,
}

/// A kind and a generation. Each has levels of its own, and only segments of one are merged.
pub type Tree = (IdKind, Option<Generation>);

/// The period in which some short-lived ids were archived. It is stored as the time of its end, negated.
/// Release 0.2 does not negate it. It only compares generations, so it keeps both kinds apart as well.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Generation(Nanos);
convert!(Generation as Nanos, |it| it.0, |stored| Ok(Generation(
    stored
)));

impl Generation {
    pub fn ending_at(time: Nanos) -> Self {
        Self(-time)
    }

    pub fn end(self) -> Nanos {
        self.0.saturating_abs()
    }

    /// Whether it is one of release 0.2, and so has ids of blocks and pairs, for which rows cannot stand in.
    pub fn has_pairs(self) -> bool {
        self.0 > 0
    }
}

/// What else is known of all that lies beneath a list, without reading it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct List {
    /// 1 if it lists only segments.
    pub height: u8,
    /// The least `newest_row` of a segment.
    pub first_to_expire: Nanos,
    /// The least and the greatest version in a name.
    pub began: (Version, Version),
}
message!(List { 1 height, 2 first_to_expire, 3 began });

/// A list has a `kind` that earlier releases refuse. If they passed over its other fields, they would
/// delete what it lists.
struct StoredSegment {
    name: SegmentName,
    kind: u32,
    level: u8,
    ids: u64,
    first: Id,
    last: Id,
    footer: Extent,
    newest_row: Option<Nanos>,
    written_at: Option<Duration>,
    filter: Option<Extent>,
    list: Option<List>,
    generation: Option<Generation>,
}
message!(StoredSegment {
    1 name, 2 kind, 3 level, 4 ids, 5 first, 6 last, 7 footer, 8 newest_row, 9 written_at, 10 filter, 11 list,
    12 generation
});
convert!(
    Segment as StoredSegment,
    |it| StoredSegment {
        name: it.name,
        kind: it.kind.number() | it.list.map_or(0, |_| LIST_KIND),
        level: it.level,
        ids: it.ids,
        first: it.first,
        last: it.last,
        footer: it.footer,
        newest_row: it.newest_row,
        written_at: it.is_legacy().then_some(it.written_at),
        filter: it.filter,
        list: it.list,
        generation: it.generation,
    },
    |it| Ok(Segment {
        name: it.name,
        kind: IdKind::from_number(it.kind & !LIST_KIND)?,
        level: it.level,
        ids: it.ids,
        first: it.first,
        last: it.last,
        footer: it.footer,
        newest_row: it.newest_row,
        written_at: it.written_at.unwrap_or_default(),
        filter: it.filter,
        list: it.list,
        generation: it.generation,
    })
);

impl Segment {
    pub fn tree(&self) -> Tree {
        (self.kind, self.generation)
    }

    /// Covers all its ids.
    pub fn cutoff(&self) -> Cutoff {
        let version = self.list.map_or(self.name.began, |it| it.began.1);
        Cutoff::through(Some(version), self.newest_row)
    }

    /// Whether all its ids are short-lived, and within the `cutoff`.
    pub fn is_past(&self, cutoff: Cutoff) -> bool {
        self.generation.is_some() && cutoff.covers(self.cutoff())
    }

    /// Whether it is past the `cutoff`, and rows can stand in for all its ids.
    pub fn has_outlived(&self, cutoff: Cutoff) -> bool {
        self.is_past(cutoff) && !self.generation.is_some_and(Generation::has_pairs)
    }

    /// 0 unless it is a list.
    pub fn height(&self) -> u8 {
        self.list.map_or(0, |list| list.height)
    }

    pub fn overlaps(&self, range: &RangeInclusive<Id>) -> bool {
        self.first <= *range.end() && *range.start() <= self.last
    }

    /// Whether `other` is of its tree, and within its range.
    pub fn encloses(&self, other: &Self) -> bool {
        self.tree() == other.tree() && self.first <= other.first && other.last <= self.last
    }

    /// Whether it is a list, and `name` is of the right age to lie beneath it.
    pub fn may_list(&self, name: SegmentName) -> bool {
        (self.list).is_some_and(|it| (it.began.0..=it.began.1).contains(&name.began))
    }

    /// Whether it holds legacy ids of blocks and records. It then holds no others, and is never
    /// merged.
    pub fn is_legacy(&self) -> bool {
        self.newest_row.is_none()
    }

    pub fn range(&self) -> RangeInclusive<Id> {
        self.first..=self.last
    }

    /// The length of its object.
    pub fn bytes(&self) -> u64 {
        self.footer.range().end + TRAILER_BYTES
    }

    /// Whether `whole` is its object, undamaged.
    pub fn is_sound(&self, whole: &[u8]) -> bool {
        let section = |extent: Extent| {
            let bytes = whole.get(extent.range().start as usize..extent.range().end as usize);
            bytes.filter(|bytes| extent.matches(bytes))
        };
        let footer = section(self.footer).and_then(|bytes| Footer::decode(bytes).ok());
        whole.ends_with(trailer(self.footer).as_flattened())
            && self.filter.is_none_or(|filter| section(filter).is_some())
            && footer.is_some_and(|it| it.pages.iter().all(|page| section(page.extent).is_some()))
    }
}

fn trailer(footer: Extent) -> [[u8; 4]; 2] {
    [footer.length, footer.checksum].map(u32::to_le_bytes)
}

#[derive(Clone, Debug, Default)]
pub struct Footer {
    version: u32,
    kind: IdKind,
    pub pages: Vec<PageEntry>,
    ids: u64,
    newest_row: Option<Nanos>,
    filter: Option<Extent>,
    /// Of a list, in order. They have the level of the list, whichever they state.
    pub entries: Vec<Segment>,
    generation: Option<Generation>,
}
message!(Footer { 1 version, 2 kind, 3 pages, 4 ids, 5 newest_row, 6 filter, 7 entries, 8 generation });

impl Footer {
    /// Its segment or list, in level 0, unless that is empty. The footer itself lies at `extent`.
    pub fn describe(&self, name: SegmentName, extent: Extent) -> Option<Segment> {
        if !self.entries.is_empty() {
            return self.describe_list(name, extent);
        }
        Some(Segment {
            name,
            kind: self.kind,
            level: 0,
            ids: self.ids,
            first: self.pages.first()?.first,
            last: self.pages.last()?.last,
            footer: extent,
            newest_row: self.newest_row,
            // A recovered catalog's uptime begins anew.
            written_at: Duration::ZERO,
            filter: self.filter,
            list: None,
            generation: self.generation,
        })
    }

    fn describe_list(&self, name: SegmentName, extent: Extent) -> Option<Segment> {
        let entries = self.entries.iter();
        let expiry = |it: &Segment| it.list.map(|list| list.first_to_expire).or(it.newest_row);
        let beneath = entries.clone().filter_map(|it| it.list);
        let began = beneath.flat_map(|list| <[_; 2]>::from(list.began));
        let began = began.chain(entries.clone().map(|it| it.name.began));
        let list = List {
            height: entries
                .clone()
                .map(Segment::height)
                .max()?
                .saturating_add(1),
            first_to_expire: entries.clone().filter_map(expiry).min()?,
            began: began.minmax().into_option()?,
        };
        Some(Segment {
            name,
            kind: self.kind,
            ids: entries
                .clone()
                .map(|it| it.ids)
                .fold(0, u64::saturating_add),
            first: self.entries.first()?.first,
            last: self.entries.last()?.last,
            footer: extent,
            newest_row: entries.filter_map(|it| it.newest_row).max(),
            list: Some(list),
            generation: self.generation,
            ..Segment::default()
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct PageEntry {
    pub first: Id,
    pub last: Id,
    pub extent: Extent,
}
message!(PageEntry { 1 first, 2 last, 3 extent });

impl Section for Footer {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let mut footer: Self = decode(bytes)?;
        footer.pages.shrink_to_fit();
        footer.entries.shrink_to_fit();
        if footer.version > LIST_VERSION {
            Err(Error::TooNew("segment of ids"))
        } else {
            Ok(footer)
        }
    }

    fn memory_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<PageEntry>()
            + self.entries.capacity() * size_of::<Segment>()
    }
}

impl Section for IdSet {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        decode(bytes).map(|(page,)| page)
    }

    fn memory_bytes(&self) -> usize {
        self.memory_bytes()
    }
}

/// A segment or a list that is ready to be uploaded.
pub struct Written {
    pub segment: Segment,
    pub footer: Footer,
    pub bytes: Bytes,
}

/// Builds a segment from pages that come in order.
pub struct SegmentWriter {
    pub segment: Segment,
    pub footer: Footer,
    keys: Vec<Key>,
    bytes: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(name: SegmentName, (kind, generation): Tree, level: u8) -> Self {
        Self {
            segment: Segment {
                name,
                kind,
                level,
                generation,
                ..Segment::default()
            },
            footer: Footer {
                version: SEGMENT_VERSION,
                kind,
                generation,
                ..Footer::default()
            },
            keys: Vec::new(),
            bytes: Vec::new(),
        }
    }

    /// Returns the page, with its place.
    pub fn add(&mut self, page: IdSet) -> (Extent, IdSet) {
        let (first, last) = page.range().expect("no page is empty").into_inner();
        assert!(
            self.footer.pages.is_empty() || self.segment.last < first,
            "pages come in order"
        );
        let others = page
            .has_legacy_part()
            .then(|| page.filtered(|it| !is_legacy_part(it)));
        let newest_row = others.as_ref().unwrap_or(&page).newest_rows().max();
        self.segment.newest_row = self.segment.newest_row.max(newest_row);
        self.segment.ids += page.len() as u64;
        for (time, hashes) in page.runs() {
            self.keys
                .extend(hashes.iter().map(|&hash| Key::of(Id { time, hash })));
        }
        let message = (page,);
        let extent = self.append(&encode(&message));
        self.footer.pages.push(PageEntry {
            first,
            last,
            extent,
        });
        (self.segment.first, self.segment.last) = (self.footer.pages[0].first, last);
        (extent, message.0)
    }

    pub fn finish(mut self) -> (Written, Filter) {
        let filter = Filter::of(&std::mem::take(&mut self.keys));
        self.footer.filter = Some(self.append(&filter.encode()));
        (self.footer.ids, self.footer.newest_row) = (self.segment.ids, self.segment.newest_row);
        (self.seal(), filter)
    }

    /// A list of `entries`, which are neighbours in one level. There must be some.
    pub fn list(name: SegmentName, entries: Vec<Segment>) -> Written {
        let mut writer = Self::new(name, entries[0].tree(), entries[0].level);
        (writer.footer.version, writer.footer.entries) = (LIST_VERSION, entries);
        writer.seal()
    }

    fn seal(mut self) -> Written {
        let footer = self.append(&encode(&self.footer));
        self.bytes.extend(trailer(footer).as_flattened());
        let described = self.footer.describe(self.segment.name, footer);
        Written {
            segment: Segment {
                level: self.segment.level,
                ..described.expect("no object is empty")
            },
            footer: self.footer,
            bytes: self.bytes.into(),
        }
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::of(self.bytes.len() as u64, bytes);
        self.bytes.extend_from_slice(bytes);
        extent
    }
}
