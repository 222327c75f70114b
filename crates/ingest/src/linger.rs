//! How long a new batch waits for more requests before it is flushed.
//!
//! Waiting saves PUTs, and costs every client in the batch that much time. A client with one
//! request in flight, as an OpenTelemetry SDK has, then sends less often, and drops what its queue
//! cannot hold. So the cluster has a budget of flushes, and batches wait only as it runs out:
//!
//! 1. The catalog's leader measures how many files the whole cluster commits a second, and tells
//!    every node in the reply to its heartbeat.
//! 2. Well under the budget a batch is flushed almost at once. Near it the wait rises steeply,
//!    which lowers the rate, so a cluster that is offered more settles just under the budget.
//! 3. No batch waits longer than the flush interval. A cluster that is over the budget even so, for
//!    its many ingesters or tenants, makes the PUTs that a fixed interval would. (Only on a node
//!    that refuses most writes may a batch wait longer: see `pressure`.)
//!
//! The budget grows with the cluster's records, since a large store can afford more PUTs.
//!
//! Two kinds of batch get more than the budget. Waiting saves no PUT unless another request comes, so
//! there is little of it while the cluster's requests are few. And a fast SDK has a larger
//! budget, since it drops records if it waits (`urgency`).
//!
//! journal/acks.md and journal/acks-at-scale.md have the measurements, and the alternatives.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_model::MovingRate;
use tokio::time::Instant;

/// The whole cluster's budget, in flushes for each flush interval: 11 a second by default. One
/// client that never pauses makes 7 on S3. Each costs about $25 a month there, with its commit.
const FLUSHES_PER_INTERVAL: f64 = 4.4;
/// The budget is also a flush for so many records, which is more from 352,000 a second on. With half as many,
/// acks would be quicker, but every query of the last minute would have twice the files.
const RECORDS_PER_FLUSH: f64 = 32_000.0;
/// The default. A longer interval makes flushes fewer in proportion, at any rate.
const USUAL_INTERVAL: Duration = Duration::from_millis(400);
/// Batches wait in earnest only if the cluster's requests are this many times the budget.
const REQUESTS_PER_FLUSH_MIN: f64 = 2.0;
/// What urgent requests may add to the budget. In a small store they begin to wait at about 150 files a second,
/// which is over a dozen SDKs that never pause.
const URGENT_FLUSHES_PER_INTERVAL: f64 = 19.0 * FLUSHES_PER_INTERVAL;
/// At two thirds of the budget the wait is 4% of the interval. Much steeper, and the rate would
/// swing, since a node hears of it up to a second late.
const STEEPNESS: i32 = 8;
/// Of the interval. A client's parallel requests are acknowledged together, and come back within a
/// moment of each other.
const SHARE_MIN: f64 = 0.01;

/// Decides the wait of each batch that this node opens.
pub(crate) struct Linger {
    flush_interval: Duration,
    started: Instant,
    own: Mutex<OwnRates>,
}

/// This node's. The leader's figure comes late, and falls while the bucket is too slow for any commit,
/// which is the worst time to send it more.
#[derive(Default)]
struct OwnRates {
    batches: MovingRate,
    requests: MovingRate,
}

/// How long a batch waits, from its first request.
#[derive(Clone, Copy)]
pub(crate) struct Waits {
    pub usual: Duration,
    /// Once it has an urgent request.
    pub urgent: Duration,
}

impl Linger {
    pub fn new(flush_interval: Duration) -> Self {
        Self {
            flush_interval,
            started: Instant::now(),
            own: Mutex::default(),
        }
    }

    pub fn count_request(&self) {
        self.own.lock().requests.count(self.started.elapsed());
    }

    /// Counts a new batch, and returns how long it waits. Both rates are the cluster's.
    pub fn for_new_batch(&self, flushes_per_second: f64, records_per_second: f64) -> Waits {
        let (mut own, now) = (self.own.lock(), self.started.elapsed());
        let flushes = own.batches.per_second(now).max(flushes_per_second);
        own.batches.count(now);
        // Other nodes' batches are taken to be like this one's.
        let requests_per_flush = own.requests.per_second(now) / own.batches.per_second(now);
        let worth = requests_per_flush.clamp(1.0, REQUESTS_PER_FLUSH_MIN) / REQUESTS_PER_FLUSH_MIN;
        let interval = self.flush_interval;
        let records = records_per_second * interval.min(USUAL_INTERVAL).as_secs_f64();
        let budget = FLUSHES_PER_INTERVAL.max(records / RECORDS_PER_FLUSH);
        Waits {
            usual: wait(flushes * worth, budget, interval).max(interval.mul_f64(SHARE_MIN)),
            urgent: wait(flushes, budget + URGENT_FLUSHES_PER_INTERVAL, interval),
        }
    }
}

