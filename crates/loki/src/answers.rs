//! What each route answers. All of its scans read one snapshot, and the rest of its work has a thread of its own.

use std::{collections::BTreeSet, sync::Arc};

use axum::response::Response;
use futures::future::{try_join, try_join_all};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::failure::Failure;
use stratum_logql::{Error, Grouping, Labels, Matcher, Wanted, unsupported};
use stratum_model::{HOUR, Nanos, SECOND, TimeRange};
use stratum_plan::RegexBudget;
use stratum_query::{Answer, QueryError, QueryOptions, Scanner};
use stratum_query_http::{Queries, on_own_thread};

use crate::{
    lines::{Page, Rows},
    metrics::{Evaluator, Value, Vector, detail_of, windows_of},
    parameters::{Parameters, Span},
    parser::{parse, parse_selector},
    query::{Instants, Logs, Metric, Query},
    reply::Replier,
    samples::{Counted, Detail, Sample, Windows},
};

/// Each is a scan.
const SELECTORS_MAX: usize = 32;
/// Grafana asks for a selector's size at each edit of a query, and Loki too only estimates it.
const MEASURED_LINES_MAX: usize = 1000;

/// One request.
pub struct Asked {
    pub queries: Queries,
    pub options: QueryOptions,
    pub parameters: Arc<Parameters>,
    pub categorizes_labels: bool,
    pub regexes: Arc<RegexBudget>,
}

#[derive(Serialize, JsonSchema)]
pub struct IndexStats {
    streams: usize,
    /// Always 0, since Stratum has none.
    chunks: u64,
    entries: i64,
    /// Of the lines. Beyond 1,000 it is an estimate, from the length of the newest.
    bytes: u64,
}

type Outcome = Result<Response, Failure>;
/// Each stream or series, with all its logs as one sample.
type Totals = Vec<(Labels, Sample)>;

fn failure(error: Error) -> Failure {
    QueryError::from(error).into()
}

impl Asked {
    pub async fn query_range(self) -> Outcome {
        let span = self.span(HOUR).await?;
        match self.parsed().await? {
            Query::Logs(logs) => self.lines(logs, span).await,
            Query::Metric(metric) => {
                let instants = self.parameters.instants(span).map_err(failure)?;
                self.metric(metric, instants, false).await
            }
        }
    }

    pub async fn query(self) -> Outcome {
        let Query::Metric(metric) = self.parsed().await? else {
            return Err(Failure::invalid(
                "log queries are not supported as an instant query type: use query_range",
            ));
        };
        let first = match self.parameters.time("time").map_err(failure)? {
            Some(time) => time,
            None => self.now().await?,
        };
        let instants = Instants {
            first,
            step: SECOND,
            count: 1,
        };
        self.metric(metric, instants, true).await
    }

    pub async fn labels(self) -> Outcome {
        let selectors = self.selectors(&["query"], false).await?;
        let span = self.span(6 * HOUR).await?;
        let reply = |replier: Replier, streams: Totals| {
            replier.data(BTreeSet::from_iter(
                streams.iter().flat_map(|it| it.0.keys()),
            ))
        };
        (self.totals(selectors, Wanted::Stream, Detail::None, span, reply)).await
    }

    pub async fn label_values(self, name: String) -> Outcome {
        let mut selectors = self.selectors(&["query"], false).await?;
        (selectors.iter_mut()).for_each(|it| it.selector.push(has_label(&name)));
        let span = self.span(6 * HOUR).await?;
        let reply = |replier: Replier, series: Totals| {
            replier.data(BTreeSet::from_iter(
                series.iter().flat_map(|it| it.0.values()),
            ))
        };
        let wanted = Wanted::Series(Grouping::By(vec![name]));
        self.totals(selectors, wanted, Detail::None, span, reply)
            .await
    }

    pub async fn series(self) -> Outcome {
        let selectors = self.selectors(&["match[]", "match"], true).await?;
        let span = self.span(HOUR).await?;
        let reply = |replier: Replier, streams: Totals| {
            replier.data(BTreeSet::from_iter(streams.iter().map(|it| &it.0)))
        };
        (self.totals(selectors, Wanted::Stream, Detail::None, span, reply)).await
    }

