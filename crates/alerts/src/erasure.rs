//! Takes a purged value out of the rules' histories.
//!
//! The value is never stored. So the node that is asked for the purge marks, in each shard's object, the groups whose
//! alerts quote it. The shard's owner takes those marks over as it merges, and so does not write the alerts back.

use itertools::Itertools;
use object_store::{ObjectStore, path::Path};
use stratum_model::{Nanos, Tenant};
use stratum_saved::quotes;

use crate::{
    alert::Alert,
    level_1::{decode, encode},
    reading::Labels,
    state::{RuleState, Stamp},
    stored::{self, Unavailable, tenant_of},
};

/// Each that fails has lost to the shard's owner.
const ATTEMPTS_MAX: usize = 10;

/// Forgets the tenant's alerts that quote any of the `values`: at once if they are over, and else as they end.
pub async fn erase(
    objects: &dyn ObjectStore,
    tenant: &Tenant,
    values: &[String],
    now: Nanos,
) -> Result<(), &'static str> {
    let erased = async {
        for path in stored::list(objects).await?.into_keys() {
            if tenant_of(&path).as_ref() == Some(tenant) {
                erase_in(objects, &path, values, now).await?;
            }
        }
        Ok(())
    };
    erased.await.map_err(|Unavailable| "the purge has begun, but has not reached the alerts' histories: send it again")
}

async fn erase_in(
    objects: &dyn ObjectStore,
    path: &Path,
    values: &[String],
    now: Nanos,
) -> Result<(), Unavailable> {
    let is_in = |text: &str| {
        let json = serde_json::Value::from(text).to_string();
        values.iter().any(|it| quotes(&json, it))
    };
    let is_in_labels = |labels: &Labels| labels.iter().any(|it| it.0 != "service" && is_in(it.1));
    let is_in_alert = |alert: &&Alert| {
        let (_, query) = alert.link.split_once('?').unwrap_or_default();
        let mut parameters = url::form_urlencoded::parse(query.as_bytes());
        is_in_labels(&alert.labels)
            || alert.description.as_deref().is_some_and(is_in)
            || parameters.any(|(name, text)| matches!(&*name, "q" | "filters") && is_in(&text))
    };
    for _ in 0..ATTEMPTS_MAX {
        let Some((version, json)) = stored::read(objects, path).await? else {
            return Ok(());
        };
        let (mut state, mut has_any) = (decode(&json, &[], now), false);
        for rule in state.rules.values_mut() {
            let alerts = rule.alerts().chain(&rule.history).filter(is_in_alert);
            let groups = alerts.map(|it| (it.group, now)).collect_vec();
            has_any |= !groups.is_empty();
            rule.erase(groups);
        }
        // An owner of release 0.2, which leaves no stamp, merges nothing.
        if !has_any || state.stamp.replace(Stamp::OF_NO_OWNER).is_none() {
            return Ok(());
        }
        if stored::write(objects, path, encode(&state, path), Some(&version))
            .await?
            .is_some()
        {
            return Ok(());
        }
    }
    Err(Unavailable)
}

impl RuleState {
    /// Keeps out of the history the alerts of each of the `groups` that began by its time.
    pub fn erase(&mut self, groups: impl IntoIterator<Item = (u64, Nanos)>) {
        for (group, time) in groups {
            let own = self.erased.entry(group).or_default();
            self.changes += u64::from(*own < time);
            *own = time.max(*own);
        }
        (self.history).retain(|it| self.erased.get(&it.group) < Some(&it.began));
    }
}
