use stratum_model::{Signal, Tenant};

use super::*;
use crate::{
    IdentityBuilder,
    decide::tests::Store,
    record_ids::tests::{identity, identity_in},
};

/// Each file is a request, and what was stored when it was flushed. Its repeats are marked `-`.
fn check(files: &[(&str, &str)], expected: &[&str]) {
    let files = files.iter().map(|(request, stored)| {
        let mut store = Store::default();
        store.upload(&[stored]);
        let file = store.upload(&[request]);
        assert_eq!(
            stratum_wire::decode(&stratum_wire::encode(&file)).as_ref(),
            Ok(&file)
        );
        file
    });
    let files = files.collect_vec();
    let mut held = HeldRows::of_ids_in(&files, Nanos::MIN);
    let marks = files.iter().map(|file| {
        let repeats = held.add(file);
        repeats
            .iter()
            .map(|&it| if it { '-' } else { '+' })
            .collect::<String>()
    });
    assert_eq!(marks.collect::<Vec<_>>(), expected);
}

#[test]
fn a_repeat_is_known_by_its_request_its_block_or_a_neighbour() {
    check(&[("x@1000 | a@1", ""), ("x@1000 | a@1", "")], &["++", "--"]);
    check(&[("x@1000 | a@1", ""), ("a@1 | x@1000", "")], &["++", "-+"]);
    check(&[("a@1 b@2 c@3", ""), ("b@2 c@3 d@4", "")], &["+++", "--+"]);
}

fn file_of(request: &Identity) -> FileIds {
    let selection = Selection::of_new(&[request]);
    FileIds::of(&[request], &selection, None)
}

fn marks_after(first: &FileIds, second: &FileIds) -> String {
    let files = [first, second].map(|it| stratum_wire::decode(&stratum_wire::encode(it)).unwrap());
    let mut held = HeldRows::of_ids_in(&files, Nanos::MIN);
    held.add(&files[0]);
    let mark = |is_repeat| if is_repeat { '-' } else { '+' };
    held.add(&files[1]).into_iter().map(mark).collect()
}

/// As in a file of format 3: the same parts, under other hashes.
fn with_other_hashes(request: &str) -> FileIds {
    let builder = IdentityBuilder::new(&Tenant::default(), Signal::Spans, None);
    file_of(&identity_in(builder, request))
}

#[test]
fn a_repeat_is_known_by_the_former_ids_that_a_stored_file_has() {
    let with_both = |request: &str| {
        let (mut file, former) = (file_of(&identity(request)), with_other_hashes(request));
        let ([own], [former]) = (&mut file.requests[..], &former.requests[..]) else {
            unreachable!("each has one request");
        };
        (own.former_ids, own.former_ranks) = (former.ids.clone(), former.ranks.clone());
        assert!(file.fits(identity(request).row_count() as u64));
        file
    };
    let request = "x@1000 | m@1001 m@1002 a@1003 b@1004 m@1005";
    for (retry, expected) in [
        (request, "------"),
        ("m@1002 a@1003 b@1004 m@1005 m@1006", "----+"),
        ("m@1005 a@1003 m@1001 b@1004 m@1002", "-----"),
    ] {
        let marks = [
            marks_after(&with_other_hashes(request), &with_both(retry)),
            marks_after(&with_both(request), &with_other_hashes(retry)),
        ];
        assert_eq!(marks, [expected; 2]);
    }
}

#[test]
fn tries_that_had_different_records_refused_share_only_the_others() {
    check(&[("a@1 b@2!", ""), ("a@1 b@2", "")], &["+", "-+"]);
    check(&[("!a@1 b@2", ""), ("a@1 b@2", "")], &["+", "+-"]);
    check(&[("a@1 b@2", ""), ("!a@1 b@2", "")], &["++", "-"]);
    check(&[("a@1 b@2 c@3!", ""), ("!a@1 b@2 c@3", "")], &["++", "-+"]);
}

#[test]
fn a_block_is_known_whichever_of_its_records_were_refused() {
    let (first, second) = ("!x@1 | !a@2 b@3 c@9! d@5", "a@2 b@3 c@9 d@5 | y@6");
    check(&[(first, ""), (second, "")], &["++", "+-+-+"]);
}

#[test]
fn a_repeat_is_known_in_a_block_that_is_reordered() {
    let orders = [
        "a@1001 b@1002 c@1003",
        "c@1003 b@1002 a@1001",
        "b@1002 a@1001 c@1003",
    ];
    for pair in orders.iter().permutations(2) {
        check(&[(pair[0], ""), (pair[1], "")], &["+++", "---"]);
    }
    // The first file lacks two rows, which only the second has.
    let (first, second) = (
        "x@1 | c@1003 d@1004 a@1001 b@1002",
        "d@1004 b@1002 c@1003 a@1001",
    );
    check(&[(first, "c@1003 d@1004"), (second, "")], &["+++", "+-+-"]);
    let (first, second) = (
        "c@1003 !a@1001 d@1004 b@1002",
        "b@1002 d@1004! a@1001 c@1003",
    );
    check(&[(first, ""), (second, "")], &["+++", "-+-"]);
}

