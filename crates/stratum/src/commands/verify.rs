//! `stratum verify`.
//!
//! Files are checked in the order of their newest times, so one time says how far a check has got,
//! and `--from` carries on from there. A large store takes longer than a snapshot lasts, so the
//! list of files is fetched anew every few minutes. What a merge has made of unchecked files by then
//! is still ahead.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, stream};
use stratum_catalog::{Catalog, Snapshot};
use stratum_compact::check_object;
use stratum_model::{Entry, Kind, Nanos, ObjectName, Signal, TimeRange, nanos};
use stratum_search::{format_time, parse_time};
use stratum_store::{Store, StoreError, StoreFolder};

use super::{
    direct,
    sound_files::{Fetched, SoundFiles},
};
use crate::flags::STORE_DEFAULT;

const FILES_AT_ONCE_MAX: usize = 32;
const ROUND: Duration = Duration::from_secs(300);
const PROGRESS_PERIOD: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The store, whether or not any node is running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
    /// Has compactors build damaged indexes, rollups and summaries again. Data files are never
    /// touched
    #[arg(long)]
    repair: bool,
    /// Only files with records from this time on, such as now-2h or 2026-03-01T12:00:00Z. A check
    /// that was cut short says which time carries it on
    #[arg(long, value_name = "TIME", value_parser = time)]
    from: Option<Nanos>,
    /// Only files with records before this time. Ranges can be checked side by side
    #[arg(long, value_name = "TIME", value_parser = time)]
    to: Option<Nanos>,
}

fn time(text: &str) -> anyhow::Result<Nanos> {
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH)?;
    parse_time(text, nanos(now)).context("write it as now-2h or 2026-03-01T12:00:00Z")
}

struct Damage {
    file: Arc<Entry>,
    problem: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let store = Store::open_existing(&args.store)?;
    let times = TimeRange {
        min: args.from.unwrap_or(Nanos::MIN),
        max: args.to.map_or(Nanos::MAX, |to| to - 1),
    };
    ensure!(!times.is_empty(), "--from must be before --to");
    let (snapshot, mut files) = current_files(&store, times).await?;
    let bytes = ByteSize(files.iter().map(|file| file.bytes).sum());
    let [data, indexes, rollups, summaries, timelines] =
        Kind::ALL.map(|kind| files.iter().filter(|file| file.object.kind == kind).count());
    let timelines = match timelines {
        0 => String::new(),
        count => format!(" and {count} timelines"),
    };
    println!(
        "Snapshot {}: {data} data files, {indexes} indexes and {rollups} rollups, with {summaries} summaries{timelines}: {bytes}.",
        snapshot.number()
    );

    let mut progress = Progress {
        done: 0,
        total: bytes,
        shown: Instant::now(),
    };
    // Otherwise it would chase the writes for ever.
    let end = files.last().map(|file| place(file));
    // Each round that ends in repairs may take the lead.
    let patience = if args.repair { ROUND } else { PROGRESS_PERIOD };
    let (mut found, mut left) = (0, 0);
    while !files.is_empty() {
        let (checked, mut damages, outcome) =
            check_round(&store, &files, patience, &mut progress).await;
        let next = files.get(checked).map(|file| place(file));
        files.clear();
        if !damages.is_empty() || outcome.is_ok() && next.is_some() {
            files = current_files(&store, times).await?.1;
            forget_replaced(&mut damages, &files);
        }
        found += damages.len();
        left += report(&store, &damages, args.repair).await?;
        let Some(next) = next else { break };
        outcome.with_context(|| format!("to carry on, add --from {}", resuming_at(next.0)))?;
        files.retain(|file| place(file) >= next && Some(place(file)) <= end);
    }
    // Ids belong to no times. Of ranges that are checked side by side, the last takes them.
    for problem in stratum_catalog::verify_unlisted(store, args.to.is_none()).await? {
        println!("{problem}");
        left += 1;
    }
    ensure!(left == 0, "damaged or missing files: {left}");
    println!("No damage{}.", if found == 0 { "" } else { " is left" });
    Ok(())
}

fn place(file: &Entry) -> (Nanos, ObjectName) {
    (file.times.hull().max, file.object.clone())
}

fn resuming_at(time: Nanos) -> String {
    format_time(time.max(0))
}

/// The current snapshot, and the files that the bucket must have for it. Any others are checked here.
async fn current_files(
    store: &Store,
    times: TimeRange,
) -> anyhow::Result<(Snapshot, Vec<Arc<Entry>>)> {
    let (snapshot, only_logged) = Catalog::inspect(store).await?;
    let mut files = live_files(&snapshot, times);
    for file in files.extract_if(.., |it| only_logged.contains_key(&it.object)) {
        check_object(&file, &only_logged[&file.object])?;
        println!(
            "{} is sound, and so far only in catalog/. A leader will upload it.",
            file.object
        );
    }
    Ok((snapshot, files))
}

/// In the order of their places.
fn live_files(snapshot: &Snapshot, times: TimeRange) -> Vec<Arc<Entry>> {
    let streams = snapshot
        .tenants()
        .flat_map(|tenant| Signal::ALL.map(|signal| (tenant, signal)));
    let entry_sets =
        streams.flat_map(|(tenant, signal)| Kind::LISTED.map(|kind| (tenant, signal, kind)));
    let mut files: Vec<_> = entry_sets
        .flat_map(|(tenant, signal, kind)| snapshot.entries(tenant, signal, kind, times))
        .collect();
    files.sort_by_cached_key(|file| place(file));
    files
}

