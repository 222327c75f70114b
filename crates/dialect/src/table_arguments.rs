//! Refuses arithmetic that could overflow in the arguments of a table function, such as `range`.
//!
//! DataFusion folds those while it plans, and does not say that an overflow kept it from that. So they may only add,
//! subtract and multiply literal integers, which is checked here, and intervals, and add days to today.

use std::ops::ControlFlow;

use datafusion::{
    common::{DataFusionError, Result},
    sql::sqlparser::ast::{
        BinaryOperator, Expr, Statement, TableFactor, UnaryOperator, Value, Visitor,
    },
};

use super::{
    unsupported,
    walk::{visit_expressions, walk},
};

pub(super) fn check(statement: &Statement) -> Result<()> {
    walk(statement, &mut Tables)
        .break_value()
        .map_or(Ok(()), Err)
}

struct Tables;

impl Visitor for Tables {
    type Break = DataFusionError;

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<DataFusionError> {
        match table {
            TableFactor::Table { args, .. } => visit_expressions(args, check_one),
            TableFactor::Function { args, .. } => visit_expressions(args, check_one),
            _ => ControlFlow::Continue(()),
        }
    }
}

fn check_one(expr: &Expr) -> ControlFlow<DataFusionError> {
    use BinaryOperator::{Minus, Multiply, Plus};
    let is_interval = |it: &Expr| matches!(it, Expr::Interval(_));
    let is_today = |it: &Expr| matches!(it, Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("current_date"));
    let is_safe = match expr {
        Expr::BinaryOp {
            left,
            op: Plus | Minus,
            right,
        } if is_today(left) && integer(right).is_some_and(|it| i16::try_from(it).is_ok()) => true,
        Expr::BinaryOp {
            left,
            op: Plus | Minus | Multiply,
            right,
        } => is_interval(left) || is_interval(right) || integer(expr).is_some(),
        _ => true,
    };
    match is_safe {
        true => ControlFlow::Continue(()),
        false => ControlFlow::Break(unsupported(
            "arithmetic that may overflow, in the arguments of a table function,",
            "write its result",
        )),
    }
}

/// `None` unless it is made of literal integers, and fits in a BIGINT at every step.
fn integer(expr: &Expr) -> Option<i64> {
    match expr {
        Expr::Nested(inner) => integer(inner),
        Expr::UnaryOp {
            op: UnaryOperator::Minus,
            expr,
        } => integer(expr)?.checked_neg(),
        Expr::Value(literal) => match &literal.value {
            Value::Number(digits, _) => digits.parse().ok(),
            _ => None,
        },
        Expr::BinaryOp { left, op, right } => {
            let (left, right) = (integer(left)?, integer(right)?);
            match op {
                BinaryOperator::Plus => left.checked_add(right),
                BinaryOperator::Minus => left.checked_sub(right),
                BinaryOperator::Multiply => left.checked_mul(right),
                BinaryOperator::Divide => left.checked_div(right),
                _ => None,
            }
        }
        _ => None,
    }
}
