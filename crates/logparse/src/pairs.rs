//! The fields of a line of text: those of its format, and its `key=value` pairs, with the values that
//! `| parse logfmt` gives them.

use stratum_model::token::uncoloured;

use crate::{
    fields, grammars, json::Content, layout::Offer, level, stamp::Calendar, trace_ids::TraceIds,
};

/// A line that dumps a structure may have thousands. The others are still in its text.
const PAIRS_MAX: usize = 100;
const KEY_BYTES_MAX: usize = 64;
/// By these a node knows a log again, which must not depend on how its text is read.
const IDENTITY_KEYS: [&str; 2] = ["log.record.uid", "stratum.line"];

/// The first value of each key, but for the time and the level of its `offer`, which have columns of their own.
pub fn read(line: &str, offer: &Offer, calendar: Calendar) -> Content {
    let mut content = Content::default();
    content
        .attributes
        .extend(grammars::fields(line).map(|(key, value)| (key.into(), value.into())));
    let mut ids = TraceIds::default();
    if line.contains('=') {
        add_pairs(line, offer, calendar, &mut content, &mut ids);
    }
    ids.offer_json_within(line);
    (content.trace_id, content.span_id) = (ids.trace_id(), ids.span_id());
    content
}

fn add_pairs(
    line: &str,
    offer: &Offer,
    calendar: Calendar,
    content: &mut Content,
    ids: &mut TraceIds,
) {
    let plain = line.contains('\x1b').then(|| uncoloured(line));
    let (mut own_time, mut seeks_level) = (offer.time.map(|it| it.time), !offer.has_bare_level);
    for (key, value) in stratum_extract::logfmt_fields(plain.as_deref().unwrap_or(line)) {
        // Base64 ends with what looks like a pair without a value.
        let is_a_field = key.len() <= KEY_BYTES_MAX
            && key.starts_with(|it: char| !it.is_ascii_digit() && !".-/".contains(it))
            && !key.contains('/')
            && !(value.is_empty() || value.starts_with('='));
        if !is_a_field || IDENTITY_KEYS.contains(&key) {
            continue;
        }
        ids.offer(key, &value);
        let has_a_column = ids.has_column_for(key, &value);
        let is_own_time = |time| calendar.stamp(&value).and_then(|it| it.time) == Some(time);
        if fields::is_time_key(key) && own_time.is_some_and(is_own_time) {
            own_time = None;
        } else if seeks_level && level::is_key(key) && level::of_word(&value).is_some() {
            seeks_level = false;
        } else if !has_a_column && content.attributes.iter().all(|it| it.0 != key) {
            content
                .attributes
                .push((key.to_owned(), value.into_owned().into()));
            if content.attributes.len() == PAIRS_MAX {
                break;
            }
        }
    }
}
