//! Bytes that are no text.

use super::*;

fn logs_of(text: &[u8]) -> Vec<Log> {
    let mut parser = parser_in("UTC");
    crate::pieces(text).for_each(|it| parser.push(it, ()));
    parser.take(Sequel::End)
}

#[test]
fn letters_of_a_code_page_are_kept_as_escapes() {
    let logs = logs_of(b"INFO J\xf6rg\n{\"msg\":\"J\xfcrg\",\"city\":\"K\xf6ln\"}\n");
    assert_eq!(logs[0].body, r"INFO J\xf6rg");
    assert_eq!(logs[1].body, r"J\xfcrg");
    assert_eq!(attributes(&logs[1]), r"city=K\xf6ln");
}

#[test]
fn a_line_after_a_hole_is_whole_wherever_the_hole_ends() {
    let line = r#"{"level":"error","msg":"declined"}"#;
    let bodies = |hole: usize, text: &str| {
        let logs = logs_of(("\0".repeat(hole) + text).as_bytes());
        logs.into_iter().map(|it| it.body).collect_vec()
    };
    for hole in (0..40).map(|it| 2 * crate::LINE_BYTES_MAX - it) {
        assert_eq!(bodies(hole, &format!("{line}\nup\n")), ["declined", "up"]);
        assert_eq!(bodies(hole, line), ["declined"]);
    }
    let long = "x".repeat(crate::LINE_BYTES_MAX + 5);
    assert_eq!(bodies(10, &long), [&long[15..], &long[..15]]);
}
