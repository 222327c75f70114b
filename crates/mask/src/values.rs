//! Reads the value that follows a key, in JSON, logfmt, YAML, XML, a URL, or what a language prints of its objects.
//!
//! 1. A value that begins with a quote or a tag ends at its close.
//! 2. Any other ends at the first space or the next pair, outside the quotes and brackets that it opens.
//! 3. What is never closed was cut, and takes the rest of its layer, up to a stack trace or another log. Within a word it
//!    opens nothing, since a password may have any character.
//! 4. A value that has only opened when its line ends goes on in the lines below ([`OpenValue`]).

mod elements;

use std::{cell::Cell, ops::Range};

use crate::{
    keys::repeat_bytes,
    layers::{escaped_quote, may_follow_string, next_quote, next_quote_from},
    open_value::{OpenValue, is_no_value},
};

/// Of a name, and between a name and its value besides white space, so that looking for one takes bounded time.
const GAP_BYTES_MAX: usize = 128;
/// How far the brackets around a value are sought, on either side.
const AROUND_BYTES_MAX: usize = 1024;
/// YAML's, for a text in the lines below.
const BLOCK_SIGNS: [&[u8]; 6] = [b"|", b"|-", b"|+", b">", b">-", b">+"];
/// These end a value only before a space or another pair.
const PUNCTUATION: &[u8] = b",;&)]}'\"";
const ESCAPE: u8 = 0x1b;
/// What may stand between a name and its sign.
const AFTER_NAME: &[&str] = &["\"", "'", "]", "%22", "&quot;"];

/// How much may still be read in search of closes that never come. Beyond that, whatever opens takes the rest of its
/// layer. So a text that opens thousands of values takes linear time, and keeps no secret.
pub struct Budget(Cell<usize>);

impl Budget {
    pub fn of(text: &[u8]) -> Self {
        Self(Cell::new(16 * text.len() + (64 << 10)))
    }

    fn spend(&self, bytes: usize) {
        self.0.set(self.0.get().saturating_sub(bytes));
    }

    fn is_spent(&self) -> bool {
        self.0.get() == 0
    }
}

/// Where a key's value is.
pub struct Value {
    pub bytes: Range<usize>,
    /// If the text ends before any of the lines that it would take.
    pub open: Option<OpenValue>,
}

impl From<Range<usize>> for Value {
    fn from(bytes: Range<usize>) -> Self {
        Self { bytes, open: None }
    }
}

/// How a value is introduced.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    /// `"name":`, as in JSON.
    OfMember,
    /// `name=`, as in logfmt, where a value may be empty.
    OfPair,
    Other,
}

/// Reads values in one layer of a text.
pub struct Reader<'t> {
    text: &'t [u8],
    budget: &'t Budget,
}

impl<'t> Reader<'t> {
    pub fn new(text: &'t [u8], budget: &'t Budget) -> Self {
        Self { text, budget }
    }

    /// That of a key with these bytes, at or near the end of a `name`. `None` if there is none, or it begins where one
    /// `is_known`.
    pub fn value_of(&self, name: Range<usize>, is_known: impl Fn(usize) -> bool) -> Option<Value> {
        let end = name.end + self.nested_bytes(name.end);
        if let Some(tag) = self.tag_around(name.start, end) {
            return (!is_known(tag.bytes.end - 1)).then(|| self.content_of(&tag))?;
        }
        let at = self.skip(end, AFTER_NAME);
        let sign = match self.text[at..] {
            [b'=', b'>', ..] => Sign::Other,
            [b'=', ..] if at == end => Sign::OfPair,
            _ => Sign::Other,
        };
        self.value_after(name.start, at, sign, is_known)
    }

    /// The same for a `name` that is a whole string.
    pub fn value_of_member(
        &self,
        name: Range<usize>,
        is_known: impl Fn(usize) -> bool,
    ) -> Option<Value> {
        let at = self.skip(name.end + 1, &["]"]);
        let sign = match self.text[at..] {
            [b':', ..] => Sign::OfMember,
            _ => Sign::Other,
        };
        self.value_after(name.start, at, sign, is_known)
    }

    /// Of a key that ends `at` this byte, if a sign follows it.
    pub fn start_of_value(&self, at: usize) -> Option<usize> {
        let sign = self.skip(at + self.nested_bytes(at), AFTER_NAME);
        Some(self.skip(self.end_of_sign(sign)?, &[]))
    }

