//! The OpenTelemetry Collector with the configuration that we recommend, tailing files of numbered
//! lines. `defaults` runs it with other settings, `rotation` moves its files, `outages` fills
//! its queues, and `values` sends it odd records.

mod defaults;
mod outages;
mod program;
mod rotation;
mod values;

use opentelemetry_proto::tonic::common::v1::{AnyValue, any_value::Value::DoubleValue};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::client::Export;
use stratum_lab::cluster::{Node, NodeSpec};
use stratum_lab::s3;

pub use self::program::Collector;
use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, metric};
use crate::records::{CENSUS, SECOND, attributes, census_of, log, logs_of, now, span, spans_of};

/// Lines that are written at once, over all files. The Collector makes a request of each hundred.
const WAVE: u64 = 6000;
const FILES: u64 = 3;
/// Leaves out what a test wrote for its own orientation.
const NUMBERED: &str = "WHERE body <> 'marker'";
const INGESTERS: [usize; 2] = [1, 2];

struct Rig {
    collector: Collector,
    bed: Bed,
    balancer: Balancer,
    lines: u64,
}

impl Rig {
    async fn start(exporter: &str, collector: Collector) -> Self {
        // With the usual flush interval and S3's latency, so that many requests are open whenever a
        // fault strikes.
        let node = |roles| {
            NodeSpec::new(roles)
                .flag("memory", "1GiB")
                .flag("cache-size", "64MiB")
        };
        let nodes = ["query,compact,catalog", "ingest,catalog", "ingest,catalog"].map(node);
        let bed = Bed::start_on(s3::Config::default(), nodes).await;
        let port = if exporter == "otlp_grpc" {
            Node::grpc
        } else {
            Node::http
        };
        let balancer = Balancer::start(
            INGESTERS
                .map(|index| port(&bed.cluster.nodes[index]))
                .into(),
        )
        .await;

        let mut rig = Self {
            collector,
            bed,
            balancer,
            lines: 0,
        };
        rig.start_collector();
        rig.write_wave();
        rig.drain().await;
        rig
    }

    fn start_collector(&mut self) {
        self.collector
            .start(&format!("http://{}", self.balancer.address), &[]);
    }

    fn write_wave(&mut self) {
        for file in 0..FILES {
            let numbers = (self.lines + file..self.lines + WAVE).step_by(FILES as usize);
            let text: String = numbers.map(|number| format!("{number}\n")).collect();
            self.collector.append(&file.to_string(), &text);
        }
        self.lines += WAVE;
    }

    /// Waits until all but `missing` of the lines are stored, once or more.
    async fn stored(&mut self, missing: u64) {
        let look = async || {
            self.collector.assert_running();
            self.bed
                .count(&format!("(SELECT DISTINCT body FROM logs {NUMBERED})"))
                .await
        };
        eventually("the lines are stored", look, |stored| {
            stored + missing >= self.lines
        })
        .await;
    }

    /// Waits until the Collector has nothing left to send again.
    async fn drain(&mut self) {
        self.stored(0).await;
        eventually(
            "the queue is empty",
            async || self.collector.queued().await,
            |queued| *queued == Some(0),
        )
        .await;
    }

    /// Leaves the Collector with requests that Stratum has stored, and that it must send again.
    async fn store_unacknowledged_wave(&mut self) {
        let (before, refused) = (self.distinct().await, refusals(&self.bed).await);
        self.balancer.lose_replies();
        self.write_wave();
        let look = async || (self.distinct().await - before, refusals(&self.bed).await);
        let is_done = |it: &(u64, u64)| it.0 >= WAVE || it.1 > refused;
        eventually("the wave is stored, or refused in part", look, is_done).await;
        assert!(self.collector.queued().await > Some(0));
    }

    async fn distinct(&self) -> u64 {
        let from = format!("(SELECT DISTINCT body FROM logs {NUMBERED})");
        self.bed.count(&from).await
    }

    async fn assert_each_line_once(&mut self) {
        self.drain().await;
        assert_eq!(
            self.bed.rows(&format!("{CENSUS} {NUMBERED}")).await,
            census_of(self.lines)
        );
    }
}

