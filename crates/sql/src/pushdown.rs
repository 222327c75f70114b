//! From DataFusion's expressions to the closed lists of a `ScanRequest`.
//!
//! What is on the lists is translated exactly. For anything else there are two fallbacks:
//!
//! - [`implied`] gives a weaker predicate that the scan can still prune by.
//! - [`Inputs`] cuts the expression at its largest parts that are on the lists. The scan supplies
//!   those, and the leaf works out the rest. Of `upper(service)` the scan supplies `service`.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use chrono::NaiveDate;
use datafusion::{
    common::{
        self, DFSchema, Result, ScalarValue,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator, cast},
};
use stratum_dialect::{FLOAT_KEY, ROUND_TIME, UNDOTTED, text_of};
use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, Signal};
use stratum_plan::{
    AttributeMap, Column, Comparison, Extraction, Fixed, Literal, MemberTest, Pattern, Predicate,
    Scalar, table::SCOPE_ATTRIBUTES,
};

/// The node compiles what is pushed down, and cannot be interrupted meanwhile. So a pattern is left to
/// the worker if it is longer than this,
const PATTERN_BYTES_MAX: usize = 4096;
/// or has more classes, each of which can take milliseconds if case is ignored.
const CLASSES_MAX: usize = 16;

/// A scalar of the same value. Its type may be another kind of text, or lack the time zone.
pub(crate) fn scalar(signal: Signal, expr: &Expr) -> Option<Scalar> {
    use DataType::{Float64, Int64, Timestamp, Utf8View};
    let converted = |from: &Expr, to: &DataType, may_fail: bool| {
        let from = scalar(signal, from)?;
        match (from.data_type(), to) {
            (Utf8View, to) if to.is_string() => Some(from),
            (Timestamp(..), Timestamp(TimeUnit::Nanosecond, zone)) if is_utc(zone) => Some(from),
            (Int64, Float64) => Some(Scalar::Float(from.into())),
            (Utf8View, Float64) if may_fail => Some(Scalar::Float(from.into())),
            (Utf8View, Int64) if may_fail => Some(Scalar::Integer(from.into())),
            _ => None,
        }
    };
    match expr {
        Expr::Column(column) if column.name == SCOPE_ATTRIBUTES => Some(Scalar::scope_attributes()),
        Expr::Column(column) => {
            let fixed = Fixed::of(signal)
                .iter()
                .find(|fixed| fixed.name() == column.name);
            let map = || {
                AttributeMap::ALL
                    .into_iter()
                    .find(|map| map.name() == column.name)
            };
            fixed
                .map(|&it| it.into())
                .or_else(|| map().map(Column::Whole).map(Scalar::Column))
        }
        Expr::Cast(cast) => converted(&cast.expr, cast.field.data_type(), false),
        Expr::TryCast(cast) => converted(&cast.expr, cast.field.data_type(), true),
        Expr::Case(case) => coalesced(signal, case),
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            let [map, key] = &call.args[..] else {
                return None;
            };
            let Scalar::Column(Column::Whole(map)) = scalar(signal, map)? else {
                return None;
            };
            Some(Scalar::attribute(map, text_of(key)?))
        }
        Expr::ScalarFunction(call) if call.name() == "date_bin" => {
            let (months, width, origin) = date_bin(signal, &call.args)?;
            (months == 0 && width > 0).then(|| Scalar::TimeBucket {
                width,
                origin: origin.rem_euclid(width),
            })
        }
        Expr::ScalarFunction(call) if call.name() == Extraction::Pattern.name() => {
            let text = scalar(signal, &call.args[0]).filter(|it| it.data_type().is_string())?;
            Some(text.extract(Extraction::Pattern))
        }
        // A scan's zero and NaN have no sign, so each of its floats is its own key.
        Expr::ScalarFunction(call) if call.name() == FLOAT_KEY.name => {
            scalar(signal, &call.args[0])
        }
        Expr::ScalarFunction(call) if call.name() == "as_number" => {
            let text = scalar(signal, &call.args[0]).filter(|it| it.data_type().is_string())?;
            Some(Scalar::Number(text.into()))
        }
        Expr::ScalarFunction(call) if call.name() == "member_text" => {
            called(signal, call.name(), &call.args)
        }
        Expr::Literal(..) => None,
        test => predicate(signal, test).map(|test| Scalar::Test(test.into())),
    }
}

