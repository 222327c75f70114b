//! Inputs, panels, limited keys, backups, alerts and saved things.

use super::*;
use crate::check::judge::findings::Findings;
use crate::check::judge::{Facts, alerts, shipments};
use crate::check::shipment::*;

/// Shipments of ten logs, a second apart. The first is acked, the second in doubt, the third purged from
/// 10 s to 20 s, and the fourth forbidden.
fn broken_by(more: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    let made = (0..4).map(|id| Shipping::Made {
        at: 0.0,
        shipment: Shipment {
            id,
            input: Input::Lines,
            start_ns: EPOCH_NS + i64::from(id),
            step_ns: SECOND_NS,
            records: 10,
            is_forbidden: id == 3,
        },
    });
    let purge = [
        Shipping::Purging { at: 10.0, id: 2 },
        Shipping::Purged { at: 20.0, id: 2 },
    ];
    let mut events = vec![history(Scenario::Mixed, &[]).swap_remove(0)];
    events.extend(made.chain(purge).map(Event::Shipping));
    events.extend([tried(0, ack()), tried(2, ack())].into_iter().chain(more));
    let (facts, mut findings) = (Facts::gather(events.iter()).unwrap(), Findings::default());
    shipments::check(&events, facts.settings, &mut findings);
    alerts::check(&events, &facts, &mut findings);
    findings.broken()
}

fn ack() -> Outcome {
    Outcome::Acked {
        rejected: 0,
        reason: String::new(),
    }
}

fn tried(id: u32, outcome: Outcome) -> Event {
    Event::Shipping(Shipping::Tried {
        at: 1.0,
        id,
        outcome,
    })
}

fn origin(at: Moment) -> Origin {
    Origin {
        node: 0,
        during: at..at + 1.0,
        snapshot: at as u64,
        stale: false,
    }
}

fn hosts(counts: &[(u32, u64)]) -> Census {
    (counts.iter().map(|(id, count)| (format!("h{id}"), *count))).collect()
}

fn counted(at: Moment, counts: &[(u32, u64)]) -> Event {
    Event::Shipping(Shipping::Counted(origin(at), hosts(counts)))
}

/// At 30 s, of each shipment's first three logs.
fn shown(view: View, lines: &[(Group, u64)], change: fn(&mut Showing)) -> Event {
    let window = EPOCH_NS..EPOCH_NS + 3 * SECOND_NS;
    let panel = Panel {
        filter: 0,
        of_spans: false,
        view,
        bounds: Bounds::Between(window.clone()),
        round: false,
        is_limited: false,
    };
    let mut showing = Showing {
        panel,
        window,
        lines: lines.to_vec(),
    };
    change(&mut showing);
    Event::Shipping(Shipping::Shown(origin(30.0), showing))
}

#[test]
fn a_census_must_have_each_shipment_whole_and_once() {
    assert_eq!(broken_by([counted(15.0, &[(0, 10), (2, 4)])]), []);
    assert_eq!(broken_by([counted(30.0, &[(0, 10), (1, 10)])]), []);
    let wrong: [&[_]; 6] = [
        &[],
        &[(0, 20)],
        &[(0, 10), (1, 5)],
        &[(0, 10), (2, 10)],
        &[(0, 10), (3, 10)],
        &[(0, 10), (9, 10)],
    ];
    for counts in wrong {
        assert_eq!(
            broken_by([counted(30.0, counts)]),
            [EveryInput],
            "{counts:?}"
        );
    }
    let unlike = [
        counted(30.0, &[(0, 10)]),
        counted(30.0, &[(0, 10), (1, 10)]),
    ];
    assert_eq!(broken_by(unlike), [Repeatable]);
}

#[test]
fn a_forbidden_record_fails_alone_and_is_counted() {
    let dropped = || Outcome::Dropped("403 not yours".into());
    let counts_six = || Outcome::Acked {
        rejected: 6,
        reason: String::new(),
    };
    let stored = |count| {
        [
            tried(3, counts_six()),
            counted(30.0, &[(0, 10), (3, count)]),
        ]
    };
    assert_eq!(broken_by(stored(4)), []);
    for wrong in [3, 5, 10] {
        assert_eq!(broken_by(stored(wrong)), [EveryInput]);
    }
    assert_eq!(
        broken_by([tried(3, counts_six()), counted(30.0, &[(0, 10)])]),
        [EveryInput]
    );
    for wrong in [dropped(), ack()] {
        assert_eq!(broken_by([tried(3, wrong)]), [SomeServices]);
    }
    for wrong in [dropped(), counts_six()] {
        assert_eq!(broken_by([tried(1, wrong)]), [RetryableRefusal]);
    }
}

