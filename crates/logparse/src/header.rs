//! What the header of one line of plain text offers as its time and its level.
//!
//! The header is the line's first fields. It ends at the level, at a quotation, or a few
//! words into a sentence. Only a whole field counts, so `[error-reporter]` and `/x?level=error` are no
//! levels. What one line cannot prove is offered as a guess, for `layout` to settle.

use std::sync::LazyLock;

use regex::{Regex, bytes};
use stratum_model::Level;

use super::{
    fields::{End, Field, Fields, without_colours},
    grammars,
    layout::{Layout, LevelOffer, Needs, Offer, TimeOffer},
    level::{self, Place, is_tag},
    stamp::{ACCESS_LOG, CLOCK, Calendar, OLD_REDIS, SYSLOG, Stamp, UNIX, ZABBIX, Zone},
};

/// A clock that begins further in is probably what the line is about.
const UNREAD_BYTES: usize = 128;
/// Text that was pasted from a web page has the first, and Java writes the second before `PM`.
const NO_BREAK_SPACES: [char; 2] = ['\u{a0}', '\u{202f}'];

/// What is put before a line, or before its time, and is no field of the kinds that `Fields` knows.
static PREFIX: LazyLock<Regex> = LazyLock::new(|| {
    let prefixes = [
        r"<\d{1,3}>(?:1 )?",                         // syslog
        r"(?:[\d:]{8} )?[A-Za-z][\w.-]* +\| ",       // Docker Compose and Foreman
        r"(?:[\d:]{8} )?\d+\|[\w.-]+ +\| ",          // PM2
        r"\d+:[MSCX] ",                              // Redis
        r"(?:node=[!-~]+ )?type=[!-~]+ msg=audit\(", // auditd
        r"(?:https?|h2|grpcs|wss?) ",                // AWS's load balancers
        r"\[pid: \d+\|[ -~]*? vars in \d+ bytes\} ", // uWSGI
        r"v?host:(?:[ -~]*\t)+?time:",               // an access log in LTSV
        r"update-alternatives ",
        r"# ?", // MySQL's slow queries, and IIS's `#Date:`
    ];
    Regex::new(&format!("(?-u)^(?:{})", prefixes.join("|"))).expect("the pattern is valid")
});

static LOOKS_LIKE_A_TIME: LazyLock<bytes::Regex> = LazyLock::new(|| {
    let times = [
        // A clock that is no part of an address such as `00:08:12:34:56:78`.
        r"(?:^|[^:0-9]|\d{4}:)\d\d?:[0-5]\d:[0-5]\d(?:$|[^:0-9]|:\d{3}|: )",
        r"\d[-/.]\d\d[-/.]\d+[ T_-]\d\d?[:.]\d\d",
        r"\b20\d{6}[T_ -]?\d{6}\b",
    ];
    bytes::Regex::new(&format!("(?-u){}", times.join("|"))).expect("the pattern is valid")
});

/// The kinds of fields that came before the time, as bits.
mod before {
    pub const LEVEL: u8 = 1;
    pub const GROUP: u8 = 2;
    pub const PAIR: u8 = 4;
    /// A number, or anything between bars.
    pub const CELL: u8 = 8;
    pub const NAME: u8 = 16;
    pub const INDENT: u8 = 32;
    pub const DASH: u8 = 64;
}

/// Whether the `line` begins with a time and a level, in either order. One that only mentions them, as the value of a
/// key in YAML may, does not.
pub fn has_time_and_level(line: &str) -> bool {
    let calendar = Calendar {
        zone: crate::TimeZone::UTC,
        date_order: None,
        written: None,
    };
    let offer = read(line.trim_start(), calendar);
    let is_first = |time: TimeOffer| time.layout.before & (before::NAME | before::DASH) == 0;
    offer.levels[0].is_some() && offer.time.is_some_and(is_first)
}

