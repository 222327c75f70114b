//! Keeps a disk of `data/` that hangs, as a network mount may, from taking the runtime's threads.
//!
//! A request to the folder waits for a look at that disk, on a thread that may block. Elections and
//! `/ready` cannot wait, so they may go by the look before.

use std::{
    io,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tokio::sync::Semaphore;

/// So many looks hang with the disk, at most, and one more for those who cannot wait.
const LOOKS_MAX: usize = 16;
/// A sound disk answers well within this.
const GLANCE: Duration = Duration::from_millis(50);
/// A disk that takes longer counts as hung.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(crate) struct Looks {
    turns: Arc<Semaphore>,
    latest: Arc<(Mutex<Latest>, Condvar)>,
}

#[derive(Debug, Default)]
struct Latest {
    under_way_since: Option<Instant>,
    fault: Option<String>,
}

impl Default for Looks {
    fn default() -> Self {
        Self {
            turns: Arc::new(Semaphore::new(LOOKS_MAX)),
            latest: Arc::default(),
        }
    }
}

impl Looks {
    pub async fn wait_for(
        &self,
        look: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let turn = self.turns.clone().acquire_owned().await;
        let look = move || {
            let _turn = turn;
            look()
        };
        tokio::task::spawn_blocking(look).await?
    }

    /// The outcome of `look` if that comes at once, and otherwise of the last one that ended.
    pub fn glance(&self, look: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
        let mut latest = self.latest.0.lock();
        match latest.under_way_since {
            Some(since) if since.elapsed() > SILENCE_MAX => return Err(silence()),
            Some(_) => {}
            None => {
                let shared = self.latest.clone();
                thread::Builder::new().spawn(move || {
                    let fault = look().err().map(|it| it.to_string());
                    *shared.0.lock() = Latest {
                        under_way_since: None,
                        fault,
                    };
                    shared.1.notify_all();
                })?;
                latest.under_way_since = Some(Instant::now());
                self.latest.1.wait_for(&mut latest, GLANCE);
            }
        }
        (latest.fault.clone()).map_or(Ok(()), |it| Err(io::Error::other(it)))
    }
}

pub(crate) fn silence() -> io::Error {
    io::Error::other("the disk of this store's data/ does not answer: does its mount hang?")
}

#[cfg(test)]
mod tests {
    use nix::{sys::stat::Mode, unistd::mkfifo};
    use object_store::ObjectStoreExt;
    use tokio::{runtime, time::timeout};

    use super::*;
    use crate::Store;

    #[test]
    fn a_disk_that_hangs_holds_up_only_the_requests_to_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let mut runtime = runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().build().unwrap();
        runtime.block_on(async {
            let store = Store::open(dir.path().to_str().unwrap()).unwrap();
            // A look reads the note, and nobody writes to this pipe.
            mkfifo(&dir.path().join("data.elsewhere"), Mode::S_IRWXU).unwrap();
            let (raw, path) = (store.raw(), "cluster/x".into());
            assert!(timeout(GLANCE, raw.put(&path, "".into())).await.is_err());
            store.check_in_place().unwrap();

            let looks = &store.bucket.backend.folder.as_ref().unwrap().looks;
            looks.latest.0.lock().under_way_since = Some(Instant::now() - SILENCE_MAX * 2);
            let refusal = store.check_in_place().unwrap_err().to_string();
            assert!(refusal.contains("does its mount hang?"), "{refusal}");
        });
        runtime.shutdown_background();
    }
}
