//! Scalar functions that DataFusion has under PostgreSQL's names, with other results.

use std::sync::Arc;

use arrow::{
    array::{Array, AsArray, ListArray, StringViewArray, UInt32Array},
    buffer::OffsetBuffer,
    compute::{filter, kernels::cmp::distinct, take},
    datatypes::DataType,
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, tree_node::Transformed},
    functions_nested::replace::array_replace_all_udf,
    logical_expr::{Expr, ExprSchemable, lit, when},
};

use super::{function::Function, times::converted};
use crate::pushdown::text_of;

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(call) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let has_items = |list: &Expr| matches!(list.get_type(schema), Ok(DataType::List(item)) if !item.data_type().is_nested());
    match (call.func.name(), &mut call.args[..]) {
        // A negative length would be taken for a huge one.
        ("lpad" | "rpad", [_, length, ..]) if length.get_type(schema)? == DataType::Int64 => {
            *length = when(length.clone().lt(lit(0_i64)), lit(0_i64)).otherwise(length.clone())?;
        }
        ("encode", [_, format]) if text_of(format) == Some("base64") => {
            *format = lit("base64pad").cast_to(&format.get_type(schema)?, schema)?;
        }
        ("array_remove", [list, item]) if has_items(list) => {
            expr = REMOVE_ALL.call([list.clone(), item.clone()]);
        }
        ("array_replace", _) => call.func = array_replace_all_udf(),
        // They stop reading at what they look for, and so accept a text that is cut short.
        (name, [text, ..]) if crate::json::NAMES.contains(&name) => {
            let is_part = matches!(text, Expr::ScalarFunction(it) if it.name() == "json_get_json");
            let is_test = name == "json_contains";
            if is_part && !is_test {
                return Ok(Transformed::no(expr));
            }
            let valid = IF_JSON.call([text.clone(), lit(ScalarValue::Null)]);
            if is_test {
                expr = when(valid.is_not_null(), expr).end()?;
            } else {
                *text = valid;
            }
        }
        _ => return Ok(Transformed::no(expr)),
    }
    Ok(Transformed::yes(expr))
}

/// Its first argument if that is JSON. The second is NULL, which makes the result nullable.
pub(super) const IF_JSON: Function = Function {
    name: "if_json",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let texts = converted(&arguments[0], &DataType::Utf8View)?;
        let texts: &StringViewArray = texts.as_string_view();
        let is_other =
            |text: &str| serde_json::from_str::<&serde_json::value::RawValue>(text).is_err();
        let others = texts.iter().map(|it| it.map(is_other)).collect();
        Ok(arrow::compute::nullif(texts, &others)?)
    },
};

/// A list without any item that equals the second argument, or is NULL if that is.
pub(super) const REMOVE_ALL: Function = Function {
    name: "array_remove_each",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        let (field, offsets, items, nulls) = arguments[0].as_list::<i32>().clone().into_parts();
        let rows = offsets.lengths().zip(0..);
        let rows: UInt32Array = rows
            .flat_map(|(count, row)| std::iter::repeat_n(row, count))
            .collect();
        let items = items.slice(offsets[0] as usize, rows.len());
        let unwanted = converted(&take(&arguments[1], &rows, None)?, items.data_type())?;
        let is_kept = distinct(&items, &unwanted)?;
        let lengths = offsets.windows(2).map(|ends| {
            let (start, count) = (ends[0] - offsets[0], ends[1] - ends[0]);
            is_kept.slice(start as usize, count as usize).true_count()
        });
        let (offsets, kept) = (
            OffsetBuffer::from_lengths(lengths),
            filter(&items, &is_kept)?,
        );
        Ok(Arc::new(ListArray::try_new(field, offsets, kept, nulls)?))
    },
};
