//! Powers of decimals, which in PostgreSQL are decimals.
//!
//! Here a power is a `DOUBLE`. That of a decimal is the float nearest to the exact result, so the square of
//! 1.1 is 1.21. A float may not hold all the digits before its point. That is refused where they are
//! asked for: in a power of constants, and in one that is cast to an exact type or whose remainder is taken.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    datatypes::{DataType, Float64Type, i256},
};
use datafusion::{
    common::{DFSchema, Result, exec_err, tree_node::Transformed},
    logical_expr::{Cast, Expr, ExprSchemable, Operator, ScalarUDF, TryCast},
};

use super::{function::Function, guards::has_subquery, times::converted, unsupported};

/// Up to here, a float holds every integer.
const WHOLE_MAX: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// Corrects the top of `expr`, whose types are not coerced yet.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut is_changed = false;
    if let Expr::ScalarFunction(call) = &expr
        && let ("power", [base, exponent]) = (call.name(), &call.args[..])
        && let Some(power) = of_decimals(base, exponent, schema)
    {
        (expr, is_changed) = (power, true);
    }
    let whole = match &mut expr {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            is_exact(field.data_type()).then_some(&mut **expr)
        }
        Expr::BinaryExpr(it) => (it.op == Operator::Modulo).then_some(&mut *it.left),
        other => is_constant_power(other).then_some(other),
    };
    if let Some(Expr::ScalarFunction(call)) = whole
        && call.name() == DECIMAL_POWER.name
    {
        (call.func, is_changed) = (ScalarUDF::from(WHOLE_POWER).into(), true);
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

fn is_constant_power(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if call.name() == DECIMAL_POWER.name)
        && !expr.any_column_refs()
        && !has_subquery(expr)
}

fn is_exact(data_type: &DataType) -> bool {
    data_type.is_decimal() || data_type.is_integer()
}

/// The power, if one operand is a decimal and the other would be made one in PostgreSQL.
pub(super) fn of_decimals(base: &Expr, exponent: &Expr, schema: &DFSchema) -> Option<Expr> {
    let types = [base.get_type(schema).ok()?, exponent.get_type(schema).ok()?];
    let is_fraction = types[1].is_floating() && exponent.as_literal().is_some();
    let is_one = types.iter().any(DataType::is_decimal)
        && is_exact(&types[0])
        && (is_exact(&types[1]) || is_fraction);
    is_one.then(|| DECIMAL_POWER.call([base.clone(), exponent.clone()]))
}

pub(super) const DECIMAL_POWER: Function = Function {
    name: "decimal_power",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| powers(arguments, false),
};

/// Refuses a power that loses digits before its point.
pub(super) const WHOLE_POWER: Function = Function {
    name: "whole_power",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| powers(arguments, true),
};

fn powers(arguments: &[ArrayRef], must_be_whole: bool) -> Result<ArrayRef> {
    let bases = converted(&arguments[0], &DataType::Utf8View)?;
    let exponents = converted(&arguments[1], &DataType::Float64)?;
    let pairs = (bases.as_string_view().iter()).zip(exponents.as_primitive::<Float64Type>());
    let powers = pairs.map(|(base, exponent)| Some(power(base?, exponent?, must_be_whole)));
    let powers: Result<Float64Array> = powers.map(Option::transpose).collect();
    Ok(Arc::new(powers?))
}

fn power(base: &str, exponent: f64, must_be_whole: bool) -> Result<f64> {
    let float: f64 = base.parse().unwrap_or(f64::NAN);
    let (near, digits) = exactly(base, exponent).unwrap_or((float.powf(exponent), usize::MAX));
    if near.is_nan() || float == 0.0 && exponent < 0.0 {
        return exec_err!("{base} raised to the power of {exponent} is undefined");
    }
    let loses_digits = near.abs() > WHOLE_MAX && digits > f64::DIGITS as usize;
    if must_be_whole && loses_digits || near.is_infinite() {
        return Err(unsupported(
            "a power of a decimal that has over 15 digits before its point",
            "cast the operands to DOUBLE, or multiply decimals",
        ));
    }
    Ok(near)
}

/// The nearest float, and how many significant digits the power has, if those fit in 256 bits.
fn exactly(base: &str, exponent: f64) -> Option<(f64, usize)> {
    let times = Some(exponent as u8).filter(|it| f64::from(*it) == exponent)?;
    let (whole, places) = base.split_once('.').unwrap_or((base, ""));
    let all = [whole, places].concat();
    let digits = all.trim_end_matches('0');
    let shift = (all.len() - digits.len()) as i32 - places.len() as i32;
    let units = i256::from_string(digits)?.checked_pow(times.into())?;
    let near = format!("{units}e{}", shift * i32::from(times));
    let count = units.to_string().trim_start_matches('-').len();
    Some((near.parse().ok()?, count))
}