    pub async fn index_stats(self) -> Outcome {
        let (selector, span) = (self.selector().await?, self.span(HOUR).await?);
        let times = TimeRange {
            min: span.start,
            max: span.end,
        };
        let page = Page {
            times,
            limit: MEASURED_LINES_MAX,
            is_backward: true,
        };
        let (logs, regexes) = (&selector, &*self.regexes);
        let scans = move |scanner| async move {
            let (streams, windows) = ((logs, Wanted::Stream), Windows::of(times));
            let counted = Counted::scan(&scanner, streams, Detail::None, windows, regexes);
            try_join(counted, Rows::scan(&scanner, logs, page, regexes)).await
        };
        let reply = |replier: Replier, (counted, newest): (Counted, Rows)| {
            let streams = counted.series().map_err(failure)?;
            let entries: i64 = streams.values().flatten().map(|it| it.count).sum();
            let lines = newest.lines().map_err(failure)?;
            let bytes: u128 = lines.iter().map(|it| it.text.len() as u128).sum();
            replier.bare(&IndexStats {
                streams: streams.len(),
                chunks: 0,
                entries,
                bytes: (bytes * entries as u128 / lines.len().max(1) as u128) as u64,
            })
        };
        self.answer(scans, reply).await
    }

    /// The bytes of lines for each combination of the selector's labels, or of `targetLabels`.
    pub async fn index_volume(self) -> Outcome {
        if self
            .parameters
            .get("aggregateBy")
            .is_some_and(|it| it != "series")
        {
            return Err(failure(unsupported("`aggregateBy` other than `series`")));
        }
        let (mut logs, span) = (self.selector().await?, self.span(HOUR).await?);
        let targets = self.parameters.get("targetLabels");
        let names: Vec<_> = match targets {
            Some(names) => names.split(',').map(str::to_owned).collect(),
            None => logs.selector.iter().map(|it| it.name.clone()).collect(),
        };
        if names.len() > SELECTORS_MAX {
            return Err(Failure::invalid("a volume has over 32 labels"));
        }
        logs.selector.extend(
            names
                .iter()
                .filter(|_| targets.is_some())
                .map(|it| has_label(it)),
        );
        let limit = self.parameters.limit().map_err(failure)?;
        let reply = move |replier: Replier, streams: Totals| {
            let of_stream = |(mut labels, sample): (Labels, Sample)| {
                labels.retain(|name, _| names.contains(name));
                (labels, sample.value)
            };
            let volumes = streams.into_iter().map(of_stream).into_grouping_map().sum();
            let volumes =
                (volumes.into_iter()).sorted_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
            let vector: Vector = volumes
                .take(limit)
                .map(|it| (it.0, vec![(0, it.1)]))
                .collect();
            replier.vector(&vector, span.end)
        };
        let bytes = Detail::Sum(Wanted::Bytes);
        self.totals(vec![logs], Wanted::Stream, bytes, span, reply)
            .await
    }

