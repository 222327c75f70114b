//! `stratum recover`: the catalog does the work, and this reads data files for it and reports.

use std::{collections::HashMap, fmt::Display, process::ExitCode, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use parking_lot::Mutex;
use stratum_catalog::{
    CatalogError, DataFiles, Equality, Ids, InDoubt, Lineages, Opened, Progress, Recovery, Result,
    StoredRowIds, Upload,
};
use stratum_format::{
    EqualRows, FormatError, Likeness, Restored, Row, RowHashes, verify_checksums,
};
use stratum_model::{Entry, Extent, Kind, ObjectName, TimeRange};
use stratum_store::{Reads, Store, without_echo};
use tokio::time::Instant;

use crate::flags::STORE_DEFAULT;

const PROGRESS_PERIOD: Duration = Duration::from_secs(2);
/// Bytes can be damaged on their way, too.
const ATTEMPTS: usize = 3;
/// Of the files with which others are compared, so that each is read once. They take 128 MiB.
const HASHED_ROWS_MAX: u64 = 1 << 23;
/// A file with more rows is compared in several passes, each of which takes up to 100 bytes a row.
const SHARE_ROWS: u64 = 1 << 23;
const COMPARED_AT_ONCE_MAX: usize = 8;
const KNOWN_BY_ROWS: &str = "Records that are sent again are known by their rows instead, but a log that has no time of its own may be stored twice.";
/// The store can be served, but may lack records, hold some twice, or hold purged ones.
const EXIT_IN_DOUBT: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// The store. No node may be running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
    /// Goes on even if data files, tombstones, checkpoints or commits/ are lost too, and keeps every record that
    /// any sound file holds. If some may then be missing or there twice, it exits with 3
    #[arg(long)]
    keep_all: bool,
    /// Reads only the data files of about the last quarter of an hour, for a store that is too large
    /// to download. Damage inside an older one then goes unnoticed
    #[arg(long, conflicts_with = "keep_all")]
    recent_only: bool,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (store, shown) = (
        Store::open_existing(&args.store)?,
        Mutex::new(Instant::now()),
    );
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
        Progress::Hashing { files } => {
            eprintln!("Reading {files} data files, to know their records if those are sent again.")
        }
        Progress::CopyingIds { segments } => eprintln!(
            "The catalog is written. Copying {segments} files of ids that have lost a copy. If that takes too long, interrupt it and start the nodes: the leader goes on with it."
        ),
    };
    let in_doubt = match args.keep_all {
        true => InDoubt::KeepAll,
        false if args.recent_only => InDoubt::StopOnRecentFiles,
        false => InDoubt::Stop,
    };
    let files = Files {
        store: store.clone(),
        lineages: Mutex::default(),
        logged_ids: Mutex::default(),
        hashed: Mutex::default(),
    };
    let recovery = stratum_catalog::recover(store, &files, in_doubt, &show).await?;
    if args.recent_only {
        println!("Older data files were not read. Run `stratum verify` to check them.");
    }
    report(&recovery);
    Ok(
        match recovery.warnings.is_empty()
            && recovery.lost_purges.is_empty()
            && recovery.unconfirmed.is_empty()
            && !recovery.has_lost_masking_secret
        {
            true => ExitCode::SUCCESS,
            false => ExitCode::from(EXIT_IN_DOUBT),
        },
    )
}

