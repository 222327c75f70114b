//! The `log.record.uid` of each line of a named file, by which alone the node knows the line.
//!
//! It is a hash of all the file's text up to the line's end, and of a *scope*. So a line keeps it
//! while the file grows, is rotated or is compressed, however the line is read, and equal lines of
//! one file have different ones. Beside the service and the host, the scope is the mark of the
//! file's [`Label`]. Once the text is unique it is the program's name, so that every copy on any
//! machine has the same.
//!
//! Neighbouring lines' uids begin alike. The node sorts their ids by the first 8 bytes, so a request
//! is then looked up in a few places of its index, not in all of it.
//!
//! Invariant: none of this changes, or every file is stored again.

use std::ops::Range;

use blake3::Hasher;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value},
    logs::v1::LogRecord,
};
use serde::{Deserialize, Serialize};
use stratum_logparse::{LINE_BYTES_MAX, without_break};

use super::{fingerprint::FingerprintBuilder, names, owner::Owner};

const UID_KEY: &str = "log.record.uid";
/// The node takes it off. See "Lines of files" in docs/interface.md.
const LINE_KEY: &str = "stratum.line";
/// So many lines in a row have the same prefix.
const LINES_PER_PREFIX: u64 = 1 << 15;
/// The first prefix ends early, since all files with one banner have it.
const LINES_OF_FIRST_PREFIX: u64 = 1 << 10;
/// Which of its hash's digits a uid has. A piece that was once stored whole must not pass for its last part.
const LINE_DIGITS: Range<usize> = 0..24;
const PART_DIGITS: Range<usize> = 24..48;

/// What tells a file's lines from equal ones of other files. Its copies and archives have the same.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Label {
    /// Of the first file that had it, before rotation.
    pub name: String,
    pub mark: String,
    /// Every line has the mark, since another file has the same unique text and then parts from it.
    pub is_twin: bool,
    pub imported: Option<ImportedScopes>,
}

/// The scopes of the lines that were loaded under the first format of the load state.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ImportedScopes {
    pub mark: String,
    /// So many lines have that mark. Then lines have the file's name up to the second number, and
    /// after that the program's.
    pub marked_lines: u64,
    pub named_lines: u64,
    /// How many lines these scopes hold for. `None` until the file is next seen: then for all that it has.
    pub lines: Option<u64>,
    /// How many lines an earlier release may have sent. `None` likewise.
    pub earlier_lines: Option<u64>,
}

type Scope = [u8; 32];

#[derive(Clone)]
pub struct Uids {
    text: Hasher,
    /// That text, and the next piece as far as its last part that has a uid.
    text_of_parts: Option<Box<Hasher>>,
    /// Of the lines so far.
    pub fingerprint: FingerprintBuilder,
    prefix: String,
    /// Each holds for the lines before its number, and outranks what follows.
    fixed_scopes: Vec<(u64, Scope)>,
    mark: Scope,
    program: Scope,
    earlier_lines: u64,
}

/// The identity of one line.
#[derive(Clone)]
pub struct Uid(String);

/// With the length of each part, so that no two lists give the same bytes.
pub fn hash_of<const N: usize>(parts: [&str; N]) -> blake3::Hash {
    let mut hasher = Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part.as_bytes());
    }
    hasher.finalize()
}

impl Uids {
    pub fn new(label: &Label, owner: &Owner) -> Self {
        let program = names::program(&label.name);
        let service = owner.service_of(&program);
        let scope = |kind, name: &str| hash_of([&service, owner.host(), kind, name]).into();
        let (mark, program) = (scope("mark", &label.mark), scope("program", &program));
        let mut fixed_scopes = Vec::new();
        if let Some(imported) = &label.imported {
            let lines = imported.lines.unwrap_or(u64::MAX);
            fixed_scopes.extend([
                (
                    imported.marked_lines.min(lines),
                    scope("mark", &imported.mark),
                ),
                (imported.named_lines.min(lines), scope("name", &label.name)),
                (lines, program),
            ]);
        }
        fixed_scopes.extend(label.is_twin.then_some((u64::MAX, mark)));
        Self {
            text: Hasher::new(),
            text_of_parts: None,
            fingerprint: FingerprintBuilder::default(),
            prefix: String::new(),
            fixed_scopes,
            mark,
            program,
            earlier_lines: (label.imported.as_ref())
                .map_or(0, |it| it.earlier_lines.unwrap_or(u64::MAX)),
        }
    }

    /// Whether an earlier release may have sent the next piece.
    pub fn may_have_been_sent_earlier(&self) -> bool {
        self.fingerprint.lines() < self.earlier_lines
    }

    /// This or [`Self::skip`] must be given every piece of the file in turn, blank ones too.
    pub fn next(&mut self, piece: &[u8]) -> Uid {
        // A writer may add the line break only later.
        let digest = self.text.update(without_break(piece)).finalize();
        let uid = self.uid_of(digest, begins_prefix(self.fingerprint.lines()), LINE_DIGITS);
        self.end_line(piece);
        uid
    }

    /// For each [part](stratum_logparse::Splitter) of the next piece in turn. `start` is that piece up to the part's end.
    pub fn next_part(&mut self, start: &[u8]) -> Uid {
        let text = (self.text_of_parts).get_or_insert_with(|| self.text.clone().into());
        let hashed_bytes = (text.count() - self.text.count()) as usize;
        let digest = text
            .update(start.get(hashed_bytes..).unwrap_or_default())
            .finalize();
        // A file's first part was its only line, until more was written.
        let is_first = self.prefix.is_empty();
        self.uid_of(
            digest,
            is_first,
            if is_first { LINE_DIGITS } else { PART_DIGITS },
        )
    }

