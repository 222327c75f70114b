//! The store under test: nodes and an S3 stand-in that the benchmark starts, or a cluster that is
//! already running.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use super::args::{CacheSize, Fault, RigArgs};
use super::system::System;
use crate::client::{Client, Fleet, Status};
use crate::cluster::{Cluster, NodeSpec, Store};
use crate::load::Exporter;
use crate::process::{Usage, children_cpu_seconds};
use crate::s3::{self, Control, Counters};

/// In a kept store's folder: the stand-in's objects, and what ClickHouse keeps on its own disk.
pub const BUCKET: &str = "bucket";
pub const LOCAL_STATE: &str = "clickhouse";
/// Compaction's backlog can be empty for a moment between two rounds of work.
const SETTLED_POLLS: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A replaced file is deleted after the sum of these. By default a fast load would leave two or
/// three times its size behind.
pub const SHORT_LIFETIMES: [(&str, &str); 3] = [
    ("snapshot-lifetime", "75s"),
    ("query-timeout-max", "60s"),
    ("stale-limit", "15s"),
];

const DELETIONS_WAIT_MAX: Duration = Duration::from_secs(240);
/// Less than this is not worth the wait.
const REPLACED_BYTES_KEPT_MAX: u64 = 1 << 30;

pub struct Rig {
    pub system: System,
    /// The nodes that are asked.
    pub fleet: Fleet,
    ingesters: Fleet,
    /// Nodes that were not started here and that nobody strikes, so that none may fall silent.
    unstruck: Option<Fleet>,
    senders: Vec<String>,
    ack_timeout: Option<Duration>,
    shards: Vec<Control>,
    /// Known once the nodes have been restarted for measuring.
    pub starts: Option<Starts>,
    /// Nodes first, so that they end before their store does.
    own: Option<(Cluster, s3::Server)>,
}

/// How long nodes with empty caches took to be ready.
#[derive(Clone, Copy, serde::Serialize)]
pub struct Starts {
    /// Together, so that one had first to take the lead and read the catalog.
    pub all_seconds: f64,
    /// The last that does not lead, started again. 0 if there is only one.
    pub one_seconds: f64,
}

/// Running totals. What cannot be seen from here stays at zero.
#[derive(Default)]
pub struct Meters {
    pub node_cpu_seconds: f64,
    pub node_peak_rss_bytes: u64,
    pub lab_cpu_seconds: f64,
    pub shards: Vec<ShardMeters>,
}

pub struct ShardMeters {
    pub cpu_seconds: f64,
    pub counters: Counters,
}

impl Meters {
    pub fn s3(&self) -> Counters {
        self.shards
            .iter()
            .fold(Counters::default(), |sum, shard| sum.plus(&shard.counters))
    }
}

impl Rig {
    /// The store is kept in `folder`, or else in memory. The nodes may use every core for now.
    pub async fn start(args: &RigArgs, folder: Option<&Path>) -> Result<Self> {
        let (system, senders, ack_timeout) = (args.system, args.senders.clone(), args.ack_timeout);
        if !args.urls.is_empty() {
            let connect = |urls: &[String]| {
                let fleet = fleet_of(urls);
                if args.outside_faults {
                    fleet.checked()
                } else {
                    fleet
                }
            };
            let unstruck = (!args.outside_faults)
                .then(|| fleet_of(args.urls.iter().chain(&args.ingest_urls).unique()).checked());
            let fleet = connect(&args.urls);
            let ingesters = if args.ingest_urls.is_empty() {
                fleet.clone()
            } else {
                connect(&args.ingest_urls)
            };
            let ingesters = args.retry_for.map_or(ingesters.clone(), |timeout| {
                ingesters.with_retry_timeout(timeout)
            });
            let shards = args.s3_urls.iter().map(|url| Control::new(url)).collect();
            return Ok(Self {
                system,
                fleet,
                ingesters,
                unstruck,
                senders,
                ack_timeout,
                shards,
                starts: None,
                own: None,
            });
        }
        let dir = folder.map(|folder| folder.join(BUCKET));
        let server = s3::Server::start(s3::Config {
            dir,
            threads: 8,
            ..Default::default()
        })?;
        let mut cluster = Cluster::new(&args.binary, Store::s3(server.endpoint()))?;
        if let Some(logs) = &args.logs {
            cluster = cluster.keep_logs_in(logs)?;
        }
        let processes = if system == System::ClickHouse {
            1
        } else {
            args.nodes
        };
        ensure!(
            processes > 1 || args.fault.is_none(),
            "--fault needs a second node, and ClickHouse runs as one"
        );
        for _ in 0..processes {
            let mut spec = NodeSpec::new("all").flag(
                "memory",
                args.memory.as_u64() * (args.nodes / processes) as u64,
            );
            if system == System::ClickHouse {
                spec = spec.flag(
                    "state-dir",
                    folder
                        .unwrap_or(cluster.scratch())
                        .join(LOCAL_STATE)
                        .display(),
                );
            }
            spec.flags
                .extend(args.flags.iter().map(|flag| format!("--{flag}")));
            for (name, value) in SHORT_LIFETIMES.into_iter().filter(|_| args.short_lifetimes) {
                if !args.flags.iter().any(|flag| flag.starts_with(name)) {
                    spec = spec.flag(name, value);
                }
            }
            cluster.add(spec)?;
        }
        cluster.start_stopped().await?;
        let (fleet, ingesters, shards) = (
            cluster.fleet("all"),
            cluster.fleet("all"),
            vec![server.control()],
        );
        Ok(Self {
            system,
            fleet,
            ingesters,
            unstruck: None,
            senders,
            ack_timeout,
            shards,
            starts: None,
            own: Some((cluster, server)),
        })
    }

