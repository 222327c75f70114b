//! Finds the column that a key of `USING` or `NATURAL` means, where it is named without a table.
//!
//! The planner keeps both tables' columns, so at first the name is ambiguous to it. It then looks in
//! the outer queries, and takes a column of that name from one of them. Only if there is none does it
//! come back to the join. No hook sees a name as it is planned, but one sees each operator. So a name
//! that may be a key is made the operand of an operator of our own, which [`resolve`] takes off again.

use std::{borrow::Cow, ops::ControlFlow};

use datafusion::{
    common::{Column, DFSchema, Result},
    logical_expr::{self, UNNAMED_TABLE, ident, planner::RawBinaryExpr},
    sql::sqlparser::ast::{
        AccessExpr, BinaryOperator, Distinct, Expr, Ident, Join, JoinConstraint, OrderByKind,
        Query, Select, SelectItem, Statement, TableFactor, TableWithJoins, Value, VisitMut,
        VisitorMut,
    },
};
use itertools::Itertools;

use super::{
    joins::{in_own_query, is_same, kind_of, name_of},
    syntax::{take, within_parentheses},
    unsupported,
};
use crate::pushdown::text_of;

/// For a name in the join's own query. The right operand lists the tables that may share the key.
const OWN: &str = "bare key";
/// For a name in a subquery. The right operand is `near IN (far, column)`: the tables that have a better
/// claim than the join, those that have a worse, and the column that the key stands for, if that is known.
const OUTER: &str = "outer bare key";

/// It must be the last change to the syntax, since the others look for bare names.
/// Unless `is_strict`, `GROUP BY k` may mean the output `b.k`, as `ORDER BY k` always does.
pub(crate) fn mark_bare_keys(statement: &mut Statement, is_strict: bool) {
    let scopes = Vec::new();
    let _ = statement.visit(&mut Marks { scopes, is_strict });
}

/// `None` for any other operator than ours.
pub(super) fn resolve(
    operation: &RawBinaryExpr,
    schema: &DFSchema,
) -> Result<Option<logical_expr::Expr>> {
    use logical_expr::Expr::{Column, InList, OuterReferenceColumn};
    let RawBinaryExpr { op, left, right } = operation;
    if !matches!(op, BinaryOperator::Custom(it) if it == OWN || it == OUTER) {
        return Ok(None);
    }
    let (Column(found) | OuterReferenceColumn(_, found)) = left else {
        return Ok(Some(left.clone()));
    };
    let is_outer = matches!(left, OuterReferenceColumn(..));
    let own = schema.columns_with_unqualified_name(&found.name);
    // A namesake without a table may be an output, which the planner must be left to prefer.
    if own.len() > 1
        && own
            .iter()
            .all(|it| it.relation.is_some() && is_listed(it, right))
        && let Some(first) = own.iter().min_by_key(|it| place(it, right))
    {
        return Ok(Some(Column(first.clone())));
    }
    if is_outer && !own.is_empty() {
        return Ok(Some(ident(&found.name)));
    }
    let (InList(operand), []) = (right, &own[..]) else {
        return Ok(Some(left.clone()));
    };
    let is_near = is_outer && is_listed(found, &operand.expr);
    match &operand.list[..] {
        [far, ..] if is_near && !is_listed(found, far) => Ok(Some(left.clone())),
        [_, key @ OuterReferenceColumn(..)] if !is_near => Ok(Some(key.clone())),
        _ if !is_outer => Ok(Some(left.clone())),
        _ => Err(unsupported(
            "a bare key of an outer query's USING or NATURAL",
            "put its table's name before it",
        )),
    }
}

/// Tables and functions that have no name all go by `UNNAMED_TABLE`.
fn list<'a>(tables: impl IntoIterator<Item = &'a String>) -> Expr {
    let lines = tables.into_iter().unique().join("\n");
    Expr::value(Value::SingleQuotedString(lines))
}

fn is_listed(column: &Column, tables: &logical_expr::Expr) -> bool {
    place(column, tables).is_some()
}

fn place(column: &Column, tables: &logical_expr::Expr) -> Option<usize> {
    let table = column.relation.as_ref().map(|it| it.table().to_lowercase());
    let table = table.as_deref().filter(|it| !it.ends_with("()"));
    let table = table.unwrap_or(UNNAMED_TABLE);
    text_of(tables)?.lines().position(|it| it == table)
}

/// A bare key of `USING` is a column of both tables, and has no type until the planner picks the left
/// one. In this schema it has that one's already. Any other such name is refused later, as ambiguous.
pub(super) fn typed(schema: &DFSchema) -> Result<Cow<'_, DFSchema>> {
    let all = || schema.fields().iter();
    let shared = all().map(|it| it.name()).duplicates();
    let keys =
        Vec::from_iter(shared.filter_map(|name| all().find(|it| it.name() == name).cloned()));
    if keys.is_empty() {
        return Ok(Cow::Borrowed(schema));
    }
    let mut wider = DFSchema::from_unqualified_fields(keys.into(), Default::default())?;
    wider.merge(schema);
    Ok(Cow::Owned(wider))
}

