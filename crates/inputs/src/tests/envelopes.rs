//! What a sender states around a line beats what the parser finds within it, and neither is lost.

use super::{
    syslog::{counted, deliver},
    *,
};

fn loki_push(labels: Json, values: Json) -> String {
    json!({ "streams": [{ "stream": labels, "values": values }] }).to_string()
}

fn otlp_log(resource: &[(&str, &str)], line: &str) -> String {
    let pair =
        |(key, value): &(&str, &str)| json!({ "key": key, "value": { "stringValue": value } });
    let log = json!({ "body": { "stringValue": line } });
    otlp(resource.iter().map(pair).collect(), json!([log]))
}

#[tokio::test]
async fn one_line_gives_the_same_row_by_every_input() {
    let trace = "ab".repeat(16);
    let pairs = format!("order=7 trace_id={trace}");
    for line in [
        format!("level=error msg=\"no bank\" {pairs}"),
        format!("[error] no bank {pairs}"),
        format!("ERROR no bank {pairs}"),
        json!({ "level": "error", "msg": "no bank", "order": 7, "trace_id": trace }).to_string(),
    ] {
        let node = ready_node().await;
        let document = json!({ "message": line, "host": "web-1" });
        let labels = json!({ "service_name": "shop", "host": "web-1" });
        let resource = [("service.name", "shop"), ("host.name", "web-1")];
        for (route, body) in [
            ("POST /api/v1/lines?service=shop&host=web-1", line.clone()),
            (
                "POST /shop/_bulk",
                ndjson(&[json!({ "create": {} }), document]),
            ),
            (LOKI, loki_push(labels, json!([[now(&node), line]]))),
            ("POST /v1/logs", otlp_log(&resource, &line)),
        ] {
            send(&node, route, &[JSON], body).await;
        }
        let old = DateTime::from_timestamp_nanos(now(&node)).format("%b %e %T");
        let new = format!("1 {} web-1 shop 71", stamp(now(&node)));
        let headers = [
            format!("{old} web-1 shop[71]: "),
            format!("{new} - - "),
            format!("{new} - -  "),
            format!("{new} pay - \u{feff}"),
            format!(r#"{new} - [a@1 b="c\] d"][e@1] "#),
        ];
        let messages = headers.map(|it| counted(&format!("<30>{it}{line}")));
        deliver(&node, &messages.concat()).await;
        let sql = "SELECT service, host, level, attributes['order'], trace_id, count(*) \
            FROM logs GROUP BY 1, 2, 3, 4, 5";
        let expected = json!([["shop", "web-1", "ERROR", "7", trace, 9]]);
        assert_eq!(rows(&node, sql).await, expected, "{line}");
    }
}

#[tokio::test]
async fn lokis_labels_and_metadata_beat_the_line_and_its_values_stay() {
    let node = ready_node().await;
    let line =
        json!({ "msg": "proxied", "host": "shop.example", "pod": "checkout-7", "zone": "a" });
    let values = json!([[now(&node), line.to_string(), { "pod": "gateway-1", "zone": "a" }]]);
    let push = loki_push(json!({ "hostname": "web-1" }), values);
    send(&node, LOKI, &[JSON], push).await;
    let keys = ["host", "pod", "pod_2", "zone", "zone_2"].map(|it| format!("attributes['{it}']"));
    assert_eq!(
        logs(&node, &format!("host, {}", keys.join(", "))).await,
        json!([[
            "web-1",
            "shop.example",
            "gateway-1",
            "checkout-7",
            "a",
            null
        ]])
    );
}

#[tokio::test]
async fn a_pair_in_the_text_does_not_hide_the_resource() {
    let node = ready_node().await;
    let line = "synced namespace=pay namespace_2=bank";
    let push = loki_push(json!({ "namespace": "flux" }), json!([[now(&node), line]]));
    send(&node, LOKI, &[JSON], push).await;
    let export = otlp_log(&[("namespace", "flux")], line);
    send(&node, "POST /v1/logs", &[JSON], export).await;
    let keys = ["", "_2", "_3"].map(|it| format!("attributes['namespace{it}']"));
    let row = json!([null, "bank", "pay"]);
    assert_eq!(logs(&node, &keys.join(", ")).await, json!([row, row]));
}

#[tokio::test]
async fn the_nanoseconds_of_the_collectors_exporter_are_no_fraction() {
    let node = ready_node().await;
    let time = now(&node);
    let written = format!("{}.37000", time / 1_000_000);
    let body = ndjson(&[
        json!({ "create": {} }),
        json!({ "@timestamp": written, "data_stream": { "dataset": "generic.otel" } }),
        json!({ "create": {} }),
        json!({ "@timestamp": written }),
    ]);
    send(&node, "POST /_bulk", &[], body).await;
    let expected = [37_000, 370_000].map(|it| [stamp(time + it)]);
    assert_eq!(logs(&node, "time").await, json!(expected));
}

#[tokio::test]
async fn a_reply_says_if_the_zone_of_its_lines_was_assumed() {
    let node = ready_node().await;
    for (query, zone, assumed) in [
        ("", "", json!("UTC")),
        ("", "Z", Json::Null),
        ("?zone=UTC", "", Json::Null),
    ] {
        let line = format!("{:.19}{zone} INFO paid", stamp(now(&node)));
        let reply = send(&node, &format!("POST /api/v1/lines{query}"), &[], line).await;
        assert_eq!(reply.json()["assumed_zone"], assumed, "{query} {zone}");
    }
}

/// Its sender may be five hours behind UTC, or it may have waited in a queue for so long.
#[tokio::test]
async fn a_time_without_a_zone_is_marked_where_no_reply_can_say_so() {
    let node = ready_node().await;
    let time = now(&node) - 5 * HOUR;
    let local = &stamp(time)[..19];
    for document in [
        json!({ "@timestamp": local, "message": "a" }),
        json!({ "message": format!("{local} b") }),
        json!({ "@timestamp": stamp(time), "message": format!("{local} c") }),
        json!({ "@timestamp": local, "event.timezone": "UTC", "message": "d" }),
    ] {
        create(&node, document).await;
    }
    let values = json!([
        ["0", format!("{local} e")],
        [time.to_string(), format!("{local} f")]
    ]);
    let push = json!({ "streams": [{ "stream": {}, "values": values }] });
    send(&node, LOKI, &[JSON], push.to_string()).await;
    let zoned = stamp(time);
    let messages = format!("<13>{local} web-1 shop: g\n<13>1 {zoned} web-1 shop - - - h\n");
    super::syslog::deliver(&node, &messages).await;

    let marked = "SELECT right(body, 1) FROM logs WHERE attributes['stratum.assumed_zone'] IS NOT NULL ORDER BY 1";
    assert_eq!(
        rows(&node, marked).await,
        json!([["a"], ["b"], ["e"], ["g"]])
    );
    let first = "SELECT time, attributes['stratum.assumed_zone'] FROM logs WHERE body = 'a'";
    assert_eq!(rows(&node, first).await, json!([[zoned, "UTC"]]));
}
