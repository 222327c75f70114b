//! Keeps a node whose flushes are slow from taking on more than it will finish in time.
//!
//! When the bucket or the catalog is what limits writes, the memory for writes is no guard. It holds half a
//! minute of them, so senders give up and send again what is then stored after all, and that only adds to the load.
//! So once a tenant's flushes are slow, it may have only as many rows in flight as were acknowledged in the
//! last few seconds. By Little's law those are then the wait for an ack.
//!
//! Retries may wait far longer, for their stored rows to be read. They do not count against that limit, and
//! have a share of the memory instead. So a flood of them drains as fast as the bucket is read, beside new writes.
//! Nor do the other requests of such a retry's batch count, once they have their answers.

use std::{
    collections::HashMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::time::{Instant, timeout};

/// A flush that takes this long is slow. An SDK gives up after 10 s.
const WAIT_TARGET: Duration = Duration::from_secs(4);
/// How long the limit outlasts a slow flush. Without it, all who were refused would get in at once.
const SLOW_SPELL: Duration = Duration::from_secs(20);
/// While flushes of so many rows take so long, small requests do not share them.
const LARGE_ROWS_MIN: usize = 4096;
const LONG_FLUSH: Duration = Duration::from_secs(1);
const LONG_SPELL: Duration = Duration::from_secs(5);
/// So many may always be in flight, and show when flushes are quick again.
const ROWS_MIN: usize = 200_000;
/// Any request may wait so long for stored rows to be read. A write holds its memory about as long.
const QUICK_READ: Duration = Duration::from_secs(1);
/// Those that wait longer may hold this fraction of the memory for writes, and a batch more for each tenant.
const READERS_DIVISOR: usize = 8;

pub(crate) struct InFlight {
    by_tenant: Mutex<HashMap<Tenant, Flushes>>,
    reading_bytes_max: usize,
}

/// The size of some requests.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    pub rows: usize,
    pub bytes: usize,
}

/// The rows of one flush whose requests have no answer yet.
#[derive(Clone, Default)]
pub(crate) struct Unanswered(Arc<Counts>);

#[derive(Default)]
struct Counts {
    unanswered: AtomicUsize,
    acknowledged: AtomicUsize,
}

/// Counts among those until it is dropped.
pub(crate) struct Share(Unanswered, usize);

impl Unanswered {
    pub fn add(&self, rows: usize) -> Share {
        self.0.unanswered.fetch_add(rows, Relaxed);
        Share(self.clone(), rows)
    }

    fn rows(&self) -> usize {
        self.0.unanswered.load(Relaxed)
    }
}

impl Share {
    /// Only such rows raise the limit. Otherwise the more flushes failed, the more would be let in.
    pub fn acknowledge(self) {
        self.0.0.acknowledged.fetch_add(self.1, Relaxed);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.0.unanswered.fetch_sub(self.1, Relaxed);
    }
}

/// Counts among a tenant's [`Flushes::reading`] until it is dropped.
struct SlowRead<'a>(&'a InFlight, &'a Tenant, Load);

impl Drop for SlowRead<'_> {
    fn drop(&mut self) {
        let Self(in_flight, tenant, load) = self;
        in_flight.with(tenant, |it| {
            it.reading.rows -= load.rows;
            it.reading.bytes -= load.bytes;
        });
    }
}

struct Flushes {
    /// When each began and its rows, oldest first.
    running: Vec<(Instant, Unanswered)>,
    /// A sum that decays over [`WAIT_TARGET`], and when it was last added to.
    finished_rows: (f64, Instant),
    last_slow: Option<Instant>,
    last_long: Option<Instant>,
    /// The part of `running` that has waited over [`QUICK_READ`] for stored rows.
    reading: Load,
}

impl InFlight {
    /// `memory_bytes` are those for writes.
    pub fn new(memory_bytes: usize) -> Self {
        Self {
            by_tenant: Mutex::default(),
            reading_bytes_max: memory_bytes / READERS_DIVISOR,
        }
    }

    /// Awaits a `read` of stored rows for requests of this `load`. `None` if it is slow, and too many others are.
    pub async fn wait_for_read<T>(
        &self,
        tenant: &Tenant,
        load: Load,
        read: impl Future<Output = T>,
    ) -> Option<T> {
        let mut read = pin!(read);
        if let Ok(outcome) = timeout(QUICK_READ, &mut read).await {
            return Some(outcome);
        }
        let of_all: usize = (self.by_tenant.lock().values())
            .map(|it| it.reading.bytes)
            .sum();
        let _counted = self.with(tenant, |it| {
            (it.reading.bytes == 0 || of_all < self.reading_bytes_max).then(|| {
                it.reading.rows += load.rows;
                it.reading.bytes += load.bytes;
                SlowRead(self, tenant, load)
            })
        })?;
        Some(read.await)
    }

