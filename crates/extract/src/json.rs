//! Values within JSON text. Only the levels on the way to a value are taken apart.

use std::collections::BTreeMap;

use serde_json::{Deserializer, Value, value::RawValue};

use crate::quoted::unquote;

/// Each level reads the rest of its text again, so this bounds the work.
const DEPTH_MAX: usize = 16;

/// From the first object in the text that has it. A string loses its quotes, and anything else stays
/// as it was written.
pub(crate) fn field(text: &str, path: &str) -> Option<String> {
    objects(text).find_map(|object| member(object, path))
}

/// Those that are within no other. A line may have anything around its JSON, other braces too.
pub(crate) fn objects(mut text: &str) -> impl Iterator<Item = &RawValue> {
    std::iter::from_fn(move || {
        loop {
            text = &text[text.find('{')?..];
            let length = if !text[1..].trim_ascii_start().starts_with('"') {
                1
            } else if let Some(Ok(object)) =
                Deserializer::from_str(text).into_iter::<&RawValue>().next()
            {
                text = &text[object.get().len()..];
                return Some(object);
            } else {
                length_of_malformed(text)?
            };
            text = &text[length..];
        }
    })
}

/// To the brace that closes its first, so that an object within it is not taken for the line's own.
fn length_of_malformed(object: &str) -> Option<usize> {
    let (mut depth, mut is_in_string, mut is_escaped) = (0, false, false);
    let last = object.bytes().position(|byte| {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = is_in_string,
            b'"' => is_in_string ^= true,
            b'{' if !is_in_string => depth += 1,
            b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
        depth == 0
    });
    Some(last? + 1)
}

fn member(mut value: &RawValue, mut path: &str) -> Option<String> {
    for _ in 0..DEPTH_MAX {
        (value, path) = step(value.get(), path)?;
        if path.is_empty() {
            return match value.get() {
                "null" => None,
                string if string.starts_with('"') => unquote(string),
                other => Some(other.to_owned()),
            };
        }
    }
    None
}

/// The member with the longest key that `path` starts with, and the rest of the path.
fn step<'t, 'p>(text: &'t str, path: &'p str) -> Option<(&'t RawValue, &'p str)> {
    if text.starts_with('[') {
        let (index, rest) = path.split_once('.').unwrap_or((path, ""));
        let items: Vec<&RawValue> = serde_json::from_str(text).ok()?;
        return Some((items.get(index.parse::<usize>().ok()?)?, rest));
    }
    let members: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
    let mut ends = std::iter::once(path.len()).chain(path.rmatch_indices('.').map(|(at, _)| at));
    ends.find_map(|end| {
        Some((
            *members.get(&path[..end])?,
            path.get(end + 1..).unwrap_or(""),
        ))
    })
}

/// `events` is a span's column of that name.
pub(crate) fn exceptions(events: &str) -> Option<String> {
    let events: Vec<Value> = serde_json::from_str(events).ok()?;
    let mut text = String::new();
    for event in &events {
        for key in [
            "exception.type",
            "exception.message",
            "exception.stacktrace",
        ] {
            text.extend(
                event["attributes"][key]
                    .as_str()
                    .into_iter()
                    .flat_map(|it| [it, "\n"]),
            );
        }
    }
    // A text that looks like JSON is searched with its escapes decoded too. In `events` those are
    // escaped twice, so the index lacks such words. A last vertical tab keeps it from looking so.
    if text.trim_ascii_start().starts_with(['{', '[']) && text.contains('\\') {
        text.push('\x0b');
    }
    (!text.is_empty()).then_some(text)
}
