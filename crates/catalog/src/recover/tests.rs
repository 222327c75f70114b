use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use itertools::Itertools;
use stratum_dedup::IdIndex;
use stratum_model::{DAY, Entry, ObjectName};

use super::*;
use crate::{
    Config, Settings,
    leader::Mark,
    rebuild::{Lineages, Upload, ids_of, tests::flush_with_key},
    state::Head,
    system::StoreBucket,
};

/// Flushes that share no row.
struct Flushes(Vec<Upload>);

#[async_trait]
impl Lineages for Flushes {
    async fn ids(&self, file: &Upload) -> Result<Bytes> {
        let opened = self.open(&file.entry.object, None).await?;
        Ok(opened.upload.unwrap().lineage.ids)
    }
}

#[async_trait]
impl DataFiles for Flushes {
    async fn open(&self, file: &ObjectName, _: Option<&Bytes>) -> Result<Opened> {
        Ok(Opened {
            upload: self.0.iter().find(|it| it.entry.object == *file).cloned(),
            is_damaged: false,
        })
    }

    async fn repeats(&self, _: &Entry, _: &[Arc<Entry>], _: Equality) -> Result<Vec<bool>> {
        unreachable!()
    }

    async fn row_ids(&self, _: &Entry) -> Result<Vec<Ids>> {
        Ok(Vec::new())
    }

    async fn tombstones(&self, _: &ObjectName) -> Result<Option<Box<dyn crate::Tombstones>>> {
        unreachable!()
    }

    async fn cut(&self, _: &Arc<Entry>, _: &[bool], _: &[bool], _: ObjectName) -> Result<Entry> {
        unreachable!()
    }
}

async fn take(bucket: &dyn Bucket, folders: &[&str]) -> Vec<(String, Bytes)> {
    let mut objects = Vec::new();
    for folder in folders {
        for path in bucket.list(folder).await.unwrap() {
            let (bytes, _) = bucket.read(&path).await.unwrap().unwrap();
            bucket.remove(&path).await.unwrap();
            objects.push((path, bytes));
        }
    }
    objects
}

/// The second recovery has no checkpoint, and lists a file that the first one's passes over. A leader
/// then acknowledges that file's retry, by its ids.
#[tokio::test]
async fn a_checkpoint_from_before_a_recovery_hides_no_file_that_it_listed() {
    for lost in [&["commits"][..], &[]] {
        let store = Store::in_memory();
        let bucket = &StoreBucket::new(store.clone());
        let flush = |file: &str| flush_with_key(file, file.as_bytes(), 1);
        let files = Flushes(vec![flush("2:a"), flush("1:b")]);
        let upload = async |at: usize| {
            let file = &files.0[at].entry.object;
            store.put(file, Bytes::from_static(b"rows")).await.unwrap();
        };
        let recover = async || {
            let recovery = recover(store.clone(), &files, InDoubt::KeepAll, &drop).await;
            recovery.unwrap()
        };
        upload(0).await;
        recover().await;
        let backup = take(bucket, &["checkpoints", "spare"]).await;
        upload(1).await;
        let Recovery { version, live, .. } = recover().await;
        assert_eq!(live.len(), 2);

        let (version, epoch) = (Version(version.0 + 1), 1);
        let copy = CommitCopy::of(&Head::default(), Settings::default(), 0);
        (CopyName::new(version, epoch).write(bucket, &copy).await).unwrap();
        let write = async |(path, bytes): (String, Bytes)| {
            bucket.write(&path, bytes).await.unwrap();
        };
        write((Mark { version, epoch }.path(), Bytes::new())).await;
        take(bucket, &["checkpoints", "spare"]).await;
        take(bucket, lost).await;
        stream::iter(backup).for_each(write).await;
        assert_eq!(recover().await.live.len(), 2, "with {lost:?} lost");
    }
}

/// Of a store whose numbers are 40 days ahead of `now`. Returns how far above them it begins.
async fn skip_of_a_recovery(now: Nanos) -> u64 {
    let (store, files) = (Store::in_memory(), Flushes(Vec::new()));
    let bucket = &StoreBucket::new(store.clone());
    let object = &flush_with_key("1:a", b"key", 1).entry.object;
    store
        .put(object, Bytes::from_static(b"rows"))
        .await
        .unwrap();
    let mut head = Head {
        version: Version(5),
        ..Head::default()
    };
    let skip = crate::state::Skip::new(now + 40 * DAY, now, 0);
    head.numbering.skip(head.version, skip, Version(0));
    let (version, epoch) = (head.version, 1);
    let copy = CommitCopy::of(&head, Settings::default(), 0);
    (CopyName::new(version, epoch).write(bucket, &copy).await).unwrap();
    let recovery = recover(store, &files, InDoubt::KeepAll, &drop).await;
    recovery.unwrap().version.0.saturating_sub(head.number().0)
}

