//! The recommended Collector, while its files are written in pieces, rotated and moved.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::time::Duration;

use serde_json::json;

use super::Collector;
use crate::bed::{Bed, eventually};

struct Tail {
    collector: Collector,
    bed: Bed,
    markers: u32,
}

impl Tail {
    async fn start(collector: Collector) -> Self {
        let mut tail = Self {
            collector,
            bed: Bed::single().await,
            markers: 0,
        };
        tail.start_collector();
        tail
    }

    async fn recommended() -> Self {
        Self::start(Collector::new("otlp_grpc")).await
    }

    fn start_collector(&mut self) {
        let url = format!("http://{}", self.bed.cluster.nodes[0].grpc());
        self.collector.start(&url, &[("HOSTNAME", "web-1")]);
    }

    /// Waits until a poll that began after this call has ended, and all that it read is stored.
    async fn settle(&mut self) {
        for _ in 0..2 {
            self.markers += 1;
            let marker = format!("marker {}", self.markers);
            self.collector.append("marker", &format!("{marker}\n"));
            let from = format!("logs WHERE body = '{marker}'");
            let stored = async || self.bed.count(&from).await;
            eventually("the marker is stored", stored, |count| *count > 0).await;
        }
        let queued = async || self.collector.queued().await;
        eventually("the queue is empty", queued, |it| *it == Some(0)).await;
    }

    /// The stored lines in alphabetical order, and their files' names.
    async fn stored(&mut self) -> Vec<String> {
        self.settle().await;
        let sql = "SELECT attributes['log.file.name'] || ': ' || left(body, 20) FROM logs \
                   WHERE body NOT LIKE 'marker %' ORDER BY 1";
        let rows: Vec<[String; 1]> = serde_json::from_value(self.bed.rows(sql).await).unwrap();
        rows.into_iter().flatten().collect()
    }

    fn rename(&self, from: &str, to: &str) {
        let folder = self.collector.folder();
        fs::rename(folder.join(from), folder.join(to)).unwrap();
    }
}

#[tokio::test]
async fn a_line_that_is_written_in_two_pieces_is_one_log() {
    let mut tail = Tail::recommended().await;
    tail.collector.append("app", "order 12");
    // Over two polls apart, and so beyond the default of half a second.
    for _ in 0..3 {
        tail.settle().await;
    }
    tail.collector.append("app", "34 paid\n");
    assert_eq!(tail.stored().await, ["app.log: order 1234 paid"]);
}

#[tokio::test]
async fn files_that_were_rotated_while_the_collector_was_down_are_read_to_their_ends() {
    let mut tail = Tail::recommended().await;
    tail.collector.append("app", "1\n");
    tail.settle().await;
    tail.collector.terminate().await;
    let rotated = ["app.log.1", "app.log-20270104", "app.log.2027-01-05_13"];
    for (line, name) in (2..).zip(rotated) {
        tail.collector.append("app", &format!("{line}\n"));
        tail.rename("app.log", name);
    }
    for packed in ["app.log.2.gz", "app.log.2.bz2", "app.log-20270103.lz4"] {
        fs::write(tail.collector.folder().join(packed), "packed\n").unwrap();
    }
    tail.collector.append("app", "5\n");
    tail.start_collector();
    let lines = [1, 2, 3, 4, 5].map(|line| format!("app.log: {line}"));
    assert_eq!(tail.stored().await, lines);
}

/// `copytruncate` makes its copy first, so the Collector can have read lines that the copy lacks.
async fn assert_a_shorter_copy_is_not_read_again(bytes: usize) {
    let mut tail = Tail::recommended().await;
    let copied = format!("{}\n", "=".repeat(bytes));
    tail.collector.append("app", &format!("{copied}late\n"));
    tail.settle().await;
    tail.collector.terminate().await;
    let folder = tail.collector.folder();
    fs::write(folder.join("app.log.1"), copied).unwrap();
    fs::write(folder.join("app.log"), "next\n").unwrap();
    tail.start_collector();
    let lines = ["=".repeat(20).as_str(), "late", "next"].map(|line| format!("app.log: {line}"));
    assert_eq!(tail.stored().await, lines, "each line is stored once");
}

#[tokio::test]
async fn a_copy_that_is_shorter_than_what_was_read_is_not_read_again() {
    assert_a_shorter_copy_is_not_read_again(20_000).await;
}

