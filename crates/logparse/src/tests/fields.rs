//! The fields of lines of text, and of lines that are wrapped in others.

use super::*;
use crate::{Message, TimeZone};

const UTC: Calendar = Calendar {
    zone: TimeZone::UTC,
    date_order: None,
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
        (
            "time=2027-01-01T04:00:00Z level=INFO severity=critical timestamp=1799000000",
            "severity=critical timestamp=1799000000",
        ),
        (
            "2027-01-01T04:00:00Z INFO logger changed level=info date=2027-01-05T00:00:00Z",
            "level=info date=2027-01-05T00:00:00Z",
        ),
        ("paid span_id=notahexnumber123", "span_id=notahexnumber123"),
    ] {
        let log = load(&[line]).0.remove(0);
        assert_eq!((&*attributes(&log), &*log.body), (expected, line));
    }
}

#[test]
fn a_format_with_a_grammar_gives_its_fields() {
    for (line, expected) in [
        (
            r#"::1 - ann [01/Jan/2027:04:00:00 +0000] "GET /a?b=1 HTTP/1.1" 502 - "-" "curl/8" took=3"#,
            "client.address=::1 user.name=ann http.request.method=GET url.path=/a url.query=b=1 \
             http.response.status_code=502 user_agent.original=curl/8 took=3",
        ),
        (
            "Jan  1 04:00:00 web-1 sshd[7]: no",
            "syslog.hostname=web-1 syslog.appname=sshd syslog.procid=7",
        ),
        (
            "<11>1 2027-01-01T04:00:00Z web-1 shop - - - no",
            "syslog.hostname=web-1 syslog.appname=shop",
        ),
        (
            "2027-01-01T04:00:00.123456+01:00 web-1 sudo: no",
            "syslog.hostname=web-1 syslog.appname=sudo",
        ),
        (
            "2027-01-01T04:00:00+0100 web-1 sshd[7]: no",
            "syslog.hostname=web-1 syslog.appname=sshd syslog.procid=7",
        ),
        ("2027-01-01T04:00:00Z payment failed: no", ""),
        ("2027-01-01T04:00:00+01:00 payment failed: no", ""),
        ("2027-01-01T04:00:00.123456+01:00 INFO shop: no", ""),
    ] {
        assert_eq!(attributes(&load(&[line]).0[0]), expected);
    }
}

