//! The promises made to operators, and the measurements that go with them.

use std::collections::BTreeMap;
use std::ops::Range;

use regex::Regex;
use serde::Serialize;

use super::access;
use super::evidence::faults_at;
use super::facts::{Facts, field};
use super::findings::Findings;
use super::repeats::{Repeat, Repeats};
use super::sickness::Sickness;
use crate::check::batch::{BatchId, SECOND_NS};
use crate::check::history::{Event, Moment, Outcome, Overload, Sample, Verification};
use crate::check::plan::{FaultKind, Scenario};
use crate::check::promise::Promise;
use crate::check::question::Question;

const FAILOVER_S_MAX: f64 = 6.0;
const HANDOVER_S_MAX: f64 = 3.0;
const OVERLOAD_SHARE_MIN: f64 = 0.8;
/// Of `--memory`.
const GROWTH_SHARE_MAX: f64 = 0.05;
/// In the middle of a shorter soak the caches are still filling.
const SOAK_S_MIN: f64 = 50.0 * 60.0;
/// A second apart, so this is twice the longest query.
const SPILL_SAMPLES_MAX: usize = 10;
/// Nothing says how soon records expire, so they are held to it only once they are this far past
/// the retention.
const EXPIRY_GRACE_NS: i64 = 2 * 86_400 * SECOND_NS;

#[derive(Debug, Default, Serialize)]
pub struct Measures {
    /// Times that the count of live files fell while that of rows did not.
    pub swaps_seen: u64,
    /// The most that it fell by, between two looks a second apart.
    pub largest_swap: u64,
    pub files_deleted: Option<u64>,
    pub batches_expired: u64,
    pub counts_explained: u64,
    pub counts_from_summaries: u64,
    /// At least, for each node: those that were answered, and those that failed.
    pub shuffles: BTreeMap<usize, [u64; 2]>,
    pub interruptions: Vec<Interruption>,
    pub sicknesses: Vec<Sickness>,
    pub overloads: Vec<Overload>,
    pub repeats: BTreeMap<Repeat, Repeats>,
    pub resident_bytes_max: u64,
    pub disk_bytes_max: Option<u64>,
    /// The median in each tenth of the run.
    pub leader_resident_bytes: Vec<u64>,
}

/// The longest wait for an ack around a fault that struck alone.
#[derive(Debug, Serialize)]
pub struct Interruption {
    pub kind: FaultKind,
    pub seconds: f64,
    pub answers_meanwhile: usize,
}

pub fn check(events: &[Event], facts: &Facts, findings: &mut Findings) -> Measures {
    let mut measures = Measures::default();
    let mut samples = Vec::new();
    for event in events {
        let evidence = || format!("{event:.3?}");
        match event {
            Event::Recovery { stuck, .. } => {
                findings.expect(Promise::Recovers, stuck.is_none(), evidence)
            }
            Event::Exited {
                terminated: true,
                clean,
                ..
            } => findings.expect(Promise::Handover, *clean, evidence),
            Event::Exited { .. } | Event::Unanswered { damaged: None, .. } => {
                findings.expect(Promise::Recovers, false, evidence);
            }
            Event::Unanswered {
                error,
                damaged: Some(name),
                ..
            } => {
                findings.expect(Promise::DamageNamed, error.contains(name), evidence);
            }
            Event::Inventory(inventory) => {
                findings.expect(Promise::NoOrphans, inventory.balances(), evidence);
                findings.expect(
                    Promise::Settles,
                    inventory.status.compaction_backlog == 0,
                    evidence,
                );
            }
            Event::Verified(verification) => {
                findings.expect(Promise::Verified, is_verified(verification), evidence)
            }
            Event::Knocked(knock) => access::check(facts, knock, findings),
            Event::Overloaded(overload) => {
                if facts.settings.scenario == Scenario::Overload {
                    let kept = overload.acked > OVERLOAD_SHARE_MIN * overload.peak;
                    findings.expect(Promise::OverloadRate, kept, evidence);
                }
                measures.overloads.push(overload.clone());
            }
            Event::Quiet { at } => measures.batches_expired = check_expiry(facts, *at, findings),
            Event::Explained {
                summary_cells_used, ..
            } => {
                measures.counts_explained += 1;
                measures.counts_from_summaries += u64::from(*summary_cells_used > 0);
            }
            Event::Shuffles {
                node,
                answered,
                failed,
            } => {
                let most = measures.shuffles.entry(*node).or_default();
                *most = [most[0].max(*answered), most[1].max(*failed)];
            }
            Event::Sampled(sample) => samples.push(sample),
            _ => {}
        }
    }
    check_samples(&samples, facts, findings, &mut measures);
    check_disks(&samples, facts, findings);
    check_level(&samples, facts, findings);
    measures.interruptions = check_interruptions(facts, findings);
    measures
}

