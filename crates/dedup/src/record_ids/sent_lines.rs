//! What was sent for the rows that a parser has made, so that no comparison depends on how it read them.
//!
//! A *line* here is one piece of such a log as it came: an entry of Loki's, a bulk document, or one line of a text,
//! which may be joined to others.
//!
//! 1. Each line has a 48-bit hash, which covers its source and the request's key. From feature level 4 its row keeps that in
//!    `_name`, and its tombstone keeps a [`SentMark`].
//! 2. Where lines have names, each has its id, and the request's id is made of them all. Neither depends on which lines
//!    are joined (`decide::joined_lines`).

use std::ops::Range;

use stratum_model::{Nanos, Value};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Identity, IdentityBuilder, capacity_bytes, first_bytes, line::Alias};
use crate::{Sealer, digest::Tag};

/// A line that is compared with another has its service and time, so few bits tell them apart.
pub(crate) const HASH_BYTES: usize = 6;
const HASH_BITS: u32 = 8 * HASH_BYTES as u32;
const HASH_MASK: u64 = (1 << HASH_BITS) - 1;

/// One line of the log that was last added.
#[derive(Default)]
pub struct SentLine {
    /// From [`Self::digest_of`]. Without one, the line is all that the log's identity was made from.
    pub digest: Option<u128>,
    /// Only if the log has several lines. The last has the log's own.
    pub name: Option<String>,
    /// That which it would have as a log of its own, if that may not be its row's.
    pub time: Option<Nanos>,
    /// Whether any release may have joined it to the line before it.
    pub may_continue: bool,
    /// Its log has the same name in any request. Its row then needs no hash, and only lost ids call for a comparison.
    pub has_own_name: bool,
}

impl SentLine {
    /// Of the texts that a sender stated for a line. It is stored, so it must never change.
    pub fn digest_of<const N: usize>(texts: [&[u8]; N]) -> u128 {
        let mut hasher = Xxh3Default::new();
        for text in texts {
            hasher.update(&(text.len() as u64).to_le_bytes());
            hasher.update(text);
        }
        hasher.digest128()
    }
}

/// A line of a request.
#[derive(Clone, Copy, Debug)]
pub struct HashedLine {
    hash: u64,
    /// See [`SentLine::time`]. `None` if it states none, or has its own name.
    pub time: Option<Nanos>,
    /// That of its log, or the next if it is rejected.
    pub row: u32,
    /// Whether it has a row.
    pub is_accepted: bool,
    /// See [`SentLine::may_continue`].
    pub may_continue: bool,
    /// See [`SentLine::has_own_name`].
    pub has_own_name: bool,
}

/// All the lines of a request, in their order.
#[derive(Clone, Debug, Default)]
pub struct SentLines {
    /// Those of rejected logs too.
    pub lines: Vec<HashedLine>,
    /// From each of these rows on, the service that a parser which found none in them would have stored them under.
    pub fallback_services: Vec<(u32, String)>,
    /// Whether the store may have rows or tombstones without such hashes.
    pub may_meet_unhashed_rows: bool,
    are_stored: bool,
    pub(super) sealer: Option<Sealer>,
    service_bytes: usize,
}

impl SentLines {
    /// Where the lines of a row are.
    pub fn of_row(&self, row: u32) -> Range<usize> {
        let start = (self.lines).partition_point(|it| (it.row, it.is_accepted) < (row, true));
        start..start + self.lines[start..].partition_point(|it| it.row == row)
    }

    /// The hash of that line as this try stores it, and as one would have before its tenant masked anything.
    pub fn hashes(&self, line: usize) -> [u64; 2] {
        let hash = self.lines[line].hash;
        [
            self.sealer.map_or(hash, |it| it.content(hash) & HASH_MASK),
            hash,
        ]
    }

    /// Those for the `_name` of a row. One that is stamped on arrival could never be found by them.
    pub(crate) fn stored_hashes(&self, row: u32) -> impl Iterator<Item = u64> {
        let lines = self.of_row(row);
        let is_stored =
            self.are_stored && self.lines[lines.clone()].iter().all(|it| it.time.is_some());
        lines
            .filter(move |_| is_stored)
            .map(|it| self.hashes(it)[0])
    }

    pub(crate) fn are_any_stored(&self) -> bool {
        self.are_stored && self.lines.iter().any(|it| it.time.is_some())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.lines) + capacity_bytes(&self.fallback_services) + self.service_bytes
    }
}

impl IdentityBuilder {
    /// Says whether rows get the hashes of their lines, and whether the store may have some from before they did.
    pub fn hash_sent_lines(&mut self, are_stored: bool, may_meet_unhashed_rows: bool) {
        self.sent_lines.are_stored = are_stored;
        self.sent_lines.may_meet_unhashed_rows = may_meet_unhashed_rows;
    }

