//! Retries whose ids have expired, or are lost.

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};
use stratum_model::MINUTE;

use super::*;
use crate::record_ids::tests::lines;

const LIVE: &str = "a@1001 b@1002 c@1003 d@1004 e@1005";

#[test]
fn rows_leave_out_all_that_lost_ids_would() {
    let store = Store::without_links(LIVE).without_ids();
    store.check(LIVE, "-----");
    store.check(&format!("x@1006 | {LIVE}"), "+-----");
    store.check("c@1003 d@1004 e@1005 f@1006", "---+");
    store.check("e@1005 d@1004 c@1003 b@1002 a@1001", "-----");
    // Chance could explain these, so the sender is told.
    store.check("a@1001 b@1002 d@1004 e@1005", "----4");
    store.check("c@1003 a@1001 e@1005 | x@1006", "---+3");
    store.check("a@1001 b@1002 x@1003", "--+2");
    store.check("a@1001 b@1002 x@1003 d@1004 e@1005", "--+--4");
    // A log without a time has no equal row, so it does not part its neighbours.
    store.check("a@1001 x@0 b@1002", "-+-2");
    // And these are no retries.
    store.check("a@1001 x@1002", "++");
    store.check("a@1001 a@1001 b@1002", "-+-2");
    store.check(&format!("key:{LIVE}"), "+++++");
    let coarse = Store::with("a@1000 b@2000").without_ids();
    coarse.check("a@1000 b@2000", "++");
    coarse.check("a@1000 b@2000 x@2001", "+++");
}

#[test]
fn links_stand_in_for_lost_pairs() {
    let block = "e@1005 a@1001 d@1004 b@1002 c@1003 f@1006";
    let store = Store::with(block);
    for store in [store.without_ids(), store] {
        // Its rows are not in the order of their times, so no gap shows that this is certain.
        store.check("a@1001 d@1004 b@1002 x@1007", "---+");
        store.check("a@1001 b@1002 x@1007", "+++");
    }
}

#[test]
fn a_pair_expires_only_if_its_commit_stored_both_rows_with_links() {
    let lasting_pairs = |store: Store| store.lasting[IdKind::Record].len();
    let block = lines(1001, 1, 20);
    assert_eq!(lasting_pairs(Store::with(&block)), 0);
    assert_eq!(lasting_pairs(Store::without_links(&block)), 19);
    assert_eq!(
        lasting_pairs(Store::with(&lines(1001, 1, 5)).then(&block)),
        1
    );
}

#[test]
fn where_an_earlier_release_dropped_the_pairs_only_a_certain_match_is_left_out() {
    for how in ["", "key:"] {
        let store = Store::with(&format!("{how}{LIVE}")).without_pairs();
        let check = |request: &str, expected| store.check(&format!("{how}{request}"), expected);
        check(LIVE, "-----");
        check(&format!("x@1006 | {LIVE}"), "+-----");
        check("c@1003 d@1004 e@1005 f@1006", "---+");
        check("e@1005 d@1004 c@1003 b@1002 a@1001", "-----");
        check("a@1001 c@1003 e@1005", "+++");
        check("a@1001 b@1002", "++");
        check("a@1001 | !x@1", "+");
    }
    let coarse = "instance@1000 instance@2000";
    let store = Store::with(coarse).without_pairs();
    store.check(&format!("{coarse} | x@1"), "--+2");
}

#[test]
fn a_long_run_of_coarse_times_is_certain_under_its_key() {
    let [first, second] = [1, 100].map(|it| lines(it * MILLISECOND, MILLISECOND, 20));
    let store = Store::with(&format!("key:{first} | {second}")).without_pairs();
    store.check(&format!("key:{first}"), &"-".repeat(20));
}

#[test]
fn so_is_one_among_the_rows_of_another_resource() {
    let first = lines(MILLISECOND, 2 * MILLISECOND, 20);
    let second = (1..=20).map(|it| format!("instance@{}", 2 * it * MILLISECOND));
    let store = Store::with(&format!("key:{first} | {}", second.format(" "))).without_pairs();
    store.check(&format!("key:{first}"), &"-".repeat(20));
}

