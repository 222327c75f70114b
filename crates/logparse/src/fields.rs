//! Cuts the start of a line of plain text into whole fields, without judging what they mean.
//!
//! `[04:00:00] [pool-1 thread] shop.Cart - user=7 paid` is a time, a group, a name that is set off,
//! a pair and a word. A field is never cut short: the bound on a header only says where the last
//! may begin.

use std::borrow::Cow;

use super::stamp::{Calendar, Stamp, UNIX};

/// No field that begins further in is part of a header.
const HEADER_BYTES_MAX: usize = 1024;
/// Under these a pair states the time of its line.
const TIME_KEYS: [&str; 7] = [
    "t",
    "ts",
    "time",
    "timestamp",
    "@timestamp",
    "date",
    "datetime",
];

#[derive(Clone, Copy, Debug)]
pub enum Field<'t> {
    Time(Stamp),
    /// What is in brackets of any kind.
    Group(&'t str),
    /// `key=value` or `key="value"`.
    Pair(&'t str, &'t str),
    /// Anything else, and what follows it.
    Token(&'t str, End),
    /// What is in quotation marks, unless it is a time.
    Quotation,
    /// A dash that stands alone.
    Dash,
}

/// What follows a token.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    /// A single space or a comma, as between the words of a sentence, or nothing.
    Space,
    /// A colon and then a space.
    Colon,
    /// A colon and then more, as in `ERROR:root:` or `shop::error`.
    Joint,
    /// A tab, a bar, a dash, a bracket, or padding.
    Column,
}

pub struct Fields<'t> {
    rest: &'t str,
    line_bytes: usize,
    calendar: Calendar,
    /// A dash came straight after the time, so it parts the other fields too.
    is_dashed: bool,
}

impl<'t> Fields<'t> {
    pub fn of(line: &'t str, calendar: Calendar) -> Self {
        Self {
            rest: line,
            line_bytes: line.len(),
            calendar,
            is_dashed: false,
        }
    }

