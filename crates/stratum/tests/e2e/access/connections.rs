//! Clients that dawdle lose their connections, and keep nobody else waiting.

use std::net::SocketAddr;
use std::time::Duration;

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::bed::{Bed, eventually, node, status_of};
use crate::records::{now, numbered};

/// The preface and empty settings.
const HTTP2: &str = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const PING: &str = "\0\0\x08\x06\0\0\0\0\0\0\0\0\0\0\0\0\0";

async fn open(address: SocketAddr, first: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(first.as_bytes()).await.unwrap();
    stream
}

/// Keeps sending `trickle` until the node hangs up.
async fn be_closed(mut stream: TcpStream, trickle: &str) {
    let (mut reader, mut writer) = stream.split();
    let dawdle = async {
        while writer.write_all(trickle.as_bytes()).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let mut ignored = Vec::new();
    let closed = async {
        tokio::select! { () = dawdle => {}, _ = reader.read_to_end(&mut ignored) => {} }
    };
    timeout(Duration::from_secs(100), closed)
        .await
        .unwrap_or_else(|_| panic!("still open, with {trickle:?}"));
}

#[tokio::test]
async fn connections_without_a_request_are_closed() {
    let bed = Bed::start([node("all")
        .flag("idle-timeout", "1s")
        .flag("flush-interval", "5m")])
    .await;
    let node = &bed.cluster.nodes[0];
    tokio::join!(
        be_closed(open(node.http(), "").await, ""),
        be_closed(open(node.http(), "GET /ready HTTP/1.1\r\n\r\n").await, ""),
        be_closed(
            open(node.http(), "GET /ready HTTP/1.1\r\nX-Slow: ").await,
            "z"
        ),
        be_closed(open(node.grpc(), "PRI * HT").await, ""),
        be_closed(open(node.grpc(), HTTP2).await, PING),
        be_closed(open(node.peer(), "").await, ""),
        // Waiting for an answer is not being idle. A lone write waits a hundredth of the interval.
        async { node.client().send(&numbered(now(), 0..1)).await.unwrap() },
    );
}

#[tokio::test]
async fn idle_connections_make_room_for_new_ones() {
    let bed = Bed::start([node("all")
        .flag("connections-max", 8)
        .flag("idle-timeout", "1h")])
    .await;
    let mut squatters = Vec::new();
    for first in ["", "GET /ready HTTP/1.1\r\n\r\n", "GET /rea", HTTP2].repeat(50) {
        squatters.push(open(bed.cluster.nodes[0].http(), first).await);
    }
    bed.store(&numbered(now(), 0..10)).await;
    assert_eq!(bed.count("logs").await, 10);
    assert!(
        bed.client(0)
            .metrics()
            .await
            .unwrap()
            .contains("stratum_connections_closed_total{reason=\"crowded\"}")
    );
}

#[tokio::test]
async fn a_body_that_never_ends_is_refused() {
    let bed = Bed::single().await;
    let mut stream = open(
        bed.cluster.nodes[0].http(),
        "POST /api/v1/sql HTTP/1.1\r\nContent-Length: 99\r\n\r\n{",
    )
    .await;
    let mut reply = String::new();
    timeout(Duration::from_secs(200), stream.read_to_string(&mut reply))
        .await
        .unwrap()
        .unwrap();
    assert!(
        reply.starts_with("HTTP/1.1 400") && reply.contains("did not arrive in time"),
        "{reply}"
    );
}

#[tokio::test]
async fn a_reply_that_nobody_takes_gives_its_memory_back() {
    // Over half of what this node has for replies, and more than sockets buffer.
    const LARGE: &str = "SELECT repeat('x', 1000) FROM logs";
    let bed = Bed::start([node("all")
        .flag("memory", "1GiB")
        .flag("idle-timeout", "5s")])
    .await;
    bed.store(&numbered(now(), 0..20_000)).await;
    let body = json!({ "sql": LARGE }).to_string();
    let request = format!(
        "POST /api/v1/sql HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut stream = open(bed.cluster.nodes[0].http(), &request).await;
    let mut start = [0; 12];
    stream.read_exact(&mut start).await.unwrap();
    assert_eq!(&start, b"HTTP/1.1 200");
    assert_eq!(
        (
            status_of(bed.client(0).sql(LARGE).await),
            status_of(bed.client(0).sql("SELECT 1").await)
        ),
        (429, 200)
    );

    let is_dropped = |metrics: &String| {
        metrics.contains("stratum_connections_closed_total{reason=\"slow_reader\"}")
    };
    eventually(
        "the reader is dropped",
        async || bed.client(0).metrics().await.unwrap(),
        is_dropped,
    )
    .await;
    assert_eq!(bed.rows(LARGE).await.as_array().unwrap().len(), 20_000);
}
