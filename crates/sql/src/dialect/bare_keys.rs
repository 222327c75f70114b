//! Finds the column that a key of `USING` or `NATURAL` means, where it is named without a table.
//!
//! The planner keeps both tables' columns, so at first the name is ambiguous to it. It then looks in
//! the outer queries, and takes a column of that name from one of them. Only if there is none does it
//! come back to the join. No hook sees a name as it is planned, but one sees each operator. So a name
//! that may be a key is made the operand of an operator of our own, which [`resolve`] takes off again.

use std::{borrow::Cow, ops::ControlFlow};

use datafusion::{
    common::{DFSchema, Result},
    logical_expr::{self, ident, planner::RawBinaryExpr},
    sql::sqlparser::ast::{
        AccessExpr, BinaryOperator, Expr, Ident, JoinConstraint, Query, Select, Statement,
        TableFactor, TableWithJoins, VisitMut, VisitorMut,
    },
};
use itertools::Itertools;

use super::{
    joins::{at_depth, is_same, kind_of},
    syntax::{number, take},
    unsupported,
};

/// The join is in the name's own query.
const OWN: &str = "own key";
/// The join is in the query around that.
const OUTER: &str = "outer key";

/// It must be the last change to the syntax, since the others look for bare names.
pub(crate) fn mark_bare_keys(statement: &mut Statement) {
    let _ = statement.visit(&mut Marks);
}

/// `None` for any other operator than ours.
pub(super) fn resolve(
    operation: &RawBinaryExpr,
    schema: &DFSchema,
) -> Result<Option<logical_expr::Expr>> {
    let mark = match &operation.op {
        BinaryOperator::Custom(it) if it == OWN || it == OUTER => it,
        _ => return Ok(None),
    };
    Ok(Some(match &operation.left {
        logical_expr::Expr::OuterReferenceColumn(_, column) => {
            if schema.has_column_with_unqualified_name(&column.name) {
                ident(&column.name)
            } else if mark == OUTER {
                let construct = "a bare key of an outer query's USING";
                return Err(unsupported(construct, "put its table's name before it"));
            } else {
                operation.left.clone()
            }
        }
        other => other.clone(),
    }))
}

/// A bare key of `USING` is a column of both tables, and has no type until the planner picks the left
/// one. In this schema it has that one's already. Any other such name is refused later, as ambiguous.
pub(super) fn typed(schema: &DFSchema) -> Result<Cow<'_, DFSchema>> {
    let all = || schema.fields().iter();
    let shared = all().map(|it| it.name()).duplicates();
    let keys =
        Vec::from_iter(shared.filter_map(|name| all().find(|it| it.name() == name).cloned()));
    if keys.is_empty() {
        return Ok(Cow::Borrowed(schema));
    }
    let mut wider = DFSchema::from_unqualified_fields(keys.into(), Default::default())?;
    wider.merge(schema);
    Ok(Cow::Owned(wider))
}

#[derive(Default)]
struct Keys {
    named: Vec<Ident>,
    /// Any name may then be a key.
    is_natural: bool,
}

impl Keys {
    fn of(select: &Select) -> Self {
        let mut keys = Self::default();
        select.from.iter().for_each(|it| keys.add(it));
        keys
    }

    fn add(&mut self, from: &TableWithJoins) {
        for join in &from.joins {
            match kind_of(&join.join_operator) {
                Some((JoinConstraint::Using(keys), ..)) => {
                    let names = keys.iter().filter_map(|it| it.0.first()?.as_ident());
                    self.named.extend(names.cloned());
                }
                Some((JoinConstraint::Natural, ..)) => self.is_natural = true,
                _ => {}
            }
        }
        for table in (from.joins.iter().map(|it| &it.relation)).chain([&from.relation]) {
            if let TableFactor::NestedJoin {
                table_with_joins, ..
            } = table
            {
                self.add(table_with_joins);
            }
        }
    }

    /// Marks the names in `part` itself, or with `OUTER` those in its subqueries.
    fn mark(&self, part: &mut impl VisitMut, mark: &str) {
        let marks_all = self.is_natural && mark == OWN;
        if self.named.is_empty() && !marks_all {
            return;
        }
        at_depth((mark == OUTER).into(), part, |expr| match expr {
            Expr::Identifier(name)
                if marks_all || self.named.iter().any(|it| is_same(it, name)) =>
            {
                *expr = Expr::BinaryOp {
                    left: take(expr).into(),
                    op: BinaryOperator::Custom(mark.to_owned()),
                    right: number(0).into(),
                };
            }
            // The parts of `t.attributes['k']` are not names of their own.
            Expr::CompoundFieldAccess { root, access_chain } => {
                if matches!(access_chain[..], [AccessExpr::Dot(_), ..]) {
                    unmark(root);
                }
                for access in access_chain {
                    if let AccessExpr::Dot(part) = access {
                        unmark(part);
                    }
                }
            }
            _ => {}
        });
    }
}

fn unmark(expr: &mut Expr) {
    if let Expr::BinaryOp {
        left,
        op: BinaryOperator::Custom(_),
        ..
    } = expr
    {
        *expr = take(left);
    }
}

struct Marks;

impl VisitorMut for Marks {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let Some(keys) = query.body.as_select().map(Keys::of) {
            keys.mark(&mut query.order_by, OWN);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let keys = Keys::of(select);
        keys.mark(select, OWN);
        // A table in `FROM` does not see the join that it is part of.
        let from = std::mem::take(&mut select.from);
        keys.mark(select, OUTER);
        select.from = from;
        ControlFlow::Continue(())
    }
}
