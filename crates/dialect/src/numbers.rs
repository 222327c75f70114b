//! Arithmetic whose results in Arrow are not PostgreSQL's.

use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, DecimalType};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, tree_node::Transformed},
    logical_expr::{
        BinaryExpr, Expr, ExprSchemable, Operator, cast, lit, planner::RawBinaryExpr,
        simplify::SimplifyContext,
    },
    optimizer::simplify_expressions::ExprSimplifier,
    sql::sqlparser::ast::BinaryOperator,
};

use super::{
    cast_names::NAMED_CAST,
    integer_types::is_numeric,
    planned_types::{implied, is_implied},
    powers,
};

/// A float holds every integer of so many digits.
const EXACT_DIGITS: i32 = 15;
/// Of a quotient of decimals.
const PLACES: i8 = 16;
/// A sum of nanoseconds easily has 16 digits, and a count that is divided by it must still keep as many.
const PLACES_OVER_A_SUM: i8 = 2 * PLACES;

/// Returns the whole operation, or else gives its operands the types that they need.
pub(super) fn plan(operation: &mut RawBinaryExpr, schema: &DFSchema) -> Option<Expr> {
    use BinaryOperator::{Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, PGExp, Plus};
    let RawBinaryExpr { op, left, right } = operation;
    if *op == PGExp {
        if let Some(power) = powers::of_decimals(left, right, schema) {
            return Some(power);
        }
        // A power of integers is a float in PostgreSQL. Beside a `DOUBLE`, which may stand for a decimal,
        // a number is only coerced.
        let types = [&*left, &*right].map(|it| it.get_type(schema).ok());
        let has_double = types.contains(&Some(DataType::Float64));
        for (operand, from) in [&mut *left, &mut *right].into_iter().zip(types) {
            *operand = match (std::mem::take(operand), from) {
                (it, Some(DataType::Float64)) => it,
                (it, Some(from)) if has_double && from.is_numeric() => {
                    implied(it, DataType::Float64)
                }
                (it, _) => cast(it, DataType::Float64),
            };
        }
    }
    if matches!(
        op,
        Plus | Minus | Multiply | Divide | Eq | NotEq | Lt | LtEq | Gt | GtEq
    ) {
        widen_reals(left, right, schema);
    }
    if *op == Multiply {
        widen_factors(left, right, schema);
    }
    if matches!(op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
        compare_as_floats(left, right, schema);
    }
    if *op != Divide {
        return None;
    }
    let mut types = (left.get_type(schema).ok()?, right.get_type(schema).ok()?);
    // The fields of a time are integers here, and decimals in PostgreSQL.
    if types.0.is_integer() && types.1.is_integer() && (has_field(left) || has_field(right)) {
        let field = if has_field(left) {
            &mut *left
        } else {
            &mut *right
        };
        *field = cast(std::mem::take(field), DataType::Float64);
    } else if types.0.is_integer()
        && types.1.is_integer()
        && (is_numeric(left, schema) || is_numeric(right, schema))
    {
        // So are a sum of `BIGINT`s, and a field that has come through a subquery or a function.
        types.0 = DataType::Decimal128(19, 0);
    }
    match types {
        (DataType::Decimal128(precision, scale @ 0..=PLACES), divisor)
            if divisor.is_integer() && is_numeric(right, schema) =>
        {
            let digits = precision - scale as u8 + PLACES_OVER_A_SUM as u8;
            let quotient = wide(left.clone(), PLACES_OVER_A_SUM) / wide(right.clone(), 0);
            Some(cast(
                quotient,
                DataType::Decimal256(digits, PLACES_OVER_A_SUM),
            ))
        }
        types => divide_decimals(left, right, types),
    }
}

fn wide(number: Expr, places: i8) -> Expr {
    cast(
        number,
        DataType::Decimal256(Decimal256Type::MAX_PRECISION, places),
    )
}

/// The places to which two operands are rounded, so that 28 digits are left before the point while they are
/// multiplied or divided.
fn fitting_places(left: i8, right: i8) -> [i8; 2] {
    const TOGETHER_MAX: i8 = 48;
    let beside = |own: i8, other: i8| own.min(TOGETHER_MAX - other.clamp(0, TOGETHER_MAX / 2));
    [beside(left, right), beside(right, left)]
}

