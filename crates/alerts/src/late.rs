//! Judges past windows: those that gained rows after they were due, and those that were put off.
//!
//! 1. [`note_arrivals`] learns from the commits which windows have gained rows.
//! 2. A *pass* asks each of those again. Mostly all that meets the condition there has fired already.
//!    If the window has lost rows too, a ratio counts only in the groups that the late rows can have tripped.
//!    If it is from before an edit, a group counts only if they have changed its value. If its firings have been
//!    forgotten, a group counts only if it was healthy without them.
//! 3. Otherwise the windows around it are replayed on an empty state, since `for` depends on them. An alert of the
//!    replay that overlaps none of the same group is news, and the rule's state takes it over.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;
use stratum_model::{Nanos, Signal, TimeRange};
use stratum_search::{Trend, reach};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    alert::{Alert, group_of},
    judging::{breach, breach_of_row, is_inconclusive, is_watched},
    node::{Arrivals, Node, Question, Row, SearchError},
    quota::Reservation,
    reading::{Loss, Reading, Readings, borrowed},
    rule::{Rule, question},
    runner::Searcher,
    shard::Member,
    state::{RuleState, Series},
    windows::Windows,
};

/// A pass is followed by a pause of three times its length, within these bounds. So a steady trickle of late rows
/// takes only a part of the node.
const PAUSE_MIN: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// Notes the windows that have gained rows since each rule's state last looked.
pub fn note_arrivals<'m>(node: &dyn Node, members: impl Iterator<Item = &'m Member>) {
    let mut by_snapshot = HashMap::new();
    for member in members {
        member.with(|state, _| {
            let arrivals = by_snapshot.entry(state.snapshot);
            let arrivals =
                arrivals.or_insert_with(|| node.arrivals(state.snapshot).zip(node.now()));
            let (rule, (arrivals, now)) = (&member.rule, arrivals.as_ref()?);
            let before = state.unjudged.clone();
            let judged = state.standing_verdicts(node, rule)?;
            let affected = affected(rule, arrivals);
            for times in affected.unwrap_or_else(|| vec![state.doubt(arrivals.snapshot)]) {
                state.note_rows(rule, times, *now);
            }
            judged.into_iter().for_each(|it| state.mark_judged(it));
            if state.unjudged != before && arrivals.times.is_some() {
                let mut new = state.unjudged.clone();
                before.ranges().for_each(|it| new.remove(it));
                (state.gained_after).extend(state.snapshot.map(|after| (after, new)));
            }
            state.snapshot.replace(arrivals.snapshot)
        });
    }
}

/// The times of the rows that the `arrivals` may have added to the matches of a rule, if they are known.
pub fn affected(rule: &Rule, arrivals: &Arrivals) -> Option<Vec<TimeRange>> {
    let times = arrivals.times.as_ref()?;
    let of = |signal| {
        times
            .get(&(rule.tenant.clone(), signal))
            .into_iter()
            .flatten()
            .copied()
    };
    // A span can change which rows of its trace match, wherever a search of those would look for it.
    let related = of(Signal::Spans).filter(|_| rule.has_relations).map(reach);
    Some(of(rule.definition.signal.into()).chain(related).collect())
}

/// Runs until it is dropped.
pub async fn keep_judging(searcher: &Searcher, members: watch::Receiver<Arc<[Member]>>) {
    let (mut pause, mut last_failed) = (PAUSE_MIN, Nanos::MAX);
    loop {
        sleep(pause).await;
        let members = members.borrow().clone();
        let _place = searcher.quota.passes.acquire().await;
        let started = Instant::now();
        let news = find_news(searcher, &members, &mut last_failed).await;
        replay(searcher, news).await;
        pause = (3 * started.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX);
    }
}

/// What a pass has found for one rule.
struct Replay<'m> {
    member: &'m Member,
    /// In these, something meets the condition and has not fired.
    news: Windows,
    /// Those, and the ones around them.
    needed: Windows,
    /// The groups that meet it there.
    tripped: HashSet<u64>,
    /// A snapshot whose rows all of its searches have seen.
    noted: Option<u64>,
    /// In earlier windows, other groups may meet the condition and yet be no news.
    only_tripped_before: Nanos,
    state: RuleState,
}

/// What one past window has that a rule's state does not account for.
#[derive(Default)]
struct News {
    /// The groups that meet the condition, with their values.
    tripped: HashMap<u64, Option<f64>>,
    /// Some group is to be watched for silence.
    has_unwatched: bool,
    /// If lost rows may be what trips them, the snapshot after which the late ones were stored.
    doubted_after: Option<u64>,
    /// If the late rows may have nothing to do with them, a snapshot in which the window had its verdict.
    judged_in: Option<u64>,
    /// Any of them may have fired already.
    is_forgotten: bool,
    /// The verdict was by the rule as it is now.
    is_unedited: bool,
}

