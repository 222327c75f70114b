//! The keys under which indexes and bloom filters know a row.
//!
//! Invariant: the key of a needle is a key of every text that holds the needle. So a key depends
//! only on the tokens that make it up, never on what stands around them, and a key that is not
//! found proves that the needle is absent.

use std::ops::Range;

use stratum_model::{
    TraceId,
    token::{Needle, is_token_byte, normalize},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    AttributeMap,
    template::maskable,
    tokens::{Token, Window, for_each_token},
};

/// A hash, whose two lowest bits say what of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub(crate) u64);
stratum_wire::newtype!(Key(u64));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyClass {
    Trace,
    /// A token, or a few, that looks like an id, in a body or an attribute's value.
    Id,
    /// An attribute's name or a resource's value. These recur, so the index says only roughly
    /// where.
    Trait,
    /// A token of a body that is never masked, so that its template has it too. Only row groups'
    /// filters have these.
    Word,
}

/// Shorter tokens with digits are mostly durations, counts and ports.
const ID_BYTES_MIN: usize = 6;
/// One random id in twelve of this length has no digit, and few words are as long.
const ID_WITHOUT_DIGIT_BYTES_MIN: usize = 14;
/// For the number in `user_4821`.
const SUFFIX_BYTES_MIN: usize = 3;

impl From<Key> for u64 {
    fn from(key: Key) -> Self {
        key.0
    }
}

impl Key {
    /// A day of Kestrel has about 2^36 keys, so 1% of look-ups hit a hash collision there.
    pub const BITS: u32 = 45;

    fn new(class: KeyClass, bytes: &[u8], seed: u64) -> Self {
        Self(xxh3_64_with_seed(bytes, seed) >> (64 - Self::BITS) & !3 | class as u64)
    }

    /// Ignores ASCII case, and some other differences, which only makes more texts share a key.
    fn folded(class: KeyClass, text: &[u8]) -> Self {
        let mut folded = [0; 48];
        let length = text.len().min(folded.len());
        folded
            .iter_mut()
            .zip(&text[text.len() - length..])
            .for_each(|(to, from)| *to = from | 0x20);
        Self::new(class, &folded[..length], 0)
    }

    pub fn class(self) -> KeyClass {
        [
            KeyClass::Trace,
            KeyClass::Id,
            KeyClass::Trait,
            KeyClass::Word,
        ][self.0 as usize & 3]
    }

    /// Its place in the range of all keys, by which an index is cut into parts.
    pub fn position(self) -> u32 {
        (self.0 >> (Self::BITS - 32)) as u32
    }

    pub fn of_trace(id: TraceId) -> Self {
        Self::new(KeyClass::Trace, &id.0, 0)
    }

    pub fn of_name(attribute_map: AttributeMap, name: &str) -> Self {
        Self::new(KeyClass::Trait, name.as_bytes(), 1 + attribute_map as u64)
    }

    pub fn of_resource_value(value: &str) -> Self {
        Self::new(KeyClass::Trait, value.as_bytes(), 0)
    }

    /// The most telling id in a needle, if it has any.
    pub fn of_needle(needle: &str) -> Option<Self> {
        let needle = Needle::new(needle).ok()?;
        let mut best: Option<&[u8]> = None;
        for_each_id_text(needle.as_bytes(), |id| {
            best = best.filter(|best| best.len() >= id.len()).or(Some(id))
        });
        best.map(|id| Self::folded(KeyClass::Id, id))
    }

    pub(crate) fn for_each_id(text: &[u8], mut visit: impl FnMut(Self)) {
        for_each_id_text(&normalize(text), |id| visit(Self::folded(KeyClass::Id, id)));
    }

    /// The words of a needle.
    pub fn for_each_word(needle: &str, mut visit: impl FnMut(Self)) {
        let Ok(text) = Needle::new(needle) else {
            return;
        };
        for_each_word_range(text.as_bytes(), |word| {
            visit(Self::folded(KeyClass::Word, &text.as_bytes()[word]))
        });
    }

