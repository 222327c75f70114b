//! The worst ten minutes: what overload and dead nodes do to people's queries and to quiet senders.
//!
//! The company's logs come at `--rate` throughout, which should be half of what the writers can
//! merge and summarize. Beside them a quiet service sends small requests, and the crowd asks.
//!
//! | phase | of `--duration` | |
//! |---|--:|---|
//! | calm | 10% | shows what a record costs, and so the writers' capacity |
//! | backlog | 20% | hour-old records come too, in 2,048 requests at once |
//! | storm | 40% | the rate triples, mostly from one service, and a third of the writers and of the query nodes are killed, the leader among them |
//! | after | 30% | the rate is as at first. The dead stay dead |
//!
//! With another `--incident` there is no backlog, the rate stays, and nothing is killed. One query node
//! is slow in the third phase, or the bucket is throttled.
//!
//! With `--url` it meets nodes that are running already, which someone else must strike.
//!
//! Then compaction may catch up, the whole store is counted, and the answers are checked.

mod report;

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chrono::DateTime;
use futures::future::{FutureExt, try_join_all};
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::args::{Args, CrowdArgs, Incident, RigArgs};
use super::history::{self, Loaded};
use super::oracle::Sent;
use super::past::Past;
use super::trial::{Judged, Trial};
use super::{SLOW_TO_CHECK_RECORDS, rig};
use crate::client::Fleet;
use crate::cluster::{Cluster, Node, NodeSpec, Store};
use crate::kestrel::{self, Profile, Stream, nanos};
use crate::load::{self, Exporter, Ledger};
use crate::s3;
use report::{Report, Seen};

/// At `--rate`, before the crowd comes.
const HISTORY: Duration = Duration::from_secs(10);
/// It is one of those in trouble.
const SURGING: Profile = Profile::Only(4);
/// Of `--rate`: what that service adds in the storm, and what all the others do.
const SURGES: [(Profile, f64); 2] = [(SURGING, 1.6), (Profile::Wide, 0.4)];
/// About 21 requests a second, of 20 records each.
const QUIET: (Profile, u64, u64) = (Profile::Only(600), 420, 160);
/// So many times what `--rate` brings during its phase.
const BACKLOG_SIZE: f64 = 2.0;
const BACKLOG_AGE: Duration = Duration::from_secs(3_600);
/// Of eight requests each.
const BACKLOG_SLICES_IN_FLIGHT: u64 = 256;

const SLOW_NODE_SPEED: f64 = 0.25;
/// Of the requests that the bucket got in the phase before.
const THROTTLED_SHARE: f64 = 0.4;

/// The main benchmark's query nodes have so many cores for the whole crowd.
const CORES_FOR_CROWD: usize = 24;

struct Phases {
    calm: Range<Instant>,
    backlog: Range<Instant>,
    storm: Range<Instant>,
    after: Range<Instant>,
}

impl Phases {
    fn from(start: Instant, duration: Duration) -> Self {
        let at = |share: f64| start + duration.mul_f64(share);
        Self {
            calm: at(0.0)..at(0.1),
            backlog: at(0.1)..at(0.3),
            storm: at(0.3)..at(0.7),
            after: at(0.7)..at(1.0),
        }
    }
}

/// Somebody's records, and what became of each request.
struct Sender {
    exporter: Exporter,
    stream: Stream,
    ledger: Ledger,
    /// What it has not begun to send by the end is never sent.
    period: Range<Instant>,
}

impl Sender {
    async fn send(&self) -> Result<Sent> {
        sleep_until(self.period.start.into()).await;
        let stop = CancellationToken::new();
        let stopping = async {
            sleep_until(self.period.end.into()).await;
            stop.cancel();
            Ok(())
        };
        let sending = load::live(&self.exporter, &self.stream, &self.ledger, &stop);
        let (stream, ()) = tokio::try_join!(sending, stopping)?;
        let receipts = Some(self.ledger.receipts());
        Ok(Sent { stream, receipts })
    }
}

