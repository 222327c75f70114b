//! The bucket, as one simulated node reaches it.

use std::{ops::Range, path::Path, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt, TryFutureExt,
    stream::{self, BoxStream},
};
use stratum_dedup::{Ids, SegmentName, SegmentStore, Unavailable};
use stratum_model::{Entry, Nanos, ObjectName, SECOND, Version};
use stratum_store::StoreFolder;

use super::{
    accidents,
    metadata_db::SimulatedMetadataDb,
    rebuilding,
    rebuilding_ids::{listed_objects, saw_segments, with_lengths},
    row::Row,
    universe::{Place, Universe},
};
use crate::{
    Upload,
    env::{
        Bucket, Condition, Listed, MetadataDb, OPEN_TIMEOUT, OldestRow, Permit, SoughtBefore, Tag,
        within,
    },
    error::Result,
};

#[derive(Clone)]
pub struct SimulatedBucket {
    universe: Arc<Universe>,
    route: (Place, Place),
}

impl SimulatedBucket {
    pub fn new(universe: Arc<Universe>, node: usize) -> Self {
        Self {
            universe,
            route: (Place::Node(node), Place::Bucket),
        }
    }

    pub async fn upload(&self, upload: Upload, rows: Vec<Row>) -> Result<()> {
        self.send_write(None, move |universe| {
            let (mut oracle, object) = (universe.oracle.lock(), upload.entry.object.clone());
            oracle.uploaded(object.clone(), rows);
            oracle.evidence.uploads.insert(object, upload);
            drop(oracle);
            universe.check_rebuild();
        })
        .await
    }

    pub async fn download(&self, object: ObjectName) -> Result<Option<Vec<Row>>> {
        self.request(move |universe| universe.oracle.lock().in_bucket(&object).cloned())
            .await
    }

    /// Of a control object at `path`, or of any other, which is always new.
    async fn send_write<T: Send + 'static>(
        &self,
        path: Option<String>,
        serve: impl FnOnce(&Universe) -> T + Send + 'static,
    ) -> Result<T> {
        let writer = self.route.0;
        let written = self.change(move |universe| {
            let exists =
                path.is_some_and(|path| universe.stored.lock().control.contains_key(&path));
            universe
                .check_room(writer, !exists)
                .map(|()| serve(universe))
        });
        let written = written.await?;
        let slow_writes = self.universe.stored.lock().slow_writes.clone();
        if let Some(millis) = slow_writes {
            tokio::time::sleep(self.universe.millis(millis)).await;
        }
        written
    }

    async fn write_control(
        &self,
        path: &str,
        bytes: Bytes,
        condition: Option<Condition>,
    ) -> Result<Option<Tag>> {
        self.universe.check_reachable(path)?;
        assert!(
            StoreFolder::of_path(path).is_some(),
            "{path} is in no known folder"
        );
        let (name, path) = (Some(path.to_owned()), path.to_owned());
        let put = move |universe: &Universe| {
            let stored = &mut *universe.stored.lock();
            let (control, ignored_since) = (&mut stored.control, stored.ignores_conditions_since);
            let holds = match condition {
                None => true,
                Some(Condition::Absent) => !control.contains_key(&path),
                Some(Condition::Unchanged(expected)) => {
                    control.get(&path).map(tag) == Some(expected)
                }
            };
            if let Some(since) = ignored_since.filter(|_| path == accidents::LEASE) {
                let (displaced, old) = (&mut stored.displaced, control.get(&path));
                accidents::judge_unchecked_lease(universe, since, displaced, old, &bytes);
            }
            let written = (holds || ignored_since.is_some()).then(|| tag(&bytes))?;
            rebuilding::saw_control_object(universe, &path, Some(&bytes));
            if path == accidents::LEASE {
                stored.lease_writes.push(tokio::time::Instant::now());
            }
            control.insert(path, bytes);
            // The client's hidden retry after a lost reply is refused because of the first attempt.
            let flakiness = universe.network.lock().flakiness;
            (!universe.chance(flakiness)).then_some(written)
        };
        self.send_write(name, put).await
    }

    fn reached(&self) -> Arc<Universe> {
        let repointed = &self.universe.network.lock().repointed;
        repointed
            .get(&self.route.0)
            .unwrap_or(&self.universe)
            .clone()
    }

    async fn change<T: Send + 'static>(
        &self,
        serve: impl FnOnce(&Universe) -> T + Send + 'static,
    ) -> Result<T> {
        let universe = self.reached();
        self.universe
            .change(self.route, 5..60, async move { Ok(serve(&universe)) })
            .await
    }

    async fn request<T: Send + 'static>(
        &self,
        serve: impl FnOnce(&Universe) -> T + Send + 'static,
    ) -> Result<T> {
        let universe = self.reached();
        self.universe
            .exchange(self.route, 5..60, async move { Ok(serve(&universe)) })
            .await
    }
}

/// As in S3, the tag follows from the content alone.
fn tag(bytes: &Bytes) -> Tag {
    Tag(String::from_utf8_lossy(bytes).into())
}