/// A node that is short of processor refuses a part of a burst. While replies are lost, that part is
/// not sent again.
async fn refusals(bed: &Bed) -> u64 {
    metric(bed, r#"stratum_exports_refused_total{cause="overload"}"#).await
}

async fn lines_arrive_once_through_faults(exporter: &str) {
    let mut rig = Rig::start(exporter, Collector::new(exporter)).await;
    for victim in INGESTERS {
        // No ingester lives to remember what it stored.
        rig.store_unacknowledged_wave().await;
        INGESTERS
            .iter()
            .for_each(|index| rig.bed.cluster.nodes[*index].kill());
        rig.balancer.heal();
        rig.write_wave();
        rig.bed.cluster.start_stopped().await.unwrap();

        // One dies in the middle of the retries, with requests at every stage.
        rig.stored(WAVE - 1).await;
        rig.write_wave();
        rig.stored(WAVE - 1).await;
        rig.write_wave();
        rig.bed.cluster.nodes[victim].kill();
        rig.assert_each_line_once().await;
        rig.bed.cluster.start_stopped().await.unwrap();
    }

    rig.balancer.lose_replies();
    rig.collector
        .receiver()
        .send(&spans_of(
            "shop",
            (1..=100).map(|id| span(1, id, "pay", now())),
        ))
        .await
        .unwrap();
    eventually(
        "the spans are stored",
        async || rig.bed.count("spans").await,
        |count| *count > 0,
    )
    .await;
    rig.balancer.heal();
    rig.drain().await;
    assert_eq!(rig.bed.count("spans").await, 100);
}

#[tokio::test]
async fn lines_arrive_once_over_grpc_while_ingesters_die_and_replies_are_lost() {
    lines_arrive_once_through_faults("otlp_grpc").await;
}

#[tokio::test]
async fn lines_arrive_once_over_http_while_ingesters_die_and_replies_are_lost() {
    lines_arrive_once_through_faults("otlp_http").await;
}

/// Kills the Collector while its queue is full of requests that are already stored, and starts
/// another on that queue, which must send them all again.
async fn restart_with_a_full_queue(rig: &mut Rig) {
    let (acknowledged, refused) = (rig.lines, refusals(&rig.bed).await);
    let read = rig.collector.received().await.unwrap() + 2 * WAVE;
    rig.store_unacknowledged_wave().await;
    rig.store_unacknowledged_wave().await;
    let received = async || rig.collector.received().await;
    eventually("both are queued", received, |it| *it >= Some(read)).await;
    // A file's position is saved at the end of a poll. To die before that is to read lines again,
    // as new records, which no store could recognise. A line from a new file proves that the poll
    // which read the others has ended.
    rig.collector.append("marker", "marker\n");
    eventually("the marker is queued", received, |it| *it > Some(read)).await;
    let stored = rig.distinct().await - acknowledged;
    assert!(stored == 2 * WAVE || refusals(&rig.bed).await > refused);
    rig.collector.kill();
    let duplicates = "stratum_ingest_duplicate_records_total";
    let before = metric(&rig.bed, duplicates).await;
    rig.balancer.heal();
    rig.write_wave();
    rig.start_collector();
    rig.drain().await;
    // No reply to either wave ever reached the Collector, and no ingester has lost its counters.
    let resent = metric(&rig.bed, duplicates).await - before;
    assert!(resent >= stored, "only {resent} lines came again");
}

#[tokio::test]
async fn a_killed_collector_sends_its_queue_again_and_nothing_is_doubled() {
    for exporter in ["otlp_grpc", "otlp_http"] {
        let mut rig = Rig::start(exporter, Collector::new(exporter)).await;
        restart_with_a_full_queue(&mut rig).await;
        rig.assert_each_line_once().await;
    }
}

/// The queue holds the pieces of batches, and so regroups them when it starts again.
#[tokio::test]
async fn batching_in_the_queue_doubles_nothing_after_a_restart() {
    let mut collector = Collector::new("otlp_http");
    let batch =
        json!({ "flush_timeout": "1s", "min_size": 100_000, "max_size": 0, "sizer": "items" });
    collector.set(
        json!({ "exporters": { "otlp_http/files": { "sending_queue": { "batch": batch } } } }),
    );
    let mut rig = Rig::start("otlp_http", collector).await;
    restart_with_a_full_queue(&mut rig).await;
    rig.assert_each_line_once().await;
}

#[tokio::test]
async fn a_line_without_an_identity_is_stored_once_though_its_reply_is_lost() {
    let mut rig = Rig::start("otlp_grpc", Collector::new("otlp_grpc")).await;
    rig.balancer.lose_replies();
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "marker")]);
    rig.collector.receiver().send(&line).await.unwrap();
    let markers = async || rig.bed.count("logs WHERE body = 'marker'").await;
    eventually("the line is stored", markers, |count| *count > 0).await;
    rig.balancer.heal();
    rig.drain().await;
    assert_eq!(rig.bed.count("logs WHERE body = 'marker'").await, 1);
}

