//! One spell of leadership, and whether it is certain at this moment that nobody else leads.
//!
//! A leader that was paused, suspended or cut off cannot know what has happened since. Until it has
//! seen its lease again it answers nothing, writes and deletes nothing, and counts no time.

use std::{
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use async_trait::async_trait;
use parking_lot::Mutex;
use stratum_model::Version;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    env::{Host, Permit, poll_while},
    error::{CatalogError, Result},
    running_time::RunningTime,
    watched::Watched,
};

/// Under a lock, a leader that has not looked at the time for this long was paused.
const PAUSE_MIN: Duration = Duration::from_millis(1500);

/// The bucket's latest word that this node has the lease.
#[derive(Clone, Copy)]
pub struct Confirmation {
    pub asked: Instant,
    /// How long the leader may count on it, from then.
    pub validity: Duration,
    pub round_trip: Duration,
    /// Whether every earlier leader has been waited out.
    pub has_begun: bool,
    /// Whether the lease's latest renewals failed.
    pub is_read_only: bool,
    /// Whether one has lately been seen to land, even if it had timed out.
    pub renewals_land: bool,
    /// Whether most of the latest timed out, while they went on landing.
    pub renewals_are_late: bool,
    /// How many [demands](Leadership::until_seen_afresh) there had been when it was asked for.
    pub demands: u64,
    /// The last that the lease has [announced](Leadership::announce_recovery).
    pub recovery: Version,
}

pub struct Leadership {
    host: Arc<dyn Host>,
    /// As the lease names this node.
    pub holder: u64,
    /// When to open the metadata DB. By then a predecessor that is alive has learnt of this node and
    /// stopped writing, which matters only if the bucket begins to ignore conditions just now.
    pub opens: Instant,
    won: Instant,
    /// `None` under a lock.
    pub running: Option<RunningTime>,
    /// Under a lock, whether that is this node's at this moment. Once false, it stays so.
    pub holds_lock: Box<dyn Fn() -> bool + Send + Sync>,
    /// `None` under a lock, which cannot lapse.
    pub confirmation: Watched<Option<Confirmation>>,
    /// Told when the lease must be read sooner than was planned: on demand, or after a suspension.
    pub needs_reading: Notify,
    demands: AtomicU64,
    /// The time led, and when it was last added to.
    counted: Mutex<(Duration, Instant)>,
    pub metadata_db_failed: CancellationToken,
    /// Whether the bucket has refused a plain write since. A metadata DB may also fail by itself.
    pub lacks_room: AtomicBool,
    pub ended: CancellationToken,
    /// Why the catalog cannot be used, if that ended it.
    pub obstacle: OnceLock<CatalogError>,
    /// The catalog had durably reached this version when the leadership began.
    pub version_min: Version,
    /// Whether no later one had been acknowledged.
    pub is_version_final: bool,
    /// What the next renewal is to [announce](Self::announce_recovery).
    pub own_recovery: Mutex<Version>,
}

impl Leadership {
    /// It cannot lapse until it is given a confirmation.
    pub fn new(host: Arc<dyn Host>, holder: u64, version_min: Version) -> Self {
        let ended = CancellationToken::new();
        Self {
            opens: host.now(),
            won: host.now(),
            running: None,
            needs_reading: Notify::new(),
            demands: AtomicU64::new(0),
            counted: Mutex::new((Duration::ZERO, host.now())),
            host,
            holder,
            version_min,
            is_version_final: false,
            own_recovery: Mutex::default(),
            holds_lock: Box::new(|| true),
            confirmation: Watched::default(),
            metadata_db_failed: ended.child_token(),
            lacks_room: AtomicBool::new(false),
            ended,
            obstacle: OnceLock::new(),
        }
    }

    /// Whoever sees it end knows the obstacle by then, however long the rest takes to close.
    pub fn end_with(&self, result: Result<()>) {
        match result {
            Ok(()) => {}
            Err(error) if error.is_retryable() => tracing::warn!(%error, "cannot go on leading"),
            Err(error) => _ = self.obstacle.set(error),
        }
        self.ended.cancel();
    }

    pub fn confirm(&self, confirmation: Confirmation) {
        self.time_led();
        self.confirmation.update(|it| *it = Some(confirmation));
    }

    /// The time since it was won, less that for which it had lapsed. Under a lock this must be
    /// called at least once a second.
    pub fn time_led(&self) -> Duration {
        let confirmation = self.confirmation.read(|it| *it);
        let (total, last) = &mut *self.counted.lock();
        let now = self.host.now();
        let lapses = confirmation.map_or(*last + PAUSE_MIN, |it| it.asked + it.validity);
        *total += now.min(lapses).saturating_duration_since(*last);
        *last = now;
        *total
    }

