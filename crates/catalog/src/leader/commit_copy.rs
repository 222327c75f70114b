//! A second copy of the metadata DB's last write, outside `catalog/`: `commits/<version>-<epoch>`.
//!
//! The high-water mark follows an ack, so for a moment nothing but the metadata DB knows of a commit. Were
//! that write lost while every node died, the store would look just as if they had died before it.
//! Waiting for the mark would double the time of a commit. So instead the version's operations are
//! written here *beside* the metadata DB's write, and nothing is published until both are durable.
//!
//! A copy proves that the version before its own was durable. Its own may never have been, so a new
//! leader whose metadata DB ends there cannot tell a lost write from one that a crash cut short. It need
//! not: it applies the operations again. If they were not acknowledged, their senders were told that
//! they may yet be applied.
//!
//! If a version adds a file that no leader could adopt, its copy goes to `data/commits/` instead. That is
//! for a restore which rolls back all but `data/`. Mostly the names of later files give that away, but
//! the last few commits leave just what a crash before them would have. A new leader then commits
//! again the uploads whose retries would be recognised. Of any other file, only the copy can tell
//! that it was acknowledged. It stays until that file has been merged, whose output has a later name.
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

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
use itertools::Itertools;
use stratum_dedup::Cutoff;
use stratum_model::{Entry, Nanos, ObjectName, Version};
use stratum_store::StoreFolder;
use stratum_wire::message;
use tokio::time::sleep;

use crate::{
    checksummed,
    env::{Bucket, transfer_time, within},
    error::{CatalogError, Result},
    protocol::{Change, Operation},
    provenance::{Epoch, Loss},
    settings::Settings,
    state::{Head, Level, Revision, RuleHistory, WriteRules},
};

/// Without the data, and with it.
const FOLDERS: [&str; 2] = [StoreFolder::Commits.name(), StoreFolder::DataCommits.name()];
/// Of the first attempt. Each further one may take that much longer.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const ATTEMPTS_MAX: u32 = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// One version, as its leader proposed it.
#[derive(Clone, Debug)]
pub struct CommitCopy {
    /// Those that it applied, in order.
    pub operations: Vec<Arc<Operation>>,
    /// The bucket's time when that leader opened the metadata DB.
    pub opened: Nanos,
    /// As the store was created.
    pub settings: Settings,
    pub retention: Duration,
    pub rules: RuleHistory,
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
    /// Short-lived ids within this may have been dropped.
    pub id_cutoff: Cutoff,
    /// The tombstones of the purges that are not erased yet. Of a recovery: also those that it gave up.
    pub purges: Vec<ObjectName>,
    pub write_rules: WriteRules,
}
message!(CommitCopy { 1 operations, 2 opened, 3 settings, 4 retention, 5 dropped_before, 6 rows, 7 files, 8 earlier, 9 checkpoint, 10 has_doubts, 11 names_all_files, 12 unreadable, 13 is_of_recovery, 14 epochs, 15 stamped_until, 16 number, 17 time, 18 losses, 71 rules, 180 level, 67 id_cutoff, 72 purges, 270 write_rules });

impl CommitCopy {
    /// With no operations or files.
    pub fn of(head: &Head, settings: Settings, opened: Nanos) -> Self {
        Self {
            operations: Vec::new(),
            opened,
            settings,
            retention: head.retention,
            rules: head.rules.clone(),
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
            id_cutoff: head.timeline.id_cutoff(),
            purges: Vec::new(),
            write_rules: head.write_rules.clone(),
        }
    }

    /// Those of the files that lie in it. It has no other rows.
    pub fn carried_entries(&self) -> Vec<Arc<Entry>> {
        let entries = self.operations.iter().filter_map(|it| match &it.change {
            Change::Commit { entry, .. } => it.carried_file().and(entry.clone()),
            _ => None,
        });
        entries.collect()
    }
}

/// Where a copy is. A deposed leader may have proposed the same version as its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CopyName {
    pub version: Version,
    pub epoch: u64,
    /// Whether it is in `data/commits/`.
    pub is_with_data: bool,
}
message!(CopyName { 1 version, 2 epoch, 3 is_with_data });

impl CopyName {
    /// In `commits/`.
    pub fn new(version: Version, epoch: u64) -> Self {
        Self {
            version,
            epoch,
            is_with_data: false,
        }
    }

    pub fn revision(self) -> Revision {
        let Self { version, epoch, .. } = self;
        Revision { version, epoch }
    }

    /// Lowest first.
    pub async fn list(bucket: &dyn Bucket) -> Result<Vec<Self>> {
        Self::parse_all(FOLDERS.map(|folder| bucket.list(folder))).await
    }

    /// Those of `version` and above. The others pile up while the bucket refuses deletes.
    pub async fn list_from(bucket: &dyn Bucket, version: Version) -> Result<Vec<Self>> {
        let list = |folder| async move {
            let after = format!("{folder}/{:020}", version.0);
            bucket.list_after(folder, &after).await
        };
        Self::parse_all(FOLDERS.map(list)).await
    }

    async fn parse_all(
        listings: [impl Future<Output = Result<Vec<String>>>; 2],
    ) -> Result<Vec<Self>> {
        let paths = try_join_all(listings).await?.concat();
        Ok(paths
            .iter()
            .filter_map(|it| Self::parse(it))
            .sorted()
            .collect())
    }

    pub fn parse(path: &str) -> Option<Self> {
        let (folder, name) = path.rsplit_once('/')?;
        let (version, epoch) = name.split_once('-')?;
        let name = Self {
            version: Version(version.parse().ok()?),
            epoch: u64::from_str_radix(epoch, 16).ok()?,
            is_with_data: folder != FOLDERS[0],
        };
        (name.path() == path).then_some(name)
    }

    pub fn path(self) -> String {
        let folder = FOLDERS[usize::from(self.is_with_data)];
        format!("{folder}/{:020}-{:016x}", self.version.0, self.epoch)
    }

    pub async fn write(self, bucket: &dyn Bucket, copy: &CommitCopy) -> Result<()> {
        let (path, bytes) = (self.path(), checksummed::seal(stratum_wire::encode(copy)));
        let write = || bucket.write(&path, bytes.clone());
        with_retries("copying a commit", bytes.len(), write).await
    }

    /// The operations of a version that has these copies. Of several leaders only the latest can have had
    /// its write acknowledged.
    pub async fn latest_operations(
        bucket: &dyn Bucket,
        names: Vec<Self>,
    ) -> Result<Vec<Arc<Operation>>> {
        let mut copies = Vec::new();
        for name in names {
            copies.push(name.read(bucket).await?.ok_or_else(|| {
                CatalogError::Unusable(format!(
                    "catalog/ lacks the version of {}, which is damaged. Nothing has been \
                     deleted. Stop every node, and run `stratum recover`",
                    name.path()
                ))
            })?);
        }
        let latest = copies.into_iter().max_by_key(|it| it.opened);
        Ok(latest.map(|it| it.operations).unwrap_or_default())
    }

    /// `None` if it is damaged.
    pub async fn read(self, bucket: &dyn Bucket) -> Result<Option<CommitCopy>> {
        checksummed::read(bucket, &self.path()).await
    }
}

pub(super) async fn with_retries<T, F>(
    what: &str,
    bytes: usize,
    request: impl Fn() -> F,
) -> Result<T>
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
