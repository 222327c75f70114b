//! How fast a store takes rows, which decides how finely its summaries count.
//!
//! A job of late rows cannot tell that from its own. If the guess is too low, its summary lacks the finer
//! counts, and queries then scan every row of the times that those few rows are spread over.

use std::sync::Arc;

use stratum_model::{Entry, SECOND, TimeRange};

/// Of one day's data files. It is the mean over their times, or what the average row finds in its own file if that
/// is more. The mean alone is far too low when traffic has just begun, and late rows reach back an hour.
pub(crate) fn rows_per_second(files: impl Iterator<Item = Arc<Entry>>) -> f64 {
    let seconds = |it: TimeRange| (it.max.abs_diff(it.min) as f64 / SECOND as f64).max(1.0);
    let (mut rows, mut times, mut weighted_rates) = (0.0, TimeRange::EMPTY, 0.0);
    for file in files {
        let (own_rows, own_times) = (file.rows as f64, file.times.hull());
        (rows, times) = (rows + own_rows, times.hull(own_times));
        weighted_rates += own_rows * own_rows / seconds(own_times);
    }
    f64::max(rows / seconds(times), weighted_rates / rows.max(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::made_up_file;

    /// Each file has so many rows, from one second to another.
    fn rate(files: &[(u64, i64, i64)]) -> f64 {
        let file = |&(rows, first, last): &(u64, i64, i64)| {
            let (min, max) = (first * SECOND, last * SECOND);
            Arc::new(Entry {
                rows,
                times: TimeRange { min, max }.into(),
                ..made_up_file(0, 0)
            })
        };
        rows_per_second(files.iter().map(file)).round()
    }

    #[test]
    fn late_rows_do_not_hide_the_rate_of_traffic_that_has_just_begun() {
        assert_eq!(rate(&[(10_000, 0, 3590), (990_000, 3590, 3600)]), 98_010.0);
        // Files that are cut by service lie side by side.
        assert_eq!(rate(&[(36_000, 0, 3600); 5]), 50.0);
        assert_eq!(rate(&[]), 0.0);
    }
}
