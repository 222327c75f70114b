//! The layer that every route stands behind.

use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use http::{
    HeaderValue, StatusCode,
    header::{AUTHORIZATION, WWW_AUTHENTICATE},
};
use http_body_util::BodyExt;
use stratum_net::{authenticate, discard};

use super::{
    Principal,
    gate::Gate,
    keys::Scope,
    limits::RunningQuery,
    person::person_of,
    policy::{Kind, Policy},
};
use crate::{
    AppState,
    body::{EXPORT_TIME_MAX, REQUEST_TIME_MAX},
    failure::Failure,
    forwarding::Forwarded,
};

/// Marks a request that may only read and write, unless it has a key.
#[derive(Clone)]
pub struct AdminNeedsKey;

pub async fn check(
    State(node): State<AppState>,
    Extension(policy): Extension<Policy>,
    mut request: Request,
    next: Next,
) -> Response {
    let gate = node.gate();
    match admit(&gate, policy.kind, &mut request) {
        Ok(None) => next.run(request).await,
        Ok(Some(query)) => next
            .run(request)
            .await
            .map(|body| hold_while_streaming(body, query)),
        Err(mut failure) => {
            if policy.kind == Kind::Write
                && failure.status == StatusCode::UNAUTHORIZED
                && gate
                    .awaits_key(request.headers(), node.catalog().ok())
                    .await
            {
                failure = Failure::unavailable(
                    "this key is not in this node's --keys, but may be new and on its way",
                );
            }
            let mut response = (policy.refuse)(failure, request.headers());
            if response.status() == StatusCode::UNAUTHORIZED {
                response
                    .headers_mut()
                    .insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
                // libcurl, and so rsyslog, sends its password only when it is asked to.
                if policy.kind.scopes() == [Scope::Write] {
                    let basic = HeaderValue::from_static("Basic realm=\"Stratum\"");
                    response.headers_mut().append(WWW_AUTHENTICATE, basic);
                }
            }
            let time_max = match policy.kind {
                Kind::Write => EXPORT_TIME_MAX,
                _ => REQUEST_TIME_MAX,
            };
            let (head, body) = request.into_parts();
            let deadline = tokio::time::Instant::now() + time_max;
            discard(&head.extensions, body.into_data_stream(), deadline).await;
            response
        }
    }
}

fn admit(gate: &Gate, kind: Kind, request: &mut Request) -> Result<Option<RunningQuery>, Failure> {
    if kind == Kind::Public {
        return Ok(None);
    }
    let is_query = matches!(kind, Kind::Query(_));
    let mut principal = match request.extensions().get() {
        Some(Forwarded(principal)) if is_query => principal.clone(),
        _ => Principal {
            person: person_of(request),
            ..gate.admit(request.headers(), kind.scopes())?
        },
    };
    if principal.subject.is_none() && request.extensions().get::<AdminNeedsKey>().is_some() {
        principal.scopes = [Scope::Read, Scope::Write].into();
        if !kind.scopes().iter().any(|it| principal.may(*it)) {
            let message = "a node without keys answers this only on the port of --http";
            return Err(Failure::new(StatusCode::FORBIDDEN, message));
        }
    }
    let tenant = principal
        .subject
        .as_ref()
        .map(|_| principal.tenant.to_string());
    authenticate(request.extensions(), tenant.as_deref());
    let query = is_query
        .then(|| principal.quota.admit_query())
        .transpose()?;
    // What a handler never sees, it cannot log or pass on.
    request.headers_mut().remove(AUTHORIZATION);
    request.extensions_mut().insert(principal);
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
