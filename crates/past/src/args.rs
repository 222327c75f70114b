//! The benchmark's flags.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use humantime::parse_duration;
use stratum_lab::bench::Kind;
use stratum_lab::kestrel::Profile;

use crate::month::{Folders, Month};
use crate::replay::Recording;

/// The tape is so much longer than the crowd asks, so that records arrive during the last queries too.
const SPARE_TAPE: Duration = Duration::from_secs(5);
const QUERY_CORES_MAX: usize = 24;
const CORES_PER_NODE: usize = 4;

/// Times a crowd's queries while Kestrel Pay's records arrive at their true rate, with a month behind
/// them, and checks the answers.
#[derive(clap::Parser)]
#[command(name = "stratum-past", version, args_override_self = true)]
pub struct Args {
    /// Each sets other defaults for some flags; flags that are given still win.
    #[arg(long)]
    pub preset: Option<Preset>,
    /// The share of the 3,000 services, each at its true rate. All of them need 32 cores, 128 GiB and
    /// 120 GB of disk; 0.1 needs 8 cores.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// The server to measure.
    #[arg(long, default_value = "target/release/stratum")]
    pub binary: PathBuf,
    /// The server that writes the live records [default: --binary]. What --keep holds is made again
    /// when it changes, so name a copy while you work on queries alone.
    #[arg(long)]
    pub writer: Option<PathBuf>,
    /// Where the month and the recording are kept between runs.
    #[arg(long, default_value = "target/true-rate")]
    pub keep: PathBuf,
    /// Keep the month in this folder instead, such as one on another disk.
    #[arg(long)]
    pub keep_month: Option<PathBuf>,
    /// Only make those.
    #[arg(long)]
    pub prepare: bool,
    /// Also write the report to this file, as JSON.
    #[arg(long)]
    pub json: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,

    /// How many days the store holds, today included.
    #[arg(long, default_value_t = 30, help_heading = "Data")]
    #[arg(value_parser = clap::value_parser!(i64).range(2..=30))]
    pub days: i64,
    /// Multiplies the rows that the month really has. Below 1 it is too kind.
    #[arg(long, default_value_t = 1.0, help_heading = "Data")]
    pub past_density: f64,
    /// How long live records have been coming when the crowd does. With less, "the last minute"
    /// reaches back into the month.
    #[arg(long, default_value = "75s", value_parser = parse_duration, help_heading = "Data")]
    pub lead_in: Duration,
    /// Record so many times slower than life [default: what this machine needs].
    #[arg(long, help_heading = "Data")]
    pub slowdown: Option<f64>,

    /// Each is a run of its own.
    #[arg(long, value_delimiter = ',', default_value = "round,exact")]
    #[arg(help_heading = "Queries")]
    pub bounds: Vec<Bounds>,
    /// People who ask, wait, think and ask again.
    #[arg(long, default_value_t = 200, help_heading = "Queries")]
    #[arg(
        default_value_if("preset", "half", "100"),
        default_value_if("preset", "idle", "5")
    )]
    pub engineers: usize,
    /// Of nine panels, refreshed every 30 s.
    #[arg(long, default_value_t = 200, help_heading = "Queries")]
    #[arg(
        default_value_if("preset", "half", "100"),
        default_value_if("preset", "idle", "0")
    )]
    pub dashboards: usize,
    /// What engineers ask [default: every kind].
    #[arg(long, value_delimiter = ',', help_heading = "Queries")]
    pub kinds: Vec<Kind>,
    /// The mean pause between a person's queries.
    #[arg(long, default_value = "5s", value_parser = parse_duration, help_heading = "Queries")]
    #[arg(default_value_if("preset", "idle", "700ms"))]
    pub think: Duration,
    /// The queries of this first time are reported as those of empty nodes.
    #[arg(long, default_value = "30s", value_parser = parse_duration, help_heading = "Queries")]
    pub warm_up: Duration,
    /// And those of this time after it as those of a running cluster.
    #[arg(long, default_value = "60s", value_parser = parse_duration, help_heading = "Queries")]
    pub duration: Duration,
    /// A query that takes longer has failed.
    #[arg(long, default_value = "60s", value_parser = parse_duration, help_heading = "Queries")]
    pub timeout: Duration,
    /// Check this many costly answers of each kind. Traces, ids and short pages are all checked.
    #[arg(long, default_value_t = 10, help_heading = "Queries")]
    pub check_each: usize,

    /// The cores that the query nodes divide; 0 pins nothing [default: three quarters of the
    /// machine's, up to 24].
    #[arg(long, help_heading = "Cluster")]
    #[arg(default_value_if("preset", "half", "12"))]
    pub cores: Option<usize>,
    /// Query nodes [default: one for every four of those cores, and at least two].
    #[arg(long, help_heading = "Cluster")]
    pub nodes: Option<usize>,
    /// For each.
    #[arg(long, default_value = "8GiB", help_heading = "Cluster")]
    pub memory: ByteSize,
    /// For each, in the temporary folder.
    #[arg(long, default_value = "2GiB", help_heading = "Cluster")]
    pub cache_size: ByteSize,
    /// Kill this many of them half-way through --duration.
    #[arg(long, default_value_t = 0, help_heading = "Cluster")]
    pub kill: usize,
    /// Any other flag for them, like fan-out-above=1MiB. May be repeated.
    #[arg(long = "flag", help_heading = "Cluster")]
    pub flags: Vec<String>,
    /// Keep the nodes' logs in this folder.
    #[arg(long, help_heading = "Cluster")]
    pub logs: Option<PathBuf>,

    /// Instead, run `stratum-lab bench --preset storm` in front of the month. That takes the flags
    /// after `--`.
    #[arg(long, help_heading = "Storm")]
    pub storm: bool,
    #[arg(last = true, requires = "storm", help_heading = "Storm")]
    pub storm_flags: Vec<String>,

    /// See `clock::run_stage`.
    #[arg(long, hide = true)]
    pub stage: Option<Stage>,
}

