//! Bounds how many fields a type can have. `struct(x, x)` over its own result doubles them, and the planner walks
//! every field of a type long before there is a plan to weigh.

use std::{collections::HashMap, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Query, Statement, TableFactor, Visit, Visitor};

const FIELDS_MAX: u64 = 4096;
const CONSTRUCTORS: [&str; 7] = ["struct", "named_struct", "row", "map", "make_map", "arrays_zip", "list_zip"];

pub(super) fn is_bounded(statement: &Statement) -> bool {
    statement.visit(&mut Breadth::default()).is_continue()
}

#[derive(Default)]
struct Breadth {
    /// The queries and expressions that the visit is inside.
    open: Vec<Node>,
    names: HashMap<*const Query, String>,
    /// Of the broadest `WITH` table of each name.
    tables: HashMap<String, u64>,
}

/// Counts of fields, taking each column to be one.
#[derive(Default)]
struct Node {
    of_parts: u64,
    of_broadest_part: u64,
    of_broadest_table: u64,
    /// Steps of a query that may each take the result of the one before.
    steps: u32,
    is_query: bool,
}

impl Breadth {
    fn close(&mut self, fields: u64, is_query: bool) -> ControlFlow<()> {
        match self.open.last_mut() {
            Some(outer) if outer.is_query && is_query => outer.of_broadest_table = outer.of_broadest_table.max(fields),
            Some(outer) => {
                outer.of_parts += fields;
                outer.of_broadest_part = outer.of_broadest_part.max(fields);
            }
            None => {}
        }
        if fields <= FIELDS_MAX { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

impl Visitor for Breadth {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.names.extend(tables.map(|table| (&raw const *table.query, table.alias.name.value.to_lowercase())));
        self.open.push(Node { is_query: true, steps: query.pipe_operators.len() as u32, ..Node::default() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let node = self.open.pop().unwrap_or_default();
        let fields = (node.of_broadest_part.max(1) * node.of_broadest_table.max(1)).saturating_pow(1 + node.steps);
        if let Some(name) = self.names.remove(&&raw const *query) {
            self.tables.entry(name).and_modify(|known| *known = fields.max(*known)).or_insert(fields);
        }
        self.close(fields, true)
    }

    fn pre_visit_relation(&mut self, table: &ObjectName) -> ControlFlow<()> {
        self.close(self.tables.get(&last_name(table)).copied().unwrap_or(1), true)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        let is_lateral = !matches!(table, TableFactor::Table { .. } | TableFactor::Derived { lateral: false, .. });
        self.open.last_mut().into_iter().for_each(|query| query.steps += u32::from(is_lateral));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.open.push(Node::default());
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let node = self.open.pop().unwrap_or_default();
        let fields = match expr {
            Expr::Struct { .. } | Expr::Dictionary(_) | Expr::Tuple(_) => node.of_parts,
            Expr::Function(call) if CONSTRUCTORS.contains(&&*last_name(&call.name)) => node.of_parts,
            Expr::Map(_) => 2 * node.of_broadest_part,
            _ => node.of_broadest_part,
        };
        self.close(fields.max(1), false)
    }
}

fn last_name(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(|name| name.value.to_lowercase()).unwrap_or_default()
}
