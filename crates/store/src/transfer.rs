//! Sends one request to the bucket, and tells a dead connection from a slow link.
//!
//! 1. The request goes over a pooled connection.
//! 2. If its reply has not begun by when it should have, it is sent again over a new connection,
//!    and the first reply counts. Nothing is cut off for that, so a narrow link only costs time.
//! 3. If the new connection wins, the pool is replaced. A firewall that has forgotten one connection
//!    has forgotten them all.
//! 4. A reply's body is given up only when it falls silent.
//!
//! An upload of data is not sent twice at once here, since on a shared link that would halve its speed.
//! Its caller repeats it, so if it is late the pool is replaced for that.
//!
//! Reads of data, and large uploads, are timed and repeated by their callers. If one is given up
//! after a while in which the pool answered nothing at all, the pool is replaced too.
//!
//! The client does not show how much of an upload has left, so that is given up only once it would
//! have ended on the narrowest link.

use std::{pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{
    FutureExt, TryStreamExt,
    future::{Either, select},
};
use http::{Method, StatusCode};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::retry::within;

/// Five times S3's p99 for a first byte.
const TIMEOUT_MIN: Duration = Duration::from_millis(750);
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// About a quarter of what S3 gives one request.
const BYTES_PER_SECOND_USUAL: f64 = 20e6;
const BYTES_PER_SECOND_MIN: f64 = 20e3;
/// The time that a smaller upload takes says little of the link's width.
pub(crate) const TELLING_BYTES: usize = 256 << 10;
/// A smaller upload ends within its first timeout even on the narrowest link.
const SMALL_TELLING_BYTES: usize = 16 << 10;
/// Less than any caller waits before it gives a request up as late.
pub(crate) const POOL_SILENCE_MAX: Duration = Duration::from_millis(500);
/// A new pool costs a handshake for each of its connections.
const POOL_AGE_MIN: Duration = Duration::from_secs(5);

/// How long a request takes, by those that were answered last.
#[derive(Debug)]
pub(crate) struct Link {
    /// No smaller upload measures its width.
    telling_bytes: usize,
    round_trip: Duration,
    bytes_per_second: f64,
    /// The longest that an upload has run before it was cut off, since `bytes_per_second` was measured.
    cut_off_after: Option<Duration>,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            telling_bytes: TELLING_BYTES,
            round_trip: Duration::ZERO,
            bytes_per_second: BYTES_PER_SECOND_USUAL,
            cut_off_after: None,
        }
    }
}

impl Link {
    /// For uploads under [`TELLING_BYTES`], whose times tell how long others like them need.
    pub fn of_small_uploads() -> Self {
        Self {
            telling_bytes: SMALL_TELLING_BYTES,
            ..Self::default()
        }
    }

    /// For the bytes of an upload, with room to spare.
    pub fn upload_time(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second)
    }

    fn time_limit(&self, bytes: usize) -> Duration {
        TIMEOUT_MIN.max(self.round_trip * 2) + self.upload_time(bytes)
    }

    /// A request with a body of so many `bytes` was answered, and `took` so long.
    pub fn observe(&mut self, bytes: usize, took: Duration) {
        if bytes < self.telling_bytes {
            self.round_trip = took;
        } else {
            let half_rate = bytes as f64 / 2.0 / took.saturating_sub(TIMEOUT_MIN).as_secs_f64();
            self.bytes_per_second = half_rate.clamp(BYTES_PER_SECOND_MIN, BYTES_PER_SECOND_USUAL);
            self.cut_off_after = None;
        }
    }

    pub fn note_cut_off(&mut self, bytes: usize, after: Duration) {
        if bytes >= self.telling_bytes {
            self.cut_off_after = self.cut_off_after.max(Some(after));
        }
    }

    /// The longest time that has proved too short for an upload, if one of so many `bytes` may need
    /// much more than its [`Link::upload_time`].
    pub fn time_too_short(&self, bytes: usize) -> Option<Duration> {
        self.cut_off_after.filter(|_| bytes >= self.telling_bytes)
    }
}

/// For so many bytes on the narrowest link that is served.
pub(crate) fn transfer_time_max(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN)
}

/// Makes clients that send their requests in this way.
#[derive(Debug)]
pub(crate) struct Transfers {
    pub connector: Arc<dyn HttpConnector>,
    /// Whether the caller times its requests itself, and repeats them.
    pub is_for_data: bool,
}

impl HttpConnector for Transfers {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let options = options.clone().with_timeout_disabled();
        let unpooled = options.clone().with_pool_max_idle_per_host(0);
        Ok(HttpClient::new(Client {
            pool: Arc::new(Mutex::new((self.connector.connect(&options)?, None))),
            unpooled: self.connector.connect(&unpooled)?,
            link: Mutex::default(),
            answered: Mutex::default(),
            connector: self.connector.clone(),
            is_for_data: self.is_for_data,
            options,
        }))
    }
}

#[derive(Debug)]
struct Client {
    /// With when it was last replaced.
    pool: Arc<Mutex<(HttpClient, Option<Instant>)>>,
    unpooled: HttpClient,
    link: Mutex<Link>,
    /// When a request that its caller times last got a reply or an error.
    answered: Mutex<Option<Instant>>,
    connector: Arc<dyn HttpConnector>,
    options: ClientOptions,
    is_for_data: bool,
}

