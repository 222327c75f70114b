//! Writes the pages of one column chunk, and what Parquet's footer says of them.
//!
//! Parquet's column writer would hash and copy every value again, and make two zstd contexts for
//! each chunk. Its page headers, page indexes and footer are used as they are.

use std::ops::Range;

use bytes::Bytes;
use parquet::{
    basic::{BoundaryOrder, Compression, Encoding, Type},
    bloom_filter::Sbbf,
    column::page::{CompressedPage, Page, PageWriter},
    data_type::ByteArray,
    errors::{ParquetError, Result},
    file::{
        metadata::{
            ColumnChunkMetaData, ColumnChunkMetaDataBuilder, ColumnIndexBuilder,
            OffsetIndexBuilder, ParquetMetaData,
        },
        page_index::{column_index::ColumnIndexMetaData, offset_index::OffsetIndexMetaData},
        statistics::{Statistics, ValueStatistics},
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};
use xxhash_rust::xxh3::Xxh3;

use super::{Group, encoding};
use crate::{
    Fixed,
    compression::{self, Effort},
};

/// Readers accept no larger page, and so none is written.
///
/// A row group's weight keeps its pages to about 40 MiB. Files exist from before that counted a
/// pair's overhead, and their lists of keys reach 105 MB.
pub(super) const PAGE_BYTES_MAX: usize = 128 << 20;

#[derive(Clone, Copy)]
pub(super) struct Paging {
    /// For a chunk without a dictionary.
    pub rows_max: usize,
    /// For bodies, events and links, which are most of a file.
    pub prose_rows_max: usize,
    pub prose_effort: Effort,
}

/// The least and greatest value of a page, for other readers.
pub(super) type Bounds<T> = (T, T);

/// A column chunk that has no place in a file yet.
pub(super) struct EncodedChunk {
    pub bytes: Vec<u8>,
    /// Whether our footer lists it. It does not if the chunk tells nothing, as when all is NULL.
    pub is_read: bool,
    pub column_index: ColumnIndexMetaData,
    pub bloom_filter: Option<Sbbf>,
    column: ColumnDescPtr,
    compression: Compression,
    encoding: Encoding,
    plain_bytes: usize,
    /// Each data page's bytes and rows. A dictionary lies before the first.
    pages: Vec<(Range<usize>, Range<usize>)>,
    statistics: Option<Statistics>,
}

pub(super) struct ChunkWriter<'a> {
    chunk: EncodedChunk,
    /// For each row, 1 if it has a value and 0 if it is NULL.
    presence: &'a [u8],
    paging: Paging,
    effort: Effort,
}

impl<'a> ChunkWriter<'a> {
    pub fn new(column: ColumnDescPtr, presence: &'a [u8], paging: Paging) -> Self {
        Self {
            chunk: EncodedChunk::empty(column, Compression::ZSTD(Default::default())),
            presence,
            paging,
            effort: Effort::Usual,
        }
    }

    pub fn of_prose(&mut self) -> &mut Self {
        (self.paging.rows_max, self.effort) =
            (self.paging.prose_rows_max, self.paging.prose_effort);
        self
    }

