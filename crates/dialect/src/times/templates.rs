//! `to_char` with PostgreSQL's templates, such as `YYYY-MM-DD HH24:MI`.
//!
//! A format with a `%` before a letter is taken for `strftime`'s, and left to DataFusion.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    datatypes::{DataType, IntervalMonthDayNano, Time64NanosecondType, TimeUnit},
};
use chrono::{DateTime, Datelike, NaiveDateTime, Timelike};
use datafusion::{
    common::{Result, plan_err},
    functions::datetime,
    logical_expr::{
        ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
    },
};

use super::{
    DAY, HOUR, MINUTE, SECOND, WALL_CLOCK, converted, intervals, is_interval, nanoseconds,
};
use crate::{function::on_arrays, unsupported};

static STOCK: LazyLock<Arc<ScalarUDF>> = LazyLock::new(datetime::to_char);

/// Each comes before those that it starts with.
#[rustfmt::skip]
pub(super) const PATTERNS: &[&str] = &[
    "A.M.", "AM", "A.D.", "AD", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2",
    "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY", "IYY", "IY",
    "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF", "P.M.", "PM", "Q", "RM", "SSSSS", "SSSS",
    "SS", "TM", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY", "YYY", "YY", "Y",
];

#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct ToChar;

impl ScalarUDFImpl for ToChar {
    fn name(&self) -> &str {
        STOCK.name()
    }

    fn aliases(&self) -> &[String] {
        STOCK.aliases()
    }

    fn signature(&self) -> &Signature {
        static OWN: LazyLock<Signature> =
            LazyLock::new(|| Signature::user_defined(Volatility::Immutable));
        &OWN
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let value = match types {
            [time, _] if time.is_temporal() => time.clone(),
            [text, _] if text.is_string() || text.is_null() => WALL_CLOCK,
            _ => return plan_err!("to_char takes a time or an interval, and a format"),
        };
        Ok(vec![value, DataType::Utf8])
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Utf8)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_stock = |format: &str| {
            let mut after_percent = format.split('%').skip(1);
            after_percent.any(|rest| rest.starts_with(|it: char| it.is_ascii_graphic()))
                || ["pretty", "iso8601"].contains(&&*format.to_lowercase())
        };
        let formats = call.args[1].to_array(1)?;
        let mut formats = formats.as_string::<i32>().iter().flatten();
        if is_interval(&call.args[0].data_type())
            && formats.clone().any(|it| is_stock(it) && it.contains('%'))
        {
            let advice = "use a template such as 'HH24:MI:SS'";
            return Err(unsupported("a format with % for an interval", advice));
        }
        if formats.clone().all(is_stock) {
            return STOCK.invoke_with_args(call);
        }
        if formats.any(is_stock) {
            return Err(unsupported(
                "a mix of formats with and without %",
                "use one kind",
            ));
        }
        on_arrays(&call.args, |arguments| {
            let formats = arguments[1].as_string::<i32>();
            let texts = values(&arguments[0])?.into_iter().zip(formats);
            let texts = texts.map(|(value, format)| {
                let format = format.filter(|it| !it.is_empty());
                let text = value.zip(format).map(|(value, format)| value.write(format));
                text.transpose()
            });
            Ok(Arc::new(texts.collect::<Result<StringArray>>()?))
        })
    }
}

#[derive(Clone, Copy)]
enum Value {
    Time {
        time: NaiveDateTime,
        is_instant: bool,
    },
    Interval(IntervalMonthDayNano),
}

fn values(array: &ArrayRef) -> Result<Vec<Option<Value>>> {
    if is_interval(array.data_type()) {
        let all = intervals::of(array)?;
        return Ok(all.iter().map(|it| it.map(Value::Interval)).collect());
    }
    if let DataType::Time32(_) | DataType::Time64(_) = array.data_type() {
        let since_midnight = |it| Value::Interval(IntervalMonthDayNano::new(0, 0, it));
        let all = converted(array, &DataType::Time64(TimeUnit::Nanosecond))?;
        let all = all.as_primitive::<Time64NanosecondType>();
        return Ok(all.iter().map(|it| it.map(since_midnight)).collect());
    }
    let time = |nanos| Value::Time {
        time: DateTime::from_timestamp_nanos(nanos).naive_utc(),
        is_instant: !matches!(array.data_type(), DataType::Timestamp(_, None)),
    };
    Ok(nanoseconds(array)?.iter().map(|it| it.map(time)).collect())
}

/// Takes `word` off the front of `rest`, if it is there in capitals or in none, and returns it.
pub(super) fn take<'t>(rest: &mut &'t str, word: &str) -> Option<&'t str> {
    let (start, after) = rest.split_at_checked(word.len())?;
    let is_it = start == word
        || start.eq_ignore_ascii_case(word) && !start.bytes().any(|it| it.is_ascii_uppercase())
        || ["Day", "Dy", "Month", "Mon"].contains(&start) && start.eq_ignore_ascii_case(word);
    is_it.then(|| *rest = after).map(|()| start)
}

