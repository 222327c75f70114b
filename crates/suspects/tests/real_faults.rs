//! Faults that were injected into two real systems, from the data set of the Nezha paper.
//!
//! It reads `faults/` in the folder that `STRATUM_TEST_DATA` names. Each fault, and each stretch
//! of fault-free traces, is compared with several kinds of [`Baseline`].

use std::{collections::HashMap, fs::File, io::Write, path::Path, thread};

use csv::StringRecord;
use itertools::Itertools;
use stratum_model::{Nanos, SECOND, TimeRange};
use stratum_suspects::{Focus, Line, Origin, Span, find, widened};

/// Fault-free traces further apart than this are of different stretches.
const GAP: Nanos = 40 * SECOND;

#[derive(Clone, Copy, Debug)]
enum Baseline {
    /// The nearest so many stretches of fault-free traces. One is about a minute.
    FaultFree(usize),
    /// All traces within half an hour. Most are of other faults, and many of the same one.
    Nearby,
    /// What the route chooses, for a selection that reaches up to so many seconds beyond the window,
    /// as far as the next fault.
    Default(i64),
}

/// The traces of one fault, or of one stretch without.
struct Window<'a> {
    /// The service that was broken.
    cause: Option<&'a str>,
    times: TimeRange,
    spans: Vec<Span<'a>>,
    lines: Vec<Line<'a>>,
}

#[derive(Debug, Default)]
struct Score {
    faults: usize,
    first: usize,
    among_three: usize,
    quiet_windows: usize,
    false_alarms: usize,
}

impl Score {
    fn add(&mut self, windows: &[Window], baseline: Baseline) {
        for window in windows {
            let distance = |other: &&Window| (other.times.min - window.times.min).abs();
            let others = windows.iter().sorted_by_key(distance).skip(1);
            let mut selection = window.times;
            let others = match baseline {
                Baseline::FaultFree(count) => {
                    let quiet = others.filter(|it| it.cause.is_none());
                    quiet.take(count).collect_vec()
                }
                Baseline::Nearby => others.filter(|it| distance(it) < 1800 * SECOND).collect(),
                Baseline::Default(seconds) => {
                    let others = others.collect_vec();
                    let faults = others.iter().filter(|it| it.cause.is_some());
                    selection = faults.fold(padded(window.times, seconds), |times, fault| {
                        times.without(fault.times)[usize::from(fault.times.min < window.times.min)]
                    });
                    let rows = |it: &&Window| (it.times, (it.spans.len() + it.lines.len()) as f64);
                    let steps = others.iter().map(rows).collect_vec();
                    let around = widened(selection, &steps, 360e3);
                    others
                        .into_iter()
                        .filter(|it| around.covers(it.times))
                        .collect()
                }
            };
            let all = || others.iter().chain([&window]);
            let spans = all().flat_map(|it| &it.spans).copied().collect_vec();
            let lines = all().flat_map(|it| &it.lines).copied().collect_vec();
            let suspects = find(
                &spans,
                &lines,
                &[TimeRange::ALL],
                selection,
                Focus {
                    trusts_baseline: !matches!(baseline, Baseline::Default(_)),
                    ..Focus::default()
                },
            )
            .suspects;
            let place = suspects
                .iter()
                .position(|it| Some(it.service) == window.cause);
            if window.cause.is_some() {
                self.faults += 1;
                self.first += usize::from(place == Some(0));
                self.among_three += usize::from(place.is_some_and(|it| it < 3));
            } else {
                self.quiet_windows += 1;
                self.false_alarms += usize::from(!suspects.is_empty());
            }
            if place != Some(0) && (window.cause.is_some() || !suspects.is_empty()) {
                let said = suspects.first().map(|it| it.findings[0].to_string());
                let (second, cause) = (window.times.min / SECOND, window.cause);
                println!("{baseline:?} at {second}: {cause:?} is at {place:?}. First: {said:?}");
            }
        }
    }
}

fn padded(times: TimeRange, seconds: i64) -> TimeRange {
    TimeRange {
        min: times.min - seconds * SECOND,
        max: times.max + seconds * SECOND,
    }
}

