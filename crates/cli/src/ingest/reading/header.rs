//! What the header of one line of plain text offers as its time and its level.
//!
//! The header is the line's first fields. It ends at the level, at a quotation, or at the second
//! word of a sentence. Only a whole field counts, so `[error-reporter]` and `/x?level=error` are no
//! levels. What one line cannot prove is offered as a guess, for `layout` to settle.

use std::sync::LazyLock;

use regex::{Regex, bytes};
use stratum_model::Level;

use super::{
    fields::{End, Field, Fields, without_colours},
    layout::{Layout, LevelOffer, Needs, Offer, TimeOffer},
    level::{self, is_capitals},
    stamp::{ACCESS_LOG, CLOCK, Calendar, LOGCAT, SYSLOG, Stamp, UNIX},
};

/// Under these a pair states the level of its line.
const LEVEL_KEYS: [&str; 6] = ["level", "lvl", "severity", "loglevel", "log.level", "at"];
/// A clock that begins further in is probably what the line is about.
const UNREAD_BYTES: usize = 80;

/// What is put before a line, or before its time, and is no field of the kinds that `Fields` knows.
static PREFIX: LazyLock<Regex> = LazyLock::new(|| {
    let prefixes = [
        r"<\d{1,3}>(?:1 )?",                         // syslog
        r"[A-Za-z][\w.-]* +\| ",                     // Docker Compose
        r"\d+:[MSCX] ",                              // Redis
        r"(?:node=[!-~]+ )?type=[!-~]+ msg=audit\(", // auditd
        r"(?:https?|h2|grpcs|wss?) ",                // AWS's load balancers
        r"# ?",                                      // MySQL's slow queries, and IIS's `#Date:`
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

pub fn read(line: &str, calendar: Calendar) -> Offer {
    let line = without_colours(line);
    let prefix = PREFIX.find(&line).map_or("", |it| it.as_str());
    // Before a bar there may be a level, in place of a container's name.
    let is_level = level::of_plain_word(prefix.trim_end_matches([' ', '|'])).is_some();
    let text = if is_level {
        &line
    } else {
        &line[prefix.len()..]
    };
    let is_indented = text.starts_with([' ', '\t']);
    let mut header = Header {
        before: if is_indented { before::INDENT } else { 0 },
        ..Header::default()
    };
    header.scan(text, calendar);
    if header.levels[0].is_none()
        && let Some((priority, _)) = prefix.strip_prefix('<').and_then(|it| it.split_once('>'))
        && let Some(level) = priority
            .parse()
            .ok()
            .and_then(|it: u64| level::of_syslog(it % 8))
    {
        header.levels[0] = Some(LevelOffer {
            level,
            place: 0,
            needs: Needs::Nothing,
        });
    }
    let time = header.time();
    let start = &line.as_bytes()[..line.len().min(UNREAD_BYTES)];
    Offer {
        seems_timed: time.is_none() && !is_indented && LOOKS_LIKE_A_TIME.is_match(start),
        time,
        levels: header.levels,
        prefers_second_level: header.prefers_second_level,
        is_indented,
    }
}

#[derive(Default)]
struct Header {
    /// The first, since any other is of the message or of a line that this one wraps.
    stamp: Option<Stamp>,
    before: u8,
    is_level_after_time: bool,
    /// A host and a program follow the time.
    is_syslog: bool,
    /// A second only follows one in brackets or small letters, which may name a thread or a logger.
    levels: [Option<LevelOffer>; 2],
    prefers_second_level: bool,
    /// The first level as it is written, if it may be a name.
    doubtful_level: Option<String>,
    has_level: bool,
    /// Words that may be of a sentence, and names and numbers that may be, since the last sign of
    /// a header.
    words: u8,
    loose_fields: u8,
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
                return self.is_level_after_time = true;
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
            let is_level =
                !self.has_level && self.read_level(field, previous, fields.rest(), calendar);
            match field {
                _ if is_level && self.stamp.is_none() => self.before |= before::LEVEL,
                _ if is_level => self.is_level_after_time = true,
                Field::Time(stamp) => self.note_time(stamp),
                Field::Group(_) => self.note(before::GROUP),
                Field::Pair(..) => self.note(before::PAIR),
                // In an access log, the name of a site may come before it and a user's after it.
                Field::Dash if self.stamp.is_none() => {
                    (self.before, self.words) = (self.before | before::DASH, 0)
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
            if self.words > 1 || words > 3 || (self.has_level && self.stamp.is_some()) {
                return;
            }
            previous = Some(field);
        }
    }

    fn note(&mut self, kind: u8) {
        if self.stamp.is_none() {
            self.before |= kind;
        }
    }

    fn note_time(&mut self, stamp: Stamp) {
        if self.stamp.is_none() {
            (self.stamp, self.words, self.loose_fields) = (Some(stamp), 0, 0);
        }
    }

    /// Returns whether it is a word.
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
        let is_host =
            is_after_time && (self.stamp.is_some_and(|it| it.form == SYSLOG) || is_tag(rest));
        self.is_syslog |= is_after_time && is_tag(rest);
        if end == End::Space && !is_host {
            self.words += u8::from(is_word) + u8::from(is_foreign && self.stamp.is_some());
            self.loose_fields = self.loose_fields.saturating_add(1);
        }
        is_word && !is_host
    }

    /// Returns whether the field is a level.
    fn read_level(
        &mut self,
        field: Field,
        previous: Option<Field>,
        rest: &str,
        calendar: Calendar,
    ) -> bool {
        let Some((level, needs)) = self.level_in(field, previous, rest, calendar) else {
            return false;
        };
        let is_marked = !matches!(field, Field::Token(_, End::Space | End::Column));
        let needs = needs.max(match field {
            Field::Pair(..) if self.words > 0 => Needs::Info,
            // As in `SERVICE ALERT:`. A shorter word may be a zone.
            _ if matches!(previous, Some(Field::Token(word, End::Space)) if word.len() > 4 && word.bytes().all(|it| it.is_ascii_uppercase())) => Needs::Info,
            _ if self.words > 0 || (self.loose_fields > 0 && !is_marked) => Needs::Majority,
            _ => Needs::Nothing,
        });
        let written = match field {
            Field::Group(text) | Field::Token(text, _) | Field::Pair(_, text) => text,
            _ => "",
        };
        if let Some(first) = &self.doubtful_level {
            // `[trace] ERROR shop.Cart` has a thread, but `[info] ERROR count is 0` has none.
            let logger = rest.split_whitespace().next().unwrap_or_default();
            let is_usual = [
                "debug", "info", "notice", "warn", "warning", "error", "Note", "Warning",
            ];
            self.prefers_second_level = !is_capitals(first)
                && (matches!(field, Field::Group(_))
                    || (is_capitals(written)
                        && (matches!(field, Field::Token(_, End::Column))
                            || logger.trim_end_matches('.').contains(['.', '['])
                            || !is_usual.contains(&first.as_str()))));
        } else if matches!(field, Field::Group(_))
            || (matches!(field, Field::Token(..)) && !is_capitals(written))
        {
            self.doubtful_level = Some(written.to_owned());
            self.offer(level, needs);
            return true;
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

    fn level_in(
        &self,
        field: Field,
        previous: Option<Field>,
        rest: &str,
        calendar: Calendar,
    ) -> Option<(Level, Needs)> {
        let form = self.stamp.map_or("", |it| it.form);
        let is_after_time = matches!(previous, Some(Field::Time(_)));
        let is_after_number =
            matches!(previous, Some(Field::Token(it, _)) if it.parse::<u64>().is_ok());
        let sure = |level: Option<Level>| Some((level?, Needs::Nothing));
        let capitals = |word: &str| level::of_word(word).filter(|_| is_capitals(word));
        match field {
            Field::Pair(key, value) if LEVEL_KEYS.iter().any(|it| it.eq_ignore_ascii_case(key)) => {
                // slog's `ERROR+2`.
                sure(level::of_word(value.split('+').next()?))
            }
            // MySQL's.
            Field::Group("System") if is_after_number => sure(Some(Level::Info)),
            // Apache's `[core:error]` and `[rewrite:trace3]`.
            Field::Group(text) if is_after_time && form == "b e t Y" && text.contains(':') => {
                let word = text.rsplit(':').next()?;
                sure(level::of_word(
                    word.trim_end_matches(|it: char| it.is_ascii_digit()),
                ))
            }
            Field::Group(text) => sure(
                (level::of_plain_word(text).or_else(|| level::of_letter(text)))
                    // Log4j's `[Server thread/ERROR]`.
                    .or_else(|| capitals(text.rsplit_once('/').filter(|_| is_after_time)?.1)),
            ),
            // The method of a request.
            Field::Token("TRACE", _) if rest.trim_start_matches([' ', '"']).starts_with('/') => {
                None
            }
            // The name of a host.
            Field::Token(word, _) if is_after_time && !is_capitals(word) && is_tag(rest) => None,
            Field::Token(word, _)
                if let Some(level) = capitals(word).filter(|_| word != "NOTE") =>
            {
                sure(Some(level))
            }
            // PostgreSQL's, loguru's and .NET's.
            Field::Token("LOG", End::Colon) if self.stamp.is_some() => sure(Some(Level::Info)),
            Field::Token("SUCCESS", End::Column) if rest.trim_start().starts_with('|') => {
                sure(Some(Level::Info))
            }
            Field::Token("fail", End::Colon) if rest.ends_with(']') => sure(Some(Level::Error)),
            // Ruby's `E, [`, and Android's `7 7 E Tag:` and `E/Tag(7):`.
            Field::Token(letter, _)
                if letter.len() == 1 && letter != "#" && letter != "*" && letter != "." =>
            {
                let next = rest.split_whitespace().next()?;
                let is_before_time = self.place == 1
                    && calendar
                        .stamp(rest.trim_start_matches([',', ' ', '[']))
                        .is_some_and(|it| it.form != UNIX);
                let is_sure = is_before_time || (form == LOGCAT && is_after_number);
                // MongoDB's `E NETWORK`.
                let is_likely = is_after_time && next.len() > 1 && is_capitals(next);
                let needs = if is_sure {
                    Needs::Nothing
                } else {
                    Needs::Majority
                };
                Some((
                    level::of_letter(letter).filter(|_| is_sure || is_likely)?,
                    needs,
                ))
            }
            Field::Token(mark, _)
                if is_after_time && form.starts_with("e b ") && mark.len() == 1 =>
            {
                sure(level::of_redis(mark))
            }
            Field::Token(word, end) if let Some(level) = level::of_plain_word(word) => {
                let is_a_part = matches!(previous, Some(Field::Token(_, End::Joint)));
                let is_usual = (Level::Debug..=Level::Error).contains(&level)
                    || word.eq_ignore_ascii_case("fatal")
                    || ["crit", "trce", "panic", "dpanic"].contains(&word)
                    || (word == "trace" && end == End::Column);
                let is_early =
                    self.loose_fields == 0 && self.place <= 7 && self.before & before::INDENT == 0;
                match end {
                    End::Joint => None,
                    _ if is_a_part || rest.starts_with(['(', '[', '-']) => None,
                    End::Colon | End::Column if is_usual && is_early => sure(Some(level)),
                    _ if word.eq_ignore_ascii_case("warn") => Some((level, Needs::Majority)),
                    _ => Some((level, Needs::Info)),
                }
            }
            // Monolog's `shop.ERROR:`, Celery's `ERROR/MainProcess]` and Icinga's `warning/Api:`.
            Field::Token(text, End::Colon)
                if is_after_time && let Some((_, word)) = text.rsplit_once('.') =>
            {
                sure(capitals(word))
            }
            Field::Token(text, End::Colon | End::Column)
                if let Some((word, _)) = text.split_once('/') =>
            {
                let letter =
                    level::of_letter(word).filter(|_| rest.starts_with('(') || form == LOGCAT);
                let small = || Some((level::of_plain_word(word)?, Needs::Info));
                sure(letter.or(capitals(word).filter(|_| is_after_time))).or_else(small)
            }
            _ => None,
        }
    }

    fn time(&self) -> Option<TimeOffer> {
        let stamp = self.stamp?;
        let is_padded = self.before & (before::LEVEL | before::GROUP) != 0;
        let before = self.before & !if is_padded { before::INDENT } else { 0 };
        let is_request = stamp.form == ACCESS_LOG
            && before & before::INDENT == 0
            && (before & before::NAME == 0 || before & before::DASH != 0);
        let has_level = self.is_level_after_time
            && self
                .levels
                .iter()
                .flatten()
                .any(|it| it.needs == Needs::Nothing);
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
            time_without_offset: stamp.time_without_offset.filter(|_| !has_level),
            layout: Layout {
                form: stamp.form,
                has_fraction: stamp.has_fraction,
                before,
            },
            is_guess: is_loose && !is_proved,
            is_proved,
        })
    }
}

/// Whether syslog's `program[7]:` comes next.
fn is_tag(rest: &str) -> bool {
    rest.split_whitespace()
        .next()
        .is_some_and(|it| it.ends_with("]:"))
}
