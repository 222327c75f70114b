//! The words, letters and numbers by which loggers state a level.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use itertools::Itertools;
use stratum_model::Level;

use super::{
    fields::{End, Field},
    layout::{LooseLevel, Needs},
    stamp::{CTIME, Calendar, LOGCAT, UNIX},
};

/// Under these a pair states the level of its line.
#[rustfmt::skip]
const KEYS: [&str; 8] = [
    "level", "lvl", "severity", "loglevel", "log.level", "log_level", "levelname", "at",
];
/// No [`loose`] level begins further in.
const LOOSE_BYTES: usize = 128;
/// These spellings are as likely to name a part of a program.
const NAMES: [&str; 5] = ["config", "fine", "alert", "trace", "verbose"];

/// Beside those that a node knows: logrus's, .NET's, Serilog's, loguru's and others'.
const SPELLINGS: [(&str, Level); 13] = [
    ("trac", Level::Trace),
    ("trce", Level::Trace),
    ("vrb", Level::Trace),
    ("debu", Level::Debug),
    ("dbug", Level::Debug),
    ("debug1", Level::Debug),
    ("note", Level::Info),
    ("deprecation", Level::Warn),
    ("erro", Level::Error),
    ("eror", Level::Error),
    ("fata", Level::Fatal),
    ("pani", Level::Fatal),
    ("pnc", Level::Fatal),
];

pub fn of_word(word: &str) -> Option<Level> {
    let other = || SPELLINGS.iter().find(|it| it.0.eq_ignore_ascii_case(word));
    Level::from_text(word).or_else(|| Some(other()?.1))
}

/// Without the spellings that, in small letters, no logger uses for a level.
pub fn of_plain_word(word: &str) -> Option<Level> {
    of_word(word).filter(|_| {
        ![
            "config",
            "fine",
            "Config",
            "Fine",
            "trac",
            "note",
            "deprecation",
            "Deprecation",
        ]
        .contains(&word)
    })
}

pub fn of_letter(letter: &str) -> Option<Level> {
    Some(match letter {
        "T" | "V" => Level::Trace,
        "D" | "D1" | "D2" | "D3" | "D4" | "D5" => Level::Debug,
        "I" => Level::Info,
        "W" => Level::Warn,
        "E" => Level::Error,
        "F" | "C" => Level::Fatal,
        _ => return None,
    })
}

pub fn of_syslog(severity: u64) -> Option<Level> {
    Some(match severity {
        0..=2 => Level::Fatal,
        3 => Level::Error,
        4 => Level::Warn,
        5 | 6 => Level::Info,
        7 => Level::Debug,
        _ => return None,
    })
}

fn of_redis(mark: &str) -> Option<Level> {
    Some(match mark {
        "." => Level::Debug,
        "*" => Level::Info,
        "#" => Level::Warn,
        _ => return None,
    })
}

fn of_capitals(word: &str) -> Option<Level> {
    (is_capitals(word) && word != "NOTE").then(|| of_word(word))?
}

/// The first word that spells a level, in capitals or after one of the [`KEYS`], and is no part of a
/// URL, wherever it stands. Only other lines can show that it is of the header.
pub fn loose(text: &str) -> Option<LooseLevel> {
    let bytes = text.as_bytes();
    let mut starts = (0..bytes.len().min(LOOSE_BYTES)).filter(|&at| match bytes[at..] {
        [b'A'..=b'Z', b'A'..=b'Z', ..] => true,
        [b'A'..=b'Z' | b'a'..=b'z', ..] => matches!(bytes[..at], [.., b'=' | b':' | b'"' | b'\'']),
        _ => false,
    });
    starts.find_map(|start| {
        let (before, rest) = text.split_at(start);
        (!before.ends_with(is_in_word)).then(|| loose_at(before, rest))?
    })
}

fn is_in_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn loose_at(before: &str, rest: &str) -> Option<LooseLevel> {
    let (word, after) = rest.split_at(rest.find(|it| !is_in_word(it)).unwrap_or(rest.len()));
    let before_key = before_key(before);
    let level = of_capitals(word).or_else(|| of_plain_word(before_key.map(|_| word)?))?;
    let token = [before.rsplit(' ').next()?, rest.split(' ').next()?].concat();
    if token.starts_with('/') || token.contains('?') || token.contains("://") {
        return None;
    }
    let is_quoted = [" \"", "=\""]
        .iter()
        .any(|it| before_key.unwrap_or(before).contains(it));
    if let Some(before) = before_key {
        // As in `battery level=critical`, and not in `app=shop level=error`.
        let last = before
            .strip_suffix(' ')
            .and_then(|it| it.rsplit(' ').next());
        return Some(LooseLevel {
            level,
            is_whole: !is_quoted,
            is_in_sentence: last.is_some_and(|it| !it.contains(['=', ','])),
            next_word: 0,
        });
    }
    let joints = ['-', '.', '='];
    let is_a_part = (before.strip_suffix(joints)).is_some_and(|it| it.ends_with(is_in_word))
        || (after.strip_prefix(joints)).is_some_and(|it| it.starts_with(is_in_word));
    let is_a_word = |it: &str| {
        let mut others = it.trim_end_matches(':').chars().skip(1);
        it.starts_with(char::is_alphabetic) && others.all(char::is_lowercase)
    };
    let mut pairs = before.split(' ').tuple_windows();
    let next = (after.split(|it: char| !it.is_alphabetic())).find(|it| !it.is_empty());
    Some(LooseLevel {
        level,
        is_whole: !(is_a_part || is_quoted || is_a_name(word)),
        is_in_sentence: pairs.any(|(first, second)| is_a_word(first) && is_a_word(second)),
        next_word: BuildHasherDefault::<DefaultHasher>::new().hash_one(next),
    })
}