    fn uid_of(&mut self, digest: blake3::Hash, begins_prefix: bool, digits: Range<usize>) -> Uid {
        let number = self.fingerprint.lines();
        let scope = match self.fixed_scopes.iter().find(|it| number < it.0) {
            Some(fixed) => fixed.1,
            None if self.fingerprint.is_unique() => self.program,
            None => self.mark,
        };
        let hash = |scope: &Scope| blake3::keyed_hash(scope, digest.as_bytes()).to_hex();
        if begins_prefix {
            self.prefix = hash(&self.program)[56..].to_owned();
        }
        Uid(format!("{}-{}", self.prefix, &hash(&scope)[digits]))
    }

    /// As [`Self::next`], for a piece whose uid is not needed.
    pub fn skip(&mut self, piece: &[u8]) {
        if begins_prefix(self.fingerprint.lines()) {
            self.next(piece);
        } else {
            self.text.update(without_break(piece));
            self.end_line(piece);
        }
    }

    fn end_line(&mut self, piece: &[u8]) {
        self.text.update(b"\n");
        self.text_of_parts = None;
        // A long line is divided before its last character.
        let is_whole = piece.ends_with(b"\n") || piece.len() + char::MAX_LEN_UTF8 >= LINE_BYTES_MAX;
        self.fingerprint.push(piece, is_whole);
    }
}

fn begins_prefix(line: u64) -> bool {
    line.is_multiple_of(LINES_PER_PREFIX) || line == LINES_OF_FIRST_PREFIX
}

impl Uid {
    /// To be called last, on the finished `log`. If that continues the one before it, it has a `separator` of line feeds.
    /// If its body is only a message, it has the `text` of its line.
    pub fn attach(self, log: &mut LogRecord, separator: Option<String>, text: Option<String>) {
        let attribute = |key: &str, value| KeyValue {
            key: key.into(),
            value: Some(AnyValue { value }),
            ..KeyValue::default()
        };
        let blank = attribute(UID_KEY, Some(Value::StringValue(String::new())));
        log.attributes.retain(|it| *it != blank);
        let mut name = Some(Value::StringValue(self.0));
        if !log.attributes.iter().any(|it| it.key == UID_KEY) {
            log.attributes.push(attribute(UID_KEY, name.take()));
        }
        let [separator, text] = [separator, text].map(|it| it.map(Value::StringValue));
        let mut values = Vec::from([name, separator, text].map(|value| AnyValue { value }));
        while values[1..].last().is_some_and(|it| it.value.is_none()) {
            values.pop();
        }
        let line = Value::ArrayValue(ArrayValue { values });
        log.attributes.push(attribute(LINE_KEY, Some(line)));
    }
}

/// In place of [`Uid::attach`], for a `log` that has no uid, and whose body is only the message of this `text`.
pub fn attach_text(log: &mut LogRecord, text: String) {
    let value = Some(Value::BytesValue(text.into()));
    log.attributes.push(KeyValue {
        key: LINE_KEY.into(),
        value: Some(AnyValue { value }),
        ..KeyValue::default()
    });
}

/// Whether a log that has been given its [`Uid`] continues the one before it.
pub fn is_further_line(log: &LogRecord) -> bool {
    let line = log
        .attributes
        .last()
        .and_then(|it| it.value.as_ref()?.value.as_ref());
    matches!(line, Some(Value::ArrayValue(it)) if it.values.get(1).is_some_and(|it| it.value.is_some()))
}

/// What tells a log that has been given its [`Uid`] from any other line's.
pub fn identity_of(log: &LogRecord) -> Option<Vec<u8>> {
    let marks = log
        .attributes
        .iter()
        .filter(|it| [UID_KEY, LINE_KEY].contains(&&*it.key));
    let without_text = |mut mark: KeyValue| {
        let value = mark.value.as_mut().and_then(|it| it.value.as_mut());
        if let (Some(Value::ArrayValue(list)), LINE_KEY) = (value, &*mark.key) {
            list.values.truncate(1 + usize::from(is_further_line(log)));
        }
        prost::Message::encode_to_vec(&mark)
    };
    (marks.cloned())
        .map(without_text)
        .reduce(|all, it| [all, it].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn uids() -> Uids {
        let label = Label {
            name: "app.log".into(),
            mark: "mark".into(),
            is_twin: false,
            imported: None,
        };
        let owner = Owner {
            service: None,
            host: None,
        };
        Uids::new(&label, &owner)
    }

    #[test]
    fn the_uids_of_parts_never_change_and_move_no_other() {
        let (mut split, mut whole) = (uids(), uids());
        let parts = ["a", "a\rb"].map(|it| split.next_part(it.as_bytes()).0);
        assert_eq!(
            parts,
            [
                uids().next(b"a\r").0,
                "bbe13bb8-69cb65eeb6b0159dd6b54556".into()
            ]
        );
        for piece in ["a\rb\n", "c\n"].map(str::as_bytes) {
            assert_eq!(split.next(piece).0, whole.next(piece).0);
        }
        assert_ne!(split.next_part(b"}").0, whole.next(b"}\n").0);
    }
}
