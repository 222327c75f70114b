//! Cuts batches into pieces that are cheap to send, and whose size on the wire is their true one.
//!
//! Arrow's arrays share memory. A few rows of text can hold on to whole pages, which would all be
//! sent; and 8,192 views of one megabyte would pass for a small batch, until the node wrote it out.
//! So each piece is a copy that shares nothing, made only when it is asked for.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt64Array, make_array},
    compute::take,
    datatypes::DataType,
    error::ArrowError,
};
use stratum_scan::Result;

const PIECE_BYTES_MAX: usize = 1 << 20;
/// About what Arrow's IPC format adds to each column of a batch.
const COLUMN_BYTES: usize = 128;

/// The rows in their order. A piece is larger than a megabyte only if it is a single row.
pub(crate) fn pieces(batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut pending = vec![batch];
    std::iter::from_fn(move || {
        loop {
            let batch = pending.pop()?;
            let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
            if half == 0 || bytes_of(&batch) <= PIECE_BYTES_MAX {
                return Some(unshared(&batch));
            }
            pending.extend([batch.slice(half, rows - half), batch.slice(0, half)]);
        }
    })
}

/// What its values take if they share nothing.
pub fn bytes_of(batch: &RecordBatch) -> usize {
    batch
        .columns()
        .iter()
        .map(|column| COLUMN_BYTES + value_bytes(column))
        .sum()
}

fn value_bytes(array: &dyn Array) -> usize {
    let within = |offsets: &[i32], values: &dyn Array| {
        let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
        4 * offsets.len() + value_bytes(&values.slice(start, end - start))
    };
    match array.data_type() {
        DataType::Utf8View => 16 * array.len() + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => 16 * array.len() + array.as_binary_view().total_buffer_bytes_used(),
        DataType::List(_) => within(
            array.as_list().value_offsets(),
            array.as_list::<i32>().values(),
        ),
        DataType::Map(..) => within(array.as_map().value_offsets(), array.as_map().entries()),
        DataType::Struct(_) => array
            .as_struct()
            .columns()
            .iter()
            .map(|column| value_bytes(column))
            .sum(),
        _ => array
            .to_data()
            .get_slice_memory_size()
            .unwrap_or(PIECE_BYTES_MAX),
    }
}

/// The same rows, in [`bytes_of`] bytes.
pub(crate) fn unshared(batch: &RecordBatch) -> Result<RecordBatch> {
    let copy = |column: &ArrayRef| match column.data_type() {
        // A slice of a list keeps all the list's items.
        nested if nested.is_nested() => with_own_texts(take(
            column,
            &UInt64Array::from_iter_values(0..column.len() as u64),
            None,
        )?),
        _ => with_own_texts(column.clone()),
    };
    let columns = batch.columns().iter().map(copy).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(
        batch.schema(),
        columns,
        &options,
    )?)
}

fn with_own_texts(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    Ok(match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        nested if nested.is_nested() => {
            let data = array.to_data();
            let children = data
                .child_data()
                .iter()
                .map(|child| Ok(with_own_texts(make_array(child.clone()))?.to_data()));
            let children = children.collect::<Result<_, ArrowError>>()?;
            make_array(data.into_builder().child_data(children).build()?)
        }
        _ => array,
    })
}
