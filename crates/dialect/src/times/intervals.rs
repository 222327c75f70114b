//! The lengths of intervals, in which a month has 30 days and a day 24 hours.
//!
//! Arrow compares their months, then their days, and then their nanoseconds. A difference of two
//! times has only the last, so none would be longer than `INTERVAL '1 day'`. `keys` puts these
//! functions wherever intervals are compared. They reach into lists and structs too.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, FixedSizeBinaryArray, IntervalMonthDayNanoArray},
    datatypes::{DataType, Decimal128Type, IntervalMonthDayNano},
};
use datafusion::common::Result;

use super::{DAY, HOUR, INTERVAL, MINUTE, SECOND, converted, is_interval, text::TO_INTERVAL};
use crate::{
    function::Function,
    nested::{holds, replaced, type_of},
    unsupported,
};

pub(super) const DAYS_PER_MONTH: i32 = 30;

/// A length, and then the three fields.
const SORTABLE_BYTES: i32 = 32;

/// In nanoseconds.
pub(crate) const LENGTH: Function = Function {
    name: "interval_length",
    returns: |types| type_of(LENGTH, types),
    kernel: |arguments| {
        replaced(&arguments[0], is_interval, |intervals| {
            let lengths = of(intervals)?.unary::<_, Decimal128Type>(length);
            Ok(Arc::new(lengths.with_precision_and_scale(38, 0)?))
        })
    },
};

/// Bytes that sort as the lengths do, and that [`FROM_SORTABLE`] turns back.
pub(crate) const SORTABLE: Function = Function {
    name: "interval_to_sortable",
    returns: |types| type_of(SORTABLE, types),
    kernel: |arguments| {
        let bytes = |it: IntervalMonthDayNano| {
            let (length, nanos) = (length(it) ^ i128::MIN, it.nanoseconds.to_be_bytes());
            let (months, days) = (it.months.to_be_bytes(), it.days.to_be_bytes());
            [&length.to_be_bytes()[..], &months, &days, &nanos].concat()
        };
        let is_one = |it: &DataType| matches!(it, DataType::Interval(_));
        replaced(&arguments[0], is_one, |intervals| {
            let intervals = of(intervals)?;
            let all = intervals.iter().map(|it| it.map(bytes));
            let all = FixedSizeBinaryArray::try_from_sparse_iter_with_size(all, SORTABLE_BYTES)?;
            Ok(Arc::new(all))
        })
    },
};

pub(crate) const FROM_SORTABLE: Function = Function {
    name: "interval_from_sortable",
    returns: |types| type_of(FROM_SORTABLE, types),
    kernel: |arguments| {
        let interval = |bytes: &[u8]| {
            let fields = u128::from_be_bytes(*bytes.last_chunk()?);
            let (months, days) = ((fields >> 96) as i32, (fields >> 64) as i32);
            Some(IntervalMonthDayNano::new(months, days, fields as i64))
        };
        let is_one = |it: &DataType| *it == DataType::FixedSizeBinary(SORTABLE_BYTES);
        replaced(&arguments[0], is_one, |bytes| {
            let all = bytes.as_fixed_size_binary().iter().map(|it| interval(it?));
            Ok(Arc::new(all.collect::<IntervalMonthDayNanoArray>()))
        })
    },
};

/// Its first argument, unless the arguments of a row have two intervals that differ only in form.
pub(crate) const IF_UNAMBIGUOUS: Function = Function {
    name: "intervals_if_unambiguous",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| {
        for row in 0..arguments[0].len() {
            let mut forms = HashMap::new();
            for argument in arguments {
                note_forms(&argument.slice(row, 1), &mut forms)?;
            }
        }
        Ok(arguments[0].clone())
    },
};

/// With each 24 hours as a day.
pub(crate) const JUSTIFY_HOURS: Function = Function {
    name: "justify_hours",
    returns: |_| Ok(INTERVAL),
    kernel: |arguments| {
        let justified: IntervalMonthDayNanoArray = of(&arguments[0])?.unary(justify_hours);
        Ok(Arc::new(justified))
    },
};

/// `date_trunc` of a unit and an interval.
pub(crate) fn truncated(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let units = converted(&arguments[0], &DataType::Utf8View)?;
    let intervals = of(&arguments[1])?;
    let one = |(unit, interval): (Option<&str>, Option<IntervalMonthDayNano>)| {
        let Some((unit, it)) = unit.zip(interval) else {
            return Ok(None);
        };
        let to_months = |count| IntervalMonthDayNano::new(it.months / count * count, 0, 0);
        let to_nanos =
            |count| IntervalMonthDayNano::new(it.months, it.days, it.nanoseconds / count * count);
        Ok(Some(match &*unit.to_lowercase() {
            "year" => to_months(12),
            "quarter" => to_months(3),
            "month" => to_months(1),
            "day" => IntervalMonthDayNano::new(it.months, it.days, 0),
            "hour" => to_nanos(HOUR),
            "minute" => to_nanos(MINUTE),
            "second" => to_nanos(SECOND),
            "millisecond" => to_nanos(1_000_000),
            "microsecond" => to_nanos(1_000),
            _ => {
                let construct = format_args!("date_trunc of an interval to '{unit}'");
                return Err(unsupported(
                    construct,
                    "use a unit from microsecond to year, but not week",
                ));
            }
        }))
    };
    let all = units.as_string_view().iter().zip(&intervals).map(one);
    Ok(Arc::new(
        all.collect::<Result<IntervalMonthDayNanoArray>>()?,
    ))
}

/// Intervals, or differences of times, as PostgreSQL would hold them.
pub(super) fn of(array: &ArrayRef) -> Result<IntervalMonthDayNanoArray> {
    let intervals = match array.data_type().is_string() {
        true => (TO_INTERVAL.kernel)(std::slice::from_ref(array))?,
        false => converted(array, &INTERVAL)?,
    };
    let intervals: &IntervalMonthDayNanoArray = intervals.as_primitive();
    Ok(match array.data_type() {
        DataType::Duration(_) => intervals.unary(justify_hours),
        _ => intervals.clone(),
    })
}

pub(crate) fn length(interval: IntervalMonthDayNano) -> i128 {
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

/// Whether a value of this type is or holds an interval. A difference of times is compared rightly.
pub(crate) fn are_within(data_type: &DataType) -> bool {
    holds(data_type, |it| matches!(it, DataType::Interval(_)))
}

fn note_forms(values: &ArrayRef, forms: &mut HashMap<i128, IntervalMonthDayNano>) -> Result<()> {
    let parts: Vec<ArrayRef> = match values.data_type() {
        DataType::List(_) => values.as_list::<i32>().iter().flatten().collect(),
        DataType::LargeList(_) => values.as_list::<i64>().iter().flatten().collect(),
        DataType::FixedSizeList(..) => values.as_fixed_size_list().iter().flatten().collect(),
        DataType::Struct(_) => values.as_struct().columns().to_vec(),
        DataType::Interval(_) => {
            let intervals = of(values)?;
            let mut all = intervals.iter().flatten();
            return match all.all(|it| *forms.entry(length(it)).or_insert(it) == it) {
                true => Ok(()),
                false => Err(unsupported(
                    "matching the items of lists that have one interval in two forms",
                    "make lists of extract(epoch FROM ...), or unnest them",
                )),
            };
        }
        _ => Vec::new(),
    };
    parts.iter().try_for_each(|it| note_forms(it, forms))
}
