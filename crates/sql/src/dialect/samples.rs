//! Keeps a condition such as `random() < 0.1` where it was written.
//!
//! It names no column, so DataFusion would move it below any operator. Below a `GROUP BY` it would
//! sample the rows and not the groups.

use std::sync::Arc;

use datafusion::{
    common::Result,
    logical_expr::{
        Expr, Filter, LogicalPlan,
        utils::{conjunction, split_conjunction},
    },
};

/// `None` unless `plan` is a run of filters with such a condition, or a join with one. Then the same
/// rows, with those conditions in one filter on top, and the rest below it, from where they may move.
pub(super) fn set_apart(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let (mut input, mut conditions) = (plan, Vec::new());
    while let LogicalPlan::Filter(filter) = input {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        input = &filter.input;
    }
    if !conditions.iter().any(|it| it.is_volatile()) {
        let draws =
            matches!(input, LogicalPlan::Join(join) if join.filter.iter().any(Expr::is_volatile));
        return Ok(draws.then(|| plan.clone()));
    }
    let (drawn, others): (Vec<_>, _) = conditions.into_iter().cloned().partition(Expr::is_volatile);
    let mut rows = input.clone();
    for condition in [others, drawn].into_iter().filter_map(conjunction) {
        rows = LogicalPlan::Filter(Filter::try_new(condition, Arc::new(rows))?);
    }
    Ok(Some(rows))
}
