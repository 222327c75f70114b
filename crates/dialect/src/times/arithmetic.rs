//! Arithmetic on dates and intervals. It is planned with the statement, since it decides types.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, Time64NanosecondArray},
    datatypes::{
        DataType, Float64Type, Int64Type, IntervalMonthDayNano, Time64NanosecondType, TimeUnit,
    },
    error::ArrowError,
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, tree_node::Transformed},
    logical_expr::{Expr, ExprSchemable, Operator, cast, lit, planner::RawBinaryExpr},
    sql::sqlparser::ast::BinaryOperator,
};

use super::{
    DAY, INTERVAL, WALL_CLOCK, converted,
    intervals::{self, DAYS_PER_MONTH},
    is_interval,
};
use crate::{function::Function, text_of};

pub(crate) const MULTIPLY: Function = Function {
    name: "interval_multiply",
    returns: |_| Ok(INTERVAL),
    kernel: |arguments| scale(arguments, false),
};

pub(crate) const DIVIDE: Function = Function {
    name: "interval_divide",
    returns: |_| Ok(INTERVAL),
    kernel: |arguments| scale(arguments, true),
};

/// A time of day goes round the clock. DataFusion's own sum panics for a column.
pub(crate) const TIME_PLUS: Function = Function {
    name: "time_plus",
    returns: |_| Ok(DataType::Time64(TimeUnit::Nanosecond)),
    kernel: |arguments| {
        let times = converted(&arguments[0], &DataType::Time64(TimeUnit::Nanosecond))?;
        let sums: Time64NanosecondArray = arrow::compute::binary(
            times.as_primitive::<Time64NanosecondType>(),
            &intervals::of(&arguments[1])?,
            |time, interval| (time + interval.nanoseconds % DAY).rem_euclid(DAY),
        )?;
        Ok(Arc::new(sums))
    },
};

/// Returns the whole operation, or else gives its operands the types that they need.
pub(crate) fn plan(operation: &mut RawBinaryExpr, schema: &DFSchema) -> Option<Expr> {
    use BinaryOperator::{Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Plus};
    use DataType::{Date32, Date64, Time64, Timestamp};
    let RawBinaryExpr { op, left, right } = operation;
    // A date plus an interval is a timestamp, to which days can still be added as to a date.
    if matches!(op, Plus | Minus)
        && matches!(left, Expr::BinaryExpr(sum) if matches!(&*sum.left, Expr::Cast(it)
            if *it.field.data_type() == WALL_CLOCK && matches!(it.expr.get_type(schema), Ok(Date32))))
        && left.get_type(schema).ok()? == WALL_CLOCK
        && right.get_type(schema).ok()?.is_integer()
    {
        let day = ScalarValue::new_interval_mdn(0, 1, 0);
        *right = MULTIPLY.call([lit(day), std::mem::take(right)]);
    }
    // The type of a long chain of operators is slow to find, and its last operand's is not.
    let right_type = right.get_type(schema).ok()?;
    if !right_type.is_temporal() && !matches!(op, Multiply | Divide) && !right_type.is_string() {
        return None;
    }
    let left_type = left.get_type(schema).ok()?;
    let convert = |expr: &mut Expr, to| *expr = cast(std::mem::take(expr), to);
    match (&*op, &left_type, &right_type) {
        (Multiply | Divide, of, by) if is_interval(of) && by.is_numeric() => {
            let function = if *op == Divide { DIVIDE } else { MULTIPLY };
            return Some(function.call([left.clone(), right.clone()]));
        }
        (Multiply, by, of) if is_interval(of) && by.is_numeric() => {
            return Some(MULTIPLY.call([right.clone(), left.clone()]));
        }
        (Plus | Minus, Time64(_), it) if is_interval(it) => {
            let sign = lit(if *op == Plus { 1_i64 } else { -1 });
            return Some(TIME_PLUS.call([left.clone(), MULTIPLY.call([right.clone(), sign])]));
        }
        (Plus, it, Time64(_)) if is_interval(it) => {
            return Some(TIME_PLUS.call([right.clone(), left.clone()]));
        }
        (Plus | Minus, Date32 | Date64, it) if is_interval(it) => convert(left, WALL_CLOCK),
        (Plus, it, Date32 | Date64) if is_interval(it) => convert(right, WALL_CLOCK),
        (Plus, Timestamp(..), text) if text.is_string() => convert(right, INTERVAL),
        (Minus, Timestamp(..), text) if text.is_string() => convert(right, left_type.clone()),
        (Plus | Minus | Eq | NotEq | Lt | LtEq | Gt | GtEq, it, text)
            if is_interval(it) && text.is_string() =>
        {
            convert(right, INTERVAL);
        }
        _ => {}
    }
    None
}

