//! Tells a later recovery that an upload was given up. It needs no leader, whose absence is the usual
//! reason for giving up.

use std::time::Duration;

use stratum_model::ObjectName;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::handle::Catalog;
use crate::{env::within, rebuild::Markers};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
/// Before each attempt, in seconds.
const PAUSES: [u64; 7] = [0, 1, 2, 4, 8, 16, 32];
/// A node that is shutting down waits for this too.
const WAIT_MAX: Duration = Duration::from_secs(2);

impl Catalog {
    /// The caller promises that no request of this `file` that has no id was or will be acknowledged,
    /// neither with this file nor with another. If the bucket is failing too, this goes on in the
    /// background for a minute or two, and then the file is kept by a recovery as any other upload is.
    pub async fn abandon(&self, file: ObjectName) {
        let (bucket, (done, ended)) = (self.link.context.bucket.clone(), oneshot::channel::<()>());
        self.link.context.host.spawn(Box::pin(async move {
            let _until_it_ends = done;
            for pause in PAUSES {
                sleep(Duration::from_secs(pause)).await;
                let write = Markers::write_abandoned(&*bucket, &file);
                if (within(ATTEMPT_TIMEOUT, "marking an upload", write).await).is_ok() {
                    return;
                }
            }
            tracing::warn!(%file, "could not mark an upload as abandoned");
        }));
        timeout(WAIT_MAX, ended).await.ok();
    }
}
