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
        Ok((ack, true)) if resends_after_a_400(&head.headers) => {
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

/// `winston-loki` puts a batch that has failed before its next, without end, so a 400 would have the
/// other entries stored again and again. It lacks the headers that other clients add, and proxies do not.
fn resends_after_a_400(request: &HeaderMap) -> bool {
    !(["user-agent", "accept"].iter()).any(|it| request.contains_key(*it))
}

/// Protobuf is always in snappy, which some clients say and some do not.
fn packing(headers: &HeaderMap) -> Result<Packing, Failure> {
    match export::header(headers, "content-encoding") {
        "snappy" => Packing::of_http(&HeaderMap::new()),
        _ => Packing::of_http(headers),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn winston_is_known_behind_a_proxy_that_asks_for_gzip() {
        let with = |name| HeaderMap::from_iter([(name, http::HeaderValue::from_static("gzip"))]);
        assert!(resends_after_a_400(&with(http::header::ACCEPT_ENCODING)));
        assert!(!resends_after_a_400(&with(http::header::USER_AGENT)));
    }
}
