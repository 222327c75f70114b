//! A line that becomes several records, or is stored as text, keeps its origin.

use super::*;
use crate::{LINE_BYTES_MAX, Message, pieces};

fn origins(text: &str) -> Vec<(Option<String>, Option<String>)> {
    let mut parser = parser_in("+01:00");
    pieces(text.as_bytes()).for_each(|it| parser.push(it, ()));
    let logs = parser.take(Sequel::End);
    let lines = logs.iter().flat_map(|it| it.body.lines());
    assert!(String::from_iter(lines) == text.replace('\n', ""));
    Vec::from_iter((logs.into_iter()).map(|it| (it.content.service, it.content.host)))
}

#[test]
fn each_piece_of_a_long_object_has_its_service_and_its_host() {
    let (origin, billing) = (
        r#""service":"billing","host":"web""#,
        (Some("billing".into()), Some("web".into())),
    );
    for pieces in [2, 3, 20] {
        let long = format!(r#""msg":"{}""#, "x".repeat((pieces - 1) * LINE_BYTES_MAX));
        let lines = [
            format!("{{{origin},{long}}}"),
            format!("{{{long},{origin}}}"),
        ];
        for line in &lines[..if pieces < 20 { 2 } else { 1 }] {
            let mut expected = vec![billing.clone(); pieces];
            expected.extend(vec![(None, None); 2]);
            let text = "y".repeat(LINE_BYTES_MAX + 1);
            assert_eq!(origins(&format!("{line}\n{text}\n")), expected);
            let calendar = Calendar {
                zone: crate::TimeZone::UTC,
                date_order: None,
                written: None,
            };
            assert_eq!(Message::read(line, calendar).content.service, billing.0);
        }
    }
}

#[test]
fn the_parts_of_two_services_lines_are_not_joined() {
    let line = |service: &str, log: String| {
        let time = "2027-01-01T04:00:00Z";
        format!(r#"{{"log":"{log}","stream":"stdout","service":"{service}","time":"{time}"}}"#)
    };
    let (logs, _) = load(&[
        line("search", "x".repeat(16 << 10)),
        line("billing", r"secret\n".into()),
    ]);
    let billings = logs.iter().find(|it| it.body.contains("secret")).unwrap();
    assert_eq!(billings.content.service.as_deref(), Some("billing"));
}

#[test]
fn an_object_within_the_limit_is_read_whole_with_or_without_a_line_break() {
    for (bytes, end) in [(150_000, ""), (150_000, "\n"), (LINE_BYTES_MAX, "\n")] {
        let start = r#"{"msg":"failed","order":17,"response":""#;
        let text = format!("{start}{}\"}}{end}", "x".repeat(bytes - start.len() - 2));
        let mut parser = parser_in("+01:00");
        pieces(text.as_bytes()).for_each(|it| parser.push(it, ()));
        let logs = parser.take(Sequel::End);
        assert!(logs.len() == 1 && logs[0].body == "failed", "{bytes}");
        assert!(attributes(&logs[0]).starts_with("order=17 "));
    }
}
