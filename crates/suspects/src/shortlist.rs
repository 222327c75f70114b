//! Picks the few services whose traces are worth reading, from counts alone.
//!
//! Stored rows lie by service, so a second of every service's rows costs at least a read for each.
//! Counts cannot tell a cause from its victims, but a cause is among the services that changed, and
//! has usually changed by the largest factor.

use itertools::Itertools;
use stratum_model::Nanos;

const SERVICES_MAX: usize = 12;
/// A change counts as this many standard errors less than it was measured.
const CAUTION: f64 = 3.0;
/// Of a factor's logarithm.
const CHANGE_MIN: f64 = 0.1;
/// Of the logarithm of a service's durations. A wide one, since its operations are mixed.
const SPREAD: f64 = 1.5;

/// One service's rows on one side of a comparison.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    rows: f64,
    errors: f64,
    spans: f64,
    /// The sum of the spans' ln(1 + milliseconds).
    times: f64,
}

impl Counts {
    /// Adds logs, or with a `duration` spans.
    pub fn add(&mut self, rows: i64, are_errors: bool, duration: Option<Nanos>) {
        let rows = rows as f64;
        self.rows += rows;
        self.errors += rows * f64::from(are_errors);
        if let Some(nanos) = duration {
            self.spans += rows;
            self.times += rows * (nanos as f64 / 1e6).ln_1p();
        }
    }
}

/// Those that fail more, are slower or have gone quiet, the most changed first. Each has its counts
/// in the selection and in the baseline.
pub fn shortlist<'a>(services: &[(&'a str, [Counts; 2])]) -> Vec<&'a str> {
    let totals = [0, 1].map(|side| services.iter().map(|it| it.1[side].rows).sum::<f64>());
    let change = |[now, usual]: [Counts; 2]| {
        let slower = now.times / now.spans
            - usual.times / usual.spans
            - CAUTION * SPREAD * (1.0 / now.spans + 1.0 / usual.spans).sqrt();
        let failing = rise([now.errors, usual.errors], [now.rows, usual.rows]);
        let quiet = rise([usual.rows, now.rows], [totals[1], totals[0]]);
        // No spans give NaN, which `max` ignores.
        slower.max(failing).max(quiet)
    };
    let changes = services.iter().map(|it| (change(it.1), it.0));
    let changes = changes.filter(|it| it.0 >= CHANGE_MIN);
    let changes = changes.sorted_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(b.1)));
    changes.take(SERVICES_MAX).map(|it| it.1).collect()
}

/// The logarithm of the factor by which the first share is surely above the second.
fn rise(hits: [f64; 2], all: [f64; 2]) -> f64 {
    let [first, second] = hits.map(|it| it + 1.0);
    let factor = (first / (all[0] + 1.0)) / (second / (all[1] + 1.0));
    factor.ln() - CAUTION * (1.0 / first + 1.0 / second).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(rows: i64, errors: i64, ms: i64) -> Counts {
        let mut counts = Counts::default();
        counts.add(rows - errors, false, Some(ms * 1_000_000));
        counts.add(errors, true, Some(ms * 1_000_000));
        counts
    }

    #[test]
    fn the_largest_sure_changes_come_first() {
        let usual = spans(3000, 30, 10);
        let services = [
            ("well", [spans(100_000, 1000, 10), spans(300_000, 3000, 10)]),
            ("its caller", [spans(1000, 10, 900), spans(3000, 30, 100)]),
            ("slow", [spans(1000, 10, 800), usual]),
            ("failing", [spans(1000, 100, 10), usual]),
            ("half gone", [spans(500, 5, 10), usual]),
            ("too few to tell", [spans(2, 1, 30), spans(6, 0, 10)]),
        ];
        assert_eq!(
            shortlist(&services),
            ["slow", "its caller", "failing", "half gone"]
        );
    }
}
