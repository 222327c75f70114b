//! Finds out whether a bucket that has refused writes, as at its quota, takes them again.

use std::{sync::atomic::Ordering::SeqCst, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::{commit_copy::CopyName, context::Context, leadership::Leadership};
use crate::{env::within, error::Result};

/// As large as a write of the metadata DB under load.
const PROBE_BYTES: usize = 64 << 10;
const PROBE_BYTES_MAX: usize = 64 << 20;
pub const PROBE_PERIOD: Duration = Duration::from_millis(1500);
/// As long as a write of the metadata DB may take.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Writes a new object, since a full bucket may still let one be replaced. It is deleted if the
/// bucket allows that.
pub async fn probe(context: &Context) -> Result<()> {
    probe_with(context, PROBE_BYTES).await
}

/// The room without which no node can begin to lead. If the last commit has its copy but is not known
/// to be in the metadata DB, a new leader may have to write both again.
pub async fn needed_to_lead(context: &Context) -> usize {
    let (bucket, known) = (&*context.bucket, context.replica.version());
    let copies = CopyName::list(bucket).await.unwrap_or_default();
    let copy = match copies.last().filter(|it| Some(it.version) > known) {
        Some(copy) => bucket.read(&copy.path()).await.ok().flatten(),
        None => None,
    };
    copy.map_or(0, |(bytes, _)| 2 * bytes.len())
        .clamp(PROBE_BYTES, PROBE_BYTES_MAX)
}

pub async fn probe_with(context: &Context, bytes: usize) -> Result<()> {
    let path = format!("probe/room-{:016x}", context.host.random());
    let (bucket, (tell, told)) = (context.bucket.clone(), tokio::sync::oneshot::channel());
    // In a task of its own, to clean up after a caller that has given up.
    context.host.spawn(Box::pin(async move {
        let write = bucket.write(&path, Bytes::from(vec![0; bytes]));
        let written = within(PROBE_TIMEOUT, "a write", write).await;
        let exists = written.is_ok();
        tell.send(written.map(drop)).ok();
        if exists {
            timeout(PROBE_TIMEOUT, bucket.remove(&path)).await.ok();
        }
    }));
    told.await.map_err(crate::CatalogError::unavailable)?
}

/// Probes overlap, so that neither a slow link nor a lost request holds this up.
pub async fn until_writable(context: &Context, leadership: &Leadership) {
    let mut probes = FuturesUnordered::new();
    loop {
        probes.push(probe(context));
        let mut period = Box::pin(sleep(PROBE_PERIOD));
        loop {
            match tokio::select! {
                biased;
                Some(probed) = probes.next() => probed,
                () = &mut period => break,
            } {
                Ok(()) => return,
                Err(_) if leadership.lacks_room.swap(true, SeqCst) => {}
                Err(error) => {
                    tracing::error!(%error, "the bucket takes no writes: serving only queries until it does")
                }
            }
        }
    }
}
