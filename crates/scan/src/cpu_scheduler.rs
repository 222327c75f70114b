//! Who gets the processor: everyday queries before scans, and among each the one that has used least, unless
//! another has waited longer for its size.
//!
//! 1. A query is *large* once it has spent its *allowance* of CPU time, on all nodes together. Its tasks then
//!    run in *the back*: on threads of their own, since not all work yields. A query that begins to scan
//!    ([`stratum_plan::is_scan`]) keeps only a small allowance.
//! 2. A query's *size* is the CPU time that it has used on all nodes. Its *rank* is the number of times that has doubled.
//! 3. Whenever a thread is free, it polls a task of the highest [`Class`], then of the lowest rank, and then
//!    of the oldest query: finishing one by one beats all finishing last (`run_queue`). A query gains a rank
//!    each time its age doubles (highest response ratio next), so a stream of small ones cannot starve it.
//! 4. Long work takes one of its query's CPU permits, and yields its thread between row groups.
//! 5. Work that goes on for long without yielding gives up its thread (`long_poll`).
//! 6. Each poll waits for a core that the node's writes have left, and in the back for one that the front
//!    has left too (`stratum_cpu`).
//!
//! The same rank decides how much of the memory for reading ahead a query may have (`read_ahead`).

use std::{
    future::poll_fn,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use stratum_cpu::Size;
use stratum_memory::{Governor, Meter};
use stratum_model::Tenant;
use stratum_store::{Reads, Standing, Wait, Waits};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::Instant,
};
use tracing::Instrument;

use crate::{
    Result, long_poll,
    run_queue::{RunQueue, Worker},
};

/// Queries below this size have rank 0.
const FIRST_RANK: Duration = Duration::from_millis(32);
/// Added to every query's age, so this is when it first gains a rank. One that needs a second of CPU
/// passes the smallest newcomers after 0.1 s, and a scan of 30 s after 6. See journal/query-waits.md.
const AGE_AT_START: Duration = Duration::from_millis(100);
/// Ranks up to this one, or 512 ms, go by age alone. The dearer everyday queries, such as searches for
/// traces, would otherwise wait for all the cheaper ones.
const EVERYDAY_RANK_MAX: u32 = 4;
/// Many scans run until they are given up. One that can end in a second must not share the cores equally
/// with those. See journal/one-scheduler.md.
const HALVINGS_PER_LARGE_RANK: u32 = 4;
/// It is spent on other threads, where it cannot be measured.
const CPU_PER_GET: Duration = Duration::from_micros(150);
/// A thread is not offered to others sooner, since that costs some microseconds.
pub(crate) const TIME_SLICE: Duration = Duration::from_micros(500);

/// Who waits for some work. A class gets only a tenth of the time for which a higher one keeps it waiting.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Nobody, as when a dashboard refreshes itself.
    Background,
    /// A person, or an alert rule that may have to page one.
    #[default]
    Person,
    /// Many queries do, and the rate of writes bounds it. It is never large.
    Upkeep,
}

impl Class {
    pub(crate) const ALL: [Self; 3] = [Self::Background, Self::Person, Self::Upkeep];
}

/// A node's queues for its cores.
pub struct CpuScheduler {
    /// How many tasks it runs at once.
    pub cores: usize,
    large: Duration,
    front: RunQueue,
    back: Option<RunQueue>,
    arrivals: AtomicU64,
    /// Of the memory that its queries hold.
    pub governor: Arc<Governor>,
    pub(crate) aside: long_poll::Aside,
}

