//! A second copy of the ledger's last write, outside `catalog/`: `commits/<version>-<epoch>`.
//!
//! The high-water mark follows an ack, so for a moment nothing but the ledger knows of a commit. Were
//! that write lost while every node died, the store would look just as if they had died before it.
//! Waiting for the mark would double the time of a commit. So instead the version's operations are
//! written here *beside* the ledger's write, and nothing is published until both are durable.
//!
//! A copy proves that the version before its own was durable. Its own may never have been, so a new
//! leader whose ledger ends there cannot tell a lost write from one that a crash cut short. It need
//! not: it applies the operations again. If they were not acknowledged, their senders were told that
//! they may yet be applied.
//!
//! Beside each write the leader also looks for the copy before it. So it acknowledges nothing into a
//! replica of the store that lacks that one, should its endpoint be pointed there.
//!
//! Invariant: every version that anybody has seen has a copy, or a later one has. So the highest copy
//! is out of date if any object's name holds a later version. Otherwise it tells `stratum recover`
//! the retention, and which files and how many records there must be.
//!
//! Invariant: every live data file is named by the newest checkpoint, by the highest copy, or by an
//! earlier copy that it refers to. When a copy has named many files, it is kept until the next
//! checkpoint, and later ones refer to it in place of those files.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{Either, join_all, select_ok};
use parking_lot::Mutex;
use stratum_model::{Entry, Kind, Nanos, ObjectName, Version};
use stratum_wire::message;
use tokio::time::{sleep, timeout};

use super::{epochs::Epochs, surroundings::Surroundings};
use crate::{
    checksummed,
    error::{CatalogError, Result},
    protocol::Operation,
    provenance::{Epoch, Loss},
    settings::Settings,
    state::{Head, Level, Position, State},
    watched::Watched,
    world::{Bucket, Condition, transfer_time, within},
};

const FOLDER: &str = "commits";
/// Of the first attempt. Each further one may take that much longer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPTS_MAX: u32 = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Half a minute of flushes, or 16 kB of a copy. Compaction takes them within ten seconds.
const FILES_MAX: usize = if cfg!(test) { 8 } else { 512 };
/// Of a copy. A checkpoint comes every few minutes, and has all.
const EPOCHS_MAX: usize = 64;
/// Superseded copies that wait for their removal. Any others are left to the next sweep.
const SUPERSEDED_MAX: usize = 32;

/// One version, as its leader proposed it.
#[derive(Clone, Debug)]
pub struct CommitCopy {
    /// Those that it applied, in order.
    pub operations: Vec<Arc<Operation>>,
    /// The bucket's time when that leader opened the ledger.
    pub opened: Nanos,
    /// As the store was created.
    pub settings: Settings,
    pub retention: Duration,
    pub dropped_before: Nanos,
    /// Of the live data files.
    pub rows: u64,
    /// The live data files that are in neither `earlier` nor `checkpoint`.
    pub files: Vec<ObjectName>,
    pub earlier: Vec<CopyName>,
    pub checkpoint: Option<Version>,
    /// Whether the version is that of a recovery which could not be sure of its outcome.
    pub has_doubts: bool,
    /// Otherwise `files` are only some of those, as in a legacy copy.
    pub names_all_files: bool,
    /// Of a recovery: the files that it gave up as unreadable, for a second attempt to name again.
    pub unreadable: Vec<ObjectName>,
    /// Whether a recovery wrote it. Commit 646a48f did not say.
    pub is_of_recovery: bool,
    /// Those that wrote the latest versions since `checkpoint`. Of a recovery: those whose ids it
    /// vouches for. Format 3 has none.
    pub epochs: Vec<Epoch>,
    /// Logs may have been stamped up to this time. Format 3 says 0.
    pub stamped_until: Nanos,
    /// By which clients know the version. Releases up to commit 831e09a say 0.
    pub number: u64,
    /// A time that the store had reached for certain. Those releases do not say.
    pub time: Option<Nanos>,
    /// Of a recovery: the rows for which the ids of its `epochs` do not count.
    pub losses: Vec<Loss>,
    pub level: Level,
}
message!(CommitCopy { 1 operations, 2 opened, 3 settings, 4 retention, 5 dropped_before, 6 rows, 7 files, 8 earlier, 9 checkpoint, 10 has_doubts, 11 names_all_files, 12 unreadable, 13 is_of_recovery, 14 epochs, 15 stamped_until, 16 number, 17 time, 18 losses, 180 level });

