//! What a filter implies about the rows that pass it, in terms that summaries can refute.
//!
//! Invariant: every row for which the filter is true meets the condition. The reverse need not
//! hold.

use std::{collections::HashMap, ops::RangeInclusive};

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::{
    common::ScalarValue,
    logical_expr::{BinaryExpr, Expr, Operator},
};
use stratum_format::{AttributeMap, Column, Fixed, Key};
use stratum_model::{Nanos, SECOND, Signal, TimeRange, TraceId, token::is_token_byte};

use super::postings::Postings;

use crate::table::{column_of, text_of};

#[derive(Clone, Debug)]
pub(super) enum Condition {
    /// Met by every row, if empty.
    All(Vec<Condition>),
    Any(Vec<Condition>),
    Is(Fact),
}

/// Something about a single row.
#[derive(Clone, Debug)]
pub(super) enum Fact {
    Time(TimeRange),
    Duration(RangeInclusive<i64>),
    Service(String),
    NotNull(Column),
    Key(Key),
}

impl Condition {
    const UNKNOWN: Self = Self::All(Vec::new());

    pub fn of(signal: Signal, filter: &Expr) -> Self {
        let of = |filter| Self::of(signal, filter);
        let not_null = |expr| column_of(signal, expr).map_or(Self::UNKNOWN, Self::not_null);
        match filter {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Operator::And,
                right,
            }) => Self::All(vec![of(left), of(right)]),
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Operator::Or,
                right,
            }) => Self::Any(vec![of(left), of(right)]),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let swapped = || compared(signal, right, op.swap()?, left);
                compared(signal, left, *op, right)
                    .or_else(swapped)
                    .unwrap_or(Self::UNKNOWN)
            }
            Expr::InList(list) if !list.negated => {
                let equals = |item| {
                    compared(signal, &list.expr, Operator::Eq, item).unwrap_or(Self::UNKNOWN)
                };
                Self::Any(list.list.iter().map(equals).collect())
            }
            Expr::IsNotNull(expr) => not_null(expr),
            // `sql::guard` has made calls of these operators.
            Expr::ScalarFunction(call)
                if matches!(call.name(), "LIKE" | "ILIKE" | "NOT LIKE" | "NOT ILIKE") =>
            {
                match column_of(signal, &call.args[0]).zip(text_of(&call.args[1])) {
                    // Unicode's case folding is not ours, and an escape could hide a wildcard.
                    Some((column, pattern)) if call.name() == "LIKE" && !pattern.contains('\\') => {
                        Self::All(
                            whole_tokens(pattern)
                                .map(|needle| Self::holds(column.clone(), needle))
                                .collect(),
                        )
                    }
                    _ => not_null(&call.args[0]),
                }
            }
            Expr::ScalarFunction(call) if call.name() == "has_token" => {
                let arguments = column_of(signal, &call.args[0]).zip(text_of(&call.args[1]));
                arguments.map_or(Self::UNKNOWN, |(column, needle)| {
                    Self::holds(column, needle)
                })
            }
            _ => Self::UNKNOWN,
        }
    }

    fn key(key: Key) -> Self {
        Self::Is(Fact::Key(key))
    }

    fn not_null(column: Column) -> Self {
        match &column {
            Column::Whole(_) => Self::UNKNOWN,
            Column::Fixed(_) => Self::Is(Fact::NotNull(column)),
            Column::Attribute(attribute_map, name) => Self::All(vec![
                Self::key(Key::of_name(*attribute_map, name)),
                Self::Is(Fact::NotNull(column)),
            ]),
        }
    }

    /// The column has the tokens of `needle`, whole and together.
    fn holds(column: Column, needle: &str) -> Self {
        let mut parts = Vec::new();
        if column == Column::Fixed(Fixed::Body) {
            Key::for_each_word(needle, |word| parts.push(Self::key(word)));
        }
        if matches!(
            column,
            Column::Fixed(Fixed::Body) | Column::Attribute(AttributeMap::Attributes, _)
        ) {
            parts.extend(Key::of_needle(needle).map(Self::key));
        }
        parts.push(Self::not_null(column));
        Self::All(parts)
    }

    fn equals(column: Column, value: &str) -> Self {
        match column {
            Column::Fixed(Fixed::Service) => Self::Is(Fact::Service(value.to_owned())),
            Column::Fixed(Fixed::TraceId) => Self::Any(
                TraceId::from_hex(value)
                    .map(Key::of_trace)
                    .map(Self::key)
                    .into_iter()
                    .collect(),
            ),
            Column::Fixed(Fixed::Host) | Column::Attribute(AttributeMap::Resource, _) => {
                Self::All(vec![
                    Self::key(Key::of_resource_value(value)),
                    Self::Is(Fact::NotNull(column)),
                ])
            }
            _ => Self::holds(column, value),
        }
    }

    /// Whether it cannot be met without one of the keys that `is_among`.
    pub fn needs_key(&self, is_among: impl Fn(Key) -> bool) -> bool {
        !self.may_hold(&|fact| !matches!(fact, Fact::Key(key) if is_among(*key)))
    }

    pub fn keys(&self) -> Vec<Key> {
        match self {
            Self::All(parts) | Self::Any(parts) => parts.iter().flat_map(Self::keys).collect(),
            Self::Is(Fact::Key(key)) => vec![*key],
            Self::Is(_) => Vec::new(),
        }
    }

    /// Where it can be met, given where some keys are.
    pub fn postings(&self, of_keys: &HashMap<Key, Postings>) -> Postings {
        match self {
            Self::All(parts) => parts
                .iter()
                .map(|part| part.postings(of_keys))
                .fold(Postings::Anywhere, Postings::intersection),
            Self::Any(parts) => Postings::union(parts.iter().map(|part| part.postings(of_keys))),
            Self::Is(Fact::Service(service)) => Postings::of([(service.clone(), TimeRange::ALL)]),
            Self::Is(Fact::Key(key)) => of_keys.get(key).cloned().unwrap_or(Postings::Anywhere),
            Self::Is(_) => Postings::Anywhere,
        }
    }

    /// Whether some row may meet the condition, given whether some row may have each fact.
    pub fn may_hold(&self, may_have: &impl Fn(&Fact) -> bool) -> bool {
        match self {
            Self::All(parts) => parts.iter().all(|part| part.may_hold(may_have)),
            Self::Any(parts) => parts.iter().any(|part| part.may_hold(may_have)),
            Self::Is(fact) => may_have(fact),
        }
    }

    /// A range that holds the time of every row that meets the condition.
    pub fn times(&self) -> TimeRange {
        match self {
            Self::All(parts) => parts
                .iter()
                .map(Self::times)
                .fold(TimeRange::ALL, TimeRange::intersection),
            Self::Any(parts) => parts
                .iter()
                .map(Self::times)
                .fold(TimeRange::EMPTY, TimeRange::hull),
            Self::Is(Fact::Time(range)) => *range,
            Self::Is(_) => TimeRange::ALL,
        }
    }
}