#[tokio::test]
#[should_panic(expected = "each line is stored once")]
async fn known_issue_a_shorter_copy_of_under_16_kib_is_read_again() {
    assert_a_shorter_copy_is_not_read_again(100).await;
}

#[tokio::test]
#[should_panic(expected = "the later file is read")]
async fn known_issue_a_shorter_file_that_follows_one_with_the_same_16_kib_is_skipped() {
    let mut tail = Tail::recommended().await;
    let banner = "=".repeat(17_000);
    tail.collector
        .append("app", &format!("{banner}\nthe first start\n"));
    tail.settle().await;
    tail.collector.remove("app");
    tail.collector
        .append("app", &format!("{banner}\nthe next\n"));
    assert_eq!(tail.stored().await.len(), 4, "the later file is read");
}

/// As with cronolog, `app.log` is a link to the file of the day.
async fn assert_a_linked_file_is_stored_once(collector: Collector, name: &str, lines: &[&str]) {
    fs::write(collector.folder().join(name), "").unwrap();
    symlink(name, collector.folder().join("app.log")).unwrap();
    assert_each_is_stored_once(Tail::start(collector).await, "app", lines).await;
}

/// Each line comes in a poll of its own.
async fn assert_each_is_stored_once(mut tail: Tail, file: &str, lines: &[&str]) {
    for line in lines {
        tail.collector.append(file, &format!("{line}\n"));
        tail.settle().await;
    }
    let (stored, written) = (tail.stored().await, lines.join("\n").lines().count());
    assert_eq!(
        stored.len(),
        written,
        "each line is stored once: {stored:?}"
    );
}

#[tokio::test]
async fn lines_with_times_are_stored_once_though_their_file_has_a_link() {
    let lines = [
        "2027-01-04 07:00:00 up",
        "2027-01-04 07:00:00 up",
        "10.0.0.1 - - [04/Jan/2027:07:00:01 +0000] \"GET /\" 200",
        "Jan  4 07:00:02 failed\n\tat main\n\tat main",
    ];
    let check = |name| assert_a_linked_file_is_stored_once(through_script(), name, &lines);
    tokio::join!(check("app.log.20270104"), check("app-2027-01-04.log"));
}

#[tokio::test]
#[should_panic(expected = "each line is stored once")]
async fn known_issue_without_the_script_a_short_file_and_a_link_to_it_are_both_stored() {
    let lines = ["2027-01-04 07:00:00 up", "2027-01-04 07:00:01 up"];
    let collector = Collector::new("otlp_grpc");
    assert_a_linked_file_is_stored_once(collector, "app.log.20270104", &lines).await;
}

fn through_script() -> Collector {
    Collector::through_script(1 << 20)
}

/// On a machine where some file has a link.
fn beside_a_link() -> Collector {
    let collector = through_script();
    collector.append("other-1", "");
    symlink("other-1.log", collector.folder().join("other.log")).unwrap();
    collector
}

/// For an instant of its rotation, a file is open but its name leads nowhere. A link to the descriptor
/// of a deleted file makes that instant last.
async fn assert_a_file_that_is_renamed_as_it_is_opened_is_read_once(collector: Collector) {
    collector.append("app", "up\n");
    let mut tail = Tail::start(collector).await;
    tail.settle().await;
    let [app, kept] = ["app.log", "kept"].map(|it| tail.collector.folder().join(it));
    fs::hard_link(&app, kept).unwrap();
    let file = fs::File::open(&app).unwrap();
    tail.collector.remove("app");
    let descriptor = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    symlink(descriptor, app).unwrap();
    tail.settle().await;
    tail.collector.remove("app");
    tail.rename("kept", "app.log.1");
    assert_eq!(tail.stored().await, ["app.log: up"], "it is stored once");
}

#[tokio::test]
async fn a_file_that_is_renamed_as_it_is_opened_keeps_its_position() {
    assert_a_file_that_is_renamed_as_it_is_opened_is_read_once(through_script()).await;
}

#[tokio::test]
async fn beside_links_a_file_that_is_renamed_as_it_is_opened_keeps_its_position() {
    assert_a_file_that_is_renamed_as_it_is_opened_is_read_once(beside_a_link()).await;
}

