//! `ORDER BY time LIMIT n`: once n rows are found, nothing beyond the last of them need be read.

use std::{cmp::Reverse, collections::BinaryHeap};

use parking_lot::Mutex;
use stratum_model::{Nanos, TimeRange};

#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct Top {
    pub rows: usize,
    /// Else the oldest.
    pub newest: bool,
}

impl Top {
    /// Higher for the times that come first. It is its own inverse.
    fn rank(self, time: Nanos) -> i64 {
        if self.newest { time } else { !time }
    }

    /// The rank of the best row that a range can hold.
    pub(crate) fn promise(self, times: TimeRange) -> i64 {
        self.rank(if self.newest { times.max } else { times.min })
    }
}

/// The best times among the matching rows seen so far.
pub(crate) struct TopK {
    top: Top,
    ranks: Mutex<BinaryHeap<Reverse<i64>>>,
}

impl TopK {
    /// For more rows the heap would cost more than it saves.
    const ROWS_MAX: usize = 1_000_000;

    pub fn new(top: Top) -> Option<Self> {
        (top.rows <= Self::ROWS_MAX).then(|| Self {
            top,
            ranks: Mutex::default(),
        })
    }

    pub fn top(&self) -> Top {
        self.top
    }

    /// The times that can still be among the first. Ties with the last leader stay in, for later
    /// sort keys to settle.
    pub fn window(&self) -> TimeRange {
        let ranks = self.ranks.lock();
        match ranks.peek().filter(|_| ranks.len() == self.top.rows) {
            Some(&Reverse(last)) if self.top.newest => TimeRange::since(last),
            Some(&Reverse(last)) => TimeRange::until(self.top.rank(last)),
            None => TimeRange::ALL,
        }
    }

    pub fn times(&self) -> Vec<Nanos> {
        self.ranks
            .lock()
            .iter()
            .map(|&Reverse(rank)| self.top.rank(rank))
            .collect()
    }

    /// Each matching row may be offered only once.
    pub fn offer(&self, times: &[Nanos]) {
        let mut offered: Vec<_> = times
            .iter()
            .map(|&time| Reverse(self.top.rank(time)))
            .collect();
        if offered.len() > self.top.rows {
            offered.select_nth_unstable(self.top.rows);
            offered.truncate(self.top.rows);
        }
        let mut ranks = self.ranks.lock();
        ranks.extend(offered);
        while ranks.len() > self.top.rows {
            ranks.pop();
        }
    }
}
