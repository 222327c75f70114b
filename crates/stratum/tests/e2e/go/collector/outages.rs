//! The queues of the recommended Collector, with large requests, outages and faults of its own. Some of
//! these show the limits that docs/collector.md states.

use std::fs::{File, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::trace_service_client::TraceServiceClient;
use opentelemetry_proto::tonic::trace::v1::Span;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tonic::service::{AxumBody, AxumRouter};
use tonic::transport::{Server, server::TcpIncoming};

use super::{Collector, refusals};
use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, node};
use crate::go::repository;
use crate::records::{SECOND, attributes, log, logs_of, now, resource_spans, span, spans_of};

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
    let refused = refusals(&bed).await;
    balancer.lose_replies();
    queue_spans(&collector, 2 * IN_FLIGHT, 10).await;
    let stored = async || bed.count("spans WHERE name = 'pay'").await;
    let arrived = async || stored().await + refusals(&bed).await - refused;
    let count = eventually("requests have come", arrived, |it| *it >= IN_FLIGHT).await;
    assert_eq!(count, IN_FLIGHT);
    balancer.heal();
    drain(&collector).await;
    assert_eq!(stored().await, 2 * IN_FLIGHT);
}

/// With a shorter timeout and a faster link, so that it takes seconds.
#[tokio::test]
async fn a_link_that_cannot_carry_what_is_in_flight_never_drains() {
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
    assert!(bed.count("spans").await < IN_FLIGHT);
    assert!(collector.queued().await > Some(0));
}

/// A limit on the size of files makes every write fail, as a full disk does.
#[tokio::test]
async fn without_the_script_a_full_disk_empties_the_queue() {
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
    assert!(stored < 2 * IN_FLIGHT, "{stored}");
}

/// The Collector sees `INTERNAL` when nginx gives up on a body that has stalled for a minute.
#[tokio::test]
async fn a_request_that_a_balancer_resets_is_dropped() {
    let tries = Arc::new(AtomicU64::new(0));
    let counted = tries.clone();
    let balancer = AxumRouter::new().fallback(async move || {
        counted.fetch_add(1, SeqCst);
        tonic::Status::internal("reset").into_http::<AxumBody>()
    });
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", incoming.local_addr().unwrap());
    let server = Server::builder().add_routes(balancer.into());
    tokio::spawn(server.serve_with_incoming(incoming));
    let collector = listening(Collector::new("otlp_grpc"), &url).await;
    queue_spans(&collector, 1, 10).await;
    let tried = async || tries.load(SeqCst);
    eventually("it is sent", tried, |it| *it > 0).await;
    let is_settled = async || tries.load(SeqCst) > 1 || collector.queued().await == Some(0);
    eventually("it is retried or gone", is_settled, |it| *it).await;
    assert_eq!(tries.load(SeqCst), 1);
}

/// So no other program can take it. A limit on the size of files would not show that.
#[tokio::test]
async fn the_script_reserves_the_room_that_the_queues_grow_into() {
    let bytes = 8 << 20;
    let collector = listening(Collector::through_script(bytes), NOWHERE).await;
    queue_spans(&collector, 8, 500_000).await;
    let files = std::fs::read_dir(collector.folder().join("state")).unwrap();
    let files = Vec::from_iter(files.map(|it| it.unwrap().metadata().unwrap()));
    let is_reserved = |file: &&Metadata| file.len() > 0 && file.blocks() * 512 >= 3 * bytes;
    let queues = files.iter().filter(is_reserved).count();
    assert_eq!((queues, files.len()), (2, 2), "{files:?}");
}

#[tokio::test]
async fn the_script_starts_nothing_without_that_room() {
    let mut collector = Collector::through_script(1 << 55);
    collector.start(NOWHERE, &[]);
    collector.end().await;
    let output = collector.output();
    assert!(output.ends_with("lower STRATUM_QUEUE_BYTES\n"), "{output}");
}

