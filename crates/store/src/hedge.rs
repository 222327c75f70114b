//! Sends a slow GET again, and takes whichever answers first.
//!
//! A query waits for the slowest of its dozens of GETs, so it meets the bucket's 99th percentile
//! nearly every time, and again in each round. Repeating the slowest few in a hundred cuts that tail
//! off. A query that reads little is worth more: its GETs are repeated as soon as they are slower than
//! most. A round of hundreds of GETs cannot afford that, and repeats the slowest fifth.
//! journal/query-waits.md has what each policy gains and costs.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// How far one GET moves the threshold. It settles within some hundreds.
const STEP: f64 = 0.03;
/// GETs that are sent together are all timed against the same threshold, so they share a step of this size.
/// With one each, a round of hundreds would overshoot, and the next would get no repeats.
const SHARED_STEP: f64 = 0.5;
/// Above it the whole bucket is slow, and gets no more repeats than the thrifty policy allows.
const THRESHOLD_FIRST: Duration = Duration::from_millis(100);
/// The first GET that may be repeated.
const FIRST_REPEATED: f64 = 20.0;

/// When GETs are repeated, and how many may be.
#[derive(Clone, Copy)]
pub(crate) struct Policy {
    /// The share of GETs that are late enough to repeat.
    late_share: f64,
    /// Before each repeat of one GET, in thresholds.
    pauses: &'static [f64],
    /// Repeats for each GET. It is a little over what the two above need on S3.
    budget_share: f64,
    /// Repeats that can be saved up. When the whole bucket is slow they run out, rather than doubling
    /// its load.
    saved_max: f64,
    /// Below this it is our own scheduling that is being measured, or there is little to gain.
    threshold_min: Duration,
}

impl Policy {
    pub const THRIFTY: Self = Self {
        late_share: 0.045,
        pauses: &[1.0],
        budget_share: 0.05,
        saved_max: 100.0,
        threshold_min: Duration::from_millis(5),
    };
    pub const MODERATE: Self = Self {
        late_share: 0.2,
        pauses: &[1.0, 0.5, 0.5],
        budget_share: 0.3,
        saved_max: 400.0,
        threshold_min: Duration::from_millis(20),
    };
    pub const EAGER: Self = Self {
        late_share: 0.5,
        pauses: &[1.0, 1.0],
        budget_share: 0.65,
        saved_max: 100.0,
        threshold_min: Duration::from_millis(20),
    };
}

pub(crate) struct Hedger {
    policy: Policy,
    state: Mutex<State>,
    /// Each GET holds a clone until it is known whether it is late.
    unjudged: Arc<()>,
}

struct State {
    /// A running estimate of the wait that `late_share` of GETs exceed.
    threshold: Duration,
    saved: f64,
}

impl Hedger {
    pub fn new(policy: Policy) -> Self {
        let state = State {
            threshold: THRESHOLD_FIRST,
            saved: 1.0 - FIRST_REPEATED * policy.budget_share,
        };
        Self {
            policy,
            state: state.into(),
            unjudged: Arc::default(),
        }
    }

    /// The first reply, or the last failure, and the requests that are still under way.
    pub async fn race<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        request: impl Fn() -> F,
    ) -> (Result<T, E>, FuturesUnordered<F>) {
        let (started, threshold) = (Instant::now(), self.state.lock().threshold);
        let step = STEP.min(SHARED_STEP / Arc::strong_count(&self.unjudged) as f64);
        let mut unjudged = Some(self.unjudged.clone());
        let mut requests = FuturesUnordered::from_iter([request()]);
        for &pause in self.policy.pauses {
            let reply = timeout(threshold.mul_f64(pause), first_reply(&mut requests)).await;
            if unjudged.take().is_some() {
                self.observe(reply.is_err() || started.elapsed() > threshold, step);
            }
            match reply {
                Ok(reply) => return (reply, requests),
                Err(_) if self.spend() => requests.push(request()),
                Err(_) => break,
            }
            metrics::counter!("stratum_store_hedges_total").increment(1);
        }
        (first_reply(&mut requests).await, requests)
    }

    fn observe(&self, is_late: bool, step: f64) {
        let (policy, state) = (self.policy, &mut *self.state.lock());
        let change = step * (f64::from(is_late) - policy.late_share);
        let threshold = state.threshold.mul_f64(1.0 + change);
        state.threshold = threshold.clamp(policy.threshold_min, 20 * THRESHOLD_FIRST);
        let share = match state.threshold > THRESHOLD_FIRST {
            true => Policy::THRIFTY.budget_share,
            false => policy.budget_share,
        };
        state.saved = (state.saved + share).min(policy.saved_max);
    }

    /// Returns whether a late GET may be repeated.
    fn spend(&self) -> bool {
        let saved = &mut self.state.lock().saved;
        let may_repeat = *saved >= 1.0;
        *saved -= f64::from(may_repeat);
        may_repeat
    }
}

