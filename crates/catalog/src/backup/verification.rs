//! What `stratum verify` checks beside the objects that the catalog lists.

use futures::{StreamExt, TryStreamExt, stream};
use stratum_dedup::{IdExport, SegmentName};
use stratum_store::Store;

use super::{folder::Folder, side_objects::SideObjects, source::image_of_backup};
use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::rows,
    system::{ClusterManifest, StoreBucket},
};

/// Each has up to 50 MB.
const ID_OBJECTS_AT_ONCE_MAX: usize = 8;
const READS_MAX: usize = 5;

/// Says what is wrong with the manifest's copy, with each side object, and with each object of a backup's
/// ids if it `reads_ids`.
pub async fn verify_unlisted(store: Store, reads_ids: bool) -> Result<Vec<String>> {
    let bucket = &StoreBucket::to_check(store);
    let mut problems = side_objects_and_ids(bucket, reads_ids).await?;
    let cure = "Delete it, and a node or `stratum backup` writes it again";
    let copy = ClusterManifest::damaged_copy(bucket).await?;
    problems.extend(copy.map(|it| format!("{it} is damaged. {cure}.")));
    Ok(problems)
}

async fn side_objects_and_ids(bucket: &StoreBucket, reads_ids: bool) -> Result<Vec<String>> {
    loop {
        let Some(image) = image_of_backup(bucket).await? else {
            read_every_row(bucket).await?;
            let damaged = SideObjects::default().damaged_in(bucket).await?;
            let describe =
                |it| format!("{it} is damaged. Put it back from a backup, or delete it.");
            return Ok(damaged.into_iter().map(describe).collect());
        };
        let mut paths = SideObjects::of(&image.side_objects)
            .damaged_in(bucket)
            .await?;
        if reads_ids {
            paths.extend(unsound_ids(bucket, &image).await?);
        }
        // A run may have replaced the snapshot meanwhile.
        if paths.is_empty() || Folder::list(bucket).await?.snapshot() == Some(image.head.number()) {
            let cure = "Delete it, and `stratum backup` copies it again";
            let describe = |it| format!("{it} is missing or damaged. {cure}.");
            return Ok(paths.into_iter().map(describe).collect());
        }
    }
}

/// Each family of keys has tables of its own, and a snapshot needs only some. Fails as a node would.
async fn read_every_row(bucket: &dyn Bucket) -> Result<()> {
    let read = async || -> Result<()> {
        let metadata_db = bucket.read_metadata_db().await?;
        for family in rows::FAMILIES {
            let mut rows = metadata_db.scan(vec![family].into()).await?;
            while rows.try_next().await?.is_some() {}
        }
        Ok(())
    };
    // A leader's compactor may replace a table while it is read.
    for _ in 1..READS_MAX {
        match read().await {
            Err(error) if error.is_retryable() => {}
            outcome => return outcome,
        }
    }
    read().await
}

async fn unsound_ids(bucket: &dyn Bucket, image: &Image) -> Result<Vec<String>> {
    let ids = IdExport::new(bucket.id_segments());
    let objects = ids.objects(&image.segments).await;
    let (objects, lost_list) = objects.map_err(CatalogError::unavailable)?;
    let checks = Vec::from_iter(objects.iter().map(|it| ids.sound_copies(it)));
    let checks = stream::iter(checks).buffered(ID_OBJECTS_AT_ONCE_MAX);
    let checked: Vec<_> = (checks.try_collect().await).map_err(CatalogError::unavailable)?;
    let mut paths = Vec::from_iter(lost_list.map(|it| it.to_string()));
    for (object, copies) in objects.iter().zip(checked) {
        let folders = [SegmentName::FOLDER, SegmentName::COPIES_FOLDER];
        let unsound = folders.into_iter().zip(copies).filter(|it| !it.1);
        paths.extend(unsound.map(|it| object.name().path_in(it.0)));
    }
    paths.sort();
    paths.dedup();
    Ok(paths)
}
