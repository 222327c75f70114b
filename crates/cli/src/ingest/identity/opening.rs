//! The opening of a file: its lines as far as the one that makes its text *distinctive*, or all.
//!
//! Text is distinctive once it could not recur by chance: its lines' own dates and times have had
//! [`FRACTIONS`] different fractions of a second, or [`EVENTS`] lines have each differed from those
//! counted before both in their time and in the rest. Replicas that cron starts do write the same
//! few lines, or one line again and again, in the same seconds.
//!
//! Text that is not distinctive is *long* from its [`LONG_LINES`]th different line. A time without a
//! date may be a stopwatch's or a schedule's, so it makes no text distinctive. But [`CLOCK_TIMES`] fine
//! ones make it long, unless they began near zero, as a stopwatch's do.
//!
//! Invariant: where these two points lie depends on the text alone, and never changes, since the uids
//! depend on them. So this has its own notion of a time, and does not use the parser's.
//!
//! The other measures of an opening are only evidence between a file and a note, and may change. They do ask
//! the parser.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io::{self, ErrorKind},
    sync::LazyLock,
};

use blake3::Hasher;
use regex::Regex;
use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, SECOND};

use super::former::is_header;
use crate::ingest::source::{Source, without_break};

const FRACTIONS: usize = 8;
const EVENTS: usize = 64;
/// Times whose events have no more kinds of steps between them may be those of a timer.
const STEADY_STEPS_MAX: usize = 4;
const CLOCK_TIMES: usize = 16;
/// A fine time of day has so many significant decimals.
const FINE_DIGITS: usize = 3;
/// Times of day that begin earlier make no text long, since they may be a stopwatch's.
const HOUR_SECONDS: u64 = 3600;
/// But a stopwatch seldom shows nothing for so long, and a daily log does begin in hour 0.
const STOPWATCH_SECONDS: u64 = 60;
const DAY_SECONDS: u64 = 86_400;
const LONG_LINES: usize = 256;
/// So many first lines are hashed one by one, however short the opening is.
pub const HASHED_LINES_MIN: usize = 256;
const HASHED_LINES_MAX: usize = 1024;
/// In plain text, a time that begins further in is part of the message.
const HEADER_BYTES_MAX: usize = 128;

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

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Opening {
    /// Of the first whole lines.
    pub hashes: Vec<u32>,
    pub lines: u64,
    /// With one for each line break.
    pub bytes: u64,
    /// Of those bytes.
    pub digest: String,
    pub is_distinctive: bool,
    /// It is distinctive by its fractions of a second, which not even programs in lockstep share.
    #[serde(default)]
    pub is_fine: bool,
    /// It is distinctive by whole seconds at even steps, which programs in lockstep could share.
    #[serde(default)]
    pub is_steady: bool,
    /// It has fine times of day without dates, which are probably a clock's.
    #[serde(default)]
    pub has_clock: bool,
    /// How many lines it takes to be long, and their digest.
    pub long: Option<(u64, String)>,
    /// How many lines it takes to have one with a date and a time.
    pub dated_lines: Option<u64>,
    /// To have one whose date the parser is sure of, in whatever layout.
    #[serde(skip)]
    pub stated_lines: Option<u64>,
    /// To have two different events with those, which no banner has.
    #[serde(skip)]
    pub history_lines: Option<u64>,
    /// To have its clock.
    #[serde(skip)]
    pub clock_lines: Option<u64>,
    /// To have fractions of a second that could not recur, though they do not make it distinctive.
    #[serde(skip)]
    pub unique_lines: Option<u64>,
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
    rest: [&'l str; 2],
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
        rest: [&line[..time.start()], &line[time.end()..]],
    })
}

fn hash_of(line: &[u8]) -> u32 {
    u32::from_le_bytes(blake3::hash(line).as_bytes().as_chunks().0[0])
}

fn digest(hasher: &Hasher) -> String {
    hasher.finalize().to_hex()[..32].to_owned()
}

/// What the times of a text have shown so far.
#[derive(Default)]
struct Variety {
    fractions: HashSet<String>,
    times: HashSet<String>,
    rests: HashSet<blake3::Hash>,
    /// From each counted event to the next, in seconds and in lines with times.
    steps: HashSet<(u64, u64)>,
    last_event: Option<u64>,
    lines_since: u64,
    last_number: Option<u64>,
    clock_times: HashSet<String>,
    first_time_of_day: Option<u64>,
    /// In milliseconds, from each time of day to the next. A timer's are of a few kinds.
    clock_steps: HashSet<u64>,
    last_clock: Option<u64>,
    clock_fractions: HashSet<String>,
    /// Of the times that the parser reads, in nanoseconds.
    stated_fractions: HashSet<Nanos>,
}

