//! Names a query's outputs, and tells them from its inputs in the clauses that can mean either.
//!
//! | in | a bare name means | a name inside an expression means |
//! |---|---|---|
//! | `ORDER BY`, `DISTINCT ON` | an output, or else an input | an input, or else an output |
//! | `GROUP BY`, `HAVING` | an input, or else an output | the same |
//!
//! DataFusion takes the output nearly everywhere. So where an output has the name of an input, as in
//! `SELECT min(n) AS n ... ORDER BY max(n)`, it goes by another until its query has been planned.

use std::{collections::HashSet, ops::ControlFlow};

use datafusion::{
    common::{Column, Result},
    logical_expr::{self, LogicalPlan, LogicalPlanBuilder},
    sql::sqlparser::ast::{
        AccessExpr, Distinct, Expr, GroupByExpr, Select, SelectItem, SetExpr, Value,
    },
};
use itertools::Itertools;

use super::{
    Guess, Resolver,
    from::expand_star,
    scope::{Scope, ambiguous, ident, normalized, reference},
    uncover,
    unnest::has_unnest,
};
use crate::{
    syntax::{number, within_parentheses},
    walk::visit_expressions,
};

/// Ends the name that an output goes by meanwhile. A statement's own names may well end in `(output)`.
const HIDDEN: &str = " ⟨output⟩";

/// Gives a planned query's outputs their names back.
pub(crate) fn reveal(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    if !columns.iter().any(|it| it.name.contains(HIDDEN)) {
        return Ok(plan);
    }
    let revealed = columns.into_iter().map(|column| {
        let output = logical_expr::Expr::from(column.clone());
        match column.name.contains(HIDDEN) {
            true => output.alias_qualified(column.relation, column.name.replace(HIDDEN, "")),
            false => output,
        }
    });
    LogicalPlanBuilder::from(plan).project(revealed)?.build()
}

/// How an output came by its name. PostgreSQL refuses a name that two outputs have. Here the earlier
/// kind has the better claim.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    Alias,
    Column,
    /// See [`implied_name`].
    Implied,
}

struct Output {
    expr: Expr,
    /// What the statement can call it.
    name: Option<(Claim, String)>,
    /// What the planner is told to call it.
    alias: Option<String>,
    /// The input that it is, if it is no more than that.
    column: Option<Column>,
    /// Whether it was written as a cast of a column.
    is_cast: bool,
    /// The text of a subquery.
    written: Option<String>,
    /// If it has no alias, what the planner calls it after, as that was written.
    called_after: Option<SelectItem>,
}

impl Output {
    /// The planner drops an alias that is the column's own name.
    fn kept_alias(&self) -> Option<&String> {
        let own = self.column.as_ref().map(|it| &it.name);
        self.alias.as_ref().filter(|it| Some(*it) != own)
    }

    /// What the planner is sure to take for it.
    fn reference(&self) -> Expr {
        match (self.kept_alias(), &self.column) {
            (Some(alias), _) => Expr::Identifier(ident(alias)),
            (None, Some(column)) => reference(column),
            (None, None) => self.expr.clone(),
        }
    }

    fn is_same(&self, other: &Self) -> bool {
        self.expr == other.expr || self.column.is_some() && self.column == other.column
    }
}

