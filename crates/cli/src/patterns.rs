//! `stratum patterns`.

use std::io::Write;

use console::style;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{
    client::Stats,
    failure::{Failure, Result},
    output::{self, inert},
    scope::Scope,
};

const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Prints at most so many
    #[arg(short = 'n', long, default_value_t = 40)]
    limit: usize,
    #[command(flatten)]
    scope: Scope,
}

#[derive(Deserialize)]
struct Answer {
    total: u64,
    distinct: u64,
    only_commonest: bool,
    patterns: Vec<Box<RawValue>>,
    stats: Stats,
}

#[derive(Deserialize)]
struct Pattern {
    pattern: String,
    count: u64,
    errors: u64,
    counts: Vec<u64>,
    change: Option<String>,
}

pub async fn run(Args { limit, scope }: Args) -> Result<()> {
    let (client, mut request) = (scope.connection.open()?, scope.request());
    request["limit"] = limit.into();
    let answer: Answer = client
        .post("/api/v1/search/patterns", &request, *scope.timeout)
        .await?;
    if answer.total == 0 {
        return Err(Failure::NothingFound("nothing matches".into()));
    }
    let mut out = output::stdout();
    for raw in &answer.patterns {
        let Pattern {
            pattern,
            count,
            errors,
            counts,
            change,
        } = serde_json::from_str(raw.get()).map_err(std::io::Error::from)?;
        if scope.json {
            writeln!(out, "{}", output::inert_json(raw.get()))?;
        } else if output::is_terminal() {
            let line = if errors * 2 > count {
                style(sparkline(&counts)).red()
            } else {
                style(sparkline(&counts)).blue()
            };
            let change = style(change.map(|it| it + " ").unwrap_or_default())
                .yellow()
                .bold();
            writeln!(out, "{count:>9} {line} {change}{}", inert(&pattern))?;
        } else {
            writeln!(out, "{count}\t{}", inert(&pattern))?;
        }
    }
    out.flush()?;
    let (patterns, rows) = (
        output::counted(answer.distinct, "pattern"),
        output::counted(answer.total, "row"),
    );
    if answer.only_commonest {
        output::warn(
            "these patterns were found in a sample, so rare ones may be missing: narrow the search or its range",
        );
    }
    if (answer.patterns.len() as u64) < answer.distinct {
        let shown = answer.patterns.len();
        output::warn(format!(
            "only {shown} of {patterns} are shown: raise --limit, or narrow the search"
        ));
    }
    let found = if answer.only_commonest {
        " found in a sample, counted in"
    } else {
        ", from"
    };
    output::footnote(
        &format!("{} of {patterns}{found} {rows},", answer.patterns.len()),
        &answer.stats,
    );
    Ok(())
}

fn sparkline(counts: &[u64]) -> String {
    let peak = counts.iter().copied().max().unwrap_or(0).max(1);
    counts
        .iter()
        .map(|count| BARS[(count * 8).div_ceil(peak) as usize])
        .collect()
}
