//! The bucket stops honouring conditional PUTs after the nodes have started, as it may behind a new proxy.

use stratum_lab::s3::Faults;

use super::{data_files, node_with_grace, store_batch, under_load, until_logged};
use crate::bed::{Bed, eventually};
use crate::records::{CENSUS, census_of, now, numbered};

const COMPLAINT: &str = "does not honour conditional PUTs";

async fn start() -> Bed {
    let bed = Bed::start(vec![node_with_grace("ingest,query,catalog", "1s"); 2]).await;
    store_batch(&bed, 0).await;
    bed
}

async fn ignore(bed: &Bed, headers: &[&str]) {
    let ignored_headers = headers.iter().map(|header| (*header).to_owned()).collect();
    bed.bucket
        .set_faults(&Faults {
            ignored_headers,
            ..Faults::default()
        })
        .await
        .unwrap();
}

async fn until_both_complain(bed: &Bed) {
    let logs = async || [bed.log(0), bed.log(1)];
    eventually("both have probed", logs, |logs| {
        logs.iter().all(|log| log.contains(COMPLAINT))
    })
    .await;
}

async fn check_leader_stops(header: &str) {
    let mut bed = start().await;
    let files = data_files(&bed).await;
    ignore(&bed, &[header]).await;
    until_both_complain(&bed).await;
    let export = numbered(now(), 10..20);
    for node in 0..2 {
        let refusal = bed.client(node).send(&export).await.unwrap_err();
        assert!(
            refusal.status() == Some(503) && refusal.to_string().contains(COMPLAINT),
            "{refusal}"
        );
    }
    assert_eq!(data_files(&bed).await, files);

    ignore(&bed, &[]).await;
    bed.store(&export).await;
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn a_leader_stops_when_if_match_is_ignored() {
    check_leader_stops("if-match").await;
}

#[tokio::test]
async fn a_leader_stops_when_if_none_match_is_ignored() {
    check_leader_stops("if-none-match").await;
}

#[tokio::test]
async fn nobody_takes_over_from_a_paused_leader() {
    let bed = start().await;
    let leader = eventually(
        "one leads",
        async || bed.cluster.leader().await,
        Option::is_some,
    )
    .await
    .unwrap();
    let terms = bed.log(1 - leader).matches("leading the catalog").count();
    ignore(&bed, &["if-match", "if-none-match"]).await;
    bed.cluster.nodes[leader].pause();
    until_logged(&bed, COMPLAINT).await;
    assert_eq!(
        bed.log(1 - leader).matches("leading the catalog").count(),
        terms
    );

    bed.cluster.nodes[leader].resume();
    until_both_complain(&bed).await;
    ignore(&bed, &[]).await;
    store_batch(&bed, 1).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

/// Its renewal of the lease would succeed, and its next write would replace one of its successor's.
#[tokio::test]
async fn a_deposed_leader_that_wakes_overwrites_nothing() {
    let mut bed = start().await;
    let leader = eventually(
        "one leads",
        async || bed.cluster.leader().await,
        Option::is_some,
    )
    .await
    .unwrap();
    bed.cluster.nodes[leader].pause();
    for batch in 1..5 {
        let export = numbered(now(), batch * 10..(batch + 1) * 10);
        eventually(
            "the other takes it",
            async || bed.client(1 - leader).send(&export).await,
            Result::is_ok,
        )
        .await
        .ok();
    }
    ignore(&bed, &["if-match", "if-none-match"]).await;
    bed.cluster.nodes[leader].resume();
    let export = numbered(now(), 50..60);
    bed.client(leader).send(&export).await.ok();
    bed.cluster.kill_all();

    ignore(&bed, &[]).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&export).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(60));
}

#[tokio::test]
async fn under_load_with_leaders_paused_and_killed_each_record_is_stored_once() {
    let mut bed = Bed::start(vec![node_with_grace("all", "1s"); 3]).await;
    let fleet = bed.cluster.fleet("ingest");
    let story = async {
        for round in 1..=2 {
            let stored = bed.count("logs").await;
            eventually(
                "writes flow",
                async || bed.count("logs").await,
                |it| *it > stored,
            )
            .await;
            let leader = async || bed.cluster.leader().await;
            let leader = eventually("one leads", leader, Option::is_some)
                .await
                .unwrap();
            let other = (leader + 1) % 3;
            let follows = async || {
                bed.client(other)
                    .status()
                    .await
                    .is_ok_and(|it| it.leader.is_some())
            };
            eventually("another follows it", follows, |follows| *follows).await;
            let complaints = |bed: &Bed| bed.log(other).matches("cannot lead").count();
            let before = complaints(&bed);
            ignore(&bed, &["if-match", "if-none-match"]).await;
            bed.cluster.nodes[leader].pause();
            eventually(
                "another probes",
                async || complaints(&bed),
                |now| *now > before,
            )
            .await;
            bed.cluster.nodes[leader].resume();
            if round == 2 {
                bed.cluster.kill_all();
            }
            ignore(&bed, &[]).await;
            bed.cluster.start_stopped().await.unwrap();
        }
    };
    let count = under_load(fleet, story).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(count));
}
