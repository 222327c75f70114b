//! Writes rows that are already in order as one Parquet file, and our footer.

mod all_at_once;

use std::collections::BTreeSet;

use stratum_model::{Kind, MINUTE, Signal, TimeRanges, checksum};

pub use self::all_at_once::Threads;
use super::{
    chunk_list::ChunkList,
    chunk_writer::{EncodedChunk, Paging},
    container::Container,
    copy::{self, CopiedGroup},
    filter,
    footer::{Contents, Filters, Group, Keys, StoredSegment, slice_length},
    gather::{GroupBuilder, bounds},
    key_counts::{KeyCount, KeyCounts},
    schema::Schema,
};
use crate::{
    AttributeMap, EncodedFile, Fixed, FormatError, Severities,
    compression::Effort,
    names::Names,
    rows::{RowRef, Source},
    sealed,
};

/// Ends a row group of large records early, which bounds what a reader must decode at once.
const GROUP_WEIGHT_MAX: usize = 16 << 20;
/// From here on a row group ends with its service, so that a small service's queries read little of
/// its neighbours. A service with so many rows has its row groups to itself.
const GROUP_ROWS_MIN: usize = 4096;
/// Spans are mostly fetched a few at a time with all their columns.
const SPAN_GROUP_ROWS_MAX: usize = 8192;
/// Pages without a wanted row are not decompressed.
const LOG_PAGE_ROWS_MAX: usize = 4096;
/// Each page spells out every template again, so half as many rows make bodies 2 to 9% larger.
const BODY_PAGE_ROWS_MAX: usize = 8192;
/// Most rows that people look at are under a minute old, and lie one or two to a row group. Files that are
/// soon written again can afford smaller pages for them. journal/whole-rows.md has the numbers.
const FLUSHED_BODY_PAGE_ROWS_MAX: usize = 1024;
const YOUNG_BODY_PAGE_ROWS_MAX: usize = 2048;
/// Spans are mostly random ids, so small pages cost them little.
const SPAN_PAGE_ROWS_MAX: usize = 1024;
/// Stripes start at multiples of this, as do the row groups that a scan fetches together.
const LOG_STRIPE_GROUPS_MAX: usize = 4;
/// A trace is a few whole rows from each of many row groups, and pays for every stripe.
const SPAN_STRIPE_GROUPS_MAX: usize = 2;
/// The footer lists the keys of the residuals, so that a query for another need not read them.
const LISTED_KEYS_MAX: usize = 512;

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// The file lives for seconds, so the time to write it matters more than its size.
    Flush,
    /// The same, with the [sentences](crate::sentences) of its bodies.
    FlushWithSentences,
    /// Writes are being refused for want of that time.
    DegradedFlush,
    /// The first of a busy stream. Where it holds only seconds, later merges write most row groups again.
    FirstMerge,
    Merge,
}

pub(super) struct FileWriter {
    schema: Schema,
    purpose: Purpose,
    paging: Paging,
    open_group: GroupBuilder,
    /// Bytes of text, before compression.
    open_weight: usize,
    group_weight_max: usize,
    /// The greatest so far.
    group_bytes: u32,
    /// Their times are known only when the group closes.
    open_segments: Vec<StoredSegment>,
    filters: Filters,
    groups: Vec<Group>,
    /// The number of the first that holds late rows.
    first_late_group: Option<usize>,
    /// By group and leaf. They get their places in the file at the end.
    chunks: Vec<Vec<EncodedChunk>>,
    chunk_bytes: u64,
    /// By group. They are written together at the end, to be read together.
    blooms: Vec<Option<Vec<u8>>>,
    /// As they came, so one may be here again for its late rows.
    services: Names,
    /// Of the last of those, so far.
    service_rows: usize,
    key_counts: KeyCounts,
    /// By attribute map: checksums of keys, up to one more than can be listed.
    residual_keys: [BTreeSet<u32>; 2],
    /// By attribute map: whether a copied row group has keys that its file did not list.
    has_unlisted_keys: [bool; 2],
    /// See [`Contents::sentences`].
    pub sentences: Vec<Vec<u8>>,
}

