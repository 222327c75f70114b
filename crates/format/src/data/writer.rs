//! Writes rows that are already in order as one Parquet file, and its directory.

use std::sync::Arc;

use ahash::AHashSet;
use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::{max, min},
    datatypes::{Int64Type, SchemaRef, TimestampNanosecondType},
};

use parquet::{
    arrow::ArrowSchemaConverter,
    errors::ParquetError,
    file::{
        metadata::{ColumnChunkMetaData, SortingColumn},
        properties::WriterProperties,
        writer::SerializedFileWriter,
    },
};
use stratum_model::{Extent, Kind, Part, ServiceRange, Signal, TimeRanges};

use super::{
    directory::{Chunk, Contents, Filters, Group, StoredStretch, slice_length},
    encoding::Encoder,
    gather::GroupBuilder,
    layout::{KeyCounts, Layout},
};
use crate::{
    Bag, Bloom, EncodedFile, Fixed, FormatError, Key, Outcome, Outcomes,
    names::Names,
    rows::{Place, Source},
    sealed,
};

/// Ends a row group of large records early, which bounds what a reader must decode at once.
const GROUP_WEIGHT_MAX: usize = 16 << 20;
/// From here on a row group ends with its service, so that a small service's queries read little of its neighbours.
const GROUP_ROWS_MIN: usize = 4096;
/// Spans are mostly fetched a few at a time with all their columns.
const SPAN_GROUP_ROWS_MAX: usize = 8192;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The file lives for seconds, so the time to write it matters more than its size.
    Flush,
    Merge,
}

pub(super) struct FileWriter {
    layout: Layout,
    schema: SchemaRef,
    parquet: SerializedFileWriter<Vec<u8>>,
    encoder: Encoder,
    open_group: GroupBuilder,
    /// What the open group's bloom filter is to hold.
    open_keys: AHashSet<Key>,
    filters: Filters,
    groups: Vec<Group>,
    /// By group. They are written together at the end, to be read together.
    blooms: Vec<Option<Vec<u8>>>,
    services: Names,
    key_counts: KeyCounts,
}

impl FileWriter {
    pub fn new(layout: Layout, purpose: Purpose) -> Result<Self, FormatError> {
        let (zstd_level, filters) = if purpose == Purpose::Flush { (1, Filters::Ids) } else { (3, Filters::Words) };
        let schema = Arc::new(layout.schema());
        let root = ArrowSchemaConverter::new().convert(&schema)?.root_schema_ptr();
        let by_service = SortingColumn {
            column_idx: layout.fixed_leaf(Fixed::Service) as i32,
            descending: false,
            nulls_first: false,
        };
        let properties = WriterProperties::builder().set_sorting_columns(Some(vec![by_service])).build();
        let parquet = SerializedFileWriter::new(Vec::new(), root, Arc::new(properties))?;
        Ok(Self {
            encoder: Encoder::new(zstd_level),
            open_group: GroupBuilder::new(&layout),
            open_keys: AHashSet::new(),
            filters,
            groups: Vec::new(),
            blooms: Vec::new(),
            services: Names::default(),
            key_counts: KeyCounts::default(),
            layout,
            schema,
            parquet,
        })
    }

    pub fn bytes_written(&self) -> u64 {
        self.parquet.bytes_written() as u64
    }

