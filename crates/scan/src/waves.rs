//! The first few rows, by time or by duration, with little else read.
//!
//! 1. Row groups are read in waves, the most promising first (`unread`). Each wave raises the bar (`top_k`),
//!    which rules out others. How many rows it found tells how far the next should reach (`horizon`).
//! 2. If matches are rare or may be in any service, and much is left, summaries say where the rest are
//!    (`locate`). Files are opened meanwhile, and counting stops once it could save less than it costs.
//! 3. A row that leads now may yet be beaten, and its other columns are most of its cost. So a large
//!    wave only *finds* rows. A row group is read again, for whole rows, once nothing that is unread
//!    could beat its best. This is late materialization.

mod horizon;
mod locate;
mod unopened;
mod unread;

use std::{pin::pin, sync::Arc};

use futures::{
    TryStreamExt,
    future::{OptionFuture, maybe_done, try_join},
};
use stratum_model::{Entry, TimeRange};

use self::{locate::Locator, unread::Unread};
use crate::{
    Reducer, Result,
    driver::{Morsels, OPENS_MAX, open_all},
    pruner::Pruner,
    top_k::{First, Top, TopK},
};

/// How many times larger a wave is than the last, when there is nothing to go by, and at most.
const GROWTH: usize = 6;
const GROWTH_MAX: usize = 48;
/// Files that are opened while something else is awaited, in case they are needed.
const OPENED_AHEAD_MAX: usize = 128;
/// A few rows say little of how often others come.
const ROWS_TO_EXTRAPOLATE_MIN: usize = 8;

/// A wave has at least so many row groups and so many rows, and first opens so many more files.
#[derive(Clone, Copy)]
struct Size {
    groups: usize,
    rows: usize,
    files: usize,
    /// It also has all that reach this score.
    horizon: i64,
}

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
        morsels.start_wave(wave).await?;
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
        if waves.narrow(promise).await? {
            continue;
        }
        let size = waves.size_below(promise);
        waves.unread.open(size).await?;
        let (wave, is_mostly_absent) = waves
            .unread
            .next_wave(size, top_k.bar(), waves.is_rare)
            .await?;
        let (groups, found_before) = (wave.len(), top_k.len());
        morsels.start_wave(wave).await?;
        try_join(morsels.finish(), waves.open_ahead()).await?;
        (waves.unread.pruner.scan).log_step(format_args!("wave: {} rows", top_k.len()));
        let is_full = top_k.len() == top_k.top.rows;
        waves.is_rare = is_mostly_absent || !is_full && 2 * (top_k.len() - found_before) <= groups;
        waves.has_searched = true;
        waves.size = waves.size.next(top_k.len(), top_k.top.rows);
    }
    morsels.reread(top_k.take_winners(i64::MIN)).await
}

/// What is carried from one wave to the next.
struct Waves<'a> {
    top_k: &'a TopK,
    unread: Unread,
    locator: Locator<'a>,
    size: Size,
    has_asked_index: bool,
    /// Whether any rows have been tested, and whether those had few matches.
    has_searched: bool,
    is_rare: bool,
}

impl<'a> Waves<'a> {
    async fn start(mut pruner: Pruner, newest: Vec<Arc<Entry>>, top_k: &'a TopK) -> Result<Self> {
        let (scan, top) = (pruner.scan.clone(), top_k.top);
        let searched_before = scan.query.coverage().rows_searched;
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
        let has_searched = scan.query.coverage().rows_searched > searched_before;
        let mut size = Size::first(top, &pruner);
        if has_searched && top.first != First::Slowest && !pruner.has_found_ids {
            // The window was the first wave.
            size.groups *= GROWTH;
        }
        Ok(Self {
            top_k,
            size,
            has_asked_index: starts_with_index || scan.filter.keys_to_look_up().is_empty(),
            has_searched,
            is_rare: top_k.len() == 0 && !pruner.has_found_ids,
            unread: Unread::new(pruner, top, files, groups),
            locator: Locator::new(scan, top_k),
        })
    }

