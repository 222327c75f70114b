//! Lays encoded column chunks out as a Parquet file, and ends it with Parquet's footer.
//!
//! That footer gives the place of each chunk, so they may lie in any order. Row groups are written
//! a *stripe* at a time: first the narrow columns of them all, column by column, and then each
//! group's bodies and ids.
//!
//! ```text
//! time 1 2 3 | host 1 2 3 | level 1 2 3 | ... | body, ids 1 | body, ids 2 | body, ids 3
//! ```
//!
//! So a scan of one narrow column gets a stripe of it in one request, with nothing in between. The
//! price is paid by a reader of whole rows, who needs a second request and fetches the narrow
//! columns of the whole stripe. journal/stripes.md has the numbers.

use std::io::Write;

use parquet::{
    errors::{ParquetError, Result},
    file::{
        metadata::{
            FileMetaData, KeyValue, ParquetMetaDataBuilder, ParquetMetaDataReader,
            ParquetMetaDataWriter, RowGroupMetaData, SortingColumn,
        },
        page_index::{column_index::ColumnIndexMetaData, offset_index::OffsetIndexMetaData},
        writer::TrackedWrite,
    },
};
use stratum_model::Extent;

use super::{chunk_list::Chunk, chunk_writer::EncodedChunk, layout::Leaf, schema::Schema};
use crate::{Fixed, error::Damage};

/// Parquet's footer says under this key where ours is, for a reader that has no catalog.
const FOOTER_KEY: &str = "stratum.footer";

pub(super) struct Container<'a> {
    schema: &'a Schema,
    out: TrackedWrite<&'a mut Vec<u8>>,
    groups: Vec<RowGroupMetaData>,
    column_indexes: Vec<Vec<ColumnIndexMetaData>>,
    offset_indexes: Vec<Vec<OffsetIndexMetaData>>,
}

impl<'a> Container<'a> {
    pub fn new(schema: &'a Schema, out: &'a mut Vec<u8>) -> Result<Self> {
        let mut out = TrackedWrite::new(out);
        out.write_all(b"PAR1")?;
        Ok(Self {
            schema,
            out,
            groups: Vec::new(),
            column_indexes: Vec::new(),
            offset_indexes: Vec::new(),
        })
    }

    /// Writes row groups, given a chunk for each leaf. Returns those of each that Stratum reads.
    pub fn write_stripe(&mut self, groups: Vec<Vec<EncodedChunk>>) -> Result<Vec<Vec<Chunk>>> {
        let leaves = self.schema.parquet.num_columns();
        let mut order: Vec<_> = (0..groups.len() * leaves)
            .map(|at| (at / leaves, at % leaves))
            .collect();
        // Spark gives a row group to the task that has its middle, reckoned from its first leaf.
        // That is `time`, which comes first here too, so the middle is always within the file.
        order.sort_by_key(|&(group, leaf)| {
            if groups[group][leaf].is_narrow() {
                leaf
            } else {
                leaves
            }
        });
        let mut extents = vec![vec![Extent::default(); leaves]; groups.len()];
        for (group, leaf) in order {
            extents[group][leaf] = self.write(&groups[group][leaf].bytes)?;
        }
        let groups = groups.into_iter().zip(extents);
        groups
            .map(|(chunks, extents)| self.describe_group(chunks, extents))
            .collect()
    }

