//! What readers ask, and the lines that each batch adds to the answer.
//!
//! An answer is a list of lines, with `|` between the fields. Except in a tally, the first field is
//! the batch's id.

use std::collections::HashMap;
use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::batch::{
    ALL_TIME, Batch, BatchId, CLASSES, LOOSE, Label, SECOND_NS, Signal, Trace, Window,
};
use super::large::Large;
use super::sql::{column, during, rfc3339, table};
use super::term::Term;
use super::wide_join::WideJoin;

/// A census sums times modulo this prime, which cannot overflow.
const TIME_MODULUS: i64 = 1_000_003;
/// The records of each batch that the tail matches: few enough to keep up with, and enough for a
/// page to part them.
const TAILED: [u32; 3] = [0, 12, 499];

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// A count and checksums for each batch with records in the windows, which do not overlap.
    Census {
        signal: Signal,
        windows: Vec<Window>,
        /// As the batches have.
        #[serde(default)]
        has_endings: bool,
    },
    /// A count for each loose batch.
    Loose,
    Tally(Tally),
    Token {
        batch: BatchId,
        n: u32,
    },
    /// Like `Token`, but by the end of the token and the start of the next word.
    Substring {
        batch: BatchId,
        n: u32,
        window: Window,
        matcher: Matcher,
    },
    TraceLogs(Trace),
    Newest {
        service: String,
        window: Window,
        limit: usize,
    },
    /// The logs in the window that share their trace with record `n` of a batch of spans.
    Join {
        spans: BatchId,
        n: u32,
        trace: Trace,
        window: Window,
    },
    WideJoin(WideJoin),
    Large(Large),
    /// Like `Newest`, but put together from the search API's pages.
    Pages {
        service: String,
        window: Window,
        limit: usize,
    },
    /// All that one tail gave, from a snapshot to that of the answer.
    Tail {
        after: u64,
    },
    /// Through Jaeger's API.
    Trace(Trace),
    /// Through Jaeger's API.
    Search(Search),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Matcher {
    Like,
    Ilike,
    Regexp,
}

/// `count(*)`, as a dashboard asks for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tally {
    pub signal: Signal,
    pub window: Window,
    pub bin_seconds: Option<i64>,
    pub by: Vec<Label>,
    pub only: Option<(Label, String)>,
    /// All must hold too.
    #[serde(default)]
    pub terms: Vec<Term>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Search {
    pub service: String,
    pub errors_only: bool,
    pub window: Window,
    pub limit: usize,
}

pub enum Call {
    Sql(String),
    Flight(String),
    /// A path and its query.
    Jaeger(String),
    /// A route of the search API, and the request for the first page.
    Search(&'static str, Value),
    /// The same, with an answer in lines that show its progress.
    Progressive(&'static str, Value),
}

impl Display for Call {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Self::Sql(text) | Self::Jaeger(text) => f.write_str(text),
            Self::Flight(sql) => write!(f, "over Flight: {sql}"),
            Self::Search(route, request) => write!(f, "{route} {request}"),
            Self::Progressive(route, request) => write!(f, "in lines: {route} {request}"),
        }
    }
}

impl Question {
    pub fn signal(&self) -> Signal {
        match self {
            Self::Census { signal, .. } | Self::Tally(Tally { signal, .. }) => *signal,
            Self::Trace(_) | Self::Search(_) => Signal::Spans,
            Self::Large(large) => large.signal(),
            _ => Signal::Logs,
        }
    }