pub fn read(line: &str, calendar: Calendar) -> Offer {
    let mut line = without_colours(line);
    if !line.is_ascii() && line.contains(NO_BREAK_SPACES) {
        line = line.replace(NO_BREAK_SPACES, " ").into();
    }
    // Wget's time is between pairs of dashes.
    let line = (line.strip_prefix("--"))
        .filter(|it| calendar.stamp(it).is_some())
        .unwrap_or(&line);
    // Zabbix's follows a process's id.
    let line = (line
        .trim_start_matches(|it: char| it == ' ' || it.is_ascii_digit())
        .strip_prefix(':'))
    .filter(|it| calendar.stamp(it).is_some_and(|it| it.form == ZABBIX))
    .unwrap_or(line);
    let prefix = PREFIX.find(line).map_or("", |it| it.as_str());
    // Before a bar there may be a level, in place of a container's name.
    let is_level = (prefix.split([' ', '|'])).any(|it| level::of_plain_word(it).is_some());
    let text = if is_level {
        line
    } else {
        &line[prefix.len()..]
    };
    let is_indented = text.starts_with([' ', '\t']);
    let mut header = Header {
        before: if is_indented { before::INDENT } else { 0 },
        is_redis: prefix.starts_with(|it: char| it.is_ascii_digit()) && !prefix.contains('|'),
        ..Header::default()
    };
    header.scan(text, calendar);
    if !header.is_level_sure()
        && let Some((priority, _)) = prefix.strip_prefix('<').and_then(|it| it.split_once('>'))
        && let Some(level) = priority
            .parse()
            .ok()
            .and_then(|it: u64| level::of_syslog(it % 8))
    {
        header.levels[usize::from(header.levels[0].is_some())] = Some(LevelOffer {
            level,
            place: 0,
            needs: Needs::Nothing,
        });
    }
    if header.is_tabular
        && let Some(level) = grammars::level_of_postgres_csv(line)
    {
        header.levels = [None; 2];
        header.offer(level, Needs::Nothing);
    }
    let time = header.time();
    Offer {
        seems_timed: time.is_none() && !is_indented && looks_timed(line),
        time,
        levels: header.levels,
        loose_level: (!is_indented && !header.is_level_sure())
            .then(|| level::loose(text))
            .flatten(),
        has_bare_level: header.is_level_sure() && !header.has_level_in_pair,
        prefers_second_level: header.prefers_second_level,
        is_indented,
        has_stack_trace: false,
    }
}

pub fn looks_timed(text: &str) -> bool {
    LOOKS_LIKE_A_TIME.is_match(&text.as_bytes()[..text.len().min(UNREAD_BYTES)])
}

/// Of what follows a time: a comma, or a number such as a file's size.
fn begins_as_a_row(text: &str) -> bool {
    let word = text.split_whitespace().next().unwrap_or_default();
    (text.starts_with(',') && !text.starts_with(", "))
        || word.parse::<f64>().is_ok_and(f64::is_finite)
}

#[derive(Default)]
struct Header {
    /// The first, since any other is of the message or of a line that this one wraps.
    stamp: Option<Stamp>,
    /// Bits of [`before`].
    before: u8,
    is_level_after_time: bool,
    is_tabular: bool,
    /// Only the level came before the time, as in `level=info ts=2027-01-01T04:00:00Z`.
    is_logfmt: bool,
    /// A host and a program follow the time.
    is_syslog: bool,
    has_host: bool,
    /// It began with a process's id and role.
    is_redis: bool,
    /// A second only follows one in brackets or small letters, which may name a thread or a logger.
    levels: [Option<LevelOffer>; 2],
    prefers_second_level: bool,
    /// The first level as it is written, if it may be a name.
    doubtful_level: Option<String>,
    /// It may be the label of an alert.
    is_level_a_label: bool,
    has_level_in_pair: bool,
    /// No other can follow.
    has_level: bool,
    /// Since the time: the words that may be of a sentence, and whether any token may be.
    words: u8,
    has_loose_token: bool,
    /// As in `result: ERROR`, which may be a message.
    has_label: bool,
    /// How many fields have been read.
    place: u8,
}

