//! Keeps `ORDER BY` on the output that it names.
//!
//! In `SELECT b AS a, a AS c FROM (...) ORDER BY a`, DataFusion looks for `a` among the expressions
//! before the names, finds the second, and sorts by `c`. It does so for a position too, and for a
//! cast of `a` that is grouped by. So a column that has another output's name is wrapped in
//! `coalesce`, which the optimiser takes off again.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::{
    ast::{Expr, Ident, Query, SelectItem, SetExpr, Statement, VisitMut, VisitorMut},
    dialect::GenericDialect,
    parser::Parser,
};

pub(crate) fn hide_namesakes(statement: &mut Statement) {
    let _ = statement.visit(&mut Namesakes);
}

struct Namesakes;

impl VisitorMut for Namesakes {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if query.order_by.is_some() {
            hide_in(&mut query.body);
        }
        ControlFlow::Continue(())
    }
}

fn hide_in(body: &mut SetExpr) {
    let items = match body {
        SetExpr::Select(select) => &mut select.projection,
        SetExpr::Query(inner) => return hide_in(&mut inner.body),
        _ => return,
    };
    let alias = |item: &SelectItem| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias.value.to_lowercase()),
        _ => None,
    };
    let aliases: Vec<_> = items.iter().map(alias).collect();
    for (item, own) in items.iter_mut().zip(&aliases) {
        if let SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr) = item
            && let name @ Some(_) = column_of(expr, false).map(|it| it.value.to_lowercase())
            && name != *own
            && aliases.contains(&name)
            && let Ok(mut parser) =
                Parser::new(&GenericDialect).try_with_sql(&format!("coalesce({expr})"))
            && let Ok(hidden) = parser.parse_expr()
        {
            *expr = hidden;
        }
    }
}

/// The column that the planner could take it for.
fn column_of(expr: &Expr, is_cast: bool) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) if is_cast => parts.last(),
        Expr::Nested(inner) => column_of(inner, is_cast),
        Expr::Cast { expr, .. } => column_of(expr, true),
        _ => None,
    }
}
