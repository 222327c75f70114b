//! Makes a store of a backup, in its place. The first node to lead there does so, or `stratum recover`.
//!
//! 1. If a later run was cut off, skip to its version. Its files, even those that are yet to land, then
//!    cannot make the catalog look old. They may be the last copies of their records, and stay as [`Leftovers`].
//! 2. Delete what else the image does not list, raise the manifest's format, unpack the `side_objects`, and end
//!    all sessions.
//! 3. Write the checkpoint and the commit's copy that a recovery would need.
//! 4. Write the metadata DB, its head last.
//! 5. Delete `backup/`.
//!
//! It can be killed at any step, and the next leader begins again. The outcome is what a copy of the
//! stopped store would have been at that version, so all that is said of such copies holds for it.

use std::sync::Arc;

use stratum_dedup::IdExport;
use stratum_model::{Kind, Nanos, ObjectName, SECOND, Version};
use stratum_store::{RESTORE_MARK, StoreFolder};

use super::{
    contents::{Contents, delete_files},
    folder::Folder,
    side_objects::SideObjects,
};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::{CommitCopy, Context, CopyName, Leadership, rows},
    provenance::{Epoch, Leftovers},
    rebuild::Checkpoint,
    state::Skip,
    system::ClusterManifest,
};

/// Who finds the backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Restorer {
    /// It refuses a backup that is not whole.
    Node,
    /// It takes what there is, and then judges that like any damaged store.
    Recovery,
}

/// Does nothing unless the store is a backup.
pub async fn restore(
    context: &Context,
    leadership: &Arc<Leadership>,
    restorer: Restorer,
) -> Result<()> {
    let bucket = &*context.bucket;
    let Some(folder) = Folder::of_backup(bucket).await? else {
        return Ok(());
    };
    if context.config.is_visitor {
        return Err(CatalogError::Unusable(
            "it is a backup, which only `stratum backup` changes. To use it, start a node on it"
                .into(),
        ));
    }
    if restorer == Restorer::Recovery && folder.snapshot().is_none() {
        return Ok(());
    }
    let (mut image, contents) = (
        folder.read_image(bucket).await?,
        Contents::list(bucket).await?,
    );
    // Such a file is of a store that has lost all else, and over which the backup was copied.
    if !(contents.files.keys()).all(|it| Some(it.began) <= folder.last_begun()) {
        return Ok(());
    }
    let ids = IdExport::new(bucket.id_segments());
    let ids = ids.objects(&image.segments).await;
    let (ids, lost_list) = ids.map_err(CatalogError::unavailable)?;
    let lost_file =
        (image.entries()).find(|it| it.object.kind == Kind::Data && !contents.has_file(it));
    let lost_ids = ids.iter().find(|it| !contents.copies_of(it).any(|has| has));
    let lost_ids = lost_ids.map(|it| it.name()).or(lost_list);
    let lost = (lost_file.map(|it| it.object.to_string())).or(lost_ids.map(|it| it.to_string()));
    if let Some(lost) = lost.filter(|_| restorer == Restorer::Node) {
        return Err(CatalogError::Unusable(format!(
            "it is a backup that lacks {lost}. If it is being copied, wait until that is done. \
             Otherwise run `stratum backup` again, or if the original is lost, `stratum recover --keep-all`"
        )));
    }

    let now = bucket.now().await?;
    let skip = Skip::new(now, context.host.wall_clock(), context.host.random());
    let mut outdated = contents.files_outside(&image);
    let unfinished = folder.last_begun().filter(|it| *it > image.head.version);
    if let Some(version) = unfinished {
        let leftovers = outdated.extract_if(.., |it| it.kind == Kind::Data);
        skip_unfinished(&mut image, version, skip, leftovers);
    } else if image.is_ahead {
        let head = Arc::make_mut(&mut image.head);
        head.numbering.skip(head.version, skip, head.version);
    }
    if restorer == Restorer::Recovery {
        outdated.retain(|it| StoreFolder::of_kind(it.kind).is_derived());
    }
    leadership.until_metadata_db_may_open().await;
    let metadata_db = bucket.open_metadata_db(now, leadership.clone()).await?;
    let write = async {
        // An earlier attempt has come this far, or this node has slept through another's.
        if metadata_db.get(&rows::HEAD_KEY).await?.is_some() {
            return Ok(());
        }
        leave_if_held(delete_files(&outdated, bucket, leadership).await);
        if lost_list.is_none() {
            leave_if_held(contents.delete_ids_outside(&ids, bucket, leadership).await);
        }
        if let Some(mut manifest) = ClusterManifest::find(bucket).await? {
            manifest.raise_format(bucket, image.head.level).await?;
        }
        SideObjects::of(&image.side_objects).unpack(bucket).await?;
        // The backup lacks the sign-outs since its last run.
        let mark = format!("{RESTORE_MARK}{}", now / SECOND);
        bucket.write(&mark, "restored".into()).await?;
        write_evidence(bucket, &image, context, now).await?;
        image.write(&*metadata_db).await?;
        tracing::warn!(
            snapshot = image.head.number().0,
            "restored a backup: this is now a store of its own, and a backup no longer"
        );
        Ok(())
    };
    let written: Result<()> = write.await;
    metadata_db.close().await;
    written?;
    // The snapshot goes last, or the rest would pass for a backup that was never finished.
    for name in &folder.names {
        leave_if_held(bucket.remove(&name.path()).await);
    }
    Ok(())
}

/// A store needs none of what a restore deletes, and is no backup once it has a version of its own.
/// No purge is erased there until the snapshot is gone.
fn leave_if_held(deleted: Result<()>) {
    if let Err(error) = deleted {
        tracing::warn!(%error, "could not delete objects that the restored store does not need");
    }
}

/// Takes the `image` on to the `version` of a run that was cut off, and has left these `files`.
fn skip_unfinished(
    image: &mut Image,
    version: Version,
    skip: Skip,
    files: impl Iterator<Item = ObjectName>,
) {
    let head = Arc::make_mut(&mut image.head);
    let versions = Epoch::untagged(Version(head.version.0 + 1), version);
    head.numbering.skip_versions(head.version, version, skip);
    head.timeline.forget_before(version);
    // It is not the original's, and it is the same in each attempt.
    (head.version, head.epoch) = (version, !head.epoch);
    image.history.epochs.push(Epoch {
        id: head.epoch,
        has_tags: true,
        is_skipped: true,
        ..versions
    });
    let leftovers: &mut Leftovers = &mut Arc::make_mut(&mut image.history.baseline).leftovers;
    leftovers.skipped.push(versions);
    leftovers.files.extend(files.map(|it| it.unique));
    leftovers.files.sort_unstable();
}

/// What `stratum recover` works from.
async fn write_evidence(
    bucket: &dyn Bucket,
    image: &Image,
    context: &Context,
    now: Nanos,
) -> Result<()> {
    let Image { head, history, .. } = image;
    let ids = image.packs.iter().map(|it| it.ids.clone()).collect();
    let (state, ids) = (image.state(), (&image.segments, ids));
    Checkpoint::save(bucket, &state, ids, context.settings, history.clone()).await?;
    let copy = CommitCopy {
        checkpoint: Some(head.version),
        names_all_files: true,
        epochs: history.epochs.last().copied().into_iter().collect(),
        ..CommitCopy::of(head, context.settings, now)
    };
    (CopyName::new(head.version, head.epoch).write(bucket, &copy)).await
}
