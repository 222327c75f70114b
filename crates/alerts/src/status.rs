//! The rules' states as the API shows them. Any node reads them from the bucket, and asks their owners for what
//! the bucket has not taken.

use std::collections::HashSet;

use futures::{StreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Tenant;
use stratum_saved::{Kind, Labels, Library, Saved, id_of};
use stratum_search::format_time;

use crate::{
    eval::{
        alert::{Alert, Cause},
        link::in_tenant,
        rule::Rule,
        state::RuleState,
        table::Mute,
    },
    node::Node,
    store::{
        level_1::decode,
        objects::{self, level_1_path, shard_path},
    },
};

const READS_MAX: usize = 32;

#[derive(Serialize, JsonSchema)]
pub struct RuleStatus {
    pub name: String,
    pub state: State,
    /// A recent window had no value to evaluate: nothing matched, or the measure's field was missing.
    pub no_data: bool,
    /// The mutes for which its last window may lack logs, the earliest first.
    pub muted: Vec<Mute>,
    /// The end of the oldest window for which late records still raise an alert. An edit of the condition moves it
    /// up to the newest window. It is null until the rule has been evaluated.
    pub judged_from: Option<String>,
    /// Why a receiver has not confirmed one of its alerts, which is being sent again.
    pub delivery_error: Option<String>,
    /// With the alert that says why, if the rule is failing.
    pub firing: Vec<ShownAlert>,
    /// The labels of the groups that meet the condition, and wait for the rule's `for`.
    pub pending: Vec<Labels>,
    /// The latest alerts that have ended, newest first.
    pub history: Vec<ShownAlert>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "RuleState")]
