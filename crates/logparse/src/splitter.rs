//! Finds the logs of a text in which no line feed sets them apart.
//!
//! | a text that begins with | has a log for each | until |
//! |---|---|---|
//! | a JSON array of objects | object | a piece that is not of such arrays |
//! | a piece with no line feed, and a return between two texts | line that ends in a return | its first line feed |
//!
//! Such a log is a *part*. Anywhere else a return redraws a line, and an array is something that a program printed.
//!
//! Invariant: a part is named by where it ends, and every piece is named as if there were no parts. So a part keeps
//! its name while the text grows, and the lines after it keep theirs. Where a part ends must not change.

use std::mem;

use crate::{arrays::ArrayScanner, limits::LINE_BYTES_MAX, line::certain_time};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Takes the pieces of one text, and gives what [`crate::Parser::push`] takes.
pub struct Splitter<T> {
    /// Without it, `[]` is a line of text, and ends the arrays.
    pub accepts_empty_arrays: bool,
    framing: Framing,
    /// The start of a part, from earlier pieces. If it never ends, each is passed on under its tag.
    held: Vec<(Vec<u8>, T)>,
    held_bytes: usize,
    /// So many bytes of the next piece were passed on while it was unfinished.
    passed_bytes: usize,
}

#[derive(Clone, Copy)]
enum Framing {
    Unknown,
    Arrays(ArrayScanner),
    Returns,
    LineFeeds,
}

/// Where the parts of one piece end.
struct Cuts {
    ends: Vec<usize>,
    /// Where the last array that ends in the piece does so.
    array_end: usize,
    framing: Framing,
}

impl<T> Default for Splitter<T> {
    fn default() -> Self {
        Self {
            accepts_empty_arrays: true,
            framing: Framing::Unknown,
            held: Vec::new(),
            held_bytes: 0,
            passed_bytes: 0,
        }
    }
}

impl<T> Splitter<T> {
    /// Once it is not, every piece is passed on as it is.
    pub fn is_active(&self) -> bool {
        !matches!(self.framing, Framing::LineFeeds)
    }

    /// Whether the next `piece` has parts, or some of one.
    pub fn splits(&self, piece: &[u8]) -> bool {
        self.cuts_of(piece).is_some()
    }

    /// Whether a part waits for its end.
    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// `tag_of` is called with where each part ends in the piece, and at last with `None` for the piece itself.
    pub fn push(
        &mut self,
        piece: &[u8],
        mut tag_of: impl FnMut(Option<usize>) -> T,
        mut sink: impl FnMut(&[u8], T),
    ) {
        let Some(cuts) = self.cuts_of(piece) else {
            if !self.is_before_text(piece) {
                self.finish(&mut sink);
            }
            return sink(piece, tag_of(None));
        };
        self.pass_parts(piece, &cuts, &mut tag_of, &mut sink);
        if self.accepts_empty_arrays && cuts.array_end > 0 && cuts.ends.is_empty() {
            // What is held is the punctuation of that array.
            (self.held, self.held_bytes) = (Vec::new(), 0);
        }
        let start = mem::take(&mut self.passed_bytes).clamp(cuts.array_end, piece.len());
        let of_rest = (start > 0).then(|| tag_of(Some(without_break(piece).len().max(start))));
        let (rest, tag) = (&piece[start..], of_rest.unwrap_or(tag_of(None)));
        if self.is_holding() || !without_break(rest).is_empty() {
            self.make_room(rest.len(), &mut sink);
            self.held_bytes += rest.len();
            self.held.push((rest.to_vec(), tag));
        }
        self.framing = cuts.framing;
        if matches!(self.framing, Framing::Returns) && piece.ends_with(b"\n") {
            self.finish(sink);
        }
    }

    /// Passes on the whole parts of a piece that may yet grow. The next call must bring that piece again.
    pub fn push_unfinished(
        &mut self,
        piece: &[u8],
        mut tag_of: impl FnMut(Option<usize>) -> T,
        mut sink: impl FnMut(&[u8], T),
    ) {
        if let Some(cuts) = self.cuts_of(piece)
            && !(matches!(
                (self.framing, cuts.framing),
                (Framing::Unknown, Framing::Returns)
            ) && may_be_redrawn(piece))
        {
            self.pass_parts(piece, &cuts, &mut tag_of, &mut sink);
        }
    }

    /// Passes on what is held, and looks for no more parts.
    pub fn finish(&mut self, mut sink: impl FnMut(&[u8], T)) {
        self.release(&mut sink);
        self.framing = Framing::LineFeeds;
    }

    fn is_before_text(&self, bytes: &[u8]) -> bool {
        matches!(self.framing, Framing::Unknown) && is_blank(bytes)
    }

