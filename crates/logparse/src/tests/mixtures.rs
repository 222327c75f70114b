//! Streams whose lines are not all of one log.

use super::*;

#[test]
fn a_second_log_in_one_stream_keeps_its_times() {
    let first = [("03:00:00 INFO", "2027-01-01 04:00:00 INFO up"); 9];
    for second in [
        &[
            ("2026-10-01 03:00:00", "2026/10/01 04:00:00 listening"),
            ("2026-10-01 03:00:01", "2026/10/01 04:00:01 serving"),
            ("2026-10-01 03:00:02", "2026/10/01 04:00:02 stopping"),
        ][..],
        &[("2026-12-20 03:00:00", "2026/12/20 04:00:00 listening")],
        &[
            ("01:00:00", "1798765200 listening"),
            ("01:00:01", "1798765201 serving"),
            ("01:00:02", "1798765202 stopping"),
        ],
    ] {
        check(&[&first, second].concat(), 0);
    }
}

fn with_late_line(line: &str) -> String {
    let outer = ["2027-01-01 04:00:00 INFO up"; 9];
    time(&load(&[&outer[..], &[line], &outer].concat()).0[9])
}

#[test]
fn a_lone_late_line_keeps_its_time_if_its_header_is_a_logs() {
    for line in [
        "2027/01/01 03:53:00 [error] no route",
        r#"::1 - - [01/Jan/2027:02:53:00 +0000] "GET / HTTP/1.1" 200 5"#,
        "Jan  1 03:53:00 web-1 cron[7]: ended",
        r#"{"time":"2027-01-01T02:53:00Z","level":"info","msg":"up"}"#,
    ] {
        assert_eq!(with_late_line(line), "02:53:00", "{line}");
    }
}

/// Whether `next` borrows the time of a pipe's `first` line, if it comes after a pause that ends `later`.
fn borrows_after_a_pause(first: &str, next: &str, later: fn() -> DateTime<Utc>) -> bool {
    let calendar = Calendar {
        zone: "+01:00".parse().unwrap(),
        date_order: None,
        written: None,
    };
    let mut parser = Parser::new(calendar, Duration::from_secs(30 * 86_400));
    parser.now = || WRITTEN.parse().unwrap();
    let [first, next] = [first, next].map(|line| {
        parser.push(format!("{line}\n").as_bytes(), ());
        parser.end_log();
        let logs = parser.take(Sequel::Pause);
        parser.now = later;
        logs[0].time
    });
    assert!(first.is_some());
    next.is_some()
}

#[test]
fn a_doubtful_time_of_a_pipes_first_line_is_not_lent_to_those_after_a_pause() {
    let (soon, json) = (|| WRITTEN.parse().unwrap(), r#"{"level":"info"}"#);
    for (first, next) in [
        (r#"{"level":"info","t":"2026-12-15T04:00:00Z"}"#, json),
        (r#"{"level":"info","Time":"2027-01-02T20:00:00Z"}"#, json),
        (r#"{"level":"info","date":"2026-12-15T04:00:00Z"}"#, json),
        ("INFO 2026-12-15 04:00:00 is the checkpoint", "INFO paid"),
        ("1797368006 bytes free", "paid"),
    ] {
        assert!(!borrows_after_a_pause(first, next, soon), "{first}");
    }
    for first in [
        "2026-12-15 04:00:00 ERROR down",
        "2026-10-15 04:00:00 ERROR down",
    ] {
        assert!(
            borrows_after_a_pause(first, "Caused by: x", soon),
            "{first}"
        );
    }
}

#[test]
fn a_time_that_has_expired_during_a_pause_is_lent_no_further() {
    let later = || "2027-01-20T00:00:00Z".parse().unwrap();
    let first = "2026-12-15 04:00:00 INFO up";
    assert!(!borrows_after_a_pause(first, "paid", later));
}
