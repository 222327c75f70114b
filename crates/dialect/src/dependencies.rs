//! Makes DataFusion forget which columns determine others.
//!
//! It notes that the keys of a `GROUP BY` determine the row, and then adds keys to later groups,
//! drops keys of groups and sorts, narrows windows' frames, and leaves out a `DISTINCT` or a join.
//! But it goes on believing so after an `unnest` or a join has repeated the rows. Our tables have no
//! keys, so little is lost without these *functional dependencies*. They are taken from each table
//! in `FROM` as it is planned, and from the whole plan before each rule that would use them.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema, FunctionalDependencies, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{Distinct, LogicalPlan},
    optimizer::{OptimizerConfig, OptimizerRule},
};

pub(super) fn forget(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(|mut node| {
        if node.schema().functional_dependencies().is_empty() {
            return Ok(Transformed::no(node));
        }
        let schema = match &mut node {
            LogicalPlan::Aggregate(it) => Some(&mut it.schema),
            LogicalPlan::Distinct(Distinct::On(it)) => Some(&mut it.schema),
            LogicalPlan::Join(it) => Some(&mut it.schema),
            LogicalPlan::Projection(it) => Some(&mut it.schema),
            LogicalPlan::RecursiveQuery(it) => Some(&mut it.schema),
            LogicalPlan::SubqueryAlias(it) => Some(&mut it.schema),
            LogicalPlan::TableScan(it) => Some(&mut it.projected_schema),
            LogicalPlan::Union(it) => Some(&mut it.schema),
            LogicalPlan::Unnest(it) => Some(&mut it.schema),
            LogicalPlan::Window(it) => Some(&mut it.schema),
            // The others have their input's schema.
            _ => None,
        };
        let Some(schema) = schema else {
            return Ok(Transformed::no(node));
        };
        let none = FunctionalDependencies::empty();
        *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(none)?);
        Ok(Transformed::yes(node))
    })
}

/// Whether nothing in the plan repeats rows, so that its dependencies are true.
pub(super) fn hold_in(plan: &LogicalPlan) -> Result<bool> {
    let repeats = |node: &LogicalPlan| {
        Ok(matches!(
            node,
            LogicalPlan::Join(_) | LogicalPlan::Unnest(_) | LogicalPlan::RecursiveQuery(_)
        ))
    };
    Ok(!plan.exists(repeats)?)
}

#[derive(Debug)]
pub(super) struct ForgetDependencies;

impl OptimizerRule for ForgetDependencies {
    fn name(&self) -> &str {
        "forget_dependencies"
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        forget(plan)
    }
}