/// A difference of times is split into days and hours once, as it is taken. So it becomes an interval
/// before it is added to another: two gaps of 20 hours are 40 hours.
pub(crate) fn add_as_intervals(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_difference = |it: &Expr| matches!(it.get_type(schema), Ok(DataType::Duration(_)));
    let terms = match &mut expr {
        Expr::BinaryExpr(sum) if matches!(sum.op, Operator::Plus | Operator::Minus) => {
            vec![&mut *sum.right, &mut *sum.left]
        }
        _ => Vec::new(),
    };
    let is_changed = !terms.is_empty() && terms.iter().all(|it| is_difference(it));
    for term in terms.into_iter().filter(|_| is_changed) {
        *term = cast(std::mem::take(term), INTERVAL);
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// In `age BETWEEN '1 minute' AND '2 hours'`, and in a list after `IN`, the texts are intervals.
pub(crate) fn quoted_bounds(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (value, mut others) = match &mut expr {
        Expr::Between(test) => (&test.expr, vec![&mut *test.low, &mut *test.high]),
        Expr::InList(test) => (&test.expr, Vec::from_iter(&mut test.list)),
        _ => return Ok(Transformed::no(expr)),
    };
    others.retain(|it| text_of(it).is_some());
    let is_changed = !others.is_empty() && value.get_type(schema).is_ok_and(|it| is_interval(&it));
    for text in others.into_iter().filter(|_| is_changed) {
        *text = cast(std::mem::take(text), INTERVAL);
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

fn scale(arguments: &[ArrayRef], is_division: bool) -> Result<ArrayRef> {
    let (intervals, numbers) = (intervals::of(&arguments[0])?, &arguments[1]);
    let overflow = || ArrowError::ArithmeticOverflow("an interval is too long".to_owned());
    let products: IntervalMonthDayNanoArray = if numbers.data_type().is_integer() && !is_division {
        let factors = converted(numbers, &DataType::Int64)?;
        let factors = factors.as_primitive::<Int64Type>();
        arrow::compute::try_binary(&intervals, factors, |interval, factor| {
            times(interval, factor).ok_or_else(overflow)
        })?
    } else {
        let numbers = converted(numbers, &DataType::Float64)?;
        let numbers = numbers.as_primitive::<Float64Type>();
        arrow::compute::try_binary(&intervals, numbers, |interval, number| {
            let scaled = match is_division {
                true if number == 0.0 => return Err(ArrowError::DivideByZero),
                true => with_fractions(interval, |part| part / number),
                false => with_fractions(interval, |part| part * number),
            };
            scaled.ok_or_else(overflow)
        })?
    };
    Ok(Arc::new(products))
}

fn times(interval: IntervalMonthDayNano, factor: i64) -> Option<IntervalMonthDayNano> {
    let part = |it: i32| i32::try_from(factor.checked_mul(it.into())?).ok();
    Some(IntervalMonthDayNano::new(
        part(interval.months)?,
        part(interval.days)?,
        interval.nanoseconds.checked_mul(factor)?,
    ))
}

/// A fraction of a month goes to the days, and one of a day to the nanoseconds.
pub(super) fn with_fractions(
    interval: IntervalMonthDayNano,
    scaled: impl Fn(f64) -> f64,
) -> Option<IntervalMonthDayNano> {
    let months = scaled(interval.months.into());
    // Or a third of a month would be just short of ten days.
    let days_of_months = (months.fract() * f64::from(DAYS_PER_MONTH) * 1e9).round() / 1e9;
    let days = scaled(interval.days.into()) + days_of_months;
    let nanos = scaled(interval.nanoseconds as f64) + (days.fract() * DAY as f64).round();
    let fits = months.abs().max(days.abs()) < f64::from(i32::MAX) && nanos.abs() < i64::MAX as f64;
    fits.then(|| IntervalMonthDayNano::new(months as i32, days as i32, nanos.round() as i64))
}
