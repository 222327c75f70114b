//! Finds the columns of a `FROM`, and spells out `USING`, `NATURAL` and `*`.
//!
//! `a JOIN b USING (k)` has one column `k`, which comes first. It is `a.k` after a left join, `b.k` after a
//! right join, and `coalesce(a.k, b.k)` after a full one. Its type is the wider of the two.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use datafusion::{
    common::{Column, Result, plan_datafusion_err},
    sql::sqlparser::ast::{
        BinaryOperator, ExcludeSelectItem, Expr, Ident, Join, JoinConstraint, JoinOperator,
        ObjectName, PipeOperator, Query, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
        TableFactor, TableWithJoins, Value, WildcardAdditionalOptions,
    },
};
use itertools::Itertools;

use super::{
    Resolver, no_rows,
    outputs::unused,
    probe::{alias, all_of, query_of, subquery},
    scope::{Input, Scope, ident, normalized},
    take_query,
};
use crate::unsupported;

/// The side of a join whose rows are all kept, or, for a semi or anti join, whose columns are.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Inner,
    Left,
    Right,
    Full,
    OnlyLeft,
    OnlyRight,
}

/// `None` for those that the planner refuses.
fn parts_of(join: &mut JoinOperator) -> Option<(Kind, &mut JoinConstraint)> {
    use JoinOperator as Is;
    Some(match join {
        Is::Join(it) | Is::Inner(it) | Is::CrossJoin(it) => (Kind::Inner, it),
        Is::Left(it) | Is::LeftOuter(it) => (Kind::Left, it),
        Is::Right(it) | Is::RightOuter(it) => (Kind::Right, it),
        Is::FullOuter(it) => (Kind::Full, it),
        Is::LeftSemi(it) | Is::LeftAnti(it) => (Kind::OnlyLeft, it),
        Is::RightSemi(it) | Is::RightAnti(it) => (Kind::OnlyRight, it),
        _ => return None,
    })
}

fn merges_keys(from: &mut TableWithJoins) -> bool {
    let is_within = |table: &mut TableFactor| match table {
        TableFactor::NestedJoin {
            table_with_joins, ..
        } => merges_keys(table_with_joins),
        _ => false,
    };
    is_within(&mut from.relation)
        || from
            .joins
            .iter_mut()
            .any(|join| has_keys(join) || is_within(&mut join.relation))
}

fn has_keys(join: &mut Join) -> bool {
    let parts = parts_of(&mut join.join_operator);
    matches!(
        parts,
        Some((_, JoinConstraint::Using(_) | JoinConstraint::Natural))
    )
}

/// Makes `query |> JOIN b USING (k)` into `SELECT * FROM (query) JOIN b USING (k)`.
pub(super) fn unpipe_joins(query: &mut Query) {
    let merges = |it: &mut PipeOperator| match it {
        PipeOperator::Join(join) => has_keys(join),
        _ => false,
    };
    let Some(last) = query.pipe_operators.iter_mut().rposition(merges) else {
        return;
    };
    let (with, later) = (query.with.take(), query.pipe_operators.split_off(last + 1));
    for operator in std::mem::take(&mut query.pipe_operators) {
        let PipeOperator::Join(join) = operator else {
            query.pipe_operators.push(operator);
            continue;
        };
        // A query that is no more than its tables is not wrapped, so that they keep their names.
        let mut bare = query_of(all_of(subquery(query_of(no_rows()))));
        if let (SetExpr::Select(bare), SetExpr::Select(select)) = (&mut *bare.body, &*query.body) {
            bare.from = select.from.iter().take(1).cloned().collect();
        }
        if bare != *query {
            let name = match query.pipe_operators.last() {
                Some(PipeOperator::As { alias }) => alias.clone(),
                _ => ident("q"),
            };
            let mut table = subquery(take_query(query));
            if let TableFactor::Derived {
                alias: Some(alias), ..
            } = &mut table
            {
                alias.name = name;
            }
            *query = query_of(all_of(table));
        }
        if let SetExpr::Select(select) = &mut *query.body
            && let Some(from) = select.from.first_mut()
        {
            from.joins.push(join);
        }
    }
    (query.with, query.pipe_operators) = (with, later);
}

