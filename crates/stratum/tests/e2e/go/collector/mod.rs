//! The OpenTelemetry Collector with the configuration that we recommend, and a program that sends it
//! numbered lines. `defaults` runs it with other settings, `outages` fills its queues, and `values`
//! and `sizes` send it odd and large records.

mod defaults;
mod masking;
mod outages;
mod program;
mod sizes;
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

/// Lines that are written at once, by so many writers. A Collector makes a request of each hundred in a file.
const WAVE: u64 = 6000;
const WRITERS: u64 = 3;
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
        rig.write_wave().await;
        rig.drain().await;
        rig
    }

    fn start_collector(&mut self) {
        self.collector
            .start(&format!("http://{}", self.balancer.address), &[]);
    }

    async fn write_wave(&mut self) {
        for writer in 0..WRITERS {
            self.write_part(writer).await;
        }
    }

    /// To a file, if the Collector tails any. Otherwise in one request, whose time is too coarse to identify it.
    async fn write_part(&mut self, writer: u64) {
        let numbers = self.lines..self.lines + WAVE / WRITERS;
        self.lines = numbers.end;
        if self.collector.tails_files() {
            let text: String = numbers.map(|number| format!("{number}\n")).collect();
            return self.collector.append(&writer.to_string(), &text);
        }
        let time = now() / SECOND * SECOND;
        let request = logs_of("shop", numbers.map(|it| log(time, &it.to_string())));
        self.collector.receiver().send(&request).await.unwrap();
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
        self.balancer.lose_replies();
        // One at a time, since a node may refuse a part of a burst, and the refusal would be lost too.
        for writer in 0..WRITERS {
            self.write_part(writer).await;
            self.stored(0).await;
        }
        assert!(self.collector.queued().await > Some(0));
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
        rig.write_wave().await;
        rig.bed.cluster.start_stopped().await.unwrap();

        // One dies in the middle of the retries, with requests at every stage.
        rig.stored(WAVE - 1).await;
        rig.write_wave().await;
        rig.stored(WAVE - 1).await;
        rig.write_wave().await;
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
    rig.store_unacknowledged_wave().await;
    rig.store_unacknowledged_wave().await;
    rig.collector.kill();
    let duplicates = "stratum_ingest_duplicate_records_total";
    let before = metric(&rig.bed, duplicates).await;
    rig.balancer.heal();
    rig.start_collector();
    rig.write_wave().await;
    rig.drain().await;
    // No reply to either wave ever reached the Collector, and no ingester has lost its counters.
    let resent = metric(&rig.bed, duplicates).await - before;
    assert!(resent >= 2 * WAVE, "only {resent} lines came again");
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
    collector.set(json!({ "exporters": { "otlp_http": { "sending_queue": { "batch": batch } } } }));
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

#[tokio::test]
async fn the_collector_takes_no_times_of_a_coarse_clock_for_certain() {
    let second = now() / SECOND * SECOND;
    let of_ticks =
        |ticks: &[u64]| heartbeats(second, ticks.iter().map(|it| 123_457 + it * 4_000_013));
    let mut batches = vec![of_ticks(&[0, 0, 1, 3]), of_ticks(&[10, 13, 18, 25])];
    // These are as far apart, but on no ticks, or evenly spaced.
    batches.push(heartbeats(
        second,
        [5001, 7_315_203, 19_004_507, 23_777_119],
    ));
    batches.push(of_ticks(&[30, 31, 32, 33]));
    batches.extend(batches.clone());
    assert_eq!(rows_through_a_collector(&batches, 32).await, 24);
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
async fn a_batch_with_coarse_times_that_is_sent_to_the_collector_twice_is_kept_twice() {
    let batch = heartbeats(now() / SECOND * SECOND, (0..20).map(|it| it * 1_000_000));
    let rows = rows_through_a_collector(&[batch.clone(), batch], 40).await;
    assert_eq!(rows, 40);
}
