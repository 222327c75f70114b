//! Makes the corrections that depend on the types of operands.
//!
//! Most run after type coercion and before any constant is folded. Each of those keeps the type and
//! the name of what it replaces, so no schema changes.

use datafusion::{
    common::{
        DFSchema, Result,
        tree_node::{Transformed, TreeNode},
    },
    config::ConfigOptions,
    logical_expr::{Expr, LogicalPlan, expr_rewriter::NamePreserver, utils::merge_schema},
    optimizer::AnalyzerRule,
};

use super::{aggregates, calls, casts, floats, guards, keys, numbers, overflow, regexes};

/// Looks at the top of an expression, whose operands have been corrected.
type Correction = fn(Expr, &DFSchema) -> Result<Transformed<Expr>>;

const BEFORE_COERCION: &[Correction] = &[
    aggregates::drop_needless_order,
    calls::shift,
    calls::keep_zoneless,
    casts::quoted_results,
    keys::order_windows,
    numbers::widen_averages,
    numbers::widen_products,
];
const AFTER_COERCION: &[Correction] = &[
    overflow::checked,
    numbers::exactly,
    casts::correct,
    keys::compare,
    calls::correct,
    floats::correct,
    regexes::correct,
    calls::null_flags,
    aggregates::correct,
    guards::correct,
];

pub(super) fn before_coercion(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let corrected = expressions(node, BEFORE_COERCION)?;
    // A correction may have made a number wider, which the operators above it must know of.
    let mut fields = corrected.data.schema().fields().iter();
    match fields.any(|it| it.data_type().is_numeric()) {
        true => corrected.map_data(LogicalPlan::recompute_schema),
        false => Ok(corrected),
    }
}

#[derive(Debug)]
pub(crate) struct TypedCorrections;

impl AnalyzerRule for TypedCorrections {
    fn name(&self) -> &str {
        "typed_corrections"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let corrected = plan.transform_up_with_subqueries(|node| {
            expressions(node, AFTER_COERCION)?.transform_data(keys::compare_keys)
        });
        Ok(corrected?.data)
    }
}

fn expressions(node: LogicalPlan, corrections: &[Correction]) -> Result<Transformed<LogicalPlan>> {
    let (schema, names) = (merge_schema(&node.inputs()), NamePreserver::new(&node));
    let correct = |expr| {
        let mut all = corrections.iter();
        all.try_fold(Transformed::no(expr), |expr, correct| {
            expr.transform_data(|it| correct(it, &schema))
        })
    };
    let mut column = |expr: Expr| {
        let name = names.save(&expr);
        let corrected = expr.transform_up(correct)?;
        Ok(match corrected.transformed {
            true => corrected.update_data(|it| name.restore(it)),
            false => corrected,
        })
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut column),
        _ => column(expr),
    })
}
