//! Which rows of a flushed file repeat those of other files, for a recovery.
//!
//! A commit goes by ids alone: an id that is stored stands for all its rows, wherever they are.
//! That is too little here. A file may have an id and lack some of its rows, which an earlier
//! commit had stored, and nobody knows any longer which commit was earlier. So a row is called a
//! repeat only if another file really holds the row at the same place under the same id. As in a
//! commit, a pair counts only within a run of pairs that has an identity.

use std::{collections::HashMap, num::NonZeroU32};

use stratum_model::Nanos;

use super::{FileIds, LatestStamps, RequestIds, places::Twins};
use crate::{Id, IdKind, Part, Shape, evidence::Row, ledger::Fate};

/// Tells the rows of the files that were added from each other. If two got the same number, they would
/// count as one copy, and a repeat would be kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct RowNumber(NonZeroU32);

impl RowNumber {
    fn new(number: u64) -> Self {
        Self(NonZeroU32::new(number as u32).unwrap_or(NonZeroU32::MAX))
    }
}

/// For each of some ids: which row the files that were added hold at each of its places.
pub struct HeldRows {
    dropped_before: Nanos,
    by_id: HashMap<(IdKind, Id), Vec<Option<RowNumber>>>,
    rows_added: u64,
}

impl HeldRows {
    /// It follows only the ids of `files`, so others take no memory when they are added. Rows before
    /// `dropped_before` count as not held.
    pub fn of_ids_in(files: &[FileIds], dropped_before: Nanos) -> Self {
        let requests = files.iter().flat_map(|file| &file.requests);
        let parts = requests.flat_map(RequestIds::strong_ids);
        Self {
            dropped_before,
            by_id: parts.map(|it| ((it.kind, it.id), Vec::new())).collect(),
            rows_added: 0,
        }
    }

    /// Adds a file. Returns, for each of its rows, whether a file that was added before holds it.
    pub fn add(&mut self, file: &FileIds) -> Vec<bool> {
        file.by_row(self.add_yielding(file, &LatestStamps::default()))
    }

    /// The same for each of its [records](FileIds::by_row), but one that has a later stamp among the `latest` is a repeat too, and cancels none.
    pub fn add_yielding(&mut self, file: &FileIds, latest: &LatestStamps) -> Vec<bool> {
        let held: Vec<_> = file
            .requests
            .iter()
            .map(|request| self.held_of(request))
            .collect();
        let mut repeats = Vec::new();
        for (request, held) in file.requests.iter().zip(held) {
            let (yields, first_number) = (latest.outdated_rows(request), self.rows_added);
            self.rows_added += u64::from(request.rows);
            repeats.extend(
                (0..held.len())
                    .filter(|&row| request.is_kept(row))
                    .map(|row| held[row].is_some() || yields[row]),
            );
            if request.receipt.newest_row < self.dropped_before {
                continue;
            }
            // A retry is stamped anew, so its row may be the only one that has not expired.
            let is_gone = |row| {
                let row: Option<&Row> = request.details.0.get(row);
                row.is_some_and(|row| row.time < self.dropped_before)
            };
            let mut twins = Twins::default();
            for part in request.all_ids() {
                let Some(of_id) = self.by_id.get_mut(&(part.kind, part.id)) else {
                    continue;
                };
                for (row, place) in request.places(part, &mut twins) {
                    let is_surplus = part.shape == Shape::Pair
                        && request.surplus.binary_search(&(row as u32)).is_ok();
                    let is_here =
                        request.is_kept(row) && !is_gone(row) && !is_surplus && !yields[row];
                    let own = is_here.then(|| RowNumber::new(first_number + row as u64));
                    of_id.resize(of_id.len().max(place + 1), None);
                    of_id[place] = of_id[place].or(held[row]).or(own);
                }
            }
        }
        repeats
    }

    /// For each row of the request, a row of an added file that it repeats.
    fn held_of(&self, request: &RequestIds) -> Vec<Option<RowNumber>> {
        let of_id = |part: &Part| {
            self.by_id
                .get(&(part.kind, part.id))
                .map_or(&[][..], |it| it)
        };
        let (mut held, mut matches) = (vec![None; request.rows as usize], Vec::new());
        let is_known = |part: &Part| !of_id(part).is_empty();
        let mut ledger = request.claim_matches(is_known, |part, row, place| {
            let number = of_id(part).get(place).copied().flatten();
            matches.extend(number.map(|it| (row, it)));
            held[row] = held[row].or(number);
            number.is_some()
        });
        ledger.show_distinct(matches);
        // Its commit has spent a stored copy on each row that it left out.
        for row in (0..held.len()).filter(|&row| !request.is_kept(row)) {
            ledger.claim_own_copy(row, Fate::Retry);
        }
        let fates = std::iter::zip(ledger.settle(0..held.len()), held);
        fates
            .map(|(fate, held)| held.filter(|_| fate != Fate::Kept))
            .collect()
    }
}
