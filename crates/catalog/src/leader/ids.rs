//! The leader's side of telling retries from new data: it ties `stratum_dedup`'s index to the
//! ledger.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use parking_lot::Mutex;
use stratum_dedup::{Archiver, Holds, IdIndex, Ids, Known, Manifest, Now, RowRate, Update};
use stratum_model::{Nanos, Version};
use tokio::time::sleep;

use super::{clocks::Clocks, rows, service::Surroundings};
use crate::{
    error::Result,
    protocol::{Change, Reply},
    state::{Head, Replica},
    world::{Batch, Horizon, Ledger},
};

/// How often the archiver looks for work. Looking costs no request.
const ARCHIVER_PAUSE: Duration = Duration::from_millis(500);

pub struct StoredIds {
    index: Arc<IdIndex>,
    replica: Arc<Replica>,
    holds: Mutex<Holds>,
    rate: Mutex<RowRate>,
}

impl StoredIds {
    /// Reads the manifest and the packs after it, but no segment.
    pub async fn recover(around: &Surroundings, ledger: &dyn Ledger) -> Result<Self> {
        let manifest = ledger.get(&rows::ID_MANIFEST_KEY).await?;
        let manifest: Manifest = rows::decode(&manifest.unwrap_or_default())?;
        let first = Version(manifest.archived_through.0.saturating_add(1));
        let index = IdIndex::new(
            around.bucket.id_segments(),
            manifest,
            around.config.id_memory_bytes,
        );
        let mut packs = ledger.scan(rows::id_pack_key(first)).await?;
        while let Some(pack) = packs.try_next().await? {
            index.replay(rows::decode(&pack)?);
            // The lease is renewed on these threads.
            tokio::task::yield_now().await;
        }
        Ok(Self {
            index: Arc::new(index),
            replica: around.replica.clone(),
            holds: Mutex::default(),
            rate: Mutex::default(),
        })
    }

    /// Those of `ids` that are stored, or `None` if that cannot be told just now.
    pub async fn find(&self, ids: &Ids) -> Option<Ids> {
        let found = self.index.find(ids, self.dropped_before()).await;
        found
            .inspect_err(|error| tracing::warn!(%error, "could not look up ids"))
            .ok()
    }

    /// An id that another batch commits after the look-up is still held by that batch.
    pub async fn hold(&self, holder: u64, ids: &Ids, clocks: &Clocks) -> Reply {
        let Some(stored) = self.find(ids).await else {
            return Reply::Overloaded;
        };
        let held = self
            .holds
            .lock()
            .take(holder, ids, &stored, clocks.uptime());
        Reply::Known(Box::new(Known { stored, held }))
    }

    pub fn is_backlogged(&self) -> bool {
        self.index.is_backlogged()
    }

    pub fn allows_record_ids(&self, uptime: Duration) -> bool {
        self.rate.lock().allows_record_ids(uptime)
    }

    /// The rows to write with `version`, in which the changes were `applied`.
    pub fn prepare<'a>(
        &self,
        version: Version,
        applied: impl Iterator<Item = &'a Change>,
        uptime: Duration,
    ) -> (Update, Batch) {
        let mut added = Vec::new();
        for change in applied {
            if let Change::Commit { entry, ids } = change {
                self.rate
                    .lock()
                    .add(entry.as_ref().map_or(0, |entry| entry.rows), uptime);
                added.push(&**ids);
            }
        }
        let update = self.index.prepare(version, &added);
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

    /// Lets look-ups find what is durable with `head`, and says which rows of the ledger are
    /// obsolete by then.
    pub fn publish(&self, update: Update, head: &Head, uptime: Duration) -> Horizon {
        self.index.publish(update, head.version, uptime);
        metrics::gauge!("stratum_catalog_record_ids_enabled")
            .set(u8::from(self.allows_record_ids(uptime)));
        Horizon {
            ids_archived_through: self.index.archived_through(),
            commit_floor: head.timeline.commit_floor,
        }
    }

    /// Moves ids out of the ledger, for as long as the term lasts.
    pub async fn archive(&self, random: u64, clocks: &Clocks) {
        let mut archiver = Archiver::new(self.index.clone(), random);
        loop {
            let now = Now {
                uptime: clocks.uptime(),
                dropped_before: self.dropped_before(),
            };
            let step = archiver.step(now).await;
            if let Err(error) = &step {
                tracing::warn!(%error, "could not archive ids; the catalog keeps them meanwhile");
            }
            if step != Ok(true) {
                sleep(ARCHIVER_PAUSE).await;
            }
        }
    }

    fn dropped_before(&self) -> Nanos {
        self.replica
            .get()
            .map_or(Nanos::MIN, |state| state.head().timeline.dropped_before())
    }
}
