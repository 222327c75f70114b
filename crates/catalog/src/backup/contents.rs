//! The objects in a backup, and which of them an image needs.

use std::collections::{BTreeMap, HashSet};

use futures::TryStreamExt;
use stratum_dedup::{IdObject, SegmentName, SegmentStore};
use stratum_model::{Entry, ObjectName};

use crate::{
    env::Bucket,
    error::{CatalogError, Result},
    image::Image,
    leader::Leadership,
};

/// The lease is read before each such request.
const DELETE_OBJECTS_MAX: usize = 2000;

pub struct Contents {
    /// Each with its length, where the bucket tells it.
    pub files: BTreeMap<ObjectName, Option<u64>>,
    /// For each folder of ids, its objects and their lengths.
    pub ids: Vec<BTreeMap<SegmentName, u64>>,
}

impl Contents {
    pub async fn list(bucket: &dyn Bucket) -> Result<Self> {
        let (store, mut ids) = (bucket.id_segments(), Vec::new());
        for folder in id_folders(&*store) {
            let listing = folder.list().await.map_err(CatalogError::unavailable)?;
            ids.push(listing.into_iter().collect());
        }
        let files = bucket.objects_with_lengths().try_collect().await?;
        Ok(Self { files, ids })
    }

    pub fn has_file(&self, file: &Entry) -> bool {
        let bytes = self.files.get(&file.object);
        bytes.is_some_and(|bytes| bytes.is_none_or(|it| it == file.bytes))
    }

    /// For each folder, whether it has the `object`.
    pub fn copies_of(&self, object: &IdObject) -> impl Iterator<Item = bool> {
        let (name, bytes) = (object.name(), object.bytes());
        (self.ids.iter()).map(move |folder| folder.get(&name) == Some(&bytes))
    }

    pub fn files_outside(&self, image: &Image) -> Vec<ObjectName> {
        let needed: HashSet<_> = image.entries().map(|it| &it.object).collect();
        let files = self.files.keys().filter(|it| !needed.contains(it));
        files.cloned().collect()
    }

    pub async fn delete_ids_outside(
        &self,
        needed: &[IdObject],
        bucket: &dyn Bucket,
        leadership: &Leadership,
    ) -> Result<()> {
        let needed: HashSet<_> = needed.iter().map(IdObject::name).collect();
        let store = bucket.id_segments();
        for (folder, present) in id_folders(&*store).into_iter().zip(&self.ids) {
            let names = Vec::from_iter(present.keys().filter(|it| !needed.contains(it)).copied());
            for names in names.chunks(DELETE_OBJECTS_MAX) {
                leadership.until_seen_afresh().await;
                let deleted = folder.delete(names).await;
                deleted.map_err(CatalogError::unavailable)?;
            }
        }
        Ok(())
    }
}

pub async fn delete_files(
    files: &[ObjectName],
    bucket: &dyn Bucket,
    leadership: &Leadership,
) -> Result<()> {
    for files in files.chunks(DELETE_OBJECTS_MAX) {
        leadership.until_seen_afresh().await;
        bucket.delete(files).await?;
    }
    Ok(())
}

pub fn id_folders(store: &dyn SegmentStore) -> Vec<&dyn SegmentStore> {
    std::iter::once(store).chain(store.copies()).collect()
}
