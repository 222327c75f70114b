//! What each tenant has its ingesters do to records as they arrive.
//!
//! The rules are part of the head, so every version, commit's copy, checkpoint and backup has them. Each heartbeat
//! says in which version they last changed, and a node that has others fetches them (`catalog::write_rules`).
//!
//! A node may be a moment behind. Masking cannot allow that, so each commit says by which masking its records were
//! decoded, and the leader refuses it unless that is the one in force.

use std::sync::Arc;

use stratum_model::{Masking, Nanos, Tenant, Version};
use stratum_wire::{message, oneof};

use super::{Level, Mute};

/// Of one tenant, the last so many to end are kept. More than that are never in force.
const MUTES_MAX: usize = 64;
/// Of all tenants together, below [`Level::RULES_OF_ANY_SIZE`].
const BYTES_MAX: usize = 128 << 10;

/// Those of all tenants. Clones share their memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteRules {
    /// The version in which any of them last changed, or 0.
    pub since: Version,
    /// In the order of the tenants.
    tenants: Vec<(Tenant, Arc<TenantRules>)>,
    /// Of the secret by which the last leader's cluster sealed ids, once any tenant has masked.
    secret_checksum: Option<u64>,
}
message!(WriteRules { 1 since, 2 tenants, 3 secret_checksum });

/// Those of one tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TenantRules {
    pub masking: Masking,
    /// The version in which that last changed. It is 0 only if the tenant has never masked anything.
    pub masking_since: Version,
    /// In the order of their ends.
    pub mutes: Vec<Mute>,
}
message!(TenantRules { 1 masking, 2 masking_since, 3 mutes });

/// A change of one tenant's rules.
#[derive(Clone, Debug)]
pub enum RuleChange {
    SetMasking(Masking),
    /// In place of any that has its id.
    PutMute(Mute),
}
oneof!(RuleChange { 1 SetMasking(masking), 2 PutMute(mute) });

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

    /// Whether any tenant's ids depend on the secret of masking.
    pub fn has_ever_masked(&self) -> bool {
        (self.tenants.iter()).any(|it| it.1.masking_since > Version(0))
    }

    /// Whether stored ids are known to depend on another secret of masking than that of this checksum, or than none.
    pub fn lacks_its_secret(&self, checksum: Option<u64>) -> bool {
        self.has_ever_masked()
            && (checksum.is_none() || self.secret_checksum.is_some_and(|it| Some(it) != checksum))
    }

    /// Says in this `version` which secret seals ids from now on.
    pub fn note_secret(&mut self, checksum: u64, version: Version) {
        if self.secret_checksum != Some(checksum) && self.has_ever_masked() {
            (self.secret_checksum, self.since) = (Some(checksum), version);
        }
    }

    /// For a recovery to this `version` that may not have the last rules. Such a tenant's retries are then sought both
    /// sealed and unsealed, which is right whether or not it has masked.
    pub fn assume_masked<'a>(
        &mut self,
        tenants: impl Iterator<Item = &'a Tenant>,
        version: Version,
    ) {
        for tenant in tenants {
            let at = self.place_of(tenant).unwrap_or_else(|at| {
                self.tenants.insert(at, (tenant.clone(), Arc::default()));
                at
            });
            if self.tenants[at].1.masking_since == Version(0) {
                Arc::make_mut(&mut self.tenants[at].1).masking_since = Version(1);
                self.since = version;
            }
        }
    }

    /// Makes it in this `version`.
    pub fn change(&mut self, tenant: &Tenant, change: &RuleChange, version: Version) {
        let before = self.of(tenant);
        let mut rules = TenantRules::clone(&before);
        match change {
            RuleChange::SetMasking(masking) if *masking == rules.masking => {}
            RuleChange::SetMasking(masking) => {
                (rules.masking, rules.masking_since) = (masking.clone(), version);
            }
            RuleChange::PutMute(mute) => {
                rules.mutes.retain(|it| it.id != mute.id);
                rules.mutes.push(mute.clone());
                rules.mutes.sort_by_key(|it| (it.times.max, it.id));
                rules
                    .mutes
                    .drain(..rules.mutes.len().saturating_sub(MUTES_MAX));
            }
        }
        if rules != *before {
            self.since = version;
            match self.place_of(tenant) {
                Ok(at) => self.tenants[at].1 = rules.into(),
                Err(at) => self.tenants.insert(at, (tenant.clone(), rules.into())),
            }
        }
    }

    /// Whether a store of that `level` may have them.
    pub fn fit(&self, level: Level) -> bool {
        level >= Level::RULES_OF_ANY_SIZE || stratum_wire::encode(self).len() <= BYTES_MAX
    }

    /// Lifts all that are in force, in this `version`. Returns their tenants and services.
    pub fn lift_mutes(&mut self, now: Nanos, version: Version) -> Vec<(Tenant, String)> {
        let mut lifted = Vec::new();
        for (tenant, rules) in self.tenants.clone() {
            for mut mute in rules.mutes.iter().filter(|it| it.is_in_force(now)).cloned() {
                mute.lift(now);
                lifted.push((tenant.clone(), mute.service.clone()));
                self.change(&tenant, &RuleChange::PutMute(mute), version);
            }
        }
        lifted
    }

    fn place_of(&self, tenant: &Tenant) -> Result<usize, usize> {
        self.tenants.binary_search_by(|it| it.0.cmp(tenant))
    }
}
