//! Keeps in the bucket the finished alerts that a receiver refuses, once they no longer fit into memory.
//!
//! Each object has some alerts of one shard for one receiver, in the form of a state. It is written before the shard
//! counts those as delivered, and deleted once the receiver has confirmed them. So a fault can only repeat them.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use stratum_model::Nanos;

use crate::{
    alert::{Alert, Cause},
    delivery::HOLD_OF_PAST_MIN,
    level_1::{decode, encode},
    notifier::{Receiver, ReceiverKind},
    reading::Labels,
    shard::{Context, Shard},
    state::{RuleState, Stamp, State},
    stored::{self, Unavailable, backlog_path},
};

/// Of one object, which is then mostly one request.
const ALERTS_MAX: usize = 100;
/// Between two writes of the shard, for which its new alerts wait.
const OBJECTS_MAX: usize = 64;
const WRITES_MAX: usize = 16;

/// Moves out some of what the refusing receivers have not heard of at all. Each rule keeps its newest, to show the refusal.
pub async fn spill(context: &Context, shard: &Shard, now: Nanos) -> Result<(), Unavailable> {
    let refusing = shard
        .held
        .lock()
        .state
        .refusals
        .keys()
        .cloned()
        .collect_vec();
    // Release 0.2 would take such an object for a state, so at level 1 it has no path.
    let path = |receiver: &str, time| backlog_path(&shard.path, receiver, time).ok_or(Unavailable);
    for receiver in &refusing {
        path(receiver, now)?;
        let parts = oldest(&shard.held.lock().state, receiver, now);
        let write = |(part, time): (State, Nanos)| async move {
            let path = path(receiver, time)?;
            let json = encode(&part, &path);
            let written = stored::write(context.library.objects(), &path, json, None).await?;
            written.map(|_| (path, part)).ok_or(Unavailable)
        };
        let writes = stream::iter(parts.into_iter().zip(now..)).map(write);
        let written: Vec<_> = writes.buffered(WRITES_MAX).try_collect().await?;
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
        held.touch();
    }
    Ok(())
}

fn key_of(alert: &Alert) -> (&str, (Cause, &Labels, Nanos), Option<Nanos>) {
    (&alert.rule, alert.key(), alert.ended)
}

/// The content of each new object.
fn oldest(state: &State, receiver: &str, now: Nanos) -> Vec<State> {
    let unheard = state.rules.values().flat_map(|rule| {
        let unheard = rule
            .ended
            .iter()
            .filter(|it| it.receipt(receiver).is_none());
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

/// Sends the object at `path` to its `receiver`, and deletes it.
pub async fn send(
    context: &Context,
    shard: &Shard,
    receiver: &Receiver,
    path: &Path,
    now: Nanos,
) -> Result<(), String> {
    let objects = context.library.objects();
    let unavailable = |Unavailable| format!("the bucket does not give or delete {path}");
    if let Some((_, json)) = stored::read(objects, path).await.map_err(unavailable)? {
        let now = context.node.now().unwrap_or(now);
        let part = decode(&json, &[], now);
        if part.is_damaged {
            tracing::warn!(%path, "a backlog of alerts is damaged, and cannot be sent");
        }
        let notices = notices(part, shard, receiver, now);
        let mut rest = &notices[..];
        while !rest.is_empty() {
            let sending = context
                .notifier
                .send_first(receiver, &shard.tenant, rest, now);
            rest = &rest[sending.await?..];
        }
        stored::delete(objects, path).await.map_err(unavailable)?;
    }
    shard.held.lock().backlogs.remove(path);
    Ok(())
}

/// None of them ends an alert of the same identity that the `receiver` has open. That one's end will do.
fn notices(part: State, shard: &Shard, receiver: &Receiver, now: Nanos) -> Vec<Alert> {
    let (held, key, mut notices) = (shard.held.lock(), receiver.key(), Vec::new());
    for (name, rule) in &part.rules {
        let own = held
            .state
            .rules
            .get(name)
            .into_iter()
            .flat_map(RuleState::alerts);
        let open = own.filter(|it| it.receipt(&key).is_some_and(|it| !it.has_end));
        let open = HashSet::<_>::from_iter(open.map(Alert::identity));
        for alert in &rule.ended {
            let (start, is_open) = (alert.start(), open.contains(&alert.identity()));
            match receiver.kind {
                ReceiverKind::Webhook if is_open => notices.push(start),
                ReceiverKind::Webhook => notices.extend([start, alert.notice(alert.ended)]),
                ReceiverKind::Alertmanager if is_open => {}
                // It fires there until then.
                ReceiverKind::Alertmanager => {
                    notices.push(start.notice(Some(now + HOLD_OF_PAST_MIN)))
                }
            }
        }
    }
    notices
}
