//! How what a window holds changes a rule's state.

use std::{
    cell::LazyCell,
    collections::{HashMap, HashSet},
    time::Duration,
};

use stratum_model::{DAY, Nanos};
use stratum_saved::Labels;
use stratum_search::{Trend, format_time};

use super::{
    alert::Alert,
    labels::{borrowed, group_of, owned},
    memory::Reservation,
    mutes::{mutes_of, while_muted},
    reading::{Loss, Reading},
    rule::Rule,
    state::{RuleState, Series},
    table::Row,
};

/// Of one rule. With more, nobody could read the notifications, and the rule raises that instead.
const FIRING_MAX: usize = 5_000;
/// Of one rule's alerts, each of which repeats its link, labels and description. One that has long ones may have fewer.
const REPEATED_BYTES_MAX: usize = 2 << 20;
/// With those that are only pending, or are watched for falling silent.
pub const SERIES_MAX: usize = 20_000;
/// A group whose silence has fired for so long is taken to be gone for good, as a replaced pod is. A service never is,
/// nor are the groups of one that has no rows at all.
const SILENCE_MAX: Nanos = DAY;
/// Of one rule. Without its entry, the end of a rival's alert may be dated up to `for` too early.
const LAPSED_MAX: usize = 16;
/// A new alert needs room for itself, and for its notification to a receiver of each kind.
const COPIES_OF_AN_ALERT: usize = 3;

/// What a window has of one series.
#[derive(Clone, Copy)]
enum Found<'t> {
    Rows(&'t Row),
    Silence,
    /// It has no rows, and none are expected any more.
    Nothing,
}