/// One query's standing.
pub struct Account {
    pub(crate) scheduler: Arc<CpuScheduler>,
    /// That of the first query which is charged to it.
    pub(crate) tenant: OnceLock<Tenant>,
    pub(crate) arrival: u64,
    /// A [`Class`]. It only rises.
    class: AtomicUsize,
    began: Instant,
    /// How old it was then.
    earlier_nanos: AtomicU64,
    /// That of its request.
    meter: Meter,
    used_nanos: AtomicU64,
    on_peers_nanos: AtomicU64,
    /// It is large once it has spent this much.
    allowance_nanos: AtomicU64,
    /// It is ranked as if it had used this much, until it has.
    least_nanos: AtomicU64,
    standing: Arc<Standing>,
    /// Where its time goes.
    pub waits: Arc<Waits>,
    /// One for each core. They bound the morsels that are half decoded.
    permits: Arc<Semaphore>,
}

/// Leave to do long work. Ends when dropped.
pub struct CpuPermit {
    since: Instant,
    _permit: OwnedSemaphorePermit,
}

impl CpuScheduler {
    /// Queries run on the current runtime. One that has spent `large` goes on in the `back`, if there is one.
    pub fn new(
        cores: usize,
        large: Duration,
        back: Option<Handle>,
        governor: Arc<Governor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            cores,
            large,
            front: RunQueue::new(Handle::current(), cores, Size::Small),
            back: back.map(|runtime| RunQueue::new(runtime, cores, Size::Large)),
            arrivals: AtomicU64::new(0),
            governor,
            aside: long_poll::Aside::new(cores.div_ceil(2)),
        })
    }

    /// To take the place of the calling thread's.
    pub(crate) fn extra_worker(&self) -> Worker {
        let is_current = |queue: &&RunQueue| queue.runtime.id() == Handle::current().id();
        (self.back.as_ref().filter(is_current).unwrap_or(&self.front)).add_worker()
    }

    /// That of the request which is calling, or else a new one.
    pub fn meter(&self) -> Meter {
        Meter::current().unwrap_or_else(|| self.governor.meter())
    }

    /// For a person's query that has used nothing yet.
    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        self.open_account_as(Class::Person)
    }

    pub fn open_account_as(self: &Arc<Self>, class: Class) -> Arc<Account> {
        self.open_account_with(class, Arc::default())
    }

    /// For one that has been waiting already.
    pub fn open_account_with(self: &Arc<Self>, class: Class, waits: Arc<Waits>) -> Arc<Account> {
        Arc::new(Account {
            scheduler: self.clone(),
            tenant: OnceLock::new(),
            arrival: self.arrivals.fetch_add(1, Relaxed),
            class: AtomicUsize::new(class as usize),
            began: Instant::now(),
            earlier_nanos: AtomicU64::new(0),
            meter: self.meter(),
            used_nanos: AtomicU64::new(0),
            on_peers_nanos: AtomicU64::new(0),
            allowance_nanos: AtomicU64::new(nanos(self.large)),
            least_nanos: AtomicU64::new(0),
            standing: Arc::new(Standing {
                is_background: (class == Class::Background).into(),
                ..Standing::default()
            }),
            waits,
            permits: Arc::new(Semaphore::new(self.cores)),
        })
    }
}

impl Account {
    /// The CPU time of its tasks and its GETs on this node.
    pub fn used(&self) -> Duration {
        let of_gets = CPU_PER_GET * self.standing.gets.load(Relaxed) as u32;
        Duration::from_nanos(self.used_nanos.load(Relaxed)) + of_gets
    }

    /// The CPU time by which it is ranked.
    pub fn size(&self) -> Duration {
        (self.spent()).max(Duration::from_nanos(self.least_nanos.load(Relaxed)))
    }

    /// For work that is a part of something which has this [`Self::size`], such as a peer's query.
    pub fn rank_as(&self, size: Duration) {
        self.least_nanos.fetch_max(nanos(size), Relaxed);
    }

    fn spent(&self) -> Duration {
        (self.used()).saturating_add(Duration::from_nanos(self.on_peers_nanos.load(Relaxed)))
    }

    /// How much more CPU time it may spend before it is large.
    pub fn allowance(&self) -> Duration {
        Duration::from_nanos(self.allowance_nanos.load(Relaxed)).saturating_sub(self.spent())
    }

