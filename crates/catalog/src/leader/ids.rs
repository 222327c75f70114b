//! The leader's side of telling retries from new data: it ties `stratum_dedup`'s index to the
//! metadata DB.

use std::{ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

use futures::TryStreamExt;
use parking_lot::Mutex;
use stratum_dedup::{
    Archiver, Holds, IdIndex, IdKind, Ids, Known, Lookup, Manifest, NextPack, Now, Unavailable,
    Update,
};
use stratum_model::{Nanos, Tenant, Version};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{
    clocks::Clocks,
    context::Context,
    id_room::{Admitted, IdRoom},
    leadership::Leadership,
    rows,
};
use crate::{
    env::{Batch, Condition, Horizon, MetadataDb},
    error::{CatalogError, Result},
    protocol::{Change, Reply},
    provenance::first_segment_unique,
    state::Head,
};

/// How often the archiver looks for work. Looking costs no request.
const ARCHIVER_PAUSE: Duration = Duration::from_millis(500);
/// It mostly takes that pause, an upload and a write of the metadata DB.
const HURRY_TIMEOUT: Duration = Duration::from_secs(30);
const HURRY_LOOK_PERIOD: Duration = Duration::from_millis(100);
/// Only a hint of what to read ahead. It may be missing, or older than the manifest in the metadata DB.
const MANIFEST_COPY_PATH: &str = "ids/manifest";
const COPY_TIMEOUT: Duration = Duration::from_secs(2);
/// With the commit itself, within the time that its sender allows for one attempt.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(3);
/// Half of what an ingester waits.
const SLOW_LOOK_UP: Duration = Duration::from_secs(2);
const CARRY_ON_TIMEOUT: Duration = Duration::from_mins(5);
const ROOM_LOOK_PERIOD: Duration = Duration::from_millis(100);
/// Of the ids in calls that are being answered. Within this range, it is a quarter of the index's
/// memory. The least is two million ids.
const IN_FLIGHT_BYTES: RangeInclusive<usize> = 32 << 20..=512 << 20;

pub struct StoredIds {
    index: Arc<IdIndex>,
    context: Context,
    holds: Mutex<Holds>,
    in_flight: IdRoom,
    carrying_on: Arc<Semaphore>,
}

impl StoredIds {
    pub fn new(context: &Context) -> Self {
        let (least, most) = IN_FLIGHT_BYTES.into_inner();
        let in_flight_bytes_max = (context.config.id_memory_bytes / 4).clamp(least, most);
        Self {
            index: Arc::new(IdIndex::new(
                context.bucket.id_segments(),
                context.config.id_memory_bytes,
            )),
            context: context.clone(),
            holds: Mutex::default(),
            in_flight: IdRoom::new(in_flight_bytes_max),
            carrying_on: Arc::new(Semaphore::new(1)),
        }
    }

    /// Fills the cache while the metadata DB is being opened, which takes a second or two. Nothing
    /// depends on it.
    pub async fn warm(&self) {
        let copy = self
            .context
            .bucket
            .read(MANIFEST_COPY_PATH)
            .await
            .ok()
            .flatten();
        if let Some(manifest) = copy.and_then(|(bytes, _)| rows::decode(&bytes).ok()) {
            self.index.warm(&manifest).await;
        }
    }

    /// Reads the manifest and the packs after it, but no segment.
    pub async fn recover(&self, metadata_db: &dyn MetadataDb) -> Result<()> {
        let manifest = metadata_db.get(&rows::ID_MANIFEST_KEY).await?;
        let manifest: Manifest = rows::decode(&manifest.unwrap_or_default())?;
        let first = Version(manifest.archived_through.0.saturating_add(1));
        self.index.restore(manifest);
        let mut packs = metadata_db.scan(rows::id_pack_key(first)).await?;
        while let Some(pack) = packs.try_next().await? {
            self.index.replay(rows::decode(&pack)?);
            // The lease is renewed on these threads.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Lets a call with `ids` wait here, unless too many do. One that names no tenant counts as the default's.
    pub fn admit(&self, tenant: Option<&Tenant>, ids: &Ids) -> Option<Admitted> {
        let bytes = IdKind::ALL.map(|kind| ids[kind].memory_bytes());
        let tenant = tenant.cloned().unwrap_or_default();
        (self.in_flight).admit(tenant, bytes.iter().sum(), self.context.host.now())
    }

    /// For a commit of `ids`. `None` if they cannot be looked up just now.
    pub async fn look_up(&self, ids: &Ids) -> Option<Lookup> {
        logged(self.index.look_up(ids, self.dropped_before()).await)
    }

    /// An id that another batch commits after the look-up is still held by that batch.
    pub async fn hold(
        &self,
        holder: u64,
        tenant: Option<&Tenant>,
        ids: &Arc<Ids>,
        clocks: &Clocks,
    ) -> Reply {
        let Some(_admitted) = self.admit(tenant, ids) else {
            return Reply::Overloaded;
        };
        let mut find = pin!(self.index.answer(ids, self.dropped_before()));
        let found = match timeout(SLOW_LOOK_UP, &mut find).await {
            Ok(found) => found,
            Err(_) => {
                self.carry_on(ids.clone());
                find.await
            }
        };
        let Some(known) = logged(found) else {
            return Reply::Overloaded;
        };
        let held = self
            .holds
            .lock()
            .take(holder, ids, &known.stored, clocks.uptime());
        Reply::Known(Box::new(Known { held, ..known }))
    }

    /// Repeats a slow look-up for the cache's sake, one at a time. On a narrow link a single read may
    /// take longer than any caller waits, and would otherwise be begun again for ever.
    fn carry_on(&self, ids: Arc<Ids>) {
        let Ok(turn) = self.carrying_on.clone().try_acquire_owned() else {
            return;
        };
        let (index, dropped_before) = (self.index.clone(), self.dropped_before());
        self.context.host.spawn(Box::pin(async move {
            timeout(CARRY_ON_TIMEOUT, index.find(&ids, dropped_before))
                .await
                .ok();
            drop(turn);
        }));
    }

    /// Archives the ids up to `through`, since the files that name them are about to be deleted.
    pub async fn archive_through(&self, through: Version) -> Result<()> {
        self.index.hurry(through);
        let archived = async {
            while self.index.is_hurrying() {
                sleep(HURRY_LOOK_PERIOD).await;
            }
        };
        timeout(HURRY_TIMEOUT, archived).await.map_err(|_| {
            CatalogError::unavailable("the ids of their records are not under ids/ yet")
        })
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.index.manifest()
    }

    pub async fn needs_write(&self) {
        self.index.needs_write().await;
    }

    /// Whether more ids may be added, now or within a moment. A commit that is refused comes again
    /// with all its ids, several times a second, on the threads that the archiver needs.
    pub async fn wait_for_room(&self) -> bool {
        let room = async {
            while self.index.is_backlogged() {
                sleep(ROOM_LOOK_PERIOD).await;
            }
        };
        timeout(ROOM_WAIT_MAX, room).await.is_ok()
    }

    /// Adds the ids of a `change` that was applied, if it has any.
    pub fn add(&self, next: &mut NextPack, change: &Change) {
        if let Change::Commit { ids, .. } = change {
            next.add(ids);
        }
    }

    /// The rows to write with `version`.
    pub fn prepare(&self, version: Version, next: NextPack) -> (Update, Batch) {
        let update = self.index.prepare(version, next);
        let pack = update
            .pack
            .iter()
            .map(|pack| (rows::id_pack_key(version), Some(rows::encode(pack))));
        let manifest = update
            .manifest()
            .map(|manifest| (rows::ID_MANIFEST_KEY, Some(rows::encode(manifest))));
        let batch = pack.chain(manifest).collect();
        (update, batch)
    }

    /// Lets look-ups find what is durable with `head`, and says which rows of the metadata DB are
    /// obsolete by then.
    pub fn publish(&self, update: Update, head: &Head, uptime: Duration) -> Horizon {
        self.index.publish(update, head.version, uptime);
        Horizon {
            ids_archived_through: self.index.manifest().archived_through,
            commit_floor: head.timeline.commit_floor,
        }
    }

    /// Moves ids out of the metadata DB, for as long as the term lasts.
    pub async fn archive(&self, clocks: &Clocks, leadership: Arc<Leadership>, epoch: u64) {
        let first = first_segment_unique(epoch, self.context.host.random());
        let mut archiver = Archiver::new(self.index.clone(), first);
        archiver.before_deleting = Box::new(move || {
            let leadership = leadership.clone();
            Box::pin(async move { leadership.until_seen_afresh().await })
        });
        loop {
            let head = self.context.replica.get().map(|it| it.head().clone());
            let now = Now {
                uptime: clocks.uptime(),
                dropped_before: self.dropped_before(),
                expiry: head.and_then(|it| it.id_expiry(&self.context.settings)),
            };
            match archiver.step(now).await {
                Ok(true) => self.copy_manifest().await,
                Ok(false) => sleep(ARCHIVER_PAUSE).await,
                Err(error) => {
                    tracing::warn!(%error, "could not archive ids; the catalog keeps them meanwhile");
                    sleep(ARCHIVER_PAUSE).await;
                }
            }
        }
    }

    async fn copy_manifest(&self) {
        let copy = rows::encode(&*self.index.manifest());
        timeout(
            COPY_TIMEOUT,
            self.context
                .bucket
                .write(MANIFEST_COPY_PATH, copy, Condition::Always),
        )
        .await
        .ok();
    }

    fn dropped_before(&self) -> Nanos {
        self.context
            .replica
            .get()
            .map_or(Nanos::MIN, |state| state.head().timeline.dropped_before())
    }
}

fn logged<T>(found: std::result::Result<T, Unavailable>) -> Option<T> {
    found
        .inspect_err(|error| tracing::warn!(%error, "could not look up ids"))
        .ok()
}

#[cfg(test)]
mod tests {
    use stratum_dedup::Id;
    use stratum_net::Peers;
    use stratum_store::Store;

    use super::*;
    use crate::{
        Config,
        system::{Process, StoreBucket},
    };

    /// Only the sender's memory bounds a call. To refuse it would be to refuse it for good.
    #[tokio::test]
    #[should_panic(expected = "one call is larger than the leader's memory for ids")]
    async fn known_issue_a_small_leader_admits_a_call_of_any_size() {
        // What a node of 256 MiB has, if it has another role too.
        let id_memory_bytes = 32 << 20;
        let stored = StoredIds::new(&Context {
            host: Arc::new(Process::new(Peers::new(""))),
            bucket: Arc::new(StoreBucket::new(Store::in_memory())),
            replica: Arc::default(),
            config: Arc::new(Config {
                id_memory_bytes,
                ..Config::default()
            }),
            settings: Default::default(),
            is_new_store: false,
        });
        let (mut ids, id) = (Ids::default(), |hash| (Id { time: 0, hash }, None));
        ids[IdKind::Record] = (0..2_700_000).map(id).collect();
        let bytes = ids[IdKind::Record].memory_bytes();
        assert!(
            stored.admit(None, &ids).is_none() || bytes <= id_memory_bytes,
            "one call is larger than the leader's memory for ids: {bytes} bytes"
        );
    }
}
