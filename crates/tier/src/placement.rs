//! Which objects are kept, and by whom. It does no I/O.
//!
//! Each home keeps the newest of its objects that fit. Data files and derived objects are each assured
//! half of its room, and get what the others leave.

use std::{cmp::Reverse, sync::Arc};

use itertools::{Itertools, iproduct};
use stratum_catalog::Snapshot;
use stratum_cluster::Homes;
use stratum_model::{DAY, Entry, Kind, MINUTE, Nanos, Signal, TimeRange};

/// The rows that people look at in an incident.
const DATA_AGE_MAX: Nanos = 15 * MINUTE;
/// The ranges that they count over.
const DERIVED_AGE_MAX: Nanos = DAY;
/// What a file system rounds a file up to.
const BLOCK_BYTES: u64 = 4096;

/// The room of one home.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub bytes: u64,
    pub objects_max: u64,
}

impl Room {
    /// The bytes that an object takes of it. A small one counts for more, which bounds their number.
    pub fn charge(self, entry: &Entry) -> u64 {
        let least = self.bytes / self.objects_max.max(1);
        entry.bytes.max(least).next_multiple_of(BLOCK_BYTES)
    }

    /// What is left free for objects that come before the next plan.
    pub fn slack(self) -> u64 {
        self.bytes / 8
    }
}

/// What a placement depends on, besides the objects.
pub(crate) struct Placement<'a> {
    pub homes: &'a Homes,
    pub room: Room,
    pub now: Nanos,
}

impl Placement<'_> {
    /// Those of the snapshot's objects that it [`Self::wants`]. Some may come twice.
    pub fn candidates(&self, snapshot: &Snapshot) -> Vec<Arc<Entry>> {
        let mut found = Vec::new();
        for (tenant, signal) in iproduct!(snapshot.tenants(), Signal::ALL) {
            let recent = Kind::ALL.into_iter().flat_map(|kind| {
                snapshot.entries(tenant, signal, kind, TimeRange::since(self.oldest(kind)))
            });
            let late = snapshot.unsummarized(tenant, signal, TimeRange::ALL);
            found.extend(recent.chain(late).filter(|entry| self.wants(entry)));
        }
        found
    }

    /// Whether the object is worth keeping if there is room. A query reads one part of an index or a
    /// summary, any one, so a few of its parts would gain next to nothing.
    pub fn wants(&self, entry: &Entry) -> bool {
        let parts_per_home = entry.part.peers().div_ceil(self.homes.count() as u64);
        self.newest(entry) >= self.oldest(entry.object.kind)
            && self.room.charge(entry).saturating_mul(parts_per_home) <= self.room.bytes / 4
    }

    /// Those of the `entries` that are kept, each with its home, the newest first.
    pub fn plan<'e>(
        &self,
        entries: impl Iterator<Item = &'e Arc<Entry>>,
    ) -> Vec<(&'e Arc<Entry>, usize)> {
        let mut placed = entries
            .filter(|entry| self.wants(entry))
            .map(|entry| (entry, self.homes.first(entry.object.unique)))
            .collect_vec();
        placed.sort_by_cached_key(|(entry, _)| {
            Reverse((self.newest(entry), entry.object.began, entry.object.unique))
        });

        // By home, for derived objects and for data.
        let [mut wanted, mut used] = [(); 2].map(|()| vec![[0; 2]; self.homes.count()]);
        let class = |entry: &Entry| usize::from(entry.object.kind == Kind::Data);
        for &(entry, home) in &placed {
            wanted[home][class(entry)] += self.room.charge(entry);
        }
        let bytes = self.room.bytes - self.room.slack();
        placed.retain(|&(entry, home)| {
            let (used, of_others) = (
                &mut used[home][class(entry)],
                wanted[home][1 - class(entry)],
            );
            *used += self.room.charge(entry);
            *used <= bytes - u64::min(of_others, bytes / 2)
        });
        placed
    }

    /// Rows that came late count as new until they are summarized: every count of their times reads them.
    fn newest(&self, entry: &Entry) -> Nanos {
        match entry.object.kind {
            Kind::Data if !entry.summarized => self.now,
            _ => entry.times.hull().max.min(self.now),
        }
    }

    fn oldest(&self, kind: Kind) -> Nanos {
        match kind {
            Kind::Data => self.now - DATA_AGE_MAX,
            _ => self.now - DERIVED_AGE_MAX,
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::Part;

    use super::*;
    use crate::tests::entry;

    /// Objects are a kind, minutes of age, mebibytes and a number of parts. A lone node has room for 70.
    fn check(objects: &[(Kind, i64, u64, u32)], kept: &[u64]) {
        let entries = (0..)
            .zip(objects)
            .map(|(unique, &(kind, age, size, parts))| {
                Arc::new(Entry {
                    part: Part::WHOLE.divide(parts).next().unwrap(),
                    summarized: true,
                    ..entry(kind, unique, DAY - age * MINUTE, size << 20)
                })
            });
        let placement = Placement {
            homes: &Homes::default(),
            room: Room {
                bytes: 80 << 20,
                objects_max: 20,
            },
            now: DAY,
        };
        let entries = entries.collect_vec();
        let plan = placement.plan(entries.iter()).into_iter();
        assert_eq!(plan.map(|it| it.0.object.unique).collect_vec(), kept);
    }

    #[test]
    fn the_newest_that_fit_are_kept() {
        let data = |age| (Kind::Data, age, 15, 1);
        let index = |age| (Kind::Index, age, 15, 1);
        check(&[data(16), data(14), index(1500), index(1400)], &[1, 3]);
        check(&[5, 4, 3, 2, 1].map(data), &[4, 3, 2, 1]);
        check(
            &[data(1), data(2), data(3), data(4), index(60)],
            &[0, 1, 2, 4],
        );
        check(
            &[[1, 2, 3].map(index), [4, 5, 6].map(data)].concat(),
            &[0, 1, 3, 4],
        );
        check(
            &[
                (Kind::Data, 1, 21, 1),
                (Kind::Index, 1, 4, 16),
                (Kind::Index, 2, 4, 4),
            ],
            &[2],
        );
        let tiny = (0..30).map(|age| (Kind::Rollup, age, 0, 1));
        check(&tiny.collect_vec(), &(0..17).collect_vec());
    }
}
