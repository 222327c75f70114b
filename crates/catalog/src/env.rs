//! All that the catalog needs from outside. `system` provides the real things, and `simulation`
//! ones that misbehave.
//!
//! Sleeps and timeouts go straight to Tokio, whose clock a simulation can drive.

use std::{
    collections::BTreeMap, future::poll_fn, path::Path, pin::Pin, sync::Arc, task::Poll,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use stratum_cpu::Supply;
use stratum_dedup::{Ids, SegmentStore, Unavailable};
use stratum_model::{Entry, Nanos, ObjectName, Version};
use tokio::time::Instant;

use crate::{
    error::{CatalogError, Result},
    freezes::Freezes,
    protocol::{Call, Reply},
};

pub const OPEN_TIMEOUT: Duration = Duration::from_secs(30);

/// The process that a node runs in.
#[async_trait]
pub trait Host: Send + Sync {
    /// A monotonic clock, which stands still while the machine is suspended.
    fn now(&self) -> Instant;
    /// How much the wall clock has gained on it since `earlier`.
    fn slept_since(&self, earlier: Instant) -> Duration;
    fn freezes(&self) -> &Freezes;
    /// Only as a second opinion on the bucket's clock.
    fn wall_clock(&self) -> Nanos;
    fn random(&self) -> u64;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// What its queries and writes have lately got of the processor. `None` if it answers no queries.
    fn cpu_supply(&self) -> Option<Supply>;
    /// The cores that it gets, if it wants them all for a moment.
    async fn try_cpu(&self) -> Option<f64>;
    /// May never return.
    async fn call(&self, address: &str, call: &Call) -> Result<Reply>;

    /// For how long the monotonic clock may have stood still since `earlier`. That may be far too
    /// much.
    fn suspended_since(&self, earlier: Instant) -> Duration {
        self.freezes().since(earlier, self.slept_since(earlier))
    }

    /// At least this long has passed, which is what a wait needs to know.
    fn since(&self, earlier: Instant) -> Duration {
        self.now().saturating_duration_since(earlier)
    }

    /// At most this long has passed, which is what counts for something that expires.
    fn age(&self, earlier: Instant) -> Duration {
        self.since(earlier)
            .saturating_add(self.suspended_since(earlier))
    }

    /// Within a quarter of `period`, so that nodes fall out of step.
    fn about(&self, period: Duration) -> Duration {
        period * (750 + (self.random() % 500) as u32) / 1000
    }
}

#[async_trait]
pub trait Bucket: Send + Sync {
    /// The bucket's clock, or a little less.
    async fn now(&self) -> Result<Nanos>;
    /// That clock, as the latest reply told it.
    fn last_date(&self) -> Option<Nanos> {
        None
    }
    /// Whether it has lately told this node to slow down.
    fn is_throttled(&self) -> bool {
        false
    }
    async fn read(&self, path: &str) -> Result<Option<(Bytes, Tag)>>;
    /// Once this succeeds, the object is stored.
    async fn write(&self, path: &str, bytes: Bytes) -> Result<()>;
    /// `None` if the condition did not hold, which this write's own hidden first attempt may have
    /// caused.
    async fn write_if(&self, path: &str, bytes: Bytes, condition: Condition)
    -> Result<Option<Tag>>;
    /// Overwrites an object unless it has changed since it was read with this `tag`. A folder has no such
    /// condition, but there a writer that is paused keeps its lock.
    async fn replace(&self, path: &str, bytes: Bytes, tag: Tag) -> Result<()> {
        if self.folder().is_some() {
            return self.write(path, bytes).await;
        }
        let written = self.write_if(path, bytes.clone(), Condition::Unchanged(tag));
        if written.await?.is_some() || self.read(path).await?.is_some_and(|it| it.0 == bytes) {
            return Ok(());
        }
        Err(CatalogError::unavailable(format!(
            "{path} was changed meanwhile"
        )))
    }
    /// Uploads a data file. To do so again, with the same bytes, is harmless.
    async fn put(&self, object: &ObjectName, bytes: Bytes) -> Result<()>;
    async fn has(&self, object: &ObjectName) -> Result<bool>;
    /// The same, of a control object.
    async fn has_path(&self, path: &str) -> Result<bool>;
    /// Those that the commit of a flushed `file` added. `None` if it is lost or damaged.
    async fn ids_in(&self, file: &Entry) -> std::result::Result<Option<Ids>, Unavailable>;
    /// The oldest row of each service and level in a data `file`. Any may be left out that is not older than
    /// `before` says of those two. `None` if the file is lost or damaged.
    async fn oldest_rows(
        &self,
        file: &Entry,
        before: &SoughtBefore<'_>,
    ) -> Result<Option<Vec<OldestRow>>>;
    /// Every data file, index and rollup.
    fn objects(&self) -> BoxStream<'_, Result<ObjectName>>;
    /// The same, each with its length where the bucket tells it.
    fn objects_with_lengths(&self) -> BoxStream<'_, Result<(ObjectName, Option<u64>)>> {
        Box::pin(self.objects().map_ok(|object| (object, None)))
    }
    /// How many objects there are, of whatever kind, and their bytes. It lists them all.
    async fn size(&self) -> Result<(u64, u64)> {
        let add = async |sum: (u64, u64), it: (_, Option<u64>)| {
            Ok((sum.0 + 1, sum.1 + it.1.unwrap_or(0)))
        };
        self.objects_with_lengths().try_fold((0, 0), add).await
    }

    /// The data file whose name holds the highest version.
    async fn newest_data_file(&self) -> Result<Option<ObjectName>>;
    /// The paths in a folder of a few control objects, in order.
    async fn list(&self, folder: &str) -> Result<Vec<String>>;
    /// The same objects, in any order, with all that a listing tells.
    async fn list_in_full(&self, folder: &str) -> Result<Vec<Listed>>;
    /// Those that sort `after` a path, however many come before it.
    async fn list_after(&self, folder: &str, after: &str) -> Result<Vec<String>>;
    /// Deletes a control object, if it is there.
    async fn remove(&self, path: &str) -> Result<()>;
    async fn delete(&self, objects: &[ObjectName]) -> Result<()>;
    /// Deletes what writers that were killed at least `age` ago have left, where a PUT leaves
    /// anything.
    async fn remove_unfinished(&self, _age: Duration) -> Result<()> {
        Ok(())
    }
    async fn has_metadata_db(&self) -> Result<bool>;
    /// Fences every metadata DB that was opened before: what they wrote is visible in this one, or never
    /// will be anywhere. Gives up after [`OPEN_TIMEOUT`], unless it is getting through a long log.
    async fn open_metadata_db(
        &self,
        now: Nanos,
        permit: Arc<dyn Permit>,
    ) -> Result<Arc<dyn MetadataDb>>;
    /// Sets the metadata DB aside, and gives the one of `version` an empty place. Returns where the old
    /// one now is, if there was one.
    async fn replace_metadata_db(
        &self,
        version: Version,
        permit: &dyn Permit,
    ) -> Result<Option<String>>;
    /// The metadata DB as it is now, only to be read. It needs no write, and fences nobody.
    async fn read_metadata_db(&self) -> Result<Arc<dyn MetadataDb>>;
    fn id_segments(&self) -> Arc<dyn SegmentStore>;
    fn folder(&self) -> Option<&Path>;
    /// Fails for good if the bucket is seen to be a copy of the one that an earlier call found.
    async fn check_is_no_copy(&self) -> Result<()> {
        Ok(())
    }
    /// Replaces what would mislead a later such call, while it is certain that this is no copy. A node
    /// that does not lead only takes note of the leader's replacement.
    async fn renew_anchor(&self, _leads: bool) -> Result<()> {
        Ok(())
    }
    /// While the result is held, the requests of commits may be sent twice, for the quicker reply.
    fn hedge_commits(&self) -> Arc<()> {
        Arc::default()
    }
    /// Makes the next `check_is_no_copy` the first.
    fn accept_copy(&self) {}
    /// Fails if the store is a folder that is no longer at its path.
    fn check_in_place(&self) -> Result<()> {
        Ok(())
    }
}

