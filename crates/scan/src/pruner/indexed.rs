//! Asks the index where a scan's keys are, and only about the times for which it has files left to read.

use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use itertools::Itertools;
use stratum_format::{Key, KeyClass};
use stratum_model::{DAY, Entry, Kind, TimeRange, TimeRanges};
use stratum_plan::{
    Postings, Share,
    postings::{join_overlaps, overlaps},
};

use super::Pruner;
use crate::{
    Result, Scan,
    footer_cache::KEPT_PEERS_MAX,
    look_up::{indexes_of, look_up},
};

const DAYS_AT_ONCE_MAX: usize = 64;

impl Pruner {
    /// One that knows what the index does, and wants only the rows `within` these times.
    pub async fn indexed(&self, within: TimeRange) -> Result<Self> {
        let keys = self.scan.filter.keys_to_look_up();
        let mut narrower = Self {
            within,
            ..self.clone()
        };
        // What counts leave of a few services is read sooner than the index.
        let is_little = self.is_beside_counts() && self.names_services();
        if keys.is_empty() || is_little && !self.scan.filter.names_ids() {
            return Ok(narrower);
        }
        let mut indexes = indexes_of(&self.scan, &keys);
        if !self.scan.filter.names_ids() || self.is_beside_counts() {
            let needed = narrower.times_with_files();
            let unasked = indexes.extract_if(.., |it| !overlaps(&needed, it.times.hull()));
            narrower.unasked = Vec::from_iter(unasked.map(|index| index.times.hull()));
            join_overlaps(&mut narrower.unasked);
        }
        let in_all = indexes.len();
        narrower.with_postings(&keys, indexes, in_all).await
    }

    /// Pruners that know what the index does, and share the covered files' rows between them. For ids there
    /// is one for each day, so that a trace is read while the slowest of a month's indexes has yet to answer.
    pub fn each_indexed(&self) -> impl Stream<Item = Result<Self>> + Unpin {
        let keys: Arc<[Key]> = self.scan.filter.keys_to_look_up().into();
        if keys.is_empty() || !self.scan.filter.names_ids() || self.is_beside_counts() {
            return stream::once(self.indexed(TimeRange::ALL)).boxed();
        }
        let day_of = |index: &Arc<Entry>| TimeRange::window(index.times.hull().min, DAY);
        let days = indexes_of(&self.scan, &keys)
            .into_iter()
            .into_group_map_by(day_of);
        let stretches = Vec::from_iter(days.into_iter().flat_map(apart_from_newest));
        let at_once = stretches.len().clamp(1, DAYS_AT_ONCE_MAX);
        let in_all = stretches.iter().map(|it| it.1.len()).sum();
        let newest_first = stretches.into_iter().sorted_by_key(|it| it.0).rev();
        let each = newest_first.map(|(within, indexes)| {
            let (of_day, keys) = (
                Self {
                    within,
                    ..self.clone()
                },
                keys.clone(),
            );
            async move { of_day.with_postings(&keys, indexes, in_all).await }
        });
        stream::iter(each.collect_vec())
            .buffer_unordered(at_once)
            .boxed()
    }

    /// Whether it reads only the rows that counts leave, which are of few times.
    fn is_beside_counts(&self) -> bool {
        matches!(self.scan.share, Share::Besides(..) | Share::BesidesBoth(..))
            || self.scan.listed_files.is_some()
    }

    /// The times at which a file that it lists may have a wanted row. In order, and apart.
    fn times_with_files(&self) -> Vec<TimeRange> {
        let with_files = (self.wanted_partitions())
            .filter(|(partition, times)| partition.files_in(*times).any(|it| self.is_listed(it)));
        let mut times = Vec::from_iter(with_files.map(|(_, times)| times));
        join_overlaps(&mut times);
        times
    }

    /// `indexes` must be all that have the `keys` of any wanted row. The scan asks so many `in_all`.
    async fn with_postings(
        self,
        keys: &[Key],
        indexes: Vec<Arc<Entry>>,
        in_all: usize,
    ) -> Result<Self> {
        let Scan { query, filter, .. } = &self.scan;
        // Until the index has answered, any row may be left to search.
        let stored = (query.snapshot).totals_of(&query.tenant, filter.signal, Kind::Data);
        let count = indexes.len();
        let rows = stored.rows.div_ceil(in_all.max(1) as u64) * count as u64;
        query.count_as_left(rows);
        let found = look_up(&self.scan, keys, indexes, in_all).await?;
        self.scan.log_step(format_args!("asked {count} indexes"));
        query.count_as_ruled_out(rows);

        let postings = filter.condition.postings(&found.postings);
        let mut possible_times: Vec<_> = match &postings {
            Postings::Anywhere => vec![TimeRange::ALL],
            Postings::Only(services) => services.values().flatten().copied().collect(),
        };
        possible_times.extend(found.blind.iter().map(TimeRanges::hull));
        join_overlaps(&mut possible_times);
        let is_exact = |(key, postings): (&Key, &Postings)| {
            key.class() != KeyClass::Trait
                || matches!(postings, Postings::Only(it) if it.is_empty())
        };
        Ok(Self {
            has_found_ids: filter.seeks_ids() && found.postings.iter().all(is_exact),
            indexed_postings: postings.into(),
            blind: found.blind,
            possible_times,
            ..self
        })
    }
}

/// Cuts a day after the last of its small parts, which are read from the bucket. The newer indexes are mostly
/// at hand, and their rows need not wait.
fn apart_from_newest(
    (day, indexes): (TimeRange, Vec<Arc<Entry>>),
) -> Vec<(TimeRange, Vec<Arc<Entry>>)> {
    let small = indexes.iter().filter(|it| it.part.peers() > KEPT_PEERS_MAX);
    let last = small.map(|it| it.times.hull().max).max();
    let older = day.intersection(TimeRange::until(last.unwrap_or(day.max)));
    let with_indexes = |times: TimeRange| {
        let own = indexes
            .iter()
            .filter(|it| !times.is_empty() && it.times.overlaps(times));
        Some((times, Vec::from_iter(own.cloned()))).filter(|it| !it.1.is_empty())
    };
    let both = [older, day.without(older)[1]];
    both.into_iter().filter_map(with_indexes).collect()
}