/// The times that pass `filter`, if it is nothing but a bound on `time`.
pub(super) fn exact_times(signal: Signal, filter: &Expr) -> Option<TimeRange> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else {
        return None;
    };
    let bound = |column: &Expr, op, literal: &Expr| {
        let ScalarValue::TimestampNanosecond(Some(time), _) = literal.as_literal()? else {
            return None;
        };
        is_time(signal, column).then(|| times(op, *time, 0))?
    };
    bound(left, *op, right).or_else(|| bound(right, op.swap()?, left))
}

/// The traces whose rows pass `filter`, if it is nothing but a list of them.
pub(super) fn exact_traces(signal: Signal, filter: &Expr) -> Option<Vec<TraceId>> {
    let (column, items) = match filter {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Or,
            right,
        }) => {
            return Some([exact_traces(signal, left)?, exact_traces(signal, right)?].concat());
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Eq,
            right,
        }) => (left, std::slice::from_ref(&**right)),
        Expr::InList(list) if !list.negated => (&list.expr, &list.list[..]),
        _ => return None,
    };
    column_of(signal, column).filter(|column| *column == Column::Fixed(Fixed::TraceId))?;
    // Ids are shown in lower case, so no row equals one in upper case.
    let id = |text: &str| {
        TraceId::from_hex(text).filter(|_| !text.bytes().any(|byte| byte.is_ascii_uppercase()))
    };
    Some(
        items
            .iter()
            .map(text_of)
            .collect::<Option<Vec<_>>>()?
            .into_iter()
            .filter_map(id)
            .collect(),
    )
}

