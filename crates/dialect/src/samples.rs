//! Keeps a condition such as `random() < 0.1` where it was written.
//!
//! It names no column, so DataFusion would move it below any operator. Below a `GROUP BY` it would
//! sample the rows and not the groups.
//!
//! So too one that can fail and reads only the key of a join, as `CAST(b.k AS INT) > 0` does. DataFusion would
//! copy it to the other side, whose rows without a partner it was never meant for.

use std::sync::Arc;

use datafusion::{
    common::Result,
    logical_expr::{
        Expr, Filter, LogicalPlan,
        utils::{conjunction, merge_schema, split_conjunction},
    },
};

use super::guards::may_fail;

/// `None` unless `plan` is a run of filters with such a condition, or a join with one. Then the same
/// rows, with those conditions in one filter on top, and the rest below it, from where they may move.
pub(super) fn set_apart(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let (mut input, mut conditions) = (plan, Vec::new());
    while let LogicalPlan::Filter(filter) = input {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        input = &filter.input;
    }
    let stays = |it: &Expr| it.is_volatile() || may_fail_on_key(it, input);
    if !conditions.iter().any(|it| stays(it)) {
        let is_in_join = matches!(input, LogicalPlan::Join(join) if join.filter.iter().flat_map(split_conjunction).any(stays));
        return Ok(is_in_join.then(|| plan.clone()));
    }
    let (staying, others): (Vec<_>, _) = conditions.into_iter().cloned().partition(stays);
    let mut rows = input.clone();
    for condition in [others, staying].into_iter().filter_map(conjunction) {
        rows = LogicalPlan::Filter(Filter::try_new(condition, Arc::new(rows))?);
    }
    Ok(Some(rows))
}

fn may_fail_on_key(condition: &Expr, rows: &LogicalPlan) -> bool {
    let LogicalPlan::Join(join) = rows else {
        return false;
    };
    let pairs =
        (join.on.iter()).filter_map(|(left, right)| left.try_as_col().zip(right.try_as_col()));
    let keys = Vec::from_iter(pairs.flat_map(<[_; 2]>::from));
    (condition.column_refs().iter()).all(|it| keys.contains(it))
        && may_fail(condition, &merge_schema(&rows.inputs()))
}
