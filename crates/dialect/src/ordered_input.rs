//! Lets the `ORDER BY` of a subquery count for the query around it, as it does in PostgreSQL.
//!
//! No operator is trusted to keep an order. The sort's keys are carried up as columns, and whatever needs
//! the order asks for it by them. A `LIMIT`, and the answer itself, get a sort right below them. An aggregate
//! such as `string_agg`, or a window such as `row_number() OVER ()`, is given the order as its own. So is the
//! numbering that an `OFFSET` alone becomes. Where the order cannot matter, the sort is dropped.

use std::sync::Arc;

use datafusion::{
    common::{
        Column, RecursionUnnestOption, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, ExprFunctionExt, FetchType, LogicalPlan, LogicalPlanBuilder, SkipType,
        Sort, SortExpr, Unnest, Window, WindowFrame, WindowFrameBound, WindowFrameUnits, ident,
        lit,
    },
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
};

use super::{correlation::columns_of, lists::POSITIONS, simplifier::rewrite_keeping_names};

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
    if let LogicalPlan::Sort(sort) = &plan
        && is_unnested(&sort.input)
        && let Some((rows, places)) = with_keys(&in_list_order((*sort.input).clone())?.data, names)?
    {
        let rows = LogicalPlanBuilder::from(unsorted(rows)?.data);
        let sorted = rows.sort([sort.expr.clone(), places].concat())?;
        return Ok(Transformed::yes(
            sorted.project(columns_of(&plan))?.build()?,
        ));
    }
    let calls = match &plan {
        LogicalPlan::Aggregate(it) => &it.aggr_expr[..],
        LogicalPlan::Window(it) => &it.window_expr,
        LogicalPlan::Join(_) | LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            &[]
        }
        _ => return Ok(Transformed::no(plan)),
    };
    if !calls.iter().any(wants_order) {
        return match plan {
            LogicalPlan::Window(_) => Ok(Transformed::no(plan)),
            _ => plan.map_children(unsorted),
        };
    }
    let Some((input, keys)) = with_keys(plan.inputs()[0], names)? else {
        return Ok(Transformed::no(plan));
    };
    // A window's operator sorts for its first call alone, so those that want no order get another.
    if let LogicalPlan::Window(window) = &plan
        && let (ordered, others) = (calls.iter().cloned()).partition::<Vec<_>, _>(wants_order)
        && !others.is_empty()
    {
        let below = LogicalPlan::Window(Window::try_new(ordered, window.input.clone())?);
        let above = Window::try_new(others, inherit(below, names)?.data.into())?;
        let rows = LogicalPlanBuilder::from(LogicalPlan::Window(above));
        return Ok(Transformed::yes(rows.project(columns_of(&plan))?.build()?));
    }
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

/// Whether the rows come of an `unnest` among the outputs of their own query.
fn is_unnested(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(it) => is_unnested(&it.input),
        other => matches!(other, LogicalPlan::Unnest(_)),
    }
}

/// Sorts what is unnested by nothing, so that the items' places become keys. Those break the ties of the
/// query's own `ORDER BY`, which PostgreSQL applies before it spreads the lists.
fn in_list_order(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if is_unnested(&plan) {
        return plan.map_children(in_list_order);
    }
    let (expr, input, fetch) = (Vec::new(), unsorted(plan)?.data.into(), None);
    Ok(Transformed::yes(LogicalPlan::Sort(Sort {
        expr,
        input,
        fetch,
    })))
}

/// The planner loses a sort key that is not selected at an `unnest`, and does not notice.
pub fn check_keys_past_unnest(plan: &LogicalPlan) -> Result<TreeNodeRecursion> {
    if let LogicalPlan::Sort(sort) = plan
        && is_unnested(&sort.input)
    {
        for column in sort.expr.iter().flat_map(|key| key.expr.column_refs()) {
            sort.input.schema().qualified_field_from_column(column)?;
        }
    }
    Ok(TreeNodeRecursion::Continue)
}

/// Puts a sort right below a limit, or at the top of what `EXPLAIN` explains, if its rows have an order.
pub(super) fn sort_below(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    match plan {
        LogicalPlan::Analyze(_) | LogicalPlan::Explain(_) | LogicalPlan::Limit(_) => {
            plan.map_children(|input| sort_at_top(input, names))
        }
        _ => Ok(Transformed::no(plan)),
    }
}

/// The same rows, with nothing but projections above their sort, if they have one.
pub(super) fn sort_at_top(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let mut top = &plan;
    while let LogicalPlan::Limit(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) =
        top
    {
        top = top.inputs()[0];
    }
    if !matches!(top, LogicalPlan::Sort(_))
        && let Some((rows, keys)) = with_keys(&plan, names)?
    {
        let sorted = LogicalPlanBuilder::from(unsorted(rows)?.data).sort(keys)?;
        let outputs = sorted.project(columns_of(&plan))?;
        return Ok(Transformed::yes(outputs.build()?));
    }
    Ok(Transformed::no(plan))
}

