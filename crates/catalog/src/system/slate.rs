//! SlateDB, as the metadata DB. Most settings here avoid a trap that `journal/catalog.md` describes.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use object_store::ObjectStore;
use parking_lot::Mutex;
use slatedb::{
    CompactionFilter, CompactionFilterDecision, CompactionFilterError, CompactionFilterSupplier,
    CompactionJobContext, Db, PrefixExtractor, PrefixTarget, RowEntry, ValueDeletable, WriteBatch,
    admin::Admin,
    config::{
        CloseOptions, DurabilityLevel, FlushOptions, FlushType, GarbageCollectorOptions,
        ReadOptions, Settings,
    },
};
use stratum_model::Nanos;
use stratum_store::Store;
use tokio::{runtime::Handle, task::JoinHandle, time::Instant};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{
    damage::Damage, gated_store::GatedStore, generation, hedge::Hedge, prefetch::Prefetch,
    replay::Replay, slate_clock::SlateClock, slate_compactor::SlateCompactor, table_cache,
    table_scan,
};
use crate::{
    env::{Batch, Horizon, MetadataDb, Permit},
    error::{CatalogError, Result},
    leader::rows,
};

/// Its default is for ever, which would keep an abandoned database alive through an outage.
pub(super) const STORE_RETRIES_MAX: Option<u32> = Some(6);
/// The next leader replays every write since the last flush of the memtable, one object each.
const FLUSH_AFTER: (u32, Duration) = (32, Duration::from_secs(3));
/// Past this the opening goes ahead, and at worst has to be repeated.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Through the opening, the recovery and the first commits.
const PREFETCH_LIFETIME: Duration = Duration::from_secs(5);

pub struct Slate {
    db: Db,
    store: Store,
    clock: Arc<SlateClock>,
    damage: Arc<Damage>,
    obsolete: ObsoleteRows,
    unflushed: Mutex<Unflushed>,
    runtime: Handle,
    closing: CancellationToken,
    _evicting: AbortOnDropHandle<()>,
}

struct Unflushed {
    writes: u32,
    since: Instant,
    flush: Option<JoinHandle<()>>,
}

impl Slate {
    pub async fn exists(store: &Store) -> Result<bool> {
        let path = generation::current_path(store).await?;
        let mut manifests = store.raw().list(Some(&path.join("manifest")));
        let first = manifests
            .try_next()
            .await
            .map_err(CatalogError::unavailable)?;
        Ok(first.is_some())
    }

