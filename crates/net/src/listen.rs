//! Serves HTTP/1 and HTTP/2 on a port, with or without TLS.
//!
//! Invariant: only a connection that has shown a credential and has a request under way can keep
//! another out. An idle one is closed after a while, and at once if its place is needed. An
//! [anonymous](crate::standing) one goes before that, whatever it is doing.
//!
//! No tenant can keep another out. A connection that stays busy needs a *seat*, of which a tenant may
//! take three quarters of those that the others leave. One without a seat is served all the same, until
//! its place is needed and no connection is idle.

use std::{
    future::{pending, poll_fn},
    net::IpAddr,
    pin::pin,
    sync::Arc,
    time::Duration,
};

use axum::{Router, http::Version};
use hyper::service::{Service, service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto::Builder,
    service::TowerToHyperService,
};
use rustls::ServerConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    select,
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    NodeKeys,
    discard::{BareSocket, Unwanted},
    eviction::{EVICTION_PAUSE, Evictable},
    exchange::Exchanges,
    handshake::{self, HasSharedKey},
    lobby::Lobby,
    request_budget::{self, RequestBudget},
    standing::{Paced, Standing},
    tenancy::Holdings,
};

/// For the handshake, and again for the first request's headers.
const OPENING_TIME_MAX: Duration = Duration::from_secs(20);
/// For a client to take note of a GOAWAY, or to get a request in that it had already sent.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(1);
/// The same for an anonymous client that is asked to leave while its replies are on their way.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(5);
/// For a connection that was opened just before its port closed.
const FIRST_REQUEST_TIME: Duration = Duration::from_millis(250);
/// How long a new connection is taken to be on its way to authenticating, while few others are.
const NEW_TIME_MAX: Duration = Duration::from_secs(1);
/// How long a connection may be busy before it needs a seat. Most requests are answered by then.
const UNSEATED_TIME_MAX: Duration = Duration::from_secs(2);
/// Bytes that a connection buffers before any handler has asked for them, outside every budget.
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
const HTTP2_WINDOW_BYTES: u32 = 2 << 20;
/// A gateway needs hundreds of requests in flight on its one connection, since each waits for a
/// flush.
const HTTP2_STREAMS_MAX: u32 = 2048;

/// Of a first request, while it is still in the kernel.
const PEEK_BYTES_MAX: usize = 4 << 10;

/// Whether a value of the header `Authorization` is a valid credential.
pub type CredentialCheck = Arc<dyn Fn(&[u8]) -> bool + Send + Sync>;

/// How a port treats its connections.
#[derive(Clone)]
pub struct Listening {
    pub tls: Option<Arc<ServerConfig>>,
    /// On the port for peers, whose handshake demands the client's key.
    pub node_keys: Option<Arc<NodeKeys>>,
    pub idle_timeout: Duration,
    /// If none of them can be closed, newcomers wait in the kernel's queue.
    pub connections_max: usize,
    /// Of the anonymous connections that have sent anything, and so hold buffers. A newcomer beyond
    /// it waits briefly, and then closes the oldest.
    pub anonymous_max: usize,
    /// Spares that wait to a newcomer whose credential can be seen in its first bytes.
    pub is_credential: CredentialCheck,
    pub requests: Arc<RequestBudget>,
}

impl Default for Listening {
    fn default() -> Self {
        Self {
            tls: None,
            node_keys: None,
            idle_timeout: Duration::from_secs(120),
            connections_max: 16_384,
            anonymous_max: 1024,
            is_credential: Arc::new(|_| false),
            requests: RequestBudget::new(usize::MAX / 2),
        }
    }
}

impl Listening {
    /// Once `stop` is cancelled, accepts no more, and ends when the requests under way have been
    /// answered. Each request has its client's [`IpAddr`] among its extensions.
    pub async fn serve(self, listener: TcpListener, routes: Router, stop: CancellationToken) {
        let (places, connections) = (
            Arc::new(Semaphore::new(self.connections_max)),
            TaskTracker::new(),
        );
        let port = Arc::new(Port {
            buffering: Lobby::new(self.anonymous_max),
            listening: self,
            routes,
            anonymous: Evictable::default(),
            idle: Evictable::default(),
            seats: Arc::default(),
            unseated: Evictable::default(),
            stop: CancellationToken::new(),
        });
        let open = |stream, place| {
            let port = port.clone();
            connections.spawn(async move {
                port.open(stream).await;
                drop(place);
            });
        };
        let accept = async {
            loop {
                let stream = accept(&listener).await;
                open(stream, port.make_room(&places).await);
            }
        };
        stop.run_until_cancelled(accept).await;
        // A proxy tries another node if it cannot connect, but not if it is cut off once it has.
        for stream in last_arrivals(listener) {
            let Ok(place) = places.clone().try_acquire_owned() else {
                break;
            };
            open(stream, place);
        }
        connections.close();
        timeout(FIRST_REQUEST_TIME, connections.wait()).await.ok();
        port.stop.cancel();
        connections.wait().await;
    }
}

