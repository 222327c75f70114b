//! The metadata DB opens again, and its compactor runs again, whatever was done to them.

use std::cell::Cell;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use stratum_model::DAY;
use stratum_store::faulty::{Fault, FaultyStore};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{
    env::Bucket,
    system::{StoreBucket, slate_compactor::levels_0},
};

const PATH: &str = "catalog";
const NOW: Nanos = 20_000 * DAY;

/// Of a leader whose clock says `now`, and whose compactor never runs.
async fn without_compactor(store: &Store, now: Nanos) -> Db {
    let db = Db::builder(PATH, store.raw())
        .with_settings(settings())
        .with_system_clock(Arc::new(SlateClock::starting_at(now)))
        .with_segment_extractor(Arc::new(FirstByte));
    db.build().await.unwrap()
}

async fn open(store: &Store, now: Nanos) -> Slate {
    let slate = Slate::open(
        store.clone(),
        Arc::new(true),
        now,
        Arc::default(),
        Arc::default(),
        Hedge::new(store.clone()),
    );
    slate.await.unwrap()
}

async fn flush_tables(db: &Db, count: usize) {
    for _ in 0..count {
        db.put(rows::HEAD_KEY, "row").await.unwrap();
        let flush_type = FlushType::MemTable;
        let flush = db.flush_with_options(FlushOptions { flush_type });
        flush.await.unwrap();
    }
}

async fn expect_compaction(db: &Db, within: Duration) {
    sleep(within).await;
    let tables = levels_0(&db.manifest()).map(|it| it.len()).max();
    assert!(tables < Some(4), "{tables:?} tables are not merged");
}

/// Its replay waits for a flush, which waits for the compactor, and must not be dated before the
/// tables that are there.
#[tokio::test(start_paused = true)]
async fn opens_again_after_the_compactor_stalled_until_writes_stopped() {
    let store = Store::in_memory();
    let db = without_compactor(&store, NOW + DAY).await;
    flush_tables(&db, settings().l0_max_ssts).await;
    let (value, mut written) = (Bytes::from(vec![7; 4 << 20]), 0_u8);
    let key = |number| Bytes::from([&rows::HEAD_KEY[..], &[number]].concat());
    let write = async |number| {
        db.put(key(number), value.clone()).await.unwrap();
        db.flush().await.unwrap();
    };
    while timeout(Duration::from_mins(1), write(written))
        .await
        .is_ok()
    {
        written += 1;
    }
    close(db).await;

    let metadata_db = StoreBucket::new(store);
    let metadata_db = metadata_db
        .open_metadata_db(NOW, Arc::new(true))
        .await
        .unwrap();
    assert_eq!(metadata_db.get(&key(written - 1)).await, Ok(Some(value)));
    let batch = [(rows::HEAD_KEY, Some("row".into()))].into();
    let write = timeout(Duration::from_mins(1), metadata_db.write(batch));
    assert_eq!(write.await, Ok(Ok(())));
}

#[tokio::test(start_paused = true)]
async fn compacts_after_a_leader_whose_clock_was_ahead() {
    let store = Store::in_memory();
    let first = without_compactor(&store, NOW).await;
    flush_tables(&first, 4).await;
    close(first).await;
    let wrong = open(&store, NOW + DAY).await;
    expect_compaction(&wrong.db, Duration::from_secs(30)).await;
    wrong.close().await;

    let right = open(&store, NOW).await;
    flush_tables(&right.db, 4).await;
    expect_compaction(&right.db, Duration::from_secs(30)).await;
}

