//! Judges the rules that share one search, window by window, for as long as any of them is this node's.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::TryFutureExt;
use itertools::Itertools;
use stratum_model::{HOUR, MINUTE, Nanos, SECOND, Signal};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    alert::Alert,
    late,
    loss::{Removals, Searched},
    many_groups::Answer,
    node::{Question, SearchError, Table},
    quota::Quota,
    reading::{Reading, Readings},
    rule::{Rule, question},
    shard::{Context, Member},
    sharing::Sharing,
};

/// A change of leader takes a few seconds, and is no reason to wake anybody.
pub const FAILURE_GRACE: Nanos = 20 * SECOND;
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// While a rule's state is being read.
const STATE_PAUSE: Duration = Duration::from_millis(250);
/// The cluster's clock may leap, and a merge may leave a window to judge.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// After so many refusals or timeouts in a row a window is put off, so that it keeps no later one waiting.
const ATTEMPTS_MAX: u32 = 3;
/// A rule that falls so much further behind will never catch up.
const LAG_GROWTH_MAX: Nanos = 2 * MINUTE;
/// After an edit, a remembered group is sought at least this far before its last rows.
const RECALL: Nanos = HOUR;
/// After a search's home has given no answer, a node searches by itself for so long.
const UNSHARED_TIME: Duration = Duration::from_mins(5);

/// Asks searches for the rules of one tenant.
pub struct Searcher {
    pub context: Arc<Context>,
    pub quota: Arc<Quota>,
}

struct Runner<'s> {
    searcher: &'s Searcher,
    /// By name, the rules whose last search failed.
    retry_at: HashMap<String, Instant>,
    lag: Lag,
    sharing: watch::Receiver<Option<Arc<Sharing>>>,
    /// When the search's home last gave no answer.
    unshared_at: Option<Instant>,
}

/// By how much evaluations are late.
#[derive(Default)]
struct Lag {
    last: Option<Nanos>,
    /// How many evaluations in a row have each been later than the last, and by how much in all.
    growth: (u32, Nanos),
}

impl Lag {
    /// A leap, as after a pause, and a few slow searches on cold caches are no sign of that.
    fn keeps_growing(&mut self, lag: Nanos) -> bool {
        self.growth = match lag - self.last.replace(lag).unwrap_or(lag) {
            more @ 1.. => (self.growth.0 + 1, self.growth.1 + more),
            _ => (0, 0),
        };
        self.growth.0 >= 10 && self.growth.1 > LAG_GROWTH_MAX
    }
}

/// Runs until it is dropped. There is always at least one member.
pub async fn run(
    searcher: Searcher,
    mut members: watch::Receiver<Arc<[Member]>>,
    sharing: watch::Receiver<Option<Arc<Sharing>>>,
) {
    let past = late::keep_judging(&searcher, members.clone());
    let mut runner = Runner {
        searcher: &searcher,
        retry_at: HashMap::new(),
        lag: Lag::default(),
        sharing,
        unshared_at: None,
    };
    let present = async {
        loop {
            let current = members.borrow_and_update().clone();
            let pause = match searcher.context.node.now() {
                Some(now) => runner.step(&current, now).await,
                None => RETRY_PAUSE,
            };
            _ = timeout(pause, members.changed()).await;
        }
    };
    tokio::join!(present, past);
}

