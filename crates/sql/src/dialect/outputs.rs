//! Gives names to the columns that DataFusion's planner would call otherwise than PostgreSQL, or refuse.

use std::{collections::HashSet, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Select, SelectItem, Statement, TableAliasColumnDef, TableFactor, VisitMut,
    VisitorMut, visit_expressions,
};

use super::syntax::within_parentheses;

/// For a statement with two outputs that the planner would call alike, such as `NULL, NULL` or
/// `a @> b, b <@ a`: each that is computed and has no alias is called after its text.
pub(crate) fn name_by_text(statement: &mut Statement) {
    let _ = statement.visit(&mut ByText);
}

struct ByText;

impl VisitorMut for ByText {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut taken = HashSet::new();
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && !matches!(
                    within_parentheses(expr),
                    Expr::Identifier(_) | Expr::CompoundIdentifier(_)
                )
            {
                let alias =
                    Ident::with_quote('"', super::names::unused(&expr.to_string(), &mut taken));
                *item = SelectItem::ExprWithAlias {
                    expr: expr.clone(),
                    alias,
                };
            }
        }
        ControlFlow::Continue(())
    }
}

/// In `FROM generate_series(1, 3) AS n`, the alias names the column too. DataFusion calls that `value`,
/// and so do we in a statement that uses this name.
pub(crate) fn name_function_tables(statement: &mut Statement) {
    let stop_at_value = |expr: &Expr| {
        let name = match expr {
            Expr::Identifier(name) => Some(name),
            Expr::CompoundIdentifier(parts) => parts.last(),
            _ => None,
        };
        match name.is_some_and(|it| it.value.eq_ignore_ascii_case("value")) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    };
    let names_value = visit_expressions(statement, stop_at_value).is_break();
    let _ = statement.visit(&mut FunctionTables { names_value });
}

struct FunctionTables {
    names_value: bool,
}

impl VisitorMut for FunctionTables {
    type Break = ();

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        let alias = match table {
            TableFactor::Table {
                args: Some(_),
                alias,
                ..
            } if !self.names_value => alias.as_mut(),
            TableFactor::UNNEST {
                array_exprs, alias, ..
            } if array_exprs.len() == 1 => alias.as_mut(),
            _ => None,
        };
        if let Some(alias) = alias.filter(|it| it.columns.is_empty()) {
            let (name, data_type) = (alias.name.clone(), None);
            alias.columns.push(TableAliasColumnDef { name, data_type });
        }
        ControlFlow::Continue(())
    }
}
