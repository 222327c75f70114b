//! Makes parentheses a part of an expression's name, where two would otherwise be called alike.
//!
//! DataFusion calls `(a + 1) * 2` as it does `a + 1 * 2`. Mostly it then fails, and the statement is planned
//! again with a `NAMED_CAST` around each operand in parentheses. But in a sort key and in an argument of
//! `unnest` it takes the one for the other, so such a pair is looked for beforehand.
//!
//! A subquery is called after its output alone, and the cast of a constant after that constant. So where an
//! argument of `unnest` has either, each further one gets one more pair of parentheses.

use std::{collections::HashMap, ops::ControlFlow};

use datafusion::{
    common::Result,
    sql::sqlparser::ast::{
        Expr, FunctionArguments, GroupByExpr, OrderByExpr, OrderByKind, Query, Select, SelectItem,
        SetExpr, Statement, TableFactor, UnaryOperator, Visit, VisitMut, Visitor, VisitorMut,
    },
};

use super::{
    cast_names::NAMED_CAST,
    syntax::{call, names_a_column, plain, take, text_of},
    times::text::beyond_range,
    unsupported,
    walk::{visit_expressions, visit_expressions_mut, walk, walk_mut},
};

/// A longer expression is compared only by its parts, or a long chain would take quadratic time.
const TEXT_BYTES_MAX: usize = 2000;

pub fn name_parentheses(statement: &mut Statement) {
    let _ = visit_expressions_mut(statement, |expr| {
        if let Some((left, _, right)) = parts(expr) {
            for operand in left.into_iter().chain(right) {
                if matches!(operand, Expr::Nested(_)) && is_operation(operand) {
                    *operand = call(NAMED_CAST, [take(operand)]);
                }
            }
        }
        ControlFlow::<()>::Continue(())
    });
}

/// A name leaves out the cast of a constant too, so `a / 2` and `a / CAST(2 AS DOUBLE)` are called alike.
pub fn name_constant_casts(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut ConstantCasts { in_all: true });
}

/// Names them in the clauses of a query whose expressions are found by their names. Unless `in_all`, that is
/// only in a query with a constant in a sort key.
struct ConstantCasts {
    in_all: bool,
}

impl ConstantCasts {
    fn name(within: &mut impl VisitMut) -> ControlFlow<()> {
        visit_expressions_mut(within, |expr| {
            // A time beyond the range must stay in sight of the comparison that reads it.
            let is_far = |it: &Expr| match it {
                Expr::TypedString(it) => it
                    .value
                    .clone()
                    .into_string()
                    .as_deref()
                    .and_then(beyond_range),
                Expr::Cast { expr, .. } => text_of(expr).and_then(beyond_range),
                _ => None,
            };
            if is_constant_cast(expr) && is_far(expr).is_none() {
                *expr = call(NAMED_CAST, [take(expr)]);
            }
            ControlFlow::Continue(())
        })
    }

    fn name_in(select: &mut Select) -> ControlFlow<()> {
        Self::name(&mut select.distinct)?;
        Self::name(&mut select.projection)?;
        Self::name(&mut select.group_by)?;
        Self::name(&mut select.having)?;
        Self::name(&mut select.named_window)?;
        Self::name(&mut select.qualify)
    }
}

impl VisitorMut for ConstantCasts {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        match self.in_all {
            true => Self::name_in(select),
            false => ControlFlow::Continue(()),
        }
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let has_constant = |key: &OrderByExpr| {
            let stop_at_one = |it: &Expr| match it {
                Expr::Value(_) | Expr::TypedString(_) => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            };
            !matches!(key.expr, Expr::Value(_)) && visit_expressions(key, stop_at_one).is_break()
        };
        if self.in_all {
            return Self::name(&mut query.order_by);
        }
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_ref().map(|it| &it.kind)
            && keys.iter().any(has_constant)
        {
            Self::name(&mut query.order_by)?;
            let mut body = &mut *query.body;
            while let SetExpr::Query(inner) = body {
                body = &mut inner.body;
            }
            if let SetExpr::Select(select) = body {
                Self::name_in(select)?;
            }
        }
        ControlFlow::Continue(())
    }
}

