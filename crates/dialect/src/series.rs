//! Gives the arguments of `generate_series` and `range` the types that they have in PostgreSQL.
//!
//! In `FROM` the planner folds them at once, before the plan is corrected. So each is corrected as it is planned.

use datafusion::{
    common::Result,
    logical_expr::{self, LogicalPlanBuilder, planner::RawBinaryExpr},
    sql::sqlparser::ast::{BinaryOperator, DataType, Expr, Interval, TimezoneInfo, Value},
};

use super::{
    guards::has_subquery,
    planned_types::marked,
    syntax::{case, cast, number, quoted, restate_cast, take, text_of, within_parentheses},
    times::text,
    typed,
};

/// The operator around an argument. No statement can spell it.
const ARGUMENT: &str = "is an argument";

/// For a series in `FROM`.
pub(super) fn restate(mut arguments: Vec<&mut Expr>) {
    if let [start, end, step] = &mut arguments[..] {
        type_times(start, end, step);
    }
    for argument in arguments {
        *argument = marked(take(argument), ARGUMENT);
    }
}

/// The corrected argument, if the operation is such a mark.
pub(super) fn plan(operation: &mut RawBinaryExpr) -> Result<Option<logical_expr::Expr>> {
    if !matches!(&operation.op, BinaryOperator::Custom(it) if it == ARGUMENT) {
        return Ok(None);
    }
    let argument = std::mem::take(&mut operation.left);
    // The planner refuses it.
    if argument.any_column_refs() || argument.contains_outer() || has_subquery(&argument) {
        return Ok(Some(argument));
    }
    let row = typed::all_stages(
        LogicalPlanBuilder::empty(true)
            .project([argument])?
            .build()?,
    )?;
    let corrected = row.expressions().remove(0).unalias();
    Ok(Some(match row.schema().field(0).data_type().is_integer() {
        true => logical_expr::cast(corrected, arrow::datatypes::DataType::Int64),
        false => corrected,
    }))
}

fn type_times(start: &mut Expr, end: &mut Expr, step: &mut Expr) {
    type_quoted_bounds([start, end], step);
    match_bounds([start, end]);
    // DataFusion gives a series the type of its start, which is a wall clock even if its end is an instant.
    if matches!(
        step,
        Expr::Interval(_)
            | Expr::Cast {
                data_type: DataType::Interval { .. },
                ..
            }
    ) {
        *start = case(Expr::value(Value::Boolean(true)), take(start), end.clone());
    }
}

/// In a series of times, the step and the bounds may be quoted. Such a bound has the other's type if that is
/// written as a `TIMESTAMP`, and is otherwise an instant.
fn type_quoted_bounds(bounds: [&mut Expr; 2], step: &mut Expr) {
    let is_no_number = |it: &Expr| text_of(it).is_some_and(|it| it.trim().parse::<f64>().is_err());
    if is_no_number(step) {
        *step = interval(quoted(text::with_units(text_of(step).unwrap_or_default())));
    }
    let written = bounds.iter().find_map(|it| match within_parentheses(it) {
        Expr::Cast { data_type, .. } => Some(data_type.clone()),
        Expr::TypedString(typed) => Some(typed.data_type.clone()),
        _ => None,
    });
    let to = written.filter(|it| matches!(it, DataType::Timestamp(..)));
    let to = to.unwrap_or(DataType::Timestamp(None, TimezoneInfo::Tz));
    for bound in bounds.into_iter().filter(|it| is_no_number(it)) {
        *bound = cast(take(bound), to.clone());
        restate_cast(bound);
    }
}

fn interval(value: Expr) -> Expr {
    Expr::Interval(Interval {
        value: value.into(),
        leading_field: None,
        leading_precision: None,
        last_field: None,
        fractional_seconds_precision: None,
    })
}

/// The bounds of a series must be of one type, and a date plus an interval is a timestamp. So if one
/// bound is such a sum, the other gets an interval of no length.
pub(super) fn match_bounds(mut bounds: [&mut Expr; 2]) {
    fn adds_interval(expr: &Expr) -> bool {
        match expr {
            Expr::Interval(_)
            | Expr::Cast {
                data_type: DataType::Interval { .. },
                ..
            } => true,
            Expr::Nested(inner) => adds_interval(inner),
            Expr::BinaryOp { left, right, .. } => adds_interval(right) || adds_interval(left),
            _ => false,
        }
    }
    bounds.sort_by_key(|it| adds_interval(it));
    let [other, sum] = bounds;
    if adds_interval(sum) && !adds_interval(other) && !matches!(other, Expr::Value(_)) {
        *other = Expr::BinaryOp {
            left: take(other).into(),
            op: BinaryOperator::Plus,
            right: interval(number(0)).into(),
        };
    }
}
