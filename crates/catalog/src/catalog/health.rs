//! What a node's other parts learn of its health, and how they give cause to look into it.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::handle::Catalog;
use crate::{
    error::{CatalogError, Result},
    node::{Health, is_in_outage},
    protocol::NodeInfo,
};

/// A request that takes this long is cause to look.
const SLOW_REQUEST: Duration = Duration::from_millis(600);
/// A write waits this long for a leader, in all. That outlasts a takeover, and leaves an SDK time to
/// try again.
const LEADERLESS_MAX: Duration = Duration::from_secs(8);
const LOOK_PERIOD: Duration = Duration::from_millis(200);

impl Catalog {
    /// Why load balancers should prefer this node's peers, if they should. A fault that all nodes
    /// share is no such reason.
    pub fn ailment(&self) -> Option<String> {
        if let Err(error) = self.link.context.bucket.check_in_place() {
            return Some(error.to_string());
        }
        let now = self.link.context.host.now();
        self.link.readiness_asked.update(|it| *it = Some(now));
        let ailment = self.link.health.read(Health::ailment);
        ailment.map(|it| it.to_string())
    }

    /// Whether no leader has answered for so long that queries no longer wait for one.
    pub fn is_in_outage(&self) -> bool {
        is_in_outage(&self.link)
    }

    /// Gives up the lead if another node could take it, and goes on as a follower.
    pub fn hand_over(&self) {
        self.link.is_leaving.update(|it| *it = self.link.leads());
    }

    /// Tells that this node has just refused a write for want of processor. Its leader is then
    /// likely to be as busy, and is not deposed for being slow to answer.
    pub fn note_overload(&self) {
        let now = self.link.context.host.now();
        self.link.overloaded.update(|it| *it = Some(now));
    }

    /// Fails while a write is known to be hopeless.
    pub fn check_writable(&self) -> Result<()> {
        let still_commits = || self.latest().is_ok_and(|it| it.heartbeat.still_commits);
        if self.link.is_read_only() && !still_commits() {
            return Err(CatalogError::unavailable(match self.link.is_refused() {
                true => "the bucket refuses the leader's writes, as it would at its quota",
                false => "the bucket fails the leader's writes, or takes too long over them",
            }));
        }
        let obstacle = self.link.health.read(Health::obstacle_to_writes);
        obstacle.map_or(Ok(()), |it| Err(CatalogError::Unavailable(it)))
    }

    /// To be raced against a write. Ends once that is known to be hopeless.
    pub async fn until_unwritable(&self) -> CatalogError {
        let without_leader = async {
            let mut leaderless = Duration::ZERO;
            sleep(SLOW_REQUEST).await;
            while leaderless < LEADERLESS_MAX {
                // A slow bucket is no reason to give up a write that has begun.
                if self.link.is_refused() {
                    self.check_writable()?;
                }
                sleep(LOOK_PERIOD).await;
                leaderless += LOOK_PERIOD * u32::from(self.link.is_out_of_touch());
            }
            self.link.check_unobstructed()
        };
        tokio::select! {
            biased;
            obstacle = self.until(false, Health::obstacle_to_writes) => CatalogError::Unavailable(obstacle),
            cause = without_leader => cause.err().unwrap_or(CatalogError::unavailable("no leader answers")),
        }
    }

    /// To be raced against a query. Ends once a peer that `fits` is known to be better off than
    /// this node, which may be at once. Only if the query `is_timed` is its slowness cause to look.
    pub async fn until_peer_is_healthier(
        &self,
        is_timed: bool,
        fits: impl Fn(&NodeInfo) -> bool,
    ) -> NodeInfo {
        let pick = |health: &Health| {
            let peers: Vec<_> = health
                .better_peers()
                .iter()
                .filter(|peer| fits(peer))
                .collect();
            let random = self.link.context.host.random() as usize;
            Some(peers[random.checked_rem(peers.len())?].clone())
        };
        match self.link.health.read(pick) {
            Some(peer) => peer,
            None if is_timed => self.until(true, pick).await,
            None => self.link.health.wait(|health| pick(health)).await,
        }
    }

    async fn until<T>(&self, is_large: bool, verdict: impl Fn(&Health) -> Option<T>) -> T {
        sleep(SLOW_REQUEST).await;
        loop {
            self.link.timer.raise_doubt(is_large);
            let verdict = self.link.health.wait(|health| verdict(health));
            if let Ok(verdict) = timeout(SLOW_REQUEST, verdict).await {
                return verdict;
            }
        }
    }
}