#[test]
fn the_script_reserves_nothing_without_a_collector() {
    let collector = Collector::new("otlp_grpc");
    let mut script = Command::new(repository().join("deploy/collector.sh"));
    script.arg(collector.folder().join("0.yaml"));
    script.env("OTELCOL", collector.folder().join("absent"));
    script.env("STRATUM_QUEUE_BYTES", "134217728");
    let said = String::from_utf8(script.output().unwrap().stderr).unwrap();
    assert!(said.ends_with("name it in OTELCOL\n"), "{said}");
    assert!(!collector.folder().join("state").exists());
}

/// What the script itself says as it refuses to start.
fn refusal_of_the_script(collector: &Collector, queue_bytes: &str) -> String {
    let mut script = Command::new(repository().join("deploy/collector.sh"));
    script.arg(collector.folder().join("0.yaml"));
    script.envs([("OTELCOL", "true"), ("STRATUM_QUEUE_BYTES", queue_bytes)]);
    let ended = script.output().unwrap();
    assert!(!ended.status.success(), "{ended:?}");
    String::from_utf8(ended.stderr).unwrap()
}

#[test]
fn the_script_refuses_a_queue_that_could_outgrow_its_room_unseen() {
    for bytes in ["134217727", "1GiB"] {
        let said = refusal_of_the_script(&Collector::new("otlp_grpc"), bytes);
        assert!(said.ends_with("at least 134217728\n"), "{said}");
    }
}

#[test]
fn the_script_leaves_no_queue_of_files_behind() {
    let collector = Collector::new("otlp_grpc");
    let state = collector.folder().join("state");
    std::fs::create_dir(&state).unwrap();
    std::fs::write(state.join("exporter_otlp_grpc_files_logs"), "lines").unwrap();
    assert!(refusal_of_the_script(&collector, "").contains("Switching from file_log"));
}

/// The MiB that the script gives each queue, on a made-up disk where one queue's file has so many.
fn default_queue_mib(grown_mib: u64, free_mib: u64) -> u64 {
    let disk = format!(
        r#"stat() {{ case "$*" in *system*) echo {free_mib};; *grpc__logs) echo {grown_mib};; *) echo 0;; esac; echo '<<20'; }}
        fallocate() {{ :; }}
        export -f stat fallocate; OTELCOL=true exec "$0" "$@""#
    );
    let collector = Collector::new("otlp_grpc");
    let (script, config) = ("deploy/collector.sh", collector.folder().join("0.yaml"));
    let mut bash = Command::new("bash");
    bash.args(["-c", &disk, script]).arg(config);
    let said = bash.current_dir(repository()).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    let bytes = said.split(['=', '\n']).nth(1).unwrap();
    bytes.parse::<u64>().expect(&said) >> 20
}

/// A queue's file never shrinks, and its surplus is of no use to the others.
#[test]
fn the_script_takes_half_of_the_free_room_though_one_queue_has_grown() {
    assert_eq!(default_queue_mib(0, 100_000), 4096);
    assert_eq!(default_queue_mib(0, 10_000), 832);
    assert_eq!(default_queue_mib(12_000, 10_000), 1088);
    assert_eq!(default_queue_mib(1900, 1000), 128);
}

/// Queues one span with a header that the queue stores, but does not count. False if it is held up.
async fn queue_tiny_request(collector: &Collector, id: u64) -> bool {
    queue_with_header(collector, large_span(id, 2000), 20_000).await
}

async fn queue_with_header(collector: &Collector, span: Span, header_bytes: usize) -> bool {
    let url = format!("http://{}/v1/traces", collector.http_address());
    let request = (reqwest::Client::new().post(url))
        .header("content-type", "application/x-protobuf")
        .header("x-padding", "x".repeat(header_bytes))
        .body(spans_of("shop", [span]).body)
        .timeout(Duration::from_secs(2));
    (request.send().await).is_ok_and(|it| it.status().is_success())
}