#[test]
fn doubt_doubles_only_logs_whose_pairs_that_release_dropped() {
    let mut store = Store::with(LIVE).without_pairs();
    store.send("x@1001 y@1002 z@1003");
    store
        .expired()
        .check("a@1001 b@1002 | x@1001 y@1002", "++--2");
}

/// Each gap spans a third of the block, so this would take hours if each were walked.
#[test]
fn a_large_block_that_is_not_in_time_order_is_compared_with_its_rows() {
    let logs = (0..100_000i64)
        .map(|it| format!("a@{}", 1001 + it * 38_197 % 100_000))
        .collect_vec();
    let marks = Store::with(&logs.join(" "))
        .without_ids()
        .send(&logs[1..].join(" "));
    assert!(!marks.contains('+'));
}

#[test]
fn one_log_out_of_a_stored_block_is_new_unless_ids_were_lost() {
    Store::with(LIVE).expired().check("a@1001", "+");
    Store::with(LIVE).expired().check("a@1001 | !x@1", "+");
    Store::with(LIVE).without_ids().check("a@1001", "-1");
    Store::with("a@1001").expired().check("a@1001 | x@1", "-+1");
}

#[test]
fn scattered_lines_that_equal_live_rows_are_kept_as_they_are_by_ids() {
    for how in ["", "key:"] {
        let store = Store::with(&format!("{how}{LIVE}"));
        for store in [store.expired(), store.without_ids(), store] {
            for new in [
                "a@1001 x@1002 c@1003",
                "a@1001 x@1002 c@1003 x@1004 e@1005",
                "a@1001 x@1002 x@1002 c@1003",
            ] {
                store.check(&format!("{how}{new}"), &"+".repeat(new.split(' ').count()));
            }
        }
    }
}

/// As `lines_that_are_all_scattered_over_a_stored_block_may_be_new`, but too late for ids.
#[test]
fn a_late_block_that_equals_every_third_stored_log_is_kept_or_counted_where_ids_are_lost() {
    let tick = 4 * MILLISECOND + 13;
    let (busy, quiet) = (lines(123_457, tick, 60), lines(123_457, 3 * tick, 20));
    let store = Store::with(&busy);
    for how in ["", "key:"] {
        let (store, quiet) = (
            Store::with(&format!("{how}{busy}")),
            format!("{how}{quiet}"),
        );
        store.expired().check(&quiet, &"+".repeat(20));
        store.without_ids().check(&quiet, &("-".repeat(20) + "20"));
    }
    (store.without_ids()).check(&format!("certain:{quiet}"), &"+".repeat(20));
    (store.without_ids()).check(&format!("certain:{busy}"), &"-".repeat(60));
}

#[test]
fn a_line_that_is_meant_twice_is_stored_twice_whichever_knows_each() {
    let (mut store, all) = (Store::with("a@1 b@2").expired(), "a@1 b@2 a@1 c@3");
    store.check(&format!("a@1 c@3 | {all}"), "++----4");
    store.send("a@1 c@3");
    store.check(all, "----4");
}

#[test]
fn one_stored_log_without_a_time_cancels_one_of_two() {
    let store = Store::with("b@1002 e@0 d@2001").expired();
    store.check("e@0 d@2001 b@1002 e@0", "---+3");
}

#[test]
fn a_stored_log_without_a_time_is_not_spent_on_a_twin_that_is_kept() {
    let mut store = Store::with("a@1001 e@0 d@2000");
    store.send("e@0 e@0 a@1001");
    store.send("d@2000 b@1002");
    for store in [store.expired(), store] {
        store.check("e@0 e@0 e@0 d@2000 b@1002", "++---3");
    }
}

#[test]
fn a_row_that_has_cancelled_a_span_by_its_name_cancels_no_other_through_a_pair() {
    let store = Store::with("key:span@1000 | b@1002 span@1000");
    let request = "key:span@1000 span@1000 b@1002 span@1000";
    store.check(request, "---+");
    store.expired().check(request, "---+");
    Store::with("b@1002 span@1000").check("span@1000 b@1002 span@1000", "--+");
}

