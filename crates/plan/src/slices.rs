//! Cuts a request's times into slices of about equal rows, for several nodes to scan one each.
//!
//! The slices are ranges that meet end to end, and the first and the last are open-ended. So every
//! row is in exactly one, however wrong the guess at where the rows are.

use stratum_model::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange};

/// Any number of nodes up to a dozen gets nearly equal shares of so many.
const PARTS: usize = 120;
/// Files, rollups and summaries end at multiples of these.
const ROUND: [Nanos; 5] = [DAY, HOUR, 10 * MINUTE, MINUTE, SECOND];

/// The times, in order, at which one part of a table's rows ends and the next begins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimeCuts(pub Vec<Nanos>);

impl TimeCuts {
    /// Takes the times and the rows of each file, which it supposes to be spread evenly.
    pub fn of(wanted: TimeRange, files: impl IntoIterator<Item = (TimeRange, u64)>) -> Self {
        // At which times the rows in a nanosecond change, and by how many.
        let (mut changes, mut total) = (Vec::new(), 0.0);
        let length = |times: TimeRange| times.max.abs_diff(times.min) as f64 + 1.0;
        for (times, rows) in files {
            let (part, rate) = (times.intersection(wanted), rows as f64 / length(times));
            if !part.is_empty() {
                changes.extend([(part.min, rate), (part.max.saturating_add(1), -rate)]);
                total += rate * length(part);
            }
        }
        changes.sort_by_key(|(time, _)| *time);
        let (mut cuts, mut rate, mut rows) = (Vec::new(), 0.0, 0.0);
        for pair in changes.windows(2) {
            let ((start, change), (end, _)) = (pair[0], pair[1]);
            rate += change;
            let more = rate * end.abs_diff(start) as f64;
            while cuts.len() + 1 < PARTS {
                let lacking = total * (cuts.len() + 1) as f64 / PARTS as f64 - rows;
                if lacking > more {
                    break;
                }
                let last = cuts.last().copied().unwrap_or(changes[0].0);
                let cut = start.saturating_add((lacking / rate) as Nanos).max(last);
                let unit = ROUND.into_iter().find(|it| *it <= cut.saturating_sub(last));
                cuts.push(cut - cut.rem_euclid(unit.unwrap_or(1)));
            }
            rows += more;
        }
        Self(cuts)
    }

    /// The slice numbered `index`, of `count`. It may be empty.
    pub fn slice(&self, index: usize, count: usize) -> TimeRange {
        let start_of = |index: usize| {
            let part = (index * (self.0.len() + 1) / count).max(1);
            self.0.get(part - 1).copied().unwrap_or(0)
        };
        let mut slice = TimeRange::ALL;
        if index > 0 {
            slice.min = start_of(index);
        }
        if index + 1 < count {
            slice.max = start_of(index + 1).saturating_sub(1);
        }
        slice
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hours(first: i64, count: i64) -> TimeRange {
        TimeRange {
            min: first * HOUR,
            max: (first + count) * HOUR - 1,
        }
    }

    #[test]
    fn a_busy_hour_is_cut_finer() {
        let cuts = TimeCuts::of(hours(0, 3), [(hours(0, 2), 1000), (hours(2, 2), 2000)]);
        let starts = [1, 2, 3].map(|index| (cuts.slice(index, 4).min + SECOND) / MINUTE);
        assert_eq!(starts, [60, 120, 150]);
    }

    #[test]
    fn every_time_is_in_exactly_one_slice() {
        let instant = (TimeRange::at(HOUR + 7), 500);
        let layouts = [
            &[][..],
            &[instant],
            &[(hours(0, 0), 0), (hours(0, 900), 9), instant],
        ];
        for files in layouts {
            let cuts = TimeCuts::of(TimeRange::ALL, files.iter().copied());
            let near_cuts = cuts.0.iter().flat_map(|cut| [cut - 1, *cut]);
            for time in near_cuts.chain([TimeRange::ALL.min, 0, TimeRange::ALL.max]) {
                for count in [1, 2, 3, 7, 200] {
                    let holding = (0..count).filter(|&it| cuts.slice(it, count).contains(time));
                    assert_eq!(holding.count(), 1, "{time} in {count} of {files:?}");
                }
            }
        }
    }
}
