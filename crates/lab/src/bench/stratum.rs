//! How Stratum is asked: the SQL and the Jaeger calls that an engineer would write, and how to read
//! what comes back.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, SecondsFormat};
use itertools::Itertools;
use reqwest::StatusCode;
use serde::Deserialize;
use serde_json::Value;

use super::answer::{Answer, QueryReply, Row, Trace};
use super::group::Group;
use super::question::{
    Condition, Filter, Measure, Order, Place, QUANTILES, Question, Symptom, Window,
};
use super::routes;
use super::search::Basis;
use crate::client::{Client, Failure, Query};
use crate::kestrel::{self, Attribute, Level, Signal};

pub async fn ask(node: &Client, question: &Question, timeout: Duration) -> Result<QueryReply> {
    match question {
        Question::Trace { .. } | Question::TraceSearch { .. } => {
            ask_jaeger(node, &phrase(question)).await
        }
        Question::Search(search) if search.is_sql() => {
            let window = search.window_at(kestrel::now());
            let (reply, snapshot) = ask_sql(
                node,
                &search.question(window.clone(), 0),
                search.snapshot,
                timeout,
            )
            .await?;
            Ok(QueryReply {
                basis: Some(Basis {
                    window,
                    snapshot,
                    step_ms: 0,
                }),
                ..reply
            })
        }
        Question::Search(search) => routes::ask(node, search, timeout).await,
        _ => Ok(ask_sql(node, question, None, timeout).await?.0),
    }
}

/// Also gives the snapshot that was read.
async fn ask_sql(
    node: &Client,
    question: &Question,
    snapshot: Option<u64>,
    timeout: Duration,
) -> Result<(QueryReply, u64)> {
    let timeout_ms = Some(timeout.as_millis() as u64);
    let table = node
        .query(&Query {
            timeout_ms,
            snapshot,
            ..Query::new(phrase(question))
        })
        .await?;
    ensure!(!table.partial, "the answer is partial");
    let answer = super::table::read(question, &table.rows)?;
    let stats = table.stats;
    let reply = QueryReply {
        elapsed_ms: Some(stats.elapsed_ms),
        ..QueryReply::new(answer, table.stale, stats.requests, stats.bytes_read)
    };
    Ok((reply, table.snapshot))
}

/// An unknown trace is an answer too, and its cost counts.
async fn ask_jaeger(node: &Client, path: &str) -> Result<QueryReply> {
    let response = node.get(path).send().await?;
    let header = |name| {
        response
            .headers()
            .get(name)
            .and_then(|value| value.to_str().ok())
    };
    let number = |name| {
        header(name)
            .and_then(|text| text.parse().ok())
            .with_context(|| format!("no {name} header"))
    };
    let (requests, bytes_read) = (number("Stratum-Requests"), number("Stratum-Bytes-Read"));
    let stale = header("Stratum-Stale") == Some("true");
    let traces = match response.status() {
        StatusCode::NOT_FOUND => Vec::new(),
        StatusCode::OK => response.json::<JaegerTraces>().await?.data,
        _ => bail!(Failure::of(response).await),
    };
    let answer = Answer::Traces(traces.iter().map(JaegerTrace::read).try_collect()?);
    Ok(QueryReply::new(answer, stale, requests?, bytes_read?))
}

