//! Runs work that needs the CPU off the async threads, and knows how long its queue would take.
//!
//! Memory alone is a poor guard against overload: gigabytes of queued requests are all answered
//! after their senders have given up. So admission also asks each CPU pool whether it is behind.
//!
//! Each tenant has a *lane*, in which one of its jobs runs without waiting for another tenant's. The
//! other threads are first come, first served. So one tenant alone can use them all, and none can
//! keep another out.

use std::{
    collections::HashMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use stratum_model::Tenant;
use tokio::{runtime::Handle, select, sync::Semaphore};

use crate::WriteError;

/// Long enough that the queue does not run dry between refusals, and short beside a client's timeout.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// Has one permit.
struct Lane(Arc<Semaphore>);

/// Threads for the work that acks wait for.
pub struct CpuPool {
    runtime: Handle,
    threads: usize,
    /// All the threads but one.
    shared: Arc<Semaphore>,
    /// Every job holds a clone of its tenant's.
    lanes: Mutex<HashMap<Tenant, Arc<Lane>>>,
    /// Bounds the lanes that are in use at once.
    lane_threads: Arc<Semaphore>,
    /// Every job holds a clone.
    jobs: Arc<()>,
    /// Every queued job holds a clone, so the count stays right even when a job is cancelled.
    queue: Arc<()>,
    /// A moving average.
    job_micros: AtomicU64,
    helper_threads: Arc<OnceLock<ThreadPool>>,
}

/// Lets a job of a [`CpuPool`] use the threads that no other job wants.
pub struct Helpers {
    shared: Arc<Semaphore>,
    count: usize,
    /// The first job that needs them starts them, so they have its priority.
    threads: Arc<OnceLock<ThreadPool>>,
}

impl Helpers {
    /// Does the job's `own` work, and meanwhile calls `help` on up to so many threads, if any are idle.
    pub fn join(&self, own: impl FnOnce(), count_max: usize, help: impl Fn() + Sync) {
        let permits = Vec::from_iter((0..count_max).map_while(|_| self.shared.try_acquire().ok()));
        if permits.is_empty() {
            return own();
        }
        let (threads, help) = (ThreadPoolBuilder::new().num_threads(self.count), &help);
        let start = || threads.build().expect("threads can be started");
        self.threads.get_or_init(start).in_place_scope(|scope| {
            for permit in permits {
                scope.spawn(move |_| {
                    let _held = permit;
                    stratum_cpu::for_write(help);
                });
            }
            own();
        });
    }
}

impl CpuPool {
    /// Jobs will run on the blocking threads of the current runtime, whoever submits them.
    pub fn new(threads: usize) -> Self {
        Self {
            runtime: Handle::current(),
            threads,
            shared: Arc::new(Semaphore::new(threads - 1)),
            lanes: Mutex::default(),
            lane_threads: Arc::new(Semaphore::new(threads + 1)),
            jobs: Arc::new(()),
            queue: Arc::new(()),
            job_micros: AtomicU64::new(0),
            helper_threads: Arc::default(),
        }
    }

    pub fn helpers(&self) -> Helpers {
        Helpers {
            shared: self.shared.clone(),
            count: self.threads - 1,
            threads: self.helper_threads.clone(),
        }
    }

    pub fn is_behind(&self, tenant: &Tenant) -> bool {
        self.wait_of(tenant) > WAIT_MAX
    }

    /// How long a new job would be queued. Zero unless its tenant has jobs waiting, and at least its share
    /// of them.
    pub fn wait_of(&self, tenant: &Tenant) -> Duration {
        let rounds = self.queued() / self.threads;
        let is_to_blame = || {
            let lanes = self.lanes.lock();
            let jobs_in = |lane: &Arc<_>| Arc::strong_count(lane) - 1;
            let tenants = lanes.values().filter(|lane| jobs_in(lane) > 0).count();
            let own = lanes.get(tenant).map_or(0, jobs_in);
            own > 1 && own >= self.jobs() / tenants.max(1)
        };
        match rounds > 0 && is_to_blame() {
            true => Duration::from_micros(rounds as u64 * self.job_micros.load(Relaxed)),
            false => Duration::ZERO,
        }
    }

    /// Those that run and those that wait.
    pub fn jobs(&self) -> usize {
        Arc::strong_count(&self.jobs) - 1
    }

    fn queued(&self) -> usize {
        Arc::strong_count(&self.queue) - 1
    }

    /// A panic in `job` is an error for it alone.
    pub async fn run<T: Send + 'static>(
        &self,
        tenant: &Tenant,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, WriteError> {
        let (counted, queued) = (self.jobs.clone(), self.queue.clone());
        let new_lane = || Arc::new(Lane(Arc::new(Semaphore::new(1))));
        let lane = Arc::clone(
            self.lanes
                .lock()
                .entry(tenant.clone())
                .or_insert_with(new_lane),
        );
        let in_lane = async {
            let own = lane.0.clone().acquire_owned().await;
            (self.lane_threads.clone().acquire_owned().await, own.ok())
        };
        let permits = select! {
            biased;
            shared = self.shared.clone().acquire_owned() => (shared, None),
            permits = in_lane => permits,
        };
        drop(queued);
        let started = Instant::now();
        let done = self.runtime.spawn_blocking(move || {
            let _held = (permits, lane, counted);
            stratum_cpu::for_write(job)
        });
        let done = done.await;
        // A lost update between two jobs costs one sample.
        let average =
            (self.job_micros.load(Relaxed) * 15 + started.elapsed().as_micros() as u64) / 16;
        self.job_micros.store(average, Relaxed);
        done.map_err(WriteError::unavailable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn is_behind_only_while_the_queue_is_long_and_only_for_whose_it_is() {
        let (cpu_pool, noisy, quiet) =
            (CpuPool::new(1), Tenant::default(), "quiet".parse().unwrap());
        cpu_pool.job_micros.store(400_000, Relaxed);
        let (release, released) = std::sync::mpsc::channel::<()>();
        let mut busy = Box::pin(cpu_pool.run(&noisy, move || released.recv()));
        assert!(futures::poll!(&mut busy).is_pending());
        let mut jobs = Vec::new();
        for behind in [false, false, true] {
            let mut job = Box::pin(cpu_pool.run(&noisy, || ()));
            assert!(futures::poll!(&mut job).is_pending());
            jobs.push(job);
            assert_eq!(
                (cpu_pool.is_behind(&noisy), cpu_pool.jobs()),
                (behind, 1 + jobs.len())
            );
        }
        assert!(!cpu_pool.is_behind(&quiet));
        assert_eq!(cpu_pool.run(&quiet, || 7).await, Ok(7));
        drop((jobs, release));
        assert!(!cpu_pool.is_behind(&noisy));
    }

    #[test]
    fn jobs_run_on_the_runtime_that_the_pool_was_made_in() {
        let [own, callers] = ["own", "callers"].map(|name| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.thread_name(name).build().unwrap()
        });
        let cpu_pool = own.block_on(async { CpuPool::new(1) });
        let name = || std::thread::current().name().map(str::to_owned);
        let name = callers.block_on(cpu_pool.run(&Tenant::default(), name));
        assert_eq!(name, Ok(Some("own".into())));
    }

    #[tokio::test]
    async fn a_job_is_helped_only_by_idle_threads_and_fails_with_them() {
        let (cpu_pool, tenant) = (CpuPool::new(4), Tenant::default());
        let helped = |count_max, fails: bool| {
            let (helpers, count) = (cpu_pool.helpers(), AtomicU64::new(0));
            cpu_pool.run(&tenant, move || {
                let help = || {
                    assert!(!fails);
                    count.fetch_add(1, Relaxed);
                };
                helpers.join(|| (), count_max, help);
                count.into_inner()
            })
        };
        assert!(helped(1, true).await.is_err());
        assert_eq!(
            [helped(1, false).await, helped(9, false).await],
            [Ok(1), Ok(2)]
        );
        let _busy = cpu_pool.shared.acquire_many(2).await;
        assert_eq!(helped(9, false).await, Ok(0));
    }

    #[tokio::test]
    async fn a_panic_fails_one_job() {
        let cpu_pool = CpuPool::new(1);
        assert!(matches!(
            cpu_pool.run(&Tenant::default(), || panic!("a bug")).await,
            Err(WriteError::Unavailable(_))
        ));
        assert_eq!(cpu_pool.run(&Tenant::default(), || 7).await, Ok(7));
    }
}
