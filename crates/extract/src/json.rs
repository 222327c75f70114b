//! Values within JSON text. Only the levels on the way to a value are taken apart.

use std::collections::BTreeMap;

use serde_json::{Deserializer, Value, value::RawValue};

/// Each level reads the rest of its text again, so this bounds the work.
const DEPTH_MAX: usize = 16;

/// The object starts at the first `{`, since lines often have a time before it. A string loses its
/// quotes, and anything else stays as it was written.
pub(crate) fn field(text: &str, mut path: &str) -> Option<String> {
    let mut value: &RawValue = Deserializer::from_str(&text[text.find('{')?..])
        .into_iter()
        .next()?
        .ok()?;
    for _ in 0..DEPTH_MAX {
        (value, path) = step(value.get(), path)?;
        if path.is_empty() {
            let string =
                || serde_json::from_str(value.get()).unwrap_or_else(|_| value.get().to_owned());
            return (value.get() != "null").then(string);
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
    (!text.is_empty()).then_some(text)
}
