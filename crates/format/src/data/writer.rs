//! Writes rows that are already in order as one Parquet file, and its directory.

use std::sync::Arc;

use ahash::AHashSet;
use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    compute::{max, min},
    datatypes::{Int64Type, SchemaRef, TimestampNanosecondType},
};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowSchemaConverter,
        arrow_writer::{ArrowRowGroupWriterFactory, compute_leaves},
    },
    basic::{Compression, Encoding, ZstdLevel},
    errors::ParquetError,
    file::{
        metadata::{ColumnChunkMetaData, SortingColumn},
        properties::{EnabledStatistics, WriterProperties},
        writer::SerializedFileWriter,
    },
    schema::types::ColumnPath,
};
use stratum_model::{Entry, Extent, ObjectName, ServiceRange, Signal, TimeRanges};

use super::{
    directory::{Chunk, Contents, Group},
    gather::{GroupBuilder, Source},
    layout::{KeyCounts, Layout},
};
use crate::{Bag, Fixed, FormatError, Storage, rows::Place, sealed};

/// Ends a row group of large records early, which bounds what a reader must decode at once.
const GROUP_WEIGHT_MAX: usize = 16 << 20;
/// Pages without a wanted row are not decompressed. Smaller ones compress markedly worse.
const PAGE_ROWS_MAX: usize = 4096;

/// A data file that is ready to upload.
#[derive(Clone, Debug)]
pub struct EncodedFile {
    pub bytes: Bytes,
    signal: Signal,
    rows: u64,
    times: TimeRanges,
    services: ServiceRange,
    directory: Extent,
}

impl EncodedFile {
    pub fn entry(&self, object: ObjectName) -> Entry {
        Entry {
            object,
            signal: self.signal,
            bytes: self.bytes.len() as u64,
            rows: self.rows,
            times: self.times.clone(),
            services: self.services.clone(),
            merges: 0,
            directory: self.directory,
        }
    }
}

pub(super) struct FileWriter {
    layout: Layout,
    schema: SchemaRef,
    parquet: SerializedFileWriter<Vec<u8>>,
    /// Whether a dictionary pays is decided chunk by chunk, and Parquet's writer takes that from its properties.
    with_dictionary: ArrowRowGroupWriterFactory,
    without_dictionary: ArrowRowGroupWriterFactory,
    open_group: GroupBuilder,
    groups: Vec<Group>,
    key_counts: KeyCounts,
}

