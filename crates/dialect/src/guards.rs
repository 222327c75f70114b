//! Keeps what can fail, as `CAST(body AS INT)` can, from the rows that a condition has ruled out.
//!
//! DataFusion works out an aggregate's arguments before its `FILTER`. And it turns a `CASE` of booleans
//! into `AND` and `OR`, whose operands are worked out for all rows. A correlated subquery becomes a join,
//! which is made for all rows too.

use datafusion::{
    common::{
        DFSchema, Result,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        Case, Expr, ExprSchemable, LogicalPlan, Operator, lit, utils::merge_schema, when,
    },
};

use super::{floats::FROM_SECONDS, simplifier::rewrite_keeping_names};

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (values, filter) = match &mut expr {
        Expr::AggregateFunction(call) if call.params.order_by.is_empty() => {
            (&mut call.params.args, &call.params.filter)
        }
        Expr::WindowFunction(call) => (&mut call.params.args, &call.params.filter),
        Expr::Case(case) if case.expr.is_none() => {
            let parts = (case.when_then_expr.iter()).flat_map(|(when, then)| [when, then]);
            let is_guard = parts
                .skip(1)
                .chain(&case.else_expr)
                .any(|it| may_fail(it, schema));
            // It leaves `CASE true WHEN ...` alone.
            case.expr = is_guard.then(|| lit(true).into());
            return Ok(Transformed::new_transformed(expr, is_guard));
        }
        _ => return Ok(Transformed::no(expr)),
    };
    let mut is_changed = false;
    if let Some(filter) = filter.as_deref().filter(|it| !it.is_volatile()) {
        for value in values.iter_mut().filter(|it| may_fail(it, schema)) {
            let mut guarded = when(filter.clone(), value.clone()).end()?;
            guarded = correct(guarded, schema)?.data;
            (*value, is_changed) = (guarded, true);
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

pub(super) fn may_fail(expr: &Expr, schema: &DFSchema) -> bool {
    let is_one = |node: &Expr| {
        Ok(match node {
            Expr::Cast(it) if !it.field.data_type().is_string() => {
                it.expr.any_column_refs() && it.expr.get_type(schema)?.is_string()
            }
            Expr::BinaryExpr(it) => {
                matches!(it.op, Operator::Divide | Operator::Modulo) && it.right.any_column_refs()
            }
            Expr::ScalarFunction(it) => it.name() == FROM_SECONDS.name && node.any_column_refs(),
            _ => false,
        })
    };
    matches!(expr.exists(is_one), Ok(true))
}

/// Only results are guarded. So if a later test of a `CASE` needs a guard, it and the rest become a `CASE`
/// in the `ELSE`.
pub(super) fn with_tests_nested(mut expr: Expr, schema: &DFSchema) -> Expr {
    if let Expr::Case(case) = &mut expr
        && !case.expr.as_ref().is_some_and(|it| it.is_volatile())
        && let Some(at) = (1..case.when_then_expr.len())
            .find(|at| needs_guard(&case.when_then_expr[*at].0, schema))
    {
        let rest = Case::new(
            case.expr.clone(),
            case.when_then_expr.split_off(at),
            case.else_expr.take(),
        );
        case.else_expr = Some(Expr::Case(rest).into());
    }
    expr
}

fn needs_guard(expr: &Expr, schema: &DFSchema) -> bool {
    let is_one = |it: &Expr| {
        Ok(is_subquery(it)
            && (within(it.clone(), &lit(true))?.transformed
                || before(it.clone(), &lit(true), schema)?.transformed))
    };
    matches!(expr.exists(is_one), Ok(true))
}

/// A guard repeats the tests of its `CASE`, which one with a subquery or `random()` cannot bear. So if
/// `expr` is a `CASE` that needs a guard, `plain` puts columns in the place of those.
pub(super) fn with_plain_tests(
    mut expr: Expr,
    schema: &DFSchema,
    mut plain: impl FnMut(Expr) -> Result<Expr>,
) -> Result<Expr> {
    let Expr::Case(case) = &mut expr else {
        return Ok(expr);
    };
    let results = case.when_then_expr.iter().map(|it| &it.1);
    if results
        .chain(&case.else_expr)
        .any(|it| needs_guard(it, schema))
    {
        let tests = case.when_then_expr.iter_mut().map(|it| &mut it.0);
        for test in case.expr.iter_mut().chain(tests) {
            if test.is_volatile() || has_subquery(test) {
                **test = plain(std::mem::take(&mut **test))?;
            }
        }
    }
    Ok(expr)
}

/// If `expr` is a `CASE` with a subquery in a result, an outer value which that divides by, or casts from
/// text, is made NULL for the rows that do not reach it. `schema` is that of the outer rows.
pub(super) fn guard_subqueries(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::Case(mut case) = expr else {
        return Ok(expr);
    };
    let tests = Vec::from_iter(case.when_then_expr.iter().map(|it| it.0.clone()));
    let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
    for (at, result) in results.chain(&mut case.else_expr).enumerate() {
        if !has_subquery(result) {
            continue;
        }
        let branches = tests.iter().take(at + 1).enumerate();
        let is_reached = Expr::Case(Case::new(
            // With an operand, it is not turned into `AND` and `OR`, which work out every test.
            case.expr.clone().or_else(|| Some(lit(true).into())),
            Vec::from_iter(branches.map(|(it, test)| (test.clone(), lit(it == at).into()))),
            Some(lit(at == tests.len()).into()),
        ));
        if !is_reached.is_volatile() && !has_subquery(&is_reached) {
            let guard = (is_reached.clone())
                .transform_up(|it| as_outer(it, schema))?
                .data;
            let guarded = std::mem::take(&mut **result).transform_up(|it| {
                within(it, &guard)?.transform_data(|it| before(it, &is_reached, schema))
            });
            **result = guarded?.data;
        }
    }
    Ok(Expr::Case(case))
}

pub(super) fn is_subquery(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    matches!(
        expr,
        ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_)
    )
}

pub(super) fn has_subquery(expr: &Expr) -> bool {
    matches!(expr.exists(|it| Ok(is_subquery(it))), Ok(true))
}

fn as_outer(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Column(column) = expr else {
        return Ok(Transformed::no(expr));
    };
    let (table, field) = schema.qualified_field_from_column(&column)?;
    Ok(Transformed::yes(Expr::OuterReferenceColumn(
        field.clone(),
        (table, field).into(),
    )))
}

/// Guards the value that `expr` compares with a subquery, if it does that.
fn before(mut expr: Expr, guard: &Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let value = match &mut expr {
        Expr::InSubquery(it) if may_fail(&it.expr, schema) => &mut *it.expr,
        Expr::SetComparison(it) if may_fail(&it.expr, schema) => &mut *it.expr,
        _ => return Ok(Transformed::no(expr)),
    };
    let value = within_guards(value, Expr::any_column_refs);
    *value = when(guard.clone(), std::mem::take(value)).end()?;
    Ok(Transformed::yes(expr))
}

/// Guards the operands within `expr`, if it is a subquery.
fn within(mut expr: Expr, guard: &Expr) -> Result<Transformed<Expr>> {
    let plan = match &mut expr {
        Expr::ScalarSubquery(it) => &mut it.subquery,
        Expr::Exists(it) => &mut it.subquery.subquery,
        Expr::InSubquery(it) => &mut it.subquery.subquery,
        Expr::SetComparison(it) => &mut it.subquery.subquery,
        _ => return Ok(Transformed::no(expr)),
    };
    let mut is_changed = false;
    let guarded = LogicalPlan::clone(plan).transform_up(|mut node| {
        let schema = merge_schema(&node.inputs());
        let mut guard_operand = |mut it: Expr| {
            let operand = match &mut it {
                Expr::BinaryExpr(it) if matches!(it.op, Operator::Divide | Operator::Modulo) => {
                    &mut it.right
                }
                Expr::Cast(it) if it.expr.get_type(&schema).is_ok_and(|it| it.is_string()) => {
                    &mut it.expr
                }
                _ => return Ok(Transformed::no(it)),
            };
            if operand.contains_outer() {
                let operand = within_guards(operand, Expr::contains_outer);
                *operand = when(guard.clone(), std::mem::take(operand)).end()?;
                is_changed = true;
            }
            Ok(Transformed::yes(it))
        };
        if node.contains_outer_reference() {
            node = rewrite_keeping_names(node, |it| Ok(it.transform_up(&mut guard_operand)?.data))?
                .data;
        }
        // What is guarded can be NULL.
        match is_changed {
            true => node.recompute_schema().map(Transformed::yes),
            false => Ok(Transformed::no(node)),
        }
    })?;
    if is_changed {
        *plan = guarded.data.into();
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// The guard of an inner `CASE` goes within that of the outer, which keeps rows from its tests too.
fn within_guards(operand: &mut Expr, varies: fn(&Expr) -> bool) -> &mut Expr {
    let is_guarded = matches!(operand, Expr::Case(it) if it.else_expr.is_none()
        && matches!(&it.when_then_expr[..], [(_, result)] if varies(result)));
    match (is_guarded, operand) {
        (true, Expr::Case(it)) => within_guards(&mut it.when_then_expr[0].1, varies),
        (_, operand) => operand,
    }
}
