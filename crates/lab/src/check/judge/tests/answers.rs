//! Counts, look-ups and joins.

use super::*;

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
