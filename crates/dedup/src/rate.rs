//! Whether the cluster is quiet enough to give ids to single records.

use std::time::Duration;

/// Leaves a quarter above the 100,000 that are promised. At 1.9M a second these ids would outnumber
/// all others by nine to one.
const ROWS_PER_SECOND_MAX: f64 = 125_000.0;
/// A client that comes back sends its backlog at once, which is just when the ids are wanted. So a
/// burst must pass.
const AVERAGED_OVER: Duration = Duration::from_mins(1);

/// A moving average of the rows that the cluster commits.
#[derive(Default)]
pub struct RowRate {
    per_second: f64,
    uptime: Duration,
}

impl RowRate {
    pub fn add(&mut self, rows: u64, uptime: Duration) {
        *self = Self {
            per_second: self.at(uptime) + rows as f64 / AVERAGED_OVER.as_secs_f64(),
            uptime,
        };
    }

    pub fn allows_record_ids(&self, uptime: Duration) -> bool {
        self.at(uptime) <= ROWS_PER_SECOND_MAX
    }

    fn at(&self, uptime: Duration) -> f64 {
        self.per_second
            * (-uptime
                .saturating_sub(self.uptime)
                .div_duration_f64(AVERAGED_OVER))
            .exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_passes_but_a_high_rate_does_not() {
        let check = |rows_per_second, seconds, quiet_seconds, expected| {
            let mut rate = RowRate::default();
            (0..seconds).for_each(|second| rate.add(rows_per_second, Duration::from_secs(second)));
            assert_eq!(
                rate.allows_record_ids(Duration::from_secs(seconds + quiet_seconds)),
                expected
            );
        };
        check(100_000, 3600, 0, true);
        check(500_000, 10, 0, true);
        check(150_000, 300, 0, false);
        check(1_900_000, 5, 0, false);
        check(1_900_000, 3600, 180, true);
    }
}
