//! Reads and writes documents.
//!
//! A write creates the next revision, if nobody else has. So of two writers who expect one revision, one
//! succeeds. Every read lists the bucket, and so sees every write that has been answered.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use object_store::{
    Error::{AlreadyExists, NotFound},
    ObjectStore, ObjectStoreExt, PutMode,
    path::Path,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_model::{Nanos, Tenant};
use tokio::time::Instant;

use crate::{
    document::{Invalid, Kind, require},
    revisions::{self, Revision, folder_of, folder_of_kind},
};

pub(crate) const READS_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 200;
const DOCUMENT_BYTES_MAX: usize = 64 << 10;
/// Of one tenant's documents of one kind: some 30,000 rules, or 2,000 dashboards.
const KIND_BYTES_MAX: u64 = 8 << 20;
/// Those bytes are counted no more often, so that saving many documents does not list them all each time.
const COUNT_LIFETIME: Duration = Duration::from_secs(10);
/// With the newest. A listing of a folder is no snapshot, and must not miss them all.
const REVISIONS_KEPT: usize = 10;
/// Each attempt that fails has lost to another writer.
const ATTEMPTS_MAX: usize = 50;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("someone else has saved or deleted it meanwhile. Load it again")]
    Changed,
    #[error("{0} is damaged. Save or delete that document again, or remove the object")]
    Damaged(Path),
    #[error("the bucket failed: {0}")]
    Bucket(#[from] object_store::Error),
}

/// What a writer takes the document to be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Expected {
    Anything,
    Absent,
    Revision(u64),
}

#[derive(Debug)]
pub struct Saved {
    pub tenant: Tenant,
    pub name: String,
    pub revision: u64,
    /// By the bucket's clock.
    pub saved_at: Nanos,
    pub json: Box<RawValue>,
}

/// What an object holds.
#[derive(Serialize, Deserialize)]
struct Stored {
    name: String,
    document: Box<RawValue>,
}

/// Every tenant's documents.
pub struct Library {
    objects: Arc<dyn ObjectStore>,
    /// The last that was read in each folder.
    cache: Mutex<HashMap<String, (Revision, Arc<Saved>)>>,
    bytes: Mutex<HashMap<(Kind, Tenant), (Instant, u64)>>,
}

