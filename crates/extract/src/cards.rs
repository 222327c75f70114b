//! Finds the numbers of payment cards.
//!
//! One has 13 to 19 digits, begins as an issuer's of that length does, and has a right Luhn digit. It is written whole, or in
//! groups as on a card. No further digit touches it, but a letter may. Two kinds of digits are never read as one, since a tenth
//! of them would pass: those within a hexadecimal id, and the decimals of a double. Nor are Datadog's decimal ids.

use std::{
    fmt::Display,
    ops::{Range, RangeInclusive},
};

use serde_json::Value;

const DIGITS: RangeInclusive<usize> = 13..=19;
/// Of span ids, ObjectIds, trace ids, and the usual digests.
const HEX_ID_LENGTHS: [usize; 6] = [16, 24, 32, 40, 64, 128];
const DOUBLE_DIGITS_MAX: usize = 17;
/// On a magnetic stripe's first track.
const NAME_BYTES_MAX: usize = 26;
/// Of the object `dd`, up to an id in it.
const DATADOG_OBJECT_BYTES_MAX: usize = 192;
/// What may stand between two groups, the longer first.
const SEPARATORS: [&str; 18] = [
    " - ", "  ", " ", "-", ".", "_", "+", "/", "\t", "\u{a0}", "\u{2009}", "\u{202f}", "\u{2011}",
    "\u{2013}", "%20", "\\u00a0", "\\t", "&nbsp;",
];

/// A card number within a text.
pub struct Card {
    places: [usize; *DIGITS.end()],
    digits: usize,
}

impl Card {
    /// Where each of its digits is.
    pub fn places(&self) -> &[usize] {
        &self.places[..self.digits]
    }

    /// The rest of a magnetic stripe's track that follows it in the `text`, without the separator.
    pub fn track(&self, text: &[u8]) -> Option<Range<usize>> {
        let end = self.bytes().end;
        let length = track_bytes(&text[end..]);
        (length > 0).then(|| end + 1..end + length)
    }

    fn bytes(&self) -> Range<usize> {
        self.places[0]..self.places[self.digits - 1] + 1
    }
}

/// The first card number in the `text`, as it is written there.
pub fn first_card(text: &str) -> Option<&str> {
    let bytes = Some(text.as_bytes()).filter(|it| may_be_in(it))?;
    Some(&text[all_in(bytes).next()?.bytes()])
}

/// The first in the names and values of some `json` that a node has written, each read as masking reads it. The ids of a
/// span's links are texts only there, and do not count.
pub fn first_card_in_json(json: &str) -> Option<String> {
    if !json.contains('\\') {
        first_card(json)?;
    }
    let Ok(mut value) = serde_json::from_str::<Value>(json) else {
        return first_card(json).map(Into::into);
    };
    let links = value.as_array_mut().into_iter().flatten();
    for link in links.filter_map(Value::as_object_mut) {
        link.retain(|name, _| !["trace_id", "span_id"].contains(&&**name));
    }
    first_card_in_value("", &value)
}

/// The `name` tells Datadog's ids.
fn first_card_in_value(name: &str, value: &Value) -> Option<String> {
    let in_text = |text: &dyn Display| first_card(&format!("{name}:{text}")).map(Into::into);
    match value {
        Value::Null | Value::Bool(_) => None,
        Value::Number(number) => in_text(number),
        Value::String(text) => in_text(text),
        Value::Array(items) => items.iter().find_map(|it| first_card_in_value("", it)),
        Value::Object(members) => members.iter().find_map(|(own, value)| {
            let name = if name == "dd" {
                &format!("dd.{own}")
            } else {
                own
            };
            (first_card(own).map(Into::into)).or_else(|| {
                let is_of_datadog = name == "dd" || names_datadog_id(name);
                first_card_in_value(if is_of_datadog { name } else { "" }, value)
            })
        }),
    }
}

/// Whether it has enough digits, wherever they are. The compiler makes this a few vector instructions.
#[inline]
pub fn may_be_in(text: &[u8]) -> bool {
    let count =
        |chunk: &[u8]| (chunk.iter()).fold(0u8, |sum, it| sum + u8::from(it.is_ascii_digit()));
    text.len() >= *DIGITS.start()
        && text
            .chunks(128)
            .map(|it| usize::from(count(it)))
            .sum::<usize>()
            >= *DIGITS.start()
}

/// Those of the `text`, in order.
pub fn all_in(text: &[u8]) -> impl Iterator<Item = Card> {
    with_datadog_ids(text).filter(|it| !is_datadog_id(text, &it.bytes()))
}

/// Whether a field of this `name` has the decimal id of a trace or a span. One in 30 of those would pass for a card.
pub fn names_datadog_id(name: &str) -> bool {
    name.ends_with("dd.trace_id") || name.ends_with("dd.span_id")
}

