//! One run of the crowd, in a new store: the month, the tape, and query nodes that start empty.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;
use stratum_lab::bench::{self, CrowdArgs, Sent, Trial};
use stratum_lab::client::Fleet;
use stratum_lab::cluster::{Cluster, Node, NodeSpec, Store};
use stratum_lab::process::{Usage, children_cpu_seconds};
use stratum_lab::{kestrel, s3};
use stratum_model::{MINUTE, nanos};
use tokio::time::{sleep, sleep_until};

use crate::args::{Args, Bounds};
use crate::month::END;
use crate::replay::{Player, Tape};
use crate::report::{Cost, Latencies, Run};
use crate::{account, clock, load};

/// Nodes are started so long before the tape goes on, and as long again for each million entries in
/// the catalog. That is about twice what they need.
const START_TIME: Duration = Duration::from_secs(16);
/// Installing must end before the tape's time, and the clock may then jump less than five minutes, or
/// the cluster would doubt it.
const INSTALLED_BEFORE: i64 = 3 * MINUTE;

pub async fn measure(args: &Args, tape: &Tape, bounds: Bounds) -> Result<Run> {
    let all_cores = bench::own_cores()?;
    clock::set(END - INSTALLED_BEFORE)?;
    let bucket = s3::Server::start(s3::Config {
        threads: 8,
        ..s3::Config::default()
    })?;
    let mut cluster = Cluster::new(&args.binary, Store::s3(bucket.endpoint()))?;
    if let Some(logs) = &args.logs {
        cluster = cluster.keep_logs_in(logs.join(bounds.name()))?;
    }
    cluster.add(NodeSpec::new("catalog").flag("memory", "8GiB"))?;
    cluster.start_stopped().await?;
    let past = args.month().install(&args.month_folders(), &bucket).await?;
    let player = Player::new(tape, &bucket);
    player.play_lead_in().await?;
    let files = cluster.nodes[0].client().status().await?.files;
    cluster.nodes[0].terminate().await?;

    add_query_nodes(args, &mut cluster)?;
    let (fleet, stream) = (cluster.fleet("query"), &tape.traffic.stream);
    let opening = END + nanos(args.lead_in);
    clock::set(opening - nanos(START_TIME.mul_f64(1.0 + files as f64 / 1e6)))?;
    cluster.start_stopped().await?;
    let catalog = player.join().await?;
    for client in fleet.clients() {
        let known = client.status().await?.files;
        ensure!(known == files, "a node knows {known} of {files} files");
    }
    let early = opening - kestrel::now();
    sleep(Duration::from_nanos(early.max(0) as u64)).await;

    // The crowd cuts its terms from the records of the lead-in.
    let in_first_step = |parts: &&[Option<_>; _]| Tape::last_step(parts) == Some(0);
    let known_slices = tape.traffic.requests.iter().take_while(in_first_step);
    let history = stream.cut(known_slices.count().max(1) as u64);
    let live = (stream.clone(), player.ledger.clone());
    let crowd = crowd_args(args, bounds);
    let trial = Trial::new(
        &crowd,
        &fleet,
        std::slice::from_ref(&history),
        Some(past.clone()),
        live,
    );
    let start = Instant::now();
    let cold = start..start + args.warm_up;
    let warm = cold.end..cold.end + args.duration;
    eprintln!("asking with {} bounds", bounds.name());
    let watching = load::watch(&cluster.nodes[1..], warm.clone());
    let directing = async {
        sleep_until(warm.start.into()).await;
        let before = Meters::read(&cluster, &bucket).await?;
        sleep_until((warm.start + args.duration / 2).into()).await;
        for victim in 0..args.kill {
            trial.avoid(victim);
            cluster.nodes[1 + victim].kill();
        }
        sleep_until(warm.end.into()).await;
        let after = Meters::read(&cluster, &bucket).await?;
        anyhow::Ok(after.since(&before, args.duration))
    };
    let asking = trial.ask_until(args.seed, warm.end);
    let (lags, samples, mut cost, load) =
        tokio::try_join!(player.play(catalog), asking, directing, watching)?;
    cost.cache_hit_rate = cache_hit_rate(&fleet).await;
    let judge = trial.finish(samples).await?;
    let mut crashes = 0;
    for node in &mut cluster.nodes {
        if let Some(status) = node.exit_status() {
            eprintln!("a node ended ({status}):\n{}", node.log_tail());
            crashes += 1;
        }
    }
    let logs = cluster.nodes[1..].iter().map(|it| fs::read(it.log_path()));
    let logs: Vec<_> = logs.try_collect()?;
    let receipts = Some(player.ledger.receipts());
    drop(cluster);
    drop(bucket);

    bench::move_to(&all_cores)?;
    let mut sent = past.streams.iter().map(Sent::before).collect_vec();
    let stream = stream.clone();
    sent.push(Sent { stream, receipts });
    let checking = Instant::now();
    let judged = tokio::task::block_in_place(|| judge(Some(&sent)));
    eprintln!("checked the answers in {:.0?}", checking.elapsed());
    let queries = account::join(&judged.queries, &logs);
    let (cores, nodes) = args.query_cores_and_nodes()?;
    let cores = if cores == 0 {
        bench::listed(&all_cores).len()
    } else {
        cores
    };
    Ok(Run {
        bounds,
        latencies: Latencies::of(&queries, [&cold, &warm], (cores, nodes)),
        answers: judged.tally,
        lags,
        cost,
        load,
        crashes,
        ready_seconds_early: early as f64 / 1e9,
    })
}

