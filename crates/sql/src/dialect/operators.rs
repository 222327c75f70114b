//! Plans the operators whose results have other types in PostgreSQL than in DataFusion.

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
