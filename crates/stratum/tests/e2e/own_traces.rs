//! Stratum traces itself, and stores those traces as it does any.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::bed::{Bed, eventually, node};
use crate::records::{now, numbered};

/// The service, the instance and the name of each span, if all hang together under one root.
async fn spans_of(bed: &Bed, trace: &str) -> Option<BTreeSet<[String; 3]>> {
    let sql = format!(
        "SELECT span_id, parent_span_id, service, resource['service.instance.id'], name FROM spans WHERE trace_id = '{trace}'"
    );
    let rows: Vec<[Option<String>; 5]> = serde_json::from_value(bed.rows(&sql).await).unwrap();
    let ids: BTreeSet<_> = rows.iter().map(|[id, ..]| id).collect();
    let roots = rows.iter().filter(|[_, parent, ..]| !ids.contains(parent));
    let described = rows.iter().map(|[_, _, service, instance, name]| {
        [service, instance, name].map(|it| it.clone().unwrap())
    });
    (roots.count() == 1).then(|| described.collect())
}

/// Waits until each name is that of spans of so many processes.
async fn check(bed: &Bed, trace: &str, expected: &[(&str, &str, usize)]) {
    let processes = async || {
        let mut counts = BTreeMap::<(String, String), usize>::new();
        for [service, _, name] in spans_of(bed, trace).await.unwrap_or_default() {
            *counts.entry((service, name)).or_default() += 1;
        }
        counts
    };
    eventually("the trace is whole", processes, |counts| {
        let count = |service: &str, name: &str| counts.get(&(service.into(), name.into()));
        expected
            .iter()
            .all(|(service, name, least)| count(service, name) >= Some(least))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_and_a_query_are_each_one_trace_across_nodes_and_workers() {
    let mut bed = Bed::single().await;
    for roles in ["ingest,query", "query"] {
        let traced = node(roles)
            .flag("trace-to", bed.client(0).url())
            .flag("trace-share", 1)
            .flag("shuffle-above", 0);
        bed.cluster.add(traced).unwrap();
    }
    bed.cluster.start_stopped().await.unwrap();
    let trace_of = |response: reqwest::Response| {
        let header = response.error_for_status().unwrap().headers()["traceresponse"].clone();
        header
            .to_str()
            .unwrap()
            .split('-')
            .nth(1)
            .unwrap()
            .to_owned()
    };

    let export = numbered(now(), 0..1000);
    let write = bed
        .client(1)
        .post("/v1/logs")
        .header("content-type", export.content_type);
    let trace = trace_of(write.body(export.body).send().await.unwrap());
    let steps = [
        "POST /v1/logs",
        "decode",
        "flush",
        "encode",
        "upload",
        "commit",
    ];
    check(&bed, &trace, &steps.map(|name| ("stratum", name, 1))).await;

    let distinct = json!({ "sql": "SELECT count(DISTINCT body) FROM logs" });
    let ask = || bed.client(1).post("/api/v1/sql").json(&distinct);
    let shuffled = async || {
        ask().send().await.unwrap();
        crate::bed::metric(&bed, r#"stratum_sql_shuffles_total{outcome="answered"}"#).await
    };
    eventually("the nodes know of each other", shuffled, |count| {
        *count > 10
    })
    .await;
    // The client's own trace goes on.
    let trace = "4bf92f3577b34da6a3ce929d0e0e4736";
    let query = ask().header("traceparent", format!("00-{trace}-00f067aa0ba902b7-01"));
    assert_eq!(trace_of(query.send().await.unwrap()), trace);
    let steps = [
        ("stratum", "POST /api/v1/sql", 1),
        ("stratum", "query", 1),
        ("stratum-sql-worker", "plan", 1),
        ("stratum-sql-worker", "run", 1),
        ("stratum", "take part in shuffles", 1),
        ("stratum", "scan", 2),
    ];
    check(&bed, trace, &steps).await;
    let waterfall = bed.client(0).get(&format!("/api/traces/{trace}")).send();
    let waterfall: Value = waterfall.await.unwrap().json().await.unwrap();
    assert!(waterfall["data"][0]["spans"].as_array().unwrap().len() > steps.len());
}

#[tokio::test]
async fn no_span_keeps_a_value_that_was_asked_for() {
    const CARD: &str = "4111111111111111";
    let mut bed = Bed::single().await;
    let traced = node("query").flag("trace-to", bed.client(0).url());
    bed.cluster.add(traced.flag("trace-share", 1)).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let client = bed.client(1);
    let sql = |sql: String| client.post("/api/v1/sql").json(&json!({ "sql": sql }));
    for request in [
        client
            .post("/api/v1/search")
            .json(&json!({ "query": CARD })),
        sql(format!("SELECT * FROM logs WHERE body = '{CARD}'")),
        sql(format!("SELECT CAST('x{CARD}' AS int)")),
        client.get(&format!("/api/traces?service=a&tag=card:{CARD}")),
    ] {
        let reply = request.send().await.unwrap();
        let header = reply.headers()["traceresponse"].to_str().unwrap();
        check(
            &bed,
            header.split('-').nth(1).unwrap(),
            &[("stratum", "query", 1)],
        )
        .await;
    }
    assert!(
        !bed.rows("SELECT * FROM spans")
            .await
            .to_string()
            .contains(CARD)
    );
}
