//! What `stratum ingest` makes of lines, where that depends on a node. The layouts have unit tests.

use std::process::Stdio;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;

use super::{Shell, finish};
use crate::bed::{BINARY, Bed, eventually, forgetful_node, metric};
use crate::records::{DAY, HOUR, SECOND, now, rfc3339, span, spans_of};

#[tokio::test]
async fn a_bare_number_is_a_time_only_if_the_node_accepts_it() {
    let long_ago = (now() - 400 * DAY) / SECOND;
    let text = format!("{long_ago} a\n{} b\n", long_ago + 1);
    let older = format!("logs WHERE time < '{}'", rfc3339(now() - DAY));

    let shell = Shell::new().await;
    shell.append("ids.log", &text);
    let outcome = shell.run(&["ingest", "ids.log"]).await;
    let notice = "ids.log: 2 lines may state a time that was not read";
    assert!(
        outcome.code == 0 && outcome.err.contains(notice),
        "{outcome:?}"
    );
    assert_eq!(shell.bed.count("logs").await, 2);

    let archive = Shell::with_long_retention().await;
    archive.append("old.log", &text);
    let outcome = archive.run(&["ingest", "old.log"]).await;
    assert!(!outcome.err.contains("not read"), "{outcome:?}");
    assert_eq!(archive.bed.count(&older).await, 2);
}

#[tokio::test]
async fn lines_of_several_hosts_without_times_keep_their_order_and_are_stored_once() {
    let shell = Shell::new().await;
    let line = |it: u64| json!({ "host": format!("web-{}", it % 2), "msg": it.to_string() });
    shell.append(
        "app.log",
        String::from_iter((0..1000).map(|it| format!("{}\n", line(it)))),
    );
    for _ in 0..2 {
        assert_eq!(shell.load(&["app.log"]).await, 1000);
    }
    let numbers = "SELECT CAST(body AS INT) FROM logs ORDER BY time";
    assert_eq!(
        shell.bed.rows(numbers).await,
        json!(Vec::from_iter((0..1000).map(|it| [it])))
    );
}

#[tokio::test]
async fn a_time_without_a_zone_is_in_the_machines_and_is_stored_once_in_any() {
    load_in_two_zones(Shell::new().await, async |_| {}).await;
}

#[tokio::test]
async fn a_line_that_is_read_otherwise_is_known_past_the_id_window() {
    let shell = Shell {
        bed: Bed::start([forgetful_node("all").flag("id-window", "0s")]).await,
        folder: TempDir::new().unwrap(),
    };
    // A span's id expires, and is younger than the line's.
    let pass_the_window = async |bed: &Bed| {
        let ids = async || metric(bed, "stratum_catalog_ids{kind=\"record\"}").await;
        let spans = (1..=1000).map(|it| span(1, it, "pay", now() + 5 * SECOND));
        bed.store(&spans_of("shop", spans)).await;
        eventually("the spans have ids", ids, |it| *it >= 1000).await;
        eventually("those have expired", ids, |it| *it < 1000).await;
    };
    load_in_two_zones(shell, pass_the_window).await;
}

async fn load_in_two_zones(shell: Shell, between: impl AsyncFn(&Bed)) {
    let time = now() / SECOND * SECOND;
    let on_the_wall = &rfc3339(time - 5 * HOUR)[..19];
    shell.append("app.log", format!("{on_the_wall} INFO up\n"));
    for (zone, offset) in [("EST5", "UTC-05:00"), ("UTC0", "UTC+00:00")] {
        if zone == "UTC0" {
            between(&shell.bed).await;
        }
        let mut command = shell.command(BINARY, &["ingest", "app.log"]);
        command.env("TZ", zone);
        let outcome = finish(command).await;
        assert!(
            outcome.code == 0 && outcome.err.contains(offset),
            "{outcome:?}"
        );
        assert_eq!(
            shell.bed.rows("SELECT time FROM logs").await,
            json!([[rfc3339(time)]])
        );
    }
}

#[tokio::test]
async fn the_parts_of_a_containers_line_are_one_log_and_are_stored_once() {
    let (shell, stamp) = (Shell::new().await, rfc3339(now()));
    let lines =
        |rests: &[&str]| String::from_iter(rests.iter().map(|it| format!("{stamp} {it}\n")));
    shell.append(
        "0.log",
        lines(&["stdout P card ", "stderr F oops", "stdout F declined"]),
    );
    assert_eq!(shell.load(&["0.log"]).await, 2);
    shell.append("0.log", lines(&["stderr P never ended"]));
    assert_eq!(shell.load(&["0.log"]).await, 3);
    assert_eq!(
        shell
            .bed
            .rows("SELECT substr(body, strpos(body, 'std')) FROM logs ORDER BY time")
            .await,
        json!([
            ["stderr F oops"],
            ["stdout F card declined"],
            ["stderr P never ended"]
        ])
    );
}