async fn assert_fine_times_outlast_a_rotation_to_a_dated_name(collector: Collector) {
    let lines = (1..=3).map(|it| format!("2027-01-04T07:00:00.00000{it}Z up\n"));
    collector.append("app", &String::from_iter(lines));
    let mut tail = Tail::start(collector).await;
    tail.settle().await;
    tail.collector.terminate().await;
    tail.collector.forget_positions();
    tail.rename("app.log", "app.log.2027-01-04");
    tail.start_collector();
    assert_eq!(tail.stored().await.len(), 3, "each line is stored once");
}

#[tokio::test]
async fn lines_with_fine_times_that_are_read_again_under_a_dated_name_are_stored_once() {
    assert_fine_times_outlast_a_rotation_to_a_dated_name(through_script()).await;
}

#[tokio::test]
async fn beside_links_lines_that_are_read_again_under_a_dated_name_are_stored_once() {
    assert_fine_times_outlast_a_rotation_to_a_dated_name(beside_a_link()).await;
}

#[tokio::test]
async fn a_dated_file_that_is_overwritten_keeps_the_lines_that_it_repeats() {
    let mut tail = Tail::start(beside_a_link()).await;
    for start in ["07:00:00", "07:00:01"] {
        let text = format!("Jan  4 {start} job\nok\n");
        fs::write(tail.collector.folder().join("job-2027-01-04.log"), text).unwrap();
        tail.settle().await;
    }
    assert_eq!(tail.stored().await.len(), 4);
}

#[tokio::test]
async fn a_file_whose_link_is_excluded_is_read_once() {
    let mut collector = Collector::new("otlp_grpc");
    let link = collector.folder().join("app.log");
    collector.set(json!({ "receivers": { "file_log": { "exclude": [link] } } }));
    assert_a_linked_file_is_stored_once(collector, "app.log.20270104", &["1", "2"]).await;
}

#[tokio::test]
async fn lines_without_times_are_stored_once_though_their_file_has_a_link() {
    let check = |name| assert_a_linked_file_is_stored_once(through_script(), name, &["1", "2"]);
    tokio::join!(check("app.log.20270104"), check("today.log"));
}

/// The script has no locale here, as under many a supervisor.
#[tokio::test]
async fn a_link_is_excluded_though_its_file_is_hidden_or_its_name_is_not_ascii() {
    let check = |name| assert_a_linked_file_is_stored_once(through_script(), name, &["1", "2"]);
    tokio::join!(check("café.log"), check(".today.log"));
}

/// A quote is doubled in the settings, so these take over 128 KiB.
#[tokio::test]
async fn more_links_are_excluded_than_a_variable_can_name() {
    let collector = beside_a_link();
    for number in 0..270 {
        let name = format!("{number}{}.log", "'".repeat(240));
        symlink("other-1.log", collector.folder().join(name)).unwrap();
    }
    assert_a_linked_file_is_stored_once(collector, "today.log", &["1", "2"]).await;
}

#[tokio::test]
async fn a_link_is_excluded_only_while_its_file_is_read_under_another_name() {
    let mut tail = Tail::start(through_script()).await;
    tail.settle().await;
    let (folder, link) = (tail.collector.folder().to_owned(), "it's [a] ${link}");
    for (starts, target) in [(2, "app.log.20270104"), (3, "app.log.20270104.x")] {
        fs::write(folder.join(target), "").unwrap();
        symlink(target, folder.join("next")).unwrap();
        tail.rename("next", &format!("{link}.log"));
        let started = async || tail.collector.output().matches("is ready").count();
        eventually("it has other settings", started, |it| *it == starts).await;
        for line in 1..=2 {
            tail.collector.append(link, &format!("{starts}.{line}\n"));
            tail.settle().await;
        }
    }
    assert_eq!(tail.stored().await.len(), 4);
}

#[tokio::test]
async fn a_link_is_read_if_the_settings_exclude_its_file() {
    let mut collector = beside_a_link();
    let dated = collector.folder().join("**/*.{log,txt}.2027*");
    collector.set(json!({ "receivers": { "file_log": { "exclude": [dated] } } }));
    assert_a_linked_file_is_stored_once(collector, "app.log.20270104", &["1", "2"]).await;
}

/// As `rotatelogs -L` makes it. That name is the one to exclude, since it needs no restart at the next rotation.
#[tokio::test]
async fn a_hard_link_is_excluded() {
    let collector = through_script();
    let [link, file] = ["app.log", "app.log.20270104"].map(|it| collector.folder().join(it));
    fs::write(&file, "").unwrap();
    fs::hard_link(file, &link).unwrap();
    let mut tail = Tail::start(collector).await;
    tail.settle().await;
    let said = format!("excluding the link {}\n", link.display());
    assert!(tail.collector.output().contains(&said));
    assert_each_is_stored_once(tail, "app", &["1", "2"]).await;
}

