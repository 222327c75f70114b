//! OTLP requests and their replies.

use std::io::Write;

use bytes::Bytes;
use opentelemetry_proto::tonic::collector::logs::v1::{
    ExportLogsServiceRequest, ExportLogsServiceResponse,
};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use prost::Message;
use serde_json::Value;

use super::failure::Failure;

pub(super) const PROTOBUF: &str = "application/x-protobuf";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Signal {
    Logs,
    Traces,
}

impl Signal {
    pub(super) fn path(self) -> &'static str {
        match self {
            Self::Logs => "/v1/logs",
            Self::Traces => "/v1/traces",
        }
    }
}

/// An encoded request. Cloning is cheap, and every copy is "the same request" to the server.
#[derive(Clone, Debug)]
pub struct Export {
    pub signal: Signal,
    pub body: Bytes,
    pub content_type: &'static str,
    pub content_encoding: Option<&'static str>,
    pub idempotency_key: Option<String>,
}

impl Export {
    pub fn logs(request: &ExportLogsServiceRequest) -> Self {
        Self::protobuf(Signal::Logs, request.encode_to_vec())
    }

    pub fn traces(request: &ExportTraceServiceRequest) -> Self {
        Self::protobuf(Signal::Traces, request.encode_to_vec())
    }

    pub fn protobuf(signal: Signal, body: impl Into<Bytes>) -> Self {
        Self {
            signal,
            body: body.into(),
            content_type: PROTOBUF,
            content_encoding: None,
            idempotency_key: None,
        }
    }

    pub fn json(signal: Signal, body: impl Into<Bytes>) -> Self {
        Self {
            content_type: "application/json",
            ..Self::protobuf(signal, body)
        }
    }

    pub fn gzip(self) -> Self {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        let body = encoder
            .write_all(&self.body)
            .and_then(|()| encoder.finish())
            .expect("writing to memory");
        Self {
            body: body.into(),
            content_encoding: Some("gzip"),
            ..self
        }
    }

    pub fn zstd(self) -> Self {
        let body = zstd::encode_all(&self.body[..], 1).expect("writing to memory");
        Self {
            body: body.into(),
            content_encoding: Some("zstd"),
            ..self
        }
    }

    pub fn with_key(self, key: impl Into<String>) -> Self {
        Self {
            idempotency_key: Some(key.into()),
            ..self
        }
    }
}

/// The request is durable, but for the records counted here. Those can never be stored, or
/// equal stored ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    pub rejected: u64,
    pub reason: String,
}

/// How many records a reply's `reason` counts as equal to stored ones, if it also says what to do
/// about that.
pub fn equal_records_in(reason: &str) -> u64 {
    let count = |part: &str| {
        let (count, why) = part.split_once(' ')?;
        let says_all = why.contains("an equal record is stored") && why.contains("log.record.uid");
        count.parse().ok().filter(|_| says_all)
    };
    let reasons = reason.split_once(": ").map_or("", |(_, list)| list);
    reasons.split(", ").find_map(count).unwrap_or(0)
}

impl Ack {
    /// As it reads to a sender that made so many `attempts`. After the first, records that equal
    /// stored ones are its own.
    pub fn after(self, attempts: u64) -> Self {
        match equal_records_in(&self.reason) {
            equal if attempts == 1 || equal == 0 => self,
            equal if equal == self.rejected => Self::default(),
            equal => Self {
                rejected: self.rejected.saturating_sub(equal),
                ..self
            },
        }
    }

    /// OTLP answers in the encoding that it was asked in.
    pub(super) fn decode(export: &Export, body: &[u8]) -> Result<Self, Failure> {
        if export.content_type == PROTOBUF {
            // The replies of both signals have the same layout.
            let partial = ExportLogsServiceResponse::decode(body)
                .map_err(Failure::malformed)?
                .partial_success;
            let partial = partial.unwrap_or_default();
            return Ok(Self {
                rejected: partial.rejected_log_records as u64,
                reason: partial.error_message,
            });
        }
        let reply: Value = serde_json::from_slice(body).map_err(Failure::malformed)?;
        let partial = &reply["partialSuccess"];
        let count = &partial[if export.signal == Signal::Logs {
            "rejectedLogRecords"
        } else {
            "rejectedSpans"
        }];
        Ok(Self {
            rejected: count
                .as_u64()
                .or_else(|| count.as_str()?.parse().ok())
                .unwrap_or(0),
            reason: partial["errorMessage"]
                .as_str()
                .unwrap_or_default()
                .to_owned(),
        })
    }
}
