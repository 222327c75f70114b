//! The `log.record.uid` of each line of a named file, by which alone the node knows the line.
//!
//! It is a hash of all the file's text up to the line's end, and of a *scope*. So a line keeps it
//! while the file grows, is rotated or is compressed, however the line is read, and equal lines of
//! one file have different ones. Beside the service and the host, the scope is:
//!
//! | for the lines | |
//! |---|---|
//! | after the opening | the program, so that every copy has the same |
//! | of the opening, after it has become long, if no other file has claimed that text | the name |
//! | of the rest of the opening | the mark of the file's [`Label`] |
//!
//! Neighbouring lines' uids begin alike. The node sorts their ids by the first 8 bytes, so a request
//! is then looked up in a few places of its index, not in all of it.
//!
//! Each log also tells the node what an earlier loader would have made of its line (`former`).
//!
//! Invariant: none of this changes, or every file is stored again.

use blake3::Hasher;
use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, ArrayValue, KeyValue, any_value::Value},
    logs::v1::LogRecord,
};
use prost::Message;
use stratum_model::Nanos;

use super::{
    Owner,
    former::{FormerLog, FormerReader},
    labels::{Label, Verdict},
    names,
    notes::Sighting,
};
use crate::ingest::source::without_break;

const UID_KEY: &str = "log.record.uid";
/// The node takes it off. See "Lines of files" in docs/interface.md.
const LINE_KEY: &str = "stratum.line";
/// So many lines in a row have the same prefix.
const LINES_PER_PREFIX: u64 = 1 << 15;
/// The first prefix ends early, since all files with one banner have it.
const LINES_OF_FIRST_PREFIX: u64 = 1 << 10;
/// The node's limit is 1 MiB, with the resource.
const RECORD_BYTES_MAX: usize = 1016 << 10;

pub struct Uids {
    text: Hasher,
    lines: u64,
    prefix: String,
    scopes: [[u8; 32]; 3],
    /// The lines before this have the mark.
    marked_until: u64,
    /// The lines from this on have the program.
    distinctive_from: u64,
    label: Label,
    /// The lines before this may be stored under the label's former marks.
    formerly_noted_until: u64,
    /// Under the label's name, and under the file's if that is another.
    former_uids: Vec<FormerUids>,
    former_reader: FormerReader,
    /// Of lines that name none.
    former_services: Vec<String>,
}

/// The identity of one line.
pub struct Uid {
    text: String,
    /// A uid, a time, a service and a body each.
    former_logs: Vec<(Value, Nanos, String, String)>,
}

/// With the length of each part, so that no two lists give the same bytes.
pub fn hasher_of<const N: usize>(parts: [&str; N]) -> Hasher {
    let mut hasher = Hasher::new();
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes());
        hasher.update(part.as_bytes());
    }
    hasher
}

impl Uids {
    pub(super) fn new(file: &Sighting, verdict: Verdict, owner: &Owner) -> Self {
        let (opening, label) = (&file.opening, verdict.label);
        let program = names::program(&label.name);
        let service = owner.service_of(&program);
        let scopes = [
            ("mark", &label.mark),
            ("name", &label.name),
            ("program", &program),
        ];
        let scopes = scopes.map(|(kind, it)| {
            hasher_of([&service, owner.host(), kind, it])
                .finalize()
                .into()
        });
        let distinctive_from = if opening.is_distinctive {
            opening.lines
        } else {
            u64::MAX
        };
        let long_from = opening.long.as_ref().filter(|_| verdict.has_claim);
        let mut names = vec![&label.name, &file.seed];
        names.dedup();
        let noted = (label.former.as_ref()).map_or(0, |it| {
            if it.is_cut(opening) {
                u64::MAX
            } else {
                it.lines
            }
        });
        Self {
            text: Hasher::new(),
            lines: 0,
            prefix: String::new(),
            scopes,
            marked_until: long_from
                .map_or(distinctive_from, |it| it.0)
                .max(label.lines),
            distinctive_from,
            formerly_noted_until: noted,
            former_uids: names.iter().map(|it| FormerUids::new(it, owner)).collect(),
            former_services: names.iter().map(|it| owner.service_of(it)).collect(),
            former_reader: FormerReader::new(
                owner
                    .parsing
                    .calendar(None)
                    .zone
                    .offset_at(chrono::Utc::now()),
                file.written as Nanos,
            ),
            label,
        }
    }

    /// Must be given every piece of the file in turn, blank ones too, as it was read.
    pub fn next(&mut self, piece: &[u8]) -> Uid {
        // A writer may add the line break only later.
        let (line, number) = (without_break(piece), self.lines);
        let digest = self.text.update(line).finalize();
        self.text.update(b"\n");
        self.lines += 1;
        let [mark, name, program] = &self.scopes;
        let hash = |scope| blake3::keyed_hash(scope, digest.as_bytes()).to_hex();
        if number.is_multiple_of(LINES_PER_PREFIX) || number == LINES_OF_FIRST_PREFIX {
            self.prefix = hash(program)[56..].to_owned();
        }
        let scope = match number {
            _ if number < self.marked_until => mark,
            _ if number < self.distinctive_from => name,
            _ => program,
        };
        Uid {
            text: format!("{}-{}", self.prefix, &hash(scope)[..24]),
            former_logs: self.former_logs(piece, number),
        }
    }

