//! What all simulated nodes share: the dice, the true time, the bucket's contents and the state of
//! the network.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
    panic::AssertUnwindSafe,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use imbl::OrdMap;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_dedup::SegmentName;
use stratum_model::{DAY, Nanos, ObjectName, Version, nanos};
use tokio::{
    sync::oneshot,
    task::AbortHandle,
    time::{Instant, sleep},
};

use super::oracle::Oracle;
use crate::{
    env::Batch,
    error::{CatalogError, Result},
};

/// Either end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Bucket,
    Node(usize),
}

#[derive(Default)]
pub struct Network {
    /// Directions in which nothing gets through. One may be cut by several faults at once.
    pub cuts: Vec<(Place, Place)>,
    /// The chance that any one message is lost, and again that it is delayed by seconds.
    pub flakiness: f64,
    /// Of the messages to and from the bucket, the share that a gateway turns into an error.
    pub gateway_share: f64,
    /// What is added to the time of each message in one direction.
    pub delays: BTreeMap<(Place, Place), Duration>,
    /// Each way, in place of the usual, which is far slower than SlateDB.
    pub metadata_db_opening_millis: Option<Range<u64>>,
    pub metadata_db_closing: Duration,
    /// A node that no question about ids reaches in time, though all else does.
    pub narrow_link_to: Option<String>,
    /// Every call to this address takes so much longer.
    pub slow_link_to: Option<(String, Duration)>,
    pub bucket_requests: u64,
    /// The nodes whose endpoint now leads to another store, but for a metadata DB that they have open.
    pub repointed: BTreeMap<Place, Arc<Universe>>,
}

/// The bucket's control objects. Its data files are with the oracle, which has to know of each.
#[derive(Default)]
pub struct Stored {
    pub control: BTreeMap<String, Bytes>,
    pub metadata_db: OrdMap<Bytes, Bytes>,
    pub metadata_db_epoch: u64,
    /// Of control objects.
    pub longest_listing: usize,
    /// The version of the last recovery. An earlier metadata DB is not fenced, but is read no more.
    pub generation: Version,
    /// The objects of the metadata DB's write-ahead log, each with what the metadata DB held before it.
    pub log: Vec<(OrdMap<Bytes, Bytes>, Batch)>,
    /// Otherwise a write that only an ignored condition lets through fails the run.
    pub allows_two_writers: bool,
    pub id_shards: usize,
    pub id_segments: BTreeMap<SegmentName, Bytes>,
    /// The search for their segments may then take back one that is about to be deleted.
    pub has_lost_id_lists: bool,
    /// As at a quota, it refuses new objects. If `Some(true)`, it refuses to replace any too.
    pub is_full: Option<bool>,
    /// It is full for this node alone, as if large requests did not get through from there.
    pub is_full_for: Option<Place>,
    pub refuses_deletes: bool,
    /// A request that names it deletes the others, and fails.
    pub held: Option<ObjectName>,
    /// The same, of any objects but those of ids.
    pub held_paths: BTreeSet<String>,
    /// Whether those may not be overwritten either.
    pub holds_are_immutable: bool,
    /// Every read of the ids in a file gives an error, after so long.
    pub refuses_lineages: Option<Duration>,
    /// How long the reply to a PUT is held back, in milliseconds.
    pub slow_writes: Option<Range<u64>>,
    /// How much later than others the reply to a read of a control object comes.
    pub slow_reads: Option<Duration>,
    /// The next reading of its clock arrives this late.
    pub late_time: Option<Duration>,
    /// Every look for an upload fails, after this long.
    pub failing_looks: Option<Duration>,
    /// So does every look for a control object, at once.
    pub refuses_looks_for_paths: bool,
    /// A control object for which every request fails.
    pub unreachable: Option<&'static str>,
    /// When each write of the lease arrived.
    pub lease_writes: Vec<Instant>,
    /// How far the bucket's clock is ahead of the true time.
    pub clock_shift: Nanos,
    /// This node reaches a server whose replies are dated so much later still.
    pub dates_ahead_for: Option<(Place, Nanos)>,
    pub ignores_conditions_since: Option<Instant>,
    /// The addresses whose lease was taken in the moments before a probe, and when.
    pub displaced: Vec<(String, Instant)>,
    /// What a listing of the data files makes of the true one.
    pub distort_listing: Option<fn(&mut Vec<ObjectName>)>,
}

/// Catches one write on its way to the bucket.
pub struct Trap {
    pub writer: Place,
    /// How many of that writer's it lets through first.
    pub skips: usize,
    /// The write lands once this has succeeded.
    pub effect: BoxFuture<'static, Result<()>>,
}

pub struct Universe {
    began: Instant,
    dice: Mutex<(SmallRng, DefaultHasher)>,
    pub network: Mutex<Network>,
    pub stored: Mutex<Stored>,
    pub oracle: Mutex<Oracle>,
    pub trap: Mutex<Option<Trap>>,
    /// What happened at least once, to show that the runs reach the cases that matter.
    pub seen: Mutex<BTreeSet<&'static str>>,
    pub panic: Mutex<Option<String>>,
    /// The chance that bytes are garbled as they are read. Where it is set, the oracle does not
    /// judge.
    pub garbling: OnceLock<f64>,
    /// Set if short-lived ids are to expire within the story.
    pub id_window: OnceLock<Duration>,
}

