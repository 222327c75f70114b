//! What the fields of a log lose, because they were parsed out of a text in which something is masked.
//!
//! `token=\S+` no longer matches once a parser has made the attribute `token` of it. So a field loses the bytes that are
//! marked where it is written. An attribute is such a field if it has the same name and value, whoever parsed it.
//!
//! Under another name, `200` cannot be told from the status beside a `cvv=200`. So only a long value counts then, and only
//! if it is masked whole, or is a word or a string of something that is.

use std::{
    borrow::Cow,
    collections::{HashMap, HashSet},
    ops::Range,
};

use stratum_logparse::places::{self, Field, may_be_message, other_name};

use crate::{
    decoded::Decoded,
    marks::{Mark, Marks},
};

/// A shorter value may well be another field's by chance.
const DISTINCT_BYTES_MIN: usize = 8;
/// A shipper's document may wrap Docker's line, which wraps the program's JSON, whose message has pairs.
const WRAPPINGS_MAX: usize = 3;

/// The fields of a log's masked texts.
#[derive(Default)]
pub struct Fields {
    /// By value, and then by name.
    marks: HashMap<String, HashMap<String, Marks>>,
    /// Those that a parser may have taken for the body.
    messages: Vec<(String, Marks)>,
    /// The long values that are masked whole.
    secrets: HashSet<String>,
}

impl Fields {
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.secrets.is_empty()
    }

    /// Adds those of a `text` with these `marks`.
    pub fn add(&mut self, text: &str, marks: &Marks) {
        self.add_wrapped(text, marks, 0);
    }

    fn add_wrapped(&mut self, text: &str, marks: &Marks, wrappings: usize) {
        if let Some(plain) = Decoded::without_colours(text).filter(|_| wrappings <= WRAPPINGS_MAX) {
            let marks = marks.of_decoded(&plain);
            self.add_wrapped(&String::from_utf8_lossy(&plain.text), &marks, wrappings + 1);
        }
        let (fields, mut shown, mut secrets) = (places::fields(text), HashSet::new(), Vec::new());
        for field in &fields {
            let marks = marks_of(text.as_bytes(), marks, field);
            if marks.is_empty() {
                shown.insert(&*field.value);
                continue;
            }
            secrets.extend(marks.are_all_secret().then_some(&*field.value));
            if may_be_message(&field.name) && wrappings < WRAPPINGS_MAX {
                self.add_wrapped(&field.value, &marks, wrappings + 1);
                self.messages.push((field.value.to_string(), marks.clone()));
            }
            for name in other_name(&field.name).into_iter().chain([&*field.name]) {
                self.insert(name, &field.value, &marks);
            }
        }
        let runs = marks.runs().filter(|it| it.1 == Mark::Secret);
        let runs = Vec::from_iter(runs.map(|it| unescaped(&text[it.0])));
        for run in runs.iter().map(|it| &**it) {
            let pair = name_and_value(run);
            if let Some((name, value)) = pair {
                self.insert(name, value, &Marks::all_of(value.as_bytes()));
            }
            secrets.extend([run].into_iter().chain(pair.map(|it| it.1)));
            secrets.extend(run.split(['"', '\'']));
            secrets.extend(
                run.split(|it: char| it.is_whitespace() || "\"'=:,;&()[]{}<>".contains(it)),
            );
        }
        // A value that the text still shows is no secret, as the user in `user=administrator password=administrator`.
        secrets.retain(|it| it.len() >= DISTINCT_BYTES_MIN && !shown.contains(it));
        self.secrets.extend(secrets.into_iter().map(Into::into));
    }

    fn insert(&mut self, name: &str, value: &str, marks: &Marks) {
        let names = self.marks.entry(value.into()).or_default();
        let all = names.entry(first_name(name).into()).or_default();
        all.add_part(value.as_bytes(), marks, |it| it);
    }

    /// Those of an attribute with this `value`. Its `name` has the keys of the maps around it.
    pub fn marks_of(&self, name: impl FnOnce() -> String, value: &str) -> Marks {
        if self.secrets.contains(value) {
            return Marks::all_of(value.as_bytes());
        }
        let marks = (self.marks.get(value)).and_then(|it| it.get(first_name(&name())));
        marks.cloned().unwrap_or_default()
    }

    /// Those of a `body` that is a line's message, perhaps with a stack trace after it.
    pub fn marks_of_body(&self, body: &str) -> Marks {
        let mut all = Marks::default();
        for (message, marks) in &self.messages {
            if let Some(length) = length_in_body(message, body) {
                all.add_part(body.as_bytes(), &marks.of_part(0..length), |it| it);
            }
        }
        all
    }
}