#[async_trait]
impl Bucket for SimulatedBucket {
    async fn now(&self) -> Result<Nanos> {
        let time = self.request(|universe| {
            (universe.true_time() + universe.stored.lock().clock_shift) / SECOND * SECOND
        });
        let (time, delay) = (time.await, self.universe.stored.lock().late_time.take());
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
        }
        time
    }

    fn last_date(&self) -> Option<Nanos> {
        let ahead = self.universe.stored.lock().dates_ahead_for;
        let ahead = ahead.filter(|it| it.0 == self.route.0).map_or(0, |it| it.1);
        let time = self.universe.true_time() + self.universe.stored.lock().clock_shift + ahead;
        Some(time / SECOND * SECOND)
    }

    async fn read(&self, path: &str) -> Result<Option<(Bytes, Tag)>> {
        self.universe.check_reachable(path)?;
        let path = path.to_owned();
        let read = self.request(move |universe| {
            let control = &universe.stored.lock().control;
            (control.get(&path)).map(|it| (universe.garble(it.clone()), tag(it)))
        });
        let (read, slow_reads) = (read.await, self.universe.stored.lock().slow_reads);
        if let Some(delay) = slow_reads {
            tokio::time::sleep(delay).await;
        }
        read
    }

    async fn write(&self, path: &str, bytes: Bytes) -> Result<()> {
        let is_held =
            |it: &super::universe::Stored| it.holds_are_immutable && it.held_paths.contains(path);
        if is_held(&self.universe.stored.lock()) {
            return Err(crate::CatalogError::unavailable("it is held"));
        }
        self.write_control(path, bytes, None).await.map(drop)
    }

    async fn write_if(
        &self,
        path: &str,
        bytes: Bytes,
        condition: Condition,
    ) -> Result<Option<Tag>> {
        self.write_control(path, bytes, Some(condition)).await
    }

    async fn put(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        assert_eq!(bytes, object.to_string(), "another file's bytes");
        let object = object.clone();
        self.send_write(None, move |universe| {
            let mut oracle = universe.oracle.lock();
            oracle.store_carried(&object);
            if oracle.only_logged.remove(&object) {
                universe.note("upload after its version");
            }
            drop(oracle);
            universe.check_rebuild();
        })
        .await
    }

    async fn has(&self, object: &ObjectName) -> Result<bool> {
        let (object, delay) = (object.clone(), self.universe.stored.lock().failing_looks);
        if let Some(delay) = delay {
            tokio::time::sleep(delay).await;
            return Err(crate::CatalogError::unavailable("slow down"));
        }
        self.request(move |universe| universe.oracle.lock().in_bucket(&object).is_some())
            .await
    }

    async fn has_path(&self, path: &str) -> Result<bool> {
        if self.universe.stored.lock().refuses_looks_for_paths {
            return Err(crate::CatalogError::unavailable("slow down"));
        }
        let path = path.to_owned();
        self.request(move |universe| universe.stored.lock().control.contains_key(&path))
            .await
    }

    /// Its rows have no services or levels, and its rules match them all. So a file's entry tells enough.
    async fn oldest_rows(
        &self,
        file: &Entry,
        _: &SoughtBefore<'_>,
    ) -> Result<Option<Vec<OldestRow>>> {
        Ok(Some(vec![OldestRow {
            service: String::new(),
            level: None,
            time: file.times.hull().min,
        }]))
    }

    async fn ids_in(&self, file: &Entry) -> Result<Option<Ids>, Unavailable> {
        let refusal = self.universe.stored.lock().refuses_lineages;
        if let Some(delay) = refusal {
            tokio::time::sleep(delay).await;
            return Err(Unavailable("an internal error".into()));
        }
        let object = file.object.clone();
        let read = self.request(move |universe| {
            universe.note("read of a lineage");
            let oracle = universe.oracle.lock();
            let is_there =
                oracle.objects.contains_key(&object) && oracle.damaged.get(&object) != Some(&false);
            is_there.then(|| oracle.evidence.ids_in(&object))
        });
        read.await.map_err(Unavailable::unanswered)
    }

    fn objects(&self) -> BoxStream<'_, Result<ObjectName>> {
        let list = self.request(|universe| {
            let mut objects = universe.oracle.lock().listing();
            if let Some(distort) = universe.stored.lock().distort_listing {
                distort(&mut objects);
            }
            objects.into_iter().map(Ok)
        });
        list.map_ok(stream::iter).try_flatten_stream().boxed()
    }

    async fn newest_data_file(&self) -> Result<Option<ObjectName>> {
        self.request(|universe| universe.oracle.lock().newest_object())
            .await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>> {
        Bucket::list_after(self, folder, "").await
    }

    async fn list_in_full(&self, folder: &str) -> Result<Vec<Listed>> {
        let folder = format!("{folder}/");
        self.request(move |universe| {
            let control = &universe.stored.lock().control;
            let objects = control.iter().filter(|it| it.0.starts_with(&folder));
            Vec::from_iter(objects.map(|(path, bytes)| Listed {
                path: path.clone(),
                bytes: bytes.len() as u64,
                modified: 0,
            }))
        })
        .await
    }

    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>> {
        let (folder, after) = (format!("{folder}/"), after.to_owned());
        self.request(move |universe| {
            let stored = &mut *universe.stored.lock();
            let is_listed = |it: &&String| it.starts_with(&folder) && **it > after;
            let paths = Vec::from_iter(stored.control.keys().filter(is_listed).cloned());
            stored.longest_listing = stored.longest_listing.max(paths.len());
            paths
        })
        .await
    }

    async fn has_metadata_db(&self) -> Result<bool> {
        self.request(|universe| universe.stored.lock().metadata_db_epoch > 0)
            .await
    }

    async fn remove(&self, path: &str) -> Result<()> {
        if self.universe.stored.lock().refuses_deletes {
            return Err(crate::CatalogError::unavailable("access denied"));
        }
        if self.universe.stored.lock().held_paths.contains(path) {
            return Err(crate::CatalogError::unavailable("it is held"));
        }
        let path = path.to_owned();
        self.change(move |universe| {
            universe.stored.lock().control.remove(&path);
            rebuilding::saw_control_object(universe, &path, None);
        })
        .await
    }

    async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        let objects = objects.to_vec();
        self.change(move |universe| {
            universe.note("deletion");
            let held = universe.stored.lock().held.clone();
            let paths = universe.stored.lock().held_paths.clone();
            let is_held =
                |it: &ObjectName| Some(it) == held.as_ref() || paths.contains(&it.to_string());
            for object in objects.iter().filter(|it| !is_held(it)) {
                if universe.is_judged() {
                    universe.oracle.lock().deleted(object);
                    universe.check_rebuild();
                } else {
                    universe.oracle.lock().objects.remove(object);
                }
            }

            match objects.iter().any(is_held) {
                true => Err(crate::CatalogError::unavailable("it is held")),
                false => Ok(()),
            }
        })
        .await?
    }

    async fn open_metadata_db(
        &self,
        _: Nanos,
        permit: Arc<dyn Permit>,
    ) -> Result<Arc<dyn MetadataDb>> {
        let open = async {
            permit.wait().await?;
            SimulatedMetadataDb::open(self.reached(), self.route).await
        };
        Ok(Arc::new(within(OPEN_TIMEOUT, "opening", open).await?))
    }

    async fn replace_metadata_db(
        &self,
        version: Version,
        permit: &dyn Permit,
    ) -> Result<Option<String>> {
        permit.wait().await?;
        self.change(move |universe| {
            let stored = &mut *universe.stored.lock();
            if version > stored.generation {
                (stored.generation, stored.metadata_db, stored.log) =
                    (version, Default::default(), vec![]);
            }
            None
        })
        .await
    }

    async fn read_metadata_db(&self) -> Result<Arc<dyn MetadataDb>> {
        let (shared, route) = (self.universe.clone(), self.route);
        let metadata_db = self.request(move |_| SimulatedMetadataDb::reader(shared, route));
        Ok(Arc::new(metadata_db.await?))
    }

    fn id_segments(&self) -> Arc<dyn SegmentStore> {
        Arc::new(self.clone())
    }

    fn folder(&self) -> Option<&Path> {
        None
    }
}