    /// For the rewritten log that was last added, whose row has this `time` unless it is stamped on arrival.
    pub fn note_sent_lines(
        &mut self,
        lines: &[SentLine],
        mut time: Option<Nanos>,
        fallback_service: &str,
    ) {
        let Self {
            block,
            hasher,
            sent_lines: sent,
            ..
        } = self;
        let (place, record) = (block.rows.len() - 1, block.records[block.rows.len() - 1]);
        let row = self.accepted_records - u32::from(record.is_accepted);
        for (number, line) in (1..).zip(lines) {
            time = time.and(line.time.or(time)).filter(|_| !line.has_own_name);
            sent.lines.push(HashedLine {
                hash: hasher.combine(Tag::Sent, [line.digest.unwrap_or(record.hash)]) as u64
                    & HASH_MASK,
                time,
                row,
                is_accepted: record.is_accepted,
                may_continue: line.may_continue,
                has_own_name: line.has_own_name,
            });
            let Some(name) = line.name.as_deref().map(Value::from) else {
                continue;
            };
            let hash = hasher.line(&name);
            block.joined_lines.push((place, hash, time));
            if record.is_accepted && number < lines.len() {
                block.aliases.0.push(Alias {
                    place,
                    hash,
                    neighbourhood: first_bytes(&name),
                    time: None,
                });
            }
        }
        if record.is_accepted
            && sent
                .fallback_services
                .last()
                .is_none_or(|it| it.1 != fallback_service)
        {
            sent.service_bytes += fallback_service.len();
            sent.fallback_services
                .push((row, fallback_service.to_owned()));
        }
    }
}

impl Identity {
    /// Empty unless a parser has made its rows.
    pub fn sent_lines(&self) -> &std::sync::Arc<SentLines> {
        &self.sent_lines
    }
}

/// What a tombstone keeps of the lines of its row. It finds them again however they are joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SentMark {
    /// The hash of the first.
    pub first: u64,
    /// How many there are.
    pub lines: u32,
    all: u64,
}

impl SentMark {
    /// As a tombstone keeps it. All zeros stand for none.
    pub fn to_bytes(self) -> [u8; 16] {
        let bits = u128::from(self.lines) << HASH_BITS | u128::from(self.all);
        (bits << HASH_BITS | u128::from(self.first)).to_le_bytes()
    }

    /// The inverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: [u8; 16]) -> Option<Self> {
        let bits = u128::from_le_bytes(bytes);
        (bits != 0).then_some(Self {
            first: bits as u64 & HASH_MASK,
            all: (bits >> HASH_BITS) as u64 & HASH_MASK,
            lines: (bits >> (2 * HASH_BITS)) as u32,
        })
    }
}

/// Gives the mark of any run among some lines, without going through it. It is a polynomial rolling hash.
pub struct SentMarks {
    /// Of the lines before each place.
    prefixes: Vec<u64>,
}

impl SentMarks {
    /// Tombstones depend on it.
    const BASE: u64 = 0x9e37_79b9_7f4a_7c15;

    /// Of lines with these `hashes`.
    pub fn of(hashes: impl Iterator<Item = u64>) -> Self {
        let mut prefixes = vec![0u64];
        for hash in hashes {
            prefixes.push(
                prefixes[prefixes.len() - 1]
                    .wrapping_mul(Self::BASE)
                    .wrapping_add(hash),
            );
        }
        Self { prefixes }
    }

    /// `None` if there are no lines.
    pub fn of_all(&self) -> Option<SentMark> {
        self.of_run(0, self.prefixes.len() as u32 - 1)
    }

    /// Of so many `lines` from the `first` on, if there are that many.
    pub fn of_run(&self, first: usize, lines: u32) -> Option<SentMark> {
        let hash = |lines: u32| {
            let before = self.prefixes[first].wrapping_mul(Self::BASE.wrapping_pow(lines));
            Some(
                self.prefixes
                    .get(first + lines as usize)?
                    .wrapping_sub(before)
                    & HASH_MASK,
            )
        };
        Some(SentMark {
            first: hash(1)?,
            lines,
            all: hash(lines)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_has_the_mark_that_its_lines_have_alone() {
        let hashes = [3, HASH_MASK, 7, 3, 9];
        let among = SentMarks::of(hashes.into_iter());
        let alone = SentMarks::of(hashes[1..4].iter().copied()).of_all();
        assert!(alone.is_some() && among.of_run(1, 3) == alone && among.of_run(2, 3) != alone);
        assert_eq!(among.of_run(3, 3), None);
        assert_eq!(SentMark::from_bytes(alone.unwrap().to_bytes()), alone);
        assert_eq!(SentMarks::of([].into_iter()).of_all(), None);
    }
}