/// Each try is shuffled, has other records refused, and may know of the one before it.
#[test]
fn whatever_the_order_of_its_tries_a_recovery_keeps_each_record_of_a_block_once() {
    let records = [("a", 1001), ("b", 1002), ("c", 1002), ("d", 1003)];
    let orders = records.iter().permutations(records.len());
    let tries = orders.cartesian_product([1001..=1003, 1002..=1003, 1001..=1002]);
    let tries = tries.map(|(order, accepted)| {
        let text = order.iter().map(|(body, time)| match time {
            _ if time < accepted.start() => format!("!{body}@{time}"),
            _ if time > accepted.end() => format!("{body}@{time}!"),
            _ => format!("{body}@{time}"),
        });
        let rows = order.iter().filter(|it| accepted.contains(&it.1));
        let rows = rows.map(|it| it.0).collect_vec();
        ({ text }.join(" "), rows)
    });
    let tries = tries.collect_vec();
    for (first, second, knows) in itertools::iproduct!(&tries, &tries, [false, true]) {
        let (mut store, mut files, mut rows) = (Store::default(), Vec::new(), Vec::new());
        for (request, bodies) in [first, second] {
            let file = store.upload(&[request]);
            let kept = (0..bodies.len()).filter(|&row| file.requests[0].is_kept(row));
            rows.push(kept.map(|row| bodies[row]).collect_vec());
            assert!(file.fits(rows[files.len()].len() as u64));
            files.push(file);
            if !knows {
                store = Store::default();
            }
        }
        let sent = first.1.iter().chain(&second.1).copied().sorted().dedup();
        let sent = sent.collect_vec();
        if knows {
            assert_eq!(rows.concat().into_iter().sorted().collect_vec(), sent);
        }
        for order in [[0, 1], [1, 0]] {
            let mut held = HeldRows::of_ids_in(&files, Nanos::MIN);
            let rows = order.map(|at| std::iter::zip(&rows[at], held.add(&files[at])));
            let kept = rows.into_iter().flatten().filter(|it| !it.1);
            assert_eq!(kept.map(|it| *it.0).sorted().collect_vec(), sent);
        }
    }
}

#[test]
fn a_file_whose_ranks_are_damaged_does_not_fit() {
    let requests = [&identity("c@1003 b@1002 a@1001")];
    let mut file = FileIds::of(&requests, &Selection::of_new(&requests), None);
    for (ranks, fits) in [
        (&[2, 1, 0][..], true),
        (&[2, 1], false),
        (&[3, 1, 0], false),
    ] {
        file.requests[0].ranks = ranks.to_vec();
        assert_eq!(file.fits(3), fits);
    }
}

#[test]
fn a_row_of_a_piece_is_not_repeated_by_two_equal_rows_of_its_block() {
    let (piece, block) = ("a@1 b@1 c@2", "a@1 b@1 a@1 b@1 c@2");
    check(&[(piece, ""), (block, "")], &["+++", "+++--"]);
    check(&[(block, ""), (piece, "")], &["+++++", "---"]);
}

/// The block's file lacks its last `a`, since the piece was stored. It is ranked first all the same.
#[test]
fn a_recovery_keeps_all_the_equal_lines_of_a_block_beside_its_piece() {
    let mut store = Store::default();
    let mut files = ["a@1 a@1 c@2", "a@1 a@1 a@1 c@2"].map(|it| store.upload(&[it]));
    files.reverse();
    let mut held = HeldRows::of_ids_in(&files, Nanos::MIN);
    let repeats = files.iter().flat_map(|file| held.add(file));
    let kept = repeats.filter(|is_repeat| !is_repeat).count();
    assert!(kept >= 4, "each of the equal lines is kept");
}

/// In the first history the files hold one `e`, which begins two pairs. In the second they hold two.
#[test]
fn a_recovery_counts_the_rows_that_lie_under_pairs_and_not_the_pairs() {
    let (first, last) = (("a@1 e@5 d@4", ""), ("e@5 d@4 e@5 b@2", ""));
    check(&[first, ("a@1 e@5 b@2", ""), last], &["+++", "--+", "--+-"]);
    check(&[first, ("c@3 e@5 b@2", ""), last], &["+++", "+++", "----"]);
    check(
        &[("b@2 span@1", ""), ("span@1 b@2 span@1", "")],
        &["++", "--+"],
    );
}

#[test]
fn a_row_may_lack_an_id_though_another_of_its_request_has_one() {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
    builder.require_certainty();
    let file = file_of(&identity_in(builder, "uid@0 a@0"));
    assert!(file.rows_without_ids().eq([false, true]) && !file.stands_alone());
    assert_eq!(marks_after(&file, &file), "-+");
}

#[test]
fn neighbours_without_an_identity_are_no_repeats() {
    let (first, second) = ("a@1000 b@2000 x@1", "a@1000 b@2000 y@1");
    check(&[(first, ""), (second, first)], &["+++", "+++"]);
}

