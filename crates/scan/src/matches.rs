//! A predicate cache: which rows of a row group pass a filter, as a bit for each.
//!
//! Searching is most of a scan's work, and its outcome depends neither on the request's bounds nor on its output.
//! So the viewers of a dashboard, its refreshes, and the chart and the rows of one search all share it. A row group
//! with no match is then not fetched, and of the others only what the output reads.
//!
//! Invariant: files never change, so an entry holds for ever, but only for the times that were searched.

use arrow::buffer::BooleanBuffer;
use stratum_model::{Digest, TimeRange};
use stratum_summary::Resolution;

use crate::{
    AggregateCache, Columns, Scan, Selected, aggregate::Cached, pruner::Candidate, reducer::Batcher,
};

/// Those of a candidate's rows that pass, among the times that were `searched`.
#[derive(Clone)]
pub(crate) struct Matches {
    searched: TimeRange,
    /// By the rows of the candidate. `None` if none passes.
    pub rows: Option<BooleanBuffer>,
}

impl Cached for Matches {
    fn memory_bytes(&self) -> usize {
        self.rows.as_ref().map_or(0, |it| it.inner().capacity())
    }
}

/// The place in the cache of one candidate's matches.
pub(crate) struct MatchSlot<'a> {
    scan: &'a Scan,
    candidate: &'a Candidate,
    cache: &'a AggregateCache,
    key: Digest,
}

impl<'a> MatchSlot<'a> {
    /// `None` if the scan's matches are not cached.
    pub fn of(scan: &'a Scan, candidate: &'a Candidate) -> Option<Self> {
        let Candidate {
            file,
            group,
            rows,
            windows,
            ..
        } = candidate;
        let cache = scan.query.resources.aggregate_cache.as_ref();
        Some(Self {
            scan,
            candidate,
            cache: cache.filter(|_| windows.len() == 1)?,
            key: Digest::of((
                "matches",
                scan.filter.fingerprint()?,
                &file.object,
                group,
                rows,
            )),
        })
    }

    /// If they are known for all the `wanted` times. They may include others.
    pub fn get(&self, wanted: TimeRange) -> Option<Matches> {
        let matches = self
            .cache
            .get::<Matches>(self.key)
            .filter(|it| it.searched.covers(wanted))?;
        self.scan.counters.row_groups_from_cache.add(1);
        Some(matches)
    }

    /// The times to search for the sake of the `wanted` ones. Summaries leave to rows the ten seconds around
    /// a count's bound, and the next to ask will have another bound among those.
    pub fn times_to_search(&self, wanted: TimeRange) -> TimeRange {
        let period = |time| TimeRange::window(time, Resolution::TenSeconds.length());
        match matches!(*self.scan.batcher, Batcher::Groups(_)) && self.candidate.file.summarized {
            true => period(wanted.min).hull(period(wanted.max)),
            false => wanted,
        }
    }

    /// Takes all that pass in the `searched` times. Those of a long scan would only push others out.
    pub fn put(&self, searched: TimeRange, rows: &Selected) {
        if !searched.is_empty() && (self.candidate.is_cut() || !self.scan.query.account.is_large())
        {
            let rows = (rows.len() > 0).then(|| rows.among(&self.candidate.rows));
            let _ = self.cache.insert(self.key, Matches { searched, rows });
        }
    }
}