/// As in `dd.trace_id=1`, `"dd.span_id": "1"` and `"dd":{"trace_id":"1"`.
fn is_datadog_id(text: &[u8], bytes: &Range<usize>) -> bool {
    let before = &text[bytes.start.saturating_sub(DATADOG_OBJECT_BYTES_MAX)..bytes.start];
    let before = String::from_utf8_lossy(before);
    // Whatever else stands between the sign and the digits means that the id is empty.
    let gap = before.strip_suffix('"').unwrap_or(&before);
    let gap = gap.trim_end_matches('\\');
    if !(gap.ends_with(['=', ':']) || gap.ends_with(": ")) {
        return false;
    }
    let before = before.replace(['"', '\\', ' '], "");
    let Some(name) = before.strip_suffix(['=', ':']) else {
        return false;
    };
    let member = (name.rsplit_once("dd:{").map(|it| it.1))
        .filter(|it| !it.contains(['{', '}']))
        .and_then(|it| it.rsplit(',').next());
    digits_in(&text[bytes.start..]) == bytes.len()
        && (names_datadog_id(name) || matches!(member, Some("trace_id" | "span_id")))
}

/// They may overlap, since chance can make one of a card's first groups and the number before it.
///
/// The stored names of services depend on what this finds, so that may not change.
pub fn with_datadog_ids(text: &[u8]) -> impl Iterator<Item = Card> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let start = next_four_digits(text, at)?;
            at = start + digits_in(&text[start..]);
            let escaped = match &text[..start] {
                [.., b'%'] | [.., b'\\', b'x'] => 2,
                [.., b'#'] => 3,
                [.., b'\\', b'u'] => 4,
                _ => 0,
            };
            let after_escape = || card_at(text, start + escaped..at).filter(|_| escaped > 0);
            if let Some(card) = card_at(text, start..at).or_else(after_escape) {
                return Some(card);
            }
        }
    })
}

/// The start of the next run of at least four. It looks at every fourth byte of other text.
fn next_four_digits(text: &[u8], from: usize) -> Option<usize> {
    let mut last = from + 3;
    loop {
        if !text.get(last)?.is_ascii_digit() {
            last += 4;
            continue;
        }
        match text[last - 3..last]
            .iter()
            .rposition(|it| !it.is_ascii_digit())
        {
            Some(other) => last += other + 1,
            None => return Some(last - 3),
        }
    }
}

fn digits_in(text: &[u8]) -> usize {
    text.iter().take_while(|it| it.is_ascii_digit()).count()
}

/// The longest that begins with this run of digits.
fn card_at(text: &[u8], first: Range<usize>) -> Option<Card> {
    let further_groups = match first.len() {
        4 => 3..=6,
        8 => 8..=8,
        13..=19 => 0..=0,
        _ => return None,
    };
    if text[first.start] < b'2' {
        return None;
    }
    let (mut places, mut digits, mut longest) = ([0; _], 0, None);
    let mut group = first.clone();
    while !group.is_empty() && digits + group.len() <= *DIGITS.end() {
        for at in group.clone() {
            places[digits] = at;
            digits += 1;
        }
        if is_card_number(text, &places[..digits]) {
            longest = Some(digits);
        }
        // Only the last group may be short.
        if group != first && !further_groups.contains(&group.len()) {
            break;
        }
        let rest = &text[group.end..];
        let Some(separator) = SEPARATORS.iter().find(|it| rest.starts_with(it.as_bytes())) else {
            break;
        };
        let start = group.end + separator.len();
        group = start..start + digits_in(&text[start..text.len().min(start + *DIGITS.end())]);
        if group.len() > *further_groups.end() {
            break;
        }
    }
    let card = Card {
        places,
        digits: longest?,
    };
    let bytes = card.bytes();
    let is_other = match bytes == first {
        true => is_in_hex_id(text, &bytes) || are_decimals(text, &bytes),
        false => is_in_uuid(text, &bytes),
    };
    (!is_other).then_some(card)
}

fn is_card_number(text: &[u8], places: &[usize]) -> bool {
    if !DIGITS.contains(&places.len()) {
        return false;
    }
    let digits = places.iter().map(|&at| u32::from(text[at] - b'0'));
    let lengths = match digits
        .clone()
        .take(4)
        .fold(0, |number, it| 10 * number + it)
    {
        // Mastercard.
        2221..=2720 | 5100..=5599 => 16..=16,
        // American Express.
        3400..=3499 | 3700..=3799 => 15..=15,
        // Diners Club.
        3000..=3059 | 3095 | 3600..=3699 | 3800..=3999 => 14..=19,
        // Mir, JCB, UnionPay and RuPay, Humo and Uzcard, and Troy.
        2200..=2205 | 3528..=3589 | 8100..=8299 | 9860 | 8600 | 9792 => 16..=19,
        // Visa, and the range that Maestro shares with Discover, UnionPay and others.
        4000..=5099 | 5600..=6999 => DIGITS,
        _ => return false,
    };
    let weighted = digits.rev().enumerate().map(|(at, it)| match at % 2 {
        0 => it,
        _ => 2 * it % 10 + it / 5,
    });
    lengths.contains(&places.len()) && weighted.sum::<u32>() % 10 == 0
}

