//! Literal numbers whose digits a float would lose. The planner makes one of any that is no integer of 64 bits.

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion::sql::sqlparser::ast::{DataType, ExactNumberInfo, Expr, UnaryOperator, Value};

use super::{
    floats::with_places,
    syntax::{cast, quoted, within_parentheses},
};

/// An integer beyond 64 bits, such as a long id, becomes a decimal.
pub(super) fn exact_integer(expr: &mut Expr) {
    if matches!(expr, Expr::Value(_))
        && let Some(digits) = digits_of(expr)
        && digits.parse::<u64>().is_err()
        && digits.parse::<u128>().is_ok()
        && digits.len() <= DECIMAL128_MAX_PRECISION.into()
    {
        let exact = DataType::Decimal(ExactNumberInfo::PrecisionAndScale(digits.len() as u64, 0));
        *expr = cast(quoted(digits), exact);
    }
}

/// For one that is cast to a decimal, which is then read from its text.
pub(super) fn keep_digits(expr: &mut Expr) {
    if let Some(digits) = digits_of(expr).filter(|it| is_long_fraction(it)) {
        *expr = quoted(digits);
    }
}

/// As a text, `1.50` keeps its places and `1e3` has none. Their floats would be `1.5` and `1000.0`.
pub(super) fn as_text(expr: &mut Expr) {
    keep_digits(expr);
    if let Some(digits) = digits_of(expr)
        && digits.contains(['.', 'e', 'E'])
        && let Ok(float) = digits.parse::<f64>()
    {
        let (mantissa, power) = digits.split_once(['e', 'E']).unwrap_or((&digits, "0"));
        let places = mantissa.split_once('.').map_or(0, |it| it.1.len()) as i64;
        let places = places.saturating_sub(power.parse().unwrap_or(0));
        *expr = quoted(with_places(float, places));
    }
}

fn is_long_fraction(digits: &str) -> bool {
    let is_plain = |part: &str| !part.is_empty() && part.bytes().all(|it| it.is_ascii_digit());
    let parts = digits.trim_start_matches('-').split_once('.');
    parts.is_some_and(|(whole, fraction)| {
        is_plain(whole) && is_plain(fraction) && whole.len() + fraction.len() > f64::DIGITS as usize
    })
}

/// With its sign, if it is a literal number.
fn digits_of(expr: &Expr) -> Option<String> {
    match within_parentheses(expr) {
        Expr::Value(literal) if let Value::Number(digits, _) = &literal.value => {
            Some(digits.replace('_', ""))
        }
        Expr::UnaryOp {
            op: UnaryOperator::Minus,
            expr,
        } if matches!(**expr, Expr::Value(_)) => Some(format!("-{}", digits_of(expr)?)),
        _ => None,
    }
}
