//! `stratum purge`: shows what a search finds, asks, removes it, waits, and tells what still quotes it.

use std::{
    io::{IsTerminal, Write},
    time::Duration,
};

use chrono::{DateTime, SecondsFormat, TimeDelta, Utc};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use console::Alignment::{Left, Right};
use itertools::Itertools;
use serde_json::{Value, json};
use stratum_model::{Signal, SnapshotNumber};
use stratum_search::purge_answers::{
    Begun, List, Place, Progress, Purge, Sampled, Sweep, Unstated,
};

use crate::{
    client::{Client, Connection},
    failure::{Failure, Result},
    output::{self, counted, inert},
    scope::{moment, query},
};

const ROUTE: &str = "/api/v1/purges";
const SPANS_TOO: &str = "spans match too: give --logs --spans to purge both, or one of the two";
const POLL_PERIOD: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A search, or - to read it from standard input, which keeps it out of the shell's history.
    /// Without one, the earlier purges are listed
    #[arg(allow_hyphen_values = true, value_parser = query)]
    query: Option<String>,
    /// An age such as 15m or 7d, a date, or a time
    #[arg(short, long, value_name = "WHEN", value_parser = moment, default_value = "1970-01-01")]
    since: String,
    /// The end, in the same forms
    #[arg(short, long, value_name = "WHEN", value_parser = moment)]
    until: Option<String>,
    /// Purges logs. That is the default, unless spans match too
    #[arg(long)]
    logs: bool,
    /// Purges spans. With --logs it purges both
    #[arg(long)]
    spans: bool,
    /// Also finds the terms without a field within any text of a record: in a longer word, a status message, an
    /// event, a link or an attribute's name
    #[arg(long)]
    anywhere: bool,
    /// Takes a regular expression that says as little as /^\d+$/
    #[arg(long)]
    allow_vague: bool,
    /// Only shows what would be removed
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    /// Goes on without asking. A script needs this
    #[arg(short, long)]
    yes: bool,
    /// Returns once the purge has come this far
    #[arg(long, default_value = "removed", value_parser = progress())]
    wait: Progress,
    /// For each search
    #[arg(long, default_value = "5m", value_name = "DURATION")]
    timeout: humantime::Duration,
    #[command(flatten)]
    connection: Connection,
}

/// Among which records to search.
#[derive(Clone, Copy)]
struct Selection {
    signal: Option<Signal>,
    snapshot: Option<SnapshotNumber>,
}

fn progress() -> impl TypedValueParser<Value = Progress> {
    PossibleValuesParser::new(["running", "removed", "erased"])
        .try_map(|name| serde_json::from_value(name.into()))
}

pub async fn run(mut args: Args) -> Result<()> {
    let client = args.connection.open()?;
    match args.query.as_deref() {
        None => return list(&client).await,
        Some("-") => args.query = Some(read_query()?),
        Some(_) => {}
    }
    let signals = match (args.logs, args.spans) {
        (false, false) => vec![None],
        (true, false) => vec![Some(Signal::Logs)],
        (false, true) => vec![Some(Signal::Spans)],
        (true, true) => Signal::ALL.map(Some).into(),
    };
    let (mut all, range) = (Vec::new(), (&*args.since, args.until.as_deref()));
    let mut sweep = Sweep::default();
    for &signal in &signals {
        let selection = Selection {
            signal,
            snapshot: None,
        };
        let mut found = ask(&client, &args, selection, range, true).await?;
        if found.must_state.contains(&Unstated::Signal) {
            if !args.dry_run {
                return Err(Failure::Mistake(format!(
                    "nothing was purged, since {SPANS_TOO}"
                )));
            }
            output::warn(SPANS_TOO);
        }
        warn_of_rows_elsewhere(&found, signal);
        sweep = std::mem::take(&mut found.sweep);
        if found.purge.rows > 0 {
            show(&found, signal.unwrap_or(Signal::Logs), !args.yes)?;
        }
        all.push((selection, found));
    }
    if sweep.swept > 0 {
        let swept = counted(sweep.swept, "item");
        say!("Found {swept} among earlier revisions and finished alerts.");
    }
    let has_nothing = all.iter().all(|it| it.1.purge.rows == 0) && sweep.swept == 0;
    if has_nothing || args.dry_run {
        show_what_is_left(&sweep)?;
    }
    if has_nothing {
        return Err(Failure::NothingFound(
            "no record matches, so nothing was purged".into(),
        ));
    }
    if args.dry_run {
        return Ok(());
    } else if !args.yes && !std::io::stdin().is_terminal() {
        return Err(Failure::Mistake(
            "nobody can be asked, so nothing was purged: add --yes".into(),
        ));
    } else if !args.yes && !output::agrees("This cannot be undone. Purge them? [y/N] ")? {
        return Err(Failure::Other("nothing was purged".into()));
    }
    let mut ids = Vec::new();
    for (selection, found) in all {
        // What a person has agreed to is what was shown.
        let snapshot = found.snapshot.filter(|_| !args.yes);
        ids.extend(
            begin(
                &client,
                &args,
                Selection {
                    snapshot,
                    ..selection
                },
                found,
            )
            .await?,
        );
    }
    for id in &ids {
        wait(&client, id, args.wait.min(Progress::Removed)).await?;
    }
    // Until the records were removed, they could raise new alerts.
    let (route, request) = (format!("{ROUTE}/sweep"), request_of(&args, signals[0]));
    show_what_is_left(&client.post(&route, &request, *args.timeout).await?)?;
    for id in &ids {
        wait(&client, id, args.wait).await?;
    }
    let mut out = output::stdout();
    writeln!(
        out,
        "{}",
        match args.wait {
            Progress::DryRun | Progress::Running => "They are being removed.",
            Progress::Removed =>
                "They are removed. `stratum purge` shows when they have been erased from the bucket too.",
            Progress::Erased => "They are erased.",
        }
    )?;
    Ok(out.flush()?)
}

