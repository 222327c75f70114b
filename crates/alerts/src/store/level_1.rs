//! Reads the states of feature level 1, where the rules that shared a search had one object, and moves them into shards.
//!
//! One that has no stamp has a single cursor and history for all its rules, and a queue for each receiver.

use std::collections::{BTreeMap, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{ObjectStore, path::Path};
use serde::Deserialize;
use stratum_model::{Nanos, Tenant};
use stratum_saved::id_of;

use super::objects::{self, Unavailable};
use crate::eval::{
    alert::{Alert, Cause},
    labels::{group_of, label_value},
    state::{RuleState, Stamp, State},
};

const REQUESTS_MAX: usize = 32;

#[derive(Default, Deserialize)]
#[serde(default)]
struct OldFields {
    /// The end of the last window that was evaluated.
    evaluated: Nanos,
    /// Oldest first.
    history: Vec<Alert>,
    /// For each receiver, the starts and ends that it has yet to confirm.
    unsent: BTreeMap<String, Vec<Alert>>,
}

/// Reads a state of any level. Without a stamp, this node's `receivers` are taken to have all that is not queued.
pub fn decode(json: &[u8], receivers: &[String], now: Nanos) -> State {
    let decoded = serde_json::from_slice(json).and_then(|state: State| match state.stamp {
        Some(_) => Ok(state),
        None => Ok(convert(
            state,
            serde_json::from_slice(json)?,
            receivers,
            now,
        )),
    });
    decoded.unwrap_or(State {
        is_damaged: true,
        ..State::default()
    })
}

fn convert(mut state: State, old: OldFields, receivers: &[String], now: Nanos) -> State {
    let receivers = receivers.iter().chain(old.unsent.keys());
    state.receivers = receivers.map(|it| (it.clone(), now)).collect();
    let ends = old.history.iter().chain(old.unsent.values().flatten());
    let ends = ends.filter_map(|it| Some((it, it.ended?)));
    for (alert, ended) in ends.unique_by(|it| (&it.0.rule, it.0.key())) {
        let group = match alert.cause {
            Cause::Condition => group_of(&alert.labels),
            Cause::Failure => 0,
        };
        let rule = state.rules.entry(alert.rule.clone()).or_default();
        rule.end(
            Alert {
                group,
                ..alert.clone()
            },
            ended,
        );
    }
    for receiver in Vec::from_iter(state.receivers.keys().cloned()) {
        let queue = old.unsent.get(&receiver).into_iter().flatten();
        // The first that is queued of each alert.
        let queued = HashMap::<_, _>::from_iter(queue.rev().map(|it| ((&it.rule, it.key()), it)));
        for alert in state.alerts_mut() {
            match queued.get(&(&alert.rule, alert.key())).copied() {
                Some(start) if start.ended.is_none() => {
                    alert.first = Some((start.value, start.summary.clone()).into())
                }
                end => {
                    alert.confirm(&receiver, alert.began).has_end =
                        alert.ended.is_some() && end.is_none()
                }
            }
        }
    }
    for rule in state.rules.values_mut() {
        resume_at(rule, old.evaluated);
        for series in &mut rule.series {
            let empty = series.labels.values_mut().filter(|it| it.is_empty());
            empty.for_each(|it| *it = label_value("").into());
            (series.firing.iter_mut()).for_each(|it| it.group = group_of(&series.labels));
        }
    }
    state
}

fn resume_at(rule: &mut RuleState, evaluated: Nanos) {
    (rule.evaluated, rule.is_evaluated) = (evaluated, evaluated != 0);
}

/// Merges some objects of a tenant into its shards, and then deletes them. Each comes with the names of the rules
/// whose states it had. If this is cut short, it can be done again.
pub async fn migrate(
    objects: &dyn ObjectStore,
    tenant: &Tenant,
    sources: Vec<(Path, Vec<String>)>,
    receivers: &[String],
    now: Nanos,
) -> Result<(), Unavailable> {
    let reads = stream::iter(sources)
        .map(|(path, names)| async move { (objects::read(objects, &path).await, path, names) });
    let (mut reads, mut shards) = (reads.buffered(REQUESTS_MAX), BTreeMap::<_, State>::new());
    let (mut paths, mut outcome) = (Vec::new(), Ok(()));
    while let Some((found, path, names)) = reads.next().await {
        // One that cannot be read holds up no other.
        let Ok(Some((version, json))) = found.map_err(|error| outcome = Err(error)) else {
            continue;
        };
        paths.push((path, version));
        let mut source = decode(&json, receivers, now);
        // One without a stamp does not list the rules that have no groups.
        let old: OldFields = serde_json::from_slice(&json).unwrap_or_default();
        for name in names {
            let rule = source.rules.entry(name).or_default();
            if rule.evaluated == 0 {
                resume_at(rule, old.evaluated);
            }
        }
        for (name, rule) in source.rules {
            let shard = shards.entry(objects::shard_path(tenant, &id_of(&name)));
            let part = State {
                rules: [(name, rule)].into(),
                receivers: source.receivers.clone(),
                ..State::default()
            };
            shard.or_default().merge(part, now);
        }
    }
    let merge = |(path, mut state): (Path, State)| async move {
        let (version, json) = objects::read(objects, &path).await?.unzip();
        if let Some(json) = json {
            state.merge(decode(&json, receivers, now), now);
        }
        state.stamp = Some(Stamp::OF_NO_OWNER);
        let written = objects::write(objects, &path, state.encode(), version.as_ref()).await?;
        written.map(drop).ok_or(Unavailable)
    };
    stream::iter(shards)
        .map(Ok)
        .try_for_each_concurrent(REQUESTS_MAX, merge)
        .await?;
    let delete = |(path, merged)| async move {
        // Its last owner may have written it since, and then it is to be merged again.
        match objects::read(objects, &path).await? {
            Some((version, _)) if version == merged => objects::delete(objects, &path).await,
            _ => Ok(()),
        }
    };
    stream::iter(paths)
        .map(Ok)
        .try_for_each_concurrent(REQUESTS_MAX, delete)
        .await?;
    outcome
}
