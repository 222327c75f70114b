//! Which bytes of a card number are masked. `stratum_extract::cards` finds the numbers.

use stratum_extract::cards::{self, Card};

use crate::marks::{Mark, Marks};

const KEPT_DIGITS: usize = 4;

/// Marks all but the last four digits of each, and the rest of a magnetic stripe's track.
pub fn mark(text: &[u8], found: impl Iterator<Item = Card>, marks: &mut Marks) {
    for card in found {
        for &at in card.places().iter().rev().skip(KEPT_DIGITS) {
            marks.add(text, at..at + 1, Mark::Digit);
        }
        if let Some(track) = card.track(text) {
            marks.add(text, track, Mark::Secret);
        }
    }
}

/// The `name` of a service with its cards masked. `None` if it has none.
///
/// Stored rows and tombstones are found by what this returns, so it may not change with the masking of other texts.
pub fn mask_in_service_name(name: &str) -> Option<String> {
    let (name, mut marks) = (name.as_bytes(), Marks::default());
    mark(name, cards::with_datadog_ids(name), &mut marks);
    let masked = (!marks.is_empty()).then(|| quote_members(&marks.apply(name, &[])))?;
    Some(String::from_utf8(masked).expect("only whole characters are marked"))
}

/// Makes `"pan":****1111,` into `"pan":"****1111",`.
fn quote_members(text: &[u8]) -> Vec<u8> {
    let (mut out, mut copied) = (Vec::new(), 0);
    for at in (1..text.len()).filter(|&at| text[at] == b'*' && text[at - 1] != b'*') {
        let before = text[..at].trim_ascii_end();
        let before = before.strip_suffix(b":").map(<[u8]>::trim_ascii_end);
        let quote: &[u8] = match before {
            Some([.., b'\\', b'"']) => b"\\\"",
            Some([.., b'"']) => b"\"",
            _ => continue,
        };
        let is_of_number = |it: &&u8| matches!(it, b'*' | b'.' | b'0'..=b'9');
        let end = at + text[at..].iter().take_while(is_of_number).count();
        if matches!(text[end..].trim_ascii_start(), [b',' | b'}', ..]) {
            out.extend([&text[copied..at], quote, &text[at..end], quote].concat());
            copied = end;
        }
    }
    out.extend(&text[copied..]);
    out
}
