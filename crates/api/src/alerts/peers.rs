//! What query nodes ask each other about alerts.

use std::{sync::Arc, time::Duration};

use axum::{Json, Router, extract::DefaultBodyLimit, routing::post};
use futures::future::join_all;
use serde::{Serialize, de::DeserializeOwned};
use stratum_alerts::{Control, Deposit, Question, SharedAnswer, Stamps, StateCopy};
use stratum_catalog::{Catalog, NodeInfo};
use tokio::{task::spawn_blocking, time::timeout};

use crate::AppState;

/// A query node answers whether it has receivers.
const EVALUATOR_PATH: &str = "/peer/alerts/v1/evaluator";
const CHANGED_PATH: &str = "/peer/alerts/v1/changed";
const COPIES_PATH: &str = "/peer/alerts/v1/copies";
const SHARE_PATH: &str = "/peer/alerts/v1/share";
const DEPOSIT_PATH: &str = "/peer/alerts/v1/deposit";
const TIMEOUT: Duration = Duration::from_secs(3);
/// A larger state would not arrive in the second that its sender waits.
const DEPOSIT_BYTES_MAX: usize = 64 << 20;

pub fn routes(control: Arc<Control>, has_receivers: bool) -> Router {
    let (to_wake, home, keeper) = (control.clone(), control.clone(), control.clone());
    let deposit = post(async move |Json(deposit)| keeper.deposit(deposit));
    let deposit = deposit.layer(DefaultBodyLimit::max(DEPOSIT_BYTES_MAX));
    let share = async move |Json(question)| Json(home.share(question).await);
    let copies = async move |Json(wanted): Json<Stamps>| {
        Json(
            spawn_blocking(move || control.copies(&wanted))
                .await
                .unwrap_or_default(),
        )
    };
    Router::new()
        .route(EVALUATOR_PATH, post(async move || Json(has_receivers)))
        .route(CHANGED_PATH, post(async move || to_wake.rules_changed()))
        .route(COPIES_PATH, post(copies))
        .route(SHARE_PATH, post(share))
        .route(DEPOSIT_PATH, deposit)
}

/// Spares a changed rule the wait for the query nodes' next look at the bucket.
pub fn tell_of_change(node: &AppState, kind: stratum_saved::Kind) {
    if kind == stratum_saved::Kind::Alerts {
        let node = node.clone();
        tokio::spawn(async move { call::<()>(&node, |_| true, CHANGED_PATH, &()).await });
    }
}

/// The healthy query nodes that answer, and whether each has receivers.
pub async fn evaluators(node: &AppState) -> Vec<(String, bool)> {
    call(node, |it| !it.is_unhealthy, EVALUATOR_PATH, &()).await
}

/// From every query node that answers, but for the `asker`.
pub async fn copies(node: &AppState, asker: &str, wanted: &Stamps) -> Vec<StateCopy> {
    if wanted.is_empty() {
        return Vec::new();
    }
    let replies = call::<Vec<_>>(node, |it| it.address != asker, COPIES_PATH, wanted).await;
    replies.into_iter().flat_map(|it| it.1).collect()
}

/// What the node at `address` has of a search that it runs for all.
pub async fn share(node: &AppState, address: &str, question: &Question) -> Option<SharedAnswer> {
    call_one(node.catalog().ok()?, address, SHARE_PATH, question).await
}

/// If the node at `address` does not take it, only this node's disk has the state.
pub async fn deposit(node: &AppState, address: &str, deposit: &Deposit) {
    if let Ok(catalog) = node.catalog() {
        call_one::<()>(catalog, address, DEPOSIT_PATH, deposit).await;
    }
}

/// The replies of those that answer, with their addresses. Without a leader, it calls the nodes that one last named.
async fn call<T: DeserializeOwned>(
    node: &AppState,
    is_called: impl Fn(&NodeInfo) -> bool,
    path: &str,
    body: &impl Serialize,
) -> Vec<(String, T)> {
    let Ok(catalog) = node.catalog() else {
        return Vec::new();
    };
    if let Ok(Ok(members)) = timeout(TIMEOUT, catalog.nodes()).await {
        *node.alerts().members.lock() = members;
    }
    let mut members = node.alerts().members.lock().clone();
    members.retain(|it| is_called(it) && it.roles.iter().any(|role| role == "query"));
    let replies = members.into_iter().map(|member| async move {
        let reply = call_one(catalog, &member.address, path, body).await?;
        Some((member.address, reply))
    });
    join_all(replies).await.into_iter().flatten().collect()
}

async fn call_one<T: DeserializeOwned>(
    catalog: &Catalog,
    address: &str,
    path: &str,
    body: &impl Serialize,
) -> Option<T> {
    let request = catalog.peers().post(address, path).json(body);
    let reply = request.timeout(TIMEOUT).send().await.ok()?;
    reply.error_for_status().ok()?.json().await.ok()
}
