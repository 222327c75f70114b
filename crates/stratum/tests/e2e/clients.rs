//! What clients and load balancers are told, and what operators then see of it.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use stratum_lab::cluster::{Cluster, Store};
use stratum_lab::s3::{Faults, Outage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;

use crate::access::KeyFile;
use crate::balancer::Balancer;
use crate::bed::{BINARY, Bed, eventually, metric, node};
use crate::records::{log, logs_of, now, numbered};

const GRPC_LOGS: &str = "/opentelemetry.proto.collector.logs.v1.LogsService/Export";

fn http_clients() -> [reqwest::Client; 2] {
    let builder = || reqwest::Client::builder().no_proxy();
    [builder().http1_only(), builder().http2_prior_knowledge()].map(|it| it.build().unwrap())
}

#[tokio::test]
async fn nothing_looks_like_success_unless_it_is() {
    let bed = Bed::single().await;
    let (node, [http1, http2]) = (&bed.cluster.nodes[0], http_clients());
    let paths = [
        "/v1/logs",
        GRPC_LOGS,
        "/",
        "/v1/logs/v1/logs",
        "/a.B/C",
        "/ready",
    ];
    let types = ["x-protobuf", "grpc", "grpc+proto", "grpc-web", "text"];
    let ways = [node.http(), node.grpc()].map(|port| [(port, false), (port, true)]);
    let mut acks = 0;
    for (port, is_http2) in ways.concat() {
        let client = if is_http2 { &http2 } else { &http1 };
        for method in [Method::POST, Method::PUT, Method::DELETE] {
            for (path, kind) in paths
                .into_iter()
                .flat_map(|it| types.map(|kind| (it, kind)))
            {
                let case = format!("{method} {port}{path} as {kind}, HTTP/2: {is_http2}");
                let is_grpc = matches!(kind, "grpc" | "grpc+proto");
                let message = logs_of("shop", [log(now(), &case)]).body;
                let prefix = [&[0][..], &(message.len() as u32).to_be_bytes()].concat();
                let body = [if is_grpc { &prefix[..] } else { &[] }, &message].concat();
                let request = client.request(method.clone(), format!("http://{port}{path}"));
                let request = request.header("content-type", format!("application/{kind}"));
                let reply = request.body(body).send().await.unwrap();
                // Only a gRPC client looks beyond the status.
                let is_call = is_grpc && is_http2 && method == Method::POST && path.contains('.');
                let is_refused = is_call && reply.headers().contains_key("grpc-status");
                let is_ack = reply.status().is_success() && !is_refused;
                let is_export =
                    is_grpc && path == GRPC_LOGS || (path, kind) == (paths[0], types[0]);
                assert_eq!(is_ack, is_export && method == Method::POST, "{case}");
                acks += u64::from(is_ack);
            }
        }
        let ready = client.get(format!("http://{port}/ready")).send().await;
        assert_eq!(ready.unwrap().text().await.unwrap(), "ready\n");
    }
    assert_eq!(bed.count("logs").await, acks);
}

#[tokio::test]
async fn the_port_for_grpc_lets_nobody_administer_without_a_key() {
    let bed = Bed::single().await;
    let (node, [client, _]) = (&bed.cluster.nodes[0], http_clients());
    for (port, status) in [(node.grpc(), 403), (node.http(), 200)] {
        let url = |path| format!("http://{port}{path}");
        let change = client.put(url("/api/v1/retention"));
        let change = change.body(json!({ "retention": "40d" }).to_string());
        for request in [change, client.get(url("/metrics"))] {
            assert_eq!(request.send().await.unwrap().status(), status);
        }
        let reply = client.get(url("/api/v1/status")).send().await.unwrap();
        let text = reply.error_for_status().unwrap().text().await.unwrap();
        assert_eq!(text.contains(r#""all_tenants":{"#), status == 200, "{text}");
    }
}

#[tokio::test]
async fn commands_do_not_take_a_strangers_200_for_success() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("app.log"), "paid\n").unwrap();
    for (kind, body) in [("text", ""), ("x-protobuf", ""), ("json", "{}")] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let reply = format!(
            "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-type: application/{kind}\r\n\
             content-length: {}\r\n\r\n{body}",
            body.len()
        );
        let agree = async {
            loop {
                let (mut stream, _) = listener.accept().await.unwrap();
                stream.read_u8().await.ok();
                stream.write_all(reply.as_bytes()).await.ok();
                stream.read_to_end(&mut Vec::new()).await.ok();
            }
        };
        let ask = async {
            for words in ["ingest app.log", "retention 30d", "status", "search paid"] {
                let mut command = Command::new(BINARY);
                command.args(words.split(' ')).args(["--url", &url]);
                command
                    .current_dir(&dir)
                    .env_clear()
                    .env("HOME", dir.path());
                let output = command.output().await.unwrap();
                let said = String::from_utf8_lossy(&output.stderr);
                let is_told = said.contains("does not answer as Stratum does");
                assert!(is_told && !output.status.success(), "{words}: {output:?}");
            }
        };
        tokio::select! { () = ask => {}, () = agree => {} }
    }
}

