//! Times and intervals to text and back, in PostgreSQL's forms.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, IntervalMonthDayNanoArray, StringViewArray},
    compute::kernels::cast_utils::{
        IntervalParseConfig, IntervalUnit, Parser, parse_interval_month_day_nano_config,
        string_to_datetime,
    },
    datatypes::{DataType, IntervalMonthDayNano, Time64NanosecondType, TimeUnit},
};
use chrono::{DateTime, NaiveDate, NaiveDateTime, Timelike, Utc};
use datafusion::common::{Result, exec_datafusion_err};
use itertools::Itertools;

use super::{
    DAY, HOUR, INTERVAL, MINUTE, Nanos, SECOND, arithmetic::with_fractions, converted, intervals,
    is_interval, nanoseconds, zones,
};
use crate::{
    casts::{edit_texts, without_exponent},
    function::Function,
};

/// `2027-01-02 03:04:05.6+00`, or `1 day 02:03:04.5`.
pub(crate) const TO_TEXT: Function = Function {
    name: "time_to_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let values = &arguments[0];
        let texts: StringViewArray = if is_interval(values.data_type()) {
            let all = intervals::of(values)?;
            all.iter().map(|it| it.map(interval_text)).collect()
        } else if let DataType::Time32(_) | DataType::Time64(_) = values.data_type() {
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
pub(crate) const TO_INTERVAL: Function = Function {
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

/// The text of a timestamp, as Arrow reads it.
pub(crate) const TIME_TEXT: Function = Function {
    name: "timestamp_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| edit_texts(&arguments[0], time_text),
};

/// Only the day that such a text names. Arrow would take the day on which it falls in UTC.
pub(crate) const DAY_TEXT: Function = Function {
    name: "date_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        edit_texts(&arguments[0], |text| {
            let text = time_text(text).unwrap_or_else(|| text.to_owned());
            string_to_datetime(&Utc, &text).ok()?;
            Some(text.get(..DAY_BYTES)?.to_owned())
        })
    },
};

/// The text of a time of day, as Arrow reads it. Arrow would take `081105` for a count of nanoseconds,
/// and `23:59:60` for a time that it cannot show. What is no time is left in a form that it refuses.
pub(crate) const CLOCK_TEXT: Function = Function {
    name: "clock_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        edit_texts(&arguments[0], |text| {
            let text = text.trim();
            let digits = text.bytes().take_while(u8::is_ascii_digit).count();
            let clock = match digits {
                _ if text.contains(':') => text.to_owned(),
                4 => format!("{}:{}", &text[..2], &text[2..]),
                6 => format!("{}:{}:{}", &text[..2], &text[2..4], &text[4..]),
                _ => format!("{text}:"),
            };
            let is_past_midnight = Time64NanosecondType::parse(&clock) >= Some(DAY);
            Some(if is_past_midnight {
                "24:00:00".to_owned()
            } else {
                clock
            })
        })
    },
};

const DAY_BYTES: usize = "2027-01-02".len();

pub(crate) fn is_only_a_day(text: &str) -> bool {
    text.len() <= DAY_BYTES
}

fn time_text(text: &str) -> Option<String> {
    for_arrow(text).or_else(|| (text.trim() != text).then(|| text.trim().to_owned()))
}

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

fn parse_interval(text: &str) -> Result<IntervalMonthDayNano> {
    read_interval(text).ok_or_else(|| {
        exec_datafusion_err!("'{text}' is no interval: write one as '1 day 2 hours'")
    })
}

/// An interval as Arrow reads it, if it is one.
pub(crate) fn with_units(text: &str) -> String {
    read_interval(text).map_or(text.to_owned(), |it| {
        let (months, days, nanos) = (it.months, it.days, it.nanoseconds);
        format!("{months} months {days} days {nanos} nanoseconds")
    })
}

