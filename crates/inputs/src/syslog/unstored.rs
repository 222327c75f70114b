//! Writes that a stopping node could not store, as when the last leader has gone before it.
//!
//! 1. The node masks each, and puts it into the bucket, which needs no leader, as `cluster/syslog/<its idempotency key>`.
//! 2. Any node that takes syslog stores it under that key, and then deletes it. So do other ingesters while a
//!    purge waits, since none is erased while the folder has any of its tenant.
//!
//! If the bucket does not take it either, it goes into the `spool`, and from there to step 1: before the node
//! ends, or after its next start.
//!
//! So it is stored once, even if the first node's last try was committed, or several nodes find it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, path::Path};
use prost::Message;
use stratum_store::StoreFolder;
use tokio::{
    select,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{
    Author, Frame, RETRY_PAUSE, Syslog,
    masked::{self, Masked},
};

const FOLDER: &str = StoreFolder::Syslog.name();
const SWEEP_PERIOD: Duration = Duration::from_secs(30);
const PURGE_POLL_PERIOD: Duration = Duration::from_secs(2);
/// Each takes the memory of a busy connection.
const WRITES_AT_ONCE: usize = 16;
const BUCKET_TIMEOUT: Duration = Duration::from_secs(20);
/// Once a write has not been left in the bucket in so long, all go to the spool, so that reading goes on before
/// the cut-off.
const LEAVING_TIME: Duration = Duration::from_secs(1);

#[derive(Message)]
struct Unstored {
    /// The JSON of its tenant and of the services that it may write, which another node's key may not have. The leader
    /// reads it too (`stratum_catalog::tenant_of_left_syslog`).
    #[prost(string, tag = "1")]
    author: String,
    #[prost(message, repeated, tag = "2")]
    frames: Vec<UnstoredFrame>,
    /// The author's key had ended. So it waits for a node that has a good one of the same tenant, whose services count.
    #[prost(bool, tag = "3")]
    needs_key: bool,
}

#[derive(Message)]
struct UnstoredFrame {
    #[prost(bytes = "bytes", tag = "1")]
    text: Bytes,
    #[prost(bytes = "vec", optional, tag = "2")]
    start_of_message: Option<Vec<u8>>,
    #[prost(bool, tag = "3")]
    is_truncated: bool,
    #[prost(message, optional, tag = "4")]
    masked: Option<Masked>,
}

fn encode(author: &Author, needs_key: bool, frames: &[Frame]) -> Vec<u8> {
    let frames = frames.iter().map(|it| UnstoredFrame {
        text: it.text.clone(),
        start_of_message: it.start_of_message.as_deref().map(Vec::from),
        is_truncated: it.is_truncated,
        masked: it.masked.as_deref().cloned(),
    });
    let unstored = Unstored {
        author: serde_json::to_string(author).expect("it is made of texts"),
        frames: frames.collect(),
        needs_key,
    };
    let bytes = unstored.encode_to_vec();
    debug_assert_eq!(
        stratum_catalog::tenant_of_left_syslog(&bytes).as_ref(),
        Some(&author.0)
    );
    bytes
}

fn decode(bytes: Bytes) -> Option<(Author, bool, Arc<[Frame]>)> {
    let unstored = Unstored::decode(bytes).ok()?;
    let frames = unstored.frames.into_iter().map(|it| Frame {
        text: it.text,
        start_of_message: it.start_of_message.map(Arc::from),
        is_truncated: it.is_truncated,
        masked: it.masked.map(Arc::new),
    });
    let author = serde_json::from_str(&unstored.author).ok()?;
    Some((author, unstored.needs_key, frames.collect()))
}

impl Syslog {
    /// Ends once the bucket or the spool has them.
    pub(super) async fn leave(&self, frames: &[Frame], key: &str) {
        let needs_key = self.identify().await.is_err();
        let author = self.last_author.lock().clone();
        let mut author = author.expect("the key was good before the port was opened");
        let (mut frames, ingester) = (frames.to_vec(), self.node.ingester().ok());
        if let Some(mut mask) = ingester.and_then(|it| it.last_mask(&author.0).ok()?) {
            masked::mask(&mut mask, &mut frames, &mut author.1);
        }
        let bytes = Bytes::from(encode(&author, needs_key, &frames));
        let in_bucket = async {
            while self.put(key, bytes.clone()).await.is_none() {
                sleep(RETRY_PAUSE).await;
            }
        };
        let in_spool = async {
            let spool = self.spool.clone()?;
            timeout(LEAVING_TIME, self.bucket_is_away.cancelled())
                .await
                .ok();
            self.bucket_is_away.cancel();
            let (key, bytes) = (key.to_owned(), bytes.clone());
            let kept = spawn_blocking(move || spool.keep(&key, &bytes))
                .await
                .ok()?;
            kept.inspect_err(|error| tracing::warn!(%error, "cannot leave syslog in --cache-dir"))
                .ok()
        };
        select! {
            () = in_bucket => {}
            Some(()) = in_spool => {}
        }
    }

    /// Moves its writes into the bucket. Returns whether none is left.
    pub(super) async fn empty_spool(&self) -> bool {
        let Some(spool) = self.spool.clone() else {
            return true;
        };
        let files = match spawn_blocking(move || spool.files()).await {
            Ok(Ok(files)) => files,
            Ok(Err(error)) => {
                tracing::warn!(%error, "cannot read the syslog that a node left in --cache-dir");
                return false;
            }
            Err(_) => return false,
        };
        let upload = |file: std::path::PathBuf| async move {
            let bytes = tokio::fs::read(&file).await.ok()?;
            let put = self.put(file.file_name()?.to_str()?, bytes.into());
            timeout(BUCKET_TIMEOUT, put).await.ok()??;
            tokio::fs::remove_file(file).await.ok()
        };
        let uploads = stream::iter(files).map(upload);
        let failures = (uploads.buffer_unordered(WRITES_AT_ONCE))
            .filter(|it| std::future::ready(it.is_none()));
        failures.count().await == 0
    }

    /// One attempt.
    async fn put(&self, key: &str, bytes: Bytes) -> Option<()> {
        let (objects, path) = (
            self.node.library().ok()?.objects(),
            format!("{FOLDER}/{key}"),
        );
        objects.put(&path.into(), bytes.into()).await.ok().map(drop)
    }

    /// It never ends.
    pub(super) async fn store_what_others_left(&self) {
        loop {
            self.empty_spool().await;
            self.sweep().await;
            sleep(SWEEP_PERIOD).await;
        }
    }

    /// For an ingester that takes no syslog. It never ends, and asks the bucket nothing unless a purge waits.
    pub async fn store_what_holds_up_purges(self) {
        loop {
            let is_any_waiting = self.node.catalog().is_ok_and(|it| it.is_erasure_due());
            if is_any_waiting {
                self.sweep().await;
            }
            sleep(if is_any_waiting {
                SWEEP_PERIOD
            } else {
                PURGE_POLL_PERIOD
            })
            .await;
        }
    }

    /// Whatever fails is left for the next.
    pub(super) async fn sweep(&self) -> Option<()> {
        let (objects, folder) = (self.node.library().ok()?.objects(), Path::from(FOLDER));
        let list = objects.list(Some(&folder)).try_collect::<Vec<ObjectMeta>>();
        let mut left = timeout(BUCKET_TIMEOUT, list).await.ok()?.ok()?;
        left.sort_by_key(|it| it.last_modified);
        let store = |it: ObjectMeta| async move {
            self.store_from(objects, &it.location).await;
        };
        (stream::iter(left).for_each_concurrent(WRITES_AT_ONCE, store)).await;
        Some(())
    }

    async fn store_from(&self, objects: &dyn ObjectStore, path: &Path) -> Option<()> {
        let get = async { objects.get(path).await?.bytes().await };
        let Some((mut author, needs_key, frames)) =
            decode(timeout(BUCKET_TIMEOUT, get).await.ok()?.ok()?)
        else {
            tracing::warn!(%path, "cannot read the syslog that a node left in the bucket");
            return None;
        };
        if needs_key {
            let own = self.identify().await.ok();
            author.1 = own.filter(|it| it.tenant == author.0)?.services;
        }
        let author = Some(&author);
        let write =
            |part, key: String| async move { self.store_in_one_write(part, &key, author).await };
        super::store_by_halves(frames, path.filename()?, write).await;
        timeout(BUCKET_TIMEOUT, objects.delete(path))
            .await
            .ok()?
            .ok()
    }
}
