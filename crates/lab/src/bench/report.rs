//! A run's figures, as a table and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Serialize, Serializer};

use super::class::Classes;
use super::crowd::Asker;
use super::kind::Kind;
use super::rig::ShardMeters;
use super::rig::Starts;
use super::system::System;
use crate::s3::{Counters, Family, Operation, Tally};

/// The target for an everyday query's wait.
const SLOW_ABOVE_MS: f64 = 500.0;

/// One query, judged.
pub struct Measurements {
    pub kind: Kind,
    pub asker: Asker,
    /// Infinite if it failed, was wrong, or was given up with nothing to show.
    pub wait_ms: f64,
    pub is_wrong: bool,
    pub was_given_up: bool,
    pub requests: u64,
    pub bytes_read: u64,
}

#[derive(Serialize)]
pub struct Report {
    pub command: String,
    pub system: System,
    pub seconds: f64,
    #[serde(flatten)]
    pub classes: Classes,
    pub kinds: Vec<KindReport>,
    /// The same, of the queries that were due in the minute after a node was struck or lost.
    pub minute_after_fault: Vec<KindReport>,
    pub apart_from_that_minute: Vec<KindReport>,
    pub minutes: Vec<MinuteReport>,
    pub shards: Vec<ShardReport>,
    pub store: StoreReport,
    pub starts: Option<Starts>,
    pub ingest: IngestReport,
    /// `None` if a shard did not answer at the end.
    pub cost: Option<CostReport>,
    /// Over the whole run: the warm-up and the final count too.
    pub wrong: usize,
    pub failed: usize,
    /// Nodes of `--url` that hung though nobody struck them, which fails the run.
    pub silent_nodes: Vec<String>,
    /// Answers that said so, and were held only to what had been acked 45 s before.
    pub stale: usize,
    /// See `--check-one-in` and `--check-each`.
    pub unchecked: usize,
    pub worst_everyday_p99_ms: Wait,
}

/// Milliseconds. JSON has no infinity, so that is written as the text `inf`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Wait(pub f64);

#[derive(Clone, Serialize)]
pub struct KindReport {
    pub kind: Kind,
    pub queries: usize,
    pub failed: usize,
    pub wrong: usize,
    /// Of the queries, failures included.
    pub share_over_500_ms: f64,
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    pub mean_requests: f64,
    pub mean_bytes_read: f64,
}

#[derive(Serialize)]
pub struct MinuteReport {
    pub records_per_second: f64,
    pub ack_p99_ms: Wait,
    pub worst_everyday_p99_ms: Wait,
    /// At its end, if a node said.
    pub files: Option<u64>,
    pub backlog: Option<u64>,
}

/// How busy one shard of the S3 stand-in was, on average.
#[derive(Serialize)]
pub struct ShardReport {
    pub cores: f64,
    pub requests_per_second: f64,
    pub megabits_in_per_second: f64,
    pub megabits_out_per_second: f64,
}

impl ShardReport {
    pub fn between(before: &ShardMeters, after: &ShardMeters, time: Duration) -> Self {
        let (counters, seconds) = (
            after.counters.clone().since(&before.counters),
            time.as_secs_f64(),
        );
        let megabits = |writes| {
            counters
                .sum(|operation, _| operation.writes() == writes)
                .bytes as f64
                * 8e-6
        };
        Self {
            cores: (after.cpu_seconds - before.cpu_seconds) / seconds,
            requests_per_second: counters.sum(|_, _| true).requests as f64 / seconds,
            megabits_in_per_second: megabits(true) / seconds,
            megabits_out_per_second: megabits(false) / seconds,
        }
    }
}

/// As the run found it.
#[derive(Serialize)]
pub struct StoreReport {
    pub records: u64,
    pub files: u64,
    pub bytes: u64,
    pub bytes_per_record: f64,
    pub raw_bytes_per_record: f64,
    pub write_amplification: f64,
    /// Of the nodes, to load and compact the history.
    pub cpu_micros_per_record: f64,
    pub backlog: u64,
}

#[derive(Serialize)]
pub struct IngestReport {
    pub records: u64,
    pub records_per_second: f64,
    pub ack_p50_ms: Wait,
    pub ack_p99_ms: Wait,
    pub retries: u64,
    pub write_amplification: f64,
    pub files_at_end: u64,
    pub backlog_at_end: u64,
}

#[derive(Serialize)]
pub struct CostReport {
    pub node_cores: f64,
    pub node_peak_rss_bytes: u64,
    pub lab_cores: f64,
    /// Of all the nodes' CPU, whatever it was spent on.
    pub records_per_cpu_second: f64,
    /// What the answers say that they read.
    pub claimed_requests: u64,
    pub claimed_bytes: u64,
    /// What the stand-in served, to compaction as well.
    pub served: Tally,
    pub puts: u64,
}

fn holds_records(family: Family) -> bool {
    matches!(
        family,
        Family::Data | Family::Index | Family::Rollup | Family::Summary | Family::Timeline
    )
}

