//! Faults that were injected into two real systems, from the data set of the Nezha paper.
//!
//! It reads `faults/` in the folder that `STRATUM_TEST_DATA` names. Each fault, and each stretch
//! of fault-free traces, is compared with the rest of its system's fault-free traces.

use std::{collections::HashMap, fs::File, io::Write, path::Path};

use csv::StringRecord;
use itertools::Itertools;
use stratum_model::{Nanos, SECOND, TimeRange};
use stratum_suspects::{Line, Origin, Span, find};

/// Fault-free traces further apart than this are of different stretches.
const GAP: Nanos = 40 * SECOND;

const NEARBY: Nanos = 1800 * SECOND;

#[derive(Clone, Copy)]
enum Baseline {
    FaultFree,
    /// All traces within [`NEARBY`]. Most are of other faults, and many of the same one.
    Nearby,
}

fn read(path: &Path) -> Vec<StringRecord> {
    let Ok(file) = File::open(path) else {
        return Vec::new();
    };
    let mut reader = csv::Reader::from_reader(zstd::Decoder::new(file).unwrap());
    reader.records().map(Result::unwrap).collect()
}

#[derive(Default)]
struct Score {
    faults: usize,
    first: usize,
    among_three: usize,
    /// With [`Baseline::Nearby`].
    first_among_faults: usize,
    quiet_windows: usize,
    false_alarms: usize,
}

/// `causes` has the true service of each fault.
fn score_system(folder: &Path, system: &str, causes: &HashMap<String, String>, score: &mut Score) {
    let [span_rows, log_rows] =
        ["spans", "logs"].map(|it| read(&folder.join(format!("{system}-{it}.csv.zst"))));
    let spans = span_rows
        .iter()
        .map(|row| (&row[0], span(row)))
        .collect_vec();
    let masked = |row: &StringRecord| {
        let mut masked = String::new();
        stratum_patterns::mask(&row[5], &mut masked);
        masked
    };
    let patterns = log_rows.iter().map(masked).collect_vec();
    let lines = log_rows
        .iter()
        .zip(&patterns)
        .map(|(row, it)| (&row[0], line(row, it)))
        .collect_vec();
    let starts: HashMap<_, _> = span_rows
        .iter()
        .map(|row| (&row[1], number(&row[8])))
        .collect();
    let judge = |fault: &str, selection: TimeRange, baseline: Baseline| {
        let is_wanted = |label: &str, origin: &Origin| match baseline {
            Baseline::FaultFree => label == "0" || label == fault,
            Baseline::Nearby => starts
                .get(origin.trace_id.unwrap())
                .is_some_and(|it| (it - selection.min).abs() < NEARBY),
        };
        let spans = spans
            .iter()
            .filter(|it| is_wanted(it.0, &it.1.origin))
            .map(|it| it.1)
            .collect_vec();
        let lines = lines
            .iter()
            .filter(|it| is_wanted(it.0, &it.1.origin))
            .map(|it| it.1)
            .collect_vec();
        let suspects = find(&spans, &lines, &[TimeRange::ALL], selection, &[]).suspects;
        let said = suspects
            .first()
            .map(|it| format!("{}: {}", it.service, it.findings[0]));
        println!(
            "{fault:>2} {:<28} {}",
            causes.get(fault).map_or("", |it| it),
            said.unwrap_or_default()
        );
        suspects
            .iter()
            .map(|it| it.service.to_owned())
            .collect_vec()
    };
    let mut windows: Vec<(&str, TimeRange)> = Vec::new();
    for (start, fault) in span_rows
        .iter()
        .map(|row| (number(&row[8]), &row[0]))
        .sorted()
    {
        match windows.last_mut() {
            Some((last, times)) if *last == fault && (fault != "0" || start - times.max < GAP) => {
                times.max = start;
            }
            _ => windows.push((fault, TimeRange::at(start))),
        }
    }
    for (fault, times) in windows {
        let named = judge(fault, times, Baseline::FaultFree);
        if let Some(cause) = causes.get(fault) {
            score.faults += 1;
            score.first_among_faults +=
                usize::from(judge(fault, times, Baseline::Nearby).first() == Some(cause));
            score.first += usize::from(named.first() == Some(cause));
            score.among_three += usize::from(named.iter().take(3).contains(cause));
        } else {
            score.quiet_windows += 1;
            score.false_alarms += usize::from(!named.is_empty());
        }
    }
}

fn number(text: &str) -> Nanos {
    text.parse().unwrap()
}

fn origin(row: &StringRecord, service_column: usize, time: Nanos) -> Origin<'_> {
    let (trace_id, span_id) = (Some(&row[1]), Some(&row[2]));
    Origin {
        time,
        service: &row[service_column],
        trace_id,
        span_id,
        ..Origin::default()
    }
}

fn span(row: &StringRecord) -> Span<'_> {
    Span {
        origin: origin(row, 4, number(&row[8]) + number(&row[6])),
        parent_span_id: Some(&row[3]).filter(|id| !id.is_empty()),
        name: &row[5],
        duration: number(&row[7]),
        failed: false,
    }
}

fn line<'a>(row: &'a StringRecord, pattern: &'a str) -> Line<'a> {
    Line {
        origin: origin(row, 3, number(&row[4])),
        is_error: None,
        pattern,
    }
}

#[test]
fn names_the_true_service_and_is_quiet_otherwise() {
    let Some(data) = std::env::var_os("STRATUM_TEST_DATA") else {
        let skipped = b"SKIPPED the real faults: they need $STRATUM_TEST_DATA/faults\n";
        // The test runner would hide an `eprintln!`.
        return std::io::stderr().write_all(skipped).unwrap();
    };
    let folder = Path::new(&data).join("faults");
    let mut faults = csv::Reader::from_path(folder.join("faults.csv")).unwrap();
    let causes = faults
        .records()
        .map(Result::unwrap)
        .map(|it| (it[0].to_owned(), it[2].to_owned()));
    let (causes, mut score) = (causes.collect(), Score::default());
    for system in ["trainticket", "boutique"] {
        score_system(&folder, system, &causes, &mut score);
    }
    let Score {
        faults,
        first,
        among_three,
        first_among_faults,
        quiet_windows,
        false_alarms,
    } = score;
    println!("first in {first} and among three in {among_three} of {faults} faults");
    println!("first in {first_among_faults} with other faults in the baseline");
    println!("a suspect in {false_alarms} of {quiet_windows} fault-free windows");
    assert_eq!((faults, quiet_windows), (46, 27));
    // As measured. Two of the five windows hold the start of the next fault, whose label is late.
    assert!(first >= 38 && among_three >= 39 && first_among_faults >= 29 && false_alarms <= 5);
}
