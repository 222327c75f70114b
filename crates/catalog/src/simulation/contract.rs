//! What the catalog assumes of a bucket and its metadata DB, checked against the simulated ones and the
//! real ones alike.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use stratum_model::{DAY, Nanos, Version};
use stratum_store::Store;

use super::{bucket::SimulatedBucket, universe::Universe};
use crate::{
    CatalogError, Result,
    env::{Batch, Bucket, Condition, Horizon, MetadataDb, Permit},
    leader::rows,
    protocol::OperationId,
    state::Head,
    system::StoreBucket,
};

#[async_trait::async_trait]
impl Permit for bool {
    async fn wait(&self) -> Result<()> {
        self.then_some(())
            .ok_or(CatalogError::unavailable("not permitted"))
    }
}

fn batch(rows: &[(&'static str, Option<&'static str>)]) -> Batch {
    rows.iter()
        .map(|&(key, value)| (key.into(), value.map(Bytes::from)))
        .collect()
}

async fn scan(metadata_db: &dyn MetadataDb, first: &'static str) -> Vec<Bytes> {
    metadata_db
        .scan(first.into())
        .await
        .unwrap()
        .try_collect()
        .await
        .unwrap()
}

async fn check_metadata_db(bucket: &dyn Bucket) {
    let now = bucket.now().await.unwrap();
    let first = bucket
        .open_metadata_db(now + 7 * DAY, Arc::new(true))
        .await
        .unwrap();
    first
        .write(batch(&[
            ("a2", Some("two")),
            ("a1", Some("one")),
            ("b1", Some("other")),
        ]))
        .await
        .unwrap();
    first
        .write(batch(&[
            ("a1", None),
            ("a3", Some("three")),
            ("a0", Some("zero")),
        ]))
        .await
        .unwrap();
    let head = rows::encode(&Head {
        version: Version(1),
        ..Default::default()
    });
    first
        .write([(rows::HEAD_KEY, Some(head))].into())
        .await
        .unwrap();
    assert_eq!(first.get(&"a1".into()).await, Ok(None));
    assert_eq!(scan(&*first, "a1").await, ["two", "three"]);

    // Nothing was closed, and the clock has gone back a week.
    let second = bucket.open_metadata_db(now, Arc::new(true)).await.unwrap();
    assert_eq!(scan(&*second, "a").await, ["zero", "two", "three"]);
    assert!(
        bucket.open_metadata_db(now, Arc::new(false)).await.is_err(),
        "opened without a permit"
    );
    second
        .write(batch(&[("a2", Some("second"))]))
        .await
        .unwrap();
    assert!(
        first
            .write(batch(&[("a2", Some("fenced")), ("a9", Some("fenced"))]))
            .await
            .is_err()
    );
    assert_ne!(
        first.get(&"a9".into()).await,
        Ok(Some("fenced".into())),
        "read what is not durable"
    );
    first.close().await;
    second.close().await;

    let third = bucket.open_metadata_db(now, Arc::new(true)).await.unwrap();
    assert_eq!(scan(&*third, "a").await, ["zero", "second", "three"]);
    third.write(batch(&[("a0", None)])).await.unwrap();
    third.close().await;
}

async fn check_conditions(bucket: &dyn Bucket) {
    let write = async |text: &'static str, condition| {
        bucket
            .write_if("cluster/x", text.into(), condition)
            .await
            .unwrap()
    };
    assert_eq!(bucket.read("cluster/x").await, Ok(None));
    let first = write("1", Condition::Absent).await.unwrap();
    assert_eq!(write("2", Condition::Absent).await, None);
    let second = write("3", Condition::Unchanged(first.clone()))
        .await
        .unwrap();
    assert_eq!(write("4", Condition::Unchanged(first)).await, None);
    assert_eq!(
        bucket.read("cluster/x").await,
        Ok(Some(("3".into(), second)))
    );
}

fn bucket_in(store: Store) -> StoreBucket {
    StoreBucket::new(store)
}

#[tokio::test(start_paused = true)]
async fn the_simulated_bucket_keeps_it() {
    let bucket = SimulatedBucket::new(Universe::new(0), 0);
    check_metadata_db(&bucket).await;
    check_conditions(&bucket).await;
}

#[tokio::test]
async fn a_real_bucket_keeps_it() {
    let bucket = bucket_in(Store::in_memory());
    check_metadata_db(&bucket).await;
    check_conditions(&bucket).await;
}

#[tokio::test(start_paused = true)]
async fn a_real_metadata_db_drops_obsolete_rows_and_no_others() {
    let bucket = bucket_in(Store::in_memory());
    let metadata_db = bucket
        .open_metadata_db(bucket.now().await.unwrap(), Arc::new(true))
        .await
        .unwrap();
    metadata_db.forget(Horizon {
        ids_archived_through: Version(0),
        commit_floor: Version(5),
    });
    let id = |version| rows::id_pack_key(Version(version));
    let outcome = |began| {
        rows::outcome_key(OperationId {
            began: Version(began),
            unique: 0,
        })
    };
    let stored = [(id(0), 99), (id(1), 100), (outcome(4), 0), (outcome(5), 0)];
    let row = |(key, time): (Bytes, Nanos)| (key, Some(rows::encode(&(time,))));
    metadata_db
        .write(stored.clone().map(row).into())
        .await
        .unwrap();
    // Enough further tables to bring on a compaction.
    for _ in 0..1000 {
        metadata_db
            .write([(id(2), 100), (outcome(6), 0)].map(row).into())
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for ((key, _), is_kept) in stored.iter().zip([false, true, false, true]) {
        assert_eq!(
            metadata_db.get(key).await.unwrap().is_some(),
            is_kept,
            "{key:?}"
        );
    }
}

#[tokio::test]
async fn a_folder_keeps_it() {
    let folder = tempfile::tempdir().unwrap();
    check_metadata_db(&bucket_in(
        Store::open(folder.path().to_str().unwrap()).unwrap(),
    ))
    .await;
}
