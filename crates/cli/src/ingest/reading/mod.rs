//! What `logparse` makes of lines. `layouts.txt` has a line of each common logger and server.

mod mixtures;

use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use itertools::Itertools;
use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, any_value::Value},
    logs::v1::LogRecord,
};
use proptest::prelude::*;
use prost::Message;
use stratum_logparse::{Calendar, json::Objects, layout::Sequel};
use stratum_model::Level;

use crate::ingest::request::Encoder;

const WRITTEN: &str = "2027-01-02T00:00:00Z";

/// The logs in the order of the request, each with its host, and the count of unread times. The node
/// accepts the 30 days before the file was written.
fn load(lines: &[impl AsRef<str>]) -> (Vec<(LogRecord, String)>, u64) {
    load_before(Sequel::End, lines)
}

fn load_before(sequel: Sequel, lines: &[impl AsRef<str>]) -> (Vec<(LogRecord, String)>, u64) {
    let now: DateTime<Utc> = WRITTEN.parse().unwrap();
    let calendar = Calendar {
        zone: "+01:00".parse().unwrap(),
        written: Some(now),
    };
    let age_max = Duration::from_secs(30 * 86_400);
    let mut encoder = Encoder::new("shop".into(), None, calendar, age_max, None);
    encoder.now = || WRITTEN.parse().unwrap();
    for line in lines {
        encoder.push(format!("{}\n", line.as_ref()).as_bytes());
    }
    let request = ExportLogsServiceRequest::decode(&*encoder.take_request(sequel).0).unwrap();
    let logs = request.resource_logs.into_iter().flat_map(|mut group| {
        let host = group
            .resource
            .unwrap()
            .attributes
            .get(1)
            .map(|it| text(&it.value));
        let logs = group.scope_logs.remove(0).log_records.into_iter();
        logs.map(move |log| (log, host.clone().unwrap_or_default()))
    });
    (logs.collect(), encoder.unread_times())
}

fn text(value: &Option<AnyValue>) -> String {
    match value.clone().unwrap().value.unwrap() {
        Value::StringValue(text) => text,
        Value::IntValue(number) => number.to_string(),
        other => format!("{other:?}"),
    }
}

fn time(log: &LogRecord) -> String {
    let time = DateTime::from_timestamp_nanos(log.time_unix_nano as i64)
        .naive_utc()
        .to_string();
    time.replace("2027-01-01 ", "")
        .replace("1970-01-01 00:00:00", "")
}

fn level(log: &LogRecord) -> &'static str {
    Level::from_text(&log.severity_text).map_or("", Level::name)
}

/// Each line with its time, to the second, and its level.
fn check(lines: &[(&str, &str)], unread_times: u64) {
    let (logs, unread) = load(&lines.iter().map(|it| it.1).collect_vec());
    let read = logs.iter().map(|(log, _)| {
        let time = time(log);
        format!("{} {}", time.split('.').next().unwrap(), level(log))
            .trim()
            .to_owned()
    });
    assert_eq!(
        read.collect_vec(),
        lines.iter().map(|it| it.0).collect_vec()
    );
    assert_eq!(unread, unread_times);
}

#[test]
fn the_common_layouts_are_read_rightly() {
    let rows = include_str!("layouts.txt").lines();
    let mut mistakes = Vec::new();
    for row in rows.filter(|it| !it.is_empty() && !it.starts_with('#')) {
        let cells = row.split('¦').collect_vec();
        let line = cells[3][1..]
            .trim_end()
            .replace(r"\e", "\x1b")
            .replace(r"\t", "\t");
        for line in [format!("\x1b[1;32m{line}\x1b(B\x1b[m"), line]
            .iter()
            .skip(usize::from(cells.len() > 4))
        {
            let message = cells.get(4).map_or(&**line, |it| it.trim());
            for count in [1, 3] {
                let (logs, unread) = load(&vec![line; count]);
                let log = &logs[0].0;
                let read = (
                    time(log) + if unread > 0 { "?" } else { "" },
                    level(log),
                    text(&log.body),
                );
                if read != (cells[1].trim().into(), cells[2].trim(), message.into()) {
                    mistakes.push(format!("{row}\n    is {:?} {:?}", read.0, read.1));
                }
            }
        }
    }
    assert!(
        mistakes.is_empty(),
        "{}",
        mistakes.iter().dedup().join("\n")
    );
}

