//! The first few rows, by time or by duration, with little else read.
//!
//! 1. Summaries say where the rows may be, in two rounds of GETs for any range (`locate`). Meanwhile a first *wave*
//!    of row groups is read, if it may well end the search: the nearest rows of named services, or those that
//!    have no summary yet.
//! 2. The next wave takes all that reaches the score of the last wanted row, as the counts tell it (`unread`). Where
//!    they are exact, that wave is the last.
//! 3. Where they are not, it is a guess how many rows must be searched. Each wave then has as many as the yield of
//!    the one before suggests. If that is much, summaries are asked more closely first.
//! 4. A row that leads now may yet be beaten, and its other columns are most of its cost. So a large
//!    wave only *finds* rows. A row group is read again, for whole rows, once nothing that is unread
//!    could beat its best. This is late materialization. But if counts say that most of its row groups have one of the
//!    first rows, that would only cost a round.
//!
//! Invariant: only rows that have been read raise the bar (`top_k`). Counts rule out where no row can match, and
//! otherwise only order the work. So counts that are too high, as after a purge, cost a wave and never a row.

mod lists;
mod locate;
mod segments;
mod spread;
mod unread;

use std::sync::Arc;

use futures::{TryStreamExt, future::try_join};
use stratum_format::Group;
use stratum_model::{Entry, TimeRange};
use tokio::task::JoinSet;

use self::{
    lists::Lists,
    locate::Locator,
    unread::{FEW_FILES, Unread},
};
use crate::{
    Reducer, Result, Threshold,
    driver::{Morsels, open_all},
    pruner::Pruner,
    top_k::{First, TopK},
};

/// A first wave supposes that one row in so many passes a filter.
const ROWS_PER_MATCH: usize = 300;
/// It has at least so many rows. Each row group of an id has a hit or two, so those are counted instead.
const FIRST_ROWS_MIN: Threshold = Threshold::new(30_000);
const FIRST_GROUPS_OF_IDS: Threshold = Threshold::new(64);
/// How many times larger a wave is than the last, if that found nothing, and at most.
const GROWTH: f64 = 8.0;
const GROWTH_MAX: f64 = 64.0;
/// Fewer row groups are read sooner than counted.
const COUNTED_GROUPS_MIN: Threshold = Threshold::new(64);
/// Between two waves: further, by segments, and more finely.
const RECOUNTS_MAX: usize = 3;

/// The `newest` files are put to the window.
pub(crate) async fn in_waves<O: Reducer>(
    pruner: Pruner,
    mut newest: Vec<Arc<Entry>>,
    top_k: &TopK,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    // Late rows would hardly raise the bar, and the last of their files is still on its way to its home.
    // So the waves do not wait for them.
    let late = Vec::from_iter(newest.extract_if(.., |it| pruner.scan.wants_only_late_rows(it)));
    let (left, ()) = try_join(
        Box::pin(pruner.scan.ask_window(late, None, Some(top_k))),
        Box::pin(find_first_rows(pruner.clone(), newest, top_k, morsels)),
    )
    .await?;
    last_wave(&pruner, left, top_k, morsels).await
}

/// Searches `files`, and then reads whole all the rows that still lead.
pub(crate) async fn last_wave<O: Reducer>(
    pruner: &Pruner,
    files: Vec<Arc<Entry>>,
    top_k: &TopK,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    if !files.is_empty() {
        let mut wave = open_all(pruner, files, true).try_concat().await?;
        let beaten = wave.extract_if(.., |it| top_k.top.promise_of_group(it) < top_k.bar());
        (pruner.scan.query).count_as_ruled_out(beaten.map(|it| u64::from(it.row_count())).sum());
        morsels.start_wave(wave, false).await?;
        morsels.finish().await?;
    }
    morsels.reread(top_k.take_winners(i64::MIN)).await?;
    morsels.finish().await
}

/// The `newest` files are put to the window first. It returns while the last rows are still being read whole.
async fn find_first_rows<O: Reducer>(
    pruner: Pruner,
    newest: Vec<Arc<Entry>>,
    top_k: &TopK,
    morsels: &mut Morsels<O>,
) -> Result<()> {
    let mut waves = Waves::start(pruner, newest, top_k).await?;
    while let Some(promise) = waves.unread.promise_above(top_k.bar()) {
        morsels.reread(top_k.take_winners(promise)).await?;
        if !waves.narrow(promise).await? {
            waves.read_wave(promise, morsels).await?;
        }
    }
    morsels.reread(top_k.take_winners(i64::MIN)).await
}

