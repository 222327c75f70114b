//! Rewrites text so that its tokens can be cut a byte at a time.
//!
//! | in the text | in its normal form |
//! |---|---|
//! | ASCII, but for an escape character | itself |
//! | another letter or digit | its case folding |
//! | Han or kana | itself, between two `BOUNDARY` bytes |
//! | any other character, such as `—` | its number, spelt in ASCII control bytes |
//! | a colour code | `BOUNDARY` if it stands between two tokens, and otherwise nothing |
//!
//! JSON hides words behind its escapes: `"failed\ntimeout"` seems to hold `ntimeout`. So a text
//! that is a JSON object or array is read twice, as it is written and then with its escapes
//! decoded, and its normal form is one reading after the other.
//!
//! Invariant: normalizing a normal form again loses none of its tokens. Filters of words rely on
//! that, since they are made of templates.

use std::{borrow::Cow, sync::LazyLock};

use wide::u8x16;

use super::is_token_byte;

/// Raised whenever some text gets other tokens. Bloom filters, templates, indexes and summaries carry
/// the version that they were made with, and say nothing about tokens to a reader of another.
pub const VERSION: u32 = 1;

const ESCAPE: u8 = 0x1b;
/// Opens the number of a character that separates tokens. Its octal digits follow, as `ZERO + n`.
const SEPARATOR: u8 = 0x01;
const ZERO: u8 = 0x10;
const BOUNDARY: u8 = 0x02;
const SECOND_READING: u8 = 0x03;

/// The form in which `text` is cut into tokens. ASCII case is left as it is.
#[inline]
pub fn normalize(text: &[u8]) -> Cow<'_, [u8]> {
    if has_special(text) || may_hide_words(text) {
        Cow::Owned(rewrite(text))
    } else {
        Cow::Borrowed(text)
    }
}

/// Written so that the compiler tests many bytes at once, those at the end too.
#[inline(always)]
fn has_special(text: &[u8]) -> bool {
    let any = |bytes: &[u8]| bytes.iter().fold(false, |any, &it| any | is_special(it));
    match text.last_chunk::<32>() {
        Some(last) => any(last) || text.as_chunks::<32>().0.iter().any(|chunk| any(chunk)),
        None => any(text),
    }
}

#[inline(always)]
pub(super) fn is_special(byte: u8) -> bool {
    !byte.is_ascii() | (byte == ESCAPE)
}

/// [`is_special`] of each byte, as its highest bit.
#[inline(always)]
pub(super) fn are_special(bytes: u8x16) -> u8x16 {
    bytes | bytes.simd_eq(u8x16::splat(ESCAPE))
}

/// Whether it looks like JSON, with an escape that matters to a search.
#[inline]
pub(super) fn may_hide_words(text: &[u8]) -> bool {
    matches!(text.trim_ascii(), [b'{', .., b'}'] | [b'[', .., b']'])
        && memchr::memchr_iter(b'\\', text).any(|at| match text[at + 1..] {
            [b'"' | b'\\' | b'u', ..] => true,
            // As Docker ends every line. No word or phrase of the string goes on beyond it.
            [_, next, ..] => next != b'"',
            _ => false,
        })
}

pub(super) fn rewrite(text: &[u8]) -> Vec<u8> {
    let text = String::from_utf8_lossy(text);
    let mut normal = Vec::with_capacity(text.len() + 16);
    push_reading(&text, &mut normal);
    if let Some(decoded) = second_reading(&text) {
        normal.push(SECOND_READING);
        push_reading(&decoded, &mut normal);
    }
    normal
}

/// Appends the normal form of `text` as it is written.
pub(super) fn push_reading(mut text: &str, normal: &mut Vec<u8>) {
    let mut follows_colour = false;
    while let Some(character) = text.chars().next() {
        if let Some(rest) = after_colour_code(text) {
            (text, follows_colour) = (rest, true);
            continue;
        }
        let class = Class::of(character);
        if std::mem::take(&mut follows_colour)
            && matches!(class, Class::Letter(_))
            && normal.last().is_some_and(|&last| is_token_byte(last))
        {
            normal.push(BOUNDARY);
        }
        let mut length = character.len_utf8();
        match class {
            _ if character.is_ascii() && character != char::from(ESCAPE) => {
                length += text
                    .bytes()
                    .skip(1)
                    .take_while(|&it| !is_special(it))
                    .count();
                normal.extend(&text.as_bytes()[..length]);
            }
            Class::Letter(folded) => normal.extend(folded.encode_utf8(&mut [0; 4]).bytes()),
            Class::Ideograph => {
                normal.push(BOUNDARY);
                normal.extend(&text.as_bytes()[..length]);
                normal.push(BOUNDARY);
            }
            Class::Separator => {
                let number = u32::from(character);
                let digits = (0..=number.ilog(8)).rev().map(|at| number >> (3 * at) & 7);
                normal.push(SEPARATOR);
                normal.extend(digits.map(|digit| ZERO + digit as u8));
            }
        }
        text = &text[length..];
    }
}

/// Normalized text, or a part of it, for people: its first reading, with separators as they were.
pub fn readable(normal: &[u8]) -> String {
    let first = normal.split(|&byte| byte == SECOND_READING).next();
    let mut parts = first.unwrap_or_default().split(|&byte| byte == SEPARATOR);
    let mut text = String::from_utf8_lossy(parts.next().unwrap_or_default()).into_owned();
    for part in parts {
        let is_digit = |byte: &&u8| (ZERO..ZERO + 8).contains(*byte);
        let (digits, rest) = part.split_at(part.iter().take(7).take_while(is_digit).count());
        let number = digits
            .iter()
            .fold(0, |sum, it| sum << 3 | u32::from(it - ZERO));
        text.extend(char::from_u32(number));
        text.push_str(&String::from_utf8_lossy(rest));
    }
    text.replace(char::from(BOUNDARY), "")
}

