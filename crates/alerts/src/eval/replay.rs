//! Evaluates past windows: those that gained rows after they were due, and those that were deferred.
//!
//! A window is evaluated again only by the condition that first evaluated it, on the rows that are there now. So an
//! edit *closes* the past, and nothing here asks why a window's result has changed.
//!
//! 1. [`RuleState::note_rows`] marks the windows that have gained rows.
//! 2. Each is searched again, and [`RuleState::has_news`] compares it with what has fired. Mostly it has no news.
//! 3. Otherwise a [`Replay`] evaluates the open windows around it on an empty state, since `for` depends on them.
//!    A deferred window's first result also needs the closed windows before it, in which no alert may begin.
//! 4. The rule's state takes over each alert of the replay that is news: it touches none of the same group, or goes on
//!    for a whole window after an end that was sent. The end of a group's latest is among the `held_ends`.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;
use stratum_model::{Nanos, TimeRange};

use super::{
    alert::{Alert, Cause},
    evaluate::{breach_of_row, is_inconclusive, is_watched},
    held_ends::HeldEnds,
    labels::{borrowed, group_of},
    memory::Reservation,
    reading::{Loss, Reading},
    rule::Rule,
    state::{RuleState, Series},
    windows::Windows,
};

/// Of one rule.
#[derive(Default)]
pub struct Replay {
    /// In these, something meets the condition and has not fired.
    news: Windows,
    /// Those, and the open ones around them.
    needed: Windows,
    /// Those of the `needed` that only show how long a group has waited for `for`.
    closed: Windows,
    pub state: RuleState,
}

/// One alert of a replay.
struct LateAlert {
    alert: Alert,
    ended: Nanos,
    /// It goes on from one that was cut at an end that was sent.
    was_cut: bool,
    /// The start of its group's alert that fires now, and whether that [`Alert::is_start_open`].
    firing: Option<(Nanos, bool)>,
}

impl Replay {
    /// The window that ends at `end` has news for the `live` state.
    pub fn add(&mut self, rule: &Rule, live: &RuleState, end: Nanos) {
        let every = rule.every();
        self.news.insert(end..end + every);
        // The window before tells whether this only prolongs a known firing.
        let first = (end - rule.hold() - every).max(rule.last_end(live.settled) + every);
        let around = (first.min(end)..=end + rule.hold()).step_by(every as usize);
        for it in around {
            let ends = it..it + every;
            if live.may_replay(it) {
                self.needed.insert(ends);
            } else if live.deferred.contains(end) && (end - rule.hold()..end).contains(&it) {
                self.needed.insert(ends.clone());
                self.closed.insert(ends);
            }
        }
    }

    /// The window to search, until the replay is over.
    pub fn next_window(&self) -> Option<Nanos> {
        self.needed.ranges().next().map(|it| it.start)
    }

    /// Takes in the [`Self::next_window`]. [`Self::advance`] comes next.
    pub fn evaluate(
        &mut self,
        rule: &Rule,
        reading: &Reading,
        end: Nanos,
        memory: &mut Reservation,
    ) {
        assert_eq!(self.next_window(), Some(end), "windows replay in order");
        if self.closed.contains(end) {
            self.state.closed_before = end + 1;
        }
        self.state.evaluate(rule, reading, end, memory);
        // A window that says nothing any more has had its result. It must not prolong an alert up to the present.
        if reading.loss == Some(Loss::SinceEvaluation) {
            let is_over = |it: &mut Alert| it.measured != Some(rule.window_ending(end));
            let over = self.state.series.iter_mut().filter_map(|series| {
                let alert = series.firing.take_if(is_over)?;
                series.breached = None;
                Some(alert)
            });
            for alert in over.collect_vec() {
                self.state.end(alert, end);
            }
        }
        // Knowing no groups, a replay would take a window without rows for the silence of the whole rule.
        if reading.is_grouped() && self.state.has_no_data {
            self.state.series.retain(|it| !it.labels.is_empty());
        }
        self.needed.remove(end..end + rule.every());
    }

