//! The stand-in as the `object_store` client sees it.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{
    Attribute, Attributes, Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode,
    PutOptions, RetryConfig,
};

use super::*;

/// A client that does not retry, so that every fault shows.
fn connect(server: &Server) -> AmazonS3 {
    connect_to(&server.endpoint())
}

fn connect_to(endpoint: &str) -> AmazonS3 {
    let configure = |builder: AmazonS3Builder, (name, value): (String, String)| {
        builder.with_config(name.to_lowercase().parse().unwrap(), value)
    };
    let builder = client_env(endpoint)
        .into_iter()
        .fold(AmazonS3Builder::new(), configure);
    let retry = RetryConfig {
        max_retries: 0,
        ..RetryConfig::default()
    };
    builder
        .with_bucket_name("bucket")
        .with_allow_http(true)
        .with_retry(retry)
        .build()
        .unwrap()
}

async fn on_memory_and_disk(test: impl AsyncFn(&AmazonS3, Control)) {
    let dir = tempfile::tempdir().unwrap();
    for dir in [None, Some(dir.path().to_owned())] {
        let server = Server::start(Config {
            dir,
            ..Config::fast()
        })
        .unwrap();
        test(&connect(&server), server.control()).await;
    }
}

async fn read(store: &AmazonS3, key: &str) -> object_store::Result<Bytes> {
    store.get(&key.into()).await?.bytes().await
}

#[tokio::test]
async fn one_of_many_conditional_puts_wins() {
    on_memory_and_disk(async |store, _| {
        let key = Path::from("lease");
        let mut mode = PutMode::Create;
        for round in 0..5 {
            let puts = (0..20)
                .map(|n| store.put_opts(&key, format!("{round} {n}").into(), mode.clone().into()));
            let (won, lost): (Vec<_>, Vec<_>) =
                join_all(puts).await.into_iter().partition(Result::is_ok);
            assert_eq!(won.len(), 1);
            assert!(lost.iter().all(|put| matches!(
                put,
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. })
            )));
            mode = PutMode::Update(won.into_iter().next().unwrap().unwrap().into());
        }
        let absent = store
            .put_opts(&"absent".into(), "x".into(), mode.into())
            .await;
        assert!(
            matches!(absent, Err(Error::Precondition { .. })),
            "{absent:?}"
        );
    })
    .await;
}

#[tokio::test]
async fn keeps_bytes_ranges_and_metadata() {
    on_memory_and_disk(async |store, _| {
        let key = Path::from("a b/c+d");
        let attributes = Attributes::from_iter([(Attribute::Metadata("putid".into()), "7")]);
        let options = PutOptions {
            attributes: attributes.clone(),
            ..PutOptions::default()
        };
        let put = store
            .put_opts(&key, "0123456789".into(), options)
            .await
            .unwrap();
        let head = store
            .get_opts(
                &key,
                GetOptions {
                    head: true,
                    ..GetOptions::default()
                },
            )
            .await
            .unwrap();
        assert_eq!(
            (head.meta.size, &head.meta.e_tag, &head.attributes),
            (10, &put.e_tag, &attributes)
        );
        assert!((chrono::Utc::now() - head.meta.last_modified).num_hours() == 0);

        for (range, expected) in [
            ((2..5).into(), "234"),
            ((8..99).into(), "89"),
            (GetRange::Suffix(3), "789"),
        ] {
            let got = store
                .get_opts(
                    &key,
                    GetOptions {
                        range: Some(range),
                        ..GetOptions::default()
                    },
                )
                .await
                .unwrap();
            assert_eq!(got.bytes().await.unwrap(), expected);
        }
        let unchanged = store
            .get_opts(
                &key,
                GetOptions {
                    if_none_match: put.e_tag,
                    ..GetOptions::default()
                },
            )
            .await;
        assert!(
            matches!(unchanged, Err(Error::NotModified { .. })),
            "{unchanged:?}"
        );

        store.copy(&key, &"copy".into()).await.unwrap();
        store.delete(&key).await.unwrap();
        assert!(matches!(
            store.head(&key).await,
            Err(Error::NotFound { .. })
        ));
        assert_eq!(
            store.get(&"copy".into()).await.unwrap().attributes,
            attributes
        );
        store.put(&"empty".into(), "".into()).await.unwrap();
        assert_eq!(read(store, "empty").await.unwrap(), "");
    })
    .await;
}

