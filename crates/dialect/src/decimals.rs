//! Where a decimal meets a `DOUBLE`.
//!
//! - To compare or mix them, DataFusion casts the float to a decimal of 15 places, which holds no NaN and nothing
//!   tiny or huge. That is right only for a literal such as `0.5`, which is a decimal in SQL. Beside any other
//!   float, the decimals become floats.
//! - Arrow makes a float of a decimal by dividing two floats, and so may miss the nearest. We divide integers.
//! - In arithmetic with a literal, a decimal becomes a float too soon: `0.1::numeric + 0.2` must be `0.3`.

use std::sync::Arc;

use arrow::{
    array::{AsArray, Float64Array},
    datatypes::{DataType, Decimal128Type, Decimal256Type, DecimalType, i256},
};
use datafusion::{
    common::{DFSchema, Result, ScalarValue, internal_err, tree_node::Transformed},
    logical_expr::{
        BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, binary_expr, cast, lit,
    },
};

use super::{
    function::Function,
    lists::item_of,
    numbers::in_units,
    planned_types::{implied, is_implied},
    set_operations::as_set_operation,
};

/// The functions whose result has the common type of their arguments.
pub(super) const OF_ONE_TYPE: &[&str] = &["coalesce", "greatest", "least", "make_array", "nullif"];