/// `None` unless all of `expr` is on the list.
pub(crate) fn predicate(signal: Signal, expr: &Expr) -> Option<Predicate> {
    let of = |part: &Expr| predicate(signal, part);
    let not = |part: Predicate| Predicate::Not(part.into());
    let not_true = |part: Predicate| Predicate::NotTrue(part.into());
    let negated_if = |is_negated, part| if is_negated { not(part) } else { part };
    Some(match expr {
        Expr::Literal(ScalarValue::Boolean(Some(true)), _) => Predicate::TRUE,
        Expr::Literal(ScalarValue::Boolean(Some(false)), _) => Predicate::FALSE,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::And => Predicate::all([of(left)?, of(right)?]),
            Operator::Or => Predicate::any([of(left)?, of(right)?]),
            Operator::RegexMatch | Operator::RegexNotMatch => negated_if(
                *op == Operator::RegexNotMatch,
                matched(signal, left, right, Pattern::Regex)?,
            ),
            Operator::RegexIMatch | Operator::RegexNotIMatch => {
                let in_any_case = |text| Pattern::Regex(format!("(?i){text}"));
                negated_if(
                    *op == Operator::RegexNotIMatch,
                    matched(signal, left, right, in_any_case)?,
                )
            }
            _ => compared(signal, left, *op, right)
                .or_else(|| compared(signal, right, op.swap()?, left))?,
        },
        Expr::Not(part) => not(of(part)?),
        Expr::IsNotTrue(part) => not_true(of(part)?),
        Expr::IsTrue(part) => not(not_true(of(part)?)),
        Expr::IsNotNull(value) => Predicate::Exists(scalar(signal, value)?),
        Expr::IsNull(value) => not(Predicate::Exists(scalar(signal, value)?)),
        Expr::InList(list) => {
            let value = operand(signal, &list.expr)?;
            let data_type =
                Some(value.data_type()).filter(|it| it.is_string() || it.is_integer())?;
            let items = list.list.iter().map(|item| literal(item, &data_type));
            negated_if(
                list.negated,
                Predicate::In(value, items.collect::<Option<_>>()?),
            )
        }
        Expr::Like(like) if like.escape_char.is_none_or(|it| it == '\\') => {
            let kind = if like.case_insensitive {
                Pattern::LikeInAnyCase
            } else {
                Pattern::Like
            };
            let text = match &*like.expr {
                Expr::ScalarFunction(call) if call.name() == UNDOTTED.name => &call.args[0],
                other => other,
            };
            negated_if(like.negated, matched(signal, text, &like.pattern, kind)?)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("has_token", [value, text]) => matched(signal, value, text, Pattern::Tokens)?,
            ("regexp_like", [value, text]) => matched(signal, value, text, Pattern::Regex)?,
            ("in_subnet", [value, text]) => matched(signal, value, text, Pattern::Subnet)?,
            (name @ "has_member", arguments) => match called(signal, name, arguments)? {
                Scalar::Test(test) => Some(*test).filter(|it| {
                    !matches!(it, Predicate::HasMember(_, MemberTest::Matches(pattern)) if !compiles_quickly(pattern))
                })?,
                _ => return None,
            },
            _ => return None,
        },
        _ => return None,
    })
}

fn matched(
    signal: Signal,
    value: &Expr,
    text: &Expr,
    kind: fn(String) -> Pattern,
) -> Option<Predicate> {
    let pattern = Some(kind(text_of(text)?.to_owned())).filter(compiles_quickly)?;
    let value = operand(signal, value).filter(|value| value.data_type().is_string())?;
    Some(Predicate::Matches(value, pattern))
}

fn compiles_quickly(pattern: &Pattern) -> bool {
    match pattern {
        Pattern::Regex(text) => {
            let classes = ["[", r"\p", r"\P"].map(|it| text.matches(it).count());
            text.len() <= PATTERN_BYTES_MAX && classes.iter().sum::<usize>() <= CLASSES_MAX
        }
        Pattern::Tokens(text)
        | Pattern::Like(text)
        | Pattern::LikeInAnyCase(text)
        | Pattern::Subnet(text) => text.len() <= PATTERN_BYTES_MAX,
    }
}

