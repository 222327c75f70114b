//! Sends a receiver the finished alerts that were spilled into the bucket while it refused them.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use object_store::path::Path;
use stratum_model::Nanos;
use stratum_saved::Labels;
use tokio::time::Instant;

use super::{
    notifier::{Notifier, Receiver, ReceiverKind},
    receipts::HOLD_MAX,
};
use crate::{
    eval::{alert::Alert, state::State},
    store::{
        level_1::decode,
        objects::{self, Unavailable},
        shard::{Context, Shard},
    },
};

const STUCK_PAUSE: Duration = Duration::from_mins(1);
/// The `rule` of a damaged object's failure. No rule can have this name.
const BACKLOGS: &str = "alerts/backlog";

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
    notifier: &Notifier,
    shard: &Shard,
    receiver: &Receiver,
    path: &Path,
    stuck: &mut Stuck,
    now: Nanos,
) -> Result<(), String> {
    let objects = context.library.objects();
    let found = match stuck.undeleted.remove(path) {
        true => Ok(None),
        false => objects::read(objects, path).await,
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
            let sending = notifier.send_first(receiver, &shard.tenant, rest, now);
            rest = &rest[sending.await?..];
        }
    }
    if found.is_ok() && objects::delete(objects, path).await.is_ok() {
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
