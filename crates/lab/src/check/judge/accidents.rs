//! What is promised of accidents, beyond that every other promise holds through them.

use std::ops::Range;

use super::facts::{Facts, is_stored};
use super::findings::Findings;
use crate::check::history::{Event, Moment, Outcome};
use crate::check::plan::FaultKind;
use crate::check::promise::Promise;

/// From the start of the fault: the 3 s before it takes effect, and two of the leader's probes,
/// which are 5 s apart.
const PROBED_S: f64 = 13.0;

pub fn check(events: &[Event], facts: &Facts, findings: &mut Findings) {
    for fault in facts
        .faults
        .iter()
        .filter(|fault| fault.kind == FaultKind::IgnoredConditions)
    {
        // The fault is recorded as over a moment after the bucket behaves again.
        let during = fault.during.start + PROBED_S..fault.during.end - 0.1;
        expect_no_acks(facts, &during, findings);
        let mut attempts = facts.batches.values().flat_map(|life| &life.attempts);
        let is_named = attempts.any(|attempt| {
            fault.during.contains(&attempt.during.end)
                && matches!(&attempt.outcome, Outcome::Refused(why) if why.contains("does not honour conditional PUTs"))
        });
        findings.expect(Promise::StopsWhenUnsafe, is_named, || {
            format!("no refusal named the cause of {fault:.1?}")
        });
    }
    for event in events {
        if let Event::Diagnosed {
            during,
            exit_code,
            output,
        } = event
        {
            expect_no_acks(facts, during, findings);
            let is_named = *exit_code == Some(1)
                && output.contains("catalog/ is older than the rest of the store");
            findings.expect(Promise::StopsWhenUnsafe, is_named, || {
                format!("{event:.1?}")
            });
        }
    }
}

fn expect_no_acks(facts: &Facts, during: &Range<Moment>, findings: &mut Findings) {
    for life in facts
        .batches
        .values()
        .filter(|life| during.contains(&life.made))
    {
        for attempt in life
            .attempts
            .iter()
            .filter(|attempt| attempt.during.end < during.end)
        {
            findings.expect(
                Promise::StopsWhenUnsafe,
                !is_stored(attempt, life.batch),
                || format!("{attempt:.3?} within {during:.3?}"),
            );
        }
    }
}
