//! The fields of lines of text, and of lines that are wrapped in others.

use super::*;
use crate::{Message, TimeZone};

const UTC: Calendar = Calendar {
    zone: TimeZone::UTC,
    written: None,
};

#[test]
fn pairs_become_attributes_and_the_line_stays_whole() {
    for (line, expected) in [
        ("04:00:00 WARN slow shard=3, took=1.5s", "shard=3 took=1.5s"),
        (
            r#"ts=2027-01-01T04:00:00Z level=info msg="a \"b\" c=d" n=1 n=2"#,
            r#"msg=a "b" c=d n=1"#,
        ),
        ("battery level=57 time=3ms", "level=57 time=3ms"),
        ("\x1b[36muser\x1b[0m=ann span{id=7}", "user=ann id=7"),
        (
            "GET /a?status=open&b=1 /x/y=2 --flag=1 a == b dGVzdA== 1+1=2",
            "",
        ),
        ("log.record.uid=7 stratum.line=8", ""),
    ] {
        let log = load(&[line]).0.remove(0);
        assert_eq!((&*attributes(&log), &*log.body), (expected, line));
    }
}

#[test]
fn a_pair_may_name_the_trace() {
    let (trace, span) = ("ab".repeat(16), "cd".repeat(8));
    let log = load(&[format!("paid traceID={trace} span_id={span}")])
        .0
        .remove(0);
    assert_eq!(log.content.trace_id.unwrap().0, [0xab; 16]);
    assert_eq!(log.content.span_id.unwrap().0, [0xcd; 8]);
    assert_eq!(
        attributes(&load(&["paid trace_id=none"]).0[0]),
        "trace_id=none"
    );
}

#[test]
fn a_containers_line_has_the_runtimes_time_and_the_programs_fields() {
    let object = r#"{"time":"2019-05-05T10:00:00Z","level":"error","pid":7,"service":"pay","msg":"no"}"#;
    for (inner, service, fields) in [
        (object, Some("pay"), "pid=7"),
        ("ERROR no shard=3", None, "shard=3"),
    ] {
        let time = "2027-01-01T04:00:00Z";
        let docker = serde_json::json!({ "log": inner, "stream": "stderr", "time": time });
        for line in [format!("{time} stderr F {inner}"), docker.to_string()] {
            let log = load(&[line]).0.remove(0);
            assert_eq!((&*self::time(&log), level(&log)), ("04:00:00", "ERROR"));
            assert!(log.body.ends_with(inner) && log.content.service.as_deref() == service);
            let all = attributes(&log);
            assert!(
                all.starts_with("stream=stderr") && all.ends_with(fields),
                "{all}"
            );
        }
    }
}

#[test]
fn a_message_by_itself_has_only_a_level_that_is_beyond_doubt() {
    for (text, level) in [
        (
            "2027-01-01 04:00:00,123 [main] ERROR shop.Cart - failed",
            Some(Level::Error),
        ),
        (r#"{"level":"warn","msg":"slow"}"#, Some(Level::Warn)),
        ("level=info msg=up", Some(Level::Info)),
        ("2027-01-01 04:00:00 got ERROR from the bank", None),
        ("error connecting, will retry", None),
    ] {
        assert_eq!(Message::read(text, UTC).level, level, "{text}");
    }
}

#[test]
fn a_documents_message_states_what_the_document_does_not() {
    let read = |json: &str| Message::read_document(json, UTC).unwrap();
    let shipped = read(r#"{"message":"2027-01-01T04:00:00Z ERROR no shard=3","a":1}"#);
    assert_eq!(
        (shipped.time, shipped.level),
        (Some(1_798_776_000_000_000_000), Some(Level::Error))
    );
    assert_eq!(
        shipped.content.attributes,
        [("a".into(), 1.into()), ("shard".into(), "3".into())]
    );
    assert_eq!(
        read(r#"{"level":"info","message":"ERROR count is 0"}"#).level,
        Some(Level::Info)
    );
    assert!(Message::read_document(r#"{"a":1,"b""#, UTC).is_none());
}
