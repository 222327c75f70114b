//! Searches the windows that have gained rows or were deferred, and those around them that a `replay` needs.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use itertools::Itertools;
use stratum_model::Nanos;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::searcher::Searcher;
use crate::{
    eval::{memory::Reservation, reading::Reading, replay::Replay},
    node::SearchError,
    store::shard::Member,
};

/// A pass is followed by a pause of three times its length, within these bounds. So a steady trickle of late rows
/// takes only a part of the node.
const PAUSE_MIN: Duration = Duration::from_secs(5);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// By the rule's name.
type Replays<'m> = BTreeMap<&'m str, (&'m Member, Replay)>;

/// Runs until it is dropped.
pub async fn keep_replaying(searcher: &Searcher, members: watch::Receiver<Arc<[Member]>>) {
    let (mut pause, mut last_failed) = (PAUSE_MIN, Nanos::MAX);
    loop {
        sleep(pause).await;
        let members = members.borrow().clone();
        let _permit = searcher.quota.passes.acquire().await;
        let (started, now) = (Instant::now(), searcher.context.node.now());
        let replays = find_news(searcher, &members, &mut last_failed).await;
        replay(searcher, replays).await;
        for (member, now) in members.iter().cartesian_product(now) {
            member.with(|state, _| {
                if state.failing.is_none() {
                    state.release_due_ends(&member.rule, now);
                }
            });
        }
        pause = (3 * started.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX);
    }
}

/// It ends at the first window that fails. So that one which always does keeps no other waiting, windows that
/// have just gained rows come first, and then those before the one that `last_failed`.
async fn find_news<'m>(
    searcher: &Searcher,
    members: &'m [Member],
    last_failed: &mut Nanos,
) -> Replays<'m> {
    let every = members[0].rule.every();
    let mut windows = BTreeMap::<Nanos, (bool, Vec<&Member>)>::new();
    for member in members {
        member.with(|state, _| {
            let is_ready = state.failing.is_none()
                && (state.seen_by).is_some_and(|it| it.0 == member.rule.selection);
            for end in (state.past_windows(&member.rule).into_iter()).filter(|_| is_ready) {
                let (has_arrivals, members) = windows.entry(end).or_default();
                *has_arrivals |= state.arrived.contains(end);
                members.push(member);
            }
        });
    }
    let mut replays = Replays::new();
    let order = |it: &(Nanos, (bool, _))| (!it.1.0, it.0 >= *last_failed, Reverse(it.0));
    for (end, (_, members)) in windows.into_iter().sorted_by_key(order) {
        for member in &members {
            member.with(|state, _| state.arrived.remove(end..end + every));
        }
        let look = |member: &'m Member, reading: &Reading| {
            let (rule, now) = (&member.rule, searcher.context.node.now());
            member.with(|state, memory| {
                if state.needs_replay(rule, reading, end, now.unwrap_or(end)) {
                    let entry = replays.entry(&rule.name);
                    let (_, replay) = entry.or_insert_with(|| (member, Replay::default()));
                    replay.add(rule, state, end);
                }
                // The rows may also show that what fires now should not.
                if end == state.evaluated {
                    state.evaluate(rule, reading, end, memory);
                }
            });
        };
        if searcher.read(&members, end, look).await.len() == members.len() {
            *last_failed = end;
            break;
        }
    }
    replays
}

/// A rule that is edited or given up meanwhile leaves the `replays`.
async fn replay(searcher: &Searcher, mut replays: Replays<'_>) {
    let mut own_memory = None;
    while let Some(end) = replays.values().filter_map(|it| it.1.next_window()).min() {
        let memory =
            own_memory.get_or_insert_with(|| Reservation::new(searcher.quota.memory.clone()));
        memory.resize(replays.values().map(|it| it.1.state.bytes()).sum());
        let due = replays
            .values()
            .filter(|it| it.1.next_window() == Some(end));
        let members = Vec::from_iter(due.map(|it| it.0));
        let now = || searcher.context.node.now().unwrap_or(end);
        let evaluate = |member: &Member, reading: &Reading| {
            let rule = &member.rule;
            let (_, replay) = replays.get_mut(&*rule.name).expect("it was asked for");
            replay.evaluate(rule, reading, end, memory);
            let advanced = member.with(|live, memory| {
                replay.advance(rule, live, end, now());
                if end == live.evaluated {
                    live.evaluate(rule, reading, end, memory);
                }
            });
            advanced.unwrap_or_else(|| _ = replays.remove(&*rule.name));
        };
        for (member, error) in searcher.read(&members, end, evaluate).await {
            let rule = &member.rule;
            let (_, replay) = replays.get_mut(&*rule.name).expect("it was asked for");
            // To pass over a window ends what fires there. That is wrong in an overload, in which the window
            // before it, which has just been read, fails too.
            let is_overload = matches!(error, SearchError::TimedOut(_))
                && replay.state.firing().next().is_some()
                && !(searcher
                    .read(&[member], end - rule.every(), |_, _| {})
                    .await)
                    .is_empty();
            if error.is_passing() || is_overload {
                return;
            }
            let passed = member.with(|live, _| replay.pass_over(rule, live, end, now()));
            passed.unwrap_or_else(|| _ = replays.remove(&*rule.name));
        }
    }
}
