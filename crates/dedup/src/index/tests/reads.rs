//! What a look-up costs in reads.

use super::*;

#[tokio::test]
async fn a_leader_reads_only_what_it_did_not_write_itself_and_that_once() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..1000), 300).await;
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 0));
    let leader = leader.restart();
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 6));
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 0));
}

#[tokio::test]
async fn a_warmed_leader_reads_nothing_for_fresh_ids() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..1000), 300).await;
    let outdated = leader.index.manifest();
    leader.commit(&ids(1000..100_000), 301).await;
    let leader = leader.restart();
    for manifest in [outdated, leader.index.manifest()] {
        leader.index.warm(&manifest).await;
    }
    assert_eq!(leader.find(&ids(100_010..100_090)).await, ([0; 3], 0));
}

/// A leader with 1 MiB of its own, and so many bytes in all, that has stored 400,000 ids. Their filters take 800 kB.
async fn with_an_hour_of_ids(shared_bytes: usize) -> Leader {
    let mut leader = Leader::new(1 << 20);
    leader.index.share_memory(shared_bytes);
    for first in (0..800_000).step_by(8000) {
        leader
            .commit(&records((first..first + 8000).step_by(2)), 36)
            .await;
    }
    leader
}

fn records(numbers: impl Iterator<Item = i64>) -> Ids {
    let id = |number: i64| Id {
        time: (number + 1) << 22,
        hash: xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()),
    };
    let mut ids = Ids::default();
    ids[IdKind::Record] = numbers.map(|it| (id(it), None)).collect();
    ids
}

/// The GETs for 400 new records, from all over that hour.
async fn reads_for_late_records(leader: &Leader) -> usize {
    let (found, reads) = leader.find(&records((1..800_000).step_by(2000))).await;
    assert_eq!(found, [0; 3]);
    reads
}

#[tokio::test]
async fn late_records_cost_no_reads_while_the_memory_of_absent_shards_holds_the_filters() {
    let leader = with_an_hour_of_ids(4 << 20).await;
    let reads = reads_for_late_records(&leader).await;
    assert!(reads < 20, "{reads}");
    leader.index.share_memory(1 << 20);
    let reader = &leader.index.reader;
    assert!(reader.filters.bytes() + reader.pages.bytes() < (1 << 20) / 3);
    assert!(reads_for_late_records(&leader).await > 100);
}

#[tokio::test]
async fn a_new_registrar_reads_ahead_the_filters_of_recent_ids_as_far_as_they_fit() {
    let mut leader = with_an_hour_of_ids(0).await;
    for (shared_bytes, since, is_warm) in [
        (4 << 20, 1, true),
        (4 << 20, 700_000 << 22, false),
        (0, 1, false),
    ] {
        leader = leader.restart();
        leader.index.share_memory(shared_bytes);
        (leader.index.warm_filters(&leader.index.manifest(), since)).await;
        let newest = leader
            .find(&records((700_001..800_000).step_by(2000)))
            .await
            .1;
        let all = reads_for_late_records(&leader).await;
        assert!(newest < 10 && (all < 20) == is_warm, "{newest}, {all}");
    }
}

fn logs_with_random_uids(numbers: Range<i64>, state_time: bool) -> Ids {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
    for number in numbers {
        let (time, uid) = ((number + 1) << 26, blake3::hash(&number.to_le_bytes()));
        let log = Log {
            time: if state_time { time } else { 0 },
            observed_time: Some(time),
            attributes: vec![("log.record.uid".into(), Value::Text(uid.to_string().into()))],
            ..Log::default()
        };
        builder.add_log(&Origin::default(), &log, time, Ok(()));
    }
    Arc::unwrap_or_clone(Selection::of_new(&[&builder.finish().unwrap()]).ids)
}

/// The GETs that it takes to look up 200 new logs with random uids, after 20,000 such.
async fn reads_for_random_uids(state_time: bool) -> usize {
    let ids_of = |numbers| logs_with_random_uids(numbers, state_time);
    let mut leader = Leader::new(256 << 10);
    for first in (0..20_000).step_by(200) {
        leader.commit(&ids_of(first..first + 200), 0).await;
    }
    leader.find(&ids_of(20_000..20_200)).await.1
}

#[tokio::test]
#[should_panic(expected = "a look-up reads a few objects")]
async fn known_issue_random_uids_cost_more_reads_once_their_filters_outgrow_the_cache() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(64 << 10);
    for first in (0..20_000).step_by(2000) {
        leader.commit(&ids_of(first..first + 2000), 0).await;
    }
    let (_, reads) = leader.find(&ids_of(20_000..20_200)).await;
    assert!(reads < 20, "a look-up reads a few objects, not {reads}");
}

#[tokio::test]
async fn random_uids_whose_filters_outgrow_the_cache_cost_a_few_reads_a_segment() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(256 << 10);
    for first in (0..60_000).step_by(2000) {
        leader.commit(&ids_of(first..first + 2000), 0).await;
    }
    let objects = leader.index.objects().await.unwrap().len();
    for first in [60_000, 65_000, 70_000] {
        let (found, reads) = leader.find(&ids_of(first..first + 5000)).await;
        assert!(found == [0; 3] && reads < 3 * objects, "{reads}, {objects}");
    }
    assert_eq!(leader.find(&ids_of(0..61_000)).await.0, [0, 60_000, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_look_up_that_reads_little_does_not_wait_behind_those_that_read_much() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(1 << 20);
    leader.commit(&ids(0..1), 300).await;
    leader.commit(&ids_of(0..40_000), 300).await;
    let (leader, retries) = (leader.restart(), ids_of(0..40_000));
    const LATENCY: Duration = Duration::from_millis(100);
    *leader.bucket.latency.lock() = LATENCY;
    let little = async {
        tokio::time::sleep(LATENCY * 7 / 2).await;
        let ((mut wanted, before), open) = (
            (Ids::default(), *leader.bucket.gets.lock()),
            *leader.bucket.gets_open.lock(),
        );
        wanted[IdKind::Request] = ids(0..1)[IdKind::Request].clone();
        let found = tokio::time::timeout(LATENCY * 21 / 10, leader.index.find(&wanted, 0));
        assert_eq!(found.await, Ok(Ok(wanted.clone())));
        assert!(
            open > 150 && *leader.bucket.gets.lock() > before + 150,
            "{open}"
        );
    };
    let (much, ()) = tokio::join!(leader.index.find(&retries, 0), little);
    assert_eq!(much.unwrap()[IdKind::Block].len(), 40_000);
}

#[tokio::test]
async fn random_uids_of_logs_that_state_a_time_are_looked_up_in_one_place() {
    assert!(reads_for_random_uids(true).await < 20);
}

#[tokio::test]
async fn random_uids_of_logs_that_state_no_time_are_ruled_out_by_filters() {
    let reads = reads_for_random_uids(false).await;
    assert!(reads < 20, "a look-up reads a few pages, not {reads}");
}

#[tokio::test]
async fn a_look_up_that_wants_every_page_reads_a_few_at_a_time() {
    let mut leader = Leader::new(16 << 20);
    let mut records = Ids::default();
    records[IdKind::Record] = ids(0..20_000)[IdKind::Record].clone();
    leader.commit(&records, 3600).await;
    let leader = leader.restart();
    let (found, gets) = leader.find(&records).await;
    assert_eq!(found, [0, 0, 20_000]);
    let at_once = *leader.bucket.most_gets_open.lock();
    assert!(gets > 100 && at_once < 50, "{at_once} of {gets}");
}