/// A function of a value and some constants, as [`Scalar::called`] has it.
fn called(signal: Signal, name: &str, arguments: &[Expr]) -> Option<Scalar> {
    let (value, constants) = arguments.split_first()?;
    let constants: Option<Vec<_>> = constants.iter().map(text_of).collect();
    let scalar = scalar(signal, value)?.called(name, &constants?)?;
    scalar.check(signal).is_ok().then_some(scalar)
}

/// A predicate that passes every row that `expr` passes, and maybe others.
pub(crate) fn implied(signal: Signal, expr: &Expr) -> Predicate {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else {
        return predicate(signal, expr).unwrap_or(Predicate::TRUE);
    };
    let sides = || [implied(signal, left), implied(signal, right)];
    match op {
        Operator::And => Some(Predicate::all(sides())),
        Operator::Or => Some(sides())
            .filter(|it| !it.contains(&Predicate::TRUE))
            .map(Predicate::any),
        _ => predicate(signal, expr)
            .or_else(|| near_in_time(signal, left, *op, right))
            .or_else(|| near_in_time(signal, right, op.swap()?, left)),
    }
    .unwrap_or(Predicate::TRUE)
}

/// The scalars that a leaf asks of its scan. The one at place `n` is the column `#n`.
#[derive(Clone)]
pub(crate) struct Inputs<'a> {
    signal: Signal,
    table: &'a DFSchema,
    pub scalars: Vec<Scalar>,
}

impl<'a> Inputs<'a> {
    pub fn new(signal: Signal, table: &'a DFSchema) -> Self {
        Self {
            signal,
            table,
            scalars: Vec::new(),
        }
    }

    /// Adds it, unless it is there.
    pub fn place_of(&mut self, scalar: Scalar) -> usize {
        self.scalars
            .iter()
            .position(|other| *other == scalar)
            .unwrap_or_else(|| {
                self.scalars.push(scalar);
                self.scalars.len() - 1
            })
    }

    /// The scalar that is `expr`, in its type too.
    pub fn exactly(&self, expr: &Expr) -> Option<Scalar> {
        let is_of_its_type = |it: &Scalar| expr.get_type(self.table).ok() == Some(it.data_type());
        scalar(self.signal, expr).filter(is_of_its_type)
    }

    /// An expression over the table, as one over the inputs that it needs.
    pub fn restate(&mut self, expr: &Expr) -> Result<Expr> {
        let restated = expr.clone().transform_down(|node| {
            let restated = if let Some(scalar) = scalar(self.signal, &node) {
                self.stand_in(scalar, &node)?
            } else if let Some(width) = period_of(self.signal, &node) {
                // All of a period gives the same value as its start, so rollups can supply it.
                let start = Scalar::TimeBucket { width, origin: 0 };
                let start = input(self.place_of(start));
                node.transform_up(|part| match part {
                    Expr::Column(_) => Ok(Transformed::yes(start.clone())),
                    part => Ok(Transformed::no(part)),
                })?
                .data
            } else {
                return Ok(Transformed::no(node));
            };
            Ok(Transformed::new(restated, true, TreeNodeRecursion::Jump))
        });
        Ok(restated?.data)
    }

    fn stand_in(&mut self, scalar: Scalar, expr: &Expr) -> Result<Expr> {
        let (given, wanted) = (scalar.data_type(), expr.get_type(self.table)?);
        let column = input(self.place_of(scalar));
        Ok(if given == wanted {
            column
        } else {
            cast(column, wanted)
        })
    }
}

/// The column at this place in what a scan yields.
pub(crate) fn input(place: usize) -> Expr {
    Expr::Column(common::Column::new_unqualified(format!("#{place}")))
}

/// A test may also be of a text in lower case. As a value of its own, that is left to the worker.
fn operand(signal: Signal, expr: &Expr) -> Option<Scalar> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == "lower" => {
            let text = scalar(signal, &call.args[0]).filter(|it| it.data_type().is_string())?;
            Some(Scalar::Lower(text.into()))
        }
        other => scalar(signal, other),
    }
}