    pub async fn open(
        store: Store,
        permit: Arc<dyn Permit>,
        now: Nanos,
        replay: Arc<Replay>,
        damage: Arc<Damage>,
        hedge: Arc<Hedge>,
    ) -> Result<Self> {
        let (clock, clock_is_set) = (
            Arc::new(SlateClock::starting_at(now)),
            CancellationToken::new(),
        );
        let path = generation::current_path(&store).await?;
        let prefetch = Arc::new(Prefetch::new(store.raw(), path.clone()));
        let objects: Arc<dyn ObjectStore> = Arc::new(GatedStore {
            objects: store.raw(),
            permit: permit.clone(),
            prefetch: Arc::downgrade(&prefetch),
            clock_is_set: clock_is_set.clone(),
            replay: replay.clone(),
            is_folder: store.folder().is_some(),
            epochs: Default::default(),
            hedge,
        });
        if store.folder().is_none() {
            tokio::spawn(tokio::time::timeout(PREFETCH_LIFETIME, async move {
                prefetch.fetch_tables().await;
                std::future::pending::<()>().await;
                drop(prefetch);
            }));
        } else {
            drop(prefetch);
        }
        let (obsolete, opened) = (ObsoleteRows::default(), Arc::new(OnceLock::new()));
        let compactor = SlateCompactor {
            path: path.clone(),
            objects: objects.clone(),
            clock: clock.clone(),
            filter: Arc::new(obsolete.clone()),
            permit,
            db: opened.clone(),
            damage: damage.clone(),
        };
        let closing = CancellationToken::new();
        tokio::spawn(compactor.keep_running(replay.clone(), closing.clone()));
        let unless_opened = closing.clone().drop_guard();
        // A long replay flushes tables, which must not be dated before the last.
        let set_clock = async {
            let _when_done = clock_is_set.drop_guard();
            let admin = Admin::builder(path.clone(), store.raw()).build();
            let manifest = tokio::time::timeout(MANIFEST_TIMEOUT, admin.read_manifest(None));
            if let Ok(Ok(Some(manifest))) = manifest.await {
                clock.pass_tables(&manifest);
            }
        };
        let db = Db::builder(path.clone(), objects)
            .with_settings(settings())
            .with_system_clock(clock.clone())
            .with_segment_extractor(Arc::new(FirstByte))
            .with_block_cache_policy(table_cache::policy())
            .with_db_cache(table_cache::new(), 0);
        let (db, ()) = tokio::join!(db.build(), set_clock);
        let db = db.map_err(|it| damage.note(it))?;
        if let Err(error) = check_segments(&db.manifest()) {
            db.close().await.ok();
            return Err(damage.note(error));
        }
        clock.pass_tables(&db.manifest());
        opened.set(db.clone()).ok();
        unless_opened.disarm();
        // Which starts the compactor, if there was no log to read.
        replay.note_read();
        // The first write flushes. What was replayed must not pile up over many short terms, and
        // once the fence is never read again, no late write of a predecessor's can matter.
        let unflushed = Mutex::new(Unflushed {
            writes: 0,
            since: Instant::now(),
            flush: None,
        });
        let _evicting = AbortOnDropHandle::new(tokio::spawn(table_cache::evict_merged(db.clone())));
        let slate = Self {
            db,
            store,
            clock: clock.clone(),
            damage,
            obsolete,
            unflushed,
            runtime: Handle::current(),
            closing,
            _evicting,
        };

        // SlateDB 0.18.0 checks its epoch only before the replay. A later writer may have collected
        // part of the log since, and this opening would then lack those writes.
        let is_unfenced = slate.db.refresh_manifest();
        let found = futures::try_join!(is_unfenced, slate.db.get_key_value(rows::HEAD_KEY));
        // SlateDB refuses to write while its clock is behind its last write, and every write
        // includes the head.
        if let ((), Some(head)) = found.map_err(|it| slate.damage.note(it))? {
            clock.pass(head.create_ts);
        }
        Ok(slate)
    }

    fn flush_if_due(&self) {
        let mut unflushed = self.unflushed.lock();
        unflushed.writes += 1;
        let is_due =
            unflushed.writes >= FLUSH_AFTER.0 && unflushed.since.elapsed() >= FLUSH_AFTER.1;
        if unflushed
            .flush
            .as_ref()
            .is_none_or(|last| is_due && last.is_finished())
        {
            let db = self.db.clone();
            // A failure closes the database, so the next write reports it.
            let flush = async move {
                drop(
                    db.flush_with_options(FlushOptions {
                        flush_type: FlushType::MemTable,
                    })
                    .await,
                )
            };
            *unflushed = Unflushed {
                writes: 0,
                since: Instant::now(),
                flush: Some(self.runtime.spawn(flush)),
            };
        }
    }
}

#[async_trait]
impl MetadataDb for Slate {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>> {
        let options = ReadOptions {
            durability_filter: DurabilityLevel::Remote,
            ..ReadOptions::default()
        };
        self.db
            .get_with_options(key, &options)
            .await
            .map_err(|it| self.damage.note(it))
    }

    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        let end = Bytes::from(vec![first[0] + 1]);
        Ok(table_scan::values(
            self.db.clone(),
            first..end,
            self.damage.clone(),
        ))
    }

    async fn write(&self, batch: Batch) -> Result<()> {
        self.clock.catch_up(self.store.last_date());
        let mut rows = WriteBatch::new();
        for (key, value) in batch {
            match value {
                Some(value) => rows.put_bytes(key, value),
                None => rows.delete(key),
            }
        }
        let durably = async {
            let written = self.db.write(rows).await?;
            self.db.flush().await?;
            written.await_durable().await
        };
        durably.await.map_err(|it| self.damage.note(it))?;
        self.flush_if_due();
        Ok(())
    }

    fn forget(&self, horizon: Horizon) {
        *self.obsolete.0.lock() = Some(horizon);
    }

    async fn close(&self) {
        self.closing.cancel();
        close(self.db.clone()).await;
    }
}