type Reply = Result<HttpResponse, HttpError>;

#[async_trait]
impl HttpService for Client {
    async fn call(&self, request: HttpRequest) -> Reply {
        let (method, bytes) = (request.method().clone(), request.body().content_length());
        if self.is_for_data && (method != Method::PUT || bytes >= 32 * TELLING_BYTES) {
            let _awaited = Awaited(self, Instant::now());
            let reply = self.pooled().execute(request).await;
            *self.answered.lock() = Some(Instant::now());
            return reply;
        }
        let reply = within(SILENCE_MAX + transfer_time_max(bytes), self.race(request)).await;
        let (parts, body) = reply.map_err(|_| silence())??.into_parts();
        let (mut chunks, mut body) = (body.bytes_stream(), Vec::new());
        while let Some(chunk) =
            (within(SILENCE_MAX, chunks.try_next()).await).map_err(|_| silence())??
        {
            body.extend_from_slice(&chunk);
        }
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

/// A request that its caller may give up, and when it began.
struct Awaited<'c>(&'c Client, Instant);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Self(client, began) = *self;
        let is_silent = *client.answered.lock() < Some(began) && began.elapsed() > POOL_SILENCE_MAX;
        if is_silent && tokio::runtime::Handle::try_current().is_ok() {
            client.replace_pool();
        }
    }
}

impl Client {
    fn pooled(&self) -> HttpClient {
        self.pool.lock().0.clone()
    }

    /// Until the reply begins.
    async fn race(&self, request: HttpRequest) -> Reply {
        let bytes = request.body().content_length();
        let attempt = async |client: HttpClient, request| {
            let began = Instant::now();
            let reply = client.execute(request).await?;
            self.link.lock().observe(bytes, began.elapsed());
            Ok(reply)
        };
        // Each POST would begin an upload of its own.
        if request.method() == Method::POST {
            return self.pooled().execute(request).await;
        }
        let mut first = pin!(attempt(self.pooled(), request.clone()));
        let time_limit = self.link.lock().time_limit(bytes);
        if let Ok(reply) = within(time_limit, &mut first).await {
            return reply;
        }
        if self.is_for_data {
            self.replace_pool();
            return first.await;
        }
        metrics::counter!("stratum_store_hedges_total").increment(1);
        let second = pin!(attempt(self.unpooled.clone(), request));
        let (reply, other) = match select(first, second).await {
            Either::Left((reply, second)) => (reply, second.left_future()),
            Either::Right((reply, first)) => {
                if reply.is_ok() {
                    self.replace_pool();
                }
                (reply, first.right_future())
            }
        };
        if is_final(&reply) {
            return reply;
        }
        // A conditional PUT may have been refused because of its twin.
        match within(time_limit, other).await {
            Ok(other) if is_final(&other) || reply.is_err() => other,
            _ => reply,
        }
    }

    fn replace_pool(&self) {
        let replaced = &mut self.pool.lock().1;
        if replaced.is_some_and(|it| it.elapsed() < POOL_AGE_MIN) {
            return;
        }
        *replaced = Some(Instant::now());
        let (pool, connector) = (self.pool.clone(), self.connector.clone());
        let options = self.options.clone();
        // It reads the machine's certificates.
        tokio::task::spawn_blocking(move || {
            if let Ok(client) = connector.connect(&options) {
                pool.lock().0 = client;
            }
        });
    }
}

fn is_final(reply: &Reply) -> bool {
    let status = reply.as_ref().map(HttpResponse::status);
    status.is_ok_and(|it| it != StatusCode::CONFLICT && it != StatusCode::PRECONDITION_FAILED)
}

fn silence() -> HttpError {
    HttpError::new_boxed(HttpErrorKind::Timeout, "the bucket fell silent".into())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use object_store::client::HttpRequestBody;

    use super::*;

    /// As a connector, its first pool is dead. As a pool, it says whether it is alive.
    #[derive(Debug, Default)]
    struct Forgotten(AtomicBool);

    impl HttpConnector for Forgotten {
        fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
            Ok(HttpClient::new(Self(self.0.swap(true, Relaxed).into())))
        }
    }

    #[async_trait]
    impl HttpService for Forgotten {
        async fn call(&self, _: HttpRequest) -> Reply {
            if !self.0.load(Relaxed) {
                std::future::pending::<()>().await;
            }
            Ok(HttpResponse::new(Vec::new().into()))
        }
    }

    #[tokio::test]
    async fn reads_of_data_leave_a_pool_whose_connections_have_all_died() {
        let transfers = Transfers {
            connector: Arc::new(Forgotten::default()),
            is_for_data: true,
        };
        let client = transfers.connect(&ClientOptions::new()).unwrap();
        for _ in 0..20 {
            let read = client.execute(HttpRequest::new(HttpRequestBody::empty()));
            if tokio::time::timeout(TIMEOUT_MIN, read).await.is_ok() {
                return;
            }
        }
        panic!("every try met a dead connection");
    }
}