/// The first two blocks leave one copy of the log, which begins two pairs.
#[test]
fn one_stored_log_cancels_one_however_many_pairs_it_lies_under() {
    for log in ["e@0", "e@1005"] {
        let store = Store::with(&format!("a@1001 {log} d@2001 | a@1001 {log} b@1002"));
        for store in [store.expired(), store] {
            store.check(&format!("{log} d@2001 a@1001 {log} b@1002"), "---+-4");
        }
    }
    let mut store = Store::with("a@1001 e@0 d@2000 | a@1001 e@0 b@1002").expired();
    store.send("c@1003");
    // Its second log lies in no run with an identity.
    store.check("e@0 d@2000 a@1001 e@0 b@1002", "-+-+-3");
}

/// Its pairs are all different, so they show only one copy.
#[test]
fn a_log_that_a_cut_block_repeats_is_counted_in_the_rows_and_in_its_batch() {
    let (head, tail) = ("a@1 b@2", "a@1 c@3");
    let whole = format!("{head} {tail}");
    Store::with(&whole).check("a@1 b@2 a@1", "---3");
    Store::with("a@1 b@2 | c@3 a@1").check("a@1 b@2 c@3 a@1", "----4");
    Store::with(&format!("{whole} d@4")).check(&whole, "----4");
    Store::with(&format!("{head} | {tail}")).check(&whole, "----4");
    Store::with(head).check(&format!("{tail} | {whole}"), "++----4");
    Store::default().check(&format!("{head} | {tail} | {whole}"), "++++----4");
    let batch = [head, tail, &whole].map(Request::parse);
    assert_eq!(Store::default().send_all(batch), ["++", "++", "----4"]);
}

/// Both known pairs are those of one copy. The other copy of the second store came in another block.
#[test]
fn rows_give_the_count_whichever_block_they_came_in() {
    for (others, expected) in [("x@1001", "--+"), ("a@1001", "---")] {
        let store = Store::with(&format!("{others} | span@1000 a@1001 span@1000"));
        store.check("a@1001 span@1000 a@1001", expected);
        store.expired().check("a@1001 span@1000 a@1001", expected);
    }
}

/// Both stores know the same pairs of the request, and no row can be found of a log without a time.
#[test]
fn a_repeated_log_without_a_time_is_kept_unless_ids_have_counted_it() {
    let request = "e@0 a@1 e@0 b@2";
    let twice = Store::with(&format!("{request} c@3"));
    let once = Store::with("c@3 e@0 a@1 | c@3 e@0 b@2 | a@1 e@0 b@2");
    let copies = |store: &Store| store.rows.iter().filter(|it| it.time >= START).count();
    assert_eq!([&twice, &once].map(copies), [2, 1]);
    twice.check(request, "----4");
    once.check(request, "--+-3");
}

#[test]
fn a_cut_retry_doubles_no_repeated_log_that_has_no_time() {
    Store::with("a@1 e@0 a@1 e@0").check("e@0 a@1 e@0", "---3");
    Store::with("e@0 a@1 e@0 b@2 c@3").check("e@0 a@1 e@0 b@2", "----4");
    let store = Store::with("e@0 a@1 e@0 b@2 e@0 c@3 e@0 d@4");
    store.check("e@0 b@2 e@0 c@3 e@0", "-----5");
    Store::with("e@0 a@1 e@0 b@2").check("e@0 a@1 e@0 b@2 e@0 c@3", "----++4");
}

#[test]
fn a_block_that_came_in_pieces_doubles_no_pair_that_it_repeats() {
    let store = Store::with("a@1 b@2 | c@3 a@1 | b@2 d@4");
    store.check("a@1 b@2 c@3 a@1 b@2 d@4", "------6");
}

#[test]
fn a_pair_that_is_stored_less_often_than_its_block_has_it_is_not_doubled() {
    Store::with("a@1 b@2").check("a@1 b@2 a@1 b@2", "--++2");
}

#[test]
fn a_log_whose_only_neighbour_in_a_piece_was_refused_is_known() {
    let store = Store::with("a@1001 b@1002 !c@1003 d@1004 e@1005");
    store.check("b@1002 c@1003 d@1004 e@1005", "-+--");
    store.expired().check("a@1001 b@1002 c@1003", "--+");
    store.check("b@1002 c@1003", "-+1");
}