#[tokio::test]
async fn a_cut_line_waits_for_its_end_while_its_file_is_being_written() {
    let (shell, stamp) = (Shell::new().await, rfc3339(now()));
    shell.append(
        "0.log",
        format!("{stamp} stdout P card \n{stamp} stderr F oops\n"),
    );
    let path = shell.folder.path().join("0.log");
    let _runtime = std::fs::File::options().append(true).open(path).unwrap();
    shell.run(&["ingest", "0.log"]).await;
    shell.append("0.log", format!("{stamp} stdout F declined\n"));
    shell.run(&["ingest", "0.log"]).await;
    let bodies = "SELECT substr(body, strpos(body, 'std')) FROM logs ORDER BY time";
    assert_eq!(
        shell.bed.rows(bodies).await,
        json!([["stderr F oops"], ["stdout F card declined"]])
    );
}

#[tokio::test]
async fn a_dry_run_shows_what_is_read_and_stores_nothing() {
    let shell = Shell::new().await;
    shell.append("app.log", "\n03/04/2026 10:00:00 warn: slow shard=3\n");
    let outcome = shell.run(&["ingest", "--dry-run", "app.log"]).await;
    assert!(
        outcome.code == 0 && outcome.err.contains("--date-order"),
        "{outcome:?}"
    );
    let ordered = [
        "ingest",
        "--dry-run",
        "app.log",
        "--date-order",
        "dmy",
        "--zone",
        "Europe/Paris",
    ];
    let log: serde_json::Value = serde_json::from_str(&shell.piped(&ordered).await).unwrap();
    assert_eq!(
        json!([log["line"], log["time"], log["level"], log["attributes"]]),
        json!([2, "2026-04-03T08:00:00.000000000Z", "WARN", { "shard": "3" }])
    );
    assert_eq!(shell.bed.count("logs").await, 0);
}

#[tokio::test]
async fn a_pipe_that_is_stopped_keeps_its_last_lines() {
    stop_a_pipe(&[Signal::SIGTERM]).await;
}

#[tokio::test]
async fn a_pipe_keeps_its_last_lines_if_it_is_stopped_twice_as_timeout_does() {
    stop_a_pipe(&[Signal::SIGTERM; 2]).await;
}

#[tokio::test]
async fn a_pipe_keeps_its_last_lines_at_a_hang_up() {
    stop_a_pipe(&[Signal::SIGHUP]).await;
}

#[tokio::test]
async fn a_warning_that_cannot_be_written_stops_no_load() {
    let shell = Shell::new().await;
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut command = shell.command(BINARY, &["ingest"]);
    let mut ingest = command
        .stdin(Stdio::piped())
        .stderr(writer)
        .spawn()
        .unwrap();
    let lines = chrono::Utc::now()
        .format("up\n%F %T CST shutting down\n")
        .to_string();
    let mut pipe = ingest.stdin.take().unwrap();
    pipe.write_all(lines.as_bytes()).await.unwrap();
    drop(pipe);
    assert!(ingest.wait().await.unwrap().success());
    assert_eq!(shell.bed.count("logs").await, 2);
}

async fn stop_a_pipe(signals: &[Signal]) {
    let shell = Shell::new().await;
    let mut command = shell.command(BINARY, &["ingest"]);
    let mut ingest = command.stdin(Stdio::piped()).spawn().unwrap();
    let mut pipe = ingest.stdin.take().unwrap();
    pipe.write_all(b"up\n").await.unwrap();
    let count = async || shell.bed.count("logs").await;
    eventually("the first line is stored", count, |&n| n == 1).await;
    pipe.write_all(b"failed\n").await.unwrap();
    for (at, signal) in signals.iter().enumerate() {
        // The kernel makes one of signals that come together.
        tokio::time::sleep(Duration::from_millis(50 * at as u64)).await;
        kill(Pid::from_raw(ingest.id().unwrap() as i32), *signal).unwrap();
    }
    pipe.write_all(b"shutting down\n").await.unwrap();
    drop(pipe);
    ingest.wait().await.unwrap();
    assert_eq!(shell.bed.count("logs").await, 3);
}

#[tokio::test]
async fn the_machines_zone_chooses_a_names_meaning() {
    let shell = Shell::new().await;
    shell.append("app.log", "2027-01-01 09:00:00 PST INFO up\n");
    for (zone, hour) in [
        ("PST-8", "01"),
        ("Asia/Manila", "01"),
        ("Asia/Singapore", "17"),
    ] {
        let mut command = shell.command(BINARY, &["ingest", "--dry-run", "app.log"]);
        command.env("TZ", zone);
        let out = finish(command).await.out;
        assert!(out.contains(&format!("T{hour}:00:00")), "{zone}: {out}");
    }
}