    /// A former uid without a mark may be another file's, so in the opening it takes a note to ask for it.
    fn former_logs(&mut self, piece: &[u8], number: u64) -> Vec<(Value, Nanos, String, String)> {
        let (former, log) = (self.label.former.as_ref(), self.former_reader.next(piece));
        let mut logs = Vec::new();
        for (index, uids) in self.former_uids.iter_mut().enumerate() {
            let noted = former.filter(|_| index == 0 && number < self.formerly_noted_until);
            let uid = uids.next(
                without_break(piece),
                number,
                noted.and_then(|it| it.mark_of(number)),
            );
            let Some(
                log @ FormerLog {
                    time, misread_time, ..
                },
            ) = &log
            else {
                continue;
            };
            let (uid, may_be_misread) = match &log.uid {
                // A program may use its uid again, so the log that has it at the other time may be another.
                Some(own) => {
                    let until = former.and_then(|it| it.misread_until);
                    (value_of(own), until.is_some_and(|it| *time <= it))
                }
                None if noted.is_some() || number >= self.marked_until => {
                    (Value::StringValue(uid), true)
                }
                None => continue,
            };
            let misread_time = Some(misread_time).filter(|it| may_be_misread && *it != time);
            for time in [time].into_iter().chain(misread_time) {
                for (service, body) in &log.contents {
                    let service = service.as_ref().unwrap_or(&self.former_services[index]);
                    let log = (uid.clone(), *time, service.clone(), body.clone());
                    if !logs.contains(&log) {
                        logs.push(log);
                    }
                }
            }
        }
        logs
    }
}

impl Uid {
    /// To be called last, on the finished `log`, which goes in a resource of that `service`.
    pub fn attach(self, log: &mut LogRecord, service: &str) {
        let text = |text: String| Some(Value::StringValue(text));
        let attribute = |key: &str, value| KeyValue {
            key: key.into(),
            value: Some(AnyValue { value }),
            ..KeyValue::default()
        };
        let blank = attribute(UID_KEY, text(String::new()));
        log.attributes.retain(|it| *it != blank);
        let mut items = vec![text(self.text)];
        if !log.attributes.iter().any(|it| it.key == UID_KEY) {
            log.attributes.push(attribute(UID_KEY, items[0].take()));
        }
        let own_body = log.body.as_ref().and_then(|it| it.value.as_ref());
        let mut room = RECORD_BYTES_MAX.saturating_sub(log.encoded_len());
        for (uid, time, former_service, body) in self.former_logs {
            let former_service =
                text(former_service).filter(|it| *it != Value::StringValue(service.into()));
            let body = text(body).filter(|it| Some(it) != own_body);
            let former = list([Some(uid), Some(Value::IntValue(time)), former_service, body]);
            if let Some(left) = room.checked_sub(former.encoded_len()) {
                room = left;
                items.push(Some(former));
            }
        }
        log.attributes.push(attribute(LINE_KEY, Some(list(items))));
    }
}

fn list(items: impl IntoIterator<Item = Option<Value>>) -> Value {
    let values = items.into_iter().map(|value| AnyValue { value }).collect();
    Value::ArrayValue(ArrayValue { values })
}

fn value_of(json: &serde_json::Value) -> Value {
    let text = json.as_str().map(|it| Value::StringValue(it.into()));
    let float = json.as_f64().filter(|_| json.is_f64());
    (text.or(json.as_bool().map(Value::BoolValue)))
        .or(json.as_i64().map(Value::IntValue))
        .or(float.map(Value::DoubleValue))
        .unwrap_or_else(|| Value::StringValue(json.to_string()))
}

/// The uids of the loaders up to commit c796b1d, which hashed the file's name with its text.
struct FormerUids {
    hasher: Hasher,
    prefix: String,
}

/// Of the name, the service and the host, with which each of their uids began.
pub fn former_hasher(name: &str, owner: &Owner) -> Hasher {
    hasher_of([name, &owner.service_of(name), owner.host()])
}

impl FormerUids {
    fn new(name: &str, owner: &Owner) -> Self {
        Self {
            hasher: former_hasher(name, owner),
            prefix: String::new(),
        }
    }

    fn next(&mut self, line: &[u8], number: u64, mark: Option<&str>) -> String {
        let mut hash = self.hasher.update(line).finalize().to_hex();
        self.hasher.update(b"\n");
        if number.is_multiple_of(LINES_PER_PREFIX) {
            self.prefix = hash[16..24].to_owned();
        }
        if let Some(mark) = mark {
            hash = blake3::hash(format!("{hash}{mark}").as_bytes()).to_hex();
        }
        format!("{}-{}", self.prefix, &hash[..16])
    }
}