impl Runner<'_> {
    /// Judges the next window of some of the `members`, if one is due. Returns how long there is nothing to do.
    async fn step(&mut self, members: &[Member], now: Nanos) -> Duration {
        let rule = &members[0].rule;
        let until_due = rule.last_due(now) + rule.every() + rule.definition.delay() - now;
        let mut pause = PAUSE_MAX.min(Duration::from_nanos(until_due.unsigned_abs()));
        self.retry_at.retain(|_, at| *at > Instant::now());
        let mut due = Vec::new();
        for member in members {
            if let Some(at) = self.retry_at.get(&member.rule.name) {
                pause = pause.min(at.saturating_duration_since(Instant::now()));
            } else if let Some(end) = member.with(|state, _| {
                let end = state.next_window(&member.rule, now);
                state.failing.take_if(|_| end.is_none());
                end
            }) {
                due.extend(end.map(|end| (end, member)));
            } else {
                fail(
                    member,
                    &SearchError::Unavailable(format!(
                        "the bucket does not give its state, {}",
                        member.shard.path
                    )),
                    now,
                );
                pause = pause.min(STATE_PAUSE);
            }
        }
        // Rules that are behind must not hold up those that are not.
        let (ends, due): (Vec<_>, Vec<_>) = due
            .into_iter()
            .max_set_by_key(|it| it.0)
            .into_iter()
            .unzip();
        let Some(&end) = ends.first() else {
            return pause;
        };
        let errors = match self.lag.keeps_growing(now - end) {
            true => {
                let why = "its searches, with its tenant's other rules', take longer than `every`";
                due.iter()
                    .for_each(|it| _ = it.with(|state, _| state.put_off(&it.rule, end, now)));
                Vec::from_iter(
                    due.iter()
                        .map(|it| (*it, SearchError::TimedOut(why.into()))),
                )
            }
            false => self.judge(&due, end, now).await,
        };
        for (outcome, count) in [("done", due.len() - errors.len()), ("failed", errors.len())] {
            metrics::counter!("stratum_alert_evaluations_total", "outcome" => outcome)
                .increment(count as u64);
        }
        if errors.len() == due.len() {
            self.lag = Lag::default();
        }
        for (member, error) in errors {
            fail(member, &error, now);
            member.with(|state, _| {
                if !error.is_passing() && state.failing.is_some_and(|it| it.1 >= ATTEMPTS_MAX) {
                    state.put_off(&member.rule, end, now);
                }
            });
            (self.retry_at).insert(member.rule.name.clone(), Instant::now() + RETRY_PAUSE);
        }
        Duration::ZERO
    }

    /// Returns the rules for which it failed.
    async fn judge<'m>(
        &mut self,
        due: &[&'m Member],
        end: Nanos,
        now: Nanos,
    ) -> Vec<(&'m Member, SearchError)> {
        let (mut ready, mut errors) = (Vec::new(), Vec::new());
        for &member in due {
            match self.searcher.review_groups(member).await {
                Ok(()) => ready.push(member),
                Err(error) => errors.push((member, error)),
            }
            // This search will see every row that has been noted so far, or else they are noted again.
            member.with(|state, _| {
                (end > state.evaluated).then(|| state.mark_judged(end..Nanos::MAX))
            });
        }
        let judge = |member: &Member, reading: &Reading| {
            member.with(|state, memory| {
                state.snapshot = state.snapshot.min(Some(reading.table.snapshot));
                // A merge may have moved it on meanwhile.
                if (end - member.rule.every()..=end).contains(&state.evaluated) {
                    if state.failure.as_ref().is_some_and(|it| it.is_of_outage) {
                        state.end_failure(now);
                    }
                    state.judge(&member.rule, reading, end, memory);
                    state.settle(&member.rule, now);
                }
            });
        };
        if self.read_shared(&ready, end, now, judge).await.is_none() {
            errors.extend(self.searcher.read(&ready, end, judge).await);
        }
        errors
    }

    /// As [`Searcher::read`], from the search's home. `None` if this node is to search by itself.
    async fn read_shared<'m>(
        &mut self,
        members: &[&'m Member],
        end: Nanos,
        now: Nanos,
        mut take: impl FnMut(&'m Member, &Reading),
    ) -> Option<()> {
        let (sharing, Searcher { context, quota }) =
            (self.sharing.borrow().clone()?, self.searcher);
        let asked = HashSet::<_>::from_iter(sharing.rules.iter().map(|it| (&it.name, it.revision)));
        // An answer that was kept may be older than the one by which a window has been judged.
        let is_first = |it: &&Member| it.with(|state, _| state.evaluated < end) == Some(true);
        if end != members.first()?.rule.last_due(now)
            || !members.iter().all(is_first)
            || self
                .unshared_at
                .is_some_and(|it| it.elapsed() < UNSHARED_TIME)
            || !members
                .iter()
                .all(|it| asked.contains(&(&it.rule.name, it.rule.revision)))
        {
            return None;
        }
        let json = sharing.ask(&context.shared, quota, end).await;
        let _place = quota.searches.acquire().await;
        let table = json.and_then(|it| serde_json::from_str(it.get()).ok());
        self.unshared_at = table.is_none().then(Instant::now);
        self.searcher.give(&table?, members, end, &mut take).await;
        Some(())
    }
}

fn fail(member: &Member, error: &SearchError, now: Nanos) {
    member.with_any_state(|state| {
        let (since, attempts) = state.failing.get_or_insert((now, 0));
        *attempts += u32::from(!error.is_passing());
        if now - *since >= FAILURE_GRACE || !error.is_passing() {
            let Rule {
                name, definition, ..
            } = &*member.rule;
            let failure = Alert::of_failure(name, definition.labels.clone(), error.message(), now);
            state.raise(Alert {
                is_of_outage: true,
                ..failure
            });
        }
    });
}

