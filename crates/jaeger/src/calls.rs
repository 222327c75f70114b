//! Counts the calls between services, by joining spans to their parents.
//!
//! 1. Join the spans of some windows of time, and of a share of the traces, to each other.
//! 2. If the sample lacks some times or services, some spans are *orphans*: their parents started before
//!    the window, as behind a queue, or are of another service. The join counts those for each service.
//! 3. Look up the parents of a few orphans of each service by their traces, which the index finds
//!    anywhere in the range. A service's orphans are divided among its callers as those few are.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
};

use arrow::array::AsArray;
use itertools::Itertools;
use stratum_model::{Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_plan::{Fixed, Literal, Output, Predicate, Scalar, ScanRequest};
use stratum_query::{Answer, Engine, JoinedSpans, QueryError, QueryOptions, SpanJoin, Table};
use stratum_query_http::trace_sample;
use stratum_search::in_traces;
use tokio::time::Instant;

/// As many traces as the index is asked about at once.
const ORPHANS_LOOKED_UP: usize = 1000;

/// Which spans are joined.
pub struct Sample<'a> {
    pub engine: &'a Engine,
    pub tenant: &'a Tenant,
    pub snapshot: SnapshotNumber,
    pub deadline: Instant,
    /// Both spans of a call start in these.
    pub times: TimeRange,
    /// Those of the children, if not all of `times`.
    pub windows: Option<&'a [TimeRange]>,
    /// Passes the services of the children.
    pub among: &'a Predicate,
    pub share_of_traces: f64,
}

impl Sample<'_> {
    pub async fn calls(&self) -> Result<Answer<JoinedSpans>, QueryError> {
        let predicate = Predicate::all([
            self.windows.map_or(Predicate::TRUE, trace_sample::within),
            trace_sample::share_of_traces(Signal::Spans, self.share_of_traces),
            self.among.clone(),
        ]);
        let join = SpanJoin {
            times: self.times,
            predicate,
            lists_lost_parents: self.windows.is_some() || *self.among != Predicate::TRUE,
        };
        let mut answer = self
            .engine
            .join_spans(self.tenant, join, self.options())
            .await?;
        if !answer.value.lost_parents.is_empty() {
            self.adopt(&mut answer).await?;
        }
        Ok(answer)
    }

    /// Adds the calls of the orphans of each service.
    async fn adopt(&self, answer: &mut Answer<JoinedSpans>) -> Result<(), QueryError> {
        // Every service gets a turn before any gets another.
        let turns = answer.value.lost_parents.iter().flat_map(|(service, all)| {
            (all.iter().enumerate())
                .map(move |(turn, parent)| (turn, Reverse(all.len()), service, parent))
        });
        let few = turns.k_smallest(ORPHANS_LOOKED_UP);
        let few = few.map(|(.., service, (trace, span))| {
            [service.clone(), trace.to_string(), span.to_string()]
        });
        let listed = Vec::from_iter(few);
        let few = Vec::from_iter(listed.iter().map(|it| it.each_ref().map(String::as_str)));
        let spans = BTreeSet::from_iter(few.iter().map(|it| it[2]));
        let wanted = Predicate::all([
            in_traces(few.iter().map(|it| it[1])),
            Predicate::In(
                Fixed::SpanId.into(),
                spans.into_iter().map(Literal::from).collect(),
            ),
        ]);
        let columns =
            [Fixed::Service, Fixed::TraceId, Fixed::SpanId, Fixed::Kind].map(Scalar::from);
        let request = ScanRequest::new(
            Signal::Spans,
            self.times,
            wanted,
            Output::Rows(columns.into()),
        );
        let found = self
            .engine
            .scan(self.tenant, request, self.options())
            .await?;
        let kinds = found.value.batches.iter();
        let kinds = kinds.flat_map(|it| it.column(3).as_string_view());
        let mut parents = HashMap::new();
        for ([service, trace, span], kind) in triples(&found.value).zip(kinds) {
            // As in the join, a server span comes first.
            let candidate = (kind != Some("SERVER"), service);
            let parent = parents.entry([trace, span]).or_insert(candidate);
            *parent = candidate.min(*parent);
        }
        let mut looked_up = HashMap::<&str, f64>::new();
        few.iter()
            .for_each(|it| *looked_up.entry(it[0]).or_default() += 1.0);
        for &[child, trace, span] in &few {
            if let Some(&(_, parent)) = parents.get(&[trace, span]) {
                let calls = answer
                    .value
                    .calls
                    .entry((parent.to_owned(), child.to_owned()));
                calls
                    .or_default()
                    .add(answer.value.orphans[child], 1.0 / looked_up[child]);
            }
        }
        answer.stats.requests += found.stats.requests;
        answer.stats.bytes_read += found.stats.bytes_read;
        answer.stale |= found.stale;
        Ok(())
    }

    fn options(&self) -> QueryOptions {
        QueryOptions {
            snapshot: Some(self.snapshot),
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            ..QueryOptions::default()
        }
    }
}

