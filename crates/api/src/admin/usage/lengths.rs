//! Estimates how long the records of each of a service's patterns are, to share out its bytes.
//!
//! Nothing stores that, so it is taken from samples. One sample would have only the commonest patterns.
//! So each further one is of the patterns that no sample has had yet, and the last is of all the rest.

use std::collections::HashMap;

use itertools::Itertools;
use stratum_model::{Signal, TimeRange};
use stratum_plan::{Fixed, Predicate};

use super::meter::{Meter, pattern_of};
use stratum_http::failure::Failure;

const SAMPLES_MAX: usize = 12;

/// The mean bytes of a record.
#[derive(Default)]
pub struct Lengths {
    by_pattern: HashMap<String, f64>,
    /// Of the patterns that have no mean of their own.
    rest: f64,
}

impl Lengths {
    /// `counts` are those of some patterns of the service's `records`.
    pub async fn estimate(
        meter: &Meter,
        (signal, times): (Signal, TimeRange),
        service: &str,
        counts: &[(String, u64)],
        records: u64,
    ) -> Result<Self, Failure> {
        let among = |patterns: Vec<&String>| {
            let patterns = patterns.into_iter().map(|it| it.as_str().into());
            Predicate::In(pattern_of(signal), patterns.collect())
        };
        let sample = |predicate| {
            let own = Predicate::equals(Fixed::Service, service);
            meter.lengths(signal, times, Predicate::all([own, predicate]))
        };
        let mut lengths = Self::default();
        for _ in 0..SAMPLES_MAX {
            let patterns = counts.iter().map(|it| &it.0);
            let missing = patterns.filter(|it| !lengths.by_pattern.contains_key(*it));
            let rows = match missing.collect_vec() {
                missing if missing.is_empty() => break,
                missing => sample(among(missing)).await?,
            };
            if rows.is_empty() {
                break;
            }
            let means = rows.into_iter().into_group_map().into_iter();
            (lengths.by_pattern).extend(means.map(|(pattern, rows)| (pattern, mean(&rows))));
        }
        if lengths.sampled(counts).map(|it| it.0).sum::<u64>() < records {
            let others = match lengths.by_pattern.keys().collect_vec() {
                sampled if sampled.is_empty() => Predicate::TRUE,
                sampled => Predicate::NotTrue(among(sampled).into()),
            };
            let rows = sample(others).await?;
            lengths.rest = mean(&rows.into_iter().map(|it| it.1).collect_vec());
        }
        Ok(lengths)
    }

    pub fn of(&self, pattern: &str) -> f64 {
        self.by_pattern.get(pattern).copied().unwrap_or(self.rest)
    }

    /// Of all the service's `records` together.
    pub fn total(&self, counts: &[(String, u64)], records: u64) -> f64 {
        let rest = records.saturating_sub(self.sampled(counts).map(|it| it.0).sum());
        let parts = self.sampled(counts).chain([(rest, self.rest)]);
        parts.map(|(count, length)| count as f64 * length).sum()
    }

    /// The count and the mean of each pattern that has one.
    fn sampled(&self, counts: &[(String, u64)]) -> impl Iterator<Item = (u64, f64)> {
        (counts.iter())
            .filter_map(|(pattern, count)| Some((*count, *self.by_pattern.get(pattern)?)))
    }
}

/// With what every record has beside its texts, such as its time.
fn mean(lengths: &[usize]) -> f64 {
    const FIXED_BYTES: f64 = 8.0;
    FIXED_BYTES + lengths.iter().sum::<usize>() as f64 / lengths.len().max(1) as f64
}
