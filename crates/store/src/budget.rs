//! How many GETs a second this node may send, once the bucket has said to slow down.
//!
//! There is no limit until the bucket refuses a tenth of the GETs in half a second. The limit is
//! then a little under what it served, and grows: slowly at first, near the rate that was refused,
//! and ever faster, as in TCP CUBIC. After ten seconds without a cut it is lifted.
//!
//! GETs over the limit wait. People's go before those of scans and of background work, then those of the
//! query that has read least, and then those of the oldest, so that one which has begun gets to finish.
//! The catalog and writes never
//! wait: what they use is not served to GETs, so the budget is what they leave over.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use stratum_model::ObjectName;
use tokio::{
    runtime::Handle,
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    error::{Result, StoreError},
    reads::Reads,
    retry::SLOW_DOWN_TIMEOUT,
    throttle::fourfolds,
};

const SAMPLE: Duration = Duration::from_millis(500);
const REFUSED_SHARE_MAX: f64 = 0.1;
/// Refusals for fewer objects than this tell of those objects, and not of the bucket.
const REFUSED_OBJECTS_MIN: usize = 3;
/// Of the rate that was served. The rest is room for the catalog and for writes.
const CUT: f64 = 0.9;
/// The nth sample since a cut raises the limit by n times this share.
const GROWTH: f64 = 0.02;
/// And by this many GETs a second, which evens out the shares of nodes.
const GROWTH_PER_SECOND: f64 = 1.0;
/// Enough to notice that the bucket is back.
const PER_SECOND_MIN: f64 = 10.0;
const LIFTED_AFTER: Duration = Duration::from_secs(10);
/// Unused budget is kept for this long.
const BURST: Duration = Duration::from_millis(100);
const RELEASE_INTERVAL: Duration = Duration::from_millis(5);
/// After so many of those, the GETs that people have begun to wait for move up.
const RELEASES_PER_PROMOTION: u64 = 20;

/// With the runtime that it was made on. That of a waiter may be starved.
pub(crate) struct Budget(Mutex<State>, Option<Handle>);

struct State {
    sample: Sample,
    limit: Option<Limit>,
    /// Only [`Budget::release`] takes from it, and runs for as long as it is not empty.
    waiting: BTreeMap<Place, (oneshot::Sender<()>, Reads)>,
    arrivals: u64,
    last_served: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    can_wait: bool,
    rank: Option<u32>,
    query: u64,
    arrival: u64,
}

/// The bucket's latest replies.
struct Sample {
    began: Instant,
    served: u32,
    refused: u32,
    refused_objects: HashSet<ObjectName>,
}

/// A token bucket.
struct Limit {
    per_second: f64,
    cut: Instant,
    tokens: f64,
    filled: Instant,
}

impl Default for Budget {
    fn default() -> Self {
        let state = State {
            sample: Sample::new(Instant::now()),
            limit: None,
            waiting: BTreeMap::new(),
            arrivals: 0,
            last_served: Instant::now(),
        };
        Self(state.into(), Handle::try_current().ok())
    }
}

impl Budget {
    /// Waits until one GET may be sent, which for a person's may be until the query's deadline. Any other fails
    /// if too many are ahead of it, and all do if the bucket serves none.
    pub async fn spend(self: &Arc<Self>, reads: &Reads) -> Result<()> {
        let mut turn = {
            let mut state = self.0.lock();
            if state.waiting.is_empty() {
                if state.take_token() {
                    return Ok(());
                }
                let runtime = self.1.clone().unwrap_or_else(Handle::current);
                runtime.spawn(self.clone().release());
            }
            let (sender, turn) = oneshot::channel();
            state.arrivals += 1;
            let place = Place {
                can_wait: reads.can_wait(),
                rank: fourfolds(reads),
                query: reads.arrival(),
                arrival: state.arrivals,
            };
            state.waiting.insert(place, (sender, reads.clone()));
            turn
        };
        metrics::counter!("stratum_store_delayed_gets_total").increment(1);
        let is_served = || self.0.lock().last_served.elapsed() < SLOW_DOWN_TIMEOUT;
        loop {
            match timeout(SLOW_DOWN_TIMEOUT, &mut turn).await {
                Ok(Ok(())) => return Ok(()),
                Err(_) if !reads.can_wait() && is_served() => {}
                _ => {
                    let cause = "this node wants more GETs than it is allowed";
                    return Err(StoreError::SlowDown(cause.to_owned()));
                }
            }
        }
    }