    fn cuts_of(&self, piece: &[u8]) -> Option<Cuts> {
        match self.framing {
            Framing::LineFeeds => None,
            Framing::Arrays(scanner) => Cuts::of_arrays(
                scanner.accepting_empty_arrays(self.accepts_empty_arrays),
                piece,
                0,
            ),
            Framing::Returns => Some(Cuts::of_returns(piece)),
            _ if self.is_before_text(piece) => None,
            Framing::Unknown => {
                let start = piece.len() - without_mark(piece).len();
                Cuts::of_arrays(ArrayScanner::default(), piece, start).or_else(|| {
                    let mut texts = piece.split(|it| *it == b'\r').filter(|it| !is_blank(it));
                    let lacked_line_feed = self.passed_bytes > 0 || !piece.ends_with(b"\n");
                    (lacked_line_feed && texts.nth(1).is_some()).then(|| Cuts::of_returns(piece))
                })
            }
        }
    }

    fn pass_parts(
        &mut self,
        piece: &[u8],
        cuts: &Cuts,
        tag_of: &mut impl FnMut(Option<usize>) -> T,
        sink: &mut impl FnMut(&[u8], T),
    ) {
        let mut part = Vec::new();
        for &end in &cuts.ends[cuts.ends.partition_point(|it| *it <= self.passed_bytes)..] {
            let start = mem::replace(&mut self.passed_bytes, end);
            let last = without_break(&piece[start..end]);
            if self.is_before_text(last) {
                continue;
            }
            self.make_room(last.len(), sink);
            part.clear();
            part.extend(self.held.drain(..).flat_map(|it| it.0));
            self.held_bytes = 0;
            part.extend(last);
            part.push(b'\n');
            let text = match cuts.framing {
                Framing::Arrays(_) => ArrayScanner::object_in(without_mark(&part)),
                _ => &part,
            };
            sink(text, tag_of(Some(start + last.len())));
        }
    }

    /// A part that is longer than a line may be becomes several, as a line does.
    fn make_room(&mut self, bytes: usize, sink: &mut impl FnMut(&[u8], T)) {
        if self.held_bytes + bytes > LINE_BYTES_MAX {
            self.release(sink);
        }
    }

    fn release(&mut self, sink: &mut impl FnMut(&[u8], T)) {
        self.held_bytes = 0;
        (self.held.drain(..)).for_each(|(text, tag)| sink(&text, tag));
    }
}

impl Cuts {
    fn of_arrays(mut scanner: ArrayScanner, piece: &[u8], start: usize) -> Option<Self> {
        let (mut ends, mut array_end) = (Vec::new(), 0);
        for (&byte, end) in piece.iter().zip(1..).skip(start) {
            let depth = scanner.depth();
            scanner = scanner.after(byte)?;
            match (depth, scanner.depth()) {
                (2, 1) => ends.push(end),
                (1, 0) => array_end = end,
                _ => {}
            }
        }
        Some(Self {
            ends,
            array_end,
            framing: Framing::Arrays(scanner),
        })
    }

    fn of_returns(piece: &[u8]) -> Self {
        Self {
            ends: Vec::from_iter(memchr::memchr_iter(b'\r', piece).map(|at| at + 1)),
            array_end: 0,
            framing: Framing::Returns,
        }
    }
}

/// Whether a text's unfinished first piece may be a progress bar, which a line feed will yet end.
fn may_be_redrawn(piece: &[u8]) -> bool {
    let first = without_mark(piece).split(|it| *it == b'\r').next();
    let first = String::from_utf8_lossy(first.unwrap_or_default());
    !(first.starts_with('{') && first.ends_with('}')) && certain_time(&first).is_none()
}

/// A line without its line feed, or the return before that.
pub fn without_break(piece: &[u8]) -> &[u8] {
    let line = piece.strip_suffix(b"\n").unwrap_or(piece);
    line.strip_suffix(b"\r").unwrap_or(line)
}

fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)
}

