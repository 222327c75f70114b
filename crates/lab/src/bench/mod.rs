//! The benchmark: a crowd queries a store full of Kestrel Pay's history while more comes in, and every answer is checked.
//!
//! [`history`] fills the [`rig`]. The [`crowd`] makes up a [`question`] of some [`kind`], a [`system`] is asked it,
//! and the [`answer`] is put aside. When the clock has stopped, the [`oracle`] checks them all, for the [`report`].

mod answer;
mod args;
mod clickhouse;
mod crowd;
mod history;
mod kind;
mod oracle;
mod question;
mod report;
mod rig;
mod stratum;
mod system;
mod table;
mod verdict;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;
use tokio::time::{sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

pub use args::Args;

use crate::client::{Client, Fleet, Status};
use crate::kestrel::{self, Dice, PARTS, Stream};
use crate::load::{self, Ledger, Receipt};
use crate::s3::Operation;
use crowd::{Call, Crowd, Sample};
use history::Manifest;
use oracle::Sent;
use report::{CostReport, IngestReport, MinuteReport, Report, ShardReport, StoreReport};
use rig::{Meters, Rig};

/// Live records flow for this long before the first question, so that there are just-written ones to ask about.
const LEAD_IN: Duration = Duration::from_secs(3);
const MINUTE: Duration = Duration::from_secs(60);
/// A node that is found silent may have been so for this long.
const LOSS_NOTICED_WITHIN: Duration = Duration::from_secs(4);
/// Checking more live records than this takes minutes, so the waits are shown first.
const SLOW_TO_CHECK_RECORDS: u64 = 100_000_000;

pub async fn run(args: Args) -> Result<()> {
    // Dropping the run ends its nodes and deletes its copy of the store.
    let report = tokio::select! {
        report = benchmark(&args) => report?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    };
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)?;
    }
    println!("{report}");
    ensure!(report.wrong == 0, "{} answers were wrong", report.wrong);
    let silent = report.silent_nodes.join(", ");
    ensure!(silent.is_empty(), "{silent} fell silent; if that was done on purpose, say --outside-faults");
    Ok(())
}

async fn benchmark(args: &Args) -> Result<Report> {
    let mut loaded = history::prepare(&args.data, &args.rig).await?;
    let (rig, manifest) = (&mut loaded.rig, &mut loaded.manifest);
    let found = rig.settle(args.data.settle_max).await?;
    rig.restart_for_measuring(&args.rig, found.bytes).await?;
    let run = measure(args, rig, &manifest.streams).await;
    rig.crashes().iter().for_each(|crash| eprintln!("{crash}"));
    let run = run?;

    let mut sent = manifest.streams.iter().map(|stream| Sent { stream: stream.clone(), receipts: None }).collect_vec();
    sent.push(Sent { stream: run.live.clone(), receipts: Some(run.receipts.clone()) });
    if let Some(folder) = args.data.keep.as_ref().filter(|_| !args.rig.urls.is_empty()) {
        manifest.streams.push(run.live.clone());
        manifest.write(folder)?;
    }
    if run.live.records > SLOW_TO_CHECK_RECORDS {
        let report = run.report(&verdict::take_on_trust(args.rig.system, &run.samples), manifest, &found);
        eprintln!("NOT CHECKED YET:\n{report}\nchecking");
    }
    let started = Instant::now();
    let one_in = args.crowd.check_one_in.get();
    let verdict =
        tokio::task::block_in_place(|| verdict::judge(args.rig.system, &sent, &run.samples, &run.census, one_in));
    eprintln!("checked {} queries in {:.1?}", run.samples.len(), started.elapsed());
    Ok(run.report(&verdict, manifest, &found))
}

/// All that was seen between the restart and the final count.
struct Run {
    /// Queries that were due in this time count.
    period: Range<Instant>,
    fault_at: Option<Instant>,
    samples: Vec<Sample>,
    census: Vec<Call>,
    live: Stream,
    receipts: Vec<[Option<Receipt>; PARTS]>,
    retries: u64,
    silent_nodes: Vec<String>,
    /// From the first live record to the last answer and ack, and in a run without queries until compaction settled.
    meters: [Meters; 2],
    metered: Duration,
    left: Status,
    /// At the end of each whole minute of the period.
    statuses: Vec<Option<Status>>,
}

