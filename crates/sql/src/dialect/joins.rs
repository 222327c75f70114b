//! Spells out what the planner misreads around a join: the key of `USING`, and `count(t.*)`.
//!
//! `a FULL JOIN b USING (k)` has one column `k`, which is `coalesce(a.k, b.k)`. The planner keeps
//! both, and takes the left one. So a bare `k` is replaced by what it stands for, and a later
//! `USING (k)` by an `ON`. Where the text does not tell which table has the key, `clauses` refuses it.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Distinct, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    JoinConstraint, JoinOperator, OrderByKind, Query, Select, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableFactor, TableWithJoins, VisitMut,
    VisitorMut,
};
use datafusion::sql::sqlparser::{dialect::GenericDialect, parser::Parser};

use super::syntax::{call, number, uncover_name, within_parentheses};

pub(crate) fn spell_out_joins(statement: &mut Statement) {
    let _ = statement.visit(&mut Joins);
}

/// Its constraint, and whether it pads its left and its right side with NULLs.
pub(super) fn kind_of(join: &JoinOperator) -> Option<(&JoinConstraint, bool, bool)> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    match join {
        Join(it) | Inner(it) | CrossJoin(it) => Some((it, false, false)),
        Left(it) | LeftOuter(it) => Some((it, false, true)),
        Right(it) | RightOuter(it) => Some((it, true, false)),
        FullOuter(it) => Some((it, true, true)),
        _ => None,
    }
}

pub(super) fn name_of(table: &TableFactor) -> Option<&Ident> {
    match table {
        TableFactor::Table {
            alias: Some(alias), ..
        }
        | TableFactor::Derived {
            alias: Some(alias), ..
        } => Some(&alias.name),
        TableFactor::Table {
            name, args: None, ..
        } => name.0.last()?.as_ident(),
        _ => None,
    }
}

pub(super) fn is_same(a: &Ident, b: &Ident) -> bool {
    let folded = |it: &Ident| match it.quote_style {
        Some(_) => it.value.clone(),
        None => it.value.to_lowercase(),
    };
    folded(a) == folded(b)
}

fn column(table: &TableFactor, name: &Ident) -> Option<Expr> {
    let parts = vec![name_of(table)?.clone(), name.clone()];
    Some(Expr::CompoundIdentifier(parts))
}

/// A key of `USING`, and what it stands for.
struct Merged {
    key: Ident,
    value: Expr,
    /// Those that are known to have a column of its name.
    tables: Vec<Ident>,
    /// Whether the left table's column can be NULL where the key is not.
    is_padded: bool,
}

/// With `restates`, each `USING` that the planner would misread becomes an `ON`.
fn merged_keys(from: &mut TableWithJoins, restates: bool) -> Vec<Merged> {
    let mut all: Vec<Merged> = Vec::new();
    for (at, join) in from.joins.iter_mut().enumerate() {
        let (keys, pads_left, pads_right) = match kind_of(&join.join_operator) {
            Some((JoinConstraint::Using(keys), left, right)) => (keys, left, right),
            Some((JoinConstraint::On(_) | JoinConstraint::None, ..)) => continue,
            _ => return Vec::new(),
        };
        let (mut equalities, mut is_misread) = (Vec::new(), false);
        for key in keys.iter().filter_map(|it| it.0.first()?.as_ident()) {
            let earlier = all.extract_if(.., |it| is_same(&it.key, key)).next();
            let was_padded = earlier.as_ref().is_some_and(|it| it.is_padded);
            let first = column(&from.relation, key).filter(|_| at == 0);
            let mut tables = earlier.as_ref().map_or(Vec::new(), |it| it.tables.clone());
            tables.extend(name_of(&from.relation).filter(|_| at == 0).cloned());
            tables.extend(name_of(&join.relation).cloned());
            let left = earlier.map(|it| it.value).or(first);
            let right = column(&join.relation, key);
            let both = left.clone().zip(right.clone());
            is_misread |= was_padded;
            equalities.push(both.clone().map(|it| binary(it, BinaryOperator::Eq)));
            let value = match (pads_left, pads_right) {
                (false, false) => left.or(right),
                (false, true) => left,
                (true, false) => right,
                (true, true) => both.map(|(left, right)| call("coalesce", [left, right])),
            };
            all.extend(value.map(|value| Merged {
                key: key.clone(),
                value,
                tables,
                is_padded: was_padded || pads_left,
            }));
        }
        let equalities: Option<Vec<_>> = equalities.into_iter().collect();
        let and = |a, b| binary((a, b), BinaryOperator::And);
        if restates
            && is_misread
            && let Some(on) = equalities.and_then(|it| it.into_iter().reduce(and))
        {
            let kind = match (pads_left, pads_right) {
                (false, false) => JoinOperator::Inner,
                (false, true) => JoinOperator::LeftOuter,
                (true, false) => JoinOperator::RightOuter,
                (true, true) => JoinOperator::FullOuter,
            };
            join.join_operator = kind(JoinConstraint::On(on));
        }
    }
    all
}

