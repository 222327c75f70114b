//! `key=value` pairs, which may stand among other words.

use std::borrow::Cow;

/// The first value of `key`. A comma after a value is taken for punctuation.
pub(crate) fn field<'t>(mut text: &'t str, key: &str) -> Option<Cow<'t, str>> {
    loop {
        let (before, after) = text.split_once('=')?;
        let is_wanted = before.strip_suffix(key).is_some_and(|start| {
            !start.ends_with(|last: char| last.is_alphanumeric() || "_.-".contains(last))
        });
        let length = match after.strip_prefix('"') {
            Some(quoted) => 1 + quoted_length(quoted),
            None => after.find(char::is_whitespace).unwrap_or(after.len()),
        };
        let value = &after[..length];
        if is_wanted {
            return Some(match value.starts_with('"') {
                true => {
                    serde_json::from_str(value).map_or(value.trim_matches('"').into(), Cow::Owned)
                }
                false => value.trim_end_matches(',').into(),
            });
        }
        text = &after[length..];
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
