//! Elasticsearch's bulk API, and the few routes by which its shippers look for a cluster.

mod bulk;

use std::{convert::Infallible, fmt::Write, ops::Range};

use axum::{
    Json,
    body::Body,
    extract::{Path, Request, State, rejection::PathRejection},
    response::{IntoResponse, Response},
};
use http::{HeaderMap, Method, StatusCode, header::CONTENT_TYPE};
use serde_json::{Map, Value, json};
use stratum_ingest::Intake;
use stratum_model::{Rejection, Signal};

use self::bulk::Item;
use super::{
    export::{self, ACK, Packing},
    names::LineNames,
};
use crate::{
    AppState,
    access::{
        Principal, Scope,
        policy::{Kind, Policy},
    },
    failure::Failure,
    openapi::{DescribedRouter, Operation},
};

/// Elasticsearch's own clients refuse a reply without it.
const PRODUCT: [(&str, &str); 1] = [("x-elastic-product", "Elasticsearch")];
/// Whose bulk API this is. Shippers choose their dialect by it.
const VERSION: &str = "8.17.0";
/// So many items of a reply are written at once, which takes under a megabyte.
const ITEMS_PER_CHUNK: usize = 5000;

pub fn routes(mut router: DescribedRouter) -> DescribedRouter {
    let write = Policy {
        kind: Kind::Write,
        refuse,
    };
    for method in [Method::POST, Method::PUT] {
        router = router
            .route(method.clone(), "/_bulk", write, handle, about)
            .route(method, "/{index}/_bulk", write, handle, |it| {
                about(it.in_path("index", "shop", "For actions that name none."))
            });
    }
    let look = Policy {
        kind: Kind::Control(&[Scope::Write]),
        refuse,
    };
    // The root is the web UI's. A shipper that must ask there is given `/elasticsearch` as its address, and
    // its `/elasticsearch/_bulk` is that of an index.
    let paths = [
        "/elasticsearch/",
        "/elasticsearch/_cluster/health",
        "/_cluster/health",
        "/_cat/health",
    ];
    paths.into_iter().fold(router, |router, path| {
        router.route(Method::GET, path, look, describe_cluster, |it| {
            it.summary("Answers a shipper that looks for Elasticsearch")
                .gives::<Map<String, Value>>()
                .fails_with::<Map<String, Value>>();
        })
    })
}

fn about(it: &mut Operation) {
    let example =
        "{\"create\":{\"_index\":\"shop\"}}\n{\"message\":\"ERROR timeout from the bank\"}\n";
    it.summary("Stores documents as logs: Elasticsearch's bulk API")
        .header("Content-Encoding", "`gzip` or `zstd`.")
        .header(
            "Idempotency-Key",
            "Lets a retry be known, as an `_id` does.",
        )
        .takes_text("application/x-ndjson", example)
        .gives::<Map<String, Value>>()
        .fails_with::<Map<String, Value>>();
}

async fn describe_cluster() -> Response {
    let version = json!({ "number": VERSION, "build_flavor": "default" });
    let cluster = json!({ "cluster_name": "stratum", "status": "green", "version": version });
    (PRODUCT, Json(cluster)).into_response()
}

async fn handle(
    State(node): State<AppState>,
    index: Result<Option<Path<String>>, PathRejection>,
    principal: Principal,
    request: Request,
) -> Response {
    let (head, body) = request.into_parts();
    let has_key = export::idempotency_key(&head.headers).is_some();
    let input = index.map_err(Failure::invalid).and_then(|index| {
        let index = index.map(|it| it.0).unwrap_or_default();
        let decoder = move |body: bytes::Bytes, intake: &mut Intake| {
            let names = has_key.then(|| LineNames::of(&index, &body));
            bulk::decode(&body, &index, names, intake)
        };
        Ok((Packing::of_http(&head.headers)?, decoder))
    });
    match export::export(&node, principal, Signal::Logs, input, &head, body).await {
        Ok((ack, items)) => {
            // After a recovery that lost ids, equal rows may pass for a retry. No item can say so.
            let warning = (ack.rejections().count(Rejection::EqualIsStored) > 0)
                .then(|| [("warning", format!("299 Stratum \"{}\"", ack.rejections()))]);
            let json = [(CONTENT_TYPE, "application/json")];
            (ACK, PRODUCT, json, warning, reply(items)).into_response()
        }
        Err(failure) => refuse(failure, &head.headers),
    }
}

/// A long one is written as it is sent. It may take 60 MB, and the request's memory has been given back by now.
fn reply(items: Vec<Item>) -> Body {
    if items.len() <= ITEMS_PER_CHUNK {
        return chunk(&items, 0..items.len()).into();
    }
    let chunks = (0..items.len()).step_by(ITEMS_PER_CHUNK).map(move |start| {
        let end = items.len().min(start + ITEMS_PER_CHUNK);
        Ok::<_, Infallible>(chunk(&items, start..end))
    });
    Body::from_stream(futures::stream::iter(chunks))
}

/// The part of the reply's text that has those items.
fn chunk(items: &[Item], numbers: Range<usize>) -> String {
    let mut reply = String::new();
    if numbers.start == 0 {
        let has_errors = items.iter().any(|it| it.fault.is_some());
        reply = format!(r#"{{"took":0,"errors":{has_errors},"items":["#);
    }
    let is_last = numbers.end == items.len();
    for (number, item) in numbers.clone().zip(&items[numbers]) {
        let (comma, action) = (if number > 0 { "," } else { "" }, item.action.name());
        let written = match item.fault {
            None => write!(
                reply,
                r#"{comma}{{"{action}":{{"status":201,"result":"created"}}}}"#
            ),
            Some(fault) => {
                let error =
                    json!({ "type": "illegal_argument_exception", "reason": fault.reason() });
                write!(
                    reply,
                    r#"{comma}{{"{action}":{{"status":400,"error":{error}}}}}"#
                )
            }
        };
        written.expect("a string takes any text");
    }
    reply + if is_last { "]}" } else { "" }
}

/// Whatever a retry could cure is a 429, since the Collector's exporter drops a batch on a 503. It is plain text,
/// since rsyslog takes any reply in JSON for final.
fn refuse(mut failure: Failure, _: &HeaderMap) -> Response {
    if failure.retryable {
        failure.status = StatusCode::TOO_MANY_REQUESTS;
        return failure.respond_with((PRODUCT, failure.message.clone()));
    }
    let kind = match failure.status {
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => "security_exception",
        _ => "illegal_argument_exception",
    };
    let error = json!({ "type": kind, "reason": failure.message });
    let body = json!({ "error": error, "status": failure.status.as_u16() });
    failure.respond_with((PRODUCT, Json(body)))
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::{
        bulk::{Action, Fault},
        *,
    };

    #[tokio::test]
    async fn a_long_reply_is_never_held_whole() {
        for count in [0, ITEMS_PER_CHUNK, ITEMS_PER_CHUNK + 1, 4 * ITEMS_PER_CHUNK] {
            let items = (0..count).map(|number| Item {
                action: Action::Delete,
                fault: (number > 0).then_some(Fault::ChangesALog),
            });
            let chunks = reply(items.collect()).into_data_stream();
            let chunks: Vec<_> = chunks.try_collect().await.unwrap();
            assert!(chunks.iter().all(|it| it.len() < 1 << 20));
            let reply: Value = serde_json::from_slice(&chunks.concat()).unwrap();
            assert_eq!(reply["errors"], count > 0);
            assert_eq!(reply["items"].as_array().unwrap().len(), count);
        }
    }
}