/// The first three columns of a table, which are text.
fn triples(table: &Table) -> impl Iterator<Item = [&str; 3]> {
    table.batches.iter().flat_map(|batch| {
        let columns = [0, 1, 2].map(|it| batch.column(it).as_string_view());
        (0..batch.num_rows()).map(move |row| columns.map(|it| it.value(row)))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use stratum_api::testing::{JSON, ready_node, send};
    use stratum_model::SECOND;

    use super::*;

    #[tokio::test]
    async fn a_call_that_waits_longer_than_a_window_lasts_is_counted() {
        let node = ready_node().await;
        let catalog = node.catalog().unwrap().clone();
        let start = catalog.clock().unwrap().now - 200 * SECOND;
        // Each second `web` calls `pay`, whose message reaches `ledger` after 15 seconds.
        for (id, service, delay) in [(1, "web", 0), (2, "pay", 0), (3, "ledger", 15)] {
            let spans = Vec::from_iter((1..100).map(|trace| {
                json!({
                    "traceId": format!("{trace:032x}"),
                    "spanId": format!("{id:016x}"),
                    "parentSpanId": if id > 1 { format!("{:016x}", id - 1) } else { String::new() },
                    "startTimeUnixNano": (start + (trace + delay) * SECOND).to_string(),
                })
            }));
            let name = json!({ "key": "service.name", "value": { "stringValue": service } });
            let export = json!({ "resourceSpans": [
                { "resource": { "attributes": [name] }, "scopeSpans": [{ "spans": spans }] }
            ] });
            let reply = send(&node, "POST /v1/traces", &[JSON], export.to_string()).await;
            assert_eq!(reply.status, 200);
        }
        let snapshot = catalog.snapshot(None).await.unwrap().number();
        let anyone = stratum_http::access::Principal::default();
        let counts = node.query(
            &anyone,
            async move |queries: stratum_query_http::Queries| {
                let window = TimeRange {
                    min: start + 50 * SECOND,
                    max: start + 60 * SECOND - 1,
                };
                let sample = Sample {
                    engine: &queries.engine,
                    tenant: &Tenant::default(),
                    snapshot,
                    deadline: Instant::now() + stratum_query::TIMEOUT_DEFAULT,
                    among: &Predicate::TRUE,
                    times: TimeRange::since(start),
                    windows: Some(&[window]),
                    share_of_traces: 1.0,
                };
                let calls = sample.calls().await?.value.calls.into_iter();
                let line = |((parent, child), calls): (_, stratum_query::Calls)| {
                    format!("{parent} {child} {:.0}", calls.count)
                };
                Ok(Vec::from_iter(calls.map(line)))
            },
        );
        assert_eq!(counts.await.ok().unwrap(), ["pay ledger 10", "web pay 10"]);
    }
}