    /// Decides what follows the window that ends at `end`, and after a run of windows gives `live` its news.
    pub fn advance(&mut self, rule: &Rule, live: &mut RuleState, end: Nanos, now: Nanos) {
        let next = end + rule.every();
        if end >= live.evaluated {
            self.needed = Windows::default();
        } else if live.may_replay(next) && !live.has_fired_for_all(&self.state, end) {
            // An alert that is news needs its true end.
            self.needed.insert(next..next + rule.every());
        }
        if !self.needed.contains(next) {
            return self.hand_over(rule, live, end, now);
        }
        // What follows an end that was sent may need an alert of its own, so it is raised again there.
        let was_resolved = |alert: &mut Alert| {
            (live.past_of(alert.group))
                .any(|it| it.ended_by != 0 && (end + 1..=next).contains(&it.ended))
        };
        let series = self.state.series.iter_mut();
        for alert in series
            .filter_map(|it| it.firing.take_if(was_resolved))
            .collect_vec()
        {
            self.state.end(alert, next);
        }
    }

    /// Leaves a window that cannot be read to a later replay.
    pub fn pass_over(&mut self, rule: &Rule, live: &mut RuleState, end: Nanos, now: Nanos) {
        let ends = end..end + rule.every();
        self.needed.remove(ends.clone());
        // A closed one is read again only for the deferred windows after it, so those stay marked.
        let wait = if self.closed.contains(end) {
            rule.hold()
        } else {
            0
        };
        self.news.remove(end..ends.end + wait);
        self.hand_over(rule, live, end - rule.every(), now);
        live.dirty.insert(ends);
    }

    /// Gives the `live` state what a run of windows up to `end` has shown, and starts afresh.
    fn hand_over(&mut self, rule: &Rule, live: &mut RuleState, end: Nanos, now: Nanos) {
        live.adopt(rule, std::mem::take(&mut self.state), end, now);
        for done in self.news.ends(rule.every()).take_while(|it| *it <= end) {
            live.finish_window(rule, done);
        }
        self.news.remove(Nanos::MIN..end + rule.every());
    }
}

impl RuleState {
    /// Rows of these `times` have just been stored.
    pub fn note_rows(&mut self, rule: &Rule, times: TimeRange, now: Nanos) {
        // The search for a window that is due may have begun already.
        let newest = rule.last_due(now).max(rule.last_end(self.evaluated));
        let floor = self.settled.max(newest - rule.lateness_max());
        let first = rule.last_end(times.min.clamp(floor, floor.max(newest))) + rule.every();
        let last = rule
            .last_end(times.max.clamp(0, newest) + rule.definition.window.0)
            .min(newest);
        self.dirty.insert(first..last + rule.every());
        self.arrived.insert(first..last + rule.every());
    }

    /// The end of the oldest window that can still raise an alert for rows that come `now`.
    pub fn oldest_open(&self, rule: &Rule, now: Nanos) -> Nanos {
        let too_old = self.settled.max(rule.last_due(now) - rule.lateness_max());
        (rule.last_end(too_old) + rule.every()).max(self.closed_before.max(self.forgotten))
    }

    /// The past windows that are to be searched, oldest first. Those that an edit has closed are dropped.
    pub fn past_windows(&mut self, rule: &Rule) -> Vec<Nanos> {
        let ends = self.dirty.ends(rule.every());
        let ends = ends.take_while(|it| *it <= self.evaluated);
        let (open, closed): (Vec<_>, Vec<_>) = ends.partition(|&it| !self.is_closed(it));
        for end in closed {
            self.mark_clean(end..end + rule.every());
        }
        open
    }

    /// Whether a window is open, and what has fired in it is known. One that was deferred has had no result yet.
    fn may_replay(&self, end: Nanos) -> bool {
        !self.is_closed(end) && (self.forgotten <= end || self.deferred.contains(end))
    }

