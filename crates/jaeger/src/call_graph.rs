//! Counts the calls of a range, or estimates them if it has many spans and the client allows that.
//!
//! 1. Count each service's spans exactly, which rollups answer.
//! 2. Join a sample of the spans to their parents (`calls`).
//! 3. Scale the calls to each service by the share of its own spans that the sample had. So the
//!    sample only says who called, and a burst weighs what it should, wherever the windows fell.
//! 4. Do the same again among the services of which the sample had few spans or none.

use std::collections::BTreeMap;

use arrow::{
    array::{AsArray, RecordBatch},
    compute::concat_batches,
    datatypes::Int64Type,
};
use futures::future::try_join_all;
use stratum_http::failure::Failure;
use stratum_model::{Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_plan::{Fixed, Literal, Measure, Output, Predicate, ScanRequest};
use stratum_query::{
    Answer, CallsByServices, Engine, QueryError, QueryOptions, TIMEOUT_DEFAULT, shown_service,
};
use stratum_query_http::trace_sample::{Counter, Windows};
use tokio::time::Instant;

use super::calls::Sample;

pub const SAMPLE_ADVICE: &str = "ask for a shorter lookback, or for an estimate with sample=true";

/// Of a sample. Both sides of the join are in memory.
const SAMPLED_SPANS_MAX: f64 = 500e3;
/// A larger join would only use up its time.
const EXACT_SPANS_MAX: f64 = 50e6;
/// Each may take some seconds.
const SAMPLES_MAX: usize = 3;
/// A service that has more spans than this, and fewer in a sample, is sampled again.
const SAMPLED_SPANS_MIN: f64 = 100.0;

/// The scans for one answer, which share a snapshot and a deadline.
pub struct CallGraph<'a> {
    engine: &'a Engine,
    tenant: &'a Tenant,
    /// Both spans of a call start in these.
    times: TimeRange,
    snapshot: Option<SnapshotNumber>,
    deadline: Instant,
}

impl<'a> CallGraph<'a> {
    pub fn new(engine: &'a Engine, tenant: &'a Tenant, times: TimeRange) -> Self {
        Self {
            engine,
            tenant,
            times,
            snapshot: None,
            deadline: Instant::now() + TIMEOUT_DEFAULT,
        }
    }

    /// The calls, and the share of the spans that was read. Windows are chosen within `past`.
    pub async fn calls(
        &mut self,
        past: TimeRange,
        may_sample: bool,
    ) -> Result<(Answer<CallsByServices>, f64), Failure> {
        let output = Output::Groups {
            keys: vec![Fixed::Service.into()],
            measures: vec![Measure::CountRows],
        };
        let request = ScanRequest::new(Signal::Spans, self.times, Predicate::TRUE, output);
        let counted = self.scan(request).await?;
        self.snapshot = Some(counted.snapshot);
        let services = counted.value.column(0).as_string_view().iter();
        let services = services.map(Option::unwrap_or_default);
        let counts = counted.value.column(1).as_primitive::<Int64Type>().values();
        let mut left = BTreeMap::from_iter(services.zip(counts.iter().map(|&it| it as f64)));
        let (all, mut read) = (left.values().sum::<f64>(), 0.0);
        let spans_max = if may_sample {
            SAMPLED_SPANS_MAX
        } else {
            EXACT_SPANS_MAX
        };
        if !may_sample && all > spans_max {
            return Err(Failure::invalid(format!(
                "calls are counted exactly among at most {spans_max} spans, and this range has {all}: {SAMPLE_ADVICE}"
            )));
        }
        let mut answer = Answer {
            value: CallsByServices::new(),
            snapshot: counted.snapshot,
            partial: false,
            progress: None,
            stale: counted.stale,
            stats: counted.stats,
        };
        let mut among = Predicate::TRUE;
        for samples_left in (0..SAMPLES_MAX).rev() {
            let (mut spans, mut windows) = (left.values().sum::<f64>(), None);
            if spans > spans_max {
                let chosen = Windows::choose(self, &[Signal::Spans], &[past], &among).await?;
                if chosen.share < 1.0 {
                    (spans, windows) = (chosen.rows, Some(chosen.times));
                }
            }
            let sample = Sample {
                engine: self.engine,
                tenant: self.tenant,
                snapshot: answer.snapshot,
                deadline: self.deadline,
                times: self.times,
                windows: windows.as_deref(),
                among: &among,
                share_of_traces: (spans_max / spans).min(1.0),
            };
            let joined = sample.calls().await?;
            answer.stats.requests += joined.stats.requests;
            answer.stats.bytes_read += joined.stats.bytes_read;
            answer.stale |= joined.stale;
            let mut scales = BTreeMap::new();
            for (service, &sampled) in &joined.value.spans {
                let spans = left[service.as_str()];
                if sampled >= spans.min(SAMPLED_SPANS_MIN) || samples_left == 0 {
                    scales.insert(service, spans / sampled);
                    left.remove(service.as_str());
                    read += sampled;
                }
            }
            for ((parent, child), calls) in &joined.value.calls {
                if let Some(&scale) = scales.get(child) {
                    let shown = [parent, child].map(|it| shown_service(it).to_owned());
                    answer
                        .value
                        .entry(shown.into())
                        .or_default()
                        .add(*calls, scale);
                }
            }
            if left.is_empty() {
                break;
            }
            let names = left.keys().map(|&it| Literal::from(it));
            among = Predicate::In(Fixed::Service.into(), names.collect());
        }
        Ok((answer, if read < all { read / all } else { 1.0 }))
    }

