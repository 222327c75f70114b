//! Joins two copies of a state: a new owner's and the bucket's, or those of two nodes that each took a shard for
//! their own.
//!
//! Of each rule, the copy that is further on says what fires. The other's owner may have told the receivers
//! something else, so that is put right: what it alone raised is ended, and what it alone ended is sent again.
//! An alert that is over is not announced again to a receiver that has it from either owner.
//!
//! Whatever it has evaluated, a provisional copy is behind any that was begun before it. See `provisional`.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet, btree_map::Entry},
};

use itertools::Itertools;
use stratum_model::Nanos;

use super::{
    alert::{Alert, Cause, Durability, PastFiring},
    announced::Announced,
    state::{RuleState, Series, State},
};

impl State {
    /// Returns whether the result has anything that `theirs` lacks.
    pub fn merge(&mut self, theirs: Self, now: Nanos) -> bool {
        let mut has_more = self.rules.keys().any(|it| !theirs.rules.contains_key(it));
        let receivers =
            [&self.receivers, &theirs.receivers].map(|it| Vec::from_iter(it.keys().cloned()));
        for (name, theirs) in theirs.rules {
            match self.rules.entry(name) {
                Entry::Vacant(place) => _ = place.insert(theirs),
                Entry::Occupied(mut own) => {
                    has_more |= own.get_mut().merge(theirs, &receivers, now)
                }
            }
        }
        for (receiver, seen) in theirs.receivers {
            let own = self.receivers.entry(receiver).or_default();
            *own = seen.max(*own);
        }
        self.refusals.extend(theirs.refusals);
        self.is_damaged |= theirs.is_damaged;
        has_more
    }
}

impl RuleState {
    /// The `receivers` are those of this copy, and those of the other.
    fn merge(&mut self, mut other: Self, receivers: &[Vec<String>; 2], now: Nanos) -> bool {
        let has_more_marks =
            (self.erased.iter()).any(|(group, at)| other.erased.get(group) < Some(at));
        // First, or an alert that one copy has redacted would pass for one that it has delivered.
        self.erase(other.erased.clone());
        other.erase(self.erased.clone());
        self.redact(&receivers[0]);
        other.redact(&receivers[1]);
        let mut announced = [
            Announced::by(self, &receivers[0]),
            Announced::by(&other, &receivers[1]),
        ];
        let (was_ahead, was_behind) = (self.is_ahead_of(&other), other.is_ahead_of(self));
        if was_behind {
            std::mem::swap(self, &mut other);
            announced.reverse();
        }
        let ([by_ahead, by_behind], changes) = (announced, self.changes);
        for alert in self.ended.iter_mut().filter(|it| !it.fires()) {
            self.changes += u64::from(by_behind.vouch_for(alert));
        }
        if was_behind {
            self.keep_own_receipts(&other, &receivers[0]);
        }
        // A copy that has never evaluated the rule holds just the reason why.
        if other.evaluated == 0 && self.failure.is_none() && !self.is_deleted {
            self.failure = other.failure.take();
            self.changes += u64::from(self.failure.is_some());
            self.is_failure_confirmed = false;
        }
        self.author = now as u64;
        self.take_closed_windows(&other);
        if other.provisional_after > self.provisional_after && self.evaluated != 0 {
            self.take_over_from(&other, &receivers[usize::from(!was_behind)], now);
        }
        self.start_again(&other, was_behind);
        self.take_unevaluated_firings(&other);
        self.take_earlier_starts(&other);
        self.take_later_ends(&other);
        self.note_later_starts(&other, now);
        self.end_again(&other);
        self.end_others(&other, was_behind, &by_ahead, now);
        self.past.extend(other.past);
        was_ahead || has_more_marks || self.changes != changes
    }

    fn is_ahead_of(&self, other: &Self) -> bool {
        let has_revisions = self.revision != 0 && other.revision != 0;
        let are_both_evaluated = self.evaluated != 0 && other.evaluated != 0;
        let progress = |it: &Self| {
            (
                are_both_evaluated.then_some(Reverse(it.provisional_after)),
                has_revisions.then_some(it.revision),
                it.evaluated,
                it.changes,
            )
        };
        progress(self) > progress(other)
    }

    /// What a copy that is `behind` has evaluated by an earlier condition is closed here too.
    fn take_closed_windows(&mut self, behind: &Self) {
        let is_outdated = behind.revision < self.revision && behind.condition != self.condition;
        let before = match is_outdated && behind.condition != 0 {
            true => behind.evaluated,
            false => behind.closed_before,
        };
        if before <= self.closed_before || self.evaluated == 0 {
            return;
        }
        (self.closed_before, self.changes) = (before, self.changes + 1);
        self.rival_began = behind.provisional_after.map_or(0, |it| it + 1);
        self.missed.insert(self.evaluated + 1..self.rival_began);
        (behind.deferred.ranges()).for_each(|it| self.missed.insert(it));
    }

