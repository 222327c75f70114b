//! Measures what a small store trades against each other: the wait for an ack, and the bucket's
//! bill for requests.
//!
//! It starts a cluster on the S3 stand-in at its usual latency, or on a folder, and offers one of
//! two loads. In the open loop, requests arrive at random times and at random nodes, whatever
//! became of earlier ones. In the closed loop, one client sends its next request as soon as the
//! last is acknowledged, as an OpenTelemetry SDK with a backlog does.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use rand::seq::IndexedRandom;
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::sleep_until;

use crate::client::{self, Export, Fleet};
use crate::cluster::{Cluster, NodeSpec, Store};
use crate::kestrel::{self, PARTS, Signal, Stream};
use crate::load::parse_count;
use crate::s3::{self, Counters, Operation};

/// S3's list prices, in dollars for a million requests. A listing costs as much as a PUT, and
/// deleting is free.
const PUT_PRICE: f64 = 5.0;
const GET_PRICE: f64 = 0.4;
const MONTH: Duration = Duration::from_hours(30 * 24);
/// Makes each request for logs about an SDK's batch of 512.
const LONE_SLICE_RECORDS: u64 = 2_600;

#[derive(clap::Args)]
pub struct Args {
    /// Requests a second, in an open loop. With 0 the cluster is idle.
    #[arg(long, default_value = "10", value_parser = parse_count)]
    requests: u64,
    /// Records a second that they carry. The default is 100 GB a day.
    #[arg(long, default_value = "5500", value_parser = parse_count)]
    rate: u64,
    /// In place of those, one client with one request in flight.
    #[arg(long, conflicts_with_all = ["requests", "rate"])]
    lone: bool,
    /// Keep the store in a new folder inside this one, and not in the S3 stand-in.
    #[arg(long)]
    folder: Option<PathBuf>,
    /// Nodes with every role.
    #[arg(long, default_value_t = 2)]
    nodes: usize,
    /// Add this many small nodes that only ingest, and send to those alone.
    #[arg(long, default_value_t = 0)]
    ingesters: usize,
    /// Any other flag for the nodes, like flush-interval=1s. May be repeated.
    #[arg(long = "flag")]
    flags: Vec<String>,
    /// Send for this long before measuring.
    #[arg(long, default_value = "30s", value_parser = parse_duration)]
    warm_up: Duration,
    #[arg(long, default_value = "2m", value_parser = parse_duration)]
    duration: Duration,
    #[arg(long, default_value = "target/release/stratum")]
    binary: PathBuf,
}

/// One acknowledged request.
struct Sample {
    sent: Instant,
    wait: Duration,
    records: u64,
}

pub async fn run(args: Args) -> Result<()> {
    let bucket = s3::Server::start(s3::Config::default())?;
    let folder = args.folder.as_ref().map(TempDir::new_in).transpose()?;
    let store = folder.as_ref().map_or_else(
        || Store::s3(bucket.endpoint()),
        |folder| Store::folder(folder.path()),
    );
    let cluster = Cluster::start(&args.binary, store, specs(&args)?).await?;
    let first_sent_to = if args.ingesters > 0 { args.nodes } else { 0 };
    let nodes = cluster.nodes[first_sent_to..]
        .iter()
        .map(|node| Fleet::new([node.client().clone()]));
    let nodes: Vec<_> = nodes.collect();

    let start = Instant::now() + args.warm_up;
    let end = start + args.duration;
    let sending = async {
        if args.lone {
            closed_loop(&nodes[0], end).await
        } else {
            open_loop(&nodes, &args, end).await
        }
    };
    let counting = async {
        sleep_until(start.into()).await;
        let before = bucket.control().counters().await?;
        sleep_until(end.into()).await;
        Ok(bucket.control().counters().await?.since(&before))
    };
    let (mut samples, counters) = tokio::try_join!(sending, counting)?;

    let acked: u64 = samples.iter().map(|sample| sample.records).sum();
    let stored = cluster
        .fleet("query")
        .sql("SELECT (SELECT count(*) FROM logs) + (SELECT count(*) FROM spans)")
        .await?;
    ensure!(
        stored.rows[0][0] == acked,
        "{acked} records were acknowledged, and {} stored",
        stored.rows[0][0]
    );

    samples.retain(|sample| sample.sent >= start);
    print_acks(samples, args.duration);
    if folder.is_none() {
        print_bill(&counters, args.duration);
    }
    Ok(())
}

