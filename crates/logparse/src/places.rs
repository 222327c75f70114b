//! Where the fields of a line are written, so that masking can take out of a field what it takes out of the line.
//!
//! Invariant: each field that the parser gives a line is among its [`fields`], under the same name and with the same
//! value. There may be more, such as the time, or the pairs beyond the hundredth.

use std::{borrow::Cow, ops::Range};

use crate::{
    containers::{self, DOCKER_START},
    flat::{self, DEPTH_MAX, REPEATED_BYTES_MAX},
    grammars,
    line::value_of,
    syslog, text,
};
pub use crate::{
    header::has_time_and_level,
    json::{may_be_message, other_name},
    stack_traces::is_frame,
};

/// A named value in a line.
#[derive(Debug, PartialEq)]
pub struct Field<'l> {
    pub name: Cow<'l, str>,
    /// As an attribute has it, with its escapes read.
    pub value: Cow<'l, str>,
    /// Where that is written, without its quotes.
    pub bytes: Range<usize>,
}

/// A member of a JSON object.
pub struct Member<'l> {
    pub field: Field<'l>,
    /// From the quote before its name to the end of its value.
    pub bytes: Range<usize>,
    /// Its value is an object, whose own members follow it.
    pub is_parent: bool,
}

/// What a program wrote, without the prefix of CRI or syslog.
pub fn without_prefix(line: &str) -> &str {
    let wrapped = containers::within_cri(line).map(|it| it.1);
    (wrapped.or_else(|| Some(syslog::Header::of(line)?.text))).unwrap_or(line)
}

/// What a program wrote, if the `line` is Docker's.
pub fn within_docker(line: &str) -> Option<Field<'_>> {
    let is_dockers = line.as_bytes().starts_with(DOCKER_START);
    Some(is_dockers.then(|| members(line))?.into_iter().next()?.field)
}

/// The members of its JSON, the fields of its format, its pairs, and the parameters of its URLs. It has no colours.
pub fn fields(line: &str) -> Vec<Field<'_>> {
    let mut all = Vec::from_iter(members(line).into_iter().map(|it| it.field));
    let own = without_prefix(line);
    let texts = [Some(line), (own.len() < line.len()).then_some(own)];
    let is_object = |text: &&str| text.starts_with("{\"") && text.trim_end().ends_with('}');
    let is_json = !all.is_empty() && is_object(&line);
    for text in texts.into_iter().flatten().filter(|_| !is_json) {
        let plain = parameters(text)
            .chain(grammars::fields(text).map(|(name, value)| (name as &str, value)));
        all.extend(plain.map(|(name, value)| Field {
            name: name.into(),
            value: value.into(),
            bytes: place_in(line, value),
        }));
        let pairs = stratum_extract::written_logfmt_fields(text);
        all.extend(pairs.map(|(name, value, written)| Field {
            name: name.into(),
            bytes: place_in(
                line,
                unquoted(written).unwrap_or_else(|| &written[..value.len()]),
            ),
            value,
        }));
    }
    all
}

/// Those of the first object in the `line`, in their order, as far as it is JSON or nearly so.
pub fn members(line: &str) -> Vec<Member<'_>> {
    let mut reader = MemberReader {
        line,
        members: Vec::new(),
        repeatable_bytes: REPEATED_BYTES_MAX,
    };
    let own = without_prefix(line);
    let mut objects = own.match_indices('{').map(|it| &own[it.0..]);
    if let Some(object) = objects.find(|it| it[1..].trim_ascii_start().starts_with('"')) {
        reader.read(object, "", 1);
    }
    reader.members
}

struct MemberReader<'l> {
    line: &'l str,
    members: Vec<Member<'l>>,
    /// As in [`flat`], which flattens the same objects.
    repeatable_bytes: usize,
}

impl<'l> MemberReader<'l> {
    fn read(&mut self, object: &'l str, prefix: &str, depth: usize) {
        for [key, json] in written_members(object) {
            let name = match prefix {
                "" => text_of(key),
                _ => [prefix, &text_of(key)].concat().into(),
            };
            let count = match depth < DEPTH_MAX && json.starts_with('{') {
                true => written_members(json).count(),
                false => 0,
            };
            let left = self.repeatable_bytes.checked_sub((name.len() + 1) * count);
            let left = left.filter(|_| count > 0);
            let inner_prefix = left.map(|_| format!("{name}."));
            // journald writes a message that has control characters as the list of its bytes.
            let bytes = (name == "MESSAGE").then(|| serde_json::from_str::<Vec<u8>>(json).ok());
            let value = bytes.flatten().map(|it| text::of_bytes(&it).into());
            self.members.push(Member {
                field: Field {
                    name,
                    value: value.unwrap_or_else(|| text_of(json)),
                    bytes: place_in(self.line, unquoted(json).unwrap_or(json)),
                },
                bytes: place_in(self.line, key).start..place_in(self.line, json).end,
                is_parent: left.is_some(),
            });
            if let Some((left, prefix)) = left.zip(inner_prefix) {
                self.repeatable_bytes = left;
                self.read(json, &prefix, depth + 1);
            }
        }
    }
}

/// The name and the value of each member of the object with which the `text` begins. It takes what `repair` would mend.
fn written_members(text: &str) -> impl Iterator<Item = [&str; 2]> {
    let mut rest = &text[1..];
    std::iter::from_fn(move || {
        let key = take_value(&mut rest).filter(|it| it.starts_with('"'))?;
        rest = rest.strip_prefix(':')?;
        let value = take_value(&mut rest)?;
        rest = rest.strip_prefix(',').unwrap_or_default();
        Some([key, value])
    })
}

/// Takes a value and the white space around it off the `rest`.
fn take_value<'l>(rest: &mut &'l str) -> Option<&'l str> {
    let text = rest.trim_ascii_start();
    let (mut depth, mut is_quoted, mut is_escaped) = (0, false, false);
    let length = text.bytes().position(|byte| {
        match byte {
            _ if std::mem::take(&mut is_escaped) => {}
            b'\\' if is_quoted => is_escaped = true,
            b'"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            b':' | b',' | b'}' | b']' if depth == 0 => return true,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        false
    })?;
    *rest = &text[length..];
    Some(text[..length].trim_ascii_end()).filter(|it| !it.is_empty())
}

fn text_of(json: &str) -> Cow<'_, str> {
    match unquoted(json) {
        Some(text) if !text.contains('\\') && json.len() == text.len() + 2 => text.into(),
        _ if json.starts_with(['{', '[']) => json.into(),
        _ => value_of(flat::scalar(json)).to_text().into(),
    }
}

/// `None` unless it begins with a quote.
fn unquoted(written: &str) -> Option<&str> {
    let rest = written.strip_prefix('"')?;
    Some(rest.strip_suffix('"').unwrap_or(rest))
}

/// The parser leaves these alone, but a sender may not have.
fn parameters(text: &str) -> impl Iterator<Item = (&str, &str)> {
    let pairs = text.split(['?', '&']).skip(1);
    pairs.filter_map(|it| it.split([' ', '"', '\n']).next()?.split_once('='))
}

/// Of a `part` that is a slice of the `line`.
fn place_in(line: &str, part: &str) -> Range<usize> {
    let start = part.as_ptr().addr() - line.as_ptr().addr();
    start..start + part.len()
}
