//! The command line of `stratum-lab check`.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;

use super::plan::{Episode, FaultKind, Scenario, deal};

#[derive(Clone, Debug, Parser)]
pub struct Args {
    /// Judge this history again, and run nothing.
    #[arg(long, value_name = "HISTORY")]
    pub(super) judge: Option<PathBuf>,
    #[arg(long, value_enum, default_value = "mixed")]
    pub(super) scenario: Scenario,
    /// Of the first run; the others count on from it.
    #[arg(long, default_value_t = 1)]
    pub(super) seed: u64,
    /// Clusters to check side by side.
    #[arg(long, default_value_t = 1)]
    pub(super) runs: u64,
    /// Makes this process one of the runs.
    #[arg(long, hide = true)]
    pub(super) only_seed: Option<u64>,
    /// In each run [default: one of each kind].
    #[arg(long)]
    faults: Option<usize>,
    /// Begin no more faults once the run has lasted this long.
    #[arg(long)]
    pub(super) stop_after: Option<humantime::Duration>,
    /// Draw from these kinds of fault only.
    #[arg(long, value_enum, value_delimiter = ',')]
    kinds: Vec<FaultKind>,
    /// Never let faults overlap.
    #[arg(long)]
    alone: bool,
    /// Add a tenant who purges records and has others expire by a rule. For the scenarios that have tenants.
    #[arg(long, conflicts_with_all = ["nodes", "upgrade_from"])]
    pub(super) removals: bool,
    /// Add a tenant who sends through every input, and whose people share panels, some with a key for only
    /// some services. For the scenarios that have tenants.
    #[arg(long, conflicts_with_all = ["nodes", "upgrade_from"])]
    pub(super) shippers: bool,
    /// Back the store up throughout, restore each backup, and look there for what the shippers sent.
    #[arg(long, requires = "shippers")]
    pub(super) backups: bool,
    /// Records a second, in each run.
    #[arg(long, default_value_t = 12_000.0)]
    pub(super) rate: f64,
    /// Of an outage, an overload, a soak, a recording, or the calm between retries.
    #[arg(long, default_value = "60s")]
    pub(super) duration: humantime::Duration,
    /// How long the bucket may take to match the catalog at the end.
    #[arg(long, default_value = "3m")]
    pub(super) settle: humantime::Duration,
    /// The cores that the servers share during an overload.
    #[arg(long, default_value_t = 1)]
    pub(super) overload_cores: usize,
    /// Gets summary.json, and for each run a folder with its history, its verdict and its nodes'
    /// logs.
    #[arg(long, default_value = "target/check")]
    pub(super) out: PathBuf,
    /// The server [default: `stratum`, beside this program].
    #[arg(long)]
    server: Option<PathBuf>,
    /// Begin with this earlier release. From the third fault on, each is preceded by the upgrade of a node,
    /// and at last of the store.
    #[arg(long, value_name = "SERVER")]
    pub(super) upgrade_from: Option<PathBuf>,
    /// Use this S3 server, with the AWS_* credentials if they are set, and not the stand-in.
    #[arg(long, value_name = "http://HOST:PORT")]
    pub(super) s3_endpoint: Option<String>,
    /// Each run makes a store of its own in it.
    #[arg(long, default_value = "stratum")]
    pub(super) bucket: String,
    /// Start nothing: record against these nodes of an empty store, while faults come from outside.
    #[arg(long, value_delimiter = ',', value_name = "URL", conflicts_with_all = ["runs", "s3_endpoint"])]
    pub(super) nodes: Vec<String>,
    /// The gRPC addresses of the same nodes, in the same order.
    #[arg(long, value_delimiter = ',', value_name = "URL", requires = "nodes")]
    pub(super) grpc_nodes: Vec<String>,

