//! What a new leader commits of the uploads that it finds.

use bytes::Bytes;
use futures::TryStreamExt;
use stratum_catalog::Level;

use super::*;

type Objects = Vec<(String, Bytes)>;

pub(super) async fn copy_of(bucket: &Arc<FaultyStore>) -> Objects {
    let (bucket, mut objects) = (Store::from_object_store(bucket.clone()).raw(), Vec::new());
    for object in bucket.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let found = bucket.get_opts(&object.location, Default::default()).await;
        let bytes = found.unwrap().bytes().await.unwrap();
        objects.push((object.location.to_string(), bytes));
    }
    objects
}

/// Four uploads have a log without an identity: one was given up, one was replaced by the third, and the
/// backup is made while the fourth is under way. Returns those files and the backup of all else, which
/// together are what a crash before the fourth commit leaves. Also returns what that commit adds to `data/`.
async fn files_and_backup(level: Level) -> [Objects; 3] {
    let config = stratum_catalog::Config {
        new_store_level: level,
        ..Default::default()
    };
    let (cluster, tenant) = (Cluster::on(Arc::default(), config).await, Tenant::default());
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
    let mut rest = copy_of(&cluster.catalog_bucket).await;
    rest.retain(|it| it.0.starts_with("data/"));
    [files, backup, rest]
}

/// A node that has started on the `objects`, which arrived in this order.
pub(super) async fn started_on(objects: Objects) -> Cluster {
    let bucket = Arc::<FaultyStore>::default();
    let raw = Store::from_object_store(bucket.clone()).raw();
    for (path, bytes) in objects {
        let path = path.into();
        (raw.put_opts(&path, bytes.into(), Default::default()).await).unwrap();
    }
    let cluster = Cluster::on(bucket.clone(), Default::default()).await;
    Cluster { bucket, ..cluster }
}

/// The numbers of files and rows afterwards.
pub(super) async fn adopt(cluster: &Cluster) -> (u64, u64) {
    let store = Store::from_object_store(cluster.bucket.clone());
    adopt_uploads(cluster.catalog.clone(), store).await;
    cluster.stored().await
}

#[tokio::test(start_paused = true)]
async fn a_catalog_that_was_put_back_gets_only_the_upload_that_was_acknowledged() {
    for level in [Level::OLDEST_WRITTEN, Level::NEWEST] {
        let [files, backup, rest_of_data] = files_and_backup(level).await;
        let cluster = started_on([backup, files, rest_of_data].concat()).await;
        assert_eq!(adopt(&cluster).await, (2, 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_crashed_store_commits_no_upload_without_an_identity_however_it_was_copied() {
    let [files, rest, _] = files_and_backup(Level::NEWEST).await;
    for objects in [[&files[..], &rest], [&rest, &files]] {
        assert_eq!(adopt(&started_on(objects.concat()).await).await, (1, 1));
    }
}

/// Flushes together a request for each of the `offsets`, with two logs that have an identity.
async fn flush(cluster: &Cluster, now: Nanos, offsets: &[Nanos]) {
    let clock = cluster.catalog.clock().unwrap();
    let member = |it: &Nanos| cluster.member_at(clock, &[now - it, now - it + 2]);
    let (members, answers): (_, Vec<_>) = offsets.iter().map(member).unzip();
    cluster.flusher().flush(&Tenant::default(), members).await;
    for answer in answers {
        answer.wait().await.unwrap();
    }
}

/// Of three requests in one file, one lost its ack, and its retry comes before the adoption.
#[tokio::test(start_paused = true)]
async fn the_rest_of_an_upload_is_adopted_if_part_of_it_has_been_sent_again() {
    let original = Cluster::new().await;
    let (backup, now) = (copy_of(&original.catalog_bucket).await, original.now);
    flush(&original, now, &[10, 20, 30]).await;
    let cluster = started_on([backup, copy_of(&original.bucket).await].concat()).await;
    flush(&cluster, now, &[20]).await;
    for _ in 0..2 {
        assert_eq!(adopt(&cluster).await, (2, 6));
    }
    flush(&cluster, now, &[10, 20, 30]).await;
    assert_eq!(cluster.stored().await, (2, 6));
}

#[tokio::test(start_paused = true)]
async fn an_adoption_outlasts_an_outage() {
    let original = Cluster::new().await;
    let backup = copy_of(&original.catalog_bucket).await;
    flush(&original, original.now, &[10]).await;
    let cluster = started_on([backup, copy_of(&original.bucket).await].concat()).await;
    let cluster = Cluster {
        bucket: original.bucket,
        ..cluster
    };
    cluster.bucket.inject(vec![Fault::Error; 100]);
    assert_eq!(adopt(&cluster).await, (1, 2));
}
