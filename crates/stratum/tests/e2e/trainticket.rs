//! Real logs and traces come back exactly, repeated rows included.
//!
//! They are a day of TrainTicket, from the data set of the Nezha paper; CONTRIBUTING.md says where
//! the tests look for it.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use futures::{StreamExt, stream};
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs};
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, Span};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use stratum_lab::client::Export;

use crate::bed::{Bed, eventually, node};
use crate::real_data;
use crate::records::{attributes, log, resource_logs, resource_spans, rfc3339};

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LogRow {
    /// A few rows of the whole data set have an overflowed, negative time.
    time_unix_nano: i64,
    node: String,
    pod_name: String,
    container: String,
    #[serde(rename = "TraceID")]
    trace_id: String,
    #[serde(rename = "SpanID")]
    span_id: String,
    log: String,
}

impl LogRow {
    const SELECT: &str = "SELECT time, service, host, resource['k8s.pod.name'], attributes['container'], trace_id, span_id, body FROM logs";

    fn otlp(&self) -> ResourceLogs {
        let record = LogRecord {
            trace_id: hex::decode(&self.trace_id).unwrap(),
            span_id: hex::decode(&self.span_id).unwrap(),
            attributes: attributes(&[("container", &self.container)]),
            ..log(self.time_unix_nano as u64, &self.log)
        };
        let (pod, host) = (self.pod_name.as_str(), self.node.as_str());
        resource_logs(
            &[
                ("service.name", service(pod)),
                ("k8s.pod.name", pod),
                ("host.name", host),
            ],
            vec![record],
        )
    }

