//! A cluster wired for faults: every link goes through a proxy, and every node has its own clock
//! and disk.

mod accidents;
mod backups;
mod bucket;
mod disk;
mod faults;
mod member;
mod network;
mod oddities;
pub(super) mod shim;
mod sickness;
mod storms;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};

use super::args::Args;
use super::caller::{KEYS, SHIPPERS_KEYS, WATCHERS_KEY};
use super::history::{Event, Fault, Inventory, Sample, Verification};
use super::load::{Load, Target, Webhook, sleep};
use super::plan::{FaultKind, Scenario};
use crate::bench::rig::{listed, own_cores};
use crate::cluster::{Cluster, NodeSpec, Store};
use bucket::Bucket;
use disk::Disk;
use member::Member;
use network::{BUCKET, Network};
use shim::Shim;

/// The first nodes ingest, query and may lead. The last of them has no cache, so damage cannot hide
/// from it.
pub(super) const SERVERS: usize = 3;
const UNCACHED: usize = SERVERS - 1;
/// Its cache disk never stops flipping bytes.
const ROTTING: usize = 1;
/// Apart from the rest, so that they can be paused alone.
const COMPACTORS: [usize; 2] = [3, 4];
const NODES: usize = SERVERS + COMPACTORS.len();
const FOLDERS: [&str; 4] = ["data", "index", "rollup", "summary"];
/// Far beyond the download of any run's store.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Rig {
    members: Vec<Member>,
    /// Of the servers that have a cache.
    disks: Vec<Disk>,
    network: Network,
    bucket: Bucket,
    shim: Shim,
    /// With `--alerts`.
    pub webhook: Option<Webhook>,
    args: Args,
    /// Owns the folder that the disks are mounted in, so it is dropped after them.
    cluster: Cluster,
}

impl Rig {
    pub async fn start(args: &Args, logs: &Path) -> anyhow::Result<Self> {
        let (shim, mut network) = (Shim::build()?, Network::default());
        let bucket = Bucket::open(args.s3_endpoint.as_deref(), &args.bucket).await?;
        let s3_endpoint = Some(format!("http://{}", network.front(BUCKET, bucket.address)?));
        let mut cluster = Cluster::new(
            args.upgrade_from.clone().unwrap_or(args.server()?),
            Store {
                url: bucket.url(),
                s3_endpoint,
            },
        )?
        .keep_logs_in(logs)?;
        let keys = cluster.scratch().join("keys.toml");
        let (webhook, more_keys) = match args.alerts {
            true => (Some(Webhook::start().await?), WATCHERS_KEY),
            false => (None, ""),
        };
        ensure!(
            args.has_tenants() || !(args.alerts || args.shippers),
            "--alerts and --shippers need a scenario with keys"
        );
        let shippers_keys = if args.shippers { SHIPPERS_KEYS } else { "" };
        std::fs::write(&keys, [KEYS, more_keys, shippers_keys].concat())?;
        let mut disks = Vec::new();
        for index in 0..NODES {
            let mut spec = NodeSpec::new(if index < SERVERS {
                "ingest,query,catalog"
            } else {
                "compact"
            })
            .flag(
                "cache-size",
                format!(
                    "{}MiB",
                    if index < UNCACHED {
                        args.cache_size() >> 20
                    } else {
                        0
                    }
                ),
            )
            .flag("memory", format!("{}MiB", args.memory.as_u64() >> 20))
            .flag("flush-interval", "100ms")
            // The data is small, so at the servers' default few queries would leave its node. The
            // node without a cache keeps its scans, or its peers' caches would hide damage from it.
            .env(
                "STRATUM_FAN_OUT_ABOVE",
                if index == UNCACHED {
                    "1TiB"
                } else {
                    &args.fan_out_above
                },
            )
            .env("STRATUM_WINDOW_ABOVE", args.window_above.to_string())
            .env(
                "STRATUM_SPREAD_IDS_ABOVE",
                args.spread_ids_above.to_string(),
            )
            .flag("retention", args.retention)
            .env("STRATUM_GRACE", args.grace().to_string())
            .flag("snapshot-lifetime", args.snapshot_lifetime)
            .flag("query-timeout-max", args.query_timeout_max)
            .flag("stale-limit", args.stale_limit());
            if let Some(window) = args.id_window {
                spec = spec.env("STRATUM_ID_WINDOW", window.to_string());
            }
            if let Some(shards) = args.id_shards {
                spec = spec.flag("id-shards", shards);
            }
            if args.scenario == Scenario::Shuffles {
                spec = spec.flag("shuffle-above", 1);
            }
            if args.scenario == Scenario::Storms && index < SERVERS {
                let cores = listed(&own_cores()?);
                spec.cpus = vec![cores[(cores.len() - 1).saturating_sub(index)]];
            }
            if args.has_tenants() {
                spec = spec.flag("keys", keys.display());
            }
            if let Some(webhook) = &webhook {
                spec = spec.flag("alert-webhook", &webhook.url);
            }
            spec.env.extend(bucket.credentials.clone());
            let node = cluster.add(shim.preload(spec, index)?)?;
            node.spec.advertise = Some(network.front(index, node.peer())?);
            if index < UNCACHED {
                disks.push(Disk::mount(node.cache_dir())?);
            }
        }
        cluster.start_stopped().await?;
        let is_wired = (0..NODES).all(|node| network.has_heard_from(node));
        ensure!(
            is_wired,
            "the shim did not take, so no partition or clock would: is the server linked statically?"
        );
        let members = cluster
            .nodes
            .drain(..)
            .enumerate()
            .map(Member::new)
            .collect();
        Ok(Self {
            members,
            disks,
            network,
            bucket,
            shim,
            webhook,
            args: args.clone(),
            cluster,
        })
    }

