//! Who gets the processor: the smallest query first, unless a larger has waited longer for its size.
//!
//! 1. A query's *size* is the CPU time that it has used, or that the morsels it has planned are
//!    expected to take, whichever is more. Its *rank* is the number of times that has doubled.
//! 2. Decoding takes a CPU permit, and there are as many permits as cores. A free one goes to the
//!    lowest rank, and within it to the oldest query: finishing one by one beats all finishing last.
//!    The holder offers it back between row groups. A query gains a rank each time its age doubles
//!    (highest response ratio next), so a stream of small ones cannot starve it.
//! 3. Not all work has a permit, and the node's cores may be shared with other processes. So the
//!    tasks of a query that turns out large move to *the back*: threads and permits of their own,
//!    which the kernel interrupts for those in front.
//! 4. Work that goes on for long without yielding gives up its thread and its permit (`long_poll`).
//!
//! The same rank decides how much of the memory for reading ahead a query may have (`read_ahead`).

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    future::poll_fn,
    iter::successors,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use stratum_memory::{Governor, Meter};
use stratum_store::WaitClock;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::JoinSet,
    time::Instant,
};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{Result, long_poll};

/// Queries below this size have rank 0.
const FIRST_RANK: Duration = Duration::from_millis(32);
/// Added to every query's age, so this is when it first gains a rank. One that needs a second of CPU
/// passes the smallest newcomers after 3 s, and a scan of 30 s never does. See journal/query-waits.md.
const AGE_AT_START: Duration = Duration::from_millis(100);
/// Among large queries, one that shows its answer so far counts as this many times its size. Whoever
/// asked has something to go on, and often moves on before the end. The others show nothing until then.
const WATCHED_FACTOR: u32 = 4;
/// A permit is not offered back sooner, since that costs some microseconds.
const TIME_SLICE: Duration = Duration::from_micros(500);

/// A node's queues for its cores.
pub struct CpuScheduler {
    cores: usize,
    large: Duration,
    front: Arc<Mutex<Queue>>,
    back: Option<(Handle, Arc<Mutex<Queue>>)>,
    arrivals: AtomicU64,
    pub(crate) governor: Arc<Governor>,
    /// This and the next are for the threads that have stepped aside.
    pub(crate) threads_aside: Arc<Semaphore>,
    pub(crate) turns_aside: Arc<Semaphore>,
}

struct Queue {
    free: usize,
    /// So many of the permits that are out were extra, and are not passed on.
    extra: usize,
    /// By rank, the query's arrival, and the permit's own. With when the query began.
    waiting: BTreeMap<(u32, u64, u64), (Instant, oneshot::Sender<Core>)>,
}

/// One query's standing.
pub struct Account {
    scheduler: Arc<CpuScheduler>,
    arrival: u64,
    began: Instant,
    /// That of its request.
    meter: Meter,
    used_nanos: AtomicU64,
    expected_nanos: AtomicU64,
    is_watched: AtomicBool,
    /// Runs while some task of its waits for a permit.
    pub queued: WaitClock,
    /// A rank is fixed on joining the queue, so a scan may not put all its morsels there while its
    /// rank is good. This also bounds the morsels that are half decoded.
    in_queue: Arc<Semaphore>,
}

/// Ends when dropped.
pub struct CpuPermit {
    account: Arc<Account>,
    arrival: u64,
    since: Instant,
    core: Core,
    _place: OwnedSemaphorePermit,
}

/// Passes itself on when dropped, wherever that happens.
struct Core(Option<Arc<Mutex<Queue>>>);

/// A queue has one more permit until this is dropped.
pub(crate) struct ExtraCore(Arc<Mutex<Queue>>);

impl CpuScheduler {
    /// A query whose size is `large` goes on in the `back`. Without a runtime for that, all queries
    /// share the same threads.
    pub fn new(
        cores: usize,
        large: Duration,
        back: Option<Handle>,
        governor: Arc<Governor>,
    ) -> Arc<Self> {
        let queue = || {
            Arc::new(Mutex::new(Queue {
                free: cores,
                extra: 0,
                waiting: BTreeMap::new(),
            }))
        };
        Arc::new(Self {
            cores,
            large,
            front: queue(),
            back: back.map(|runtime| (runtime, queue())),
            arrivals: AtomicU64::new(0),
            governor,
            threads_aside: Arc::new(Semaphore::new(long_poll::THREADS_ASIDE_MAX)),
            turns_aside: Arc::new(Semaphore::new(cores.div_ceil(2))),
        })
    }

    /// In the calling thread's queue.
    pub(crate) fn extra_core(&self) -> ExtraCore {
        drop(Core(Some(self.queue().clone())));
        ExtraCore(self.queue().clone())
    }

    /// That of the request which is calling, or else a new one.
    pub fn meter(&self) -> Meter {
        Meter::current().unwrap_or_else(|| self.governor.meter())
    }

