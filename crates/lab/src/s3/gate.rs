//! Everything between a client and a perfect store: waiting, limits, faults, and the counting of it
//! all.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, ETAG, LAST_MODIFIED};
use hyper::{HeaderMap, Request, Response, StatusCode};
use parking_lot::Mutex;
use s3s::Body;
use s3s::dto::StreamingBlob;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::conditions::{Conditions, Fault, Outage};
use super::counters::Counters;
use super::request::{Family, Operation, locate};
use super::vendors::Imitation;

/// A longer reply leaves in steps of this size, at the request's bandwidth.
const STEP_BYTES: usize = 256 << 10;
/// S3's limit on one PUT.
const BODY_BYTES_MAX: u64 = 5 << 30;

pub(super) struct Gate {
    s3: Imitation,
    pub conditions: watch::Sender<Conditions>,
    pub counters: Mutex<Counters>,
    rates: Mutex<Rates>,
}

/// What one request will meet, drawn when it arrives.
struct Fate {
    latency: Duration,
    bandwidth: Bandwidth,
    fault: Option<Fault>,
}

impl Gate {
    pub fn new(s3: Imitation, conditions: Conditions) -> Self {
        let rates = Mutex::new(Rates {
            since: Instant::now(),
            gets: HashMap::new(),
            booked_until: Instant::now(),
        });
        Self {
            s3,
            conditions: watch::Sender::new(conditions),
            counters: Mutex::default(),
            rates,
        }
    }

    /// An error closes the connection.
    pub async fn pass(self: Arc<Self>, request: Request<Incoming>) -> io::Result<Response<Body>> {
        let (mut head, body) = request.into_parts();
        let arrived = Instant::now();
        let operation = Operation::of(&head);
        let (family, prefix) = locate(head.uri.path());
        let fate = self.draw_fate(operation, head.uri.path(), prefix);
        let body = read_body(&head.headers, body.into()).await?;
        {
            let mut counters = self.counters.lock();
            let tally = counters.tally(operation, family);
            tally.requests += 1;
            tally.bytes += body.len() as u64;
            tally.slow_downs += u64::from(fate.fault == Some(Fault::SlowDown));
            tally.faults += u64::from(fate.fault.is_some_and(|fault| fault != Fault::SlowDown));
        }

        let held = if let Some(Fault::Hang(duration)) = fate.fault {
            duration
        } else {
            Duration::ZERO
        };
        let received = arrived + fate.bandwidth.time_for(body.len() as u64) + held;
        let answered = received + fate.latency;
        if let Some(failure) = self.fail(fate.fault, &head.headers).await {
            wait_until(answered).await;
            return failure;
        }

        skip_signature_check(&mut head.headers);
        for name in &self.conditions.borrow().faults.ignored_headers {
            head.headers.remove(name);
        }
        let (s3, vendor) = (self.s3.clone(), self.conditions.borrow().vendor);
        // Halfway, so that a write shows before its reply arrives, and a read may be out of date
        // when it does.
        let apply = async move {
            wait_until(received + fate.latency / 2).await;
            s3.call(vendor, Request::from_parts(head, body.into()))
                .await
        };
        // A write that has arrived is applied even if its client hangs up, which cancels this
        // future.
        let response = if operation.writes() {
            tokio::spawn(apply).await?
        } else {
            apply.await
        };
        let response = response.map_err(|error| io::Error::other(format!("{error:?}")))?;

        let length = if operation == Operation::Head {
            0
        } else {
            reply_length(&response)
        };
        self.counters.lock().tally(operation, family).bytes += length;
        wait_until(answered + fate.bandwidth.time_for(length.min(STEP_BYTES as u64))).await;
        match fate.fault {
            Some(Fault::LostReply) => Err(reset()),
            Some(Fault::CutBody) => {
                Ok(response.map(|body| paced(body, fate.bandwidth, Some(length / 2))))
            }
            _ if length > STEP_BYTES as u64 => {
                Ok(response.map(|body| paced(body, fate.bandwidth, None)))
            }
            _ => Ok(response),
        }
    }

