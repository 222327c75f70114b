//! A query that is stopped for want of memory waits for some, and runs again.
//!
//! Nobody knows beforehand what a query will hold, so each starts at once. If the node runs short and
//! stops it:
//!
//! 1. It *claims* twice what it had reached, or twice its last claim.
//! 2. A large claim waits until it fits beside those that are running again, in what one query is
//!    assured. Tenants and people take turns. A small claim only pauses, so a look-up never queues
//!    behind large queries.
//! 3. It runs again from the start, with its claim reserved. The node now stops others first.
//! 4. If it is stopped again though it is nearly alone, waiting cannot help. The caches give way.
//!
//! Work that has offered a frugal way takes that instead, even if it was stopped as too large. Other
//! work that is too large gets one more run without the caches, as it would have had on a fresh node.
//!
//! So large queries that do not fit together are answered a few at a time. The client is told to try
//! again only when the deadline is near.

use std::{sync::Arc, time::Duration};

use stratum_http::failure::Failure;
use stratum_memory::{Meter, Stopped};
use stratum_query::{FairPool, FairSemaphore, NodeEngine, Owner, QueryError};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

const WAITING_MAX: usize = 1024;
/// Each large query can keep every core busy, so more at once would end no sooner.
const TURNS: usize = 5;
const CLAIM_BYTES_MIN: usize = 8 << 20;
const SMALL_CLAIM_BYTES_MAX: usize = 32 << 20;
/// For the allocator to give back what was freed. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(100);

/// One node's queue.
pub struct Reruns {
    engine: NodeEngine,
    waiting: Arc<FairPool>,
    turns: Arc<FairSemaphore>,
    claim_bytes_max: usize,
    unclaimed_mebibytes: Semaphore,
}

impl Reruns {
    pub fn new(engine: NodeEngine) -> Self {
        let claim_bytes_max = engine
            .meter()
            .assured_bytes()
            .min((u32::MAX as usize) << 20);
        Self {
            engine,
            waiting: FairPool::new(WAITING_MAX),
            turns: FairSemaphore::new(TURNS),
            claim_bytes_max,
            unclaimed_mebibytes: Semaphore::new(claim_bytes_max >> 20),
        }
    }

    /// Makes each `attempt` under a new meter. `start_again` is asked before each but the first.
    pub async fn run<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        owner: &Owner,
        deadline: Instant,
        start_again: impl Fn() -> bool,
        mut attempt: impl FnMut(Meter) -> F,
    ) -> Result<T, Failure> {
        let (mut meter, mut claim_bytes, mut pause) = (self.engine.meter(), 0, FIRST_PAUSE);
        let (mut place, mut room) = (None, None);
        let time_left = || deadline.saturating_duration_since(Instant::now());
        let mut had_caches = self.engine.footer_bytes() > 0;
        loop {
            let started = Instant::now();
            let outcome = attempt(meter.clone()).await;
            drop(room.take());
            let [is_crowded, is_too_large] = [Stopped::Crowded, Stopped::TooLarge].map(|reason| {
                (outcome.as_ref()).is_err_and(|it| *it == QueryError::from(reason).into())
            });
            let may_fit_without_caches = is_too_large
                && !meter.could_be_frugal()
                && had_caches
                && time_left() > 2 * started.elapsed();
            let may_fit =
                is_crowded || is_too_large && meter.could_be_frugal() || may_fit_without_caches;
            if !may_fit || time_left() < 4 * pause {
                return outcome;
            }
            place = place.or_else(|| self.waiting.try_take(owner.clone(), 1));
            if place.is_none() || !start_again() {
                return outcome;
            }
            drop(outcome);
            metrics::counter!("stratum_query_reruns_total").increment(1);
            if may_fit_without_caches || meter.reserved_bytes() > 0 && meter.is_alone() {
                self.engine.empty_caches();
                had_caches = false;
            }
            let is_frugal = meter.is_frugal() || meter.could_be_frugal();
            claim_bytes = match meter.could_be_frugal() {
                true => CLAIM_BYTES_MIN,
                false => (2 * claim_bytes.max(meter.peak_bytes()))
                    .clamp(CLAIM_BYTES_MIN, self.claim_bytes_max),
            };
            sleep(pause).await;
            pause *= 2;
            let is_small = claim_bytes <= SMALL_CLAIM_BYTES_MAX;
            if !is_small {
                // Those ahead may run for minutes, and it may yet fit beside them.
                let patience = time_left() / 4 * 3;
                room = timeout(patience, self.room(owner, claim_bytes)).await.ok();
            }
            meter = self.engine.meter();
            meter.set_frugal(is_frugal);
            if is_small || room.is_some() {
                meter.reserve(claim_bytes);
            }
        }
    }

    async fn room(&self, owner: &Owner, bytes: usize) -> impl Sized {
        let turn = self.turns.acquire(&owner.tenant, &owner.person).await;
        let claim = self.unclaimed_mebibytes.acquire_many((bytes >> 20) as u32);
        (turn, claim.await.expect("it is never closed"))
    }
}