impl CommitCopy {
    /// With no operations or files.
    pub fn of(head: &Head, settings: Settings, opened: Nanos) -> Self {
        Self {
            operations: Vec::new(),
            opened,
            settings,
            retention: head.retention,
            dropped_before: head.timeline.dropped_before(),
            rows: head.totals.rows,
            files: Vec::new(),
            earlier: Vec::new(),
            checkpoint: None,
            has_doubts: false,
            names_all_files: false,
            unreadable: Vec::new(),
            is_of_recovery: false,
            epochs: Vec::new(),
            stamped_until: head.clock.latest_stamp(head.uptime),
            number: head.number().0,
            time: Some(head.clock.reached(head.uptime)),
            losses: Vec::new(),
            level: head.level,
        }
    }
}

/// Where a copy is. A deposed leader may have proposed the same version as its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyName {
    pub version: Version,
    pub epoch: u64,
}
message!(CopyName { 1 version, 2 epoch });

impl CopyName {
    pub fn of(head: &Head) -> Self {
        let Head { version, epoch, .. } = *head;
        Self { version, epoch }
    }

    /// Lowest first.
    pub async fn list(bucket: &dyn Bucket) -> Result<Vec<Self>> {
        let paths = bucket.list(FOLDER).await?;
        Ok(paths.iter().filter_map(|path| Self::parse(path)).collect())
    }

    /// Those of `version` and above. The others pile up while the bucket refuses deletes.
    pub async fn list_from(bucket: &dyn Bucket, version: Version) -> Result<Vec<Self>> {
        let paths = bucket
            .list_after(FOLDER, &format!("{FOLDER}/{:020}", version.0))
            .await?;
        Ok(paths.iter().filter_map(|path| Self::parse(path)).collect())
    }

    pub fn parse(path: &str) -> Option<Self> {
        let (version, epoch) = path.split_once('/')?.1.split_once('-')?;
        let name = Self {
            version: Version(version.parse().ok()?),
            epoch: u64::from_str_radix(epoch, 16).ok()?,
        };
        (name.path() == path).then_some(name)
    }

    pub fn path(self) -> String {
        format!("{FOLDER}/{:020}-{:016x}", self.version.0, self.epoch)
    }

    pub async fn write(self, bucket: &dyn Bucket, copy: &CommitCopy) -> Result<()> {
        let (path, bytes) = (self.path(), checksummed::seal(stratum_wire::encode(copy)));
        let write = || bucket.write(&path, bytes.clone(), Condition::Always);
        with_retries("copying a commit", bytes.len(), write)
            .await
            .map(drop)
    }

    /// `None` if it is damaged.
    pub async fn read(self, bucket: &dyn Bucket) -> Result<Option<CommitCopy>> {
        checksummed::read(bucket, &self.path()).await
    }
}

async fn with_retries<T, F>(what: &str, bytes: usize, request: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let limit = |attempt| REQUEST_TIMEOUT * attempt + transfer_time(bytes);
    for attempt in 1..ATTEMPTS_MAX {
        if let Ok(reply) = within(limit(attempt), what, request()).await {
            return Ok(reply);
        }
        sleep(RETRY_PAUSE * attempt).await;
    }
    within(limit(ATTEMPTS_MAX), what, request()).await
}

/// Like [`with_retries`], but a first request that is slow may still answer. Giving up on one after
/// another would use up a commit's time on a bucket whose every read takes some seconds.
async fn with_hedging<T, F>(what: &str, request: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut first, others) = (pin!(request()), pin!(with_retries(what, 0, &request)));
    match timeout(REQUEST_TIMEOUT, &mut first).await {
        Ok(Ok(reply)) => Ok(reply),
        Ok(Err(_)) => others.await,
        Err(_) => select_ok([Either::Left(first), Either::Right(others)])
            .await
            .map(|(reply, _)| reply),
    }
}

