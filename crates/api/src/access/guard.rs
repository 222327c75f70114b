//! The layer that every route stands behind.

use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request, State},
    middleware::Next,
    response::Response,
};
use http::{
    HeaderMap, HeaderValue, StatusCode,
    header::{AUTHORIZATION, WWW_AUTHENTICATE},
};
use http_body_util::BodyExt;
use stratum_net::{authenticate, discard};

use super::{
    gate::Gate,
    keys::Scope,
    limits::RunningQuery,
    person::{PERSON, person_of},
    policy::{self, Need},
};
use crate::{
    body::{EXPORT_TIME_MAX, REQUEST_TIME_MAX},
    failure::Failure,
    forwarding::Forwarded,
};

#[derive(Clone)]
pub struct Guard {
    pub gate: Gate,
    /// Words a refusal for the clients of a route.
    pub refuse: fn(Failure, &str, &HeaderMap) -> Response,
}

/// Marks a request that may only read and write, unless it has a key.
#[derive(Clone)]
pub struct AdminNeedsKey;

pub async fn check(
    State(guard): State<Guard>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Response {
    let person = person_of(&request);
    match admit(&guard.gate, route.as_str(), &mut request) {
        Ok(None) => next.run(request).await,
        Ok(Some(query)) => PERSON
            .scope(person, next.run(request))
            .await
            .map(|body| hold_while_streaming(body, query)),
        Err(failure) => {
            let mut response = (guard.refuse)(failure, route.as_str(), request.headers());
            if response.status() == StatusCode::UNAUTHORIZED {
                response
                    .headers_mut()
                    .insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            let time_max = match policy::need(request.method(), route.as_str()).scopes() {
                [Scope::Write] => EXPORT_TIME_MAX,
                _ => REQUEST_TIME_MAX,
            };
            let (head, body) = request.into_parts();
            let deadline = tokio::time::Instant::now() + time_max;
            discard(&head.extensions, body.into_data_stream(), deadline).await;
            response
        }
    }
}

fn admit(gate: &Gate, route: &str, request: &mut Request) -> Result<Option<RunningQuery>, Failure> {
    let need = policy::need(request.method(), route);
    if need == Need::Nothing {
        return Ok(None);
    }
    let mut grant = match request.extensions().get() {
        Some(Forwarded(grant)) if need == Need::Query => grant.clone(),
        _ => gate.admit(request.headers(), need.scopes())?,
    };
    if !grant.has_key && request.extensions().get::<AdminNeedsKey>().is_some() {
        grant.is_admin = false;
        if !(need.scopes().iter()).any(|it| matches!(it, Scope::Read | Scope::Write)) {
            let message = "a node without keys answers this only on the port of --http";
            return Err(Failure::new(StatusCode::FORBIDDEN, message));
        }
    }
    let tenant = grant.has_key.then(|| grant.tenant.to_string());
    authenticate(request.extensions(), tenant.as_deref());
    let query = (need == Need::Query)
        .then(|| grant.allowance.admit_query())
        .transpose()?;
    // What a handler never sees, it cannot log or pass on.
    request.headers_mut().remove(AUTHORIZATION);
    request.extensions_mut().insert(grant);
    Ok(query)
}

/// A body of unknown length is a query that is still running.
fn hold_while_streaming(body: Body, query: RunningQuery) -> Body {
    if body.size_hint().exact().is_some() {
        return body;
    }
    let mut query = Some(query);
    Body::new(body.map_frame(move |frame| {
        // Before the client can see the end, and ask again.
        query.take_if(|_| frame.is_trailers());
        frame
    }))
}
