//! `stratum recover`: the catalog does the work, and this reads data files for it and reports.

use std::{fmt::Display, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use stratum_catalog::{CatalogError, DataFiles, Progress, Recovery, Result, Upload};
use stratum_format::FormatError;
use stratum_model::{Entry, Kind, ObjectName};
use stratum_store::{Store, without_echo};
use tokio::time::Instant;

use crate::flags::STORE_DEFAULT;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);
/// Bytes can be damaged on their way, too.
const ATTEMPTS: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The store. No node may be running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let (store, shown) = (Store::open(&args.store)?, Mutex::new(Instant::now()));
    let show = |progress| match progress {
        Progress::Listing => eprintln!("Listing the bucket."),
        Progress::Reading { files, of } => {
            let mut shown = shown.lock();
            if files == of || shown.elapsed() > PROGRESS_PERIOD {
                eprintln!("Read {files} of {of} uploads.");
                *shown = Instant::now();
            }
        }
        Progress::Writing => eprintln!("Writing the catalog."),
    };
    report(&stratum_catalog::recover(store.clone(), &Files(store), &show).await?);
    Ok(())
}

fn report(recovery: &Recovery) {
    let data = recovery
        .live
        .iter()
        .filter(|it| it.object.kind == Kind::Data);
    let (files, rows) = data.fold((0, 0), |(files, rows), it| (files + 1, rows + it.rows));
    let source = match recovery.checkpoint {
        Some(version) => format!("the checkpoint of snapshot {version} and the uploads since"),
        None => "the data files alone, as there is no checkpoint".into(),
    };
    println!(
        "Snapshot {}: {rows} records in {files} data files, from {source}.",
        recovery.version
    );
    if recovery.repeats > 0 {
        println!(
            "{} records had been uploaded twice, and are kept once.",
            recovery.repeats
        );
    }
    println!(
        "The retention is {}. If it was changed in the last minutes, set it again with `stratum retention`.",
        humantime::format_duration(recovery.retention)
    );
    if recovery.has_new_settings {
        println!(
            "The store's settings were lost too. The grace and the lifetimes are now the defaults."
        );
    }
    if let Some(folder) = &recovery.set_aside {
        println!("The old catalog is in {folder}/. Delete that once you are satisfied.");
    }
    list(
        "These files are kept, but may hold records that others hold too:",
        &recovery.doubtful,
    );
    list(
        "These are damaged, and left out. A data file's records are lost, and a file of ids lets retries be stored twice:",
        &recovery.damaged,
    );
    list(
        "These files are missing, and queries of their times will fail. If checkpoints/ came from an older copy, delete it and run this again:",
        &recovery.missing,
    );
    println!("The store can be served.");
}

fn list(heading: &str, objects: &[impl Display]) {
    if !objects.is_empty() {
        println!("{heading}");
        objects.iter().for_each(|object| println!("  {object}"));
    }
}

struct Files(Store);

fn unavailable(error: impl ToString) -> CatalogError {
    CatalogError::Unavailable(without_echo(&error.to_string()))
}

fn unusable(error: FormatError) -> CatalogError {
    CatalogError::Unusable(error.to_string())
}

impl Files {
    /// Of a file whose length is not known.
    async fn download(&self, file: &ObjectName) -> Result<Bytes> {
        let found = self.0.raw().head(&file.to_string().into()).await;
        let bytes = found.map_err(unavailable)?.size;
        self.0.get(file, bytes).await.map_err(unavailable)
    }
}

#[async_trait]
impl DataFiles for Files {
    async fn describe(&self, file: &ObjectName) -> Result<Option<Upload>> {
        for _ in 0..ATTEMPTS {
            match stratum_format::describe(file, &self.download(file).await?) {
                Ok(described) => {
                    let (entry, lineage) = (Arc::new(described.entry), described.lineage);
                    return Ok(Some(Upload { entry, lineage }));
                }
                Err(FormatError::Damaged { .. }) => {}
                Err(error) => return Err(unusable(error)),
            }
        }
        Ok(None)
    }

    async fn cut(&self, input: &Arc<Entry>, repeats: &[bool], output: ObjectName) -> Result<Entry> {
        let whole = self
            .0
            .get(&input.object, input.bytes)
            .await
            .map_err(unavailable)?;
        let file = stratum_format::without_repeats(input, &whole, repeats).map_err(unusable)?;
        let entry = file.entry(output);
        self.0
            .put(&entry.object, file.bytes)
            .await
            .map_err(unavailable)?;
        Ok(entry)
    }
}
