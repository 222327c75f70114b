//! DataFusion's simplifier of expressions, kept from the identities that do not hold in SQL.
//!
//! It turns `a IN (1, 2) AND a IN (3, 4)` into false, though that is NULL when `a` is, and
//! `-a & a` into 0. All such rules match on the form of an operator's operands. So while the
//! simplifier runs, each of those operands is wrapped in a function that returns its argument. It
//! still simplifies inside each, folds constants and finds equal operands, but cannot combine their
//! parts.

use std::sync::Arc;

use datafusion::{
    common::{
        DFSchema, Result, ScalarValue,
        tree_node::{Transformed, TreeNode},
    },
    logical_expr::{
        BinaryExpr, Expr, LogicalPlan, Operator, expr::InList, expr_rewriter::NamePreserver,
        simplify::SimplifyContext, utils::merge_schema,
    },
    optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule, simplify_expressions::ExprSimplifier},
};
use itertools::Itertools;

use super::opaque::Opaque;

#[derive(Debug)]
pub(super) struct Simplifier;

impl OptimizerRule for Simplifier {
    fn name(&self) -> &str {
        "simplify_expressions"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let schema = match &plan {
            LogicalPlan::TableScan(scan) => {
                DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
            }
            _ => merge_schema(&plan.inputs()),
        };
        let context = SimplifyContext::builder()
            .with_schema(Arc::new(schema))
            .with_config_options(config.options())
            .with_query_execution_start_time(config.query_execution_start_time());
        // The sides of a join's keys must stay where they are.
        let simplifier = ExprSimplifier::new(context.build())
            .with_canonicalize(!matches!(plan, LogicalPlan::Join(_)));
        rewrite_keeping_names(plan, |expr| {
            let simple = simplifier.simplify(expr.transform_up(hide_operands)?.data)?;
            Ok(simple.transform_up(reveal)?.data)
        })
    }
}

/// Rewrites each expression of `plan`. Those of a grouping set are columns of their own.
pub(super) fn rewrite_keeping_names(
    plan: LogicalPlan,
    mut rewrite: impl FnMut(Expr) -> Result<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&plan);
    let mut column = |expr: Expr| {
        let name = names.save(&expr);
        Ok(Transformed::yes(name.restore(rewrite(expr)?)))
    };
    plan.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut column),
        _ => column(expr),
    })
}

fn hide_operands(mut expr: Expr) -> Result<Transformed<Expr>> {
    use Operator::{And, BitwiseAnd, BitwiseOr, BitwiseXor, Modulo, Or};
    let hide = |expr| Ok(Transformed::yes(Opaque::Same.around(expr)));
    // It turns some regular expressions into other tests, as `.*` into `IS NOT NULL`.
    if let Some(pattern) = pattern_of(&mut expr) {
        *pattern = Opaque::Volatile.around(std::mem::take(pattern));
        return Ok(Transformed::yes(expr));
    }
    // Folded into a constant, it would no longer be nullable.
    if let Expr::ScalarFunction(call) = &mut expr
        && Opaque::Nullable.is(call)
    {
        call.args[0] = Opaque::Volatile.around(std::mem::take(&mut call.args[0]));
        return Ok(Transformed::yes(expr));
    }
    // It takes `a XOR a` for 0, even if `a` is NULL.
    if let Expr::BinaryExpr(it) = &mut expr
        && it.op == BitwiseXor
        && it.left.any_column_refs()
    {
        *it.left = Opaque::Volatile.around(std::mem::take(&mut it.left));
    }
    // It takes `a % 1` for 0, even if `a` is a decimal.
    if let Expr::BinaryExpr(it) = &mut expr
        && it.op == Modulo
        && (it.left.any_column_refs() || draws(&it.left))
    {
        *it.right = Opaque::Volatile.around(std::mem::take(&mut it.right));
    }
    // It turns a search of a list into `IN`, which is NULL and not false if the list has a NULL.
    if let Expr::ScalarFunction(call) = &mut expr
        && call.name() == "array_has"
        && may_have_null(&call.args[0])
    {
        call.args[0] = Opaque::Volatile.around(std::mem::take(&mut call.args[0]));
        return Ok(Transformed::yes(expr));
    }
    match &expr {
        Expr::BinaryExpr(BinaryExpr { op: And | Or, .. }) => {
            expr.map_children(|operand| match operand {
                // Their own operands are hidden already.
                Expr::BinaryExpr(BinaryExpr { op: And | Or, .. }) => Ok(Transformed::no(operand)),
                _ => hide(operand),
            })
        }
        // It takes a minus sign, inside or around these, for the complement.
        Expr::BinaryExpr(BinaryExpr {
            op: BitwiseAnd | BitwiseOr | BitwiseXor,
            ..
        }) => hide(expr.map_children(hide)?.data),
        // Comparing the items one by one would draw the operand again for each.
        Expr::InList(test) if draws(&test.expr) => hide(expr),
        // A list is searched by its items' bits, in which -0.0 is not 0.0.
        Expr::InList(test) if test.list.iter().any(is_float) => {
            as_equalities(test.clone(), |_| true).transform_up(hide_operands)
        }
        // A `CASE` of booleans is turned into ANDs and ORs, so a list is hidden wherever it is.
        Expr::InList(_) => hide(expr),
        // It would put two bounds on `x` in the place of `floor(x) = 1`. A derived bound may only prune.
        Expr::ScalarFunction(call) if call.name() == "floor" => hide(expr),
        // It would compare what is cast instead, even if the cast gives NULL.
        Expr::TryCast(_) => hide(expr),
        // It takes `power(a, log(a, b))` for `b`, whatever `a` is.
        Expr::ScalarFunction(call) if matches!(call.name(), "log" | "power") => {
            expr.map_children(hide)
        }
        // It drops their NULL arguments, even if none is left.
        Expr::ScalarFunction(call) if matches!(call.name(), "concat" | "concat_ws") => {
            expr.map_children(hide)
        }
        _ => Ok(Transformed::no(expr)),
    }
}