    fn expected(&self) -> Value {
        let Self {
            time_unix_nano,
            node,
            pod_name,
            container,
            trace_id,
            span_id,
            log,
        } = self;
        json!([
            rfc3339(*time_unix_nano as u64),
            service(pod_name),
            node,
            pod_name,
            container,
            trace_id,
            span_id,
            log
        ])
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SpanRow {
    #[serde(rename = "TraceID")]
    trace_id: String,
    #[serde(rename = "SpanID")]
    span_id: String,
    #[serde(rename = "ParentID")]
    parent_id: String,
    pod_name: String,
    operation_name: String,
    start_time_unix_nano: u64,
    end_time_unix_nano: u64,
}

impl SpanRow {
    const SELECT: &str = "SELECT time, service, resource['k8s.pod.name'], trace_id, span_id, parent_span_id, name, duration_ns FROM spans";

    fn parent(&self) -> Option<&String> {
        Some(&self.parent_id).filter(|id| *id != "root")
    }

    fn otlp(&self) -> ResourceSpans {
        let span = Span {
            trace_id: hex::decode(&self.trace_id).unwrap(),
            span_id: hex::decode(&self.span_id).unwrap(),
            parent_span_id: self
                .parent()
                .map_or(Vec::new(), |id| hex::decode(id).unwrap()),
            name: self.operation_name.clone(),
            start_time_unix_nano: self.start_time_unix_nano,
            end_time_unix_nano: self.end_time_unix_nano,
            ..Span::default()
        };
        resource_spans(
            &[
                ("service.name", service(&self.pod_name)),
                ("k8s.pod.name", &self.pod_name),
            ],
            vec![span],
        )
    }

    fn expected(&self) -> Value {
        let Self {
            trace_id,
            span_id,
            pod_name: pod,
            operation_name: name,
            start_time_unix_nano: start,
            ..
        } = self;
        let duration = self.end_time_unix_nano as i64 - *start as i64;
        json!([
            rfc3339(*start),
            service(pod),
            pod,
            trace_id,
            span_id,
            self.parent(),
            name,
            duration
        ])
    }
}

/// `ts-travel-service` of `ts-travel-service-64469b5b48-25zj6`.
fn service(pod: &str) -> &str {
    pod.rsplitn(3, '-').last().unwrap()
}

/// The rows of about 90 of the day's 4,483 traces, which are chosen by their ids.
fn read<Row: DeserializeOwned>(name: &str, trace: fn(&Row) -> &str) -> Option<Vec<Row>> {
    let csv = zstd::Decoder::new(real_data::open(&format!("trainticket/{name}"))?).unwrap();
    let rows = csv::Reader::from_reader(csv)
        .into_deserialize()
        .map(Result::unwrap);
    Some(rows.filter(|row| trace(row) < "05").collect())
}

fn read_spans() -> Option<Vec<SpanRow>> {
    read("spans.csv.zst", |span: &SpanRow| &span.trace_id)
}

fn span_exports(spans: &[SpanRow]) -> impl Iterator<Item = Export> {
    spans.chunks(200).map(|rows| {
        Export::traces(&ExportTraceServiceRequest {
            resource_spans: rows.iter().map(SpanRow::otlp).collect(),
        })
    })
}

/// The spans without their repeats, and the ids of their traces.
pub fn traces() -> Option<(Vec<Export>, BTreeSet<String>)> {
    let (mut spans, mut seen) = (read_spans()?, BTreeSet::new());
    spans.retain(|span| seen.insert(span.expected().to_string()));
    Some((
        span_exports(&spans).collect(),
        spans.iter().map(|span| span.trace_id.clone()).collect(),
    ))
}

async fn assert_rows(bed: &Bed, select: &str, expected: impl Iterator<Item = Value>) {
    let mut surplus = BTreeMap::<String, i64>::new();
    expected.for_each(|row| *surplus.entry(row.to_string()).or_default() -= 1);
    // In parts, because the whole data set is more than one answer may hold.
    for digit in 0..16 {
        for row in bed
            .rows(&format!("{select} WHERE span_id LIKE '{digit:x}%'"))
            .await
            .as_array()
            .unwrap()
        {
            *surplus.entry(row.to_string()).or_default() += 1;
        }
    }
    surplus.retain(|_, count| *count != 0);
    assert!(
        surplus.is_empty(),
        "{} rows differ, such as {:?}",
        surplus.len(),
        surplus.first_key_value()
    );
}

fn log_exports(logs: &[LogRow]) -> impl Iterator<Item = Export> {
    logs.chunks(200).map(|rows| {
        Export::logs(&ExportLogsServiceRequest {
            resource_logs: rows.iter().map(LogRow::otlp).collect(),
        })
    })
}

/// Returns the fewest and the most records that can have been left out. The two differ only if a
/// request was retried, since its records may then equal those of its own first try.
async fn send_all(bed: &Bed, exports: impl Iterator<Item = Export>) -> RangeInclusive<usize> {
    let fleet = bed.cluster.fleet("ingest");
    let send = async |export: Export| {
        let attempts = Cell::new(0);
        let sending = fleet.retry(|client| {
            attempts.set(attempts.get() + 1);
            client.send(&export)
        });
        let ack = sending.await.unwrap();
        let most = ack.rejected as usize;
        (ack.after(attempts.get()).rejected as usize, most)
    };
    let rejected = stream::iter(exports).map(send).buffer_unordered(4);
    let rejected: Vec<(usize, usize)> = rejected.collect().await;
    rejected.iter().map(|it| it.0).sum()..=rejected.iter().map(|it| it.1).sum()
}

/// The data set has collected some lines twice, to the nanosecond. Without a key, and each in a block
/// of its own, the second cannot be told from a retry. A repeated span is taken for one.
#[tokio::test]
async fn without_keys_each_line_is_either_stored_or_counted_as_rejected() {
    let logs = read("logs.csv.zst", |log: &LogRow| &log.trace_id);
    let Some((logs, spans)) = logs.zip(read_spans()) else {
        return;
    };
    let bed = Bed::start([node("all").flag("retention", "36500d")]).await;
    let rejected = send_all(&bed, log_exports(&logs)).await;
    let left_out = logs.len() - bed.count("logs").await as usize;
    assert!(rejected.contains(&left_out), "{left_out}, {rejected:?}");
    let mut seen = BTreeSet::new();
    let storable = logs.iter().filter(|log| log.time_unix_nano > 0);
    let different = storable
        .map(LogRow::expected)
        .filter(|row| seen.insert(row.to_string()));
    assert_rows(&bed, LogRow::SELECT, different).await;

    assert_eq!(send_all(&bed, span_exports(&spans)).await, 0..=0);
    let different = spans.iter().map(SpanRow::expected);
    let different = different.filter(|row| seen.insert(row.to_string()));
    assert_rows(&bed, SpanRow::SELECT, different).await;
}

/// Each request has a key, which says that all of it is meant.
#[tokio::test]
async fn trainticket_comes_back_exactly() {
    let logs = read("logs.csv.zst", |log: &LogRow| &log.trace_id);
    let Some((mut logs, spans)) = logs.zip(read_spans()) else {
        return;
    };
    // The records keep their times, which are from 2023.
    let bed = Bed::start(vec![node("all").flag("retention", "36500d"); 2]).await;

    let exports = log_exports(&logs).chain(span_exports(&spans)).enumerate();
    let exports = exports.map(|(number, export)| export.with_key(number.to_string()));
    let rejected = send_all(&bed, exports).await;
    let unstorable = logs.extract_if(.., |log| log.time_unix_nano <= 0).count();
    assert_eq!(rejected, unstorable..=unstorable);

    let mut span_counts = BTreeMap::<&str, usize>::new();
    spans
        .iter()
        .for_each(|span| *span_counts.entry(&span.trace_id).or_default() += 1);
    let assert_all = async || {
        assert_rows(&bed, LogRow::SELECT, logs.iter().map(LogRow::expected)).await;
        assert_rows(&bed, SpanRow::SELECT, spans.iter().map(SpanRow::expected)).await;
        for (id, count) in &span_counts {
            let body = bed.client(1).trace(id).await.unwrap().body;
            assert_eq!(
                body["data"][0]["spans"].as_array().unwrap().len(),
                *count,
                "{id}"
            );
        }
    };
    assert_all().await;
    let backlog = async || bed.client(0).status().await.unwrap().compaction_backlog;
    eventually("compaction settles", backlog, |files| *files == 0).await;
    assert_all().await;
}
