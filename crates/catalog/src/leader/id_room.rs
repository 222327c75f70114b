//! The room for the ids in calls that the leader is answering. Without a bound, a leader that fell behind
//! would hold the ids of all that every ingester has in its memory, and then several copies of them, as
//! they all went into one version.
//!
//! A call must leave as much room as it takes, so large ones whose look-ups are slow never keep out a
//! small one. And none counts as more than just over a third: it need not wait for the leader to be
//! idle, and yet no two that count for less than they hold are in at once.
//!
//! A tenant that is refused for what others hold gets a *claim*. Those that would hold over half as much
//! must then leave its room free too, so it is let in once their calls that are under way have ended.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::Tenant;
use tokio::time::Instant;

/// Each refusal renews a claim, and a caller comes again several times a second.
const CLAIM_LIFETIME: Duration = Duration::from_secs(2);

pub struct IdRoom {
    bytes_max: usize,
    used: Arc<Mutex<Used>>,
}

#[derive(Default)]
struct Used {
    /// Only of tenants that hold some.
    by_tenant: HashMap<Tenant, usize>,
    /// One at a time, so that claims cannot keep each other out.
    claim: Option<Claim>,
}

struct Claim {
    tenant: Tenant,
    bytes: usize,
    lapses: Instant,
}

/// Gives its room back when it is dropped.
pub struct Admitted {
    used: Arc<Mutex<Used>>,
    tenant: Tenant,
    bytes: usize,
}

impl IdRoom {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes_max,
            used: Arc::default(),
        }
    }

    pub fn admit(&self, tenant: Tenant, bytes: usize, now: Instant) -> Option<Admitted> {
        let bytes = bytes.min(self.bytes_max / 3 + 1);
        let Used { by_tenant, claim } = &mut *self.used.lock();
        claim.take_if(|claim| claim.lapses <= now);
        let claimed_by_other = claim.as_ref().filter(|claim| claim.tenant != tenant);
        let own = by_tenant.get(&tenant).copied().unwrap_or(0);
        let in_the_way_of = claimed_by_other.filter(|claim| own + bytes > claim.bytes / 2);
        let kept_free = in_the_way_of.map_or(0, |claim| 2 * claim.bytes);
        let all: usize = by_tenant.values().sum();
        if all + bytes + bytes.max(kept_free) <= self.bytes_max {
            claim.take_if(|claim| claim.tenant == tenant && claim.bytes <= bytes);
            *by_tenant.entry(tenant.clone()).or_default() += bytes;
            let used = self.used.clone();
            return Some(Admitted {
                used,
                tenant,
                bytes,
            });
        }
        if claimed_by_other.is_none() && own < all / 2 {
            *claim = Some(Claim {
                tenant,
                bytes: bytes.max(claim.as_ref().map_or(0, |claim| claim.bytes)),
                lapses: now + CLAIM_LIFETIME,
            });
        }
        None
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        let by_tenant = &mut self.used.lock().by_tenant;
        if let Some(own) = by_tenant.get_mut(&self.tenant) {
            *own -= self.bytes;
            if *own == 0 {
                by_tenant.remove(&self.tenant);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_claim_holds_up_only_large_holders_and_only_until_it_is_met_or_lapses() {
        let (room, now) = (IdRoom::new(300), Instant::now());
        let admit = |tenant: &str, bytes, at| room.admit(tenant.parse().unwrap(), bytes, at);
        let (first, second) = (admit("busy", 90, now), admit("busy", 90, now));
        assert!(first.is_some() && second.is_some());
        assert!(admit("other", 90, now).is_none());
        assert!(admit("small", 10, now).is_some());
        drop(first);
        assert!(admit("busy", 90, now).is_none());
        assert!(admit("other", 90, now).is_some());
        let third = admit("busy", 90, now);
        assert!(third.is_some() && admit("other", 90, now).is_none());
        drop(third);
        assert!(admit("busy", 90, now + CLAIM_LIFETIME).is_some());
    }
}
