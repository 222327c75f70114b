//! SlateDB, as a ledger that is only read. Opening it writes nothing and fences nobody.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use slatedb::{
    DbReader, DbReaderMode,
    config::{DbReaderOptions, ScanOptions},
};
use stratum_store::Store;
use tokio::runtime::Handle;

use super::{damage::Damage, generation, slate::FirstByte};
use crate::{
    error::{CatalogError, Result},
    world::{Batch, Horizon, Ledger},
};

pub struct SlateReader(Arc<DbReader>, Handle, Arc<Damage>);

impl SlateReader {
    pub async fn open(store: Store, damage: Arc<Damage>) -> Result<Self> {
        let options = DbReaderOptions {
            // It must go on seeing the rows as they were when it was opened.
            manifest_poll_interval: Duration::from_hours(1),
            object_store_max_retries: Some(1),
            ..DbReaderOptions::default()
        };
        let reader = DbReader::builder(generation::current_path(&store).await?, store.raw())
            .with_reader_mode(DbReaderMode::FollowLatest)
            .with_options(options)
            .with_segment_extractor(Arc::new(FirstByte))
            .with_db_cache_disabled();
        let reader = reader.build().await.map_err(|it| damage.note(it))?;
        Ok(Self(Arc::new(reader), Handle::current(), damage))
    }
}

#[async_trait]
impl Ledger for SlateReader {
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
