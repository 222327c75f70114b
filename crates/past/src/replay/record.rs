//! Sends live records through a real cluster, and keeps what it makes of them.
//!
//! The nodes are those that the true rate needs, whatever the machine has. In slow motion each of
//! their threads gets a fraction of a core, so a merge takes as long by their clocks as it would on a
//! core of its own. Only the leader computes at full speed: its work on ids would otherwise set the rate.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::{Itertools, iproduct};
use stratum_catalog::{Catalog, Config};
use stratum_lab::bench::{self, p50_and_p99};
use stratum_lab::cluster::{Cluster, NodeSpec, Store};
use stratum_lab::kestrel::{self, Profile, Stream};
use stratum_lab::load::{self, Exporter, Ledger, Receipt};
use stratum_lab::s3;
use stratum_model::{Entry, Kind, ObjectName, SECOND, Signal, Tenant, TimeRange, nanos};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::tape::{Request, Step, Tape, Traffic};
use crate::month::END;
use crate::{clock, visitor};

/// Half as many cores again as ingesting, merging and summarizing take.
const RECORDS_PER_WRITER_CORE: f64 = 22_000.0;
const WRITER_CORES_MAX: f64 = 8.0;
/// Of the writers, the leader, the generator and the bucket together.
const CPU_SECONDS_PER_RECORD: f64 = 30e-6;
/// Beyond this, threads would wait for cores.
const MACHINE_LOAD_MAX: f64 = 0.75;
/// The bucket is in memory, so above this rate replaced files must go soon.
const SHORT_LIVED_ABOVE: f64 = 50_000.0;
const LIFETIMES: [(&str, &str); 3] = [
    ("snapshot-lifetime", "5s"),
    ("query-timeout-max", "10s"),
    ("stale-limit", "5s"),
];
/// Between two looks at the catalog, each of which also takes a read of the lease.
const PAUSE: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug)]
pub struct Recording {
    pub profile: Profile,
    pub seed: u64,
    /// What happens in this time becomes one step.
    pub lead_in: Duration,
    /// With the lead-in.
    pub length: Duration,
}

/// How many times slower than life this machine can record, in halves.
pub fn slowdown_for(profile: Profile) -> Result<f64> {
    let cores = std::thread::available_parallelism()?.get() as f64 * MACHINE_LOAD_MAX;
    let needed = profile.true_rate() * CPU_SECONDS_PER_RECORD / cores;
    Ok(((needed * 2.0).ceil() / 2.0).max(1.0))
}

/// Writes a tape into the empty `folder`. It runs in a stage.
pub async fn record(recording: Recording, binary: &Path, folder: &Path) -> Result<()> {
    let rate = recording.profile.true_rate();
    clock::set(END - 60 * SECOND)?;
    let bucket = Arc::new(s3::Server::start(s3::Config {
        threads: 8,
        // Otherwise the leader's uploads of ids set the pace, and not the senders.
        conditions: s3::Conditions {
            spares_control_objects: true,
            ..s3::Conditions::cloud()
        },
        ..s3::Config::default()
    })?);
    let mut cluster = Cluster::start(binary, Store::s3(bucket.endpoint()), nodes(rate)?).await?;
    // However long that took, they start again in time for the first record.
    futures::future::try_join_all(cluster.nodes.iter_mut().map(|it| it.terminate())).await?;
    clock::set(END - 4 * SECOND)?;
    cluster.start_stopped().await?;
    let catalog = visitor::join(&bucket, Config::default()).await?;

    let stream = Stream::live(recording.seed, rate as u64, END).of(recording.profile);
    let stream = stream.cut(stream.slice_at(END + nanos(recording.length)) + 1);
    let exporter = Exporter::new(&cluster.fleet("ingest"), false);
    let (ledger, all_acked) = (Ledger::default(), CancellationToken::new());
    let sending = async {
        load::live(&exporter, &stream, &ledger, &CancellationToken::new()).await?;
        all_acked.cancel();
        anyhow::Ok(())
    };
    let (to_keep, mut objects) = mpsc::unbounded_channel();
    let (source, target) = (bucket.clone(), folder.to_owned());
    let keeping = tokio::task::spawn_blocking(move || {
        while let Some(chore) = objects.blocking_recv() {
            keep(&source, &target, chore)?;
        }
        anyhow::Ok(())
    });
    let watching = watch(&catalog, recording.lead_in, to_keep, &all_acked);
    let ((), (steps, looks)) = tokio::try_join!(sending, watching)?;
    keeping.await??;
    for node in &mut cluster.nodes {
        if let Some(status) = node.exit_status() {
            bail!("a node ended ({status}):\n{}", node.log_tail());
        }
    }
    let cpu_micros = cluster.cpu_seconds() * 1e6 / stream.records as f64;
    eprintln!(
        "recorded {} records at {cpu_micros:.1} µs of CPU each",
        stream.records
    );

    let flushed = steps.iter().flat_map(|step| &step.flushed);
    let rows: u64 = flushed.map(|entry| entry.rows).sum();
    ensure!(
        rows == stream.records,
        "{} records were acked, but the flushed files that were seen have {rows}",
        stream.records
    );
    let traffic = traffic(stream, &ledger, &looks);
    let folder = folder.to_owned();
    Tape {
        folder,
        steps,
        traffic,
    }
    .write()
}

