//! `to_timestamp`, `to_date` and their like, which read a text by a format.
//!
//! A format with a `%` is `strftime`'s, and any other is one of PostgreSQL's templates. Every field that
//! is read counts: smaller ones that are missing are zero. A field that we cannot read is refused.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, StringViewArray},
    datatypes::{DataType, TimeUnit},
};
use chrono::{
    Datelike, NaiveDate, NaiveDateTime, TimeDelta,
    format::{Parsed, StrftimeItems},
};
use datafusion::{
    common::{Result, exec_datafusion_err},
    logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF},
};

use super::{
    HOUR, MINUTE, Nanos, SECOND, converted,
    templates::{PATTERNS, take},
    text::DAY_TEXT,
    zones::Zone,
};
use crate::{function::on_arrays, unsupported};

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "january", "february", "march", "april", "may", "june", "july", "august", "september",
    "october", "november", "december",
];
#[rustfmt::skip]
const DAYS: [&str; 7] = [
    "sunday", "monday", "tuesday", "wednesday", "thursday", "friday", "saturday",
];

/// What the clock read, and how far ahead of UTC it was.
struct Reading(NaiveDateTime, Nanos);

/// Without a format, `stock` does the work. Either way the result has the declared type.
pub(crate) fn run(stock: &ScalarUDF, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
    let to = call.return_type().clone();
    let is_text = |it: &ColumnarValue| it.data_type().is_string();
    match &call.args[..] {
        [text, _, ..] if is_text(text) => return on_arrays(&call.args, |all| read_all(all, &to)),
        [text] if is_text(text) && to == DataType::Date32 => {
            call.args[0] = on_arrays(&call.args, DAY_TEXT.kernel)?;
        }
        _ => {}
    }
    on_arrays(&[stock.invoke_with_args(call)?], |it| {
        converted(&it[0], &to)
    })
}

/// Each text is read by the first of its formats that fits.
fn read_all(arguments: &[ArrayRef], to: &DataType) -> Result<ArrayRef> {
    let texts = |it| Ok(converted(it, &DataType::Utf8View)?.as_string_view().clone());
    let all: Vec<StringViewArray> = arguments.iter().map(texts).collect::<Result<_>>()?;
    let one = |(row, text): (usize, Option<&str>)| {
        let mut formats = all[1..].iter().filter(|it| it.is_valid(row)).peekable();
        let (Some(text), Some(first)) = (text, formats.peek().map(|it| it.value(row))) else {
            return Ok(None);
        };
        for format in formats.map(|it| it.value(row)) {
            let reading = match format.contains('%') {
                true => by_strftime(text, format),
                false => by_template(text, &steps_of(format)?),
            };
            if let Some(reading) = reading {
                let out_of_range =
                    || exec_datafusion_err!("'{text:.200}' is no time from 1677 to 2262");
                return reading.count(to).map(Some).ok_or_else(out_of_range);
            }
        }
        Err(exec_datafusion_err!(
            "'{text:.200}' is no date of the form '{first:.200}', with a year"
        ))
    };
    let counts = all[0].iter().enumerate().map(one);
    let counts: ArrayRef = Arc::new(counts.collect::<Result<Int64Array>>()?);
    match to {
        DataType::Date32 => converted(&converted(&counts, &DataType::Int32)?, to),
        _ => converted(&counts, to),
    }
}

impl Reading {
    /// Since 1970, in the unit of that type. A date is the one that the text names.
    fn count(&self, of: &DataType) -> Option<i64> {
        let instant = self.0.checked_sub_signed(TimeDelta::nanoseconds(self.1))?;
        let instant = instant.and_utc();
        match of {
            DataType::Date32 => Some(self.0.and_utc().timestamp().div_euclid(86_400)),
            DataType::Timestamp(TimeUnit::Nanosecond, _) => instant.timestamp_nanos_opt(),
            DataType::Timestamp(TimeUnit::Microsecond, _) => Some(instant.timestamp_micros()),
            DataType::Timestamp(TimeUnit::Millisecond, _) => Some(instant.timestamp_millis()),
            _ => Some(instant.timestamp()),
        }
    }
}