impl Resolver<'_> {
    pub(super) fn tables(&mut self, from: &mut [TableWithJoins]) -> Result<Scope> {
        let (merges, mut scope) = (from.iter_mut().any(merges_keys), Scope::default());
        for item in from {
            let next = self.joins(item, &[&scope], merges)?;
            scope = scope.and(next);
        }
        Ok(scope)
    }

    /// `before` is what a `LATERAL` at its start would see.
    fn joins(
        &mut self,
        from: &mut TableWithJoins,
        before: &[&Scope],
        merges: bool,
    ) -> Result<Scope> {
        let mut left = self.table(&mut from.relation, before, merges)?;
        for join in &mut from.joins {
            let mut right = self.table(&mut join.relation, &[before, &[&left]].concat(), merges)?;
            let Some((kind, constraint)) = parts_of(&mut join.join_operator) else {
                left = left.and(right);
                continue;
            };
            let names = match constraint {
                JoinConstraint::Using(names) => Some(names.iter().map(key_name).try_collect()?),
                JoinConstraint::Natural => Some(common_names(&left, &right)?),
                JoinConstraint::On(test) => {
                    self.resolve_in(left.clone().and(right.clone()), test)?;
                    None
                }
                JoinConstraint::None => None,
            };
            if let Some(names) = names {
                *constraint = JoinConstraint::On(merge(kind, names, &mut left, &mut right)?);
            }
            left = match kind {
                Kind::OnlyLeft => left,
                Kind::OnlyRight => right,
                _ => left.and(right),
            };
        }
        Ok(left)
    }

    fn table(&mut self, table: &mut TableFactor, before: &[&Scope], merges: bool) -> Result<Scope> {
        let is_lateral = match table {
            TableFactor::NestedJoin {
                table_with_joins: from,
                alias: None,
            } => return self.joins(from, before, merges),
            TableFactor::Derived { lateral, .. } | TableFactor::Function { lateral, .. } => {
                *lateral
            }
            TableFactor::UNNEST { .. } => true,
            _ => false,
        };
        let outer = self.scopes.len();
        let is_join = matches!(table, TableFactor::NestedJoin { .. });
        if is_join {
            self.named_join(table, before, merges)?;
        }
        if is_lateral || is_join {
            let mut scope =
                (before.iter()).fold(Scope::default(), |all, it| all.and((*it).clone()));
            scope.is_lateral = true;
            self.scopes.push(scope);
        }
        if !is_join {
            self.resolve(table)?;
        }
        let mut columns = self.columns_of(table, merges)?;
        // Without an alias, its columns keep the names of the tables within it, if they have any. But a
        // key is spelled out with the name of its table, and `t.k` must still reach an outer `t`.
        if let TableFactor::Derived { alias: name, .. } | TableFactor::UNNEST { alias: name, .. } =
            table
            && name.is_none()
            && (merges
                || self.scopes[..outer]
                    .iter()
                    .any(|it| it.shares_a_table(&columns)))
        {
            self.aliases_made += 1;
            *name = Some(alias(&format!("unnamed_{}", self.aliases_made)));
            columns = self.columns_of(table, merges)?;
        }
        self.scopes.truncate(outer);
        Ok(columns)
    }

    /// `(a JOIN b USING (k)) AS j` becomes a subquery, so that `j` has the key and not its two columns.
    fn named_join(
        &mut self,
        table: &mut TableFactor,
        before: &[&Scope],
        merges: bool,
    ) -> Result<()> {
        let TableFactor::NestedJoin {
            table_with_joins: from,
            alias,
        } = table
        else {
            return Ok(());
        };
        let scope = self.joins(from, before, merges)?;
        if !scope.inputs.iter().any(|it| it.is_key) {
            return Ok(());
        }
        let alias = alias.take();
        let mut body = all_of(table.clone());
        if let SetExpr::Select(select) = &mut body {
            let mut taken = HashSet::new();
            let outputs = scope.inputs.iter().map(|input| SelectItem::ExprWithAlias {
                expr: input.value(),
                alias: ident(&unused(&input.name, &mut taken)),
            });
            select.projection = outputs.collect();
        }
        *table = TableFactor::Derived {
            lateral: false,
            subquery: query_of(body).into(),
            alias,
            sample: None,
        };
        Ok(())
    }
}

fn key_name(name: &ObjectName) -> Result<String> {
    let only = name
        .0
        .iter()
        .exactly_one()
        .ok()
        .and_then(|it| it.as_ident());
    (only.map(normalized))
        .ok_or_else(|| plan_datafusion_err!("write {name} in USING without its table"))
}

