//! The queues of the recommended Collector, with large requests, outages and faults of its own.

use std::process::Command;
use std::time::{Duration, Instant};

use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::Collector;
use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, node};
use crate::records::{attributes, log, logs_of, now, resource_spans, span, spans_of};

/// A port that no program may listen on without privileges.
const NOWHERE: &str = "http://127.0.0.1:1";
/// `num_consumers` of the programs' queues.
const IN_FLIGHT: u64 = 64;

fn url_of(bed: &Bed) -> String {
    format!("http://{}", bed.cluster.nodes[0].grpc())
}

async fn listening(mut collector: Collector, url: &str) -> Collector {
    collector.start(url, &[]);
    // The fleet tries until the receiver answers.
    let nothing = spans_of("shop", []);
    collector.receiver().send(&nothing).await.unwrap();
    collector
}

/// With an attribute of so many bytes, which compress by half at most.
fn large_span(id: u64, bytes: usize) -> Span {
    let random: Vec<u8> = (0..bytes / 2).map(|_| rand::random()).collect();
    Span {
        attributes: attributes(&[("stack", &hex::encode(random))]),
        ..span(1, id + 1, "pay", now())
    }
}

/// Each in a request of its own.
async fn queue_spans(collector: &Collector, count: u64, bytes: usize) {
    let receiver = collector.receiver();
    for id in 0..count {
        let request = spans_of("shop", [large_span(id, bytes)]);
        receiver.send(&request).await.unwrap();
    }
}

async fn drain(collector: &Collector) {
    let queued = async || collector.queued().await;
    eventually("the queue is empty", queued, |it| *it == Some(0)).await;
}

/// The request is within what a node takes, but not within what this one has room for.
#[tokio::test]
async fn a_large_batch_is_taken_over_grpc_and_passed_on_in_pieces() {
    let bed = Bed::start([node("all").flag("memory", "256MiB")]).await;
    let collector = listening(Collector::new("otlp_grpc"), &url_of(&bed)).await;
    let spans = (0..2000).map(|id| large_span(id, 30_000)).collect();
    let resource_spans = vec![resource_spans(&[("service.name", "shop")], spans)];
    let receiver = format!("http://{}", collector.grpc_address());
    let mut client = TraceServiceClient::connect(receiver).await.unwrap();
    let request = ExportTraceServiceRequest { resource_spans };
    client.export(request).await.unwrap();
    let sent = async || collector.sent_spans().await;
    eventually("all is passed on", sent, |it| *it == Some(2000)).await;
    assert_eq!(bed.count("spans").await, 2000);
}

#[tokio::test]
async fn queues_are_sized_in_bytes_and_a_full_one_of_files_holds_no_program_up() {
    let mut collector = Collector::new("otlp_grpc");
    let small = json!({ "sending_queue": { "queue_size": 100_000 } });
    collector.set(json!({ "exporters": { "otlp_grpc/files": small } }));
    let lines: String = (0..10_000).map(|number| format!("{number}\n")).collect();
    collector.append("app", &lines);
    let collector = listening(collector, NOWHERE).await;
    let queued = async || collector.queued().await;
    eventually("the queue is full", queued, |it| *it > Some(80_000)).await;
    assert!(collector.received().await < Some(10_000));
    let line = logs_of("shop", [log(now(), "paid")]);
    collector.receiver().send(&line).await.unwrap();
}

/// All that is in flight shares the link, and must cross it within the timeout.
#[tokio::test]
async fn a_backlog_is_neither_joined_nor_sent_all_at_once() {
    let bed = Bed::single().await;
    let balancer = Balancer::start(vec![bed.cluster.nodes[0].grpc()]).await;
    let url = format!("http://{}", balancer.address);
    let collector = listening(Collector::new("otlp_grpc"), &url).await;
    let first = spans_of("shop", [span(2, 1, "connect", now())]);
    collector.receiver().send(&first).await.unwrap();
    drain(&collector).await;
    balancer.lose_replies();
    queue_spans(&collector, 2 * IN_FLIGHT, 10).await;
    let stored = async || bed.count("spans WHERE name = 'pay'").await;
    let count = eventually("requests are stored", stored, |it| *it >= IN_FLIGHT).await;
    assert_eq!(count, IN_FLIGHT);
    balancer.heal();
    drain(&collector).await;
    assert_eq!(stored().await, 2 * IN_FLIGHT);
}