async fn measure(args: &Args, rig: &mut Rig, stored: &[Stream]) -> Result<Run> {
    // Runs on copies of one store ask alike, and so can be compared. A second run on the same nodes asks anew.
    let (history, seeds) = (&stored[0], Dice::new(args.data.seed, stored.len() as u64));
    let stream = match args.data.slice_records {
        Some(records) => Stream::live_in_slices(history.seed, args.data.rate, kestrel::now(), records),
        None => Stream::live(history.seed, args.data.rate, kestrel::now()),
    };
    let stream = if args.data.rate == 0 { stream.cut(0) } else { stream };
    let exporter = rig.exporter(args.data.gzip).holding(args.data.in_flight_max);
    let (ledger, stop) = (Ledger::default(), CancellationToken::new());
    let crowd = Crowd::new(&args.crowd, rig.system, &rig.fleet, history.clone(), (stream.clone(), ledger.clone()));
    let (before, started) = (rig.meters().await?, Instant::now());
    let start = started + LEAD_IN + args.crowd.warm_up;
    let period = start..start + args.crowd.duration;
    eprintln!("measuring for {}", humantime::format_duration(args.crowd.duration));

    let asking = async {
        sleep(LEAD_IN).await;
        crowd.run(seeds, period.end).await
    };
    let statuses = tokio::spawn(watch(rig.fleet.clone(), crowd.clone(), period.clone()));
    let directing = async {
        let mut fault_at = None;
        if let Some(fault) = args.rig.fault {
            sleep_until((start + args.crowd.duration / 2).into()).await;
            rig.strike(fault, |victim| crowd.avoid(victim)).await?;
            fault_at = Some(Instant::now());
        } else if timeout_at(period.end.into(), rig.loss()).await.is_ok() {
            fault_at = Some(Instant::now() - LOSS_NOTICED_WITHIN);
        }
        sleep_until(period.end.into()).await;
        stop.cancel();
        rig.resume();
        anyhow::Ok(fault_at)
    };
    let (live, samples, fault_at) =
        tokio::try_join!(load::live(&exporter, &stream, &ledger, &stop), asking, directing)?;

    let left = if samples.is_empty() { rig.settle(args.data.settle_max).await? } else { rig.status().await? };
    let (meters, metered) = ([before, rig.meters().await?], started.elapsed());
    let census = futures::future::join_all(kind::census().map(|question| crowd.call(question))).await;
    let (receipts, retries) = (ledger.receipts(), exporter.retries());
    Ok(Run {
        period,
        fault_at,
        samples,
        census,
        live,
        receipts,
        retries,
        silent_nodes: rig.hung(),
        meters,
        metered,
        left,
        statuses: statuses.await?,
    })
}

fn minutes(period: &Range<Instant>) -> impl Iterator<Item = Range<Instant>> {
    (0..).map(|n| period.start + MINUTE * n..period.start + MINUTE * (n + 1)).take_while(|it| it.end <= period.end)
}

/// Shows the store's state each minute, so that a long run that has gone wrong can be ended early.
async fn watch(fleet: Fleet, crowd: Arc<Crowd>, period: Range<Instant>) -> Vec<Option<Status>> {
    let (fleet, mut statuses) = (fleet.with_patience(MINUTE / 6), Vec::new());
    for minute in minutes(&period).collect_vec() {
        sleep_until(minute.end.into()).await;
        let status = fleet.retry(Client::status).await.ok();
        if let Some(Status { rows, files, compaction_backlog, .. }) = &status {
            eprintln!(
                "minute {}: {rows} records, {files} files, a backlog of {compaction_backlog}",
                statuses.len() + 1
            );
        }
        let answered = crowd.answered_in(&minute, |sample| verdict::outcome(sample, 0));
        let waits = report::by_kind(answered.iter()).into_iter().map(|it| {
            format!("{} {:.0}/{:.0} ({} failed of {})", it.kind.name(), it.p50_ms.0, it.p99_ms.0, it.failed, it.queries)
        });
        eprintln!("  p50/p99 ms, unchecked: {}", waits.format(", "));
        statuses.push(status);
    }
    statuses
}

