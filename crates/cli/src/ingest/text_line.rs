//! The time and the level of a line of plain text, if its start has them.

use std::sync::LazyLock;

use chrono::{DateTime, Datelike, FixedOffset, Month, NaiveDate, TimeDelta, Utc};
use regex::{Captures, Regex};
use stratum_model::{Level, Nanos};

use super::zone;

/// A time or a level further in is probably what the line is about.
const HEAD_BYTES: usize = 128;

/// A time without a year is in the latest year that puts it less than this after the text was
/// written. A line from a clock that is days ahead is so refused as too new, and stored when its
/// time has come, rather than first stored as a year old.
const AHEAD_MAX: TimeDelta = TimeDelta::days(30);

/// ISO 8601 and its relatives, a web server's, syslog's and glog's.
static TIMES: LazyLock<[Regex; 4]> = LazyLock::new(|| {
    let clock = r"(?<hour>\d\d):(?<minute>\d\d):(?<second>\d\d)(?:[.,](?<fraction>\d{1,9}))?";
    let offset = r"(?<zone>Z| ?[+-]\d\d:?\d\d)?";
    // Not in the other formats, where the next word may be the name of a host.
    let any_zone = format!(r"(?: ?(?<half>[AP]M|[ap]m)\b)?(?<zone>{})?", zone::PATTERN);
    let formats = [
        (
            r"(?<year>\d{4})[-/](?<month>\d\d)[-/](?<day>\d\d)[T ]",
            &*any_zone,
        ),
        (
            r"\[(?<day>\d\d)/(?<month>[A-Z][a-z]{2})/(?<year>\d{4}):",
            offset,
        ),
        (
            r"^(?:<\d+>)?(?<month>[A-Z][a-z]{2}) +(?<day>\d\d?) ",
            offset,
        ),
        (r"^[IWEF](?<month>\d\d)(?<day>\d\d) ", offset),
    ];
    formats.map(|(date, zone)| {
        Regex::new(&format!("(?-u){date}{clock}{zone}")).expect("the pattern is valid")
    })
});

/// All that may come before a line's own time. A time that follows anything else, such as a word or
/// `expires=`, is part of the message.
static BEFORE_TIME: LazyLock<Regex> = LazyLock::new(|| {
    let field = [
        // Numbers, addresses and punctuation; `[main]`; a colour; `key=value`; a level.
        r#"[^A-Za-z"]"#,
        r"\[[^\]]*\]",
        r"\x1b\[[\d;]*[mK]",
        r#"[\w.-]+=(?:"[^"]*"|[^\s"]*)\s"#,
        r"(?:[A-Z]|(?i:trace|debug|info|notice|warn|warning|error|severe|fatal|critical))\b",
    ]
    .join("|");
    let (container, key) = (
        r"[\w.-]+ +\| ",
        r"\b(?i:t|ts|time|timestamp|date|datetime)(?:=|: )",
    );
    let web_client = r"(?:\S+ )+- \S+ ";
    Regex::new(&format!(
        r#"^(?:(?:{container}|{field})*(?:{key})?"?|{web_client})$"#
    ))
    .expect("the pattern is valid")
});

/// In capitals, in brackets, or after `level=`. A plain "error" is only a word.
static LEVEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"(?-u)(?:\b(?:level|lvl)="?|\[)[A-Za-z]+\b|\b[A-Z]{3,9}\b|^[IWEF]\d{4} "#)
        .expect("the pattern is valid")
});

/// What a time that leaves out its zone or its year is taken to mean.
#[derive(Clone, Copy)]
pub struct Calendar {
    pub zone: FixedOffset,
    /// When the text was last written to. `None` is now, as for a pipe.
    pub written: Option<DateTime<Utc>>,
}

impl Calendar {
    pub fn find_time(self, line: &str) -> Option<Nanos> {
        let head = head(line);
        let found = TIMES.iter().filter_map(|pattern| {
            let mut times = pattern.captures_iter(head);
            times.find(|parts| is_header(&head[..parts.get_match().start()]))
        });
        let first = found.min_by_key(|parts| parts.get_match().start());
        (first.and_then(|parts| self.assemble(&parts)))
            .or_else(|| since_epoch(line.split(' ').next()?))
    }

    fn assemble(self, parts: &Captures) -> Option<Nanos> {
        let text = |name| parts.name(name).map(|part| part.as_str());
        let number = |name| text(name)?.parse::<u32>().ok();
        let month = number("month")
            .or_else(|| Some(text("month")?.parse::<Month>().ok()?.number_from_month()))?;
        let nanos = format!("{:0<9}", text("fraction").unwrap_or_default())
            .parse()
            .ok()?;
        let zone = text("zone").map_or(Some(self.zone), |it| zone::read(it, self.zone))?;
        let hour = match (number("hour")?, text("half")) {
            (12, Some("AM" | "am")) => 0,
            (hour @ 1..12, Some("PM" | "pm")) => hour + 12,
            (hour, _) => hour,
        };
        let in_year = |year| {
            let day = NaiveDate::from_ymd_opt(year, month, number("day")?)?;
            day.and_hms_nano_opt(hour, number("minute")?, number("second")?, nanos)?
                .and_local_timezone(zone)
                .single()
        };
        let latest = || {
            let written = self.written.unwrap_or_else(Utc::now);
            let years = [1, 0, -1].map(|ahead| written.year() + ahead);
            years
                .into_iter()
                .filter_map(in_year)
                .find(|&time| time < written + AHEAD_MAX)
        };
        number("year")
            .map_or_else(latest, |year| in_year(year as i32))?
            .timestamp_nanos_opt()
            .filter(|&time| time > 0)
    }
}

