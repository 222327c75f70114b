//! Cuts a stream of syslog into messages (RFC 6587). Each has its length before it, as in `9 <13>hello`, or
//! else ends with a line break.

use bytes::{Buf, Bytes, BytesMut};
use stratum_logparse::LINE_BYTES_MAX;

/// Nine digits, a space and a `<`.
const COUNT_BYTES_MAX: usize = 11;

#[derive(Default)]
pub struct Frames {
    /// What has been read, and not yet taken.
    pub buffer: BytesMut,
    /// Of a message whose length was given.
    bytes_left: usize,
}

impl Frames {
    /// The next whole message, or a piece of one that is over [`LINE_BYTES_MAX`]. Once the stream `has_ended`,
    /// whatever is left is one.
    pub fn next(&mut self, has_ended: bool) -> Option<Bytes> {
        if self.bytes_left == 0
            && let Some((count_bytes, length)) = count_of(&self.buffer)
        {
            self.buffer.advance(count_bytes);
            self.bytes_left = length;
        }
        let most = &self.buffer[..self.buffer.len().min(LINE_BYTES_MAX)];
        let end = match self.bytes_left {
            0 => most.iter().position(|it| *it == b'\n').map(|at| at + 1),
            length => (length <= most.len()).then_some(length),
        };
        let length = match end {
            Some(end) => end,
            None if most.len() == LINE_BYTES_MAX => {
                most.len() - most.utf8_chunks().last().map_or(0, |it| it.invalid().len())
            }
            None if has_ended && !most.is_empty() => most.len(),
            None => return None,
        };
        self.bytes_left = self.bytes_left.saturating_sub(length);
        Some(self.buffer.split_to(length).freeze())
    }
}

/// How many bytes the count takes, and what it says. Only the `<` after it tells it from a line's number.
fn count_of(bytes: &[u8]) -> Option<(usize, usize)> {
    let start = &bytes[..bytes.len().min(COUNT_BYTES_MAX)];
    let digits = start.iter().take_while(|it| it.is_ascii_digit()).count();
    let length = str::from_utf8(&start[..digits]).ok()?.parse().ok()?;
    (length > 0 && start[digits..].starts_with(b" <")).then_some((digits + 1, length))
}

#[cfg(test)]
mod tests {
    use stratum_fuzz::{Rng, mutate};

    use super::*;

    fn messages(stream: &[u8], read_bytes: usize) -> Vec<Bytes> {
        let (mut frames, mut all) = (Frames::default(), Vec::new());
        for read in stream.chunks(read_bytes) {
            frames.buffer.extend(read);
            all.extend(std::iter::from_fn(|| frames.next(false)));
        }
        all.extend(std::iter::from_fn(|| frames.next(true)));
        all
    }

    const STREAM: &[u8] = b"<13>a\n7 <13>b\nc5 <13>d12 apples\n99 <13>cut short";

    #[test]
    fn the_two_framings_may_alternate_and_reads_may_end_anywhere() {
        for read_bytes in 1..STREAM.len() {
            let expected = [
                "<13>a\n",
                "<13>b\nc",
                "<13>d",
                "12 apples\n",
                "<13>cut short",
            ];
            assert_eq!(messages(STREAM, read_bytes), expected);
        }
    }

    #[test]
    fn a_long_message_is_divided_between_characters() {
        let long = format!("<13>{}", "订".repeat(200_000));
        for stream in [
            format!("{} {long}<13>a\n", long.len()),
            format!("{long}\n<13>a\n"),
        ] {
            let pieces = messages(stream.as_bytes(), 100_000);
            let texts = Vec::from_iter(
                pieces
                    .iter()
                    .map(|it| str::from_utf8(it).unwrap().trim_end()),
            );
            assert!(texts[..3].concat() == long && texts[3..] == ["<13>a"]);
        }
    }

    #[test]
    fn fuzz_frames() {
        stratum_fuzz::run(3000, 16 << 20, |random| {
            let mut stream = STREAM.to_vec();
            mutate(&mut stream, random);
            let whole = messages(&stream, stream.len().max(1));
            assert_eq!(messages(&stream, random.random_range(1..20)), whole);
            let text = |bytes: &[u8]| {
                Vec::from_iter(
                    bytes
                        .iter()
                        .copied()
                        .filter(|it| !b"0123456789 ".contains(it)),
                )
            };
            assert_eq!(text(&whole.concat()), text(&stream));
            whole.len() == 5
        });
    }
}
