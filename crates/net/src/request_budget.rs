//! The memory for the headers and handlers of requests, from their arrival until their replies begin.
//!
//! A connection's first request is free, since the number of connections bounds those. Only HTTP/2
//! has more at once. The last quarter of the budget is kept for connections that have few.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{
    http::{Request, StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
};

/// What `Retry-After` says in every refusal. Python's SDK tries six times within 10 s, so at one
/// second it would give up after five, before a takeover need have ended. An SDK that is told to wait
/// past its deadline gives up at once.
pub const RETRY_AFTER_SECONDS: u16 = 2;
const HANDLER_BYTES: usize = 8 << 10;
/// Besides its name and value.
const HEADER_BYTES: usize = 128;
const FEW_REQUESTS: usize = 16;

/// See the module. Ports may share one.
pub struct RequestBudget {
    bytes_max: usize,
    used: AtomicUsize,
}

/// Given back when dropped.
pub(crate) struct Charge(Arc<RequestBudget>, usize);

impl RequestBudget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        let used = AtomicUsize::new(0);
        Arc::new(Self { bytes_max, used })
    }

    /// `under_way` are the other requests of its connection.
    pub(crate) fn admit<B>(
        self: &Arc<Self>,
        request: &Request<B>,
        under_way: usize,
    ) -> Option<Charge> {
        let headers = request.headers().iter();
        let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let path = request
            .uri()
            .path_and_query()
            .map_or(0, |it| it.as_str().len());
        let bytes = HANDLER_BYTES + path + headers.sum::<usize>();
        let limit = match under_way {
            0 => return Some(Charge(self.clone(), 0)),
            1..FEW_REQUESTS => self.bytes_max,
            _ => self.bytes_max / 4 * 3,
        };
        let grow = |used: usize| Some(used + bytes).filter(|used| *used <= limit);
        self.used.fetch_update(Relaxed, Relaxed, grow).ok()?;
        Some(Charge(self.clone(), bytes))
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.used.fetch_sub(self.1, Relaxed);
    }
}

/// gRPC clients take it for `UNAVAILABLE`. It has no body, which a client could refuse to take.
pub(crate) fn refusal() -> Response {
    metrics::counter!("stratum_streams_refused_total").increment(1);
    let retry_after = [(RETRY_AFTER, RETRY_AFTER_SECONDS)];
    (StatusCode::SERVICE_UNAVAILABLE, retry_after).into_response()
}
