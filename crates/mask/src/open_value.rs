//! A value that goes on in the lines below its key. One test serves the later lines of a text, and later logs.
//!
//! It takes the lines that are nested deeper than its key's, passes over blank ones, and ends at any other. Lines are
//! judged without the prefix of CRI or syslog. One that begins with both a time and a level is never part of a value.

use stratum_logparse::places::{has_time_and_level, is_frame, without_prefix};

/// A value whose key has been read, and whose end has not.
#[derive(Clone, Copy, Debug)]
pub struct OpenValue {
    /// Of the key's line.
    depth: usize,
    /// JSON's key must have a value, however the next line is indented.
    is_due: bool,
    has_begun: bool,
}

/// What a line is to an [`OpenValue`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Line {
    Blank,
    Within,
    After,
}

impl OpenValue {
    /// That of a key on this `line`.
    pub(crate) fn below(line: &[u8], is_due: bool) -> Self {
        Self {
            depth: depth_of(without_prefix(&String::from_utf8_lossy(line))),
            is_due,
            has_begun: false,
        }
    }

    /// As it holds for the lines of another writer, which owes it nothing.
    pub fn for_another_writer(self) -> Self {
        Self {
            is_due: false,
            ..self
        }
    }

    /// For the next `line`, which has no prefix.
    pub(crate) fn judge(&mut self, line: &str) -> Line {
        if line.trim_ascii().is_empty() {
            return Line::Blank;
        }
        let is_nested = std::mem::take(&mut self.is_due) || depth_of(line) > self.depth;
        // An error's message may end as a key does: `Invalid token:`.
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        let is_other = is_first && (is_frame(line) || begins_with_level(line));
        match is_nested && !has_time_and_level(line) && !is_other {
            true => Line::Within,
            false => Line::After,
        }
    }

    /// Of the lines with which the `text` begins, how many bytes it takes.
    pub(crate) fn take_lines(mut self, text: &[u8]) -> usize {
        let (mut taken, mut end) = (0, 0);
        for line in text.split_inclusive(|it| *it == b'\n') {
            end += line.len();
            match self.judge(without_prefix(
                String::from_utf8_lossy(line).trim_end_matches(['\r', '\n']),
            )) {
                Line::Blank => {}
                Line::Within => taken = end,
                Line::After => break,
            }
        }
        text[..taken].trim_ascii_end().len()
    }
}

/// Whether a `line` is a frame of a stack trace, or begins another log.
pub fn is_no_value(line: &[u8]) -> bool {
    let line = String::from_utf8_lossy(line);
    let line = without_prefix(line.trim_end_matches('\r'));
    let is_pythons = line.starts_with("  File \"") && line.contains("\", line ");
    is_frame(line) || is_pythons || has_time_and_level(line) || begins_with_level(line)
}

/// A logger that leaves the time to its runtime, and pads its levels, writes lines that only seem indented.
fn begins_with_level(line: &str) -> bool {
    const LEVELS: [&str; 7] = [
        "TRACE", "DEBUG", "INFO", "NOTICE", "WARN", "WARNING", "ERROR",
    ];
    (line.trim_ascii_start().split_once(' ')).is_some_and(|it| LEVELS.contains(&it.0))
}

/// Orders lines by their nesting. The items of a list in YAML need not be indented further than their key.
fn depth_of(line: &str) -> usize {
    let text = line.trim_ascii_start();
    2 * (line.len() - text.len()) + usize::from(text.starts_with("- "))
}
