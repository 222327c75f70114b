//! Casts that give other values in Arrow than in PostgreSQL, whether they were written or implied.

use std::{
    borrow::Cow,
    fmt::{Display, LowerExp},
    sync::Arc,
};

use arrow::{
    array::{
        ArrayRef, AsArray, BinaryArray, Float64Array, RecordBatch, StringViewArray,
        TimestampNanosecondArray,
    },
    datatypes::{
        DataType, Field, Float32Type, Float64Type, Int64Type, IntervalUnit, Schema, TimeUnit,
    },
};
use datafusion::{
    common::{
        Column, DFSchema, Result, ScalarValue, exec_datafusion_err,
        tree_node::{Transformed, TreeNode, TreeNodeRecursion},
    },
    functions::math::expr_fn::round,
    logical_expr::{
        BinaryExpr, Cast, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, TryCast, cast,
        ident, lit, try_cast,
        utils::{grouping_set_to_exprlist, merge_schema},
    },
    physical_expr::create_physical_expr,
};
use itertools::Itertools;

use super::times::{
    INTERVAL, WALL_CLOCK, converted,
    intervals::{JUSTIFY_HOURS, LENGTH},
    is_interval,
    text::{self, CLOCK_TEXT, DAY_TEXT, TIME_TEXT, TO_INTERVAL, TO_TEXT},
};
use super::{
    cast_list::{self, kind_of},
    cast_names::NAMED_CAST,
    decimals, floats,
    function::Function,
    lists::{LIST_TO_TEXT, TO_LIST, item_of},
    nested::{holds, replaced, type_of},
    numbers::{has_field, with_asked_places},
    planned_types::is_implied,
    simplifier::rewrite_keeping_names,
    text_of, unsupported,
};