    /// Each `step` replaces one node's release, and the one after those raises the store's level.
    pub async fn upgrade(&self, step: usize, load: &Load) -> anyhow::Result<()> {
        if let Some(member) = self.members.get(step) {
            let start = load.recorder.now();
            member.terminate(&load.recorder, false).await;
            member.set_binary(self.args.server()?);
            member.revive(&load.recorder)?;
            load.recorder.record(Event::Fault(Fault {
                kind: FaultKind::RollingRestart,
                alone: false,
                during: start..load.recorder.now(),
                detail: format!("the upgrade of node {step}"),
            }));
        } else if step == NODES {
            let mut upgrade = tokio::process::Command::from(self.members[0].command("upgrade"));
            let ended = upgrade.output().await?;
            let complaint = String::from_utf8_lossy(&ended.stderr);
            ensure!(
                ended.status.success(),
                "`stratum upgrade` failed: {complaint}"
            );
        }
        Ok(())
    }

    pub fn targets(&self) -> anyhow::Result<Vec<Target>> {
        self.members[..SERVERS]
            .iter()
            .map(|member| member.target(*self.args.query_timeout_max))
            .collect()
    }

    pub fn can_fill_disks(&self) -> bool {
        self.disks.iter().all(|disk| disk.is_fillable)
    }

    pub fn remember_caches(&self) {
        self.disks.iter().for_each(Disk::remember);
    }

    pub async fn unready(&self) -> Vec<usize> {
        let ready = join_all(self.members.iter().map(Member::is_ready)).await;
        (0..NODES).filter(|node| !ready[*node]).collect()
    }