#[tokio::test]
async fn a_node_behind_a_balancer_fails_its_check_and_serves_on() {
    let mut bed = Bed::start([node("all"), node("all")]).await;
    let leader = bed.client(0).status().await.unwrap().leader;
    let at = usize::from(leader == Some(bed.cluster.nodes[1].advertised()));
    let client = bed.client(at).clone();
    assert!(client.is_ready().await && client.is_ready().await);
    let check = async || {
        let reply = client.get("/ready").send().await;
        reply.expect("the node is still listening").status()
    };
    let as_balancer = async {
        eventually("the check fails", check, |status| *status == 503).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert_eq!(check().await, 503);
        client.send(&numbered(now(), 0..10)).await.unwrap();
    };
    let (exit, ()) = tokio::join!(bed.cluster.nodes[at].terminate(), as_balancer);
    assert!(exit.unwrap().success());
    let count = bed.client(1 - at).sql("SELECT count(*) FROM logs").await;
    assert_eq!(json!(count.unwrap().rows), json!([[10]]));
}

#[tokio::test]
async fn exports_that_are_dropped_or_given_up_are_counted_and_logged() {
    let bed = Bed::single().await;
    let export = numbered(now(), 0..10);
    for path in ["/", "/v1/logs/v1/logs", "/v1/logs/v1/logs", "/v1/metrics"] {
        let request = bed.client(0).post(path).body(export.body.clone());
        request.send().await.unwrap();
    }
    let dropped = |status| format!(r#"stratum_exports_dropped_total{{status="{status}"}}"#);
    assert_eq!(metric(&bed, &dropped(404)).await, 2);
    assert_eq!(metric(&bed, &dropped(405)).await, 1);
    let is_logged = |log: &String| log.contains("/v1/logs/v1/logs");
    eventually("it is logged", async || bed.log(0), is_logged).await;

    // The node asks for the body once the request has reached its route.
    let head = format!(
        "POST /v1/logs HTTP/1.1\r\nContent-Type: application/x-protobuf\r\n\
         Expect: 100-continue\r\nContent-Length: {}\r\n\r\n",
        export.body.len()
    );
    let stuck = Faults {
        outage: Some(Outage::Silence),
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&stuck).await.unwrap();
    let mut stream = TcpStream::connect(bed.cluster.nodes[0].http())
        .await
        .unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; 25]).await.unwrap();
    stream.write_all(&export.body).await.unwrap();
    drop(stream);
    let hung_up = r#"stratum_request_seconds_count{route="/v1/logs",status="499"}"#;
    eventually(
        "it is counted",
        async || metric(&bed, hung_up).await,
        |it| *it == 1,
    )
    .await;
}

#[tokio::test]
async fn a_query_that_fails_after_its_first_line_is_counted_as_failed() {
    let bed = Bed::start([node("ingest,query,catalog").flag("cache-size", "0")]).await;
    bed.store(&numbered(now(), 0..10)).await;
    let stuck = Faults {
        outage: Some(Outage::Silence),
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&stuck).await.unwrap();
    let route = "/api/v1/search/histogram";
    let request = bed
        .client(0)
        .post(route)
        .header("accept", "application/x-ndjson");
    let request = request.json(&json!({ "query": "/pa.d/", "timeout_ms": 2000 }));
    request.send().await.unwrap().bytes().await.unwrap();
    let late = format!(r#"stratum_request_seconds_count{{route="{route}",status="504"}}"#);
    assert_eq!(metric(&bed, &late).await, 1);
}

#[tokio::test]
async fn a_client_without_a_key_starts_no_span() {
    let keys = KeyFile::new();
    let key = keys.add("acme", "read");
    let bed = Bed::start([keys.node("all").flag("trace-to", "http://127.0.0.1:1")]).await;
    for (key, is_traced) in [("guess", false), (&key, true)] {
        let parent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";
        let request = bed.client(0).get("/api/v1/status").bearer_auth(key);
        let reply = request.header("traceparent", parent).send().await.unwrap();
        assert_eq!(reply.headers().contains_key("traceresponse"), is_traced);
    }
}

#[tokio::test]
async fn an_empty_log_filter_is_no_filter() {
    let bed = Bed::start([node("all").env("STRATUM_LOG", "")]).await;
    assert!(bed.log(0).contains("listening"));
}

#[tokio::test]
async fn a_node_of_a_folder_that_is_cut_off_is_not_ready() {
    check_cut_off_on_a_folder(true).await;
}

#[tokio::test]
async fn a_node_that_may_not_write_to_its_folder_is_not_ready_once_cut_off() {
    check_cut_off_on_a_folder(false).await;
}

async fn check_cut_off_on_a_folder(can_challenge: bool) {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(BINARY, Store::folder(dir.path().join("store"))).unwrap();
    let leader = cluster.add(node("all")).unwrap();
    let link = Balancer::start(vec![leader.peer()]).await;
    leader.spec.advertise = Some(link.address);
    cluster.start_stopped().await.unwrap();
    cluster.add(node("ingest")).unwrap();
    cluster.start_stopped().await.unwrap();

    if !can_challenge {
        // A directory can be neither made nor deleted as a file, even by root.
        let challenge = dir.path().join("store/cluster/challenge");
        std::fs::remove_file(&challenge).ok();
        std::fs::create_dir(challenge).unwrap();
    }
    let is_ready = async || cluster.nodes[1].client().is_ready().await;
    link.lose_replies();
    // An idle leader commits only after longer than this, which would also show that it runs.
    let steps_aside = eventually("it steps aside", is_ready, |ready| !ready);
    let steps_aside = tokio::time::timeout(std::time::Duration::from_secs(40), steps_aside);
    steps_aside.await.expect("it stays ready");
    link.heal();
    eventually("it returns", is_ready, |ready| *ready).await;
}