/// Corrects the top of `expr`, whose types are coerced.
pub(super) fn correct(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    use DataType::{
        Decimal128, Decimal256, Duration, Float32, Float64, Interval, Time64, Timestamp,
    };
    let may_fail = matches!(expr, Expr::TryCast(_));
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) =
        &mut expr
    else {
        return Ok(compare_with_far_times(expr));
    };
    let (from, to) = (value.get_type(schema)?, field.data_type());
    cast_list::check(&from, to)?;
    let old = || (**value).clone();
    let to_list = |value: Expr| -> Result<Expr> {
        let like = lit(ScalarValue::new_default(&DataType::new_list(
            item_of(to).cloned().unwrap_or(DataType::Null),
            true,
        ))?);
        let or_null = may_fail.then(|| lit(ScalarValue::Boolean(None)));
        Ok(TO_LIST.call(Vec::from_iter([value, like].into_iter().chain(or_null))))
    };
    // The cast stays, and is left nothing to get wrong.
    **value = match (&from, to) {
        _ if from.is_string() && item_of(to).is_some() => to_list(old())?,
        _ if item_of(&from).is_some() && to.is_string() => LIST_TO_TEXT.call([old()]),
        _ if let Some((own, wanted)) = item_of(&from).zip(item_of(to)) => {
            if !of_column(own, wanted, may_fail)?.0.transformed {
                return Ok(Transformed::no(expr));
            }
            // Only a list of literals such as `0.5` holds what are decimals in PostgreSQL.
            let is_cast_decimal = |part: &Expr| {
                Ok(
                    matches!(part, Expr::Cast(it) if it.field.data_type().is_floating()
                    && !is_implied(it) && decimals::source_of(&it.expr).get_type(schema)?.is_decimal()),
                )
            };
            let has_floats = holds(&from, DataType::is_floating)
                && (value.any_column_refs()
                    || is_written_as_float(value, schema)
                    || has_in_value(value, schema, is_cast_decimal));
            match has_floats && holds(to, DataType::is_integer) {
                true => to_list(ROUND_TO_EVEN.call([old()]))?,
                false => to_list(old())?,
            }
        }
        (DataType::Struct(own), DataType::Struct(wanted)) => {
            for field in wanted {
                if let Some((_, own)) = own.find(field.name())
                    && of_column(own.data_type(), field.data_type(), may_fail)?
                        .0
                        .transformed
                {
                    let (from, to) = (kind_of(own.data_type()), kind_of(field.data_type()));
                    return Err(unsupported(
                        format_args!("a cast of a struct's field from {from} to {to}"),
                        "cast the field itself",
                    ));
                }
            }
            return Ok(Transformed::no(expr));
        }
        (Timestamp(..), _) if to.is_string() => TO_TEXT.call([old()]),
        _ if is_interval(&from) && to.is_string() => TO_TEXT.call([old()]),
        (DataType::Time32(_) | Time64(_), _) if to.is_string() => TO_TEXT.call([old()]),
        (Float64, _)
            if to.is_string()
                && let Some(text) = floats::rounded_text(value) =>
        {
            text
        }
        _ if to.is_string()
            && let Some(cut) = with_asked_places(value, &from) =>
        {
            cut
        }
        (Float32 | Float64, _) if to.is_string() && value.as_literal().is_none() => {
            FLOAT_TO_TEXT.call([old()])
        }
        // DataFusion believes that this cast keeps the order, and would leave out a sort.
        (Timestamp(..), DataType::Time32(_) | Time64(_)) => UNORDERED.call([old()]),
        (Float64, Decimal128(..) | Decimal256(..)) => FLOAT_TO_DIGITS.call([old()]),
        (_, Float32 | Float64) if let Some(float) = decimals::nearest_float(value, &from) => float,
        // Arrow would cut the fraction off.
        (Float32 | Float64, _) if to.is_integer() => match is_written_as_float(value, schema) {
            true => ROUND_TO_EVEN.call([old()]),
            false => round(vec![old()]),
        },
        (Decimal128(_, 1..) | Decimal256(_, 1..), _) if to.is_integer() => round(vec![old()]),
        // Or the simplifier would compare what is cast, with all its places.
        (Decimal128(_, places), Decimal128(_, fewer)) if fewer < places => {
            round(vec![old(), lit(i32::from(*fewer))])
        }
        (_, Interval(IntervalUnit::DayTime | IntervalUnit::YearMonth)) => {
            return Ok(Transformed::no(expr));
        }
        // Arrow has this cast for a difference of times, but not for a sum of those.
        (Interval(_), _) if to.is_numeric() => LENGTH.call([old()]),
        (Duration(_), Interval(_)) => JUSTIFY_HOURS.call([old()]),
        (_, Interval(_)) if from.is_string() && may_fail => {
            TO_INTERVAL.call([old(), lit(ScalarValue::Boolean(None))])
        }
        (_, Interval(_)) if from.is_string() => TO_INTERVAL.call([old()]),
        (_, DataType::Time32(_) | Time64(_)) if from.is_string() => CLOCK_TEXT.call([old()]),
        (_, Timestamp(..)) if let Some(time) = text_of(value).and_then(text::for_arrow) => {
            lit(time)
        }
        (_, Timestamp(..)) if from.is_string() && is_computed(value) => TIME_TEXT.call([old()]),
        (_, DataType::Date32)
            if from.is_string() && !text_of(value).is_some_and(text::is_only_a_day) =>
        {
            DAY_TEXT.call([old()])
        }
        (_, Decimal128(..) | Decimal256(..)) if from.is_string() => WITHOUT_EXPONENT.call([old()]),
        _ => return Ok(Transformed::no(expr)),
    };
    Ok(Transformed::yes(expr))
}

/// `arrow_cast` is Arrow's own cast, which makes a number or a duration of a difference of times, but not
/// of a sum of those. So an interval is given to it as a duration of its length.
pub(super) fn intervals_for_arrow(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let is_one = matches!(&expr, Expr::ScalarFunction(call)
        if matches!(call.name(), "arrow_cast" | "arrow_try_cast") && call.args[0].get_type(schema)? == INTERVAL)
        && matches!(expr.get_type(schema)?, to if to.is_numeric() || matches!(to, DataType::Duration(_)));
    if let (true, Expr::ScalarFunction(call)) = (is_one, &mut expr) {
        let nanos = cast(LENGTH.call(&call.args[..1]), DataType::Int64);
        call.args[0] = cast(nanos, DataType::Duration(TimeUnit::Nanosecond));
    }
    Ok(Transformed::new_transformed(expr, is_one))
}

