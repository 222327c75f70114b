//! Decodes the column chunks of one field, given nothing but their bytes.
//!
//! Parquet's reader wants a footer. Each field is instead presented to it as a file of that one
//! field, whose schema is known in advance.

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

use super::{
    chunk_writer::PAGE_BYTES_MAX,
    layout::{map_type, stored_type, string_map_type},
    page,
};
use crate::{Storage, compression, error::Damage};

/// How to decode one kind of field.
pub(super) struct Decoder {
    pub output: DataType,
    levels: FieldLevels,
    metadata: ParquetMetaData,
}

fn dictionary_type() -> DataType {
    DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8))
}

impl Decoder {
    /// Text comes out as a dictionary array if it is stored with one, so that work can be done once
    /// for each value.
    pub fn for_column(storage: Storage, nullable: bool, has_dictionary: bool) -> &'static Self {
        static DECODERS: LazyLock<[[Decoder; 2]; 6]> = LazyLock::new(|| {
            let both = |storage, output: Option<DataType>| {
                let output = output.unwrap_or(stored_type(storage));
                [false, true]
                    .map(|nullable| Decoder::new(stored_type(storage), output.clone(), nullable))
            };
            [
                both(Storage::Time, None),
                both(Storage::Integer, None),
                both(Storage::Label, Some(dictionary_type())),
                both(Storage::Prose, Some(DataType::Utf8View)),
                both(Storage::Id(8), None),
                both(Storage::Id(16), None),
            ]
        });
        let position = match storage {
            Storage::Time => 0,
            Storage::Integer => 1,
            Storage::Label if has_dictionary => 2,
            Storage::Label | Storage::Prose => 3,
            Storage::Id(8) => 4,
            Storage::Id(_) => 5,
        };
        &DECODERS[position][usize::from(nullable)]
    }

    /// Its keys come out as a dictionary array.
    pub fn for_map() -> &'static Self {
        static DECODER: LazyLock<Decoder> =
            LazyLock::new(|| Decoder::new(string_map_type(), map_type(dictionary_type()), false));
        &DECODER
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
        }
    }

    /// Pages that hold no selected row are not decompressed. At least one row must be selected.
    pub fn decode(
        &self,
        chunks: &[Bytes],
        rows: usize,
        selection: Option<&RowSelection>,
    ) -> Result<ArrayRef, Damage> {
        let wanted = selection.map_or(rows, RowSelection::row_count);
        let field = OneField {
            decoder: self,
            chunks,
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

struct OneField<'a> {
    decoder: &'a Decoder,
    chunks: &'a [Bytes],
    rows: usize,
}

impl RowGroups for OneField<'_> {
    fn num_rows(&self) -> usize {
        self.rows
    }

    fn column_chunks(&self, leaf: usize) -> ParquetResult<Box<dyn PageIterator>> {
        let bytes = self.chunks[leaf].clone();
        let chunk = ColumnChunkMetaData::builder(
            self.decoder
                .metadata
                .file_metadata()
                .schema_descr()
                .column(leaf),
        )
        .set_total_compressed_size(bytes.len() as i64)
        .build()?;
        let pages = SerializedPageReader::new(Arc::new(bytes), &chunk, self.rows, None)?;
        let pages = Decompressing {
            pages,
            column: chunk.column_descr_ptr(),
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
}

impl PageReader for Decompressing {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        let damaged = |damage| ParquetError::General(format!("{damage:?}"));
        let Some(mut page) = self.pages.get_next_page()? else {
            return Ok(None);
        };
        let (Page::DataPage { buf, .. }
        | Page::DataPageV2 { buf, .. }
        | Page::DictionaryPage { buf, .. }) = &mut page;
        *buf = compression::decompress(buf, PAGE_BYTES_MAX as u64)
            .map_err(damaged)?
            .into();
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