/// A round may outlive its snapshot, whose replaced files are then rightly deleted.
fn forget_replaced(damages: &mut Vec<Damage>, live: &[Arc<Entry>]) {
    let live: HashSet<_> = live.iter().map(|file| &file.object).collect();
    let replaced = damages.extract_if(.., |damage| !live.contains(&damage.file.object));
    if let replaced @ 1.. = replaced.count() {
        println!("{replaced} were replaced meanwhile. What replaced them may not be checked.");
    }
}

/// Returns how many will not be repaired.
async fn report(store: &Store, damages: &[Damage], repair: bool) -> anyhow::Result<usize> {
    let (repairs, left): (Vec<_>, Vec<_>) = (damages.iter())
        .partition(|damage| repair && StoreFolder::of_kind(damage.file.object.kind).is_derived());
    for Damage { file, problem } in &left {
        println!("{problem}");
        if file.object.kind == Kind::Data {
            let TimeRange { min, max } = file.times.hull();
            let [from, to] = [min, max].map(chrono::DateTime::from_timestamp_nanos);
            println!(
                "  It holds {} rows of {:?}, from {from} to {to}.",
                file.rows, file.signal
            );
        } else if file.object.kind == Kind::Tombstones {
            println!(
                "  It keeps {} purged rows from coming back. Put it back from a backup.",
                file.rows
            );
        } else {
            println!("  No rows are lost: run this with --repair to have it built again.");
        }
    }
    if !repairs.is_empty() {
        let repair_all = async |catalog: &Catalog| {
            for Damage { file, problem } in &repairs {
                println!("{problem}");
                catalog.rederive(file).await?;
                match file.object.kind {
                    Kind::Timeline => {
                        println!("  It was dropped, since queries can do without it.")
                    }
                    _ => println!("  A compactor will build it again."),
                }
            }
            Ok(())
        };
        (direct::with_catalog(store, repair_all).await)
            .with_context(|| format!("repairing {} damaged objects", repairs.len()))?;
    }
    Ok(left.len())
}

struct Progress {
    done: u64,
    total: ByteSize,
    shown: Instant,
}

impl Progress {
    /// All before `file` have been checked, and their damage reported.
    fn show(&mut self, file: &Entry) {
        if self.shown.elapsed() >= PROGRESS_PERIOD {
            self.shown = Instant::now();
            eprintln!(
                "{} of {} checked. To carry on from here: --from {}",
                ByteSize(self.done),
                self.total,
                resuming_at(place(file).0)
            );
        }
    }
}

/// Checks files in order for up to a round, or for `patience` if any is damaged. Returns how many,
/// and the damaged ones.
///
/// An outage, or a file of a newer release, says nothing about damage, and ends it with an error.
async fn check_round(
    store: &Store,
    files: &[Arc<Entry>],
    patience: Duration,
    progress: &mut Progress,
) -> (usize, Vec<Damage>, anyhow::Result<()>) {
    let sound_files = SoundFiles::new(store.clone());
    let check = async |file: &Arc<Entry>| problem_of(store, file, &sound_files).await;
    let mut outcomes = stream::iter(files).map(check).buffered(FILES_AT_ONCE_MAX);
    let (started, mut checked, mut damages) = (Instant::now(), 0, Vec::new());
    while let Some(outcome) = outcomes.next().await {
        let file = files[checked].clone();
        progress.show(damages.first().map_or(&file, |it: &Damage| &it.file));
        progress.done += file.bytes;
        match outcome {
            Ok(problem) => damages.extend(problem.map(|problem| Damage { file, problem })),
            Err(error) => return (checked, damages, Err(error)),
        }
        checked += 1;
        // Damage is reported between rounds.
        let lasts = if damages.is_empty() { ROUND } else { patience };
        if started.elapsed() >= lasts {
            break;
        }
    }
    (checked, damages, Ok(()))
}

async fn problem_of(
    store: &Store,
    file: &Arc<Entry>,
    sound_files: &SoundFiles,
) -> anyhow::Result<Option<String>> {
    match sound_files.fetch(file).await? {
        Fetched::Sound(..) => surplus_of(store, file).await,
        Fetched::Unsound(problem) => Ok(Some(problem)),
    }
}

/// Queries read no further than the catalog says. Other readers of Parquet begin at the end.
async fn surplus_of(store: &Store, file: &Entry) -> anyhow::Result<Option<String>> {
    let Entry { object, bytes, .. } = file;
    let surplus = match store.head(object).await {
        Err(error @ StoreError::Missing(_)) => return Ok(Some(error.to_string())),
        found => found?.bytes.saturating_sub(*bytes),
    };
    Ok((surplus > 0).then(|| {
        format!(
            "{object} is damaged: its first {bytes} bytes are sound, but {surplus} more follow them"
        )
    }))
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Log, Origin, Tenant, Version};
    use stratum_store::faulty::{Fault, FaultyStore};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_that_were_spoilt_on_their_way_are_not_damage() {
        let bucket = Arc::new(FaultyStore::default());
        let store = Store::from_object_store(bucket.clone());
        let sound_files = SoundFiles::new(store.clone());
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.set_origin(&Origin::default());
        rows.push_log(&Log::default());
        let file = encode_file(&[rows.finish()]).unwrap();
        let entry = Arc::new(file.entry(ObjectName {
            tenant: Tenant::default(),
            kind: Kind::Data,
            began: Version(1),
            unique: 1,
        }));
        store.put(&entry.object, file.bytes).await.unwrap();
        for (spoilt, is_damaged) in [(1, false), (2, false), (3, true)] {
            bucket.inject(repeat_n(Fault::Blank, spoilt));
            let problem = problem_of(&store, &entry, &sound_files).await.unwrap();
            assert_eq!(problem.is_some(), is_damaged, "{problem:?}");
        }
    }
}
