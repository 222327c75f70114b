//! `stratum search`. Rows are printed oldest first, so the newest are by the prompt and a tail
//! carries on from them.

use std::{
    io::{self, IsTerminal, Write},
    sync::Arc,
    time::Instant,
};

use console::{Style, style};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Map, Value, json, value::RawValue};

use crate::{
    client::{Client, RETRY_PAUSE, Stats, TIMEOUT_DEFAULT},
    failure::{Failure, Result},
    output::{self, inert},
    scope::{Scope, search_command},
    slices::{Page, SlicedSearch},
    sql, trace,
};

const PAGE_ROWS: usize = 5000;
const SCREEN_ROWS: usize = 100;
const TABLE_ROWS: usize = 1000;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Prints only the newest so many, or the first groups; 0 for all [default: 100 on a terminal, or with --follow and
    /// no --since; else all]
    #[arg(short = 'n', long)]
    limit: Option<usize>,
    /// Goes on to print each match as it is stored, late ones too
    #[arg(short, long, conflicts_with = "until")]
    follow: bool,
    /// Also prints each row's host, trace id, scope and attributes, and a span's status message, events and links
    #[arg(short, long)]
    verbose: bool,

    /// Prints the search as SQL, in place of its rows
    #[arg(long, conflicts_with_all = ["follow", "json"])]
    show_sql: bool,
    #[command(flatten)]
    pub scope: Scope,
    /// A step chooses the columns.
    #[arg(skip)]
    is_tabular: bool,
}

/// What the node says of the query's steps. Only it parses the query.
#[derive(Default, Deserialize)]
struct Steps {
    tabular: bool,
    ordered: bool,
}

pub async fn run(mut args: Args) -> Result<()> {
    let client = args.scope.connection.open()?;
    let is_a_glance = match args.follow {
        true => args.scope.since.is_none(),
        false => output::is_terminal(),
    };
    let limit = args
        .limit
        .unwrap_or(if is_a_glance { SCREEN_ROWS } else { 0 });
    let mut request = args.scope.request();
    let steps: Steps = match args.scope.query.contains('|') {
        true => {
            client
                .post("/api/v1/search/steps", &request, *args.scope.timeout)
                .await?
        }
        false => Steps::default(),
    };
    args.is_tabular = steps.tabular;
    let args = Arc::new(args);
    if steps.tabular && !args.follow {
        // A step's `limit` says how many rows are wanted, on a terminal too.
        let limit = args.limit.unwrap_or(match is_a_glance && !steps.ordered {
            true => TABLE_ROWS,
            false => 0,
        });
        return table(&client, &args, request, limit).await;
    }
    // The steps then say which rows come first, and the order stays as they left it.
    let is_ordered = steps.ordered;
    request["order"] = json!(if limit == 0 && !is_ordered {
        "oldest"
    } else {
        "newest"
    });
    // Without a limit each page is printed as it comes. With one they come newest first, and wait
    // to be reversed.
    let (mut held, mut count, mut has_trace, mut spent) = (Vec::new(), 0, false, (0, 0));
    let last = loop {
        let wanted = if args.show_sql {
            1
        } else if limit == 0 {
            PAGE_ROWS
        } else {
            PAGE_ROWS.min(limit - count)
        };
        request["limit"] = wanted.into();
        let draw = |so_far: &Page, out: &mut Vec<u8>| {
            args.write(out, so_far.rows.iter().take(SCREEN_ROWS))
        };
        let mut page: Page = client
            .query("/api/v1/search", &request, *args.scope.timeout, draw)
            .await?;
        if args.show_sql {
            return Ok(writeln!(io::stdout(), "{}", page.sql)?);
        }
        if let Some(id) = page
            .trace_id
            .as_ref()
            .filter(|_| count == 0 && !args.scope.json && !args.scope.spans)
        {
            has_trace = draw_if_found(&client, id).await?;
        }
        if (limit, count) == (0, 0)
            && !is_ordered
            && let Some(search) =
                SlicedSearch::of(&client, &request, *args.scope.timeout, &page).await
        {
            let (args, started) = (args.clone(), Instant::now());
            let draw = move |page: &Page, out: &mut Vec<u8>| args.write(out, page.rows.iter());
            let printed = search.print(draw, &mut output::stdout()).await?;
            (count, page.next) = (printed.rows, None);
            spent = (started.elapsed().as_millis() as u64, printed.bytes_read);
            break page;
        }
        count += page.rows.len();
        spent = (
            spent.0 + page.stats.elapsed_ms,
            spent.1 + page.stats.bytes_read,
        );
        if limit == 0 || is_ordered {
            args.print(page.rows.iter())?
        } else {
            held.append(&mut page.rows)
        }
        request["cursor"] = json!(page.next);
        if page.next.is_none() || count == limit {
            break page;
        }
    };
    args.print(held.iter().rev())?;
    if args.follow {
        if last.next.is_some() && args.limit.is_none() {
            output::warn(format!(
                "earlier rows match than these {count}: give --since to get them all"
            ));
        }
        // The range is where a pasted line that is no valid query has a row to show for itself.
        let mut tail = args.scope.request();
        (tail["after"], tail["timeout_ms"]) = (json!(last.snapshot), Value::Null);
        return follow(&client, &args, tail).await;
    }
    if count == 0 && !has_trace {
        let search =
            stratum_search::Search::compile(stratum_model::Signal::Logs, &args.scope.query);
        let has_own_times = search.is_ok_and(|it| it.own_times().is_some());
        let advice = if args.scope.since.is_none() && !has_own_times {
            " within an hour; try --since 1d"
        } else {
            ""
        };
        let hints = if args.scope.query.is_empty() {
            None
        } else {
            hints(&client, &args.scope).await
        };
        return Err(Failure::NothingFound(format!(
            "nothing matches{advice}{}",
            hints.unwrap_or_default()
        )));
    }
    let rows = output::counted(count as u64, if args.scope.spans { "span" } else { "line" });
    let rows = if last.next.is_some() {
        format!(
            "The {} {rows} (--limit gives more)",
            if is_ordered { "first" } else { "newest" }
        )
    } else {
        rows
    };
    output::footnote(
        &rows,
        &Stats {
            elapsed_ms: spent.0,
            bytes_read: spent.1,
            ..last.stats
        },
    );
    Ok(())
}

