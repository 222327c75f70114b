//! `stratum trace`, from Jaeger's API.

use std::{collections::HashMap, io::Write};

use console::Term;
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use crate::{
    client::{Client, Connection},
    failure::{Failure, Result},
    output,
    waterfall::{self, Span},
};

/// In a pipe, which has none of its own.
const WIDTH_DEFAULT: u16 = 120;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// In hexadecimal. Its time is not needed
    #[arg(value_parser = hexadecimal)]
    id: String,
    /// Prints the spans as OTLP JSON, with every field
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Traces {
    data: [Trace; 1],
}

#[derive(Deserialize)]
struct Trace {
    spans: Vec<JaegerSpan>,
    processes: HashMap<String, Value>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JaegerSpan {
    #[serde(rename = "spanID")]
    id: String,
    #[serde(rename = "processID")]
    process: String,
    operation_name: String,
    start_time: i64,
    duration: i64,
    references: Vec<Value>,
    tags: Vec<Value>,
}

#[derive(Deserialize)]
struct OtlpTrace {
    result: Box<RawValue>,
}

fn hexadecimal(id: &str) -> std::result::Result<String, &'static str> {
    let is_valid =
        (1..=32).contains(&id.len()) && id.bytes().all(|digit| digit.is_ascii_hexdigit());
    is_valid
        .then(|| id.to_owned())
        .ok_or("a trace id has up to 32 hexadecimal digits")
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    if !args.json {
        return draw(&client, &args.id).await;
    }
    let trace: OtlpTrace = client.get(&format!("/api/v3/traces/{}", args.id)).await?;
    let mut out = output::stdout();
    writeln!(out, "{}", output::inert_json(&trace.result.to_string()))?;
    Ok(out.flush()?)
}

pub async fn draw(client: &Client, id: &str) -> Result<()> {
    let Traces { data: [trace] } =
        client
            .get(&format!("/api/traces/{id}"))
            .await
            .map_err(|failure| match failure {
                Failure::NothingFound(_) => {
                    Failure::NothingFound(format!("no span has the trace id {id}"))
                }
                other => other,
            })?;
    let spans: Vec<_> = trace
        .spans
        .iter()
        .map(|span| read(span, &trace.processes))
        .collect();
    let width = Term::stdout()
        .size_checked()
        .map_or(WIDTH_DEFAULT, |(_, columns)| columns);
    let mut out = output::stdout();
    waterfall::write(&mut out, &spans, width.into())?;
    Ok(out.flush()?)
}

fn read<'t>(span: &'t JaegerSpan, processes: &'t HashMap<String, Value>) -> Span<'t> {
    let tag = |key: &str| {
        span.tags
            .iter()
            .rfind(|tag| tag["key"] == key)
            .and_then(|tag| tag["value"].as_str())
    };
    Span {
        id: &span.id,
        parent: span
            .references
            .first()
            .and_then(|reference| reference["spanID"].as_str()),
        service: processes
            .get(&span.process)
            .and_then(|process| process["serviceName"].as_str())
            .unwrap_or_default(),
        name: &span.operation_name,
        start: span.start_time.saturating_mul(1000),
        duration: span.duration.saturating_mul(1000).max(0),
        error: (tag("otel.status_code") == Some("ERROR"))
            .then(|| tag("otel.status_description").unwrap_or_default()),
    }
}
