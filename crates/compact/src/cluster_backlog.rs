//! The backlog as the status reports it, which every open page asks for.
//!
//! To count it is to plan each day that has changed, and at the full rate today's plan takes a large part of a second.
//! So one count runs at a time, on a blocking thread, and all counts together get a fiftieth of a core. A caller that
//! finds that share spent, or has waited long enough, gets the last count.
//!
//! Invariant: only a count of the caller's own snapshot can say 0, which means that merging has ended.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use stratum_catalog::Snapshot;
use stratum_model::Nanos;
use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, timeout},
};

use crate::{Config, backlog::Backlog};

/// Counting takes one part in so many of the time.
const TIME_DIVISOR: u32 = 50;
/// What it may save up of that share, so that a small store's counts are all fresh.
const BURST: Duration = Duration::from_secs(1);
/// The leader counts for nodes that hold no files, and they wait a second for its reply.
const WAIT_MAX: Duration = Duration::from_millis(500);

/// It goes by the limits of the cluster's compactors, which need not be this node's own.
pub struct ClusterBacklog {
    own: Config,
    counter: Arc<Mutex<Counter>>,
    last_count: Arc<AtomicUsize>,
}

struct Counter {
    memory_bytes: u64,
    backlog: Backlog,
    /// When the counts so far will have been paid for by their share of the time.
    paid_at: Instant,
}

impl ClusterBacklog {
    /// `own` is used while no compactor is alive.
    pub fn new(own: Config) -> Self {
        let counter = Counter {
            memory_bytes: own.memory_bytes,
            backlog: Backlog::new(own),
            paid_at: Instant::now(),
        };
        Self {
            own,
            counter: Arc::new(Mutex::new(counter)),
            last_count: Arc::default(),
        }
    }

    pub fn count(
        &self,
        snapshot: Snapshot,
        now: Nanos,
        compactor_memory_bytes: Option<u64>,
    ) -> impl Future<Output = usize> + use<> {
        let config = Config {
            memory_bytes: compactor_memory_bytes.unwrap_or(self.own.memory_bytes),
            ..self.own
        };
        self.within_its_share(move |counter| {
            if counter.memory_bytes != config.memory_bytes {
                (counter.memory_bytes, counter.backlog) =
                    (config.memory_bytes, Backlog::new(config));
            }
            counter.backlog.count(&snapshot, now)
        })
    }

    fn within_its_share<F: FnOnce(&mut Counter) -> usize + Send + 'static>(
        &self,
        count: F,
    ) -> impl Future<Output = usize> + use<F> {
        let (counter, last_count) = (self.counter.clone(), self.last_count.clone());
        let result = last_count.clone();
        let afresh = async move {
            let mut counter = counter.lock_owned().await;
            if counter.paid_at > Instant::now() + BURST * TIME_DIVISOR {
                return None;
            }
            let counting = spawn_blocking(move || {
                let began = Instant::now();
                let files = count(&mut counter);
                counter.paid_at = counter.paid_at.max(began) + began.elapsed() * TIME_DIVISOR;
                result.store(files, Relaxed);
                files
            });
            counting.await.ok()
        };
        async move {
            let fresh = timeout(WAIT_MAX, afresh).await.ok().flatten();
            fresh.unwrap_or_else(|| last_count.load(Relaxed).max(1))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use tokio::{
        runtime::Handle,
        time::{advance, sleep},
    };

    use super::*;

    const CONFIG: Config = Config {
        memory_bytes: 1 << 30,
        cores: 1,
    };

    #[tokio::test(start_paused = true)]
    async fn however_often_the_status_is_asked_for_counting_takes_a_fiftieth_of_the_time() {
        let (backlog, counts) = (ClusterBacklog::new(CONFIG), Arc::new(AtomicUsize::new(0)));
        let (began, cost) = (Instant::now(), Duration::from_millis(400));
        while began.elapsed() < Duration::from_secs(1_000) {
            let counts = counts.clone();
            let count = move |_: &mut Counter| {
                Handle::current().block_on(advance(cost));
                counts.fetch_add(1, Relaxed);
                7
            };
            assert_eq!(backlog.within_its_share(count).await, 7);
            sleep(Duration::from_millis(100)).await;
        }
        let spent = cost * counts.load(Relaxed) as u32;
        assert!((20..=21).contains(&spent.as_secs()), "{spent:?}");
    }

    #[tokio::test]
    async fn a_slow_count_holds_up_no_caller_and_is_not_taken_for_zero() {
        let (backlog, (release, released)) = (ClusterBacklog::new(CONFIG), channel::<usize>());
        let slow = backlog.within_its_share(move |_| released.recv().unwrap());
        let behind_it = backlog.within_its_share(|_| unreachable!("one count runs at a time"));
        assert_eq!(tokio::join!(biased; slow, behind_it), (1, 1));
        release.send(0).unwrap();
    }
}