    fn end_of_sign(&self, at: usize) -> Option<usize> {
        let signs = ["=>", "=", ":", "%3d", "%3a"];
        Some(at + signs.into_iter().find(|it| self.has_at(at, it))?.len())
    }

    /// That of the key at `key`, if there is a sign `at` this byte.
    fn value_after(
        &self,
        key: usize,
        at: usize,
        sign: Sign,
        is_known: impl Fn(usize) -> bool,
    ) -> Option<Value> {
        let after_sign = self.end_of_sign(at)?;
        let start = self.skip(after_sign, &[]);
        if start < self.text.len() && is_known(start) {
            return None;
        }
        let (gap, rest) = (&self.text[after_sign..start], &self.text[start..]);
        if !rest.is_empty() && !gap.contains(&b'\n') {
            // As in `cvv= user=ann`.
            let is_empty = sign == Sign::OfPair && gap.ends_with(b" ") && begins_pair(rest);
            return (!is_empty).then(|| self.value_at(key, start, sign));
        }
        // An empty pair at the end of a log leaves nothing open for the next.
        if sign == Sign::OfPair && rest.is_empty() {
            return None;
        }
        let below = self.with_lines_below(
            key,
            start..start,
            after_sign,
            sign == Sign::OfMember && rest.is_empty(),
        );
        let first = self.value_at(key, start, sign);
        let after_first = self.text[first.bytes.end..]
            .iter()
            .find(|it| !b"\"' ".contains(it));
        let is_name = after_first == Some(&b':')
            || self.text[first.bytes.clone()].ends_with(b":")
            || begins_pair(rest);
        match sign {
            _ if rest.is_empty() => Some(below),
            Sign::OfMember if !is_name && !rest.starts_with(b"- ") => Some(first),
            _ if !below.bytes.is_empty() => Some(below),
            // As after a prompt, but not YAML's next key, nor the next log.
            _ => (!is_name && self.may_answer(start)).then_some(first),
        }
    }

    /// Whether the line that begins with the byte `at` could be a value, were it indented.
    fn may_answer(&self, at: usize) -> bool {
        OpenValue::below(b"", true).take_lines(&self.text[self.line_start(at)..self.line_end(at)])
            > 0
    }

    fn value_at(&self, key: usize, start: usize, sign: Sign) -> Value {
        let rest = &self.text[start..];
        if matches!(rest, [b'"' | b'\'', ..]) {
            return (start + 1..self.end_of_quoted(start)).into();
        }
        if let Some(length) = scalar_bytes(rest).filter(|_| sign == Sign::OfMember) {
            return (start..start + length).into();
        }
        if let Some(tag) = rest.starts_with(b"<").then(|| self.tag_at(start)).flatten()
            && let Some(close) = self.close_of_element(&tag)
        {
            return (start..close.end).into();
        }
        let scheme = ["bearer ", "basic "]
            .into_iter()
            .find(|it| self.has_at(start, it));
        let Some(end) = self.end_of_word(start + scheme.map_or(0, str::len), sign) else {
            return self.rest_of_text(key, start, b"{[(,");
        };
        let is_block = sign != Sign::OfPair
            && BLOCK_SIGNS.contains(&&self.text[start..end])
            && self.text[end..self.line_end(end)].trim_ascii().is_empty();
        match is_block {
            true => self.with_lines_below(key, start..end, end, false),
            false => (start..end).into(),
        }
    }

    /// Of a value that is never closed: [its line](Self::rest_of_line), and [those after it](Self::end_of_cut).
    fn rest_of_text(&self, key: usize, start: usize, marks: &[u8]) -> Value {
        let mut value = self.rest_of_line(key, start, marks);
        value.bytes.end = self.end_of_cut(value.bytes.end);
        value
    }

    /// Of a value that was cut, and goes at least up to the byte `at`.
    fn end_of_cut(&self, at: usize) -> usize {
        let mut end = self.line_end(at);
        while end < self.text.len() && !self.ends_value(end) {
            end = self.line_end(end + 1);
        }
        at + self.text[at..end].trim_ascii_end().len()
    }

    /// Whether a frame or another log follows the line break `at` this byte.
    fn ends_value(&self, at: usize) -> bool {
        is_no_value(&self.text[at + 1..self.line_end(at + 1)])
    }

