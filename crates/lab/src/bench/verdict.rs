//! Puts a run's answers before the oracle, and shows a few of those that failed or were wrong.

use std::time::Duration;

use super::crowd::{Call, Sample};
use super::oracle::{self, Exchange, Sent};
use super::question::Question;
use super::report::Measurements;
use super::system::System;

/// An answer that says it is stale may miss what was acked in this time before it.
const STALE_LIMIT: Duration = Duration::from_secs(45);
const SHOWN_MAX: usize = 8;

pub struct Verdict {
    /// One for each sample.
    pub outcomes: Vec<Measurements>,
    pub wrong: usize,
    pub failed: usize,
    pub stale: usize,
    pub unchecked: usize,
}

pub fn judge(
    system: System,
    sent: &[Sent],
    samples: &[Sample],
    census: &[Call],
    one_in: usize,
) -> Verdict {
    let calls: Vec<&Call> = samples
        .iter()
        .flat_map(|sample| &sample.calls)
        .chain(census)
        .collect();
    let is_spared = |at: usize| {
        let is_cheap = matches!(
            calls[at].question,
            Question::Trace { .. } | Question::Lines { .. }
        );
        !is_cheap && !at.is_multiple_of(one_in) && at < calls.len() - census.len()
    };
    let unchecked = (0..calls.len()).filter(|at| is_spared(*at)).count();
    let (checked, exchanges): (Vec<usize>, Vec<Exchange>) = (0..calls.len())
        .filter(|at| !is_spared(*at))
        .filter_map(|at| Some((at, exchange(calls[at])?)))
        .unzip();
    let mut faults = vec![None; calls.len()];
    checked
        .into_iter()
        .zip(oracle::judge(sent, &exchanges))
        .for_each(|(at, fault)| faults[at] = fault);

    let failed = show(
        system,
        "failed",
        calls
            .iter()
            .filter_map(|call| Some((*call, call.reply.as_ref().err()?))),
    );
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

fn exchange(call: &Call) -> Option<Exchange<'_>> {
    let reply = call.reply.as_ref().ok()?;
    let asked = if reply.stale {
        call.asked - STALE_LIMIT
    } else {
        call.asked
    };
    Some(Exchange {
        question: &call.question,
        answer: &reply.answer,
        asked,
        answered: call.answered,
    })
}

pub fn outcome(Sample { kind, due, calls }: &Sample, wrong_calls: usize) -> Measurements {
    let replies = calls.iter().filter_map(|call| call.reply.as_ref().ok());
    let is_right = wrong_calls == 0 && replies.clone().count() == calls.len();
    let wait = calls
        .iter()
        .map(|call| call.answered - *due)
        .max()
        .unwrap_or_default();
    Measurements {
        kind: *kind,
        wait_ms: if is_right {
            wait.as_secs_f64() * 1e3
        } else {
            f64::INFINITY
        },
        is_wrong: wrong_calls > 0,
        requests: replies.clone().map(|reply| reply.requests).sum(),
        bytes_read: replies.map(|reply| reply.bytes_read).sum(),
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