    /// Lowers its [`Self::allowance`], unless that is less already.
    pub fn allow_only(&self, more: Duration) {
        (self.allowance_nanos).fetch_min(nanos(self.spent().saturating_add(more)), Relaxed);
        self.note_growth();
    }

    /// Another node has used this much `cpu` time for it.
    pub fn charge_for_peer(&self, cpu: Duration) {
        self.on_peers_nanos.fetch_add(nanos(cpu), Relaxed);
        self.note_growth();
    }

    fn note_growth(&self) {
        if self.allowance().is_zero() && self.class() != Class::Upkeep {
            self.standing.is_large.store(true, Relaxed);
        }
    }

    /// No object that its reads find missing is reported as lost.
    pub fn unpin_reads(&self) {
        self.standing.is_unpinned.store(true, Relaxed);
    }

    /// New counts, for reads that have its standing.
    pub fn reads(&self) -> Reads {
        Reads::of_query(self.waits.clone(), self.standing.clone())
    }

    /// For what it may hold. A large query may use little for long, because it gets little.
    pub(crate) fn rank(&self) -> u32 {
        let least = self.is_large().then_some(self.scheduler.large);
        rank_of(self.size().max(least.unwrap_or_default()))
    }

    /// Whether it gets only what other queries leave.
    pub fn is_large(&self) -> bool {
        self.standing.is_large.load(Relaxed)
    }

    pub fn class(&self) -> Class {
        Class::ALL[self.class.load(Relaxed)]
    }

    /// The more, the sooner its tasks run within their class: its age, halved for each rank.
    pub(crate) fn urgency(&self, now: Instant) -> u64 {
        let ranks = rank_of(self.size()).saturating_sub(EVERYDAY_RANK_MAX);
        let halvings = match self.is_large() {
            true => ranks * HALVINGS_PER_LARGE_RANK,
            false => ranks,
        };
        let age = self.age_at(now) + AGE_AT_START;
        nanos(age).unbounded_shr(halvings)
    }

    /// How long ago it began.
    pub fn age(&self) -> Duration {
        self.age_at(Instant::now())
    }

    fn age_at(&self, now: Instant) -> Duration {
        now - self.began + Duration::from_nanos(self.earlier_nanos.load(Relaxed))
    }

    /// From now on it is at least as urgent as a query that waits for its work.
    pub fn inherit(&self, waiter: &Self) {
        self.raise_to(waiter.class(), waiter.age());
    }

    /// As [`Self::inherit`], for a waiter of this class and [`Self::age`], such as a peer's query.
    pub fn raise_to(&self, class: Class, age: Duration) {
        // Upkeep has no bound on its size, which no query may escape.
        (self.class).fetch_max(class.min(Class::Person) as usize, Relaxed);
        (self.standing.is_background).fetch_and(class == Class::Background, Relaxed);
        let earlier = age.saturating_sub(self.began.elapsed());
        self.earlier_nanos
            .fetch_max(earlier.as_nanos() as u64, Relaxed);
    }

    /// For a part of its work that is to be ranked as a new query.
    pub fn with_own_priority(&self) -> Arc<Self> {
        let account = (self.scheduler).open_account_with(self.class(), self.waits.clone());
        if let Some(tenant) = self.tenant.get() {
            account.tenant.get_or_init(|| tenant.clone());
        }
        account
    }

    /// The class in whose line its tasks wait. On a node without a back, no scan may go before a panel.
    pub(crate) fn line(&self) -> Class {
        match self.is_large() && self.scheduler.back.is_none() {
            true => Class::Background,
            false => self.class(),
        }
    }

    fn back(&self) -> Option<&RunQueue> {
        self.scheduler.back.as_ref().filter(|_| self.is_large())
    }

    fn queue(&self) -> &RunQueue {
        self.back().unwrap_or(&self.scheduler.front)
    }