/// The connections in the kernel's queue. The port is closed when this is dropped.
fn last_arrivals(listener: TcpListener) -> impl Iterator<Item = TcpStream> {
    let listener = listener.into_std().ok();
    std::iter::from_fn(move || {
        let (stream, _) = listener.as_ref()?.accept().ok()?;
        stream.set_nonblocking(true).ok()?;
        TcpStream::from_std(stream).ok()
    })
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener
            .accept()
            .await
            .and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream))
        {
            Ok(stream) => return stream,
            // Most likely out of file descriptors, which only time can cure.
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(Duration::from_millis(50)).await;
    }
}

struct Port {
    listening: Listening,
    routes: Router,
    anonymous: Evictable,
    /// Those of the anonymous that have sent anything.
    buffering: Lobby,
    idle: Evictable,
    seats: Arc<Holdings>,
    unseated: Evictable,
    stop: CancellationToken,
}

impl Port {
    async fn make_room(&self, places: &Arc<Semaphore>) -> OwnedSemaphorePermit {
        loop {
            if let Ok(place) = places.clone().try_acquire_owned() {
                return place;
            }
            let are_many = self.anonymous.len() > self.listening.connections_max.div_ceil(4);
            match are_many || self.anonymous.age_max() > NEW_TIME_MAX {
                true => self.anonymous.evict_oldest(),
                false if self.idle.len() == 0 => self.unseated.evict_oldest(),
                false => self.idle.evict_oldest(),
            }
            if let Ok(Ok(place)) = timeout(EVICTION_PAUSE, places.clone().acquire_owned()).await {
                return place;
            }
        }
    }

    async fn open(&self, stream: TcpStream) {
        let standing = Arc::<Standing>::default();
        let talk = async {
            select! {
                biased;
                _ = async { stream.peek(&mut [0]).await } => {}
                () = sleep(self.opening_time_max()) => return count_closed(IDLE),
                () = self.stop.cancelled() => return,
            }
            if self.buffering.is_full() && self.shows_credential(&stream).await {
                standing.authenticate();
            }
            let address = stream.peer_addr().ok().map(|it| it.ip());
            let entering = standing.while_anonymous(self.buffering.enter(address));
            let Some(place) = self.stop.run_until_cancelled(entering).await else {
                return;
            };
            let eviction = async { standing.while_anonymous(place?.eviction()).await };
            select! {
                biased;
                () = self.shake_hands(stream, &standing) => {}
                Some(()) = eviction => count_closed(CROWDED),
            }
        };
        select! {
            biased;
            () = talk => {}
            Some(()) = standing.while_anonymous(self.anonymous.eviction()) => count_closed(CROWDED),
        }
    }

    /// Only plain HTTP/1 can. Its bytes have begun to arrive, so this does not wait.
    async fn shows_credential(&self, stream: &TcpStream) -> bool {
        let mut head = vec![0; PEEK_BYTES_MAX];
        let length = stream.peek(&mut head).await.unwrap_or(0);
        let value = head[..length]
            .split(|byte| *byte == b'\n')
            .find_map(|line| {
                let (name, value) = line.split_at_checked("authorization:".len())?;
                name.eq_ignore_ascii_case(b"authorization:")
                    .then_some(value)
            });
        value.is_some_and(|it| (self.listening.is_credential)(it.trim_ascii()))
    }

