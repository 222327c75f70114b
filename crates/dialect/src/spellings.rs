//! Gives one spelling to what has several, as soon as a statement is parsed.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, LimitClause, ObjectName, ObjectNamePart, Query, Select, SelectFlavor,
    SelectItem, Statement, TableFactor, VisitorMut,
};

use super::{
    syntax::{number, plain, take, within_parentheses},
    walk::walk_mut,
};

/// Gives each function's name one spelling, since the corrections go by that and so does the planner in
/// `FROM`: `"round"(x)` is `round(x)`, and `RANGE(3)` is `range(3)`.
pub fn spell_alike(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut SpellAlike);
}

struct SpellAlike;

impl SpellAlike {
    fn name(name: &mut ObjectName) {
        if let [ObjectNamePart::Identifier(word)] = &mut name.0[..]
            && (word.quote_style.is_none() || word.value == word.value.to_lowercase())
        {
            (word.value, word.quote_style) = (word.value.to_lowercase(), None);
        }
    }
}

impl VisitorMut for SpellAlike {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && call.name.0[0]
                .as_ident()
                .is_some_and(|it| it.quote_style.is_some())
        {
            Self::name(&mut call.name);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table {
            name,
            args: Some(_),
            ..
        }
        | TableFactor::Function { name, .. } = table
        {
            Self::name(name);
        }
        // `unnest` is lateral without that word.
        if let TableFactor::Function {
            name,
            args,
            alias,
            with_ordinality,
            ..
        } = table
            && name.to_string() == "unnest"
            && plain(args).len() == args.len()
        {
            *table = TableFactor::UNNEST {
                alias: alias.take(),
                array_exprs: plain(args).into_iter().map(take).collect(),
                with_offset: false,
                with_offset_alias: None,
                with_ordinality: *with_ordinality,
            };
        }
        ControlFlow::Continue(())
    }
}

/// `FETCH FIRST n ROWS ONLY` becomes `LIMIT n`. `clauses` refuses the other forms.
pub fn fetch_as_limit(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut FetchAsLimit);
}

struct FetchAsLimit;

impl VisitorMut for FetchAsLimit {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let no_limit = LimitClause::LimitOffset {
            limit: None,
            offset: None,
            limit_by: Vec::new(),
        };
        if let Some(fetch) = &mut query.fetch
            && !(fetch.with_ties || fetch.percent)
            && let LimitClause::LimitOffset {
                limit: limit @ None,
                ..
            } = query.limit_clause.get_or_insert(no_limit)
        {
            *limit = Some(fetch.quantity.take().unwrap_or_else(|| number(1)));
            query.fetch = None;
        }
        ControlFlow::Continue(())
    }
}

/// `FROM logs` alone is `SELECT * FROM logs`. The planner would give its rows no columns.
pub fn select_all_from(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut SelectAllFrom);
}

struct SelectAllFrom;

impl VisitorMut for SelectAllFrom {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.flavor == SelectFlavor::FromFirstNoSelect {
            select.flavor = SelectFlavor::FromFirst;
            select.projection = vec![SelectItem::Wildcard(Default::default())];
        }
        ControlFlow::Continue(())
    }
}

/// `GROUP BY (a, b)` is `GROUP BY a, b`.
pub fn flatten_group_keys(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut FlattenGroupKeys);
}

struct FlattenGroupKeys;

impl VisitorMut for FlattenGroupKeys {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        fn flat(key: Expr) -> Vec<Expr> {
            match within_parentheses(&key) {
                Expr::Tuple(keys) if !keys.is_empty() => {
                    keys.iter().cloned().flat_map(flat).collect()
                }
                _ => vec![key],
            }
        }
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            *keys = keys.drain(..).flat_map(flat).collect();
        }
        ControlFlow::Continue(())
    }
}
