//! The benchmark's flags, and the loads that have names.

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::builder::ArgPredicate;
use clap::{ArgAction, ValueEnum};
use humantime::parse_duration;

use super::class::Class;
use super::kind::Kind;
use super::system::System;
use crate::kestrel::Profile;
use crate::load::parse_count;

/// What is stored and asked. All but `thin` have lifelike logs, and a crowd that searches as the
/// web UI does.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Benchmark {
    /// 3,000 services with few and regular records, asked in SQL.
    Thin,
    /// A billion records of four services in a day, so that each has about its real day. Bounds are
    /// not rounded.
    Dense,
    /// An hour of one service at 170,000 records a second, which keep coming.
    Busiest,
    /// Five minutes of 3,000 services at 1.9M records a second.
    Wide,
    /// 600M records of 3,000 services, over eight days.
    WideDays,
}

impl Benchmark {
    pub fn profile(self) -> Profile {
        match self {
            Self::Thin => Profile::Thin,
            Self::Dense => Profile::Dense,
            Self::Busiest => Profile::Busiest,
            Self::Wide | Self::WideDays => Profile::Wide,
        }
    }
}

/// A default for each lifelike benchmark, as clap takes them.
fn by_benchmark(values: [&'static str; 4]) -> [(&'static str, ArgPredicate, &'static str); 4] {
    let names = ["dense", "busiest", "wide", "wide-days"];
    std::array::from_fn(|at| ("benchmark", names[at].into(), values[at]))
}

fn if_lifelike(value: &'static str) -> [(&'static str, ArgPredicate, &'static str); 4] {
    by_benchmark([value; 4])
}

/// Each sets other defaults for some flags; flags that are given still win.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Preset {
    /// Ten engineers, everyday kinds, no cache, a trickle of ingest: what each kind costs.
    TenUsers,
    /// 200 engineers on two nodes, 50,000 records a second.
    Engineers,
    /// 200 dashboards on two nodes, 150,000 records a second.
    Dashboards,
    /// 16 heavy users on two nodes, and trace look-ups beside them.
    Heavy,
    /// 200 engineers on four nodes, one of which is killed half-way.
    Failure,
    /// 400,000 gzipped records a second and no queries.
    Ingest,
    /// An old backlog, then three times the ingest while a third of the nodes die, with a crowd
    /// asking throughout. --nodes counts the writers, which have two thirds of --cores at most, and
    /// there are as many query nodes. --engineers and --dashboards count for every 24 of their cores,
    /// unless --cores is 0. --rate should be half of what the writers can merge and summarize.
    /// With --url the nodes must be struck from outside, at the time that is printed.
    Storm,
}

/// `(preset, value)` pairs as clap takes them.
fn by_preset<const N: usize>(
    values: [(&'static str, &'static str); N],
) -> [(&'static str, ArgPredicate, &'static str); N] {
    values.map(|(preset, value)| ("preset", preset.into(), value))
}

/// The presets that run as a small team would deploy for a crowd.
fn for_crowds(value: &'static str) -> [(&'static str, ArgPredicate, &'static str); 5] {
    by_preset(
        ["engineers", "dashboards", "heavy", "failure", "ingest"].map(|preset| (preset, value)),
    )
}

#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    pub preset: Option<Preset>,
    /// Also write the report to this file, as JSON.
    #[arg(long)]
    pub json: Option<PathBuf>,
    #[command(flatten)]
    pub data: DataArgs,
    #[command(flatten)]
    pub crowd: CrowdArgs,
    #[command(flatten)]
    pub rig: RigArgs,
}