/// Whether it calls a function such as `random`.
fn draws(expr: &Expr) -> bool {
    let is_one = |node: &Expr| {
        Ok(node.is_volatile_node()
            && matches!(node, Expr::ScalarFunction(call) if !Opaque::Volatile.is(call) && !Opaque::Repeated.is(call)))
    };
    matches!(expr.exists(is_one), Ok(true))
}

fn may_have_null(list: &Expr) -> bool {
    let may_be_null = |node: &Expr| {
        Ok(match node {
            Expr::Literal(ScalarValue::List(items), _) => items.values().null_count() > 0,
            Expr::Literal(value, _) => value.is_null(),
            Expr::ScalarFunction(call) => call.name() != "make_array",
            Expr::Cast(_) => false,
            _ => true,
        })
    };
    !matches!(list.exists(may_be_null), Ok(false))
}

fn pattern_of(expr: &mut Expr) -> Option<&mut Expr> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    match expr {
        Expr::BinaryExpr(BinaryExpr {
            op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
            right,
            ..
        }) => Some(right),
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => call.args.get_mut(1),
        _ => None,
    }
}

fn reveal(expr: Expr) -> Result<Transformed<Expr>> {
    let may_vary = |item: &Expr| item.as_literal().is_none();
    Ok(match expr {
        Expr::ScalarFunction(mut call) if Opaque::Same.is(&call) || Opaque::Volatile.is(&call) => {
            Transformed::yes(call.args.remove(0))
        }
        // Given one time and a column of formats, it would use the first format for every row.
        Expr::ScalarFunction(mut call)
            if call.name() == "to_char" && !may_vary(&call.args[0]) && may_vary(&call.args[1]) =>
        {
            call.args[0] = Opaque::Repeated.around(call.args[0].clone());
            Transformed::yes(Expr::ScalarFunction(call))
        }
        // To find out whether a list is constant, DataFusion evaluates it on no rows. A `CASE`
        // passes.
        Expr::InList(test) if test.list.iter().any(may_vary) => {
            Transformed::yes(as_equalities(test, may_vary))
        }
        other => Transformed::no(other),
    })
}

fn is_float(item: &Expr) -> bool {
    match item {
        Expr::Cast(cast) => cast.field.data_type().is_floating(),
        _ => item
            .as_literal()
            .is_some_and(|it| it.data_type().is_floating()),
    }
}

/// The same test, with the items that are `picked` compared one by one. There must be some.
fn as_equalities(mut test: InList, picked: impl Fn(&Expr) -> bool) -> Expr {
    let items: Vec<_> = test.list.extract_if(.., |item| picked(item)).collect();
    let (operand, negated) = ((*test.expr).clone(), std::mem::take(&mut test.negated));
    let others = (!test.list.is_empty()).then_some(Expr::InList(test));
    let tests = items
        .into_iter()
        .map(|item| operand.clone().eq(item))
        .chain(others);
    let any = tests.tree_reduce(Expr::or).expect("an item was picked");
    if negated { !any } else { any }
}