#[tokio::test]
async fn joins_multipart_uploads() {
    on_memory_and_disk(async |store, _| {
        let bytes: Bytes = (0..11_000_000_u32).map(|n| (n % 251) as u8).collect();
        let mut upload = store.put_multipart(&"big".into()).await.unwrap();
        for part in bytes.chunks(5 << 20) {
            upload.put_part(part.to_vec().into()).await.unwrap();
        }
        assert!(read(store, "big").await.is_err());
        upload.complete().await.unwrap();
        assert!(read(store, "big").await.unwrap() == bytes);
        let across_parts = store
            .get_range(&"big".into(), 5_242_000..5_243_000)
            .await
            .unwrap();
        assert_eq!(across_parts, bytes[5_242_000..5_243_000]);
    })
    .await;
}

#[tokio::test]
async fn lists_in_pages_and_deletes_in_bulk() {
    let server = Server::start(Config::fast()).unwrap();
    let store = connect(&server);
    let keys: Vec<Path> = (0..2200)
        .map(|n| format!("p/{:04}/{}", n / 2, n % 2).into())
        .collect();
    for key in keys.iter().chain([&"p/top".into(), &"q/x".into()]) {
        store.put(key, "x".into()).await.unwrap();
    }
    let prefix = Path::from("p");
    let rest = store
        .list_with_offset(Some(&prefix), &keys[99])
        .map_ok(|object| object.location);
    assert_eq!(
        rest.try_collect::<Vec<_>>().await.unwrap(),
        [&keys[100..], &["p/top".into()]].concat()
    );
    let level = store.list_with_delimiter(Some(&prefix)).await.unwrap();
    assert_eq!(
        (level.common_prefixes.len(), level.objects.len()),
        (1100, 1)
    );

    let deleted = store.delete_stream(Box::pin(futures::stream::iter(keys.into_iter().map(Ok))));
    assert_eq!(deleted.try_collect::<Vec<_>>().await.unwrap().len(), 2200);
    assert_eq!(server.control().objects("").await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_router_makes_one_bucket_of_its_shards() {
    let shards = [(); 3].map(|()| Server::start(Config::fast()).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let store = connect_to(&format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(router::route(
        listener,
        shards.iter().map(Server::endpoint).collect(),
    ));
    let held = async || {
        join_all(
            shards
                .iter()
                .map(async |shard| shard.control().objects("").await.unwrap().len()),
        )
        .await
    };

    let keys: Vec<Path> = (0..3300)
        .map(|n| format!("p/data/{:02x}/{n:04}", n / 110).into())
        .collect();
    for key in keys.iter().chain([&"p/catalog/wal/1".into()]) {
        store
            .put_opts(key, key.to_string().into(), PutMode::Create.into())
            .await
            .unwrap();
    }
    assert_eq!(held().await, [1101, 1100, 1100]);
    assert_eq!(store.get_range(&keys[200], 7..9).await.unwrap(), "01");
    assert_eq!(store.head(&keys[200]).await.unwrap().size, 14);
    let again = store
        .put_opts(&keys[200], "x".into(), PutMode::Create.into())
        .await;
    assert!(
        matches!(again, Err(Error::AlreadyExists { .. })),
        "{again:?}"
    );

    let list = |prefix: &str| {
        store
            .list(Some(&prefix.into()))
            .map_ok(|object| object.location)
            .try_collect::<Vec<_>>()
    };
    assert_eq!(list("p/data").await.unwrap(), keys);
    assert_eq!(list("p/data/01").await.unwrap(), keys[110..220]);
    assert_eq!(
        store
            .list_with_delimiter(Some(&"p".into()))
            .await
            .unwrap()
            .common_prefixes
            .len(),
        2
    );

    let ids = Vec::from_iter((100..160).map(|n| Path::from(format!("p/ids/0/{n}"))));
    for key in &ids {
        store.put(key, "x".into()).await.unwrap();
    }
    assert!(held().await.iter().all(|held| *held > 1105));
    assert_eq!(list("p/ids/0").await.unwrap(), ids);
    futures::future::try_join_all(ids.iter().map(|key| store.delete(key)))
        .await
        .unwrap();

    shards[2]
        .control()
        .set_faults(&Faults {
            outage: Some(Outage::Refuse),
            ..Faults::default()
        })
        .await
        .unwrap();
    assert!(
        list("p/data").await.is_err(),
        "a listing that lacks a shard must not pass for whole"
    );
    assert_eq!(list("p/catalog/wal").await.unwrap().len(), 1);
    shards[2]
        .control()
        .set_faults(&Faults::default())
        .await
        .unwrap();

    let deleted = store.delete_stream(Box::pin(futures::stream::iter(keys.into_iter().map(Ok))));
    assert_eq!(
        (
            deleted.try_collect::<Vec<_>>().await.unwrap().len(),
            held().await
        ),
        (3300, vec![1, 0, 0])
    );
}

#[tokio::test]
async fn a_folder_outlives_the_server() {
    let dir = tempfile::tempdir().unwrap();
    let start = || {
        Server::start(Config {
            dir: Some(dir.path().into()),
            ..Config::fast()
        })
        .unwrap()
    };
    let first = start();
    let store = connect(&first);
    for (key, value) in [("kept", "old"), ("kept", "new"), ("gone", "x")] {
        store.put(&key.into(), value.into()).await.unwrap();
    }
    store.delete(&"gone".into()).await.unwrap();
    drop(first);
    let second = start();
    assert_eq!(read(&connect(&second), "kept").await.unwrap(), "new");
    assert_eq!(std::fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn only_a_lost_reply_leaves_a_failed_write_applied() {
    let server = Server::start(Config::fast()).unwrap();
    let (store, control) = (connect(&server), server.control());
    store.put(&"old".into(), "0123456789".into()).await.unwrap();
    for (faults, applied) in [
        (
            Faults {
                errors: 1.0,
                ..Faults::default()
            },
            false,
        ),
        (
            Faults {
                resets: 1.0,
                ..Faults::default()
            },
            false,
        ),
        (
            Faults {
                outage: Some(Outage::Refuse),
                ..Faults::default()
            },
            false,
        ),
        (
            Faults {
                outage: Some(Outage::Reset),
                ..Faults::default()
            },
            false,
        ),
        (
            Faults {
                lost_replies: 1.0,
                ..Faults::default()
            },
            true,
        ),
    ] {
        control.set_faults(&faults).await.unwrap();
        assert!(
            store.put(&"new".into(), "x".into()).await.is_err(),
            "{faults:?}"
        );
        assert_eq!(
            control.read("bucket/new").await.is_ok(),
            applied,
            "{faults:?}"
        );
        for _ in 0..20 {
            assert!(read(&store, "old").await.is_err(), "{faults:?}");
        }
    }
}

#[tokio::test]
async fn a_hung_write_lands_after_its_client_left() {
    let server = Server::start(Config::fast()).unwrap();
    let (store, control) = (connect(&server), server.control());
    control
        .set_faults(&Faults {
            hangs: 1.0,
            hang_ms: 500,
            ..Faults::default()
        })
        .await
        .unwrap();
    let arrived =
        async { while control.counters().await.unwrap().sum(|_, _| true).requests == 0 {} };
    let key = Path::from("late");
    tokio::select! {
        _ = store.put(&key, "x".into()) => {}
        () = arrived => {}
    }
    let landed = async { while control.read("bucket/late").await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), landed)
        .await
        .unwrap();
}

#[tokio::test]
async fn counts_requests_and_slows_a_hot_prefix() {
    let server = Server::start(Config::fast()).unwrap();
    let (store, control) = (connect(&server), server.control());
    let key = Path::from("store/data/00/x");
    store.put(&key, "0123456789".into()).await.unwrap();
    let before = control.counters().await.unwrap();
    assert_eq!(
        before.sum(|operation, _| operation == Operation::Put).bytes,
        10
    );
    store.get_range(&key, 2..5).await.unwrap();
    let counted = control
        .counters()
        .await
        .unwrap()
        .since(&before)
        .sum(|_, family| family == Family::Data);
    assert_eq!(
        counted,
        Tally {
            requests: 1,
            bytes: 3,
            ..Tally::default()
        }
    );

    control
        .set_conditions(&Conditions {
            gets_per_second_per_prefix: Some(2),
            ..Conditions::default()
        })
        .await
        .unwrap();
    let refused = join_all((0..200).map(|_| store.get(&key)))
        .await
        .iter()
        .filter(|get| get.is_err())
        .count();
    assert!((1..=198).contains(&refused));
    assert_eq!(
        control
            .counters()
            .await
            .unwrap()
            .sum(|_, _| true)
            .slow_downs,
        refused as u64
    );
}

#[tokio::test]
async fn damages_and_loses_objects() {
    on_memory_and_disk(async |store, control| {
        store.put(&"x".into(), vec![1, 2, 3].into()).await.unwrap();
        control.flip("bucket/x", 1..2).await.unwrap();
        assert_eq!(read(store, "x").await.unwrap(), vec![1, !2, 3]);
        control.lose("bucket/x").await.unwrap();
        assert!(matches!(
            read(store, "x").await,
            Err(Error::NotFound { .. })
        ));
    })
    .await;
}
