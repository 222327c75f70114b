//! Checks answers against the generator.
//!
//! The oracle stores no records. When the timed part of a run is over it replays the streams, once,
//! and shows each record to the checks that it could concern. Knowing the answers in advance keeps
//! the checks small: one of a hundred newest lines needs to see nothing older than the hundredth.
//!
//! Invariant: an answer passes only if it holds every record that was acked before it was asked
//! for, and none that was sent after it arrived.

mod check;
mod latency;
mod rows;
mod search;
#[cfg(test)]
mod tests;
mod totals;
mod witness;

use std::time::Instant;

use ahash::HashMap;
use parking_lot::Mutex;
use rayon::prelude::*;

use super::answer::Answer;
use super::question::{Condition, Filter, Question};
use crate::kestrel::{Attribute, PARTS, Record, Service, Signal, Stream};
use crate::load::Receipt;
use check::{Check, Filtered};
pub use witness::has_token;
use witness::{Presence, Replay, Witness};

/// A stream that was sent to the store.
pub struct Sent {
    pub stream: Stream,
    /// `None` if all of it was acked before the first question.
    pub receipts: Option<Vec<[Option<Receipt>; PARTS]>>,
}

impl Sent {
    /// All of it was acked before the first question.
    pub fn before(stream: &Stream) -> Self {
        Self {
            stream: stream.clone(),
            receipts: None,
        }
    }
}

pub struct Exchange<'a> {
    pub question: &'a Question,
    pub answer: &'a Answer,
    pub asked: Instant,
    pub answered: Instant,
    /// See `--loose-percentiles`.
    pub has_loose_percentiles: bool,
}

/// What is wrong with each exchange's answer, if anything.
pub fn judge(sent: &[Sent], exchanges: &[Exchange]) -> Vec<Option<String>> {
    let mut faults = vec![None; exchanges.len()];
    let mut cases: HashMap<Scope, Vec<Case>> = HashMap::default();
    for (index, exchange) in exchanges.iter().enumerate() {
        match checks(exchange) {
            Err(fault) => faults[index] = Some(fault),
            Ok(checks) => {
                for (filter, check) in checks {
                    let case = Case {
                        index,
                        exchange,
                        filter,
                        check: Mutex::new(check),
                    };
                    cases
                        .entry(Scope::of_filter(&case.filter))
                        .or_default()
                        .push(case);
                }
            }
        }
    }
    for sent in sent {
        (0..sent.stream.slices())
            .into_par_iter()
            .for_each(|slice| replay(sent, slice, &cases));
    }
    let verdicts = cases
        .into_values()
        .flatten()
        .par_bridge()
        .map(|case| (case.index, case.check.lock().verdict()));
    for (index, verdict) in verdicts.collect::<Vec<_>>() {
        faults[index] = faults[index].take().or(verdict.err());
    }
    faults
}

struct Case<'a> {
    index: usize,
    exchange: &'a Exchange<'a>,
    filter: Filter,
    check: Mutex<Box<dyn Check>>,
}

fn checks(exchange: &Exchange) -> Result<Vec<Filtered>, String> {
    Ok(match (exchange.question, exchange.answer) {
        (Question::Trace { id }, Answer::Traces(traces)) => match traces.as_slice() {
            [] => vec![rows::of_trace(*id, &[])],
            [trace] if trace.id == *id => vec![rows::of_trace(*id, &trace.spans)],
            _ => return Err("another trace came back".to_owned()),
        },
        (
            Question::TraceSearch {
                service,
                window,
                symptom,
                limit,
            },
            Answer::Traces(traces),
        ) => {
            let whole = traces
                .iter()
                .map(|trace| rows::of_trace(trace.id, &trace.spans));
            whole
                .chain([search::of(*service, window, *symptom, *limit, traces)?])
                .collect()
        }
        (
            Question::Lines {
                filter,
                order,
                limit,
            },
            Answer::Lines(lines),
        ) => {
            vec![rows::of_lines(filter, *order, *limit, lines)?]
        }
        (
            Question::Totals {
                filter,
                by,
                measure,
                top,
            },
            Answer::Totals(answered),
        ) => {
            vec![(
                filter.clone(),
                totals::of_groups(by, *measure, *top, answered)?,
            )]
        }
        (Question::Join { service, window }, Answer::Totals(answered)) => {
            let errors = Filter::logs(
                Some(window.clone()),
                [Condition::Service(*service), Condition::Error],
            );
            vec![(errors, totals::of_join(window, answered)?)]
        }
        (Question::Latency { filter, by }, Answer::Latency(answered)) => {
            vec![(
                filter.clone(),
                latency::of(*by, exchange.has_loose_percentiles, answered)?,
            )]
        }
        (Question::Slowest { filter, limit }, Answer::Slowest(spans)) => {
            vec![rows::of_slowest(filter, *limit, spans)?]
        }
        _ => return Err("the answer is of another kind than the question".to_owned()),
    })
}

