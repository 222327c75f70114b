//! TLS towards clients, and between nodes.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};
use stratum_lab::cluster::{Cluster, Store};

use super::{KeyFile, status};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::go::Collector;
use crate::python::python_with;
use crate::records;
use crate::records::{now, numbered};

/// Writes a new certificate for 127.0.0.1 and its key, and returns a client that trusts no other.
fn issue([certificate, key]: &[PathBuf; 2]) -> reqwest::Client {
    let mut command = Command::new("openssl");
    command.args(
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=stratum".split(' '),
    );
    command.args(
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE".split(' '),
    );
    let output = command
        .arg("-out")
        .arg(certificate)
        .arg("-keyout")
        .arg(key)
        .output()
        .expect("openssl is missing");
    assert!(output.status.success(), "{output:?}");
    let trusted = reqwest::Certificate::from_pem(&std::fs::read(certificate).unwrap()).unwrap();
    reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([trusted])
        .build()
        .unwrap()
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

#[tokio::test]
async fn real_clients_use_keys_over_tls_and_a_renewed_certificate_is_taken_up() {
    let (dir, keys) = (tempfile::tempdir().unwrap(), KeyFile::new());
    let files = ["certificate.pem", "key.pem"].map(|name| dir.path().join(name));
    let (client, key) = (issue(&files), keys.add("acme", "read,write"));
    let strangers_key = keys.add("globex", "read");
    let mut cluster = Cluster::new(BINARY, Store::folder(dir.path().join("store"))).unwrap();
    let node = cluster
        .add(
            keys.node("all")
                .flag("tls-cert", text(&files[0]))
                .flag("tls-key", text(&files[1])),
        )
        .unwrap();
    node.start().unwrap();
    let is_ready = async |client: &reqwest::Client| {
        client
            .get(format!("https://{}/ready", node.http()))
            .send()
            .await
            .is_ok_and(|reply| reply.status() == 200)
    };
    eventually(
        "it is ready",
        async || is_ready(&client).await,
        |ready| *ready,
    )
    .await;
    assert!(!node.client().is_ready().await, "plain HTTP is answered");

    let header = format!("authorization=Bearer%20{key}");
    // `requests` prefers its own variable, if the machine sets it.
    let env = [
        ("REQUESTS_CA_BUNDLE", text(&files[0])),
        ("OTEL_EXPORTER_OTLP_CERTIFICATE", text(&files[0])),
        ("OTEL_EXPORTER_OTLP_HEADERS", &header),
    ];
    for (protocol, address) in [("grpc", node.grpc()), ("http", node.http())] {
        python_with(
            &env,
            "export.py",
            &[protocol, &format!("https://{address}")],
        );
    }
    let query = client
        .post(format!("https://{}/api/v1/sql", node.http()))
        .bearer_auth(&key);
    let answer = query
        .json(&json!({ "sql": "SELECT service FROM logs ORDER BY 1" }))
        .send()
        .await
        .unwrap();
    assert_eq!(
        answer.json::<Value>().await.unwrap()["rows"],
        json!([["python-grpc"], ["python-http"]])
    );

    for (key, count) in [(&key, "2"), (&strangers_key, "0")] {
        let options = json!({
            "adbc.flight.sql.authorization_header": format!("Bearer {key}"),
            "adbc.flight.sql.client_option.tls_root_certs": std::fs::read_to_string(&files[0]).unwrap(),
        });
        let arguments = [
            &format!("grpc+tls://{}", node.grpc()),
            "frame",
            "SELECT body FROM logs",
            "len(frame)",
        ];
        assert_eq!(
            python_with(
                &[("OPTIONS", &options.to_string())],
                "flight.py",
                &arguments
            ),
            count
        );

        let mut command = Command::new(BINARY);
        command.args([
            "sql",
            "SELECT count(*) FROM logs",
            "--key",
            key,
            "--url",
            &format!("https://{}", node.http()),
        ]);
        let untrusting = command.env_clear().output().unwrap();
        assert!(
            String::from_utf8_lossy(&untrusting.stderr).contains("SSL_CERT_FILE"),
            "{untrusting:?}"
        );
        let output = command.env("SSL_CERT_FILE", &files[0]).output().unwrap();
        assert_eq!(
            String::from_utf8_lossy(&output.stdout).trim(),
            count,
            "{output:?}"
        );
    }

    let renewed = issue(&files);
    eventually(
        "the new certificate is shown",
        async || is_ready(&renewed).await,
        |ready| *ready,
    )
    .await;
}

#[tokio::test]
async fn the_collector_writes_and_adbc_reads_with_keys_over_tls() {
    let (dir, keys) = (tempfile::tempdir().unwrap(), KeyFile::new());
    let files = ["certificate.pem", "key.pem"].map(|name| dir.path().join(name));
    let (client, [own, stranger]) = (
        issue(&files),
        ["acme", "other"].map(|tenant| keys.add(tenant, "read,write")),
    );
    let mut cluster = Cluster::new(BINARY, Store::folder(dir.path().join("store"))).unwrap();
    let spec = keys
        .node("all")
        .flag("tls-cert", text(&files[0]))
        .flag("tls-key", text(&files[1]));
    let node = cluster.add(spec).unwrap();
    node.start().unwrap();

    let running =
        [("otlp_grpc", node.grpc()), ("otlp_http", node.http())].map(|(exporter, address)| {
            let mut collector = Collector::new(exporter);
            collector.start(
                &format!("https://{address}"),
                &[("STRATUM_KEY", &own), ("SSL_CERT_FILE", text(&files[0]))],
            );
            collector
        });
    for (collector, line) in running.iter().zip(["otlp_grpc", "otlp_http"]) {
        let request = records::logs_of("shop", [records::log(records::now(), line)]);
        collector.receiver().send(&request).await.unwrap();
    }
    let rows = async || {
        let status = client
            .get(format!("https://{}/api/v1/status", node.http()))
            .bearer_auth(&own)
            .send()
            .await;
        status.ok()?.json::<Value>().await.ok()?["rows"].as_u64()
    };
    eventually("both lines are stored", rows, |rows| *rows == Some(2)).await;

    let read = |key: &str, arguments: [&str; 3]| {
        let options = json!({
            "adbc.flight.sql.authorization_header": format!("Bearer {key}"),
            "adbc.flight.sql.client_option.tls_root_certs": std::fs::read_to_string(&files[0]).unwrap(),
        });
        let url = format!("grpc+tls://{}", node.grpc());
        python_with(
            &[("OPTIONS", &options.to_string())],
            "flight.py",
            &[&[url.as_str()][..], &arguments].concat(),
        )
    };
    let bodies = ["frame", "SELECT body FROM logs", "sorted(frame.body)"];
    assert_eq!(
        [read(&own, bodies), read(&stranger, bodies)],
        [r#"["otlp_grpc", "otlp_http"]"#, "[]"]
    );
    assert!(read("guess", ["stream", "SELECT 1", "0"]).contains("UNAUTHENTICATED"));
}

#[tokio::test]
async fn the_peer_port_answers_only_the_nodes_of_its_store() {
    let (bed, other) = tokio::join!(
        Bed::start([node("catalog"), node("ingest,query")]),
        Bed::single()
    );
    bed.store(&numbered(now(), 0..10)).await;
    assert_eq!(bed.count("logs").await, 10);

    let address = bed.cluster.nodes[0].peer().to_string();
    let call = |peers: stratum_net::Peers| peers.post(&address, "/peer/catalog/v3");
    assert_eq!(
        status(call(stratum_net::Peers::new(&bed.secret().await))).await,
        400
    );
    assert!(
        call(stratum_net::Peers::new(&other.secret().await))
            .send()
            .await
            .is_err()
    );
    // Whoever has only read the bucket may call nothing else.
    let reader = stratum_net::Peers::new(&bed.secret().await);
    for path in ["/peer/keys/v1", "/peer/audit/v1"] {
        assert_eq!(status(reader.post(&address, path)).await, 503);
    }
    let outsider = reqwest::Client::builder()
        .no_proxy()
        .tls_danger_accept_invalid_certs(true)
        .build()
        .unwrap();
    for scheme in ["http", "https"] {
        let call = outsider
            .post(format!("{scheme}://{address}/peer/catalog/v3"))
            .bearer_auth(bed.secret().await);
        assert!(call.send().await.is_err(), "{scheme}");
    }
}
