//! The members of lines of JSON.

use super::*;

#[test]
fn a_member_stays_unless_the_row_has_it_exactly() {
    let check = |line: &str, expected: &str| {
        let log = load(&[line, line]).0.remove(0);
        let others = attributes(&log);
        let all = [log.content.level_text, log.content.host, Some(others)]
            .into_iter()
            .flatten();
        assert_eq!(all.filter(|it| !it.is_empty()).join(" "), expected);
    };
    check(
        r#"{"severity":"INFO","message":"battery","level":57}"#,
        "INFO level=57",
    );
    check(
        r#"{"level":50,"time":1798776000250,"pid":7,"hostname":"a","host":"db","message":"no","msg":"up"}"#,
        "ERROR a level=50 pid=7 host=db message=no",
    );
    check(
        r#"{"msg":"up","level":"notice","time":"2027-01-01T04:00:00Z","a":{"b":[1]}}"#,
        "notice a.b=[1]",
    );
    check(
        r#"{"level":"ERROR+2","time":"2027-01-01T04:00:00+02:00"}"#,
        "ERROR level=ERROR+2 time=2027-01-01T04:00:00+02:00",
    );
    check(
        r#"{"time":"2027-01-01T04:00:00Z to 05:00"}"#,
        "time=2027-01-01T04:00:00Z to 05:00",
    );
    check(
        r#"{"time":1500000000,"host":"","traceId":"?"}"#,
        "time=1500000000 host= traceId=?",
    );

    let (logs, _) = load(&[r#"{"time":"2027-01-01T04:00:00Z"}"#; 2]);
    assert_eq!(
        logs[1].content.attributes.len(),
        1,
        "the second is a nanosecond off"
    );
}

#[test]
fn a_whole_float_keeps_its_digits() {
    let (logs, _) = load(&[r#"{"a":2.0,"b":1e+16,"c":1e-7}"#]);
    assert_eq!(attributes(&logs[0]), "a=2.0 b=1e+16 c=1e-7");
    assert!(logs[0].content.attributes.iter().all(|it| it.1.is_string()));
}

#[test]
fn a_nested_member_may_name_the_service() {
    let (logs, _) = load(&[r#"{"msg":"no","service":{"name":"pay"}}"#]);
    assert_eq!(logs[0].content.service.as_deref(), Some("pay"));
    assert_eq!(attributes(&logs[0]), "");
}

#[test]
fn a_value_that_is_no_json_costs_a_line_none_of_its_fields() {
    for (written, stored) in [
        ("NaN", "v=NaN"),
        ("-Infinity", "v=-Infinity"),
        (r#"{"loss": Infinity}"#, "v.loss=Infinity"),
        ("[1, nan]", r#"v=[1, "nan"]"#),
        ("000", "v=000"),
        (r#"{"a": ",}", }"#, "v.a=,}"),
        (r#""\x22a\x22""#, r"v=\x22a\x22"),
        ("\"a\tb\"", "v=a\tb"),
    ] {
        let line = format!(r#"{{"v": {written}, "msg": "diverged", "service": "trainer"}}"#);
        let log = load(&[line]).0.remove(0);
        assert_eq!(attributes(&log), stored);
        assert_eq!(
            (&*log.body, log.content.service.as_deref()),
            ("diverged", Some("trainer"))
        );
    }
}

#[test]
fn line_ends_of_windows_and_of_lists_are_no_part_of_a_line() {
    let (logs, _) = load(&[
        "2027-01-01T04:00:00Z stdout P pa\r",
        "2027-01-01T04:00:00Z stdout F id\r",
        "{\"msg\":\"up\"},\r",
    ]);
    assert_eq!(
        [&logs[0].body, &logs[1].body],
        ["2027-01-01T04:00:00Z stdout F paid", "up"]
    );
}

#[test]
fn only_journalds_lists_of_bytes_are_text() {
    let members = r#""MESSAGE":[27,91,49,109,117,112],"A":[104,0,255],"B":"[104]","C":["a","b"]"#;
    let (logs, _) = load(&[
        format!(r#"{{"__REALTIME_TIMESTAMP":"1798776000000000",{members}}}"#),
        r#"{"msg":"drawn","numbers":[104,105]}"#.into(),
    ]);
    assert_eq!(logs[0].body, "\x1b[1mup");
    assert_eq!(attributes(&logs[0]), "A=h\0\\xff B=[104] C=[\"a\",\"b\"]");
    assert_eq!(attributes(&logs[1]), "numbers=[104,105]");
}

#[test]
fn a_cut_line_waits_through_a_pause_and_is_read_as_a_whole() {
    let mut parser = parser_in("UTC");
    let text = format!(
        "{{\"pad\":\"{}\",\"level\":\"error\"}}\n",
        "x".repeat(20_000)
    );
    let [first, last] = <[_; 2]>::from(text.split_at(16 << 10)).map(|log| {
        let line = serde_json::json!({ "log": log, "stream": "stdout", "time": WRITTEN });
        format!("{line}\n")
    });
    parser.push(first.as_bytes(), ());
    assert!(parser.take(Sequel::Pause).is_empty() && parser.holds_cut_line());
    parser.push(last.as_bytes(), ());
    parser.push(first.as_bytes(), ());
    let logs = parser.take(Sequel::End);
    assert!(logs[0].body == text.trim_end() && logs[1].body == text[..16 << 10]);
    assert_eq!((logs.len(), level(&logs[0])), (2, "ERROR"));
}

#[test]
fn journalds_priority_is_the_level_whatever_its_message_is_called() {
    for priority in ["3", "\"3\""] {
        let rest = r#""host":"web","message":"closed","timestamp":"2027-01-01T04:00:00Z""#;
        let signed = format!(r#"{{"PRIORITY":{priority},"_BOOT_ID":"0f3c",{rest}}}"#);
        assert_eq!(level(&load(&[signed]).0[0]), "ERROR");
        let other = format!(r#"{{"PRIORITY":{priority},{rest}}}"#);
        assert_eq!(level(&load(&[other]).0[0]), "");
    }
}
