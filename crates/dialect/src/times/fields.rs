//! `extract`, `date_part`, `make_time`, and times with fewer places.
//!
//! Seconds and milliseconds have their fractions. A difference of times has the fields of its
//! interval: 50 hours are 2 days and 2 hours. Any other field of a time is left to DataFusion.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{ArrayRef, AsArray, Float64Array, Int64Array, Time64NanosecondArray},
    compute::kernels::cast_utils::IntervalUnit,
    datatypes::{
        DataType, Field, FieldRef, Float64Type, Int64Type, IntervalMonthDayNano, TimeUnit,
        TimestampNanosecondType,
    },
    error::ArrowError,
};
use datafusion::{
    common::{Result, ScalarValue, exec_err, internal_err, plan_err},
    functions::datetime,
    logical_expr::{
        ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
        Volatility,
    },
};

use super::{DAY, HOUR, MINUTE, Nanos, SECOND, converted, intervals, is_interval};
use crate::function::{Function, on_arrays};

static STOCK: LazyLock<Arc<ScalarUDF>> = LazyLock::new(datetime::date_part);

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct DatePart;

fn name_of(field: Option<&ScalarValue>) -> String {
    let name = field.and_then(|it| it.try_as_str()?).unwrap_or_default();
    name.trim_matches(['\'', '"']).to_lowercase()
}

/// For the fields that count the seconds of the minute in some unit: the nanoseconds in that.
fn unit_of_seconds(field: &str) -> Option<f64> {
    match field.parse() {
        Ok(IntervalUnit::Second) => Some(1e9),
        Ok(IntervalUnit::Millisecond) => Some(1e6),
        _ => None,
    }
}

impl ScalarUDFImpl for DatePart {
    fn name(&self) -> &str {
        STOCK.name()
    }

    fn aliases(&self) -> &[String] {
        STOCK.aliases()
    }

    fn signature(&self) -> &Signature {
        STOCK.signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        internal_err!("the type depends on the field")
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let name = name_of(call.scalar_arguments.first().copied().flatten());
        let field = STOCK.return_field_from_args(call)?;
        Ok(match unit_of_seconds(&name) {
            Some(_) => Field::clone(&field)
                .with_data_type(DataType::Float64)
                .into(),
            None => field,
        })
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let ColumnarValue::Scalar(field) = &call.args[0] else {
            return STOCK.invoke_with_args(call);
        };
        let (name, data_type) = (name_of(Some(field)), call.return_type().clone());
        if is_interval(&call.args[1].data_type()) {
            return on_arrays(&call.args[1..], |values| {
                converted(&of_intervals(&name, &values[0])?, &data_type)
            });
        }
        if name == "epoch"
            && matches!(
                call.args[1].data_type(),
                DataType::Timestamp(TimeUnit::Nanosecond, _)
            )
        {
            return on_arrays(&call.args[1..], |times| {
                let times = times[0].as_primitive::<TimestampNanosecondType>();
                let epochs: Float64Array = times.unary(|it| in_seconds(it.into()));
                Ok(Arc::new(epochs))
            });
        }
        let Some(unit) = unit_of_seconds(&name) else {
            return STOCK.invoke_with_args(call);
        };
        call.args[0] = ScalarValue::from("nanosecond").into();
        call.return_field = Field::new(self.name(), DataType::Int64, true).into();
        on_arrays(&[STOCK.invoke_with_args(call)?], |nanos| {
            let nanos = converted(&nanos[0], &DataType::Float64)?;
            let seconds: Float64Array = nanos.as_primitive::<Float64Type>().unary(|it| it / unit);
            Ok(Arc::new(seconds))
        })
    }
}

/// The nearest float. Nanoseconds since 1970 fit none, so dividing them would round twice.
fn in_seconds(nanos: i128) -> f64 {
    let second = i128::from(SECOND);
    match nanos.unsigned_abs() >> f64::MANTISSA_DIGITS {
        0 => nanos as f64 / SECOND as f64,
        _ => (nanos / second) as f64 + (nanos % second) as f64 / SECOND as f64,
    }
}

fn of_intervals(field: &str, intervals: &ArrayRef) -> Result<ArrayRef> {
    let value: fn(IntervalMonthDayNano) -> f64 = match (field, field.parse()) {
        ("epoch", _) => |it| {
            // A whole year counts as 365.25 days, and not as 12 months of 30.
            let more = i128::from(it.months / 12) * i128::from(5 * DAY + 6 * HOUR);
            in_seconds(intervals::length(it) + more)
        },
        ("quarter" | "qtr", _) => |it| (it.months % 12 / 3 + 1).into(),
        (_, Ok(IntervalUnit::Year)) => |it| (it.months / 12).into(),
        (_, Ok(IntervalUnit::Month)) => |it| (it.months % 12).into(),
        (_, Ok(IntervalUnit::Week)) => |it| (it.days / 7).into(),
        (_, Ok(IntervalUnit::Day)) => |it| it.days.into(),
        (_, Ok(IntervalUnit::Hour)) => |it| (it.nanoseconds / HOUR) as f64,
        (_, Ok(IntervalUnit::Minute)) => |it| (it.nanoseconds % HOUR / MINUTE) as f64,
        (_, Ok(IntervalUnit::Second)) => |it| (it.nanoseconds % MINUTE) as f64 / 1e9,
        (_, Ok(IntervalUnit::Millisecond)) => |it| (it.nanoseconds % MINUTE) as f64 / 1e6,
        (_, Ok(IntervalUnit::Microsecond)) => |it| (it.nanoseconds % MINUTE / 1000) as f64,
        (_, Ok(IntervalUnit::Nanosecond)) => |it| (it.nanoseconds % MINUTE) as f64,
        _ => return exec_err!("an interval has no field '{field}'"),
    };
    let values: Float64Array = intervals::of(intervals)?.unary(value);
    Ok(Arc::new(values))
}

