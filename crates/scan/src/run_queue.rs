//! The tasks that are ready to run on one set of threads, and the workers that poll them.
//!
//! Tokio polls tasks in the order in which they woke. A small query would then wait behind a scan's
//! thousands, at each of its steps. So queries' tasks wait here, and the runtime sees only a few
//! workers. Its own tasks, such as requests, replies and connections, run between any two time slices.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    sync::Arc,
    time::Duration,
};

use async_task::Runnable;
use parking_lot::Mutex;
use stratum_cpu::{Size, for_query};
use stratum_store::{Wait, Waiting};
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::cpu_scheduler::{Account, TIME_SLICE};

/// Queries age at different rates while they wait, so their order is worked out again this often.
const RANKING_PERIOD: Duration = Duration::from_millis(4);

pub(crate) struct RunQueue {
    pub runtime: Handle,
    ready: Arc<Ready>,
    _workers: Vec<Worker>,
}

/// Stops after its current poll when this is dropped.
pub(crate) type Worker = AbortOnDropHandle<()>;

struct Ready {
    queries: Mutex<Queries>,
    /// A permit for each task.
    tasks: Semaphore,
    size: Size,
}

struct Queries {
    by_arrival: BTreeMap<u64, Query>,
    /// The urgency of each at `ranked`, and its arrival.
    order: BinaryHeap<(u64, Reverse<u64>)>,
    ranked: Instant,
}

struct Query {
    account: Arc<Account>,
    tasks: VecDeque<Runnable>,
    _waiting: Waiting,
}

impl RunQueue {
    pub fn new(runtime: Handle, threads: usize, size: Size) -> Self {
        let ready = Ready {
            queries: Mutex::new(Queries {
                by_arrival: BTreeMap::new(),
                order: BinaryHeap::new(),
                ranked: Instant::now(),
            }),
            tasks: Semaphore::new(0),
            size,
        };
        let mut queue = Self {
            runtime,
            ready: ready.into(),
            _workers: Vec::new(),
        };
        // A worker that a poll wakes stays with that thread until the poll ends, so one each is too few.
        queue._workers = (0..2 * threads).map(|_| queue.add_worker()).collect();
        queue
    }

    pub fn add_worker(&self) -> Worker {
        AbortOnDropHandle::new(self.runtime.spawn(self.ready.clone().work()))
    }

    pub fn push(&self, account: &Arc<Account>, task: Runnable) {
        self.ready.queries.lock().push(account, task);
        self.ready.tasks.add_permits(1);
    }

    /// How many tasks would go before one of `account`'s, counting up to `each_max` of each query.
    pub fn ahead_of(&self, account: &Account, each_max: usize) -> usize {
        let (now, queries) = (Instant::now(), self.ready.queries.lock());
        let urgency = account.urgency(now);
        let ahead = queries
            .by_arrival
            .values()
            .filter(|it| it.account.urgency(now) > urgency);
        ahead.map(|query| query.tasks.len().min(each_max)).sum()
    }
}

impl Ready {
    async fn work(self: Arc<Self>) {
        let mut since = Instant::now();
        while let Ok(permit) = self.tasks.acquire().await {
            // A worker that is stopped while it waits for a core gives its permit back.
            let poll = || {
                permit.forget();
                let task = self.queries.lock().pop();
                task.expect("each permit is for a task").run();
            };
            for_query(self.size, poll).await;
            if since.elapsed() >= TIME_SLICE {
                tokio::task::yield_now().await;
                since = Instant::now();
            }
        }
    }
}

impl Queries {
    fn push(&mut self, account: &Arc<Account>, task: Runnable) {
        let new = || {
            self.order.push(place_of(account, self.ranked));
            Query {
                account: account.clone(),
                tasks: VecDeque::new(),
                _waiting: account.waits.begin(Wait::CpuQueue),
            }
        };
        let query = self.by_arrival.entry(account.arrival).or_insert_with(new);
        query.tasks.push_back(task);
    }

    /// The next task of the most urgent query.
    fn pop(&mut self) -> Option<Runnable> {
        if self.ranked.elapsed() >= RANKING_PERIOD {
            self.ranked = Instant::now();
            let all = self.by_arrival.values();
            self.order = all.map(|it| place_of(&it.account, self.ranked)).collect();
        }
        let &(_, Reverse(arrival)) = self.order.peek()?;
        let query = self.by_arrival.get_mut(&arrival)?;
        let task = query.tasks.pop_front();
        if query.tasks.is_empty() {
            self.order.pop();
            self.by_arrival.remove(&arrival);
        }
        task
    }
}

fn place_of(account: &Account, now: Instant) -> (u64, Reverse<u64>) {
    (account.urgency(now), Reverse(account.arrival))
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use stratum_memory::Governor;
    use tokio::{task::yield_now, time::timeout};

    use super::*;
    use crate::CpuScheduler;

    /// The cores belong to the whole process, so it runs in one of its own.
    #[tokio::test(start_paused = true)]
    async fn a_worker_that_is_stopped_while_it_waits_for_a_core_leaves_its_task_to_another() {
        const IS_ALONE: &str = "STRATUM_TEST_IS_ALONE";
        if env::var_os(IS_ALONE).is_none() {
            let mut own = Command::new(env::current_exe().unwrap());
            let output = own
                .arg(std::thread::current().name().unwrap())
                .env(IS_ALONE, "")
                .output()
                .unwrap();
            assert!(
                String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"),
                "{output:?}"
            );
            return;
        }
        stratum_cpu::share(1);
        stratum_cpu::expect_writes(1, Duration::from_hours(1));
        while stratum_cpu::thread_time() < Duration::from_millis(200) {}
        stratum_cpu::is_short();
        stratum_cpu::charge_thread();

        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let queue = RunQueue::new(Handle::current(), 0, Size::Small);
        let (runnable, task) = async_task::spawn(async {}, drop);
        queue.push(&scheduler.open_account(), runnable);
        let stopped = queue.add_worker();
        yield_now().await;
        assert!(!task.is_finished(), "it did not wait");
        drop(stopped);
        yield_now().await;
        stratum_cpu::expect_writes(0, Duration::ZERO);
        let _next = queue.add_worker();
        timeout(Duration::from_mins(1), task)
            .await
            .expect("no worker takes it");
    }
}
