//! The Collector as people run it: with no settings but those that a test names.
//!
//! In most of these it regroups what it sends again, so no request comes twice.

use std::time::Duration;

use serde_json::{Value, json};

use super::{Collector, INGESTERS, NUMBERED, Rig, WAVE};
use crate::balancer::Balancer;
use crate::bed::eventually;
use crate::records::{log, logs_of, now};

fn batch_processor() -> Value {
    json!({
        "processors": { "batch": {} },
        "service": { "pipelines": { "logs": { "processors": ["batch"] } } },
    })
}

fn batching_in_memory(exporter: &str) -> Value {
    json!({ "exporters": { exporter: { "sending_queue": { "batch": {} } } } })
}

/// The queue holds what the receiver made. Batches are made of that, and anew after a restart.
fn batching_from_disk(exporter: &str, batch: Value) -> Value {
    json!({
        "receivers": { "file_log": { "storage": "file_storage" } },
        "exporters": {
            exporter: { "sending_queue": { "storage": "file_storage", "batch": batch } },
        },
        "service": { "extensions": ["file_storage"] },
    })
}

async fn start(exporter: &str, settings: Value) -> Rig {
    Rig::start(exporter, Collector::at_defaults(exporter, settings)).await
}

/// The ingesters die with requests that they have stored, and whose replies were lost.
async fn lines_arrive_once_though_ingesters_die(exporter: &str, settings: Value) {
    let mut rig = start(exporter, settings).await;
    rig.balancer.lose_replies();
    rig.write_wave().await;
    // Only ten requests are open at once.
    rig.stored(WAVE - 1).await;
    assert!(rig.collector.queued().await > Some(0));
    for index in INGESTERS {
        rig.bed.cluster.nodes[index].kill();
    }
    rig.balancer.heal();
    rig.write_wave().await;
    rig.bed.cluster.start_stopped().await.unwrap();
    rig.assert_each_line_once().await;
}

#[tokio::test]
async fn without_batching() {
    lines_arrive_once_though_ingesters_die("otlp_http", json!({})).await;
}

#[tokio::test]
async fn with_the_batch_processor() {
    lines_arrive_once_though_ingesters_die("otlp_grpc", batch_processor()).await;
}

#[tokio::test]
async fn with_exporter_batching_in_memory() {
    lines_arrive_once_though_ingesters_die("otlp_http", batching_in_memory("otlp_http")).await;
}

/// Leaves two waves in the queue, of which Stratum has stored what ten open requests can hold.
async fn fill_queue(rig: &mut Rig) {
    let before = rig.collector.received().await.unwrap();
    rig.balancer.lose_replies();
    rig.write_wave().await;
    rig.stored(WAVE - 1).await;
    rig.write_wave().await;
    let received = async || rig.collector.received().await;
    let read = eventually("both waves are queued", received, |&n| {
        n >= Some(before + 2 * WAVE)
    })
    .await;
    // A later line proves that the poll which read the waves has ended, and saved its position.
    rig.collector.append("marker", "marker\n");
    eventually("the marker is queued", received, |&n| n > read).await;
}

async fn restart_after_kill_9(rig: &mut Rig) {
    fill_queue(rig).await;
    rig.collector.kill();
    rig.balancer.heal();
    rig.write_wave().await;
    rig.start_collector();
}

#[tokio::test]
async fn with_exporter_batching_from_disk_and_kill_9() {
    let mut rig = start("otlp_http", batching_from_disk("otlp_http", json!({}))).await;
    for _ in 0..3 {
        restart_after_kill_9(&mut rig).await;
        rig.assert_each_line_once().await;
    }
}

#[tokio::test]
async fn with_exporter_batching_from_disk_and_sigterm() {
    let mut rig = start("otlp_grpc", batching_from_disk("otlp_grpc", json!({}))).await;
    for _ in 0..3 {
        fill_queue(&mut rig).await;
        rig.collector.terminate().await;
        for index in INGESTERS {
            rig.bed.cluster.nodes[index].kill();
        }
        rig.balancer.heal();
        rig.write_wave().await;
        rig.bed.cluster.start_stopped().await.unwrap();
        rig.start_collector();
        rig.assert_each_line_once().await;
    }
}

/// A largest size cuts the receiver's blocks of a hundred lines, and elsewhere after a restart.
#[tokio::test]
async fn with_a_largest_batch_only_a_line_at_a_cut_can_be_doubled() {
    const BATCH: u64 = 770;
    let batch = json!({ "sizer": "items", "min_size": BATCH, "max_size": BATCH });
    let mut rig = start("otlp_http", batching_from_disk("otlp_http", batch)).await;
    restart_after_kill_9(&mut rig).await;
    rig.drain().await;
    // A line is matched with its neighbour, so one that two cuts leave alone is stored again.
    let doubled = rig.bed.count(&format!("logs {NUMBERED}")).await - rig.lines;
    assert!(doubled <= 2 * WAVE / BATCH, "{doubled}");
}

#[tokio::test]
async fn an_agent_and_a_gateway_that_both_batch() {
    let gateway = Collector::at_defaults("otlp_grpc", batch_processor());
    let mut rig = Rig::start("otlp_grpc", gateway).await;
    let between = Balancer::start(vec![rig.collector.http_address()]).await;
    let mut agent = Collector::at_defaults("otlp_http", batch_processor());
    agent.start(&format!("http://{}", between.address), &[]);
    // Lines go to the agent's files from here on.
    let gateway = std::mem::replace(&mut rig.collector, agent);

    between.lose_replies();
    rig.write_wave().await;
    rig.stored(WAVE - 1).await;
    // The gateway has passed the wave on. Another client keeps it busy, so that the retry does not
    // get a batch to itself, which would be the same request as before.
    let (other_client, mut markers) = (gateway.receiver(), 0);
    let taken_twice = async || {
        for _ in 0..20 {
            let marker = logs_of("other", [log(now(), "marker")]);
            other_client.send(&marker).await.unwrap();
            markers += 1;
            between.heal();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        gateway.received().await > Some(rig.lines + markers)
    };
    eventually("the agent has sent lines again", taken_twice, |&yes| yes).await;

    rig.write_wave().await;
    rig.drain().await;
    let holds = async || (gateway.received().await, gateway.sent().await);
    eventually("the gateway holds nothing", holds, |(received, sent)| {
        received == sent
    })
    .await;
    rig.assert_each_line_once().await;
}
