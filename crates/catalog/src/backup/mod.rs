//! Copies one snapshot of a store, which may be running, to another place.
//!
//! Every object that a snapshot lists is immutable, and the metadata DB can be read at one version without
//! disturbing its leader. So the store need not know of a backup, and is only read:
//!
//! 1. Take the lead of the target, which keeps out nodes and other backups.
//! 2. Read the catalog's [`Image`]: its head, its live entries and its ids, all of one version. If no
//!    node leads, add the commits that the next leader would (`undecided`).
//! 3. Refuse unless it supersedes what the target has (`earlier`). Mark the target with its version.
//! 4. Copy each object that it lists and the target lacks. If the store has deleted one meanwhile, go
//!    back to step 2. What has been copied stays, so each round has less to do.
//! 5. Write the image, with the store's `side_objects` in it. That one PUT finishes the backup.
//! 6. Raise the manifest's format, and unpack the documents. A restore does both too.
//! 7. Delete what only earlier images listed.
//!
//! Invariant: the target has every data file and every id that its newest image lists. So a run can be
//! killed at any point, and the last finished backup stays whole. It has no metadata DB: `restore` writes
//! one when a node first leads there.
//!
//! A run can also be paused while the target is restored, and its writes land in a live store. They are
//! harmless there. The lease is read between steps 3 and 4, so the restore has seen the marker, and skips
//! its version. It is read after step 5 too, so the restore has taken that image, which needs nothing that step 7
//! deletes. A store ignores `backup/`, and the manifest is only ever created or raised.

mod contents;
mod copying;
mod earlier;
pub mod folder;
mod place;
mod report;
pub mod restore;
mod side_objects;
mod source;
mod undecided;
mod verification;

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use stratum_dedup::{IdExport, IdObject};
use stratum_store::Store;
use tokio::time::sleep;

use self::{
    contents::{Contents, delete_files},
    copying::Copying,
    earlier::Earlier,
    folder::{Folder, Name},
    side_objects::SideObjects,
};
pub use self::{
    place::check_backup_is_outside,
    report::{Backup, BackupProgress, FileCopier},
    source::inspect,
    verification::verify_unlisted,
};
use crate::{
    election,
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::{Context, Leadership},
    system::{self, ClusterManifest, StoreBucket},
};

/// A backup that is faster than the store's writes needs a few. One that is slower never ends.
const ROUNDS_MAX: usize = 50;
/// In a row, without an object copied in between. The pauses add up to half a minute.
const FAILURES_MAX: u32 = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(125);

/// Backs up the `store` to `target`, which must be empty or an earlier backup of it.
pub async fn back_up(
    store: Store,
    target: Store,
    files: &dyn FileCopier,
    progress: &(dyn Fn(BackupProgress) + Sync),
) -> Result<Backup> {
    place::check_has_nothing_foreign(&StoreBucket::new(target.clone())).await?;
    let store = StoreBucket::to_check(store);
    back_up_in(&store, system::command_on(target), files, progress).await
}

