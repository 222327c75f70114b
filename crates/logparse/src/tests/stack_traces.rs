//! Stack traces become one log, however they are wrapped and wherever a reader stops.

use super::*;
use crate::LINE_BYTES_MAX;

/// For each source, the level and the text of each log.
fn sources() -> Vec<Vec<(String, String)>> {
    let text = include_str!("stack_traces.txt").replace(r"\t", "\t");
    let log = |it: &str| {
        let (level, text) = it.split_once(' ').unwrap();
        (level.replace('-', ""), text.trim_end().to_owned())
    };
    let sources = text.split("\n=== ").skip(1);
    (sources.map(|it| it.split("\n» ").skip(1).map(log).collect())).collect()
}

fn lines_of(logs: &[(String, String)]) -> Vec<&str> {
    logs.iter().flat_map(|it| it.1.lines()).collect()
}

#[test]
fn each_languages_stack_trace_is_one_log_with_a_level() {
    for logs in sources() {
        let read = |it: &Log| (level(it).to_owned(), it.body.clone());
        assert_eq!(
            load(&lines_of(&logs)).0.iter().map(read).collect_vec(),
            logs
        );
    }
}

#[test]
fn so_it_is_within_a_containers_lines() {
    let time = "2027-01-01T04:00:00Z";
    for logs in sources() {
        let lines = lines_of(&logs);
        let cri = lines.iter().map(|it| format!("{time} stderr F {it}"));
        let expected = logs.iter().map(|it| format!("{time} stderr F {}", it.1));
        let bodies =
            |lines: Vec<String>| load(&lines).0.into_iter().map(|it| it.body).collect_vec();
        assert_eq!(bodies(cri.collect()), expected.collect_vec());
        let docker = lines.iter().map(|it| {
            serde_json::json!({ "log": format!("{it}\n"), "stream": "stderr", "time": time })
                .to_string()
        });
        assert_eq!(
            bodies(docker.collect()),
            logs.iter().map(|it| &*it.1).collect_vec()
        );
    }
    let streams = [
        format!("{time} stdout F up"),
        format!("{time} stderr F \tat a()"),
    ];
    assert_eq!(load(&streams).0.len(), 2);
    assert_eq!(load(&[r#"{"msg":"up"}"#, "\tat a()"]).0.len(), 2);
}

/// The last line of each log, if the reader pauses after each line, and ends the log after `end`.
fn last_lines(lines: &[&str], end: Option<usize>) -> Vec<usize> {
    let calendar = Calendar {
        zone: crate::TimeZone::UTC,
        date_order: None,
        written: None,
    };
    let (mut parser, mut logs) = (Parser::new(calendar, Duration::MAX), Vec::new());
    for (number, line) in lines.iter().enumerate() {
        parser.push(format!("{line}\n").as_bytes(), number);
        if end == Some(number) {
            parser.end_log();
        }
        logs.extend(parser.take([Sequel::Lines, Sequel::Pause][number % 2]));
    }
    logs.extend(parser.take(Sequel::End));
    assert!(logs.iter().all(|it| it.body.len() <= LINE_BYTES_MAX));
    let stored = logs.iter().flat_map(|it| it.body.lines());
    let written = lines.iter().copied();
    assert!((stored.filter(|it| !it.is_empty())).eq(written.filter(|it| !it.is_empty())));
    let mut tags = Vec::new();
    for log in &logs {
        tags.push(log.tag);
        for line in &log.further_lines {
            assert!(log.body[line.start..].starts_with(lines[line.tag]));
            tags.push(line.tag);
        }
    }
    assert!(
        (0..lines.len())
            .filter(|it| !lines[*it].is_empty())
            .eq(tags)
    );
    let last_line = |it: &crate::Record<usize>| it.further_lines.last().map_or(it.tag, |it| it.tag);
    logs.iter().map(last_line).collect()
}

#[test]
fn to_end_a_log_early_moves_the_end_of_no_other() {
    let frame = format!("\tat {}()", "x".repeat(LINE_BYTES_MAX / 5));
    let long = vec![("".to_owned(), vec![frame; 12].join("\n"))];
    assert_eq!(last_lines(&lines_of(&long), None), [3, 7, 11]);
    assert_eq!(last_lines(&["\tat a()"; 10_002], None), [9_999, 10_001]);
    for logs in sources().into_iter().chain([long]) {
        let lines = lines_of(&logs);
        let whole = last_lines(&lines, None);
        for end in 0..lines.len() {
            let divided = last_lines(&lines, Some(end));
            assert!(
                whole.iter().all(|it| divided.contains(it)) && divided.len() <= whole.len() + 1
            );
        }
    }
}

#[test]
fn a_crash_after_a_pause_is_an_error_and_the_rest_of_a_divided_one_is_not() {
    let lines = [
        "WARNING slow",
        "Traceback (most recent call last):",
        "  File \"a.py\", line 1",
        "KeyError: 7",
    ];
    for (end, levels) in [(0, ["WARN", "ERROR"]), (1, ["WARN", ""])] {
        let mut parser = parser_in("+01:00");
        for (number, line) in lines.iter().enumerate() {
            parser.push(format!("{line}\n").as_bytes(), ());
            (number == end).then(|| parser.end_log());
        }
        assert_eq!(
            parser.take(Sequel::End).iter().map(level).collect_vec(),
            levels
        );
    }
}

#[test]
fn a_stack_trace_waits_only_with_a_half_line_of_its_own() {
    let time = "2027-01-01T04:00:00Z";
    for (prefix, half, waits) in [
        ("", "\ta", true),
        ("", "INFO Retrying... ", false),
        ("stderr F ", "stderr P \ta", true),
        ("stderr F ", "stdout P \ta", false),
        ("stderr F ", "stderr P Loading... ", false),
    ] {
        let (mut parser, is_cri) = (parser_in("+01:00"), !prefix.is_empty());
        let start = if is_cri {
            format!("{time} ")
        } else {
            String::new()
        };
        for line in ["ERROR failed", "\tat a()"] {
            parser.push(format!("{start}{prefix}{line}\n").as_bytes(), ());
        }
        is_cri.then(|| parser.push(format!("{start}{half}\n").as_bytes(), ()));
        let unfinished = (!is_cri).then_some(half.as_bytes());
        assert_eq!(parser.holds_uncut_log(unfinished), !waits, "{half}");
        parser.end_uncut_logs(unfinished);
        assert_eq!(parser.take(Sequel::Pause).is_empty(), waits, "{half}");
    }
}

#[test]
fn few_logs_wait_behind_an_open_one_though_the_clock_stands_still() {
    let mut parser = parser_in("+01:00");
    parser.push(b"2027-01-01T04:00:00Z stderr F WARN slow\n", ());
    (0..10_000).for_each(|_| parser.push(b"2027-01-01T04:00:00Z stdout F up\n", ()));
    assert_eq!(parser.lines(), 10_000);
}

#[test]
fn a_crash_is_an_error_though_each_of_its_lines_comes_after_a_pause() {
    for crash in include_str!("crashes.txt").split("\n=== ").skip(1) {
        let mut parser = parser_in("+01:00");
        for line in crash.lines().skip(1) {
            parser.push(format!("{line}\n").as_bytes(), ());
            parser.end_log();
        }
        let logs = parser.take(Sequel::End);
        assert!(
            logs[..2]
                .iter()
                .any(|it| ["ERROR", "FATAL"].contains(&level(it))),
            "{crash}"
        );
        assert!(logs[2..].iter().all(|it| level(it).is_empty()), "{crash}");
    }
}

const HANDLED: &str =
    "ERROR retrying\nTraceback (most recent call last):\n  File \"a.py\", line 1\nKeyError: 7";
const STACK_INFO: &str = "INFO slow\nStack (most recent call last):\n  File \"a.py\", line 1";
const GROUP: &str = "  + Exception Group Traceback (most recent call last):\n  |   File \"a.py\", line 5\n  | ExceptionGroup: unhandled";
const SYNTAX_ERROR: &str = "  File \"a.py\", line 1\n    pay(\nSyntaxError: never closed";

/// The level and the number of lines of each log.
fn shapes(logs: &[Log]) -> Vec<(&'static str, usize)> {
    Vec::from_iter(logs.iter().map(|it| (level(it), it.body.lines().count())))
}

#[test]
fn an_exception_group_is_no_part_of_the_stack_before_it() {
    for before in [HANDLED, STACK_INFO] {
        let (logs, _) = load(&before.lines().chain(GROUP.lines()).collect_vec());
        assert_eq!(shapes(&logs)[1..], [("ERROR", 3)], "{before}");
        assert!(logs[1].may_continue);
    }
    let cause = "\n\nDuring handling of the above exception, another exception occurred:\n";
    for before in ["ERROR failed".to_owned(), format!("{HANDLED}{cause}")] {
        let (logs, _) = load(&before.split('\n').chain(GROUP.lines()).collect_vec());
        assert_eq!(logs.len(), 1, "{before}");
    }
}

#[test]
fn a_crash_long_after_a_stack_is_not_its_rest() {
    let goroutine = "goroutine 7 [running]:\nmain.main()\n\t/app/shop.go:4 +0x28";
    for before in [HANDLED, STACK_INFO, goroutine] {
        for crash in [GROUP, SYNTAX_ERROR, goroutine] {
            let lines = [(4, before), (7, crash)].map(|(hour, text)| {
                (text.lines()).map(move |it| format!("2027-01-01T0{hour}:00:00Z stderr F {it}"))
            });
            let (logs, _) = load(&lines.into_iter().flatten().collect_vec());
            assert_eq!(shapes(&logs)[1..], [("ERROR", 3)], "{before}\n{crash}");
            assert!(logs[1].may_continue);
        }
    }
}

#[test]
fn neither_a_shippers_own_time_nor_an_older_line_of_another_writer_cuts_a_trace() {
    let line = |service: &str, second: u32, log: &str, (name, value): (&str, usize)| {
        let time = format!("2027-01-01T04:00:0{second}Z");
        serde_json::json!({ "log": log, "stream": "stderr", "time": time, "service": service, name: value })
            .to_string()
    };
    for name in ["ingestionTime", "observedTimestamp", "fileOffset", "offset"] {
        let lines = HANDLED.lines().enumerate();
        let mut lines = Vec::from_iter(lines.map(|it| line("shop", 5, it.1, (name, it.0))));
        assert_eq!(shapes(&load(&lines).0), [("ERROR", 4)], "{name}");
        lines.insert(2, line("search", 2, "INFO up", (name, 0)));
        assert_eq!(shapes(&load(&lines).0), [("ERROR", 4), ("INFO", 1)]);
    }
}

#[test]
fn known_issue_some_crashes_are_taken_for_the_rest_of_an_earlier_stack() {
    let mut parser = parser_in("+01:00");
    for text in [HANDLED, SYNTAX_ERROR] {
        (text.lines()).for_each(|it| parser.push(format!("{it}\n").as_bytes(), ()));
        parser.end_log();
    }
    assert_eq!(shapes(&parser.take(Sequel::End)), [("ERROR", 4), ("", 3)]);
}

#[test]
fn known_issue_a_later_line_of_another_writer_cuts_a_trace() {
    let lines = HANDLED.lines();
    let mut lines = Vec::from_iter(lines.map(|it| format!("2027-01-01T04:00:00Z stderr F {it}")));
    lines.insert(2, "2027-01-01T04:00:03Z stdout F INFO up".into());
    let expected = [("ERROR", 2), ("INFO", 1), ("", 2)];
    assert_eq!(shapes(&load(&lines).0), expected);
}

#[test]
fn a_trace_waits_wherever_a_line_at_its_margin_is_cut() {
    let go = "ERROR failed\ngoroutine 7 [running]:";
    let chain = "During handling of the above exception, another exception occurred:";
    for (before, line) in [
        ("ERROR failed\n\tat a()", "Caused by: java.io.IOException"),
        (HANDLED, chain),
        (HANDLED, "The above exception was the direct cause of"),
        (&format!("{HANDLED}\n{chain}"), "Traceback (most recent"),
        (go, "main.pay(0xc000012345, 0x2)"),
        (go, "created by main.main"),
        (go, "goroutine 8 [select]:"),
    ] {
        let mut parser = parser_in("+01:00");
        (before.lines()).for_each(|it| parser.push(format!("{it}\n").as_bytes(), ()));
        for half in (1..=line.len()).map(|it| &line[..it]) {
            assert!(!parser.holds_uncut_log(Some(half.as_bytes())), "{half}");
        }
        assert!(parser.holds_uncut_log(Some(b"Calling the bank... ")));
    }
}
