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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use axum::{Router, routing::post};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, copy, sink},
        net::TcpListener,
        time::timeout,
    };

    use super::*;

    #[tokio::test]
    async fn a_tunnel_carries_more_than_a_connection_may_read_at_once() {
        const BYTES: u64 = 2 << 20;
        let count = async |request: Request| {
            accept_tunnel(request, &Handle::current(), async |mut tunnel| {
                let read = copy(&mut (&mut tunnel).take(BYTES), &mut sink()).await?;
                tunnel.write_u64(read).await?;
                tunnel.flush().await
            })
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(Peers::new("secret").serve(listener, Router::new().route("/", post(count))));
        let mut tunnel = Peers::new("secret").tunnel(&address, "/").await.unwrap();
        let send = async {
            tunnel.write_all(&vec![7; BYTES as usize]).await?;
            tunnel.flush().await?;
            tunnel.read_u64().await
        };
        let counted = timeout(Duration::from_secs(100), send).await;
        assert_eq!(counted.expect("it is read to its end").unwrap(), BYTES);
    }
}