fn crowd_args(args: &Args, bounds: Bounds) -> CrowdArgs {
    CrowdArgs {
        engineers: args.engineers,
        kinds: args.kinds.clone(),
        everyday: false,
        foreseen: false,
        dashboards: args.dashboards,
        heavy_users: 0,
        think: args.think,
        refresh: Duration::from_secs(30),
        duration: args.duration,
        warm_up: args.warm_up,
        timeout: args.timeout,
        check_one_in: std::num::NonZero::<usize>::MIN,
        check_each: Some(args.check_each),
        loose_percentiles: false,
        round: bounds == Bounds::Round,
        last_minute: true,
        alone: 0,
    }
}

/// Each gets its own cores, and logs every query. The leader, the bucket and this process keep to the others.
fn add_query_nodes(args: &Args, cluster: &mut Cluster) -> Result<()> {
    let (count, nodes) = args.query_cores_and_nodes()?;
    let cores = match count {
        0 => Vec::new(),
        count => bench::set_cores_aside(0, count)?,
    };
    for node in 0..nodes {
        let mut spec = NodeSpec::new("query")
            .flag("slow-query", "0s")
            .flag("memory", args.memory.as_u64())
            .flag("cache-size", args.cache_size.as_u64());
        (spec.flags).extend(args.flags.iter().map(|flag| format!("--{flag}")));
        spec.cpus = cores[node * cores.len() / nodes..(node + 1) * cores.len() / nodes].into();
        cluster.add(spec)?;
    }
    if !cores.is_empty() {
        cluster.nodes[0].spec.cpus = bench::listed(&bench::own_cores()?);
    }
    Ok(())
}

/// Running totals.
struct Meters {
    query_cpu_seconds: f64,
    other_cpu_seconds: f64,
    peak_rss_bytes: u64,
    reads: s3::Tally,
}

impl Meters {
    async fn read(cluster: &Cluster, bucket: &s3::Server) -> Result<Self> {
        let (leader, queriers) = (&cluster.nodes[0], &cluster.nodes[1..]);
        let cpu_seconds =
            |node: &Node| node.usage().cpu_seconds + node.pid().map_or(0.0, children_cpu_seconds);
        let own = Usage::of(std::process::id()).unwrap_or_default();
        let peaks = queriers.iter().map(|node| node.usage().peak_rss_bytes);
        let counters = bucket.control().counters().await?;
        Ok(Self {
            query_cpu_seconds: queriers.iter().map(cpu_seconds).sum(),
            other_cpu_seconds: own.cpu_seconds + cpu_seconds(leader),
            peak_rss_bytes: peaks.max().unwrap_or(0),
            reads: counters.sum(|operation, _| operation == s3::Operation::Get),
        })
    }

    fn since(&self, before: &Self, time: Duration) -> Cost {
        let rate = |more: f64| more / time.as_secs_f64();
        Cost {
            query_cores: rate(self.query_cpu_seconds - before.query_cpu_seconds),
            other_cores: rate(self.other_cpu_seconds - before.other_cpu_seconds),
            peak_rss_bytes: self.peak_rss_bytes,
            gets_per_second: rate((self.reads.requests - before.reads.requests) as f64),
            megabytes_per_second: rate((self.reads.bytes - before.reads.bytes) as f64 / 1e6),
            cache_hit_rate: 0.0,
        }
    }
}

/// Of the ranges that the nodes which are alive have read since they started.
async fn cache_hit_rate(fleet: &Fleet) -> f64 {
    let (mut hits, mut all) = (0.0, 0.0);
    for client in fleet.clients() {
        for line in client.metrics().await.unwrap_or_default().lines() {
            if let Some(labelled) = line.strip_prefix("stratum_store_extents_total")
                && let Some((labels, count)) = labelled.rsplit_once(' ')
                && let Ok(count) = count.parse::<f64>()
            {
                all += count;
                hits += if labels.contains("bucket") {
                    0.0
                } else {
                    count
                };
            }
        }
    }
    hits / f64::max(all, 1.0)
}
