//! The strings within a text, each as a text of its own.
//!
//! `{"url":"/pay?cvv=","body":"{\"cvv\":1}"}` has the layers `/pay?cvv=` and `{"cvv":1}`, among others. What is found in
//! a layer ends with it, and is masked in whole escapes. So no value leaves the string around its key, and JSON stays JSON.

use std::ops::Range;

use crate::{decoded::Decoded, values::begins_pair};

/// Of strings within strings. Each doubles the backslashes of a quote.
const DEPTH_MAX: u32 = 8;

/// A text, a string within a layer, or a stretch between its strings that has escapes.
pub struct Layer<'t> {
    pub text: &'t [u8],
    /// In order, without their quotes.
    pub strings: Vec<Range<usize>>,
    outer: Option<Outer<'t>>,
    depth: u32,
    /// How often its quotes are escaped in the whole text.
    escapes: u32,
}

#[derive(Clone)]
struct Outer<'t> {
    layer: &'t Layer<'t>,
    bytes: Range<usize>,
    is_string: bool,
    decoded: Option<&'t Decoded>,
}

/// Visits the `text`, and then from left to right the layers within each layer for which `visit` returns true.
pub fn for_each_layer(text: &[u8], visit: &mut dyn FnMut(&Layer) -> bool) {
    let whole = Layer {
        text,
        strings: strings_of(text),
        outer: None,
        depth: 0,
        escapes: 0,
    };
    whole.walk(visit);
}

impl Layer<'_> {
    fn walk(&self, visit: &mut dyn FnMut(&Layer) -> bool) {
        if !visit(self) || self.depth == DEPTH_MAX {
            return;
        }
        let mut start = 0;
        for string in &self.strings {
            self.enter(start..string.start - 1, false, visit);
            self.enter(string.clone(), true, visit);
            start = string.end + 1;
        }
        self.enter(start..self.text.len(), false, visit);
    }

    fn enter(&self, bytes: Range<usize>, is_string: bool, visit: &mut dyn FnMut(&Layer) -> bool) {
        let written = &self.text[bytes.clone()];
        // Between single quotes, as in a shell, a backslash may be meant for the JSON within.
        let is_escaped = !is_string || self.text[bytes.end] == b'"';
        let decoded = is_escaped.then(|| Decoded::of_string(written)).flatten();
        if !is_string && decoded.is_none() {
            return;
        }
        let text = decoded.as_ref().map_or(written, |it| &it.text);
        let depth = self.depth + 1;
        let inner = Layer {
            text,
            // Those of the deepest layer are read as a part of it.
            strings: if depth < DEPTH_MAX {
                strings_of(text)
            } else {
                Vec::new()
            },
            outer: Some(Outer {
                layer: self,
                bytes,
                is_string,
                decoded: decoded.as_ref(),
            }),
            depth,
            escapes: self.escapes + u32::from(is_escaped),
        };
        inner.walk(visit);
    }

    pub fn is_whole_text(&self) -> bool {
        self.outer.is_none()
    }

    /// Whether it is a stretch of the layer around it, which has read the same keys without seeing its escaped quotes.
    pub fn has_hidden_quotes(&self) -> bool {
        let stretch = self.outer.as_ref().filter(|it| !it.is_string);
        stretch.is_some_and(|it| {
            let written = &it.layer.text[it.bytes.clone()];
            written
                .windows(2)
                .any(|it| matches!(it, [b'\\', b'"' | b'\'']))
        })
    }

    /// Whether an escaped quote begins `at` this byte, and a layer within will read it as a quote.
    pub fn has_inner_quote(&self, at: usize) -> bool {
        self.depth < DEPTH_MAX && escaped_quote(&self.text[at..]).is_some()
    }

    /// Whether the quote that seems to `close` a string may rather open another, which its writer has failed to escape.
    /// It does not if what follows is JSON, or reads well as the text after a string.
    pub fn may_open(&self, close: usize) -> bool {
        let next = next_quote(self.text, close);
        let between = &self.text[close + 1..next.unwrap_or_else(|it| it)];
        let is_scalar = |word: &[u8]| {
            matches!(word, b"true" | b"false" | b"null")
                || word.iter().all(|it| b"0123456789+-.eE".contains(it))
        };
        let is_json = (between.split(|it| sets_off(it, b",:[]{}"))).all(is_scalar);
        let first = between.iter().position(|it| !b",;.)]}/>".contains(it));
        let after = &between[first.unwrap_or(between.len())..];
        let is_apart = after.first().is_none_or(|it| sets_off(it, b"<"));
        let reads_well = is_json || is_apart || begins_pair(after);
        let Ok(next) = next else {
            return !reads_well;
        };
        let string = self
            .strings
            .binary_search_by_key(&(next + 1), |it| it.start);
        match string.map(|it| &self.text[self.strings[it].clone()]) {
            // A quote that begins a word would not close the value.
            Err(_) => {
                !(reads_well
                    && self
                        .text
                        .get(next + 1)
                        .is_some_and(u8::is_ascii_alphanumeric))
            }
            Ok([]) => !(is_json || is_apart),
            Ok([first, ..]) => !is_json && first.is_ascii_whitespace(),
        }
    }

    /// If it is a string: the layer that has it, and its place there.
    pub fn as_string(&self) -> Option<(&Layer<'_>, Range<usize>)> {
        let outer = self.outer.as_ref().filter(|it| it.is_string)?;
        Some((outer.layer, outer.bytes.clone()))
    }

    /// The one of its strings that has the byte `at`.
    pub fn string_at(&self, at: usize) -> Option<&Range<usize>> {
        let next = self.strings.partition_point(|it| it.end <= at);
        self.strings.get(next).filter(|it| it.start <= at)
    }

    /// Where its byte `at` is in the whole text.
    pub fn place(&self, at: usize) -> usize {
        self.outer.as_ref().map_or(at, |outer| {
            let written = outer.decoded.map_or(at, |it| it.written_at(at));
            outer.layer.place(outer.bytes.start + written)
        })
    }

    /// How many backslashes a quote of this layer has in the whole text.
    pub fn backslashes_of_quote(&self) -> usize {
        (1 << self.escapes) - 1
    }
}

