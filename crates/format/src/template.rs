//! Makes a body's *template*, by masking the tokens that vary.
//!
//! 1. A token is masked if it has a digit, or is eight or more hex letters.
//! 2. So are two or four hex letters that `-`, `.` or `:` joins to a masked token before them, as
//!    in a UUID or an IPv6 address. Masked tokens that are joined so make one *slot*.
//! 3. But a token of up to three bytes stays if it follows a word such as `status`, and three such
//!    stay after `http/`: the version and the status of an access log.
//!
//! ```text
//! Call to 10.2.0.17:80 timed out, status 503   ─▶   Call to <*> timed out, status 503
//! ```
//!
//! A template is normalized text (`stratum_model::token`), and keeps the body's ASCII case.
//!
//! Invariant: whether a token is masked depends only on the tokens before it, back to the last one
//! that can never be masked, and not on their case. So a phrase that starts with such a token is
//! masked alike wherever it occurs.

use std::{borrow::Cow, ops::Range};

use stratum_model::token::{Needle, is_token_byte, normalize};

use crate::tokens::{Window, for_each_window};

/// Stands for a slot.
pub const SLOT: u8 = 0x04;
/// What a template has where its body has the byte `SLOT`.
pub const NOT_A_SLOT: u8 = 0x05;

/// No longer token stays for being a code.
pub const CODE_BYTES_MAX: usize = 3;
/// `": "` and the like.
const BYTES_BEFORE_CODE_MAX: usize = 4;
/// So many codes stay after `http/`, and one after the other words.
pub const CODES_IN_A_ROW_MAX: usize = 3;

/// A token that is masked in some places, if not here.
pub struct Maskable<'a> {
    /// Normalized.
    pub text: &'a [u8],
    /// As [`stamp_of`] gives it.
    pub stamp: u32,
    /// The number of the slot that hides it, unless it stays.
    pub slot: Option<usize>,
}

/// Appends the template of `body`.
pub fn mask(body: &[u8], template: &mut Vec<u8>) {
    mask_and_visit(body, template, |_| ());
}

/// As [`mask`], and shows each token that could be masked to `visit`.
#[inline(always)]
pub fn mask_and_visit(body: &[u8], template: &mut Vec<u8>, visit: impl FnMut(Maskable)) {
    let mut text = normalize(body);
    if memchr::memchr(SLOT, &text).is_some() {
        let escaped = |&byte: &u8| if byte == SLOT { NOT_A_SLOT } else { byte };
        text = Cow::Owned(text.iter().map(escaped).collect());
    }
    mask_normal(&text, template, visit);
}

/// The template of a needle that has no `SLOT`.
pub fn mask_needle(needle: &Needle) -> Vec<u8> {
    let mut template = Vec::new();
    mask_normal(needle.as_bytes(), &mut template, |_| ());
    template
}

#[inline(always)]
fn mask_normal(text: &[u8], template: &mut Vec<u8>, mut visit: impl FnMut(Maskable)) {
    let (mut copied, mut slots, mut codes) = (0, 0, Codes::default());
    for_each_window(text, |window| {
        let (with_digit, with_letter) = (window.with_digit(), window.with_letter());
        let (with_other, maskable) = (window.with_other_than_hex(), maskable(window));
        let opening = may_open_slot(window);
        window.for_each(maskable, |bit, token| {
            let is_joined = slots > 0 && token.start == copied + 1 && joins(text[copied]);
            let opens = !is_joined
                && opening & bit != 0
                && !(token.len() <= CODE_BYTES_MAX && codes.keeps(text, token.clone()));
            if opens {
                template.extend_from_slice(&text[copied..token.start]);
                template.push(SLOT);
                slots += 1;
            }
            if is_joined || opens {
                copied = token.end;
            }
            let [digit, letter, other] =
                [with_digit, with_letter, with_other].map(|it| it & bit != 0);
            visit(Maskable {
                stamp: stamp(digit, letter, other, token.len()),
                text: &text[token],
                slot: (is_joined || opens).then(|| slots - 1),
            });
        });
    });
    template.extend_from_slice(&text[copied..]);
}

/// The tokens that are masked in some places: those whose stamp is not 0.
#[inline(always)]
pub fn maskable(window: &Window) -> u64 {
    let exactly = |bytes| window.at_least(bytes) & !window.at_least(bytes + 1);
    window.with_digit()
        | !window.with_other_than_hex() & (exactly(2) | exactly(4) | window.at_least(8))
}

/// The tokens that are masked everywhere, unless they are codes.
#[inline(always)]
pub fn may_open_slot(window: &Window) -> u64 {
    window.with_digit() | !window.with_other_than_hex() & window.at_least(8)
}