fn check_samples(
    samples: &[&Sample],
    facts: &Facts,
    findings: &mut Findings,
    measures: &mut Measures,
) {
    for sample in samples {
        let Some(peak) = sample.resident_bytes.iter().map(|(_, peak)| *peak).max() else {
            continue;
        };
        // A peak lasts as long as its process, and is one violation.
        let kept = peak <= facts.settings.memory_bytes.max(measures.resident_bytes_max);
        findings.expect(Promise::MemoryBound, kept, || {
            format!("{sample:.3?}{}", faults_at(facts, sample.at))
        });
        measures.resident_bytes_max = measures.resident_bytes_max.max(peak);
    }
    let statuses: Vec<_> = samples
        .iter()
        .filter_map(|sample| sample.status.as_ref())
        .collect();
    for pair in statuses.windows(2) {
        let (before, after) = (pair[0], pair[1]);
        if after.snapshot > before.snapshot
            && after.files < before.files
            && after.rows >= before.rows
        {
            measures.swaps_seen += 1;
            measures.largest_swap = measures.largest_swap.max(before.files - after.files);
        }
    }
    measures.files_deleted = samples
        .iter()
        .filter_map(|sample| sample.files_deleted)
        .max();
    measures.leader_resident_bytes = leader_medians(samples, 10);
    measures.disk_bytes_max = samples
        .iter()
        .flat_map(|sample| &sample.disk_bytes)
        .map(|(used, _)| *used)
        .max();
}

/// Spills share the disk, and end with their queries. So only an excess that lasts is the cache's.
fn check_disks(samples: &[&Sample], facts: &Facts, findings: &mut Findings) {
    for spell in samples.windows(SPILL_SAMPLES_MAX + 1) {
        for node in 0..spell[0].disk_bytes.len() {
            let kept = spell
                .iter()
                .any(|sample| sample.disk_bytes[node].0 <= sample.disk_bytes[node].1);
            findings.expect(Promise::CacheBound, kept, || {
                format!("{:.3?}{}", spell[0], faults_at(facts, spell[0].at))
            });
        }
    }
}

/// The first two fifths are left to the caches to fill. A leak of 2 MiB a minute breaks this at the
/// default `--memory`.
fn check_level(samples: &[&Sample], facts: &Facts, findings: &mut Findings) {
    let load_ended = facts
        .batches
        .values()
        .filter_map(|life| life.acked)
        .fold(0.0, f64::max);
    if facts.settings.scenario == Scenario::Soak && load_ended >= SOAK_S_MIN {
        let under_load = &samples[..samples.partition_point(|sample| sample.at <= load_ended)];
        let fifths = leader_medians(under_load, 5);
        let growth_max = (GROWTH_SHARE_MAX * facts.settings.memory_bytes as f64) as u64;
        let kept = matches!(fifths[..], [_, _, middle, _, last] if last <= middle + growth_max);
        findings.expect(Promise::LevelMemory, kept, || {
            format!("the medians of the fifths are {fifths:?} bytes")
        });
    }
}

fn leader_medians(samples: &[&Sample], parts: usize) -> Vec<u64> {
    let mut leader: Vec<_> = samples
        .iter()
        .filter_map(|s| Some(s.resident_bytes.get(s.leader?)?.0))
        .collect();
    let part = leader.len().div_ceil(parts).max(1);
    leader
        .chunks_mut(part)
        .map(|part| *part.select_nth_unstable(part.len() / 2).1)
        .collect()
}

