//! What the wrappers of DataFusion's functions share.

use arrow::{
    array::{Array, make_array},
    compute::cast,
};
use datafusion::{
    common::{Result, ScalarValue, scalar::copy_array_data},
    logical_expr::{ColumnarValue, ScalarFunctionArgs},
};

use super::buffers::with_few_buffers;

pub(super) fn has_columns(call: &ScalarFunctionArgs) -> bool {
    call.args
        .iter()
        .any(|argument| matches!(argument, ColumnarValue::Array(_)))
}

/// Takes a value for each row, or only one if `call` is of constants.
pub(super) fn as_result(values: &dyn Array, call: &ScalarFunctionArgs) -> Result<ColumnarValue> {
    let values = cast(values, call.return_type())?;
    Ok(if has_columns(call) {
        values.into()
    } else {
        ScalarValue::try_from_array(&values, 0)?.into()
    })
}

pub(super) fn slice(
    call: &ScalarFunctionArgs,
    start: usize,
    rows: usize,
) -> Result<ScalarFunctionArgs> {
    let mut part = ScalarFunctionArgs {
        number_rows: rows,
        ..call.clone()
    };
    for argument in &mut part.args {
        let ColumnarValue::Array(array) = argument else {
            continue;
        };
        if rows < array.len() {
            // A copy, because some functions size their result by all the bytes behind a slice.
            *array = make_array(copy_array_data(&array.slice(start, rows).to_data()));
        }
        if call.return_type().is_nested() {
            *array = with_few_buffers(array)?;
        }
    }
    Ok(part)
}

/// Has a wrapper print, hash and compare as its `inner`, so that equal plans of two queries stay
/// equal.
macro_rules! pass_for_inner {
    ($wrapper:ty) => {
        impl std::fmt::Debug for $wrapper {
            fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                self.inner.fmt(formatter)
            }
        }

        impl PartialEq for $wrapper {
            fn eq(&self, other: &Self) -> bool {
                self.inner == other.inner
            }
        }

        impl Eq for $wrapper {}

        impl std::hash::Hash for $wrapper {
            fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
                self.inner.hash(hasher);
            }
        }
    };
}

/// The methods that scalar and aggregate functions both have, by which a wrapper is called as its
/// `inner` is.
macro_rules! declared_as_inner {
    () => {
        fn name(&self) -> &str {
            self.inner.name()
        }

        fn signature(&self) -> &Signature {
            self.inner.signature()
        }

        fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
            self.inner.coerce_types(types)
        }

        fn return_type(&self, types: &[DataType]) -> Result<DataType> {
            self.inner.return_type(types)
        }
    };
}

pub(super) use {declared_as_inner, pass_for_inner};
