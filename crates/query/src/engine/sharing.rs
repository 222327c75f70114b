//! Equal scans share one run, as commits share one write in a group commit.
//!
//! While one runs, the equal ones that arrive wait. The first of those then runs for all of them.
//! So however many people watch a panel, it has at most one run under way, and nothing is kept afterwards.
//!
//! Invariant: a scan takes only the answer of a run that began after it arrived. That snapshot has
//! everything that was acknowledged before it was asked.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use stratum_model::{Digest, Tenant};
use stratum_plan::ScanRequest;
use stratum_scan::{Pick, Result};
use tokio::time::{Instant, timeout};

use super::{Answer, Answering, Engine, QueryOptions, repeats::Run};
use crate::session::Table;

/// The groups of equal scans that are under way.
pub(super) struct Groups<T>(Mutex<HashMap<Digest, Weak<Group<T>>>>);

struct Group<T> {
    /// Orders arrivals and the starts of runs.
    clock: AtomicU64,
    /// When the last run began, and its answer if that may be shared. Whoever runs holds the lock.
    last: tokio::sync::Mutex<(u64, Option<Answer<T>>)>,
}

impl Engine {
    /// As [`Self::scan`], for a request that others are likely to make too.
    pub fn shared_scan<'a>(
        &'a self,
        tenant: &'a Tenant,
        request: ScanRequest,
        options: QueryOptions,
    ) -> Answering<'a, Table> {
        let Some(key) = self.sharing_key(tenant, &request, &options) else {
            return self.scan(tenant, request, options);
        };
        let wait_max = options.timeout / 4;
        let run = move |waited| async move {
            let (mut engine, timeout) = (self.clone(), options.timeout.saturating_sub(waited));
            engine.1.run = Run::new(tenant, &request, waited);
            (engine.scan(tenant, request, QueryOptions { timeout, ..options })).await
        };
        Box::pin(self.0.groups.answer(key, wait_max, run))
    }

    /// All that a complete answer depends on.
    fn sharing_key(
        &self,
        tenant: &Tenant,
        request: &ScanRequest,
        options: &QueryOptions,
    ) -> Option<Digest> {
        let QueryOptions {
            timeout: _,
            allow_partial: _,
            is_preliminary: _,
            snapshot: None,
            arrived_after: None,
            watch: None,
            pick,
        } = options
        else {
            return None;
        };
        let page = match pick {
            None => None,
            Some(Pick::Page {
                skip,
                last: None,
                rows_max,
                bytes_max,
            }) => Some((skip, rows_max, bytes_max)),
            Some(_) => return None,
        };
        let permitted = (self.1.row_filter.as_deref().cloned()).map(|predicate| {
            let request = request.clone();
            ScanRequest {
                predicate,
                ..request
            }
            .encode()
        });
        let relies_on_now = (self.1.reliance_on_now.as_ref()).is_some_and(|it| it.get().is_some());
        Some(Digest::of((
            tenant,
            request.encode(),
            permitted,
            page,
            relies_on_now,
        )))
    }
}

impl<T> Default for Groups<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Groups<T> {
    /// `run` is told how long it has waited. After `wait_max` it runs beside the others.
    async fn answer<F: Future<Output = Result<Answer<T>>>>(
        &self,
        key: Digest,
        wait_max: Duration,
        run: impl FnOnce(Duration) -> F,
    ) -> Result<Answer<T>> {
        let (group, asked) = (self.join(key), Instant::now());
        let arrived = group.clock.fetch_add(1, SeqCst);
        let Ok(mut last) = timeout(wait_max, group.last.lock()).await else {
            return run(asked.elapsed()).await;
        };
        let (began, answer) = &*last;
        if *began <= arrived {
            let began = group.clock.fetch_add(1, SeqCst);
            let outcome = run(asked.elapsed()).await;
            let complete = outcome.as_ref().ok().filter(|it| !it.partial && !it.stale);
            *last = (began, complete.cloned());
            return outcome;
        }
        let answer = answer.clone();
        drop(last);
        // Where runs fail, as in an outage, taking turns would only add up their waits.
        let Some(mut answer) = answer else {
            return run(asked.elapsed()).await;
        };
        metrics::counter!("stratum_queries_shared_total").increment(1);
        (answer.stats.bytes_read, answer.stats.requests) = (0, 0);
        Ok(answer)
    }

    fn join(&self, key: Digest) -> Arc<Group<T>> {
        let mut groups = self.0.lock();
        groups.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            groups.retain(|_, group| group.strong_count() > 0);
            let group = Arc::new(Group {
                clock: AtomicU64::new(0),
                last: Default::default(),
            });
            groups.insert(key, Arc::downgrade(&group));
            group
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Scans arrive at these milliseconds, and each run takes 100. Returns when the run that answered each began.
    async fn starts(arrivals: &[u64], wait_max: u64, stale: bool) -> Vec<u128> {
        let (groups, start, ms) = (Groups::default(), Instant::now(), Duration::from_millis);
        let run = async |_| {
            let value = start.elapsed().as_millis();
            sleep(ms(100)).await;
            Ok(Answer {
                value,
                snapshot: Default::default(),
                partial: false,
                progress: None,
                stale,
                stats: Default::default(),
            })
        };
        let ask = async |&at| {
            sleep(ms(at)).await;
            groups
                .answer(Digest::of(1), ms(wait_max), run)
                .await
                .unwrap()
                .value
        };
        join_all(arrivals.iter().map(ask)).await
    }

    #[tokio::test(start_paused = true)]
    async fn scans_share_only_a_run_that_began_after_they_arrived() {
        let starts = starts(&[0, 10, 20, 110, 120, 500], 1000, false).await;
        assert_eq!(starts, [0, 100, 100, 200, 200, 500]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stale_answer_is_not_shared_and_its_waiters_run_side_by_side() {
        assert_eq!(
            starts(&[0, 10, 20, 30], 1000, true).await,
            [0, 100, 200, 200]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_run_is_not_waited_for() {
        assert_eq!(starts(&[0, 10], 30, false).await, [0, 40]);
    }
}