#[test]
fn a_date_that_could_be_in_several_orders_is_read_only_in_the_one_that_is_given() {
    for (order, written, date) in [
        ("ymd", "26/12/20", "2026-12-20"),
        ("dmy", "10/12/26", "2026-12-10"),
        ("dmy", "10/12/2026,", "2026-12-10"),
        ("mdy", "10/12/2026", "2026-10-12"),
        ("mdy", "10.12", "2026-10-12"),
    ] {
        let line = format!("{written} 04:00:00 INFO up");
        let calendar = Calendar {
            date_order: order.parse().ok(),
            written: WRITTEN.parse().ok(),
            ..UTC
        };
        let log = Message::read(&line, calendar).into_record(&line, None);
        assert_eq!(time(&log), format!("{date} 04:00:00"));
        check(&[("INFO", &line)], 1);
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

const SENTENCE: &str = "2027-01-10T00:51:18.336502+00:00 Connection failed: timeout";

#[test]
fn a_sentence_after_rsyslogs_form_of_time_names_no_service() {
    let calendar = crate::Calendar {
        zone: crate::TimeZone::UTC,
        date_order: None,
        written: None,
    };
    let content = crate::Message::read_syslog(SENTENCE, calendar).content;
    assert_eq!((content.service, content.host), (None, None));
}

#[test]
fn a_sentence_after_rsyslogs_form_of_time_is_read_as_a_header_and_stays_whole() {
    let log = load(&[SENTENCE]).0.remove(0);
    let fields = "syslog.hostname=Connection syslog.appname=failed";
    assert_eq!((&*attributes(&log), &*log.body), (fields, SENTENCE));
}

#[test]
fn a_host_or_a_program_with_the_name_of_a_level_does_not_outrank_the_priority() {
    for (rest, level) in [
        (
            "1 2027-01-01T04:00:00Z info shop - - - no bank",
            Level::Error,
        ),
        (
            "1 2027-01-01T04:00:00Z web-1 info - - - no bank",
            Level::Error,
        ),
        ("1 2027-01-01T04:00:00Z - INFO - - - no bank", Level::Error),
        (
            "1 2027-01-01T04:00:00Z web-1 shop - DEBUG - no bank",
            Level::Error,
        ),
        ("Jan  1 04:00:00 web-1 debug[7]: no bank", Level::Error),
        (
            "1 2027-01-01T04:00:00Z web-1 info - - - WARN no bank",
            Level::Warn,
        ),
    ] {
        let message = Message::read_syslog(&format!("<11>{rest}"), UTC);
        assert_eq!(message.level, Some(level), "{rest}");
    }
}

#[test]
fn a_whole_trace_id_outranks_a_short_one() {
    let (short, whole) = ("a3ce929d0e0e4736", "4bf92f3577b34da6a3ce929d0e0e4736");
    for line in [
        format!("traceId={short} trace_id={whole}"),
        format!("trace_id={whole} traceId={short}"),
        format!(r#"{{"traceId":"{short}","log":"paid trace_id={whole}"}}"#),
        format!(r#"{{"traceId":"{short}","trace.id":"{whole}"}}"#),
    ] {
        let log = load(&[line]).0.remove(0);
        assert_eq!(log.content.trace_id.unwrap().to_string(), whole);
        assert_eq!(attributes(&log), format!("traceId={short}"));
    }
}

#[test]
fn a_trace_id_may_have_sixteen_digits() {
    let id = "a3ce929d0e0e4736";
    for line in [
        format!("trace_id={id}"),
        format!(r#"{{"trace_id":"{id}"}}"#),
    ] {
        let log = load(&[line]).0.remove(0);
        assert_eq!(
            log.content.trace_id.unwrap().to_string(),
            format!("{id:0>32}")
        );
        assert_eq!(attributes(&log), format!("trace_id={id}"));
    }
}

#[test]
fn a_containers_line_has_the_runtimes_time_and_the_programs_fields() {
    let object =
        r#"{"time":"2019-05-05T10:00:00Z","level":"error","pid":7,"service":"pay","msg":"no"}"#;
    for (inner, fields) in [
        (object, "pid=7 service=pay"),
        (
            r#"{"level":"error","host":"shop.example"}"#,
            "host=shop.example",
        ),
        ("ERROR no shard=3", "shard=3"),
    ] {
        let time = "2027-01-01T04:00:00Z";
        let docker = serde_json::json!({ "log": inner, "stream": "stderr", "time": time });
        for line in [format!("{time} stderr F {inner}"), docker.to_string()] {
            let log = load(&[line]).0.remove(0);
            assert_eq!((&*self::time(&log), level(&log)), ("04:00:00", "ERROR"));
            assert!(log.body.ends_with(inner));
            assert_eq!((&log.content.service, &log.content.host), (&None, &None));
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

#[test]
fn an_access_log_may_have_a_virtual_host_several_clients_or_no_request() {
    let cart = "http.request.method=GET url.path=/cart ";
    for (client, request, fields) in [
        ("shop.example:443 192.0.2.5", "GET /cart HTTP/1.1", cart),
        ("shop.example 192.0.2.5", "GET /cart HTTP/1.1", cart),
        ("192.0.2.5, 198.51.100.7", "GET /cart HTTP/1.1", cart),
        ("10.0.0.1:80 192.0.2.5, ::1,::2", "GET /cart", cart),
        ("192.0.2.5", "-", ""),
        ("192.0.2.5", "", ""),
        ("192.0.2.5", r#"\x16\x03 \" a b"#, ""),
    ] {
        let line = format!(r#"{client} - - [01/Jan/2027:04:00:00 +0000] "{request}" 408 -"#);
        let expected = format!("client.address=192.0.2.5 {fields}http.response.status_code=408");
        assert_eq!(attributes(&load(&[line]).0[0]), expected);
    }
}

#[test]
fn a_messages_level_outranks_the_priority_under_which_journald_filed_it() {
    for (text, expected) in [
        ("ERROR no order=17", Level::Error),
        (r#"{"level":"error","msg":"no","order":17}"#, Level::Error),
        ("paid order=17", Level::Info),
    ] {
        let entry = |key: &str| {
            serde_json::json!({ key: text, "PRIORITY": "6", "_TRANSPORT": "stdout" }).to_string()
        };
        let document = Message::read_document(&entry("message"), UTC).unwrap();
        let document = document.into_record("", None);
        for log in [document, load(&[entry("log")]).0.remove(0)] {
            assert_eq!(level(&log), expected.name(), "{text}");
            assert!(attributes(&log).contains("order=17"), "{text}");
        }
    }
}