fn specs(args: &Args) -> Result<Vec<NodeSpec>> {
    let mut specs = vec![NodeSpec::new("all").flag("memory", "4GiB"); args.nodes];
    specs.extend(vec![
        NodeSpec::new("ingest").flag("memory", "512MiB");
        args.ingesters
    ]);
    for flag in &args.flags {
        let (name, value) = flag.split_once('=').context("write a flag as name=value")?;
        specs = specs
            .into_iter()
            .map(|spec| spec.flag(name, value))
            .collect();
    }
    Ok(specs)
}

async fn closed_loop(node: &Fleet, end: Instant) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    while Instant::now() < end {
        let now = kestrel::now();
        let stream = Stream::history(1, LONE_SLICE_RECORDS, Duration::from_secs(1), now);
        for batch in kestrel::batches(&stream.slice(0))
            .into_iter()
            .filter(|batch| batch.signal == Signal::Logs)
        {
            samples.push(send(node, batch).await?);
        }
    }
    Ok(samples)
}

async fn open_loop(nodes: &[Fleet], args: &Args, end: Instant) -> Result<Vec<Sample>> {
    if args.requests == 0 {
        return Ok(Vec::new());
    }
    let slice_records = args.rate * PARTS as u64 / args.requests;
    let period = Duration::from_secs_f64(slice_records as f64 / args.rate as f64);
    let (stream, began) = (
        Stream::live_in_slices(1, args.rate, kestrel::now(), slice_records),
        Instant::now(),
    );
    let mut requests = JoinSet::new();
    for slice in (0..).take_while(|&slice| began + period * slice < end) {
        let slice_start = began + period * slice;
        sleep_until(slice_start.into()).await;
        for batch in kestrel::batches(&stream.slice(slice.into())) {
            let node = nodes
                .choose(&mut rand::rng())
                .context("no node ingests")?
                .clone();
            let due = slice_start + period.mul_f64(rand::random());
            requests.spawn(async move {
                sleep_until(due.into()).await;
                send(&node, batch).await
            });
        }
    }
    requests.join_all().await.into_iter().collect()
}

/// The wait includes any retries, which go to the same node.
async fn send(node: &Fleet, batch: kestrel::Batch) -> Result<Sample> {
    let signal = if batch.signal == Signal::Logs {
        client::Signal::Logs
    } else {
        client::Signal::Traces
    };
    let sent = Instant::now();
    node.send(&Export::protobuf(signal, batch.protobuf)).await?;
    Ok(Sample {
        sent,
        wait: sent.elapsed(),
        records: batch.records,
    })
}

fn print_acks(mut samples: Vec<Sample>, duration: Duration) {
    if samples.is_empty() {
        return;
    }
    samples.sort_unstable_by_key(|sample| sample.wait);
    let [p50, p99] =
        [50, 99].map(|percent| samples[samples.len() * percent / 100].wait.as_millis());
    let records: u64 = samples.iter().map(|sample| sample.records).sum();
    let [requests, records] =
        [samples.len() as u64, records].map(|count| count as f64 / duration.as_secs_f64());
    println!(
        "{requests:.1} requests and {records:.0} records a second: ack p50 {p50} ms, p99 {p99} ms"
    );
}

fn print_bill(counters: &Counters, duration: Duration) {
    let mut dollars = 0.0;
    for (operation, family, tally) in counters.iter().filter(|(.., tally)| tally.requests > 0) {
        let price = match operation {
            Operation::Put | Operation::List => PUT_PRICE,
            Operation::Get | Operation::Head => GET_PRICE,
            Operation::Delete => 0.0,
        };
        let each_second = tally.requests as f64 / duration.as_secs_f64();
        let monthly = each_second * MONTH.as_secs_f64() / 1e6 * price;
        println!(
            "{:>16} {each_second:6.2} a second {monthly:5.0} dollars",
            format!("{operation:?} {family:?}")
        );
        dollars += monthly;
    }
    println!("{dollars:.0} dollars a month for requests");
}