fn is_blank(text: &[u8]) -> bool {
    without_mark(text).iter().all(u8::is_ascii_whitespace)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::{prelude::*, sample::select};

    use super::*;
    use crate::pieces;

    /// A log's text, the number of the piece in which it ends, and where.
    type Log = (String, (usize, Option<usize>));

    /// Each piece is first seen unfinished, with so many of its bytes.
    fn logs_after(text: &str, glimpses: &[usize]) -> Vec<Log> {
        let (mut splitter, mut logs) = (Splitter::default(), Vec::new());
        let mut sink = |text: &[u8], tag| {
            let text = String::from_utf8(without_break(text).to_vec()).unwrap();
            logs.extend((!text.trim().is_empty()).then_some((text, tag)));
        };
        for (number, piece) in pieces(text.as_bytes()).enumerate() {
            for &length in glimpses.iter().filter(|it| **it < piece.len()) {
                splitter.push_unfinished(&piece[..length], |end| (number, end), &mut sink);
            }
            splitter.push(piece, |end| (number, end), &mut sink);
        }
        splitter.finish(sink);
        assert!(logs.iter().map(|it| it.1).all_unique());
        logs
    }

    fn texts(text: &str) -> Vec<String> {
        Vec::from_iter(logs_after(text, &[]).into_iter().map(|it| it.0))
    }

    fn objects(count: usize) -> Vec<String> {
        let object = |n| format!(r#"{{"n": [{n}, {{"a": null}}], "msg": "订 \"}}], \\"}}"#);
        Vec::from_iter((0..count).map(object))
    }

    fn spellings(objects: &[String]) -> [String; 9] {
        [
            objects.join("\r"),
            objects.join("\r\r") + "\r",
            format!("[{}]", objects.join(",")),
            format!("\u{feff}[ {} ]\r\n", objects.join(" , ")),
            format!("\n[\n  {}\n]\n", objects.join(",\n  ")),
            format!("[\r{},\r]\r", objects.join(",\r")),
            format!("[{}]\n", objects.join("]\n[")),
            format!("[{}]\n[]\n", objects.join("]\n[]\n[")),
            format!("[{}]\n[\n]\n", objects.join("]\n[\n]\n[")),
        ]
    }

    #[test]
    fn each_log_is_whole_wherever_pieces_end() {
        for objects in [objects(2), objects(20_000)] {
            for (at, text) in spellings(&objects).iter().enumerate() {
                assert!(texts(text) == objects, "{at}");
            }
        }
        let indented = "{\n    \"a\": 1\n\n  }";
        assert_eq!(texts(&format!("[\n  {indented}\n]\n")), [indented]);
    }

    #[test]
    fn a_part_has_one_name_however_its_text_grew() {
        for text in spellings(&objects(3)) {
            let logs = logs_after(&text, &[]);
            assert_eq!(logs_after(&text, &Vec::from_iter(0..text.len())), logs);
            for start in (0..text.len()).filter_map(|it| text.get(..it)) {
                // Until a text has a second line, its first is no part.
                for log in logs_after(start, &[]).iter().filter(|it| it.1 != (0, None)) {
                    assert!(logs.iter().all(|it| (it.0 == log.0) == (it.1 == log.1)));
                }
            }
        }
    }

    #[test]
    fn other_lines_stay_whole_and_keep_their_names() {
        for text in [
            "10%\r50%\r100%\nup\n",
            "up\n10%\r50%",
            "\rup\r\r",
            "up\n[{\"a\":1},{\"a\":2}]\n",
            "[{}] INFO up\n[{user=1}] INFO down\n",
            "[\n  { name: 'a' }\n]\n",
            "[{\"cut\":\"short\nup\n",
            "[1,2]\n",
            "[]\n",
            "[\n",
        ] {
            let lines = text.split_terminator('\n').zip(0..);
            let lines = lines.map(|(it, at)| (it.strip_suffix('\r').unwrap_or(it), at));
            let expected = lines.map(|(it, at)| (it.to_owned(), (at, None)));
            assert_eq!(logs_after(text, &[]), Vec::from_iter(expected));
        }
        let logs = logs_after("[{\"a\":1},{\"a\":2}]\nup\n", &[]);
        assert_eq!(logs[2..], [("up".to_owned(), (1, None))]);
    }

    #[test]
    fn a_part_beyond_the_limit_becomes_several_and_the_next_is_whole() {
        let mut objects = objects(3);
        objects[1] = format!(r#"{{"a":"{}"}}"#, ", x".repeat(LINE_BYTES_MAX));
        for text in spellings(&objects) {
            let texts = texts(&text);
            assert!(texts.iter().all(|it| it.len() <= LINE_BYTES_MAX));
            assert!(texts.concat().contains(&objects[1]));
            assert!(texts[0] == objects[0] && texts.last() == objects.last());
        }
    }

    const TOKENS: [&str; 12] = [
        "[", "[{", "{", "}", "},", "]", "\"", "1", "x", " ", "\r", "\n",
    ];

    proptest! {
        #[test]
        fn only_the_punctuation_of_arrays_is_left_out(
            tokens in prop::collection::vec(select(&TOKENS[..]), 0..12),
        ) {
            let content = |text: &str| text.replace(['[', ']', ',', ' ', '\r', '\n'], "");
            for text in ["", "[{1}", "[{1},\n{"].map(|it| it.to_owned() + &tokens.concat()) {
                prop_assert_eq!(content(&texts(&text).concat()), content(&text));
            }
        }
    }
}