fn reserved_for_spans(collector: &Collector) -> u64 {
    let queue = collector.folder().join("state/exporter_otlp_grpc__traces");
    queue.metadata().unwrap().blocks() * 512
}

/// The file's first page has the size of a page, and how many were ever used.
fn used_by_spans(collector: &Collector) -> u64 {
    let queue = collector.folder().join("state/exporter_otlp_grpc__traces");
    let mut head = [0; 60];
    File::open(queue).unwrap().read_exact(&mut head).unwrap();
    let number = |at: usize| u32::from_le_bytes(head[at..at + 4].try_into().unwrap());
    u64::from(number(24)) * u64::from(number(56))
}

/// It keeps half a queue's size free, and room for the two copies of its last requests that writes make.
#[tokio::test]
async fn the_script_reserves_more_for_tiny_requests_before_they_need_it() {
    let bytes = 1 << 20;
    let collector = listening(Collector::through_script(bytes), NOWHERE).await;
    assert!(reserved_for_spans(&collector) >= 5 * bytes);
    let mut ids = 0..;
    while used_by_spans(&collector) < 4 * bytes {
        queue_tiny_request(&collector, ids.next().unwrap()).await;
    }
    let spare = async || reserved_for_spans(&collector).saturating_sub(used_by_spans(&collector));
    eventually("room is left", spare, |it| *it >= 2 * bytes + bytes / 2).await;
}

/// The disk only seems full to the script, since a real one takes privileges: while there is a file `full`.
async fn start_on_a_made_up_disk(collector: &mut Collector) {
    let [full, functions] = ["full", "functions"].map(|it| collector.folder().join(it));
    let stat = format!(
        r#"stat() {{ [[ $1 == --file-system && -e {} ]] && echo 0 || command stat "$@"; }}"#,
        full.display()
    );
    std::fs::write(&functions, stat).unwrap();
    collector.start(NOWHERE, &[("BASH_ENV", functions.to_str().unwrap())]);
    let nothing = spans_of("shop", []);
    collector.receiver().send(&nothing).await.unwrap();
}

#[tokio::test]
async fn on_a_full_disk_tiny_requests_are_held_up_before_they_outgrow_their_room() {
    let bytes = 1 << 20;
    let mut collector = Collector::through_script(bytes);
    start_on_a_made_up_disk(&mut collector).await;
    let (reserved, full) = (
        reserved_for_spans(&collector),
        collector.folder().join("full"),
    );
    std::fs::write(&full, "").unwrap();
    // Until the file has entered the last sixth of its room.
    let mut ids = 0..;
    while used_by_spans(&collector) < reserved - bytes / 3
        && !collector.output().contains("near the end of its room")
    {
        queue_tiny_request(&collector, ids.next().unwrap()).await;
    }
    let starts = async || collector.output().matches("Everything is ready").count();
    eventually("it has started again", starts, |it| *it > 1).await;
    assert!(!queue_tiny_request(&collector, 1 << 32).await);
    assert!(used_by_spans(&collector) < reserved);

    collector.kill();
    start_on_a_made_up_disk(&mut collector).await;
    let is_taken = queue_tiny_request(&collector, 1 << 32).await;
    assert!(!is_taken, "a kill of the script keeps the lower size");

    std::fs::remove_file(full).unwrap();
    let is_taken = async || queue_tiny_request(&collector, 1 << 32).await;
    eventually("it takes requests again", is_taken, |it| *it).await;
}

#[tokio::test]
async fn on_a_full_disk_huge_headers_outgrow_the_queues_room() {
    let mut collector = Collector::through_script(1 << 20);
    start_on_a_made_up_disk(&mut collector).await;
    let reserved = reserved_for_spans(&collector);
    std::fs::write(collector.folder().join("full"), "").unwrap();
    let send = async || {
        queue_with_header(&collector, large_span(0, 0), 500_000).await;
        used_by_spans(&collector)
    };
    eventually("the queue has outgrown its room", send, |it| *it > reserved).await;
}

