//! Uploads the small files that travel inside their commits, for the sake of a quick ack.
//!
//! An ack waits for round trips to the bucket, one after the other:
//!
//! | who uploads the file | round trips |
//! |---|---|
//! | its ingester | 3: the PUT, the leader's look for it, the version |
//! | the leader, before the version | 2 |
//! | the leader, beside the version | 1 |
//!
//! In the last case a crash can leave a durable version whose file is not in the bucket. So the file
//! is *logged*: the metadata DB's write and the commit's copy both hold its bytes, as a redo log
//! would. The version is published once all three are durable, and the next one drops the row.
//! The row is encrypted, so that a purge can erase it (`log_key`).
//!
//! Invariant: only the last durable version can lack a file, and then nobody has seen it. Whoever
//! goes on from that version first does [`LoggedFiles::redo`]: a new leader from the row, and a recovery
//! from the copy. Whoever only reads the metadata DB asks [`LoggedFiles::missing`].
//!
//! A logged file is written three times, and holds up its whole version if it is slow. So that is kept
//! for a quiet cluster or a fast SDK, and for a bucket that has just taken a file promptly.
//! journal/quick-acks.md has the figures.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use stratum_model::ObjectName;
use stratum_wire::message;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep},
};

use super::{
    context::Context,
    leadership::Leadership,
    log_key::{LOG_KEYS_FOLDER, LogKey},
    room::PROBE_PERIOD,
    rows,
};
use crate::{
    env::{Bucket, MetadataDb, within},
    error::{CatalogError, Result},
    protocol::{CarriedFile, Operation},
    superseded,
};

/// Of one version. They add 6 ms to each of its writes.
const LOGGED_BYTES_MAX: usize = 512 << 10;
const UPLOADS_AT_ONCE_MAX: usize = 32;
/// Well within an attempt at a commit. An ingester's own upload may take as long as its link needs.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long an upload in time shows that the bucket is prompt.
const SUCCESS_LIFETIME: Duration = Duration::from_secs(2);
/// For how long after any other, ingesters are told at once to upload for themselves.
const FAILURE_LIFETIME: Duration = Duration::from_secs(10);

/// Decides when each carried file is uploaded.
pub struct CarriedFiles {
    context: Context,
    leadership: Arc<Leadership>,
    /// In bytes.
    log_room: Arc<Semaphore>,
    /// It is taken away only together with all of `log_room`.
    key: Mutex<Option<Arc<LogKey>>>,
    is_making_a_key: tokio::sync::Mutex<()>,
    uploads: Semaphore,
    /// When the last upload ended, and whether it succeeded in time.
    last_upload: Mutex<Option<(Instant, bool)>>,
    /// Those of the version that is being written, or whose write has failed.
    unconfirmed: Mutex<LoggedFiles>,
}

/// The files of one version that are uploaded beside it.
#[derive(Clone, Debug, Default)]
pub struct LoggedFiles {
    files: Vec<LoggedFile>,
    /// The id of the key, if their contents are encrypted.
    key: Option<u64>,
}
message!(LoggedFiles { 1 files, 2 key });

#[derive(Clone, Debug)]
struct LoggedFile {
    object: ObjectName,
    content: Bytes,
}
message!(LoggedFile { 1 object, 2 content });

impl CarriedFiles {
    pub fn new(context: Context, leadership: Arc<Leadership>) -> Self {
        Self {
            context,
            leadership,
            log_room: Arc::new(Semaphore::new(LOGGED_BYTES_MAX)),
            key: Mutex::default(),
            is_making_a_key: Default::default(),
            uploads: Semaphore::new(UPLOADS_AT_ONCE_MAX),
            last_upload: Mutex::default(),
            unconfirmed: Mutex::default(),
        }
    }

    /// Returns the room for this `file` in the next version, if it is to be logged.
    pub fn room_to_log(&self, file: &CarriedFile) -> Option<OwnedSemaphorePermit> {
        let is_logged =
            file.may_be_logged && self.last_upload_within(SUCCESS_LIFETIME) == Some(true);
        let bytes = u32::try_from(file.content.len())
            .ok()
            .filter(|_| is_logged)?;
        let room = self.log_room.clone().try_acquire_many_owned(bytes).ok();
        room.filter(|_| self.key.lock().is_some())
    }

    /// The metadata DB's row for files that have been given room. `None` deletes it.
    pub fn row_of(&self, logged: &LoggedFiles) -> Option<Bytes> {
        logged.files.first()?;
        let key = self
            .key
            .lock()
            .clone()
            .expect("it is there while any room is taken");
        let encrypted = |it: &LoggedFile| LoggedFile {
            object: it.object.clone(),
            content: key.apply(&it.object, &it.content),
        };
        Some(rows::encode(&LoggedFiles {
            files: logged.files.iter().map(encrypted).collect(),
            key: Some(key.id),
        }))
    }

    /// Makes unreadable every file that has been logged so far, by any leader.
    pub async fn delete_keys(&self) -> Result<()> {
        let bucket = &self.context.bucket;
        let paths = {
            let _alone = self.is_making_a_key.lock().await;
            let paths = bucket.list(LOG_KEYS_FOLDER).await?;
            // Room is given back only once its version's files are in the bucket, or the term has failed.
            let _all_room = self.log_room.acquire_many(LOGGED_BYTES_MAX as u32).await;
            if !self.unconfirmed.lock().is_empty() {
                return Err(CatalogError::unavailable(
                    "a logged file is not in the bucket yet",
                ));
            }
            self.key.lock().take();
            paths
        };
        for path in paths {
            self.leadership.until_seen_afresh().await;
            superseded::destroy(&**bucket, &path).await?;
        }
        Ok(())
    }