impl Resolver<'_> {
    /// `order` has the keys of its `ORDER BY`. Returns whether it hides the name of an output.
    #[inline(never)]
    pub(super) fn select<'a>(
        &mut self,
        select: &'a mut Select,
        mut order: Vec<&'a mut Expr>,
    ) -> Result<bool> {
        let scope = self.tables(&mut select.from)?;
        let mut items = Vec::new();
        for item in std::mem::take(&mut select.projection) {
            let expanded = expand_star(&item, &scope).filter(|_| !select.from.is_empty());
            items.extend(expanded.unwrap_or_else(|| vec![item]));
        }
        self.scopes.push(scope);
        self.resolve(&mut select.selection)?;
        self.resolve(&mut select.named_window)?;
        self.resolve(&mut select.distribute_by)?;
        let has_subquery = items.iter().any(|it| {
            matches!(it, SelectItem::UnnamedExpr(expr) if matches!(within_parentheses(expr), Expr::Subquery(_)))
        });
        let mut outputs = Vec::new();
        for item in items {
            match item {
                SelectItem::UnnamedExpr(expr) => {
                    outputs.push(self.output(expr, None, has_subquery)?)
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    outputs.push(self.output(expr, Some(normalized(&alias)), has_subquery)?);
                }
                // The planner refuses it.
                other => select.projection.push(other),
            }
        }

        let is_distinct = matches!(select.distinct, Some(Distinct::Distinct));
        let mut distinct = match &mut select.distinct {
            Some(Distinct::On(keys)) => keys.iter_mut().collect(),
            _ => Vec::new(),
        };
        for key in order.iter_mut().chain(&mut distinct) {
            uncover(key);
            if let Expr::Identifier(name) = key
                && let Some(at) = named(&outputs, &normalized(name))?
            {
                **key = number(at as u64 + 1);
            }
        }
        let sorts_by_more = order.iter().any(|it| position(it, &outputs).is_none());
        name_as_implied(&mut outputs, sorts_by_more);
        for key in &order {
            if let Some(at) = position(key, &outputs) {
                self.name_sorted_expression(&mut outputs, at, &select.group_by);
            }
        }
        // Beside `DISTINCT ON` a position is replaced by its output, and a number would be a position again.
        for key in order
            .iter()
            .chain(&distinct)
            .filter(|_| !distinct.is_empty())
        {
            if let Some(output) = position(key, &outputs).map(|at| &mut outputs[at])
                && matches!(within_parentheses(&output.expr), Expr::Value(_))
            {
                output.alias.get_or_insert_with(|| output.expr.to_string());
            }
        }
        name_apart(&mut outputs);
        let is_grouped =
            !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let can_name_outputs = is_grouped
            || !(order.is_empty() && distinct.is_empty())
            || outputs.iter().any(|it| has_unnest(&it.expr))
            || select.having.is_some()
            || select.qualify.is_some();
        let hides = can_name_outputs && self.hide_namesakes_of_inputs(&mut outputs);

        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            self.group_keys(keys, &outputs)?;
        }
        let (tables, groups) = (self.tables, self.grouped_by(&select.group_by, &outputs));
        let has_aggregate = |it: &Output| contains(&it.expr, |part| tables.is_aggregate(part));
        self.scope_mut().guesses = self.guesses(&outputs, |it| {
            it.kept_alias().is_none() || groups.contains(&it.expr) || has_aggregate(it)
        });
        self.scope_mut().groups = groups;
        // `QUALIFY` is there to test the results of windows.
        self.scope_mut().windows =
            by_name(&outputs, |it| it.alias.is_some() && has_window(&it.expr));
        self.resolve(&mut select.qualify)?;
        self.scope_mut().windows.clear();
        self.resolve(&mut select.having)?;
        let merges_rows = is_grouped || is_distinct || outputs.iter().any(has_aggregate);
        let mut guesses = self.guesses(&outputs, |_| true);
        let is_expression = |it: &&mut Expr| position(it, &outputs).is_none();
        let is_in_doubt = !merges_rows && order.iter().chain(&distinct).any(is_expression);
        if is_in_doubt && !self.next_query_sorts_by_outputs() {
            guesses.retain(|it| self.scope().find(&it.0).is_err());
        }
        self.scope_mut().guesses = guesses;
        if is_distinct && self.guess != Guess::Never {
            self.scope_mut()
                .groups
                .extend(outputs.iter().map(|it| it.expr.clone()));
        }
        let has_distinct_on = !distinct.is_empty();
        for key in order.into_iter().chain(distinct) {
            match position(key, &outputs).map(|at| &outputs[at]) {
                Some(output) if has_distinct_on || output.kept_alias().is_some() => {
                    *key = output.reference()
                }
                Some(_) => {}
                None => {
                    self.resolve(key)?;
                    // A key that repeats the expression of an output is that output.
                    if !matches!(key, Expr::Value(_))
                        && let Some(at) = outputs.iter().position(|it| it.expr == *key)
                    {
                        // Above `DISTINCT` the planner no longer has the expression's inputs.
                        if is_distinct {
                            self.name_sorted_expression(&mut outputs, at, &select.group_by);
                        }
                        *key = match outputs[at].reference() {
                            same if same == *key && is_distinct => number(at as u64 + 1),
                            reference => reference,
                        };
                    }
                }
            }
        }
        self.scopes.pop();
        select
            .projection
            .extend(outputs.into_iter().map(|it| match it.alias {
                Some(alias) => SelectItem::ExprWithAlias {
                    expr: it.expr,
                    alias: ident(&alias),
                },
                None => SelectItem::UnnamedExpr(it.expr),
            }));
        Ok(hides)
    }

    fn next_query_sorts_by_outputs(&mut self) -> bool {
        let bit = 1u16.checked_shl(self.queries_in_doubt).unwrap_or(0);
        self.queries_in_doubt += 1;
        matches!(self.guess, Guess::AlsoIn(queries) if queries & bit != 0)
    }

    fn scope(&self) -> &Scope {
        self.scopes.last().expect("a query is being resolved")
    }

    fn scope_mut(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("a query is being resolved")
    }

    fn output(
        &mut self,
        mut expr: Expr,
        mut alias: Option<String>,
        has_subquery: bool,
    ) -> Result<Output> {
        let is_subquery = matches!(within_parentheses(&expr), Expr::Subquery(_));
        let written = (is_subquery && alias.is_none()).then(|| expr.to_string());
        let (own_name, implied) = (column_name(&expr), implied_name(&expr));
        let is_cast = own_name.is_none() && is_column_or_its_cast(&expr);
        let first = || {
            innermost(&expr)
                .cloned()
                .unwrap_or_else(|| SelectItem::UnnamedExpr(expr.clone()))
        };
        // Only a subquery is compared with it, and to copy a deep expression can overflow the stack.
        let called_after = (has_subquery && alias.is_none()).then(first);
        self.resolve(&mut expr)?;
        let column = self.scope().column(&expr);
        let name = match (&alias, &own_name) {
            (Some(alias), _) => Some((Claim::Alias, alias.clone())),
            (None, Some(name)) => Some((Claim::Column, name.clone())),
            // The star of a subquery has been spelled out by now.
            (None, None) => {
                (implied.or_else(|| implied_name(&expr))).map(|it| (Claim::Implied, it))
            }
        };
        // The planner has other names for a key that is computed, and for a column of an outer query.
        let is_outer = || self.scopes.iter().any(|it| it.column(&expr).is_some());
        if alias.is_none() && column.is_none() && (column_name(&expr).is_none() || is_outer()) {
            alias = own_name;
        }
        Ok(Output {
            expr,
            name,
            alias,
            column,
            is_cast,
            written,
            called_after,
        })
    }

    /// The planner takes the position of what is computed from groups only if that has an alias.
    fn name_sorted_expression(&self, outputs: &mut [Output], at: usize, groups: &GroupByExpr) {
        let Output { expr, alias, .. } = &mut outputs[at];
        let is_aggregate = |it: &Expr| self.tables.is_aggregate(it);
        let is_of_keys = matches!(groups, GroupByExpr::Expressions(keys, _)
            if !keys.is_empty() && !keys.contains(expr) && !keys.contains(&number(at as u64 + 1)));
        let is_computed = column_name(expr).is_none() && !is_aggregate(expr);
        if alias.is_none() && is_computed && (is_of_keys || contains(expr, is_aggregate)) {
            *alias = Some(expr.to_string());
        }
    }

    fn hide_namesakes_of_inputs(&self, outputs: &mut [Output]) -> bool {
        let mut hides = false;
        for output in outputs {
            if let Some(alias) = output.kept_alias()
                && self.scopes.iter().any(|it| it.has(alias))
            {
                (output.alias, hides) = (Some(format!("{alias}{HIDDEN}")), true);
            }
        }
        hides
    }

    /// If it may guess, the chosen outputs come before the inputs of their names.
    fn guesses(
        &self,
        outputs: &[Output],
        is_chosen: impl Fn(&Output) -> bool,
    ) -> Vec<(String, Expr)> {
        let has_name =
            |it: &Output| it.alias.is_some() || !matches!(it.name, Some((Claim::Implied, _)));
        by_name(outputs, |it| {
            self.guess != Guess::Never && has_name(it) && is_chosen(it)
        })
    }

    /// The keys of a resolved `GROUP BY`, as expressions of the inputs. Only guesses need them.
    fn grouped_by(&self, groups: &GroupByExpr, outputs: &[Output]) -> Vec<Expr> {
        let keys = match groups {
            _ if self.guess == Guess::Never => return Vec::new(),
            GroupByExpr::Expressions(keys, _) => keys,
            GroupByExpr::All(_) => {
                let is_key = |it: &Expr| !contains(it, |part| self.tables.is_aggregate(part));
                return Vec::from_iter(outputs.iter().map(|it| it.expr.clone()).filter(is_key));
            }
        };
        let keys = keys.iter().flat_map(|key| match key {
            Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.concat(),
            _ => vec![key.clone()],
        });
        Vec::from_iter(keys.map(|key| {
            let at = position(&key, outputs)
                .or_else(|| outputs.iter().position(|it| it.reference() == key));
            at.map_or(key, |at| outputs[at].expr.clone())
        }))
    }

    fn group_keys(&mut self, keys: &mut [Expr], outputs: &[Output]) -> Result<()> {
        // In `SELECT b.k FROM a JOIN b ... GROUP BY k`, PostgreSQL would not take `k` for `b.k`.
        let is_qualified = |it: &Output| matches!(it.reference(), Expr::CompoundIdentifier(_));
        self.scope_mut().guesses = self.guesses(outputs, is_qualified);
        for key in keys {
            let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = key else {
                self.group_key(key, outputs)?;
                continue;
            };
            for key in sets.iter_mut().flatten() {
                self.group_key(key, outputs)?;
                // The planner knows positions only outside of `ROLLUP` and its like.
                if let Some(at) = position(key, outputs) {
                    *key = outputs[at].expr.clone();
                }
            }
        }
        Ok(())
    }

    fn group_key(&mut self, key: &mut Expr, outputs: &[Output]) -> Result<()> {
        uncover(key);
        if let Expr::Identifier(name) = key
            && let name = normalized(name)
            && !self.scope().has(&name)
            && let Some(at) = named(outputs, &name)?
        {
            *key = outputs[at].reference();
            return Ok(());
        }
        self.resolve(key)
    }
}