fn compared(
    signal: Signal,
    value: &Expr,
    operator: Operator,
    constant: &Expr,
) -> Option<Predicate> {
    constant.as_literal()?;
    let value = operand(signal, value)?;
    let constant = literal(constant, &value.data_type())?;
    let is = |comparison| Predicate::Compare(value, comparison, constant);
    Some(match operator {
        Operator::Eq => is(Comparison::Equal),
        Operator::NotEq => is(Comparison::NotEqual),
        Operator::Lt => is(Comparison::Below),
        Operator::LtEq => is(Comparison::AtMost),
        Operator::Gt => is(Comparison::Above),
        Operator::GtEq => is(Comparison::AtLeast),
        Operator::IsDistinctFrom => Predicate::NotTrue(is(Comparison::Equal).into()),
        _ => return None,
    })
}

/// `None` for NULL too.
fn literal(expr: &Expr, data_type: &DataType) -> Option<Literal> {
    match (expr.as_literal()?, data_type) {
        (ScalarValue::Int64(number), DataType::Int64) => number.map(Literal::Integer),
        (ScalarValue::TimestampNanosecond(time, _), DataType::Timestamp(..)) => {
            time.map(Literal::Integer)
        }
        (ScalarValue::Float64(number), DataType::Float64) => number.map(Literal::Float),
        (_, DataType::Utf8View) => text_of(expr).map(Literal::from),
        _ => None,
    }
}

/// DataFusion plans `coalesce(a, b)` as `CASE WHEN a IS NOT NULL THEN a ELSE b END`.
fn coalesced(signal: Signal, case: &Case) -> Option<Scalar> {
    let mut choices = Vec::new();
    for (when, then) in case.expr.is_none().then_some(&case.when_then_expr)? {
        let Expr::IsNotNull(tested) = &**when else {
            return None;
        };
        let choice = scalar(signal, then)?;
        choices.push(scalar(signal, tested).filter(|tested| *tested == choice)?);
    }
    choices.push(scalar(signal, case.else_expr.as_ref()?)?);
    let data_type = choices[0].data_type();
    let is_alike = !data_type.is_nested() && choices.iter().all(|it| it.data_type() == data_type);
    is_alike.then_some(Scalar::Coalesce(choices))
}

/// Bounds on `time`, from a comparison of a cast of it that may round, of it in another zone, or of its year.
fn near_in_time(signal: Signal, value: &Expr, op: Operator, constant: &Expr) -> Option<Predicate> {
    let (earliest, latest) = match (value, constant.as_literal()?) {
        (Expr::ScalarFunction(call), ScalarValue::Int32(year)) if call.name() == "date_part" => {
            text_of(&call.args[0]).filter(|it| it.eq_ignore_ascii_case("year"))?;
            let slack = distance_from_time(signal, &call.args[1])?;
            let start_of = |year| {
                let midnight = NaiveDate::from_yo_opt(year, 1)?.and_hms_opt(0, 0, 0)?;
                midnight.and_utc().timestamp_nanos_opt()
            };
            let (start, end) = (
                start_of((*year)?)?,
                start_of(year.as_ref()?.checked_add(1)?)?,
            );
            (start.saturating_sub(slack), end.saturating_add(slack))
        }
        (_, constant) => {
            let slack = distance_from_time(signal, value)?;
            let bound = match *constant {
                ScalarValue::TimestampNanosecond(nanos, _) => nanos?,
                ScalarValue::TimestampMicrosecond(micros, _) => micros?.checked_mul(1_000)?,
                ScalarValue::TimestampMillisecond(millis, _) => millis?.checked_mul(1_000_000)?,
                ScalarValue::TimestampSecond(seconds, _) => seconds?.checked_mul(SECOND)?,
                ScalarValue::Int64(nanos) => nanos?,
                _ => return None,
            };
            (bound.saturating_sub(slack), bound.saturating_add(slack))
        }
    };
    let is =
        |comparison, bound: i64| Predicate::Compare(Fixed::Time.into(), comparison, bound.into());
    let since = is(Comparison::AtLeast, earliest);
    let until = is(Comparison::AtMost, latest);
    match op {
        Operator::Eq => Some(Predicate::all([since, until])),
        Operator::Gt | Operator::GtEq => Some(since),
        Operator::Lt | Operator::LtEq => Some(until),
        _ => None,
    }
}

