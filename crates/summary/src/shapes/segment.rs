//! A segment as it is stored: its entry in the summary's footer, its header and its body.

use std::{
    borrow::Cow,
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use stratum_format::derived::{Damage, decode};
use stratum_format::template::SLOT;
use stratum_model::{Extent, Nanos, TimeRange};
use stratum_patterns::of_template;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    CELLS_MAX, DistinctLabels, NO_BODY_TEMPLATE, TEMPLATE, TICKS_PER_HOUR,
    dictionary::{Block, Visited},
    labels::{Labels, StoredLabels},
    projection::{Detail, Groups, Projection},
};
use crate::{Field, FieldValue, Resolution};

/// A smaller segment is read in a few milliseconds, and one of logs is mostly templates.
pub const LARGE_SEGMENT_BYTES_MIN: usize = 1 << 20;

/// Whose rows some segments have.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    /// A service, or a byte that is in no UTF-8 and then a resolution.
    bytes: Bytes,
}

stratum_wire::message!(SegmentName { 1 bytes });

impl SegmentName {
    /// The resolutions at which spans are also counted across services.
    pub(crate) const OF_ALL_BY: [Resolution; 2] = [Resolution::TenSeconds, Resolution::FiveMinutes];

    /// Those of one service.
    pub fn of_service(service: &str) -> Self {
        Self {
            bytes: Bytes::copy_from_slice(service.as_bytes()),
        }
    }

    /// Those that have the durations of all services' spans, by periods that divide these. They have
    /// no fields, and their streams are the services.
    pub fn of_all(resolution: Resolution) -> Self {
        let stored = Self::OF_ALL_BY.into_iter().rfind(|&it| it <= resolution);
        Self {
            bytes: vec![u8::MAX, stored.unwrap_or(Resolution::TenSeconds) as u8].into(),
        }
    }

    /// `None` if they are of all services.
    pub fn service(&self) -> Option<&str> {
        str::from_utf8(&self.bytes).ok()
    }

    /// Only an object whose part contains this can have them. It is in the upper half, after all terms.
    pub fn position(&self) -> u32 {
        1 << 31 | (xxh3_64(&self.bytes) >> 33) as u32
    }

    /// Segments are in the order of these.
    pub(crate) fn place(&self) -> (u32, &[u8]) {
        (self.position(), &self.bytes)
    }
}

/// What a summary's footer says of a segment.
#[derive(Clone, Debug)]
pub struct SegmentEntry {
    pub(crate) name: SegmentName,
    /// Of the day.
    pub(crate) first_tick: u32,
    pub(crate) last_tick: u32,
    /// Of its base.
    pub(crate) cells: u64,
    pub(crate) rows: u64,
    /// What its templates and labels take once they are decoded. 0 in older summaries.
    pub(crate) text_bytes: u64,
    pub(crate) body: Extent,
    pub(crate) header: Extent,
    /// From the start of the body. `None` unless it is large, and in older summaries.
    pub(crate) templates: Option<Extent>,
}

/// Extents are from the start of the body, so that a merge can copy both as they are.
pub(super) struct Header {
    pub attributes: StoredLabels,
    pub streams: StoredLabels,
    pub stream_groups: Vec<u32>,
    /// One more than the greatest.
    pub contents: u32,
    pub templates: Vec<Extent>,
    /// The base is first.
    pub projections: Vec<Projection>,
}

stratum_wire::message!(SegmentEntry {
    1 name, 2 first_tick, 3 last_tick, 4 cells, 5 rows, 6 body, 7 header, 8 templates, 50 text_bytes
});
stratum_wire::message!(Header {
    1 attributes, 2 streams, 3 stream_groups, 4 contents, 5 templates, 6 projections
});

/// Its entry has no extents yet.
pub(crate) struct EncodedSegment {
    pub entry: SegmentEntry,
    pub body: Bytes,
    pub header: Bytes,
}

impl SegmentEntry {
    /// Whose rows it has.
    pub fn name(&self) -> &SegmentName {
        &self.name
    }

    /// What [`Segment::decode`] takes.
    pub fn header(&self) -> Extent {
        self.header
    }

    /// It holds the extents of its templates and its cells.
    pub fn body(&self) -> Extent {
        self.body
    }

    /// It holds the extents of its templates, which can so be fetched beside the header.
    pub fn templates(&self) -> Option<Extent> {
        let offset = self.body.offset;
        self.templates.map(|it| Extent { offset, ..it })
    }

    /// The most that a query can have to read.
    pub fn bytes(&self) -> usize {
        self.body.length as usize
    }

    /// They hold its rows, if the summary is of the day that starts at `day`.
    pub fn times(&self, day: Nanos) -> TimeRange {
        let times = |tick: u32| Resolution::TenSeconds.times_of(day, tick as u16);
        times(self.first_tick).hull(times(self.last_tick))
    }

