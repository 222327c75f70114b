//! The places for connections that hold buffers before they have shown a credential.
//!
//! Honest clients can come all at once, as after a restart, but each needs its place only for a few
//! round trips. So a newcomer waits for one, while its bytes stay in the kernel. If none comes free,
//! the others are not honest: it evicts the oldest, and for a while no newcomer waits.
//!
//! A flood cannot be told from honest clients sooner than that. But an eighth as many places again are
//! kept for addresses that have hardly any, so that one from a few addresses holds up no other.

use std::{collections::HashMap, net::IpAddr, pin::pin, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use crate::eviction::{EVICTION_PAUSE, Evictable};

/// How long a newcomer waits, and how long a connection may keep its place from one.
const PATIENCE: Duration = Duration::from_secs(3);
/// A flood is over once no connection has had to go before its time for so long.
const FLOOD_MEMORY: Duration = Duration::from_secs(10);
/// As many as a browser opens at once.
const FEW_CONNECTIONS: usize = 6;

pub struct Lobby {
    places: Semaphore,
    reserve: Semaphore,
    /// Those that have a place or wait for one.
    by_address: Mutex<HashMap<Option<IpAddr>, usize>>,
    inside: Evictable,
    flooded_at: Mutex<Option<Instant>>,
}

pub struct Place<'l> {
    lobby: &'l Lobby,
    address: Option<IpAddr>,
    permit: Option<SemaphorePermit<'l>>,
}

impl Lobby {
    pub fn new(places: usize) -> Self {
        Self {
            places: Semaphore::new(places),
            reserve: Semaphore::new(places.div_ceil(8)),
            by_address: Mutex::default(),
            inside: Evictable::default(),
            flooded_at: Mutex::default(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.places.available_permits() == 0
    }

    pub async fn enter(&self, address: Option<IpAddr>) -> Place<'_> {
        let (arrived, mut in_line) = (Instant::now(), pin!(self.places.acquire()));
        let has_few = {
            let mut by_address = self.by_address.lock();
            let own = by_address.entry(address).or_default();
            *own += 1;
            *own <= FEW_CONNECTIONS
        };
        let of_reserve = || self.reserve.try_acquire().ok().filter(|_| has_few);
        let mut place = Place {
            lobby: self,
            address,
            permit: self.places.try_acquire().ok().or_else(of_reserve),
        };
        while place.permit.is_none() {
            if self.inside.age_max() >= PATIENCE || self.is_flooded(arrived) {
                self.inside.evict_oldest();
            }
            let got = timeout(EVICTION_PAUSE, &mut in_line).await;
            place.permit = got.ok().and_then(Result::ok);
        }
        place
    }

    fn is_flooded(&self, waiting_since: Instant) -> bool {
        let mut flooded_at = self.flooded_at.lock();
        let is_flooded = waiting_since.elapsed() >= PATIENCE
            || flooded_at.is_some_and(|it| it.elapsed() < FLOOD_MEMORY);
        *flooded_at = is_flooded.then(Instant::now);
        is_flooded
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut by_address = self.lobby.by_address.lock();
        match by_address.get_mut(&self.address) {
            Some(own) if *own > 1 => *own -= 1,
            _ => drop(by_address.remove(&self.address)),
        }
    }
}

impl Place<'_> {
    /// Keeps the place until this is dropped. It ends if the connection has to go.
    pub async fn eviction(self) {
        self.lobby.inside.eviction().await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// How long it waited, or `None` if it was evicted within `stay`.
    async fn visit(lobby: &Lobby, stay: Duration) -> Option<Duration> {
        visit_from(1, lobby, stay).await
    }

    async fn visit_from(host: u8, lobby: &Lobby, stay: Duration) -> Option<Duration> {
        let arrived = Instant::now();
        let place = lobby.enter(Some([127, 0, 0, host].into())).await;
        let waited = arrived.elapsed();
        timeout(stay, place.eviction()).await.err().map(|_| waited)
    }

    #[tokio::test(start_paused = true)]
    async fn a_storm_of_honest_clients_all_get_in() {
        let lobby = Lobby::new(10);
        let storm = (0..80).map(|_| visit(&lobby, Duration::from_millis(300)));
        assert!(join_all(storm).await.iter().all(Option::is_some));
    }

    /// As over slow links, or if one machine makes all the handshakes.
    #[tokio::test(start_paused = true)]
    async fn a_storm_is_no_flood_though_its_first_credential_takes_a_second() {
        let lobby = Lobby::new(10);
        let storm = (0..25).map(|_| visit(&lobby, Duration::from_secs(1)));
        assert!(join_all(storm).await.iter().all(Option::is_some));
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

    #[tokio::test(start_paused = true)]
    async fn a_flood_holds_up_nobody_at_another_address() {
        let lobby = Lobby::new(10);
        let squatters = (0..20).map(|_| visit(&lobby, Duration::from_secs(20)));
        let honest = async {
            for host in 2..8 {
                sleep(Duration::from_millis(100)).await;
                let waited = visit_from(host, &lobby, Duration::from_millis(300)).await;
                assert_eq!(waited, Some(Duration::ZERO));
            }
        };
        tokio::join!(join_all(squatters), honest);
        assert!(lobby.by_address.lock().is_empty());
    }

    /// It has the flood's address, as behind one proxy. A query's deadline starts only once its request is read, so its answer is late by this wait.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "waited for a flood")]
    async fn known_issue_a_client_that_connects_as_a_flood_begins_waits_past_a_short_timeout() {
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