fn by_strftime(text: &str, format: &str) -> Option<Reading> {
    let (text, format, zone) = match format.trim_end().strip_suffix(" %Z") {
        Some(format) => {
            let (text, zone) = text.trim_end().rsplit_once(' ')?;
            (text, format, Some(Zone::named(zone).ok()?))
        }
        // Elsewhere the zone would be skipped.
        None if format.contains("%Z") => return None,
        None => (text, format, None),
    };
    let mut fields = Parsed::new();
    chrono::format::parse(&mut fields, text, StrftimeItems::new(format)).ok()?;
    if fields.timestamp().is_none() {
        // Each of these fails, and changes nothing, if the text has given another value.
        let _ = (fields.set_ampm(false), fields.set_hour12(12));
        let _ = (fields.set_minute(0), fields.set_second(0));
    }
    let offset = fields.offset().unwrap_or(0);
    let clock = fields.to_naive_datetime_with_offset(offset).ok()?;
    Some(match zone {
        Some(zone) if fields.offset().is_none() && fields.timestamp().is_none() => {
            let nanos = clock.and_utc().timestamp_nanos_opt()?;
            Reading(clock, zone.offset_of_reading(nanos))
        }
        _ => Reading(clock, Nanos::from(offset) * SECOND),
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    /// It takes one space or sign, if there is one.
    Separator,
    /// It takes any one character.
    Letter(char),
    Field {
        pattern: &'static str,
        /// After `FM`, a number may have any length.
        is_padded: bool,
        /// Before `TH`, two letters follow.
        is_ordinal: bool,
    },
}

/// How many digits a field has, or 0 if it is a word. `None` if we cannot read it.
fn digits_of(pattern: &str) -> Option<usize> {
    Some(match pattern {
        "A.M." | "AM" | "P.M." | "PM" | "DAY" | "DY" | "MON" | "MONTH" | "TZH" => 0,
        "D" | "FF1" | "Q" | "Y" => 1,
        "DD" | "FF2" | "HH" | "HH12" | "HH24" | "MI" | "MM" | "SS" | "TZM" | "YY" => 2,
        "DDD" | "FF3" | "MS" | "YYY" => 3,
        "FF4" | "SSSS" | "YYYY" => 4,
        "FF5" | "SSSSS" => 5,
        "FF6" | "US" => 6,
        _ => return None,
    })
}

fn is_separator(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter.is_ascii_punctuation()
}

fn steps_of(mut rest: &str) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    loop {
        let is_padded = take(&mut rest, "FM").is_none();
        if let Some(&pattern) = PATTERNS.iter().find(|it| take(&mut rest, it).is_some()) {
            let is_ordinal = take(&mut rest, "TH").is_some();
            // PostgreSQL reads `DDTHH24` as `DDTH` and three letters, and loses the hour.
            if digits_of(pattern).is_none() || is_ordinal && rest.starts_with(['H', 'h']) {
                let suffix = if is_ordinal { "TH" } else { "" };
                return Err(unsupported(
                    format_args!("{pattern}{suffix} in a template that reads a time"),
                    "put letters that are no field in double quotes, as in 'YYYY-MM-DD\"T\"HH24'",
                ));
            }
            steps.push(Step::Field {
                pattern,
                is_padded,
                is_ordinal,
            });
            continue;
        }
        let mut letters = rest.chars();
        match letters.next() {
            None => return Ok(steps),
            Some('"') => {
                let quoted = letters.by_ref().take_while(|it| *it != '"');
                steps.extend(quoted.map(Step::Letter));
            }
            Some(letter) if is_separator(letter) => steps.push(Step::Separator),
            Some(letter) => steps.push(Step::Letter(letter)),
        }
        rest = letters.as_str();
    }
}

/// As in PostgreSQL, spaces around a field are skipped, and either the text or the template may end first.
fn by_template(text: &str, steps: &[Step]) -> Option<Reading> {
    let (mut rest, mut fields) = (text, Fields::default());
    // How many more characters have been skipped than the template has asked for.
    let mut extra = 0_i32;
    let skip_spaces = |rest: &mut &str| {
        let before = std::mem::replace(rest, rest.trim_ascii_start());
        (before.len() - rest.len()) as i32
    };
    let skip_one = |rest: &mut &str| *rest = &rest[rest.chars().next().map_or(0, char::len_utf8)..];
    for (at, step) in steps.iter().enumerate() {
        if rest.is_empty() {
            break;
        }
        if at == 0 || matches!(step, Step::Field { .. }) {
            extra += skip_spaces(&mut rest);
        }
        let (pattern, is_padded, is_ordinal) = match *step {
            Step::Separator if rest.starts_with(is_separator) => {
                skip_one(&mut rest);
                continue;
            }
            Step::Letter(_) if extra <= 0 => {
                skip_one(&mut rest);
                continue;
            }
            Step::Separator | Step::Letter(_) => {
                extra -= 1;
                continue;
            }
            Step::Field {
                pattern,
                is_padded,
                is_ordinal,
            } => (pattern, is_padded, is_ordinal),
        };
        let meets_digits = match steps.get(at + 1) {
            Some(Step::Field { pattern, .. }) => digits_of(pattern) != Some(0),
            Some(Step::Letter(letter)) => letter.is_ascii_digit(),
            _ => false,
        };
        let is_fixed = is_padded && !is_ordinal && meets_digits;
        match digits_of(pattern)? {
            _ if pattern == "TZH" => {
                let before = &text[..text.len() - rest.len()];
                // A separator may have taken the sign, if the template has no other use for it.
                let has_lost_sign = extra > 0 && before.ends_with('-');
                fields.is_west = rest.starts_with('-') || !rest.starts_with('+') && has_lost_sign;
                rest = rest.strip_prefix(['+', '-']).unwrap_or(rest);
                fields.set_number(pattern, take_digits(&mut rest, is_fixed.then_some(2))?)?;
            }
            0 => fields.set_word(pattern, &mut rest)?,
            count => {
                let digits = take_digits(&mut rest, is_fixed.then_some(count))?;
                fields.set_number(pattern, digits)?;
            }
        }
        if is_ordinal {
            skip_one(&mut rest);
            skip_one(&mut rest);
        }
        extra = skip_spaces(&mut rest);
    }
    fields.reading()
}

/// So many digits, or all that there are.
fn take_digits<'t>(rest: &mut &'t str, count: Option<usize>) -> Option<&'t str> {
    let all = rest.bytes().take_while(u8::is_ascii_digit).count();
    let count = count.unwrap_or(all);
    let (digits, after) = (count > 0 && count <= all).then(|| rest.split_at(count))?;
    *rest = after;
    Some(digits)
}