/// As Bash 5.0 and older would, for a here-string.
#[test]
fn the_script_needs_no_temporary_file() {
    let full = r#"fallocate() { :; }; export -f fallocate; trap '' XFSZ; ulimit -f 0
        BASH_COMPAT=50 OTELCOL=true STRATUM_QUEUE_BYTES=16 exec bash "$0" "$@""#;
    let collector = Collector::new("otlp_grpc");
    let mut bash = Command::new("bash");
    bash.args(["-c", full]).arg(collector.script());
    bash.arg(collector.folder().join("0.yaml"));
    let said = bash.current_dir(repository()).output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(
        said.ends_with("BYTES=16\n") && !said.contains("temp file"),
        "{said}"
    );
}

/// Bash 5.2 fails if it runs a trap between two substitutions of one command. The signal is sent once
/// the script catches it, which is bit 14 of `SigCgt`.
#[test]
fn the_script_ends_well_whatever_it_is_doing_when_it_is_told_to_stop() {
    let signalled = r#"mkdir() {
            until grep -Eq '^SigCgt:.*[4-7c-f]...$' /proc/$SCRIPT/status; do sleep 0.01; done
            : "$(kill -TERM $SCRIPT)" "$(command mkdir "$@")"
        }
        export -f mkdir; SCRIPT=$$ OTELCOL=true STRATUM_QUEUE_BYTES=16 exec bash "$0" "$@""#;
    let collector = Collector::new("otlp_grpc");
    let mut bash = Command::new("bash");
    bash.args(["-c", signalled]).arg(collector.script());
    bash.arg(collector.folder().join("0.yaml"));
    let ended = bash.current_dir(repository()).output().unwrap();
    assert!(ended.status.success(), "{ended:?}");
}

/// Once there is a file `cramped`, the disk seems full to the script, and the queues seem to have no room.
async fn listening_until_cramped(mut collector: Collector, url: &str) -> Collector {
    let [cramped, functions] = ["cramped", "functions"].map(|it| collector.folder().join(it));
    let stat = format!(
        r#"stat() {{ if [[ ! -e {} ]]; then command stat "$@"; elif [[ $2 == %s,* ]]; then echo 0,0; else echo 0; fi; }}"#,
        cramped.display()
    );
    std::fs::write(&functions, stat).unwrap();
    collector.start(url, &[("BASH_ENV", functions.to_str().unwrap())]);
    let nothing = spans_of("shop", []);
    collector.receiver().send(&nothing).await.unwrap();
    collector
}

async fn restart_for_room(collector: &Collector) {
    std::fs::write(collector.folder().join("cramped"), "").unwrap();
    let starts = async || collector.output().matches("Everything is ready").count();
    eventually("it listens again", starts, |it| *it > 1).await;
}

#[tokio::test]
async fn a_restart_by_the_script_does_not_wait_for_a_silent_node() {
    let bed = Bed::single().await;
    let balancer = Balancer::start(vec![bed.cluster.nodes[0].grpc()]).await;
    let mut collector = Collector::through_script(1 << 20);
    collector.set(json!({ "exporters": { "otlp_grpc": { "keepalive": { "time": "1h" } } } }));
    let collector =
        listening_until_cramped(collector, &format!("http://{}", balancer.address)).await;
    queue_spans(&collector, 1, 10).await;
    let sent = async || collector.sent_spans().await;
    eventually("it is connected", sent, |it| *it == Some(1)).await;
    balancer.lose_replies();
    let line = logs_of("shop", [log(now() / SECOND * SECOND, "in flight")]);
    collector.receiver().send(&line).await.unwrap();
    let stored = async || bed.count("logs").await;
    eventually("it awaits its ack", stored, |it| *it == 1).await;
    restart_for_room(&collector).await;
    balancer.heal();
    let sent = async || collector.sent().await;
    eventually("it is sent again", sent, |it| *it == Some(1)).await;
    assert_eq!(bed.count("logs").await, 1);
}