impl Header {
    fn scan(&mut self, text: &str, calendar: Calendar) {
        let mut fields = Fields::of(text, calendar);
        let (mut previous, mut words) = (None, 0);
        loop {
            let rest = fields.rest().trim_start();
            if let Some(level) = rest.get(..1).and_then(level::of_letter)
                && let Some(stamp) = calendar.glog_stamp(&rest[1..])
                && self.words == 0
            {
                self.offer(level, Needs::Nothing);
                self.note_time(stamp);
                self.is_level_after_time = true;
                return;
            }
            let Some(field) = fields.next() else { return };
            if let (Some(Field::Time(_)), Field::Token("stdout" | "stderr", _)) = (previous, field)
                && let Some(wrapped) = [" F ", " P "]
                    .iter()
                    .find_map(|it| fields.rest().strip_prefix(it))
            {
                // A container's runtime wrote all up to here.
                (fields, previous) = (Fields::of(wrapped, calendar), None);
                continue;
            }
            self.place = self.place.saturating_add(1);
            let place = Place {
                field,
                previous,
                rest: fields.rest(),
                form: self.stamp.map_or("", |it| it.form),
                is_early: !self.has_loose_token
                    && self.place <= 7
                    && self.before & before::INDENT == 0,
                calendar,
            };
            let is_level = !self.has_level && self.read_level(&place);
            self.has_level_in_pair |= is_level && matches!(field, Field::Pair(..));
            match field {
                _ if is_level && self.stamp.is_none() => self.before |= before::LEVEL,
                _ if is_level => self.is_level_after_time = true,
                // An access log's user may be a number.
                Field::Time(stamp)
                    if stamp.form == UNIX
                        && (fields.rest().strip_prefix(" ["))
                            .and_then(|it| calendar.stamp(it))
                            .is_some_and(|it| it.form == ACCESS_LOG) =>
                {
                    self.note(before::CELL)
                }
                Field::Time(stamp) => {
                    self.is_tabular |= self.stamp.is_none() && begins_as_a_row(fields.rest());
                    self.is_logfmt |= self.stamp.is_none()
                        && self.before == before::LEVEL
                        && matches!(previous, Some(Field::Pair(..)));
                    self.note_time(stamp)
                }
                Field::Group(_) => self.note(before::GROUP),
                Field::Pair(..) => self.note(before::PAIR),
                // In an access log, the name of a site may come before it and a user's after it.
                Field::Dash if self.stamp.is_none() => {
                    (self.before, self.words) = (self.before | before::DASH, 0)
                }
                // Redis's `verbose`. Hardly anything else writes a day and a month without a year.
                Field::Dash
                    if matches!(previous, Some(Field::Time(it)) if it.form == OLD_REDIS || self.is_redis)
                        && self.levels[0].is_none() =>
                {
                    self.offer(Level::Debug, Needs::Nothing);
                    self.is_level_after_time = true;
                    return;
                }
                Field::Dash => {}
                // A proxy's list of clients may come before the time. Anything else is a message.
                Field::Quotation if self.stamp.is_none() && fields.rest().contains(" - ") => {
                    self.note(before::NAME)
                }
                Field::Quotation => return,
                Field::Token(token, end) => {
                    words += u8::from(self.note_token(token, end, previous, fields.rest()));
                    if self.stamp.is_some() && self.levels[0].is_some() {
                        return;
                    }
                }
            }
            // After the time, a thread's name may have two words.
            let words_max = 1 + u8::from(self.stamp.is_some());
            if self.words > words_max || words > 3 || (self.has_level && self.stamp.is_some()) {
                return;
            }
            previous = Some(field);
        }
    }

    fn is_level_sure(&self) -> bool {
        (self.levels.iter().flatten()).any(|it| it.needs == Needs::Nothing)
    }

    fn note(&mut self, kind: u8) {
        if self.stamp.is_none() {
            self.before |= kind;
        }
    }

    fn note_time(&mut self, stamp: Stamp) {
        if self.stamp.is_none() {
            (self.stamp, self.words) = (Some(stamp), 0);
            (self.has_loose_token, self.has_label) = (false, false);
        }
    }

