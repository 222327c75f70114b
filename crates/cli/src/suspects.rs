//! `stratum suspects`.

use std::io::Write;

use console::style;
use serde::Deserialize;
use serde_json::{json, value::RawValue};

use crate::{
    client::Stats,
    failure::{Failure, Result},
    output::{self, inert},
    scope::{Scope, moment, search_command},
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The start of the time to compare with [default: as far back as has enough rows]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    around_since: Option<String>,
    /// Its end [default: as far after it]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    around_until: Option<String>,
    #[command(flatten)]
    scope: Scope,
}

#[derive(Deserialize)]
struct Answer {
    suspects: Vec<Box<RawValue>>,
    selection: Compared,
    baseline: Compared,
    sampled: bool,
    #[serde(default)]
    left_out: Vec<LeftOut>,
    from: String,
    to: String,
    stats: Stats,
}

#[derive(Deserialize)]
struct LeftOut {
    service: String,
    level: Option<String>,
}

#[derive(Deserialize)]
struct Compared {
    traces: u64,
}

#[derive(Deserialize)]
struct Suspect {
    service: String,
    reason: String,
    query: String,
    signal: String,
    trace_id: Option<String>,
    from: Option<String>,
    to: Option<String>,
}

pub async fn run(args: Args) -> Result<()> {
    let (client, mut request) = (args.scope.connection.open()?, args.scope.request());
    (request["around_from"], request["around_to"]) =
        (json!(args.around_since), json!(args.around_until));
    let answer: Answer = client
        .post("/api/v1/search/suspects", &request, *args.scope.timeout)
        .await?;
    let compared = format!(
        "{}{} against {}",
        if answer.sampled { "a sample of " } else { "" },
        output::counted(answer.selection.traces, "trace"),
        output::counted(answer.baseline.traces, "trace")
    );
    for LeftOut { service, level } in &answer.left_out {
        output::warn(inert(&format!(
            "the logs of {service} at level {} were not compared, since a retention rule cuts them off within the range",
            level.as_deref().unwrap_or("NONE")
        )));
    }
    if answer.suspects.is_empty() {
        return Err(Failure::NothingFound(format!(
            "nothing stands out, in {compared}"
        )));
    }
    let mut out = output::stdout();
    for (rank, raw) in (1..).zip(&answer.suspects) {
        if args.scope.json {
            writeln!(out, "{}", output::inert_json(raw.get()))?;
            continue;
        }
        let suspect: Suspect = serde_json::from_str(raw.get()).map_err(std::io::Error::from)?;
        writeln!(
            out,
            "{rank}. {}\n   {}",
            style(inert(&suspect.service)).cyan().bold(),
            inert(&suspect.reason)
        )?;
        let search = search_command(&suspect.query, &suspect.signal);
        let search = match suspect.from.zip(suspect.to) {
            Some((from, to)) => format!("{search} -s {from} -u {to}"),
            None => format!("{search} -s {:.19}Z -u {:.19}Z", answer.from, answer.to),
        };
        for command in suspect
            .trace_id
            .map(|id| format!("stratum trace {id}"))
            .into_iter()
            .chain([search])
        {
            writeln!(out, "   {}", style(inert(&command)).dim())?;
        }
    }
    out.flush()?;
    if answer.sampled {
        output::warn(format!("compared only {compared}"));
    }
    output::footnote(&format!("Compared {compared}"), &answer.stats);
    Ok(())
}
