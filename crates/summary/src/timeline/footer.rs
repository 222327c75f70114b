//! A timeline as an object: the blocks of its sections, and a footer that lists them.
//!
//! A query reads the same word, and the same columns of the same times, in every section. So like blocks of
//! all sections lie side by side, and a few reads fetch them.

use std::ops::Range;

use bytes::Bytes;
use stratum_format::{
    EncodedFile, FormatError,
    derived::{self, Blocks, Damage, Description},
};
use stratum_model::{DAY, Entry, Extent, Kind, Nanos, Part, Signal, TimeRange, TimeRanges};

use super::{DIMENSIONS, Page, draft::EncodedSection, merge::read_codes};
use crate::Arena;

/// Far above what is written, so that damaged bytes cannot ask for all the memory.
const CODES_MAX: u32 = 1 << 28;

/// The footer of a timeline.
#[derive(Debug)]
pub struct TimelineFooter {
    /// The start of the day that its rows are of.
    pub day: Nanos,
    /// No two have the same row.
    pub sections: Vec<Section>,
    memory_bytes: usize,
}

/// Some rows, with their own numbers for services and codes.
#[derive(Debug)]
pub struct Section {
    pub(super) services: Arena<u8>,
    /// By service and dimension: the number in the postings of the service's code 0. Then how many codes
    /// each dimension has. A duration bucket is no code.
    pub(super) first_codes: Vec<u32>,
    /// By dimension.
    pub(super) postings: Vec<(Vec<Extent>,)>,
    pub(super) pages: Vec<Page>,
}
stratum_wire::message!(Section { 1 services, 2 first_codes, 3 postings, 4 pages });

impl Section {
    /// The name of the service with this number.
    pub fn service(&self, number: u32) -> &str {
        str::from_utf8(self.services.get(number)).expect("it was checked")
    }

    /// They are numbered from 0.
    pub fn service_count(&self) -> usize {
        self.services.len() as usize
    }

    /// Each row is in one. They may overlap in time.
    pub fn pages(&self) -> &[Page] {
        &self.pages
    }

    /// The numbers in the postings of a service's codes.
    pub(super) fn codes_of(&self, service: u32, dimension: usize) -> Range<usize> {
        let first = |it: usize| self.first_codes[it * DIMENSIONS + dimension] as usize;
        first(service as usize)..first(service as usize + 1)
    }

    pub(super) fn code_count(&self, dimension: usize) -> usize {
        self.first_codes[self.first_codes.len() - DIMENSIONS + dimension] as usize
    }

    fn is_sound(&self, entry: &Entry) -> bool {
        let firsts = &self.first_codes;
        let blocks = self.postings.iter().flat_map(|it| &it.0);
        firsts.len() == (self.service_count() + 1) * DIMENSIONS
            && (firsts.iter().zip(&firsts[DIMENSIONS..])).all(|(a, b)| a <= b && *b <= CODES_MAX)
            && !self.services.is_empty()
            && self.services.iter().all(|it| str::from_utf8(it).is_ok())
            && self.postings.len() == DIMENSIONS
            && self.pages.iter().all(Page::is_sound)
            && entry.holds((blocks.chain(self.pages.iter().flat_map(|it| &it.columns))).copied())
    }

    /// Each with its place in the order of an object's blocks.
    fn extents_mut(&mut self) -> impl Iterator<Item = ([u64; 3], &mut Extent)> {
        let postings = (0..).zip(&mut self.postings).flat_map(|(dimension, it)| {
            let count = it.0.len() as u64;
            ((0..).zip(&mut it.0)).map(move |(number, it)| ([dimension, count, number], it))
        });
        postings.chain(self.pages.iter_mut().flat_map(|page| {
            let (start, columns) = (page.first, DIMENSIONS as u64..);
            (columns.zip(&mut page.columns)).map(move |(column, it)| ([column, start, 0], it))
        }))
    }
}

impl TimelineFooter {
    /// `bytes` are those at `entry.footer`.
    pub fn decode(entry: &Entry, bytes: &[u8]) -> Result<Self, FormatError> {
        let (sections,): (Vec<Section>,) = derived::open(entry, bytes)?;
        let are_sound = sections.iter().all(|it| it.is_sound(entry));
        Damage::check(are_sound, "a section makes no sense").map_err(|it| it.of(&entry.object))?;
        let memory_bytes = |it: &Section| {
            let blocks: usize = it.postings.iter().map(|it| it.0.len()).sum();
            2 * (it.services.memory_bytes() + blocks * size_of::<Extent>())
                + size_of_val(&it.first_codes[..])
                + it.pages.len() * 256
        };
        Ok(Self {
            // As in any derived object, the entry alone says which day it is of.
            day: TimeRange::window(entry.times.hull().min, DAY).min,
            memory_bytes: sections.iter().map(memory_bytes).sum(),
            sections,
        })
    }

    pub(super) fn of_whole(entry: &Entry, whole: &Bytes) -> Result<Self, FormatError> {
        let bytes = derived::verified(&entry.object, whole, entry.footer)?;
        Self::decode(entry, &bytes)
    }

    /// Verifies every checksum of a `whole` timeline, and decodes every block and page.
    pub fn check(entry: &Entry, whole: &Bytes) -> Result<(), FormatError> {
        let footer = Self::of_whole(entry, whole)?;
        footer.sections.iter().try_for_each(|section| {
            (0..DIMENSIONS).try_for_each(|dimension| {
                read_codes((entry, whole), section, dimension, |_| |_, _| ())
            })?;
            (section.pages.iter()).try_for_each(|it| it.read((entry, whole), section, |_| ()))
        })
    }

    /// About what it takes in a cache.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

/// One timeline of all the `sections`, which are of one day. `None` if there are none.
pub(crate) fn write(signal: Signal, mut sections: Vec<EncodedSection>) -> Option<EncodedFile> {
    let times = sections.iter().flat_map(|it| it.times.ranges());
    let (times, mut blocks) = (TimeRanges::covering(times.copied()), Vec::new());
    for EncodedSection { section, bytes, .. } in &mut sections {
        let bytes = &bytes[..];
        blocks.extend((section.extents_mut()).map(|(place, it)| (place, bytes, it)));
    }
    blocks.sort_by_key(|it| it.0);
    let mut out = Blocks::default();
    for (_, bytes, extent) in blocks {
        // Its checksum stays, so that a damaged block is not passed on as sound.
        let Range { start, end } = extent.range();
        extent.offset = out.push(&bytes[start as usize..end as usize]).offset;
    }
    let sections = Vec::from_iter(sections.into_iter().map(|it| it.section));
    let pages = sections.iter().flat_map(|it| &it.pages);
    let description = Description {
        kind: Kind::Timeline,
        signal,
        rows: pages.map(|it| u64::from(it.rows)).sum(),
        times,
        part: Part::WHOLE,
    };
    (!sections.is_empty()).then(|| out.finish(&(sections,), description))
}

impl EncodedSection {
    /// Those of a `whole` timeline, whose checksums it verifies.
    pub(super) fn all_of(entry: &Entry, whole: &Bytes) -> Result<Vec<Self>, FormatError> {
        let encoded = |mut section: Section| {
            for (_, extent) in section.extents_mut() {
                derived::verified(&entry.object, whole, *extent)?;
            }
            Ok(Self {
                section,
                bytes: whole.clone(),
                times: entry.times.clone(),
            })
        };
        let footer = TimelineFooter::of_whole(entry, whole)?;
        footer.sections.into_iter().map(encoded).collect()
    }
}