/// What is carried from one wave to the next.
struct Waves<'a> {
    top_k: &'a TopK,
    unread: Unread,
    locator: Locator,
    /// The first count, while it is being fetched.
    lists: JoinSet<Result<Vec<Lists>>>,
    /// Whether a wave is read meanwhile.
    starts_blind: bool,
    /// How many have been read, and how often it has counted again since the last.
    waves: usize,
    recounts: usize,
    /// How much the next takes of what counts do not vouch for: rows, or for the slowest row groups.
    guess: f64,
    /// How much of that would end the search, by the last one's yield.
    needed: f64,
    /// The counts are taken to be so many times too high.
    doubt: usize,
    /// Whether most row groups of the last had no match.
    is_rare: bool,
}

impl<'a> Waves<'a> {
    async fn start(mut pruner: Pruner, newest: Vec<Arc<Entry>>, top_k: &'a TopK) -> Result<Self> {
        let (scan, top) = (pruner.scan.clone(), top_k.top);
        let unindexed = async {
            let left = scan.ask_window(newest, None, Some(top_k)).await?;
            scan.log_step(format_args!(
                "window: {} rows, {} files left",
                top_k.len(),
                left.len()
            ));
            Result::<_>::Ok([left, pruner.uncovered_files().await].concat())
        };
        let starts_with_index = scan.filter.is_for_index();
        let (files, groups) = if starts_with_index {
            let opened = async {
                open_all(&pruner, unindexed.await?, false)
                    .try_concat()
                    .await
            };
            let groups;
            (pruner, groups) = try_join(pruner.indexed(TimeRange::ALL), opened).await?;
            (Vec::new(), groups)
        } else {
            (unindexed.await?, Vec::new())
        };

        let mut unread = Unread::new(pruner, top, files, groups);
        let is_any_left = unread.promise_above(top_k.bar()).is_some();
        // Summaries hide ids, but a long word may pass for one.
        let times = match unread.pruner.has_found_ids && !scan.filter.seeks_plain_words() {
            true => TimeRange::EMPTY,
            false => unread.summarized_times(),
        };
        let locator = Locator::new(scan.clone(), top, times);
        let mut lists = JoinSet::new();
        let could_help = match top.first {
            _ if times.is_empty() => false,
            First::Slowest => scan.filter.tests_more() || !unread.has_few_files(i64::MIN),
            _ => locator.is_selective(),
        };
        if could_help && unread.has_summarized_groups(COUNTED_GROUPS_MIN.get()) {
            scan.query.account.spawn(&mut lists, locator.fetch());
        }
        let asks_index = !scan.filter.keys_to_look_up().is_empty();
        if is_any_left && asks_index && !starts_with_index {
            let indexed = unread.pruner.indexed(top.window(top_k.bar())).await?;
            unread.narrow(indexed, None).await?;
        }
        let guess = match (top.first, scan.filter.tests_more()) {
            // Each of these row groups has one of the slowest, and no other has.
            (First::Slowest, false) => top.rows,
            (First::Slowest, true) => 3 * top.rows,
            (_, false) => 3 * top.rows,
            _ if unread.pruner.has_found_ids => FIRST_GROUPS_OF_IDS.get() * Group::ROWS_MAX,
            _ => (ROWS_PER_MATCH * top.rows).max(FIRST_ROWS_MIN.get()),
        };
        let guess = guess.max(1) as f64;
        Ok(Self {
            top_k,
            unread,
            locator,
            lists,
            // The index takes as long as the count.
            starts_blind: top.first != First::Slowest && (starts_with_index || !asks_index),
            waves: 0,
            recounts: 0,
            guess,
            needed: guess,
            doubt: 1,
            is_rare: false,
        })
    }

    /// The score down to which the next wave is to read, if nothing that is unread is above `promise`.
    fn floor(&self, promise: i64) -> i64 {
        let (top, pruner) = (self.top_k.top, &self.unread.pruner);
        let floor = match self.lists.is_empty() {
            true => {
                let missing = top.rows - self.top_k.count_above(promise);
                (self.locator).horizon(promise, missing.saturating_mul(self.doubt))
            }
            false if pruner.names_services() => i64::MIN,
            // Most services lack any one term, so their summarized files wait for its counts.
            false => (top.promise(self.unread.summarized_times())).saturating_add(1),
        };
        floor.max(self.top_k.bar())
    }

