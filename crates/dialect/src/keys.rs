//! Compares, sorts and groups by value, where equal values can have different bits.
//!
//! Arrow goes by the bits. To it `INTERVAL '1 day'` is not `INTERVAL '24 hours'`, `-0.0` sorts before
//! `0.0`, and the NaN of `0.0 / 0.0` is less than any number. So once types are coerced, such a value
//! gives way to its *key* wherever it is compared: an interval to its length, and a float to the one
//! of its equals that has no sign. So do those in lists and structs. A group of intervals shows one of
//! its own. Within a list, NULL is the greatest item.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array, StringViewArray},
    compute::SortOptions,
    datatypes::{DataType, Float64Type},
    row::{Row, RowConverter, SortField},
};
use datafusion::{
    common::{
        Column, DFSchema, Result, ScalarValue,
        tree_node::{Transformed, TreeNode},
    },
    functions_aggregate::first_last::{first_value, first_value_udaf},
    logical_expr::{
        BinaryExpr, Distinct, Expr, ExprSchemable, JoinConstraint, LogicalPlan, LogicalPlanBuilder,
        Operator, SortExpr, WindowFrameBound, WindowFrameUnits, binary_expr, cast, ident,
        utils::merge_schema, when,
    },
};

use super::{
    correlation::columns_of,
    dimensions,
    function::Function,
    nested::{holds, replaced},
    times::{
        converted,
        intervals::{self, FROM_SORTABLE, IF_UNAMBIGUOUS, LENGTH, SORTABLE},
        is_interval,
    },
};

/// `0.0` for `-0.0`, and one NaN for all.
pub const FLOAT_KEY: Function = Function {
    name: "float_key",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        replaced(&arguments[0], DataType::is_floating, |floats| {
            let wide = converted(floats, &DataType::Float64)?;
            let key = |it: f64| if it.is_nan() { f64::NAN } else { it + 0.0 };
            let keys: Float64Array = wide.as_primitive::<Float64Type>().unary(key);
            converted(&(Arc::new(keys) as _), floats.data_type())
        })
    },
};

/// Texts that sort as lists and structs do in SQL, where NULL is the greatest item. Arrow's `<` takes it
/// for the least, its sorts put it where `NULLS FIRST` says, and a merge join cannot compare them at all.
pub(super) const NESTED_KEY: Function = Function {
    name: "nested_key",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let (values, order) = (&arguments[0], SortOptions::default().nulls_last());
        let keys = dimensions::sort_keys(values)?;
        let field = |it: &ArrayRef| SortField::new_with_options(it.data_type().clone(), order);
        let rows = RowConverter::new(keys.iter().map(field).collect())?.convert_columns(&keys)?;
        // A window cannot be ordered by bytes.
        let text = |row: Row| String::from_iter(row.data().iter().copied().map(char::from));
        let keys =
            (rows.iter().enumerate()).map(|(at, row)| values.is_valid(at).then(|| text(row)));
        Ok(Arc::new(keys.collect::<StringViewArray>()))
    },
};

pub(super) fn has_intervals(expr: &Expr, schema: &DFSchema) -> bool {
    (expr.get_type(schema)).is_ok_and(|it| intervals::are_within(&it))
}

/// Whether it is or holds a float whose sign may be set though it is not negative.
fn is_signed(expr: &Expr, schema: &DFSchema) -> bool {
    match expr {
        Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(|it| it.is_integer()) => false,
        Expr::Literal(ScalarValue::Float64(value), _) => value.is_some_and(f64::is_sign_negative),
        _ => (expr.get_type(schema)).is_ok_and(|it| holds(&it, DataType::is_floating)),
    }
}

