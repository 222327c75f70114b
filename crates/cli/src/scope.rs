//! What `search`, `patterns` and `suspects` all take: a query, a range and a signal.

use std::ffi::OsString;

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
    /// before the end, unless the search names a time or a trace]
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
    /// What a command adds to the query.
    #[arg(skip)]
    pub filters: Vec<String>,
}

impl Scope {
    /// The fields that every search route takes.
    pub fn request(&self) -> Value {
        json!({
            "query": self.query,
            "filters": self.filters,
            "signal": if self.spans { "spans" } else { "logs" },
            "from": self.since,
            "to": self.until,
            "timeout_ms": self.timeout.as_millis() as u64,
        })
    }

    /// `--since` and `--until` as they were given, each after a space.
    pub fn range_flags(&self) -> String {
        let flag = |(name, moment): (&str, &Option<String>)| {
            let moment = moment.as_ref()?.trim_start_matches("now-").replace(' ', "");
            Some(format!(" --{name} {moment}"))
        };
        let flags = [("since", &self.since), ("until", &self.until)];
        flags.into_iter().filter_map(flag).collect()
    }
}

/// The program's arguments, with each short flag apart from its value: `-s 1d` for `-s1d`.
///
/// A query may start with a minus, so it would take such a word. A word is flags if it is valid as
/// flags, which `-service:cart` is not.
pub fn with_flags_apart(program: &clap::Command, arguments: Vec<OsString>) -> Vec<OsString> {
    let command = arguments.get(1).and_then(|it| program.find_subcommand(it));
    let has_query = |it: &&clap::Command| it.get_positionals().any(|it| it.get_id() == "query");
    let Some(command) = command.filter(has_query) else {
        return arguments;
    };
    let strict = command
        .clone()
        .mut_arg("query", |it| it.allow_hyphen_values(false));
    let takes_value = |letter: char| {
        let mut flags = command.get_arguments();
        flags.any(|it| it.get_short() == Some(letter) && it.get_action().takes_values())
    };
    let apart = |word: &OsString| {
        let word = word
            .to_str()
            .filter(|it| it.starts_with('-') && !it.starts_with("--"))?;
        let (flags, value) = word.split_at(word.find(takes_value)? + 1);
        strict.clone().try_get_matches_from(["", word]).ok()?;
        Some(
            [flags, value.trim_start_matches('=')]
                .map(OsString::from)
                .to_vec(),
        )
    };
    let end = arguments.iter().position(|it| it == "--");
    let (words, rest) = arguments.split_at(end.unwrap_or(arguments.len()));
    let words = words
        .iter()
        .flat_map(|word| apart(word).unwrap_or(vec![word.clone()]));
    words.chain(rest.iter().cloned()).collect()
}

/// The command that runs a search, as a shell would need it.
pub fn search_command(query: &str, signal: &str) -> String {
    let spans = if signal == "spans" { " --spans" } else { "" };
    format!("stratum search{spans} '{}'", query.replace('\'', r"'\''"))
}

/// A query may start with a minus, so a mistyped flag would be taken for one.
pub fn query(text: &str) -> Result<String, &'static str> {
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
