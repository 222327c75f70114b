//! Times, dates and intervals, as PostgreSQL has them when its time zone is UTC.
//!
//! A timestamp is either an instant, which Arrow labels `UTC`, or the reading of a wall clock, which
//! has no label. An interval has months, days and nanoseconds. A difference of two timestamps is
//! Arrow's `Duration`, which stands for the interval of its whole days and the rest.
//!
//! | module | DataFusion alone | here |
//! |---|---|---|
//! | `zones` | `AT TIME ZONE` changes the label and not the value | it goes between instants and wall clocks |
//! | `intervals` | compares months, then days, then nanoseconds | by length, in `keys` |
//! | `arithmetic` | adds only whole days to a date, and cannot multiply an interval | the sum is a timestamp |
//! | `totals` | lets a sum wrap around, and carries its hours over into days | each part is added by itself |
//! | `fields` | `extract` drops fractions, and gives totals of a difference | PostgreSQL's fields |
//! | `text` | writes ISO 8601, and reads a bare number as months | PostgreSQL's forms |
//! | `templates` | `to_char` knows only `%Y` and the like | `YYYY` and the like too |
//! | `reading` | `to_timestamp` drops the fields that make no whole time, and a column's zone | each field counts |

pub(super) mod arithmetic;
pub(super) mod fields;
pub(super) mod intervals;
pub(super) mod reading;
pub(super) mod templates;
pub(super) mod text;
pub(super) mod totals;
pub(super) mod zones;

use arrow::{
    array::{ArrayRef, AsArray, TimestampNanosecondArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, IntervalUnit, TimeUnit},
};
use datafusion::common::Result;

/// Nanoseconds: since the Unix epoch for a time, or a length.
type Nanos = i64;

pub(super) const SECOND: Nanos = 1_000_000_000;
const MINUTE: Nanos = 60 * SECOND;
const HOUR: Nanos = 60 * MINUTE;
const DAY: Nanos = 24 * HOUR;

pub(super) const WALL_CLOCK: DataType = DataType::Timestamp(TimeUnit::Nanosecond, None);
pub(super) const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

pub(super) fn instant() -> DataType {
    DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()))
}

pub(super) fn is_instant(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Timestamp(_, Some(_)))
}

pub(super) fn is_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_) | DataType::Duration(_))
}

/// Fails on a value that does not fit, where Arrow's own `cast` gives NULL.
pub(crate) fn converted(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strictly = CastOptions {
        safe: false,
        ..Default::default()
    };
    Ok(cast_with_options(array, to, &strictly)?)
}

/// Nanoseconds since 1970, in UTC or on the wall clock.
fn nanoseconds(times: &ArrayRef) -> Result<TimestampNanosecondArray> {
    Ok(converted(times, &WALL_CLOCK)?.as_primitive().clone())
}