/// Puts the key in place of each that needs one, and tells whether any did.
fn use_keys<'e>(all: impl IntoIterator<Item = &'e mut Expr>, schema: &DFSchema) -> bool {
    let use_key = |expr: &mut Expr| {
        let needs = [
            (has_intervals(expr, schema), LENGTH),
            (is_signed(expr, schema), FLOAT_KEY),
        ];
        for (_, function) in needs.iter().filter(|it| it.0) {
            *expr = function.call([std::mem::take(expr)]);
        }
        needs.iter().any(|it| it.0)
    };
    all.into_iter().map(use_key).filter(|it| *it).count() > 0
}

fn is_nested(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema).is_ok_and(|it| {
        matches!(it, DataType::List(_) | DataType::Struct(_))
            && RowConverter::supports_fields(&[SortField::new(it)])
    })
}

/// As [`use_keys`], for values that are only compared, so that lists and structs can become texts.
fn use_flat_keys<'e>(all: impl IntoIterator<Item = &'e mut Expr>, schema: &DFSchema) -> bool {
    let mut is_changed = false;
    for expr in all {
        is_changed |= use_keys([&mut *expr], schema);
        if is_nested(expr, schema) {
            (*expr, is_changed) = (NESTED_KEY.call([std::mem::take(expr)]), true);
        }
    }
    is_changed
}

fn sorted_by(order: &mut [SortExpr]) -> impl Iterator<Item = &mut Expr> {
    order.iter_mut().map(|key| &mut key.expr)
}

/// Corrects the top of `expr`.
pub(super) fn compare(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};
    let is_changed = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
            right,
        }) => use_flat_keys([&mut **left, right], schema),
        Expr::Between(test) => {
            use_flat_keys([&mut *test.expr, &mut test.low, &mut test.high], schema)
        }
        Expr::InList(test) => use_keys(test.list.iter_mut().chain([&mut *test.expr]), schema),
        Expr::Case(case) if case.expr.is_some() => {
            let values = case.when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            use_keys(values.chain(case.expr.as_deref_mut()), schema)
        }
        Expr::ScalarFunction(_) => return compare_arguments(expr, schema),
        Expr::AggregateFunction(call) => {
            let (name, params) = (call.func.name(), &mut call.params);
            let is_extreme = matches!(name, "min" | "max");
            // A constant sorts nothing.
            let varying = sorted_by(&mut params.order_by)
                .filter(|it| !params.distinct && it.any_column_refs());
            let is_sorted = use_flat_keys(varying, schema);
            match &mut params.args[..] {
                [value]
                    if is_extreme && (has_intervals(value, schema) || is_nested(value, schema)) =>
                {
                    params.order_by = vec![value.clone().sort(name == "min", false)];
                    use_flat_keys(sorted_by(&mut params.order_by), schema);
                    (params.distinct, call.func) = (false, first_value_udaf());
                    true
                }
                values => {
                    let is_compared = is_extreme || params.distinct;
                    let is_ranked = matches!(name, "median" | "percentile_cont");
                    let values = (values.iter_mut())
                        .filter(|it| is_compared || is_ranked && is_signed(it, schema));
                    // With DISTINCT, what is sorted by must be the argument.
                    let order = sorted_by(&mut params.order_by).filter(|_| params.distinct);
                    use_keys(values.chain(order), schema) || is_sorted
                }
            }
        }
        Expr::WindowFunction(call) => {
            let (name, params) = (call.fun.name(), &mut call.params);
            let is_extreme = matches!(name, "min" | "max");
            // `compare_keys` sees to the extremes of intervals, and `order_windows` to their order.
            let is_float = |it: &&mut Expr| is_signed(it, schema);
            let values = params.args.iter_mut().filter(|it| match is_extreme {
                true => is_float(it),
                false => params.distinct,
            });
            let order = sorted_by(&mut params.order_by).filter(is_float);
            use_keys(values.chain(order).chain(&mut params.partition_by), schema)
        }
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, is_changed))
}

