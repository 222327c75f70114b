//! The catalog on the real SlateDB, with real HTTP between nodes. Faults are the simulation's job.
#![expect(
    clippy::disallowed_methods,
    reason = "these tests run in the real world"
)]

use std::{cell::Cell, path::Path, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::join_all};
use object_store::ObjectStoreExt;
use stratum_dedup::{Id, IdKind, Ids, Receipt};
use stratum_model::{
    DAY, Entry, HOUR, Kind, Nanos, Part, Signal, SnapshotNumber, Tenant, TimeRange, Version,
};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::{
    Catalog, CatalogError, CommitOutcome, Config, Settings, Snapshot, SwapOutcome, Totals,
};

mod folder;
mod large_commits;
mod names;

async fn join(store: &Store, config: Config) -> Catalog {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config {
        advertise: listener.local_addr().unwrap().to_string(),
        checks_uploads: false,
        ..config
    };
    let catalog = Catalog::start(store.clone(), config, CancellationToken::new())
        .await
        .unwrap();
    tokio::spawn(catalog.peers().serve(listener, catalog.peer_routes()));
    catalog.ready().await;
    catalog
}

fn entry(catalog: &Catalog, age: Nanos) -> Entry {
    Entry {
        object: catalog.new_object(&Tenant::default(), Kind::Data).unwrap(),
        signal: Signal::Logs,
        bytes: 100,
        rows: 10,
        times: TimeRange::at(catalog.clock().unwrap().now - age).into(),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        retention_days: None,
        rederiving: None,
        setback: None,
        group_bytes: 0,
        token_version: stratum_model::token::VERSION,
        footer: Default::default(),
    }
}

fn requests(numbers: &[u64], newest_row: Nanos) -> Arc<Ids> {
    let receipt = Receipt {
        newest_row,
        ..Receipt::default()
    };
    let mut ids = Ids::default();
    ids[IdKind::Request] = numbers
        .iter()
        .map(|&number| u128::from(number))
        .map(|hash| (Id { time: 0, hash }, Some(receipt)))
        .collect();
    Arc::new(ids)
}

async fn commit(catalog: &Catalog, entry: &Entry, numbers: &[u64]) -> CommitOutcome {
    catalog
        .commit(entry.clone(), requests(numbers, entry.times.hull().max))
        .await
        .unwrap()
}

fn listed(snapshot: &Snapshot) -> Vec<Arc<Entry>> {
    snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .collect()
}

async fn live(catalog: &Catalog) -> Vec<Arc<Entry>> {
    listed(&catalog.snapshot(None).await.unwrap())
}

async fn eventually(holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_hours(1), wait)
        .await
        .expect("it never came true");
}

#[tokio::test]
async fn a_request_is_stored_once_and_an_operation_has_one_outcome() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    let (first, second) = (entry(&catalog, 0), entry(&catalog, 0));
    let outcome = commit(&catalog, &first, &[1, 2]).await;
    assert!(matches!(outcome, CommitOutcome::Committed(_)));
    assert_eq!(commit(&catalog, &first, &[1, 2]).await, outcome);
    assert_eq!(
        commit(&catalog, &second, &[2, 3, 1]).await,
        CommitOutcome::AlreadyStored
    );

    let racers: Vec<_> = (0..20).map(|_| entry(&catalog, 0)).collect();
    let outcomes = join_all(racers.iter().map(|entry| commit(&catalog, entry, &[3]))).await;
    assert_eq!(
        outcomes
            .iter()
            .filter(|outcome| matches!(outcome, CommitOutcome::Committed(_)))
            .count(),
        1
    );
    assert_eq!(
        catalog.status().await.totals,
        Totals {
            files: 2,
            bytes: 200,
            rows: 20
        }
    );

    let stored = async |numbers| {
        let known = catalog.hold(
            catalog.new_holder(),
            requests(numbers, 0),
            Duration::from_mins(1),
        );
        Vec::from_iter(known.await.unwrap().stored.iter().map(|(_, id)| id.hash))
    };
    assert_eq!(stored(&[1, 3, 4]).await, [1, 3]);
    let outcome = catalog.commit_ids(requests(&[4], Nanos::MAX)).await;
    assert!(matches!(outcome, Ok(CommitOutcome::Committed(_))));
    assert_eq!(stored(&[4, 5]).await, [4]);
}