impl Variety {
    /// Returns whether it is a date and a time.
    fn add(&mut self, time: &Time) -> bool {
        if !time.has_date {
            self.add_time_of_day(time);
            return false;
        }
        if time.is_bare_number {
            let last = self.last_number.replace(time.seconds);
            if last.is_none_or(|it| it.abs_diff(time.seconds) > DAY_SECONDS) {
                return false;
            }
        }
        if !time.fraction.is_empty() {
            self.fractions.insert(time.fraction.to_owned());
        }
        self.lines_since += 1;
        let rest = || blake3::hash(time.rest.concat().as_bytes());
        if !self.times.contains(time.text) && self.rests.insert(rest()) {
            self.times.insert(time.text.to_owned());
            let lines = std::mem::take(&mut self.lines_since);
            let last = self.last_event.replace(time.seconds);
            self.steps
                .extend(last.map(|it| (it.abs_diff(time.seconds), lines)));
        }
        true
    }

    fn add_time_of_day(&mut self, time: &Time) {
        let first = *self.first_time_of_day.get_or_insert(time.seconds);
        if self.clock_fractions.len() < FRACTIONS && !time.fraction.is_empty() {
            self.clock_fractions.insert(time.fraction.to_owned());
        }
        if first < STOPWATCH_SECONDS || time.fraction.len() < FINE_DIGITS {
            return;
        }
        if self.clock_times.len() < CLOCK_TIMES {
            self.clock_times.insert(time.text.to_owned());
        }
        let clock = time.seconds * 1000 + time.fraction[..FINE_DIGITS].parse().unwrap_or(0);
        let last = self.last_clock.replace(clock);
        if !self.is_unique() {
            self.clock_steps.extend(last.map(|it| it.abs_diff(clock)));
        }
    }

    fn has_clock(&self) -> bool {
        let is_varied = self.clock_fractions.len() == FRACTIONS;
        self.clock_times.len()
            >= if is_varied {
                FRACTIONS / 2
            } else {
                CLOCK_TIMES
            }
    }

    fn is_long_by_clock(&self) -> bool {
        self.clock_times.len() == CLOCK_TIMES && self.first_time_of_day >= Some(HOUR_SECONDS)
    }

    fn is_unique(&self) -> bool {
        self.stated_fractions.len() >= FRACTIONS || self.clock_steps.len() >= FRACTIONS
    }
}

/// Calls `visit` with each line, with a plain line break if it has one, and with whether it can no
/// longer grow, until that returns `false`. A packed file that is cut short ends there.
fn walk(source: &Source, mut visit: impl FnMut(&[u8], bool) -> bool) -> io::Result<()> {
    let mut pieces = source.pieces()?;
    while let Some(piece) = pieces.next() {
        let mut piece = match piece {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
            piece => piece?,
        };
        let has_break = piece.ends_with(b"\n");
        piece.truncate(without_break(&piece).len());
        piece.extend(has_break.then_some(b'\n'));
        if !visit(&piece, !pieces.has_ended) {
            break;
        }
    }
    Ok(())
}

/// Of the first line, if that is whole.
pub fn first_hash(source: &Source) -> io::Result<Option<u32>> {
    let mut hash = None;
    walk(source, |text, is_whole| {
        hash = is_whole.then(|| hash_of(text.strip_suffix(b"\n").unwrap_or(text)));
        false
    })?;
    Ok(hash)
}

/// Of the text's first bytes, for each of the `lengths` that it has.
pub fn digests(source: &Source, mut lengths: BTreeSet<u64>) -> io::Result<HashMap<u64, String>> {
    let (mut digests, mut hasher) = (HashMap::new(), Hasher::new());
    if lengths.is_empty() {
        return Ok(digests);
    }
    walk(source, |text, _| {
        let start = hasher.count();
        while let Some(length) = lengths
            .first()
            .filter(|it| **it <= start + text.len() as u64)
        {
            let part = &text[..(length - start) as usize];
            digests.insert(*length, digest(hasher.clone().update(part)));
            lengths.pop_first();
        }
        hasher.update(text);
        !lengths.is_empty()
    })?;
    Ok(digests)
}