/// It fetched each live object by its name, so equal numbers mean that the bucket has those names
/// and no others.
fn is_verified(verification: &Verification) -> bool {
    let summary =
        Regex::new(r"(\d+) data files?, (\d+) index(?:es)? and (\d+) rollups?, with (\d+) summar")
            .expect("it is valid");
    let Some(found) = summary.captures(&verification.output) else {
        return false;
    };
    let mut counts = found.extract::<4>().1.into_iter().zip(verification.objects);
    verification.succeeded
        && counts.all(|(live, (listed, restored))| {
            live.parse()
                .is_ok_and(|live| (listed - restored..=listed).contains(&live))
        })
}

/// Counts the acked batches that the last audit no longer found.
fn check_expiry(facts: &Facts, quiet: Moment, findings: &mut Findings) -> u64 {
    let last = facts
        .answers()
        .filter(|(reading, _)| reading.during.start > quiet);
    let censuses = last.filter(|(reading, _)| matches!(reading.question, Question::Census { .. }));
    let found: BTreeMap<BatchId, _> = censuses
        .flat_map(|(_, answer)| &answer.lines)
        .filter_map(|line| Some((field(line, 0)?, line)))
        .collect();
    let (horizon_ns, mut expired) = (facts.horizon_ns(quiet), 0);
    for life in facts
        .batches
        .values()
        .filter(|life| life.acked.is_some() && life.batch.start_ns < horizon_ns)
    {
        let line = found.get(&life.batch.id);
        expired += u64::from(line.is_none());
        if line.is_none() || life.batch.window().end < horizon_ns - EXPIRY_GRACE_NS {
            findings.expect(Promise::Expiry, line.is_none(), || {
                format!("{:?} still gives {line:?}", life.batch)
            });
        }
    }
    expired
}

/// Times are held to their limits only in the scenario that is meant for a machine with nothing
/// else to do.
fn check_interruptions(facts: &Facts, findings: &mut Findings) -> Vec<Interruption> {
    use FaultKind::{KillLeader, RollingRestart, TerminateLeader};
    let timed = facts
        .faults
        .iter()
        .filter(|f| f.alone && matches!(f.kind, KillLeader | TerminateLeader | RollingRestart));
    let interruptions: Vec<_> = timed
        .map(|fault| interruption(facts, fault.kind, &fault.during))
        .collect();
    for pause in interruptions
        .iter()
        .filter(|_| facts.settings.scenario == Scenario::Failover)
    {
        let (promise, kept) = if pause.kind == KillLeader {
            (
                Promise::Failover,
                pause.seconds <= FAILOVER_S_MAX
                    && (pause.answers_meanwhile > 0 || pause.seconds < 1.0),
            )
        } else {
            (Promise::Handover, pause.seconds <= HANDOVER_S_MAX)
        };
        findings.expect(promise, kept, || format!("{pause:.2?}"));
    }
    interruptions
}

pub(super) fn interruption(facts: &Facts, kind: FaultKind, during: &Range<Moment>) -> Interruption {
    let began = during.start;
    // The ack of a resend, or one that was already on its way, does not show that commits work.
    let firsts = facts.batches.values().filter_map(|life| {
        life.attempts
            .iter()
            .find(|attempt| matches!(attempt.outcome, Outcome::Acked { .. }))
            .map(|ack| &ack.during)
    });
    let mut acks: Vec<_> = firsts
        .filter(|ack| ack.start > began)
        .map(|ack| ack.end)
        .chain([began, f64::MAX])
        .collect();
    acks.sort_by(f64::total_cmp);
    let gaps = acks
        .windows(2)
        .map(|pair| pair[0]..pair[1])
        .take_while(|gap| gap.start <= during.end);
    let gap = gaps
        .max_by(|a, b| (a.end - a.start).total_cmp(&(b.end - b.start)))
        .unwrap_or(began..began);
    let meanwhile = facts
        .answers()
        .filter(|(r, _)| gap.contains(&r.during.start) && gap.contains(&r.during.end));
    Interruption {
        kind,
        seconds: gap.end - gap.start,
        answers_meanwhile: meanwhile.count(),
    }
}
