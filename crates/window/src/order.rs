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
        let stored = Vec::from_iter(times);
        let stored_rows = rows_by_time(&stored);
        let times = Vec::from_iter(stored_rows.iter().map(|&it| stored[usize::from(it)]));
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

/// Numbers sort sooner than pairs, so each is a time above its row, if it fits.
fn rows_by_time(times: &[Nanos]) -> Vec<u16> {
    let first = times.iter().copied().min().unwrap_or_default();
    let offsets = times.iter().map(|it| it.abs_diff(first));
    if offsets.clone().any(|it| it.leading_zeros() < u16::BITS) {
        let mut rows = Vec::from_iter((0..u16::MAX).take(times.len()));
        rows.sort_unstable_by_key(|&row| times[usize::from(row)]);
        return rows;
    }
    let mut rows = Vec::from_iter(
        offsets
            .zip(0..)
            .map(|(offset, row)| offset << u16::BITS | row),
    );
    rows.sort_unstable();
    Vec::from_iter(rows.iter().map(|&it| it as u16))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn rows_are_in_order_however_far_apart_their_times(
            times in prop::collection::vec(any::<i64>(), 0..50),
            shift in 0..64,
        ) {
            let mut times = Vec::from_iter(times.iter().map(|it| it >> shift));
            let order = Order::new(times.iter().copied());
            prop_assert_eq!(&order.sorted(&times)[..], &order.times()[..]);
            times.sort_unstable();
            prop_assert_eq!(&times[..], &order.times()[..]);
        }
    }
}
