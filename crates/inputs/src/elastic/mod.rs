//! Elasticsearch's bulk API, and the few routes by which its shippers look for a cluster.

mod bulk;
mod refusal;
mod reply;

use axum::{
    Json,
    extract::{Path, Request, State, rejection::PathRejection},
    response::{IntoResponse, Response},
};
use http::{Method, header::CONTENT_TYPE};
use serde_json::{Map, Value, json};
use stratum_http::{
    Node,
    access::{
        Principal, Scope,
        policy::{Kind, Policy},
    },
    failure::Failure,
    openapi::{DescribedRouter, Operation},
};
use stratum_ingest::Intake;
use stratum_model::Signal;

use self::{refusal::refuse, reply::Reply};
use super::{
    export::{self, ACK, Packing},
    names::LineNames,
};

/// Elasticsearch's own clients refuse a reply without it.
const PRODUCT: [(&str, &str); 1] = [("x-elastic-product", "Elasticsearch")];
/// Whose bulk API this is. Shippers choose their dialect by it.
const VERSION: &str = "8.17.0";

pub fn routes(mut router: DescribedRouter) -> DescribedRouter {
    let write = Policy::new(Kind::Write, refuse);
    for method in [Method::POST, Method::PUT] {
        router = router.route(method.clone(), "/_bulk", write, handle, about);
        // The web UI's `/trace/{id}` outranks `/{index}/_bulk`.
        let of_trace = async |node, principal, request| {
            handle(node, Ok(Some(Path("trace".into()))), principal, request).await
        };
        router = router.route(method.clone(), "/trace/_bulk", write, of_trace, about);
        for path in ["/{index}/_bulk", "/elasticsearch/{index}/_bulk"] {
            router = router.route(method.clone(), path, write, handle, |it| {
                about(it.in_path("index", "shop", "For actions that name none."))
            });
        }
    }
    let look = Policy::new(Kind::Control(&[Scope::Write]), refuse);
    // The root is the web UI's. A shipper that must ask there is given `/elasticsearch` as its address, and
    // its `/elasticsearch/_bulk` is that of an index.
    let paths = [
        "/elasticsearch",
        "/elasticsearch/_license",
        "/elasticsearch/_cluster/health",
        "/_cluster/health",
        "/_cat/health",
    ];
    let router = router.route(
        Method::GET,
        "/elasticsearch/",
        look,
        describe_cluster,
        |it| about_cluster(it.id("get_elasticsearch_root")),
    );
    paths.into_iter().fold(router, |router, path| {
        router.route(Method::GET, path, look, describe_cluster, about_cluster)
    })
}

fn about_cluster(it: &mut Operation) {
    it.summary("Answers a shipper that looks for Elasticsearch")
        .gives::<Map<String, Value>>()
        .fails_with::<Map<String, Value>>();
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

/// One answer for all those routes, of which each shipper reads the members that it asked for.
async fn describe_cluster() -> Response {
    let version = json!({ "number": VERSION, "build_flavor": "default" });
    let license = json!({ "type": "basic", "status": "active" });
    let cluster = json!({ "cluster_name": "stratum", "status": "green", "version": version, "license": license });
    (PRODUCT, Json(cluster)).into_response()
}

async fn handle(
    State(node): State<Node>,
    index: Result<Option<Path<String>>, PathRejection>,
    principal: Principal,
    request: Request,
) -> Response {
    let (head, body) = request.into_parts();
    let has_key = export::idempotency_key(&head.headers).is_some();
    let resends_on_errors = export::header(&head.headers, "user-agent") == "Fluent-Bit";
    let input = index.map_err(Failure::invalid).and_then(|index| {
        let index = index.map(|it| it.0).unwrap_or_default();
        let decoder = move |body: bytes::Bytes, intake: &mut Intake| {
            let is_known = has_key || bulk::has_certain_times_only_once_parsed(&body);
            let names = is_known.then(|| LineNames::of(&index, &body));
            Reply::new(
                bulk::decode(&body, &index, names, intake)?,
                resends_on_errors,
                intake,
            )
        };
        Ok((Packing::of_http(&head.headers)?, decoder))
    });
    match export::export(&node, principal, Signal::Logs, input, &head, body).await {
        Ok((ack, reply)) => {
            let json = [(CONTENT_TYPE, "application/json")];
            (ACK, PRODUCT, json, reply.into_body(&ack)).into_response()
        }
        Err(failure) => refuse(failure, &head.headers),
    }
}