/// Whether a short token after this word may stay, as a code.
pub fn precedes_codes(word: &[u8]) -> bool {
    word_before_code(word).is_some()
}

/// Whether this byte between two maskable tokens makes one slot of them.
#[inline(always)]
pub fn joins(byte: u8) -> bool {
    matches!(byte, b'-' | b'.' | b':')
}

/// One bit of 32 for the token's class and length, or 0 if it can never be masked.
///
/// A slot's *stamp* has the bits of all that it hid. So most templates can tell that they do not
/// hide `10.2.0.17`.
pub fn stamp_of(token: &[u8]) -> u32 {
    let has_digit = token.iter().any(u8::is_ascii_digit);
    let has_letter = !token.iter().all(u8::is_ascii_digit);
    let has_other = !token.iter().all(u8::is_ascii_hexdigit);
    match has_digit || !has_other && matches!(token.len(), 2 | 4 | 8..) {
        true => stamp(has_digit, has_letter, has_other, token.len()),
        false => 0,
    }
}

/// The classes are digits, hex letters, both, and digits with any letters.
#[inline(always)]
fn stamp(has_digit: bool, has_letter: bool, has_other: bool, bytes: usize) -> u32 {
    let class =
        usize::from(has_letter) + usize::from(has_digit & has_letter) + usize::from(has_other);
    1 << (8 * class + bytes.min(8) - 1)
}

/// Decides which short tokens stay.
#[derive(Default)]
struct Codes {
    /// How many more may follow the last, which ended at `end`.
    left: usize,
    end: usize,
}

impl Codes {
    #[inline]
    fn keeps(&mut self, text: &[u8], token: Range<usize>) -> bool {
        let before = &text[..token.start];
        let near = before.iter().rev().take(BYTES_BEFORE_CODE_MAX + 1);
        let Some(gap) = near.copied().position(is_token_byte) else {
            return false;
        };
        let before = &before[..before.len() - gap];
        if self.left > 0 && self.end == before.len() {
            (self.left, self.end) = (self.left - 1, token.end);
            return true;
        }
        let word = word_before_code(before);
        if word == Some("http") && text[token.start - 1] == b'/' {
            (self.left, self.end) = (CODES_IN_A_ROW_MAX - 1, token.end);
        }
        word.is_some()
    }
}

/// The last token of `text`, if it is one of the words that codes follow.
#[inline]
fn word_before_code(text: &[u8]) -> Option<&'static str> {
    let words: &[&str] = match &text.last_chunk::<2>()?.map(|byte| byte | 0x20) {
        b"us" => &["status", "httpstatus"],
        b"de" => &["code", "statuscode", "errcode", "errorcode"],
        b"tp" => &["http"],
        b"no" => &["errno"],
        b"rr" => &["err"],
        b"or" => &["error"],
        b"it" => &["exit"],
        b"al" => &["signal"],
        b"rc" => &["rc"],
        b"lt" => &["result"],
        b"se" => &["response"],
        b"ed" => &["returned"],
        _ => return None,
    };
    words.iter().copied().find(|word| {
        let (before, last) = text.split_at(text.len().saturating_sub(word.len()));
        last.eq_ignore_ascii_case(word.as_bytes())
            && !before.last().is_some_and(|&it| is_token_byte(it))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn numbers_and_ids_are_masked_and_codes_stay() {
        let check = |body: &str, expected: &str| {
            let mut template = Vec::new();
            mask(body.as_bytes(), &mut template);
            let template = String::from_utf8_lossy(&template).replace('\x04', "*");
            assert_eq!(template, expected);
        };
        check("Call to 10.2.0.17:80 took 35ms", "Call to * took *");
        check(
            "id=DEADbeef-face-4abc-ab-00ff, a dead end",
            "id=*, a dead end",
        );
        check(
            r#""Status": 503, len: 503, code 5030, barcode 7"#,
            r#""Status": 503, len: *, code *, barcode *"#,
        );
        check(
            r#""GET /v2/a HTTP/1.1" 503 17"#,
            r#""GET /*/a HTTP/1.1" 503 *"#,
        );
    }

    proptest! {
        #[test]
        fn every_token_with_a_stamp_is_visited(body in "([aZ]{1,9}|[aF]{1,9}|[09]{1,9}|[ .-]{1,2}|[a0]{50,70}|a{64}){0,40}") {
            let tokens = body.as_bytes().split(|&byte| !is_token_byte(byte));
            let stamped = tokens.map(|token| (token.to_vec(), stamp_of(token)));
            let mut visited = Vec::new();
            mask_and_visit(body.as_bytes(), &mut Vec::new(), |it| visited.push((it.text.to_vec(), it.stamp)));
            prop_assert_eq!(visited, Vec::from_iter(stamped.filter(|it| it.1 != 0)));
        }
    }
}
