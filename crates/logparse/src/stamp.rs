//! A time as a log spells it. Whether it is the time of its line is for `header` and `layout` to say.

use chrono::{DateTime, Datelike, FixedOffset, NaiveDate, NaiveTime, TimeDelta, Utc};
use stratum_model::Nanos;

use super::{
    text::digits,
    time_zone::{Instants, TimeZone},
    zone,
};

/// A time without a year is in the latest year that puts it less than this after the text was
/// written. A line from a clock that is days ahead is so refused as too new, and stored when its
/// time has come, rather than first stored as a year old.
const AHEAD_MAX: TimeDelta = TimeDelta::days(30);

pub const ACCESS_LOG: &str = "e/b/Y:t";
pub const SYSLOG: &str = "b e t";
pub const CTIME: &str = "b e t Y";
pub const LOGCAT: &str = "m-d t";
pub const OLD_REDIS: &str = "e b t";
pub const ZABBIX: &str = "Ymd:c";
pub const UNIX: &str = "unix";
/// A time of day, whose date is unknown.
pub const CLOCK: &str = "t";

/// The first that fits counts. The name of a weekday may come before any.
///
/// `Y` and `y` are a year of 4 and 2 digits, `m` and `b` a month's number and name, `d` a day of 2
/// digits, `n` and `e` a month and a day of 1 or 2, and `z` a zone. A clock is `t` with colons, `u` if
/// its fields may lack their zeros, `p` with points, `c` with nothing, and `h` if it has no seconds.
/// A space is any number of them, or a tab. `03/04/2027` is missing, since
/// it could be March or April: see [`DateOrder`].
#[rustfmt::skip]
const FORMS: [&str; 37] = [
    "Y-m-dTt", "Y-m-d t", "Y-m-d_t", "Y/m/dTt", "Y/m/d t", "Y/m/d - t", "Y/m/d-t", "Y.m.d t",
    "Y-m-d][t", "Y-b-d t", "YmdTc", "Ymd t", "ymd t", "d.m.Y t", ACCESS_LOG, "e/b/Y t",
    "e-b-Y t", "e b Y t", "e b tz Y", OLD_REDIS, "b e, Y t", "b e Y t", CTIME, "b e tz Y",
    SYSLOG, LOGCAT, "Y-n-e u", "Y/n/e u", "Y.n.e u", "Ymd-u", "Y-m-d-p", "Ymd c", "ymd c",
    "Y-m-d-t", "Y-m-dTh", ZABBIX, CLOCK,
];
/// These follow the letter of a level.
const GLOG_FORMS: [&str; 2] = ["Ymd t", "md t"];
#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September",
    "October", "November", "December",
];
const WEEKDAYS: [&str; 7] = ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"];

/// The order of a date's numbers, where they do not show it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DateOrder {
    YearFirst,
    DayFirst,
    MonthFirst,
}

impl DateOrder {
    /// These come before the [`FORMS`].
    #[rustfmt::skip]
    fn forms(self) -> &'static [&'static str] {
        match self {
            Self::YearFirst => &["y/n/e u", "y-n-e u", "y.n.e u", "n/e u", "n.e u"],
            Self::DayFirst => &[
                "e/n/Y u", "e/n/Y, u", "e-n-Y u", "e.n.Y u", "e/n/y u", "e-n-y u", "e.n.y u", "e/n u", "e-n u", "e.n u",
            ],
            Self::MonthFirst => &[
                "n/e/Y u", "n/e/Y, u", "n-e-Y u", "n.e.Y u", "n/e/y u", "n-e-y u", "n.e.y u", "n/e u", "n.e u",
            ],
        }
    }
}

impl std::str::FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "ymd" => Ok(Self::YearFirst),
            "dmy" => Ok(Self::DayFirst),
            "mdy" => Ok(Self::MonthFirst),
            _ => Err("the order of a date is ymd, dmy or mdy"),
        }
    }
}

/// What a time that leaves out its zone or its year is taken to mean.
#[derive(Clone, Copy)]
pub struct Calendar {
    pub zone: TimeZone,
    /// Without it, a date such as `03/04/27` is not read.
    pub date_order: Option<DateOrder>,
    /// When the text was last written to. `None` is now, as for a pipe.
    pub written: Option<DateTime<Utc>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    /// `None` without a date, or if there is no such time.
    pub time: Option<Nanos>,
    pub zone: Zone,
    /// Whether `time` is in the calendar's zone, for want of another.
    pub is_local: bool,
    /// Its second meaning, in the hour that the end of summer time repeats.
    pub again: Option<Nanos>,
    pub form: &'static str,
    pub has_fraction: bool,
    /// It is in UTC and has its year, so that `time` says all that it does.
    pub is_exact: bool,
    pub bytes: usize,
}

