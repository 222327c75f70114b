//! Spans that use every part of OTLP which Jaeger shows. Trace `n` starts `n` seconds after
//! `start`.

use serde_json::{Value, json};
use stratum_lab::client::{Export, Signal};

use crate::records::{SECOND, trace_id};

/// Too large for Jaeger to shorten.
pub const LONG_ID: u128 = 0x0abc << 112 | 3;

pub struct Corpus {
    pub start: u64,
}

fn text(key: &str, value: &str) -> Value {
    json!({ "key": key, "value": { "stringValue": value } })
}

fn typed(key: &str, kind: &str, value: impl Into<Value>) -> Value {
    json!({ "key": key, "value": { kind: value.into() } })
}

fn span_id(id: u64) -> String {
    format!("{id:016x}")
}

fn link(trace: u128, span: u64, attributes: Value) -> Value {
    json!({ "traceId": trace_id(trace), "spanId": span_id(span), "attributes": attributes })
}

fn export(resource: Value, scope: Value, spans: impl IntoIterator<Item = Value>) -> Export {
    let scope_spans = json!([{ "scope": scope, "spans": Value::from_iter(spans) }]);
    let request = json!({ "resourceSpans": [{ "resource": { "attributes": resource }, "scopeSpans": scope_spans }] });
    Export::json(Signal::Traces, request.to_string())
}

impl Corpus {
    fn time(&self, trace: u128, nanos: u64) -> String {
        (self.start + u64::from(trace as u8) * SECOND + nanos).to_string()
    }

    /// A parent of 0 is none. `more` adds fields.
    fn span(
        &self,
        (trace, id, parent): (u128, u64, u64),
        name: &str,
        [start, end]: [u64; 2],
        more: Value,
    ) -> Value {
        let mut span = json!({
            "traceId": trace_id(trace), "spanId": span_id(id), "parentSpanId": span_id(parent), "name": name,
            "startTimeUnixNano": self.time(trace, start), "endTimeUnixNano": self.time(trace, end),
        });
        span.as_object_mut()
            .unwrap()
            .extend(more.as_object().unwrap().clone());
        span
    }

