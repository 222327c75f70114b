//! Who gets the processor. Decoding a row group takes a CPU permit, and there are as many permits
//! as cores.
//!
//! Queries that have used little go first, so a look-up never waits behind a scan for more than one
//! row group. Among those that have used about the same, the oldest goes first: finishing one by
//! one beats all finishing last.
//!
//! A permit cannot be taken back, though, and a look-up takes dozens in a row. So a query that has
//! dropped a rank goes on in the back: on threads and permits of its own, which the kernel
//! interrupts for those in front.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time::Instant,
};

/// A query drops a rank when it has used this much, and again at every fourfold of it.
const FIRST_RANK: Duration = Duration::from_millis(400);
/// A scan is ranked by the rows that it has asked for, too, or each would first have its 400 ms
/// ahead of the look-ups.
const ROWS_PER_MICROSECOND: u64 = 10;

pub struct CpuScheduler {
    cores: usize,
    front: Arc<Mutex<Queue>>,
    back: Option<(Handle, Arc<Mutex<Queue>>)>,
    accounts_opened: AtomicU64,
}

struct Queue {
    free: usize,
    /// By rank, the query's arrival, and its own arrival.
    waiting: BTreeMap<(u32, u64, u64), oneshot::Sender<Core>>,
    arrivals: u64,
}

/// One query's standing.
pub struct Account {
    scheduler: Arc<CpuScheduler>,
    arrival: u64,
    used_micros: Arc<AtomicU64>,
    rows: AtomicU64,
    /// A rank is fixed on joining the queue, so a scan may not put all its row groups there while
    /// its rank is good.
    in_queue: Arc<Semaphore>,
}

/// Ends when dropped.
pub struct CpuPermit {
    started: Instant,
    used_micros: Arc<AtomicU64>,
    _core: Core,
    _place: OwnedSemaphorePermit,
}

/// Passes itself on when dropped, wherever that happens.
struct Core(Option<Arc<Mutex<Queue>>>);

impl CpuScheduler {
    pub fn new(cores: usize, back: Option<Handle>) -> Arc<Self> {
        let queue = || {
            Arc::new(Mutex::new(Queue {
                free: cores,
                waiting: BTreeMap::new(),
                arrivals: 0,
            }))
        };
        let back = back.map(|runtime| (runtime, queue()));
        Arc::new(Self {
            cores,
            front: queue(),
            back,
            accounts_opened: AtomicU64::new(0),
        })
    }

    /// That of the calling thread.
    fn queue(&self) -> &Arc<Mutex<Queue>> {
        match &self.back {
            Some((runtime, queue)) if runtime.id() == Handle::current().id() => queue,
            _ => &self.front,
        }
    }

    fn back_if(&self, is_large: bool) -> Option<&Handle> {
        self.back
            .as_ref()
            .filter(|_| is_large)
            .map(|(runtime, _)| runtime)
    }

    pub fn open_account(self: &Arc<Self>) -> Account {
        Account {
            scheduler: self.clone(),
            arrival: self.accounts_opened.fetch_add(1, Relaxed),
            used_micros: Arc::default(),
            rows: AtomicU64::new(0),
            in_queue: Arc::new(Semaphore::new(self.cores)),
        }
    }
}

impl Queue {
    fn arrive(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }
}

impl Account {
    /// Starts it behind the queries that have used little.
    pub fn known_to_be_large(self) -> Self {
        self.used_micros
            .store(FIRST_RANK.as_micros() as u64, Relaxed);
        self
    }

    /// Whether more are waiting than any one other query could have waiting.
    pub fn is_crowded_out(&self) -> bool {
        [&self.scheduler.front, self.scheduler.queue()]
            .into_iter()
            .any(|queue| {
                queue
                    .lock()
                    .waiting
                    .keys()
                    .filter(|(_, query, _)| *query != self.arrival)
                    .nth(self.scheduler.cores)
                    .is_some()
            })
    }

    /// Where its next task should run.
    pub fn runtime(&self) -> Handle {
        self.scheduler
            .back_if(self.rank() > 0)
            .cloned()
            .unwrap_or_else(Handle::current)
    }

    /// How long it has held permits.
    pub fn used(&self) -> Duration {
        Duration::from_micros(self.used_micros.load(Relaxed))
    }

    fn rank(&self) -> u32 {
        rank(Duration::from_micros(
            self.used_micros
                .load(Relaxed)
                .max(self.rows.load(Relaxed) / ROWS_PER_MICROSECOND),
        ))
    }

    pub fn expect_rows(&self, rows: u64) {
        self.rows.fetch_add(rows, Relaxed);
    }

    pub async fn cpu_permit(&self) -> CpuPermit {
        let place = self
            .in_queue
            .clone()
            .acquire_owned()
            .await
            .expect("it is never closed");
        let (sender, receiver) = oneshot::channel();
        {
            let mut queue = self.scheduler.queue().lock();
            let key = (self.rank(), self.arrival, queue.arrive());
            queue.waiting.insert(key, sender);
            if queue.free > 0 {
                queue.free -= 1;
                drop(queue);
                drop(Core(Some(self.scheduler.queue().clone())));
            }
        }
        // Even with a core free, planning and replies on this thread get their chance between
        // permits.
        tokio::task::yield_now().await;
        let core = receiver
            .await
            .expect("a waiter leaves the queue only with a core");
        CpuPermit {
            started: Instant::now(),
            used_micros: self.used_micros.clone(),
            _core: core,
            _place: place,
        }
    }
}

fn rank(used: Duration) -> u32 {
    (used.as_micros() / FIRST_RANK.as_micros())
        .checked_ilog2()
        .map_or(0, |doublings| 1 + doublings / 2)
}

impl Drop for CpuPermit {
    fn drop(&mut self) {
        self.used_micros
            .fetch_add(self.started.elapsed().as_micros() as u64, Relaxed);
    }
}

impl Drop for Core {
    fn drop(&mut self) {
        while let Some(shared) = self.0.take() {
            let mut queue = shared.lock();
            let Some((_, waiter)) = queue.waiting.pop_first() else {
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
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_passes_a_scan_and_an_abandoned_wait_loses_no_core() {
        let scheduler = CpuScheduler::new(1, None);
        let [scan, holder, abandoned, look_up] = [(); 4].map(|()| scheduler.open_account());
        let permit = scan.cpu_permit().await;
        tokio::time::advance(2 * FIRST_RANK).await;
        drop(permit);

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
}
