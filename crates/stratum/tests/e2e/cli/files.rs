//! `stratum ingest` stores each line of a named file once, and as it was written.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use chrono::{DateTime, Datelike, TimeDelta, Utc};
use serde_json::json;
use tempfile::TempDir;

use super::{Shell, gzipped, lines_of};
use crate::bed::{Bed, node};
use crate::records::CENSUS;

const BY_SERVICE: &str = "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1";

/// Eight of these could not recur by chance.
pub(super) fn fine_lines_of(numbers: std::ops::Range<u64>) -> String {
    static START: LazyLock<String> = LazyLock::new(|| Utc::now().format("%FT%T").to_string());
    String::from_iter(numbers.map(|it| format!("{}.{:06}Z {it}\n", *START, it + 1)))
}

impl Shell {
    pub(super) async fn with_long_retention() -> Self {
        Self {
            bed: Bed::start([node("all").flag("retention", "10y")]).await,
            folder: TempDir::new().unwrap(),
        }
    }

    /// Makes a file that was last written on this day of a recent month.
    pub(super) fn write_on(&self, day: u64, file: &str, text: impl AsRef<[u8]>) {
        let path = self.folder.path().join(file);
        std::fs::write(&path, text).unwrap();
        let written = SystemTime::UNIX_EPOCH + Duration::new(1_700_000_000 + day * 86_400, 1_000);
        File::open(path).unwrap().set_modified(written).unwrap();
    }

    /// As gzip and zstd do.
    pub(super) fn give_time_of(&self, original: &str, archive: &str) {
        let [original, archive] = [original, archive].map(|it| self.folder.path().join(it));
        let written = original.metadata().unwrap().modified().unwrap();
        File::open(archive).unwrap().set_modified(written).unwrap();
    }

    pub(super) fn remove(&self, file: &str) {
        std::fs::remove_file(self.folder.path().join(file)).unwrap();
    }

