//! Everyday queries give the same answers with summaries, without them, and in DuckDB.
//!
//! `everyday.py` has the rows, the queries and the comparison. `make fuzz-everyday` runs many more,
//! from a new seed.

use std::collections::BTreeMap;

use super::python_with;
use crate::bed::{Bed, node};
use crate::real_data;

/// Of the lines of `logs`, or else of made-up rows. The node that has no summaries scans, unless it
/// has `window_above` rows.
async fn compare(logs: &[String], window_above: u64) {
    let (compacted, plain) = tokio::join!(
        Bed::start([node("all")]),
        Bed::start([node("ingest,query,catalog").flag("window-above", window_above)])
    );
    let variable = |name, default: &str| std::env::var(name).unwrap_or(default.to_owned());
    let (seed, queries) = (
        variable("STRATUM_FUZZ_SEED", "0"),
        variable("STRATUM_FUZZ_QUERIES", "200"),
    );
    let arguments = [
        compacted.client(0).url(),
        plain.client(0).url(),
        &seed,
        &queries,
    ];
    let arguments = Vec::from_iter(arguments.into_iter().chain(logs.iter().map(String::as_str)));
    let report = python_with(
        &[("PYTHONDONTWRITEBYTECODE", "1")],
        "everyday.py",
        &arguments,
    );
    println!("{report}");
    let tally: BTreeMap<String, u64> =
        serde_json::from_str(report.lines().last().unwrap()).unwrap();
    assert_eq!(tally["wrong"], 0);
    // Or the comparison would say little.
    assert!(tally["not_empty"] * 2 > tally["queries"]);
    assert!(tally["from_summaries"] * 5 > tally["queries"]);
}

#[tokio::test]
async fn summaries_of_made_up_rows_answer_as_scans_and_duckdb_do() {
    compare(&[], u64::MAX).await;
}

#[tokio::test]
async fn summaries_of_real_logs_answer_as_scans_and_duckdb_do() {
    compare_on_real_logs(u64::MAX).await;
}

#[tokio::test]
async fn the_window_answers_for_real_logs_as_summaries_and_duckdb_do() {
    compare_on_real_logs(0).await;
}

/// `STRATUM_TEST_LOGS` may name other logs, as `PATH` lists folders.
async fn compare_on_real_logs(window_above: u64) {
    let usual = [
        "trainticket/logs.csv.zst",
        "formats/elastic-examples.tar.zst",
        "formats/filebeat.tar.zst",
        "formats/plaso.tar.zst",
    ];
    let logs: Option<Vec<_>> = match std::env::var_os("STRATUM_TEST_LOGS") {
        Some(paths) => Some(std::env::split_paths(&paths).collect()),
        None => usual.into_iter().map(real_data::path).collect(),
    };
    let Some(logs) = logs else { return };
    let logs = Vec::from_iter(logs.iter().map(|it| it.display().to_string()));
    compare(&logs, window_above).await;
}