    async fn scan(&self, request: ScanRequest) -> Result<Answer<RecordBatch>, QueryError> {
        let options = QueryOptions {
            snapshot: self.snapshot,
            timeout: self.deadline.saturating_duration_since(Instant::now()),
            ..QueryOptions::default()
        };
        let answer = self.engine.scan(self.tenant, request, options).await?;
        Ok(Answer {
            value: concat_batches(&answer.value.schema, &answer.value.batches)?,
            snapshot: answer.snapshot,
            partial: answer.partial,
            progress: answer.progress,
            stale: answer.stale,
            stats: answer.stats,
        })
    }
}

impl Counter for CallGraph<'_> {
    async fn count(&mut self, requests: Vec<ScanRequest>) -> Result<Vec<RecordBatch>, Failure> {
        let answers = try_join_all(requests.into_iter().map(|it| self.scan(it))).await?;
        Ok(answers.into_iter().map(|it| it.value).collect())
    }
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::{
        common::v1::{AnyValue, KeyValue, any_value::Value},
        resource::v1::Resource,
        trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData},
    };
    use prost::Message;
    use stratum_api::testing::{ready_node, send};

    use super::*;

    /// The span `id` of each of the `traces`, whose parent is the one before.
    fn export(service: &str, id: u64, traces: std::ops::Range<u64>, start: u64) -> Vec<u8> {
        let span = |trace: u64| Span {
            trace_id: u128::from(trace).to_be_bytes().into(),
            span_id: id.to_be_bytes().into(),
            parent_span_id: (id - 1).to_be_bytes().into(),
            start_time_unix_nano: start + trace * 80_000,
            ..Span::default()
        };
        let name = KeyValue {
            key: "service.name".into(),
            value: Some(AnyValue {
                value: Some(Value::StringValue(service.into())),
            }),
            ..KeyValue::default()
        };
        let resource_spans = vec![ResourceSpans {
            resource: Some(Resource {
                attributes: vec![name],
                ..Resource::default()
            }),
            scope_spans: vec![ScopeSpans {
                spans: traces.map(span).collect(),
                ..ScopeSpans::default()
            }],
            ..ResourceSpans::default()
        }];
        TracesData { resource_spans }.encode_to_vec()
    }

    /// With time enough for a busy machine, which a request cannot have.
    #[tokio::test]
    async fn a_burst_of_more_spans_than_a_sample_has_is_counted_exactly() {
        let node = ready_node().await;
        let start = node.catalog().unwrap().clock().unwrap().now - stratum_model::HOUR;
        for first in (1..550_000).step_by(50_000) {
            for (service, id) in [("web", 1), ("db", 2)] {
                let export = export(service, id, first..first + 50_000, start as u64);
                let protobuf = [("content-type", "application/x-protobuf")];
                assert_eq!(
                    send(&node, "POST /v1/traces", &protobuf, export)
                        .await
                        .status,
                    200
                );
            }
        }
        let anyone = stratum_http::access::Principal::default();
        let counted = node.query(
            &anyone,
            async move |queries: stratum_query_http::Queries| {
                let times = TimeRange::since(start);
                let mut graph = CallGraph::new(&queries.engine, &queries.tenant, times);
                graph.deadline += 9 * TIMEOUT_DEFAULT;
                let (answer, share) = graph.calls(times, false).await?;
                let calls = answer
                    .value
                    .into_iter()
                    .map(|(services, it)| (services, it.count));
                Ok((Vec::from_iter(calls), share))
            },
        );
        let expected = vec![(("web".into(), "db".into()), 550_000.0)];
        assert_eq!(counted.await.ok().unwrap(), (expected, 1.0));
    }
}
