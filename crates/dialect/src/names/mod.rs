//! Resolves the names in a statement by PostgreSQL's rules, before DataFusion's planner sees them.
//!
//! That planner keeps both columns of a key of `USING`, looks among the outputs before the inputs, and
//! takes a name that it finds twice from an outer query. So it is left no such choice:
//!
//! 1. Each table in a `FROM` is planned on its own, to learn its columns (`probe`).
//! 2. `USING` and `NATURAL` become `ON`, and each key becomes one column of the `scope` (`from`).
//! 3. `*` becomes a list of columns, and a bare key becomes the expression that it stands for.
//! 4. An output that has an input's name goes by another until its query is planned (`outputs`).
//! 5. A set operation gets casts to the common types of its sides (`set_types`).
//!
//! A subquery in `FROM` is therefore planned once more for each `FROM` that it lies within.
//! `postgres_names.py` checks the result against PostgreSQL.

mod from;
mod outputs;
mod probe;
mod scope;
mod set_types;
mod unnest;

use std::ops::ControlFlow;

use datafusion::{
    common::{DataFusionError, Result},
    logical_expr::LogicalPlan,
    sql::sqlparser::ast::{
        AccessExpr, Cte, Expr, ObjectName, OrderByKind, Query, SetExpr, SetOperator, SetQuantifier,
        Statement, Values, VisitMut, VisitorMut,
    },
};

pub(super) use self::outputs::{reveal, unused};
pub use self::{probe::Tables, unnest::select_sort_keys};
use self::{
    probe::{all_of, query_of, subquery},
    scope::{Scope, normalized},
};
use super::{
    syntax::{take, within_parentheses},
    unsupported,
};
use crate::walk::{visit_relations, walk_mut};

/// Where a name inside `HAVING` or a sort key means an output, though an input has it too. It never does
/// within an aggregate or a key of `GROUP BY`.
#[derive(Clone, Copy, PartialEq)]
pub enum Guess {
    Never,
    /// Where the input is ambiguous or has been grouped away, so that PostgreSQL would refuse it.
    IfNoInput,
    /// In the sort keys of some ungrouped queries too, for an input of the wrong type. There is a bit for
    /// each query that this could change, in the order in which they are resolved.
    AlsoIn(u16),
}

/// Returns how many queries [`Guess::AlsoIn`] could change.
pub fn resolve_names(statement: &mut Statement, tables: &Tables, guess: Guess) -> Result<u32> {
    let mut resolver = Resolver {
        tables,
        guess,
        with_queries: Vec::new(),
        scopes: Vec::new(),
        aliases_made: 0,
        queries_in_doubt: 0,
    };
    resolver.resolve(statement)?;
    Ok(resolver.queries_in_doubt)
}

struct Resolver<'a> {
    tables: &'a Tables<'a>,
    guess: Guess,
    /// Those that can be named here.
    with_queries: Vec<(String, LogicalPlan)>,
    /// From the outermost query's to the innermost's.
    scopes: Vec<Scope>,
    aliases_made: usize,
    queries_in_doubt: u32,
}

