//! What is promised while a machine or the bucket is half dead.

use serde::Serialize;

use super::facts::Facts;
use super::findings::Findings;
use super::operations::interruption;
use crate::check::history::{Event, Reading, Reply, Watch};
use crate::check::plan::FaultKind::{self, *};
use crate::check::plan::Scenario;
use crate::check::promise::Promise;
use crate::check::rig::SERVERS;

const UNREADY_S_MAX: f64 = 5.0;
const INTERRUPTION_S_MAX: f64 = 4.0;
const HANDOVER_S_MAX: f64 = 15.0;
const FIRST_REFUSAL_S_MAX: f64 = 4.0;
const REFUSAL_S_MAX: f64 = 1.0;
/// For a node to start and join.
const START_S_MAX: f64 = 10.0;
/// For the others to stop waiting for a node that is slow or lost.
const ADJUSTING_S_MAX: f64 = 10.0;
const FAILOVER_S_MAX: f64 = 6.0;
const THROTTLED_FAILURES_SHARE_MAX: f64 = 0.05;

/// What one sickness cost, in seconds.
#[derive(Debug, Serialize)]
pub struct Sickness {
    kind: FaultKind,
    unready_after: Option<f64>,
    new_leader_after: Option<f64>,
    no_ack_for: f64,
    longest_write: f64,
    /// These three are of the node that was struck.
    queries: usize,
    failed_queries: usize,
    longest_query: f64,
    /// These two are of all nodes that run, once they have had time to adjust.
    later_queries: usize,
    later_failed_queries: usize,
}

/// Times are held to their limits only in the scenarios that are meant for a quiet machine.
pub fn check(events: &[Event], facts: &Facts, findings: &mut Findings) -> Vec<Sickness> {
    let mut unheld = Findings::default();
    let findings = if matches!(
        facts.settings.scenario,
        Scenario::Sickness | Scenario::Storms
    ) {
        findings
    } else {
        &mut unheld
    };
    let watches = events.iter().filter_map(|event| match event {
        Event::Watched(watch) => Some(watch),
        _ => None,
    });
    watches.map(|watch| judge(watch, facts, findings)).collect()
}

/// A snapshot that has expired is no failure.
fn has_failed(reading: &Reading) -> bool {
    !matches!(
        reading.reply,
        Reply::Answer(_) | Reply::Failure { status: 410, .. }
    )
}

fn judge(watch: &Watch, facts: &Facts, findings: &mut Findings) -> Sickness {
    let Watch {
        kind,
        node,
        ref during,
        new_leader_after,
        ..
    } = *watch;
    let since = |seconds| during.start + seconds..during.end;
    let longest_write = |after| {
        let attempts = facts.batches.values().flat_map(|life| &life.attempts);
        let begun = attempts.filter(|it| since(after).contains(&it.during.start));
        begun
            .map(|it| it.during.end.min(during.end) - it.during.start)
            .fold(0.0, f64::max)
    };
    let readings = |after| {
        facts
            .readings
            .iter()
            .filter(move |it| since(after).contains(&it.during.start))
    };
    let own: Vec<_> = readings(0.0).filter(|it| it.node == node).collect();
    let later = readings(ADJUSTING_S_MAX)
        .filter(|it| kind != LostZone || it.node != node && it.node != Reading::SEVERAL_NODES);
    let later = Vec::from_iter(later);
    let sickness = Sickness {
        later_queries: later.len(),
        later_failed_queries: later.iter().filter(|it| has_failed(it)).count(),
        kind,
        unready_after: watch.unready_after[node],
        new_leader_after,
        no_ack_for: interruption(facts, kind, during).seconds,
        longest_write: longest_write(0.0),
        queries: own.len(),
        failed_queries: own.iter().filter(|it| has_failed(it)).count(),
        longest_query: own
            .iter()
            .map(|it| it.during.end - it.during.start)
            .fold(0.0, f64::max),
    };
    let mut expect =
        |promise, kept| findings.expect(promise, kept, || format!("{sickness:.2?}, {watch:.1?}"));
    let within = |time: Option<f64>, limit| time.is_some_and(|time| time <= limit);

    let mut unready = watch
        .unready_after
        .iter()
        .enumerate()
        .filter(|(at, after)| after.is_some() && (kind != LostZone || *at < SERVERS));
    expect(
        Promise::StepsAside,
        unready.all(|(at, _)| at == node && !matches!(kind, SilentBucket | ThrottledBucket)),
    );
    if matches!(
        kind,
        FollowerLosesBucket | IsolatedFollower | LeaderLosesBucket | LeaderLosesPeers
    ) {
        expect(
            Promise::StepsAside,
            within(sickness.unready_after, UNREADY_S_MAX),
        );
    }
    match kind {
        FollowerLosesBucket | SlowFollower => expect(
            Promise::PassesOn,
            sickness.queries > 0 && sickness.failed_queries == 0,
        ),
        LeaderLosesBucket | LeaderLosesPeers => {
            let has_moved = new_leader_after.is_some();
            expect(
                Promise::LeadMoves,
                has_moved && sickness.no_ack_for <= INTERRUPTION_S_MAX,
            );
        }
        SlowLeader => expect(Promise::LeadMoves, within(new_leader_after, HANDOVER_S_MAX)),
        SilentBucket => {
            expect(
                Promise::QuickRefusal,
                sickness.longest_write <= FIRST_REFUSAL_S_MAX,
            );
            expect(
                Promise::QuickRefusal,
                longest_write(FIRST_REFUSAL_S_MAX) <= REFUSAL_S_MAX,
            );
        }
        StarvedNode => expect(
            Promise::OutlastsSlowNode,
            within(sickness.unready_after, ADJUSTING_S_MAX)
                && sickness.later_queries > 0
                && sickness.later_failed_queries == 0,
        ),
        ThrottledBucket => expect(
            Promise::OutlastsThrottling,
            (sickness.later_failed_queries as f64)
                < THROTTLED_FAILURES_SHARE_MAX * sickness.later_queries as f64
                && sickness.no_ack_for <= INTERRUPTION_S_MAX,
        ),
        LostZone => expect(
            Promise::OutlastsZone,
            sickness.no_ack_for <= FAILOVER_S_MAX
                && sickness.later_queries > 0
                && sickness.later_failed_queries == 0,
        ),
        FullBucket => {
            let late: Vec<_> = readings(START_S_MAX)
                .filter(|it| it.during.end < during.end)
                .collect();
            let is_fresh =
                |it: &&Reading| !has_failed(it) && it.answer().is_none_or(|answer| !answer.stale);
            expect(
                Promise::ReadsWhenFull,
                late.iter().any(|it| it.node == node) && late.into_iter().all(is_fresh),
            );
        }
        _ => expect(Promise::LeadMoves, new_leader_after.is_none()),
    }
    sickness
}