/// How many rows a Collector makes of `batches`, each of which it acknowledges.
async fn rows_through_a_collector(batches: &[Export], records: u64) -> u64 {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    let queued = async || collector.queued().await;
    eventually("the Collector is up", queued, Option::is_some).await;
    for batch in batches {
        collector.receiver().send(batch).await.unwrap();
    }
    let sent = async || collector.sent().await;
    eventually("all is passed on", sent, |it| *it >= Some(records)).await;
    bed.count("logs").await
}

/// Equal lines at these distances from a whole second.
fn heartbeats(second: u64, nanoseconds: impl IntoIterator<Item = u64>) -> Export {
    let logs = nanoseconds.into_iter().map(|it| log(second + it, "beat"));
    logs_of("shop", logs)
}

#[tokio::test]
async fn a_batch_with_certain_times_that_is_sent_to_the_collector_twice_is_stored_once() {
    let second = now() / SECOND * SECOND;
    let nanoseconds = heartbeats(second, [5001, 5001, 5002, 5003]);
    let microseconds = heartbeats(second, (10..26).map(|it| it * 1000));
    let batches = [&nanoseconds, &microseconds, &nanoseconds, &microseconds].map(Export::clone);
    assert_eq!(rows_through_a_collector(&batches, 40).await, 20);
}

#[tokio::test]
async fn the_collector_keeps_equal_events_that_chance_could_explain() {
    let second = now() / SECOND * SECOND;
    let too_few = heartbeats(second, [5001, 5001, 5002]);
    let through_a_double = heartbeats(second, (1..=20).map(|it| it * 1_000_000 + 128));
    let ticks = heartbeats(second, (1..=15).map(|it| 5000 + it * 100));
    let mut batches = vec![too_few, through_a_double, ticks];
    batches.extend(batches.clone());
    // Each is certain, and they share three events.
    batches.extend([7004, 7005].map(|last| heartbeats(second, [7001, 7002, 7003, last])));
    assert_eq!(rows_through_a_collector(&batches, 84).await, 84);
}

/// The Collector cannot make JSON of attributes among which there is a NaN.
#[tokio::test]
async fn batches_that_differ_only_beside_a_nan_are_each_stored_once() {
    let second = now() / SECOND * SECOND;
    let batches = ["north", "south", "north"].map(|sensor| {
        let mut attributes = attributes(&[("reading", ""), ("sensor", sensor)]);
        attributes[0].value = Some(AnyValue {
            value: Some(DoubleValue(f64::NAN)),
        });
        let logs = (5001..5004).map(|it| LogRecord {
            attributes: attributes.clone(),
            ..log(second + it, "measured")
        });
        logs_of("shop", logs)
    });
    assert_eq!(rows_through_a_collector(&batches, 9).await, 6);
}

#[tokio::test]
async fn a_batch_that_is_sent_to_the_collector_twice_under_one_key_is_stored_once() {
    let beat = heartbeats(now() / SECOND * SECOND, [0]);
    let batches = ["first", "first", "second"].map(|key| beat.clone().with_key(key));
    assert_eq!(rows_through_a_collector(&batches, 3).await, 2);
}