    async fn read_wave<O: Reducer>(
        &mut self,
        promise: i64,
        morsels: &mut Morsels<O>,
    ) -> Result<()> {
        let (top_k, floor) = (self.top_k, self.floor(promise).min(promise));
        let (found_before, settled_before) = (top_k.len(), top_k.count_above(promise));
        let Pruner {
            scan,
            has_found_ids,
            ..
        } = self.unread.pruner.clone();
        self.unread.open_for(floor, self.guess).await?;
        let taken = (self.unread).take(floor, self.guess, self.is_rare, morsels.cheap_wave());
        let (wave, guessed) = taken.await?;
        let groups = wave.len();
        let is_blind =
            scan.located.is_none() && (self.is_rare || self.waves == 0 && !has_found_ids);
        let winning = self.locator.counted_places(floor, promise);
        match self.doubt == 1 && 4 * winning >= 3 * groups {
            true => morsels.start_whole(wave).await?,
            false => morsels.start_wave(wave, is_blind).await?,
        }
        morsels.finish().await?;
        scan.counters.waves.add(usize::from(groups > 0));
        scan.log_step(format_args!("wave: {} rows", top_k.len()));

        (self.waves, self.recounts) = (self.waves + 1, 0);
        let Some(promise) = self.unread.promise_above(top_k.bar()) else {
            return Ok(());
        };
        self.is_rare = top_k.len() < top_k.top.rows && 2 * (top_k.len() - found_before) <= groups;
        if promise < floor {
            self.doubt = self.doubt.saturating_mul(4);
            return Ok(());
        }
        let settled = top_k.count_above(promise);
        let missing = (top_k.top.rows - settled) as f64;
        let growth = match settled.saturating_sub(settled_before) {
            _ if groups == 0 || top_k.top.first == First::Slowest => GROWTH,
            0 => GROWTH.max(1.5 * missing),
            gained => (1.5 * missing / gained as f64).max(2.0),
        };
        let searched: f64 = guessed.iter().map(|it| it.rows_reaching(promise)).sum();
        let searched = searched.max(self.guess);
        (self.guess, self.needed) = (searched * growth.min(GROWTH_MAX), searched * growth);
        Ok(())
    }

    /// Takes the first count, or counts again, if it is time to. Returns whether it did.
    async fn narrow(&mut self, promise: i64) -> Result<bool> {
        let is_located = self.unread.pruner.scan.located.is_some();
        let counted = match self.lists.is_empty() {
            false if self.waves == 0 && self.starts_blind && self.floor(promise) <= promise => {
                return Ok(false);
            }
            false => self.count().await?,
            true if self.recounts == RECOUNTS_MAX => return Ok(false),
            // Segments are dear, and a first wave tells whether they are needed.
            true if self.waves == 0 && !(is_located && self.locator.has_exact_lists) => {
                return Ok(false);
            }
            true => match self.recount(self.floor(promise).min(promise)).await? {
                Some(counted) => counted,
                None => return Ok(false),
            },
        };
        self.doubt = 1;
        if counted {
            let (located, guessed) = self.locator.located();
            let mut pruner = self.unread.pruner.clone();
            pruner.scan.located = Some(located.into());
            self.unread.narrow(pruner, Some(guessed)).await?;
        }
        Ok(true)
    }

    /// False if footers have shown that too little is left for it.
    async fn count(&mut self) -> Result<bool> {
        let (mut lists, unread) = (std::mem::take(&mut self.lists), &mut self.unread);
        if self.top_k.top.first == First::Slowest
            && unread.pruner.names_services()
            && unread.has_few_files(i64::MIN)
        {
            unread.open(FEW_FILES.get()).await?;
        }
        if !unread.has_summarized_groups(COUNTED_GROUPS_MIN.get()) {
            return Ok(false);
        }
        let lists = lists.join_next().await.expect("it was spawned")??;
        self.locator.take_first(lists).await.map(|()| true)
    }

    /// Likewise. `None` if what reaches the `floor` is not worth it.
    async fn recount(&mut self, floor: i64) -> Result<Option<bool>> {
        let (unread, bar) = (&mut self.unread, self.top_k.bar());
        let needed = self.locator.worth_counting(self.needed);
        let reach = unread.reach(floor, needed);
        let groups = unread.groups_reaching(reach);
        let Some(recount) = self.locator.plan(reach, unread.summarized_times(), groups) else {
            return Ok(None);
        };
        self.recounts += 1;
        let (groups_min, mut task) = (recount.groups_min, JoinSet::new());
        let counting = self.locator.clone().recount(recount, bar);
        unread.pruner.scan.query.account.spawn(&mut task, counting);
        if unread.has_few_files(reach) {
            unread.open_reaching(reach).await?;
            let reach = unread.reach(floor, needed);
            if unread.groups_reaching(reach) < groups_min {
                self.recounts = RECOUNTS_MAX;
                return Ok(Some(false));
            }
        }
        self.locator = task.join_next().await.expect("it was spawned")??;
        Ok(Some(true))
    }
}
