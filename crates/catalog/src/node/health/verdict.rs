//! What follows from the rounds so far. No I/O, no clocks.

use std::time::Duration;

use super::timer::READ_TIMEOUT;
use crate::protocol::NodeInfo;

/// A node whose read takes no longer has nothing to gain from a peer.
pub const GOOD_READ: Duration = Duration::from_millis(150);
/// A peer is better off if this node's read takes twice as long as its own, and this much more.
const MARGIN: Duration = Duration::from_millis(100);
/// In a row: the bad rounds that make a node unhealthy, and the good ones that make it well.
const ROUNDS: u32 = 2;
/// A node that is only slow is given one more.
const SLOW_ROUNDS: u32 = 3;
/// A change of leader stops acks for a second.
const HANDOVER_ROUNDS: u32 = 5;

/// What a peer said of itself.
pub struct Peer {
    pub node: NodeInfo,
    pub read_time: Option<Duration>,
    pub is_in_touch: bool,
    pub cores: Option<f64>,
}

pub struct Round {
    pub read_time: Option<Duration>,
    pub reaches_bucket: bool,
    pub has_lost_leader: bool,
    /// Whether the lease shows that some other node is leading.
    pub is_lease_renewed: bool,
    /// Whether the lease's holder does not answer, though it goes on renewing and nobody is taking over.
    pub is_holder_out_of_reach: bool,
    /// If it lacks its cores: how many a peer must be able to get, to be better off.
    pub cores_to_beat: Option<f64>,
    /// Whether its own work fills its processor, and so may have made the read slow.
    pub is_busy: bool,
    /// Each that was asked, or `None` if it did not answer.
    pub peers: Vec<Option<Peer>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ailment {
    #[error("this node cannot reach the bucket, though others can")]
    NoBucket,
    #[error("this node reaches the bucket much more slowly than others do")]
    SlowBucket,
    #[error("this node is cut off from the catalog's leader")]
    CutOff,
    #[error("this node gets much less of its processor than others do")]
    Starved,
}

/// The default is a node that is well.
#[derive(Default)]
pub struct Health {
    ailment: Option<Ailment>,
    /// Since the node was last well.
    bad_rounds: u32,
    good_rounds: u32,
    /// In a row, in which the bucket did not answer, whatever it did for others.
    silent_rounds: u32,
    better_peers: Vec<NodeInfo>,
    /// In the last round, while most of its peers were not.
    was_starved: bool,
}

impl Round {
    fn has_more_cores(&self, peer: &Peer) -> bool {
        self.cores_to_beat.is_some() && peer.cores > self.cores_to_beat
    }

    /// Only beside a majority of query nodes that are better off, so that nodes which are all slow all stay.
    fn is_starved(&self) -> bool {
        let peers = (self.peers.iter().flatten()).filter(|it| it.cores.is_some());
        2 * peers.clone().filter(|it| self.has_more_cores(it)).count() > peers.count()
    }

    fn is_better_off(&self, peer: &Peer) -> bool {
        let is_quicker = |theirs| match self.read_time {
            _ if self.is_busy && self.reaches_bucket => false,
            Some(own) => own > 2 * theirs + MARGIN,
            // Where all reads take about as long as their timeout, chance decides which make it.
            None => !self.reaches_bucket || theirs + 2 * MARGIN < READ_TIMEOUT,
        };
        let has_leader = self.has_lost_leader && peer.is_in_touch;
        peer.read_time
            .is_some_and(|theirs| is_quicker(theirs) || has_leader)
    }

    fn ailment(&self) -> Option<Ailment> {
        let mut peers = self.peers.iter().flatten();
        // Silence from all may also mean that they have died. Then the bucket would answer, and
        // nobody would renew the lease.
        let is_alone = !self.peers.is_empty() && peers.clone().next().is_none();
        // A node that has led alone knows no peer to ask, and those that answer may be cut off too.
        let is_shut_out = is_alone || self.is_holder_out_of_reach;
        let others_go_on =
            is_shut_out && self.is_lease_renewed || peers.clone().any(|peer| peer.is_in_touch);
        if self.has_lost_leader && others_go_on || is_alone && !self.reaches_bucket {
            Some(Ailment::CutOff)
        } else if !peers.any(|peer| self.is_better_off(peer)) {
            self.is_starved().then_some(Ailment::Starved)
        } else if self.reaches_bucket {
            Some(Ailment::SlowBucket)
        } else {
            Some(Ailment::NoBucket)
        }
    }
}

impl Health {
    pub(super) fn observe(&mut self, round: &Round) {
        self.silent_rounds = if round.reaches_bucket {
            0
        } else {
            self.silent_rounds + 1
        };
        self.was_starved = round.is_starved();
        let Some(ailment) = round.ailment() else {
            self.good_rounds += 1;
            if self.ailment.is_none() || self.good_rounds >= ROUNDS {
                *self = Self {
                    silent_rounds: self.silent_rounds,
                    ..Self::default()
                };
            }
            return;
        };
        (self.bad_rounds, self.good_rounds) = (self.bad_rounds + 1, 0);
        let needed = match ailment {
            Ailment::SlowBucket | Ailment::Starved => SLOW_ROUNDS,
            Ailment::NoBucket | Ailment::CutOff => ROUNDS,
        };
        // That takes longer to tell than any other round, and is as sure as two.
        let is_certain = ailment == Ailment::CutOff && round.is_holder_out_of_reach;
        if is_certain || self.bad_rounds >= needed {
            self.ailment = Some(ailment);
        }
        let better = round.peers.iter().flatten().filter(|peer| {
            round.is_better_off(peer) || round.is_starved() && round.has_more_cores(peer)
        });
        self.better_peers = better.map(|peer| peer.node.clone()).collect();
    }

    pub fn ailment(&self) -> Option<Ailment> {
        self.ailment
    }

    pub fn is_unhealthy(&self) -> bool {
        self.ailment.is_some()
    }

    /// Not even in doubt.
    pub(super) fn is_well(&self) -> bool {
        self.bad_rounds == 0 && self.silent_rounds == 0
    }

    pub(super) fn was_starved(&self) -> bool {
        self.was_starved || self.ailment == Some(Ailment::Starved)
    }

    /// Known from the first bad round on, since passing a query on is cheap.
    pub fn better_peers(&self) -> &[NodeInfo] {
        &self.better_peers
    }

    pub fn has_lost_bucket(&self) -> bool {
        self.silent_rounds >= ROUNDS
    }

    /// Why a write would only wait and then fail, if it would.
    pub fn obstacle_to_writes(&self) -> Option<String> {
        if self.has_lost_bucket() {
            return Some("the bucket does not answer this node".into());
        }
        let is_cut_off = self.ailment == Some(Ailment::CutOff) && self.good_rounds == 0;
        is_cut_off.then(|| Ailment::CutOff.to_string())
    }

    pub fn knows_better_leader(&self) -> bool {
        self.is_unhealthy() && self.better_peers.iter().any(|peer| peer.may_lead)
    }

    pub fn should_hand_over(&self) -> bool {
        self.knows_better_leader() && self.bad_rounds >= HANDOVER_ROUNDS && self.good_rounds == 0
    }
}
