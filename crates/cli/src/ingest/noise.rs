//! Finds the stretches of a text that are no text, such as the archive in `cat app.log app.log.2.gz`.
//!
//! A stretch runs from a line with a control character to the last such line before text resumes. It
//! is left out if its bytes as a whole are no text, but for any text with which its lines end. A line
//! that begins as text is always one, so a log keeps whatever bytes it quotes.

use std::mem;

use super::{
    source::without_break,
    unpack::{is_binary, is_control, is_packed, is_wide},
};

/// A line begins as text if so many characters in a row are printable, among its first [`START_BYTES`].
/// About one in 100,000 lines of random bytes does.
const PRINTABLE_CHARACTERS: usize = 16;
const START_BYTES: usize = 48;
/// As few have so many bytes, all of printable characters.
const PRINTABLE_LINE_BYTES: usize = 10;
/// A shorter stretch is likelier a short line that quotes some bytes than an archive.
const STRETCH_BYTES_MIN: usize = 64;
/// Random bytes as seldom go on for so long without a control character.
const CLEAN_BYTES: usize = 160;
/// So much of a stretch is enough to judge it.
const SAMPLE_BYTES: usize = 4096;

/// Takes a piece, and how many of its first bytes are no text.
pub trait Sink: FnMut(&[u8], usize) {}
impl<F: FnMut(&[u8], usize)> Sink for F {}

/// It passes on every piece, in order.
#[derive(Default)]
pub struct Sieve {
    /// Up to the last piece with a control character.
    stretch: Vec<Vec<u8>>,
    /// The pieces since, which are of the stretch only if it goes on.
    clean: Vec<Vec<u8>>,
    /// The start of this stretch was no text.
    is_noise: bool,
    /// The last piece was text, and did not end its line.
    is_within_text: bool,
}

impl Sieve {
    pub fn push(&mut self, piece: Vec<u8>, sink: &mut impl Sink) {
        let bytes = |pieces: &[Vec<u8>]| pieces.iter().map(Vec::len).sum::<usize>();
        // The hole that `copytruncate` or a crash leaves is no part of a line.
        let line = &piece[piece.iter().take_while(|it| **it == 0).count()..];
        let is_text = self.is_within_text || begins_as_text(without_break(line));
        self.is_within_text = is_text && !piece.ends_with(b"\n");
        if is_text || !line.iter().any(is_control) {
            self.clean.push(piece);
            let is_idle = self.stretch.is_empty() && !self.is_noise;
            if is_text || is_idle || bytes(&self.clean) >= CLEAN_BYTES {
                self.flush(sink);
            }
            return;
        }
        self.stretch.append(&mut self.clean);
        self.stretch.push(piece);
        if self.is_noise || bytes(&self.stretch) >= SAMPLE_BYTES {
            self.judge(sink);
        }
    }

    /// At the end of the text, or when a pipe pauses.
    pub fn flush(&mut self, sink: &mut impl Sink) {
        self.judge(sink);
        self.is_noise = false;
        self.clean.drain(..).for_each(|it| sink(&it, 0));
    }

    fn judge(&mut self, sink: &mut impl Sink) {
        let stretch = mem::take(&mut self.stretch);
        self.is_noise |= !stretch.is_empty() && is_no_text(&stretch.concat());
        for piece in &stretch {
            match self.is_noise {
                true => sink(piece, start_of_text(piece)),
                false => sink(piece, 0),
            }
        }
    }
}

fn is_unprintable(character: char) -> bool {
    character.is_control() && !matches!(character, '\t' | '\x1b')
}

fn is_long_run(run: &str) -> bool {
    run.chars().nth(PRINTABLE_CHARACTERS - 1).is_some()
}

fn begins_as_text(line: &[u8]) -> bool {
    let start = &line[..line.len().min(START_BYTES)];
    let mut runs = (start.utf8_chunks()).flat_map(|it| it.valid().split(is_unprintable));
    runs.any(|it| is_long_run(it) || it.len() >= line.len().max(PRINTABLE_LINE_BYTES))
}

