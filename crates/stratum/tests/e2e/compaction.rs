//! Files are merged and deleted under running queries, which never notice.

use std::cell::Cell;

use futures::future::join_all;
use serde_json::json;
use stratum_lab::client::{Export, Query, Status};
use stratum_lab::s3::{Family, Faults};

use crate::bed::{Bed, eventually, forgetful_node, node, status_of};
use crate::records::{CENSUS, DAY, census_of, now, numbered};

const BATCH: u64 = 100;

/// Each batch is a file of its own, unless it shares a flush. Every fifth is days late.
async fn store_batch(bed: &Bed, number: u64) {
    let lateness = if number.is_multiple_of(5) {
        number % 14 * DAY
    } else {
        0
    };
    bed.store(&numbered(
        now() - lateness,
        number * BATCH..(number + 1) * BATCH,
    ))
    .await;
}

async fn wait_until_merged_below(bed: &Bed, files: u64) {
    let settled = |status: &Result<Status, _>| {
        status
            .as_ref()
            .is_ok_and(|status| status.compaction_backlog == 0 && status.files < files)
    };
    eventually(
        "compaction settles",
        async || bed.client(0).status().await,
        settled,
    )
    .await
    .unwrap();
}

#[tokio::test]
async fn counts_are_exact_while_files_are_merged_and_deleted() {
    // With no cache, a query that plans on a deleted file cannot get away with it.
    let bed = Bed::start(vec![forgetful_node("all").flag("cache-size", 0); 2]).await;
    store_batch(&bed, 0).await;
    let first_file = bed.objects(&[Family::Data]).await;
    store_batch(&bed, 1).await;
    let second_file = bed
        .objects(&[Family::Data])
        .await
        .into_iter()
        .find(|file| !first_file.contains(file))
        .unwrap();
    let (acked, done) = (Cell::new(2), Cell::new(false));

    let write = async {
        let write_and_look = async || {
            store_batch(&bed, acked.get()).await;
            acked.set(acked.get() + 1);
            bed.objects(&[Family::Data]).await.contains(&second_file)
        };
        eventually("a replaced file is deleted", write_and_look, |is_there| {
            !is_there
        })
        .await;
        wait_until_merged_below(&bed, acked.get() / 2).await;
        done.set(true);
    };
    let read = async || {
        let fleet = bed.cluster.fleet("query");
        while !done.get() {
            let before = acked.get();
            let answer = fleet.sql(CENSUS).await.unwrap();
            let count = answer.number().unwrap();
            assert_eq!(json!(answer.rows), census_of(count));
            assert!(
                count.is_multiple_of(BATCH) && count <= (acked.get() + 1) * BATCH,
                "{count}"
            );
            assert!(
                answer.stale || count >= before * BATCH,
                "{count} rows after {before} batches"
            );
            // Statistics may answer this one, and must agree with the rows.
            match fleet
                .query(&Query::new("SELECT count(*) FROM logs").at(answer.snapshot))
                .await
            {
                Ok(again) => assert_eq!(again.number(), Some(count)),
                Err(failure) => assert_eq!(failure.status(), Some(410), "{failure}"),
            }
        }
    };
    tokio::join!(write, read(), read());

    assert_eq!(bed.rows(CENSUS).await, census_of(acked.get() * BATCH));
    let held_and_live = async || {
        let objects = bed
            .objects(&[Family::Data, Family::Index, Family::Rollup, Family::Summary])
            .await;
        (
            objects.iter().map(|object| object.size).sum::<u64>(),
            bed.client(0).status().await.ok().map(|now| now.bytes),
        )
    };
    eventually(
        "the bucket holds only live files",
        held_and_live,
        |(held, live)| Some(*held) == *live,
    )
    .await;
}

#[tokio::test]
async fn a_snapshot_reads_the_same_after_writes_and_merges() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    for number in 0..40 {
        store_batch(&bed, number).await;
    }
    let snapshot = bed.client(0).sql(CENSUS).await.unwrap().snapshot;
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    join_all((40..60).map(|number| store_batch(&bed, number))).await;
    wait_until_merged_below(&bed, 30).await;

    // This node never saw the files that were replaced.
    bed.cluster.add(node("query")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    for node in [0, 2] {
        let again = bed
            .client(node)
            .query(&Query::new(CENSUS).at(snapshot))
            .await
            .unwrap();
        assert_eq!(
            (again.snapshot, json!(again.rows)),
            (snapshot, census_of(40 * BATCH))
        );
    }
    assert_eq!(bed.rows(CENSUS).await, census_of(60 * BATCH));
}

#[tokio::test]
async fn an_expired_snapshot_is_a_410() {
    let bed = Bed::start([forgetful_node("all")]).await;
    store_batch(&bed, 0).await;
    let snapshot = bed.client(0).sql(CENSUS).await.unwrap().snapshot;
    store_batch(&bed, 1).await;
    let read_again = async || {
        let outcome = bed.client(0).query(&Query::new(CENSUS).at(snapshot)).await;
        status_of(outcome.inspect(|answer| assert_eq!(json!(answer.rows), census_of(BATCH))))
    };
    eventually("the snapshot expires", read_again, |status| *status == 410).await;
}

#[tokio::test]
async fn a_file_that_was_uploaded_but_never_committed_is_deleted() {
    let roles = ["ingest,query", "catalog,compact"];
    let bed = Bed::start(roles.map(forgetful_node)).await;
    check_orphan_is_deleted(bed, numbered(now(), BATCH..2 * BATCH)).await;
}

/// The next leader would commit one whose retry can be recognised. A lone log's cannot.
#[tokio::test]
async fn so_is_one_without_an_identity_if_the_leader_dies_too() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let whole_second = now() / 1_000_000_000 * 1_000_000_000;
    check_orphan_is_deleted(bed, numbered(whole_second - BATCH, BATCH..BATCH + 1)).await;
}

/// The first node is killed between the upload of `export` and its commit.
async fn check_orphan_is_deleted(mut bed: Bed, export: Export) {
    store_batch(&bed, 0).await;
    let committed = bed.objects(&[Family::Data]).await;

    let lost_replies = Faults {
        lost_replies: 1.0,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&lost_replies).await.unwrap();
    let client = bed.client(0).clone();
    let unacked = tokio::spawn(async move { client.send(&export).await });
    eventually(
        "it is uploaded",
        async || bed.objects(&[Family::Data]).await,
        |files| *files != committed,
    )
    .await;
    let orphans: Vec<_> = bed
        .objects(&[Family::Data])
        .await
        .into_iter()
        .filter(|file| !committed.contains(file))
        .collect();
    bed.cluster.nodes[0].kill();
    assert!(unacked.await.unwrap().is_err());

    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let gone = |files: &Vec<_>| !orphans.iter().any(|orphan| files.contains(orphan));
    eventually(
        "the orphan is deleted",
        async || bed.objects(&[Family::Data]).await,
        gone,
    )
    .await;
    assert_eq!(bed.rows(CENSUS).await, census_of(BATCH));
}