/// Prints at most `limit` rows, and all groups unless `--limit` is given. With 0 it prints all.
async fn table(client: &Client, args: &Args, mut request: Value, limit: usize) -> Result<()> {
    let limit = if limit == 0 { usize::MAX } else { limit };
    request["limit"] = limit.min(TABLE_ROWS).into();
    let mut answer: sql::Answer = client
        .query(
            "/api/v1/search/table",
            &request,
            *args.scope.timeout,
            |so_far, out| sql::write_table(out, so_far),
        )
        .await?;
    if args.show_sql {
        return Ok(writeln!(io::stdout(), "{}", answer.sql)?);
    }
    if answer.rows.is_empty() {
        return Err(Failure::NothingFound("nothing matches".into()));
    }
    if args.limit.is_some() && answer.rows.len() > limit {
        answer.rows.truncate(limit);
        answer.more = true;
    }
    // A table has no cursor, so a longer one is read again in pages.
    let mut count = answer.rows.len();
    if answer.more && count < limit {
        (count, answer.rows) = (0, Vec::new());
        while answer.more && count < limit {
            request["limit"] = PAGE_ROWS.min(limit - count).into();
            let page: Page = client
                .post("/api/v1/search", &request, *args.scope.timeout)
                .await?;
            for row in &page.rows {
                answer.rows.push(sql::cells_of(row)?);
            }
            if !output::is_terminal() {
                let mut out = output::stdout();
                sql::write_lines(&mut out, &answer, args.scope.json)?;
                out.flush()?;
                answer.rows.clear();
            }
            (count, answer.more) = (count + page.rows.len(), page.next.is_some());
            request["cursor"] = json!(page.next);
        }
    }
    if answer.more {
        output::warn(format!(
            "more rows match than these {count}: a larger --limit gives more, and 0 gives all"
        ));
    }
    for (column, skipped) in answer.columns.iter().zip(&answer.skipped) {
        if let Some(values @ 1..) = *skipped {
            let (column, values) = (inert(column), output::counted(values, "value"));
            output::warn(format!(
                "{column} skipped {values} that it could not measure"
            ));
        }
    }
    sql::print(&answer, args.scope.json)
}

/// Lines that say why nothing matched. Only a person waits for them.
async fn hints(client: &Client, scope: &Scope) -> Option<String> {
    io::stderr().is_terminal().then_some(())?;
    let answer: Value = client
        .post("/api/v1/search/hints", &scope.request(), *scope.timeout)
        .await
        .ok()?;
    let lines = |hint: &Value| {
        let [reason, query, signal] =
            ["reason", "query", "signal"].map(|key| hint[key].as_str().unwrap_or_default());
        let command = inert(&search_command(query, signal));
        // A hint has a time only if it found nothing in the range that was asked.
        let range = match hint["time"].as_str() {
            Some(time) => format!(" --since {time:.10}"),
            None => scope.range_flags(),
        };
        format!("\n\n{}\n    {command}{range}", inert(reason))
    };
    Some(answer["hints"].as_array()?.iter().map(lines).collect())
}

async fn draw_if_found(client: &Client, id: &str) -> Result<bool> {
    match trace::draw(client, id).await {
        Ok(()) => Ok(writeln!(io::stdout()).map(|()| true)?),
        Err(Failure::NothingFound(_)) => Ok(false),
        Err(failure) => Err(failure),
    }
}

