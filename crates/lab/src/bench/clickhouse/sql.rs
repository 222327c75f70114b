//! Each question in ClickHouse's SQL, written to use the sort keys, columns and indexes of
//! `server/schema.sql`.

use itertools::Itertools;

use crate::bench::group::Group;
use crate::bench::question::{
    Condition, Filter, Measure, Order, Place, QUANTILES, Question, Symptom, Window,
};
use crate::kestrel::{Attribute, Signal};

const ONLY_THIN: &str = "ClickHouse runs only the thin benchmark";

/// For a trace search, this only finds the ids.
pub fn phrase(question: &Question) -> String {
    match question {
        Question::Trace { id } => spans_of(&[format!("{id:032x}")]),
        Question::TraceSearch {
            service,
            window,
            symptom,
            limit,
        } => {
            let symptom = match symptom {
                Symptom::Error => "StatusCode = 'Error'".to_owned(),
                Symptom::SlowerThan { millis } => format!("Duration >= {}", millis * 1_000_000),
            };
            let spans = from(&Filter::spans(
                Some(window.clone()),
                [Condition::Service(*service)],
            ));
            format!(
                "SELECT TraceId {spans} AND {symptom} GROUP BY TraceId ORDER BY max(Timestamp) DESC LIMIT {limit}"
            )
        }
        Question::Lines {
            filter,
            order,
            limit,
        } => format!(
            "SELECT Timestamp, ServiceName, HostName, SeverityText, Body, TraceId {} ORDER BY Timestamp {} LIMIT {limit}",
            from(filter),
            if *order == Order::NewestFirst {
                "DESC"
            } else {
                "ASC"
            },
        ),
        Question::Totals {
            filter,
            by,
            measure,
            top,
        } => {
            let measure = match *measure {
                Measure::Count => "count()".to_owned(),
                Measure::Sum(summed) => {
                    format!("sum(toInt64OrZero({}))", attribute(filter.signal, summed))
                }
                Measure::Distinct(counted) => {
                    format!("uniqExact({})", attribute(filter.signal, counted))
                }
            };
            let groups = by.iter().map(|by| group(filter.signal, *by)).join(", ");
            let order = if matches!(by[0], Group::Time { .. }) {
                "1"
            } else {
                "n DESC"
            };
            let limit = top.map(|top| format!(" LIMIT {top}")).unwrap_or_default();
            format!(
                "SELECT {groups}, {measure} AS n {} GROUP BY ALL ORDER BY {order}{limit}",
                from(filter)
            )
        }
        Question::Slowest { .. } | Question::Search(_) => unreachable!("{ONLY_THIN}"),
        Question::Latency { filter, by } => {
            // `quantiles` samples 8,192 values, which can miss the oracle's tolerance.
            let all = format!(
                "quantilesTDigest({})(Duration)",
                QUANTILES.iter().join(", ")
            );
            let each = (1..=QUANTILES.len())
                .map(|position| format!("q[{position}]"))
                .join(", ");
            format!(
                "WITH {all} AS q SELECT {0}, {each} {1} GROUP BY {0}",
                group(filter.signal, *by),
                from(filter)
            )
        }
        Question::Join { service, window } => format!(
            "SELECT ServiceName, count() AS n FROM otel_traces JOIN (SELECT TraceId {}) AS errors USING TraceId \
             WHERE {} GROUP BY ALL ORDER BY n DESC",
            from(&Filter::logs(
                Some(window.clone()),
                [Condition::Service(*service), Condition::Error]
            )),
            during(window),
        ),
    }
}

/// The checked columns, and then the rest of what Jaeger's API returns.
pub fn spans_of(trace_ids: &[String]) -> String {
    let wanted = format!("TraceId IN ('{}')", trace_ids.join("', '"));
    format!(
        "WITH (SELECT (min(Start), max(End) + 1) FROM otel_traces_trace_id_ts WHERE {wanted}) AS period \
         SELECT TraceId, SpanId, ParentSpanId, toUnixTimestamp64Micro(Timestamp), Duration, ServiceName, SpanName, \
         StatusCode, (SpanKind, StatusMessage, SpanAttributes, ResourceAttributes, Events.Timestamp, Events.Name, \
         Events.Attributes) FROM otel_traces WHERE {wanted} AND Timestamp >= period.1 AND Timestamp < period.2"
    )
}

