//! What keeps a large store in order, on a scale model: a compactor with so little memory that its
//! files are small.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::client::Export;
use stratum_lab::s3::{Family, Operation};

use crate::bed::{Bed, eventually, node};
use crate::records::{DAY, HOUR, log, now, resource_logs, trace_id};

const SERVICES: u64 = 200;
const ROWS_EACH: u64 = 50;

/// One of `batches` that divide the `hour`. Every service has rows in it, with bodies that do not
/// compress, and one in ten says "timeout".
fn batch(hour: u64, number: u64, batches: u64, noise_bytes: usize) -> Export {
    let start = hour + number * HOUR / batches;
    let keys = RandomState::new();
    let of_service = |service: u64| {
        let line = |row: u64| {
            let noise =
                (0..noise_bytes / 8).map(|at| keys.hash_one((service, row, at)).to_be_bytes());
            let noise = hex::encode(Vec::from_iter(noise.flatten()));
            let word = if row.is_multiple_of(10) {
                "timeout"
            } else {
                "done"
            };
            let trace = u128::from((number * SERVICES + service) * ROWS_EACH + row + 1);
            LogRecord {
                trace_id: trace.to_be_bytes().into(),
                ..log(start + row * 1_001, &format!("{word} after 0{noise}"))
            }
        };
        let name = format!("service-{service:03}");
        resource_logs(
            &[("service.name", &name)],
            (0..ROWS_EACH).map(line).collect(),
        )
    };
    let resource_logs = (0..SERVICES).map(of_service).collect();
    Export::logs(&ExportLogsServiceRequest { resource_logs })
}

async fn settled_store(batches: u64, noise_bytes: usize) -> Bed {
    let bed = Bed::start([
        node("ingest,query").env("STRATUM_CACHE_SIZE", "0"),
        node("compact").env("STRATUM_MEMORY", "160MiB"),
        // It is never restarted. A new leader reads ids from data files, which would count as a query's GETs.
        node("catalog"),
    ])
    .await;
    // Of yesterday. Were the date read for each batch, a run across midnight would fill two days.
    let hour = now() / DAY * DAY - 12 * HOUR;
    for number in 0..batches {
        bed.store(&batch(hour, number, batches, noise_bytes)).await;
    }
    settle(&bed).await;
    bed
}

async fn settle(bed: &Bed) {
    let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
    eventually("compaction settles", backlog, |backlog| *backlog == 0).await;
}

async fn paths(bed: &Bed, family: Family) -> BTreeSet<String> {
    let objects = bed.objects(&[family]).await.into_iter();
    objects.map(|object| object.path).collect()
}

/// On a node that has read nothing yet.
async fn data_gets(bed: &mut Bed, sql: &str, expected: u64) -> u64 {
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let before = bed.bucket.counters().await.unwrap();
    assert_eq!(bed.rows(sql).await, json!([[expected]]), "{sql}");
    let counters = bed.bucket.counters().await.unwrap().since(&before);
    let is_counted = |operation, family| (operation, family) == (Operation::Get, Family::Data);
    counters.sum(is_counted).requests
}

#[tokio::test]
async fn a_lost_index_rollup_or_summary_is_mended_by_itself_and_no_data_file_is_rewritten() {
    const ROWS: u64 = 12 * SERVICES * ROWS_EACH;
    let mut bed = settled_store(12, 8).await;
    let files = paths(&bed, Family::Data).await;
    let absent = trace_id(u128::MAX);
    for (family, condition, expected) in [
        (Family::Index, format!("trace_id = '{absent}'"), 0),
        (Family::Rollup, "service < 'service-100'".into(), ROWS / 2),
        (
            Family::Summary,
            "has_token(body, 'timeout')".into(),
            ROWS / 10,
        ),
    ] {
        let sql = format!("SELECT count(*) FROM logs WHERE {condition}");
        let usual = data_gets(&mut bed, &sql, expected).await;
        for path in paths(&bed, family).await {
            bed.bucket.lose(&path).await.unwrap();
        }
        assert!(data_gets(&mut bed, &sql, expected).await > usual, "{sql}");
        let ask = async || {
            assert_eq!(bed.rows(&sql).await, json!([[expected]]), "{sql}");
            settle(&bed).await;
            crate::operation::verify::verify(&bed, &[]).await
        };
        eventually("it is mended", ask, |(is_sound, _)| *is_sound).await;
        assert_eq!(data_gets(&mut bed, &sql, expected).await, usual, "{sql}");
    }
    assert_eq!(paths(&bed, Family::Data).await, files);
}

#[tokio::test]
async fn a_dense_hour_ends_with_each_service_in_a_few_files() {
    const BATCHES: u64 = 60;
    let mut bed = settled_store(BATCHES, 100).await;
    let files = bed.client(0).status().await.unwrap().files;
    assert!(files >= 6, "{files} files are too few to tell");
    // A footer and a read of each of three.
    for service in ["service-007", "service-123"] {
        let sql = format!(
            "SELECT count(*) FROM logs WHERE service = '{service}' AND body LIKE '%imeou%'"
        );
        let gets = data_gets(&mut bed, &sql, BATCHES * ROWS_EACH / 10).await;
        assert!(gets <= 6, "{gets} GETs of {files} files");
    }
}
