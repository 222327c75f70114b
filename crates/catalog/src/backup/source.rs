//! Reads the catalog of a store that may be running, or of another backup. It writes nothing.

use std::time::Duration;

use stratum_model::Version;
use tokio::time::sleep;

use super::{folder::Folder, report::FileCopier, undecided::Undecided};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::{self, Inspection, Known, OnlyLogged, rows},
    state::{Head, State},
};

/// A store that has commits under way, and writes no version for this long, has no leader.
const STANDSTILL: Duration = Duration::from_secs(4);
const LOOK_PERIOD: Duration = Duration::from_millis(500);

/// The current state. It fails where a node would refuse the store.
pub async fn inspect(bucket: &dyn Bucket) -> Result<(State, OnlyLogged)> {
    match image_of_backup(bucket).await? {
        Some(image) => Ok((image.state(), OnlyLogged::new())),
        None => {
            let found = leader::inspect(bucket, Known::default()).await?;
            Ok((found.state, found.only_logged))
        }
    }
}

/// The current image. Only what came after the `last` state is read, which is then brought up to date. It has
/// a version of the random `epoch` if commits are undecided, and no leader decides them.
pub async fn read_image(
    bucket: &dyn Bucket,
    files: &dyn FileCopier,
    last: &mut Option<State>,
    id_shards: usize,
    epoch: u64,
) -> Result<(Image, OnlyLogged)> {
    if let Some(image) = image_of_backup(bucket).await? {
        return Ok((image, OnlyLogged::new()));
    }
    let (image, found) = read_metadata_db(bucket, last, id_shards).await?;
    let standstill = async {
        // A leader may delete what this has listed, so an error waits too.
        let undecided = Undecided::find(bucket, &found).await;
        if !undecided.as_ref().is_ok_and(Undecided::is_empty) {
            sleep(STANDSTILL).await;
        }
        undecided
    };
    tokio::select! {
        biased;
        undecided = standstill => {
            let image = undecided?.commit((image, found.state.clone()), (bucket, files), epoch);
            Ok((image.await?, found.only_logged.clone()))
        }
        passed = until_past(bucket, found.state.version()) => {
            passed?;
            let (image, found) = read_metadata_db(bucket, last, id_shards).await?;
            let undecided = Undecided::since_start(bucket, &found).await?;
            let image = undecided.commit((image, found.state.clone()), (bucket, files), epoch);
            // What it cannot decide itself, the leader soon will.
            Ok((image.await.map_err(CatalogError::unavailable)?, found.only_logged))
        }
    }
}

async fn until_past(bucket: &dyn Bucket, version: Version) -> Result<()> {
    loop {
        sleep(LOOK_PERIOD).await;
        let head = bucket
            .read_metadata_db()
            .await?
            .get(&rows::HEAD_KEY)
            .await?;
        if rows::decode::<Head>(&head.unwrap_or_default())?.version > version {
            return Ok(());
        }
    }
}

async fn read_metadata_db(
    bucket: &dyn Bucket,
    last: &mut Option<State>,
    id_shards: usize,
) -> Result<(Image, Inspection)> {
    let known = Known {
        is_recent: last.is_some(),
        state: last.clone(),
        ..Known::default()
    };
    let found = leader::inspect(bucket, known).await?;
    let state = last.insert(found.state.clone());
    let image = Image::read(
        (bucket, &*found.metadata_db),
        state,
        found.history.clone(),
        id_shards,
    )
    .await?;
    Ok((image, found))
}

pub async fn image_of_backup(bucket: &dyn Bucket) -> Result<Option<Image>> {
    match Folder::of_backup(bucket).await? {
        Some(folder) if !has_head(bucket).await? => folder.read_image(bucket).await.map(Some),
        _ => Ok(None),
    }
}

/// A restore that was cut short may have left a metadata DB, but not its head.
async fn has_head(bucket: &dyn Bucket) -> Result<bool> {
    if !bucket.has_metadata_db().await? {
        return Ok(false);
    }
    let metadata_db = bucket.read_metadata_db().await?;
    Ok(metadata_db.get(&rows::HEAD_KEY).await?.is_some())
}
