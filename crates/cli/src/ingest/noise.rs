//! Finds the archives within a text, as in `cat app.log app.log.2.gz`.
//!
//! An archive begins where a line begins with its signature. Gzip or zstd whose checksum holds is
//! unpacked to find its end. Any other runs to the last line with a control character before text
//! resumes. It is left out, but for any text with which its lines end.
//!
//! Invariant: nothing is left out without such a signature. A log keeps whatever bytes it quotes.

use std::fmt::Write;

use super::{
    source::without_break,
    unpack::{EndFinder, has_signature, is_control},
};

/// A line begins as text if so many characters in a row are printable, among its first [`START_BYTES`].
/// About one in 100,000 lines of random bytes does.
const PRINTABLE_CHARACTERS: usize = 16;
const START_BYTES: usize = 48;
/// As few have so many bytes, all of printable characters.
const PRINTABLE_LINE_BYTES: usize = 10;
/// Or begin with so many letters and a space.
const WORD_LETTERS: usize = 3;
/// Random bytes as seldom go on for so long without a control character.
const CLEAN_BYTES: usize = 160;
/// An archive may seem to be text for a line or two, but not for so long. Nor does a line quote so much.
const STRETCH_BYTES: usize = 4096;

/// Takes a piece, and how many of its first bytes are of an archive.
pub trait Sink: FnMut(&[u8], usize) {}
impl<F: FnMut(&[u8], usize)> Sink for F {}

/// It passes on every piece, in order.
#[derive(Default)]
pub struct Sieve {
    /// After so many more bytes of text, the last archive has ended for certain.
    archive_reach: usize,
    /// While it is sound gzip or zstd.
    end_finder: Option<EndFinder>,
    /// Its latest piece.
    last: Option<Vec<u8>>,
    /// The pieces since, which are of the archive only if it goes on.
    clean: Vec<Vec<u8>>,
    /// The last piece was text, and did not end its line.
    is_within_text: bool,
    /// Of the pieces with control characters that were kept since the last line of text.
    odd_bytes: usize,
    /// A long stretch was kept that is no text.
    pub has_kept_other_bytes: bool,
}

impl Sieve {
    pub fn push(&mut self, piece: Vec<u8>, sink: &mut impl Sink) {
        // The hole that `copytruncate` or a crash leaves is no part of a line.
        let line = &piece[piece.iter().take_while(|it| **it == 0).count()..];
        let is_signed = !self.is_within_text && has_signature(line);
        let text_start = self.start_after_archive(&piece, is_signed.then_some(line));
        if let Some(start) = text_start {
            self.leave_out_held_pieces(sink);
            (self.archive_reach, self.is_within_text) = (0, !piece.ends_with(b"\n"));
            return sink(&piece, start);
        }
        if is_signed {
            self.flush(sink);
            self.archive_reach = STRETCH_BYTES;
            self.last = Some(piece);
            return;
        }
        let is_text = self.is_within_text || begins_as_text(without_break(line));
        let is_odd = !is_text && line.iter().any(is_control);
        self.is_within_text = is_text && !piece.ends_with(b"\n");
        if is_odd && self.archive_reach > 0 {
            self.leave_out_held_pieces(sink);
            self.last = Some(piece);
            self.archive_reach = STRETCH_BYTES;
            return;
        }
        if is_text {
            self.odd_bytes = 0;
        } else if is_odd && str::from_utf8(line).is_err() {
            self.odd_bytes += line.len();
            self.has_kept_other_bytes |= self.odd_bytes >= STRETCH_BYTES;
        }
        self.archive_reach = self.archive_reach.saturating_sub(piece.len());
        self.clean.push(piece);
        let clean_bytes: usize = self.clean.iter().map(Vec::len).sum();
        if is_text || self.last.is_none() || clean_bytes >= CLEAN_BYTES {
            self.flush(sink);
        }
    }

