//! For a recovery: counts the stored copies of a request's records, and spends one on each row that is left out.
//!
//! Several rules can take a row for a retry: the id of its request, its block, a pair or its name, and
//! equal stored rows. Two of them may rest on the same stored copy. So no rule leaves a row out itself.
//! Each only *claims* rows, and *shows* how many copies of a record are stored at least. The ledger
//! takes the greatest of those counts, never their sum, and grants that many claims.
//!
//! Invariant: of the equal records of a block, no more are left out than are stored. So once a block is
//! committed, the store has at least as many copies of each record as the block has, which is what its
//! ids show to later requests.

use std::{hash::Hash, ops::Range};

use itertools::Itertools;

/// What becomes of a row. Of two matches, the stronger counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    Kept,
    Retry,
}

/// Has an entry for each row of one request.
pub(crate) struct Ledger(Vec<Entry>);

#[derive(Clone, Copy)]
struct Entry {
    /// The first row of its block that equals this one. Equal rows share the `copies` of that entry.
    account: u32,
    copies: u32,
    claim: Fate,
    has_own_copy: bool,
}

impl Ledger {
    /// With no claim and no copy. `twins` is as in `Identity::twins`.
    pub fn new(rows: usize, twins: &[(u32, u32)]) -> Self {
        let mut entries = Vec::from_iter((0..rows as u32).map(|account| Entry {
            account,
            copies: 0,
            claim: Fate::Kept,
            has_own_copy: false,
        }));
        for &(first, row) in twins {
            entries[row as usize].account = first;
        }
        Self(entries)
    }

    /// Notes that at least so many `copies` of the row's record are stored.
    pub fn show(&mut self, row: usize, copies: u32) {
        let account = self.0[row].account as usize;
        self.0[account].copies = copies.max(self.0[account].copies);
    }

    /// Each of the `matches` is a row, and the name of a stored copy of it. Copies with different names add up.
    pub fn show_distinct(&mut self, matches: Vec<(usize, impl Copy + Eq + Hash)>) {
        let copies = matches
            .into_iter()
            .map(|(row, copy)| (self.0[row].account, copy));
        for (account, copies) in copies.unique().counts_by(|it| it.0) {
            self.show(account as usize, copies as u32);
        }
    }

    /// Asks that the row be left out, if a stored copy is left for it.
    pub fn claim(&mut self, row: usize, fate: Fate) {
        self.0[row].claim = fate.max(self.0[row].claim);
    }

    /// The same, for an id that stands for a stored copy of this very row. It cancels no other.
    pub fn claim_own_copy(&mut self, row: usize, fate: Fate) {
        self.0[row].has_own_copy = true;
        self.claim(row, fate);
    }

    /// The fates of some `rows`, which must be whole blocks, by what is known so far.
    pub fn settle(&self, rows: Range<usize>) -> Vec<Fate> {
        let (start, entries) = (rows.start, self.0[rows].iter());
        let mut spare = Vec::from_iter(entries.clone().map(|it| it.copies));
        let mut spend = |entry: &Entry| {
            let spare = &mut spare[entry.account as usize - start];
            std::mem::replace(spare, spare.saturating_sub(1)) > 0
        };
        for owner in entries.clone().filter(|it| it.has_own_copy) {
            spend(owner);
        }
        let fate = |entry: &Entry| match entry.claim {
            Fate::Retry if entry.has_own_copy || spend(entry) => entry.claim,
            _ => Fate::Kept,
        };
        entries.map(fate).collect()
    }
}