    /// Whether more would go before it than any one other query could have waiting.
    pub fn is_crowded_out(&self) -> bool {
        let cores = self.scheduler.cores;
        let is_crowded = |queue: &RunQueue| queue.ahead_of(self, cores) > cores;
        is_crowded(&self.scheduler.front) || self.back().is_some_and(is_crowded)
    }

    /// Where its next task should run, if that is not to be [`Self::spawn`]ed.
    pub fn runtime(&self) -> Handle {
        self.queue().runtime.clone()
    }

    /// Starts a task that runs at this query's priority, and whose CPU time and memory are charged here.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        tasks: &mut JoinSet<Result<T>>,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        let work = self.meter.clone().scope(Box::pin(work.in_current_span()));
        let (payer, owner, mut work) = (self.clone(), self.clone(), Box::pin(work));
        let (runnable, task) = async_task::Builder::new().propagate_panic(true).spawn(
            |()| poll_fn(move |context| payer.charged(|| work.as_mut().poll(context))),
            move |runnable| owner.queue().push(&owner, runnable),
        );
        runnable.schedule();
        tasks.spawn_on(async { task.await? }, &self.queue().runtime);
    }

    /// As [`Self::spawn`], for one task. Dropping the future stops it.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let mut task = JoinSet::new();
        self.spawn(&mut task, work);
        task.join_next().await.expect("it was spawned")?
    }

    fn charged<T>(self: &Arc<Self>, poll: impl FnOnce() -> T) -> T {
        let _running = self.waits.begin(Wait::Running);
        let (outcome, used) = long_poll::timed(self, poll);
        self.waits.note_poll(used);
        outcome
    }

    /// One of its tasks has used this much `cpu` time.
    pub(crate) fn charge(&self, cpu: Duration) {
        self.used_nanos.fetch_add(nanos(cpu), Relaxed);
        self.note_growth();
    }

    /// Lets more urgent queries go first, and waits while this one has a permit for each core.
    pub async fn cpu_permit(self: &Arc<Self>) -> CpuPermit {
        let permit = self.permits.clone().acquire_owned().await;
        requeue().await;
        CpuPermit {
            since: Instant::now(),
            _permit: permit.expect("it is never closed"),
        }
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
}

fn rank_of(size: Duration) -> u32 {
    let doublings = (size.as_micros() / FIRST_RANK.as_micros()).checked_ilog2();
    doublings.map_or(0, |doublings| 1 + doublings)
}

impl CpuPermit {
    /// Lets more urgent queries go first, if any wait.
    pub async fn pause(&mut self) {
        if self.since.elapsed() >= TIME_SLICE {
            requeue().await;
            self.since = Instant::now();
        }
    }
}

/// For a task whose many small steps may all be ready at once: lets more urgent queries go first, if it
/// has had its thread for a while.
pub(crate) async fn pause_if_due() {
    if long_poll::elapsed() >= TIME_SLICE {
        requeue().await;
    }
}

