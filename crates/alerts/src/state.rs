//! What is known of each rule, and how edits, failures and time change that. No I/O, no clocks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use stratum_model::{MINUTE, Nanos};
use stratum_saved::labels_of;
use stratum_search::format_time;

use crate::{
    alert::{Alert, Cause, Durability, PastFiring, bytes_of},
    reading::Labels,
    rule::Rule,
    windows::Windows,
};

/// Of each rule.
const HISTORY_MAX: usize = 50;
/// Of each rule. Beyond that the oldest are `forgotten`.
const PAST_FIRINGS_MAX: usize = 20_000;

/// Of one shard, as it is stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    pub stamp: Option<Stamp>,
    /// By name.
    pub rules: BTreeMap<String, RuleState>,
    /// Those that are owed each alert, and when an owner last had them.
    pub receivers: BTreeMap<String, Nanos>,
    /// Those that did not confirm the last request, each with the reason.
    pub refusals: BTreeMap<String, String>,
    /// Up to this window, a state of level 1 had judged the rules that it does not list.
    #[serde(skip)]
    pub unlisted_evaluated: Nanos,
    /// It stands in for an object that could not be parsed.
    #[serde(skip)]
    pub is_damaged: bool,
}

/// Tells the copies of a state apart.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    /// Each time that a node takes a shard, it takes a new one.
    pub writer: u64,
    pub changes: u64,
}

impl Stamp {
    /// That of a migration or a purge.
    pub const OF_NO_OWNER: Self = Self {
        writer: 0,
        changes: 0,
    };
}

/// Of the rule with one name, through all its revisions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    /// This and the next are those of the [`Rule`] by which it is judged, or 0.
    pub revision: u64,
    pub condition: u64,
    /// The [`Rule::selection`] and the window by which its series were seen.
    pub seen_by: Option<(u64, Nanos)>,
    /// The `every` and the `delay` by which `evaluated` has moved.
    pub schedule: (Nanos, Nanos),
    /// Its [`Rule::hold`].
    pub hold: Nanos,
    /// The rule's own.
    pub labels: Labels,
    /// It was begun afresh after this window, while the rule's stored state could not be read. It yields to that,
    /// and to one that was begun earlier.
    pub provisional_after: Option<Nanos>,
    /// It stays only until its alerts have been delivered.
    pub is_deleted: bool,
    /// Counts the changes that must be written at once.
    pub changes: u64,

    /// The end of the last window that was judged or put off.
    pub evaluated: Nanos,
    /// The same of another copy, whose alerts it has taken over.
    pub evaluated_by_rival: Nanos,
    /// The windows that end before this are closed, unless they are `put_off`: another `condition` has judged them.
    pub edited: Nanos,
    /// Some window has been judged by this `condition`.
    pub is_judged: bool,
    /// The last had no value to judge.
    pub has_no_data: bool,
    /// No window up to this one is judged again.
    pub settled: Nanos,
    /// `past` lacks the firings that had ended by then, since they were too many.
    pub forgotten: Nanos,
    /// Those that were put off, or have gained rows.
    pub unjudged: Windows,
    /// Of those, the ones that have never been judged.
    pub put_off: Windows,
    /// Up to this snapshot, the windows that gained rows have been noted.
    pub snapshot: Option<u64>,
    /// Closed ones that another copy has judged, and that this one has yet to catch up with.
    pub closed_ahead: Windows,

    pub series: Vec<Series>,
    /// While the rule cannot be evaluated.
    pub failure: Option<Alert>,
    /// Those whose end a receiver has yet to confirm.
    pub ended: Vec<Alert>,
    pub past: BTreeSet<PastFiring>,
    /// The latest times in which a group was pending, and then healthy again. A rival may have had it fire.
    pub lapsed: VecDeque<(u64, Range<Nanos>)>,
    /// For people to read, oldest first.
    pub history: VecDeque<Alert>,
    /// The groups whose alerts quoted a purged value, and when.
    pub erased: BTreeMap<u64, Nanos>,
    /// How many of `ended` were given up since a receiver began to refuse them.
    pub dropped: usize,

    /// The [`Alert::ended_by`] of the alerts that end now.
    #[serde(skip)]
    pub author: u64,
    /// Those of `unjudged` for which no search has begun since they gained rows.
    #[serde(skip)]
    pub arrived: Windows,
    /// When the searches began to fail, and how many failed other than in an outage.
    #[serde(skip)]
    pub failing: Option<(Nanos, u32)>,
    /// The `failure` is what this node made of the last window, so judging that again would not end it.
    #[serde(skip)]
    pub is_failure_confirmed: bool,
}

