//! Gives a `CASE`, an average, `lag`, `lead`, and `coalesce` and its like their final types as they are planned, since the
//! operators above them are planned by those.
//!
//! Until types are coerced, DataFusion takes a `CASE` to have the type of its first result, and so
//! `CASE WHEN a THEN 0 ELSE b / 4.0 END` for an integer. An average of decimals needs more places than it
//! would get, and `lag(a, 1, 0.5)` is no integer. So [`mark`] puts an operator around each, and [`plan`] is then asked about it with its types.

use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Field};
use datafusion::{
    common::{DFSchema, Result, plan_err},
    logical_expr::{
        Case, Cast, Expr, ExprSchemable, cast, planner::RawBinaryExpr,
        type_coercion::other::get_coerce_type_for_case_expression,
    },
    sql::sqlparser::ast::{self, BinaryOperator, UnaryOperator, Value},
};

use super::{
    calls, casts, decimals, numbers,
    set_operations::text_beside_number,
    syntax::{arguments, take},
    text_of,
    times::{INTERVAL, is_interval},
    unions,
    walk::visit_expressions_mut,
};

/// The operators that [`marked`] is given. No statement can spell them.
const CHOSEN: &str = "is chosen";
const AVERAGED: &str = "is averaged";
const SHIFTED: &str = "is shifted";
const NEGATED: &str = "is negated";
const MIXED: &str = "is mixed";
pub(super) const MADE_A_FLOAT: &str = "is made a float";
pub(super) const MADE_A_BIGINT: &str = "is made a bigint";
/// The name of the target field of a cast that [`implied`] makes.
const IMPLIED: &str = "implied";

/// Restates the top of `expr`, if it is one of those.
pub(super) fn mark(expr: &mut ast::Expr) {
    let is = |call: &ast::Function, names: &[&str]| {
        names.contains(&&*call.name.to_string().to_lowercase())
    };
    if let ast::Expr::Function(call) = expr
        && is(call, &["lag", "lead"])
        && arguments(call).len() == 3
    {
        *expr = marked(take(expr), SHIFTED);
    }
    let (operator, operand) = match expr {
        ast::Expr::Case { .. } => (CHOSEN, Some(expr)),
        ast::Expr::Function(call) if is(call, &["avg", "mean"]) => {
            (AVERAGED, arguments(call).pop())
        }
        ast::Expr::Function(call) if is(call, decimals::OF_ONE_TYPE) => (MIXED, Some(expr)),
        _ => return,
    };
    if let Some(operand) = operand {
        *operand = marked(take(operand), operator);
    }
}

/// For a statement with a minus sign that the planner refuses, as it does one before a difference of times.
pub fn mark_negations(statement: &mut ast::Statement) {
    let _ = visit_expressions_mut(statement, |expr| {
        if let ast::Expr::UnaryOp {
            op: UnaryOperator::Minus,
            expr: operand,
        } = expr
            && !matches!(**operand, ast::Expr::Value(_))
        {
            *expr = marked(take(operand), NEGATED);
        }
        ControlFlow::<()>::Continue(())
    });
}

pub(super) fn marked(operand: ast::Expr, operator: &str) -> ast::Expr {
    ast::Expr::BinaryOp {
        left: operand.into(),
        op: BinaryOperator::Custom(operator.to_owned()),
        right: ast::Expr::value(Value::Null).into(),
    }
}

/// The operand, if the operation is a mark.
pub(super) fn plan(operation: &mut RawBinaryExpr, schema: &DFSchema) -> Result<Option<Expr>> {
    let RawBinaryExpr { op, left, .. } = operation;
    match op {
        BinaryOperator::Custom(it) if it == CHOSEN => {
            typed_case(std::mem::take(left), schema).map(Some)
        }
        BinaryOperator::Custom(it) if it == AVERAGED => {
            Ok(Some(numbers::for_average(std::mem::take(left), schema)))
        }
        BinaryOperator::Custom(it) if it == SHIFTED => Ok(Some(
            calls::widen_shifted(std::mem::take(left), schema)?.data,
        )),
        BinaryOperator::Custom(it) if it == MIXED => Ok(Some(
            decimals::beside_floats(std::mem::take(left), schema)?.data,
        )),
        BinaryOperator::Custom(it) if it == MADE_A_FLOAT => {
            Ok(Some(implied(std::mem::take(left), DataType::Float64)))
        }
        BinaryOperator::Custom(it) if it == MADE_A_BIGINT => {
            Ok(Some(implied(std::mem::take(left), DataType::Int64)))
        }
        BinaryOperator::Custom(it) if it == NEGATED => match left.get_type(schema)? {
            own if is_interval(&own) => Ok(Some(-cast(std::mem::take(left), INTERVAL))),
            own if own.is_numeric() => Ok(Some(-std::mem::take(left))),
            own => plan_err!("{own} has no negative"),
        },
        _ => Ok(None),
    }
}

fn typed_case(case: Expr, schema: &DFSchema) -> Result<Expr> {
    let mut expr = casts::quoted_results(case, schema)?
        .transform_data(|it| unions::dates_beside_instants(it, schema))?
        .data;
    if let Expr::Case(case) = &mut expr {
        check_results(case, schema)?;
        let results = case.when_then_expr.iter_mut().map(|it| &mut *it.1);
        let results = results.chain(case.else_expr.as_deref_mut());
        decimals::make_floats(results.collect(), schema);
        widen_first(case, schema);
    }
    Ok(expr)
}

pub(super) fn implied(value: Expr, to: DataType) -> Expr {
    let field = Field::new(IMPLIED, to, true).into();
    Expr::Cast(Cast::new_from_field(value.into(), field))
}

/// Whether it stands for a coercion, and so says nothing of the type that its operand has in PostgreSQL.
pub(super) fn is_implied(cast: &Cast) -> bool {
    cast.field.name() == IMPLIED
}

/// DataFusion would make texts of the numbers, so that 99 comes after 1200. A quoted literal that is left
/// here is no number, and so is plainly meant as a label.
fn check_results(case: &Case, schema: &DFSchema) -> Result<()> {
    let results = || (case.when_then_expr.iter().map(|it| &it.1)).chain(&case.else_expr);
    let is = |it: &Expr, test: fn(&DataType) -> bool| it.get_type(schema).is_ok_and(|it| test(&it));
    match results().any(|it| is(it, DataType::is_numeric))
        && results().any(|it| text_of(it).is_none() && is(it, DataType::is_string))
    {
        true => Err(text_beside_number("CASE")),
        false => Ok(()),
    }
}

fn widen_first(case: &mut Case, schema: &DFSchema) -> Option<()> {
    let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
    let (mut first, mut types) = (None, Vec::new());
    for result in results.chain(&mut case.else_expr) {
        let data_type = result.get_type(schema).ok()?;
        if !data_type.is_null() {
            first.get_or_insert(result);
            types.push(data_type);
        }
    }
    let (first, own) = (first?, &types[0]);
    let common = numbers::real_among(&types)
        .or_else(|| get_coerce_type_for_case_expression(&types, None))?;
    let is_wider = match own {
        _ if own.is_numeric() => common.is_numeric(),
        DataType::Date32 => matches!(common, DataType::Timestamp(..)),
        _ => false,
    };
    if is_wider && common != *own {
        **first = implied(std::mem::take(first), common);
    }
    Some(())
}