/// No block has certain times by itself.
#[test]
fn an_unchanged_request_is_as_certain_beside_a_rejected_log() {
    let request = "a@1123457 b@1323457 | c@1523457 d@1723457 !x@1923457";
    Store::with(request).check(request, "----");
}

/// Every block of up to six logs of three kinds, in every two or three pieces.
#[test]
fn a_block_that_came_in_pieces_then_lacks_no_log() {
    let text = |logs: &[Nanos]| logs.iter().map(|time| format!("a@{time}")).join(" ");
    let blocks =
        (4..=6).flat_map(|count| std::iter::repeat_n(1001..1004, count).multi_cartesian_product());
    for block in blocks {
        for ends in (1..3).flat_map(|cuts| (2..block.len() - 1).combinations(cuts)) {
            let (mut store, ends) = (
                Store::default(),
                [0].into_iter().chain(ends).chain([block.len()]),
            );
            for (start, end) in ends.tuple_windows().chain([(0, block.len())]) {
                store.send(&text(&block[start..end]));
            }
            let stored = store.rows.iter().map(|it| it.time).counts();
            assert!(
                (block.iter().counts())
                    .into_iter()
                    .all(|it| stored[it.0] >= it.1),
                "{block:?}"
            );
        }
    }
}

#[test]
fn rows_answer_for_the_oldest_of_three_tries_far_apart() {
    for (how, marks) in [("", "-+-+-3"), ("key:", "-+-+-")] {
        let mut store = Store::with(&format!("{how}a@1 b@2! c@3! d@4! e@5!"));
        store.send(&format!("{how}!a@1 !b@2 c@3 d@4! e@5!"));
        store.send(&format!("{how}!a@1 !b@2 !c@3 !d@4 e@5"));
        store.check(&format!("{how}a@1 b@2 c@3 d@4 e@5"), marks);
    }
}

/// The same late request is a piece of the one block, and new beside the other.
#[test]
fn ids_or_links_tell_a_reused_key_from_a_cut_retry() {
    let late = "key:a@1001 c@1003";
    let [cut, other] = ["key:a@1001 c@1003 b@1002", "key:a@1001 b@1002 c@1003"].map(Store::with);
    cut.check(late, "--");
    other.check(late, "++");
    cut.expired().check(late, "--");
    other.expired().check(late, "++");
}

#[test]
fn a_record_that_names_itself_needs_a_row_for_each_occurrence() {
    let store = Store::with("span@1 span@1 uid@2").expired();
    store.check("span@1 span@3 span@1 span@1 | uid@2", "-+-+-");
    store.check("key:span@1 uid@2", "++");
}

#[test]
fn under_a_key_one_stored_record_cancels_one_of_the_whole_request() {
    for (block, once, twice) in [
        ("a@1 b@2", "--++", "----+"),
        ("span@1 uid@0", "--++", "----+"),
        ("a@1 uid@2", "--++", "----+"),
    ] {
        let (one, two) = (format!("key:{block}"), format!("key:{block} | {block}"));
        Store::with(&one).check(&two, once);
        Store::with(&two).check(&format!("{two} | x@3"), twice);
    }
    Store::with("key:a@1 b@2 c@3").check("key:a@1 b@2 | b@2 c@3", "--+-");
}

#[test]
fn so_does_one_stored_line_where_ids_are_lost() {
    let store = Store::default().without_ids().then("key:a@1 line1@2");
    store.check("key:a@1 line1@2 | a@1 line1@2", "--++");
}

#[test]
fn an_unchanged_retry_is_known_though_two_of_its_logs_were_left_out_for_one_time() {
    let again = "key:a@1 e@0 | a@1 e@0 a@1 e@0";
    let store = Store::with("key:e@0 a@1 e@0 a@1").then("key:e@0 a@1 e@0");
    store.then(again).check(again, "------");
}