/// The Collector acknowledges both tries in full, so it must keep both or risk losing an event.
#[tokio::test]
#[should_panic(expected = "each line is stored once")]
async fn known_issue_a_batch_with_coarse_times_that_is_sent_to_the_collector_twice_is_doubled() {
    let batch = heartbeats(now() / SECOND * SECOND, (0..20).map(|it| it * 1_000_000));
    let rows = rows_through_a_collector(&[batch.clone(), batch], 40).await;
    assert_eq!(rows, 20, "each line is stored once");
}

/// How many rows there are after a Collector on each of `hosts` has read `lines` from their start.
async fn rows_after_readings(hosts: &[&str], lines: &[&str]) -> u64 {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    collector.append("app", &(lines.join("\n") + "\n"));
    let url = format!("http://{}", bed.cluster.nodes[0].grpc());
    for host in hosts {
        collector.start(&url, &[("HOSTNAME", host)]);
        let sent = async || collector.sent().await;
        eventually("all is sent", sent, |it| *it >= Some(lines.len() as u64)).await;
        collector.kill();
        collector.forget_positions();
    }
    let helped = "logs WHERE attributes['log.file.path'] IS NOT NULL";
    assert_eq!(bed.count(helped).await, 0);
    bed.count("logs").await
}

#[tokio::test]
async fn lines_with_fine_times_that_are_read_again_are_stored_once_for_each_host() {
    let lines = [
        "a banner",
        "2027-01-02T07:00:00.001Z up",
        "2027-01-02T07:00:00.001Z up",
        "[2027-01-02 07:00:00,123] up",
        "2027/01/02 07:00:00.124 up",
        "Jan  2 07:00:00.125 web-1 app: up",
        r#"time="2027-01-02T07:00:00.126Z" msg=up"#,
        r#"{"level":"info","time":"2027-01-02T07:00:00.127Z","msg":"up"}"#,
        "  at a frame",
    ];
    let hosts = ["web-1", "web-1", "web-2"];
    assert_eq!(rows_after_readings(&hosts, &lines).await, 18);
    // Nothing says that these two are one machine.
    assert_eq!(rows_after_readings(&["", ""], &lines).await, 18);
}

#[tokio::test]
async fn a_fine_time_counts_whatever_the_layout_of_its_date() {
    let lines = [
        "02-Jan-2027 07:00:00.001 INFO up",
        "01/02/2027 07:00:00.002 up",
        "I0102 07:00:00.003 1 main.go:1] up",
        "[Sat Jan 02 07:00:00.004 2027] up",
        "INFO 2027-01-02 07:00:00,005 up",
        "[main] 02.01.2027 07:00:00.006 up",
    ];
    assert_eq!(rows_after_readings(&["web-1", "web-1"], &lines).await, 6);
}

#[tokio::test]
async fn the_lines_of_each_start_of_a_machine_without_a_clock_are_kept() {
    let lines = [
        "1970-01-01 00:00:05 up",
        "2000-01-01T00:00:05Z up",
        "Jan  1 00:00:05 pi kernel: up",
    ];
    assert_eq!(rows_after_readings(&["pi", "pi"], &lines).await, 6);
}

#[tokio::test]
async fn a_file_that_is_made_anew_within_a_second_keeps_its_equal_lines() {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    let url = format!("http://{}", bed.cluster.nodes[0].grpc());
    collector.start(&url, &[("HOSTNAME", "web-1")]);
    for start in 1..=2 {
        let up = "2027-01-02T07:00:00";
        collector.append("app", &format!("{up}Z up\npid {start}\n{up}.001Z up\n"));
        let sent = async || collector.sent().await;
        eventually("all is sent", sent, |it| *it >= Some(3 * start)).await;
        collector.remove("app");
    }
    assert_eq!(bed.count("logs").await, 6);
}

/// The next file of its name could have the same line in the same place.
#[tokio::test]
#[should_panic(expected = "the line is stored once")]
async fn known_issue_lines_without_fine_times_that_are_read_again_are_doubled() {
    let lines = ["2027-01-02T07:00:00Z up"];
    let rows = rows_after_readings(&["web-1", "web-1"], &lines).await;
    assert_eq!(rows, 1, "the line is stored once");
}

