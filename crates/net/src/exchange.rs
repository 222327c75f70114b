//! The requests under way on one connection, from their headers until the last byte of their
//! replies has been taken.
//!
//! A reply holds memory until then, so it has a deadline whenever it waits for its client. That is watched
//! here and not on the socket, because an HTTP/2 client can keep a socket lively while it takes nothing.

use std::{
    collections::HashMap,
    convert::Infallible,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use axum::{body::Body, response::Response};
use bytes::Bytes;
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::{
    select,
    sync::watch,
    time::{Instant, sleep_until},
};

use crate::request_budget::Charge;

/// On top of the timeout. The largest reply then has about six minutes.
const BYTES_PER_SECOND_MIN: f64 = (1 << 20) as f64;

pub struct Exchanges {
    under_way: watch::Sender<usize>,
    deadlines: Mutex<HashMap<u64, Instant>>,
    next_deadline: AtomicU64,
    timeout: Duration,
}

impl Exchanges {
    pub fn new(timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            under_way: watch::Sender::new(0),
            deadlines: Mutex::default(),
            next_deadline: AtomicU64::new(0),
            timeout,
        })
    }

    pub fn watch<F>(
        self: &Arc<Self>,
        charge: Option<Charge>,
        answer: F,
    ) -> impl Future<Output = Result<Response<Reply>, Infallible>> + use<F>
    where
        F: Future<Output = Result<Response, Infallible>>,
    {
        self.under_way.send_modify(|count| *count += 1);
        let exchanges = self.clone();
        let mut exchange = Exchange { exchanges, charge };
        async move {
            let response = answer.await?;
            if let Some(charge) = &mut exchange.charge {
                charge.add_reply(response.body().size_hint().lower() as usize);
            }
            Ok(response.map(|body| Reply {
                body,
                next_poll: Some(exchange.deadline(0)),
                exchange: Arc::new(exchange),
            }))
        }
    }

    pub fn under_way(&self) -> usize {
        *self.under_way.borrow()
    }

    /// Ends when the client has been too slow to take a reply.
    pub async fn overdue(&self) {
        loop {
            let (now, earliest) = (
                Instant::now(),
                self.deadlines.lock().values().min().copied(),
            );
            if earliest.is_some_and(|it| it <= now) {
                return;
            }
            // No deadline that is set from now on can come sooner than this.
            let horizon = now + self.timeout;
            sleep_until(earliest.map_or(horizon, |it| it.min(horizon))).await;
        }
    }

    /// Starts `wait` anew each time that the connection gets busy, and ends when it ends before the
    /// connection falls idle.
    pub async fn while_busy<F: Future>(&self, wait: impl Fn() -> F) -> F::Output {
        let mut under_way = self.under_way.subscribe();
        loop {
            under_way.wait_for(|count| *count > 0).await.ok();
            select! {
                biased;
                _ = under_way.wait_for(|count| *count == 0) => {}
                outcome = wait() => return outcome,
            }
        }
    }

    /// Starts `wait` anew each time that the connection falls idle, and ends when it ends before
    /// the next request. `wait` is told whether there has been no request so far.
    pub async fn while_idle<F: Future>(&self, wait: impl Fn(bool) -> F) -> F::Output {
        let (mut under_way, mut is_new) = (self.under_way.subscribe(), true);
        loop {
            let is_idle = *under_way.borrow_and_update() == 0;
            select! {
                biased;
                _ = under_way.changed() => is_new = false,
                outcome = async { wait(is_new).await }, if is_idle => return outcome,
            }
        }
    }
}

struct Exchange {
    exchanges: Arc<Exchanges>,
    charge: Option<Charge>,
}

impl Exchange {
    /// For the client to take so many bytes.
    fn deadline(&self, bytes: usize) -> Deadline {
        let all = &self.exchanges;
        let allowed = all.timeout + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN);
        let key = all.next_deadline.fetch_add(1, Relaxed);
        all.deadlines.lock().insert(key, Instant::now() + allowed);
        Deadline(all.clone(), key)
    }

    /// The same bytes, which the protocol drops once it has written them all.
    fn with_deadline(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Unsent {
            _deadline: self.deadline(bytes.len()),
            _exchange: self.clone(),
            bytes,
        })
    }
}

/// Holds until it is dropped.
struct Deadline(Arc<Exchanges>, u64);

impl Drop for Deadline {
    fn drop(&mut self) {
        self.0.deadlines.lock().remove(&self.1);
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.exchanges.under_way.send_modify(|count| *count -= 1);
    }
}

struct Unsent {
    bytes: Bytes,
    _deadline: Deadline,
    _exchange: Arc<Exchange>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct Reply {
    body: Body,
    /// The protocol asks for more only once the client has room for it.
    next_poll: Option<Deadline>,
    exchange: Arc<Exchange>,
}

impl HttpBody for Reply {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        self.next_poll = match &frame {
            Poll::Ready(Some(Ok(frame))) => Some(
                self.exchange
                    .deadline(frame.data_ref().map_or(0, Bytes::len)),
            ),
            _ => None,
        };
        frame.map_ok(|frame| frame.map_data(|bytes| self.exchange.with_deadline(bytes)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
