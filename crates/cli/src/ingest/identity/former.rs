//! How the loaders up to commit c796b1d read a line, as far as that was part of its identity.
//!
//! They left the node to know a log by its service, uid, time and body. To find what they stored,
//! this works those out as they did, mistakes included. Nothing that is stored comes from here.
//!
//! Invariant: it never changes, and uses nothing of the parser. A change would store files again.

use std::{mem, sync::LazyLock};

use chrono::{DateTime, Datelike, FixedOffset, Month, NaiveDate, TimeDelta, Utc};
use regex::{Captures, Regex};
use serde_json::Value;
use stratum_logparse::members::Members;
use stratum_model::Nanos;

use crate::ingest::source::without_break;

const TIME_KEYS: &str = "time timestamp @timestamp ts @t asctime date";
const MESSAGE_KEYS: &str = "message msg body log event @m";
const SERVICE_KEYS: &str = "service.name service service_name";
/// Minutes east of UTC. Of two, `--zone` chose, or else the first counted.
const ZONES: &str = "UTC=0 GMT=0 WET=0 CET=60 BST=60 WEST=60 WAT=60 CEST=120 EET=120 SAST=120 \
    EEST=180 MSK=180 IDT=180 PKT=300 WIB=420 HKT=480 SGT=480 AWST=480 JST=540 KST=540 ACST=570 \
    AEST=600 ACDT=630 AEDT=660 NZST=720 NZDT=780 EDT=-240 EST=-300 CDT=-300 CDT=-240 MDT=-360 \
    MST=-420 PDT=-420 PST=-480 PST=480 AKDT=-480 AKST=-540 HST=-600";
/// A shorter line of JSON never made a record so large that it was stored as text.
const MAYBE_TEXT_BYTES: usize = 128 << 10;

static TIMES: LazyLock<[Regex; 4]> = LazyLock::new(|| {
    let clock = r"(?<h>\d\d):(?<min>\d\d):(?<s>\d\d)(?:[.,](?<fraction>\d{1,9}))?";
    let offset = r"(?<zone>Z| ?[+-]\d\d:?\d\d)?";
    let named = concat!(
        r"(?: ?(?<half>[AP]M|[ap]m)\b)?",
        r"(?<zone>Z| ?[+-]\d\d:?\d\d|[+-](?:0\d|1[0-4])\b| [+-](?:0\d|1[0-4])(?: \[|$)",
        r"| ?(?:UTC|GMT)(?:[+-]\d\d?(?::?\d\d)?| [+-]\d\d:?\d\d)\b| ?[A-Z]{3,4}\b)?"
    );
    [
        format!(r"(?-u)(?<y>\d{{4}})[-/](?<m>\d\d)[-/](?<d>\d\d)[T ]{clock}{named}"),
        format!(r"(?-u)\[(?<d>\d\d)/(?<m>[A-Z][a-z]{{2}})/(?<y>\d{{4}}):{clock}{offset}"),
        format!(r"(?-u)^(?:<\d+>)?(?<m>[A-Z][a-z]{{2}}) +(?<d>\d\d?) {clock}{offset}"),
        format!(r"(?-u)^[IWEF](?<m>\d\d)(?<d>\d\d) {clock}{offset}"),
    ]
    .map(|it| Regex::new(&it).expect("the pattern is valid"))
});

static HEADER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = concat!(
        r#"^(?:(?:[\w.-]+ +\| |[^A-Za-z"]|\[[^\]]*\]|\x1b\[[\d;]*[mK]|[\w.-]+=(?:"[^"]*"|[^\s"]*)\s"#,
        r"|(?:[A-Z]|(?i:trace|debug|info|notice|warn|warning|error|severe|fatal|critical))\b)*",
        r#"(?:\b(?i:t|ts|time|timestamp|date|datetime)(?:=|: ))?"?|(?:\S+ )+- \S+ )$"#
    );
    Regex::new(pattern).expect("the pattern is valid")
});

/// What they made of one line.
#[derive(Debug, PartialEq)]
pub struct FormerLog {
    /// 0 if it had none, or its year was guessed.
    pub time: Nanos,
    /// As commit 646a48f and older read it, which ignored `PM` and most zones.
    pub misread_time: Nanos,
    /// The service, if the line names one, and the body. A huge line of JSON may have had either of two.
    pub contents: Vec<(Option<String>, String)>,
    /// The line's own `log.record.uid`, which took the place of the loader's.
    pub uid: Option<Value>,
}

pub struct FormerReader {
    zone: FixedOffset,
    /// Of the file. A missing year was guessed from it.
    written: DateTime<Utc>,
    /// For either reading: the last time that was stated, and how many lines have had it since.
    last: [(Nanos, Nanos); 2],
    is_within_line: bool,
}

