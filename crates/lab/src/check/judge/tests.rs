//! Histories made by hand: an honest one passes, and each way of going wrong is caught as what it
//! is.

use serde_json::{Value, json};

use super::judge;
use crate::check::batch::{ALL_TIME, Batch, Identity, Label, SECOND_NS, Signal, TICK_NS};
use crate::check::caller::Caller;
use crate::check::history::*;
use crate::check::plan::{FaultKind, Scenario};
use crate::check::promise::Promise::{self, *};
use crate::check::question::{Question, Search, Tally, record_line};
use crate::check::route::Route;
use crate::check::term::{Term, Test};
use crate::check::wide_join::{JoinKind, WideJoin};

mod answers;
mod operations;
mod shipments;

const EPOCH_NS: i64 = 1_800_000_000 * SECOND_NS;
const DAY_S: f64 = 86_400.0;

fn batch(id: u32, signal: Signal) -> Batch {
    let (identity, start_ns) = (Identity::Bytes, EPOCH_NS + i64::from(id) * (SECOND_NS + 1));
    Batch {
        id,
        signal,
        identity,
        json: false,
        records: 100,
        unstorable: 0,
        start_ns,
        step_ns: TICK_NS,
        has_endings: false,
        has_one_resource: false,
    }
}

fn logs() -> Batch {
    batch(0, Signal::Logs)
}

fn spans() -> Batch {
    batch(1, Signal::Spans)
}

/// Sent, but its ack never came.
fn unacked() -> Batch {
    batch(2, Signal::Logs)
}

fn wrote(batch: Batch, at: f64, outcome: Outcome) -> Event {
    Event::Wrote(Attempt {
        batch: batch.id,
        node: 0,
        transport: Transport::Http,
        during: at..at + 0.5,
        outcome,
        is_piece: false,
    })
}

fn acked(batch: Batch, at: f64) -> Event {
    wrote(
        batch,
        at,
        Outcome::Acked {
            rejected: 0,
            reason: String::new(),
        },
    )
}

fn fault(kind: FaultKind, during: std::ops::Range<f64>) -> Event {
    Event::Fault(Fault {
        kind,
        alone: true,
        during,
        detail: String::new(),
    })
}

fn census() -> Question {
    Question::Census {
        signal: Signal::Logs,
        windows: vec![ALL_TIME],
        has_endings: false,
    }
}

fn lines(question: &Question, batches: &[Batch]) -> Vec<String> {
    batches
        .iter()
        .flat_map(|batch| question.lines(batch))
        .collect()
}

fn reading(at: f64, question: Question, snapshot: u64, lines: Vec<String>) -> Reading {
    let reply = Reply::Answer(Answer {
        snapshot: Some(snapshot),
        lines,
        ..Answer::default()
    });
    Reading {
        question,
        route: Route::Usual,
        node: 0,
        pinned: None,
        allow_partial: false,
        during: at..at + 0.1,
        reply,
    }
}

fn said(at: f64, question: Question, snapshot: u64, lines: Vec<String>) -> Event {
    Event::Asked(reading(at, question, snapshot, lines))
}

fn saw(at: f64, snapshot: u64, batches: &[Batch]) -> Event {
    said(at, census(), snapshot, lines(&census(), batches))
}

fn amended(event: Event, amend: impl FnOnce(&mut Reading, &mut Answer)) -> Event {
    let Event::Asked(mut reading) = event else {
        panic!("not a reading")
    };
    let mut answer = reading.answer().unwrap().clone();
    amend(&mut reading, &mut answer);
    Event::Asked(Reading {
        reply: Reply::Answer(answer),
        ..reading
    })
}

fn failed(at: f64, pinned: Option<u64>, status: u16, error: &str) -> Event {
    let reply = Reply::Failure {
        status,
        error: error.into(),
        retryable: Some(true),
    };
    Event::Asked(Reading {
        reply,
        pinned,
        ..reading(at, census(), 0, vec![])
    })
}