    fn draw_fate(&self, operation: Operation, path: &str, prefix: &str) -> Fate {
        let conditions = self.conditions.borrow();
        let rng = &mut rand::rng();
        let too_fast = matches!(operation, Operation::Get | Operation::Head)
            && conditions
                .gets_per_second_per_prefix
                .is_some_and(|limit| self.rates.lock().count(prefix) > limit)
            || (conditions.requests_per_second)
                .is_some_and(|limit| !self.rates.lock().admit(limit));
        let is_control = !matches!(
            locate(path).0,
            Family::Data | Family::Index | Family::Rollup | Family::Summary | Family::Timeline
        );
        let is_paced = !(is_control && conditions.spares_control_objects);
        Fate {
            latency: conditions.latency(operation, rng),
            bandwidth: Bandwidth(conditions.bytes_per_second.filter(|_| is_paced)),
            fault: conditions
                .faults
                .draw(operation, path, rng)
                .or(too_fast.then_some(Fault::SlowDown)),
        }
    }

    /// The outcome of a fault that keeps the request from being applied.
    async fn fail(
        &self,
        fault: Option<Fault>,
        headers: &HeaderMap,
    ) -> Option<io::Result<Response<Body>>> {
        Some(match fault? {
            Fault::Error => Ok(error_reply(
                StatusCode::INTERNAL_SERVER_ERROR,
                "InternalError",
            )),
            Fault::NoRoute => Ok(error_reply(StatusCode::NOT_FOUND, "")
                .map(|_| "404 page not found".to_owned().into())),
            Fault::Page => Ok(page()),
            Fault::SlowDown => Ok(error_reply(StatusCode::SERVICE_UNAVAILABLE, "SlowDown")),
            Fault::Outage(Outage::Refuse) => Ok(error_reply(
                StatusCode::SERVICE_UNAVAILABLE,
                "ServiceUnavailable",
            )),
            Fault::Outage(Outage::Denied) => Ok(denial(headers)),
            Fault::Outage(Outage::Quota) => Ok(error_reply(StatusCode::FORBIDDEN, "QuotaExceeded")),
            Fault::Outage(Outage::NoBucket) => {
                Ok(error_reply(StatusCode::NOT_FOUND, "NoSuchBucket"))
            }
            Fault::Reset | Fault::Outage(Outage::Reset) => Err(reset()),
            Fault::Outage(Outage::Silence) => {
                self.conditions
                    .subscribe()
                    .wait_for(|now| now.faults.outage != Some(Outage::Silence))
                    .await
                    .ok();
                Err(reset())
            }
            Fault::CutBody | Fault::LostReply | Fault::Hang(_) => return None,
        })
    }
}

struct Rates {
    since: Instant,
    /// By prefix, in the current second.
    gets: HashMap<String, u32>,
    /// When the requests admitted so far would end, if they came at the whole store's limit.
    booked_until: Instant,
}

impl Rates {
    fn admit(&mut self, per_second: u32) -> bool {
        let (now, second) = (Instant::now(), Duration::from_secs(1));
        let admits = per_second > 0 && self.booked_until < now + second / 4;
        if admits {
            self.booked_until = self.booked_until.max(now) + second / per_second;
        }
        admits
    }

    fn count(&mut self, prefix: &str) -> u32 {
        if self.since.elapsed() >= Duration::from_secs(1) {
            self.since = Instant::now();
            self.gets.clear();
        }
        *self
            .gets
            .entry(prefix.to_owned())
            .and_modify(|gets| *gets += 1)
            .or_insert(1)
    }
}

/// Bytes a second, if limited.
#[derive(Clone, Copy)]
struct Bandwidth(Option<u64>);

impl Bandwidth {
    fn time_for(self, bytes: u64) -> Duration {
        self.0.map_or(Duration::ZERO, |rate| {
            Duration::from_secs_f64(bytes as f64 / rate.max(1) as f64)
        })
    }
}