/// To SlateDB's collector every manifest then looks old, even one that the compactor has yet to read.
#[tokio::test(start_paused = true)]
async fn compacts_in_a_folder_whose_clock_was_set_back() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    let slate = open(&store, store.now().await.unwrap() + DAY).await;
    // After the compactor's last look before the collector's, which comes every ten minutes.
    sleep(Duration::from_secs(599)).await;
    flush_tables(&slate.db, 4).await;
    expect_compaction(&slate.db, Duration::from_secs(30)).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_boundary_file_is_written_again_and_old_manifests_are_collected() {
    let objects = Arc::new(FaultyStore::default());
    let store = Store::from_object_store(objects.clone());
    let (raw, boundary) = (store.raw(), "catalog/gc/manifest.boundary".into());
    raw.put(&boundary, "0".into()).await.unwrap();
    // A day ahead, so that every manifest looks old.
    let slate = open(&store, store.now().await.unwrap() + DAY).await;
    sleep(Duration::from_secs(30)).await;
    flush_tables(&slate.db, 2).await;
    let written = slate.db.manifest().id();
    flush_tables(&slate.db, 1).await;

    // Without a delay, a loop of requests would keep the paused clock from advancing.
    objects.fail_under(Some(("catalog/gc", Fault::Delay(Duration::from_secs(1)))));
    raw.delete(&boundary).await.unwrap();
    sleep(Duration::from_mins(11)).await;
    let found = raw.get(&boundary).await.unwrap().bytes().await.unwrap();
    assert!(str::from_utf8(&found).unwrap().parse::<u64>().unwrap() >= written);
    let manifest = format!("catalog/manifest/{written:020}.manifest").into();
    assert!(raw.head(&manifest).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_compactor_that_hangs_is_started_again() {
    let objects = Arc::new(FaultyStore::default());
    let slate = open(&Store::from_object_store(objects.clone()), NOW).await;
    sleep(Duration::from_secs(30)).await;
    objects.fail_under(Some(("catalog/compactions", Fault::Hang)));
    sleep(Duration::from_secs(30)).await;
    objects.fail_under(None);
    flush_tables(&slate.db, 8).await;
    expect_compaction(&slate.db, Duration::from_mins(3)).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_takes_minutes_to_read_is_read_to_its_end() {
    let objects = Arc::new(FaultyStore::default());
    let store = Store::from_object_store(objects.clone());
    let db = without_compactor(&store, NOW).await;
    for _ in 0..2000 {
        db.put(rows::HEAD_KEY, "row").await.unwrap();
        db.flush().await.unwrap();
    }
    close(db).await;
    let delay = Fault::Delay(Duration::from_secs(4));
    objects.fail_under(Some(("catalog/wal", delay)));

    let (began, catalog) = (Instant::now(), StoreBucket::new(store));
    catalog.open_metadata_db(NOW, Arc::new(true)).await.unwrap();
    assert!(began.elapsed() >= Duration::from_mins(1));
}

/// The next leader opens the old copy, and soon writes the manifest that the first is looking out for.
#[tokio::test(start_paused = true)]
async fn an_old_copy_that_is_put_back_under_an_open_metadata_db_causes_no_panic() {
    // SlateDB catches it. All its tasks run on this thread.
    thread_local!(static PANICS: Cell<u32> = const { Cell::new(0) });
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        PANICS.set(PANICS.get() + 1);
        report(panic);
    }));

    let store = Store::in_memory();
    let raw = store.raw();
    let list = async || raw.list(None).try_collect::<Vec<_>>().await.unwrap();
    close(without_compactor(&store, NOW).await).await;
    let mut backup = Vec::new();
    for object in list().await {
        let bytes = raw.get(&object.location).await.unwrap().bytes().await;
        backup.push((object.location, bytes.unwrap()));
    }
    let slate = open(&store, NOW).await;
    sleep(Duration::from_secs(30)).await;

    for object in list().await {
        raw.delete(&object.location).await.unwrap();
    }
    for (path, bytes) in backup {
        raw.put(&path, bytes.into()).await.unwrap();
    }
    flush_tables(&without_compactor(&store, NOW).await, 10).await;
    sleep(Duration::from_secs(30)).await;
    assert_eq!(PANICS.get(), 0);
    let batch = [(rows::HEAD_KEY, Some("row".into()))].into();
    assert!(slate.write(batch).await.is_err());
}

