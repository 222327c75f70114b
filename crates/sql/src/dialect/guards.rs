//! Keeps what can fail, as `CAST(body AS INT)` can, from the rows that a condition has ruled out.
//!
//! DataFusion works out an aggregate's arguments before its `FILTER`. And it turns a `CASE` of booleans
//! into `AND` and `OR`, whose operands are worked out for all rows.

use datafusion::{
    common::{
        DFSchema, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, ExprSchemable, Operator, lit, when},
};

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (values, filter) = match &mut expr {
        Expr::AggregateFunction(call) if call.params.order_by.is_empty() => {
            (&mut call.params.args, &call.params.filter)
        }
        Expr::WindowFunction(call) => (&mut call.params.args, &call.params.filter),
        Expr::Case(case) if case.expr.is_none() => {
            let parts = (case.when_then_expr.iter()).flat_map(|(when, then)| [when, then]);
            let is_guard = parts
                .skip(1)
                .chain(&case.else_expr)
                .any(|it| may_fail(it, schema));
            // It leaves `CASE true WHEN ...` alone.
            case.expr = is_guard.then(|| lit(true).into());
            return Ok(Transformed::new_transformed(expr, is_guard));
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let mut is_changed = false;
    if let Some(filter) = filter.as_deref().filter(|it| !it.is_volatile()) {
        for value in values.iter_mut().filter(|it| may_fail(it, schema)) {
            let mut guarded = when(filter.clone(), value.clone()).end()?;
            guarded = correct(guarded, schema)?.data;
            (*value, is_changed) = (guarded, true);
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

fn may_fail(expr: &Expr, schema: &DFSchema) -> bool {
    let is_one = |node: &Expr| {
        Ok(match node {
            Expr::Cast(it) if !it.field.data_type().is_string() => {
                it.expr.any_column_refs() && it.expr.get_type(schema)?.is_string()
            }
            Expr::BinaryExpr(it) => {
                matches!(it.op, Operator::Divide | Operator::Modulo) && it.right.any_column_refs()
            }
            _ => false,
        })
    };
    matches!(expr.exists(is_one), Ok(true))
}
