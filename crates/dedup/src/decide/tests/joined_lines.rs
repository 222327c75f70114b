//! Tries of one text whose releases join its lines differently.

use super::*;
use crate::SentLine;

/// `logs` are as in `a+b/INFO c!`: the names of the lines of each, its level, and whether it is rejected. All have one time.
/// Release 0.4 `names_only_last_lines`. Returns the lines that are stored.
fn send(store: &mut Store, logs: &str, names_only_last_lines: bool) -> String {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(b"key"));
    builder.require_certainty();
    let (mut accepted, mut rows) = (Vec::new(), Vec::new());
    for log in logs.split(' ') {
        let verdict = if log.ends_with('!') {
            Err(Rejection::Muted)
        } else {
            Ok(())
        };
        let (names, level) = log.trim_end_matches('!').split_once('/').unwrap();
        let names = names.split('+').map(|it| format!("line{it}")).collect_vec();
        let last = format!("{}@7/{level}", names[names.len() - 1]);
        let row = store.decode(&Request::parse(&last)).rows.remove(0);
        builder.add_log(&row.record.origin, &row.record.log, 7, verdict);
        let lines = names.iter().map(|name| SentLine {
            name: (names.len() > 1).then(|| name.clone()),
            may_continue: true,
            ..SentLine::default()
        });
        if !names_only_last_lines {
            builder.note_sent_lines(&lines.collect_vec(), Some(7), "");
        }
        if verdict.is_ok() {
            accepted.push(names);
            rows.push(row);
        }
    }
    let mut identity = builder.finish().unwrap();
    identity.note_rows(rows.iter().map(|it| (it.record.service(), it.record.level)));
    let flush = store.decide(vec![Try { identity, rows }]);
    assert!(store.commit(&flush));
    let is_new = |row: usize, line: usize| {
        let cut = (flush.selection.partly_stored.iter()).find(|it| it.row as usize == row);
        flush.is_kept(0, row) && cut.is_none_or(|it| !it.is_stored[line])
    };
    let lines = accepted
        .iter()
        .enumerate()
        .flat_map(|(row, names)| (names.iter().enumerate()).filter(move |it| is_new(row, it.0)));
    lines.map(|it| &it.1[4..]).collect()
}

#[test]
fn a_retry_stores_the_lines_that_were_rejected_however_it_joins_them() {
    for (first, is_of_0_4, retry, stored) in [
        ("a/INFO! b/ c/", false, "a+b+c/INFO", "a"),
        ("a/INFO b/! c/!", false, "a+b+c/INFO", "bc"),
        ("a+b/INFO c+d/DEBUG!", false, "a/INFO b+c/INFO d/INFO", "cd"),
        ("a+b+c/INFO", false, "a/DEBUG b+c/INFO", ""),
        ("a+b+c/INFO d/INFO", true, "a+b+c/DEBUG d/INFO", ""),
        ("a+b+c/INFO d/INFO", true, "a/INFO b+c/DEBUG d/INFO", ""),
        ("a/INFO b+c/DEBUG", true, "a+b+c/INFO", ""),
        (
            "a+b/DEBUG! c+d/INFO e/DEBUG!",
            true,
            "a+b/DEBUG c/INFO d/ e/DEBUG",
            "abe",
        ),
    ] {
        let mut store = Store::default();
        send(&mut store, first, is_of_0_4);
        assert_eq!(send(&mut store, retry, false), stored, "{first}, {retry}");
        assert_eq!(send(&mut store, retry, false), "", "{first}, {retry}");
    }
}
