//! How Stratum's search routes are asked, and how their answers are read, whole or line by line.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use itertools::Itertools;
use reqwest::header::ACCEPT;
use serde::Deserialize;
use serde_json::{Value, json};

use super::answer::{Answer, Label, QueryReply, Row};
use super::group::Group;
use super::question::{Condition, Place};
use super::search::{BUCKETS, Basis, Search, View};
use super::stratum::timestamp;
use super::table::parse_time;
use crate::client::{Client, Failure, Stats};
use crate::kestrel::{Attribute, Signal};

/// The route, and the body to post to it.
pub fn request(search: &Search) -> (&'static str, Value) {
    let (route, mut body) = match search.view {
        View::Histogram => ("/api/v1/search/histogram", json!({ "buckets": BUCKETS })),
        View::Values { of, limit } => (
            "/api/v1/search/values",
            json!({ "field": of.field(), "limit": limit }),
        ),
        View::Newest { limit } => ("/api/v1/search", json!({ "limit": limit })),
        View::Percentiles { .. } | View::Slowest { .. } => unreachable!("these are asked in SQL"),
    };
    body["query"] = search.conditions.iter().map(term).join(" ").into();
    body["signal"] = (if search.signal == Signal::Logs {
        "logs"
    } else {
        "spans"
    })
    .into();
    body["from"] = timestamp(search.window.start).into();
    body["to"] = (if search.ends_now {
        "now".to_owned()
    } else {
        timestamp(search.window.end)
    })
    .into();
    // A server from before `round` ignores it, and its answer says that the bounds did not move.
    if search.round {
        body["round"] = true.into();
    }
    (route, body)
}

/// As the search language takes any text literally.
pub fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\""))
}

fn term(condition: &Condition) -> String {
    match condition {
        Condition::Service(service) => format!("service:{}", service.name()),
        Condition::Services(services) => format!(
            "service:({})",
            services.iter().map(|it| it.name()).join(" OR ")
        ),
        Condition::Host(host) => format!("host:{}", host.name()),
        Condition::Error => "level:error".to_owned(),
        Condition::LevelAtLeast(level) => format!("level>={}", level.name().to_lowercase()),
        Condition::Trace(id) => format!("trace_id:{id:032x}"),
        Condition::Has(attribute) => format!("{}:*", attribute.key()),
        Condition::Is(group, key) => format!(
            "{}:{}",
            group.field(),
            quoted(&group.name(*key).unwrap_or_default())
        ),
        Condition::StatusAtLeast(status) => format!("{}>={status}", Attribute::StatusCode.key()),
        Condition::LastsAtLeast { nanos } => format!("duration>={nanos}ns"),
        Condition::Word(word) => (*word).to_owned(),
        Condition::Phrase(word) if word.bytes().all(|byte| byte.is_ascii_lowercase()) => {
            word.clone()
        }
        Condition::Phrase(phrase) => quoted(phrase),
        Condition::Substring(text) => format!("/{}/", regex::escape(text)),
        Condition::Regex(regex) => format!("/{regex}/"),
        Condition::Id(id, value, place) => {
            let (key, text) = (id.key(), id.text(*value));
            match place {
                Place::Body => text,
                Place::Attribute => format!("{key}:{text}"),
                Place::Either => format!("({text} OR {key}:{text})"),
            }
        }
        Condition::Not(condition) => format!("-{}", term(condition)),
    }
}

pub async fn ask(node: &Client, search: &Search, timeout: Duration) -> Result<QueryReply> {
    let (route, mut body) = request(search);
    body["timeout_ms"] = (timeout.as_millis() as u64).into();
    let mut request = node.post(route).json(&body);
    if search.give_up_after.is_some() {
        request = request.header(ACCEPT, "application/x-ndjson");
    }
    let mut progress = Progress::default();
    let reading = async {
        let mut response = request.send().await?;
        if !response.status().is_success() {
            return Err(Failure::of(response).await.into());
        }
        let mut unread = Vec::new();
        while let Some(chunk) = response.chunk().await? {
            let mut searched = unread.len();
            unread.extend_from_slice(&chunk);
            while let Some(end) = memchr::memchr(b'\n', &unread[searched..]) {
                progress.note(&unread.drain(..=searched + end).collect_vec())?;
                searched = 0;
            }
        }
        // A server without progressive answers sends one, with no end of line.
        progress.note(&unread)
    };
    // Dropping the request closes its connection, as leaving the page does.
    let outcome =
        tokio::time::timeout(search.give_up_after.unwrap_or(Duration::MAX), reading).await;
    let is_finished = outcome.ok().transpose()?.is_some();
    let Progress { first_answer, last } = progress;
    let Stats {
        requests,
        bytes_read,
        ..
    } = last
        .as_ref()
        .and_then(|line| line.stats)
        .unwrap_or_default();
    let unfinished = QueryReply {
        first_answer,
        ..QueryReply::new(Answer::Unfinished, false, requests, bytes_read)
    };
    if !is_finished {
        return Ok(unfinished);
    }
    let line = last
        .filter(|line| !line.partial)
        .context("the answer ended before it was exact")?;
    let (basis, answer) = line
        .basis()
        .zip(line.answer(search.view))
        .context("the answer lacks a field")?;
    Ok(QueryReply {
        answer,
        stale: line.stale,
        elapsed_ms: line.stats.map(|it| it.elapsed_ms),
        basis: Some(basis),
        ..unfinished
    })
}

#[derive(Default)]
struct Progress {
    first_answer: Option<Instant>,
    last: Option<Line>,
}

