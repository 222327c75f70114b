//! What a filter implies about the rows that pass it, in terms that summaries can refute.
//!
//! Invariant: every row for which the filter is true meets the condition. The reverse need not hold.

use std::ops::RangeInclusive;

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::{
    common::ScalarValue,
    logical_expr::{BinaryExpr, Expr, Operator},
};
use stratum_format::{Column, Fixed};
use stratum_model::{Nanos, SECOND, Signal, TimeRange};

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
    Equals(Column, String),
    NotNull(Column),
}

impl Condition {
    const UNKNOWN: Self = Self::All(Vec::new());

    pub fn of(signal: Signal, filter: &Expr) -> Self {
        let of = |filter| Self::of(signal, filter);
        let not_null = |expr| column_of(signal, expr).map_or(Self::UNKNOWN, |column| Self::Is(Fact::NotNull(column)));
        match filter {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => Self::All(vec![of(left), of(right)]),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => Self::Any(vec![of(left), of(right)]),
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                let swapped = || compared(signal, right, op.swap()?, left);
                compared(signal, left, *op, right).or_else(swapped).map_or(Self::UNKNOWN, Self::Is)
            }
            Expr::InList(list) if !list.negated => {
                let equals = |item| compared(signal, &list.expr, Operator::Eq, item).map_or(Self::UNKNOWN, Self::Is);
                Self::Any(list.list.iter().map(equals).collect())
            }
            Expr::IsNotNull(expr) => not_null(expr),
            Expr::Like(like) => not_null(&like.expr),
            _ => Self::UNKNOWN,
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
            Self::All(parts) => parts.iter().map(Self::times).fold(TimeRange::ALL, TimeRange::intersection),
            Self::Any(parts) => parts.iter().map(Self::times).fold(TimeRange::EMPTY, TimeRange::hull),
            Self::Is(Fact::Time(range)) => *range,
            Self::Is(_) => TimeRange::ALL,
        }
    }
}

/// The times that pass `filter`, if it is nothing but a bound on `time`.
pub(super) fn exact_times(signal: Signal, filter: &Expr) -> Option<TimeRange> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = filter else { return None };
    let bound = |column: &Expr, op, literal: &Expr| {
        let ScalarValue::TimestampNanosecond(Some(time), _) = literal.as_literal()? else { return None };
        is_time(signal, column).then(|| times(op, *time, 0))?
    };
    bound(left, *op, right).or_else(|| bound(right, op.swap()?, left))
}

fn compared(signal: Signal, expr: &Expr, op: Operator, literal: &Expr) -> Option<Fact> {
    if let Some(slack) = rounding_of_time(signal, expr) {
        return times(op, nanos_of(literal.as_literal()?)?, slack).map(Fact::Time);
    }
    match (column_of(signal, expr)?, literal.as_literal()?) {
        (Column::Fixed(Fixed::Duration), ScalarValue::Int64(Some(bound))) => {
            times(op, *bound, 0).map(|range| Fact::Duration(range.min..=range.max))
        }
        (column, _) if op == Operator::Eq => Some(Fact::Equals(column, text_of(literal)?.to_owned())),
        _ => None,
    }
}

fn is_time(signal: Signal, expr: &Expr) -> bool {
    column_of(signal, expr) == Some(Column::Fixed(Fixed::Time))
}

/// How far `expr` can be from `time`, if it is that column, or a cast of it such as DataFusion adds.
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
        Operator::Eq => Some(TimeRange { min: low, max: high }),
        Operator::GtEq => Some(TimeRange::since(low)),
        Operator::LtEq => Some(TimeRange::until(high)),
        Operator::Gt => Some(low.checked_add(1).map_or(TimeRange::EMPTY, TimeRange::since)),
        Operator::Lt => Some(high.checked_sub(1).map_or(TimeRange::EMPTY, TimeRange::until)),
        _ => None,
    }
}