/// A leader, and writers that each see as many cores as they would have.
fn nodes(rate: f64) -> Result<Vec<NodeSpec>> {
    let cores = (rate / RECORDS_PER_WRITER_CORE).ceil();
    let writers = (cores / WRITER_CORES_MAX).ceil().max(2.0);
    let cores_each = (cores / writers).ceil().max(2.0) as usize;
    let mut cores = bench::listed(&bench::own_cores()?).into_iter().cycle();
    let writer = |_| NodeSpec {
        cpus: cores.by_ref().take(cores_each).collect(),
        ..(NodeSpec::new("ingest,compact").flag("memory", "8GiB")).env(clock::SLOW_THREADS, "1")
    };
    let leader = NodeSpec::new("catalog").flag("memory", "12GiB");
    let short_lived = |spec| {
        let flags = LIFETIMES.into_iter().filter(|_| rate > SHORT_LIVED_ABOVE);
        flags.fold(spec, |spec: NodeSpec, (name, value)| spec.flag(name, value))
    };
    let all = (0..writers as usize).map(writer).chain([leader]);
    Ok(all.map(short_lived).collect())
}

enum Chore {
    Keep(ObjectName),
    Forget(ObjectName),
}

fn keep(bucket: &s3::Server, folder: &Path, chore: Chore) -> Result<()> {
    match chore {
        Chore::Keep(object) => {
            let mut file = File::create(Tape::file_of(folder, &object))?;
            let pieces = bucket.read(&visitor::path_of(&object))?;
            Ok(pieces.iter().try_for_each(|piece| file.write_all(piece))?)
        }
        Chore::Forget(object) => Ok(fs::remove_file(Tape::file_of(folder, &object))?),
    }
}

/// One confirmed snapshot: it has all that was acked before it was asked for, and nothing that was
/// sent after it was seen.
struct Look {
    asked: Instant,
    seen: Instant,
    /// The step that ends with it.
    step: usize,
}

/// Follows the catalog until a look that begins after `all_acked`.
async fn watch(
    catalog: &Catalog,
    lead_in: Duration,
    chores: mpsc::UnboundedSender<Chore>,
    all_acked: &CancellationToken,
) -> Result<(Vec<Step>, Vec<Look>)> {
    let (mut steps, mut looks) = (vec![Step::default()], Vec::new());
    let (mut known, mut number) = (HashMap::<ObjectName, Arc<Entry>>::new(), None);
    let tenant = Tenant::default();
    loop {
        let (is_last, asked) = (all_acked.is_cancelled(), Instant::now());
        let snapshot = catalog.fresh_snapshot().await?;
        let (seen, time) = (Instant::now(), kestrel::now());
        let live = iproduct!(Signal::ALL, Kind::ALL)
            .flat_map(|(signal, kind)| snapshot.entries(&tenant, signal, kind, TimeRange::ALL));
        let live: HashMap<_, _> = live.map(|it| (it.object.clone(), it)).collect();
        // A flushed file may come and go between two looks.
        let arrivals = match number.replace(snapshot.number()) {
            Some(after) => catalog.arrivals(after, number).await?,
            None => snapshot.clone(),
        };
        let flushed = Signal::ALL.into_iter();
        let flushed = flushed.flat_map(|it| arrivals.uncovered(&tenant, it, TimeRange::ALL));
        let flushed = flushed.collect_vec();
        let mut new_objects = flushed.iter().map(|it| it.object.clone()).collect_vec();
        known.extend(flushed.iter().map(|it| (it.object.clone(), it.clone())));
        new_objects.extend(live.keys().filter(|it| !known.contains_key(it)).cloned());
        let missing_from = |these: &HashMap<_, Arc<Entry>>, others: &HashMap<_, Arc<Entry>>| {
            let missing = (these.values()).filter(|it| others.get(&it.object) != Some(it));
            missing.map(|it| Entry::clone(it)).collect()
        };
        let step = Step {
            time,
            flushed: flushed.iter().map(|it| Entry::clone(it)).collect(),
            removed: missing_from(&known, &live),
            added: missing_from(&live, &known),
        };
        let mut todo = new_objects.into_iter().map(Chore::Keep).collect_vec();
        if time <= END + nanos(lead_in) {
            // What compactors make and replace within the first step is never played.
            let flushed: HashSet<_> = (steps[0].flushed.iter().chain(&step.flushed))
                .map(|it| &it.object)
                .collect();
            let gone = step.removed.iter().map(|it| &it.object);
            let gone = gone.filter(|it| !live.contains_key(it) && !flushed.contains(it));
            todo.extend(gone.cloned().map(Chore::Forget));
            steps[0].absorb(step);
        } else if step
            != (Step {
                time,
                ..Step::default()
            })
        {
            steps.push(step);
        }
        let step = steps.len() - 1;
        looks.push(Look { asked, seen, step });
        // If the keeper has failed, its own error says why.
        let is_kept = todo.into_iter().all(|chore| chores.send(chore).is_ok());
        if is_last || !is_kept {
            return Ok((steps, looks));
        }
        known = live;
        tokio::time::sleep(PAUSE).await;
    }
}

fn traffic(stream: Stream, ledger: &Ledger, looks: &[Look]) -> Traffic {
    let request = |receipt: Receipt| Request {
        records: receipt.records,
        first: looks[looks.partition_point(|it| it.seen < receipt.sent)].step,
        last: looks[looks.partition_point(|it| it.asked <= receipt.acked)].step,
    };
    let receipts = ledger.receipts();
    let all = receipts.iter().flatten().flatten();
    let (p50, p99) = p50_and_p99(all.map(|it| (it.acked - it.due).as_secs_f64() * 1e3));
    let of_slice = |parts: &[Option<Receipt>; _]| parts.map(|part| part.map(request));
    Traffic {
        stream,
        requests: receipts.iter().map(of_slice).collect(),
        ack_p50_ms: p50.0,
        ack_p99_ms: p99.0,
    }
}