/// The later writer's flush lets the log be collected, and a late fence could then take the place of a
/// write that the first has yet to read.
#[tokio::test(start_paused = true)]
async fn an_opening_that_is_fenced_during_its_replay_fails() {
    const FIRST_WRITE: &str = "catalog/wal/00000000000000000002.sst";
    let objects = Arc::new(FaultyStore::default());
    let store = Store::from_object_store(objects.clone());
    let first = without_compactor(&store, NOW).await;
    for key in ["d", "h"] {
        first.put(key, "row").await.unwrap();
        first.flush().await.unwrap();
    }
    close(first).await;

    objects.fail_under(Some((FIRST_WRITE, Fault::Delay(Duration::from_secs(2)))));
    let (permit, replay, damage) = (Arc::new(true), Arc::default(), Arc::default());
    let overtake = async {
        sleep(Duration::from_secs(1)).await;
        objects.fail_under(None);
        let later = without_compactor(&store, NOW + DAY).await;
        flush_tables(&later, 1).await;
    };
    let (opened, ()) = tokio::join!(
        Slate::open(
            store.clone(),
            permit,
            NOW,
            replay,
            damage,
            Hedge::new(store.clone())
        ),
        overtake
    );
    let error = opened.err().expect("it is open, though it is fenced");
    assert!(error.is_retryable(), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_in_the_name_of_a_segment_is_damage() {
    for bit in 0..8 {
        let store = Store::in_memory();
        let db = without_compactor(&store, NOW).await;
        for family in rows::FAMILIES {
            db.put([family, 1], "row").await.unwrap();
        }
        flush_tables(&db, 1).await;
        db.close().await.unwrap();
        let objects = store.raw();
        let folder = format!("{PATH}/manifest").into();
        let manifests: Vec<_> = futures::TryStreamExt::try_collect(objects.list(Some(&folder)))
            .await
            .unwrap();
        let path = manifests.into_iter().map(|it| it.location).max().unwrap();
        let mut bytes = Vec::from(objects.get(&path).await.unwrap().bytes().await.unwrap());
        for at in 4..bytes.len() {
            if bytes[at - 4..=at] == *b"\x01\0\0\0d" {
                bytes[at] ^= 1 << bit;
            }
        }
        objects.put(&path, bytes.into()).await.unwrap();
        let hedge = Hedge::new(store.clone());
        let slate = Slate::open(
            store,
            Arc::new(true),
            NOW,
            Arc::default(),
            Arc::default(),
            hedge,
        );
        assert!(slate.await.is_err(), "bit {bit}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_one_anywhere_in_a_manifest_and_to_a_reader_too() {
    let store = Store::in_memory();
    let slate = open(&store, NOW).await;
    flush_tables(&slate.db, 1).await;
    slate.close().await;
    let (objects, folder) = (store.raw(), format!("{PATH}/manifest").into());
    let manifests: Vec<_> = objects.list(Some(&folder)).try_collect().await.unwrap();
    let path = manifests.into_iter().map(|it| it.location).max().unwrap();
    let sound = objects.get(&path).await.unwrap().bytes().await.unwrap();
    let as_release_0_2 = Admin::builder(PATH, store.raw()).build();
    as_release_0_2.read_manifest(None).await.unwrap().unwrap();
    // The last bytes only mark it as sealed.
    for at in 0..sound.len() - 16 {
        let mut bytes = sound.to_vec();
        bytes[at] ^= 1 << (at % 8);
        objects.put(&path, bytes.into()).await.unwrap();
        let bucket = StoreBucket::new(store.clone());
        assert!(bucket.read_metadata_db().await.is_err(), "byte {at}");
    }
    let bucket = StoreBucket::new(store.clone());
    let mut refusals = Vec::new();
    for _ in 0..5 {
        let opened = bucket.open_metadata_db(NOW, Arc::new(true)).await;
        refusals.push(opened.err().unwrap().to_string());
    }
    assert!(refusals[4].contains("stratum recover"), "{refusals:?}");
}
