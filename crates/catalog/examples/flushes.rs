//! Flushes as ingesters do, but with files that have only ids, so that a few cores can fill the catalog.
//!
//! ```text
//! flushes STORE RECORDS_PER_SECOND FILES_PER_SECOND SECONDS
//! ```
//!
//! For each flush it prints when it was due and when it ended, in Unix seconds, and how many records it stored.
//! Then it asks about a sample of them again, and fails unless all their ids are known. `bench/registrars.py` runs it.
#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::{
    error::Error,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_catalog::{Catalog, CommitOutcome, Config};
use stratum_dedup::{FileIds, Id, IdKind, Ids, Known, Receipt, Selection};
use stratum_format::{RowsBuilder, encode_flush};
use stratum_model::{HOUR, Kind, Lineage, Log, MINUTE, Nanos, Origin, SECOND, Signal, Tenant};
use stratum_store::Store;
use tokio_util::sync::CancellationToken;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const BLOCK_RECORDS: i64 = 40;
const REQUEST_BLOCKS: usize = 100;
/// Of the offered load, as much as may be under way. Later flushes wait, and that counts.
const SECONDS_IN_FLIGHT_MAX: i64 = 4;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [store, rate, files, seconds] = &arguments[..] else {
        return Err("see the top of flushes.rs".into());
    };
    let [rate, files, seconds]: [i64; 3] = [rate.parse()?, files.parse()?, seconds.parse()?];
    let (store, config) = (
        Store::open(store)?,
        Config {
            may_lead: false,
            holds_files: false,
            ..Config::default()
        },
    );
    let catalog = Catalog::start(store.clone(), config, CancellationToken::new()).await?;
    catalog.ready().await;

    let (began, records) = (now(), rate / files);
    let times = (0..files * seconds).map(|number| began + number * SECOND / files);
    let start = |due| tokio::spawn(flush(catalog.clone(), store.clone(), due, records));
    let mut flushes = stream::iter(times.clone())
        .map(start)
        .buffer_unordered((files * SECONDS_IN_FLIGHT_MAX) as usize);
    while let Some(flushed) = flushes.try_next().await? {
        flushed?;
    }
    let check = async |due| {
        let ids = batch(due, records);
        match ask(&catalog, &ids).await.stored.len() == ids.len() {
            true => Ok(()),
            false => Err("stored ids have been forgotten".into()),
        }
    };
    let sample = stream::iter(times.step_by((files as usize).div_ceil(4)));
    sample.map(check).buffer_unordered(8).try_collect().await
}

fn now() -> Nanos {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Nanos
}

async fn ask(catalog: &Catalog, ids: &Arc<Ids>) -> Known {
    let holder = catalog.new_holder();
    loop {
        match catalog
            .hold(holder.clone(), ids.clone(), Duration::from_secs(4))
            .await
        {
            Ok(known) => return known,
            Err(_) => tokio::time::sleep(Duration::from_millis(80)).await,
        }
    }
}

async fn flush(catalog: Catalog, store: Store, due: Nanos, records: i64) -> Result<()> {
    tokio::time::sleep(Duration::from_nanos((due - now()).max(0) as u64)).await;
    let ids = batch(due, records);
    let outcome = loop {
        let name = catalog.new_object(&Tenant::default(), Kind::Data)?;
        ask(&catalog, &ids).await;
        let selection = Selection {
            found: Ids::default(),
            ids: ids.clone(),
            kept_rows: Vec::new(),
            equal_rows: Vec::new(),
            dropped_rows: Vec::new(),
        };
        let lineage = Lineage {
            ids: stratum_wire::encode(&FileIds::of(&[], &selection, None)).into(),
            ..Lineage::default()
        };
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.set_origin(&Origin::default());
        rows.push_log(&Log {
            time: due,
            ..Log::default()
        });
        let file = encode_flush(&[rows.finish()], &lineage, true, None)?;
        let entry = file.entry(name);
        store.put(&entry.object, file.bytes).await?;
        match catalog
            .commit_unless(entry, None, ids.clone(), true, || false)
            .await
        {
            Ok(CommitOutcome::Withdrawn) => {}
            outcome => break outcome,
        }
    };
    let stored = records * i64::from(matches!(outcome, Ok(CommitOutcome::Committed(_))));
    println!("{:.3} {:.3} {stored}", due as f64 / 1e9, now() as f64 / 1e9);
    Ok(())
}

/// The ids of the batch that is `due` then. A block covers a second. One in a hundred is up to three hours
/// late, and one in a thousand up to ten minutes early.
fn batch(due: Nanos, records: i64) -> Arc<Ids> {
    let mut random = SmallRng::seed_from_u64(due as u64);
    let mut items = <[Vec<_>; 3]>::default();
    for block in 0..(records / BLOCK_RECORDS) as usize {
        let ages = match random.random_range(0..1000) {
            0 => -10 * MINUTE..0,
            1..=10 => 0..3 * HOUR,
            _ => 0..SECOND,
        };
        let newest_row = due - random.random_range(ages);
        let receipt = Receipt {
            oldest_row: newest_row - SECOND,
            newest_row,
            ..Receipt::default()
        };
        let mut add = |kind: IdKind, time| {
            let id = Id {
                time,
                hash: random.random(),
            };
            items[kind as usize].push((id, kind.has_receipts().then_some(receipt)));
        };
        if block % REQUEST_BLOCKS == 0 {
            add(IdKind::Request, newest_row);
        }
        add(IdKind::Block, newest_row >> 26);
        for record in 1..BLOCK_RECORDS {
            add(
                IdKind::Record,
                (newest_row - record * SECOND / BLOCK_RECORDS) >> 26,
            );
        }
    }
    let mut ids = Ids::from_fn(|kind| items[kind as usize].drain(..).collect());
    ids.lasting = Some(Default::default());
    Arc::new(ids)
}
