//! The first few rows, by time or by duration, with little else read.
//!
//! 1. Row groups are read in waves, the most promising first. Each wave raises the bar (`top_k`),
//!    which rules out others. How many rows it found tells how large the next should be.
//! 2. If matches are rare and much is left, summaries say where the rest are (`locate`).
//! 3. A row that leads now may yet be beaten, and its other columns are most of its cost. So a large
//!    wave only *finds* rows. A row group is read again, for whole rows, once nothing that is unread
//!    could beat its best. This is late materialization.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use futures::TryStreamExt;
use stratum_format::Group;
use stratum_model::Entry;

use crate::{
    Reducer, Result,
    driver::{Morsels, OPENS_MAX, open_all},
    pruner::{Candidate, Pruner},
    top_k::{First, Top, TopK},
    unopened::Unopened,
};

/// How many times larger a wave is than the last, when there is nothing to go by, and at most.
const GROWTH: usize = 6;
const GROWTH_MAX: usize = 48;
/// Bloom filters are small, and their round trip is not. So they are read for several waves at once.
const FILTERED_WAVES: usize = 8;
const FILTERED_GROUPS_MIN: usize = 32;
/// Fewer row groups are read sooner than counted. Counts by duration are the larger.
const COUNTED_GROUPS_MIN: usize = 128;
const COUNTED_SPAN_GROUPS_MIN: usize = 192;
/// Opening a file and reading its filters costs about as much as this many row groups.
const GROUPS_PER_OPEN: usize = 4;

/// A wave has at least so many row groups and so many rows, and first opens so many more files.
#[derive(Clone, Copy)]
struct Size {
    groups: usize,
    rows: usize,
    files: usize,
}

/// What may still hold one of the first rows.
struct Unread {
    top: Top,
    files: Unopened,
    /// The most promising first.
    groups: Vec<Candidate>,
    /// The row groups that their bloom filters of words have let pass.
    filtered: HashSet<(u64, usize)>,
}

/// Reads the pruner's files, and those that the window has `left`.
pub(crate) async fn in_waves<O: Reducer>(
    mut pruner: Pruner,
    left: Vec<Arc<Entry>>,
    top_k: &TopK,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    let (top, bounds) = (top_k.top, pruner.scan.filter.bounds());
    let mut unread = Unread {
        top,
        files: Unopened::new(&pruner, top).await,
        groups: Vec::new(),
        filtered: HashSet::new(),
    };
    unread.files.add(left);
    unread.drop_below(top_k.bar(), &pruner);
    let mut size = Size::first(top, &pruner);
    // The index has done for an id what bloom filters and counts would.
    let filter = &pruner.scan.filter;
    let (mut is_rare, mut has_counted) = (!filter.names_ids(), filter.is_for_index());
    while let Some(promise) = unread.promise(&pruner) {
        morsels.reread(top_k.take_winners(promise)).await?;
        unread.open(&pruner, size.files).await?;
        let (wave, is_mostly_absent) = unread.next_wave(&pruner, size, is_rare).await?;
        let (groups, found_before) = (wave.len(), top_k.len());
        morsels.start_wave(wave).await?;
        // If its filters have shown the word to be rare, it is counted while the wave is read.
        if !is_mostly_absent {
            morsels.finish().await?;
            unread.drop_below(top_k.bar(), &pruner);
        }
        is_rare = is_mostly_absent || 2 * (top_k.len() - found_before) <= groups;
        let mut places = 0;
        if !has_counted && unread.is_worth_counting(&pruner, is_rare) {
            has_counted = true;
            // What has been read is counted too, since its rows are among the first.
            let times = unread
                .files
                .summarized
                .intersection(bounds.intersection(top.window(top_k.bar())));
            if let Some((located, count)) = pruner.scan.locate(top_k, times).await? {
                pruner.narrow(located, &mut unread.files.files, &mut unread.groups)?;
                places = count;
            }
        }
        morsels.finish().await?;
        unread.drop_below(top_k.bar(), &pruner);
        size = size.next(top_k.len(), top.rows);
        // What counts have left is needed, but for the places that they could not judge.
        size.groups = size.groups.max(GROWTH * places);
        size.files = size.files.max(places);
    }
    morsels.reread(top_k.take_winners(i64::MIN)).await?;
    morsels.finish().await
}

