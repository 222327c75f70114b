//! The first few rows, by time or by duration, with little else read.
//!
//! 1. Row groups are read in waves, the most promising first (`unread`). Each wave raises the bar (`top_k`),
//!    which rules out others. How many rows it found tells how far the next should reach (`size`, `horizon`).
//! 2. If much is left, summaries say where the matches are (`locate`). That takes as long as a wave, so the two
//!    run side by side (`counting`). A wave waits for counts only if matches are rare, or may be in any service.
//! 3. A row that leads now may yet be beaten, and its other columns are most of its cost. So a large
//!    wave only *finds* rows. A row group is read again, for whole rows, once nothing that is unread
//!    could beat its best. This is late materialization.

mod counting;
mod horizon;
mod locate;
mod size;
mod unopened;
mod unread;

use std::{mem, sync::Arc};

use futures::{
    TryStreamExt,
    future::{OptionFuture, try_join},
};
use stratum_model::{Entry, TimeRange};

use self::{
    counting::Counting,
    locate::{Locator, Unknown},
    size::{GROWTH, GROWTH_MAX, Size},
    unread::Unread,
};
use crate::{
    Reducer, Result, Threshold,
    driver::{Morsels, open_all},
    pruner::Pruner,
    top_k::{First, TopK},
};

/// Files that are opened while something else is awaited, in case they are needed.
const OPENED_AHEAD_MAX: Threshold = Threshold::new(128);
/// A few rows say little of how often others come.
const ROWS_TO_EXTRAPOLATE_MIN: usize = 8;
/// A few services' segments are counted beside the first wave if their files have fewer rows than this. Larger
/// ones cost more than the wave, which mostly makes them needless.
const EARLY_COUNTED_ROWS_MAX: usize = 400_000_000;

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
    counting: Counting<'a>,
    size: Size,
    has_asked_index: bool,
    /// How many have been read, and whether the last had few matches.
    waves: usize,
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
        Ok(Self {
            top_k,
            size: Size::first(top, &pruner),
            has_asked_index: starts_with_index || scan.filter.keys_to_look_up().is_empty(),
            waves: 0,
            is_rare: false,
            unread: Unread::new(pruner, top, files, groups),
            counting: Counting::new(Locator::new(scan, top_k)),
        })
    }

    /// Nothing that is unread is above `promise`.
    async fn read_wave<O: Reducer>(
        &mut self,
        promise: i64,
        morsels: &mut Morsels<O>,
    ) -> Result<()> {
        let (size, top_k, found_before) = (self.size_below(promise), self.top_k, self.top_k.len());
        let Self {
            unread, counting, ..
        } = self;
        let Pruner {
            scan,
            has_found_ids,
            ..
        } = unread.pruner.clone();
        let is_blind = self.waves == 0 && !has_found_ids && scan.located.is_none();
        // A few services have few files, and a word may well need those of a further wave.
        let opens_ahead = is_blind && scan.filter.reads_bodies() && unread.pruner.names_services();
        let ahead = if opens_ahead {
            OPENED_AHEAD_MAX.get().min(top_k.top.rows)
        } else {
            0
        };
        let read = async {
            unread.open_for(size).await?;
            let (wave, is_mostly_absent) =
                unread.next_wave(size, top_k.bar(), self.is_rare).await?;
            let (groups, size) = (wave.len(), self.size.of(&wave));
            morsels
                .start_wave(wave, is_blind || self.is_rare && scan.located.is_none())
                .await?;
            let is_open_ended = async { morsels.finish().await.map(|()| top_k.bar() == i64::MIN) };
            unread.open_ahead(ahead, is_open_ended).await?;
            Result::<_>::Ok((groups, size, is_mostly_absent))
        };
        let (groups, size, is_mostly_absent) = counting.beside(read).await?;
        scan.log_step(format_args!("wave: {} rows", top_k.len()));
        let (found, missing) = (top_k.len() - found_before, top_k.top.rows - top_k.len());
        self.is_rare = is_mostly_absent || missing > 0 && 2 * found <= groups;
        self.size = size.next(found, missing);
        self.waves += 1;
        Ok(())
    }

    /// Asks the index and summaries, if it is time to. Returns whether it waited for either.
    async fn narrow(&mut self, promise: i64) -> Result<bool> {
        let (pruner, top_k) = (self.unread.pruner.clone(), self.top_k);
        let (filter, wanted) = (&pruner.scan.filter, top_k.top.window(top_k.bar()));
        // The first wave of the slowest only gives a bar, and any services will do.
        let can_wait = top_k.top.first == First::Slowest && self.waves == 0 && !filter.seeks_ids();
        let asks_index = !can_wait && !mem::replace(&mut self.has_asked_index, true);
        let mut size = self.size_below(promise);
        // Only the index can tell an id from a pod, and summaries hide ids.
        let may_be_id = asks_index && filter.seeks_ids() && !filter.seeks_plain_words();
        if !may_be_id && !self.counting.is_under_way() && self.is_time_to_count() {
            self.counting.start(Unknown {
                times: self.unread.summarized_times().intersection(wanted),
                promise,
                expected: size.horizon,
                waves: self.waves,
            });
        }
        self.has_asked_index |= can_wait && self.counting.is_under_way();
        let waits =
            self.counting.is_ready() || self.counting.is_under_way() && !self.is_wave_promising();
        if !waits && !asks_index {
            return Ok(false);
        }

        let Self {
            unread, counting, ..
        } = self;
        let had_counted = counting.locator.has_counted();
        // Until it is known which services to read, most files would be opened in vain.
        let opens = !counting.is_ready() && (pruner.names_services() || had_counted);
        let counted = async {
            if opens {
                size.files = if waits {
                    size.files.max(OPENED_AHEAD_MAX.get())
                } else {
                    size.files
                };
                counting.beside(unread.open(size)).await?;
                if waits && !counting.is_ready() && !unread.is_worth_counting(had_counted) {
                    counting.abandon();
                }
            }
            OptionFuture::from(waits.then(|| counting.finish()))
                .await
                .transpose()
        };
        let indexed = OptionFuture::from(asks_index.then(|| pruner.indexed(wanted)));
        let (indexed, counted) = try_join(async { indexed.await.transpose() }, counted).await?;
        let pruner = indexed.unwrap_or(pruner);
        if pruner.has_found_ids {
            self.size = Size::first(top_k.top, &pruner);
        } else if !had_counted && self.counting.locator.sure_places() > 0 {
            self.size = Size::LEAST;
        }
        let counted = counted.flatten();
        self.is_rare &= counted.is_none();
        self.unread.narrow(pruner, counted).map(|()| true)
    }

    /// Whether the next wave may well end the search, or reads only what counts could not rule out.
    fn is_wave_promising(&self) -> bool {
        match self.top_k.top.first {
            _ if self.counting.locator.has_counted() => false,
            First::Slowest => self.waves == 0,
            _ => self.unread.pruner.names_services() && !self.is_rare && self.waves < 2,
        }
    }

    fn is_time_to_count(&mut self) -> bool {
        let (pruner, locator) = (self.unread.pruner.clone(), &self.counting.locator);
        let could_help = match self.top_k.top.first {
            _ if !locator.has_step_after(self.waves) => false,
            _ if pruner.has_found_ids && !pruner.scan.filter.seeks_plain_words() => false,
            _ if locator.has_counted() => true,
            First::Slowest => true,
            // What is common in a service is found sooner than it is counted.
            _ if self.waves > 0
                && (pruner.names_services() || !pruner.scan.filter.tests_more()) =>
            {
                self.is_rare || self.waves > 1
            }
            _ if !pruner.scan.filter.tests_more() => false,
            _ if !pruner.names_services() || locator.needs_only_terms() => true,
            _ => !self.unread.has_summarized_rows(EARLY_COUNTED_ROWS_MAX),
        };
        could_help && self.unread.is_worth_counting(locator.has_counted())
    }

    /// Of the next wave, if nothing that is unread is above `promise`.
    fn size_below(&self, promise: i64) -> Size {
        let (top, settled) = (self.top_k.top, self.top_k.count_above(promise));
        let locator = &self.counting.locator;
        if top.first == First::Slowest {
            // What counts have left is needed, but for the places that they could not judge.
            let places = locator.sure_places();
            return Size {
                groups: self.size.groups.max(GROWTH * places),
                files: self.size.files.max(GROWTH * places),
                ..self.size
            };
        }
        // With some to spare.
        let missing = (top.rows - settled) * 3 / 2 + 1 + top.rows / 8;
        let horizon = if locator.has_counted() {
            locator.horizon(promise, missing)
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
