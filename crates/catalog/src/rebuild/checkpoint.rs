//! A copy of the list of files, kept outside `catalog/`.
//!
//! Invariant: an object that was ever committed is deleted only by a state whose checkpoint is in
//! the bucket, or has been replaced by a newer one. So all that the newest checkpoint lists, and
//! all that was committed after it, is still there. And every id that was committed with a file is
//! in a segment under `ids/`, or in the lineage of a file that is still there. Only the checkpoints
//! of earlier releases may have others, which a recovery hands on in its own.
//!
//! A checkpoint is named by its version and never changes, so a deposed leader can only add an old
//! one, which the next sweep removes. It is kept in two folders, since without it nothing tells a
//! merged file that was committed from one that was not.
//!
//! An old one that the bucket refuses to delete outlives its files. Should the newest be lost, the last
//! commit's copy still names that, so a recovery does not take the old one for it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use stratum_dedup::{Ids, Manifest};
use stratum_model::{Entry, Kind, Nanos, ObjectName, Version};
use stratum_store::StoreFolder;
use stratum_wire::{Message, message};

use crate::{
    checksummed,
    env::Bucket,
    error::{CatalogError, Result},
    provenance::{Epoch, Provenance},
    settings::Settings,
    state::{Level, Position, Revision, RuleHistory, State, WriteRules},
    superseded,
};

pub(crate) const FOLDERS: [&str; 2] = [StoreFolder::Checkpoints.name(), StoreFolder::Spare.name()];
/// Its first byte.
const FORMAT: u8 = 1;
/// Bytes can be damaged on their way, too.
const READS_MAX: usize = 3;
/// Each is held in memory.
const LOADED_MAX: usize = 16;
/// Encoded between two yields, since the lease is renewed on the same threads.
const RECORDS_PER_STEP: usize = 1024;

/// What a listing shows of a checkpoint.
#[derive(Clone, Copy)]
pub struct Saved {
    pub version: Version,
    pub lacks_a_copy: bool,
}

/// The catalog at one version, as far as a rebuild needs it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    pub version: Version,
    /// An object that began before this version, and is not listed here, can never be committed.
    pub commit_floor: Version,
    /// It may have been changed since.
    pub retention: Duration,
    /// So may these. Derived objects may count rows that are below their floors.
    pub rules: RuleHistory,
    /// Rows before this time are gone for good.
    pub dropped_before: Nanos,
    /// Data files, and what is derived from them.
    pub live: Vec<Arc<Entry>>,
    /// The data files that were added after the floor, whether or not they are still live.
    pub recent: Vec<ObjectName>,
    /// The ids from before the floor that are in no segment yet, if any are.
    pub ids: Vec<Ids>,
    /// In case the cluster manifest is lost. Early checkpoints lack them.
    pub settings: Option<Settings>,
    /// Format 3 has none. See [`Self::provenance`].
    pub history: Option<Provenance>,
    /// The data files that have been replaced and may not be deleted yet, by their `unique`.
    pub replaced: Vec<u64>,
    /// The top of the list of `ids/`, by which a recovery notices that some are lost.
    pub segments: Option<Manifest>,
    /// By which clients know the version. Releases up to commit 831e09a say 0.
    pub number: u64,
    pub level: Level,
    pub write_rules: WriteRules,
}
message!(Checkpoint {
    1 version,
    2 commit_floor,
    3 retention,
    4 dropped_before,
    5 live,
    6 recent,
    7 ids,
    20 settings,
    21 history,
    22 replaced,
    23 segments,
    24 number,
    71 rules,
    180 level,
    270 write_rules,
});

impl Checkpoint {
    pub fn decode(bytes: &[u8]) -> stratum_wire::Result<Self> {
        match checksummed::unseal(bytes).and_then(<[u8]>::split_first) {
            Some((&FORMAT, message)) => stratum_wire::decode(message),
            Some(_) => Err(stratum_wire::Error::TooNew("format")),
            None => Err(stratum_wire::Error::Malformed(
                "its checksum does not match",
            )),
        }
    }

