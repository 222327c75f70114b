//! The rule: which parts of a request can be told from new data if they come again.
//!
//! Equal bytes alone do not make a retry. A program that logs one line twice in a millisecond sends
//! equal requests, and so do replicas of one job. A block has an *identity* only if an equal block
//! could hardly be new data:
//!
//! - it holds a span, or a log with a `log.record.uid`; or
//! - it has a time with digits below the microsecond, and is not one record repeated; or
//! - it has 16 different times, or 2 if its resource has a `service.instance.id`.
//!
//! A log's time here is its observed time, if it has one. Then:
//!
//! 1. A request has an id if it has an idempotency key, or a block with an identity.
//! 2. A block with an identity has an id, so that it is known in another request.
//! 3. So that the pieces of a block that was cut are known, each span and each log with a uid has
//!    an id. So has each pair of neighbouring logs whose times differ, if either has digits below
//!    the microsecond. One log out of a larger block never has, since threads that log one line do
//!    get the same nanosecond.
//!
//! Whatever has no id is stored each time that it comes. Every id covers the tenant, the signal and
//! the key.

use std::ops::Range;

use aes::{
    Aes128Enc,
    cipher::{BlockCipherEncrypt, KeyInit},
};
use stratum_model::{Attributes, Log, Nanos, Origin, Signal, Span, Tenant, Value, attribute};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Id, IdKind, Receipt};

const UID_KEY: &str = "log.record.uid";
const INSTANCE_KEY: &str = "service.instance.id";
/// Replicas of a job that start together do log the same few lines in the same few milliseconds.
const TIMES_NEEDED: usize = 16;
const TIMES_NEEDED_OF_ONE_INSTANCE: usize = 2;
/// Of one request, so that its ids fit in a commit. Ids of records stop at half of it.
const PARTS_MAX: usize = 500_000;

/// A quick hash of bytes as their sender spelled them. A decoder makes one for each record, from
/// the bytes of its origin and then its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// The digest of what this one covers, followed by `bytes`.
    #[must_use]
    pub fn then(self, bytes: &[u8]) -> Self {
        self.then_word(xxh3_64(bytes))
    }

    fn then_word(self, word: u64) -> Self {
        Self(xxh3_64_with_seed(&word.to_le_bytes(), self.0))
    }
}

/// The ids of one request and of its parts. Its accepted records are its rows, numbered from 0.
#[derive(Clone, Debug, Default)]
pub struct Identity {
    pub request: Option<Id>,
    pub receipt: Receipt,
    pub rows: u32,
    /// For each record that was too old or too new, the rows before it. Another try of the request
    /// may have a row for it.
    pub refused: Vec<u32>,
    /// Rows that would be stored twice if their block came again in another request. None if there
    /// is a key.
    pub doubtful_rows: u32,
    pub parts: Vec<Part>,
}

/// Rows that have an id. Parts overlap: a row can be in its block and in two pairs.
#[derive(Clone, Debug)]
pub struct Part {
    pub kind: IdKind,
    pub id: Id,
    /// Equal parts of one request cancel each other only if this differs. It tells blocks apart,
    /// since a forwarder can join a block to its own retry. But whoever gives a key has made up the
    /// request itself, and means all of it.
    pub group: u32,
    pub rows: Range<u32>,
}

impl Identity {
    pub fn memory_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<Part>() + self.refused.capacity() * size_of::<u32>()
    }
}

/// Works out an [`Identity`] from a request's records, in the order in which they were sent.
pub struct IdentityBuilder {
    /// Its key is a hash of the tenant, the signal and the idempotency key.
    cipher: Aes128Enc,
    has_idempotency_key: bool,
    with_record_ids: bool,
    /// Of the blocks that have ended. It ignores which records were accepted, since that changes
    /// with time.
    request: Digest,
    newest: Option<Nanos>,
    has_block_with_identity: bool,
    block: Block,
    identity: Identity,
}

#[derive(Clone, Copy)]
struct Record {
    digest: Digest,
    time: Option<Nanos>,
    has_own_id: bool,
    is_accepted: bool,
}

impl Record {
    fn has_fine_time(&self) -> bool {
        self.time.is_some_and(|time| time % 1000 != 0)
    }
}

