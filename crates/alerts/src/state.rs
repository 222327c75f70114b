//! What is pending and firing, and how a reading changes that. No I/O, no clocks.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{DAY, Nanos};

use crate::{
    group::{Labels, Reading, Rule},
    quota::Reservation,
};

/// Of one rule. With more, nobody could read the notifications, and the rule raises that instead.
const FIRING_MAX: usize = 5_000;
/// Of one rule's alerts, each of which repeats its link, labels and description. One that has long ones may have fewer.
const REPEATED_BYTES_MAX: usize = 2 << 20;
/// With those that are only pending, or are watched for falling silent.
const SERIES_MAX: usize = 20_000;
/// A group that has had no rows for so long is taken to be gone for good, as a replaced pod is.
const SILENCE_MAX: Nanos = DAY;
const HISTORY_MAX: usize = 1_000;
/// A new alert needs room for itself, and for its notification to a receiver of each kind.
const COPIES_OF_AN_ALERT: usize = 3;
/// A map's first node, which has room for eleven labels.
const LABELS_BYTES_MIN: usize = 11 * size_of::<[String; 2]>();

/// Of one group of rules, as it is stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct GroupState {
    /// The end of the last window that was judged.
    pub evaluated: Nanos,
    /// By name, and only of those that have something to remember.
    pub rules: BTreeMap<String, RuleState>,
    /// Oldest first.
    pub history: VecDeque<Alert>,
    /// For each receiver, the changes that it has yet to confirm.
    pub unsent: BTreeMap<String, VecDeque<Alert>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RuleState {
    pub series: Vec<Series>,
    /// While the rule cannot be evaluated.
    pub failure: Option<Alert>,
}

/// One group of a rule's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    pub labels: Labels,
    /// When it last had rows.
    pub seen: Nanos,
    /// Since when the condition has held.
    pub breached: Option<Nanos>,
    pub firing: Option<Alert>,
}

/// All that a notification says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    pub rule: String,
    pub cause: Cause,
    /// The group's, and the rule's own.
    pub labels: Labels,
    pub value: Option<f64>,
    /// Such as `142 is above 100, over 5m`.
    pub summary: String,
    pub description: Option<String>,
    /// The path and query of its search in the web UI, for the window in which it began to fire.
    pub link: String,
    pub began: Nanos,
    pub ended: Option<Nanos>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "AlertCause")]
pub enum Cause {
    /// The rule's condition holds.
    Condition,
    /// The rule cannot be evaluated.
    Failure,
}

impl Alert {
    pub fn of_failure(rule: &str, labels: Labels, why: &str, at: Nanos) -> Self {
        Self {
            rule: rule.to_owned(),
            cause: Cause::Failure,
            labels,
            value: None,
            summary: format!("cannot be evaluated: {why}"),
            description: None,
            link: "/alerts".into(),
            began: at,
            ended: None,
        }
    }

    fn of_condition(
        rule: &Rule,
        labels: &Labels,
        value: Option<f64>,
        summary: String,
        at: Nanos,
    ) -> Self {
        let mut all = rule.definition.labels.clone();
        all.extend(labels.clone());
        Self {
            rule: rule.name.clone(),
            cause: Cause::Condition,
            labels: all,
            value,
            summary,
            description: rule.definition.description.clone(),
            link: rule.link(at),
            began: at,
            ended: None,
        }
    }

    fn bytes(&self) -> usize {
        let texts = [&self.rule, &self.summary, &self.link].into_iter();
        let texts: usize = texts.chain(&self.description).map(String::len).sum();
        size_of::<Self>() + bytes_of(&self.labels) + texts
    }

    fn ended_at(self, at: Nanos) -> Self {
        Self {
            ended: Some(at.max(self.began)),
            ..self
        }
    }
}

fn bytes_of(labels: &Labels) -> usize {
    let each = labels
        .iter()
        .map(|it| size_of::<[String; 2]>() + it.0.len() + it.1.len());
    LABELS_BYTES_MIN + each.sum::<usize>()
}

