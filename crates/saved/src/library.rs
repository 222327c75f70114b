//! Reads and writes documents.
//!
//! A write creates the next revision, if nobody else has. So of two writers who expect one revision, one
//! succeeds. Every read lists the bucket, and so sees every write that has been answered.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use object_store::{
    Error::{AlreadyExists, NotFound},
    ObjectStore, ObjectStoreExt, PutMode,
    path::Path,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_model::{Nanos, Tenant};
use stratum_search::{Search, purge_answers::Sweep};
use tokio::time::{Instant, timeout};

use crate::{
    document::{Invalid, Kind, require},
    revisions::{self, Revision, folder_of, folder_of_kind},
};

pub(crate) const READS_MAX: usize = 32;
/// So that a document whose GET hangs holds up no other.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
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
const PROBE_PATH: &str = "probe/saved";
/// So that saving many documents does not probe the bucket for each.
const CHECK_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("someone else has saved or deleted it meanwhile. Load it again")]
    Changed,
    #[error("{0} is damaged. Save or delete that document again, or remove the object")]
    Damaged(Path),
    #[error("the bucket does not give {0}: {1}")]
    Unreadable(Path, String),
    #[error(
        "the bucket does not honour conditional PUTs, so one save could overwrite another. Look for a new proxy, or a change to the bucket's settings"
    )]
    IgnoresConditions,
    #[error("the bucket failed: {0}")]
    Bucket(#[from] object_store::Error),
}

impl Error {
    /// If one document cannot be read: the [`crate::id_of`] its name, and its folder.
    pub fn document(&self) -> Option<(String, String)> {
        let (Self::Damaged(path) | Self::Unreadable(path, _)) = self else {
            return None;
        };
        let (folder, _) = path.as_ref().rsplit_once('/')?;
        Some((folder.rsplit_once('/')?.1.to_owned(), folder.to_owned()))
    }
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
    conditions_checked: Mutex<Option<Instant>>,
}