#[test]
fn a_legacy_file_repeats_only_the_rows_that_a_stored_file_holds_under_legacy_ids() {
    // Equal records share a legacy id.
    let legacy_ids = |request: &str| {
        let part = |(row, record): (u32, &str)| Part {
            rows: row..row + 1,
            ..with_other_hashes(record).requests[0].ids.0[1].clone()
        };
        Parts((0..).zip(request.split(' ')).map(part).collect())
    };
    for (newer, legacy, expected) in [
        ("span@2", "span@1 span@2", "+-"),
        ("span@1", "span@1 span@1", "-+"),
        ("span@1 span@1 span@2", "span@1 span@1", "--"),
    ] {
        let mut files = [newer, legacy].map(|it| file_of(&identity(it)));
        files[0].requests[0].legacy_ids = legacy_ids(newer);
        files[1].requests[0].ids = legacy_ids(legacy);
        assert_eq!(marks_after(&files[0], &files[1]), expected);
    }
}

#[test]
fn two_tries_in_one_file_have_the_ids_that_their_commit_stored() {
    let tries = ["!a@1 b@2 c@3", "a@1 b@2 c@3!", "!a@1 b@2 c@3!"].map(identity);
    let reordered = [
        "!a@1001 b@1002 c@1003",
        "c@1003! b@1002 a@1001",
        "b@1002 !a@1001 c@1003",
    ]
    .map(identity);
    for requests in tries.iter().chain(&reordered).permutations(2) {
        let selection = Selection::of_new(&requests);
        let file = FileIds::of(&requests, &selection, None);
        assert!(file.to_ids().iter().eq(selection.ids.iter()));
        assert_eq!(file.into_added(), *selection.ids);
    }
}

#[test]
fn a_request_is_forgotten_if_a_row_of_it_is_left_out() {
    let (texts, mut store) = (["a@1 | b@2", "c@3 d@4", "e@5"], Store::default());
    store.upload(&["a@1"]);
    for (row, forgotten) in [(0, 0), (1, 1), (2, 1), (3, 2)] {
        let mut file = store.clone().upload(&texts);
        file.forget_requests(|it| it == row);
        let ids = file.to_ids();
        let is_gone = |it: &RequestIds| !ids[IdKind::Request].contains(it.ids.0[0].id);
        let all = store.clone().upload(&texts).requests;
        assert!(all.iter().positions(is_gone).eq([forgotten]));
    }
}

#[test]
fn a_row_is_under_a_stored_id_only_if_the_stored_try_had_it() {
    let check = |request, stored, expected: &str| {
        let requests = [&identity(request)];
        let file = FileIds::of(&requests, &Selection::of_new(&requests), None);
        let stored = Selection::of_new(&[&identity(stored)]).ids;
        let mark = |is_stored| if is_stored { '-' } else { '+' };
        let marks = String::from_iter(file.rows_under(&stored).into_iter().map(mark));
        assert_eq!(marks, expected, "{request}");
    };
    check("a@1 | x@1000", "a@1 | x@1000", "--");
    check("a@1 | x@1000 | b@2", "a@1 | x@1000", "-++");
    check("span@1 span@2", "span@2", "+-");
    check("a@1 b@2", "a@1 b@2!", "++");
    check("x@1000", "x@1000", "+");
}

#[test]
fn an_id_stands_only_for_the_rows_that_its_file_holds() {
    let (both, one) = ("a@1 | b@2", "b@2");
    check(&[(both, one), (both, ""), (one, "")], &["+", "-+", "-"]);
}

/// The second block is committed after the first, and a recovery ranks their files either way.
#[test]
fn a_recovery_keeps_as_many_equal_lines_as_either_block_has() {
    let kinds = ["a@1001", "b@1002", "c@1003"];
    let of_length = |length| (0..length).map(|_| kinds).multi_cartesian_product();
    let blocks = (3..=5).flat_map(of_length).step_by(2);
    let blocks = blocks.map(|it| (it.join(" "), it)).collect_vec();
    for (first, second) in blocks.iter().cartesian_product(&blocks) {
        let mut store = Store::default();
        let files = [first, second].map(|it| store.upload(&[&it.0]));
        for order in [[0, 1], [1, 0]] {
            let (mut held, mut kept) = (HeldRows::of_ids_in(&files, Nanos::MIN), Vec::new());
            for at in order {
                let lines = [first, second][at].1.iter().enumerate();
                let lines = lines.filter(|it| files[at].requests[0].is_kept(it.0));
                let lines = lines.zip(held.add(&files[at])).filter(|it| !it.1);
                kept.extend(lines.map(|it| *it.0.1));
            }
            for (kind, (_, sent)) in kinds.iter().cartesian_product([first, second]) {
                let count = |lines: &[&str]| lines.iter().filter(|it| *it == kind).count();
                assert!(
                    count(&kept) >= count(sent),
                    "{:?} {:?} {order:?}",
                    first.1,
                    second.1
                );
            }
        }
    }
}
