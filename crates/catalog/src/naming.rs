//! Keeps two objects, or two operations, from getting one name.
//!
//! Beside its version and its epoch's tag, a name has only 40 bits. Drawn at random, they would collide about
//! once a month among 500 busy ingesters, and one file would overwrite another. So they are counted: each of the
//! leader's heartbeats has a *ticket* of its own, and a node follows its latest ticket with a count of its names.
//!
//! Around a takeover, one version is named with the tickets of several leaders. So a name also says whether its ticket
//! is of the leader that wrote its version, of an earlier one or of a later one. Only two earlier or two later
//! leaders' tickets can meet, by chance.

use parking_lot::Mutex;

/// So tickets recur after a million heartbeats, and counts after 262,144 names. No version lasts for the
/// first, and no heartbeat for the second.
const COUNT_BITS: u32 = 18;

/// Which leader a ticket is of, beside the one that wrote the version in the name.
#[derive(Clone, Copy)]
pub enum Issuer {
    Writer,
    Earlier,
    Later,
}

/// One process's names.
#[derive(Default)]
pub struct Names {
    last_count: Mutex<Option<u64>>,
}

impl Names {
    /// In the lowest 40 bits. A leader at the base level gives no `ticket`, and chance must then do.
    pub fn next(&self, ticket: Option<(u64, Issuer)>, random: u64) -> u64 {
        let mut last = self.last_count.lock();
        let count = last.unwrap_or(random >> 32).wrapping_add(1) % (1 << COUNT_BITS);
        *last = Some(count);
        ticket.map_or(random, |(ticket, issuer)| ticket << 2 | issuer as u64) << COUNT_BITS | count
    }
}