#[test]
fn a_recovery_keeps_the_receipt_that_covers_a_block() {
    let mut store = Store::default();
    let files = ["a@1001 b@1002 C@0", "a@1001 !b@1002 C@0 | x@1"].map(|it| store.upload(&[it]));
    store.lasting = files[0].to_ids().merged(&files[1].to_ids());
    let receipts = store.lasting[IdKind::Block].iter().filter_map(|it| it.1);
    assert_eq!(
        receipts.filter(|it| it.notes.has_holes).count(),
        1,
        "only that of `x`"
    );
}

#[test]
fn a_name_gives_its_identity_to_a_log_beyond_one_without_a_time() {
    Store::with("a@1000 b@2000 c@0 D@3000").check("b@2000 c@0 D@3000", "---");
}

#[test]
fn a_regrouped_request_with_a_key_doubles_no_log_that_two_blocks_share() {
    Store::with("key:a@1 e@0 | b@2 e@0").check("key:a@1 e@0 | b@2 e@0 | x@3", "----+");
    Store::with("key:a@1 e@0").check("key:a@1 e@0 | a@1 e@0", "--++");
    Store::with("key:a@1 e@0 | b@2 e@0").check("key:a@1 e@0 | b@2 e@0 | b@2 e@0", "----++");
}

/// That release stored both rows, and the id of only one.
#[test]
fn nor_a_span_that_release_0_2_stored_from_two_blocks() {
    let request = "key:span@1 | span@1 | span@1 | x@3";
    let mut store = Store::with("key:span@1");
    store.check(request, "-+++");
    store.rows.push(store.rows[0].clone());
    store.check(request, "--++");
}

#[test]
fn a_purged_log_between_refused_ones_stays_purged() {
    for how in ["", "key:"] {
        let store = Store::with(&format!("{how}{LIVE} f@1006"))
            .purged(1001)
            .purged(1003)
            .purged(1005);
        store.check(&format!("{how}a@1001 !b@1002 c@1003 !d@1004 e@1005"), "---");
    }
}

#[test]
fn a_purged_log_stays_purged_under_its_key_though_its_block_had_no_identity() {
    let store = Store::with("key:a@1000000 b@2000000 c@3000000").purged(2_000_000);
    store.check("key:x@1001 b@2000000 y@1002", "+-+1");
    for store in [store.expired(), store.without_ids(), store] {
        store.check("key:b@2000000 c@3000000", "-+1");
        store.check("key:c@3000000 b@2000000 a@1000000", "+-+1");
        store.check("other key:b@2000000 c@3000000", "++");
    }
}

#[test]
fn once_ids_are_lost_logs_without_a_time_do_not_hide_a_reordered_block() {
    let (block, reordered) = (
        "a@1001 x@0 b@1002 c@1003 y@0 d@1004",
        "c@1003 a@1001 y@0 d@1004 b@1002 x@0",
    );
    let store = Store::with(block);
    store.check(reordered, "------");
    (store.without_ids()).check(reordered, "--+--+");
    (store.with_only_the_ids_in_rows()).check(reordered, "------");
    // Ids would not know this one in another order.
    let store = Store::with("a@1001 x@0 b@1002 y@0").without_ids();
    store.check("b@1002 a@1001 y@0 x@0", "--++2");
    // A new log with a time shows that it is another block, and one equal log is no run.
    store.check("b@1002 a@1001 y@0 z@1005", "++++");
    store.check("a@1001 z@0", "++");
}

#[test]
fn nor_does_a_log_that_the_first_try_rejected() {
    let store = Store::with("b@1002 !d@1004 a@1001 c@1003");
    for store in [store.without_ids(), store] {
        store.check("c@1003 b@1002 a@1001 d@1004", "---+");
    }
}

/// Its rows show the hash of the block as it was sent, and those of the retry would show that of the sorted block.
#[test]
fn an_unsorted_block_from_below_level_3_is_known_by_its_rows() {
    let store = Store::without_links("c@1003 !x@1004 a@1001 !y@1005 b@1002").without_ids();
    store.check("c@1003 x@1004 a@1001 y@1005 b@1002", "-+-+-");
}