pub enum State {
    Ok,
    Pending,
    Firing,
    /// It cannot be evaluated.
    Failing,
    /// It has not been evaluated yet.
    New,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Alert")]
pub struct ShownAlert {
    cause: Cause,
    labels: Labels,
    /// The first measure, at a recent evaluation.
    value: Option<f64>,
    summary: String,
    /// The start and end of the window that `value` and `summary` are of.
    measured: Option<[String; 2]>,
    /// The path of its rows in the web UI, for the window in which it began.
    link: String,
    began: String,
    ended: Option<String>,
}

impl From<&Alert> for ShownAlert {
    fn from(alert: &Alert) -> Self {
        let Alert {
            cause,
            labels,
            value,
            summary,
            measured,
            link,
            began,
            ended,
            ..
        } = alert.clone();
        Self {
            cause,
            labels,
            value,
            summary,
            measured: measured.map(|it| it.map(format_time)),
            link,
            began: format_time(began),
            ended: ended.map(format_time),
        }
    }
}

pub(crate) fn name_tenant(alerts: &mut [ShownAlert], tenant: &Tenant) {
    for alert in alerts {
        alert.link = in_tenant(&alert.link, tenant);
    }
}

/// Of each of a tenant's rules, by name. `is_shown` is given `None` for one that cannot be read. An error says
/// how the bucket failed.
pub async fn statuses(
    node: &dyn Node,
    library: &Library,
    tenant: &Tenant,
    is_shown: impl Fn(Option<&Saved>) -> bool,
) -> Result<Vec<RuleStatus>, String> {
    let listed = library.list(Kind::Alerts, Some(tenant)).await;
    let (mut rules, mut all) = (Vec::new(), Vec::new());
    for (_, saved) in listed.map_err(|it| it.to_string())? {
        match saved.as_deref().map(|it| (it, Rule::parse(it))) {
            _ if !is_shown(saved.as_deref().ok()) => {}
            Ok((_, Ok(rule))) => rules.push(rule),
            Ok((saved, Err(why))) => all.push(unreadable(&saved.name, why, node)),
            Err(why) => all.push(unreadable(&why.document().unwrap_or_default().1, why, node)),
        }
    }
    // After an upgrade, a state is in its old place until it has been migrated.
    let places: [fn(&Rule) -> Path; 2] = [
        |it| shard_path(&it.tenant, &id_of(&it.name)),
        |it| level_1_path(&it.tenant, &it.shared_search),
    ];
    for path_of in places {
        let found = with_states(node, library, path_of, std::mem::take(&mut rules)).await;
        for (rule, state, delivery_error) in found {
            match state.evaluated != 0 || state.failure.is_some() {
                true => all.push(RuleStatus {
                    delivery_error,
                    judged_from: (node.now())
                        .filter(|_| state.condition == rule.condition)
                        .map(|now| format_time(state.oldest_open(&rule, now))),
                    ..status(
                        &rule.name,
                        &state,
                        [0, rule.condition].contains(&state.condition),
                    )
                }),
                false => rules.push(rule),
            }
        }
    }
    all.extend(
        rules
            .iter()
            .map(|it| status(&it.name, &RuleState::default(), false)),
    );
    for rule in &mut all {
        name_tenant(&mut rule.firing, tenant);
        name_tenant(&mut rule.history, tenant);
    }
    all.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(all)
}

/// Gives each rule its state, and its [`RuleStatus::delivery_error`].
async fn with_states(
    node: &dyn Node,
    library: &Library,
    path_of: fn(&Rule) -> Path,
    rules: Vec<Rule>,
) -> Vec<(Rule, RuleState, Option<String>)> {
    let now = node.now().unwrap_or_default();
    let by_path = rules.into_iter().into_group_map_by(path_of);
    let read = |(path, rules): (Path, Vec<Rule>)| async move {
        let found = objects::read(library.objects(), &path).await;
        let is_read = found.is_ok();
        let state = found.ok().flatten().map(|it| decode(&it.1, &[], now));
        (path.to_string(), state.unwrap_or_default(), rules, is_read)
    };
    let shards: Vec<_> = stream::iter(by_path)
        .map(read)
        .buffer_unordered(READS_MAX)
        .collect()
        .await;
    let stamps = shards.iter().map(|it| (it.0.clone(), it.1.stamp)).collect();
    let mut copies =
        (node.copies(&stamps).await.into_iter()).into_group_map_by(|it| it.path.clone());
    let mut all = Vec::new();
    for (path, mut state, rules, is_read) in shards {
        for copy in copies.remove(&path).unwrap_or_default() {
            state.merge(decode(copy.state.get().as_bytes(), &[], now), now);
        }
        // It is then of a backlog, or a renewal.
        let is_owed = |receiver| {
            state
                .rules
                .values()
                .flat_map(RuleState::alerts)
                .any(|it| it.is_owed_to(receiver))
        };
        let of_no_alert = state.refusals.iter().find(|it| !is_owed(it.0));
        for rule in rules {
            let mut own = state.rules.remove(&rule.name).unwrap_or_default();
            if !is_read && own.failure.is_none() {
                own.fail(
                    &rule,
                    &format!("the bucket does not give its state, {path}"),
                    now,
                );
            }
            let refusal =
                (state.refusals.iter()).find(|it| own.alerts().any(|alert| alert.is_owed_to(it.0)));
            let refusal = refusal.or(of_no_alert.filter(|_| !own.history.is_empty()));
            all.push((rule, own, refusal.map(|it| it.1.clone())));
        }
    }
    all
}

fn unreadable(name: &str, why: impl ToString, node: &dyn Node) -> RuleStatus {
    let (mut state, now) = (RuleState::default(), node.now().unwrap_or_default());
    state.raise(Alert::of_failure(
        name,
        Labels::new(),
        &why.to_string(),
        now,
    ));
    status(name, &state, true)
}

/// The state `is_current` unless it is of another condition than the rule has now.
fn status(name: &str, rule: &RuleState, is_current: bool) -> RuleStatus {
    let has_successor = HashSet::<_>::from_iter(rule.firing().map(Alert::identity));
    let held = (rule.held()).filter(|it| !has_successor.contains(&it.identity()));
    let firing = held.chain(rule.firing());
    let firing = Vec::from_iter(firing.map(|it| ShownAlert::from(&it.notice(None))));
    let pending = Vec::from_iter(rule.pending().map(|it| it.labels.clone()));
    let state = match rule.is_evaluated && is_current {
        _ if rule.failure.is_some() => State::Failing,
        _ if !firing.is_empty() => State::Firing,
        _ if !pending.is_empty() => State::Pending,
        true => State::Ok,
        false => State::New,
    };
    RuleStatus {
        name: name.to_owned(),
        state,
        no_data: rule.has_no_data && is_current,
        muted: rule.muted.clone(),
        judged_from: None,
        delivery_error: None,
        firing,
        pending,
        history: rule.history.iter().rev().map(ShownAlert::from).collect(),
    }
}