impl Universe {
    pub fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self {
            began: Instant::now(),
            dice: Mutex::new((SmallRng::seed_from_u64(seed), DefaultHasher::new())),
            network: Mutex::default(),
            stored: Mutex::default(),
            oracle: Mutex::default(),
            trap: Mutex::default(),
            seen: Mutex::default(),
            panic: Mutex::default(),
            garbling: OnceLock::new(),
            id_window: OnceLock::new(),
        })
    }

    pub fn roll(&self, range: Range<u64>) -> u64 {
        let (dice, digest) = &mut *self.dice.lock();
        let roll = dice.random_range(range);
        (roll, self.began.elapsed()).hash(digest);
        roll
    }

    /// Covers every roll and its time, so two runs with one digest were the same run.
    pub fn digest(&self) -> u64 {
        self.dice.lock().1.finish()
    }

    pub fn chance(&self, probability: f64) -> bool {
        (self.roll(0..1_000_000) as f64) < probability * 1e6
    }

    pub fn garble(&self, bytes: Bytes) -> Bytes {
        if !self
            .garbling
            .get()
            .is_some_and(|&chance| self.chance(chance))
        {
            return bytes;
        }
        let mut bytes = bytes.to_vec();
        stratum_fuzz::mutate(&mut bytes, &mut self.dice.lock().0);
        bytes.into()
    }

    /// For after every change to what a rebuild would read, or have to find.
    pub fn check_rebuild(&self) {
        if self.checks_rebuilds() {
            let seen = self.oracle.lock().check_rebuild();
            self.seen.lock().extend(seen);
        }
    }

    pub fn check_room(&self, writer: Place, is_new_object: bool) -> Result<()> {
        let stored = self.stored.lock();
        match stored
            .is_full
            .or((stored.is_full_for == Some(writer)).then_some(false))
        {
            Some(refuses_all) if refuses_all || is_new_object => {
                Err(CatalogError::unavailable("quota exceeded"))
            }
            _ => Ok(()),
        }
    }

    pub fn check_reachable(&self, path: &str) -> Result<()> {
        match self.stored.lock().unreachable {
            Some(unreachable) if unreachable == path => Err(CatalogError::unavailable("lost")),
            _ => Ok(()),
        }
    }

    pub fn is_judged(&self) -> bool {
        self.garbling.get().is_none()
    }

    pub fn checks_rebuilds(&self) -> bool {
        self.is_judged() && !self.oracle.lock().skips_rebuilds
    }

    pub fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.roll(range))
    }

    pub fn pick<T: Clone>(&self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[self.roll(0..items.len() as u64) as usize].clone())
    }

    pub fn note(&self, event: &'static str) {
        self.seen.lock().insert(event);
    }

    pub fn true_time(&self) -> Nanos {
        20_000 * DAY + nanos(self.began.elapsed())
    }

    /// A panic in the task, the oracle's or the catalog's own, fails the run.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let universe = self.clone();
        let watched = AssertUnwindSafe(task).catch_unwind().map(move |result| {
            let Err(panic) = result else { return };
            let text = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref::<&str>().copied());
            universe.panic.lock().get_or_insert(format!(
                "at {:?}: {}",
                universe.began.elapsed(),
                text.unwrap_or("")
            ));
        });
        tokio::spawn(watched).abort_handle()
    }

    /// One request and its reply. Once sent, the request takes its course whatever becomes of the
    /// sender.
    pub async fn exchange<T: Send + 'static>(
        self: &Arc<Self>,
        (from, to): (Place, Place),
        one_way_millis: Range<u64>,
        serve: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.network.lock().bucket_requests += u64::from(to == Place::Bucket);
        let (universe, (reply, replied)) = (self.clone(), oneshot::channel());
        self.spawn(async move {
            let round_trip = async {
                universe.travel(from, to, one_way_millis.clone()).await?;
                let result = serve.await;
                universe
                    .travel(to, from, one_way_millis)
                    .await
                    .inspect_err(|_| universe.note("lost reply"))?;
                result
            };
            reply.send(round_trip.await).ok();
        });
        replied
            .await
            .unwrap_or_else(|_| Err(CatalogError::unavailable("the run has failed")))
    }

    /// An [`exchange`](Self::exchange) that changes the bucket, and so may be caught in the [`Trap`].
    pub async fn change<T: Send + 'static>(
        self: &Arc<Self>,
        route: (Place, Place),
        one_way_millis: Range<u64>,
        serve: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let trap = self.trap.lock().take_if(|it| {
            let is_next = it.writer == route.0 && it.skips == 0;
            it.skips = it.skips.saturating_sub(usize::from(it.writer == route.0));
            is_next
        });
        let serve = async move {
            if let Some(trap) = trap {
                trap.effect.await?;
            }
            serve.await
        };
        self.exchange(route, one_way_millis, serve).await
    }

    async fn travel(&self, from: Place, to: Place, millis: Range<u64>) -> Result<()> {
        let (is_cut, flakiness, delay) = {
            let network = self.network.lock();
            let delay = network.delays.get(&(from, to)).copied().unwrap_or_default();
            (network.cuts.contains(&(from, to)), network.flakiness, delay)
        };
        let share = self.network.lock().gateway_share;
        if share > 0.0 && [from, to].contains(&Place::Bucket) && self.chance(share) {
            sleep(self.millis(1..5)).await;
            return Err(CatalogError::unavailable("a gateway has answered"));
        }
        let is_lost = is_cut || self.chance(flakiness);
        // A loss is sometimes a reset, and sometimes silence until the connection times out.
        let is_slow = self.chance(if is_lost { 0.5 } else { flakiness });
        sleep(delay + self.millis(if is_slow { 500..8000 } else { millis })).await;
        if is_lost {
            Err(CatalogError::unavailable("lost"))
        } else {
            Ok(())
        }
    }
}
