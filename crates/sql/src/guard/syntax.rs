//! Measures a statement as the planner will see it: with each `WITH` table, alias and named window
//! copied to its uses.

use std::{collections::HashMap, ops::ControlFlow, sync::Arc};

use datafusion::sql::sqlparser::ast::{
    self, Expr, GroupByExpr, ObjectName, Query, Select, Statement, TableFactor, Visit, Visitor,
    visit_expressions,
};
use datafusion::{execution::SessionState, logical_expr::ScalarUDF};
use stratum_scan::{QueryError, Result};

use super::{
    names::{WithTables, last_name},
    patterns,
    refusal::too_complex,
    weight::BYTES_PER_NODE,
};

/// Several steps of planning take time in the square of this.
const DEPTH_MAX: usize = 500;
/// In nodes of an expression.
const SIZE_MAX: u64 = 100_000;
/// What a table, a `SELECT` or a window counts as. Each becomes operators, which every rule of the
/// optimiser visits.
const OPERATOR_SIZE: u64 = 250;
/// A pattern is compiled again for every batch.
const STATES_PER_NODE: usize = 10;
const COLUMNS_MAX: usize = 1000;
const JOINED_TABLES_MAX: usize = 32;

pub(super) fn check(statement: &Statement, state: &SessionState) -> Result<()> {
    statement
        .visit(&mut Measure {
            functions: state.scalar_functions(),
            size: 0,
            size_of_tables: 0,
            entered_at: Vec::new(),
            tables_at: Vec::new(),
            with: WithTables::default(),
            sizes: HashMap::new(),
        })
        .break_value()
        .map_or(Ok(()), Err)
}

struct Measure<'a> {
    functions: &'a HashMap<String, Arc<ScalarUDF>>,
    size: u64,
    /// Those of `WITH`, each of which is planned once whether or not it is used.
    size_of_tables: u64,
    /// The size on entering each query and expression that the visit is inside.
    entered_at: Vec<u64>,
    /// Likewise `size_of_tables`, for each query.
    tables_at: Vec<u64>,
    with: WithTables,
    /// Scopes are ignored: a name costs the most that it has ever stood for.
    sizes: HashMap<String, u64>,
}

type Flow = ControlFlow<QueryError>;

fn require(holds: bool, otherwise: impl std::fmt::Display) -> Flow {
    if holds {
        Flow::Continue(())
    } else {
        Flow::Break(too_complex(otherwise))
    }
}

fn has_case(expr: &Expr) -> bool {
    visit_expressions(expr, |node| {
        if matches!(node, Expr::Case { .. }) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    })
    .is_break()
}

/// One that is itself a result is not hidden: a chain of those is gone through once.
fn hides_a_case(case: &Expr) -> bool {
    let Expr::Case {
        operand,
        conditions,
        else_result,
        ..
    } = case
    else {
        return false;
    };
    let mut tests = conditions
        .iter()
        .map(|when| &when.condition)
        .chain(operand.as_deref());
    let mut results = conditions
        .iter()
        .map(|when| &when.result)
        .chain(else_result.as_deref());
    let hides = |mut result: &Expr| {
        while let Expr::Nested(inner) = result {
            result = inner;
        }
        !matches!(result, Expr::Case { .. }) && has_case(result)
    };
    tests.any(has_case) || results.any(hides)
}

impl Measure<'_> {
    fn add(&mut self, size: u64) -> Flow {
        self.size = self.size.saturating_add(size);
        require(
            self.size <= SIZE_MAX,
            "it is too large once each WITH and alias is written out where it is used",
        )
    }

    fn is_another_name(&self, name: &str) -> bool {
        self.functions
            .get(name)
            .is_some_and(|function| function.name() != name)
    }

    fn enter(&mut self, size: u64) -> Flow {
        self.entered_at.push(self.size);
        require(
            self.entered_at.len() <= DEPTH_MAX,
            format_args!("it is over {DEPTH_MAX} operators deep; try IN"),
        )?;
        self.add(size)
    }

    /// Gives the size of what is left.
    fn leave(&mut self) -> u64 {
        self.size - self.entered_at.pop().expect("it was entered")
    }
}

