//! Writes the pages of one column chunk, and what Parquet's footer says of them.
//!
//! Parquet's column writer would hash and copy every value again, and make two zstd contexts for
//! each chunk. Its page headers, page indexes and footer are used as they are.

use std::ops::Range;

use bytes::Bytes;
use parquet::{
    basic::{BoundaryOrder, Compression, Encoding, Type},
    column::{
        page::{CompressedPage, Page, PageWriteSpec, PageWriter},
        writer::ColumnCloseResult,
    },
    data_type::ByteArray,
    errors::Result,
    file::{
        metadata::{ColumnChunkMetaData, ColumnIndexBuilder, OffsetIndexBuilder},
        page_index::column_index::ColumnIndexMetaData,
        statistics::{Statistics, ValueStatistics},
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};

use super::{Group, encoding};
use crate::compression;

/// More than a row group ever holds.
pub(super) const PAGE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Copy)]
pub(super) struct Paging {
    pub zstd_level: i32,
    /// For a chunk without a dictionary.
    pub rows_max: usize,
}

/// Which rows have a value, in Parquet's terms. A flat column has a definition for each row, 1 or
/// 0, and no repetitions.
#[derive(Clone, Copy)]
pub(super) struct Levels<'a> {
    pub definitions: &'a [u8],
    pub repetitions: &'a [u8],
}

/// The least and greatest value of a page, for other readers.
pub(super) type Bounds<T> = (T, T);

pub(super) struct EncodedChunk {
    pub bytes: Bytes,
    pub description: ColumnCloseResult,
}

pub(super) struct ChunkWriter<'a> {
    column: ColumnDescPtr,
    levels: Levels<'a>,
    /// `None` for a chunk without values, which we never read.
    paging: Option<Paging>,
    sink: TrackedWrite<Vec<u8>>,
    plain_bytes: usize,
    data_start: usize,
    encodings: Vec<Encoding>,
    offsets: OffsetIndexBuilder,
    rows: usize,
}

impl<'a> ChunkWriter<'a> {
    pub fn new(column: ColumnDescPtr, levels: Levels<'a>, paging: Paging) -> Self {
        let has_values = levels
            .definitions
            .contains(&(column.max_def_level().max(1) as u8));
        Self {
            column,
            levels,
            paging: has_values.then_some(paging),
            sink: TrackedWrite::new(Vec::new()),
            plain_bytes: 0,
            data_start: 0,
            encodings: vec![Encoding::RLE],
            offsets: OffsetIndexBuilder::new(),
            rows: 0,
        }
    }

    /// A dictionary of `count` values in their plain encoding, and one page of codes.
    pub fn write_coded(&mut self, dictionary: &[u8], count: usize, codes: &[u32]) -> Result<()> {
        let (buf, num_values) = (self.compress(dictionary), count as u32);
        let page = Page::DictionaryPage {
            buf,
            num_values,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        self.write_page(page, dictionary.len())?;
        self.data_start = self.sink.bytes_written();
        self.encodings.push(Encoding::PLAIN);
        let width = encoding::width_of(count as u64 - 1).max(1);
        self.write_pages(Encoding::RLE_DICTIONARY, Group::ROWS_MAX, |values, page| {
            page.push(width as u8);
            encoding::hybrid(&codes[values], width, page);
        })
    }

    /// `encode` adds a range of the values to a page. NULLs are not values.
    pub fn write(
        &mut self,
        encoding: Encoding,
        encode: impl FnMut(Range<usize>, &mut Vec<u8>),
    ) -> Result<()> {
        match self.paging {
            Some(paging) => self.write_pages(encoding, paging.rows_max, encode),
            None => self.write_pages(Encoding::PLAIN, Group::ROWS_MAX, |_, _| {}),
        }
    }

    fn write_pages(
        &mut self,
        encoding: Encoding,
        rows_max: usize,
        mut encode: impl FnMut(Range<usize>, &mut Vec<u8>),
    ) -> Result<()> {
        self.encodings.push(encoding);
        let (definition_max, repetition_max) = (
            self.column.max_def_level() as u8,
            self.column.max_rep_level() as u8,
        );
        let (mut rest, mut values, mut plain) = (self.levels, 0..0, Vec::new());
        while !rest.definitions.is_empty() {
            let (rows, levels) = rest.take_rows(rows_max);
            let count = levels
                .definitions
                .iter()
                .map(|&level| u32::from(level == definition_max.max(1)))
                .sum::<u32>();
            values = values.end..values.end + count as usize;
            plain.clear();
            write_levels(levels.repetitions, repetition_max, &mut plain);
            write_levels(levels.definitions, definition_max, &mut plain);
            encode(values.clone(), &mut plain);
            let page = Page::DataPage {
                buf: self.compress(&plain),
                num_values: levels.definitions.len() as u32,
                encoding,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            };
            let written = self.write_page(page, plain.len())?;
            self.offsets
                .append_offset_and_size(written.offset as i64, written.compressed_size as i32);
            self.offsets.append_row_count(rows as i64);
            self.rows += rows;
        }
        Ok(())
    }

    fn compress(&self, plain: &[u8]) -> Bytes {
        self.paging
            .map_or_else(
                || plain.to_vec(),
                |paging| compression::compress_at(paging.zstd_level, plain),
            )
            .into()
    }

    fn write_page(&mut self, page: Page, plain_bytes: usize) -> Result<PageWriteSpec> {
        let written = SerializedPageWriter::new(&mut self.sink)
            .write_page(CompressedPage::new(page, plain_bytes))?;
        self.plain_bytes += written.uncompressed_size;
        Ok(written)
    }

    pub fn finish(self) -> Result<EncodedChunk> {
        let bytes = Bytes::from(self.sink.into_inner()?);
        let codec = self.paging.map_or(Compression::UNCOMPRESSED, |_| {
            Compression::ZSTD(Default::default())
        });
        let metadata = ColumnChunkMetaData::builder(self.column)
            .set_compression(codec)
            .set_encodings(self.encodings)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(self.plain_bytes as i64)
            .set_num_values(self.levels.definitions.len() as i64)
            .set_dictionary_page_offset((self.data_start > 0).then_some(0))
            .set_data_page_offset(self.data_start as i64);
        let description = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: self.rows as u64,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: None,
            offset_index: Some(self.offsets.build()),
        };
        Ok(EncodedChunk { bytes, description })
    }
}

