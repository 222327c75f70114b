//! Names a query's outputs so that `ORDER BY` and `GROUP BY` find the columns that they mean.
//!
//! In `ORDER BY`, a bare name means an output, but a name inside an expression means a column of the
//! input. DataFusion takes the output in both. So where an output has the name of an input, as in
//! `SELECT min(n) AS n ... ORDER BY max(n)`, it goes by another until its query has been planned.

use std::{collections::HashSet, ops::ControlFlow};

use datafusion::{
    common::Result,
    execution::SessionState,
    logical_expr::{self, LogicalPlan, LogicalPlanBuilder},
    sql::{
        planner::IdentNormalizer,
        sqlparser::{
            ast::{
                Distinct, Expr, GroupByExpr, Ident, OrderByKind, Query, Select, SelectItem,
                SetExpr, SetQuantifier, Statement, TableFactor, Value, Visit, VisitMut, Visitor,
                VisitorMut, visit_expressions,
            },
            dialect::GenericDialect,
            parser::Parser,
        },
    },
};

use super::{inputs::Inputs, syntax::uncover_name};

/// Ends the name that an output goes by meanwhile.
const HIDDEN: &str = " (output)";

/// With `hides` off, a name inside an expression of `ORDER BY` can still mean an output.
pub(crate) fn name_outputs(statement: &mut Statement, state: &SessionState, hides: bool) {
    let inputs = Inputs::default();
    let _ = VisitMut::visit(
        statement,
        &mut Outputs {
            state,
            hides,
            inputs,
        },
    );
}

/// Gives a planned query's outputs their names back.
pub(crate) fn reveal(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    if !columns.iter().any(|it| it.name.ends_with(HIDDEN)) {
        return Ok(plan);
    }
    let revealed = columns.into_iter().map(|column| {
        let output = logical_expr::Expr::from(column.clone());
        match column.name.strip_suffix(HIDDEN) {
            Some(name) => output.alias_qualified(column.relation, name),
            None => output,
        }
    });
    LogicalPlanBuilder::from(plan).project(revealed)?.build()
}

struct Outputs<'a> {
    state: &'a SessionState,
    hides: bool,
    inputs: Inputs,
}

impl VisitorMut for Outputs<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        use SetQuantifier::{AllByName, ByName, DistinctByName};
        self.inputs.note_with(query);
        match &mut *query.body {
            SetExpr::Select(select) => {
                let mut keys = match query.order_by.as_mut().map(|it| &mut it.kind) {
                    Some(OrderByKind::Expressions(all)) => {
                        all.iter_mut().map(|it| &mut it.expr).collect()
                    }
                    _ => Vec::new(),
                };
                for key in &keys {
                    self.name_sorted_expression(select, key);
                }
                if self.hides && query.pipe_operators.is_empty() {
                    name_casts(select);
                    keys.iter_mut().for_each(|key| use_alias(select, key));
                    let columns = self.inputs.of_from(&select.from);
                    hide_namesakes_of_inputs(select, &mut keys, columns);
                }
            }
            SetExpr::SetOperation {
                set_quantifier: ByName | AllByName | DistinctByName,
                ..
            } => self.hides = false,
            _ => {}
        }
        ControlFlow::Continue(())
    }

    /// An `ORDER BY` after parentheses needs the outputs' own names, which they get back in a `FROM`.
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let mut first = &mut *query.body;
        while let SetExpr::SetOperation { left, .. } = first {
            first = left;
        }
        if query.order_by.is_some()
            && hides_output(first)
            && let SetExpr::Query(inner) = first
        {
            let parser = Parser::new(&GenericDialect).try_with_sql("SELECT * FROM (SELECT 1) AS q");
            let mut select = (parser.and_then(|mut it| it.parse_select())).expect("it is valid");
            if let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation {
                std::mem::swap(subquery, inner);
            }
            *first = SetExpr::Select(Box::new(select));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        name_subqueries(select);
        name_by_tables(select);
        // The planner knows positions only outside of `ROLLUP` and its like.
        let GroupByExpr::Expressions(keys, _) = &mut select.group_by else {
            return ControlFlow::Continue(());
        };
        for key in keys {
            if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = key {
                for key in sets.iter_mut().flatten() {
                    if let Some(at) = place(key, &select.projection) {
                        *key = expr_of(&select.projection[at]).unwrap_or(key).clone();
                    }
                }
            }
        }
        ControlFlow::Continue(())
    }
}

