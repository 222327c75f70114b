//! A 503 or a partial answer says that something is broken. Being late is not enough, during faults
//! no more than before them.

use super::evidence::describe;
use super::facts::Facts;
use super::findings::Findings;
use super::protocol::speaks_of_damage;
use crate::check::history::{Reading, Reply};
use crate::check::plan::FaultKind::{self, *};
use crate::check::promise::Promise;
use crate::check::question::Call;
use crate::check::route::Route;

/// How long a node waits for a leader. It gives up on a read of the bucket sooner, so no fault is
/// to blame for longer.
const TIMEOUT_S: f64 = 15.0;
/// A node may count from the start of a call that it made before its last fresh answer.
const SLACK_S: f64 = 1.0;

pub fn check(facts: &Facts, findings: &mut Findings) {
    let sees_faults = !facts.settings.record_only;
    for reading in facts
        .readings
        .iter()
        .filter(|reading| reading.node != Reading::SEVERAL_NODES)
    {
        let follows = |is_cause: fn(FaultKind) -> bool| {
            let mut causes = facts
                .faults
                .iter()
                .filter(|fault| is_cause(fault.kind))
                .map(|fault| &fault.during);
            causes.any(|cause| {
                cause.start < reading.during.end && reading.during.start < cause.end + TIMEOUT_S
            })
        };
        let has_cause = match &reading.reply {
            Reply::Answer(answer) if answer.partial && sees_faults => {
                follows(fails_reads)
                    || (follows(shifts_a_clock) && was_refused_for_its_clock(facts, reading))
            }
            Reply::Failure { error, .. } if reading.allow_partial && speaks_of_damage(error) => {
                false
            }
            Reply::Failure { status: 503, .. } if sees_faults => {
                follows(fails_reads)
                    || follows(stops_a_node_or_a_spill)
                    || !had_a_leader_lately(facts, reading)
            }
            _ => continue,
        };
        findings.expect(Promise::HonestCause, has_cause, || describe(facts, reading));
    }
}

fn fails_reads(kind: FaultKind) -> bool {
    matches!(
        kind,
        BucketPartition
            | OneWayBucketPartition
            | FlippedBytes
            | LostFile
            | DamagedIndex
            | LostDerived
    ) || matches!(
        kind,
        StoreErrors
            | StoreLostReplies
            | StoreHangs
            | StoreOutage
            | StoreThrottles
            | ThrottledBucket
    ) || matches!(
        kind,
        FollowerLosesBucket | IsolatedFollower | LeaderLosesBucket | SilentBucket
    ) || matches!(
        kind,
        NarrowLink | ForgottenConnections | GatewayNotFound | GatewayPages
    )
}

fn shifts_a_clock(kind: FaultKind) -> bool {
    matches!(kind, ClockHours | ClockWeeks)
}

/// Unlike the stand-in, S3 refuses a request that was signed at the wrong time. The node's errors
/// then quote it.
fn was_refused_for_its_clock(facts: &Facts, partial: &Reading) -> bool {
    facts.readings.iter().any(|reading| {
        reading.node == partial.node
            && (reading.during.end - partial.during.end).abs() < TIMEOUT_S
            && matches!(&reading.reply, Reply::Failure { error, .. } if error.contains("RequestTimeTooSkewed"))
    })
}

/// The faults of caches and clocks may restart their node, and accidents any.
fn stops_a_node_or_a_spill(kind: FaultKind) -> bool {
    matches!(
        kind,
        KillNode
            | KillLeader
            | KillAll
            | TerminateLeader
            | RollingRestart
            | KillWorkers
            | FullBucket
            | LostZone
    ) || matches!(
        kind,
        EmptyCache | OldCache | FullCache | ClockHours | ClockWeeks
    ) || matches!(
        kind,
        BucketClock
            | IgnoredConditions
            | ClusterFolderDeleted
            | OlderCatalog
            | LostCatalog
            | MistakenRetention
    )
}

fn had_a_leader_lately(facts: &Facts, refused: &Reading) -> bool {
    let since = refused.during.end - TIMEOUT_S + SLACK_S;
    facts.answers().any(|(reading, answer)| {
        reading.node == refused.node
            && since < reading.during.start
            && reading.during.end < refused.during.start
            && (reading.route, reading.pinned, answer.stale) == (Route::Usual, None, false)
            && matches!(reading.question.call(), Call::Sql(_))
    })
}
