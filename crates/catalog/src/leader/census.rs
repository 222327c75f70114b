//! Finds the oldest row of each retention rule that has yet to drop one.
//!
//! A floor outlasts its rule, and turns away the records below it. So it applies to a rule only once it
//! has passed a row of that rule. Entries cannot show that: they have a range of services, and no
//! levels. The leader therefore reads the files that such a rule hides, oldest first, until no other
//! can have an older row. It begins when the rule is set, which is a grace period before the first floor.
//!
//! Nothing of this is stored. Files never change, and a new leader reads them again.
//!
//! Invariant: no row is removed but under a floor of its own rule. Compactors remove only what
//! [`RuleHistory::dropped`] covers, and a tick drops no file that the census has [yet to
//! read](Census::unread_below_floors).

use std::{collections::HashSet, sync::Arc};

use futures::future::join_all;
use itertools::{Itertools, iproduct};
use parking_lot::Mutex;
use stratum_model::{
    Class, Entry, Expiry, Kind, Nanos, RetentionPolicy, Signal, Tenant, TimeRange, Version,
};

use super::context::Context;
use crate::{
    env::OldestRow,
    state::{IdleRule, RuleHistory, State},
};

/// Most need only their footers read, and commits must not wait behind them.
const FILES_AT_ONCE_MAX: usize = 8;

type Stream<'a> = (&'a Tenant, Signal);

#[derive(Default)]
pub struct Census {
    /// The change of the rules for which the files were `read`.
    rules_since: Version,
    /// By their `unique`. None has a row of an idle rule that is older than all of that rule's `rows`.
    read: HashSet<u64>,
    /// Each was the oldest of some rule when it was found.
    rows: Vec<(Tenant, Signal, OldestRow)>,
    /// These are missing or damaged, and count as having all that their entries allow.
    unreadable: Vec<Arc<Entry>>,
}

impl Census {
    /// The time of the oldest row that has been found of this `rule`. [`Nanos::MAX`] if none has.
    pub fn oldest_row(&self, policy: &RetentionPolicy, rule: usize) -> Nanos {
        let rows = self.rows.iter().filter(|(tenant, signal, row)| {
            policy.rule_of(tenant, *signal, &row.service, row.level) == rule
        });
        let unreadable = self.unreadable.iter().filter(|file| {
            let classes = policy.classes(&file.object.tenant, file.signal);
            may_have_rows(file, (policy, rule), &classes)
        });
        (rows.map(|it| it.2.time))
            .chain(unreadable.map(|it| it.times.hull().min))
            .fold(Nanos::MAX, Ord::min)
    }

    /// Tells whether a data file lies below the floor of an idle rule's class, and may have rows of that rule.
    pub fn unread_below_floors(
        &self,
        rules: &RuleHistory,
        stream: Stream,
    ) -> impl Fn(&Entry) -> bool {
        let (searches, is_current) = (self.searches(rules, stream), self.is_for(rules));
        move |file| {
            let is_below = |it: &&Search| Some(file.times.hull().max) < it.idle.floor;
            !(is_current && self.read.contains(&file.object.unique))
                && searches
                    .iter()
                    .filter(is_below)
                    .any(|it| it.may_be_in(file))
        }
    }

    fn is_for(&self, rules: &RuleHistory) -> bool {
        self.rules_since == rules.since()
    }

    /// The rows that new `rules` can use are kept, or frequent changes would keep any floor from being set.
    fn begin_again(&mut self, rules: &RuleHistory, dropped_before: Nanos) {
        let earlier = std::mem::take(self);
        self.rules_since = rules.since();
        for (tenant, signal, row) in earlier.rows {
            let covers = |it: &Expiry| it.covers(&row.service, row.level, row.time);
            if row.time >= dropped_before && !rules.dropped(&tenant, signal).iter().any(covers) {
                let mut searches = self.searches(rules, (&tenant, signal));
                self.add_row(&mut searches, (&tenant, signal), row);
            }
        }
    }

    fn searches<'a>(&self, rules: &'a RuleHistory, (tenant, signal): Stream) -> Vec<Search<'a>> {
        let of_policy = |idle: Vec<IdleRule<'a>>| {
            let classes = (idle.first()).map(|it| it.policy.classes(tenant, signal));
            let classes = Arc::<[Class]>::from(classes.unwrap_or_default());
            idle.into_iter().map(move |idle| Search {
                before: self.oldest_row(idle.policy, idle.rule),
                classes: classes.clone(),
                idle,
            })
        };
        rules.idle_rules().flat_map(of_policy).collect()
    }

    fn add_row(&mut self, searches: &mut [Search], stream: Stream, row: OldestRow) {
        let is_own = |it: &Search| it.is_for(stream, &row.service, row.level);
        if lower(searches, row.time, is_own) {
            self.rows.push((stream.0.clone(), stream.1, row));
        }
    }

    /// `rows` is `None` if the file is missing or damaged.
    fn add_file(
        &mut self,
        searches: &mut [Search],
        file: Arc<Entry>,
        rows: Option<Vec<OldestRow>>,
    ) {
        self.read.insert(file.object.unique);
        match rows {
            Some(rows) => (rows.into_iter().sorted_by_key(|it| it.time))
                .for_each(|row| self.add_row(searches, (&file.object.tenant, file.signal), row)),
            None if lower(searches, file.times.hull().min, |it| it.may_be_in(&file)) => {
                self.unreadable.push(file);
            }
            None => {}
        }
    }
}

