//! Each question in ClickHouse's SQL, written to use the tables, sort keys and indexes of
//! `server/schema.sql`, with the settings that suit it.

use itertools::Itertools;

use super::rollups::{self, Partial};
use crate::bench::group::Group;
use crate::bench::question::{
    Condition, Filter, Measure, Order, Place, QUANTILES, Question, Symptom, Window,
};
use crate::kestrel::{Attribute, Level, Signal};

/// `notable_spans` has those that failed, and those that lasted so long.
pub const NOTABLE_NANOS: i64 = 250_000_000;
/// For no more rows, fetching their other columns later saves less than its round trip costs.
const FEW_ROWS: usize = 100;
const SPAN_COLUMNS: &str =
    "Timestamp, Duration, SpanId, ParentSpanId, ServiceName, SpanName, upper(StatusCode)";
/// Reads each of a few granules as a task of its own, so that all are fetched at once.
const FOR_LOOK_UPS: &str = "merge_tree_min_read_task_size = 1, merge_tree_min_bytes_per_task_for_remote_reading = 1, \
     optimize_read_in_order = 0";
/// The sort key has found the rows already, and anything more is another round trip.
const FOR_ONE_SERVICE: &str = "use_skip_indexes = 0, optimize_read_in_order = 0";

/// What a table has of a log's body.
#[derive(Clone, Copy, PartialEq)]
pub enum Text {
    Body,
    /// In lower case, with `0` for each token that has a digit.
    Pattern,
    /// One token of that.
    Word,
}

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
            let symptom = match *symptom {
                Symptom::Error => Condition::Error,
                Symptom::SlowerThan { millis } => Condition::LastsAtLeast {
                    nanos: millis * 1_000_000,
                },
            };
            let conditions = [Condition::Service(*service), symptom];
            let spans = from(&Filter::spans(Some(window.clone()), conditions));
            format!(
                "SELECT TraceId {spans} GROUP BY TraceId ORDER BY max(Timestamp) DESC LIMIT {limit} \
                 SETTINGS {FOR_ONE_SERVICE}"
            )
        }
        Question::Lines {
            filter,
            order,
            limit,
        } => {
            let columns = match filter.signal {
                Signal::Logs => "Timestamp, ServiceName, HostName, SeverityText, Body, TraceId",
                Signal::Spans => SPAN_COLUMNS,
            };
            let order = match order {
                Order::NewestFirst => "DESC",
                Order::OldestFirst => "ASC",
            };
            let is_indexed = |it: &Condition| it.reads_body() || matches!(it, Condition::Trace(_));
            let settings = if filter.conditions.iter().any(is_indexed) {
                FOR_LOOK_UPS
            } else {
                FOR_ONE_SERVICE
            };
            format!(
                "SELECT {columns} {} ORDER BY Timestamp {order} LIMIT {limit} SETTINGS {settings}, \
                 query_plan_optimize_lazy_materialization = {}",
                from(filter),
                u8::from(*limit > FEW_ROWS)
            )
        }
        Question::Slowest { filter, limit } => format!(
            "SELECT {SPAN_COLUMNS} {} ORDER BY Duration DESC LIMIT {limit} \
             SETTINGS query_plan_optimize_lazy_materialization = 1",
            from(filter)
        ),
        Question::Totals {
            filter,
            by,
            measure,
            top,
        } => {
            let of = |it| attribute(filter.signal, it);
            let totals = match *measure {
                Measure::Count => rollups::partials(filter, by, Partial::Count).map_or_else(
                    || grouped(filter, by, "count() AS n"),
                    |parts| format!("SELECT * EXCEPT part, sum(part) AS n FROM {parts}"),
                ),
                Measure::Sum(it) => {
                    grouped(filter, by, &format!("sum(toInt64OrZero({})) AS n", of(it)))
                }
                Measure::Distinct(it) => {
                    grouped(filter, by, &format!("uniqExact({}) AS n", of(it)))
                }
            };
            let order = match by[0] {
                Group::Time { .. } => "1",
                _ => "n DESC",
            };
            let limit = top.map(|top| format!(" LIMIT {top}")).unwrap_or_default();
            let is_of_text = filter.conditions.iter().any(Condition::reads_body);
            format!(
                "{totals} GROUP BY ALL HAVING n > 0 ORDER BY {order}{limit} SETTINGS optimize_move_to_prewhere = {}",
                u8::from(is_of_text)
            )
        }
        Question::Latency { filter, by } => {
            // `quantiles` samples 8,192 values, which can miss the oracle's tolerance.
            let (levels, by) = (QUANTILES.iter().join(", "), [*by]);
            let all = rollups::partials(filter, &by, Partial::Digest).map_or_else(
                || {
                    grouped(
                        filter,
                        &by,
                        &format!("quantilesTDigest({levels})(Duration) AS q"),
                    )
                },
                |parts| {
                    format!("SELECT g0, quantilesTDigestMerge({levels})(part) AS q FROM {parts}")
                },
            );
            let each = (1..=QUANTILES.len()).map(|position| format!("q[{position}]"));
            format!("SELECT g0, {} FROM ({all} GROUP BY g0)", each.format(", "))
        }
        Question::Search(search) => phrase(&super::question_of(search).0),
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
    format!(
        "SELECT TraceId, SpanId, ParentSpanId, toUnixTimestamp64Micro(Timestamp), Duration, ServiceName, SpanName, \
         StatusCode, (SpanKind, StatusMessage, SpanAttributes, ResourceAttributes, Events.Timestamp, Events.Name, \
         Events.Attributes) FROM spans_by_trace WHERE TraceId IN ('{}') SETTINGS {FOR_LOOK_UPS}",
        trace_ids.join("', '")
    )
}