#[test]
fn a_panel_must_count_what_its_snapshot_holds_and_its_key_reaches() {
    let each = |count, change| {
        let lines = ["pay-0", "pay-1", "cart-0"].map(|it| (Group::Named(it.into()), count));
        shown(View::CountByService, &lines, change)
    };
    assert_eq!(broken_by([each(1, |_| {}), each(2, |_| {})]), []);
    for wrong in [
        each(0, |_| {}),
        each(3, |_| {}),
        each(1, |it| it.lines.truncate(2)),
        each(1, |it| it.lines.push(it.lines[0].clone())),
        each(1, |it| it.window.end -= 1),
    ] {
        assert_eq!(broken_by([wrong]), [ExactPanels]);
    }
    assert_eq!(
        broken_by([each(2, |_| {}), counted(30.0, &[(0, 10)])]),
        [ExactPanels]
    );
    assert_eq!(
        broken_by([each(1, |it| it.panel.is_limited = true)]),
        [SomeServices]
    );
}

#[test]
fn rows_and_bars_must_be_in_their_places() {
    let row = |number: i64, service: &str, text: &str| {
        let time = EPOCH_NS + number * SECOND_NS + number * number * 7919;
        (
            Group::Row(time, ["h0", service, text].map(str::to_owned)),
            1,
        )
    };
    let rows = [
        row(2, "cart-0", "ERROR order 2 paid shard=0"),
        row(1, "pay-1", "INFO order 1 paid shard=10"),
        row(0, "pay-0", "INFO order 0 paid shard=9"),
    ];
    let bars = |first, second| {
        let lines = [
            (Group::Bar(EPOCH_NS), first),
            (Group::Bar(EPOCH_NS + 2 * SECOND_NS), second),
        ];
        shown(View::Histogram, &lines, |_| {})
    };
    assert_eq!(
        broken_by([shown(View::Newest, &rows, |_| {}), bars(2, 1)]),
        []
    );
    for wrong in [
        shown(View::Newest, &rows[1..], |_| {}),
        shown(View::Newest, &rows, |it| it.lines.reverse()),
        bars(1, 2),
    ] {
        assert_eq!(broken_by([wrong]), [ExactPanels]);
    }
}

#[test]
fn a_backup_must_have_what_was_acked_and_know_just_that() {
    let restored = |resent: &[u32], counts| {
        let (backup, resent, census) = (30.0..35.0, resent.to_vec(), hosts(counts));
        Event::Shipping(Shipping::Restored {
            backup,
            resent,
            census,
        })
    };
    assert_eq!(
        broken_by([
            restored(&[], &[(0, 10)]),
            restored(&[0, 1, 2], &[(0, 10), (1, 10)])
        ]),
        []
    );
    for wrong in [
        restored(&[], &[]),
        restored(&[0], &[(0, 20)]),
        restored(&[1], &[(0, 10)]),
        restored(&[2], &[(0, 10), (2, 10)]),
        Event::Shipping(Shipping::Unrestorable("a file is missing".into())),
    ] {
        assert_eq!(broken_by([wrong]), [Restores]);
    }
}

#[test]
fn a_pulse_must_fire_and_a_saved_search_stay() {
    let history = |fired: &str, found| {
        let (at, name, versions) = (5.0, "a".to_owned(), 2..4);
        [
            Event::Pulsed {
                at,
                name: name.clone(),
            },
            Event::Fired(vec![fired.into()]),
            Event::Saved(Saving {
                at,
                name,
                versions,
                found,
            }),
        ]
    };
    assert_eq!(broken_by(history("a", 3)), []);
    assert_eq!(broken_by(history("b", 3)), [Fires]);
    assert_eq!(broken_by(history("a", 1)), [StaysSaved]);
}
