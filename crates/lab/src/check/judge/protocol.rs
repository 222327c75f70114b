//! The promises about statuses, flags and snapshots, which hold whatever the data is.

use std::collections::HashMap;

use super::equal_records;
use super::evidence::{describe, faults_near};
use super::facts::{Facts, Life};
use super::findings::Findings;
use crate::check::history::{Moment, Outcome, Reading, Reply};
use crate::check::plan::FaultKind;
use crate::check::promise::Promise;
use crate::check::route::Route;
use crate::client::equal_records_in;

const DISPUTED_EXPIRY: &str = "InvalidArgument: the clocks of the leader and the bucket disagree on which records have expired";

/// How an error says that a file is not as the catalog has it.
const DAMAGE_WORDS: [&str; 7] = [
    "not found",
    "notfound",
    "nosuchkey",
    "missing",
    "damaged",
    "corrupt",
    "checksum",
];

pub fn check_writes(facts: &Facts, findings: &mut Findings) {
    let requests = equal_records::Requests::of(facts);
    for life in facts.batches.values() {
        for attempt in &life.attempts {
            let evidence = || {
                format!(
                    "{attempt:.3?} of {:?}{}",
                    life.batch,
                    faults_near(facts, &attempt.during)
                )
            };
            match &attempt.outcome {
                Outcome::Acked { rejected, reason } => {
                    let equal = equal_records_in(reason);
                    let rejected = rejected.saturating_sub(equal);
                    let unstorable = u64::from(life.batch.unstorable);
                    // A node may hear of a longer retention as late as of anything else.
                    let heard = attempt.during.start - facts.settings.stale_limit_s;
                    let horizon = facts.horizon_during_ns(heard..attempt.during.end);
                    let is_expiring = |it: &Life| it.met_mistake || it.batch.start_ns < horizon;
                    let expiring = is_expiring(life);
                    // The count is that of the whole request.
                    let others = requests
                        .batches_of(attempt)
                        .iter()
                        .filter(|it| it.batch.id != life.batch.id);
                    let of_others: u64 = others
                        .filter(|it| is_expiring(it))
                        .map(|it| u64::from(it.batch.records))
                        .sum();
                    let kept =
                        rejected >= unstorable && (expiring || rejected <= unstorable + of_others);
                    let is_due = equal >= equal_records::least_required(life, attempt)
                        && (equal == 0 || equal <= requests.most_allowed(attempt));
                    findings.expect(Promise::Rejections, kept && (is_due || expiring), evidence);
                }
                Outcome::Refused(_) => findings.observe(Promise::RetryableRefusal, 1),
                Outcome::Dropped(_) => findings.expect(Promise::RetryableRefusal, false, evidence),
                Outcome::Silence(_) => {}
            }
        }
    }
}

