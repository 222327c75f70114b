//! How each column chunk is encoded, which is decided chunk by chunk from its values.

use std::{collections::hash_map::Entry, sync::Arc};

use ahash::{AHashMap, AHashSet};
use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    datatypes::{FieldRef, Schema},
};
use parquet::{
    arrow::{
        ArrowSchemaConverter,
        arrow_writer::{ArrowColumnChunk, ArrowRowGroupWriterFactory, compute_leaves},
    },
    basic::{Compression, Encoding, ZstdLevel},
    errors::Result,
    file::{
        properties::{EnabledStatistics, WriterProperties},
        writer::SerializedFileWriter,
    },
};

use super::Group;
use crate::{Fixed, Storage};

/// Pages without a wanted row are not decompressed. Smaller ones compress markedly worse.
const PAGE_ROWS_MAX: usize = 4096;
/// More than a row group ever holds, so that Parquet never gives up a dictionary half way.
pub(super) const PAGE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Style {
    /// No values at all. It is not compressed, since starting zstd would be most of the work.
    Empty,
    Dictionary,
    Plain,
}

/// Parquet's writer takes a column's encoding from its file's properties. So each field is written as if it were alone
/// in a file with the properties that suit it, and the chunk is then put into the real one.
pub(super) struct Encoder {
    zstd_level: i32,
    factories: AHashMap<(FieldRef, Style), ArrowRowGroupWriterFactory>,
}

impl Encoder {
    pub fn new(zstd_level: i32) -> Self {
        Self { zstd_level, factories: AHashMap::new() }
    }

    /// A chunk for each of the field's leaves, with whether it has any values.
    pub fn encode(
        &mut self,
        field: &FieldRef,
        fixed: Option<Fixed>,
        array: &ArrayRef,
    ) -> Result<Vec<(ArrowColumnChunk, bool)>> {
        let style = style(fixed, array.as_map_opt().map_or(array, |map| map.keys()));
        let factory = match self.factories.entry((field.clone(), style)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let schema = Arc::new(Schema::new([field.clone()]));
                let root = ArrowSchemaConverter::new().convert(&schema)?.root_schema_ptr();
                let alone =
                    SerializedFileWriter::new(Vec::new(), root, Arc::new(properties(fixed, style, self.zstd_level)?))?;
                new.insert(ArrowRowGroupWriterFactory::new(&alone, schema))
            }
        };
        let mut chunks = Vec::new();
        for (leaf, mut writer) in compute_leaves(field, array)?.iter().zip(factory.create_column_writers(0)?) {
            writer.write(leaf)?;
            chunks.push((writer.close()?, style != Style::Empty));
        }
        Ok(chunks)
    }
}

fn style(fixed: Option<Fixed>, values: &ArrayRef) -> Style {
    match fixed.map_or(Storage::Label, Fixed::storage) {
        _ if values.null_count() == values.len() => Style::Empty,
        Storage::Label if repeats(values.as_string()) => Style::Dictionary,
        Storage::Integer if fixed != Some(Fixed::Duration) => Style::Dictionary,
        _ => Style::Plain,
    }
}

/// Judges by the first values. Among 512 drawn from 10,000 distinct ones, about 13 repeat.
fn repeats(values: &StringArray) -> bool {
    const SAMPLE: usize = 512;
    const REPEATS_MIN: usize = 12;
    let mut seen = AHashSet::with_capacity(SAMPLE / 4);
    let repeated = values.iter().flatten().take(SAMPLE).filter(|value| !seen.insert(*value)).take(REPEATS_MIN).count();
    repeated == REPEATS_MIN || repeated >= seen.len()
}

fn properties(fixed: Option<Fixed>, style: Style, zstd_level: i32) -> Result<WriterProperties> {
    let zstd = Compression::ZSTD(ZstdLevel::try_new(zstd_level)?);
    let properties = WriterProperties::builder()
        .set_compression(if style == Style::Empty { Compression::UNCOMPRESSED } else { zstd })
        .set_dictionary_enabled(style == Style::Dictionary)
        .set_dictionary_page_size_limit(PAGE_BYTES_MAX)
        .set_data_page_size_limit(PAGE_BYTES_MAX)
        .set_data_page_row_count_limit(if style == Style::Plain { PAGE_ROWS_MAX } else { Group::ROWS_MAX })
        .set_write_batch_size(PAGE_ROWS_MAX)
        .set_statistics_enabled(EnabledStatistics::None);
    // Statistics and bloom filters are for other readers, and only where they can rule something out.
    let properties = match fixed {
        Some(Fixed::Time) => {
            properties.set_statistics_enabled(EnabledStatistics::Page).set_encoding(Encoding::DELTA_BINARY_PACKED)
        }
        Some(Fixed::Duration) => {
            properties.set_statistics_enabled(EnabledStatistics::Page).set_encoding(Encoding::BYTE_STREAM_SPLIT)
        }
        Some(Fixed::Service) => properties.set_statistics_enabled(EnabledStatistics::Page),
        Some(Fixed::ObservedTime) => properties.set_encoding(Encoding::DELTA_BINARY_PACKED),
        Some(Fixed::TraceId) => properties.set_bloom_filter_max_ndv(Group::ROWS_MAX as u64).set_bloom_filter_fpp(0.05),
        _ => properties,
    };
    Ok(properties.build())
}