    /// Has those alerts sent again of which the owner of a copy that is `behind` may last have sent an end.
    fn start_again(&mut self, behind: &Self, was_own: bool) {
        let ends = behind.past.iter().filter(|it| {
            it.ended > self.settled.max(self.forgotten) && (was_own || !self.past.contains(it))
        });
        let resolved = HashSet::<_>::from_iter(ends.map(|it| it.group));
        let firing = (behind.held().chain(behind.firing()))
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
            if alert.receipts.len() != before {
                (alert.durability, is_resent) = (Durability::Unwritten, true);
            }
        }
        self.changes += u64::from(is_resent);
        // One whose end is only held is over instead. If late rows go on prolonging it, it fires anew.
        self.release_ends(|alert| {
            let is_heard = |twin: &&Alert| {
                alert
                    .receipts
                    .iter()
                    .all(|it| twin.receipt(&it.receiver).is_some())
            };
            let mut ends = behind.past_of(alert.group);
            ends.any(|it| it.ended_by != 0 && it.ended > alert.began)
                && !firing.get(&alert.identity()).is_some_and(is_heard)
        });
    }

    /// This node sends each end once, though it has now taken over a copy in which that is still owed.
    fn keep_own_receipts(&mut self, own: &Self, receivers: &[String]) {
        let pending = HashMap::<_, _>::from_iter(own.ended.iter().map(|it| (it.as_past(), it)));
        for alert in self.ended.iter_mut().filter(|it| !it.fires()) {
            let end = alert.as_past().filter(|it| own.past.contains(it));
            let has_end = |it: &&String| {
                end.is_some() && pending.get(&end).is_none_or(|own| !own.is_owed_to(it))
            };
            for receiver in receivers.iter().filter(has_end) {
                alert.excuse(receiver);
            }
        }
    }

    /// Lets the alerts of a copy that is `behind` go on firing if this one cannot tell that they are over. That copy
    /// may be behind only in its revision, or may have seen rows of a group that is now silent.
    fn take_unevaluated_firings(&mut self, behind: &Self) {
        if self.is_deleted || self.labels != behind.labels || self.evaluated == 0 {
            return;
        }
        self.evaluated_by_rival =
            (self.evaluated_by_rival).max(behind.evaluated.max(behind.evaluated_by_rival));
        let known = HashMap::<_, _>::from_iter(self.series.iter().map(|it| (&it.labels, it)));
        let is_unevaluated = |series: &&Series| {
            let (own, Some(alert)) = (known.get(&series.labels), &series.firing) else {
                return false;
            };
            let is_unwatched =
                own.is_none() && series.silent.is_some() && !series.labels.is_empty();
            // It may have begun to wait for `for` later, for want of late rows.
            let is_pending = (own.and_then(|it| it.breached))
                .is_some_and(|since| since <= behind.last_seen(alert) + behind.schedule.0);
            own.is_none_or(|it| it.firing.is_none())
                && self.past_of(alert.group).all(|it| it.began != alert.began)
                && (is_unwatched
                    || is_pending
                    || behind.last_seen(alert) >= self.evaluated
                    || self.end_of(alert, behind) > self.evaluated)
        };
        let taken = behind.series.iter().filter(is_unevaluated).collect_vec();
        let groups = HashSet::<_>::from_iter(taken.iter().map(|it| &it.labels));
        if !taken.is_empty() {
            self.series.retain(|it| !groups.contains(&it.labels));
            self.series.extend(taken.into_iter().cloned());
            // An edit may have excluded them.
            self.seen_by = self.seen_by.map(|own| match behind.seen_by == Some(own) {
                true => own,
                false => (0, own.1),
            });
            self.changes += 1;
        }
    }

    /// Has an alert begin when its twin in a copy that is `behind` did, if that saw it fire until this one began.
    fn take_earlier_starts(&mut self, behind: &Self) {
        let twins = HashMap::<_, _>::from_iter(behind.firing().map(|it| (it.identity(), it)));
        let earlier = |own: &Alert| {
            let twin = *twins.get(&own.identity())?;
            let mut past = self.past_of(own.group);
            (twin.began < own.began
                && own.began <= behind.last_seen(twin) + behind.schedule.0
                && past.all(|it| it.ended_by == 0 || it.ended < twin.began))
            .then_some(twin)
        };
        let found = Vec::from_iter(self.series.iter().map(|it| earlier(it.firing.as_ref()?)));
        for (series, twin) in self.series.iter_mut().zip(found) {
            if let Some((own, twin)) = series.firing.as_mut().zip(twin) {
                own.begin_as(twin);
                self.changes += 1;
            }
        }
    }

    /// The owner of a copy that is `behind` may have sent the start of an alert that both have after this one did.
    fn note_later_starts(&mut self, behind: &Self, now: Nanos) {
        let twins = behind.held().chain(behind.firing());
        let twins = HashMap::<_, _>::from_iter(twins.map(|it| (it.identity(), it)));
        let mut is_later = false;
        for alert in self.alerts_mut().filter(|it| it.fires()) {
            let twin = twins.get(&alert.identity()).copied();
            let Some(twin) = twin.filter(|it| !it.is_unsent) else {
                continue;
            };
            for receipt in &mut alert.receipts {
                // Without a receipt, the reply may have been lost.
                let theirs = twin.receipt(&receipt.receiver).and_then(|it| it.last_start);
                if let Some(own) = &mut receipt.last_start {
                    is_later |= theirs > Some(*own);
                    *own = theirs.unwrap_or(now).max(*own);
                }
            }
        }
        self.changes += u64::from(is_later);
    }

    /// Has those ends sent again after which the owner of a copy that is `behind` has sent the start alone.
    fn end_again(&mut self, behind: &Self) {
        let twins = HashMap::<_, _>::from_iter(behind.ended.iter().map(|it| (it.as_past(), it)));
        for alert in &mut self.ended {
            let Some(twin) = twins.get(&alert.as_past()) else {
                continue;
            };
            for own in alert.receipts.iter_mut().filter(|it| it.has_end) {
                let theirs = twin.receipt(&own.receiver);
                if let Some(theirs) =
                    theirs.filter(|it| !it.has_end && it.last_start > own.last_start)
                {
                    (own.last_start, own.has_end) = (theirs.last_start, false);
                    self.changes += 1;
                }
            }
        }
    }

    /// The last window in which one of its alerts is known to fire. It may have that from a rival.
    pub fn last_seen(&self, alert: &Alert) -> Nanos {
        let measured = alert.measured.map_or(0, |[_, end]| end);
        self.evaluated.max(measured.min(self.evaluated_by_rival))
    }

    /// When an alert ended that still fires in a copy that is `behind`: at the first later window in which this
    /// copy has found its group healthy.
    fn end_of(&self, alert: &Alert, behind: &Self) -> Nanos {
        let last_seen = behind.last_seen(alert);
        let mut end = self
            .evaluated
            .clamp(last_seen, last_seen + behind.schedule.0);
        let fired = (self.past_of(alert.group)).map(|it| it.began - self.hold..it.ended);
        let lapsed = self.lapsed.iter().filter(|it| it.0 == alert.group);
        for doubtful in fired
            .chain(lapsed.map(|it| it.1.clone()))
            .chain(self.deferred.ranges())
            .sorted_by_key(|it| it.start)
        {
            if doubtful.contains(&end) {
                end = doubtful.end;
            }
        }
        end
    }

    /// Takes over the alerts that only a copy that is `behind` has, as ended.
    fn end_others(&mut self, behind: &Self, was_own: bool, announced: &Announced, now: Nanos) {
        let held = HashSet::<_>::from_iter(self.ended.iter().map(|it| (it.key(), it.as_past())));
        let firing = HashMap::<_, _>::from_iter(self.firing().map(|it| (it.identity(), it.began)));
        let breaches = (self.series.iter())
            .filter_map(|it| Some((it.firing.as_ref()?.identity(), it.breached?)));
        let breaches = HashMap::<_, _>::from_iter(breaches);
        // It was over before this copy's alert of the same group began, and this copy has not raised it.
        let is_separate = |alert: &Alert| {
            let is_own = |it: &PastFiring| (it.began..it.ended).contains(&alert.began);
            breaches.get(&alert.identity()) > Some(&self.end_of(alert, behind))
                && !(self.past_of(alert.group)).any(|it| it.ended_by != 0 && is_own(it))
        };
        let lasting = HashSet::<_>::from_iter(self.held().map(Alert::key));
        let others = behind.alerts().filter(|alert| {
            match (alert.as_past(), firing.get(&alert.identity())) {
                _ if alert.fires() && lasting.contains(&alert.key()) => false,
                (None, successor) => successor.is_none() || is_separate(alert),
                (Some(_), Some(&began)) if began == alert.began => false,
                (Some(_), _) if alert.fires() => true,
                (end, _) if held.contains(&(alert.key(), end)) => false,
                // Another's end is taken only once, or two owners would hand it back and forth for ever.
                (Some(end), _) => was_own || !self.past.contains(&end),
            }
        });
        for mut alert in Vec::from_iter(others.cloned()) {
            if alert.fires() {
                (alert.ended_by, alert.end_held_until) = (self.author, None);
            }
            if alert.ended.is_none() {
                alert.ended = Some(alert.began.max(match alert.cause {
                    Cause::Condition => self.end_of(&alert, behind),
                    Cause::Failure => now,
                }));
            }
            announced.vouch_for(&mut alert);
            self.keep_ended(alert);
        }
    }
}
