//! Records how each request ended: in the metrics, in the audit trail, and in the log if an export was not stored.
//!
//! It stands outside every route, so it also sees requests that match none. The outcome is the final
//! one, which is not always the reply's status:
//!
//! - A gRPC failure travels in a 200, and is recorded as the status that HTTP would give it.
//! - A reply that is streamed is recorded at its end, where it can still fail ([`LateFailure`]).
//! - A request whose client hangs up is recorded as a 499, as in nginx.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use axum::{
    body::{Body, HttpBody},
    extract::{MatchedPath, Request},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use http::{Extensions, HeaderMap, Method, StatusCode, Uri, header::CONTENT_LENGTH};
use hyper::body::Frame;
use parking_lot::Mutex;
use stratum_model::{Rejection, Rejections};
use tonic::Code;

use crate::{
    access::policy::{Kind, Policy},
    audit::{Audited, HUNG_UP},
    failure::Failure,
};

/// OTLP's clients drop their data on each of these.
const FINAL_STATUSES: [u16; 7] = [400, 401, 403, 404, 405, 413, 415];
/// Each status is logged at most so often.
const LOG_PERIOD: Duration = Duration::from_secs(10);
/// Many SDKs send metrics wherever they send spans. Stratum takes none, so that is no loss to alert on.
const METRICS_PATHS: [&str; 2] = [
    "/v1/metrics",
    "/opentelemetry.proto.collector.metrics.v1.MetricsService/Export",
];

/// Prometheus sees no increase in a counter that first appears at 1, so these start at 0.
pub fn start_counters() {
    for status in FINAL_STATUSES {
        dropped(status).increment(0);
    }
    for reason in Rejection::ALL.map(Rejection::reason) {
        metrics::counter!("stratum_ingest_rejected_records_total", "reason" => reason).increment(0);
    }
    metrics::counter!("stratum_streams_refused_total").increment(0);
    metrics::counter!("stratum_exports_refused_total", "cause" => "key").increment(0);
}

fn dropped(status: u16) -> metrics::Counter {
    metrics::counter!("stratum_exports_dropped_total", "status" => status.to_string())
}

/// Among a request's extensions. It takes the status of a failure that comes after the reply has begun.
#[derive(Clone, Default)]
pub struct LateFailure(pub Arc<OnceLock<u16>>);

pub async fn record(mut request: Request, next: Next) -> Response {
    let kind = request.extensions().get().map(|it: &Policy| it.kind);
    let mut record = Record {
        started: Instant::now(),
        route: request.extensions().get().cloned(),
        kind,
        posted_to: (request.method() == Method::POST
            || kind == Some(Kind::Write) && request.method() == Method::PUT)
            .then(|| request.uri().clone()),
        client: request.extensions().get().copied(),
        status: HUNG_UP,
        failure: None,
        late: LateFailure::default(),
        audited: Audited::default(),
    };
    request.extensions_mut().insert(record.audited.clone());
    request.extensions_mut().insert(record.late.clone());
    let mut response = next.run(request).await;
    let status = status_of(&response);
    record.failure = response.extensions_mut().remove();
    let is_whole = response.body().size_hint().exact().is_some()
        || response.headers().contains_key(CONTENT_LENGTH);
    if is_whole || status != 200 {
        record.status = status;
        if let Some(stored) = record.end_audit() {
            stored.await;
        }
        return response;
    }
    let record = Some(record);
    response.map(|body| Body::new(Streamed { body, record }))
}

/// As far as its head tells, in whichever protocol.
pub fn status_of(response: &Response) -> u16 {
    match response.extensions().get::<Failure>() {
        Some(failure) => failure.status.as_u16(),
        None => grpc_status(response.headers()).unwrap_or(response.status().as_u16()),
    }
}

/// The HTTP status for the gRPC code among these headers or trailers.
pub fn grpc_status(headers: &HeaderMap) -> Option<u16> {
    let code = Code::from_bytes(headers.get(tonic::Status::GRPC_STATUS)?.as_bytes());
    Some(match code {
        Code::Ok => 200,
        Code::Unauthenticated => 401,
        Code::PermissionDenied => 403,
        Code::NotFound | Code::Unimplemented => 404,
        Code::ResourceExhausted => 429,
        Code::Internal | Code::Unknown => 500,
        Code::Unavailable | Code::DataLoss => 503,
        Code::DeadlineExceeded => 504,
        _ => 400,
    })
}

