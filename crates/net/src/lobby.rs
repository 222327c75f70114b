//! The places for connections that hold buffers before they have shown a credential.
//!
//! Honest clients can come all at once, as after a restart, but each needs its place only for a few
//! round trips. So a newcomer waits for one, while its bytes stay in the kernel. If nobody inside shows
//! a credential in that many, or no place comes free for much longer, the others are a flood: it evicts
//! the oldest, and for a while no newcomer waits.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use crate::{
    eviction::{EVICTION_PAUSE, Evictable},
    standing::Standing,
};

/// How long a newcomer waits, and how long a connection may keep its place from one.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long it waits while nobody shows a credential: two round trips across the world. It is counted
/// in [`EVICTION_PAUSE`]s, which grow longer on a node that is too busy to read those inside.
const FRUITLESS_PAUSES_MAX: u32 = 8;
/// A flood is over once no connection has had to go before its time for so long.
const FLOOD_MEMORY: Duration = Duration::from_secs(10);

pub struct Lobby {
    places: Semaphore,
    inside: Evictable,
    /// How many have left by showing a credential.
    authenticated: AtomicU64,
    flooded_at: Mutex<Option<Instant>>,
}

pub struct Place<'l> {
    lobby: &'l Lobby,
    standing: &'l Standing,
    _permit: Option<SemaphorePermit<'l>>,
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        Self {
            places: Semaphore::new(places),
            inside: Evictable::default(),
            authenticated: AtomicU64::default(),
            flooded_at: Mutex::default(),
        }
    }

    pub async fn enter<'l>(&'l self, standing: &'l Standing) -> Place<'l> {
        let (arrived, mut in_line) = (Instant::now(), pin!(self.places.acquire()));
        let mut permit = self.places.try_acquire().ok();
        let mut fruitless_pauses = 0;
        while permit.is_none() {
            let has_waited =
                fruitless_pauses >= FRUITLESS_PAUSES_MAX || arrived.elapsed() >= PATIENCE;
            if self.inside.age_max() >= PATIENCE || self.is_flooded(has_waited) {
                self.inside.evict_oldest();
            }
            let before = self.authenticated.load(Relaxed);
            let got = timeout(EVICTION_PAUSE, &mut in_line).await;
            permit = got.ok().and_then(Result::ok);
            fruitless_pauses = match self.authenticated.load(Relaxed) == before {
                true => fruitless_pauses + 1,
                false => 0,
            };
        }
        Place {
            lobby: self,
            standing,
            _permit: permit,
        }
    }

    fn is_flooded(&self, has_waited: bool) -> bool {
        let mut flooded_at = self.flooded_at.lock();
        let is_flooded = has_waited || flooded_at.is_some_and(|it| it.elapsed() < FLOOD_MEMORY);
        *flooded_at = is_flooded.then(Instant::now);
        is_flooded
    }
}

impl Place<'_> {
    /// Keeps the place until this is dropped. It ends if the connection has to go.
    pub async fn eviction(self) {
        self.lobby.inside.eviction().await;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let has_shown = !self.standing.is_anonymous();
        (self.lobby.authenticated).fetch_add(has_shown.into(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// It shows a credential after `stay`. Returns how long it waited, or `None` if it was evicted.
    async fn visit(lobby: &Lobby, stay: Duration) -> Option<Duration> {
        let (arrived, standing) = (Instant::now(), Standing::default());
        let place = lobby.enter(&standing).await;
        let waited = arrived.elapsed();
        let mut eviction = pin!(place.eviction());
        timeout(stay, &mut eviction).await.err()?;
        standing.authenticate();
        Some(waited)
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_of_honest_clients_all_get_in() {
        let lobby = Lobby::new(10);
        let storm = (0..80).map(|_| visit(&lobby, Duration::from_millis(300)));
        assert!(join_all(storm).await.iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_clients_are_no_flood_while_others_show_their_credentials() {
        let lobby = Lobby::new(10);
        let stay = |at: u64| Duration::from_millis(if at < 8 { 2500 } else { 600 });
        let storm = (0..16).map(|at| visit(&lobby, stay(at)));
        assert!(join_all(storm).await.iter().all(Option::is_some));
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_not_taken_for_a_storm_because_its_connections_come_and_go() {
        let lobby = Lobby::new(10);
        let squat = async |_| {
            let standing = Standing::default();
            let place = lobby.enter(&standing).await;
            timeout(Duration::from_millis(250), place.eviction()).await
        };
        let honest = async {
            sleep(Duration::from_millis(100)).await;
            visit(&lobby, Duration::from_millis(50)).await
        };
        let (_, waited) = tokio::join!(join_all((0..100).map(squat)), honest);
        assert!(waited.is_some_and(|it| it.as_millis() < 1500), "{waited:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_a_flood_that_has_been_noticed() {
        let lobby = Lobby::new(10);
        let squat = async |tick: u64| {
            sleep(Duration::from_millis(50 * tick)).await;
            visit(&lobby, Duration::from_secs(20)).await
        };
        let honest = async {
            sleep(Duration::from_millis(8010)).await;
            visit(&lobby, Duration::from_millis(300)).await
        };
        let (_, waited) = tokio::join!(join_all((0..200).map(squat)), honest);
        assert!(waited.is_some_and(|it| it <= EVICTION_PAUSE), "{waited:?}");
    }

    /// A query's deadline starts only once its request is read, so its answer is late by this wait.
    #[tokio::test(start_paused = true)]
    async fn a_client_that_connects_as_a_flood_begins_waits_under_a_second() {
        let lobby = Lobby::new(10);
        let squatters = (0..20).map(|_| visit(&lobby, Duration::from_secs(20)));
        let honest = async {
            sleep(Duration::from_millis(100)).await;
            visit(&lobby, Duration::from_millis(300)).await
        };
        let (_, waited) = tokio::join!(join_all(squatters), honest);
        let waited = waited.expect("it was evicted");
        assert!(
            waited.as_millis() < 900,
            "it waited for a flood: {waited:?}"
        );
    }
}
