//! What may still hold one of the first rows: files to open, and row groups to read.

use std::{cmp::Reverse, collections::HashSet, pin::pin, sync::Arc};

use futures::{
    FutureExt, TryStreamExt,
    future::{Either, join_all, select},
};
use stratum_format::Group;
use stratum_model::{Entry, TimeRange};

use super::{Size, horizon::Spread, locate::Narrowing, unopened::Unopened};
use crate::{
    Result, Threshold,
    driver::open_all,
    pruner::{Candidate, Pruner, rows_of},
    top_k::{First, Top},
};

/// Bloom filters are small, and their round trip is not. So they are read for several waves at once.
const FILTERED_WAVES: usize = 8;
const FILTERED_GROUPS_MIN: Threshold = Threshold::new(32);
/// Fewer row groups are read sooner than counted. Bodies are the dearest to read, and durations to count.
const COUNTED_BODY_GROUPS_MIN: Threshold = Threshold::new(48);
const COUNTED_GROUPS_MIN: Threshold = Threshold::new(128);
const COUNTED_SPAN_GROUPS_MIN: Threshold = Threshold::new(192);
/// Opening a file and reading its filters costs about as much as this many row groups.
const GROUPS_PER_OPEN: usize = 4;
/// A wave takes no more than this for the sake of its horizon, which is a guess.
const HORIZON_GROUPS_MAX: Threshold = Threshold::new(2048);
/// Of footers that may turn out not to be needed. They take 20 ms to decode.
const AHEAD_BYTES_MAX: u64 = 2 << 20;
/// Footers say which row groups have slow spans, so finer counts can only save opening so many files.
const RECOUNTED_SPAN_FILES_MIN: Threshold = Threshold::new(512);
/// A wave takes all that is left if that is no more than half as much again. A small one never does.
const LAST_WAVE_GROUPS_MIN: Threshold = Threshold::new(32);

pub(super) struct Unread {
    pub pruner: Pruner,
    top: Top,
    files: Unopened,
    groups: Vec<Candidate>,
    /// The row groups that their bloom filters of words have let pass.
    filtered: HashSet<(u64, usize)>,
    /// Nothing below it is kept.
    bar: i64,
    /// How many files were last opened, and the row groups and rows that they had.
    last_opened: Option<[usize; 3]>,
}

impl Unread {
    /// The pruner's covered files, and these.
    pub fn new(pruner: Pruner, top: Top, files: Vec<Arc<Entry>>, groups: Vec<Candidate>) -> Self {
        Self {
            files: Unopened::new(&pruner, top, files),
            pruner,
            top,
            groups,
            filtered: HashSet::new(),
            bar: i64::MIN,
            last_opened: None,
        }
    }

    /// Drops what is below `bar`, and returns the best score that the rest could hold.
    pub fn promise_above(&mut self, bar: i64) -> Option<i64> {
        self.drop_below(bar);
        let of_groups = self.groups.iter().map(|it| self.top.promise_of_group(it));
        of_groups.chain(self.files.promise(&self.pruner)).max()
    }

    /// Holds the times of all its summarized rows.
    pub fn summarized_times(&self) -> TimeRange {
        let opened = self.groups.iter().filter(|it| it.file.summarized);
        let times = opened.fold(self.files.summarized_times(), |all, it| all.hull(it.times));
        times.intersection(self.pruner.scan.filter.bounds())
    }

    pub async fn open(&mut self, size: Size) -> Result<()> {
        let files = (self.files).take(&self.pruner, size.files, size.rows, size.horizon);
        let count = files.len();
        let mut opened = open_all(&self.pruner, files, false).try_concat().await?;
        (self.pruner.scan).log_step(format_args!(
            "opened {count} files: {} row groups",
            opened.len()
        ));
        if count > 0 {
            self.last_opened = Some([count, opened.len(), rows_of(&opened) as usize]);
        }
        self.groups.append(&mut opened);
        self.drop_below(self.bar);
        Ok(())
    }

    /// Opens as many files as a wave should need beyond those that are open, if they are like the last.
    pub async fn open_for(&mut self, size: Size) -> Result<()> {
        let by_time = self
            .last_opened
            .filter(|_| self.top.first != First::Slowest);
        let (Some([files, groups, rows]), Some(unopened)) =
            (by_time, self.files.promise(&self.pruner))
        else {
            return self.open(size).await;
        };
        let mut lacking = size;
        for group in (self.groups.iter()).filter(|it| self.top.promise_of_group(it) >= unopened) {
            lacking.groups = lacking.groups.saturating_sub(1);
            lacking.rows = lacking.rows.saturating_sub(group.row_count() as usize);
        }
        let files_for = |lacking: usize, had: usize| lacking.saturating_mul(2 * files) / had.max(1);
        let needed = files_for(lacking.groups, groups).max(files_for(lacking.rows, rows));
        lacking.files = size.files.min(needed);
        self.open(lacking).await
    }

