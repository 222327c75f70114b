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

/// The same text ends with a date that the first log's program printed.
#[test]
#[should_panic(expected = "it has the time that it states")]
fn known_issue_an_expired_line_after_another_log_in_one_stream_gets_a_borrowed_time() {
    let (logs, _) = load(&[
        "2027-01-01 04:00:00 INFO up",
        "2026/10/01 04:00:00 listening",
    ]);
    assert!(
        time(&logs[1].0).starts_with("2026-10-01"),
        "it has the time that it states"
    );
}

/// The same text has a listing that the first log's program printed.
#[test]
#[should_panic(expected = "it has the time that it states")]
fn known_issue_another_days_log_without_levels_between_two_others_gets_borrowed_times() {
    let outer = ["2027-01-01 04:00:00 INFO up"; 9];
    let (logs, _) = load(&[outer, ["2026/12/20 04:00:00 listening"; 9], outer].concat());
    let time = time(&logs[9].0);
    assert!(time.starts_with("2026"), "it has the time that it states");
}

fn with_late_line(line: &str) -> String {
    let outer = ["2027-01-01 04:00:00 INFO up"; 9];
    time(&load(&[&outer[..], &[line], &outer].concat()).0[9].0)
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

/// The same text is a date that the line before it quotes.
#[test]
#[should_panic(expected = "it has the time that it states")]
fn known_issue_a_lone_late_line_without_a_level_gets_a_borrowed_time() {
    let time = with_late_line("2027/01/01 03:53:00 listening");
    assert!(time == "02:53:00", "it has the time that it states");
}

/// Whether `next` borrows the time of a pipe's `first` line, if it comes after a pause that ends `later`.
fn borrows_after_a_pause(first: &str, next: &str, later: fn() -> DateTime<Utc>) -> bool {
    let calendar = Calendar {
        zone: "+01:00".parse().unwrap(),
        written: None,
    };
    let age_max = Duration::from_secs(30 * 86_400);
    let mut encoder = Encoder::new("shop".into(), None, calendar, age_max, None);
    encoder.now = || WRITTEN.parse().unwrap();
    let [first, next] = [first, next].map(|line| {
        encoder.push(format!("{line}\n").as_bytes());
        let request = encoder.take_request(Sequel::Pause).0;
        encoder.now = later;
        let request = ExportLogsServiceRequest::decode(&*request).unwrap();
        request.resource_logs[0].scope_logs[0].log_records[0].time_unix_nano
    });
    assert!(first > 0);
    next > 0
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