/// Written when it is dropped.
struct Record {
    started: Instant,
    route: Option<MatchedPath>,
    kind: Option<Kind>,
    /// `None` for a method that carries no records.
    posted_to: Option<Uri>,
    client: Option<IpAddr>,
    status: u16,
    failure: Option<Failure>,
    late: LateFailure,
    audited: Audited,
}

impl Record {
    fn final_status(&self) -> u16 {
        self.late.0.get().copied().unwrap_or(self.status)
    }

    fn end_audit(&self) -> Option<impl Future<Output = ()> + use<>> {
        let entry = self.audited.take()?;
        Some(entry.finish(self.final_status()))
    }

    /// The path of an export of logs or spans. Any POST that no route takes counts as one.
    fn export_path(&self) -> Option<&str> {
        let path = self.posted_to.as_ref()?.path();
        let is_export = match &self.route {
            Some(_) => self.kind == Some(Kind::Write) || self.status == 405,
            None => !METRICS_PATHS.contains(&path),
        };
        is_export.then_some(path)
    }

    fn report_export(&self, path: &str) {
        let what = match self.status {
            200..300 => return,
            HUNG_UP => "an export's client hung up before its answer",
            _ if (self.failure.iter())
                .any(|it| it.retryable && matches!(it.status.as_u16(), 401 | 403)) =>
            {
                metrics::counter!("stratum_exports_refused_total", "cause" => "key").increment(1);
                "refused a forwarder's key, so its queue is filling"
            }
            429 | 503 => {
                let is_overload = self.failure.as_ref().is_some_and(|it| it.is_overload);
                let cause = if is_overload { "overload" } else { "outage" };
                metrics::counter!("stratum_exports_refused_total", "cause" => cause).increment(1);
                return;
            }
            status => {
                dropped(status).increment(1);
                "refused an export for good, so its client drops it"
            }
        };
        if is_log_due(self.status) {
            let reason = self.failure.as_ref().map_or("", reason_for_log);
            let (path, reason) = (format!("{path:.200}"), format!("{reason:.300}"));
            let client = self.client.map(|it| it.to_string());
            tracing::warn!(status = self.status, path, client, reason, "{what}");
        }
    }
}

/// A 400 reads `what is wrong: with what: a parser's error`. The last repeats what the parser could not read,
/// which may be a secret. So only the client is told that, or anything in quotes.
fn reason_for_log(failure: &Failure) -> &str {
    let message = &failure.message;
    let details = message.match_indices(": ").nth(1).map(|it| it.0);
    match details.into_iter().chain(message.find(['"', '`'])).min() {
        Some(end) if failure.status == StatusCode::BAD_REQUEST => &message[..end],
        _ => message,
    }
}

impl Drop for Record {
    fn drop(&mut self) {
        self.status = self.final_status();
        self.end_audit();
        let route = self.route.as_ref().map_or("unknown", MatchedPath::as_str);
        count(route, self.status, self.started);
        if let Some(path) = self.export_path() {
            self.report_export(path);
        }
    }
}

/// Counts a request that has ended with this `status`.
pub fn count(route: &str, status: u16, started: Instant) {
    let labels = [("route", route.to_owned()), ("status", status.to_string())];
    metrics::histogram!("stratum_request_seconds", &labels).record(started.elapsed());
}

/// For an export that was stored but for these records.
pub fn log_rejections(request: &Extensions, rejections: Rejections) {
    if is_log_due(200) {
        let client = request.get::<IpAddr>().map(ToString::to_string);
        tracing::warn!(client, "{rejections}");
    }
}

fn is_log_due(status: u16) -> bool {
    static LOGGED: Mutex<BTreeMap<u16, Instant>> = Mutex::new(BTreeMap::new());
    let mut logged = LOGGED.lock();
    let is_due = (logged.get(&status)).is_none_or(|at| at.elapsed() >= LOG_PERIOD);
    if is_due {
        logged.insert(status, Instant::now());
    }
    is_due
}

struct Streamed {
    body: Body,
    /// `None` once the body has ended.
    record: Option<Record>,
}

impl HttpBody for Streamed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let status = match &frame {
            None => Some(200),
            Some(Err(_)) => Some(503),
            Some(Ok(frame)) => (frame.trailers_ref()).map(|it| grpc_status(it).unwrap_or(200)),
        };
        if let Some(status) = status
            && let Some(mut record) = self.record.take()
        {
            record.status = status;
        }
        Poll::Ready(frame)
    }
}