/// An indented line carries on the message of the one above.
fn is_header(before_time: &str) -> bool {
    let is_indented = before_time.starts_with([' ', '\t']) && !before_time.contains('[');
    !is_indented && BEFORE_TIME.is_match(before_time)
}

/// Seconds, or milli-, micro- or nanoseconds, whichever puts it between 2001 and 2033.
fn since_epoch(number: &str) -> Option<Nanos> {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let is_time = whole.starts_with('1') && [10, 13, 16, 19].contains(&whole.len());
    is_time.then(|| {
        format!("{:0<19.19}", [whole, fraction].concat())
            .parse()
            .ok()
    })?
}

pub fn find_level(line: &str) -> Option<Level> {
    LEVEL
        .find_iter(head(line))
        .find_map(|found| match found.as_str() {
            glog if glog.ends_with(' ') => Some(Level::ALL[2 + "IWEF".find(&glog[..1])?]),
            word => Level::from_text(word.rsplit(['=', '"', '[']).next()?),
        })
}

fn head(line: &str) -> &str {
    &line[..line.floor_char_boundary(HEAD_BYTES)]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(line: &str, time: &str, level: &str) {
        let calendar = Calendar {
            zone: "+01:00".parse().unwrap(),
            written: "2027-01-02T00:00:00Z".parse().ok(),
        };
        let found = calendar
            .find_time(line)
            .map(|it| DateTime::from_timestamp_nanos(it).naive_utc().to_string());
        assert_eq!(
            (
                found.as_deref().unwrap_or(""),
                find_level(line).map_or("", Level::name)
            ),
            (time, level),
            "{line}"
        );
    }

    #[test]
    fn a_time_may_follow_the_fields_of_a_header() {
        for before in [
            "<30>1 ",
            "(W) ",
            "I, [",
            "[main] [7] ",
            "\x1b[2Kweb-1  | ",
            "# Time: ",
            r#"logger=http msg="since 2020-01-01 00:00:00" t="#,
        ] {
            check(
                &format!("{before}2027-01-01T04:00:00Z up"),
                "2027-01-01 04:00:00",
                "",
            );
        }
        check(
            "ERROR    2027-01-01T04:00:00Z down",
            "2027-01-01 04:00:00",
            "ERROR",
        );
        check(
            "shop.example ::1 - ann [01/Jan/2027:04:00:00 +0000]",
            "2027-01-01 04:00:00",
            "",
        );
    }

    #[test]
    fn a_date_in_the_message_is_not_the_time_of_the_line() {
        for before in [
            "card expired on ",
            "12:00:01 [main] renewed since ",
            "[session of ",
            "user=7 expires=",
            r#"msg=""#,
            "job finished time=",
            "\t",
            "Fri Jan  1 04:00:00 2027 last seen ",
        ] {
            check(&format!("{before}2019-05-05 10:00:00"), "", "");
        }
        check(
            "replaying the request of [05/May/2019:10:00:00 +0000]",
            "",
            "",
        );
    }

    #[test]
    fn a_stated_zone_and_half_of_the_day_are_obeyed() {
        for (stated, utc) in [
            ("11:00:00+02 up", "09:00"),
            ("11:00:00.000 -03 [77] up", "14:00"),
            ("11:00:00 UTC up", "11:00"),
            ("11:00:00 GMT+2 up", "09:00"),
            ("11:00:00 GMT+0530 up", "05:30"),
            ("11:00:00 UTC-3:30 up", "14:30"),
            ("11:00:00 UTC +02:00 up", "09:00"),
            ("03:00:00 PST up", "11:00"),
            ("11:00:00 PM up", "22:00"),
            ("12:00:00 PM CEST up", "10:00"),
            ("12:00:00am -05:00 up", "05:00"),
            // These are in the default zone.
            ("11:00:00 -12 degrees", "10:00"),
            ("11:00:00 GET /", "10:00"),
            ("11:00:00 ESTABLISHED", "10:00"),
            ("11:00:00 AMQP is up", "10:00"),
            ("11:00:00 IST up", "10:00"),
        ] {
            check(
                &format!("2027-01-01 {stated}"),
                &format!("2027-01-01 {utc}:00"),
                "",
            );
        }
        check("Jan  1 11:00:00 pm cron", "2027-01-01 10:00:00", "");
    }

    #[test]
    fn knows_the_common_formats() {
        check(
            "2027-01-01T04:00:00.123456789Z INFO up",
            "2027-01-01 04:00:00.123456789",
            "INFO",
        );
        check(
            "[2027-01-01 04:00:00,5] [main] WARNING since 2020-01-01 00:00:00",
            "2027-01-01 03:00:00.500",
            "WARN",
        );
        check(
            "2027/01/01 04:00:00 [error] 7#7: GET /",
            "2027-01-01 03:00:00",
            "ERROR",
        );
        check(
            r#"time="2027-01-01T04:00:00-02:00" level=debug"#,
            "2027-01-01 06:00:00",
            "DEBUG",
        );
        check(
            r#"10.0.0.1 - - [01/Jan/2027:04:00:00 -0700] "GET /error""#,
            "2027-01-01 11:00:00",
            "",
        );
        check(
            "Dec 31 23:00:00 web-1 sshd[7]: an error",
            "2026-12-31 22:00:00",
            "",
        );
        check("<13>Jan  1 04:00:00 web-1 cron", "2027-01-01 03:00:00", "");
        check(
            "E0101 04:00:00.000001 7 main.go:1] INFO",
            "2027-01-01 03:00:00.000001",
            "ERROR",
        );
        check("1798776000.25 FATAL", "2027-01-01 04:00:00.250", "FATAL");
        check("1798776000250", "2027-01-01 04:00:00.250", "");
        check("2027-13-01 04:00:00 INFORMED", "", "");
        check("    at Main.run(Main.java:12)", "", "");
    }
}
