//! Joins a stored state and the provisional one that stood in for it while it could not be read.
//!
//! Only the stored state knows the silent groups, and which windows nobody has evaluated. So it goes on from its
//! last window. But the receivers have since heard the provisional one, and none of that may be said again or taken
//! back. So the stored state's alerts first get the ends, the labels and the receipts that it has given them.
//!
//! Of two provisional states, the one that was begun first takes the part of the stored one.

use std::collections::{HashMap, HashSet};

use stratum_model::Nanos;

use super::{
    alert::{Alert, PastFiring},
    labels::group_of,
    state::RuleState,
};

impl RuleState {
    /// The `receivers` are those of the `provisional` state.
    pub fn take_over_from(&mut self, provisional: &Self, receivers: &[String], now: Nanos) {
        let ended_before = self.ended.len();
        self.end_what_is_over(provisional);
        if provisional.revision > self.revision {
            self.relabel(&provisional.labels, now);
        }
        for alert in &mut self.ended[ended_before..] {
            let labels = group_of(&alert.labels);
            // Each of these ends has been sent to all, or is taken over as owed.
            let ends = (provisional.past_of(alert.group))
                .filter(|it| it.ended_by != 0 && it.labels == labels && it.ended >= self.evaluated);
            let last_end = ends.map(|it| it.ended).max();
            for receipt in &mut alert.receipts {
                receipt.held_until = Some(0);
                receipt.has_end |=
                    receivers.contains(&receipt.receiver) && receipt.last_start < last_end;
            }
        }
        let twins = HashMap::<_, _>::from_iter(provisional.firing().map(|it| (it.identity(), it)));
        for alert in self.series.iter_mut().flat_map(|it| &mut it.firing) {
            let twin = twins.get(&alert.identity()).copied();
            for receipt in twin.iter().flat_map(|it| &it.receipts) {
                if alert.receipt(&receipt.receiver).is_none() {
                    alert.receipts.push(receipt.clone());
                    self.changes += 1;
                }
            }
        }
    }

    /// Ends the alerts of the groups whose alerts have since ended in the `provisional` state. One that no
    /// receiver has, and that makes way for no later one, is left to find its own end.
    fn end_what_is_over(&mut self, provisional: &Self) {
        let (every, hold) = (provisional.schedule.0, provisional.hold);
        // New labels end an alert too, and raise it again with the same start.
        let lasting = HashSet::<_>::from_iter(provisional.firing().map(|it| (it.group, it.began)));
        let needed = HashSet::<_>::from_iter(provisional.firing().map(|it| it.group));
        let end_of = |alert: &Alert| {
            if alert.receipts.is_empty() && !needed.contains(&alert.group) {
                return None;
            }
            let seen = self.last_seen(alert);
            let is_later_end = |it: &&PastFiring| {
                it.ended_by != 0 && it.ended > seen && !lasting.contains(&(it.group, it.began))
            };
            let mut later = provisional.past_of(alert.group).filter(is_later_end);
            let began = later.next()?.began;
            // By then the provisional state would have raised it, had its group not been healthy.
            let due = provisional.provisional_after?.max(seen) + every + hold;
            let same = provisional
                .past_of(alert.group)
                .filter(|it| it.began == began);
            match began <= due {
                true => same.map(|it| it.ended).max(),
                false => Some(due.min(began - hold - every).max(seen + every)),
            }
        };
        let ends = Vec::from_iter(self.series.iter().map(|it| end_of(it.firing.as_ref()?)));
        for (place, end) in ends.into_iter().enumerate() {
            let series = &mut self.series[place];
            if let Some(end) = end
                && let Some(alert) = series.firing.take()
            {
                series.breached = None;
                self.end(alert, end);
            }
        }
        self.evaluated_by_rival = self.evaluated_by_rival.max(provisional.evaluated);
    }
}