fn compare_arguments(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::ScalarFunction(call) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let (name, arguments) = (call.func.name(), &mut call.args);
    let of_intervals = || arguments.iter().any(|it| has_intervals(it, schema));
    let is_changed = match name {
        "greatest" | "least" | "nullif" if of_intervals() || is_nested(&arguments[0], schema) => {
            let mut best = arguments[0].clone();
            for next in &arguments[1..] {
                let (op, instead) = match name {
                    "greatest" => (Operator::Gt, Some(next)),
                    "least" => (Operator::Lt, Some(next)),
                    _ => (Operator::NotEq, None),
                };
                let keeps = compare(binary_expr(best.clone(), op, next.clone()), schema)?.data;
                let mut case = when(keeps.or(next.clone().is_null()), best);
                best = instead.map_or(case.end(), |it| case.otherwise(it.clone()))?;
            }
            return Ok(Transformed::yes(best));
        }
        "greatest" | "least" | "nullif" => use_keys(arguments, schema),
        "array_has" | "array_has_all" | "array_has_any" | "array_position" | "array_positions" => {
            use_keys(arguments, schema)
        }
        "array_max" | "array_min" | "array_sort" if of_intervals() => {
            arguments[0] = SORTABLE.call([arguments[0].clone()]);
            return Ok(Transformed::yes(FROM_SORTABLE.call([expr])));
        }
        "array_distinct" | "array_except" | "array_intersect" | "array_union" | "array_remove"
        | "array_remove_all" | "array_remove_n" | "array_replace" | "array_replace_all"
        | "array_replace_n" | "array_max" | "array_min" | "array_sort" => {
            let compared = arguments.len().min(2);
            if of_intervals() {
                arguments[0] = IF_UNAMBIGUOUS.call(&arguments[..compared]);
                true
            } else {
                use_keys(&mut arguments[..compared], schema)
            }
        }
        _ => false,
    };
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// Type coercion refuses a window that is ordered by intervals or times of day, even if its frame has no offsets.
pub(super) fn order_windows(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_free = |it: &WindowFrameBound| it.is_unbounded() || *it == WindowFrameBound::CurrentRow;
    let mut is_changed = false;
    if let Expr::WindowFunction(call) = &mut expr
        && let frame = &call.params.window_frame
        && (frame.units != WindowFrameUnits::Range
            || [&frame.start_bound, &frame.end_bound]
                .into_iter()
                .all(is_free))
    {
        for key in sorted_by(&mut call.params.order_by) {
            if key.get_type(schema).is_ok_and(|it| is_interval(&it)) {
                (*key, is_changed) = (LENGTH.call([std::mem::take(key)]), true);
            } else if matches!(
                key.get_type(schema),
                Ok(DataType::Time32(_) | DataType::Time64(_))
            ) {
                (*key, is_changed) = (cast(std::mem::take(key), DataType::Int64), true);
            } else if is_nested(key, schema) && key.any_column_refs() {
                is_changed |= use_flat_keys([key], schema);
            }
        }
    } else if let Expr::WindowFunction(call) = &mut expr {
        // An offset that the key's type cannot hold would make the frame unbounded, and so take in NULLs.
        for key in sorted_by(&mut call.params.order_by) {
            if matches!(key.get_type(schema), Ok(DataType::Int16 | DataType::Int32)) {
                (*key, is_changed) = (cast(std::mem::take(key), DataType::Int64), true);
            }
        }
    }
    Ok(Transformed::new_transformed(expr, is_changed))
}

/// A recursion with `UNION` finds distinct rows by their bits, so a `DISTINCT` follows it.
pub(super) fn distinct_rounds(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if matches!(&plan, LogicalPlan::RecursiveQuery(it) if it.is_distinct)
        && use_keys(&mut columns_of(&plan), plan.schema())
    {
        let rows = LogicalPlanBuilder::from(plan).distinct()?;
        return Ok(Transformed::yes(rows.build()?));
    }
    Ok(Transformed::no(plan))
}

/// Corrects what an operator sorts, joins or groups by.
pub(super) fn compare_keys(mut plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut is_changed = false;
    match &mut plan {
        LogicalPlan::Sort(sort) => {
            is_changed = use_flat_keys(sorted_by(&mut sort.expr), sort.input.schema());
        }
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                is_changed |= use_flat_keys([left], join.left.schema());
                is_changed |= use_flat_keys([right], join.right.schema());
            }
            // The keys of `USING` must be plain columns.
            if is_changed {
                join.join_constraint = JoinConstraint::On;
            }
        }
        LogicalPlan::Aggregate(_) => return group(plan),
        LogicalPlan::Window(_) => return extremes(plan),
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let (mut keys, none) = (columns_of(input), Vec::<Expr>::new());
            if use_keys(&mut keys, input.schema()) {
                let rows = LogicalPlanBuilder::from(input.clone());
                return group(rows.aggregate(columns_of(input), none)?.build()?);
            }
        }
        _ => {}
    }
    Ok(Transformed::new_transformed(plan, is_changed))
}