/// The question as SQL, as the path of a call to Jaeger's API, or as a request to a search route.
pub fn phrase(question: &Question) -> String {
    match question {
        Question::Trace { id } => format!("/api/traces/{id:032x}"),
        Question::TraceSearch {
            service,
            window,
            symptom,
            limit,
        } => {
            let symptom = match symptom {
                Symptom::Error => "tags=%7B%22error%22%3A%22true%22%7D".to_owned(),
                Symptom::SlowerThan { millis } => format!("minDuration={millis}ms"),
            };
            let (start, end) = (window.start / 1_000, window.end / 1_000);
            format!(
                "/api/traces?service={}&start={start}&end={end}&{symptom}&limit={limit}",
                service.name()
            )
        }
        Question::Lines {
            filter,
            order,
            limit,
        } => {
            let order = if *order == Order::NewestFirst {
                "time DESC"
            } else {
                "time"
            };
            format!(
                "SELECT time, service, host, level, body, trace_id {} ORDER BY {order} LIMIT {limit}",
                from(filter)
            )
        }
        Question::Totals {
            filter,
            by,
            measure,
            top,
        } => {
            let measure = match *measure {
                Measure::Count => "count(*)".to_owned(),
                Measure::Sum(summed) => format!("sum(TRY_CAST({} AS BIGINT))", attribute(summed)),
                Measure::Distinct(counted) => format!("count(DISTINCT {})", attribute(counted)),
            };
            let (groups, positions) = (
                by.iter().copied().map(group).join(", "),
                (1..=by.len()).join(", "),
            );
            let order = if matches!(by[0], Group::Time { .. }) {
                "1"
            } else {
                "n DESC"
            };
            let limit = top.map(|top| format!(" LIMIT {top}")).unwrap_or_default();
            format!(
                "SELECT {groups}, {measure} AS n {} GROUP BY {positions} ORDER BY {order}{limit}",
                from(filter)
            )
        }
        Question::Latency { filter, by } => {
            let quantiles = QUANTILES.map(|q| {
                format!(
                    "approx_percentile_cont(duration_ns, {q}) AS p{:.0}",
                    q * 100.0
                )
            });
            format!(
                "SELECT {0}, {1} {2} GROUP BY {0}",
                group(*by),
                quantiles.join(", "),
                from(filter)
            )
        }
        Question::Slowest { filter, limit } => format!(
            "SELECT time, duration_ns, span_id, parent_span_id, service, name, status, trace_id, host, attributes, \
             resource {} ORDER BY duration_ns DESC LIMIT {limit}",
            from(filter)
        ),
        Question::Search(search) if search.is_sql() => {
            phrase(&search.question(search.window.clone(), 0))
        }
        Question::Search(search) => {
            let (route, body) = routes::request(search);
            format!("{route} {body}")
        }
        Question::Join { service, window } => format!(
            "SELECT s.service, count(*) AS n FROM logs l JOIN spans s ON l.trace_id = s.trace_id \
             WHERE l.service = '{}' AND l.level = 'ERROR' AND {} AND {} GROUP BY 1 ORDER BY n DESC",
            service.name(),
            during("l.time", window),
            during("s.time", window),
        ),
    }
}

fn from(filter: &Filter) -> String {
    let table = if filter.signal == Signal::Logs {
        "logs"
    } else {
        "spans"
    };
    let conditions = filter
        .conditions
        .iter()
        .map(|condition| predicate(filter.signal, condition));
    let conditions = conditions
        .chain(filter.window.as_ref().map(|window| during("time", window)))
        .join(" AND ");
    if conditions.is_empty() {
        format!("FROM {table}")
    } else {
        format!("FROM {table} WHERE {conditions}")
    }
}

