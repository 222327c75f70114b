//! `stratum verify`.

use std::{collections::HashSet, sync::Arc};

use anyhow::ensure;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_catalog::Snapshot;
use stratum_format::{Footer, FormatError, IndexFooter, RollupFooter, derived::verified};
use stratum_model::{Entry, Kind, Signal, TimeRange};
use stratum_store::{Store, StoreError};
use stratum_summary::SummaryFooter;
use tokio::sync::Semaphore;

use crate::{direct, flags::STORE_DEFAULT};

const FILES_AT_ONCE_MAX: usize = 32;
const BYTES_AT_ONCE_MAX: u32 = 512 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The store, whether or not any node is running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
    /// Has compactors build damaged indexes, rollups and summaries again. Data files are never
    /// touched
    #[arg(long)]
    repair: bool,
}

struct Damage {
    file: Arc<Entry>,
    problem: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let store = Store::open(&args.store)?;
    let current =
        async || direct::with_catalog(&store, async |catalog| catalog.snapshot(None).await).await;
    let snapshot = current().await?;
    let files = live_files(&snapshot);
    let mut damages = find_damage(&store, &files).await?;
    let bytes = ByteSize(files.iter().map(|file| file.bytes).sum());
    let [data, indexes, rollups, summaries] =
        Kind::ALL.map(|kind| files.iter().filter(|file| file.object.kind == kind).count());
    println!(
        "Snapshot {}: {data} data files, {indexes} indexes and {rollups} rollups, with {summaries} summaries: {bytes}.",
        snapshot.version()
    );

    if !damages.is_empty() {
        // A long check outlives its snapshot, whose replaced files are then rightly deleted.
        let still_live: HashSet<_> = live_files(&current().await?)
            .iter()
            .map(|file| file.object.clone())
            .collect();
        let replaced = damages
            .extract_if(.., |damage| !still_live.contains(&damage.file.object))
            .count();
        if replaced > 0 {
            println!(
                "{replaced} were replaced meanwhile. What replaced them has not been checked."
            );
        }
    }
    let mut left = 0;
    for Damage { file, problem } in &damages {
        println!("{problem}");
        if file.object.kind == Kind::Data {
            let TimeRange { min, max } = file.times.hull();
            let [from, to] = [min, max].map(chrono::DateTime::from_timestamp_nanos);
            println!(
                "  It holds {} rows of {:?}, from {from} to {to}.",
                file.rows, file.signal
            );
            left += 1;
        } else if args.repair {
            direct::with_catalog(&store, async |catalog| catalog.rederive(file).await).await?;
            println!("  A compactor will build it again.");
        } else {
            println!("  No rows are lost: run this with --repair to have it built again.");
            left += 1;
        }
    }
    ensure!(left == 0, "damaged or missing files: {left}");
    println!(
        "No damage{}.",
        if damages.is_empty() { "" } else { " is left" }
    );
    Ok(())
}

fn live_files(snapshot: &Snapshot) -> Vec<Arc<Entry>> {
    let streams = snapshot
        .tenants()
        .flat_map(|tenant| Signal::ALL.map(|signal| (tenant, signal)));
    let file_index =
        streams.flat_map(|(tenant, signal)| Kind::ALL.map(|kind| (tenant, signal, kind)));
    file_index
        .flat_map(|(tenant, signal, kind)| snapshot.entries(tenant, signal, kind, TimeRange::ALL))
        .collect()
}

/// An outage, or a file of a newer release, says nothing about damage and ends the search.
async fn find_damage(store: &Store, files: &[Arc<Entry>]) -> anyhow::Result<Vec<Damage>> {
    let memory = Semaphore::new(BYTES_AT_ONCE_MAX as usize);
    let check = async |file: &Arc<Entry>| {
        let _held = memory
            .acquire_many(file.bytes.min(BYTES_AT_ONCE_MAX.into()) as u32)
            .await?;
        let problem = match store
            .get(&file.object, file.bytes)
            .await
            .map(|bytes| check_object(file, &bytes))
        {
            Ok(Ok(())) => return anyhow::Ok(None),
            Ok(Err(FormatError::Damaged { object, reason })) => {
                format!("{object} is damaged: {reason}")
            }
            Err(error @ (StoreError::Missing(_) | StoreError::Damaged(_))) => error.to_string(),
            Ok(Err(error)) => return Err(error.into()),
            Err(error) => return Err(error.into()),
        };
        Ok(Some(Damage {
            file: file.clone(),
            problem,
        }))
    };
    let outcomes = stream::iter(files)
        .map(check)
        .buffer_unordered(FILES_AT_ONCE_MAX);
    outcomes
        .try_filter_map(async |damage| Ok(damage))
        .try_collect()
        .await
}

/// Every byte that Stratum reads is under a checksum. Parquet's footer, which is there for other
/// readers, is not.
fn check_object(entry: &Entry, whole: &bytes::Bytes) -> Result<(), FormatError> {
    let footer = verified(&entry.object, whole, entry.footer)?;
    let extents: Vec<_> = match entry.object.kind {
        Kind::Data => Footer::decode(entry, &footer)?.all_extents().collect(),
        Kind::Index => IndexFooter::decode(entry, &footer)?.all_extents().collect(),
        Kind::Rollup => RollupFooter::decode(entry, &footer)?
            .blocks()
            .iter()
            .map(|block| block.extent)
            .collect(),
        Kind::Summary => SummaryFooter::decode(entry, &footer)?.extents().collect(),
    };
    extents
        .into_iter()
        .try_for_each(|extent| verified(&entry.object, whole, extent).map(drop))
}