    /// Of a value that is not closed on its line. It goes on below if its line has nothing of it, or ends with one of the `marks`.
    fn rest_of_line(&self, key: usize, start: usize, marks: &[u8]) -> Value {
        let line = self.text[start..self.line_end(start)].trim_ascii_end();
        let bytes = start..start + line.len();
        match line.last().is_none_or(|it| marks.contains(it)) {
            true => self.with_lines_below(key, bytes.clone(), bytes.end, false),
            false => bytes.into(),
        }
    }

    /// Some `bytes`, and the lines that the key at `key` takes below the line with the byte `at`.
    fn with_lines_below(&self, key: usize, bytes: Range<usize>, at: usize, is_due: bool) -> Value {
        let line = self.line_start(key)..self.line_end(key);
        self.budget.spend(line.len());
        if self.budget.is_spent() {
            return (bytes.start..self.text.len()).into();
        }
        let open = OpenValue::below(&self.text[line], is_due);
        let below = self.text.len().min(self.line_end(at) + 1);
        let taken = &self.text[below..below + open.take_lines(&self.text[below..])];
        let end = below + taken.strip_suffix(b",").unwrap_or(taken).len();
        let start = match bytes.is_empty() {
            true => end.min(below + taken.len() - taken.trim_ascii_start().len()),
            false => bytes.start,
        };
        Value {
            bytes: if taken.is_empty() { bytes } else { start..end },
            open: self.text[below..]
                .trim_ascii_start()
                .is_empty()
                .then_some(open),
        }
    }

    /// Of what the quote at `open` encloses. A quote that its writer has not escaped, or has doubled, closes nothing.
    fn end_of_quoted(&self, open: usize) -> usize {
        let (text, quote) = (self.text, self.text[open]);
        let closes = |at: usize| self.may_close(at) && text.get(at + 1) != Some(&quote);
        let mut at = open;
        let line_end = loop {
            match next_quote(text, at) {
                Ok(close) if closes(close) => return close,
                Ok(other) => at = other,
                Err(line_end) => break line_end,
            }
        };
        let (mut next, is_only_quote) = (Err(line_end), at == open);
        while let Err(end) = next
            && is_only_quote
            && end < text.len()
        {
            if self.budget.is_spent() {
                return text.len();
            }
            next = next_quote_from(text, quote, end + 1);
            self.budget.spend(next.unwrap_or_else(|it| it) - end);
        }
        (next.ok().filter(|it| closes(*it))).unwrap_or_else(|| self.end_of_cut(open + 1))
    }

    /// Whether the quote `at` this byte is not the start of a word.
    fn may_close(&self, at: usize) -> bool {
        !self.text.get(at + 1).is_some_and(u8::is_ascii_alphanumeric)
    }

    /// Of the quote at `open` within a value, on its line.
    fn close_of_quote(&self, open: usize) -> Option<usize> {
        let next = next_quote(self.text, open);
        let close = next.ok().filter(|it| self.may_close(*it));
        if close.is_none() {
            self.budget.spend(next.unwrap_or_else(|it| it) - open);
        }
        close
    }

    /// Of the bracket at `open`. It is sought in later lines only if it `may_span` them.
    fn close_of_bracket(&self, open: usize, may_span: bool) -> Option<usize> {
        let opening = self.text[open];
        let closing = if opening == b'(' { b')' } else { opening + 2 };
        let (mut depth, mut at) = (0, open);
        while let Some(&byte) = self.text.get(at) {
            match byte {
                _ if self.budget.is_spent() => return Some(self.text.len() - 1),
                b'\n' if !may_span && !self.goes_on_below(at) => break,
                // A traceback quotes the first line of a call.
                b'\n' if opening == b'(' && self.ends_value(at) => break,
                b'"' | b'\'' => at = self.close_of_quote(at).unwrap_or(at),
                _ if byte == opening => depth += 1,
                _ if byte == closing && depth == 1 => return Some(at),
                _ if byte == closing => depth -= 1,
                _ => {}
            }
            at += 1;
        }
        self.budget.spend(at - open);
        None
    }

