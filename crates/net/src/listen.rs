//! Serves HTTP/1 and HTTP/2 on a port, with or without TLS.
//!
//! Invariant: a connection with no request under way keeps nobody else out. It is closed after a
//! while, and at once if its place is needed. One whose handshake or first headers are still
//! trickling in counts as such.

use std::{net::IpAddr, pin::pin, sync::Arc, time::Duration};

use axum::Router;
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
    sync::{Notify, Semaphore},
    time::sleep,
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    discard::{BareSocket, Unwanted},
    exchange::Exchanges,
};

/// For the handshake, and again for the first request's headers.
const OPENING_TIME_MAX: Duration = Duration::from_secs(20);
/// For a client to take note of a GOAWAY, or to get a request in that it had already sent.
const CLOSING_TIME_MAX: Duration = Duration::from_secs(1);
/// Bytes that a connection buffers before any handler has asked for them, outside every budget.
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
const HTTP2_WINDOW_BYTES: u32 = 2 << 20;
/// A gateway needs hundreds of requests in flight on its one connection, since each waits for a
/// flush.
const HTTP2_STREAMS_MAX: u32 = 2048;

/// How a port treats its connections.
#[derive(Clone)]
pub struct Listening {
    pub tls: Option<Arc<ServerConfig>>,
    pub idle_timeout: Duration,
    /// If all of them have a request under way, newcomers wait in the kernel's queue.
    pub connections_max: usize,
}

impl Default for Listening {
    fn default() -> Self {
        Self {
            tls: None,
            idle_timeout: Duration::from_secs(120),
            connections_max: 16_384,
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
            listening: self,
            routes,
            crowded: Notify::new(),
            stop: stop.clone(),
        });
        let accept = async {
            loop {
                let (stream, port) = (accept(&listener).await, port.clone());
                if places.available_permits() == 0 {
                    port.crowded.notify_one();
                }
                let place = places.clone().acquire_owned().await;
                connections.spawn(async move {
                    port.open(stream).await;
                    drop(place);
                });
            }
        };
        stop.run_until_cancelled(accept).await;
        drop(listener);
        connections.close();
        connections.wait().await;
    }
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
    /// Wakes the connection that has been idle for longest.
    crowded: Notify,
    stop: CancellationToken,
}

impl Port {
    async fn open(&self, stream: TcpStream) {
        let (unwanted, client) = (
            Unwanted::default(),
            stream.peer_addr().ok().map(|it| it.ip()),
        );
        let Some(tls) = &self.listening.tls else {
            return self
                .converse(
                    BareSocket {
                        stream,
                        unwanted: unwanted.clone(),
                    },
                    unwanted,
                    client,
                )
                .await;
        };
        select! {
            biased;
            shaken = TlsAcceptor::from(tls.clone()).accept(stream) => match shaken {
                Ok(stream) => self.converse(stream, unwanted, client).await,
                Err(error) => {
                    count_closed("handshake");
                    tracing::debug!(%error, "a TLS handshake failed");
                }
            },
            reason = self.outstayed(self.opening_time_max()) => count_closed(reason),
            () = self.stop.cancelled() => {}
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        unwanted: Unwanted,
        client: Option<IpAddr>,
    ) {
        let exchanges = Exchanges::new(self.listening.idle_timeout);
        let (routes, answering) = (
            TowerToHyperService::new(self.routes.clone()),
            exchanges.clone(),
        );
        let service = service_fn(move |request| {
            let mut request = unwanted.attach_to(request);
            if let Some(address) = client {
                request.extensions_mut().insert(address);
            }
            answering.watch(routes.call(request))
        });
        let protocols = self.protocols();
        let mut connection =
            pin!(protocols.serve_connection_with_upgrades(TokioIo::new(stream), service));

        let timeout = |is_new| {
            self.outstayed(if is_new {
                self.opening_time_max()
            } else {
                self.listening.idle_timeout
            })
        };
        let mut is_evicted = false;
        select! {
            biased;
            _ = connection.as_mut() => return,
            () = exchanges.overdue() => return count_closed("slow_reader"),
            reason = exchanges.while_idle(timeout) => {
                count_closed(reason);
                is_evicted = reason == CROWDED;
            }
            () = self.stop.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let grace = if is_evicted {
            Duration::ZERO
        } else {
            CLOSING_TIME_MAX
        };
        select! {
            biased;
            _ = connection => {}
            () = exchanges.overdue() => count_closed("slow_reader"),
            () = exchanges.while_idle(|_| sleep(grace)) => {}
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

    /// Ends, with the reason, when a connection that is idle from now on has to go.
    async fn outstayed(&self, timeout: Duration) -> &'static str {
        select! {
            () = sleep(timeout) => "idle",
            () = self.crowded.notified() => CROWDED,
        }
    }
}

const CROWDED: &str = "crowded";

fn count_closed(reason: &'static str) {
    metrics::counter!("stratum_connections_closed_total", "reason" => reason).increment(1);
}
