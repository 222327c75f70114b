//! Calls between nodes: HTTP over TLS, in which both ends prove who they are (`handshake`, `node_keys`).
//! There is nothing to configure or renew.
//!
//! Every copy of a store has the same secret, and may list the same keys. So a call also bears the token of the caller's copy, and a
//! node with another token refuses it.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{
    Router,
    extract::Request,
    http::{StatusCode, header::CONNECTION},
    middleware::{Next, from_fn},
    response::{IntoResponse, Response},
};
use futures::FutureExt;
use rustls::{ClientConfig, ServerConfig};
use stratum_telemetry::TRACEPARENT;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tower::util::MapFutureLayer;
use tracing::{Instrument, Span};

use crate::{
    Listening, NodeKeys, Reader,
    handshake::{self, HasSharedKey},
    liveness::{PROBE_PATH, Probers},
};

const PLACE: &str = "stratum-place";

/// Clones share their connections.
#[derive(Clone)]
pub struct Peers {
    client: reqwest::Client,
    calling: ClientConfig,
    server: Arc<ServerConfig>,
    keys: Arc<NodeKeys>,
    handshakes_max: usize,
    connections_max: usize,
    /// Zero, which every node accepts, for callers whose messages carry the token themselves.
    place: Arc<AtomicU64>,
    /// These two are shared with all that were made from this one.
    probers: Arc<Probers>,
    for_probes: Arc<OnceLock<reqwest::Client>>,
}

impl Peers {
    /// For a caller that has only the cluster's secret.
    pub fn new(secret: &str) -> Self {
        Self::of(NodeKeys::new(secret), false)
    }

    /// For a node, which publishes its key.
    pub fn of_node(keys: Arc<NodeKeys>) -> Self {
        Self::of(keys, true)
    }

    fn of(keys: Arc<NodeKeys>, is_node: bool) -> Self {
        let (client, server) =
            handshake::configs(&keys, is_node).expect("the provider has TLS 1.3");
        Self::with(client, Arc::new(server), keys)
    }

    pub fn keys(&self) -> &Arc<NodeKeys> {
        &self.keys
    }

    /// A connection runs on the threads that opened it, so callers that may be starved must not
    /// lend theirs to others.
    pub fn with_own_connections(&self) -> Self {
        Self {
            place: self.place.clone(),
            probers: self.probers.clone(),
            for_probes: self.for_probes.clone(),
            ..Self::with(self.calling.clone(), self.server.clone(), self.keys.clone())
        }
    }

    /// Sets the token, for all that were made from this one too.
    pub fn set_place(&self, token: u64) {
        self.place.store(token, Relaxed);
    }

    fn with(calling: ClientConfig, server: Arc<ServerConfig>, keys: Arc<NodeKeys>) -> Self {
        let judge = keys.clone();
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_backend_preconfigured(calling.clone())
            .connector_layer(MapFutureLayer::new(move |it| {
                handshake::connect(judge.clone(), it)
            }))
            .connect_timeout(Duration::from_secs(2))
            .pool_idle_timeout(Duration::from_secs(20));
        Self {
            client: client.build().expect("these settings are valid"),
            calling,
            server,
            keys,
            handshakes_max: Listening::default().anonymous_max,
            connections_max: Listening::default().connections_max,
            place: Arc::default(),
            probers: Probers::new(),
            for_probes: Arc::default(),
        }
    }

    /// [`Self::serve`] closes the oldest unfinished handshake beyond so many.
    pub fn with_handshakes_max(self, handshakes_max: usize) -> Self {
        Self {
            handshakes_max,
            ..self
        }
    }

    /// [`Self::serve`] holds no more descriptors, whether or not their connections have sent anything.
    pub fn with_descriptors_max(self, descriptors_max: usize) -> Self {
        Self {
            connections_max: self.connections_max.min(descriptors_max),
            ..self
        }
    }

    /// A call to the node that advertises `address`. It has no deadline until the caller gives it
    /// one.
    pub fn post(&self, address: &str, path: &str) -> reqwest::RequestBuilder {
        let post = self.client.post(format!("https://{address}{path}"));
        let post = post.header(PLACE, self.place.load(Relaxed));
        let traceparent = stratum_telemetry::traceparent(&Span::current());
        traceparent
            .into_iter()
            .fold(post, |post, it| post.header(TRACEPARENT, it))
    }

    /// To be raced against a call. Ends once the node at `address` has been silent for the `patience`,
    /// though it was probed. The probes run on the runtime on which the first of these `Peers` was made.
    pub async fn until_silent(&self, address: &str, patience: Duration) {
        let own_client = || self.with_own_connections().client;
        let client = self.for_probes.get_or_init(own_client).clone();
        let url = format!("https://{address}{PROBE_PATH}");
        let probe = move || client.post(&url).send().map(|reply| reply.is_ok());
        self.probers.until_silent(address, patience, probe).await;
    }

    /// Tells that a call to `address` has been answered, which is as good as a probe.
    pub fn note_reply(&self, address: &str) {
        self.probers.note_reply(address);
    }

