//! Records a change before it is made, so that a node cannot be killed between the two.
//!
//! 1. Before the handler runs, the node writes the change's event to `cluster/changes/`, with the status 503.
//! 2. It rewrites that object until the event has been stored with its true status, and then deletes it.
//! 3. A node that ingests stores any such object that is no longer being rewritten.
//!
//! So a change has one event, or two if its node fails between storing and deleting. Step 3 also stores the
//! last events of a node that found no ingester when it stopped.

use std::time::Duration;

use axum::{
    Extension,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use stratum_store::StoreFolder;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{Audited, CHANGE_WAIT_MAX, Trail, WrittenAhead, event::Event, export};
use crate::{Node, access::policy::Policy, body::read_bytes};

const FOLDER: &str = StoreFolder::Changes.name();
const RENEWAL_PERIOD: Duration = Duration::from_secs(5);
const ABANDONED_AFTER: Duration = Duration::from_secs(20);
const SWEEP_PERIOD: Duration = Duration::from_mins(1);
const BUCKET_TIMEOUT: Duration = Duration::from_secs(20);
/// After this a node abandons the object of a change that has ended, so that an outage piles up no tasks.
const STORING_TIME_MAX: Duration = Duration::from_mins(5);

/// The innermost layer. A change goes ahead even if the bucket does not take its event, since it may be what
/// ends an outage.
pub async fn record_change_first(
    State(node): State<Node>,
    Extension(policy): Extension<Policy>,
    Extension(audited): Extension<Audited>,
    request: Request,
    next: Next,
) -> Response {
    if audited.with(|entry| entry.is_of_a_change()) != Some(true) {
        return next.run(request).await;
    }
    let (head, body) = request.into_parts();
    let body = match read_bytes(body).await {
        Ok(body) => body,
        Err(failure) => return (policy.refuse)(failure, &head.headers),
    };
    if let Some((event, ended)) = audited.with(|entry| entry.as_if_cut_off()).flatten() {
        let (began, (written, until_written)) = (Instant::now(), oneshot::channel());
        let keeping = keep(node.clone(), event, written, ended);
        let replaced = node.audit().written_ahead.spawn(keeping);
        timeout(CHANGE_WAIT_MAX, until_written).await.ok();
        let took = began.elapsed();
        audited.with(|entry| entry.written_ahead = Some(WrittenAhead { replaced, took }));
    }
    next.run(Request::from_parts(head, body.into())).await
}

/// Drops `written` after the first attempt.
async fn keep(node: Node, event: Event, written: oneshot::Sender<()>, ended: CancellationToken) {
    // Documents can be changed before a node has heard the cluster's time.
    let (Ok(library), Some(now)) = (node.library(), export::now_by_any_clock(&node)) else {
        return;
    };
    let Some(export) = export::encode(&node, vec![event], now).await else {
        return;
    };
    let key = export::new_key();
    leave(&node, &key, &export).await;
    drop(written);
    let stored = until_stored(node.audit(), ended);
    let mut stored = std::pin::pin!(stored);
    // No write is cut short, or it might land after the deletion.
    let is_stored = loop {
        match timeout(RENEWAL_PERIOD, &mut stored).await {
            Ok(is_stored) => break is_stored,
            Err(_) => _ = leave(&node, &key, &export).await,
        }
    };
    if is_stored {
        let path = path_of(&key);
        let deleting = library.objects().delete(&path);
        timeout(BUCKET_TIMEOUT, deleting).await.ok();
    }
}

fn path_of(key: &str) -> Path {
    Path::from(format!("{FOLDER}/{key}"))
}

/// Writes events where an ingester will find them. Returns whether the bucket has them.
pub(super) async fn leave(node: &Node, key: &str, export: &Bytes) -> bool {
    let (Ok(library), path) = (node.library(), path_of(key)) else {
        return false;
    };
    let putting = async {
        if let Ok(catalog) = node.catalog() {
            catalog.check_is_no_backup().await.ok()?;
        }
        let objects = library.objects();
        objects.put(&path, export.clone().into()).await.ok()
    };
    matches!(timeout(BUCKET_TIMEOUT, putting).await, Ok(Some(_)))
}

async fn until_stored(trail: &Trail, ended: CancellationToken) -> bool {
    ended.cancelled().await;
    timeout(STORING_TIME_MAX, trail.flush()).await == Ok(true)
}

/// Stores the events that other processes have abandoned. Whatever fails is left for the next round.
pub(super) async fn sweep(node: &Node) {
    while node.library().is_err() {
        sleep(RENEWAL_PERIOD).await;
    }
    loop {
        if node.ingester().is_ok() {
            timeout(ABANDONED_AFTER + SWEEP_PERIOD, store_abandoned(node))
                .await
                .ok();
        }
        sleep(SWEEP_PERIOD).await;
    }
}

async fn store_abandoned(node: &Node) -> Option<()> {
    let (objects, folder) = (node.library().ok()?.objects(), Path::from(FOLDER));
    let list = || objects.list(Some(&folder)).try_collect::<Vec<ObjectMeta>>();
    let before = list().await.ok().filter(|it| !it.is_empty())?;
    sleep(ABANDONED_AFTER).await;
    for object in list().await.ok()? {
        if before.contains(&object) {
            let path = object.location;
            let export = objects.get(&path).await.ok()?.bytes().await.ok()?;
            // Under its name as the key, since other nodes may be doing the same.
            // One that is refused for good stays, for an operator to read.
            if export::store(node, export, path.filename()?, 0).await == Some(true) {
                objects.delete(&path).await.ok()?;
            }
        }
    }
    Some(())
}