/// How far from `time` it can be, if it is a timestamp, or `time` itself as nanoseconds.
fn distance_from_time(signal: Signal, expr: &Expr) -> Option<Nanos> {
    let of = |part: &Expr, more: Nanos| distance_from_time(signal, part)?.checked_add(more);
    let is_integer_cast =
        |part: &Expr| matches!(part, Expr::Cast(it) if it.field.data_type().is_integer());
    match expr {
        _ if scalar(signal, expr).is_some_and(|it| it.is(Fixed::Time)) => Some(0),
        Expr::Cast(cast) => match cast.field.data_type() {
            DataType::Int64 => is_time_in_utc(signal, &cast.expr).then_some(0),
            DataType::Timestamp(..) if is_integer_cast(&cast.expr) => None,
            DataType::Timestamp(_, zone) => of(&cast.expr, if is_utc(zone) { SECOND } else { DAY }),
            _ => None,
        },
        Expr::ScalarFunction(call) if call.name() == ROUND_TIME.name => of(&call.args[0], SECOND),
        Expr::ScalarFunction(call) if call.name() == "timezone" => {
            text_of(&call.args[0]).and_then(|_| of(&call.args[1], DAY))
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Plus,
            right,
        }) => match right.as_literal()? {
            ScalarValue::IntervalMonthDayNano(Some(it)) if it.months == 0 && it.days == 0 => {
                of(left, it.nanoseconds.checked_abs()?)
            }
            _ => None,
        },
        _ => None,
    }
}

/// If `expr` only tells which stretch of the calendar `time` is in: a length of which the start of
/// every such stretch is a multiple.
fn period_of(signal: Signal, expr: &Expr) -> Option<Nanos> {
    let (name, arguments) = match expr {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Date32 => {
            return is_time_in_utc(signal, &cast.expr).then_some(DAY);
        }
        Expr::ScalarFunction(call) => (call.name(), &call.args[..]),
        _ => return None,
    };
    match (name, arguments) {
        ("date_bin", _) => {
            let (_, width, origin) = date_bin(signal, arguments)?;
            [HOUR, MINUTE, SECOND]
                .into_iter()
                .find(|it| width % it == 0 && origin % it == 0)
        }
        ("date_trunc" | "date_part", [unit, time]) if is_time_in_utc(signal, time) => {
            match &*text_of(unit)?.to_ascii_lowercase() {
                "second" if name == "date_trunc" => Some(SECOND),
                "minute" => Some(MINUTE),
                "hour" => Some(HOUR),
                "day" | "dow" | "week" | "month" | "quarter" | "year" => Some(DAY),
                _ => None,
            }
        }
        _ => None,
    }
}

/// The months of its stride, the rest of its stride, and its origin, if it bins `time`.
fn date_bin(signal: Signal, arguments: &[Expr]) -> Option<(i32, Nanos, Nanos)> {
    let [stride, time, origin @ ..] = arguments else {
        return None;
    };
    let ScalarValue::IntervalMonthDayNano(Some(stride)) = stride.as_literal()? else {
        return None;
    };
    let origin = match origin.first().map(Expr::as_literal) {
        None => 0,
        Some(Some(ScalarValue::TimestampNanosecond(Some(origin), _))) => *origin,
        Some(_) => return None,
    };
    let width = Nanos::from(stride.days)
        .checked_mul(DAY)?
        .checked_add(stride.nanoseconds)?;
    is_time_in_utc(signal, time).then_some((stride.months, width, origin))
}

fn is_utc(zone: &Option<Arc<str>>) -> bool {
    matches!(zone.as_deref(), None | Some("UTC" | "+00:00"))
}

/// Some time zones are half an hour off, so their days are not whole hours of ours.
fn is_time_in_utc(signal: Signal, expr: &Expr) -> bool {
    match expr {
        Expr::Cast(cast) => {
            let DataType::Timestamp(TimeUnit::Nanosecond, zone) = cast.field.data_type() else {
                return false;
            };
            is_utc(zone) && is_time_in_utc(signal, &cast.expr)
        }
        Expr::Column(_) => scalar(signal, expr).is_some_and(|it| it.is(Fixed::Time)),
        _ => false,
    }
}