fn group(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Aggregate(groups) = &plan else {
        return Ok(Transformed::no(plan));
    };
    let (schema, mut outputs) = (groups.input.schema(), columns_of(&plan));
    let (mut calls, mut is_changed) = (groups.aggr_expr.clone(), false);
    let mut key_of = |written: Expr| {
        let value = written.clone().unalias();
        let mut key = value.clone();
        if !use_keys([&mut key], schema) {
            return Ok(Transformed::no(written));
        }
        let (table, name) = written.qualified_name();
        let column = Column::new(table, name);
        let (key_name, shown) = (format!("{column} (key)"), format!("{column} (shown)"));
        // Several grouping sets can have one key.
        if let Some(output) = (outputs.iter_mut()).find(|it| it.try_as_col() == Some(&column)) {
            *output = ident(&key_name);
            if has_intervals(&value, schema) {
                calls.push(first_value(value, Vec::new()).alias(&shown));
                // The key is NULL in a total too.
                *output = when(ident(&key_name).is_not_null(), ident(shown)).end()?;
            }
            *output = (output.clone()).alias_qualified(column.relation, column.name);
        }
        is_changed = true;
        Ok(Transformed::yes(key.alias(key_name)))
    };
    let keys = groups.group_expr.iter().cloned().map(|key| match key {
        Expr::GroupingSet(_) => Ok(key.map_children(&mut key_of)?.data),
        _ => Ok(key_of(key)?.data),
    });
    let keys: Vec<_> = keys.collect::<Result<_>>()?;
    if !is_changed {
        return Ok(Transformed::no(plan));
    }
    let rows = LogicalPlanBuilder::from(groups.input.clone()).aggregate(keys, calls)?;
    Ok(Transformed::yes(rows.project(outputs)?.build()?))
}

/// `min` and `max` of intervals, over a window.
fn extremes(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let (schema, mut calls) = (merge_schema(&plan.inputs()), plan.expressions());
    let (mut outputs, mut is_changed) = (columns_of(&plan), false);
    for (expr, output) in calls.iter_mut().rev().zip(outputs.iter_mut().rev()) {
        if let Expr::WindowFunction(mut call) = expr.clone().unalias_nested().data
            && matches!(call.fun.name(), "min" | "max")
            && has_intervals(&call.params.args[0], &schema)
        {
            let name = output.qualified_name().1;
            let sortable = format!("{name} (sortable)");
            call.params.args = vec![SORTABLE.call(call.params.args.clone())];
            *expr = Expr::WindowFunction(call).alias(&sortable);
            (*output, is_changed) = (FROM_SORTABLE.call([ident(sortable)]).alias(name), true);
        }
    }
    if !is_changed {
        return Ok(Transformed::no(plan));
    }
    let rows = LogicalPlanBuilder::from(plan.inputs()[0].clone()).window(calls)?;
    Ok(Transformed::yes(rows.project(outputs)?.build()?))
}
