//! Finds the archives within a text, as in `cat app.log app.log.2.gz`.
//!
//! Where a line begins with the signature of gzip or zstd, it and the lines after it are held and
//! unpacked. If the archive ends with a checksum that holds, they are left out. If not, they are
//! passed on like any others.
//!
//! Invariant: no byte is left out unless a checksum shows that it is an archive's.

use std::{collections::VecDeque, mem};

use stratum_logparse::is_control;

use super::unpack::{EndFinder, begins_as_text, has_signature};

/// A larger archive is passed on, since it cannot be held until its checksum.
const HELD_BYTES_MAX: usize = 256 << 20;
/// A line of text seldom quotes so many bytes. More in a row are reported.
const STRETCH_BYTES: usize = 4096;

/// Takes a piece, and how many of its first bytes are of an archive.
pub trait Sink: FnMut(&[u8], usize) {}
impl<F: FnMut(&[u8], usize)> Sink for F {}

/// It passes on every piece, in order.
#[derive(Default)]
pub struct Sieve {
    candidate: Option<Candidate>,
    /// The last piece that was passed on did not end its line.
    is_within_line: bool,
    /// Of the pieces with control characters that were kept since the last line of text.
    odd_bytes: usize,
    /// Something was kept that is no text.
    pub has_kept_other_bytes: bool,
}

/// What may be an archive.
struct Candidate {
    end_finder: EndFinder,
    pieces: Vec<Vec<u8>>,
    bytes: usize,
    /// So many bytes of the first piece are of the archives before it.
    proved_bytes: usize,
}

impl Sieve {
    pub fn push(&mut self, piece: Vec<u8>, sink: &mut impl Sink) {
        self.sift(VecDeque::from([piece]), sink);
    }

    /// At the end of the text. What is still held ends here, or was cut short.
    pub fn flush(&mut self, sink: &mut impl Sink) {
        while let Some(candidate) = &mut self.candidate {
            if candidate.end_finder.has_ended() {
                candidate.pieces.iter().for_each(|it| sink(it, it.len()));
                self.candidate = None;
                return;
            }
            let pieces = self.keep_candidate(sink);
            self.sift(pieces, sink);
        }
    }

    fn sift(&mut self, mut pieces: VecDeque<Vec<u8>>, sink: &mut impl Sink) {
        while let Some(piece) = pieces.pop_front() {
            if !self.take(piece, sink) {
                let later = mem::replace(&mut pieces, self.keep_candidate(sink));
                pieces.extend(later);
            }
        }
    }

    /// Returns false if the candidate has turned out to be no sound archive.
    fn take(&mut self, piece: Vec<u8>, sink: &mut impl Sink) -> bool {
        let (mut proved_bytes, mut at) = (0, 0);
        loop {
            let candidate = match &mut self.candidate {
                Some(candidate) => candidate,
                None => {
                    // Zeros may pad an archive, or be the hole that `copytruncate` leaves.
                    at += piece[at..].iter().take_while(|it| **it == 0).count();
                    let end_finder = EndFinder::of(&piece[at..]);
                    let Some(end_finder) = end_finder.filter(|_| !self.is_within_line) else {
                        self.keep(&piece, proved_bytes, sink);
                        return true;
                    };
                    self.candidate.insert(Candidate {
                        end_finder,
                        pieces: Vec::new(),
                        bytes: 0,
                        proved_bytes,
                    })
                }
            };
            match candidate.end_finder.after_end(&piece[at..]) {
                Ok(Some(rest)) => {
                    candidate.pieces.iter().for_each(|it| sink(it, it.len()));
                    at = piece.len() - rest.len();
                    (self.candidate, proved_bytes) = (None, at);
                }
                outcome => {
                    let is_sound = outcome.is_ok();
                    candidate.bytes += piece.len();
                    candidate.pieces.push(piece);
                    return is_sound && candidate.bytes <= HELD_BYTES_MAX;
                }
            }
        }
    }

    /// Passes on its first piece. The others are returned, since an archive may begin among them.
    fn keep_candidate(&mut self, sink: &mut impl Sink) -> VecDeque<Vec<u8>> {
        let candidate = self.candidate.take().expect("there is one");
        let mut pieces = VecDeque::from(candidate.pieces);
        let first = pieces.pop_front().expect("it began with a piece");
        self.keep(&first, candidate.proved_bytes, sink);
        pieces
    }