#[tokio::test]
async fn a_swap_needs_every_input_live_and_equal() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    commit(&catalog, &entry(&catalog, 0), &[]).await;
    let before = live(&catalog).await;
    let redescribed = Entry {
        merges: 1,
        ..Entry::clone(&before[0])
    };
    assert_eq!(
        catalog
            .swap(before.clone(), vec![redescribed.clone()])
            .await,
        Ok(SwapOutcome::Swapped)
    );
    assert_eq!(
        catalog.swap(before.clone(), vec![entry(&catalog, 0)]).await,
        Ok(SwapOutcome::InputsGone)
    );
    assert_eq!(live(&catalog).await, [Arc::new(redescribed)]);
    assert!(catalog.claim(before).await.is_none());
}

#[tokio::test]
async fn arrivals_are_the_commits_between_two_versions_even_once_merged() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    let (entries, mut versions) = (
        [0, DAY, 0].map(|age| Arc::new(entry(&catalog, age))),
        Vec::new(),
    );
    for entry in &entries {
        commit(&catalog, entry, &[]).await;
        versions.push(catalog.snapshot(None).await.unwrap().number());
    }
    catalog
        .swap(
            entries.to_vec(),
            vec![Entry {
                merges: 1,
                ..entry(&catalog, 0)
            }],
        )
        .await
        .unwrap();
    let arrivals = async |after, at| {
        catalog
            .arrivals(after, at)
            .await
            .map(|snapshot| listed(&snapshot))
    };
    assert_eq!(
        arrivals(versions[0], Some(versions[1])).await.unwrap(),
        entries[1..2]
    );
    assert_eq!(arrivals(versions[1], None).await.unwrap(), entries[2..]);
    assert_eq!(arrivals(versions[2], None).await.unwrap(), []);
    assert_eq!(
        arrivals(SnapshotNumber(u64::MAX), None).await,
        Err(CatalogError::UnknownVersion(SnapshotNumber(u64::MAX)))
    );
}

#[tokio::test]
async fn refuses_commits_until_compaction_catches_up() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    catalog
        .swap(
            Vec::new(),
            (1..200_000).map(|_| entry(&catalog, 0)).collect(),
        )
        .await
        .unwrap();
    assert!(matches!(
        commit(&catalog, &entry(&catalog, 0), &[1]).await,
        CommitOutcome::Committed(_)
    ));
    assert_eq!(
        commit(&catalog, &entry(&catalog, 0), &[2]).await,
        CommitOutcome::Backlogged
    );
    let inputs = live(&catalog).await[..2].to_vec();
    assert!(catalog.is_backlogged());
    catalog
        .swap(
            inputs,
            vec![Entry {
                merges: 1,
                ..entry(&catalog, 0)
            }],
        )
        .await
        .unwrap();
    assert!(matches!(
        commit(&catalog, &entry(&catalog, 0), &[2]).await,
        CommitOutcome::Committed(_)
    ));
}

#[tokio::test(start_paused = true)]
async fn a_claim_lasts_while_it_is_held() {
    let catalog = Catalog::for_tests(Store::in_memory()).await;
    commit(&catalog, &entry(&catalog, 0), &[]).await;
    let entries = live(&catalog).await;
    let claim = catalog.claim(entries.clone()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(30)).await;
    assert!(catalog.claim(entries.clone()).await.is_none());
    assert_eq!(catalog.claimed().await, [entries[0].object.clone()].into());
    assert_eq!(
        catalog.status().await.backlog,
        1,
        "a running merge counts, though this policy would start none"
    );
    drop(claim);
    eventually(async || catalog.claimed().await.is_empty()).await;
    assert_eq!(catalog.status().await.backlog, 0);
}

