//! A purge's sweep of the rules' states: it erases finished alerts, and reports what else has one of its values.
//!
//! The value is never stored. So the node that is asked for the purge marks, in each shard's object, the groups whose
//! alerts quote it. The shard's owner takes those marks over as it merges, and so does not write the alerts back.
//!
//! A finished alert that a receiver has yet to hear of is still sent, but without its group's values.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{ObjectStore, path::Path};
use stratum_model::{Nanos, ServiceRange, Tenant};
use stratum_saved::{Kind, Labels, Library};
use stratum_search::{
    Search,
    purge_answers::{Place, Sweep},
};

use super::{
    level_1::decode,
    objects::{self, Unavailable, backlog_of, tenant_of},
};
use crate::eval::{
    alert::Alert,
    rule::Rule,
    state::{RuleState, Stamp, State},
};

/// Each that fails has lost to the shard's owner.
const ATTEMPTS_MAX: usize = 10;
/// That are read at once. A receiver that stays away leaves thousands.
const BACKLOGS_MAX: usize = 64;

/// Forgets the tenant's alerts that quote the `purge`: at once if they are over, and else as they end. The purge may be
/// limited to one `service`. A dry run writes nothing, and tells what would be left.
pub async fn sweep(
    library: &Library,
    tenant: &Tenant,
    purge: &Search,
    service: Option<&str>,
    now: Nanos,
    is_dry_run: bool,
) -> Result<Sweep, &'static str> {
    let (objects, services) = (
        library.objects(),
        service.map(|it| ServiceRange::new(it, it)),
    );
    let swept = async {
        let listed = library.list(Kind::Alerts, Some(tenant)).await;
        let rules: HashMap<_, _> = (listed.map_err(|_| Unavailable)?.into_iter())
            .filter_map(|(_, saved)| Rule::parse(saved.as_deref().ok()?).ok())
            .map(|it| (it.name.clone(), it))
            .collect();
        let mark = |alert: &Alert| {
            reveals(alert, rules.get(&alert.rule), purge, services.as_ref()).then_some(now)
        };
        let mut sweep = Sweep::default();
        // Until its shard is marked, an owner may move such alerts into a new backlog.
        for of_backlogs in [false, true] {
            let mut paths = objects::list(objects).await?.into_keys().collect_vec();
            paths.retain(|it| {
                tenant_of(it).as_ref() == Some(tenant) && backlog_of(it).is_some() == of_backlogs
            });
            let (mark, rules) = (&mark, &rules);
            let sweep_one = |path| async move {
                match erase_in(objects, &path, mark, now, is_dry_run).await {
                    // It may quote anything, and must not keep the records from being purged.
                    Err(Unavailable) if is_dry_run => {
                        let mut sweep = Sweep::default();
                        sweep.note(Place::Group, Kind::Alerts.name(), path.as_ref());
                        Ok(sweep)
                    }
                    erased => Ok(erased?.report(&path, purge, rules)),
                }
            };
            let at_once = if of_backlogs { BACKLOGS_MAX } else { 1 };
            let mut parts = stream::iter(paths).map(sweep_one).buffer_unordered(at_once);
            while let Some(part) = parts.try_next().await? {
                sweep.add(part);
            }
        }
        Ok(sweep)
    };
    swept.await.map_err(|Unavailable| "the bucket has failed, so the alerts were not swept, though a purge of the records may have begun: send it again")
}

/// One object, once its alerts have been erased.
#[derive(Default)]
pub struct Erased {
    state: State,
    /// Its text, if that is no state.
    damaged: Option<String>,
    alerts: u64,
}

impl Erased {
    fn report(self, path: &Path, purge: &Search, rules: &HashMap<String, Rule>) -> Sweep {
        let mut sweep = Sweep {
            swept: self.alerts,
            ..Sweep::default()
        };
        let mut look = |place, name: &str, text: String| {
            if purge.has_a_value_in(&text) {
                sweep.note(place, Kind::Alerts.name(), name);
            }
        };
        if let Some(text) = self.damaged {
            look(Place::Group, path.as_ref(), text);
        }
        for (name, rule) in &self.state.rules {
            for alert in rule.firing() {
                look(Place::FiringAlert, name, text_of(alert));
            }
            // A receiver may be owed one that is in the history too.
            let finished =
                (rule.ended.iter().chain(&rule.history)).into_group_map_by(|it| it.key());
            for copies in finished.into_values() {
                look(
                    Place::FinishedAlert,
                    name,
                    copies.into_iter().map(text_of).join("\n"),
                );
            }
            for series in rule.series.iter().filter(|it| it.firing.is_none()) {
                look(Place::Group, name, text_of_labels(&series.labels));
            }
            // What the rule still says is reported of its document.
            if (rules.get(name)).is_none_or(|it| it.definition.labels != rule.labels) {
                look(
                    Place::Group,
                    name,
                    format!("{name}\n{}", text_of_labels(&rule.labels)),
                );
            }
        }
        sweep
    }
}

fn text_of(alert: &Alert) -> String {
    let others = [
        text_of_labels(&alert.labels),
        search_of(&alert.link).join("\n"),
    ];
    let first = alert.first.iter().map(|it| &it.1);
    let texts = [&alert.rule, &alert.summary].into_iter().chain(first);
    texts.chain(&alert.description).chain(&others).join("\n")
}

fn text_of_labels(labels: &Labels) -> String {
    labels.iter().flat_map(|it| [it.0, it.1]).join("\n")
}

/// Whether the `alert` quotes the `purge`, and has a value from records of the purged `services`, or from an earlier
/// revision of its `rule`. To erase what the rule still says would hide nothing.
fn reveals(
    alert: &Alert,
    rule: Option<&Rule>,
    purge: &Search,
    services: Option<&ServiceRange>,
) -> bool {
    let search = search_of(&alert.link);
    let labels = text_of_labels(&alert.labels);
    let mut texts = search.iter().chain(&alert.description).chain([&labels]);
    if !purge.is_quoted_by(&texts.join("\n")) {
        return false;
    }
    let is_in = |text: &String| purge.has_a_value_quoted_by(text);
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
    is_dry_run: bool,
) -> Result<Erased, Unavailable> {
    for _ in 0..ATTEMPTS_MAX {
        let Some((version, json)) = objects::read(objects, path).await? else {
            return Ok(Erased::default());
        };
        let (mut state, mut has_any, mut alerts) = (decode(&json, &[], now), false, 0);
        let receivers = state.receivers.keys().cloned().collect_vec();
        for rule in state.rules.values_mut() {
            let all = rule.alerts().chain(&rule.history);
            let groups = Vec::from_iter(all.filter_map(|it| Some((it.group, mark(it)?))));
            has_any |= !groups.is_empty();
            let before = rule.finished();
            rule.erase(groups);
            rule.redact(&receivers);
            alerts += before.difference(&rule.finished()).count() as u64;
        }
        state.stamp = Some(Stamp::OF_NO_OWNER);
        let write = || objects::write(objects, path, state.encode(), Some(&version));
        if !has_any || is_dry_run || write().await?.is_some() {
            let damaged = state
                .is_damaged
                .then(|| String::from_utf8_lossy(&json).into());
            return Ok(Erased {
                state,
                damaged,
                alerts,
            });
        }
    }
    Err(Unavailable)
}

impl RuleState {
    fn finished(&self) -> HashSet<(Labels, Nanos)> {
        let all = self.ended.iter().chain(&self.history);
        all.map(|it| (it.labels.clone(), it.began)).collect()
    }
}
