//! Decodes a column chunk, given nothing but its bytes.
//!
//! Parquet's reader wants a footer. Each chunk is instead presented to it as a file of one flat
//! column, whose schema is known in advance.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, LazyLock},
};

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field, Fields, Schema},
};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowSchemaConverter, FieldLevels, ProjectionMask,
        arrow_reader::{ParquetRecordBatchReader, RowGroups, RowSelection},
        parquet_to_arrow_field_levels,
    },
    column::page::{Page, PageIterator, PageMetadata, PageReader},
    errors::{ParquetError, Result as ParquetResult},
    file::{
        metadata::{ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData},
        serialized_reader::SerializedPageReader,
    },
    schema::types::ColumnDescPtr,
};

use super::{chunk_writer::PAGE_BYTES_MAX, page};
use crate::{Storage, compression, error::Damage};

/// What a leaf holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    Column(Storage),
    /// The texts of a shredded key.
    Shredded,
    /// A Variant's metadata or residual.
    Bytes,
}

/// How to decode one kind of leaf.
pub(super) struct Decoder {
    pub output: DataType,
    levels: FieldLevels,
    metadata: ParquetMetaData,
    is_shredded: bool,
}

impl Decoder {
    /// Texts and bytes come out as a dictionary array if they are stored with one, so that work can
    /// be done once for each value. Times come out as integers.
    pub fn of(content: Content, is_nullable: bool, has_dictionary: bool) -> &'static Self {
        use DataType::{Binary, FixedSizeBinary, Int32, Int64, Utf8, Utf8View};
        static DECODERS: LazyLock<[[Decoder; 2]; 9]> = LazyLock::new(|| {
            let coded = |values| DataType::Dictionary(Box::new(Int32), Box::new(values));
            let kinds = [
                (Int64, Int64, false),
                (Utf8, coded(Utf8), false),
                (Utf8, Utf8View, false),
                (FixedSizeBinary(8), FixedSizeBinary(8), false),
                (FixedSizeBinary(16), FixedSizeBinary(16), false),
                (Utf8, coded(Utf8), true),
                (Utf8, Utf8View, true),
                (Binary, coded(Binary), false),
                (Binary, Binary, false),
            ];
            kinds.map(|(stored, output, is_shredded)| {
                [false, true].map(|is_nullable| Decoder {
                    is_shredded,
                    ..Decoder::new(stored.clone(), output.clone(), is_nullable)
                })
            })
        });
        let kind = match (content, has_dictionary) {
            (Content::Column(Storage::Time | Storage::Integer), _) => 0,
            (Content::Column(Storage::Label), true) => 1,
            (Content::Column(Storage::Label | Storage::Prose), _) => 2,
            (Content::Column(Storage::Id(8)), _) => 3,
            (Content::Column(Storage::Id(_)), _) => 4,
            (Content::Shredded, true) => 5,
            (Content::Shredded, false) => 6,
            (Content::Bytes, true) => 7,
            (Content::Bytes, false) => 8,
        };
        &DECODERS[kind][usize::from(is_nullable)]
    }

    fn new(stored: DataType, output: DataType, nullable: bool) -> Self {
        let schema = Schema::new(vec![Field::new("field", stored, nullable)]);
        let descriptor = ArrowSchemaConverter::new()
            .convert(&schema)
            .expect("our types have a Parquet form");
        let hint = Fields::from(vec![Field::new("field", output.clone(), nullable)]);
        let levels = parquet_to_arrow_field_levels(&descriptor, ProjectionMask::all(), Some(&hint));
        let file = FileMetaData::new(1, 0, None, None, Arc::new(descriptor), None);
        Self {
            output,
            levels: levels.expect("our types can be read"),
            metadata: ParquetMetaData::new(file, Vec::new()),
            is_shredded: false,
        }
    }

    pub fn compressed_pages(
        &self,
        chunk: &Bytes,
        rows: usize,
    ) -> ParquetResult<SerializedPageReader<Bytes>> {
        let metadata = ColumnChunkMetaData::builder(self.column())
            .set_total_compressed_size(chunk.len() as i64)
            .build()?;
        SerializedPageReader::new(Arc::new(chunk.clone()), &metadata, rows, None)
    }

    fn column(&self) -> ColumnDescPtr {
        self.metadata.file_metadata().schema_descr().column(0)
    }

    /// Pages that hold no selected row are not decompressed. At least one row must be selected.
    pub fn decode(
        &self,
        chunk: &Bytes,
        rows: usize,
        selection: Option<&RowSelection>,
    ) -> Result<ArrayRef, Damage> {
        let wanted = selection.map_or(rows, RowSelection::row_count);
        let field = OneField {
            decoder: self,
            chunk,
            rows,
        };
        // Parquet's decoders panic on some malformed pages.
        let decode = AssertUnwindSafe(|| -> Result<_, Damage> {
            let mut reader = ParquetRecordBatchReader::try_new_with_row_groups(
                &self.levels,
                &field,
                wanted,
                selection.cloned(),
            )?;
            Ok(reader.next().transpose()?)
        });
        let batch = catch_unwind(decode).map_err(|_| Damage::new("a page is malformed"))??;
        let batch = batch
            .filter(|batch| batch.num_rows() == wanted)
            .ok_or(Damage::new("a chunk is short of rows"))?;
        Ok(batch.column(0).clone())
    }
}