/// Outlasts outages, and misses nothing stored during them. If its place has expired meanwhile, it
/// fails.
async fn follow(client: &Client, args: &Args, mut request: Value) -> Result<()> {
    let mut is_cut_off = false;
    loop {
        match client
            .post::<Page>("/api/v1/search/tail", &request, TIMEOUT_DEFAULT)
            .await
        {
            Ok(page) => {
                args.print(page.rows.iter())?;
                (request["cursor"], is_cut_off) = (json!(page.next), false);
            }
            Err(Failure::Unavailable(reason)) => {
                if !std::mem::replace(&mut is_cut_off, true) {
                    output::warn(format!("trying again, from the same place: {reason}"));
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Err(failure) => return Err(failure),
        }
    }
}

impl Args {
    fn print<'r>(&self, rows: impl Iterator<Item = &'r Box<RawValue>>) -> io::Result<()> {
        self.write(&mut output::stdout(), rows)
    }

    fn write<'r>(
        &self,
        out: &mut impl Write,
        rows: impl Iterator<Item = &'r Box<RawValue>>,
    ) -> io::Result<()> {
        let is_terminal = output::is_terminal();
        for row in rows {
            if self.scope.json {
                writeln!(out, "{}", output::inert_json(row.get()))?;
            } else if self.is_tabular {
                writeln!(out, "{}", sql::tab_separated(&sql::cells_of(row)?))?;
            } else {
                writeln!(out, "{}", self.line(self.printable(row)?, is_terminal))?;
            }
        }
        out.flush()
    }

    /// Most of a row is its attributes and its resource, which are decoded only to be printed.
    fn printable(&self, row: &RawValue) -> serde_json::Result<Map<String, Value>> {
        let stratum_logparse::Members(members) = serde_json::from_str(row.get())?;
        (members.into_iter())
            .filter(|(_, value)| self.verbose || !value.get().starts_with(['{', 'n']))
            .map(|(key, value)| Ok((key.into(), serde_json::from_str(value.get())?)))
            .collect()
    }

    /// In a pipe it is always one line. On a terminal a stack trace keeps its shape.
    ///
    /// A `parse` step adds keys to the row, and may take any name, so no key is sure of its type.
    fn line(&self, mut row: Map<String, Value>, is_terminal: bool) -> String {
        let (line_break, tab) = if is_terminal {
            ("\n  │ ", "  ")
        } else {
            ("\\n", "\t")
        };
        let (level, body) = match self.scope.spans {
            true => ("status", "name"),
            false => ("level", "body"),
        };
        let [time, level, service, body, trace_id, host] =
            ["time", level, "service", body, "trace_id", "host"]
                .map(|key| row.swap_remove(key).unwrap_or_default());
        let text = |value: &Value| inert(value.as_str().unwrap_or("-"));
        let level = text(&level);
        let colour = match &*level {
            "ERROR" | "FATAL" => Style::new().red().bold(),
            "WARN" => Style::new().yellow(),
            "INFO" | "OK" => Style::new().green(),
            _ => Style::new().dim(),
        };
        let to_the_millisecond = format!("{:.23}Z", text(&time));
        let mut words = vec![
            style(to_the_millisecond).dim().to_string(),
            format!("{:5}", colour.apply_to(level)),
            style(text(&service)).cyan().to_string(),
            body.as_str()
                .unwrap_or_default()
                .split('\n')
                .map(|line| inert(&line.replace('\t', tab)))
                .join(line_break),
        ];
        words.extend(
            row.get("duration_ns")
                .and_then(Value::as_i64)
                .map(output::duration),
        );
        let pair =
            |(key, value): (&str, &Value)| Some(inert(&format!("{key}={}", value.as_str()?)));
        let (unprinted, if_verbose): (&[_], &[_]) = match self.scope.spans {
            true => (
                &["span_id", "parent_span_id", "kind"],
                &[
                    "scope_name",
                    "scope_version",
                    "scope_attributes",
                    "status_message",
                    "trace_state",
                    "events",
                    "links",
                ],
            ),
            false => (
                &["span_id", "severity_text", "observed_time"],
                &["scope_name", "scope_version", "scope_attributes"],
            ),
        };
        // A log's event name is printed as a parsed field is: it may be all that the log says.
        let parsed =
            by_key(&row).filter(|(key, _)| !unprinted.contains(key) && !if_verbose.contains(key));
        words.extend(
            parsed
                .filter_map(pair)
                .map(|it| style(it).bold().to_string()),
        );
        let mut details = vec![("trace_id", &trace_id)];
        if self.verbose {
            details.push(("host", &host));
            let attributes = row.get("attributes").and_then(Value::as_object);
            details.extend(attributes.into_iter().flat_map(by_key));
            details.extend(
                if_verbose
                    .iter()
                    .filter_map(|&key| Some((key, row.get(key)?))),
            );
        }
        // A span is of little use without its trace.
        if self.verbose || self.scope.spans {
            words.extend(
                details
                    .into_iter()
                    .filter_map(pair)
                    .map(|it| style(it).dim().to_string()),
            );
        }
        words.into_iter().join(" ")
    }
}

fn by_key(object: &Map<String, Value>) -> impl Iterator<Item = (&str, &Value)> {
    let members = object.iter().map(|(key, value)| (key.as_str(), value));
    members.sorted_by_key(|(key, _)| *key)
}
