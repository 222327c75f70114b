//! `extract` and `date_part`.
//!
//! Seconds and milliseconds have their fractions. A difference of times has the fields of its
//! interval: 50 hours are 2 days and 2 hours. Any other field of a time is left to DataFusion.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{ArrayRef, AsArray, Float64Array},
    compute::kernels::cast_utils::IntervalUnit,
    datatypes::{DataType, Field, FieldRef, Float64Type, IntervalMonthDayNano},
};
use datafusion::{
    common::{Result, ScalarValue, exec_err, internal_err},
    functions::datetime,
    logical_expr::{
        ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
        Signature, preimage::PreimageResult, simplify::SimplifyContext,
    },
};
use stratum_model::{DAY, HOUR, MINUTE, SECOND};

use super::{converted, intervals, is_interval};
use crate::dialect::function::on_arrays;

static STOCK: LazyLock<Arc<ScalarUDF>> = LazyLock::new(datetime::date_part);

#[derive(Debug, PartialEq, Eq, Hash)]
pub(in crate::dialect) struct DatePart;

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

    fn preimage(&self, all: &[Expr], of: &Expr, info: &SimplifyContext) -> Result<PreimageResult> {
        STOCK.preimage(all, of, info)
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

fn of_intervals(field: &str, intervals: &ArrayRef) -> Result<ArrayRef> {
    let value: fn(IntervalMonthDayNano) -> f64 = match (field, field.parse()) {
        ("epoch", _) => |it| {
            // A whole year counts as 365.25 days, and not as 12 months of 30.
            let more = i128::from(it.months / 12) * i128::from(5 * DAY + 6 * HOUR);
            (intervals::length(it) + more) as f64 / SECOND as f64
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