#[tokio::test]
async fn a_recovery_numbers_its_snapshot_above_one_that_a_wrong_clock_gave() {
    let now = StoreBucket::new(Store::in_memory()).now().await.unwrap();
    let skips = futures::future::join_all([now; 3].map(skip_of_a_recovery)).await;
    let (least, most) = skips.into_iter().minmax().into_option().unwrap();
    assert!(least > 0);
    assert!(
        most - least > 1 << 20,
        "restores of one backup share numbers"
    );
}

#[tokio::test]
async fn a_replaced_flush_that_is_gone_may_have_taken_ids_with_it() {
    let bucket = StoreBucket::new(Store::in_memory());
    let mut surviving = SurvivingObjects::find(&bucket, Version(0)).await.unwrap();
    let flush = flush_with_key("1:a", b"key", 1);
    surviving.checkpoints = vec![Checkpoint {
        recent: vec![flush.entry.object.clone()],
        ..Checkpoint::default()
    }];
    let (valid_ids, recovery) = Default::default();
    let forgets = async |it: &SurvivingObjects| {
        Sources::of(it, &valid_ids, &recovery, &bucket)
            .await
            .forgets_any
    };
    assert!(forgets(&surviving).await, "it says nothing");
    surviving.inventory.uploads.push(flush);
    assert!(!forgets(&surviving).await);
}

/// Each id goes to a segment at once.
fn without_memory(store: &Store) -> Context {
    Context {
        config: Arc::new(Config {
            id_memory_bytes: 8,
            ..Config::default()
        }),
        ..system::command_on(store.clone())
    }
}

#[tokio::test]
async fn the_segments_of_killed_attempts_raise_no_alarm() {
    let store = Store::in_memory();
    let bucket = Arc::new(StoreBucket::new(store.clone()));
    let files = Flushes(vec![flush_with_key("1:a", b"key", 1)]);
    let file = &files.0[0].entry.object;
    store.put(file, Bytes::from_static(b"rows")).await.unwrap();
    let copy = CommitCopy {
        files: vec![file.clone()],
        names_all_files: true,
        ..CommitCopy::of(&Head::default(), Settings::default(), 0)
    };
    let (version, epoch) = (Version(2), 1);
    (CopyName::new(version, epoch).write(&*bucket, &copy).await).unwrap();
    let mut left = Vec::new();
    for attempt in 0..3 {
        let context = without_memory(&store);
        let recovery = recover_in(context, &files, InDoubt::Stop, &drop).await;
        assert!(!recovery.unwrap().has_forgotten_ids, "attempt {attempt}");
        // As if it had been killed just before its checkpoint.
        take(&*bucket, &["checkpoints", "spare", "catalog"]).await;
        left.extend(take(&*bucket, &["ids"]).await);
        assert!(!left.is_empty());
        for (path, bytes) in left.clone() {
            bucket.write(&path, bytes).await.unwrap();
        }
    }
}

/// Has a file's ids in segments alone, and then recovers after each of the `losses`, with no leader
/// in between. Returns whether a retry would be known, and the last recovery.
async fn lose_in_turn(losses: &[&[&str]]) -> (bool, Recovery) {
    let store = Store::in_memory();
    let bucket = Arc::new(StoreBucket::new(store.clone()));
    let files = Flushes(vec![flush_with_key("1:a", b"key", 1)]);
    let file = &files.0[0].entry.object;
    store.put(file, Bytes::from_static(b"rows")).await.unwrap();
    let context = without_memory(&store);
    let recover = async || {
        let recovery = recover_in(context.clone(), &files, InDoubt::KeepAll, &drop).await;
        recovery.unwrap()
    };
    let mut recovery = recover().await;
    for folders in losses {
        assert!(!take(&*bucket, folders).await.is_empty());
        recovery = recover().await;
    }

    let surviving = SurvivingObjects::find(&*bucket, Version(0)).await.unwrap();
    let index = IdIndex::new(bucket.id_segments(), 1 << 20);
    index.restore(surviving.segments);
    for ids in surviving.checkpoints[0].ids.clone() {
        let version = recovery.version;
        index.add(Pack { version, ids });
    }
    let uploads = [&files.0[0]];
    let file = ids_of(&files, &uploads).try_next().await.unwrap();
    let retry = file.unwrap().to_ids();
    let is_known = index.find(&retry, Nanos::MIN).await.unwrap() == retry;
    (is_known, recovery)
}

#[tokio::test]
async fn a_recovery_restores_either_copy_of_the_ids() {
    for [first, second] in [["id-copies", "ids"], ["ids", "id-copies"]] {
        let (is_known, recovery) = lose_in_turn(&[&[first], &[second]]).await;
        assert!(is_known, "a retry would be stored twice");
        assert_eq!(recovery.ids_lost_before, None);
    }
}

#[tokio::test]
async fn a_recovery_says_if_both_copies_of_the_ids_are_lost_at_once() {
    let (is_known, recovery) = lose_in_turn(&[&["ids", "id-copies"]]).await;
    assert!(!is_known && recovery.ids_lost_before.is_some());
}
