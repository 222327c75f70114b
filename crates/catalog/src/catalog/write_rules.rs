//! Reading and changing a tenant's [write rules](crate::state::WriteRules).

use std::sync::Arc;

use stratum_model::Tenant;

use super::handle::{ATTEMPT_TIMEOUT, Catalog, TAKEOVER};
use crate::{
    error::{CatalogError, Result},
    protocol::Change,
    state::{Level, RuleChange, TenantRules},
};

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

    /// They are never ones that were changed before this call.
    pub async fn confirmed_write_rules(&self, tenant: &Tenant) -> Result<Arc<TenantRules>> {
        self.heard_afresh(TAKEOVER).await?;
        self.write_rules(tenant).await
    }

    /// Fails below the feature level at which every node obeys them.
    pub async fn change_write_rules(&self, tenant: &Tenant, change: RuleChange) -> Result<()> {
        let level = self.heard_afresh(TAKEOVER).await?.heartbeat.level;
        if level < Level::WRITE_RULES {
            return Err(CatalogError::Invalid(format!(
                "this needs feature level {}, and the store is at {level}: replace every node of an \
                 earlier release, and run `stratum upgrade`",
                Level::WRITE_RULES
            )));
        }
        let change = Change::WriteRules(tenant.clone(), change);
        match self.change_setting(change).await? {
            true => Ok(()),
            false => Err(CatalogError::Invalid(
                "the settings of all tenants together would take over 128 KiB".into(),
            )),
        }
    }

    /// A secret of the store and its copies, for hashes from which a masked value must not be guessed. It is in the
    /// cluster manifest, and in no other object.
    pub fn masking_secret(&self) -> [u8; 32] {
        self.masking_secret
    }
}
