//! The keys under which indexes and bloom filters know a row.
//!
//! Invariant: the key of a needle is a key of every text that holds the needle. So a key depends only on the tokens
//! that make it up, never on what stands around them, and a key that is not found proves that the needle is absent.

use std::ops::Range;

use stratum_model::{TraceId, token::is_token_byte};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Bag;

/// A hash, whose two lowest bits say what of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub(crate) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyClass {
    Trace,
    /// A token, or a few, that looks like an id, in a body or an attribute's value.
    Id,
    /// An attribute's name or a resource's value. These recur, so the index says only roughly where.
    Trait,
    /// A token of a body, without digits. Only row groups' filters have these.
    Word,
}

/// Shorter tokens with digits are mostly durations, counts and ports.
const ID_BYTES_MIN: usize = 6;
/// One random id in twelve of this length has no digit, and few words are as long.
const ID_WITHOUT_DIGIT_BYTES_MIN: usize = 14;
/// For the number in `user_4821`.
const SUFFIX_BYTES_MIN: usize = 3;

impl Key {
    /// A day of Kestrel has about 2^36 keys, so one look-up in a hundred meets a stranger there.
    pub const BITS: u32 = 45;

    fn new(class: KeyClass, bytes: &[u8], seed: u64) -> Self {
        Self(xxh3_64_with_seed(bytes, seed) >> (64 - Self::BITS) & !3 | class as u64)
    }

    /// Ignores ASCII case, and some other differences, which only makes more texts share a key.
    fn folded(class: KeyClass, text: &[u8]) -> Self {
        let mut folded = [0; 48];
        let length = text.len().min(folded.len());
        folded.iter_mut().zip(&text[text.len() - length..]).for_each(|(to, from)| *to = from | 0x20);
        Self::new(class, &folded[..length], 0)
    }

    pub fn class(self) -> KeyClass {
        [KeyClass::Trace, KeyClass::Id, KeyClass::Trait, KeyClass::Word][self.0 as usize & 3]
    }

    /// Its place in the range of all keys, by which an index is cut into parts.
    pub fn position(self) -> u32 {
        (self.0 >> (Self::BITS - 32)) as u32
    }

    pub fn of_trace(id: TraceId) -> Self {
        Self::new(KeyClass::Trace, &id.0, 0)
    }

    pub fn of_name(bag: Bag, name: &str) -> Self {
        Self::new(KeyClass::Trait, name.as_bytes(), 1 + bag as u64)
    }

    pub fn of_resource_value(value: &str) -> Self {
        Self::new(KeyClass::Trait, value.as_bytes(), 0)
    }

    /// The most telling id in a needle, if it has any.
    pub fn of_needle(needle: &str) -> Option<Self> {
        let mut best: Option<&[u8]> = None;
        for_each_id_text(needle, |id| best = best.filter(|best| best.len() >= id.len()).or(Some(id)));
        best.map(|id| Self::folded(KeyClass::Id, id))
    }

    pub(crate) fn for_each_id(text: &str, mut visit: impl FnMut(Self)) {
        for_each_id_text(text, |id| visit(Self::folded(KeyClass::Id, id)));
    }

    pub fn for_each_word(text: impl AsRef<[u8]>, mut visit: impl FnMut(Self)) {
        let text = text.as_ref();
        let words = tokens(text).filter(|token| token.kinds == LETTER);
        words.for_each(|word| visit(Self::folded(KeyClass::Word, &text[word.range])));
    }
}

fn for_each_id_text<'a>(text: &'a str, mut visit: impl FnMut(&'a [u8])) {
    let text = text.as_bytes();
    // Without a digit only a long token can be an id.
    if text.len() < ID_WITHOUT_DIGIT_BYTES_MIN && !text.iter().any(u8::is_ascii_digit) {
        return;
    }
    let mut previous = Token { range: 0..0, kinds: 0 };
    // The starts of the last four numbers, and how many have come in a row with only a dot between.
    let (mut starts, mut dotted) = ([0; 4], 0);
    for token in tokens(text) {
        let Range { start, end } = token.range;
        let has_digit = token.kinds & DIGIT != 0;
        let separator = (previous.kinds != 0 && previous.range.end + 1 == start).then(|| text[start - 1]);
        if end - start >= if has_digit { ID_BYTES_MIN } else { ID_WITHOUT_DIGIT_BYTES_MIN } {
            visit(&text[start..end]);
        } else if has_digit
            && end - start >= SUFFIX_BYTES_MIN
            && previous.kinds == LETTER
            && matches!(separator, Some(b'_' | b'-'))
        {
            visit(&text[previous.range.start..end]);
        }
        if token.kinds == DIGIT && end - start <= 3 {
            dotted = if separator == Some(b'.') { dotted + 1 } else { 1 };
            starts = [starts[1], starts[2], starts[3], start];
            if dotted >= 4 {
                visit(&text[starts[0]..end]);
            }
        } else {
            dotted = 0;
        }
        previous = token;
    }
}

const LETTER: u8 = 1;
const DIGIT: u8 = 2;

struct Token {
    range: Range<usize>,
    /// `LETTER`, `DIGIT` or both.
    kinds: u8,
}

fn tokens(text: &[u8]) -> impl Iterator<Item = Token> {
    const KINDS: [u8; 256] = {
        let (mut kinds, mut byte) = ([0; 256], 0);
        while byte < 256 {
            if is_token_byte(byte as u8) {
                kinds[byte] = if (byte as u8).is_ascii_digit() { DIGIT } else { LETTER };
            }
            byte += 1;
        }
        kinds
    };
    let mut at = 0;
    std::iter::from_fn(move || {
        let start = at + text[at..].iter().position(|&byte| KINDS[byte as usize] != 0)?;
        let mut kinds = 0;
        at = start;
        while let Some(kind @ 1..) = text.get(at).map(|&byte| KINDS[byte as usize]) {
            kinds |= kind;
            at += 1;
        }
        Some(Token { range: start..at, kinds })
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stratum_model::token::Needle;

    use super::*;

    #[test]
    fn ids_are_told_from_words_and_small_numbers() {
        let check = |text, expected: &[&str]| {
            let mut found = Vec::new();
            for_each_id_text(text, |id| found.push(str::from_utf8(id).unwrap()));
            assert_eq!(found, expected);
        };
        check("payment pay_8f3a77c1 declined after 1500ms, status 503", &["8f3a77c1", "1500ms"]);
        check("user_4821 on worker-12, order 482", &["user_4821"]);
        check("from 10.2.0.17:5432 v1.2.3", &["10.2.0.17"]);
        check("1.2.3.4.5", &["1.2.3.4", "2.3.4.5"]);
        check("ch_AbCdEfGhIjKlMn", &["AbCdEfGhIjKlMn"]);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_text_has_the_keys_of_every_needle_in_it(
            text in "([aB]{1,15}|[12]{1,4}|[1a]{5,7}|[._ -]{1,2}|[12]\\.[12]\\.|é){1,10}",
            (from, length) in (0..30usize, 1..30usize),
        ) {
            let part: String = text.chars().skip(from).take(length).collect();
            if let Ok(needle) = Needle::new(&part) && needle.is_in(&text, &mut Vec::new()) {
                let mut keys = Vec::new();
                Key::for_each_id(&text, |key| keys.push(key));
                Key::for_each_word(&text, |key| keys.push(key));
                let mut wanted = Vec::from_iter(Key::of_needle(needle.as_str()));
                Key::for_each_word(needle.as_str(), |key| wanted.push(key));
                prop_assert!(wanted.iter().all(|key| keys.contains(key)));
            }
        }
    }
}
