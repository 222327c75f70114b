//! Keeps one query from taking a node's stack, memory or threads.
//!
//! DataFusion trusts its SQL. Planning never yields and is exponential in several ways, and much of
//! what it allocates while running is outside its memory pool. So each stage is bounded before it
//! starts:
//!
//! | before | module | bounds |
//! |---|---|---|
//! | and while parsing | `parse` | tokens, and the parser's backtracking |
//! | planning | `syntax`, `types` | depth, types, and size with every `WITH` and alias written out |
//! | a pattern is used | `patterns` | the memory of one search, and what the optimiser may compile or search |
//! | optimising | `weight` | size with every column's definition written out |
//! | a rule is applied | `optimising` | the time of many rules |
//! | a function is called | `functions`, `cost` | the bytes that it can return |
//! | a text is searched | `searches`, `width` | the time of one search |
//! | a text is searched again | `matches` | the time of many searches |
//! | a nested value is passed on | `buffers` | the buffers that it refers to |
//! | a window is evaluated | `windows` | the bytes that its aggregates return |
//! | an operator takes a batch | `taps` | the bytes that it can make of it, or keep |
//!
//! What happens while the query runs answers to a `meter`. `tests::hostile` has a query for each
//! bound.

mod buffers;
mod cost;
mod functions;
mod matches;
mod meter;
mod names;
mod operators;
mod optimising;
mod parse;
mod patterns;
mod refusal;
mod searches;
mod sizes;
mod syntax;
mod taps;
mod types;
mod weight;
mod width;
mod windows;
mod wrapper;

use std::sync::Arc;

use datafusion::{
    common::tree_node::TreeNodeRecursion,
    execution::{SessionState, context::SQLOptions},
    logical_expr::LogicalPlan,
    prelude::SessionContext,
    sql::{parser::Statement, sqlparser::ast},
};
use stratum_scan::Result;
use tokio::time::Instant;

pub(crate) use self::meter::working_memory;
use self::refusal::not_a_read;
pub(super) use self::{
    meter::Meter,
    operators::AS_IT_IS,
    optimising::{optimize, optimizer_rules},
    taps::tap_operators,
};
use crate::dialect;

/// Grouping under a limit allocates room for that many groups at once.
const PREALLOCATED_GROUPS_MAX: usize = 100_000;

pub(super) fn register(context: &SessionContext) {
    context.add_analyzer_rule(Arc::new(weight::AfterCoercion));
    context.add_analyzer_rule(Arc::new(functions::HidePatterns));
    functions::limit_folding(context);
    for check in patterns::Check::ALL {
        context.register_udf(check.into());
    }
}

/// A plan that only reads, and that the optimiser can be trusted with.
pub(super) async fn plan(
    state: &SessionState,
    sql: &str,
    deadline: Instant,
) -> Result<LogicalPlan> {
    let mut statement = parse::parse(sql, deadline)?;
    let query = query_of(&mut statement)?;
    patterns::have_checked(query);
    syntax::check(query, state)?;
    types::check(query)?;
    dialect::check_clauses(query, state)?;
    let plan = state.statement_to_plan(statement).await?;
    let read_only = SQLOptions::new()
        .with_allow_ddl(false)
        .with_allow_dml(false)
        .with_allow_statements(false);
    read_only.verify_plan(&plan).map_err(|_| not_a_read())?;
    weight::check(&plan)?;
    let plan = dialect::correct(plan)?;
    Ok(plan)
}

/// Makes an optimised plan charge `meter`, and keeps the physical optimiser from what would not.
pub(super) fn meter(
    plan: LogicalPlan,
    state: &mut SessionState,
    meter: &Arc<Meter>,
) -> Result<LogicalPlan> {
    plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Limit(_))
            && node
                .fetch()?
                .unwrap_or(0)
                .saturating_add(node.skip()?.unwrap_or(0))
                > PREALLOCATED_GROUPS_MAX
        {
            state
                .config_mut()
                .options_mut()
                .optimizer
                .enable_topk_aggregation = false;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(functions::meter_calls(plan, meter)?)
}

fn query_of(statement: &mut Statement) -> Result<&mut ast::Statement> {
    match statement {
        Statement::Explain(explain) => query_of(&mut explain.statement),
        Statement::Statement(query) => Ok(query),
        _ => Err(not_a_read()),
    }
}