/// The `budget` is of flushes for each interval.
fn wait(flushes_per_second: f64, budget: f64, flush_interval: Duration) -> Duration {
    let budget_used = flushes_per_second * flush_interval.as_secs_f64() / budget;
    flush_interval.mul_f64(budget_used.powi(STEEPNESS).min(1.0))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(400);
    const STEP: Duration = Duration::from_millis(2);

    /// Plays requests that come at random to `nodes` nodes, with two signals each, which hear from
    /// the leader once a second. Returns the flushes a second and the longest wait in milliseconds,
    /// both of the second minute.
    async fn play(nodes: usize, requests_per_second: f64, records_per_second: f64) -> (u32, u128) {
        let lingers: Vec<_> = (0..nodes).map(|_| Linger::new(INTERVAL)).collect();
        let (mut open_until, mut leader, mut heard) =
            (vec![Duration::ZERO; 2 * nodes], MovingRate::default(), 0.0);
        let (random, mut flushes, mut longest) =
            (&mut SmallRng::seed_from_u64(1), 0, Duration::ZERO);
        for now in (0..60_000).map(|step| STEP * step) {
            if now.subsec_nanos() == 0 {
                heard = leader.per_second(now);
            }
            let batch = random.random_range(0..open_until.len());
            let has_request = random.random_bool(requests_per_second * STEP.as_secs_f64());
            if has_request {
                lingers[batch / 2].count_request();
            }
            if has_request && open_until[batch] <= now {
                let wait = lingers[batch / 2]
                    .for_new_batch(heard, records_per_second)
                    .usual;
                open_until[batch] = now + wait;
                leader.count(now);
                if now.as_secs() >= 60 {
                    (flushes, longest) = (flushes + 1, longest.max(wait));
                }
            }
            tokio::time::advance(STEP).await;
        }
        (flushes / 60, longest.as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn batches_wait_only_as_long_as_the_budget_demands() {
        // Nodes and requests a second; then the bounds of flushes a second, and of the longest
        // wait.
        for (nodes, requests, flushes, longest) in [
            (2, 3.0, 2..=3, 4..=4),
            (2, 10.0, 9..=10, 4..=20),
            (2, 20.0, 11..=14, 100..=400),
            (1, 140.0, 9..=10, 100..=300),
            (2, 140.0, 9..=10, 300..=400),
            // Forty batches are always open, as with a fixed interval.
            (20, 400.0, 75..=100, 400..=400),
        ] {
            let seen = play(nodes, requests, 170_000.0).await;
            assert!(
                flushes.contains(&seen.0) && longest.contains(&seen.1),
                "{nodes} nodes, {requests}/s: {seen:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_store_flushes_more_often() {
        let (flushes, longest) = play(3, 490.0, 1_900_000.0).await;
        assert!(
            (45..=59).contains(&flushes) && longest <= 130,
            "{flushes}, {longest} ms"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_keeps_to_the_budget_while_nothing_is_committed() {
        let (linger, started, mut flushes) = (Linger::new(INTERVAL), Instant::now(), 0);
        while started.elapsed() < Duration::from_secs(100) {
            (0..3).for_each(|_| linger.count_request());
            tokio::time::sleep(linger.for_new_batch(0.0, 0.0).usual).await;
            flushes += 1;
        }
        assert!(flushes < 1_100, "{flushes}");
    }

    #[tokio::test(start_paused = true)]
    async fn an_urgent_request_waits_only_far_beyond_the_budget() {
        let millis = |flushes_per_second| {
            let waits = Linger::new(INTERVAL).for_new_batch(flushes_per_second, 0.0);
            (waits.usual.as_millis(), waits.urgent.as_millis())
        };
        assert_eq!(
            [5.0, 120.0, 240.0].map(millis),
            [(4, 0), (400, 3), (400, 400)]
        );
    }
}
