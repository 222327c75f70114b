//! OTLP's part in a write: its two encodings, and its reply.

use std::cell::OnceCell;

use bytes::Bytes;
use http::HeaderMap;
use opentelemetry_proto::tonic::collector::logs::v1::{
    ExportLogsPartialSuccess, ExportLogsServiceResponse,
};
use prost::Message;
use stratum_dedup::StoredRowIds;
use stratum_ingest::{Ack, Additions, Intake, WriteError};
use stratum_model::{DAY, Log, Nanos, Origin, Rejection, Signal, Span};

use super::{
    json, json_salvage,
    protobuf::{self, Decoded},
    skipped, truncation,
};
use crate::{
    export::{Decoder, header},
    mended_bytes, parsing,
};

/// Of one request. Any further logs are stored as they came, so that parsing cannot take a request past its
/// limit of processor time.
const PARSED_LOGS_MAX: u32 = 200_000;

/// What a request's headers ask for.
#[derive(Clone, Copy)]
pub struct Options {
    pub parses: bool,
    /// Its sender is a forwarder, which has acknowledged the records and could only drop what is refused.
    pub is_acknowledged: bool,
    /// Its sender sets aside the records that its key may not write, once a 403 tells it of them.
    pub keeps_forbidden: bool,
}

impl Options {
    pub fn of(headers: &HeaderMap) -> Self {
        Self {
            keeps_forbidden: false,
            parses: parsing::is_wanted(headers),
            is_acknowledged: header(headers, "stratum-acknowledged").eq_ignore_ascii_case("true"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Protobuf,
    Json,
}

/// A request's ack, and the warning for its sender, if a field was skipped.
pub type Stored = (Ack, Option<String>);

pub fn decoder(
    signal: Signal,
    encoding: Encoding,
    options: Options,
) -> impl Decoder<Option<String>> {
    move |request, intake: &mut Intake| decode(signal, encoding, options, request, intake)
}

fn decode(
    signal: Signal,
    encoding: Encoding,
    options: Options,
    mut request: Bytes,
    intake: &mut Intake,
) -> Result<Option<String>, WriteError> {
    let (mut skipped_in_json, mut first_mistake) = (None, None);
    if encoding == Encoding::Json {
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
    let warning = skipped::warning(signal, &request, skipped_in_json)?;
    let (mut held_bytes, mut whole_logs) = (request.len(), Vec::new());
    if options.is_acknowledged {
        let hold = |bytes| intake.hold_buffers(request.len() + bytes);
        if let Some(cut) = truncation::cut_to_fit(signal, &request, hold)?
            && has_only_named_records_that_fit(signal, &request)?
        {
            let logs = cut.whole_records.iter().filter(|_| signal == Signal::Logs);
            whole_logs.extend(logs.rev().map(|it| (it.0, request.slice_ref(it.1))));
            held_bytes =
                cut.request.capacity() + if whole_logs.is_empty() { 0 } else { held_bytes };
            request = cut.request.into();
        }
    }
    intake.hold_buffers(held_bytes)?;
    if options.keeps_forbidden {
        intake.refuse_forbidden_services_whole();
    }
    let (mut logs, mut records, mut resource) = (0, 0, OnceCell::new());
    protobuf::decode(signal, &request, |decoded| {
        let mut whole = None;
        if !matches!(decoded, Decoded::NewOrigin | Decoded::EndOfBlock) {
            whole = whole_logs.pop_if(|it| it.0 == records).map(|it| it.1);
            records += 1;
        }
        match decoded {
            Decoded::NewOrigin => intake.change_origin(),
            Decoded::Log(origin, log) => {
                logs += 1;
                let is_too_new = options.is_acknowledged && is_too_new(origin, log, intake);
                let mut sent: Option<Log> = (is_too_new || whole.is_some()).then(|| log.clone());
                if let Some((sent, whole)) = sent.as_mut().zip(whole.as_deref()) {
                    sent.body = truncation::whole_body(whole)?;
                }
                if is_too_new {
                    stamp(origin, log, intake);
                }
                let resource = || resource.get_or_init(|| parsing::Stated::of(&origin.resource));
                let additions = match options.parses {
                    true if logs <= PARSED_LOGS_MAX => parsing::additions(log, resource),
                    true => parsing::trace_of_attributes(log),
                    false => Additions::default(),
                };
                intake.push_altered_log(origin, log, sent.as_ref(), &additions)?
            }
            Decoded::Span(origin, span) => {
                let ahead = intake.time_ahead_if_too_new(span.start);
                let sent = ahead.filter(|_| options.is_acknowledged).map(|ahead| {
                    let sent = span.clone();
                    move_back(span, ahead);
                    sent
                });
                intake.push_altered_span(origin, span, sent.as_ref())?
            }
            Decoded::EndOfBlock => {
                resource.take();
                intake.end_block();
            }
            Decoded::Rejected(rejection) => intake.reject(rejection),
        }
        Ok(())
    })?;
    let unparsed = (options.parses && logs > PARSED_LOGS_MAX).then(|| {
        format!("no level or field was read from the text of the logs after the first {PARSED_LOGS_MAX}: send smaller requests")
    });
    let warnings = [first_mistake, warning, unparsed].into_iter().flatten();
    let warnings = warnings.map(|it| intake.masked(it));
    Ok(warnings.reduce(|first, second| first + "; " + &second))
}

/// A log without a uid is known by its neighbours, of which a record that is too large is none. To cut that record
/// would give the log other ids than it has in a try that rejects the record, as all do at release 0.3.
fn has_only_named_records_that_fit(signal: Signal, request: &[u8]) -> Result<bool, WriteError> {
    let mut are_named = true;
    protobuf::decode(signal, request, |decoded| {
        if let Decoded::Log(_, log) = decoded {
            are_named &= StoredRowIds::names_itself(log);
        }
        Ok(())
    })?;
    Ok(are_named)
}

fn stated_time(log: &Log) -> Nanos {
    match log.time {
        0 => log.observed_time.unwrap_or(0),
        time => time,
    }
}

fn is_too_new(origin: &Origin, log: &Log, intake: &Intake) -> bool {
    intake.foresee(origin, log, stated_time(log)) == Err(Rejection::TooNew)
}

/// Leaves it its observed time, if the store takes that, and otherwise none.
fn stamp(origin: &Origin, log: &mut Log, intake: &Intake) {
    parsing::set_time_aside(stated_time(log), log);
    log.observed_time = (log.observed_time).filter(|it| intake.foresee(origin, log, *it).is_ok());
}

/// By whole days, so that the spans of one clock stay in step.
fn move_back(span: &mut Span, ahead: Nanos) {
    let days = (ahead + DAY / 2) / DAY * DAY;
    parsing::keep_stated_time(span.start, &mut span.attributes);
    span.start -= days;
    for event in span.events.iter_mut().filter(|it| it.time > days) {
        event.time -= days;
    }
}

fn salvage(
    signal: Signal,
    json: &[u8],
    intake: &mut Intake,
) -> Result<Option<json_salvage::Salvaged>, WriteError> {
    let mended_bytes = mended_bytes(json);
    let protobuf_bytes = json::protobuf_bytes_max(json.len().max(mended_bytes));
    intake.hold_buffers(json.len() + mended_bytes + protobuf_bytes)?;
    let text = String::from_utf8_lossy(json);
    Ok(json_salvage::to_protobuf(signal, &text))
}

/// The number of records that were left out, and why. With none, it is OTLP's form of a warning.
pub fn partial_success((ack, warning): Stored) -> Option<(u32, String)> {
    let rejections = ack.rejections();
    let reasons = (rejections.total() > 0).then(|| rejections.to_string());
    let message = Vec::from_iter(reasons.into_iter().chain(warning)).join("; ");
    (!message.is_empty()).then_some((rejections.total(), message))
}

/// The responses for logs and for spans are the same on the wire.
pub fn protobuf_response(stored: Stored) -> Vec<u8> {
    let partial_success =
        partial_success(stored).map(|(rejected, error_message)| ExportLogsPartialSuccess {
            rejected_log_records: rejected.into(),
            error_message,
        });
    ExportLogsServiceResponse { partial_success }.encode_to_vec()
}