fn from(filter: &Filter) -> String {
    let (table, error, map) = match filter.signal {
        Signal::Logs => ("otel_logs", "SeverityText = 'ERROR'", "LogAttribute"),
        Signal::Spans => ("otel_traces", "StatusCode = 'Error'", "SpanAttribute"),
    };
    let conditions = filter.conditions.iter().map(|condition| match condition {
        Condition::Service(service) => format!("ServiceName = '{}'", service.name()),
        Condition::Host(host) => format!("HostName = '{}'", host.name()),
        Condition::Error => error.to_owned(),
        Condition::Trace(id) => format!("TraceId = '{id:032x}'"),
        Condition::Has(wanted) => match own_column(filter.signal, *wanted) {
            Some(column) => format!("{column} != ''"),
            None => format!("mapContains({map}s, '{}')", wanted.key()),
        },
        Condition::Word(word) => has_token(word),
        Condition::Substring(text) => format!("Body LIKE '%{text}%'"),
        // Elsewhere a dot does not match a new line.
        Condition::Regex(regex) => format!("match(Body, '(?-s){regex}')"),
        Condition::Id(id, value, place) => {
            let text = id.text(*value);
            let in_attribute = format!("has({map}Items, '{}={text}')", id.key());
            match place {
                Place::Body => has_token(&text),
                Place::Attribute => in_attribute,
                Place::Either => format!("({} OR {in_attribute})", has_token(&text)),
            }
        }
        _ => unreachable!("{ONLY_THIN}"),
    });
    let conditions = conditions
        .chain(filter.window.as_ref().map(during))
        .join(" AND ");
    if conditions.is_empty() {
        format!("FROM {table}")
    } else {
        format!("FROM {table} WHERE {conditions}")
    }
}

/// The index finds the lines that hold all of the needle's tokens. If it has several, they must
/// also stand together.
fn has_token(needle: &str) -> String {
    let needle = needle.to_lowercase();
    let indexed = format!("hasAllTokens(lower(Body), '{needle}')");
    if needle.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return indexed;
    }
    format!(
        "({indexed} AND match(Body, '(?i)(^|[^a-z0-9]){}($|[^a-z0-9])'))",
        needle.replace('.', "[.]")
    )
}

fn during(Window { start, end }: &Window) -> String {
    format!(
        "Timestamp >= fromUnixTimestamp64Nano({start}) AND Timestamp < fromUnixTimestamp64Nano({end})"
    )
}

fn own_column(signal: Signal, attribute: Attribute) -> Option<&'static str> {
    match (signal, attribute) {
        (Signal::Spans, Attribute::Route) => Some("HttpRoute"),
        (Signal::Spans, Attribute::StatusCode) => Some("HttpStatus"),
        _ => None,
    }
}

fn attribute(signal: Signal, attribute: Attribute) -> String {
    let map = if signal == Signal::Logs {
        "LogAttributes"
    } else {
        "SpanAttributes"
    };
    own_column(signal, attribute)
        .map_or_else(|| format!("{map}['{}']", attribute.key()), str::to_owned)
}

fn group(signal: Signal, group: Group) -> String {
    match group {
        Group::Service => "ServiceName".to_owned(),
        Group::Host => "HostName".to_owned(),
        Group::Pod => "PodName".to_owned(),
        Group::Version => "ServiceVersion".to_owned(),
        Group::Level => "SeverityText".to_owned(),
        Group::Status => unreachable!("{ONLY_THIN}"),
        Group::Operation => "SpanName".to_owned(),
        Group::Time { seconds } => {
            format!("toStartOfInterval(Timestamp, INTERVAL {seconds} SECOND)")
        }
        Group::Attribute(grouped) => attribute(signal, grouped),
    }
}