/// The names of the chosen outputs, and what to write for each.
fn by_name(outputs: &[Output], is_chosen: impl Fn(&Output) -> bool) -> Vec<(String, Expr)> {
    let chosen = outputs.iter().enumerate().filter(|it| is_chosen(it.1));
    Vec::from_iter(chosen.filter_map(|(at, output)| {
        let (_, name) = output.name.as_ref()?;
        (named(outputs, name).ok()?? == at).then(|| (name.clone(), output.reference()))
    }))
}

/// The position of the output that has the best claim to `name`, if one alone has.
fn named(outputs: &[Output], name: &str) -> Result<Option<usize>> {
    let claim = |at: &usize| {
        outputs[*at]
            .name
            .as_ref()
            .filter(|it| it.1 == name)
            .map(|it| it.0)
    };
    let best = (0..outputs.len())
        .filter(|it| claim(it).is_some())
        .min_set_by_key(claim);
    let Some(first) = best.first() else {
        return Ok(None);
    };
    match best.iter().all(|at| outputs[*at].is_same(&outputs[*first])) {
        true => Ok(Some(*first)),
        false if claim(first) == Some(Claim::Alias) => Err(ambiguous(name)),
        false => Ok(None),
    }
}

fn position(key: &Expr, outputs: &[Output]) -> Option<usize> {
    let Expr::Value(literal) = key else {
        return None;
    };
    let Value::Number(digits, _) = &literal.value else {
        return None;
    };
    let at = digits.parse::<usize>().ok()?.checked_sub(1)?;
    (at < outputs.len()).then_some(at)
}