    /// Where text resumes in this piece, if a sound archive ends there. One may begin with `signed`.
    fn start_after_archive(&mut self, piece: &[u8], signed: Option<&[u8]>) -> Option<usize> {
        let (mut finder, mut bytes) = match self.end_finder.take() {
            Some(finder) => (finder, piece),
            None => (EndFinder::of(signed?)?, signed?),
        };
        while let Some(rest) = finder.after_end(bytes).ok()? {
            bytes = &rest[rest.iter().take_while(|it| **it == 0).count()..];
            if !has_signature(bytes) {
                return Some(piece.len() - bytes.len());
            }
            finder = EndFinder::of(bytes)?;
        }
        self.end_finder = Some(finder);
        None
    }

    fn leave_out_held_pieces(&mut self, sink: &mut impl Sink) {
        for piece in self.last.take().into_iter().chain(self.clean.drain(..)) {
            sink(&piece, start_of_text(&piece, PRINTABLE_CHARACTERS));
        }
    }

    /// At the end of the text, or when a pipe pauses.
    pub fn flush(&mut self, sink: &mut impl Sink) {
        if let Some(piece) = self.last.take() {
            // An archive ends with no line break, so the first line of the next file is joined to it.
            let characters_min = match piece.ends_with(b"\n") {
                true => 1,
                false => PRINTABLE_CHARACTERS,
            };
            sink(&piece, start_of_text(&piece, characters_min));
        }
        self.clean.drain(..).for_each(|it| sink(&it, 0));
    }
}

fn is_unprintable(character: char) -> bool {
    character.is_control() && !matches!(character, '\t' | '\x1b')
}

fn has_characters(run: &str, count: usize) -> bool {
    run.chars().nth(count - 1).is_some()
}

/// As `recv: ` does.
fn begins_with_word(line: &[u8]) -> bool {
    let letters = line.iter().take_while(|it| it.is_ascii_alphabetic());
    let (word, rest) = line.split_at(letters.count());
    word.len() >= WORD_LETTERS && matches!(rest, [b' ', ..] | [b':', b' ', ..])
}

pub fn begins_as_text(line: &[u8]) -> bool {
    let start = &line[..line.len().min(START_BYTES)];
    let mut runs = (start.utf8_chunks()).flat_map(|it| it.valid().split(is_unprintable));
    let is_telling = |run: &str| {
        has_characters(run, PRINTABLE_CHARACTERS)
            || run.len() >= line.len().max(PRINTABLE_LINE_BYTES)
    };
    begins_with_word(line) || runs.any(is_telling)
}

/// Whether its very first bytes are text, in one line or in several.
pub fn opens_as_text(bytes: &[u8]) -> bool {
    let valid = bytes.utf8_chunks().next().map_or("", |it| it.valid());
    let mut runs = valid.split(|it| is_unprintable(it) && !matches!(it, '\r' | '\n'));
    begins_with_word(bytes)
        || (runs.next()).is_some_and(|it| has_characters(it, PRINTABLE_CHARACTERS))
}

/// Of the printable characters with which it ends, if there are so many.
fn start_of_text(piece: &[u8], characters_min: usize) -> usize {
    let line = without_break(piece);
    let last = (line.utf8_chunks().last()).filter(|it| it.invalid().is_empty());
    let run = last.and_then(|it| it.valid().rsplit(is_unprintable).next());
    (run.filter(|it| has_characters(it, characters_min)))
        .map_or(piece.len(), |it| line.len() - it.len())
}