impl Resolver<'_> {
    /// Resolves the names in any part of a statement, and in the queries within it.
    fn resolve(&mut self, part: &mut impl VisitMut) -> Result<()> {
        let mut walk = Walk {
            resolver: self,
            resolved: None,
            path_parts: Vec::new(),
            of_inputs: None,
        };
        walk_mut(part, &mut walk).break_value().map_or(Ok(()), Err)
    }

    fn resolve_in(&mut self, scope: Scope, part: &mut impl VisitMut) -> Result<()> {
        self.scopes.push(scope);
        self.resolve(part)?;
        self.scopes.pop();
        Ok(())
    }

    /// Returns whether it leaves the name of an output hidden.
    fn query(&mut self, query: &mut Query) -> Result<bool> {
        set_types::unpipe(query);
        from::unpipe_joins(query);
        move_order_inside(query);
        unnest::sort_first(query);
        let known = self.with_queries.len();
        if let Some(with) = &mut query.with {
            for cte in &mut with.cte_tables {
                self.with_query(cte, with.recursive)?;
            }
        }
        let order = query.order_by.as_mut().map(|it| &mut it.kind);
        let mut keys = match order {
            Some(OrderByKind::Expressions(all)) => all.iter_mut().map(|it| &mut it.expr).collect(),
            _ => Vec::new(),
        };
        keys.iter_mut().for_each(|key| uncover(key));
        let is_union = matches!(
            *query.body,
            SetExpr::SetOperation {
                op: SetOperator::Union,
                ..
            }
        );
        let mut hides = match &mut *query.body {
            SetExpr::Select(select) => self.select(select, keys)?,
            body if keys.is_empty() => self.body(body)?,
            body => {
                self.revealed_body(body)?;
                self.resolve_in(Scope::unknown(), &mut query.order_by)?;
                false
            }
        };
        if is_union {
            self.settle_union(&mut query.body);
        }
        self.resolve(&mut query.limit_clause)?;
        if !query.pipe_operators.is_empty() {
            let mut pipes = std::mem::take(&mut query.pipe_operators);
            self.resolve_in(Scope::unknown(), &mut pipes)?;
            if std::mem::take(&mut hides) {
                let with = query.with.take();
                *query = query_of(all_of(subquery(take_query(query))));
                query.with = with;
            }
            query.pipe_operators = pipes;
        }
        self.with_queries.truncate(known);
        Ok(hides)
    }

    /// Returns whether it leaves the name of an output hidden.
    fn body(&mut self, body: &mut SetExpr) -> Result<bool> {
        use SetQuantifier::{AllByName, ByName, DistinctByName};
        match body {
            SetExpr::Select(select) => self.select(select, Vec::new()),
            SetExpr::Query(query) => self.query(query),
            SetExpr::SetOperation {
                left,
                right,
                set_quantifier: ByName | AllByName | DistinctByName,
                ..
            } => {
                self.revealed_body(left)?;
                self.revealed_body(right).map(|()| false)
            }
            SetExpr::SetOperation {
                op, left, right, ..
            } => {
                let hides = self.body(left)?;
                outputs::name_columns_apart(left);
                self.body(right)?;
                if *op != SetOperator::Union {
                    self.widen_left(body);
                }
                Ok(hides)
            }
            other => {
                self.resolve(other)?;
                if let SetExpr::Values(values) = other {
                    self.settle_values(values);
                }
                Ok(false)
            }
        }
    }

    /// For one whose outputs are taken by name. They get their names back in a `FROM`.
    #[inline(never)]
    fn revealed_body(&mut self, body: &mut SetExpr) -> Result<()> {
        if self.body(body)? {
            let hiding = std::mem::replace(body, no_rows());
            *body = all_of(subquery(query_of(hiding)));
        }
        Ok(())
    }

    fn with_query(&mut self, cte: &mut Cte, may_recurse: bool) -> Result<()> {
        let name = normalized(&cte.alias.name);
        let stop_at_itself = |table: &ObjectName| match &table.0[..] {
            [only] if only.as_ident().is_some_and(|it| normalized(it) == name) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        let recurses = may_recurse && visit_relations(&cte.query, stop_at_itself).is_break();
        let has_limit = cte.query.limit_clause.is_some();
        let has_clauses = has_limit || cte.query.order_by.is_some() || cte.query.with.is_some();
        match &mut *cte.query.body {
            SetExpr::SetOperation {
                op: SetOperator::Union,
                left,
                right,
                ..
            } if recurses => {
                if has_limit {
                    let advice = "put it on the query that reads the recursion";
                    return Err(unsupported("LIMIT or OFFSET on a recursive query", advice));
                }
                self.body(left)?;
                outputs::name_columns_apart(left);
                self.settle_first_term(left);
                let start = self.plan_with_query(&cte.alias, query_of((**left).clone()), false)?;
                self.with_queries.push((name.clone(), start));
                self.body(right)?;
                self.with_queries.pop();
            }
            _ => {
                self.query(&mut cte.query)?;
                // After `WITH RECURSIVE`, the planner ignores the clauses of any union.
                if may_recurse && has_clauses {
                    *cte.query = query_of(SetExpr::Query(take_query(&mut cte.query).into()));
                }
            }
        }
        let plan = self.plan_with_query(&cte.alias, (*cte.query).clone(), may_recurse)?;
        self.with_queries.push((name, plan));
        Ok(())
    }
}

