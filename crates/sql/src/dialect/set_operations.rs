//! `EXCEPT ALL` and `INTERSECT ALL`.
//!
//! DataFusion plans them as an anti join and a semi join on all columns, which keep every copy of a
//! row or none. We number the copies of each row on both sides, and join on that number as well:
//! the third copy on the left then has a partner only if the right has three.

use std::sync::Arc;

use datafusion::{
    common::{NullEquality, Result, alias::AliasGenerator, tree_node::Transformed},
    functions_window::expr_fn::row_number,
    logical_expr::{
        Distinct, Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, LogicalPlanBuilder, ident,
    },
};

use super::correlation::columns_of;

pub(super) fn count_copies(
    plan: LogicalPlan,
    names: &AliasGenerator,
) -> Result<Transformed<LogicalPlan>> {
    let join = match &plan {
        // The SQL planner makes such joins only for set operations. Without ALL, the left is
        // distinct.
        LogicalPlan::Join(join)
            if join.null_equality == NullEquality::NullEqualsNull
                && matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti)
                && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_))) =>
        {
            join
        }
        _ => return Ok(Transformed::no(plan)),
    };
    let numbered = |side: &Arc<LogicalPlan>| -> Result<_> {
        let name = names.next("__copy");
        let number = row_number()
            .partition_by(columns_of(side))
            .build()?
            .alias(&name);
        let side = LogicalPlanBuilder::from(side.clone())
            .window([number])?
            .build()?;
        Ok((Arc::new(side), ident(name)))
    };
    let ((left, left_number), (right, right_number)) =
        (numbered(&join.left)?, numbered(&join.right)?);
    let on: Vec<(Expr, Expr)> = join
        .on
        .iter()
        .cloned()
        .chain([(left_number, right_number)])
        .collect();
    let counting = Join::try_new(
        left,
        right,
        on,
        None,
        join.join_type,
        join.join_constraint,
        join.null_equality,
        false,
    )?;
    let rows = LogicalPlanBuilder::from(LogicalPlan::Join(counting)).project(columns_of(&plan))?;
    Ok(Transformed::yes(rows.build()?))
}
