//! Keeps one query from taking a node's stack, memory or threads.
//!
//! DataFusion trusts its SQL. Planning cannot be interrupted and is exponential in several ways, and much of what it
//! allocates while running is outside its memory pool. So each stage is bounded before it starts:
//!
//! | before | module | bounds |
//! |---|---|---|
//! | and while parsing | `parse` | tokens, and the parser's backtracking |
//! | planning | `syntax`, `breadth` | depth, types, and size with every `WITH` and alias written out |
//! | optimising | `weight` | size with every column's definition written out |
//! | a function is called | `functions`, `cost` | the bytes that it can return |
//! | a window is evaluated | `windows` | the bytes that its aggregates return |
//! | an operator takes a batch | `taps` | the bytes that it can make of it, or keep |
//!
//! The last three charge a `meter`. `tests::hostile` has a query for each bound.

mod breadth;
mod cost;
mod functions;
mod meter;
mod parse;
mod sizes;
mod syntax;
mod taps;
mod weight;
mod windows;

use std::sync::Arc;

use datafusion::{
    common::tree_node::TreeNodeRecursion,
    execution::{SessionState, context::SQLOptions},
    logical_expr::LogicalPlan,
};
use tokio::time::Instant;

pub(crate) use self::meter::working_memory;
pub(super) use self::{functions::limit_folding, meter::Meter, taps::tap_operators};
use crate::error::{QueryError, Result};

/// Grouping under a limit allocates room for that many groups at once.
const PREALLOCATED_GROUPS_MAX: usize = 100_000;

/// A plan that only reads, and that the optimiser can be trusted with.
pub(super) async fn plan(state: &SessionState, sql: &str, deadline: Instant) -> Result<LogicalPlan> {
    let statement = parse::parse(sql, deadline)?;
    syntax::check(&statement)?;
    let plan = state.statement_to_plan(statement).await?;
    let read_only = SQLOptions::new().with_allow_ddl(false).with_allow_dml(false).with_allow_statements(false);
    read_only.verify_plan(&plan).map_err(|_| not_a_read())?;
    weight::check(&plan)?;
    Ok(plan)
}

/// Makes an optimised plan charge `meter`, and keeps the physical optimiser from what would not.
pub(super) fn meter(plan: LogicalPlan, state: &mut SessionState, meter: &Arc<Meter>) -> Result<LogicalPlan> {
    plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Limit(_))
            && node.fetch()?.unwrap_or(0).saturating_add(node.skip()?.unwrap_or(0)) > PREALLOCATED_GROUPS_MAX
        {
            state.config_mut().options_mut().optimizer.enable_topk_aggregation = false;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(functions::meter_calls(plan, meter)?)
}

fn not_a_read() -> QueryError {
    QueryError::Invalid("SQL can only read: use SELECT".to_owned())
}

fn too_complex(why: impl std::fmt::Display) -> QueryError {
    QueryError::Invalid(format!("the SQL is too complex: {why}"))
}
