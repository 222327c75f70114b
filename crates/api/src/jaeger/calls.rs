//! Counts the calls between services, by joining spans to their parents.
//!
//! 1. Join the spans of some windows of time, and of a share of the traces, to each other.
//! 2. If the sample lacks some times or services, some spans are *orphans*: their parents started before
//!    the window, as behind a queue, or are of another service. The join counts those for each service.
//! 3. Look up the parents of a few orphans of each service by their traces, which the index finds
//!    anywhere in the range. A service's orphans are divided among its callers as those few are.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrow::{
    array::{Array, AsArray},
    datatypes::{Float64Type, Int64Type},
};
use stratum_model::{Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_plan::{Fixed, Literal, Output, Predicate, Scalar, ScanRequest};
use stratum_query::{Answer, Engine, QueryError, QueryOptions, SqlRequest, Table};
use stratum_search::in_traces;
use tokio::time::Instant;

use crate::trace_sample;

/// As many traces as the index is asked about at once.
const ORPHANS_LOOKED_UP: usize = 1000;

/// Of the child's spans, in the sample.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Calls {
    pub count: f64,
    pub errors: f64,
    pub mean_nanos: f64,
}

/// By the parent's service and the child's.
pub type CallsByServices = BTreeMap<(String, String), Calls>;

/// What a sample holds.
#[derive(Default)]
pub struct Joined {
    pub calls: CallsByServices,
    /// Of each service, with or without a parent.
    pub spans: BTreeMap<String, f64>,
}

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
    pub async fn calls(&self) -> Result<Answer<Joined>, QueryError> {
        let counts = format!(
            "SELECT caller, service, count(*), count(CASE WHEN status = 'ERROR' THEN 1 END),
                    avg(duration_ns), parent_span_id IS NOT NULL
             FROM ({}) joined GROUP BY 1, 2, 6",
            self.join()
        );
        let table = self.sql(counts).await?;
        let (mut joined, mut orphans) = (Joined::default(), HashMap::new());
        for batch in &table.value.batches {
            let [parents, children] = [0, 1].map(|it| batch.column(it).as_string_view());
            let [counts, errors] = [2, 3].map(|it| batch.column(it).as_primitive::<Int64Type>());
            for row in 0..batch.num_rows() {
                let (child, own) = (
                    children.value(row).to_owned(),
                    Calls {
                        count: counts.value(row) as f64,
                        errors: errors.value(row) as f64,
                        mean_nanos: batch.column(4).as_primitive::<Float64Type>().value(row),
                    },
                );
                *joined.spans.entry(child.clone()).or_default() += own.count;
                if parents.is_valid(row) {
                    let calls = joined.calls.entry((parents.value(row).to_owned(), child));
                    calls.or_default().add(own, 1.0);
                } else if batch.column(5).as_boolean().value(row) {
                    orphans.insert(child, own);
                }
            }
        }
        let mut answer = Answer {
            value: joined,
            snapshot: table.snapshot,
            partial: table.partial,
            progress: table.progress,
            stale: table.stale,
            stats: table.stats,
        };
        let has_all_parents = self.windows.is_none() && *self.among == Predicate::TRUE;
        if !has_all_parents && !orphans.is_empty() {
            self.adopt(&orphans, &mut answer).await?;
        }
        Ok(answer)
    }

    /// Adds the calls of the `orphans` of each service.
    async fn adopt(
        &self,
        orphans: &HashMap<String, Calls>,
        answer: &mut Answer<Joined>,
    ) -> Result<(), QueryError> {
        // Every service gets a turn before any gets another.
        let few = format!(
            "SELECT service, trace_id, parent_span_id FROM (
               SELECT service, trace_id, parent_span_id,
                      count(*) OVER (PARTITION BY service) AS orphans,
                      row_number() OVER (PARTITION BY service
                                         ORDER BY md5(parent_span_id || trace_id)) AS turn
               FROM ({}) joined WHERE caller IS NULL AND parent_span_id IS NOT NULL)
             ORDER BY turn, orphans DESC, service LIMIT {ORPHANS_LOOKED_UP}",
            self.join()
        );
        let listed = self.sql(few).await?;
        let few = Vec::from_iter(triples(&listed.value));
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
        let options = QueryOptions {
            snapshot: Some(self.snapshot),
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            ..QueryOptions::default()
        };
        let found = self.engine.scan(self.tenant, request, options).await?;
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
                    .add(orphans[child], 1.0 / looked_up[child]);
            }
        }
        for more in [&listed, &found] {
            answer.stats.requests += more.stats.requests;
            answer.stats.bytes_read += more.stats.bytes_read;
            answer.stale |= more.stale;
        }
        Ok(())
    }

    /// Each span once, with the service of its parent as `caller` if that is in the sample.
    ///
    /// Zipkin's libraries give a call's client span and its server span one id. The client is then the
    /// server's parent, and the server is the parent of the spans that name the id.
    fn join(&self) -> String {
        let wanted = Predicate::all([
            trace_sample::within(self.windows.unwrap_or(std::slice::from_ref(&self.times))),
            trace_sample::share_of_traces(Signal::Spans, self.share_of_traces),
            self.among.clone(),
        ]);
        format!(
            "SELECT coalesce(CASE WHEN child.kind = 'SERVER' THEN twin.client END, parent.owner) AS caller,
                    child.service, child.trace_id, child.parent_span_id, child.status, child.duration_ns
             FROM (SELECT trace_id, span_id, min(service) AS client
                   FROM spans WHERE {wanted} AND kind = 'CLIENT' GROUP BY 1, 2) twin
             RIGHT JOIN (
               (SELECT trace_id, span_id,
                       coalesce(min(CASE WHEN kind = 'SERVER' THEN service END), min(service)) AS owner
                FROM spans WHERE {wanted} GROUP BY 1, 2) parent
               RIGHT JOIN (SELECT trace_id, span_id, parent_span_id, service, kind, status, duration_ns
                           FROM spans WHERE {wanted}) child
                 ON child.trace_id = parent.trace_id AND child.parent_span_id = parent.span_id
             ) ON child.trace_id = twin.trace_id AND child.span_id = twin.span_id"
        )
    }

    async fn sql(&self, sql: String) -> Result<Answer<Table>, QueryError> {
        let request = SqlRequest {
            sql,
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            allow_partial: false,
            snapshot: Some(self.snapshot),
        };
        self.engine.sql(self.tenant, request).await
    }
}

impl Calls {
    /// Adds `other`, times `share`.
    pub fn add(&mut self, other: Self, share: f64) {
        let more = other.count * share;
        self.count += more;
        self.errors += other.errors * share;
        self.mean_nanos += (other.mean_nanos - self.mean_nanos) * more / self.count;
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
    use stratum_model::SECOND;

    use super::*;
    use crate::tests::{JSON, ready_node, send};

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
        let counts = node.query(async move |queries: crate::Queries| {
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
            let line = |((parent, child), calls): (_, Calls)| {
                format!("{parent} {child} {:.0}", calls.count)
            };
            Ok(Vec::from_iter(calls.map(line)))
        });
        assert_eq!(counts.await.ok().unwrap(), ["pay ledger 10", "web pay 10"]);
    }
}
