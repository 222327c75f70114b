//! SlateDB, as the ledger. Most settings here avoid a trap that `journal/catalog.md` describes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use object_store::ObjectStore;
use parking_lot::Mutex;
use slatedb::{
    CompactionFilter, CompactionFilterDecision, CompactionFilterError, CompactionFilterSupplier,
    CompactionJobContext, CompactorBuilder, Db, PrefixExtractor, PrefixTarget, RowEntry,
    ValueDeletable, WriteBatch,
    compactor::Compactor,
    config::{
        CloseOptions, CompactionWorkerOptions, CompactorOptions, DurabilityLevel, FlushOptions,
        FlushType, GarbageCollectorOptions, ReadOptions, Settings,
    },
};
use slatedb_common::clock::{SystemClock, SystemClockTicker};
use stratum_model::{Nanos, nanos};
use stratum_store::Store;
use tokio::{runtime::Handle, task::JoinHandle, time::Instant};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{gated_store::GatedStore, generation, prefetch::Prefetch, table_cache, table_scan};
use crate::{
    error::{CatalogError, Result},
    leader::rows,
    world::{Batch, Horizon, Ledger, Permit},
};

/// Its default is for ever, which would keep an abandoned database alive through an outage.
const STORE_RETRIES_MAX: Option<u32> = Some(6);
/// The next leader replays every write since the last flush of the memtable, one object each.
const FLUSH_AFTER: (u32, Duration) = (32, Duration::from_secs(3));
/// Before the compactor starts, by when the first commits are through.
const COMPACTOR_PAUSE: Duration = Duration::from_secs(1);
/// Through the opening, the recovery and the first commits.
const PREFETCH_LIFETIME: Duration = Duration::from_secs(5);

pub struct Slate {
    db: Db,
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

    pub async fn open(store: Store, permit: Arc<dyn Permit>, now: Nanos) -> Result<Self> {
        let path = generation::current_path(&store).await?;
        let prefetch = Arc::new(Prefetch::new(store.raw(), path.clone()));
        let objects: Arc<dyn ObjectStore> = Arc::new(GatedStore {
            objects: store.raw(),
            permit,
            prefetch: Arc::downgrade(&prefetch),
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
        let clock = Arc::new(BucketClock {
            at_start: now.into(),
            start: Instant::now(),
        });
        let obsolete = ObsoleteRows::default();
        let compactor = {
            let (objects, clock, obsolete) = (objects.clone(), clock.clone(), obsolete.clone());
            let path = path.clone();
            move || {
                CompactorBuilder::new(path.clone(), objects.clone())
                    .with_options(compactor_options())
                    .with_system_clock(clock.clone())
                    .with_compaction_filter_supplier(Arc::new(obsolete.clone()))
                    .build()
            }
        };
        let db = Db::builder(path, objects)
            .with_settings(settings(store.folder().is_some()))
            .with_system_clock(clock.clone())
            .with_segment_extractor(Arc::new(FirstByte))
            .with_block_cache_policy(table_cache::policy())
            .with_db_cache(table_cache::new(), 0);
        let db = db.build().await.map_err(CatalogError::unavailable)?;
        let closing = CancellationToken::new();
        tokio::spawn(keep_compacting(compactor, closing.clone()));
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
            obsolete,
            unflushed,
            runtime: Handle::current(),
            closing,
            _evicting,
        };

        // SlateDB refuses to write while its clock is behind its last write, and every write
        // includes the head.
        if let Some(head) = slate
            .db
            .get_key_value(rows::HEAD_KEY)
            .await
            .map_err(CatalogError::unavailable)?
        {
            clock
                .at_start
                .fetch_max(head.create_ts.saturating_mul(1_000_000), Relaxed);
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
impl Ledger for Slate {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>> {
        let options = ReadOptions {
            durability_filter: DurabilityLevel::Remote,
            ..ReadOptions::default()
        };
        self.db
            .get_with_options(key, &options)
            .await
            .map_err(CatalogError::unavailable)
    }

    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        let end = Bytes::from(vec![first[0] + 1]);
        Ok(table_scan::values(self.db.clone(), first..end))
    }

    async fn write(&self, batch: Batch) -> Result<()> {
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
        durably.await.map_err(CatalogError::unavailable)?;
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

/// Beside the database and not within it, whose opening would wait for the compactor's: six more
/// round trips in a row.
async fn keep_compacting(compactor: impl Fn() -> Compactor, closing: CancellationToken) {
    let pause = || closing.run_until_cancelled(tokio::time::sleep(COMPACTOR_PAUSE));
    while pause().await.is_some() {
        let compactor = compactor();
        if let Some(Err(error)) = closing.run_until_cancelled(compactor.run()).await {
            tracing::warn!(%error, "the catalog's compactor has stopped; starting it again");
        }
        compactor.stop().await.ok();
    }
}

/// Without a flush, which would race with the next leader's opening and saves it no time.
async fn close(db: Db) {
    db.close_with_options(CloseOptions { flush_type: None })
        .await
        .ok();
}

fn settings(is_folder: bool) -> Settings {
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
        garbage_collector_options: Some(GarbageCollectorOptions {
            // They need conditional updates. On a folder the lock already keeps a second writer
            // out.
            boundary_files_enabled: !is_folder,
            ..GarbageCollectorOptions::default()
        }),
        ..Settings::default()
    }
}

fn compactor_options() -> CompactorOptions {
    // A look-up of a late request fetches a whole table's filter, so tables stay small.
    let worker = CompactionWorkerOptions {
        max_sst_size: 32 << 20,
        max_subcompactions: 2,
        ..Default::default()
    };
    CompactorOptions {
        worker: Some(worker),
        object_store_max_retries: STORE_RETRIES_MAX,
        ..Default::default()
    }
}

/// Gives each family of rows a tree of its own. Otherwise every merge of the packs of ids, which
/// are large and soon obsolete, would rewrite entries too.
struct FirstByte;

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

/// SlateDB stamps rows and judges the age of its own objects by a clock. A leader whose wall clock
/// was a week ahead would delete tables still in use, and stop its successors from writing for that
/// week.
#[derive(Debug)]
struct BucketClock {
    at_start: AtomicI64,
    start: Instant,
}

impl SystemClock for BucketClock {
    fn now(&self) -> DateTime<Utc> {
        DateTime::from_timestamp_nanos(
            self.at_start
                .load(Relaxed)
                .saturating_add(nanos(self.start.elapsed())),
        )
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'_, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn ticker(&self, duration: Duration) -> SystemClockTicker<'_> {
        SystemClockTicker::new(self, duration)
    }
}