/// The second node takes over, a third starts afresh, and both know all that the first did.
async fn check_handover(store: Store) {
    let first = join(&store, Config::default()).await;
    let second = join(&store, Config::default()).await;
    let ingester = join(
        &store,
        Config {
            may_lead: false,
            holds_files: false,
            ..Config::default()
        },
    )
    .await;
    for number in 0..40 {
        commit(&ingester, &entry(&ingester, 0), &[number]).await;
    }
    let old = second.snapshot(None).await.unwrap();
    assert_eq!((old.totals_of_all().files, old.is_stale()), (40, false));
    assert_eq!(
        second.swap(listed(&old), vec![entry(&second, 0)]).await,
        Ok(SwapOutcome::Swapped)
    );
    let status = ingester.status().await;
    assert_eq!((status.nodes.len(), status.totals.files), (3, 1));
    assert!(matches!(
        ingester.snapshot(None).await,
        Err(CatalogError::Invalid(_))
    ));

    first.shutdown().await;
    assert_eq!(
        commit(&ingester, &entry(&ingester, 0), &[7]).await,
        CommitOutcome::AlreadyStored
    );
    assert_ne!(ingester.status().await.leader, status.leader);
    second.shutdown().await;
    let third = join(&store, Config::default()).await;
    assert_eq!(
        listed(&third.snapshot(Some(old.number())).await.unwrap()),
        listed(&old)
    );
    assert_eq!(live(&third).await.len(), 1);
    assert_eq!(
        third
            .snapshot(Some(SnapshotNumber(u64::MAX)))
            .await
            .unwrap_err(),
        CatalogError::UnknownVersion(SnapshotNumber(u64::MAX))
    );
    third.shutdown().await;
}

#[tokio::test]
async fn hands_over_in_a_bucket() {
    check_handover(Store::in_memory()).await;
}

#[tokio::test]
async fn hands_over_in_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    check_handover(Store::open(folder.path().to_str().unwrap()).unwrap()).await;
}

