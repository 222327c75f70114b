//! No client, with a key or without, can exhaust a node or keep others out.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::KeyFile;
use crate::bed::{Bed, eventually, node};
use crate::records::{log, logs_of, now, numbered};

const MEMORY_BYTES: u64 = 512 << 20;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens HTTP/2 such that no byte of a reply's body may be sent.
fn preface() -> Vec<u8> {
    let settings = frame(4, 0, 0, b"\0\x04\0\0\0\0");
    [
        &b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..],
        &settings,
        &frame(4, 1, 0, b""),
    ]
    .concat()
}

fn head(method: &str, path: &str) -> Vec<u8> {
    let headers = [
        (":method", method),
        (":scheme", "http"),
        (":path", path),
        (":authority", "localhost"),
    ];
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let literal = |(name, value)| [vec![0], text(name), text(value)].concat();
    headers.map(literal).concat()
}

fn head_with_key(path: &str, key: &str) -> Vec<u8> {
    let value = format!("Bearer {key}");
    let name = b"\0\x0dauthorization";
    [
        &head("GET", path)[..],
        name,
        &[value.len() as u8],
        value.as_bytes(),
    ]
    .concat()
}

/// 2,000 exports whose bodies never come. Each repeats one header 440 times, at a byte each.
fn unfinished_exports() -> Vec<u8> {
    let export = |stream: u32| {
        let first: &[u8] = if stream == 1 { b"\x40\x01a\x01b" } else { b"" };
        frame(
            1,
            4,
            stream,
            &[&head("POST", "/v1/logs")[..], first, &[0xbe; 440]].concat(),
        )
    };
    let exports = (1..4000).step_by(2).flat_map(export);
    preface().into_iter().chain(exports).collect()
}

/// The node may stop reading, or hang up.
async fn open(address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    timeout(Duration::from_secs(1), stream.write_all(bytes))
        .await
        .ok();
    stream
}

async fn until_closed(stream: &mut TcpStream) {
    let mut ignored = Vec::new();
    let closed = timeout(Duration::from_secs(200), stream.read_to_end(&mut ignored));
    assert!(closed.await.is_ok(), "it is still open");
}

/// Its kind and its flags. `None` once the connection has ended.
async fn next_frame(stream: &mut TcpStream) -> Option<(u8, u8)> {
    let mut head = [0; 9];
    stream.read_exact(&mut head).await.ok()?;
    let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
    stream.read_exact(&mut payload).await.ok()?;
    Some((head[3], head[4]))
}

const PLAIN_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";

/// As from a browser, or from a proxy's health checks.
#[tokio::test]
async fn requests_that_were_sent_before_the_goaway_are_answered() {
    let bed = Bed::single().await;
    let ask = |stream| frame(1, 5, stream, &head("GET", "/ready"));
    let requests = Vec::from_iter((1..200).step_by(2).flat_map(ask));
    let address = bed.cluster.nodes[0].http();
    let mut stream = open(address, &[PLAIN_PREFACE, &requests].concat()).await;
    let mut kinds = Vec::new();
    while let Some((kind, _)) = next_frame(&mut stream).await {
        kinds.push(kind);
    }
    let count = |kind| kinds.iter().filter(|it| **it == kind).count();
    assert_eq!((count(1), count(7) > 0), (100, true), "replies, and GOAWAY");
}

/// One that waited for a place would have had another closed.
#[tokio::test]
async fn a_key_in_the_first_bytes_needs_no_place_among_the_anonymous() {
    let keys = KeyFile::new();
    let key = keys.add("acme", "read");
    let bed = Bed::start([keys.node("all").flag("memory", "128MiB")]).await;
    let address = bed.cluster.nodes[0].grpc();
    let is_answered = async |stream: &mut TcpStream, header: &str| {
        let request = format!("HEAD /api/v1/status HTTP/1.1\r\nhost: a\r\n{header}\r\n");
        stream.write_all(request.as_bytes()).await.ok();
        let mut reply = Vec::new();
        while let Ok(byte) = stream.read_u8().await {
            reply.push(byte);
            if reply.ends_with(b"\r\n\r\n") {
                return true;
            }
        }
        false
    };
    let mut anonymous = Vec::new();
    for _ in 0..64 {
        let mut stream = open(address, b"").await;
        assert!(is_answered(&mut stream, "").await);
        anonymous.push(stream);
    }
    let header = format!("Authorization: Bearer {key}\r\n");
    assert!(is_answered(&mut open(address, b"").await, &header).await);
    assert!(is_answered(&mut anonymous[0], "").await, "it was closed");
    // Any other newcomer does need one.
    let header = "Authorization: Bearer guess\r\n";
    assert!(is_answered(&mut open(address, b"").await, header).await);
    until_closed(&mut anonymous[0]).await;
}

