//! `stratum ingest` stores each line of a named file once, and as it was written.

use std::fs::File;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, Datelike, TimeDelta, Utc};
use serde_json::json;
use tempfile::TempDir;

use super::{Shell, gzipped, lines_of};
use crate::bed::{Bed, node};
use crate::records::{CENSUS, census_of};

const BY_SERVICE: &str = "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1";

impl Shell {
    async fn with_long_retention() -> Self {
        Self {
            bed: Bed::start([node("all").flag("retention", "10y")]).await,
            folder: TempDir::new().unwrap(),
        }
    }

    /// Appends a line as syslog writes it, and as if at `written`.
    fn append_syslog(&self, stated: DateTime<Utc>, text: &str, written: SystemTime) {
        let stamp = stated.format("%b %d %H:%M:%S");
        self.append("syslog", format!("{stamp} web-1 shop: {text}\n"));
        let file = File::open(self.folder.path().join("syslog")).unwrap();
        file.set_modified(written).unwrap();
    }
}

#[tokio::test]
async fn a_rotated_file_is_the_same_file_and_another_name_is_another_program() {
    let (shell, text) = (Shell::new().await, lines_of(0..100));
    for name in [
        "messages",
        "messages-20270101.gz",
        "app.log",
        "app-2027-01-01.log.gz",
        "app.err.log",
        "worker-1.log",
        "worker-2.log",
    ] {
        match name.ends_with(".gz") {
            true => shell.append(name, gzipped(&text)),
            false => shell.append(name, &text),
        }
        shell.piped(&["ingest", name]).await;
    }
    assert_eq!(
        shell.bed.rows(BY_SERVICE).await,
        json!([
            ["app", 200],
            ["messages", 100],
            ["worker-1", 100],
            ["worker-2", 100]
        ])
    );
}

#[tokio::test]
async fn a_new_file_that_begins_as_the_rotated_one_doubles_nothing() {
    let shell = Shell::new().await;
    shell.append("app.log.1", lines_of(0..500));
    shell.piped(&["ingest", "app.log.1"]).await;
    shell.append("app.log", lines_of(0..1));
    shell.piped(&["ingest", "app.log", "app.log.1"]).await;
    assert_eq!(shell.bed.rows(CENSUS).await, census_of(500));
}

/// Each run is as on another machine, and has seen the file at another length.
#[tokio::test]
async fn runs_that_know_nothing_of_each_other_store_each_line_once() {
    let shell = Shell::new().await;
    let runs = [300, 500, 501, 900].map(async |lines| {
        std::fs::create_dir(shell.folder.path().join(lines.to_string())).unwrap();
        let (folder, file) = (lines.to_string(), format!("{lines}/app.log"));
        shell.append(&file, lines_of(0..lines));
        shell
            .piped(&["ingest", &file, "--state-dir", &folder])
            .await
    });
    futures::future::join_all(runs).await;
    assert_eq!(shell.bed.rows(CENSUS).await, census_of(900));
}

#[tokio::test]
async fn a_missing_year_is_guessed_from_when_the_file_was_written() {
    let shell = Shell::with_long_retention().await;
    let written = SystemTime::now() - Duration::from_secs(3 * 365 * 86_400);
    let stated = DateTime::<Utc>::from(written) - TimeDelta::hours(1);
    shell.append_syslog(stated, "old", written);
    shell.piped(&["ingest", "syslog"]).await;
    let year = "SELECT CAST(extract(year FROM time) AS INT) FROM logs";
    assert_eq!(shell.bed.rows(year).await, json!([[stated.year()]]));
}

#[tokio::test]
async fn a_line_is_stored_once_though_a_later_run_guesses_another_year() {
    let shell = Shell::with_long_retention().await;
    for day in ["2024-06-01T12:00:00Z", "2025-06-02T12:00:00Z"] {
        let time: DateTime<Utc> = day.parse().unwrap();
        shell.append_syslog(time, day, time.into());
        shell.piped(&["ingest", "syslog"]).await;
    }
    let years = "SELECT CAST(extract(year FROM time) AS INT) FROM logs ORDER BY 1";
    assert_eq!(shell.bed.rows(years).await, json!([[2024], [2025]]));
}

#[tokio::test]
#[should_panic(expected = "the second day's line is left out")]
async fn known_issue_two_generations_that_begin_with_equal_bytes_share_those_lines() {
    let shell = Shell::new().await;
    for name in ["backup-20270101.log", "backup-20270102.log"] {
        shell.append(name, "backup failed\n");
        shell.piped(&["ingest", name]).await;
    }
    let count = shell.bed.count("logs").await;
    assert_eq!(count, 2, "the second day's line is left out");
}

#[tokio::test]
async fn a_line_is_stored_as_it_was_written() {
    let shell = Shell::new().await;
    let fields = r#"{"msg":"paid ","card":89014103211118510720,"price":1.10,"ids":[1e999],"u.id":"a","u":{"id":"b"},"u.id":"c"}"#;
    shell.append("fields.log", format!("{fields}\n"));
    // A line is divided at 256 KiB.
    let long: Vec<_> = (0..6)
        .map(|back| "x".repeat((256 << 10) - back) + "€   € ")
        .collect();
    shell.append("long.log", long.join("\n"));
    shell.piped(&["ingest", "fields.log", "long.log"]).await;

    let keys = ["card", "price", "ids", "u.id", "u.id_2", "u.id_3"];
    let values = keys.map(|key| format!("attributes['{key}']")).join(", ");
    assert_eq!(
        (shell.bed)
            .rows(&format!(
                "SELECT body, {values} FROM logs WHERE service = 'fields'"
            ))
            .await,
        json!([[
            "paid ",
            "89014103211118510720",
            "1.10",
            "[1e999]",
            "a",
            "b",
            "c"
        ]])
    );
    let bodies = "SELECT body FROM logs WHERE service = 'long' ORDER BY time";
    let pieces: Vec<[String; 1]> = serde_json::from_value(shell.bed.rows(bodies).await).unwrap();
    assert!(pieces.concat().concat() == long.concat());
}

#[tokio::test]
async fn no_line_of_json_stops_a_load() {
    let shell = Shell::new().await;
    let many: serde_json::Map<_, _> = (0..4000).map(|it| (it.to_string(), json!(0))).collect();
    let long_key = json!({ "msg": "odd", "body": { "k".repeat(20_000): many } });
    let not_utf_8 = [b"{\"a\":\"", &[0xff; 250_000][..], b"\"}\n"].concat();
    shell.append("app.log", format!("before\n{long_key}\n"));
    shell.append("app.log", not_utf_8);
    shell.append("app.log", "after\n");
    shell.piped(&["ingest", "app.log"]).await;
    assert_eq!(shell.bed.count("logs").await, 4);
}