/// What a time states as its zone may begin the message. Then it has the time that is given here.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Zone {
    None,
    Certain,
    /// As in `11:00:00 WEST gate opened`.
    Likely(Nanos),
    /// As in `11:00:00 +1000 points`.
    Unlikely(Nanos),
}

impl Stamp {
    /// It begins with digits that could as well be a size or an id.
    pub fn may_be_a_number(&self) -> bool {
        // The first is a process's id before a clock, as `strace` writes it.
        (self.form == "ymd t" && self.has_fraction)
            || ["Ymd c", "ymd c"].contains(&self.form)
            || (self.form == UNIX && !self.has_fraction)
    }
}

impl Calendar {
    /// The time with which `text` begins.
    pub fn stamp(self, text: &str) -> Option<Stamp> {
        // Nothing is shorter than a clock, or begins otherwise.
        matches!(text.as_bytes(), [first, _, _, _, _, _, _, ..] if first.is_ascii_alphanumeric())
            .then_some(())?;
        let after_weekday = WEEKDAYS.iter().find_map(|day| {
            let rest = text.strip_prefix(day)?;
            let rest = rest.strip_prefix(", ").or(rest.strip_prefix(' '))?;
            Some(rest.trim_start_matches(' '))
        });
        let date = after_weekday.unwrap_or(text);
        let is_date = date.starts_with(|it: char| it.is_ascii_digit()) || month(date).is_some();
        let ordered = || self.first_of(self.date_order?.forms(), date);
        let usual = || self.first_of(&FORMS, date).or_else(|| unix(text));
        let mut stamp = is_date.then(|| ordered().or_else(usual))??;
        stamp.bytes += text.len() - date.len();
        Some(stamp)
    }

    /// What follows the `E` of `E0101 04:00:00.000001`.
    pub fn glog_stamp(self, text: &str) -> Option<Stamp> {
        self.first_of(&GLOG_FORMS, text)
    }

    fn first_of(self, forms: &[&'static str], text: &str) -> Option<Stamp> {
        let count = digits(text).len();
        let next = text.as_bytes().get(count);
        // Most numbers are no dates, and their length or what follows them shows that.
        let may_fit = |form: &&&str| match form.as_bytes() {
            [b'b', ..] => count == 0,
            [b't'] => next == Some(&b':'),
            [_, b' ', ..] => matches!(next, Some(b' ' | b'\t')),
            [_, sign, ..] if sign.is_ascii_punctuation() => next == Some(sign),
            _ => count >= 4,
        };
        forms.iter().filter(may_fit).find_map(|form| {
            let mut parts = Parts {
                rest: text,
                ..Parts::default()
            };
            for code in form.bytes() {
                parts.read(code, self.zone)?;
            }
            if parts.rest.starts_with(|it: char| it.is_ascii_digit()) {
                return None;
            }
            // The word after syslog's time is a host, which may be called `2001:db8::7`, `pm` or `CET`.
            if form.ends_with('Y') && !ends_a_word(parts.rest) {
                return None;
            }
            if form.ends_with(['t', 'u', 'p', 'c', 'h']) || *form == CTIME {
                parts.read_zone(self.zone, parts.year.is_some());
            }
            let instants = self.instants(&parts, parts.zone.unwrap_or(self.zone));
            let without_zone = || nanos_of(self.instants(&parts, self.zone)?.first);
            let stated = match parts.zone {
                None if !parts.has_ambiguous_zone => Some(Zone::None),
                _ if parts.may_be_a_number => without_zone().map(Zone::Unlikely),
                _ if parts.may_be_a_word => without_zone().map(Zone::Likely),
                _ => None,
            };
            Some(Stamp {
                time: instants.and_then(|it| nanos_of(it.first)),
                zone: stated.unwrap_or(Zone::Certain),
                is_local: parts.zone.is_none(),
                again: instants.and_then(|it| nanos_of(it.again?)),
                form,
                has_fraction: !parts.fraction.is_empty(),
                is_exact: instants.is_some_and(|it| it.first.offset().local_minus_utc() == 0)
                    && parts.year.is_some()
                    && parts.fraction.len() <= 9
                    && parts.clock[2] < 60
                    && !matches!(parts.zone, Some(TimeZone::Place(_)))
                    && !(parts.has_ambiguous_zone || parts.has_unknown_zone),
                bytes: text.len() - parts.rest.len(),
            })
        })
    }

    fn instants(self, parts: &Parts, zone: TimeZone) -> Option<Instants> {
        let [hour, minute, second] = parts.clock;
        let nanos = padded(parts.fraction, 9)? as u32;
        // A leap second is the one before it.
        let second = second - u32::from(second == 60);
        let clock = NaiveTime::from_hms_nano_opt(hour, minute, second, nanos)?;
        let in_year = |year| {
            let day = NaiveDate::from_ymd_opt(year, parts.month, parts.day)?;
            zone.instants(day.and_time(clock))
        };
        let latest = || {
            let written = self.written.unwrap_or_else(Utc::now);
            let years = [1, 0, -1].map(|ahead| written.year() + ahead);
            (years.into_iter().filter_map(in_year)).find(|it| it.first < written + AHEAD_MAX)
        };
        parts.year.map_or_else(latest, |it| in_year(it as i32))
    }
}

fn nanos_of(instant: DateTime<FixedOffset>) -> Option<Nanos> {
    instant.timestamp_nanos_opt().filter(|&time| time > 0)
}

#[derive(Default)]
struct Parts<'t> {
    rest: &'t str,
    year: Option<u32>,
    month: u32,
    day: u32,
    clock: [u32; 3],
    fraction: &'t str,
    zone: Option<TimeZone>,
    /// It is a name that several zones have, so `zone` is `None`.
    has_ambiguous_zone: bool,
    may_be_a_number: bool,
    may_be_a_word: bool,
    has_unknown_zone: bool,
}

