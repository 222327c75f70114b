//! The leader takes in only so many ids at once.

use super::*;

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
async fn only_the_commits_of_a_busy_store_wait_for_no_single_request() {
    for (rows, is_busy) in [(10, false), (4_000_000, true)] {
        let (faults, catalog) = over_a_faulty_bucket(1 << 20).await;
        let mut slowest = Duration::ZERO;
        for prompt in 0..6 {
            let prompt = std::iter::repeat_n(Fault::Delay(Duration::from_millis(20)), prompt);
            faults.inject(prompt.chain([Fault::Delay(Duration::from_millis(300))]));
            let (entry, began) = (
                Entry {
                    rows,
                    ..entry(&catalog, 0)
                },
                tokio::time::Instant::now(),
            );
            catalog.commit(entry, Arc::default()).await.unwrap();
            slowest = slowest.max(began.elapsed());
        }
        assert_eq!(slowest < Duration::from_millis(100), is_busy, "{slowest:?}");
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert_eq!(catalog.is_busy(), is_busy);
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(!catalog.is_busy());
    }
}
