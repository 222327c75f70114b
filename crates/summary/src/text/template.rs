//! Makes a body's template, by masking the tokens that vary.
//!
//! 1. A token is masked if it has a digit, or is eight or more hex letters.
//! 2. So are two or four hex letters that `-`, `.` or `:` joins to a masked token before them, as
//!    in a UUID or an IPv6 address. Masked tokens that are joined so make one *slot*.
//! 3. But a token of up to three bytes stays if it follows a word such as `status`, and three such
//!    stay after `http/`: the version and the status of an access log.
//!
//! Each slot has a *stamp*, with a bit for the class and length of each token that it hid. So most
//! templates can tell that they do not hide `10.2.0.17`.
//!
//! Invariant: whether a token is masked depends only on the tokens before it, back to the last one
//! that can never be masked. So a phrase that starts with such a token is masked alike wherever it
//! occurs.

use std::ops::Range;

use stratum_format::tokens::for_each_token;
use stratum_model::token::{is_token_byte, normalize};

/// Stands for a slot. Where a body has this byte itself, its template has `NOT_A_SLOT`.
pub(super) const SLOT: u8 = 0x04;
pub(super) const NOT_A_SLOT: u8 = 0x05;

const CODE_BYTES_MAX: usize = 3;
/// `": "` and the like.
const BYTES_BEFORE_CODE_MAX: usize = 4;
const CODES_AFTER_HTTP: usize = 3;

/// A token of up to three bytes, or of four hex letters, as a number. These are counted row by row
/// even where they are masked, so that `503` and `dead` are terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ShortToken(u32);

impl ShortToken {
    pub fn of(token: &[u8]) -> Option<Self> {
        let is_short = token.len() <= 3 || token.len() == 4 && is_hex_letters(token);
        is_short.then(|| {
            Self(
                token
                    .iter()
                    .fold(0, |sum, &byte| sum << 8 | u32::from(byte)),
            )
        })
    }

    pub fn bytes(self) -> impl Iterator<Item = u8> {
        self.0.to_be_bytes().into_iter().filter(|&byte| byte != 0)
    }
}

/// Masks one body after another, in the same memory.
#[derive(Default)]
pub(crate) struct Masker {
    text: Vec<u8>,
    pub template: Vec<u8>,
    /// One for each slot.
    pub stamps: Vec<u32>,
    /// Of those that were masked, with repeats.
    pub short_tokens: Vec<ShortToken>,
}

impl Masker {
    pub fn mask(&mut self, body: &[u8]) {
        let lower = |&byte: &u8| {
            if byte == SLOT {
                NOT_A_SLOT
            } else {
                byte.to_ascii_lowercase()
            }
        };
        self.text.clear();
        self.text.extend(normalize(body).iter().map(lower));
        self.mask_text();
    }

    /// For text that is normalized and in lower case already, and has no `SLOT`.
    pub(super) fn mask_normal(&mut self, text: &[u8]) {
        text.clone_into(&mut self.text);
        self.mask_text();
    }

    fn mask_text(&mut self) {
        let Self {
            text,
            template,
            stamps,
            short_tokens,
        } = self;
        template.clear();
        stamps.clear();
        short_tokens.clear();
        let (mut copied, mut codes) = (0, Codes::default());
        for_each_token(
            text,
            |ends| ends.with_digit | ends.long,
            |token| {
                let Range { start, mut end } = token.range;
                // The loop below has taken it, or it is a long word.
                if start < copied || !token.has_digit && !is_hex_letters(&text[start..end]) {
                    return;
                }
                if end - start <= CODE_BYTES_MAX && codes.keeps(text, start..end) {
                    return;
                }
                let (mut hidden, mut stamp) = (&text[start..end], 0);
                loop {
                    stamp |= stamp_of(hidden);
                    short_tokens.extend(ShortToken::of(hidden));
                    let Some(next) = joined_token(&text[end..]) else {
                        break;
                    };
                    (hidden, end) = (next, end + 1 + next.len());
                }
                template.extend(&text[copied..start]);
                template.push(SLOT);
                stamps.push(stamp);
                copied = end;
            },
        );
        template.extend(&text[copied..]);
    }
}

/// Decides which short tokens stay.
#[derive(Default)]
struct Codes {
    /// How many more may follow the last, which ended at `end`.
    left: usize,
    end: usize,
}

impl Codes {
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
        let length = before
            .iter()
            .rev()
            .take(16)
            .take_while(|&&it| is_token_byte(it))
            .count();
        let word = &before[before.len() - length..];
        if word == b"http" && text[token.start - 1] == b'/' {
            (self.left, self.end) = (CODES_AFTER_HTTP - 1, token.end);
        }
        matches!(
            word,
            b"status"
                | b"statuscode"
                | b"httpstatus"
                | b"http"
                | b"code"
                | b"errcode"
                | b"errorcode"
                | b"errno"
                | b"err"
                | b"error"
                | b"exit"
                | b"signal"
                | b"rc"
                | b"result"
                | b"response"
                | b"returned"
        )
    }
}

/// The token that joins a slot which has reached the start of `text`, if one does.
pub(super) fn joined_token(text: &[u8]) -> Option<&[u8]> {
    let [b'-' | b'.' | b':', rest @ ..] = text else {
        return None;
    };
    Some(leading_token(rest)).filter(|token| stamp_of(token) != 0)
}

pub(super) fn leading_token(text: &[u8]) -> &[u8] {
    &text[..text.iter().take_while(|&&byte| is_token_byte(byte)).count()]
}

/// The token's bit in a stamp, or 0 if it can never be masked.
#[inline]
pub(super) fn stamp_of(token: &[u8]) -> u32 {
    const DIGIT: u8 = 1;
    const HEX_LETTER: u8 = 2;
    const OTHER: u8 = 4;
    let kind = |byte: &u8| match byte {
        b'0'..=b'9' => DIGIT,
        b'a'..=b'f' => HEX_LETTER,
        _ => OTHER,
    };
    let class = match token.iter().map(kind).fold(0, |all, kind| all | kind) {
        DIGIT => 0,
        HEX_LETTER if matches!(token.len(), 2 | 4 | 8..) => 1,
        kinds if kinds & DIGIT == 0 => return 0,
        kinds if kinds & OTHER == 0 => 2,
        _ => 3,
    };
    1 << (8 * class + token.len().min(8) - 1)
}

fn is_hex_letters(token: &[u8]) -> bool {
    token.iter().all(|byte| matches!(byte, b'a'..=b'f'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_and_ids_are_masked_and_codes_stay() {
        let check = |body: &str, expected: &str| {
            let mut masker = Masker::default();
            masker.mask(body.as_bytes());
            assert_eq!(
                String::from_utf8_lossy(&masker.template).replace('\x04', "*"),
                expected
            );
        };
        check("Call to 10.2.0.17:80 took 35ms", "call to * took *");
        check(
            "id=deadbeef-face-4abc-ab-00ff, a dead end",
            "id=*, a dead end",
        );
        check(
            r#""status": 503, len: 503, code 5030"#,
            r#""status": 503, len: *, code *"#,
        );
        check(
            r#""GET /v2/a HTTP/1.1" 503 17"#,
            r#""get /*/a http/1.1" 503 *"#,
        );
    }
}