    /// The text after the last field.
    pub fn rest(&self) -> &'t str {
        self.rest
    }

    fn time(&mut self, text: &'t str) -> Option<Field<'t>> {
        let stamp = self.calendar.stamp(text)?;
        self.rest = &text[stamp.bytes..];
        self.is_dashed = self.rest.starts_with('-');
        Some(Field::Time(stamp))
    }

    /// As in `@2027-01-01 04:00:00`. A sign before a Unix time makes it an amount.
    fn adorned_time(&mut self, text: &'t str) -> Option<Field<'t>> {
        let bare = text.trim_start_matches(|it: char| it.is_ascii_punctuation() && it != '"');
        self.calendar.stamp(bare).filter(|it| it.form != UNIX)?;
        let time = self.time(bare)?;
        self.rest = self.rest.trim_start_matches('\'');
        Some(time)
    }

    /// Brackets that hold the time are no field, since they may hold others too, as in
    /// `[2027-01-01T04:00:00Z ERROR shop]` and `[E 270101 04:00:00 web:7]`.
    fn group(&mut self, text: &'t str) -> Option<Field<'t>> {
        let (open, close) = [('[', ']'), ('(', ')'), ('<', '>'), ('{', '}')]
            .into_iter()
            .find(|it| text.starts_with(it.0))?;
        let inside = text[1..].trim_start();
        if let Some(time) = self.time(inside) {
            return Some(time);
        }
        if open == '{'
            && let Some(pair) = self.pair(inside)
        {
            return Some(pair);
        }
        if let Some((first, others)) = inside.split_once(' ')
            && first.bytes().all(|it| it.is_ascii_uppercase())
            && self.calendar.stamp(others.trim_start()).is_some()
        {
            self.rest = others;
            return Some(Field::Group(first));
        }
        let mut depth = 0;
        let end = text.find(|it| {
            depth += i32::from(it == open) - i32::from(it == close);
            depth == 0
        })?;
        self.rest = &text[end + 1..];
        Some(Field::Group(text[1..end].trim()))
    }

    fn pair(&mut self, text: &'t str) -> Option<Field<'t>> {
        let rest = after_key(text);
        let key = &text[..text.len() - rest.len()];
        if is_time_key(key)
            && let Some(value) = rest.strip_prefix(": ").or(rest.strip_prefix(['=', ':']))
            && let Some(time) = self.time(value.trim_start_matches(['"', '\'', '[']))
        {
            self.rest = self.rest.trim_start_matches(['"', '\'']);
            return Some(time);
        }
        let text = rest.strip_prefix('=').filter(|_| !key.is_empty())?;
        let (value, rest) = match text.strip_prefix(['"', '\'']) {
            Some(quoted) => {
                let mut is_escaped = false;
                let end = quoted.find(|it| {
                    let is_end = text.starts_with(it) && !is_escaped;
                    is_escaped = it == '\\' && !is_escaped;
                    is_end
                })?;
                (&quoted[..end], &quoted[end + 1..])
            }
            None => {
                let word = &text[..text.find([' ', '\t', '|']).unwrap_or(text.len())];
                // A comma may part pairs, but not those within a URL or a value, as in `tags=a=1,b=2`.
                let query = word.find(['?', '=']).unwrap_or(word.len());
                let mut commas =
                    (word.match_indices([',', ';']).map(|it| it.0)).take_while(|at| *at < query);
                let end = commas.find(|at| after_key(&word[at + 1..]).starts_with('='));
                text.split_at(end.unwrap_or(word.len()))
            }
        };
        self.rest = rest;
        Some(Field::Pair(key, value.trim_end_matches([',', ';', '}'])))
    }

    fn token(&mut self, text: &'t str) -> Option<Field<'t>> {
        let ends = |it| {
            matches!(
                it,
                ' ' | '\t' | '|' | ':' | ',' | ';' | '[' | ']' | '(' | ')' | '"'
            ) || (it == '-' && self.is_dashed)
        };
        let (token, rest) = text.split_at(text.find(ends).unwrap_or(text.len()));
        let is_column = ["\t", "|", " |", " - ", "  ", "[", "]", "(", ";", "-"];
        let end = match rest.strip_prefix(':') {
            Some(after) if after.is_empty() || after.starts_with([' ', '\t']) => End::Colon,
            Some(_) => End::Joint,
            None if is_column.iter().any(|it| rest.starts_with(it)) => End::Column,
            None if rest.starts_with(',') && !rest.starts_with(", ") => End::Column,
            None => End::Space,
        };
        self.rest = rest;
        (!token.is_empty()).then_some(Field::Token(token, end))
    }
}

impl<'t> Iterator for Fields<'t> {
    type Item = Field<'t>;

    fn next(&mut self) -> Option<Field<'t>> {
        let text = self
            .rest
            .trim_start_matches([' ', '\t', '|', ':', ',', ';', ']', ')', '>']);
        if self.line_bytes - text.len() > HEADER_BYTES_MAX {
            return None;
        }
        if let Some(rest) = text.strip_prefix('-')
            && (self.is_dashed || rest.starts_with(' '))
        {
            self.rest = rest;
            return Some(Field::Dash);
        }
        if let Some(quoted) = text.strip_prefix('"') {
            let (inside, rest) = quoted.split_once('"')?;
            let stamp = self
                .calendar
                .stamp(inside)
                .filter(|it| it.bytes == inside.len());
            self.rest = rest;
            return Some(stamp.map_or(Field::Quotation, Field::Time));
        }
        (self.time(text))
            .or_else(|| self.group(text))
            .or_else(|| self.pair(text))
            .or_else(|| self.adorned_time(text))
            .or_else(|| self.token(text))
    }
}

pub fn is_time_key(key: &str) -> bool {
    TIME_KEYS.iter().any(|it| it.eq_ignore_ascii_case(key))
}

fn after_key(text: &str) -> &str {
    text.trim_start_matches(|it: char| {
        it.is_ascii_alphanumeric() || matches!(it, '_' | '.' | '-' | '@')
    })
}

/// Without a terminal's control sequences, such as those that set a colour.
pub fn without_colours(line: &str) -> Cow<'_, str> {
    if !line.contains('\x1b') || !line.contains("\x1b[") {
        return line.into();
    }
    let mut parts = line.split("\x1b[");
    let first = parts.next().unwrap_or_default();
    let texts = parts.map(|part| {
        let rest = part.trim_start_matches(|it| (' '..='?').contains(&it));
        rest.strip_prefix(|it| ('@'..='~').contains(&it))
            .unwrap_or(rest)
    });
    // `tput sgr0` also chooses the character set.
    let texts = [first].into_iter().chain(texts);
    texts
        .map(|it| it.trim_end_matches("\x1b(B"))
        .collect::<String>()
        .into()
}
