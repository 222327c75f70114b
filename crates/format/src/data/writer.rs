//! Writes rows that are already in order as one Parquet file, and our footer.

use std::sync::Arc;

use parquet::{
    arrow::ArrowSchemaConverter,
    basic::Compression,
    errors::ParquetError,
    file::{metadata::SortingColumn, properties::WriterProperties, writer::SerializedFileWriter},
};
use stratum_model::{Extent, Kind, Part, ServiceRange, Signal, TimeRanges};

use super::{
    chunk_writer::Paging,
    filter,
    footer::{Chunk, Contents, Filters, Group, StoredSegment, slice_length},
    gather::{GroupBuilder, bounds},
    layout::{KeyCounts, Layout},
};
use crate::{
    AttributeMap, EncodedFile, Fixed, FormatError, Severities,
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
/// Pages without a wanted row are not decompressed. Half as many rows would make logs 3.5% larger.
const LOG_PAGE_ROWS_MAX: usize = 4096;
/// Spans are mostly random ids, so small pages cost them little.
const SPAN_PAGE_ROWS_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// The file lives for seconds, so the time to write it matters more than its size.
    Flush,
    /// Writes are being refused for want of that time.
    DegradedFlush,
    /// The file is likely to be merged again.
    FirstMerge,
    LaterMerge,
}

pub(super) struct FileWriter {
    layout: Layout,
    parquet: SerializedFileWriter<Vec<u8>>,
    paging: Paging,
    open_group: GroupBuilder,
    /// Bytes of text, before compression.
    open_weight: usize,
    /// Their times are known only when the group closes.
    open_segments: Vec<StoredSegment>,
    filters: Filters,
    groups: Vec<Group>,
    /// By group. They are written together at the end, to be read together.
    blooms: Vec<Option<Vec<u8>>>,
    services: Names,
    key_counts: KeyCounts,
}

impl FileWriter {
    pub fn new(layout: Layout, purpose: Purpose) -> Result<Self, FormatError> {
        let (zstd_level, filters) = match purpose {
            Purpose::Flush => (1, Filters::Ids),
            Purpose::DegradedFlush => (1, Filters::Nothing),
            Purpose::FirstMerge => (1, Filters::Words),
            Purpose::LaterMerge => (3, Filters::Words),
        };
        let rows_max = if layout.signal == Signal::Spans {
            SPAN_PAGE_ROWS_MAX
        } else {
            LOG_PAGE_ROWS_MAX
        };
        let root = ArrowSchemaConverter::new()
            .convert(&layout.schema())?
            .root_schema_ptr();
        let by_service = SortingColumn {
            column_idx: layout.fixed_leaf(Fixed::Service) as i32,
            descending: false,
            nulls_first: false,
        };
        let properties = WriterProperties::builder()
            .set_sorting_columns(Some(vec![by_service]))
            .build();
        let parquet = SerializedFileWriter::new(Vec::new(), root, Arc::new(properties))?;
        Ok(Self {
            paging: Paging {
                zstd_level,
                rows_max,
            },
            open_weight: 0,
            open_segments: Vec::new(),
            open_group: GroupBuilder::new(&layout),
            filters,
            groups: Vec::new(),
            blooms: Vec::new(),
            services: Names::default(),
            key_counts: KeyCounts::default(),
            layout,
            parquet,
        })
    }

    pub fn bytes_written(&self) -> u64 {
        self.parquet.bytes_written() as u64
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

        let rows_max = if self.layout.signal == Signal::Spans {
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
        let encoded =
            self.open_group
                .encode(self.parquet.schema_descr(), self.paging, self.filters)?;
        let mut group_writer = self.parquet.next_row_group()?;
        for chunk in encoded {
            group_writer.append_column(&chunk.bytes, chunk.description)?;
        }
        let metadata = group_writer.close()?;

        self.parquet.flush().map_err(ParquetError::from)?;
        let chunks = metadata.columns().iter().map(|column| {
            let (start, length) = column.byte_range();
            let extent = Extent::of(
                start,
                &self.parquet.inner()[start as usize..][..length as usize],
            );
            let has_values = column.compression() != Compression::UNCOMPRESSED;
            has_values.then_some(Chunk {
                extent,
                has_dictionary: column.dictionary_page_offset().is_some(),
            })
        });
        self.groups.push(describe(
            &self.open_group,
            std::mem::take(&mut self.open_segments),
            chunks.collect(),
        ));
        self.open_group
            .count_keys(&self.layout, &mut self.key_counts);
        self.blooms
            .push(filter::of_group(&self.open_group, self.filters));
        self.open_group.clear();
        self.open_weight = 0;
        Ok(())
    }

    /// There must be at least one row.
    pub fn finish(mut self) -> Result<EncodedFile, FormatError> {
        if !self.open_segments.is_empty() {
            self.close_group()?;
        }
        let mut write = |bytes: &[u8]| {
            let extent = Extent::of(self.parquet.bytes_written() as u64, bytes);
            self.parquet
                .write_all(bytes)
                .map(|()| extent)
                .map_err(ParquetError::from)
        };
        for (group, bloom) in self.groups.iter_mut().zip(&self.blooms) {
            group.filter = bloom.as_deref().map(&mut write).transpose()?;
        }
        let key_counts =
            AttributeMap::ALL.map(|attribute_map| self.key_counts.most_frequent(attribute_map));
        let Self {
            layout,
            services,
            filters,
            groups,
            ..
        } = self;
        let contents = Contents {
            layout,
            key_counts,
            services,
            filters,
            groups,
        };
        let footer = write(&sealed::seal(&contents))?;

        let Contents {
            groups, services, ..
        } = &contents;
        let mut bytes = self.parquet.into_inner()?;
        bytes.shrink_to_fit();
        Ok(EncodedFile {
            bytes: bytes.into(),
            kind: Kind::Data,
            signal: contents.layout.signal,
            part: Part::WHOLE,
            rows: groups.iter().map(|group| u64::from(group.rows)).sum(),
            times: TimeRanges::covering(
                groups
                    .iter()
                    .flat_map(|group| group.times.ranges())
                    .copied(),
            ),
            services: ServiceRange::new(services.get(0), services.get(services.len() as u32 - 1)),
            footer,
        })
    }
}

fn describe(
    group: &GroupBuilder,
    mut segments: Vec<StoredSegment>,
    chunks: Vec<Option<Chunk>>,
) -> Group {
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
        chunks,
    }
}