impl Run {
    fn report(&self, verdict: &verdict::Verdict, manifest: &Manifest, found: &Status) -> Report {
        let due = |is_wanted: &dyn Fn(&Instant) -> bool| {
            let judged = self.samples.iter().zip(&verdict.outcomes);
            report::by_kind(judged.filter(|(sample, _)| is_wanted(&sample.due)).map(|(_, outcome)| outcome))
        };
        let kinds = due(&|due| self.period.contains(due));
        let by_fault = |is_after: bool| {
            let minute = self.fault_at.map(|at| at..at + MINUTE);
            let table = minute.map(|minute| due(&|due| self.period.contains(due) && minute.contains(due) == is_after));
            table.unwrap_or_default()
        };
        let [before, after] = &self.meters;
        let s3 = after.s3().since(&before.s3());
        let node_cpu_seconds = after.node_cpu_seconds - before.node_cpu_seconds;
        let receipts = self.receipts.iter().flatten().flatten();
        let (ack_p50_ms, ack_p99_ms) =
            report::p50_and_p99(receipts.clone().map(|it| (it.acked - it.due).as_secs_f64() * 1e3));
        let rate_in = |period: &Range<Instant>| {
            let acked: u64 = receipts.clone().filter(|it| period.contains(&it.acked)).map(|it| it.records).sum();
            acked as f64 / (period.end - period.start).as_secs_f64()
        };
        let minute = |(minute, status): (Range<Instant>, &Option<Status>)| {
            let acks = receipts.clone().filter(|it| minute.contains(&it.due));
            let kinds = due(&|due| minute.contains(due));
            MinuteReport {
                records_per_second: rate_in(&minute),
                ack_p99_ms: report::p50_and_p99(acks.map(|it| (it.acked - it.due).as_secs_f64() * 1e3)).1,
                worst_everyday_p99_ms: report::worst_everyday(&kinds).map(|worst| worst.p99_ms).unwrap_or_default(),
                files: status.as_ref().map(|status| status.files),
                backlog: status.as_ref().map(|status| status.compaction_backlog),
            }
        };
        let shard = |(before, after)| ShardReport::between(before, after, self.metered);
        Report {
            command: std::env::args().skip(1).join(" "),
            system: manifest.system,
            seconds: (self.period.end - self.period.start).as_secs_f64(),
            minute_after_fault: by_fault(true),
            apart_from_that_minute: by_fault(false),
            minutes: minutes(&self.period).zip(&self.statuses).map(minute).collect(),
            // A stand-in in this process has no CPU time of its own.
            shards: before.shards.iter().zip(&after.shards).filter(|_| after.shards.len() > 1).map(shard).collect(),
            store: StoreReport {
                records: found.rows,
                files: found.files,
                bytes: found.bytes,
                bytes_per_record: found.bytes as f64 / found.rows as f64,
                raw_bytes_per_record: manifest.raw_bytes_per_record,
                write_amplification: manifest.write_amplification,
                backlog: found.compaction_backlog,
            },
            ingest: IngestReport {
                records: self.live.records,
                records_per_second: rate_in(&self.period),
                ack_p50_ms,
                ack_p99_ms,
                retries: self.retries,
                write_amplification: report::bytes_written(&s3) as f64 / (self.left.bytes as f64 - found.bytes as f64),
                files_at_end: self.left.files,
                backlog_at_end: self.left.compaction_backlog,
            },
            cost: CostReport {
                node_cores: node_cpu_seconds / self.metered.as_secs_f64(),
                node_peak_rss_bytes: after.node_peak_rss_bytes,
                lab_cores: (after.lab_cpu_seconds - before.lab_cpu_seconds) / self.metered.as_secs_f64(),
                records_per_cpu_second: self.live.records as f64 / node_cpu_seconds,
                claimed_requests: verdict.outcomes.iter().map(|outcome| outcome.requests).sum(),
                claimed_bytes: verdict.outcomes.iter().map(|outcome| outcome.bytes_read).sum(),
                served: report::reads(&s3),
                puts: s3.sum(|operation, _| operation == Operation::Put).requests,
            },
            wrong: verdict.wrong,
            failed: verdict.failed,
            silent_nodes: self.silent_nodes.clone(),
            stale: verdict.stale,
            unchecked: verdict.unchecked,
            worst_everyday_p99_ms: report::worst_everyday(&kinds).map(|worst| worst.p99_ms).unwrap_or_default(),
            kinds,
        }
    }
}
