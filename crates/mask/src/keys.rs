//! Finds the values of listed keys: among attributes by their names, and in a text as JSON, logfmt, a URL or XML has them.
//!
//! A value may go on in the lines below its key, as far as they are nested deeper. Those may be logs of their own ([`OpenValue`]).

use std::ops::Range;

use regex_syntax::hir::Hir;

use crate::InvalidMasking;

const BYTES_MAX: usize = 128;
/// Between a key and its value, besides white space, so that looking for one takes bounded time.
const GAP_BYTES_MAX: usize = 64;
/// YAML's, for a text in the lines below.
const BLOCK_SIGNS: [&[u8]; 6] = [b"|", b"|-", b"|+", b">", b">-", b">+"];

/// A listed key, in small letters. It names a field in any case, and also at the end of a longer name, as `cvv` does `cardcvv`.
/// So `pin` names `spin`, which no rule could tell from `mpin`.
pub struct Key(String);

impl Key {
    pub fn new(name: &str) -> Result<Self, InvalidMasking> {
        let has_blank = name.split('.').any(|it| it.trim().is_empty()) || name.trim() != name;
        match has_blank || name.len() > BYTES_MAX {
            true => Err(InvalidMasking(format!(
                "a key has 1 to {BYTES_MAX} bytes, and neither begins nor ends with a space or a dot"
            ))),
            false => Ok(Self(name.to_ascii_lowercase())),
        }
    }

    /// The keys of the objects around it, and its own: `card` and `number`, of `card.number`.
    fn parts(&self) -> (impl Iterator<Item = &str>, &str) {
        let mut parts = self.0.split('.');
        let last = parts.next_back().unwrap_or_default();
        (parts, last)
    }

    /// Of a pattern that matches wherever it may occur.
    pub fn tree(&self) -> Hir {
        let pattern = format!("(?i-u){}", regex_syntax::escape(self.parts().1));
        regex_syntax::parse(&pattern).expect("it is escaped")
    }

    /// Whether it names the field of this `path`, or an object that the field is in. `cvv_2` is a parser's second `cvv`.
    pub fn names(&self, path: &str) -> bool {
        let lower = path.to_ascii_lowercase();
        lower.match_indices(&self.0).any(|(at, _)| {
            let rest = lower[at + self.0.len()..]
                .split('.')
                .next()
                .unwrap_or_default();
            let is_repeat = |number: &str| number.parse::<u32>().is_ok();
            rest.is_empty() || rest.strip_prefix('_').is_some_and(is_repeat)
        })
    }

    pub fn is(&self, name: &str) -> bool {
        self.0 == name
    }
}

/// Visits the values of the `keys`. One with dots counts by its last part, after all its others have occurred: in the
/// `text`, or in the `path` of the attribute that has it, which is in small letters.
pub fn for_each_value(keys: &[Key], path: &str, text: &[u8], mut visit: impl FnMut(Range<usize>)) {
    if keys.is_empty() {
        return;
    }
    let lower = text.to_ascii_lowercase();
    let find = |name: &str, from: usize| {
        Some(from + memchr::memmem::find(&lower[from..], name.as_bytes())?)
    };
    for key in keys {
        let (outer, name) = key.parts();
        let mut outer = outer.skip_while(|it| path.contains(it));
        let mut from = outer.try_fold(0, |from, it| Some(find(it, from)? + it.len()));
        while let Some(at) = from.and_then(|from| find(name, from)) {
            let name = at..at + name.len();
            let value = value_of(&lower, &name);
            from = Some(value.as_ref().map_or(name.end, |it| it.end));
            value.into_iter().for_each(&mut visit);
        }
    }
}

/// One that has not ended with the text that has its key, as when a file of indented JSON or YAML is sent line by line.
#[derive(Clone, Copy)]
pub struct OpenValue {
    /// Of the key's line.
    depth: usize,
    /// JSON's key must have a value, however the next line is indented.
    is_due: bool,
}

impl OpenValue {
    /// `None` unless the `value` only opens, and the `text` ends there.
    pub fn at(text: &[u8], value: &Range<usize>) -> Option<Self> {
        let mut openings = BLOCK_SIGNS.into_iter().chain([&b""[..], b"{", b"["]);
        let is_blank = |rest: &[u8]| indent_of(rest) == rest.len();
        (openings.any(|it| text[value.start..].strip_prefix(it).is_some_and(is_blank))).then(|| {
            let line = text.trim_ascii_end();
            Self {
                depth: depth_at(line, line.len()),
                is_due: line.ends_with(b"\":") || line.ends_with(b"\" :"),
            }
        })
    }