fn history(scenario: Scenario, more: &[Event]) -> Vec<Event> {
    let settings = Settings {
        seed: 0,
        scenario,
        epoch_ns: EPOCH_NS,
        retention_s: 30.0 * DAY_S,
        snapshot_lifetime_s: 6.0,
        stale_limit_s: 4.0,
        memory_bytes: 1000,
        record_only: false,
        has_tenants: false,
    };
    let mut events = vec![
        Event::Began(settings),
        fault(FaultKind::StoreErrors, 1.0..2.0),
    ];
    events.extend([logs(), spans(), unacked()].map(|batch| Event::Made { at: 1.0, batch }));
    events.extend([
        acked(logs(), 1.0),
        acked(spans(), 1.0),
        wrote(unacked(), 1.0, Outcome::Silence(String::new())),
    ]);
    [events, more.to_vec()].concat()
}

#[track_caller]
fn check_in(scenario: Scenario, events: &[Event], broken: &[Promise]) {
    let verdict = judge(&history(scenario, events)).unwrap();
    assert_eq!(verdict.findings.broken(), broken, "{verdict}");
}

#[track_caller]
fn check(events: &[Event], broken: &[Promise]) {
    check_in(Scenario::Mixed, events, broken);
}

#[test]
fn acked_records_are_there_once_whole_and_intact() {
    check(
        &[saw(10.0, 5, &[logs()]), saw(11.0, 6, &[logs(), unacked()])],
        &[],
    );
    check(&[saw(10.0, 5, &[])], &[Durable]);
    check(&[saw(10.0, 5, &[logs()]), saw(11.0, 6, &[])], &[Durable]);
    check(
        &[saw(
            10.0,
            5,
            &[Batch {
                records: 200,
                ..logs()
            }],
        )],
        &[Once],
    );
    check(
        &[saw(
            10.0,
            5,
            &[
                logs(),
                Batch {
                    records: 99,
                    ..unacked()
                },
            ],
        )],
        &[Whole],
    );
    check(
        &[saw(
            10.0,
            5,
            &[Batch {
                step_ns: 7,
                ..logs()
            }],
        )],
        &[Intact],
    );
    check(
        &[saw(10.0, 5, &[logs(), batch(9, Signal::Logs)])],
        &[Intact],
    );
    check(&[saw(0.1, 5, &[logs()])], &[Intact]);
}

#[test]
fn only_a_stale_answer_may_be_behind_and_only_so_far() {
    let stale = |at| amended(saw(at, 4, &[]), |_, answer| answer.stale = true);
    check(
        &[saw(1.2, 4, &[]), stale(5.0), saw(20.0, 5, &[logs()])],
        &[],
    );
    check(&[saw(1.6, 4, &[]), saw(20.0, 5, &[logs()])], &[Fresh]);
    check(&[stale(6.0), saw(20.0, 5, &[logs()])], &[StaleBound]);
}

#[test]
fn snapshots_hold_still() {
    check(
        &[saw(10.0, 5, &[logs(), unacked()]), saw(11.0, 6, &[logs()])],
        &[OneSnapshot],
    );
    check(
        &[saw(10.0, 5, &[logs()]), saw(11.0, 5, &[logs(), unacked()])],
        &[OneSnapshot, Repeatable],
    );
    check(
        &[amended(saw(10.0, 6, &[logs()]), |reading, _| {
            reading.pinned = Some(5)
        })],
        &[SnapshotLifetime],
    );
    check(
        &[
            saw(10.0, 5, &[logs()]),
            failed(15.0, Some(5), 410, "expired"),
        ],
        &[SnapshotLifetime],
    );
    check(
        &[
            saw(10.0, 5, &[logs()]),
            failed(17.0, Some(5), 410, "expired"),
        ],
        &[],
    );
}