    pub fn call(&self) -> Call {
        const LINES: &str = "SELECT attributes['req'] AS req, attributes['n'] AS n, time, service, host, level, \
            attributes['route'] AS route, trace_id, span_id, body FROM logs";
        Call::Sql(match self {
            Self::Census {
                signal,
                windows,
                has_endings,
            } => census_sql(*signal, windows, *has_endings),
            Self::Loose => format!(
                "SELECT attributes['req'], count(*) FROM logs WHERE service = '{LOOSE}' GROUP BY 1"
            ),
            Self::Tally(tally) => tally.sql(),
            Self::Token { batch, n } => format!("{LINES} WHERE has_token(body, 'pay{batch}x{n}')"),
            Self::Substring {
                batch,
                n,
                window,
                matcher,
            } => {
                let condition = match matcher {
                    Matcher::Like => format!("body LIKE '%ay{batch}x{n} set%'"),
                    Matcher::Ilike => format!("body ILIKE '%AY{batch}X{n} SET%'"),
                    Matcher::Regexp => format!("regexp_like(body, 'ay{batch}[xz]{n} se(t|w)')"),
                };
                format!("{LINES} WHERE {condition} AND {}", during(window))
            }
            Self::WideJoin(join) => join.sql(),
            Self::Large(large) => large.sql(),
            Self::TraceLogs(trace) => {
                format!("{LINES} WHERE trace_id = '{}'", hex::encode(trace.id()))
            }
            Self::Newest {
                service,
                window,
                limit,
            } => {
                format!(
                    "{LINES} WHERE service = '{service}' AND {} ORDER BY time DESC LIMIT {limit}",
                    during(window)
                )
            }
            Self::Join {
                spans, n, window, ..
            } => {
                let window = during(window);
                format!(
                    "{LINES} JOIN (SELECT trace_id FROM spans WHERE attributes['req'] = '{spans}' \
                     AND attributes['n'] = '{n}' AND {window}) AS span USING (trace_id) WHERE {window}"
                )
            }
            Self::Pages {
                service, window, ..
            } => {
                let (query, from, to) = (
                    format!("service:{service}"),
                    rfc3339(window.start),
                    rfc3339(window.end),
                );
                return Call::Search(
                    "/api/v1/search",
                    json!({ "query": query, "from": from, "to": to }),
                );
            }
            Self::Tail { after } => {
                let query = format!(
                    "attributes.n:({}) -service:{LOOSE}",
                    TAILED.map(|n| n.to_string()).join(" OR ")
                );
                return Call::Search(
                    "/api/v1/search/tail",
                    json!({ "query": query, "after": after, "wait_ms": 1000 }),
                );
            }
            Self::Trace(trace) => {
                return Call::Jaeger(format!("/api/traces/{}", hex::encode(trace.id())));
            }
            Self::Search(Search {
                service,
                errors_only,
                window,
                limit,
            }) => {
                let tags = if *errors_only {
                    "&tags=%7B%22error%22%3A%22true%22%7D"
                } else {
                    ""
                };
                let (start, end) = (window.start / 1000, window.end / 1000);
                return Call::Jaeger(format!(
                    "/api/traces?service={service}&start={start}&end={end}&limit={limit}{tags}"
                ));
            }
        })
    }

    /// The lines that `batch` adds, before any limit. The other questions are not sums of lines.
    pub fn lines(&self, batch: &Batch) -> Vec<String> {
        if batch.signal != self.signal() || batch.is_loose() {
            return Vec::new();
        }
        let line = |n| record_line(batch, n);
        match self {
            Self::Census { windows, .. } => census_line(batch, windows).into_iter().collect(),
            Self::Large(large) => large.line(batch).into_iter().collect(),
            Self::Token { batch: id, n } if *id == batch.id && *n < batch.records => vec![line(*n)],
            Self::Substring { batch: id, n, .. } if *id == batch.id => vec![line(*n)],
            Self::TraceLogs(trace) | Self::Trace(trace) => {
                batch.part_of(*trace).map(line).collect()
            }
            Self::Join { trace, window, .. } => batch
                .part_of(*trace)
                .filter(|n| window.contains(&batch.time_ns(*n)))
                .map(line)
                .collect(),
            Self::Tail { .. } => TAILED
                .into_iter()
                .filter(|n| *n < batch.records)
                .map(line)
                .collect(),
            Self::Newest {
                service, window, ..
            }
            | Self::Pages {
                service, window, ..
            } => batch
                .within(window)
                .filter(|n| batch.label(Label::Service, *n) == service)
                .map(line)
                .collect(),
            Self::Token { .. } | Self::Substring { .. } => Vec::new(),
            Self::Loose | Self::Tally(_) | Self::WideJoin(_) | Self::Search(_) => Vec::new(),
        }
    }
}