/// With a shorter timeout and a faster link, so that it takes seconds.
#[tokio::test]
#[should_panic(expected = "the queue drains")]
async fn known_issue_a_link_that_cannot_carry_what_is_in_flight_never_drains() {
    let bed = Bed::single().await;
    let node = bed.cluster.nodes[0].grpc();
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", link.local_addr().unwrap());
    let mut collector = Collector::new("otlp_grpc");
    let retry = json!({ "initial_interval": "10ms", "max_interval": "10ms" });
    let hasty = json!({ "timeout": "500ms", "retry_on_failure": retry });
    collector.set(json!({ "exporters": { "otlp_grpc": hasty } }));
    let collector = listening(collector, &url).await;
    // 4 MB once compressed, over a link of at most 1 MB a second.
    queue_spans(&collector, IN_FLIGHT, 128_000).await;
    tokio::spawn(async move {
        while let Ok((client, _)) = link.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_node, mut to_node) = TcpStream::connect(node).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
            let mut bytes = [0; 10_000];
            while let Ok(count @ 1..) = from_client.read(&mut bytes).await {
                to_node.write_all(&bytes[..count]).await?;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        std::io::Result::Ok(())
    });
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert_eq!(bed.count("spans").await, IN_FLIGHT, "the queue drains");
}

/// A limit on the size of files makes every write fail, as a full disk does.
#[tokio::test]
#[should_panic(expected = "every span is stored")]
async fn known_issue_a_full_disk_empties_the_queue() {
    let mut bed = Bed::single().await;
    bed.cluster.nodes[0].kill();
    let collector = listening(Collector::new("otlp_grpc"), &url_of(&bed)).await;
    queue_spans(&collector, 2 * IN_FLIGHT, 10).await;
    let limit = |bytes: &str| {
        let process = format!("--pid={}", collector.pid());
        let status = Command::new("prlimit").args([&*process, bytes]).status();
        assert!(status.unwrap().success());
    };
    limit("--fsize=0:");
    bed.cluster.start_stopped().await.unwrap();
    drain(&collector).await;
    limit("--fsize=unlimited:");
    let stored = bed.count("spans").await;
    assert_eq!(stored, 2 * IN_FLIGHT, "every span is stored");
}

/// A start deletes the requests that were in flight, and then writes them back one by one.
#[tokio::test]
#[should_panic(expected = "every span is stored")]
async fn known_issue_a_collector_that_is_stopped_as_it_starts_loses_requests() {
    let mut collector = listening(Collector::new("otlp_grpc"), NOWHERE).await;
    queue_spans(&collector, IN_FLIGHT, 500_000).await;
    let count_of = |collector: &Collector, line| collector.output().matches(line).count();
    // The gap lasts from some tens of milliseconds to seconds, by the disk.
    for delay_ms in [10, 20, 40, 60, 80, 120, 160, 240, 320, 640, 1280] {
        collector.kill();
        let before = count_of(&collector, "Fetching items left");
        let moved = count_of(&collector, "Moved items");
        collector.start(NOWHERE, &[]);
        let started = Instant::now();
        while count_of(&collector, "Fetching items left") == before
            && started.elapsed().as_secs() < 10
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        if count_of(&collector, "Moved items") > moved {
            break;
        }
    }
    collector.kill();
    let bed = Bed::single().await;
    let collector = listening(collector, &url_of(&bed)).await;
    // The queue corrects its size only when a request leaves it.
    let last = spans_of("shop", [span(2, 1, "last", now())]);
    collector.receiver().send(&last).await.unwrap();
    drain(&collector).await;
    let stored = bed.count("spans WHERE name = 'pay'").await;
    assert_eq!(stored, IN_FLIGHT, "every span is stored");
}
