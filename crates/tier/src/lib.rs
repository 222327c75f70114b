//! The local tier: a copy of each new object on the disk of one query node, its *home*.
//!
//! An incident's queries read the newest objects, which merges replace every few seconds. A cache that
//! is filled on demand is always cold for those, on every node. So this one is filled as they are written:
//!
//! 1. Every node follows the catalog (`follower`), and works out by itself which objects are kept, and
//!    by whom (`placement`). Nodes tell each other nothing of that.
//! 2. A home fetches its objects whole, the new ones at once and the others behind queries (`disk`).
//! 3. `store` asks here before it sends a GET. Reads for one home share a call (`remote`).
//! 4. A home repeats a few of those reads against the bucket, so that a loss there is noticed (`audit`).
//!
//! Invariant: no answer depends on the tier. `store` verifies what it gets, and asks the bucket if
//! that is absent, wrong or late. journal/local-tier.md has the reasons and the numbers.

mod audit;
mod disk;
mod follower;
mod placement;
mod remote;
#[cfg(test)]
mod tests;

use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use stratum_catalog::Catalog;
use stratum_cluster::QueryPeers;
use stratum_model::{Extent, ObjectName};
use stratum_store::{Reads, Store, TierRead};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    disk::{Disk, Local, Mode},
    follower::Follower,
    remote::Remote,
};

/// A home that is well answers in a millisecond or two, and the bucket in thirty.
const PATIENCE: Duration = Duration::from_millis(20);
/// A query that reads more waits for bandwidth, of which the bucket has most. It must not take a
/// peer's processor from everyday queries.
const REMOTE_APPETITE_MAX: u64 = 256 << 20;

/// One node's part of the tier.
#[derive(Clone, Debug)]
pub struct Config {
    /// Where its files go. They have no names, so they end with the process however that ends.
    pub dir: PathBuf,
    /// The others are taken to have as many. One that has fewer costs only time.
    pub bytes: u64,
    /// Each is an open file.
    pub objects_max: u64,
    /// For objects on their way to the disk, and as much again for replies to other nodes.
    pub buffer_bytes: u32,
    /// Where it runs, and whose blocking threads read and write the disk.
    pub transfers: Handle,
    /// For objects that are not new, so that those of queries need not wait.
    pub warming: Handle,
}

/// Fills itself until it is dropped.
pub struct Tier {
    shared: Arc<Shared>,
    _following: AbortOnDropHandle<()>,
}

struct Shared {
    places: RwLock<HashMap<ObjectName, Place>>,
    /// Whoever changes `places` holds this.
    follower: Mutex<Follower>,
    disk: Arc<Disk>,
}

/// Where an object's copy is, or will be.
#[derive(Clone)]
enum Place {
    Local(Arc<Local>),
    Remote(Arc<Remote>),
}

impl Tier {
    /// It reads the bucket through `store`.
    pub fn start(catalog: Catalog, store: Store, peers: Arc<QueryPeers>, config: Config) -> Self {
        let runtime = config.transfers.clone();
        let disk = Disk::new(catalog.clone(), store, config);
        let shared = Arc::new(Shared {
            places: RwLock::default(),
            follower: Follower::new(catalog.clone(), disk.clone()).into(),
            disk,
        });
        let following = runtime.spawn(follower::follow(shared.clone(), catalog, peers));
        Self {
            shared,
            _following: AbortOnDropHandle::new(following),
        }
    }

    /// By which other nodes read this one's copies. They check nobody themselves.
    pub fn peer_routes(&self) -> axum::Router {
        remote::routes(self.shared.clone())
    }
}

impl Shared {
    fn local(&self, object: &ObjectName) -> Option<Arc<Local>> {
        match self.place(object)? {
            Place::Local(local) => Some(local),
            Place::Remote(_) => None,
        }
    }

    fn place(&self, object: &ObjectName) -> Option<Place> {
        let listed = || self.places.read().get(object).cloned();
        listed().or_else(|| {
            // A reader may hear of a new object before the follower's task does.
            self.follower.try_lock()?.admit_newcomers(&self.places);
            listed()
        })
    }
}

impl stratum_store::Tier for Tier {
    fn read_at_once(&self, object: &ObjectName, extents: &[Extent]) -> Option<Vec<Bytes>> {
        self.shared.local(object)?.read(extents, Mode::IfCached)
    }

    fn read(&self, object: &ObjectName, extents: &[Extent], reads: &Reads) -> Option<TierRead> {
        Some(match self.shared.place(object)? {
            Place::Local(local) => TierRead {
                patience: PATIENCE + local.time_to_fill()?,
                bytes: (self.shared.disk.clone())
                    .read(local, extents.to_vec())
                    .boxed(),
            },
            Place::Remote(_) if reads.appetite() > REMOTE_APPETITE_MAX => return None,
            Place::Remote(remote) => TierRead {
                patience: PATIENCE,
                bytes: remote.read(object, extents)?.boxed(),
            },
        })
    }

    fn holds(&self, object: &ObjectName) -> bool {
        self.shared.place(object).is_some()
    }

    fn forget_unlisted(&self) {
        self.shared
            .follower
            .lock()
            .forget_unlisted(&self.shared.places);
    }
}