/// Unlike tokio's `yield_now`, it is ready again at once, and so keeps the thread if it is the most urgent.
pub(crate) async fn requeue() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::time::advance;

    use super::*;

    /// Queries are a name, a size and an age in milliseconds, the oldest first. Each has two tasks of two
    /// steps, and all are ready together. `d` is a dashboard's refresh, and `u` is upkeep. `X` and `Y` are large.
    async fn check(queries: &[(char, u64, u64)], expected: &str) {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let (end, mut accounts) = (Instant::now() + Duration::from_mins(1), Vec::new());
        for &(name, size, age) in queries {
            advance(end - Duration::from_millis(age) - Instant::now()).await;
            let account = scheduler.open_account_as(match name {
                'd' => Class::Background,
                'u' => Class::Upkeep,
                _ => Class::Person,
            });
            account.charge_for_peer(Duration::from_millis(size));
            if matches!(name, 'X' | 'Y') {
                account.allow_only(Duration::ZERO);
            }
            accounts.extend([(name, account.clone()), (name, account)]);
        }
        advance(end - Instant::now()).await;
        let (steps, mut tasks) = (Arc::new(Mutex::new(String::new())), JoinSet::new());
        for (name, account) in accounts {
            let steps = steps.clone();
            account.clone().spawn(&mut tasks, async move {
                steps.lock().push(name);
                let _permit = account.cpu_permit().await;
                steps.lock().push(name);
                Ok(())
            });
        }
        tasks.join_all().await;
        assert_eq!(*steps.lock(), expected, "{queries:?}");
    }

    /// Sizes are large enough that the CPU time really used changes no rank.
    #[tokio::test(start_paused = true)]
    async fn a_smaller_query_goes_first_unless_the_larger_is_older_for_its_size() {
        check(&[('a', 1000, 10), ('b', 1000, 0)], "aaaabbbb").await;
        check(&[('a', 425, 10), ('b', 11, 0)], "aaaabbbb").await;
        check(&[('L', 32_000, 0), ('s', 1000, 0)], "ssssLLLL").await;
        check(&[('L', 32_000, 2000), ('s', 1000, 0)], "ssssLLLL").await;
        check(&[('L', 32_000, 4000), ('s', 1000, 0)], "LLLLssss").await;
        check(&[('L', 32_000, 20_000), ('s', 1000, 1000)], "ssssLLLL").await;
        check(&[('L', 32_000, 40_000), ('s', 1000, 1000)], "LLLLssss").await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_higher_class_goes_first_whatever_the_sizes_and_ages() {
        let queries = [('d', 1, 20_000), ('p', 1000, 10), ('u', 32_000, 0)];
        check(&queries, "uuuuppppdddd").await;
        check(&[('X', 3000, 1000), ('d', 1, 0)], "ddddXXXX").await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_scan_that_has_had_less_goes_first_unless_the_other_is_far_older() {
        check(&[('X', 5000, 9000), ('Y', 2000, 500)], "YYYYXXXX").await;
        check(&[('X', 5000, 59_000), ('Y', 2000, 50)], "XXXXYYYY").await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_inherits_the_class_and_the_age_of_its_waiters_and_keeps_them() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let (waiter, age) = (scheduler.open_account(), Duration::from_secs(3));
        advance(age).await;
        let [worker, later] = [Class::Background; 2].map(|it| scheduler.open_account_as(it));
        worker.inherit(&waiter);
        worker.inherit(&later);
        assert_eq!((worker.class(), worker.age()), (Class::Person, age));
    }

    #[tokio::test]
    async fn an_allowance_only_shrinks_and_is_spent_on_peers_too() {
        let millis = Duration::from_millis;
        let scheduler = CpuScheduler::new(1, millis(2500), None, Governor::unlimited());
        let [query, upkeep] =
            [Class::Person, Class::Upkeep].map(|it| scheduler.open_account_as(it));
        query.charge_for_peer(millis(1000));
        assert_eq!(query.allowance(), millis(1500));
        query.allow_only(millis(100));
        query.charge_for_peer(millis(60));
        query.allow_only(millis(100));
        assert_eq!((query.allowance(), query.is_large()), (millis(40), false));
        for account in [&query, &upkeep] {
            account.allow_only(millis(40));
            account.charge_for_peer(millis(40));
        }
        assert!(query.is_large() && !upkeep.is_large());
    }

    #[tokio::test]
    async fn a_task_that_panics_or_is_dropped_costs_no_worker() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let account = scheduler.open_account();
        for _ in 0..3 {
            assert!(account.run::<()>(async { panic!("a bug") }).await.is_err());
            let (held, is_freed) = tokio::sync::oneshot::channel::<()>();
            account.spawn::<()>(&mut JoinSet::new(), async move {
                let _held = held;
                std::future::pending().await
            });
            assert!(is_freed.await.is_err());
        }
        assert_eq!(account.run(async { Ok(1) }).await, Ok(1));
    }
}
