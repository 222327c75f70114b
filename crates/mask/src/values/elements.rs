//! The elements of XML, as the names and as the values of keys.

use std::ops::Range;

use super::{GAP_BYTES_MAX, Reader, Value};

const CDATA: (&str, &[u8]) = ("<![CDATA[", b"]]>");

/// One that opens an element, such as `<pay:cvv type="a">`.
pub(super) struct Tag {
    pub bytes: Range<usize>,
    name: Range<usize>,
}

fn is_of_name(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b":_-.".contains(byte)
}

impl Reader<'_> {
    /// The tag whose name has the byte `at`, and has this `end`.
    pub(super) fn tag_around(&self, at: usize, end: usize) -> Option<Tag> {
        let is_end = |it: &u8| *it == b'>' || it.is_ascii_whitespace();
        self.text.get(end).filter(|it| is_end(it))?;
        let mut before = self.text[..at].iter().rev().take(GAP_BYTES_MAX);
        let open = before
            .position(|it| !is_of_name(it))
            .map(|it| at - 1 - it)?;
        (self.text[open] == b'<').then(|| self.tag_at(open))?
    }

    /// That of the `<` at `open`. Neither `<cvv/>` nor `<Token object at 0x7f>` is one.
    pub(super) fn tag_at(&self, open: usize) -> Option<Tag> {
        let name = open + 1
            ..open
                + 1
                + self.text[open + 1..]
                    .iter()
                    .take_while(|it| is_of_name(it))
                    .count();
        let close = name.end + memchr::memchr2(b'<', b'>', &self.text[name.end..])?;
        let attributes = self.text[name.end..close].trim_ascii();
        let is_tag = self.text[close] == b'>' && matches!(attributes, [] | [.., b'"' | b'\'']);
        (is_tag && !name.is_empty()).then_some(Tag {
            bytes: open..close + 1,
            name,
        })
    }

    /// All that is nested in the element of this `tag`.
    pub(super) fn content_of(&self, tag: &Tag) -> Option<Value> {
        let (text, start) = (self.text, tag.bytes.end);
        let Some(close) = self.close_of_element(tag) else {
            return (!self.may_be_type(tag)).then(|| {
                // As in `login <token> <user>`, also once that is masked.
                let is_placeholder = self.has_at(start, " <") || self.has_at(start, " *");
                match is_placeholder {
                    true => self.rest_of_line(tag.name.start, start + 1, b""),
                    false => self.rest_of_text(tag.name.start, start, b">["),
                }
            });
        };
        let content = &text[start..close.start];
        let start = close.start - content.trim_ascii_start().len();
        let content = content.trim_ascii();
        let is_cdata = self.has_at(start, CDATA.0)
            && memchr::memmem::find(content, CDATA.1)
                .is_some_and(|it| it + CDATA.1.len() == content.len());
        Some(Value::from(match is_cdata {
            true => start + CDATA.0.len()..start + content.len() - CDATA.1.len(),
            false => start..start + content.len(),
        }))
    }

    /// As in `Optional<Card>`, which follows a word, and has no content right after it.
    fn may_be_type(&self, tag: &Tag) -> bool {
        let (before, after) = (&self.text[..tag.bytes.start], &self.text[tag.bytes.end..]);
        let mut word =
            (after.iter().take(GAP_BYTES_MAX)).take_while(|it| !it.is_ascii_whitespace());
        let goes_on = match after {
            [b':', b':', ..] => true,
            [next, ..] => {
                self.text[tag.name.start].is_ascii_uppercase() && b">,;:.()[]{}'\"\\".contains(next)
            }
            [] => false,
        };
        before.last().is_some_and(u8::is_ascii_alphanumeric)
            && (goes_on || word.all(u8::is_ascii_punctuation))
    }

    /// The tag that closes this one.
    pub(super) fn close_of_element(&self, tag: &Tag) -> Option<Range<usize>> {
        let (text, name) = (self.text, &self.text[tag.name.clone()]);
        let is_named =
            |at: usize| self.has_at(at, name) && !text.get(at + name.len()).is_some_and(is_of_name);
        if self.budget.is_spent() {
            return Some(text.len()..text.len());
        }
        let (mut depth, mut at) = (1, tag.bytes.end);
        while let Some(found) = memchr::memchr(b'<', &text[at..]) {
            let open = at + found;
            at = open + 1;
            if self.has_at(open, CDATA.0) {
                at = memchr::memmem::find(&text[at..], CDATA.1).map_or(text.len(), |it| at + it);
            } else if self.has_at(at, "/") && is_named(at + 1) {
                depth -= 1;
                if depth == 0 {
                    let end = at + 1 + name.len();
                    return Some(open..end + usize::from(self.has_at(end, ">")));
                }
            } else if let Some(inner) = is_named(at).then(|| self.tag_at(open)).flatten() {
                // Or each type in a stack trace would have all the rest searched.
                if self.may_be_type(tag) && self.may_be_type(&inner) {
                    self.budget.spend(open - tag.bytes.end);
                    return None;
                }
                depth += 1;
            }
        }
        self.budget.spend(text.len() - tag.bytes.end);
        None
    }
}
