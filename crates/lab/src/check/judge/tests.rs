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
fn counts_are_exact_once_the_snapshot_is_known() {
    let window = logs().time_ns(10) - 1..i64::MAX;
    let tally = Tally {
        signal: Signal::Logs,
        window,
        bin_seconds: None,
        by: vec![],
        only: None,
        terms: vec![],
    };
    let counted = |count: u32| {
        said(
            10.0,
            Question::Tally(tally.clone()),
            5,
            vec![count.to_string()],
        )
    };
    check(&[counted(90)], &[]);
    check(&[counted(190)], &[]);
    check(&[counted(89)], &[ExactCounts]);
    check(&[counted(191)], &[ExactCounts]);
    check(&[counted(190), saw(11.0, 6, &[logs()])], &[ExactCounts]);
    check(
        &[counted(90), saw(9.0, 4, &[logs(), unacked()])],
        &[ExactCounts],
    );
}

#[test]
fn a_tally_in_closed_form_equals_counting_record_by_record() {
    let batch = Batch {
        records: 1000,
        step_ns: 7_300_000,
        ..logs()
    };
    let window = batch.time_ns(17)..batch.time_ns(903) + 1;
    let only = Some((Label::Level, "INFO".into()));
    let tally = Tally {
        signal: Signal::Logs,
        window,
        bin_seconds: Some(1),
        by: vec![Label::Host],
        only,
        terms: vec![],
    };
    let (mut fast, mut slow) = (Default::default(), std::collections::HashMap::new());
    tally.add(&batch, &mut fast);
    for n in (17..=903).filter(|n| batch.label(Label::Level, *n) == "INFO") {
        let group = (
            batch.time_ns(n) / SECOND_NS * SECOND_NS,
            [batch.label(Label::Host, n), "", "", ""],
        );
        *slow.entry(group).or_insert(0) += 1;
    }
    assert!(slow.len() > 8);
    assert_eq!(fast, slow);
}

#[test]
fn lookups_skip_nothing() {
    let token = Question::Token { batch: 0, n: 7 };
    let seen = saw(9.0, 5, &[logs()]);
    check(
        &[said(10.0, token.clone(), 5, vec![record_line(&logs(), 7)])],
        &[],
    );
    check(
        &[seen.clone(), said(10.0, token.clone(), 5, vec![])],
        &[ExactLookups],
    );
    check(
        &[said(
            10.0,
            token.clone(),
            5,
            vec![record_line(&logs(), 7); 2],
        )],
        &[Once],
    );
    check(
        &[said(10.0, token, 5, vec![record_line(&logs(), 8)])],
        &[Intact],
    );

    let newest = Question::Newest {
        service: logs().label(Label::Service, 0).into(),
        window: ALL_TIME,
        limit: 2,
    };
    let all: Vec<_> = newest.lines(&logs()).into_iter().rev().collect();
    let page = |at: &[usize]| {
        said(
            10.0,
            newest.clone(),
            5,
            at.iter().map(|at| all[*at].clone()).collect(),
        )
    };
    check(&[page(&[0, 1])], &[]);
    for wrong in [&[0, 2][..], &[1, 2], &[1, 0], &[0]] {
        check(&[page(wrong)], &[ExactLookups]);
    }
}

#[test]
fn a_join_is_owed_once_its_span_is_there() {
    let join = |spans| Question::Join {
        spans,
        n: 0,
        trace: logs().trace(0),
        window: ALL_TIME,
    };
    let (all, seen) = (join(1).lines(&logs()), saw(9.0, 5, &[logs()]));
    check(&[said(10.0, join(1), 5, all.clone())], &[]);
    check(&[said(10.0, join(1), 5, all[1..].to_vec())], &[ExactJoins]);
    check(
        &[said(10.0, join(1), 5, [all.clone(), all].concat())],
        &[Once],
    );
    check(
        &[seen.clone(), said(10.0, join(1), 5, vec![])],
        &[ExactJoins],
    );
    let in_doubt = Event::Made {
        at: 2.0,
        batch: batch(3, Signal::Spans),
    };
    check(&[seen, in_doubt, said(10.0, join(3), 5, vec![])], &[]);
}

#[test]
fn a_wide_join_fits_some_choice_of_the_batches_in_doubt() {
    let in_doubt = batch(3, Signal::Spans);
    for kind in [
        JoinKind::Inner,
        JoinKind::Left,
        JoinKind::Semi,
        JoinKind::Anti,
    ] {
        let join = WideJoin {
            kind,
            window: ALL_TIME,
            only: (
                Signal::Spans,
                Label::Host,
                spans().label(Label::Host, 0).into(),
            ),
        };
        let line = |logs: Batch, spans: &[&Batch]| join.line(&logs, spans).unwrap();
        let gave = |lines| {
            [
                Event::Made {
                    at: 2.0,
                    batch: in_doubt,
                },
                said(10.0, Question::WideJoin(join.clone()), 5, lines),
            ]
        };
        check(&gave(vec![line(logs(), &[&spans()])]), &[]);
        check(
            &gave(vec![
                line(logs(), &[&spans(), &in_doubt]),
                line(unacked(), &[&spans(), &in_doubt]),
            ]),
            &[],
        );
        check(&gave(vec![]), &[ExactWideJoins]);
        check(&gave(vec![line(logs(), &[&spans()]); 2]), &[ExactWideJoins]);
        check(
            &gave(vec![line(
                logs(),
                &[&Batch {
                    records: 50,
                    ..spans()
                }],
            )]),
            &[ExactWideJoins],
        );
    }
}

