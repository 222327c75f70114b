//! Cuts a stream of syslog into messages (RFC 6587). Each has its length before it, as in `9 <13>hello`, or
//! else ends with a line break, or with a NUL as Python's do.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use stratum_logparse::LINE_BYTES_MAX;

use super::masked::Masked;

const COUNT_DIGITS_MAX: usize = 9;
const PRIORITY_DIGITS_MAX: usize = 3;
/// So much of a long message is kept for its later pieces. RFC 5424's header has under 500 bytes.
const START_BYTES: usize = 4 << 10;

/// What follows the bytes that have been read.
#[derive(Clone, Copy, PartialEq)]
pub enum Sequel {
    More,
    Pause,
    End,
    /// An end that the sender did not choose.
    CutOff,
}

/// A message, or a piece of one that is over [`LINE_BYTES_MAX`].
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// Never empty. It lacks the white space at its message's end.
    pub text: Bytes,
    /// For any piece but the first.
    pub start_of_message: Option<Arc<[u8]>>,
    /// The stream ended before the length that was given, or was cut off within the message.
    pub is_truncated: bool,
    /// If a stopping node has masked it.
    pub masked: Option<Arc<Masked>>,
}

#[derive(Default)]
pub struct Frames {
    /// What has been read, and not yet taken.
    pub buffer: BytesMut,
    /// Of a message whose length was given.
    bytes_left: usize,
    /// Of a message of which some pieces have been taken.
    start_of_message: Option<Arc<[u8]>>,
    /// Whether the last message had its length before it. `None` before the first.
    was_counted: Option<bool>,
    /// Whether the last message ended in a NUL. `None` before the first has ended.
    was_ended_by_nul: Option<bool>,
}

impl Frames {
    /// Passes over blank lines. At the end, whatever is left is a frame.
    pub fn next(&mut self, sequel: Sequel) -> Option<Frame> {
        std::iter::from_fn(|| self.cut(sequel)).find(|it| !it.text.is_empty())
    }

    fn cut(&mut self, sequel: Sequel) -> Option<Frame> {
        if self.bytes_left == 0
            && self.start_of_message.is_none()
            && let Some((count_bytes, length)) = count_of(&self.buffer, self.was_counted)
        {
            self.buffer.advance(count_bytes);
            self.bytes_left = length;
        }
        let most = &self.buffer[..self.buffer.len().min(LINE_BYTES_MAX)];
        let end = match self.bytes_left {
            0 => self.end_within(most.len(), sequel),
            length => (length <= most.len()).then_some(length),
        };
        let goes_on = end.is_none() && most.len() == LINE_BYTES_MAX;
        let length = match end {
            Some(end) => end,
            None if goes_on => {
                most.len() - most.utf8_chunks().last().map_or(0, |it| it.invalid().len())
            }
            None if sequel.is_last() && !most.is_empty() => most.len(),
            None => return None,
        };
        self.was_counted = Some(self.bytes_left > 0);
        self.bytes_left = self.bytes_left.saturating_sub(length);
        let mut text = self.buffer.split_to(length).freeze();
        let start_of_message = self.start_of_message.take();
        if goes_on {
            let start = || text[..length.min(START_BYTES)].into();
            self.start_of_message = Some(start_of_message.clone().unwrap_or_else(start));
        } else {
            let is_blank = text.trim_ascii().is_empty();
            if !is_blank {
                self.was_ended_by_nul =
                    Some(self.was_counted == Some(false) && text.ends_with(b"\0"));
            }
            text.truncate(
                text.strip_suffix(b"\0")
                    .unwrap_or(&text)
                    .trim_ascii_end()
                    .len(),
            );
        }
        Some(Frame {
            text,
            start_of_message,
            is_truncated: !goes_on
                && (self.bytes_left > 0 || (end.is_none() && sequel == Sequel::CutOff)),
            masked: None,
        })
    }

    /// The length of a message without a count, if it is at most `bytes_max`.
    ///
    /// One that ends in a NUL may have line breaks, as a traceback does. So unless the sender has shown that it ends its
    /// messages with those, a line break ends one only if no NUL does so before the next priority.
    fn end_within(&self, bytes_max: usize, sequel: Sequel) -> Option<usize> {
        let bytes = &self.buffer[..];
        let mut ends = (1..=bytes_max).filter(|it| is_end_at(bytes, *it, sequel));
        let first = ends.next()?;
        let has_priority = self.start_of_message.is_some() || begins_with_priority(bytes);
        if self.was_ended_by_nul == Some(false) || !has_priority {
            return Some(first);
        }
        let is_certain = |it: &usize| bytes[it - 1] == 0 || begins_with_priority(&bytes[*it..]);
        match [first].into_iter().chain(ends).find(is_certain) {
            Some(end) if bytes[end - 1] == 0 => Some(end),
            Some(_) => Some(first),
            None if self.was_ended_by_nul.is_some() => None,
            None => (sequel != Sequel::More || bytes_max == LINE_BYTES_MAX).then_some(first),
        }
    }
}

impl Sequel {
    pub fn is_last(self) -> bool {
        matches!(self, Self::End | Self::CutOff)
    }
}

/// Whether a message without a count ends after `length` bytes. A NUL may also be part of its text.
fn is_end_at(bytes: &[u8], length: usize, sequel: Sequel) -> bool {
    match &bytes[length - 1..] {
        [b'\n', ..] => true,
        [0] => sequel != Sequel::More,
        [0, rest @ ..] => begins_with_priority(rest),
        _ => false,
    }
}

