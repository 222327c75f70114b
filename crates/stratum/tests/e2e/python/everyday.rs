//! Everyday queries give the same answers with summaries, without them, and in DuckDB.
//!
//! `everyday.py` has the rows, the queries and the comparison. `make fuzz-everyday` runs many more,
//! from a new seed. `history.py` repeats a pool of such queries while a cluster's data changes and
//! its nodes fail.

use std::collections::BTreeMap;

use stratum_lab::s3;

use super::python_with;
use crate::bed::{BINARY, Bed, node};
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

/// The script starts the nodes. It fails on a wrong answer, and if it has compared too little.
fn play_history(default_seed: &str, flags: &[&str]) {
    let bucket = s3::Server::start(s3::Config::fast()).unwrap();
    let seed = std::env::var("STRATUM_FUZZ_SEED").unwrap_or(default_seed.to_owned());
    let endpoint = bucket.endpoint();
    let arguments = [&[BINARY, "--seed", &seed, "--s3", &endpoint], flags].concat();
    let env = [("PYTHONDONTWRITEBYTECODE", "1")];
    println!("{}", python_with(&env, "history.py", &arguments));
}

#[test]
fn repeated_queries_stay_exact_through_writes_removals_and_failures() {
    play_history("0", &[]);
}

#[test]
fn repeated_queries_stay_exact_on_a_store_of_the_last_release() {
    if let Some(old) = real_data::path_or_skip("STRATUM_OLD_BIN", "") {
        play_history("1", &["--first-binary", old.to_str().unwrap()]);
    }
}

#[test]
fn repeated_queries_stay_exact_on_a_store_of_the_release_before() {
    if let Some(old) = real_data::path_or_skip("STRATUM_OLDEST_BIN", "") {
        play_history("1", &["--first-binary", old.to_str().unwrap()]);
    }
}
