//! Gives names to the columns that DataFusion's planner would call otherwise than PostgreSQL, or refuse.

use std::{collections::HashSet, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Select, SelectItem, Statement, TableAliasColumnDef, TableFactor, VisitorMut,
};

use super::{syntax::within_parentheses, walk::walk_mut};

/// For a statement with two outputs that the planner would call alike, such as `NULL, NULL` or
/// `a @> b, b <@ a`: each that is computed and has no alias is called after its text. That also keeps one
/// on the right of a set operation from the left's name, which a column beside it may have.
pub fn name_by_text(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut ByText);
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
/// and so do we if the statement's text has that word.
pub fn name_function_tables(statement: &mut Statement, text: &str) {
    let mut words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    let names_value = words.any(|it| it.eq_ignore_ascii_case("value"));
    let _ = walk_mut(statement, &mut FunctionTables { names_value });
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