/// `add_past` may put a past into the new store. Fails if an answer was wrong.
pub async fn run(
    args: &Args,
    add_past: impl AsyncFnOnce(&s3::Server) -> Result<Option<Past>>,
) -> Result<()> {
    ensure!(
        !args.rig.urls.is_empty() || args.rig.nodes >= 2,
        "the storm needs at least two nodes of each kind"
    );
    let report = tokio::select! {
        report = storm(args, add_past) => report?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    };
    if let Some(path) = &args.json {
        std::fs::write(path, serde_json::to_vec_pretty(&report)?)?;
    }
    println!("{report}");
    let answers = report.answers;
    ensure!(answers.wrong == 0, "{} answers were wrong", answers.wrong);
    ensure!(answers.has_census, "the store could not be counted");
    Ok(())
}

async fn storm(
    args: &Args,
    add_past: impl AsyncFnOnce(&s3::Server) -> Result<Option<Past>>,
) -> Result<Report> {
    let all_cores = rig::own_cores()?;
    let (mut nodes, stored, past) = Nodes::prepare(args, add_past).await?;
    let (queriers, seed, rate) = (nodes.queriers(), args.data.seed, args.data.rate);
    rig::settle(&queriers, args.data.settle_max).await?;

    let (start, start_time) = (Instant::now(), kestrel::now());
    let phases = Phases::from(start, args.crowd.duration);
    let whole = start..phases.after.end;
    let sender = |stream: Stream, period: &Range<Instant>| Sender {
        exporter: nodes
            .exporter(args.data.gzip)
            .holding(args.data.in_flight_max),
        stream,
        ledger: Ledger::default(),
        period: period.clone(),
    };
    // Streams that differ in their seeds share no ids.
    let live = sender(
        Stream::live(seed, rate, start_time).of(Profile::Wide),
        &whole,
    );
    let quiet = Stream::live_in_slices(seed + 1, QUIET.1, start_time, QUIET.2);
    let quiet = sender(quiet.of(QUIET.0), &whole);
    let span = (phases.backlog.end - phases.backlog.start).mul_f64(BACKLOG_SIZE);
    let records = (rate as f64 * span.as_secs_f64()) as u64;
    let backlog = Stream::history(seed + 2, records, span, start_time - nanos(BACKLOG_AGE));
    let mut backlog = sender(backlog.of(Profile::Wide), &phases.backlog);
    let in_flight = BACKLOG_SLICES_IN_FLIGHT * backlog.stream.slice_records();
    backlog.exporter = backlog.exporter.holding(Some(in_flight));
    let storm_time = start_time + nanos(phases.storm.start - start);
    let surges = Vec::from_iter(SURGES.iter().zip(3..).map(|((profile, share), number)| {
        let stream = Stream::live(seed + number, (rate as f64 * share) as u64, storm_time);
        sender(stream.of(*profile), &phases.storm)
    }));
    let mut senders = vec![&live, &quiet];
    if args.rig.incident == Incident::Surge {
        senders.extend([&backlog].into_iter().chain(&surges));
    }

    let of_live = (live.stream.clone(), live.ledger.clone());
    let crowd = crowd_for(nodes.query_cores(), &args.crowd);
    let trial = Trial::new(&crowd, &queriers, &stored, past.clone(), of_live);
    let directing = async {
        match &mut nodes {
            Nodes::Own(cluster, bucket) => direct(args, cluster, bucket, &trial, &phases).await,
            Nodes::Running(_) => {
                let time = DateTime::from_timestamp_nanos(storm_time);
                eprintln!("strike the nodes at {time}");
                Ok(0.0)
            }
        }
    };
    eprintln!(
        "measuring for {}, with {} engineers and {} dashboards",
        humantime::format_duration(crowd.duration),
        crowd.engineers,
        crowd.dashboards
    );
    let (mut sent, samples, survivors_capacity, ()) = tokio::try_join!(
        try_join_all(senders.iter().map(|sender| sender.send())),
        trial.ask_until(seed, whole.end),
        directing,
        trial.show_minutes(whole.clone()).map(Ok)
    )?;
    let left = rig::settle(&queriers, args.data.settle_max).await?;
    let drained_in = (left.compaction_backlog == 0).then(|| whole.end.elapsed());
    let judge = trial.finish(samples).await?;
    let streams = Vec::from_iter(sent.iter().map(|it| it.stream.clone()));
    nodes.leave(args, &streams)?;

    let report = |judged: &Judged| {
        Report::of(&Seen {
            incident: args.rig.incident,
            phases: &phases,
            judged,
            senders: &senders,
            live: &live,
            quiet: &quiet,
            survivors_capacity,
            drained_in,
        })
    };
    if streams[0].records > SLOW_TO_CHECK_RECORDS {
        eprintln!("NOT CHECKED YET:\n{}\nchecking", report(&judge(None)));
    }
    rig::move_to(&all_cores)?;
    let of_past = past.iter().flat_map(|past| &past.streams);
    sent.extend(of_past.chain(&stored).map(Sent::before));
    Ok(report(&tokio::task::block_in_place(|| judge(Some(&sent)))))
}

