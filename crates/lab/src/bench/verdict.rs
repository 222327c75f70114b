//! Puts a run's answers before the oracle, and shows a few of those that failed or were wrong.

use std::time::Duration;

use super::crowd::{Call, Sample};
use super::oracle::{self, Exchange, Sent};
use super::report::Outcome;
use super::stratum;

/// An answer that says it is stale may miss what was acked in this time before it.
const STALE_LIMIT: Duration = Duration::from_secs(45);
const SHOWN_MAX: usize = 8;

pub struct Verdict {
    /// One for each sample.
    pub outcomes: Vec<Outcome>,
    pub wrong: usize,
    pub failed: usize,
    pub stale: usize,
}

pub fn judge(sent: &[Sent], samples: &[Sample], census: &[Call]) -> Verdict {
    let calls: Vec<&Call> = samples.iter().flat_map(|sample| &sample.calls).chain(census).collect();
    let exchanges: Vec<Exchange> = calls.iter().filter_map(|call| exchange(call)).collect();
    let mut faults = oracle::judge(sent, &exchanges).into_iter();
    let faults: Vec<Option<String>> =
        calls.iter().map(|call| if call.reply.is_ok() { faults.next().flatten() } else { None }).collect();

    let failed = show("failed", calls.iter().filter_map(|call| Some((*call, call.reply.as_ref().err()?))));
    let wrong = show("WRONG", calls.iter().zip(&faults).filter_map(|(call, fault)| Some((*call, fault.as_ref()?))));
    let stale = calls.iter().filter(|call| call.reply.as_ref().is_ok_and(|reply| reply.stale)).count();
    let mut faults = faults.iter();
    let outcomes =
        samples.iter().map(|sample| outcome(sample, faults.by_ref().take(sample.calls.len()).flatten().count()));
    Verdict { outcomes: outcomes.collect(), wrong, failed, stale }
}

fn exchange(call: &Call) -> Option<Exchange<'_>> {
    let reply = call.reply.as_ref().ok()?;
    let asked = if reply.stale { call.asked - STALE_LIMIT } else { call.asked };
    Some(Exchange { question: &call.question, answer: &reply.answer, asked, answered: call.answered })
}

fn outcome(Sample { kind, due, calls }: &Sample, wrong_calls: usize) -> Outcome {
    let replies = calls.iter().filter_map(|call| call.reply.as_ref().ok());
    let is_right = wrong_calls == 0 && replies.clone().count() == calls.len();
    let wait = calls.iter().map(|call| call.answered - *due).max().unwrap_or_default();
    Outcome {
        kind: *kind,
        wait_ms: if is_right { wait.as_secs_f64() * 1e3 } else { f64::INFINITY },
        is_wrong: wrong_calls > 0,
        requests: replies.clone().map(|reply| reply.requests).sum(),
        bytes_read: replies.map(|reply| reply.bytes_read).sum(),
    }
}

/// Returns how many there were.
fn show<'a>(heading: &str, troubles: impl Iterator<Item = (&'a Call, &'a String)>) -> usize {
    let troubles: Vec<_> = troubles.collect();
    for (call, trouble) in troubles.iter().step_by(troubles.len().div_ceil(SHOWN_MAX).max(1)) {
        eprintln!("{heading}: {}\n  {trouble:.400}", stratum::phrase(&call.question));
    }
    troubles.len()
}