    /// Returns whether it is a word that may be of a sentence.
    fn note_token(&mut self, token: &str, end: End, previous: Option<Field>, rest: &str) -> bool {
        let has_letters = token.contains(char::is_alphabetic);
        let is_cell = rest.trim_start().starts_with('|');
        self.note(if has_letters && !is_cell {
            before::NAME
        } else {
            before::CELL
        });
        // In a script without spaces, a whole sentence is one token.
        let is_foreign = token.contains(|it: char| it.is_alphabetic() && !it.is_ascii());
        let is_word = is_foreign
            || (has_letters
                && token
                    .trim_end_matches(['.', '!', '?'])
                    .chars()
                    .all(|it| it.is_alphabetic() || it == '\''));
        let is_after_time = matches!(previous, Some(Field::Time(_)));
        // `payment failed:` is not like `web-1 kernel:`.
        let is_a_name = has_letters && !is_word && end == End::Space;
        let is_before_tag = is_tag(rest)
            || (is_a_name
                && rest
                    .split_whitespace()
                    .next()
                    .is_some_and(|it| it.ends_with(':')));
        let is_host =
            is_after_time && (self.stamp.is_some_and(|it| it.form == SYSLOG) || is_before_tag);
        self.is_syslog |= is_host && is_before_tag;
        self.has_host |= is_host;
        if end == End::Space && !is_host {
            self.words += u8::from(is_word) + 2 * u8::from(is_foreign && self.stamp.is_some());
            self.has_loose_token = true;
        }
        self.has_label |= end == End::Colon && is_word && !self.has_host;
        // A header may have any number of columns after its time.
        is_word && !is_host && (end != End::Column || self.stamp.is_none())
    }

    /// Returns whether the field is a level.
    fn read_level(&mut self, place: &Place) -> bool {
        let may_be_one = self.words < 2 || level::is_capitals(place.text());
        let Some((level, needs)) = place.level().filter(|_| may_be_one) else {
            return false;
        };
        let is_marked = !matches!(place.field, Field::Token(_, End::Space | End::Column));
        let needs = needs.max(match (place.field, self.words) {
            (Field::Pair(..), 1..) | (_, 2..) => Needs::Info,
            _ if place.is_after_capitals() => Needs::Info,
            (_, 1) => Needs::Majority,
            _ if (self.has_loose_token || self.has_label) && !is_marked => Needs::Majority,
            _ => Needs::Nothing,
        });
        match &self.doubtful_level {
            Some(_) if self.is_level_a_label => {
                if matches!(place.field, Field::Pair(..)) || !level::is_capitals(place.text()) {
                    return false;
                }
                self.prefers_second_level = true;
            }
            Some(first) => self.prefers_second_level = place.outranks(first),
            None if place.may_be_a_name() || place.may_be_a_label() => {
                self.is_level_a_label = place.may_be_a_label();
                self.doubtful_level = Some(place.text().to_owned());
                self.offer(level, needs);
                return true;
            }
            None => {}
        }
        self.offer(level, needs);
        self.has_level = true;
        true
    }

    fn offer(&mut self, level: Level, needs: Needs) {
        let (index, place) = (usize::from(self.levels[0].is_some()), self.place);
        self.levels[index] = Some(LevelOffer {
            level,
            place,
            needs,
        });
    }

    fn time(&self) -> Option<TimeOffer> {
        let stamp = self.stamp?;
        let is_padded = self.before & (before::LEVEL | before::GROUP) != 0;
        let before = self.before & !if is_padded { before::INDENT } else { 0 };
        let is_request = stamp.form == ACCESS_LOG
            && before & before::INDENT == 0
            && (before & before::NAME == 0 || before & before::DASH != 0);
        let has_level = (self.is_level_after_time || self.is_logfmt) && self.is_level_sure();
        // Ten digits are too often a size or an id.
        let is_short_number = stamp.form == UNIX && stamp.bytes == 10;
        let is_proved = is_request
            || ((has_level || (self.is_syslog && before == 0))
                && before & before::INDENT == 0
                && !is_short_number);
        if stamp.form == CLOCK || (before & before::NAME != 0 && !is_proved) {
            return None;
        }
        let is_loose = before & (before::CELL | before::INDENT) != 0 || stamp.may_be_a_number();
        Some(TimeOffer {
            time: stamp.time?,
            is_local: stamp.is_local,
            again: stamp.again,
            zone: match stamp.zone {
                Zone::Likely(_) | Zone::Unlikely(_) if has_level => Zone::Certain,
                zone => zone,
            },
            layout: Layout {
                form: stamp.form,
                has_fraction: stamp.has_fraction,
                // Among other fields, a dash stands for one that is empty.
                before: if before == before::DASH {
                    before
                } else {
                    before & !before::DASH
                },
            },
            is_guess: is_loose && !is_proved,
            is_proved,
            has_level,
            is_tabular: self.is_tabular,
        })
    }
}
