//! Publishes this process's key in the bucket, and looks up those of others.
//!
//! A key is listed if there is an object `probe/node-key-HASH`, which only a writer can have put there.
//! The leader's word is as good, since every node calls it: that is quicker, and serves a node that is cut off
//! from the bucket. journal/node-keys.md has the reasons.
//!
//! Any of these objects may be deleted, at the cost of time: a live process writes its own again.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use axum::{Router, routing::post};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream};
use stratum_net::{Directory, KeyId, NodeKeys};
use stratum_store::StoreFolder;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::peers;
use crate::{env::Bucket, error::Result, node::Link};

const FOLDER: &str = StoreFolder::Probe.name();
const PREFIX: &str = "probe/node-key-";
const PATH: &str = "/peer/node-keys/v1";
const BUCKET_TIMEOUT: Duration = Duration::from_secs(20);
/// A node whose key takes longer to write starts as a reader.
const START_TIMEOUT: Duration = Duration::from_secs(4);
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// Between two looks at its own object, while there is reason to doubt that it is there.
const DOUBT_PERIOD: Duration = Duration::from_secs(1);
const CHECK_PERIOD: Duration = Duration::from_mins(1);
/// A node that has lost its leader notices that, and looks for its key, well within it.
const ROLL_CALL: Duration = Duration::from_secs(5);
/// Each start leaves one. A leader that finds more deletes them all.
const KEYS_MAX: usize = 2000;
const DELETIONS_MAX: usize = 8;

/// The first attempt. [`KeyDirectory::keep_published`] makes any others.
pub async fn publish_key(keys: &NodeKeys, bucket: &dyn Bucket) {
    timeout(START_TIMEOUT, publish(keys, bucket)).await.ok();
}

async fn publish(keys: &NodeKeys, bucket: &dyn Bucket) {
    let path = path_of(keys.own_id());
    if (bucket.write(&path, "key".into()).await).is_ok() {
        keys.note_published();
    }
}

fn path_of(key: KeyId) -> String {
    format!("{PREFIX}{key}")
}

#[derive(Clone)]
pub struct KeyDirectory {
    /// It holds the keys, which hold this.
    link: Weak<Link>,
    /// Someone new is about, who may be looking for this node's key.
    newcomer: Arc<Notify>,
}

impl KeyDirectory {
    pub fn new(link: &Arc<Link>) -> Self {
        Self {
            link: Arc::downgrade(link),
            newcomer: Arc::default(),
        }
    }

    /// Runs for as long as the node does.
    pub async fn keep_published(&self, keys: &NodeKeys, link: &Link) {
        let (bucket, mut checked, mut has_swept) = (&*link.context.bucket, Instant::now(), false);
        loop {
            sleep(DOUBT_PERIOD).await;
            let is_due = checked.elapsed() >= CHECK_PERIOD;
            let has_newcomer = self.newcomer.notified().now_or_never().is_some();
            if !(is_due || has_newcomer || link.is_out_of_touch() || !keys.is_published()) {
                continue;
            }
            let check = async {
                if !keys.is_published()
                    || bucket.has_path(&path_of(keys.own_id())).await == Ok(false)
                {
                    publish(keys, bucket).await;
                }
                if is_due && link.leads() && !std::mem::replace(&mut has_swept, true) {
                    sweep(keys, bucket).await;
                }
            };
            timeout(BUCKET_TIMEOUT, check).await.ok();
            checked = Instant::now();
        }
    }
}

async fn sweep(keys: &NodeKeys, bucket: &dyn Bucket) {
    let paths = others(keys, bucket).await.unwrap_or_default();
    if paths.len() > KEYS_MAX {
        remove_all(paths, bucket).await.ok();
    }
}

/// Whether a process runs that has no leader. It deletes the others' keys, and sees if any is written again.
pub async fn is_any_other_alive(keys: &NodeKeys, bucket: &dyn Bucket) -> Result<bool> {
    remove_all(others(keys, bucket).await?, bucket).await?;
    sleep(ROLL_CALL).await;
    Ok(!others(keys, bucket).await?.is_empty())
}

async fn others(keys: &NodeKeys, bucket: &dyn Bucket) -> Result<Vec<String>> {
    let mut paths = bucket.list(FOLDER).await?;
    paths.retain(|it| it.starts_with(PREFIX) && *it != path_of(keys.own_id()));
    Ok(paths)
}

async fn remove_all(paths: Vec<String>, bucket: &dyn Bucket) -> Result<()> {
    let remove = |path: String| async move { bucket.remove(&path).await };
    let removals = stream::iter(paths).map(remove).buffered(DELETIONS_MAX);
    removals.try_collect().await
}

impl Directory for KeyDirectory {
    fn lists(&self, key: KeyId) -> BoxFuture<'static, bool> {
        self.newcomer.notify_one();
        let link = self.link.upgrade();
        Box::pin(async move {
            let Some(link) = link else {
                return false;
            };
            let path = path_of(key);
            let leader_knows = async {
                let leader = link.leader_address()?;
                // On these threads, whichever they are.
                let peers = link.store_instance.peers.with_own_connections();
                let call = peers.post(&leader, PATH).timeout(LEADER_TIMEOUT);
                call.body(key.as_bytes().to_vec())
                    .send()
                    .await
                    .ok()?
                    .json()
                    .await
                    .ok()
            };
            tokio::select! {
                biased;
                Some(true) = leader_knows => true,
                Ok(Ok(true)) = timeout(BUCKET_TIMEOUT, link.context.bucket.has_path(&path)) => true,
                else => false,
            }
        })
    }

    fn is_open_to_readers(&self, path: &str) -> bool {
        path == peers::PATH
    }
}

/// Tells a peer whether this node has found a key listed.
pub fn key_routes(keys: Arc<NodeKeys>) -> Router {
    let knows =
        async move |key: Bytes| axum::Json(KeyId::from_slice(&key).is_ok_and(|it| keys.knows(it)));
    Router::new().route(PATH, post(knows))
}