impl Series {
    /// Without its alert.
    fn bytes(&self) -> usize {
        size_of::<Self>() + bytes_of(&self.labels)
    }
}

impl GroupState {
    /// Without the history.
    pub fn bytes(&self) -> usize {
        let series = self.rules.values().flat_map(|it| &it.series);
        let alerts = self.firing().chain(self.unsent.values().flatten());
        series
            .map(Series::bytes)
            .chain(alerts.map(Alert::bytes))
            .sum()
    }

    pub fn pending_count(&self) -> usize {
        self.rules.values().flat_map(RuleState::pending).count()
    }

    pub fn firing(&self) -> impl Iterator<Item = &Alert> {
        self.rules.values().flat_map(RuleState::firing)
    }

    /// Takes in what `rule` found in the window that ends `at`. Returns the alerts that began or ended.
    pub fn judge(
        &mut self,
        rule: &Rule,
        reading: &Reading,
        at: Nanos,
        memory: &mut Reservation,
    ) -> Vec<Alert> {
        let mut state = self.rules.remove(&rule.name).unwrap_or_default();
        let changes = state.judge(rule, reading, at, memory);
        if !state.series.is_empty() || state.failure.is_some() {
            self.rules.insert(rule.name.clone(), state);
        }
        changes
    }

    /// What is firing goes on, since nothing is known of it.
    pub fn fail(&mut self, rule: &Rule, why: &str, at: Nanos) -> Option<Alert> {
        self.rules
            .entry(rule.name.clone())
            .or_default()
            .fail(rule, why, at)
    }

    /// Ends the alerts of the rules that are no longer in the group.
    pub fn keep_only(&mut self, is_kept: impl Fn(&str) -> bool, at: Nanos) -> Vec<Alert> {
        let gone = self.rules.extract_if(.., |name, _| !is_kept(name));
        let firing = gone.flat_map(|(_, state)| Vec::from_iter(state.firing().cloned()));
        firing.map(|it| it.ended_at(at)).collect()
    }

    pub fn remember(&mut self, changes: &[Alert]) {
        self.history.extend(changes.iter().cloned());
        self.history
            .drain(..self.history.len().saturating_sub(HISTORY_MAX));
    }