/// All of standard input, since any line may narrow the search.
fn read_query() -> Result<String> {
    if std::io::stdin().is_terminal() {
        say!("Type the search, and then Ctrl-D on a line of its own.");
    }
    let text = std::io::read_to_string(std::io::stdin())?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}

/// What a purge and its sweep have in common.
fn request_of(args: &Args, signal: Option<Signal>) -> Value {
    let mut request = json!({ "query": args.query, "signal": signal.map(Signal::name) });
    let flags = [
        ("anywhere", args.anywhere),
        ("allow_vague", args.allow_vague),
    ];
    for (name, _) in flags.into_iter().filter(|it| it.1) {
        request[name] = json!(true);
    }
    request
}

async fn ask(
    client: &Client,
    args: &Args,
    selection: Selection,
    (from, to): (&str, Option<&str>),
    dry_run: bool,
) -> Result<Begun> {
    let mut request = request_of(args, selection.signal);
    (request["from"], request["to"]) = (json!(from), json!(to));
    request["dry_run"] = json!(dry_run);
    request["timeout_ms"] = json!(args.timeout.as_millis() as u64);
    if let Some(snapshot) = selection.snapshot {
        request["snapshot"] = json!(snapshot);
    }
    client.post(ROUTE, &request, *args.timeout).await
}

/// A script's output may itself be logged, so it gets no sample unless it asks for a dry run.
fn show(found: &Begun, signal: Signal, with_sample: bool) -> Result<()> {
    let mut out = output::stdout();
    for Sampled {
        time,
        service,
        text,
    } in found.sample.iter().filter(|_| with_sample)
    {
        writeln!(out, "{} {} {}", inert(time), inert(service), inert(text))?;
    }
    let (rows, files) = (
        counted(found.purge.rows, "record"),
        counted(found.files, "file"),
    );
    writeln!(
        out,
        "Found {rows} in {files} of {}. To purge them rewrites {}.",
        signal.name(),
        output::size(found.bytes)
    )?;
    Ok(out.flush()?)
}

fn warn_of_rows_elsewhere(found: &Begun, signal: Option<Signal>) {
    let rows = match found.rows_elsewhere {
        Some(0) => return,
        Some(rows) => format!("is also in {}", counted(rows, "record")),
        None => "may also be in records".into(),
    };
    let among = signal.map_or(String::new(), |it| format!(" of {}", it.name()));
    output::warn(format!(
        "the text {rows}{among} that the search does not match, as within a longer word, a status message, an \
         event, a link or an attribute's name. Add --anywhere to find those too"
    ));
}

