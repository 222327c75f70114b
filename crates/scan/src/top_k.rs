//! `ORDER BY time LIMIT n`, or by duration: once n rows are found, nothing beyond the last of them
//! need be read.
//!
//! A row's *score* is higher the earlier it comes in the answer. The nth best score so far is *the
//! bar*, and the best that a file or a row group could hold is its *promise*.

use std::{cmp::Reverse, collections::BinaryHeap};

use arrow::array::{Array, Int64Array};
use parking_lot::Mutex;
use stratum_format::Fixed;
use stratum_model::{Span, TimeRange};
use stratum_plan::{ScanRequest, summaries::Bound};

use crate::{Threshold, pruner::Candidate};

/// For more rows the heap would cost more than it saves.
const ROWS_MAX: Threshold = Threshold::new(1_000_000);

/// Which rows come first, and how many are wanted.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Top {
    pub rows: usize,
    pub first: First,
    /// The score of a span without a duration: the best or the worst.
    pub null_score: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum First {
    Newest,
    Oldest,
    Slowest,
}

impl Top {
    pub fn of(request: &ScanRequest) -> Option<Self> {
        let (rows, first, nulls_lead) = match request.first_by_time() {
            Some((rows, true)) => (rows, First::Newest, false),
            Some((rows, false)) => (rows, First::Oldest, false),
            None => request.slowest().map(|it| (it.0, First::Slowest, it.1))?,
        };
        let null_score = if nulls_lead { i64::MAX } else { i64::MIN };
        (rows <= ROWS_MAX.get()).then_some(Self {
            rows,
            first,
            null_score,
        })
    }

    /// The one that is scored.
    pub fn column(self) -> Fixed {
        match self.first {
            First::Newest | First::Oldest => Fixed::Time,
            First::Slowest => Fixed::Duration,
        }
    }

    /// Of a value of that column. It is its own inverse.
    pub fn score(self, value: i64) -> i64 {
        match self.first {
            First::Newest | First::Slowest => value,
            First::Oldest => !value,
        }
    }

    /// Of a row of that column.
    pub fn score_at(self, values: &Int64Array, row: usize) -> i64 {
        match values.is_valid(row) {
            true => self.score(values.value(row)),
            false => self.null_score,
        }
    }

    /// Of all its rows.
    pub fn scores(self, values: &Int64Array) -> impl Iterator<Item = i64> {
        (0..values.len()).map(move |row| self.score_at(values, row))
    }

    /// The times of the rows that reach `bar`.
    pub fn window(self, bar: i64) -> TimeRange {
        match self.first {
            First::Newest => TimeRange::since(bar),
            First::Oldest => TimeRange::until(!bar),
            First::Slowest => TimeRange::ALL,
        }
    }

    /// The times of the rows that do not beat `score`.
    pub fn up_to(self, score: i64) -> TimeRange {
        match self.first {
            First::Newest => TimeRange::until(score),
            First::Oldest => TimeRange::since(!score),
            First::Slowest => TimeRange::ALL,
        }
    }

    /// Of rows with these times.
    pub fn promise(self, times: TimeRange) -> i64 {
        match self.first {
            First::Newest => times.max,
            First::Oldest => !times.min,
            First::Slowest => i64::MAX,
        }
    }

    /// Of rows that summaries have bounded.
    pub fn promise_within(self, bound: Bound) -> i64 {
        match self.first {
            First::Slowest => bound.longest,
            _ => self.promise(bound.times),
        }
    }

    pub fn promise_of_group(self, candidate: &Candidate) -> i64 {
        match &candidate.durations {
            Some(stored) if self.first == First::Slowest => {
                candidate
                    .longest
                    .min(match Span::known_duration(*stored.start()) {
                        Some(_) => *stored.end(),
                        None => self.null_score.max(*stored.end()),
                    })
            }
            _ => self.promise(candidate.wanted_times()),
        }
    }
}

/// The best scores among the matching rows seen so far.
pub(crate) struct TopK {
    pub top: Top,
    state: Mutex<State>,
}

struct State {
    scores: BinaryHeap<Reverse<i64>>,
    /// Enough rows are known to reach this, whether or not they have been seen.
    floor: i64,
    /// Matching rows whose other columns have not been read, by row group, with their best score.
    matches: Vec<(Candidate, i64)>,
}

impl TopK {
    pub fn new(top: Top) -> Self {
        let state = State {
            scores: BinaryHeap::new(),
            floor: i64::MIN,
            matches: Vec::new(),
        };
        Self {
            top,
            state: state.into(),
        }
    }

    /// Rows that tie with it stay in, for later sort keys to settle.
    pub fn bar(&self) -> i64 {
        let state = self.state.lock();
        match state.scores.peek() {
            Some(&Reverse(last)) if state.scores.len() == self.top.rows => last.max(state.floor),
            _ => state.floor,
        }
    }

    /// Enough matching rows have been read elsewhere that reach `bar`.
    pub fn raise_bar(&self, bar: i64) {
        let mut state = self.state.lock();
        state.floor = state.floor.max(bar);
    }

    /// How many of its rows are above `score`.
    pub fn count_above(&self, score: i64) -> usize {
        self.state
            .lock()
            .scores
            .iter()
            .filter(|it| it.0 > score)
            .count()
    }

    /// How many rows it has, up to those that are wanted.
    pub fn len(&self) -> usize {
        self.state.lock().scores.len()
    }

    pub fn scores(&self) -> Vec<i64> {
        self.state.lock().scores.iter().map(|it| it.0).collect()
    }

    /// Each matching row may be offered only once.
    pub fn offer(&self, scores: impl IntoIterator<Item = i64>) {
        let mut offered: Vec<_> = scores.into_iter().map(Reverse).collect();
        if offered.len() > self.top.rows {
            offered.select_nth_unstable(self.top.rows);
            offered.truncate(self.top.rows);
        }
        let scores = &mut self.state.lock().scores;
        scores.extend(offered);
        while scores.len() > self.top.rows {
            scores.pop();
        }
    }

    /// Remembers where rows are that have been offered, and the `best` of their scores.
    pub fn keep(&self, rows: Candidate, best: i64) {
        self.state.lock().matches.push((rows, best));
    }

    /// The row groups that surely have a row of the answer, if no unread row beats `promise`.
    pub fn take_winners(&self, promise: i64) -> Vec<Candidate> {
        let bar = self.bar();
        let matches = &mut self.state.lock().matches;
        matches.retain(|(_, best)| *best >= bar);
        let winners = matches.extract_if(.., |(_, best)| *best >= promise);
        winners.map(|(rows, _)| rows).collect()
    }
}
