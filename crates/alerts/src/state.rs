//! What is pending and firing, and how a reading changes that. No I/O, no clocks.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_model::{DAY, Nanos};

use crate::{
    group::Rule,
    node::Row,
    quota::Reservation,
    reading::{Labels, Reading},
};

/// Of one rule. With more, nobody could read the notifications, and the rule raises that instead.
const FIRING_MAX: usize = 5_000;
/// Of one rule's alerts, each of which repeats its link, labels and description. One that has long ones may have fewer.
const REPEATED_BYTES_MAX: usize = 2 << 20;
/// With those that are only pending, or are watched for falling silent.
const SERIES_MAX: usize = 20_000;
/// A group whose silence has fired for so long is taken to be gone for good, as a replaced pod is.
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Series {
    pub labels: Labels,
    /// When it last had rows.
    pub seen: Nanos,
    /// The first window after that.
    pub silent: Option<Nanos>,
    /// The steps after `stats` would drop it if it had no rows, so it then has no value.
    pub is_dropped_without_rows: bool,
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

/// What a window has of one series.
#[derive(Clone, Copy)]
enum Found<'t> {
    Rows(&'t Row),
    Silence,
    /// It has no rows, and none are expected any more.
    Nothing,
}

impl Series {
    /// Its value in a window in which it has no rows, and how that meets the condition.
    fn without_rows(&self, rule: &Rule, reading: &Reading) -> (Option<f64>, Option<String>) {
        let value = (reading.table.value_without_rows).filter(|_| !self.is_dropped_without_rows);
        (value, breach(rule, reading, value, false))
    }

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
        let (all, mut is_full) = self.pair_with_rows(rule, reading, at, memory);
        let own_labels = definition.labels.iter().flat_map(<[_; 2]>::from);
        let repeated: usize = own_labels
            .chain(&definition.description)
            .map(String::len)
            .sum();
        let firing_max = FIRING_MAX.min(REPEATED_BYTES_MAX / (repeated + rule.link(at).len()));
        let mut room = firing_max.saturating_sub(all.iter().flat_map(|it| &it.0.firing).count());
        let (mut changes, mut is_crowded) = (Vec::new(), false);
        for (mut series, found) in all {
            let (value, summary) = match found {
                Found::Rows(row) => (row.value, breach_of_row(rule, reading, row)),
                Found::Silence => series.without_rows(rule, reading),
                Found::Nothing => (None, None),
            };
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
            let is_watched = matches!(found, Found::Rows(_))
                && !series.labels.is_empty()
                && series.without_rows(rule, reading).1.is_some();
            if series.breached.is_some() || is_watched {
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
            false if reading.table.finds_no_number => {
                let why = format!("`{}` finds values, but no number", reading.table.measure);
                self.fail(rule, &why, at)
            }
            false => self.failure.take().map(|it| it.ended_at(at)),
        });
        changes
    }

    /// Takes out the series, adds those that the reading calls for, and says what it found of each. Also
    /// returns whether any was left out for want of memory.
    fn pair_with_rows<'t>(
        &mut self,
        rule: &Rule,
        reading: &Reading<'t>,
        at: Nanos,
        memory: &mut Reservation,
    ) -> (Vec<(Series, Found<'t>)>, bool) {
        let known = std::mem::take(&mut self.series);
        let labels = known
            .iter()
            .map(|it| Vec::from_iter(it.labels.iter().map(|it| (&**it.0, &**it.1))));
        let places = HashMap::<_, _>::from_iter(labels.zip(0..));
        let silence_breaches =
            breach(rule, reading, reading.table.value_without_rows, false).is_some();
        let (mut found, mut all) = (vec![Found::Silence; known.len()], Vec::new());
        let (mut has_data, mut is_full) = (false, false);
        // A measure that has no value counts as no data.
        for &row in reading.rows.iter().filter(|it| it.value.is_some()) {
            has_data = true;
            let labels = Vec::from_iter(reading.labels(row));
            if let Some(&place) = places.get(&labels) {
                found[place] = Found::Rows(row);
                continue;
            }
            let minds_silence = (row.is_kept_without_rows && silence_breaches)
                || (row.is_kept && rule.definition.no_data);
            let is_needed = (minds_silence && !labels.is_empty())
                || breach_of_row(rule, reading, row).is_some();
            if is_needed && !is_full {
                let series = Series {
                    labels: labels.iter().map(|it| (it.0.into(), it.1.into())).collect(),
                    ..Series::default()
                };
                is_full = !memory.try_grow(series.bytes());
                all.extend((!is_full).then_some((series, Found::Rows(row))));
            }
        }
        all.extend(known.into_iter().zip(found));
        let (every, hold) = (rule.definition.every.0, rule.definition.hold.0);
        let silence_max = SILENCE_MAX + (hold + every - 1) / every * every;
        for (series, found) in &mut all {
            if let Found::Rows(row) = found {
                (series.seen, series.silent) = (at, None);
                series.is_dropped_without_rows = !row.is_kept_without_rows;
            } else if series.labels.is_empty()
                || at - *series.silent.get_or_insert(at) >= silence_max
            {
                *found = Found::Nothing;
            }
        }
        all.sort_by(|a, b| a.0.labels.cmp(&b.0.labels));
        // If nothing matches and no group is known, the rule as a whole is silent.
        if !has_data && all.iter().all(|it| matches!(it.1, Found::Nothing)) {
            match all.first_mut().filter(|it| it.0.labels.is_empty()) {
                Some(whole) => whole.1 = Found::Silence,
                None => all.push((Series::default(), Found::Silence)),
            }
        }
        (all, is_full)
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

fn breach_of_row(rule: &Rule, reading: &Reading, row: &Row) -> Option<String> {
    breach(rule, reading, row.value.filter(|_| row.is_kept), true)
}

/// In words, how a group meets the rule's condition, if it does.
fn breach(rule: &Rule, reading: &Reading, value: Option<f64>, has_rows: bool) -> Option<String> {
    let (rule, window) = (&rule.definition, rule.definition.window);
    let shown = |number: f64| match Duration::try_from_secs_f64(number / 1e9) {
        Ok(duration) if reading.table.is_duration => format!("{duration:?}"),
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
