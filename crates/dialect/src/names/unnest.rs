//! Sorts the rows of a table before `unnest` spreads them, as PostgreSQL does.
//!
//! The planner cannot carry a sort key past an `unnest`, and a later sort would shuffle the items of a row.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
    Statement, TableFactor, VisitorMut,
};

use super::{
    outputs::{column_name, contains, has_window, implied_name},
    probe::{alias, all_but, all_of, query_of, subquery},
    scope::{ident, normalized},
    take_query,
};
use crate::{joins::name_of, syntax::within_parentheses, walk::walk_mut};

pub(super) fn has_unnest(expr: &Expr) -> bool {
    contains(
        expr,
        |it| matches!(it, Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("unnest")),
    )
}

/// For a query that [`sort_first`] cannot help, such as one of a join: its sort keys become further outputs,
/// which a query around it leaves out.
pub fn select_sort_keys(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut SelectSortKeys);
}

struct SelectSortKeys;

impl VisitorMut for SelectSortKeys {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let Some((select, keys)) = sorted_unnest(query) else {
            return ControlFlow::Continue(());
        };
        let (mut names, mut outputs) = (Vec::new(), Vec::new());
        for (at, key) in keys.iter_mut().enumerate() {
            if !may_be_output(&key.expr, select) {
                let alias = ident(&format!("⟨sort key {at}⟩"));
                let expr = std::mem::replace(&mut key.expr, Expr::Identifier(alias.clone()));
                names.push(alias.clone());
                outputs.push(SelectItem::ExprWithAlias { expr, alias });
            }
        }
        if !names.is_empty() {
            select.projection.extend(outputs);
            *query = query_of(all_but(&names, subquery(take_query(query))));
        }
        ControlFlow::Continue(())
    }
}

/// The parts of a query that has an `unnest` among its outputs, an `ORDER BY`, and no `DISTINCT`.
fn sorted_unnest(query: &mut Query) -> Option<(&mut Select, &mut [OrderByExpr])> {
    let (SetExpr::Select(select), OrderByKind::Expressions(keys)) =
        (&mut *query.body, &mut query.order_by.as_mut()?.kind)
    else {
        return None;
    };
    (select.distinct.is_none() && outputs_of(select).any(has_unnest)).then_some((select, keys))
}

fn outputs_of(select: &Select) -> impl Iterator<Item = &Expr> {
    select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    })
}

fn may_be_output(key: &Expr, select: &Select) -> bool {
    let is_alias = |it: &Expr| {
        let Expr::Identifier(name) = it else {
            return false;
        };
        let name = normalized(name);
        let is_given = |it: &SelectItem| matches!(it, SelectItem::ExprWithAlias { alias, .. } if normalized(alias) == name);
        let is_implied =
            |it: &Expr| column_name(it).is_none() && implied_name(it).is_some_and(|it| it == name);
        select.projection.iter().any(is_given) || outputs_of(select).any(is_implied)
    };
    matches!(within_parentheses(key), Expr::Value(_)) || has_unnest(key) || contains(key, is_alias)
}

/// `SELECT unnest(a) FROM t WHERE c ORDER BY k` becomes a query of `(SELECT * FROM t WHERE c ORDER BY k) AS t`,
/// if the keys can only mean columns of `t`.
pub(super) fn sort_first(query: &mut Query) -> Option<()> {
    let (select, keys) = sorted_unnest(query)?;
    let is_plain = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && (select.having.is_none() && select.qualify.is_none() && select.named_window.is_empty())
        && !outputs_of(select).any(has_window)
        && !keys.iter().any(|key| may_be_output(&key.expr, select));
    let [from] = &mut select.from[..] else {
        return None;
    };
    let name = name_of(&from.relation).filter(|_| is_plain && from.joins.is_empty())?;
    let mut table = alias("");
    table.name = name.clone();
    let mut sorted = query_of(all_of(from.relation.clone()));
    if let SetExpr::Select(inner) = &mut *sorted.body {
        inner.selection = select.selection.take();
    }
    let kind = OrderByKind::Expressions(keys.to_vec());
    sorted.order_by = Some(OrderBy {
        kind,
        interpolate: None,
    });
    from.relation = TableFactor::Derived {
        lateral: false,
        subquery: sorted.into(),
        alias: Some(table),
        sample: None,
    };
    query.order_by = None;
    Some(())
}
