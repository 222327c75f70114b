//! `DISTINCT ON`, as the rows whose `row_number()` is 1 within their key.
//!
//! DataFusion's own plan takes the `first_value` of each column. It fails if a column is selected
//! twice, and its optimiser filters the rows before they are picked.
//!
//! Where the query's own `ORDER BY` leaves a tie, that of its subquery picks the row.

use std::sync::Arc;

use datafusion::{
    common::{Result, alias::AliasGenerator, tree_node::Transformed},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, DistinctOn, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, ident, lit,
    },
};

use super::{correlation::columns_of, ordered_input::with_keys};

pub(super) fn by_row_number(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Distinct(Distinct::On(distinct)) = plan else {
        return Ok(Transformed::no(plan));
    };
    let DistinctOn {
        on_expr,
        select_expr,
        sort_expr,
        input,
        schema: _,
    } = distinct;
    // The planner has checked that the order starts with the keys.
    let mut order = sort_expr.unwrap_or_else(|| {
        on_expr
            .iter()
            .map(|key| key.clone().sort(true, false))
            .collect()
    });
    let sorted = with_keys(&input, names)?;
    let (input, inherited) = sorted.unwrap_or_else(|| (Arc::unwrap_or_clone(input), Vec::new()));
    let mut columns = columns_of(&input);
    for key in &mut order {
        let name = names.next("__key");
        columns.push(std::mem::replace(&mut key.expr, ident(&name)).alias(name));
    }
    let keys: Vec<Expr> = order
        .iter()
        .take(on_expr.len())
        .map(|key| key.expr.clone())
        .collect();
    let (name, number) = (
        names.next("__row"),
        row_number()
            .partition_by(keys)
            .order_by([order.clone(), inherited].concat())
            .build()?,
    );
    let numbered = LogicalPlanBuilder::from(input)
        .project(columns)?
        .window([number.alias(&name)])?;
    let first = numbered.filter(ident(name).eq(lit(1_u64)))?.sort(order)?;
    Ok(Transformed::yes(first.project(select_expr)?.build()?))
}