#[test]
fn tenants_and_strangers_are_kept_out() {
    let theirs = |event| Event::Neighbour(Box::new(event));
    let copied = |seen: &[Batch]| {
        [
            Event::Made {
                at: 2.0,
                batch: logs(),
            },
            acked(logs(), 2.0),
            saw(10.0, 5, seen),
        ]
        .map(theirs)
    };
    check(&copied(&[logs()]), &[]);
    check(&copied(&[]), &[Durable, Isolated]);
    check(&copied(&[logs(), unacked()]), &[Intact, Isolated]);

    let got = |caller, status, body| {
        [Event::Knocked(Knock {
            at: 9.0,
            caller,
            node: 0,
            call: String::new(),
            status,
            body,
        })]
    };
    check(
        &got(
            Caller::Newcomer,
            200,
            json!({ "rows": [[0]], "stats": { "files_total": 0 } }),
        ),
        &[],
    );
    check(
        &got(Caller::Newcomer, 200, json!({ "rows": [[1]] })),
        &[Isolated],
    );
    check(
        &got(
            Caller::Newcomer,
            200,
            json!({ "rows": [], "stats": { "files_total": 3 } }),
        ),
        &[Isolated],
    );
    check(&got(Caller::Newcomer, 401, Value::Null), &[Isolated]);
    check(&got(Caller::Forger, 401, Value::Null), &[]);
    check(&got(Caller::Reader, 200, Value::Null), &[KeysHold]);
    check(&got(Caller::Owner, 200, Value::Null), &[Rejections]);
}

#[test]
fn pages_neither_skip_nor_repeat() {
    let pages = Question::Pages {
        service: logs().label(Label::Service, 0).into(),
        window: ALL_TIME,
        limit: 3,
    };
    let all: Vec<_> = pages.lines(&logs()).into_iter().rev().collect();
    let read = |at: &[usize]| {
        said(
            10.0,
            pages.clone(),
            5,
            at.iter().map(|at| all[*at].clone()).collect(),
        )
    };
    check(&[read(&[0, 1, 2])], &[]);
    check(&[read(&[0, 1, 3])], &[ExactPages]);
    check(&[read(&[0, 1])], &[ExactPages]);
    check(&[read(&[0, 1, 1])], &[Once]);
}

#[test]
fn the_tail_neither_skips_nor_repeats() {
    let (tail, later) = (Question::Tail { after: 5 }, batch(4, Signal::Logs));
    let gave = |lines| {
        let (start, end) = (
            saw(10.0, 5, &[logs()]),
            saw(14.0, 7, &[logs(), unacked(), later]),
        );
        [
            start,
            Event::Made {
                at: 11.0,
                batch: later,
            },
            acked(later, 11.0),
            said(13.0, tail.clone(), 7, lines),
            end,
        ]
    };
    check(&gave(lines(&tail, &[later, unacked()])), &[]);
    check(&gave(lines(&tail, &[unacked()])), &[ExactTail]);
    check(&gave(lines(&tail, &[later])), &[ExactTail]);
    check(
        &gave(lines(&tail, &[later, unacked()])[1..].to_vec()),
        &[ExactTail],
    );
    check(
        &gave(lines(&tail, &[logs(), later, unacked()])),
        &[ExactTail],
    );
    check(&gave(lines(&tail, &[later, later, unacked()])), &[Once]);
}

#[test]
fn traces_come_whole_and_newest_first() {
    let trace = |n| Question::Trace(spans().trace(n));
    let whole = |n| trace(n).lines(&spans());
    check(&[said(10.0, trace(0), 5, whole(0))], &[]);
    check(
        &[said(10.0, trace(0), 5, whole(0)[1..].to_vec())],
        &[WholeTraces],
    );

    let service = spans().label(Label::Service, 99).into();
    let search = Question::Search(Search {
        service,
        errors_only: false,
        window: 0..2 * EPOCH_NS,
        limit: 1,
    });
    check(&[said(10.0, search.clone(), 5, whole(99))], &[]);
    check(
        &[
            said(10.0, search, 5, whole(3)),
            said(9.0, trace(0), 5, whole(0)),
        ],
        &[WholeTraces],
    );
}

#[test]
fn repeats_are_kept_unless_they_are_retries() {
    let copies = |identity, count: u32| {
        let batch = Batch {
            identity,
            records: 5,
            ..batch(3, Signal::Logs)
        };
        let answer = said(10.0, Question::Loose, 5, vec![format!("3|{count}")]);
        [
            Event::Made { at: 2.0, batch },
            acked(batch, 2.0),
            acked(batch, 3.0),
            answer,
        ]
    };
    check(&copies(Identity::TimelessUnkeyed, 10), &[]);
    check(&copies(Identity::TimelessUnkeyed, 5), &[Distinct]);
    check(&copies(Identity::KeyPerAttempt, 15), &[Once]);
    check(&copies(Identity::TimelessKeyed, 5), &[]);
    check(&copies(Identity::TimelessKeyed, 10), &[Once]);
    check(&copies(Identity::TimelessKeyed, 1), &[Distinct]);
}