impl Parts<'_> {
    /// One letter of a form.
    #[inline(always)]
    fn read(&mut self, code: u8, default_zone: TimeZone) -> Option<()> {
        match code {
            b'Y' => self.year = Some(self.number(4, 4).filter(|it| (1900..2262).contains(it))?),
            b'y' => self.year = Some(2000 + self.number(2, 2)?),
            b'm' => self.month = self.number(2, 2).filter(|it| (1..=12).contains(it))?,
            b'n' => self.month = self.number(1, 2).filter(|it| (1..=12).contains(it))?,
            b'b' => (self.month, self.rest) = month(self.rest)?,
            b'd' => self.day = self.number(2, 2).filter(|it| (1..=31).contains(it))?,
            b'e' => self.day = self.number(1, 2).filter(|it| (1..=31).contains(it))?,
            b't' | b'u' | b'p' | b'c' => {
                let (colon, hour_digits, other_digits) = match code {
                    b't' => (":", 1, 2),
                    b'u' => (":", 1, 1),
                    b'p' => (".", 2, 2),
                    _ => ("", 2, 2),
                };
                self.clock[0] = self.number(hour_digits, 2)?;
                for index in [1, 2] {
                    self.rest = self.rest.strip_prefix(colon)?;
                    self.clock[index] = self.number(other_digits, 2)?;
                }
                self.read_fraction();
            }
            b'h' => {
                self.clock[0] = self.number(2, 2)?;
                self.rest = self.rest.strip_prefix(':')?;
                self.clock[1] = self.number(2, 2)?;
                // Seconds that could not be read, or a fraction of the minute.
                let more = self.rest.strip_prefix([':', '.']).map_or("", digits);
                more.is_empty().then_some(())?;
            }
            b'z' => {
                self.read_zone(default_zone, true);
                // Before a year, hours alone are an offset too.
                if self.zone.is_none()
                    && let Some((minutes, rest)) = zone::offset(self.rest.trim_start(), 2)
                {
                    (self.zone, self.rest) = (TimeZone::east(minutes), rest);
                }
                (self.may_be_a_number, self.may_be_a_word) = (false, false);
                if self.zone.is_none() && !self.has_ambiguous_zone {
                    self.rest = zone::after_any_name(self.rest).unwrap_or(self.rest);
                    self.has_unknown_zone = true;
                }
            }
            b' ' => self.rest = self.rest.strip_prefix([' ', '\t'])?.trim_start_matches(' '),
            literal => self.rest = self.rest.strip_prefix(char::from(literal))?,
        }
        Some(())
    }

    #[inline(always)]
    fn number(&mut self, digits_min: usize, digits_max: usize) -> Option<u32> {
        let (mut number, mut count) = (0, 0);
        while count < digits_max
            && let Some(digit @ b'0'..=b'9') = self.rest.as_bytes().get(count)
        {
            (number, count) = (number * 10 + u32::from(digit - b'0'), count + 1);
        }
        self.rest = &self.rest[count..];
        (count >= digits_min).then_some(number)
    }

    fn read_fraction(&mut self) {
        if let Some(rest) = self.rest.strip_prefix(['.', ',', ':'])
            && let fraction = digits(rest)
            && !fraction.is_empty()
            && (fraction.len() == 3 || !self.rest.starts_with(':'))
        {
            (self.fraction, self.rest) = (fraction, &rest[fraction.len()..]);
        }
    }

    fn read_zone(&mut self, default: TimeZone, may_be_words: bool) {
        let word = self
            .rest
            .strip_prefix([' ', '\u{202f}'])
            .unwrap_or(self.rest);
        if let Some((is_afternoon, rest)) = half_of_day(word).filter(|_| may_be_words) {
            self.rest = rest;
            self.clock[0] = match (self.clock[0], is_afternoon) {
                (12, false) => 0,
                (hour @ 1..12, true) => hour + 12,
                (hour, _) => hour,
            };
        }
        let reading = self.year.and_then(|year| {
            let [hour, minute, _] = self.clock;
            NaiveDate::from_ymd_opt(year as i32, self.month, self.day)?.and_hms_opt(hour, minute, 0)
        });
        if let Some(stated) = zone::read(self.rest, default, may_be_words, reading) {
            (self.zone, self.rest) = (stated.zone, stated.rest);
            self.may_be_a_number = stated.may_be_a_number;
            self.may_be_a_word = stated.may_be_a_word;
            self.has_ambiguous_zone = stated.zone.is_none();
        }
    }
}

