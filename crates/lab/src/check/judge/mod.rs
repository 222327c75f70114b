//! Checks a history against every promise. It does no I/O and reads no clock, so a verdict can be
//! had again.

mod access;
mod accidents;
mod alerts;
mod answers;
mod causes;
mod equal_records;
mod evidence;
mod facts;
mod findings;
mod operations;
mod protocol;
mod removals;
mod repeats;
mod shipments;
mod sickness;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::history::Event;
use super::plan::Scenario;
use super::promise::Promise;
use super::route::Route;
use facts::Facts;
use findings::Findings;
pub use verdict::{Totals, Verdict};

/// A shorter run may never merge enough rows for a summary.
const SUMMARIZED_RECORDS_MIN: u64 = 2_000_000;

pub fn judge(events: &[Event]) -> anyhow::Result<Verdict> {
    let facts = Facts::gather(events.iter())?;
    let neighbour = Facts::gather(events.iter().filter_map(|event| match event {
        Event::Neighbour(own) => Some(&**own),
        Event::Began(_)
        | Event::Fault(_)
        | Event::Retention { .. }
        | Event::MistakenRetention { .. } => Some(event),
        _ => None,
    }))?;
    let mut findings = check_tenant(&facts, |one| one).merge(check_tenant(&neighbour, |one| {
        one.and_so(Promise::Isolated)
    }));
    accidents::check(events, &facts, &mut findings);
    alerts::check(events, &facts, &mut findings);
    let saw_no_removal = removals::check(events, facts.settings.epoch_ns, &mut findings);
    let missed_shipments = shipments::check(events, facts.settings, &mut findings);
    let mut measures = operations::check(events, &facts, &mut findings);
    measures.sicknesses = sickness::check(events, &facts, &mut findings);
    let has_retries = facts.settings.scenario == Scenario::Retries;
    if has_retries {
        measures.repeats = repeats::measure(&facts);
    }

    let mut faults = BTreeMap::new();
    facts
        .faults
        .iter()
        .for_each(|fault| *faults.entry(fault.kind).or_default() += 1);
    let acked = facts.batches.values().filter(|life| life.acked.is_some());
    let unacked = facts.batches.values().filter(|life| life.acked.is_none());
    let totals = Totals {
        faults,
        acked_records: acked
            .clone()
            .map(|life| u64::from(life.batch.records))
            .sum(),
        acked_requests: acked.count(),
        unacked_requests: unacked.clone().count(),
        unacked_but_stored: unacked.filter(|life| life.seen_from.is_some()).count(),
        answers: facts.answers().count(),
        stale_answers: facts.answers().filter(|(_, answer)| answer.stale).count(),
        partial_answers: facts.answers().filter(|(_, answer)| answer.partial).count(),
        failed_queries: facts.readings.len() - facts.answers().count(),
    };
    let fell_short = measures
        .overloads
        .iter()
        .any(|overload| overload.offered < 4.75 * overload.peak);
    let is_unanswered = |route| !facts.answers().any(|(reading, _)| reading.route == route);
    let has_tenants = facts.settings.has_tenants;
    let has_accidents = facts.settings.scenario == Scenario::Accidents;
    let has_shuffles = facts.settings.scenario == Scenario::Shuffles;
    let had_shuffle = |outcome: usize| measures.shuffles.values().any(|it| it[outcome] > 0);
    let vacuous = [
        (
            has_shuffles && !(had_shuffle(0) && had_shuffle(1)),
            "no shuffle was answered, or none was cut short",
        ),
        (
            has_accidents && Route::LATER.into_iter().any(is_unanswered),
            "no answer was rounded, or none in lines",
        ),
        (
            has_accidents
                && totals.acked_records > SUMMARIZED_RECORDS_MIN
                && measures.counts_from_summaries == 0,
            "no count used a summary",
        ),
        (
            has_tenants
                && neighbour
                    .answers()
                    .all(|(_, answer)| answer.lines.is_empty()),
            "the neighbour saw nothing",
        ),
        (
            has_tenants && Route::OTHERS.into_iter().any(is_unanswered),
            "a route gave no answer",
        ),
        (
            has_tenants
                && !facts.settings.record_only
                && !findings.0.contains_key(&Promise::Verified),
            "nothing was verified",
        ),
        (
            // The other scenarios have no faults of the cache.
            has_tenants
                && facts.settings.scenario == Scenario::Mixed
                && measures.disk_bytes_max.is_some_and(|most| most < 64 << 10),
            "no cache reached its disk",
        ),
        (totals.acked_records == 0, "nothing was acked"),
        (totals.answers == 0, "nothing was answered"),
        (
            missed_shipments,
            "some input acked nothing, or some kind of panel showed nothing",
        ),
        (
            saw_no_removal,
            "nothing was seen purged, erased or expired by a rule",
        ),
        (
            facts.settings.scenario == Scenario::Overload && fell_short,
            "the overload was not fivefold",
        ),
        (
            has_retries && !repeats::are_thorough(&measures.repeats),
            "some kind of repeat never met a busy cluster, or never came after five minutes",
        ),
        (measures.swaps_seen == 0, "no files were seen swapped"),
        (
            measures.files_deleted == Some(0),
            "no files were seen deleted",
        ),
        (
            !events
                .iter()
                .any(|event| matches!(event, Event::Quiet { .. })),
            "the run ended before its last audit",
        ),
    ];
    Ok(Verdict {
        settings: facts.settings.clone(),
        vacuous: vacuous
            .into_iter()
            .filter_map(|(applies, why)| applies.then_some(why))
            .collect(),
        notes: events
            .iter()
            .filter_map(|e| {
                if let Event::Note(note) = e {
                    Some(note.clone())
                } else {
                    None
                }
            })
            .collect(),
        totals,
        measures,
        findings,
    })
}

/// `widen` is given the findings about each answer.
fn check_tenant(facts: &Facts, widen: fn(Findings) -> Findings) -> Findings {
    let mut findings = (facts.readings.par_iter())
        .filter_map(|reading| Some(widen(answers::check(facts, reading, reading.answer()?))))
        .reduce(Findings::default, Findings::merge);
    protocol::check_writes(facts, &mut findings);
    protocol::check_readings(facts, &mut findings);
    causes::check(facts, &mut findings);
    findings
}
