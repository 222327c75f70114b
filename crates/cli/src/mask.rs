//! `stratum mask`.

use std::io::Write;

use console::Alignment::{Left, Right};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{
    client::{Client, Connection, TIMEOUT_DEFAULT},
    failure::Result,
    output,
    scope::moment,
};

const PATH: &str = "/api/v1/masking";

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Masks the numbers of payment cards, but for their last four digits
    #[arg(long)]
    cards: bool,
    /// Masks the values of the fields of this name, such as cvv. May be given several times
    #[arg(long = "field", value_name = "KEY")]
    keys: Vec<String>,
    /// Masks the matches of this regular expression. May be given several times
    #[arg(long = "pattern", value_name = "REGEX", allow_hyphen_values = true)]
    patterns: Vec<String>,
    /// Masks only what the other flags name. Otherwise they add to what is masked
    #[arg(long)]
    replace: bool,
    /// Masks nothing from now on
    #[arg(long, conflicts_with_all = ["cards", "keys", "patterns", "replace"])]
    off: bool,
    /// Without a change: from when to count each service's masked records
    #[arg(short, long, value_name = "WHEN", value_parser = moment, default_value = "1h")]
    since: String,
    /// Prints only the setting, as the node gives it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Setting {
    cards: bool,
    keys: Vec<String>,
    patterns: Vec<String>,
}

impl Setting {
    fn with(&self, more: &Self) -> Self {
        let both = |old: &[String], new| old.iter().chain(new).unique().cloned().collect();
        Self {
            cards: self.cards || more.cards,
            keys: both(&self.keys, &more.keys),
            patterns: both(&self.patterns, &more.patterns),
        }
    }
}

/// Adds `more` to the setting, whatever others add meanwhile. Returns the result.
async fn add(client: &Client, more: &Setting) -> Result<Setting> {
    let mut old: Setting = client.get(PATH).await?;
    loop {
        let new = old.with(more);
        let mut change = json!(new);
        change["replaces"] = json!(old);
        let Err(failure) = client.put(PATH, &change).await else {
            return Ok(new);
        };
        // It is tried again only after someone else's change has succeeded.
        match client.get(PATH).await {
            Ok(current) if current != old => old = current,
            _ => return Err(failure),
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    let adds = args.cards || !args.keys.is_empty() || !args.patterns.is_empty();
    let named = Setting {
        cards: args.cards,
        keys: args.keys,
        patterns: args.patterns,
    };
    let setting = if args.off || args.replace && adds {
        let setting = Setting::default().with(&named);
        client.put(PATH, &json!(setting)).await?;
        setting
    } else if adds {
        add(&client, &named).await?
    } else {
        client.get(PATH).await?
    };
    let mut out = output::stdout();
    if args.json {
        writeln!(out, "{}", output::inert_json(&json!(setting).to_string()))?;
        return Ok(out.flush()?);
    }
    let named = |kind: &str, name: &String| format!("{kind} {}", output::inert(name));
    let masked = (setting.cards.then(|| "card numbers".to_owned()).into_iter())
        .chain(setting.keys.iter().map(|it| named("the values of", it)))
        .chain(
            setting
                .patterns
                .iter()
                .map(|it| named("the matches of", it)),
        );
    match masked.collect_vec()[..] {
        [] => writeln!(out, "Nothing is masked.")?,
        ref all => writeln!(
            out,
            "New records are stored without:\n  {}",
            all.join("\n  ")
        )?,
    }
    out.flush()?;
    if !adds && !args.off {
        let rows = counts(&client, &args.since).await?;
        if !rows.is_empty() {
            writeln!(out)?;
            let columns = [
                ("masked", Right),
                ("signal", Left),
                ("for", Left),
                ("service", Left),
            ];
            output::table(&mut out, &columns, &rows)?;
        }
    }
    Ok(out.flush()?)
}

/// Of the stored records that say that they were masked.
async fn counts(client: &Client, since: &str) -> Result<Vec<Vec<String>>> {
    let mut rows = Vec::new();
    for signal in ["logs", "spans"] {
        let query =
            "attributes.stratum.masked:* | stats count() by service, attributes.stratum.masked";
        let search = json!({ "query": query, "signal": signal, "from": since });
        let answer: Value = client
            .post("/api/v1/search/table", &search, TIMEOUT_DEFAULT)
            .await?;
        for row in answer["rows"].as_array().into_iter().flatten() {
            let text = |at: usize| output::inert(row[at].as_str().unwrap_or_default());
            rows.push(vec![
                row[2].to_string(),
                signal.to_owned(),
                text(1),
                text(0),
            ]);
        }
    }
    Ok(rows)
}
