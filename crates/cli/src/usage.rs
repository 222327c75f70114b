//! `stratum usage`.

use std::io::Write;

use console::Alignment::{Left, Right};
use itertools::Itertools;
use serde_json::Value;

use crate::{client::Connection, failure::Result, output, scope::moment};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Shows the patterns of this service, in place of all services
    service: Option<String>,
    /// An age such as 15m or 7d, a date, or a time
    #[arg(short, long, value_name = "WHEN", value_parser = moment, default_value = "1d")]
    since: String,
    /// The end, in the same forms
    #[arg(short, long, value_name = "WHEN", value_parser = moment)]
    until: Option<String>,
    /// How many to show
    #[arg(short = 'n', long, default_value_t = 20)]
    limit: usize,
    /// Of a gigabyte for a month
    #[arg(long, default_value_t = 0.023)]
    price: f64,
    /// Prints the node's answer as it is
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    let given = [
        ("from", Some(args.since)),
        ("to", args.until),
        ("service", args.service.clone()),
        ("price", Some(args.price.to_string())),
    ];
    let given = given
        .into_iter()
        .filter_map(|(name, value)| Some((name, value?)));
    let url = reqwest::Url::parse_with_params("http://node", given).expect("the base is a URL");
    let usage: Value = client
        .get(&format!(
            "/api/v1/usage?{}",
            url.query().unwrap_or_default()
        ))
        .await?;
    if !usage["services"].is_array() {
        return Err(client.not_stratum("it names no services"));
    }
    let mut out = output::stdout();
    if args.json {
        writeln!(out, "{}", output::inert_json(&usage.to_string()))?;
        return Ok(out.flush()?);
    }
    let has_tenants = usage["tenants"].get(1).is_some();
    let first = if args.service.is_some() {
        "pattern"
    } else {
        "service"
    };
    for key in [first].into_iter().chain(has_tenants.then_some("tenant")) {
        let items = usage[format!("{key}s")].as_array().into_iter().flatten();
        let mut rows = items
            .take(args.limit)
            .map(|it| row(it, it[key].as_str().unwrap_or_default()))
            .collect_vec();
        rows.extend((key == first).then(|| row(&usage, "(all)")));
        output::table(
            &mut out,
            &[
                ("records", Right),
                ("size", Right),
                ("a month", Right),
                (key, Left),
            ],
            &rows,
        )?;
        writeln!(out)?;
    }
    writeln!(
        out,
        "Sizes are estimates. The cost is that of storage, if records go on arriving at this rate."
    )?;
    Ok(out.flush()?)
}

fn row(amount: &Value, name: &str) -> Vec<String> {
    let number = |name: &str| amount[name].as_u64().unwrap_or_default();
    let records = output::counted(number("records"), "");
    vec![
        records.trim_end_matches([' ', 's']).to_owned(),
        output::size(number("bytes")),
        format!(
            "${:.2}",
            amount["monthly_cost"].as_f64().unwrap_or_default()
        ),
        output::inert(name),
    ]
}
