//! The names and the spellings of a trace's id.

use super::*;

const TRACE: &str = "4bf92f3577b34da6a3ce929d0e0e4736";
const SPAN: &str = "00f067aa0ba902b7";

/// `$T` and `$S` in the line stand for the two ids.
fn ids_of(line: &str) -> [Option<String>; 2] {
    let line = line.replace("$T", TRACE).replace("$S", SPAN);
    let content = load(&[line]).0.remove(0).content;
    [
        content.trace_id.map(|it| it.to_string()),
        content.span_id.map(|it| it.to_string()),
    ]
}

#[test]
fn the_names_of_common_loggers_are_understood() {
    for line in [
        r#"{"TraceId":"$T","SpanId":"$S"}"#,
        r#"{"@tr":"$T","@sp":"$S"}"#,
        r#"{"otelTraceID":"$T","otelSpanID":"$S"}"#,
        r#"{"contextMap":{"trace_id":"$T","span_id":"$S"}}"#,
        r#"{"mdc":{"X-B3-TraceId":"$T","X-B3-SpanId":"$S"}}"#,
        r#"{"_trace_id":"$T","_span_id":"$S"}"#,
        r#"{"trace":"$T","span":"$S"}"#,
        r#"{"req":{"headers":{"traceparent":"00-$T-$S-01"}}}"#,
        r#"{"logging.googleapis.com/trace":"projects/shop/traces/$T","logging.googleapis.com/spanId":"$S"}"#,
        r#"{"AWS-XRAY-TRACE-ID":"1-4bf92f35-77b34da6a3ce929d0e0e4736@$S"}"#,
        r#"{"dd":{"trace_id":"$T","span_id":67667974448284343}}"#,
        r#"{"level":"info","msg":"paid trace_id=$T span_id=$S"}"#,
        r#"{"job":{"trace_id":"ab0123456789abcdef0123456789abcd"},"TraceId":"$T","spanid":"$S"}"#,
        "INFO [shop] [trace_id=$T span_id=$S resource.service.name=shop] - paid",
        "INFO [dd.service=shop dd.trace_id=$T dd.span_id=67667974448284343] paid",
        "INFO\tshop/pay.go:7\tpaid\t{\"trace_id\": \"$T\", \"span_id\": \"$S\"}",
        r#"info: paid {order} {"order":17} {"trace_id":"$T","span_id":"$S"} in 3 ms"#,
        r#"{"Message":"paid","Scopes":[{"Id":7},{"SpanId":"$S","TraceId":"$T"}]}"#,
        r#"{"a":{"b":{"c":{"d":{"e":{"trace_id":"$T","span_id":"$S"}}}}}}"#,
        "event='paid' trace_id='$T' span_id='$S'",
        "paid trace-id=$T span-id=f067aa0ba902b7",
    ] {
        assert_eq!(
            ids_of(line),
            [TRACE, SPAN].map(|it| Some(it.into())),
            "{line}"
        );
    }
}

#[test]
fn what_names_another_trace_or_none_links_nothing() {
    for line in [
        r#"{"parent_trace_id":"$T","parentSpanId":"$S","stacktrace":"$T"}"#,
        r#"{"parent":{"span_id":"$S"},"link":{"trace_id":"$T"}}"#,
        r#"{"trace":"$S","span":"123456789012","trace_id":"4711"}"#,
        r#"{"dd.trace_id":"0","dd.span_id":"0","otelTraceID":"00000000000000000000000000000000"}"#,
        r#"{"links":[{"trace_id":"$T","span_id":"$S"}]}"#,
        "trace_id=$Tff span_id=$T",
    ] {
        assert_eq!(ids_of(line), [None, None], "{line}");
    }
}

#[test]
fn an_id_may_lack_its_leading_zeros() {
    for digits in [31, 30, 27, 16, 15, 12] {
        let id = &TRACE[..digits];
        for line in [format!("trace_id={id}"), format!(r#"{{"traceID":"{id}"}}"#)] {
            assert_eq!(ids_of(&line)[0], Some(format!("{id:0>32}")));
        }
    }
}

#[test]
fn datadogs_fields_are_read_and_any_other_status_is_no_level() {
    let line =
        r#"{"status":"error","message":"no","dd.service":"shop","dd.trace_id":"1234567890123456"}"#;
    let (logs, _) = load(&[line, r#"{"status":"error","message":"job ended"}"#]);
    assert_eq!([level(&logs[0]), level(&logs[1])], ["ERROR", ""]);
    assert_eq!(logs[0].content.service.as_deref(), Some("shop"));
    assert_eq!(
        attributes(&logs[0]),
        "status=error dd.trace_id=1234567890123456"
    );
    assert_eq!(
        ids_of(line)[0],
        Some(format!("{:032x}", 1234567890123456u64))
    );
}

#[test]
fn a_log_has_no_span_of_another_trace() {
    for line in [
        r#"{"trace_id":"$T","headers":{"traceparent":"00-$O-$S-01"}}"#,
        r#"{"job":{"trace_id":"$O","span_id":"$S"},"trace_id":"$T"}"#,
        r#"{"log":"trace_id=$O span_id=$S","stream":"stdout","trace_id":"$T"}"#,
        "traceparent=00-$O-$S-01 trace_id=$T",
    ] {
        let line = line.replace("$O", "ab0123456789abcdef0123456789abcd");
        assert_eq!(ids_of(&line), [Some(TRACE.into()), None], "{line}");
    }
}

#[test]
fn a_span_goes_with_the_trace_of_its_own_tracer_and_its_own_item() {
    let other = "ab0123456789abcdef0123456789abcd";
    for first in [
        r#""xray_trace_id":"1-5759e988-bd862e3fe1be46a994272793""#,
        r#""logging.googleapis.com/trace":"projects/a/traces/$O""#,
        r#""dd.trace_id":"1234567890123456789","dd.span_id":"987654321098765432""#,
        r#""x-b3-traceid":"$O","x-b3-spanid":"162692cf4dc66d24""#,
    ] {
        let line = format!(r#"{{{first},"trace_id":"$T","span_id":"$S"}}"#).replace("$O", other);
        let expected = [TRACE, SPAN].map(|it| Some(it.into()));
        assert_eq!(ids_of(&line), expected, "{line}");
    }
    for line in [
        r#"{"trace_id":"$T","x-b3-traceid":"$O","x-b3-spanid":"$S"}"#,
        r#"{"items":[{"trace_id":"$T"},{"trace_id":"$O","span_id":"$S"}]}"#,
        r#"{"job":{"otelTraceID":"$O","span_id":"$S"},"trace_id":"$T"}"#,
    ] {
        let line = line.replace("$O", other);
        assert_eq!(ids_of(&line), [Some(TRACE.into()), None], "{line}");
    }
}
