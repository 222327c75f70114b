//! What an export is over either transport: admit, read, decode, store, and tell of the records
//! left out.

use std::{
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use http::{Extensions, HeaderMap, StatusCode};
use opentelemetry_proto::tonic::collector::logs::v1::{
    ExportLogsPartialSuccess, ExportLogsServiceResponse,
};
use prost::Message;
use stratum_ingest::{Ack, Envelope, Intake, Reservation, WriteError};
use stratum_model::{Signal, Tenant};
use stratum_net::{bytes_received, discard};
use tokio::{select, time::sleep};

use super::{
    compression::{Compression, REQUEST_BYTES_MAX, over_the_limit},
    progress::Progress,
};
use crate::{
    Node,
    access::Allowance,
    body::EXPORT_TIME_MAX,
    failure::Failure,
    otlp::{
        json, json_salvage,
        protobuf::{self, Decoded},
        skipped,
    },
    outcome,
};

/// Compression makes random bytes a little longer, and gRPC adds a prefix.
const BODY_BYTES_MAX: usize = REQUEST_BYTES_MAX + (1 << 20);
/// A body that takes longer to arrive holds only its bytes, and not the guess at what it will need.
const GUESS_TIME_MAX: Duration = Duration::from_secs(2);
/// How often a body that is still arriving looks whether another tenant needs its memory.
const LOOK_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Protobuf,
    Json,
}

/// How a body holds its request.
pub struct Packing {
    pub encoding: Encoding,
    pub compression: Compression,
    /// Takes the transport's framing off, which may say that this message is not compressed after
    /// all.
    pub unframe: fn(Bytes, Compression) -> Result<(Bytes, Compression), WriteError>,
}

impl Packing {
    /// About how many times its body's size a request holds once it is decoded.
    fn growth(&self) -> usize {
        if self.compression == Compression::None {
            4
        } else {
            20
        }
    }
}

/// A request that is stored, but for what [`Self::partial_success`] tells of.
pub struct Stored {
    ack: Ack,
    warning: Option<String>,
}

impl Stored {
    pub fn known_records(&self) -> u32 {
        self.ack.known_rows()
    }

    /// The number of records that were left out, and why. With none, it is OTLP's form of a warning.
    pub fn partial_success(self) -> Option<(u32, String)> {
        let rejections = self.ack.rejections();
        let reasons = (rejections.total() > 0).then(|| rejections.to_string());
        let message = Vec::from_iter(reasons.into_iter().chain(self.warning)).join("; ");
        (!message.is_empty()).then_some((rejections.total(), message))
    }
}

pub fn envelope(tenant: Tenant, signal: Signal, headers: &HeaderMap) -> Envelope {
    let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
    Envelope {
        tenant,
        signal,
        idempotency_key: key.map(|key| Bytes::copy_from_slice(key.as_bytes())),
    }
}

/// The text of a header; empty if it is absent.
pub fn header<'h>(headers: &'h HeaderMap, name: &str) -> &'h str {
    headers
        .get(name)
        .map_or("", |value| value.to_str().unwrap_or("?"))
}

pub fn compression(headers: &HeaderMap, header_name: &str) -> Result<Compression, Failure> {
    let name = header(headers, header_name);
    let unknown = || {
        Failure::new(
            StatusCode::UNSUPPORTED_MEDIA_TYPE,
            format!("use gzip or zstd, not {name}"),
        )
    };
    Compression::from_name(name).ok_or_else(unknown)
}

pub async fn export(
    node: &Node,
    envelope: Envelope,
    allowance: Allowance,
    packing: Result<Packing, Failure>,
    extensions: &Extensions,
    body: Body,
) -> Result<Stored, Failure> {
    let claimed_bytes = body.size_hint().lower();
    let mut body = body.into_data_stream();
    let deadline = tokio::time::Instant::now() + EXPORT_TIME_MAX;
    let received = async {
        let (packing, ingester) = (packing?, node.ingester()?);
        if claimed_bytes > BODY_BYTES_MAX as u64 {
            return Err(over_the_limit().into());
        }
        allowance.admit_write(Instant::now())?;
        let mut memory = ingester.admit(&envelope.tenant)?;
        let (growth, progress) = (packing.growth(), Progress::new(node.slow_export_bytes()));
        let chunks = (&mut body).inspect_ok(|chunk| progress.add(chunk.len()));
        let bytes = select! {
            biased;
            bytes = read(chunks, claimed_bytes, growth, &allowance, &mut memory) => bytes?,
            () = progress.until_too_slow(|| bytes_received(extensions)) => {
                return Err(WriteError::unavailable("the body did not arrive in time").into());
            }
        };
        Ok::<_, Failure>((packing, ingester, memory, bytes))
    };
    let (packing, ingester, memory, bytes) = match received.await {
        Ok(received) => received,
        Err(failure) => {
            discard(extensions, body, deadline).await;
            return Err(failure);
        }
    };
    let signal = envelope.signal;
    let warning = Arc::new(OnceLock::new());
    let found = warning.clone();
    let ack = ingester
        .write(memory, envelope, move |intake| {
            let warning = decode(signal, packing, bytes, &allowance, intake)?;
            found.get_or_init(|| warning);
            Ok(())
        })
        .await?;
    if ack.rejections().total() > 0 {
        outcome::log_rejections(extensions, ack.rejections());
    }
    let warning = warning.get().cloned().flatten();
    Ok(Stored { ack, warning })
}

