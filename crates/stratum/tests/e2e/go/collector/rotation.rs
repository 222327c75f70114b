//! The recommended Collector, while its files are written in pieces, rotated and moved.

use std::fs;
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
async fn assert_a_linked_file_is_read_once(collector: Collector) {
    let folder = collector.folder();
    fs::write(folder.join("app.log.20270104"), "1\n").unwrap();
    std::os::unix::fs::symlink("app.log.20270104", folder.join("app.log")).unwrap();
    let mut tail = Tail::start(collector).await;
    tail.settle().await;
    tail.collector.append("app", "2\n");
    let lines = ["app.log: 1", "app.log: 2"];
    assert_eq!(tail.stored().await, lines, "each line is stored once");
}

#[tokio::test]
async fn a_file_whose_link_is_excluded_is_read_once() {
    let mut collector = Collector::new("otlp_grpc");
    let link = collector.folder().join("app.log");
    collector.set(json!({ "receivers": { "file_log": { "exclude": [link] } } }));
    assert_a_linked_file_is_read_once(collector).await;
}

#[tokio::test]
#[should_panic(expected = "each line is stored once")]
async fn known_issue_a_short_file_and_a_link_to_it_are_both_read() {
    assert_a_linked_file_is_read_once(Collector::new("otlp_grpc")).await;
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
