//! Makes DataFusion forget which columns are constant or equal, where it gets that wrong.
//!
//! It uses such knowledge to leave out sorts. An outer join or a `ROLLUP` puts NULLs into a
//! constant column, and DataFusion goes on believing it constant. Around other joins, unions and
//! windows, its rules disagree on which sorts are needed. So each of those operators gets one above
//! it that passes every batch on and promises nothing about the values.
//!
//! It also believes that some expressions, such as `x OR NULL`, keep the order of their operands. So a sort is
//! never told of its input's order, and nor is a `GROUP BY` or a merge join that has a sort below it.
//! Nor may their own sort sink below a limit, where it would drop as many rows as the `OFFSET` skips.

use std::{fmt, sync::Arc};

use datafusion::{
    common::{
        Result, Statistics,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    config::ConfigOptions,
    execution::{SendableRecordBatchStream, TaskContext},
    physical_expr::{EquivalenceProperties, PhysicalExpr},
    physical_optimizer::PhysicalOptimizerRule,
    physical_plan::{
        ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
        StatisticsArgs,
        aggregates::{AggregateExec, AggregateInputMode},
        joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec},
        limit::GlobalLimitExec,
        sorts::sort::SortExec,
        union::UnionExec,
        windows::{BoundedWindowAggExec, WindowAggExec},
    },
};

/// It must run before the rules that place sorts.
#[derive(Debug)]
pub(super) struct ForgetEquivalences;

impl PhysicalOptimizerRule for ForgetEquivalences {
    fn name(&self) -> &str {
        "forget_equivalences"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let covered = plan.transform_up(|step| {
            let forget_inputs = |step: Arc<dyn ExecutionPlan>| {
                step.map_children(|input| Ok(Transformed::yes(ForgetExec::over(input))))
            };
            let step = match trusts_order(&step)? {
                true => forget_inputs(step)?.data,
                false => step,
            };
            if step.is::<WindowAggExec>() || step.is::<BoundedWindowAggExec>() {
                return Ok(forget_inputs(step)?.update_data(ForgetExec::over));
            }
            Ok(if mixes_rows(&step) {
                Transformed::yes(ForgetExec::over(step))
            } else {
                Transformed::yes(step)
            })
        });
        Ok(covered?.data)
    }
}

fn trusts_order(step: &Arc<dyn ExecutionPlan>) -> Result<bool> {
    let reads_rows = |it: &AggregateExec| it.mode().input_mode() == AggregateInputMode::Raw;
    let may_stream = step.is::<SortMergeJoinExec>() || step.downcast_ref().is_some_and(reads_rows);
    let is_at_risk =
        |it: &Arc<dyn ExecutionPlan>| Ok(it.is::<SortExec>() || it.is::<GlobalLimitExec>());
    Ok(step.is::<SortExec>() || may_stream && step.exists(is_at_risk)?)
}

fn mixes_rows(step: &Arc<dyn ExecutionPlan>) -> bool {
    step.is::<HashJoinExec>()
        || step.is::<NestedLoopJoinExec>()
        || step.is::<SortMergeJoinExec>()
        || step.is::<CrossJoinExec>()
        || step.is::<UnionExec>()
        || step
            .downcast_ref()
            .is_some_and(|it: &AggregateExec| it.group_expr().has_grouping_set())
}

#[derive(Debug)]
pub struct ForgetExec {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
}

impl ForgetExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let known = input.properties();
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(known.partitioning.partition_count()),
            known.emission_type,
            known.boundedness,
        );
        Arc::new(Self {
            input,
            properties: Arc::new(properties),
        })
    }
}

impl ExecutionPlan for ForgetExec {
    fn name(&self) -> &str {
        "ForgetExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0)))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(inputs[0].clone())
    }
}

impl DisplayAs for ForgetExec {
    fn fmt_as(&self, _: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
