//! Finds the statements that draw a conclusion from the absence of rows.
//!
//! If a scan leaves a damaged file out, `NOT IN`, `EXCEPT` or an outer join takes its rows not to exist. A
//! partial answer may lack rows, but must not have false ones, so such a statement is never partial.

use datafusion::{
    common::{
        Result,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    logical_expr::{Expr, JoinType, LogicalPlan},
};

/// For an optimised plan, in which any other subquery has become a join or a scalar one.
pub(crate) fn rests_on_absence(plan: &LogicalPlan) -> Result<bool> {
    let is_subquery = |it: &Expr| matches!(it, Expr::ScalarSubquery(_));
    let stop_at_one = |node: &LogicalPlan| {
        let mut is_one = matches!(node, LogicalPlan::Join(join)
            if !matches!(join.join_type, JoinType::Inner | JoinType::LeftSemi | JoinType::RightSemi));
        for expr in node.expressions() {
            // One that is only shown is as partial as any other aggregate.
            let is_shown = matches!(node, LogicalPlan::Projection(_))
                && is_subquery(&expr.clone().unalias_nested().data);
            is_one |= !is_shown && expr.exists(|it| Ok(is_subquery(it)))?;
        }
        Ok(match is_one {
            true => TreeNodeRecursion::Stop,
            false => TreeNodeRecursion::Continue,
        })
    };
    Ok(plan.apply_with_subqueries(stop_at_one)? == TreeNodeRecursion::Stop)
}
