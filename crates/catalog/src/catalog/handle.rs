//! Starting and stopping a node's catalog, and what it can tell without writing.

use std::{fmt, sync::Arc, time::Duration};

use stratum_model::{ObjectName, SnapshotNumber, Version};
use stratum_net::{NodeKeys, Peers};
use stratum_store::Store;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::clock::{Clock, Now};
use crate::{
    backup,
    backup::folder::Folder,
    config::Config,
    env::{Bucket, within},
    error::{CatalogError, Result},
    leader::Context,
    node::{self, Contact, Heard, Link, Wanted},
    settings::Settings,
    state::{Level, Revision, Snapshot},
    system::{self, ClusterManifest, Process, StoreBucket},
};

/// Outlasts a takeover several times over.
pub(super) const DEADLINE: Duration = Duration::from_secs(20);
/// In case a request or its reply is lost without a sign. A change of leader ends an attempt
/// sooner.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);

/// The longest that one ordinarily takes.
pub(super) const TAKEOVER: Duration = Duration::from_secs(6);

/// A node that is in touch hears from the leader several times in that, and a recovery seldom fits in it.
const SILENCE_BEFORE_UPLOAD_MAX: Duration = Duration::from_secs(8);

/// Enough for damage to be told from an outage.
const INSPECTIONS_MAX: u32 = 8;

/// One node's catalog. It hides whether the leader is this process or a peer.
#[derive(Clone)]
pub struct Catalog {
    pub(crate) link: Arc<Link>,
    peers: Peers,
    pub(super) stop: CancellationToken,
    stopped: CancellationToken,
    store_id: Arc<str>,
    pub(super) masking_secret: [u8; 32],
    pub(super) first_level: Level,
}

impl Catalog {
    /// Joins the store's cluster, creating it if need be, and returns before a leader is found.
    /// `cancel` does what [`Catalog::shutdown`] does, so writers must have drained by then.
    pub async fn start(
        store: Store,
        mut config: Config,
        cancel: CancellationToken,
    ) -> Result<Self> {
        let bucket = Arc::new(StoreBucket::new(store));
        let (manifest, is_new_store) = match ClusterManifest::load(&*bucket, None).await {
            Err(error) if error == CatalogError::no_store() && config.may_create_store => {
                if config.refuses_slips {
                    ClusterManifest::check_is_no_slip(&bucket.store).await?;
                }
                let new_store = (config.new_store, config.new_store_level);
                ClusterManifest::load(&*bucket, Some(new_store)).await?
            }
            loaded => loaded?,
        };
        // Another release may have created the store, and died before it led.
        config.new_store_level = manifest.level();
        config.masking_checksum = Some(manifest.masking_checksum());
        if !config.may_raise_format && manifest.level() < Level::OLDEST_WRITTEN {
            config.may_lead = false;
        }
        let ClusterManifest {
            secret, settings, ..
        } = &manifest;
        let keys = NodeKeys::new(secret);
        system::publish_key(&keys, &*bucket).await;
        // The catalog keeps its connections to itself, so that no commit waits on one that a query
        // opened.
        let [peers, own_peers] = [(); 2].map(|()| Peers::of_node(keys.clone()));
        let host = Arc::new(Process::new(own_peers));
        let context = Context {
            host,
            bucket,
            replica: Arc::default(),
            registrars: Arc::default(),
            config: Arc::new(config),
            settings: *settings,
            is_new_store,
        };
        let mut catalog = Self::start_in(context, peers, &cancel);
        catalog.store_id = manifest.id.as_str().into();
        catalog.first_level = manifest.first_level();
        catalog.masking_secret = blake3::hash(manifest.masking_secret().as_bytes()).into();
        let directory = system::KeyDirectory::new(&catalog.link);
        keys.set_directory(directory.clone());
        let Self { link, stop, .. } = catalog.clone();
        let keep = async move {
            let keep_key = directory.keep_published(&keys, &link);
            let both = futures::future::join(keep_manifest(link.clone(), manifest), keep_key);
            stop.run_until_cancelled(both).await;
        };
        catalog.link.context.host.spawn(Box::pin(keep));
        Ok(catalog)
    }

