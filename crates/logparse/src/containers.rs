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
//!
//! The kubelet may rotate a file between two parts. The next file's joiner then inherits the [`LastParts`].

use std::borrow::Cow;

use chrono::{DateTime, TimeDelta};

use crate::{json::Content, limits::LINE_BYTES_MAX, members::Members, open_logs::HalfLine};

/// Docker cuts only where its buffer is full. A shorter `log` without a line break is a whole line.
const DOCKER_PART_BYTES: usize = 16 << 10;
pub const DOCKER_START: &[u8] = br#"{"log":""#;
/// So much of an unfinished line shows whether it continues a stack trace.
const HALF_LINE_BYTES: usize = 256;
/// The kubelet rotates no more often by default, so no whole file lies between two parts that are closer in time.
const ROTATION_INTERVAL: TimeDelta = TimeDelta::seconds(10);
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

/// What the program has written of a `piece` that lacks its line break.
pub fn half_line_of(piece: &[u8]) -> HalfLine {
    match Part::of_cri(piece) {
        Some(part) => half_line(Some(STREAMS[part.stream]), part.text),
        None => half_line(None, piece),
    }
}

fn half_line(stream: Option<&'static str>, text: &[u8]) -> HalfLine {
    let text = String::from_utf8_lossy(&text[..text.len().min(HALF_LINE_BYTES)]).into();
    HalfLine { stream, text }
}

/// What Docker's form has between a part's text and its time, such as a shipper's `service`.
fn origin_in(after: &[u8]) -> &[u8] {
    &after[..memchr::memmem::rfind(after, br#""time""#).unwrap_or(0)]
}

/// A line whose parts have been joined.
pub struct Joined<'l, T> {
    pub line: Cow<'l, [u8]>,
    pub tag: T,
    /// If it began in the file before: how many of its bytes are from there, and their tag.
    pub seam: Option<(usize, T)>,
}

/// For each stream, the start of a line of CRI's with which a file ends.
#[derive(Clone)]
pub struct LastParts<T>([Option<Unfinished<T>>; 2]);

/// The parts so far of one line.
#[derive(Clone)]
struct Unfinished<T> {
    /// The first part's `before`, and all the text.
    line: Vec<u8>,
    before_bytes: usize,
    after: Vec<u8>,
    /// The latest part's.
    tag: T,
    seam: Option<(usize, T)>,
}

impl<T> Unfinished<T> {
    fn close(mut self, is_whole: bool) -> Joined<'static, T> {
        if is_whole && self.line[..self.before_bytes].ends_with(b" P ") {
            self.line[self.before_bytes - 2] = b'F';
        }
        self.line.extend(self.after);
        Joined {
            line: self.line.into(),
            tag: self.tag,
            seam: self.seam,
        }
    }

    /// Whether the first `part` of another file can be its rest, by their times.
    fn may_go_on_with(&self, part: &Part) -> bool {
        let time_of = |line: &[u8]| {
            let word = line.split(|it| *it == b' ').next()?;
            DateTime::parse_from_rfc3339(str::from_utf8(word).ok()?).ok()
        };
        (time_of(&self.line).zip(time_of(part.before)))
            .is_some_and(|(start, rest)| start <= rest && rest - start < ROTATION_INTERVAL)
    }

    /// CRI cuts between any two bytes.
    fn take_half_character(&mut self) -> Vec<u8> {
        self.line.split_off(whole_characters(&self.line).len())
    }
}

/// Without any half of one at their end.
pub fn whole_characters(bytes: &[u8]) -> &[u8] {
    let last = bytes.utf8_chunks().last();
    &bytes[..bytes.len() - last.map_or(0, |it| it.invalid().len())]
}

/// Joins the parts of lines. A joined line has the tag of its last part.
pub struct Joiner<T> {
    streams: [Option<Unfinished<T>>; 2],
    /// The file before still holds them too, and sends them by themselves if nothing comes here.
    pub inherited: LastParts<T>,
}

impl<T> Default for Joiner<T> {
    fn default() -> Self {
        Self {
            streams: [None, None],
            inherited: LastParts([None, None]),
        }
    }
}

impl<T> Joiner<T> {
    pub fn is_holding(&self) -> bool {
        self.streams.iter().any(Option::is_some)
    }

    pub fn half_lines(&self) -> impl Iterator<Item = HalfLine> {
        (self.streams.iter().zip(STREAMS)).filter_map(|(held, stream)| {
            let held = held.as_ref()?;
            Some(half_line(Some(stream), &held.line[held.before_bytes..]))
        })
    }

    /// Takes a line without its line break, and returns those that are complete by now. Any line that is no
    /// part comes straight back. One that would pass [`LINE_BYTES_MAX`] comes back as several.
    pub fn push<'l>(&mut self, line: &'l [u8], tag: T) -> [Option<Joined<'l, T>>; 2] {
        let may_be_dockers = self.is_holding() || line.len() >= DOCKER_PART_BYTES;
        let part = Part::of_cri(line).or_else(|| may_be_dockers.then(|| Part::of_docker(line))?);
        let inherited = part.as_ref().and_then(|part| {
            let start = self.inherited.0[part.stream].take()?;
            start.may_go_on_with(part).then_some((part.stream, start))
        });
        let has_seam = inherited.is_some();
        if let Some((stream, start)) = inherited {
            self.streams[stream] = Some(start);
        }
        let Some(part) = part.filter(|it| !it.is_last || self.streams[it.stream].is_some()) else {
            let (line, seam) = (line.into(), None);
            return [None, Some(Joined { line, tag, seam })];
        };
        let held = &mut self.streams[part.stream];
        // Files of both kinds may share a pipe, and several containers an archive.
        let mut full = held.take_if(|it| {
            it.line.len() + part.text.len() > LINE_BYTES_MAX
                || origin_in(&it.after) != origin_in(part.after)
        });
        let half = (full.as_mut().filter(|_| part.after.is_empty()))
            .map_or_else(Vec::new, Unfinished::take_half_character);
        let mut joined = match held.take() {
            Some(earlier) if has_seam => Unfinished {
                seam: Some((earlier.line.len(), earlier.tag)),
                tag,
                ..earlier
            },
            Some(earlier) => Unfinished { tag, ..earlier },
            None => Unfinished {
                line: [part.before, &half].concat(),
                before_bytes: part.before.len(),
                after: part.after.to_vec(),
                tag,
                seam: None,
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

    /// A line that spans a whole file would have three tags, and is left out.
    pub fn last_parts(&self) -> LastParts<T>
    where
        T: Clone,
    {
        let is_passed_on = |it: &Unfinished<T>| it.after.is_empty() && it.seam.is_none();
        LastParts(self.streams.clone().map(|it| it.filter(is_passed_on)))
    }

    /// The lines whose last parts have not come.
    pub fn give_up(&mut self) -> [Option<Joined<'static, T>>; 2] {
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
        Vec::from_iter(texts.map(|it| (String::from_utf8(it.line.into()).unwrap(), it.tag)))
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
    fn a_part_from_another_file_is_joined_only_to_what_came_soon_after_it() {
        for (second, is_joined) in [(19, false), (20, true), (23, true), (31, false)] {
            let (mut before, mut joiner) = (Joiner::default(), Joiner::default());
            before.push(cri(20, "stdout P a").as_bytes(), 0);
            joiner.inherited = before.last_parts();
            let rest = cri(second, "stdout F b");
            let [_, line] = joiner.push(rest.as_bytes(), 1);
            assert_eq!(line.unwrap().seam.is_some(), is_joined, "{second}");
        }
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
