//! Finds a text's tokens 64 bytes at a time, as bits, so that those that are not wanted cost
//! nothing.
//!
//! A [`Window`] has a bit for each of its bytes. A set of its tokens is the bit *after* each one's
//! last byte, because adding any of a token's bits to all of them carries a one to there:
//!
//! ```text
//! text          to 10.2ms x
//! tokens        11011011101
//! digits        00011010000
//! with_digit    00000100010
//! ```

use std::ops::Range;

use wide::u8x16;

const WINDOW: usize = 64;

/// A longest run of letters and digits.
#[derive(Debug, PartialEq, Eq)]
pub struct Token {
    pub range: Range<usize>,
    pub has_digit: bool,
    pub has_letter: bool,
}

/// Up to 64 bytes of a text, which hold only whole tokens. A longer token has a window to itself,
/// and stands there as 63 bytes of the same classes.
pub struct Window {
    lanes: [u8x16; 4],
    /// So many of the lanes' bytes come before the window.
    skipped: u32,
    /// Where in the text it starts.
    start: usize,
    /// By how much its only token is longer than it seems.
    excess: usize,
    tokens: u64,
    digits: u64,
}

/// Visits, in order, the tokens that `choose` picks.
#[inline(always)]
pub fn for_each_token(text: &[u8], choose: impl Fn(&Window) -> u64, mut visit: impl FnMut(Token)) {
    for_each_window(text, |window| {
        let (with_digit, with_letter) = (window.with_digit(), window.with_letter());
        window.for_each(choose(window), |end, range| {
            visit(Token {
                range,
                has_digit: with_digit & end != 0,
                has_letter: with_letter & end != 0,
            })
        })
    })
}

/// Every token of the text ends in exactly one of the windows.
#[inline(always)]
pub fn for_each_window(text: &[u8], mut visit: impl FnMut(&Window)) {
    let mut start = 0;
    while start < text.len() {
        let mut window = Window::at(text, start);
        if window.tokens == u64::MAX {
            window = Window::of_long_token(text, start);
            start += WINDOW - 1 + window.excess;
        } else {
            // A token that reaches the end of the window begins the next.
            start += WINDOW - window.tokens.leading_ones() as usize;
        }
        visit(&window);
    }
}