/// curl reports the reset of a stream in place of its reply.
#[tokio::test]
async fn a_lone_upload_without_a_key_is_refused_without_a_reset() {
    let keys = KeyFile::new();
    keys.add("acme", "write");
    let bed = Bed::start([keys.node("all")]).await;
    let start = [PLAIN_PREFACE, &frame(1, 4, 1, &head("POST", "/v1/logs"))].concat();
    let mut stream = open(bed.cluster.nodes[0].http(), &start).await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    stream.write_all(&frame(0, 1, 1, b"{}")).await.unwrap();
    // To the end of the reply, and on to the answer to a ping.
    loop {
        match next_frame(&mut stream).await.unwrap() {
            (0, 1) => stream.write_all(&frame(6, 0, 0, &[0; 8])).await.unwrap(),
            (6, 1) => break,
            (kind, _) => assert_ne!(kind, 3, "the stream is reset"),
        }
    }
}

#[tokio::test]
async fn streams_that_never_end_stay_within_the_memory_with_or_without_a_key() {
    let keys = KeyFile::new();
    keys.add("acme", "write");
    for spec in [keys.node("ingest,catalog"), node("ingest,catalog")] {
        let spec = spec.flag("memory", MEMORY_BYTES).flag("idle-timeout", "2s");
        let bed = Bed::start([spec]).await;
        let (node, exports) = (&bed.cluster.nodes[0], unfinished_exports());
        let flood = (0..12).map(async |_| {
            let mut stream = open(node.http(), &exports).await;
            // A refusal, or the end of the connection, shows that the node has had its fill.
            timeout(Duration::from_secs(3), until_closed(&mut stream))
                .await
                .ok();
        });
        futures::future::join_all(flood).await;
        let peak = node.usage().peak_rss_bytes;
        assert!(peak < MEMORY_BYTES, "{} MiB", peak >> 20);
    }
}

#[tokio::test]
async fn busy_connections_without_a_key_make_room_for_one_with() {
    let keys = KeyFile::new();
    let key = keys.add("acme", "write");
    let spec = keys
        .node("all")
        .flag("connections-max", 20)
        .flag("idle-timeout", "1h");
    let bed = Bed::start([spec]).await;
    let ask = [preface(), frame(1, 5, 1, &head("GET", "/ready"))].concat();
    let mut squatters = Vec::new();
    for _ in 0..30 {
        let mut stream = open(bed.cluster.nodes[0].http(), &ask).await;
        // The node's settings, which it sends once the connection has a place.
        let admitted = timeout(Duration::from_secs(100), stream.read_u8()).await;
        admitted.expect("it gets in").ok();
        squatters.push(stream);
    }
    let client = stratum_lab::client::Client::new(bed.client(0).url()).with_key(key);
    client.send(&numbered(now(), 0..10)).await.unwrap();
}

#[tokio::test]
async fn a_small_reply_that_nobody_takes_has_a_deadline_too() {
    let bed = Bed::start([node("all").flag("idle-timeout", "1s")]).await;
    let ask = [preface(), frame(1, 5, 1, &head("GET", "/api/v1/status"))].concat();
    let _stream = open(bed.cluster.nodes[0].http(), &ask).await;
    let metrics = async || bed.client(0).metrics().await.unwrap_or_default();
    eventually("it is dropped", metrics, |it| {
        it.contains("reason=\"slow_reader\"")
    })
    .await;
}

#[tokio::test]
async fn unfinished_handshakes_on_the_peer_port_make_room_for_new_ones() {
    let bed = Bed::start([node("catalog").flag("memory", "128MiB")]).await;
    let mut streams = Vec::new();
    for _ in 0..100 {
        streams.push(open(bed.cluster.nodes[0].peer(), b"\x16\x03\x01\x3e\x80\x01").await);
    }
    until_closed(&mut streams[0]).await;
    // A connection is counted just after it is closed.
    let metrics = async || bed.client(0).metrics().await.unwrap();
    eventually("it is counted", metrics, |it| {
        it.contains("reason=\"crowded\"")
    })
    .await;
}

