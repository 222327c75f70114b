//! The layer that every route stands behind.

use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use http::{
    HeaderMap, HeaderValue, StatusCode,
    header::{AUTHORIZATION, COOKIE, WWW_AUTHENTICATE},
};
use http_body_util::BodyExt;
use stratum_net::{authenticate, discard};

use super::{
    Principal, Scopes,
    gate::take_password_for_key,
    keys::Scope,
    limits::RunningQuery,
    person::person_of,
    policy::{Kind, Policy},
    sign_on::routes::LOGIN_PATH,
};
use crate::{
    Node,
    access::Forwarded,
    audit::Audited,
    body::{EXPORT_TIME_MAX, REQUEST_TIME_MAX},
    failure::Failure,
    outcome::status_of,
};

const PRIORITY: &str = "stratum-priority";

/// Marks a request that may only read and write, unless it has a key.
#[derive(Clone)]
pub struct AdminNeedsKey;

/// Of a write under a limited key: what it gets in place of the refusal of a service, if another node might take
/// it. Nobody is asked until this is awaited.
#[derive(Clone)]
pub struct DoubtOfLimit(pub Shared<BoxFuture<'static, Option<Failure>>>);

pub async fn check(
    State(node): State<Node>,
    Extension(policy): Extension<Policy>,
    Extension(audited): Extension<Audited>,
    request: Request,
    next: Next,
) -> Response {
    let gate = node.gate();
    if policy.kind == Kind::Public {
        return next.run(request).await;
    }
    let (mut head, body) = request.into_parts();
    if policy.takes_password {
        take_password_for_key(&mut head.headers);
    }
    let forwarded = head
        .extensions
        .get()
        .filter(|_| matches!(policy.kind, Kind::Query(_)));
    let identified = match forwarded {
        Some(Forwarded(principal)) => Ok(principal.clone()),
        None => gate
            .identify(&head.headers, policy.kind.scopes())
            .await
            .map(|it| Principal {
                person: person_of(&head, it.subject.as_ref()),
                is_background: is_background(&head.headers),
                ..it
            }),
    };
    // The node that was asked records a query that it passes on.
    let is_recorded = forwarded.is_none();
    let mut request = Request::from_parts(head, body);
    let principal = match identified {
        Ok(principal) => principal,
        Err(failure) => return refuse(&node, policy, failure, request).await,
    };
    let mut entry = None;
    if is_recorded
        && let Some(action) = node
            .audit()
            .action_of(&principal, policy.kind, request.method())
    {
        node.audit().until_room_for(&principal.subject).await;
        entry = node.audit().begin(action, &principal, &request);
    }
    let is_limited_write = policy.kind == Kind::Write && principal.services.is_limited();
    let limited_write = is_limited_write.then(|| {
        let (node, headers) = (node.clone(), request.headers().clone());
        let doubt = async move { doubt_of_key(&node, &headers).await };
        let doubt = doubt.boxed().shared();
        request.extensions_mut().insert(DoubtOfLimit(doubt.clone()));
        (doubt, request.headers().clone())
    });
    let admitted = admit(principal, policy.kind, &mut request);
    if let Some(entry) = entry {
        if admitted.is_ok() {
            entry.watch(&mut request);
        }
        audited.set(entry);
    }
    let response = match admitted {
        Ok(None) => next.run(request).await,
        Ok(Some(query)) => (next.run(request).await).map(|body| hold_while_streaming(body, query)),
        Err(failure) => return refuse(&node, policy, failure, request).await,
    };
    // Only the handler has seen the records' services.
    if let Some((doubt, headers)) = limited_write
        && status_of(&response) == StatusCode::FORBIDDEN
        && let Some(doubt) = doubt.await
    {
        return (policy.refuse)(doubt, &headers);
    }
    response
}

/// Any other value is a person's, so that a later release can add some.
fn is_background(headers: &HeaderMap) -> bool {
    (headers.get(PRIORITY)).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"background"))
}

/// What a write gets in place of a 401 or a 403, if another node might take it.
async fn doubt_of_key(node: &Node, headers: &HeaderMap) -> Option<Failure> {
    let message =
        "this node's --keys does not let this key write this, but a change may be on its way";
    (node.gate().awaits_key(headers, node.catalog().ok()).await)
        .then(|| Failure::unavailable(message))
}

fn admit(
    mut principal: Principal,
    kind: Kind,
    request: &mut Request,
) -> Result<Option<RunningQuery>, Failure> {
    principal.require(kind.scopes())?;
    if principal.subject.is_none() && request.extensions().get::<AdminNeedsKey>().is_some() {
        principal.scopes = Scopes::reaching([Scope::Read, Scope::Write], &principal.services);
        if principal.require(kind.scopes()).is_err() {
            let message = "a node without keys answers this only on the port of --http";
            return Err(Failure::new(StatusCode::FORBIDDEN, message));
        }
    }
    let tenant = principal
        .subject
        .as_ref()
        .map(|_| principal.tenant.as_str());
    authenticate(request.extensions(), tenant);
    let query = matches!(kind, Kind::Query(_))
        .then(|| principal.quota.admit_query())
        .transpose()?;
    // What a handler never sees, it cannot log or pass on.
    for credential in [AUTHORIZATION, COOKIE] {
        request.headers_mut().remove(credential);
    }
    request.extensions_mut().insert(principal);
    Ok(query)
}

async fn refuse(node: &Node, policy: Policy, mut failure: Failure, request: Request) -> Response {
    let gate = node.gate();
    if policy.kind == Kind::Write
        && [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN].contains(&failure.status)
        && let Some(doubt) = doubt_of_key(node, request.headers()).await
    {
        failure = doubt;
    }
    let mut response = (policy.refuse)(failure, request.headers());
    if response.status() == StatusCode::UNAUTHORIZED {
        response
            .headers_mut()
            .insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        if gate.sign_on.is_some() {
            response
                .headers_mut()
                .insert("stratum-sign-in", HeaderValue::from_static(LOGIN_PATH));
        }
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