    /// If this fails, files are only not logged.
    async fn make_key_if_needed(&self, file: &CarriedFile) {
        if let Ok(_alone) = self.is_making_a_key.try_lock()
            && file.may_be_logged
            && self.key.lock().is_none()
        {
            let key = within(
                UPLOAD_TIMEOUT,
                "writing a key",
                LogKey::create(&self.context),
            )
            .await;
            *self.key.lock() = key.ok();
        }
    }

    /// For a file that is not logged. After an error its ingester uploads it.
    pub async fn upload_first(&self, object: &ObjectName, file: &CarriedFile) -> Result<()> {
        // It may have been suspended since it took the commit, and the store recovered meanwhile.
        self.leadership.until_valid().await?;
        let state = self.context.replica.get();
        // It will be refused, and after a recovery no catalog could tell whose upload it is.
        if state.is_some_and(|it| object.began < it.head().timeline.commit_floor) {
            return Ok(());
        }
        let has_failed = self.last_upload_within(FAILURE_LIFETIME) == Some(false);
        let Some(_permit) = self.uploads.try_acquire().ok().filter(|_| !has_failed) else {
            return Err(CatalogError::unavailable("the leader uploads no more"));
        };
        let upload = self.context.bucket.put(object, file.content.clone());
        let upload = self.timed(within(UPLOAD_TIMEOUT, "an upload", upload));
        futures::join!(upload, self.make_key_if_needed(file)).0
    }

    /// Runs beside the writes that hold them.
    pub async fn upload_logged(&self, logged: &LoggedFiles) -> Result<()> {
        let (bucket, files) = (&self.context.bucket, logged.files.iter());
        let uploads = files.map(|it| self.timed(bucket.put(&it.object, it.content.clone())));
        *self.unconfirmed.lock() = logged.clone();
        try_join_all(uploads).await?;
        *self.unconfirmed.lock() = LoggedFiles::default();
        metrics::counter!("stratum_catalog_logged_files_total")
            .increment(logged.files.len() as u64);
        Ok(())
    }

    /// For a leader whose write has failed. No successor could begin without these files, so it stays, and
    /// serves queries, for as long as the bucket refuses them.
    pub async fn until_logged_are_uploaded(&self) {
        let logged = self.unconfirmed.lock().clone();
        let redo = || (self.leadership).while_valid(logged.redo(&*self.context.bucket));
        while !logged.is_empty()
            && let Some(Err(error)) = redo().await
        {
            tracing::error!(%error, "the bucket takes no data files: serving only queries until it does");
            sleep(PROBE_PERIOD).await;
        }
    }

    async fn timed(&self, upload: impl Future<Output = Result<()>>) -> Result<()> {
        let host = &self.context.host;
        let (began, outcome) = (host.now(), upload.await);
        let is_prompt = outcome.is_ok() && host.since(began) <= UPLOAD_TIMEOUT;
        *self.last_upload.lock() = Some((host.now(), is_prompt));
        outcome
    }

    fn last_upload_within(&self, age_max: Duration) -> Option<bool> {
        let (ended, is_prompt) = (*self.last_upload.lock())?;
        (self.context.host.since(ended) < age_max).then_some(is_prompt)
    }
}

impl LoggedFiles {
    /// Those that these applied `operations` still carry.
    pub fn of(operations: &[Arc<Operation>]) -> Self {
        let carried = operations.iter().filter_map(|it| it.carried_file());
        let files = carried.map(|(object, file)| LoggedFile {
            object: object.clone(),
            content: file.content.clone(),
        });
        Self {
            files: files.collect(),
            key: None,
        }
    }

    /// Those of the metadata DB's last version.
    pub async fn read(metadata_db: &dyn MetadataDb) -> Result<Self> {
        let row = metadata_db.get(&rows::LOGGED_FILES_KEY).await?;
        row.map_or_else(|| Ok(Self::default()), |it| rows::decode(&it))
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ObjectName, &Bytes)> {
        self.files.iter().map(|it| (&it.object, &it.content))
    }

    /// Uploads those that the bucket lacks, and returns whether there were any.
    pub async fn redo(&self, bucket: &dyn Bucket) -> Result<bool> {
        let missing = self.missing(bucket).await?;
        for LoggedFile { object, .. } in &missing.files {
            tracing::warn!(%object, "uploading a file of the last commit from the log");
        }
        try_join_all((missing.files.iter()).map(|it| bucket.put(&it.object, it.content.clone())))
            .await?;
        Ok(!missing.is_empty())
    }

    /// Those that the bucket lacks, decrypted.
    pub async fn missing(&self, bucket: &dyn Bucket) -> Result<Self> {
        let found = try_join_all(self.files.iter().map(|it| bucket.has(&it.object))).await?;
        let files = self.files.iter().zip(found).filter(|it| !it.1);
        let mut files = Vec::from_iter(files.map(|it| it.0.clone()));
        if let Some(id) = self.key.filter(|_| !files.is_empty()) {
            let key = LogKey::read(bucket, id).await?;
            for file in &mut files {
                file.content = key.apply(&file.object, &file.content);
            }
        }
        Ok(Self { files, key: None })
    }
}