/// The corrected cast of a column, and the schema that has that column alone.
fn of_column(
    from: &DataType,
    to: &DataType,
    may_fail: bool,
) -> Result<(Transformed<Expr>, DFSchema)> {
    let schema = DFSchema::try_from(Schema::new([Arc::new(Field::new(
        "item",
        from.clone(),
        true,
    ))]))?;
    let kind = if may_fail { try_cast } else { cast };
    let plain = kind(ident("item"), to.clone());
    Ok((correct(plain, &schema)?, schema))
}

/// Casts values as a statement would.
pub(super) fn of_array(values: &ArrayRef, to: &DataType, may_fail: bool) -> Result<ArrayRef> {
    let (cast, schema) = of_column(values.data_type(), to, may_fail)?;
    let cast = create_physical_expr(
        &cast.data,
        &schema,
        &Default::default(),
        &Default::default(),
    )?;
    let rows = RecordBatch::try_new(schema.inner().clone(), vec![values.clone()])?;
    cast.evaluate(&rows)?.into_array(values.len())
}

/// A cast that is written goes between bytes and `\x4142`. One that a function implies, as `encode` does
/// of a text, keeps the bytes as they are.
pub(super) fn of_bytes(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let (Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })) =
        &mut expr
    else {
        return Ok(Transformed::no(expr));
    };
    let (to, from) = (field.data_type(), || value.get_type(schema).ok());
    let function = if to.is_binary() && from().is_some_and(|it| it.is_string()) {
        TEXT_TO_BYTES
    } else if to.is_string() && from().is_some_and(|it| it.is_binary()) {
        BYTES_TO_TEXT
    } else {
        return Ok(Transformed::no(expr));
    };
    **value = function.call([std::mem::take(&mut **value)]);
    Ok(Transformed::yes(expr))
}

/// A number that is cast to a timestamp counts seconds. The planner sees to that only in a `CAST` of a
/// `BIGINT`, and Arrow takes any other for nanoseconds. This too is for casts that are written.
pub(super) fn of_seconds(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let or_null = matches!(expr, Expr::TryCast(_)).then(|| lit(ScalarValue::Boolean(None)));
    if let Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) =
        &mut expr
        && let DataType::Timestamp(TimeUnit::Nanosecond, _) = field.data_type()
    {
        let number = match &**value {
            Expr::Cast(it)
                if matches!(
                    it.field.data_type(),
                    DataType::Timestamp(TimeUnit::Second, _)
                ) =>
            {
                &it.expr
            }
            other => other,
        };
        if number.get_type(schema).is_ok_and(|it| it.is_numeric()) {
            let arguments = [number.clone()].into_iter().chain(or_null);
            **value = NUMBER_TO_TIME.call(Vec::from_iter(arguments));
            return Ok(Transformed::yes(expr));
        }
    }
    Ok(Transformed::no(expr))
}

/// Of seconds. A number that is too large even for microseconds can only count nanoseconds, as a time that
/// was cast to a number does. With a second argument, what is no time gives NULL and not an error.
pub(super) const NUMBER_TO_TIME: Function = Function {
    name: "number_to_time",
    returns: |_| Ok(WALL_CLOCK),
    kernel: |arguments| {
        const MICROS_MAX: u64 = i64::MAX as u64 / 1000;
        let floats = converted(&arguments[0], &DataType::Float64)?;
        let wholes = arrow::compute::cast(&arguments[0], &DataType::Int64)?;
        let time = |number: f64, whole: Option<i64>| {
            let nanos = whole.and_then(|whole| match whole.unsigned_abs() > MICROS_MAX {
                true => Some(whole),
                false => floats::nanos_of(number),
            });
            match nanos {
                None if arguments.len() == 1 => Err(floats::no_time(number)),
                _ => Ok(nanos),
            }
        };
        let rows =
            (floats.as_primitive::<Float64Type>().iter()).zip(wholes.as_primitive::<Int64Type>());
        let times = rows.map(|(number, whole)| number.map_or(Ok(None), |it| time(it, whole)));
        Ok(Arc::new(
            times.collect::<Result<TimestampNanosecondArray, _>>()?,
        ))
    },
};

