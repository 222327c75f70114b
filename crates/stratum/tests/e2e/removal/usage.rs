//! Usage tells which services and patterns fill the bucket.

use serde_json::json;

use super::{call, run};
use crate::bed::{Bed, eventually};
use crate::records::{HOUR, log, logs_of, now, span, spans_of};

#[tokio::test]
async fn a_few_large_records_outweigh_many_small_ones() {
    let (bed, time) = (Bed::single().await, now() - HOUR);
    let noise = || String::from_iter((0..200).map(|_| format!("{:016x}", rand::random::<u64>())));
    bed.store(&logs_of(
        "dumps",
        (0..100).map(|it| log(time + it, &noise())),
    ))
    .await;
    let body = |it| {
        if it % 4 == 0 {
            format!("took {it} ms")
        } else {
            "ping".to_owned()
        }
    };
    bed.store(&logs_of(
        "chatty",
        (0..2000).map(|it| log(time + it, &body(it))),
    ))
    .await;
    bed.store(&spans_of("chatty", [span(1, 1, "get", time)]))
        .await;
    let get = async |path: &str| call(bed.client(0).get(path)).await.1;
    let number = |value: &serde_json::Value| value.as_u64().unwrap();
    let is_settled = |it: &serde_json::Value| {
        it["compaction_backlog"] == 0 && number(&it["bucket_bytes"]) > number(&it["bytes"])
    };
    let status = eventually(
        "all is merged and listed",
        async || get("/api/v1/status").await,
        is_settled,
    )
    .await;

    let usage = get("/api/v1/usage?from=now-2h&to=now").await;
    let services = usage["services"].as_array().unwrap();
    assert_eq!(
        json!(Vec::from_iter(
            services.iter().map(|it| [&it["service"], &it["records"]])
        )),
        json!([["dumps", 100], ["chatty", 2001]])
    );
    assert!(number(&services[0]["bytes"]) > 5 * number(&services[1]["bytes"]));
    assert!(
        number(&usage["bytes"]).abs_diff(number(&status["bytes"])) < 100,
        "{usage} {status}"
    );
    assert!(usage["monthly_cost"].as_f64().unwrap() > 0.0);
    assert_eq!(
        get("/api/v1/usage?from=now-30m").await["services"],
        json!([])
    );

    let patterns = get("/api/v1/usage?service=chatty").await["patterns"].clone();
    let of_logs = patterns
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| it["signal"] == "logs");
    assert_eq!(
        Vec::from_iter(of_logs.map(|it| number(&it["records"]))),
        [1500, 500]
    );
    let metrics = bed
        .client(0)
        .get("/api/v1/usage/metrics")
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(
        metrics.contains("stratum_usage_records{tenant=\"default\",service=\"chatty\"} 2001\n"),
        "{metrics}"
    );
    assert!(
        run(&bed, &["usage"]).1.contains("2,001")
            && run(&bed, &["usage", "chatty"]).1.contains("ping")
    );
}

#[tokio::test]
async fn no_tenant_is_left_out() {
    let file = crate::access::KeyFile::new();
    let keys = Vec::from_iter((0..101).map(|it| file.add(&format!("t{it}"), "write,admin")));
    let (bed, export) = (
        Bed::start([file.node("all")]).await,
        &logs_of("shop", [log(now() | 1, "paid")]),
    );
    let clients = Vec::from_iter(keys.iter().map(|it| bed.client(0).clone().with_key(it)));
    let writes = clients.iter().map(|it| {
        eventually(
            "it is stored",
            async move || it.send(export).await,
            Result::is_ok,
        )
    });
    futures::future::try_join_all(writes).await.unwrap();
    let usage = call(clients[0].get("/api/v1/usage")).await.1;
    assert_eq!(usage["tenants"].as_array().unwrap().len(), 101);
}