impl Args {
    /// Refuses flags that do not go with the benchmark.
    pub fn check(&self) -> Result<()> {
        let is_thin = self.data.benchmark == Benchmark::Thin;
        ensure!(
            !self.crowd.round || self.rig.system == System::Stratum,
            "ClickHouse does not round: say --round false"
        );
        ensure!(
            is_thin || self.crowd.heavy_users == 0,
            "only the thin benchmark has heavy users"
        );
        ensure!(
            !is_thin || self.crowd.alone == 0,
            "the thin benchmark has no classes to ask alone"
        );
        for kind in &self.crowd.kinds {
            let is_asked = if is_thin {
                Kind::thin().contains(kind)
            } else {
                Class::of(*kind).is_some()
            };
            ensure!(is_asked, "this --benchmark does not ask {}", kind.name());
        }
        Ok(())
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Data")]
pub struct DataArgs {
    /// Each sets other defaults for some flags.
    #[arg(long, value_enum, default_value = "thin")]
    #[arg(default_value_ifs = by_preset([("storm", "wide")]))]
    pub benchmark: Benchmark,
    /// Multiplies --records, over the same span of time. Live records are not scaled.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// Records of history.
    #[arg(long, default_value = "20M", value_parser = parse_count)]
    #[arg(default_value_ifs = by_benchmark(["1B", "612M", "570M", "600M"]))]
    pub records: u64,
    /// How far back the history goes; 1h makes it dense.
    #[arg(long, default_value = "14d", value_parser = parse_duration)]
    #[arg(default_value_ifs = by_benchmark(["24h", "1h", "5m", "8d"]))]
    pub span: Duration,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the loaded store in this folder. Later runs start from a copy of it, and ignore
    /// --records, --scale and --span.
    #[arg(long)]
    pub keep: Option<PathBuf>,
    /// Live records a second.
    #[arg(long, default_value = "50k", value_parser = parse_count)]
    #[arg(default_value_ifs = by_preset([("storm", "150k")]))]
    #[arg(default_value_ifs = by_benchmark(["25k", "170k", "25k", "25k"]))]
    #[arg(default_value_ifs = by_preset([("ten-users", "1k"), ("dashboards", "150k"), ("ingest", "400k")]))]
    pub rate: u64,
    /// Live records are sent this many at a time, in several requests. Hundreds of ingesters need
    /// it small [default: up to 32,768].
    #[arg(long, value_parser = parse_count)]
    pub slice_records: Option<u64>,
    /// Live records that may be unacked at once. The rest wait their turn, as in a Collector's
    /// queue [default: 8M].
    #[arg(long, value_parser = parse_count)]
    pub in_flight_max: Option<u64>,
    /// Compress requests.
    #[arg(long, default_value_ifs = by_preset([("ingest", "true")]))]
    pub gzip: bool,
    /// The longest to wait for compaction to settle.
    #[arg(long, default_value = "30m", value_parser = parse_duration)]
    pub settle_max: Duration,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Queries")]
pub struct CrowdArgs {
    /// People who ask, wait, think and ask again.
    #[arg(long, default_value_t = 200)]
    #[arg(default_value_ifs = by_preset([("ten-users", "10"), ("dashboards", "0"), ("heavy", "20"), ("ingest", "0")]))]
    pub engineers: usize,
    /// What engineers ask; heavy users keep to the heavy ones among them [default: every kind].
    #[arg(long, value_delimiter = ',', default_value_ifs = by_preset([("heavy", "trace-old")]))]
    pub kinds: Vec<Kind>,
    /// Engineers leave out the heavy kinds.
    #[arg(long, default_value_ifs = by_preset([("ten-users", "true")]))]
    pub everyday: bool,
    /// Leave out the searches whose filters and groups none of ClickHouse's rollup tables has.
    #[arg(long)]
    pub foreseen: bool,
    /// Dashboards of nine panels, opened within 5 s. In a lifelike benchmark, 20 different ones are
    /// shared among them.
    #[arg(long, default_value_t = 20)]
    #[arg(default_value_ifs = by_preset([("dashboards", "200"), ("storm", "200"), ("ten-users", "0")]), default_value_ifs = for_crowds("0"))]
    #[arg(default_value_ifs = if_lifelike("0"))]
    pub dashboards: usize,
    /// People who run only the heavy kinds, over the whole company and one to three days.
    #[arg(long, default_value_t = 0, default_value_ifs = by_preset([("heavy", "16")]))]
    pub heavy_users: usize,
    /// The mean pause between a person's queries.
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    #[arg(default_value_ifs = by_preset([("ten-users", "500ms")]))]
    pub think: Duration,
    /// How often dashboards refresh, answered or not.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    pub refresh: Duration,
    /// How long to measure. 200 engineers take 6 minutes to ask each everyday kind 1,000 times.
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    #[arg(default_value_ifs = by_preset([("storm", "10m")]))]
    pub duration: Duration,
    /// Ask for this long before measuring. With none, the nodes are measured from a cold start.
    #[arg(long, default_value = "0s", value_parser = parse_duration)]
    pub warm_up: Duration,
    /// A query that takes longer has failed.
    #[arg(long, default_value = "60s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Check only one in this many totals, percentiles and trace searches, each of which replays
    /// its whole window.
    #[arg(long, default_value = "1")]
    pub check_one_in: NonZero<usize>,
    /// Instead, check this many such answers of each kind. Traces, ids and short pages of rows are
    /// always checked.
    #[arg(long, default_value_ifs = by_preset([("storm", "10")]), default_value_ifs = if_lifelike("10"))]
    pub check_each: Option<usize>,
    /// Allow a p50 to be 2% of the ranks off and a p95 1%, as a t-digest may be, instead of 0.5%.
    #[arg(long, num_args = 0..=1, default_missing_value = "true", action = ArgAction::Set)]
    #[arg(default_value_t = true, default_value_ifs = by_preset([("storm", "false")]))]
    #[arg(default_value_ifs = if_lifelike("false"))]
    pub loose_percentiles: bool,
    /// Let the server round a search's bounds, as the web UI does.
    #[arg(long, action = ArgAction::Set, default_value_t = false)]
    #[arg(default_value_ifs = by_preset([("storm", "true")]))]
    #[arg(default_value_ifs = by_benchmark(["false", "true", "true", "true"]))]
    pub round: bool,
    /// One investigation in ten is of the last minute, with exact bounds, and is reported apart.
    #[arg(long)]
    pub last_minute: bool,
    /// After the crowd, ask up to this many queries of each class alone, for their CPU time; an
    /// eighth as many scans.
    #[arg(long, default_value_t = 0, default_value_ifs = if_lifelike("40"))]
    pub alone: usize,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct RigArgs {
    /// What to measure.
    #[arg(long, value_enum, default_value_t, conflicts_with = "senders")]
    pub system: System,
    /// Use these running nodes, and start nothing. They must hold nothing but what --keep says was
    /// sent to them.
    #[arg(long = "url", value_delimiter = ',', conflicts_with = "fault")]
    pub urls: Vec<String>,
    /// Send records to these nodes, and only queries to --url.
    #[arg(long = "ingest-url", value_delimiter = ',', requires = "urls")]
    pub ingest_urls: Vec<String>,
    /// Nodes of --url are struck on purpose: go around one that falls silent. Otherwise its silence
    /// fails the run.
    #[arg(long, requires = "urls")]
    pub outside_faults: bool,
    /// The S3 stand-in behind --url, or all of its shards, for their counters.
    #[arg(long = "s3-url", value_delimiter = ',', requires = "urls")]
    pub s3_urls: Vec<String>,
    /// Have these `stratum-lab sender` processes make and send the records.
    #[arg(long = "sender", value_delimiter = ',')]
    pub senders: Vec<String>,
    /// Send a request again if it has no ack after this long. Must exceed the nodes' flush interval
    /// [default: 30s].
    #[arg(long, value_parser = parse_duration, conflicts_with = "senders")]
    pub ack_timeout: Option<Duration>,
    /// Give up the run when a request has been refused for this long [default: 5m, as a Collector
    /// does].
    #[arg(long, value_parser = parse_duration, requires = "urls")]
    pub retry_for: Option<Duration>,
    #[arg(long, default_value = "target/release/stratum")]
    #[arg(default_value_if("system", "clickhouse", "crates/lab/src/bench/clickhouse/server/run"))]
    pub binary: PathBuf,
    #[arg(long, default_value_t = 3)]
    #[arg(default_value_ifs = by_preset([("failure", "4"), ("storm", "3"), ("ten-users", "2")]), default_value_ifs = for_crowds("2"))]
    #[arg(default_value_ifs = if_lifelike("2"))]
    pub nodes: usize,
    /// The cores that the nodes share while measured; 0 for all. The benchmark and S3 keep to the
    /// others.
    #[arg(long, default_value_t = 8, default_value_ifs = by_preset([("storm", "9")]))]
    pub cores: usize,
    /// The first of those cores, so that two benchmarks can run side by side.
    #[arg(long, default_value_t = 0)]
    pub first_core: usize,
    /// Give each node its own share of the cores.
    #[arg(long)]
    pub split_cores: bool,
    /// For each node.
    #[arg(long, default_value = "8GiB", default_value_ifs = by_preset([("storm", "4GiB")]))]
    pub memory: ByteSize,
    /// A size for each node, or a share of the stored bytes, like 2%, for all nodes together.
    #[arg(long, default_value = "2%", value_parser = parse_cache_size)]
    #[arg(default_value_ifs = by_preset([("ten-users", "0")]))]
    pub cache_size: CacheSize,
    /// The most that such a share gives each node.
    #[arg(long, default_value_ifs = if_lifelike("512MiB"))]
    pub cache_max: Option<ByteSize>,
    /// Have a new store delete replaced files after 150 s, to save space.
    #[arg(long, action = ArgAction::Set, default_value_t = false, default_value_ifs = if_lifelike("true"))]
    pub short_lifetimes: bool,
    /// Any other flag for the nodes, like flush-interval=500ms. May be repeated.
    #[arg(long = "flag")]
    pub flags: Vec<String>,
    /// What befalls the catalog's leader half-way through.
    #[arg(long, default_value_ifs = by_preset([("failure", "kill")]))]
    pub fault: Option<Fault>,
    /// What happens in the middle of `--preset storm`.
    #[arg(long, value_enum, default_value_t)]
    pub incident: Incident,
    /// Keep the nodes' logs in this folder.
    #[arg(long)]
    pub logs: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Fault {
    Kill,
    Pause,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Incident {
    /// After an old backlog, ingest triples and a third of the nodes die.
    #[default]
    Surge,
    /// One query node has a quarter of its speed.
    SlowNode,
    /// The bucket allows 40% of the requests that it had been getting.
    ThrottledBucket,
    /// Nothing: to compare crowds of different sizes.
    None,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CacheSize {
    Each(ByteSize),
    ShareOfStored(f64),
}

fn parse_cache_size(text: &str) -> Result<CacheSize, String> {
    match text.strip_suffix('%') {
        Some(percent) => Ok(CacheSize::ShareOfStored(
            percent.parse::<f64>().map_err(|error| error.to_string())? / 100.0,
        )),
        None => text.parse().map(CacheSize::Each),
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args as _, FromArgMatches};

    use super::*;

    fn check(line: &str, expected: (usize, usize, usize, u64, bool)) {
        let command = Args::augment_args(clap::Command::new("bench").no_binary_name(true));
        let Args {
            crowd, rig, data, ..
        } = Args::from_arg_matches(&command.get_matches_from(line.split_whitespace())).unwrap();
        assert_eq!(
            (
                crowd.engineers,
                crowd.dashboards,
                rig.nodes,
                data.rate,
                data.gzip
            ),
            expected,
            "{line}"
        );
    }

    #[test]
    fn presets_change_defaults_and_flags_change_presets() {
        // Engineers, dashboards, nodes, rate, gzip.
        check("", (200, 20, 3, 50_000, false));
        check("--preset engineers", (200, 0, 2, 50_000, false));
        check("--preset dashboards", (0, 200, 2, 150_000, false));
        check(
            "--preset failure --engineers 300",
            (300, 0, 4, 50_000, false),
        );
        check("--benchmark busiest", (200, 0, 2, 170_000, false));
        check(
            "--benchmark dense --preset dashboards",
            (0, 200, 2, 25_000, false),
        );
        check("--preset storm", (200, 200, 3, 150_000, false));
        check("--preset ingest --rate 1.5M", (0, 0, 2, 1_500_000, true));
    }
}
