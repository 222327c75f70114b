//! Batches in the types and sizes that every Flight client takes.

use std::{iter, sync::Arc};

use arrow::{
    array::{Array, RecordBatch, RecordBatchOptions, UInt32Array},
    compute::{cast, take_record_batch},
    datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef},
    error::ArrowError,
};

/// Half of what gRPC clients accept unless told otherwise.
const PIECE_BYTES_MAX: usize = 2 << 20;

/// Every column may be null. The query is planned once to describe it and again to run it, perhaps
/// differently, and clients refuse a stream whose schema is not the one announced.
pub fn schema(schema: &Schema) -> SchemaRef {
    let column = |field: &FieldRef| Field::new(field.name(), data_type(field.data_type()), true);
    Arc::new(Schema::new(
        schema.fields().iter().map(column).collect::<Fields>(),
    ))
}

/// Without views, which older clients lack, and which would send whole pages for the sake of a few
/// rows.
fn data_type(own: &DataType) -> DataType {
    let inner = |field: &FieldRef| {
        Arc::new(
            field
                .as_ref()
                .clone()
                .with_data_type(data_type(field.data_type())),
        )
    };
    match own {
        DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView => DataType::Binary,
        DataType::Dictionary(_, values) => data_type(values),
        DataType::List(item) => DataType::List(inner(item)),
        DataType::LargeList(item) => DataType::LargeList(inner(item)),
        DataType::Map(entries, sorted) => DataType::Map(inner(entries), *sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(inner).collect()),
        other => other.clone(),
    }
}

/// The rows of `batch` in their order, as `schema`, in pieces that each fit into a message or are a
/// single row.
pub fn pieces(
    batch: RecordBatch,
    schema: SchemaRef,
) -> impl Iterator<Item = Result<RecordBatch, ArrowError>> {
    let mut pending = vec![convert(&batch, schema)];
    iter::from_fn(move || {
        loop {
            match pending.pop()? {
                Ok(large) if large.num_rows() > 1 && bytes(&large) > PIECE_BYTES_MAX => {
                    let (middle, end) = (large.num_rows() as u32 / 2, large.num_rows() as u32);
                    // Copied, since a slice of a map is counted as the whole map.
                    let copy =
                        |rows| take_record_batch(&large, &UInt32Array::from_iter_values(rows));
                    pending.extend([middle..end, 0..middle].map(copy));
                }
                piece => return Some(piece),
            }
        }
    })
}

fn convert(batch: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch, ArrowError> {
    let columns = iter::zip(batch.columns(), schema.fields())
        .map(|(column, field)| cast(column, field.data_type()));
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect::<Result<_, _>>()?, &options)
}

fn bytes(batch: &RecordBatch) -> usize {
    let sizes = batch
        .columns()
        .iter()
        .map(|column| column.to_data().get_slice_memory_size());
    sizes.map(Result::unwrap_or_default).sum()
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, StringViewArray};

    use super::*;

    #[test]
    fn large_rows_side_by_side_are_parted() {
        let texts: Vec<_> = (0..1000)
            .map(|row| row.to_string().repeat(if row < 20 { 400_000 } else { 1 }))
            .collect();
        let column = Arc::new(StringViewArray::from_iter_values(&texts));
        let batch = RecordBatch::try_from_iter([("body", column as _)]).unwrap();
        let pieces: Vec<_> = pieces(batch.clone(), schema(&batch.schema()))
            .map(Result::unwrap)
            .collect();
        assert!(pieces.iter().all(|piece| bytes(piece) <= PIECE_BYTES_MAX));
        assert!(
            pieces
                .iter()
                .flat_map(|piece| piece.column(0).as_string::<i32>())
                .flatten()
                .eq(&texts)
        );
    }
}