impl FileWriter {
    pub fn new(schema: Schema, purpose: Purpose) -> Self {
        let (prose_effort, filters) = match purpose {
            Purpose::Flush | Purpose::FlushWithSentences => (Effort::Usual, Filters::Ids),
            Purpose::DegradedFlush => (Effort::Usual, Filters::Nothing),
            Purpose::FirstMerge | Purpose::Merge => (Effort::Prose, Filters::Words),
        };
        let (rows_max, prose_rows_max) = match schema.layout.signal {
            Signal::Logs => (LOG_PAGE_ROWS_MAX, BODY_PAGE_ROWS_MAX),
            Signal::Spans => (SPAN_PAGE_ROWS_MAX, SPAN_PAGE_ROWS_MAX),
        };
        Self {
            purpose,
            paging: Paging {
                rows_max,
                prose_rows_max,
                prose_effort,
            },
            open_weight: 0,
            group_weight_max: GROUP_WEIGHT_MAX,
            group_bytes: 0,
            open_segments: Vec::new(),
            open_group: GroupBuilder::new(&schema.layout, filters),
            filters,
            groups: Vec::new(),
            first_late_group: None,
            blooms: Vec::new(),
            services: Names::default(),
            key_counts: KeyCounts::default(),
            chunks: Vec::new(),
            chunk_bytes: 0,
            residual_keys: Default::default(),
            has_unlisted_keys: [false; 2],
            sentences: Vec::new(),
            service_rows: 0,
            schema,
        }
    }

    /// Ends row groups of large records sooner than usual.
    pub fn with_groups_up_to(mut self, bytes: usize) -> Self {
        self.group_weight_max = bytes.clamp(1, GROUP_WEIGHT_MAX);
        self
    }

    /// The first and the last so far.
    pub fn services(&self) -> Option<[&str; 2]> {
        let last = self.services.len().checked_sub(1)?;
        Some([0, last as u32].map(|it| self.services.get(it)))
    }

    pub fn bytes_written(&self) -> u64 {
        self.chunk_bytes
    }