    /// Reading a query compiles its regular expressions, which may take a third of a second.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Parameters, &RegexBudget) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Failure> {
        let (parameters, regexes) = (self.parameters.clone(), self.regexes.clone());
        let outcome = on_own_thread(move || read(&parameters, &regexes)).await?;
        outcome.map_err(failure)
    }

    async fn parsed(&self) -> Result<Query, Failure> {
        self.read(|it, regexes| parse(it.query()?, regexes)).await
    }

    async fn selector(&self) -> Result<Logs, Failure> {
        (self.read(|it, regexes| parse_selector(it.query()?, false, regexes))).await
    }

    /// Without any, every stream is selected.
    async fn selectors(
        &self,
        names: &'static [&'static str],
        may_select_all: bool,
    ) -> Result<Vec<Logs>, Failure> {
        self.read(move |parameters, regexes| {
            let texts = Vec::from_iter(names.iter().flat_map(|it| parameters.all(it)));
            if texts.len() > SELECTORS_MAX {
                return Err(Error::invalid("there are over 32 selectors"));
            }
            if texts.is_empty() || texts == ["{}"] {
                return Ok(vec![Logs::default()]);
            }
            let selectors = texts.iter();
            selectors
                .map(|it| parse_selector(it, may_select_all, regexes))
                .collect()
        })
        .await
    }

    async fn now(&self) -> Result<Nanos, Failure> {
        let Queries { engine, tenant, .. } = &self.queries;
        let now = engine
            .now()
            .await?
            .timestamp_nanos_opt()
            .unwrap_or_default();
        let end = engine.end_of_present(tenant, now).await?;
        engine.rely_on_now(Some(end));
        Ok(end)
    }

    async fn span(&self, length_default: Nanos) -> Result<Span, Failure> {
        let now = match self.parameters.is_relative() {
            true => self.now().await?,
            false => Nanos::MAX,
        };
        self.parameters.span(now, length_default).map_err(failure)
    }

    /// `reply` gets what the `scans` have found.
    async fn answer<T: Send + 'static, F: Future<Output = Result<T, QueryError>> + Send>(
        &self,
        scans: impl FnOnce(Scanner) -> F + Clone + Send,
        reply: impl FnOnce(Replier, T) -> Outcome + Send + 'static,
    ) -> Outcome {
        let Queries {
            engine,
            tenant,
            replies,
            ..
        } = &self.queries;
        let Answer {
            value,
            snapshot,
            partial,
            progress,
            stale,
            stats,
        } = (engine.scan_several(tenant, "logql", self.options.clone(), scans)).await?;
        assert!(
            !partial,
            "Loki's answers cannot say so, and none was allowed"
        );
        let replier = Replier {
            budget: replies.clone(),
            may_lack_json: false,
            muted: self.queries.muted(),
            answer: Answer {
                value: (),
                snapshot,
                partial,
                progress,
                stale,
                stats,
            },
        };
        on_own_thread(move || reply(replier, value)).await?
    }

    async fn lines(&self, logs: Logs, span: Span) -> Outcome {
        if self.parameters.get("interval").is_some_and(|it| it != "0") {
            return Err(failure(unsupported("the parameter `interval`")));
        }
        let page = Page {
            times: TimeRange {
                min: span.start,
                max: span.end - 1,
            },
            limit: self.parameters.limit().map_err(failure)?,
            is_backward: self.parameters.is_backward().map_err(failure)?,
        };
        let (logs, regexes, categorizes) = (&logs, &*self.regexes, self.categorizes_labels);
        let scans = move |scanner| async move { Rows::scan(&scanner, logs, page, regexes).await };
        let reply = move |mut replier: Replier, rows: Rows| {
            replier.may_lack_json = rows.may_lack_json;
            replier.streams(rows.lines().map_err(failure)?, categorizes)
        };
        self.answer(scans, reply).await
    }

    async fn metric(&self, metric: Metric, instants: Instants, is_instant: bool) -> Outcome {
        let (ranges, regexes) = (&metric.ranges(), &*self.regexes);
        let scans = move |scanner| async move {
            let mut scans = Vec::new();
            for range in ranges {
                let series = (&range.logs, Wanted::Series(range.grouping.clone()));
                let (detail, windows) = (detail_of(range.function), windows_of(range, instants));
                scans.push(Counted::scan(&scanner, series, detail, windows, regexes));
            }
            try_join_all(scans).await
        };
        let (metric, regexes) = (metric.clone(), self.regexes.clone());
        let reply = move |mut replier: Replier, counted: Vec<Counted>| {
            replier.may_lack_json = counted.iter().any(|it| it.may_lack_json);
            let mut evaluator = Evaluator {
                instants,
                counted: counted.into_iter(),
                regexes: &regexes,
            };
            if !is_instant {
                let mut vector = evaluator.vector(&metric).map_err(failure)?;
                vector.sort_by(|a, b| a.0.cmp(&b.0));
                return replier.matrix(&vector, instants);
            }
            match evaluator.value(&metric).map_err(failure)? {
                Value::Scalar(value) => replier.scalar(value, instants.first),
                Value::Vector(mut vector) => {
                    if !metric.has_sort() {
                        vector.sort_by(|a, b| a.0.cmp(&b.0));
                    }
                    replier.vector(&vector, instants.first)
                }
            }
        };
        self.answer(scans, reply).await
    }

    /// Of the logs from the span's start to its end, both included.
    async fn totals(
        &self,
        selectors: Vec<Logs>,
        wanted: Wanted,
        detail: Detail,
        span: Span,
        reply: impl FnOnce(Replier, Totals) -> Outcome + Send + 'static,
    ) -> Outcome {
        let windows = Windows::of(TimeRange {
            min: span.start,
            max: span.end,
        });
        let (selectors, regexes) = (&selectors, &*self.regexes);
        let scans = move |scanner| async move {
            let mut scans = Vec::new();
            for logs in selectors {
                scans.push(Counted::scan(
                    &scanner,
                    (logs, wanted.clone()),
                    detail.clone(),
                    windows,
                    regexes,
                ));
            }
            try_join_all(scans).await
        };
        let reply = move |replier, counted: Vec<Counted>| {
            let series: Vec<_> = counted
                .into_iter()
                .map(Counted::series)
                .try_collect()
                .map_err(failure)?;
            reply(
                replier,
                series
                    .into_iter()
                    .flatten()
                    .map(|it| (it.0, it.1[0]))
                    .collect(),
            )
        };
        self.answer(scans, reply).await
    }
}

fn has_label(name: &str) -> Matcher {
    Matcher {
        name: name.to_owned(),
        value: String::new(),
        is_regex: false,
        is_negated: true,
    }
}
