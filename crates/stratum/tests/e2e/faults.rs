//! A few minutes of the checker: each seed deals every kind of fault once, alone or overlapping.
//!
//! When this fails, fix the server. The seeds, the load and the limits stay as they are.

use clap::Parser;
use stratum_lab::{check, process::passed_alone};

use crate::bed::BINARY;

/// A run's bucket and proxies need thousands of file descriptors. If other tests used them up, the
/// nodes would meet an outage that the judge knows nothing of.
async fn check_at(rate: &str, seed: u64, more: &[&str]) {
    if passed_alone() {
        return;
    }
    let (seed, out) = (
        format!("--seed={seed}"),
        format!("--out={}/check-{seed}", env!("CARGO_TARGET_TMPDIR")),
    );
    let args = ["check", "--rate", rate, "--server", BINARY, &seed, &out];
    check::run(check::Args::parse_from(args.iter().chain(more)))
        .await
        .unwrap();
}

async fn check(seed: u64, more: &[&str]) {
    check_at("4000", seed, more).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_under_the_faults_of_seed_1() {
    check(1, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_under_the_faults_of_seed_2() {
    check(2, &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_each_accident() {
    let kinds = "--kinds=bucket-clock,ignored-conditions,cluster-folder-deleted,older-catalog,mistaken-retention";
    check(3, &["--scenario=accidents", kinds]).await;
}

/// Only with a window does this scenario send cut retries of every age.
#[tokio::test(flavor = "multi_thread")]
async fn late_retries_are_stored_once_through_accidents() {
    let kinds = "--kinds=cluster-folder-deleted,older-catalog";
    check(5, &["--scenario=accidents", "--id-window=0s", kinds]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn purges_and_rules_hold_under_the_faults_of_seed_4() {
    check(4, &["--removals", "--id-window=0s"]).await;
}

/// This seed puts the bucket's clock ahead, which once lost firings.
#[tokio::test(flavor = "multi_thread")]
async fn alerts_inputs_panels_and_backups_hold_under_the_faults_of_seed_8() {
    let flags = [
        "--alerts",
        "--shippers",
        "--backups",
        "--scenario=oddities",
        "--query-timeout-max=30s",
        "--kinds=kill-leader,kill-all,pause-leader,partition,store-lost-replies,bucket-clock",
    ];
    check_at("500", 8, &flags).await;
}

/// This seed once missed 17 firings of 308.
#[tokio::test(flavor = "multi_thread")]
async fn alerts_hold_at_the_full_rate_and_in_an_overload_with_seed_73201() {
    let kinds = "--kinds=kill-leader,kill-all,pause-leader,partition,store-lost-replies,bucket-clock,store-outage,overload";
    check(73201, &["--alerts", "--scenario=oddities", kinds]).await;
}

/// Their limits of time are held only by `--scenario storms`, on a quiet machine.
#[tokio::test(flavor = "multi_thread")]
async fn every_promise_holds_through_a_slow_node_a_throttled_bucket_and_a_lost_zone() {
    check(9, &["--kinds=starved-node,throttled-bucket,lost-zone"]).await;
}