pub fn check_readings(facts: &Facts, findings: &mut Findings) {
    // An answer was given no earlier than it was asked for, so its snapshot's lifetime counts at
    // least from then.
    let mut handed_out = HashMap::<u64, Vec<&Reading>>::new();
    for (reading, answer) in facts
        .answers()
        .filter(|(reading, _)| reading.pinned.is_none())
    {
        answer
            .snapshot
            .into_iter()
            .for_each(|snapshot| handed_out.entry(snapshot).or_default().push(reading));
    }
    let is_alive = |reading: &Reading| {
        let earlier = reading
            .pinned
            .and_then(|snapshot| handed_out.get(&snapshot))
            .into_iter()
            .flatten();
        let mut earlier = earlier.filter(|earlier| earlier.during.end <= reading.during.start);
        earlier.any(|earlier| {
            // A recovered catalog knows no earlier snapshot.
            let was_lost = facts.faults.iter().any(|fault| {
                fault.kind == FaultKind::LostCatalog
                    && earlier.during.start < fault.during.end
                    && fault.during.start < reading.during.end
            });
            reading.during.end < earlier.during.start + facts.settings.snapshot_lifetime_s
                && !was_lost
        })
    };
    let first_fault = facts
        .faults
        .iter()
        .map(|fault| fault.during.start)
        .fold(Moment::MAX, Moment::min);
    let mut first_answers = HashMap::<_, (&Reading, Vec<&String>)>::new();

    for reading in &facts.readings {
        let evidence = || describe(facts, reading);
        let is_calm = !facts.settings.record_only && reading.during.end < first_fault;
        match &reading.reply {
            Reply::Answer(answer) => {
                if reading.route != Route::Flight {
                    findings.expect(
                        Promise::OneSnapshot,
                        answer.snapshot.is_some() || answer.lines.is_empty(),
                        evidence,
                    );
                }
                if reading.allow_partial || answer.partial {
                    let has_cause = reading.allow_partial && !is_calm;
                    findings.expect(
                        Promise::PartialOnRequest,
                        !answer.partial || has_cause,
                        evidence,
                    );
                }
                if reading.pinned.is_some() {
                    findings.expect(
                        Promise::SnapshotLifetime,
                        answer.snapshot == reading.pinned,
                        evidence,
                    );
                    findings.observe(Promise::FilesOutliveReaders, 1);
                }
                if let (Some(snapshot), false) = (answer.snapshot, answer.partial) {
                    let mut lines: Vec<_> = answer.lines.iter().collect();
                    lines.sort();
                    // The server may choose a histogram's bins and bounds.
                    let asked = (snapshot, &reading.question, answer.step_ms, &answer.window);
                    if let Some((other, first)) = first_answers.get(&asked) {
                        findings.expect(Promise::Repeatable, lines == *first, || {
                            let odd = |a: &[&String], b: &[&String]| {
                                a.iter().find(|x| !b.contains(x)).map(|x| x.to_string())
                            };
                            let odd = (odd(first, &lines), odd(&lines, first));
                            format!(
                                "lines differ: {odd:?}\n{}\n{}",
                                describe(facts, other),
                                evidence()
                            )
                        });
                    } else {
                        first_answers.insert(asked, (*reading, lines));
                    }
                }
            }
            Reply::Failure { status: 410, .. } if reading.pinned.is_some() => {
                findings.expect(Promise::SnapshotLifetime, !is_alive(reading), evidence);
            }
            // Flight cannot mark an answer as stale, so it ends with this error.
            Reply::Failure { error, .. }
                if reading.route == Route::Flight && error.contains(DISPUTED_EXPIRY) =>
            {
                let has_cause = is_during(&[FaultKind::BucketClock], facts, reading);
                findings.expect(Promise::QueryStatus, has_cause, evidence);
            }
            Reply::Failure {
                status,
                error,
                retryable,
            } => {
                let documented = matches!(status, 429 | 504) || (*status == 503 && !is_calm);
                // A 503 for a damaged file is the one failure that a retry cannot cure.
                let says_what_to_do =
                    retryable.is_some_and(|retryable| retryable || *status == 503);
                findings.expect(
                    Promise::QueryStatus,
                    documented && says_what_to_do,
                    evidence,
                );
                if speaks_of_damage(error) && !is_during_damage(facts, reading) {
                    findings.expect(Promise::FilesOutliveReaders, false, evidence);
                }
            }
            Reply::Silence(_) => {}
        }
    }
}

pub fn speaks_of_damage(error: &str) -> bool {
    let error = error.to_lowercase();
    DAMAGE_WORDS.iter().any(|word| error.contains(word))
}

fn is_during_damage(facts: &Facts, reading: &Reading) -> bool {
    is_during(
        &[FaultKind::FlippedBytes, FaultKind::LostFile],
        facts,
        reading,
    )
}

fn is_during(kinds: &[FaultKind], facts: &Facts, reading: &Reading) -> bool {
    let mut faults = facts.faults.iter().filter(|it| kinds.contains(&it.kind));
    faults.any(|fault| {
        fault.during.start < reading.during.end && reading.during.start < fault.during.end
    })
}
