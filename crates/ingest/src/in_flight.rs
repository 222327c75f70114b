//! Keeps a node whose flushes are slow from taking on more than it will finish in time.
//!
//! When the bucket or the catalog is what limits writes, the memory for writes is no guard. It holds half a
//! minute of them, so senders give up and send again what is then stored after all, and that only adds to the load.
//! So once a tenant's flushes are slow, it may have only as many rows in flight as were finished in the
//! last few seconds. By Little's law those are then the wait for an ack.

use std::{collections::HashMap, time::Duration};

use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::time::Instant;

/// A flush that takes this long is slow. An SDK gives up after 10 s.
const WAIT_TARGET: Duration = Duration::from_secs(4);
/// How long the limit outlasts a slow flush. Without it, all who were refused would get in at once.
const SLOW_SPELL: Duration = Duration::from_secs(20);
/// So many may always be in flight, and show when flushes are quick again.
const ROWS_MIN: usize = 200_000;

#[derive(Default)]
pub(crate) struct InFlight(Mutex<HashMap<Tenant, Flushes>>);

struct Flushes {
    /// When each began and its rows, oldest first.
    running: Vec<(Instant, usize)>,
    /// A sum that decays over [`WAIT_TARGET`], and when it was last added to.
    finished_rows: (f64, Instant),
    last_slow: Option<Instant>,
}

impl InFlight {
    /// Counts a `flush` of so many `rows`, which must be run to its end.
    pub async fn track(&self, tenant: &Tenant, rows: usize, flush: impl Future<Output = ()>) {
        let own = (Instant::now(), rows);
        self.with(tenant, |it| it.running.push(own));
        flush.await;
        self.with(tenant, |it| {
            let place = it.running.iter().position(|it| *it == own);
            it.running.remove(place.expect("it was pushed"));
            it.finished_rows = (it.finished_rows() + rows as f64, Instant::now());
            if own.0.elapsed() >= WAIT_TARGET {
                it.last_slow = Some(Instant::now());
            }
        });
    }

    pub fn is_full(&self, tenant: &Tenant) -> bool {
        self.with(tenant, |it| {
            let is_slow = it
                .running
                .first()
                .is_some_and(|it| it.0.elapsed() >= WAIT_TARGET)
                || it.last_slow.is_some_and(|it| it.elapsed() < SLOW_SPELL);
            let rows = || it.running.iter().map(|it| it.1).sum::<usize>();
            is_slow && rows() > ROWS_MIN.max(it.finished_rows() as usize)
        })
    }

    fn with<T>(&self, tenant: &Tenant, visit: impl FnOnce(&mut Flushes) -> T) -> T {
        visit(
            self.0
                .lock()
                .entry(tenant.clone())
                .or_insert_with(|| Flushes {
                    running: Vec::new(),
                    finished_rows: (0.0, Instant::now()),
                    last_slow: None,
                }),
        )
    }
}

impl Flushes {
    fn finished_rows(&self) -> f64 {
        let (rows, at) = self.finished_rows;
        rows * (-at.elapsed().div_duration_f64(WAIT_TARGET)).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{task::JoinSet, time::sleep};

    use super::*;

    /// Offers ten batches a second for two minutes, to a leader that takes so long over each. Returns how many
    /// of the second minute's were admitted, and their longest wait in seconds.
    async fn play(commit_millis: u64) -> (usize, u64) {
        let (shared, mut flushes) = (
            Arc::new((InFlight::default(), tokio::sync::Mutex::new(()))),
            JoinSet::new(),
        );
        for batch in 0..1200 {
            if !shared.0.is_full(&Tenant::default()) {
                let (shared, began) = (shared.clone(), Instant::now());
                flushes.spawn(async move {
                    let commit = async {
                        let _turn = shared.1.lock().await;
                        sleep(Duration::from_millis(commit_millis)).await;
                    };
                    shared.0.track(&Tenant::default(), 50_000, commit).await;
                    (batch >= 600).then(|| began.elapsed().as_secs())
                });
            }
            sleep(Duration::from_millis(100)).await;
        }
        let waits = Vec::from_iter(flushes.join_all().await.into_iter().flatten());
        (waits.len(), waits.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_leader_is_kept_busy_and_no_sender_waits_long() {
        assert_eq!(play(90).await, (600, 0));
        let (admitted, longest) = play(300).await;
        assert!(
            (190..=210).contains(&admitted) && longest <= 8,
            "{admitted}, {longest} s"
        );
    }
}