impl FormerReader {
    pub fn new(zone: FixedOffset, written: Nanos) -> Self {
        Self {
            zone,
            written: DateTime::from_timestamp_nanos(written),
            last: [(0, 0); 2],
            is_within_line: false,
        }
    }

    /// Must be given every piece of the file. `None` if they took it for blank.
    pub fn next(&mut self, piece: &[u8]) -> Option<FormerLog> {
        let goes_on = mem::replace(&mut self.is_within_line, !piece.ends_with(b"\n"));
        let line = without_break(piece);
        if line.is_empty() || (!goes_on && line.trim_ascii().is_empty()) {
            return None;
        }
        let line = String::from_utf8_lossy(line);
        let (mut contents, mut uid) = (Vec::new(), None);
        let stated = if goes_on {
            None
        } else if let Ok(object) = serde_json::from_str(&line) {
            let mut fields = Vec::new();
            flatten("", object, 1, &mut (256 << 10), &mut fields);
            let values = |keys: &'static str| {
                let value = |key| Some(scalar(fields.iter().find(|it| it.0 == key)?.1));
                keys.split(' ').filter_map(value)
            };
            let text = |keys| values(keys).find_map(|it| Some(it.as_str()?.to_owned()));
            let message = text(MESSAGE_KEYS).map(|it| it.trim_end_matches(['\r', '\n']).into());
            contents.push((
                text(SERVICE_KEYS),
                message.unwrap_or_else(|| line.to_string()),
            ));
            uid = values("log.record.uid").next();
            values(TIME_KEYS).find_map(|it| match it {
                Value::String(text) => self.times_in(&text),
                other => self.times_in(&other.to_string()),
            })
        } else {
            self.times_in(&line)
        };
        if contents.is_empty() || line.len() >= MAYBE_TEXT_BYTES {
            contents.push((None, line.into_owned()));
        }
        let [time, misread_time] = [0, 1].map(|reading| {
            let (last, repeats) = &mut self.last[reading];
            match stated.map(|it| it[reading]).filter(|it| it != last) {
                Some(time) => (*last, *repeats) = (time, 0),
                None => *repeats += 1,
            }
            if *last == 0 {
                0
            } else {
                last.saturating_add(*repeats)
            }
        });
        Some(FormerLog {
            time,
            misread_time,
            contents,
            uid,
        })
    }

    /// Under either reading.
    fn times_in(&self, line: &str) -> Option<[Nanos; 2]> {
        let head = &line[..line.floor_char_boundary(128)];
        let start = |parts: &Captures| parts.get_match().start();
        let found = (TIMES.iter()).filter_map(|it| {
            it.captures_iter(head)
                .find(|it| is_header(&head[..start(it)]))
        });
        let dated = found.min_by_key(start).and_then(|parts| {
            let [zone, half] = ["zone", "half"].map(|name| parts.name(name).map(|it| it.as_str()));
            let time = self.time_of(&parts, zone, half)?;
            let digits = |zone: &str| zone.bytes().filter(u8::is_ascii_digit).count();
            let is_plain = |it| it == "Z" || (digits(it) == 4 && !it.contains(['U', 'G']));
            Some(match half.is_none() && zone.is_none_or(is_plain) {
                true => [time; 2],
                false => [time, self.time_of(&parts, None, None).unwrap_or(time)],
            })
        });
        dated.or_else(|| {
            let word = line.split(' ').next()?;
            let (whole, fraction) = word.split_once('.').unwrap_or((word, ""));
            (whole.starts_with('1') && matches!(whole.len(), 10 | 13 | 16 | 19)).then_some(())?;
            Some(
                [format!("{:0<19.19}", [whole, fraction].concat())
                    .parse()
                    .ok()?; 2],
            )
        })
    }

    fn time_of(&self, parts: &Captures, zone: Option<&str>, half: Option<&str>) -> Option<Nanos> {
        let number = |name| parts.name(name)?.as_str().parse::<u32>().ok();
        let month = number("m").or_else(|| Some(parts["m"].parse::<Month>().ok()? as u32 + 1))?;
        let hour = match (number("h")?, half.map(|it| it.starts_with(['P', 'p']))) {
            (12, Some(false)) => 0,
            (hour @ 1..12, Some(true)) => hour + 12,
            (hour, _) => hour,
        };
        let fraction = parts.name("fraction").map_or("", |it| it.as_str());
        let nanos = format!("{fraction:0<9}").parse().ok()?;
        let zone = zone.map_or(Some(self.zone), |it| self.zone_named(it))?;
        let in_year = |year: i32| {
            let day = NaiveDate::from_ymd_opt(year, month, number("d")?)?;
            let local = day.and_hms_nano_opt(hour, number("min")?, number("s")?, nanos)?;
            local.and_local_timezone(zone).single()
        };
        let guesses = (-1..=1).filter_map(|ahead| in_year(self.written.year() + ahead));
        let time = match number("y") {
            Some(year) => in_year(year as i32),
            None => guesses
                .filter(|it| *it < self.written + TimeDelta::days(30))
                .max(),
        };
        let time = time?.timestamp_nanos_opt()?;
        (time > 0).then(|| number("y").map_or(0, |_| time))
    }

    fn zone_named(&self, text: &str) -> Option<FixedOffset> {
        let text = text.trim_matches([' ', '[']);
        if let Some(at) = text.find(['+', '-']) {
            let digits = text[at + 1..].replace(':', "");
            let digits = if digits.len() > 2 {
                digits
            } else {
                digits + "00"
            };
            return format!("{}{digits:0>4}", &text[at..=at]).parse().ok();
        }
        let name = if text == "Z" { "UTC" } else { text };
        let zones = ZONES.split(' ').filter_map(|it| {
            let minutes: i32 = it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()?;
            FixedOffset::east_opt(minutes * 60)
        });
        let chosen = zones.min_by_key(|it| *it != self.zone);
        chosen.or(Some(self.zone))
    }
}