    /// The current snapshot, read from the bucket without changing anything in it. It fails where a
    /// node would refuse the store.
    pub async fn inspect(store: &Store) -> Result<(Snapshot, crate::OnlyLogged)> {
        let bucket = StoreBucket::new(store.clone());
        ClusterManifest::check_is_there(&bucket).await?;
        let mut attempts = 1;
        loop {
            // A leader's compactor may replace a table while it is read.
            match backup::inspect(&bucket).await {
                Err(error) if error.is_retryable() && attempts < INSPECTIONS_MAX => attempts += 1,
                found => return found.map(|(state, files)| (state.snapshot(), files)),
            }
            tokio::time::sleep(Duration::from_millis(20 << attempts)).await;
        }
    }

    /// False if [`Config::may_raise_format`] forbids it.
    pub fn may_lead(&self) -> bool {
        self.link.context.config.may_lead
    }

    /// Whether the store has a catalog or is a backup, and can be read just now.
    pub async fn exists(store: &Store) -> bool {
        let bucket = StoreBucket::new(store.clone());
        let look = async {
            Ok(bucket.has_metadata_db().await?
                || (Folder::of_backup(&bucket).await?).is_some_and(|it| it.snapshot().is_some()))
        };
        within(Duration::from_secs(3), "looking for a catalog", look).await == Ok(true)
    }

    /// A lone leader with the default settings, ready for use. It runs until its runtime ends.
    pub async fn for_tests(store: Store) -> Self {
        let catalog = Self::start(store, Config::default(), CancellationToken::new()).await;
        let catalog = catalog.expect("a test's store can be used");
        catalog.ready().await;
        catalog
    }

