//! The memory for requests' headers, handlers and small replies, from their arrival until the last byte
//! of their replies has been taken.
//!
//! A connection's first request is free, since the number of connections bounds those. Only HTTP/2
//! has more at once. An eighth of the budget is kept for connections that have few, and the last
//! eighth for tenants that hold little.

use std::sync::Arc;

use axum::{
    http::{
        HeaderMap, Request, StatusCode,
        header::{CONTENT_TYPE, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
};

use crate::tenancy::{Holding, Holdings, Tenant};

/// What `Retry-After` says in every refusal. Python's SDK tries six times within 10 s, so at one
/// second it would give up after five, before a takeover need have ended. An SDK that is told to wait
/// past its deadline gives up at once.
pub const RETRY_AFTER_SECONDS: u16 = 2;
/// It also covers a reply of this size.
const HANDLER_BYTES: usize = 8 << 10;
/// Besides its name and value.
const HEADER_BYTES: usize = 128;
/// A larger reply is shared, or has been charged by its route.
const REPLY_BYTES_MAX: usize = 64 << 10;
const FEW_REQUESTS: usize = 16;
const GRPC: &str = "application/grpc";

/// See the module. Ports may share one.
pub struct RequestBudget {
    bytes_max: usize,
    used: Arc<Holdings>,
}

/// Given back when dropped.
pub(crate) struct Charge {
    used: Arc<Holdings>,
    tenant: Tenant,
    _request: Holding,
    reply: Option<Holding>,
}

impl RequestBudget {
    pub fn new(bytes_max: usize) -> Arc<Self> {
        let used = Arc::default();
        Arc::new(Self { bytes_max, used })
    }

    /// `under_way` are the other requests of its connection, of which there must be some.
    pub(crate) fn admit<B>(
        &self,
        request: &Request<B>,
        tenant: Tenant,
        under_way: usize,
    ) -> Option<Charge> {
        let headers = request.headers().iter();
        let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let path = request
            .uri()
            .path_and_query()
            .map_or(0, |it| it.as_str().len());
        let bytes = HANDLER_BYTES + path + headers.sum::<usize>();
        let eighth = self.bytes_max / 8;
        let fits = |own: usize, total: usize| {
            let eighths = match under_way {
                _ if own < eighth / 2 => 8,
                ..FEW_REQUESTS => 7,
                _ => 6,
            };
            total + bytes <= eighths * eighth
        };
        Some(Charge {
            _request: self.used.take(tenant.clone(), bytes, fits)?,
            used: self.used.clone(),
            tenant,
            reply: None,
        })
    }
}

impl Charge {
    /// The reply exists already, so this can only have later requests refused.
    pub fn add_reply(&mut self, bytes: usize) {
        if bytes > HANDLER_BYTES {
            let (tenant, bytes) = (self.tenant.clone(), bytes.min(REPLY_BYTES_MAX));
            self.reply = self.used.take(tenant, bytes, |_, _| true);
        }
    }
}

/// It has no body, which a client could refuse to take. A gRPC call gets `UNAVAILABLE` in the headers of
/// a 200, since Java's OTLP exporter does not retry a bare 503.
pub(crate) fn refusal(request: &HeaderMap) -> Response {
    metrics::counter!("stratum_streams_refused_total").increment(1);
    let retry_after = [(RETRY_AFTER, RETRY_AFTER_SECONDS)];
    let media_type = request.get(CONTENT_TYPE);
    if media_type.is_some_and(|it| it.as_bytes().starts_with(GRPC.as_bytes())) {
        let unavailable = [
            ("content-type", GRPC),
            ("grpc-status", "14"),
            ("grpc-message", "too many requests are under way: try again"),
        ];
        return (retry_after, unavailable).into_response();
    }
    (StatusCode::SERVICE_UNAVAILABLE, retry_after).into_response()
}

#[cfg(test)]
mod tests {
    use axum::{Router, body::Body, routing::post};
    use futures::stream;
    use tokio::net::TcpListener;
    use tokio_util::sync::CancellationToken;

    use super::*;
    use crate::Listening;

    #[tokio::test]
    async fn a_refused_grpc_call_gets_a_grpc_status() {
        let endless = async || Body::from_stream(stream::pending::<std::io::Result<String>>());
        let routes = Router::new().route("/", post(endless));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let listening = Listening {
            requests: RequestBudget::new(0),
            ..Listening::default()
        };
        tokio::spawn(listening.serve(listener, routes, CancellationToken::new()));
        let client = reqwest::Client::builder().no_proxy();
        let client = client.http2_prior_knowledge().build().unwrap();
        let send = |media_type| client.post(&url).header(CONTENT_TYPE, media_type).send();

        let _under_way = send(GRPC).await.unwrap();
        for media_type in [GRPC, "application/grpc+proto"] {
            let refused = send(media_type).await.unwrap();
            assert_eq!(refused.status(), StatusCode::OK);
            assert_eq!(refused.headers()["grpc-status"], "14");
        }
        let refused = send("application/x-protobuf").await.unwrap();
        assert_eq!(refused.status(), StatusCode::SERVICE_UNAVAILABLE);
    }
}