pub(super) const BYTES_TO_TEXT: Function = Function {
    name: "bytes_to_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let all = converted(&arguments[0], &DataType::BinaryView)?;
        let text = |bytes: &[u8]| format!("\\x{:02x}", bytes.iter().format(""));
        let texts = all.as_binary_view().iter().map(|it| it.map(text));
        Ok(Arc::new(texts.collect::<StringViewArray>()))
    },
};

pub(super) const TEXT_TO_BYTES: Function = Function {
    name: "text_to_bytes",
    returns: |_| Ok(DataType::Binary),
    kernel: |arguments| {
        let texts = converted(&arguments[0], &DataType::Utf8View)?;
        let bytes = |text: &str| {
            let invalid =
                || exec_datafusion_err!("'{text:.200}' has a backslash that starts no byte");
            read_bytes(text.as_bytes()).ok_or_else(invalid)
        };
        let all = texts.as_string_view().iter();
        let all = all.map(|it| it.map(bytes).transpose());
        Ok(Arc::new(all.collect::<Result<BinaryArray>>()?))
    },
};

/// `\x4142` is in hex. In any other text, `\101` is one byte in octal and `\\` a backslash.
fn read_bytes(mut text: &[u8]) -> Option<Vec<u8>> {
    let byte = |digits: &[u8], base: u32| {
        let mut digits = digits.iter().map(|it| char::from(*it).to_digit(base));
        u8::try_from(digits.try_fold(0, |sum, digit| Some(sum * base + digit?))?).ok()
    };
    if let Some(hex) = text.strip_prefix(br"\x") {
        let digits = Vec::from_iter(hex.iter().copied().filter(|it| !it.is_ascii_whitespace()));
        let pairs = digits.chunks(2).map(|it| byte(it.get(..2)?, 16));
        return pairs.collect();
    }
    let mut bytes = Vec::new();
    loop {
        let (next, length) = match text {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', ..] => (byte(text.get(1..4)?, 8)?, 4),
            [plain, ..] => (*plain, 1),
        };
        bytes.push(next);
        text = &text[length..];
    }
}

/// A literal, even one that is cast, must stay in sight of `compare_with_far_times`.
fn is_computed(value: &Expr) -> bool {
    match value {
        Expr::Cast(cast) => is_computed(&cast.expr),
        other => other.as_literal().is_none(),
    }
}

/// Its argument, of whose order the optimiser then knows nothing.
pub(super) const UNORDERED: Function = Function {
    name: "unordered",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| Ok(arguments[0].clone()),
};

/// The fewest digits that give the float back. `1.005` is then rounded up, though its float is less.
pub(super) const FLOAT_TO_DIGITS: Function = Function {
    name: "float_to_digits",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let floats = arguments[0].as_primitive::<Float64Type>().iter();
        // Arrow reads no more than 76 digits.
        let text = |it: f64| match it.abs() < 1e-50 {
            true => "0".to_owned(),
            false => it.to_string(),
        };
        let texts: StringViewArray = floats.map(|it| it.map(text)).collect();
        Ok(Arc::new(texts))
    },
};

/// `1e-7`, as a small float in an attribute is written, becomes `0.0000001`.
pub(super) const WITHOUT_EXPONENT: Function = Function {
    name: "without_exponent",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| edit_texts(&arguments[0], without_exponent),
};

