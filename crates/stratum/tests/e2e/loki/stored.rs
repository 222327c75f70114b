//! The line and the labels of what is stored, whichever way it came in.

use serde_json::json;

use super::{MINUTE, data, earlier, lines, push, request, vector};
use crate::{
    bed::{BINARY, Bed, eventually, forgetful_node, node},
    operation::upgrading::{old_binary, upgrade},
    records::SECOND,
    removal::{SECRETS, call, places_with_the_secret, until_purge_is},
};

#[tokio::test]
async fn logql_sees_the_line_that_was_pushed_and_a_search_its_message() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let line = r#"{"msg":"charge failed", "reason":"do_not_honor","host":"web-1","stratum.pushed_line":"x"}"#;
    let metadata = json!({ "a.b,c": "1", "stratum.pushed_keys": "reason" });
    push(
        client,
        json!({ "app": "pay" }),
        json!([[time, line, metadata]]),
    )
    .await;
    for stages in [
        r#"|= "do_not_honor""#,
        r#"| json | reason="do_not_honor""#,
        r#"| pattern `{"<key>"` | key="msg""#,
    ] {
        assert_eq!(
            lines(client, &format!(r#"{{app="pay"}} {stages}"#)).await,
            [line]
        );
    }
    // What the node read from the line is no label.
    for test in [
        r#"reason="do_not_honor""#,
        r#"host_name="web-1""#,
        r#"host!="""#,
    ] {
        assert_eq!(
            lines(client, &format!(r#"{{app="pay"}} | {test}"#)).await,
            [""; 0]
        );
    }
    assert_eq!(
        data(client, "query_range", r#"{app="pay"}"#).await["result"][0]["stream"],
        json!({ "app": "pay", "service_name": "pay", "detected_level": "unknown", "a_b_c": "1", "stratum_pushed_keys_2": "reason" })
    );
    let stored = bed
        .rows("SELECT body, host, attributes['reason'] FROM logs")
        .await;
    assert_eq!(stored, json!([["charge failed", "web-1", "do_not_honor"]]));
}

#[tokio::test]
async fn a_purge_finds_and_erases_what_only_the_kept_line_has() {
    let (bed, time) = (Bed::start([forgetful_node("all")]).await, earlier());
    let client = bed.client(0);
    // It is a key, and so in no other column's value.
    let leaky = json!({ "msg": "paid", SECRETS[0]: null }).to_string();
    let values = json!([[time + 1111, leaky], [time + 2222, r#"{"msg":"paid"}"#]]);
    push(client, json!({ "app": "pay" }), values.clone()).await;
    let query = format!(
        r#"sum(count_over_time({{app="pay"}} |= "{}" [2h]))"#,
        SECRETS[0]
    );
    assert_eq!(vector(client, &query).await, json!([[{}, "1"]]));
    let purge = json!({ "query": format!("*:{}", SECRETS[0]), "from": "now-1d" });
    let purge = call(client.post("/api/v1/purges").json(&purge)).await.1;
    until_purge_is(&bed, &purge, "erased").await;
    assert_eq!(vector(client, &query).await, json!([]));
    assert_eq!(lines(client, r#"{app="pay"}"#).await, [r#"{"msg":"paid"}"#]);
    assert_eq!(places_with_the_secret(&bed).await, [].into());
}

#[tokio::test]
async fn any_key_of_a_resource_is_a_label_with_underscores() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let pair = |key: &str, value: &str| json!({ "key": key, "value": { "stringValue": value } });
    let trace = "ab".repeat(16);
    let group = |(service, key): (&str, &str)| {
        let log = json!({ "timeUnixNano": time, "severityText": "Warning", "traceId": trace,
            "body": { "stringValue": service }, "attributes": [pair("http.route", "/cart")] });
        let resource = [
            pair("service.name", service),
            pair("host.name", "web-1"),
            pair(key, "p"),
        ];
        json!({ "resource": { "attributes": resource }, "scopeLogs": [{ "logRecords": [log] }] })
    };
    let keys = [
        ("a", "k8s.pod.name"),
        ("b", "k8s_pod_name"),
        ("c", "k8s/pod-name"),
        ("d", "other"),
    ];
    let export = json!({ "resourceLogs": keys.map(group) });
    assert_eq!(
        call(client.post("/otlp/v1/logs").json(&export)).await.0,
        200
    );

    assert_eq!(
        lines(client, r#"{k8s_pod_name="p"}"#).await,
        ["a", "b", "c"]
    );
    assert_eq!(
        lines(client, r#"{host_name="web-1", k8s_pod_name=""}"#).await,
        ["d"]
    );
    let tests = format!(
        r#"{{service_name="a"}} | trace_id="{trace}" | http_route="/cart" | detected_level="warn""#
    );
    assert_eq!(lines(client, &tests).await, ["a"]);
    for (services, expected) in [
        ("a|b", json!([[{ "k8s_pod_name": "p" }, "2"]])),
        (".+", json!([[{}, "1"], [{ "k8s_pod_name": "p" }, "3"]])),
    ] {
        let query = format!(
            r#"sum by (k8s_pod_name) (count_over_time({{service_name=~"{services}"}} [2h]))"#
        );
        assert_eq!(vector(client, &query).await, expected);
    }
    assert_eq!(
        data(client, "labels", "").await,
        json!(["host_name", "k8s_pod_name", "other", "service_name"])
    );
    assert_eq!(
        data(client, "label/k8s_pod_name/values", r#"{service_name="c"}"#).await,
        json!(["p"])
    );
    assert_eq!(data(client, "label/http_route/values", "").await, json!([]));
}

#[tokio::test]
async fn windows_have_their_ends_and_not_their_starts_once_rows_are_summarized() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let values = (0..600).map(|it| json!([time + it * SECOND, format!("request {it}")]));
    push(
        client,
        json!({ "app": "pay", "zone": "a" }),
        values.collect(),
    )
    .await;
    let status = async || call(client.get("/api/v1/status")).await.1;
    eventually("summaries answer", status, |it| {
        it["compaction_backlog"] == 0
    })
    .await;
    let [start, end] = [time, time + 10 * MINUTE].map(|it| it.to_string());
    let query = r#"sum by (zone) (count_over_time({app="pay"} [2m]))"#;
    let parameters = [
        ("query", query),
        ("start", &start),
        ("end", &end),
        ("step", "1m"),
    ];
    let reply = call(request(client, "query_range", &parameters)).await.1;
    let points = reply["data"]["result"][0]["values"].as_array().unwrap();
    let counts = Vec::from_iter(points.iter().map(|it| it[1].as_str().unwrap()));
    assert_eq!(counts.join(" "), "1 61 120 120 120 120 120 120 120 120 119");
}

#[tokio::test]
async fn a_retry_is_known_across_the_upgrade_and_an_older_log_has_its_message_for_a_line() {
    let Some(old) = old_binary() else { return };
    let mut bed = Bed::stopped([node("all").flag("fan-out-above", "0")]);
    bed.cluster.nodes[0].binary = old;
    bed.cluster.start_stopped().await.unwrap();
    let (time, line) = (earlier(), r#"{"msg":"paid","cents":5}"#);
    let send = async |bed: &Bed, node, app: &str| {
        let values = (1..=20).map(|it| json!([time + it * 11_111, line]));
        push(bed.client(node), json!({ "app": app }), values.collect()).await;
    };
    send(&bed, 0, "old").await;
    bed.cluster
        .add(node("all").flag("fan-out-above", "0"))
        .unwrap();
    bed.cluster.start_stopped().await.unwrap();
    send(&bed, 1, "old").await;
    send(&bed, 1, "mixed").await;
    // The old node cannot run the stages, which costs only time.
    let bytes = r#"sum by (app) (bytes_over_time({app=~".+"} | cents="5" [2h]))"#;
    let expected = json!([[{ "app": "mixed" }, "80"], [{ "app": "old" }, "80"]]);
    assert_eq!(vector(bed.client(1), bytes).await, expected);

    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.nodes[0].binary = BINARY.into();
    bed.cluster.start_stopped().await.unwrap();
    eventually(
        "it is upgraded",
        async || upgrade(&bed.cluster).await,
        |it| it.0,
    )
    .await;
    for app in ["old", "mixed", "new"] {
        send(&bed, 0, app).await;
    }
    assert_eq!(bed.count("logs").await, 60);
    assert_eq!(lines(bed.client(0), r#"{app="old"}"#).await, ["paid"; 20]);
    assert_eq!(lines(bed.client(0), r#"{app="new"}"#).await, [line; 20]);
}