fn binary((left, right): (Expr, Expr), op: BinaryOperator) -> Expr {
    let (left, right) = (left.into(), right.into());
    Expr::BinaryOp { left, op, right }
}

fn has_star(select: &Select) -> bool {
    (select.projection.iter()).any(|it| matches!(it, SelectItem::Wildcard(_)))
}

/// Even one of a table would show a column that we add.
fn has_any_star(select: &Select) -> bool {
    let is_of_table = |it: &SelectItem| matches!(it, SelectItem::QualifiedWildcard(..));
    has_star(select) || select.projection.iter().any(is_of_table)
}

struct Joins;

impl VisitorMut for Joins {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let order = query.order_by.as_mut().map(|it| &mut it.kind);
        let (SetExpr::Select(select), Some(OrderByKind::Expressions(order))) =
            (&mut *query.body, order)
        else {
            return ControlFlow::Continue(());
        };
        let keys = padded_keys(select);
        for expr in order.iter_mut().map(|it| &mut it.expr) {
            uncover_name(expr);
            // A bare name means an output, if there is one.
            let output = select.projection.iter().position(|output| {
                matches!((output, &*expr),
                    (SelectItem::ExprWithAlias { alias, .. }, Expr::Identifier(name))
                    if is_same(alias, name) && keys.iter().any(|it| is_same(&it.key, name)))
            });
            let is_plain = |it: &SelectItem| {
                matches!(
                    it,
                    SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. }
                )
            };
            match output {
                Some(at) if select.projection.iter().all(is_plain) => *expr = number(at as u64 + 1),
                Some(_) => {}
                None => {
                    use_output(expr, select, &keys);
                    in_own_query(expr, |it| replace_key(it, &keys));
                }
            }
            if !has_any_star(select) {
                in_own_query(expr, |it| count_a_column(it, &mut select.from));
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        if select.from.iter().all(|it| it.joins.is_empty()) {
            return ControlFlow::Continue(());
        }
        let (restates, may_mark) = (!has_star(select), !has_any_star(select));
        let mut distinct = select.distinct.take();
        if let Some(Distinct::On(all)) = &mut distinct {
            let keys = padded_keys(select);
            for expr in all {
                uncover_name(expr);
                use_output(expr, select, &keys);
            }
        }
        select.distinct = distinct;
        let from = select.from.iter_mut();
        let mut keys = Vec::from_iter(from.flat_map(|it| merged_keys(it, restates)));
        in_own_query(&mut select.selection, |it| replace_key(it, &keys));
        keys.retain(|it| it.is_padded);
        for output in &mut select.projection {
            if let SelectItem::UnnamedExpr(Expr::Identifier(name)) = output
                && keys.iter().any(|it| is_same(&it.key, name))
            {
                let (expr, alias) = (Expr::Identifier(name.clone()), name.clone());
                *output = SelectItem::ExprWithAlias { expr, alias };
            }
        }
        // The join's own `ON` comes before any key is merged.
        let mut from = std::mem::take(&mut select.from);
        in_own_query(select, |expr| {
            replace_key(expr, &keys);
            if may_mark {
                count_a_column(expr, &mut from);
            }
        });
        select.from = from;
        ControlFlow::Continue(())
    }
}

fn padded_keys(select: &mut Select) -> Vec<Merged> {
    let all = select.from.iter_mut().flat_map(|it| merged_keys(it, false));
    all.filter(|it| it.is_padded).collect()
}

/// If `expr` is the name of one of the `keys` and of an output, it becomes that output's expression.
fn use_output(expr: &mut Expr, select: &Select, keys: &[Merged]) {
    let Expr::Identifier(name) = &*expr else {
        return;
    };
    let Some(merged) = keys.iter().find(|it| is_same(&it.key, name)) else {
        return;
    };
    let output = select.projection.iter().find_map(|output| match output {
        SelectItem::ExprWithAlias { expr, alias } => is_same(alias, name).then(|| expr.clone()),
        SelectItem::UnnamedExpr(expr) => is_called(expr, name).then(|| expr.clone()),
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), _) => {
            let table = table.0.last()?.as_ident()?;
            let has_key = merged.tables.iter().any(|it| is_same(it, table));
            has_key.then(|| Expr::CompoundIdentifier(vec![table.clone(), name.clone()]))
        }
        _ => None,
    });
    if let Some(output) = output {
        *expr = output;
    }
}