    pub fn exporter(&self, gzip: bool) -> Exporter {
        let exporter = self
            .system
            .exporter(&self.ingesters, gzip)
            .through(&self.senders);
        match self.ack_timeout {
            Some(timeout) => exporter.with_timeout(timeout),
            None => exporter,
        }
    }

    /// The nodes that fell silent though nobody struck them.
    pub fn hung(&self) -> Vec<String> {
        self.unstruck
            .iter()
            .flat_map(Fleet::ever_silent)
            .map(str::to_owned)
            .collect()
    }

    /// Returns when a node that is struck from outside has fallen silent.
    pub fn loss(&self) -> impl Future<Output = ()> + use<> {
        let fleets = [self.fleet.clone(), self.ingesters.clone()];
        async move {
            while !fleets.iter().any(Fleet::has_lost_a_node) {
                tokio::time::sleep(POLL_INTERVAL / 10).await;
            }
        }
    }

    /// Restarts the nodes with empty caches of the size asked for, on their own cores.
    pub async fn restart_for_measuring(&mut self, args: &RigArgs, stored_bytes: u64) -> Result<()> {
        let Some((cluster, _)) = &mut self.own else {
            return Ok(());
        };
        let processes = cluster.nodes.len();
        let cache_bytes = match args.cache_size {
            CacheSize::Each(size) => size.as_u64() * (args.nodes / processes) as u64,
            CacheSize::ShareOfStored(share) => {
                let each = (stored_bytes as f64 * share) as u64 / processes as u64;
                args.cache_max.map_or(each, |most| each.min(most.as_u64()))
            }
        };
        let cores = set_cores_aside(args.first_core, args.cores)?;
        ensure!(
            !args.split_cores || cores.len() >= args.nodes,
            "--split-cores needs a core for each node"
        );
        futures::future::try_join_all(cluster.nodes.iter_mut().map(|node| node.terminate()))
            .await?;
        let started = Instant::now();
        for (index, node) in cluster.nodes.iter_mut().enumerate() {
            let share = index * cores.len() / processes..(index + 1) * cores.len() / processes;
            node.spec.cpus = if args.split_cores {
                cores[share].into()
            } else {
                cores.clone()
            };
            node.spec.flags.push(format!("--cache-size={cache_bytes}"));
            node.start_with_empty_cache()?;
        }
        cluster.start_stopped().await?;
        let mut starts = Starts {
            all_seconds: started.elapsed().as_secs_f64(),
            one_seconds: 0.0,
        };
        if let Some(leader) = cluster.leader().await
            && let Some(other) = (0..processes).rfind(|node| *node != leader)
        {
            let node = &mut cluster.nodes[other];
            node.terminate().await?;
            let started = Instant::now();
            node.start_with_empty_cache()?;
            node.wait_ready().await?;
            starts.one_seconds = started.elapsed().as_secs_f64();
        }
        self.starts = Some(starts);
        Ok(())
    }

    pub async fn status(&self) -> Result<Status> {
        Ok(self.fleet.retry(Client::status).await?)
    }

    pub async fn settle(&self, timeout: Duration) -> Result<Status> {
        settle(&self.fleet, timeout).await
    }

