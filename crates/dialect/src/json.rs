//! Functions and operators on JSON text, from `datafusion-functions-json`.
//!
//! `body -> 'user'` is that member as JSON text, and `body ->> 'user'` is its value as plain text. An
//! integer picks from an array. Both are NULL if there is no such member, or the text is not JSON.
//!
//! We follow the path ourselves, and the library only converts the member that we find. Its own search
//! would take the first of two equal keys, a key of digits for an index, and a text that is cut short.

use std::{borrow::Cow, fmt, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, StringViewArray},
    datatypes::{DataType, Int64Type},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue},
    execution::FunctionRegistry,
    logical_expr::{
        Expr, ExprSchemable,
        expr::ScalarFunction,
        lit,
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
        when,
    },
    sql::sqlparser::ast::BinaryOperator,
};
use datafusion_functions_json::udfs;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use crate::{function::Function, text_of, times::converted, unsupported};

/// Of the functions below.
#[rustfmt::skip]
pub(crate) const NAMES: &[&str] = &[
    "json_as_text", "json_contains", "json_get_bool", "json_get_float", "json_get_int",
    "json_get_json", "json_get_str", "json_length", "json_object_keys",
];

/// The library's `json_get`, and its own `->`, are left out: they return a union, which neither JSON nor most
/// Flight SQL clients can carry.
pub fn register_json(registry: &mut dyn FunctionRegistry) -> Result<()> {
    for function in [
        udfs::json_as_text_udf(),
        udfs::json_contains_udf(),
        udfs::json_get_bool_udf(),
        udfs::json_get_float_udf(),
        udfs::json_get_int_udf(),
        udfs::json_get_json_udf(),
        udfs::json_get_str_udf(),
        udfs::json_length_udf(),
        udfs::json_object_keys_udf(),
    ] {
        registry.register_udf(function)?;
    }
    registry.register_expr_planner(Arc::new(Arrows))
}

#[derive(Debug)]
struct Arrows;

impl ExprPlanner for Arrows {
    fn plan_binary_op(
        &self,
        expr: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let function = match expr.op {
            BinaryOperator::Arrow => udfs::json_get_json_udf(),
            BinaryOperator::LongArrow => udfs::json_as_text_udf(),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        // In PostgreSQL only a map takes a list, so there the literal would be one.
        if text_of(&expr.left).is_some() && expr.right.get_type(schema)?.is_nested() {
            return Err(unsupported(
                "an arrow from a quoted literal to a list",
                "use an arrow for each step of the path",
            ));
        }
        Ok(PlannerResult::Planned(
            function.call(vec![expr.left, expr.right]),
        ))
    }
}

/// A call of one of [`NAMES`], as a call on the member that its path leads to.
pub(crate) fn correct(call: &ScalarFunction) -> Result<Expr> {
    let member = |arguments: &[Expr]| MEMBER.call([&[lit(ScalarValue::Null)], arguments].concat());
    let found = member(&call.args);
    match call.name() {
        "json_contains" => when(member(&call.args[..1]).is_not_null(), found.is_not_null()).end(),
        _ => Ok(call.func.call(vec![found])),
    }
}

/// Of a NULL, which makes the result nullable, a text and the steps of a path: the member's JSON text.
pub(crate) const MEMBER: Function = Function {
    name: "json_member",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let texts = converted(&arguments[1], &DataType::Utf8View)?;
        let path: Vec<_> = arguments[2..].iter().map(plain).collect::<Result<_>>()?;
        let member = |(row, text): (usize, Option<&str>)| {
            let whole: &RawValue = serde_json::from_str(text?).ok()?;
            let mut steps = path.iter();
            let found = steps.try_fold(whole, |value, steps| follow(value, steps, row))?;
            Some(found.get().to_owned())
        };
        let members = texts.as_string_view().iter().enumerate().map(member);
        Ok(Arc::new(members.collect::<StringViewArray>()))
    },
};

/// As keys, as indexes, or as lists of either.
fn plain(steps: &ArrayRef) -> Result<ArrayRef> {
    fn plain_type(of: &DataType) -> DataType {
        match of {
            DataType::List(item) => DataType::new_list(plain_type(item.data_type()), true),
            DataType::Dictionary(_, values) => plain_type(values),
            _ if of.is_integer() => DataType::Int64,
            _ => DataType::Utf8View,
        }
    }
    converted(steps, &plain_type(steps.data_type()))
}

fn follow<'j>(value: &'j RawValue, steps: &dyn Array, row: usize) -> Option<&'j RawValue> {
    if steps.is_null(row) {
        None
    } else if let Some(keys) = steps.as_string_view_opt() {
        by_key(value, keys.value(row))
    } else if let Some(indexes) = steps.as_primitive_opt::<Int64Type>() {
        by_index(value, indexes.value(row))
    } else {
        // A list cannot mix keys and indexes, so there a text of digits serves for both.
        let steps = steps.as_list::<i32>().value(row);
        (0..steps.len()).try_fold(value, |value, at| {
            let index = || steps.as_string_view_opt()?.iter().nth(at)??.parse().ok();
            follow(value, &steps, at).or_else(|| by_index(value, index()?))
        })
    }
}

/// A negative one counts from the end.
fn by_index(array: &RawValue, index: i64) -> Option<&RawValue> {
    let items: Vec<&RawValue> = serde_json::from_str(array.get()).ok()?;
    let start = if index < 0 { items.len() as i64 } else { 0 };
    items.get(usize::try_from(start + index).ok()?).copied()
}

/// The last member with that key.
fn by_key<'j>(object: &'j RawValue, key: &str) -> Option<&'j RawValue> {
    struct Last<'k>(&'k str);
    impl<'j> Visitor<'j> for Last<'_> {
        type Value = Option<&'j RawValue>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<M: MapAccess<'j>>(self, mut members: M) -> Result<Self::Value, M::Error> {
            let mut last = None;
            while let Some((key, value)) = members.next_entry::<Cow<str>, _>()? {
                last = if key == self.0 { Some(value) } else { last };
            }
            Ok(last)
        }
    }
    let mut reader = serde_json::Deserializer::from_str(object.get());
    reader.deserialize_map(Last(key)).ok()?
}