    #[arg(long, default_value = "1GiB", help_heading = SERVER_FLAGS)]
    pub(super) memory: ByteSize,
    /// Of the two servers that have a cache.
    #[arg(long, default_value = "0", help_heading = SERVER_FLAGS)]
    pub(super) fan_out_above: String,
    /// Likewise. At 0 they answer for all new files from memory.
    #[arg(long, default_value_t = 0, help_heading = SERVER_FLAGS)]
    pub(super) window_above: u64,
    #[arg(long, default_value = "30d", help_heading = SERVER_FLAGS)]
    pub(super) retention: humantime::Duration,
    /// [default: 2s, or 40s for accidents and oddities, so that each is undone in time]
    #[arg(long, help_heading = SERVER_FLAGS)]
    grace: Option<humantime::Duration>,
    #[arg(long, default_value = "6s", help_heading = SERVER_FLAGS)]
    pub(super) snapshot_lifetime: humantime::Duration,
    #[arg(long, default_value = "5s", help_heading = SERVER_FLAGS)]
    pub(super) query_timeout_max: humantime::Duration,
    /// [default: 4s, or 15s for the failover, sickness and storms scenarios, so that queries are answered through a
    /// takeover]
    #[arg(long, help_heading = SERVER_FLAGS)]
    stale_limit: Option<humantime::Duration>,
    /// With this, the accidents scenario also sends retries of every age.
    #[arg(long, help_heading = SERVER_FLAGS)]
    pub(super) id_window: Option<humantime::Duration>,
    /// Adds a tenant who saves things, and has an alert rule. It is for the scenarios with keys.
    #[arg(long, conflicts_with_all = ["nodes", "upgrade_from"])]
    pub(super) alerts: bool,
    #[arg(long, help_heading = SERVER_FLAGS)]
    pub(super) id_shards: Option<u32>,
    #[arg(long, default_value_t = 0, help_heading = SERVER_FLAGS)]
    pub(super) spread_ids_above: u64,
}

const SERVER_FLAGS: &str = "The servers' flags (with --nodes, say what they were started with)";

impl Args {
    pub(super) fn seeds(&self) -> std::ops::Range<u64> {
        self.seed..self.seed + self.runs
    }

    pub(super) fn run_dir(&self, seed: u64) -> PathBuf {
        self.out
            .join(format!("{:?}-{seed}", self.scenario).to_lowercase())
    }

    pub(super) fn server(&self) -> std::io::Result<PathBuf> {
        self.server.clone().map_or_else(
            || Ok(std::env::current_exe()?.with_file_name("stratum")),
            Ok,
        )
    }

    pub(super) fn has_tenants(&self) -> bool {
        self.scenario.is_mixed()
    }

    /// Beside `--memory 1GiB`, a server keeps 144 MiB in memory. With less, the faults of a cache
    /// disk strike an empty one.
    pub(super) fn cache_size(&self) -> u64 {
        (if self.scenario.is_mixed() { 208 } else { 128 }) << 20
    }

    pub(super) fn stale_limit(&self) -> humantime::Duration {
        self.stale_limit.unwrap_or(
            Duration::from_secs(
                if matches!(
                    self.scenario,
                    Scenario::Failover | Scenario::Sickness | Scenario::Storms
                ) {
                    15
                } else {
                    4
                },
            )
            .into(),
        )
    }

    pub(super) fn grace(&self) -> humantime::Duration {
        let seconds = if matches!(self.scenario, Scenario::Accidents | Scenario::Oddities) {
            40
        } else {
            2
        };
        self.grace.unwrap_or(Duration::from_secs(seconds).into())
    }

    pub(super) fn collection_delay(&self) -> Duration {
        *self.snapshot_lifetime + *self.query_timeout_max + *self.stale_limit()
    }

    pub(super) fn episodes(&self, seed: u64) -> Vec<Episode> {
        let kinds = match self.scenario {
            _ if !self.kinds.is_empty() => &self.kinds[..],
            Scenario::Mixed => FaultKind::mixed(),
            Scenario::Accidents => FaultKind::WITH_ACCIDENTS,
            Scenario::Oddities => FaultKind::ODDITIES,
            Scenario::Shuffles => FaultKind::OF_SHUFFLES,
            Scenario::Failover => &[
                FaultKind::KillLeader,
                FaultKind::TerminateLeader,
                FaultKind::RollingRestart,
            ],
            Scenario::Sickness => FaultKind::SICKNESSES,
            Scenario::Storms => FaultKind::STORMS,
            Scenario::Overload => &[FaultKind::Overload],
            Scenario::Outage => &[FaultKind::StoreOutage],
            Scenario::Retries => &[FaultKind::KillLeader, FaultKind::StoreLostReplies],
            Scenario::Soak => &[],
        };
        deal(
            seed,
            kinds,
            self.faults.unwrap_or(kinds.len()),
            self.scenario.is_mixed() && !self.alone,
        )
    }
}