/// A `REAL` beside an integer or a decimal is worked out as a `DOUBLE`, which does not cut those to seven digits.
fn widen_reals(left: &mut Expr, right: &mut Expr, schema: &DFSchema) {
    // The type of a long chain of operators is slow to find, and one that has been widened is no `REAL`.
    let is_real = |it: &Expr| {
        let last = match it {
            Expr::BinaryExpr(chain) => &chain.right,
            other => other,
        };
        [last, it]
            .iter()
            .all(|it| matches!(it.get_type(schema), Ok(DataType::Float32)))
    };
    let (real, other) = match (is_real(left), is_real(right)) {
        (true, false) => (left, right),
        (false, true) => (right, left),
        _ => return,
    };
    if other
        .get_type(schema)
        .is_ok_and(|it| it.is_integer() || it.is_decimal())
    {
        for operand in [real, other] {
            *operand = cast(std::mem::take(operand), DataType::Float64);
        }
    }
}

/// DataFusion would cast the float to a decimal of 15 places, which holds no NaN and nothing tiny or
/// huge. That is right only for a literal, which is a decimal in SQL.
fn compare_as_floats(left: &mut Expr, right: &mut Expr, schema: &DFSchema) {
    let is = |it: &Expr, test: fn(&DataType) -> bool| it.get_type(schema).is_ok_and(|it| test(&it));
    let (decimal, float) = match is(right, DataType::is_decimal) {
        true => (right, left),
        false => (left, right),
    };
    if float.as_literal().is_none()
        && is(float, DataType::is_floating)
        && is(decimal, DataType::is_decimal)
    {
        *decimal = cast(std::mem::take(decimal), DataType::Float64);
    }
}

/// A product has the places of both its factors. Those of two quotients would leave room for only
/// six digits before the point, so such a product gets 76 digits in all.
fn widen_factors(left: &mut Expr, right: &mut Expr, schema: &DFSchema) {
    let places = |it: &Expr| match it.get_type(schema) {
        Ok(DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) => Some(scale),
        _ => None,
    };
    if let Some(of_right) = places(right)
        && let Some(of_left) = places(left)
        && of_left.saturating_add(of_right) > 20
    {
        for (factor, scale) in [left, right]
            .into_iter()
            .zip(fitting_places(of_left, of_right))
        {
            *factor = wide(std::mem::take(factor), scale);
        }
    }
}

pub(super) fn has_field(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) if call.name() == NAMED_CAST => has_field(&call.args[0]),
        Expr::ScalarFunction(call) => call.name() == "date_part",
        Expr::BinaryExpr(it) => has_field(&it.left) || has_field(&it.right),
        _ => false,
    }
}

/// Arrow cuts a quotient off at four more places than the dividend has. This rounds it, at 16 places
/// if the dividend's digits leave room for them, and at least at 10. That of an operand with more places or digits has 38 digits
/// before its point.
fn divide_decimals(left: &Expr, right: &Expr, types: (DataType, DataType)) -> Option<Expr> {
    const DIGITS: u8 = Decimal128Type::MAX_PRECISION;
    let shape = |data_type: &DataType| match *data_type {
        DataType::Decimal128(precision, scale @ 0..)
        | DataType::Decimal256(precision, scale @ 0..) => Some((precision as i8, scale)),
        _ => data_type.is_integer().then_some((19, 0)),
    };
    let ((precision, scale), (_, divisor_scale)) = (shape(&types.0)?, shape(&types.1)?);
    if types.0.is_integer() && types.1.is_integer() {
        return None;
    }
    let [scale, divisor_scale] = fitting_places(scale, divisor_scale);
    let quotient = |places| wide(left.clone(), places) / wide(right.clone(), divisor_scale);
    // Arrow first multiplies the dividend by a power of ten, for which more places would leave no room.
    if scale > PLACES {
        return Some(quotient(scale));
    }
    let is_wide = |it: &DataType| matches!(it, DataType::Decimal256(..));
    if divisor_scale > PLACES || is_wide(&types.0) || is_wide(&types.1) {
        let room = DIGITS as i8 + PLACES - divisor_scale;
        let places = PLACES.max(scale + 4);
        let result = DataType::Decimal256(DIGITS + places as u8, places);
        return Some(cast(quotient(room.clamp(scale, places)), result));
    }
    let room = DIGITS as i8 - (precision - scale);
    let places = room.clamp(10, PLACES).max(scale + 4);
    Some(cast(quotient(places), DataType::Decimal128(DIGITS, places)))
}