impl FileWriter {
    pub fn new(layout: Layout, zstd_level: i32) -> Result<Self, FormatError> {
        let schema = Arc::new(layout.schema());
        let root = ArrowSchemaConverter::new().convert(&schema)?.root_schema_ptr();
        let writer = |dictionary| {
            SerializedFileWriter::new(Vec::new(), root.clone(), Arc::new(properties(&layout, dictionary, zstd_level)?))
        };
        let parquet = writer(true)?;
        Ok(Self {
            with_dictionary: ArrowRowGroupWriterFactory::new(&parquet, schema.clone()),
            without_dictionary: ArrowRowGroupWriterFactory::new(&writer(false)?, schema.clone()),
            open_group: GroupBuilder::new(&layout),
            groups: Vec::new(),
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
        let mut weight = self.open_group.weight;
        let fits = |place: &&Place| {
            let had_room = weight < GROUP_WEIGHT_MAX;
            weight += sources[place.source as usize].weight(place.row);
            had_room
        };
        let count = places.iter().take(Group::ROWS_MAX - self.open_group.rows).take_while(fits).count();
        self.open_group.append(sources, &places[..count]);
        if self.open_group.rows == Group::ROWS_MAX || self.open_group.weight >= GROUP_WEIGHT_MAX {
            self.close_group()?;
        }
        Ok(&places[count..])
    }

    fn close_group(&mut self) -> Result<(), FormatError> {
        let arrays = std::mem::replace(&mut self.open_group, GroupBuilder::new(&self.layout)).finish();
        self.count_keys(&arrays);

        let index = self.groups.len();
        let with = self.with_dictionary.create_column_writers(index)?;
        let mut column_writers = with.into_iter().zip(self.without_dictionary.create_column_writers(index)?);
        let mut group_writer = self.parquet.next_row_group()?;
        let mut has_values = Vec::new();
        for (position, (field, array)) in self.schema.fields().iter().zip(&arrays).enumerate() {
            let values = match array.as_map_opt() {
                Some(map) => vec![map.keys(), map.values()],
                None => vec![array],
            };
            for (leaf, values) in compute_leaves(field, array)?.iter().zip(values) {
                let (with, without) = column_writers.next().expect("there is a writer for each leaf");
                let mut writer =
                    if suits_dictionary(self.layout.fixed().get(position), values) { with } else { without };
                writer.write(leaf)?;
                writer.close()?.append_to_row_group(&mut group_writer)?;
                has_values.push(values.null_count() < values.len());
            }
        }
        let metadata = group_writer.close()?;

        // Row groups are followed by their bloom filters, whose places only the writer's own copy has.
        self.parquet.flush().map_err(ParquetError::from)?;
        let written = self.parquet.inner();
        let extent = |start: u64, length: u64| Extent::of(start, &written[start as usize..][..length as usize]);
        let chunk = |column: &ColumnChunkMetaData| {
            let (start, length) = column.byte_range();
            Chunk { extent: extent(start, length), has_dictionary: column.dictionary_page_offset().is_some() }
        };
        let chunks: Vec<_> =
            metadata.columns().iter().zip(has_values).map(|(column, has)| has.then(|| chunk(column))).collect();
        let trace_leaf = self.layout.fixed_leaf(Fixed::TraceId);
        let traces = self.parquet.flushed_row_groups()[index].column(trace_leaf);
        let trace_filter = chunks[trace_leaf].map(|_| {
            let place = traces.bloom_filter_offset().zip(traces.bloom_filter_length());
            let (start, length) = place.expect("trace ids have a bloom filter");
            extent(start as u64, length as u64)
        });
        self.groups.push(describe(&self.layout, &arrays, trace_filter, chunks));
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
        let key_counts = Bag::ALL.map(|bag| self.key_counts.most_frequent(bag));
        let contents = Contents { layout: self.layout, key_counts, groups: self.groups };
        let sealed = sealed::seal(&contents);
        let directory = Extent::of(self.parquet.bytes_written() as u64, &sealed);
        self.parquet.write_all(&sealed).map_err(ParquetError::from)?;

        let groups = &contents.groups;
        let (first, last) = groups.first().zip(groups.last()).expect("a file has rows");
        let mut bytes = self.parquet.into_inner()?;
        bytes.shrink_to_fit();
        Ok(EncodedFile {
            bytes: bytes.into(),
            signal: contents.layout.signal,
            rows: groups.iter().map(|group| u64::from(group.rows)).sum(),
            times: TimeRanges::covering(groups.iter().flat_map(|group| group.times.ranges()).copied()),
            services: ServiceRange::new(first.services.start(), last.services.end()),
            directory,
        })
    }
}

fn describe(layout: &Layout, arrays: &[ArrayRef], trace_filter: Option<Extent>, chunks: Vec<Option<Chunk>>) -> Group {
    let array = |column| &arrays[layout.fixed_leaf(column)];
    let times = array(Fixed::Time).as_primitive::<TimestampNanosecondType>().values();
    let services = array(Fixed::Service).as_string::<i32>();
    let mut outcomes = Vec::new();
    for outcome in array(Fixed::outcome(layout.signal)).as_string::<i32>() {
        if !outcomes.contains(&outcome) {
            outcomes.push(outcome);
        }
    }
    let durations = (layout.signal == Signal::Spans).then(|| array(Fixed::Duration).as_primitive::<Int64Type>());
    Group {
        rows: times.len() as u32,
        times: TimeRanges::of_times(times.iter().copied()),
        services: services.value(0).into()..=services.value(services.len() - 1).into(),
        outcomes: outcomes.into_iter().map(|outcome| outcome.map(Box::from)).collect(),
        durations: durations.and_then(|durations| Some(min(durations)?..=max(durations)?)),
        trace_filter,
        chunks,
    }
}

fn suits_dictionary(fixed: Option<&Fixed>, values: &ArrayRef) -> bool {
    match fixed.map_or(Storage::Label, |column| column.storage()) {
        Storage::Label => repeats(values.as_string()),
        Storage::Integer => fixed != Some(&Fixed::Duration),
        Storage::Time | Storage::Prose | Storage::Id(_) => false,
    }
}

/// Judges by the first values. Among 512 drawn from 10,000 distinct ones, about 13 repeat.
fn repeats(values: &StringArray) -> bool {
    const SAMPLE: usize = 512;
    const REPEATS_MIN: usize = 12;
    let mut seen = AHashSet::new();
    let repeated = values.iter().flatten().take(SAMPLE).filter(|value| !seen.insert(*value)).take(REPEATS_MIN).count();
    repeated == REPEATS_MIN || repeated >= seen.len()
}

fn properties(layout: &Layout, dictionary: bool, zstd_level: i32) -> Result<WriterProperties, ParquetError> {
    let path = |column: Fixed| ColumnPath::new(vec![column.name().to_owned()]);
    let ascending =
        |column| SortingColumn { column_idx: layout.fixed_leaf(column) as i32, descending: false, nulls_first: false };
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(zstd_level)?))
        .set_sorting_columns(Some(vec![ascending(Fixed::Service), ascending(Fixed::Time)]))
        .set_dictionary_enabled(dictionary)
        .set_dictionary_page_size_limit(2 * GROUP_WEIGHT_MAX)
        .set_data_page_size_limit(GROUP_WEIGHT_MAX)
        .set_data_page_row_count_limit(Group::ROWS_MAX)
        .set_write_batch_size(PAGE_ROWS_MAX)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_bloom_filter_max_ndv(path(Fixed::TraceId), Group::ROWS_MAX as u64)
        .set_column_bloom_filter_fpp(path(Fixed::TraceId), 0.01);
    if !dictionary {
        properties = properties.set_data_page_row_count_limit(PAGE_ROWS_MAX);
    }
    // Only where the order of rows, or rare extremes, can make bounds rule something out.
    for column in [Fixed::Time, Fixed::Service, Fixed::Duration] {
        properties = properties.set_column_statistics_enabled(path(column), EnabledStatistics::Page);
    }
    for column in [Fixed::Time, Fixed::ObservedTime, Fixed::Duration].into_iter().filter(|_| !dictionary) {
        let encoding =
            if column == Fixed::Duration { Encoding::BYTE_STREAM_SPLIT } else { Encoding::DELTA_BINARY_PACKED };
        properties = properties.set_column_encoding(path(column), encoding);
    }
    Ok(properties.build())
}
