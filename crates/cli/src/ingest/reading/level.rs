//! The words, letters and numbers by which loggers state a level.

use stratum_model::Level;

/// Beside those that a node knows: logrus's, .NET's, Serilog's, loguru's and others'.
const SPELLINGS: [(&str, Level); 12] = [
    ("trac", Level::Trace),
    ("trce", Level::Trace),
    ("vrb", Level::Trace),
    ("debu", Level::Debug),
    ("dbug", Level::Debug),
    ("debug1", Level::Debug),
    ("note", Level::Info),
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

/// Without the spellings that, in small letters, are as likely the name of a part of a program.
pub fn of_plain_word(word: &str) -> Option<Level> {
    let is_a_name = ["config", "fine", "Config", "Fine", "trac", "note"].contains(&word);
    of_word(word).filter(|_| !is_a_name)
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

pub fn of_redis(mark: &str) -> Option<Level> {
    Some(match mark {
        "." => Level::Debug,
        "*" => Level::Info,
        "#" => Level::Warn,
        _ => return None,
    })
}

pub fn is_capitals(word: &str) -> bool {
    !word.bytes().any(|it| it.is_ascii_lowercase())
}