impl Searcher {
    /// Gives `take` each member's reading of the window that ends at `end`. Returns those that got none.
    pub async fn read<'m>(
        &self,
        members: &[&'m Member],
        end: Nanos,
        mut take: impl FnMut(&'m Member, &Reading),
    ) -> Vec<(&'m Member, SearchError)> {
        let (mut parts, mut errors) = (vec![members], Vec::new());
        while let Some(part @ [first, ..]) = parts.pop() {
            let question = question(&Vec::from_iter(part.iter().map(|it| &*it.rule)), end);
            let is_shared = question.services.as_ref().is_some_and(|it| it.len() > 1);
            // It also bounds the answers that are held.
            let _place = self.quota.searches.acquire().await;
            let known = || {
                let of_member = |it: &&Member| it.with(|state, _| state.groups(&it.rule));
                part.iter().filter_map(of_member).flatten().collect()
            };
            let node = &*self.context.node;
            let answer =
                Answer::to(node, question).and_then(|it| it.with_groups(node, &first.rule, known));
            match answer.await {
                Ok(table) => self.give(&table, part, end, &mut take).await,
                // One service may have too many groups, which is no fault of the others.
                Err(SearchError::Refused(_)) if is_shared => {
                    parts.extend(<[_; 2]>::from(part.split_at(part.len() / 2)))
                }
                Err(error) => errors.extend(part.iter().map(|it| (*it, error.clone()))),
            }
        }
        errors
    }

    /// Gives `take` each member's reading of the `table`, which is of the window that ends at `end`.
    async fn give<'m>(
        &self,
        table: &Table,
        members: &[&'m Member],
        end: Nanos,
        take: &mut impl FnMut(&'m Member, &Reading),
    ) {
        let (node, first) = (&self.context.node, members[0]);
        let readings = Readings::new(table, &first.rule);
        let (tenant, signal) = (&first.rule.tenant, first.rule.definition.signal.into());
        let removals = |signal| Removals {
            purged: node.purged(tenant, signal),
            expired: node.expired(tenant, signal),
        };
        let own = removals(signal);
        let spans = first.rule.has_relations.then(|| removals(Signal::Spans));
        for member in members {
            let searched = Searched {
                rule: &member.rule,
                end,
                newest: node.now().map_or(end, |it| member.rule.last_due(it)),
                is_repeat: member.with(|state, _| state.has_judged(end)) == Some(true),
            };
            let mut reading = readings.of(&member.rule);
            reading.loss = searched.loss(&own);
            reading.has_lost_spans = spans.iter().any(|it| searched.has_lost_spans(it));
            take(member, &reading);
            tokio::task::consume_budget().await;
        }
    }

    /// If the rule's search has been edited, asks the new one for the times in which its groups last had rows.
    /// One that it does not find there has not fallen silent: the edit has excluded it.
    async fn review_groups(&self, member: &Member) -> Result<(), SearchError> {
        let (rule, node) = (&*member.rule, &self.context.node);
        let seen_by = Some((rule.selection, rule.definition.window.0));
        let edited = member.with(|state, _| {
            let other = state
                .seen_by
                .filter(|it| it.0 != rule.selection && rule.minds_silence());
            state.seen_by = other.or(seen_by);
            let groups = state.series.iter().filter(|it| !it.labels.is_empty());
            Some((
                other?.1,
                groups
                    .map(|it| (it.seen, it.labels.clone()))
                    .sorted()
                    .collect_vec(),
            ))
        });
        let Some(Some((window, groups))) = edited else {
            return Ok(());
        };
        let expired = node.expired(&rule.tenant, rule.definition.signal.into());
        let expired_before = rule.cuts(&expired).max();
        // For each group of which it can be told: whether the steps keep it without rows, or `None` if it is excluded.
        let mut verdicts = HashMap::new();
        for batch in groups.chunk_by(|a, b| a.0 / RECALL == b.0 / RECALL) {
            let question = Question {
                from: batch[0].0 - window - RECALL,
                ..question(&[rule], batch[batch.len() - 1].0)
            };
            let _place = self.quota.searches.acquire().await;
            let table = match node.search(question).await {
                Ok(table) => table,
                Err(error) if error.is_passing() => return Err(error),
                Err(_) => continue,
            };
            let readings = Readings::new(&table, rule);
            let reading = readings.of(rule);
            let rows = reading
                .rows
                .iter()
                .filter(|it| it.is_kept || it.is_kept_without_rows);
            let found = HashMap::<_, _>::from_iter(
                rows.map(|it| (reading.labels(it), it.is_kept_without_rows)),
            );
            for (seen, labels) in batch {
                let verdict = found.get(&crate::reading::borrowed(labels)).copied();
                let can_tell = verdict.is_some()
                    || expired_before <= Some(seen - window)
                    || !labels.keys().all(|it| reading.has_label(it))
                    || labels.get("service").is_some_and(|it| rule.excludes(it));
                verdicts.extend(can_tell.then_some((labels, verdict)));
            }
        }
        member.with(|state, _| {
            state.seen_by = seen_by;
            for series in &mut state.series {
                if let Some(&verdict) = verdicts.get(&series.labels) {
                    series.is_excluded = verdict.is_none();
                    series.is_dropped_without_rows = verdict == Some(false);
                }
            }
        });
        Ok(())
    }
}
