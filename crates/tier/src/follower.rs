//! Keeps the places of objects in step with the catalog and with the query nodes.
//!
//! A new object gets its place as soon as the change feed brings it. All else waits for the next plan,
//! which is made from a whole snapshot every few seconds: dropping what is old or replaced, and taking
//! over what this node lacks, because it has just started or another has left.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLock;
use stratum_catalog::Catalog;
use stratum_cluster::{HERE, Homes, QueryPeers};
use stratum_model::{Entry, Kind, Nanos, ObjectName, Version};
use stratum_net::Peers;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Place, Shared,
    disk::{Disk, Urgency},
    placement::Placement,
    remote::Remote,
};

const PLAN_PERIOD: Duration = Duration::from_secs(5);
/// A plan comes this soon if the nodes have changed, or new objects are filling the slack.
const TICK: Duration = Duration::from_millis(250);
/// How long an object stays after it was last seen in the catalog, for queries that began before.
const LINGER: Duration = Duration::from_secs(7);
/// The window finds rows in flushed files for this long after they have been merged.
const FLUSHED_LINGER: Duration = Duration::from_secs(70);

type Places = RwLock<HashMap<ObjectName, Place>>;

pub(crate) struct Follower {
    catalog: Catalog,
    peers: Peers,
    disk: Arc<Disk>,
    homes: Homes,
    /// By address.
    remotes: HashMap<Arc<str>, Arc<Remote>>,
    /// The objects that are worth keeping, and when each was last seen.
    known: HashMap<ObjectName, (Arc<Entry>, Instant)>,
    /// Those of them that have not fitted since the homes last changed. Room comes and goes with every merge,
    /// so they would be fetched and dropped again and again.
    left_out: HashSet<ObjectName>,
    /// The last whose new objects have their places. `None` before the first plan.
    version: Option<Version>,
    /// What this node has taken on since the last plan.
    new_bytes: u64,
}

/// Runs until it is dropped.
pub(crate) async fn follow(shared: Arc<Shared>, catalog: Catalog, peers: Arc<QueryPeers>) {
    let mut changes = catalog.changes();
    let admit = async {
        while changes.changed().await.is_ok() {
            // A plan that holds the lock admits them when it ends.
            if let Some(mut follower) = shared.follower.try_lock() {
                follower.admit_newcomers(&shared.places);
            }
        }
    };
    let plan = async {
        let mut due = Instant::now();
        loop {
            let (homes, own) = (peers.homes(), shared.clone());
            if Instant::now() >= due || shared.follower.lock().needs_plan(&homes) {
                // It may walk a hundred thousand entries.
                let plan = move || own.follower.lock().plan(homes, &own.places);
                spawn_blocking(plan).await.ok();
                due = Instant::now() + PLAN_PERIOD;
            }
            sleep(TICK).await;
        }
    };
    tokio::join!(admit, plan);
}

impl Follower {
    pub fn new(catalog: Catalog, disk: Arc<Disk>) -> Self {
        Self {
            peers: catalog.peers().with_own_connections(),
            catalog,
            disk,
            homes: Homes::default(),
            remotes: HashMap::new(),
            known: HashMap::new(),
            left_out: HashSet::new(),
            version: None,
            new_bytes: 0,
        }
    }

    /// Gives places to the objects that have been committed since the last call.
    pub fn admit_newcomers(&mut self, places: &Places) -> Option<()> {
        let (version, entries) = self.catalog.added_after(self.version?)?;
        let now = self.catalog.clock().ok()?.now;
        self.version = Some(version);
        for entry in entries {
            // An object gets a new entry when it is summarized.
            if !self.placement(now).wants(&entry) || !self.note(&entry) {
                continue;
            }
            let home = self.homes.first(entry.object.unique);
            self.new_bytes += u64::from(home == HERE) * self.disk.room.charge(&entry);
            let place = self.new_place(&entry, home, Urgency::New);
            places.write().insert(entry.object.clone(), place);
        }
        Some(())
    }

    pub fn forget_unlisted(&mut self, places: &Places) {
        self.known.clear();
        self.plan(self.homes.clone(), places);
    }

    fn needs_plan(&self, homes: &Homes) -> bool {
        self.version.is_none()
            || *homes != self.homes
            || self.new_bytes > self.disk.room.slack() / 2
    }

    fn plan(&mut self, homes: Homes, places: &Places) -> Option<()> {
        let (snapshot, now) = (
            self.catalog.local_snapshot()?,
            self.catalog.clock().ok()?.now,
        );
        let is_member = |address: &_| (0..homes.count()).any(|node| homes.address(node) == address);
        self.remotes.retain(|address, _| is_member(address));
        let are_same = homes == self.homes;
        (self.left_out).retain(|object| are_same && self.known.contains_key(object));
        self.homes = homes;
        (self.known).retain(|_, (entry, seen)| seen.elapsed() < linger_of(entry));
        self.admit_newcomers(places);
        for entry in self.placement(now).candidates(&snapshot) {
            self.note(&entry);
        }

        let entries = self.known.values().map(|(entry, _)| entry.clone());
        let entries = Vec::from_iter(entries.filter(|it| !self.left_out.contains(&it.object)));
        let mut planned = HashMap::new();
        for (entry, home) in self.placement(now).plan(entries.iter()) {
            let place = match places.read().get(&entry.object) {
                Some(held @ Place::Local(_)) if home == HERE => held.clone(),
                _ => self.new_place(entry, home, Urgency::Warming),
            };
            planned.insert(entry.object.clone(), place);
        }
        let unplanned = (entries.iter()).filter(|it| !planned.contains_key(&it.object));
        self.left_out.extend(unplanned.map(|it| it.object.clone()));
        // Files are closed outside the lock.
        let before = std::mem::replace(&mut *places.write(), planned);
        drop(before);
        // It is lower than before if the store has been restored.
        (self.version, self.new_bytes) = (Some(snapshot.version()), 0);
        self.admit_newcomers(places)
    }

    fn placement(&self, now: Nanos) -> Placement<'_> {
        Placement {
            homes: &self.homes,
            room: self.disk.room,
            now,
        }
    }

    /// Returns whether the object is new to this node.
    fn note(&mut self, entry: &Arc<Entry>) -> bool {
        let seen = (entry.clone(), Instant::now());
        self.known.insert(entry.object.clone(), seen).is_none()
    }

    fn new_place(&mut self, entry: &Arc<Entry>, home: usize, urgency: Urgency) -> Place {
        if home == HERE {
            return Place::Local(self.disk.fill(entry.clone(), urgency));
        }
        let (address, runtime) = (self.homes.address(home), &self.disk.config.transfers);
        let connect = || Remote::start(self.peers.clone(), address.clone(), runtime).into();
        Place::Remote((self.remotes.entry(address.clone()).or_insert_with(connect)).clone())
    }
}

fn linger_of(entry: &Entry) -> Duration {
    match entry.object.kind == Kind::Data && !entry.covered {
        true => FLUSHED_LINGER,
        false => LINGER,
    }
}
