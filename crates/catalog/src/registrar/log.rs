//! The id log, which says what each version added to the shards' indexes.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use itertools::Itertools;
use stratum_dedup::{Cutoff, IdKind, Ids, Manifest};
use stratum_model::{Entry, Nanos, TimeRanges, Version};
use stratum_wire::{convert, message};
use tokio::time::sleep;

use super::messages::Grant;
use crate::{env::Bucket, protocol::OperationId};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For how long a file may give only errors of the bucket's own. An unreadable segment is waited for as long.
const ERRORS_TIMEOUT: Duration = Duration::from_secs(20);

/// One version. As a row of the metadata DB it extends a [`Pack`](stratum_dedup::Pack), which is what
/// a release without registrars, a recovery or a restore writes there.
#[derive(Clone, Debug, Default)]
pub struct LogEntry {
    pub version: Version,
    /// Of the commits that carried theirs.
    pub ids: Arc<Ids>,
    /// Of the others.
    pub files: Vec<LoggedFile>,
    /// Those that have no part in either.
    pub untouched: ShardSet,
    /// Every commit that was applied or refused. It is not stored, since claims do not outlast a leader.
    pub decided: Vec<OperationId>,
}
message!(LogEntry { 1 version, 2 ids, 3 files, 4 untouched, 5 decided });

impl LogEntry {
    /// Whether its ids are all beneath the `manifests` of their shards.
    pub fn is_archived_in<'a>(&self, manifests: impl IntoIterator<Item = &'a Manifest>) -> bool {
        let mut shards = manifests.into_iter().enumerate();
        shards.all(|(shard, it)| {
            self.untouched.contains(shard) || it.archived_through >= self.version
        })
    }
}

/// A flushed file, whose lineage has the ids that its commit added.
#[derive(Clone, Debug)]
pub struct LoggedFile {
    pub entry: Arc<Entry>,
    /// Those that have any of them.
    pub shards: ShardSet,
    /// Covers the [times](times_of_unlogged) of the ids that only the file has. Earlier releases do not say.
    pub id_times: Option<TimeRanges>,
}
message!(LoggedFile { 1 entry, 2 shards, 3 id_times });

/// The times of those `ids` that a commit may leave to its file. The log always has the others.
pub fn times_of_unlogged(ids: &Ids) -> impl Iterator<Item = Nanos> {
    let parts = ids
        .iter()
        .filter(|(kind, id)| *kind != IdKind::Request && id.time >= 0);
    parts.map(|(_, id)| id.coarse_time_end()).dedup()
}

impl LoggedFile {
    /// False only if no id of these [times](times_of_unlogged) is among those that only the file has.
    pub fn may_have_any(&self, times: &TimeRanges) -> bool {
        (self.id_times.as_ref()).is_none_or(|own| times.ranges().iter().any(|it| own.overlaps(*it)))
    }

    /// Covers its ids, which this `version` added. Rows answer for them if they are lost.
    pub fn cutoff(&self, version: Version) -> Cutoff {
        Cutoff::through(Some(version), Some(self.entry.times.hull().max))
    }
}

/// Reads a logged `file`, and tries for as long as the bucket is silent.
/// `None` if it is lost, damaged or gives only errors.
pub async fn read_ids(file: &Entry, bucket: &dyn Bucket) -> Option<Ids> {
    let (object, mut deadline) = (&file.object, None);
    loop {
        match bucket.ids_in(file).await {
            Ok(Some(ids)) => return Some(ids),
            Ok(None) => break,
            Err(error) => {
                tracing::warn!(%object, %error, "could not read the ids of a flushed file");
                let others = bucket.id_segments();
                let is_own = !error.is_unanswered() && others.check_no_stand_in().await.is_ok();
                let first = || Box::pin(sleep(ERRORS_TIMEOUT));
                deadline = is_own.then(|| deadline.unwrap_or_else(first));
                if deadline
                    .as_mut()
                    .and_then(FutureExt::now_or_never)
                    .is_some()
                {
                    break;
                }
            }
        }
        sleep(RETRY_PAUSE).await;
    }
    tracing::error!(%object, "stored ids are lost or damaged, so some retries may be stored twice");
    metrics::counter!("stratum_catalog_damaged_id_reads_total").increment(1);
    None
}

/// Shards, by their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardSet(u64);
convert!(ShardSet as u64, |set| set.0, |bits| Ok(ShardSet(bits)));

impl ShardSet {
    pub const ALL: Self = Self(u64::MAX);

    pub fn of(grants: &[Grant]) -> Self {
        let bits = grants.iter().map(|it| 1u64.unbounded_shl(it.shard as u32));
        Self(bits.fold(0, |all, it| all | it))
    }

    pub fn contains(self, shard: usize) -> bool {
        self.0 >> shard & 1 == 1
    }

    #[must_use]
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}