impl EncodedChunk {
    /// Adds statistics and a page index to a flat column without NULLs. `bounds` gives those of a
    /// range of rows.
    pub fn with_bounds<T: Bound>(
        mut self,
        bounds: impl Fn(Range<usize>) -> Bounds<T>,
    ) -> Result<Self> {
        let ColumnCloseResult {
            rows_written,
            metadata,
            offset_index,
            column_index,
            ..
        } = &mut self.description;
        let starts = offset_index
            .iter()
            .flat_map(|index| index.page_locations())
            .map(|page| page.first_row_index);
        let edges: Vec<_> = starts
            .map(|row| row as usize)
            .chain([*rows_written as usize])
            .collect();
        let pages: Vec<_> = edges
            .windows(2)
            .map(|edges| bounds(edges[0]..edges[1]))
            .collect();
        *column_index = Some(page_index(metadata.column_type(), &pages)?);
        let all = pages
            .into_iter()
            .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
            .expect("a chunk has a page");
        *metadata = metadata
            .clone()
            .into_builder()
            .set_statistics(T::statistics(all))
            .build()?;
        Ok(self)
    }
}

fn page_index<T: Bound>(stored_as: Type, pages: &[Bounds<T>]) -> Result<ColumnIndexMetaData> {
    let mut index = ColumnIndexBuilder::new(stored_as);
    pages
        .iter()
        .for_each(|(min, max)| index.append(false, min.bytes(), max.bytes(), 0));
    if pages.is_sorted_by(|a, b| a.0 <= b.0 && a.1 <= b.1) {
        index.set_boundary_order(BoundaryOrder::ASCENDING);
    }
    index.build()
}

/// A value of a column that has statistics.
pub(super) trait Bound: Copy + Ord {
    fn bytes(self) -> Vec<u8>;
    fn statistics(bounds: Bounds<Self>) -> Statistics;
}

impl Bound for i64 {
    fn bytes(self) -> Vec<u8> {
        self.to_le_bytes().into()
    }

    fn statistics((min, max): Bounds<Self>) -> Statistics {
        ValueStatistics::new(Some(min), Some(max), None, Some(0), false)
            .with_backwards_compatible_min_max(true)
            .into()
    }
}

impl Bound for &[u8] {
    fn bytes(self) -> Vec<u8> {
        self.into()
    }

    fn statistics((min, max): Bounds<Self>) -> Statistics {
        Statistics::byte_array(
            Some(ByteArray::from(min)),
            Some(ByteArray::from(max)),
            None,
            Some(0),
            false,
        )
    }
}

impl Levels<'_> {
    /// Splits off the levels of the first rows, and says how many rows that is.
    fn take_rows(&mut self, rows_max: usize) -> (usize, Self) {
        let (rows, count) = if self.repetitions.is_empty() {
            (
                self.definitions.len().min(rows_max),
                self.definitions.len().min(rows_max),
            )
        } else {
            let mut starts = (0..)
                .zip(self.repetitions)
                .filter(|(_, repetition)| **repetition == 0);
            (
                starts.by_ref().take(rows_max).count(),
                starts.next().map_or(self.repetitions.len(), |(at, _)| at),
            )
        };
        let definitions = self.definitions.split_off(..count).unwrap_or_default();
        (
            rows,
            Self {
                definitions,
                repetitions: self.repetitions.split_off(..count).unwrap_or_default(),
            },
        )
    }
}

fn write_levels(levels: &[u8], level_max: u8, page: &mut Vec<u8>) {
    if level_max > 0 {
        let start = page.len() + 4;
        page.resize(start, 0);
        encoding::hybrid(levels, encoding::width_of(level_max.into()), page);
        let length = (page.len() - start) as u32;
        page[start - 4..start].copy_from_slice(&length.to_le_bytes());
    }
}