    /// Messages that are put end to end decode as one, with all their lists, and the last one's
    /// other fields.
    async fn encode(
        state: &State,
        (segments, ids): (&Manifest, Vec<Ids>),
        settings: Settings,
        history: Provenance,
    ) -> Bytes {
        let head = state.head();
        let commit_floor = head.timeline.commit_floor;
        let mut bytes = vec![FORMAT];
        let mut records = state.records_from(Position::FIRST).peekable();
        while records.peek().is_some() {
            let mut part = Self::default();
            for record in records.by_ref().take(RECORDS_PER_STEP) {
                let object = &record.entry.object;
                part.live
                    .extend(record.removed.is_none().then(|| record.entry.clone()));
                if object.kind == Kind::Data && record.removed.is_some() {
                    part.replaced.push(object.unique);
                }
                if object.kind == Kind::Data && record.added > commit_floor {
                    part.recent.push(object.clone());
                }
            }
            part.put_fields(&mut bytes);
            tokio::task::consume_budget().await;
        }
        let rest = Self {
            version: head.version,
            commit_floor,
            retention: head.retention,
            rules: head.rules.clone(),
            dropped_before: head.timeline.dropped_before(),
            ids,
            settings: Some(settings),
            history: Some(history),
            segments: Some(segments.clone()),
            number: head.number().0,
            level: head.level,
            write_rules: head.write_rules.clone(),
            ..Self::default()
        };
        rest.put_fields(&mut bytes);
        checksummed::seal(bytes)
    }

    /// `None` for a path that is not a checkpoint's.
    pub(crate) fn version_at(found: &str) -> Option<Version> {
        let (folder, name) = found.split_once('/')?;
        let version = Version(name.strip_suffix(".checkpoint")?.parse().ok()?);
        (FOLDERS.contains(&folder) && found == path(folder, version)).then_some(version)
    }

    pub(crate) async fn newest(bucket: &dyn Bucket) -> Result<Option<Saved>> {
        let found = list(bucket).await?;
        let copies = found.chunk_by(|a, b| a.0 == b.0).next_back();
        Ok(copies.map(|it| Saved {
            version: it[0].0,
            lacks_a_copy: it.len() < FOLDERS.len(),
        }))
    }

    /// Those that are sound, newest first, and the paths of the damaged ones that are newer than all
    /// of them. There are several only where a store was copied on top of another copy.
    pub(crate) async fn load(bucket: &dyn Bucket) -> Result<(Vec<Self>, Vec<String>)> {
        let (mut sound, mut damaged) = (Vec::<Self>::new(), Vec::new());
        for (version, path) in list(bucket).await?.into_iter().rev() {
            if sound.len() == LOADED_MAX || sound.last().is_some_and(|it| it.version == version) {
                continue;
            }
            match Self::read(bucket, &path).await? {
                Some(checkpoint) => sound.push(checkpoint),
                None => damaged.extend(sound.is_empty().then_some(path)),
            }
        }
        Ok((sound, damaged))
    }

    async fn read(bucket: &dyn Bucket, path: &str) -> Result<Option<Self>> {
        for _ in 0..READS_MAX {
            let (bytes, _) = bucket.read(path).await?.ok_or_else(|| {
                CatalogError::unavailable("a checkpoint was replaced while it was read")
            })?;
            match Self::decode(&bytes) {
                Ok(checkpoint) => return Ok(Some(checkpoint)),
                Err(stratum_wire::Error::Malformed(_)) => {}
                Err(error) => return Err(CatalogError::undecodable(path, error)),
            }
        }
        Ok(None)
    }

    /// One of format 3 takes every object for its own.
    pub(crate) fn provenance(&self) -> Provenance {
        self.history.clone().unwrap_or_else(|| Provenance {
            epochs: vec![Epoch::untagged(Version(0), self.version)],
            ..Provenance::default()
        })
    }

    /// `None` unless a leader of this format wrote it.
    pub(crate) fn revision(&self) -> Option<Revision> {
        let (version, epoch) = (self.version, self.history.as_ref()?.epochs.last()?.id);
        Some(Revision { version, epoch })
    }

    /// `state` must be durable, or about to be that of a recovered catalog.
    pub(crate) async fn save(
        bucket: &dyn Bucket,
        state: &State,
        ids: (&Manifest, Vec<Ids>),
        settings: Settings,
        history: Provenance,
    ) -> Result<()> {
        let bytes = Self::encode(state, ids, settings, history).await;
        let paths = FOLDERS.map(|folder| path(folder, state.version()));
        for path in &paths {
            bucket.write(path, bytes.clone()).await?;
        }
        let mut older = list(bucket).await?;
        older.retain(|it| it.0 < state.version());
        superseded::remove(&older, |it| async move { bucket.remove(&it.1).await }).await;
        Ok(())
    }
}

fn path(folder: &str, version: Version) -> String {
    format!("{folder}/{:020}.checkpoint", version.0)
}

/// Oldest first. Whatever else is in the folders is somebody else's.
async fn list(bucket: &dyn Bucket) -> Result<Vec<(Version, String)>> {
    let parse = |found: String| Some((Checkpoint::version_at(&found)?, found));
    let listings = try_join_all(FOLDERS.map(|folder| bucket.list(folder))).await?;
    let mut found: Vec<_> = listings.into_iter().flatten().filter_map(parse).collect();
    found.sort();
    Ok(found)
}