#[test]
fn other_routes_are_held_to_the_same() {
    let flown = |batches: &[Batch]| {
        amended(saw(10.0, 5, batches), |reading, answer| {
            (reading.route, answer.snapshot) = (Route::Flight, None)
        })
    };
    check(&[flown(&[logs()])], &[]);
    check(&[flown(&[])], &[Durable, EveryRoute]);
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
fn records_may_expire_only_past_the_retention_and_then_must() {
    let old = Batch {
        start_ns: EPOCH_NS - 20 * 86_400 * SECOND_NS,
        ..batch(3, Signal::Logs)
    };
    let ending = |days: f64, batches: &[Batch]| {
        let retention = Event::Retention {
            at: 5.0,
            seconds: days * DAY_S,
        };
        [
            Event::Made {
                at: 2.0,
                batch: old,
            },
            acked(old, 2.0),
            retention,
            Event::Quiet { at: 9.0 },
            saw(10.0, 5, batches),
        ]
    };
    check(&ending(10.0, &[logs()]), &[]);
    check(&ending(21.0, &[logs()]), &[Durable]);
    check(&ending(10.0, &[logs(), old]), &[Expiry]);
}

#[test]
fn operators_get_what_they_were_promised() {
    let inventory = |data_files, bytes, restored| {
        let status = Status {
            files: 2,
            bytes: 100,
            ..Status::default()
        };
        Event::Inventory(Inventory {
            status,
            data_files,
            bytes,
            restored,
        })
    };
    check(
        &[inventory(2, 100, vec![]), inventory(3, 130, vec![20, 30])],
        &[],
    );
    check(&[inventory(2, 101, vec![30])], &[NoOrphans]);
    check(&[inventory(1, 60, vec![])], &[NoOrphans]);
    let status = Status {
        compaction_backlog: 3,
        ..Status::default()
    };
    check(
        &[Event::Inventory(Inventory {
            status,
            data_files: 0,
            bytes: 0,
            restored: vec![],
        })],
        &[Settles],
    );
    check(
        &[Event::Recovery {
            at: 9.0,
            stuck: Some("node 1".into()),
        }],
        &[Recovers],
    );
    check(
        &[Event::Exited {
            at: 9.0,
            node: 0,
            status: String::new(),
            clean: false,
            terminated: false,
        }],
        &[Recovers],
    );
    check(
        &[Event::Sampled(Sample {
            resident_bytes: vec![(10, 1001)],
            ..Sample::default()
        })],
        &[MemoryBound],
    );

    let overloaded = |acked| {
        [Event::Overloaded(Overload {
            peak: 100.0,
            offered: 500.0,
            acked,
        })]
    };
    check_in(Scenario::Overload, &overloaded(81.0), &[]);
    check_in(Scenario::Overload, &overloaded(79.0), &[OverloadRate]);

    let resumed = |kind, at| {
        vec![
            fault(kind, 10.0..11.0),
            acked(unacked(), at),
            saw(10.5, 5, &[logs()]),
        ]
    };
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 15.0),
        &[],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 15.0)[..2],
        &[Failover],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::KillLeader, 16.0),
        &[Failover],
    );
    check_in(
        Scenario::Failover,
        &resumed(FaultKind::TerminateLeader, 13.0),
        &[Handover],
    );
}

#[test]
fn memory_is_level_and_the_disk_holds_only_what_it_should() {
    let soak = |bytes_per_minute: u64| {
        let sample = |minute| Sample {
            at: minute as f64 * 60.0,
            leader: Some(0),
            resident_bytes: vec![(minute * bytes_per_minute, 0)],
            ..Sample::default()
        };
        (0..60)
            .map(sample)
            .map(Event::Sampled)
            .chain([acked(unacked(), 3600.0)])
            .collect::<Vec<_>>()
    };
    check_in(Scenario::Soak, &soak(2), &[]);
    check_in(Scenario::Soak, &soak(3), &[LevelMemory]);

    let over = |samples| {
        vec![
            Event::Sampled(Sample {
                disk_bytes: vec![(101, 100)],
                ..Sample::default()
            });
            samples
        ]
    };
    check(&over(10), &[]);
    check(&over(11), &[CacheBound]);

    let output = "Snapshot 2: 5 data files, 2 indexes and 1 rollups, with 1 summaries: 3.4 KiB.";
    let verified = |succeeded, objects| {
        [Event::Verified(Verification {
            succeeded,
            output: output.into(),
            objects,
        })]
    };
    check(&verified(true, [(6, 1), (2, 1), (1, 0), (1, 0)]), &[]);
    check(
        &verified(true, [(5, 0), (3, 0), (1, 0), (1, 0)]),
        &[Verified],
    );
    check(
        &verified(false, [(5, 0), (2, 0), (1, 0), (1, 0)]),
        &[Verified],
    );
}

