//! Keeps a join without an equality right when its first input does not fit in memory.
//!
//! DataFusion then runs that input a second time, into a file, and joins it block by block. That
//! goes wrong in three ways. Most operators yield nothing, or only their rest, when they are run
//! again. Each partition of the second input reports the unmatched rows of the first for itself. And
//! the unmatched rows of the second input are lost if the last block is full.
//!
//! So in a plan for speed, a second run fails for want of memory, and the statement gets the frugal
//! plan. There the first input is recorded, the second has one partition, and a right join is turned
//! into a left one. A full join cannot be, and has to fit in memory.

use std::sync::Arc;

use datafusion::{
    common::{
        JoinType, Result,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        ExecutionPlan, ExecutionPlanProperties, coalesce_partitions::CoalescePartitionsExec,
        joins::NestedLoopJoinExec,
    },
};

use super::{
    frugal,
    replay::{Replay, ReplayExec},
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
