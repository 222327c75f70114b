//! The rule: when records that equal stored ones are taken for a retry.
//!
//! Equal bytes alone do not make a retry. A program that logs one line twice in a millisecond sends
//! equal requests, and so do replicas of one job. Records in a row have an *identity* only if equal
//! ones could hardly be new data:
//!
//! - one of them names itself: it is a span, or a log with a `log.record.uid`; or
//! - one has a time with digits below the microsecond, and they are not one record repeated; or
//! - they have 16 different times, or 2 if their resource has a `service.instance.id`.
//!
//! Records without an identity are stored each time that they come. Those with one are left out the
//! second time. But chance can repeat an identity: milliseconds that went through a double have
//! digits below the microsecond, and replicas log their heartbeats in the same 16 seconds. So the
//! sender is told that such records were not stored, unless the match is *certain*:
//!
//! - the request has an idempotency key, or one of the records names itself; or
//! - they have 16 different times that are each over a microsecond from a whole millisecond; or
//! - they have 3 such times that are no multiple of 100 ns, the tick of Windows' clocks.
//!
//! No time counts towards that if its block shows a clock that advances by ticks, since all who read
//! such a clock within one tick get the same nanosecond. Nor does any count for a piece of a block that
//! shows how its pieces can match by chance.
//!
//! A log's time here is its observed time, if it has one.

use std::ops::{Range, RangeInclusive};

use ahash::AHashSet;
use itertools::Itertools;
use stratum_model::Nanos;

/// Replicas of a job that start together do log the same few lines in the same few milliseconds.
const TIMES_NEEDED: usize = 16;
const TIMES_NEEDED_OF_ONE_INSTANCE: usize = 2;
const NANOSECOND_TIMES_NEEDED: usize = 3;
const MICROSECOND: Nanos = 1000;
pub(crate) const MILLISECOND: Nanos = 1_000_000;
/// Kernels tick 60 to 1,000 times a second.
const TICKS: RangeInclusive<Nanos> = 900 * MICROSECOND..=17 * MILLISECOND;
/// By how much a tick differs from the next. A timer's wake-ups differ by microseconds.
const TICK_JITTER: Nanos = 20;
/// A longer gap could be whole by chance.
const FEW_TICKS: RangeInclusive<Nanos> = 1..=16;

/// A retry overlaps earlier tries at its two ends. Writers that share a clock meet here and there.
const CERTAIN_PIECES_MAX: usize = 2;

/// What the rule, and a receipt, need to know of a record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Row {
    /// The time under which it is stored.
    pub time: Nanos,
    /// The time that the rule goes by, or 0 if it has none.
    pub clock: Nanos,
    /// It stated no time, and was given that of its arrival.
    pub is_stamped: bool,
    /// A parser has made its row, which may so have a stated time even if it `is_stamped`.
    pub is_rewritten: bool,
    /// Any try of it whose id may have expired has this time and service, and its row gives back what was sent.
    pub is_findable: bool,
    pub names_itself: bool,
    /// Its id does not cover the service of its row, so another try may have been stored under another.
    pub may_change_service: bool,
    pub names_instance: bool,
    pub equals_previous: bool,
    /// See [`shows_ticks`].
    pub is_on_a_tick: bool,
}

impl Row {
    /// The times under which a try of it may be stored. A parser may correct a sent time within its
    /// millisecond, and the node that took an earlier try may not have.
    pub fn times_of_tries(&self) -> [Nanos; 2] {
        let is_corrected = !self.is_findable && self.clock / MILLISECOND == self.time / MILLISECOND;
        [self.time, if is_corrected { self.clock } else { self.time }]
    }
}

/// Whether the times of a block were read from a clock that advances by ticks. No two lie within a tick
/// of each other, and either two neighbours have the same, or they lie whole ticks apart, and not
/// always the same few. Times that are merely evenly spaced do not show that, since a sender that computes its
/// times has those too.
pub(crate) fn shows_ticks(rows: &[Row]) -> bool {
    let times = rows.iter().map(|row| row.clock).filter(|&time| time != 0);
    let is_within_a_tick = |(a, b): (Nanos, Nanos)| a != b && (a - b).abs() < *TICKS.start();
    if times.clone().tuple_windows().any(is_within_a_tick) {
        return false;
    }
    if times.clone().tuple_windows().any(|(a, b)| a == b) {
        return true;
    }
    let gaps = times.sorted_unstable().tuple_windows().map(|(a, b)| b - a);
    let gaps = gaps.collect_vec();
    let Some(least) = gaps.iter().copied().filter(|&gap| gap > 0).min() else {
        return false;
    };
    let ticks = FEW_TICKS.map(|count| least / count);
    ticks.filter(|it| TICKS.contains(it)).any(|tick| {
        let ticks = |gap: Nanos| gap.saturating_add(tick / 2) / tick;
        let is_whole = |&gap: &Nanos| {
            (gap % tick).min(tick - gap % tick) <= ticks(gap).saturating_mul(TICK_JITTER)
        };
        let counts = gaps.iter().map(|&gap| ticks(gap));
        gaps.iter().all(is_whole) && !counts.filter(|it| FEW_TICKS.contains(it)).all_equal()
    })
}