/// `make_time` of seconds that may have a fraction, which DataFusion's own refuses.
const MAKE_EXACT_TIME: Function = Function {
    name: "make_exact_time",
    returns: |_| Ok(DataType::Time64(TimeUnit::Nanosecond)),
    kernel: |arguments| {
        let floats = |at: usize| converted(&arguments[at], &DataType::Float64);
        let parts = [floats(0)?, floats(1)?, floats(2)?];
        let [hours, minutes, seconds] = parts.each_ref().map(|it| it.as_primitive::<Float64Type>());
        let time = |((hour, minute), second): ((Option<f64>, Option<f64>), Option<f64>)| {
            let Some(((hour, minute), second)) = hour.zip(minute).zip(second) else {
                return Ok(None);
            };
            let ranges = [(hour, 24.0), (minute, 60.0), (second, 60.0)];
            if !ranges.iter().all(|(it, end)| (0.0..*end).contains(it)) {
                return exec_err!("there is no time of day {hour}:{minute}:{second}");
            }
            let nanos = (second * SECOND as f64).round() as i64;
            Ok(Some(hour as i64 * HOUR + minute as i64 * MINUTE + nanos))
        };
        let times = hours.iter().zip(minutes).zip(seconds).map(time);
        Ok(Arc::new(times.collect::<Result<Time64NanosecondArray>>()?))
    },
};

/// DataFusion's function for whole seconds, and [`MAKE_EXACT_TIME`] for others.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct MakeTime;

impl ScalarUDFImpl for MakeTime {
    fn name(&self) -> &str {
        "make_time"
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> =
            LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let second = match types {
            [_, _, it] if it.is_floating() || it.is_decimal() => DataType::Float64,
            [_, _, _] => DataType::Int32,
            _ => return plan_err!("make_time takes an hour, a minute and a second"),
        };
        match types[..2]
            .iter()
            .any(|it| it.is_floating() || it.is_decimal())
        {
            true => plan_err!("the hour and the minute of make_time must be integers"),
            false => Ok(vec![DataType::Int32, DataType::Int32, second]),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        match types[2].is_floating() {
            true => MAKE_EXACT_TIME.return_type(types),
            false => datetime::make_time().return_type(types),
        }
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        match call.args[2].data_type().is_floating() {
            true => MAKE_EXACT_TIME.invoke_with_args(call),
            false => datetime::make_time().invoke_with_args(call),
        }
    }
}

/// What a cast to `TIMESTAMP(places)` or `TIME(places)` becomes. The result still counts nanoseconds, or a
/// text that is compared with it would be cut off too.
pub const ROUND_TIME: Function = Function {
    name: "round_time",
    returns: |types| match types {
        [
            time @ (DataType::Timestamp(TimeUnit::Nanosecond, _)
            | DataType::Time64(TimeUnit::Nanosecond)),
            DataType::Int64,
        ] => Ok(time.clone()),
        _ => plan_err!("write CAST(time AS TIMESTAMP(places))"),
    },
    kernel: |arguments| {
        let is_of_day = matches!(arguments[0].data_type(), DataType::Time64(_));
        // PostgreSQL rounds a half away from the year 2000.
        let (origin, end) = if is_of_day {
            (0, DAY)
        } else {
            (946_684_800 * SECOND, Nanos::MAX)
        };
        let rounded = |nanos: Nanos, places: i64| {
            let unit = 10_i64.pow(9 - places.clamp(0, 9) as u32);
            let more = nanos.checked_add((unit - i64::from(nanos < origin)) / 2);
            let rounded = more.and_then(|it| it.checked_sub(it.rem_euclid(unit)));
            let out_of_range =
                || ArrowError::CastError("a rounded time is out of range".to_owned());
            rounded.filter(|it| *it < end).ok_or_else(out_of_range)
        };
        let nanos = converted(&arguments[0], &DataType::Int64)?;
        let (nanos, places) = (
            nanos.as_primitive::<Int64Type>(),
            arguments[1].as_primitive::<Int64Type>(),
        );
        let all: Int64Array = arrow::compute::try_binary(nanos, places, rounded)?;
        converted(&(Arc::new(all) as _), arguments[0].data_type())
    },
};
