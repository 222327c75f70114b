//! Which of a rule's windows are due, deferred, or too old.
//!
//! Invariant: each window up to `evaluated` has had a result, is `deferred`, or was named in a failure.

use std::{collections::BTreeSet, ops::Range};

use stratum_model::{MINUTE, Nanos};
use stratum_search::format_time;

use super::{
    rule::Rule,
    state::{RuleState, Series},
};

/// Of each rule. Beyond that the oldest are `forgotten`.
const PAST_FIRINGS_MAX: usize = 20_000;

impl RuleState {
    /// Whether the window that ends at `end` has had its result, so that only late rows can change that.
    pub fn has_evaluated(&self, end: Nanos) -> bool {
        (end < self.evaluated || end == self.evaluated && self.is_evaluated)
            && !self.deferred.contains(end)
    }

    /// Whether another condition has evaluated the window that ends at `end`.
    pub fn is_closed(&self, end: Nanos) -> bool {
        end < self.closed_before && !self.missed.contains(end) && !self.deferred.contains(end)
    }

    /// The same while this copy catches up with another, if that knew as much of the `series`.
    pub fn is_closed_to(&self, series: &Series, end: Nanos) -> bool {
        self.is_closed(end)
            && (series.labels.is_empty() || self.rival_began <= series.seen)
            && series.breached.is_none_or(|it| self.rival_began <= it)
    }

    /// Whether a window has been due for longer than `slack`, which another owner may thus have evaluated first.
    pub fn is_behind(&self, now: Nanos, slack: Nanos) -> bool {
        let (every, delay) = self.schedule;
        self.evaluated != 0 && self.evaluated + every + delay + slack < now
    }

    /// The window to evaluate now, if any is due.
    pub fn next_window(&mut self, rule: &Rule, now: Nanos) -> Option<Nanos> {
        let last_due = rule.last_due(now);
        // A clock that was ahead must not keep the rule waiting until that time comes.
        if self.evaluated > now + MINUTE {
            self.evaluated = last_due - rule.every();
            (self.settled, self.evaluated_by_rival) = (self.settled.min(self.evaluated), 0);
            self.forgotten = self.forgotten.min(self.evaluated);
            self.closed_before = self.closed_before.min(self.evaluated);
        }
        let next = rule.last_end(self.evaluated) + rule.every();
        let oldest = rule.last_end(last_due - rule.catch_up_max().min(now));
        if next < oldest {
            self.evaluated = oldest - rule.every();
            self.forget_pending();
            self.skip(rule, next, self.evaluated, now);
        }
        if next <= last_due {
            return Some(next.max(oldest));
        }
        let doubts_failure = self.failure.is_some() && !self.is_failure_confirmed;
        // After an edit of `every`, the last window may end at no multiple of it.
        let is_due = self.evaluated + rule.definition.delay() <= now;
        if doubts_failure && !is_due {
            self.end_failure(now);
        }
        ((doubts_failure || !self.is_evaluated) && is_due).then_some(self.evaluated)
    }

    /// Leaves the window that ends at `end` for later, with all others but the last that is due.
    pub fn defer(&mut self, rule: &Rule, end: Nanos, now: Nanos) {
        self.evaluated = self
            .evaluated
            .max(end)
            .max(rule.last_due(now) - rule.every());
        // One that is evaluated for an edit, between two of the rule's own, stays due.
        let every = rule.every();
        let ends = rule.last_end(end - 1) + every..=self.evaluated;
        for end in ends.step_by(every as usize) {
            if !self.is_closed(end) {
                self.dirty.insert(end..end + every);
                self.deferred.insert(end..end + every);
            }
        }
        self.forget_pending();
    }

    /// After a gap in the windows, no condition is known to have held throughout.
    pub fn forget_pending(&mut self) {
        let pending = self.series.iter_mut().filter(|it| it.firing.is_none());
        pending.for_each(|it| it.breached = None);
    }

    /// Forgets the firings of the windows that are too old to be evaluated again.
    pub fn settle(&mut self, rule: &Rule, now: Nanos) {
        // Rows that come at the last moment leave as long again for evaluating them.
        self.settled = self.settled.max(self.evaluated - 2 * rule.lateness_max());
        self.missed.remove(Nanos::MIN..self.settled);
        if let Some(excess) = self.past.len().checked_sub(PAST_FIRINGS_MAX) {
            let mut ends = Vec::from_iter(self.past.iter().map(|it| it.ended));
            self.forgotten = self.forgotten.max(*ends.select_nth_unstable(excess).1);
        }
        self.past
            .retain(|it| it.ended > self.settled.max(self.forgotten));
        if !self.erased.is_empty() {
            let firing = BTreeSet::from_iter(self.firing().map(|it| it.group));
            (self.erased).retain(|group, time| *time > self.settled || firing.contains(group));
        }
        let last = rule.last_end(self.settled);
        let first = self.dirty.ends(rule.every()).next();
        if let Some(first) = first.filter(|it| *it <= last) {
            self.mark_clean(first..last + rule.every());
            self.skip(rule, first, last, now);
        }
    }

    pub fn mark_clean(&mut self, ends: Range<Nanos>) {
        self.dirty.remove(ends.clone());
        self.deferred.remove(ends.clone());
        self.arrived.remove(ends);
    }

    /// The only way in which a window goes without a result.
    pub fn skip(&mut self, rule: &Rule, first: Nanos, last: Nanos, now: Nanos) {
        let [first, last] = [first, last].map(format_time);
        let why = format!(
            "windows that ended from {first} to {last} were skipped, since they are too old by now"
        );
        self.fail(rule, &why, now);
    }
}
