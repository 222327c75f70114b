//! Functions and operators on JSON text, from `datafusion-functions-json`.
//!
//! `body -> 'user'` is that member as JSON text, and `body ->> 'user'` is its value as plain text. An
//! integer picks from an array. Both are NULL if there is no such member, or the text is not JSON.

use std::sync::Arc;

use datafusion::{
    common::{DFSchema, Result},
    execution::FunctionRegistry,
    logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
    sql::sqlparser::ast::BinaryOperator,
};
use datafusion_functions_json::udfs;

/// Of the functions below.
#[rustfmt::skip]
pub(crate) const NAMES: &[&str] = &[
    "json_as_text", "json_contains", "json_get_bool", "json_get_float", "json_get_int",
    "json_get_json", "json_get_str", "json_length", "json_object_keys",
];

/// The library's `json_get`, and its own `->`, are left out: they return a union, which neither JSON nor most
/// Flight SQL clients can carry.
pub(super) fn register(registry: &mut dyn FunctionRegistry) -> Result<()> {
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
        _: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let function = match expr.op {
            BinaryOperator::Arrow => udfs::json_get_json_udf(),
            BinaryOperator::LongArrow => udfs::json_as_text_udf(),
            _ => return Ok(PlannerResult::Original(expr)),
        };
        Ok(PlannerResult::Planned(
            function.call(vec![expr.left, expr.right]),
        ))
    }
}