/// Each announces a compressed body, sends most of it, and stalls.
#[tokio::test]
async fn stalled_exports_keep_out_neither_another_tenant_nor_for_long_their_own() {
    let keys = KeyFile::new();
    let (noisy, quiet) = (keys.add("noisy", "write"), keys.add("quiet", "write"));
    let bed = Bed::start([keys.node("all").flag("memory", "1GiB")]).await;
    let start = format!(
        "POST /v1/logs HTTP/1.1\r\nAuthorization: Bearer {noisy}\r\nContent-Type: application/x-protobuf\r\n\
         Content-Encoding: gzip\r\nContent-Length: 1300000\r\n\r\n"
    );
    let (export, mut stalled) = ([start.as_bytes(), &[0; 1_200_000]].concat(), Vec::new());
    for _ in 0..10 {
        stalled.push(open(bed.cluster.nodes[0].http(), &export).await);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let client = |key| bed.client(0).clone().with_key(key);
    let (quiet, noisy, lines) = (client(quiet), client(noisy), numbered(now(), 0..10));
    quiet.send(&lines).await.unwrap();
    let is_stored = async || noisy.send(&lines).await.is_ok();
    eventually("its own writes get in", is_stored, |it| *it).await;
}

#[tokio::test]
async fn one_tenants_busy_connections_keep_out_no_other() {
    let keys = KeyFile::new();
    let (noisy, quiet) = (keys.add("noisy", "read"), keys.add("quiet", "write"));
    let spec = keys.node("all").flag("connections-max", 8);
    let bed = Bed::start([spec.flag("idle-timeout", "1h")]).await;
    let ask = frame(1, 5, 1, &head_with_key("/api/v1/status", &noisy));
    let mut squatters = Vec::new();
    for _ in 0..8 {
        let mut stream = open(
            bed.cluster.nodes[0].http(),
            &[&preface()[..], &ask].concat(),
        )
        .await;
        // Up to the head of a reply whose body it never takes.
        while next_frame(&mut stream)
            .await
            .is_some_and(|(kind, _)| kind != 1)
        {}
        squatters.push(stream);
    }
    let client = stratum_lab::client::Client::new(bed.client(0).url()).with_key(quiet);
    client.send(&numbered(now(), 0..10)).await.unwrap();
}

#[tokio::test]
async fn unread_replies_are_charged_until_they_are_taken() {
    let keys = KeyFile::new();
    let key = keys.add("noisy", "read,metrics");
    let bed = Bed::start([keys.node("catalog").flag("memory", "128MiB")]).await;
    let ask = |stream| frame(1, 5, stream, &head_with_key("/api/v1/status", &key));
    let mut stream = open(bed.cluster.nodes[0].http(), &preface()).await;
    // Each reply has begun before the next request. Together they are over the budget of 16 MiB.
    for id in (1..4000).step_by(2) {
        stream.write_all(&ask(id)).await.unwrap();
        while next_frame(&mut stream).await.unwrap().0 != 1 {}
    }
    let metrics = super::client(&bed, 0, &key).metrics().await.unwrap();
    let mut counts =
        (metrics.lines()).filter_map(|it| it.strip_prefix("stratum_streams_refused_total "));
    assert!(counts.next().is_some_and(|count| count != "0"));
}

#[tokio::test]
async fn stalled_exports_make_room_for_another_tenants_large_batch() {
    let keys = KeyFile::new();
    let (noisy, quiet) = (keys.add("noisy", "write"), keys.add("quiet", "write"));
    let bed = Bed::start([keys.node("all").flag("memory", MEMORY_BYTES)]).await;
    let start = format!(
        "POST /v1/logs HTTP/1.1\r\nAuthorization: Bearer {noisy}\r\n\
         Content-Type: application/x-protobuf\r\nContent-Length: 3100000\r\n\r\n"
    );
    let mut stalled = Vec::new();
    for _ in 0..40 {
        stalled.push(open(bed.cluster.nodes[0].http(), start.as_bytes()).await);
    }
    tokio::time::sleep(Duration::from_millis(2500)).await;
    for stream in &mut stalled {
        stream.write_all(&vec![0; 3_000_000]).await.ok();
    }
    let line = |number| log(now(), &format!("{number:0500}"));
    let (quiet, batch) = (
        super::client(&bed, 0, &quiet),
        logs_of("shop", (0..8192).map(line)),
    );
    // The stalled ones have a minute.
    for _ in 0..20 {
        if quiet.send(&batch).await.is_ok() {
            return;
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("the batch was refused every time");
}

#[tokio::test]
async fn silent_connections_to_the_peer_port_leave_descriptors_for_the_rest() {
    let [http, peer] = [(); 2].map(|()| stratum_lab::cluster::Port::reserve().unwrap());
    let script = format!(
        r#"ulimit -n 512; exec "$0" serve --store . --memory 1GiB --grpc 127.0.0.1:0 --http {} --peer {}"#,
        http.address(),
        peer.address()
    );
    let folder = tempfile::tempdir().unwrap();
    let mut shell = tokio::process::Command::new("sh");
    shell
        .args(["-c", &script, crate::bed::BINARY])
        .stderr(std::process::Stdio::null());
    let _node = shell
        .current_dir(&folder)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let client = reqwest::Client::builder()
        .no_proxy()
        .pool_max_idle_per_host(0)
        .build()
        .unwrap();
    let is_ready = async || {
        let reply = client
            .get(format!("http://{}/ready", http.address()))
            .send()
            .await;
        reply.is_ok_and(|it| it.status().is_success())
    };
    eventually("it is ready", is_ready, |it| *it).await;
    let mut silent = Vec::new();
    for _ in 0..600 {
        silent.push(open(peer.address(), b"").await);
    }
    until_closed(&mut silent[0]).await;
    let metrics = async || {
        let reply = client
            .get(format!("http://{}/metrics", http.address()))
            .send()
            .await;
        reply
            .unwrap()
            .text()
            .await
            .unwrap()
            .contains("reason=\"crowded\"")
    };
    eventually("some have made way", metrics, |it| *it).await;
    assert!(is_ready().await);
}