impl Outputs<'_> {
    /// The planner takes the position of what is computed from groups only if that has an alias.
    fn name_sorted_expression(&self, select: &mut Select, key: &Expr) {
        let Some(at) = place(key, &select.projection) else {
            return;
        };
        let SelectItem::UnnamedExpr(expr) = &select.projection[at] else {
            return;
        };
        let is_aggregate = |it: &Expr| {
            let known = self.state.aggregate_functions();
            matches!(it, Expr::Function(call)
                if call.over.is_none() && known.contains_key(&call.name.to_string().to_lowercase()))
        };
        let stop_at_one = |it: &Expr| match is_aggregate(it) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        let is_of_keys = matches!(&select.group_by, GroupByExpr::Expressions(keys, _)
            if !keys.is_empty() && !keys.contains(expr) && !keys.contains(key));
        let is_computed = column_name(expr).is_none() && !is_aggregate(expr);
        if is_computed && (is_of_keys || visit_expressions(expr, stop_at_one).is_break()) {
            let name = cast_column(expr).unwrap_or_else(|| expr.to_string());
            let is_free = !select
                .projection
                .iter()
                .any(|it| name_of(it) == Some(name.clone()));
            select.projection[at] = SelectItem::ExprWithAlias {
                alias: Ident::with_quote('"', if is_free { name } else { expr.to_string() }),
                expr: expr.clone(),
            };
        }
    }
}

fn hides_output(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => {
            let mut names = select.projection.iter().filter_map(name_of);
            names.any(|it| it.ends_with(HIDDEN))
        }
        SetExpr::Query(inner) => hides_output(&inner.body),
        SetExpr::SetOperation { left, .. } => hides_output(left),
        _ => false,
    }
}

/// The planner names a subquery after its output, and refuses two outputs of one name.
fn name_subqueries(select: &mut Select) {
    fn innermost(output: &SelectItem) -> &SelectItem {
        match output {
            SelectItem::UnnamedExpr(Expr::Subquery(query))
                if let Some(inner) =
                    query.body.as_select().and_then(|it| it.projection.first()) =>
            {
                innermost(inner)
            }
            other => other,
        }
    }
    for at in 0..select.projection.len() {
        let (all, output) = (&select.projection, &select.projection[at]);
        if let SelectItem::UnnamedExpr(expr @ Expr::Subquery(_)) = output
            && all
                .iter()
                .filter(|it| innermost(it) == innermost(output))
                .count()
                > 1
        {
            select.projection[at] = SelectItem::ExprWithAlias {
                alias: Ident::with_quote('"', expr.to_string()),
                expr: expr.clone(),
            };
        }
    }
}

/// The planner refuses `t.k` beside an output that is called `k`. So the first is called `t.k`.
fn name_by_tables(select: &mut Select) {
    let alias = |output: &SelectItem| match output {
        SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias).replace(HIDDEN, "")),
        _ => None,
    };
    let aliases: HashSet<_> = select.projection.iter().filter_map(alias).collect();
    for output in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr @ Expr::CompoundIdentifier(_)) = output
            && column_name(expr).is_some_and(|it| aliases.contains(&it))
        {
            *output = SelectItem::ExprWithAlias {
                alias: Ident::with_quote('"', expr.to_string()),
                expr: expr.clone(),
            };
        }
    }
}

