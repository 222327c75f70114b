//! Writes rows that are already in order as one Parquet file, and our footer.

use std::collections::BTreeSet;

use stratum_model::{Kind, Signal, TimeRanges, checksum};

use super::{
    chunk_writer::{EncodedChunk, Paging},
    container::Container,
    filter,
    footer::{Contents, Filters, Group, Keys, StoredSegment, slice_length},
    gather::{GroupBuilder, bounds},
    key_counts::KeyCounts,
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
/// its neighbours.
const GROUP_ROWS_MIN: usize = 4096;
/// Spans are mostly fetched a few at a time with all their columns.
const SPAN_GROUP_ROWS_MAX: usize = 8192;
/// Pages without a wanted row are not decompressed.
const LOG_PAGE_ROWS_MAX: usize = 4096;
/// Each page spells out every template again, so half as many rows make bodies 2 to 9% larger.
const BODY_PAGE_ROWS_MAX: usize = 8192;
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
    /// Writes are being refused for want of that time.
    DegradedFlush,
    Merge,
}

pub(super) struct FileWriter {
    schema: Schema,
    paging: Paging,
    open_group: GroupBuilder,
    /// Bytes of text, before compression.
    open_weight: usize,
    /// Their times are known only when the group closes.
    open_segments: Vec<StoredSegment>,
    filters: Filters,
    groups: Vec<Group>,
    /// By group and leaf. They get their places in the file at the end.
    chunks: Vec<Vec<EncodedChunk>>,
    chunk_bytes: u64,
    /// By group. They are written together at the end, to be read together.
    blooms: Vec<Option<Vec<u8>>>,
    services: Names,
    key_counts: KeyCounts,
    /// By attribute map: checksums of keys, up to one more than can be listed.
    residual_keys: [BTreeSet<u32>; 2],
}

impl FileWriter {
    pub fn new(schema: Schema, purpose: Purpose) -> Self {
        let (prose_effort, filters) = match purpose {
            Purpose::Flush => (Effort::Usual, Filters::Ids),
            Purpose::DegradedFlush => (Effort::Usual, Filters::Nothing),
            Purpose::Merge => (Effort::Prose, Filters::Words),
        };
        let (rows_max, prose_rows_max) = match schema.layout.signal {
            Signal::Logs => (LOG_PAGE_ROWS_MAX, BODY_PAGE_ROWS_MAX),
            Signal::Spans => (SPAN_PAGE_ROWS_MAX, SPAN_PAGE_ROWS_MAX),
        };
        Self {
            paging: Paging {
                rows_max,
                prose_rows_max,
                prose_effort,
            },
            open_weight: 0,
            open_segments: Vec::new(),
            open_group: GroupBuilder::new(&schema.layout, filters),
            filters,
            groups: Vec::new(),
            blooms: Vec::new(),
            services: Names::default(),
            key_counts: KeyCounts::default(),
            chunks: Vec::new(),
            chunk_bytes: 0,
            residual_keys: Default::default(),
            schema,
        }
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
        let mut rest = places;
        while let count @ 1.. = self.admit_segment(sources, rest) {
            rest = &rest[count..];
        }
        self.open_group
            .append(sources, &places[..places.len() - rest.len()]);
        if !rest.is_empty() {
            self.close_group()?;
        }
        Ok(rest)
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
        if rows >= GROUP_ROWS_MIN
            && last.is_some_and(|last| self.services.get(last.service) != service)
        {
            return 0;
        }

        let rows_max = if self.schema.layout.signal == Signal::Spans {
            SPAN_GROUP_ROWS_MAX
        } else {
            Group::ROWS_MAX
        };
        let length = places
            .partition_point(|place| kind(place) == (service, is_error))
            .min(rows_max - rows);
        let (mut count, mut severities) = (0, Severities::default());
        while count < length && self.open_weight < GROUP_WEIGHT_MAX {
            let place = &places[count];
            self.open_weight += sources[place.source as usize].weight(place.row);
            (count, severities) = (count + 1, severities.with(severity(place)));
        }
        if count > 0 {
            let (service, end) = (self.services.push(service), (rows + count) as u32);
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

    fn close_group(&mut self) -> Result<(), FormatError> {
        let chunks = self.open_group.encode(&self.schema, self.paging)?;
        self.chunk_bytes += chunks.iter().map(|it| it.bytes.len() as u64).sum::<u64>();
        self.chunks.push(chunks);
        let segments = std::mem::take(&mut self.open_segments);
        self.groups.push(describe(&self.open_group, segments));
        for (map, listed) in self.open_group.maps.iter().zip(&mut self.residual_keys) {
            map.count_keys(&mut self.key_counts);
            for key in map.residual_keys() {
                if listed.len() <= LISTED_KEYS_MAX {
                    listed.insert(checksum(key.as_bytes()));
                }
            }
        }
        self.blooms
            .push(filter::of_group(&self.open_group, self.filters));
        self.open_group.clear();
        self.open_weight = 0;
        Ok(())
    }

    /// There must be at least one row.
    pub fn finish(mut self, lineage: &[u8]) -> Result<EncodedFile, FormatError> {
        if !self.open_segments.is_empty() {
            self.close_group()?;
        }
        let [resource_keys, attribute_keys] = AttributeMap::ALL.map(|map| self.keys(map));
        // Room that is never touched costs nothing, and each chunk is freed once it is copied.
        let mut bytes = Vec::with_capacity(self.chunk_bytes as usize * 5 / 4);
        let mut file = Container::new(&self.schema, &mut bytes)?;
        let mut encoded = self.chunks.into_iter();
        for stripe in stripes(self.schema.layout.signal, &mut self.groups) {
            let placed = file.write_stripe(encoded.by_ref().take(stripe.len()).collect())?;
            for (group, chunks) in stripe.iter_mut().zip(placed) {
                group.chunks = chunks;
            }
        }
        for (group, bloom) in self.groups.iter_mut().zip(self.blooms) {
            group.filter = bloom.map(|bloom| file.write(&bloom)).transpose()?;
        }
        let contents = Contents {
            signal: self.schema.layout.signal,
            columns: self.schema.paths.clone(),
            resource_keys,
            attribute_keys,
            services: self.services,
            filters: self.filters,
            groups: self.groups,
            lineage: file.write(lineage)?,
        };
        let footer = file.write(&sealed::seal(Kind::Data, &contents))?;
        file.finish(footer)?;
        bytes.shrink_to_fit();
        Ok(contents.describe(bytes.into(), footer))
    }

    fn keys(&self, map: AttributeMap) -> Keys {
        let listed = &self.residual_keys[map as usize];
        let are_all_listed = listed.len() <= LISTED_KEYS_MAX;
        Keys {
            counts: self.key_counts.leading(map),
            in_residuals: listed.iter().copied().filter(|_| are_all_listed).collect(),
            are_all_listed,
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
        chunks: Vec::new(),
    }
}
