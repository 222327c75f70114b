//! `stratum status`.

use std::io::Write;

use console::{Alignment, style};
use itertools::Itertools;
use serde_json::Value;

use crate::{
    client::Connection,
    failure::Result,
    output::{self, counted},
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Prints the node's answer as it is
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    let status: Value = client.get("/api/v1/status").await?;
    if !(status["snapshot"].is_u64() && status["nodes"].is_array()) {
        return Err(client.not_stratum("it names no snapshot and no nodes"));
    }
    let mut out = output::stdout();
    if args.json {
        writeln!(out, "{status}")?;
        return Ok(out.flush()?);
    }
    let number = |name: &str| status[name].as_u64().unwrap_or_default();
    let (rows, files) = (
        counted(number("rows"), "record"),
        counted(number("files"), "file"),
    );
    // Someone who is limited to some services is not told.
    if status["rows"].is_u64() {
        writeln!(
            out,
            "{}, {} in {files}",
            style(rows).bold(),
            output::size(number("bytes"))
        )?;
    }
    if let bytes @ 1.. = number("bucket_bytes") {
        writeln!(out, "The bucket holds {} in all", output::size(bytes))?;
    }
    match number("compaction_backlog") {
        _ if status["stale"] == true => writeln!(out, "Snapshot {}\n", number("snapshot"))?,
        0 => writeln!(out, "Snapshot {}, nothing to compact\n", number("snapshot"))?,
        backlog => writeln!(
            out,
            "Snapshot {}, {} to compact\n",
            number("snapshot"),
            counted(backlog, "file")
        )?,
    }
    if let files @ 1.. = number("damaged_files") {
        let files = counted(files, "damaged file");
        writeln!(out, "{files} set aside under damaged/\n")?;
    }
    if let seconds @ 1.. = number("compaction_debt_seconds") {
        writeln!(out, "Compactors are {seconds} s behind\n")?;
    }
    let heaviest = status["heaviest_services"].as_array().into_iter().flatten();
    let heaviest = heaviest.take(5).filter_map(|it| {
        let (service, bytes) = (it["service"].as_str()?, it["bytes"].as_u64()?);
        Some(format!(
            "{} {}",
            output::inert(service),
            output::size(bytes)
        ))
    });
    let heaviest = Vec::from_iter(heaviest).join(", ");
    if !heaviest.is_empty() {
        writeln!(out, "Sent most in the last minute: {heaviest}\n")?;
    }
    for (field, title) in [
        (
            "refused_services",
            "Refused for sending more than their share",
        ),
        ("throttled_tenants", "Tenants at their limit of writes"),
        (
            "services_without_identity",
            "Sending logs that a retry would double",
        ),
    ] {
        let services = status[field].as_array().into_iter().flatten();
        let services = services
            .filter_map(Value::as_str)
            .map(output::inert)
            .join(", ");
        if !services.is_empty() {
            writeln!(out, "{title}: {services}\n")?;
        }
    }
    let nodes = status["nodes"]
        .as_array()
        .into_iter()
        .flatten()
        .map(|node| {
            let address = node["address"].as_str().unwrap_or_default().to_owned();
            let roles = node["roles"]
                .as_array()
                .into_iter()
                .flatten()
                .filter_map(Value::as_str)
                .join(",");
            let leads = if node["address"] == status["leader"] {
                style("yes").green().to_string()
            } else {
                String::new()
            };
            vec![address, roles, leads]
        });
    output::table(
        &mut out,
        &["node", "roles", "leader"].map(|name| (name, Alignment::Left)),
        &nodes.collect_vec(),
    )?;
    let [level, level_max] = ["feature_level", "feature_level_max"].map(number);
    if level < level_max {
        writeln!(
            out,
            "\nThe feature level is {level} of {level_max}. Once every node is of this release, run `stratum upgrade`."
        )?;
    }
    Ok(out.flush()?)
}
