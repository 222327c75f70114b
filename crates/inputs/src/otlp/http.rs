//! OTLP/HTTP. Replies and failures are in the encoding of the request.

use axum::{
    Extension, Json,
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use http::{HeaderMap, StatusCode, header::CONTENT_TYPE};
use prost::Message;
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Map, Value, json};
use stratum_catalog::Level;
use stratum_http::{Node, access::Principal, failure::Failure, openapi::Operation};
use stratum_model::Signal;

use super::decode::{self, Encoding, Stored};
use crate::export::{self, ACK, Packing};

const PROTOBUF: &str = "application/x-protobuf";
/// In a reply in protobuf: how many seconds old a record may be.
const AGE_MAX: &str = "stratum-age-max";
/// In such a reply too, if every node takes the text of a line that has no name.
const TAKES_TEXTS: &str = "stratum-takes-texts";
pub const LINES_PATH: &str = "/v1/lines";

/// What a reply in protobuf has on [`LINES_PATH`], beside OTLP's fields.
#[derive(Message)]
struct LinesReply {
    /// How many of the records were stored before.
    #[prost(uint32, optional, tag = "100")]
    known_records: Option<u32>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Exported {
    /// Counts the records that can never be stored, and says why. The others are stored.
    /// It also names a field that was skipped as unknown.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<Map<String, Value>>")]
    partial_success: Option<Value>,
}

/// A `google.rpc.Status`.
#[derive(Serialize, JsonSchema)]
struct OtlpFailure {
    code: i32,
    message: String,
}

pub fn about_logs(it: &mut Operation) {
    let record =
        json!({ "severityText": "ERROR", "body": { "stringValue": "timeout from the bank" } });
    let example = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": [record] }] }] });
    about(
        it.summary("Stores logs: OTLP's `ExportLogsServiceRequest`"),
        example,
    );
}

/// A route of its own, so that a node that would ignore `stratum.line` refuses the request.
pub fn about_lines(it: &mut Operation) {
    about(
        it.summary("Stores lines of files for `stratum ingest`: logs that end with `stratum.line`"),
        json!({ "resourceLogs": [] }),
    );
}

pub fn about_spans(it: &mut Operation) {
    about(
        it.summary("Stores spans: OTLP's `ExportTraceServiceRequest`"),
        json!({ "resourceSpans": [] }),
    );
}

fn about(it: &mut Operation, example: Value) {
    it.header("Content-Encoding", "`gzip` or `zstd`.")
        .header(
            "Idempotency-Key",
            "Tells equal requests apart, and lets one without timestamps be known as a retry.",
        )
        .header(
            "Stratum-Parse",
            "`off` stores logs that state no level as they are.",
        )
        .header(
            "Stratum-Acknowledged",
            "`true` cuts a record that is over 1 MiB if every smaller log of the request has a `log.record.uid`, and gives one that is over a day ahead another time, in place of rejecting them.",
        )
        .takes::<Map<String, Value>>(example)
        .gives::<Exported>()
        .fails_with::<OtlpFailure>()
        .or_as(PROTOBUF);
}

pub async fn handle(
    State(node): State<Node>,
    Extension(signal): Extension<Signal>,
    principal: Principal,
    request: Request,
) -> Response {
    let (head, body) = request.into_parts();
    let encoding = encoding(&head.headers);
    let mut options = decode::Options::of(&head.headers);
    // The loader has parsed its lines.
    options.parses &= head.uri.path() != LINES_PATH;
    options.keeps_forbidden = head.uri.path() == LINES_PATH;
    let input = encoding.clone().and_then(|encoding| {
        Ok((
            Packing::of_http(&head.headers)?,
            decode::decoder(signal, encoding, options),
        ))
    });
    let answer = export::export(&node, principal, signal, input, &head, body).await;
    match (answer, encoding.unwrap_or(Encoding::Json)) {
        (Ok(stored), Encoding::Protobuf) => {
            let known_records = (head.uri.path() == LINES_PATH).then(|| stored.0.known_rows());
            let mut body = decode::protobuf_response(stored);
            body.extend(LinesReply { known_records }.encode_to_vec());
            let age_max = node.ingester().ok().and_then(|it| it.age_max());
            let age_max = age_max.map(|it| [(AGE_MAX, it.as_secs())]);
            let takes_texts = (node.catalog()).is_ok_and(|it| it.level() >= Level::TEXTS_OF_PIPES);
            let takes_texts = takes_texts.then_some([(TAKES_TEXTS, "true")]);
            (ACK, [(CONTENT_TYPE, PROTOBUF)], age_max, takes_texts, body).into_response()
        }
        (Ok(stored), Encoding::Json) => (ACK, Json(json_response(signal, stored))).into_response(),
        (Err(failure), _) => refuse(failure, &head.headers),
    }
}

fn encoding(headers: &HeaderMap) -> Result<Encoding, Failure> {
    match export::media_type(headers).as_str() {
        PROTOBUF | "application/protobuf" => Ok(Encoding::Protobuf),
        "application/json" => Ok(Encoding::Json),
        _ => {
            let message = format!("Content-Type must be {PROTOBUF} or application/json");
            Err(Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message))
        }
    }
}

fn json_response(signal: Signal, stored: Stored) -> Exported {
    let counted = match signal {
        Signal::Logs => "rejectedLogRecords",
        Signal::Spans => "rejectedSpans",
    };
    let partial = |(rejected, message): (u32, _)| json!({ counted: rejected.to_string(), "errorMessage": message });
    Exported {
        partial_success: decode::partial_success(stored).map(partial),
    }
}

pub fn refuse(failure: Failure, headers: &HeaderMap) -> Response {
    let failure = failure.for_export();
    let (code, message) = (
        stratum_http::grpc::code(&failure) as i32,
        failure.message.clone(),
    );
    match encoding(headers).unwrap_or(Encoding::Json) {
        Encoding::Json => failure.respond_with(Json(OtlpFailure { code, message })),
        Encoding::Protobuf => {
            let status = tonic_types::Status {
                code,
                message,
                details: Vec::new(),
            };
            failure.respond_with(([(CONTENT_TYPE, PROTOBUF)], status.encode_to_vec()))
        }
    }
}