#[tokio::test]
async fn a_restart_by_the_script_does_not_wait_for_a_sender_that_is_held_up() {
    let collector = listening_until_cramped(Collector::through_script(1 << 20), NOWHERE).await;
    let body = spans_of("shop", [large_span(0, 2 << 20)]).body;
    let head = format!(
        "POST /v1/traces HTTP/1.1\r\nhost: a\r\ncontent-type: application/x-protobuf\r\n\
         content-length: {}\r\n\r\n",
        body.len()
    );
    let mut patient = TcpStream::connect(collector.http_address()).await.unwrap();
    patient.write_all(head.as_bytes()).await.unwrap();
    patient.write_all(&body).await.unwrap();
    restart_for_room(&collector).await;
}

/// What a start logs before it deletes the requests that were in flight, and once it has written them
/// back one by one.
const DELETING: &str = "Fetching items left";
const WRITTEN_BACK: &str = "Moved items";

/// Stopped, with a queue of spans that are all in flight.
async fn with_requests_in_flight(mut collector: Collector) -> Collector {
    let logs = json!({ "sampling": { "enabled": false } });
    collector.set(json!({ "service": { "telemetry": { "logs": logs } } }));
    let mut collector = listening(collector, NOWHERE).await;
    queue_spans(&collector, IN_FLIGHT, 500_000).await;
    collector.terminate().await;
    collector
}

