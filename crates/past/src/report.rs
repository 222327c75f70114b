//! The figures of the runs beside their targets, and the main number.

use std::fmt;
use std::ops::Range;
use std::time::Instant;

use itertools::Itertools;
use serde::Serialize;
use stratum_lab::bench::{Judged, KindReport, Row, Tally, Wait};

use crate::args::Bounds;
use crate::replay::Lags;

/// Each row, and the most that its p99 should be with round bounds: in a running cluster, and on
/// empty nodes.
const TARGETS: [(Row, &str, [u32; 2]); 8] = [
    (Row::OneTerm, "one term", [200, 400]),
    (Row::OneService, "one service", [300, 600]),
    (Row::Rows, "rows", [500, 900]),
    (Row::Needles, "a trace or an id", [400, 600]),
    (Row::LastMinute, "last minute, exact", [300, 5_000]),
    (Row::Panels, "a panel", [500, 2_000]),
    (Row::MedianDay, "text in the median day", [1_000, 1_500]),
    (Row::Scans, "scans, first answer", [1_000, 1_000]),
];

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
    pub rows: Vec<RowReport>,
    /// Of people, in the running cluster.
    pub kinds: Vec<KindReport>,
    /// The worst p99 of the four everyday classes in the running cluster, with a failure counted as
    /// endless. `None` if none was asked.
    pub main_number_ms: Option<Wait>,
    pub answers: Tally,
    /// As the tape was played.
    pub lags: Lags,
    pub cost: Cost,
    /// Nodes that ended unasked.
    pub crashes: usize,
    /// The nodes were so late to start that the last queries met no live records.
    pub outlasted_tape: bool,
}

#[derive(Serialize)]
pub struct RowReport {
    pub row: Row,
    pub running: Option<KindReport>,
    pub empty: Option<KindReport>,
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

impl Run {
    /// With only what the answers show.
    pub fn of(
        bounds: Bounds,
        judged: &Judged,
        cold: &Range<Instant>,
        warm: &Range<Instant>,
    ) -> Self {
        let row = |(row, _, _)| RowReport {
            row,
            running: judged.of(&[row], warm),
            empty: judged.of(&[row], cold),
        };
        let everyday = Row::EVERYDAY.map(|row| judged.of(&[row], warm));
        let waits = everyday.into_iter().flatten().map(|it| it.p99_ms);
        Self {
            bounds,
            rows: TARGETS.map(row).into(),
            kinds: judged.by_kind(warm),
            main_number_ms: waits.max_by(|a, b| a.0.total_cmp(&b.0)),
            answers: judged.tally,
            lags: Lags::default(),
            cost: Cost::default(),
            crashes: 0,
            outlasted_tape: false,
        }
    }

    fn main_number(&self) -> String {
        let target_ms = match self.bounds {
            Bounds::Round => 500,
            Bounds::Exact => 2_000,
        };
        let number = match self.main_number_ms {
            _ if self.outlasted_tape => "void, since the tape ran out,".into(),
            Some(wait) => format!("{wait} ms"),
            None => "none asked".into(),
        };
        let bounds = self.bounds.name();
        format!("{number} with {bounds} bounds (target {target_ms})")
    }
}

/// Queries, failed, p50, p99.
fn cells(queries: &Option<KindReport>) -> String {
    queries.as_ref().map_or("0 | | |".into(), |it| {
        let (count, failed) = (it.queries, it.failed + it.wrong);
        format!("{count} | {failed} | {} | {}", it.p50_ms, it.p99_ms)
    })
}

/// GETs, MB: means of the queries that were answered.
fn reads(queries: Option<&KindReport>) -> String {
    queries.map_or("|".into(), |it| {
        format!("{:.0} | {:.1}", it.mean_requests, it.mean_bytes_read / 1e6)
    })
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bounds = self.bounds.name();
        writeln!(
            f,
            "| {bounds} bounds, by kind | queries | failed | p50 ms | p99 ms | GETs | MB |"
        )?;
        writeln!(f, "|---{}|", "|--:".repeat(6))?;
        for kind in &self.kinds {
            let (name, reads) = (kind.kind.name(), reads(Some(kind)));
            writeln!(f, "| {name} | {} | {reads} |", cells(&Some(kind.clone())))?;
        }
        writeln!(
            f,
            "\n| {bounds} bounds | running: queries | failed | p50 ms | p99 ms | target | GETs | MB \
             | empty: queries | failed | p50 ms | p99 ms | target |"
        )?;
        writeln!(f, "|---{}|", "|--:".repeat(12))?;
        for (row, (_, name, targets)) in self.rows.iter().zip(TARGETS) {
            let [warm_target, cold_target] = targets.map(|target| match self.bounds {
                Bounds::Exact if row.row != Row::LastMinute => String::new(),
                _ => target.to_string(),
            });
            let (warm, reads) = (cells(&row.running), reads(row.running.as_ref()));
            let cold = cells(&row.empty);
            writeln!(
                f,
                "| {name} | {warm} | {warm_target} | {reads} | {cold} | {cold_target} |"
            )?;
        }
        let cost = &self.cost;
        writeln!(f, "\nplayed:   {}", self.lags)?;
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
