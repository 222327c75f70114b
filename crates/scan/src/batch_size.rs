//! What a batch takes once its values are copied, slices of it that take little, and such copies.
//!
//! Arrow's arrays share memory. 8,192 views of one megabyte, or as many codes of a dictionary, pass
//! for a small batch until something writes each of them out.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, OffsetSizeTrait, RecordBatch, RecordBatchOptions, UInt64Array,
        make_array,
    },
    compute::take,
    datatypes::DataType,
    error::ArrowError,
};

use crate::Result;

/// About what Arrow's IPC format adds to each column of a batch.
const COLUMN_BYTES: usize = 128;
const UNKNOWN_BYTES: usize = 1 << 20;

/// The rows in their order. A slice takes more than `bytes_max` only if it is a single row.
pub fn slices(batch: RecordBatch, bytes_max: usize) -> impl Iterator<Item = RecordBatch> {
    let mut pending = vec![batch];
    std::iter::from_fn(move || {
        loop {
            let batch = pending.pop()?;
            let (rows, half) = (batch.num_rows(), batch.num_rows() / 2);
            if half == 0 || bytes_of(&batch) <= bytes_max {
                return Some(batch);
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
    match array.data_type() {
        DataType::Utf8View => 16 * array.len() + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => 16 * array.len() + array.as_binary_view().total_buffer_bytes_used(),
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            item_bytes(lists.value_offsets(), lists.values())
        }
        DataType::LargeList(_) => {
            let lists = array.as_list::<i64>();
            item_bytes(lists.value_offsets(), lists.values())
        }
        DataType::Map(..) => item_bytes(array.as_map().value_offsets(), array.as_map().entries()),
        DataType::Struct(_) => array
            .as_struct()
            .columns()
            .iter()
            .map(|column| value_bytes(column))
            .sum(),
        // It travels with all its values, and is then spelled out for each row.
        DataType::Dictionary(..) if !array.as_any_dictionary().values().is_empty() => {
            let coded = array.as_any_dictionary();
            let mut codes = coded.normalized_keys();
            codes.sort_unstable();
            let spelled =
                |same: &[usize]| same.len() * value_bytes(&coded.values().slice(same[0], 1));
            value_bytes(coded.values()) + codes.chunk_by(PartialEq::eq).map(spelled).sum::<usize>()
        }
        _ => array
            .to_data()
            .get_slice_memory_size()
            .unwrap_or(UNKNOWN_BYTES),
    }
}

fn item_bytes<O: OffsetSizeTrait>(offsets: &[O], items: &dyn Array) -> usize {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    size_of_val(offsets) + value_bytes(&items.slice(start, end - start))
}

/// The same rows, in [`bytes_of`] bytes.
pub fn unshared(batch: &RecordBatch) -> Result<RecordBatch> {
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

#[cfg(test)]
mod tests {
    use arrow::array::{DictionaryArray, Int32Array, LargeStringArray};

    use super::*;

    #[test]
    fn a_dictionary_counts_as_its_spelled_out_values() {
        let values = Arc::new(LargeStringArray::from(vec!["x".repeat(100_000)]));
        let coded = DictionaryArray::new(Int32Array::from(vec![0; 1000]), values);
        let batch = RecordBatch::try_from_iter([("text", Arc::new(coded) as _)]).unwrap();
        assert!(bytes_of(&batch) > 100_000_000);
        assert!(slices(batch, 1 << 20).all(|slice| slice.num_rows() < 10));
    }
}
