//! Bounds how many fields a type can have, and how deeply they nest. `struct(x, x)` over its own
//! result doubles them, and the planner walks every field of a type, by recursion, long before
//! there is a plan to weigh.

use std::{collections::HashMap, ops::ControlFlow};

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Statement, TableFactor, Visit, Visitor,
};
use stratum_scan::{QueryError, Result};

use super::{
    names::{WithTables, last_name},
    refusal::too_complex,
};

const FIELDS_MAX: u64 = 4096;
const DEPTH_MAX: u64 = 16;
/// These give a field for each argument.
const CONSTRUCTORS: [&str; 7] = [
    "struct",
    "named_struct",
    "row",
    "map",
    "make_map",
    "arrays_zip",
    "list_zip",
];
/// Only a function with one of these in its name, or a constructor, can put its argument inside
/// another type.
const COLLECTIONS: [&str; 4] = ["array", "list", "map", "element_at"];

pub(super) fn check(statement: &Statement) -> Result<()> {
    statement
        .visit(&mut Types::default())
        .break_value()
        .map_or(Ok(()), Err)
}

/// The most that a type can be, taking a table's own columns to be plain.
#[derive(Clone, Copy)]
struct Extent {
    fields: u64,
    depth: u64,
}

impl Default for Extent {
    fn default() -> Self {
        Self {
            fields: 1,
            depth: 0,
        }
    }
}

impl Extent {
    fn or(self, other: Self) -> Self {
        Self {
            fields: self.fields.max(other.fields),
            depth: self.depth.max(other.depth),
        }
    }
}

#[derive(Default)]
struct Types {
    /// The queries and expressions that the visit is inside.
    open: Vec<Node>,
    with: WithTables,
    /// Of any `WITH` table of each name.
    tables: HashMap<String, Extent>,
}

#[derive(Default)]
struct Node {
    fields_of_parts: u64,
    any_part: Extent,
    any_table: Extent,
    /// Steps of a query that may each take the result of the one before.
    steps: u32,
    is_query: bool,
}

type Flow = ControlFlow<QueryError>;

impl Types {
    fn close(&mut self, extent: Extent, is_query: bool) -> Flow {
        match self.open.last_mut() {
            Some(outer) if outer.is_query && is_query => {
                outer.any_table = outer.any_table.or(extent)
            }
            Some(outer) => {
                outer.fields_of_parts += extent.fields;
                outer.any_part = outer.any_part.or(extent);
            }
            None => {}
        }
        if extent.fields > FIELDS_MAX {
            Flow::Break(too_complex("its structs could have too many fields"))
        } else if extent.depth > DEPTH_MAX {
            Flow::Break(too_complex(format_args!(
                "its lists, maps and structs could nest over {DEPTH_MAX} deep"
            )))
        } else {
            Flow::Continue(())
        }
    }
}

impl Visitor for Types {
    type Break = QueryError;

    fn pre_visit_query(&mut self, query: &Query) -> Flow {
        self.with.enter(query);
        self.open.push(Node {
            is_query: true,
            steps: query.pipe_operators.len() as u32,
            ..Node::default()
        });
        Flow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> Flow {
        let Node {
            any_part,
            any_table,
            steps,
            ..
        } = self.open.pop().unwrap_or_default();
        let extent = Extent {
            fields: (any_part.fields * any_table.fields).saturating_pow(1 + steps),
            depth: any_table.depth + any_part.depth * u64::from(1 + steps),
        };
        if let Some(name) = self.with.leave(query) {
            self.tables
                .entry(name)
                .and_modify(|known| *known = known.or(extent))
                .or_insert(extent);
        }
        self.close(extent, true)
    }

    fn pre_visit_relation(&mut self, table: &ObjectName) -> Flow {
        self.close(
            self.tables
                .get(&last_name(table))
                .copied()
                .unwrap_or_default(),
            true,
        )
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> Flow {
        let is_lateral = !matches!(
            table,
            TableFactor::Table { .. } | TableFactor::Derived { lateral: false, .. }
        );
        self.open
            .last_mut()
            .into_iter()
            .for_each(|query| query.steps += u32::from(is_lateral));
        Flow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &Expr) -> Flow {
        self.open.push(Node::default());
        Flow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> Flow {
        let Node {
            fields_of_parts,
            any_part,
            ..
        } = self.open.pop().unwrap_or_default();
        let around = |fields: u64| Extent {
            fields: fields.max(1),
            depth: any_part.depth + 1,
        };
        let extent = match expr {
            Expr::Struct { .. } | Expr::Dictionary(_) | Expr::Tuple(_) => around(fields_of_parts),
            Expr::Map(_) => around(2 * any_part.fields),
            Expr::Array(_) => around(any_part.fields),
            Expr::Function(call) => match &*last_name(&call.name) {
                name if CONSTRUCTORS.contains(&name) => around(fields_of_parts),
                name if COLLECTIONS.iter().any(|word| name.contains(word)) => {
                    around(any_part.fields)
                }
                _ => any_part,
            },
            Expr::Cast { data_type, .. } => any_part.or(Extent {
                fields: 1,
                depth: data_type.to_string().matches('[').count() as u64,
            }),
            _ => any_part,
        };
        self.close(extent, false)
    }
}
