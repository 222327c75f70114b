//! Scalar functions that DataFusion has under PostgreSQL's names, with other results.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, ListArray, UInt32Array},
    buffer::OffsetBuffer,
    compute::{
        filter, is_not_null,
        kernels::{
            cmp::{distinct, eq},
            zip::zip,
        },
        or_kleene, take,
    },
    datatypes::DataType,
};
use datafusion::{
    common::{
        DFSchema, Result, ScalarValue,
        tree_node::{Transformed, TreeNode},
    },
    functions_nested::{expr_fn::array_empty, replace::array_replace_all_udf},
    logical_expr::{
        Expr, ExprSchemable, cast, lit, type_coercion::binary::binary_numeric_coercion, when,
    },
};

use super::{
    casts::BYTES_TO_TEXT,
    decimals::is_computed_float,
    function::Function,
    lists::{ITEMS_TO_TEXT, LIST_TO_TEXT, item_of},
    nested::holds,
    text_of,
    times::{INTERVAL, converted, instant, is_instant, is_interval},
    unsupported,
};

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    // Comparing the items one by one would draw the operand again for each.
    if let Expr::InList(test) = &expr
        && test.expr.is_volatile()
        && test.list.iter().any(Expr::any_column_refs)
    {
        let found = IS_AMONG.call([&[(*test.expr).clone()], &test.list[..]].concat());
        return Ok(Transformed::yes(if test.negated { !found } else { found }));
    }
    let Expr::ScalarFunction(call) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let has_items = |list: &Expr| matches!(list.get_type(schema), Ok(DataType::List(item)) if !item.data_type().is_nested());
    match (call.func.name(), &mut call.args[..]) {
        // A negative length would be taken for a huge one.
        ("lpad" | "rpad", [_, length, ..]) if length.get_type(schema)? == DataType::Int64 => {
            *length = when(length.clone().lt(lit(0_i64)), lit(0_i64)).otherwise(length.clone())?;
        }
        // As a `CASE`, it would draw a value to test and another to return.
        ("coalesce" | "nvl", values) if values.iter().any(Expr::is_volatile) => {
            expr = FIRST_VALID.call(values);
        }
        // A negative INT has 32 bits.
        ("to_hex", [number]) if number.get_type(schema)? == DataType::Int32 => {
            *number = cast(number.clone(), DataType::Int64) & lit(i64::from(u32::MAX));
        }
        // A wall clock has no offset to show, but the instant that it was read from has one there.
        ("to_char", [time, format]) if text_of(format).is_some_and(shows_zone) => {
            if let DataType::Timestamp(unit, None) = time.get_type(schema)?
                && let Expr::ScalarFunction(reading) = &*time
                && let ("timezone", [zone, instant]) = (reading.name(), &reading.args[..])
                && let Some(zone) = text_of(zone)
            {
                *time = cast(
                    instant.clone(),
                    DataType::Timestamp(unit, Some(zone.into())),
                );
            }
        }
        ("encode", [_, format]) if text_of(format) == Some("base64") => {
            *format = lit("base64pad").cast_to(&format.get_type(schema)?, schema)?;
        }
        ("array_remove", [list, item]) if has_items(list) => {
            expr = REMOVE_ALL.call([list.clone(), item.clone()]);
        }
        // They overlook NULL lists if no row of a batch has an item on the right.
        ("array_has_all" | "array_has_any", [left, right]) => {
            let are_known = left.clone().is_not_null().and(right.clone().is_not_null());
            expr = when(are_known, expr).end()?;
        }
        // An empty list has no dimensions.
        ("array_ndims", [list]) if !list.get_type(schema)?.is_null() => {
            expr = when(!array_empty(list.clone()), expr).end()?
        }
        ("array_replace", _) => call.func = array_replace_all_udf(),
        (name, _) if crate::json::NAMES.contains(&name) => expr = crate::json::correct(call)?,
        _ => return Ok(Transformed::no(expr)),
    }
    Ok(Transformed::yes(expr))
}

fn shows_zone(format: &str) -> bool {
    ["%z", "%Z", "%:z", "%+"]
        .iter()
        .any(|it| format.contains(it))
}

/// `regexp_like` takes flags that are NULL for none.
pub(super) fn null_flags(expr: Expr, _: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::ScalarFunction(call) = &expr
        && let ("regexp_like", [_, _, flags]) = (call.name(), &call.args[..])
        && flags.exists(|it| {
            Ok(it.try_as_col().is_some() || it.as_literal().is_some_and(ScalarValue::is_null))
        })?
    {
        return when(flags.clone().is_not_null(), expr)
            .end()
            .map(Transformed::yes);
    }
    Ok(Transformed::no(expr))
}

/// `coalesce`, with each argument worked out once.
pub(super) const FIRST_VALID: Function = Function {
    name: "first_valid",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        let or = |first: ArrayRef, next: &ArrayRef| Ok(zip(&is_not_null(&first)?, &first, next)?);
        arguments[1..].iter().try_fold(arguments[0].clone(), or)
    },
};

