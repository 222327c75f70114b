//! Joins two copies of a state: a new owner's and the bucket's, or those of two nodes that each took a shard for
//! their own.
//!
//! Of each rule, the copy that is further on says what fires. The other's owner may have told the receivers
//! something else, so that is put right: what it alone raised is ended, and what it alone ended is sent again.

use std::collections::{HashMap, HashSet, btree_map::Entry};

use stratum_model::Nanos;

use crate::state::{RuleState, State};

impl State {
    /// Returns whether the result has anything that `theirs` lacks.
    pub fn merge(&mut self, theirs: Self, now: Nanos) -> bool {
        let mut has_more = self.rules.keys().any(|it| !theirs.rules.contains_key(it));
        for (name, theirs) in theirs.rules {
            match self.rules.entry(name) {
                Entry::Vacant(place) => _ = place.insert(theirs),
                Entry::Occupied(mut own) => has_more |= own.get_mut().merge(theirs, now),
            }
        }
        for (receiver, seen) in theirs.receivers {
            let own = self.receivers.entry(receiver).or_default();
            *own = seen.max(*own);
        }
        self.unlisted_evaluated = self.unlisted_evaluated.max(theirs.unlisted_evaluated);
        self.is_damaged |= theirs.is_damaged;
        has_more
    }
}

impl RuleState {
    fn merge(&mut self, mut other: Self, now: Nanos) -> bool {
        let (was_ahead, was_behind) = (self.is_ahead_of(&other), other.is_ahead_of(self));
        if was_behind {
            std::mem::swap(self, &mut other);
        }
        let changes = self.changes;
        // A copy that has never judged the rule holds just the reason why.
        if other.evaluated == 0 && self.failure.is_none() && !self.is_deleted {
            self.failure = other.failure.take();
            self.changes += u64::from(self.failure.is_some());
            self.is_failure_confirmed = false;
        }
        self.author = now as u64;
        self.start_again(&other, was_behind);
        self.end_others(&other, was_behind);
        self.past.extend(other.past);
        was_ahead || self.changes != changes
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        let has_revisions = self.revision != 0 && other.revision != 0;
        let progress = |it: &Self| {
            (
                has_revisions.then_some(it.revision),
                it.evaluated,
                it.changes,
            )
        };
        progress(self) > progress(other)
    }

    /// Has those alerts sent again of which the owner of a copy that is `behind` may last have sent an end.
    fn start_again(&mut self, behind: &Self, was_own: bool) {
        let ends = behind
            .past
            .iter()
            .filter(|it| it.ended > self.settled && (was_own || !self.past.contains(it)));
        let resolved = HashSet::<_>::from_iter(ends.map(|it| it.group));
        let firing = behind
            .firing()
            .map(|it| (it.identity(), it))
            .collect::<HashMap<_, _>>();
        let mut is_resent = false;
        for alert in self
            .alerts_mut()
            .filter(|it| it.ended.is_none() && resolved.contains(&it.group))
        {
            let twin = firing.get(&alert.identity()).copied();
            let before = alert.receipts.len();
            alert
                .receipts
                .retain(|it| twin.is_some_and(|twin| twin.receipt(&it.receiver).is_some()));
            is_resent |= alert.receipts.len() != before;
        }
        self.changes += u64::from(is_resent);
    }

    /// Takes over the alerts that only a copy that is `behind` has, as ended.
    fn end_others(&mut self, behind: &Self, was_own: bool) {
        let held = HashSet::<_>::from_iter(self.ended.iter().map(|it| (it.key(), it.as_past())));
        let firing = HashMap::<_, _>::from_iter(self.firing().map(|it| (it.identity(), it.began)));
        let others = behind.alerts().filter(|alert| {
            match (alert.as_past(), firing.get(&alert.identity())) {
                (None, successor) => successor.is_none(),
                (Some(_), Some(&began)) if began == alert.began => false,
                (end, _) if held.contains(&(alert.key(), end)) => false,
                // Another's end is taken only once, or two owners would hand it back and forth for ever.
                (Some(end), _) => was_own || !self.past.contains(&end),
            }
        });
        for alert in Vec::from_iter(others.cloned()) {
            match alert.ended {
                Some(_) => self.keep_ended(alert),
                None => self.end(alert, behind.evaluated),
            }
        }
    }
}