/// The parts of a `LIKE` pattern that any match holds as whole tokens: not those that touch a
/// wildcard.
fn whole_tokens(pattern: &str) -> impl Iterator<Item = &str> {
    // A wildcard may stand for part of a colour code, too.
    let is_in_token = |c: char| !c.is_ascii() || is_token_byte(c as u8) || matches!(c, '[' | ';');
    let last = pattern.split(['%', '_']).count() - 1;
    pattern
        .split(['%', '_'])
        .enumerate()
        .map(move |(position, literal)| {
            let literal = if position > 0 {
                literal.trim_start_matches(is_in_token)
            } else {
                literal
            };
            if position < last {
                literal.trim_end_matches(is_in_token)
            } else {
                literal
            }
        })
}

fn compared(signal: Signal, expr: &Expr, op: Operator, literal: &Expr) -> Option<Condition> {
    if let Some(slack) = rounding_of_time(signal, expr) {
        return times(op, nanos_of(literal.as_literal()?)?, slack)
            .map(Fact::Time)
            .map(Condition::Is);
    }
    match (column_of(signal, expr)?, literal.as_literal()?) {
        (Column::Fixed(Fixed::Duration), ScalarValue::Int64(Some(bound))) => {
            times(op, *bound, 0).map(|range| Condition::Is(Fact::Duration(range.min..=range.max)))
        }
        (column, _) if op == Operator::Eq => Some(Condition::equals(column, text_of(literal)?)),
        _ => None,
    }
}

fn is_time(signal: Signal, expr: &Expr) -> bool {
    column_of(signal, expr) == Some(Column::Fixed(Fixed::Time))
}

/// How far `expr` can be from `time`, if it is that column, or a cast of it such as DataFusion
/// adds.
fn rounding_of_time(signal: Signal, expr: &Expr) -> Option<Nanos> {
    match expr {
        Expr::Cast(cast) if is_time(signal, &cast.expr) => match cast.field.data_type() {
            DataType::Int64 | DataType::Timestamp(TimeUnit::Nanosecond, _) => Some(0),
            DataType::Timestamp(..) => Some(SECOND),
            _ => None,
        },
        _ => is_time(signal, expr).then_some(0),
    }
}

fn nanos_of(literal: &ScalarValue) -> Option<Nanos> {
    match *literal {
        ScalarValue::TimestampNanosecond(nanos, _) | ScalarValue::Int64(nanos) => nanos,
        ScalarValue::TimestampMicrosecond(micros, _) => micros?.checked_mul(1_000),
        ScalarValue::TimestampMillisecond(millis, _) => millis?.checked_mul(1_000_000),
        ScalarValue::TimestampSecond(seconds, _) => seconds?.checked_mul(SECOND),
        _ => None,
    }
}

fn times(op: Operator, bound: Nanos, slack: Nanos) -> Option<TimeRange> {
    let (low, high) = (bound.saturating_sub(slack), bound.saturating_add(slack));
    match op {
        Operator::Eq => Some(TimeRange {
            min: low,
            max: high,
        }),
        Operator::GtEq => Some(TimeRange::since(low)),
        Operator::LtEq => Some(TimeRange::until(high)),
        Operator::Gt => Some(
            low.checked_add(1)
                .map_or(TimeRange::EMPTY, TimeRange::since),
        ),
        Operator::Lt => Some(
            high.checked_sub(1)
                .map_or(TimeRange::EMPTY, TimeRange::until),
        ),
        _ => None,
    }
}