/// To DataFusion, only a limit on the count of rows makes their order matter. So an `OFFSET` alone
/// becomes a filter on their numbers. It runs once the limit's expressions have been folded.
#[derive(Debug)]
pub(super) struct SkipByNumber;

impl OptimizerRule for SkipByNumber {
    fn name(&self) -> &str {
        "skip_by_number"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let names = config.alias_generator();
        if let LogicalPlan::Limit(limit) = &plan
            && let (SkipType::Literal(skip @ 1..), FetchType::Literal(None)) =
                (limit.get_skip_type()?, limit.get_fetch_type()?)
            && let Some((rows, keys)) = with_keys_named(&limit.input, names, "__skipped")?
        {
            let (rows, number) = numbered(rows, keys, names.next("__skipped"))?;
            let rest = rows.filter(number.expr.clone().gt(lit(skip as u64)))?;
            let sorted = rest.sort([number])?.project(columns_of(&plan))?;
            return Ok(Transformed::yes(sorted.build()?));
        }
        Ok(Transformed::no(plan))
    }
}

/// The same rows, with their places in that order under `name`, and the order by those.
fn numbered(
    rows: LogicalPlan,
    keys: Vec<SortExpr>,
    name: String,
) -> Result<(LogicalPlanBuilder, SortExpr)> {
    use WindowFrameBound::CurrentRow;
    let frame = WindowFrame::new_bounds(WindowFrameUnits::Rows, CurrentRow, CurrentRow);
    let number = row_number().order_by(keys).window_frame(frame).build()?;
    let rows = LogicalPlanBuilder::from(unsorted(rows)?.data).window([number.alias(&name)])?;
    Ok((rows, ident(name).sort(true, false)))
}

/// The items of one row stay together, in the order of their list.
fn unnest_in_order(
    unnest: &Unnest,
    (rows, keys): (LogicalPlan, Vec<SortExpr>),
    name: &dyn Fn() -> String,
) -> Result<(LogicalPlan, Vec<SortExpr>)> {
    let (rows, number) = numbered(rows, keys, name())?;
    let mut outputs = columns_of(&unnest.input);
    let (mut lists, mut keys) = (unnest.exec_columns.clone(), vec![number.clone()]);
    let mut options = unnest.options.clone();
    for (at, list) in &unnest.list_type_columns {
        let (column, depth) = (Column::from_name(name()), list.depth);
        let mut arguments = vec![lit(true); depth];
        arguments[0] = outputs[*at].clone();
        outputs.push(POSITIONS.call(arguments).alias(&column.name));
        keys.push(ident(&column.name).sort(true, false));
        options.recursions.push(RecursionUnnestOption {
            input_column: column.clone(),
            output_column: column.clone(),
            depth,
        });
        lists.push(column);
    }
    outputs.push(number.expr);
    let rows = rows.project(outputs)?;
    let items = rows.unnest_columns_with_options(lists, options)?;
    // Their own sort has gone into the numbering, and what lies above must still find one.
    Ok((items.sort(keys.clone())?.build()?, keys))
}

fn wants_order(call: &Expr) -> bool {
    let lacks_one = |it: &Expr| Ok(missing_order(&mut it.clone()).is_some());
    matches!(call.exists(lacks_one), Ok(true))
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
    with_keys_named(plan, names, "__order")
}

/// The optimiser counts its names from the start again, so it needs another `prefix`.
fn with_keys_named(
    plan: &LogicalPlan,
    names: &AliasGenerator,
    prefix: &str,
) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let (input, mut outputs) = match plan {
        LogicalPlan::Sort(sort) => {
            let (mut columns, mut keys) = (columns_of(plan), sort.expr.clone());
            for key in &mut keys {
                let name = names.next(prefix);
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
        LogicalPlan::Unnest(it) => {
            let sorted = with_keys_named(&it.input, names, prefix)?;
            let unnested = sorted.map(|rows| unnest_in_order(it, rows, &|| names.next(prefix)));
            return unnested.transpose();
        }
        _ => return Ok(None),
    };
    let Some((input, keys)) = with_keys_named(input, names, prefix)? else {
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
        // It has yet to inherit the order.
        LogicalPlan::Window(ref it) if it.window_expr.iter().any(wants_order) => {
            Ok(Transformed::no(plan))
        }
        LogicalPlan::Projection(_)
        | LogicalPlan::SubqueryAlias(_)
        | LogicalPlan::Filter(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Union(_) => plan.map_children(unsorted),
        _ => Ok(Transformed::no(plan)),
    }
}
