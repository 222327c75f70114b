//! What a node does for purges and retention rules.

use std::sync::Arc;

use futures::FutureExt;
use stratum_model::{Entry, Expiry, PurgeState, RetentionPolicy, Signal, Tenant, Version};
use tokio::time::sleep;

use super::{
    Clock, SwapOutcome,
    handle::{ATTEMPT_TIMEOUT, Catalog},
};
use crate::{
    env::within,
    error::{CatalogError, Result},
    leader::erasure::Due,
    node::Contact,
    protocol::{Change, FOLLOW_HOLD, Rewrite},
    state::Snapshot,
};

/// The records that retention rules would hide as soon as they were stored.
#[derive(Clone, Debug, Default)]
pub struct ExpiredOnArrival {
    pub rows: Vec<Expiry>,
    /// Those of them that the rules in force hide by every clock.
    pub too_old: Vec<Expiry>,
    /// Those that are below a floor. A record that is among neither is too old only by a clock that is disputed.
    pub dropped: Vec<Expiry>,
    /// They are right only while [`Clock::rules_since`] is this.
    pub rules_since: Version,
}

impl Catalog {
    /// Begins a purge, whose `tombstones` have been uploaded. Compactors do the rest.
    pub async fn begin_purge(&self, tombstones: &Entry) -> Result<Entry> {
        let entry = tombstones.with_purge_state(match tombstones.rows {
            0 => PurgeState::Removed,
            _ => PurgeState::Running,
        });
        match self.swap(Vec::new(), vec![entry.clone()]).await? {
            SwapOutcome::Swapped => Ok(entry),
            _ => Err(CatalogError::unavailable(
                "the upload of its tombstones took too long",
            )),
        }
    }

    /// Whether a purge of any tenant has only to be erased, as of the last heartbeat.
    pub fn is_erasure_due(&self) -> bool {
        self.latest().is_ok_and(|it| it.heartbeat.is_erasure_due)
    }

    /// Replaces a data file with what is left of it, and has its derived objects made again.
    pub async fn rewrite(&self, rewrite: Rewrite) -> Result<SwapOutcome> {
        self.replace(Change::Rewrite(Arc::new(rewrite))).await
    }

    /// This node's own, once that is as new as the names that it has given so far. It sends no request.
    pub async fn snapshot_since_naming(&self) -> Result<Snapshot> {
        let named_at = self
            .link
            .contact
            .read(Contact::revision)
            .map(|it| it.version);
        let reached = self
            .link
            .context
            .replica
            .reached(named_at.unwrap_or_default());
        let state = within(ATTEMPT_TIMEOUT, "following the leader", reached.map(Ok)).await?;
        Ok(state.snapshot().into_stale())
    }

    /// As [`Self::set_retention`], with rules in place of any others.
    pub async fn set_retention_policy(&self, policy: RetentionPolicy) -> Result<()> {
        self.replace_retention_policy(None, policy).await.map(drop)
    }

    /// The same. Returns false, and does nothing, if the policy has changed since it was confirmed to be `old`.
    pub async fn replace_retention_policy(
        &self,
        old: Option<RetentionPolicy>,
        policy: RetentionPolicy,
    ) -> Result<bool> {
        if policy.retentions()[0].is_zero() {
            return Err(CatalogError::Invalid(
                "a retention of zero would keep nothing".into(),
            ));
        }
        self.confirmed_retention().await?;
        let change = match old {
            Some(old) => Change::ReplaceRetentionPolicy { old, new: policy },
            None => Change::SetRetentionPolicy(policy),
        };
        let is_changed = self.change_setting(change).await?;
        // So that this node takes older records at once. The others follow within a heartbeat.
        self.link.fetch_rules(ATTEMPT_TIMEOUT).await.ok();
        Ok(is_changed)
    }

    /// The last that this node heard of.
    pub fn retention_policy(&self) -> RetentionPolicy {
        let longest = self.settings().retention;
        self.link.rules.read(|it| it.policy(longest))
    }

    /// It is never one that was changed before this call.
    pub async fn confirmed_retention_policy(&self) -> Result<RetentionPolicy> {
        loop {
            let heard = self.heard_afresh(super::handle::TAKEOVER).await?.heartbeat;
            let mut rules = self.link.rules.read(Clone::clone);
            if rules.since() != heard.rules_since {
                rules = self.link.fetch_rules(ATTEMPT_TIMEOUT).await?;
            }
            if rules.since() == heard.rules_since {
                return Ok(rules.policy(heard.retention));
            }
        }
    }

    /// By the rules that this node last heard of.
    pub fn expired_on_arrival(
        &self,
        tenant: &Tenant,
        signal: Signal,
        clock: &Clock,
    ) -> ExpiredOnArrival {
        self.link.rules.read(|rules| ExpiredOnArrival {
            rows: rules.hidden(tenant, signal, Some(clock.rules_hide_by)),
            too_old: rules.too_old(tenant, signal, Some(clock.rules_reject_by)),
            dropped: rules.dropped(tenant, signal),
            rules_since: rules.since(),
        })
    }

    /// All that those rules may hide by now, even if the clock is in doubt.
    pub fn hidden_by_rules(&self, tenant: &Tenant, signal: Signal) -> Result<Vec<Expiry>> {
        let now = Some(self.clock()?.now);
        Ok(self.link.rules.read(|it| it.hidden(tenant, signal, now)))
    }

    /// What rules have dropped for good, by the leader's word.
    pub async fn dropped_by_rules(&self, tenant: &Tenant, signal: Signal) -> Result<Vec<Expiry>> {
        let rules = self.link.fetch_rules(ATTEMPT_TIMEOUT).await?;
        Ok(rules.dropped(tenant, signal))
    }

    /// Calls `erase` whenever this node's caches may have purged rows that no query can read into them
    /// again. It returns whether it has succeeded. No purge is erased before that. Runs until it is dropped.
    pub async fn keep_caches_erased<F: Future<Output = bool>>(&self, erase: impl Fn() -> F) {
        let link = &self.link;
        link.erased_through.update(|it| *it = Some(Version(0)));
        loop {
            let state = link.context.replica.get();
            let due = state.map(|it| Due::of(&it).through());
            if due.is_some() && due != link.erased_through.read(|it| *it) && erase().await {
                link.erased_through.update(|it| *it = due);
            }
            sleep(link.context.settings.tick_period().min(10 * FOLLOW_HOLD)).await;
        }
    }
}
