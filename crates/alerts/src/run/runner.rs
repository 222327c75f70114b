//! Evaluates the rules that share one search, window by window, for as long as any of them is this node's.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use itertools::Itertools;
use stratum_model::{MINUTE, Nanos, nanos};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{late, review::review, searcher::Searcher, sharing::Sharing};
use crate::{
    eval::{alert::Alert, reading::Reading, rule::Rule, state::FAILURE_GRACE},
    node::SearchError,
    store::shard::Member,
};

const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// While a rule's state is being read.
const STATE_PAUSE: Duration = Duration::from_millis(250);
/// The cluster's clock may leap, and a merge may leave a window to evaluate.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// After so many refusals or timeouts in a row a window is deferred, so that it keeps no later one waiting.
const ATTEMPTS_MAX: u32 = 3;
/// A rule that falls so much further behind will never catch up.
const LAG_GROWTH_MAX: Nanos = 2 * MINUTE;
/// After a search's coordinator has given no answer, a node searches by itself for so long.
const UNSHARED_TIME: Duration = Duration::from_mins(5);

struct Runner<'s> {
    searcher: &'s Searcher,
    /// By name, the rules whose last search failed, or that wait for senders to retry.
    retry_at: HashMap<String, Instant>,
    lag: Lag,
    sharing: watch::Receiver<Option<Arc<Sharing>>>,
    /// When the search's coordinator last gave no answer.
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
    let past = late::keep_replaying(&searcher, members.clone());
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
    /// Evaluates the next window of some of the `members`, if one is due. Returns how long there is nothing to do.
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
                    .for_each(|it| _ = it.with(|state, _| state.defer(&it.rule, end, now)));
                Vec::from_iter(
                    due.iter()
                        .map(|it| (*it, SearchError::TimedOut(why.into()))),
                )
            }
            false => self.evaluate(&due, end, now).await,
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
                    state.defer(&member.rule, end, now);
                }
            });
            (self.retry_at).insert(member.rule.name.clone(), Instant::now() + RETRY_PAUSE);
        }
        Duration::ZERO
    }

    /// Returns the rules for which it failed.
    async fn evaluate<'m>(
        &mut self,
        due: &[&'m Member],
        end: Nanos,
        now: Nanos,
    ) -> Vec<(&'m Member, SearchError)> {
        let (mut ready, mut errors, mut repeated) = (Vec::new(), Vec::new(), HashSet::new());
        for &member in due {
            match review(self.searcher, member).await {
                Ok(()) => ready.push(member),
                Err(error) => errors.push((member, error)),
            }
            // This search will see every row that has been noted so far, or else they are noted again.
            member.with(|state, _| match end > state.evaluated {
                true => state.mark_clean(end..Nanos::MAX),
                false => _ = repeated.insert(&member.rule.name),
            });
        }
        let (context, mut waiting) = (&self.searcher.context, Vec::new());
        let mut evaluate = |member: &'m Member, reading: &Reading| {
            let present = context.node.now().unwrap_or(now);
            let times = [present - nanos(context.started.elapsed()), present];
            member.with(|state, memory| {
                state.snapshot = state.snapshot.min(Some(reading.table.snapshot));
                // A merge may have brought this window's result meanwhile, from rows that this search lacks.
                if (end - member.rule.every()..end).contains(&state.evaluated)
                    || end == state.evaluated && repeated.contains(&member.rule.name)
                {
                    if state.awaits_retries(&member.rule, reading, end, times) {
                        return waiting.push(member);
                    }
                    if state.failure.as_ref().is_some_and(|it| it.is_of_outage) {
                        state.end_failure(now);
                    }
                    state.evaluate(&member.rule, reading, end, memory);
                    state.settle(&member.rule, now);
                }
            });
        };
        let shared = self.read_shared(&ready, end, now, &mut evaluate).await;
        let left = shared.unwrap_or(ready);
        errors.extend(self.searcher.read(&left, end, evaluate).await);
        self.wait_for_retries(&waiting, end, now).await;
        errors
    }

    /// Has the `members` search the window that ends at `end` again soon, or at once if the newest pages anyway.
    async fn wait_for_retries(&mut self, members: &[&Member], end: Nanos, now: Nanos) {
        let Some(newest) = members.first().map(|it| it.rule.last_due(now)) else {
            return;
        };
        let mut with_above = members.to_vec();
        with_above.retain(|it| it.rule.definition.above.is_some() && end < newest);
        let look = |member: &Member, reading: &Reading| {
            member.with(|state, _| state.stop_waiting_if_above(&member.rule, reading, now));
        };
        self.searcher.read(&with_above, newest, look).await;
        for member in members {
            let left = member.with(|state, _| state.retries.until - now);
            let pause = Duration::from_nanos(left.unwrap_or(0).max(0).unsigned_abs());
            let at = Instant::now() + pause.min(RETRY_PAUSE);
            self.retry_at.insert(member.rule.name.clone(), at);
        }
    }

    /// As [`Searcher::read`], from the search's coordinator. Returns the members for which this node is to search by
    /// itself, or `None` if that is all of them.
    async fn read_shared<'m>(
        &mut self,
        members: &[&'m Member],
        end: Nanos,
        now: Nanos,
        mut take: impl FnMut(&'m Member, &Reading),
    ) -> Option<Vec<&'m Member>> {
        let (sharing, Searcher { shared, quota, .. }) =
            (self.sharing.borrow().clone()?, self.searcher);
        let asked = HashSet::<_>::from_iter(sharing.rules.iter().map(|it| (&it.name, it.revision)));
        // An answer that was kept may be older than the one by which a window has been evaluated.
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
        let json = sharing.ask(shared, quota, end).await;
        let _permit = quota.searches.acquire().await;
        let table = json.and_then(|it| serde_json::from_str(it.get()).ok());
        self.unshared_at = table.is_none().then(Instant::now);
        let (table, is_shared) = (table?, members[0].rule.of_service.is_some());
        Some(
            (self
                .searcher
                .give(&table, is_shared, members, end, &mut take))
            .await,
        )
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
