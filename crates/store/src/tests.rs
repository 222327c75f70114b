//! One suite for every backend, and then what faults, sharing and the cache do to answers and
//! requests.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use rand::{RngCore, SeedableRng, rngs::SmallRng};
use stratum_model::{MINUTE, Tenant, Version};

use super::*;
use crate::{
    bucket::PART_BYTES,
    faulty::{Fault, FaultyStore},
    retry::ATTEMPTS_MAX,
};

const SLOW: Fault = Fault::Delay(Duration::from_millis(100));

pub(crate) fn name(unique: u64) -> ObjectName {
    ObjectName {
        tenant: Tenant::default(),
        kind: Kind::Data,
        began: Version(1),
        unique,
    }
}

fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes.into()
}

/// The extents with these offsets and lengths, and what they hold.
fn parts(object: &Bytes, places: &[(usize, usize)]) -> (Vec<Extent>, Vec<Bytes>) {
    let part = |&(offset, length)| {
        let bytes = object.slice(offset..offset + length);
        (Extent::of(offset as u64, &bytes), bytes)
    };
    places.iter().map(part).unzip()
}

/// A store that holds a mebibyte under `name(1)`.
async fn faulty() -> (Arc<FaultyStore>, Store, Bytes) {
    let (faults, object) = (Arc::new(FaultyStore::default()), noise(1 << 20));
    let store = Store::from_object_store(faults.clone());
    store.put(&name(1), object.clone()).await.unwrap();
    (faults, store, object)
}

async fn suite(store: Store) {
    store.check().await.unwrap();
    let local = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as Nanos;
    assert!((store.now().await.unwrap() - local).abs() < 10 * MINUTE);

    let object = noise(2 * PART_BYTES as usize + 5);
    let length = object.len() as u64;
    store.put(&name(1), object.clone()).await.unwrap();
    store.put(&name(2), object.slice(..100)).await.unwrap();
    assert!(store.get(&name(1), length).await.unwrap() == object);
    assert_eq!(store.get(&name(2), 100).await.unwrap(), object[..100]);

    // Out of order, repeated, overlapping, empty and far away.
    let (extents, expected) = parts(
        &object,
        &[
            (500, 50),
            (0, 10),
            (500, 50),
            (5, 10),
            (7, 0),
            (1 << 20, 99),
        ],
    );
    let reads = Reads::default();
    assert_eq!(
        store.read(&name(1), &extents, &reads).await.unwrap(),
        expected
    );
    assert_eq!((reads.requests(), reads.bytes()), (2, 550 + 99));

    let wrong = Extent {
        checksum: 1,
        ..extents[0]
    };
    assert_eq!(
        store.read(&name(1), &[wrong], &reads).await,
        Err(StoreError::Damaged(name(1)))
    );
    assert_eq!(
        store.read(&name(2), &extents[..1], &reads).await,
        Err(StoreError::Damaged(name(2)))
    );
    assert_eq!(
        store.get(&name(2), 101).await,
        Err(StoreError::Damaged(name(2)))
    );
    assert_eq!(
        store.read(&name(3), &extents, &reads).await,
        Err(StoreError::Missing(name(3)))
    );
    assert_eq!(
        store.get(&name(3), 1).await,
        Err(StoreError::Missing(name(3)))
    );

    store
        .raw()
        .put(&"data/notes.txt".into(), "not ours".into())
        .await
        .unwrap();
    store.delete(&[name(3), name(1)]).await.unwrap();
    assert_eq!(
        store
            .list(Kind::Data)
            .try_collect::<Vec<_>>()
            .await
            .unwrap(),
        [name(2)]
    );
    assert_eq!(
        store
            .list(Kind::Index)
            .try_collect::<Vec<_>>()
            .await
            .unwrap(),
        []
    );
}

/// Five hundred ingesters that flush every second leave 680 files a second to delete.
#[tokio::test(start_paused = true)]
async fn deleting_keeps_up_with_the_busiest_store_at_a_second_a_request() {
    let bucket = std::sync::Arc::new(crate::faulty::FaultyStore::default());
    bucket.set_delete_latency(std::time::Duration::from_secs(1));
    let minute = Vec::from_iter((0..680 * 60).map(name));
    let started = tokio::time::Instant::now();
    Store::from_object_store(bucket)
        .delete(&minute)
        .await
        .unwrap();
    assert!(started.elapsed().as_secs() <= 30, "in simulated time");
}

