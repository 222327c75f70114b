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

use crate::cpu_scheduler::{Account, Class, TIME_SLICE};

/// Queries age at different rates while they wait, so their order is worked out again this often.
const RANKING_PERIOD: Duration = Duration::from_millis(4);

/// A class that waits earns this part of the time that higher ones run, and so gets a tenth.
const CREDIT_PER_SECOND: f64 = 1.0 / 9.0;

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
    /// By [`Class`].
    lines: [Line; Class::ALL.len()],
    ranked: Instant,
}

#[derive(Default)]
struct Line {
    /// The urgency of each query at `ranked`, and its arrival.
    order: BinaryHeap<(u64, Reverse<u64>)>,
    /// While this is positive, it goes before higher classes.
    credit_seconds: f64,
}

/// The line from which a task was taken.
#[derive(Clone, Copy)]
struct Taken {
    line: usize,
    is_on_credit: bool,
}

struct Query {
    account: Arc<Account>,
    tasks: VecDeque<Runnable>,
    _waiting: Waiting,
}

impl RunQueue {
    pub fn new(runtime: Handle, threads: usize, size: Size) -> Self {
        let ready = Ready {
            queries: Mutex::new(Queries::new()),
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
        let priority = |it: &Account| (it.line(), it.urgency(now));
        let ahead = queries
            .by_arrival
            .values()
            .filter(|it| priority(&it.account) > priority(account));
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
                let ((task, taken), began) =
                    (task.expect("each permit is for a task"), Instant::now());
                task.run();
                self.queries.lock().charge(taken, began.elapsed());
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
    fn new() -> Self {
        Self {
            by_arrival: BTreeMap::new(),
            lines: Default::default(),
            ranked: Instant::now(),
        }
    }

    fn push(&mut self, account: &Arc<Account>, task: Runnable) {
        let new = || {
            line_up(&mut self.lines, account, self.ranked);
            Query {
                account: account.clone(),
                tasks: VecDeque::new(),
                _waiting: account.waits.begin(Wait::CpuQueue),
            }
        };
        let query = self.by_arrival.entry(account.arrival).or_insert_with(new);
        query.tasks.push_back(task);
    }

    /// The next task of the most urgent query, of the highest class unless a lower one has credit.
    fn pop(&mut self) -> Option<(Runnable, Taken)> {
        if self.ranked.elapsed() >= RANKING_PERIOD {
            self.ranked = Instant::now();
            self.lines.iter_mut().for_each(|it| it.order.clear());
            for query in self.by_arrival.values() {
                line_up(&mut self.lines, &query.account, self.ranked);
            }
        }
        let highest = self.lines.iter().rposition(|it| !it.order.is_empty())?;
        let has_credit = |it: &Line| !it.order.is_empty() && it.credit_seconds > 0.0;
        let lower = self.lines[..highest].iter().rposition(has_credit);
        let (line, is_on_credit) = (lower.unwrap_or(highest), lower.is_some());
        let order = &mut self.lines[line].order;
        let &(_, Reverse(arrival)) = order.peek()?;
        let query = self.by_arrival.get_mut(&arrival)?;
        let task = query.tasks.pop_front()?;
        if query.tasks.is_empty() {
            order.pop();
            self.by_arrival.remove(&arrival);
        }
        Some((task, Taken { line, is_on_credit }))
    }

    /// The task that was `taken` has run for this `time`.
    fn charge(&mut self, taken: Taken, time: Duration) {
        if taken.is_on_credit {
            self.lines[taken.line].credit_seconds -= time.as_secs_f64();
        }
        let lower = self.lines[..taken.line].iter_mut();
        for line in lower.filter(|it| !it.order.is_empty()) {
            line.credit_seconds += time.as_secs_f64() * CREDIT_PER_SECOND;
        }
    }
}

fn line_up(lines: &mut [Line], account: &Account, now: Instant) {
    let place = (account.urgency(now), Reverse(account.arrival));
    lines[account.line() as usize].order.push(place);
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command};

    use stratum_memory::Governor;
    use tokio::{task::yield_now, time::timeout};

    use super::*;
    use crate::CpuScheduler;

    /// Each class always has a task ready, whose polls take so many microseconds, or none if that is 0.
    /// Returns the percentage of the time that each got.
    fn shares(micros: [u64; 3]) -> [u64; 3] {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let accounts = Class::ALL.map(|it| scheduler.open_account_as(it));
        let (mut queries, mut got) = (Queries::new(), [0; 3]);
        let task = || async_task::spawn(async {}, drop).0;
        for line in (0..3).filter(|&it| micros[it] > 0) {
            queries.push(&accounts[line], task());
        }
        while got.iter().sum::<u64>() < 10_000_000 {
            let (_, taken) = queries.pop().unwrap();
            queries.push(&accounts[taken.line], task());
            queries.charge(taken, Duration::from_micros(micros[taken.line]));
            got[taken.line] += micros[taken.line];
        }
        got.map(|it| (it + 50_000) / 100_000)
    }

    #[tokio::test(start_paused = true)]
    async fn a_lower_class_gets_a_tenth_of_the_time_however_long_its_polls_are() {
        assert_eq!(shares([5000, 100, 0]), [10, 90, 0]);
        assert_eq!(shares([100, 5000, 0]), [10, 90, 0]);
        assert_eq!(shares([500, 500, 5000]), [10, 9, 81]);
    }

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