/// All but the `GROUP BY`.
fn grouped(filter: &Filter, by: &[Group], measure: &str) -> String {
    let groups = by.iter().enumerate();
    let groups = groups.map(|(at, by)| format!("{} AS g{at}", group(filter.signal, *by)));
    format!("SELECT {}, {measure} {}", groups.format(", "), from(filter))
}

pub fn table(signal: Signal) -> &'static str {
    match signal {
        Signal::Logs => "otel_logs",
        Signal::Spans => "otel_traces",
    }
}

/// Whether only notable spans can pass.
pub fn is_of_notable_spans(filter: &Filter) -> bool {
    let implies = |condition: &Condition| match condition {
        Condition::LastsAtLeast { nanos } => *nanos >= NOTABLE_NANOS,
        other => matches!(other, Condition::Error),
    };
    filter.signal == Signal::Spans && filter.conditions.iter().any(implies)
}

fn from(filter: &Filter) -> String {
    let table = if is_of_notable_spans(filter) {
        "notable_spans"
    } else {
        table(filter.signal)
    };
    let conditions = (filter.conditions.iter())
        .map(|condition| predicate(filter.signal, Text::Body, condition))
        .chain(filter.window.as_ref().map(during))
        .join(" AND ");
    if conditions.is_empty() {
        format!("FROM {table}")
    } else {
        format!("FROM {table} WHERE {conditions}")
    }
}

