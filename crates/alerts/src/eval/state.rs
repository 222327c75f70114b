//! What is known of each rule, as it is stored. Nodes of the last release read it too, so a field keeps its stored name.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use stratum_model::{Nanos, SECOND};
use stratum_saved::Labels;

use super::{
    alert::{Alert, Durability, PastFiring},
    labels::bytes_of,
    retries::RetryWait,
    rule::Rule,
    table::Mute,
    windows::Windows,
};

/// A change of leader takes a few seconds, and is no reason to wake anybody.
pub const FAILURE_GRACE: Nanos = 20 * SECOND;
/// Of each rule.
const HISTORY_MAX: usize = 50;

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
    /// This and the next are those of the [`Rule`] by which it is evaluated, or 0.
    pub revision: u64,
    pub condition: u64,
    /// The [`Rule::selection`] and the window by which its series were seen.
    pub seen_by: Option<(u64, Nanos)>,
    /// The [`Rule::stored_fields`] of that revision.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub grouped_by: BTreeMap<String, String>,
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

    /// The end of the last window that was evaluated or deferred.
    pub evaluated: Nanos,
    /// The same of another copy, whose alerts it has taken over.
    pub evaluated_by_rival: Nanos,
    /// The windows that end before this are closed, but for the `missed`: another `condition` has evaluated them.
    #[serde(rename = "edited")]
    pub closed_before: Nanos,
    /// Those before that which had no result when the `condition` changed.
    pub missed: Windows,
    /// The copy that closed windows ahead of this one knew of no group and no wait for `for` from before this.
    pub rival_began: Nanos,
    /// Some window has been evaluated by this `condition`.
    #[serde(rename = "is_judged")]
    pub is_evaluated: bool,
    /// The last had no value to evaluate.
    pub has_no_data: bool,
    /// Those for which it may have lacked logs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub muted: Vec<Mute>,
    /// No window up to this one is evaluated again.
    pub settled: Nanos,
    /// `past` lacks the firings that had ended by then, since they were too many.
    pub forgotten: Nanos,
    /// Those that were deferred, or have gained rows.
    #[serde(rename = "unjudged")]
    pub dirty: Windows,
    /// Of those, the ones that have never been evaluated.
    #[serde(rename = "put_off")]
    pub deferred: Windows,
    /// Up to this snapshot, the windows that gained rows have been noted.
    pub snapshot: Option<u64>,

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
    /// Those of `dirty` for which no search has begun since they gained rows.
    #[serde(skip)]
    pub arrived: Windows,
    /// When the searches began to fail, and how many failed other than in an outage.
    #[serde(skip)]
    pub failing: Option<(Nanos, u32)>,
    #[serde(skip)]
    pub retries: RetryWait,
    /// The `failure` is what this node made of the last window, so evaluating that again would not end it.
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
    /// The start of that window, which an edit may have made longer or shorter since.
    pub seen_from: Option<Nanos>,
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

    /// Panics if its parts contradict each other. It reads them all, so only tests and debug builds call it.
    pub fn assert_consistent(&self) {
        assert!(
            self.series.iter().map(|it| &it.labels).all_unique(),
            "a group has one series"
        );
        assert!(
            self.firing().all(|it| it.ended.is_none()),
            "what fires has no end"
        );
        assert!(
            self.ended.iter().all(|it| Some(it.began) <= it.ended),
            "an end follows its start"
        );
        assert!(
            !self.is_deleted || self.series.is_empty(),
            "a deleted rule has no groups"
        );
        let is_pending_or_firing = |it: &Series| it.firing.is_none() || it.breached.is_some();
        assert!(
            self.series.iter().all(is_pending_or_firing),
            "what fires meets the condition"
        );
        let is_marked =
            |it: Range<Nanos>| self.dirty.contains(it.start) && self.dirty.contains(it.end - 1);
        assert!(
            self.deferred.ranges().all(is_marked),
            "a deferred window is yet to be searched"
        );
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
}