/// The other way round: the marks that a `line` gets from those of the `body` which is its message.
pub fn marks_of_line(line: &str, body: &str, of_body: &Marks) -> Marks {
    let (mut all, text) = (Marks::default(), line.as_bytes());
    for field in places::members(line).iter().map(|it| &it.field) {
        if let Some(length) =
            length_in_body(&field.value, body).filter(|_| may_be_message(&field.name))
        {
            all.add_part(
                text,
                &of_body.of_part(0..length),
                place_of_value(text, field),
            );
        }
    }
    all
}

/// Of a `message` without its line break, if the `body` is that.
fn length_in_body(message: &str, body: &str) -> Option<usize> {
    let message = message.trim_end_matches(['\r', '\n']);
    let rest = body.strip_prefix(message)?;
    (rest.is_empty() || rest.starts_with('\n')).then_some(message.len())
}

/// How the value of a `field` is written in its line.
enum Spelling {
    Plain,
    Escaped(Decoded),
    /// With escapes of another kind, or as a list of bytes. A mark on any of it then counts for all.
    Unknown,
}

fn spelling_of(line: &[u8], field: &Field) -> Spelling {
    let (written, value) = (&line[field.bytes.clone()], field.value.as_bytes());
    if written == value {
        return Spelling::Plain;
    }
    let decoded = Decoded::of_string(written).filter(|it| it.text == value);
    decoded.map_or(Spelling::Unknown, Spelling::Escaped)
}

/// Those of a `field` of a `line` with these `marks`.
fn marks_of(line: &[u8], marks: &Marks, field: &Field) -> Marks {
    let written = marks.of_part(field.bytes.clone());
    if written.is_empty() {
        return written;
    }
    match spelling_of(line, field) {
        Spelling::Plain => written,
        Spelling::Escaped(decoded) => written.of_decoded(&decoded),
        Spelling::Unknown => Marks::all_of(field.value.as_bytes()),
    }
}

/// Tells where some bytes of a `field`'s value are written in its `line`.
pub fn place_of_value(line: &[u8], field: &Field) -> impl Fn(Range<usize>) -> Range<usize> + use<> {
    let (spelling, all) = (spelling_of(line, field), field.bytes.clone());
    move |bytes| {
        let bytes = match &spelling {
            Spelling::Plain => bytes,
            Spelling::Escaped(decoded) => decoded.written(bytes),
            Spelling::Unknown => 0..all.len(),
        };
        all.start + bytes.start..all.start + bytes.end
    }
}

/// Without what a parser may have added or taken off: the `_2` of a name that was taken, and the object around the
/// attributes in the Collector's documents.
fn first_name(name: &str) -> &str {
    let name = name.strip_prefix("attributes.").unwrap_or(name);
    let repeated = name
        .rsplit_once('_')
        .filter(|it| it.1.parse::<u32>().is_ok());
    repeated.map_or(name, |it| it.0)
}

fn unescaped(text: &str) -> Cow<'_, str> {
    let decoded = Decoded::of_all_escapes(text.as_bytes());
    decoded.map_or(text.into(), |it| crate::text_of(it.text).into())
}

/// Of a masked `run` such as `password: abc` or `Bearer abc`, which a sender's own parser may have taken apart.
fn name_and_value(run: &str) -> Option<(&str, &str)> {
    let is_sign = |it: char| " :=\"'".contains(it);
    let (name, rest) = run.trim_matches(is_sign).split_once(is_sign)?;
    Some((name, rest.trim_matches(is_sign))).filter(|it| !it.1.contains(char::is_whitespace))
}