    /// Whether the `brackets` within a word that begins at `start` are rather a character of a password, and the close of
    /// something around it, as in `User(password=ab(cd, id=5)`. Then that has no other close.
    fn is_close_of_outer(&self, start: usize, brackets: Range<usize>) -> bool {
        let (text, open, close) = (self.text, brackets.start, brackets.end);
        let within = &text[open + 1..close];
        let after = &text[close + 1..text.len().min(close + AROUND_BYTES_MAX)];
        let is_all_seen = after.len() == text.len() - close - 1 || after.contains(&b'\n');
        let is_object = || is_type(&text[start..open]) && begins_item(within);
        if open - start > GAP_BYTES_MAX || !within.contains(&b' ') || !is_all_seen || is_object() {
            return false;
        }
        let (opening, closing) = (text[open], text[close]);
        let before = text[..start].iter().rev().take(AROUND_BYTES_MAX);
        let around = unmatched(before.take_while(|it| **it != b'\n'), opening, closing);
        unmatched(after.iter(), closing, opening) < around
    }

    /// Whether the line that ends `at` this byte ends within brackets, as those of an object that is printed indented do.
    fn goes_on_below(&self, at: usize) -> bool {
        (self.text[..at].trim_ascii_end().last()).is_some_and(|it| b"{[(,".contains(it))
    }

    /// Of a value without quotes around it. `None` if it ends within brackets that are never closed.
    fn end_of_word(&self, start: usize, sign: Sign) -> Option<usize> {
        let text = self.text;
        // No punctuation is trimmed before the end of the last quotes or brackets.
        let (mut at, mut closed) = (start, start);
        while let Some(&byte) = text.get(at) {
            let rest = &text[at + 1..];
            let close = match byte {
                // As Rust and Node print an object: `Card { holder: "Ann" }`.
                b' ' if rest.starts_with(b"{") && is_type(&text[start..at]) => {
                    match self.close_of_bracket(at + 1, true) {
                        None if begins_fields(&rest[1..]) => return None,
                        None => break,
                        close => close,
                    }
                }
                _ if byte.is_ascii_whitespace() || byte == ESCAPE => break,
                _ if PUNCTUATION.contains(&byte) && begins_pair(rest) => break,
                b',' if begins_member(rest) => break,
                b'\\' if ends_escaped_string(&text[at..]) && self.is_in_escaped_string(start) => {
                    break;
                }
                b'{' | b'[' if at == start => Some(self.close_of_bracket(at, true)?),
                b'{' | b'[' | b'(' if rest.first().is_none_or(|it| b"\r\n".contains(it)) => {
                    Some(self.close_of_bracket(at, true)?)
                }
                b'{' | b'[' | b'(' => self.close_of_bracket(at, false).filter(|it| {
                    let is_outer = self.is_close_of_outer(start, at..*it);
                    self.budget.spend(if is_outer { it - at } else { 0 });
                    !is_outer
                }),
                b'"' | b'\'' if rest.first().is_some_and(|it| !it.is_ascii_whitespace()) => {
                    self.close_of_quote(at)
                }
                _ => None,
            };
            let is_whole = sign == Sign::OfMember
                || sign == Sign::Other && at == start && b"{[".contains(&byte);
            at = close.unwrap_or(at) + 1;
            if close.is_some() {
                closed = at;
                if is_whole && text.get(at).is_some_and(|it| PUNCTUATION.contains(it)) {
                    break;
                }
            }
        }
        let trailing = text[closed..at].iter().rev();
        Some(at - trailing.take_while(|it| PUNCTUATION.contains(it)).count())
    }

    /// Whether the last double quote before the byte `at` is escaped.
    fn is_in_escaped_string(&self, at: usize) -> bool {
        let before = &self.text[at.saturating_sub(AROUND_BYTES_MAX)..at];
        memchr::memrchr(b'"', before).is_some_and(|it| before[..it].ends_with(b"\\"))
    }

    /// Of the `_2`, `.old` or `[0]` that follows a key which ends `at` this byte. `Password.java:12` has no such thing.
    fn nested_bytes(&self, at: usize) -> usize {
        let repeat = repeat_bytes(&self.text[at..]);
        let rest = &self.text[at + repeat..];
        let is_of_path = |it: &&u8| it.is_ascii_alphanumeric() || b"_-.[]".contains(it);
        let length = rest
            .iter()
            .take(GAP_BYTES_MAX)
            .take_while(is_of_path)
            .count();
        match (rest.first(), rest.get(length)) {
            (Some(b'.' | b'[' | b']'), next) if next != Some(&b':') => repeat + length,
            _ => repeat,
        }
    }

