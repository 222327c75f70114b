//! Nodes and buckets that are half dead. How soon each is noticed is the simulation's and the
//! checker's business.

use futures::future::join_all;
use serde_json::{Value, json};
use stratum_lab::{
    client::Query,
    s3::{Family, Faults, Outage},
};

use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, forgetful_node, metric, node, status_of};
use crate::progress::store_then_slow;
use crate::records::{CENSUS, census_of, now, numbered};

async fn set_outage(bed: &Bed, outage: Option<Outage>) {
    let faults = Faults {
        outage,
        ..Faults::default()
    };
    bed.bucket.set_faults(&faults).await.unwrap();
}

async fn until_refused(bed: &Bed, words: &str) {
    let write = async || bed.client(0).send(&numbered(now(), 0..0)).await;
    let says = |answer: &Result<_, stratum_lab::client::Failure>| {
        answer
            .as_ref()
            .is_err_and(|it| it.status() == Some(503) && it.to_string().contains(words))
    };
    eventually(words, write, says).await.unwrap_err();
}

/// Adds a query node that reaches the bucket through a link of its own.
async fn add_node_behind_link(bed: &mut Bed) -> Balancer {
    let bucket = bed
        .endpoint()
        .trim_start_matches("http://")
        .parse()
        .unwrap();
    let link = Balancer::start(vec![bucket]).await;
    let behind_link = node("query").env("AWS_ENDPOINT_URL", format!("http://{}", link.address));
    bed.cluster.add(behind_link).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    link
}

async fn until_it_passes_queries_on(bed: &Bed, node: usize) {
    let passed_on = async || {
        bed.client(node).sql(CENSUS).await.ok();
        metric(bed, "stratum_queries_forwarded_total").await
    };
    eventually("a query is passed on", passed_on, |count| *count > 0).await;
}

#[tokio::test]
async fn a_reply_breaks_off_if_the_peer_that_was_sending_it_is_paused() {
    let mut bed = Bed::start([node("ingest,catalog"), node("query")]).await;
    let link = add_node_behind_link(&mut bed).await;
    bed.store(&numbered(now(), 0..10)).await;
    link.lose_replies();
    until_it_passes_queries_on(&bed, 2).await;

    // It is larger than the buffers on its way.
    let sql = "SELECT repeat(CAST(value AS VARCHAR), 1000) FROM range(8000)";
    let request = bed.client(2).post("/api/v1/sql");
    let request = request.json(&json!({ "sql": sql, "timeout_ms": 100_000 }));
    let reply = request.send().await.unwrap();
    assert_eq!(reply.status(), 200);
    bed.cluster.nodes[1].pause();
    match reply.bytes().await {
        Ok(whole) => drop(serde_json::from_slice::<Value>(&whole).unwrap()),
        Err(error) => assert!(!error.is_timeout(), "the client was left waiting"),
    }
}

#[tokio::test]
async fn a_query_that_was_passed_to_a_paused_peer_is_taken_back() {
    let mut bed = Bed::start([node("ingest,catalog"), node("query")]).await;
    let link = add_node_behind_link(&mut bed).await;
    bed.store(&numbered(now(), 0..10)).await;
    link.lose_replies();
    until_it_passes_queries_on(&bed, 2).await;

    bed.cluster.nodes[1].pause();
    // The verdict outlasts this by some rounds.
    link.heal();
    let query = Query {
        timeout_ms: Some(100_000),
        ..Query::new("SELECT 1")
    };
    let answer = bed.client(2).query(&query).await.unwrap();
    assert_eq!(Value::from(answer.rows), json!([[1]]));
}

