//! An immutable object of sorted ids of one kind.
//!
//! ```text
//! page | page | ... | footer | its length | its checksum
//! ```
//!
//! A page is an [`IdSet`]. The footer gives each page's place, checksum, and first and last id.
//! The manifest gives the place of the footer, so the last two fields, of 4 bytes each, serve
//! only to read a segment without it.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use stratum_model::{Extent, Nanos};
use stratum_wire::{Error, decode, encode, message};

use super::objects::SegmentName;
use crate::{
    Id, IdKind, IdSet,
    set::{is_legacy_part, newest_row},
};

/// Of this kind of object. Version 1 had hashes of 64 bits.
const VERSION: u32 = 2;
/// The footer's length and checksum.
pub const TRAILER_BYTES: u64 = 8;

/// What the manifest says of a segment.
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
}
message!(Segment { 1 name, 2 kind, 3 level, 4 ids, 5 first, 6 last, 7 footer, 8 newest_row, 9 written_at });

impl Segment {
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
}
message!(Footer { 1 version, 2 kind, 3 pages, 4 ids, 5 newest_row });

impl Footer {
    /// Its segment, in level 0, unless that has no pages. The footer itself lies at `extent`.
    pub fn describe(&self, name: SegmentName, extent: Extent) -> Option<Segment> {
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

/// A footer or a page: what is read, verified and cached by itself.
pub trait Section: Default + Sized {
    fn decode(bytes: &[u8]) -> Result<Self, Error>;
    fn memory_bytes(&self) -> usize;
}

impl Section for Footer {
    fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let footer: Self = decode(bytes)?;
        if footer.version > VERSION {
            Err(Error::TooNew("segment of ids"))
        } else {
            Ok(footer)
        }
    }

    fn memory_bytes(&self) -> usize {
        self.pages.capacity() * size_of::<PageEntry>()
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

/// Builds a segment from pages that come in order.
pub struct SegmentWriter {
    pub segment: Segment,
    pub footer: Footer,
    bytes: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(name: SegmentName, kind: IdKind, level: u8) -> Self {
        Self {
            segment: Segment {
                name,
                kind,
                level,
                ..Segment::default()
            },
            footer: Footer {
                version: VERSION,
                kind,
                ..Footer::default()
            },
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
        let rows = page.iter().filter(|item| !is_legacy_part(item));
        let newest_row = rows.map(|item| newest_row(&item)).max();
        self.segment.newest_row = self.segment.newest_row.max(newest_row);
        self.segment.ids += page.len() as u64;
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

    pub fn finish(mut self) -> (Segment, Footer, Bytes) {
        (self.footer.ids, self.footer.newest_row) = (self.segment.ids, self.segment.newest_row);
        let footer = self.append(&encode(&self.footer));
        self.bytes.extend(trailer(footer).as_flattened());
        (
            Segment {
                footer,
                ..self.segment
            },
            self.footer,
            self.bytes.into(),
        )
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let extent = Extent::of(self.bytes.len() as u64, bytes);
        self.bytes.extend_from_slice(bytes);
        extent
    }
}