    /// Whether the next `line` is a part of it.
    pub fn takes(&mut self, line: &[u8]) -> bool {
        std::mem::take(&mut self.is_due) || depth_of(line) > self.depth
    }
}

fn indent_of(line: &[u8]) -> usize {
    line.len() - line.trim_ascii_start().len()
}

/// Orders lines by their nesting. The items of a list in YAML need not be indented further than their key.
fn depth_of(line: &[u8]) -> usize {
    let indent = indent_of(line);
    2 * indent + usize::from(line[indent..].starts_with(b"- "))
}

/// Of the line that has that byte.
fn depth_at(text: &[u8], at: usize) -> usize {
    depth_of(&text[memchr::memrchr(b'\n', &text[..at]).map_or(0, |it| it + 1)..])
}

/// Of the first line, and those after it that are deeper than `depth`.
fn block_bytes(text: &[u8], depth: usize) -> usize {
    let ends_block = |at: &usize| {
        let line = text[at + 1..].split(|it| *it == b'\n').next();
        line.is_some_and(|it| indent_of(it) < it.len() && depth_of(it) <= depth)
    };
    let end = memchr::memchr_iter(b'\n', text).find(ends_block);
    let block = text[..end.unwrap_or(text.len())].trim_ascii_end();
    block.strip_suffix(b",").unwrap_or(block).len()
}

/// That of the key with this `name`, if one follows it. The `text` is in small letters.
fn value_of(text: &[u8], name: &Range<usize>) -> Option<Range<usize>> {
    if opens_element(&text[..name.start])
        && let Some(content) = content_of_element(&text[name.end..])
    {
        return Some(name.end + content.start..name.end + content.end);
    }
    let at = skip(
        text,
        name.end + nested_bytes(&text[name.end..]),
        &["\\", "\"", "'", "]", "%22", "&quot;"],
    );
    let signs = ["=>", "=", ":", "%3d", "%3a"];
    let sign = (signs.into_iter()).find(|it| text[at..].starts_with(it.as_bytes()))?;
    let start = skip(text, at + sign.len(), &[]);
    let rest = &text[start..];
    let escapes = rest
        .iter()
        .take(GAP_BYTES_MAX)
        .take_while(|it| **it == b'\\')
        .count();
    let value = match (&rest[escapes..], sign) {
        ([quote @ (b'"' | b'\''), inside @ ..], _) => {
            escapes + 1..escapes + 1 + quoted_bytes(inside, *quote, escapes)
        }
        // Python's bytes.
        ([b'b', b'\'', inside @ ..], _) if escapes == 0 => {
            0..rest.len().min(3 + quoted_bytes(inside, b'\'', 0))
        }
        ([b'{' | b'[', ..], _) => 0..bracketed_bytes(rest),
        // As in `cvv= user=ann`, which has no value.
        (_, "=")
            if text[start - 1].is_ascii_whitespace() && at == name.end && begins_pair(rest) =>
        {
            return None;
        }
        _ => {
            let scheme = ["bearer ", "basic "]
                .into_iter()
                .find(|it| rest.starts_with(it.as_bytes()));
            let scheme = scheme.map_or(0, str::len);
            let word = scheme + bare_bytes(&rest[scheme..]);
            let gap = &text[at..start];
            let ends_line = || matches!(rest[word..], [b'\r' | b'\n', ..]);
            if gap.contains(&b'\n') || BLOCK_SIGNS.contains(&&rest[..word]) && ends_line() {
                let depth = depth_at(text, name.end);
                let is_block = !gap.contains(&b'\n') || depth_at(text, start) > depth;
                0..word.max(if is_block {
                    block_bytes(rest, depth)
                } else {
                    0
                })
            } else {
                0..word
            }
        }
    };
    Some(start + value.start..start + value.end)
}

/// Of the `.old` or `[0]` with which the `text` after a name begins. `Password.java:12` is no such thing.
fn nested_bytes(text: &[u8]) -> usize {
    let is_of_path = |it: &&u8| it.is_ascii_alphanumeric() || b"_-.[]".contains(it);
    let length = (text.iter().take(GAP_BYTES_MAX))
        .take_while(is_of_path)
        .count();
    match (text.first(), text.get(length)) {
        (Some(b'.' | b'['), next) if next != Some(&b':') => length,
        _ => 0,
    }
}