/// What a metadata DB waits for before each write that only a condition would otherwise fence.
#[async_trait]
pub trait Permit: Send + Sync {
    /// Returns once nobody else can have led, and fails once that will never be sure again.
    async fn wait(&self) -> Result<()>;
}

/// What a retention rule can tell of a row.
#[derive(Clone, Debug)]
pub struct OldestRow {
    pub service: String,
    pub level: Option<&'static str>,
    pub time: Nanos,
}

/// For a service and a level, the time before which rows are sought.
pub type SoughtBefore<'a> = dyn Fn(&str, Option<&str>) -> Nanos + Sync + 'a;

/// A control object, as a listing shows it.
pub struct Listed {
    pub path: String,
    pub bytes: u64,
    /// By the bucket's clock.
    pub modified: Nanos,
}

/// Changes whenever an object's content does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tag(pub String);

#[derive(Clone, Debug)]
pub enum Condition {
    Absent,
    Unchanged(Tag),
}

/// A durable, ordered map with one writer. Reads see only what is durable.
#[async_trait]
pub trait MetadataDb: Send + Sync {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>>;
    /// The values from `first` on, of the keys that share its first byte. Write nothing until they
    /// are read.
    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>>;
    /// Atomic, and durable once it succeeds. After an error the metadata DB is of no more use.
    async fn write(&self, batch: Batch) -> Result<()>;
    /// Lets the metadata DB drop, whenever it likes, the rows that are obsolete at this horizon.
    fn forget(&self, horizon: Horizon);
    /// Stops its background work. Nothing is lost without it.
    async fn close(&self);
}

/// `None` deletes its key.
pub type Batch = BTreeMap<Bytes, Option<Bytes>>;

#[derive(Clone, Copy, Debug)]
pub struct Horizon {
    pub ids_archived_through: Version,
    pub commit_floor: Version,
}

pub async fn within<T>(
    timeout: Duration,
    what: &str,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let timed_out = |_| CatalogError::Unavailable(format!("{what} took over {timeout:?}"));
    tokio::time::timeout(timeout, work)
        .await
        .map_err(timed_out)?
}

/// What a write of so many `bytes` may take beyond a small one, as on a link of 100 kB a second. The
/// store gives up on one that falls silent.
pub fn transfer_time(bytes: usize) -> Duration {
    Duration::from_micros(10 * bytes.saturating_sub(64 << 10) as u64)
}

/// `None` as soon as the `work` is woken while the condition no longer `holds`. It can be taken up again later.
pub async fn poll_while<F: Future>(
    holds: impl Fn() -> bool,
    mut work: Pin<&mut F>,
) -> Option<F::Output> {
    let poll = poll_fn(move |context| match holds() {
        true => work.as_mut().poll(context).map(Some),
        false => Poll::Ready(None),
    });
    poll.await
}
