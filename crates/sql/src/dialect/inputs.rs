//! Tells from a statement's text which columns the tables in a `FROM` have. It may name too many.

use std::collections::{HashMap, HashSet};

use datafusion::sql::sqlparser::ast::{Query, SetExpr, TableAlias, TableFactor, TableWithJoins};
use stratum_model::Signal;
use stratum_plan::table;

use super::outputs::{cast_column, expr_of, name_of, normalized};

type Columns = HashSet<String>;

/// The columns of the `WITH` queries so far. Those of one name are not told apart.
#[derive(Default)]
pub(super) struct Inputs(HashMap<String, Columns>);

impl Inputs {
    pub fn note_with(&mut self, query: &Query) {
        for cte in query.with.iter().flat_map(|it| &it.cte_tables) {
            let mut columns = self.of_query(&cte.query);
            columns.extend(named_by(&cte.alias));
            let known = self.0.entry(normalized(&cte.alias.name)).or_default();
            known.extend(columns);
        }
    }

    pub fn of_from(&mut self, from: &[TableWithJoins]) -> Columns {
        let tables = (from.iter())
            .flat_map(|it| it.joins.iter().map(|it| &it.relation).chain([&it.relation]));
        tables.flat_map(|it| self.of_table(it)).collect()
    }

    fn of_table(&mut self, table: &TableFactor) -> Columns {
        let (mut columns, alias) = match table {
            TableFactor::Table { name, alias, .. } => {
                let name = name.0.last().and_then(|it| it.as_ident()).map(normalized);
                (self.of_name(&name.unwrap_or_default()), alias)
            }
            TableFactor::Derived {
                subquery, alias, ..
            } => (self.of_query(subquery), alias),
            TableFactor::NestedJoin {
                table_with_joins: from,
                alias,
            } => (self.of_from(std::slice::from_ref(from)), alias),
            TableFactor::UNNEST { alias, .. } | TableFactor::Function { alias, .. } => {
                (Columns::new(), alias)
            }
            _ => return Columns::new(),
        };
        columns.extend(alias.iter().flat_map(named_by));
        columns
    }

    fn of_name(&self, name: &str) -> Columns {
        let mut columns = self.0.get(name).cloned().unwrap_or_default();
        for signal in Signal::ALL.into_iter().filter(|it| it.name() == name) {
            let schema = table::schema(signal);
            columns.extend(schema.fields().iter().map(|it| it.name().clone()));
        }
        columns
    }

    fn of_query(&mut self, query: &Query) -> Columns {
        self.note_with(query);
        let mut body = &*query.body;
        while let SetExpr::SetOperation { left, .. } = body {
            body = left;
        }
        let select = match body {
            SetExpr::Select(select) => select,
            SetExpr::Query(inner) => return self.of_query(inner),
            _ => return Columns::new(),
        };
        let outputs = || select.projection.iter();
        let names = outputs().filter_map(|it| name_of(it).or_else(|| cast_column(expr_of(it)?)));
        let mut columns: Columns = names.collect();
        if outputs().any(|it| expr_of(it).is_none()) {
            columns.extend(self.of_from(&select.from));
        }
        columns
    }
}

fn named_by(alias: &TableAlias) -> impl Iterator<Item = String> {
    alias.columns.iter().map(|it| normalized(&it.name))
}