pub(super) fn without_exponent(text: &str) -> Option<String> {
    // Arrow reads no more than 76 digits.
    const ZEROS_MAX: i64 = 50;
    let (digits, power) = text.trim().split_once(['e', 'E'])?;
    digits.parse::<f64>().ok().filter(|it| it.is_finite())?;
    let (sign, digits) = digits.split_at(usize::from(digits.starts_with(['-', '+'])));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let point = whole.len() as i64 + i64::from(power.parse::<i32>().ok()?);
    let digits = [whole, fraction].concat();
    Some(match point {
        _ if point < -ZEROS_MAX => "0".to_owned(),
        ..=0 => format!("{sign}0.{}{digits}", "0".repeat(-point as usize)),
        1..=ZEROS_MAX => {
            let padded = format!("{digits:0<length$}", length = point as usize + 1);
            let (whole, fraction) = padded.split_at(point as usize);
            format!("{sign}{whole}.{fraction}")
        }
        _ => return None,
    })
}

/// A text for which `edit` gives nothing stays as it is.
pub(super) fn edit_texts(
    texts: &ArrayRef,
    edit: impl Fn(&str) -> Option<String>,
) -> Result<ArrayRef> {
    let texts = converted(texts, &DataType::Utf8View)?;
    let edited = |text| edit(text).map_or(Cow::Borrowed(text), Cow::Owned);
    let all = texts.as_string_view().iter().map(|it| it.map(edited));
    Ok(Arc::new(all.collect::<StringViewArray>()))
}

pub(super) const ROUND_TO_EVEN: Function = Function {
    name: "round_to_even",
    returns: |types| type_of(ROUND_TO_EVEN, types),
    kernel: |arguments| {
        replaced(&arguments[0], DataType::is_numeric, |numbers| {
            let floats = converted(numbers, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>();
            let rounded: Float64Array = floats.unary(f64::round_ties_even);
            Ok(Arc::new(rounded))
        })
    },
};

/// `100`, `1e+20` and `Infinity`, where Arrow has `100.0`, `1e20` and `inf`.
pub(super) const FLOAT_TO_TEXT: Function = Function {
    name: "float_to_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        Ok(Arc::new(
            match arguments[0].as_primitive_opt::<Float32Type>() {
                Some(floats) => float_texts(floats, f32::DIGITS),
                None => float_texts(arguments[0].as_primitive::<Float64Type>(), f64::DIGITS),
            },
        ))
    },
};

/// A float that has more than `digits_max` digits before its point gets an exponent.
fn float_texts<F: Display + LowerExp>(
    floats: impl IntoIterator<Item = Option<F>>,
    digits_max: u32,
) -> StringViewArray {
    let text = |float: F| match format!("{float:e}").split_once('e') {
        None => float.to_string().replace("inf", "Infinity"),
        Some((digits, power)) => match power.parse().unwrap_or(0) {
            power if (-4..digits_max as i32).contains(&power) => float.to_string(),
            power => format!("{digits}e{power:+03}"),
        },
    };
    floats.into_iter().map(|it| it.map(text)).collect()
}

/// A half is rounded to even if it is a float, and away from zero if it is a decimal. What is made of
/// integers, decimals and literals such as `1e6` is a decimal in PostgreSQL. A cast of one that has no name is a
/// coercion, or else a constant, which [`round_float_columns`] has seen.
fn is_written_as_float(value: &Expr, schema: &DFSchema) -> bool {
    let is_cast = |node: &Expr| {
        Ok(match node {
            Expr::ScalarFunction(call) if call.name() == NAMED_CAST => {
                matches!(&call.args[0], Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
                    if field.data_type().is_floating())
            }
            Expr::Cast(it) if it.field.data_type().is_floating() => {
                let from = decimals::source_of(&it.expr).get_type(schema)?;
                !(from.is_integer() || from.is_decimal())
            }
            _ => false,
        })
    };
    has_in_value(value, schema, is_cast)
}

