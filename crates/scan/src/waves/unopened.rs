//! The files that may hold one of the first rows, the most promising first.
//!
//! The catalog's partitions are listed only as their turn comes, so the newest rows of a month cost
//! no more to plan than those of an hour.

use std::{cmp::Reverse, sync::Arc};

use stratum_catalog::Partition;
use stratum_model::{Entry, Nanos, TimeRange};

use super::{horizon::Spread, locate::Tier};
use crate::{
    Threshold,
    pruner::Pruner,
    top_k::{First, Top},
};

/// Their footers are all held at once.
const TAKEN_MAX: Threshold = Threshold::new(1024);
/// So many take hardly longer to open than a few, and their footers say more than counts.
const TIER_FILES_MIN: Threshold = Threshold::new(192);

pub(super) struct Unopened {
    top: Top,
    bounds: TimeRange,
    /// Those that are listed, the most promising first.
    pub files: Vec<Arc<Entry>>,
    /// Those that are not, the most promising last.
    partitions: Vec<Arc<Partition>>,
    /// For the slowest, once counts have bounded them.
    tiers: Vec<Tier>,
}

impl Unopened {
    /// The pruner's covered files, and some `others`.
    pub fn new(pruner: &Pruner, top: Top, others: Vec<Arc<Entry>>) -> Self {
        let (bounds, mut partitions) = (pruner.scan.filter.bounds(), pruner.partitions());
        partitions.sort_by_cached_key(|it| rank(top, bounds, it.times));
        let mut all = Self {
            top,
            bounds,
            files: Vec::new(),
            partitions,
            tiers: Vec::new(),
        };
        all.add(others);
        all
    }

    /// Holds the times of all that are summarized.
    pub fn summarized_times(&self) -> TimeRange {
        let files = self
            .files
            .iter()
            .filter(|it| it.summarized)
            .map(|it| it.times.hull());
        let partitions = self
            .partitions
            .iter()
            .filter(|it| it.summarized)
            .map(|it| it.times);
        files
            .chain(partitions)
            .fold(TimeRange::EMPTY, TimeRange::hull)
    }

    /// The best score that any could hold. `None` if none is left.
    pub fn promise(&mut self, pruner: &Pruner) -> Option<i64> {
        let best = self.peek(pruner, 1).first()?.clone();
        Some(self.rank_of(&best).0)
    }

    /// From now on a file promises only as much as the first of these that it may have a span of.
    pub fn rank_by(&mut self, tiers: Vec<Tier>) {
        self.tiers = tiers;
        let files = std::mem::take(&mut self.files);
        self.add(files);
    }

    /// If there are tiers, the promise of the one after those that have been taken.
    pub fn next_tier(&self) -> Option<i64> {
        let best = self.files.first().map_or(i64::MIN, |it| self.rank_of(it).0);
        (!self.tiers.is_empty()).then_some(best)
    }

    /// The most promising, up to `count`.
    pub fn peek(&mut self, pruner: &Pruner, count: usize) -> &[Arc<Entry>] {
        while let Some(next) = self.partitions.last().map(|it| self.rank(it.times)) {
            // No file that is still to be listed comes before these.
            let settled = self.files.partition_point(|it| self.rank_of(it) >= next);
            if settled >= count {
                break;
            }
            let mut listed = Vec::new();
            while listed.len() < count.saturating_sub(self.files.len()).max(1)
                && let Some(partition) = self.partitions.pop()
            {
                listed.append(&mut pruner.files_of(&partition));
            }
            self.add(listed);
        }
        &self.files[..count.min(self.files.len())]
    }

    /// At least `count` of the most promising, and all that may have one of the next so many `rows` or reach
    /// the `horizon`.
    pub fn take(
        &mut self,
        pruner: &Pruner,
        count: usize,
        rows: usize,
        horizon: i64,
    ) -> Vec<Arc<Entry>> {
        if !self.tiers.is_empty() {
            let (best, seen) = (
                self.promise(pruner),
                self.peek(pruner, TAKEN_MAX.get()).len(),
            );
            let count = self.files[..seen].partition_point(|it| Some(self.rank_of(it).0) == best);
            return self
                .files
                .drain(..count.max(TIER_FILES_MIN.get().min(seen)))
                .collect();
        }
        let (top, bounds, mut seen) = (self.top, self.bounds, count.max(1));
        loop {
            let files = self.peek(pruner, seen);
            let spread = |it: &Arc<Entry>| Spread::new(top, it.times.hull(), bounds, it.rows);
            let spreads = Vec::from_iter(files.iter().map(spread));
            let needed = Spread::needed(top, &spreads, rows, horizon);
            if needed < seen || seen >= TAKEN_MAX.get() || top.first == First::Slowest {
                let count = needed.max(count).min(files.len());
                return self.files.drain(..count).collect();
            }
            seen *= 2;
        }
    }

    /// Whether the summarized files reach this `weight` together. It lists no more than it takes to tell.
    pub fn summarized_reach(
        &mut self,
        pruner: &Pruner,
        weight: usize,
        weigh: impl Fn(&Entry) -> usize,
    ) -> bool {
        let weigh = |files: &[Arc<Entry>]| -> usize {
            files
                .iter()
                .filter(|it| it.summarized)
                .map(|it| weigh(it))
                .sum()
        };
        let (mut sum, mut listed) = (weigh(&self.files), Vec::new());
        while sum < weight
            && let Some(partition) = self.partitions.pop()
        {
            let mut files = pruner.files_of(&partition);
            sum += weigh(&files);
            listed.append(&mut files);
        }
        self.add(listed);
        sum >= weight
    }

    /// Drops those that have no row which reaches `bar`.
    pub fn drop_below(&mut self, pruner: &Pruner, bar: i64) {
        let times = self.top.window(bar).intersection(self.bounds);
        let reaching = self.files.partition_point(|it| self.rank_of(it).0 >= bar);
        let beaten = self.files.split_off(reaching).into_iter();
        let files = beaten.chain(self.files.extract_if(.., |it| !it.times.overlaps(times)));
        let partitions = self
            .partitions
            .extract_if(.., |it| !it.times.overlaps(times));
        let rows = files.map(|it| it.rows).chain(partitions.map(|it| it.rows));
        pruner.scan.query.count_as_ruled_out(rows.sum());
    }

    fn add(&mut self, mut files: Vec<Arc<Entry>>) {
        if !files.is_empty() {
            files.append(&mut self.files);
            files.sort_by_cached_key(|it| Reverse(self.rank_of(it)));
            self.files = files;
        }
    }

    fn rank_of(&self, file: &Entry) -> (i64, Nanos) {
        let (promise, newest) = self.rank(file.times.hull());
        let tier = self.tiers.iter().find(|it| it.places.may_be_in(file));
        (tier.map_or(promise, |it| it.promise), newest)
    }

    fn rank(&self, times: TimeRange) -> (i64, Nanos) {
        rank(self.top, self.bounds, times)
    }
}

/// The promise of rows with these times. Among equals the newest come first, as the likeliest to be cached.
fn rank(top: Top, bounds: TimeRange, times: TimeRange) -> (i64, Nanos) {
    (top.promise(times.intersection(bounds)), times.max)
}