impl Size {
    fn first(top: Top, pruner: &Pruner) -> Self {
        let filter = &pruner.scan.filter;
        let (groups, rows, files) = match top.first {
            // An id's row groups are few, and each has a hit or two.
            _ if filter.names_ids() => (top.rows.clamp(8, 64), 0, OPENS_MAX),
            // Without a filter, each of these has one of the slowest, and no other has.
            First::Slowest => (top.rows.clamp(4, 256), 0, OPENS_MAX),
            // It is a guess how many rows will pass.
            _ if filter.tests_more() => (8, top.rows * 200, 32),
            _ => (4, top.rows * 3, 32),
        };
        Self {
            groups,
            rows,
            files,
        }
    }

    /// Large enough to finish, if matches go on as they began, with some to spare.
    fn next(self, found: usize, wanted: usize) -> Self {
        let growth = match wanted - found {
            0 => GROWTH,
            _ if found == 0 => GROWTH,
            missing => (3 * missing).div_ceil(2 * found).clamp(2, GROWTH_MAX),
        };
        Self {
            groups: self.groups.saturating_mul(growth),
            rows: self.rows.saturating_mul(growth),
            files: (self.files * growth.max(GROWTH)).min(16 * OPENS_MAX),
        }
    }

    /// How many of these it takes.
    fn count(self, candidates: &[Candidate]) -> usize {
        let mut rows = 0;
        let is_needed = |&(place, candidate): &(usize, &Candidate)| {
            let is_needed = place < self.groups || rows < self.rows;
            rows += candidate.row_count() as usize;
            is_needed
        };
        candidates.iter().enumerate().take_while(is_needed).count()
    }
}

impl Unread {
    /// The best score that it could hold. `None` if nothing is left.
    fn promise(&mut self, pruner: &Pruner) -> Option<i64> {
        let of_groups = self.groups.iter().map(|it| self.top.promise_of_group(it));
        of_groups.chain(self.files.promise(pruner)).max()
    }

    async fn open(&mut self, pruner: &Pruner, count: usize) -> Result<()> {
        let files = self.files.take(pruner, count);
        self.groups
            .extend(open_all(pruner, files, false).try_concat().await?);
        let top = self.top;
        self.groups
            .sort_by_cached_key(|it| Reverse(top.promise_of_group(it)));
        Ok(())
    }

    /// Bloom filters are worth their round trip if the word `is_rare`, or the wave is large: a word
    /// that is common in one service may never occur in another. Also returns whether they ruled out
    /// most row groups.
    async fn next_wave(
        &mut self,
        pruner: &Pruner,
        size: Size,
        is_rare: bool,
    ) -> Result<(Vec<Candidate>, bool)> {
        let name = |it: &Candidate| (it.file.object.unique, it.group);
        let (mut count, mut is_mostly_absent) = (size.count(&self.groups), false);
        let is_filtered = |it: &Candidate| self.filtered.contains(&name(it));
        if (is_rare || count >= FILTERED_GROUPS_MIN)
            && !self.groups[..count].iter().all(is_filtered)
        {
            let ahead = self.groups.len().min(FILTERED_WAVES * count);
            let mut passed = pruner
                .by_words(self.groups.drain(..ahead).collect())
                .await?;
            passed.sort_by_cached_key(|it| Reverse(self.top.promise_of_group(it)));
            self.filtered.extend(passed.iter().map(name));
            (count, is_mostly_absent) = (size.count(&passed), 2 * passed.len() < ahead);
            self.groups.splice(..0, passed);
        }
        Ok((self.groups.drain(..count).collect(), is_mostly_absent))
    }

    fn drop_below(&mut self, bar: i64, pruner: &Pruner) {
        let top = self.top;
        self.files.keep_within(pruner, top.window(bar));
        let groups = self
            .groups
            .extract_if(.., |it| top.promise_of_group(it) < bar);
        let rows = groups.map(|group| u64::from(group.row_count()));
        pruner.scan.query.count_as_ruled_out(rows.sum());
    }

    /// Whether much of it is summarized. What is common by time is found sooner than it is counted,
    /// and counts would rule out none of its periods.
    fn is_worth_counting(&mut self, pruner: &Pruner, is_rare: bool) -> bool {
        let groups_min = match self.top.first {
            First::Slowest => COUNTED_SPAN_GROUPS_MIN,
            _ if is_rare => COUNTED_GROUPS_MIN,
            _ => return false,
        };
        let opened = self.groups.iter().filter(|it| it.file.summarized).count();
        let groups = |file: &Entry| GROUPS_PER_OPEN + file.rows as usize / Group::ROWS_MAX;
        (self.files).summarized_reach(pruner, groups_min.saturating_sub(opened), groups)
    }
}
