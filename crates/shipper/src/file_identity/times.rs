//! What the times in a text prove about it.
//!
//! - It is **unique** once its dated lines have had [`FRACTIONS`] different fractions of a second.
//!   No other program writes such text, not even a replica in lockstep. Text whose lines have had
//!   [`EVENTS`] different seconds and messages before that is in whole seconds, and never unique.
//! - It is **timed** once it has two different dates with times, or [`FRACTIONS`] different times of
//!   day to the millisecond. Its own writer does not write it again. One date may be a banner's.
//!
//! Invariant: the line at which text becomes unique never changes, since the uids depend on it. So this
//! has its own notion of a time. The parser's, which knows more layouts, can only make text timed.

use std::{collections::HashSet, sync::LazyLock};

use chrono::{Offset, Utc};
use regex::Regex;
use stratum_logparse::{Calendar, Message, TimeZone};
use stratum_model::{DAY, Nanos, SECOND};

const FRACTIONS: usize = 8;
const EVENTS: usize = 64;
const MILLISECOND_DIGITS: usize = 3;
/// Times of day that begin earlier may be those of a stopwatch, which a rerun can repeat.
const STOPWATCH_SECONDS: u64 = 60;
const DAY_SECONDS: u64 = 86_400;
/// July 2017. Counters that begin at 1000000000 read as 2001.
const DOUBTFUL_TIME_MIN: Nanos = 1_500_000_000 * SECOND;
/// In plain text, a time that begins further in is part of the message.
const HEADER_BYTES_MAX: usize = 128;
/// The parser is asked no more once it has found no time in so many lines, since it is slow.
const UNDATED_LINES_MAX: usize = 4096;

/// A time of day with any date before it, or a Unix time.
static TIME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = concat!(
        r"(?-u)(?<date>\d{1,4}[-/.]\d\d?[-/.]\d{1,4}(?:T|,? +)|\d\d?[-/ ][A-Z][a-z]{2}[-/ ]\d{4}[: ]",
        r"|(?:[A-Z][a-z]{2} )?[A-Z][a-z]{2} +\d\d?,? (?:\d{4} )?|[IWEF]\d{4,8} )?",
        r"(?<h>\d\d?):(?<min>\d\d):(?<s>\d\d)",
        // After a comma, digits may be the next column.
        r#"(?:\.(?<fraction>\d+)|,(?<millis>\d{3}|\d{6,9})[-+ \t|:;)\]"Z])?"#,
        r"|\b(?<unix>1[5-9]\d{8})(?:\.(?<decimals>\d+)|(?<digits>(?:\d{3}){0,3}))\b"
    );
    Regex::new(pattern).expect("the pattern is valid")
});
static TIME_KEY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#""(?i:@?timestamp|time|ts|@?t|asctime|\$?date|datetime|time_local)" *: *"?"#)
        .expect("the pattern is valid")
});
/// What may come before a line's own time.
static HEADER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = concat!(
        r#"^(?:(?:[\w.-]+ +\| |[^A-Za-z"]|\[[^\]]*\]|\x1b\[[\d;]*[mK]|[\w.-]+=(?:"[^"]*"|[^\s"]*)\s"#,
        r"|(?:[A-Z]|(?i:trace|debug|info|notice|warn|warning|error|severe|fatal|critical))\b)*",
        r#"(?:\b(?i:t|ts|time|timestamp|date|datetime)(?:=|: ))?"?|(?:\S+ )+- \S+ )$"#
    );
    Regex::new(pattern).expect("the pattern is valid")
});

/// Of the lines so far.
#[derive(Clone, Default)]
pub struct Times {
    fractions: HashSet<String>,
    /// The times and the messages of the lines that were new in both.
    event_times: HashSet<String>,
    event_messages: HashSet<blake3::Hash>,
    last_bare_number: Option<u64>,
    first_time_of_day: Option<u64>,
    times_of_day: HashSet<String>,
    has_second_date: bool,
    first_parsed_time: Option<Nanos>,
    last_doubtful_time: Option<Nanos>,
    undated_lines: usize,
    layout: Layout,
    /// Of the times of an indented array's objects.
    fractions_in_array: HashSet<Nanos>,
}

/// Whether the text is an indented JSON array, which has a line for each member of an object.
#[derive(Clone, Copy, Default)]
enum Layout {
    #[default]
    Unknown,
    /// With the indentation of its objects' own members, once one has come.
    Array(Option<usize>),
    Lines,
}

impl Layout {
    /// Notes the next `line`. If that is an object's own member, gives an object of it alone.
    fn object_of(&mut self, line: &str) -> Option<String> {
        let text = line.trim_start_matches('\u{feff}').trim();
        match self {
            _ if text.is_empty() => {}
            Self::Unknown if ["[", "[{", "[ {"].contains(&text) => *self = Self::Array(None),
            Self::Unknown => *self = Self::Lines,
            Self::Array(own) if text.starts_with('"') => {
                let indentation = line.len() - line.trim_start().len();
                let is_own = *own.get_or_insert(indentation) == indentation;
                return is_own.then(|| format!("{{{}}}", text.trim_end_matches(',')));
            }
            Self::Array(_) | Self::Lines => {}
        }
        None
    }
}