#[tokio::test]
async fn a_query_that_is_taken_back_goes_to_another_peer() {
    let mut bed = Bed::start([node("ingest,catalog"), node("query"), node("query")]).await;
    let link = add_node_behind_link(&mut bed).await;
    bed.store(&numbered(now(), 0..10)).await;
    link.lose_replies();
    until_it_passes_queries_on(&bed, 3).await;

    // Each query picks one of the two at random.
    bed.cluster.nodes[1].pause();
    let query = Query {
        timeout_ms: Some(100_000),
        ..Query::new(CENSUS)
    };
    for answer in join_all((0..8).map(|_| bed.client(3).query(&query))).await {
        assert_eq!(Value::from(answer.unwrap().rows), census_of(10));
    }
}

#[tokio::test]
async fn a_node_that_loses_the_bucket_passes_its_queries_on_and_is_not_ready() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let link = add_node_behind_link(&mut bed).await;
    bed.store(&numbered(now(), 0..10)).await;

    link.lose_replies();
    let answer = bed.client(1).sql(CENSUS).await.unwrap();
    assert_eq!(Value::from(answer.rows), census_of(10));
    assert!(metric(&bed, "stratum_queries_forwarded_total").await > 0);
    let is_ready = async || bed.client(1).is_ready().await;
    eventually("it is not ready", is_ready, |is_ready| !is_ready).await;
    assert!(bed.client(0).is_ready().await);
    assert_eq!(status_of(bed.client(1).sql("SELECT nonsense").await), 400);

    link.heal();
    eventually("it is ready again", is_ready, |is_ready| *is_ready).await;
}

#[tokio::test]
async fn a_silent_bucket_is_named_in_refusals_and_leaves_the_nodes_ready() {
    let bed = Bed::start([node("all"), node("all")]).await;
    set_outage(&bed, Some(Outage::Silence)).await;
    until_refused(&bed, "the bucket does not answer").await;
    assert!(bed.client(0).is_ready().await && bed.client(1).is_ready().await);
    let leaders = async || metric(&bed, "stratum_catalog_leader ").await;
    eventually("none says that it leads", leaders, |count| *count == 0).await;

    set_outage(&bed, None).await;
    bed.store(&numbered(now(), 0..10)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

/// It follows the runbook, and deletes the derived objects to make room.
#[tokio::test]
async fn a_bucket_at_its_quota_is_still_queried_by_old_and_new_nodes() {
    let mut bed = Bed::start([forgetful_node("all")]).await;
    bed.store(&numbered(now(), 0..10)).await;
    let derived = async |bed: &Bed| bed.objects(&[Family::Index, Family::Summary]).await;
    eventually(
        "it is indexed",
        async || derived(&bed).await.len(),
        |count| *count > 0,
    )
    .await;
    set_outage(&bed, Some(Outage::Quota)).await;
    until_refused(&bed, "quota").await;
    let log = async || bed.log(0);
    eventually("the catalog has failed", log, |log| {
        log.contains("serving only queries")
    })
    .await;

    bed.cluster.add(forgetful_node("query")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    for object in derived(&bed).await {
        bed.bucket.lose(&object.path).await.unwrap();
    }
    for node in 0..2 {
        let ask = async || bed.client(node).sql(CENSUS).await;
        let answer = eventually("it answers afresh", ask, |it| {
            it.as_ref().is_ok_and(|it| !it.stale)
        });
        assert_eq!(
            serde_json::Value::from(answer.await.unwrap().rows),
            census_of(10)
        );
    }

    set_outage(&bed, None).await;
    bed.store(&numbered(now(), 10..20)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn a_bucket_at_its_quota_is_queried_though_every_node_is_restarted() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    bed.store(&numbered(now(), 0..10)).await;
    set_outage(&bed, Some(Outage::Quota)).await;
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(10));

    set_outage(&bed, None).await;
    bed.store(&numbered(now(), 10..20)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn a_bucket_whose_reads_take_four_seconds_still_takes_writes() {
    let bed = Bed::start([node("ingest,catalog")]).await;
    store_then_slow(&bed, 0, 4000.0).await;
    bed.store(&numbered(now(), 100..200)).await;
}
