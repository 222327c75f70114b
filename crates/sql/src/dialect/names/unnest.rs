//! Sorts the rows of a table before `unnest` spreads them, as PostgreSQL does.
//!
//! The planner cannot carry a sort key past an `unnest`, and a later sort would shuffle the items of a row.

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, OrderByKind, Query, SelectItem, SetExpr, TableFactor,
};

use super::{
    outputs::{column_name, contains, has_window, implied_name},
    probe::{alias, all_of, query_of},
    scope::normalized,
};
use crate::dialect::{joins::name_of, syntax::within_parentheses};

pub(super) fn has_unnest(expr: &Expr) -> bool {
    contains(
        expr,
        |it| matches!(it, Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("unnest")),
    )
}

/// `SELECT unnest(a) FROM t WHERE c ORDER BY k` becomes a query of `(SELECT * FROM t WHERE c ORDER BY k) AS t`,
/// if the keys can only mean columns of `t`.
pub(super) fn sort_first(query: &mut Query) -> Option<()> {
    let (SetExpr::Select(select), OrderByKind::Expressions(keys)) =
        (&mut *query.body, &query.order_by.as_ref()?.kind)
    else {
        return None;
    };
    let (mut outputs, mut aliases) = (Vec::new(), Vec::new());
    for item in &select.projection {
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item {
            outputs.push(expr);
        }
        if let SelectItem::ExprWithAlias { alias, .. } = item {
            aliases.push(normalized(alias));
        }
    }
    let is_alias = |it: &Expr| match it {
        Expr::Identifier(name) => {
            let name = normalized(name);
            let is_implied = |it: &&Expr| {
                column_name(it).is_none() && implied_name(it).is_some_and(|it| it == name)
            };
            aliases.contains(&name) || outputs.iter().any(is_implied)
        }
        _ => false,
    };
    let may_be_output = |key: &Expr| {
        matches!(within_parentheses(key), Expr::Value(_))
            || has_unnest(key)
            || contains(key, is_alias)
    };
    let is_plain = select.distinct.is_none()
        && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && (select.having.is_none() && select.qualify.is_none() && select.named_window.is_empty())
        && outputs.iter().any(|it| has_unnest(it))
        && !outputs.iter().any(|it| has_window(it))
        && !keys.iter().any(|key| may_be_output(&key.expr));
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
    sorted.order_by = query.order_by.take();
    from.relation = TableFactor::Derived {
        lateral: false,
        subquery: sorted.into(),
        alias: Some(table),
        sample: None,
    };
    Some(())
}