#[tokio::test(start_paused = true)]
async fn memory_passes_the_suite() {
    suite(Store::in_memory()).await;
}

#[tokio::test]
async fn a_folder_passes_the_suite() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().join("new").to_str().unwrap()).unwrap();
    assert!(store.folder().is_some());
    suite(store).await;
}

#[test]
fn refuses_urls_that_name_no_store() {
    for url in ["http://localhost:9000/bucket", "s3://", "/dev/null/data"] {
        assert!(
            matches!(Store::open(url), Err(StoreError::Config(_))),
            "{url}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn reads_outlast_faults_and_count_every_attempt() {
    async fn check(injected: &[Fault], outcome: Result<(), &str>, requests: u64) {
        let (faults, store, object) = faulty().await;
        let ((extents, expected), reads) =
            (parts(&object, &[(10, 100), (200, 100)]), Reads::default());
        faults.inject(injected.iter().copied());
        match (store.read(&name(1), &extents, &reads).await, outcome) {
            (Ok(found), Ok(())) => assert_eq!(found, expected),
            (Err(error), Err(word)) => {
                assert!(error.to_string().contains(word), "{injected:?}: {error}")
            }
            (found, _) => panic!("{injected:?}: {found:?}"),
        }
        assert_eq!(reads.requests(), requests, "{injected:?}");
    }
    check(
        &[Fault::Error, Fault::Hang, Fault::Reset, Fault::Stall],
        Ok(()),
        5,
    )
    .await;
    check(&[Fault::Delay(Duration::from_secs(1)); 2], Ok(()), 2).await;
    check(&[Fault::Flip], Ok(()), 2).await;
    check(&[Fault::Flip; 2], Ok(()), 3).await;
    check(&[Fault::Flip; 3], Err("is damaged"), 3).await;
    check(&[Fault::Garble; 4], Ok(()), 5).await;
    check(&[Fault::Garble; 5], Err("unavailable"), 5).await;
    // The last request asks whether the object is shorter than it should be.
    check(
        &[Fault::Error; 20],
        Err("unavailable"),
        u64::from(ATTEMPTS_MAX) + 1,
    )
    .await;
    check(&[Fault::Hang; 20], Err("unavailable"), 4 + 1).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_first_read_of_an_outage_waits_and_one_bad_object_is_no_outage() {
    let (faults, store, object) = faulty().await;
    let (extents, _) = parts(&object, &[(10, 100)]);
    let read = async |unique| {
        let reads = Reads::default();
        let outcome = store.read(&name(unique), &extents, &reads).await;
        tokio::time::sleep(Duration::from_millis(1)).await;
        (outcome.is_ok(), reads.requests())
    };
    let all_attempts = u64::from(ATTEMPTS_MAX) + 1;
    faults.fail_only(&name(2).to_string());
    assert_eq!([read(2).await, read(2).await], [(false, all_attempts); 2]);

    faults.fail_under(Some(("", Fault::Error)));
    assert_eq!(
        [read(1).await, read(1).await],
        [(false, all_attempts), (false, 1)]
    );
    faults.fail_under(None);
    assert_eq!(read(1).await, (true, 1));
    faults.inject([Fault::Error]);
    assert_eq!(read(1).await, (true, 2));
}

#[tokio::test(start_paused = true)]
async fn writes_outlast_faults() {
    let (faults, store, object) = faulty().await;
    faults.inject([Fault::Error, Fault::Hang, Fault::Reset]);
    store.put(&name(2), object.clone()).await.unwrap();
    assert!(store.get(&name(2), object.len() as u64).await.unwrap() == object);
    faults.inject([Fault::Hang; 20]);
    assert!(
        store
            .put(&name(3), object)
            .await
            .unwrap_err()
            .is_retryable()
    );
}

#[tokio::test(start_paused = true)]
async fn the_check_tells_faults_from_ignored_conditions() {
    let (faults, store, _) = faulty().await;
    faults.inject([Fault::Reset, Fault::Error, SLOW, Fault::Error, Fault::Hang]);
    store.check().await.unwrap();
    for honoured in [0, 4] {
        faults.inject(
            [SLOW]
                .repeat(honoured)
                .into_iter()
                .chain([Fault::IgnoreCondition; 4]),
        );
        assert!(
            matches!(store.check().await, Err(StoreError::Config(text)) if text.contains("conditional"))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn readers_share_a_get_that_outlives_the_one_who_started_it() {
    let (faults, store, object) = faulty().await;
    let ((extents, expected), reads, name) = (
        parts(&object, &[(0, 100), (200, 100)]),
        Reads::default(),
        name(1),
    );
    faults.inject([SLOW]);
    let impatient = tokio::time::timeout(
        Duration::from_millis(10),
        store.read(&name, &extents, &reads),
    );
    let (first, second) = tokio::join!(biased; impatient, store.read(&name, &extents[1..], &reads));
    assert!(first.is_err());
    assert_eq!(second.unwrap(), expected[1..]);
    assert_eq!(
        (reads.requests(), store.reader(&reads).extents_in_flight()),
        (1, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn a_get_stops_when_its_last_reader_leaves() {
    let (faults, store, object) = faulty().await;
    let ((extents, _), reads) = (parts(&object, &[(0, 100)]), Reads::default());
    faults.inject([Fault::Hang; 4]);
    tokio::time::timeout(
        Duration::from_millis(10),
        store.read(&name(1), &extents, &reads),
    )
    .await
    .unwrap_err();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert_eq!(
        (reads.requests(), store.reader(&reads).extents_in_flight()),
        (1, 0)
    );
}

#[tokio::test]
async fn only_a_cache_that_is_on_saves_requests() {
    let folder = tempfile::tempdir().unwrap();
    for (dir, bytes, requests) in [
        (folder.path(), 0, 3),
        (folder.path(), 1 << 30, 2),
        ("/dev/null/x".as_ref(), 1 << 30, 2),
    ] {
        let (_, store, object) = faulty().await;
        let config = CacheConfig {
            dir: dir.into(),
            bytes,
            memory_bytes_max: 1 << 20,
        };
        let store = store.with_cache(config).await.unwrap();
        let ((extents, expected), reads) =
            (parts(&object, &[(0, 100), (200, 100)]), Reads::default());
        assert_eq!(
            store
                .read_uncached(&name(1), &extents, &reads)
                .await
                .unwrap(),
            expected
        );
        for _ in 0..2 {
            assert_eq!(
                store.read(&name(1), &extents, &reads).await.unwrap(),
                expected
            );
        }
        assert_eq!(reads.requests(), requests);
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn a_small_object_is_fetched_once_and_verified_by_its_parts() {
    let (faults, store, _) = faulty().await;
    let cache = CacheConfig {
        dir: std::env::temp_dir(),
        bytes: 1 << 20,
        memory_bytes_max: 1 << 20,
    };
    let (store, object, reads) = (
        store.with_cache(cache).await.unwrap(),
        noise(1_000),
        Reads::default(),
    );
    store.put(&name(2), object.clone()).await.unwrap();
    let requests_after = async |place| {
        let (extents, expected) = parts(&object, &[place]);
        assert_eq!(
            store
                .read_small(&name(2), 1_000, &extents, &reads)
                .await
                .unwrap(),
            expected
        );
        reads.requests()
    };
    faults.inject([Fault::Flip]);
    assert_eq!(
        [
            requests_after((900, 100)).await,
            requests_after((10, 10)).await
        ],
        [1, 1]
    );
    assert_eq!(
        requests_after((0, 10)).await,
        2,
        "the part that came wrong is fetched by itself"
    );
    assert_eq!(
        [requests_after((0, 20)).await, requests_after((0, 30)).await],
        [3, 3],
        "and the whole is not kept"
    );

    store.put(&name(3), object.slice(..500)).await.unwrap();
    let (extents, expected) = parts(&object, &[(0, 10), (900, 10)]);
    assert_eq!(
        store
            .read_small(&name(3), 1_000, &extents[..1], &reads)
            .await
            .unwrap(),
        expected[..1]
    );
    assert!(matches!(
        store.read_small(&name(3), 1_000, &extents, &reads).await,
        Err(StoreError::Damaged(_))
    ));
}

#[tokio::test(start_paused = true)]
async fn a_large_query_that_stops_polling_its_reads_holds_up_no_other() {
    let (faults, store, object) = faulty().await;
    let (extents, expected) = parts(&object, &[(0, 1 << 20)]);
    let ([stalled, other], name) = ([(); 2].map(|()| Reads::default()), name(1));
    [&stalled, &other]
        .into_iter()
        .for_each(|reads| reads.expect_more(1 << 30));
    faults.inject([SLOW; 100]);
    let mut unpolled: Vec<_> = (0..100)
        .map(|_| Box::pin(store.read(&name, &extents, &stalled)))
        .collect();
    for read in &mut unpolled {
        assert!(futures::poll!(read).is_pending());
    }
    let read =
        tokio::time::timeout(Duration::from_secs(60), store.read(&name, &extents, &other)).await;
    assert_eq!(read.unwrap().unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn an_upload_on_a_narrow_link_is_not_given_up_while_the_bucket_answers() {
    let (faults, store, object) = faulty().await;
    let narrow = Fault::Delay(Duration::from_secs(40));
    faults.inject([narrow; 4]);
    store.put(&name(2), object.clone()).await.unwrap();
    // The next is not cut off at all.
    faults.inject([narrow; 2]);
    store.put(&name(3), object).await.unwrap();
    assert_eq!(faults.faults_left(), 1);
}

#[tokio::test(start_paused = true)]
async fn once_an_upload_has_been_cut_off_the_next_has_more_time() {
    let (faults, store, object) = faulty().await;
    faults.inject([Fault::Hang; 2]);
    let (cut_off, next) = (name(2), name(3));
    let waited = tokio::time::timeout(Duration::from_secs(2), store.put(&cut_off, object.clone()));
    assert!(waited.await.is_err());
    faults.inject([Fault::Delay(Duration::from_secs(4)); 2]);
    store.put(&next, object).await.unwrap();
    assert_eq!(faults.faults_left(), 1);
}

#[tokio::test(start_paused = true)]
async fn small_uploads_learn_how_long_they_need() {
    let (faults, store, object) = faulty().await;
    let narrow = Fault::Delay(Duration::from_millis(1500));
    faults.inject([narrow; 2]);
    store.put(&name(2), object.slice(..150_000)).await.unwrap();
    faults.inject([narrow; 2]);
    store.put(&name(3), object.slice(..150_000)).await.unwrap();
    assert_eq!(faults.faults_left(), 1, "it was cut off and repeated");
}

#[tokio::test(start_paused = true)]
async fn once_a_third_attempt_has_been_cut_off_no_upload_is() {
    let (faults, store, object) = faulty().await;
    faults.inject([Fault::Hang; 4]);
    let (cut_off, next) = (name(2), name(3));
    let waited = tokio::time::timeout(Duration::from_secs(10), store.put(&cut_off, object.clone()));
    assert!(waited.await.is_err());
    let (began, slow) = (tokio::time::Instant::now(), Duration::from_secs(20));
    faults.inject([Fault::Delay(slow)]);
    store.put(&next, object).await.unwrap();
    assert!(began.elapsed() >= slow, "it was cut off and repeated");
}

#[tokio::test]
async fn a_folders_listing_enters_only_what_stratum_could_have_made() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(dir.path().to_str().unwrap()).unwrap();
    store.put(&name(1), noise(1)).await.unwrap();
    let data = dir.path().join("data");
    std::fs::create_dir(data.join("lost+found")).unwrap();
    std::fs::write(data.join("lost+found/file"), "").unwrap();
    for (link, target) in [("data", "."), ("loop", "loop")] {
        std::os::unix::fs::symlink(target, data.join(link)).unwrap();
    }
    let listed: Vec<_> = store.raw().list(None).try_collect().await.unwrap();
    assert_eq!(listed.len(), 1, "{listed:?}");

    std::os::unix::fs::symlink("3f", data.join("3f")).unwrap();
    let error = store.list(Kind::Data).try_next().await.unwrap_err();
    assert!(error.to_string().contains("data/3f"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_is_sent_again_and_its_twin_does_not_bring_the_object_back() {
    let (faults, store, object) = faulty().await;
    for unique in 100..140 {
        store.put_hedged(&name(unique), Bytes::new()).await.unwrap();
    }
    faults.inject([Fault::Delay(Duration::from_millis(600))]);
    let began = tokio::time::Instant::now();
    store.put_hedged(&name(2), object.clone()).await.unwrap();
    assert!(began.elapsed() < Duration::from_millis(200));
    assert_eq!(store.get(&name(2), 1 << 20).await, Ok(object));

    store.delete(&[name(2)]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(60)).await;
    assert!(matches!(
        store.head(&name(2)).await,
        Err(StoreError::Missing(_))
    ));
}