impl Library {
    pub fn new(objects: Arc<dyn ObjectStore>) -> Self {
        Self {
            objects,
            cache: Mutex::default(),
            bytes: Mutex::default(),
            conditions_checked: Mutex::default(),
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

    /// Those of one tenant, or of all. One that cannot be read fails alone.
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
        let folder = folder_of(kind, tenant, name);
        self.make_room(kind, tenant, &folder, content.len() as u64)
            .await?;
        let (_, revision) = self.write(&folder, &content, expected).await?;
        Ok(revision)
    }

    /// Empties the tenant's replaced revisions that quote the `purge`, and tells what else has one of its values.
    pub async fn sweep(
        &self,
        tenant: &Tenant,
        purge: &Search,
        is_dry_run: bool,
    ) -> Result<Sweep, Error> {
        Ok(crate::erasure::sweep(&*self.objects, tenant, purge, is_dry_run).await?)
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
        self.check_conditions().await?;
        for _ in 0..ATTEMPTS_MAX {
            let last = revisions::list(&*self.objects, folder).await?.pop();
            let live = last.as_ref().filter(|it| !it.is_deletion());
            let found = live.map_or(Expected::Absent, |it| Expected::Revision(it.number));
            if ![Expected::Anything, found].contains(&expected) {
                return Err(Error::Changed);
            }
            let number = last.as_ref().map_or(0, |it| it.number);
            // Even unchanged content takes a revision, which a PUT that is still on its way would otherwise get.
            if live.is_none() && content.is_empty() {
                return Ok((false, number));
            }
            if self.append(folder, number + 1, content).await? {
                return Ok((live.is_some(), number + 1));
            }
        }
        Err(Error::Changed)
    }

    /// Fails unless the bucket refuses to create an object that exists. The first try may be what creates it.
    async fn check_conditions(&self) -> Result<(), Error> {
        let checked = *self.conditions_checked.lock();
        if checked.is_some_and(|it| it.elapsed() < CHECK_LIFETIME) {
            return Ok(());
        }
        let path = PROBE_PATH.into();
        for _ in 0..2 {
            let create = PutMode::Create.into();
            match self.objects.put_opts(&path, "probe".into(), create).await {
                Err(AlreadyExists { .. }) => {
                    *self.conditions_checked.lock() = Some(Instant::now());
                    return Ok(());
                }
                created => drop(created?),
            }
        }
        Err(Error::IgnoresConditions)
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
        let mut all = revisions::list(&*self.objects, folder).await?;
        let is_recent = all
            .iter()
            .rev()
            .take(REVISIONS_KEPT)
            .any(|it| it.number == number);
        let mut outdated =
            Vec::from_iter(all.extract_if(.., |it| !is_recent && it.number == number));
        outdated.extend(self.outdated(all).await);
        join_all(
            outdated
                .iter()
                .map(|it| self.objects.delete(&it.object.location)),
        )
        .await;
        Ok(is_recent)
    }

    /// Of `all` of a document's revisions, those that are neither among its last, nor among the last that differ.
    async fn outdated(&self, all: Vec<Revision>) -> Vec<Revision> {
        if all.len() <= REVISIONS_KEPT {
            return Vec::new();
        }
        let read = |path: Path| async move {
            let content = async { self.objects.get(&path).await?.bytes().await };
            timeout(READ_TIMEOUT, content).await.ok()?.ok()
        };
        let contents = join_all(all.iter().map(|it| read(it.object.location.clone()))).await;
        let (mut versions, mut later, mut outdated) = (0, None, Vec::new());
        for (age, (revision, content)) in all.into_iter().zip(contents).rev().enumerate() {
            // One that cannot be read may be anything, so it stays and pushes out no other.
            if content.is_none() {
                continue;
            }
            let is_repeated = content == later;
            versions += usize::from(!is_repeated);
            if age >= REVISIONS_KEPT && (is_repeated || versions > REVISIONS_KEPT) {
                outdated.push(revision);
            }
            later = content;
        }
        outdated
    }

    async fn holds(&self, path: &Path, content: &[u8]) -> Result<bool, Error> {
        match self.objects.get(path).await {
            Err(NotFound { .. }) => Ok(false),
            found => Ok(found?.bytes().await? == content),
        }
    }

    /// Counts `bytes` for the document in `folder`, if they fit. It may always keep its size, or shrink.
    async fn make_room(
        &self,
        kind: Kind,
        tenant: &Tenant,
        folder: &str,
        bytes: u64,
    ) -> Result<(), Error> {
        let key = (kind, tenant.clone());
        if let Some((counted, total)) = self.bytes.lock().get_mut(&key)
            && counted.elapsed() < COUNT_LIFETIME
            && *total + bytes <= KIND_BYTES_MAX
        {
            *total += bytes;
            return Ok(());
        }
        let all = revisions::newest(&*self.objects, &folder_of_kind(kind, Some(tenant))).await?;
        let replaced = all
            .iter()
            .find(|it| it.folder == folder)
            .map_or(0, |it| it.object.size);
        let total = all.iter().map(|it| it.object.size).sum::<u64>() - replaced + bytes;
        let refusal = format!(
            "a tenant's {} may have {} MiB: delete some",
            kind.name(),
            KIND_BYTES_MAX >> 20
        );
        require(total <= KIND_BYTES_MAX || bytes <= replaced, ".", refusal)?;
        self.bytes.lock().insert(key, (Instant::now(), total));
        Ok(())
    }

    async fn read_all(&self, folder: &str) -> Result<Listed, Error> {
        let newest = revisions::newest(&*self.objects, folder).await?;
        let (deleted, live): (Vec<_>, Vec<_>) = newest.into_iter().partition(Revision::is_deletion);
        for revision in deleted {
            self.cache.lock().remove(&revision.folder);
        }
        let reads = stream::iter(live).map(|revision| async move {
            let unreadable = |why| Err(Error::Unreadable(revision.object.location.clone(), why));
            let read = match timeout(READ_TIMEOUT, self.read_newest(revision.clone())).await {
                Ok(Err(Error::Bucket(error))) => unreadable(error.to_string()),
                Ok(read) => read,
                Err(_) => unreadable("it takes too long".into()),
            };
            Some((revision.tenant, read.transpose()?))
        });
        let listed: Vec<_> = reads.buffered(READS_MAX).collect().await;
        Ok(listed.into_iter().flatten().collect())
    }

    /// A `revision` may have been replaced and emptied since it was listed. `None` if a deletion replaced it.
    async fn read_newest(&self, mut revision: Revision) -> Result<Option<Arc<Saved>>, Error> {
        loop {
            let damage = match self.read(&revision).await {
                Err(damage @ Error::Damaged(_)) => damage,
                read => return read.map(Some),
            };
            let last = revisions::list(&*self.objects, &revision.folder)
                .await?
                .pop();
            revision = last
                .filter(|it| it.number > revision.number)
                .ok_or(damage)?;
            if revision.is_deletion() {
                return Ok(None);
            }
        }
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
    use stratum_store::faulty::{Fault, FaultyStore};

    use super::*;
    use crate::Kind::Searches;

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

    #[tokio::test(start_paused = true)]
    async fn a_held_put_does_not_replace_a_later_save_of_unchanged_content() {
        let bucket = Arc::default();
        let (quick, held) = (node(&bucket, 1), node(&bucket, 1000));
        put(&quick, "a", 1, Expected::Absent).await.unwrap();
        let outcomes = tokio::join!(
            put(&held, "a", 99, Expected::Revision(1)),
            put(&quick, "a", 1, Expected::Anything)
        );
        assert_eq!(
            (outcomes, get(&quick, "a").await),
            ((None, Some(2)), Some(1))
        );
    }

    #[tokio::test(start_paused = true)]
    async fn the_last_ten_versions_stay_however_often_each_is_saved() {
        let library = node(&Arc::default(), 1);
        let repeats = [1, 25, 2, 10, 1, 1, 9, 11, 3, 1, 1, 30, 1, 1];
        for (value, repeats) in repeats.into_iter().enumerate() {
            for _ in 0..repeats {
                put(&library, "a", value, Expected::Anything).await.unwrap();
                let mut kept = Vec::new();
                for it in revisions::list(&*library.objects, "saved").await.unwrap() {
                    let saved = library.read(&it).await.unwrap();
                    kept.push(saved.json.get().parse::<usize>().unwrap());
                }
                assert!(kept.len() < 2 * REVISIONS_KEPT);
                kept.dedup();
                assert_eq!(kept, Vec::from_iter(value.saturating_sub(9)..=value));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_revision_that_is_emptied_after_its_listing_gives_way_to_the_next() {
        let (library, tenant) = (node(&Arc::default(), 1), Tenant::default());
        put(&library, "a", 4111, Expected::Anything).await.unwrap();
        let listed = revisions::list(&*library.objects, "saved").await.unwrap();
        let read = async || library.read_newest(listed[0].clone()).await.unwrap();
        put(&library, "a", 0, Expected::Anything).await.unwrap();
        let purge = Search::compile(stratum_model::Signal::Logs, "4111").unwrap();
        library.sweep(&tenant, &purge, false).await.unwrap();
        assert_eq!(read().await.unwrap().revision, 2);
        library
            .delete(Searches, &tenant, "a", Expected::Anything)
            .await
            .unwrap();
        assert!(read().await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_saved_while_the_bucket_ignores_conditions() {
        let bucket = Arc::new(FaultyStore::default());
        let library = Library::new(bucket.clone());
        for (value, fault, revision) in [
            (1, None, Some(1)),
            (2, Some(Fault::IgnoreCondition), None),
            (3, None, Some(2)),
        ] {
            bucket.fail_under(fault.map(|it| ("", it)));
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!(
                put(&library, "a", value, Expected::Anything).await,
                revision
            );
        }
    }

    #[tokio::test]
    async fn a_tenant_at_its_limit_can_still_replace_a_document() {
        let (library, tenant) = (node(&Arc::default(), 0), Tenant::default());
        let large = to_raw_value(&"x".repeat(60_000)).unwrap();
        let save = async |name: usize| {
            library
                .put(
                    Searches,
                    &tenant,
                    &name.to_string(),
                    &large,
                    Expected::Anything,
                )
                .await
        };
        let mut saved = 0;
        while save(saved).await.is_ok() {
            saved += 1;
        }
        assert_eq!((saved, save(0).await.ok()), (139, Some(2)));
    }

    #[tokio::test]
    async fn revisions_go_on_after_a_deletion() {
        let (library, tenant) = (node(&Arc::default(), 0), Tenant::default());
        assert_eq!(put(&library, "Ü <b>", 1, Expected::Anything).await, Some(1));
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
}
