//! A log belongs to the trace that it names, on every input.

use super::*;

const TRACE: &str = "0d1e3f5a7b9c0d2e4f6a8b0c1d3e5f70";
const SPAN: &str = "1f2e3d4c5b6a7988";

async fn check_all_are_linked(node: &AppState, logs: u64) {
    let sql = "SELECT trace_id, span_id, count(*) FROM logs GROUP BY 1, 2";
    assert_eq!(rows(node, sql).await, json!([[TRACE, SPAN, logs]]));
}

#[tokio::test]
async fn lines_documents_and_entries_are_linked_by_other_names() {
    let node = ready_node().await;
    let ids = json!({ "TraceId": TRACE[1..], "SpanId": SPAN });
    let pairs = format!("paid otelTraceID={TRACE} otelSpanID={SPAN}");
    for line in [ids.to_string(), pairs.clone()] {
        send(&node, "POST /api/v1/lines", &[], line.clone()).await;
        create(&node, json!({ "level": "info", "message": line })).await;
        super::syslog::deliver(&node, &format!("<13>shop[7]: {line}\n")).await;
    }
    create(&node, json!({ "message": "paid", "mdc": ids })).await;
    let time = now(&node).to_string();
    let streams = json!([
        { "stream": {}, "values": [[time, pairs], [time, "metadata", ids]] },
        { "stream": ids, "values": [[time, "labels"]] },
    ]);
    send(
        &node,
        LOKI,
        &[JSON],
        json!({ "streams": streams }).to_string(),
    )
    .await;
    check_all_are_linked(&node, 10).await;
}

/// A node of another release may add nothing, as under `Stratum-Parse: off`.
#[tokio::test]
async fn an_otlp_log_is_linked_by_its_attributes_or_its_body_and_keeps_its_identity() {
    let text = |it: &str| json!({ "stringValue": it });
    let ids = json!([
        { "key": "trace_id", "value": text(TRACE) },
        { "key": "span_id", "value": text(SPAN) },
    ]);
    let map = json!({ "kvlistValue": { "values": ids } });
    let other = json!([{ "key": "trace_id", "value": text(&"ab".repeat(16)) }]);
    let records = [
        json!({ "attributes": ids }),
        json!({ "attributes": [{ "key": "context", "value": map }] }),
        json!({ "body": map }),
        json!({ "body": text(&format!("paid traceparent=00-{TRACE}-{SPAN}-01")) }),
        json!({ "traceId": TRACE, "spanId": SPAN, "attributes": other }),
    ];
    let (parsed, unparsed) = (&[JSON][..], &[JSON, ("stratum-parse", "off")][..]);
    for tries in [[parsed, unparsed], [unparsed, parsed]] {
        let node = ready_node().await;
        let mut time = now(&node);
        let records = ["", "info"].iter().flat_map(|level| {
            records.clone().map(|mut record| {
                time += 1_111_111;
                (record["severityText"], record["timeUnixNano"]) = (json!(level), json!(time));
                record
            })
        });
        let request = otlp(json!([]), records.collect());
        for headers in tries {
            send(&node, "POST /v1/logs", headers, request.clone()).await;
        }
        assert_eq!(count(&node).await, 10);
        if tries[0] == parsed {
            check_all_are_linked(&node, 10).await;
        }
    }
}