/// A line's own time.
struct Time<'l> {
    has_date: bool,
    /// It has no key, and could be a size or a checksum.
    is_bare_number: bool,
    /// Since midnight, or since 1970.
    seconds: u64,
    text: &'l str,
    /// Without trailing zeros.
    fraction: &'l str,
    /// What comes before it, and after.
    message: [&'l str; 2],
}

impl Times {
    pub fn is_unique(&self) -> bool {
        self.fractions.len() == FRACTIONS
    }

    /// Whether it is an indented array that would be unique with each object on one line. No uid depends on this.
    pub fn is_unique_array(&self) -> bool {
        self.fractions_in_array.len() == FRACTIONS
    }

    pub fn is_timed(&self) -> bool {
        self.has_second_date || self.times_of_day.len() == FRACTIONS
    }

    pub fn add(&mut self, line: &[u8]) {
        if self.is_unique() || self.event_times.len() == EVENTS {
            return;
        }
        let line = String::from_utf8_lossy(line);
        let line = line.trim_start_matches('\0');
        let object = self.layout.object_of(line);
        match time_of(line) {
            Some(time) if time.has_date => return self.add_date(&time),
            Some(time) => self.add_time_of_day(&time),
            None => {}
        }
        let is_member = object.is_some() && !self.is_unique_array();
        if (is_member || !self.is_timed()) && self.undated_lines < UNDATED_LINES_MAX {
            let time = self.add_parsed_time(object.as_deref().unwrap_or(line));
            let fraction = time
                .map(|it| it % SECOND)
                .filter(|it| is_member && *it != 0);
            self.fractions_in_array.extend(fraction);
        }
    }

    fn add_parsed_time(&mut self, line: &str) -> Option<Nanos> {
        let calendar = Calendar {
            zone: TimeZone::Offset(Utc.fix()),
            date_order: None,
            written: None,
        };
        let Message {
            time,
            doubtful_time,
            ..
        } = Message::read(line, calendar);
        // As for a bare number, which two sizes or ids seldom imitate.
        let borne_out = doubtful_time.filter(|&time| {
            let last = self.last_doubtful_time.replace(time);
            time >= DOUBTFUL_TIME_MIN && last.is_some_and(|it| (time - it).abs() <= DAY)
        });
        match time.or(borne_out) {
            Some(time) => {
                self.has_second_date |= *self.first_parsed_time.get_or_insert(time) != time
            }
            None => self.undated_lines += 1,
        }
        time
    }

    fn add_date(&mut self, time: &Time) {
        if time.is_bare_number {
            let last = self.last_bare_number.replace(time.seconds);
            if last.is_none_or(|it| it.abs_diff(time.seconds) > DAY_SECONDS) {
                return;
            }
        }
        if !time.fraction.is_empty() {
            self.fractions.insert(time.fraction.to_owned());
        }
        if !self.event_times.contains(time.text) {
            self.has_second_date |= !self.event_times.is_empty();
            let message = blake3::hash(time.message.concat().as_bytes());
            if self.event_messages.insert(message) {
                self.event_times.insert(time.text.to_owned());
            }
        }
    }

    fn add_time_of_day(&mut self, time: &Time) {
        let first = *self.first_time_of_day.get_or_insert(time.seconds);
        if first >= STOPWATCH_SECONDS
            && time.fraction.len() >= MILLISECOND_DIGITS
            && self.times_of_day.len() < FRACTIONS
        {
            self.times_of_day.insert(time.text.to_owned());
        }
    }
}

fn time_of(line: &str) -> Option<Time<'_>> {
    let parts = if line.starts_with('{') {
        let key = TIME_KEY.find(line)?;
        (TIME.captures_at(line, key.end())).filter(|it| it.get_match().start() == key.end())?
    } else {
        let head = &line[..line.floor_char_boundary(2 * HEADER_BYTES_MAX)];
        TIME.captures_iter(head)
            .find(|parts| match parts.get_match().start() {
                0 => true,
                start => {
                    start < HEADER_BYTES_MAX
                        && parts.name("unix").is_none()
                        && is_header(&head[..start])
                }
            })?
    };
    let any = |names: &[&str]| names.iter().find_map(|it| parts.name(it));
    let (time, fraction) = (
        parts.get_match(),
        any(&["fraction", "millis", "decimals", "digits"]),
    );
    let number = |name| parts.name(name)?.as_str().parse::<u64>().ok();
    let clock = || Some(number("h")? * 3600 + number("min")? * 60 + number("s")?);
    Some(Time {
        has_date: any(&["date", "unix"]).is_some(),
        is_bare_number: number("unix").is_some() && time.start() == 0,
        seconds: number("unix").or_else(clock)?,
        text: time.as_str(),
        fraction: fraction.map_or("", |it| it.as_str().trim_end_matches('0')),
        message: [&line[..time.start()], &line[time.end()..]],
    })
}