    async fn shake_hands(&self, stream: TcpStream, standing: &Arc<Standing>) {
        let (unwanted, client) = (
            Unwanted::default(),
            stream.peer_addr().ok().map(|it| it.ip()),
        );
        let Some(tls) = &self.listening.tls else {
            let stream = BareSocket {
                stream,
                unwanted: unwanted.clone(),
            };
            return self
                .converse(stream, standing, unwanted, client, None)
                .await;
        };
        let handshake = async {
            let handshake = TlsAcceptor::from(tls.clone()).accept(stream);
            match &self.listening.node_keys {
                Some(keys) => handshake::accept(keys, handshake).await,
                None => Ok((handshake.await?, None)),
            }
        };
        let shaken = select! {
            biased;
            shaken = handshake => shaken,
            () = sleep(self.opening_time_max()) => return count_closed(IDLE),
            () = self.stop.cancelled() => return,
        };
        match shaken {
            Ok((stream, shared)) => {
                if self.listening.node_keys.is_some() {
                    standing.authenticate();
                }
                self.converse(stream, standing, unwanted, client, shared)
                    .await;
            }
            Err(error) => {
                count_closed("handshake");
                tracing::debug!(%error, "a TLS handshake failed");
            }
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        standing: &Arc<Standing>,
        unwanted: Unwanted,
        client: Option<IpAddr>,
        shared: Option<HasSharedKey>,
    ) {
        let exchanges = Exchanges::new(self.listening.idle_timeout);
        let routes = TowerToHyperService::new(self.routes.clone());
        let service = service_fn(|request| {
            let mut request = unwanted.attach_to(request);
            let unanswered = standing.count_request(request.version());
            request.extensions_mut().insert(standing.clone());
            if let Some(address) = client {
                request.extensions_mut().insert(address);
            }
            if let Some(shared) = shared {
                request.extensions_mut().insert(shared);
            }
            let (budget, others) = (&self.listening.requests, exchanges.under_way());
            let needs_charge = others > 0 && request.version() >= Version::HTTP_2;
            let charge = needs_charge.then(|| budget.admit(&request, standing.tenant(), others));
            let admitted = match charge {
                Some(None) => Err(Box::new(request_budget::refusal(request.headers()))),
                _ => Ok(routes.call(request)),
            };
            exchanges.watch(charge.flatten(), async move {
                let _unanswered = unanswered;
                match admitted {
                    Ok(answer) => answer.await,
                    Err(refusal) => Ok(*refusal),
                }
            })
        });
        let (protocols, standing) = (self.protocols(), standing.clone());
        let stream = TokioIo::new(Paced {
            stream,
            standing: standing.clone(),
        });
        let mut connection = pin!(protocols.serve_connection_with_upgrades(stream, service));

        let outstayed = async |is_new| {
            let time = match is_new {
                true => self.opening_time_max(),
                false => self.listening.idle_timeout,
            };
            select! {
                () = sleep(time) => IDLE,
                // One that has yet to make its first request is not idle, but anonymous.
                () = self.idle.eviction(), if !is_new || !standing.is_anonymous() => CROWDED,
            }
        };
        let mut grace = CLOSING_TIME_MAX;
        select! {
            biased;
            _ = paced(&standing, connection.as_mut()) => return,
            () = exchanges.overdue() => return count_closed("slow_reader"),
            () = exchanges.while_busy(|| self.until_unseated(&standing)) => return count_closed(CROWDED),
            Some(()) = standing.while_anonymous(standing.has_asked_much()) => {
                count_closed("anonymous");
                grace = LEAVING_TIME_MAX;
            }
            reason = exchanges.while_idle(outstayed) => {
                count_closed(reason);
                if reason == CROWDED {
                    grace = Duration::ZERO;
                }
            }
            () = self.stop.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        select! {
            biased;
            _ = paced(&standing, connection) => {}
            () = exchanges.overdue() => count_closed("slow_reader"),
            () = exchanges.while_idle(|_| sleep(grace)) => {}
        }
    }

    /// Ends if a busy connection finds no seat, and its place is needed.
    async fn until_unseated(&self, standing: &Standing) {
        let is_within_share =
            |own, total| own < 3 * self.listening.connections_max.saturating_sub(total);
        sleep(UNSEATED_TIME_MAX).await;
        loop {
            let tenant = standing.tenant();
            let has_no_rival = tenant.is_none();
            let allows = |own, total| has_no_rival || is_within_share(own, total);
            if let Some(_seat) = self.seats.take(tenant, 1, allows) {
                return pending().await;
            }
            if timeout(UNSEATED_TIME_MAX, self.unseated.eviction())
                .await
                .is_ok()
            {
                return;
            }
        }
    }

    fn protocols(&self) -> Builder<TokioExecutor> {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().max_buf_size(HTTP1_BUFFER_BYTES);
        builder
            .http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(self.listening.idle_timeout)
            .initial_connection_window_size(HTTP2_WINDOW_BYTES)
            .max_concurrent_streams(HTTP2_STREAMS_MAX);
        builder
    }

    fn opening_time_max(&self) -> Duration {
        OPENING_TIME_MAX.min(self.listening.idle_timeout)
    }
}

async fn paced<F: Future>(standing: &Standing, connection: F) -> F::Output {
    let mut connection = pin!(connection);
    poll_fn(|context| {
        standing.renew_quota();
        connection.as_mut().poll(context)
    })
    .await
}

const CROWDED: &str = "crowded";
const IDLE: &str = "idle";

fn count_closed(reason: &'static str) {
    metrics::counter!("stratum_connections_closed_total", "reason" => reason).increment(1);
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_that_was_waiting_when_the_port_closed_is_answered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        // The paused clock stands still while this runs.
        let reply = tokio::task::spawn_blocking(move || {
            let mut start = [0; 12];
            client.read_exact(&mut start).map(|()| start)
        });
        let stop = CancellationToken::new();
        stop.cancel();
        Listening::default()
            .serve(listener, Router::new(), stop)
            .await;
        assert_eq!(&reply.await.unwrap().unwrap(), b"HTTP/1.1 404");
    }
}