    /// Traces 1, 2, [`LONG_ID`] and 4, on which the two must agree. Oldest first, since Jaeger's
    /// store in memory takes "newest" to mean the last to arrive.
    pub fn agreed(&self) -> Vec<Export> {
        let shop = json!([
            text("service.name", "shop"),
            text("zone", "b"),
            typed("cores", "intValue", "8")
        ]);
        let bank = json!([
            text("service.name", "the bank/é"),
            text("host.name", "vault")
        ]);
        let scope = json!({ "name": "http", "version": "1.2", "attributes": [text("short", "h")] });
        let list = json!({ "values": [{ "intValue": "1" }, { "stringValue": "a\"b" }, { "doubleValue": 0.5 }, {}] });
        let every_type = json!([
            text("url", "http://a/é?b=<c>"),
            text("blank", ""),
            typed("flag", "boolValue", false),
            typed("cents", "intValue", "-1250"),
            typed("Huge", "intValue", "9007199254740993"),
            typed("ratio", "doubleValue", 0.25),
            typed("whole", "doubleValue", 3.0),
            typed("tiny", "doubleValue", 1e-9),
            typed("raw", "bytesValue", "AP8="),
            typed("list", "arrayValue", list),
            typed("map", "kvlistValue", json!({ "values": [text("a", "1"), typed("b", "boolValue", true)] })),
            { "key": "nothing", "value": {} },
        ]);
        let event = |nanos, name, attributes| json!({ "timeUnixNano": self.time(1, nanos), "name": name, "attributes": attributes });
        let events = [
            event(
                9_999,
                "retry",
                json!([text("why", "slow"), typed("attempt", "intValue", "2")]),
            ),
            event(
                5_000,
                "overruled",
                json!([text("event", "own"), text("a", "b")]),
            ),
            event(7_000, "", json!([])),
        ];
        let root = json!({ "kind": 2, "flags": 257, "traceState": "a=b", "attributes": every_type, "events": events });
        let failed = json!({
            "kind": 3, "status": { "code": 2, "message": "declined" }, "droppedAttributesCount": 3,
            "attributes": [text("card", "visa"), text("error", "own"), text("span.kind", "own")],
        });
        let child_of = json!([text("opentracing.ref_type", "child_of")]);
        let links = |links: Value| json!({ "kind": 5, "links": links });
        let others = [
            self.span(
                (2, 1, 0),
                "GET /cart",
                [0, 5_000_000],
                json!({ "kind": 1, "status": { "code": 1 } }),
            ),
            self.span(
                (2, 2, 1),
                "follows its parent",
                [1000, 2000],
                links(json!([link(2, 1, json!([]))])),
            ),
            self.span(
                (2, 3, 0),
                "has only links",
                [1000, 2000],
                links(json!([link(1, 1, child_of), link(2, 1, json!([]))])),
            ),
            self.span(
                (2, 4, 1),
                "",
                [1000, 1001],
                links(json!([{ "traceId": trace_id(LONG_ID) }])),
            ),
        ];
        let skewed = [
            self.span(
                (LONG_ID, 1, 0),
                "pay",
                [100 * SECOND, 102 * SECOND],
                json!({ "kind": 4 }),
            ),
            self.span((LONG_ID, 2, 1), "early", [0, 1], json!({})),
            self.span(
                (LONG_ID, 3, 1),
                "late",
                [101 * SECOND, 102 * SECOND + 1500],
                json!({}),
            ),
            self.span(
                (LONG_ID, 4, 1),
                "longer",
                [100 * SECOND - 999, 103 * SECOND],
                json!({}),
            ),
            self.span(
                (LONG_ID, 5, 1),
                "outlasts",
                [101 * SECOND, 4000 * SECOND],
                json!({}),
            ),
            self.span((LONG_ID, 6, 99), "orphan", [0, 1000], json!({})),
        ];
        vec![
            export(
                shop.clone(),
                scope.clone(),
                [self.span((1, 1, 0), "pay", [999, 2_000_500], root)],
            ),
            export(
                bank.clone(),
                json!({}),
                [self.span((1, 2, 1), "settle", [1000, 9000], failed)],
            ),
            export(shop.clone(), scope, others),
            export(shop, json!({}), skewed),
            export(
                bank,
                json!({}),
                [self.span((4, 1, 0), "settle", [0, SECOND], json!({}))],
            ),
        ]
    }

    /// Traces 11 and up, each with one thing that Stratum shows otherwise.
    pub fn disputed(&self) -> Vec<Export> {
        let plain = |trace, more| self.span((trace, 1, 0), "odd", [0, 1000], more);
        let with = |trace, attribute| plain(trace, json!({ "attributes": [attribute] }));
        let event =
            json!({ "timeUnixNano": self.time(18, 0), "attributes": [text("why", "slow")] });
        let spans = [
            with(11, typed("peer.ipv4", "intValue", "16909060")),
            with(12, text("telemetry.sdk.name", "own")),
            with(
                13,
                typed(
                    "map",
                    "kvlistValue",
                    json!({ "values": [text("b", ""), text("a", "<")] }),
                ),
            ),
            self.span((14, 1, 0), "odd", [1000, 1000], json!({})),
            plain(15, json!({})),
            plain(15, json!({})),
            plain(16, json!({ "links": [link(0, 0, json!([]))] })),
            with(17, typed("ratio", "doubleValue", "NaN")),
            plain(18, json!({ "events": [event] })),
            plain(19, json!({ "kind": 3, "status": { "code": 2 } })),
            plain(19, json!({ "kind": 2 })),
        ];
        let nameless = export(json!([]), json!({}), [plain(20, json!({}))]);
        vec![
            export(json!([text("service.name", "odd")]), json!({}), spans),
            nameless,
        ]
    }
}
