//! Memory is bounded, and beyond the bound writes are refused, not dropped.

use futures::stream::{self, FuturesUnordered, StreamExt};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use stratum_lab::client::{Export, Failure, Signal};
use stratum_lab::s3::{Faults, Outage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::bed::{Bed, TIMEOUT, node};
use crate::records::{attributes, log, logs_of, now};

#[tokio::test]
async fn writes_beyond_memory_are_refused_and_succeed_later() {
    const MEMORY_MIB: u64 = 512;
    const REQUESTS: u64 = 400;
    const LOGS: u64 = 4000;
    let bed = Bed::start([
        node("ingest").flag("memory", format!("{MEMORY_MIB}MiB")),
        node("catalog,query"),
    ])
    .await;
    // 4 MB each, so three times the node's memory in all. They differ only in their keys, which
    // spares the test's own.
    let export = logs_of(
        "shop",
        (0..LOGS).map(|number| log(now(), &format!("{number:01000}"))),
    );
    let exports: Vec<_> = (0..REQUESTS)
        .map(|key| export.clone().with_key(key.to_string()))
        .collect();

    let stuck = Faults {
        outage: Some(Outage::Silence),
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&stuck).await.unwrap();
    let mut attempts: FuturesUnordered<_> = exports
        .iter()
        .map(|export| bed.client(0).send(export))
        .collect();
    // The node cannot hold even half, so that many must come back while uploads are stuck.
    let refusals: Vec<_> = attempts
        .by_ref()
        .take(REQUESTS as usize / 2)
        .map(Result::unwrap_err)
        .collect()
        .await;
    for refusal in &refusals {
        assert!(
            matches!(
                refusal,
                Failure::Refused {
                    status: 503,
                    retry_after: Some(_),
                    ..
                }
            ),
            "{refusal}"
        );
    }

    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    assert!(
        attempts
            .all(async |outcome| outcome.map_or_else(|failure| failure.is_retryable(), |_| true))
            .await
    );
    stream::iter(&exports)
        .for_each_concurrent(8, |export| bed.store(export))
        .await;
    assert_eq!(bed.count("logs").await, REQUESTS * LOGS);
    let peak_mib = bed.cluster.nodes[0].usage().peak_rss_bytes >> 20;
    assert!((1..MEMORY_MIB).contains(&peak_mib), "{peak_mib} MiB");
}

#[tokio::test]
async fn bodies_that_have_only_begun_hold_little_memory() {
    let bed = Bed::start([node("ingest,catalog").flag("memory", "512MiB")]).await;
    let beginning = "POST /v1/logs HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: 4000000\r\n\r\n{";
    let mut senders = Vec::new();
    for _ in 0..400 {
        let mut sender = TcpStream::connect(bed.cluster.nodes[0].http())
            .await
            .unwrap();
        sender.write_all(beginning.as_bytes()).await.unwrap();
        senders.push(sender);
    }
    bed.store(&logs_of("shop", [log(now(), "after them all")]))
        .await;
    let peak_mib = bed.cluster.nodes[0].usage().peak_rss_bytes >> 20;
    assert!((1..512).contains(&peak_mib), "{peak_mib} MiB");
    assert!(
        senders
            .iter()
            .all(|sender| sender.try_read(&mut [0]).is_err()),
        "some were answered, and held nothing"
    );
}

#[tokio::test]
async fn a_node_on_which_many_bodies_crawl_refuses_another_before_it_is_sent() {
    check_crawling_bodies("Grpc-Timeout: 30S\r\n", usize::MAX, 300).await;
}

#[tokio::test]
async fn so_does_one_whose_senders_state_no_timeout_once_they_give_up() {
    check_crawling_bodies("", 200, 500).await;
}

/// As on a full link, each body keeps growing and none ends. Beyond `open_max` senders, the oldest gives up.
async fn check_crawling_bodies(header: &str, open_max: usize, begun_max: usize) {
    let bed = Bed::start([node("ingest,catalog,query").flag("memory", "4GiB")]).await;
    let head = format!(
        "POST /v1/logs HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n{header}Content-Length: 60000000\r\n\r\n"
    );
    let (mut senders, mut reply, mut begun) = (Vec::new(), [0; 1000], 0);
    let refused = loop {
        assert!(begun < begun_max, "every body is let in");
        begun += 1;
        if senders.len() >= open_max {
            senders.remove(0);
        }
        let mut sender = TcpStream::connect(bed.cluster.nodes[0].http())
            .await
            .unwrap();
        sender.write_all(head.as_bytes()).await.unwrap();
        senders.push(sender);
        for sender in &mut senders {
            sender.write_all(&[b' '; 1000]).await.unwrap();
        }
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        if let Some(at) = senders
            .iter()
            .position(|it| it.try_read(&mut reply[..12]).is_ok())
        {
            break at;
        }
    };
    assert!(refused >= 64, "{refused}");
    assert_eq!(&reply[..12], b"HTTP/1.1 503");
    let length = senders[refused].read(&mut reply).await.unwrap();
    assert!(String::from_utf8_lossy(&reply[..length]).contains("retry-after"));
    bed.store(&logs_of("shop", [log(now(), "a small one")]))
        .await;
}

/// Sends so many logs, which are just under 64 MiB, as one request. The more, the fewer fields each has.
async fn send_short_logs_to_512_mib(count: u64, logs_per_block: u64) {
    let start = now();
    let line = |number: u64| {
        let time = start + 50_021 * number;
        let mut line = LogRecord {
            observed_time_unix_nano: time,
            severity_number: 9,
            severity_text: "INFO".to_owned(),
            ..log(time, &format!("order {number} was paid by card"))
        };
        if count < 1_000_000 {
            line.body = log(time, &format!("order {number} was paid in 123 ms today")).body;
            line.attributes = attributes(&[("user.id", &number.to_string())]);
        }
        if count < 700_000 {
            line.trace_id = u128::from(number + 1).to_be_bytes().into();
            line.span_id = (number + 1).to_be_bytes().into();
        }
        line
    };
    let firsts = (0..count).step_by(logs_per_block as usize);
    let blocks = firsts.map(|first| {
        let numbers = first..(first + logs_per_block).min(count);
        logs_of("shop", numbers.map(line))
    });
    let body = Vec::from_iter(blocks.map(|block| block.body)).concat();
    assert!((62 << 20..64 << 20).contains(&body.len()), "{}", body.len());
    let bed = Bed::start([node("all").flag("memory", "512MiB")]).await;
    let fleet = bed.cluster.fleet("ingest").with_retry_timeout(TIMEOUT);
    let ack = fleet.send(&Export::protobuf(Signal::Logs, body)).await;
    assert_eq!(ack.map(|it| it.rejected), Ok(0));
}

#[tokio::test]
async fn a_node_of_512_mib_takes_64_mib_of_short_logs() {
    send_short_logs_to_512_mib(560_000, 500).await;
}

#[tokio::test]
async fn a_node_of_512_mib_takes_64_mib_of_short_logs_in_one_block() {
    send_short_logs_to_512_mib(560_000, 560_000).await;
}

#[tokio::test]
async fn a_node_of_512_mib_takes_shorter_ones_in_a_large_block_and_a_small_one() {
    send_short_logs_to_512_mib(730_000, 729_990).await;
}

#[tokio::test]
async fn a_node_of_512_mib_takes_a_million_in_a_large_block_and_a_small_one() {
    send_short_logs_to_512_mib(1_090_000, 1_089_990).await;
}
