//! Keeps a join without an equality right when its first input does not fit in memory.
//!
//! DataFusion then runs that input a second time, into a file, and joins it block by block. That
//! goes wrong in three ways. Most operators yield nothing, or only their rest, when they are run
//! again. Each partition of the second input reports the unmatched rows of the first for itself. And
//! the unmatched rows of the second input are lost if the last block is full.
//!
//! So in a plan for speed, a second run fails for want of memory, and the statement gets the frugal
//! plan. There the first input is recorded, the second has one partition, and a right join is turned
//! into a left one. A full join is split into a left join and an anti join.

use std::sync::Arc;

use datafusion::{
    common::{
        JoinType, Result, ScalarValue,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, ident, lit},
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        ExecutionPlan, ExecutionPlanProperties, coalesce_partitions::CoalescePartitionsExec,
        joins::NestedLoopJoinExec,
    },
};

use super::{
    correlation::columns_of,
    frugal,
    recursion::reads_last_round,
    replay::{Replay, ReplayExec},
    with_queries::settled,
};

/// It must run after the rules that move or partition a join's inputs.
#[derive(Debug)]
pub(super) struct GuardNestedLoops;

impl PhysicalOptimizerRule for GuardNestedLoops {
    fn name(&self) -> &str {
        "guard_nested_loops"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        options: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        use JoinType::{Full, Right, RightAnti, RightMark, RightSemi};
        let is_frugal = frugal::is_frugal(options);
        let turned = plan.transform_up(|step| match step.downcast_ref::<NestedLoopJoinExec>() {
            Some(join)
                if is_frugal
                    && matches!(join.join_type(), Right | RightAnti | RightMark | RightSemi) =>
            {
                Ok(Transformed::yes(join.swap_inputs()?))
            }
            _ => Ok(Transformed::no(step)),
        })?;
        let guarded = turned.data.transform_up(|step| {
            let Some(join) = step.downcast_ref::<NestedLoopJoinExec>() else {
                return Ok(Transformed::no(step));
            };
            let (first, second) = (merged(join.left()), join.right());
            let inputs = match is_frugal && *join.join_type() != Full {
                true => vec![
                    ReplayExec::over(first, Replay::Own(Arc::default())),
                    merged(second),
                ],
                false => vec![ReplayExec::over(first, Replay::Never), second.clone()],
            };
            let mut inputs = inputs.into_iter();
            step.map_children(|old| Ok(Transformed::yes(inputs.next().unwrap_or(old))))
        });
        Ok(guarded?.data)
    }
}

fn merged(input: &Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
    match input.output_partitioning().partition_count() {
        1 => input.clone(),
        _ => Arc::new(CoalescePartitionsExec::new(input.clone())),
    }
}

/// `a FULL JOIN b` is `a LEFT JOIN b`, and the rows of `b` that have no partner.
#[derive(Debug)]
pub(super) struct SplitFullJoins;

impl OptimizerRule for SplitFullJoins {
    fn name(&self) -> &str {
        "split_full_joins"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let join = match &plan {
            LogicalPlan::Join(join)
                if join.join_type == JoinType::Full
                    && join.on.is_empty()
                    && frugal::is_frugal(&config.options())
                    && !join.filter.iter().any(Expr::is_volatile)
                    && !plan.exists(|node| Ok(reads_last_round(node)))? =>
            {
                join
            }
            _ => return Ok(Transformed::no(plan)),
        };
        let (left, right) = (settled(&join.left)?, settled(&join.right)?);
        let columns = plan.schema().columns();
        let names = columns
            .iter()
            .map(|_| config.alias_generator().next("__full"));
        let names: Vec<_> = names.collect();
        let part = |first: &LogicalPlan, second: &LogicalPlan, kind, values: Vec<Expr>| {
            let on = join.filter.clone().unwrap_or(lit(true));
            LogicalPlanBuilder::from(first.clone())
                .join_on(second.clone(), kind, [on])?
                .project(
                    values
                        .into_iter()
                        .zip(&names)
                        .map(|(it, name)| it.alias(name)),
                )?
                .build()
        };
        let mut padded = Vec::new();
        for field in left.schema().fields() {
            padded.push(lit(ScalarValue::try_new_null(field.data_type())?));
        }
        padded.extend(columns_of(&right));
        let outputs = (names.iter().zip(columns))
            .map(|(name, column)| ident(name).alias_qualified(column.relation, column.name));
        let rows =
            LogicalPlanBuilder::from(part(&left, &right, JoinType::Left, columns_of(&plan))?)
                .union(part(&right, &left, JoinType::LeftAnti, padded)?)?;
        Ok(Transformed::yes(rows.project(outputs)?.build()?))
    }
}
