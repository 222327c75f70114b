//! Finds a text's tokens 64 bytes at a time, as bits, so that those that are not wanted cost
//! nothing.

use std::ops::Range;

use stratum_model::token::is_token_byte;

const WINDOW: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub struct Token {
    pub range: Range<usize>,
    pub has_digit: bool,
    pub has_letter: bool,
}

/// Sets of a window's tokens. Each has the bit after its last byte.
#[derive(Clone, Copy)]
pub struct Ends {
    pub with_digit: u64,
    pub with_letter: u64,
    /// Of eight bytes or more.
    pub long: u64,
}

/// Visits, in order, the tokens that `choose` picks.
#[inline(always)]
pub fn for_each_token(text: &[u8], choose: impl Fn(Ends) -> u64, mut visit: impl FnMut(Token)) {
    let mut start = 0;
    while start < text.len() {
        let (tokens, digits) = classify(&text[start..]);
        if tokens == u64::MAX {
            let length = text[start..]
                .iter()
                .take_while(|&&byte| is_token_byte(byte))
                .count();
            let has = |digit| {
                text[start..][..length]
                    .iter()
                    .any(|byte| byte.is_ascii_digit() == digit)
            };
            let (has_digit, has_letter) = (has(true), has(false));
            if choose(Ends {
                with_digit: has_digit.into(),
                with_letter: has_letter.into(),
                long: 1,
            }) != 0
            {
                visit(Token {
                    range: start..start + length,
                    has_digit,
                    has_letter,
                });
            }
            start += length;
            continue;
        }
        // Adding any of a token's bits to all of them carries a one to its end.
        let ends_with = |bits: u64| tokens.wrapping_add(bits) & !tokens;
        let eighths = [1, 2, 4]
            .into_iter()
            .fold(tokens, |bits, shift| bits & bits << shift);
        let ends = Ends {
            with_digit: ends_with(digits),
            with_letter: ends_with(tokens ^ digits),
            long: ends_with(eighths),
        };
        let mut chosen = choose(ends);
        while chosen != 0 {
            let end = chosen.trailing_zeros() as usize;
            let length = (tokens << (WINDOW - end)).leading_ones() as usize;
            let has = |ends: u64| ends >> end & 1 == 1;
            let range = start + end - length..start + end;
            visit(Token {
                range,
                has_digit: has(ends.with_digit),
                has_letter: has(ends.with_letter),
            });
            chosen &= chosen - 1;
        }
        // A token that reaches the end of the window begins the next.
        start += WINDOW - tokens.leading_ones() as usize;
    }
}

/// Which of the first 64 bytes belong to tokens, and which are digits.
#[inline(always)]
fn classify(text: &[u8]) -> (u64, u64) {
    let window = text.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; WINDOW];
        padded[..text.len()].copy_from_slice(text);
        padded
    });
    (
        bits(&window, is_token_byte),
        bits(&window, |byte| byte.is_ascii_digit()),
    )
}

/// Written so that the compiler tests many bytes at once.
#[inline(always)]
fn bits(window: &[u8; WINDOW], holds: impl Fn(u8) -> bool) -> u64 {
    let mut flags = [0; WINDOW];
    flags
        .iter_mut()
        .zip(window)
        .for_each(|(flag, &byte)| *flag = u8::from(holds(byte)));
    // The product gathers the lowest bits of eight bytes in its highest.
    let gather =
        |flags: &[u8; 8]| u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags
        .as_chunks()
        .0
        .iter()
        .rev()
        .fold(0, |bits, flags| bits << 8 | gather(flags))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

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
            for_each_token(text.as_bytes(), |ends| ends.with_digit | ends.long, |token| found.push(token));
            prop_assert_eq!(found, expected);
        }
    }
}