    /// Loads `files`, and counts the logs.
    pub(super) async fn load(&self, files: &[&str]) -> u64 {
        self.piped(&[&["ingest"], files].concat()).await;
        self.bed.count("logs").await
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
    let (shell, text) = (Shell::new().await, fine_lines_of(0..100));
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
    // The one line of the new file is `0`, which is the only one that was written twice.
    let census = json!([[501, 500, 499 * 500 / 2]]);
    assert_eq!(shell.bed.rows(CENSUS).await, census);
}

/// Each run is as on another machine, and has seen the file at another length.
#[tokio::test]
async fn runs_that_know_nothing_of_each_other_store_each_line_of_unique_text_once() {
    let shell = Shell::new().await;
    let runs = [300, 500, 501, 900].map(async |lines| {
        std::fs::create_dir(shell.folder.path().join(lines.to_string())).unwrap();
        let (folder, file) = (lines.to_string(), format!("{lines}/app.log"));
        shell.append(&file, fine_lines_of(0..lines));
        shell
            .piped(&["ingest", &file, "--state-dir", &folder])
            .await
    });
    futures::future::join_all(runs).await;
    assert_eq!(shell.bed.count("logs").await, 900);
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
async fn equal_lines_of_files_with_different_dates_are_each_stored_once() {
    let shell = Shell::new().await;
    let names = [1, 2, 3, 4].map(|day| format!("backup-2027010{day}.log"));
    for (day, word) in (1..).zip(["failed", "done", "failed", "failed"]) {
        let name = &names[day as usize - 1];
        shell.write_on(day, name, format!("backup {word}\n"));
        assert_eq!(shell.load(&[name]).await, day);
    }
    for oldest in 0..names.len() {
        let left: Vec<_> = names[oldest..].iter().map(String::as_str).collect();
        assert_eq!(shell.load(&left).await, 4);
        shell.remove(left[0]);
    }
}

#[tokio::test]
async fn the_banner_of_each_generation_is_stored_once_through_rotation_and_compression() {
    let shell = Shell::new().await;
    let texts = ["banner\n", "banner\n", "banner\na\n", "banner\na\nb\n"];
    let mut lines = 0;
    for (today, text) in texts.iter().enumerate() {
        let mut names = vec!["app.log".to_owned()];
        for (day, old) in texts[..today].iter().enumerate() {
            let (name, bytes) = match today - day {
                1 => ("app.log.1".into(), old.as_bytes().to_vec()),
                age => (format!("app.log.{age}.gz"), gzipped(old)),
            };
            shell.write_on(day as u64, &name, bytes);
            names.push(name);
        }
        shell.write_on(today as u64, "app.log", text);
        lines += text.lines().count() as u64;
        assert_eq!(shell.load(&["app.log"]).await, lines);
        let names: Vec<_> = names.iter().map(String::as_str).collect();
        assert_eq!(shell.load(&names).await, lines);
    }
}

#[tokio::test]
async fn a_banner_is_not_stored_again_when_the_generation_before_changes_or_goes() {
    let shell = Shell::new().await;
    // The first is never loaded.
    let names = ["app.log.2", "app.log.1", "app.log"];
    for (day, name) in (1..).zip(names) {
        shell.write_on(day * 10, name, format!("banner\nday {day}\n"));
    }
    assert_eq!(shell.load(&names[1..]).await, 4);
    shell.append("app.log.1", "late\n");
    assert_eq!(shell.load(&names[1..]).await, 5);
    for oldest in 0..2 {
        shell.remove(names[oldest]);
        assert_eq!(shell.load(&names[oldest + 1..]).await, 5);
    }
}

/// `app.log*` names the newest first.
#[tokio::test]
async fn the_oldest_generation_is_known_without_its_note_though_it_was_loaded_last() {
    let shell = Shell::new().await;
    shell.write_on(1, "app.log.1", "banner\na\n");
    shell.write_on(2, "app.log", "banner\nb\n");
    assert_eq!(shell.load(&["app.log", "app.log.1"]).await, 4);
    assert_eq!(shell.load(&["app.log.1", "--state-dir", "empty"]).await, 4);
}

#[tokio::test]
async fn files_that_part_from_others_with_an_equal_line_each_keep_their_banner() {
    let shell = Shell::new().await;
    for (day, lines) in (1..).zip(["a\nok", "b\nok", "a\nfailed", "b\nfailed"]) {
        shell.write_on(day, "app.log", format!("banner\n{lines}\n"));
        assert_eq!(shell.load(&["app.log"]).await, 3 * day);
    }
}

#[tokio::test]
async fn copies_of_a_growing_file_with_unique_text_are_no_new_generation() {
    let shell = Shell::new().await;
    for (day, copy) in (0..).zip(["app.log.bak", "app.log-20270101", "app.log-20270102"]) {
        shell.append("app.log", fine_lines_of(day * 10..day * 10 + 10));
        shell.append(copy, fine_lines_of(0..day * 10 + 10));
        assert_eq!(shell.load(&["app.log", copy]).await, day * 10 + 10);
    }
}

#[tokio::test]
async fn a_generation_that_begins_as_a_deleted_or_overwritten_one_keeps_those_lines() {
    let shell = Shell::new().await;
    for (day, name) in (1..).zip(["backup-20270101.log", "backup-20270102.log"]) {
        shell.append(name, "backup failed\n");
        assert_eq!(shell.load(&[name]).await, day);
        assert_eq!(shell.load(&[name]).await, day);
        shell.remove(name);
    }
    for start in 1..=3 {
        shell.write_on(start, "app.log", "banner\n");
        shell.load(&["app.log"]).await;
        shell.append("app.log", format!("start {start}\n"));
        assert_eq!(shell.load(&["app.log"]).await, 2 + 3 * start - 1);
        shell.append("app.log", "ready\n");
        assert_eq!(shell.load(&["app.log"]).await, 2 + 3 * start);
    }
    // Without notes it could be a fourth start, or another machine's file.
    let without_notes = ["app.log", "--state-dir", "empty"];
    assert_eq!(shell.load(&without_notes).await, 11 + 3);
}

#[tokio::test]
async fn files_of_one_name_in_two_folders_keep_their_equal_first_lines_and_a_copy_does_not() {
    let shell = Shell::new().await;
    let started = format!("{} INFO started\n", Utc::now().format("%FT%TZ"));
    let files = ["shop/app.log", "bank/app.log", "archive/app.log"];
    for (file, first) in files.into_iter().zip([0, 8, 8]) {
        std::fs::create_dir(shell.folder.path().join(file).parent().unwrap()).unwrap();
        shell.append(file, started.clone() + &fine_lines_of(first..first + 8));
    }
    assert_eq!(shell.load(&files).await, 18);
    assert_eq!(shell.load(&[files[2], files[0]]).await, 18);
}

#[tokio::test]
async fn two_folders_that_are_rotated_on_one_day_keep_their_banners() {
    let shell = Shell::new().await;
    for (rows, folder) in [(4, "shop"), (8, "bank")] {
        std::fs::create_dir(shell.folder.path().join(folder)).unwrap();
        let files = ["app.log-20270101", "app.log"].map(|name| format!("{folder}/{name}"));
        for (day, file) in (1..).zip(&files) {
            shell.write_on(day, file, format!("banner\n{folder} {day}\n"));
        }
        for _ in 0..2 {
            assert_eq!(shell.load(&[&files[0], &files[1]]).await, rows);
        }
    }
}

#[tokio::test]
async fn a_short_file_that_is_overwritten_with_equal_lines_is_new_each_time() {
    let shell = Shell::new().await;
    let mut rows = 0;
    let texts = ["ok\n", "ok\n", "failed\n", "ok\nok\n", "ok\n", "ok", "ok"];
    for (day, text) in (1..).zip(texts) {
        shell.write_on(day, "backup.log", text);
        rows += text.lines().count() as u64;
        for _ in 0..2 {
            assert_eq!(shell.load(&["backup.log"]).await, rows, "day {day}");
        }
    }
}

#[tokio::test]
async fn files_that_part_only_after_many_lines_each_keep_them_all() {
    let shell = Shell::new().await;
    for day in 1..=3 {
        shell.write_on(day, "job.log", lines_of(0..300) + &format!("day {day}\n"));
        for _ in 0..2 {
            assert_eq!(shell.load(&["job.log"]).await, 301 * day);
        }
    }
}

/// Each generation is shorter than the last, so that no digest can tell it from that one's start.
#[tokio::test]
async fn a_banner_of_hundreds_of_lines_is_stored_once_for_each_generation() {
    let time = Utc::now().format("%FT%TZ ").to_string();
    for stamp in ["", &time] {
        let (shell, mut rows) = (Shell::new().await, 0);
        let [live, rotated] = ["app.log", "app.log.1"].map(|it| shell.folder.path().join(it));
        for (day, lines) in [(1, 300), (2, 100), (3, 5)] {
            let line = format!("{stamp}day {}\n", "x".repeat(9 - day as usize));
            let text = lines_of(0..300) + &line.repeat(lines);
            shell.write_on(2 * day, "app.log", &text);
            rows += 300 + lines as u64;
            assert_eq!(shell.load(&["app.log"]).await, rows, "{stamp}day {day}");
            shell.append("app.log", &line);
            rows += 1;
            std::fs::rename(&live, &rotated).unwrap();
            assert_eq!(shell.load(&["app.log.1"]).await, rows, "{stamp}day {day}");
        }
    }
}

#[tokio::test]
async fn a_shorter_file_that_parts_from_a_noted_one_near_its_own_end_keeps_its_banner() {
    let (shell, mut rows) = (Shell::new().await, 0);
    for folder in ["bank", "backup"] {
        std::fs::create_dir(shell.folder.path().join(folder)).unwrap();
    }
    let text = |day, lines| lines_of(0..300) + &format!("day {day}\n").repeat(lines);
    for (day, file, lines) in [
        (1, "job.log", 15),
        (2, "job.log", 10),
        (3, "bank/job.log", 5),
    ] {
        shell.write_on(day, file, text(day, lines));
        rows += 300 + lines as u64;
        for _ in 0..2 {
            assert_eq!(shell.load(&[file]).await, rows, "day {day}");
        }
    }
    // Another machine's job may have got as far as this.
    shell.write_on(4, "backup/job.log", text(2, 7));
    assert_eq!(shell.load(&["backup/job.log"]).await, rows + 307);
}

#[tokio::test]
async fn a_shorter_copy_is_still_known_once_its_file_is_gone() {
    let shell = Shell::new().await;
    std::fs::create_dir(shell.folder.path().join("backup")).unwrap();
    shell.write_on(1, "job.log", fine_lines_of(0..400));
    shell.write_on(2, "backup/job.log", fine_lines_of(0..300));
    assert_eq!(shell.load(&["job.log", "backup/job.log"]).await, 400);
    shell.remove("job.log");
    assert_eq!(shell.load(&["backup/job.log"]).await, 400);
}

/// `copytruncate` copies 300 lines of a file, which grows and is loaded before it is truncated.
#[tokio::test]
async fn a_copy_that_is_shorter_than_what_was_loaded_is_known_once_its_file_is_truncated() {
    let (shell, now) = (Shell::new().await, Utc::now());
    let line = |n| {
        format!(
            "{} {n}\n",
            (now - TimeDelta::seconds(999 - n)).format("%FT%TZ")
        )
    };
    let text = |numbers: std::ops::Range<i64>| String::from_iter(numbers.map(line));
    shell.append("job.log", text(0..400));
    shell.append("job.log.1", text(0..300));
    assert_eq!(shell.load(&["job.log"]).await, 400);
    shell.write_on(1, "job.log", text(400..420));
    assert_eq!(shell.load(&["job.log", "job.log.1"]).await, 420);
}

#[tokio::test]
async fn a_file_that_cannot_be_read_to_its_end_stops_no_other() {
    let (shell, packed) = (Shell::new().await, gzipped(&lines_of(0..50_000)));
    let mut damaged = packed.clone();
    damaged[packed.len() - 5] ^= 1;
    shell.append("cut.gz", &packed[..packed.len() / 2]);
    shell.append("damaged.gz", damaged);
    shell.append("wide.log", b"\xff\xfeu\0p\0\n\0");
    shell.append("sound.log", "up\n");
    let files = [
        "cut.gz",
        "damaged.gz",
        "wide.log",
        "absent.log",
        "sound.log",
    ];
    let run = shell.run(&[&["ingest"], &files[..]].concat()).await;
    assert!(
        run.code == 5 && run.err.contains("4 files could not be read"),
        "{run:?}"
    );
    let whole = "SELECT service, count(*) > 20000 AND max(TRY_CAST(body AS INT)) + 1 = count(*) \
        FROM logs GROUP BY 1 ORDER BY 1";
    assert_eq!(
        shell.bed.rows(whole).await,
        json!([["cut", true], ["sound", false]])
    );
}

#[tokio::test]
async fn a_file_that_is_found_half_compressed_is_not_stored_again() {
    let (shell, text) = (Shell::new().await, lines_of(0..5_000));
    shell.append("job.log.1", &text);
    assert_eq!(shell.load(&["job.log.1"]).await, 5_000);
    let packed = gzipped(&text);
    let (start, rest) = packed.split_at(packed.len() * 3 / 4);
    shell.append("job.log.1.gz", start);
    let run = shell.run(&["ingest", "job.log.1.gz"]).await;
    assert_ne!(run.code, 0, "it is cut short");
    assert_eq!(shell.bed.count("logs").await, 5_000);
    shell.append("job.log.1.gz", rest);
    shell.give_time_of("job.log.1", "job.log.1.gz");
    shell.remove("job.log.1");
    assert_eq!(shell.load(&["job.log.1.gz"]).await, 5_000);
}

#[tokio::test]
async fn an_equal_file_with_the_same_time_in_another_folder_is_kept_and_the_user_is_told() {
    let shell = Shell::new().await;
    for (folder, is_told) in [("web-1", false), ("web-2", true)] {
        let file = format!("{folder}/job.log");
        std::fs::create_dir(shell.folder.path().join(folder)).unwrap();
        shell.write_on(1, &file, "ok\n");
        let run = shell.run(&["ingest", &file]).await;
        assert_eq!(run.err.contains("as a new file"), is_told, "{run:?}");
    }
    assert_eq!(shell.bed.count("logs").await, 2);
}

/// Its program numbers its logs anew at each start.
#[tokio::test]
async fn a_line_with_its_own_uid_is_not_taken_for_that_of_twelve_hours_before() {
    let shell = Shell::with_long_retention().await;
    for (day, half) in [(1, "AM"), (2, "PM")] {
        let time = format!("2025-01-01 09:00:00 {half}");
        let line = json!({"time": time, "msg": "started", "log.record.uid": "1"});
        shell.write_on(day, "job.log", format!("{line}\n"));
        assert_eq!(shell.load(&["job.log"]).await, day);
    }
}

/// The file system shows the same if it was touched, or copied there without its time.
#[tokio::test]
async fn a_file_that_is_written_again_is_taken_for_new_and_the_user_is_told() {
    let shell = Shell::new().await;
    shell.write_on(1, "job.log", lines_of(0..300));
    for (is_written_again, rows) in [(false, 300), (true, 600), (false, 600)] {
        if is_written_again {
            shell.write_on(2, "job.log", lines_of(0..300));
        }
        let run = shell.run(&["ingest", "job.log"]).await;
        assert_eq!(
            run.err.contains("as a new file"),
            is_written_again,
            "{run:?}"
        );
        assert_eq!(shell.bed.count("logs").await, rows);
    }
}

#[tokio::test]
async fn two_machines_equal_long_files_are_both_stored() {
    let shell = Shell::new().await;
    for machine in ["alder", "birch"] {
        std::fs::create_dir(shell.folder.path().join(machine)).unwrap();
        shell.append(&format!("{machine}/job.log"), lines_of(0..320));
    }
    for (machine, rows) in [
        ("alder", 320),
        ("birch", 640),
        ("alder", 640),
        ("birch", 640),
    ] {
        let file = format!("{machine}/job.log");
        assert_eq!(shell.load(&[&file, "--state-dir", machine]).await, rows);
    }
}

#[tokio::test]
async fn nothing_is_stored_if_the_load_state_cannot_be_kept() {
    let shell = Shell::new().await;
    shell.append("app.log", "up\n");
    let run = shell
        .run(&["ingest", "app.log", "--state-dir", "app.log"])
        .await;
    assert!(run.code == 5 && run.err.contains("--state-dir"), "{run:?}");
    assert_eq!(shell.bed.count("logs").await, 0);
}

#[tokio::test]
async fn no_banner_is_stored_again_if_the_notes_are_lost_and_the_order_changes() {
    let shell = Shell::new().await;
    for folder in ["shop", "bank"] {
        std::fs::create_dir(shell.folder.path().join(folder)).unwrap();
        shell.append(&format!("{folder}/app.log"), format!("banner\n{folder}\n"));
    }
    shell.load(&["shop/app.log", "bank/app.log"]).await;
    let again = ["bank/app.log", "shop/app.log", "--state-dir", "empty"];
    assert_eq!(shell.load(&again).await, 4, "each banner is stored once");
}

/// A finished file may end so too, and its last line must be stored.
#[tokio::test]
async fn half_a_line_whose_writer_cannot_be_seen_is_stored_and_later_the_whole() {
    let shell = Shell::new().await;
    for half in ["on", "e\n"] {
        shell.append("app.log", half);
        shell.load(&["app.log"]).await;
    }
    let bodies = shell.bed.rows("SELECT body FROM logs ORDER BY 1").await;
    assert_eq!(bodies, json!([["on"], ["one"]]));
}

#[tokio::test]
async fn a_last_line_that_ends_where_a_buffer_does_waits_until_the_file_is_finished() {
    let shell = Shell::new().await;
    shell.append("app.log", "x".repeat(4093) + "\ntw");
    let run = shell.run(&["ingest", "app.log"]).await;
    assert!(run.err.contains("its last line is left"), "{run:?}");
    shell.append("app.log", "o\n");
    assert_eq!(shell.load(&["app.log"]).await, 2);
    shell.write_on(1, "old.log", "x".repeat(4096));
    shell.append("new.log.1.gz", gzipped(&"x".repeat(4096)));
    assert_eq!(shell.load(&["old.log", "new.log.1.gz"]).await, 4);
    shell.append("live.log.0", "x".repeat(4096));
    assert_eq!(shell.load(&["live.log.0"]).await, 4);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_line_that_is_still_being_written_is_stored_once_it_is_whole() {
    let shell = Shell::new().await;
    let mut writer = File::create(shell.folder.path().join("app.log")).unwrap();
    writer.write_all(b"one\ntw").unwrap();
    let run = shell.run(&["ingest", "app.log"]).await;
    assert!(run.err.contains("left for the next run"), "{run:?}");
    writer.write_all(b"o\n").unwrap();
    shell.load(&["app.log"]).await;
    let bodies = shell.bed.rows("SELECT body FROM logs ORDER BY 1").await;
    assert_eq!(bodies, json!([["one"], ["two"]]));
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

/// Another `--zone` stands for a mended parser.
#[tokio::test]
async fn a_line_is_not_stored_again_when_it_is_read_otherwise() {
    let shell = Shell::with_long_retention().await;
    let own = r#"{"time":"2025-01-01 09:00:00","log.record.uid":7}"#;
    let blank = r#"{"log.record.uid":""}"#;
    shell.append(
        "app.log",
        format!("2025-01-01 04:00:00 up\n  at main\n{own}\n{blank}\n"),
    );
    for zone in ["+00:00", "+02:00"] {
        assert_eq!(shell.load(&["app.log", "--zone", zone]).await, 4);
    }
    let keys = "SELECT DISTINCT unnest(map_keys(attributes)) FROM logs";
    assert_eq!(shell.bed.rows(keys).await, json!([["log.record.uid"]]));
}
