//! What `search`, `patterns` and `suspects` all take: a query, a range and a signal.

use serde_json::{Value, json};

use crate::client::Connection;

/// Which rows a command is about.
#[derive(clap::Args)]
#[group(skip)]
pub struct Scope {
    /// Words, "phrases", field:value, field>=500, duration>200ms, -excluded, OR, brackets, * and
    /// /regex/, then perhaps steps such as | stats count() by host; or a trace id
    #[arg(default_value = "", hide_default_value = true, allow_hyphen_values = true, value_parser = query)]
    pub query: String,
    /// An age such as 15m or 7d, a date, or a time such as 2027-01-01T04:00:00Z [default: an hour
    /// before the end]
    #[arg(short, long, value_name = "WHEN", value_parser = moment)]
    pub since: Option<String>,
    /// The end, in the same forms
    #[arg(short, long, value_name = "WHEN", value_parser = moment)]
    pub until: Option<String>,
    /// Searches spans, not logs
    #[arg(long)]
    pub spans: bool,
    /// Prints an object for each row
    #[arg(long)]
    pub json: bool,
    /// For each request
    #[arg(long, default_value = "30s", value_name = "DURATION")]
    pub timeout: humantime::Duration,
    #[command(flatten)]
    pub connection: Connection,
}

impl Scope {
    /// The fields that every search route takes.
    pub fn request(&self) -> Value {
        json!({
            "query": self.query,
            "signal": if self.spans { "spans" } else { "logs" },
            "from": self.since,
            "to": self.until,
            "timeout_ms": self.timeout.as_millis() as u64,
        })
    }
}

/// The command that runs a search, as a shell would need it.
pub fn search_command(query: &str, signal: &str) -> String {
    let spans = if signal == "spans" { " --spans" } else { "" };
    format!("stratum search{spans} '{}'", query.replace('\'', r"'\''"))
}

/// A query may start with a minus, so a mistyped flag would be taken for one.
fn query(text: &str) -> Result<String, &'static str> {
    if text.starts_with("--") {
        Err("there is no such flag; to search for that, put it in \"quotes\"")
    } else {
        Ok(text.into())
    }
}

pub fn moment(text: &str) -> Result<String, &'static str> {
    if humantime::parse_duration(text).is_ok() {
        return Ok(format!("now-{text}"));
    }
    let mut times = [text.to_owned(), format!("{text}T00:00:00Z")].into_iter();
    times
        .find(|time| chrono::DateTime::parse_from_rfc3339(time).is_ok())
        .ok_or("write an age such as 15m, a date, or a time such as 2027-01-01T04:00:00Z")
}