/// What comes before the key, if `text` ends as `level=`, `level:` or `"level": "` does.
fn before_key(text: &str) -> Option<&str> {
    let quotes = ['"', '\''];
    let unquoted = text.strip_suffix(quotes).map_or(text, str::trim_end);
    let text = unquoted.strip_suffix(['=', ':'])?.trim_end_matches(quotes);
    let before = text.trim_end_matches(|it| is_in_word(it) || it == '.');
    is_key(&text[before.len()..]).then_some(before)
}

pub fn is_key(key: &str) -> bool {
    KEYS.iter().any(|it| it.eq_ignore_ascii_case(key))
}

pub fn is_capitals(word: &str) -> bool {
    !word.bytes().any(|it| it.is_ascii_lowercase())
}

/// Whether syslog's `program[7]:` comes next.
pub fn is_tag(rest: &str) -> bool {
    (rest.split_whitespace().next()).is_some_and(|it| it.ends_with("]:"))
}

/// A field of a header, and what is around it.
pub struct Place<'t> {
    pub field: Field<'t>,
    pub previous: Option<Field<'t>>,
    pub rest: &'t str,
    /// Of the line's time, if that came before.
    pub form: &'static str,
    /// Nothing before it could be the start of a message.
    pub is_early: bool,
    pub calendar: Calendar,
}

