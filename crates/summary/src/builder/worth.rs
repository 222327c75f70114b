//! Decides what is worth adding up, and what is worth keeping at all.
//!
//! A list by long periods is small because many rows fall into each cell. Where few would, it costs
//! as much as the rows and saves nothing. The decisions are made from the few seconds of rows that
//! one merge sees, so they go by rates and shares, which those tell well, and not by sizes.

use std::collections::BTreeMap;

use stratum_model::Nanos;

use crate::Resolution;

/// Real logs have about `n^0.65` templates in `n` rows of a service, times a constant.
const GROWTH: f64 = 0.65;
/// The most of those for each row of one period. It is met by 2,000 rows of each service.
const VARIETY_IN_PERIOD_MAX: f64 = 0.07;

/// Above these rows a second, a chart that needs each resolution has too many rows to scan, so it is
/// kept whatever its size. A build that leaves one out spoils it for all rows of the same times, and
/// a few late rows can make the rate seem a tenth of what it is, so the first is low.
const RATES_TO_KEEP: [f64; 4] = [1_000.0, 1_000.0, 230.0, f64::INFINITY];

/// `rows` give each service's share of the rate. `None` if even an hour has too few rows.
pub(super) fn finest_resolution(rows: &[usize], rows_per_second: f64) -> Option<Resolution> {
    let seconds = rows.iter().sum::<usize>() as f64 / rows_per_second;
    let is_small = |it: &Resolution| {
        variety(rows, f64::from(it.ticks()) * 10.0 / seconds) <= VARIETY_IN_PERIOD_MAX
    };
    let is_needed = |it: &Resolution| rows_per_second > RATES_TO_KEEP[*it as usize];
    Resolution::ALL
        .into_iter()
        .find(|it| is_small(it) || is_needed(it))
}

/// In proportion to the templates for each row, if each service had `scale` times its rows.
fn variety(rows: &[usize], scale: f64) -> f64 {
    let scaled = || rows.iter().map(|&rows| rows as f64 * scale);
    scaled().map(|rows| rows.powf(GROWTH)).sum::<f64>() / scaled().sum::<f64>()
}

/// The rate that the average row finds around it, which a few strays hardly lower. A second may come
/// several times.
pub(super) fn rows_per_second(seconds: impl Iterator<Item = (Nanos, u32)>) -> f64 {
    let mut rows = BTreeMap::<Nanos, f64>::new();
    seconds.for_each(|(second, more)| *rows.entry(second).or_default() += f64::from(more));
    let squares: f64 = rows.values().map(|rows| rows * rows).sum();
    // A row always finds itself.
    (squares / rows.values().sum::<f64>() - 1.0).max(0.001)
}

#[cfg(test)]
mod tests {
    use super::{Resolution::*, *};

    /// So many rows, of services whose shares fall as a company's do.
    fn rows(services: u32, rows: f64) -> Vec<usize> {
        let weights = || (0..services).map(|rank| f64::from(rank + 2).powf(-1.1));
        let all: f64 = weights().sum();
        weights()
            .map(|weight| (rows * weight / all).ceil() as usize)
            .collect()
    }

    #[test]
    fn a_thin_store_keeps_only_long_periods() {
        let check = |services, rate, expected| {
            assert_eq!(finest_resolution(&rows(services, 1e7), rate), expected)
        };
        check(3_000, 1.5e6, Some(TenSeconds));
        check(4, 9_000.0, Some(TenSeconds));
        check(1, 17.0, Some(FiveMinutes));
        check(3_000, 2_000.0, Some(TenSeconds));
        check(3_000, 700.0, Some(FiveMinutes));
        check(3_000, 130.0, None);
    }
}