/// The keys of a `NATURAL` join.
fn common_names(left: &Scope, right: &Scope) -> Result<Vec<String>> {
    // PostgreSQL calls both `max(a)` and `max(b)` `max`, and so would join by them.
    let function = |it: &'_ Input| it.name.split('(').next().map(str::to_owned);
    for (one, other) in left.inputs.iter().cartesian_product(&right.inputs) {
        if one.name != other.name && function(one) == function(other) {
            let construct = format!(
                "NATURAL over columns called {} and {}",
                one.name, other.name
            );
            return Err(unsupported(construct, "give each an alias"));
        }
    }
    let names = left.inputs.iter().map(|it| it.name.clone());
    Ok(names.filter(|it| right.has(it)).collect())
}

/// Replaces the columns of those names by keys, and returns the join's condition.
fn merge(kind: Kind, names: Vec<String>, left: &mut Scope, right: &mut Scope) -> Result<Expr> {
    let (mut keys, mut tests) = (Vec::new(), Vec::new());
    for name in names.iter().unique() {
        let of = |scope: &Scope, side: &str| {
            let missing = || plan_datafusion_err!("the {side} side of USING has no column {name}");
            scope.find(name)?.cloned().ok_or_else(missing)
        };
        let (one, other) = (of(left, "left")?, of(right, "right")?);
        tests.push(binary(one.value(), BinaryOperator::Eq, other.value()));
        keys.push(key(kind, one, other));
    }
    if !matches!(kind, Kind::OnlyLeft | Kind::OnlyRight) {
        right.inputs.retain(|it| !names.contains(&it.name));
        left.inputs.retain(|it| !names.contains(&it.name));
        left.inputs.splice(..0, keys);
    }
    let all = (tests.into_iter()).reduce(|all, test| binary(all, BinaryOperator::And, test));
    Ok(all.unwrap_or(Expr::value(Value::Boolean(true))))
}

/// Where the side that is kept has the narrower type, the other's column is added for its type alone:
/// it is NULL or equal.
fn key(kind: Kind, left: Input, right: Input) -> Input {
    let is_wider =
        |one: &Input, other: &Input| match (width(&one.data_type), width(&other.data_type)) {
            (Some(own), Some(others)) => (own, one.is_numeric) > (others, other.is_numeric),
            _ => other.data_type.is_null(),
        };
    let is_right_first = match kind {
        Kind::Inner => is_wider(&right, &left),
        _ => kind == Kind::Right,
    };
    let (mut key, other) = if is_right_first {
        (right, left)
    } else {
        (left, right)
    };
    let widens = is_wider(&other, &key);
    if widens || kind == Kind::Full {
        key.sources.extend(other.sources);
    }
    if widens {
        (key.data_type, key.is_numeric) = (other.data_type, other.is_numeric);
    }
    key.is_key = true;
    key
}

/// Of two numbers or two times, the one with the greater width has their common type.
fn width(data_type: &DataType) -> Option<usize> {
    match data_type {
        _ if data_type.is_integer() => data_type.primitive_width(),
        _ if data_type.is_decimal() => Some(10),
        _ if data_type.is_floating() => Some(10 + data_type.primitive_width()?),
        DataType::Date32 | DataType::Date64 => Some(0),
        DataType::Timestamp(_, zone) => Some(1 + usize::from(zone.is_some())),
        DataType::List(item) => width(item.data_type()),
        _ => None,
    }
}

fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    let (left, right) = (left.into(), right.into());
    Expr::BinaryOp { left, op, right }
}

/// The outputs that a star stands for. `None` for any other item, and for a star that the planner refuses.
pub(super) fn expand_star(item: &SelectItem, scope: &Scope) -> Option<Vec<SelectItem>> {
    let (mut inputs, options) = match item {
        SelectItem::Wildcard(options) => (scope.inputs.clone(), options),
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(name),
            options,
        ) => {
            let table = normalized(name.0.last()?.as_ident()?);
            let own = (scope.fields.iter())
                .filter(|it| it.0.as_ref().is_some_and(|it| it.table() == table));
            let inputs = Vec::from_iter(own.map(|(table, field)| Input::of(table.as_ref(), field)));
            (Some(inputs).filter(|it| !it.is_empty())?, options)
        }
        _ => return None,
    };
    let WildcardAdditionalOptions {
        wildcard_token: _,
        opt_ilike: None,
        opt_exclude,
        opt_except,
        opt_replace,
        opt_rename: None,
        opt_alias: None,
    } = options
    else {
        return None;
    };
    let excluded = match opt_exclude {
        Some(ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
        Some(ExcludeSelectItem::Multiple(names)) => names,
        None => &[],
    };
    let excluded =
        (excluded.iter()).map(|name| name.0.iter().filter_map(|it| it.as_ident()).collect());
    let excepted =
        (opt_except.iter()).flat_map(|it| it.additional_elements.iter().chain([&it.first_element]));
    for parts in excluded.chain(excepted.map(|it| vec![it])) {
        let (name, table) = (
            parts.last()?,
            parts.iter().nth_back(1).map(|it| normalized(it)),
        );
        let is_of_table =
            |it: &Column| it.relation.as_ref().map(|it| it.table()) == table.as_deref();
        let count = inputs.len();
        inputs.retain(|it| {
            !(is_called(it, name) && (table.is_none() || is_of_table(&it.sources[0])))
        });
        if inputs.len() == count || inputs.is_empty() {
            return None;
        }
    }
    let output = |input: &Input| {
        let mut replacements = opt_replace.iter().flat_map(|it| &it.items);
        let expr = match replacements.find(|it| is_called(input, &it.column_name)) {
            Some(replacement) => replacement.expr.clone(),
            None if input.sources.len() > 1 => input.value(),
            None => return SelectItem::UnnamedExpr(input.value()),
        };
        let alias = ident(&input.name);
        SelectItem::ExprWithAlias { expr, alias }
    };
    Some(inputs.iter().map(output).collect())
}

/// After a star, a name need not be quoted to keep its capitals.
fn is_called(input: &Input, name: &Ident) -> bool {
    input.name == name.value || input.name == normalized(name)
}