/// Corrects the top of `expr`, whose types are not coerced yet.
pub(super) fn beside_floats(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let values: Vec<&mut Expr> = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => vec![left, right],
        Expr::InList(test) => test.list.iter_mut().chain([&mut *test.expr]).collect(),
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::Case(case) if case.expr.is_some() => {
            let others = case.when_then_expr.iter_mut().map(|it| &mut *it.0);
            others.chain(case.expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call)
            if OF_ONE_TYPE.contains(&call.name()) || call.name().starts_with("array_") =>
        {
            call.args.iter_mut().collect()
        }
        _ => Vec::new(),
    };
    let is_changed = make_floats(values, schema);
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Makes floats of the decimals among `values`, or in their lists, if any is a computed float. Tells whether it did.
pub(super) fn make_floats(values: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let mut is_changed = false;
    if values.iter().any(|it| is_computed_float(it, schema)) {
        for value in values {
            if let Some(to) = value.get_type(schema).ok().as_ref().and_then(with_floats) {
                (*value, is_changed) = (implied(std::mem::take(value), to), true);
            }
        }
    }
    is_changed
}

/// The type that a decimal, or a list of them, has beside a float.
fn with_floats(data_type: &DataType) -> Option<DataType> {
    match item_of(data_type) {
        Some(item) => with_floats(item).map(|it| DataType::new_list(it, true)),
        None => data_type.is_decimal().then_some(DataType::Float64),
    }
}

fn has_floats(data_type: &DataType) -> bool {
    item_of(data_type).map_or(*data_type == DataType::Float64, has_floats)
}

pub(super) fn is_computed_float(value: &Expr, schema: &DFSchema) -> bool {
    match value {
        Expr::Literal(..) => false,
        Expr::ScalarFunction(list) if list.name() == "make_array" => {
            list.args.iter().any(|it| is_computed_float(it, schema))
        }
        _ => value.get_type(schema).is_ok_and(|it| has_floats(&it)),
    }
}

/// The same for an output of `rows`.
pub(super) fn has_computed_floats(rows: &LogicalPlan, at: usize) -> bool {
    match rows {
        LogicalPlan::Union(_)
        | LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::SubqueryAlias(_) => {
            rows.inputs().iter().any(|it| has_computed_floats(it, at))
        }
        _ if !has_floats(rows.schema().field(at).data_type()) => false,
        LogicalPlan::Projection(it) => match it.expr[at].clone().unalias_nested().data {
            Expr::Column(column) => (it.input.schema().maybe_index_of_column(&column))
                .is_none_or(|at| has_computed_floats(&it.input, at)),
            other => is_computed_float(&other, it.input.schema()),
        },
        _ => true,
    }
}

/// The type that an output of `rows` has beside a float, if it has decimals. That of a union is still its first side's.
pub(super) fn output_with_floats(rows: &LogicalPlan, at: usize) -> Option<DataType> {
    match rows {
        LogicalPlan::Union(_) | LogicalPlan::Distinct(Distinct::All(_)) => {
            (rows.inputs().iter()).find_map(|it| output_with_floats(it, at))
        }
        _ => with_floats(rows.schema().field(at).data_type()),
    }
}

/// For the right side of `EXCEPT` or `INTERSECT`. The left has been cast in the statement.
pub(super) fn of_set_operation(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (is_one, mut is_changed) = (as_set_operation(&plan).is_some(), false);
    if let (true, LogicalPlan::Join(join)) = (is_one, &mut plan) {
        for (left, right) in &mut join.on {
            if let (Some(left), Some(column)) = (left.try_as_col(), right.try_as_col())
                && has_computed_floats(&join.left, join.left.schema().index_of_column(left)?)
                && let Some(to) =
                    output_with_floats(&join.right, join.right.schema().index_of_column(column)?)
            {
                (*right, is_changed) = (implied(std::mem::take(right), to), true);
            }
        }
    }
    Ok(Transformed::new_transformed(plan, is_changed))
}

/// What a cast to a float is to be given in place of a decimal, unless Arrow has only one rounding to make.
pub(super) fn nearest_float(decimal: &Expr, data_type: &DataType) -> Option<Expr> {
    use DataType::{Decimal128, Decimal256};
    matches!(data_type, Decimal128(16.., 1..) | Decimal256(_, 0..))
        .then(|| NEAREST_FLOAT.call([decimal.clone()]))
}

/// The value of a cast to a float, as it was before [`nearest_float`].
pub(super) fn source_of(value: &Expr) -> &Expr {
    match value {
        Expr::ScalarFunction(call) if call.name() == NEAREST_FLOAT.name => &call.args[0],
        other => other,
    }
}

pub(super) const NEAREST_FLOAT: Function = Function {
    name: "nearest_float",
    returns: |_| Ok(DataType::Float64),
    kernel: |arguments| {
        let decimals = &arguments[0];
        let floats: Float64Array = match *decimals.data_type() {
            DataType::Decimal128(_, places @ 0..) => {
                let float = floats_of(places);
                (decimals.as_primitive::<Decimal128Type>()).unary(|it| float(it.into()))
            }
            DataType::Decimal256(_, places @ 0..) => {
                (decimals.as_primitive::<Decimal256Type>()).unary(floats_of(places))
            }
            ref other => return internal_err!("{other} is no decimal with places"),
        };
        Ok(Arc::new(floats))
    },
};

/// Gives the float nearest to `units / 10^places`, which is `units / 5^places` halved so many times.
fn floats_of(places: i8) -> impl Fn(i256) -> f64 {
    /// More than a float has, so that the last can stand for all that is cut off.
    const QUOTIENT_BITS: i32 = 62;
    let bits = |it: i256| 256 - it.leading_zeros() as i32;
    let divisor = i256::from(5).wrapping_pow(places as u32);
    move |units| {
        let size = units.wrapping_abs();
        let shift = bits(divisor) + QUOTIENT_BITS - bits(size);
        let (dividend, divisor) = match shift {
            0.. => (size << shift as u8, divisor),
            _ => (size, divisor << -shift as u8),
        };
        let quotient = dividend.wrapping_div(divisor);
        let is_cut = quotient.wrapping_mul(divisor) != dividend;
        let rounded = (quotient.as_i128() as u64 | u64::from(is_cut)) as f64;
        let float = rounded * 2_f64.powi(-shift - i32::from(places));
        if units.is_negative() { -float } else { float }
    }
}

/// `CAST(0.1::numeric AS DOUBLE) + 0.2` is a sum of floats. A second cast keeps [`exactly`] from taking the written
/// one for a coercion.
pub(super) fn keep_written_floats(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let mut is_changed = false;
    if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = &mut expr
        && op.is_numerical_operators()
    {
        for operand in [left, right] {
            if matches!(&**operand, Expr::Cast(it) if *it.field.data_type() == DataType::Float64
                && it.expr.get_type(schema).is_ok_and(|it| it.is_decimal()))
            {
                (**operand, is_changed) = (cast(std::mem::take(operand), DataType::Float64), true);
            }
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Works out arithmetic on a decimal and a literal as a decimal, and only then makes the float.
/// This is for an expression whose types are coerced.
pub(super) fn exactly(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Divide, Minus, Modulo, Multiply, Plus};
    const DIGITS_MAX: u8 = Decimal256Type::MAX_PRECISION;
    let restated = || {
        let Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Plus | Minus | Multiply | Divide | Modulo),
            right,
        }) = &expr
        else {
            return None;
        };
        let (one, other) = (Exact::of(left, schema)?, Exact::of(right, schema)?);
        // Without a literal, one was cast to a float in the statement.
        let has_literal = [left, right].iter().any(|it| match &***it {
            Expr::Cast(it) => is_implied(it),
            other => other.as_literal().is_some(),
        });
        let room = DIGITS_MAX.checked_sub(one.digits + other.digits + 1)?;
        if !has_literal || !one.is_decimal && !other.is_decimal {
            return None;
        }
        let more_places = match op {
            // Only a float may be divided by zero.
            Divide | Modulo if in_units(right)?.0 == 0.0 => return None,
            // Arrow adds four places of its own, and cuts the rest off.
            Divide => room.checked_sub(4).filter(|it| *it >= 16)?,
            _ => 0,
        };
        let result = binary_expr(one.widened(more_places), *op, other.widened(0));
        Some(implied(result, DataType::Float64))
    };
    Ok(restated().map_or(Transformed::no(expr), Transformed::yes))
}