/// Amounts with their units, and a time of day, as in `1 day -02:30` and `1h30m ago`. A bare number
/// counts seconds, or days if a time follows.
fn read_interval(text: &str) -> Option<IntervalMonthDayNano> {
    // A small float that is joined to its unit has an exponent: `1e-06 seconds`.
    let plain = |word: &str| {
        let small = word
            .contains("e-")
            .then(|| without_exponent(word))
            .flatten();
        small.unwrap_or_else(|| word.to_ascii_lowercase())
    };
    let text = text.split(' ').map(plain).join(" ");
    let before_ago = text.trim_end().strip_suffix(" ago");
    let (mut rest, mut sum) = (
        before_ago.unwrap_or(&text).trim(),
        IntervalMonthDayNano::ZERO,
    );
    loop {
        let is_of_amount = |it: char| it.is_ascii_digit() || "+-.:".contains(it);
        let (amount, after) =
            rest.split_at(rest.find(|it| !is_of_amount(it)).unwrap_or(rest.len()));
        let after = after.trim_start();
        let length = after.find(|it: char| !it.is_ascii_alphabetic());
        let (unit, after) = after.split_at(length.unwrap_or(after.len()));
        // Nobody agrees on whether the sign of `-1h30m` is that of the minutes too.
        if amount.starts_with('-') && !unit.is_empty() && after.starts_with(is_of_amount) {
            return None;
        }
        rest = after.trim_start_matches(|it: char| it.is_whitespace() || it == ',');
        let amount = amount.strip_prefix('+').unwrap_or(amount);
        let part = match unit {
            "" if amount.contains(':') => read_clock(amount),
            "" if rest.is_empty() => read_amount(amount, "seconds"),
            "" if rest.split_whitespace().next()?.contains(':') => read_amount(amount, "days"),
            "" => None,
            _ => read_amount(amount, unit),
        };
        sum = sum.checked_add(part?)?;
        if rest.is_empty() {
            return before_ago.map_or(Some(sum), |_| sum.checked_neg());
        }
    }
}

/// `02:30` has hours and minutes, but `02:30.5` minutes and seconds.
fn read_clock(clock: &str) -> Option<IntervalMonthDayNano> {
    let (sign, digits) = clock.split_at(usize::from(clock.starts_with('-')));
    let parts = digits.splitn(3, ':');
    let lacks_hours = parts.clone().count() == 2 && digits.contains('.');
    let units = &["hours", "minutes", "seconds"][usize::from(lacks_hours)..];
    (parts.zip(units)).try_fold(IntervalMonthDayNano::ZERO, |sum, (count, unit)| {
        sum.checked_add(read_amount(&format!("{sign}{count}"), unit)?)
    })
}

/// Arrow would drop what a fraction of a month has beyond whole days, and not round that of a year.
fn read_amount(amount: &str, unit: &str) -> Option<IntervalMonthDayNano> {
    let by_arrow = |amount: &str| {
        let config = IntervalParseConfig::new(IntervalUnit::Second);
        parse_interval_month_day_nano_config(&format!("{amount} {unit}"), config).ok()
    };
    let (number, one) = (amount.parse::<f64>().ok()?, by_arrow("1")?);
    match (one.months, one.days) {
        _ if !amount.contains('.') => by_arrow(amount),
        (0, 0 | 1) => by_arrow(amount),
        (2.., _) => with_fractions(one, |part| (part * number).round_ties_even()),
        _ => with_fractions(one, |part| part * number),
    }
}

/// A timestamp as Arrow reads it, if Arrow would refuse or misread it as it is.
pub(crate) fn for_arrow(text: &str) -> Option<String> {
    if text.trim().eq_ignore_ascii_case("epoch") {
        return Some("1970-01-01 00:00:00".to_owned());
    }
    let whole = with_seconds(text);
    with_offset(whole.as_deref().unwrap_or(text)).or(whole)
}

/// If it ends in an abbreviation. Arrow takes `CET` for a region, which has a summer time.
fn with_offset(text: &str) -> Option<String> {
    let text = text.trim();
    let time = text.trim_end_matches(|it: char| it.is_ascii_alphabetic());
    let (name, time) = (&text[time.len()..], time.trim_end());
    // `EST5EDT` is a region.
    let after_date = time.get("2027-01-02 ".len()..)?;
    let is_of_time = |it: char| it.is_ascii_digit() || matches!(it, ':' | '.');
    let is_after_time = after_date.chars().all(is_of_time);
    let hours = (name.len() > 1 && is_after_time).then(|| zones::hours_of(name))??;
    // Arrow reads `120000` only if no digit follows closely.
    let gap = if after_date.contains(':') { "" } else { " " };
    Some(format!("{time}{gap}{hours:+03}:00"))
}

/// If it lacks them: `2027-01-02 03:04`, perhaps with a zone.
fn with_seconds(text: &str) -> Option<String> {
    let (minutes, zone) = text.trim().split_at_checked("2027-01-02 03:04".len())?;
    NaiveDateTime::parse_from_str(&minutes.replace('T', " "), "%F %R").ok()?;
    let (day, clock) = minutes.split_at_checked("2027-01-02 ".len())?;
    match zone.chars().next() {
        Some(':') => None,
        // `03:04.5` has minutes and seconds.
        Some('.') => Some(format!("{day}00:{clock}{zone}")),
        _ => Some(format!("{minutes}:00{zone}")),
    }
}

/// If it names a day that nanoseconds since 1970 cannot count to, the nearest time that they can.
pub(crate) fn beyond_range(text: &str) -> Option<Nanos> {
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
