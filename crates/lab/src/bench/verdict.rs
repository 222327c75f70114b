//! Puts a run's answers before the oracle, and shows a few of those that failed or were wrong.

use std::ops::Range;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::answer::{Answer, QueryReply};
use super::args::CrowdArgs;
use super::crowd::{Call, Sample};
use super::kind::Kind;
use super::oracle::{self, Exchange, Sent};
use super::question::{Condition, Question};
use super::report::Measurements;
use super::search::{Basis, ROUND_AGE_MAX, Search, View};
use super::snapshots::Snapshots;
use super::system::System;
use crate::kestrel::nanos;

/// An answer that says it is stale may miss what was acked in this time before it.
const STALE_LIMIT: Duration = Duration::from_secs(45);
const OVERVIEW_WAIT_MAX: Duration = Duration::from_secs(60);
/// A full page of newest rows is checked only back to its last row.
const CHEAP_PAGE_SPAN_MAX: Duration = Duration::from_secs(90);
const SHOWN_MAX: usize = 8;

pub struct Verdict {
    /// One for each sample.
    pub outcomes: Vec<Measurements>,
    pub wrong: usize,
    pub failed: usize,
    pub stale: usize,
    pub unchecked: usize,
}

/// All that a crowd was told.
pub struct Answers {
    pub samples: Vec<Sample>,
    /// Counts of the whole store, when nothing more was being written.
    pub census: Vec<Call>,
    /// Watched only if answers may be rounded.
    pub snapshots: Snapshots,
}

pub fn judge(system: System, sent: &[Sent], answers: &Answers, args: &CrowdArgs) -> Verdict {
    let samples = &answers.samples;
    let of_samples = samples
        .iter()
        .flat_map(|sample| sample.calls.iter().map(|call| (sample.kind, call)));
    let (kinds, mut calls): (Vec<Kind>, Vec<&Call>) = of_samples.unzip();
    let mut is_spared = match args.check_each {
        Some(count) => spare_all_but(count, &kinds, &calls),
        None => spare_all_but_one_in(args.check_one_in.get(), &calls),
    };
    let unchecked = is_spared.iter().filter(|is_spared| **is_spared).count();
    calls.extend(&answers.census);
    is_spared.resize(calls.len(), false);

    let mut faults = vec![None; calls.len()];
    let mut resolved = Vec::new();
    for (at, call) in calls.iter().enumerate() {
        let Some(reply) = exact_reply(call) else {
            continue;
        };
        match resolve(call, reply) {
            Ok(question) => resolved.extend((!is_spared[at]).then_some((at, question, reply))),
            Err(fault) => faults[at] = Some(fault),
        }
    }
    let exchanges: Vec<Exchange> = resolved
        .iter()
        .map(|(at, question, reply)| {
            let Range {
                start: asked,
                end: answered,
            } = time_of_snapshot(calls[*at], reply, &answers.snapshots);
            Exchange {
                question,
                answer: &reply.answer,
                asked,
                answered,
                has_loose_percentiles: args.loose_percentiles,
            }
        })
        .collect();
    resolved
        .iter()
        .zip(oracle::judge(sent, &exchanges))
        .for_each(|((at, ..), fault)| faults[*at] = fault);

    let failed = show(
        system,
        "failed",
        calls
            .iter()
            .filter_map(|call| Some((*call, call.reply.as_ref().err()?))),
    );
    show_causes(samples);
    let wrong = show(
        system,
        "WRONG",
        calls
            .iter()
            .zip(&faults)
            .filter_map(|(call, fault)| Some((*call, fault.as_ref()?))),
    );
    let stale = calls
        .iter()
        .filter(|call| call.reply.as_ref().is_ok_and(|reply| reply.stale))
        .count();
    let mut faults = faults.iter();
    let outcomes = samples.iter().map(|sample| {
        outcome(
            sample,
            faults.by_ref().take(sample.calls.len()).flatten().count(),
        )
    });
    Verdict {
        outcomes: outcomes.collect(),
        wrong,
        failed,
        stale,
        unchecked,
    }
}

/// As if every answer were right.
pub fn take_on_trust(system: System, samples: &[Sample]) -> Verdict {
    let calls = || samples.iter().flat_map(|sample| &sample.calls);
    Verdict {
        outcomes: samples.iter().map(|sample| outcome(sample, 0)).collect(),
        wrong: 0,
        failed: show(
            system,
            "failed",
            calls().filter_map(|call| Some((call, call.reply.as_ref().err()?))),
        ),
        stale: calls()
            .filter(|call| call.reply.as_ref().is_ok_and(|reply| reply.stale))
            .count(),
        unchecked: calls().count(),
    }
}

fn spare_all_but_one_in(one_in: usize, calls: &[&Call]) -> Vec<bool> {
    let is_cheap = |call: &Call| {
        matches!(
            call.question,
            Question::Trace { .. } | Question::Lines { .. }
        )
    };
    calls
        .iter()
        .enumerate()
        .map(|(at, call)| !is_cheap(call) && !at.is_multiple_of(one_in))
        .collect()
}

