//! The order of logs that have the same time, as they often do when a logger counts milliseconds.
//!
//! A flush gives its logs two columns, which merges carry along and which sort them as they arrived:
//!
//! - `_arrival` is the millisecond in which the flush began, by its node's clock. A request that is sent
//!   after another's ack gets a later one, if their nodes' clocks differ by less than an ack takes.
//! - `_place` counts the logs of one time within the flush. A lone one has none.
//!
//! Most logs with fine times have no equal, and an arrival for each would be their dearest column after
//! the text. So a log has none, and sorts last, if all of this holds: its time is no whole millisecond,
//! no other log in the flush has that time, and its resource's logs around it include an
//! earlier and a later one. It can then equal only a log that was sent out of the order of times.
//!
//! Neither column is part of a row's [`Likeness`](super::Likeness), so a retry is still known.

use stratum_model::Nanos;

use super::{Row, RowRef, Rows};
use crate::Fixed;

const MILLISECOND: Nanos = 1_000_000;

/// What a row has in the two columns.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ArrivalKey {
    pub arrival: Option<i64>,
    pub place: Option<i64>,
}

/// By batch and row, for `batches` that are in the order in which they arrived.
pub(crate) fn arrival_keys(began: Nanos, batches: &[Rows]) -> Vec<Vec<ArrivalKey>> {
    let may_have_equals = Vec::from_iter(batches.iter().map(may_have_equals_elsewhere));
    let mut keys = Vec::from_iter(
        batches
            .iter()
            .map(|it| vec![ArrivalKey::default(); it.len()]),
    );
    let mut rows = Vec::new();
    for (source, batch) in (0..).zip(batches) {
        let times = (0..).zip(batch.iter().map(Row::time));
        rows.extend(times.map(|(row, time)| RowRef { time, source, row }));
    }
    rows.sort_unstable_by_key(|row| row.time);
    for equals in rows.chunk_by_mut(|a, b| a.time == b.time) {
        sort_as_sent(equals, batches);
        let is_shared = equals.len() > 1;
        for (place, row) in (0..).zip(equals) {
            let (source, row) = (row.source as usize, row.row as usize);
            if is_shared || may_have_equals[source][row] {
                keys[source][row] = ArrivalKey {
                    arrival: Some(began / MILLISECOND),
                    place: is_shared.then_some(place),
                };
            }
        }
    }
    keys
}

/// An SDK groups a batch by logger, so its observed times can tell more than its order does. A log
/// without one keeps its place.
fn sort_as_sent(equals: &mut [RowRef], batches: &[Rows]) {
    if equals.len() == 1 {
        return;
    }
    let observed = |it: &RowRef| {
        let table = batches[it.source as usize].table();
        table.integer(Fixed::ObservedTime, it.row as usize)
    };
    equals.sort_unstable_by_key(|it| (it.source, observed(it), it.row));
    for batch in equals.chunk_by_mut(|a, b| a.source == b.source) {
        let unobserved = batch.partition_point(|it| observed(it).is_none());
        if (1..batch.len()).contains(&unobserved) {
            let in_order = batch[unobserved..].to_vec();
            batch.sort_unstable_by_key(|it| it.row);
            let places = batch.iter_mut().filter(|it| observed(it).is_some());
            places.zip(in_order).for_each(|(place, row)| *place = row);
        }
    }
}

/// For each row, whether another request may well have a log of the same time.
fn may_have_equals_elsewhere(rows: &Rows) -> Vec<bool> {
    let rows = Vec::from_iter(rows.iter().map(|row| (row.resource_identity(), row.time())));
    let blocks = rows.chunk_by(|a, b| a.0 == b.0);
    let of_blocks = blocks.flat_map(|block| {
        let times = || block.iter().map(|(_, time)| *time);
        let ends = [times().min(), times().max()];
        times().map(move |time| time % MILLISECOND == 0 || ends.contains(&Some(time)))
    });
    of_blocks.collect()
}

#[cfg(test)]
mod tests {
    use stratum_model::{Log, Signal};

    use super::*;
    use crate::RowsBuilder;

    /// Each log is a time, an observed time or -1, and whether it is an error.
    fn check(requests: &[&[(Nanos, Nanos, bool)]], expected: &[Option<i64>]) {
        let batches = Vec::from_iter(requests.iter().map(|logs| {
            let mut builder = RowsBuilder::new(Signal::Logs);
            for &(time, observed, is_error) in *logs {
                builder.push_log(&Log {
                    time,
                    observed_time: Some(observed).filter(|it| *it >= 0),
                    severity_number: if is_error { 17 } else { 9 },
                    ..Log::default()
                });
            }
            builder.finish()
        }));
        let keys = arrival_keys(0, &batches).concat();
        let places = keys
            .iter()
            .map(|it| it.arrival.map(|_| it.place.unwrap_or(0)));
        assert_eq!(Vec::from_iter(places), expected, "{requests:?}");
    }

    #[test]
    fn equal_times_are_numbered_as_they_arrived() {
        let (info, error) = ((5, 0, false), (5, 0, true));
        check(&[&[info, error], &[info]], &[Some(0), Some(1), Some(2)]);
        check(&[&[(5, 2, false), (5, 1, false)]], &[Some(1), Some(0)]);
    }

    #[test]
    fn a_log_without_an_observed_time_keeps_its_place() {
        let logs = [2, -1, 1, -1].map(|observed| (5, observed, false));
        check(&[&logs], &[Some(2), Some(1), Some(0), Some(3)]);
    }

    #[test]
    fn only_a_lone_fine_time_between_two_others_has_no_key() {
        let logs = [1, 2, 3, 3, MILLISECOND, MILLISECOND + 1].map(|time| (time, 0, false));
        check(
            &[&logs],
            &[Some(0), None, Some(0), Some(1), Some(0), Some(0)],
        );
    }
}
