//! The benchmark, in small: every kind of query under live ingest, with every answer checked.

use clap::{Args as _, Command, FromArgMatches};
use serde_json::Value;
use stratum_lab::bench::{self, Args};

use crate::bed::BINARY;

#[tokio::test(flavor = "multi_thread")]
async fn the_benchmark_gets_no_wrong_or_failed_answer() {
    let report = tempfile::NamedTempFile::new().unwrap();
    // No cores are set aside, since that would move the other tests off them.
    let flags = "bench --records=100k --rate=2k --nodes=2 --cores=0 --engineers=8 --heavy-users=1 --dashboards=1 \
                 --think=50ms --duration=8s";
    let line = flags.split_whitespace().chain(["--binary", BINARY, "--json", report.path().to_str().unwrap()]);
    let args = Args::from_arg_matches(&Args::augment_args(Command::new("bench")).get_matches_from(line)).unwrap();
    bench::run(args).await.unwrap();

    let report: Value = serde_json::from_slice(&std::fs::read(report.path()).unwrap()).unwrap();
    assert_eq!([&report["wrong"], &report["failed"]], [0, 0], "{report:#}");
    // However slow the machine, the dashboard opens, and its panels are of eight kinds.
    assert!(report["kinds"].as_array().unwrap().len() >= 8, "{report:#}");
    assert!(report["ingest"]["records"].as_u64() > Some(0));
}