/// Whether any part that gives the float `expr` its type passes `test`. Conditions and keys do not, nor what lies
/// within a value of another type.
fn has_in_value(expr: &Expr, schema: &DFSchema, test: impl Fn(&Expr) -> Result<bool>) -> bool {
    // The type of a long chain of operators is slow to find, and their operands tell as much.
    let is_no_float = |it: &Expr| {
        !matches!(it, Expr::BinaryExpr(_))
            && (it.get_type(schema)).is_ok_and(|it| !holds(&it, DataType::is_floating))
    };
    let mut parts = vec![expr];
    while let Some(part) = parts.pop() {
        match part {
            _ if matches!(test(part), Ok(true)) => return true,
            _ if is_no_float(part) => {}
            Expr::AggregateFunction(call) => parts.extend(&call.params.args),
            Expr::WindowFunction(call) => parts.extend(&call.params.args),
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|it| &it.1);
                parts.extend(results.chain(&case.else_expr).map(|it| &**it));
            }
            _ => {
                let _ = part.apply_children(|child| {
                    parts.push(child);
                    Ok(TreeNodeRecursion::Continue)
                });
            }
        }
    }
    false
}

/// The same for a column that a subquery has cast to a float, and for `2::float8`. This is for a plan whose
/// types are not coerced yet, in which every cast was written.
pub(super) fn round_float_columns(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&plan.inputs());
    let is_constant = |part: &Expr| {
        Ok(
            matches!(part, Expr::Cast(it) if it.field.data_type().is_floating()
            && !is_implied(it) && !it.expr.any_column_refs() && !has_field(&it.expr)),
        )
    };
    let is_one = |node: &Expr| {
        matches!(node, Expr::Cast(it) if it.field.data_type().is_integer()
            && it.expr.get_type(&schema).is_ok_and(|it| it.is_floating())
            && (has_float_column(&it.expr, &plan) || has_in_value(&it.expr, &schema, is_constant)))
    };
    let mut casts = Vec::new();
    plan.apply_expressions(|expr| {
        expr.apply(|node| {
            casts.extend(is_one(node).then(|| node.clone()));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    if casts.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let round = |node: Expr| match (casts.contains(&node), node) {
        (true, Expr::Cast(mut it)) => {
            *it.expr = ROUND_TO_EVEN.call([std::mem::take(&mut *it.expr)]);
            Ok(Transformed::yes(Expr::Cast(it)))
        }
        (_, other) => Ok(Transformed::no(other)),
    };
    rewrite_keeping_names(plan, |expr| Ok(expr.transform_down(round)?.data))
}

/// Whether `expr`, which is one of `plan`'s, reads a column that comes of a cast to a float, or of a
/// function that gives one in PostgreSQL.
pub(super) fn has_float_column(expr: &Expr, plan: &LogicalPlan) -> bool {
    let is_one = |column: &Column, rows: &LogicalPlan| {
        (rows.schema().maybe_index_of_column(column)).is_some_and(|at| {
            rows.schema().field(at).data_type().is_floating() && comes_of_float_cast(rows, at)
        })
    };
    let is_in_input = |column| plan.inputs().iter().any(|rows| is_one(&column, rows));
    has_in_value(expr, &merge_schema(&plan.inputs()), |it| {
        Ok(it.try_as_col().cloned().is_some_and(is_in_input))
    })
}

/// The same for an output of `rows`. That of a union may not have the type of a float yet.
pub(super) fn comes_of_float_cast(rows: &LogicalPlan, at: usize) -> bool {
    let source = match rows {
        LogicalPlan::Union(_)
        | LogicalPlan::Distinct(Distinct::All(_))
        | LogicalPlan::SubqueryAlias(_) => {
            return rows.inputs().iter().any(|it| comes_of_float_cast(it, at));
        }
        _ if !rows.schema().field(at).data_type().is_floating() => None,
        LogicalPlan::Projection(it) => Some(it.expr[at].clone()),
        LogicalPlan::Values(it) => it.values.first().map(|it| it[at].clone()),
        LogicalPlan::Aggregate(it) => match rows.schema().fields().len() - at {
            from_end if from_end <= it.aggr_expr.len() => {
                it.aggr_expr.iter().nth_back(from_end - 1)
            }
            _ => (grouping_set_to_exprlist(&it.group_expr).ok()).and_then(|it| it.get(at).copied()),
        }
        .cloned(),
        LogicalPlan::Window(it) if at >= it.input.schema().fields().len() => {
            Some(it.window_expr[at - it.input.schema().fields().len()].clone())
        }
        _ => Some(Column::from(rows.schema().qualified_field(at)).into()),
    };
    let is_float = |it: &Expr| {
        Ok(match it {
            Expr::Cast(it) => it.field.data_type().is_floating() && !is_implied(it),
            Expr::AggregateFunction(call) => is_never_decimal(call.func.name()),
            Expr::WindowFunction(call) => is_never_decimal(call.fun.name()),
            _ => false,
        })
    };
    let schema = merge_schema(&rows.inputs());
    source.is_some_and(|it| has_in_value(&it, &schema, is_float) || has_float_column(&it, rows))
}

/// Whether PostgreSQL's aggregate or window function of this name gives a float, whatever it is given.
fn is_never_decimal(name: &str) -> bool {
    matches!(
        name,
        "corr" | "covar_pop" | "covar_samp" | "cume_dist" | "percent_rank" | "percentile_cont"
    ) || name.starts_with("regr_")
}

/// A quoted literal has the type of the other results of its `CASE`, if it can be read as that.
/// DataFusion would turn those into text.
pub(super) fn quoted_results(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let Expr::Case(case) = &mut expr else {
        return Ok(Transformed::no(expr));
    };
    let results = case.when_then_expr.iter_mut().map(|(_, then)| then);
    let (quoted, others): (Vec<_>, Vec<_>) =
        (results.chain(&mut case.else_expr)).partition(|it| text_of(it).is_some());
    if quoted.is_empty() {
        return Ok(Transformed::no(expr));
    }
    let types = others.iter().filter_map(|it| it.get_type(schema).ok());
    let types: Vec<_> = types.filter(|it| !it.is_null()).collect();
    let fits = |to: &&DataType| {
        let mut literals = quoted.iter().filter_map(|it| it.as_literal());
        is_interval(to) || literals.all(|it| it.cast_to(to).is_ok())
    };
    let to = types.iter().find(fits);
    let Some(to) = to.filter(|_| !types.iter().any(DataType::is_string)) else {
        return Ok(Transformed::no(expr));
    };
    let to = if is_interval(to) { &INTERVAL } else { to };
    for result in quoted {
        **result = cast(std::mem::take(result), to.clone());
    }
    Ok(Transformed::yes(expr))
}

/// Timestamps end in 2262. In `time < DATE '9999-12-31'`, the last of them does as well.
fn compare_with_far_times(mut expr: Expr) -> Transformed<Expr> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    fn literal(expr: &Expr) -> Option<&str> {
        match expr {
            Expr::Cast(cast) => literal(&cast.expr),
            other => text_of(other),
        }
    }
    let far = |operand: &Expr| {
        let Expr::Cast(Cast { expr, field }) = operand else {
            return None;
        };
        let DataType::Timestamp(TimeUnit::Nanosecond, zone) = field.data_type() else {
            return None;
        };
        let nearest = Some(text::beyond_range(literal(expr)?)?);
        Some(lit(ScalarValue::TimestampNanosecond(nearest, zone.clone())))
    };
    let operands = match &mut expr {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: Eq | NotEq | Lt | LtEq | Gt | GtEq,
            right,
        }) if far(left).is_none() || far(right).is_none() => [left, right],
        Expr::Between(test) => [&mut test.low, &mut test.high],
        _ => return Transformed::no(expr),
    };
    let mut is_changed = false;
    for operand in operands {
        if let Some(nearest) = far(operand) {
            (**operand, is_changed) = (nearest, true);
        }
    }
    Transformed::new_transformed(expr, is_changed)
}