#[test]
fn a_long_header_cuts_off_no_zone_and_no_level() {
    for length in 90..140 {
        let line = format!(
            "[{}] 2027-01-01 04:00:00 +05:30 [main] ERRORS ",
            "x".repeat(length)
        );
        check(&[("2026-12-31 22:30:00", &line)], 0);
        check(
            &[(
                "2026-12-31 22:30:00 ERROR",
                &line.replace("ERRORS", "ERROR"),
            )],
            0,
        );
    }
}

#[test]
fn a_number_or_a_date_of_the_message_is_not_the_time() {
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 backup started"),
            ("03:00:00", "1073741824 bytes (1.1 GB, 1.0 GiB) copied"),
            ("03:00:00", "1798780000 bytes (1.8 GB, 1.7 GiB) copied"),
            ("03:00:00 ERROR", "ERROR upload failed"),
            ("03:00:00", "7 | 2027-01-01 09:00:00 | paid"),
            ("03:00:00", "2019/05/05 10:00:00,ann"),
            ("03:00:00", "2026/12/20 10:00:00,bob"),
            ("03:00:01", "2027-01-01 04:00:01 +1000 points"),
            ("03:00:02", "2027-01-01 04:00:02 backup ended"),
        ],
        5,
    );
    check(
        &[
            ("INFO", "INFO started"),
            ("INFO", "INFO 2026-12-20 10:00:00 is past"),
            ("WARN", "WARN slow"),
        ],
        1,
    );
}

#[test]
fn a_listing_or_a_result_that_a_program_prints_is_no_header() {
    check(
        &[
            (
                "03:00:00 INFO",
                "2027-01-01 04:00:00 INFO listing the bucket",
            ),
            ("03:00:00", "2019-05-05 10:00:00    4096 a.txt"),
            ("03:00:00", "2026-12-20 10:00:00    4096 b.txt"),
            ("03:00:01", "2027-01-01 04:00:01 listed"),
            ("03:00:02 INFO", "2027-01-01 04:00:02 INFO done"),
        ],
        2,
    );
    check(
        &[
            ("", "listing"),
            ("", "2019-05-05 10:00:00 4096 a.txt"),
            ("ERROR", "ERROR upload failed"),
        ],
        1,
    );
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 checking"),
            ("03:00:01", "2027-01-01 04:00:01 result: ERROR"),
            ("03:00:02", "2027-01-01 04:00:02 done"),
        ],
        0,
    );
    let birthday = r#"{"level":"info","date":"2019-05-05 10:00:00"}"#;
    check(&[("INFO", r#"{"level":"info"}"#), ("INFO", birthday)], 1);
}

#[test]
fn a_listing_in_the_layout_of_a_file_without_levels_is_known_by_its_column_of_sizes() {
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 listing"),
            ("03:00:00", "2026-12-20 10:00:00 4096 a.txt"),
            ("03:00:00", "2019-05-05 10:00:00 1.5 KiB b.txt"),
            ("03:00:01", "2027-01-01 04:00:01 2 files are listed"),
            ("03:00:02", "2027-01-01 04:00:02 done"),
        ],
        2,
    );
}

#[test]
fn a_date_that_a_message_quotes_moves_no_line() {
    for quoted in [
        "Date: Thu, 31 Dec 2026 18:00:10 GMT",
        "timestamp: 2027-01-01T22:10:00Z",
        "2027-01-01 01:20:00 order A is unpaid",
    ] {
        check(
            &[
                ("03:00:00 INFO", "2027-01-01 04:00:00,123 INFO got:"),
                ("03:00:00", quoted),
                ("03:00:00", "and more"),
                ("03:00:01 INFO", "2027-01-01 04:00:01,123 INFO up"),
            ],
            1,
        );
    }
}

#[test]
fn a_listing_stays_in_place_wherever_it_lies() {
    let log = |count| vec!["2027-01-01 04:00:00,123 INFO up".to_owned(); count];
    let listing = |count| {
        let line = |n| format!("2026-10-01 04:{:02}:{:02} logged in", n / 60, n % 60);
        (0..count).map(line).collect_vec()
    };
    let often = vec![[log(10), listing(5)].concat(); 200].concat();
    for (lines, sequel) in [
        ([log(505), listing(10), log(9)].concat(), Sequel::End),
        ([log(100), listing(1600), log(9)].concat(), Sequel::End),
        ([often, log(1)].concat(), Sequel::End),
        ([log(9), listing(9)].concat(), Sequel::Pause),
    ] {
        let (logs, _) = load_before(sequel, &lines);
        let in_place = logs.iter().filter(|it| time(&it.0).starts_with("03:00"));
        assert_eq!(in_place.count(), lines.len());
    }
    for count in [9, 600, 3000] {
        let (logs, unread) = load(&[log(505), listing(count)].concat());
        assert_eq!((logs.len(), unread), (505 + count, 0), "it is a second log");
    }
}

