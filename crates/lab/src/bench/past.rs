//! Weeks of records that are in the store without having been sent to it, as `stratum-past` makes
//! them.
//!
//! Nearly all of that time is far thinner than the real company's. That would make a range's edges
//! cheap, since they are read row by row. So a few *dense stretches* have the true rate, and each
//! bound of a range is moved into the nearest.

use std::ops::Range;

use crate::kestrel::{Dice, Service, Stream};

const DAY: i64 = 86_400_000_000_000;

/// What the crowd and the oracle must know of it. Times are nanoseconds since 1970.
#[derive(Clone, Debug)]
pub struct Past {
    pub start: i64,
    /// Live records, which have the true rate, begin here.
    pub end: i64,
    /// All of its records.
    pub streams: Vec<Stream>,
    /// Those in which old ids are looked for.
    pub two_weeks: Vec<Stream>,
    /// The newest first, each with one of its streams.
    pub dense: Vec<(Range<i64>, Stream)>,
    /// Its last day has all of this service's records.
    pub median: Service,
}

impl Past {
    /// A range ends within the last day, so that another dense stretch lies less than a day before.
    pub(super) fn dense_end_near(&self, time: i64) -> i64 {
        self.nearest(time, |stretch| stretch.start > self.end - DAY / 2)
    }

    /// All that is stored begins where the past does.
    pub(super) fn dense_start_near(&self, time: i64, end: i64) -> i64 {
        if time <= self.start {
            return time;
        }
        self.nearest(time, |stretch| stretch.end <= end)
    }

    /// Nearest by the ratio of their ages. As `time` moves on, so does the result, a little more slowly:
    /// a dashboard that refreshes every 30 s must not come back to a period that it has cached.
    fn nearest(&self, time: i64, is_allowed: impl Fn(&Range<i64>) -> bool) -> i64 {
        let age = |time: i64| ((self.end - time) as f64).ln();
        let distance = |stretch: &Range<i64>| (age(stretch.start) - age(time)).abs();
        let stretches = self.dense.iter().map(|(stretch, _)| stretch);
        stretches
            .filter(|stretch| time < self.end && is_allowed(stretch))
            .min_by(|a, b| distance(a).total_cmp(&distance(b)))
            .map_or(time, |it| {
                it.start + (time / 6 * 5).rem_euclid(it.end - it.start)
            })
    }

    /// A slice that someone could have seen in a range that ends at `end`. `recent` has the first
    /// live records.
    pub(super) fn seen_before<'a>(
        &'a self,
        end: i64,
        recent: &'a Stream,
        dice: &mut Dice,
    ) -> (&'a Stream, u64) {
        let dense = (self.dense.iter()).find(|(stretch, _)| stretch.contains(&end));
        let stream = dense.map_or(recent, |(_, stream)| stream);
        (stream, dice.below(stream.slices()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_move_into_the_nearest_dense_stretch_and_stay_in_order() {
        let (end, second) = (100 * DAY, 1_000_000_000);
        let ago = |seconds: i64| end - seconds * second;
        let stretch = |age| (ago(age)..ago(age - 10), Stream::live(1, 1, 0));
        let past = Past {
            start: end - 30 * DAY,
            end,
            streams: Vec::new(),
            two_weeks: Vec::new(),
            dense: [900, 3_600, 86_400].map(stretch).into(),
            median: Service(0),
        };
        // Seconds ago: the start and the end that are asked for, and the start that they get.
        for (start, end, moved) in [
            (858, 0, 895),
            (852, 0, 900),
            (3_000, 0, 3_600),
            (1_794, 895, 3_595),
            (600_000, 0, 86_400),
            (30 * 86_400, 0, 30 * 86_400),
            (-5, -100, -5),
        ] {
            assert_eq!(past.dense_start_near(ago(start), ago(end)), ago(moved));
        }
        assert_eq!(past.dense_end_near(ago(90_000)), ago(3_600));
    }

    #[test]
    fn each_refresh_of_a_dashboard_begins_in_another_period() {
        let (end, second) = (100 * DAY, 1_000_000_000);
        let start = end - 3_600 * second;
        let past = Past {
            start: end - 30 * DAY,
            end,
            streams: Vec::new(),
            two_weeks: Vec::new(),
            dense: vec![(start..start + 60 * second, Stream::live(1, 1, 0))],
            median: Service(0),
        };
        for opened in 0..72 {
            let [a, b, c] = [0, 30, 60].map(|later| {
                let passed = (opened + later) * second;
                past.dense_start_near(start + passed, end + passed) / (10 * second)
            });
            assert!(a != b && b != c && a != c, "{opened}: {a} {b} {c}");
        }
    }
}
