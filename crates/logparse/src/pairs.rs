//! The fields of a line of text: those of its format, and its `key=value` pairs, with the values that
//! `| parse logfmt` gives them.

use stratum_model::{SpanId, TraceId, token::uncoloured};

use crate::{
    fields, grammars,
    json::{Content, SPANS, TRACES},
    level,
    stamp::Calendar,
};

/// A line that dumps a structure may have thousands. The others are still in its text.
const PAIRS_MAX: usize = 100;
const KEY_BYTES_MAX: usize = 64;
/// By these a node knows a log again, which must not depend on how its text is read.
const IDENTITY_KEYS: [&str; 2] = ["log.record.uid", "stratum.line"];

/// The first value of each key, but for a time and a level, which have columns of their own.
pub fn read(line: &str, calendar: Calendar) -> Content {
    let mut content = Content::default();
    content
        .attributes
        .extend(grammars::fields(line).map(|(key, value)| (key.into(), value.into())));
    if !line.contains('=') {
        return content;
    }
    let plain = line.contains('\x1b').then(|| uncoloured(line));
    for (key, value) in stratum_extract::logfmt_fields(plain.as_deref().unwrap_or(line)) {
        // Base64 ends with what looks like a pair without a value.
        let is_a_field = key.len() <= KEY_BYTES_MAX
            && key.starts_with(|it: char| !it.is_ascii_digit() && !".-/".contains(it))
            && !key.contains('/')
            && !(value.is_empty() || value.starts_with('='));
        let has_a_column = (fields::is_time_key(key) && calendar.stamp(&value).is_some())
            || (level::is_key(key) && level::of_word(&value).is_some());
        if !is_a_field || has_a_column || IDENTITY_KEYS.contains(&key) {
            continue;
        }
        if value.len() == 32 && TRACES.contains(&key) {
            content.trace_id = content.trace_id.or(TraceId::from_hex(&value));
        } else if value.len() == 16 && SPANS.contains(&key) {
            content.span_id = content.span_id.or(SpanId::from_hex(&value));
        } else if content.attributes.iter().all(|it| it.0 != key) {
            content
                .attributes
                .push((key.to_owned(), value.into_owned().into()));
            if content.attributes.len() == PAIRS_MAX {
                break;
            }
        }
    }
    content
}