fn predicate(signal: Signal, condition: &Condition) -> String {
    // The web UI does not know which of the two maps holds a key.
    let in_either = |key: &str, test: &dyn Fn(String) -> String| {
        format!(
            "({})",
            ["attributes", "resource"]
                .map(|map| test(format!("{map}['{key}']")))
                .join(" OR ")
        )
    };
    match condition {
        Condition::Service(service) => format!("service = '{}'", service.name()),
        Condition::Host(host) => format!("host = '{}'", host.name()),
        Condition::Error if signal == Signal::Logs => "level = 'ERROR'".to_owned(),
        Condition::Error => "status = 'ERROR'".to_owned(),
        Condition::Trace(id) => format!("trace_id = '{id:032x}'"),
        Condition::Has(wanted) => format!("{} IS NOT NULL", attribute(*wanted)),
        Condition::Word(word) => format!("has_token(body, '{word}')"),
        Condition::Substring(text) => format!("body LIKE '%{text}%'"),
        Condition::Regex(regex) => format!("regexp_like(body, '{regex}')"),
        Condition::Id(id, value, place) => {
            let text = id.text(*value);
            let (in_body, in_attribute) = (
                format!("has_token(body, '{text}')"),
                format!("{} = '{text}'", attribute(*id)),
            );
            match place {
                Place::Body => in_body,
                Place::Attribute => in_attribute,
                Place::Either => format!("({in_body} OR {in_attribute})"),
            }
        }
        Condition::Services(services) => format!(
            "service IN ('{}')",
            services.iter().map(|it| it.name()).join("', '")
        ),
        Condition::LevelAtLeast(least) => {
            format!(
                "level IN ('{}')",
                Level::ALL
                    .iter()
                    .filter(|it| *it >= least)
                    .map(|it| it.name())
                    .join("', '")
            )
        }
        Condition::Is(field, key) => {
            let test = |place| format!("{place} = '{}'", field.name(*key).unwrap_or_default());
            match field {
                Group::Pod | Group::Version | Group::Attribute(_) => {
                    in_either(field.field(), &test)
                }
                _ => test(group(*field)),
            }
        }
        Condition::StatusAtLeast(status) => in_either(Attribute::StatusCode.key(), &|place| {
            format!("TRY_CAST({place} AS DOUBLE) >= {status}.0")
        }),
        Condition::LastsAtLeast { nanos } => format!("duration_ns >= {nanos}"),
        Condition::Phrase(phrase) => format!("has_token(body, '{}')", phrase.replace('\'', "''")),
        Condition::Not(condition) => format!("({}) IS NOT TRUE", predicate(signal, condition)),
    }
}

fn during(column: &str, window: &Window) -> String {
    format!(
        "{column} >= '{}' AND {column} < '{}'",
        timestamp(window.start),
        timestamp(window.end)
    )
}

pub fn timestamp(time: i64) -> String {
    DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::AutoSi, true)
}

fn attribute(attribute: Attribute) -> String {
    format!("attributes['{}']", attribute.key())
}

fn group(group: Group) -> String {
    match group {
        Group::Service => "service".to_owned(),
        Group::Host => "host".to_owned(),
        Group::Pod => "resource['k8s.pod.name']".to_owned(),
        Group::Version => "resource['service.version']".to_owned(),
        Group::Level | Group::Status | Group::Operation => group.field().to_owned(),
        Group::Time { millis } => format!("date_bin(INTERVAL '{} seconds', time)", millis / 1_000),
        Group::Attribute(grouped) => attribute(grouped),
    }
}

#[derive(Deserialize)]
struct JaegerTraces {
    data: Vec<JaegerTrace>,
}

#[derive(Deserialize)]
struct JaegerTrace {
    #[serde(rename = "traceID")]
    id: String,
    spans: Vec<JaegerSpan>,
    processes: HashMap<String, JaegerProcess>,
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
    references: Vec<JaegerReference>,
    tags: Vec<JaegerTag>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JaegerProcess {
    service_name: String,
}

#[derive(Deserialize)]
struct JaegerReference {
    #[serde(rename = "spanID")]
    id: String,
}

#[derive(Deserialize)]
struct JaegerTag {
    key: String,
    value: Value,
}

impl JaegerTrace {
    fn read(&self) -> Result<Trace> {
        let row = |span: &JaegerSpan| {
            let parent = span.references.first().map_or("0", |parent| &parent.id);
            let ids = [
                u64::from_str_radix(&span.id, 16)?,
                u64::from_str_radix(parent, 16)?,
            ];
            let service = &self
                .processes
                .get(&span.process)
                .context("a span has no process")?
                .service_name;
            let failed = span
                .tags
                .iter()
                .any(|tag| tag.key == "error" && tag.value == true);
            anyhow::Ok(Row::span(
                span.start_time,
                span.duration,
                ids,
                [service, &span.operation_name],
                failed,
            ))
        };
        Ok(Trace {
            id: u128::from_str_radix(&self.id, 16)?,
            spans: self.spans.iter().map(row).try_collect()?,
        })
    }
}
