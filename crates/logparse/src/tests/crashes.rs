//! A model: programs log and crash, a runtime or a shipper mixes their lines in one file, and a reader pauses.

use std::collections::VecDeque;

use proptest::{
    prelude::Rng,
    test_runner::{RngAlgorithm, TestRng},
};
use serde_json::json;

use super::*;

const SERVICES: [&str; 2] = ["billing", "search"];
const STREAMS: [&str; 2] = ["stdout", "stderr"];

/// A log, as its program meant it.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Meant {
    /// Of its first line, which no other has.
    micros: i64,
    service: Option<String>,
    text: String,
    is_error: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Cri,
    Docker,
    /// Of several services.
    Archive,
}

struct Run {
    random: TestRng,
    form: Form,
    now: DateTime<Utc>,
    /// `None` is a pause that the reader notices.
    lines: Vec<Option<String>>,
    meant: Vec<Meant>,
}

impl Run {
    fn below(&mut self, bound: usize) -> usize {
        self.random.next_u32() as usize % bound
    }

    fn write(&mut self, writer: usize, text: &str, tag: &str) {
        let (service, stream) = (SERVICES[writer / 2], STREAMS[writer % 2]);
        let (time, log) = (
            self.now.format("%FT%T%.6fZ").to_string(),
            format!("{text}\n"),
        );
        self.lines.push(Some(match self.form {
            Form::Cri => format!("{time} {stream} {tag} {text}"),
            Form::Docker => json!({ "log": log, "stream": stream, "time": time }).to_string(),
            Form::Archive => json!({
                "log": log, "stream": stream, "time": time, "service": service, "offset": self.lines.len(),
            })
            .to_string(),
        }));
        self.now += TimeDelta::microseconds(37);
    }

    /// Each writer writes one log within a moment, and their lines mix. After a pause a crash may follow any log.
    fn burst(&mut self, follows_pause: bool, may_crash: &mut [bool; 4]) {
        let crashes = include_str!("crashes.txt").split("\n=== ").skip(1);
        let crashes = crashes
            .map(|it| it.split_once('\n').unwrap().1.trim_end())
            .collect_vec();
        let mut pending = Vec::new();
        let writers = if self.form == Form::Archive { 4 } else { 2 };
        for (writer, may_crash) in may_crash.iter_mut().enumerate().take(writers) {
            let (text, is_error) = match self.below(6) {
                0 | 1 if follows_pause || *may_crash => (crashes[self.below(crashes.len())], true),
                0 => ("INFO GET /error 200", false),
                1 => ("DEBUG done error=None", false),
                2 => ("WARNING slow query", false),
                3 => (
                    "ERROR failed\njava.io.IOException: reset\n\tat shop.Cart.pay(Cart.java:7)",
                    true,
                ),
                4 => (
                    "INFO miss\nStack (most recent call last):\n  File \"a.py\", line 1\n    get()",
                    false,
                ),
                _ => ("INFO paid", false),
            };
            // What follows a warning at once is that warning's own.
            *may_crash = !is_error && !text.starts_with("WARNING");
            pending.push((
                writer,
                Some((text, is_error)),
                VecDeque::from_iter(text.split('\n')),
            ));
        }
        while !pending.is_empty() {
            let at = self.below(pending.len());
            let cuts = self.form == Form::Cri && self.below(4) == 0;
            let (writer, log, lines) = &mut pending[at];
            if let Some((text, is_error)) = log.take() {
                self.meant.push(Meant {
                    micros: self.now.timestamp_micros(),
                    service: (self.form == Form::Archive).then(|| SERVICES[*writer / 2].into()),
                    text: text.into(),
                    is_error,
                });
            }
            let line = lines.pop_front().unwrap();
            if cuts && line.len() > 1 {
                let (part, rest) = line.split_at(1 + self.below(line.len() - 1));
                lines.push_front(rest);
                self.write(*writer, part, "P");
            } else {
                self.write(*writer, line, "F");
            }
            pending.retain(|it| !it.2.is_empty());
        }
    }
}

#[test]
fn each_log_has_its_own_lines_service_time_and_level_whatever_lies_around_it() {
    for seed in 0..600u32 {
        let mut run = Run {
            random: TestRng::from_seed(RngAlgorithm::ChaCha, &seed.to_le_bytes().repeat(8)),
            form: [Form::Cri, Form::Docker, Form::Archive][seed as usize % 3],
            now: "2026-12-29T00:00:00Z".parse().unwrap(),
            lines: Vec::new(),
            meant: Vec::new(),
        };
        let mut may_crash = [true; 4];
        for _ in 0..20 {
            let pause = run.below(4);
            match pause {
                0 => run.lines.push(None),
                1 => run.now += TimeDelta::seconds([2, 10_800][seed as usize % 2]),
                _ => {}
            }
            run.burst(pause < 2, &mut may_crash);
        }
        let (mut parser, mut logs) = (parser_in("+01:00"), Vec::new());
        for line in std::mem::take(&mut run.lines) {
            match line {
                Some(line) => parser.push(format!("{line}\n").as_bytes(), ()),
                None => parser.end_log(),
            }
            if run.below(5) == 0 {
                logs.extend(parser.take(Sequel::Pause));
            }
        }
        logs.extend(parser.take(Sequel::End));
        let read = logs.iter().map(|log| Meant {
            micros: log.time.unwrap() / 1000,
            service: log.content.service.clone(),
            text: log
                .body
                .split_once(" F ")
                .map_or(&*log.body, |it| it.1)
                .into(),
            is_error: ["ERROR", "FATAL"].contains(&level(log)),
        });
        let read = read.collect_vec();
        assert!(run.form == Form::Cri || read.is_sorted(), "seed {seed}");
        for pair in read.into_iter().sorted().zip_longest(run.meant) {
            let (read, meant) = pair.left_and_right();
            assert_eq!(read, meant, "seed {seed}");
        }
    }
}