impl Place<'_> {
    /// The level that the field spells, and what more it takes to believe that.
    pub fn level(&self) -> Option<(Level, Needs)> {
        let sure = |level: Option<Level>| Some((level?, Needs::Nothing));
        let rest = self.rest;
        match self.field {
            // With slog's `ERROR+2`.
            Field::Pair(key, value) if is_key(key) => sure(of_word(value.split('+').next()?)),
            // Away from a time it may be the sign of a copyright.
            Field::Group(text) if text.len() == 1 && !self.is_beside_time() => {
                Some((of_letter(text)?, Needs::Majority))
            }
            Field::Group(text) => sure(self.of_group(text)).or_else(|| self.of_columns(text)),
            // The method of a request.
            Field::Token("TRACE", _) if rest.trim_start_matches([' ', '"']).starts_with('/') => {
                None
            }
            // The name of a host.
            Field::Token(..) if self.is_after_time() && self.may_be_a_name() && is_tag(rest) => {
                None
            }
            // PostgreSQL's, loguru's, .NET's and PHP's.
            Field::Token("LOG", End::Colon) if !self.form.is_empty() => sure(Some(Level::Info)),
            Field::Token("SUCCESS", _) if rest.trim_start().starts_with('|') => {
                sure(Some(Level::Info))
            }
            Field::Token("fail", End::Colon) if rest.ends_with(']') => sure(Some(Level::Error)),
            Field::Token("PHP", _) => sure(of_word(rest.trim_start().split([' ', ':']).next()?)),
            Field::Token(sign, _) if sign.len() == 1 => self.of_sign(sign),
            Field::Token(word, end) => (sure(of_capitals(word)))
                .or_else(|| self.of_small_letters(word, end))
                .or_else(|| self.of_compound(word, end)),
            _ => None,
        }
    }

    fn of_group(&self, text: &str) -> Option<Level> {
        match text.rsplit_once(':') {
            // MySQL's.
            None if text == "System" && self.is_after_number() => Some(Level::Info),
            // Apache's `[core:error]` and `[rewrite:trace3]`.
            Some((_, word)) if self.is_after_time() && self.form == CTIME => {
                of_word(word.trim_end_matches(|it: char| it.is_ascii_digit()))
            }
            // The last is Log4j's `[Server thread/ERROR]`.
            _ => (of_plain_word(text).or_else(|| of_letter(text)))
                .or_else(|| of_capitals(text.rsplit_once('/').filter(|_| self.is_after_time())?.1)),
        }
    }

    /// Brackets may hold the whole header, as in `[ERROR shop::pay]` and `[ERROR/MainProcess]`.
    fn of_columns(&self, text: &str) -> Option<(Level, Needs)> {
        let mut columns = text.split([' ', '/', '|', ':']);
        let level = columns.find_map(of_capitals);
        Some((level.filter(|_| self.previous.is_none())?, Needs::Majority))
    }

    /// Redis's `#`, Ruby's `E, [`, Android's `7 7 E Tag:`, MongoDB's `E NETWORK` and Santa's `E santad:`.
    fn of_sign(&self, sign: &str) -> Option<(Level, Needs)> {
        if self.is_after_time() && self.form.starts_with("e b ") {
            return Some((of_redis(sign)?, Needs::Nothing));
        }
        let (level, next) = (
            of_letter(sign)?,
            self.rest.trim_start_matches([',', ' ', '[']),
        );
        let is_before_time = self.previous.is_none()
            && self.form.is_empty()
            && self.calendar.stamp(next).is_some_and(|it| it.form != UNIX);
        if is_before_time || (self.form == LOGCAT && self.is_after_number()) {
            return Some((level, Needs::Nothing));
        }
        let next = next.split(' ').next()?;
        (self.is_after_time() && next.len() > 1 && (is_capitals(next) || next.ends_with(':')))
            .then_some((level, Needs::Majority))
    }

    /// `error:` and `|Warn|` are set off, while `error connecting` may be a sentence.
    fn of_small_letters(&self, word: &str, end: End) -> Option<(Level, Needs)> {
        let level = of_plain_word(word)?;
        let is_a_part = end == End::Joint
            || matches!(self.previous, Some(Field::Token(_, End::Joint)))
            || self.rest.starts_with(['(', '[', '-']);
        let is_set_off = end == End::Column || (end == End::Colon && !is_a_name(word));
        let needs = match word {
            _ if is_set_off && self.is_early => Needs::Nothing,
            "warn" | "Warn" => Needs::Majority,
            _ => Needs::Info,
        };
        (!is_a_part).then_some((level, needs))
    }

    /// Monolog's `shop.ERROR:`, Celery's `ERROR/MainProcess]`, Android's `E/Tag(7):` and Icinga's
    /// `warning/Api:`.
    fn of_compound(&self, text: &str, end: End) -> Option<(Level, Needs)> {
        let last = text
            .rsplit_once('.')
            .filter(|_| end == End::Colon && self.is_after_time());
        if let Some(level) = last.and_then(|it| of_capitals(it.1)) {
            return Some((level, Needs::Nothing));
        }
        let (first, _) = text
            .split_once('/')
            .filter(|_| matches!(end, End::Colon | End::Column))?;
        let letter = of_letter(first).filter(|_| self.rest.starts_with('(') || self.form == LOGCAT);
        match letter.or(of_capitals(first).filter(|_| self.is_after_time())) {
            Some(level) => Some((level, Needs::Nothing)),
            None => Some((of_plain_word(first)?, Needs::Info)),
        }
    }

    /// Whether this level could as well be a thread or a logger, with the true level after it.
    pub fn may_be_a_name(&self) -> bool {
        match self.field {
            Field::Token(word, _) => !is_capitals(word) || is_a_name(word),
            field => matches!(field, Field::Group(_)),
        }
    }

    /// As in `{severity=critical} INFO`.
    pub fn may_be_a_label(&self) -> bool {
        matches!(self.field, Field::Pair("severity", value) if !is_capitals(value))
    }

    /// Whether this is likelier to be the level than `first`, which came before it. It is in
    /// `[error] INFO shop.Cart`, but not in `[info] ERROR count is 0`.
    pub fn outranks(&self, first: &str) -> bool {
        let mut words = self.rest.split_whitespace();
        let next = words.next().unwrap_or_default();
        let is_before_logger = next.trim_end_matches('.').contains(['.', '[']);
        // Logback's and Log4j's `[thread] LEVEL logger - message`.
        let is_before_dash =
            matches!(self.field, Field::Token(..)) && matches!(words.next(), Some("-" | "--"));
        let is_set_off = matches!(self.field, Field::Group(_) | Field::Token(_, End::Column));
        let is_plain = matches!(self.field, Field::Group(_)) || is_capitals(self.text());
        let is_unusual = is_a_name(first) && first != "TRACE";
        let is_weak = !is_capitals(first) || is_a_name(first);
        is_plain && (is_unusual || is_before_dash || (is_weak && (is_set_off || is_before_logger)))
    }

    pub fn text(&self) -> &str {
        match self.field {
            Field::Group(text) | Field::Token(text, _) | Field::Pair(_, text) => text,
            _ => "",
        }
    }

    /// As the `ALERT` of `SERVICE ALERT:` is. A shorter word may be a zone.
    pub fn is_after_capitals(&self) -> bool {
        matches!(self.previous, Some(Field::Token(word, End::Space))
            if word.len() > 4 && word.bytes().all(|it| it.is_ascii_uppercase()))
    }

    fn is_after_time(&self) -> bool {
        matches!(self.previous, Some(Field::Time(_)))
    }

    fn is_beside_time(&self) -> bool {
        let next = self.rest.trim_start_matches([' ', '[']);
        !self.form.is_empty() || self.calendar.stamp(next).is_some()
    }

    fn is_after_number(&self) -> bool {
        matches!(self.previous, Some(Field::Token(it, _)) if it.parse::<u64>().is_ok())
    }
}

fn is_a_name(word: &str) -> bool {
    NAMES.iter().any(|it| it.eq_ignore_ascii_case(word))
}
