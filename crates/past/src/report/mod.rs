//! The figures of the runs, and the main number. `latencies` has those of the queries.

mod latencies;

use std::fmt;

use itertools::Itertools;
use serde::Serialize;
use stratum_lab::bench::Tally;

pub use latencies::Latencies;

use crate::args::Bounds;
use crate::load::{Cores, Load};
use crate::replay::Lags;

/// In cores. Full cores turn more than this into seconds of waiting.
const STEAL_TRUSTED_MAX: f64 = 1.0;
/// In cores. Threads that used less are only in the JSON.
const THREADS_SHOWN_MIN: f64 = 0.05;

#[derive(Serialize)]
pub struct Report {
    pub command: String,
    pub services: usize,
    pub recorded: Lags,
    pub runs: Vec<Run>,
}

#[derive(Serialize)]
pub struct Run {
    pub bounds: Bounds,
    #[serde(flatten)]
    pub latencies: Latencies,
    pub answers: Tally,
    /// As the tape was played.
    pub lags: Lags,
    pub cost: Cost,
    pub load: Load,
    /// Nodes that ended unasked.
    pub crashes: usize,
    /// How long before the tape went on all nodes had the whole catalog. Below 0 the run is void.
    pub ready_seconds_early: f64,
}

/// While the cluster counted as running.
#[derive(Default, Serialize)]
pub struct Cost {
    pub query_cores: f64,
    /// The leader's, the bucket's and the benchmark's.
    pub other_cores: f64,
    /// Of the largest query node.
    pub peak_rss_bytes: u64,
    pub gets_per_second: f64,
    pub megabytes_per_second: f64,
    pub cache_hit_rate: f64,
}

/// In Markdown. The heading and each row have ` | ` between their cells.
fn table(f: &mut fmt::Formatter, heading: &str, rows: impl Iterator<Item = String>) -> fmt::Result {
    let rule = "|--:".repeat(heading.matches('|').count());
    writeln!(f, "| {heading} |\n|---{rule}|")?;
    rows.into_iter()
        .try_for_each(|it| writeln!(f, "| {it} |"))?;
    writeln!(f)
}

impl Run {
    fn main_number(&self) -> String {
        let target_ms = match self.bounds {
            Bounds::Round => 500,
            Bounds::Exact => 2_000,
        };
        let number = match self.latencies.main_number_ms {
            _ if self.ready_seconds_early < 0.0 => "void, since the nodes were late,".into(),
            Some(wait) => format!("{wait} ms"),
            None => "none asked".into(),
        };
        let bounds = self.bounds.name();
        format!("{number} with {bounds} bounds (target {target_ms})")
    }

    fn write_load(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let cells = |it: &Cores| {
            let states = [
                it.user,
                it.kernel,
                it.interrupts,
                it.disk_wait,
                it.idle,
                it.steal,
            ];
            states.map(|cores| format!("{cores:.2}")).join(" | ")
        };
        let nodes = self.load.nodes.iter().zip(&self.latencies.nodes);
        let nodes = nodes.enumerate().map(|(number, (node, queries))| {
            let queries = queries.as_ref().map_or("0 | |".into(), |it| {
                format!("{} | {} | {}", it.queries, it.p50_ms, it.p99_ms)
            });
            let (cores, full) = (cells(&node.cores), node.share_full * 100.0);
            format!("node {number} | {cores} | {full:.0}% | {queries}")
        });
        let machine = format!("the machine | {} | | | |", cells(&self.load.machine));
        let heading = "cores | user | kernel | interrupts | disk wait | idle | steal | seconds full \
                       | everyday queries | p50 ms | p99 ms";
        table(f, heading, nodes.chain([machine]))?;

        let threads = self.load.threads.iter();
        let threads = threads.filter(|it| it.1.busy() >= THREADS_SHOWN_MIN);
        let threads = threads.sorted_by(|a, b| b.1.busy().total_cmp(&a.1.busy()));
        let mut threads =
            threads.map(|(name, it)| format!("{name} {:.2} + {:.2}", it.user, it.kernel));
        writeln!(f, "threads:  cores, user + kernel: {}", threads.join(", "))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "With {} bounds:\n", self.bounds.name())?;
        self.latencies.write(self.bounds, f)?;
        self.write_load(f)?;
        let (cost, early) = (&self.cost, self.ready_seconds_early);
        writeln!(
            f,
            "played:   {}; the nodes were ready {early:.0} s early",
            self.lags
        )?;
        writeln!(
            f,
            "cost:     query nodes {:.1} cores, the largest {} MB, {} crashed; the rest {:.1} cores; \
             {:.0} GETs/s of {:.0} MB/s; {:.0}% of ranges came from caches",
            cost.query_cores,
            cost.peak_rss_bytes / 1_000_000,
            self.crashes,
            cost.other_cores,
            cost.gets_per_second,
            cost.megabytes_per_second,
            cost.cache_hit_rate * 100.0
        )?;
        let steal = self.load.machine.steal;
        let warning = match steal > STEAL_TRUSTED_MAX {
            true => ", SO DO NOT TRUST THE WAITS",
            false => "",
        };
        writeln!(f, "steal:    the host withheld {steal:.2} cores{warning}")?;
        if let Some(it) = &self.latencies.everyday {
            let (slow, queries) = (it.share_over_500_ms * 100.0, it.queries);
            writeln!(
                f,
                "slow:     {slow:.1}% of {queries} everyday queries took over 500 ms"
            )?;
        }
        writeln!(f, "answers:  {}", self.answers)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.runs.iter().try_for_each(|run| writeln!(f, "{run}"))?;
        writeln!(f, "recorded: {}", self.recorded)?;
        let numbers = self.runs.iter().map(Run::main_number).join(", ");
        write!(f, "main number, of {} services: {numbers}", self.services)
    }
}