pub(crate) async fn back_up_in(
    store: &dyn Bucket,
    target: Context,
    files: &dyn FileCopier,
    progress: &(dyn Fn(BackupProgress) + Sync),
) -> Result<Backup> {
    let (target, bucket) = (&target, &*target.bucket);
    let manifest = ClusterManifest::find(store).await?;
    let manifest = &manifest.ok_or_else(CatalogError::no_store)?;
    // Before the lease too, since that may be a running store's.
    check_target(bucket, manifest).await?;
    election::exclusively(target, election::elector(target), |leadership| async move {
        let folder = check_target(bucket, manifest).await?;
        let mut earlier = Err(CatalogError::unavailable(
            "the last snapshot has not been read",
        ));
        let mut copying = Copying {
            files,
            source_ids: IdExport::new(store.id_segments()),
            target_ids: bucket.id_segments(),
            progress,
            contents: Contents::list(bucket).await?,
            backup: Backup::default(),
            missed: Default::default(),
        };
        let (mut state, mut failures) = (None, 0);
        for _ in 0..ROUNDS_MAX {
            let copied_before = copying.backup.copied_objects;
            let round = async {
                if earlier.is_err() {
                    earlier = Earlier::read(bucket, &folder).await;
                }
                let (mut image, only_logged) = source::read_image(
                    store,
                    files,
                    &mut state,
                    manifest.settings.id_shards(),
                    target.host.random(),
                )
                .await?;
                match &earlier {
                    Ok(earlier) => earlier.check_is_superseded(&copying.contents, &image)?,
                    // Copying replaces nothing, so it need not wait if all files there are this store's.
                    Err(error) => Earlier::default()
                        .check_is_superseded(&copying.contents, &image)
                        .map_err(|_| error.clone())?,
                }
                let manifest = begin(&image, store, bucket, &leadership).await?;
                for (file, content) in only_logged {
                    bucket.put(&file, content.clone()).await?;
                    (copying.contents.files).insert(file, Some(content.len() as u64));
                }
                let Some(ids) = copying.copy(&image).await? else {
                    return Ok(None);
                };
                let earlier = earlier.as_mut().map_err(|error| error.clone())?;
                let found = SideObjects::of(&image.side_objects).read(store, &earlier.side_objects);
                let now = image.head.clock.reached(image.head.uptime);
                // The snapshot may be written even if this round fails.
                (earlier.side_objects, copying.backup.kept) =
                    found.await?.after(&earlier.side_objects, now);
                image.side_objects = earlier.side_objects.clone().into_vec();
                let finished = finish((&image, &manifest), &ids, &copying, bucket, &leadership);
                finished.await.map(Some)
            };
            match round.await {
                Ok(Some(backup)) => return Ok(backup),
                Ok(None) => failures = 0,
                Err(error) if error.is_retryable() && failures < FAILURES_MAX => {
                    tracing::warn!(%error, "the backup is trying again");
                    sleep(RETRY_PAUSE * (1 << failures)).await;
                    let has_advanced = copying.backup.copied_objects > copied_before;
                    failures = if has_advanced { 0 } else { failures + 1 };
                }
                Err(error) => return Err(error),
            }
        }
        Err(CatalogError::unavailable(
            "the store changes faster than it can be copied from here. The last finished backup is \
             as it was, and the next run goes on from what this one has copied",
        ))
    })
    .await
}

/// Fails unless the `target` holds nothing of Stratum's, or a backup of the store of this `manifest`.
async fn check_target(target: &dyn Bucket, manifest: &ClusterManifest) -> Result<Folder> {
    let refuse = |what| Err(place::refuse(what));
    let (folder, found) = (
        Folder::of_backup(target).await?,
        ClusterManifest::find(target).await?,
    );
    let is_empty = found.is_none() && target.objects().try_next().await?.is_none();
    if target.has_metadata_db().await? || folder.is_none() && !is_empty {
        return refuse("holds a store, or a backup on which a node has run");
    }
    if found.is_some_and(|it| !it.is_of_same_store(manifest)) {
        return refuse("holds the backup of another store");
    }
    Ok(folder.unwrap_or(Folder { names: Vec::new() }))
}

/// Readies the `target` for the objects of the store's `image`. Returns the manifest that goes with that.
async fn begin(
    image: &Image,
    store: &dyn Bucket,
    target: &dyn Bucket,
    leadership: &Leadership,
) -> Result<ClusterManifest> {
    // The manifest is read after the image, so that its format covers that. It is written after the
    // marker, since alone it would pass for an empty store.
    let (manifest, _) = futures::try_join!(
        ClusterManifest::find(store),
        folder::write_begun(target, image)
    )?;
    let manifest = manifest.ok_or_else(CatalogError::no_store)?;
    let manifest = manifest.at_most(image.head.level);
    manifest.copy_to(target).await?;
    leadership.until_seen_afresh().await;
    Ok(manifest)
}

/// Once the `target` has all that the `image` lists, of which `ids` are a part.
async fn finish(
    (image, manifest): (&Image, &ClusterManifest),
    ids: &[IdObject],
    Copying {
        contents, backup, ..
    }: &Copying<'_>,
    target: &dyn Bucket,
    leadership: &Arc<Leadership>,
) -> Result<Backup> {
    leadership.until_seen_afresh().await;
    let own = [
        Name::Begun(image.head.version),
        folder::write_snapshot(target, image).await?,
    ];
    let side_objects = SideObjects::of(&image.side_objects);
    side_objects.unpack_ahead(target, leadership).await?;
    manifest.raise_in(target).await?;
    let outdated = contents.files_outside(image);
    delete_files(&outdated, target, leadership).await?;
    contents.delete_ids_outside(ids, target, leadership).await?;
    // Last, since a restore deletes only files that some marker accounts for.
    for name in Folder::list(target).await?.names {
        if !own.contains(&name) {
            leadership.until_seen_afresh().await;
            target.remove(&name.path()).await?;
        }
    }
    target.remove_unfinished(Duration::ZERO).await?;
    Ok(Backup {
        deleted_files: outdated.len(),
        ..backup.clone()
    })
}