/// Within the `text` after the element's name.
fn content_of_element(text: &[u8]) -> Option<Range<usize>> {
    let end_of_tag = text.iter().take(BYTES_MAX).position(|it| *it == b'>')?;
    if !matches!(
        &text[..end_of_tag],
        [] | [b' '] | [b' ', .., b'"' | b'\'' | b' ']
    ) {
        return None;
    }
    let (opening, closing) = match text[end_of_tag..].starts_with(b"><![cdata[") {
        true => ("><![cdata[", "]]>"),
        false => (">", "<"),
    };
    let start = end_of_tag + opening.len();
    let length = memchr::memmem::find(&text[start..], closing.as_bytes());
    Some(start..length.map_or(text.len(), |it| start + it))
}

/// Passes over any of the `fillers`, white space, and the colours of a terminal.
fn skip(text: &[u8], start: usize, fillers: &[&str]) -> usize {
    let (mut at, mut skipped) = (start, 0);
    while skipped < GAP_BYTES_MAX {
        at += indent_of(&text[at..]);
        let rest = &text[at..];
        let colour = (rest.strip_prefix(b"\x1b["))
            .and_then(|it| it.iter().take(GAP_BYTES_MAX).position(|it| *it == b'm'));
        let filler = fillers.iter().find(|it| rest.starts_with(it.as_bytes()));
        match colour.map(|it| it + 3).or(filler.map(|it| it.len())) {
            Some(length) => (at, skipped) = (at + length, skipped + length),
            None => break,
        }
    }
    at
}

/// Whether the text `before` a name ends within a tag such as `<cvv>` or `<pay:cardCvv>`.
fn opens_element(before: &[u8]) -> bool {
    let mut before = before.iter().rev().take(BYTES_MAX);
    before.find(|it| !(it.is_ascii_alphanumeric() || b":_-.".contains(it))) == Some(&b'<')
}

/// Up to the `quote` that has as many `escapes` as the opening one, as in JSON within JSON. Without one it is all.
fn quoted_bytes(text: &[u8], quote: u8, escapes: usize) -> usize {
    let mut backslashes = 0;
    for (at, &byte) in text.iter().enumerate() {
        if byte == quote && backslashes % (2 * escapes + 2) == escapes {
            return at - escapes;
        }
        backslashes = if byte == b'\\' { backslashes + 1 } else { 0 };
    }
    text.len()
}

/// Of the object or list with which the `text` begins.
fn bracketed_bytes(text: &[u8]) -> usize {
    let (mut depth, mut at, mut escapes) = (0, 0, 0);
    while let Some(&byte) = text.get(at) {
        at += 1;
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' if depth == 1 => return at,
            b'}' | b']' => depth -= 1,
            b'"' => at += quoted_bytes(&text[at..], b'"', escapes) + escapes + 1,
            _ => {}
        }
        escapes = if byte == b'\\' { escapes + 1 } else { 0 };
    }
    text.len()
}

/// A secret may have a comma or a bracket, so those end it only before a space, a quote, the end or another pair.
fn bare_bytes(text: &[u8]) -> usize {
    let is_end = |rest: &[u8]| match rest {
        [] | [b'"', ..] | [b'\\', b'"', ..] => true,
        [first, ..] => first.is_ascii_whitespace() || *first == 0x1b,
    };
    let is_mark = |it: &u8| b",;&)]}'".contains(it);
    let ends_at = |at: &usize| {
        let rest = &text[*at..];
        is_end(rest) || is_mark(&rest[0]) && begins_pair(&rest[1..])
    };
    let end = (0..=text.len()).find(ends_at).unwrap_or(text.len());
    end - text[..end]
        .iter()
        .rev()
        .take_while(|it| is_mark(it))
        .count()
}

fn begins_pair(text: &[u8]) -> bool {
    let is_of_name = |it: &&u8| it.is_ascii_alphanumeric() || b"_-.".contains(it);
    let length = text
        .iter()
        .take(GAP_BYTES_MAX)
        .take_while(is_of_name)
        .count();
    length > 0 && matches!(&text[length..], [b'=', next, ..] if !b"= \"".contains(next))
}