/// What the storm meets.
enum Nodes {
    /// The writers come first, and then as many query nodes.
    Own(Box<Cluster>, s3::Server),
    /// Those of `--url`.
    Running(Box<Loaded>),
}

impl Nodes {
    /// Also returns what they hold, the history first.
    async fn prepare(
        args: &Args,
        add_past: impl AsyncFnOnce(&s3::Server) -> Result<Option<Past>>,
    ) -> Result<(Self, Vec<Stream>, Option<Past>)> {
        if !args.rig.urls.is_empty() {
            let loaded = history::prepare(&args.data, &args.rig).await?;
            let stored = loaded.manifest.streams.clone();
            return Ok((Self::Running(loaded.into()), stored, None));
        }
        let bucket = s3::Server::start(s3::Config::default())?;
        let cluster = start_nodes(&args.rig, &bucket).await?;
        let past = add_past(&bucket).await?;
        let (nodes, records) = (
            Self::Own(cluster.into(), bucket),
            args.data.rate * HISTORY.as_secs(),
        );
        let history =
            Stream::history(args.data.seed, records, HISTORY, kestrel::now()).of(Profile::Wide);
        load::load(&nodes.exporter(false), &history).await?;
        Ok((nodes, vec![history], past))
    }

    fn queriers(&self) -> Fleet {
        match self {
            Self::Own(cluster, _) => cluster.fleet("query"),
            Self::Running(loaded) => loaded.rig.fleet.clone(),
        }
    }

    fn exporter(&self, gzip: bool) -> Exporter {
        match self {
            Self::Own(cluster, _) => Exporter::new(&cluster.fleet("ingest"), gzip),
            Self::Running(loaded) => loaded.rig.exporter(gzip),
        }
    }

    /// 0 if they were not set aside here.
    fn query_cores(&self) -> usize {
        match self {
            Self::Own(cluster, _) => cores_of(&cluster.nodes[cluster.nodes.len() / 2..]),
            Self::Running(_) => 0,
        }
    }

    /// Ends those that were started here. The others keep what was `sent`.
    fn leave(self, args: &Args, sent: &[Stream]) -> Result<()> {
        match self {
            Self::Own(mut cluster, bucket) => {
                for node in &mut cluster.nodes {
                    if let Some(status) = node.exit_status() {
                        eprintln!("a node ended ({status}):\n{}", node.log_tail());
                    }
                }
                drop((cluster, bucket));
                Ok(())
            }
            Self::Running(mut loaded) => loaded.add(sent, &args.data, &args.rig),
        }
    }
}

fn cores_of(nodes: &[Node]) -> usize {
    nodes.iter().map(|it| it.spec.cpus.len()).sum()
}

/// Brings the incident about. Returns the records a second that the surviving writers can take, at
/// what a record cost in the calm.
async fn direct(
    args: &Args,
    cluster: &mut Cluster,
    bucket: &s3::Server,
    trial: &Trial,
    phases: &Phases,
) -> Result<f64> {
    let (writers, start) = (args.rig.nodes, phases.calm.start);
    let cpu_seconds = |cluster: &Cluster| -> f64 {
        let usages = cluster.nodes[..writers].iter().map(|it| it.usage());
        usages.map(|usage| usage.cpu_seconds).sum()
    };
    // Summaries begin some 30 s after their rows, so the first half costs too little.
    let half = (phases.calm.end - start) / 2;
    sleep_until((start + half).into()).await;
    let before = cpu_seconds(cluster);
    sleep_until(phases.calm.end.into()).await;
    let calm_cores = (cpu_seconds(cluster) - before) / half.as_secs_f64();
    let mut killed = 0;
    match args.rig.incident {
        Incident::Surge => {
            sleep_until(phases.storm.start.into()).await;
            killed = kill_a_third(cluster, trial).await?;
        }
        Incident::SlowNode => {
            sleep_until(phases.storm.start.into()).await;
            let _slow = cluster.nodes[writers].slow_down(SLOW_NODE_SPEED);
            sleep_until(phases.storm.end.into()).await;
        }
        Incident::ThrottledBucket => throttle(&bucket.control(), phases).await?,
        Incident::None => {}
    }
    let surviving_cores = cores_of(&cluster.nodes[..writers]) * (writers - killed) / writers;
    Ok(args.data.rate as f64 / calm_cores * surviving_cores as f64)
}