    fn keep(&mut self, piece: &[u8], start: usize, sink: &mut impl Sink) {
        let line = &piece[start..];
        let line = &line[line.iter().take_while(|it| **it == 0).count()..];
        self.has_kept_other_bytes |= !self.is_within_line && has_signature(line);
        let is_odd = str::from_utf8(line).is_err() && line.iter().any(is_control);
        if (self.odd_bytes > 0 || is_odd) && begins_as_text(line) {
            self.odd_bytes = 0;
        } else if is_odd {
            self.odd_bytes += line.len();
            self.has_kept_other_bytes |= self.odd_bytes >= STRETCH_BYTES;
        }
        self.is_within_line = !line.is_empty() && !piece.ends_with(b"\n");
        sink(piece, start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is kept, and whether that is reported.
    fn sifted(bytes: &[u8]) -> (Vec<u8>, bool) {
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
        (text, sieve.has_kept_other_bytes)
    }

    const GREETING: &[u8] = b"\x16\x03\x01\x02\0\x01\0\x01\xfc\x03\x03";

    fn random(length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    fn gzip(plain: &[u8]) -> Vec<u8> {
        let mut packer = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        std::io::Write::write_all(&mut packer, plain).unwrap();
        packer.finish().unwrap()
    }

    fn zstd(plain: &[u8], has_checksum: bool) -> Vec<u8> {
        let mut packer = zstd::bulk::Compressor::new(1).unwrap();
        packer.include_checksum(has_checksum).unwrap();
        packer.compress(plain).unwrap()
    }

    /// It has a line of bytes that begins with no word.
    fn text() -> Vec<u8> {
        [b"< ", &GREETING.repeat(9)[..], b"\nok\nthe job has ended\n"].concat()
    }

    #[test]
    fn exactly_a_sound_archive_is_left_out() {
        for length in (0..300).chain([300_000]) {
            let plain = [random(length), b"up\n".repeat(length)].concat();
            let (gzip, zstd) = (gzip(&plain), zstd(&plain, true));
            for archive in [[&gzip[..], &zstd, &gzip].concat(), gzip, zstd] {
                let bytes = [&archive[..], &text(), &archive, &text(), &archive].concat();
                assert!(sifted(&bytes) == (text().repeat(2), false), "{length}");
            }
        }
    }

    #[test]
    fn whatever_has_no_checksum_that_holds_is_kept_and_reported() {
        let plain = random(7000);
        let mut damaged = gzip(&plain);
        damaged[3000] ^= 1;
        for other in [
            &damaged[..],
            &gzip(&plain)[..2000],
            &zstd(&plain, true)[..2000],
            &zstd(&plain, false),
            b"\x50\x2a\x4d\x18\x20\0\0\0",
            &[b"\xfd7zXZ\0", &random(100)[..]].concat(),
            b"\xff\xfeu\0p\0\r\0\n\0o\0k\0",
            &random(300_000),
        ] {
            for count in [0, 1, 200] {
                let bytes = [b"ok\n", other, &text().repeat(count)].concat();
                assert!(sifted(&bytes) == (bytes, true), "{:?}", &other[..8]);
            }
        }
    }

    #[test]
    fn a_sound_archive_is_found_after_one_that_was_cut_short() {
        let before = [&gzip(&random(7000))[..2000], &text()].concat();
        let bytes = [&before[..], &gzip(b"up\n"), &text()].concat();
        assert!(sifted(&bytes).0 == [before, text()].concat());
    }

    #[test]
    fn text_keeps_the_bytes_that_it_quotes() {
        for line in [
            &b"ERROR bad request: \x16\x03\x01\x02\0\x01\0\x01\xfc\x03\x03\n"[..],
            &[b"received: ", &gzip(b"up")[..], b"\n"].concat(),
            b"8=FIX\x019=5\x0135=0\x01\n",
            b"\0\0\0\0up\0\0\0\0\0\0\0\0down again\n",
            b"\xc8\xd5\xd6\xbe\n\x1b[1mok\x0f\n",
            // Docker's API begins each line with its stream and its length.
            b"\x01\0\0\0\0\0\0\x17listening on port 8080\n\x02\0\0\0\0\0\0\x15no route to the bank\n",
            b"<bob> \x02hi\x02 \x0304red\x0f \x1ffailed\x1f\n",
        ] {
            assert!(sifted(&line.repeat(999)) == (line.repeat(999), false), "{line:?}");
        }
    }
}