    /// Restarts nodes that die, rots a disk, and samples their memory and the bucket, until
    /// dropped.
    pub async fn watch(&self, load: &Arc<Load>) -> anyhow::Result<()> {
        let files_deleted = parking_lot::Mutex::new(0);
        let count_deletions = async {
            let mut before = HashSet::new();
            loop {
                // A long outage outlasts the listing's retries.
                if let Ok(files) = self.bucket.list(&["data"]).await {
                    let now: HashSet<_> = files.into_iter().map(|file| file.location).collect();
                    *files_deleted.lock() += before
                        .difference(&now)
                        .filter(|gone| !self.bucket.was_harmed(gone))
                        .count();
                    before = now;
                }
                sleep(5.0).await;
            }
        };
        let sample = async {
            loop {
                try_join_all(
                    self.members
                        .iter()
                        .map(|member| member.supervise(&load.recorder)),
                )
                .await?;
                if let Some(pid) = self.members[ROTTING]
                    .pid()
                    .filter(|_| self.args.scenario.is_mixed())
                {
                    self.disks[ROTTING].rot(pid);
                }
                let status = load.status().await;
                load.recorder.record(Event::Sampled(Sample {
                    at: load.recorder.now(),
                    leader: status
                        .as_ref()
                        .and_then(|status| self.index_of(status.leader.as_ref()?)),
                    status,
                    files_deleted: Some(*files_deleted.lock() as u64),
                    resident_bytes: self.members.iter().map(Member::resident_bytes).collect(),
                    disk_bytes: self
                        .disks
                        .iter()
                        .filter_map(Disk::used_bytes)
                        .map(|used| (used, self.args.cache_size()))
                        .collect(),
                }));
                sleep(1.0).await;
            }
        };
        tokio::select! { failure = sample => failure, never = count_deletions => never }
    }

    /// Nothing, unless the catalog stood still while the bucket was listed.
    pub async fn inventory(&self, load: &Load) -> anyhow::Result<Option<Inventory>> {
        let before = load.status_of_all_tenants().await;
        let (data, derived) = (
            self.bucket.list(&["data"]).await?,
            self.bucket
                .list(&["index", "rollup", "summary", "timeline", "tombstones"])
                .await?,
        );
        let Some((before, status)) = before.zip(load.status_of_all_tenants().await) else {
            return Ok(None);
        };
        let objects = data.iter().chain(&derived);
        let restored = objects
            .clone()
            .filter(|object| self.bucket.was_harmed(&object.location));
        Ok(
            ((before.files, before.bytes) == (status.files, status.bytes)).then(|| Inventory {
                status,
                data_files: data.len() as u64,
                bytes: objects.map(|object| object.size).sum(),
                restored: restored.map(|object| object.size).collect(),
            }),
        )
    }

    /// Runs `stratum verify`. Nothing, unless all is still as in `before` when it ends.
    pub async fn verify(
        &self,
        load: &Load,
        before: &Inventory,
    ) -> anyhow::Result<Option<Verification>> {
        let mut objects = [(0, 0); 4];
        for (counts, folder) in objects.iter_mut().zip(FOLDERS) {
            let listed = self.bucket.list(&[folder]).await?;
            let restored = listed
                .iter()
                .filter(|object| self.bucket.was_harmed(&object.location));
            *counts = (listed.len() as u64, restored.count() as u64);
        }
        let mut command = tokio::process::Command::from(self.members[0].command("verify"));
        let ended = tokio::time::timeout(VERIFY_TIMEOUT, command.kill_on_drop(true).output()).await;
        let ended = ended.context("`stratum verify` did not end")??;
        let output = String::from_utf8_lossy(&[ended.stdout, ended.stderr].concat()).into_owned();
        let sizes = |inventory: &Inventory| (inventory.bytes, inventory.status.bytes);
        let stood_still = self
            .inventory(load)
            .await?
            .is_some_and(|after| sizes(&after) == sizes(before));
        Ok(stood_still.then_some(Verification {
            succeeded: ended.status.success(),
            output,
            objects,
        }))
    }

    /// Every object with its size and age, for whoever must explain a surplus.
    pub async fn listing(&self) -> anyhow::Result<String> {
        let objects = self.bucket.list(&FOLDERS).await?;
        Ok(objects
            .iter()
            .map(|object| {
                format!(
                    "{} {} {}\n",
                    object.last_modified, object.size, object.location
                )
            })
            .collect())
    }

    fn index_of(&self, advertised: &str) -> Option<usize> {
        self.members
            .iter()
            .position(|member| member.advertised == advertised)
    }
}