/// A cast of a column has that column's name, and a subquery its output's, unless another output has it.
///
/// The planner calls any other subquery after its expression. It then refuses two that are alike, and takes
/// the subquery for a sort key with that expression. So those are called by their text.
fn name_as_implied(outputs: &mut [Output], sorts_by_more: bool) {
    for at in 0..outputs.len() {
        let output = &outputs[at];
        let is_named = innermost(&output.expr).is_some_and(|it| match it {
            SelectItem::UnnamedExpr(expr) => column_name(expr).is_some(),
            _ => true,
        });
        let (None, name) = (&output.alias, output.name.as_ref().map(|it| &it.1)) else {
            continue;
        };
        let has_name =
            |it: &Output| it.alias.as_ref().or(it.column.as_ref().map(|it| &it.name)) == name;
        outputs[at].alias = if (output.is_cast || is_named) && !outputs.iter().any(has_name) {
            name.cloned()
        } else {
            let is_alike = |it: &&Output| it.called_after == output.called_after;
            let is_repeated =
                output.written.is_some() && outputs.iter().filter(is_alike).count() > 1;
            (output.written.clone()).filter(|_| is_named || is_repeated || sorts_by_more)
        };
    }
}

/// A schema cannot hold a name twice, nor `t.k` beside an output that is called `k`. So that column is
/// called `t.k`, and a repeated name gets a number.
fn name_apart(outputs: &mut [Output]) {
    let aliases: HashSet<_> = outputs.iter().filter_map(|it| it.alias.clone()).collect();
    let mut taken = aliases.clone();
    for output in outputs.iter() {
        if let (None, Some(column)) = (output.kept_alias(), &output.column) {
            taken.insert(column.name.clone());
            // The planner drops that alias, and so compares this name with the others.
            taken.extend(output.alias.as_ref().map(|_| column.flat_name()));
        }
    }
    let (mut given, mut shown) = (HashSet::new(), HashSet::new());
    for output in outputs {
        let wanted = match (&output.alias, &output.column) {
            (Some(alias), _) if !given.insert(alias.clone()) => alias.clone(),
            (None, Some(column)) if aliases.contains(&column.name) => column.flat_name(),
            (None, Some(column)) if !shown.insert(column.clone()) => column.name.clone(),
            _ => continue,
        };
        output.alias = Some(unused(&wanted, &mut taken));
    }
}

