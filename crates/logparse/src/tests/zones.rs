//! Times that state no zone.

use super::*;

/// Each line with its time in UTC.
fn check_in(zone: &str, lines: &[(&str, &str)]) {
    let mut parser = parser_in(zone);
    for (_, line) in lines {
        parser.push(format!("{line} INFO up\n").as_bytes(), ());
    }
    let times = parser.take(Sequel::End).iter().map(time).collect_vec();
    assert_eq!(times, lines.iter().map(|it| it.0).collect_vec());
}

#[test]
fn a_line_may_name_its_place() {
    check_in(
        "+01:00",
        &[
            (
                "2026-07-01 08:00:00",
                "[01-Jul-2026 04:00:00 America/New_York]",
            ),
            ("09:00:00", "[01-Jan-2027 04:00:00 America/New_York]"),
            ("09:30:00", "[01-Jan-2027 18:30:00 Asia/Tokyo]"),
        ],
    );
    check_in("+01:00", &[("03:00:00", "2027-01-01 04:00:00 Shop/Cart")]);
}

const REPEATED_HOUR: [(&str, &str); 5] = [
    (
        "2026-11-01 04:50:00",
        "[01-Nov-2026 00:50:00 America/New_York]",
    ),
    (
        "2026-11-01 05:10:00",
        "[01-Nov-2026 01:10:00 America/New_York]",
    ),
    (
        "2026-11-01 05:50:00",
        "[01-Nov-2026 01:50:00 America/New_York]",
    ),
    (
        "2026-11-01 06:10:00",
        "[01-Nov-2026 01:10:00 America/New_York]",
    ),
    (
        "2026-11-01 07:10:00",
        "[01-Nov-2026 02:10:00 America/New_York]",
    ),
];

#[test]
fn lines_that_name_their_place_have_both_passes_of_its_repeated_hour() {
    for zone in ["America/New_York", "+00:00", "Europe/Paris"] {
        check_in(zone, &REPEATED_HOUR);
    }
}

#[test]
fn a_name_with_two_meanings_has_that_of_the_place_which_bears_it() {
    let line = "2027-01-01 09:00:00 PST";
    check_in("Asia/Manila", &[("01:00:00", line)]);
    check_in("Asia/Singapore", &[("17:00:00", line)]);
}

#[test]
fn a_place_has_the_offset_of_each_lines_day() {
    check_in(
        "America/New_York",
        &[
            ("2026-03-08 06:59:00", "2026-03-08 01:59:00"),
            ("2026-03-08 07:00:30", "2026-03-08 02:00:30"),
            ("2026-03-08 07:01:00", "2026-03-08 03:01:00"),
            ("2026-07-01 16:00:00", "2026-07-01 12:00:00"),
            ("2026-07-01 17:00:00", "2026-07-01 12:00:00 CDT"),
            ("2026-12-01 17:00:00", "2026-12-01 12:00:00"),
            ("2026-12-01 18:00:00", "2026-12-01 18:00:00Z"),
        ],
    );
    check_in("Asia/Shanghai", &[("04:00:00", "2027-01-01 12:00:00 CST")]);
}

#[test]
fn the_repeated_hour_is_told_by_the_order_of_the_lines() {
    check_in(
        "America/New_York",
        &[
            ("2026-11-01 05:10:00", "2026-11-01 01:10:00"),
            ("2026-11-01 05:50:00", "2026-11-01 01:50:00"),
            ("2026-11-01 05:49:58", "2026-11-01 01:49:58"),
            ("2026-11-01 06:05:00", "2026-11-01 01:05:00"),
            ("2026-11-01 06:55:00", "2026-11-01 01:55:00"),
            ("2026-11-01 07:00:00", "2026-11-01 02:00:00"),
        ],
    );
}

#[test]
fn only_a_time_that_was_used_and_states_no_zone_is_reported() {
    for (line, is_local) in [
        ("2027-01-01 04:00:00 up", true),
        ("2027-01-01 04:00:00 IST up", true),
        (r#"{"time":"2027-01-01 04:00:00"}"#, true),
        ("2027-01-01T04:00:00Z up", false),
        ("1798776000.5 up", false),
        ("card expires on 2027-01-01 04:00:00", false),
    ] {
        let mut parser = parser_in("UTC");
        parser.push(line.as_bytes(), ());
        parser.take(Sequel::End);
        assert_eq!(parser.last_local_time().is_some(), is_local, "{line}");
    }
}

#[test]
fn a_file_that_begins_in_the_repeated_hour_is_dated_by_what_follows() {
    for (clocks, written, first) in [
        ("01:20:00 01:59:59 02:00:01", "23:00:00", "06:20:00"),
        ("01:20:00 01:30:00", "06:30:00", "06:20:00"),
        ("01:20:00 01:30:00", "05:30:00", "05:20:00"),
        ("01:20:00 01:30:00", "23:00:00", "05:20:00"),
        ("01:20:00 01:59:00 01:30:00", "06:30:00", "05:20:00"),
        ("01:20:00 09:00:00", "14:00:00", "05:20:00"),
    ] {
        let lines = || {
            clocks
                .split(' ')
                .map(|it| format!("2026-11-01 {it} INFO up\n"))
        };
        let written: DateTime<Utc> = format!("2026-11-01T{written}Z").parse().unwrap();
        let mut parser = parser_in("America/New_York");
        parser.look_ahead(lines(), written.timestamp_nanos_opt().unwrap());
        lines().for_each(|it| parser.push(it.as_bytes(), ()));
        let found = time(&parser.take(Sequel::End)[0]);
        assert_eq!(found, format!("2026-11-01 {first}"), "{clocks}");
    }
}

#[test]
fn the_afternoon_and_an_offset_are_read_however_they_are_spelt() {
    for line in [
        "2027-01-01 09:00:00 p.m.",
        "2027-01-01 09:00:00 p. m.",
        "2027-01-01 09:00:00 P.M. +01:00",
        "Fri Jan 01 15:00:00 2027 -0500",
        "Fri Jan 01 15:00:00 2027 EST",
        "2027-01-01 15:00:00 (UTC-05:00)",
        "2027-01-01 20:00:00 (GMT)",
    ] {
        check_in("+01:00", &[("20:00:00", line)]);
    }
    check_in("+01:00", &[("00:00:00", "2027-01-01 12:00:00 a.m. UTC")]);
}