/// Both keep all the services and the whole rate, and so play the same recording.
#[derive(Clone, Copy, ValueEnum)]
pub enum Preset {
    /// Half of the crowd, on three nodes of four cores.
    Half,
    /// Five people who think for 700 ms, and no dashboards: the waits when cores are free.
    Idle,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Stage {
    Record,
    Measure,
    Storm,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Bounds {
    /// The server may round them, as for the web UI. The last minute's are exact all the same.
    Round,
    Exact,
}

impl Bounds {
    pub fn name(self) -> &'static str {
        match self {
            Self::Round => "round",
            Self::Exact => "exact",
        }
    }
}

impl Args {
    /// Refuses what would otherwise fail after minutes of work.
    pub fn check(&self) -> Result<()> {
        ensure!(
            (0.01..=1.0).contains(&self.scale),
            "--scale must be from 0.01 to 1"
        );
        ensure!(
            self.slowdown.is_none_or(|it| it >= 1.0),
            "--slowdown must be at least 1"
        );
        let (cores, nodes) = self.query_cores_and_nodes()?;
        ensure!(
            self.kill < nodes,
            "--kill must leave one of the {nodes} nodes"
        );
        ensure!(cores == 0 || cores >= nodes, "each node needs a core");
        Ok(())
    }

    pub fn query_cores_and_nodes(&self) -> Result<(usize, usize)> {
        let machine = std::thread::available_parallelism()?.get();
        let cores = (self.cores).unwrap_or(QUERY_CORES_MAX.min(machine * 3 / 4));
        Ok((cores, self.nodes.unwrap_or((cores / CORES_PER_NODE).max(2))))
    }

    pub fn writer(&self) -> &PathBuf {
        self.writer.as_ref().unwrap_or(&self.binary)
    }

    pub fn month(&self) -> Month {
        Month {
            profile: Profile::share(self.scale),
            days: self.days,
            density: self.past_density,
        }
    }

    pub fn recording(&self) -> Recording {
        Recording {
            profile: Profile::share(self.scale),
            seed: self.seed,
            lead_in: self.lead_in,
            length: self.lead_in + self.warm_up + self.duration + SPARE_TAPE,
        }
    }

    pub fn month_folders(&self) -> Folders {
        let parent = self.keep_month.as_ref().unwrap_or(&self.keep);
        Folders {
            month: parent.join("month"),
            dense: parent.join("dense"),
        }
    }

    pub fn tape_folder(&self) -> PathBuf {
        self.keep.join("tape")
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[test]
    fn presets_change_the_crowd_and_the_nodes_but_not_what_is_kept() {
        let parse = |line: &str| Args::parse_from(format!("past {line}").split_whitespace());
        let kept = |args: &Args| format!("{:?} {:?}", args.month(), args.recording());
        // Engineers, dashboards, their pause in ms, and the cores and nodes.
        for (line, expected) in [
            ("--cores 24", (200, 200, 5_000, (24, 6))),
            ("--preset half", (100, 100, 5_000, (12, 3))),
            ("--preset idle --cores 24", (5, 0, 700, (24, 6))),
            ("--preset half --dashboards 7", (100, 7, 5_000, (12, 3))),
        ] {
            let it = parse(line);
            let nodes = it.query_cores_and_nodes().unwrap();
            let found = (it.engineers, it.dashboards, it.think.as_millis(), nodes);
            assert_eq!((found, kept(&it)), (expected, kept(&parse(""))), "{line}");
        }
    }
}