/// One leader's copies.
pub struct CommitCopies {
    around: Surroundings,
    epochs: Epochs,
    opened: Nanos,
    /// Lowest first. All but the last are superseded.
    stored: Watched<Vec<CopyName>>,
    /// Whether the bucket may hold others, which only a listing will find.
    has_leftovers: AtomicBool,
    named: Mutex<Named>,
}

/// What names the data files that are live at a version. See [`CommitCopy::files`].
#[derive(Default)]
struct Named {
    through: Option<Version>,
    /// Each with the version that added it.
    files: Vec<(Version, Arc<Entry>)>,
    earlier: Vec<CopyName>,
    checkpoint: Option<Version>,
}

impl CommitCopies {
    /// `found` are the highest in the bucket, lowest first, and `checkpoint` is its newest.
    pub fn new(
        around: Surroundings,
        epochs: Epochs,
        opened: Nanos,
        found: &[CopyName],
        checkpoint: Option<Version>,
    ) -> Self {
        let stored = Watched::<Vec<_>>::default();
        stored.update(|it| it.extend(found.rchunks(SUPERSEDED_MAX).next().unwrap_or_default()));
        Self {
            around,
            epochs,
            opened,
            stored,
            named: Mutex::new(Named {
                checkpoint,
                ..Named::default()
            }),
            has_leftovers: (!found.is_empty()).into(),
        }
    }

    /// Whether the copy that tidying spares is that of the ledger's last version, by the leader that
    /// wrote it. A deposed leader's copy of the same version tells of another retention and other files.
    pub fn end_at(&self, head: &Head) -> bool {
        let (version, epoch) = (head.version, head.epoch);
        self.stored.read(|it| it.last().copied()) == Some(CopyName { version, epoch })
    }

    /// Fails unless the bucket still has the copy of the ledger's `last` version. Otherwise this node's
    /// endpoint may now lead to a replica that lags, where no later version could ever be read.
    pub async fn check_last_is_there(&self, last: &Head) -> Result<()> {
        let (version, epoch) = (last.version, last.epoch);
        let path = CopyName { version, epoch }.path();
        let look = || self.around.bucket.has_path(&path);
        if !self.end_at(last) || with_hedging("looking for the last commit", look).await? {
            return Ok(());
        }
        Err(CatalogError::Unavailable(format!(
            "{path} is gone: it was deleted, or the store was restored, or is now another copy"
        )))
    }

    /// Fails if this node's endpoint now leads to a copy that lags in nothing. What it acknowledged there
    /// would be missing from the original.
    pub async fn check_bucket_is_no_copy(&self) -> Result<()> {
        let look = || async {
            match self.around.bucket.check_is_no_copy().await {
                Err(error) if error.is_retryable() => Err(error),
                verdict => Ok(verdict),
            }
        };
        with_hedging("reading the anchor", look).await?
    }

    /// The operations of the version after the ledger's `last`, if that has a copy. They were decided
    /// on the same state, so they need no second look. Of several leaders only the latest can have
    /// had its write acknowledged.
    pub async fn to_apply_again(&self, last: Version) -> Result<Vec<Arc<Operation>>> {
        let mut copies = Vec::new();
        for name in self.stored.read(Clone::clone) {
            if name.version > last {
                copies.push(name.read(&*self.around.bucket).await?.ok_or_else(|| {
                    CatalogError::Unusable(format!(
                        "catalog/ lacks the version of {}, which is damaged. Nothing has been \
                         deleted. Stop every node, and run `stratum recover`",
                        name.path()
                    ))
                })?);
            }
        }
        let latest = copies.into_iter().max_by_key(|it| it.opened);
        Ok(latest.map(|it| it.operations).unwrap_or_default())
    }

