//! Sends each receiver the difference between a shard's alerts and what it has confirmed.
//!
//! An owner that is killed just after it has sent a start takes the receipt with it. The state is then the same as if
//! the start had never been sent, but Alertmanager must hold a late alert and not one that it had on time. So the next
//! owner asks it first.

use std::{collections::HashMap, time::Duration};

use object_store::path::Path;
use stratum_model::Nanos;
use tokio::time::{Instant, sleep, timeout};

use super::{
    drain,
    notifier::{Notifier, Receiver, ReceiverKind},
    receipts::{confirm, owed_to_alertmanager, owed_to_webhook},
};
use crate::{
    eval::alert::{Alert, Durability},
    store::{
        objects::backlog_of,
        shard::{Context, Shard},
    },
};

const RENEWAL_PERIOD: Duration = Duration::from_secs(30);
const REDELIVERY_PAUSE: Duration = Duration::from_secs(5);
/// Between two looks at the ends that are held back.
const HOLD_PAUSE: Duration = Duration::from_secs(1);

/// Runs until it is dropped.
pub async fn keep_delivering(
    context: &Context,
    notifier: &Notifier,
    shard: &Shard,
    receiver: &Receiver,
) {
    let (key, mut written) = (receiver.key(), shard.written.subscribe());
    let (mut renewal, mut stuck) = (Instant::now(), drain::Stuck::default());
    // While it sends, it does not see when an alert ends.
    let mut busy_since = Some(0);
    // Since it last sent anything.
    let mut has_asked = false;
    loop {
        written.mark_unchanged();
        let (renews, mut is_holding) = (renewal <= Instant::now(), false);
        let (mut notices, mut backlog, now) = (Vec::new(), None, context.node.now());
        let mut doubtful = Vec::new();
        if let (mut held, Some(now)) = (shard.held.lock(), now)
            && held.assignment.is_some()
        {
            let looked = busy_since.unwrap_or(now);
            busy_since.take_if(|_| held.is_loaded);
            for rule in held.state.rules.values_mut() {
                notices.extend(match receiver.kind {
                    ReceiverKind::Webhook => owed_to_webhook(rule, &key),
                    ReceiverKind::Alertmanager => {
                        let is_doubtful = |it: &&Alert| !it.is_own && it.receipt(&key).is_none();
                        doubtful.extend(rule.alerts().filter(is_doubtful).cloned());
                        owed_to_alertmanager(rule, &key, renews, looked, now)
                    }
                });
                let mut receipts = rule.ended.iter().filter_map(|it| it.receipt(&key));
                is_holding |= receipts.any(|it| it.held_until.is_some() && !it.has_end);
            }
            // What is new goes first.
            let is_own = |it: &&Path| backlog_of(it).is_some_and(|it| it.1 == key);
            let is_waiting = held.backlogs.iter().any(|it| is_own(&it));
            // Only the stored state knows which of those alerts have fired again.
            if notices.is_empty() && held.is_whole() {
                backlog = held
                    .backlogs
                    .iter()
                    .filter(is_own)
                    .find(|it| stuck.is_due(it))
                    .cloned();
            }
            if notices.is_empty() && !is_waiting && held.note_refusal(&key, None) {
                shard.changed.notify_one();
            }
        }
        notices.retain(|it| it.durability == Durability::Written);
        if notices.is_empty() && backlog.is_none() {
            let until_renewal = renewal
                .checked_duration_since(Instant::now())
                .filter(|_| !renews);
            let pause = is_holding.then_some(HOLD_PAUSE).or(until_renewal);
            _ = timeout(pause.unwrap_or(RENEWAL_PERIOD), written.changed()).await;
            continue;
        }
        busy_since = busy_since.or(now);
        if !doubtful.is_empty() && !has_asked {
            if recover_receipts(context, notifier, shard, receiver, &doubtful).await {
                // As with the receipts that were stored, it is not known since when those alerts have been over.
                busy_since = Some(0);
            }
            // The notices may be out of date by now.
            has_asked = true;
            continue;
        }
        has_asked = false;
        let sent = match (&backlog, now.unwrap_or_default()) {
            (Some(path), now) => {
                drain::send(context, notifier, shard, receiver, path, &mut stuck, now).await
            }
            (None, now) => send(context, notifier, shard, receiver, notices, now).await,
        };
        let outcome = if sent.is_ok() { "sent" } else { "failed" };
        metrics::counter!("stratum_alert_deliveries_total", "outcome" => outcome).increment(1);
        let refusal = (sent.as_ref().err()).map(|it| format!("{:?}: {it}", receiver.kind));
        if shard.held.lock().note_refusal(&key, refusal) {
            shard.changed.notify_one();
        }
        match sent {
            Ok(()) if renews => renewal = Instant::now() + RENEWAL_PERIOD,
            Ok(()) => {}
            Err(error) => {
                tracing::warn!(kind = ?receiver.kind, error, "could not send alerts");
                sleep(REDELIVERY_PAUSE).await;
            }
        }
    }
}

/// Gives the `doubtful` alerts that an Alertmanager has their receipts. Returns whether it has any.
async fn recover_receipts(
    context: &Context,
    notifier: &Notifier,
    shard: &Shard,
    receiver: &Receiver,
    doubtful: &[Alert],
) -> bool {
    let found = notifier
        .received_at(receiver, &shard.tenant, doubtful)
        .await;
    let Some((found, now)) = found.filter(|it| !it.is_empty()).zip(context.node.now()) else {
        return false;
    };
    let times =
        HashMap::<_, _>::from_iter(found.iter().map(|(it, at)| ((&it.rule, it.key()), *at)));
    let (mut held, key) = (shard.held.lock(), receiver.key());
    for alert in held.state.alerts_mut() {
        if let Some(at) = times.get(&(&alert.rule, alert.key())).copied() {
            alert.confirm(&key, at.min(now));
        }
    }
    held.touch();
    shard.changed.notify_one();
    true
}

async fn send(
    context: &Context,
    notifier: &Notifier,
    shard: &Shard,
    receiver: &Receiver,
    notices: Vec<Alert>,
    now: Nanos,
) -> Result<(), String> {
    let mut rest = &notices[..];
    let now = || context.node.now().unwrap_or(now);
    while !rest.is_empty() {
        let count = notifier
            .send_first(receiver, &shard.tenant, rest, now())
            .await?;
        let (mut held, now) = (shard.held.lock(), now());
        for sent in rest[..count].chunk_by(|a, b| a.rule == b.rule) {
            if let Some(rule) = held.state.rules.get_mut(&sent[0].rule) {
                confirm(rule, receiver, sent, now);
            }
        }
        held.touch();
        shard.changed.notify_one();
        rest = &rest[count..];
    }
    Ok(())
}
