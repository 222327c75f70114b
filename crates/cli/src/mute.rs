//! `stratum mute`.

use std::io::Write;

use console::Alignment::Left;
use serde_json::{Value, json};

use crate::{
    client::{Connection, TIMEOUT_DEFAULT},
    failure::Result,
    output,
};

const PATH: &str = "/api/v1/mutes";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Whose logs to reject. Without it, shows the mutes that are in force
    service: Option<String>,
    /// The highest level that is rejected, or `all` for every log, with a level or without
    #[arg(long, default_value = "info", requires = "service")]
    level: String,
    /// For how long, up to 7d
    #[arg(
        long = "for",
        value_name = "TIME",
        default_value = "1h",
        requires = "service"
    )]
    length: String,
    /// Ends the mute with this id now
    #[arg(long, value_name = "ID", conflicts_with = "service")]
    lift: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    if let Some(service) = args.service {
        let level = Some(args.level).filter(|it| it != "all");
        let mute = json!({ "service": service, "level": level, "for": args.length });
        client.post::<Value>(PATH, &mute, TIMEOUT_DEFAULT).await?;
    }
    if let Some(id) = args.lift {
        let id = id.replace(|it: char| !it.is_ascii_alphanumeric(), "-");
        client.delete(&format!("{PATH}/{id}")).await?;
    }
    let answer: Value = client.get(PATH).await?;
    let Some(mutes) = answer["mutes"].as_array() else {
        return Err(client.not_stratum("it names no mutes"));
    };
    let columns = ["id", "level", "until", "service"];
    let row = |mute: &Value| {
        columns
            .map(|it| output::inert(mute[it].as_str().unwrap_or("all")))
            .to_vec()
    };
    let (rows, mut out) = (Vec::from_iter(mutes.iter().map(row)), output::stdout());
    match rows.is_empty() {
        true => writeln!(out, "Nothing is muted.")?,
        false => output::table(&mut out, &columns.map(|it| (it, Left)), &rows)?,
    }
    Ok(out.flush()?)
}