    /// The words of all the texts, leaving out most repeats before they are hashed.
    pub(crate) fn for_each_new_word<'a>(
        texts: impl Iterator<Item = &'a [u8]>,
        mut visit: impl FnMut(Self),
    ) {
        const RECENT_BITS: u32 = 11;
        let mut recent = vec![0; 1 << RECENT_BITS];
        for text in texts {
            let text = &*normalize(text);
            for_each_word_range(text, |word| {
                let is_repeat = as_number(text, &word).is_some_and(|number| {
                    let hash =
                        (number as u64 ^ (number >> 64) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                    std::mem::replace(&mut recent[(hash >> (64 - RECENT_BITS)) as usize], number)
                        == number
                });
                if !is_repeat {
                    visit(Self::folded(KeyClass::Word, &text[word]));
                }
            });
        }
    }
}

#[inline(always)]
fn for_each_word_range(text: &[u8], mut visit: impl FnMut(Range<usize>)) {
    for_each_token(
        text,
        |window| window.with_letter() & !maskable(window),
        |token| visit(token.range),
    );
}

/// The bytes of a word of up to 16, if they can be had in one load. Never zero.
fn as_number(text: &[u8], word: &Range<usize>) -> Option<u128> {
    let start = word.start.min(text.len().checked_sub(16)?);
    let bytes = u128::from_le_bytes(*text[start..].first_chunk()?) >> (8 * (word.start - start));
    Some(bytes << (8 * 16usize.checked_sub(word.len())?))
}

fn for_each_id_text<'a>(text: &'a [u8], visit: impl FnMut(&'a [u8])) {
    for_each_id_among(text, may_end_id, visit);
}

/// `candidates` only saves work, and must not change which ids are found: what it lets through
/// depends on where the windows fall, and they fall elsewhere in a needle than in a text.
#[inline(always)]
fn for_each_id_among<'a>(
    text: &'a [u8],
    candidates: impl Fn(&Window) -> u64,
    mut visit: impl FnMut(&'a [u8]),
) {
    let judge = |token: Token| {
        let (Range { start, end }, length) = (token.range.clone(), token.range.len());
        if length >= ID_WITHOUT_DIGIT_BYTES_MIN || token.has_digit && length >= ID_BYTES_MIN {
            return visit(&text[start..end]);
        }
        if token.has_digit
            && length >= SUFFIX_BYTES_MIN
            && let Some(prefix) = prefix_start(&text[..start])
        {
            visit(&text[prefix..end]);
        }
        for local_part in local_part_starts(&text[..start]) {
            visit(&text[local_part..end]);
        }
        if !token.has_letter
            && let Some(address) = address_start(&text[..end])
        {
            visit(&text[address..end]);
        }
    };
    // No id is shorter than `a_123`.
    if text.len() >= SUFFIX_BYTES_MIN + 2 {
        for_each_token(text, candidates, judge);
    }
}

/// Leaves out most numbers, such as those of a timestamp.
#[inline(always)]
fn may_end_id(window: &Window) -> u64 {
    let at_least = |bytes: usize| window.at_least(bytes as u32);
    let (with_digit, digits) = (window.with_digit(), window.digits());
    // Bytes before the window are not known, and so may be anything.
    let unknown = if window.continues() { u64::MAX } else { 0 };
    let after = |bytes: u64| window.after(bytes) | window.with(unknown & 1);
    let dashes = (window.bytes(b'-') | window.bytes(b'_')) & !(digits << 1);
    let dots = window.bytes(b'.');
    let next_dots = |known: u64| dots & (known << 2 | known << 3 | known << 4 | unknown & 0xf);
    with_digit & at_least(ID_BYTES_MIN)
        | at_least(ID_WITHOUT_DIGIT_BYTES_MIN)
        | with_digit & at_least(SUFFIX_BYTES_MIN) & after(dashes)
        | after(window.bytes(b'@'))
        | with_digit & after(next_dots(next_dots(dots)))
}

/// Where the `10.2.0.17` starts that `text` ends with, if it does: four tokens of up to three
/// digits, with a dot between.
fn address_start(mut text: &[u8]) -> Option<usize> {
    for number in 0..4 {
        if number > 0 {
            text = text.strip_suffix(b".")?;
        }
        let digits = text.iter().rev().take_while(|it| it.is_ascii_digit());
        let digits = Some(digits.count()).filter(|count| (1..=3).contains(count))?;
        text = &text[..text.len() - digits];
    }
    (!text.last().is_some_and(|&byte| is_token_byte(byte))).then_some(text.len())
}

