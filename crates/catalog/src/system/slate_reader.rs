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
use stratum_store::{Store, without_echo};
use tokio::runtime::Handle;

use super::{generation, slate::FirstByte};
use crate::{
    error::{CatalogError, Result},
    world::{Batch, Horizon, Ledger},
};

pub struct SlateReader(Arc<DbReader>, Handle);

impl SlateReader {
    pub async fn open(store: Store) -> Result<Self> {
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
        let reader = reader.build().await.map_err(unavailable)?;
        Ok(Self(Arc::new(reader), Handle::current()))
    }
}

fn unavailable(error: slatedb::Error) -> CatalogError {
    CatalogError::unavailable(without_echo(&error.to_string()))
}

#[async_trait]
impl Ledger for SlateReader {
    async fn get(&self, key: &Bytes) -> Result<Option<Bytes>> {
        self.0.get(key).await.map_err(unavailable)
    }

    async fn scan(&self, first: Bytes) -> Result<BoxStream<'static, Result<Bytes>>> {
        let end = Bytes::from(vec![first[0] + 1]);
        let options = ScanOptions::default().with_read_ahead_bytes(4 << 20);
        let rows = self.0.scan_with_options(first..end, &options).await;
        let values = stream::try_unfold(rows.map_err(unavailable)?, async |mut rows| {
            let row = rows.next().await.map_err(unavailable)?;
            Ok(row.map(|row| (row.value, rows)))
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