#[tokio::test(start_paused = true)]
async fn a_retention_class_expires_a_whole_day_at_a_time_and_takes_no_other_with_it() {
    let new_store = Settings {
        grace: Duration::from_mins(1),
        ..Settings::default()
    };
    let config = Config {
        new_store,
        ..Config::default()
    };
    let catalog = join(&Store::in_memory(), config).await;
    let of_class = |kind, age, retention_days| {
        let mut entry = entry(&catalog, age);
        (entry.object.kind, entry.covered) = (kind, kind == Kind::Data);
        Entry {
            retention_days,
            ..entry
        }
    };
    let classes = [
        (5 * DAY, Some(3)),
        (3 * DAY - HOUR, Some(3)),
        (5 * DAY, Some(7)),
        (5 * DAY, None),
    ];
    let all = classes.map(|(age, days)| Kind::ALL.map(|kind| of_class(kind, age, days)));
    catalog.swap(Vec::new(), all.concat()).await.unwrap();
    let mut counts = [4; 4];
    while counts == [4; 4] {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (snapshot, tenant) = (catalog.snapshot(None).await.unwrap(), Tenant::default());
        let of_kind = |kind| snapshot.entries(&tenant, Signal::Logs, kind, TimeRange::ALL);
        counts = Kind::ALL.map(|kind| of_kind(kind).count());
        let is_kept = |kept: &Entry| of_kind(kept.object.kind).any(|it| *it == *kept);
        assert!(all[1..].iter().flatten().all(is_kept));
    }
    assert_eq!(counts, [3; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_shorter_retention_expires_files_and_their_requests_after_the_grace() {
    let new_store = Settings {
        grace: Duration::from_mins(1),
        ..Settings::default()
    };
    let catalog = join(
        &Store::in_memory(),
        Config {
            new_store,
            ..Config::default()
        },
    )
    .await;
    let (old, recent) = (entry(&catalog, 2 * DAY), entry(&catalog, HOUR));
    commit(&catalog, &old, &[1]).await;
    commit(&catalog, &recent, &[2]).await;
    catalog
        .set_retention(Duration::from_hours(24))
        .await
        .unwrap();
    assert_eq!(catalog.settings().retention, Duration::from_hours(24));
    assert!(catalog.snapshot(None).await.unwrap().expired_before() > old.times.hull().max);
    let is_stored = async |request| {
        let outcome = commit(&catalog, &entry(&catalog, 0), &[request]).await;
        matches!(outcome, CommitOutcome::AlreadyStored)
    };
    assert!(is_stored(1).await);
    assert_eq!(live(&catalog).await.len(), 2);

    eventually(async || live(&catalog).await == [Arc::new(recent.clone())]).await;
    assert_eq!([is_stored(1).await, is_stored(2).await], [false, true]);
}

#[tokio::test(start_paused = true)]
async fn collects_replaced_and_orphaned_objects_but_no_others() {
    let store = Store::in_memory();
    let second = Duration::from_secs(1);
    let new_store = Settings {
        snapshot_lifetime: second,
        query_timeout_max: second,
        stale_limit: second,
        grace: second,
        ..Settings::default()
    };
    let catalog = join(
        &store,
        Config {
            new_store,
            ..Config::default()
        },
    )
    .await;
    let [replaced, kept, orphan, late] = [(); 4].map(|()| entry(&catalog, 0));
    for entry in [&replaced, &kept, &orphan] {
        let rows = vec![0; entry.bytes as usize];
        store.put(&entry.object, rows.into()).await.unwrap();
    }
    commit(&catalog, &replaced, &[]).await;
    let old = catalog.snapshot(None).await.unwrap();
    catalog
        .swap(listed(&old), vec![kept.clone()])
        .await
        .unwrap();

    let only_kept = async || {
        store
            .list(Kind::Data)
            .try_collect::<Vec<_>>()
            .await
            .unwrap()
            == [kept.object.clone()]
    };
    eventually(only_kept).await;
    assert_eq!(
        catalog.snapshot(Some(old.number())).await.unwrap_err(),
        CatalogError::Expired(old.number())
    );
    store.put(&late.object, "rows".into()).await.unwrap();
    assert_eq!(
        commit(&catalog, &late, &[]).await,
        CommitOutcome::BelowFloor
    );
    eventually(only_kept).await;
}

#[tokio::test(start_paused = true)]
async fn does_not_take_the_data_of_a_lost_catalog_for_orphans() {
    let (elsewhere, store) = (
        Catalog::for_tests(Store::in_memory()).await,
        Store::in_memory(),
    );
    store
        .put(&entry(&elsewhere, 0).object, "rows".into())
        .await
        .unwrap();
    let refusal = Catalog::start(store, Config::default(), CancellationToken::new()).await;
    assert!(refusal.unwrap_err().to_string().contains("but no catalog"));
}

#[tokio::test]
async fn refuses_a_store_that_is_too_new() {
    let store = Store::in_memory();
    store
        .raw()
        .put(&"cluster/charter.json".into(), r#"{"format": 1000}"#.into())
        .await
        .unwrap();
    let refusal = Catalog::start(store, Config::default(), CancellationToken::new())
        .await
        .unwrap_err();
    assert!(refusal.to_string().contains("upgrade Stratum"), "{refusal}");
}

#[tokio::test]
async fn peers_need_the_secret() {
    let leader = join(&Store::in_memory(), Config::default())
        .await
        .status()
        .await
        .leader
        .unwrap();
    assert!(
        stratum_net::Peers::new("guess")
            .post(&leader, "/peer/catalog/v3")
            .send()
            .await
            .is_err()
    );
}

/// The deposed leader's last write is made on a copy of the store, and arrives after its successor
/// has written the same version, with a file of the same size.
#[tokio::test]
async fn no_node_leads_after_a_late_write_has_overwritten_the_log() {
    let paths = async |store: &Store| -> Vec<_> {
        let listing = store.raw().list(Some(&"catalog/wal".into()));
        listing
            .map_ok(|object| object.location)
            .try_collect()
            .await
            .unwrap()
    };
    let copy = async |from: &Store, to: &Store, path| {
        let bytes = from.raw().get(&path).await.unwrap().bytes().await.unwrap();
        to.raw().put(&path, bytes.into()).await.unwrap();
    };
    let (deposed_store, store) = (Store::in_memory(), Store::in_memory());
    let deposed = join(&deposed_store, Config::default()).await;
    commit(&deposed, &entry(&deposed, 0), &[1]).await;
    let objects: Vec<_> = deposed_store.raw().list(None).try_collect().await.unwrap();
    for object in objects {
        copy(&deposed_store, &store, object.location).await;
    }
    let before = paths(&store).await;
    commit(&deposed, &entry(&deposed, 0), &[2]).await;
    let late = paths(&deposed_store)
        .await
        .into_iter()
        .find(|path| !before.contains(path));

    let successor = join(&store, Config::default()).await;
    commit(&successor, &entry(&successor, 0), &[3]).await;
    successor.shutdown().await;
    copy(&deposed_store, &store, late.unwrap()).await;

    let next = Catalog::start(store, Config::default(), CancellationToken::new());
    let next = next.await.unwrap();
    match next.ready_or_unusable().await {
        Err(refusal) => assert!(refusal.to_string().contains("two leaders"), "{refusal}"),
        Ok(()) => {
            // Its sender was never answered, and tries again.
            commit(&next, &entry(&next, 0), &[2]).await;
            assert_eq!(live(&next).await.len(), 3);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_longer_retention_lets_in_all_that_is_newer_than_what_was_dropped() {
    let mut config = Config::default();
    config.new_store.grace = Duration::from_mins(1);
    let catalog = join(&Store::in_memory(), config).await;
    let oldest_accepted_with = async |days: u64| {
        tokio::time::sleep(Duration::from_mins(5)).await;
        let retention = Duration::from_hours(24 * days);
        catalog.set_retention(retention).await.unwrap();
        let clock = catalog.confirmed_clock().await.unwrap();
        (clock.now - clock.oldest_accepted + HOUR) / DAY
    };
    assert_eq!(oldest_accepted_with(90).await, 90);
    commit(&catalog, &entry(&catalog, 45 * DAY), &[1]).await;
    assert_eq!(oldest_accepted_with(1).await, 1);
    assert_eq!(oldest_accepted_with(90).await, 45);
    assert_eq!(live(&catalog).await, []);
}

/// The leader has a runtime of its own, which is paused for as long as nothing drives it.
#[test]
fn a_standby_takes_over_a_folder_from_a_paused_leader_which_then_follows() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Store::open(folder.path().to_str().unwrap()).unwrap();
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let paused = builder.enable_all().build().unwrap();
    let first = paused.block_on(async {
        let first = join(&open(), Config::default()).await;
        commit(&first, &entry(&first, 0), &[1]).await;
        first
    });
    let running = tokio::runtime::Runtime::new().unwrap();
    let second = running.block_on(async {
        let store = open();
        let second = join(&store, Config::default());
        let second = tokio::time::timeout(Duration::from_mins(1), second).await;
        let second = second.expect("a paused leader keeps the lead of a folder");
        commit(&second, &entry(&second, 0), &[2]).await;
        second
    });
    paused.block_on(async {
        let snapshot = first.fresh_snapshot().await.unwrap();
        assert_eq!(listed(&snapshot).len(), 2);
        commit(&first, &entry(&first, 0), &[3]).await;
    });
    assert_eq!(running.block_on(live(&second)).len(), 3);
}

/// No node can reach this leader.
#[tokio::test(start_paused = true)]
async fn a_folders_leader_that_runs_keeps_the_lead() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    let leader = Catalog::for_tests(store.clone()).await;
    let rival = Catalog::start(store, Config::default(), CancellationToken::new());
    let rival = rival.await.unwrap();
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert!(leader.link.leads() && !rival.is_ready());
}

#[tokio::test]
async fn a_leader_whose_folder_is_moved_stops_until_it_is_back() {
    let dir = tempfile::tempdir().unwrap();
    let [path, moved] = ["store", "moved"].map(|name| dir.path().join(name));
    let catalog = Catalog::for_tests(Store::open(path.to_str().unwrap()).unwrap()).await;
    let (first, second) = (entry(&catalog, 0), entry(&catalog, 0));
    commit(&catalog, &first, &[1]).await;

    std::fs::rename(&path, &moved).unwrap();
    assert!(catalog.ailment().unwrap().contains("has been moved"));
    let refusal = || catalog.new_object(&Tenant::default(), Kind::Data).err();
    eventually(async || refusal().is_some_and(|it| it.to_string().contains("has been moved")))
        .await;

    std::fs::remove_dir_all(&path).ok();
    std::fs::rename(&moved, &path).unwrap();
    eventually(async || refusal().is_none()).await;
    commit(&catalog, &second, &[2]).await;
    assert_eq!(live(&catalog).await.len(), 2);
}

/// As `cp -al` and `rsync --link-dest` do.
fn link_all(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (file.path(), to.join(file.file_name()));
        if from.is_dir() {
            link_all(&from, &to);
        } else {
            // It may be a temporary file, and gone.
            std::fs::hard_link(from, to).ok();
        }
    }
}

#[tokio::test]
async fn a_copy_that_is_made_of_hard_links_has_a_lock_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|name| dir.path().join(name));
    let open = |path: &Path| Store::open(path.to_str().unwrap()).unwrap();
    let first = Catalog::for_tests(open(&original)).await;
    commit(&first, &entry(&first, 0), &[1]).await;
    first.shutdown().await;
    link_all(&original, &copy);
    let lock = || std::fs::read_to_string(original.join("cluster/leader.lock")).unwrap();
    let before = lock();

    let on_copy = join(&open(&copy), Config::default()).await;
    commit(&on_copy, &entry(&on_copy, 0), &[2]).await;
    assert_eq!(lock(), before);
    let second = Catalog::for_tests(open(&original)).await;
    assert_eq!(live(&second).await.len(), 1);
}

/// A peer would run its part of a query on the same version of another history.
#[tokio::test]
async fn nodes_of_two_copies_take_no_calls_from_each_other() {
    let (original, copy) = (Store::in_memory(), Store::in_memory());
    let leader = join(&original, Config::default()).await;
    let member = join(&original, Config::default()).await;
    let manifest = "cluster/charter.json".into();
    let bytes = original.raw().get(&manifest).await.unwrap().bytes().await;
    copy.raw()
        .put(&manifest, bytes.unwrap().into())
        .await
        .unwrap();
    let stranger = Catalog::start(copy, Config::default(), CancellationToken::new());
    let stranger = stranger.await.unwrap();

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let routes = axum::Router::new().route("/", axum::routing::post(async || ()));
    tokio::spawn(leader.peers().serve(listener, routes));
    for (caller, status) in [(member, 200), (stranger, 503)] {
        let call = caller.peers().with_own_connections().post(&address, "/");
        assert_eq!(call.send().await.unwrap().status(), status);
    }
}

async fn over_a_faulty_bucket(id_memory_bytes: usize) -> (Arc<FaultyStore>, Catalog) {
    let bucket = Arc::<FaultyStore>::default();
    let config = Config {
        id_memory_bytes,
        ..Config::default()
    };
    let store = Store::from_object_store(bucket.clone());
    let catalog = Catalog::start(store, config, CancellationToken::new());
    let catalog = catalog.await.unwrap();
    catalog.ready().await;
    (bucket, catalog)
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_waits_for_the_archiver_is_not_sent_over_and_over() {
    let (bucket, catalog) = over_a_faulty_bucket(1 << 20).await;
    bucket.fail_under(Some(("ids/", Fault::Error)));
    // One memtable that cannot be archived, and one that is over its limit.
    let now = catalog.clock().unwrap().now;
    for numbers in [0..10_000, 10_000..200_000] {
        let ids = requests(&Vec::from_iter(numbers), now);
        catalog.commit(entry(&catalog, 0), ids).await.unwrap();
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    let refused = catalog.commit(entry(&catalog, 0), requests(&[1 << 40], now));
    assert!(refused.await.is_err());
    // The leader counts every attempt.
    let attempts_per_second = catalog.commits_per_second();
    assert!(attempts_per_second < 1.0, "{attempts_per_second}");
}

fn records(time: Nanos, count: u128) -> Arc<Ids> {
    let mut ids = Ids::default();
    ids[IdKind::Record] = (0..count).map(|hash| (Id { time, hash }, None)).collect();
    Arc::new(ids)
}

#[tokio::test(start_paused = true)]
async fn a_huge_commit_and_small_calls_do_not_keep_each_other_out() {
    let (bucket, catalog) = over_a_faulty_bucket(128 << 20).await;
    let second = Duration::from_secs(1);
    bucket.fail_under(Some(("commits/", Fault::Delay(second / 2))));
    // So one of these is always under way.
    let small = async |number: u32| {
        tokio::time::sleep(second / 5 * number).await;
        let ids = records(i64::MAX - 1 - Nanos::from(number), 1);
        let known = catalog.hold(catalog.new_holder(), ids.clone(), second);
        known.await.expect("a small look-up is answered");
        catalog.commit(entry(&catalog, 0), ids).await.unwrap();
    };
    let huge = async {
        tokio::time::sleep(second).await;
        let commit = catalog.commit(entry(&catalog, 0), records(i64::MAX, 2_200_000));
        commit.await.expect("the huge commit is taken")
    };
    let (outcome, _) = tokio::join!(huge, join_all((0..120).map(small)));
    assert!(matches!(outcome, CommitOutcome::Committed(_)));
}

#[tokio::test(start_paused = true)]
async fn the_leader_takes_in_only_so_many_ids_at_once() {
    let (_, catalog) = over_a_faulty_bucket(128 << 20).await;
    // Ten megabytes each.
    let records = |time| records(time, 650_000);
    let commits = (0..6).map(|at| catalog.commit(entry(&catalog, 0), records(i64::MAX - at)));
    let versions = join_all(commits).await.into_iter().map(|it| match it {
        Ok(CommitOutcome::Committed(committed)) => committed.version(),
        other => panic!("{other:?}"),
    });
    let mut versions = Vec::from_iter(versions);
    versions.sort();
    let is_small = |group: &[Version]| group.len() <= 3;
    assert!(versions.chunk_by(Version::eq).all(is_small), "{versions:?}");
}

#[tokio::test(start_paused = true)]
async fn one_tenants_ids_do_not_keep_anothers_out_of_the_leaders_room() {
    let (bucket, catalog) = over_a_faulty_bucket(128 << 20).await;
    let second = Duration::from_secs(1);
    bucket.fail_under(Some(("commits/", Fault::Delay(second * 3 / 2))));
    // Ten megabytes each, of 32 MiB. Each that ends is followed by the next at once.
    let records = |at| records(i64::MAX - at, 650_000);
    let own = async |sender: i64| {
        for round in 1..8 {
            let commit = catalog.commit(entry(&catalog, 0), records(2 * round + sender));
            commit.await.unwrap();
        }
    };
    let other = async {
        tokio::time::sleep(second / 10).await;
        let holder = catalog.new_holder().of(&"other".parse().unwrap());
        // As an ingester asks.
        let ids = records(0);
        for _ in 0..50 {
            let known = catalog.hold(holder.clone(), ids.clone(), 4 * second);
            if known.await.is_ok() {
                return;
            }
            tokio::time::sleep(second * 2 / 25).await;
        }
        panic!("another tenant was kept out");
    };
    tokio::join!(own(0), own(1), other);
}

#[tokio::test(start_paused = true)]
async fn the_leader_takes_in_one_huge_commit_at_a_time() {
    let (bucket, catalog) = over_a_faulty_bucket(128 << 20).await;
    let second = Duration::from_secs(1);
    bucket.fail_under(Some(("commits/", Fault::Delay(second))));
    // Twenty megabytes each, of 32 MiB. They come while the catalog is being written.
    let huge = async |at| {
        tokio::time::sleep(second / 10).await;
        let ids = records(i64::MAX - at, 1_300_000);
        catalog.commit(entry(&catalog, 0), ids).await.unwrap()
    };
    let small = catalog.set_retention(Duration::from_hours(48));
    let (_, one, other) = tokio::join!(small, huge(0), huge(1));
    assert_ne!(one, other, "the leader held both");
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_withdrawn_too_late_is_told_that_it_was_applied() {
    let (bucket, catalog) = over_a_faulty_bucket(1 << 20).await;
    // The write outlasts the first attempt.
    bucket.fail_under(Some(("commits/", Fault::Delay(Duration::from_secs(3)))));
    let was_asked = Cell::new(false);
    let is_unwanted = || {
        was_asked.set(true);
        true
    };
    let outcome = catalog.commit_unless(entry(&catalog, 0), Arc::default(), is_unwanted);
    assert!(matches!(outcome.await, Ok(CommitOutcome::Committed(_))));
    assert!(was_asked.get());
    assert_eq!(live(&catalog).await.len(), 1);
}