/// Whether a time that follows this is the line's own.
pub fn is_header(before: &str) -> bool {
    (before.contains('[') || !before.starts_with([' ', '\t'])) && HEADER.is_match(before)
}

fn flatten<'l>(
    prefix: &str,
    object: Members<'l>,
    depth: usize,
    budget: &mut usize,
    fields: &mut Vec<(String, &'l str)>,
) {
    for (key, value) in object.0 {
        let key = [prefix, &key].concat();
        let inner = (depth < 4 && value.get().starts_with('{'))
            .then(|| serde_json::from_str::<Members>(value.get()).ok());
        let cost = |inner: &Members| (key.len() + 1) * inner.0.len();
        match inner
            .flatten()
            .filter(|it| (1..=*budget).contains(&cost(it)))
        {
            Some(inner) => {
                *budget -= cost(&inner);
                flatten(&format!("{key}."), inner, depth + 1, budget, fields);
            }
            None if value.get() == "null" => {}
            None => fields.push((key, value.get())),
        }
    }
}

fn scalar(json: &str) -> Value {
    match serde_json::from_str(json) {
        Ok(Value::Number(number)) if number.to_string() == json => number.into(),
        Ok(value @ (Value::String(_) | Value::Bool(_))) => value,
        _ => json.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In minutes from 2027-01-01 in UTC, and nanoseconds beyond those.
    fn at(minutes: Nanos, nanos: Nanos) -> Nanos {
        (1_798_761_600 + 60 * minutes) * 1_000_000_000 + nanos
    }

    #[test]
    fn the_former_reading_never_changes() {
        let mut reader = FormerReader::new("+01:00".parse().unwrap(), at(0, 0));
        for (line, time, misread_time) in [
            ("banner", 0, 0),
            ("2027-01-01 04:00:00 up", at(180, 0), at(180, 0)),
            ("  at 2027-01-01 05:00:00", at(180, 1), at(180, 1)),
            ("[main] 2027/01/01 04:00:00 up", at(180, 2), at(180, 2)),
            ("2027-01-01T04:00:00.000000007Z", at(240, 7), at(240, 7)),
            ("2027-01-01 04:00:00 PM CEST", at(840, 0), at(180, 0)),
            ("2027-01-01 05:00:00 GMT-3:30", at(510, 0), at(240, 0)),
            ("2027-01-01 06:00:00+02", at(240, 0), at(300, 0)),
            (
                "::1 - - [01/Jan/2027:04:00:00 -0700]",
                at(660, 0),
                at(660, 0),
            ),
            ("1798761660 bytes", at(1, 0), at(1, 0)),
            (r#"{"time":"soon","ts":1798761720000}"#, at(2, 0), at(2, 0)),
            ("2027-01-01  9:00:00 MariaDB", at(2, 1), at(2, 1)),
            ("Jan  1 04:00:00 cron", 0, 0),
            ("  at main", 0, 0),
        ] {
            let log = reader.next(format!("{line}\n").as_bytes()).unwrap();
            assert_eq!((log.time, log.misread_time), (time, misread_time), "{line}");
            assert_eq!(log.contents, [(None, line.to_owned())]);
        }
        let line = br#"{"msg":1,"event":"up\n","service":{"name":"pay"},"log.record.uid":7}"#;
        let log = reader.next(line).unwrap();
        assert_eq!(log.contents, [(Some("pay".into()), "up".into())]);
        assert_eq!(log.uid, Some(7.into()));
    }
}
