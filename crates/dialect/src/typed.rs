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
    optimizer::{AnalyzerRule, analyzer::type_coercion::TypeCoercion},
};

use super::{
    aggregates, calls, cast_list, cast_names, casts, decimals, floats, guards, keys, like_patterns,
    lists, numbers, overflow, powers, regexes, rows, signatures,
    times::{arithmetic, totals},
    unions,
};

/// Looks at the top of an expression, whose operands have been corrected.
type Correction = fn(Expr, &DFSchema) -> Result<Transformed<Expr>>;

/// For the first plan, in which every cast and test was written, and none has been added by us.
const AS_WRITTEN: &[Correction] = &[
    cast_names::drop_parentheses,
    casts::of_bytes,
    casts::of_seconds,
    decimals::keep_written_floats,
    rows::test_fields,
];
const BEFORE_COERCION: &[Correction] = &[
    aggregates::drop_needless_order,
    cast_list::check_compared,
    decimals::beside_floats,
    powers::correct,
    calls::widen_shifted,
    calls::shift,
    calls::retype,
    calls::write_items,
    arithmetic::add_as_intervals,
    arithmetic::quoted_bounds,
    totals::correct,
    unions::dates_beside_instants,
    casts::quoted_results,
    keys::order_windows,
    numbers::widen_mixed_reals,
];
const AFTER_COERCION: &[Correction] = &[
    signatures::check,
    casts::intervals_for_arrow,
    overflow::checked,
    numbers::exactly,
    decimals::exactly,
    casts::correct,
    keys::compare,
    calls::correct,
    floats::correct,
    numbers::keep_rounded_type,
    regexes::correct,
    like_patterns::undot,
    calls::null_flags,
    aggregates::correct,
    guards::correct,
    lists::empty_nulls,
];

pub(super) fn as_written(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    expressions(node, AS_WRITTEN)
}

pub(super) fn before_coercion(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let corrected = expressions(node, BEFORE_COERCION)?
        .transform_data(unions::cast_sides)?
        .transform_data(decimals::of_set_operation)?;
    // A correction may have changed a type, which the operators above it must know of.
    corrected.map_data(LogicalPlan::recompute_schema)
}

/// For a plan of one operator, which is not a part of the statement's.
pub(super) fn all_stages(node: LogicalPlan) -> Result<LogicalPlan> {
    let options = ConfigOptions::default();
    let node = as_written(node)?.transform_data(before_coercion)?.data;
    TypedCorrections.analyze(TypeCoercion::new().analyze(node, &options)?, &options)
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

pub(super) fn expressions(
    node: LogicalPlan,
    corrections: &[Correction],
) -> Result<Transformed<LogicalPlan>> {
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
