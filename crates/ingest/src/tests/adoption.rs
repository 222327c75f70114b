//! What a new leader commits of the uploads that it finds.

use bytes::Bytes;
use futures::TryStreamExt;

use super::*;

type Objects = Vec<(String, Bytes)>;

async fn copy_of(bucket: &Arc<FaultyStore>) -> Objects {
    let (bucket, mut objects) = (Store::from_object_store(bucket.clone()).raw(), Vec::new());
    for object in bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let found = bucket.get_opts(&object.location, Default::default()).await;
        let bytes = found.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes));
    }
    objects
}

/// Four uploads have a log without an identity: one was given up, one was replaced by the third, and the
/// backup is made while the fourth is under way. Returns those files, and the backup of all else. Together
/// they are also what a crash before the fourth commit leaves.
async fn files_and_backup() -> (Objects, Objects) {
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
    (files, backup)
}

/// The numbers of files and rows, once the `objects` have arrived in this order, and a node has started.
async fn served(objects: [Objects; 2]) -> (u64, u64) {
    let (store, tenant) = (Store::in_memory(), Tenant::default());
    for (path, bytes) in objects.concat() {
        let (bucket, path) = (store.raw(), path.into());
        let put = bucket.put_opts(&path, bytes.into(), Default::default());
        put.await.unwrap();
    }
    let catalog = Catalog::start(store.clone(), Default::default(), Default::default());
    let catalog = catalog.await.unwrap();
    catalog.ready().await;
    adopt_uploads(catalog.clone(), store).await;
    let totals = catalog.snapshot(None).await.unwrap().totals(&tenant);
    (totals.files, totals.rows)
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_was_put_back_gets_only_the_upload_that_may_have_been_acknowledged() {
    let (files, backup) = files_and_backup().await;
    assert_eq!(served([files, backup]).await, (2, 2));
}

/// As when the secret is changed. The node writes that copy again, and so it is the newest object.
#[tokio::test(start_paused = true)]
async fn a_crashed_store_is_not_taken_for_a_backup_because_it_lacks_the_copy_of_its_manifest() {
    let (files, mut rest) = files_and_backup().await;
    rest.retain(|it| !it.0.starts_with("catalog/store/"));
    assert_eq!(served([rest, files]).await, (1, 1));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "an upload that was never committed is served")]
async fn known_issue_a_crashed_store_that_is_copied_whole_commits_an_upload_without_an_identity() {
    let (files, rest) = files_and_backup().await;
    let is_unchanged = served([rest, files]).await == (1, 1);
    assert!(is_unchanged, "an upload that was never committed is served");
}
