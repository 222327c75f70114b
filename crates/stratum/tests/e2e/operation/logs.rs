//! What is in a node's log, and what never is.

use std::time::Duration;

use stratum_lab::s3::{Faults, Outage};

use crate::access::KeyFile;
use crate::bed::{Bed, eventually, node};
use crate::records::{now, numbered};

#[tokio::test]
async fn no_secret_is_logged_at_any_level() {
    let keys = KeyFile::new();
    let (key, unknown) = (
        keys.add("acme", "read,write"),
        KeyFile::new().add("acme", "read"),
    );
    let aws = [
        ("AWS_SECRET_ACCESS_KEY", "sesame-key"),
        ("AWS_SESSION_TOKEN", "sesame-token"),
    ];
    let spec = |roles| {
        aws.iter().fold(
            keys.node(roles).env("STRATUM_LOG", "trace"),
            |spec, (name, value)| spec.env(name, *value),
        )
    };
    let bed = Bed::start([spec("catalog"), spec("ingest,query")]).await;
    let grpc = reqwest::Client::builder()
        .no_proxy()
        .http2_prior_knowledge()
        .build()
        .unwrap();
    let export = format!(
        "http://{}/opentelemetry.proto.collector.logs.v1.LogsService/Export",
        bed.cluster.nodes[1].grpc()
    );
    for given in [&key, &unknown] {
        let client = bed.client(1).clone().with_key(given);
        assert_eq!(
            client.send(&numbered(now(), 0..1)).await.is_ok(),
            *given == key
        );
        assert_eq!(
            client.sql("SELECT body FROM logs").await.is_ok(),
            *given == key
        );
        grpc.post(&export)
            .bearer_auth(given)
            .header("content-type", "application/grpc")
            .body(vec![0; 5])
            .send()
            .await
            .unwrap();
    }
    keys.append(&format!("[[key]]\nsha256 = '{key}'\ntenant = '{key}'"));
    eventually(
        "the mistake is logged",
        async || bed.log(1).contains("cannot reload --keys"),
        |seen| *seen,
    )
    .await;

    let secret = bed.secret().await;
    bed.bucket
        .set_faults(&Faults {
            outage: Some(Outage::Denied),
            ..Faults::default()
        })
        .await
        .unwrap();
    let refusal = bed
        .client(1)
        .clone()
        .with_key(&key)
        .send(&numbered(now(), 1..2))
        .await
        .unwrap_err();
    eventually(
        "the leader is denied",
        async || bed.log(0).contains("SignatureDoesNotMatch"),
        |seen| *seen,
    )
    .await;

    let said = [bed.log(0), bed.log(1), refusal.to_string()].concat();
    assert!(said.contains(" TRACE ") && said.contains("SignatureDoesNotMatch"));
    for secret in [&key, &unknown, &secret, "sesame"] {
        assert_eq!(said.lines().find(|line| line.contains(secret)), None);
    }
}

#[tokio::test]
async fn slow_queries_are_logged_even_if_their_clients_give_up() {
    let bed = Bed::start([
        node("all").flag("slow-query", "0s"),
        node("query").flag("slow-query", "1h"),
    ])
    .await;
    bed.store(&numbered(now(), 0..2000)).await;
    for node in 0..2 {
        bed.client(node)
            .sql("SELECT max(body)\nFROM logs WHERE body <> 'card 4111'")
            .await
            .unwrap();
    }
    let has_line = |words: &[&str]| {
        bed.log(0)
            .lines()
            .any(|line| words.iter().all(|word| line.contains(word)))
    };
    assert!(
        has_line(&[
            "slow query",
            "tenant=default",
            "answered",
            "bytes_read=",
            r"max(body)\nFROM"
        ]),
        "{}",
        bed.log(0)
    );
    assert!(!bed.log(1).contains("slow query"));
    let search = bed.client(0).post("/api/v1/search");
    assert!(!has_line(&["background"]));
    search
        .header("Stratum-Priority", "background")
        .json(&serde_json::json!({ "query": "\"card 4111\"" }))
        .send()
        .await
        .unwrap();
    bed.client(0)
        .sql("SELECT CAST('card 4111' AS INT)")
        .await
        .unwrap_err();
    assert!(has_line(&["slow query", "search", "background=true"]));
    assert!(has_line(&["slow query", "invalid"]));
    assert!(!bed.log(0).contains("card 4111"), "{}", bed.log(0));

    let endless = "SELECT max(a.body || b.body || c.body) FROM logs a, logs b, logs c";
    let impatient = bed.client(0).clone().with_timeout(Duration::from_secs(1));
    let ask = async || {
        (
            impatient.sql(endless).await.is_err(),
            has_line(&["abandoned", endless]),
        )
    };
    eventually("it is logged", ask, |seen| *seen == (true, true)).await;
}
