//! How many bytes each value of an array takes.

use arrow::{
    array::{Array, AsArray, OffsetSizeTrait},
    buffer::OffsetBuffer,
    datatypes::DataType,
};

/// A view of text is this long, wherever the text is.
pub(super) const VIEW_BYTES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Views {
    /// As for a function, which writes the text anew.
    WithText,
    /// As for a join, which copies the view and shares the text.
    Alone,
}

pub(super) fn is_fixed_width(data_type: &DataType) -> bool {
    data_type.is_primitive() || matches!(data_type, DataType::Boolean | DataType::Null)
}

/// A text counts as its length, and an item of a list as at least a view.
pub(super) fn sizes(array: &dyn Array, views: Views) -> Vec<usize> {
    let viewed = |all: &[u128]| match views {
        Views::WithText => all.iter().map(|&view| view as u32 as usize).collect(),
        Views::Alone => vec![VIEW_BYTES; all.len()],
    };
    match array.data_type() {
        DataType::Utf8 => array.as_string::<i32>().offsets().lengths().collect(),
        DataType::LargeUtf8 => array.as_string::<i64>().offsets().lengths().collect(),
        DataType::Binary => array.as_binary::<i32>().offsets().lengths().collect(),
        DataType::LargeBinary => array.as_binary::<i64>().offsets().lengths().collect(),
        DataType::Utf8View => viewed(array.as_string_view().views()),
        DataType::BinaryView => viewed(array.as_binary_view().views()),
        DataType::List(_) => lists(
            array.as_list::<i32>().offsets(),
            array.as_list::<i32>().values(),
            views,
        ),
        DataType::LargeList(_) => lists(
            array.as_list::<i64>().offsets(),
            array.as_list::<i64>().values(),
            views,
        ),
        DataType::Map(..) => lists(array.as_map().offsets(), array.as_map().entries(), views),
        DataType::Struct(_) => row_sizes(array.as_struct().columns(), array.len(), views),
        DataType::Dictionary(..) if !array.as_any_dictionary().values().is_empty() => {
            let dictionary = array.as_any_dictionary();
            let values = sizes(dictionary.values(), views);
            dictionary
                .normalized_keys()
                .into_iter()
                .map(|key| values[key])
                .collect()
        }
        other => {
            let average = || array.get_buffer_memory_size() / array.len().max(1);
            vec![other.primitive_width().unwrap_or_else(average); array.len()]
        }
    }
}

pub(super) fn row_sizes(columns: &[impl Array], rows: usize, views: Views) -> Vec<usize> {
    let mut totals = vec![0; rows];
    for column in columns {
        totals
            .iter_mut()
            .zip(sizes(column, views))
            .for_each(|(total, size)| *total += size);
    }
    totals
}

fn lists<O: OffsetSizeTrait>(
    offsets: &OffsetBuffer<O>,
    items: &dyn Array,
    views: Views,
) -> Vec<usize> {
    let (start, end) = (offsets[0].as_usize(), offsets[offsets.len() - 1].as_usize());
    let mut items = sizes(&items.slice(start, end - start), views).into_iter();
    offsets
        .lengths()
        .map(|length| {
            items
                .by_ref()
                .take(length)
                .map(|size| size.max(VIEW_BYTES))
                .sum()
        })
        .collect()
}

/// Cuts rows into runs of at most `bytes_max`, or of one row: the first row, how many, and their
/// bytes.
pub(super) fn runs(sizes: &[usize], bytes_max: usize) -> Vec<(usize, usize, usize)> {
    let mut runs = vec![(0, 0, 0_usize)];
    for (row, &size) in sizes.iter().enumerate() {
        match runs.last_mut() {
            Some((_, rows, bytes)) if *rows == 0 || bytes.saturating_add(size) <= bytes_max => {
                (*rows, *bytes) = (*rows + 1, *bytes + size);
            }
            _ => runs.push((row, 1, size)),
        }
    }
    runs
}
