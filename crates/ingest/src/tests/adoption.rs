//! What a new leader commits of the uploads that it finds.

use bytes::Bytes;
use futures::TryStreamExt;

use super::*;

async fn copy_of(bucket: &Arc<FaultyStore>) -> Vec<(String, Bytes)> {
    let (bucket, mut objects) = (Store::from_object_store(bucket.clone()).raw(), Vec::new());
    for object in bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let found = bucket.get_opts(&object.location, Default::default()).await;
        let bytes = found.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes));
    }
    objects
}

/// Four uploads have a log without an identity: one was given up, one was replaced by the third, and the
/// backup is made while the fourth is under way.
#[tokio::test(start_paused = true)]
async fn a_catalog_that_was_put_back_gets_only_the_upload_that_may_have_been_acknowledged() {
    let (cluster, tenant) = (Cluster::new().await, Tenant::default());
    let (flusher, second) = (cluster.flusher(), Duration::from_secs(1));
    for is_another_waiting in [false, true] {
        let ((gone, gone_answer), (waiting, _answer)) = (cluster.member(), cluster.member());
        let mut members = vec![gone];
        members.extend(is_another_waiting.then_some(waiting));
        cluster.bucket.inject([Fault::Delay(2 * second)]);
        let hang_up = tokio::time::timeout(second, gone_answer.wait());
        drop(tokio::join!(flusher.flush(&tenant, members), hang_up));
    }
    let (last, answer) = cluster.member();
    cluster.bucket.inject([Fault::Delay(2 * second)]);
    let back_up = async {
        tokio::time::sleep(second).await;
        copy_of(&cluster.catalog_bucket).await
    };
    let ((), backup) = tokio::join!(flusher.flush(&tenant, vec![last]), back_up);
    assert!(answer.wait().await.is_ok());
    let files = copy_of(&cluster.bucket).await;
    assert_eq!((files.len(), cluster.stored().await), (4, (2, 2)));

    let store = Store::in_memory();
    for (path, bytes) in files.into_iter().chain(backup) {
        let (bucket, path) = (store.raw(), path.into());
        let put = bucket.put_opts(&path, bytes.into(), Default::default());
        put.await.unwrap();
    }
    let catalog = Catalog::start(store.clone(), Default::default(), Default::default());
    let catalog = catalog.await.unwrap();
    catalog.ready().await;
    adopt_uploads(catalog.clone(), store).await;
    let totals = catalog.snapshot(None).await.unwrap().totals(&tenant);
    assert_eq!((totals.files, totals.rows), (2, 2));
}
