//! Starting and stopping a node's catalog, and what it can tell without writing.

use std::{fmt, sync::Arc};

use stratum_model::{Nanos, Version, nanos};
use stratum_net::Peers;
use stratum_store::Store;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::{
    config::Config,
    error::{CatalogError, Result},
    leader::Surroundings,
    node::{self, Contact, Heard, Link, Wanted},
    settings::Settings,
    state::Snapshot,
    system::{self, ClusterManifest, Process, StoreBucket},
};

/// One node's catalog. It hides whether the leader is this process or a peer.
#[derive(Clone)]
pub struct Catalog {
    pub(crate) link: Arc<Link>,
    peers: Peers,
    pub(super) stop: CancellationToken,
    stopped: CancellationToken,
}

/// The bucket's time, carried on by the monotonic clock. On S3 it may be a second behind.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub now: Nanos,
    /// Older records are beyond the retention.
    pub oldest_accepted: Nanos,
}

impl Catalog {
    /// Joins the store's cluster, creating it if need be, and returns before a leader is found.
    /// `cancel` does what [`Catalog::shutdown`] does, so writers must have drained by then.
    pub async fn start(store: Store, config: Config, cancel: CancellationToken) -> Result<Self> {
        let bucket = Arc::new(StoreBucket { store });
        let ClusterManifest {
            secret, settings, ..
        } = ClusterManifest::load(&*bucket, config.new_store).await?;
        // The catalog keeps its connections to itself, so that no commit waits on one that a query
        // opened.
        let (peers, own_peers) = (Peers::new(&secret), Peers::new(&secret));
        let host = Arc::new(Process::new(own_peers));
        let around = Surroundings {
            host,
            bucket,
            replica: Arc::default(),
            config: Arc::new(config),
            settings,
        };
        Ok(Self::start_in(around, peers, &cancel))
    }

    /// A lone leader with the default settings, ready for use. It runs until its runtime ends.
    pub async fn for_tests(store: Store) -> Self {
        let catalog = Self::start(store, Config::default(), CancellationToken::new()).await;
        let catalog = catalog.expect("a test's store can be used");
        catalog.ready().await;
        catalog
    }

    pub(crate) fn start_in(around: Surroundings, peers: Peers, cancel: &CancellationToken) -> Self {
        let (host, link) = (around.host.clone(), Arc::new(Link::new(around)));
        let catalog = Self {
            link,
            peers,
            stop: cancel.child_token(),
            stopped: CancellationToken::new(),
        };
        let Self { link, stop, .. } = catalog.clone();
        host.spawn(Box::pin(async move {
            stop.run_until_cancelled(node::follow(&link))
                .await
                .unwrap_or_default()
        }));
        let Self {
            link,
            stop,
            stopped,
            ..
        } = catalog.clone();
        host.spawn(Box::pin(async move {
            let _on_exit = stopped.drop_guard();
            node::stand_by(link, stop).await;
        }));
        catalog
    }

    /// Leaves the cluster. A leader hands over first, which takes under two seconds whatever the
    /// bucket does.
    pub async fn shutdown(&self) {
        self.stop.cancel();
        self.stopped.cancelled().await;
    }

    /// Calls and serves the other nodes, which are whoever can read the bucket.
    pub fn peers(&self) -> Peers {
        self.peers.clone()
    }

    /// For [`Peers::serve`], at the advertised address. They check nobody themselves.
    pub fn peer_routes(&self) -> axum::Router {
        system::routes(self.link.clone())
    }

    /// Whether the node has found a leader and, if it holds the files, has loaded them. Once true,
    /// it stays so.
    pub fn is_ready(&self) -> bool {
        self.link.contact.read(|contact| self.suffices(contact))
    }

    pub async fn ready(&self) {
        self.link
            .contact
            .wait_until(|contact| self.suffices(contact))
            .await;
    }

    fn suffices(&self, contact: &Contact) -> bool {
        if self.link.holds_files() {
            contact.confirmed.is_some()
        } else {
            contact.latest.is_some()
        }
    }

    /// The store's own, whatever this node was started with.
    pub fn settings(&self) -> Settings {
        let created = self.link.around.settings;
        Settings {
            retention: self
                .latest()
                .map_or(created.retention, |heard| heard.heartbeat.retention),
            ..created
        }
    }

    pub fn clock(&self) -> Result<Clock> {
        let Heard {
            heartbeat,
            answered,
            ..
        } = self.latest()?;
        let now = heartbeat
            .now
            .saturating_add(nanos(self.link.around.host.since(answered)));
        Ok(Clock {
            now,
            oldest_accepted: now
                .saturating_sub(nanos(heartbeat.retention))
                .max(heartbeat.expired_before),
        })
    }

    /// The current snapshot, or an earlier one again. If the leader cannot be reached, the current
    /// one is the last that it confirmed, marked as stale. Past the stale limit it waits for the
    /// leader, unless that is an outage by now.
    pub async fn snapshot(&self, at: Option<Version>) -> Result<Snapshot> {
        node::snapshot(
            &self.link,
            Wanted {
                at,
                ..Wanted::default()
            },
            &self.stop,
        )
        .await
    }

    /// The current snapshot. Where [`Catalog::snapshot`] would be stale, this waits.
    pub async fn fresh_snapshot(&self) -> Result<Snapshot> {
        node::snapshot(
            &self.link,
            Wanted {
                never_stale: true,
                ..Wanted::default()
            },
            &self.stop,
        )
        .await
    }

    /// As [`Catalog::snapshot`], but with only the rows that were stored after the version `after`,
    /// in the files that they arrived in. Those last as long as `after` itself can be read.
    pub async fn arrivals(&self, after: Version, at: Option<Version>) -> Result<Snapshot> {
        node::snapshot(
            &self.link,
            Wanted {
                at,
                after: Some(after),
                never_stale: false,
            },
            &self.stop,
        )
        .await
    }

    /// Changes whenever this node learns of a newer version's files.
    pub fn changes(&self) -> watch::Receiver<Version> {
        self.link.around.replica.subscribe()
    }

    pub(super) fn latest(&self) -> Result<Heard> {
        self.link
            .contact
            .read(|contact| contact.latest)
            .ok_or_else(|| CatalogError::unavailable("no leader found yet"))
    }
}

impl fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Catalog({})", self.link.around.config.advertise)
    }
}