impl Library {
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            objects,
            cache: Mutex::default(),
            bytes: Mutex::default(),
        }
    }

    pub fn objects(&self) -> &dyn ObjectStore {
        &*self.objects
    }

    pub async fn get(
        &self,
        kind: Kind,
        tenant: &Tenant,
        name: &str,
    ) -> Result<Option<Arc<Saved>>, Error> {
        self.read_all(&folder_of(kind, tenant, name))
            .await?
            .pop()
            .map(|it| it.1)
            .transpose()
    }

    /// Those of one tenant, or of all. One that is damaged fails alone.
    pub async fn list(&self, kind: Kind, tenant: Option<&Tenant>) -> Result<Listed, Error> {
        self.read_all(&folder_of_kind(kind, tenant)).await
    }

    /// Returns its revision. The caller has checked what it says.
    pub async fn put(
        &self,
        kind: Kind,
        tenant: &Tenant,
        name: &str,
        document: &RawValue,
        expected: Expected,
    ) -> Result<u64, Error> {
        let is_a_name = (1..=NAME_BYTES_MAX).contains(&name.len())
            && !name.contains(|it: char| it.is_control() || it == '/')
            && ![".", ".."].contains(&name);
        require(
            is_a_name,
            ".",
            format!("a name has 1 to {NAME_BYTES_MAX} bytes of text, without a slash"),
        )?;
        let fits = document.get().len() <= DOCUMENT_BYTES_MAX;
        require(
            fits,
            ".",
            format!("a document may have {} KiB", DOCUMENT_BYTES_MAX >> 10),
        )?;
        let stored = Stored {
            name: name.to_owned(),
            document: document.to_owned(),
        };
        let content = serde_json::to_vec(&stored).expect("it is JSON already");
        self.make_room(kind, tenant, content.len() as u64).await?;
        let (_, revision) = self
            .write(&folder_of(kind, tenant, name), &content, expected)
            .await?;
        Ok(revision)
    }

    /// Returns whether it was there.
    pub async fn delete(
        &self,
        kind: Kind,
        tenant: &Tenant,
        name: &str,
        expected: Expected,
    ) -> Result<bool, Error> {
        let (was_there, _) = self
            .write(&folder_of(kind, tenant, name), &[], expected)
            .await?;
        self.bytes.lock().remove(&(kind, tenant.clone()));
        Ok(was_there)
    }

    /// Returns whether there was a document before, and the revision that has the `content`.
    async fn write(
        &self,
        folder: &str,
        content: &[u8],
        expected: Expected,
    ) -> Result<(bool, u64), Error> {
        for _ in 0..ATTEMPTS_MAX {
            let last = revisions::list(&*self.objects, folder).await?.pop();
            let live = last.as_ref().filter(|it| !it.is_deletion());
            let found = live.map_or(Expected::Absent, |it| Expected::Revision(it.number));
            if ![Expected::Anything, found].contains(&expected) {
                return Err(Error::Changed);
            }
            let number = last.as_ref().map_or(0, |it| it.number);
            let is_unchanged = match live {
                Some(it) => {
                    it.object.size == content.len() as u64
                        && self.holds(&it.object.location, content).await?
                }
                None => content.is_empty(),
            };
            if is_unchanged {
                return Ok((live.is_some(), number));
            }
            if self.append(folder, number + 1, content).await? {
                return Ok((live.is_some(), number + 1));
            }
        }
        Err(Error::Changed)
    }

    /// Returns whether `content` became revision `number`.
    async fn append(&self, folder: &str, number: u64, content: &[u8]) -> Result<bool, Error> {
        let path = revisions::path(folder, number);
        match self
            .objects
            .put_opts(&path, content.to_vec().into(), PutMode::Create.into())
            .await
        {
            // The store repeats a PUT unseen, so this may have lost to itself.
            Err(AlreadyExists { .. }) if !self.holds(&path, content).await? => return Ok(false),
            Ok(_) | Err(AlreadyExists { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        // A writer that was paused may have found its number free only because it was long outdated.
        let all = revisions::list(&*self.objects, folder).await?;
        let outdated = &all[..all.len().saturating_sub(REVISIONS_KEPT)];
        join_all(
            outdated
                .iter()
                .map(|it| self.objects.delete(&it.object.location)),
        )
        .await;
        Ok(all[outdated.len()..].iter().any(|it| it.number == number))
    }

    async fn holds(&self, path: &Path, content: &[u8]) -> Result<bool, Error> {
        match self.objects.get(path).await {
            Err(NotFound { .. }) => Ok(false),
            found => Ok(found?.bytes().await? == content),
        }
    }

    async fn make_room(&self, kind: Kind, tenant: &Tenant, bytes: u64) -> Result<(), Error> {
        let key = (kind, tenant.clone());
        let known = self.bytes.lock().get(&key).copied();
        let is_good = |(at, total): &(Instant, u64)| {
            at.elapsed() < COUNT_LIFETIME && total + bytes <= KIND_BYTES_MAX
        };
        let (counted, total) = match known.filter(is_good) {
            Some(known) => known,
            None => {
                let all =
                    revisions::newest(&*self.objects, &folder_of_kind(kind, Some(tenant))).await?;
                (Instant::now(), all.iter().map(|it| it.object.size).sum())
            }
        };
        let refusal = format!(
            "a tenant's {} may have {} MiB: delete some",
            kind.name(),
            KIND_BYTES_MAX >> 20
        );
        require(total + bytes <= KIND_BYTES_MAX, ".", refusal)?;
        self.bytes.lock().insert(key, (counted, total + bytes));
        Ok(())
    }

    async fn read_all(&self, folder: &str) -> Result<Listed, Error> {
        let newest = revisions::newest(&*self.objects, folder).await?;
        let (deleted, live): (Vec<_>, Vec<_>) = newest.into_iter().partition(Revision::is_deletion);
        for revision in deleted {
            self.cache.lock().remove(&revision.folder);
        }
        let reads = stream::iter(live).map(|revision| async move {
            match self.read(&revision).await {
                Err(error @ Error::Bucket(_)) => Err(error),
                read => Ok((revision.tenant, read)),
            }
        });
        reads.buffered(READS_MAX).try_collect().await
    }

    async fn read(&self, revision: &Revision) -> Result<Arc<Saved>, Error> {
        if let Some((_, saved)) = self
            .cache
            .lock()
            .get(&revision.folder)
            .filter(|it| it.0 == *revision)
        {
            return Ok(saved.clone());
        }
        let path = &revision.object.location;
        let bytes = self.objects.get(path).await?.bytes().await?;
        let stored: Stored =
            serde_json::from_slice(&bytes).map_err(|_| Error::Damaged(path.clone()))?;
        let saved = Arc::new(Saved {
            tenant: revision.tenant.clone(),
            name: stored.name,
            revision: revision.number,
            saved_at: revision
                .object
                .last_modified
                .timestamp_nanos_opt()
                .unwrap_or_default(),
            json: stored.document,
        });
        self.cache
            .lock()
            .insert(revision.folder.clone(), (revision.clone(), saved.clone()));
        Ok(saved)
    }
}

type Listed = Vec<(Tenant, Result<Arc<Saved>, Error>)>;

#[cfg(test)]
mod tests {
    use object_store::{
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use serde_json::value::to_raw_value;

    use super::*;
    use crate::{Kind::Searches, mirror};

    /// Each of its PUTs takes so many seconds.
    fn node(bucket: &Arc<InMemory>, seconds: u64) -> Library {
        let wait_put_per_call = Duration::from_secs(seconds);
        let config = ThrottleConfig {
            wait_put_per_call,
            ..Default::default()
        };
        Library::new(Arc::new(ThrottledStore::new(bucket.clone(), config)))
    }

    async fn put(library: &Library, name: &str, value: usize, expected: Expected) -> Option<u64> {
        let json = to_raw_value(&value).unwrap();
        library
            .put(Searches, &Tenant::default(), name, &json, expected)
            .await
            .ok()
    }

    async fn get(library: &Library, name: &str) -> Option<usize> {
        let saved = library
            .get(Searches, &Tenant::default(), name)
            .await
            .unwrap()?;
        saved.json.get().parse().ok()
    }

    #[tokio::test(start_paused = true)]
    async fn of_those_who_save_at_once_one_wins_and_the_others_are_told() {
        let bucket = Arc::default();
        let nodes = [1, 1, 1].map(|it| node(&bucket, it));
        for (expected, base) in [(Expected::Absent, 0), (Expected::Revision(1), 10)] {
            let saves = nodes
                .iter()
                .zip(base..)
                .map(|(node, value)| put(node, "a", value, expected));
            let outcomes = join_all(saves).await;
            assert_eq!(outcomes.iter().flatten().count(), 1);
            let winner = outcomes.iter().position(Option::is_some).unwrap();
            assert_eq!(get(&nodes[2], "a").await, Some(base + winner));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_writer_that_was_paused_does_not_take_an_outdated_revision_for_its_own() {
        let bucket = Arc::default();
        let (quick, paused) = (node(&bucket, 1), node(&bucket, 1000));
        put(&quick, "a", 0, Expected::Absent).await.unwrap();
        let others = async {
            for value in 1..=2 * REVISIONS_KEPT {
                put(&quick, "a", value, Expected::Anything).await.unwrap();
            }
        };
        let (late, ()) = tokio::join!(put(&paused, "a", 99, Expected::Revision(1)), others);
        assert_eq!(
            (late, get(&paused, "a").await),
            (None, Some(2 * REVISIONS_KEPT))
        );
    }

    #[tokio::test]
    async fn revisions_go_on_after_a_deletion_and_stand_still_without_a_change() {
        let (library, tenant) = (node(&Arc::default(), 0), Tenant::default());
        for _ in 0..2 {
            assert_eq!(put(&library, "Ü <b>", 1, Expected::Anything).await, Some(1));
        }
        let other = "other".parse().unwrap();
        assert!(
            library
                .list(Searches, Some(&other))
                .await
                .unwrap()
                .is_empty()
        );
        for was_there in [true, false] {
            let deleted = library.delete(Searches, &tenant, "Ü <b>", Expected::Anything);
            assert_eq!(
                (deleted.await.unwrap(), get(&library, "Ü <b>").await),
                (was_there, None)
            );
        }
        assert_eq!(put(&library, "Ü <b>", 2, Expected::Revision(1)).await, None);
        assert_eq!(put(&library, "Ü <b>", 2, Expected::Absent).await, Some(3));
    }

    #[tokio::test]
    async fn a_mirror_follows_changes_and_deletions() {
        let [source, target] = [(); 2].map(|()| node(&Arc::default(), 0));
        for name in ["a", "b"] {
            put(&source, name, 1, Expected::Absent).await.unwrap();
        }
        mirror(source.objects(), target.objects()).await.unwrap();
        assert_eq!(get(&target, "b").await, Some(1));
        put(&source, "a", 2, Expected::Anything).await.unwrap();
        source
            .delete(Searches, &Tenant::default(), "b", Expected::Anything)
            .await
            .unwrap();
        mirror(source.objects(), target.objects()).await.unwrap();
        assert_eq!(
            (get(&target, "a").await, get(&target, "b").await),
            (Some(2), None)
        );
    }
}
