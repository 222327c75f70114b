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

mod carried_files;
mod folder;
mod intake;
mod large_commits;
mod losses;
mod names;
mod places;
mod purges;
mod readers;
mod write_rules;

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
        class: None,
        purge: None,
        rederiving: None,
        setback: None,
        group_bytes: 0,
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        token_version: stratum_model::token::VERSION,
        key_layout: None,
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
    let of_class = |kind, age, class| {
        let mut entry = entry(&catalog, age);
        (entry.object.kind, entry.covered) = (kind, kind == Kind::Data);
        Entry { class, ..entry }
    };
    let rule = |(level, days): (&str, u64)| stratum_model::RetentionRule {
        tenant: None,
        signal: None,
        query: String::new(),
        selector: stratum_model::Selector::Level(level.into()),
        retention: Duration::from_hours(24 * days),
    };
    let policy = stratum_model::RetentionPolicy {
        default: new_store.retention,
        rules: [("DEBUG", 3), ("INFO", 7)].map(rule).into(),
    };
    let ids = policy.classes(&Tenant::default(), Signal::Logs);
    catalog.set_retention_policy(policy).await.unwrap();
    let classes = [
        (5 * DAY, ids[0].id),
        (3 * DAY - HOUR, ids[0].id),
        (5 * DAY, ids[1].id),
        (5 * DAY, None),
    ];
    let all = classes.map(|(age, days)| Kind::ALL.map(|kind| of_class(kind, age, days)));
    catalog.swap(Vec::new(), all.concat()).await.unwrap();
    let mut counts = [4; Kind::ALL.len()];
    while counts == [4; Kind::ALL.len()] {
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (snapshot, tenant) = (catalog.snapshot(None).await.unwrap(), Tenant::default());
        let of_kind = |kind| snapshot.entries(&tenant, Signal::Logs, kind, TimeRange::ALL);
        counts = Kind::ALL.map(|kind| of_kind(kind).count());
        let is_kept = |kept: &Entry| of_kind(kept.object.kind).any(|it| *it == *kept);
        assert!(all[1..].iter().flatten().all(is_kept));
    }
    assert_eq!(counts, [3; Kind::ALL.len()]);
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
async fn a_commit_that_is_withdrawn_too_late_is_told_that_it_was_applied() {
    let (bucket, catalog) = over_a_faulty_bucket(1 << 20).await;
    // The write outlasts the first attempt.
    bucket.fail_under(Some(("commits/", Fault::Delay(Duration::from_secs(3)))));
    let was_asked = Cell::new(false);
    let is_unwanted = || {
        was_asked.set(true);
        true
    };
    let outcome =
        catalog.commit_unless(entry(&catalog, 0), None, Arc::default(), true, is_unwanted);
    assert!(matches!(outcome.await, Ok(CommitOutcome::Committed(_))));
    assert!(was_asked.get());
    assert_eq!(live(&catalog).await.len(), 1);
}