impl Visitor for Measure<'_> {
    type Break = QueryError;

    fn pre_visit_query(&mut self, query: &Query) -> Flow {
        self.with.enter(query);
        self.tables_at.push(self.size_of_tables);
        self.enter(query.pipe_operators.len() as u64 * OPERATOR_SIZE)
    }

    fn post_visit_query(&mut self, query: &Query) -> Flow {
        let (size, of_inner_tables) = (
            self.leave(),
            self.size_of_tables - self.tables_at.pop().expect("it was entered"),
        );
        if let Some(name) = self.with.leave(query) {
            // It counts where it is used.
            self.size -= size;
            // DataFusion goes through a definition twice, and so through one inside it four times.
            self.size_of_tables += size + of_inner_tables;
            self.sizes
                .entry(name)
                .and_modify(|known| *known = size.max(*known))
                .or_insert(size);
        }
        require(
            self.size_of_tables <= 8 * SIZE_MAX,
            "its WITH tables are too large together",
        )
    }

    fn pre_visit_relation(&mut self, table: &ObjectName) -> Flow {
        self.add(self.sizes.get(&last_name(table)).copied().unwrap_or(0))
    }

    fn pre_visit_table_factor(&mut self, _: &TableFactor) -> Flow {
        self.add(OPERATOR_SIZE)
    }

    fn pre_visit_select(&mut self, select: &Select) -> Flow {
        require(
            select.projection.len() <= COLUMNS_MAX,
            format_args!("it has over {COLUMNS_MAX} columns"),
        )?;
        let tables: usize = select.from.iter().map(|table| 1 + table.joins.len()).sum();
        require(
            tables <= JOINED_TABLES_MAX,
            format_args!("it joins over {JOINED_TABLES_MAX} tables"),
        )?;
        self.add(OPERATOR_SIZE)
    }

    // Afterwards, when the depth of what `nodes` walks has been checked.
    fn post_visit_select(&mut self, select: &Select) -> Flow {
        let largest_column = select.projection.iter().map(nodes).max().unwrap_or(0);
        let may_name_a_column =
            nodes(&select.group_by) + nodes(&select.having) + nodes(&select.qualify);
        self.add(largest_column * may_name_a_column)?;
        self.add(
            nodes(&select.named_window) * (nodes(&select.projection) + nodes(&select.qualify)),
        )?;
        let GroupByExpr::Expressions(keys, _) = &select.group_by else {
            return Flow::Continue(());
        };
        let sets = keys.iter().map(grouping_sets).fold(1, u64::saturating_mul);
        self.add((sets - 1).saturating_mul(OPERATOR_SIZE + nodes(keys)))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> Flow {
        self.enter(match expr {
            Expr::Function(call) if call.over.is_some() => OPERATOR_SIZE,
            // The name of an expression has the text of all its parts.
            Expr::Value(_)
            | Expr::TypedString(_)
            | Expr::Identifier(_)
            | Expr::CompoundIdentifier(_) => 1 + (expr.to_string().len() / BYTES_PER_NODE) as u64,
            _ => 1,
        })
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> Flow {
        require(
            !names_a_fixed_size(expr),
            "a type is too long, or has a fixed size",
        )?;
        let size = self.leave();
        match expr {
            // Planned as a `CASE` that repeats the operands.
            Expr::AnyOp { .. } | Expr::AllOp { .. } => self.add(size * 7),
            // Its type is worked out by going through its parts several times, and so is that of a
            // `CASE` in them.
            Expr::Case { .. } if hides_a_case(expr) => self.add(size * 2),
            // Its arguments are planned twice.
            Expr::Function(call) if last_name(&call.name).contains("map") => self.add(size),
            // Called by another of its names, as `length` is, it gets an alias that spells out its
            // arguments again.
            Expr::Function(call) if self.is_another_name(&last_name(&call.name)) => self.add(size),
            Expr::Function(call) => match patterns::states_behind(call) {
                Ok(states) => self.add((states / STATES_PER_NODE) as u64),
                Err(refusal) => Flow::Break(refusal.into()),
            },
            _ => Flow::Continue(()),
        }
    }
}

fn nodes(tree: &impl Visit) -> u64 {
    let mut nodes = 0;
    let _ = visit_expressions(tree, |_| {
        nodes += 1;
        ControlFlow::<()>::Continue(())
    });
    nodes
}

fn grouping_sets(key: &Expr) -> u64 {
    match key {
        Expr::Cube(keys) => 2_u64.saturating_pow(keys.len() as u32),
        Expr::Rollup(sets) | Expr::GroupingSets(sets) => sets.len() as u64 + 1,
        _ => 1,
    }
}

/// A NULL of the type `BIGINT[1000000000]` takes 8 GB. Arrow's own names of types are parsed by
/// recursion, too.
fn names_a_fixed_size(expr: &Expr) -> bool {
    let has_length = |data_type: &ast::DataType| {
        data_type
            .to_string()
            .split('[')
            .skip(1)
            .any(|after_bracket| !after_bracket.starts_with(']'))
    };
    match expr {
        Expr::Cast { data_type, .. } => has_length(data_type),
        Expr::TypedString(typed) => has_length(&typed.data_type),
        Expr::Function(call) if last_name(&call.name).contains("arrow_") => {
            let ast::FunctionArguments::List(list) = &call.args else {
                return false;
            };
            list.args
                .iter()
                .skip(1)
                .map(ToString::to_string)
                .any(|name| name.len() > 256 || name.contains("FixedSize"))
        }
        _ => false,
    }
}