/// One group of a rule's answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Series {
    pub labels: Labels,
    /// False for one from a state of level 1, which may lack the labels that `fields` hides.
    pub has_every_label: bool,
    /// When it last had rows.
    pub seen: Nanos,
    /// The first window after that.
    pub silent: Option<Nanos>,
    /// The steps after `stats` would drop it if it had no rows, so it then has no value.
    pub is_dropped_without_rows: bool,
    /// Since an edit, the search does not find its last rows. So their absence means nothing.
    pub is_excluded: bool,
    /// Since when the condition has held.
    pub breached: Option<Nanos>,
    pub firing: Option<Alert>,
}

impl Series {
    /// Without its alert.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + bytes_of(&self.labels)
    }
}

impl State {
    pub fn encode(&self) -> String {
        serde_json::to_string(self).expect("its keys are texts")
    }

    pub fn alerts_mut(&mut self) -> impl Iterator<Item = &mut Alert> {
        self.rules.values_mut().flat_map(RuleState::alerts_mut)
    }

    /// Forgets the oldest.
    pub fn trim_histories(&mut self, bytes_max: usize) {
        let all = self.rules.values().flat_map(|it| &it.history);
        let mut bytes = 0;
        let first_too_many = all.sorted_by_key(|it| it.ended).rfind(|it| {
            bytes += it.bytes();
            bytes > bytes_max
        });
        if let Some(ended) = first_too_many.map(|it| it.ended) {
            for rule in self.rules.values_mut() {
                rule.history.retain(|it| it.ended > ended);
                rule.history.shrink_to_fit();
            }
        }
    }
}

impl RuleState {
    pub fn pending(&self) -> impl Iterator<Item = &Series> {
        self.series
            .iter()
            .filter(|it| it.breached.is_some() && it.firing.is_none())
    }

    pub fn firing(&self) -> impl Iterator<Item = &Alert> {
        self.series
            .iter()
            .flat_map(|it| &it.firing)
            .chain(&self.failure)
    }

    /// Those that have `ended`, and then those that fire.
    pub fn alerts(&self) -> impl Iterator<Item = &Alert> {
        self.ended.iter().chain(self.firing())
    }

    pub fn alerts_mut(&mut self) -> impl Iterator<Item = &mut Alert> {
        let firing = self.series.iter_mut().flat_map(|it| &mut it.firing);
        self.ended.iter_mut().chain(firing).chain(&mut self.failure)
    }

    pub fn past_of(&self, group: u64) -> impl Iterator<Item = &PastFiring> {
        let at = |time| PastFiring {
            group,
            began: time,
            ended: time,
            ended_by: 0,
            labels: 0,
        };
        self.past.range(at(Nanos::MIN)..=at(Nanos::MAX))
    }

    /// Without the history.
    pub fn bytes(&self) -> usize {
        let series = self.series.iter().map(Series::bytes);
        let past = self.past.len() * size_of::<PastFiring>();
        past + series.chain(self.alerts().map(Alert::bytes)).sum::<usize>()
    }