/// Where `lovelace@` and `ada.lovelace@` start, if `before` ends with them. With the token that follows,
/// each stands for an e-mail address, whose words may all be common.
fn local_part_starts(before: &[u8]) -> impl Iterator<Item = usize> {
    let token_before = move |end: usize, joiners: &[u8]| {
        let (joiner, rest) = before[..end].split_last()?;
        let length = rest.iter().rev().take_while(|&&it| is_token_byte(it));
        let length = joiners.contains(joiner).then(|| length.count())?;
        (length > 0).then(|| rest.len() - length)
    };
    let last = token_before(before.len(), b"@");
    let second = last.and_then(|last| token_before(last, b"._-+"));
    last.into_iter().chain(second)
}

/// Where the `user_` starts that `before` ends with, if it does: a token without digits, and `_` or
/// `-`.
fn prefix_start(before: &[u8]) -> Option<usize> {
    let [before @ .., b'_' | b'-'] = before else {
        return None;
    };
    let start = before
        .iter()
        .rposition(|&byte| !is_token_byte(byte))
        .map_or(0, |separator| separator + 1);
    (start < before.len() && !before[start..].iter().any(u8::is_ascii_digit)).then_some(start)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn ids_are_told_from_words_and_small_numbers() {
        let check = |text, expected: &[&str]| {
            let mut found = Vec::new();
            for_each_id_text(str::as_bytes(text), |id| {
                found.push(str::from_utf8(id).unwrap())
            });
            assert_eq!(found, expected);
        };
        check(
            "payment pay_8f3a77c1 declined after 1500ms, status 503",
            &["8f3a77c1", "1500ms"],
        );
        check("user_4821 on worker-12, order 482", &["user_4821"]);
        check("from 10.2.0.17:5432 v1.2.3", &["10.2.0.17"]);
        check("1.2.3.4.5", &["1.2.3.4", "2.3.4.5"]);
        check(
            "to ada.king@example.com, @all",
            &["king@example", "ada.king@example"],
        );
        check("ch_AbCdEfGhIjKlMn", &["AbCdEfGhIjKlMn"]);
    }

    #[test]
    fn two_joined_words_are_no_id_in_a_long_needle() {
        for length in 0..200 {
            let needle = format!("a{} Silk-Accelerated", ".".repeat(length));
            assert_eq!(Key::of_needle(&needle), None, "{length}");
        }
    }

    #[test]
    fn a_template_has_the_words_of_its_body() {
        let (mut template, mut keys) = (Vec::new(), Vec::new());
        crate::template::mask(b"cut \x1b[\x1b[0mmango", &mut template);
        Key::for_each_new_word([&template[..]].into_iter(), |key| keys.push(key));
        Key::for_each_word("mango", |key| assert!(keys.contains(&key)));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn ids_do_not_depend_on_where_the_windows_fall(
            text in "([aB]{1,15}|[12]{1,4}|[1a]{5,7}|[._ @+-]{1,2}|[_-]|([12]{1,3}\\.){2}|é|[a1]{60,70}){1,40}",
        ) {
            let (mut found, mut expected) = (Vec::new(), Vec::new());
            for_each_id_text(text.as_bytes(), |id| found.push(id));
            for_each_id_among(text.as_bytes(), |it| it.at_least(1), |id| expected.push(id));
            prop_assert_eq!(found, expected);
        }

        #[test]
        fn a_text_has_the_keys_of_every_needle_in_it(
            text in "([aB]{1,15}|[12]{1,4}|[1a]{5,7}|[._ @-]{1,2}|[12]\\.[12]\\.|é|É|—|支|\x1b\\[1m|\\\\n){1,10}",
            is_json: bool,
            indent in 0..64usize,
            (from, length) in (0..30usize, 1..30usize),
        ) {
            let text = if is_json { format!("[\"{text}\"]") } else { text };
            let part: String = text.chars().skip(from).take(length).collect();
            // So that it lies across the end of a window.
            let text = if is_json { text } else { " ".repeat(indent) + &text };
            if let Ok(needle) = Needle::new(&part) && needle.is_in(&text, &mut Vec::new()) {
                let mut keys = Vec::new();
                Key::for_each_id(text.as_bytes(), |key| keys.push(key));
                Key::for_each_new_word([text.as_bytes(); 2].into_iter(), |key| keys.push(key));
                let mut wanted = Vec::from_iter(Key::of_needle(&part));
                Key::for_each_word(&part, |key| wanted.push(key));
                prop_assert!(wanted.iter().all(|key| keys.contains(key)));
            }
        }
    }
}