impl Drop for Slate {
    fn drop(&mut self) {
        self.closing.cancel();
        self.runtime.spawn(close(self.db.clone()));
    }
}

/// Without a flush, which would race with the next leader's opening and saves it no time.
async fn close(db: Db) {
    db.close_with_options(CloseOptions { flush_type: None })
        .await
        .ok();
}

/// A manifest of release 0.2 has no checksum, and the rows of a segment whose name is damaged would just be missing.
fn check_segments(
    manifest: &slatedb::VersionedManifest,
) -> std::result::Result<(), slatedb::Error> {
    for segment in manifest.segments() {
        let name = segment.prefix();
        let runs = segment.compacted().iter().flat_map(|it| it.sst_views());
        let mut keys = (segment.l0().iter().chain(runs)).flat_map(|it| &it.sst.info.first_entry);
        if keys.any(|key| key.get(..1) != Some(name)) {
            let damage = format!("its manifest has the tables of another segment under {name:?}");
            return Err(slatedb::Error::data(damage));
        }
    }
    Ok(())
}

fn settings() -> Settings {
    Settings {
        // The sequencer makes the groups and flushes each, so no timer is needed.
        flush_interval: None,
        compactor_options: None,
        manifest_poll_interval: Duration::from_secs(5),
        l0_max_ssts: 64,
        l0_max_ssts_per_key: 64,
        l0_sst_size_bytes: 16 << 20,
        max_unflushed_bytes: 128 << 20,
        object_store_max_retries: STORE_RETRIES_MAX,
        // Leave the write-ahead log's fences uncollected, as is the default: without them a paused
        // leader loses commits.
        // Keep its boundary files too, or a reader that is behind a collected manifest takes its own
        // for the latest.
        garbage_collector_options: Some(GarbageCollectorOptions::default()),
        ..Settings::default()
    }
}

/// Gives each family of rows a tree of its own. Otherwise every merge of the packs of ids, which
/// are large and soon obsolete, would rewrite entries too.
pub(super) struct FirstByte;

impl PrefixExtractor for FirstByte {
    fn name(&self) -> &str {
        "first-byte"
    }

    fn prefix_len(&self, target: &PrefixTarget) -> Option<usize> {
        let (PrefixTarget::Point(key) | PrefixTarget::Prefix(key)) = target;
        (!key.is_empty()).then_some(1)
    }
}

#[derive(Clone, Default)]
struct ObsoleteRows(Arc<Mutex<Option<Horizon>>>);

#[async_trait]
impl CompactionFilterSupplier for ObsoleteRows {
    async fn create_compaction_filter(
        &self,
        _: &CompactionJobContext,
    ) -> Result<Box<dyn CompactionFilter>, CompactionFilterError> {
        Ok(Box::new(self.clone()))
    }
}

#[async_trait]
impl CompactionFilter for ObsoleteRows {
    async fn filter(
        &mut self,
        row: &RowEntry,
    ) -> Result<CompactionFilterDecision, CompactionFilterError> {
        // No tombstone is needed: any older row with this key is obsolete too.
        Ok(match (&row.value, *self.0.lock()) {
            (ValueDeletable::Value(_), Some(horizon)) if rows::is_obsolete(&row.key, horizon) => {
                CompactionFilterDecision::Drop
            }
            _ => CompactionFilterDecision::Keep,
        })
    }

    async fn on_compaction_end(&mut self) -> Result<(), CompactionFilterError> {
        Ok(())
    }
}

#[cfg(test)]
mod tests;