/// It ends at the first window that fails. So that one which always does keeps no other waiting, windows that
/// have just gained rows come first, and then those before the one that `last_failed`.
async fn find_news<'m>(
    searcher: &Searcher,
    members: &'m [Member],
    last_failed: &mut Nanos,
) -> BTreeMap<&'m str, Replay<'m>> {
    let every = members[0].rule.every();
    let mut windows = BTreeMap::<Nanos, (bool, Vec<&Member>)>::new();
    for member in members {
        member.with(|state, _| {
            let is_ready = state.failing.is_none()
                && state
                    .seen_by
                    .is_some_and(|it| it.0 == member.rule.selection);
            let is_due = |end: &Nanos| is_ready && *end <= state.evaluated;
            for end in state.unjudged.ends(every).take_while(is_due) {
                let (has_arrivals, members) = windows.entry(end).or_default();
                *has_arrivals |= state.arrived.contains(end);
                members.push(member);
            }
        });
    }
    let mut replays = BTreeMap::new();
    let order = |it: &(Nanos, (bool, _))| (!it.1.0, it.0 >= *last_failed, Reverse(it.0));
    for (end, (_, members)) in windows.into_iter().sorted_by_key(order) {
        let begin = |member: &&Member| {
            member.with(|state, _| {
                state.arrived.remove(end..end + every);
                state.snapshot
            })?
        };
        // The search sees all that is in this.
        let noted = members.iter().map(begin).min().flatten();
        let mut found = Vec::new();
        let look = |member: &'m Member, reading: &Reading| {
            member.with(|state, memory| {
                found.push((member, state.news(&member.rule, reading, end)));
                // The rows may also show that what fires now should not.
                if end == state.evaluated {
                    state.judge(&member.rule, reading, end, memory);
                }
            });
        };
        if searcher.read(&members, end, look).await.len() == members.len() {
            *last_failed = end;
            break;
        }
        for (member, mut news) in found {
            let rule = &member.rule;
            let is_told = news.drop_unchanged(searcher, rule, end).await.is_some();
            if news.is_forgotten && !is_told {
                news.tripped.clear();
                let now = searcher.context.node.now().unwrap_or(end);
                member.with(|state, _| state.give_up(rule, end, end, now));
            }
            if let Some(after) = news.doubted_after.filter(|_| !news.tripped.is_empty())
                && let Some(moved) = tripped_by_late_rows(searcher, rule, end, after).await
            {
                news.tripped.retain(|it, _| moved.contains(it));
            }
            member.with(|state, _| {
                if news.tripped.is_empty() && !news.has_unwatched {
                    return state.finish_window(rule, end, noted);
                }
                let replay = replays.entry(&*rule.name).or_insert_with(|| Replay {
                    member,
                    news: Windows::default(),
                    needed: Windows::default(),
                    tripped: HashSet::new(),
                    noted,
                    only_tripped_before: state.edited.max(state.forgotten),
                    state: RuleState::default(),
                });
                replay.news.insert(end..end + every);
                replay.tripped.extend(news.tripped.into_keys());
                replay.noted = replay.noted.min(noted);
                // The window before tells whether this only prolongs a known firing.
                let first = (end - rule.hold() - every).max(rule.last_end(state.settled) + every);
                (replay.needed).insert(first.min(end)..end + rule.hold() + every);
            });
        }
    }
    replays
}

impl News {
    /// Drops the groups that were no different when the window had its verdict. `None` if that cannot be told.
    async fn drop_unchanged(&mut self, searcher: &Searcher, rule: &Rule, end: Nanos) -> Option<()> {
        let question = Question {
            snapshot: Some(self.judged_in?),
            minds_silence: false,
            ..question(&[rule], end)
        };
        let _place = searcher.quota.searches.acquire().await;
        let table = searcher.context.node.search(question).await.ok()?;
        let readings = Readings::new(&table, rule);
        let reading = readings.of(rule);
        for row in reading.rows {
            let group = reading.group(row);
            if self.tripped.get(&group) == Some(&row.value)
                || self.is_unedited && breach_of_row(rule, &reading, row).is_some()
            {
                self.tripped.remove(&group);
            }
        }
        Some(())
    }
}