fn show_what_is_left(sweep: &Sweep) -> Result<()> {
    if sweep.regex_not_applied {
        output::warn(
            "regular expressions are not applied to documents and alerts: look through those yourself",
        );
    }
    if sweep.still_quoted.is_empty() {
        return Ok(());
    }
    let rows = sweep.still_quoted.iter().map(|it| {
        let place = match it.place {
            Place::Document => "document",
            Place::Revision => "earlier revision",
            Place::FiringAlert => "firing alert",
            Place::FinishedAlert => "finished alert",
            Place::Group => "watched group",
        };
        let name = it.name.as_deref().unwrap_or("(needs the scope read)");
        [&it.kind, name, place, &it.count.to_string()]
            .map(inert)
            .into()
    });
    let mut out = output::stdout();
    writeln!(
        out,
        "These still quote a value. Edit the documents, and then purge that value by itself:"
    )?;
    let columns = [
        ("among", Left),
        ("name", Left),
        ("in", Left),
        ("count", Right),
    ];
    output::table(&mut out, &columns, &rows.collect_vec())?;
    Ok(out.flush()?)
}

/// Halves the range until each part has few enough records for one purge. Returns the purges' ids.
async fn begin(
    client: &Client,
    args: &Args,
    selection: Selection,
    all: Begun,
) -> Result<Vec<String>> {
    let (mut ids, mut parts) = (Vec::new(), vec![all]);
    while let Some(part) = parts.pop() {
        let (from, to) = (&*part.from, part.to.as_deref());
        if let Some(middle) = middle(&part).filter(|_| part.purge.rows > part.rows_max / 10 * 9) {
            for half in [(&*middle, to), (from, Some(&*middle))] {
                parts.push(ask(client, args, selection, half, true).await?);
            }
        } else if part.purge.rows > 0 || ids.is_empty() && parts.is_empty() {
            // One without rows is erased only once the earlier ones are, and nothing derived has expired rows.
            let Purge { id, rows, .. } =
                ask(client, args, selection, (from, to), false).await?.purge;
            let id = id.ok_or_else(|| client.not_stratum("its purge has no id"))?;
            say!(
                "Purge {} has begun, with {}.",
                inert(&id),
                counted(rows, "record")
            );
            ids.push(id);
        }
    }
    Ok(ids)
}

/// A time that divides the range. That of a sampled record saves halving the empty years before any.
fn middle(part: &Begun) -> Option<String> {
    let time = |text: &String| text.parse::<DateTime<Utc>>().ok();
    let (from, now) = (time(&part.from)?, time(&part.purge.requested_at)?);
    let to = part
        .to
        .as_ref()
        .and_then(time)
        .unwrap_or(now + TimeDelta::days(1));
    let sampled = part.sample.last().and_then(|it| time(&it.time));
    let is_within = |it: &DateTime<Utc>| from < *it && *it < to;
    let sampled = sampled
        .filter(|_| to - from > TimeDelta::days(800))
        .map(|it| it - TimeDelta::days(1));
    let middle = sampled
        .filter(is_within)
        .or(Some(from + (to - from) / 2).filter(is_within))?;
    Some(middle.to_rfc3339_opts(SecondsFormat::Nanos, true))
}

/// It outlasts a change of leader, or a restart of the node.
async fn wait(client: &Client, id: &str, wanted: Progress) -> Result<()> {
    let mut has_warned = false;
    loop {
        match client.get::<Purge>(&format!("{ROUTE}/{id}")).await {
            Ok(purge) if purge.state >= wanted => return Ok(()),
            Err(Failure::Unavailable(why)) if !std::mem::replace(&mut has_warned, true) => {
                output::warn(format!(
                    "{why}. The purge goes on, even if this command is stopped"
                ));
            }
            Ok(_) | Err(Failure::Unavailable(_)) => {}
            Err(failure) => return Err(failure),
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

async fn list(client: &Client) -> Result<()> {
    let purges = client.get::<List>(ROUTE).await?.purges.into_iter();
    let rows = purges.map(|it| {
        let state = format!("{:?}", it.state).to_lowercase();
        [
            it.id.unwrap_or_default(),
            it.requested_at,
            it.rows.to_string(),
            state,
        ]
        .map(|it| inert(&it))
        .into()
    });
    let mut out = output::stdout();
    output::table(
        &mut out,
        &[
            ("id", Left),
            ("asked for", Left),
            ("records", Right),
            ("state", Left),
        ],
        &rows.collect_vec(),
    )?;
    Ok(out.flush()?)
}
