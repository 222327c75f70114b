//! Plans the operators whose results have other types in PostgreSQL than in DataFusion.

use std::borrow::Cow;

use arrow::datatypes::DataType;
use datafusion::{
    common::{DFSchema, Result},
    functions_nested::expr_fn::array_compact,
    logical_expr::{
        Expr, ExprSchemable, ScalarUDF, cast,
        expr::{WindowFunction, WindowFunctionParams},
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawWindowExpr},
    },
    sql::sqlparser::ast::BinaryOperator,
};
use itertools::Itertools;

use super::{
    numbers,
    times::{arithmetic, fields::DatePart},
};

/// It must be asked before DataFusion's own planners.
#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(
        &self,
        mut operation: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let schema = &*with_bare_keys(schema)?;
        // NULL is in no list. DataFusion's functions find it in one that has a NULL.
        let searched = match operation.op {
            BinaryOperator::AtArrow => Some(&mut operation.left),
            BinaryOperator::ArrowAt => Some(&mut operation.right),
            _ => None,
        };
        if let Some(list) = searched
            && matches!(list.get_type(schema), Ok(DataType::List(item)) if !item.data_type().is_null())
        {
            *list = array_compact(std::mem::take(list));
        }
        let planned = arithmetic::plan(&mut operation, schema);
        Ok(
            match planned.or_else(|| numbers::plan(&mut operation, schema)) {
                Some(planned) => PlannerResult::Planned(planned),
                None => PlannerResult::Original(operation),
            },
        )
    }

    /// Ranks are unsigned, and with a signed integer would make a decimal.
    fn plan_window(&self, call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        if !matches!(
            call.func_def.name(),
            "row_number" | "rank" | "dense_rank" | "ntile"
        ) {
            return Ok(PlannerResult::Original(call));
        }
        let params = WindowFunctionParams {
            args: call.args,
            partition_by: call.partition_by,
            order_by: call.order_by,
            window_frame: call.window_frame,
            filter: call.filter,
            null_treatment: call.null_treatment,
            distinct: call.distinct,
        };
        let fun = call.func_def;
        let rank = Expr::from(WindowFunction { fun, params });
        Ok(PlannerResult::Planned(cast(rank, DataType::Int64)))
    }

    fn plan_extract(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        let call = ScalarUDF::from(DatePart).call(arguments);
        Ok(PlannerResult::Planned(call))
    }
}

/// A bare key of `USING` is a column of both tables, and has no type until the planner picks the left
/// one. In this schema it has that one's already. Any other such name is refused later, as ambiguous.
fn with_bare_keys(schema: &DFSchema) -> Result<Cow<'_, DFSchema>> {
    let all = || schema.fields().iter();
    let shared = all().map(|it| it.name()).duplicates();
    let keys =
        Vec::from_iter(shared.filter_map(|name| all().find(|it| it.name() == name).cloned()));
    if keys.is_empty() {
        return Ok(Cow::Borrowed(schema));
    }
    let mut wider = DFSchema::from_unqualified_fields(keys.into(), Default::default())?;
    wider.merge(schema);
    Ok(Cow::Owned(wider))
}