/// To PostgreSQL, `(SELECT ...) ORDER BY x` is `SELECT ... ORDER BY x`, even past a `LIMIT`.
fn move_order_inside(query: &mut Query) {
    let (mut limits, mut body) = (usize::from(query.limit_clause.is_some()), &*query.body);
    while let SetExpr::Query(inner) = body {
        limits += usize::from(inner.limit_clause.is_some());
        if limits > 1 || inner.order_by.is_some() || !inner.pipe_operators.is_empty() {
            return;
        }
        body = &inner.body;
    }
    if let SetExpr::Query(inner) = &mut *query.body {
        inner.order_by = query.order_by.take();
    }
}

/// To PostgreSQL, `ORDER BY (n)` has a bare name, and `ORDER BY (1)` a position.
fn uncover(key: &mut Expr) {
    while matches!(
        within_parentheses(key),
        Expr::Identifier(_) | Expr::Value(_)
    ) && let Expr::Nested(inner) = key
    {
        *key = take(inner);
    }
}

fn no_rows() -> SetExpr {
    SetExpr::Values(Values {
        explicit_row: false,
        value_keyword: false,
        rows: Vec::new(),
    })
}

fn take_query(query: &mut Query) -> Query {
    std::mem::replace(query, query_of(no_rows()))
}

struct Walk<'a, 'b> {
    resolver: &'a mut Resolver<'b>,
    /// A visit cannot skip a query. So one that is resolved waits here while an empty one is visited.
    resolved: Option<Box<Query>>,
    /// The parts of `t.attributes['k']` are not names of their own.
    path_parts: Vec<*const Expr>,
    /// The aggregate or key of `GROUP BY` that the visit is within.
    of_inputs: Option<*const Expr>,
}

fn flow<T>(result: Result<T>) -> ControlFlow<DataFusionError, T> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Walk<'_, '_> {
    type Break = DataFusionError;

    #[inline(never)]
    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<DataFusionError> {
        flow(self.resolver.query(query))?;
        self.resolved = Some(take_query(query).into());
        ControlFlow::Continue(())
    }

    #[inline(never)]
    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<DataFusionError> {
        *query = *self
            .resolved
            .take()
            .expect("an empty query has no subquery");
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<DataFusionError> {
        if self.of_inputs.is_none()
            && let Some(scope) = self.resolver.scopes.last()
            && !scope.guesses.is_empty()
            && (self.resolver.tables.is_aggregate(expr) || scope.groups_by(expr))
        {
            self.of_inputs = Some(&raw const *expr);
        }
        if let Expr::CompoundFieldAccess { root, access_chain } = expr {
            if matches!(access_chain[..], [AccessExpr::Dot(_), ..]) {
                self.path_parts.push(&raw const **root);
            }
            for access in access_chain {
                if let AccessExpr::Dot(part) = access {
                    self.path_parts.push(&raw const *part);
                }
            }
        }
        ControlFlow::Continue(())
    }

    #[inline(never)]
    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<DataFusionError> {
        let (here, suits_an_input) = (&raw const *expr, self.of_inputs.is_some());
        self.of_inputs.take_if(|it| *it == here);
        if let Some(at) = self.path_parts.iter().position(|it| *it == here) {
            self.path_parts.swap_remove(at);
        } else if let Expr::Identifier(name) = expr
            && let Some(meant) = flow(scope::spell_out(
                &self.resolver.scopes,
                name,
                suits_an_input,
            ))?
        {
            *expr = meant;
        } else if let (Expr::Function(call), Some(scope)) = (expr, self.resolver.scopes.last()) {
            flow(scope.spell_out_row(call))?;
        }
        ControlFlow::Continue(())
    }
}
