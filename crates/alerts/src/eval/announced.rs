//! What the receivers have heard from one copy of a rule's state, so that another does not tell them again.

use std::collections::HashMap;

use stratum_model::Nanos;

use super::{
    alert::{Alert, Cause, Receipt},
    labels::group_of,
    state::RuleState,
};

pub struct Announced<'r> {
    /// Those that the copy owes each alert.
    receivers: &'r [String],
    /// By group, labels and start.
    alerts: HashMap<(u64, u64, Nanos), Delivery>,
}

#[derive(Default)]
struct Delivery {
    /// The earliest that it was given. No end was sent before that time.
    ended: Option<Nanos>,
    /// The latest. An end that is later still has not been heard.
    last_ended: Option<Nanos>,
    /// `None` once every receiver has had its start and its end.
    receipts: Option<Vec<Receipt>>,
}

fn key_of(alert: &Alert) -> (u64, u64, Nanos) {
    (alert.group, group_of(&alert.labels), alert.began)
}

impl<'r> Announced<'r> {
    pub fn by(copy: &RuleState, receivers: &'r [String]) -> Self {
        let mut alerts = HashMap::<_, Delivery>::new();
        for it in copy.past.iter().filter(|it| it.ended_by != 0) {
            let delivery = alerts.entry((it.group, it.labels, it.began)).or_default();
            delivery.ended.get_or_insert(it.ended);
            delivery.last_ended = Some(it.ended);
        }
        for alert in copy.alerts() {
            let delivery = alerts.entry(key_of(alert)).or_default();
            (delivery.receipts.get_or_insert_default()).extend_from_slice(&alert.receipts);
        }
        Self { receivers, alerts }
    }

    /// Gives another copy's ended `alert` the receipts that it has thereby. Returns whether any is new.
    ///
    /// Its end is still owed to a receiver that may have been sent its start after this copy's end.
    pub fn vouch_for(&self, alert: &mut Alert) -> bool {
        let Some(Delivery {
            ended,
            last_ended,
            receipts,
        }) = self.alerts.get(&key_of(alert))
        else {
            return false;
        };
        let (delivered, mut is_new) = (
            Receipt {
                has_end: true,
                held_until: Some(0),
                ..Receipt::default()
            },
            false,
        );
        let lasted_longer =
            alert.cause == Cause::Condition && last_ended.is_some() && alert.ended > *last_ended;
        for receiver in self.receivers {
            let known = receipts.as_ref().map_or(Some(&delivered), |all| {
                all.iter()
                    .filter(|it| it.receiver == *receiver)
                    .max_by_key(|it| it.has_end)
            });
            let Some(known) = known else { continue };
            let (is_unsent, before) = (
                alert.is_unsent,
                alert.receipt(receiver).map(|it| it.has_end),
            );
            let own = alert.confirm(receiver, known.since);
            own.held_until = own.held_until.or(known.held_until);
            let precedes_end = own.last_start.is_some() && own.last_start < *ended;
            own.has_end |= known.has_end && !lasted_longer && (is_unsent || precedes_end);
            is_new |= before != Some(own.has_end);
        }
        is_new
    }
}
