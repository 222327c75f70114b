//! Writes ids straight into segments, to measure a leader that has an hour of them.

use std::{sync::Arc, time::Duration};

use futures::{Stream, StreamExt};
use stratum_dedup::{Archiver, IdIndex, Ids, Manifest, Now};
use stratum_model::Version;
use stratum_store::Store;

use crate::{
    Result,
    leader::rows,
    system::StoreBucket,
    world::{Bucket, Condition},
};

/// The store must have a catalog, no ids and no running node. Each item makes a segment of each
/// kind.
pub async fn bulk_load_ids(store: Store, memtables: impl Stream<Item = Ids>) -> Result<()> {
    let bucket = StoreBucket { store };
    let index = Arc::new(IdIndex::new(bucket.id_segments(), 512 << 20));
    let (mut archiver, mut version) = (Archiver::new(index.clone(), 0), 0);
    let mut publish = |added: &[&Ids]| {
        version += 1;
        index.publish(
            index.prepare(Version(version), added),
            Version(version),
            Duration::ZERO,
        );
    };
    let now = Now {
        uptime: Duration::from_mins(5),
        dropped_before: 0,
    };
    let mut memtables = std::pin::pin!(memtables);
    while let Some(ids) = memtables.next().await {
        publish(&[&ids]);
        let write = async {
            loop {
                tokio::time::sleep(Duration::from_millis(2)).await;
                publish(&[]);
            }
        };
        let archive = async { while archiver.step(now).await.is_err() {} };
        tokio::select! { () = archive => {}, () = write => {} }
    }
    let mut manifest = Manifest::clone(&index.manifest());
    manifest.archived_through = Version(0);
    bucket
        .write("ids/manifest", rows::encode(&manifest), Condition::Always)
        .await?;
    let ledger = bucket
        .open_ledger(bucket.now().await?, Arc::new(Alone))
        .await?;
    ledger
        .write([(rows::ID_MANIFEST_KEY, Some(rows::encode(&manifest)))].into())
        .await
}

struct Alone;

#[async_trait::async_trait]
impl crate::world::Permit for Alone {
    async fn wait(&self) -> Result<()> {
        Ok(())
    }
}