/// An average of decimals is cut off in the same way. So its argument gets 12 places, unless it is a plain `NUMERIC`.
pub(super) fn for_average(value: Expr, schema: &DFSchema) -> Expr {
    let wider = match value.get_type(schema) {
        Ok(DataType::Decimal128(precision @ ..=22, scale @ 0..12)) => {
            DataType::Decimal128(precision - scale as u8 + 12, 12)
        }
        Ok(DataType::Decimal128(precision, scale @ 0..10)) => {
            DataType::Decimal256(precision - scale as u8 + 12, 12)
        }
        _ => return value,
    };
    cast(value, wider)
}

/// `0.1` is a decimal in SQL, and a float in DataFusion. So that `0.1 + 0.2` is still `0.3`, and
/// `100 * 0.07` is 7, such literals and integers are added and multiplied as whole numbers of
/// hundredths, say. The result is then divided once, which gives the float nearest to it.
pub(super) fn exactly(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let restated = || {
        let Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Plus | Operator::Minus | Operator::Multiply | Operator::Divide),
            right,
        }) = &expr
        else {
            return None;
        };
        let ((right, right_places), (left, left_places)) =
            (scaled(right, schema)?, scaled(left, schema)?);
        let most = left_places.max(right_places);
        let aligned = |units: &Expr, places| match most - places {
            0 => units.clone(),
            more => units.clone() * lit(10_f64.powi(more)),
        };
        let (units, places) = match op {
            _ if most == 0 => return None,
            Operator::Multiply => (left * right, left_places + right_places),
            Operator::Divide => {
                return Some(aligned(&left, left_places) / aligned(&right, right_places));
            }
            Operator::Plus => (
                aligned(&left, left_places) + aligned(&right, right_places),
                most,
            ),
            _ => (
                aligned(&left, left_places) - aligned(&right, right_places),
                most,
            ),
        };
        (places <= EXACT_DIGITS).then(|| units / lit(10_f64.powi(places)))
    };
    Ok(restated().map_or(Transformed::no(expr), Transformed::yes))
}

/// A float as a whole number, and the decimal places that it is then to be shifted by.
fn scaled(expr: &Expr, schema: &DFSchema) -> Option<(Expr, i32)> {
    match expr {
        Expr::Literal(..) => in_units(expr).map(|(units, places)| (lit(units), places)),
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Divide,
            right,
        }) => {
            let divisor = float(right)?;
            let places = (1..=EXACT_DIGITS).find(|it| 10_f64.powi(*it) == divisor)?;
            is_whole(left, schema).then(|| ((**left).clone(), places))
        }
        _ => is_whole(expr, schema).then(|| (expr.clone(), 0)),
    }
}

fn float(literal: &Expr) -> Option<f64> {
    match literal.as_literal()? {
        ScalarValue::Float64(number) => *number,
        _ => None,
    }
}

/// The same for a literal: `0.25` is 25, with two places.
pub(super) fn in_units(literal: &Expr) -> Option<(f64, i32)> {
    let text = float(literal)?.to_string();
    let (whole, places) = text.split_once('.').unwrap_or((&text, ""));
    let units: f64 = format!("{whole}{places}").parse().ok()?;
    let is_exact = units.abs() < 10_f64.powi(EXACT_DIGITS);
    (is_exact && places.len() <= EXACT_DIGITS as usize).then_some((units, places.len() as i32))
}