/// The stored `a` has had 4,000 neighbours, so with links of 16 bits one new pair in 17 would pass for a retry.
#[test]
fn new_neighbours_that_each_equal_a_stored_row_do_not_pass_for_a_pair() {
    let pairs = (0..4000).map(|it| format!("a@1001 x{it}@1002")).join(" ");
    let others = (0..200).map(|it| format!("b{it}@1003")).collect_vec();
    let store = Store::with(&format!("key:{pairs} | {}", others.join(" "))).expired();
    for other in others {
        store.check(&format!("key:a@1001 {other}"), "++");
    }
}

#[test]
fn a_tombstone_stops_every_equal_log() {
    for how in ["", "key:"] {
        let store = Store::with(&format!("{how}a@1001 b@2000 c@3000 d@1004")).purged(2000);
        for store in [
            store.expired(),
            store.without_pairs(),
            store.without_ids(),
            store,
        ] {
            let check = |request: &str, expected| store.check(&format!("{how}{request}"), expected);
            check("b@2000", "-1");
            check("b@2000 c@3000", "-+1");
            check("b@2000 b@2000", "--2");
            check("x@2000", "+");
            store.check("b@2000", "-1");
            store.check("certain:b@2000", "-1");
        }
    }
    Store::with("b@2000")
        .purged(2000)
        .check("b@2000 c@3000", "-+1");
    Store::with("line1@7")
        .purged(7)
        .without_ids()
        .check("line1@7", "-1");
    // Under a key, the key must match too.
    Store::with(LIVE).purged(1002).check("key:b@1002", "+");
}

#[test]
fn a_purged_log_stays_purged_among_new_neighbours() {
    let store = Store::with("a@1001 b@2000 c@3000 d@1004").purged(2000);
    store.check("x@1001 b@2000 y@1003", "+-+1");
}

#[test]
fn a_stored_name_says_nothing_of_a_line_that_travels_with_it() {
    let store = Store::with("uid@1000 | a@2000 b@2001").expired();
    store.check("uid@1000 a@2000 x@3000", "-++");
}

#[test]
fn where_certainty_is_required_a_named_record_vouches_for_no_other() {
    for (request, expected) in [
        ("certain:uid@1001 a@0", "-+"),
        ("certain:uid@1001 | a@0", "-+"),
        ("certain:uid@1001 uid@1002 uid@1003 a@1004", "---+"),
        ("certain:uid@1001 a@1002 b@1003 c@1004 d@0", "-----"),
    ] {
        Store::with(request).check(request, expected);
    }
}

#[test]
fn a_request_that_has_lost_its_id_is_known_but_for_logs_without_a_time() {
    for (request, expected) in [
        ("a@1000 | span@1", "--"),
        ("key:a@1000 b@0", "-+"),
        ("key:a@1001 b@0 | span@1", "-+-"),
    ] {
        Store::with(request).without_ids().check(request, expected);
    }
}

#[test]
fn an_upload_is_decided_as_its_requests_would_be() {
    for (stored, request) in [
        ("a@1 e@5 d@4 | a@1 e@5 b@2", "e@5 d@4 e@5 b@2"),
        ("a@1 b@2 !c@3", "b@2 c@3"),
        ("A@1 b@0 c@0 D@2", "b@0 c@0 D@2 e@0"),
        ("span@1 | a@1 b@2", "span@1 span@2 | a@1 b@2"),
        ("key:a@0 !b@1000", "key:a@0 b@1000"),
    ] {
        let (store, mut empty) = (Store::with(stored), Store::default());
        let (file, rows) = (empty.upload(&[request]), empty.rows);
        let uploaded = rows.iter().map(|it| crate::UploadedRow {
            time: it.time,
            service: it.record.service(),
            level: it.record.level,
            delivery: it.delivery,
        });
        let identity = file.identities(&uploaded.collect_vec()).remove(0);
        let marks = [
            store.decide(vec![Try { identity, rows }]).marks().concat(),
            store.clone().send(request),
        ];
        let [adopted, sent] = marks.map(|it| it.replace(char::is_numeric, ""));
        assert!(
            adopted == sent && sent.contains('+') && sent.contains('-'),
            "{request}: {adopted}, {sent}"
        );
    }
}