fn unavailable(error: impl ToString) -> Unavailable {
    Unavailable(error.to_string())
}

#[async_trait]
impl SegmentStore for SimulatedBucket {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<(), Unavailable> {
        let put = move |universe: &Universe| {
            let earlier = universe.stored.lock().id_segments.insert(name, bytes);
            // A backup repeats a PUT whose reply it did not get.
            let is_allowed = earlier.is_none() || !universe.is_judged();
            assert!(is_allowed, "{name} was used twice");
            saw_segments(universe, &universe.stored.lock().id_segments);
        };
        self.send_write(None, put).await.map_err(unavailable)
    }

    async fn get(
        &self,
        name: SegmentName,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Unavailable> {
        let get = move |universe: &Universe| {
            universe.note("read of archived ids");
            let bytes = universe.stored.lock().id_segments.get(&name)?.clone();
            let within = |offset: u64| offset.min(bytes.len() as u64) as usize;
            Some(universe.garble(bytes.slice(within(range.start)..within(range.end))))
        };
        self.request(get).await.map_err(unavailable)
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>, Unavailable> {
        let list = |universe: &Universe| with_lengths(&universe.stored.lock().id_segments);
        self.request(list).await.map_err(unavailable)
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<(), Unavailable> {
        let names = names.to_vec();
        let delete = move |universe: &Universe| {
            universe.note("deletion of ids");
            let stored = &mut *universe.stored.lock();
            // Nodes refuse what an earlier attempt at a recovery has written.
            let is_served = !universe.oracle.lock().is_recovering;
            if universe.is_judged() && is_served && !stored.has_lost_id_lists {
                let listed = listed_objects(stored);
                assert!(
                    listed.iter().all(|name| !names.contains(name)),
                    "deleted ids that are listed"
                );
            }
            stored.id_segments.retain(|name, _| !names.contains(name));
            saw_segments(universe, &stored.id_segments);
        };
        self.change(delete).await.map_err(unavailable)
    }
}
