//! `stratum backup`: the catalog decides what to copy, and this copies files for it and reports.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytesize::ByteSize;
use parking_lot::Mutex;
use stratum_catalog::{
    Backup, BackupProgress, CatalogError, FileCopier, Ids, check_backup_is_outside,
};
use stratum_model::{Entry, ObjectName};
use stratum_store::{Store, without_echo};

use super::sound_files::{Fetched, SoundFiles};
use crate::flags::STORE_DEFAULT;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// The store, whether or not any node is running on it. It is only read
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
    /// Where the backup goes: an empty folder or prefix, or the last backup of this store
    #[arg(long, value_name = "URL")]
    to: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let store = Store::open_existing(&args.store)?;
    check_backup_is_outside(&args.store, &args.to)?;
    let target = Store::open(&args.to)?;
    let shown = Mutex::new(None::<Instant>);
    let show = |progress: BackupProgress| {
        let mut shown = shown.lock();
        if shown.is_none_or(|it| it.elapsed() >= PROGRESS_PERIOD) {
            let [bytes, of] = [progress.bytes, progress.of_bytes].map(ByteSize);
            eprintln!(
                "The backup has {bytes} of the {of} of snapshot {}.",
                progress.snapshot
            );
            *shown = Some(Instant::now());
        }
    };
    let files = Files {
        source: SoundFiles::new(store.clone()),
        store: store.clone(),
        target: target.clone(),
    };
    let backup = stratum_catalog::back_up(store, target, &files, &show).await?;
    report(&backup);
    Ok(())
}

fn report(backup: &Backup) {
    for path in &backup.kept {
        println!(
            "{path} is missing or damaged in the store, so the backup keeps its own copy: see docs/backup.md."
        );
    }
    for object in &backup.left_out {
        println!(
            "{object} is missing or damaged in the store, and is left out. No rows are lost: `stratum verify --repair` has it built again."
        );
    }
    println!(
        "Backed up snapshot {}: {} records, {}. Copied {} objects, {}, and deleted {} files that it no longer needs.",
        backup.snapshot,
        backup.rows,
        ByteSize(backup.bytes),
        backup.copied_objects,
        ByteSize(backup.copied_bytes),
        backup.deleted_files,
    );
}

struct Files {
    source: SoundFiles,
    store: Store,
    target: Store,
}

#[async_trait]
impl FileCopier for Files {
    async fn copy(&self, file: &Arc<Entry>) -> Result<bool, CatalogError> {
        let copy = async {
            let Fetched::Sound(whole, _room) = self.source.fetch(file).await? else {
                return Ok(false);
            };
            self.target.put(&file.object, whole).await?;
            anyhow::Ok(true)
        };
        copy.await.map_err(unavailable)
    }

    async fn adoptable(&self, file: &ObjectName) -> Result<Option<(Entry, Ids)>, CatalogError> {
        (stratum_ingest::adoptable(&self.store, file).await).map_err(unavailable)
    }
}

fn unavailable(error: impl ToString) -> CatalogError {
    CatalogError::Unavailable(without_echo(&error.to_string()))
}