/// Whether the `text` begins with `PM` and not `AM`, and what follows that.
fn half_of_day(text: &str) -> Option<(bool, &str)> {
    let (is_afternoon, spellings) = match text.as_bytes().first()? {
        b'A' => (false, ["AM", "A.M.", "A. M."]),
        b'a' => (false, ["am", "a.m.", "a. m."]),
        b'P' => (true, ["PM", "P.M.", "P. M."]),
        b'p' => (true, ["pm", "p.m.", "p. m."]),
        _ => return None,
    };
    let rest = spellings.iter().find_map(|it| text.strip_prefix(it))?;
    zone::is_end(rest).then_some((is_afternoon, rest))
}

/// Whether `rest` goes on with nothing that the name or the address of a host could.
fn ends_a_word(rest: &str) -> bool {
    !(rest.trim_start_matches([':', '.', '-', '_'])).starts_with(char::is_alphanumeric)
}

fn month(text: &str) -> Option<(u32, &str)> {
    let short = text.as_bytes().first_chunk::<3>()?;
    let short = [
        short[0].to_ascii_uppercase(),
        short[1].to_ascii_lowercase(),
        short[2].to_ascii_lowercase(),
    ];
    let index = MONTHS
        .iter()
        .position(|it| it.as_bytes().first_chunk() == Some(&short))?;
    Some((
        index as u32 + 1,
        text.strip_prefix(MONTHS[index]).unwrap_or(&text[3..]),
    ))
}

/// The number that `digits` make if they are cut, or filled up with zeros, to `count`.
fn padded(digits: &str, count: usize) -> Option<Nanos> {
    let mut filled = digits.bytes().chain(std::iter::repeat(b'0')).take(count);
    filled.try_fold(0, |sum: Nanos, digit| {
        sum.checked_mul(10)?.checked_add((digit - b'0').into())
    })
}

/// Seconds, or milli-, micro- or nanoseconds, whichever puts it between 2001 and 2033.
fn unix(text: &str) -> Option<Stamp> {
    let whole = digits(text);
    let fraction = text[whole.len()..].strip_prefix('.').map_or("", digits);
    let bytes = whole.len() + fraction.len() + usize::from(!fraction.is_empty());
    let is_whole_field =
        zone::is_end(&text[bytes..]) && !text[bytes..].starts_with(['-', '/', '@']);
    let is_time = whole.starts_with('1') && [10, 13, 16, 19].contains(&whole.len());
    (is_time && is_whole_field).then(|| Stamp {
        time: padded(&[whole, fraction].concat(), 19),
        zone: Zone::None,
        is_local: false,
        again: None,
        form: UNIX,
        has_fraction: !fraction.is_empty(),
        is_exact: whole.len() + fraction.len() <= 19,
        bytes,
    })
}
