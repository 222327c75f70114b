//! A tenant at its limit is told to retry, and the others carry on.

use futures::future::select_all;
use serde_json::json;
use stratum_lab::client::{Failure, Query};

use super::{KeyFile, client};
use crate::bed::{Bed, eventually, status_of};
use crate::records::{CENSUS, census_of, log, logs_of, now, numbered};

#[tokio::test]
async fn writes_beyond_the_rate_wait_for_it() {
    let keys = KeyFile::new();
    let secrets = ["acme", "globex"].map(|tenant| keys.add(tenant, "read,write"));
    let operator = keys.add("operators", "admin");
    let unlimited = std::fs::read(keys.path()).unwrap();
    keys.append("[limits.acme]\nwrite_bytes_per_second = '100B'");
    let bed = Bed::start([keys.node("all")]).await;
    let [acme, globex] = secrets.map(|key| client(&bed, 0, &key));
    let operator = client(&bed, 0, &operator);
    // They are of one service.
    let [first, second] = [numbered(now(), 0..4998).gzip(), numbered(now(), 4998..4999)];

    acme.send(&first).await.unwrap();
    let refusal = acme.send(&second).await.unwrap_err();
    assert!(
        matches!(
            &refusal,
            Failure::Refused {
                status: 503,
                retry_after: Some(_),
                ..
            }
        ),
        "{refusal}"
    );
    assert!(refusal.to_string().contains("write_bytes_per_second"));
    let metrics = operator.metrics().await.unwrap();
    assert!(metrics.contains("stratum_exports_refused_total{cause=\"overload\"} 1\n"));
    let bulk = acme
        .post("/_bulk")
        .body("{\"create\":{}}\n{\"service\":\"service-0\"}\n");
    let bulk = bulk.header("content-type", "application/x-ndjson");
    assert_eq!(bulk.send().await.unwrap().status(), 429);
    let metrics = operator.metrics().await.unwrap();
    assert!(metrics.contains("stratum_exports_refused_total{cause=\"overload\"} 2\n"));
    assert!(!metrics.contains("stratum_exports_dropped_total{status=\"429\"}"));
    let named =
        r#"stratum_tenant_limit_refusals_total{limit="write_bytes_per_second",tenant="acme"} 2"#;
    assert!(metrics.contains(named), "{metrics}");
    for (client, named) in [
        (&operator, json!(["acme"])),
        (&acme, json!(["acme"])),
        (&globex, json!([])),
    ] {
        let throttled = async || {
            acme.send(&second).await.unwrap_err();
            crate::removal::call(client.get("/api/v1/status")).await.1["throttled_tenants"].take()
        };
        eventually("the status names it", throttled, |it| *it == named).await;
    }
    assert_eq!(json!(acme.sql(CENSUS).await.unwrap().rows), census_of(4998));
    for export in [&first, &second] {
        globex.send(export).await.unwrap();
    }

    std::fs::write(keys.path(), unlimited).unwrap();
    eventually(
        "the limit is lifted",
        async || acme.send(&second).await,
        Result::is_ok,
    )
    .await
    .unwrap();
    assert_eq!(json!(acme.sql(CENSUS).await.unwrap().rows), census_of(4999));
}

#[tokio::test]
async fn the_heaviest_service_is_named_and_refused_first() {
    let keys = KeyFile::new();
    let secrets = ["acme", "globex"].map(|tenant| keys.add(tenant, "read,write,admin"));
    keys.append("[limits.acme]\nwrite_bytes_per_second = '1kB'");
    let bed = Bed::start([keys.node("all"), keys.node("ingest")]).await;
    let (acme, loud) = (client(&bed, 1, &secrets[0]), "lo\"ud");
    let export = |service, count| logs_of(service, (0..count).map(|it| log(now() + it, "up")));

    acme.send(&export(loud, 20_000)).await.unwrap();
    for _ in 0..3 {
        let refusal = acme.send(&export(loud, 2)).await.unwrap_err();
        assert!(refusal.to_string().contains("write_bytes_per_second"));
        acme.send(&export("quiet", 1)).await.unwrap();
    }
    client(&bed, 0, &secrets[0])
        .send(&export("quiet", 1))
        .await
        .unwrap();
    for (key, heaviest, refused) in [
        (&secrets[0], json!([loud, "quiet"]), json!([loud])),
        (&secrets[1], json!([]), json!([])),
    ] {
        let named = async || {
            let (_, status) =
                crate::removal::call(client(&bed, 0, key).get("/api/v1/status")).await;
            let sent = status["heaviest_services"].as_array().unwrap().iter();
            json!([
                Vec::from_iter(sent.map(|it| &it["service"])),
                status["refused_services"]
            ])
        };
        eventually("the status names them", named, |it| {
            *it == json!([heaviest, refused])
        })
        .await;
    }
    let metrics = acme.metrics().await.unwrap();
    for name in ["stratum_heaviest_service_bytes", "stratum_refused_service"] {
        let series = format!(r#"{name}{{tenant="acme",service="lo\"ud"}} "#);
        assert!(metrics.contains(&series), "{metrics}");
    }

    // The others have no more than the limit either.
    acme.send(&export("second", 10_000)).await.unwrap();
    acme.send(&export("quiet", 1)).await.unwrap_err();
    let count = client(&bed, 0, &secrets[0])
        .sql("SELECT count(*) FROM logs")
        .await;
    assert_eq!(json!(count.unwrap().rows), json!([[30_004]]));
}

#[tokio::test]
async fn queries_beyond_the_limit_are_refused_until_one_ends() {
    let keys = KeyFile::new();
    let secrets = ["acme", "globex"].map(|tenant| keys.add(tenant, "read,write"));
    keys.append("[limits.acme]\nconcurrent_queries = 2");
    let bed = Bed::start([keys.node("all")]).await;
    let [acme, globex] = secrets.map(|key| client(&bed, 0, &key));
    acme.send(&numbered(now(), 0..10)).await.unwrap();
    for _ in 0..10 {
        acme.query(&Query::new("SELECT 1")).await.unwrap();
    }

    // A tail waits for new rows, and none come.
    let tail = || {
        Box::pin(super::status(
            acme.post("/api/v1/search/tail")
                .json(&json!({ "wait_ms": 30_000 })),
        ))
    };
    let (refused, _, running) = select_all([tail(), tail(), tail()]).await;
    assert_eq!(refused, 429);
    assert_eq!(
        (
            status_of(acme.sql("SELECT 1").await),
            status_of(acme.services().await)
        ),
        (429, 429)
    );
    assert_eq!(
        (
            status_of(globex.sql("SELECT 1").await),
            status_of(acme.status().await)
        ),
        (200, 200)
    );

    drop(running);
    eventually(
        "those who hung up have left",
        async || acme.sql("SELECT 1").await,
        Result::is_ok,
    )
    .await
    .unwrap();
}
