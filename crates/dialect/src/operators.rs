//! Plans the operators whose results have other types in PostgreSQL than in DataFusion.

use arrow::datatypes::DataType;
use datafusion::{
    common::{DFSchema, Result, ScalarValue},
    functions_nested::expr_fn::array_compact,
    logical_expr::{
        Expr, ExprSchemable, ScalarUDF, cast,
        expr::{WindowFunction, WindowFunctionParams},
        planner::{ExprPlanner, PlannerResult, RawBinaryExpr, RawWindowExpr},
    },
    sql::sqlparser::ast::BinaryOperator,
};

use super::{
    dimensions, numbers, planned_types, series, text_of,
    times::{arithmetic, fields::DatePart},
};

/// It must be asked before DataFusion's own planners.
#[derive(Debug)]
pub struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(
        &self,
        mut operation: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if let Some(marked) = planned_types::plan(&mut operation, schema)? {
            return Ok(PlannerResult::Planned(marked));
        }
        if let Some(argument) = series::plan(&mut operation)? {
            return Ok(PlannerResult::Planned(argument));
        }
        quoted_lists(&mut operation, schema);
        texts_beside_bytes(&mut operation, schema);
        if let Some(planned) = dimensions::plan(&mut operation, schema)? {
            return Ok(PlannerResult::Planned(planned));
        }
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

/// Beside a list, `'{a,b}'` is a list of its type, and so is a NULL that is joined to it or searched.
fn quoted_lists(operation: &mut RawBinaryExpr, schema: &DFSchema) {
    let RawBinaryExpr { op, left, right } = operation;
    let is_untyped = |it: &Expr| match it.as_literal() {
        Some(ScalarValue::Null) => matches!(
            op,
            BinaryOperator::StringConcat | BinaryOperator::AtArrow | BinaryOperator::ArrowAt
        ),
        _ => text_of(it).is_some_and(|it| it.trim_start().starts_with('{')),
    };
    let (untyped, other) = match (is_untyped(left), is_untyped(right)) {
        (true, false) => (left, right),
        (false, true) => (right, left),
        _ => return,
    };
    if let Ok(list @ DataType::List(_)) = other.get_type(schema) {
        *untyped = planned_types::implied(std::mem::take(untyped), list);
    }
}

/// Joined to bytes, a quoted literal is bytes too. Any other text makes a text of them.
fn texts_beside_bytes(operation: &mut RawBinaryExpr, schema: &DFSchema) {
    let RawBinaryExpr {
        op: BinaryOperator::StringConcat,
        left,
        right,
    } = operation
    else {
        return;
    };
    // The type of a long chain of operators is slow to find.
    let is_bytes = |it: &Expr| {
        !matches!(it, Expr::BinaryExpr(_)) && it.get_type(schema).is_ok_and(|it| it.is_binary())
    };
    let (bytes, text) = match (is_bytes(left), is_bytes(right)) {
        (true, false) => (left, right),
        (false, true) => (right, left),
        _ => return,
    };
    if text_of(text).is_some() {
        *text = cast(std::mem::take(text), DataType::Binary);
    } else if text.get_type(schema).is_ok_and(|it| it.is_string()) {
        *bytes = cast(std::mem::take(bytes), DataType::Utf8View);
    }
}
