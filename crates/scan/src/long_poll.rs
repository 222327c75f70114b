//! Moves work that does not yield out of the way of other queries.
//!
//! A slow pattern can search one row group for minutes, within one poll of its task. It would keep a
//! thread of the runtime until its deadline, and a few such would keep them all. But
//! it asks its [`crate::Interrupt`] as it goes, and that calls [`step_aside`]. Once the poll has used a
//! time slice:
//!
//! 1. The runtime starts another thread in place of this one, and the scheduler adds a worker.
//! 2. This thread takes turns with the others that have stepped aside, on half the cores. At each it
//!    yields to writes and to small queries, as a large query does. The turns go round the tenants.
//!
//! The runtime can start only so many threads. Work that finds too many aside already is refused,
//! but no tenant can have them all.

use std::{
    cell::RefCell,
    collections::HashMap,
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use stratum_cpu::{Size, begin_turn, end_turn, thread_time};
use stratum_model::Tenant;
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::block_in_place,
    time::{Instant, sleep, timeout},
};

use crate::{Account, FairPool, Holding, Owner, QueryError, Result, run_queue::Worker};

/// An ordinary row group takes a few milliseconds.
const TIME_SLICE: Duration = Duration::from_millis(200);
/// Half of what a runtime may start. With none left to take a thread's place, its timers would stop.
const THREADS_ASIDE_MAX: usize = 256;
/// A thread that returned at once would take its place in the runtime back.
const HANDOVER_TIME: Duration = Duration::from_millis(5);
/// How often a thread that waits for its turn asks whether its work is still wanted.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

thread_local! {
    static CURRENT: RefCell<Option<Poll>> = const { RefCell::new(None) };
}

/// What the threads that have stepped aside share.
pub(crate) struct Aside {
    threads: Arc<FairPool>,
    turns_at_once: usize,
    turns: Arc<Semaphore>,
    /// Each lets only so many of a tenant's threads queue for `turns` as could have one at once.
    gates: Mutex<HashMap<Tenant, Weak<Semaphore>>>,
}

type Turn = [OwnedSemaphorePermit; 2];

impl Aside {
    pub(crate) fn new(turns_at_once: usize) -> Self {
        Self {
            // Its reserves add half as much again.
            threads: FairPool::new(THREADS_ASIDE_MAX * 2 / 3),
            turns_at_once,
            turns: Semaphore::new(turns_at_once).into(),
            gates: Mutex::default(),
        }
    }

    fn thread(&self, tenant: &Tenant) -> Option<Holding> {
        let (tenant, person) = (tenant.to_string().into(), Arc::default());
        self.threads.try_take(Owner { tenant, person }, 1)
    }

    async fn turn(&self, tenant: &Tenant) -> Turn {
        let gate = {
            let mut gates = self.gates.lock();
            gates.retain(|_, gate| gate.strong_count() > 0);
            let gate = gates.get(tenant).and_then(Weak::upgrade);
            let gate = gate.unwrap_or_else(|| Semaphore::new(self.turns_at_once).into());
            gates.insert(tenant.clone(), Arc::downgrade(&gate));
            gate
        };
        let passage = gate.acquire_owned().await;
        [self.turns.clone().acquire_owned().await, passage]
            .map(|it| it.expect("it is never closed"))
    }
}

struct Poll {
    account: Arc<Account>,
    /// When its time slice began, by the wall's clock and by the thread's.
    since: (Instant, Duration),
    /// The thread's clock when the account was last charged.
    charged_until: Duration,
    /// From when it first steps aside.
    aside: Option<(Holding, Worker)>,
    turn: Option<Turn>,
}

impl Poll {
    fn charge(&mut self, now: Duration) {
        let before = std::mem::replace(&mut self.charged_until, now);
        self.account.charge(now.saturating_sub(before));
    }
}

/// Runs one poll of a query's task, charges its CPU time to the account, and says how much that was.
pub(crate) fn timed<T>(account: &Arc<Account>, poll: impl FnOnce() -> T) -> (T, Duration) {
    struct End;
    impl Drop for End {
        fn drop(&mut self) {
            CURRENT.take();
        }
    }
    let (started, _end) = (thread_time(), End);
    CURRENT.set(Some(Poll {
        account: account.clone(),
        since: (Instant::now(), started),
        charged_until: started,
        aside: None,
        turn: None,
    }));
    let (outcome, ended) = (poll(), thread_time());
    if let Some(mut poll) = CURRENT.take() {
        poll.charge(ended);
    }
    (outcome, ended.saturating_sub(started))
}

/// Since this thread's poll began, or last had a turn. Zero outside a query's tasks.
pub(crate) fn elapsed() -> Duration {
    CURRENT.with_borrow(|poll| {
        poll.as_ref()
            .map_or(Duration::ZERO, |it| it.since.0.elapsed())
    })
}

