//! Reads the state back from the metadata DB when a node begins to lead, and makes sure that it is this
//! store's newest.
//!
//! A catalog that was replaced with an older copy would answer without the newer records, and take
//! their files for garbage. These things outside `catalog/` give it away:
//! - the version in the lease;
//! - the high-water mark, the last commit's copy and the newest checkpoint, should the lease have been put back too;
//! - this node's own replica, if it has one;
//! - the names of the data files, each of which holds a version that its writer had seen. They are
//!   listed unless this node was following a moment ago.
//!
//! A catalog that is partly one history and partly another, as after half a copy or two leaders at
//! once, has epochs that do not fit each other or the marks, or entries that do not add up to the
//! totals in its head.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures::TryStreamExt;
use stratum_model::{DAY, Nanos, ObjectName, Version};

use super::{
    carried_files::LoggedFiles, commit_copy::CopyName, context::Context, epochs::Epochs, rows,
    watermark::Mark,
};
use crate::{
    env::{Bucket, MetadataDb},
    error::{CatalogError, Result},
    provenance::Provenance,
    rebuild::{Checkpoint, Saved},
    state::{ClusterClock, DISAGREEMENT_MIN, Head, Position, State},
    store_id,
};

/// Opening a metadata DB creates one, which must not happen where the real one is still to be copied in.
pub async fn check_not_lost(bucket: &dyn Bucket, version_min: Version) -> Result<()> {
    if bucket.has_metadata_db().await? {
        Ok(())
    } else {
        check_new(bucket, version_min).await
    }
}

async fn check_new(bucket: &dyn Bucket, version_min: Version) -> Result<()> {
    match bucket.objects().try_next().await? {
        Some(object) => Err(CatalogError::no_catalog(object)),
        None if version_min > Version(0) => Err(CatalogError::no_catalog("a lease")),
        None => Ok(()),
    }
}

/// What a node knew of the catalog before it opened the metadata DB.
#[derive(Default)]
pub struct Known {
    /// Only what came after it is read.
    pub state: Option<State>,
    /// Whether a leader confirmed that state a moment ago.
    pub is_recent: bool,
    /// The catalog had reached it.
    pub version_min: Version,
}

/// `now` is the bucket's time. Also returns the copies of the metadata DB's last version and of the next,
/// and the newest checkpoint.
pub async fn load(
    context: &Context,
    metadata_db: &dyn MetadataDb,
    known: Known,
    now: Nanos,
) -> Result<(State, Epochs, Vec<CopyName>, Option<Saved>)> {
    let (bucket, epoch) = (&*context.bucket, context.host.random());
    let Some(head) = metadata_db.get(&rows::HEAD_KEY).await? else {
        check_new(bucket, known.version_min).await?;
        return Ok((
            empty_state(context, now),
            Epochs::read(metadata_db, Version(0), epoch).await?,
            Vec::new(),
            None,
        ));
    };
    let head: Arc<Head> = Arc::new(rows::decode(&head)?);
    head.check_id_shards(context.settings.id_shards())?;
    let version = head.version;
    let (epochs, witnesses, state) = futures::try_join!(
        Epochs::read(metadata_db, version, epoch),
        Witnesses::find(bucket, version, known.is_recent),
        read(metadata_db, known.state.clone(), head.clone()),
    )?;
    check(&state, &head, &epochs, &known, &witnesses)?;
    Ok((state, epochs, witnesses.copies, witnesses.checkpoint))
}

/// The data files of the last commit that are only in the catalog's log, with their bytes. Their leader is
/// uploading them, or has died. It has acknowledged none of their records.
pub type OnlyLogged = BTreeMap<ObjectName, Bytes>;

/// One view of the metadata DB, and what has been read from it.
pub struct Inspection {
    pub metadata_db: Arc<dyn MetadataDb>,
    pub state: State,
    pub history: Provenance,
    pub only_logged: OnlyLogged,
}

/// As [`load`], for a process that writes nothing, whether or not a node leads.
pub async fn inspect(bucket: &dyn Bucket, known: Known) -> Result<Inspection> {
    // First, since a leader may go on meanwhile.
    let witnesses = Witnesses::find(bucket, Version(0), known.is_recent).await?;
    let unled = || CatalogError::Unusable("no node has led it yet".into());
    check_not_lost(bucket, Version(0)).await?;
    if !bucket.has_metadata_db().await? {
        return Err(unled());
    }
    let metadata_db = bucket.read_metadata_db().await?;
    let Some(head) = metadata_db.get(&rows::HEAD_KEY).await? else {
        check_new(bucket, Version(0)).await?;
        return Err(unled());
    };
    let head: Arc<Head> = Arc::new(rows::decode(&head)?);
    let epochs = Epochs::read(&*metadata_db, head.version, 0).await?;
    let state = read(&*metadata_db, known.state.clone(), head.clone()).await?;
    check(&state, &head, &epochs, &known, &witnesses)?;
    let mut logged = LoggedFiles::default();
    // A version that has a mark had all its files. One that is missing now has been lost.
    if witnesses.marks.iter().all(|it| it.version < head.version) {
        logged = LoggedFiles::read(&*metadata_db)
            .await?
            .missing(bucket)
            .await?;
    }
    Ok(Inspection {
        only_logged: logged
            .iter()
            .map(|it| (it.0.clone(), it.1.clone()))
            .collect(),
        metadata_db,
        state,
        history: epochs.provenance(head.version),
    })
}