/// In proportion to the query nodes' cores, before any die. With no cores set aside it is as given.
fn crowd_for(cores: usize, whole: &CrowdArgs) -> CrowdArgs {
    let scaled = |count: usize| match cores {
        0 => count,
        _ => (count * cores).div_ceil(CORES_FOR_CROWD),
    };
    CrowdArgs {
        engineers: scaled(whole.engineers),
        dashboards: scaled(whole.dashboards),
        ..whole.clone()
    }
}

/// The writers come first, and then as many query nodes.
async fn start_nodes(args: &RigArgs, bucket: &s3::Server) -> Result<Cluster> {
    let mut cluster = Cluster::new(&args.binary, Store::s3(bucket.endpoint()))?;
    if let Some(logs) = &args.logs {
        cluster = cluster.keep_logs_in(logs)?;
    }
    let cores = match args.cores {
        0 => Vec::new(),
        count => rig::set_cores_aside(args.first_core, count)?,
    };
    let for_queries = cores.len().div_ceil(3).max(args.nodes);
    let (of_writers, of_queriers) = cores.split_at(cores.len().saturating_sub(for_queries));
    for (roles, cores) in [
        ("ingest,compact,catalog", of_writers),
        ("query", of_queriers),
    ] {
        ensure!(
            args.cores == 0 || cores.len() >= args.nodes,
            "--cores must be 0, or at least twice --nodes"
        );
        for node in 0..args.nodes {
            let mut spec = NodeSpec::new(roles)
                .flag("memory", args.memory.as_u64())
                .flag("cache-size", "512MiB");
            for (name, value) in rig::SHORT_LIFETIMES {
                spec = spec.flag(name, value);
            }
            (spec.flags).extend(args.flags.iter().map(|flag| format!("--{flag}")));
            let share = |node: usize| node * cores.len() / args.nodes;
            spec.cpus = cores[share(node)..share(node + 1)].into();
            cluster.add(spec)?;
        }
    }
    cluster.start_stopped().await?;
    Ok(cluster)
}

/// Counts the bucket's requests from now until the storm, and allows a share of that rate during it.
async fn throttle(bucket: &s3::Control, phases: &Phases) -> Result<()> {
    let (before, since) = (bucket.counters().await?, Instant::now());
    sleep_until(phases.storm.start.into()).await;
    let served = bucket.counters().await?.since(&before).sum(|_, _| true);
    let usual_rate = served.requests as f64 / since.elapsed().as_secs_f64();
    let (usual, allowed) = (bucket.conditions().await?, usual_rate * THROTTLED_SHARE);
    eprintln!("the bucket allows {allowed:.0} requests a second, of {usual_rate:.0}");
    let throttled = s3::Conditions {
        requests_per_second: Some(allowed as u32),
        ..usual.clone()
    };
    bucket.set_conditions(&throttled).await?;
    sleep_until(phases.storm.end.into()).await;
    bucket.set_conditions(&usual).await
}

/// Returns how many writers died. As many query nodes did.
async fn kill_a_third(cluster: &mut Cluster, trial: &Trial) -> Result<usize> {
    let writers = cluster.nodes.len() / 2;
    let leader = cluster.leader().await.context("no node leads")?;
    let victims = writers.div_ceil(3);
    for victim in 0..victims {
        trial.avoid(victim);
        cluster.nodes[(leader + victim) % writers].kill();
        cluster.nodes[writers + victim].kill();
    }
    Ok(victims)
}