/// A cast of a column has that column's name, unless another output has.
fn name_casts(select: &mut Select) {
    if select.projection.iter().any(|it| expr_of(it).is_none()) {
        return;
    }
    for at in 0..select.projection.len() {
        if let SelectItem::UnnamedExpr(expr) = &select.projection[at]
            && let Some(name) = cast_column(expr)
            && !select
                .projection
                .iter()
                .any(|it| name_of(it).as_ref() == Some(&name))
        {
            select.projection[at] = SelectItem::ExprWithAlias {
                expr: expr.clone(),
                alias: Ident::with_quote('"', name),
            };
        }
    }
}

/// A key that repeats the expression of an output is that output.
fn use_alias(select: &Select, key: &mut Expr) {
    let alias = select.projection.iter().find_map(|output| match output {
        SelectItem::ExprWithAlias { expr, alias } if expr == key => Some(alias),
        _ => None,
    });
    if let Some(alias) = alias.filter(|_| !matches!(key, Expr::Identifier(_) | Expr::Value(_))) {
        *key = Expr::Identifier(alias.clone());
    }
}

fn hide_namesakes_of_inputs(select: &mut Select, keys: &mut [&mut Expr], columns: HashSet<String>) {
    let mut bare_keys: Vec<&mut Expr> = keys.iter_mut().map(|it| &mut **it).collect();
    if let Some(Distinct::On(more)) = &mut select.distinct {
        bare_keys.extend(more);
    }
    bare_keys.iter_mut().for_each(|key| uncover_name(key));
    let (mut used, mut inputs) = (Names::default(), Names::default());
    inputs.all = columns;
    for key in bare_keys.extract_if(.., |it| !matches!(it, Expr::Identifier(_))) {
        let _ = Visit::visit(&*key, &mut used);
    }
    let _ = Visit::visit(&select.having, &mut used);
    let _ = Visit::visit(&select.projection, &mut inputs);
    let _ = Visit::visit(&select.selection, &mut inputs);
    let _ = Visit::visit(&select.from, &mut inputs);
    for item in &mut select.projection {
        let SelectItem::ExprWithAlias { alias, .. } = item else {
            continue;
        };
        let name = normalized(alias);
        let is_input = inputs.all.contains(&name) || used.qualified.contains(&name);
        if is_input && used.all.contains(&name) {
            *alias = Ident::with_quote('"', format!("{name}{HIDDEN}"));
            for key in &mut bare_keys {
                if column_name(key).as_ref() == Some(&name) {
                    **key = Expr::Identifier(alias.clone());
                }
            }
        }
    }
}

/// The columns that are named outside of subqueries.
#[derive(Default)]
struct Names {
    all: HashSet<String>,
    /// Those of them that follow the name of a table.
    qualified: HashSet<String>,
    depth: usize,
}

impl Visitor for Names {
    type Break = ();

    fn pre_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        if let (Some(name), 0) = (column_name(expr), self.depth) {
            if matches!(expr, Expr::CompoundIdentifier(_)) {
                self.qualified.insert(name.clone());
            }
            self.all.insert(name);
        }
        ControlFlow::Continue(())
    }
}

/// The output that `key` gives the position of, unless a `*` comes before it.
fn place(key: &Expr, outputs: &[SelectItem]) -> Option<usize> {
    let Expr::Value(literal) = key else {
        return None;
    };
    let Value::Number(digits, _) = &literal.value else {
        return None;
    };
    let at = digits.parse::<usize>().ok()?.checked_sub(1)?;
    let is_plain = outputs.get(..=at)?.iter().all(|it| expr_of(it).is_some());
    is_plain.then_some(at)
}

pub(super) fn expr_of(output: &SelectItem) -> Option<&Expr> {
    match output {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

pub(super) fn name_of(output: &SelectItem) -> Option<String> {
    match output {
        SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
        other => column_name(expr_of(other)?),
    }
}

pub(super) fn cast_column(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Cast { expr, .. } => column_name(expr).or_else(|| cast_column(expr)),
        _ => None,
    }
}

fn column_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Identifier(name) => Some(normalized(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(normalized),
        _ => None,
    }
}

pub(super) fn normalized(name: &Ident) -> String {
    IdentNormalizer::new(true).normalize(name.clone())
}
