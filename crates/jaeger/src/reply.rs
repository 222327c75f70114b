//! What surrounds an answer: Jaeger's envelope, and our headers.

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use http::{HeaderValue, StatusCode};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_http::failure::{Failure, FailureBody};
use stratum_model::TraceId;
use stratum_query::{Answer, Trace, shorten_largest};
use stratum_query_http::Queries;

use super::trace_json::short_hex;

const NOT_FOUND: &str = "trace not found";
const NOT_KNOWN: &str = "the node could not confirm that its snapshot is the newest, and cannot tell whether there is such a trace: try again, or ask another node";
const MAY_LACK: &str =
    "the newest entries may be missing: the node could not confirm that its snapshot is the newest";

pub type JaegerResult = Result<Response, JaegerFailure>;

#[derive(Serialize, JsonSchema)]
#[schemars(inline)]
pub struct Envelope<T> {
    data: T,
    /// The number of names. As in Jaeger, 0 for anything else.
    total: usize,
    limit: usize,
    offset: usize,
    errors: Option<Vec<JaegerError>>,
}

#[derive(Serialize, JsonSchema)]
struct JaegerError {
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<u16>,
    msg: String,
    #[serde(rename = "traceID", skip_serializing_if = "Option::is_none")]
    trace_id: Option<String>,
}

impl<T> Envelope<T> {
    pub fn new(data: T, total: usize) -> Self {
        Self {
            data,
            total,
            limit: 0,
            offset: 0,
            errors: None,
        }
    }

    /// For a list, which has no span to carry a warning.
    pub fn listing<A>(data: T, total: usize, answer: &Answer<A>) -> Self {
        let error = JaegerError {
            code: None,
            msg: MAY_LACK.to_owned(),
            trace_id: None,
        };
        Self {
            errors: answer.stale.then(|| vec![error]),
            ..Self::new(data, total)
        }
    }

    pub fn lacking(self, unknown: impl Iterator<Item = TraceId>, is_stale: bool) -> Self {
        let error = |id| JaegerError {
            code: None,
            msg: if is_stale { NOT_KNOWN } else { NOT_FOUND }.to_owned(),
            trace_id: Some(short_hex(id)),
        };
        Self {
            errors: Some(Vec::from_iter(unknown.map(error))).filter(|errors| !errors.is_empty()),
            ..self
        }
    }
}

/// A failure with the fields of ours and of Jaeger's, so that clients of either find theirs.
pub struct JaegerFailure(Failure);

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "JaegerFailure")]
pub struct JaegerFailureBody {
    #[serde(flatten)]
    jaegers: Envelope<()>,
    #[serde(flatten)]
    ours: FailureBody,
}

impl From<Failure> for JaegerFailure {
    fn from(failure: Failure) -> Self {
        Self(failure)
    }
}

impl IntoResponse for JaegerFailure {
    fn into_response(self) -> Response {
        let Self(failure) = self;
        let error = JaegerError {
            code: Some(failure.status.as_u16()),
            msg: failure.message.clone(),
            trace_id: None,
        };
        let jaegers = Envelope {
            errors: Some(vec![error]),
            ..Envelope::new((), 0)
        };
        failure.respond_with(Json(JaegerFailureBody {
            jaegers,
            ours: failure.body(),
        }))
    }
}

pub fn respond<T>(
    queries: &Queries,
    answer: &Answer<T>,
    body: &impl Serialize,
) -> Result<Response, Failure> {
    Ok(with_costs(answer, queries.replies.respond(body)?))
}

/// For a search, which no one trace may fail by its size. `respond` refuses only what is too large.
pub fn shortened_to_fit(
    mut answer: Answer<Vec<Trace>>,
    respond: impl Fn(&mut Answer<Vec<Trace>>) -> Result<Response, Failure>,
) -> Result<Response, Failure> {
    loop {
        match respond(&mut answer) {
            Err(refusal) if !refusal.retryable && shorten_largest(&mut answer.value) => {}
            outcome => {
                let shortened = answer.value.iter().filter(|it| it.spans_left_out > 0);
                let (mut response, count) = (outcome?, shortened.count());
                if count > 0 {
                    (response.headers_mut()).insert("stratum-shortened", count.into());
                }
                return Ok(response);
            }
        }
    }
}

/// A stale node cannot say that there is no such trace.
pub fn not_found<T>(answer: &Answer<T>) -> Response {
    let failure = match answer.stale {
        true => Failure::unavailable(NOT_KNOWN),
        false => Failure::new(StatusCode::NOT_FOUND, NOT_FOUND),
    };
    with_costs(answer, JaegerFailure(failure).into_response())
}

fn with_costs<T>(answer: &Answer<T>, mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert("stratum-snapshot", answer.snapshot.0.into());
    headers.insert("stratum-requests", answer.stats.requests.into());
    headers.insert("stratum-bytes-read", answer.stats.bytes_read.into());
    if answer.stale {
        headers.insert("stratum-stale", HeaderValue::from_static("true"));
    }
    response
}
