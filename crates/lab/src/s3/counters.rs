//! What was asked of the store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::request::{Family, Operation};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// Failed ones included.
    pub requests: u64,
    /// Bodies of requests and of replies.
    pub bytes: u64,
    /// Requests that met an injected fault.
    pub faults: u64,
    pub slow_downs: u64,
}

impl Tally {
    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            requests: with(self.requests, other.requests),
            bytes: with(self.bytes, other.bytes),
            faults: with(self.faults, other.faults),
            slow_downs: with(self.slow_downs, other.slow_downs),
        }
    }
}

/// Tallies since the store started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters(BTreeMap<Operation, BTreeMap<Family, Tally>>);

impl Counters {
    pub(super) fn tally(&mut self, operation: Operation, family: Family) -> &mut Tally {
        self.0
            .entry(operation)
            .or_default()
            .entry(family)
            .or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Operation, Family, Tally)> {
        self.0.iter().flat_map(|(operation, row)| {
            row.iter()
                .map(|(family, tally)| (*operation, *family, *tally))
        })
    }

    pub fn sum(&self, wanted: impl Fn(Operation, Family) -> bool) -> Tally {
        self.iter()
            .filter(|(operation, family, _)| wanted(*operation, *family))
            .fold(Tally::default(), |sum, (_, _, tally)| {
                sum.combine(tally, u64::saturating_add)
            })
    }

    pub fn plus(mut self, other: &Self) -> Self {
        for (operation, family, more) in other.iter() {
            let tally = self.tally(operation, family);
            *tally = tally.combine(more, u64::saturating_add);
        }
        self
    }

    /// What was counted after `earlier` was taken.
    pub fn since(mut self, earlier: &Self) -> Self {
        for (operation, family, before) in earlier.iter() {
            let tally = self.tally(operation, family);
            *tally = tally.combine(before, u64::saturating_sub);
        }
        self
    }
}