    /// Forgets the oldest.
    pub fn trim_history(&mut self, bytes_max: usize) {
        let mut bytes = 0;
        let fitting = self.history.iter().rev().take_while(|it| {
            bytes += it.bytes();
            bytes <= bytes_max
        });
        let kept = fitting.count();
        self.history.drain(..self.history.len() - kept);
        self.history.shrink_to(2 * kept);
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

    fn judge(
        &mut self,
        rule: &Rule,
        reading: &Reading,
        at: Nanos,
        memory: &mut Reservation,
    ) -> Vec<Alert> {
        let definition = &rule.definition;
        let minds_silence = reading.is_complete
            && breach(rule, reading, reading.value_without_rows, false).is_some();
        let mut all = BTreeMap::from_iter(self.series.drain(..).map(|it| (it.labels.clone(), it)));
        // If nothing matches and no group is known, the rule as a whole is silent.
        let is_watched = |it: &Series| !it.labels.is_empty() && at - it.seen < SILENCE_MAX;
        let is_all_silent = reading.values.is_empty() && !all.values().any(is_watched);
        let needs_watching = |labels: &Labels| match reading.values.get(labels) {
            Some(&value) => {
                breach(rule, reading, Some(value), true).is_some()
                    || (minds_silence && !labels.is_empty())
            }
            None => minds_silence,
        };
        let mut is_full = false;
        for labels in reading
            .values
            .keys()
            .cloned()
            .chain(is_all_silent.then(Labels::new))
        {
            let new = Series {
                labels: labels.clone(),
                seen: at,
                breached: None,
                firing: None,
            };
            match all.contains_key(&labels)
                || !needs_watching(&labels)
                || memory.try_grow(new.bytes())
            {
                true => all.entry(labels).or_insert(new).seen = at,
                false => is_full = true,
            }
        }

        let own_labels = definition.labels.iter().flat_map(<[_; 2]>::from);
        let repeated: usize = own_labels
            .chain(&definition.description)
            .map(String::len)
            .sum();
        let firing_max = FIRING_MAX.min(REPEATED_BYTES_MAX / (repeated + rule.link(at).len()));
        let mut room = firing_max.saturating_sub(all.values().flat_map(|it| &it.firing).count());
        let (mut changes, mut is_crowded) = (Vec::new(), false);
        for mut series in all.into_values() {
            let measured = reading.values.get(&series.labels).copied();
            let is_silent = minds_silence
                && (is_watched(&series) || (is_all_silent && series.labels.is_empty()));
            let value = measured.or(reading.value_without_rows);
            let summary = breach(rule, reading, value, measured.is_some())
                .filter(|_| measured.is_some() || is_silent);
            series.breached = summary.as_ref().map(|_| series.breached.unwrap_or(at));
            let is_due = series
                .breached
                .is_some_and(|since| at - since >= definition.hold.0);
            match (summary, &mut series.firing) {
                (None, firing) => changes.extend(firing.take().map(|it| it.ended_at(at))),
                (Some(summary), Some(alert)) => (alert.value, alert.summary) = (value, summary),
                (Some(_), None) if !is_due => {}
                (Some(_), None) if room == 0 => is_crowded = true,
                (Some(summary), firing @ None) => {
                    let alert = Alert::of_condition(rule, &series.labels, value, summary, at);
                    if memory.try_grow(COPIES_OF_AN_ALERT * alert.bytes()) {
                        room -= 1;
                        changes.push(firing.insert(alert).clone());
                    } else {
                        is_full = true;
                    }
                }
            }
            if series.breached.is_some() || (minds_silence && is_watched(&series)) {
                match series.firing.is_some() || self.series.len() < SERIES_MAX {
                    true => self.series.push(series),
                    false => is_crowded = true,
                }
            }
        }
        changes.extend(match is_crowded {
            true => {
                let why = format!("over {firing_max} of its groups fire, or over {SERIES_MAX} must be watched. Group by less");
                self.fail(rule, &why, at)
            }
            false if is_full => {
                let why = "the node has no memory for more of its tenant's alerts. Group by less, or mend the receivers";
                self.fail(rule, why, at)
            }
            false => match &reading.not_a_number {
                Some(measure) => {
                    let why = format!("`{measure}` finds values, but no number");
                    self.fail(rule, &why, at)
                }
                None => self.failure.take().map(|it| it.ended_at(at)),
            },
        });
        changes
    }

    fn fail(&mut self, rule: &Rule, why: &str, at: Nanos) -> Option<Alert> {
        let began = self.failure.as_ref().map(|it| it.began);
        let alert = Alert::of_failure(
            &rule.name,
            rule.definition.labels.clone(),
            why,
            began.unwrap_or(at),
        );
        self.failure = Some(alert.clone());
        began.is_none().then_some(alert)
    }
}

/// In words, how a group meets the rule's condition, if it does.
fn breach(rule: &Rule, reading: &Reading, value: Option<f64>, has_rows: bool) -> Option<String> {
    let (rule, window) = (&rule.definition, rule.definition.window);
    let shown = |number: f64| match Duration::try_from_secs_f64(number / 1e9) {
        Ok(duration) if reading.is_duration => format!("{duration:?}"),
        _ => number.to_string(),
    };
    let passes = |value, side: &str, limit| {
        let [value, limit] = [value, limit].map(shown);
        Some(format!("{value} is {side} {limit}, over {window}"))
    };
    match (value, rule.above, rule.below) {
        _ if rule.no_data && !has_rows => Some(format!("no data for {window}")),
        (Some(value), Some(limit), _) if value > limit => passes(value, "above", limit),
        (Some(value), _, Some(limit)) if value < limit => passes(value, "below", limit),
        _ => None,
    }
}