    /// Holds `work` still whenever the leadership is not valid, so that it then sends no request,
    /// not even a retry. `None` if the leadership ends first.
    pub async fn while_valid<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            self.until_valid().await.ok()?;
            if let Some(done) = poll_while(|| self.is_valid(), work.as_mut()).await {
                return Some(done);
            }
        }
    }

    /// True means that no successor is answering yet, though a predecessor may still be.
    pub fn is_confirmed(&self) -> bool {
        self.holds(self.confirmation.read(|it| *it), false)
    }

    /// True means that nobody else has led since the leadership began. One that has lapsed may yet
    /// be confirmed again.
    pub fn is_valid(&self) -> bool {
        self.holds(self.confirmation.read(|it| *it), true)
    }

    /// Fails once the leadership has ended.
    pub async fn until_valid(&self) -> Result<()> {
        self.until_it_holds(true).await
    }

    /// Returns once a request that left after this call has found the lease to be this node's. That
    /// rests on no clock, so it holds even in a machine that was frozen with all of them.
    pub async fn until_seen_afresh(&self) {
        let demand = self.demands.fetch_add(1, SeqCst) + 1;
        self.needs_reading.notify_one();
        let is_met = |it: Confirmation| it.demands >= demand;
        (self.confirmation)
            .wait_until(|it| it.is_none_or(is_met))
            .await;
    }

    /// Returns once the lease says that a recovery of this `version` has begun. Every later leader then refuses
    /// the old catalog, so no write of that recovery can land beside one that goes on with it. Under a lock
    /// none can anyway.
    pub async fn announce_recovery(&self, version: Version) {
        *self.own_recovery.lock() = version;
        (self.confirmation)
            .wait_until(|it| it.is_none_or(|it| it.recovery >= version))
            .await;
    }

    /// The version of the last recovery that was announced, whether or not it was finished.
    pub fn last_recovery(&self) -> Version {
        (self.confirmation).read(|it| it.map(|it| it.recovery).unwrap_or_default())
    }

    /// Whether no successor had begun to open the metadata DB before this call.
    pub async fn has_no_successor(&self) -> bool {
        let seen = self.ended.run_until_cancelled(self.until_seen_afresh());
        seen.await.is_some() && (self.holds_lock)()
    }

    pub fn demands(&self) -> u64 {
        self.demands.load(SeqCst)
    }

    /// Never returns under a lock.
    pub async fn until_lapsed(&self) {
        while let Some(it) = self.confirmation.read(|it| *it) {
            match it.validity.saturating_sub(self.host.age(it.asked)) {
                Duration::ZERO => return,
                left => sleep(left).await,
            }
        }
        std::future::pending().await
    }

    /// Also waits for the lease to be read again, in case the predecessor has overwritten it.
    pub async fn until_metadata_db_may_open(&self) {
        sleep(self.opens.saturating_duration_since(self.host.now())).await;
        let is_recent = |it: Confirmation| it.has_begun || it.asked > self.won;
        self.confirmation
            .wait_until(|it| it.is_none_or(is_recent))
            .await;
    }

    pub fn is_read_only(&self) -> bool {
        self.lacks_room.load(SeqCst)
            || (self.confirmation).read(|it| it.is_some_and(|it| it.is_read_only))
    }

    pub fn is_merely_slow(&self) -> bool {
        self.still_commits()
            || (self.confirmation).read(|it| it.is_some_and(|it| it.renewals_are_late))
    }

    /// Whether the metadata DB is sound and renewals land, even if they time out first.
    pub fn still_commits(&self) -> bool {
        !self.metadata_db_failed.is_cancelled()
            && (self.confirmation).read(|it| it.is_some_and(|it| it.renewals_land))
    }

    /// A lease can be kept while writes are too slow for any node to take one.
    pub async fn until_lease_could_be_taken(&self) {
        (self.confirmation)
            .wait_until(|it| it.is_none_or(|it| !it.renewals_are_late))
            .await;
    }

    fn holds(&self, confirmation: Option<Confirmation>, must_have_begun: bool) -> bool {
        let is_current = |it: Confirmation| {
            let is_current = self.host.age(it.asked) < it.validity;
            if !is_current && self.host.since(it.asked) < it.validity {
                self.needs_reading.notify_one();
            }
            is_current && (it.has_begun || !must_have_begun)
        };
        !self.ended.is_cancelled() && confirmation.map_or_else(&self.holds_lock, is_current)
    }

    async fn until_it_holds(&self, must_have_begun: bool) -> Result<()> {
        let holds = (self.confirmation).wait_until(|it| self.holds(*it, must_have_begun));
        tokio::select! {
            biased;
            () = holds => Ok(()),
            () = self.ended.cancelled() => Err(CatalogError::unavailable("this node no longer leads")),
        }
    }
}

/// The metadata DB is opened while a predecessor is still being waited out.
#[async_trait]
impl Permit for Leadership {
    async fn wait(&self) -> Result<()> {
        self.until_it_holds(false).await
    }
}