    /// Takes the outcome of every GET.
    pub fn observe<T>(&self, object: &ObjectName, reply: &Result<T>) {
        let mut state = self.0.lock();
        let now = Instant::now();
        state.advance(now);
        if reply.is_ok() {
            state.last_served = now;
        }
        let sample = &mut state.sample;
        match reply {
            Ok(_) => sample.served += 1,
            Err(StoreError::SlowDown(_)) => {
                sample.refused += 1;
                sample.refused_objects.insert(object.clone());
            }
            Err(_) => {}
        }
    }

    pub fn is_limited(&self) -> bool {
        (self.0.lock().limit.as_ref()).is_some_and(|it| it.cut.elapsed() < LIFTED_AFTER)
    }

    async fn release(self: Arc<Self>) {
        for release in 1u64.. {
            sleep(RELEASE_INTERVAL).await;
            let mut state = self.0.lock();
            if release.is_multiple_of(RELEASES_PER_PROMOTION) {
                state.promote();
            }
            // One whose query has ended costs nothing.
            while let Some(is_gone) = state.waiting.values().next().map(|it| it.0.is_closed())
                && (is_gone || state.take_token())
                && let Some((_, (waiter, _))) = state.waiting.pop_first()
            {
                let _ = waiter.send(());
            }
            if state.waiting.is_empty() {
                return;
            }
        }
    }
}

impl State {
    /// It also forgets those that have been given up, which might never come to the front.
    fn promote(&mut self) {
        let has_changed = |place: &Place, (waiter, reads): &mut (oneshot::Sender<()>, Reads)| {
            waiter.is_closed() || place.can_wait && !reads.can_wait()
        };
        let changed = Vec::from_iter(self.waiting.extract_if(.., has_changed));
        for (mut place, waiting) in changed.into_iter().filter(|it| !it.1.0.is_closed()) {
            place.can_wait = false;
            self.waiting.insert(place, waiting);
        }
    }

    fn take_token(&mut self) -> bool {
        let now = Instant::now();
        self.advance(now);
        self.limit.as_mut().is_none_or(|limit| limit.take(now))
    }

    /// Acts on the sample, if it is complete.
    fn advance(&mut self, now: Instant) {
        let ended = self.sample.began + SAMPLE;
        if now < ended {
            return;
        }
        let sample = std::mem::replace(&mut self.sample, Sample::new(now));
        if sample.is_throttled() {
            let served_per_second = f64::from(sample.served) / SAMPLE.as_secs_f64();
            self.limit = Some(Limit {
                per_second: PER_SECOND_MIN.max(served_per_second * CUT),
                cut: ended,
                tokens: 0.0,
                filled: ended,
            });
        } else if let Some(limit) = &mut self.limit {
            let samples = (now - limit.cut).div_duration_f64(SAMPLE);
            limit.per_second += limit.per_second * GROWTH * samples + GROWTH_PER_SECOND;
        }
        self.limit.take_if(|limit| now - limit.cut >= LIFTED_AFTER);
        metrics::gauge!("stratum_store_get_limit")
            .set(self.limit.as_ref().map_or(0.0, |limit| limit.per_second));
    }
}

impl Sample {
    fn new(began: Instant) -> Self {
        Self {
            began,
            served: 0,
            refused: 0,
            refused_objects: HashSet::new(),
        }
    }

    fn is_throttled(&self) -> bool {
        self.refused_objects.len() >= REFUSED_OBJECTS_MIN
            && f64::from(self.refused) > REFUSED_SHARE_MAX * f64::from(self.served + self.refused)
    }
}

impl Limit {
    fn take(&mut self, now: Instant) -> bool {
        let earned = |time: Duration| self.per_second * time.as_secs_f64();
        self.tokens = (self.tokens + earned(now - self.filled)).min(1.0 + earned(BURST));
        self.filled = now;
        let has_token = self.tokens >= 1.0;
        self.tokens -= f64::from(has_token);
        has_token
    }
}

#[cfg(test)]
mod tests;