#[test]
fn a_run_that_saw_no_swap_or_no_deletion_is_vacuous() {
    let passes = |files, files_deleted| {
        let sample = |snapshot, files| {
            let status = Some(Status {
                snapshot,
                files,
                ..Status::default()
            });
            Event::Sampled(Sample {
                status,
                files_deleted: Some(files_deleted),
                ..Sample::default()
            })
        };
        let events = [
            sample(1, 10),
            sample(2, files),
            Event::Quiet { at: 9.0 },
            saw(10.0, 5, &[logs()]),
        ];
        judge(&history(Scenario::Mixed, &events)).unwrap().passed()
    };
    assert_eq!(
        [passes(3, 7), passes(11, 7), passes(3, 0)],
        [true, false, false]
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
fn a_mistaken_retention_hides_records_only_while_it_lasts() {
    let old = Batch {
        start_ns: EPOCH_NS - 86_400 * SECOND_NS,
        ..batch(3, Signal::Logs)
    };
    let found = |at, batches: &[Batch]| {
        [
            Event::Made {
                at: 2.0,
                batch: old,
            },
            acked(old, 2.0),
            Event::MistakenRetention {
                during: 5.0..9.0,
                seconds: 3600.0,
            },
            saw(at, 5, batches),
        ]
    };
    check(&found(7.0, &[logs()]), &[]);
    check(&found(7.0, &[]), &[Durable]);
    check(&found(9.1, &[logs(), old]), &[]);
    check(&found(9.1, &[logs()]), &[Durable]);
}

#[test]
fn an_unsafe_store_acks_nothing_and_says_why() {
    let late = batch(3, Signal::Logs);
    let ignored = |outcome| {
        let refusal = Outcome::Refused("it does not honour conditional PUTs".into());
        [
            fault(FaultKind::IgnoredConditions, 10.0..33.0),
            Event::Made {
                at: 25.0,
                batch: late,
            },
            wrote(late, 25.0, refusal),
            wrote(late, 26.0, outcome),
        ]
    };
    let ack = Outcome::Acked {
        rejected: 0,
        reason: String::new(),
    };
    check(&ignored(Outcome::Silence(String::new())), &[]);
    check(&ignored(ack.clone()), &[StopsWhenUnsafe]);
    check(&ignored(ack)[..2], &[StopsWhenUnsafe]);

    let verified = |exit_code, output: &str| {
        [Event::Diagnosed {
            during: 10.0..30.0,
            exit_code: Some(exit_code),
            output: output.into(),
        }]
    };
    check(
        &verified(1, "catalog/ is older than the rest of the store"),
        &[],
    );
    check(&verified(0, "No damage"), &[StopsWhenUnsafe]);
}

#[test]
fn words_are_counted_as_whole_tokens_between_the_bounds_that_the_answer_names() {
    let worded = Batch {
        has_endings: true,
        ..batch(3, Signal::Logs)
    };
    let timeouts = (0..worded.records)
        .filter(|n| {
            ["Timeout ", "_timeout "]
                .iter()
                .any(|word| worded.body(*n).contains(word))
        })
        .count();
    assert!((1..100).contains(&timeouts));
    let counted = |is_negated, seconds: std::ops::Range<i64>, count: usize| {
        let tally = Tally {
            signal: Signal::Logs,
            window: EPOCH_NS + 4 * SECOND_NS..EPOCH_NS + 5 * SECOND_NS,
            bin_seconds: None,
            by: vec![],
            only: None,
            terms: vec![Term {
                test: Test::Tokens("timeout".into()),
                is_negated,
            }],
        };
        let answer = amended(
            said(10.0, Question::Tally(tally), 5, vec![count.to_string()]),
            |reading, answer| {
                reading.route = Route::Rounded;
                answer.window =
                    Some(EPOCH_NS + seconds.start * SECOND_NS..EPOCH_NS + seconds.end * SECOND_NS);
            },
        );
        [
            Event::Made {
                at: 2.0,
                batch: worded,
            },
            acked(worded, 2.0),
            answer,
            saw(11.0, 5, &[logs(), worded]),
        ]
    };
    check(&counted(false, 0..10, timeouts), &[]);
    check(&counted(true, 0..10, 200 - timeouts), &[]);
    check(
        &counted(false, 0..10, timeouts + 1),
        &[ExactCounts, EveryRoute],
    );
    check(
        &counted(true, 0..10, 199 - timeouts),
        &[ExactCounts, EveryRoute],
    );
    check(&counted(false, 0..20, timeouts), &[EveryRoute, RoundBounds]);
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