impl Opening {
    pub fn of(source: &Source) -> io::Result<Self> {
        let (mut this, mut hasher) = (Self::default(), Hasher::new());
        let (mut variety, mut different) = (Variety::default(), HashSet::new());
        walk(source, |text, is_whole| {
            let line = text.strip_suffix(b"\n").unwrap_or(text);
            if is_whole && this.hashes.len() < HASHED_LINES_MAX {
                this.hashes.push(hash_of(line));
            }
            if !this.is_distinctive {
                hasher.update(text);
                this.lines += 1;
            }
            if !this.is_distinctive && is_whole {
                let text = String::from_utf8_lossy(line);
                if time_of(text.trim_start_matches('\0')).is_some_and(|it| variety.add(&it)) {
                    this.dated_lines.get_or_insert(this.lines);
                    this.is_fine = variety.fractions.len() == FRACTIONS;
                    this.is_distinctive = this.is_fine || variety.times.len() == EVENTS;
                    this.is_steady = this.is_distinctive
                        && !this.is_fine
                        && variety.steps.len() <= STEADY_STEPS_MAX;
                }
                let lines = Some(this.lines);
                if this.lines <= HASHED_LINES_MAX as u64
                    && !variety.is_unique()
                    && let Some(time) =
                        stratum_logparse::certain_time(text.trim_start_matches('\0'))
                {
                    this.stated_lines = this.stated_lines.or(lines);
                    (variety.stated_fractions).extend(Some(time % SECOND).filter(|it| *it != 0));
                }
                this.history_lines =
                    (this.history_lines).or(lines.filter(|_| variety.times.len() > 1));
                this.unique_lines = (this.unique_lines).or(lines.filter(|_| variety.is_unique()));
                if this.long.is_none() {
                    different.insert(hash_of(line));
                    this.has_clock = variety.has_clock();
                    this.clock_lines = this.clock_lines.or(lines.filter(|_| this.has_clock));
                    if variety.is_long_by_clock() || different.len() == LONG_LINES {
                        this.long = Some((this.lines, digest(&hasher)));
                    }
                }
            }
            !this.is_distinctive || this.hashes.len() < HASHED_LINES_MIN
        })?;
        (this.bytes, this.digest) = (hasher.count(), digest(&hasher));
        Ok(this)
    }

    /// Whether not even programs in lockstep could share it.
    pub fn is_unique(&self) -> bool {
        self.is_fine || self.unique_lines.is_some()
    }

    pub fn first_hash(&self) -> Option<u32> {
        self.hashes.first().copied()
    }

    /// Whether no line that both have hashed differs.
    pub fn is_compatible(&self, other: &Self) -> bool {
        std::iter::zip(&self.hashes, &other.hashes).all(|(this, other)| this == other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of 400 lines the text is distinctive, and long.
    #[track_caller]
    fn check(line: impl Fn(usize, &str) -> String, distinctive: Option<u64>, long: Option<u64>) {
        let clock = |n| format!("04:{:02}:{:02}", n / 60, n % 60);
        let file = tempfile::NamedTempFile::new().unwrap();
        let text: String = (0..400).map(|n| line(n, &clock(n)) + "\n").collect();
        std::fs::write(&file, text).unwrap();
        let it = Opening::of(&Source::open(file.path()).unwrap()).unwrap();
        let found = (
            it.is_distinctive.then_some(it.lines),
            it.long.map(|it| it.0),
        );
        assert_eq!(found, (distinctive, long));
    }

    #[test]
    fn where_text_becomes_distinctive_never_changes() {
        check(|n, at| format!("2027-01-01T{at}.{n:03}Z up"), Some(9), None);
        check(
            |n, _| format!(r#"{{"level":30,"time":1798776000{n:03}}}"#),
            Some(9),
            None,
        );
        check(
            |n, at| format!("1:M 01 Jan 2027 {at}.{n:03} * up"),
            Some(9),
            None,
        );
        check(
            |n, at| format!("[Fri Jan 01 {at} 2027] paid {n}"),
            Some(64),
            None,
        );
        check(
            |n, at| format!("Jan  1 {at} shop: paid {n}"),
            Some(64),
            None,
        );
        check(
            |n, at| format!("::1 - - [01/Jan/2027:{at} +0000] /{n}"),
            Some(64),
            None,
        );
        check(|n, at| format!("{at}.123 [main] paid {n}"), None, Some(16));
        check(|n, _| format!("00:00:01.{n:03} lap"), None, Some(256));
        check(|n, at| format!("2027-01-01 {at},{n:03} up"), Some(9), None);
        check(
            |n, _| format!("2027-01-01 04:00:00,{n:03},ok"),
            None,
            Some(256),
        );
        check(|n, _| format!("1798776000.{n:03} up"), Some(9), None);
        check(|n, _| format!("1000000000{n:03} paid"), None, Some(256));
        check(|n, _| format!("15{n:03}00000 a{n}.txt"), None, Some(256));
        check(|n, at| format!("{at} step {n}"), None, Some(256));
        check(
            |n, at| format!("{at}.{}00 step {n}", n % 10),
            None,
            Some(256),
        );
        check(|_, at| format!("2027-01-01 {at} idle"), None, Some(256));
        check(
            |n, at| format!("bill {n} is due 2027-01-01 {at}"),
            None,
            Some(256),
        );
        check(|n, _| format!("frame {}", n % 255), None, None);
    }
}
