//! Lets the deadline stop the optimiser, which never yields: each rule looks at the clock before
//! each step of a plan.

use std::sync::Arc;

use datafusion::{
    common::{Result, tree_node::Transformed},
    execution::SessionState,
    logical_expr::LogicalPlan,
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule},
};
use stratum_scan::QueryError;
use tokio::time::Instant;

use crate::dialect;

tokio::task_local! {
    /// Rules and functions are shared by all queries, and are told nothing of the one that they
    /// work on.
    static DEADLINE: Instant;
}

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

pub(crate) fn optimizer_rules() -> Vec<Rule> {
    dialect::optimizer_rules()
        .into_iter()
        .map(|rule| Arc::new(Timed(rule)) as Rule)
        .collect()
}

pub(crate) fn optimize(
    state: &SessionState,
    plan: &LogicalPlan,
    deadline: Instant,
) -> Result<LogicalPlan> {
    DEADLINE.sync_scope(deadline, || state.optimize(plan))
}

/// Outside the optimiser, it always passes.
pub(super) fn check_deadline() -> Result<()> {
    let is_late = DEADLINE
        .try_with(|deadline| Instant::now() >= *deadline)
        .unwrap_or(false);
    if is_late {
        Err(QueryError::Deadline.into())
    } else {
        Ok(())
    }
}

#[derive(Debug)]
struct Timed(Rule);

impl OptimizerRule for Timed {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        check_deadline()?;
        self.0.rewrite(plan, config)
    }
}
