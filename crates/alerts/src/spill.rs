//! Keeps in the bucket the finished alerts that a receiver refuses, once they no longer fit into memory.
//!
//! Each object has some alerts of one shard for one receiver, in the form of a state. It is written before the shard
//! counts those as delivered, and deleted once the receiver has confirmed them. So a fault can only repeat them.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use stratum_model::Nanos;
use tokio::time::Instant;

use crate::{
    alert::{Alert, Cause, Durability},
    delivery::HOLD_MAX,
    erasure::erase_in,
    level_1::decode,
    notifier::{Receiver, ReceiverKind},
    reading::Labels,
    shard::{Context, Shard},
    state::{Stamp, State},
    stored::{self, Unavailable, backlog_path},
};

/// Of one object, which is then mostly one request.
const ALERTS_MAX: usize = 100;
/// Between two writes of the shard, for which its new alerts wait.
const OBJECTS_MAX: usize = 64;
const WRITES_MAX: usize = 16;
const STUCK_PAUSE: Duration = Duration::from_mins(1);
/// The `rule` of a damaged object's failure. No rule can have this name.
const BACKLOGS: &str = "alerts/backlog";

/// Moves out some of what the refusing receivers have not heard of at all. Each rule keeps its newest, to show the refusal.
pub async fn spill(context: &Context, shard: &Shard, now: Nanos) -> Result<(), Unavailable> {
    let refusing = (shard.held.lock().state).out_of_reach(&context.notifier.keys());
    // Only a shard of rules has backlogs.
    let path = |receiver: &str, time| backlog_path(&shard.path, receiver, time).ok_or(Unavailable);
    for receiver in &refusing {
        path(receiver, now)?;
        let parts = oldest(&shard.held.lock().state, receiver, now);
        let write = |(part, time): (State, Nanos)| async move {
            let path = path(receiver, time)?;
            let (objects, json) = (context.library.objects(), part.encode());
            // If a reply is lost, the client's next try meets its own object.
            if stored::write(objects, &path, json, None).await?.is_none() {
                stored::read(objects, &path).await?.ok_or(Unavailable)?;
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
        let unheard = rule
            .ended
            .iter()
            .filter(|it| it.receipt(receiver).is_none() && it.durability == Durability::Written);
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

/// The objects that the bucket has not given or not deleted. Each waits a while, so that it holds up no other.
#[derive(Default)]
pub struct Stuck {
    until: HashMap<Path, Instant>,
    /// Those that have been sent, or reported as damaged.
    undeleted: HashSet<Path>,
}

impl Stuck {
    pub fn is_due(&self, path: &Path) -> bool {
        self.until.get(path).is_none_or(|it| *it <= Instant::now())
    }

    fn pause(&mut self, path: &Path) {
        (self.until).insert(path.clone(), Instant::now() + STUCK_PAUSE);
    }
}

/// Sends the object at `path` to its `receiver`, and deletes it.
pub async fn send(
    context: &Context,
    shard: &Shard,
    receiver: &Receiver,
    path: &Path,
    stuck: &mut Stuck,
    now: Nanos,
) -> Result<(), String> {
    let objects = context.library.objects();
    let found = match stuck.undeleted.remove(path) {
        true => Ok(None),
        false => stored::read(objects, path).await,
    };
    if let Ok(Some((_, json))) = &found {
        let now = context.node.now().unwrap_or(now);
        let part = decode(json, &[], now);
        if part.is_damaged {
            report_damage(shard, path, now);
            // The failure is written before its cause is deleted.
            stuck.pause(path);
            stuck.undeleted.insert(path.clone());
            return Ok(());
        }
        let notices = notices(part, shard, receiver, now);
        let mut rest = &notices[..];
        while !rest.is_empty() {
            let sending = context
                .notifier
                .send_first(receiver, &shard.tenant, rest, now);
            rest = &rest[sending.await?..];
        }
    }
    if found.is_ok() && stored::delete(objects, path).await.is_ok() {
        stuck.until.remove(path);
        shard.held.lock().backlogs.remove(path);
        return Ok(());
    }
    stuck.pause(path);
    found.map_err(|Unavailable| format!("the bucket does not give {path}"))?;
    tracing::warn!(%path, "the bucket does not delete a backlog of alerts that has been sent");
    stuck.undeleted.insert(path.clone());
    Ok(())
}

/// Whose alerts it had is unknown, so the failure is of no saved rule.
fn report_damage(shard: &Shard, path: &Path, now: Nanos) {
    tracing::warn!(%path, "a backlog of alerts is damaged, and cannot be sent");
    let why = format!("{path} is damaged, so a receiver will never hear of its finished alerts");
    shard.held.lock().change(BACKLOGS, |state, _| {
        state.raise(Alert::of_failure(BACKLOGS, Labels::new(), &why, now));
        state.delete(now);
    });
    shard.changed.notify_one();
}

/// None of them ends an alert of the same identity that the `receiver` has open. That one's end will do.
fn notices(part: State, shard: &Shard, receiver: &Receiver, now: Nanos) -> Vec<Alert> {
    let (mut held, key, mut notices) = (shard.held.lock(), receiver.key(), Vec::new());
    for (name, mut rule) in part.rules {
        let mut own = held.state.rules.get_mut(&name);
        rule.erase(own.iter().flat_map(|it| it.erased.clone()));
        rule.redact(std::slice::from_ref(&key));
        // Another alert's repeated end would end these too.
        let sent = HashSet::<_>::from_iter(rule.ended.iter().map(Alert::identity));
        let twins = own.iter_mut().flat_map(|it| &mut it.ended);
        (twins.filter(|it| sent.contains(&it.identity()))).for_each(|it| it.stop_repeating(&key));
        let own = own.into_iter().flat_map(|it| it.alerts());
        let open = own.filter(|it| it.receipt(&key).is_some_and(|it| !it.has_end));
        let open = HashSet::<_>::from_iter(open.map(Alert::identity));
        for alert in &rule.ended {
            let (start, is_open) = (alert.start(), open.contains(&alert.identity()));
            match receiver.kind {
                ReceiverKind::Webhook if is_open => notices.push(start),
                ReceiverKind::Webhook => notices.extend([start, alert.notice(alert.ended)]),
                ReceiverKind::Alertmanager if is_open => {}
                // It fires there until then.
                ReceiverKind::Alertmanager => notices.push(start.notice(Some(now + HOLD_MAX))),
            }
        }
    }
    notices
}
