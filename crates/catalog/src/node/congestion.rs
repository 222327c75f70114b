//! Makes a node send fewer ids while the registrars cannot keep up, and not more.
//!
//! A call that is refused comes again with all its ids. If every waiting batch did so several times a second,
//! receiving them would be most of a registrar's work. So a tenant's large calls take turns in a *congestion
//! window* of bytes, as TCP's segments do. A failure halves it, a success widens it, and one call always fits.

use std::{sync::Arc, time::Duration};

use stratum_dedup::Ids;
use stratum_model::Tenant;
use tokio::{sync::Mutex, time::sleep};

use super::link::Link;
use crate::{env::within, error::Result, watched::Watched};

/// About 3,000 ids. A smaller call waits for no other.
const BYTES_MIN: usize = 64 << 10;
/// What a node then sends, if each call is refused at once.
const REFUSED_BYTES_PER_SECOND: f64 = 2e6;
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Its caller then sees whether it still wants to.
const WAIT_MAX: Duration = Duration::from_secs(5);

/// It is forgotten whenever no call uses it or waits for it.
#[derive(Default)]
pub struct Window {
    turn: Mutex<()>,
    bytes: Watched<Bytes>,
}

#[derive(Default)]
struct Bytes {
    in_flight: usize,
    /// `None` until a call has failed.
    limit: Option<usize>,
}

struct InFlight(Arc<Window>, usize);

impl Drop for InFlight {
    fn drop(&mut self) {
        self.0.bytes.update(|it| it.in_flight -= self.1);
    }
}

impl Link {
    /// Makes a `call` that carries these `ids`, once they fit in the window.
    pub async fn send_ids<T>(
        &self,
        tenant: &Tenant,
        ids: &Ids,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        match ids.memory_bytes() {
            ..BYTES_MIN => call.await,
            bytes => {
                self.id_windows
                    .join(tenant)
                    .send(bytes, call, || self.is_out_of_touch())
                    .await
            }
        }
    }
}

impl Window {
    async fn send<T>(
        self: Arc<Self>,
        bytes: usize,
        call: impl Future<Output = Result<T>>,
        lacks_leader: impl Fn() -> bool,
    ) -> Result<T> {
        let enter = async {
            let _turn = self.turn.lock().await;
            let fits = |it: &Bytes| {
                it.in_flight == 0 || it.limit.is_none_or(|limit| it.in_flight + bytes <= limit)
            };
            self.bytes
                .wait(|it| fits(it).then(|| it.in_flight += bytes))
                .await;
            Ok(InFlight(self.clone(), bytes))
        };
        let _in_flight = within(WAIT_MAX, "waiting for the registrars", enter).await?;
        let result = call.await;
        self.bytes.update(|it| {
            it.limit = match result {
                Ok(_) => it.limit.map(|limit| limit.saturating_add(bytes / 2)),
                Err(_) => Some(it.in_flight / 2),
            }
        });
        // A new leader is to be called at once.
        if result.is_err() && !lacks_leader() {
            sleep(Duration::from_secs_f64(bytes as f64 / REFUSED_BYTES_PER_SECOND).min(PAUSE_MAX))
                .await;
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::{sync::Semaphore, time::timeout};

    use super::*;
    use crate::CatalogError;

    /// Fifty batches keep calling a registrar that has `room` for so many calls, each of a second. Returns how many
    /// were sent in a minute, and how many answered.
    async fn storm(room: usize) -> (u32, u32) {
        let (window, room) = (Arc::new(Window::default()), Semaphore::new(room));
        let (sent, answered) = (Cell::new(0), Cell::new(0));
        let call = async || {
            sent.update(|it| it + 1);
            let _admitted = room.try_acquire().map_err(CatalogError::unavailable)?;
            sleep(Duration::from_secs(1)).await;
            answered.update(|it| it + 1);
            Ok(())
        };
        let batch = async |_| loop {
            window.clone().send(1 << 20, call(), || false).await.ok();
            sleep(Duration::from_millis(80)).await;
        };
        timeout(Duration::from_mins(1), join_all((0..50).map(batch)))
            .await
            .ok();
        (sent.get(), answered.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_registrar_is_kept_busy_and_is_sent_little_more() {
        assert!(storm(0).await.0 < 130);
        let (sent, answered) = storm(8).await;
        assert!(
            answered > 60 * 8 * 2 / 3 && sent < answered * 3 / 2,
            "{answered} of {sent}"
        );
    }
}
