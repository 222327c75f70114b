//! `x ~ a || b`, which PostgreSQL reads as `(x ~ a) || b`, a text such as `trueb`.
//!
//! Our parser takes `a || b` for the pattern. As a condition nothing else can be meant, and PostgreSQL has no
//! answer. Anywhere else it has another, so the statement is refused.

use std::{collections::HashSet, ops::ControlFlow, ptr};

use datafusion::{
    common::Result,
    sql::sqlparser::ast::{
        BinaryOperator, Expr, JoinConstraint, Select, Statement, UnaryOperator, Visitor,
    },
};

use super::{joins::kind_of, syntax::within_parentheses, unsupported, walk::walk};

pub(super) fn check(statement: &Statement) -> Result<()> {
    match walk(statement, &mut Conditions::default()) {
        ControlFlow::Continue(()) => Ok(()),
        ControlFlow::Break(()) => Err(unsupported(
            "x ~ a || b outside a condition",
            "write x ~ (a || b)",
        )),
    }
}

/// The addresses of the expressions that are known to be conditions.
#[derive(Default)]
struct Conditions(HashSet<*const Expr>);

impl Conditions {
    fn add<'e>(&mut self, all: impl IntoIterator<Item = &'e Expr>) {
        (self.0).extend(all.into_iter().map(within_parentheses).map(ptr::from_ref));
    }
}

impl Visitor for Conditions {
    type Break = ();

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        let clauses = [&select.selection, &select.having, &select.qualify];
        self.add(clauses.into_iter().flatten());
        for join in select.from.iter().flat_map(|it| &it.joins) {
            if let Some((JoinConstraint::On(test), ..)) = kind_of(&join.join_operator) {
                self.add([test]);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        use BinaryOperator::*;
        match expr {
            Expr::BinaryOp {
                left,
                op: And | Or,
                right,
            } => self.add([&**left, right]),
            Expr::UnaryOp {
                op: UnaryOperator::Not,
                expr,
            } => self.add([&**expr]),
            Expr::Case {
                operand: None,
                conditions,
                ..
            } => self.add(conditions.iter().map(|it| &it.condition)),
            Expr::Function(call) => self.add(call.filter.as_deref()),
            Expr::BinaryOp {
                op:
                    PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch | PGLikeMatch
                    | PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch,
                right,
                ..
            } if matches!(
                **right,
                Expr::BinaryOp {
                    op: StringConcat,
                    ..
                }
            ) && !self.0.contains(&ptr::from_ref(expr)) =>
            {
                return ControlFlow::Break(());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
