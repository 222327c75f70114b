//! Notices that this process has stood still, as when it is paused.
//!
//! That a client has hung up is known only once its connection's task has run. After a stall that task
//! races with the flush, whose reply from the bucket has been waiting too. So the flush lets it go
//! first.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const PERIOD: Duration = Duration::from_millis(100);
/// A timer that is later than this has been held up.
const LATENESS_MAX: Duration = Duration::from_millis(100);
/// For the tasks that a stall has held up.
const HEAD_START: Duration = Duration::from_millis(200);

pub(crate) struct Stalls {
    seen: Arc<Mutex<Seen>>,
    _timer: AbortOnDropHandle<()>,
}

struct Seen {
    running: Instant,
    last_stall_ended: Option<Instant>,
}

impl Seen {
    fn note_running(&mut self) -> Option<Instant> {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.running, now) > PERIOD + LATENESS_MAX {
            self.last_stall_ended = Some(now);
        }
        self.last_stall_ended
    }
}

impl Stalls {
    pub fn watch() -> Self {
        let seen = Arc::new(Mutex::new(Seen {
            running: Instant::now(),
            last_stall_ended: None,
        }));
        let own = seen.clone();
        let timer = tokio::spawn(async move {
            loop {
                sleep(PERIOD).await;
                own.lock().note_running();
            }
        });
        let _timer = AbortOnDropHandle::new(timer);
        Self { seen, _timer }
    }

    /// Returns at once, unless a stall has just ended.
    pub async fn settle(&self) {
        let ended = self.seen.lock().note_running();
        if let Some(ended) = ended {
            sleep_until(ended + HEAD_START).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_stall_delays_a_commit() {
        let stalls = Stalls::watch();
        let delay = async || {
            let began = Instant::now();
            stalls.settle().await;
            began.elapsed()
        };
        sleep(Duration::from_secs(3)).await;
        assert_eq!(delay().await, Duration::ZERO);
        tokio::time::advance(Duration::from_secs(3)).await;
        assert_eq!(delay().await, HEAD_START);
    }
}
