//! Which series a metric query has, and in which order lines and series come.

use serde_json::{Value, json};
use stratum_lab::cluster::Port;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{data, earlier, lines, push, request, vector};
use crate::{
    bed::{BINARY, Bed, eventually, node},
    records::{SECOND, rfc3339},
    removal::call,
};

/// The lines are a second apart.
async fn push_lines(bed: &Bed, app: &str, lines: &[&str]) {
    let times = (0..).map(|it| earlier() + it * SECOND);
    let values = times.zip(lines).map(|it| json!([it.0, it.1]));
    push(bed.client(0), json!({ "app": app }), values.collect()).await;
}

async fn values(bed: &Bed, query: &str) -> String {
    let series = vector(bed.client(0), query).await;
    let values = series.as_array().unwrap().iter();
    Vec::from_iter(values.map(|it| it[1].as_str().unwrap())).join(" ")
}

#[tokio::test]
async fn what_stratum_derived_splits_no_series_unless_it_is_named() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let pair = |key: &str, value: Value| json!({ "key": key, "value": value });
    let text = |text: &str| json!({ "stringValue": text });
    let log = |number: u64| {
        let trace = format!("{:032x}", u128::MAX - u128::from(number));
        let body = format!("level=error msg=failed order={number} took=12ms trace_id={trace}");
        let attributes = [
            pair(
                "a",
                json!({ "arrayValue": { "values": [text("x"), text("y")] } }),
            ),
            pair("b", json!({})),
            pair("log.record.uid", text(&format!("uid-{number}"))),
            pair("pod", text(["p", "q"][number as usize / 3])),
        ];
        json!({ "timeUnixNano": time + number, "body": text(&body), "attributes": attributes })
    };
    let resource = json!({ "attributes": [pair("service.name", text("pay"))] });
    let logs = json!([{ "logRecords": Vec::from_iter((0..4).map(log)) }]);
    let export = json!({ "resourceLogs": [{ "resource": resource, "scopeLogs": logs }] });
    assert_eq!(call(client.post("/v1/logs").json(&export)).await.0, 200);

    for (query, expected) in [
        ("count_over_time(LOGS [2h])", "3 1"),
        ("sum without (pod) (count_over_time(LOGS [2h]))", "4"),
        (r#"count_over_time(LOGS | order!="0" [2h])"#, "2 1"),
        ("sum by (order) (count_over_time(LOGS [2h]))", "1 1 1 1"),
        ("count by (order) (count_over_time(LOGS [2h]))", "1 1 1 1"),
        ("count_over_time(LOGS | keep order [2h])", "1 1 1 1"),
        (
            r"sum(sum_over_time(LOGS | regexp `took=(?P<took>\d+)` | unwrap took [2h]))",
            "48",
        ),
        (
            "max_over_time(LOGS | logfmt | drop trace_id | unwrap order [2h])",
            "2 3",
        ),
    ] {
        let query = query.replace("LOGS", r#"{service_name="pay"}"#);
        assert_eq!(values(&bed, &query).await, expected, "{query}");
    }
    let shown = data(client, "query_range", r#"{service_name="pay"} | order="3""#).await;
    assert_eq!(shown["result"][0]["stream"]["log_record_uid"], "uid-3");
}

#[tokio::test]
async fn the_fields_of_a_line_split_no_series_but_attributes_that_were_sent_do() {
    let (bed, folder) = (Bed::single().await, tempfile::tempdir().unwrap());
    let client = bed.client(0);
    let lines = [1, 2].map(|it| {
        let trace = format!("{it}").repeat(32);
        json!({ "time": earlier() / SECOND + it, "msg": "failed in 12ms", "took": "long", "order": it, "trace_id": trace })
    });
    let text = format!("{}\n{}\n", lines[0], lines[1]);
    let sent = |service| {
        client
            .post(&format!("/api/v1/lines?service={service}"))
            .body(text.clone())
    };
    assert_eq!(call(sent("sent")).await.0, 200);
    assert_eq!(
        call(sent("keyed").header("Idempotency-Key", "1")).await.0,
        200
    );
    let file = folder.path().join("loaded.log");
    std::fs::write(&file, &text).unwrap();
    let mut load = tokio::process::Command::new(BINARY);
    load.env_clear()
        .env("HOME", folder.path())
        .arg("ingest")
        .arg(file);
    let loaded = load
        .args(["--service", "loaded", "--url", client.url()])
        .output()
        .await
        .unwrap();
    assert!(loaded.status.success(), "{loaded:?}");
    for service in ["sent", "keyed", "loaded"] {
        for (stages, function, expected) in [
            ("", "count", "2"),
            ("| order > 1", "count", "1"),
            ("| pattern `<_> in <took>ms` | unwrap took", "sum", "24"),
        ] {
            let query =
                format!(r#"{function}_over_time({{service_name="{service}"}} {stages} [2h])"#);
            assert_eq!(values(&bed, &query).await, expected, "{query}");
        }
    }

    // These have `_name` too, since they state no time.
    let pair = |key: &str, text: &str| json!({ "key": key, "value": { "stringValue": text } });
    let log = |pod, uid: Option<&str>| {
        let attributes = [
            Some(pair("pod", pod)),
            uid.map(|it| pair("log.record.uid", it)),
        ];
        let observed = uid.map_or(0, |_| earlier());
        json!({ "observedTimeUnixNano": observed, "attributes": Vec::from_iter(attributes.into_iter().flatten()) })
    };
    let logs = [
        log("a", None),
        log("b", None),
        log("c", Some("1")),
        log("d", Some("2")),
    ];
    let resource = json!({ "attributes": [pair("service.name", "otlp")] });
    let group = json!({ "resource": resource, "scopeLogs": [{ "logRecords": logs }] });
    let export = client
        .post("/v1/logs")
        .json(&json!({ "resourceLogs": [group] }));
    assert_eq!(call(export).await.0, 200);
    let query = r#"count_over_time({service_name="otlp"} [3h] offset -1h)"#;
    assert_eq!(values(&bed, query).await, "1 1 1 1");
}

#[tokio::test]
#[should_panic(expected = "1 1")]
async fn known_issue_the_fields_of_syslog_split_its_series() {
    let port = Port::reserve().unwrap();
    let bed = Bed::start([node("all").flag("syslog", port.address())]).await;
    let time = rfc3339(earlier());
    let text = [1, 2]
        .map(|it| format!("<11>1 {time} web pay - - - {{\"msg\":\"failed\",\"order\":{it}}}\n"));
    let connect = async || TcpStream::connect(port.address()).await.ok();
    let mut sender = eventually("it listens", connect, Option::is_some)
        .await
        .unwrap();
    sender.write_all(text.concat().as_bytes()).await.unwrap();
    eventually(
        "they are stored",
        async || bed.count("logs").await,
        |it| *it == 2,
    )
    .await;
    assert_eq!(
        values(&bed, r#"count_over_time({service_name="pay"} [2h])"#).await,
        "2"
    );
}

#[tokio::test]
async fn json_warns_of_lines_that_are_no_longer_whole() {
    let bed = Bed::single().await;
    let line = json!({ "time": earlier() / SECOND, "level": "error", "msg": "failed" }).to_string();
    push_lines(&bed, "pushed", &[&line, "text"]).await;
    let client = bed.client(0);
    let sent = client.post("/api/v1/lines?service=sent").body(line);
    assert_eq!(call(sent).await.0, 200);
    for (query, warns) in [
        (
            r#"{service_name="sent"} |= "level" | json | level="error""#,
            true,
        ),
        (
            r#"sum(rate({service_name=~".+"} | json level | level="error" [1h]))"#,
            true,
        ),
        (r#"{service_name="sent"} | logfmt"#, false),
        (r#"{service_name="pushed"} | json"#, false),
    ] {
        let parameters = [("query", query), ("since", "2h")];
        let (status, reply) = call(request(client, "query_range", &parameters)).await;
        let warned = reply["warnings"].to_string().contains("Leave out `| json`");
        assert_eq!((status, warned), (200, warns), "{query}: {reply}");
    }
}

#[tokio::test]
async fn lines_of_one_time_keep_their_order() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let sent = [4, 11, 10, 9, 8, 1, 7, 6, 5, 3, 12, 2].map(|it| format!("depth={it}"));
    for part in sent.chunks(8) {
        let values = part.iter().map(|it| json!([time, it]));
        push(client, json!({ "app": "a" }), values.collect()).await;
    }
    assert_eq!(lines(client, r#"{app="a"}"#).await, sent);
    let parameters = [("query", r#"{app="a"}"#), ("since", "2h"), ("limit", "2")];
    let newest = call(request(client, "query_range", &parameters)).await.1;
    let newest = &newest["data"]["result"][0]["values"];
    assert_eq!([&newest[0][1], &newest[1][1]], ["depth=2", "depth=12"]);
    for (end, expected) in [("first", "4"), ("last", "2")] {
        let query = format!(r#"{end}_over_time({{app="a"}} | logfmt | unwrap depth [2h])"#);
        assert_eq!(values(&bed, &query).await, expected);
    }
}

#[tokio::test]
async fn series_are_grouped_paired_and_ordered_as_in_loki() {
    let bed = Bed::single().await;
    push_lines(&bed, "a", &[r#"{"took":10}"#, "took=30"]).await;
    push_lines(
        &bed,
        "b",
        &[
            r#"{"took":1}"#,
            r#"{"took":2}"#,
            r#"{"took":3}"#,
            r#"{"took":4}"#,
        ],
    )
    .await;
    push_lines(&bed, "c", &[r#"{"took":1,"msg":"cu"#]).await;
    let sorted = r#"sort_desc(sum by (app) (count_over_time({app=~".+"} [2h])))"#;
    for (query, expected) in [
        (
            r#"label_replace(SORTED, "name", "$1", "app", "(.*)")"#,
            "4 2 1",
        ),
        ("SORTED or vector(0)", "4 2 1 0"),
        ("SORTED / on () group_left vector(2)", "2 1 0.5"),
        ("vector(4) / on () group_right SORTED", "1 2 4"),
        (
            r#"avg_over_time({app="a"} | json | logfmt | drop __error__ | unwrap took [2h]) by (app)"#,
            "20",
        ),
        (
            r#"avg_over_time({app="a"} | json | logfmt | drop __error__ | unwrap took [2h])"#,
            "20",
        ),
        (
            r#"sum by (user) (count_over_time({app="b"} | json user, took | took > 3 [2h]))
                / sum by (user) (count_over_time({app="b"} | json [2h]))"#,
            "0.25",
        ),
        // Parsers stop once they have what is needed, and so meet no fault.
        (
            r#"sum by (took) (count_over_time({app="c"} | json [2h]))"#,
            "1",
        ),
        (
            r#"max(max_over_time({app="c"} | json | unwrap took [2h]))"#,
            "1",
        ),
        (
            r#"sum(count_over_time(({app="a"} | json ms="took" | line_format "{{.ms}}" [2h])))"#,
            "2",
        ),
    ] {
        let query = query.replace("SORTED", sorted);
        assert_eq!(values(&bed, &query).await, expected, "{query}");
    }
    let parameters = [("match[]", r#"{app=~".*"}"#), ("since", "2h")];
    let streams = call(request(bed.client(0), "series", &parameters)).await.1;
    assert_eq!(
        streams["data"].as_array().map(Vec::len),
        Some(3),
        "{streams}"
    );
}