fn report(recovery: &Recovery) {
    let data = recovery
        .live
        .iter()
        .filter(|it| it.object.kind == Kind::Data);
    let (files, rows) = data.fold((0, 0), |(files, rows), it| (files + 1, rows + it.rows));
    let source = match recovery.checkpoint {
        Some(version) => format!("the checkpoint of snapshot {version} and the uploads since"),
        None => "the data files alone".into(),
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
    if recovery.refused > 0 {
        println!(
            "{} records had been uploaded and then refused, and are left out.",
            recovery.refused
        );
    }
    if recovery.purged > 0 {
        println!(
            "{} records had been purged, and are left out.",
            recovery.purged
        );
    }
    let retention = humantime::format_duration(recovery.retention);
    if recovery.rules > 0 {
        println!(
            "The retention is {retention}, and its {} rules are kept.",
            recovery.rules
        );
    } else if recovery.is_retention_known {
        println!("The retention is {retention}.");
    } else {
        println!(
            "The retention is {retention}, which hides nothing, because commits/ does not say what it last was. Set it with `stratum retention`."
        );
    }
    let tenants = recovery.masking_tenants;
    if !recovery.is_retention_known {
        println!(
            "Nor does it say what was last masked. {tenants} tenants now mask anything: check that with `stratum mask` before you let writes in."
        );
    } else if tenants > 0 {
        println!("The masking of {tenants} tenants is kept.");
    }
    for (tenant, service) in &recovery.lifted_mutes {
        println!(
            "The mute of {service:?} in the tenant {tenant} is lifted, since it may have been already. Set it again with `stratum mute` if it is still needed."
        );
    }
    if recovery.has_lost_masking_secret {
        println!(
            "The secret of masking is lost. If a tenant that has masked sends earlier records again, they are stored twice, and purged ones return. Drop such retries and keep `stratum ingest` from reloading files, or purge again afterwards."
        );
    }
    if recovery.has_new_settings {
        println!(
            "The store's settings were lost too. The grace and the lifetimes are now the defaults."
        );
    }
    if let Some(version) = recovery.ids_lost_before {
        println!(
            "ids/ and id-copies/ lack ids from before snapshot {version}. {KNOWN_BY_ROWS} If there is a backup of either folder, put it back and run this again before a node starts."
        );
    }
    if recovery.has_forgotten_ids {
        println!(
            "Some ids are forgotten, because their records may be missing. Send those again: what is missing is then stored. {KNOWN_BY_ROWS}"
        );
    }
    if let Some(error) = &recovery.copying_error {
        println!(
            "Some files of ids may have only one copy, until a leader has copied them: {error}"
        );
    }
    if let Some(folder) = &recovery.set_aside {
        println!("The old catalog is in {folder}/. Delete that once you are satisfied.");
    }
    list(
        "The store may lack records, or hold some twice, because:",
        &recovery.warnings,
    );
    list(
        "These tombstones are gone or damaged. The records of their purges may be back, or come back with a retry. Purge them again:",
        &recovery.lost_purges,
    );
    list(
        "These files are kept, but may hold records that others hold too:",
        &recovery.doubtful,
    );
    list(
        "These uploads are kept, though nothing shows that they were acknowledged. If not, their logs without an identity may also be there from a retry:",
        &recovery.unconfirmed,
    );
    list(
        "These files are missing or damaged, and are left out. Send their records again, or put them back and run this again:",
        &recovery.unreadable,
    );
    list(
        "An unfinished run of `stratum backup` had copied these files. They are left out, and kept until their rows must have expired. To take their records in, run this again with --keep-all:",
        &recovery.leftovers,
    );
    list(
        "These are copies of damaged data files that are left out. They are deleted once their rows must have expired:",
        &recovery.saved,
    );
    list(
        "These are damaged, and were passed over. A damaged file of ids lets retries be stored twice:",
        &recovery.damaged,
    );
    println!("The store can be served.");
}

fn list(heading: &str, objects: &[impl Display]) {
    if !objects.is_empty() {
        println!("{heading}");
        objects.iter().for_each(|object| println!("  {object}"));
    }
}

struct Files {
    store: Store,
    /// The place of the lineage in each file that has been opened.
    lineages: Mutex<HashMap<ObjectName, Extent>>,
    /// The ids in the lineages of those that were not in the bucket.
    logged_ids: Mutex<HashMap<ObjectName, Bytes>>,
    hashed: Mutex<Hashed>,
}

#[derive(Default)]
struct Hashed {
    files: HashMap<(ObjectName, TimeRange, [String; 2], Likeness), RowHashes>,
    rows: u64,
}

fn unavailable(error: impl ToString) -> CatalogError {
    CatalogError::Unavailable(without_echo(&error.to_string()))
}

fn unusable(error: impl ToString) -> CatalogError {
    CatalogError::Unusable(error.to_string())
}

impl Files {
    async fn get(&self, file: &Entry) -> Result<Bytes> {
        let whole = self.store.get(&file.object, file.bytes).await;
        whole.map_err(unavailable)
    }

    async fn find(
        &self,
        rows: &mut EqualRows,
        others: &[Arc<Entry>],
        likeness: Likeness,
    ) -> Result<()> {
        let (mut unread, key) = (Vec::new(), |it: &Entry| {
            let services = it.services.bounds().map(str::to_owned);
            (it.object.clone(), it.times.hull(), services, likeness)
        });
        for other in others {
            match self.hashed.lock().files.get(&key(other)) {
                Some(hashes) => rows.find_among(hashes),
                None => unread.push(other.clone()),
            }
        }
        let read = |it: Arc<Entry>| async move { self.get(&it).await.map(|whole| (it, whole)) };
        let mut reads = stream::iter(unread)
            .map(read)
            .buffered(COMPARED_AT_ONCE_MAX);
        while let Some((other, whole)) = reads.try_next().await? {
            let hashed = &mut *self.hashed.lock();
            if hashed.rows + other.rows > HASHED_ROWS_MAX {
                rows.find_in(&other, &whole).map_err(unusable)?;
                continue;
            }
            let hashes = RowHashes::of(&other, &whole, likeness).map_err(unusable)?;
            rows.find_among(&hashes);
            hashed.rows += other.rows;
            hashed.files.insert(key(&other), hashes);
        }
        Ok(())
    }

    /// Of a file whose length is not known.
    async fn download(&self, file: &ObjectName) -> Result<Bytes> {
        let found = self.store.raw().head(&file.to_string().into()).await;
        let bytes = found.map_err(unavailable)?.size;
        self.store.get(file, bytes).await.map_err(unavailable)
    }
}

#[async_trait]
impl Lineages for Files {
    async fn ids(&self, Upload { entry, .. }: &Upload) -> Result<Bytes> {
        if let Some(ids) = self.logged_ids.lock().get(&entry.object) {
            return Ok(ids.clone());
        }
        let (extents, reads) = ([self.lineages.lock()[&entry.object]], Reads::default());
        let read = self
            .store
            .read_uncached(&entry.object, &extents, &reads)
            .await;
        let lineage = stratum_format::lineage_in(entry, &read.map_err(unavailable)?[0]);
        Ok(lineage.map_err(unusable)?.ids)
    }
}

#[async_trait]
impl DataFiles for Files {
    async fn open(&self, file: &ObjectName, logged: Option<&Bytes>) -> Result<Opened> {
        let mut upload = None;
        for _ in 0..ATTEMPTS {
            let whole = match logged {
                Some(content) => content.clone(),
                None => self.download(file).await?,
            };
            let checked = stratum_format::describe(file, &whole).and_then(|described| {
                self.lineages
                    .lock()
                    .insert(file.clone(), described.lineage_at);
                let (entry, lineage) = (Arc::new(described.entry), described.lineage);
                if logged.is_some() {
                    (self.logged_ids.lock()).insert(file.clone(), lineage.ids.clone());
                }
                verify_checksums(&upload.insert(Upload { entry, lineage }).entry, &whole).map(drop)
            });
            match checked {
                Ok(()) => {
                    let is_damaged = false;
                    return Ok(Opened { upload, is_damaged });
                }
                Err(FormatError::Damaged { .. }) => {}
                Err(error) => return Err(unusable(error)),
            }
        }
        let is_damaged = true;
        Ok(Opened { upload, is_damaged })
    }

    async fn repeats(
        &self,
        file: &Entry,
        others: &[Arc<Entry>],
        by: Equality,
    ) -> Result<Vec<bool>> {
        let likeness = match by {
            Equality::Content => Likeness::Content,
            Equality::Record => Likeness::Record,
            Equality::Name | Equality::OnlyName => Likeness::Name(StoredRowIds::UID_KEY),
        };
        let (whole, shares) = (self.get(file).await?, file.rows.div_ceil(SHARE_ROWS));
        let mut repeats = vec![false; file.rows as usize];
        for share in 0..shares {
            let mut rows =
                EqualRows::of_share(file, &whole, likeness, share, shares).map_err(unusable)?;
            self.find(&mut rows, others, likeness).await?;
            std::iter::zip(&mut repeats, rows.repeats()).for_each(|(all, it)| *all |= it);
        }
        if by == Equality::OnlyName {
            let mut repeats = repeats.iter_mut();
            let spare = |row: Row| {
                let is_named = match row.named(StoredRowIds::UID_KEY) {
                    Some((_, Restored::Log(log))) => StoredRowIds::names_itself(&log),
                    other => other.is_some(),
                };
                repeats.next().into_iter().for_each(|it| *it &= is_named);
            };
            stratum_format::visit_rows(file, &whole, spare).map_err(unusable)?;
        }
        Ok(repeats)
    }

    async fn row_ids(&self, file: &Entry) -> Result<Vec<Ids>> {
        let (whole, mut ids) = (
            self.get(file).await?,
            StoredRowIds::new(&file.object.tenant, file.signal),
        );
        let add = |row: Row| stratum_ingest::add_row_ids(&mut ids, row);
        match stratum_format::visit_rows(file, &whole, add) {
            Ok(()) => Ok(ids.finish()),
            // None of its rows can be counted on.
            Err(FormatError::Damaged { .. }) => Ok(Vec::new()),
            Err(error) => Err(unusable(error)),
        }
    }

    async fn tombstones(
        &self,
        object: &ObjectName,
    ) -> Result<Option<Box<dyn stratum_catalog::Tombstones>>> {
        stratum_compact::tombstones_for_recovery(&self.store, object, stratum_ingest::identify)
            .await
    }

    async fn cut(
        &self,
        input: &Arc<Entry>,
        repeats: &[bool],
        repeated_lines: &[bool],
        output: ObjectName,
    ) -> Result<Entry> {
        let whole = self.get(input).await?;
        let bodies =
            stratum_ingest::rest_of_bodies(input, &whole, repeated_lines).map_err(unusable)?;
        let file =
            stratum_format::without_repeats(input, &whole, repeats, &bodies).map_err(unusable)?;
        let entry = file.entry(output);
        self.store
            .put(&entry.object, file.bytes)
            .await
            .map_err(unavailable)?;
        Ok(entry)
    }
}
