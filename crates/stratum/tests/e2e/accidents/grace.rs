//! What expires, or is unknown to the catalog, waits out the grace period. Whatever is destroyed is logged.

use std::time::{Duration, Instant};

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::cluster::Store;

use super::{data_files, node_with_grace, salvage::renamed, store_batch, until_logged};
use crate::bed::{Bed, eventually, node, status_of};
use crate::records::{CENSUS, DAY, census_of, log, logs_of, now, span, spans_of, trace_id};

async fn put_retention(bed: &Bed, query: &str, body: Value) -> (u16, String) {
    let url = format!("{}/api/v1/retention{query}", bed.client(0).url());
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .unwrap();
    let response = client.put(url).json(&body).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}

pub(super) async fn set_retention(bed: &Bed, retention: &str) {
    let put = async || put_retention(bed, "", json!({ "retention": retention })).await;
    eventually("the retention is set", put, |(status, _)| *status == 200).await;
}

#[tokio::test]
async fn an_unknown_field_changes_nothing() {
    let bed = Bed::single().await;
    bed.store(&logs_of("shop", [log(now() - 10 * DAY, "old")]))
        .await;
    let (status, said) =
        put_retention(&bed, "", json!({ "retention": "3d", "level": "debug" })).await;
    assert!(
        status == 400 && said.contains("unknown field `level`"),
        "{status} {said}"
    );
    let (status, _) = put_retention(&bed, "?dry_run=true", json!({ "retention": "3d" })).await;
    assert_eq!(status, 400);
    assert_eq!(bed.count("logs").await, 1);
}

#[tokio::test]
async fn expired_records_come_back_whole_though_they_were_merged_meanwhile() {
    let mut bed = Bed::start([node_with_grace("ingest,query,catalog", "1h")]).await;
    let (old, traced) = (now() - 10 * DAY, |log| LogRecord {
        trace_id: 1_u128.to_be_bytes().into(),
        ..log
    });
    let exports = [
        logs_of("shop", [traced(log(old, "0")), log(now(), "1")]),
        logs_of("shop", [log(old + 1, "2")]),
        spans_of("shop", [span(1, 1, "old", old)]),
    ];
    for export in &exports {
        bed.store(export).await;
    }
    let flushed = data_files(&bed).await;
    set_retention(&bed, "3d").await;
    until_logged(&bed, "changed the retention from=30days to=3days").await;
    assert_eq!((bed.count("logs").await, bed.count("spans").await), (1, 0));

    bed.cluster.add(node_with_grace("compact", "1h")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let are_gone = |files: &Vec<_>| !flushed.iter().any(|file| files.contains(file));
    eventually(
        "the flushed files are merged and deleted",
        async || data_files(&bed).await,
        are_gone,
    )
    .await;
    until_logged(&bed, "deleting objects that merges have replaced").await;
    assert_eq!(status_of(bed.client(0).trace(&trace_id(1)).await), 404);
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();

    set_retention(&bed, "30d").await;
    for (retry, equal) in exports.iter().zip([2, 1, 0]) {
        bed.store_again(retry, equal).await;
    }
    assert_eq!(bed.rows(CENSUS).await, census_of(3));
    assert_eq!((bed.count("logs").await, bed.count("spans").await), (3, 1));
    assert_eq!(
        bed.count(&format!("logs WHERE trace_id = '{}'", trace_id(1)))
            .await,
        1
    );
    assert_eq!(status_of(bed.client(0).trace(&trace_id(1)).await), 200);
}

#[tokio::test]
async fn after_the_grace_expired_records_are_deleted_by_name_and_stay_gone() {
    let bed = Bed::start([node_with_grace("ingest,query,catalog", "2s")]).await;
    bed.store(&logs_of("shop", [log(now() - 10 * DAY, "old")]))
        .await;
    let file = data_files(&bed).await.remove(0);
    set_retention(&bed, "3d").await;
    eventually(
        "it is deleted",
        async || data_files(&bed).await,
        Vec::is_empty,
    )
    .await;
    until_logged(
        &bed,
        &format!(
            "deleting an expired object object={}",
            &file[Store::S3_PREFIX.len()..]
        ),
    )
    .await;
    set_retention(&bed, "30d").await;
    assert_eq!(bed.count("logs").await, 0);
}

#[tokio::test]
async fn an_unknown_object_waits_out_the_grace_from_when_it_is_found_whoever_leads() {
    let grace = Duration::from_secs(25);
    let mut bed = Bed::start([node_with_grace("all", "25s")]).await;
    store_batch(&bed, 0).await;
    let unknown = &renamed(&data_files(&bed).await[0][Store::S3_PREFIX.len()..]);
    bed.put(unknown, b"rows".into()).await;
    let put = Instant::now();
    until_logged(&bed, &format!("the catalog does not know object={unknown}")).await;
    let marker = &unknown
        .replace("data/", "unlisted/")
        .replace(".parquet", "");
    assert!(super::copy_of(&bed, "unlisted/").await.contains_key(marker));
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();

    let is_gone = |files: &Vec<String>| !files.iter().any(|file| file.ends_with(unknown));
    eventually("it is deleted", async || data_files(&bed).await, is_gone).await;
    assert!(put.elapsed() >= grace);
    until_logged(
        &bed,
        &format!("deleting an unknown object object={unknown}"),
    )
    .await;
    let is_marked = async || super::copy_of(&bed, "unlisted/").await.contains_key(marker);
    eventually("its marker is deleted", is_marked, |it| !it).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

#[tokio::test]
async fn a_flag_that_is_longer_than_the_retention_has_become_is_warned_of() {
    let mut bed = Bed::start([node("all").flag("retention", "90d")]).await;
    let (status, _) = put_retention(&bed, "", json!({ "retention": "7d" })).await;
    assert_eq!(status, 200);
    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    until_logged(&bed, "this store's retention is 7days").await;
}