/// For the rows of one idle rule, in one tenant's logs or spans.
struct Search<'a> {
    idle: IdleRule<'a>,
    /// Those of its policy.
    classes: Arc<[Class]>,
    /// Only an older row is news.
    before: Nanos,
}

impl Search<'_> {
    fn is_for(&self, (tenant, signal): Stream, service: &str, level: Option<&str>) -> bool {
        self.idle.policy.rule_of(tenant, signal, service, level) == self.idle.rule
    }

    fn may_be_in(&self, file: &Entry) -> bool {
        may_have_rows(file, (self.idle.policy, self.idle.rule), &self.classes)
    }

    /// Rows before this time are worth reading, at the time `now`.
    fn horizon(&self, now: Nanos) -> Nanos {
        let retention = self.idle.policy.retention_of(self.idle.rule);
        let hidden = Expiry::cutoff(now, retention).max(self.idle.floor.unwrap_or(0));
        hidden.min(self.before)
    }
}

fn is_wanted(searches: &[Search], file: &Entry, now: Nanos) -> bool {
    (searches.iter()).any(|it| file.times.hull().min < it.horizon(now) && it.may_be_in(file))
}

/// Returns whether a row at this `time` is news to any of the searches that it `concerns`.
fn lower(searches: &mut [Search], time: Nanos, concerns: impl Fn(&Search) -> bool) -> bool {
    let lowered = (searches.iter_mut()).filter(|it| time < it.before && concerns(it));
    lowered.map(|it| it.before = time).count() > 0
}

/// By the entry alone. The `classes` are those of the `policy` for the file's tenant and signal.
fn may_have_rows(
    file: &Entry,
    (policy, rule): (&RetentionPolicy, usize),
    classes: &[Class],
) -> bool {
    let is_own = |class: &Class| class.retention == policy.retention_of(rule);
    classes.iter().any(is_own)
        && classes.iter().all(|it| is_own(it) || it.id != file.class)
        && policy.rules.get(rule).is_none_or(|it| {
            it.concerns(&file.object.tenant, file.signal)
                && it.selector.may_match_among(&file.services)
        })
}

/// Brings the `census` up to date after each tick. It sends no request while no rule is idle.
pub async fn keep_taking(context: &Context, census: &Mutex<Census>) {
    let mut last_tick = None;
    while let Some(state) = context.replica.get() {
        let tick = state.head().timeline.last_tick();
        if std::mem::replace(&mut last_tick, tick) != tick {
            take(context, census, state).await;
        } else {
            let next = Version(state.version().0 + 1);
            drop(state);
            context.replica.reached(next).await;
        }
    }
}

async fn take(context: &Context, census: &Mutex<Census>, state: State) {
    let (head, snapshot) = (state.head(), state.snapshot());
    if !census.lock().is_for(&head.rules) {
        (census.lock()).begin_again(&head.rules, head.timeline.dropped_before());
    }
    let (now, mut in_question) = (head.timeline.time_of_rules(head.version), HashSet::new());
    for stream @ (tenant, signal) in iproduct!(snapshot.tenants(), Signal::ALL) {
        let mut searches = census.lock().searches(&head.rules, stream);
        let Some(horizon) = searches.iter().map(|it| it.horizon(now)).max() else {
            continue;
        };
        let files = snapshot.entries(tenant, signal, Kind::Data, TimeRange::until(horizon));
        let mut files = files
            .filter(|it| is_wanted(&searches, it, now))
            .collect_vec();
        in_question.extend(files.iter().map(|it| it.object.unique));
        files.retain(|it| !census.lock().read.contains(&it.object.unique));
        files.sort_by_key(|it| it.times.hull().min);

        let mut files = files.into_iter();
        while context.replica.get().map(|it| it.head().rules.since()) == Some(head.rules.since()) {
            let wanted = files.by_ref().filter(|it| is_wanted(&searches, it, now));
            let wanted = wanted.take(FILES_AT_ONCE_MAX).collect_vec();
            if wanted.is_empty() {
                break;
            }
            let before = |service: &str, level: Option<&str>| {
                let own = searches
                    .iter()
                    .filter(|it| it.is_for(stream, service, level));
                own.map(|it| it.before).fold(Nanos::MIN, Ord::max)
            };
            let reads = (wanted.iter()).map(|it| context.bucket.oldest_rows(it, &before));
            let outcomes = join_all(reads).await;
            let newest = context.replica.get().map(|it| it.snapshot());
            for (file, outcome) in std::iter::zip(wanted, outcomes) {
                match outcome {
                    // Whatever has replaced it is read after the next tick.
                    Ok(None) if newest.as_ref().is_none_or(|it| !it.lists(&file)) => {}
                    Ok(rows) => census.lock().add_file(&mut searches, file, rows),
                    Err(error) => {
                        tracing::warn!(%error, file = %file.object, "could not read a file for the retention rules, and will try again");
                    }
                }
            }
        }
    }
    census.lock().read.retain(|it| in_question.contains(it));
}

#[cfg(test)]
mod tests;