#[derive(Clone, Default)]
struct Key {
    /// With `NATURAL`, any name may be a key.
    name: Option<Ident>,
    /// Those up to the last join by this key.
    tables: Vec<String>,
    /// One whose column is the key.
    source: Option<Ident>,
    /// Whether the key may be other than the first table's column.
    is_padded: bool,
}

#[derive(Clone, Default)]
struct Keys(Vec<Key>);

impl Keys {
    fn of(select: &Select) -> Self {
        let all = select.from.iter().map(|it| Self::up_to(it, it.joins.len()));
        Self(all.flat_map(|it| it.0).collect())
    }

    /// Those that the first `count` joins make.
    fn up_to(from: &TableWithJoins, count: usize) -> Self {
        let mut keys = Self::within(&from.relation);
        let mut tables = tables_in(&from.relation);
        for (at, join) in from.joins[..count].iter().enumerate() {
            keys.0.extend(Self::within(&join.relation).0);
            tables.extend(tables_in(&join.relation));
            let Some((constraint, pads_left, pads_right)) = kind_of(&join.join_operator) else {
                continue;
            };
            let names = match constraint {
                JoinConstraint::Using(names) => {
                    let names = names.iter().filter_map(|it| it.0.first()?.as_ident());
                    names.cloned().map(Some).collect()
                }
                JoinConstraint::Natural => vec![None],
                _ => Vec::new(),
            };
            let source = match at {
                0 => name_of(&from.relation),
                _ => name_of(&join.relation).filter(|_| !pads_right),
            };
            keys.0.extend(names.into_iter().map(|name| Key {
                source: name.as_ref().and(source.cloned()),
                name,
                tables: tables.clone(),
                is_padded: pads_left,
            }));
        }
        keys
    }

    /// Of a join in parentheses. The joins around it may pad them.
    fn within(table: &TableFactor) -> Self {
        let TableFactor::NestedJoin {
            table_with_joins: from,
            ..
        } = table
        else {
            return Self::default();
        };
        let mut keys = Self::up_to(from, from.joins.len());
        keys.0.iter_mut().for_each(|it| it.is_padded = true);
        keys
    }

    /// What all the joins by that name make of it.
    fn find(&self, name: &Ident) -> Option<Key> {
        let is_it = |key: &&Key| key.name.as_ref().is_none_or(|it| is_same(it, name));
        let all = self.0.iter().filter(is_it).cloned();
        all.reduce(|earlier, later| Key {
            name: earlier.name.or(later.name),
            tables: later.tables,
            source: earlier.source.or(later.source),
            is_padded: earlier.is_padded || later.is_padded,
        })
    }

    /// Marks the names that are not in a subquery. The planner is left to choose for those that may
    /// mean one of `outputs`.
    fn mark_own(&self, part: &mut impl VisitMut, outputs: &[SelectItem]) {
        in_own_query(part, |expr| {
            mark(expr, OWN, |name| {
                let is_output = outputs.iter().any(|output| match output {
                    SelectItem::UnnamedExpr(expr) => is_column_of_table(expr, name),
                    // The planner drops an alias that is the column's own name.
                    SelectItem::ExprWithAlias { expr, alias } => {
                        is_same(alias, name) && is_column_of_table(expr, name)
                    }
                    other => matches!(other, SelectItem::QualifiedWildcard(..)),
                });
                let key = self.find(name)?;
                let is_first = !key.is_padded && !is_output;
                Some(list(key.tables.iter().filter(|_| is_first)))
            });
        });
    }

    /// Marks the names in the subqueries of `part`. `far` are the queries around the join's.
    fn mark_outer(&self, part: &mut impl VisitMut, far: &[Vec<String>]) {
        if !self.0.is_empty() {
            let near = Vec::new();
            let keys = self;
            let _ = part.visit(&mut Subqueries { keys, far, near });
        }
    }
}

fn is_column_of_table(expr: &Expr, name: &Ident) -> bool {
    matches!(within_parentheses(expr), Expr::CompoundIdentifier(parts)
        if parts.last().is_some_and(|it| is_same(it, name)))
}

/// Marks `expr` if it is a name for which there is an `operand`.
fn mark(expr: &mut Expr, operator: &str, operand: impl Fn(&Ident) -> Option<Expr>) {
    match expr {
        Expr::Identifier(name) => {
            if let Some(operand) = operand(name) {
                *expr = Expr::BinaryOp {
                    left: take(expr).into(),
                    op: BinaryOperator::Custom(operator.to_owned()),
                    right: operand.into(),
                };
            }
        }
        // The parts of `t.attributes['k']` are not names of their own.
        Expr::CompoundFieldAccess { root, access_chain } => {
            if matches!(access_chain[..], [AccessExpr::Dot(_), ..]) {
                unmark(root);
            }
            for access in access_chain {
                if let AccessExpr::Dot(part) = access {
                    unmark(part);
                }
            }
        }
        _ => {}
    }
}

