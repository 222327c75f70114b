//! Makes sure that a node and its leader use the same copy of the store.
//!
//! A backup, a clone or a replica has the original's secret, and its lease names the original's
//! leader. A node there that followed that leader would commit files which the original lacks, and
//! the original would delete the inputs of its merges. Nothing that is stored can tell two copies
//! apart, and nor can their URLs, since one store may be reached by several.
//!
//! So each process draws a random *token*, which is never stored, and sends it with every call.
//! Nodes answer only calls that bear their own. A node that a leader turns away:
//!
//! 1. writes an object with a random name;
//! 2. asks the leader to read it back;
//! 3. if the leader finds it, adopts the leader's token.
//!
//! Hence nodes with one token share a place. A standby keeps the token when it takes over, so a
//! takeover needs no new proofs. If the leader finds nothing, the node goes on as if that leader
//! were dead, and so may take the lead of its own copy.
//!
//! An endpoint may be pointed at a copy later. So before another node's operation adds objects, the
//! leader looks for them, and a node whose upload it lacks must prove its place again. A leader whose
//! own endpoint has moved finds an older lease, or no copy of its last commit. It looks at both before
//! every ack, and then ends its term. An exact copy has both, but its objects were put there at other
//! times (`system::anchor`). No node leads such a copy, unless it has followed a new leader there.
//!
//! A node that cannot write, as at a quota or with credentials for reading only, has weaker
//! evidence: that it and the leader read the same lease. A copy that was made a moment ago would
//! pass too. So such a node is an *observer*: it reads the catalog, changes nothing, is given no
//! work by its peers, and keeps checking. If it turns out to be elsewhere, it forgets what it read.

use stratum_net::Peers;

use crate::{env::Host, watched::Watched};

/// What this node knows of who shares its copy of the store.
pub struct StoreInstance {
    standing: Watched<Standing>,
    /// By which this node's other parts call its peers, with the same token.
    pub peers: Peers,
    /// A leader that has yet to be shown to share it.
    pub(super) unproven: Watched<Option<UnprovenLeader>>,
    /// Whether what this node knows of the catalog has turned out to be of another copy.
    pub was_misled: Watched<bool>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Standing {
    pub token: u64,
    pub is_observer: bool,
}

#[derive(Clone)]
pub(super) struct UnprovenLeader {
    pub address: String,
    pub token: u64,
    /// Whether it has turned this node away though they share that token.
    pub has_objected: bool,
}

impl Standing {
    pub(super) fn alone(host: &dyn Host) -> Self {
        Self {
            token: host.random(),
            is_observer: false,
        }
    }
}

impl StoreInstance {
    pub fn new(host: &dyn Host, peers: Peers) -> Self {
        let store_instance = Self {
            standing: Watched::default(),
            peers,
            unproven: Watched::default(),
            was_misled: Watched::default(),
        };
        store_instance.adopt(Standing::alone(host));
        store_instance
    }

    pub fn standing(&self) -> Standing {
        self.standing.read(|it| *it)
    }

    /// Returns whether the token has changed.
    pub fn adopt(&self, new: Standing) -> bool {
        self.peers.set_place(new.token);
        self.standing.update(|it| std::mem::replace(it, new)).token != new.token
    }

    /// An observer's token may be another copy's, so it must not be handed on.
    pub fn prepare_to_lead(&self, host: &dyn Host) {
        if self.standing().is_observer {
            self.adopt(Standing::alone(host));
        }
    }

    /// Asks for a proof, against the leader at `address` whose token this is.
    pub fn question(&self, address: &str, token: u64) {
        let leader = UnprovenLeader {
            address: address.to_owned(),
            token,
            has_objected: token == self.standing().token,
        };
        self.unproven.update(|it| *it = Some(leader));
    }
}
