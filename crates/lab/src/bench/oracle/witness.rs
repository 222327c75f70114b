//! A replayed record, as one question stands to it: whether it matches, and whether the answer had
//! to hold it.

use std::cell::OnceCell;

use crate::bench::answer::Row;
use crate::bench::group::Group;
use crate::bench::question::{Condition, Place};
use crate::kestrel::{Attribute, Detail, PARTS, Record, Slice};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// Sent after the answer came.
    Impossible,
    /// In flight while the question was.
    Possible,
    /// Acked before the question was asked.
    Certain,
}

/// A slice, with each body rendered when it is first needed.
pub struct Replay {
    slice: Slice,
    bodies: Vec<OnceCell<String>>,
}

impl Replay {
    pub fn new(slice: Slice) -> Self {
        Self {
            bodies: vec![OnceCell::new(); slice.records.len()],
            slice,
        }
    }

    pub fn records(&self) -> &[Record] {
        &self.slice.records
    }
}

#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub record: &'a Record,
    body: &'a OnceCell<String>,
    replay: &'a Replay,
    presence_by_part: &'a [Presence; PARTS],
}

impl<'a> Witness<'a> {
    pub fn new(
        replay: &'a Replay,
        position: usize,
        presence_by_part: &'a [Presence; PARTS],
    ) -> Self {
        Self {
            record: &replay.records()[position],
            body: &replay.bodies[position],
            replay,
            presence_by_part,
        }
    }

    /// The key of its group.
    pub fn key(&self, group: Group) -> u64 {
        group.key(self.record)
    }

    pub fn presence(&self) -> Presence {
        self.presence_by_part[self.record.part()]
    }

    /// The spans of this record's trace, root first.
    pub fn trace(&self) -> impl Iterator<Item = Witness<'a>> {
        self.record
            .trace
            .clone()
            .map(|position| Self::new(self.replay, position as usize, self.presence_by_part))
    }

    pub fn meets(&self, conditions: &[Condition]) -> bool {
        conditions.iter().all(|condition| self.meets_one(condition))
    }

    fn meets_one(&self, condition: &Condition) -> bool {
        let record = self.record;
        match condition {
            Condition::Service(service) => record.pod.service == *service,
            Condition::Host(host) => record.pod.host == *host,
            Condition::Error => record.is_error(),
            Condition::Trace(id) => record.trace_id() == Some(*id),
            Condition::Has(attribute) => attribute.of(record).is_some(),
            Condition::Word(word) => has_token(self.body(), word),
            Condition::Substring(text) => self.body().contains(text),
            Condition::Regex(regex) => regex.is_match(self.body()),
            Condition::Id(id, value, place) => {
                let (in_body, in_attribute) = (
                    has_token(self.body(), &id.text(*value)),
                    id.of(record) == Some(*value),
                );
                match place {
                    Place::Body => in_body,
                    Place::Attribute => in_attribute,
                    Place::Either => in_body || in_attribute,
                }
            }
            Condition::Services(services) => services.contains(&record.pod.service),
            Condition::LevelAtLeast(least) => {
                matches!(record.detail, Detail::Log { level, .. } if level >= *least)
            }
            Condition::Is(group, key) => group.key(record) == *key,
            Condition::StatusAtLeast(least) => Attribute::StatusCode
                .of(record)
                .is_some_and(|status| status >= *least),
            Condition::LastsAtLeast { nanos } => record.duration_ns() >= *nanos,
            Condition::Phrase(phrase) => has_token(self.body(), phrase),
            Condition::Not(condition) => !self.meets_one(condition),
        }
    }

    /// The record as a right answer shows it.
    pub fn row(&self) -> Row {
        let Record {
            time,
            pod,
            span_id,
            detail,
            ..
        } = *self.record;
        match detail {
            Detail::Log { level, .. } => {
                let trace_id = self
                    .record
                    .trace_id()
                    .map(|id| format!("{id:032x}"))
                    .unwrap_or_default();
                Row::line(
                    time,
                    [
                        pod.service.name(),
                        &pod.host.name(),
                        level.name(),
                        self.body(),
                        &trace_id,
                    ],
                )
            }
            Detail::Span {
                operation,
                parent_span_id,
                duration_ns,
                failed,
            } => {
                let names = [pod.service.name(), &operation.name(pod.service)];
                Row::span(
                    time / 1_000,
                    duration_ns / 1_000,
                    [span_id, parent_span_id],
                    names,
                    failed,
                )
            }
        }
    }

    pub fn describe(&self) -> String {
        let Record {
            time, pod, span_id, ..
        } = self.record;
        format!(
            "{time} {} span {span_id:016x} {:?}",
            pod.service.name(),
            self.body()
        )
    }

    fn body(&self) -> &'a str {
        self.body.get_or_init(|| self.record.body())
    }
}

/// SQL's `has_token`, for a needle that begins and ends with a token.
pub fn has_token(text: &str, needle: &str) -> bool {
    let (text, needle) = (text.as_bytes(), needle.as_bytes());
    let is_token = |at: usize| {
        text.get(at)
            .is_some_and(|byte| byte.is_ascii_alphanumeric() || !byte.is_ascii())
    };
    memchr::memchr2_iter(
        needle[0].to_ascii_lowercase(),
        needle[0].to_ascii_uppercase(),
        text,
    )
    .any(|start| {
        let end = start + needle.len();
        !is_token(start.wrapping_sub(1))
            && !is_token(end)
            && text
                .get(start..end)
                .is_some_and(|found| found.eq_ignore_ascii_case(needle))
    })
}
