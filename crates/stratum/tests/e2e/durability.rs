//! An acknowledged record is there exactly once, whatever is resent and whoever dies.

use std::cell::Cell;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use stratum_lab::client::{Answer, Export, Failure, Fleet, Query};
use stratum_lab::s3::{self, Family, Faults, Outage};

use crate::bed::{Bed, eventually, leader_other_than, node};
use crate::records::{CENSUS, DAY, census_of, log, logs_of, now, numbered};

#[tokio::test]
async fn the_same_request_is_stored_once_whichever_node_gets_it() {
    let bed = Bed::start([node("all"), node("all"), node("all")]).await;
    let first = numbered(now() - DAY, 0..100);
    for (node, export) in [first.clone(), first.clone().gzip(), first.zstd()]
        .iter()
        .enumerate()
    {
        bed.client(node).send(export).await.unwrap();
    }
    assert_eq!(bed.rows(CENSUS).await, census_of(100));

    let fleet = bed.cluster.fleet("ingest");
    let racing: Vec<_> = (1..20)
        .flat_map(|batch| vec![numbered(now(), batch * 100..(batch + 1) * 100); 6])
        .collect();
    assert!(
        join_all(racing.iter().map(|export| fleet.send(export)))
            .await
            .iter()
            .all(Result::is_ok)
    );
    assert_eq!(bed.rows(CENSUS).await, census_of(2000));
}

#[tokio::test]
async fn what_is_not_the_same_request_is_all_kept() {
    let bed = Bed::single().await;
    let line = log(now(), "line");
    let timed = |service| logs_of(service, [line.clone()]);
    let timeless = |service| logs_of(service, [log(0, "line")]);
    for export in [
        logs_of("equal records", [line.clone(), line.clone()]),
        timed("equal records"),
        timed("keys"),
        timed("keys").with_key("a"),
        timed("keys").with_key("b"),
        timed("keys").with_key("b"),
        timeless("timeless"),
        timeless("timeless"),
        timeless("timeless with a key").with_key("a"),
        timeless("timeless with a key").with_key("a"),
    ] {
        bed.store(&export).await;
    }
    assert_eq!(
        bed.rows("SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1")
            .await,
        json!([
            ["equal records", 3],
            ["keys", 3],
            ["timeless", 2],
            ["timeless with a key", 1]
        ])
    );
}

#[tokio::test]
async fn new_nodes_with_empty_disks_have_all_that_killed_nodes_acked() {
    const BATCH: u64 = 50;
    let mut bed = Bed::start_on(
        s3::Config::default(),
        [node("all"), node("all"), node("all")],
    )
    .await;
    let started = now();
    let batch = |number: u64| {
        numbered(
            started - number % 14 * DAY,
            number * BATCH..(number + 1) * BATCH,
        )
    };
    let (fleet, sent) = (bed.cluster.fleet("ingest"), Cell::new(0));
    let send_next = |number| {
        sent.set(number + 1);
        let (fleet, export) = (&fleet, batch(number));
        async move { fleet.send(&export).await.map(|_| number).unwrap() }
    };
    let mut acks = stream::iter(0..).map(send_next).buffer_unordered(32);
    let acked: Vec<u64> = acks.by_ref().take(300).collect().await;
    bed.cluster.kill_all();
    drop(acks);

    // The old nodes go only now, so that the new ones have other addresses as well as other disks.
    for _ in 0..2 {
        bed.cluster.add(node("all")).unwrap();
    }
    bed.cluster.nodes.drain(..3);
    bed.cluster.start_stopped().await.unwrap();

    let by_batch = format!(
        "SELECT CAST(body AS BIGINT) / {BATCH}, count(*), count(DISTINCT body) FROM logs GROUP BY 1"
    );
    let stored: Vec<[u64; 3]> = serde_json::from_value(bed.rows(&by_batch).await).unwrap();
    assert!(
        stored
            .iter()
            .all(|[_, rows, distinct]| [*rows, *distinct] == [BATCH; 2]),
        "{stored:?}"
    );
    assert!(
        acked
            .iter()
            .all(|number| stored.contains(&[*number, BATCH, BATCH])),
        "{acked:?} but {stored:?}"
    );

    // No client can tell which of its open requests were stored, so all are sent again.
    join_all((0..sent.get()).map(async |number| bed.store(&batch(number)).await)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(sent.get() * BATCH));
}

#[tokio::test]
async fn another_node_takes_over_from_a_dead_or_paused_leader() {
    let mut bed = Bed::start([node("all"), node("all"), node("all")]).await;
    let exports: Vec<Export> = (0..4)
        .map(|batch| numbered(now(), batch * 100..(batch + 1) * 100))
        .collect();
    bed.store(&exports[0]).await;

    let dead = leader_other_than(&bed.cluster, None).await;
    bed.cluster.nodes[dead].kill();
    bed.store(&exports[1]).await;
    let paused = leader_other_than(&bed.cluster, Some(dead)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(200));

    bed.cluster.nodes[paused].pause();
    let only = |node| Fleet::new([bed.client(node).clone()]);
    only(3 - dead - paused).send(&exports[2]).await.unwrap();

    // It wakes believing that it leads, and has not heard of the third request.
    bed.cluster.nodes[paused].resume();
    for export in &exports {
        only(paused).send(export).await.unwrap();
    }
    bed.cluster.start_stopped().await.unwrap();
    for node in 0..3 {
        let fresh = |answer: &Result<_, _>| matches!(answer, Ok(Answer { stale: false, .. }));
        let answer = eventually(
            "the node answers",
            async || bed.client(node).sql(CENSUS).await,
            fresh,
        )
        .await;
        assert_eq!(json!(answer.unwrap().rows), census_of(400));
    }
}

#[tokio::test]
async fn an_outage_refuses_writes_and_loses_none() {
    let bed = Bed::single().await;
    bed.store(&numbered(now(), 0..100)).await;
    bed.bucket
        .set_faults(&Faults {
            outage: Some(Outage::Refuse),
            ..Faults::default()
        })
        .await
        .unwrap();
    let export = numbered(now(), 100..200);
    let outcome = bed.client(0).send(&export).await;
    assert!(
        matches!(
            outcome,
            Err(Failure::Refused {
                status: 503,
                retry_after: Some(_),
                ..
            })
        ),
        "{outcome:?}"
    );

    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.store(&export).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(200));
}

#[tokio::test]
async fn a_lost_file_fails_a_query_or_marks_it_partial() {
    let bed = Bed::start([node("ingest,catalog"), node("query").flag("cache-size", 0)]).await;
    bed.store(&numbered(now(), 0..100)).await;
    bed.store(&numbered(now(), 100..200)).await;
    bed.bucket
        .lose(&bed.objects(&[Family::Data]).await[0].path)
        .await
        .unwrap();

    let outcome = bed.client(1).sql(CENSUS).await;
    assert!(
        matches!(outcome, Err(Failure::Refused { status: 503, .. })),
        "{outcome:?}"
    );
    let answer = bed
        .client(1)
        .query(&Query {
            allow_partial: true,
            ..Query::new(CENSUS)
        })
        .await
        .unwrap();
    assert_eq!((answer.partial, answer.number()), (true, Some(100)));
}
