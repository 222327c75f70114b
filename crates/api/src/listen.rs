//! Serves HTTP/1 and HTTP/2 on a port. `axum::serve` would do, but it has no timeouts and no HTTP/2 settings.

use std::time::Duration;

use axum::Router;
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::{conn::auto::Builder, graceful::GracefulShutdown},
    service::TowerToHyperService,
};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

/// Longer than clients keep an idle connection (Go: 90 s), so that they close it first and never write to a closed one.
const IDLE_MAX: Duration = Duration::from_secs(120);
/// Bytes that a connection buffers before any handler has asked for them, outside every budget.
const HTTP1_BUFFER_BYTES: usize = 64 << 10;
const HTTP2_WINDOW_BYTES: u32 = 2 << 20;
/// A gateway needs hundreds of requests in flight on its one connection, since each waits for a flush.
const HTTP2_STREAMS_MAX: u32 = 2048;

/// Once `stop` is cancelled, accepts no more, and ends when the requests under way have been answered.
pub async fn serve(listener: TcpListener, routes: Router, stop: CancellationToken) {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HTTP1_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_MAX)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES)
        .max_concurrent_streams(HTTP2_STREAMS_MAX);
    let connections = GracefulShutdown::new();
    while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
        match accepted.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream)) {
            Ok(stream) => {
                let connection =
                    builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes.clone()));
                tokio::spawn(connections.watch(connection.into_owned()));
            }
            Err(error) => {
                // Most likely out of file descriptors, which only time can cure.
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    }
    drop(listener);
    connections.shutdown().await;
}