/// The groups that the rows stored `after` a snapshot can have tripped, in a window that was healthy without them.
/// `None` if that cannot be told.
async fn tripped_by_late_rows(
    searcher: &Searcher,
    rule: &Rule,
    end: Nanos,
    after: u64,
) -> Option<HashSet<u64>> {
    let question = Question {
        stored_after: Some(after),
        // The steps must drop no group by what these few rows measure.
        minds_silence: true,
        ..question(&[rule], end)
    };
    let _place = searcher.quota.searches.acquire().await;
    let table = searcher.context.node.search(question).await.ok()?;
    let readings = Readings::new(&table, rule);
    let reading = readings.of(rule);
    let (above, below) = (rule.definition.above, rule.definition.below);
    let is_harmless = |row: &Row| {
        let Some(value) = row.value else { return false };
        breach(rule, &reading, row.value, true).is_none()
            && match table.trend {
                Trend::Between => true,
                Trend::Adds => {
                    (above.is_none() || value <= 0.0) && (below.is_none() || value >= 0.0)
                }
                Trend::Rises | Trend::Any => false,
            }
    };
    let rows = reading.rows.iter().filter(|it| !is_harmless(it));
    Some(rows.map(|it| reading.group(it)).collect())
}

async fn replay(searcher: &Searcher, mut replays: BTreeMap<&str, Replay<'_>>) {
    let first = |it: &Replay| it.needed.ranges().next().map(|it| it.start);
    let mut own_memory = None;
    while let Some(end) = replays.values().filter_map(first).min() {
        let memory = own_memory.get_or_insert_with(|| Reservation::new(searcher.quota.clone()));
        memory.resize(replays.values().map(|it| it.state.bytes()).sum());
        let members = replays.values().filter(|it| first(it) == Some(end));
        let members = Vec::from_iter(members.map(|it| it.member));
        let judge = |member: &Member, reading: &Reading| {
            let replay = replays.get_mut(&*member.rule.name);
            replay
                .expect("it was asked for")
                .judge(reading, end, memory);
        };
        for (member, error) in searcher.read(&members, end, judge).await {
            let replay = replays.get_mut(&*member.rule.name);
            let replay = replay.expect("it was asked for");
            if error.is_passing() || replay.meets_overload(searcher, &error, end).await {
                return;
            }
            replay.pass_over(end);
        }
    }
}

