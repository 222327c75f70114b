//! Plain streams of bytes between nodes: a call whose connection is upgraded (RFC 9110, 7.8).

use std::io;

use axum::{
    body::Body,
    extract::Request,
    http::{StatusCode, header},
    response::Response,
};
use hyper_util::rt::TokioIo;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    runtime::Handle,
};
use tracing::Instrument;

use crate::Peers;

const PROTOCOL: &str = "stratum-tunnel";

/// One end of a tunnel. Dropping it closes the connection.
pub type Tunnel = Box<dyn Duplex>;

/// What a [`Tunnel`] can do.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

impl Peers {
    /// Opens a tunnel to a route that answers with [`accept_tunnel`]. It has no deadline.
    pub async fn tunnel(&self, address: &str, path: &str) -> io::Result<Tunnel> {
        let call = self
            .post(address, path)
            .header(header::CONNECTION, "upgrade")
            .header(header::UPGRADE, PROTOCOL);
        let upgrade = async { call.send().await?.error_for_status()?.upgrade().await };
        Ok(Box::new(upgrade.await.map_err(io::Error::other)?))
    }
}

/// The response that opens the tunnel. `serve` then gets its end, in a task on `runtime`.
pub fn accept_tunnel<F: Future + Send>(
    request: Request,
    runtime: &Handle,
    serve: impl FnOnce(Tunnel) -> F + Send + 'static,
) -> Response {
    runtime.spawn(
        async move {
            if let Ok(upgraded) = hyper::upgrade::on(request).await {
                serve(Box::new(TokioIo::new(upgraded))).await;
            }
        }
        .in_current_span(),
    );
    Response::builder()
        .status(StatusCode::SWITCHING_PROTOCOLS)
        .header(header::CONNECTION, "upgrade")
        .header(header::UPGRADE, PROTOCOL)
        .body(Body::empty())
        .expect("these headers are valid")
}
