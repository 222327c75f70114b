//! Copies the objects that an image lists and the backup lacks.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_dedup::{IdExport, IdObject, SegmentStore};
use stratum_model::Entry;
use stratum_store::StoreFolder;

use super::{
    contents::{Contents, id_folders},
    report::{Backup, BackupProgress, FileCopier},
};
use crate::{
    error::{CatalogError, Result},
    image::Image,
};

const FILES_AT_ONCE_MAX: usize = 32;
/// Each has up to 50 MB.
const ID_OBJECTS_AT_ONCE_MAX: usize = 16;

/// The state of one run, which may take several images.
pub struct Copying<'a> {
    pub files: &'a dyn FileCopier,
    pub source_ids: IdExport,
    pub target_ids: Arc<dyn SegmentStore>,
    pub progress: &'a (dyn Fn(BackupProgress) + Sync),
    pub contents: Contents,
    pub backup: Backup,
    /// The paths that an earlier image listed, and that could not be read. The store deletes only what
    /// it lists no longer, so one that a later image lists too is lost.
    pub missed: HashSet<String>,
}

impl Copying<'_> {
    /// Returns the image's objects of ids once the backup has all that it lists, or `None` if the store
    /// may have deleted some of that.
    pub async fn copy(&mut self, image: &Image) -> Result<Option<Vec<IdObject>>> {
        let ids = self.source_ids.objects(&image.segments).await;
        let (ids, lost_list) = ids.map_err(CatalogError::unavailable)?;
        let lacks = |it: &&IdObject| self.contents.copies_of(it).any(|has| !has);
        // The newest are merged soonest, within seconds on a busy store.
        let new_ids = ids.iter().filter(lacks);
        let new_ids = new_ids.sorted_by_key(|it| Reverse(it.name())).collect_vec();
        // The oldest are the least likely to be replaced during a long run.
        let new_files = image.entries().filter(|it| !self.contents.has_file(it));
        let new_files = new_files.sorted_by_key(|it| it.object.began).collect_vec();

        let sizes = (ids.iter().map(IdObject::bytes)).chain(image.entries().map(|it| it.bytes));
        let new_sizes =
            (new_ids.iter().map(|it| it.bytes())).chain(new_files.iter().map(|it| it.bytes));
        self.backup.snapshot = image.head.number();
        self.backup.rows = image.head.totals.rows;
        self.backup.bytes = sizes.sum();
        let mut progress = BackupProgress {
            snapshot: self.backup.snapshot,
            bytes: self.backup.bytes - new_sizes.sum::<u64>(),
            of_bytes: self.backup.bytes,
        };
        (self.progress)(progress);

        let mut gone = self.copy_ids(new_ids, &mut progress).await?;
        gone.extend(lost_list.map(|it| it.to_string()));
        if gone.is_empty() {
            gone = self.copy_files(new_files, &mut progress).await?;
        }
        if let Some(path) = gone.iter().find(|it| self.missed.contains(*it)) {
            return Err(CatalogError::Unusable(format!(
                "{path} is missing or damaged in the store, so a backup of it would not be whole. \
                 The last finished backup is as it was. Put that object back, or run `stratum recover`"
            )));
        }
        let is_whole = gone.is_empty();
        self.missed.extend(gone);
        Ok(is_whole.then_some(ids))
    }

    /// Returns the paths of those that could not be read.
    async fn copy_ids(
        &mut self,
        objects: Vec<&IdObject>,
        progress: &mut BackupProgress,
    ) -> Result<Vec<String>> {
        let (source, target) = (&self.source_ids, &*self.target_ids);
        let copies = objects.iter().map(|&object| {
            async move {
                let bytes = source.read(object).await?;
                for folder in id_folders(target) {
                    if let Some(bytes) = &bytes {
                        folder.put(object.name(), bytes.clone()).await?;
                    }
                }
                Ok::<_, stratum_dedup::Unavailable>((object, bytes.is_some()))
            }
            .boxed()
        });
        let mut copies =
            stream::iter(copies.collect_vec()).buffer_unordered(ID_OBJECTS_AT_ONCE_MAX);
        let mut gone = Vec::new();
        while let Some((object, is_copied)) =
            copies.try_next().await.map_err(CatalogError::unavailable)?
        {
            if !is_copied {
                gone.push(object.name().to_string());
                continue;
            }
            for folder in &mut self.contents.ids {
                folder.insert(object.name(), object.bytes());
            }
            count(&mut self.backup, progress, object.bytes());
            (self.progress)(*progress);
        }
        Ok(gone)
    }

    /// The same, but for derived objects that are known to be lost, which a store can do without.
    async fn copy_files(
        &mut self,
        files: Vec<&Arc<Entry>>,
        progress: &mut BackupProgress,
    ) -> Result<Vec<String>> {
        let copier = self.files;
        let copies =
            (files.iter()).map(|&file| async move { Ok((file, copier.copy(file).await?)) }.boxed());
        let mut copies = stream::iter(copies.collect_vec()).buffer_unordered(FILES_AT_ONCE_MAX);
        let mut gone = Vec::new();
        self.backup.left_out.clear();
        while let Some(copied) = copies.next().await {
            let copied: Result<_> = copied;
            let (file, is_copied) = copied?;
            let path = file.object.to_string();
            if is_copied {
                (self.contents.files).insert(file.object.clone(), Some(file.bytes));
                count(&mut self.backup, progress, file.bytes);
                (self.progress)(*progress);
            } else if StoreFolder::of_kind(file.object.kind).is_derived()
                && self.missed.contains(&path)
            {
                self.backup.left_out.push(file.object.clone());
            } else {
                gone.push(path);
            }
        }
        Ok(gone)
    }
}

fn count(backup: &mut Backup, progress: &mut BackupProgress, bytes: u64) {
    backup.copied_objects += 1;
    backup.copied_bytes += bytes;
    progress.bytes += bytes;
}