impl Progress {
    fn note(&mut self, text: &[u8]) -> Result<()> {
        if text.trim_ascii().is_empty() {
            return Ok(());
        }
        let line: Line = serde_json::from_slice(text).context("reading the answer")?;
        if let Some(error) = line.error {
            bail!("{error}");
        }
        // A line that has searched nothing yet is no answer.
        if !line.partial || line.progress > 0.0 {
            self.first_answer.get_or_insert_with(Instant::now);
        }
        self.last = Some(line);
        Ok(())
    }
}

/// An answer of any of the routes, so far or in full.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Line {
    error: Option<String>,
    partial: bool,
    progress: f64,
    stale: bool,
    stats: Option<Stats>,
    snapshot: Option<u64>,
    from: Option<String>,
    to: Option<String>,
    rows: Option<Vec<Found>>,
    step_ms: i64,
    buckets: Option<Vec<Bucket>>,
    values: Option<Vec<ValueCount>>,
}

/// A log line or a span.
#[derive(Deserialize)]
struct Found {
    time: String,
    service: String,
    host: Option<String>,
    level: Option<String>,
    body: Option<String>,
    trace_id: Option<String>,
    span_id: Option<String>,
    parent_span_id: Option<String>,
    name: Option<String>,
    status: Option<String>,
    duration_ns: Option<i64>,
}

#[derive(Deserialize)]
struct Bucket {
    time: String,
    counts: HashMap<String, u64>,
}

#[derive(Deserialize)]
struct ValueCount {
    value: String,
    count: u64,
}

impl Line {
    fn basis(&self) -> Option<Basis> {
        let window = parse_time(self.from.as_ref()?)?..parse_time(self.to.as_ref()?)?;
        Some(Basis {
            window,
            snapshot: self.snapshot?,
            step_ms: self.step_ms,
        })
    }

    fn answer(&self, view: View) -> Option<Answer> {
        Some(match view {
            View::Histogram => {
                let mut totals = Vec::new();
                for Bucket { time, counts } in self.buckets.as_ref()? {
                    let start = Group::every(1).name(parse_time(time)? as u64);
                    let label =
                        |series: &String| Label::new(&[start.clone(), Some(series.clone())]);
                    totals.extend(
                        counts
                            .iter()
                            .filter(|it| *it.1 > 0)
                            .map(|(series, count)| (label(series), *count)),
                    );
                }
                Answer::Totals(totals)
            }
            View::Values { .. } => {
                let total = |it: &ValueCount| (Label::new(&[Some(it.value.clone())]), it.count);
                Answer::Totals(self.values.as_ref()?.iter().map(total).collect())
            }
            _ => Answer::Lines(
                self.rows
                    .as_ref()?
                    .iter()
                    .map(Found::read)
                    .collect::<Option<_>>()?,
            ),
        })
    }
}

impl Found {
    fn read(&self) -> Option<Row> {
        fn text(field: &Option<String>) -> &str {
            field.as_deref().unwrap_or("")
        }
        let time = parse_time(&self.time)?;
        let Some(duration_ns) = self.duration_ns else {
            let [host, level, body, trace_id] =
                [&self.host, &self.level, &self.body, &self.trace_id].map(text);
            return Some(Row::line(
                time,
                [&self.service, host, level, body, trace_id],
            ));
        };
        let [id, parent, name, status] = [
            &self.span_id,
            &self.parent_span_id,
            &self.name,
            &self.status,
        ]
        .map(text);
        Row::span_of_columns(time, duration_ns, [id, parent, &self.service, name, status])
    }
}

#[cfg(test)]
mod tests {
    use axum::{Router, body::Body, routing::post};
    use futures::{StreamExt, stream};

    use super::*;

    const NOTHING_YET: &str = "{\"partial\":true,\"progress\":0}\n";
    const SO_FAR: &str = "{\"partial\":true,\"progress\":0.5}\n";
    const EXACT: &str =
        r#"{"rows":[],"snapshot":1,"from":"2027-01-01T00:00:00Z","to":"2027-01-02T00:00:00Z"}"#;

    /// Whether the answer was exact, and whether any came; `None` for a failure.
    async fn outcome(chunks: &'static [&'static str], hangs: bool) -> Option<(bool, bool)> {
        let reply = move || async move {
            let silence = stream::pending().take(usize::from(hangs));
            Body::from_stream(
                stream::iter(chunks)
                    .chain(silence)
                    .map(|chunk| anyhow::Ok(*chunk)),
            )
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let node = Client::new(&format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(
            axum::serve(listener, Router::new().route("/api/v1/search", post(reply))).into_future(),
        );
        let search = Search {
            signal: Signal::Logs,
            conditions: Vec::new(),
            window: 0..1,
            ends_now: false,
            view: View::Newest { limit: 1 },
            round: false,
            snapshot: None,
            give_up_after: Some(Duration::from_secs(if hangs { 3 } else { 100 })),
        };
        let reply = ask(&node, &search, Duration::from_secs(100)).await.ok()?;
        Some((
            matches!(reply.answer, Answer::Lines(_)),
            reply.first_answer.is_some(),
        ))
    }

    #[tokio::test]
    async fn a_stream_must_end_in_the_exact_answer_unless_it_is_left() {
        let outcomes = tokio::join!(
            outcome(&[EXACT], false),
            outcome(
                &[
                    "{\"partial\":true,",
                    "\"progress\":0.1}\n",
                    SO_FAR,
                    EXACT,
                    "\n"
                ],
                false
            ),
            outcome(&[SO_FAR], false),
            outcome(&[SO_FAR, "{\"error\":\"no\"}\n"], false),
            outcome(&[SO_FAR], true),
            outcome(&[NOTHING_YET], true),
        );
        let (exact, left) = (Some((true, true)), |had_answer| Some((false, had_answer)));
        assert_eq!(
            outcomes,
            (exact, exact, None, None, left(true), left(false))
        );
    }
}