/// An archive is no UTF-8, as text with many kinds of control characters is.
fn is_no_text(stretch: &[u8]) -> bool {
    let may_be_packed = stretch.len() >= STRETCH_BYTES_MIN || is_packed(stretch);
    is_wide(stretch) || (may_be_packed && str::from_utf8(stretch).is_err() && is_binary(stretch))
}

/// An archive ends with no line break, so the first line of the next file is joined to it.
fn start_of_text(piece: &[u8]) -> usize {
    let line = without_break(piece);
    let last = (line.utf8_chunks().last()).filter(|it| it.invalid().is_empty());
    let run = last.and_then(|it| it.valid().rsplit(is_unprintable).next());
    (run.filter(|it| is_long_run(it))).map_or(piece.len(), |it| line.len() - it.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text_in(bytes: &[u8]) -> Vec<u8> {
        let (mut sieve, mut all, mut text) = (Sieve::default(), Vec::<u8>::new(), Vec::new());
        let mut sink = |piece: &[u8], noise: usize| {
            all.extend(piece);
            text.extend(&piece[noise..]);
        };
        for piece in bytes.split_inclusive(|it| *it == b'\n') {
            sieve.push(piece.to_vec(), &mut sink);
        }
        sieve.flush(&mut sink);
        assert!(all == bytes);
        text
    }

    const GREETING: &[u8] = b"\x16\x03\x01\x02\0\x01\0\x01\xfc\x03\x03";

    fn random(length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    #[test]
    fn only_the_text_around_other_bytes_passes() {
        let random = random(300_000);
        let wide = b"\xff\xfeu\0p\0\r\0\n\0o\0k\0";
        for noise in [&random[..], &random[..100], wide] {
            let bytes = [b"ok\n", noise, b"\x01\nok\nthe job has ended\n"].concat();
            assert_eq!(text_in(&bytes), b"ok\nok\nthe job has ended\n");
        }
    }

    #[test]
    fn a_line_that_is_joined_to_an_archive_or_lies_between_two_is_kept() {
        let tiny = [b"\x1f\x8b", &GREETING.repeat(4)[..]].concat();
        for archive in [&random(9000)[..], &tiny] {
            let (first, short) = (&b"the next file begins\n"[..], "连接已关闭\n".as_bytes());
            let bytes = [archive, b"\0", first, short, archive].concat();
            assert_eq!(text_in(&bytes), [first, short].concat());
        }
    }

    #[test]
    fn a_line_in_any_script_or_a_short_one_keeps_the_bytes_that_it_quotes() {
        for line in [
            ["[04:00:00] ошибка: ".as_bytes(), &GREETING.repeat(9), b"\n"].concat(),
            [b"recv: ", GREETING, b"\n"].concat(),
        ] {
            assert_eq!(text_in(&line), line);
        }
    }

    /// The same bytes are a file without a last line break, and an archive.
    #[test]
    #[should_panic(expected = "the line is stored")]
    fn known_issue_a_line_that_quotes_many_bytes_after_a_few_characters_is_left_out() {
        let line = [b"recv: ", &GREETING.repeat(9)[..], b"\n"].concat();
        assert!(text_in(&line) == line, "the line is stored");
    }

    #[test]
    fn text_keeps_its_control_characters() {
        for line in [
            &b"ERROR bad request: \x16\x03\x01\x02\0\x01\0\x01\xfc\x03\x03\n"[..],
            b"8=FIX\x019=5\x0135=0\x01\n",
            b"\0\0\0\0up\0\0\0\0\0\0\0\0down again\n",
            b"\xc8\xd5\xd6\xbe\n\x1b[1mok\x0f\n",
            // Docker's API begins each line with its stream and its length.
            b"\x01\0\0\0\0\0\0\x17listening on port 8080\n\x02\0\0\0\0\0\0\x15no route to the bank\n",
            b"\x01\0\0\0\0\0\0\x03ok\n\x02\0\0\0\0\0\0\x05down\n",
            b"<bob> \x02hi\x02 \x0304red\x0f \x1ffailed\x1f\n",
        ] {
            assert!(text_in(&line.repeat(999)) == line.repeat(999), "{line:?}");
        }
    }
}
