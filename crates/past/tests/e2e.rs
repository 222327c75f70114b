//! The main benchmark, in small. It runs itself again under another clock, so it is tested as a
//! program. The server is the one that `cargo test --workspace` builds beside it.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_stratum-past");
const SMALL_MONTH: &str = "--scale=0.01 --days=2 --past-density=0.02";

/// `flags` come last, and the report's path after them.
fn report_of(flags: &str) -> Value {
    let folder = tempfile::tempdir().unwrap();
    let report = folder.path().join("report.json");
    let output = Command::new(PROGRAM)
        .arg("--binary")
        .arg(Path::new(PROGRAM).with_file_name("stratum"))
        .arg("--keep")
        .arg(folder.path())
        .args(SMALL_MONTH.split_whitespace())
        .args(flags.split_whitespace())
        .arg("--json")
        .arg(&report)
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    eprintln!("{said}");
    serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap()
}

#[test]
fn a_recording_in_slow_motion_is_played_in_front_of_the_month_and_answered_exactly() {
    let report = report_of(
        "--slowdown=1.5 --lead-in=6s --warm-up=1s --duration=5s --cores=0 --nodes=3 --kill=1 \
         --bounds=exact --engineers=4 --dashboards=1 --think=50ms --timeout=110s",
    );
    let run = &report["runs"][0];
    let answers = &run["answers"];
    assert_eq!(
        [&answers["wrong"], &answers["failed"]],
        [0, 0],
        "{report:#}"
    );
    // The count of the whole store holds every record of the month and of the recording.
    assert_eq!(answers["has_census"], true, "{report:#}");
    // However slow the machine, the dashboard opens.
    assert!(answers["checked"].as_u64() >= Some(9), "{report:#}");
}

#[test]
fn the_storm_loses_nothing_and_compactors_leave_the_month_alone() {
    let report = report_of(
        "--storm -- --rate=1k --duration=10s --cores=0 --nodes=2 --engineers=4 --dashboards=1 \
         --think=200ms --settle-max=10m",
    );
    assert_eq!(report["answers"]["wrong"], 0, "{report:#}");
    assert_eq!(report["answers"]["has_census"], true, "{report:#}");
    assert!(report["drained_in_seconds"].is_u64(), "{report:#}");
}