    fn describe_group(
        &mut self,
        chunks: Vec<EncodedChunk>,
        extents: Vec<Extent>,
    ) -> Result<Vec<Chunk>> {
        stratum_memory::job::checkpoint();
        let (mut columns, mut column_indexes, mut offset_indexes) = (vec![], vec![], vec![]);
        let (mut read, mut plain_bytes) = (Vec::new(), 0);
        let (rows, start) = (chunks[0].rows(), extents[0].offset);
        for ((leaf, chunk), extent) in (0..Leaf::MAX).zip(chunks).zip(extents) {
            read.extend(chunk.is_read.then(|| Chunk {
                leaf,
                extent,
                has_dictionary: chunk.has_dictionary(),
            }));
            let (mut column, offset_index) = chunk.describe(extent.offset);
            if let Some(filter) = &chunk.bloom_filter {
                let start = self.out.bytes_written();
                filter.write(&mut self.out)?;
                column = column
                    .set_bloom_filter_offset(Some(start as i64))
                    .set_bloom_filter_length(Some((self.out.bytes_written() - start) as i32));
            }
            let column = column.build()?;
            plain_bytes += column.uncompressed_size();
            columns.push(column);
            column_indexes.push(chunk.column_index);
            offset_indexes.push(offset_index);
        }
        let service = self.schema.layout.fixed(Fixed::Service);
        let by_service = service.map(|leaf| SortingColumn {
            column_idx: leaf.into(),
            descending: false,
            nulls_first: false,
        });
        let group = RowGroupMetaData::builder(self.schema.parquet.clone())
            .set_column_metadata(columns)
            .set_num_rows(rows as i64)
            .set_total_byte_size(plain_bytes)
            .set_file_offset(start as i64)
            .set_sorting_columns(Some(Vec::from_iter(by_service)));
        self.groups.push(group.build()?);
        self.column_indexes.push(column_indexes);
        self.offset_indexes.push(offset_indexes);
        Ok(read)
    }

    /// Other readers see only the bytes that Parquet's footer names.
    pub fn write(&mut self, bytes: &[u8]) -> Result<Extent> {
        let extent = Extent::of(self.out.bytes_written() as u64, bytes);
        self.out.write_all(bytes)?;
        Ok(extent)
    }

    /// `footer` is ours.
    pub fn finish(self, footer: Extent) -> Result<()> {
        let place = hex::encode(stratum_wire::encode(&footer));
        let file = FileMetaData::new(
            1,
            self.groups.iter().map(RowGroupMetaData::num_rows).sum(),
            Some(concat!("stratum version ", env!("CARGO_PKG_VERSION"), " (build 0)").into()),
            Some(vec![KeyValue::new(FOOTER_KEY.into(), place)]),
            self.schema.parquet.clone(),
            None,
        );
        let metadata = ParquetMetaDataBuilder::new(file)
            .set_row_groups(self.groups)
            .set_column_index(Some(self.column_indexes))
            .set_offset_index(Some(self.offset_indexes))
            .build();
        // Dropping the writer flushes it, which in memory cannot fail.
        ParquetMetaDataWriter::new_with_tracked(self.out, &metadata).finish()
    }
}

/// Where our footer is in a whole data file. Parquet's has no checksum and no query needs it, so it may be
/// damaged in a file whose rows are all sound. Then only its last pair of a key and a value is read.
pub(super) fn find_footer(whole: &bytes::Bytes) -> Result<Extent, Damage> {
    let after_key = || {
        let key = whole
            .windows(FOOTER_KEY.len())
            .rposition(|it| it == FOOTER_KEY.as_bytes())?;
        let [_field, length, rest @ ..] = &whole[key + FOOTER_KEY.len()..] else {
            return None;
        };
        let place = hex::decode(rest.get(..usize::from(*length))?).ok()?;
        stratum_wire::decode(&place).ok()
    };
    find_footer_by_parquets(whole).or_else(|damage| after_key().ok_or(damage))
}

fn find_footer_by_parquets(whole: &bytes::Bytes) -> Result<Extent, Damage> {
    let metadata = ParquetMetaDataReader::new().parse_and_finish(whole)?;
    let mut pairs = metadata
        .file_metadata()
        .key_value_metadata()
        .into_iter()
        .flatten();
    let place = pairs.find_map(|pair| pair.value.as_ref().filter(|_| pair.key == FOOTER_KEY));
    let place = place.ok_or(ParquetError::General("Stratum did not write it".into()))?;
    Ok(stratum_wire::decode(&hex::decode(place)?)?)
}