fn read(path: &Path) -> Vec<StringRecord> {
    let Ok(file) = File::open(path) else {
        return Vec::new();
    };
    let mut reader = csv::Reader::from_reader(zstd::Decoder::new(file).unwrap());
    reader.records().map(Result::unwrap).collect()
}

/// One system's rows, and the masked body of each log.
struct System {
    spans: Vec<StringRecord>,
    logs: Vec<(StringRecord, String)>,
}

impl System {
    fn read(folder: &Path, name: &str) -> Self {
        let [spans, logs] =
            ["spans", "logs"].map(|it| read(&folder.join(format!("{name}-{it}.csv.zst"))));
        let with_pattern = |row: StringRecord| {
            let mut masked = String::new();
            stratum_patterns::mask(&row[5], &mut masked);
            (row, masked)
        };
        let logs = logs.into_iter().map(with_pattern).collect();
        Self { spans, logs }
    }

    /// `causes` has the true service of each fault.
    fn windows<'a>(&'a self, causes: &'a HashMap<String, String>) -> Vec<Window<'a>> {
        let (mut windows, mut places) = (Vec::<Window>::new(), HashMap::new());
        let mut last_fault = "";
        for row in self.spans.iter().sorted_by_key(|row| number(&row[8])) {
            let (start, cause) = (number(&row[8]), causes.get(&row[0]).map(String::as_str));
            let goes_on = |it: &Window| cause.is_some() || start - it.times.max < GAP;
            if last_fault != &row[0] || !windows.last().is_some_and(goes_on) {
                windows.push(Window {
                    cause,
                    times: TimeRange::at(start),
                    spans: Vec::new(),
                    lines: Vec::new(),
                });
            }
            last_fault = &row[0];
            places.insert(&row[1], windows.len() - 1);
            let window = windows.last_mut().unwrap();
            window.times.max = start;
            window.spans.push(Span {
                origin: origin(row, 4, start + number(&row[6])),
                parent_span_id: Some(&row[3]).filter(|id| !id.is_empty()),
                name: &row[5],
                duration: number(&row[7]),
                failed: false,
                is_server: false,
            });
        }
        for (row, pattern) in &self.logs {
            if let Some(&place) = places.get(&row[1]) {
                windows[place].lines.push(Line {
                    origin: origin(row, 3, number(&row[4])),
                    is_error: None,
                    is_listed: false,
                    level: None,
                    kept_from: 0,
                    pattern,
                });
            }
        }
        windows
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

#[test]
fn names_the_true_service_and_is_quiet_otherwise() {
    let Some(data) = std::env::var_os("STRATUM_TEST_DATA") else {
        let skipped = b"SKIPPED the real faults: they need $STRATUM_TEST_DATA/faults\n";
        // The test runner would hide an `eprintln!`.
        return std::io::stderr().write_all(skipped).unwrap();
    };
    let folder = Path::new(&data).join("faults");
    let mut faults = csv::Reader::from_path(folder.join("faults.csv")).unwrap();
    let causes = faults.records().map(Result::unwrap);
    let causes = causes.map(|it| (it[0].into(), it[2].into())).collect();
    let systems = ["trainticket", "boutique"].map(|name| System::read(&folder, name));
    let systems = systems.each_ref().map(|it| it.windows(&causes));

    // As measured: the faults whose service is first, and the false alarms. Six of the faults leave
    // no mark, and two of the fault-free windows hold the start of a fault whose label is late.
    let expected = [
        (Baseline::FaultFree(usize::MAX), 39, 3),
        (Baseline::FaultFree(3), 34, 3),
        (Baseline::FaultFree(1), 29, 4),
        (Baseline::Nearby, 29, 3),
        (Baseline::Default(0), 39, 4),
        (Baseline::Default(300), 39, 4),
    ];
    let check = |(baseline, first, false_alarms): (Baseline, usize, usize)| {
        let mut score = Score::default();
        systems.iter().for_each(|it| score.add(it, baseline));
        println!("{baseline:?}: {score:?}");
        assert_eq!((score.faults, score.quiet_windows), (46, 27));
        assert!(score.first >= first && score.false_alarms <= false_alarms);
    };
    thread::scope(|scope| expected.map(|it| drop(scope.spawn(move || check(it)))));
}