/// What a float was made of: a decimal, an integer or a literal.
struct Exact {
    value: Expr,
    digits: u8,
    places: i8,
    is_decimal: bool,
}

impl Exact {
    fn of(float: &Expr, schema: &DFSchema) -> Option<Self> {
        use DataType::{Decimal128, Decimal256, Float64};
        let value = match float {
            Expr::Cast(it) if *it.field.data_type() == Float64 => source_of(&it.expr).clone(),
            _ => {
                let (units, places) = in_units(float)?;
                let digits = (units.abs() as u64).to_string().len().max(places as usize);
                let units = Some(i256::from(units as i64));
                lit(ScalarValue::Decimal256(units, digits as u8, places as i8))
            }
        };
        let own = value.get_type(schema).ok()?;
        let (digits, places) = match own {
            Decimal128(digits, places @ 0..) | Decimal256(digits, places @ 0..) => (digits, places),
            _ => own.is_integer().then_some((20, 0))?,
        };
        Some(Self {
            is_decimal: own.is_decimal() && float.as_literal().is_none(),
            value,
            digits,
            places,
        })
    }

    fn widened(self, more_places: u8) -> Expr {
        let to = DataType::Decimal256(self.digits + more_places, self.places + more_places as i8);
        cast(self.value, to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_becomes_the_float_that_its_digits_are_read_as() {
        // Halfway between two floats, of which first the lower and then the higher is even.
        let halves = [(1_i64 << 53) + 1, (1 << 53) + 3];
        for start in [0, 1, 7, 1_798_859_045_679].into_iter().chain(halves) {
            for zeros in 0..=60 {
                let round = i256::from(start) * i256::from(10).wrapping_pow(zeros);
                for units in [round, -round, round + i256::ONE, round - i256::ONE] {
                    for places in 0..=Decimal256Type::MAX_SCALE {
                        let digits = format!("{units}e-{places}");
                        let nearest: f64 = digits.parse().unwrap();
                        assert_eq!(floats_of(places)(units), nearest, "{digits}");
                    }
                }
            }
        }
    }
}