pub fn bytes_written(counters: &Counters) -> u64 {
    counters
        .sum(|operation, family| operation == Operation::Put && holds_records(family))
        .bytes
}

pub fn reads(counters: &Counters) -> Tally {
    counters.sum(|operation, family| !operation.writes() && holds_records(family))
}

/// The median and the 99th percentile, by nearest rank: of under a hundred waits, the latter is the
/// longest.
pub fn p50_and_p99(waits_ms: impl Iterator<Item = f64>) -> (Wait, Wait) {
    let mut waits: Vec<f64> = waits_ms.collect();
    waits.sort_by(f64::total_cmp);
    let at = |percent: usize| {
        Wait(
            waits
                .get((waits.len() * percent).div_ceil(100).max(1) - 1)
                .copied()
                .unwrap_or(0.0),
        )
    };
    (at(50), at(99))
}

pub fn by_kind<'a>(outcomes: impl Iterator<Item = &'a Measurements>) -> Vec<KindReport> {
    let mut kinds: BTreeMap<Kind, Vec<&Measurements>> = BTreeMap::new();
    outcomes.for_each(|outcome| kinds.entry(outcome.kind).or_default().push(outcome));
    kinds.values().filter_map(|all| summarise(all)).collect()
}

/// Under the kind of the first, if there is one. The means are of those that were answered rightly.
pub fn summarise(all: &[&Measurements]) -> Option<KindReport> {
    let (p50_ms, p99_ms) = p50_and_p99(all.iter().map(|outcome| outcome.wait_ms));
    let right: Vec<_> = all
        .iter()
        .filter(|outcome| outcome.wait_ms.is_finite())
        .collect();
    let mean = |of: fn(&Measurements) -> u64| {
        right.iter().map(|it| of(it)).sum::<u64>() as f64 / right.len().max(1) as f64
    };
    let wrong = all.iter().filter(|outcome| outcome.is_wrong).count();
    let slow = all.iter().filter(|it| it.wait_ms > SLOW_ABOVE_MS).count();
    Some(KindReport {
        share_over_500_ms: slow as f64 / all.len() as f64,
        kind: all.first()?.kind,
        queries: all.len(),
        failed: all.len() - right.len() - wrong,
        wrong,
        p50_ms,
        p99_ms,
        mean_requests: mean(|outcome| outcome.requests),
        mean_bytes_read: mean(|outcome| outcome.bytes_read),
    })
}

pub fn worst_everyday(kinds: &[KindReport]) -> Option<&KindReport> {
    kinds
        .iter()
        .filter(|row| row.kind.is_everyday())
        .max_by(|a, b| a.p99_ms.0.total_cmp(&b.p99_ms.0))
}

impl Serialize for Wait {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() {
            serializer.serialize_f64(self.0.round())
        } else {
            serializer.serialize_str("inf")
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:.0}", self.0))
    }
}

fn write_table(f: &mut fmt::Formatter<'_>, kinds: &[KindReport]) -> fmt::Result {
    writeln!(
        f,
        "| kind                 | queries | failed | wrong | p50 ms | p99 ms | requests | MB read |"
    )?;
    writeln!(
        f,
        "|----------------------|--------:|-------:|------:|-------:|-------:|---------:|--------:|"
    )?;
    for KindReport {
        kind,
        queries,
        failed,
        wrong,
        p50_ms,
        p99_ms,
        mean_requests,
        mean_bytes_read,
        ..
    } in kinds
    {
        let name = if kind.is_everyday() {
            kind.name()
        } else {
            format!("({})", kind.name())
        };
        write!(
            f,
            "| {name:<20} | {queries:>7} | {failed:>6} | {wrong:>5} | {p50_ms:>6} | {p99_ms:>6} "
        )?;
        writeln!(
            f,
            "| {mean_requests:>8.1} | {:>7.2} |",
            mean_bytes_read / 1e6
        )?;
    }
    writeln!(f)
}

