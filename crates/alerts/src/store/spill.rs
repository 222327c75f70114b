//! Keeps in the bucket the finished alerts that a receiver refuses, once they no longer fit into memory.
//!
//! Each object has some alerts of one shard for one receiver, in the form of a state. It is written before the shard
//! counts those as delivered, and deleted once the receiver has confirmed them. So a fault can only repeat them.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_model::Nanos;
use stratum_saved::Labels;

use super::{
    erasure::erase_in,
    objects::{self, Unavailable, backlog_path},
    shard::{Context, Shard},
};
use crate::eval::{
    alert::{Alert, Cause, Durability},
    state::{Stamp, State},
};

/// Of one object, which is then mostly one request.
const ALERTS_MAX: usize = 100;
/// Between two writes of the shard, for which its new alerts wait.
const OBJECTS_MAX: usize = 64;
const WRITES_MAX: usize = 16;

/// Moves out some of what the refusing receivers have not heard of. Each rule keeps its newest, to show the refusal.
pub async fn spill(context: &Context, shard: &Shard, now: Nanos) -> Result<(), Unavailable> {
    let refusing = (shard.held.lock().state).out_of_reach(&context.receivers);
    // Only a shard of rules has backlogs.
    let path = |receiver: &str, time| backlog_path(&shard.path, receiver, time).ok_or(Unavailable);
    for receiver in &refusing {
        path(receiver, now)?;
        let parts = oldest(&shard.held.lock().state, receiver, now);
        let write = |(part, time): (State, Nanos)| async move {
            let path = path(receiver, time)?;
            let (objects, json) = (context.library.objects(), part.encode());
            // If a reply is lost, the client's next try meets its own object.
            if objects::write(objects, &path, json, None).await?.is_none() {
                objects::read(objects, &path).await?.ok_or(Unavailable)?;
            }
            Ok((path, part))
        };
        let writes = stream::iter(parts.into_iter().zip(now..)).map(write);
        let (mut writes, mut written) = (writes.buffered(WRITES_MAX), Vec::new());
        let outcome = loop {
            match writes.try_next().await {
                Ok(Some(it)) => written.push(it),
                end => break end,
            }
        };
        let rules = written.iter().flat_map(|it| it.1.rules.values());
        let moved = HashSet::<_>::from_iter(rules.flat_map(|it| &it.ended).map(key_of));
        let mut held = shard.held.lock();
        for rule in held.state.rules.values_mut() {
            let is_moved = |it: &Alert| moved.contains(&key_of(it));
            for place in rule.ended.iter().positions(is_moved).collect_vec() {
                rule.ended[place].excuse(receiver);
                rule.changes += 1;
            }
        }
        held.backlogs.extend(written.iter().map(|it| it.0.clone()));
        if !written.is_empty() {
            held.touch();
        }
        outcome?;
    }
    Ok(())
}

/// Takes a purge's marks into the shard's objects, which may have been on their way while it listed them. Runs until
/// it is dropped.
pub async fn keep_erasing(context: &Context, shard: &Shard) {
    let (mut written, mut marks, mut done) =
        (shard.written.subscribe(), Marks::new(), HashSet::new());
    while written.changed().await.is_ok() {
        let backlogs = shard.held.lock().backlogs.clone();
        done.retain(|it| backlogs.contains(it));
        let Some(now) = context.node.now().filter(|_| !backlogs.is_empty()) else {
            continue;
        };
        let newest = marks_of(&shard.held.lock().state);
        if newest.iter().any(|(key, time)| marks.get(key) < Some(time)) {
            done.clear();
        }
        marks = newest;
        let mark = |it: &Alert| {
            let time = marks.get(&(it.rule.clone(), it.group)).copied();
            time.filter(|time| it.began <= *time)
        };
        for path in backlogs.into_iter().filter(|_| !marks.is_empty()) {
            if !done.contains(&path) {
                match erase_in(context.library.objects(), &path, &mark, now, false).await {
                    Ok(_) => _ = done.insert(path),
                    Err(Unavailable) => break,
                }
            }
        }
    }
}

/// By rule and group, as in [`RuleState::erased`].
type Marks = HashMap<(String, u64), Nanos>;

fn marks_of(state: &State) -> Marks {
    let marks = state.rules.iter().flat_map(|(name, rule)| {
        (rule.erased.iter()).map(|(group, time)| ((name.clone(), *group), *time))
    });
    marks.collect()
}

fn key_of(alert: &Alert) -> (&str, (Cause, &Labels, Nanos), Option<Nanos>) {
    (&alert.rule, alert.key(), alert.ended)
}

/// The content of each new object.
fn oldest(state: &State, receiver: &str, now: Nanos) -> Vec<State> {
    let unheard = state.rules.values().flat_map(|rule| {
        let unheard =
            rule.ended.iter().filter(|it| !it.fires()).filter(|it| {
                it.receipt(receiver).is_none() && it.durability == Durability::Written
            });
        unheard.dropping_back(1).map(move |it| (rule, it))
    });
    let mut parts = Vec::new();
    for alerts in &unheard.take(OBJECTS_MAX * ALERTS_MAX).chunks(ALERTS_MAX) {
        let mut part = State {
            stamp: Some(Stamp::OF_NO_OWNER),
            receivers: [(receiver.to_owned(), now)].into(),
            ..State::default()
        };
        for (rule, alert) in alerts {
            let own = part.rules.entry(alert.rule.clone()).or_default();
            own.labels.clone_from(&rule.labels);
            own.ended.push(alert.notice(alert.ended));
        }
        parts.push(part);
    }
    parts
}