/// Of each kind, `count` costly answers are checked, evenly spread over the run, and all cheap
/// ones.
fn spare_all_but(count: usize, kinds: &[Kind], calls: &[&Call]) -> Vec<bool> {
    let mut is_spared = vec![false; calls.len()];
    for costly in (0..calls.len())
        .filter(|at| is_costly(calls[*at]))
        .into_group_map_by(|at| kinds[*at])
        .values()
    {
        let one_in = costly.len().div_ceil(count.max(1));
        costly
            .iter()
            .enumerate()
            .for_each(|(turn, at)| is_spared[*at] = !turn.is_multiple_of(one_in));
    }
    is_spared
}

/// Whether the oracle must look at all the records of a long time to check this answer.
fn is_costly(call: &Call) -> bool {
    let Some(reply) = exact_reply(call) else {
        return false;
    };
    match (&call.question, &reply.answer) {
        (Question::Trace { .. }, _) => false,
        (Question::Search(search), _) if matches!(search.conditions[..], [Condition::Id(..)]) => {
            false
        }
        (
            Question::Search(Search {
                view: View::Newest { limit },
                window,
                ..
            }),
            Answer::Lines(lines),
        ) => lines
            .get(limit - 1)
            .is_none_or(|last| window.end - last.time > nanos(CHEAP_PAGE_SPAN_MAX)),
        _ => true,
    }
}

pub fn exact_reply(call: &Call) -> Option<&QueryReply> {
    call.reply
        .as_ref()
        .ok()
        .filter(|reply| !matches!(reply.answer, Answer::Unfinished))
}

fn resolve(call: &Call, reply: &QueryReply) -> Result<Question, String> {
    match (&call.question, &reply.basis) {
        (Question::Search(search), Some(basis)) => search.resolve(basis, &call.during),
        (question, _) => Ok(question.clone()),
    }
}

/// An answer from an older snapshot is judged as if it had been asked for when that was the newest.
fn time_of_snapshot(call: &Call, reply: &QueryReply, snapshots: &Snapshots) -> Range<Instant> {
    let (mut asked, mut answered) = (call.asked, call.answered);
    if let (Question::Search(search), Some(Basis { snapshot, .. })) = (&call.question, &reply.basis)
        && (search.round || search.snapshot.is_some())
    {
        // A pinned snapshot is as old as the overview that chose it, and a minute more.
        let age_max = ROUND_AGE_MAX
            + if search.round {
                Duration::ZERO
            } else {
                OVERVIEW_WAIT_MAX
            };
        let oldest = asked.checked_sub(age_max).unwrap_or(asked);
        asked = snapshots
            .holds_all_before(*snapshot)
            .map_or(oldest, |time| time.max(oldest));
        answered = snapshots
            .holds_nothing_after(*snapshot)
            .map_or(answered, |time| time.min(answered));
    }
    let asked = if reply.stale {
        asked - STALE_LIMIT
    } else {
        asked
    };
    asked..answered
}

pub fn outcome(
    Sample {
        kind,
        asker,
        due,
        calls,
        ..
    }: &Sample,
    wrong_calls: usize,
) -> Measurements {
    let replies = calls.iter().filter_map(|call| call.reply.as_ref().ok());
    let shown = |call: &Call| match (&call.question, call.reply.as_ref().ok()?) {
        (
            Question::Search(Search {
                give_up_after: Some(_),
                ..
            }),
            reply,
        ) => reply.first_answer,
        _ => Some(call.answered),
    };
    let waits: Option<Vec<Duration>> = calls.iter().map(|call| Some(shown(call)? - *due)).collect();
    let wait = waits
        .filter(|_| wrong_calls == 0)
        .map(|waits| waits.into_iter().max().unwrap_or_default());
    Measurements {
        kind: *kind,
        asker: *asker,
        wait_ms: wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64() * 1e3),
        is_wrong: wrong_calls > 0,
        was_given_up: replies
            .clone()
            .any(|reply| matches!(reply.answer, Answer::Unfinished)),
        requests: replies.clone().map(|reply| reply.requests).sum(),
        bytes_read: replies.map(|reply| reply.bytes_read).sum(),
    }
}

/// Counts the queries that failed, by cause and kind.
fn show_causes(samples: &[Sample]) {
    let cause = |sample: &Sample| {
        let error = sample.calls.iter().find_map(|it| it.reply.as_ref().err());
        match error {
            // What comes before may name the request.
            Some(error) => error.rsplit("): ").next().map(|it| format!("{it:.100}")),
            None => (outcome(sample, 0).wait_ms.is_infinite())
                .then(|| "given up with nothing to show".to_owned()),
        }
    };
    let causes = samples.iter().filter_map(|it| Some((cause(it)?, it.kind)));
    for ((cause, kind), count) in causes.counts().into_iter().sorted() {
        eprintln!("{count:>5} {}: {cause}", kind.name());
    }
}

/// Returns how many there were.
fn show<'a>(
    system: System,
    heading: &str,
    troubles: impl Iterator<Item = (&'a Call, &'a String)>,
) -> usize {
    let troubles: Vec<_> = troubles.collect();
    for (call, trouble) in troubles
        .iter()
        .step_by(troubles.len().div_ceil(SHOWN_MAX).max(1))
    {
        eprintln!(
            "{heading}: {}\n  {trouble:.400}",
            system.phrase(&call.question)
        );
    }
    troubles.len()
}