/// Whether its first argument is `IN` the others.
pub(super) const IS_AMONG: Function = Function {
    name: "is_among",
    returns: |_| Ok(DataType::Boolean),
    kernel: |arguments| {
        let mut found = eq(&arguments[0], &arguments[1])?;
        for item in &arguments[2..] {
            found = or_kleene(&found, &eq(&arguments[0], item)?)?;
        }
        Ok(Arc::new(found))
    },
};

/// An offset of NULL in `lag` or `lead` is taken for 0, and a quoted default is read as Arrow's interval.
/// This is for an expression whose types are not coerced yet.
pub(super) fn shift(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut is_changed = false;
    if let Expr::WindowFunction(call) = &mut expr
        && matches!(call.fun.name(), "lag" | "lead")
        && let [value, offset, rest @ ..] = &mut call.params.args[..]
    {
        let own = value.get_type(schema)?;
        if offset.as_literal().is_some_and(ScalarValue::is_null) {
            let nothing = lit(ScalarValue::try_new_null(&own)?);
            call.params.args = vec![nothing];
            is_changed = true;
        } else if let [default] = rest
            && is_interval(&own)
            && text_of(default).is_some()
        {
            (*default, is_changed) = (cast(std::mem::take(default), INTERVAL), true);
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// The default of `lag` or `lead` is cast to the type of the value, whatever that loses. So the value is
/// widened first.
pub(super) fn widen_shifted(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::WindowFunction(call) = &mut expr
        && matches!(call.fun.name(), "lag" | "lead")
        && let [value, _, default] = &mut call.params.args[..]
        && let (own, other) = (value.get_type(schema)?, default.get_type(schema)?)
        && let Some(common) = match (&own, &other) {
            (DataType::Date32, DataType::Timestamp(..)) => Some(other),
            (DataType::Timestamp(_, None), _) if is_instant(&other) => Some(instant()),
            (DataType::Float64, _) => None,
            _ if own.is_numeric() && is_computed_float(default, schema) => Some(other),
            _ => binary_numeric_coercion(&own, &other),
        }
        && common != own
        && !common.is_integer()
    {
        *value = cast(std::mem::take(value), common);
        return Ok(Transformed::yes(expr));
    }
    Ok(Transformed::no(expr))
}

/// PostgreSQL has these for `DOUBLE` and not for `REAL`.
#[rustfmt::skip]
const OF_DOUBLES: &[&str] = &[
    "acos", "acosh", "asin", "asinh", "atan", "atan2", "atanh", "cbrt", "ceil", "cos", "cosh", "cot",
    "degrees", "exp", "floor", "ln", "log", "log10", "log2", "power", "radians", "sin", "sinh", "sqrt",
    "tan", "tanh",
];

/// Gives arguments the types that they have in PostgreSQL, before DataFusion coerces them.
pub(super) fn retype(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(call) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let mut is_changed = false;
    match (call.func.name(), &mut call.args[..]) {
        ("nullif", [value, other]) => {
            let (Ok(own), Ok(its)) = (value.get_type(schema), other.get_type(schema)) else {
                return Ok(Transformed::no(expr));
            };
            let is_time = |it: &DataType| matches!(it, DataType::Date32 | DataType::Timestamp(..));
            // The result has the first's type, whatever kind of time that is compared with.
            if own != its && is_time(&own) && is_time(&its) {
                let differs = value.clone().eq(other.clone()).is_not_true();
                return when(differs, value.clone()).end().map(Transformed::yes);
            } else if own.is_integer() && its == DataType::Float32 {
                (*other, is_changed) = (cast(std::mem::take(other), DataType::Float64), true);
            }
        }
        // `substring(bytes FROM '2')` has become this.
        ("regexp_match", [bytes, ..]) if bytes.get_type(schema).is_ok_and(|it| it.is_binary()) => {
            return Err(unsupported(
                "a regular expression on bytes",
                "use encode(bytes, 'hex')",
            ));
        }
        (name, numbers) if OF_DOUBLES.contains(&name) => {
            for number in numbers {
                if matches!(number.get_type(schema), Ok(DataType::Float32)) {
                    (*number, is_changed) = (cast(std::mem::take(number), DataType::Float64), true);
                }
            }
        }
        _ => {}
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Lists and bytes are written as a cast would write them in `concat` and its like, and a boolean as `t`. This too is for an
/// expression whose types are not coerced yet.
pub(super) fn write_items(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(call) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let (name, mut is_changed) = (call.func.name(), false);
    if matches!(name, "concat" | "concat_ws" | "array_to_string") {
        for value in &mut call.args {
            let function = match value.get_type(schema) {
                Ok(it) if it.is_binary() => BYTES_TO_TEXT,
                Ok(DataType::Boolean) => ITEMS_TO_TEXT,
                Ok(it) if item_of(&it).is_none() => continue,
                Ok(_) if name != "array_to_string" => LIST_TO_TEXT,
                Ok(it) if !holds(&it, DataType::is_string) => ITEMS_TO_TEXT,
                _ => continue,
            };
            (*value, is_changed) = (function.call([std::mem::take(value)]), true);
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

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