/// A set of records that is cheap to pick out, and holds all that a filter can match.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Scope {
    Trace(Signal, u128),
    Id(Signal, Attribute, u64),
    Service(Signal, Service),
    Errors(Signal),
    All(Signal),
}

impl Scope {
    fn of_filter(
        Filter {
            signal, conditions, ..
        }: &Filter,
    ) -> Self {
        let narrowed = conditions.iter().find_map(|condition| match *condition {
            Condition::Trace(id) => Some(Scope::Trace(*signal, id)),
            Condition::Id(id, value, _) => Some(Scope::Id(*signal, id, value)),
            Condition::Service(service) => Some(Scope::Service(*signal, service)),
            Condition::Error => Some(Scope::Errors(*signal)),
            _ => None,
        });
        narrowed.unwrap_or(Scope::All(*signal))
    }

    fn of_record(record: &Record) -> impl Iterator<Item = Self> {
        let signal = record.signal();
        [
            Scope::All(signal),
            Scope::Service(signal, record.pod.service),
        ]
        .into_iter()
        .chain(record.is_error().then_some(Scope::Errors(signal)))
        .chain(record.trace_id().map(|id| Scope::Trace(signal, id)))
        .chain(Attribute::IDS.map(|id| Scope::Id(signal, id, id.about(record))))
        .chain([Scope::Id(
            signal,
            Attribute::EmailAddress,
            Attribute::EmailAddress.about(record),
        )])
    }
}

fn replay(sent: &Sent, slice: u64, cases: &HashMap<Scope, Vec<Case>>) {
    let replay = Replay::new(sent.stream.slice(slice));
    let mut in_scope: HashMap<Scope, Vec<(i64, usize)>> = HashMap::default();
    for (position, record) in replay.records().iter().enumerate() {
        for scope in Scope::of_record(record).filter(|scope| cases.contains_key(scope)) {
            in_scope
                .entry(scope)
                .or_default()
                .push((record.time, position));
        }
    }
    for (scope, mut by_time) in in_scope {
        by_time.sort_unstable();
        for case in &cases[&scope] {
            let window = case.filter.window.clone().unwrap_or(0..i64::MAX);
            let from = |start: i64| by_time.partition_point(|(time, _)| *time < start);
            let presence = match &sent.receipts {
                None => [Presence::Certain; PARTS],
                Some(receipts) => {
                    receipts[slice as usize].map(|receipt| presence(receipt, case.exchange))
                }
            };
            // Matching is the slow part, so it is done before the lock is taken.
            let matches: Vec<Witness> = (by_time[from(window.start)..from(window.end)].iter())
                .map(|(_, position)| Witness::new(&replay, *position, &presence))
                .filter(|witness| {
                    witness.presence() != Presence::Impossible
                        && witness.meets(&case.filter.conditions)
                })
                .collect();
            if !matches.is_empty() {
                let mut check = case.check.lock();
                matches.iter().for_each(|witness| check.see(witness));
            }
        }
    }
}

fn presence(receipt: Option<Receipt>, exchange: &Exchange) -> Presence {
    match receipt {
        Some(receipt) if receipt.acked < exchange.asked => Presence::Certain,
        Some(receipt) if receipt.sent < exchange.answered => Presence::Possible,
        _ => Presence::Impossible,
    }
}
