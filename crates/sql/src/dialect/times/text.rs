//! Times and intervals to text and back, in PostgreSQL's forms.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray},
    compute::kernels::cast_utils::{
        IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config,
    },
    datatypes::{DataType, IntervalMonthDayNano, Time64NanosecondType, TimeUnit},
};
use chrono::{DateTime, NaiveDate, NaiveDateTime, Timelike};
use datafusion::common::{Result, exec_datafusion_err};
use itertools::Itertools;
use stratum_model::{HOUR, MINUTE, Nanos, SECOND};

use super::{INTERVAL, converted, intervals, is_interval, nanoseconds};
use crate::dialect::function::Function;

/// `2027-01-02 03:04:05.6+00`, or `1 day 02:03:04.5`.
pub(in crate::dialect) const TO_TEXT: Function = Function {
    name: "time_to_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let values = &arguments[0];
        let texts: StringViewArray = if is_interval(values.data_type()) {
            let all = intervals::of(values)?;
            all.iter().map(|it| it.map(interval_text)).collect()
        } else if let DataType::Time64(_) = values.data_type() {
            let text = |nanos| interval_text(IntervalMonthDayNano::new(0, 0, nanos));
            let all = converted(values, &DataType::Time64(TimeUnit::Nanosecond))?;
            all.as_primitive::<Time64NanosecondType>()
                .iter()
                .map(|it| it.map(text))
                .collect()
        } else {
            let is_instant = matches!(values.data_type(), DataType::Timestamp(_, Some(_)));
            let text = |nanos| {
                let time = DateTime::from_timestamp_nanos(nanos);
                let (whole, fraction) = (time.format("%F %T"), fraction(time.nanosecond().into()));
                format!("{whole}{fraction}{}", if is_instant { "+00" } else { "" })
            };
            nanoseconds(values)?.iter().map(|it| it.map(text)).collect()
        };
        Ok(Arc::new(texts))
    },
};

/// With a second argument, what is no interval gives NULL and not an error.
pub(in crate::dialect) const TO_INTERVAL: Function = Function {
    name: "text_to_interval",
    returns: |_| Ok(INTERVAL),
    kernel: |arguments| {
        let parsed = |text| match parse_interval(text) {
            Err(_) if arguments.len() > 1 => Ok(None),
            outcome => outcome.map(Some),
        };
        let texts: ArrayRef = converted(&arguments[0], &DataType::Utf8View)?;
        let all = texts.as_string_view().iter();
        let all = all.map(|it| it.map_or(Ok(None), parsed));
        Ok(Arc::new(
            all.collect::<Result<IntervalMonthDayNanoArray>>()?,
        ))
    },
};

/// `.25`, or nothing.
fn fraction(nanos: u64) -> String {
    let digits = format!(".{nanos:09}");
    digits
        .trim_end_matches('0')
        .trim_end_matches('.')
        .to_owned()
}

fn interval_text(interval: IntervalMonthDayNano) -> String {
    let (months, nanos) = (interval.months, interval.nanoseconds);
    let (mut parts, mut follows_negative) = (Vec::new(), false);
    let mut sign = |is_negative| match (
        is_negative,
        std::mem::replace(&mut follows_negative, is_negative),
    ) {
        (true, _) => "-",
        (false, true) => "+",
        (false, false) => "",
    };
    for (count, unit) in [
        (months / 12, "year"),
        (months % 12, "mon"),
        (interval.days, "day"),
    ] {
        if count != 0 {
            let (sign, plural) = (sign(count < 0), if count == 1 { "" } else { "s" });
            parts.push(format!("{sign}{} {unit}{plural}", count.unsigned_abs()));
        }
    }
    if nanos != 0 || parts.is_empty() {
        let [hours, minutes, seconds, rest] = [
            nanos / HOUR,
            nanos % HOUR / MINUTE,
            nanos % MINUTE / SECOND,
            nanos % SECOND,
        ]
        .map(Nanos::unsigned_abs);
        let (sign, fraction) = (sign(nanos < 0), fraction(rest));
        parts.push(format!(
            "{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}"
        ));
    }
    parts.join(" ")
}

/// A bare number counts seconds.
fn parse_interval(text: &str) -> Result<IntervalMonthDayNano> {
    let config = IntervalParseConfig::new(IntervalUnit::Second);
    parse_interval_month_day_nano_config(&with_units(text), config)
        .map_err(|_| exec_datafusion_err!("'{text}' is no interval: write one as '1 day 2 hours'"))
}

/// An interval as Arrow reads it: `1 day -02:30` becomes `1 day -02 hours -30 minutes`.
pub(in crate::dialect) fn with_units(text: &str) -> String {
    let spelt = |word: &str| {
        let (sign, digits) = word.strip_prefix('-').map_or(("", word), |it| ("-", it));
        let parts = digits.trim_start_matches('+').splitn(3, ':');
        match word.contains(':') {
            true => parts
                .zip(["hours", "minutes", "seconds"])
                .map(|(count, unit)| format!("{sign}{count} {unit}"))
                .join(" "),
            false => word.to_owned(),
        }
    };
    text.split_whitespace().map(spelt).join(" ")
}

/// A timestamp as Arrow reads it, if it lacks its seconds: `2027-01-02 03:04`, perhaps with a zone.
pub(in crate::dialect) fn with_seconds(text: &str) -> Option<String> {
    let (minutes, zone) = text.trim().split_at_checked("2027-01-02 03:04".len())?;
    NaiveDateTime::parse_from_str(&minutes.replace('T', " "), "%F %R").ok()?;
    (!zone.starts_with(':')).then(|| format!("{minutes}:00{zone}"))
}

/// If it names a day that nanoseconds since 1970 cannot count to, the nearest time that they can.
pub(in crate::dialect) fn beyond_range(text: &str) -> Option<Nanos> {
    let day = match text.trim() {
        "infinity" => NaiveDate::MAX,
        "-infinity" => NaiveDate::MIN,
        text => NaiveDate::parse_and_remainder(text, "%F").ok()?.0,
    };
    let midnight = day.and_hms_opt(0, 0, 0)?.and_utc();
    let nearest = match midnight.timestamp() < 0 {
        true => Nanos::MIN,
        false => Nanos::MAX,
    };
    midnight.timestamp_nanos_opt().is_none().then_some(nearest)
}