fn unmark(expr: &mut Expr) {
    if let Expr::BinaryOp {
        left,
        op: BinaryOperator::Custom(_),
        ..
    } = expr
    {
        *expr = take(left);
    }
}

fn tables_of(from: &TableWithJoins) -> Vec<String> {
    let all = from.joins.iter().map(|it| &it.relation);
    all.chain([&from.relation]).flat_map(tables_in).collect()
}

fn tables_in(table: &TableFactor) -> Vec<String> {
    match table {
        TableFactor::NestedJoin {
            table_with_joins,
            alias,
        } => match alias {
            Some(alias) => vec![alias.name.value.to_lowercase()],
            None => tables_of(table_with_joins),
        },
        _ => vec![name_of(table).map_or(UNNAMED_TABLE.to_owned(), |it| it.value.to_lowercase())],
    }
}

fn scope_of(select: Option<&Select>) -> Vec<String> {
    let from = select.iter().flat_map(|it| &it.from);
    from.flat_map(tables_of).collect()
}

struct Subqueries<'a> {
    keys: &'a Keys,
    far: &'a [Vec<String>],
    /// The tables of each query from the join's to the one being visited.
    near: Vec<Vec<String>>,
}

impl VisitorMut for Subqueries<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.near.push(scope_of(query.body.as_select()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.near.pop();
        ControlFlow::Continue(())
    }

    /// Each side of a `UNION` has tables of its own.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if let Some(tables) = self.near.last_mut() {
            *tables = scope_of(Some(select));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        mark(expr, OUTER, |name| {
            let key = self.keys.find(name).filter(|_| !self.near.is_empty())?;
            // What `NATURAL` has not made a key is found in the join's tables.
            let joined = key.tables.iter().filter(|_| key.name.is_none());
            let source = key.source.clone().filter(|_| !key.is_padded);
            let column = source.map(|table| Expr::CompoundIdentifier(vec![table, name.clone()]));
            let far = list(self.far.iter().flatten());
            Some(Expr::InList {
                expr: list(self.near.iter().flatten().chain(joined)).into(),
                list: [far].into_iter().chain(column).collect(),
                negated: false,
            })
        });
        ControlFlow::Continue(())
    }
}

struct Marks {
    /// The tables of each query, from the outermost to the one being visited.
    scopes: Vec<Vec<String>>,
    is_strict: bool,
}

impl Marks {
    /// Of `ORDER BY` or `DISTINCT ON`, where a name inside an expression does not mean an output.
    fn mark_sort_key(&self, expr: &mut Expr, keys: &Keys, select: &Select) {
        let may_be_output =
            !self.is_strict || matches!(within_parentheses(expr), Expr::Identifier(_));
        keys.mark_own(
            expr,
            if may_be_output {
                &select.projection
            } else {
                &[]
            },
        );
    }
}

impl VisitorMut for Marks {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.scopes.push(scope_of(query.body.as_select()));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.scopes.pop();
        if let Some(select) = query.body.as_select() {
            let keys = Keys::of(select);
            let order = query.order_by.as_mut().map(|it| &mut it.kind);
            if let Some(OrderByKind::Expressions(all)) = order {
                for key in all {
                    self.mark_sort_key(&mut key.expr, &keys, select);
                }
            }
            keys.mark_outer(&mut query.order_by, &self.scopes);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if let Some(tables) = self.scopes.last_mut() {
            *tables = scope_of(Some(select));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let keys = Keys::of(select);
        let Some((_, far)) = self.scopes.split_last().filter(|_| !keys.0.is_empty()) else {
            return ControlFlow::Continue(());
        };
        let mut distinct = select.distinct.take();
        if let Some(Distinct::On(all)) = &mut distinct {
            for key in all {
                self.mark_sort_key(key, &keys, select);
            }
        }
        let outputs = match self.is_strict {
            true => Vec::new(),
            false => select.projection.clone(),
        };
        keys.mark_own(select, &outputs);
        select.distinct = distinct;
        let mut from = std::mem::take(&mut select.from);
        keys.mark_outer(select, far);
        // An `ON` sees only the keys before it, and a table sees those only if it is `LATERAL`.
        let mut earlier = Keys::default();
        for from in &mut from {
            let mark_lateral = |table: &mut TableFactor, keys: &Keys| {
                if matches!(table, TableFactor::Derived { lateral: true, .. }) {
                    Keys([&earlier.0[..], &keys.0].concat()).mark_outer(table, far);
                }
            };
            mark_lateral(&mut from.relation, &Keys::default());
            for at in 0..from.joins.len() {
                let keys = Keys::up_to(from, at);
                let Join {
                    relation,
                    join_operator,
                    ..
                } = &mut from.joins[at];
                mark_lateral(relation, &keys);
                keys.mark_outer(join_operator, far);
            }
            earlier.0.extend(Keys::up_to(from, from.joins.len()).0);
        }
        select.from = from;
        ControlFlow::Continue(())
    }
}
