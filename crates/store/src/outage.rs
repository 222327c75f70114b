//! Remembers that the bucket is down, so that only the first reads wait out their retries.
//!
//! 1. A read has used up its retries, and no other was answered meanwhile. That may be the fault of
//!    one object, so the bucket is asked about a name that it does not have. So it is if the catalog has
//!    long found it silent.
//! 2. If it gives no answer to that either, there is an outage. Each read then gets one attempt.
//! 3. The outage ends with the first answer, to a read or to that question, which is asked again and again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use object_store::{Error::NotFound, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::retry::within;

const ABSENT_PATH: &str = "probe/absent";
const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// A bucket that has come back slow must not stay down for want of patience.
const PROBE_TIMEOUT_FACTOR_MAX: u32 = 8;

#[derive(Default)]
pub(crate) struct Outage {
    is_on: Arc<AtomicBool>,
    answers: AtomicU64,
    probing: Mutex<Option<AbortOnDropHandle<()>>>,
}

impl Outage {
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// How many reads the bucket has answered.
    pub fn answers(&self) -> u64 {
        self.answers.load(Relaxed)
    }

    pub fn note_answer(&self) {
        self.answers.fetch_add(1, Relaxed);
        self.is_on.store(false, Relaxed);
    }

    /// Finds out, in a task of its own, whether there is one and when it ends.
    pub fn suspect(&self, bucket: Arc<dyn ObjectStore>, timeout: Duration) {
        if self.is_on() {
            return;
        }
        let is_on = self.is_on.clone();
        let probe = async move {
            let (path, mut factor) = (ABSENT_PATH.into(), 1);
            loop {
                let reply = within(timeout * factor, bucket.head(&path)).await;
                let is_answer = matches!(reply, Ok(Ok(_) | Err(NotFound { .. })));
                if is_answer || factor > 1 && !is_on.load(Relaxed) {
                    return is_on.store(false, Relaxed);
                }
                is_on.store(true, Relaxed);
                factor = PROBE_TIMEOUT_FACTOR_MAX.min(2 * factor);
                tokio::time::sleep(PROBE_PAUSE).await;
            }
        };
        let mut probing = self.probing.lock();
        if probing.as_ref().is_none_or(|it| it.is_finished()) {
            *probing = Some(AbortOnDropHandle::new(tokio::spawn(probe)));
        }
    }
}
