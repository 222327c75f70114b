//! Retries of records that a retention rule has dropped, or rejects.

use super::*;

/// A letter is a log with a uid, and a digit is a DEBUG log without one. None has a time.
fn untimed(logs: &str) -> String {
    let log = |it: char| format!("{it}@0{}", if it.is_alphabetic() { "" } else { "/DEBUG" });
    logs.chars().map(log).join(" ")
}

#[test]
fn a_dropped_record_is_stored_again_once_if_its_own_id_proves_the_drop() {
    for (first, again) in [
        ("A@0/DEBUG B@0/INFO", "A@0/INFO B@0/DEBUG"),
        ("A@7/DEBUG B@7/INFO", "A@7/INFO B@7/INFO"),
        ("line1@7/DEBUG line2@7/INFO", "line1@9/INFO line2@9/INFO"),
        ("key:a@0/DEBUG b@0/INFO", "key:a@0/DEBUG b@0/INFO"),
    ] {
        let store = Store::with(first).dropped();
        for mut store in [store.expired(), store] {
            let twice = [again; 2].map(Request::parse);
            assert_eq!(
                store.clone().send_all(twice.clone()),
                ["+-", "--"],
                "{first}"
            );
            let tries = twice.map(|it| store.decode(&it));
            let [winner, loser] = tries.map(|it| store.decide(vec![it]));
            assert!(store.commit(&winner) && !store.commit(&loser), "{first}");
            store.check(again, "--");
        }
    }
}

#[test]
fn a_dropped_record_is_rejected_if_a_tombstone_lies_at_its_time() {
    let store = Store::with("line1@7/DEBUG line2@7/DEBUG line3@8/DEBUG");
    let store = store.purged_if(|it| it.record.body() == "line1").dropped();
    store.check("line1@9/INFO line2@9/INFO line3@9/INFO", "--+!2");
}

#[test]
fn a_piece_without_times_is_known_though_a_rule_rejects_its_neighbours() {
    let store = Store::with("A@1 B@2 c@0 d@0 e@0 F@3 G@4");
    store.check("B@2 c@0 d@0 e@0 F@3", "-----");
    store.check("!B@2 c@0 d@0 e@0 !F@3", "---");
    Store::with("!A@1 !B@2 c@0 d@0 !E@3").check("B@2 c@0 d@0", "+--");
}

#[test]
fn a_piece_that_outlasts_its_rows_knows_their_resend() {
    let mut store = Store::with(&untimed("01A2B"));
    let before = store.now;
    store.send(&untimed("01A"));
    store.horizon.dropped_before = before;
    assert_eq!(store.send(&untimed("01A2B")), "+++++");
    store.check(&untimed("01A"), "---");
}

#[test]
fn pieces_from_both_ends_of_a_dropped_block_double_none_of_its_logs() {
    let store = Store::with(&untimed("A012B"));
    let mut known = store.dropped();
    assert_eq!(known.send(&untimed("A012")), "----!3");
    assert_eq!(known.send(&untimed("012B")), "----!3");
    // Receipts that tell nothing leave the logs with a uid in doubt too.
    let mut older = store.without_descriptions().dropped();
    assert_eq!(older.send(&untimed("A012")), "----!4");
    assert_eq!(older.send(&untimed("012B")), "----!4");
}

#[test]
fn a_receipt_that_does_not_tell_its_level_has_a_retry_rejected_under_any_floor() {
    let store = Store::with("A@0/DEBUG").without_descriptions();
    store.check("A@0/INFO", "-");
    store.dropped().check("A@0/INFO", "-!1");
    // After a recovery its time may be that of a later try, which stored nothing.
    let mut recovered = store.dropped();
    recovered.floors[0].before = START - 1;
    recovered.check("A@0/INFO", "-!1");
}

/// As release 0.3 and earlier ones stored them: with no id for a place or a tie.
fn with_only_shared_receipts(request: &str) -> Store {
    let mut store = Store::default();
    let mut older = store.decode(&Request::parse(request));
    (older.identity.parts)
        .retain(|it| !(it.is_tie() || matches!(it.shape, crate::Shape::Place { .. })));
    older.identity.has_holes = false;
    assert!(store.commit(&store.decide(vec![older])));
    store
}

#[test]
fn a_log_that_only_a_shared_receipt_knows_is_never_stored_again() {
    for request in [
        "a@1001 b@0/DEBUG c@0/INFO d@1002",
        "key:a@1000 b@0/DEBUG c@0/INFO d@2000",
    ] {
        let (store, told) = (with_only_shared_receipts(request), |it| {
            if request.starts_with('a') { it } else { "" }
        });
        store.check(request, &format!("----{}", told("4")));
        for store in [store.purged(START + 1), store] {
            store
                .dropped()
                .check(request, &format!("----{}!1", told("3")));
        }
    }
}

