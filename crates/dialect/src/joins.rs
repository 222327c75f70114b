//! Spells out `count(t.*)` beside an outer join, which the planner takes for `count(*)`.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, JoinConstraint, JoinOperator,
    Query, Select, SelectItem, SetExpr, Statement, TableFactor, TableWithJoins, VisitMut,
    VisitorMut,
};
use datafusion::sql::sqlparser::{dialect::GenericDialect, parser::Parser};

use super::walk::walk_mut;

pub fn spell_out_joins(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut Joins);
}

/// Its constraint, and whether it pads its left and its right side with NULLs.
pub(super) fn kind_of(join: &JoinOperator) -> Option<(&JoinConstraint, bool, bool)> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match join {
        Join(it) | Inner(it) | CrossJoin(it) => Some((it, false, false)),
        Left(it) | LeftOuter(it) => Some((it, false, true)),
        Right(it) | RightOuter(it) => Some((it, true, false)),
        FullOuter(it) => Some((it, true, true)),
        _ => None,
    }
}

pub(super) fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table {
            alias: Some(alias), ..
        }
        | TableFactor::Derived {
            alias: Some(alias), ..
        } => Some(&alias.name),
        TableFactor::Table {
            name, args: None, ..
        } => name.0.last()?.as_ident(),
        _ => None,
    }
}

fn is_same(a: &Ident, b: &Ident) -> bool {
    let folded = |it: &Ident| match it.quote_style {
        Some(_) => it.value.clone(),
        None => it.value.to_lowercase(),
    };
    folded(a) == folded(b)
}

fn column(table: &TableFactor, name: &Ident) -> Option<Expr> {
    let parts = vec![name_of(table)?.clone(), name.clone()];
    Some(Expr::CompoundIdentifier(parts))
}

/// Even one of a table would show a column that we add.
fn has_any_star(select: &Select) -> bool {
    (select.projection.iter()).any(|it| {
        matches!(
            it,
            SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)
        )
    })
}

struct Joins;

impl VisitorMut for Joins {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let SetExpr::Select(select) = &mut *query.body
            && !has_any_star(select)
        {
            in_own_query(&mut query.order_by, |it| {
                count_a_column(it, &mut select.from)
            });
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if !has_any_star(select) {
            let mut from = std::mem::take(&mut select.from);
            in_own_query(select, |it| count_a_column(it, &mut from));
            select.from = from;
        }
        ControlFlow::Continue(())
    }
}

/// Whether a join in `from` can give a row in which that table has none.
pub(super) fn may_be_padded(table: &Ident, from: &[TableWithJoins]) -> bool {
    from.iter().any(|from| {
        let is_padded_within = |it: &TableFactor| match it {
            TableFactor::NestedJoin {
                table_with_joins, ..
            } => may_be_padded(table, std::slice::from_ref(table_with_joins)),
            _ => false,
        };
        let mut is_on_the_left = may_hold(&from.relation, table);
        is_padded_within(&from.relation)
            || from.joins.iter().any(|join| {
                let (_, pads_left, pads_right) =
                    kind_of(&join.join_operator).unwrap_or((&JoinConstraint::None, true, true));
                let is_on_the_right = may_hold(&join.relation, table);
                let is_padded = pads_left && is_on_the_left || pads_right && is_on_the_right;
                is_on_the_left |= is_on_the_right;
                is_padded || is_padded_within(&join.relation)
            })
    })
}

/// Whether it may be that table, or a join in parentheses that has it.
fn may_hold(relation: &TableFactor, table: &Ident) -> bool {
    match relation {
        TableFactor::NestedJoin {
            table_with_joins: from,
            alias: None,
        } => (from.joins.iter().map(|it| &it.relation))
            .chain([&from.relation])
            .any(|it| may_hold(it, table)),
        _ => name_of(relation).is_none_or(|name| is_same(name, table)),
    }
}

/// `count(t.*)` counts the rows that have one of `t`. So that table gets a column which is never NULL.
fn count_a_column(expr: &mut Expr, from: &mut [TableWithJoins]) {
    let Expr::Function(function) = expr else {
        return;
    };
    if let FunctionArguments::List(list) = &mut function.args
        && list.duplicate_treatment.is_none()
        && let [FunctionArg::Unnamed(argument)] = &mut list.args[..]
        && let FunctionArgExpr::QualifiedWildcard(name) = argument
        && let Some(name) = name.0.last().and_then(|it| it.as_ident())
        && may_be_padded(name, from)
        && let Some(table) = (from.iter_mut())
            .flat_map(|it| {
                (it.joins.iter_mut().map(|it| &mut it.relation)).chain([&mut it.relation])
            })
            .find(|it| name_of(it).is_some_and(|it| is_same(it, name)))
        && let Some(mark) = marked(table)
    {
        *argument = FunctionArgExpr::Expr(mark);
    }
}

/// Makes `t` into `(SELECT *, 1 AS "t.*" FROM t) AS t`, unless it is that already. Returns the column.
fn marked(table: &mut TableFactor) -> Option<Expr> {
    let name = name_of(table)?.clone();
    let mark = Ident::with_quote('"', format!("{}.*", name.value.to_lowercase()));
    let start = format!("(SELECT *, 1 AS {mark} FROM ");
    if !table.to_string().contains(&start) {
        let parser = Parser::new(&GenericDialect).try_with_sql(&format!("{start}t) AS {name}"));
        let mut around = parser.ok()?.parse_table_factor().ok()?;
        if let TableFactor::Derived {
            lateral, subquery, ..
        } = &mut around
            && let SetExpr::Select(select) = &mut *subquery.body
        {
            if let TableFactor::Derived { lateral: inner, .. } = table {
                *lateral = std::mem::take(inner);
            }
            std::mem::swap(&mut select.from[0].relation, table);
        }
        *table = around;
    }
    column(table, &mark)
}

/// Edits each expression that is not in a subquery.
fn in_own_query(part: &mut impl VisitMut, edit: impl FnMut(&mut Expr)) {
    struct Own<F>(F, usize);
    impl<F: FnMut(&mut Expr)> VisitorMut for Own<F> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.1 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.1 -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.1 == 0 {
                self.0(expr);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(part, &mut Own(edit, 0));
}