    /// Takes rows up to the end of the open row group, and returns the rest.
    pub fn append<'p>(&mut self, sources: &[&Source], places: &'p [Place]) -> Result<&'p [Place], FormatError> {
        let rows_max = if self.layout.signal == Signal::Spans { SPAN_GROUP_ROWS_MAX } else { Group::ROWS_MAX };
        let (mut rows, mut weight) = (self.open_group.rows, self.open_group.weight);
        let mut service = self.open_group.last_service();
        let fits = |place: &&Place| {
            let source = sources[place.source as usize];
            let last_service =
                std::mem::replace(&mut service, source.table().text_at(Fixed::Service, place.row as usize));
            let fits =
                rows < rows_max && weight < GROUP_WEIGHT_MAX && (rows < GROUP_ROWS_MIN || service == last_service);
            (rows, weight) = (rows + 1, weight + source.weight(place.row));
            fits
        };
        let (taken, rest) = places.split_at(places.iter().take_while(fits).count());
        self.open_group.append(sources, taken);
        for place in taken.iter().filter(|_| self.filters == Filters::Ids) {
            let table = sources[place.source as usize].table();
            table.for_each_exact_key(place.row as usize, |key| _ = self.open_keys.insert(key));
        }
        if !rest.is_empty() {
            self.close_group()?;
        }
        Ok(rest)
    }

    fn close_group(&mut self) -> Result<(), FormatError> {
        let arrays = std::mem::replace(&mut self.open_group, GroupBuilder::new(&self.layout)).finish();
        self.count_keys(&arrays);

        let mut group_writer = self.parquet.next_row_group()?;
        let mut has_values = Vec::new();
        for (position, (field, array)) in self.schema.fields().iter().zip(&arrays).enumerate() {
            for (chunk, has) in self.encoder.encode(field, self.layout.fixed().get(position).copied(), array)? {
                chunk.append_to_row_group(&mut group_writer)?;
                has_values.push(has);
            }
        }
        let metadata = group_writer.close()?;

        self.parquet.flush().map_err(ParquetError::from)?;
        let written = self.parquet.inner();
        let extent = |start: u64, length: u64| Extent::of(start, &written[start as usize..][..length as usize]);
        let chunk = |column: &ColumnChunkMetaData| {
            let (start, length) = column.byte_range();
            Chunk { extent: extent(start, length), has_dictionary: column.dictionary_page_offset().is_some() }
        };
        let chunks: Vec<_> =
            metadata.columns().iter().zip(has_values).map(|(column, has)| has.then(|| chunk(column))).collect();
        self.groups.push(describe(&self.layout, &arrays, &mut self.services, chunks));

        if self.filters == Filters::Words && self.layout.signal == Signal::Logs {
            for body in arrays[self.layout.fixed_leaf(Fixed::Body)].as_string::<i32>().iter().flatten() {
                Key::for_each_word(body, |key| _ = self.open_keys.insert(key));
            }
        }
        self.blooms.push((!self.open_keys.is_empty()).then(|| Bloom::encode(self.open_keys.drain())));
        Ok(())
    }

    fn count_keys(&mut self, arrays: &[ArrayRef]) {
        let mut arrays = arrays[self.layout.fixed().len()..].iter();
        for bag in Bag::ALL {
            for (key, values) in self.layout.promoted(bag).iter().zip(&mut arrays) {
                self.key_counts.add(bag, key, (values.len() - values.null_count()) as u64);
            }
            let others = arrays.next().expect("each bag ends with its map").as_map();
            others.keys().as_string::<i32>().iter().flatten().for_each(|key| self.key_counts.add(bag, key, 1));
        }
    }

    /// There must be at least one row.
    pub fn finish(mut self) -> Result<EncodedFile, FormatError> {
        if self.open_group.rows > 0 {
            self.close_group()?;
        }
        let mut write = |bytes: &[u8]| {
            let extent = Extent::of(self.parquet.bytes_written() as u64, bytes);
            self.parquet.write_all(bytes).map(|()| extent).map_err(ParquetError::from)
        };
        for (group, bloom) in self.groups.iter_mut().zip(&self.blooms) {
            group.filter = bloom.as_deref().map(&mut write).transpose()?;
        }
        let key_counts = Bag::ALL.map(|bag| self.key_counts.most_frequent(bag));
        let Self { layout, services, filters, groups, .. } = self;
        let contents = Contents { layout, key_counts, services, filters, groups };
        let directory = write(&sealed::seal(&contents))?;

        let Contents { groups, services, .. } = &contents;
        let mut bytes = self.parquet.into_inner()?;
        bytes.shrink_to_fit();
        Ok(EncodedFile {
            bytes: bytes.into(),
            kind: Kind::Data,
            signal: contents.layout.signal,
            part: Part::WHOLE,
            rows: groups.iter().map(|group| u64::from(group.rows)).sum(),
            times: TimeRanges::covering(groups.iter().flat_map(|group| group.times.ranges()).copied()),
            services: ServiceRange::new(services.get(0), services.get(services.len() as u32 - 1)),
            directory,
        })
    }
}

fn describe(layout: &Layout, arrays: &[ArrayRef], services: &mut Names, chunks: Vec<Option<Chunk>>) -> Group {
    let array = |column| &arrays[layout.fixed_leaf(column)];
    let row_times = array(Fixed::Time).as_primitive::<TimestampNanosecondType>().values();
    let times = TimeRanges::of_times(row_times.iter().copied());
    let hull = times.hull();
    let slice = |row: usize| (row_times[row].abs_diff(hull.min) / slice_length(hull)) as u8;

    let names = array(Fixed::Service).as_string::<i32>().iter().flatten();
    let outcomes = array(Fixed::outcome(layout.signal)).as_string::<i32>().iter().map(Outcome::of);
    let rows: Vec<_> = names.map(|name| services.push(name)).zip(outcomes).collect();
    let mut stretches = Vec::new();
    let mut end = 0;
    for rows in rows.chunk_by(|a, b| a.0 == b.0 && a.1.is_error() == b.1.is_error()) {
        let outcomes = rows.iter().fold(Outcomes::default(), |outcomes, row| outcomes.with(row.1));
        let times = [slice(end), slice(end + rows.len() - 1)];
        end += rows.len();
        stretches.push(StoredStretch { service: rows[0].0, end: end as u32, outcomes, times });
    }
    let durations = (layout.signal == Signal::Spans).then(|| array(Fixed::Duration).as_primitive::<Int64Type>());
    let durations = durations.and_then(|durations| Some(min(durations)?..=max(durations)?));
    Group { rows: end as u32, times, durations, stretches, filter: None, chunks }
}
