//! What the parser makes of lines. `layouts.txt` has a line of each common logger and server.

mod bytes;
mod crashes;
mod doubts;
mod fields;
mod long_lines;
mod mixtures;
mod objects;
mod stack_traces;
mod traces;
mod zones;

use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use itertools::Itertools;
use proptest::prelude::*;
use serde_json::Value;
use stratum_model::Level;

use crate::{Calendar, Parser, Record, Sequel};

type Log = Record<()>;

const WRITTEN: &str = "2027-01-02T00:00:00Z";

/// The logs, and the count of unread times. The node accepts the 30 days before the file was written.
fn load(lines: &[impl AsRef<str>]) -> (Vec<Log>, u64) {
    load_before(Sequel::End, lines)
}

fn load_before(sequel: Sequel, lines: &[impl AsRef<str>]) -> (Vec<Log>, u64) {
    let mut parser = parser_in("+01:00");
    for line in lines {
        parser.push(format!("{}\n", line.as_ref()).as_bytes(), ());
    }
    parser.end_log();
    (parser.take(sequel), parser.unread_times())
}

fn parser_in(zone: &str) -> Parser<()> {
    let calendar = Calendar {
        zone: zone.parse().unwrap(),
        date_order: None,
        written: Some(WRITTEN.parse().unwrap()),
    };
    let mut parser = Parser::new(calendar, Duration::from_secs(30 * 86_400));
    parser.now = || WRITTEN.parse().unwrap();
    parser
}

/// As `key=value`.
fn attributes(log: &Log) -> String {
    let text = |it: &Value| it.as_str().map_or_else(|| it.to_string(), str::to_owned);
    let mut pairs = (log.content.attributes.iter()).map(|it| format!("{}={}", it.0, text(&it.1)));
    pairs.join(" ")
}

fn time(log: &Log) -> String {
    let time = log
        .time
        .map(|it| DateTime::from_timestamp_nanos(it).naive_utc().to_string());
    time.unwrap_or_default().replace("2027-01-01 ", "")
}

fn level(log: &Log) -> &'static str {
    (log.content.level_text.as_deref().and_then(Level::from_text)).map_or("", Level::name)
}

/// Each line with its time, to the second, and its level.
fn check(lines: &[(&str, &str)], unread_times: u64) {
    let (logs, unread) = load(&lines.iter().map(|it| it.1).collect_vec());
    let read = logs.iter().map(|log| {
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
                let mut parser = parser_in("+01:00");
                parser.joins_stack_traces = false;
                (0..count).for_each(|_| parser.push(format!("{line}\n").as_bytes(), ()));
                let (logs, unread) = (parser.take(Sequel::End), parser.unread_times());
                let log = &logs[0];
                let read = (
                    time(log) + if unread > 0 { "?" } else { "" },
                    level(log),
                    log.body.clone(),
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
        let in_place = logs.iter().filter(|it| time(it).starts_with("03:00"));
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
                .map(|it| time(it).split('.').next().unwrap().to_owned());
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
        assert_eq!(level(&logs[0]), expected, "{layout}");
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
            assert_eq!([level(&logs[0]), level(&logs[1])], [other, "ERROR"]);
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
fn lines_of_one_time_keep_their_order_though_others_come_between() {
    let start: DateTime<Utc> = WRITTEN.parse().unwrap();
    let seconds = (0..2000).map(|number| number % 7);
    let lines = seconds.map(|it| format!("{:?} up", start - TimeDelta::seconds(it)));
    let (logs, _) = load(&lines.collect_vec());
    for (number, log) in logs.iter().enumerate() {
        assert_eq!(log.time.unwrap() % 1_000_000_000, number as i64 / 7);
    }
}

proptest! {
    #[test]
    fn any_line_becomes_a_log_and_keeps_its_text(
        lines in prop::collection::vec(
            r#"x?(2027-01-01|Jan|Fri,?|04:00:00|E0101|1798776000|ERROR|info|level|time|UTC|PM|02|7|é|订|\x1b|stdout F|[-+ \t\[\]()<>|:,./="\\]){0,14}!"#,
            1..6,
        )
    ) {
        let bodies = load(&lines).0.into_iter().map(|it| it.body);
        prop_assert_eq!(bodies.collect_vec(), lines);
    }
}