async fn read(
    mut body: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin,
    claimed_bytes: u64,
    mut growth: usize,
    allowance: &Allowance,
    memory: &mut Reservation,
) -> Result<Bytes, WriteError> {
    let mut bytes = Vec::new();
    let mut slow = std::pin::pin!(sleep(GUESS_TIME_MAX));
    let mut look = std::pin::pin!(sleep(LOOK_PERIOD));
    loop {
        let chunk = select! {
            biased;
            chunk = body.next() => chunk,
            () = &mut slow, if growth > 1 => {
                growth = 1;
                bytes.shrink_to_fit();
                memory.expect(0);
                memory.resize(bytes.len()).await?;
                continue;
            }
            () = &mut look => {
                memory.check_share(growth == 1)?;
                look.set(sleep(LOOK_PERIOD));
                continue;
            }
        };
        let Some(chunk) = chunk else {
            return Ok(bytes.into());
        };
        let chunk = chunk
            .map_err(|error| WriteError::unavailable(format!("the body was cut short: {error}")))?;
        let length = bytes.len() + chunk.len();
        if length > BODY_BYTES_MAX {
            return Err(over_the_limit());
        }
        allowance.charge_write(chunk.len(), Instant::now());
        memory.expect(length * growth);
        memory.resize(length).await?;
        // Room is set aside only as far as it is charged: one byte written makes a whole huge page
        // resident.
        if growth > 1 && length > bytes.capacity() && length as u64 <= claimed_bytes {
            bytes.reserve_exact((length * growth).min(claimed_bytes as usize) - bytes.len());
        }
        bytes.extend_from_slice(&chunk);
    }
}

/// Gives the warning for the sender, if a field was skipped.
fn decode(
    signal: Signal,
    packing: Packing,
    body: Bytes,
    allowance: &Allowance,
    intake: &mut Intake,
) -> Result<Option<String>, WriteError> {
    let body_bytes = body.len();
    let (message, compression) = (packing.unframe)(body, packing.compression)?;
    let mut held_bytes = 0;
    let request = compression.undo(message, |bytes| {
        held_bytes = bytes;
        intake.hold_buffers(body_bytes + bytes)
    });
    // The body was charged as it came. One that is refused for its size has cost the work all the same.
    let plain_bytes = match &request {
        Ok(request) => request.len(),
        Err(WriteError::Overloaded(_)) => 0,
        Err(_) => held_bytes,
    };
    allowance.charge_write(plain_bytes.saturating_sub(body_bytes), Instant::now());
    let mut request = request?;
    let (mut skipped_in_json, mut first_mistake) = (None, None);
    if packing.encoding == Encoding::Json {
        intake.hold_buffers(request.len() + json::protobuf_bytes_max(request.len()))?;
        let (converted, skipped) = match json::to_protobuf(signal, &request) {
            Ok(converted) => converted,
            Err(mistake) => {
                let converted;
                (converted, first_mistake) = salvage(signal, &request, intake)?.ok_or(mistake)?;
                converted
            }
        };
        (request, skipped_in_json) = (converted.into(), skipped);
    }
    intake.hold_buffers(request.len())?;
    protobuf::decode(signal, &request, |decoded| {
        match decoded {
            Decoded::NewOrigin => intake.change_origin(),
            Decoded::Log(origin, log) => intake.push_log(origin, log)?,
            Decoded::Span(origin, span) => intake.push_span(origin, span)?,
            Decoded::EndOfBlock => intake.end_block(),
            Decoded::Rejected(rejection) => intake.reject(rejection),
        }
        Ok(())
    })?;
    let warning = skipped::warning(signal, &request, skipped_in_json)?;
    Ok((first_mistake.into_iter().chain(warning)).reduce(|first, second| first + "; " + &second))
}

fn salvage(
    signal: Signal,
    json: &[u8],
    intake: &mut Intake,
) -> Result<Option<json_salvage::Salvaged>, WriteError> {
    // Each invalid sequence becomes three bytes.
    let invalid = json.utf8_chunks().filter(|it| !it.invalid().is_empty());
    let mended_bytes = match invalid.count() {
        0 => 0,
        count => json.len() + 2 * count,
    };
    let protobuf_bytes = json::protobuf_bytes_max(json.len().max(mended_bytes));
    intake.hold_buffers(json.len() + mended_bytes + protobuf_bytes)?;
    let text = String::from_utf8_lossy(json);
    Ok(json_salvage::to_protobuf(signal, &text))
}

/// The responses for logs and for spans are the same on the wire.
pub fn protobuf_response(stored: Stored) -> Vec<u8> {
    let partial_success =
        stored
            .partial_success()
            .map(|(rejected, error_message)| ExportLogsPartialSuccess {
                rejected_log_records: rejected.into(),
                error_message,
            });
    ExportLogsServiceResponse { partial_success }.encode_to_vec()
}

/// The gRPC code, which OTLP/HTTP also puts into the body of a failure.
pub fn code(failure: &Failure) -> tonic::Code {
    match failure.status {
        // The one code that every client retries.
        _ if failure.retryable => tonic::Code::Unavailable,
        // Without `RetryInfo`, which tells a client not to try again.
        StatusCode::PAYLOAD_TOO_LARGE => tonic::Code::ResourceExhausted,
        StatusCode::UNAUTHORIZED => tonic::Code::Unauthenticated,
        StatusCode::FORBIDDEN => tonic::Code::PermissionDenied,
        StatusCode::NOT_FOUND | StatusCode::UNSUPPORTED_MEDIA_TYPE => tonic::Code::Unimplemented,
        _ => tonic::Code::InvalidArgument,
    }
}
