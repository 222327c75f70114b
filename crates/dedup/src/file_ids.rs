//! Which rows of a flushed file lie under which ids, and from that, which rows two files share.
//!
//! The file keeps this. If the catalog is lost, nothing else says whether two uploads hold the same
//! request, or which of their rows are its.
//!
//! A commit goes by ids alone: an id that is stored stands for all its rows, wherever they are.
//! That is too little here. A file may have an id and lack some of its rows, which an earlier
//! commit had stored, and nobody knows any longer which commit was earlier. So a row is called a
//! repeat only if another file really holds the row at the same place under the same id.
//!
//! Under a request's id, places count the refused records too, since two tries of it may have had
//! different ones refused. The id of a part covers that already.

use std::{collections::HashMap, ops::Range};

use bytes::Bytes;
use itertools::izip;
use stratum_model::{Nanos, Version};
use stratum_wire::{Error, convert, message};

use crate::{Id, IdKind, Identity, Ids, Receipt, Selection};

/// The requests of a flushed file, in the order in which their rows were given to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileIds {
    /// The leader was asked about them after this version, and what it had was left out. `None` if
    /// it did not answer.
    pub asked_after: Option<Version>,
    requests: Vec<RequestIds>,
}
message!(FileIds { 1 asked_after, 2 requests });

#[derive(Clone, Debug, PartialEq, Eq)]
struct RequestIds {
    receipt: Receipt,
    rows: u32,
    /// Whether the file has each row. Empty if it has them all.
    kept: Vec<bool>,
    ids: IdRows,
    /// As in [`Identity::refused`].
    refused: Vec<u32>,
}
message!(RequestIds { 1 receipt, 2 rows, 3 kept, 4 ids, 5 refused });

/// A request's own id and its parts', each with its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
struct IdRows(Vec<(IdKind, Id, Range<u32>)>);
convert!(IdRows as Columns, IdRows::to_columns, IdRows::from_columns);

/// There may be an id for every row. All but the hashes compress to nothing, if they lie apart from
/// those: the kinds; then for each id the steps from the one before to its time, first row and end.
type Columns = (Vec<IdKind>, Vec<i64>, Bytes);

impl IdRows {
    fn to_columns(&self) -> Columns {
        let (ids, mut before) = (self.0.len(), [0; 3]);
        let (mut steps, mut hashes) = (Vec::with_capacity(3 * ids), Vec::with_capacity(8 * ids));
        for (_, id, rows) in &self.0 {
            let numbers = [id.time, rows.start.into(), rows.end.into()];
            for (number, before) in numbers.into_iter().zip(before) {
                steps.push(number.wrapping_sub(before));
            }
            hashes.extend(id.hash.to_le_bytes());
            before = numbers;
        }
        (self.0.iter().map(|it| it.0).collect(), steps, hashes.into())
    }

    fn from_columns((kinds, steps, hashes): Columns) -> Result<Self, Error> {
        if steps.len() != 3 * kinds.len() || hashes.len() != 8 * kinds.len() {
            return Err(Error::Malformed("the parts of some ids are missing"));
        }
        let (mut ids, mut numbers) = (Vec::new(), [0i64; 3]);
        for (kind, steps, hash) in izip!(kinds, steps.chunks(3), hashes.as_chunks().0) {
            numbers = [0, 1, 2].map(|at| numbers[at].wrapping_add(steps[at]));
            let ([time, start, end], hash) = (numbers, u64::from_le_bytes(*hash));
            ids.push((kind, Id { time, hash }, start as u32..end as u32));
        }
        Ok(Self(ids))
    }
}

impl FileIds {
    /// For the file of the rows that `selection` keeps of `requests`.
    pub fn of(requests: &[&Identity], selection: &Selection, asked_after: Option<Version>) -> Self {
        let of_request = |(request, kept): (&&Identity, &Option<Vec<bool>>)| {
            let own = request
                .request
                .map(|id| (IdKind::Request, id, 0..request.rows));
            let parts = request
                .parts
                .iter()
                .map(|it| (it.kind, it.id, it.rows.clone()));
            RequestIds {
                receipt: request.receipt,
                rows: request.rows,
                kept: kept.clone().unwrap_or_default(),
                ids: IdRows(own.into_iter().chain(parts).collect()),
                refused: request.refused.clone(),
            }
        };
        let requests = requests.iter().zip(&selection.kept_rows).map(of_request);
        Self {
            asked_after,
            requests: requests.collect(),
        }
    }

    /// All that the file's commit stored, or found to be stored.
    pub fn to_ids(&self) -> Ids {
        Ids::from_fn(|wanted| {
            let items = self.requests.iter().flat_map(|request| {
                let receipt = (wanted == IdKind::Request).then_some(request.receipt);
                let ids = request
                    .ids
                    .0
                    .iter()
                    .filter(move |(kind, ..)| *kind == wanted);
                ids.map(move |(_, id, _)| (*id, receipt))
            });
            items.collect()
        })
    }

    /// Whether no row has an id.
    pub fn is_empty(&self) -> bool {
        self.requests.iter().all(|request| request.ids.0.is_empty())
    }