impl Window {
    #[inline(always)]
    fn at(text: &[u8], start: usize) -> Self {
        // The last window is loaded from further back, which spares a copy.
        let first = start.min(text.len().saturating_sub(WINDOW));
        let bytes = text[first..].first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; WINDOW];
            padded[..text.len()].copy_from_slice(text);
            padded
        });
        let mut window = Self {
            lanes: std::array::from_fn(|lane| u8x16::from_array(bytes.as_chunks().0[lane])),
            skipped: (start - first) as u32,
            start,
            excess: 0,
            tokens: 0,
            digits: 0,
        };
        window.digits = window.bits(|lane| within(lane, b'0', b'9'));
        // Only the highest bit of each byte counts, so `| lane` adds those that are not ASCII.
        window.tokens = window.digits | window.bits(|lane| letters_to(lane, b'z') | lane);
        window
    }

    #[cold]
    fn of_long_token(text: &[u8], start: usize) -> Self {
        let is_token_byte = |byte: &&u8| stratum_model::token::is_token_byte(**byte);
        let token = &text[start..][..text[start..].iter().take_while(is_token_byte).count()];
        let mut stand_in = [token[0]; WINDOW - 1];
        for &byte in token {
            stand_in[usize::from(byte.is_ascii_digit()) + usize::from(byte.is_ascii_hexdigit())] =
                byte;
        }
        Self {
            start,
            excess: token.len() - stand_in.len(),
            ..Self::at(&stand_in, 0)
        }
    }

    #[inline(always)]
    fn bits(&self, test: impl Fn(u8x16) -> u8x16) -> u64 {
        let add = |bits: u64, lane: &u8x16| bits << 16 | u64::from(test(*lane).to_bitmask());
        self.lanes.iter().rev().fold(0, add) >> self.skipped
    }

    /// The bytes that are this one.
    #[inline(always)]
    pub fn bytes(&self, byte: u8) -> u64 {
        self.bits(|lane| lane.simd_eq(u8x16::splat(byte)))
    }

    /// The bytes that are digits.
    #[inline(always)]
    pub fn digits(&self) -> u64 {
        self.digits
    }

    /// Whether the text has anything before it.
    #[inline(always)]
    pub fn continues(&self) -> bool {
        self.start > 0
    }

    /// The tokens that have one of these bytes.
    #[inline(always)]
    pub fn with(&self, bytes: u64) -> u64 {
        self.tokens.wrapping_add(bytes & self.tokens) & !self.tokens
    }

    /// The tokens that come right after one of these bytes.
    #[inline(always)]
    pub fn after(&self, bytes: u64) -> u64 {
        self.with(bytes << 1)
    }

    /// The tokens that have a digit.
    #[inline(always)]
    pub fn with_digit(&self) -> u64 {
        self.with(self.digits)
    }

    /// The tokens that have something else.
    #[inline(always)]
    pub fn with_letter(&self) -> u64 {
        self.with(!self.digits)
    }

    /// The tokens that have a letter which is not hexadecimal.
    #[inline(always)]
    pub fn with_other_than_hex(&self) -> u64 {
        self.with(!(self.digits | self.bits(|lane| letters_to(lane, b'f'))))
    }

    /// The tokens of so many bytes or more.
    #[inline(always)]
    pub fn at_least(&self, bytes: u32) -> u64 {
        let (mut ends, mut length) = (self.tokens << 1, 1);
        while length < bytes {
            let more = length.min(bytes - length);
            (ends, length) = (ends & ends << more, length + more);
        }
        ends & !self.tokens
    }

    /// Visits each of some tokens, with its own bit and its place in the text.
    #[inline(always)]
    pub fn for_each(&self, mut tokens: u64, mut visit: impl FnMut(u64, Range<usize>)) {
        while tokens != 0 {
            visit(1 << tokens.trailing_zeros(), self.place_of(tokens));
            tokens &= tokens - 1;
        }
    }

    /// Where the text has the first of some tokens.
    #[inline(always)]
    pub fn place_of(&self, tokens: u64) -> Range<usize> {
        let end = tokens.trailing_zeros() as usize;
        let length = (self.tokens << (WINDOW - end)).leading_ones() as usize;
        self.start + end - length..self.start + end + self.excess
    }
}

/// With their ASCII letters in lower case.
#[inline(always)]
pub fn lower_case(bytes: [u8; 16]) -> [u8; 16] {
    let lane = u8x16::from_array(bytes);
    (lane | within(lane, b'A', b'Z') & u8x16::splat(0x20)).to_array()
}

#[inline(always)]
fn within(lane: u8x16, low: u8, high: u8) -> u8x16 {
    let above = lane - u8x16::splat(low);
    above.min(u8x16::splat(high - low)).simd_eq(above)
}

/// From `a` to `last`, in either case.
#[inline(always)]
fn letters_to(lane: u8x16, last: u8) -> u8x16 {
    within(lane | u8x16::splat(0x20), b'a', last)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratum_model::token::is_token_byte;

    use super::*;

    proptest! {
        #[test]
        fn tokens_are_those_found_a_byte_at_a_time(text in "([aZ]{1,9}|[09]{1,9}|[ -/:-@\\[`{]{1,2}|é|a{50,70}){0,40}") {
            let (mut expected, mut end) = (Vec::new(), 0);
            for run in text.as_bytes().chunk_by(|a, b| is_token_byte(*a) == is_token_byte(*b)) {
                end += run.len();
                let has = |digit| run.iter().any(|byte| byte.is_ascii_digit() == digit);
                if is_token_byte(run[0]) && (has(true) || run.len() >= 8) {
                    expected.push(Token { range: end - run.len()..end, has_digit: has(true), has_letter: has(false) });
                }
            }
            let mut found = Vec::new();
            for_each_token(text.as_bytes(), |window| window.with_digit() | window.at_least(8), |token| found.push(token));
            prop_assert_eq!(found, expected);
        }
    }
}
