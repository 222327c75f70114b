//! Keeps two objects, or two operations, from getting one name.
//!
//! Beside its version and its epoch's tag, a name has only 40 bits. Drawn at random, they would collide about
//! once a month among 500 busy ingesters, and one file would overwrite another. So they are counted: each of the
//! leader's heartbeats has a *ticket* of its own, and a node follows its latest ticket with a count of its names.
//!
//! Invariant: a version is named only with the tickets of the leader that wrote it. A leader writes a version
//! before its first heartbeat, and a node names no version of a leader whose heartbeat it has not had.

use parking_lot::Mutex;

use crate::protocol::Heartbeat;

/// So tickets recur after a million heartbeats, and counts after 262,144 names. No version lasts for the
/// first, and no heartbeat for the second.
const COUNT_BITS: u32 = 18;

/// The two bits between a ticket and a count, if the ticket's leader has written no version yet. Only one of
/// release 0.3 answers before that.
const OF_LATER_LEADER: u64 = 2;

/// One process's names.
#[derive(Default)]
pub struct Names {
    last_count: Mutex<Option<u64>>,
}

impl Names {
    /// In the lowest 40 bits. A node that reads the catalog without a leader has no ticket, and cannot write.
    pub fn next(&self, heartbeat: &Heartbeat, random: u64) -> u64 {
        let mut last = self.last_count.lock();
        let count = last.unwrap_or(random >> 32).wrapping_add(1) % (1 << COUNT_BITS);
        *last = Some(count);
        let issuer = u64::from(heartbeat.term != heartbeat.epoch) * OF_LATER_LEADER;
        (heartbeat.ticket).map_or(random, |ticket| ticket << 2 | issuer) << COUNT_BITS | count
    }
}
