//! Finds the stretches of a text that are no text, such as the archive in `cat app.log app.log.2.gz`.
//!
//! A stretch runs from a line with a control character to the last such line before text resumes. It
//! is left out if its bytes as a whole are no text. A line that begins as text is always one, so a
//! log keeps whatever bytes it quotes.

use std::mem;

use super::unpack::{is_binary, is_control};

/// A line begins as text if so many bytes in a row are printable, among its first [`START_BYTES`].
/// About one in a million lines of random bytes does.
const PRINTABLE_BYTES: usize = 16;
const START_BYTES: usize = 32;
/// Random bytes as seldom go on for so long without a control character.
const CLEAN_BYTES: usize = 160;
/// So much of a stretch is enough to judge it.
const SAMPLE_BYTES: usize = 4096;

/// Takes a piece, and whether it is text.
pub trait Sink: FnMut(&[u8], bool) {}
impl<F: FnMut(&[u8], bool)> Sink for F {}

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
        let is_printable = |it: &u8| matches!(it, b' '..=b'~' | b'\t' | 0x1b);
        let mut runs = line[..line.len().min(START_BYTES)].split(|it| !is_printable(it));
        let is_text = self.is_within_text || runs.any(|it| it.len() >= PRINTABLE_BYTES);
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
        self.clean.drain(..).for_each(|it| sink(&it, true));
    }

    fn judge(&mut self, sink: &mut impl Sink) {
        let stretch = mem::take(&mut self.stretch);
        self.is_noise |= !stretch.is_empty() && is_binary(&stretch.concat());
        stretch.iter().for_each(|it| sink(it, !self.is_noise));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text_in(bytes: &[u8]) -> Vec<u8> {
        let (mut sieve, mut all, mut text) = (Sieve::default(), Vec::<u8>::new(), Vec::new());
        let mut sink = |piece: &[u8], is_text| {
            all.extend(piece);
            text.extend(piece.iter().filter(|_| is_text));
        };
        for piece in bytes.split_inclusive(|it| *it == b'\n') {
            sieve.push(piece.to_vec(), &mut sink);
        }
        sieve.flush(&mut sink);
        assert!(all == bytes);
        text
    }

    #[test]
    fn only_the_text_around_other_bytes_passes() {
        let mut random = vec![0; 300_000];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        let wide = b"\xff\xfeu\0p\0\r\0\n\0o\0k\0";
        for noise in [&random[..], &random[..100], wide] {
            let bytes = [b"ok\n", noise, b"\x01\nok\nthe job has ended\n"].concat();
            assert_eq!(text_in(&bytes), b"ok\nok\nthe job has ended\n");
        }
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
        ] {
            assert!(text_in(&line.repeat(999)) == line.repeat(999), "{line:?}");
        }
    }
}