/// Whether an output without an alias has that name.
fn is_called(output: &Expr, name: &Ident) -> bool {
    match within_parentheses(output) {
        Expr::Identifier(it) => is_same(it, name),
        Expr::CompoundIdentifier(parts) => parts.last().is_some_and(|it| is_same(it, name)),
        Expr::Cast { expr, .. } => is_called(expr, name),
        _ => false,
    }
}

fn replace_key(expr: &mut Expr, keys: &[Merged]) {
    if let Expr::Identifier(name) = expr
        && let Some(merged) = keys.iter().find(|it| is_same(&it.key, name))
    {
        *expr = merged.value.clone();
    }
}

/// Whether a join in `from` can give a row in which that table has none.
pub(super) fn may_be_padded(table: &Ident, from: &[TableWithJoins]) -> bool {
    from.iter().any(|from| {
        let is_padded_within = |it: &TableFactor| match it {
            TableFactor::NestedJoin {
                table_with_joins, ..
            } => may_be_padded(table, std::slice::from_ref(table_with_joins)),
            _ => false,
        };
        let mut is_on_the_left = may_hold(&from.relation, table);
        is_padded_within(&from.relation)
            || from.joins.iter().any(|join| {
                let (_, pads_left, pads_right) =
                    kind_of(&join.join_operator).unwrap_or((&JoinConstraint::None, true, true));
                let is_on_the_right = may_hold(&join.relation, table);
                let is_padded = pads_left && is_on_the_left || pads_right && is_on_the_right;
                is_on_the_left |= is_on_the_right;
                is_padded || is_padded_within(&join.relation)
            })
    })
}

/// Whether it may be that table, or a join in parentheses that has it.
fn may_hold(relation: &TableFactor, table: &Ident) -> bool {
    match relation {
        TableFactor::NestedJoin {
            table_with_joins: from,
            alias: None,
        } => (from.joins.iter().map(|it| &it.relation))
            .chain([&from.relation])
            .any(|it| may_hold(it, table)),
        _ => name_of(relation).is_none_or(|name| is_same(name, table)),
    }
}

/// `count(t.*)` counts the rows that have one of `t`. So that table gets a column which is never NULL.
fn count_a_column(expr: &mut Expr, from: &mut [TableWithJoins]) {
    let Expr::Function(function) = expr else {
        return;
    };
    if let FunctionArguments::List(list) = &mut function.args
        && list.duplicate_treatment.is_none()
        && let [FunctionArg::Unnamed(argument)] = &mut list.args[..]
        && let FunctionArgExpr::QualifiedWildcard(name) = argument
        && let Some(name) = name.0.last().and_then(|it| it.as_ident())
        && may_be_padded(name, from)
        && let Some(table) = (from.iter_mut())
            .flat_map(|it| {
                (it.joins.iter_mut().map(|it| &mut it.relation)).chain([&mut it.relation])
            })
            .find(|it| name_of(it).is_some_and(|it| is_same(it, name)))
        && let Some(mark) = marked(table)
    {
        *argument = FunctionArgExpr::Expr(mark);
    }
}

/// Makes `t` into `(SELECT *, 1 AS "t.*" FROM t) AS t`, unless it is that already. Returns the column.
fn marked(table: &mut TableFactor) -> Option<Expr> {
    let name = name_of(table)?.clone();
    let mark = Ident::with_quote('"', format!("{}.*", name.value.to_lowercase()));
    let start = format!("(SELECT *, 1 AS {mark} FROM ");
    if !table.to_string().contains(&start) {
        let parser = Parser::new(&GenericDialect).try_with_sql(&format!("{start}t) AS {name}"));
        let mut around = parser.ok()?.parse_table_factor().ok()?;
        if let TableFactor::Derived {
            lateral, subquery, ..
        } = &mut around
            && let SetExpr::Select(select) = &mut *subquery.body
        {
            if let TableFactor::Derived { lateral: inner, .. } = table {
                *lateral = std::mem::take(inner);
            }
            std::mem::swap(&mut select.from[0].relation, table);
        }
        *table = around;
    }
    column(table, &mark)
}

/// Edits each expression that is not in a subquery.
pub(super) fn in_own_query(part: &mut impl VisitMut, edit: impl FnMut(&mut Expr)) {
    struct Own<F>(F, usize);
    impl<F: FnMut(&mut Expr)> VisitorMut for Own<F> {
        type Break = ();

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.1 += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.1 -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if self.1 == 0 {
                self.0(expr);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = part.visit(&mut Own(edit, 0));
}