    /// That of the calling thread.
    fn queue(&self) -> &Arc<Mutex<Queue>> {
        match &self.back {
            Some((runtime, queue)) if runtime.id() == Handle::current().id() => queue,
            _ => &self.front,
        }
    }

    /// For a query that has used nothing yet.
    pub fn open_account(self: &Arc<Self>) -> Arc<Account> {
        Arc::new(Account {
            scheduler: self.clone(),
            arrival: self.arrivals.fetch_add(1, Relaxed),
            began: Instant::now(),
            meter: self.meter(),
            used_nanos: AtomicU64::new(0),
            expected_nanos: AtomicU64::new(0),
            is_watched: false.into(),
            queued: WaitClock::default(),
            in_queue: Arc::new(Semaphore::new(self.cores)),
        })
    }
}

impl Account {
    /// The CPU time of its tasks on this node.
    pub fn used(&self) -> Duration {
        Duration::from_nanos(self.used_nanos.load(Relaxed))
    }

    /// The CPU time that it is known to need in all, by which it is ranked.
    pub fn size(&self) -> Duration {
        let expected = Duration::from_nanos(self.expected_nanos.load(Relaxed));
        let size = self.used().max(expected);
        match size >= self.scheduler.large && self.is_watched.load(Relaxed) {
            true => WATCHED_FACTOR * size,
            false => size,
        }
    }

    /// Its answer so far has been shown.
    pub fn note_preview(&self) {
        self.is_watched.store(true, Relaxed);
    }

    /// It has planned this much more work.
    pub fn expect_more(&self, work: Duration) {
        self.expected_nanos
            .fetch_add(work.as_nanos() as u64, Relaxed);
    }

    /// For a peer's query, which has this [`Self::size`] there.
    pub fn expect_in_all(&self, size: Duration) {
        self.expected_nanos
            .fetch_max(size.as_nanos() as u64, Relaxed);
    }

    pub(crate) fn rank(&self) -> u32 {
        (self.size().as_micros() / FIRST_RANK.as_micros())
            .checked_ilog2()
            .map_or(0, |doublings| 1 + doublings)
    }

    /// Whether it gets only what other queries leave.
    pub fn is_large(&self) -> bool {
        self.size() >= self.scheduler.large
    }

    fn back(&self) -> Option<&(Handle, Arc<Mutex<Queue>>)> {
        self.scheduler.back.as_ref().filter(|_| self.is_large())
    }

    /// Whether more would go before it than any one other query could have waiting.
    pub fn is_crowded_out(&self) -> bool {
        let is_crowded = |queue: &Arc<Mutex<Queue>>| {
            let queue = queue.lock();
            let ahead = queue.waiting.range(..(self.rank(), self.arrival, 0));
            let mut of_others = ahead.filter(|((_, query, _), _)| *query != self.arrival);
            of_others.nth(self.scheduler.cores).is_some()
        };
        is_crowded(&self.scheduler.front) || self.back().is_some_and(|(_, it)| is_crowded(it))
    }

    /// Where its next task should run.
    pub fn runtime(&self) -> Handle {
        self.back()
            .map_or_else(Handle::current, |(runtime, _)| runtime.clone())
    }

    /// Starts a task whose CPU time and memory are charged here, and which moves to the back if the query turns
    /// out large.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        tasks: &mut JoinSet<Result<T>>,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) {
        let work = self.meter.clone().scope(Box::pin(work.in_current_span()));
        let (account, mut work) = (self.clone(), Box::pin(work.map(|outcome| outcome?)));
        let may_move = self.back().is_none();
        let task = async move {
            let here = poll_fn(|context| match account.back().filter(|_| may_move) {
                Some((back, _)) => Poll::Ready(Err(back.clone())),
                None => account.charged(|| work.as_mut().poll(context)).map(Ok),
            });
            match here.await {
                Ok(outcome) => outcome,
                Err(back) => {
                    let rest = poll_fn(move |it| account.charged(|| work.as_mut().poll(it)));
                    AbortOnDropHandle::new(back.spawn(rest)).await?
                }
            }
        };
        tasks.spawn_on(task, &self.runtime());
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

    fn charged<T>(&self, poll: impl FnOnce() -> T) -> T {
        let (outcome, used) = long_poll::timed(&self.scheduler, poll);
        self.used_nanos.fetch_add(used.as_nanos() as u64, Relaxed);
        outcome
    }

    /// Waits for a core.
    pub async fn cpu_permit(self: &Arc<Self>) -> CpuPermit {
        let place = self.in_queue.clone().acquire_owned().await;
        let mut permit = CpuPermit {
            account: self.clone(),
            arrival: self.scheduler.arrivals.fetch_add(1, Relaxed),
            since: Instant::now(),
            core: Core(None),
            _place: place.expect("it is never closed"),
        };
        permit.queue_up().await;
        permit
    }
}