    /// Takes in the search of one of the [`Self::past_windows`]. Returns whether that is to be replayed.
    pub fn needs_replay(&mut self, rule: &Rule, reading: &Reading, end: Nanos, now: Nanos) -> bool {
        self.shorten_waits(rule, reading, end);
        if self.has_news(rule, reading, end) {
            if self.may_replay(end) {
                return true;
            } else if end < self.forgotten {
                self.skip(rule, end, end, now);
            }
        }
        self.finish_window(rule, end);
        false
    }

    /// A group that is healthy in a past window has met the condition only since the next one.
    pub fn shorten_waits(&mut self, rule: &Rule, reading: &Reading, end: Nanos) {
        let has_waited =
            |it: &Series| it.firing.is_none() && it.breached.is_some_and(|it| it <= end);
        if end >= self.evaluated || !self.series.iter().any(has_waited) {
            return;
        }
        let rows = reading.rows.iter().filter(|it| it.value.is_some());
        let rows = HashMap::<_, _>::from_iter(rows.map(|it| (reading.labels(it), *it)));
        for series in self.series.iter_mut().filter(|it| has_waited(it)) {
            let is_healthy = match rows.get(&borrowed(&series.labels)) {
                Some(row) => {
                    breach_of_row(rule, reading, row).is_none()
                        && !is_inconclusive(rule, reading, row.value, true)
                }
                None if !rule.minds_silence() => reading.loss.is_none(),
                // Such a one waits for the silence of all groups.
                None => series.labels.is_empty() && series.seen == 0 && !rows.is_empty(),
            };
            if is_healthy {
                series.breached = Some(end + rule.every());
            }
        }
    }

    /// It stays marked if it has gained rows again since its search began.
    fn finish_window(&mut self, rule: &Rule, end: Nanos) {
        if !self.arrived.contains(end) {
            self.mark_clean(end..end + rule.every());
        }
    }

    /// Whether a group meets the condition there and has not fired, or is yet to be watched for silence.
    fn has_news(&self, rule: &Rule, reading: &Reading, end: Nanos) -> bool {
        let known = self
            .series
            .iter()
            .map(|it| (borrowed(&it.labels), it.breached));
        let known = HashMap::<_, _>::from_iter(known);
        reading.rows.iter().any(|row| {
            let labels = reading.labels(row);
            let breached = known.get(&labels);
            let has_fired = || {
                let mut past = self.past_of(reading.group(row));
                past.any(|it| (it.began - rule.hold()..it.ended).contains(&end))
            };
            let is_unwatched =
                breached.is_none() && !labels.is_empty() && is_watched(rule, reading, row);
            is_unwatched
                || breach_of_row(rule, reading, row).is_some()
                    && !(reading.loss == Some(Loss::SinceEvaluation)
                        && is_inconclusive(rule, reading, row.value, false))
                    && breached.copied().flatten().is_none_or(|since| end < since)
                    && !has_fired()
        })
    }

    /// Whether each group that fires in a replay is known to have fired in the window that ended at `end`.
    fn has_fired_for_all(&self, replayed: &Self, end: Nanos) -> bool {
        let firing = self.firing().filter(|it| it.began <= end);
        let firing = HashSet::<_>::from_iter(firing.map(|it| it.group));
        (replayed.series.iter().flat_map(|it| &it.firing)).all(|alert| {
            firing.contains(&alert.group)
                || self
                    .past_of(alert.group)
                    .any(|it| (it.began..it.ended).contains(&end))
        })
    }