/// If one of the `requests` fails, the others are waited for.
async fn first_reply<T, E>(
    requests: &mut FuturesUnordered<impl Future<Output = Result<T, E>>>,
) -> Result<T, E> {
    loop {
        let reply = requests.next().await.expect("the last one ends the loop");
        if reply.is_ok() || requests.is_empty() {
            return reply;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use tokio::time::sleep;

    use super::*;

    /// The requests sent for 2,000 GETs, and how many of the later GETs took a second.
    async fn run(policy: Policy, wait_millis: impl Fn(u64) -> u64) -> (u64, usize) {
        let (hedger, sent) = (Hedger::new(policy), Cell::new(0));
        let mut slow = 0;
        for get in 0..2000 {
            let started = Instant::now();
            let request = || async {
                sent.set(sent.get() + 1);
                sleep(Duration::from_millis(wait_millis(sent.get()))).await;
                Ok::<_, ()>(())
            };
            hedger.race(request).await.0.unwrap();
            slow += usize::from(get >= 1000 && started.elapsed() >= Duration::from_secs(1));
        }
        (sent.get(), slow)
    }

    #[tokio::test(start_paused = true)]
    async fn stragglers_are_cut_off_within_the_budget() {
        let (sent, slow) = run(Policy::THRIFTY, |request| {
            if request % 50 == 0 {
                1000
            } else {
                20 + request * 7 % 23
            }
        })
        .await;
        assert!(sent <= 2100 && slow == 0, "{sent} requests, {slow} slow");
    }

    #[tokio::test(start_paused = true)]
    async fn eager_repeats_cut_off_a_tail_of_one_request_in_five() {
        let (sent, slow) = run(Policy::EAGER, |request| {
            match SmallRng::seed_from_u64(request).random_range(20..45) {
                40.. => 1000,
                millis => millis,
            }
        })
        .await;
        // 200 would be slow with no repeat, 40 with one and 8 with two.
        assert!(sent <= 3300 && slow < 30, "{sent} requests, {slow} slow");
    }

    /// Sends 100 rounds of so many GETs at once, whose waits have a median of 30 ms and a p99 of 150. Gives
    /// the requests for each GET, and the milliseconds of the rounds after the tenth, in order.
    async fn run_rounds(policy: Policy, gets: u64) -> (f64, Vec<u128>) {
        let (hedger, sent, mut rounds) = (Hedger::new(policy), Cell::new(0), Vec::new());
        let request = || async {
            sent.set(sent.get() + 1);
            let mut random = SmallRng::seed_from_u64(sent.get());
            let normal = (0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0;
            sleep(Duration::from_millis(30).mul_f64((0.69 * normal).exp())).await;
            Ok::<_, ()>(())
        };
        for _ in 0..100 {
            let started = Instant::now();
            futures::future::join_all((0..gets).map(|_| hedger.race(request))).await;
            rounds.push(started.elapsed().as_millis());
        }
        let mut rounds = rounds.split_off(10);
        rounds.sort_unstable();
        (sent.get() as f64 / (100 * gets) as f64, rounds)
    }

    #[tokio::test(start_paused = true)]
    async fn every_wide_round_has_its_tail_cut_off() {
        let mut missed = Vec::new();
        // With no repeats, the median round of 250 takes 200 ms, and one of 700 takes 250.
        for (policy, gets, millis_max) in [
            (Policy::EAGER, 20, 150),
            (Policy::EAGER, 250, 150),
            (Policy::MODERATE, 300, 180),
            (Policy::MODERATE, 700, 180),
        ] {
            let (sent, rounds) = run_rounds(policy, gets).await;
            let [median, p90, slowest] = [45, 80, 89].map(|it| rounds[it]);
            println!("{gets} GETs: {sent:.2} requests each; {median}, {p90} and {slowest} ms");
            missed.extend((sent > 1.0 + policy.budget_share || p90 > millis_max).then_some(gets));
        }
        assert!(missed.is_empty(), "rounds of {missed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_is_slow_throughout_gets_no_more_than_the_budget() {
        assert!(run(Policy::THRIFTY, |_| 5000).await.0 <= 2100);
        assert!(run(Policy::MODERATE, |_| 5000).await.0 <= 2100);
        assert!(run(Policy::EAGER, |_| 5000).await.0 <= 2100);
    }
}
