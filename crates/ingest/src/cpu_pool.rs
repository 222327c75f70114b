//! Runs work that needs the CPU off the async threads, and knows how long its queue would take.
//!
//! Memory alone is a poor guard against overload: gigabytes of queued requests are all answered
//! after their senders have given up. So admission also asks each CPU pool whether it is behind.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tokio::sync::Semaphore;

use crate::WriteError;

/// As long as a refused client is told to stay away, so that the queue does not run dry meanwhile.
const WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) struct CpuPool {
    threads: usize,
    permits: Arc<Semaphore>,
    /// Every queued job holds a clone, so the count stays right even when a job is cancelled.
    queue: Arc<()>,
    /// A moving average.
    job_micros: AtomicU64,
}

impl CpuPool {
    pub fn new(threads: usize) -> Self {
        Self {
            threads,
            permits: Arc::new(Semaphore::new(threads)),
            queue: Arc::new(()),
            job_micros: AtomicU64::new(0),
        }
    }

    pub fn is_behind(&self) -> bool {
        let rounds = self.queued() / self.threads;
        Duration::from_micros(rounds as u64 * self.job_micros.load(Relaxed)) > WAIT_MAX
    }

    /// Those that run and those that wait.
    pub fn jobs(&self) -> usize {
        self.threads - self.permits.available_permits() + self.queued()
    }

    fn queued(&self) -> usize {
        Arc::strong_count(&self.queue) - 1
    }

    /// A panic in `job` is an error for it alone.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, WriteError> {
        let queued = self.queue.clone();
        let permit = self
            .permits
            .clone()
            .acquire_owned()
            .await
            .expect("the semaphore is never closed");
        drop(queued);
        let started = Instant::now();
        let done = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            job()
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
    async fn is_behind_only_while_the_queue_is_long() {
        let cpu_pool = CpuPool::new(1);
        cpu_pool.job_micros.store(400_000, Relaxed);
        let _busy = cpu_pool.permits.acquire().await;
        let mut jobs = Vec::new();
        for behind in [false, false, true] {
            let mut job = Box::pin(cpu_pool.run(|| ()));
            assert!(futures::poll!(&mut job).is_pending());
            jobs.push(job);
            assert_eq!(
                (cpu_pool.is_behind(), cpu_pool.jobs()),
                (behind, 1 + jobs.len())
            );
        }
        drop(jobs);
        assert!(!cpu_pool.is_behind());
    }

    #[tokio::test]
    async fn a_panic_fails_one_job() {
        let cpu_pool = CpuPool::new(1);
        assert!(matches!(
            cpu_pool.run(|| panic!("a bug")).await,
            Err(WriteError::Unavailable(_))
        ));
        assert_eq!(cpu_pool.run(|| 7).await, Ok(7));
    }
}
