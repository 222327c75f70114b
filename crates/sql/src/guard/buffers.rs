//! Keeps short the list of buffers behind texts that are inside lists, maps and structs.
//!
//! DataFusion often builds those by joining a slice for each row, and Arrow gives the result every
//! buffer of every slice. So each such step multiplies the list by the rows, and three on a
//! thousand rows take gigabytes.

use arrow::{
    array::{Array, ArrayData, ArrayRef, GenericByteViewArray, GenericByteViewBuilder, make_array},
    datatypes::DataType,
    datatypes::{BinaryViewType, ByteViewType, StringViewType},
};
use datafusion::common::Result;

const BUFFERS_MAX: usize = 16;

/// The same values.
pub(super) fn with_few_buffers(array: &ArrayRef) -> Result<ArrayRef> {
    let data = array.to_data();
    Ok(if has_many(&data) {
        make_array(gathered(data)?)
    } else {
        array.clone()
    })
}

fn has_many(data: &ArrayData) -> bool {
    data.buffers().len() > BUFFERS_MAX || data.child_data().iter().any(has_many)
}

fn gathered(data: ArrayData) -> Result<ArrayData> {
    Ok(match data.data_type() {
        _ if !has_many(&data) => data,
        DataType::Utf8View => copied::<StringViewType>(data),
        DataType::BinaryView => copied::<BinaryViewType>(data),
        _ => {
            let children = data
                .child_data()
                .iter()
                .cloned()
                .map(gathered)
                .collect::<Result<_>>()?;
            data.into_builder().child_data(children).build()?
        }
    })
}

/// A text that many rows share stays shared.
fn copied<T: ByteViewType>(data: ArrayData) -> ArrayData {
    let mut copy =
        GenericByteViewBuilder::<T>::with_capacity(data.len()).with_deduplicate_strings();
    copy.extend(GenericByteViewArray::<T>::from(data).iter());
    copy.finish().into_data()
}
