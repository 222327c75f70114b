//! Finds the column that a key of `USING` or `NATURAL` means, where it is named without a table.
//!
//! The planner keeps both tables' columns, so at first the name is ambiguous to it. It then looks in
//! the outer queries, and takes a column of that name from one of them. Only if there is none does it
//! come back to the join. No hook sees a name as it is planned, but one sees each operator. So a name
//! that may be a key is made the operand of an operator of our own, which [`resolve`] takes off again.

use std::{
    borrow::Cow,
    ops::{ControlFlow, RangeInclusive},
};

use datafusion::{
    common::{DFSchema, Result},
    logical_expr::{self, ident, planner::RawBinaryExpr},
    sql::sqlparser::ast::{
        AccessExpr, BinaryOperator, Expr, Ident, JoinConstraint, Query, Select, Statement,
        TableFactor, TableWithJoins, Value, Visit, VisitMut, Visitor, VisitorMut,
    },
};
use itertools::Itertools;

use super::{
    joins::{at_depths, is_same, kind_of, name_of},
    syntax::take,
    unsupported,
};
use crate::pushdown::text_of;

/// Its right operand is NULL if the join is in the name's own query. If the name is in a subquery, it
/// lists the tables of the join's query and of all within that. Any other table lies too far out.
const MARK: &str = "bare key";

/// It must be the last change to the syntax, since the others look for bare names.
pub(crate) fn mark_bare_keys(statement: &mut Statement) {
    let _ = VisitMut::visit(statement, &mut Marks);
}

/// `None` for any other operator than ours.
pub(super) fn resolve(
    operation: &RawBinaryExpr,
    schema: &DFSchema,
) -> Result<Option<logical_expr::Expr>> {
    let RawBinaryExpr { op, left, right } = operation;
    if !matches!(op, BinaryOperator::Custom(it) if it == MARK) {
        return Ok(None);
    }
    let logical_expr::Expr::OuterReferenceColumn(_, column) = left else {
        return Ok(Some(left.clone()));
    };
    if schema.has_column_with_unqualified_name(&column.name) {
        return Ok(Some(ident(&column.name)));
    }
    if let (Some(near), Some(table)) = (text_of(right), &column.relation)
        && !near.lines().any(|it| it == table.table().to_lowercase())
    {
        let construct = "a bare key of an outer query's USING or NATURAL";
        return Err(unsupported(construct, "put its table's name before it"));
    }
    Ok(Some(left.clone()))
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

    fn is_empty(&self) -> bool {
        self.named.is_empty() && !self.is_natural
    }

    /// Marks the names that lie within so many subqueries of `part`.
    fn mark(&self, part: &mut impl VisitMut, depths: RangeInclusive<usize>, operand: &Value) {
        at_depths(depths, part, |expr| match expr {
            Expr::Identifier(name)
                if self.is_natural || self.named.iter().any(|it| is_same(it, name)) =>
            {
                *expr = Expr::BinaryOp {
                    left: take(expr).into(),
                    op: BinaryOperator::Custom(MARK.to_owned()),
                    right: Expr::value(operand.clone()).into(),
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

/// The names of its tables, at any depth, one on each line.
fn tables_in(part: &impl Visit) -> Value {
    struct Names(Vec<String>);
    impl Visitor for Names {
        type Break = ();

        fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
            self.0
                .extend(name_of(table).map(|it| it.value.to_lowercase()));
            ControlFlow::Continue(())
        }
    }
    let mut names = Names(Vec::new());
    let _ = part.visit(&mut names);
    Value::SingleQuotedString(names.0.into_iter().unique().join("\n"))
}

struct Marks;

impl VisitorMut for Marks {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let keys = query.body.as_select().map(Keys::of);
        if let Some(keys) = keys.filter(|it| !it.is_empty()) {
            let near = tables_in(query);
            keys.mark(&mut query.order_by, 0..=0, &Value::Null);
            keys.mark(&mut query.order_by, 1..=usize::MAX, &near);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let keys = Keys::of(select);
        if !keys.is_empty() {
            let near = tables_in(select);
            keys.mark(select, 0..=0, &Value::Null);
            // A table in `FROM` does not see the join that it is part of.
            let from = std::mem::take(&mut select.from);
            keys.mark(select, 1..=usize::MAX, &near);
            select.from = from;
        }
        ControlFlow::Continue(())
    }
}