/// How many bytes the count takes, and what it says. A priority after it tells it from a line's
/// number. Without one, the sender must seem to count, and the length must be reached within the line.
fn count_of(bytes: &[u8], was_counted: Option<bool>) -> Option<(usize, usize)> {
    let (digits, rest) = split_digits(bytes, COUNT_DIGITS_MAX)?;
    let length = (str::from_utf8(digits).ok()?.parse().ok()).filter(|it| *it > 0)?;
    let message = rest.strip_prefix(b" ")?;
    let is_in_line = || message.len() >= length && !message[..length - 1].contains(&b'\n');
    let seems_to_count = was_counted.unwrap_or(message.starts_with(b"<"));
    let is_count = begins_with_priority(message) || (seems_to_count && is_in_line());
    is_count.then_some((digits.len() + 1, length))
}

fn begins_with_priority(bytes: &[u8]) -> bool {
    let inside = (bytes.strip_prefix(b"<")).and_then(|it| split_digits(it, PRIORITY_DIGITS_MAX));
    inside.is_some_and(|(_, rest)| rest.starts_with(b">"))
}

/// `None` unless they begin with a digit.
fn split_digits(bytes: &[u8], digits_max: usize) -> Option<(&[u8], &[u8])> {
    let digits = bytes
        .iter()
        .take(digits_max)
        .take_while(|it| it.is_ascii_digit());
    Some(bytes.split_at(digits.count())).filter(|it| !it.0.is_empty())
}

#[cfg(test)]
mod tests {
    use stratum_fuzz::{Rng, mutate};

    use super::*;

    fn messages(stream: &[u8], read_bytes: usize) -> Vec<Bytes> {
        let (mut frames, mut all) = (Frames::default(), Vec::new());
        for read in stream.chunks(read_bytes) {
            frames.buffer.extend(read);
            all.extend(std::iter::from_fn(|| frames.next(Sequel::More)));
        }
        all.extend(std::iter::from_fn(|| frames.next(Sequel::End)));
        all.into_iter().map(|it| it.text).collect()
    }

    const STREAM: &[u8] = b"<13>a\n7 <13>b\nc5 <13>d12 apples\n99 <13>cut short";

    #[test]
    fn the_two_framings_may_alternate_and_reads_may_end_anywhere() {
        for read_bytes in 1..STREAM.len() {
            let expected = ["<13>a", "<13>b\nc", "<13>d", "12 apples", "<13>cut short"];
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
    fn a_counted_message_may_lack_its_priority() {
        for sent in [["<13>a", "no priority", "<13>b"], ["<>a", "<info>b", "c"]] {
            let stream = sent.map(|it| format!("{} {it}", it.len())).concat();
            for read_bytes in 1..=stream.len() {
                assert_eq!(messages(stream.as_bytes(), read_bytes), sent);
            }
        }
        let lines = ["2 apples", "2 < 3", "1 <b>"];
        assert_eq!(messages(lines.join("\n").as_bytes(), 1), lines);
    }

    #[test]
    fn a_counted_message_without_a_priority_may_have_a_nul() {
        let stream = b"5 <13>a3 b\x00c5 <13>d";
        assert_eq!(messages(stream, stream.len()), ["<13>a", "b\x00c", "<13>d"]);
    }

    #[test]
    fn a_nul_before_a_count_is_text_and_no_byte_is_lost() {
        let stream = b"<13>a\x007 <13>b\nc<13>d\x005 apples\n";
        for read_bytes in 1..=stream.len() {
            let expected = ["<13>a\x007 <13>b", "c<13>d\x005 apples"];
            assert_eq!(messages(stream, read_bytes), expected);
        }
    }

    #[test]
    fn a_message_that_ends_in_a_nul_keeps_its_line_breaks() {
        let traceback = "<11>failed\nTraceback:\n  File \"a.py\"\n\nKeyError: 7";
        for sent in [
            [traceback, "<14>up", traceback],
            ["<14>up", traceback, "<14>up"],
        ] {
            let stream = sent.map(|it| format!("{it}\0")).concat();
            for read_bytes in 1..=stream.len() {
                assert_eq!(messages(stream.as_bytes(), read_bytes), sent);
            }
        }
        let lines = ["<11>failed", "Traceback:", "<14>up"];
        assert_eq!(messages(lines.join("\n").as_bytes(), 1), lines);
    }

    #[test]
    fn what_is_left_of_a_sender_that_was_cut_off_is_marked() {
        for (sequel, marks) in [(Sequel::CutOff, [false, true]), (Sequel::End, [false; 2])] {
            let mut frames = Frames::default();
            frames.buffer.extend(b"<14>amount=1250\n<14>amount=12");
            assert_eq!(
                [(); 2].map(|()| frames.next(sequel).unwrap().is_truncated),
                marks
            );
        }
    }

    /// Each would take more memory than it was sent in.
    #[test]
    fn blank_lines_are_no_frames() {
        let stream = format!("<13>a{}<13>b", "\n \r\n".repeat(1000));
        assert_eq!(messages(stream.as_bytes(), 100), ["<13>a", "<13>b"]);
    }

    #[test]
    fn fuzz_frames() {
        stratum_fuzz::run(3000, 16 << 20, |random| {
            let mut stream = STREAM.to_vec();
            mutate(&mut stream, random);
            let whole = messages(&stream, stream.len().max(1));
            assert_eq!(messages(&stream, random.random_range(1..20)), whole);
            whole.iter().fold(&stream[..], |rest, frame| {
                let at = rest.windows(frame.len()).position(|it| it == frame);
                &rest[at.expect("each frame is an unbroken slice") + frame.len()..]
            });
            let text = |bytes: &[u8]| {
                Vec::from_iter(
                    bytes
                        .iter()
                        .copied()
                        .filter(|it| !b"0123456789 \t\n\x0c\r\0".contains(it)),
                )
            };
            assert_eq!(text(&whole.concat()), text(&stream));
            whole.len() == 5
        });
    }
}
