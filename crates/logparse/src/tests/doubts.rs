//! Lines that two different programs could have written, and the reading that they get.

use super::*;

/// A listing that the program printed, or a log whose clock was wrong for a moment.
#[test]
fn a_time_in_the_layout_of_a_file_without_levels_is_obeyed() {
    check(
        &[
            ("03:00:00", "2027-01-01 04:00:00 listing"),
            ("2026-12-20 09:00:00", "2026-12-20 10:00:00 a.txt"),
            ("03:00:01", "2027-01-01 04:00:01 done"),
        ],
        0,
    );
}

/// A second log, or dates that the first one's program printed.
#[test]
fn lines_that_may_be_quoted_are_kept_at_the_time_before_them_and_counted() {
    let outer = [("03:00:00 INFO", "2027-01-01 04:00:00 INFO up"); 9];
    let expired = [("03:00:00", "2026/10/01 04:00:00 listening")];
    check(&[&outer[..1], &expired].concat(), 1);
    let of_another_day = [("03:00:00", "2026/12/20 04:00:00 listening"); 9];
    check(&[outer, of_another_day, outer].concat(), 9);
    let late = [("03:00:00", "2027/01/01 03:53:00 listening")];
    check(&[&outer[..], &late, &outer].concat(), 1);
}

/// pino's warning, or an error of Python's that is logged by its number.
#[test]
fn a_level_that_pino_could_have_written_is_pinos_and_keeps_its_number() {
    let (logs, _) = load(&[r#"{"level":40,"time":"2027-01-01 04:00:00","msg":"failed"}"#]);
    assert_eq!(level(&logs[0]), "WARN");
    assert!(attributes(&logs[0]).starts_with("level=40"));
}

/// A day over twelve would show the order of the numbers, if it were sure to be the log's own.
#[test]
fn dates_whose_order_is_not_given_are_counted_as_unread() {
    let (logs, unread) = load(&["31/12/2026 11:00:00 INFO a", "01/01/2027 11:00:00 INFO b"]);
    assert!(logs.iter().all(|it| it.time.is_none()) && unread == 2);
}

#[test]
fn a_quoted_date_does_not_set_the_order_of_a_files_dates() {
    let lines = [
        "01/10/2027 00:42:10 ERROR bad row\n",
        "25/12/2026 10:00:00;4711;paid\n",
    ];
    let mut parser = parser_in("+00:00");
    parser.look_ahead(lines.iter(), 0);
    lines.iter().for_each(|it| parser.push(it.as_bytes(), ()));
    assert_eq!(parser.take(Sequel::End)[0].time, None);
}