    /// Those whose absence from an answer the `rule` would take for silence.
    pub fn groups(&self, rule: &Rule) -> BTreeSet<Labels> {
        let watched = self
            .series
            .iter()
            .filter(|it| rule.minds_silence() && !it.labels.is_empty());
        watched.map(|it| it.labels.clone()).collect()
    }

    /// Whether the window that ends at `end` has had its verdict, so that only late rows can change that.
    pub fn has_judged(&self, end: Nanos) -> bool {
        (end < self.evaluated || end == self.evaluated && self.is_judged)
            && !self.put_off.contains(end)
    }

    /// Whether another copy has judged the window that ends `at` by another condition, knowing as much of this `series`.
    pub fn has_verdict(&self, series: &Series, at: Nanos) -> bool {
        self.closed_ahead.ranges().next().is_some_and(|first| {
            self.closed_ahead.contains(at)
                && (series.labels.is_empty() || first.start <= series.seen)
                && series.breached.is_none_or(|since| first.start <= since)
        })
    }

    /// Whether a window has been due for longer than `slack`, which another owner may thus have judged first.
    pub fn is_behind(&self, now: Nanos, slack: Nanos) -> bool {
        let (every, delay) = self.schedule;
        self.evaluated != 0 && self.evaluated + every + delay + slack < now
    }

    pub fn is_of(&self, rule: &Rule) -> bool {
        (self.revision, self.condition) == (rule.revision, rule.condition)
    }

    /// From now on it is judged by this revision of its rule. What fires goes on firing.
    pub fn follow(&mut self, rule: &Rule, now: Nanos) {
        let saved = rule.saved_at.min(now);
        let (every, delay) =
            std::mem::replace(&mut self.schedule, (rule.every(), rule.definition.delay()));
        // A new rule is judged at once, on the last window that was due as it was saved. So is one that
        // becomes more frequent, unless a window was overdue.
        if self.evaluated == 0 || every > rule.every() && self.evaluated + every + delay > saved {
            self.evaluated = self.evaluated.max(rule.last_due(saved) - rule.every());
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
        // Its windows may now end at other times.
        for it in std::mem::take(&mut self.put_off).ranges() {
            let first = rule.last_end(it.start - 1) + every;
            (self.put_off).insert(first..rule.last_end(it.end - 1).max(first) + every);
        }
        (self.unjudged, self.arrived) = (self.put_off.clone(), self.put_off.clone());
        let next = rule.last_end(self.evaluated) + every;
        let is_newest = rule.last_due(now) < next;
        self.edited = (self.edited).max(if is_newest { self.evaluated } else { next });
        self.is_judged = false;
    }

    /// Gives it the rule's own labels. To a receiver, other labels make another alert.
    pub fn relabel(&mut self, own: &Labels, now: Nanos) {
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
            // A later end would pass for a firing in windows that have yet to be judged.
            let at = match alert.cause {
                Cause::Condition => self.evaluated,
                Cause::Failure => now,
            };
            self.end(alert.without_hold(), at);
        }
    }

    pub fn end(&mut self, alert: Alert, at: Nanos) {
        self.keep_ended(Alert {
            ended: Some(at.max(alert.began)),
            ended_by: self.author,
            ..alert
        });
    }

    /// Keeps an alert that no longer fires, for its receivers and for the record.
    pub fn keep_ended(&mut self, mut alert: Alert) {
        let is_erased = self.erased.get(&alert.group) >= Some(&alert.began);
        if !is_erased && !self.history.iter().any(|it| it.key() == alert.key()) {
            let place = self.history.partition_point(|it| it.ended <= alert.ended);
            self.history.insert(place, alert.notice(alert.ended));
            self.history
                .drain(..self.history.len().saturating_sub(HISTORY_MAX));
        }
        alert.durability = Durability::Unwritten;
        self.past.extend(alert.as_past());
        self.ended.push(alert);
        self.changes += 1;
    }

    /// What is firing goes on, since nothing is known of it.
    pub fn fail(&mut self, rule: &Rule, why: &str, at: Nanos) {
        self.raise(Alert::of_failure(
            &rule.name,
            rule.definition.labels.clone(),
            why,
            at,
        ));
    }