fn is_constant_cast(expr: &Expr) -> bool {
    matches!(expr, Expr::Cast { .. } | Expr::TypedString(_)) && !names_a_column(expr)
}

fn is_operation(expr: &mut Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_operation(inner),
        other => parts(other).is_some(),
    }
}

/// Does that only if a sort key or an argument of `unnest` could be taken for another expression.
pub fn tell_twins_apart(statement: &mut Statement) {
    let _ = walk_mut(statement, &mut UnnestedTwins);
    let _ = walk_mut(statement, &mut ConstantCasts { in_all: false });
    let mut exposed = Exposed::default();
    let _ = walk_mut(statement, &mut exposed);
    let has_twin = |expr: &mut Expr| match Texts::of(expr) {
        Some(it) if (exposed.0.get(&it.bare)).is_some_and(|other| *other != it.grouped) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    if !exposed.0.is_empty() && visit_expressions_mut(statement, has_twin).is_break() {
        name_parentheses(statement);
    }
}

/// What stands before an operator, its name, and what stands after it.
fn parts(expr: &mut Expr) -> Option<(Option<&mut Expr>, String, Option<&mut Expr>)> {
    use Expr::*;
    Some(match expr {
        BinaryOp { left, op, right } => (Some(&mut **left), op.to_string(), Some(&mut **right)),
        UnaryOp { op, expr } => (None, op.to_string(), Some(&mut **expr)),
        IsDistinctFrom(left, right)
        | AnyOp { left, right, .. }
        | AllOp { left, right, .. }
        | Between {
            expr: left,
            high: right,
            ..
        }
        | IsNotDistinctFrom(left, right)
        | Like {
            expr: left,
            pattern: right,
            ..
        }
        | ILike {
            expr: left,
            pattern: right,
            ..
        } => (Some(&mut **left), "is".to_owned(), Some(&mut **right)),
        IsUnknown(expr)
        | IsNotUnknown(expr)
        | IsNull(expr)
        | IsNotNull(expr)
        | IsTrue(expr)
        | IsNotTrue(expr)
        | IsFalse(expr)
        | IsNotFalse(expr)
        | InList { expr, .. } => (Some(&mut **expr), "is".to_owned(), None),
        _ => return None,
    })
}

/// An operation without any parentheses, and with all. Of its operands only the columns' names show.
#[derive(Default)]
struct Texts {
    bare: String,
    grouped: String,
}

impl Texts {
    fn of(expr: &mut Expr) -> Option<Self> {
        parts(expr)?;
        let mut texts = Self::default();
        texts.write(expr).map(|()| texts)
    }

    fn write(&mut self, expr: &mut Expr) -> Option<()> {
        match expr {
            _ if self.grouped.len() > TEXT_BYTES_MAX => return None,
            // The planner drops a plus sign.
            Expr::Nested(inner)
            | Expr::UnaryOp {
                op: UnaryOperator::Plus,
                expr: inner,
            } => return self.write(inner),
            Expr::Identifier(name) => self.push(&name.value.to_lowercase()),
            Expr::CompoundIdentifier(names) => self.push(&names.last()?.value.to_lowercase()),
            _ => {}
        }
        if let Some((left, operator, right)) = parts(expr) {
            self.grouped.push('(');
            left.map_or(Some(()), |it| self.write(it))?;
            self.push(&format!(" {operator} "));
            right.map_or(Some(()), |it| self.write(it))?;
            self.grouped.push(')');
        }
        Some(())
    }

    fn push(&mut self, text: &str) {
        self.bare += text;
        self.grouped += text;
    }
}

/// The operations in sort keys and in arguments of `unnest`: for each bare text, a grouped one.
#[derive(Default)]
struct Exposed(HashMap<String, String>);

impl Exposed {
    fn add(&mut self, within: &mut impl VisitMut) -> ControlFlow<()> {
        visit_expressions_mut(within, |expr| {
            self.0
                .extend(Texts::of(expr).map(|it| (it.bare, it.grouped)));
            ControlFlow::Continue(())
        })
    }
}

impl VisitorMut for Exposed {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        self.add(&mut query.order_by)
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        match table {
            TableFactor::UNNEST { array_exprs, .. } => self.add(array_exprs),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        unnested(expr).into_iter().try_for_each(|it| self.add(it))
    }
}

/// The arguments, if it is a call of `unnest`.
fn unnested(expr: &mut Expr) -> Vec<&mut Expr> {
    if let Expr::Function(call) = expr
        && call.name.to_string().eq_ignore_ascii_case("unnest")
        && let FunctionArguments::List(list) = &mut call.args
    {
        return plain(&mut list.args);
    }
    Vec::new()
}

struct UnnestedTwins;

impl UnnestedTwins {
    fn set_apart(argument: &mut Expr, earlier: &mut Vec<Expr>) {
        if unnested(argument).is_empty() {
            let place = earlier.iter().position(|it| *it == *argument);
            let place = place.unwrap_or_else(|| {
                earlier.push(argument.clone());
                earlier.len() - 1
            });
            if earlier[..=place].iter().any(Self::has_unnamed_part) {
                for _ in 0..place {
                    *argument = call(NAMED_CAST, [take(argument)]);
                }
            }
        }
    }

    fn has_unnamed_part(argument: &Expr) -> bool {
        let stop_at_cast = |it: &Expr| match is_constant_cast(it) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        visit_expressions(argument, stop_at_cast).is_break() || !subqueries_of(argument).is_empty()
    }
}

impl VisitorMut for UnnestedTwins {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut earlier = Vec::new();
        let mut each = |expr: &mut Expr| {
            for argument in unnested(expr) {
                Self::set_apart(argument, &mut earlier);
            }
            ControlFlow::Continue(())
        };
        visit_expressions_mut(&mut select.projection, &mut each)?;
        visit_expressions_mut(&mut select.group_by, each)
    }

    fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::UNNEST { array_exprs, .. } = table {
            let mut earlier = Vec::new();
            for argument in array_exprs {
                Self::set_apart(argument, &mut earlier);
            }
        }
        ControlFlow::Continue(())
    }
}

