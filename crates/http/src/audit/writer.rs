//! Stores a node's events, as one export of OTLP every few seconds. A node that does not ingest sends
//! it to one that does. It is sent until it is acknowledged or refused for good, under one idempotency key. A node that is
//! stopping leaves it in the bucket instead, if no ingester takes it soon.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use axum::{
    Extension, Router,
    extract::State,
    routing::{MethodRouter, post},
};
use futures::future::{join, join_all};
use http::StatusCode;
use stratum_catalog::{Catalog, NodeInfo};
use stratum_model::{Nanos, Signal};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Config, Recorded, count,
    event::Event,
    export::{PATH, encode, new_key, now, now_by_any_clock, store},
    write_ahead,
};
use crate::{Node, access::Principal};

const CLOSING_PATH: &str = "/peer/audit/closing/v1";
/// A node that is killed loses the events of the queries of this long. Each batch costs a file.
const PERIOD: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a node that is stopping waits for an ingester, before it also tries the bucket.
const CLOSING_WAIT: Duration = Duration::from_secs(1);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);

/// While it lives, the node keeps an audit trail.
pub struct AuditWriter {
    node: Node,
    _task: AbortOnDropHandle<()>,
}

impl AuditWriter {
    /// `host` is what its events call this node. `handler` takes an export of OTLP/HTTP.
    pub fn start(
        node: Node,
        recorded: Recorded,
        host: String,
        handler: MethodRouter<Node>,
    ) -> Self {
        let trail = node.audit();
        let ingest = audit_routes(node.clone(), handler);
        trail.config.get_or_init(|| Config {
            recorded,
            host,
            ingest,
        });
        trail.needs_ingester.store(true, Relaxed);
        trail.state.lock().caught_up_at = Some(Instant::now());
        count("dropped", 0);
        let own = node.clone();
        let _task = AbortOnDropHandle::new(tokio::spawn(async move {
            join(write(&own), write_ahead::sweep(&own)).await;
        }));
        Self { node, _task }
    }

    /// For a node that has given its last answers. Waits until all their events are stored.
    pub async fn close(&self) {
        let trail = self.node.audit();
        trail.end_all();
        trail.closing.cancel();
        trail.flush().await;
        trail.written_ahead.close();
        trail.written_ahead.wait().await;
        trail.needs_ingester.store(false, Relaxed);
    }

    /// Waits for the peers that are stopping too, since they may need this node to store their last events.
    pub async fn until_peers_have_closed(&self, catalog: &Catalog) {
        let until_closed = async |peer: NodeInfo| {
            let ask = || {
                catalog
                    .peers()
                    .post(&peer.address, CLOSING_PATH)
                    .timeout(RETRY_PAUSE)
                    .send()
            };
            while (ask().await).is_ok_and(|it| it.status() == StatusCode::ACCEPTED) {
                sleep(RETRY_PAUSE / 20).await;
            }
        };
        let peers = catalog.nodes().await.unwrap_or_default();
        join_all(peers.into_iter().map(until_closed)).await;
    }
}

/// By which a node that ingests takes the events of others.
pub fn audit_routes(node: Node, handler: MethodRouter<Node>) -> Router {
    let principal = Principal {
        tenant: super::tenant(),
        ..Principal::default()
    };
    let export = handler.layer((Extension(Signal::Logs), Extension(principal)));
    Router::new()
        .route(PATH, export)
        .route(CLOSING_PATH, post(closing))
        .with_state(node)
}

/// A 202 while the node is stopping, and has yet to store its last events.
async fn closing(State(node): State<Node>) -> StatusCode {
    match node.is_leaving() && node.audit().needs_ingester.load(Relaxed) {
        true => StatusCode::ACCEPTED,
        false => StatusCode::OK,
    }
}

async fn write(node: &Node) {
    let trail = node.audit();
    loop {
        timeout(PERIOD, trail.is_urgent.notified()).await.ok();
        let now = match trail.closing.is_cancelled() {
            true => now_by_any_clock(node),
            false => now(node),
        };
        let (events, waiting) = {
            let mut state = trail.state.lock();
            if now.is_none() && !state.queue.is_empty() {
                continue;
            }
            state.caught_up_at = Some(Instant::now());
            (state.queue.take(), std::mem::take(&mut state.waiting))
        };
        let is_stored = match now {
            Some(now) if !events.is_empty() => store_batch(node, events, now).await,
            _ => true,
        };
        for waiter in waiting.into_iter().filter(|_| is_stored) {
            waiter.send(()).ok();
        }
    }
}

async fn store_batch(node: &Node, events: Vec<Event>, now: (Nanos, Instant)) -> bool {
    let length = events.len();
    let Some(export) = encode(node, events, now).await else {
        count("dropped", length);
        return false;
    };
    let key = new_key();
    let storing = async {
        let mut attempt = 0;
        loop {
            let stored = timeout(ATTEMPT_TIMEOUT, store(node, export.clone(), &key, attempt));
            if let Ok(Some(is_stored)) = stored.await {
                return is_stored;
            }
            sleep(RETRY_PAUSE * u32::from(attempt > 0)).await;
            attempt += 1;
        }
    };
    // Under the same key, so they are stored once even if both succeed.
    let leaving = async {
        node.audit().closing.cancelled().await;
        sleep(CLOSING_WAIT).await;
        while !write_ahead::leave(node, &key, &export).await {
            sleep(RETRY_PAUSE).await;
        }
    };
    tokio::select! {
        is_stored = storing => {
            count(if is_stored { "stored" } else { "dropped" }, length);
            is_stored
        }
        () = leaving => {
            tracing::info!(events = length, "left the last audit events in the bucket");
            true
        }
    }
}