/// Returns as soon as it has logged `line`, with all that this run has logged.
async fn start_until(collector: &mut Collector, line: &str) -> String {
    let (before, began) = (collector.output().len(), Instant::now());
    collector.start(NOWHERE, &[]);
    loop {
        let output = collector.output().split_off(before);
        if output.contains(line) {
            return output;
        }
        assert!(began.elapsed().as_secs() < 60, "no {line:?} in {output}");
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn spans_left_in(collector: Collector) -> u64 {
    let bed = Bed::single().await;
    let collector = listening(collector, &url_of(&bed)).await;
    // The queue corrects its size only when a request leaves it.
    let last = spans_of("shop", [span(2, 1, "last", now())]);
    collector.receiver().send(&last).await.unwrap();
    drain(&collector).await;
    bed.count("spans WHERE name = 'pay'").await
}

#[tokio::test]
async fn the_script_lets_a_start_finish_before_it_stops_the_collector() {
    let mut collector = with_requests_in_flight(Collector::through_script(40 << 20)).await;
    start_until(&mut collector, "Starting extensions").await;
    collector.terminate().await;
    let output = collector.output();
    let (_, rest) = output.rsplit_once("Starting extensions").unwrap();
    assert!(rest.contains("Everything is ready") && rest.contains("Shutdown complete"));
    assert_eq!(spans_left_in(collector).await, IN_FLIGHT);
}

#[tokio::test]
async fn through_the_script_a_start_deletes_nothing_and_so_may_be_killed() {
    let mut collector = with_requests_in_flight(Collector::through_script(40 << 20)).await;
    for line in ["STRATUM_QUEUE_BYTES", "Loaded queue", "Exporting failed"].repeat(2) {
        start_until(&mut collector, line).await;
        collector.kill();
    }
    assert!(!collector.output().contains(DELETING));
    assert_eq!(spans_left_in(collector).await, IN_FLIGHT);
}

#[tokio::test]
async fn a_hang_up_reloads_no_queue_though_the_settings_have_changed() {
    let mut collector = Collector::through_script(1 << 20);
    collector.set(json!({}));
    let mut collector = listening(collector, NOWHERE).await;
    queue_spans(&collector, 1, 10).await;
    let tried = async || failures(&collector.output());
    eventually("it is in flight", tried, |it| *it > 0).await;
    collector.set(json!({ "exporters": { "otlp_grpc": { "timeout": "2h" } } }));
    let before = collector.output().len();
    let log = async || {
        // It ignores the signal until a moment after it has begun to listen.
        collector.signal_beneath_script(Signal::SIGHUP);
        collector.output().split_off(before)
    };
    let is_over = |it: &String| it.contains("partial receiver reload") || it.contains(DELETING);
    let log = eventually("it has reloaded", log, is_over).await;
    assert!(!log.contains(DELETING), "{log}");
}

/// Those have left gaps after the request that is still in flight.
#[tokio::test]
async fn the_script_rewinds_over_requests_that_were_stored_since() {
    let mut bed = Bed::single().await;
    bed.cluster.nodes[0].kill();
    let mut collector = Collector::through_script(1 << 20);
    let patient = json!({ "initial_interval": "1h", "max_interval": "1h" });
    // Each request that fails before the Collector has connected again keeps its place in flight.
    let queue = json!({ "num_consumers": 10_000 });
    let settings = json!({ "retry_on_failure": patient, "sending_queue": queue });
    collector.set(json!({ "exporters": { "otlp_grpc": settings } }));
    let mut collector = listening(collector, &url_of(&bed)).await;
    queue_spans(&collector, 1, 10).await;
    let tried = async || failures(&collector.output());
    eventually("the first waits for its retry", tried, |it| *it > 0).await;
    bed.cluster.start_stopped().await.unwrap();
    let later = async || {
        let request = spans_of("shop", [span(2, 1, "later", now())]);
        collector.receiver().send(&request).await.unwrap();
        bed.count("spans").await
    };
    eventually("a later one is stored", later, |it| *it > 0).await;
    collector.kill();
    let collector = listening(collector, &url_of(&bed)).await;
    let first = async || bed.count("spans WHERE name = 'pay'").await;
    eventually("the first is stored", first, |it| *it == 1).await;
    drain(&collector).await;
    let output = collector.output();
    assert!(!output.contains(DELETING) && !output.contains("Dropping"));
}

/// How many requests a start has found, by its `log`: those waiting and those in flight, less the missing.
fn requests_found(log: &str) -> u64 {
    let is_of_spans = |it: &&str| it.contains("Loaded queue") && it.contains("\"traces\"");
    let line = log.lines().find(is_of_spans).unwrap();
    let fields: Value = serde_json::from_str(&line[line.find('{').unwrap()..]).unwrap();
    let [written, read, in_flight] =
        ["writeIndex", "readIndex", "dispatchedItems"].map(|it| fields[it].as_u64().unwrap());
    written - read + in_flight - log.matches("Failed retrieving item").count() as u64
}

/// The gap lasts from some tens of milliseconds to seconds, by the disk. So it is sought until it is hit.
#[tokio::test]
async fn without_the_script_a_kill_during_the_start_loses_requests() {
    let mut collector = with_requests_in_flight(Collector::new("otlp_grpc")).await;
    let mut delay = Duration::from_millis(40);
    for _ in 0..30 {
        start_until(&mut collector, DELETING).await;
        tokio::time::sleep(delay).await;
        collector.kill();
        let output = collector.output();
        let is_late = output.rfind(WRITTEN_BACK) > output.rfind(DELETING);
        delay = delay.mul_f64(if is_late { 0.5 } else { 1.7 });
        let log = start_until(&mut collector, "Everything is ready").await;
        if requests_found(&log) < IN_FLIGHT {
            break;
        }
        // So that they are in flight again.
        let tried = async || collector.output().rsplit(DELETING).next().map(failures);
        eventually("all were tried", tried, |it| *it >= Some(IN_FLIGHT)).await;
        collector.terminate().await;
    }
    collector.kill();
    assert!(spans_left_in(collector).await < IN_FLIGHT);
}

fn failures(log: &str) -> u64 {
    log.matches("Exporting failed").count() as u64
}