impl CpuPermit {
    /// Lets smaller queries go first, if any wait. It keeps its place among its own query's.
    pub async fn pause(&mut self) {
        if self.since.elapsed() >= TIME_SLICE {
            self.queue_up().await;
        }
    }

    async fn queue_up(&mut self) {
        let (account, (sender, receiver)) = (&self.account, oneshot::channel());
        let shared = account.scheduler.queue();
        let free = {
            let mut queue = shared.lock();
            let key = (account.rank(), account.arrival, self.arrival);
            queue.waiting.insert(key, (account.began, sender));
            let is_free = queue.free > 0;
            queue.free -= usize::from(is_free);
            Core(is_free.then(|| shared.clone()))
        };
        drop((free, Core(self.core.0.take())));
        let wait = async {
            // Even with a core free, planning and replies on this thread get their chance.
            tokio::task::yield_now().await;
            receiver.await
        };
        let core = account.queued.time(wait).await;
        self.core = core.expect("a waiter leaves the queue only with a core");
        self.since = Instant::now();
    }
}

impl Queue {
    /// Of the oldest query in each rank, the one that is oldest for its size.
    fn pop(&mut self) -> Option<oneshot::Sender<Core>> {
        let firsts = successors(self.waiting.first_key_value(), |((rank, ..), _)| {
            self.waiting.range((rank + 1, 0, 0)..).next()
        });
        let now = Instant::now();
        let (&next, _) = firsts.min_by_key(|((rank, ..), (began, _))| {
            Reverse((now - *began + AGE_AT_START).as_nanos() >> rank)
        })?;
        self.waiting.remove(&next).map(|(_, waiter)| waiter)
    }
}

impl Drop for ExtraCore {
    fn drop(&mut self) {
        let queue = &mut *self.0.lock();
        match queue.free {
            0 => queue.extra += 1,
            _ => queue.free -= 1,
        }
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        while let Some(shared) = self.0.take() {
            let mut queue = shared.lock();
            if queue.extra > 0 {
                queue.extra -= 1;
                return;
            }
            let Some(waiter) = queue.pop() else {
                queue.free += 1;
                return;
            };
            drop(queue);
            // A waiter whose query has ended gives it back.
            self.0 = waiter
                .send(Core(Some(shared)))
                .err()
                .and_then(|mut unwanted| unwanted.0.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{future::select_all, poll};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_query_that_is_old_for_its_size_passes_smaller_ones() {
        // The ages in seconds of a query of a second of CPU and of a tiny one, and who goes first.
        for (larger_age, smaller_age, first) in [(2, 0, 1), (4, 0, 0), (20, 1, 1), (40, 1, 0)] {
            let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
            let held = scheduler.open_account().cpu_permit().await;
            let larger = scheduler.open_account();
            larger.expect_more(Duration::from_secs(1));
            tokio::time::advance(Duration::from_secs(larger_age - smaller_age)).await;
            let smaller = scheduler.open_account();
            tokio::time::advance(Duration::from_secs(smaller_age)).await;
            let mut waits = select_all([&larger, &smaller].map(|it| it.cpu_permit().boxed()));
            assert!(poll!(&mut waits).is_pending());
            drop(held);
            assert_eq!(waits.await.1, first, "at {larger_age} and {smaller_age} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_passes_a_scan_and_an_abandoned_wait_loses_no_core() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let [scan, holder, abandoned, look_up] = [(); 4].map(|()| scheduler.open_account());
        scan.expect_more(FIRST_RANK);

        let held = holder.cpu_permit().await;
        let mut waits = [&scan, &abandoned, &look_up].map(|account| account.cpu_permit().boxed());
        for wait in &mut waits {
            assert!(poll!(wait).is_pending());
        }
        let [mut scan_wait, abandoned_wait, look_up_wait] = waits;
        drop((abandoned_wait, held));
        let permit = look_up_wait.await;
        assert!(poll!(&mut scan_wait).is_pending());
        drop(permit);
        scan_wait.await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_gives_way_to_a_smaller_query_and_not_to_a_larger() {
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let [larger, scan, smaller] = [4, 2, 0].map(|size| {
            let account = scheduler.open_account();
            account.expect_more(size * FIRST_RANK);
            account
        });
        let mut permit = scan.cpu_permit().await;
        let [mut larger, mut smaller] = [&larger, &smaller].map(|it| it.cpu_permit().boxed());
        assert!(poll!(&mut larger).is_pending() && poll!(&mut smaller).is_pending());
        tokio::time::advance(TIME_SLICE).await;
        let mut pause = permit.pause().boxed();
        assert!(poll!(&mut pause).is_pending());
        drop(smaller.await);
        pause.await;
        assert!(poll!(&mut larger).is_pending());
    }
}
