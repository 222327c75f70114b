//! The fields of a line of JSON. A number, a list or an object is given as it was written.
//!
//! It forgives what Loki does, which looks only for the end of each value. So a string may have any escape, a number is
//! whatever begins like one, a list is not looked into, and text may follow the object. It takes one pass and no
//! recursion, however deep the line is.

use std::{borrow::Cow, ops::ControlFlow};

use crate::{
    entry::label_name,
    error::{Allowance, Error, Result},
    values::quoted,
};

const SPACE: [char; 4] = [' ', '\t', '\r', '\n'];

/// The line is not JSON, even by these rules.
pub(crate) struct Malformed;

/// One step into an object or a list.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Step<'a> {
    Key(Cow<'a, str>),
    Index(usize),
}

/// Such as `servers[0].name` or `headers["User-Agent"]`.
pub(crate) fn path(source: &str) -> Result<Vec<Step<'static>>> {
    fn step(text: &str, is_first: bool) -> Option<(Step<'static>, &str)> {
        if let Some(inner) = text.strip_prefix('[') {
            if let Some((key, rest)) = quoted(inner) {
                return Some((Step::Key(key.into()), rest.strip_prefix(']')?));
            }
            let (index, rest) = inner.split_once(']')?;
            return Some((Step::Index(index.parse().ok()?), rest));
        }
        let text = if is_first {
            text
        } else {
            text.strip_prefix('.')?
        };
        let end = text.find(|it: char| !it.is_ascii_alphanumeric() && it != '_');
        let (key, rest) = text.split_at(end.unwrap_or(text.len()));
        (key.starts_with(|it: char| !it.is_ascii_digit()))
            .then(|| (Step::Key(key.to_owned().into()), rest))
    }
    let (mut steps, mut rest) = (Vec::new(), source.trim());
    while steps.is_empty() || !rest.is_empty() {
        let (next, after) = step(rest, steps.is_empty())
            .ok_or_else(|| Error::Invalid(format!("{source:?} is not a path into JSON")))?;
        steps.push(next);
        rest = after;
    }
    Ok(steps)
}

/// The first value at a path. Only that value itself must be well formed.
pub(crate) fn at<'a>(line: &'a str, path: &[Step]) -> Option<Result<Cow<'a, str>, Malformed>> {
    let mut rest = line;
    for step in path {
        rest = match step {
            Step::Key(key) => after_key(rest.strip_prefix('{')?, key)?,
            Step::Index(index) => (0..*index).try_fold(rest.strip_prefix('[')?, |rest, _| {
                after_symbol(value(rest.trim_start_matches(SPACE))?.1, ',')
            })?,
        };
        rest = rest.trim_start_matches(SPACE);
    }
    match value(rest) {
        Some((source, _)) => Some(Ok(text_of(source))),
        None if matches!(path.last(), Some(Step::Index(_))) => None,
        None => Some(Err(Malformed)),
    }
}

/// What follows the colon of this key, among the members of an object.
fn after_key<'a>(mut rest: &'a str, key: &str) -> Option<&'a str> {
    loop {
        rest = &rest[rest.find(['"', '{', '[', '}'])?..];
        let source;
        (source, rest) = value(rest)?;
        if let Some(after) = after_symbol(rest, ':')
            && source.starts_with('"')
            && unescaped(&source[1..source.len() - 1])? == key
        {
            return Some(after);
        }
    }
}

/// Takes the fields of a line, each by the name that its keys make when they are joined by `_`.
pub(crate) trait Fields {
    /// Whether any name that begins so is wanted. If not, the object is passed over.
    fn enters(&self, name: &str) -> bool;
    fn take(&mut self, name: &str, value: &str) -> ControlFlow<()>;
}

/// Gives each value that is not null and in no list, until no more is wanted or the line breaks.
pub(crate) fn read_fields(
    line: &str,
    allowance: &mut Allowance,
    fields: &mut impl Fields,
) -> Result<Result<(), Malformed>> {
    let Some(mut rest) = after_symbol(line, '{') else {
        return Ok(Err(Malformed));
    };
    // For each inner object that is open, how much of the name is its own.
    let (mut name, mut prefixes) = (String::new(), Vec::new());
    loop {
        if let Some(after) = after_symbol(rest, '}') {
            if prefixes.pop().is_none() {
                return Ok(Ok(()));
            }
            rest = after;
        } else {
            let Some((key, after)) = key(rest) else {
                return Ok(Err(Malformed));
            };
            name.truncate(prefixes.last().copied().unwrap_or(0));
            extend_name(&mut name, &key);
            // An object that is cut gives no field. Those within one that is whole are whole too.
            if let Some(members) = after.strip_prefix('{')
                && fields.enters(&name)
                && (!prefixes.is_empty() || value(after).is_some())
            {
                prefixes.push(name.len());
                rest = members;
                continue;
            }
            let Some((source, after)) = value(after) else {
                return Ok(Err(Malformed));
            };
            if !source.starts_with(['{', '[', 'n']) {
                allowance.spend(name.len() + source.len())?;
                if fields.take(&name, &text_of(source)).is_break() {
                    return Ok(Ok(()));
                }
            }
            rest = after;
        }
        match after_symbol(rest, ',') {
            Some(after) => rest = after,
            None if after_symbol(rest, '}').is_some() => {}
            None => return Ok(Err(Malformed)),
        }
    }
}

