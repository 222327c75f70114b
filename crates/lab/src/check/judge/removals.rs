//! Purges and rules remove all that they should, for good, and nothing else.

use std::collections::{BTreeMap, HashMap};

use super::facts::CLOCK_SLACK_S;
use super::findings::Findings;
use crate::check::history::{Event, Moment};
use crate::check::promise::Promise;
use crate::check::trial::{Count, RULE_S, Removal};

/// Expiry waits while no node leads, and a snapshot is some seconds old when it is read.
const EXPIRY_DELAY_S_MAX: f64 = 60.0;

/// Returns whether the run tried removals and saw none of some kind.
pub fn check(events: &[Event], epoch_ns: i64, findings: &mut Findings) -> bool {
    let (mut trials, mut asked, mut done, mut counts) =
        (HashMap::new(), HashMap::new(), HashMap::new(), Vec::new());
    for event in events {
        let Event::Removal(removal) = event else {
            continue;
        };
        match removal {
            Removal::Stored { trial, .. } => drop(trials.insert(trial.id, trial)),
            Removal::Asked { at, purge_of } => drop(asked.insert(*purge_of, *at)),
            Removal::Done { at, purge_of } => drop(done.insert(*purge_of, *at)),
            Removal::Counted(count) => counts.push(count),
            Removal::Ended(states) => {
                for state in states {
                    findings.expect(Promise::Erased, state == "erased", || {
                        format!("a purge stayed {state}")
                    });
                }
            }
        }
    }
    let when = |moments: &HashMap<_, Moment>, purge_of| {
        moments.get(&purge_of).copied().unwrap_or(f64::MAX)
    };
    // A stale snapshot may be from before the trial.
    for count in counts.iter().filter(|it| !it.stale) {
        let (trial, [kept, purged, expiring]) = (trials[&count.trial], count.records);
        let (all, during, evidence) = (trial.records_each, &count.during, || {
            format!("{trial:?}\n{count:?}")
        });
        let expiry = (trial.time_ns - epoch_ns) as f64 / 1e9 + RULE_S;
        let may_be_purged = during.end > when(&asked, Some(trial.id));
        let may_have_expired = during.end > when(&asked, None).max(expiry - CLOCK_SLACK_S);
        let is_whole = kept >= all
            && (purged >= all || may_be_purged)
            && (expiring >= all || may_have_expired);
        findings.expect(Promise::RemovesNoOther, is_whole, evidence);
        findings.expect(
            Promise::Once,
            count.records.iter().all(|it| *it <= all),
            evidence,
        );
        if during.start > when(&done, Some(trial.id)) {
            findings.expect(Promise::Purged, purged == 0, evidence);
        }
        if during.start > when(&done, None).max(expiry + EXPIRY_DELAY_S_MAX) {
            findings.expect(Promise::ExpiryByRule, expiring == 0, evidence);
        }
    }
    check_snapshots(&counts, findings);
    let tested = [Promise::Purged, Promise::Erased, Promise::ExpiryByRule];
    !asked.is_empty() && !tested.iter().all(|it| findings.0.contains_key(it))
}

/// Every way of counting gives the same at one snapshot, even in the middle of a purge.
fn check_snapshots(counts: &[&Count], findings: &mut Findings) {
    let mut firsts = BTreeMap::new();
    for count in counts {
        let first = firsts.entry((count.trial, count.snapshot)).or_insert(count);
        findings.expect(Promise::OneSnapshot, first.records == count.records, || {
            format!("{first:?}\n{count:?}")
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::trial::Trial;

    /// Of a trial of ten records each, which is purged from 10 s to 20 s and expires at 100 s.
    fn broken_by(counts: &[(Moment, [u64; 3])]) -> Vec<Promise> {
        let trial = Trial {
            id: 1,
            time_ns: ((100.0 - RULE_S) * 1e9) as i64,
            records_each: 10,
        };
        let mut history = vec![
            Removal::Stored { at: 0.0, trial },
            Removal::Asked {
                at: 1.0,
                purge_of: None,
            },
            Removal::Done {
                at: 2.0,
                purge_of: None,
            },
            Removal::Asked {
                at: 10.0,
                purge_of: Some(1),
            },
            Removal::Done {
                at: 20.0,
                purge_of: Some(1),
            },
        ];
        history.extend(counts.iter().map(|&(at, records)| {
            Removal::Counted(Count {
                trial: 1,
                sql: String::new(),
                node: 0,
                during: at..at + 1.0,
                snapshot: at as u64,
                stale: false,
                records,
            })
        }));
        let mut findings = Findings::default();
        check(
            &Vec::from_iter(history.into_iter().map(Event::Removal)),
            0,
            &mut findings,
        );
        findings.broken()
    }

    #[test]
    fn each_wrong_count_breaks_its_promise() {
        let right = [
            (5.0, [10, 10, 10]),
            (15.0, [10, 4, 10]),
            (25.0, [10, 0, 10]),
            (200.0, [10, 0, 0]),
        ];
        assert_eq!(broken_by(&right), []);
        for (count, promise) in [
            ((5.0, [10, 9, 10]), Promise::RemovesNoOther),
            ((25.0, [9, 0, 10]), Promise::RemovesNoOther),
            ((25.0, [10, 0, 0]), Promise::RemovesNoOther),
            ((25.0, [11, 0, 10]), Promise::Once),
            ((25.0, [10, 1, 10]), Promise::Purged),
            ((200.0, [10, 0, 1]), Promise::ExpiryByRule),
        ] {
            assert_eq!(broken_by(&[count]), [promise]);
        }
        assert_eq!(
            broken_by(&[right[1], (15.0, [10, 10, 10])]),
            [Promise::OneSnapshot]
        );
    }
}
