//! Lets the `ORDER BY` of a subquery count for the query around it, as it does in PostgreSQL.
//!
//! DataFusion would drop it. It is kept for a `LIMIT` and for the answer itself. An aggregate such
//! as `string_agg`, or a window such as `row_number() OVER ()`, is given the subquery's order as its
//! own. Where the order cannot matter, the sort is dropped after all.

use std::sync::Arc;

use datafusion::{
    common::{
        Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        Distinct, Expr, LogicalPlan, LogicalPlanBuilder, SortExpr, WindowFrameBound, ident,
    },
};

use super::{correlation::columns_of, simplifier::rewrite_keeping_names};

/// Their results depend on the order of the rows.
#[rustfmt::skip]
pub(super) const SEQUENTIAL: &[&str] = &[
    "array_agg", "first_value", "lag", "last_value", "lead", "nth_value", "ntile", "row_number",
    "string_agg",
];

pub(super) fn inherit(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let wants_order = |call: &Expr| call.exists(|it| Ok(missing_order(&mut it.clone()).is_some()));
    let calls = match &plan {
        LogicalPlan::Aggregate(it) => &it.aggr_expr[..],
        LogicalPlan::Window(it) => &it.window_expr,
        LogicalPlan::Join(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            &[]
        }
        _ => return Ok(Transformed::no(plan)),
    };
    if !calls.iter().any(|it| matches!(wants_order(it), Ok(true))) {
        return match plan {
            LogicalPlan::Window(_) => Ok(Transformed::no(plan)),
            _ => plan.map_children(unsorted),
        };
    }
    let Some((input, keys)) = with_keys(plan.inputs()[0], names)? else {
        return Ok(Transformed::no(plan));
    };
    let give_order = |mut node: Expr| {
        let order = missing_order(&mut node).map(|order| order.clone_from(&keys));
        Ok(Transformed::new_transformed(node, order.is_some()))
    };
    let columns = columns_of(&plan);
    let ordered = rewrite_keeping_names(plan, |call| Ok(call.transform_up(give_order)?.data))?
        .data
        .map_children(|_| Ok(Transformed::yes(input.clone())))?
        .data
        .recompute_schema()?;
    let ordered = LogicalPlanBuilder::from(ordered).project(columns)?;
    Ok(Transformed::yes(ordered.build()?))
}

/// The empty `ORDER BY` of a call that has use for one.
fn missing_order(call: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let order = match call {
        Expr::AggregateFunction(call)
            if SEQUENTIAL.contains(&call.func.name()) && !call.params.distinct =>
        {
            &mut call.params.order_by
        }
        Expr::WindowFunction(call) => {
            let frame = &call.params.window_frame;
            let bounds = [&frame.start_bound, &frame.end_bound];
            let is_whole = bounds.into_iter().all(WindowFrameBound::is_unbounded);
            (SEQUENTIAL.contains(&call.fun.name()) || !is_whole)
                .then_some(&mut call.params.order_by)?
        }
        _ => return None,
    };
    order.is_empty().then_some(order)
}

/// If the rows are sorted: the same, with a further column for each key, and their order by those.
pub(super) fn with_keys(
    plan: &LogicalPlan,
    names: &AliasGenerator,
) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let (input, mut outputs) = match plan {
        LogicalPlan::Sort(sort) => {
            let (mut columns, mut keys) = (columns_of(plan), sort.expr.clone());
            for key in &mut keys {
                let name = names.next("__order");
                columns.push(std::mem::replace(&mut key.expr, ident(&name)).alias(name));
            }
            let rows = LogicalPlanBuilder::from(plan.clone()).project(columns)?;
            return Ok(Some((rows.build()?, keys)));
        }
        LogicalPlan::Projection(it) => (&it.input, Some(it.expr.clone())),
        LogicalPlan::SubqueryAlias(it) => (&it.input, None),
        LogicalPlan::Filter(it) => (&it.input, None),
        LogicalPlan::Limit(it) => (&it.input, None),
        LogicalPlan::Window(it) => (&it.input, None),
        _ => return Ok(None),
    };
    let Some((input, keys)) = with_keys(input, names)? else {
        return Ok(None);
    };
    let rows = match outputs.take() {
        Some(mut outputs) => {
            outputs.extend(keys.iter().map(|key| key.expr.clone()));
            LogicalPlanBuilder::from(input).project(outputs)?.build()?
        }
        None => plan.with_new_exprs(plan.expressions(), vec![input])?,
    };
    Ok(Some((rows, keys)))
}

fn unsorted(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Sort(sort) if sort.fetch.is_none() => {
            Ok(Transformed::yes(Arc::unwrap_or_clone(sort.input)))
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Union(_) => plan.map_children(unsorted),
        _ => Ok(Transformed::no(plan)),
    }
}