fn write_minutes(f: &mut fmt::Formatter<'_>, minutes: &[MinuteReport]) -> fmt::Result {
    writeln!(
        f,
        "| minute | records/s | ack p99 ms | worst everyday p99 ms |  files | backlog |"
    )?;
    writeln!(
        f,
        "|-------:|----------:|-----------:|----------------------:|-------:|--------:|"
    )?;
    for (number, minute) in (1..).zip(minutes) {
        let MinuteReport {
            records_per_second: rate,
            ack_p99_ms: ack,
            worst_everyday_p99_ms: worst,
            ..
        } = minute;
        let [files, backlog] = [minute.files, minute.backlog]
            .map(|count| count.map_or("?".into(), |it| it.to_string()));
        writeln!(
            f,
            "| {number:>6} | {rate:>9.0} | {ack:>10} | {worst:>21} | {files:>6} | {backlog:>7} |"
        )?;
    }
    writeln!(f)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            store,
            ingest,
            cost,
            ..
        } = self;
        let megabytes = |bytes: u64| bytes / 1_000_000;
        if !self.kinds.is_empty() {
            write_table(f, &self.kinds)?;
        }
        if !self.minute_after_fault.is_empty() {
            writeln!(f, "In the minute after the fault:\n")?;
            write_table(f, &self.minute_after_fault)?;
            writeln!(f, "Apart from that minute:\n")?;
            write_table(f, &self.apart_from_that_minute)?;
        }
        if self.minutes.len() > 1 {
            write_minutes(f, &self.minutes)?;
        }
        write!(f, "{}", self.classes)?;
        write!(
            f,
            "store:   {} records in {} files, backlog {}; ",
            store.records, store.files, store.backlog
        )?;
        write!(
            f,
            "{} MB, {:.1} bytes a record ",
            megabytes(store.bytes),
            store.bytes_per_record
        )?;
        writeln!(
            f,
            "({:.0} raw), written {:.1} times, in {:.1} µs of CPU a record",
            store.raw_bytes_per_record, store.write_amplification, store.cpu_micros_per_record
        )?;
        if let Some(Starts {
            all_seconds,
            one_seconds,
        }) = self.starts
        {
            writeln!(
                f,
                "start:   all nodes ready in {all_seconds:.1} s; one more, beside a leader, in {one_seconds:.1} s"
            )?;
        }
        if ingest.records > 0 {
            write!(f, "ingest:  {:.0} records/s; ", ingest.records_per_second)?;
            write!(
                f,
                "ack p50 {} ms, p99 {} ms, {} retries; ",
                ingest.ack_p50_ms, ingest.ack_p99_ms, ingest.retries
            )?;
            write!(f, "written {:.1} times; ", ingest.write_amplification)?;
            writeln!(
                f,
                "ended with {} files, backlog {}",
                ingest.files_at_end, ingest.backlog_at_end
            )?;
        }
        if let Some(cost) = cost {
            write!(
                f,
                "cpu:     nodes {:.2} cores, {:.0} records a CPU-second, ",
                cost.node_cores, cost.records_per_cpu_second
            )?;
            writeln!(
                f,
                "largest {} MB; benchmark and S3 {:.2} cores",
                megabytes(cost.node_peak_rss_bytes),
                cost.lab_cores
            )?;
            write!(
                f,
                "bucket:  answers claim {} reads of {} MB; ",
                cost.claimed_requests,
                megabytes(cost.claimed_bytes)
            )?;
            write!(
                f,
                "S3 served {} of {} MB, to compaction too, ",
                cost.served.requests,
                megabytes(cost.served.bytes)
            )?;
            writeln!(
                f,
                "with {} SlowDowns, and took {} PUTs",
                cost.served.slow_downs, cost.puts
            )?;
        }
        for (number, shard) in self.shards.iter().enumerate() {
            write!(
                f,
                "shard {number}: {:.2} cores, {:.0} requests/s, ",
                shard.cores, shard.requests_per_second
            )?;
            writeln!(
                f,
                "{:.0} Mbit/s in, {:.0} out",
                shard.megabits_in_per_second, shard.megabits_out_per_second
            )?;
        }
        if self.system == System::ClickHouse {
            writeln!(
                f,
                "note:    ClickHouse's CPU leaves out decoding OTLP; its files are parts; it claims no reads"
            )?;
        }
        write!(
            f,
            "answers: {} wrong, {} failed, {} stale",
            self.wrong, self.failed, self.stale
        )?;
        if self.unchecked > 0 {
            writeln!(f, ", {} not checked", self.unchecked)
        } else {
            writeln!(f)
        }?;
        if let Some(worst) = self.classes.worst() {
            return write!(
                f,
                "worst everyday p99: {} ms ({})",
                worst.measured.p99_ms, worst.name
            );
        }
        match worst_everyday(&self.kinds) {
            Some(worst) => write!(
                f,
                "worst everyday p99: {} ms ({})",
                worst.p99_ms,
                worst.kind.name()
            ),
            None => write!(f, "worst everyday p99: none asked"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_failures_in_a_hundred_make_the_p99_infinite() {
        let p99 = |failures| {
            p50_and_p99((1..=100).map(|n| {
                if n <= failures {
                    f64::INFINITY
                } else {
                    n.into()
                }
            }))
            .1
        };
        assert_eq!(
            [p99(0), p99(1), p99(2)],
            [Wait(99.0), Wait(100.0), Wait(f64::INFINITY)]
        );
    }

    #[test]
    fn the_headline_ignores_heavy_kinds() {
        let outcomes =
            [(Kind::Join, 900.0), (Kind::Word, 70.0), (Kind::Id, 20.0)].map(|(kind, wait_ms)| {
                Measurements {
                    kind,
                    wait_ms,
                    asker: Asker::Person,
                    is_wrong: false,
                    was_given_up: false,
                    requests: 0,
                    bytes_read: 0,
                }
            });
        assert_eq!(
            worst_everyday(&by_kind(outcomes.iter())).map(|worst| worst.kind),
            Some(Kind::Word)
        );
    }
}
