//! Takes a purged value out of the rules' histories.
//!
//! The value is never stored. So the node that is asked for the purge marks, in each shard's object, the groups whose
//! alerts quote it. The shard's owner takes those marks over as it merges, and so does not write the alerts back.
//!
//! A finished alert that a receiver has yet to hear of is still sent, but without its group's values.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{ObjectStore, path::Path};
use stratum_model::{Nanos, ServiceRange, Tenant};
use stratum_saved::{Kind, Library, quotes};
use stratum_search::Search;

use crate::{
    alert::Alert,
    level_1::{decode, encode},
    rule::Rule,
    state::{RuleState, Stamp},
    stored::{self, Unavailable, backlog_of, tenant_of},
};

/// Each that fails has lost to the shard's owner.
const ATTEMPTS_MAX: usize = 10;
/// That are read at once. A receiver that stays away leaves thousands.
const BACKLOGS_MAX: usize = 64;
const PURGED: &str = "(purged)";

/// Forgets the tenant's alerts that give away the secret of a `purge`: at once if they are over, and else as they end.
/// The purge may be limited to one `service`.
pub async fn erase(
    library: &Library,
    tenant: &Tenant,
    purge: &Search,
    service: Option<&str>,
    now: Nanos,
) -> Result<(), &'static str> {
    let (objects, services) = (
        library.objects(),
        service.map(|it| ServiceRange::new(it, it)),
    );
    let erased = async {
        let listed = library.list(Kind::Alerts, Some(tenant)).await;
        let rules: HashMap<_, _> = (listed.map_err(|_| Unavailable)?.into_iter())
            .filter_map(|(_, saved)| Rule::parse(saved.as_deref().ok()?).ok())
            .map(|it| (it.name.clone(), it))
            .collect();
        let mark = |alert: &Alert| {
            reveals(alert, rules.get(&alert.rule), purge, services.as_ref()).then_some(now)
        };
        // Until its shard is marked, an owner may move such alerts into a new backlog.
        for of_backlogs in [false, true] {
            let mut paths = stored::list(objects).await?.into_keys().collect_vec();
            paths.retain(|it| {
                tenant_of(it).as_ref() == Some(tenant) && backlog_of(it).is_some() == of_backlogs
            });
            let (paths, mark) = (stream::iter(paths).map(Ok), &mark);
            let erase = |path| async move { erase_in(objects, &path, mark, now).await };
            let at_once = if of_backlogs { BACKLOGS_MAX } else { 1 };
            paths.try_for_each_concurrent(at_once, erase).await?;
        }
        Ok(())
    };
    erased.await.map_err(|Unavailable| "the purge has begun, but has not reached the alerts' histories: send it again")
}

/// Whether the `alert` has a secret of the `purge` from records of the purged `services`, or from an earlier revision of
/// its `rule`. To erase what the rule still says would hide nothing.
fn reveals(
    alert: &Alert,
    rule: Option<&Rule>,
    purge: &Search,
    services: Option<&ServiceRange>,
) -> bool {
    let search = search_of(&alert.link);
    let texts = (alert.labels.iter().flat_map(|it| [it.0, it.1]))
        .chain(&alert.description)
        .chain(&search);
    let secrets = purge.secrets_in(|word| texts.clone().any(|it| quotes(it, word)));
    let is_in = |text: &String| secrets.iter().any(|it| quotes(text, it));
    let unedited = rule.filter(|rule| {
        [Some(&alert.labels), None]
            .into_iter()
            .any(|group| search_of(&rule.link(group, alert.began)) == search)
    });
    let unrelated = unedited.filter(|rule| services.is_some_and(|it| !rule.may_read(it)));
    let labels = alert.labels.iter().filter(|&(name, value)| {
        name != "service"
            && rule.is_none_or(|it| it.definition.labels.get(name) != Some(value))
            && unrelated.is_none_or(|it| it.group_fields.iter().all(|field| field.0 != *name))
    });
    let description = (alert.description.as_ref())
        .filter(|_| rule.is_none_or(|it| it.definition.description != alert.description));
    labels.map(|it| it.1).chain(description).any(is_in)
        || unedited.is_none() && search.iter().any(is_in)
}

/// The query and the filters of an alert's `link`.
fn search_of(link: &str) -> Vec<String> {
    let (_, query) = link.split_once('?').unwrap_or_default();
    url::form_urlencoded::parse(query.as_bytes())
        .filter(|it| matches!(&*it.0, "q" | "filters"))
        .map(|it| it.1.into_owned())
        .collect()
}

/// For each alert to erase, `mark` gives the time up to which its group's are.
pub async fn erase_in(
    objects: &dyn ObjectStore,
    path: &Path,
    mark: &(dyn Fn(&Alert) -> Option<Nanos> + Sync),
    now: Nanos,
) -> Result<(), Unavailable> {
    for _ in 0..ATTEMPTS_MAX {
        let Some((version, json)) = stored::read(objects, path).await? else {
            return Ok(());
        };
        let (mut state, mut has_any) = (decode(&json, &[], now), false);
        let receivers = state.receivers.keys().cloned().collect_vec();
        for rule in state.rules.values_mut() {
            let alerts = rule.alerts().chain(&rule.history);
            let groups = Vec::from_iter(alerts.filter_map(|it| Some((it.group, mark(it)?))));
            has_any |= !groups.is_empty();
            rule.erase(groups);
            rule.redact(&receivers);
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

    /// Has the finished ones of those alerts reach their `receivers` without the groups' values. Only a receiver that
    /// has a start gets its end with them, since it knows the alert by those.
    pub fn redact(&mut self, receivers: &[String]) {
        if self.erased.is_empty() {
            return;
        }
        for mut alert in std::mem::take(&mut self.ended) {
            if self.erased.get(&alert.group) >= Some(&alert.began) {
                (alert.link, alert.description) = ("/alerts".into(), None);
                let mut redacted = alert.clone();
                for (name, value) in &mut redacted.labels {
                    if name != "service" && self.labels.get(name) != Some(value) {
                        *value = PURGED.into();
                    }
                }
                if redacted.labels != alert.labels {
                    for receiver in receivers {
                        match alert.receipt(receiver) {
                            Some(_) => redacted.excuse(receiver),
                            None => alert.excuse(receiver),
                        }
                    }
                    // Another copy may have done the same.
                    if receivers.iter().any(|it| redacted.is_owed_to(it))
                        && redacted.as_past().is_some_and(|it| self.past.insert(it))
                    {
                        self.ended.push(redacted);
                    }
                    if !receivers.iter().any(|it| alert.is_owed_to(it)) {
                        continue;
                    }
                }
            }
            self.ended.push(alert);
        }
    }
}