/// The word around some `bytes`, as far as its characters pass the `test`. It is cut short beyond the longest id.
fn word_around(text: &[u8], bytes: &Range<usize>, test: fn(&u8) -> bool) -> Range<usize> {
    let before = text[..bytes.start].iter().rev().take(128);
    let after = text[bytes.end..].iter().take(128);
    bytes.start - before.take_while(|it| test(it)).count()
        ..bytes.end + after.take_while(|it| test(it)).count()
}

fn is_in_hex_id(text: &[u8], bytes: &Range<usize>) -> bool {
    let word = word_around(text, bytes, u8::is_ascii_alphanumeric);
    // As in `pan%3D30569309025904`.
    let follows_escape = text[..word.start].ends_with(b"%") && bytes.start <= word.start + 2;
    let digits = text[word.clone()]
        .strip_prefix(b"0x")
        .unwrap_or(&text[word.clone()]);
    digits.len() > bytes.len()
        && HEX_ID_LENGTHS.contains(&digits.len())
        && digits.iter().all(u8::is_ascii_hexdigit)
        && !follows_escape
        && !(bytes.start <= word.start + 1
            && bytes.end + track_bytes(&text[bytes.end..]) >= word.end.max(bytes.end + 1))
}

fn is_in_uuid(text: &[u8], bytes: &Range<usize>) -> bool {
    let word = word_around(text, bytes, |it| it.is_ascii_hexdigit() || *it == b'-');
    let is_uuid = |it: &[u8]| (it.split(|it| *it == b'-').map(<[u8]>::len)).eq([8, 4, 4, 4, 12]);
    let first = word.start.max(bytes.end.saturating_sub(36));
    (first..=bytes.start).any(|at| at + 36 <= word.end && is_uuid(&text[at..at + 36]))
}

/// `1.4111111111111111` is 127/90.
fn are_decimals(text: &[u8], bytes: &Range<usize>) -> bool {
    let Some(before) = text[..bytes.start].strip_suffix(b".") else {
        return false;
    };
    let whole = before.iter().rev().take(DOUBLE_DIGITS_MAX);
    let whole = whole.take_while(|it| it.is_ascii_digit()).count();
    let (before, whole) = before.split_at(before.len() - whole);
    let significant = if whole == b"0" { 0 } else { whole.len() };
    !whole.is_empty() && !before.ends_with(b".") && significant + bytes.len() <= DOUBLE_DIGITS_MAX
}

/// How much of what follows a card number is the rest of a track: `^NAME^` or `=`, then the expiry and the issuer's data.
fn track_bytes(rest: &[u8]) -> usize {
    let start = match rest {
        [b'=' | b'D' | b'd', ..] => 1,
        [b'^', name @ ..] => match name
            .iter()
            .take(NAME_BYTES_MAX + 1)
            .position(|it| *it == b'^')
        {
            Some(length) => length + 2,
            None => return 0,
        },
        _ => return 0,
    };
    match (digits_in(&rest[start..]), &rest[start..]) {
        (4.., [_, _, b'0', b'1'..=b'9', ..] | [_, _, b'1', b'0'..=b'2', ..]) => {
            let end = start + digits_in(&rest[start..]);
            // A chip pads the track to whole bytes.
            end + usize::from(matches!(rest[end..], [b'F' | b'f', ..]) && start == 1)
        }
        (digits, _) if start > 1 => start + digits,
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_json_is_read_as_masking_reads_its_record() {
        for (json, has_card) in [
            (r#"[{"trace_id":"ab","span_id":"CARD"}]"#, false),
            (
                r#"[{"span_id":"ab","attributes":{"span_id":"CARD"}}]"#,
                true,
            ),
            (r#"{"span_id":CARD}"#, true),
            (r#"{"CARD":null}"#, true),
            (
                r#"{"dd.trace_id":"CARD","dd":"{\"span_id\":\"CARD\"}"}"#,
                false,
            ),
            (r#"{"a":"[\"4111\\t1111\\t1111\\t1111\"]"}"#, true),
        ] {
            let json = json.replace("CARD", "4111111111111111");
            assert_eq!(first_card_in_json(&json).is_some(), has_card, "{json}");
        }
    }
}
