//! The lines in which a container's runtime wraps what a program wrote.
//!
//! ```text
//! 2027-01-01T04:00:00.413Z stdout F the text                                   CRI
//! {"log":"the text\n","stream":"stdout","time":"2027-01-01T04:00:00.413Z"}     Docker
//! ```
//!
//! Both cut a long line into parts. CRI tags all but the last with `P`, and Docker leaves their line
//! break out. The parts of stdout and stderr may alternate, so each stream is joined by itself. The
//! result is the line that the runtime would have written had it not cut: the first part's wrapping
//! around all the text.

use std::borrow::Cow;

use crate::{json::Content, limits::LINE_BYTES_MAX, members::Members};

/// Docker cuts only where its buffer is full. A shorter `log` without a line break is a whole line.
const DOCKER_PART_BYTES: usize = 16 << 10;
pub const DOCKER_START: &[u8] = br#"{"log":""#;
const STREAMS: [&str; 2] = ["stdout", "stderr"];

/// One line of a runtime's file: `before`, `text` and `after` together.
struct Part<'l> {
    before: &'l [u8],
    /// Of Docker's, still escaped.
    text: &'l [u8],
    after: &'l [u8],
    /// Its place in [`STREAMS`].
    stream: usize,
    is_last: bool,
}

impl<'l> Part<'l> {
    fn of_cri(line: &'l [u8]) -> Option<Self> {
        let mut words = line.splitn(4, |it| *it == b' ');
        let time = words.next()?;
        if !matches!(
            time,
            [b'0'..=b'9', _, _, _, b'-', _, _, b'-', _, _, b'T', ..]
        ) {
            return None;
        }
        let stream = words.next()?;
        let stream = STREAMS.iter().position(|it| it.as_bytes() == stream)?;
        let is_last = match words.next()? {
            b"F" => true,
            b"P" => false,
            _ => return None,
        };
        let (before, text) = line.split_at(line.len() - words.next().map_or(0, <[u8]>::len));
        Some(Self {
            before,
            text,
            after: b"",
            stream,
            is_last,
        })
    }

    fn of_docker(line: &'l [u8]) -> Option<Self> {
        let rest = line.strip_prefix(DOCKER_START)?;
        let Members(members) = serde_json::from_slice(line).ok()?;
        let [(_, log), (stream_key, stream), .., (time_key, _)] = &members[..] else {
            return None;
        };
        let stream = (STREAMS.iter()).position(|it| stream.get().trim_matches('"') == *it)?;
        let written: String = serde_json::from_str(log.get()).ok()?;
        let (text, after) = rest.split_at(log.get().len() - 2);
        (stream_key == "stream" && time_key == "time").then_some(Self {
            before: DOCKER_START,
            text,
            after,
            stream,
            is_last: written.ends_with('\n') || written.len() < DOCKER_PART_BYTES,
        })
    }
}

/// The stream and what the program wrote, if `line` is CRI's.
pub fn within_cri(line: &str) -> Option<(&'static str, &str)> {
    let part = Part::of_cri(line.as_bytes())?;
    Some((STREAMS[part.stream], &line[part.before.len()..]))
}

/// The stream, and what the program wrote, in a `line` that has this `content`. Any other line is all the program's.
pub fn unwrapped<'l>(line: &'l str, content: &'l Content) -> (Option<&'static str>, &'l str) {
    let stream = content.attributes.iter().find(|it| it.0 == "stream");
    let stream = stream.and_then(|it| STREAMS.into_iter().find(|stream| it.1 == *stream));
    match (&content.message, within_cri(line)) {
        (Some(log), _) if content.wraps_a_line && stream.is_some() => {
            (stream, log.trim_end_matches(['\r', '\n']))
        }
        (_, Some((stream, text))) => (Some(stream), text),
        _ => (None, line.trim_start_matches('\u{feff}')),
    }
}

/// The parts so far of one line.
struct Unfinished<T> {
    /// The first part's `before`, and all the text.
    line: Vec<u8>,
    before_bytes: usize,
    after: Vec<u8>,
    /// The latest part's.
    tag: T,
}

impl<T> Unfinished<T> {
    fn close(mut self, is_whole: bool) -> (Cow<'static, [u8]>, T) {
        if is_whole && self.line[..self.before_bytes].ends_with(b" P ") {
            self.line[self.before_bytes - 2] = b'F';
        }
        self.line.extend(self.after);
        (self.line.into(), self.tag)
    }

    /// CRI cuts between any two bytes.
    fn take_half_character(&mut self) -> Vec<u8> {
        let last = self.line.utf8_chunks().last();
        let half_bytes = last.map_or(0, |it| it.invalid().len());
        self.line.split_off(self.line.len() - half_bytes)
    }
}

/// Joins the parts of lines. A joined line has the tag of its last part.
pub struct Joiner<T> {
    streams: [Option<Unfinished<T>>; 2],
}