#[test]
fn failures_are_honest() {
    let partial = |allowed, batches: &[Batch]| {
        amended(saw(10.0, 5, batches), |reading, answer| {
            (reading.allow_partial, answer.partial) = (allowed, true)
        })
    };
    check(&[partial(true, &[])], &[]);
    check(&[partial(false, &[])], &[PartialOnRequest]);
    check(
        &[partial(
            true,
            &[Batch {
                records: 101,
                ..logs()
            }],
        )],
        &[Once],
    );
    check(
        &[wrote(logs(), 3.0, Outcome::Dropped("500".into()))],
        &[RetryableRefusal],
    );
    check(
        &[wrote(
            unacked(),
            3.0,
            Outcome::Acked {
                rejected: 100,
                reason: "too old".into(),
            },
        )],
        &[Rejections],
    );
    check(&[failed(10.0, None, 503, "outage")], &[]);
    check(&[failed(0.1, None, 503, "outage")], &[QueryStatus]);
    check(&[failed(10.0, None, 500, "oops")], &[QueryStatus]);
    check(
        &[failed(10.0, None, 503, "x is missing")],
        &[FilesOutliveReaders],
    );
    check(
        &[
            failed(10.0, None, 503, "x is missing"),
            fault(FaultKind::LostFile, 9.0..12.0),
        ],
        &[],
    );
    let blamed = |error: &str| Event::Unanswered {
        at: 10.0,
        error: error.into(),
        damaged: Some("f17".into()),
    };
    check(&[blamed("data/f17 is damaged")], &[]);
    check(&[blamed("something is damaged")], &[DamageNamed]);
}

#[test]
fn only_flight_may_fail_for_a_disputed_expiry_and_only_while_the_buckets_clock_is_wrong() {
    let refused = |route| {
        let error = "InvalidArgument: the clocks of the leader and the bucket disagree on which \
                     records have expired, so this answer may lack some";
        let Event::Asked(reading) = failed(10.0, None, 500, error) else {
            unreachable!()
        };
        Event::Asked(Reading { route, ..reading })
    };
    let clock = |during| fault(FaultKind::BucketClock, during);
    check(&[refused(Route::Flight), clock(9.0..12.0)], &[]);
    check(&[refused(Route::Flight), clock(5.0..8.0)], &[QueryStatus]);
    check(&[refused(Route::Usual), clock(9.0..12.0)], &[QueryStatus]);
}

#[test]
fn lateness_is_neither_an_outage_nor_a_partial_answer() {
    use FaultKind::{ClockWeeks, KillNode, LostFile, Overload, PauseLeader, StoreHangs};
    let partial = amended(saw(50.0, 5, &[]), |reading, answer| {
        (reading.allow_partial, answer.partial) = (true, true)
    });
    check(&[partial.clone(), fault(StoreHangs, 30.0..36.0)], &[]);
    check(
        &[partial.clone(), fault(StoreHangs, 30.0..34.0)],
        &[HonestCause],
    );
    check(
        &[partial.clone(), fault(ClockWeeks, 45.0..55.0)],
        &[HonestCause],
    );
    check(
        &[
            partial.clone(),
            fault(ClockWeeks, 45.0..55.0),
            failed(49.0, None, 503, "RequestTimeTooSkewed"),
        ],
        &[],
    );
    check(&[partial, fault(Overload, 45.0..55.0)], &[HonestCause]);

    let refused = |kind, last_fresh| {
        [
            saw(last_fresh, 5, &[logs()]),
            fault(kind, last_fresh + 1.0..55.0),
            failed(50.0, None, 503, "no leader"),
        ]
    };
    check(&refused(PauseLeader, 35.0), &[]);
    check(&refused(PauseLeader, 40.0), &[HonestCause]);
    check(&refused(KillNode, 40.0), &[]);

    let Event::Asked(lost) = failed(50.0, None, 503, "x is missing") else {
        unreachable!()
    };
    check(
        &[
            Event::Asked(Reading {
                allow_partial: true,
                ..lost
            }),
            fault(LostFile, 45.0..55.0),
        ],
        &[HonestCause],
    );
}

