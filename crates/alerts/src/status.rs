//! The rules' states as the API shows them. Any node reads them from the bucket.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::Serialize;
use stratum_model::Tenant;
use stratum_saved::{Kind, Library, Saved};
use stratum_search::format_time;

use crate::{
    group::{Rule, groups_of},
    reading::Labels,
    runner::read_state,
    state::{Alert, Cause, GroupState, RuleState},
};

const READS_MAX: usize = 32;
/// Of each rule.
const HISTORY_SHOWN_MAX: usize = 50;

#[derive(Serialize, JsonSchema)]
pub struct RuleStatus {
    pub name: String,
    pub state: State,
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
    /// The path of its search in the web UI, for the window in which it began.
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
            link,
            began: format_time(began),
            ended: ended.map(format_time),
        }
    }
}

/// Of each of a tenant's rules, by name. An error says how the bucket failed.
pub async fn statuses(
    library: &Library,
    tenant: &Tenant,
    is_shown: impl Fn(&Saved) -> bool,
) -> Result<Vec<RuleStatus>, String> {
    let listed = library
        .list(Kind::Alerts, Some(tenant))
        .await
        .map_err(|it| it.to_string())?;
    if let Some(error) = listed.iter().find_map(|it| {
        it.1.as_ref()
            .err()
            .filter(|it| matches!(it, stratum_saved::Error::Unreadable(..)))
    }) {
        return Err(error.to_string());
    }
    let saved = listed
        .into_iter()
        .filter_map(|it| it.1.ok())
        .filter(|it| is_shown(it));
    let (rules, mut all): (Vec<_>, Vec<_>) = saved
        .map(|it| {
            Rule::parse(&it).map(Arc::new).map_err(|why| {
                let failure = Some(Alert::of_failure(
                    &it.name,
                    Labels::new(),
                    &why.to_string(),
                    it.saved_at,
                ));
                status(
                    &it.name,
                    &RuleState {
                        failure,
                        ..RuleState::default()
                    },
                    &[],
                    true,
                )
            })
        })
        .partition_result();
    let read = |(path, rules): (_, Vec<_>)| async move {
        read_state(library.objects(), &path)
            .await
            .map(|state| of_group(&rules, &state))
    };
    let groups = stream::iter(groups_of(rules))
        .map(read)
        .buffer_unordered(READS_MAX);
    all.extend(groups.try_concat().await?);
    all.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(all)
}

fn of_group(rules: &[Arc<Rule>], group: &GroupState) -> Vec<RuleStatus> {
    let ended = group.history.iter().rev().filter(|it| it.ended.is_some());
    let (history, quiet) = (ended.into_group_map_by(|it| &it.rule), RuleState::default());
    let of_rule = |name: &String| {
        let history = history.get(name).map_or(&[][..], Vec::as_slice);
        status(
            name,
            group.rules.get(name).unwrap_or(&quiet),
            history,
            group.evaluated != 0,
        )
    };
    rules.iter().map(|it| of_rule(&it.name)).collect()
}

fn status(name: &str, rule: &RuleState, history: &[&Alert], is_evaluated: bool) -> RuleStatus {
    let firing = Vec::from_iter(rule.firing().map(ShownAlert::from));
    let pending = Vec::from_iter(rule.pending().map(|it| it.labels.clone()));
    let state = match is_evaluated {
        _ if rule.failure.is_some() => State::Failing,
        _ if !firing.is_empty() => State::Firing,
        _ if !pending.is_empty() => State::Pending,
        true => State::Ok,
        false => State::New,
    };
    let history = history
        .iter()
        .take(HISTORY_SHOWN_MAX)
        .map(|it| ShownAlert::from(*it))
        .collect();
    RuleStatus {
        name: name.to_owned(),
        state,
        firing,
        pending,
        history,
    }
}