/// The bin's start or 0, and the values of the labels.
pub type Group = (i64, [&'static str; 4]);

impl Tally {
    fn sql(&self) -> String {
        let bin = self
            .bin_seconds
            .map(|seconds| format!("date_bin(INTERVAL '{seconds} seconds', time)"));
        let keys: Vec<_> = bin
            .into_iter()
            .chain(self.by.iter().map(|by| column(*by, self.signal).into()))
            .collect();
        let conditions: Vec<_> = ((self.window != ALL_TIME)
            .then(|| during(&self.window))
            .into_iter())
        .chain(
            self.only
                .iter()
                .map(|(label, value)| format!("{} = '{value}'", column(*label, self.signal))),
        )
        .chain(self.terms.iter().map(|term| term.sql(self.signal)))
        .collect();
        let clause = |word, parts: &[String], between| {
            if parts.is_empty() {
                String::new()
            } else {
                format!(" {word} {}", parts.join(between))
            }
        };
        let selected: String = keys.iter().map(|key| format!("{key}, ")).collect();
        let (filter, grouping) = (
            clause("WHERE", &conditions, " AND "),
            clause("GROUP BY", &keys, ", "),
        );
        format!(
            "SELECT {selected}count(*) FROM {}{filter}{grouping}",
            table(self.signal)
        )
    }

    pub fn add(&self, batch: &Batch, counts: &mut HashMap<Group, u64>) {
        let mut rest = batch.within(&self.window);
        while !rest.is_empty() {
            let (bin, end) = self.bin_seconds.map_or((0, rest.end), |seconds| {
                let width = seconds * SECOND_NS;
                let bin = batch.time_ns(rest.start) / width * width;
                (bin, batch.within(&(bin..bin + width)).end.min(rest.end))
            });
            for n in rest.start..end.min(rest.start + CLASSES) {
                if self
                    .only
                    .as_ref()
                    .is_none_or(|(label, value)| batch.label(*label, n) == value)
                    && self.terms.iter().all(|term| term.holds(batch, n))
                {
                    let labels = std::array::from_fn(|at| {
                        self.by.get(at).map_or("", |by| batch.label(*by, n))
                    });
                    *counts.entry((bin, labels)).or_default() +=
                        u64::from((end - n).div_ceil(CLASSES));
                }
            }
            rest.start = end;
        }
    }

    /// A group's line, without the count at its end.
    pub fn key(&self, (bin, labels): &Group) -> String {
        let bin = self.bin_seconds.map(|_| rfc3339(*bin));
        bin.as_deref()
            .into_iter()
            .chain(labels[..self.by.len()].iter().copied())
            .collect::<Vec<_>>()
            .join("|")
    }
}

impl Search {
    pub fn matches(&self, batch: &Batch, n: u32) -> bool {
        batch.label(Label::Service, n) == self.service
            && (!self.errors_only || batch.label(Label::Level, n) == "ERROR")
    }
}

/// Sorts windows and joins those that touch.
pub fn disjoint(mut windows: Vec<Window>) -> Vec<Window> {
    windows.sort_by_key(|window| window.start);
    windows.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    windows
}

fn census_sql(signal: Signal, windows: &[Window], has_endings: bool) -> String {
    let intact = match signal {
        Signal::Logs if has_endings => {
            "body = concat('charge pay', attributes['req'], 'x', attributes['n'], ' settled for ', attributes['mark'], \
             attributes['ending'])"
        }
        Signal::Logs => {
            "body = concat('charge pay', attributes['req'], 'x', attributes['n'], ' settled for ', attributes['mark'])"
        }
        Signal::Spans => "duration_ns = (TRY_CAST(attributes['mark'] AS BIGINT) + 1) * 1000",
    };
    let windows: Vec<_> = windows
        .iter()
        .map(|window| format!("({})", during(window)))
        .collect();
    format!(
        "SELECT attributes['req'] AS req, count(*) AS records, sum(TRY_CAST(attributes['mark'] AS BIGINT)) AS marks, \
         sum(CAST(time AS BIGINT) % {TIME_MODULUS}) AS times, sum(CASE WHEN {intact} THEN 1 ELSE 0 END) AS intact \
         FROM {} WHERE service <> '{LOOSE}' AND ({}) GROUP BY 1",
        table(signal),
        windows.join(" OR ")
    )
}

fn census_line(batch: &Batch, windows: &[Window]) -> Option<String> {
    let (mut records, mut marks, mut times) = (0, 0, 0);
    for n in windows.iter().flat_map(|window| batch.within(window)) {
        records += 1;
        marks += batch.mark(n);
        times += batch.time_ns(n) % TIME_MODULUS;
    }
    (records > 0).then(|| format!("{}|{records}|{marks}|{times}|{records}", batch.id))
}

/// A log as SQL returns it, or a span as Jaeger's API does.
pub fn record_line(batch: &Batch, n: u32) -> String {
    let [service, host, level, route] = Label::ALL.map(|label| batch.label(label, n));
    let (id, time) = (batch.id, batch.time_ns(n));
    let ids = format!(
        "{}|{}",
        hex::encode(batch.trace(n).id()),
        hex::encode(batch.span_id(n))
    );
    match batch.signal {
        Signal::Logs => format!(
            "{id}|{n}|{}|{service}|{host}|{level}|{route}|{ids}|{}",
            rfc3339(time),
            batch.body(n)
        ),
        Signal::Spans => {
            format!(
                "{id}|{n}|{}|{service}|{host}|{ids}|{}|{}",
                time / 1000,
                batch.operation(n),
                batch.duration_us(n)
            )
        }
    }
}
