//! The tasks that are ready to run on one set of threads, and the workers that poll them.
//!
//! Tokio polls tasks in the order in which they woke. A small query would then wait behind a scan's
//! thousands, at each of its steps. So queries' tasks wait here, and the runtime sees only a few
//! workers. Its own tasks, such as requests, replies and connections, run between any two time slices.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use async_task::Runnable;
use parking_lot::Mutex;
use stratum_store::{Wait, Waiting};
use tokio::{runtime::Handle, sync::Semaphore, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::cpu_scheduler::{Account, TIME_SLICE};

pub(crate) struct RunQueue {
    pub runtime: Handle,
    ready: Arc<Ready>,
    _workers: Vec<Worker>,
}

/// Stops after its current poll when this is dropped.
pub(crate) type Worker = AbortOnDropHandle<()>;

struct Ready {
    /// By their arrival.
    queries: Mutex<BTreeMap<u64, Query>>,
    /// A permit for each task.
    tasks: Semaphore,
}

struct Query {
    account: Arc<Account>,
    tasks: VecDeque<Runnable>,
    _waiting: Waiting,
}

impl RunQueue {
    pub fn new(runtime: Handle, threads: usize) -> Self {
        let ready = Ready {
            queries: Mutex::default(),
            tasks: Semaphore::new(0),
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
        let new = || Query {
            account: account.clone(),
            tasks: VecDeque::new(),
            _waiting: account.waits.begin(Wait::CpuQueue),
        };
        let mut queries = self.ready.queries.lock();
        (queries.entry(account.arrival).or_insert_with(new).tasks).push_back(task);
        drop(queries);
        self.ready.tasks.add_permits(1);
    }

    /// How many tasks would go before one of `account`'s, counting up to `each_max` of each query.
    pub fn ahead_of(&self, account: &Account, each_max: usize) -> usize {
        let (now, queries) = (Instant::now(), self.ready.queries.lock());
        let urgency = account.urgency(now);
        let ahead = queries
            .values()
            .filter(|it| it.account.urgency(now) > urgency);
        ahead.map(|query| query.tasks.len().min(each_max)).sum()
    }
}

impl Ready {
    async fn work(self: Arc<Self>) {
        let mut since = Instant::now();
        while let Ok(task) = self.tasks.acquire().await {
            task.forget();
            self.pop().expect("each permit is for a task").run();
            if since.elapsed() >= TIME_SLICE {
                tokio::task::yield_now().await;
                since = Instant::now();
            }
        }
    }

    /// The next task of the most urgent query. Ranks change while tasks wait, so it looks at them all.
    fn pop(&self) -> Option<Runnable> {
        let (now, mut queries) = (Instant::now(), self.queries.lock());
        let all = queries.iter_mut();
        let (&arrival, query) = all.min_by_key(|(_, it)| Reverse(it.account.urgency(now)))?;
        let task = query.tasks.pop_front();
        if query.tasks.is_empty() {
            queries.remove(&arrival);
        }
        task
    }
}
