//! Reads the escapes of JSON within a text, so that they hide no key and no pattern.
//!
//! A line of JSON may be stored whole, and its writer may escape any character: Go's does `&`, `<` and `>`, and Gson `=` too.

use std::ops::Range;

/// A text with the characters that its escapes stand for. Quotes stay escaped, since that tells where a string ends.
pub struct Unescaped {
    pub text: Vec<u8>,
    /// In the original, of each byte and of the end.
    places: Vec<usize>,
}

impl Unescaped {
    /// `None` if it has no such escape. One may have any number of backslashes, as in JSON within JSON.
    #[inline]
    pub fn of(original: &[u8]) -> Option<Self> {
        let (mut text, mut places, mut at, mut copied) = (Vec::new(), Vec::new(), 0, 0);
        while let Some(found) = memchr::memchr(b'\\', &original[at..]) {
            let start = at + found;
            let backslashes = original[start..].iter().take_while(|it| **it == b'\\');
            at = start + backslashes.count();
            let Some((character, length)) = read(&original[at..]) else {
                continue;
            };
            text.extend(&original[copied..start]);
            places.extend(copied..start);
            text.extend((character == '"').then_some(b'\\'));
            text.extend(character.encode_utf8(&mut [0; 4]).as_bytes());
            places.resize(text.len(), start);
            at += length;
            copied = at;
        }
        (copied > 0).then(|| {
            text.extend(&original[copied..]);
            places.extend(copied..=original.len());
            Self { text, places }
        })
    }

    /// Where some of its `bytes` are in the original.
    pub fn place_of(&self, bytes: Range<usize>) -> Range<usize> {
        self.places[bytes.start]..self.places[bytes.end]
    }
}

/// The character and the length of what follows a backslash.
fn read(escape: &[u8]) -> Option<(char, usize)> {
    match escape {
        [b'n', ..] => Some(('\n', 1)),
        [b'r', ..] => Some(('\r', 1)),
        [b't', ..] => Some(('\t', 1)),
        [b'/', ..] => Some(('/', 1)),
        [b'u', rest @ ..] => {
            let add = |code, digit: &u8| Some(16 * code + char::from(*digit).to_digit(16)?);
            Some((char::from_u32(rest.get(..4)?.iter().try_fold(0, add)?)?, 5))
        }
        _ => None,
    }
}