    /// If the rule is failing already, only the reason changes.
    pub fn raise(&mut self, failure: Alert) {
        self.is_failure_confirmed = false;
        match &mut self.failure {
            Some(raised) => {
                (raised.summary, raised.is_of_outage) = (failure.summary, failure.is_of_outage)
            }
            none => (*none, self.changes) = (Some(failure), self.changes + 1),
        }
    }

    /// That of a provisional state lasts as long as it does.
    pub fn end_failure(&mut self, at: Nanos) {
        if let Some(failure) = self.failure.take_if(|_| self.provisional_after.is_none()) {
            self.end(failure, at);
        }
    }

    /// The window to judge now, if any is due.
    pub fn next_window(&mut self, rule: &Rule, now: Nanos) -> Option<Nanos> {
        let last_due = rule.last_due(now);
        // A clock that was ahead must not keep the rule waiting until that time comes.
        if self.evaluated > now + MINUTE {
            self.evaluated = last_due - rule.every();
            (self.settled, self.evaluated_by_rival) = (self.settled.min(self.evaluated), 0);
            self.forgotten = self.forgotten.min(self.evaluated);
            (self.edited, self.closed_ahead) =
                (self.edited.min(self.evaluated), Windows::default());
        }
        let next = rule.last_end(self.evaluated) + rule.every();
        let oldest = rule.last_end(last_due - rule.catch_up_max().min(now));
        if next < oldest {
            self.evaluated = oldest - rule.every();
            self.forget_pending();
            self.give_up(rule, next, self.evaluated, now);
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
        ((doubts_failure || !self.is_judged) && is_due).then_some(self.evaluated)
    }

    /// Leaves the window that ends at `end` for later, with all others but the last that is due.
    pub fn put_off(&mut self, rule: &Rule, end: Nanos, now: Nanos) {
        self.evaluated = self
            .evaluated
            .max(end)
            .max(rule.last_due(now) - rule.every());
        // One that is judged for an edit, between two of the rule's own, stays due.
        let ends =
            rule.last_end(end - 1) + rule.every()..rule.last_end(self.evaluated) + rule.every();
        self.unjudged.insert(ends.clone());
        self.put_off.insert(ends);
        (self.closed_ahead.ranges()).for_each(|it| self.put_off.remove(it));
        self.forget_pending();
    }

    /// After a gap in the windows, no condition is known to have held throughout.
    pub fn forget_pending(&mut self) {
        let pending = self.series.iter_mut().filter(|it| it.firing.is_none());
        pending.for_each(|it| it.breached = None);
    }

    /// Forgets the firings of the windows that are too old to be judged again.
    pub fn settle(&mut self, rule: &Rule, now: Nanos) {
        // Rows that come at the last moment leave as long again for judging them.
        self.settled = self.settled.max(self.evaluated - 2 * rule.lateness_max());
        if !self.closed_ahead.ranges().any(|it| self.evaluated < it.end) {
            self.closed_ahead = Windows::default();
        }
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
        let first = self.unjudged.ends(rule.every()).next();
        if let Some(first) = first.filter(|it| *it <= last) {
            self.mark_judged(first..last + rule.every());
            self.give_up(rule, first, last, now);
        }
    }

    pub fn mark_judged(&mut self, ends: Range<Nanos>) {
        self.unjudged.remove(ends.clone());
        self.put_off.remove(ends.clone());
        self.arrived.remove(ends);
    }

    /// The only way in which a window goes unjudged.
    pub fn give_up(&mut self, rule: &Rule, first: Nanos, last: Nanos, now: Nanos) {
        let [first, last] = [first, last].map(format_time);
        let why = format!(
            "windows that ended from {first} to {last} were skipped, since they are too old by now"
        );
        self.fail(rule, &why, now);
    }
}
