//! Hides what a program printed of an object, such as `Seat(from=a, stops=[a, b])`.
//!
//! A dump's length varies with its object, so no rule about single words could make two of them
//! equal. It is known by its bracket: one that follows a name, or that opens with `key=`. A stack's
//! frames are dumps by that rule, and so keep their functions and lose their line numbers.

use std::borrow::Cow;

use crate::{VALUE, mask::is_separator};

/// What follows these says what went wrong.
const ERROR_NAMES: [&str; 4] = ["Err", "Error", "Exception", "panic"];

/// The text with [`VALUE`] inside the brackets of each dump. Unless `with_fields`, those that have
/// a `key=value` stay.
pub(crate) fn hide(text: &str, with_fields: bool) -> Cow<'_, str> {
    let (mut hidden, mut copied, mut from) = (String::new(), 0, 0);
    while let Some(found) = text[from..].find(['(', '{', '[']) {
        let open = from + found;
        from = open + 1;
        let (before, inside) = (&text[..open], &text[from..]);
        let follows_name = text.as_bytes()[open] != b'['
            && before.ends_with(char::is_alphanumeric)
            && !ends_with_error_name(before);
        if !follows_name && !starts_with_key(inside) {
            continue;
        }
        // Going on from where the search ended keeps the work linear.
        let (length, is_closed) = until_closed(inside);
        let inside = &inside[..length];
        let is_prose = inside.contains(' ') && !inside.contains(['=', ',']);
        if is_closed && length > 0 && !is_prose && (with_fields || !inside.contains('=')) {
            hidden.extend([&text[copied..from], VALUE]);
            copied = from + length;
        }
        from += length;
    }
    match copied {
        0 => text.into(),
        _ => (hidden + &text[copied..]).into(),
    }
}

/// A token with a digit is no name, since a summary's template hides it whole.
fn ends_with_error_name(text: &str) -> bool {
    let rest = text.trim_end_matches(|it: char| it.is_alphanumeric() && !is_separator(it));
    let token = &text[rest.len()..];
    ERROR_NAMES.iter().any(|name| token.ends_with(name))
        && !token.bytes().any(|it| it.is_ascii_digit())
}

/// Perhaps after one more bracket.
fn starts_with_key(text: &str) -> bool {
    let key = text.strip_prefix(['(', '{', '[']).unwrap_or(text);
    let is_of_key = |it: char| it.is_alphanumeric() || "_-.:".contains(it);
    let rest = key.trim_start_matches(is_of_key);
    rest.len() < key.len() && rest.starts_with('=')
}

/// The bytes before the bracket that closes an open one, or else before the end of the line.
fn until_closed(text: &str) -> (usize, bool) {
    let mut depth = 0;
    for (at, byte) in text.bytes().enumerate() {
        match byte {
            b'\n' => return (at, false),
            b')' | b'}' | b']' if depth == 0 => return (at, true),
            b')' | b'}' | b']' => depth -= 1,
            b'(' | b'{' | b'[' => depth += 1,
            _ => {}
        }
    }
    (text.len(), false)
}
