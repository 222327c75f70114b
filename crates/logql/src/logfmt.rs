//! The pairs of a line in logfmt.
//!
//! Searches read such lines too, and forgive more: they find pairs within brackets and after colours.

use std::borrow::Cow;

use crate::json::closing_quote;

/// Each key with its value, which may be empty. `None` stands for a pair that is malformed.
pub(crate) fn pairs(line: &str) -> impl Iterator<Item = Option<(&str, Cow<'_, str>)>> {
    let mut rest = line;
    std::iter::from_fn(move || {
        rest = Some(rest.trim_start_matches(is_space)).filter(|it| !it.is_empty())?;
        let (key, after) = split_at_first(rest, |it| is_space(it) || it == '=' || it == '"');
        if let Some(string) = after.strip_prefix("=\"").filter(|_| !key.is_empty()) {
            let end = closing_quote(string);
            rest = end.map_or("", |it| &string[it + 1..]);
            return Some(end.and_then(|it| Some((key, unescaped(&string[..it])?))));
        }
        let value;
        (value, rest) = split_at_first(after, is_space);
        let value = value.strip_prefix('=').unwrap_or(value);
        Some((!key.is_empty() && !value.contains(['=', '"'])).then(|| (key, value.into())))
    })
    .map(|pair| match pair? {
        (key, value) if value.contains('\u{fffd}') => {
            Some((key, value.replace('\u{fffd}', " ").into()))
        }
        pair => Some(pair),
    })
}

fn is_space(character: char) -> bool {
    character <= ' '
}

fn split_at_first(text: &str, is_end: impl Fn(char) -> bool) -> (&str, &str) {
    text.split_at(text.find(is_end).unwrap_or(text.len()))
}

/// The escapes are those of JSON, and one for the apostrophe.
fn unescaped(string: &str) -> Option<Cow<'_, str>> {
    if !string.contains('\\') {
        return Some(string.into());
    }
    let (mut json, mut characters) = (String::from('"'), string.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => match characters.next()? {
                '\'' => json.push('\''),
                escaped => json.extend(['\\', escaped]),
            },
            ..' ' => json += &format!("\\u{:04x}", u32::from(character)),
            _ => json.push(character),
        }
    }
    serde_json::from_str::<String>(&(json + "\""))
        .ok()
        .map(Cow::Owned)
}