#[derive(Default)]
struct Fields {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    hour: Option<i64>,
    minute: Option<i64>,
    second: Option<i64>,
    second_of_day: Option<i64>,
    nanos: Nanos,
    has_twelve_hours: bool,
    is_after_noon: bool,
    offset: Nanos,
    is_west: bool,
}

impl Fields {
    fn set_word(&mut self, pattern: &str, rest: &mut &str) -> Option<()> {
        let (words, letters): (&[&str], usize) = match pattern {
            "MONTH" => (&MONTHS, 9),
            "MON" => (&MONTHS, 3),
            "DAY" => (&DAYS, 9),
            "DY" => (&DAYS, 3),
            "AM" | "PM" => (&["am", "pm"], 2),
            _ => (&["a.m.", "p.m."], 4),
        };
        let at = words.iter().position(|word| {
            let word = &word[..letters.min(word.len())];
            let parts = rest.split_at_checked(word.len());
            let found = parts.filter(|it| it.0.eq_ignore_ascii_case(word));
            found.map(|it| *rest = it.1).is_some()
        })?;
        match words.len() {
            12 => return set(&mut self.month, at as i64 + 1),
            2 => (self.has_twelve_hours, self.is_after_noon) = (true, at == 1),
            _ => {}
        }
        Some(())
    }

    fn set_number(&mut self, pattern: &str, digits: &str) -> Option<()> {
        if matches!(pattern, "MS" | "US") || pattern.starts_with("FF") {
            let nanos: Nanos = format!("{digits:0<9.9}").parse().ok()?;
            let places = pattern.strip_prefix("FF").map_or(Ok(9), str::parse).ok()?;
            let unit = 10_i64.pow(9 - places);
            self.nanos += (nanos + unit / 2) / unit * unit;
            return Some(());
        }
        let number = i64::from(digits.parse::<i32>().ok()?);
        match pattern {
            "YYYY" => set(&mut self.year, number),
            // The year that is nearest to 2020.
            "YYY" | "YY" | "Y" => match number {
                ..70 | 100..520 => set(&mut self.year, number + 2000),
                70..100 => set(&mut self.year, number + 1900),
                520..1000 => set(&mut self.year, number + 1000),
                _ => set(&mut self.year, number),
            },
            "MM" => set(&mut self.month, number),
            "DD" => set(&mut self.day, number),
            "DDD" => set(&mut self.day_of_year, number),
            "HH24" | "HH12" | "HH" => {
                self.has_twelve_hours |= pattern != "HH24";
                set(&mut self.hour, number)
            }
            "MI" => set(&mut self.minute, number),
            "SS" => set(&mut self.second, number),
            "SSSS" | "SSSSS" => set(&mut self.second_of_day, number),
            "TZH" => (number < 16).then(|| self.offset += number * HOUR),
            "TZM" => (number < 60).then(|| self.offset += number * MINUTE),
            _ => Some(()),
        }
    }

    fn reading(self) -> Option<Reading> {
        let year = i32::try_from(self.year.filter(|it| *it > 0)?).ok()?;
        let of_year = match self.day_of_year {
            Some(day) => NaiveDate::from_yo_opt(year, day as u32)?,
            None => NaiveDate::from_yo_opt(year, 1)?,
        };
        let month = self.month.map_or(of_year.month(), |it| it as u32);
        let day = self.day.map_or(of_year.day(), |it| it as u32);
        let seconds = self.second_of_day.unwrap_or(0);
        let mut hour = self.hour.unwrap_or(seconds / 3600);
        if self.has_twelve_hours {
            hour = (1..=12).contains(&hour).then_some(hour % 12)?;
            hour += 12 * i64::from(self.is_after_noon);
        }
        let minute = self.minute.unwrap_or(seconds / 60 % 60);
        let second = self.second.unwrap_or(seconds % 60);
        let clock = NaiveDate::from_ymd_opt(year, month, day)?
            .and_hms_opt(hour as u32, minute as u32, second as u32)?
            .checked_add_signed(TimeDelta::nanoseconds(self.nanos))?;
        let sign = if self.is_west { -1 } else { 1 };
        Some(Reading(clock, sign * self.offset))
    }
}

/// A field that is given twice must have one value.
fn set(field: &mut Option<i64>, value: i64) -> Option<()> {
    (*field.get_or_insert(value) == value).then_some(())
}