    /// Takes rows up to the end of the open row group, and returns the rest.
    pub fn append<'p>(
        &mut self,
        sources: &[&Source],
        places: &'p [RowRef],
    ) -> Result<&'p [RowRef], FormatError> {
        stratum_memory::job::checkpoint();
        let (admitted, rest) = places.split_at(self.admit(sources, places));
        self.open_group.append(sources, admitted);
        if !rest.is_empty() {
            self.close_group()?;
        }
        Ok(rest)
    }

    /// Counts as many of `places` into the open group as fit, and says how many did.
    fn admit(&mut self, sources: &[&Source], places: &[RowRef]) -> usize {
        let mut admitted = 0;
        while let count @ 1.. = self.admit_segment(sources, &places[admitted..]) {
            admitted += count;
        }
        admitted
    }

    /// Counts the first stretch of `places` into the open group, as far as it fits, and says how
    /// many rows did.
    fn admit_segment(&mut self, sources: &[&Source], places: &[RowRef]) -> usize {
        let Some(first) = places.first() else {
            return 0;
        };
        let severity = |place: &RowRef| {
            sources[place.source as usize]
                .table()
                .severity_at(place.row as usize)
        };
        let kind = |place: &RowRef| {
            (
                sources[place.source as usize]
                    .table()
                    .service_at(place.row as usize),
                severity(place).is_error(),
            )
        };
        let (service, is_error) = kind(first);
        let last = self.open_segments.last().copied();
        let rows = last.map_or(0, |last| last.end as usize);
        let stretch = places.partition_point(|place| kind(place) == (service, is_error));
        let ends_group = |last: StoredSegment| match self.services.get(last.service) == service {
            true => last.severities.meets(Severities::ERRORS) != is_error && self.can_be_copied(),
            false => rows.max(self.service_rows).max(stretch) >= GROUP_ROWS_MIN,
        };
        if last.is_some_and(ends_group) {
            return 0;
        }

        let length = stretch.min(self.group_rows_max() - rows);
        let (mut count, mut severities) = (0, Severities::default());
        while count < length && self.open_weight < self.group_weight_max {
            let place = &places[count];
            self.open_weight += sources[place.source as usize].weight(place.row);
            (count, severities) = (count + 1, severities.with(severity(place)));
        }
        if count > 0 {
            let (service, end) = (self.count_rows(service, count), (rows + count) as u32);
            let goes_on = |last: &mut StoredSegment| {
                last.service == service && last.severities.meets(Severities::ERRORS) == is_error
            };
            severities.0 |= self
                .open_segments
                .pop_if(goes_on)
                .map_or(0, |last| last.severities.0);
            self.open_segments.push(StoredSegment {
                service,
                end,
                severities,
                times: [0; 2],
            });
        }
        count
    }

    /// Returns the service's number.
    fn count_rows(&mut self, service: &str, rows: usize) -> u32 {
        let (known, number) = (self.services.len(), self.services.push(service));
        let earlier = if known == self.services.len() {
            self.service_rows
        } else {
            0
        };
        self.service_rows = earlier + rows;
        number
    }

    fn group_rows_max(&self) -> usize {
        match self.schema.layout.signal {
            Signal::Logs => Group::ROWS_MAX,
            Signal::Spans => SPAN_GROUP_ROWS_MAX,
        }
    }

    /// Whether the open group is as good as a later merge could make it.
    fn can_be_copied(&self) -> bool {
        let [only] = self.open_segments[..] else {
            return false;
        };
        self.filters == Filters::Words
            && (2 * only.end as usize >= self.group_rows_max()
                || 2 * self.open_weight >= self.group_weight_max)
    }

    fn open_paging(&self) -> Paging {
        let is_brief = || {
            let times = self.open_group.integers(Fixed::Time);
            let is_near = |time: &&i64| time.abs_diff(times[times.len() / 2]) < MINUTE as u64;
            2 * times.iter().filter(is_near).count() > times.len()
        };
        let rows_max = match self.purpose {
            Purpose::Flush | Purpose::FlushWithSentences | Purpose::DegradedFlush => {
                FLUSHED_BODY_PAGE_ROWS_MAX
            }
            Purpose::FirstMerge if !self.can_be_copied() && is_brief() => YOUNG_BODY_PAGE_ROWS_MAX,
            Purpose::FirstMerge | Purpose::Merge => BODY_PAGE_ROWS_MAX,
        };
        Paging {
            prose_rows_max: self.paging.prose_rows_max.min(rows_max),
            ..self.paging
        }
    }

    /// No row so far may be of a later service. An open group of the same service stays open.
    pub fn append_copy(&mut self, copied: CopiedGroup) -> Result<(), FormatError> {
        let (from, service) = (
            copied.footer,
            copied.footer.first_segment(copied.number).service,
        );
        let first = self.open_segments.first();
        if first.is_some_and(|first| self.services.get(first.service) != service) {
            self.close_group()?;
        }
        let mut group = from.groups()[copied.number].clone();
        group.segments[0].service = self.count_rows(service, group.rows as usize);
        group.fingerprint = copy::fingerprint(&copied.chunks);
        // Only its file's keys are known, so it gets its share of their counts.
        let rows: u64 = from.groups().iter().map(|it| u64::from(it.rows)).sum();
        let share = |count: u64| count.saturating_mul(group.rows.into()).div_ceil(rows);
        for map in AttributeMap::ALL {
            let keys = from.contents.keys(map);
            for (key, count) in keys.counts() {
                let (rows, values) = (share(count.rows), share(count.values));
                self.key_counts.add(map, key, KeyCount { rows, values });
            }
            self.has_unlisted_keys[map as usize] |= !keys.are_all_listed;
            list(
                keys.in_residuals.iter().copied(),
                &mut self.residual_keys[map as usize],
            );
        }
        self.group_bytes = self.group_bytes.max(from.contents.group_bytes);
        self.push_group(group, copied.chunks, copied.filter);
        Ok(())
    }

    fn push_group(&mut self, group: Group, chunks: Vec<EncodedChunk>, bloom: Option<Vec<u8>>) {
        stratum_memory::job::checkpoint();
        self.chunk_bytes += chunks.iter().map(|it| it.bytes.len() as u64).sum::<u64>();
        self.chunks.push(chunks);
        self.groups.push(group);
        self.blooms.push(bloom);
    }

    /// It must have a row.
    pub fn close_group(&mut self) -> Result<(), FormatError> {
        let chunks = self.open_group.encode(&self.schema, self.open_paging())?;
        let fingerprint = self.can_be_copied().then(|| copy::fingerprint(&chunks));
        let group = Group {
            fingerprint: fingerprint.unwrap_or(0),
            ..describe(&self.open_group, std::mem::take(&mut self.open_segments))
        };
        for (map, listed) in self.open_group.maps.iter().zip(&mut self.residual_keys) {
            map.count_keys(&mut self.key_counts);
            list(
                map.residual_keys().map(|key| checksum(key.as_bytes())),
                listed,
            );
        }
        let bloom = filter::of_group(&self.open_group, self.filters);
        self.push_group(group, chunks, bloom);
        self.open_group.clear();
        self.group_bytes = self
            .group_bytes
            .max(std::mem::take(&mut self.open_weight) as u32);
        Ok(())
    }

    /// Numbers the services in order, and says how many row groups hold late rows. Where a flushed file
    /// is written again a group at a time, those are known by their order starting again.
    fn sort_services(&mut self) -> Result<usize, FormatError> {
        let name = |segment: &StoredSegment| self.services.get(segment.service);
        let starts_again = |&group: &usize| {
            self.groups[group].segments.first().map(name)
                < self.groups[group - 1].segments.last().map(name)
        };
        let starts = (1..self.groups.len()).filter(starts_again);
        let first_late = match Vec::from_iter(starts.chain(self.first_late_group))[..] {
            [] => return Ok(0),
            [only] => only,
            [found, told] if found == told => told,
            _ => return Err(FormatError::Encode("rows are out of order".into())),
        };
        let mut sorted = Names::default();
        for name in BTreeSet::from_iter(self.services.iter()) {
            sorted.push(name);
        }
        for segment in self.groups.iter_mut().flat_map(|it| &mut it.segments) {
            let number = sorted.find(self.services.get(segment.service));
            segment.service = number.expect("it has them all");
        }
        self.services = sorted;
        Ok(self.groups.len() - first_late)
    }

    /// There must be at least one row.
    pub fn finish(mut self, lineage: &[u8]) -> Result<EncodedFile, FormatError> {
        if !self.open_segments.is_empty() {
            self.close_group()?;
        }
        let late_groups = self.sort_services()?;
        let [resource_keys, attribute_keys] = AttributeMap::ALL.map(|map| self.keys(map));
        // Room that is never touched costs nothing, and each chunk is freed once it is copied.
        let mut bytes = Vec::with_capacity(self.chunk_bytes as usize * 5 / 4);
        let mut file = Container::new(&self.schema, &mut bytes)?;
        let (mut encoded, mut blooms) = (self.chunks.into_iter(), self.blooms.into_iter());
        let mut write = |file: &mut Container, groups: &mut [Group]| {
            for stripe in stripes(self.schema.layout.signal, groups) {
                let placed = file.write_stripe(encoded.by_ref().take(stripe.len()).collect())?;
                for (group, chunks) in stripe.iter_mut().zip(placed) {
                    group.chunks = ChunkList::of(&chunks);
                }
            }
            for (group, bloom) in groups.iter_mut().zip(&mut blooms) {
                group.filter = bloom.map(|bloom| file.write(&bloom)).transpose()?;
            }
            Ok::<_, FormatError>(())
        };
        let first_late = self.groups.len() - late_groups;
        write(&mut file, &mut self.groups[..first_late])?;
        let sentences = self.sentences.iter().map(|it| file.write(it));
        let sentences = sentences.collect::<Result<_, _>>()?;
        let lineage = file.write(lineage)?;
        // Next to the footer, to be read with it.
        write(&mut file, &mut self.groups[first_late..])?;
        let contents = Contents {
            signal: self.schema.layout.signal,
            columns: self.schema.paths.clone(),
            resource_keys,
            attribute_keys,
            services: self.services,
            filters: self.filters,
            token_version: stratum_model::token::VERSION,
            groups: self.groups,
            late_groups,
            sentences,
            lineage,
            group_bytes: self.group_bytes,
            nested_keys: self.schema.nested_keys.clone(),
        };
        let sealed = sealed::seal(Kind::Data, &contents);
        let rows = contents.groups.iter().map(|it| u64::from(it.rows)).sum();
        if !sealed::can_be_opened(&sealed, rows) {
            return Err(FormatError::Encode(
                "no reader would accept a footer so large".into(),
            ));
        }
        let footer = file.write(&sealed)?;
        file.finish(footer)?;
        bytes.shrink_to_fit();
        Ok(contents.describe(bytes.into(), footer))
    }

    fn keys(&self, map: AttributeMap) -> Keys {
        let listed = &self.residual_keys[map as usize];
        let are_all_listed =
            listed.len() <= LISTED_KEYS_MAX && !self.has_unlisted_keys[map as usize];
        let counts = self.key_counts.leading(map).into_iter();
        Keys {
            counts: Vec::from_iter(counts.map(|(key, count)| (key.to_string().into(), count))),
            in_residuals: listed.iter().copied().filter(|_| are_all_listed).collect(),
            are_all_listed,
        }
    }
}