    /// Fetches the footers of up to so many `files` until it is known whether they `are_needed`.
    pub async fn open_ahead(
        &mut self,
        files: usize,
        are_needed: impl Future<Output = Result<bool>>,
    ) -> Result<()> {
        let (next, mut bytes) = (self.files.peek(&self.pruner, files).iter(), 0);
        let fits = |file: &&Arc<Entry>| {
            bytes += u64::from(file.footer.length);
            bytes <= AHEAD_BYTES_MAX
        };
        let next = Vec::from_iter(next.take_while(fits).cloned());
        let files = next.len();
        // Whoever needs a footer will meet any error again.
        let fetching = Vec::from_iter(next.iter().map(|it| self.pruner.footer_of(it).map(drop)));
        let fetching = join_all(fetching);
        let are_needed = match select(pin!(are_needed), fetching).await {
            Either::Left((Ok(true), fetching)) => fetching.map(|_| true).await,
            Either::Left((are_needed, _)) => are_needed?,
            Either::Right((_, are_needed)) => are_needed.await?,
        };
        match are_needed && files > 0 {
            true => {
                self.open(Size {
                    files,
                    ..Size::LEAST
                })
                .await
            }
            false => Ok(()),
        }
    }

    /// Goes on with a pruner that knows more, and with what has been `counted`.
    pub fn narrow(&mut self, pruner: Pruner, counted: Option<Narrowing>) -> Result<()> {
        self.pruner = pruner;
        let (located, tiers) = counted.map(|it| (it.located, it.tiers)).unzip();
        self.pruner.scan.located = located.or(self.pruner.scan.located.take());
        self.pruner
            .narrow(&mut self.files.files, &mut self.groups)?;
        if let Some(tiers) = tiers {
            self.files.rank_by(tiers);
        }
        Ok(())
    }

    /// Bloom filters are worth their round trip if a word `is_rare` where it has been sought. Unless counts have
    /// said where it is, they also are if the wave is large and of any services: what is common in one may never
    /// occur in another. Also returns whether they ruled out most row groups.
    pub async fn next_wave(
        &mut self,
        size: Size,
        bar: i64,
        is_rare: bool,
    ) -> Result<(Vec<Candidate>, bool)> {
        self.drop_below(bar);
        let top = self.top;
        let sort =
            |groups: &mut [_]| groups.sort_by_cached_key(|it| Reverse(top.promise_of_group(it)));
        sort(&mut self.groups);
        let name = |it: &Candidate| (it.file.object.unique, it.group);
        let (mut count, mut is_mostly_absent) = (self.count(size, &self.groups), false);
        let is_located = self.pruner.scan.located.is_some() && !is_rare;
        let is_judged =
            |it: &Candidate| is_located && it.file.summarized || self.filtered.contains(&name(it));
        let is_wide = count >= FILTERED_GROUPS_MIN.get() && !self.pruner.names_services();
        if (is_rare || is_wide) && !self.groups[..count].iter().all(is_judged) {
            let ahead = self
                .groups
                .len()
                .min(count + (FILTERED_WAVES - 1) * count.min(size.groups));
            let mut passed = self
                .pruner
                .by_words(self.groups.drain(..ahead).collect())
                .await?;
            (self.pruner.scan).log_step(format_args!("bloom filters: {} of {ahead}", passed.len()));
            sort(&mut passed);
            self.filtered.extend(passed.iter().map(name));
            (count, is_mostly_absent) = (self.count(size, &passed), 2 * passed.len() < ahead);
            self.groups.splice(..0, passed);
        }
        Ok((self.groups.drain(..count).collect(), is_mostly_absent))
    }

    /// How many of these a wave takes.
    fn count(&self, size: Size, candidates: &[Candidate]) -> usize {
        let spread = |it: &Candidate| {
            Spread::new(self.top, it.times, it.wanted_times(), it.row_count().into())
        };
        let spreads = Vec::from_iter(candidates.iter().take(HORIZON_GROUPS_MAX.get()).map(spread));
        let needed = match self.files.next_tier() {
            Some(next) => candidates.partition_point(|it| self.top.promise_of_group(it) > next),
            None => Spread::needed(self.top, &spreads, size.rows, size.horizon),
        };
        match needed.min(HORIZON_GROUPS_MAX.get()).max(size.groups) {
            count if count >= LAST_WAVE_GROUPS_MIN.get() && candidates.len() / 3 * 2 <= count => {
                candidates.len()
            }
            count => count.min(candidates.len()),
        }
    }

    fn drop_below(&mut self, bar: i64) {
        let top = self.top;
        self.bar = bar;
        self.files.drop_below(&self.pruner, bar);
        let groups = self
            .groups
            .extract_if(.., |it| top.promise_of_group(it) < bar);
        let rows = groups.map(|group| u64::from(group.row_count()));
        self.pruner.scan.query.count_as_ruled_out(rows.sum());
    }

    /// Whether its unopened summarized files have so many, of any services.
    pub fn has_summarized_rows(&mut self, rows: usize) -> bool {
        (self.files).summarized_reach(&self.pruner, rows, |file| file.rows as usize)
    }

    /// Whether so much of it is summarized that counts, or finer ones if it `has_counted`, could save time.
    pub fn is_worth_counting(&mut self, has_counted: bool) -> bool {
        let groups_min = match self.top.first {
            First::Slowest if has_counted => {
                return (self.files).summarized_reach(
                    &self.pruner,
                    RECOUNTED_SPAN_FILES_MIN.get(),
                    |_| 1,
                );
            }
            First::Slowest => COUNTED_SPAN_GROUPS_MIN.get(),
            _ if self.pruner.scan.filter.reads_bodies() => COUNTED_BODY_GROUPS_MIN.get(),
            _ => COUNTED_GROUPS_MIN.get(),
        };
        let opened = self.groups.iter().filter(|it| it.file.summarized).count();
        let groups = |file: &Entry| GROUPS_PER_OPEN + file.rows as usize / Group::ROWS_MAX;
        (self.files).summarized_reach(&self.pruner, groups_min.saturating_sub(opened), groups)
    }
}