#[tokio::test]
async fn what_is_found_through_a_link_to_a_folder_is_excluded() {
    let check = async |pattern: &str| {
        let mut collector = through_script();
        let folder = collector.folder().to_owned();
        fs::create_dir_all(folder.join("v1/logs/web")).unwrap();
        symlink("v1", folder.join("current")).unwrap();
        collector.append("v1/logs/web/app", "");
        let include = ["marker.log", pattern].map(|it| folder.join(it));
        collector.set(json!({ "receivers": { "file_log": { "include": include } } }));
        let tail = Tail::start(collector).await;
        assert_each_is_stored_once(tail, "current/logs/web/app", &["1", "2"]).await;
    };
    tokio::join!(check("*/logs/web/*.log"), check("**/*.log"));
}

#[tokio::test]
async fn a_link_is_excluded_though_a_pattern_with_braces_finds_its_file() {
    let mut collector = through_script();
    let include = [collector.folder().join("{app,marker}.log{,.{[0-9]*,old}}")];
    collector.set(json!({ "receivers": { "file_log": { "include": include } } }));
    assert_a_linked_file_is_stored_once(collector, "app.log.20270104", &["1", "2"]).await;
}

#[tokio::test]
async fn a_link_is_excluded_though_the_settings_exclude_other_files_with_braces() {
    let mut collector = through_script();
    let others = collector.folder().join("{debug,audit}.log");
    collector.set(json!({ "receivers": { "file_log": { "exclude": [others] } } }));
    assert_a_linked_file_is_stored_once(collector, "app-20270104.log", &["1", "2"]).await;
}

/// Both read `other.log`, each under one name.
#[tokio::test]
async fn each_receiver_excludes_its_own_links() {
    let mut collector = through_script();
    let folder = collector.folder().to_owned();
    fs::create_dir(folder.join("web")).unwrap();
    collector.append("web/app-1", "");
    symlink("app-1.log", folder.join("web/app.log")).unwrap();
    collector.append("web/other", "0\n");
    symlink("web/other.log", folder.join("other.log")).unwrap();
    let second = json!({ "include": [folder.join("web/*.log")], "start_at": "beginning" });
    let pipeline = json!({ "receivers": ["file_log", "file_log/web"] });
    collector.set(json!({
        "receivers": { "file_log/web": second },
        "service": { "pipelines": { "logs/files": pipeline } },
    }));
    let mut tail = Tail::start(collector).await;
    for line in ["1", "2"] {
        tail.collector.append("web/app", &format!("{line}\n"));
        let from = format!("logs WHERE body = '{line}'");
        let stored = async || tail.bed.count(&from).await;
        eventually("the line is stored", stored, |count| *count > 0).await;
    }
    let stored = async || tail.bed.count("logs WHERE body = '0'").await;
    eventually("both have read it", stored, |count| *count == 2).await;
    let lines = [
        "app-1.log: 1",
        "app-1.log: 2",
        "other.log: 0",
        "other.log: 0",
    ];
    assert_eq!(tail.stored().await, lines);
}

/// The link goes as the script locks a queue.
#[tokio::test]
async fn a_link_that_is_moved_as_the_script_starts_is_excluded() {
    let mut collector = beside_a_link();
    let [link, functions] = ["other.log", "functions"].map(|it| collector.folder().join(it));
    let flock = format!("flock() {{ rm -f {}; }}", link.display());
    fs::write(&functions, flock).unwrap();
    fs::create_dir(collector.folder().join("state")).unwrap();
    fs::write(collector.folder().join("state/exporter_idle"), "-").unwrap();
    let env = [("BASH_ENV", functions.to_str().unwrap())];
    collector.start("http://127.0.0.1:1", &env);
    let output = async || collector.output();
    let output = eventually("it has started", output, |it| it.contains("is ready")).await;
    assert!(!link.exists() && output.contains(&format!("the link {}\n", link.display())));
}

