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
use super::question::{
    Condition, Filter, Group, Measure, Order, Place, QUANTILES, Question, Symptom, Window,
};
use crate::client::{Client, Query};
use crate::kestrel::{Attribute, Signal};

pub async fn ask(node: &Client, question: &Question, timeout: Duration) -> Result<QueryReply> {
    let words = phrase(question);
    if matches!(
        question,
        Question::Trace { .. } | Question::TraceSearch { .. }
    ) {
        return ask_jaeger(node, &words).await;
    }
    let table = node
        .query(&Query {
            timeout_ms: Some(timeout.as_millis() as u64),
            ..Query::new(words)
        })
        .await?;
    ensure!(!table.partial, "the answer is partial");
    let answer = super::table::read(question, &table.rows)?;
    Ok(QueryReply {
        answer,
        stale: table.stale,
        requests: table.stats.requests,
        bytes_read: table.stats.bytes_read,
    })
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
        status => bail!("{status}: {}", response.text().await?),
    };
    let answer = Answer::Traces(traces.iter().map(JaegerTrace::read).try_collect()?);
    Ok(QueryReply {
        answer,
        stale,
        requests: requests?,
        bytes_read: bytes_read?,
    })
}

/// The question as SQL, or as the path of a call to Jaeger's API.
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
        Question::Latency { service, window } => {
            let quantiles = QUANTILES.map(|q| {
                format!(
                    "approx_percentile_cont(duration_ns, {q}) AS p{:.0}",
                    q * 100.0
                )
            });
            let spans = from(&Filter::spans(
                Some(window.clone()),
                [Condition::Service(*service)],
            ));
            format!(
                "SELECT name, {} {spans} GROUP BY name",
                quantiles.join(", ")
            )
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
    let (table, error) = match filter.signal {
        Signal::Logs => ("logs", "level = 'ERROR'"),
        Signal::Spans => ("spans", "status = 'ERROR'"),
    };
    let conditions = filter.conditions.iter().map(|condition| match condition {
        Condition::Service(service) => format!("service = '{}'", service.name()),
        Condition::Host(host) => format!("host = '{}'", host.name()),
        Condition::Error => error.to_owned(),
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
    });
    let conditions = conditions
        .chain(filter.window.as_ref().map(|window| during("time", window)))
        .join(" AND ");
    if conditions.is_empty() {
        format!("FROM {table}")
    } else {
        format!("FROM {table} WHERE {conditions}")
    }
}

fn during(column: &str, window: &Window) -> String {
    let text =
        |time| DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::AutoSi, true);
    format!(
        "{column} >= '{}' AND {column} < '{}'",
        text(window.start),
        text(window.end)
    )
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
        Group::Level => "level".to_owned(),
        Group::Time { seconds } => format!("date_bin(INTERVAL '{seconds} seconds', time)"),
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
