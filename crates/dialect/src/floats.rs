//! Functions of floats whose last bit shows, once the result is cut off or compared.
//!
//! A float stands for the fewest digits that give it back, as `0.29` does. DataFusion works with its
//! binary value, which is a little less, and so has `trunc(0.29, 2)` = 0.28. Its `log(1000)` is a
//! quotient of two logarithms, 2.9999999999999996.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Float64Array, StringViewArray, TimestampNanosecondArray},
    datatypes::{DataType, Float64Type, Int64Type},
    error::ArrowError,
};
use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    logical_expr::{Expr, ExprSchemable, cast, lit},
};

use super::{
    function::Function,
    times::SECOND,
    times::{WALL_CLOCK, converted},
};

/// From so many units of the last place on, a float has next to nothing left to cut off.
const UNITS_MAX: f64 = (1_u64 << 51) as f64;

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(call) = &expr else {
        return Ok(Transformed::no(expr));
    };
    let is_float = |it: &Expr| matches!(it.get_type(schema), Ok(DataType::Float64));
    Ok(Transformed::yes(match (call.name(), &call.args[..]) {
        ("round", [number, _]) if is_float(number) => ROUND.call(&call.args[..]),
        ("trunc", [number, _]) if is_float(number) => TRUNCATE.call(&call.args[..]),
        ("log", [number]) if is_float(&expr) => LOGARITHM.call([lit(10.0), number.clone()]),
        ("log", [_, _]) if is_float(&expr) => LOGARITHM.call(&call.args[..]),
        ("to_timestamp", [seconds]) if is_float(seconds) => {
            cast(FROM_SECONDS.call(&call.args[..]), expr.get_type(schema)?)
        }
        _ => return Ok(Transformed::no(expr)),
    }))
}

/// To so many places, and a half away from zero.
pub(super) const ROUND: Function = Function {
    name: "round_digits",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| of_two(arguments, |number, places| cut(number, places, 0.5)),
};

pub(super) const TRUNCATE: Function = Function {
    name: "trunc_digits",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| of_two(arguments, |number, places| cut(number, places, 0.0)),
};

/// Of its second argument, to the base of its first. That of a whole power is exact.
pub(super) const LOGARITHM: Function = Function {
    name: "logarithm",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| {
        of_two(arguments, |base, number| {
            let near = if base == 10.0 {
                number.log10()
            } else {
                number.log(base)
            };
            let is_power = (near - near.round()).abs() < 1e-12 && base.powf(near.round()) == number;
            if is_power { near.round() } else { near }
        })
    },
};

/// Seconds since 1970, to the microsecond as in PostgreSQL. A float has no more of a time of today.
pub(super) const FROM_SECONDS: Function = Function {
    name: "time_from_seconds",
    returns: |_| Ok(WALL_CLOCK),
    kernel: |arguments| {
        let times: TimestampNanosecondArray = arguments[0]
            .as_primitive::<Float64Type>()
            .try_unary(|it| nanos_of(it).ok_or_else(|| no_time(it)))?;
        Ok(Arc::new(times))
    },
};

pub(super) fn nanos_of(seconds: f64) -> Option<i64> {
    let micros = (seconds.fract() * 1e6).round() as i64;
    let whole = (seconds as i64).checked_mul(SECOND);
    whole
        .filter(|_| seconds.is_finite())?
        .checked_add(micros * 1000)
}

pub(super) fn no_time(seconds: f64) -> ArrowError {
    ArrowError::CastError(format!(
        "{seconds} seconds from 1970 is no time from 1677 to 2262: divide milliseconds by 1000"
    ))
}

/// The text of a float that has just been cut to so many places. PostgreSQL does that only to decimals, whose
/// text shows them all: `round(1.5, 2) || 'ms'` is `1.50ms`.
pub(super) fn rounded_text(value: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = value else {
        return None;
    };
    let places = call.args.get(1)?;
    ([ROUND.name, TRUNCATE.name].contains(&call.name()) && !places.is_volatile())
        .then(|| WITH_PLACES.call([value.clone(), places.clone()]))
}

pub(super) const WITH_PLACES: Function = Function {
    name: "text_with_places",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let counts = converted(&arguments[1], &DataType::Int64)?;
        let numbers = arguments[0].as_primitive::<Float64Type>().iter();
        let rows = numbers.zip(counts.as_primitive::<Int64Type>());
        let texts = rows.map(|(number, places)| Some(with_places(number?, places?)));
        Ok(Arc::new(texts.collect::<StringViewArray>()))
    },
};

/// The fewest digits that give it back, and zeros up to so many places.
pub(super) fn with_places(number: f64, places: i64) -> String {
    const PLACES_MAX: i64 = 1000;
    // A decimal's zero has no sign.
    let shortest = (number + 0.0).to_string();
    match (
        shortest.split_once('.'),
        places.clamp(0, PLACES_MAX) as usize,
    ) {
        _ if !number.is_finite() => shortest.replace("inf", "Infinity"),
        (_, 0) => shortest,
        (Some((whole, fraction)), places) => format!("{whole}.{fraction:0<places$}"),
        (None, places) => format!("{shortest}.{:0<places$}", ""),
    }
}

fn of_two(arguments: &[ArrayRef], function: impl Fn(f64, f64) -> f64) -> Result<ArrayRef> {
    let floats = |at: usize| converted(&arguments[at], &DataType::Float64);
    let results: Float64Array = arrow::compute::binary(
        floats(0)?.as_primitive::<Float64Type>(),
        floats(1)?.as_primitive::<Float64Type>(),
        function,
    )?;
    Ok(Arc::new(results))
}

/// The most units of the last place that the number reaches, or misses by at most `slack` of one.
/// Scaling gives a guess, which may be one off. Its bounds are then scaled back, which gives the floats
/// nearest to their digits, and those are compared with the number itself.
fn cut(number: f64, places: f64, slack: f64) -> f64 {
    let (size, scale) = (number.abs(), 10_f64.powf(places.abs()).min(f64::MAX));
    let unscaled = |units: f64| {
        if places < 0.0 {
            units * scale
        } else {
            units / scale
        }
    };
    let scaled = if places < 0.0 {
        size / scale
    } else {
        size * scale
    };
    if scaled.is_nan() || scaled >= UNITS_MAX {
        return number;
    }
    let guess = (scaled + slack).floor();
    let is_reached = |units: &f64| unscaled(units - slack) <= size;
    let units = [guess + 1.0, guess].into_iter().find(is_reached);
    unscaled(units.unwrap_or(guess - 1.0)).copysign(number)
}