    /// The same, by the numbers of their ticks in the day.
    pub fn ticks(&self) -> Range<usize> {
        self.first_tick as usize..self.last_tick as usize + 1
    }

    pub(crate) fn hour(&self) -> usize {
        self.first_tick as usize / TICKS_PER_HOUR
    }

    pub(crate) fn is_sound(&self) -> bool {
        self.first_tick <= self.last_tick
            && self.last_tick as usize / TICKS_PER_HOUR == self.hour()
            && self.hour() < 24
            && self
                .templates
                .is_none_or(|it| it.length <= self.body.length)
    }
}

/// A segment's header: all that it takes to choose what to read of it.
pub struct Segment {
    pub(super) attributes: Labels,
    pub(super) streams: Labels,
    pub(super) groups: Groups,
    pub(super) contents: u32,
    pub(super) projections: Vec<Projection>,
    /// Of the hour.
    pub(super) ticks: RangeInclusive<usize>,
    templates: Vec<Extent>,
    start: u64,
}

impl Segment {
    /// `bytes` are those at the entry's header.
    pub fn decode(entry: &SegmentEntry, bytes: &[u8]) -> Result<Self, Damage> {
        let header: Header = decode(bytes)?;
        let (attributes, streams) = (
            Labels::decode(&header.attributes)?,
            Labels::decode(&header.streams)?,
        );
        let blocks = || header.projections.iter().flat_map(|it| &it.blocks);
        let mut extents = blocks().map(|it| &it.extent).chain(&header.templates);
        let is_sound = header.stream_groups.len() == streams.len() as usize
            && header.stream_groups.iter().all(|&it| it < streams.len())
            && header.contents as usize <= CELLS_MAX
            && (header.projections.first()).is_some_and(|it| it.detail.covers(Detail::BASE))
            && blocks().all(|it| !it.ticks().is_empty() && *it.ticks().end() < TICKS_PER_HOUR)
            && extents.all(|it| it.range().end <= entry.body.length.into());
        Damage::check(is_sound, "a segment's header makes no sense")?;
        let of_hour = |tick: u32| tick as usize % TICKS_PER_HOUR;
        Ok(Self {
            groups: Groups {
                attributes: attributes.groups_by_severity(),
                streams: header.stream_groups,
            },
            attributes,
            streams,
            contents: header.contents,
            projections: header.projections,
            ticks: of_hour(entry.first_tick)..=of_hour(entry.last_tick),
            templates: header.templates,
            start: entry.body.offset,
        })
    }

    /// Decodes all of a segment, whose checksums have been verified.
    pub(crate) fn check(entry: &SegmentEntry, header: &[u8], body: &[u8]) -> Result<(), Damage> {
        let segment = Self::decode(entry, header)?;
        let part =
            |extent: Extent| &body[extent.range().start as usize..extent.range().end as usize];
        for &extent in &segment.templates {
            Block::decode(part(extent), true)?.visit(|_| {})?;
        }
        let mut blocks = segment.projections.iter().flat_map(|it| &it.blocks);
        blocks.try_for_each(|block| super::block::Block::open(block, part(block.extent))?.check())
    }

    /// Its attribute sets.
    pub fn attributes(&self, fields: &[Field]) -> DistinctLabels {
        self.attributes.distinct(fields)
    }

    /// Its streams, whose severity means nothing.
    pub fn streams(&self, fields: &[Field]) -> DistinctLabels {
        self.streams.distinct(fields)
    }

    /// Of a segment of all services: each stream's.
    pub fn services(&self) -> impl Iterator<Item = Cow<'_, str>> {
        self.streams.first_values().map(String::from_utf8_lossy)
    }

    /// How many templates or buckets it has.
    pub fn contents(&self) -> usize {
        self.contents as usize
    }

    /// The blocks that have a log's contents, in order.
    pub fn template_extents(&self) -> impl Iterator<Item = Extent> {
        self.templates.iter().map(|&it| self.in_object(it))
    }

    /// Visits the pattern of each template at one of those extents: a text that has the same pattern
    /// as all of its bodies.
    pub fn visit_patterns(bytes: &[u8], mut visit: impl FnMut(FieldValue)) -> Result<(), Damage> {
        Block::decode(bytes, false)?.visit(|Visited { text, .. }| {
            visit(match text {
                [TEMPLATE, text @ ..] => {
                    of_template(text, SLOT).map_or(FieldValue::Unknown, FieldValue::Text)
                }
                NO_BODY_TEMPLATE => FieldValue::Null,
                _ => FieldValue::Unknown,
            })
        })
    }

    /// About what it takes in a cache.
    pub fn memory_bytes(&self) -> usize {
        let blocks: usize = self.projections.iter().map(|it| it.blocks.len()).sum();
        512 + 2 * (self.attributes.memory_bytes() + self.streams.memory_bytes()) + blocks * 48
    }

    pub(super) fn in_object(&self, extent: Extent) -> Extent {
        Extent {
            offset: self.start + extent.offset,
            ..extent
        }
    }
}