    /// Counts a `flush` of these `unanswered` rows, which must be run to its end.
    pub async fn track(
        &self,
        tenant: &Tenant,
        unanswered: Unanswered,
        flush: impl Future<Output = ()>,
    ) {
        let (began, rows) = (Instant::now(), unanswered.rows());
        self.with(tenant, |it| it.running.push((began, unanswered.clone())));
        flush.await;
        self.with(tenant, |it| {
            let place = it
                .running
                .iter()
                .position(|it| Arc::ptr_eq(&it.1.0, &unanswered.0));
            it.running.remove(place.expect("it was pushed"));
            let acknowledged = unanswered.0.acknowledged.load(Relaxed);
            it.finished_rows = (it.finished_rows() + acknowledged as f64, Instant::now());
            if is_large_and_long(began, rows) {
                it.last_long = Some(Instant::now());
            }
            if began.elapsed() >= WAIT_TARGET {
                it.last_slow = Some(Instant::now());
            }
        });
    }

    /// Whether the tenant's large flushes have lately taken long.
    pub fn has_long_flushes(&self, tenant: &Tenant) -> bool {
        self.with(tenant, |it| {
            it.last_long.is_some_and(|it| it.elapsed() < LONG_SPELL)
                || it
                    .running
                    .iter()
                    .any(|it| is_large_and_long(it.0, it.1.rows()))
        })
    }

    pub fn is_full(&self, tenant: &Tenant) -> bool {
        self.with(tenant, |it| {
            let is_slow = it
                .running
                .first()
                .is_some_and(|it| it.0.elapsed() >= WAIT_TARGET)
                || it.last_slow.is_some_and(|it| it.elapsed() < SLOW_SPELL);
            let rows = || it.running.iter().map(|it| it.1.rows()).sum::<usize>();
            is_slow && rows() > ROWS_MIN.max(it.finished_rows() as usize) + it.reading.rows
        })
    }

    fn with<T>(&self, tenant: &Tenant, visit: impl FnOnce(&mut Flushes) -> T) -> T {
        visit(
            self.by_tenant
                .lock()
                .entry(tenant.clone())
                .or_insert_with(|| Flushes {
                    running: Vec::new(),
                    finished_rows: (0.0, Instant::now()),
                    last_slow: None,
                    last_long: None,
                    reading: Load::default(),
                }),
        )
    }
}

fn is_large_and_long(began: Instant, rows: usize) -> bool {
    rows >= LARGE_ROWS_MIN && began.elapsed() >= LONG_FLUSH
}

impl Flushes {
    fn finished_rows(&self) -> f64 {
        let (rows, at) = self.finished_rows;
        rows * (-at.elapsed().div_duration_f64(WAIT_TARGET)).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{task::JoinSet, time::sleep};

    use super::*;

    /// Offers ten batches a second for two minutes, to a leader that takes so long over each. Returns how many
    /// of the second minute's were admitted, and their longest wait in seconds.
    async fn play(commit_millis: u64) -> (usize, u64) {
        let (shared, mut flushes) = (
            Arc::new((InFlight::new(0), tokio::sync::Mutex::new(()))),
            JoinSet::new(),
        );
        for batch in 0..1200 {
            if !shared.0.is_full(&Tenant::default()) {
                let (shared, began) = (shared.clone(), Instant::now());
                flushes.spawn(async move {
                    let rows = Unanswered::default();
                    let share = rows.add(50_000);
                    let commit = async {
                        let _turn = shared.1.lock().await;
                        sleep(Duration::from_millis(commit_millis)).await;
                        share.acknowledge();
                    };
                    shared.0.track(&Tenant::default(), rows, commit).await;
                    (batch >= 600).then(|| began.elapsed().as_secs())
                });
            }
            sleep(Duration::from_millis(100)).await;
        }
        let waits = Vec::from_iter(flushes.join_all().await.into_iter().flatten());
        (waits.len(), waits.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_leader_is_kept_busy_and_no_sender_waits_long() {
        assert_eq!(play(90).await, (600, 0));
        let (admitted, longest) = play(300).await;
        assert!(
            (190..=210).contains(&admitted) && longest <= 8,
            "{admitted}, {longest} s"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn flushes_that_fail_do_not_raise_the_limit() {
        for is_acknowledged in [true, false] {
            let (in_flight, tenant) = (InFlight::new(0), Tenant::default());
            let [slow, next] = [(); 2].map(|()| Unanswered::default());
            let (share, _next_share) = (slow.add(10 * ROWS_MIN), next.add(2 * ROWS_MIN));
            let flush = async move {
                sleep(WAIT_TARGET).await;
                is_acknowledged.then(|| share.acknowledge());
            };
            in_flight.track(&tenant, slow, flush).await;
            let look = async { assert_eq!(in_flight.is_full(&tenant), !is_acknowledged) };
            in_flight.track(&tenant, next, look).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn retries_that_wait_for_stored_rows_keep_no_new_write_out() {
        let (in_flight, tenant, rows) = (InFlight::new(0), Tenant::default(), 2 * ROWS_MIN);
        let wait = || in_flight.wait_for_read(&tenant, Load { rows, bytes: 1 }, sleep(SLOW_SPELL));
        let unanswered = Unanswered::default();
        let _share = unanswered.add(rows);
        let retries = in_flight.track(&tenant, unanswered, async { wait().await.unwrap() });
        let others = async {
            sleep(2 * WAIT_TARGET).await;
            assert!(!in_flight.is_full(&tenant));
            assert_eq!(wait().await, None);
        };
        tokio::join!(retries, others);
        assert_eq!(wait().await, Some(()));
    }
}