#[test]
fn one_quoted_date_gives_its_time_to_no_other_line() {
    let alert = r#"{"severity":"critical","timestamp":"2026-10-01T04:00:00Z"}"#;
    for (usual, expected) in [
        ("INFO:root:served", ""),
        (r#"{"level":"info"}"#, ""),
        ("2027-01-01 04:00:00 INFO served", "03:00:00"),
    ] {
        for odd in [
            alert,
            r#"{"level":"info","date":"2026-12-20T04:00:00Z"}"#,
            "Date: Sun, 20 Dec 2026 04:00:00 GMT",
            "2026/12/20 04:00:00 1234 file.txt",
        ] {
            let (logs, unread) = load(&[&[usual; 9][..], &[odd], &[usual; 600]].concat());
            let times = logs
                .iter()
                .map(|it| time(&it.0).split('.').next().unwrap().to_owned());
            assert_eq!(
                (times.dedup().join(" "), unread),
                (expected.into(), 1),
                "{odd}"
            );
        }
    }
    let recent = ("03:00:00 ERROR", "2027-01-01 04:00:00 ERROR down");
    check(&[&[("INFO", "INFO: GET /"); 9][..], &[recent]].concat(), 0);
}

#[test]
fn a_message_may_begin_as_a_zone_does() {
    let plain = ("03:00:00", "2027-01-01 04:00:00 served");
    for message in ["MSK broker is up", "EST 5 min left", "-10", "+1000"] {
        let line = format!("2027-01-01 04:00:01 {message}");
        check(&[plain, plain, ("03:00:01", &line)], 0);
    }
    check(
        &[plain, plain, ("03:00:01", "2027-01-01 06:00:01 MSK up")],
        0,
    );
}

#[test]
fn a_whole_float_keeps_its_digits() {
    let (logs, _) = load(&[r#"{"a":2.0,"b":1e+16,"c":1e-7}"#]);
    let values = logs[0].0.attributes.iter().map(|it| text(&it.value));
    assert_eq!(values.collect_vec(), ["2.0", "1e+16", "1e-7"]);
}

#[test]
fn messages_that_begin_with_numbers_keep_their_times_before_an_older_generation() {
    check(
        &[
            ("2026-12-28 03:00:00", "2026-12-28 04:00:00 started"),
            ("2026-12-30 03:00:00", "2026-12-30 04:00:00 6 jobs are done"),
            ("2026-12-20 03:00:00", "2026-12-20 04:00:00 started"),
        ],
        0,
    );
}

/// The same text is a log whose clock was wrong for a moment.
#[test]
#[should_panic(expected = "it has the time of the line before")]
fn known_issue_a_listing_in_the_layout_of_a_file_without_levels_is_taken_for_logs() {
    let (logs, _) = load(&[
        "2027-01-01 04:00:00 listing",
        "2026-12-20 10:00:00 a.txt",
        "2027-01-01 04:00:01 done",
    ]);
    assert!(
        time(&logs[1].0).starts_with("03:00"),
        "it has the time of the line before"
    );
}

/// pino writes the same bytes for a warning.
#[test]
#[should_panic(expected = "it is no warning")]
fn known_issue_a_level_of_pythons_in_a_line_that_pino_could_have_written_is_one_too_low() {
    let (logs, _) = load(&[r#"{"level":40,"time":"2027-01-01 04:00:00","msg":"failed"}"#]);
    assert_ne!(level(&logs[0].0), "WARN", "it is no warning");
}

#[test]
fn a_time_after_a_level_counts_among_more_lines_that_have_none() {
    let untimed = [("INFO", "INFO: GET /"); 3];
    for timed in [
        &[("23:00:00 ERROR", "ERROR 2027-01-01T23:00:00Z failed")][..],
        &[(
            "2026-12-20 03:00:00 ERROR",
            "ERROR 2026-12-20 04:00:00,123 failed",
        )],
        &[
            (
                "2026-12-20 03:00:00 ERROR",
                "ERROR 2026-12-20 04:00:00 failed",
            ),
            ("2026-12-21 03:00:00 WARN", "WARN 2026-12-21 04:00:00 slow"),
        ],
    ] {
        check(&[&untimed, timed].concat(), 0);
    }
}

#[test]
fn a_field_that_is_the_same_in_all_lines_is_no_level_beside_one_that_differs() {
    check(
        &[
            ("03:00:00 INFO", "2027-01-01 04:00:00 [ERROR] INFO sent"),
            ("03:00:01 WARN", "2027-01-01 04:00:01 [ERROR] WARN slow"),
        ],
        0,
    );
}

#[test]
fn an_empty_field_before_the_time_makes_no_other_layout() {
    check(
        &[
            ("03:00:00", "::1 | ann | 2027-01-01 04:00:00 | GET"),
            ("03:00:01", "::1 | - | 2027-01-01 04:00:01 | GET"),
            ("03:00:02", "::1 | bob | 2027-01-01 04:00:02 | GET"),
        ],
        0,
    );
}

#[test]
fn a_file_may_have_only_errors() {
    for (layout, expected) in [
        (
            "2027-01-01 04:00:00 MainProcess MainThread root ERROR no {}",
            "ERROR",
        ),
        (
            "2027-01-01 04:00:00 shop pay cart ERROR {} is down",
            "ERROR",
        ),
        ("2027-01-01 04:00:00 *ERROR* [main] no {}", "ERROR"),
        (r#""2027-01-01 04:00:00","shop","ERROR","no {}""#, "ERROR"),
        ("2027-01-01 04:00:00 retrying after ERROR from the {}", ""),
        ("2027-01-01 04:00:00 [ERROR-reporter] {} is up", ""),
    ] {
        let (logs, _) = load(&["bank", "disk"].map(|it| layout.replace("{}", it)));
        assert_eq!(level(&logs[0].0), expected, "{layout}");
    }
}

#[test]
fn generations_may_come_newest_first() {
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 up"),
            ("2026-12-20 03:00:00", "2026-12-20 04:00:00 up"),
            (
                "2026-12-24 03:00:00 ERROR",
                "2026-12-24 04:00:00 ERROR down",
            ),
        ],
        0,
    );
}

#[test]
fn a_rare_level_does_not_put_the_other_times_in_doubt() {
    let old = ("2026-10-01 03:00:00", "2026-10-01 04:00:00 saved");
    let recent = ("2026-12-20 03:00:00", "2026-12-20 04:00:00 saved");
    let error = ("03:00:00 ERROR", "2027-01-01 04:00:00 ERROR not saved");
    check(&[old, recent, error], 0);
    check(&[recent, error, old], 0);
}

#[test]
fn a_file_may_show_its_levels_wherever_they_stand() {
    for layout in [
        "2027-01-01 04:00:00 MainProcess MainThread root {} paid",
        "2027-01-01 04:00:00 *{}* [main] paid",
        "2027-01-01 04:00:00 [{} shop] paid",
        "2027-01-01 04:00:00 the order is paid level={}",
        r#""2027-01-01 04:00:00","shop","{}","paid""#,
    ] {
        for other in ["INFO", "WARN"] {
            let lines = [other, "ERROR"].map(|it| layout.replace("{}", it));
            let (logs, _) = load(&lines);
            assert_eq!([level(&logs[0].0), level(&logs[1].0)], [other, "ERROR"]);
        }
    }
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 GET /logs?level=INFO"),
            ("03:00:01", "2027-01-01 04:00:01 GET /logs/ERROR"),
            ("03:00:02", "2027-01-01 04:00:02 the level is now INFO"),
        ],
        0,
    );
    check(&[("", "Shop 1.2"), ("", "(C) 2019 Acme")], 0);
}

#[test]
fn a_stated_time_needs_no_majority() {
    check(
        &[
            ("03:00:00", "\u{feff}2027-01-01 04:00:00 up"),
            ("03:00:01", "\r2027-01-01 04:00:01 up"),
            ("03:00:02", "2027-01-01 05:00:02 +0200 up"),
            ("03:00:02 INFO", "INFO: GET /"),
            ("03:00:02 INFO", "INFO: GET /"),
            ("03:00:03 WARN", "level=warn ts=2027-01-01T03:00:03Z msg=up"),
        ],
        0,
    );
}

#[test]
fn a_nested_member_may_name_the_service() {
    let calendar = Calendar {
        zone: "+00:00".parse().unwrap(),
        written: None,
    };
    let line = r#"{"msg":"no","service":{"name":"pay"}}"#;
    let (_, content) = Objects::default().read(line, calendar).unwrap();
    assert_eq!(content.service.as_deref(), Some("pay"));
    assert_eq!(content.attributes, []);
}

#[test]
fn an_old_file_keeps_its_times_in_any_layout() {
    check(
        &[
            ("2019-05-05 10:00:00", "2019-05-05 10:00:00Z starting"),
            ("2019-05-05 10:00:01 INFO", "2019-05-05 10:00:01Z INFO up"),
            ("2019-05-05 10:00:02", "2019/05/05 10:00:02Z listening"),
        ],
        0,
    );
}

#[test]
fn a_file_may_show_a_layout_that_one_line_cannot() {
    check(
        &[
            ("", "started"),
            ("04:00:01", "1798776001 b"),
            ("04:00:00", "1798776000 a"),
        ],
        0,
    );
    check(
        &[
            ("03:00:00 ERROR", "2027-01-01 04:00:00 error no bank"),
            ("03:00:01 INFO", "2027-01-01 04:00:01 info paid"),
        ],
        0,
    );
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 paid"),
            ("03:00:01", "2027-01-01 04:00:01 got ERROR from the bank"),
            ("03:00:02", "2027-01-01 04:00:02 paid again"),
        ],
        0,
    );
    check(
        &[
            ("03:00:00 INFO", "2027-01-01 04:00:00 [main] INFO paid"),
            ("03:00:01 INFO", "2027-01-01 04:00:01 [ERROR] INFO sent"),
        ],
        0,
    );
}