fn list(keys: impl Iterator<Item = u32>, listed: &mut BTreeSet<u32>) {
    for key in keys {
        if listed.len() <= LISTED_KEYS_MAX {
            listed.insert(key);
        }
    }
}

/// A stripe is of one service. A scan of a service that has one row group would gain nothing by it.
fn stripes(signal: Signal, groups: &mut [Group]) -> impl Iterator<Item = &mut [Group]> {
    let is_same_service = |first: &Group, next: &Group| {
        next.segments.last().map(|last| last.service) == Some(first.segments[0].service)
    };
    let blocks = groups.chunks_mut(match signal {
        Signal::Logs => LOG_STRIPE_GROUPS_MAX,
        Signal::Spans => SPAN_STRIPE_GROUPS_MAX,
    });
    blocks.flat_map(move |block| block.chunk_by_mut(is_same_service))
}

fn describe(group: &GroupBuilder, mut segments: Vec<StoredSegment>) -> Group {
    let row_times = group.integers(Fixed::Time);
    let times = TimeRanges::of_times(row_times.iter().copied());
    let hull = times.hull();
    let slice = |row: u32| (row_times[row as usize].abs_diff(hull.min) / slice_length(hull)) as u8;
    let mut rows = 0;
    for segment in &mut segments {
        segment.times = [slice(rows), slice(segment.end - 1)];
        rows = segment.end;
    }
    let (shortest, longest) = bounds(group.integers(Fixed::Duration));
    let durations = (shortest <= longest).then_some(shortest..=longest);
    Group {
        rows,
        times,
        durations,
        segments,
        filter: None,
        chunks: ChunkList::of(&[]),
        fingerprint: 0,
    }
}