impl<T> Default for Joiner<T> {
    fn default() -> Self {
        Self {
            streams: [None, None],
        }
    }
}

impl<T> Joiner<T> {
    pub fn is_holding(&self) -> bool {
        self.streams.iter().any(Option::is_some)
    }

    /// Takes a line without its line break, and returns those that are complete by now. Any line that is no
    /// part comes straight back. One that would pass [`LINE_BYTES_MAX`] comes back as several.
    pub fn push<'l>(&mut self, line: &'l [u8], tag: T) -> [Option<(Cow<'l, [u8]>, T)>; 2] {
        let may_be_dockers = self.is_holding() || line.len() >= DOCKER_PART_BYTES;
        let part = Part::of_cri(line).or_else(|| may_be_dockers.then(|| Part::of_docker(line))?);
        let Some(part) = part.filter(|it| !it.is_last || self.streams[it.stream].is_some()) else {
            return [None, Some((line.into(), tag))];
        };
        let held = &mut self.streams[part.stream];
        // CRI's text is no JSON, if files of both kinds share a pipe.
        let mut full = held.take_if(|it| {
            it.line.len() + part.text.len() > LINE_BYTES_MAX
                || it.after.is_empty() != part.after.is_empty()
        });
        let half = (full.as_mut().filter(|_| part.after.is_empty()))
            .map_or_else(Vec::new, Unfinished::take_half_character);
        let mut joined = match held.take() {
            Some(earlier) => Unfinished { tag, ..earlier },
            None => Unfinished {
                line: [part.before, &half].concat(),
                before_bytes: part.before.len(),
                after: part.after.to_vec(),
                tag,
            },
        };
        joined.line.extend(part.text);
        *held = Some(joined);
        let whole = held.take_if(|_| part.is_last);
        [
            full.map(|it| it.close(false)),
            whole.map(|it| it.close(true)),
        ]
    }

    /// The lines whose last parts have not come.
    pub fn give_up(&mut self) -> [Option<(Cow<'static, [u8]>, T)>; 2] {
        (self.streams.each_mut()).map(|held| held.take().map(|it| it.close(false)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each with the number of the line whose tag it has.
    fn joined(lines: &[impl AsRef<[u8]>]) -> Vec<(String, usize)> {
        let (mut joiner, mut all) = (Joiner::default(), Vec::new());
        for (number, line) in lines.iter().enumerate() {
            all.extend(joiner.push(line.as_ref(), number));
        }
        all.extend(joiner.give_up());
        let texts = all.into_iter().flatten();
        Vec::from_iter(texts.map(|(line, tag)| (String::from_utf8(line.into()).unwrap(), tag)))
    }

    fn cri(second: u32, rest: &str) -> String {
        format!("2027-01-01T04:00:{second:02}Z {rest}")
    }

    fn docker(second: u32, stream: &str, log: &str) -> String {
        let time = format!("2027-01-01T04:00:{second:02}Z");
        serde_json::json!({ "log": log, "stream": stream, "time": time }).to_string()
    }

    #[test]
    fn each_stream_of_cri_is_joined_by_itself() {
        let lines = [
            cri(0, "stdout P a "),
            cri(1, "stderr P x"),
            cri(2, "stdout P b"),
            cri(3, "stderr F y"),
            cri(4, "stderr F z"),
            cri(5, "stdout F"),
            cri(6, "stdout P never ended"),
        ];
        let expected = [
            (cri(1, "stderr F xy"), 3),
            (cri(4, "stderr F z"), 4),
            (cri(0, "stdout F a b"), 5),
            (cri(6, "stdout P never ended"), 6),
        ];
        assert_eq!(joined(&lines), expected);
    }

    #[test]
    fn docker_cuts_only_a_full_buffer() {
        let full = "\"".repeat(DOCKER_PART_BYTES);
        let lines = [
            docker(0, "stdout", &full),
            docker(1, "stderr", "short, and without a break"),
            docker(2, "stderr", &(full.clone() + "\n")),
            docker(3, "stdout", &full),
            docker(4, "stdout", "end\n"),
        ];
        let expected = [
            (lines[1].clone(), 1),
            (lines[2].clone(), 2),
            (docker(0, "stdout", &(full.repeat(2) + "end\n")), 4),
        ];
        assert!(joined(&lines) == expected);
    }

    #[test]
    fn a_line_beyond_the_limit_is_divided_between_characters() {
        let text = "订".repeat(200_000);
        let parts = text.as_bytes().chunks(16 << 10);
        let mut lines =
            Vec::from_iter(parts.map(|it| [cri(0, "stdout P ").as_bytes(), it].concat()));
        lines.push(cri(0, "stdout F ").into());
        let lines = joined(&lines);
        assert!(lines.len() == 3 && lines.iter().all(|it| it.0.len() <= LINE_BYTES_MAX));
        assert!(
            String::from_iter(lines.iter().map(|it| &it.0[cri(0, "stdout P ").len()..])) == text
        );
    }
}
