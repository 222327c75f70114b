//! Keeps two objects, or two operations, from getting one name.
//!
//! Beside its version and its epoch's tag, a name has only 40 bits. Drawn at random, they would collide about
//! once a month among 500 busy ingesters, and one file would overwrite another. So they are counted: each of the
//! leader's heartbeats has a *ticket* of its own, and a node follows its latest ticket with a count of its names.
//!
//! Invariant: a version is named only with tickets of the leader that wrote it. So a new leader gives none until it
//! has written one, which it does at once, and nodes go on with their last ticket meanwhile. A node names no version
//! of a leader whose heartbeat it has not had.

use parking_lot::Mutex;

use crate::protocol::Heartbeat;

/// So tickets recur after a million heartbeats, and counts after 262,144 names. No version lasts for the
/// first, and no heartbeat for the second.
const COUNT_BITS: u32 = 18;

/// What a node's names begin with, for the versions of one leader.
#[derive(Clone, Copy)]
pub struct Ticket {
    /// Of that leader.
    pub epoch: u64,
    prefix: u64,
}

impl Ticket {
    pub fn of(heartbeat: &Heartbeat) -> Option<Self> {
        // A leader of release 0.3 also gives tickets for its predecessor's version, which this bit sets apart.
        let is_of_later_leader = heartbeat.term != heartbeat.epoch;
        Some(Self {
            epoch: heartbeat.epoch,
            prefix: heartbeat.ticket? << 2 | u64::from(is_of_later_leader) << 1,
        })
    }
}

/// One process's names.
#[derive(Default)]
pub struct Names {
    last_count: Mutex<Option<u64>>,
}

impl Names {
    /// In the lowest 40 bits.
    pub fn next(&self, ticket: Ticket, random: u64) -> u64 {
        let mut last = self.last_count.lock();
        let count = last.unwrap_or(random >> 32).wrapping_add(1) % (1 << COUNT_BITS);
        *last = Some(count);
        ticket.prefix << COUNT_BITS | count
    }
}