#[test]
fn programs_may_share_a_file_or_follow_each_other() {
    check(
        &[
            (
                "04:00:00",
                r#"::1 - - [01/Jan/2027:04:00:00 +0000] "GET /""#,
            ),
            ("03:00:01", "2027/01/01 04:00:01 listening"),
            ("04:00:02", r#"{"time":"2027-01-01T04:00:02Z"}"#),
            (
                "04:00:03",
                r#"::1 - - [01/Jan/2027:04:00:03 +0000] "GET /""#,
            ),
            ("2026-12-20 03:00:00", "Dec 20 04:00:00 web-1 cron: a"),
            ("2026-12-20 03:00:01", "Dec 20 04:00:01 web-1 cron: b"),
            ("2026-12-20 03:00:02", "Dec 20 04:00:02 web-1 cron: c"),
        ],
        0,
    );
}

#[test]
fn a_stated_time_is_kept_though_the_node_will_refuse_it() {
    for line in [
        "2019-05-05 10:00:00Z up",
        "1557050400.000 up",
        r#"{"ts":1557050400}"#,
    ] {
        check(&[("2019-05-05 10:00:00", line)], 0);
    }
}

#[test]
fn a_member_stays_unless_the_row_has_it_exactly() {
    let check = |line: &str, expected: &str| {
        let (log, host) = load(&[line, line]).0.remove(0);
        let attributes = log
            .attributes
            .iter()
            .map(|it| format!("{}={}", it.key, text(&it.value)));
        let all = [log.severity_text.clone(), host]
            .into_iter()
            .chain(attributes);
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
        logs[1].0.attributes.len(),
        1,
        "the second is a nanosecond off"
    );
}

#[test]
fn lines_of_one_time_keep_their_order_though_others_come_between() {
    let start: DateTime<Utc> = WRITTEN.parse().unwrap();
    let seconds = (0..2000).map(|number| number % 7);
    let lines = seconds.map(|it| format!("{:?} up", start - TimeDelta::seconds(it)));
    let (logs, _) = load(&lines.collect_vec());
    for (number, (log, _)) in logs.iter().enumerate() {
        assert_eq!(log.time_unix_nano % 1_000_000_000, number as u64 / 7);
    }
}

#[test]
fn lines_without_times_are_sent_in_their_order() {
    let lines = (0..10).map(|it| format!(r#"{{"host":"web-{}","msg":"{it}"}}"#, it % 2));
    let (logs, _) = load(&lines.collect_vec());
    assert_eq!(
        logs.iter().map(|it| text(&it.0.body)).join(""),
        "0123456789"
    );
}

proptest! {
    #[test]
    fn any_line_becomes_a_log_and_keeps_its_text(
        lines in prop::collection::vec(
            r#"x?(2027-01-01|Jan|Fri,?|04:00:00|E0101|1798776000|ERROR|info|level|time|UTC|PM|02|7|é|订|\x1b|stdout F|[-+ \t\[\]()<>|:,./="\\]){0,14}!"#,
            1..6,
        )
    ) {
        let bodies = load(&lines).0.into_iter().map(|it| text(&it.0.body));
        prop_assert_eq!(bodies.collect_vec(), lines);
    }
}
