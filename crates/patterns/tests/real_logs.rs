//! Grouping accuracy on the logs of a real system, TrainTicket, whose lines name the statement that
//! wrote them. It reads `trainticket/` in the folder that `STRATUM_TEST_DATA` names.

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::Write,
    path::Path,
};

use regex::Regex;
use stratum_patterns::{group, mask};

#[test]
fn most_lines_are_grouped_exactly_by_their_statement() {
    let Some(data) = std::env::var_os("STRATUM_TEST_DATA") else {
        let skipped = b"SKIPPED the real logs: they need $STRATUM_TEST_DATA/trainticket\n";
        // The test runner would hide an `eprintln!`.
        return std::io::stderr().write_all(skipped).unwrap();
    };
    let file = File::open(Path::new(&data).join("trainticket/logs.csv.zst")).unwrap();
    let line = Regex::new(r#" (\S+#\d+) TraceID: \w+ SpanID: \w+ (.*)\\n","stream""#).unwrap();
    let mut lines = HashMap::<(String, String), usize>::new();
    for row in csv::Reader::from_reader(zstd::Decoder::new(file).unwrap()).records() {
        if let Some(parts) = line.captures(&row.unwrap()[7]) {
            let mut masked = String::new();
            mask(&parts[2], &mut masked);
            *lines.entry((parts[1].to_owned(), masked)).or_default() += 1;
        }
    }
    let texts = Vec::from_iter(BTreeSet::from_iter(lines.keys().map(|it| it.1.as_str())));
    let mut groups = HashMap::new();
    for (number, group) in group(&texts).iter().enumerate() {
        groups.extend(group.members.iter().map(|&it| (texts[it], number)));
    }
    // A line is right if its group has all the lines of its statement, and no other.
    let is_right = |(statement, text): &(String, String)| {
        let agrees =
            |it: &(String, String)| (it.0 == *statement) == (groups[&*it.1] == groups[&**text]);
        lines.keys().all(agrees)
    };
    let right: usize = lines
        .iter()
        .filter(|it| is_right(it.0))
        .map(|it| it.1)
        .sum();
    let accuracy = right as f64 / lines.values().sum::<usize>() as f64;
    println!(
        "grouping accuracy {accuracy:.3}, with {} masked texts",
        texts.len()
    );
    // As measured. Many statements print the very same words, which no method can tell apart.
    assert!(accuracy >= 0.5);
}