/// Returns at once, unless this thread's poll has used a time slice. It then waits for its next turn,
/// or until `check` fails.
pub(crate) fn step_aside(now: Instant, check: impl Fn() -> Result<()>) -> Result<()> {
    CURRENT.with_borrow_mut(|poll| {
        let is_long = |it: &&mut Poll| {
            now - it.since.0 >= TIME_SLICE && thread_time() >= it.since.1 + TIME_SLICE
        };
        let Some(poll) = poll.as_mut().filter(is_long) else {
            return Ok(());
        };
        // Others wait for the shared work of a query that still seems small.
        poll.charge(thread_time());
        let runtime = Handle::current();
        if runtime.runtime_flavor() != RuntimeFlavor::MultiThread {
            return Ok(());
        }
        let scheduler = &poll.account.scheduler;
        let tenant = poll.account.tenant.get().cloned().unwrap_or_default();
        if poll.aside.is_none() {
            let thread = scheduler.aside.thread(&tenant).ok_or_else(|| {
                let message = "too many slow patterns are running on this node: simplify the pattern, or try again";
                QueryError::Overloaded(message.to_owned())
            })?;
            poll.aside = Some((thread, scheduler.extra_worker()));
        }
        poll.turn = None;
        end_turn();
        let wait = async {
            sleep(HANDOVER_TIME).await;
            let mut turn = pin!(async {
                let turn = scheduler.aside.turn(&tenant).await;
                begin_turn(Size::Large).await;
                turn
            });
            loop {
                match timeout(LOOK_PERIOD, &mut turn).await {
                    Ok(turn) => return Ok::<_, QueryError>(Some(turn)),
                    Err(_) => check()?,
                }
            }
        };
        poll.turn = block_in_place(|| runtime.block_on(wait))?;
        poll.since = (Instant::now(), thread_time());
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use stratum_memory::Governor;
    use tokio::task::JoinSet;

    use super::*;
    use crate::{CpuScheduler, Interrupt};

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn searches_that_never_yield_keep_out_no_other_query() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let workers = Handle::current().metrics().num_alive_tasks();
        let deadline = Instant::now() + Duration::from_mins(5);
        let (interrupt, mut searches) = (Interrupt::at(deadline), JoinSet::<Result<()>>::new());
        for _ in 0..3 {
            let (account, interrupt) = (scheduler.open_account(), interrupt.clone());
            let (started, has_started) = tokio::sync::oneshot::channel();
            account.clone().spawn(&mut searches, async move {
                let _permit = account.cpu_permit().await;
                started.send(()).unwrap();
                loop {
                    interrupt.check()?;
                }
            });
            has_started.await.unwrap();
            assert!(Instant::now() < deadline, "it waited for the others to end");
        }
        drop(interrupt.on_drop());
        assert_eq!(
            searches.join_all().await,
            [const { Err(QueryError::Deadline) }; 3]
        );

        // The extra workers end.
        while Handle::current().metrics().num_alive_tasks() > workers {
            sleep(LOOK_PERIOD).await;
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_slow_search_is_refused_before_the_runtime_is_out_of_threads() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let _others = Vec::from_iter(std::iter::from_fn(|| {
            scheduler.aside.thread(&Tenant::default())
        }));
        let interrupt = Interrupt::at(Instant::now() + Duration::from_mins(1));
        let search = async move {
            loop {
                interrupt.check()?;
            }
        };
        let outcome: Result<()> = scheduler.open_account().run(search).await;
        assert!(matches!(outcome, Err(QueryError::Overloaded(_))));
    }

    #[tokio::test]
    async fn a_tenants_crowd_leaves_another_a_thread_and_the_next_turn() {
        let aside = Aside::new(1);
        let [noisy, quiet]: [Tenant; 2] = ["noisy", "quiet"].map(|it| it.parse().unwrap());
        let threads = Vec::from_iter(std::iter::from_fn(|| aside.thread(&noisy)));
        assert!(aside.thread(&quiet).is_some());
        let of_tenant = |it: usize| aside.thread(&format!("t{it}").parse().unwrap());
        let of_others = Vec::from_iter((0..).map_while(of_tenant));
        assert_eq!(threads.len() + of_others.len(), THREADS_ASIDE_MAX);

        let running = aside.turn(&noisy).await;
        let mut crowd = pin!(futures::future::join_all(
            (0..20).map(|_| aside.turn(&noisy))
        ));
        let mut newcomer = pin!(aside.turn(&quiet));
        assert!(
            futures::poll!(&mut crowd).is_pending() && futures::poll!(&mut newcomer).is_pending()
        );
        drop(running);
        assert!(
            futures::poll!(&mut crowd).is_pending() && futures::poll!(&mut newcomer).is_ready()
        );
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn a_query_turns_large_within_a_long_poll() {
        let scheduler = CpuScheduler::new(1, TIME_SLICE, None, Governor::unlimited());
        let interrupt = Interrupt::at(Instant::now() + Duration::from_mins(1));
        let account = scheduler.open_account();
        let own = account.clone();
        let search = async move {
            while !own.is_large() {
                interrupt.check()?;
            }
            Ok(())
        };
        assert_eq!(account.run(search).await, Ok(()));
    }
}