impl Replay<'_> {
    fn judge(&mut self, reading: &Reading, end: Nanos, memory: &mut Reservation) {
        let (member, rule) = (self.member, &self.member.rule);
        let spares_others = reading.may_be_skewed() || end < self.only_tripped_before;
        // Their alerts would take the room of those that are news.
        let is_spared = |row: &Row| {
            spares_others
                && breach_of_row(rule, reading, row).is_some()
                && !self.tripped.contains(&reading.group(row))
        };
        let rows = Vec::from_iter(reading.rows.iter().copied().filter(|it| !is_spared(it)));
        self.state
            .judge(rule, &reading.with_rows(&rows), end, memory);
        if spares_others {
            let others = self.state.series.iter_mut();
            for series in others.filter(|it| !self.tripped.contains(&group_of(&it.labels))) {
                (series.breached, series.firing) = (None, None);
            }
        }
        // A window that says nothing any more has had its verdict. It must not prolong an alert up to the present.
        if reading.loss == Some(Loss::SinceJudging) {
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
        let has_caught_up = member.with(|live, memory| {
            let has_caught_up = end >= live.evaluated;
            // An alert that is news needs its true end.
            if !has_caught_up && !live.has_fired_for_all(&self.state, end) {
                (self.needed).insert(end + rule.every()..end + 2 * rule.every());
            }
            if has_caught_up || !self.needed.contains(end + rule.every()) {
                self.hand_over(live, end);
            }
            if end == live.evaluated {
                live.judge(rule, reading, end, memory);
            }
            has_caught_up
        });
        if has_caught_up != Some(false) {
            self.needed = Windows::default();
        }
    }

    /// To pass over a window ends what fires there. That is wrong if the window is not at fault: the one before it,
    /// which has just been read, then fails too.
    async fn meets_overload(&self, searcher: &Searcher, error: &SearchError, end: Nanos) -> bool {
        let before = end - self.member.rule.every();
        matches!(error, SearchError::TimedOut(_))
            && self.state.firing().next().is_some()
            && !(searcher.read(&[self.member], before, |_, _| {}).await).is_empty()
    }

    /// Leaves a window that cannot be read to a later pass.
    fn pass_over(&mut self, end: Nanos) {
        let (member, every) = (self.member, self.member.rule.every());
        self.needed.remove(end..end + every);
        self.news.remove(end..end + every);
        member.with(|live, _| {
            self.hand_over(live, end - every);
            live.unjudged.insert(end..end + every);
        });
    }

    /// Gives the `live` state what a run of windows up to `end` has shown, and starts afresh.
    fn hand_over(&mut self, live: &mut RuleState, end: Nanos) {
        let rule = &self.member.rule;
        live.adopt(rule, std::mem::take(&mut self.state), end);
        for done in self.news.ends(rule.every()).take_while(|it| *it <= end) {
            live.finish_window(rule, done, self.noted);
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
        self.unjudged.insert(first..last + rule.every());
        self.arrived.insert(first..last + rule.every());
    }

    /// It stays unjudged if it has gained rows again since its search began, which saw those of the snapshot `noted`.
    fn finish_window(&mut self, rule: &Rule, end: Nanos, noted: Option<u64>) {
        let ends = end..end + rule.every();
        if !self.arrived.contains(end) {
            return self.mark_judged(ends);
        }
        // A window that always gains rows must not outlive the snapshot with which it is compared.
        if let Some(noted) = noted.filter(|_| self.gained_after.iter().any(|it| it.1.contains(end)))
        {
            self.forget_gains(ends.clone());
            if self.gained_after.last().is_none_or(|it| it.0 != noted) {
                self.gained_after.push((noted, Windows::default()));
            }
            (self.gained_after.last_mut().into_iter()).for_each(|it| it.1.insert(ends.clone()));
        }
    }

    fn news(&self, rule: &Rule, reading: &Reading, end: Nanos) -> News {
        let known = self
            .series
            .iter()
            .map(|it| (borrowed(&it.labels), it.breached));
        let known = HashMap::<_, _>::from_iter(known);
        let mut news = News::default();
        for row in reading.rows {
            let labels = reading.labels(row);
            let breached = known.get(&labels);
            let has_fired = || {
                let mut past = self.past_of(reading.group(row));
                past.any(|it| (it.began - rule.hold()..it.ended).contains(&end))
            };
            news.has_unwatched |=
                breached.is_none() && !labels.is_empty() && is_watched(rule, reading, row);
            if breach_of_row(rule, reading, row).is_some()
                && !(reading.loss == Some(Loss::SinceJudging)
                    && is_inconclusive(rule, reading, row.value, false))
                && breached.copied().flatten().is_none_or(|since| end < since)
                && !has_fired()
            {
                news.tripped.insert(reading.group(row), row.value);
            }
        }
        if !news.tripped.is_empty() && self.has_judged(end) {
            let noted = self.gained_after.iter().find(|it| it.1.contains(end));
            let after = noted.map(|it| it.0);
            news.doubted_after = after.filter(|_| reading.may_be_skewed());
            (news.is_forgotten, news.is_unedited) = (end < self.forgotten, self.edited <= end);
            news.judged_in = after.filter(|_| news.is_forgotten || !news.is_unedited);
        }
        news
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
    fn adopt(&mut self, rule: &Rule, replayed: Self, end: Nanos) {
        let places =
            HashMap::<_, _>::from_iter(self.series.iter().map(|it| group_of(&it.labels)).zip(0..));
        let (mut alerts, is_current) = (replayed.ended, end == self.evaluated);
        for mut series in replayed.series {
            let place: Option<&usize> = places.get(&group_of(&series.labels));
            // What still holds in the newest window fires as that is judged again. If a rival's alert is in the way,
            // it does not, and the window is left to a later pass.
            let is_blocked = place.is_some_and(|&it| self.rival_has_raised(&self.series[it], end));
            let current = series
                .firing
                .take_if(|_| is_current)
                .filter(|_| !is_blocked);
            self.past
                .extend(current.and_then(|it| it.notice(Some(end)).as_past()));
            let over = series.firing.take();
            alerts.extend(over.map(|it| Alert {
                ended: Some(end + rule.every()),
                ..it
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
        for alert in alerts.into_iter().chain(replayed.failure) {
            let ended = alert.ended.unwrap_or(end);
            let series = places.get(&alert.group).map(|&it| &self.series[it].firing);
            let firing = series
                .unwrap_or(&self.failure)
                .as_ref()
                .filter(|it| it.group == alert.group);
            let is_known = firing.is_some_and(|it| it.began <= ended)
                || (self.past_of(alert.group))
                    .any(|it| it.began <= ended && alert.began < it.ended.max(it.began + 1));
            match is_known {
                true => self.past.extend(alert.as_past()),
                false => self.end(alert, ended),
            }
        }
    }
}
