//! Aggregates of distinct values.
//!
//! Each of DataFusion's aggregates must see to `DISTINCT` itself. Some, such as `corr`, ignore it, and
//! all go by the bits of an interval. So any but those that are known to be right is given only the
//! first copy of each value, as in the plan for little memory.

use datafusion::{
    common::{
        DFSchema, Result,
        alias::AliasGenerator,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, LogicalPlan},
};

use super::{frugal, keys::has_intervals, unsupported};

/// They find distinct values themselves, or copies make no difference to them.
#[rustfmt::skip]
const RIGHT: &[&str] = &[
    "approx_distinct", "array_agg", "avg", "bit_and", "bit_or", "bool_and", "bool_or", "count",
    "first_value", "last_value", "max", "median", "min", "percentile_cont", "stddev_pop",
    "string_agg", "sum", "var", "var_pop",
];

pub(super) fn correct(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    if first_wrong(&plan)?.is_none() {
        return Ok(Transformed::no(plan));
    }
    let corrected = frugal::aggregate_first_copies(plan, names)?;
    match first_wrong(&corrected.data)? {
        None => Ok(corrected),
        Some(name) => Err(unsupported(
            format_args!("this {name}(DISTINCT ...) in a window, under ROLLUP or beside random()"),
            "use SELECT DISTINCT in a subquery",
        )),
    }
}

/// The name of an aggregate of this operator that DataFusion would get wrong.
fn first_wrong(plan: &LogicalPlan) -> Result<Option<String>> {
    let (LogicalPlan::Aggregate(_) | LogicalPlan::Window(_)) = plan else {
        return Ok(None);
    };
    let mut found = None;
    plan.apply_expressions(|expr| {
        expr.apply(|node| {
            found = found
                .take()
                .or(name_if_wrong(node, plan.inputs()[0].schema()));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(found)
}

fn name_if_wrong(expr: &Expr, schema: &DFSchema) -> Option<String> {
    let (name, values) = match expr {
        Expr::AggregateFunction(it) if it.params.distinct => (it.func.name(), &it.params.args),
        Expr::WindowFunction(it) if it.params.distinct => (it.fun.name(), &it.params.args),
        _ => return None,
    };
    // These can take an interval's key in its place.
    let goes_by_bits = !matches!(name, "count" | "max" | "min")
        && values.iter().any(|it| has_intervals(it, schema));
    (goes_by_bits || !RIGHT.contains(&name)).then(|| name.to_owned())
}