/// Of few kinds of records, so that they meet in every order, repeated and refused.
fn any_request() -> impl Strategy<Value = String> {
    let far = 2 * MINUTE;
    let records = [
        ("a", 1001),
        ("b", 1002),
        ("c", 1003),
        ("d", 2000),
        ("e", 0),
        ("f", far + 1),
        ("g", far),
        ("span", 1000),
        ("uid", 0),
        ("uid", 1004),
    ];
    let block = (3..=records.len())
        .prop_flat_map(move |kinds| vec(select(records[..kinds].to_vec()), 1..6));
    let how = select(vec!["", "", "", "key:", "key:", "certain:"]);
    let newest = select(vec![Nanos::MAX, Nanos::MAX, Nanos::MAX, 1001, 2000]);
    (how, newest, vec(block, 1..3)).prop_map(|(how, newest, blocks)| {
        let spell = |&(body, time): &(&str, Nanos)| {
            format!("{body}@{time}{}", if time > newest { "!" } else { "" })
        };
        let mut blocks = blocks.iter().map(|it| it.iter().map(spell).join(" "));
        format!("{how}{}", blocks.join(" | "))
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases.max(5000)))]

    /// Beside a store whose ids expire now and then is one that keeps them all.
    #[test]
    fn the_id_window_changes_neither_what_is_stored_nor_any_reply(
        history in vec((any_request(), any::<bool>()), 2..9),
    ) {
        let (mut store, mut with_ids) = (Store::default(), Store::default());
        for (request, expires) in history {
            prop_assert_eq!(store.send(&request), with_ids.send(&request), "{}", request);
            if expires {
                store = store.expired();
            }
        }
    }

    /// A block is new if no earlier one has any of its pairs, though each of its logs may equal stored ones. A
    /// retry is any piece of an earlier block that has an identity.
    #[test]
    fn every_new_log_is_stored_and_no_retry_is(
        how in select(vec!["", "key:"]),
        history in vec((vec(1001..1008, 2..7), any::<[Index; 3]>(), any::<bool>()), 2..9),
    ) {
        let (mut store, mut stored) = (Store::default(), Vec::<Vec<i32>>::new());
        let mut pieces = Vec::new();
        for (block, [earlier, first, last], expires) in history {
            let mut send = |logs: &[i32]| {
                let request = logs.iter().map(|time| format!("a@{time}")).join(" ");
                store.send(&format!("{how}{request}")).matches('+').count()
            };
            let is_like = |other: &Vec<i32>| {
                block.windows(2).any(|pair| other.windows(2).contains(&pair))
                    || block.iter().sorted().eq(other.iter().sorted())
            };
            if !stored.iter().chain(&pieces).any(is_like) {
                prop_assert_eq!(send(&block), block.len());
                stored.push(block);
            }
            let block = earlier.get(&stored);
            let ends = [first, last].map(|it| it.index(block.len()));
            let piece = &block[ends[0].min(ends[1])..=ends[0].max(ends[1])];
            if !piece.iter().all_equal() {
                prop_assert_eq!(send(piece), 0, "{:?}", piece);
                pieces.push(piece.to_vec());
            }
            if expires {
                store = store.expired();
            }
        }
    }

    /// The times are fine or coarse, in any order and repeated. A piece may be one log, and may have a new one
    /// on either side unless it is.
    #[test]
    fn no_piece_of_a_retry_undoes_a_purge_whichever_ids_are_gone(
        how in select(vec!["", "key:"]),
        times in vec(select(vec![0, 1001, 1002, 1003, 2000, 3000, 4000, 2 * MINUTE]), 1..9),
        history in vec((any::<[Index; 3]>(), 0..6, any::<[bool; 2]>()), 1..6),
    ) {
        let times = [times, vec![1005]].concat();
        let request = |times: &[Nanos]| format!("{how}a@{}", times.iter().join(" a@"));
        let mut store = Store::with(&request(&times));
        for (new, ([purged, first, last], accident, sides)) in (5001..).step_by(2).zip(history) {
            store = store.purged(*purged.get(&times));
            store = match accident {
                0 => store.without_ids(),
                1 | 2 => store.without_pairs(),
                3 => store.expired(),
                _ => store,
            };
            let ends = [first, last].map(|it| it.index(times.len()));
            let piece = &times[ends[0].min(ends[1])..=ends[0].max(ends[1])];
            let [before, after] = [0, 1].map(|side| {
                Vec::from_iter((sides[side] && piece.len() > 1).then_some(new + side as Nanos))
            });
            let (stored, retry) = (store.rows.len(), request(&[&before, piece, &after].concat()));
            store.send(&retry);
            let added = store.rows[stored..].iter().map(|it| it.time).collect_vec();
            prop_assert!(!store.rows.iter().any(|it| it.is_purged && added.contains(&it.time)), "{retry}");
            prop_assert!(before.iter().chain(&after).all(|it| added.contains(it)), "{retry}");
        }
    }

    #[test]
    fn nothing_is_left_out_that_is_not_stored_whichever_ids_are_gone(
        history in vec((any_request(), 0..6), 2..9),
    ) {
        let mut store = Store::default();
        for (request, accident) in history {
            let copies = |store: &Store| store.rows.iter().counts_by(|it| (it.record.body(), it.record.log.time));
            let (before, marks) = (copies(&store), store.send(&request));
            let rows = Request::parse(&request).blocks.concat().into_iter().filter(|it| it.rejection.is_none());
            let left_out = rows.zip(marks.chars()).filter(|it| it.1 == '-').map(|it| (it.0.body(), it.0.log.time)).collect_vec();
            // One row cancels one record of each block, and may have come in an earlier block.
            let (blocks, after) = (request.split('|').count(), copies(&store));
            let cancelling = if blocks == 1 { before } else { after };
            for (record, count) in left_out.iter().counts() {
                prop_assert!(count <= cancelling.get(record).unwrap_or(&0) * blocks, "{request}: {marks}");
            }
            store = match accident {
                0 => store.without_ids(),
                1 => store.without_pairs(),
                2 | 3 => store.expired(),
                _ => store,
            };
        }
    }
}