fn is_header(before: &str) -> bool {
    (before.contains('[') || !before.starts_with([' ', '\t'])) && HEADER.is_match(before)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of 400 lines the text is unique, and timed.
    #[track_caller]
    fn check(line: impl Fn(usize, &str) -> String, unique: Option<usize>, timed: Option<usize>) {
        let (mut times, mut found) = (Times::default(), (None, None));
        for n in 0..400 {
            times.add(line(n, &format!("04:{:02}:{:02}", n / 60, n % 60)).as_bytes());
            found.0 = found.0.or(times.is_unique().then_some(n + 1));
            found.1 = found.1.or(times.is_timed().then_some(n + 1));
        }
        assert_eq!(found, (unique, timed));
    }

    /// Unique it cannot become, since the uids of stored files depend on that.
    #[test]
    fn an_indented_array_is_timed_by_the_times_of_its_own_objects() {
        let array = |indentation: &'static str| {
            move |n: usize, at: &str| match n {
                0 => "[".to_owned(),
                1 => "  {".to_owned(),
                2 => r#"    "msg": "paid","#.to_owned(),
                _ => format!(r#"{indentation}"time": "2027-01-01T{at}.{n:03}Z","#),
            }
        };
        check(array("    "), None, Some(5));
        check(array("      "), None, None);
    }

    #[test]
    fn an_indented_array_is_known_only_by_the_load_state() {
        let object = |n| serde_json::json!({ "time": format!("2027-01-01T04:00:00.{n:03}Z") });
        let text = serde_json::to_string_pretty(&Vec::from_iter((0..100).map(object))).unwrap();
        let mut times = Times::default();
        text.lines().for_each(|it| times.add(it.as_bytes()));
        assert!(!times.is_unique());
    }

    #[test]
    fn where_text_becomes_unique_never_changes() {
        let unique = |line: fn(usize, &str) -> String| check(line, Some(9), Some(2));
        unique(|n, at| format!("2027-01-01T{at}.{n:03}Z up"));
        unique(|n, _| format!(r#"{{"level":30,"time":1798776000{n:03}}}"#));
        unique(|n, at| format!("1:M 01 Jan 2027 {at}.{n:03} * up"));
        unique(|n, at| format!("2027-01-01 {at},{n:03} up"));
        check(|n, _| format!("1798776000.{n:03} up"), Some(9), Some(3));

        let timed = |line: fn(usize, &str) -> String| check(line, None, Some(2));
        timed(|n, at| format!("[Fri Jan 01 {at} 2027] paid {n}"));
        timed(|n, at| format!("Jan  1 {at} shop: paid {n}"));
        timed(|n, at| format!("::1 - - [01/Jan/2027:{at} +0000] /{n}"));
        timed(|_, at| format!("2027-01-01 {at} idle"));
        timed(|n, at| format!("2027-01-01 {at}.{:03} paid {n}", n.saturating_sub(64)));
        timed(|n, at| {
            format!(
                "[pid: 7|app: 0|req: {n}/1] ::1 () {{38 vars in 696 bytes}} [Fri Jan  1 {at} 2027] GET /"
            )
        });
        timed(|n, at| {
            format!("host:10.0.0.1\tuser:bo\ttime:[01/Jan/2027:{at} +0000]\treq:GET /{n}")
        });
        timed(|n, at| format!("  812:20270101:{}.{n:03} up", at.replace(':', "")));
        timed(|_, at| format!("update-alternatives 2027-01-01 {at}: run with --auto vi"));
        timed(|n, at| format!("2027-01-01-{at} paid {n}"));
        check(
            |n, _| format!("[1798776{n:03}] HOST ALERT: db;UP"),
            None,
            Some(3),
        );
        check(
            |_, at| format!("270101 {} 148 INFO dfs.DataNode: up", at.replace(':', "")),
            None,
            Some(3),
        );
        check(|n, at| format!("{at}.123 [main] paid {n}"), None, Some(8));

        let neither = |line: fn(usize, &str) -> String| check(line, None, None);
        neither(|n, _| format!("00:00:01.{n:03} lap"));
        neither(|n, _| format!("2027-01-01 04:00:00,{n:03},ok"));
        neither(|n, _| format!("1000000000{n:03} paid"));
        neither(|n, _| format!("15{n:03}00000 a{n}.txt"));
        neither(|n, at| format!("{at} step {n}"));
        neither(|n, at| format!("{at}.{}00 step {n}", n % 10));
        neither(|n, at| format!("bill {n} is due 2027-01-01 {at}"));
    }
}
