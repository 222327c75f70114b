//! Counts the files that await merging, and so knows which days need no thought.
//!
//! The policy treats each day by itself, and of thirty only one or two change. So a day is counted
//! again only once its entries have changed, or a new day has begun, which ends one and lets
//! setbacks lapse.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::Mutex;
use stratum_catalog::{Fingerprint, Snapshot};
use stratum_model::{DAY, Entry, Nanos, ObjectName, Signal, Tenant, TimeRange};

use crate::{
    Config,
    policy::{self, Limits, Observer, Setbacks},
};

/// Of a stream's flushed files that nobody is merging, the policy sees only the oldest. This is
/// more than a compactor can start on, and keeps a plan as quick after an outage as before it.
const FLUSHED_PLANNED_MAX: usize = 64 * Limits::INPUTS_MAX;

type Counts = HashMap<(Tenant, Signal, TimeRange), Count>;

struct Count {
    /// The day's entries, and the day on which they were counted.
    basis: (Fingerprint, Nanos),
    files: usize,
    set_aside: Vec<ObjectName>,
}

pub(crate) struct Backlog {
    limits: Limits,
    counts: Mutex<Counts>,
}

/// What has work left among the objects of one tenant and signal.
struct Stream<'a> {
    tenant: &'a Tenant,
    signal: Signal,
    /// Each with how many of its files.
    days: Vec<(TimeRange, usize)>,
}

impl Stream<'_> {
    fn uncovered(&self, snapshot: &Snapshot) -> impl Iterator<Item = Arc<Entry>> {
        snapshot.uncovered(self.tenant, self.signal, TimeRange::ALL)
    }
}

/// The files of one stream that await their first merge, as far as the policy sees them.
pub(crate) fn oldest_flushed(
    snapshot: &Snapshot,
    tenant: &Tenant,
    signal: Signal,
    observer: &impl Observer,
) -> Vec<Arc<Entry>> {
    let mut free = 0;
    let has_room = |file: &Arc<Entry>| {
        free += usize::from(!observer.is_taken(file));
        free <= FLUSHED_PLANNED_MAX
    };
    let files = snapshot.uncovered(tenant, signal, TimeRange::ALL);
    files.take_while(has_room).collect()
}

impl Backlog {
    /// For a compactor with this configuration.
    pub fn new(config: Config) -> Self {
        Self {
            limits: Limits::within(config.memory_bytes),
            counts: Mutex::default(),
        }
    }

    /// How many files are being merged or have yet to be, if nothing more is written. Unreadable
    /// ones stay in the count, and those that a setback has set aside do not.
    pub fn count(&self, snapshot: &Snapshot, now: Nanos) -> usize {
        let of_stream = |stream: Stream| {
            let merged: usize = stream.days.iter().map(|(_, files)| files).sum();
            merged
                + policy::backlog(
                    &stream.uncovered(snapshot).collect::<Vec<_>>(),
                    now,
                    self.limits,
                )
        };
        self.streams(snapshot, now).into_iter().map(of_stream).sum()
    }

    /// For each tenant and signal, the objects that are worth showing to the policy.
    pub(crate) fn unsettled(
        &self,
        snapshot: &Snapshot,
        now: Nanos,
        observer: &impl Observer,
    ) -> Vec<Vec<Arc<Entry>>> {
        let of_stream = |stream: Stream| {
            let mut files = oldest_flushed(snapshot, stream.tenant, stream.signal, observer);
            files.extend(
                stream
                    .days
                    .iter()
                    .flat_map(|(day, _)| snapshot.of_day(stream.tenant, stream.signal, *day)),
            );
            files
        };
        self.streams(snapshot, now)
            .into_iter()
            .map(of_stream)
            .collect()
    }

    /// The objects that setbacks have set aside. `streams` are what [`Self::unsettled`] just returned.
    pub(crate) fn set_aside(&self, streams: &[Vec<Arc<Entry>>], now: Nanos) -> HashSet<ObjectName> {
        let counts = self.counts.lock();
        let of_days = counts.values().flat_map(|count| &count.set_aside).cloned();
        of_days
            .chain(self.set_aside_among(streams.iter().flatten(), now))
            .collect()
    }

    fn set_aside_among<'a>(
        &self,
        entries: impl Iterator<Item = &'a Arc<Entry>>,
        now: Nanos,
    ) -> Vec<ObjectName> {
        let setbacks = Setbacks::new(self.limits, now);
        let set_aside = entries.filter(|entry| setbacks.is_set_aside(entry));
        set_aside.map(|entry| entry.object.clone()).collect()
    }

    fn streams<'a>(&self, snapshot: &'a Snapshot, now: Nanos) -> Vec<Stream<'a>> {
        let mut counts = self.counts.lock();
        let mut earlier = std::mem::take(&mut *counts);
        let mut of_stream = |tenant: &'a Tenant, signal| {
            let mut days = Vec::new();
            for (day, fingerprint) in snapshot.days(tenant, signal) {
                let (key, basis) = (
                    (tenant.clone(), signal, day),
                    (fingerprint, now.div_euclid(DAY)),
                );
                let known = earlier.remove(&key).filter(|count| count.basis == basis);
                let count = known.unwrap_or_else(|| {
                    let entries = Vec::from_iter(snapshot.of_day(tenant, signal, day));
                    Count {
                        basis,
                        files: policy::backlog(&entries, now, self.limits),
                        set_aside: self.set_aside_among(entries.iter(), now),
                    }
                });
                days.extend((count.files > 0).then_some((day, count.files)));
                counts.insert(key, count);
            }
            Stream {
                tenant,
                signal,
                days,
            }
        };
        snapshot
            .tenants()
            .flat_map(|tenant| Signal::ALL.map(|signal| of_stream(tenant, signal)))
            .collect()
    }
}
