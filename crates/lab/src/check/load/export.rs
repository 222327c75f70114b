//! A batch as an OTLP request.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::check::batch::{Batch, CLASSES, Identity, Label, SECOND_NS, Signal};
use crate::client::{self, Export};

const UNSTORABLE_AGE_NS: i64 = 4000 * 86_400 * SECOND_NS;
const MILLISECOND_NS: u64 = 1_000_000;

/// One `ResourceLogs` or `ResourceSpans`: a run of the records of one class of a batch.
#[derive(Clone)]
pub struct Block {
    pub batch: Batch,
    pub numbers: Vec<u32>,
}

/// Always the same bytes for the same batch, unless it has [`Identity::NewNeighbours`].
pub fn export(batch: &Batch) -> Export {
    export_blocks(&blocks(batch))
}

pub fn blocks(batch: &Batch) -> Vec<Block> {
    let sent = batch.records + batch.unstorable;
    let blocks = if batch.has_one_resource { 1 } else { CLASSES };
    let block = |class| Block {
        batch: *batch,
        numbers: (class..sent).step_by(blocks as usize).collect(),
    };
    (0..blocks.min(sent)).map(block).collect()
}

/// With the keys of each map in a random order.
pub fn respelled(batch: &Batch, rng: &mut SmallRng) -> Export {
    spell(&blocks(batch), &mut |pairs| pairs.shuffle(rng))
}

/// The first block's batch decides the signal and the encoding.
pub fn export_blocks(blocks: &[Block]) -> Export {
    spell(blocks, &mut |_| {})
}

fn spell(blocks: &[Block], reorder: &mut dyn FnMut(&mut [KeyValue])) -> Export {
    let first = &blocks[0].batch;
    match first.signal {
        Signal::Logs => {
            let resource_logs = blocks.iter().map(|Block { batch, numbers }| {
                let mut log_records = Vec::from_iter(numbers.iter().map(|n| log(batch, *n)));
                (log_records.iter_mut()).for_each(|it| reorder(&mut it.attributes));
                let scope_logs = vec![ScopeLogs {
                    log_records,
                    ..Default::default()
                }];
                ResourceLogs {
                    resource: resource(batch, numbers[0], reorder),
                    scope_logs,
                    ..Default::default()
                }
            });
            let request = ExportLogsServiceRequest {
                resource_logs: resource_logs.collect(),
            };
            encode(first, client::Signal::Logs, &request)
        }
        Signal::Spans => {
            let resource_spans = blocks.iter().map(|Block { batch, numbers }| {
                let mut spans = Vec::from_iter(numbers.iter().map(|n| span(batch, *n)));
                (spans.iter_mut()).for_each(|it| reorder(&mut it.attributes));
                let scope_spans = vec![ScopeSpans {
                    spans,
                    ..Default::default()
                }];
                ResourceSpans {
                    resource: resource(batch, numbers[0], reorder),
                    scope_spans,
                    ..Default::default()
                }
            });
            let request = ExportTraceServiceRequest {
                resource_spans: resource_spans.collect(),
            };
            encode(first, client::Signal::Traces, &request)
        }
    }
}

fn encode(
    batch: &Batch,
    signal: client::Signal,
    request: &(impl prost::Message + serde::Serialize),
) -> Export {
    if batch.json {
        Export::json(
            signal,
            serde_json::to_vec(request).expect("a request is plain data"),
        )
    } else {
        Export::protobuf(signal, request.encode_to_vec())
    }
}

fn log(batch: &Batch, n: u32) -> LogRecord {
    let severity_number = match batch.label(Label::Level, n) {
        "DEBUG" => 5,
        "INFO" => 9,
        "WARN" => 13,
        "ERROR" => 17,
        _ => 21,
    };
    let (start, number, place) = (time(batch, 0), u64::from(n), u64::from(n / CLASSES));
    let n = if batch.is_loose() { 0 } else { n };
    let time_unix_nano = match batch.identity {
        Identity::TimelessKeyed | Identity::TimelessUnkeyed => 0,
        Identity::Milliseconds => (start / MILLISECOND_NS + place) * MILLISECOND_NS,
        // Equal blocks would be taken for retries of each other.
        Identity::SixteenTimes => (start / MILLISECOND_NS + number) * MILLISECOND_NS,
        Identity::NewNeighbours if place > 0 => start - rand::random_range(1..60_000_000_000),
        _ => time(batch, n),
    };
    let record = LogRecord {
        time_unix_nano,
        severity_number,
        attributes: attributes(batch, n),
        ..Default::default()
    };
    if batch.is_loose() {
        return record;
    }
    let body = Some(AnyValue {
        value: Some(Value::StringValue(batch.body(n))),
    });
    LogRecord {
        body,
        trace_id: batch.trace(n).id().into(),
        span_id: batch.span_id(n).into(),
        ..record
    }
}

fn span(batch: &Batch, n: u32) -> Span {
    let code = match batch.label(Label::Level, n) {
        "OK" => 1,
        "ERROR" => 2,
        _ => 0,
    };
    Span {
        trace_id: batch.trace(n).id().into(),
        span_id: batch.span_id(n).into(),
        name: batch.operation(n),
        start_time_unix_nano: time(batch, n),
        end_time_unix_nano: time(batch, n) + batch.duration_us(n) * 1000,
        status: Some(Status {
            code,
            ..Default::default()
        }),
        attributes: attributes(batch, n),
        ..Default::default()
    }
}

fn time(batch: &Batch, n: u32) -> u64 {
    (batch.time_ns(n)
        - if n < batch.records {
            0
        } else {
            UNSTORABLE_AGE_NS
        }) as u64
}

fn resource(batch: &Batch, n: u32, reorder: &mut dyn FnMut(&mut [KeyValue])) -> Option<Resource> {
    let attributes = [("service.name", Label::Service), ("host.name", Label::Host)];
    let mut attributes =
        attributes.map(|(key, label)| pair(key, Value::StringValue(batch.label(label, n).into())));
    reorder(&mut attributes);
    Some(Resource {
        attributes: attributes.into(),
        ..Default::default()
    })
}

fn attributes(batch: &Batch, n: u32) -> Vec<KeyValue> {
    let ending = batch
        .has_endings
        .then(|| pair("ending", Value::StringValue(batch.ending(n).into())));
    [
        pair("req", Value::IntValue(batch.id.into())),
        pair("n", Value::IntValue(n.into())),
        pair("mark", Value::IntValue(batch.mark(n) as i64)),
        pair(
            "route",
            Value::StringValue(batch.label(Label::Route, n).into()),
        ),
    ]
    .into_iter()
    .chain(ending)
    .collect()
}

fn pair(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(value) }),
        ..Default::default()
    }
}