/// Tokio rounds every sleep up to a millisecond, even an empty one.
async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() {
        sleep_until(deadline).await;
    }
}

/// Copies the body once: a stored slice of the connection's buffer would keep that whole buffer
/// alive.
pub(super) async fn read_body(headers: &HeaderMap, mut body: Body) -> io::Result<Bytes> {
    let mut bytes =
        BytesMut::with_capacity(content_length(headers).unwrap_or(0).min(BODY_BYTES_MAX) as usize);
    while let Some(chunk) = body.next().await {
        bytes.extend_from_slice(&chunk.map_err(io::Error::other)?);
        if bytes.len() as u64 > BODY_BYTES_MAX {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
    }
    Ok(bytes.freeze())
}

fn content_length(headers: &HeaderMap) -> Option<u64> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

fn reply_length(response: &Response<Body>) -> u64 {
    content_length(response.headers())
        .or_else(|| Some(response.body().bytes()?.len() as u64))
        .unwrap_or(0)
}

/// Checking would hash every body, and refuse the wrong clocks that tests set on purpose.
/// An `aws-chunked` body keeps its signature, because `s3s` decodes it only while checking that.
fn skip_signature_check(headers: &mut HeaderMap) {
    if !headers
        .get("x-amz-content-sha256")
        .is_some_and(|value| value.as_bytes().starts_with(b"STREAMING"))
    {
        headers.remove(AUTHORIZATION);
    }
}

/// Sends `body` no faster than `bandwidth`, and breaks off at byte `cut_at`. The first step has
/// been waited for already.
fn paced(body: Body, bandwidth: Bandwidth, cut_at: Option<u64>) -> Body {
    let started = Instant::now();
    let steps = stream::try_unfold(
        (body, Bytes::new(), 0),
        move |(mut body, mut rest, sent)| async move {
            let allowed = cut_at
                .map_or(u64::MAX, |cut_at| cut_at - sent)
                .min(STEP_BYTES as u64) as usize;
            if allowed == 0 {
                // Lets the connection flush what it holds.
                tokio::task::yield_now().await;
                return Err(reset());
            }
            if rest.is_empty() {
                let Some(chunk) = body.next().await else {
                    return Ok(None);
                };
                rest = chunk.map_err(io::Error::other)?;
            }
            let step = rest.split_to(rest.len().min(allowed));
            let sent = sent + step.len() as u64;
            wait_until(started + bandwidth.time_for(sent.saturating_sub(STEP_BYTES as u64))).await;
            Ok(Some((step, (body, rest, sent))))
        },
    );
    StreamingBlob::wrap(steps).into()
}

pub(super) fn error_reply(status: StatusCode, code: &str) -> Response<Body> {
    let mut response = Response::new(
        format!("<Error><Code>{code}</Code><Message>Injected.</Message></Error>").into(),
    );
    *response.status_mut() = status;
    response
}

/// As nginx serves a file.
fn page() -> Response<Body> {
    const TEXT: &str = "Back soon";
    let types = ["text/html", "text/plain", "application/octet-stream"];
    let reply = Response::builder()
        .header(CONTENT_TYPE, types[rand::random_range(0..types.len())])
        .header(CONTENT_LENGTH, TEXT.len())
        .header(ETAG, "\"5e0be100-9\"")
        .header(LAST_MODIFIED, "Wed, 01 Jan 2020 00:00:00 GMT");
    (reply.body(TEXT.to_owned().into())).expect("its headers are valid")
}

fn denial(headers: &HeaderMap) -> Response<Body> {
    let cause = "<Code>SignatureDoesNotMatch</Code><Message>Injected.</Message>";
    let body = format!(
        "<Error>{cause}<CanonicalRequest>{:?}</CanonicalRequest></Error>",
        headers.get("x-amz-security-token")
    );
    error_reply(StatusCode::FORBIDDEN, "").map(|_| body.into())
}

fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}
