//! How an edit or a deletion of a rule changes its state.

use stratum_model::Nanos;
use stratum_saved::{Labels, labels_of};

use super::{
    alert::{Alert, Cause, Durability},
    rule::Rule,
    state::RuleState,
};

impl RuleState {
    pub fn is_of(&self, rule: &Rule) -> bool {
        (self.revision, self.condition) == (rule.revision, rule.condition)
    }

    /// From now on it is evaluated by this revision of its rule. What fires goes on firing.
    pub fn follow(&mut self, rule: &Rule, now: Nanos) {
        self.schedule = (rule.every(), rule.definition.delay());
        // A new rule is evaluated at once, on the last window that was due as it was saved.
        if self.evaluated == 0 {
            self.evaluated = (rule.last_due(rule.saved_at.min(now)) - rule.every()).max(0);
        }
        if self.condition == 0 {
            self.settled = self.evaluated;
        } else if self.condition != rule.condition {
            self.close_past(rule, now);
        }
        (self.seen_by).get_or_insert((rule.selection, rule.definition.window.0));
        (self.revision, self.condition) = (rule.revision, rule.condition);
        (self.hold, self.is_deleted) = (rule.hold(), false);
        self.changes += 1;
        for alert in self.series.iter_mut().flat_map(|it| &mut it.firing) {
            alert.description.clone_from(&rule.definition.description);
        }
        self.relabel(&rule.definition.labels, now);
    }

    /// Its condition has been edited. Only the windows that have had no result stay open, and the newest.
    fn close_past(&mut self, rule: &Rule, now: Nanos) {
        let every = rule.every();
        self.release_ends(|_| true);
        // Its windows may now end at other times.
        for it in std::mem::take(&mut self.deferred).ranges() {
            let first = rule.last_end(it.start - 1) + every;
            (self.deferred).insert(first..rule.last_end(it.end - 1).max(first) + every);
        }
        (self.dirty, self.arrived) = (self.deferred.clone(), self.deferred.clone());
        self.missed.remove(Nanos::MIN..self.evaluated + 1);
        (self.deferred.ranges()).for_each(|it| self.missed.insert(it));
        let next = rule.last_end(self.evaluated) + every;
        let is_newest = rule.last_due(now) < next;
        self.closed_before =
            (self.closed_before).max(if is_newest { self.evaluated } else { next });
        self.is_evaluated = false;
    }

    /// Gives it the rule's own labels. To a receiver, other labels make another alert.
    pub fn relabel(&mut self, own: &Labels, now: Nanos) {
        if self.labels != *own {
            self.release_ends(|_| true);
        }
        self.labels.clone_from(own);
        let conditions = (self.series.iter_mut())
            .filter_map(|it| Some((it.firing.as_mut()?, labels_of(own, &it.labels))));
        let failure = (self.failure.as_mut()).map(|it| (it, own.clone()));
        let relabelled = conditions.chain(failure).filter(|it| it.0.labels != it.1);
        let withdrawn = Vec::from_iter(relabelled.map(|(alert, labels)| {
            let new = Alert {
                labels,
                durability: Durability::Unwritten,
                ..alert.notice(None)
            };
            std::mem::replace(alert, new)
        }));
        self.withdraw(withdrawn, now);
    }

    /// Ends its alerts, and forgets its groups.
    pub fn delete(&mut self, now: Nanos) {
        self.release_ends(|_| true);
        self.withdraw(self.firing().cloned().collect(), now);
        *self = Self {
            // A deletion is a revision too.
            revision: self.revision + 1,
            is_deleted: true,
            changes: self.changes + 1,
            ended: std::mem::take(&mut self.ended),
            past: std::mem::take(&mut self.past),
            erased: std::mem::take(&mut self.erased),
            labels: std::mem::take(&mut self.labels),
            ..Self::default()
        };
    }

    /// Ends alerts that their rule no longer has.
    fn withdraw(&mut self, alerts: Vec<Alert>, now: Nanos) {
        for alert in alerts {
            // A later end would pass for a firing in windows that have yet to be evaluated.
            let at = match alert.cause {
                Cause::Condition => self.evaluated,
                Cause::Failure => now,
            };
            self.end(alert.without_hold(), at);
        }
    }
}
