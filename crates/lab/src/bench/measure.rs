//! The timed part of a run: live records, the crowd's questions and perhaps a fault, all at once.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::OptionFuture;
use itertools::Itertools;
use tokio::time::{sleep, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::args::Args;
use super::class::{Alone, Classes};
use super::crowd::Crowd;
use super::rig::{Meters, Rig, Starts};
use super::snapshots::Snapshots;
use super::verdict::Answers;
use super::{alone, kind, report, verdict};
use crate::client::{Client, Status};
use crate::kestrel::{self, Dice, PARTS, Stream};
use crate::load::{self, Ledger, Receipt};

/// Live records flow for this long before the first question, so that there are just-written ones
/// to ask about.
const LEAD_IN: Duration = Duration::from_secs(3);
pub const MINUTE: Duration = Duration::from_secs(60);
/// A node that is found silent may have been so for this long.
const LOSS_NOTICED_WITHIN: Duration = Duration::from_secs(4);

/// All that was seen between the restart and the final count.
pub struct Run {
    /// Queries that were due in this time count.
    pub period: Range<Instant>,
    pub fault_at: Option<Instant>,
    pub answers: Answers,
    pub alone: Vec<Alone>,
    pub live: Stream,
    pub receipts: Vec<[Option<Receipt>; PARTS]>,
    pub retries: u64,
    pub silent_nodes: Vec<String>,
    /// From the first live record to the last answer and ack, and in a run without queries until
    /// compaction settled. `None` if they could not be read at the end.
    pub meters: Option<[Meters; 2]>,
    pub metered: Duration,
    pub starts: Option<Starts>,
    pub left: Status,
    /// At the end of each whole minute of the period.
    pub statuses: Vec<Option<Status>>,
}

pub async fn measure(args: &Args, rig: &mut Rig, stored: &[Stream]) -> Result<Run> {
    // Runs on copies of one store ask alike, and so can be compared. A second run on the same nodes
    // asks anew.
    let (history, seeds) = (&stored[0], Dice::new(args.data.seed, stored.len() as u64));
    let stream = match args.data.slice_records {
        Some(records) => {
            Stream::live_in_slices(history.seed, args.data.rate, kestrel::now(), records)
        }
        None => Stream::live(history.seed, args.data.rate, kestrel::now()),
    };
    let stream = if args.data.rate == 0 {
        stream.cut(0)
    } else {
        stream
    }
    .of(history.profile);
    let exporter = rig
        .exporter(args.data.gzip)
        .holding(args.data.in_flight_max);
    let (ledger, stop) = (Ledger::default(), CancellationToken::new());
    let crowd = Crowd::new(
        &args.crowd,
        rig.system,
        &rig.fleet,
        stored,
        None,
        (stream.clone(), ledger.clone()),
    );
    let (before, started) = (rig.meters().await?, Instant::now());
    let start = started + LEAD_IN + args.crowd.warm_up;
    let period = start..start + args.crowd.duration;
    eprintln!(
        "measuring for {}",
        humantime::format_duration(args.crowd.duration)
    );

    let asking = async {
        sleep(LEAD_IN).await;
        crowd.run(seeds.clone(), period.end).await
    };
    let statuses = tokio::spawn(watch(crowd.clone(), period.clone()));
    let all_acked = CancellationToken::new();
    let snapshots = args
        .crowd
        .round
        .then(|| tokio::spawn(Snapshots::watch(rig.fleet.clone(), all_acked.clone())));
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
    let (live, mut samples, fault_at) = tokio::try_join!(
        load::live(&exporter, &stream, &ledger, &stop),
        asking,
        directing
    )?;

    all_acked.cancel();
    let snapshots = OptionFuture::from(snapshots)
        .await
        .transpose()?
        .unwrap_or_default();
    let left = if samples.is_empty() {
        rig.settle(args.data.settle_max).await?
    } else {
        rig.status().await?
    };
    let after = (rig.meters().await).inspect_err(|error| eprintln!("costs are unknown: {error:#}"));
    let (meters, metered) = (after.ok().map(|after| [before, after]), started.elapsed());
    let mut costs_alone = Vec::new();
    if args.crowd.alone > 0 && args.crowd.engineers > 0 {
        eprintln!("asking each class alone");
        let (costs, more) =
            alone::measure(args, rig, &crowd, Dice::new(seeds.clone().bits(), 1)).await?;
        costs_alone = costs;
        samples.extend(more);
    }
    let census =
        futures::future::join_all(kind::census().map(|question| crowd.call(question))).await;
    let (receipts, retries) = (ledger.receipts(), exporter.retries());
    Ok(Run {
        period,
        fault_at,
        answers: Answers {
            samples,
            census,
            snapshots,
        },
        alone: costs_alone,
        live,
        receipts,
        retries,
        silent_nodes: rig.hung(),
        meters,
        metered,
        starts: rig.starts,
        left,
        statuses: statuses.await?,
    })
}

pub fn minutes(period: &Range<Instant>) -> impl Iterator<Item = Range<Instant>> {
    (0..)
        .map(|n| period.start + MINUTE * n..period.start + MINUTE * (n + 1))
        .take_while(|it| it.end <= period.end)
}

/// Shows the store's state, the acks and the waits each minute, so that a long run that goes wrong
/// can be ended early, and still leaves its figures.
pub async fn watch(crowd: Arc<Crowd>, period: Range<Instant>) -> Vec<Option<Status>> {
    let fleet = crowd.fleet().with_timeout(MINUTE / 6);
    let (fleet, mut statuses) = (fleet.with_retry_timeout(MINUTE / 6), Vec::new());
    for minute in minutes(&period).collect_vec() {
        sleep_until(minute.end.into()).await;
        let status = fleet.retry(Client::status).await.ok();
        let state = status.as_ref().map_or("no node answers".to_owned(), |it| {
            let (rows, files, backlog) = (it.rows, it.files, it.compaction_backlog);
            format!("{rows} records, {files} files, a backlog of {backlog}")
        });
        eprintln!("minute {}: {state}", statuses.len() + 1);

        let receipts = crowd.ledger().receipts().into_iter().flatten().flatten();
        let acked = receipts
            .filter(|it| minute.contains(&it.acked))
            .collect_vec();
        let rate = acked.iter().map(|it| it.records).sum::<u64>() / MINUTE.as_secs();
        let (p50, p99) = report::p50_and_p99(acked.iter().map(Receipt::wait_ms));
        eprintln!("  {rate} records/s; acks' p50/p99 ms: {p50}/{p99}");

        let answered = crowd.answered_in(&minute, |sample| verdict::outcome(sample, 0));
        let rows = if crowd.is_lifelike() {
            let classes = Classes::of(&answered.iter().collect_vec(), &[]).classes;
            Vec::from_iter(classes.into_iter().map(|it| (it.name.into(), it.measured)))
        } else {
            let kinds = report::by_kind(answered.iter());
            Vec::from_iter(kinds.into_iter().map(|it| (it.kind.name(), it)))
        };
        let waits = rows.into_iter().map(|(name, it)| {
            let (p50, p99) = (it.p50_ms, it.p99_ms);
            format!(
                "{name} {p50}/{p99} ({} failed of {})",
                it.failed, it.queries
            )
        });
        eprintln!("  p50/p99 ms, unchecked: {}", waits.format(", "));
        statuses.push(status);
    }
    statuses
}