/// What was written since the last poll is all that `copytruncate` can cut off.
#[tokio::test]
async fn files_are_polled_five_times_a_second() {
    let mut collector = Collector::new("otlp_grpc");
    let logs = json!({ "level": "debug", "sampling": { "enabled": false } });
    collector.set(json!({ "service": { "telemetry": { "logs": logs } } }));
    collector.start("http://127.0.0.1:1", &[]);
    let most_in_a_second = async || {
        let output = collector.output();
        let polls = output.lines().filter(|it| it.contains("matched files"));
        let seconds = Vec::from_iter(polls.map(|it| it.split('.').next()));
        seconds.chunk_by(|a, b| a == b).map(<[_]>::len).max()
    };
    eventually("it polls so often", most_in_a_second, |it| *it >= Some(5)).await;
}

/// A writer that does not append goes on at its offset, so the file and its copy both begin with a hole.
#[tokio::test]
#[should_panic(expected = "the copy's last line is stored")]
async fn known_issue_a_copy_that_begins_with_a_hole_is_not_read() {
    let mut tail = Tail::recommended().await;
    let hole = |bytes| "\0".repeat(bytes);
    tail.collector
        .append("app", &format!("{}1\n", hole(20_000)));
    tail.settle().await;
    tail.collector.terminate().await;
    tail.collector.append("app", "2\n");
    tail.rename("app.log", "app.log.1");
    tail.collector
        .append("app", &format!("{}3\n", hole(20_004)));
    tail.start_collector();
    let is_stored = tail.stored().await.contains(&"app.log: 2".into());
    assert!(is_stored, "the copy's last line is stored");
}

/// What is stored of a file of one line, which is away for at least `polls`.
async fn stored_after_an_absence(collector: Collector, polls: u32) -> Vec<String> {
    let mut tail = Tail::start(collector).await;
    tail.collector.append("app", "up\n");
    tail.settle().await;
    tail.rename("app.log", "away");
    for _ in 0..polls / 2 {
        tail.settle().await;
    }
    tail.rename("away", "app.log");
    tail.stored().await
}

#[tokio::test]
async fn a_file_that_is_away_for_some_polls_keeps_its_position() {
    let stored = stored_after_an_absence(Collector::new("otlp_grpc"), 6).await;
    assert_eq!(stored, ["app.log: up"]);
}

/// With a lower limit, so that it takes less than a minute.
#[tokio::test]
#[should_panic(expected = "the line is stored once")]
async fn known_issue_a_file_that_is_away_for_long_is_read_again() {
    let mut collector = Collector::new("otlp_grpc");
    collector.set(json!({ "receivers": { "file_log": { "polls_to_archive": 1 } } }));
    let stored = stored_after_an_absence(collector, 10).await;
    assert_eq!(stored, ["app.log: up"], "the line is stored once");
}

#[tokio::test]
#[should_panic(expected = "both nights' lines are stored")]
async fn known_issue_a_file_that_equals_its_rotated_predecessor_is_not_read() {
    let mut tail = Tail::recommended().await;
    tail.collector.append("app", "job ok\n");
    tail.settle().await;
    tail.rename("app.log", "app.log.1");
    tail.settle().await;
    tail.collector.append("app", "job ok\n");
    assert_eq!(
        tail.stored().await.len(),
        2,
        "both nights' lines are stored"
    );
}

#[tokio::test]
#[should_panic(expected = "the last line is stored")]
async fn known_issue_a_last_line_without_a_newline_goes_with_its_file() {
    let mut tail = Tail::recommended().await;
    tail.collector.append("app", "done");
    tail.settle().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    tail.settle().await;
    tail.collector.remove("app");
    assert_eq!(tail.stored().await.len(), 1, "the last line is stored");
}

#[tokio::test]
#[should_panic(expected = "each file is read once")]
async fn known_issue_an_idle_file_keeps_the_shorter_fingerprint_of_earlier_settings() {
    let mut collector = Collector::new("otlp_grpc");
    let fingerprint = |size| json!({ "receivers": { "file_log": { "fingerprint_size": size } } });
    collector.set(fingerprint("1000"));
    let banner = "=".repeat(1400);
    collector.append("job-9", &format!("{banner}\nolder\n"));
    let mut tail = Tail::start(collector).await;
    tail.settle().await;
    tail.collector.terminate().await;
    tail.collector.set(fingerprint("16KiB"));
    tail.collector
        .append("job-10", &format!("{banner}\nnewer\n"));
    tail.start_collector();
    let stored = tail.stored().await;
    let is_read = stored.iter().any(|line| line.ends_with("newer"));
    assert!(is_read && stored.len() == 4, "each file is read once");
}