    /// A dictionary of `count` values in their plain encoding, and one page of codes.
    pub fn write_coded(&mut self, dictionary: &[u8], count: usize, codes: &[u32]) -> Result<()> {
        let page = Page::DictionaryPage {
            buf: compression::compress_with(self.effort, dictionary).into(),
            num_values: count as u32,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        self.chunk.push_page(page, dictionary.len())?;
        let width = encoding::width_of(count as u64 - 1).max(1);
        self.paging.rows_max = Group::ROWS_MAX;
        self.write(Encoding::RLE_DICTIONARY, |values, page| {
            page.push(width as u8);
            encoding::hybrid(&codes[values], width, page);
        })
    }

    pub fn write_deltas(&mut self, integers: &[i64]) -> Result<()> {
        self.effort = Effort::Least;
        self.write(Encoding::DELTA_BINARY_PACKED, |values, page| {
            encoding::deltas(&integers[values], page)
        })
    }

    /// `encode` adds a range of the values to a page. NULLs are not values.
    pub fn write(
        &mut self,
        encoding: Encoding,
        mut encode: impl FnMut(Range<usize>, &mut Vec<u8>),
    ) -> Result<()> {
        self.chunk.encoding = encoding;
        let (mut values, mut plain) = (0..0, Vec::new());
        for presence in self.presence.chunks(self.paging.rows_max) {
            let count: u32 = presence.iter().copied().map(u32::from).sum();
            values = values.end..values.end + count as usize;
            plain.clear();
            // A NULL's definition level is one less than a value's.
            match self.chunk.column.max_def_level() as u8 {
                0 => {}
                1 => with_length(&mut plain, |out| encoding::hybrid(presence, 1, out)),
                _ => {
                    let levels: Vec<_> = presence.iter().map(|present| present + 1).collect();
                    with_length(&mut plain, |out| encoding::hybrid(&levels, 2, out));
                }
            }
            encode(values.clone(), &mut plain);
            let stored = compression::compress_with(self.effort, &plain);
            self.chunk.push_rows(stored, plain.len(), presence.len())?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> EncodedChunk {
        self.chunk.bytes.shrink_to_fit();
        self.chunk
    }
}

impl EncodedChunk {
    fn empty(column: ColumnDescPtr, compression: Compression) -> Self {
        Self {
            bytes: Vec::new(),
            is_read: true,
            column_index: ColumnIndexMetaData::NONE,
            bloom_filter: None,
            column,
            compression,
            encoding: Encoding::PLAIN,
            plain_bytes: 0,
            pages: Vec::new(),
            statistics: None,
        }
    }

    /// One page, of one run of definition levels.
    pub fn of_nulls(column: ColumnDescPtr, rows: usize) -> Result<Self> {
        let mut page = Vec::new();
        with_length(&mut page, |out| {
            encoding::varint((rows as u64) << 1, out);
            out.push((column.max_def_level() as u8).saturating_sub(1));
        });
        let (mut chunk, plain_bytes) = (Self::empty(column, Compression::UNCOMPRESSED), page.len());
        chunk.is_read = false;
        chunk.push_rows(page, plain_bytes, rows).map(|()| chunk)
    }

    fn push_rows(&mut self, stored: Vec<u8>, plain_bytes: usize, rows: usize) -> Result<()> {
        let page = Page::DataPage {
            buf: stored.into(),
            num_values: rows as u32,
            encoding: self.encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let (start, first_row) = (self.bytes.len(), self.rows());
        self.push_page(page, plain_bytes)?;
        self.pages
            .push((start..self.bytes.len(), first_row..first_row + rows));
        Ok(())
    }

    fn push_page(&mut self, page: Page, plain_bytes: usize) -> Result<()> {
        if plain_bytes > PAGE_BYTES_MAX {
            let column = self.column.path();
            return Err(ParquetError::General(format!(
                "a page of {column} would have {plain_bytes} bytes, which no reader accepts"
            )));
        }
        let mut out = TrackedWrite::new(&mut self.bytes);
        let page = CompressedPage::new(page, plain_bytes);
        let written = SerializedPageWriter::new(&mut out).write_page(page)?;
        self.plain_bytes += written.uncompressed_size;
        out.into_inner().map(drop)
    }

    /// The inverse of [`Self::describe`], for a leaf of a row group of a `whole` file. Nothing is
    /// verified.
    pub fn read(
        parquet: &ParquetMetaData,
        whole: &Bytes,
        group: usize,
        leaf: usize,
        is_read: bool,
    ) -> Option<Self> {
        let column = parquet.row_groups().get(group)?.columns().get(leaf)?;
        let (start, length) = column.byte_range();
        let locations = parquet
            .offset_index()?
            .get(group)?
            .get(leaf)?
            .page_locations();
        let ends = locations.iter().skip(1).map(|next| next.first_row_index);
        let pages = locations.iter().zip(ends.chain([column.num_values()]));
        let pages = pages.map(|(page, end)| {
            let first = page.offset.wrapping_sub(start as i64) as usize;
            let bytes = first..first.wrapping_add(page.compressed_page_size as usize);
            (bytes, page.first_row_index as usize..end as usize)
        });
        let is_ours = |it: &Encoding| !matches!(it, Encoding::PLAIN | Encoding::RLE);
        let encoding = column.encodings().find(is_ours).unwrap_or(Encoding::PLAIN);
        Some(Self {
            bytes: whole.get(start as usize..)?.get(..length as usize)?.into(),
            is_read,
            column_index: parquet.column_index()?.get(group)?.get(leaf)?.clone(),
            bloom_filter: Sbbf::read_from_column_chunk(column, whole).ok()?,
            column: column.column_descr_ptr(),
            compression: column.compression(),
            encoding,
            plain_bytes: column.uncompressed_size() as usize,
            pages: pages.collect(),
            statistics: column.statistics().cloned(),
        })
    }

    /// For a file that has the same leaf in another place.
    pub fn moved_to(self, column: ColumnDescPtr) -> Self {
        Self { column, ..self }
    }

    /// Adds all that a file has of it, but for its place.
    pub fn hash(&self, hasher: &mut Xxh3) {
        let bounds = self.statistics.as_ref();
        let bounds = bounds.map(|it| (it.min_bytes_opt(), it.max_bytes_opt(), it.null_count_opt()));
        let described = (self.compression, self.encoding, self.plain_bytes);
        let described = (described, &self.pages, &self.column_index, bounds);
        let mut rest = format!("{described:?}").into_bytes();
        if let Some(filter) = &self.bloom_filter {
            (filter.write_bitset(&mut rest)).expect("writing to memory cannot fail");
        }
        hasher.update(&self.bytes);
        hasher.update(&rest);
    }

    /// Whether it has a few bytes a row at most, and queries filter or group by it.
    pub fn is_narrow(&self) -> bool {
        let only_in_whole_rows = [Fixed::ObservedTime, Fixed::Arrival, Fixed::Place];
        self.encoding != Encoding::PLAIN
            && !(only_in_whole_rows.iter()).any(|it| self.column.name().starts_with(it.name()))
    }

    pub fn rows(&self) -> usize {
        self.pages.last().map_or(0, |(_, rows)| rows.end)
    }

    pub fn has_dictionary(&self) -> bool {
        self.encoding == Encoding::RLE_DICTIONARY
    }

    /// Adds statistics and a page index to a column without NULLs. `bounds` gives those of a range
    /// of rows.
    pub fn add_bounds<T: Bound>(
        &mut self,
        bounds: impl Fn(Range<usize>) -> Bounds<T>,
    ) -> Result<()> {
        let pages: Vec<_> = self
            .pages
            .iter()
            .map(|(_, rows)| bounds(rows.clone()))
            .collect();
        self.column_index = page_index(self.column.physical_type(), &pages)?;
        let all = pages
            .into_iter()
            .reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        self.statistics = all.map(T::statistics);
        Ok(())
    }

    /// What Parquet's footer is to say of it, if it lies at `offset`.
    pub fn describe(&self, offset: u64) -> (ColumnChunkMetaDataBuilder, OffsetIndexMetaData) {
        let mut index = OffsetIndexBuilder::new();
        for (bytes, rows) in &self.pages {
            index.append_offset_and_size(offset as i64 + bytes.start as i64, bytes.len() as i32);
            index.append_row_count(rows.len() as i64);
        }
        let mut encodings = vec![Encoding::RLE, self.encoding];
        encodings.extend(self.has_dictionary().then_some(Encoding::PLAIN));
        let mut column = ColumnChunkMetaData::builder(self.column.clone())
            .set_compression(self.compression)
            .set_encodings(encodings)
            .set_total_compressed_size(self.bytes.len() as i64)
            .set_total_uncompressed_size(self.plain_bytes as i64)
            .set_num_values(self.rows() as i64)
            .set_dictionary_page_offset(self.has_dictionary().then_some(offset as i64))
            .set_data_page_offset(offset as i64 + self.pages[0].0.start as i64);
        if let Some(statistics) = &self.statistics {
            column = column.set_statistics(statistics.clone());
        }
        (column, index.build())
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

/// Puts the length of what `write` appends before it.
fn with_length(page: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    let start = page.len() + 4;
    page.resize(start, 0);
    write(page);
    let length = (page.len() - start) as u32;
    page[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::AsArray;
    use parquet::schema::{parser::parse_message_type, types::SchemaDescriptor};

    use super::*;
    use crate::data::chunk::{Content, Decoder};

    /// A chunk of one value in a dictionary, as lists of keys are stored.
    fn write(page_bytes: usize) -> Result<EncodedChunk> {
        let schema = parse_message_type("message m { required binary field; }")?;
        let column = SchemaDescriptor::new(Arc::new(schema)).column(0);
        let paging = Paging {
            rows_max: 1,
            prose_rows_max: 1,
            prose_effort: Effort::Usual,
        };
        let mut dictionary = vec![0; page_bytes];
        dictionary[..4].copy_from_slice(&(page_bytes as u32 - 4).to_le_bytes());
        let mut chunk = ChunkWriter::new(column, &[1], paging);
        chunk.write_coded(&dictionary, 1, &[0])?;
        Ok(chunk.finish())
    }

    #[test]
    fn a_page_is_written_only_if_it_can_be_read_and_the_largest_in_older_files_can() {
        for bytes in [105_000_000, PAGE_BYTES_MAX] {
            let chunk = write(bytes).unwrap().bytes.into();
            let read = Decoder::of(Content::Bytes, false, true)
                .decode(&chunk, 1, None)
                .unwrap();
            let values = read.as_any_dictionary().values().as_binary::<i32>();
            assert_eq!(values.value(0).len(), bytes - 4);
        }
        assert!(write(PAGE_BYTES_MAX + 1).is_err());
    }
}