#[test]
fn the_ties_of_a_log_that_was_left_out_come_back_from_the_row_beside_it() {
    let store = Store::with("x@0 B@2").then("A@1 x@0 B@2");
    store.with_only_the_ids_in_rows().check("A@1 x@0", "--");
}

/// The try that gave `x` its tie to `A` stored no row that could keep it.
#[test]
fn known_issue_a_tie_from_a_try_that_stored_nothing_is_lost_with_the_ids() {
    let store = Store::with("x@0 B@2").then("A@1").then("A@1 x@0 B@2");
    store.check("A@1 x@0", "--");
    store.with_only_the_ids_in_rows().check("A@1 x@0", "-+");
}

#[test]
fn a_new_log_that_equals_a_row_of_its_own_batch_is_stored_where_ids_are_lost() {
    let sound = Store::with("z@5001");
    for (requests, expected) in [
        (&["a@1001 b@1002", "a@1001"][..], "++ +"),
        (&["a@1001 b@1002 | a@1001"], "+++"),
        (&["a@1001 b@1002", "a@1001 b@1002"], "++ --2"),
        (&["a@1001 b@1002 c@1003", "b@1002 c@1003"], "+++ --2"),
    ] {
        for mut store in [sound.clone(), sound.without_ids()] {
            // A batch without any retry is kept whole, and nothing in it is compared.
            let batch = ["z@5001"].iter().chain(requests);
            let marks = store.send_all(batch.map(|it| Request::parse(it)));
            assert_eq!(marks[1..].join(" "), expected, "{requests:?}");
        }
    }
}

/// Only the request's receipt tells the third try to ask about the place of `b`, which is later than the loss.
#[test]
fn known_issue_a_log_that_a_second_try_stored_is_doubled_if_the_first_receipt_is_lost() {
    let whole = "key:a@1000000 b@9000000";
    let mut store = Store::with(&format!("{whole}!"));
    let first_try = Cutoff::through(Some(store.version), Some(1_000_000));
    assert_eq!(store.send(whole), "-+");
    store.check(whole, "--");
    (store.lasting[IdKind::Request], store.horizon.lost) = (IdSet::default(), first_try);
    store.check(whole, "-+");
}
