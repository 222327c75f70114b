//! A copy of the list of files, kept outside `catalog/`.
//!
//! Invariant: an object that was ever committed is deleted only by a state whose checkpoint is in
//! the bucket, or has been replaced by a newer one. So all that the newest checkpoint lists, and
//! all that was committed after it, is still there. And every id that was committed with a file is
//! in a segment under `ids/`, in that checkpoint, or in the lineage of a file that is still there.
//!
//! A checkpoint is named by its version and never changes, so a deposed leader can only add an old
//! one, which the next sweep removes.

use std::{sync::Arc, time::Duration};

use stratum_dedup::Ids;
use stratum_model::{Entry, Kind, Nanos, ObjectName, Version, checksum};
use stratum_wire::{Message, message};

use crate::{
    error::{CatalogError, Result},
    state::{Position, State},
    world::{Bucket, Condition},
};

pub(crate) const FOLDER: &str = "checkpoints";
/// Its first byte.
const FORMAT: u8 = 1;
/// Encoded between two yields, since the lease is renewed on the same threads.
const RECORDS_PER_STEP: usize = 1024;

/// The catalog at one version, as far as a rebuild needs it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    pub version: Version,
    /// An object that began before this version, and is not listed here, can never be committed.
    pub commit_floor: Version,
    pub retention: Duration,
    /// Rows before this time are gone for good.
    pub dropped_before: Nanos,
    /// Data files, and what is derived from them.
    pub live: Vec<Arc<Entry>>,
    /// The data files that were added after the floor, whether or not they are still live.
    pub recent: Vec<ObjectName>,
    /// The ids from before the floor that are in no segment yet, if any are.
    pub ids: Vec<Ids>,
}
message!(Checkpoint {
    1 version,
    2 commit_floor,
    3 retention,
    4 dropped_before,
    5 live,
    6 recent,
    7 ids,
});

impl Checkpoint {
    /// `bytes` are those of the last object under `checkpoints/`.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        const WHAT: &str = "the newest object in checkpoints/, without which `stratum recover` can do if you delete it,";
        let sound = bytes
            .split_last_chunk()
            .filter(|(rest, sum)| checksum(rest).to_le_bytes() == **sum);
        let decoded = match sound.and_then(|(rest, _)| rest.split_first()) {
            Some((&FORMAT, message)) => stratum_wire::decode(message),
            Some(_) => Err(stratum_wire::Error::TooNew("format")),
            None => Err(stratum_wire::Error::Malformed(
                "its checksum does not match",
            )),
        };
        decoded.map_err(|error| CatalogError::undecodable(WHAT, error))
    }

    /// Messages that are put end to end decode as one, with all their lists, and the last one's
    /// other fields.
    async fn encode(state: &State, ids: Vec<Ids>) -> Vec<u8> {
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
            dropped_before: head.timeline.dropped_before(),
            ids,
            ..Self::default()
        };
        rest.put_fields(&mut bytes);
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    pub(crate) async fn newest_version(bucket: &dyn Bucket) -> Result<Option<Version>> {
        let version = |path: &String| {
            let name = path.rsplit_once('/')?.1.strip_suffix(".checkpoint")?;
            name.parse().ok().map(Version)
        };
        Ok(bucket.list(FOLDER).await?.iter().filter_map(version).max())
    }

    /// The newest.
    pub(crate) async fn load(bucket: &dyn Bucket) -> Result<Option<Self>> {
        let Some(version) = Self::newest_version(bucket).await? else {
            return Ok(None);
        };
        let (bytes, _) = bucket.read(&path(version)).await?.ok_or_else(|| {
            CatalogError::unavailable("the newest checkpoint was replaced while it was read")
        })?;
        Self::decode(&bytes).map(Some)
    }

    /// `state` must be durable, or about to be that of a recovered catalog.
    pub(crate) async fn save(bucket: &dyn Bucket, state: &State, ids: Vec<Ids>) -> Result<()> {
        let path = path(state.version());
        let bytes = Self::encode(state, ids).await.into();
        bucket.write(&path, bytes, Condition::Always).await?;
        for older in bucket.list(FOLDER).await?.iter().filter(|it| **it < path) {
            bucket.remove(older).await?;
        }
        Ok(())
    }
}

fn path(version: Version) -> String {
    format!("{FOLDER}/{:020}.checkpoint", version.0)
}
