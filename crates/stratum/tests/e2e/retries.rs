//! Which repeats are retries, and stored once, and which are new events that only look the same.

use std::ops::Range;

use futures::future::join_all;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::client::Export;
use stratum_lab::s3::Family;

use crate::bed::{Bed, eventually, metric, node};
use crate::records::{
    CENSUS, SECOND, attributes, census_of, log, logs_of, now, resource_logs, span, spans_of,
};

const MILLISECOND: u64 = SECOND / 1000;
const BY_SERVICE: &str = "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1";

#[tokio::test]
async fn equal_requests_without_an_identity_are_all_kept_and_counted() {
    let bed = Bed::single().await;
    let time = now() / MILLISECOND * MILLISECOND;
    let lines = |count: u64, times: u64| {
        (0..count).map(move |line| log(time + line % times * MILLISECOND, &format!("step {line}")))
    };
    for (export, repeats) in [
        (logs_of("one line in one millisecond", lines(1, 1)), 20),
        (logs_of("replicas of a job", lines(20, 3)), 6),
    ] {
        for _ in 0..repeats {
            bed.store(&export).await;
        }
    }
    let retried = logs_of("retried, with 16 times", lines(16, 16));
    bed.store(&retried).await;
    for _ in 0..2 {
        bed.store_again(&retried, 16).await;
    }
    assert_eq!(
        bed.rows(BY_SERVICE).await,
        json!([
            ["one line in one millisecond", 20],
            ["replicas of a job", 120],
            ["retried, with 16 times", 16]
        ])
    );
    assert_eq!(
        metric(&bed, "stratum_ingest_doubtful_records_total").await,
        140
    );
}

/// A block for each range. A log's body, time and attributes follow from its number.
fn blocks(start: u64, ranges: impl IntoIterator<Item = Range<u64>>) -> Export {
    let line = |number: u64| LogRecord {
        attributes: attributes(&[(["even", "odd"][number as usize % 2], &number.to_string())]),
        ..log(start + number, &number.to_string())
    };
    let block = |numbers: Range<u64>| {
        resource_logs(&[("service.name", "shop")], numbers.map(line).collect())
    };
    Export::logs(&ExportLogsServiceRequest {
        resource_logs: ranges.into_iter().map(block).collect(),
    })
}

#[tokio::test]
async fn regrouped_and_cut_retries_are_stored_once_on_any_node() {
    let bed = Bed::start([node("all"), node("all"), node("all")]).await;
    // The piece of three has certain times only if none of them is a multiple of 100 ns.
    let start = now() / 100 * 100 + 1;
    bed.store(&blocks(start, [0..10, 10..20, 20..30])).await;
    let retries = [
        [20..30, 30..40, 0..10],
        [30..40, 5..10, 40..50],
        [45..60, 10..13, 30..40],
    ]
    .map(|it| blocks(start, it));
    join_all(retries.iter().map(|retry| bed.store(retry))).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(60));
    let intact =
        "SELECT count(*) FROM logs WHERE coalesce(attributes['even'], attributes['odd']) = body";
    assert_eq!(bed.rows(intact).await, json!([[60]]));

    for ids in [1..4, 3..6, 5..6] {
        bed.store(&spans_of(
            "shop",
            ids.map(|id| span(1, id, "pay", start / SECOND * SECOND)),
        ))
        .await;
    }
    assert_eq!(bed.rows("SELECT count(*) FROM spans").await, json!([[5]]));
}

#[tokio::test]
async fn equal_lines_of_other_sources_or_among_other_lines_are_kept() {
    let bed = Bed::single().await;
    let time = now();
    for (service, other) in [("a", "first"), ("a", "second"), ("b", "first")] {
        bed.store(&logs_of(service, [log(time, "same"), log(time + 1, other)]))
            .await;
    }
    assert_eq!(bed.rows(BY_SERVICE).await, json!([["a", 4], ["b", 2]]));
}

#[tokio::test]
async fn ids_leave_the_catalog_for_objects_and_outlast_every_node() {
    // So small a leader archives after 2 MiB of ids, and each pair of logs has one.
    let leader = node("query,catalog").env("STRATUM_MEMORY", "128MiB");
    let mut bed = Bed::start([node("ingest,query"), leader]).await;
    let (start, parts) = (now(), || {
        (0..30).map(|part| part * 10_000..(part + 1) * 10_000)
    });
    for part in parts() {
        bed.store(&blocks(start, [part])).await;
    }
    eventually(
        "ids are archived",
        async || bed.objects(&[Family::Ids]).await.len(),
        |objects| *objects >= 7,
    )
    .await;

    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&blocks(start, parts().take(1))).await;
    let regrouped = parts().step_by(7).chain([15_000..25_000, 299_998..300_010]);
    // Two times are too few to be certain.
    bed.store_again(&blocks(start, regrouped), 2).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(300_010));
    assert_eq!(
        metric(&bed, "stratum_ingest_duplicate_records_total").await,
        70_002
    );
}

#[tokio::test]
async fn logs_that_are_left_out_by_their_times_alone_are_counted_apart() {
    let (bed, time) = (Bed::single().await, now());
    let lines = |count: u64| (0..count).map(|it| log(time + it, "paid"));
    let with_uid = LogRecord {
        attributes: attributes(&[("log.record.uid", "1")]),
        ..log(time, "named")
    };
    for export in [
        logs_of("shop", lines(10)),
        logs_of("shop", lines(10)).with_key("first"),
        logs_of("shop", [with_uid]),
    ] {
        bed.store(&export).await;
        bed.store(&export).await;
    }
    bed.store(&logs_of("shop", lines(15))).await;
    let all = metric(&bed, "stratum_ingest_duplicate_records_total").await;
    let by_time = metric(&bed, "stratum_ingest_duplicates_by_time_total").await;
    assert_eq!([all, by_time, bed.count("logs").await], [31, 20, 26]);
}
