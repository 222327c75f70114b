//! Reads the catalog of a store that may be running, or of another backup. It writes nothing.

use super::folder::Folder;
use crate::{
    env::Bucket,
    error::Result,
    image::Image,
    leader::{self, Known},
    state::State,
};

/// The current state. It fails where a node would refuse the store.
pub async fn inspect(bucket: &dyn Bucket) -> Result<State> {
    match image_of_backup(bucket).await? {
        Some(image) => Ok(image.state()),
        None => Ok(leader::inspect(bucket, Known::default()).await?.state),
    }
}

/// The current image. Only what came after the `last` state is read, which is then brought up to date.
pub async fn read_image(bucket: &dyn Bucket, last: &mut Option<State>) -> Result<Image> {
    if let Some(image) = image_of_backup(bucket).await? {
        return Ok(image);
    }
    let known = Known {
        is_recent: last.is_some(),
        state: last.clone(),
        ..Known::default()
    };
    let found = leader::inspect(bucket, known).await?;
    Image::read(&*found.metadata_db, last.insert(found.state), found.history).await
}

async fn image_of_backup(bucket: &dyn Bucket) -> Result<Option<Image>> {
    match Folder::of_backup(bucket).await? {
        Some(folder) if !bucket.has_metadata_db().await? => {
            folder.read_image(bucket).await.map(Some)
        }
        _ => Ok(None),
    }
}