/// What the bucket says of the catalog, outside `catalog/`.
struct Witnesses {
    marks: Vec<Mark>,
    copies: Vec<CopyName>,
    checkpoint: Option<Saved>,
    file: Option<ObjectName>,
}

impl Witnesses {
    /// With the copies of commits from `version` on.
    async fn find(bucket: &dyn Bucket, version: Version, skips_files: bool) -> Result<Self> {
        let newest_file = async {
            match skips_files {
                true => Ok(None),
                false => bucket.newest_data_file().await,
            }
        };
        let (marks, copies, checkpoint, file, _) = futures::try_join!(
            Mark::list(bucket),
            CopyName::list_from(bucket, version),
            Checkpoint::newest(bucket),
            newest_file,
            store_id::check_unmixed(bucket),
        )?;
        Ok(Self {
            marks,
            copies,
            checkpoint,
            file,
        })
    }
}

fn check(
    state: &State,
    head: &Head,
    epochs: &Epochs,
    known: &Known,
    witnesses: &Witnesses,
) -> Result<()> {
    let version = head.version;
    let Witnesses {
        marks,
        copies,
        checkpoint,
        file,
    } = witnesses;
    epochs.check_one_history()?;
    for mark in marks.iter().filter(|mark| mark.version <= version) {
        epochs.check_writer(mark.version, mark.epoch)?;
    }
    let replica = known.state.as_ref().map(|state| state.head().revision());
    if let Some(own) = replica.filter(|it| it.version <= version && it.epoch != 0) {
        epochs.check_writer(own.version, own.epoch)?;
    }
    let witnesses = [
        Some((known.version_min, "the lease".to_owned())),
        replica.map(|it| (it.version, "this node".to_owned())),
        marks.last().map(|mark| (mark.version, mark.path())),
        (copies.last()).map(|it| (Version(it.version.0.saturating_sub(1)), it.path())),
        checkpoint.map(|it| (it.version, "a checkpoint".to_owned())),
        file.as_ref().map(|file| {
            (
                file.began,
                format!("{file}, unless it is of another store,"),
            )
        }),
    ];
    if let Some((newer, witness)) = witnesses.into_iter().flatten().find(|it| it.0 > version) {
        return Err(CatalogError::Unusable(format!(
            "catalog/ is older than the rest of the store: it ends at version {version}, but \
             {witness} knows of version {newer}. Nothing has been deleted. Stop every node, and \
             replace the whole of catalog/ with its newest copy, or run `stratum recover`"
        )));
    }
    if state.file_index().totals != head.totals {
        return Err(CatalogError::Unusable(
            "the entries in catalog/ do not add up: part of it is missing or of another copy, or \
             two leaders wrote at once while the bucket ignored conditional PUTs. Nothing has \
             been deleted. Stop every node, and run `stratum recover`"
                .into(),
        ));
    }
    Ok(())
}

async fn read(
    metadata_db: &dyn MetadataDb,
    known: Option<State>,
    head: Arc<Head>,
) -> Result<State> {
    let mut state = known
        .filter(|known| known.version() >= head.timeline.read_floor)
        .unwrap_or_default();
    if state.version() < head.version {
        let first = rows::record_key(Position::after(state.version()));
        let mut records = metadata_db.scan(first).await?;
        while let Some(record) = records.try_next().await? {
            state.apply(rows::decode(&record)?);
            tokio::task::consume_budget().await;
        }
        state.seal(head);
    }
    Ok(state)
}

/// A new store has no time of its own to hold the bucket's against, so it asks this machine. If the
/// two disagree it believes neither, and starts a day before both. It is then in doubt, and keeps
/// what either would, until the bucket's time has held for the grace period.
pub fn empty_state(context: &Context, now: Nanos) -> State {
    let own = context.host.wall_clock();
    let is_disputed = now.saturating_sub(own).saturating_abs() > DISAGREEMENT_MIN;
    let start = if is_disputed {
        now.min(own).saturating_sub(DAY)
    } else {
        now
    };
    let mut state = State::default();
    state.seal(Arc::new(Head {
        retention: context.settings.retention,
        level: context.config.new_store_level,
        clock: ClusterClock::starting_at(start),
        ..Head::default()
    }));
    state
}
