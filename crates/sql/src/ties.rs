//! Keeps logs of one time in the order in which they were sent, above the subquery that sorts and limits them.
//!
//! That sort breaks its ties by two internal columns. The dialect hands a subquery's order to whatever needs it,
//! but knows only the keys that were written. So the two columns are carried up here, and added to each such order.

use datafusion::{
    common::{
        Column, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        Expr, LogicalPlan, Sort, SortExpr, WindowFrameUnits, expr_rewriter::NamePreserver, ident,
    },
};
use stratum_model::Signal;
use stratum_plan::Fixed;

use crate::pipeline::Pipeline;

/// Together they are the order in which logs were sent.
pub(super) const COLUMNS: [Fixed; 2] = [Fixed::Arrival, Fixed::Place];

/// It is unlike the name of an output.
pub(super) fn name_of(column: Fixed) -> String {
    format!("#{}", column.name())
}

/// The keys that follow a key of time. In a scan NULL is the greatest value.
pub(super) fn keys_after(time: &SortExpr) -> [SortExpr; 2] {
    COLUMNS.map(|it| ident(name_of(it)).sort(time.asc, !time.asc))
}

/// Whether `node` orders its input by the time of logs that a subquery has sorted by it, and limited.
pub(super) fn needs_columns(node: &LogicalPlan) -> Result<bool> {
    let may_order = matches!(
        node,
        LogicalPlan::Sort(_) | LogicalPlan::Window(_) | LogicalPlan::Aggregate(_)
    );
    Ok(may_order && break_ties(node.clone())?.transformed)
}

/// Such a node with the columns added to its orders, and unless it aggregates, to its outputs.
/// `lower_sort` does the same for the subquery's sort.
pub(super) fn carry(
    node: LogicalPlan,
    lower_sort: &mut impl FnMut(&Sort) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    if let Some((sort, _)) = as_sorted_logs(&node) {
        return lower_sort(sort);
    }
    let below = |input| carry(input, lower_sort).map(Transformed::yes);
    let mut node = break_ties(node)?.data.map_children(below)?.data;
    if let LogicalPlan::Projection(projection) = &mut node {
        projection.expr.extend(COLUMNS.map(|it| ident(name_of(it))));
    }
    node.recompute_schema()
}

fn as_sorted_logs(plan: &LogicalPlan) -> Option<(&Sort, Pipeline)> {
    let LogicalPlan::Sort(sort @ Sort { fetch: Some(_), .. }) = plan else {
        return None;
    };
    let logs = Pipeline::of(&sort.input).filter(|it| it.signal == Signal::Logs)?;
    let is_time = |key: &SortExpr| logs.is(Fixed::Time, &key.expr, plan.schema());
    sort.expr.iter().any(is_time).then_some((sort, logs))
}

/// Whether an expression over `rows` is the time of such logs, and nothing on the way has joined or grouped them.
fn is_their_time(value: &Expr, rows: &LogicalPlan) -> bool {
    if let Some((_, logs)) = as_sorted_logs(rows) {
        return logs.is(Fixed::Time, value, rows.schema());
    }
    let column = value.try_as_col();
    let Some(at) = column.and_then(|it| rows.schema().maybe_index_of_column(it)) else {
        return false;
    };
    match rows {
        LogicalPlan::Projection(it) => is_their_time(&it.expr[at].clone().unalias(), &it.input),
        LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Window(_) => {
            let input = rows.inputs()[0];
            let own = input.schema().iter().nth(at);
            own.is_some_and(|it| is_their_time(&Column::from(it).into(), input))
        }
        _ => false,
    }
}

fn break_ties(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let input = node.inputs()[0].clone();
    let extend = |order: &mut Vec<SortExpr>| {
        let time = order.iter().find(|it| is_their_time(&it.expr, &input));
        time.map(keys_after).map(|it| order.extend(it)).is_some()
    };
    match node {
        LogicalPlan::Sort(mut sort) => {
            let is_changed = extend(&mut sort.expr);
            let sort = LogicalPlan::Sort(sort);
            return Ok(Transformed::new_transformed(sort, is_changed));
        }
        // The calls of one operator must have one order.
        LogicalPlan::Window(ref it) if !it.window_expr.iter().any(looks_at_peers) => {}
        LogicalPlan::Aggregate(_) => {}
        _ => return Ok(Transformed::no(node)),
    }
    let names = NamePreserver::new(&node);
    node.map_expressions(|call| {
        let name = names.save(&call);
        let ordered = call.transform_up(|mut part| {
            let is_changed = match &mut part {
                Expr::WindowFunction(it) => extend(&mut it.params.order_by),
                Expr::AggregateFunction(it)
                    if !it.params.distinct && !it.func.supports_within_group_clause() =>
                {
                    extend(&mut it.params.order_by)
                }
                _ => false,
            };
            Ok(Transformed::new_transformed(part, is_changed))
        })?;
        Ok(ordered.update_data(|it| name.restore(it)))
    })
}

/// Whether a window's call depends on which rows tie.
fn looks_at_peers(call: &Expr) -> bool {
    let does = |part: &Expr| {
        Ok(matches!(part, Expr::WindowFunction(it)
            if it.params.window_frame.units != WindowFrameUnits::Rows
                || matches!(it.fun.name(), "rank" | "dense_rank" | "percent_rank" | "cume_dist")))
    };
    !matches!(call.exists(does), Ok(false))
}