impl RuleState {
    /// Takes in what `rule` found in the window that ends `at`. The last window may be evaluated again.
    pub fn evaluate(
        &mut self,
        rule: &Rule,
        reading: &Reading,
        at: Nanos,
        memory: &mut Reservation,
    ) {
        let definition = &rule.definition;
        let pending_before = self.pending().count();
        let (all, mut is_full) = self.pair_with_rows(rule, reading, at, memory);

        let own_labels = definition.labels.iter().flat_map(<[_; 2]>::from);
        let repeated: usize = own_labels
            .chain(&definition.description)
            .map(String::len)
            .sum();
        let firing_max = FIRING_MAX
            .min(REPEATED_BYTES_MAX / (repeated + rule.link_with(&definition.filters, at).len()));
        let mut room = firing_max.saturating_sub(all.iter().flat_map(|it| &it.0.firing).count());
        let mut is_crowded = false;
        let has_late_rows = HashSet::<_>::from_iter(self.held().map(|it| it.group));
        let is_repeat = at == self.evaluated && self.is_evaluated;
        let unreadable = reading.rows.iter().filter(|it| it.is_unreadable());
        let mut hides_values = unreadable.clone().any(|it| it.is_kept);
        let unreadable = HashSet::<_>::from_iter(unreadable.map(|it| reading.labels(it)));
        for (mut series, found) in all {
            let (value, summary) = match found {
                Found::Rows(row) => (row.value, breach_of_row(rule, reading, row)),
                Found::Silence => series.without_rows(rule, reading),
                Found::Nothing => (None, None),
            };
            let has_rows = matches!(found, Found::Rows(_));
            let has_fired = series.breached.is_some() && at == self.evaluated;
            if is_inconclusive(rule, reading, value.filter(|_| has_rows), has_fired) {
                series
                    .breached
                    .take_if(|_| series.firing.is_none() && at != self.evaluated);
                self.series.push(series);
                continue;
            }
            if let (None, Some(alert)) = (&summary, &series.firing) {
                let is_unreadable = unreadable.contains(&borrowed(&series.labels));
                hides_values |= is_unreadable;
                // A sum that was too low is no better for having no rows at all.
                let is_still_low = matches!(found, Found::Silence)
                    && value.is_none()
                    && !series.is_dropped_without_rows
                    && (alert.value.zip(definition.below)).is_some_and(|(it, limit)| it < limit);
                if is_unreadable || is_still_low {
                    self.series.push(series);
                    continue;
                }
            }
            if self.rival_has_raised(&series, at) {
                // The rival may have put this window off.
                if summary.is_some() && at == rule.last_end(at) && !self.is_closed_to(&series, at) {
                    self.dirty.insert(at..at + rule.every());
                }
                self.series.push(series);
                continue;
            }
            if let (Some(since), None, None) = (series.breached, &summary, &series.firing) {
                self.lapsed.push_back((group_of(&series.labels), since..at));
            }
            series.breached = summary.as_ref().map(|_| series.breached.unwrap_or(at));
            let is_due = series
                .breached
                .is_some_and(|since| at - since >= definition.hold.0);
            let may_have_begun_earlier =
                (series.breached).is_some_and(|it| self.dirty.contains(it - rule.every()));
            let muted = || while_muted(rule, reading.table, &series.labels);
            let summary =
                summary.map(|it| muted().into_iter().fold(it, |it, why| it + ", " + &why));
            match (summary, series.firing.take()) {
                (None, None) => {}
                (None, Some(mut alert)) => {
                    let is_forgotten = series.silent.is_some()
                        && !series.labels.is_empty()
                        && rule.minds_silence()
                        && matches!(found, Found::Nothing);
                    if is_forgotten {
                        alert.explain_end("no longer watched, though it has not come back".into());
                    } else if let Some(why) = muted() {
                        alert.explain_end(format!("ended {why}"));
                    }
                    let is_late = alert.is_late || has_late_rows.contains(&alert.group);
                    if is_late && at > self.evaluated && !is_forgotten {
                        let held = self.with_held_end(rule, alert, at, at + definition.delay());
                        self.ended.push(held);
                    } else {
                        self.end(alert, at);
                    }
                }
                (Some(summary), Some(mut alert)) => {
                    alert.update(value, summary);
                    alert.measured = Some(rule.window_ending(at));
                    alert.is_late &= is_repeat;
                    alert.is_start_open &= may_have_begun_earlier;
                    series.firing = Some(alert);
                }
                (Some(_), None) if !is_due || self.is_closed_to(&series, at) => {}
                (Some(_), None) if room == 0 => is_crowded = true,
                (Some(summary), None) => {
                    let (group, is_silent) = (&series.labels, series.silent.is_some());
                    let alert = Alert {
                        is_late: is_repeat,
                        is_start_open: may_have_begun_earlier,
                        ..Alert::of_condition(rule, group, is_silent, value, summary, at)
                    };
                    series.firing = memory
                        .try_grow(COPIES_OF_AN_ALERT * alert.bytes())
                        .then_some(alert);
                    room -= usize::from(series.firing.is_some());
                    self.changes += u64::from(series.firing.is_some());
                    is_full |= series.firing.is_none();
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
        let held = self.take_held();
        self.join_held(held);
        (self.lapsed).drain(..self.lapsed.len().saturating_sub(LAPSED_MAX));
        let failure = if is_crowded {
            Some(format!(
                "over {firing_max} of its groups fire, or over {SERIES_MAX} must be watched. Group by less"
            ))
        } else if is_full {
            Some("the node has no memory for more of its tenant's alerts. Group by less".into())
        } else if reading.table.finds_no_number {
            Some(format!(
                "`{}` finds values, but no number",
                reading.table.measure
            ))
        } else if hides_values {
            Some(format!(
                "`{}` leaves out all the values of some groups: they are no numbers, or the field has both bare numbers and durations",
                reading.table.measure
            ))
        } else if reading.loss == Some(Loss::BeforeEvaluation) {
            Some(format!(
                "records had expired, or been purged, before the windows up to {} were evaluated",
                format_time(at)
            ))
        } else if self.provisional_after.is_some() {
            Some("the bucket does not give its state under alerts/, so it is evaluated without the groups and alerts that it had".into())
        } else if self.dropped > 0 {
            Some(format!(
                "a receiver confirms nothing, and will never hear of {} alerts that are over",
                self.dropped
            ))
        } else {
            None
        };
        match failure {
            Some(why) => self.fail(rule, &why, at),
            None => self.end_failure(at),
        }
        self.changes += u64::from(!self.is_evaluated || self.pending().count() != pending_before);
        self.muted = mutes_of(rule, reading.table).cloned().collect();
        (self.evaluated, self.failing) = (at, None);
        (self.is_evaluated, self.is_failure_confirmed) = (true, true);
    }

    /// Whether an alert that was taken over from another copy covers the window that ends `at`, or a later one.
    pub fn rival_has_raised(&self, series: &Series, at: Nanos) -> bool {
        at < self.evaluated_by_rival
            && match &series.firing {
                Some(alert) => alert.measured.is_some_and(|[_, end]| at < end),
                None => (self.past_of(group_of(&series.labels)))
                    .any(|it| it.ended_by != 0 && (it.began..it.ended).contains(&at)),
            }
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
        let places =
            HashMap::<_, _>::from_iter(known.iter().map(|it| borrowed(&it.labels)).zip(0..));
        let (mut found, mut all) = (vec![Found::Silence; known.len()], Vec::new());
        let mut is_full = false;
        self.has_no_data = true;
        // A measure that has no value counts as no data.
        for &row in reading.rows.iter().filter(|it| it.value.is_some()) {
            self.has_no_data = false;
            let labels = reading.labels(row);
            if let Some(&place) = places.get(&labels) {
                found[place] = Found::Rows(row);
                continue;
            }
            let is_needed = (!labels.is_empty() && is_watched(rule, reading, row))
                || breach_of_row(rule, reading, row).is_some();
            if is_needed && !is_full {
                let series = Series {
                    labels: owned(&labels),
                    ..Series::default()
                };
                is_full = !memory.try_grow(series.bytes());
                all.extend((!is_full).then_some((series, Found::Rows(row))));
            }
        }
        all.extend(known.into_iter().zip(found));
        let by_service = rule.service_label();
        let alive = LazyCell::new(|| by_service.map(|it| reading.values_of(it)));
        let is_of_a_dead_service = |labels: &Labels| {
            let service = by_service.and_then(|it| labels.get(it));
            service
                .is_some_and(|it| labels.len() == 1 || alive.iter().all(|all| !all.contains(&**it)))
        };
        for (series, found) in &mut all {
            if let Found::Rows(row) = found {
                (series.seen, series.silent, series.is_excluded) = (at, None, false);
                series.seen_from = Some(at - rule.definition.window.0);
                series.is_dropped_without_rows = !row.is_kept_without_rows;
                series.has_every_label = true;
            } else if series.is_superseded(reading)
                || reading.loss.is_none() && !series.is_missed(rule, at, is_of_a_dead_service)
            {
                *found = Found::Nothing;
            }
        }
        all.sort_by(|a, b| a.0.labels.cmp(&b.0.labels));
        // If nothing matches and no group is known, the rule as a whole is silent.
        if self.has_no_data && all.iter().all(|it| matches!(it.1, Found::Nothing)) {
            match all.first_mut().filter(|it| it.0.labels.is_empty()) {
                Some(whole) => whole.1 = Found::Silence,
                None => all.push((Series::default(), Found::Silence)),
            }
        }
        (all, is_full)
    }
}

impl Series {
    /// Its value in a window in which it has no rows, and how that meets the condition.
    fn without_rows(&self, rule: &Rule, reading: &Reading) -> (Option<f64>, Option<String>) {
        let value = (reading.table.value_without_rows).filter(|_| !self.is_dropped_without_rows);
        (value, breach(rule, reading, value, false))
    }

    /// Whether its rows now come under more labels than it was remembered by.
    fn is_superseded(&self, reading: &Reading) -> bool {
        let own = borrowed(&self.labels);
        !self.has_every_label
            && (1..reading.label_count()).contains(&own.len())
            && (reading.rows.iter().map(|row| reading.labels(row)))
                .any(|labels| labels.len() > own.len() && own.iter().all(|it| labels.contains(it)))
    }

    /// It has no rows in the window that ends `at`. Returns whether any are still expected.
    fn is_missed(&mut self, rule: &Rule, at: Nanos, never_goes: impl Fn(&Labels) -> bool) -> bool {
        let is_recent = at - *self.silent.get_or_insert(at) < rule.hold() + SILENCE_MAX;
        !self.labels.is_empty() && !self.is_excluded && (is_recent || never_goes(&self.labels))
    }
}

/// Whether the row's group would meet the condition if it fell silent.
pub fn is_watched(rule: &Rule, reading: &Reading, row: &Row) -> bool {
    let value = reading.table.value_without_rows;
    (row.is_kept && rule.definition.no_data)
        || (row.is_kept_without_rows && breach(rule, reading, value, false).is_some())
}

/// Whether a group's `value` says nothing, since the rows that its window has lost could have changed the result.
/// The group `has_fired` if it met the condition when this very window was first evaluated.
pub fn is_inconclusive(
    rule: &Rule,
    reading: &Reading,
    value: Option<f64>,
    has_fired: bool,
) -> bool {
    let (above, below) = (rule.definition.above, rule.definition.below);
    let is_above = rule.is_above(value);
    match reading.loss {
        None => false,
        Some(Loss::BeforeEvaluation) => !is_above,
        Some(Loss::SinceEvaluation) if reading.table.trend == Trend::Rises => {
            !is_above && (value.is_none() || value < below || has_fired && above.is_some())
        }
        // Late rows may have moved any other measure either way.
        Some(Loss::SinceEvaluation) => value.is_none(),
    }
}

pub fn breach_of_row(rule: &Rule, reading: &Reading, row: &Row) -> Option<String> {
    let summary = breach(rule, reading, row.value.filter(|_| row.is_kept), true)?;
    Some(match row.skipped {
        0 => summary,
        count => format!("{summary}, without {count} values of another kind"),
    })
}

/// In words, how a group meets the rule's condition, if it does.
pub fn breach(
    rule: &Rule,
    reading: &Reading,
    value: Option<f64>,
    has_rows: bool,
) -> Option<String> {
    let (rule, window) = (&rule.definition, rule.definition.window);
    let shown = |number: f64| match Duration::try_from_secs_f64(number / 1e9) {
        Ok(duration) if reading.table.is_duration => format!("{duration:?}"),
        _ => number.to_string(),
    };
    let caveat = match reading.loss.is_some() || reading.has_lost_spans {
        true => ", without the records that have expired or been purged",
        false => "",
    };
    let passes = |value, side: &str, limit| {
        let [value, limit] = [value, limit].map(shown);
        Some(format!("{value} is {side} {limit}, over {window}{caveat}"))
    };
    match (value, rule.above, rule.below) {
        _ if rule.no_data && !has_rows => Some(format!("no data for {window}{caveat}")),
        (Some(value), Some(limit), _) if value > limit => passes(value, "above", limit),
        (Some(value), _, Some(limit)) if value < limit => passes(value, "below", limit),
        _ => None,
    }
}
