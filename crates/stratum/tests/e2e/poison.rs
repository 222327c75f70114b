//! Requests within every limit, whose files would take far more memory than the requests did.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::bed::{Bed, eventually, node, status_of};
use crate::records::{log, logs_of, now, resource_logs};

fn assert_peak_under(bed: &Bed, node: usize, mebibytes: u64) {
    let peak_mib = bed.cluster.nodes[node].usage().peak_rss_bytes >> 20;
    assert!((1..mebibytes).contains(&peak_mib), "{peak_mib} MiB");
}

/// Each file has a few kilobytes, and decodes to 12 MB.
#[tokio::test]
async fn large_lines_that_compress_well_are_merged_within_memory() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let start = now();
    for file in 0..36 {
        let line = |row: u64| {
            log(
                start + 100 * row + file,
                &format!("{file} {row}{}", "!".repeat(1_000_000)),
            )
        };
        bed.store(&logs_of("shop", (0..12).map(line))).await;
    }
    bed.cluster
        .add(node("compact").flag("memory", "384MiB"))
        .unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let flushed =
        async || crate::bed::metric(&bed, r#"stratum_compact_rows_total{step="first"}"#).await;
    eventually("every row is merged", flushed, |rows| *rows >= 36 * 12).await;
    assert_peak_under(&bed, 1, 384);
    assert_eq!(bed.count("logs").await, 36 * 12);
}

/// The rows of the resources take turns, so every row group would hold them all.
#[tokio::test]
async fn a_request_whose_file_would_not_fit_in_memory_is_refused() {
    let bed = Bed::start([node("ingest,catalog").flag("memory", "512MiB")]).await;
    let (start, random) = (now(), &mut SmallRng::seed_from_u64(0));
    let resource = |number| {
        let blob = String::from_iter((0..900_000).map(|_| random.random_range('!'..='~')));
        let logs = (0..60).map(|row| log(start + 100 * row + number, "x"));
        resource_logs(&[("blob", &blob)], logs.collect())
    };
    let resource_logs = (0..16).map(resource).collect();
    let export = stratum_lab::client::Export::logs(&ExportLogsServiceRequest { resource_logs });
    assert_eq!(status_of(bed.client(0).send(&export).await), 413);
    bed.store(&logs_of("shop", [log(start, "after it")])).await;
    assert_peak_under(&bed, 0, 512);
}
