//! The routes. Each is a query, by GET or by POST.

use std::sync::Arc;

use axum::{
    Extension,
    extract::{FromRequestParts, Path, Request, State},
    handler::Handler,
    response::Response,
};
use http::{HeaderMap, Method, header::CONTENT_TYPE};
use stratum_http::{
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    audit,
    body::read_bytes,
    failure::Failure,
};
use stratum_query::QueryOptions;
use stratum_query_http::{DescribedRouter, Queries, QueryNode};

use crate::{
    about::{self, FORM},
    answers::Asked,
    parameters::Parameters,
    reply::{CATEGORIZE_LABELS, refuse},
};

pub const PATH_PREFIX: &str = "/loki/api/v1/";
/// The header by which a client chooses the form of a reply.
pub const ENCODING_FLAGS: &str = "x-loki-response-encoding-flags";

#[derive(Clone, Copy)]
enum Route {
    QueryRange,
    Query,
    Labels,
    LabelValues,
    Series,
    IndexStats,
    IndexVolume,
}

/// Adds them all.
pub fn routes(mut router: DescribedRouter) -> DescribedRouter {
    let policy = Policy {
        takes_password: true,
        ..Policy::new(Kind::Query(Delivery::Whole), refuse)
    };
    for (path, route, [of_get, of_post]) in [
        ("query_range", Route::QueryRange, about::QUERY_RANGE),
        ("query", Route::Query, about::QUERY),
        ("labels", Route::Labels, about::LABELS),
        (
            "label/{name}/values",
            Route::LabelValues,
            about::LABEL_VALUES,
        ),
        ("series", Route::Series, about::SERIES),
        ("index/stats", Route::IndexStats, about::INDEX_STATS),
        ("index/volume", Route::IndexVolume, about::INDEX_VOLUME),
    ] {
        for (method, about) in [(Method::GET, of_get), (Method::POST, of_post)] {
            let handler = handle.layer(Extension(route));
            router = router.route(
                method,
                &[PATH_PREFIX, path].concat(),
                policy,
                handler,
                about,
            );
        }
    }
    router
}

async fn handle(
    State(node): State<QueryNode>,
    Extension(route): Extension<Route>,
    principal: Principal,
    request: Request,
) -> Response {
    let outcome = answer(node, route, principal, request).await;
    outcome.unwrap_or_else(|failure| refuse(failure, &HeaderMap::new()))
}

async fn answer(
    node: QueryNode,
    route: Route,
    principal: Principal,
    request: Request,
) -> Result<Response, Failure> {
    let (mut head, body) = request.into_parts();
    let name = match route {
        Route::LabelValues => Path::<String>::from_request_parts(&mut head, &()).await,
        _ => Ok(Path(String::new())),
    };
    let Path(name) = name.map_err(Failure::invalid)?;
    let header = |name| {
        head.headers
            .get(name)
            .and_then(|it| it.to_str().ok())
            .unwrap_or_default()
    };
    let mut parameters = Parameters::default();
    if head.method == Method::POST {
        let form = read_bytes(body).await?;
        if !form.is_empty() && !header(CONTENT_TYPE.as_str()).starts_with(FORM) {
            return Err(Failure::invalid(format!("the body must be {FORM}")));
        }
        parameters.add(&form);
        if let Some(audit::Asked(told)) = head.extensions.get() {
            told.get_or_init(|| parameters.decoded());
        }
    }
    parameters.add(head.uri.query().unwrap_or_default().as_bytes());
    let (parameters, timeout) = (Arc::new(parameters), node.timeout(None)?);
    let categorizes_labels = header(ENCODING_FLAGS)
        .split(',')
        .any(|it| it.trim() == CATEGORIZE_LABELS);
    let query = async move |queries: Queries| {
        let asked = Asked {
            queries,
            options: QueryOptions {
                timeout,
                ..QueryOptions::default()
            },
            parameters,
            categorizes_labels,
            regexes: Arc::default(),
        };
        match route {
            Route::QueryRange => asked.query_range().await,
            Route::Query => asked.query().await,
            Route::Labels => asked.labels().await,
            Route::LabelValues => asked.label_values(name).await,
            Route::Series => asked.series().await,
            Route::IndexStats => asked.index_stats().await,
            Route::IndexVolume => asked.index_volume().await,
        }
    };
    node.query(&principal, query).await
}