#[test]
fn a_log_without_a_time_from_before_the_upgrade_is_known_only_in_its_whole_block() {
    let store = with_only_shared_receipts("A@1 b@0 C@2");
    store.check("A@1 b@0 C@2 | D@3", "---+");
    store.check("A@1 b@0", "-+");
}

#[test]
fn a_piece_is_not_judged_by_an_older_block_with_the_same_lines() {
    let store = Store::with(&untimed("AB012CD"))
        .dropped()
        .then(&untimed("EF012GH"));
    store.check(&untimed("F012G"), "-----");
    store.check(&untimed("B01"), "---!2");
    store.check(&untimed("IJ012KL"), "+++++++");
}

#[test]
fn a_retry_in_the_same_batch_is_left_out_though_a_later_block_has_stored_its_lines() {
    for (piece, expected) in [("AB012CD", "-------"), ("B01", "---")] {
        let batch = ["AB012CD", piece].map(|it| Request::parse(&untimed(it)));
        assert_eq!(
            Store::with(&untimed("EF012GH")).send_all(batch),
            ["+++++++", expected]
        );
    }
}

#[test]
fn a_try_that_lost_a_race_does_not_describe_the_row_after_a_recovery() {
    let request = Request::parse("A@0/DEBUG B@0/DEBUG");
    let mut store = Store::with("A@0/DEBUG B@0/DEBUG").dropped();
    let tries = [(); 2].map(|()| store.decode(&request));
    let [winner, loser] = tries.map(|it| store.decide(vec![it]));
    assert!(store.commit(&winner));
    let times = |added: Ids| {
        let all = store.lasting.merged(&added);
        let names = loser.tries[0].identity.timeless_names();
        (names.map(|it| {
            all[IdKind::Block]
                .get(it.1)
                .unwrap()
                .1
                .unwrap()
                .notes
                .stored_as
                .time
        }))
        .collect_vec()
    };
    let [won, lost] =
        [&winner, &loser].map(|it| it.tries[0].rows.iter().map(|it| it.time).collect_vec());
    assert_eq!(
        times(loser.file().into_ids_without(&[true; 2], &store.lasting)),
        won
    );
    assert_eq!(
        times(
            loser
                .file()
                .into_ids_without(&[true, false], &store.lasting)
        ),
        [won[0], lost[1]]
    );
    assert_ne!(times(loser.file().to_ids_beside(&store.lasting)), won);
}

/// A rule rejects those of four logs that are not in the mask of a try.
#[test]
fn each_record_is_stored_by_the_first_try_that_accepts_it() {
    let ways = [
        ("", "a", 1003),
        ("", "A", 1003),
        ("key:", "a", 1003),
        ("key:", "a", MILLISECOND),
        ("key:", "a", 0),
    ];
    for ((how, body, step), first, second, is_recovered) in
        itertools::iproduct!(ways, 1..16, 1..16, [false, true])
    {
        let (mut store, mut stored) = (Store::default(), 0);
        for mask in [first, second, 15] {
            let log = |(at, rank): (usize, Nanos)| {
                format!("{}{body}{at}@{}", ["!", ""][mask >> at & 1], rank * step)
            };
            let request = format!(
                "{how}{}",
                [2, 1, 3, 4].into_iter().enumerate().map(log).join(" ")
            );
            let (before, decoded) = (
                store.lasting.clone(),
                store.decode(&Request::parse(&request)),
            );
            let flush = store.decide(vec![decoded]);
            let accepted = (0..4).filter(|at| mask >> at & 1 == 1);
            let new = String::from_iter(accepted.map(|at| ["+", "-"][stored >> at & 1]));
            assert!(
                flush.marks()[0].starts_with(&new),
                "{request} after {stored:04b}"
            );
            assert!(store.commit(&flush));
            stored |= mask;
            if is_recovered {
                store.lasting = before.merged(&flush.file().to_ids_beside(&before));
            }
        }
    }
}

#[test]
fn a_log_of_release_0_1_is_known_to_its_own_deployment_alone() {
    for time in [0, 7] {
        let of = |deployment: &'static str| {
            let mut request = Request::parse(&format!("A@{time}"));
            request.blocks[0][0].origin.resource =
                vec![("k8s.deployment.name".into(), deployment.into())];
            request
        };
        // That release gave it the id that it has without a service.
        let (mut store, mut without_a_service) = (Store::default(), of(""));
        without_a_service.blocks[0][0].origin.resource.clear();
        store.send_all([without_a_service]);
        let row = &mut store.rows[0];
        row.fingerprint = of("cart").blocks[0][0].fingerprint(row.time, None);
        assert_eq!(store.clone().send_all([of("cart")]), ["-"]);
        assert_eq!(store.send_all([of("shop")]), ["+"]);
    }
}
