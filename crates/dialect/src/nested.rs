//! Finds and replaces the values of one type, at any depth of lists and structs.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, make_array, new_empty_array},
    datatypes::{DataType, Field, FieldRef},
};
use datafusion::common::Result;

use super::function::Function;

/// Whether a value of this type is or holds one that is wanted.
pub(super) fn holds(data_type: &DataType, is_wanted: fn(&DataType) -> bool) -> bool {
    use DataType::{FixedSizeList, LargeList, List, Struct};
    match data_type {
        List(item) | LargeList(item) | FixedSizeList(item, _) => holds(item.data_type(), is_wanted),
        Struct(fields) => fields.iter().any(|it| holds(it.data_type(), is_wanted)),
        other => is_wanted(other),
    }
}

/// The type that its kernel gives.
pub(super) fn type_of(function: Function, arguments: &[DataType]) -> Result<DataType> {
    let result = (function.kernel)(&[new_empty_array(&arguments[0])])?;
    Ok(result.data_type().clone())
}

/// The same lists and structs, with other values in place of those of some type.
pub(super) fn replaced(
    array: &ArrayRef,
    is_wanted: fn(&DataType) -> bool,
    by: impl Fn(&ArrayRef) -> Result<ArrayRef> + Copy,
) -> Result<ArrayRef> {
    use DataType::{FixedSizeList, LargeList, List, Struct};
    if is_wanted(array.data_type()) {
        return by(array);
    }
    let (data, mut parts) = (array.to_data(), Vec::new());
    for part in data.child_data() {
        parts.push(replaced(&make_array(part.clone()), is_wanted, by)?.to_data());
    }
    let field = |(at, old): (usize, &FieldRef)| {
        Arc::new(Field::clone(old).with_data_type(parts[at].data_type().clone()))
    };
    let data_type = match array.data_type() {
        List(item) => List(field((0, item))),
        LargeList(item) => LargeList(field((0, item))),
        FixedSizeList(item, count) => FixedSizeList(field((0, item)), *count),
        Struct(fields) => Struct(fields.iter().enumerate().map(field).collect()),
        _ => return Ok(array.clone()),
    };
    let data = data.into_builder().data_type(data_type).child_data(parts);
    Ok(make_array(data.build()?))
}
