//! The catalog's calls between nodes, as Protocol Buffers.

use std::sync::Arc;

use axum::{
    Extension, Router,
    body::{self, Body},
    http::StatusCode,
    routing::post,
};
use stratum_net::{Peers, Reader};

use crate::{
    error::{CatalogError, Result},
    leader::rows::encode,
    node::Link,
    protocol::{Call, NodeInfo, Reply, Request},
};

/// Changes only if releases would misread each other, so that they fail plainly instead.
pub(super) const PATH: &str = "/peer/catalog/v3";
/// A swap of a hundred thousand entries fits, and so do the ids of the largest batch.
const REQUEST_BYTES_MAX: usize = 96 << 20;

pub fn routes(link: Arc<Link>) -> Router {
    let answer = async move |reader: Option<Extension<Reader>>, request: Body| {
        let bytes = body::to_bytes(request, REQUEST_BYTES_MAX)
            .await
            .or(Err(StatusCode::BAD_REQUEST))?;
        let request = stratum_wire::decode(&bytes).or(Err(StatusCode::BAD_REQUEST))?;
        let reply = match reader {
            Some(_) => (link.answer_reader(as_reader(request).ok_or(StatusCode::FORBIDDEN)?)).await,
            None => link.answer(request).await,
        };
        Ok::<_, StatusCode>(encode(&reply))
    };
    Router::new().route(PATH, post(answer))
}

/// A node that cannot write the bucket may follow the catalog, as a visitor does. It changes nothing.
fn as_reader(mut call: Call) -> Option<Call> {
    match &mut call.request {
        Request::Follow {
            node,
            strain,
            losses,
            ..
        } => {
            *node = NodeInfo {
                erased_through: None,
                may_register: false,
                level_max: call.level_max,
                is_unhealthy: true,
                address: crate::Config::default().advertise,
                roles: Vec::new(),
                merge_memory_bytes: None,
                may_lead: false,
                holds_files: false,
            };
            *strain = None;
            losses.clear();
        }
        Request::Heartbeat
        | Request::Confirm
        | Request::Status { .. }
        | Request::Totals(_)
        | Request::Peers
        | Request::ReadBack { .. }
        | Request::Date
        | Request::Stopwatch => {}
        _ => return None,
    }
    Some(call)
}

pub async fn call(peers: &Peers, address: &str, call: &Call) -> Result<Reply> {
    let post = peers.post(address, PATH).body(encode(call));
    let exchange = async { post.send().await?.error_for_status()?.bytes().await };
    let failed = |error| {
        CatalogError::Unavailable(format!("the leader at {address} did not answer: {error}"))
    };
    let bytes = exchange
        .await
        .map_err(|error| failed(error.without_url()))?;
    stratum_wire::decode(&bytes).map_err(|_| Link::misunderstood())
}