    pub(crate) fn start_in(context: Context, peers: Peers, cancel: &CancellationToken) -> Self {
        let (host, link) = (
            context.host.clone(),
            Arc::new(Link::new(context, peers.clone())),
        );
        let catalog = Self {
            link,
            peers,
            stop: cancel.child_token(),
            stopped: CancellationToken::new(),
            store_id: Arc::default(),
            masking_secret: [0; 32],
            first_level: Level::default(),
        };
        let Self { link, stop, .. } = catalog.clone();
        host.spawn(Box::pin(async move {
            let all = futures::future::join5(
                node::follow(&link),
                node::prove_store_instances(&link),
                node::watch_health(&link),
                node::watch_for_full_bucket(&link),
                node::watch_dates(&link),
            );
            let all = futures::future::join(all, node::host_registrars(&link));
            stop.run_until_cancelled(all).await;
            link.context.registrars.stop();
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

    /// Calls and serves the other nodes, which are whoever can write the bucket.
    pub fn peers(&self) -> Peers {
        self.peers.clone()
    }

    /// For [`Peers::serve`], at the advertised address. They check nobody themselves.
    pub fn peer_routes(&self) -> axum::Router {
        system::routes(self.link.clone()).merge(system::key_routes(self.peers.keys().clone()))
    }

    /// Whether the node has found a leader and, if it holds the files, has loaded them. Once true,
    /// it stays so, unless the store is restored or recovered under it.
    pub fn is_ready(&self) -> bool {
        self.link.contact.read(|contact| self.suffices(contact))
    }

    pub async fn ready(&self) {
        self.link
            .contact
            .wait_until(|contact| self.suffices(contact))
            .await;
    }

    /// As [`Catalog::ready`], for work that must not be done on a backup. It waits for its restore.
    pub async fn ready_as_a_store(&self) {
        self.ready().await;
        if self.link.is_on_backup() {
            self.link.contact.wait_until(|it| it.latest.is_some()).await;
        }
    }

    /// Whether this node answers from a backup, whose next run deletes files whatever queries read them.
    pub fn is_on_backup(&self) -> bool {
        self.link.is_on_backup()
    }

    /// Whether the store is a backup that this node will not restore. One that has yet to hear of a leader asks the
    /// bucket.
    pub async fn is_a_backup(&self) -> Result<bool> {
        Ok(self.link.is_on_backup() || node::finished_backup(&self.link).await?.is_some())
    }

    /// Before a write that passes no leader.
    pub async fn check_is_no_backup(&self) -> Result<()> {
        match self.is_a_backup().await? {
            true => Err(CatalogError::on_a_backup()),
            false => Ok(()),
        }
    }

    /// Waits until this node is ready, or has found that nobody can lead until an operator acts.
    pub async fn ready_or_unusable(&self) -> Result<()> {
        tokio::select! {
            biased;
            () = self.ready() => Ok(()),
            error = self.link.obstacle.wait(|obstacle| obstacle.clone()) => Err(error),
        }
    }

    fn suffices(&self, contact: &Contact) -> bool {
        if contact
            .latest
            .is_some_and(|it| it.heartbeat.check_level().is_err())
        {
            false
        } else if self.link.holds_files() {
            contact.has_loaded()
        } else {
            contact.latest.is_some()
        }
    }

    /// Drawn when the store was created. Its copies have the same.
    pub fn store_id(&self) -> &str {
        &self.store_id
    }

    pub fn settings_as_created(&self) -> Settings {
        self.link.context.settings
    }

    /// The store's own, whatever this node was started with. The retention is the last that it heard of.
    pub fn settings(&self) -> Settings {
        let created = self.settings_as_created();
        Settings {
            retention: self
                .latest()
                .map_or(created.retention, |heard| heard.heartbeat.retention),
            ..created
        }
    }

    /// For a moment after this machine wakes from a suspension, it is behind.
    pub fn clock(&self) -> Result<Clock> {
        Ok(self.carry_on(self.latest()?))
    }

    /// As [`Catalog::clock`], but it waits out that moment. For whatever a client would notice.
    pub async fn current_clock(&self) -> Result<Clock> {
        Ok(self.carry_on(node::heard_since_waking(&self.link).await?))
    }

    /// The time by a request to the bucket that leaves after this call, so it is right even if this
    /// machine or the leader's was frozen with all its clocks. Its retention is as recent. It waits for a
    /// leader as a commit does.
    pub async fn confirmed_clock(&self) -> Result<Clock> {
        let it = self.heard_afresh(DEADLINE).await?;
        Ok(Clock::carried_on(&it.heartbeat, it.asked, it.asked))
    }

    /// Unlike that of [`Catalog::settings`], it is never one that was changed before this call.
    pub async fn confirmed_retention(&self) -> Result<Duration> {
        Ok(self.heard_afresh(TAKEOVER).await?.heartbeat.retention)
    }

    /// Call it just before the upload of `object`. Fails if the store has been recovered since that was
    /// named, as it may have been while this node was paused. No catalog could tell such an upload from a
    /// lost file that was put back, so it would stay until it expired.
    pub async fn check_name(&self, object: &ObjectName) -> Result<()> {
        let heard = self.heard_lately().await?;
        if heard.heartbeat.version.may_be_recovered_since(object.began) {
            return Err(CatalogError::unavailable(
                "the catalog was recovered while a file was being made",
            ));
        }
        Ok(())
    }

    /// The clock by which to decode a write. A node that has been paused first hears what the retention and
    /// its rules have dropped meanwhile, since it would acknowledge records as old, and no query would see them.
    pub async fn clock_for_writes(&self) -> Result<Clock> {
        let rules_since = self.heard_lately().await?.heartbeat.rules_since;
        if self.link.rules.read(|it| it.since()) < rules_since {
            self.link.fetch_rules(ATTEMPT_TIMEOUT).await?;
        }
        self.current_clock().await
    }

    async fn heard_lately(&self) -> Result<Heard> {
        let mut heard = self.latest()?;
        while self.link.context.host.age(heard.asked) > SILENCE_BEFORE_UPLOAD_MAX {
            heard = self.heard_afresh(TAKEOVER).await?;
        }
        Ok(heard)
    }

    pub(super) async fn heard_afresh(&self, time_limit: Duration) -> Result<Heard> {
        let host = &self.link.context.host;
        let began = host.now();
        loop {
            match self.link.heard_afresh(ATTEMPT_TIMEOUT).await {
                Err(_) if host.since(began) < time_limit && !self.stop.is_cancelled() => {
                    self.link.pause().await;
                }
                result => return result,
            }
        }
    }

    /// What `now` means in a query on this node.
    pub async fn now_for_query(&self) -> Result<Now> {
        Ok(self.now_by(self.current_clock().await?))
    }

    /// The same, without waiting.
    pub fn now_by(&self, clock: Clock) -> Now {
        clock.now_for_query(self.link.context.host.wall_clock())
    }

    pub(super) fn carry_on(&self, heard: Heard) -> Clock {
        let host = &self.link.context.host;
        Clock::carried_on(&heard.heartbeat, heard.answered, host.now())
    }

    /// The current snapshot, or an earlier one again. If the leader cannot be reached, the current
    /// one is the last that it confirmed, marked as stale. Past the stale limit it waits for the
    /// leader, unless that is an outage by now.
    pub async fn snapshot(&self, at: Option<SnapshotNumber>) -> Result<Snapshot> {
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

    /// For work that can do with a snapshot that is a little old. It asks the bucket nothing.
    pub async fn recent_snapshot(&self) -> Result<Snapshot> {
        let wanted = Wanted {
            trusts_clocks: true,
            ..Wanted::default()
        };
        node::snapshot(&self.link, wanted, &self.stop).await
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

    /// As [`Catalog::snapshot`], but with only the rows that were stored after the snapshot `after`,
    /// in the files that they arrived in, even if they have expired since. Those last as long as
    /// `after` itself can be read.
    pub async fn arrivals(
        &self,
        after: SnapshotNumber,
        at: Option<SnapshotNumber>,
    ) -> Result<Snapshot> {
        node::snapshot(
            &self.link,
            Wanted {
                at,
                after: Some(after),
                ..Wanted::default()
            },
            &self.stop,
        )
        .await
    }

    /// Changes whenever this node learns of a newer version's files.
    pub fn changes(&self) -> watch::Receiver<Version> {
        self.link.context.replica.subscribe()
    }

    /// The newest revision whose files this node has. A reader that will come back keeps it, and
    /// passes it as `earlier`. That has [expired](CatalogError::Expired) if the store has been restored
    /// or recovered since. A node that reads without any leader has no revision, and gives `earlier` back.
    ///
    /// Call it after the read: a node that outlives a restore learns of it by reading. The leader is
    /// asked only if another has led since `earlier`, and this node did not see that for itself.
    pub async fn revision_since(&self, earlier: Option<Revision>) -> Result<Option<Revision>> {
        let own = self.link.context.replica.revision();
        if let Some((own, earlier)) = own.zip(earlier)
            && own.epoch != earlier.epoch
            && !self.link.context.replica.has_passed(earlier)
            // The rows were read from `own`, which this node may drop for another history as it waits.
            && !node::is_in_history(&self.link, &[own, earlier], &self.stop).await?
        {
            return Err(CatalogError::Expired(SnapshotNumber(earlier.version.0)));
        }
        Ok(own.or(earlier))
    }

    /// The newest snapshot that this node has heard of.
    pub fn newest_heard(&self) -> Option<SnapshotNumber> {
        self.latest().ok().map(|heard| heard.heartbeat.number())
    }

    pub(crate) fn latest(&self) -> Result<Heard> {
        self.link
            .contact
            .read(Contact::newest)
            .ok_or_else(|| CatalogError::unavailable("no leader found yet"))
    }
}

/// While this node leads, writes the manifest and the spare anchor again if something deletes them.
async fn keep_manifest(link: Arc<Link>, mut manifest: ClusterManifest) {
    let period = link
        .context
        .settings
        .sweep_period()
        .min(Duration::from_mins(1));
    loop {
        tokio::time::sleep(period).await;
        let bucket = &*link.context.bucket;
        if link.context.config.may_lead {
            bucket.renew_anchor(link.leads()).await.ok();
        }
        if !link.leads() {
            continue;
        }
        if let Err(error) =
            (manifest.restore(bucket).await).and(manifest.raise_format(bucket, link.level()).await)
            && !error.is_retryable()
        {
            tracing::error!(%error, "no further node will be able to start");
        }
    }
}

impl fmt::Debug for Catalog {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Catalog({})", self.link.context.config.advertise)
    }
}
