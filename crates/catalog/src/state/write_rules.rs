//! What each tenant has its ingesters do to records as they arrive.
//!
//! The rules are part of the head, so every version, commit's copy, checkpoint and backup has them. Each heartbeat
//! says in which version they last changed, and a node that has others fetches them (`catalog::write_rules`).
//!
//! A node may be a moment behind. Masking cannot allow that, so each commit says by which masking its records were
//! decoded, and the leader refuses it unless that is the one in force.

use std::sync::Arc;

use stratum_model::{Masking, Tenant, Version};
use stratum_wire::{message, oneof};

/// Of all tenants together, since every version writes them twice.
const BYTES_MAX: usize = 128 << 10;

/// Those of all tenants. Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteRules {
    /// The version in which any of them last changed, or 0.
    pub since: Version,
    /// In the order of the tenants.
    tenants: Vec<(Tenant, Arc<TenantRules>)>,
}
message!(WriteRules { 1 since, 2 tenants });

/// Those of one tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantRules {
    pub masking: Masking,
    /// The version in which that last changed. It is 0 only if the tenant has never masked anything.
    pub masking_since: Version,
}
message!(TenantRules { 1 masking, 2 masking_since });

/// A change of one tenant's rules.
#[derive(Clone, Debug)]
pub enum RuleChange {
    SetMasking(Masking),
}
oneof!(RuleChange { 1 SetMasking(masking) });

impl WriteRules {
    pub fn of(&self, tenant: &Tenant) -> Arc<TenantRules> {
        let place = self.place_of(tenant);
        place.map_or_else(|_| Arc::default(), |at| self.tenants[at].1.clone())
    }

    /// How many tenants have anything masked.
    pub fn masking_tenants(&self) -> usize {
        let masks = |it: &&(_, Arc<TenantRules>)| !it.1.masking.is_off();
        self.tenants.iter().filter(masks).count()
    }

    /// Makes it in this `version`. Returns false, and does nothing, if the rules would grow too large.
    pub fn change(&mut self, tenant: &Tenant, change: &RuleChange, version: Version) -> bool {
        let before = self.of(tenant);
        let mut rules = TenantRules::clone(&before);
        match change {
            RuleChange::SetMasking(masking) if *masking == rules.masking => {}
            RuleChange::SetMasking(masking) => {
                (rules.masking, rules.masking_since) = (masking.clone(), version);
            }
        }
        if rules == *before {
            return true;
        }
        let mut changed = self.clone();
        changed.since = version;
        match self.place_of(tenant) {
            Ok(at) => changed.tenants[at].1 = rules.into(),
            Err(at) => changed.tenants.insert(at, (tenant.clone(), rules.into())),
        }
        let fits = stratum_wire::encode(&changed).len() <= BYTES_MAX;
        if fits {
            *self = changed;
        }
        fits
    }

    fn place_of(&self, tenant: &Tenant) -> Result<usize, usize> {
        self.tenants.binary_search_by(|it| it.0.cmp(tenant))
    }
}
