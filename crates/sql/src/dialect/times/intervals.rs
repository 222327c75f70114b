//! Compares intervals by their lengths, in which a month has 30 days and a day 24 hours.
//!
//! Arrow compares their months, then their days, and then their nanoseconds. A difference of two
//! times has only the last, so none would be longer than `INTERVAL '1 day'`. Once types are
//! coerced, each interval that is compared or sorted gives way to its length.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, IntervalMonthDayNanoArray},
    datatypes::{DataType, Decimal128Type, IntervalMonthDayNano},
};
use datafusion::{
    common::{DFSchema, Result, tree_node::Transformed},
    functions_aggregate::first_last::first_value_udaf,
    logical_expr::{
        BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator,
        SortExpr, WindowFrameBound, WindowFrameUnits, when,
    },
};
use stratum_model::DAY;

use super::{INTERVAL, converted, is_interval};
use crate::dialect::{correlation::columns_of, function::Function};

pub(super) const DAYS_PER_MONTH: i32 = 30;

/// In nanoseconds.
pub(in crate::dialect) const LENGTH: Function = Function {
    name: "interval_length",
    returns: |_| Ok(DataType::Decimal128(38, 0)),
    kernel: |arguments| {
        let lengths = of(&arguments[0])?.unary::<_, Decimal128Type>(length);
        Ok(Arc::new(lengths.with_precision_and_scale(38, 0)?))
    },
};

/// With each 24 hours as a day. Where the interval itself is needed, as for the key of a group, this
/// makes Arrow's order right among those of equally many months.
pub(in crate::dialect) const JUSTIFY_HOURS: Function = Function {
    name: "justify_hours",
    returns: |_| Ok(INTERVAL),
    kernel: |arguments| {
        let justified: IntervalMonthDayNanoArray = of(&arguments[0])?.unary(justify_hours);
        Ok(Arc::new(justified))
    },
};

/// Intervals, or differences of times, as PostgreSQL would hold them.
pub(super) fn of(array: &ArrayRef) -> Result<IntervalMonthDayNanoArray> {
    let intervals = converted(array, &INTERVAL)?;
    let intervals: &IntervalMonthDayNanoArray = intervals.as_primitive();
    Ok(match array.data_type() {
        DataType::Duration(_) => intervals.unary(justify_hours),
        _ => intervals.clone(),
    })
}

pub(super) fn length(interval: IntervalMonthDayNano) -> i128 {
    let days = i128::from(interval.months) * i128::from(DAYS_PER_MONTH) + i128::from(interval.days);
    days * i128::from(DAY) + i128::from(interval.nanoseconds)
}

fn justify_hours(interval: IntervalMonthDayNano) -> IntervalMonthDayNano {
    let nanos = length(IntervalMonthDayNano {
        months: 0,
        ..interval
    });
    let (days, rest) = (nanos / i128::from(DAY), nanos % i128::from(DAY));
    i32::try_from(days).map_or(interval, |days| {
        IntervalMonthDayNano::new(interval.months, days, rest as i64)
    })
}

fn is_one(expr: &Expr, schema: &DFSchema) -> bool {
    matches!(expr.get_type(schema), Ok(DataType::Interval(_)))
}

/// Puts `function` around `expr`, if that is an interval.
fn apply(function: Function, expr: &mut Expr, schema: &DFSchema) -> bool {
    let is_interval = is_one(expr, schema);
    if is_interval {
        *expr = function.call([std::mem::take(expr)]);
    }
    is_interval
}

fn measure<'e>(all: impl IntoIterator<Item = &'e mut Expr>, schema: &DFSchema) -> bool {
    let each = all.into_iter().map(|it| apply(LENGTH, it, schema));
    each.filter(|is_changed| *is_changed).count() > 0
}

