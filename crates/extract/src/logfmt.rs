//! `key=value` pairs, which may stand among other words.

use std::borrow::Cow;

use stratum_model::token::uncoloured;

use crate::quoted::unquote;

/// The first value of `key`, without colours. Loggers colour keys, values and the `=` apart.
pub(crate) fn field<'t>(text: &'t str, key: &str) -> Option<Cow<'t, str>> {
    match text.contains('\x1b') {
        true => Some(plain_field(&uncoloured(text), key)?.into_owned().into()),
        false => plain_field(text, key),
    }
}

/// A comma after a value is taken for punctuation. A parameter of a URL
/// counts only if the line has no such pair of its own, as `GET /a?status=open status=200` has.
fn plain_field<'t>(text: &'t str, key: &str) -> Option<Cow<'t, str>> {
    let mut in_url = None;
    let own = pairs(text).find_map(|(before, value)| {
        match before.strip_suffix(key)?.chars().next_back() {
            Some(last) if is_in_key(last) => None,
            Some('?' | '&') => {
                in_url.get_or_insert(value);
                None
            }
            _ => Some(value),
        }
    });
    own.or(in_url).map(value_of)
}

/// Each key with its value, but for the parameters of URLs. The `text` must have no colours.
pub fn fields(text: &str) -> impl Iterator<Item = (&str, Cow<'_, str>)> {
    written_fields(text).map(|(key, value, _)| (key, value))
}

/// The same, and each value as it is written, with its quotes.
pub fn written_fields(text: &str) -> impl Iterator<Item = (&str, Cow<'_, str>, &str)> {
    pairs(text).filter_map(|(before, value)| {
        let (before, key) = before.split_at(before.trim_end_matches(is_in_key).len());
        (!key.is_empty() && !before.ends_with(['?', '&'])).then(|| (key, value_of(value), value))
    })
}

fn is_in_key(character: char) -> bool {
    character.is_alphanumeric() || "_.-/@".contains(character)
}

fn value_of(value: &str) -> Cow<'_, str> {
    match value.starts_with('"') {
        // With an unknown escape, as in `"C:\temp\logs"`, its writer escapes nothing.
        true => {
            let as_written = value[1..].strip_suffix('"').unwrap_or(&value[1..]);
            let unquoted = unquote(value).filter(|_| !starts_as_a_path(as_written));
            unquoted.map_or(as_written.into(), Cow::Owned)
        }
        false => value.trim_end_matches(',').into(),
    }
}

/// As `C:\temp` does. A writer that escapes would have doubled that backslash.
fn starts_as_a_path(written: &str) -> bool {
    matches!(written.as_bytes(), [drive, b':', b'\\', next, ..]
        if drive.is_ascii_alphabetic() && next.is_ascii_alphanumeric())
}

/// Each value as it is written, after the text between the last value and its `=`.
fn pairs(mut text: &str) -> impl Iterator<Item = (&str, &str)> {
    let mut open = Vec::new();
    std::iter::from_fn(move || {
        let (before, after) = text.split_once('=')?;
        before.chars().for_each(|it| follow(&mut open, it));
        let length = match after.strip_prefix('"') {
            Some(quoted) => 1 + quoted_length(quoted),
            None => bare_length(after, &mut open),
        };
        text = &after[length..];
        Some((before, &after[..length]))
    })
}

/// Up to a space, or to the bracket that closes one which was `open` before it, as in `span{took=5}`.
/// A bracket that it leaves open counts only if pairs may go on within that, as after `User(id=1`.
fn bare_length(text: &str, open: &mut Vec<char>) -> usize {
    let around = open.len();
    let end = text.find(|it: char| {
        let is_end = it.is_whitespace() || open.len() == around && open.last() == Some(&it);
        if !is_end && (open.len() > around || !")]}".contains(it)) {
            follow(open, it);
        }
        is_end
    });
    let value = &text[..end.unwrap_or(text.len())];
    if !value.contains('=') && !value.ends_with(',') {
        open.truncate(around);
    }
    value.len()
}

/// `open` has the closing bracket of each that is open, innermost last.
fn follow(open: &mut Vec<char>, character: char) {
    match character {
        '(' => open.push(')'),
        '[' => open.push(']'),
        '{' => open.push('}'),
        // Of any kind, as in `(0,5]`.
        ')' | ']' | '}' => open.truncate(open.len().saturating_sub(1)),
        _ => {}
    }
}

/// Up to and with the closing quote, or all of it if there is none.
fn quoted_length(text: &str) -> usize {
    let mut is_escaped = false;
    let end = text.bytes().position(|byte| {
        let is_end = byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_end
    });
    end.map_or(text.len(), |end| end + 1)
}
