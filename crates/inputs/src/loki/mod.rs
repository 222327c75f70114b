//! Loki's push API. A request has streams, each with labels and with lines that have times.

mod json;
mod protobuf;
mod streams;

use axum::{
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::{HeaderMap, StatusCode};
use serde_json::{Map, Value, json};
use stratum_catalog::Level;
use stratum_http::{Node, access::Principal, failure::Failure, openapi::Operation};
use stratum_ingest::Intake;
use stratum_model::Signal;

use self::streams::Streams;
use super::{
    compression::unsnap,
    export::{self, ACK, Packing},
    lines::refuse,
};

/// A push to this path gets a 204 if any entry is stored. `winston-loki` puts a batch that has failed before its next,
/// without end, so a 400 would have the other entries stored again and again. It drops the parameters of its URL.
pub const LENIENT_PATH: &str = "/lenient/loki/api/v1/push";
/// In a 204: how many entries can never be stored, and why.
const REJECTED: &str = "stratum-rejected";

pub fn about(it: &mut Operation) {
    it.summary("Stores lines, and reads their levels and fields: Loki's push API")
        .header("Content-Encoding", "`gzip` or `zstd`.")
        .header(
            "Idempotency-Key",
            "Lets a retry be known, whatever its times.",
        )
        .takes::<Map<String, Value>>(json!({ "streams": [] }))
        .gives_nothing();
}

pub fn about_lenient(it: &mut Operation) {
    about(it);
    it.summary("As Loki's push API, but counts rejected entries in `Stratum-Rejected` of a 204");
}

pub async fn handle(State(node): State<Node>, principal: Principal, request: Request) -> Response {
    let (head, body) = request.into_parts();
    let is_json = export::media_type(&head.headers) == "application/json";
    let of_level = node.clone();
    let decoder = move |body: Bytes, intake: &mut Intake| {
        let keeps_lines = (of_level.catalog()).is_ok_and(|it| it.level() >= Level::PUSHED_LINES);
        if is_json {
            json::decode(&body, intake, keeps_lines)?;
        } else {
            let message = unsnap(&body, |bytes| intake.hold_buffers(body.len() + bytes))?;
            protobuf::decode(&message, &mut Streams::new(intake, keeps_lines))?;
        }
        Ok(intake.has_rows())
    };
    let input = packing(&head.headers).map(|it| (it, decoder));
    match export::export(&node, principal, Signal::Logs, input, &head, body).await {
        Ok((ack, _)) if ack.rejections().total() == 0 => {
            (StatusCode::NO_CONTENT, ACK).into_response()
        }
        Ok((ack, true)) if head.uri.path() == LENIENT_PATH => {
            let rejected = [(REJECTED, ack.rejections().to_string())];
            (StatusCode::NO_CONTENT, ACK, rejected).into_response()
        }
        Ok((ack, _)) => {
            let failure = Failure::invalid(ack.rejections().to_string());
            (failure.status, axum::Json(failure.body())).into_response()
        }
        Err(failure) => refuse(failure, &head.headers),
    }
}

/// Protobuf is always in snappy, which some clients say and some do not.
fn packing(headers: &HeaderMap) -> Result<Packing, Failure> {
    match export::header(headers, "content-encoding") {
        "snappy" => Packing::of_http(&HeaderMap::new()),
        _ => Packing::of_http(headers),
    }
}
