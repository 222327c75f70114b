//! Which objects the compactors are working on. Only advice, lost with the leader: a swap checks
//! its inputs itself.

use std::collections::{BTreeMap, BTreeSet};

use stratum_model::ObjectName;
use tokio::time::Instant;

use crate::protocol::CLAIM_LIFETIME;

#[derive(Default)]
pub struct Claims(BTreeMap<u64, Claim>);

struct Claim {
    objects: BTreeSet<ObjectName>,
    lapses: Instant,
}

impl Claims {
    /// Takes or renews a claim on all of `objects`, unless another has any of them.
    pub fn take(&mut self, id: u64, objects: BTreeSet<ObjectName>, now: Instant) -> bool {
        self.0
            .retain(|&other, claim| other != id && claim.lapses > now);
        let is_free = self
            .0
            .values()
            .all(|claim| claim.objects.is_disjoint(&objects));
        if is_free {
            self.0.insert(
                id,
                Claim {
                    objects,
                    lapses: now + CLAIM_LIFETIME,
                },
            );
        }
        is_free
    }

    pub fn has(&self, id: u64) -> bool {
        self.0.contains_key(&id)
    }

    pub fn release(&mut self, id: u64) -> bool {
        self.0.remove(&id).is_some()
    }

    pub fn claimed(&self, now: Instant) -> Vec<ObjectName> {
        self.0
            .values()
            .filter(|claim| claim.lapses > now)
            .flat_map(|claim| claim.objects.iter().cloned())
            .collect()
    }
}