    /// Whether it can be that of a file of so many `rows`. Check this of what was decoded.
    pub fn fits(&self, rows: u64) -> bool {
        let count = |request: &RequestIds| {
            let is_within = |rows: &Range<u32>| rows.start <= rows.end && rows.end <= request.rows;
            let is_sound = [0, request.rows as usize].contains(&request.kept.len())
                && request.ids.0.iter().all(|(.., rows)| is_within(rows));
            let left_out = request.kept.iter().filter(|is_kept| !**is_kept).count();
            is_sound.then(|| u64::from(request.rows) - left_out as u64)
        };
        self.requests.is_empty()
            || self.requests.iter().map(count).sum::<Option<u64>>() == Some(rows)
    }
}

impl RequestIds {
    fn is_kept(&self, row: usize) -> bool {
        self.kept.get(row).is_none_or(|&is_kept| is_kept)
    }

    /// Each id, with its rows and their places under it.
    fn keys(&self) -> impl Iterator<Item = (Key, impl Iterator<Item = (usize, usize)>)> {
        self.ids.0.iter().map(|(kind, id, rows)| {
            let refused: &[u32] = if *kind == IdKind::Request {
                &self.refused
            } else {
                &[]
            };
            let with_place = move |(rows_before, row): (usize, u32)| {
                (
                    row as usize,
                    rows_before + refused.partition_point(|&it| it <= row),
                )
            };
            let key = (*kind, *id, rows.len() + refused.len());
            (key, rows.clone().enumerate().map(with_place))
        })
    }
}

/// An id, and how many places it has.
type Key = (IdKind, Id, usize);

/// For each id of some files: at which of its places those files hold a row.
pub struct HeldRows {
    dropped_before: Nanos,
    by_id: HashMap<Key, Vec<bool>>,
}

impl HeldRows {
    /// A request whose rows are all before `dropped_before` counts as not held.
    pub fn new(dropped_before: Nanos) -> Self {
        Self {
            dropped_before,
            by_id: HashMap::new(),
        }
    }

    /// Adds a file. Returns, for each of its rows, whether a file that was added before holds it.
    pub fn add(&mut self, file: &FileIds) -> Vec<bool> {
        let held: Vec<_> = file
            .requests
            .iter()
            .map(|request| self.held_of(request))
            .collect();
        let mut repeats = Vec::new();
        for (request, held) in file.requests.iter().zip(held) {
            repeats.extend(
                (0..held.len())
                    .filter(|&row| request.is_kept(row))
                    .map(|row| held[row]),
            );
            if request.receipt.newest_row < self.dropped_before {
                continue;
            }
            for (key @ (.., places), rows) in request.keys() {
                let of_id = self.by_id.entry(key).or_insert_with(|| vec![false; places]);
                for (row, place) in rows {
                    of_id[place] |= held[row] || request.is_kept(row);
                }
            }
        }
        repeats
    }

    fn held_of(&self, request: &RequestIds) -> Vec<bool> {
        let mut held = vec![false; request.rows as usize];
        for (key, rows) in request.keys() {
            if let Some(of_id) = self.by_id.get(&key) {
                rows.for_each(|(row, place)| held[row] |= of_id[place]);
            }
        }
        held
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::tests::identity;

    /// Each file is a request, and what was stored when it was flushed. Its repeats are marked `-`.
    fn check(files: &[(&str, &str)], expected: &[&str]) {
        let mut held = HeldRows::new(Nanos::MIN);
        let marks = files.iter().map(|(request, stored)| {
            let stored = Selection::of(&[&identity(stored)], &Ids::default()).ids;
            let requests = [&identity(request)];
            let repeats = held.add(&FileIds::of(
                &requests,
                &Selection::of(&requests, &stored),
                None,
            ));
            repeats
                .iter()
                .map(|&it| if it { '-' } else { '+' })
                .collect::<String>()
        });
        assert_eq!(marks.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_repeat_is_known_by_its_request_its_block_or_a_neighbour() {
        check(&[("x@1000 | a@1", ""), ("x@1000 | a@1", "")], &["++", "--"]);
        check(&[("x@1000 | a@1", ""), ("a@1 | x@1000", "")], &["++", "-+"]);
        check(&[("a@1 b@2 c@3", ""), ("b@2 c@3 d@4", "")], &["+++", "--+"]);
    }

    #[test]
    fn tries_that_had_different_records_refused_share_only_the_others() {
        check(&[("a@1 !b@2", ""), ("a@1 b@2", "")], &["+", "-+"]);
        check(&[("!a@1 b@2", ""), ("a@1 b@2", "")], &["+", "+-"]);
        check(&[("a@1 b@2", ""), ("!a@1 b@2", "")], &["++", "-"]);
        check(&[("a@1 b@2 !c@3", ""), ("!a@1 b@2 c@3", "")], &["++", "-+"]);
    }

    #[test]
    fn an_id_stands_only_for_the_rows_that_its_file_holds() {
        let (both, one) = ("a@1 | b@2", "b@2");
        check(&[(both, one), (both, ""), (one, "")], &["+", "-+", "-"]);
    }
}
