//! Holds back the end of an alert that late rows have shown, since more of them may prolong it.
//!
//! If a group's rows steadily come late, its newest windows always look healthy. So its latest late alert is among the
//! `ended` with the end that is known so far, but [`Alert::fires`] on for the receivers and the API. Then either
//!
//! - a replay prolongs it, which renews the hold,
//! - it reaches a later alert that fires, and the two become one,
//! - or its end is released, with its true date: nothing has prolonged it for a while, a separate alert has begun, or
//!   the rule has been edited.
//!
//! Invariant: `past` does not take a held end for one that was sent.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use stratum_model::{MINUTE, Nanos, SECOND};

use super::{
    alert::{Alert, Durability},
    rule::Rule,
    state::RuleState,
};

/// Steady lateness prolongs an alert once each period. This allows for a shipper's batches, and for the longest pause
/// between two looks at past windows.
const SLACK: Nanos = 30 * SECOND;

/// By group, the earliest first. They are taken out of a state while they are worked on. A group has several only
/// while the windows between them are yet to be evaluated again.
pub type HeldEnds = BTreeMap<u64, Vec<Alert>>;

impl RuleState {
    pub fn held(&self) -> impl Iterator<Item = &Alert> {
        self.ended.iter().filter(|it| it.fires())
    }

    /// Has the `alert` end `at` for the time being. Returns it, to be kept among the `ended`.
    pub fn with_held_end(&mut self, rule: &Rule, mut alert: Alert, at: Nanos, now: Nanos) -> Alert {
        self.forget_held_end(&alert);
        (alert.ended, alert.ended_by) = (Some(at), 0);
        alert.end_held_until = Some(now + rule.every() + SLACK);
        self.past.extend(alert.as_past());
        self.changes += 1;
        alert
    }

    pub fn release(&mut self, mut alert: Alert) {
        self.forget_held_end(&alert);
        (alert.ended_by, alert.end_held_until) = (self.author, None);
        self.keep_ended(alert);
    }

    pub fn release_ends(&mut self, is_due: impl Fn(&Alert) -> bool) {
        let due = self.ended.extract_if(.., |it| it.fires() && is_due(it));
        for alert in due.collect_vec() {
            self.release(alert);
        }
    }

    /// All the rows that had been stored by `now` have been looked at.
    pub fn release_due_ends(&mut self, rule: &Rule, now: Nanos) {
        // A clock that was ahead must not hold an end until that time comes.
        let held = now + 1..now + rule.every() + SLACK + 10 * MINUTE;
        self.release_ends(|it| it.end_held_until.is_some_and(|it| !held.contains(&it)));
    }

    /// A copy that is `behind` may have seen more of the late rows that prolong an alert.
    pub fn take_later_ends(&mut self, behind: &Self) {
        let twins = HashMap::<_, _>::from_iter(behind.held().map(|it| (it.key(), it)));
        for alert in self.ended.iter_mut().filter(|it| it.fires()) {
            if let Some(&twin) = twins.get(&alert.key()).filter(|it| it.ended > alert.ended) {
                (alert.ended, alert.end_held_until) = (twin.ended, twin.end_held_until);
                self.changes += 1;
            }
        }
    }

    pub fn take_held(&mut self) -> HeldEnds {
        let mut all = HeldEnds::new();
        let held = self.ended.extract_if(.., |it| it.fires());
        for alert in held.sorted_by_key(|it| it.began) {
            all.entry(alert.group).or_default().push(alert);
        }
        all
    }

    /// Puts the `held` back, but for those that reach a later alert, or are known to be apart from one that fires.
    pub fn join_held(&mut self, held: HeldEnds) {
        if held.is_empty() {
            return;
        }
        let firing = (self.series.iter().zip(0..))
            .filter_map(|(series, place)| Some((series.firing.as_ref()?.group, place)));
        let places = HashMap::<_, usize>::from_iter(firing);
        for (group, alerts) in held {
            let place = places.get(&group).copied();
            let firing = place.and_then(|it| self.series[it].firing.take());
            let mut joined = Vec::<Alert>::new();
            for mut alert in alerts.into_iter().chain(firing) {
                if let Some(earlier) = joined.pop_if(|it| it.reaches(&alert)) {
                    self.forget_held_end(&earlier);
                    self.forget_held_end(&alert);
                    alert.continue_from(&earlier);
                    self.past.extend(alert.as_past());
                    self.changes += 1;
                }
                joined.push(alert);
            }
            if let Some(series) = place.map(|it| &mut self.series[it]) {
                series.firing = joined.pop();
                let firing = series.firing.as_ref().expect("it was chained on");
                series.breached = series.breached.min(Some(firing.began - self.hold));
                if !firing.is_start_open {
                    joined.drain(..).for_each(|it| self.release(it));
                }
            }
            self.ended.extend(joined);
        }
    }

    fn forget_held_end(&mut self, alert: &Alert) {
        if let Some(end) = alert.as_past().filter(|_| alert.fires()) {
            self.past.remove(&end);
        }
    }
}

impl Alert {
    fn reaches(&self, later: &Self) -> bool {
        self.labels == later.labels && self.began <= later.began && self.ended >= Some(later.began)
    }

    /// Takes the start of an `earlier` alert that reaches it. A receiver that has not had that start is sent it.
    fn continue_from(&mut self, earlier: &Self) {
        let latest = |receipt| self.receipt(receipt).and_then(|it| it.last_start);
        let mut receipts = earlier.receipts.clone();
        for (receipt, old) in receipts.iter_mut().zip(&earlier.receipts) {
            receipt.last_start = receipt.last_start.max(latest(&old.receiver));
        }
        self.begin_as(earlier);
        self.ended = self.ended.and(self.ended.max(earlier.ended));
        self.end_held_until =
            (self.end_held_until).and(self.end_held_until.max(earlier.end_held_until));
        (self.receipts, self.is_start_open) = (receipts, false);
        self.is_own &= earlier.is_own;
        if earlier.durability != Durability::Written {
            self.durability = Durability::Unwritten;
        }
    }
}
