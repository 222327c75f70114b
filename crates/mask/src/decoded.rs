//! A text in a plainer form, which remembers where each of its bytes was written.
//!
//! Secrets are sought in the plain form and masked in the written one. A line of JSON may be stored whole, and its writer
//! may escape any character: Go's does `&`, `<` and `>`, and Gson `=` too.

use std::ops::Range;

use stratum_model::token::after_colour_code;

/// What a written text says, once some of its stretches are replaced.
#[derive(Default)]
pub struct Decoded {
    pub text: Vec<u8>,
    /// In order.
    edits: Vec<Edit>,
}

struct Edit {
    decoded: Range<usize>,
    written: Range<usize>,
}

impl Decoded {
    /// With the escapes of JSON read, once. `None` if it has none.
    pub fn of_string(written: &[u8]) -> Option<Self> {
        Self::of_escapes(written, |_| 1)
    }

    /// The same, but an escape may have any number of backslashes, as in JSON within JSON.
    #[inline]
    pub fn of_all_escapes(written: &[u8]) -> Option<Self> {
        Self::of_escapes(written, |it| {
            it.iter().take_while(|it| **it == b'\\').count()
        })
    }

    #[inline]
    fn of_escapes(written: &[u8], backslashes: fn(&[u8]) -> usize) -> Option<Self> {
        let (mut decoded, mut at) = (Self::default(), 0);
        while let Some(found) = memchr::memchr(b'\\', &written[at..]) {
            let start = at + found;
            at = start + backslashes(&written[start..]);
            if let Some((character, length)) = read_escape(&written[at..]) {
                at += length;
                decoded.replace(written, start..at, Some(character));
            }
        }
        decoded.finish(written)
    }

    /// Without a terminal's colours. `None` if it has none.
    pub fn without_colours(written: &str) -> Option<Self> {
        let mut decoded = Self::default();
        for (at, _) in written.match_indices('\x1b') {
            if let Some(rest) = after_colour_code(&written[at..]) {
                decoded.replace(written.as_bytes(), at..written.len() - rest.len(), None);
            }
        }
        decoded.finish(written.as_bytes())
    }

    /// With each letter in one case, whichever it had. That may take fewer bytes, but never more.
    pub fn folded(written: &[u8]) -> Self {
        let (mut decoded, mut start) = (Self::default(), 0);
        for chunk in written.utf8_chunks().filter(|_| !written.is_ascii()) {
            for (at, letter) in chunk.valid().char_indices() {
                let folded = if letter.is_ascii() {
                    letter
                } else {
                    fold(letter)
                };
                if folded != letter {
                    let bytes = start + at..start + at + letter.len_utf8();
                    decoded.replace(written, bytes, Some(folded));
                }
            }
            start += chunk.valid().len() + chunk.invalid().len();
        }
        decoded.copy_up_to(written, written.len());
        decoded.text.make_ascii_lowercase();
        decoded
    }

    fn copy_up_to(&mut self, written: &[u8], end: usize) {
        let start = self.edits.last().map_or(0, |it| it.written.end);
        self.text.extend(&written[start..end]);
    }

    fn replace(&mut self, written: &[u8], bytes: Range<usize>, character: Option<char>) {
        self.copy_up_to(written, bytes.start);
        let start = self.text.len();
        if let Some(character) = character {
            (self.text).extend(character.encode_utf8(&mut [0; 4]).as_bytes());
        }
        self.edits.push(Edit {
            decoded: start..self.text.len(),
            written: bytes,
        });
    }

    fn finish(mut self, written: &[u8]) -> Option<Self> {
        self.edits.first()?;
        self.copy_up_to(written, written.len());
        Some(self)
    }

    /// Where the character that has the byte `at` is written.
    pub fn written_at(&self, at: usize) -> usize {
        let passed = self.edits.partition_point(|it| it.decoded.end <= at);
        let (decoded, written) = match passed.checked_sub(1).map(|it| &self.edits[it]) {
            Some(edit) => (edit.decoded.end, edit.written.end),
            None => (0, 0),
        };
        let next = self
            .edits
            .get(passed)
            .map_or(usize::MAX, |it| it.written.start);
        next.min(written + at - decoded)
    }

    /// Where some of its `bytes` are written.
    pub fn written(&self, bytes: Range<usize>) -> Range<usize> {
        self.written_at(bytes.start)..self.written_at(bytes.end)
    }

    /// Each of its characters that was written otherwise, and each stretch between those, with where that is written.
    pub fn stretches(&self) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        let mut ends = (0, 0);
        let edits = self
            .edits
            .iter()
            .map(|it| (it.decoded.clone(), it.written.clone()));
        let last = (self.text.len(), self.written_at(self.text.len()));
        (edits.chain([(last.0..last.0, last.1..last.1)])).flat_map(move |edit| {
            let starts = std::mem::replace(&mut ends, (edit.0.end, edit.1.end));
            [(starts.0..edit.0.start, starts.1..edit.1.start), edit]
        })
    }
}

/// The same for all cases of a letter, also of the Greek sigma and of the Turkish i with and without its dot.
fn fold(letter: char) -> char {
    let lower = letter.to_lowercase().next().unwrap_or(letter);
    let mut uppers = lower.to_uppercase();
    let upper = uppers.next().filter(|_| uppers.len() == 0).unwrap_or(lower);
    let lower = upper.to_lowercase().next().unwrap_or(upper);
    std::cmp::min_by_key(lower, upper, |it| it.len_utf8())
}

/// The character and the length of what follows a backslash.
fn read_escape(escape: &[u8]) -> Option<(char, usize)> {
    let unit = |digits: &[u8]| {
        let add = |code: u32, digit: &u8| Some(16 * code + char::from(*digit).to_digit(16)?);
        Some(digits.get(..4)?.iter().try_fold(0, add)? as u16)
    };
    match escape {
        [b'b', ..] => Some(('\x08', 1)),
        [b'f', ..] => Some(('\x0c', 1)),
        [b'n', ..] => Some(('\n', 1)),
        [b'r', ..] => Some(('\r', 1)),
        [b't', ..] => Some(('\t', 1)),
        [same @ (b'/' | b'"' | b'\'' | b'\\'), ..] => Some((char::from(*same), 1)),
        [b'u', rest @ ..] => {
            let first = unit(rest)?;
            let second = rest[4..].strip_prefix(b"\\u").and_then(unit);
            let character = char::decode_utf16([first].into_iter().chain(second)).next()?;
            let character = character.unwrap_or(char::REPLACEMENT_CHARACTER);
            Some((character, 6 * character.len_utf16() - 1))
        }
        _ => None,
    }
}
