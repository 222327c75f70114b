//! How far down a wave should reach.
//!
//! Row groups overlap in time: the newest millisecond of a thousand services lies in hundreds of them, each
//! of which goes back for seconds. So a wave is not the next so many row groups, but all that reach a certain
//! score, its *horizon*. That is found by supposing that the rows of each are spread evenly over its times.
//! A wrong guess costs another wave, or a larger one than was needed.

use stratum_model::TimeRange;

use crate::top_k::Top;

/// Some rows, and the scores that they lie between.
#[derive(Clone, Copy)]
pub(super) struct Spread {
    best: i64,
    pub worst: i64,
    pub rows: f64,
}

impl Spread {
    /// Those within the `wanted` times, of so many `rows` in `times`, scored by time.
    pub fn new(top: Top, times: TimeRange, wanted: TimeRange, rows: u64) -> Self {
        let length = |it: TimeRange| (i128::from(it.max) - i128::from(it.min) + 1).max(0) as f64;
        let part = times.intersection(wanted);
        let [one, other] = [part.min, part.max].map(|it| top.score(it));
        Self {
            best: one.max(other),
            worst: one.min(other),
            rows: rows as f64 * length(part) / length(times).max(1.0),
        }
    }

    /// They all have one score.
    pub fn at(score: i64, rows: f64) -> Self {
        let (best, worst) = (score, score);
        Self { best, worst, rows }
    }

    pub fn rows_reaching(self, score: i64) -> f64 {
        let length = |from: i64| self.best.abs_diff(from) as f64 + 1.0;
        match score > self.best {
            true => 0.0,
            false => self.rows * length(score.max(self.worst)) / length(self.worst),
        }
    }

    /// The best score that so many `rows` are expected to reach, or the least of all if there are fewer.
    pub fn horizon(all: &[Self], rows: f64) -> i64 {
        let is_reached = |score| all.iter().map(|it| it.rows_reaching(score)).sum::<f64>() >= rows;
        let (Some(mut low), Some(mut high)) = (
            all.iter()
                .map(|it| it.worst)
                .min()
                .filter(|&it| is_reached(it)),
            all.iter().map(|it| it.best).max(),
        ) else {
            return i64::MIN;
        };
        while low < high {
            let middle = high.saturating_sub_unsigned(high.abs_diff(low) / 2);
            match is_reached(middle) {
                true => low = middle,
                false => high = middle - 1,
            }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::top_k::First;

    /// Each row group has a thousand rows.
    fn needed(first: First, groups: &[(i64, i64)], rows: usize) -> usize {
        let top = Top {
            rows,
            first,
            null_score: i64::MIN,
        };
        let spread = |&(min, max)| Spread::new(top, TimeRange { min, max }, TimeRange::ALL, 1000);
        let all = Vec::from_iter(groups.iter().map(spread));
        let horizon = Spread::horizon(&all, rows as f64);
        all.iter().filter(|it| it.best >= horizon).count()
    }

    #[test]
    fn a_wave_has_all_the_row_groups_that_share_the_first_rows() {
        let (in_turn, side_by_side) = (
            [(200, 299), (100, 199), (0, 99)],
            [(0, 999), (0, 995), (0, 500)],
        );
        assert_eq!(needed(First::Newest, &in_turn, 100), 1);
        assert_eq!(needed(First::Newest, &in_turn, 1100), 2);
        assert_eq!(needed(First::Newest, &in_turn, 5000), 3);
        assert_eq!(needed(First::Newest, &side_by_side, 100), 2);
        assert_eq!(needed(First::Oldest, &side_by_side, 100), 3);
        assert_eq!(needed(First::Newest, &[(i64::MIN, i64::MAX)], 1), 1);
    }
}
