//! Keeps the names of the keys of `ROLLUP`, `CUBE` and `GROUPING SETS`.
//!
//! A computed key is named after its expression, and type coercion can change that: `day + 1` becomes
//! `day + 1 * 86400`. DataFusion then puts the old name on the whole set and not on the key, and the
//! plan is invalid. So each computed key gets its own name as an alias beforehand.

use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Expr, LogicalPlan},
};

pub(super) fn name_keys(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(groups) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let [Expr::GroupingSet(sets)] = &groups.group_expr[..] else {
        return Ok(Transformed::no(plan));
    };
    let keys = Vec::from_iter(sets.distinct_expr().into_iter().cloned().map(named));
    // The arguments of `grouping` are looked for among the keys, alias and all.
    let as_key = |argument: Expr| {
        let mut keys = keys.iter();
        let key = keys.find(|it| matches!(it, Expr::Alias(it) if *it.expr == argument));
        Ok(Transformed::yes(key.cloned().unwrap_or(argument)))
    };
    plan.map_expressions(|expr| {
        expr.transform_up(|node| match &node {
            Expr::GroupingSet(_) => node.map_children(|key| Ok(Transformed::yes(named(key)))),
            Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
                node.map_children(as_key)
            }
            _ => Ok(Transformed::no(node)),
        })
    })
}

fn named(key: Expr) -> Expr {
    match key {
        Expr::Column(_) | Expr::Alias(_) => key,
        _ => {
            let (table, name) = key.qualified_name();
            key.alias_qualified(table, name)
        }
    }
}
