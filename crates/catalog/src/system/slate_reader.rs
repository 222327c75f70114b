//! SlateDB, as a metadata DB that is only read. Opening it writes nothing and fences nobody.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{
    StreamExt,
    future::{BoxFuture, pending},
    stream::{self, BoxStream},
};
use slatedb::{
    DbReader, DbReaderMode,
    config::{DbReaderOptions, ScanOptions},
};
use slatedb_common::clock::{SystemClock, SystemClockTicker};
use stratum_store::Store;
use tokio::runtime::Handle;

use super::{damage::Damage, gated_store::GatedStore, generation, slate::FirstByte};
use crate::{
    env::{Batch, Horizon, MetadataDb},
    error::{CatalogError, Result},
};

pub struct SlateReader(Arc<DbReader>, Handle, Arc<Damage>);

impl SlateReader {
    pub async fn open(store: Store, damage: Arc<Damage>) -> Result<Self> {
        let options = DbReaderOptions {
            object_store_max_retries: Some(1),
            ..DbReaderOptions::default()
        };
        let objects = Arc::new(GatedStore::shut(&store));
        let reader = DbReader::builder(generation::current_path(&store).await?, objects)
            .with_reader_mode(DbReaderMode::FollowLatest)
            .with_options(options)
            .with_system_clock(Arc::new(Unticking::Clock))
            .with_segment_extractor(Arc::new(FirstByte))
            .with_db_cache_disabled();
        let reader = reader.build().await.map_err(|it| damage.note(it))?;
        Ok(Self(Arc::new(reader), Handle::current(), damage))
    }
}

/// A reader must go on seeing the rows as they were when it was opened. But it looks for newer ones at
/// each tick, and the first comes at once, however long the period. So its tickers never tick.
#[derive(Debug)]
enum Unticking {
    Clock,
    Ticker,
}

impl SystemClock for Unticking {
    fn now(&self) -> DateTime<Utc> {
        Utc::now()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'_, ()> {
        match self {
            Self::Clock => Box::pin(tokio::time::sleep(duration)),
            Self::Ticker => Box::pin(pending()),
        }
    }

    fn ticker(&self, duration: Duration) -> SystemClockTicker<'_> {
        SystemClockTicker::new(&Self::Ticker, duration)
    }
}

#[async_trait]
impl MetadataDb for SlateReader {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>> {
        self.0.get(key).await.map_err(|it| self.2.note(it))
    }

    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        let end = Bytes::from(vec![first[0] + 1]);
        let options = ScanOptions::default().with_read_ahead_bytes(4 << 20);
        let rows = self.0.scan_with_options(first..end, &options).await;
        let rows = (rows.map_err(|it| self.2.note(it))?, self.2.clone());
        let values = stream::try_unfold(rows, async |(mut rows, damage)| {
            let row = rows.next().await.map_err(|it| damage.note(it))?;
            Ok(row.map(|row| (row.value, (rows, damage))))
        });
        Ok(values.boxed())
    }

    async fn write(&self, _: Batch) -> Result<()> {
        Err(CatalogError::unavailable("this node does not lead"))
    }

    fn forget(&self, _: Horizon) {}

    async fn close(&self) {}
}

impl Drop for SlateReader {
    fn drop(&mut self) {
        let reader = self.0.clone();
        self.1.spawn(async move { reader.close().await.ok() });
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use object_store::ObjectStoreExt;
    use slatedb::Db;

    use super::*;

    /// Nothing in it lets another task run.
    async fn copy(from: &Store, to: &Store) {
        let (from, to) = (from.raw(), to.raw());
        let copy = async {
            for it in from.list(None).try_collect::<Vec<_>>().await? {
                let bytes = from.get(&it.location).await?.bytes().await?;
                to.put(&it.location, bytes.into()).await?;
            }
            object_store::Result::<()>::Ok(())
        };
        tokio::task::unconstrained(copy).await.unwrap();
    }

    #[tokio::test]
    async fn a_reader_sees_nothing_that_is_written_after_it_is_opened() {
        let [written, read] = [(); 2].map(|()| Store::in_memory());
        let write = async |value: &'static str| {
            let path = generation::current_path(&written).await.unwrap();
            let db = Db::builder(path, written.raw()).with_segment_extractor(Arc::new(FirstByte));
            let db = db.build().await.unwrap();
            db.put("head", value).await.unwrap();
            db.close().await.unwrap();
        };
        write("old").await;
        copy(&written, &read).await;
        write("new").await;
        let reader = SlateReader::open(read.clone(), Arc::default());
        let reader = reader.await.unwrap();
        copy(&written, &read).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(reader.get(&"head".into()).await.unwrap().unwrap(), "old");
    }
}