    /// Waits until most replaced files are gone, or a kept store would hold them for good.
    pub async fn wait_for_deletions(&self) -> Result<()> {
        let (started, live_bytes) = (Instant::now(), self.status().await?.bytes);
        while let [bucket] = &self.shards[..]
            && started.elapsed() < DELETIONS_WAIT_MAX
        {
            let bytes: u64 = bucket
                .objects("")
                .await?
                .iter()
                .map(|object| object.size)
                .sum();
            if bytes <= live_bytes + REPLACED_BYTES_KEPT_MAX {
                break;
            }
            tokio::time::sleep(5 * POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Strikes the leader, the worst node to lose. `forewarn` gets its place in the fleet first, or
    /// a query that the kill cuts off would count as failed by a live node.
    pub async fn strike(&mut self, fault: Fault, forewarn: impl FnOnce(usize)) -> Result<()> {
        let (cluster, _) = self
            .own
            .as_mut()
            .context("only nodes started here can be struck")?;
        let victim = cluster.leader().await.unwrap_or(0);
        forewarn(victim);
        match fault {
            Fault::Kill => cluster.nodes[victim].kill(),
            Fault::Pause => cluster.nodes[victim].pause(),
        }
        Ok(())
    }

    pub fn resume(&self) {
        self.nodes().iter().for_each(|node| node.resume());
    }

    /// What each node that died unasked said last.
    pub fn crashes(&mut self) -> Vec<String> {
        let nodes = self
            .own
            .iter_mut()
            .flat_map(|(cluster, _)| &mut cluster.nodes);
        nodes
            .filter_map(|node| {
                Some(format!(
                    "a node ended ({}):\n{}",
                    node.exit_status()?,
                    node.log_tail()
                ))
            })
            .collect()
    }

    /// With that of the processes that the nodes started.
    pub fn node_cpu_seconds(&self) -> f64 {
        self.nodes()
            .iter()
            .map(|node| node.usage().cpu_seconds + node.pid().map_or(0.0, children_cpu_seconds))
            .sum()
    }

    pub async fn meters(&self) -> Result<Meters> {
        let read_shard = async |shard: &Control| {
            anyhow::Ok(ShardMeters {
                cpu_seconds: shard.cpu_seconds().await?,
                counters: shard.counters().await?,
            })
        };
        let usages = self.nodes().iter().map(|node| node.usage());
        Ok(Meters {
            node_cpu_seconds: self.node_cpu_seconds(),
            node_peak_rss_bytes: usages.map(|usage| usage.peak_rss_bytes).max().unwrap_or(0),
            lab_cpu_seconds: Usage::of(std::process::id())
                .unwrap_or_default()
                .cpu_seconds,
            shards: futures::future::try_join_all(self.shards.iter().map(read_shard)).await?,
        })
    }

    /// Lets the nodes finish what they are doing, so that the bucket can be kept.
    pub async fn stop(mut self) -> Result<()> {
        let nodes = self
            .own
            .iter_mut()
            .flat_map(|(cluster, _)| &mut cluster.nodes);
        futures::future::try_join_all(nodes.map(|node| node.terminate()))
            .await
            .map(drop)
    }

    fn nodes(&self) -> &[crate::cluster::Node] {
        self.own.as_ref().map_or(&[], |(cluster, _)| &cluster.nodes)
    }
}

/// Waits until compaction has nothing left to do, or for `timeout`.
pub async fn settle(fleet: &Fleet, timeout: Duration) -> Result<Status> {
    let (started, mut calm_polls) = (Instant::now(), 0);
    loop {
        let status = fleet.retry(Client::status).await?;
        calm_polls = if status.compaction_backlog == 0 {
            calm_polls + 1
        } else {
            0
        };
        if calm_polls == SETTLED_POLLS || started.elapsed() >= timeout {
            let Status {
                files,
                compaction_backlog: backlog,
                ..
            } = status;
            eprintln!(
                "after {:.0?} of compaction: {files} files, a backlog of {backlog}",
                started.elapsed()
            );
            return Ok(status);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn fleet_of<'a>(urls: impl IntoIterator<Item = &'a String>) -> Fleet {
    Fleet::new(urls.into_iter().map(|url| Client::new(url)))
}

/// Chooses `count` cores for the nodes, and moves this process off them if the machine has others.
pub fn set_cores_aside(first: usize, count: usize) -> Result<Vec<usize>> {
    let mut others = own_cores()?;
    let allowed = listed(&others);
    ensure!(
        first < allowed.len(),
        "--first-core must be below {}",
        allowed.len()
    );
    let cores: Vec<usize> = allowed
        .iter()
        .copied()
        .skip(first)
        .take(if count == 0 { usize::MAX } else { count })
        .collect();
    if cores.len() < allowed.len() {
        cores.iter().try_for_each(|core| others.unset(*core))?;
        move_to(&others)?;
    }
    Ok(cores)
}

pub fn listed(cores: &CpuSet) -> Vec<usize> {
    Vec::from_iter((0..CpuSet::count()).filter(|core| cores.is_set(*core) == Ok(true)))
}

/// The cores that this process may use.
pub fn own_cores() -> Result<CpuSet> {
    Ok(sched_getaffinity(Pid::this())?)
}

/// Moves all of this process's threads.
pub fn move_to(cores: &CpuSet) -> Result<()> {
    for thread in std::fs::read_dir("/proc/self/task")? {
        let thread = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
        // It may have ended meanwhile.
        sched_setaffinity(thread, cores).ok();
    }
    Ok(())
}