impl Value {
    fn write(self, mut rest: &str) -> Result<String> {
        let mut text = String::new();
        loop {
            let is_padded = take(&mut rest, "FM").is_none();
            let found = PATTERNS
                .iter()
                .find_map(|it| Some((*it, take(&mut rest, it)?)));
            let Some((pattern, written)) = found else {
                let mut letters = rest.chars();
                match letters.next() {
                    None => return Ok(text),
                    Some('"') => text.extend(letters.by_ref().take_while(|it| *it != '"')),
                    Some(letter) => text.push(letter),
                }
                rest = letters.as_str();
                continue;
            };
            if let Some((number, digits)) = self.number(pattern) {
                let is_fraction = matches!(pattern, "MS" | "US") || pattern.starts_with("FF");
                let width = if is_padded || is_fraction {
                    digits + usize::from(number < 0)
                } else {
                    0
                };
                text += &format!("{number:0width$}");
                let suffix = match (number.abs() % 100 / 10, number.abs() % 10) {
                    (1, _) | (_, ..=0 | 4..) => "th",
                    (_, 1) => "st",
                    (_, 2) => "nd",
                    _ => "rd",
                };
                text.extend(take(&mut rest, "TH").map(|like| in_case(suffix, like)));
            } else if let Some((word, width)) = self.word(pattern) {
                let width = if is_padded { width } else { 0 };
                text += &format!("{:width$}", in_case(&word, written));
            } else {
                let construct = format_args!("{written} in to_char, for such a value,");
                return Err(unsupported(construct, "use extract"));
            }
        }
    }

    fn nanos_of_day(self) -> i64 {
        match self {
            Self::Time { time, .. } => {
                i64::from(time.num_seconds_from_midnight()) * SECOND + i64::from(time.nanosecond())
            }
            Self::Interval(interval) => interval.nanoseconds,
        }
    }

    /// And how many digits it is padded to.
    fn number(self, pattern: &str) -> Option<(i64, usize)> {
        let nanos = self.nanos_of_day();
        let fraction = |digits: u32| (nanos % SECOND / 10_i64.pow(9 - digits), digits as usize);
        let year = |year: i32| {
            let digits = pattern.len();
            (i64::from(year) % 10_i64.pow(digits as u32), digits)
        };
        Some(match (pattern, self) {
            ("HH24", _) => (nanos / HOUR, 2),
            ("HH12" | "HH", _) if nanos / HOUR % 12 == 0 => (12, 2),
            ("HH12" | "HH", _) => (nanos / HOUR % 12, 2),
            ("MI", _) => (nanos % HOUR / MINUTE, 2),
            ("SS", _) => (nanos % MINUTE / SECOND, 2),
            ("SSSS" | "SSSSS", _) => (nanos / SECOND, 0),
            ("MS", _) => fraction(3),
            ("US", _) => fraction(6),
            _ if let Some(digits) = pattern.strip_prefix("FF") => fraction(digits.parse().ok()?),
            ("DD", Self::Interval(it)) => (it.days.into(), 2 - usize::from(it.days < 0)),
            ("MM", Self::Interval(it)) => ((it.months % 12).into(), 2),
            ("YYYY" | "YYY" | "YY" | "Y", Self::Interval(it)) => year(it.months / 12),
            (_, Self::Interval(_)) => return None,
            (_, Self::Time { time, .. }) => {
                let (number, digits) = match pattern {
                    "YYYY" | "YYY" | "YY" | "Y" => return Some(year(time.year())),
                    "IYYY" | "IYY" | "IY" | "I" => return Some(year(time.iso_week().year())),
                    "Q" => (time.month0() / 3 + 1, 1),
                    "MM" => (time.month(), 2),
                    "WW" => (time.ordinal0() / 7 + 1, 2),
                    "W" => (time.day0() / 7 + 1, 1),
                    "IW" => (time.iso_week().week(), 2),
                    "DDD" => (time.ordinal(), 3),
                    "DD" => (time.day(), 2),
                    "D" => (time.weekday().number_from_sunday(), 1),
                    "ID" => (time.weekday().number_from_monday(), 1),
                    "TZM" => (0, 2),
                    _ => return None,
                };
                (number.into(), digits)
            }
        })
    }

    /// And how many letters it is padded to.
    fn word(self, pattern: &str) -> Option<(String, usize)> {
        let is_morning = self.nanos_of_day() % DAY < DAY / 2;
        let (word, width) = match (pattern, self) {
            ("AM" | "PM", _) => (if is_morning { "am" } else { "pm" }, 0),
            ("A.M." | "P.M.", _) => (if is_morning { "a.m." } else { "p.m." }, 0),
            (_, Self::Interval(_)) => return None,
            ("TZ", Self::Time { is_instant, .. }) => (if is_instant { "utc" } else { "" }, 0),
            ("OF" | "TZH", _) => ("+00", 0),
            ("MONTH", _) => ("%B", 9),
            ("MON", _) => ("%b", 0),
            ("DAY", _) => ("%A", 9),
            ("DY", _) => ("%a", 0),
            _ => return None,
        };
        Some(match self {
            Self::Time { time, .. } => (time.format(word).to_string(), width),
            Self::Interval(_) => (word.to_owned(), width),
        })
    }
}

/// `word` in capitals, or in none, if `like` is.
fn in_case(word: &str, like: &str) -> String {
    if like == like.to_uppercase() {
        word.to_uppercase()
    } else if like == like.to_lowercase() {
        word.to_lowercase()
    } else {
        word.to_owned()
    }
}