fn keys(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// Corrects the top of `expr`.
pub(in crate::dialect) fn compare(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let length = |it: &Expr| LENGTH.call([it.clone()]);
    let is_changed = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) if is_one(left, schema) => measure([&mut **left, right], schema),
        Expr::Between(test) => measure([&mut *test.expr, &mut test.low, &mut test.high], schema),
        Expr::InList(test) if is_one(&test.expr, schema) => {
            measure(test.list.iter_mut().chain([&mut *test.expr]), schema)
        }
        Expr::Case(case) if case.expr.is_some() => {
            let values = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            measure(values.chain(case.expr.as_deref_mut()), schema)
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "greatest" | "least" | "nullif")
                && is_one(&call.args[0], schema) =>
        {
            let mut best = call.args[0].clone();
            for next in &call.args[1..] {
                let (keeps, instead) = match call.name() {
                    "greatest" => (length(&best).gt(length(next)), Some(next)),
                    "least" => (length(&best).lt(length(next)), Some(next)),
                    _ => (length(&best).not_eq(length(next)), None),
                };
                let mut case = when(keeps.or(next.clone().is_null()), best);
                best = instead.map_or(case.end(), |it| case.otherwise(it.clone()))?;
            }
            return Ok(Transformed::yes(best));
        }
        Expr::AggregateFunction(call) => {
            let (name, params) = (call.func.name(), &mut call.params);
            match &mut params.args[..] {
                [value] if matches!(name, "min" | "max") && is_one(value, schema) => {
                    params.order_by = vec![length(value).sort(name == "min", false)];
                    (params.distinct, call.func) = (false, first_value_udaf());
                    true
                }
                [value] if params.distinct && name == "count" => measure([value], schema),
                _ => !params.distinct && measure(keys(&mut params.order_by), schema),
            }
        }
        Expr::WindowFunction(call) => {
            let params = &mut call.params;
            let is_extreme = matches!(call.fun.name(), "min" | "max");
            let values = params.args.iter_mut().filter(|_| is_extreme);
            let justified = values.map(|it| apply(JUSTIFY_HOURS, it, schema));
            (justified.filter(|it| *it).count() > 0) | measure(&mut params.partition_by, schema)
        }
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Type coercion refuses a window that is ordered by intervals, even if its frame has no offsets.
pub(in crate::dialect) fn order_windows(
    mut expr: Expr,
    schema: &DFSchema,
) -> Result<Transformed<Expr>> {
    let is_free = |it: &WindowFrameBound| it.is_unbounded() || *it == WindowFrameBound::CurrentRow;
    let mut is_changed = false;
    if let Expr::WindowFunction(call) = &mut expr
        && let frame = &call.params.window_frame
        && (frame.units != WindowFrameUnits::Range
            || [&frame.start_bound, &frame.end_bound]
                .into_iter()
                .all(is_free))
    {
        for key in keys(&mut call.params.order_by) {
            if key.get_type(schema).is_ok_and(|it| is_interval(&it)) {
                (*key, is_changed) = (LENGTH.call([std::mem::take(key)]), true);
            }
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Corrects the keys that an operator sorts, joins or groups by.
pub(in crate::dialect) fn compare_keys(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let justified = |key: Expr, schema: &DFSchema| match is_one(&key, schema) {
        true => {
            let (table, name) = key.qualified_name();
            let key = JUSTIFY_HOURS.call([key.unalias()]);
            Transformed::yes(key.alias_qualified(table, name))
        }
        false => Transformed::no(key),
    };
    let mut is_changed = false;
    match &mut plan {
        LogicalPlan::Sort(sort) => is_changed = measure(keys(&mut sort.expr), sort.input.schema()),
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                is_changed |= measure([left], join.left.schema());
                measure([right], join.right.schema());
            }
        }
        LogicalPlan::Aggregate(groups) => {
            let schema = groups.input.schema();
            for key in &mut groups.group_expr {
                let new = match std::mem::take(key) {
                    sets @ Expr::GroupingSet(_) => Transformed::no(sets),
                    key => justified(key, schema),
                };
                (*key, is_changed) = (new.data, is_changed | new.transformed);
            }
        }
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let columns = columns_of(input);
            if columns.iter().any(|it| is_one(it, input.schema())) {
                let columns = columns.into_iter();
                let columns = columns.map(|it| justified(it, input.schema()).data);
                let rows = LogicalPlanBuilder::from(input.clone()).project(columns)?;
                (*input, is_changed) = (rows.build()?.into(), true);
            }
        }
        _ => {}
    }
    Ok(Transformed::new_transformed(plan, is_changed))
}
