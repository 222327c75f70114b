//! The line and the labels of what is stored, whichever way it came in.

use serde_json::json;

use super::{MINUTE, data, earlier, lines, push, request, vector};
use crate::{
    bed::{BINARY, Bed, eventually, forgetful_node, node},
    operation::upgrading::{release_0_3, upgrade},
    records::{SECOND, now},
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
    let Some(old) = release_0_3() else { return };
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

#[tokio::test]
async fn what_was_purged_before_the_upgrade_stays_so_however_its_resend_is_cut() {
    let Some(old) = release_0_3() else { return };
    let mut bed = Bed::stopped([node("all")]);
    bed.cluster.nodes[0].binary = old;
    bed.cluster.start_stopped().await.unwrap();
    let (time, labels) = (earlier(), json!({ "app": "pay" }));
    let entry = |number: u64| {
        let text = format!("paid {}", if number % 4 == 2 { "secret" } else { "well" });
        let line = match number {
            ..4 => text,
            _ => json!({ "msg": text, "number": number }).to_string(),
        };
        json!([(time + 1111 * (number + 1)).to_string(), line, { "zone": "a" }])
    };
    let entries = Vec::from_iter((0..8).map(entry));
    let send = async |bed: &Bed, values: &[serde_json::Value]| {
        let push = json!({ "streams": [{ "stream": labels, "values": values }] });
        let send = async || {
            let request = bed.client(0).post("/loki/api/v1/push").json(&push);
            request.send().await.unwrap().status().as_u16()
        };
        eventually("it is answered", send, |it| *it != 503).await
    };
    assert_eq!(send(&bed, &entries).await, 204);
    let purge = json!({ "query": "secret", "from": "now-1d" });
    let (_, purge) = call(bed.client(0).post("/api/v1/purges").json(&purge)).await;
    until_purge_is(&bed, &purge, "removed").await;
    assert_eq!(bed.count("logs").await, 6);

    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.nodes[0].binary = BINARY.into();
    bed.cluster.start_stopped().await.unwrap();
    let upgrade = async || upgrade(&bed.cluster).await;
    eventually("it is upgraded", upgrade, |it| it.0).await;
    // Once the node keeps lines, two that are parsed alike are two logs.
    let twins = [r#"{"msg":"paid"}"#, r#"{"msg":"paid","card":null}"#];
    let probe = async || {
        let values = json!([[now(), twins[0]]]);
        push(bed.client(0), json!({ "app": "probe" }), values).await;
        lines(bed.client(0), r#"{app="probe"}"#).await
    };
    eventually("lines are kept", probe, |it| it.contains(&twins[0].into())).await;
    for line in twins {
        let values = json!([[time + 1111, line]]);
        push(bed.client(0), json!({ "app": "twins" }), values).await;
    }
    assert_eq!(lines(bed.client(0), r#"{app="twins"}"#).await.len(), 2);

    for piece in entries.chunks(4) {
        assert_eq!(send(&bed, piece).await, 400);
    }
    // The other entries are not certain to be retries, so they may be stored again.
    let stored = lines(bed.client(0), r#"{app="pay"}"#).await;
    assert!(stored.len() >= 6 && stored.iter().all(|it| it.contains("paid well")));
}
