//! Refuses the recursions that DataFusion would get wrong.

use arrow::datatypes::DataType;
use datafusion::{
    catalog::cte_worktable::CteWorkTable,
    common::{
        Result,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    datasource::source_as_provider,
    logical_expr::{
        Expr, ExprSchemable, LogicalPlan, Operator, RecursiveQuery, utils::merge_schema,
    },
};

use super::{integer_types::may_be_numeric_in, unsupported};

pub(super) fn check(plan: &LogicalPlan) -> Result<()> {
    // The planner does not look into subqueries, and so takes it for a plain union.
    plan.apply_with_subqueries(|node| match node {
        LogicalPlan::RecursiveQuery(_) => Ok(TreeNodeRecursion::Jump),
        _ if reads_last_round(node) => Err(unsupported(
            "a recursive query that names itself only inside a subquery",
            "join it instead",
        )),
        _ => Ok(TreeNodeRecursion::Continue),
    })?;
    let each = plan.apply_with_subqueries(|node| {
        if let LogicalPlan::RecursiveQuery(recursion) = node {
            check_types(recursion)?;
            check_quotients(recursion)?;
        }
        Ok(TreeNodeRecursion::Continue)
    });
    each.map(drop)
}

pub(super) fn reads_last_round(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::TableScan(scan)
        if source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>()))
}

/// Each round is cast to the types of the first, whatever that loses.
fn check_types(recursion: &RecursiveQuery) -> Result<()> {
    let LogicalPlan::Projection(round) = &*recursion.recursive_term else {
        return Ok(());
    };
    // A cast that was written is inside a function, and so not at the top.
    let loses_fraction = |output: &Expr| match output.clone().unalias_nested().data {
        Expr::Cast(cast) if cast.expr.any_column_refs() => {
            let from = cast.expr.get_type(round.input.schema());
            let kept = places(cast.field.data_type());
            kept < NUMERIC_PLACES && from.is_ok_and(|it| it.is_numeric() && places(&it) > kept)
        }
        _ => false,
    };
    match round.expr.iter().any(loses_fraction) {
        true => Err(unsupported(
            "a recursion that starts a column with an integer and goes on with fractions, or with a decimal and goes on with more places,",
            "cast the first value to DOUBLE or NUMERIC",
        )),
        false => Ok(()),
    }
}

/// A sum of `BIGINT`s divides as a decimal, but one that an earlier round hands on would not.
fn check_quotients(recursion: &RecursiveQuery) -> Result<()> {
    let each = recursion.recursive_term.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let drops_fraction = |expr: &Expr| {
            Ok(
                matches!(expr, Expr::BinaryExpr(it) if it.op == Operator::Divide)
                    && expr.get_type(&schema).is_ok_and(|it| it.is_integer())
                    && may_be_numeric_in(recursion, expr, node),
            )
        };
        node.apply_expressions(|expr| match expr.exists(drops_fraction)? {
            true => Err(unsupported(
                "a recursion that divides a sum of BIGINTs from an earlier round",
                "cast the first value to NUMERIC, or to BIGINT to drop the fractions",
            )),
            false => Ok(TreeNodeRecursion::Continue),
        })
    });
    each.map(drop)
}

/// Those of `NUMERIC` alone, to which a value is always rounded.
const NUMERIC_PLACES: i8 = 10;

fn places(data_type: &DataType) -> i8 {
    match data_type {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => *scale,
        _ if data_type.is_integer() => 0,
        _ => i8::MAX,
    }
}
