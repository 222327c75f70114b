//! What a request's sender loses while it waits for the ack, as far as the request tells.
//!
//! A sender has a fixed number of requests in flight, so the wait for an ack caps its rate. One that
//! is at that cap sends full batches. An SDK has one in flight, queues four, and drops the rest. So its
//! acks must come as often as its batches fill, and the records' own times tell how often that is.

use std::time::Duration;

use stratum_model::Nanos;

/// The OpenTelemetry specification's default for an SDK's batch processor.
pub(crate) const SDK_BATCH_RECORDS: usize = 512;
/// What a Collector's file receiver sends at once, when nothing batches behind it.
const SMALLEST_FULL_BATCH_RECORDS: usize = 100;
/// A batch's pace is that of its last quarter, so that a burst shows in the batch in which it begins.
const PACE_PARTS: usize = 4;
/// Twice an ordinary ack on a busy cluster.
const FAST_FILL_MAX: Duration = Duration::from_secs(2);
/// A little over two versions of the catalog, unless they are hedged. It is 1,600 records a second.
const FASTEST_FILL_MAX: Duration = Duration::from_millis(320);

/// In rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// It has sent all that it had.
    Idle,
    /// It may have more to send, which it mostly keeps meanwhile.
    Busy,
    /// An SDK that would drop records if it waited for an ordinary batch.
    Fast,
    /// One that would drop them if it waited for an ordinary commit.
    Fastest,
}

/// Watches a request's records, to tell its [`Urgency`].
#[derive(Default)]
pub(crate) struct Pace {
    records: usize,
    /// When the last part of a full batch began, and when the last record was made.
    times: [Nanos; 2],
}

impl Pace {
    /// `made` is when its SDK got the record, by the sender's clock.
    pub fn count(&mut self, made: Nanos) {
        self.records += 1;
        let is_in_last_part = self.records > SDK_BATCH_RECORDS - SDK_BATCH_RECORDS / PACE_PARTS;
        self.times[usize::from(is_in_last_part)] = made;
    }

    /// An SDK speaks for one resource, so its request is one block.
    pub fn urgency(&self, blocks: usize) -> Urgency {
        let fill = Duration::from_nanos(self.times[0].abs_diff(self.times[1])) * PACE_PARTS as u32;
        match (self.records, blocks) {
            (SDK_BATCH_RECORDS, 1) if fill <= FASTEST_FILL_MAX => Urgency::Fastest,
            (SDK_BATCH_RECORDS, 1) if fill <= FAST_FILL_MAX => Urgency::Fast,
            (SMALLEST_FULL_BATCH_RECORDS.., _) => Urgency::Busy,
            _ => Urgency::Idle,
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::SECOND;

    use super::{Urgency::*, *};

    #[test]
    fn a_full_batch_is_as_urgent_as_it_was_quick_to_fill() {
        // Runs of records, each with its rate; then blocks.
        let check = |runs: &[(usize, i64)], blocks, expected| {
            let (mut pace, mut now) = (Pace::default(), 0);
            for &(records, rate) in runs {
                for _ in 0..records {
                    now += SECOND / rate;
                    pace.count(now);
                }
            }
            assert_eq!(pace.urgency(blocks), expected, "{runs:?}");
        };
        check(&[(99, 4000)], 1, Idle);
        check(&[(511, 4000)], 1, Busy);
        check(&[(512, 4000)], 2, Busy);
        check(&[(512, 200)], 1, Busy);
        check(&[(512, 1000)], 1, Fast);
        check(&[(512, 4000)], 1, Fastest);
        check(&[(380, 100), (132, 4000)], 1, Fastest);
    }
}