/// What follows `ESC [ 1;31 m`, or another such command to a terminal, if `text` starts with one.
pub fn after_colour_code(text: &str) -> Option<&str> {
    text.strip_prefix("\x1b[")?
        .trim_start_matches(|it: char| it.is_ascii_digit() || it == ';' || it == ':')
        .strip_prefix(|it: char| it.is_ascii_alphabetic())
}

/// The text without the colour codes that tokens pass over.
pub fn uncoloured(mut text: &str) -> String {
    let mut plain = String::with_capacity(text.len());
    while let Some(at) = text.find(char::from(ESCAPE)) {
        let after = after_colour_code(&text[at..]);
        plain.push_str(&text[..at + usize::from(after.is_none())]);
        text = after.unwrap_or(&text[at + 1..]);
    }
    plain + text
}

/// The text with its escapes decoded, if it is a JSON object or array whose escapes may hide words.
/// Half a surrogate pair, which a string that was cut short may end in, becomes U+FFFD.
pub fn second_reading(json: &str) -> Option<String> {
    if !may_hide_words(json.as_bytes()) {
        return None;
    }
    serde_json::from_str::<serde::de::IgnoredAny>(json).ok()?;
    let (mut decoded, mut rest) = (String::with_capacity(json.len()), json);
    // In valid JSON, every backslash is in a string.
    while let Some(at) = rest.find('\\') {
        decoded.push_str(&rest[..at]);
        rest = &rest[at..];
        let units = std::iter::from_fn(|| {
            let (unit, length) = match rest.strip_prefix('\\')?.as_bytes().first()? {
                b'u' => (u16::from_str_radix(rest.get(2..6)?, 16).ok()?, 6),
                b'b' => (0x08, 2),
                b'f' => (0x0c, 2),
                b'n' => (0x0a, 2),
                b'r' => (0x0d, 2),
                b't' => (0x09, 2),
                &itself => (itself.into(), 2),
            };
            rest = rest.get(length..)?;
            Some(unit)
        });
        let characters = char::decode_utf16(units);
        decoded.extend(characters.map(|it| it.unwrap_or(char::REPLACEMENT_CHARACTER)));
        if rest.starts_with('\\') {
            return None;
        }
    }
    Some(decoded + rest)
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Class {
    /// Or a digit. It holds the case folding.
    Letter(char),
    /// Of a script that puts no spaces between words.
    Ideograph,
    Separator,
}

impl Class {
    fn of(character: char) -> Self {
        /// Working a class out takes several binary searches, so the usual characters are listed.
        static USUAL: LazyLock<Vec<Class>> = LazyLock::new(|| {
            let class = |number| char::from_u32(number).map_or(Class::Separator, Class::work_out);
            (0..0xa000).map(class).collect()
        });
        let listed = USUAL.get(character as usize).copied();
        listed.unwrap_or_else(|| Self::work_out(character))
    }

    fn work_out(character: char) -> Self {
        match u32::from(character) {
            _ if !character.is_alphanumeric() => Self::Separator,
            0x3005..=0x3007 | 0x3021..=0x3029 | 0x3031..=0x30ff | 0x31f0..=0x31ff => {
                Self::Ideograph
            }
            0x3400..=0x9fff | 0xf900..=0xfaff | 0xff66..=0xff9f => Self::Ideograph,
            0x1aff0..=0x1b16f | 0x20000..=0x3ffff => Self::Ideograph,
            _ => Self::Letter(fold_case(character)),
        }
    }
}

/// One letter for all that are equal under simple case folding.
fn fold_case(letter: char) -> char {
    fn single(mut letters: impl ExactSizeIterator<Item = char>) -> Option<char> {
        (letters.len() == 1).then(|| letters.next())?
    }
    match letter {
        // Only Turkish pairs the dotless i with I.
        'ı' => letter,
        // Their capitals are several letters each.
        '\u{1fd3}' => '\u{390}',
        '\u{1fe3}' => '\u{3b0}',
        '\u{fb05}' => '\u{fb06}',
        _ => {
            let upper = single(letter.to_uppercase()).unwrap_or(letter);
            single(upper.to_lowercase()).unwrap_or(letter)
        }
    }
}

#[cfg(test)]
mod tests {
    use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

    use super::*;

    #[test]
    fn case_folding_is_unicodes() {
        let equals = |letter| {
            let mut class = ClassUnicode::new([ClassUnicodeRange::new(letter, letter)]);
            class.case_fold_simple();
            Vec::from_iter(class.iter().flat_map(|range| range.start()..=range.end()))
        };
        for letter in ('\0'..'\u{20000}').filter(|it| it.is_alphanumeric()) {
            let equals = equals(letter);
            assert!(
                equals.iter().all(|&it| fold_case(it) == fold_case(letter)),
                "{letter:?}"
            );
            // The two tables may be of different versions of Unicode, which differ in rare letters.
            assert!(
                letter > '\u{a000}' || equals.contains(&fold_case(letter)),
                "{letter:?}"
            );
        }
    }

    #[test]
    fn normal_text_can_be_read_again() {
        let check =
            |text: &str, expected| assert_eq!(readable(&normalize(text.as_bytes())), expected);
        check("Plain: a\\b", "Plain: a\\b");
        check("支付—Ошибка \x1b[1mok\x1b[0m 🙂", "支付—ошибка ok 🙂");
        check(r#"{"a":"b\nc"}"#, r#"{"a":"b\nc"}"#);
    }
}