fn subqueries_of(within: &impl Visit) -> Vec<Expr> {
    let mut all = Vec::new();
    let _ = visit_expressions(within, |expr| {
        if let Expr::Subquery(_) | Expr::InSubquery { .. } | Expr::Exists { .. } = expr {
            all.push(expr.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    all
}

/// Refuses a query that is grouped by one subquery and sorted by another, which may be called alike.
pub fn check_sorted_subqueries(statement: &Statement) -> Result<()> {
    match walk(statement, &mut SortedSubqueries) {
        ControlFlow::Continue(()) => Ok(()),
        ControlFlow::Break(()) => Err(unsupported(
            "one subquery in GROUP BY and another in ORDER BY",
            "select the sort key too, and sort by its alias",
        )),
    }
}

struct SortedSubqueries;

impl Visitor for SortedSubqueries {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let sorted = subqueries_of(&query.order_by);
        let (SetExpr::Select(select), false) = (&*query.body, sorted.is_empty()) else {
            return ControlFlow::Continue(());
        };
        let mut grouped = subqueries_of(&select.group_by);
        for (at, output) in select.projection.iter().enumerate() {
            let is_meant = |key: &Expr| match (key, output) {
                (Expr::Identifier(name), SelectItem::ExprWithAlias { alias, .. }) => {
                    name.value.eq_ignore_ascii_case(&alias.value)
                }
                _ => matches!(key, Expr::Value(it) if it.to_string() == (at + 1).to_string()),
            };
            if !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if !keys.iter().any(is_meant))
            {
                grouped.extend(subqueries_of(output));
            }
        }
        match grouped.is_empty() || sorted.iter().all(|it| grouped.contains(it)) {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }
}
