//! Tells a peer that is paused or cut off from one that is only slow to reply.
//!
//! Such a peer keeps its connections open, so only asking tells. However many calls wait for a peer, it
//! has one *prober*, and a waiting call is not woken while the probes are answered. The prober has
//! connections of its own, and runs on threads that queries cannot fill. It counts silence in ticks, so
//! the time in which this node got no processor is not held against the peer.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use futures::future::{Fuse, FusedFuture, FutureExt};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::watch, time::sleep};

/// No route serves it. Any reply, which is a 404, shows that the peer is running.
pub const PROBE_PATH: &str = "/peer/alive";
const TICK: Duration = Duration::from_millis(50);
/// A peer is probed once it has been quiet for so long. Its silence counts from then on.
const QUIET: Duration = TICK.saturating_mul(2);

/// The probers of the peers that some call is waiting for.
pub(crate) struct Probers {
    /// That on which this was made.
    runtime: Option<Handle>,
    /// For how long each peer has not been heard.
    unheard: Mutex<HashMap<String, watch::Sender<Duration>>>,
}

impl Probers {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            runtime: Handle::try_current().ok(),
            unheard: Mutex::default(),
        })
    }

    /// Ends once `peer` has answered nothing for the `patience`. A `probe` tells whether it was answered.
    pub async fn until_silent<F: Future<Output = bool> + Send + 'static>(
        self: &Arc<Self>,
        peer: &str,
        patience: Duration,
        probe: impl Fn() -> F + Send + 'static,
    ) {
        let begin = || {
            let runtime = self.runtime.clone().unwrap_or_else(Handle::current);
            runtime.spawn(self.clone().keep_probing(peer.to_owned(), probe));
            watch::Sender::default()
        };
        let mut unheard = (self.unheard.lock().entry(peer.to_owned()))
            .or_insert_with(begin)
            .subscribe();
        unheard.wait_for(|it| *it > QUIET + patience).await.ok();
    }

    pub fn note_reply(&self, peer: &str) {
        if let Some(unheard) = self.unheard.lock().get(peer) {
            unheard.send_if_modified(|it| {
                *it = Duration::ZERO;
                false
            });
        }
    }

    async fn keep_probing<F: Future<Output = bool>>(
        self: Arc<Self>,
        peer: String,
        probe: impl Fn() -> F,
    ) {
        let (mut probing, mut tick) = (pin!(Fuse::terminated()), pin!(sleep(TICK)));
        loop {
            tokio::select! {
                biased;
                is_answered = &mut probing => if is_answered {
                    self.note_reply(&peer);
                },
                () = &mut tick => match self.count_tick(&peer) {
                    None => return,
                    Some(unheard) => {
                        tick.set(sleep(TICK));
                        if unheard >= QUIET && probing.is_terminated() {
                            probing.set(probe().fuse());
                        }
                    }
                },
            }
        }
    }

    /// Returns for how long the peer has not been heard, or forgets it if no call waits any longer.
    fn count_tick(&self, peer: &str) -> Option<Duration> {
        let mut by_peer = self.unheard.lock();
        let unheard = by_peer.get(peer)?;
        if unheard.is_closed() {
            by_peer.remove(peer);
            return None;
        }
        unheard.send_if_modified(|it| {
            *it += TICK;
            *it > QUIET + TICK
        });
        Some(*unheard.borrow())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::{pending, poll_fn},
        sync::atomic::{AtomicU32, Ordering::Relaxed},
    };

    use futures::future::join_all;
    use tokio::time::{Instant, advance, timeout};

    use super::*;

    const PATIENCE: Duration = Duration::from_millis(375);
    const MINUTE: Duration = Duration::from_mins(1);

    #[tokio::test(start_paused = true)]
    async fn a_thousand_waiting_calls_share_one_prober_and_are_never_woken() {
        let (probers, [probes, polls]) = (Probers::new(), <[Arc<AtomicU32>; 2]>::default());
        let wait = |_| {
            let (probers, probes, polls) = (probers.clone(), probes.clone(), polls.clone());
            let probe = move || {
                probes.fetch_add(1, Relaxed);
                async { true }
            };
            tokio::spawn(async move {
                let mut silent = pin!(probers.until_silent("peer", PATIENCE, probe));
                let counted = poll_fn(|context| {
                    polls.fetch_add(1, Relaxed);
                    silent.as_mut().poll(context)
                });
                timeout(MINUTE, counted).await.is_ok()
            })
        };
        let outcomes = join_all((0..1000).map(wait)).await;
        assert!(outcomes.into_iter().all(|gave_up| !gave_up.unwrap()));
        assert_eq!(polls.load(Relaxed), 2000, "to begin, and to time out");
        sleep(MINUTE).await;
        assert!((580..=600).contains(&probes.load(Relaxed)), "{probes:?}");
        assert!(probers.unheard.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_silent_if_its_probes_hang_or_fail_and_no_call_is_answered() {
        for hangs in [true, false] {
            let (probers, began) = (Probers::new(), Instant::now());
            let probe = move || async move { hangs && pending().await };
            let replies = async {
                for _ in 0..100 {
                    sleep(PATIENCE / 2).await;
                    probers.note_reply("peer");
                }
                began.elapsed()
            };
            let silent = async {
                probers.until_silent("peer", PATIENCE, probe).await;
                began.elapsed()
            };
            let (silent_at, last_reply) = tokio::join!(silent, replies);
            let silence = silent_at.saturating_sub(last_reply);
            assert!((PATIENCE..=PATIENCE + QUIET + TICK).contains(&silence));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_seldom_runs_does_not_blame_its_peer() {
        let probe = || async {
            for _ in 0..3 {
                sleep(Duration::from_millis(1)).await;
            }
            true
        };
        let starve = async {
            for _ in 0..1000 {
                advance(MINUTE).await;
            }
        };
        let probers = Probers::new();
        tokio::select! {
            () = probers.until_silent("peer", PATIENCE, probe) => panic!("it was blamed"),
            () = starve => {}
        }
    }
}