    /// Asks the index and summaries, if it is time to, and opens files meanwhile. Returns whether it did.
    async fn narrow(&mut self, promise: i64) -> Result<bool> {
        let pruner = self.unread.pruner.clone();
        let counts = self.is_time_to_count();
        let asks_index = !self.has_asked_index
            && (counts || !pruner.names_services() || pruner.scan.filter.names_ids());
        // What no row so far has had is likelier an id than a pod, and then counts are of no use.
        let counts = counts && !(asks_index && pruner.names_services() && self.top_k.len() == 0);
        if !counts && !asks_index {
            return Ok(false);
        }
        self.has_asked_index |= asks_index;
        let wanted = self.top_k.top.window(self.top_k.bar());
        let indexed = OptionFuture::from(asks_index.then(|| pruner.indexed(wanted)));
        let (size, summarized) = (self.size_below(promise), self.unread.summarized_times());
        // Until it is known which services to read, most files would be opened in vain.
        let opens = counts && (pruner.names_services() || self.locator.has_counted());
        let is_absent = self.has_searched && self.top_k.len() == 0;

        let Self {
            unread, locator, ..
        } = self;
        let had_counted = locator.has_counted();
        let located = async {
            if !counts {
                return Ok(None);
            }
            let times = summarized.intersection(wanted);
            let mut counted = pin!(maybe_done(locator.step(
                times,
                promise,
                size.horizon,
                is_absent
            )));
            if opens {
                let size = Size {
                    files: size.files.max(OPENED_AHEAD_MAX),
                    ..size
                };
                let meanwhile = async {
                    counted.as_mut().await;
                    std::future::pending().await
                };
                tokio::select! {
                    biased;
                    () = meanwhile => {}
                    opened = unread.open(size) => opened?,
                }
                if !unread.is_worth_counting() {
                    return Ok(None);
                }
            }
            counted.as_mut().await;
            counted.take_output().expect("it is done")
        };
        let (indexed, located) = try_join(async { indexed.await.transpose() }, located).await?;
        let mut pruner = indexed.unwrap_or(pruner);
        if let Some(located) = located {
            pruner.scan.located = Some(located.into());
            self.size.rows = if had_counted { self.size.rows } else { 0 };
        }
        if pruner.has_found_ids {
            self.size = Size::first(self.top_k.top, &pruner);
        }
        self.unread.narrow(pruner).map(|()| true)
    }

    /// Opens the files that the next wave would, if there may well be one. A few services have few.
    async fn open_ahead(&mut self) -> Result<()> {
        let pruner = &self.unread.pruner;
        let is_open_ended = pruner.scan.filter.tests_more() && self.top_k.bar() == i64::MIN;
        if !is_open_ended || !pruner.names_services() {
            return Ok(());
        }
        let files = OPENED_AHEAD_MAX.min(self.top_k.top.rows);
        self.unread
            .open(Size {
                rows: 0,
                files,
                ..self.size
            })
            .await
    }

    /// What is common in a service is found sooner than it is counted, and counts would rule out none of its
    /// periods. Summaries hide ids, and could add nothing to the index.
    fn is_time_to_count(&mut self) -> bool {
        let (pruner, top_k) = (&self.unread.pruner, self.top_k);
        let could_help = match top_k.top.first {
            _ if pruner.has_found_ids && !pruner.scan.filter.seeks_plain_words() => false,
            _ if self.locator.has_counted() => true,
            First::Slowest => self.has_searched,
            _ if pruner.names_services() || !pruner.scan.filter.tests_more() => {
                self.has_searched && self.is_rare
            }
            _ => true,
        };
        could_help && !self.locator.is_done() && self.unread.is_worth_counting()
    }

    /// Of the next wave, if nothing that is unread is above `promise`.
    fn size_below(&self, promise: i64) -> Size {
        let (top, settled) = (self.top_k.top, self.top_k.count_above(promise));
        if top.first == First::Slowest {
            // What counts have left is needed, but for the places that they could not judge.
            let places = self.locator.sure_places();
            let (groups, files) = (
                self.size.groups.max(GROWTH * places),
                self.size.files.max(places),
            );
            return Size {
                groups,
                files,
                ..self.size
            };
        }
        // With some to spare.
        let missing = (top.rows - settled) * 3 / 2 + 1;
        let horizon = if self.locator.has_counted() {
            self.locator.horizon(promise, missing)
        } else if settled >= ROWS_TO_EXTRAPOLATE_MIN.max(missing / GROWTH_MAX) {
            // The better half may include rows from a clock that is ahead.
            let mut scores = self.top_k.scores();
            let middle = *scores
                .select_nth_unstable_by(settled / 2, |a, b| b.cmp(a))
                .1;
            let per_row = middle.abs_diff(promise) / settled.div_ceil(2) as u64;
            promise.saturating_sub_unsigned(per_row.saturating_mul(missing as u64))
        } else {
            i64::MAX
        };
        Size {
            horizon,
            ..self.size
        }
    }
}

impl Size {
    fn first(top: Top, pruner: &Pruner) -> Self {
        let (groups, rows, files) = match top.first {
            // An id's row groups are few, and each has a hit or two.
            _ if pruner.has_found_ids => (top.rows.clamp(8, 64), 0, OPENS_MAX),
            // Without a filter, each of these has one of the slowest, and no other has.
            First::Slowest => (top.rows.clamp(4, 256), 0, OPENS_MAX),
            // It is a guess how many rows will pass.
            _ if pruner.scan.filter.tests_more() => (8, top.rows * 200, 32),
            _ => (4, top.rows * 3, 32),
        };
        Self {
            groups,
            rows,
            files,
            horizon: i64::MAX,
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
            ..self
        }
    }
}
