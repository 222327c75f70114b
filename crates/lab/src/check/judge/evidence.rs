//! What a finding says of its circumstances.

use std::ops::Range;

use super::facts::Facts;
use crate::check::history::{Moment, Reading, Reply};

/// Enough about a reading to find it in the nodes' logs and to ask it again.
pub fn describe(facts: &Facts, reading: &Reading) -> String {
    let Reading {
        question,
        route,
        node,
        pinned,
        during,
        reply,
        ..
    } = reading;
    let call = route.call(question).to_string();
    let reply = match reply {
        Reply::Answer(a) => format!(
            "snapshot {:?}, stale {}, partial {}",
            a.snapshot, a.stale, a.partial
        ),
        failure => format!("{failure:?}"),
    };
    let time = chrono::DateTime::from_timestamp_nanos(
        facts.settings.epoch_ns + (during.start * 1e9) as i64,
    )
    .time();
    format!(
        "node {node} at {during:.3?} ({time}), pinned {pinned:?}: {reply}\n{call:.700}{}",
        faults_near(facts, during)
    )
}

pub fn faults_at(facts: &Facts, at: Moment) -> String {
    faults_near(facts, &(at..at))
}

pub fn faults_near(facts: &Facts, during: &Range<Moment>) -> String {
    let near = facts
        .faults
        .iter()
        .filter(|f| f.during.start < during.end && during.start < f.during.end + 10.0);
    near.map(|fault| {
        format!(
            "\nnear {:?} at {:.1?}: {}",
            fault.kind, fault.during, fault.detail
        )
    })
    .collect()
}
