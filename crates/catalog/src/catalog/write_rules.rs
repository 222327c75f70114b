//! Reading and changing a tenant's [write rules](crate::state::WriteRules).

use std::sync::Arc;

use stratum_model::Tenant;

use super::handle::{ATTEMPT_TIMEOUT, Catalog, TAKEOVER};
use crate::{
    error::{CatalogError, Result},
    protocol::{Change, Outcome},
    state::{Level, RuleChange, Snapshot, TenantRules},
};

/// Of a change that others overtake.
const TRIES_MAX: usize = 8;

impl Catalog {
    /// As of the last heartbeat, or later. It makes a call only if they have just changed.
    pub async fn write_rules(&self, tenant: &Tenant) -> Result<Arc<TenantRules>> {
        let since = self.latest()?.heartbeat.write_rules_since;
        if self.link.write_rules.read(|it| it.since) < since {
            self.link.fetch_write_rules(ATTEMPT_TIMEOUT).await?;
        }
        Ok(self.last_write_rules(tenant))
    }

    /// Those that this node last heard of, even if it has lost the leader since.
    pub fn last_write_rules(&self, tenant: &Tenant) -> Arc<TenantRules> {
        self.link.write_rules.read(|it| it.of(tenant))
    }

    /// The same, or those of a `snapshot`'s catalog if they are later. A node on a backup hears of no others.
    pub fn write_rules_with(&self, snapshot: &Snapshot, tenant: &Tenant) -> Arc<TenantRules> {
        let own = snapshot.history().map(|it| &it.head().write_rules);
        (self.link.write_rules).read(|heard| {
            own.filter(|it| it.since > heard.since)
                .unwrap_or(heard)
                .of(tenant)
        })
    }

    /// They are never ones that were changed before this call.
    pub async fn confirmed_write_rules(&self, tenant: &Tenant) -> Result<Arc<TenantRules>> {
        if self.is_on_backup() {
            return Ok(self.write_rules_with(&self.snapshot(None).await?, tenant));
        }
        self.heard_afresh(TAKEOVER).await?;
        self.write_rules(tenant).await
    }

    /// Fails below the feature level at which every node obeys them.
    pub async fn change_write_rules(&self, tenant: &Tenant, change: RuleChange) -> Result<()> {
        self.change_write_rules_if(tenant, change, |_| true)
            .await
            .map(drop)
    }

    /// The same, unless the rules in force fail the `test`. Returns whether they passed it.
    pub async fn change_write_rules_if(
        &self,
        tenant: &Tenant,
        change: RuleChange,
        test: impl Fn(&TenantRules) -> bool,
    ) -> Result<bool> {
        let level = self.heard_afresh(TAKEOVER).await?.heartbeat.level;
        if level < Level::WRITE_RULES {
            return Err(CatalogError::Invalid(format!(
                "this needs feature level {}, and the store is at {level}: replace every node of an \
                 earlier release, and run `stratum upgrade`",
                Level::WRITE_RULES
            )));
        }
        let change = Change::WriteRules(tenant.clone(), change);
        for _ in 0..TRIES_MAX {
            // The id comes first. The leader refuses it if the rules have changed since, so also since they were tested.
            let id = self.new_id()?;
            if !test(&*self.confirmed_write_rules(tenant).await?) {
                return Ok(false);
            }
            match self.apply(id, change.clone()).await? {
                Outcome::BelowFloor => drop(self.link.heartbeat(ATTEMPT_TIMEOUT).await?),
                Outcome::Applied(_) => {
                    // So that this node obeys it at once. The others follow within a heartbeat.
                    self.link.heartbeat(ATTEMPT_TIMEOUT).await.ok();
                    return Ok(true);
                }
                Outcome::InputsGone => {
                    return Err(CatalogError::Invalid(format!(
                        "below feature level {}, the masking and the mutes of all tenants together may take 128 KiB: run `stratum upgrade`",
                        Level::RULES_OF_ANY_SIZE
                    )));
                }
                _ => break,
            }
        }
        Err(CatalogError::unavailable(
            "other changes came first, or this node has been out of touch with the leader",
        ))
    }

    /// A secret of the store and its copies, for hashes from which a masked value must not be guessed. It is in the
    /// cluster manifest, and in no other object.
    pub fn masking_secret(&self) -> [u8; 32] {
        self.masking_secret
    }
}
