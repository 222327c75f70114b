//! A block's rows in order of time.

use std::ops::Range;

use arrow::buffer::ScalarBuffer;
use stratum_model::{Nanos, TimeRange};

use crate::lists::{gallop, inverse};

/// Each row's time, and where the file has it. Every other part has its rows in this order.
pub struct Order {
    times: ScalarBuffer<Nanos>,
    /// Each row's number in the file, counted from the block's first row group.
    stored_rows: Vec<u16>,
    /// The reverse. The file has its rows by service, so these are too.
    by_stored_row: Vec<u16>,
}

impl Order {
    /// Takes the times in the order of the file.
    pub(crate) fn new(times: impl Iterator<Item = Nanos>) -> Self {
        let mut rows = Vec::from_iter(times.zip(0..u16::MAX));
        rows.sort_unstable_by_key(|&(time, _)| time);
        let (times, stored_rows): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        Self {
            times: times.into(),
            by_stored_row: inverse(&stored_rows),
            stored_rows,
        }
    }

    /// In order.
    pub fn times(&self) -> &ScalarBuffer<Nanos> {
        &self.times
    }

    /// The rows of these times.
    pub fn rows_in(&self, times: TimeRange) -> Range<usize> {
        let start = gallop(&self.times, |&time| time < times.min);
        match self.times.last() {
            Some(&last) if last > times.max => start..self.end_of_run(start, times.max),
            _ => start..self.times.len(),
        }
    }

    /// The first row from `row` on that is later than `time`.
    pub fn end_of_run(&self, row: usize, time: Nanos) -> usize {
        row + gallop(&self.times[row..], |&other| other <= time)
    }

    pub(crate) fn stored_row(&self, row: usize) -> u32 {
        self.stored_rows[row].into()
    }

    pub(crate) fn rows_stored_at(&self, stored: Range<usize>) -> &[u16] {
        &self.by_stored_row[stored]
    }

    /// Takes a value for each row, in the order of the file.
    pub(crate) fn sorted<T: Copy>(&self, stored: &[T]) -> Vec<T> {
        Vec::from_iter(self.stored_rows.iter().map(|&it| stored[usize::from(it)]))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        size_of_val(&self.times[..]) + 2 * size_of_val(&self.stored_rows[..])
    }
}