pub fn predicate(signal: Signal, text: Text, condition: &Condition) -> String {
    let one_of = |column, names: Vec<&str>| format!("{column} IN ('{}')", names.join("', '"));
    match condition {
        Condition::Service(service) => format!("ServiceName = '{}'", service.name()),
        Condition::Services(services) => {
            one_of("ServiceName", services.iter().map(|it| it.name()).collect())
        }
        Condition::Host(host) => format!("HostName = '{}'", host.name()),
        Condition::Error if signal == Signal::Logs => "SeverityText = 'ERROR'".to_owned(),
        Condition::Error => "StatusCode = 'Error'".to_owned(),
        Condition::LevelAtLeast(least) => {
            let levels = Level::ALL.into_iter().filter(|level| level >= least);
            one_of("SeverityText", levels.map(Level::name).collect())
        }
        Condition::Trace(id) => format!("TraceId = '{id:032x}'"),
        Condition::Has(wanted) => match own_column(*wanted) {
            Some(column) => format!("{column} != ''"),
            None => format!("mapContains({}, '{}')", map(signal), wanted.key()),
        },
        Condition::Is(field, key) => {
            let value = literal(&field.name(*key).unwrap_or_default());
            format!("{} = {value}", column(signal, *field))
        }
        Condition::StatusAtLeast(least) => format!("toUInt16OrZero(HttpStatus) >= {least}"),
        Condition::LastsAtLeast { nanos } => format!("Duration >= {nanos}"),
        Condition::Word(word) => has_token(text, word),
        Condition::Phrase(phrase) => has_token(text, phrase),
        Condition::Substring(piece) => format!("Body LIKE '%{piece}%'"),
        // Elsewhere a dot does not match a new line.
        Condition::Regex(regex) => format!("match(Body, '(?-s){regex}')"),
        Condition::Id(id, value, place) => {
            let value = id.text(*value);
            let in_attribute = format!("has(LogAttributeItems, '{}={value}')", id.key());
            match place {
                Place::Body => has_token(text, &value),
                Place::Attribute => in_attribute,
                Place::Either => format!("({} OR {in_attribute})", has_token(text, &value)),
            }
        }
        Condition::Not(condition) => format!("NOT ({})", predicate(signal, text, condition)),
    }
}

/// The index finds the rows that hold all of the needle's tokens. If it has several, they must also
/// stand together.
fn has_token(text: Text, needle: &str) -> String {
    let needle = needle.to_lowercase();
    let column = match text {
        Text::Body => "lower(Body)",
        Text::Pattern => "Pattern",
        Text::Word => return format!("Word = '{needle}'"),
    };
    let indexed = format!("hasAllTokens({column}, {})", literal(&needle));
    if needle.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return indexed;
    }
    let whole = format!("(^|[^a-z0-9]){}($|[^a-z0-9])", regex::escape(&needle));
    format!("({indexed} AND match({column}, {}))", literal(&whole))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\\', r"\\").replace('\'', r"\'"))
}

pub fn during(Window { start, end }: &Window) -> String {
    format!(
        "Timestamp >= fromUnixTimestamp64Nano({start}) AND Timestamp < fromUnixTimestamp64Nano({end})"
    )
}

fn own_column(attribute: Attribute) -> Option<&'static str> {
    match attribute {
        Attribute::Route => Some("HttpRoute"),
        Attribute::StatusCode => Some("HttpStatus"),
        Attribute::Logger => Some("Logger"),
        _ => None,
    }
}

fn map(signal: Signal) -> &'static str {
    match signal {
        Signal::Logs => "LogAttributes",
        Signal::Spans => "SpanAttributes",
    }
}

fn attribute(signal: Signal, attribute: Attribute) -> String {
    let in_map = || format!("{}['{}']", map(signal), attribute.key());
    own_column(attribute).map_or_else(in_map, str::to_owned)
}

/// Its values as the oracle names them.
pub fn group(signal: Signal, group: Group) -> String {
    match group {
        Group::Attribute(_) => format!("nullIf({}, '')", column(signal, group)),
        _ => column(signal, group),
    }
}

fn column(signal: Signal, group: Group) -> String {
    match group {
        Group::Service => "ServiceName".to_owned(),
        Group::Host => "HostName".to_owned(),
        Group::Pod => "PodName".to_owned(),
        Group::Version => "ServiceVersion".to_owned(),
        Group::Level => "SeverityText".to_owned(),
        Group::Status => "upper(StatusCode)".to_owned(),
        Group::Operation => "SpanName".to_owned(),
        Group::Time { millis } => {
            let seconds = millis / 1_000;
            format!("toDateTime(intDiv(toUnixTimestamp(Timestamp), {seconds}) * {seconds})")
        }
        Group::Attribute(grouped) => attribute(signal, grouped),
    }
}