    /// `state` is what the `operations` lead to.
    pub async fn write(&self, state: &State, operations: Vec<Arc<Operation>>) -> Result<()> {
        let head = state.head();
        let mut copy = CommitCopy {
            operations,
            names_all_files: true,
            ..CommitCopy::of(head, self.around.settings, self.opened)
        };
        self.name_files(state, &mut copy);
        copy.epochs = (self.epochs).since(copy.checkpoint.unwrap_or_default(), head.version);
        (copy.epochs).drain(..copy.epochs.len().saturating_sub(EPOCHS_MAX));
        self.name(head).write(&*self.around.bucket, &copy).await
    }

    fn name_files(&self, state: &State, copy: &mut CommitCopy) {
        let named = &mut *self.named.lock();
        let since = named.through.replace(state.version()).max(named.checkpoint);
        let added = state.records_from(since.map_or(Position::FIRST, Position::after));
        let added = added.filter(|it| it.removed.is_none() && it.entry.object.kind == Kind::Data);
        let files = &mut named.files;
        files.retain(|(_, entry)| state.file_index().find(entry).is_some());
        files.extend(added.map(|it| (it.added, it.entry.clone())));
        copy.files = files.iter().map(|it| it.1.object.clone()).collect();
        (copy.earlier, copy.checkpoint) = (named.earlier.clone(), named.checkpoint);
        if files.len() >= FILES_MAX {
            files.clear();
            named.earlier.push(self.name(state.head()));
        }
    }

    /// Once a checkpoint of `version` is in the bucket.
    pub fn rely_on_checkpoint(&self, version: Version) {
        let named = &mut *self.named.lock();
        named.checkpoint = Some(version);
        named.files.retain(|(added, _)| *added > version);
        let released = named.earlier.extract_if(.., |it| it.version <= version);
        self.has_leftovers.fetch_or(released.count() > 0, Relaxed);
    }

    /// Once the version of `head` is durable too.
    pub fn supersede_before(&self, head: &Head) {
        self.stored.update(|stored| {
            self.has_leftovers
                .fetch_or(stored.len() > SUPERSEDED_MAX, Relaxed);
            stored.truncate(SUPERSEDED_MAX);
            stored.push(self.name(head));
        });
    }

    fn name(&self, head: &Head) -> CopyName {
        let (version, epoch) = (head.version, self.epochs.own_id);
        CopyName { version, epoch }
    }

    /// Removes superseded copies, so that no ack waits for that. To be started once the leader has
    /// published a version.
    pub async fn keep_tidying(&self) {
        let superseded = |stored: &mut Vec<_>| {
            let count = stored.len().saturating_sub(1);
            (count > 0).then(|| Vec::from_iter(stored.drain(..count)))
        };
        loop {
            let mut names = self.stored.wait(superseded).await;
            self.spare_needed(&mut names);
            join_all(names.into_iter().map(|name| self.remove(name))).await;
        }
    }

    /// Removes those that [`Self::keep_tidying`] has missed.
    pub async fn sweep(&self) -> Result<()> {
        if !self.has_leftovers.load(Relaxed) {
            return Ok(());
        }
        // Its predecessor's last copy may refer to any of them.
        let last = self.stored.read(|it| it.last().copied());
        let Some(last) = last.filter(|it| it.epoch == self.epochs.own_id) else {
            return Ok(());
        };
        // There is no such copy. But while deletes are refused, a listing would only take ever longer.
        self.remove(CopyName {
            version: Version(0),
            ..last
        })
        .await?;
        let mut names = CopyName::list(&*self.around.bucket).await?;
        self.has_leftovers.store(false, Relaxed);
        names.retain(|name| name.version < last.version);
        self.spare_needed(&mut names);
        for names in names.chunks(SUPERSEDED_MAX) {
            let removals = join_all(names.iter().map(|name| self.remove(*name))).await;
            removals.into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    fn spare_needed(&self, names: &mut Vec<CopyName>) {
        let named = self.named.lock();
        names.retain(|name| !named.earlier.contains(name));
    }

    async fn remove(&self, name: CopyName) -> Result<()> {
        let path = name.path();
        let removal = self.around.bucket.remove(&path);
        let removed = within(REQUEST_TIMEOUT, "removing a commit's copy", removal).await;
        removed.inspect_err(|_| self.has_leftovers.store(true, Relaxed))
    }
}
