//! Makes SQL mean what the standard says, where DataFusion alone would answer wrongly.
//!
//! A query is either answered rightly or refused by the name of the construct. Each module deals
//! with one class of mistake:
//!
//! | module | DataFusion alone | here |
//! |---|---|---|
//! | `clauses` | parses the clauses of many dialects, and ignores some | they are refused |
//! | `subqueries` | forgets that `IN` can be NULL, and moves conditions past any operator | we turn subqueries into joins ourselves, for a closed list of shapes |
//! | `set_operations` | plans `EXCEPT ALL` and `INTERSECT ALL` without counting copies | copies are numbered |
//! | `simplifier` | applies identities of two-valued logic | it cannot see the operands |
//! | `order_by` | sorts by a column that has the name of the output that was meant | that column is hidden |
//! | `overflow` | lets integers wrap around | they are checked |
//! | `table_arguments` | folds them unchecked | what could overflow is refused |
//! | `distinct_on` | filters before it picks | it becomes a window |
//! | `equivalences` | leaves out sorts of columns that were constant before an outer join | it is made to forget them |
//! | `rules` | moves filters and joins where they mean something else | those rules skip such plans |
//!
//! `crates/stratum/tests/e2e/python/differential.py` checks the result against DuckDB.

mod clauses;
mod correlation;
mod distinct_on;
mod equivalences;
mod opaque;
mod order_by;
mod overflow;
mod rules;
mod set_operations;
mod simplifier;
mod subqueries;
mod table_arguments;

use std::fmt::Display;

use datafusion::{
    common::{DataFusionError, Result, alias::AliasGenerator, tree_node::TreeNodeRecursion},
    logical_expr::{LogicalPlan, ScalarUDF},
};
use stratum_scan::QueryError;

pub(super) use self::{
    clauses::check_clauses,
    equivalences::ForgetExec,
    order_by::hide_namesakes,
    overflow::CheckOverflow,
    rules::{cautious_rules, optimizer_rules, physical_rules},
};

/// Corrects a plan as it comes from the SQL planner, before its types are coerced.
pub(super) fn correct(plan: LogicalPlan) -> Result<LogicalPlan> {
    let names = &AliasGenerator::new();
    let plan = plan.transform_up_with_subqueries(|node| {
        distinct_on::by_row_number(node, names)?
            .transform_data(|node| set_operations::count_copies(node, names))
    })?;
    // Upwards, so that a subquery has none of its own left when it is reached.
    let plan = plan
        .data
        .transform_up_with_subqueries(|node| subqueries::into_joins(node, names))?;
    Ok(plan
        .data
        .transform_up_with_subqueries(subqueries::make_nullable)?
        .data)
}

/// For a plan that has failed: refuses it by name if it still refers to an outer query.
pub(super) fn check_decorrelated(plan: &LogicalPlan) -> Result<()> {
    let check = |node: &LogicalPlan| match node.contains_outer_reference() {
        true => Err(unsupported(
            "this reference to an outer query",
            correlation::USE_A_JOIN,
        )),
        false => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply_with_subqueries(check).map(drop)
}

/// Those that the corrections leave in a plan.
pub(super) fn functions() -> impl Iterator<Item = ScalarUDF> {
    use self::{opaque::Opaque, overflow::Checked};
    let checked = [Checked::Add, Checked::Subtract, Checked::Multiply].map(ScalarUDF::from);
    let opaque = [Opaque::Nullable, Opaque::Repeated].map(ScalarUDF::from);
    checked.into_iter().chain(opaque)
}

fn unsupported(construct: impl Display, advice: &str) -> DataFusionError {
    QueryError::Invalid(format!("{construct} is not supported: {advice}")).into()
}