    /// Takes what is news from the state of a replay whose last window ended at `end`.
    fn adopt(&mut self, rule: &Rule, replayed: Self, end: Nanos, now: Nanos) {
        let places =
            HashMap::<_, _>::from_iter(self.series.iter().map(|it| group_of(&it.labels)).zip(0..));
        let (mut alerts, is_current) = (replayed.ended, end == self.evaluated);
        for mut series in replayed.series {
            let place: Option<&usize> = places.get(&group_of(&series.labels));
            // What still holds in the newest window fires as that is evaluated again. If a rival's alert is in the way,
            // it does not, and the window is left to a later pass.
            let is_blocked = place.is_some_and(|&it| self.rival_has_raised(&self.series[it], end));
            let current = series
                .firing
                .take_if(|_| is_current)
                .filter(|_| !is_blocked);
            let over = series.firing.take().map(|it| (it, end + rule.every()));
            let ends = current.map(|it| (it, end)).into_iter().chain(over);
            alerts.extend(ends.map(|(alert, end)| Alert {
                ended: Some(end),
                ..alert
            }));
            let breached = series.breached.filter(|_| is_current && !is_blocked);
            match place.map(|&it| &mut self.series[it]) {
                Some(own) => own.breached = own.breached.into_iter().chain(breached).min(),
                None if breached.is_some() || rule.minds_silence() => {
                    self.series.push(Series { breached, ..series })
                }
                None => {}
            }
        }
        let ends = HashSet::<_>::from_iter(alerts.iter().map(|it| (it.group, it.ended)));
        let mut held = self.take_held();
        for alert in alerts.into_iter().chain(replayed.failure) {
            let series = places.get(&alert.group).map(|&it| &self.series[it].firing);
            let firing = series.unwrap_or(&self.failure).as_ref();
            let firing = firing.filter(|it| it.group == alert.group);
            let late = LateAlert {
                ended: alert.ended.unwrap_or(end),
                was_cut: ends.contains(&(alert.group, Some(alert.began))),
                firing: firing.map(|it| (it.began, it.is_start_open)),
                alert,
            };
            self.adopt_alert(rule, late, &mut held, now);
        }
        self.join_held(held);
    }

    fn adopt_alert(&mut self, rule: &Rule, late: LateAlert, held: &mut HeldEnds, now: Nanos) {
        let (group, began, ended) = (late.alert.group, late.alert.began, late.ended);
        let is_of_condition = late.alert.cause == Cause::Condition;
        let held = held.entry(group).or_default();
        let touches = |it: &Alert| it.began <= ended && Some(began) <= it.ended;
        if let Some(place) = held.iter().position(touches) {
            let mut own = held.remove(place);
            if began < own.began {
                self.past.extend(late.alert.as_past());
            }
            if own.ended < Some(ended) {
                let Alert {
                    value,
                    summary,
                    measured,
                    is_end_explained,
                    ..
                } = late.alert;
                own.update(value, summary);
                (own.measured, own.is_end_explained) = (measured, is_end_explained);
                own = self.with_held_end(rule, own, ended, now);
            }
            held.insert(place, own);
            return;
        }
        let is_touched = self
            .past_of(group)
            .any(|it| it.began <= ended && began < it.ended.max(it.began + 1));
        let is_new = match is_of_condition {
            true => {
                began < ended
                    && (!(is_touched || late.was_cut) || self.outlasts_its_end(rule, &late))
            }
            false => !is_touched,
        };
        let reached = late.firing.filter(|it| it.0 <= ended);
        let may_move_start = reached.is_some_and(|(start, is_open)| is_open && began < start);
        let is_latest = late.firing.is_none() && self.past_of(group).all(|it| it.began < ended);
        if !is_new || reached.is_some() && !may_move_start {
            self.past.extend(late.alert.as_past());
        } else if is_of_condition && (is_latest || may_move_start) {
            held.drain(..).for_each(|it| self.release(it));
            held.push(self.with_held_end(rule, late.alert, ended, now));
        } else {
            self.end(late.alert, ended);
        }
    }

    /// Whether it prolongs an alert whose end was sent, up to a window that lies wholly after that end, and leads to
    /// no later alert.
    fn outlasts_its_end(&self, rule: &Rule, late: &LateAlert) -> bool {
        let past = || self.past_of(late.alert.group);
        let prolonged = |end: Nanos| {
            past().fold(end, |end, it| match it.began <= end {
                true => end.max(it.ended),
                false => end,
            })
        };
        let sent = past().filter(|it| it.ended_by != 0 && it.began <= late.ended);
        sent.map(|it| it.ended).max().is_some_and(|sent| {
            (sent..=prolonged(sent)).contains(&late.alert.began)
                && late.ended - rule.every() >= sent + rule.definition.window.0
                && prolonged(late.ended) == late.ended
        })
    }
}