/// What is known of the block that is being read.
#[derive(Default)]
struct Block {
    first_row: u32,
    /// Covers which records were accepted. One that was refused as too new must not count as stored
    /// later.
    digest: Digest,
    newest: Option<Nanos>,
    last: Option<Record>,
    records: usize,
    has_different_records: bool,
    has_own_id: bool,
    has_fine_time: bool,
    names_instance: bool,
    /// The first different ones, up to [`TIMES_NEEDED`].
    times: Vec<Nanos>,
}

impl Block {
    fn add(&mut self, record: Record) {
        self.digest = self
            .digest
            .then_word(record.digest.0 ^ u64::from(record.is_accepted));
        self.newest = self.newest.max(record.time);
        self.records += 1;
        self.has_different_records |= self.last.is_some_and(|last| last.digest != record.digest);
        self.has_own_id |= record.has_own_id;
        self.has_fine_time |= record.has_fine_time();
        if !self.has_identity() && self.times.len() < TIMES_NEEDED {
            self.times
                .extend(record.time.filter(|time| !self.times.contains(time)));
        }
        self.last = Some(record);
    }

    fn has_identity(&self) -> bool {
        let is_one_record_repeated = self.records > 1 && !self.has_different_records;
        let times_needed = if self.names_instance {
            TIMES_NEEDED_OF_ONE_INSTANCE
        } else {
            TIMES_NEEDED
        };
        self.has_own_id
            || (self.has_fine_time && !is_one_record_repeated)
            || self.times.len() >= times_needed
    }
}

impl IdentityBuilder {
    /// Ids of records are left out unless `with_record_ids`, since a busy cluster cannot afford
    /// them.
    pub fn new(
        tenant: &Tenant,
        signal: Signal,
        idempotency_key: Option<&[u8]>,
        with_record_ids: bool,
    ) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in [
            tenant.as_str().as_bytes(),
            signal.name().as_bytes(),
            idempotency_key.unwrap_or_default(),
        ] {
            hasher
                .update(&(part.len() as u64).to_le_bytes())
                .update(part);
        }
        let mut key = [0; 16];
        hasher.finalize_xof().fill(&mut key);
        Self {
            cipher: Aes128Enc::new(&key.into()),
            has_idempotency_key: idempotency_key.is_some(),
            with_record_ids,
            request: Digest::default(),
            newest: None,
            has_block_with_identity: false,
            block: Block::default(),
            identity: Identity::default(),
        }
    }

    /// `log.time` is as it was sent: 0 if the log states none.
    pub fn add_log(&mut self, origin: &Origin, log: &Log, digest: Digest, is_accepted: bool) {
        if self.block.records == 0 {
            self.block.names_instance = has_value(&origin.resource, INSTANCE_KEY);
        }
        let time = stated(log.observed_time.unwrap_or(log.time));
        self.add(Record {
            digest,
            time,
            has_own_id: has_value(&log.attributes, UID_KEY),
            is_accepted,
        });
    }

    pub fn add_span(&mut self, span: &Span, digest: Digest, is_accepted: bool) {
        self.add(Record {
            digest,
            time: stated(span.start),
            has_own_id: true,
            is_accepted,
        });
    }

    /// For a record that is refused whenever it comes, and was not decoded.
    pub fn add_invalid_record(&mut self) {
        self.request = self.request.then_word(0);
    }

    /// The next record begins another block. A request that never calls this is one block.
    pub fn end_block(&mut self) {
        let rows = self.block.first_row..self.identity.rows;
        let block = std::mem::replace(
            &mut self.block,
            Block {
                first_row: rows.end,
                ..Block::default()
            },
        );
        self.newest = self.newest.max(block.newest);
        self.has_block_with_identity |= block.has_identity();
        if block.has_identity() && !rows.is_empty() && self.identity.parts.len() < PARTS_MAX {
            let id = self.id(IdKind::Block, block.newest, block.digest);
            self.identity.parts.push(Part {
                kind: IdKind::Block,
                id,
                group: self.group(rows.start),
                rows,
            });
        } else if !self.has_idempotency_key {
            self.identity.doubtful_rows += rows.len() as u32;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.identity.memory_bytes()
    }

    pub fn finish(mut self, receipt: Receipt) -> Identity {
        self.end_block();
        let has_id = self.has_idempotency_key || self.has_block_with_identity;
        Identity {
            request: has_id.then(|| self.id(IdKind::Request, self.newest, self.request)),
            receipt,
            ..self.identity
        }
    }

    fn add(&mut self, record: Record) {
        if record.is_accepted {
            if self.with_record_ids && self.identity.parts.len() < PARTS_MAX / 2 {
                self.identity.parts.extend(self.part_ending_with(record));
            }
            self.identity.rows += 1;
        } else {
            self.identity.refused.push(self.identity.rows);
        }
        self.request = self.request.then_word(record.digest.0);
        self.block.add(record);
    }

    fn part_ending_with(&self, record: Record) -> Option<Part> {
        let row = self.identity.rows;
        let (digest, first_row) = if record.has_own_id {
            (record.digest, row)
        } else {
            let last = self
                .block
                .last
                .filter(|last| last.is_accepted && last.time != record.time)?;
            let is_distinctive = last.has_fine_time() || record.has_fine_time();
            is_distinctive.then(|| (last.digest.then_word(record.digest.0), row - 1))?
        };
        let id = self.id(IdKind::Record, record.time, digest);
        Some(Part {
            kind: IdKind::Record,
            id,
            group: self.group(self.block.first_row),
            rows: first_row..row + 1,
        })
    }

    fn group(&self, first_row_of_block: u32) -> u32 {
        if self.has_idempotency_key {
            0
        } else {
            first_row_of_block
        }
    }

    /// The digest is padded with zeros and encrypted, and the id keeps half of that. Knowing the
    /// key does not help to find a digest for a given id, since only one decryption in 2^64 has the
    /// padding. A hash function would cost ten times as much.
    fn id(&self, kind: IdKind, newest: Option<Nanos>, digest: Digest) -> Id {
        let mut block = u128::from(digest.0).to_le_bytes().into();
        self.cipher.encrypt_block(&mut block);
        Id::new(kind, newest, u128::from_le_bytes(block.into()))
    }
}