/// The size of a chunk's pages once they are decompressed, as their frames state it.
pub(super) fn plain_bytes(chunk: &Bytes, rows: usize) -> Result<usize, Damage> {
    let pages = Decoder::of(Content::Bytes, false, false).compressed_pages(chunk, rows)?;
    pages
        .map(|page| compression::plain_length(page?.buffer(), PAGE_BYTES_MAX as u64))
        .sum()
}

struct OneField<'a> {
    decoder: &'a Decoder,
    chunk: &'a Bytes,
    rows: usize,
}

impl RowGroups for OneField<'_> {
    fn num_rows(&self) -> usize {
        self.rows
    }

    fn column_chunks(&self, _: usize) -> ParquetResult<Box<dyn PageIterator>> {
        let pages = Decompressing {
            pages: self.decoder.compressed_pages(self.chunk, self.rows)?,
            column: self.decoder.column(),
            is_shredded: self.decoder.is_shredded,
        };
        Ok(Box::new(OneChunk(Some(Box::new(pages)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::empty())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.decoder.metadata
    }
}

struct OneChunk(Option<Box<dyn PageReader>>);

impl Iterator for OneChunk {
    type Item = ParquetResult<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for OneChunk {}

/// Parquet's reader is told that the pages are not compressed, or it would make zstd contexts for
/// every chunk.
struct Decompressing {
    pages: SerializedPageReader<Bytes>,
    column: ColumnDescPtr,
    is_shredded: bool,
}

impl PageReader for Decompressing {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        let damaged = |damage| ParquetError::General(format!("{damage:?}"));
        let Some(mut page) = self.pages.get_next_page()? else {
            return Ok(None);
        };
        let has_deep_levels = self.is_shredded && page.is_data_page();
        let (Page::DataPage { buf, .. }
        | Page::DataPageV2 { buf, .. }
        | Page::DictionaryPage { buf, .. }) = &mut page;
        let mut plain = compression::decompress(buf, PAGE_BYTES_MAX as u64).map_err(damaged)?;
        let start = match has_deep_levels {
            true => page::flatten_levels(&mut plain),
            false => Some(0),
        };
        let start = start.ok_or_else(|| damaged(Damage::new("a page's levels are cut short")))?;
        *buf = Bytes::from(plain).slice(start..);
        page::check(&page, &self.column).map_err(damaged)?;
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        self.pages.skip_next_page()
    }
}

impl Iterator for Decompressing {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