pub(crate) fn has_identity(rows: &[Row]) -> bool {
    let Some((first, rest)) = rows.split_first() else {
        return false;
    };
    let is_one_record_repeated = !rest.is_empty() && rest.iter().all(|row| row.equals_previous);
    let times_needed = if first.names_instance {
        TIMES_NEEDED_OF_ONE_INSTANCE
    } else {
        TIMES_NEEDED
    };
    let suffices =
        |row: &Row| row.names_itself || (row.clock % MICROSECOND != 0 && !is_one_record_repeated);
    rows.iter().any(suffices) || has_different_times(rows, times_needed, |time| time != 0)
}

/// For `rows` that have an identity, and came without a key.
pub(crate) fn is_certain(rows: &[Row]) -> bool {
    rows.iter().any(|row| row.names_itself) || has_certain_times(rows)
}

/// Whether a match of a block with these times, in this order, would be certain.
pub fn are_certain(times: impl IntoIterator<Item = Nanos>) -> bool {
    let rows = Vec::from_iter(times.into_iter().map(|clock| Row {
        clock,
        ..Row::default()
    }));
    has_certain_times(&rows) && !shows_ticks(&rows)
}

pub(crate) fn has_certain_times<'a>(
    rows: impl IntoIterator<Item = &'a Row, IntoIter: Clone>,
) -> bool {
    let is_fine =
        |time| (MICROSECOND + 1..MILLISECOND - MICROSECOND).contains(&(time % MILLISECOND));
    let has_nanoseconds = |time| is_fine(time) && time % 100 != 0;
    let fine_rows = rows.into_iter().filter(|row| !row.is_on_a_tick);
    has_different_times(fine_rows.clone(), NANOSECOND_TIMES_NEEDED, has_nanoseconds)
        || has_different_times(fine_rows, TIMES_NEEDED, is_fine)
}

/// Whether they would have an identity however coarse their times are.
pub(crate) fn has_many_times(rows: &[Row]) -> bool {
    has_different_times(rows, TIMES_NEEDED, |time| time != 0)
}

/// Whether a block shows that its `pieces` may equal stored ones by chance, whatever their times. One
/// that `has_twins` comes from a sender that repeats its logs to the nanosecond.
pub(crate) fn may_match_by_chance(pieces: usize, has_twins: bool) -> bool {
    has_twins || pieces > CERTAIN_PIECES_MAX
}

/// Joins `known_pairs` into runs. Those are the neighbouring rows that are neighbours in a stored
/// block too, in order. A run is a piece of that block if it has an identity by itself.
///
/// A `scattered` pair counts only if its last occurrence is known. A stored piece that has fewer of
/// them may have been cut from any of their places, so its row could cancel an equal one as well as
/// itself.
pub(crate) fn runs_of(
    mut known_pairs: Vec<Range<usize>>,
    scattered: &[(u32, u32)],
) -> impl Iterator<Item = Range<usize>> + use<> {
    let is_known = |row| (known_pairs.binary_search_by_key(&row, |it| it.start)).is_ok();
    let misplaced = scattered.iter().filter(|it| !is_known(it.1 as usize));
    let misplaced = AHashSet::from_iter(misplaced.map(|it| it.0 as usize));
    known_pairs.retain(|pair| !misplaced.contains(&pair.start));
    let join = |run: Range<usize>, pair: Range<usize>| {
        if pair.start < run.end {
            Ok(run.start..pair.end)
        } else {
            Err((run, pair))
        }
    };
    known_pairs.into_iter().coalesce(join)
}

/// Takes back from `is_matched` the equal rows that only the two sides of one stored log may have matched. An equal
/// log may be stored elsewhere, but no pair says that they are its retry.
///
/// A stored `x a y` matches both `a`s of `x a a y`, one by each of its pairs. So a log stays matched only as often as
/// it begins one of the `known_pairs`, or as often as it ends one, or once more than it follows itself. Those are
/// in order, and `twins` is as in `Identity::twins`.
pub(crate) fn spare_surplus(
    is_matched: &mut [bool],
    known_pairs: &[Range<usize>],
    twins: &[(u32, u32)],
) {
    let is_known = |start: usize, end: usize| {
        (known_pairs.binary_search_by_key(&(start, end), |it| (it.start, it.end))).is_ok()
    };
    for of_line in twins.chunk_by(|a, b| a.0 == b.0) {
        let rows = of_line.iter().map(|it| it.1 as usize);
        let rows = rows.filter(|&row| is_matched[row]).collect_vec();
        let begins = rows.iter().filter(|&&row| is_known(row, row + 2));
        let ends = (rows.iter()).filter(|&&row| row > 0 && is_known(row - 1, row + 1));
        let neighbours = rows.iter().tuple_windows();
        let follows = neighbours.filter(|&(&a, &b)| b == a + 1 && is_known(a, b + 1));
        let matches = begins.count().max(ends.count()).max(follows.count() + 1);
        for &row in rows.iter().skip(matches) {
            is_matched[row] = false;
        }
    }
}

fn has_different_times<'a>(
    rows: impl IntoIterator<Item = &'a Row>,
    needed: usize,
    counts: impl Fn(Nanos) -> bool,
) -> bool {
    let (mut seen, mut found) = ([0; TIMES_NEEDED], 0);
    let times = rows.into_iter().map(|row| row.clock);
    times.filter(|&time| counts(time)).any(|time| {
        if !seen[..found].contains(&time) {
            seen[found] = time;
            found += 1;
        }
        found == needed
    })
}
