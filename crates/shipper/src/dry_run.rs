//! `stratum ingest --dry-run`: what the parser makes of each line. It needs no node, and keeps no state.

use std::{
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use chrono::{DateTime, SecondsFormat};
use indicatif::ProgressBar;
use serde_json::{Map, json};
use stratum_cli::{
    failure::{Failure, Result},
    output::{self, counted, inert_json},
    say,
};
use stratum_logparse::{Parser, Record, Sequel, Splitter};

use super::{
    parsing,
    source::{Lines, Source},
};

/// As if the store kept everything.
const AGE_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);
const PARSED_LINES_MAX: usize = 10_000;

pub fn run(paths: &[PathBuf], options: parsing::Options) -> Result<()> {
    paths.iter().try_for_each(|path| show(path, options))
}

fn show(path: &Path, options: parsing::Options) -> Result<()> {
    let metadata = path.metadata().ok().filter(|it| it.is_file());
    let is_file = metadata.is_some() && path != "-";
    let calendar = options.calendar(metadata.and_then(|it| it.modified().ok()));
    let (mut parser, mut out) = (Parser::new(calendar, AGE_MAX), output::stdout());
    if is_file && let Ok(source) = Source::open(path) {
        parsing::look_ahead(&mut parser, &source);
    }
    let (mut logs, mut with_level) = (0, 0);
    let mut print = |records: Vec<Record<u64>>| {
        records.into_iter().try_for_each(|record| {
            logs += 1;
            with_level += u64::from(record.content.level_text.is_some());
            writeln!(out, "{}", inert_json(&json_of(record)))
        })
    };
    let (lines, mut number) = (Lines::of_pipe(path.to_owned(), ProgressBar::hidden()), 1);
    let mut splitter = Splitter::default();
    for piece in lines.runs.iter().flatten() {
        parser.joins_stack_traces = !splitter.splits(&piece);
        splitter.push(&piece, |_| number, |text, tag| parser.push(text, tag));
        number += u64::from(piece.ends_with(b"\n"));
        if parser.lines() >= PARSED_LINES_MAX {
            print(parser.take(Sequel::Lines))?;
        }
    }
    splitter.finish(|text, tag| parser.push(text, tag));
    print(parser.take(Sequel::End))?;
    out.flush()?;
    (lines.finish()).map_err(|error| Failure::Other(format!("{}: {error}", path.display())))?;
    parsing::announce_zone(calendar.zone, parser.last_local_time());
    say!(
        "{}: {}, {with_level} with a level, and none stored",
        path.display(),
        counted(logs, "log")
    );
    parsing::announce_unread_times(path, parser.unread_times());
    Ok(())
}

/// What is null was not found in the line.
fn json_of(record: Record<u64>) -> String {
    let content = record.content;
    let time = record.time.map(DateTime::from_timestamp_nanos);
    let row = json!({
        "line": record.further_lines.last().map_or(record.tag, |it| it.tag),
        "time": time.map(|it| it.to_rfc3339_opts(SecondsFormat::Nanos, true)),
        "level": content.level_text.and_then(|it| Some(stratum_model::Level::from_text(&it)?.name())),
        "service": content.service,
        "host": content.host,
        "trace_id": content.trace_id.map(|it| it.to_string()),
        "span_id": content.span_id.map(|it| it.to_string()),
        "attributes": Map::from_iter(content.attributes),
        "body": record.body,
    });
    row.to_string()
}
