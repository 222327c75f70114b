//! A search that keeps being asked gives way to those that do not (decay-usage scheduling).
//!
//! Dashboards refresh in bursts, which fill the cores for seconds. In order of arrival, a person's query
//! would wait behind them all. So a search is *deferred* in proportion to the CPU time that its repeats
//! have lately taken. That costs nothing while a core is free. Meanwhile more equal searches gather to
//! share its next run (`sharing`). journal/overload-tails.md has the numbers.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use stratum_model::{Digest, Tenant, TimeRange};
use stratum_plan::{Predicate, ScanRequest};
use tokio::time::Instant;

/// Long enough to span a dashboard's refreshes.
const HALF_LIFE: Duration = Duration::from_secs(30);
const FORGOTTEN_AFTER: Duration = Duration::from_mins(2);
/// Most panels take a few milliseconds, and fill the cores by their number. At 16 they kept their places.
const DEFERRAL_PER_CPU: u32 = 128;
const DEFERRAL_MAX: Duration = Duration::from_secs(4);
/// Further searches are never deferred.
const SEARCHES_MAX: usize = 8192;

/// What each search has lately cost on this node.
#[derive(Default)]
pub(super) struct Repeats(Mutex<HashMap<Digest, Usage>>);

struct Usage {
    cpu: Duration,
    as_of: Instant,
}

/// One run of a search that may recur.
#[derive(Clone, Copy)]
pub(super) struct Run {
    /// What stays the same as the search's range moves on.
    search: Digest,
    /// For an earlier run to end.
    pub waited: Duration,
}

impl Run {
    /// `None` if it has no filter. Such a search recurs because everyone begins with it.
    pub fn new(tenant: &Tenant, request: &ScanRequest, waited: Duration) -> Option<Self> {
        let TimeRange { min, max } = request.times;
        let timeless = request.timeless().encode();
        let search = Digest::of((tenant, timeless, max.abs_diff(min).checked_ilog2()));
        (request.predicate != Predicate::TRUE).then_some(Self { search, waited })
    }
}

impl Repeats {
    /// How much later than it came the run is to be ranked.
    pub fn deferral(&self, run: &Run) -> Duration {
        let cpu = self.0.lock().get(&run.search).map(Usage::decayed);
        (DEFERRAL_PER_CPU * cpu.unwrap_or_default()).min(DEFERRAL_MAX)
    }

    /// A search's first run is free, so that a person who asks twice is not deferred.
    pub fn charge(&self, run: &Run, cpu: Duration) {
        let (mut searches, as_of) = (self.0.lock(), Instant::now());
        if let Some(usage) = searches.get_mut(&run.search) {
            let cpu = usage.decayed() + cpu;
            *usage = Usage { cpu, as_of };
            return;
        }
        if searches.len() >= searches.capacity().min(SEARCHES_MAX) {
            searches.retain(|_, usage| as_of - usage.as_of < FORGOTTEN_AFTER);
        }
        if searches.len() < SEARCHES_MAX {
            let cpu = Duration::ZERO;
            searches.insert(run.search, Usage { cpu, as_of });
        }
    }
}

impl Usage {
    fn decayed(&self) -> Duration {
        let half_lives = self.as_of.elapsed().div_duration_f64(HALF_LIFE);
        self.cpu.mul_f64((-half_lives).exp2())
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{HOUR, Signal};
    use stratum_plan::Output;
    use tokio::time::advance;

    use super::*;

    fn run(tenant: &str, first_hour: i64, hours: i64) -> Run {
        let (min, max) = (first_hour * HOUR, (first_hour + hours) * HOUR);
        let (filter, rows) = (Predicate::Or(Vec::new()), Output::Rows(Vec::new()));
        let request = ScanRequest::new(Signal::Logs, TimeRange { min, max }, filter, rows);
        Run::new(&tenant.parse().unwrap(), &request, Duration::ZERO).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_is_deferred_by_what_its_repeats_have_lately_cost() {
        let repeats = Repeats::default();
        let millis = |run: Run| repeats.deferral(&run).as_millis();
        for (hour, expected) in (0..).zip([0, 0, 1280, 2560, 3840, 4000]) {
            assert_eq!(millis(run("shop", hour, 1)), expected);
            repeats.charge(&run("shop", hour, 1), Duration::from_millis(10));
        }
        assert_eq!(millis(run("bank", 0, 1)), 0);
        assert_eq!(millis(run("shop", 0, 24)), 0);
        advance(3 * HALF_LIFE).await;
        assert_eq!(millis(run("shop", 0, 1)), 800);
    }

    #[tokio::test(start_paused = true)]
    async fn only_so_many_searches_are_remembered_and_not_for_long() {
        let repeats = Repeats::default();
        let ask = |number| repeats.charge(&run(&format!("t{number}"), 0, 1), Duration::ZERO);
        (0..SEARCHES_MAX + 10).for_each(ask);
        assert_eq!(repeats.0.lock().len(), SEARCHES_MAX);
        advance(FORGOTTEN_AFTER).await;
        ask(SEARCHES_MAX);
        assert_eq!(repeats.0.lock().len(), 1);
    }
}
