//! Lets the deadline stop a join.
//!
//! A timeout can only stop a task that yields, and DataFusion yields as it takes batches from a
//! scan. But a join can pair billions of rows out of one such batch. If it passes them on, it must
//! yield as it does; if its condition drops them, the condition must look at the clock.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::{
    common::{
        Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{ColumnarValue, Join, LogicalPlan, Volatility, create_udf},
    physical_plan::{ExecutionPlan, coop::CooperativeExec},
};
use stratum_scan::QueryError;
use tokio::time::Instant;

pub(super) fn check_deadline_in_joins(plan: LogicalPlan, deadline: Instant) -> Result<LogicalPlan> {
    let check = move |condition: &[ColumnarValue]| {
        if Instant::now() < deadline {
            Ok(condition[0].clone())
        } else {
            Err(QueryError::Deadline.into())
        }
    };
    // Volatile, so that no rule moves it out of the join.
    let in_time = create_udf(
        "in_time",
        vec![DataType::Boolean],
        DataType::Boolean,
        Volatility::Volatile,
        Arc::new(check),
    );
    let checked = plan.transform_up_with_subqueries(|node| {
        let LogicalPlan::Join(join) = node else {
            return Ok(Transformed::no(node));
        };
        let filter = join.filter.map(|condition| in_time.call(vec![condition]));
        Ok(Transformed::yes(LogicalPlan::Join(Join { filter, ..join })))
    });
    Ok(checked?.data)
}

pub(super) fn yield_after_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let yielding = plan.transform_up(|step| {
        let joins = step.children().len() > 1;
        Ok(if joins {
            Transformed::yes(Arc::new(CooperativeExec::new(step)) as _)
        } else {
            Transformed::no(step)
        })
    });
    Ok(yielding?.data)
}