    /// Never ends. Only nodes of this cluster get as far as `routes`, but for those that are open to a [`Reader`].
    pub async fn serve(self, listener: TcpListener, routes: Router) {
        let check_place = move |request: Request, next: Next| {
            let theirs = request.headers().get(PLACE);
            let theirs = theirs.and_then(|it| it.to_str().ok()?.parse().ok());
            let fits = theirs == Some(0) || theirs == Some(self.place.load(Relaxed));
            async move {
                match fits {
                    true => Ok(next.run(request).await),
                    false => Err(StatusCode::SERVICE_UNAVAILABLE),
                }
            }
        };
        let keys = self.keys.clone();
        let limit_readers = move |request, next| limit_readers(keys.clone(), request, next);
        let listening = Listening {
            tls: Some(self.server),
            node_keys: Some(self.keys),
            anonymous_max: self.handshakes_max,
            connections_max: self.connections_max,
            ..Listening::default()
        };
        listening
            .serve(
                listener,
                routes
                    .layer(from_fn(check_place))
                    .layer(from_fn(limit_readers))
                    .layer(from_fn(continue_trace)),
                CancellationToken::new(),
            )
            .await;
    }
}

async fn continue_trace(request: Request, next: Next) -> Response {
    let traceparent = request
        .headers()
        .get(TRACEPARENT)
        .and_then(|it| it.to_str().ok());
    let name = || request.uri().path().to_owned();
    let span = stratum_telemetry::continued(name, traceparent);
    next.run(request).instrument(span).await
}

async fn limit_readers(keys: Arc<NodeKeys>, mut request: Request, next: Next) -> Response {
    let shared = request.extensions().get::<HasSharedKey>();
    let Some(directory) = shared.and_then(|_| keys.directory()) else {
        return next.run(request).await;
    };
    request.extensions_mut().insert(Reader);
    let response = match directory.is_open_to_readers(request.uri().path()) {
        true => next.run(request).await,
        false => StatusCode::SERVICE_UNAVAILABLE.into_response(),
    };
    // It may be a node that is about to publish its key, and then needs a new handshake.
    ([(CONNECTION, "close")], response).into_response()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use axum::{Extension, routing::post};
    use futures::future::{BoxFuture, ready};
    use parking_lot::Mutex;

    use super::*;
    use crate::{Directory, KeyId};

    #[derive(Default)]
    struct Bucket {
        keys: Mutex<Vec<KeyId>>,
        look_ups: AtomicUsize,
    }

    impl Directory for Arc<Bucket> {
        fn lists(&self, key: KeyId) -> BoxFuture<'static, bool> {
            self.look_ups.fetch_add(1, Relaxed);
            Box::pin(ready(self.keys.lock().contains(&key)))
        }

        fn is_open_to_readers(&self, path: &str) -> bool {
            path == "/read"
        }
    }

    /// It presents its own key, even if it could not write that.
    fn node(bucket: &Arc<Bucket>, secret: &str, can_write: bool) -> Peers {
        let keys = NodeKeys::new(secret);
        bucket.keys.lock().extend(can_write.then(|| keys.own_id()));
        keys.note_published();
        keys.set_directory(bucket.clone());
        Peers::of_node(keys)
    }

    async fn serve(peers: Peers) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let tell = async |reader: Option<Extension<Reader>>| reader.map_or("node", |_| "reader");
        tokio::spawn(peers.serve(listener, Router::new().route("/{any}", post(tell))));
        address
    }

    /// What it is taken for. Empty if either end refuses.
    async fn call(caller: &Peers, address: &str, path: &str) -> String {
        let text = async { caller.post(address, path).send().await?.text().await };
        text.await.unwrap_or_default()
    }

    #[tokio::test]
    async fn both_ends_must_have_written_their_keys() {
        let bucket = &Arc::default();
        let (honest, address) = (
            node(bucket, "s", true),
            serve(node(bucket, "s", true)).await,
        );
        for caller in [&honest, &honest.with_own_connections()] {
            assert_eq!(call(caller, &address, "/change").await, "node");
        }
        assert_eq!(bucket.look_ups.load(Relaxed), 2);

        assert_eq!(call(&Peers::new("s"), &address, "/read").await, "reader");
        for impostor in [
            Peers::new("s"),
            node(bucket, "s", false),
            Peers::new("guess"),
        ] {
            assert_eq!(call(&impostor, &address, "/change").await, "");
            assert_eq!(call(&honest, &serve(impostor).await, "/read").await, "");
        }
    }

    #[tokio::test]
    async fn a_stranger_causes_no_look_up() {
        let (ours, theirs) = (&Arc::<Bucket>::default(), &Arc::<Bucket>::default());
        let address = serve(node(ours, "s", true)).await;
        theirs.keys.lock().clone_from(&ours.keys.lock());
        for stranger in [node(theirs, "guess", true), Peers::new("guess")] {
            assert_eq!(call(&stranger, &address, "/read").await, "");
        }
        assert_eq!(ours.look_ups.load(Relaxed), 0);
    }
}