    /// Passes over any of the `fillers`, white space, and the colours of a terminal.
    fn skip(&self, start: usize, fillers: &[&str]) -> usize {
        let (mut at, mut skipped) = (start, 0);
        while skipped < GAP_BYTES_MAX {
            let rest = self.text[at..].trim_ascii_start();
            at = self.text.len() - rest.len();
            let colour = (rest.strip_prefix(&[ESCAPE, b'[']))
                .and_then(|it| it.iter().take(GAP_BYTES_MAX).position(|it| *it == b'm'));
            let filler = fillers.iter().find(|it| self.has_at(at, it));
            match colour.map(|it| it + 3).or(filler.map(|it| it.len())) {
                Some(length) => (at, skipped) = (at + length, skipped + length),
                None => break,
            }
        }
        at
    }

    /// Whether a `word` is written `at` this byte, in any case.
    fn has_at(&self, at: usize, word: impl AsRef<[u8]>) -> bool {
        let word = word.as_ref();
        (self.text.get(at..at + word.len())).is_some_and(|it| it.eq_ignore_ascii_case(word))
    }

    fn line_start(&self, at: usize) -> usize {
        memchr::memrchr(b'\n', &self.text[..at]).map_or(0, |it| it + 1)
    }

    fn line_end(&self, at: usize) -> usize {
        memchr::memchr(b'\n', &self.text[at..]).map_or(self.text.len(), |it| at + it)
    }
}

/// Of the number or the constant of JSON with which the `text` begins.
fn scalar_bytes(text: &[u8]) -> Option<usize> {
    let constants: [&[u8]; 3] = [b"true", b"false", b"null"];
    let number = || {
        text.iter()
            .take_while(|it| b"0123456789+-.eE".contains(it))
            .count()
    };
    let length =
        (constants.iter().find(|it| text.starts_with(it))).map_or_else(number, |it| it.len());
    (length > 0 && matches!(text[length..], [b',' | b'}' | b']', ..])).then_some(length)
}

fn is_type(word: &[u8]) -> bool {
    word.first().is_some_and(u8::is_ascii_uppercase) && word.iter().all(u8::is_ascii_alphanumeric)
}

/// How many of the `bytes` are a `bracket` that follows no `partner`.
fn unmatched<'t>(bytes: impl Iterator<Item = &'t u8>, bracket: u8, partner: u8) -> usize {
    let (mut count, mut partners) = (0, 0);
    for &byte in bytes {
        match partners {
            _ if byte == partner => partners += 1,
            _ if byte != bracket => {}
            0 => count += 1,
            _ => partners -= 1,
        }
    }
    count
}

/// What follows the name or the number with which the `text` begins.
fn after_word(text: &[u8]) -> &[u8] {
    let is_of_word = |it: &&u8| it.is_ascii_alphanumeric() || !it.is_ascii() || **it == b'_';
    &text[text.iter().take_while(is_of_word).count()..]
}

/// As `Ann,`, `holder=` and a quote do, within the brackets of an object.
fn begins_item(text: &[u8]) -> bool {
    matches!(
        after_word(text),
        [b',' | b' ' | b'=' | b':' | b'"' | b'\'', ..]
    )
}

/// As ` holder:` or the end of a line does, after the brace of an object.
fn begins_fields(text: &[u8]) -> bool {
    let text = text.strip_prefix(b" ").unwrap_or(text);
    let rest = after_word(text);
    rest.starts_with(b" =") || !rest.starts_with(b" ")
}

fn ends_escaped_string(text: &[u8]) -> bool {
    escaped_quote(text).is_some_and(|it| text[it - 1] == b'"' && may_follow_string(&text[it..]))
}

/// As `"id":` does, after a value such as `NaN` that is not quite JSON.
fn begins_member(text: &[u8]) -> bool {
    let name = &text[..text.len().min(GAP_BYTES_MAX)];
    matches!(name, [b'"' | b'\'', ..])
        && next_quote(name, 0).is_ok_and(|it| text.get(it + 1) == Some(&b':'))
}

pub fn begins_pair(text: &[u8]) -> bool {
    let is_of_name = |it: &&u8| it.is_ascii_alphanumeric() || b"_-.".contains(it);
    let length = text
        .iter()
        .take(GAP_BYTES_MAX)
        .take_while(is_of_name)
        .count();
    // Base64 ends with what looks like a pair without a value.
    length > 0 && matches!(&text[length..], [b'=', next, ..] if !b"= ".contains(next))
}