#[test]
fn pieces_are_stored_once_and_are_whole_after_the_last_ack() {
    let whole = Batch {
        identity: Identity::Pieces,
        ..batch(3, Signal::Logs)
    };
    let Event::Wrote(first) = acked(whole, 2.0) else {
        unreachable!()
    };
    let found = |at, records| {
        [
            Event::Made {
                at: 2.0,
                batch: whole,
            },
            Event::Wrote(Attempt {
                is_piece: true,
                ..first.clone()
            }),
            acked(whole, 8.0),
            saw(at, 5, &[logs(), Batch { records, ..whole }]),
        ]
    };
    check(&found(5.0, 40), &[]);
    check(&found(5.0, 102), &[Once]);
    check(&found(10.0, 100), &[]);
    check(&found(10.0, 98), &[Whole]);
    check(&found(10.0, 102), &[Once]);
}

#[test]
fn only_repeats_that_chance_could_explain_may_be_rejected_as_equal() {
    let equal = |batch, at, rejected| {
        let reason = format!(
            "records not stored: {rejected} taken for retries since an equal record is stored \
             (a log.record.uid would tell them apart)"
        );
        wrote(batch, at, Outcome::Acked { rejected, reason })
    };
    let new = |identity, records| Batch {
        identity,
        records,
        ..batch(7, Signal::Logs)
    };
    let check_retry = |batch: Batch, rejected, broken: &[Promise]| {
        let made = Event::Made { at: 20.0, batch };
        check(
            &[made, acked(batch, 21.0), equal(batch, 22.0, rejected)],
            broken,
        );
    };
    check_retry(new(Identity::Bytes, 2), 2, &[]);
    check_retry(new(Identity::Bytes, 2), 3, &[Rejections]);
    check_retry(new(Identity::Bytes, 13), 1, &[Rejections]);
    check_retry(new(Identity::Key, 2), 2, &[Rejections]);
    check_retry(new(Identity::Milliseconds, 2), 2, &[Rejections]);
    check_retry(new(Identity::SixteenTimes, 192), 192, &[]);
    check_retry(new(Identity::SixteenTimes, 192), 0, &[Rejections]);
    let batch = new(Identity::Bytes, 2);
    check(
        &[Event::Made { at: 20.0, batch }, equal(batch, 21.0, 2)],
        &[Rejections],
    );
}

#[test]
fn a_request_of_several_batches_may_be_told_only_of_those_that_have_expired() {
    let fresh = batch(7, Signal::Logs);
    let expired = Batch {
        start_ns: EPOCH_NS / 2,
        ..batch(8, Signal::Logs)
    };
    for (rejected, broken) in [(100, &[][..]), (101, &[Rejections])] {
        let send = |batch| {
            let reason = "too old".into();
            [
                Event::Made { at: 20.0, batch },
                wrote(batch, 21.0, Outcome::Acked { rejected, reason }),
            ]
        };
        check([fresh, expired].map(send).as_flattened(), broken);
    }
}

#[test]
fn an_upgrade_is_no_excuse_for_refusing_a_cursor() {
    let upgrade = || {
        Event::Fault(Fault {
            kind: FaultKind::RollingRestart,
            alone: false,
            during: 10.0..12.0,
            detail: "the upgrade of node 0".into(),
        })
    };
    let refused = |at| failed(at, Some(1), 400, "this is not a cursor");
    check(&[upgrade(), refused(13.0)], &[QueryStatus]);
    check(&[upgrade(), refused(9.0)], &[QueryStatus]);
    check(&[upgrade(), refused(43.0)], &[QueryStatus]);
    check(
        &[upgrade(), failed(13.0, Some(1), 400, "oops")],
        &[QueryStatus],
    );
}