/// Whether it is a float that was made of integers, by coercion, `+`, `-` and `*`.
fn is_whole(expr: &Expr, schema: &DFSchema) -> bool {
    match expr {
        Expr::Literal(ScalarValue::Float64(Some(number)), _) => number.fract() == 0.0,
        Expr::Cast(it) if *it.field.data_type() == DataType::Float64 => {
            it.expr.get_type(schema).is_ok_and(|it| it.is_integer())
        }
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Operator::Plus | Operator::Minus | Operator::Multiply,
            right,
        }) => is_whole(right, schema) && is_whole(left, schema),
        _ => false,
    }
}

/// Integers and decimals beside a `REAL` become one.
pub(super) fn real_among(types: &[DataType]) -> Option<DataType> {
    let is_real = |it: &DataType| *it == DataType::Float32;
    let is_no_wider = |it| is_real(it) || it.is_integer() || it.is_decimal();
    (types.iter().any(is_real) && types.iter().all(is_no_wider)).then_some(DataType::Float32)
}

/// For the text of a decimal that has just been rounded or cut: the same, with the places that were asked for.
pub(super) fn with_asked_places(value: &Expr, data_type: &DataType) -> Option<Expr> {
    fn literal(expr: &Expr) -> Option<i64> {
        match expr {
            Expr::Literal(ScalarValue::Int64(number), _) => *number,
            Expr::Cast(it) if it.field.data_type().is_integer() => literal(&it.expr),
            Expr::ScalarFunction(call) if call.name() == NAMED_CAST => literal(&call.args[0]),
            // Such as `1 + 1`, which has not been folded yet.
            _ if expr.any_column_refs() => None,
            _ => {
                let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
                match simplifier.simplify(cast(expr.clone(), DataType::Int64)) {
                    Ok(Expr::Literal(ScalarValue::Int64(number), _)) => number,
                    _ => None,
                }
            }
        }
    }
    let rounded = match value {
        Expr::Cast(it) if is_implied(it) => &it.expr,
        other => other,
    };
    let (Expr::ScalarFunction(call), true) = (rounded, data_type.is_decimal()) else {
        return None;
    };
    let places = match (call.name(), &call.args[..]) {
        ("ceil" | "floor" | "trunc", [_]) => 0,
        ("round" | "trunc", [_, places]) => literal(places).filter(|it| *it <= 20)?.max(0),
        _ => return None,
    };
    let asked = DataType::Decimal256(Decimal256Type::MAX_PRECISION, places as i8);
    Some(cast(value.clone(), asked))
}

/// A rounded decimal has fewer places if those are a literal, which `1 + 1` becomes only after the operators
/// above it are coerced. So it is held to the type that it has.
pub(super) fn keep_rounded_type(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::ScalarFunction(call) = &expr
        && let ("round", [_, places]) = (call.name(), &call.args[..])
        && places.as_literal().is_none()
        && let own = expr.get_type(schema)?
        && own.is_decimal()
    {
        return Ok(Transformed::yes(implied(expr, own)));
    }
    Ok(Transformed::no(expr))
}

/// DataFusion would make a decimal of a `CASE` that has a `REAL` and a decimal among its results.
pub(super) fn widen_mixed_reals(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is = |it: &Expr, test: fn(&DataType) -> bool| it.get_type(schema).is_ok_and(|it| test(&it));
    let is_exact: fn(&DataType) -> bool = |it| it.is_integer() || it.is_decimal();
    let mut is_changed = false;
    if let Expr::Case(case) = &mut expr {
        let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
        let mut results = Vec::from_iter(results.chain(&mut case.else_expr));
        // A function of a `REAL`, such as `sqrt`, was taken for one as the `CASE` was planned.
        if (results.iter()).any(|it| is(it, |it| *it == DataType::Float64)) {
            for result in &mut results {
                if let Expr::Cast(it) = &mut ***result
                    && is_implied(it)
                    && *it.field.data_type() == DataType::Float32
                {
                    let value = std::mem::take(&mut *it.expr);
                    (***result, is_changed) = (implied(value, DataType::Float64), true);
                }
            }
        }
        if (results.iter()).any(|it| is(it, |it| *it == DataType::Float32)) {
            for result in results.into_iter().filter(|it| is(it, is_exact)) {
                (**result, is_changed) = (cast(std::mem::take(result), DataType::Float32), true);
            }
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}
