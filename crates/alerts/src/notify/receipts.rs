//! What each receiver is owed of a rule's alerts, and what its reply confirms. No I/O, no clocks.
//!
//! A *notice* is an alert as it is sent: its start, or with `ended` its end.
//!
//! Invariant: no end is sent after the start of an alert of the same identity that still fires. A node that is behind
//! cannot know of another's, so it tells Alertmanager of no end, which would end that one too.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use stratum_model::{MINUTE, Nanos, SECOND};

use super::notifier::{Receiver, ReceiverKind};
use crate::eval::{
    alert::{Alert, Cause},
    state::RuleState,
};

/// Alertmanager tells nobody of an alert that ends before its group is next sent. By default that takes
/// up to five minutes.
pub const HOLD_MAX: Nanos = 6 * MINUTE;
/// Alertmanager keeps no alert on disk. If it restarts before it has sent a group, only a repeat of the end resolves
/// the page. Its API asks for so long.
const REPEAT_TIME: Nanos = 5 * MINUTE;
/// An alert that a receiver has had for less than this at its end was all but over.
const MOMENT: Nanos = 2 * SECOND;

/// A webhook hears each start and each end once.
pub fn owed_to_webhook(rule: &RuleState, receiver: &str) -> Vec<Alert> {
    let heard = (rule.alerts()).filter(|it| it.fires() && it.receipt(receiver).is_some());
    let heard = HashSet::<_>::from_iter(heard.map(Alert::identity));
    let owed = rule.alerts().map(|alert| {
        let receipt = alert.receipt(receiver);
        let owes_end = !alert.fires()
            && receipt.is_none_or(|it| !it.has_end)
            && !heard.contains(&alert.identity());
        (alert, receipt.is_none(), owes_end)
    });
    // Two owners may each have ended one alert.
    let owed = owed.unique_by(|&(alert, start, end)| (alert.key(), alert.ended, start, end));
    let notices = owed.flat_map(|(alert, start, end)| {
        [
            start.then(|| alert.start()),
            end.then(|| alert.notice(alert.ended)),
        ]
    });
    notices.flatten().collect()
}

/// Alertmanager knows only the present. So an alert that it got late goes on there for its true length.
///
/// An alert whose end is new here may have been over ever since the delivery last `looked`.
pub fn owed_to_alertmanager(
    rule: &mut RuleState,
    receiver: &str,
    renews: bool,
    looked: Nanos,
    now: Nanos,
) -> Vec<Alert> {
    for alert in &mut rule.ended {
        let length = alert.ended.map_or(0, |it| it - alert.began);
        // A start that was confirmed well before this was not late, however late the end is seen here.
        let over_at = match alert.cause {
            Cause::Condition => alert.began + length + rule.schedule.1,
            Cause::Failure => 0,
        };
        for receipt in alert
            .receipts
            .iter_mut()
            .filter(|it| it.receiver == receiver)
        {
            let life = match looked.max(over_at) - receipt.since < MOMENT && !alert.is_of_outage {
                true => HOLD_MAX,
                false => length.min(HOLD_MAX),
            };
            let until = receipt.held_until.unwrap_or(receipt.since + life);
            receipt.held_until = Some(until.min(now + HOLD_MAX));
        }
    }
    let unended = rule
        .alerts()
        .filter(|it| it.receipt(receiver).is_none_or(|it| !it.has_end));
    let (live, over): (Vec<_>, Vec<_>) = unended.partition(|alert| {
        let held_until = alert.receipt(receiver).and_then(|it| it.held_until);
        alert.fires() || held_until.is_none_or(|it| now < it)
    });
    let identities = HashSet::<_>::from_iter(live.iter().map(|it| it.identity()));
    let is_behind = rule.is_behind(now, MOMENT);
    let must_wait = |alert: &Alert| is_behind && alert.cause == Cause::Condition;
    let ends = over
        .iter()
        .filter(|it| !identities.contains(&it.identity()) && !must_wait(it));
    let starts = live
        .iter()
        .filter(|it| renews || it.receipt(receiver).is_none());
    // A rival may be raising the next alert from the window that is due. A repeat can wait for that.
    let may_repeat = renews && !rule.is_behind(now, 0);
    let repeats = rule.ended.iter().filter(|it| {
        may_repeat && it.is_repeated_to(receiver) && !identities.contains(&it.identity())
    });
    let notices = (repeats.chain(ends.copied()).map(|it| it.notice(it.ended)))
        .chain(starts.map(|it| match it.receipt(receiver) {
            Some(_) => it.notice(None),
            None => it.start(),
        }))
        .collect();

    // The end of a later alert of the same identity will do for these.
    let is_superseded = |alert: &Alert| {
        let held_until = alert.receipt(receiver).and_then(|it| it.held_until);
        !alert.fires()
            && held_until.is_some_and(|it| it <= now)
            && identities.contains(&alert.identity())
    };
    for place in rule.ended.iter().positions(is_superseded).collect_vec() {
        let receipt = rule.ended[place].confirm(receiver, now);
        (receipt.has_end, receipt.repeat_until) = (true, None);
    }
    notices
}

/// The state may have changed while the notices were on their way.
pub fn confirm(rule: &mut RuleState, receiver: &Receiver, sent: &[Alert], now: Nanos) {
    let (is_webhook, receiver) = (receiver.kind == ReceiverKind::Webhook, &*receiver.key());
    rule.changes += 1;
    let notices = HashSet::<_>::from_iter(sent.iter().map(|it| (it.key(), it.ended)));
    let last_words = HashMap::<_, _>::from_iter(sent.iter().map(|it| (it.identity(), it.ended)));
    for alert in rule.alerts_mut() {
        let [has_start, is_whole] =
            [None, alert.ended].map(|it| notices.contains(&(alert.key(), it)));
        let is_resolved = matches!(last_words.get(&alert.identity()), Some(Some(_)));
        if alert.fires() && is_resolved {
            alert.receipts.retain(|it| it.receiver != receiver);
        } else if has_start || is_whole {
            let has_end = is_whole && alert.ended.is_some();
            let receipt = alert.confirm(receiver, now);
            receipt.repeat_until = match receipt.has_end {
                false => (has_end && !is_webhook).then_some(now + REPEAT_TIME),
                true => receipt.repeat_until.filter(|it| !has_end || now < *it),
            };
            receipt.has_end |= has_end;
            if has_start && is_webhook {
                receipt.last_start = Some(now);
            }
        }
    }
}
