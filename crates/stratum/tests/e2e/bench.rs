//! The benchmark, in small: every kind of query under live ingest, with every answer checked.

use std::time::Duration;

use clap::{Args, Command};
use serde_json::Value;
use stratum_lab::bench;

use crate::bed::{BINARY, Bed, eventually, node};

#[tokio::test(flavor = "multi_thread")]
async fn the_benchmark_gets_no_wrong_or_failed_answer() {
    let report = tempfile::NamedTempFile::new().unwrap();
    // No cores are set aside, since that would move the other tests off them.
    let flags = "bench --records=100k --rate=2k --nodes=2 --cores=0 --engineers=8 --heavy-users=1 --dashboards=1 \
                 --think=50ms --duration=8s";
    let line = flags.split_whitespace().chain([
        "--binary",
        BINARY,
        "--json",
        report.path().to_str().unwrap(),
    ]);
    bench::run(parse(line)).await.unwrap();

    let report: Value = serde_json::from_slice(&std::fs::read(report.path()).unwrap()).unwrap();
    assert_eq!([&report["wrong"], &report["failed"]], [0, 0], "{report:#}");
    // However slow the machine, the dashboard opens, and its panels are of eight kinds.
    assert!(report["kinds"].as_array().unwrap().len() >= 8, "{report:#}");
    assert!(report["ingest"]["records"].as_u64() > Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_web_uis_searches_of_lifelike_logs_get_no_wrong_or_failed_answer() {
    let report = tempfile::NamedTempFile::new().unwrap();
    let flags = "bench --benchmark=dense --records=100k --rate=2k --round=true --cores=0 \
                 --engineers=8 --dashboards=2 --think=50ms --duration=8s --settle-max=5s \
                 --alone=2";
    let path = report.path().to_str().unwrap();
    let line = flags
        .split_whitespace()
        .chain(["--binary", BINARY, "--json", path]);
    bench::run(parse(line)).await.unwrap();

    let report: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!([&report["wrong"], &report["failed"]], [0, 0], "{report:#}");
    // However slow the machine, the dashboards open.
    let panels = report["classes"].as_array().unwrap().last().unwrap();
    assert!(
        panels["measured"]["queries"].as_u64() >= Some(18),
        "{report:#}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn any_file_can_be_measured_as_a_log() {
    let log = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guarantees.md");
    let line = [
        "corpus",
        "--searches=5",
        "--settle-max=0s",
        "--binary",
        BINARY,
        log,
    ];
    bench::corpus::run(parse(line.into_iter())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_hangs_unasked_fails_the_benchmark() {
    let bed = Bed::start([node("all"), node("query")]).await;
    let (steady, hanging) = (bed.client(0).url(), bed.client(1).url());
    let line = format!(
        "bench --records=10k --rate=1k --engineers=2 --dashboards=0 --duration=20s --ingest-url={steady} \
         --url={steady},{hanging}"
    );
    let hang = async {
        eventually(
            "live records come",
            async || bed.count("logs").await + bed.count("spans").await,
            |n| *n > 10_000,
        )
        .await;
        bed.cluster.nodes[1].pause();
        tokio::time::sleep(Duration::from_secs(8)).await;
        bed.cluster.nodes[1].resume();
    };
    let (outcome, ()) = tokio::join!(bench::run(parse(line.split_whitespace())), hang);
    let error = outcome.unwrap_err().to_string();
    assert!(
        error.contains(hanging) && error.contains("--outside-faults"),
        "{error}"
    );
}

fn parse<'a, A: Args>(line: impl Iterator<Item = &'a str>) -> A {
    A::from_arg_matches(&A::augment_args(Command::new("lab")).get_matches_from(line)).unwrap()
}