/// How many lines a Collector stores of two files, which both begin with `opening`.
async fn rows_of_two_files_that_begin_with(opening: &str) -> u64 {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    for name in ["shop", "bank"] {
        collector.append(name, &format!("{opening}\n{name}\n"));
    }
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    // The second marker is read by a later poll than the files.
    for marker in ["first", "second"] {
        collector.append(marker, &format!("{marker}\n"));
        let stored = async || bed.count(&format!("logs WHERE body = '{marker}'")).await;
        eventually("the marker is stored", stored, |count| *count > 0).await;
    }
    let queued = async || collector.queued().await;
    eventually("the queue is empty", queued, |it| *it == Some(0)).await;
    bed.count("logs").await - 2
}

#[tokio::test]
async fn files_with_one_long_banner_are_both_read() {
    assert_eq!(
        rows_of_two_files_that_begin_with(&"=".repeat(8000)).await,
        4
    );
}

#[tokio::test]
async fn a_shorter_file_that_follows_one_with_the_same_8_kib_is_read() {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    for (start, line) in (1..).zip(["the first start", "the next"]) {
        collector.append("app", &format!("{}\n{line}\n", "=".repeat(9000)));
        let stored = async || bed.count("logs").await;
        eventually("both lines are stored", stored, |it| *it == 2 * start).await;
        collector.remove("app");
    }
}

#[tokio::test]
#[should_panic(expected = "both files are read")]
async fn known_issue_a_file_that_begins_with_the_16_kib_of_another_is_not_read() {
    let rows = rows_of_two_files_that_begin_with(&"=".repeat(17_000)).await;
    assert_eq!(rows, 4, "both files are read");
}

/// Of two files that begin alike and are `files_between` apart by name, over several polls.
async fn assert_neither_is_read_again(mut collector: Collector, files_between: u32) {
    let (bed, banner) = (Bed::single().await, "=".repeat(17_000));
    collector.append("a", &format!("{banner}\nthe longer\n"));
    collector.append("z", &format!("{banner}\nshorter\n"));
    for number in 0..files_between {
        collector.append(&format!("m{number}"), &format!("{number}\n"));
    }
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    for marker in ["first", "second", "third", "fourth", "fifth"] {
        collector.append(marker, &format!("{marker}\n"));
        let stored = async || bed.count(&format!("logs WHERE body = '{marker}'")).await;
        eventually("the marker is stored", stored, |count| *count > 0).await;
    }
    // While files are read again, the queue may never be empty.
    let look = async || {
        let is_sent = collector.queued().await == Some(0);
        let of_both = "logs WHERE attributes['log.file.name'] IN ('a.log', 'z.log')";
        let again = format!("(SELECT body FROM {of_both} GROUP BY 1 HAVING count(*) > 2)");
        assert_eq!(bed.count(&again).await, 0, "no file is read again");
        is_sent
    };
    eventually("the queue is empty", look, |is_sent| *is_sent).await;
}

#[tokio::test]
async fn files_that_begin_alike_among_hundreds_are_not_read_at_every_poll() {
    assert_neither_is_read_again(Collector::new("otlp_grpc"), 520).await;
}

/// With a lower limit, so that it takes fewer files.
#[tokio::test]
#[should_panic(expected = "no file is read again")]
async fn known_issue_files_that_begin_alike_in_two_batches_are_read_at_every_poll() {
    let mut collector = Collector::new("otlp_grpc");
    collector.set(json!({ "receivers": { "file_log": { "max_concurrent_files": 4 } } }));
    assert_neither_is_read_again(collector, 4).await;
}

/// As logrotate's `copytruncate` can leave at the start of a file.
#[tokio::test]
async fn a_long_hole_in_a_file_costs_none_of_its_lines() {
    let bed = Bed::single().await;
    let mut collector = Collector::new("otlp_grpc");
    let lines: String = (0..1000).map(|number| format!("\n{number}")).collect();
    collector.append("app", &format!("{}{lines}\n", "\0".repeat(70 << 20)));
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    let short_lines = async || bed.count("logs WHERE length(body) < 4").await;
    eventually("the lines are stored", short_lines, |count| *count == 1000).await;
}
