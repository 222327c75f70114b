//! A whole Stratum on one machine, with Kestrel Pay's traffic in it, until Ctrl-C.

mod shop;
mod traffic;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

pub use self::traffic::Traffic;
use crate::client::Fleet;
use crate::cluster::{Cluster, Node, NodeSpec, Store};
use crate::kestrel::{self, Signal, Stream};
use crate::load::parse_count;
use crate::s3;

const MINUTE_NS: i64 = 60_000_000_000;
/// Answers are exact before compaction too, so the demo goes on without it on a slow machine.
const COMPACTION_WAIT_MAX: Duration = Duration::from_secs(90);
const ERRORS_BY_SERVICE: &str = "SELECT service, count(*) AS errors FROM logs \
    WHERE level = 'ERROR' AND time > now() - INTERVAL '24 hours' GROUP BY service ORDER BY errors DESC LIMIT 5";

#[derive(clap::Args)]
pub struct Args {
    /// The server; by default the `stratum` beside this program.
    #[arg(long)]
    pub binary: Option<PathBuf>,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    pub nodes: u8,
    /// Records of history. At the default rate, 5M are three days.
    #[arg(long, default_value = "5M", value_parser = parse_count)]
    pub records: u64,
    /// Records a second, in the history and from then on.
    #[arg(long, default_value = "20", value_parser = parse_count)]
    pub rate: u64,
    /// Stop after this long, so that a forgotten demo does not fill the disk.
    #[arg(long, default_value = "8h", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Leave OTLP's usual ports alone, even if they are free.
    #[arg(long)]
    pub any_ports: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let [interrupt, terminate, hangup] = [
        SignalKind::interrupt(),
        SignalKind::terminate(),
        SignalKind::hangup(),
    ]
    .map(signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    // Dropping `show` kills the nodes and deletes their folders.
    tokio::select! {
        outcome = show(args) => outcome?,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
        _ = hangup.recv() => return Ok(()),
    }
    println!("\nStopped the cluster and deleted its data.");
    Ok(())
}

async fn show(args: Args) -> anyhow::Result<()> {
    let objects = TempDir::with_prefix("stratum-demo-")?;
    let s3 = s3::Server::start(s3::Config {
        dir: Some(objects.path().into()),
        ..s3::Config::default()
    })?;
    println!(
        "Started an S3 stand-in at {}, as slow as the real one: 30 ms a GET, 150 ms at p99.",
        s3.endpoint()
    );

    let binary = args.binary.map_or_else(
        || std::env::current_exe().map(|own| own.with_file_name("stratum")),
        Ok,
    )?;
    let spec = NodeSpec::new("all")
        .flag("memory", "4GiB")
        .flag("cache-size", "1GiB");
    let specs = (0..args.nodes).map(|index| NodeSpec {
        usual_ports: index == 0 && !args.any_ports,
        ..spec.clone()
    });
    let mut cluster = Cluster::start(binary, Store::s3(s3.endpoint()), specs).await?;
    println!(
        "Started {} nodes. Loading the history of Kestrel Pay, a made-up company with 3,000 services.",
        args.nodes
    );

    let now = kestrel::now() / MINUTE_NS * MINUTE_NS;
    let (fleet, directions) = (cluster.fleet("all"), directions(&cluster, now));
    let tour = async {
        let traffic = Traffic::new(args.records, args.rate, now);
        traffic.send_history(&fleet).await?;
        wait_for_compaction(&fleet).await?;
        save_examples(&fleet).await?;
        let present = async {
            show_queries(&fleet, &traffic.history).await?;
            println!(
                "{directions}\n{} more records arrive each second. Ctrl-C stops everything.",
                HumanCount(args.rate)
            );
            tokio::time::sleep(args.duration).await;
            Ok(())
        };
        tokio::select! {
            outcome = traffic.send_live(&fleet) => outcome,
            outcome = present => outcome,
        }
    };
    tokio::select! {
        outcome = tour => outcome,
        outcome = watch_nodes(&mut cluster) => outcome,
    }
}

/// Killing a node is a fair thing to try, so the demo ends only with the last.
async fn watch_nodes(cluster: &mut Cluster) -> anyhow::Result<()> {
    while !cluster.nodes.is_empty() {
        cluster.nodes.retain_mut(|node| {
            let exit = node.exit_status();
            exit.inspect(|status| {
                eprintln!(
                    "{}The node at {} ended ({status}).",
                    node.log_tail(),
                    node.http()
                )
            })
            .is_none()
        });
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    bail!("no node is left")
}

async fn wait_for_compaction(fleet: &Fleet) -> anyhow::Result<()> {
    let (spinner, started) = (ProgressBar::new_spinner(), Instant::now());
    while started.elapsed() < COMPACTION_WAIT_MAX {
        let backlog = fleet
            .retry(|client| client.status())
            .await?
            .compaction_backlog;
        if backlog == 0 {
            break;
        }
        spinner.set_message(format!("compacting, {backlog} files to go"));
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    spinner.finish_and_clear();
    Ok(())
}

/// A dashboard, a search, and a rule that the incidents trip.
async fn save_examples(fleet: &Fleet) -> anyhow::Result<()> {
    let kinds: BTreeMap<String, BTreeMap<String, serde_json::Value>> =
        serde_json::from_str(include_str!("saved.json"))?;
    for (kind, documents) in kinds {
        for (name, document) in documents {
            let put = fleet.pick().put(&format!("/api/v1/saved/{kind}/{name}"));
            put.json(&document).send().await?.error_for_status()?;
        }
    }
    Ok(())
}

async fn show_queries(fleet: &Fleet, history: &Stream) -> anyhow::Result<()> {
    let status = fleet.retry(|client| client.status()).await?;
    println!(
        "The bucket holds {} records in {} files, {}.",
        HumanCount(status.rows),
        status.files,
        ByteSize(status.bytes)
    );
    let cost = |started: Instant, requests: u64, bytes: u64| {
        let (ms, percent) = (
            started.elapsed().as_millis(),
            100.0 * bytes as f64 / status.bytes.max(1) as f64,
        );
        format!(
            "{ms} ms, {requests} requests, {} read: {percent:.2}% of the store",
            ByteSize(bytes)
        )
    };

    let id = old_trace(history).context("the history holds no trace: raise --records")?;
    println!("\nOne trace by its id, anywhere in the history:\n  GET /api/traces/{id}");
    let started = Instant::now();
    let found = fleet.retry(|client| client.trace(&id)).await?;
    let spans = found.body["data"][0]["spans"]
        .as_array()
        .map_or(0, Vec::len);
    println!(
        "    {spans} spans\n  {}",
        cost(started, found.requests, found.bytes_read)
    );

    println!(
        "\nErrors by service over 24 hours:\n  {}",
        ERRORS_BY_SERVICE.replace(" WHERE", "\n  WHERE")
    );
    let started = Instant::now();
    let answer = fleet.sql(ERRORS_BY_SERVICE).await?;
    let errors_cost = cost(started, answer.stats.requests, answer.stats.bytes_read);
    for row in &answer.rows {
        println!(
            "    {:<28} {:>7}",
            row[0].as_str().unwrap_or_default(),
            row[1].to_string()
        );
    }
    println!("  {errors_cost}");
    Ok(())
}

/// The largest trace of the first slice.
fn old_trace(history: &Stream) -> Option<String> {
    let records = history.slice(0).records;
    let spans = records
        .iter()
        .filter(|record| record.signal() == Signal::Spans);
    Some(format!(
        "{:032x}",
        spans.max_by_key(|span| span.trace.len())?.trace_id()?
    ))
}

fn directions(cluster: &Cluster, now: i64) -> String {
    let [from, to] = [now - 60 * MINUTE_NS, now]
        .map(|time| chrono::DateTime::from_timestamp_nanos(time).format("%FT%TZ"));
    let (http, grpc) = (cluster.nodes[0].http(), cluster.nodes[0].grpc());
    let node = |node: &Node| format!("{} (pid {})", node.http(), node.pid().unwrap_or_default());
    let nodes = cluster
        .nodes
        .iter()
        .map(node)
        .collect::<Vec<_>>()
        .join(", ");
    format!(
        r#"
Checkouts failed twice in the last hour. Open this, and press "Find the cause":

    http://{http}/logs?from={from}&to={to}

Browser    http://{http}
Dashboard  http://{http}/dashboards?name=Overview
Alerts     http://{http}/alerts
Exporters  OTEL_EXPORTER_OTLP_ENDPOINT=http://{http}, or http://{grpc} for gRPC
SQL        curl {http}/api/v1/sql -H 'content-type: application/json' -d '{{"sql": "SELECT count(*) FROM logs"}}'
Nodes      {nodes}
"#
    )
}