fn extend_name(name: &mut String, key: &str) {
    let part = label_name(key);
    // A part that begins with a digit has its `_` already.
    let has_digit_first = key.trim().starts_with(|it: char| it.is_ascii_digit());
    if !name.is_empty() && !part.is_empty() && !has_digit_first {
        name.push('_');
    }
    *name += &part;
}

fn after_symbol(text: &str, symbol: char) -> Option<&str> {
    text.trim_start_matches(SPACE).strip_prefix(symbol)
}

/// That of the next member, and the text from its value on.
fn key(text: &str) -> Option<(Cow<'_, str>, &str)> {
    let string = after_symbol(text, '"')?;
    let end = closing_quote(string)?;
    let after = after_symbol(&string[end + 1..], ':')?;
    Some((unescaped(&string[..end])?, after.trim_start_matches(SPACE)))
}

/// The source of the value that `text` begins with, and what follows it.
fn value(text: &str) -> Option<(&str, &str)> {
    let end = match *text.as_bytes().first()? {
        b'"' => closing_quote(&text[1..])? + 2,
        b'{' => block_end(text, ['{', '}'])?,
        b'[' => block_end(text, ['[', ']'])?,
        first => {
            let end = text.find([' ', '\t', '\r', '\n', ',', '}', ']']);
            let word = &text[..end.unwrap_or(text.len())];
            let is_number = first == b'-' || first.is_ascii_digit();
            (is_number || ["true", "false", "null"].contains(&word)).then_some(word.len())?
        }
    };
    Some(text.split_at(end))
}

/// Only brackets of one kind count.
fn block_end(text: &str, [open, close]: [char; 2]) -> Option<usize> {
    let (mut rest, mut depth) = (&text[1..], 1_usize);
    while depth > 0 {
        let at = rest.find(['"', open, close])?;
        let symbol = char::from(rest.as_bytes()[at]);
        rest = &rest[at + 1..];
        match symbol {
            '"' => rest = &rest[closing_quote(rest)? + 1..],
            _ if symbol == open => depth += 1,
            _ => depth -= 1,
        }
    }
    Some(text.len() - rest.len())
}

/// Of a string whose opening quote has been taken.
pub(crate) fn closing_quote(string: &str) -> Option<usize> {
    let mut is_escaped = false;
    string.bytes().position(|byte| {
        let closes = byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        closes
    })
}

/// Of a value's source. A text with an unknown escape is empty, and Loki has a space for what is not UTF-8.
fn text_of(source: &str) -> Cow<'_, str> {
    let escaped = match source.as_bytes()[0] {
        b'n' => "",
        b'{' => return source.into(),
        b'"' => &source[1..source.len() - 1],
        _ => source,
    };
    match unescaped(escaped).unwrap_or_default() {
        text if text.contains('\u{fffd}') => text.replace('\u{fffd}', " ").into(),
        text => text,
    }
}

/// `None` if an escape is not one of JSON's.
fn unescaped(mut rest: &str) -> Option<Cow<'_, str>> {
    if !rest.contains('\\') {
        return Some(rest.into());
    }
    let mut text = String::new();
    while let Some(at) = rest.find('\\') {
        text += &rest[..at];
        rest = &rest[at..];
        let mut units = Vec::new();
        while let Some(digits) = rest.strip_prefix("\\u") {
            let code;
            (code, rest) = digits
                .split_at_checked(4)
                .filter(|it| !it.0.contains('+'))?;
            units.push(u16::from_str_radix(code, 16).ok()?);
        }
        if units.is_empty() {
            let letter = rest.as_bytes().get(1)?;
            let place = b"\"\\/bfnrt".iter().position(|it| it == letter)?;
            text.push(b"\"\\/\x08\x0c\n\r\t"[place].into());
            rest = &rest[2..];
        }
        text += &String::from_utf16_lossy(&units);
    }
    Some((text + rest).into())
}
