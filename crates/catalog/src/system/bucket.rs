//! The store, as the catalog's bucket.

use std::{path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use object_store::{Error, ObjectMeta, ObjectStoreExt, PutMode, PutResult, UpdateVersion};
use stratum_dedup::{Ids, SegmentName, SegmentStore, Unavailable};
use stratum_model::{Entry, Kind, Nanos, ObjectName, Version};
use stratum_store::{Store, StoreFolder};

use super::{
    anchor::Anchors, damage::Damage, flushed_ids, generation, hedge::Hedge,
    id_segments::IdSegments, oldest_rows::oldest_rows, replay::Replay, slate::Slate,
    slate_reader::SlateReader,
};
use crate::{
    backup::folder as backup_folder,
    election::LEASE_PATH,
    env::{Bucket, Condition, Listed, MetadataDb, OldestRow, Permit, SoughtBefore, Tag},
    error::{CatalogError, Result},
    leader::{CopyName, Mark, UNKNOWN_PATH},
    rebuild::{Checkpoint, LIVE_PATH, Markers},
};

/// The control objects of a folder that are written again and again.
const FIXED_PATHS: [&str; 2] = [UNKNOWN_PATH, "ids/manifest"];
/// Nobody waits for the size of a large bucket, and listing it at full speed takes an eighth of a core from
/// queries. With these pauses a million objects take nine minutes.
const UNPACED_OBJECTS_MAX: u64 = 20_000;
const PAGE_OBJECTS: u64 = 1000;
const PAGE_PAUSE: Duration = Duration::from_millis(500);

pub struct StoreBucket {
    pub store: Store,
    damage: Arc<Damage>,
    /// What readers of the metadata DB have met.
    read_damage: Arc<Damage>,
    anchors: Arc<Anchors>,
    hedge: Arc<Hedge>,
    waits_for_ids: bool,
}

impl StoreBucket {
    pub fn new(store: Store) -> Self {
        let (damage, read_damage) = Default::default();
        Self {
            hedge: Hedge::new(store.clone()),
            store,
            damage,
            read_damage,
            anchors: Arc::default(),
            waits_for_ids: true,
        }
    }

    /// For a command that only checks or copies it, and so reports a bad sector in a file of ids at once.
    pub fn to_check(store: Store) -> Self {
        Self {
            waits_for_ids: false,
            ..Self::new(store)
        }
    }

    async fn look_for(&self, path: &str, is_of_commit: bool) -> Result<bool> {
        let head = || {
            let (objects, path) = (self.store.raw(), path.into());
            async move {
                match objects.head(&path).await {
                    Ok(_) => Ok(true),
                    Err(Error::NotFound { .. }) => Ok(false),
                    Err(error) => Err(CatalogError::unavailable(error)),
                }
            }
        };
        self.hedge.send(is_of_commit, head).await
    }

    async fn put_as(&self, path: &str, bytes: Bytes, mode: PutMode) -> Result<PutResult, Error> {
        let put = || {
            let (objects, path) = (self.store.raw(), path.into());
            let (bytes, mode) = (bytes.clone().into(), mode.clone().into());
            async move { objects.put_opts(&path, bytes, mode).await }
        };
        self.hedge.send(CopyName::parse(path).is_some(), put).await
    }
}

async fn sorted_paths(
    listing: BoxStream<'_, object_store::Result<ObjectMeta>>,
) -> Result<Vec<String>> {
    let paths = listing.map_ok(|it| it.location.to_string()).try_collect();
    let mut paths: Vec<_> = paths.await.map_err(CatalogError::unavailable)?;
    paths.sort();
    Ok(paths)
}

#[async_trait]
impl Bucket for StoreBucket {
    async fn now(&self) -> Result<Nanos> {
        self.store.now().await.map_err(CatalogError::unavailable)
    }

    fn last_date(&self) -> Option<Nanos> {
        self.store.last_date()
    }

    fn is_throttled(&self) -> bool {
        self.store.is_throttled()
    }

    async fn read(&self, path: &str) -> Result<Option<(Bytes, Tag)>> {
        let get = || {
            let (store, path) = (self.store.clone(), path.into());
            async move {
                let found = match store.raw().get(&path).await {
                    Err(Error::NotFound { .. }) => return Ok(None),
                    found => found?,
                };
                let ObjectMeta { e_tag, version, .. } = found.meta.clone();
                let tag = Tag(store.tag_of(UpdateVersion { e_tag, version }));
                Ok::<_, Error>(Some((found.bytes().await?, tag)))
            }
        };
        (self.hedge.send(path == LEASE_PATH, get).await).map_err(CatalogError::unavailable)
    }

    async fn write(&self, path: &str, bytes: Bytes) -> Result<()> {
        let put = self.put_as(path, bytes, PutMode::Overwrite).await;
        put.map(drop).map_err(CatalogError::unavailable)
    }

    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Option<Tag>> {
        let mode = match condition {
            Condition::Absent => PutMode::Create,
            Condition::Unchanged(Tag(tag)) => PutMode::Update(self.store.version_of(tag)),
        };
        match self.put_as(path, bytes, mode).await {
            Ok(put) => Ok(Some(Tag(self.store.tag_of(put.into())))),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(None),
            Err(error) => Err(CatalogError::unavailable(error)),
        }
    }

    async fn put(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        let put = || {
            let (store, object, bytes) = (self.store.clone(), object.clone(), bytes.clone());
            async move { store.put(&object, bytes).await }
        };
        (self.hedge.send(true, put).await).map_err(CatalogError::unavailable)
    }

    async fn has(&self, object: &ObjectName) -> Result<bool> {
        self.look_for(&object.to_string(), true).await
    }

    async fn has_path(&self, path: &str) -> Result<bool> {
        self.look_for(path, CopyName::parse(path).is_some()).await
    }

    async fn ids_in(&self, file: &Entry) -> std::result::Result<Option<Ids>, Unavailable> {
        flushed_ids::ids_in(&self.store, &*self.id_segments(), file).await
    }

    async fn oldest_rows(
        &self,
        file: &Entry,
        before: &SoughtBefore<'_>,
    ) -> Result<Option<Vec<OldestRow>>> {
        oldest_rows(&self.store, file, before).await
    }

    fn objects(&self) -> BoxStream<'_, Result<ObjectName>> {
        stream::select_all(Kind::LISTED.map(|kind| self.store.list(kind)))
            .map_err(CatalogError::unavailable)
            .boxed()
    }

    fn objects_with_lengths(&self) -> BoxStream<'_, Result<(ObjectName, Option<u64>)>> {
        let list = |kind: Kind| self.store.raw().list(Some(&kind.folder().into()));
        let parse =
            |it: ObjectMeta| Some((ObjectName::parse(it.location.as_ref())?, Some(it.size)));
        stream::select_all(Kind::LISTED.map(list))
            .try_filter_map(move |it| futures::future::ok(parse(it)))
            .map_err(CatalogError::unavailable)
            .boxed()
    }

    /// Lists all of their folders at once, since a leader waits for it.
    async fn newest_data_file(&self) -> Result<Option<ObjectName>> {
        let (raw, data) = (self.store.raw(), Kind::Data.folder().into());
        let folders = raw.list_with_delimiter(Some(&data)).await;
        let folders = folders.map_err(CatalogError::unavailable)?.common_prefixes;
        let files =
            stream::iter(folders).flat_map_unordered(None, |folder| raw.list(Some(&folder)));
        let newest = files.try_fold(None, async |newest: Option<ObjectName>, file| {
            let file = ObjectName::parse(file.location.as_ref());
            Ok(newest.into_iter().chain(file).max_by_key(|file| file.began))
        });
        newest.await.map_err(CatalogError::unavailable)
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        sorted_paths(self.store.raw().list(Some(&folder.into()))).await
    }

    async fn list_in_full(&self, folder: &str) -> Result<Vec<Listed>> {
        let listing = self.store.raw().list(Some(&folder.into()));
        let listed = listing.map_ok(|it| Listed {
            path: it.location.into(),
            bytes: it.size,
            modified: it.last_modified.timestamp_nanos_opt().unwrap_or_default(),
        });
        (listed.try_collect().await).map_err(CatalogError::unavailable)
    }

    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        let (folder, after) = (folder.into(), after.into());
        sorted_paths(self.store.raw().list_with_offset(Some(&folder), &after)).await
    }

    async fn remove_unfinished(&self, age: Duration) -> Result<()> {
        let is_own = |path: &str| {
            ObjectName::parse(path).is_some()
                || [SegmentName::FOLDER, SegmentName::COPIES_FOLDER]
                    .iter()
                    .any(|folder| SegmentName::parse(path, folder).is_some())
                || Checkpoint::version_at(path).is_some()
                || Markers::is_marker(path)
                || path == LIVE_PATH
                || CopyName::parse(path).is_some()
                || backup_folder::Name::parse(path).is_some()
                || Mark::parse(path).is_some()
                || generation::is_of_metadata_db(path)
                || FIXED_PATHS.contains(&path)
        };
        for folder in StoreFolder::ALL {
            let removal = self.store.remove_unfinished(folder.name(), age, is_own);
            removal.await.map_err(CatalogError::unavailable)?;
        }
        Ok(())
    }

    async fn size(&self) -> Result<(u64, u64)> {
        let (mut listing, mut size) = (self.store.raw().list(None), (0, 0));
        while let Some(object) = listing
            .try_next()
            .await
            .map_err(CatalogError::unavailable)?
        {
            size = (size.0 + 1, size.1 + object.size);
            if size.0 > UNPACED_OBJECTS_MAX && size.0.is_multiple_of(PAGE_OBJECTS) {
                tokio::time::sleep(PAGE_PAUSE).await;
            }
        }
        Ok(size)
    }

    async fn has_metadata_db(&self) -> Result<bool> {
        Slate::exists(&self.store).await
    }

    async fn remove(&self, path: &str) -> Result<()> {
        self.hedge.settle().await;
        let deleted = generation::delete(&*self.store.raw(), &path.into()).await;
        deleted.map_err(CatalogError::unavailable)
    }

    async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        self.store
            .delete(objects)
            .await
            .map_err(CatalogError::unavailable)
    }

    async fn open_metadata_db(
        &self,
        now: Nanos,
        permit: Arc<dyn Permit>,
    ) -> Result<Arc<dyn MetadataDb>> {
        self.damage.check()?;
        // A half-built database would leak its tasks, so the opening runs to its end even if the
        // caller gives up.
        let replay = Arc::new(Replay::default());
        let opening = tokio::spawn(Slate::open(
            self.store.clone(),
            permit,
            now,
            replay.clone(),
            self.damage.clone(),
            self.hedge.clone(),
        ));
        tokio::select! {
            biased;
            opened = opening => Ok(Arc::new(opened.map_err(CatalogError::unavailable)??)),
            error = replay.until_hopeless() => Err(error),
        }
    }

    async fn replace_metadata_db(
        &self,
        version: Version,
        permit: &dyn Permit,
    ) -> Result<Option<String>> {
        generation::replace_metadata_db(&self.store, version, permit).await
    }

    async fn read_metadata_db(&self) -> Result<Arc<dyn MetadataDb>> {
        self.read_damage.check()?;
        let reader = SlateReader::open(self.store.clone(), self.read_damage.clone());
        Ok(Arc::new(reader.await?))
    }

    fn id_segments(&self) -> Arc<dyn SegmentStore> {
        Arc::new(IdSegments::new(self.store.clone(), self.waits_for_ids))
    }

    fn folder(&self) -> Option<&Path> {
        self.store.folder()
    }

    /// A folder is held open instead.
    async fn check_is_no_copy(&self) -> Result<()> {
        let check = || {
            let (anchors, store) = (self.anchors.clone(), self.store.clone());
            async move { anchors.check(&store).await }
        };
        match self.folder() {
            Some(_) => Ok(()),
            None => self.hedge.send(true, check).await,
        }
    }

    fn hedge_commits(&self) -> Arc<()> {
        self.hedge.turn_on()
    }

    async fn renew_anchor(&self, leads: bool) -> Result<()> {
        match self.folder() {
            Some(_) => Ok(()),
            None if leads => self.anchors.renew_spare(&self.store).await,
            None => self.anchors.follow_spare(&self.store).await,
        }
    }

    fn accept_copy(&self) {
        self.anchors.forget();
    }

    fn check_in_place(&self) -> Result<()> {
        (self.store.check_in_place()).map_err(|error| CatalogError::Unusable(error.to_string()))
    }
}