/// If the line quotes binary data: with `\xNN` for each byte that is no UTF-8.
pub fn escaped(line: &[u8]) -> Option<String> {
    (str::from_utf8(line).is_err() && line.iter().any(is_control)).then(|| {
        let mut text = String::new();
        for chunk in line.utf8_chunks() {
            text += chunk.valid();
            for byte in chunk.invalid() {
                write!(text, "\\x{byte:02x}").expect("a string takes any text");
            }
        }
        text
    })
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

    fn archive(length: usize) -> Vec<u8> {
        [b"\x1f\x8b\x08", &random(length)[..], b"\0"].concat()
    }

    fn zstd_of(plain: &[u8], has_checksum: bool) -> Vec<u8> {
        let mut packer = zstd::bulk::Compressor::new(1).unwrap();
        packer.include_checksum(has_checksum).unwrap();
        packer.compress(plain).unwrap()
    }

    #[test]
    fn only_the_text_around_an_archive_passes() {
        let xz = [b"\xfd7zXZ\0", &random(100)[..]].concat();
        let wide = b"\xff\xfeu\0p\0\r\0\n\0o\0k\0";
        for noise in [&archive(300_000)[..], &xz, wide, b"d\0o\0w\0n\0\n\0"] {
            let bytes = [b"ok\n", noise, b"\x01\nok\nthe job has ended\n"].concat();
            assert_eq!(text_in(&bytes), b"ok\nok\nthe job has ended\n");
        }
    }

    #[test]
    fn a_line_that_is_joined_to_an_archive_or_lies_between_two_is_kept() {
        let quoting = [b"ok\nrecv: ", &GREETING.repeat(9)[..], b"\n"].concat();
        let foreign = "the next file begins\n连接已关闭\n".as_bytes();
        for archive in [archive(9000), archive(40)] {
            for text in [foreign, b"ok\nok\n", &quoting] {
                assert_eq!(text_in(&[&archive, text, &archive].concat()), text);
            }
        }
    }

    #[test]
    fn any_line_keeps_the_bytes_that_it_quotes() {
        for start in ["[04:00:00] ошибка: ", "recv: ", "< ", ""] {
            for bytes in [GREETING.repeat(9), random(9000), b"\0\x01".repeat(99)] {
                let line = [start.as_bytes(), &bytes, b"\n"].concat();
                assert!(text_in(&line) == line, "{start}");
            }
        }
        let line = [b"< ", &archive(100)[..], b"\n"].concat();
        assert_eq!(text_in(&line), line);
        assert_eq!(escaped(b"\x16\xfc\xc3\xbc").unwrap(), "\x16\\xfcü");
    }

    #[test]
    fn a_long_stretch_of_other_bytes_is_reported() {
        for (length, is_reported) in [(1000, false), (300_000, true)] {
            let mut sieve = Sieve::default();
            for piece in random(length).split_inclusive(|it| *it == b'\n') {
                sieve.push(piece.to_vec(), &mut |_: &[u8], _| {});
            }
            assert_eq!(sieve.has_kept_other_bytes, is_reported);
        }
    }

    #[test]
    fn any_line_is_kept_after_sound_gzip_or_zstd() {
        let line = [b"< ", &GREETING.repeat(9)[..], b"\n"].concat();
        let text = [&line[..], b"ok\n", &line].concat();
        for length in (0..300).chain([300_000]) {
            let plain = [random(length), b"up\n".repeat(length)].concat();
            let mut packer = flate2::write::GzEncoder::new(Vec::new(), Default::default());
            std::io::Write::write_all(&mut packer, &plain).unwrap();
            let gzip = packer.finish().unwrap();
            let zstd = zstd_of(&plain, true);
            for archive in [[&gzip[..], &zstd, &gzip].concat(), gzip, zstd] {
                let stored = text_in(&[&archive[..], &text, &archive, &text].concat());
                let lines = stored.split_inclusive(|it| *it == b'\n');
                assert_eq!(lines.filter(|it| *it == line).count(), 4, "{length}");
            }
        }
    }

    #[test]
    fn a_frame_that_is_cut_short_takes_none_of_the_text_after_it() {
        let text = b"the order is paid, and will be shipped\n".repeat(200);
        for has_checksum in [false, true] {
            let frame = zstd_of(&random(7000), has_checksum);
            let stored = text_in(&[&frame[..2000], b"\0", &text].concat());
            assert!(stored == text, "{has_checksum}");
        }
    }

    /// The same bytes could be the last of this archive, which cannot be unpacked.
    #[test]
    #[should_panic(expected = "the line is stored")]
    fn known_issue_a_line_of_bytes_without_a_word_is_left_out_just_after_an_archive() {
        let line = [b"ok\n< ", &GREETING.repeat(9)[..], b"\n"].concat();
        let stored = text_in(&[archive(100), line.clone()].concat());
        assert!(stored == line, "the line is stored");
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
