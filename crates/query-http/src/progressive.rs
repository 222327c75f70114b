//! Progressive answers: with `Accept: application/x-ndjson`, a query's route answers in lines.
//!
//! This is a layer over the routes, which know only to pass a [`Watch`] on to the engine.
//!
//! 1. It passes the request to its route, to be answered exactly.
//! 2. While that is scanning, it passes the same request again every half second, as a preview. The
//!    reply to that is a line.
//! 3. The exact answer, or the failure, is the last line.
//!
//! The reply's body owns the query. So when the connection drops, the work stops.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, Bytes},
    extract::{FromRequest, Request},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use http::header::{ACCEPT, CONTENT_TYPE};
use serde_json::{Map, Value};
use stratum_http::{
    access::policy::{Delivery, Kind, PROGRESSIVE_MEDIA_TYPE, Policy},
    body::read_bytes,
    outcome::LateFailure,
};
use stratum_query::{Progress, Watch};
use tokio::time::{Instant, sleep};

/// Most queries are done by then, and have one line.
const FIRST_PAUSE: Duration = Duration::from_millis(300);
const PAUSE: Duration = Duration::from_millis(500);
/// A pause is at least this many times as long as the preview before it took.
const PAUSE_PER_PREVIEW: u32 = 4;

/// The body of a query's request, and its part in a progressive answer if it has one.
pub struct QueryBody {
    pub body: Body,
    pub watch: Option<Watch>,
}

impl<S: Sync> FromRequest<S> for QueryBody {
    type Rejection = Infallible;

    async fn from_request(mut request: Request, _: &S) -> Result<Self, Infallible> {
        Ok(Self {
            watch: request.extensions_mut().remove(),
            body: request.into_body(),
        })
    }
}

/// For [`crate::QueryNode::query_within`].
pub fn start_again(watch: Option<Watch>) -> impl Fn() -> bool {
    move || watch.as_ref().is_none_or(Watch::start_again)
}

pub fn accepts_lines(headers: &http::HeaderMap) -> bool {
    let mut accepted = headers
        .get_all(ACCEPT)
        .iter()
        .filter_map(|types| types.to_str().ok());
    accepted.any(|types| types.to_ascii_lowercase().contains(PROGRESSIVE_MEDIA_TYPE))
}

pub async fn answer_in_lines(
    Extension(policy): Extension<Policy>,
    request: Request,
    next: Next,
) -> Response {
    if !(accepts_lines(request.headers()) && policy.kind == Kind::Query(Delivery::Progressive)) {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let body = match read_bytes(body).await {
        Ok(body) => body,
        Err(failure) => return failure.into_response(),
    };
    let late: LateFailure = head.extensions.get().cloned().unwrap_or_default();
    let ask = move |watch: Watch| {
        let mut request = Request::from_parts(head.clone(), Body::from(body.clone()));
        request.extensions_mut().insert(watch);
        next.clone().run(request).boxed()
    };
    let progress = Arc::<Progress>::default();
    let exact = Some(ask(Watch::Record(progress.clone())));
    let mut replies = Replies {
        ask: Box::new(ask),
        progress,
        exact,
        pause: FIRST_PAUSE,
    };

    // Until there is a line to send, a failure can still have its status.
    let first = replies.next().await.expect("there is always a last");
    if !first.status().is_success() {
        return first;
    }
    let rest = stream::unfold(replies, async |mut replies| {
        Some((replies.next().await?, replies))
    });
    let rest = rest.inspect(move |reply| {
        if !reply.status().is_success() {
            late.0.get_or_init(|| reply.status().as_u16());
        }
    });
    let lines = stream::iter([first]).chain(rest).then(into_line).flatten();
    // The second header has nginx pass each line on at once.
    (
        [
            (CONTENT_TYPE.as_str(), PROGRESSIVE_MEDIA_TYPE),
            ("x-accel-buffering", "no"),
        ],
        Body::from_stream(lines),
    )
        .into_response()
}

struct Replies {
    ask: Box<dyn Fn(Watch) -> BoxFuture<'static, Response> + Send + Sync>,
    progress: Arc<Progress>,
    /// `None` once it has been given.
    exact: Option<BoxFuture<'static, Response>>,
    /// Before the next preview.
    pause: Duration,
}

impl Replies {
    /// A preview, or the exact answer as soon as there is one.
    async fn next(&mut self) -> Option<Response> {
        let Self {
            ask,
            progress,
            exact,
            pause,
        } = self;
        let preview = async {
            loop {
                sleep(*pause).await;
                if progress.is_scanning() {
                    let started = Instant::now();
                    let preview = ask(Watch::Preview(progress.clone())).await;
                    *pause = PAUSE.max(PAUSE_PER_PREVIEW * started.elapsed());
                    // Some of the rows can fail where all would not, as by dividing by their count.
                    if preview.status().is_success() {
                        return preview;
                    }
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = exact.as_mut()? => reply,
            preview = preview => return Some(preview),
        };
        *exact = None;
        Some(reply)
    }
}

/// A reply's JSON has no line break. That of a failure gains the status that it can no longer have.
async fn into_line(reply: Response) -> stream::BoxStream<'static, Result<Bytes, axum::Error>> {
    let (status, mut body) = (reply.status(), reply.into_body());
    if !status.is_success() {
        let bytes = read_bytes(body).await.unwrap_or_default();
        let mut failure: Map<String, Value> = serde_json::from_slice(&bytes).unwrap_or_default();
        failure.insert("status".to_owned(), status.as_u16().into());
        body = Value::from(failure).to_string().into();
    }
    body.into_data_stream()
        .chain(stream::iter([Ok(Bytes::from_static(b"\n"))]))
        .boxed()
}