/// The outputs of a set operation lose their tables. So in its first query, the second of `a.x` and `b.x`
/// gets a number too. So does the second of `NULL, NULL`.
pub(super) fn name_columns_apart(mut body: &mut SetExpr) {
    while let SetExpr::Query(inner) = body {
        body = &mut inner.body;
    }
    let SetExpr::Select(select) = body else {
        return;
    };
    let name_of = |item: &SelectItem| match item {
        SelectItem::UnnamedExpr(expr) => column_name(expr).or_else(|| Some(expr.to_string())),
        SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias)),
        _ => None,
    };
    let mut taken = select.projection.iter().filter_map(name_of).collect();
    let mut shown = HashSet::new();
    for item in &mut select.projection {
        if let Some(name) = name_of(item)
            && !shown.insert(name.clone())
            && let SelectItem::UnnamedExpr(expr) = item
        {
            let (expr, alias) = (expr.clone(), ident(&unused(&name, &mut taken)));
            *item = SelectItem::ExprWithAlias { expr, alias };
        }
    }
}

/// `name`, with a number after it if it is taken.
pub(crate) fn unused(name: &str, taken: &mut HashSet<String>) -> String {
    let numbered = (1..).map(|number| format!("{name}:{number}"));
    let mut all = [name.to_owned()].into_iter().chain(numbered);
    all.find(|it| taken.insert(it.clone()))
        .expect("there is no end to them")
}

/// The first output of a subquery, or of the subquery which that is.
fn innermost(expr: &Expr) -> Option<&SelectItem> {
    let Expr::Subquery(query) = within_parentheses(expr) else {
        return None;
    };
    let mut body = &*query.body;
    let first = loop {
        body = match body {
            SetExpr::Select(select) => break select.projection.first()?,
            SetExpr::Query(inner) => &inner.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => return None,
        };
    };
    match first {
        SelectItem::UnnamedExpr(expr) => innermost(expr).or(Some(first)),
        _ => Some(first),
    }
}

/// The name that PostgreSQL gives an output which has no alias.
pub(super) fn implied_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) | Expr::Cast { expr: inner, .. } => implied_name(inner),
        Expr::Case { else_result, .. } => implied_name(else_result.as_ref()?),
        Expr::Function(call) => call.name.0.last()?.as_ident().map(normalized),
        Expr::CompoundFieldAccess { root, access_chain } => {
            let last = access_chain.iter().rev().find_map(|it| match it {
                AccessExpr::Dot(part) => Some(part),
                AccessExpr::Subscript(_) => None,
            });
            implied_name(last.unwrap_or(root))
        }
        Expr::Subquery(_) => match innermost(expr)? {
            SelectItem::UnnamedExpr(expr) => implied_name(expr),
            SelectItem::ExprWithAlias { alias, .. } => Some(normalized(alias).replace(HIDDEN, "")),
            _ => None,
        },
        _ => column_name(expr),
    }
}

pub(super) fn column_name(expr: &Expr) -> Option<String> {
    match within_parentheses(expr) {
        Expr::Identifier(name) => Some(normalized(name)),
        Expr::CompoundIdentifier(parts) => parts.last().map(normalized),
        _ => None,
    }
}

fn is_column_or_its_cast(expr: &Expr) -> bool {
    match within_parentheses(expr) {
        Expr::Cast { expr, .. } => is_column_or_its_cast(expr),
        other => column_name(other).is_some(),
    }
}

pub(super) fn has_window(expr: &Expr) -> bool {
    contains(
        expr,
        |it| matches!(it, Expr::Function(call) if call.over.is_some()),
    )
}

pub(super) fn contains(expr: &Expr, is_sought: impl Fn(&Expr) -> bool) -> bool {
    let stop_at_one = |it: &Expr| match is_sought(it) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_expressions(expr, stop_at_one).is_break()
}
