//! The files that may hold one of the first rows, the most promising first.
//!
//! The catalog's partitions are listed only as their turn comes, so the newest rows of a month cost
//! no more to plan than those of an hour.

use std::{cmp::Reverse, sync::Arc};

use stratum_catalog::Partition;
use stratum_model::{Entry, Nanos, TimeRange};

use crate::{pruner::Pruner, top_k::Top};

pub(crate) struct Unopened {
    top: Top,
    bounds: TimeRange,
    /// Those that are listed, the most promising first.
    pub files: Vec<Arc<Entry>>,
    /// Those that are not, the most promising last.
    partitions: Vec<Arc<Partition>>,
    /// Holds the times of all the summarized files that there were at first.
    pub summarized: TimeRange,
}

impl Unopened {
    pub async fn new(pruner: &Pruner, top: Top) -> Self {
        let (bounds, mut partitions) = (pruner.scan.filter.bounds(), pruner.partitions());
        partitions.sort_by_cached_key(|it| rank(top, bounds, it.times));
        let summarized = partitions.iter().filter(|it| it.summarized);
        let mut all = Self {
            top,
            bounds,
            files: Vec::new(),
            summarized: summarized.fold(TimeRange::EMPTY, |all, it| all.hull(it.times)),
            partitions,
        };
        all.add(pruner.uncovered_files().await);
        all
    }

    /// The best score that any could hold. `None` if none is left.
    pub fn promise(&mut self, pruner: &Pruner) -> Option<i64> {
        let best = self.peek(pruner, 1).first()?.times.hull();
        Some(self.rank(best).0)
    }

    /// The most promising, up to `count`.
    pub fn peek(&mut self, pruner: &Pruner, count: usize) -> &[Arc<Entry>] {
        while let Some(next) = self.partitions.last().map(|it| self.rank(it.times)) {
            // No file that is still to be listed comes before these.
            let settled = self
                .files
                .partition_point(|it| self.rank(it.times.hull()) >= next);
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

    pub fn take(&mut self, pruner: &Pruner, count: usize) -> Vec<Arc<Entry>> {
        let count = self.peek(pruner, count).len();
        self.files.drain(..count).collect()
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

    /// Drops those that have no row within `times`.
    pub fn keep_within(&mut self, pruner: &Pruner, times: TimeRange) {
        let times = times.intersection(self.bounds);
        let files = self.files.extract_if(.., |it| !it.times.overlaps(times));
        let partitions = self
            .partitions
            .extract_if(.., |it| !it.times.overlaps(times));
        let rows = files.map(|it| it.rows).chain(partitions.map(|it| it.rows));
        pruner.scan.query.count_as_ruled_out(rows.sum());
    }

    pub fn add(&mut self, mut files: Vec<Arc<Entry>>) {
        if !files.is_empty() {
            files.append(&mut self.files);
            files.sort_by_cached_key(|it| Reverse(self.rank(it.times.hull())));
            self.files = files;
        }
    }

    fn rank(&self, times: TimeRange) -> (i64, Nanos) {
        rank(self.top, self.bounds, times)
    }
}

/// The promise of rows with these times. Among equals the newest come first, as the likeliest to be cached.
fn rank(top: Top, bounds: TimeRange, times: TimeRange) -> (i64, Nanos) {
    (top.promise(times.intersection(bounds)), times.max)
}