/// A negative time was beyond the year 2262 on the wire, and says as little as none.
fn stated(time: Nanos) -> Option<Nanos> {
    (time > 0).then_some(time)
}

fn has_value(attributes: &Attributes, key: &str) -> bool {
    attribute(attributes, key)
        .is_some_and(|value| !matches!(value, Value::Empty) && *value != Value::from(""))
}

#[cfg(test)]
pub(crate) mod tests {
    use stratum_model::{SpanId, TraceId};

    use super::*;

    /// Blocks are separated by `|`, and records by spaces. A record is a body, `@` and a time in
    /// nanoseconds. These bodies are special: `span`; `uid`, a log that has one; `instance`, a log
    /// of a resource that names its instance; and `seen`, a log that was observed at 5,000. A log
    /// that is refused has `!` before it.
    pub(crate) fn identity_in(mut builder: IdentityBuilder, request: &str) -> Identity {
        for block in request.split('|') {
            for record in block.split_whitespace() {
                let (is_accepted, record) = (!record.starts_with('!'), record.trim_matches('!'));
                let (body, time) = record.split_once('@').expect("a record has a time");
                let (time, digest) = (
                    time.parse().unwrap(),
                    Digest::default().then(record.as_bytes()),
                );
                let only_for = |name, key: &'static str| {
                    Vec::from_iter((body == name).then(|| (key.into(), "x".into())))
                };
                let origin = Origin {
                    resource: only_for("instance", INSTANCE_KEY),
                    ..Origin::default()
                };
                let (attributes, observed_time) =
                    (only_for("uid", UID_KEY), (body == "seen").then_some(5000));
                if body == "span" {
                    builder.add_span(
                        &Span {
                            start: time,
                            ..Span::new(TraceId([1; 16]), SpanId([1; 8]))
                        },
                        digest,
                        true,
                    );
                } else {
                    let log = Log {
                        time,
                        observed_time,
                        attributes,
                        ..Log::default()
                    };
                    builder.add_log(&origin, &log, digest, is_accepted);
                }
            }
            builder.end_block();
        }
        builder.finish(Receipt::default())
    }

    pub(crate) fn identity(request: &str) -> Identity {
        identity_in(
            IdentityBuilder::new(&Tenant::default(), Signal::Logs, None, true),
            request,
        )
    }

    fn rows_of(kind: IdKind, request: &str) -> Vec<(u32, u32)> {
        let parts = identity(request)
            .parts
            .into_iter()
            .filter(|part| part.kind == kind);
        parts.map(|part| (part.rows.start, part.rows.end)).collect()
    }

    #[test]
    fn a_block_has_an_id_only_if_an_equal_one_could_hardly_be_new() {
        let check = |block: &str, has_id: bool| {
            let Identity {
                request,
                rows,
                doubtful_rows,
                ..
            } = identity(block);
            assert_eq!(
                rows_of(IdKind::Block, block).len(),
                usize::from(has_id),
                "{block}"
            );
            assert_eq!(
                (request.is_some(), doubtful_rows),
                (has_id, if has_id { 0 } else { rows }),
                "{block}"
            );
        };
        let milliseconds = |count| {
            (1..=count)
                .map(|time| format!("a@{time}000000 "))
                .collect::<String>()
        };
        check("a@0", false);
        check("a@1000", false);
        check("a@1000 b@2000", false);
        check(&milliseconds(15).repeat(2), false);
        check(&milliseconds(16), true);
        check("instance@1000 b@1000", false);
        check("instance@1000 instance@2000", true);
        check("a@1001", true);
        check("a@1001 a@1001", false);
        check("a@1001 b@1001", true);
        check("a@1001 a@1001 a@0", true);
        check("seen@1001", false);
        check("span@1000", true);
        check("uid@0 a@0", true);
    }

    #[test]
    fn only_records_with_ids_of_their_own_and_pairs_are_known_out_of_their_block() {
        let check = |request, expected: &[_]| {
            assert_eq!(rows_of(IdKind::Record, request), expected, "{request}")
        };
        check("a@1001", &[]);
        check("a@1001 a@1002 a@1003", &[(0, 2), (1, 3)]);
        check("a@1001 b@1001 c@1002", &[(1, 3)]);
        check("a@1000 a@2000 a@2001", &[(1, 3)]);
        check("a@1001 | a@1002", &[]);
        check("a@1001 !a@1002 a@1003", &[]);
        check("span@1000 span@1000 | uid@0", &[(0, 1), (1, 2), (2, 3)]);
    }

    #[test]
    fn a_request_has_an_id_for_a_key_or_for_any_one_block() {
        let keyed = identity_in(
            IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(b"k"), true),
            "a@0",
        );
        assert_eq!(
            (
                keyed.request.is_some(),
                keyed.doubtful_rows,
                keyed.parts.len()
            ),
            (true, 0, 0)
        );
        let mixed = identity("a@1000 | !a@1001");
        assert_eq!(
            (
                mixed.request.is_some(),
                mixed.doubtful_rows,
                mixed.parts.len()
            ),
            (true, 1, 0)
        );
    }

    #[test]
    fn a_verdict_changes_the_id_of_its_block_but_not_of_its_request() {
        let [first, second] = [true, false].map(|is_accepted| {
            let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None, false);
            for (time, is_accepted) in [(1, true), (2, is_accepted)] {
                builder.add_log(
                    &Origin::default(),
                    &Log {
                        time,
                        ..Log::default()
                    },
                    Digest(time as u64),
                    is_accepted,
                );
            }
            builder.finish(Receipt::default())
        });
        assert_eq!(first.request, second.request);
        assert_ne!(first.parts[0].id, second.parts[0].id);
    }

    #[test]
    fn tenant_signal_key_and_records_all_tell_ids_apart() {
        let cases = [
            ("a", Signal::Logs, None, "a@1 b@2"),
            ("b", Signal::Logs, None, "a@1 b@2"),
            ("a", Signal::Spans, None, "a@1 b@2"),
            ("a", Signal::Logs, Some("k"), "a@1 b@2"),
            ("a", Signal::Logs, None, "c@1 b@2"),
            ("a", Signal::Logs, None, "b@2 a@1"),
        ];
        let mut ids = std::collections::HashSet::new();
        for (tenant, signal, key, request) in cases {
            let builder = IdentityBuilder::new(
                &tenant.parse().unwrap(),
                signal,
                key.map(str::as_bytes),
                true,
            );
            let identity = identity_in(builder, request);
            ids.extend(identity.parts.iter().map(|part| (part.kind, part.id)));
            ids.extend(identity.request.map(|id| (IdKind::Request, id)));
        }
        assert_eq!(ids.len(), 3 * cases.len());
    }
}