/// A string is set off on both sides, and ends on its line. So an apostrophe, an inch, or a quote that a writer has
/// failed to escape begins none, and cannot hide a value.
fn strings_of(text: &[u8]) -> Vec<Range<usize>> {
    let (mut strings, mut at) = (Vec::new(), 0);
    while let Some(found) = memchr::memchr2(b'"', b'\'', &text[at..]) {
        let open = at + found;
        at = open + 1;
        if text[..open].ends_with(b"\\") {
            at = end_of_escaped(text, open);
        } else if may_precede_string(&text[..open])
            && let Ok(close) = next_quote(text, open)
            && may_follow_string(&text[close + 1..])
        {
            strings.push(at..close);
            at = close + 1;
        }
    }
    strings
}

fn sets_off(byte: &u8, marks: &[u8]) -> bool {
    byte.is_ascii_whitespace() || marks.contains(byte)
}

fn may_precede_string(before: &[u8]) -> bool {
    before.last().is_none_or(|it| sets_off(it, b":=,;([{|"))
}

pub fn may_follow_string(after: &[u8]) -> bool {
    match after {
        [] | [b'.'] | [b'/' | b'?', b'>', ..] => true,
        [b'.', next, ..] => next.is_ascii_whitespace(),
        [next, ..] => sets_off(next, b":=,;)]}>|"),
    }
}

/// Where strings may begin again after the escaped `quote` at this byte. Up to the next of its kind, other quotes belong
/// to the escaped text, which must stay one stretch.
fn end_of_escaped(text: &[u8], quote: usize) -> usize {
    let rest = &text[quote + 1..];
    let end = quote + 1 + memchr::memchr2(text[quote], b'\n', rest).unwrap_or(rest.len());
    let is_within = match text.get(end) == Some(&text[quote]) {
        true => text[end - 1] == b'\\',
        false => may_precede_string(&text[..quote - 1]),
    };
    if is_within { end } else { quote + 1 }
}

/// The length of the escaped quote with which the `text` begins.
pub fn escaped_quote(text: &[u8]) -> Option<usize> {
    let backslashes = text
        .iter()
        .take(1 << DEPTH_MAX)
        .take_while(|it| **it == b'\\')
        .count();
    (backslashes > 0 && matches!(text[backslashes..], [b'"' | b'\'', ..]))
        .then_some(backslashes + 1)
}

/// The next quote of the kind of that at `open` which is not escaped. The error is where its line ends without one.
pub fn next_quote(text: &[u8], open: usize) -> Result<usize, usize> {
    next_quote_from(text, text[open], open + 1)
}

/// The same for a `quote`, from the byte `at` on.
pub fn next_quote_from(text: &[u8], quote: u8, mut at: usize) -> Result<usize, usize> {
    loop {
        let rest = text.get(at..).ok_or(text.len())?;
        at += memchr::memchr3(quote, b'\\', b'\n', rest).ok_or(text.len())?;
        match text[at..] {
            [b'\n', ..] => return Err(at),
            [b'\\', b'\n', ..] => at += 1,
            [b'\\', ..] => at += 2,
            _ => return Ok(at),
        }
    }
}
