//! Retries whose ids are all there.

use std::ops::Range;

use stratum_model::SECOND;

use super::*;
use crate::record_ids::tests::{identity, lines};

/// `requests` must get the `expected` marks, whether they come one by one or in one batch.
#[track_caller]
fn check(requests: &[&str], expected: &[&str]) {
    let mut store = Store::default();
    assert_eq!(
        requests.iter().map(|it| store.send(it)).collect_vec(),
        expected,
        "one by one"
    );
    let batch = requests.iter().map(|it| Request::parse(it));
    assert_eq!(Store::default().send_all(batch), expected, "together");
}

#[test]
fn a_block_is_known_in_any_request() {
    check(
        &["a@1 | b@2 c@3", "d@4 | a@1", "b@2 c@3 | e@5"],
        &["+++", "+-1", "--+2"],
    );
    check(&["a@1 | b@2 | a@1", "b@2 | c@3"], &["++-1", "-+1"]);
}

#[test]
fn a_match_that_chance_could_explain_is_never_silent() {
    let check = |block: &str, is_certain: bool| {
        let rows = identity(block).row_count();
        let told = if is_certain {
            String::new()
        } else {
            rows.to_string()
        };
        let (kept, left_out) = ("+".repeat(rows), "-".repeat(rows));
        let regrouped = format!("{block} | other@1000");
        check(
            &[block, block, &regrouped],
            &[
                &kept,
                &format!("{left_out}{told}"),
                &format!("{left_out}+{told}"),
            ],
        );
    };
    check("span@1000", true);
    check("uid@0 a@0", true);
    check(&lines(1001, 1, 2), false);
    check(&lines(1001, 1, 3), true);
    check(&lines(1001, 0, 1), false);
    // Within a microsecond of a whole millisecond, as after a trip through a double.
    check(&lines(MILLISECOND - 128, MILLISECOND, 99), false);
    check(&lines(MILLISECOND + 1000, MILLISECOND, 99), false);
    // Ticks of 100 ns, and microseconds.
    check(&lines(15_625_300, 100, 15), false);
    check(&lines(15_625_300, 100, 16), true);
    check(&lines(2000, 1000, 16), true);
    check(&lines(MILLISECOND, MILLISECOND, 16), false);
    check("instance@2000 instance@3000", false);
}

#[test]
fn a_retry_is_told_again_of_what_its_first_try_left_out() {
    let request = "a@1 | span@2";
    check(&["a@1", request, request], &["+", "-+1", "--1"]);
}

#[test]
fn pieces_of_a_block_are_known_by_two_neighbours_and_never_by_one_log() {
    check(&["a@1 b@2 c@3", "b@2 c@3 d@4"], &["+++", "--+2"]);
    check(&["a@1 b@2 c@3", "c@3 d@4"], &["+++", "++"]);
    check(
        &["a@1 b@2 c@3", "b@2 c@3 d@4", "c@3 d@4 e@5"],
        &["+++", "--+2", "--+2"],
    );
    check(&["span@1 span@2", "span@2 span@3"], &["++", "-+"]);
}

#[test]
fn a_piece_with_coarse_or_equal_times_is_known_if_it_has_an_identity_by_itself() {
    let from = |first, count| lines(first * MILLISECOND, MILLISECOND, count);
    let marks = |left_out, kept| "-".repeat(left_out) + &"+".repeat(kept);
    check(
        &[&from(1, 40), &from(25, 20), &from(1, 15)],
        &[&marks(0, 40), &(marks(16, 4) + "16"), &marks(0, 15)],
    );
    check(
        &[&from(1, 40), &from(26, 20)],
        &[&marks(0, 40), &marks(0, 20)],
    );
    check(
        &["a@1 b@1 c@1 d@1", "a@1 b@1", "c@1 d@1"],
        &["++++", "--2", "--2"],
    );
    check(
        &["uid@0 a@0 b@0 c@0", "uid@0 a@0", "b@0 c@0"],
        &["++++", "--", "++"],
    );
}

#[test]
fn a_block_with_certain_times_is_known_in_any_order() {
    let records = ["a@1001", "b@1002", "c@1002", "d@1003", "e@0"];
    let orders = records.iter().permutations(records.len());
    let orders = orders.map(|order| order.iter().join(" ")).collect_vec();
    for (first, second) in orders.iter().step_by(7).cartesian_product(&orders) {
        check(
            &[first, &format!("x@1000 | {second}")],
            &["+++++", "+-----"],
        );
    }
    check(
        &["a@0 uid@0 b@0 c@0", "c@0 b@0 a@0 uid@0"],
        &["++++", "----"],
    );
}

#[test]
fn a_reordered_block_is_kept_if_chance_could_explain_it_or_any_record_differs() {
    check(&["a@1001 b@1001", "b@1001 a@1001"], &["++", "++"]);
    let all = "+".repeat(20);
    let (up, down) = (
        lines(MILLISECOND, MILLISECOND, 20),
        lines(20 * MILLISECOND, -MILLISECOND, 20),
    );
    check(&[&up, &down], &[&all, &all]);
    let stored = "a@1001 a@1001 b@1002 c@1003";
    for other in ["c@1003 b@1002 b@1002 a@1001", "c@1003 a@1001 d@1002 a@1001"] {
        check(&[stored, other], &["++++", "++++"]);
    }
}

/// Two workers read a clock that advances every 4 ms, and log one line. The busier one logs it at
/// every tick, so each line of the other equals a stored one, as in a retry that was thinned.
#[test]
fn lines_that_are_all_scattered_over_a_stored_block_may_be_new() {
    let tick = 4 * MILLISECOND + 13;
    let (busy, quiet) = (lines(123_457, tick, 60), lines(123_457, 3 * tick, 20));
    check(&[&busy, &quiet], &[&"+".repeat(60), &"+".repeat(20)]);
}

/// Each worker skips some ticks, and for a while the two log at the same ones.
#[test]
fn a_match_of_times_that_show_ticks_is_never_silent() {
    let at = |ticks: &[Nanos]| {
        let time = |tick| 317_222_469 + tick * 4 * MILLISECOND - tick / 5;
        (ticks.iter().map(|&tick| format!("a@{}", time(tick)))).join(" ")
    };
    let (first, skips, shares) = (
        at(&[1, 2, 3, 4, 6]),
        at(&[2, 3, 4, 7]),
        at(&[1, 2, 3, 3, 5]),
    );
    check(&[&first, &first], &["+++++", "-----5"]);
    check(&[&first, &skips, &shares], &["+++++", "---+3", "---++3"]);
    let evenly = lines(123_457, MILLISECOND, 3).repeat(2) + &lines(SECOND + 123_457, 0, 1);
    check(&[&evenly, &evenly], &["+++++++", "-------"]);
    let on_a_timer = "a@1234567 a@5301234 a@9377777 a@17440001";
    check(&[on_a_timer, on_a_timer], &["++++", "----"]);
}

/// A worker on a timer reads a clock that ticks every 4 ms. No two of its times need be one tick apart.
#[test]
fn ticks_are_seen_whatever_the_least_gap() {
    for period in [6, 10, 14, 30, 61] {
        let at = |line: Nanos| format!("a@{}", 1_337_421 + line * period / 4 * 4_000_013);
        let (first, second) = ((0..9).map(at).join(" "), (1..10).map(at).join(" "));
        check(&[&first, &second], &["+++++++++", "--------+8"]);
    }
    let evenly = lines(123_457, 8 * MILLISECOND, 4) + &lines(600 * SECOND, 0, 1);
    check(&[&evenly, &evenly], &["+++++", "-----"]);
}

/// Each worker logs several times at every tick, so it skips none. A timer keeps this clock.
#[test]
fn a_match_in_a_block_whose_neighbours_share_a_time_is_never_silent() {
    let at_ticks = |bodies: &str, ticks: Range<Nanos>| {
        let time = |tick| 317_222_469 + tick * 5 * MILLISECOND + tick * tick * 70_001;
        let logs = ticks.cartesian_product(bodies.split(' '));
        (logs.map(|(tick, body)| format!("{body}@{}", time(tick)))).join(" ")
    };
    let first = at_ticks("a b", 0..5);
    check(&[&first, &first], &["++++++++++", "----------10"]);
    check(
        &[&first, &at_ticks("a b", 2..6)],
        &["++++++++++", "------++6"],
    );
}

/// Two workers read a clock that a timer keeps, and each logs one line at most of its ticks.
#[test]
fn matches_that_are_strewn_over_a_block_are_never_silent() {
    let skipping = |every: Nanos| {
        let ticks = (0..60).filter(|tick| tick % every != 0);
        let time = |tick| 317_222_469 + tick * 5 * MILLISECOND + tick * tick % 17 * 7001;
        ticks.map(|tick| format!("a@{}", time(tick))).join(" ")
    };
    let second = Store::with(&skipping(7)).send(&skipping(11));
    let left_out = second.matches('-').count();
    assert!(
        left_out > 30 && second.ends_with(&left_out.to_string()),
        "{second}"
    );

    let block = |first: Nanos, count| lines(1001 + first, 1, count);
    check(
        &[&block(0, 3), &block(6, 3), &block(0, 9)],
        &["+++", "+++", "---+++---"],
    );
    let [a, b, c] = [0, 10, 20].map(|first| block(first, 3));
    let blocks = [0, 10, 20].map(|first| block(first, 4)).join("|");
    check(
        &[&format!("{a}|{b}|{c}"), &blocks],
        &["+++++++++", "---+---+---+"],
    );
}

/// The block `a b c a b c d a` is cut after its third log.
#[test]
fn a_match_in_a_piece_that_repeats_its_own_logs_is_never_silent() {
    let three = "a@1001 b@1002 c@1003 ";
    let piece = format!("{three} d@1004 a@1001");
    check(&[three, &piece], &["+++", "---++3"]);
    check(&[&piece, &piece], &["+++++", "-----"]);
    let beside = format!("x@7 y@8 x@7 | {three} d@1004");
    check(&[three, &beside], &["+++", "+++---+"]);
}

#[test]
fn a_stored_record_cancels_only_one_of_those_that_equal_it() {
    check(
        &["span@1", "span@1 span@1", "span@1 span@1 span@1"],
        &["+", "-+", "--+"],
    );
    check(&["a@1 b@2 b@2", "a@1 b@2 b@2 b@2"], &["+++", "---+3"]);
}

/// The stored `a b` could be either of the block's two. Its rows cancel only one.
#[test]
fn a_piece_cancels_no_more_records_than_it_has_if_a_pair_occurs_twice_in_its_block() {
    let (piece, block) = ("a@1 b@1 c@2", "a@1 b@1 a@1 b@1 c@2");
    check(&[piece, block], &["+++", "--++-3"]);
    check(&[block, piece], &["+++++", "---3"]);
    check(&[block, &format!("{block} d@3")], &["+++++", "-----+5"]);
}

/// Pairs of blocks of up to six lines of three kinds, in both orders.
#[test]
fn no_stored_line_cancels_two() {
    let kinds = ["a@1001", "b@1002", "c@1003"];
    let of_length = |length| (0..length).map(|_| kinds).multi_cartesian_product();
    let blocks = (3..=6).flat_map(of_length).step_by(3);
    let blocks = blocks.collect_vec();
    for first_lines in &blocks {
        let store = Store::with(&first_lines.join(" "));
        for lines in &blocks {
            let marks = store.clone().send(&lines.join(" "));
            let left_out = std::iter::zip(lines, marks.chars()).filter(|it| it.1 == '-');
            let left_out = left_out.counts_by(|it| it.0);
            let missing = left_out.into_iter().map(|(line, count)| {
                count.saturating_sub(first_lines.iter().filter(|it| *it == line).count())
            });
            assert_eq!(missing.sum::<usize>(), 0, "{first_lines:?} {lines:?}");
        }
    }
}

#[test]
fn a_cut_retry_is_known_whichever_neighbours_its_tries_refused() {
    let block = |numbers: Range<Nanos>, old: &str| {
        let pair = |it| format!("a@{} {old}b@{}", stratum_model::DAY + 1001 + it, 1001 + it);
        numbers.map(pair).join(" ")
    };
    let (new, all) = (|it| block(it, "!"), |it| block(it, ""));
    check(
        &[&new(0..6), &all(0..3), &all(3..6), &all(1..5)],
        &["++++++", "-+-+-+", "-+-+-+", "--------"],
    );
    check(
        &[&all(0..6), &new(0..3), &new(3..6)],
        &["++++++++++++", "---", "---"],
    );
}

#[test]
fn a_request_with_a_key_keeps_its_equal_blocks_and_its_retry_is_certain() {
    check(&["key:a@1 | a@1 | span@1 | span@1"; 2], &["++++", "----"]);
}

#[test]
fn repeats_without_an_identity_or_within_one_block_are_kept() {
    check(
        &["a@1000 | b@1", "a@1000 | a@1000", "b@1 | a@1000"],
        &["++", "++", "-+1"],
    );
    check(&["span@1 span@1", "a@1 b@2 a@1 b@2"], &["++", "++++"]);
}

#[test]
fn each_record_is_stored_once_whichever_tries_refuse_it() {
    check(
        &[
            "b@2 !a@1 d@4! c@3",
            "b@2 a@1 d@4! c@3",
            "!b@2 !a@1 d@4 c@3",
            "b@2 a@1 d@4 c@3",
        ],
        &["++", "-+-2", "+-1", "----4"],
    );
    check(&["b@2 a@1 c@3", "b@2 !a@1 c@3 | x@9"], &["+++", "--+2"]);
    check(&["b@2 d@4! c@3", "b@2 d@4 c@3 | x@9"], &["++", "-+-+2"]);
    check(&["a@0 !b@1 | x@1000", "a@0 b@1 | x@1000"], &["++", "-+-2"]);
}

#[test]
fn a_record_between_the_rows_of_two_tries_does_not_pass_for_stored() {
    let tries = ["a@1 b@2! c@3!", "!a@1 !b@2 c@3", "!a@1 b@2 c@3"];
    check(&tries, &["+", "+", "+-1"]);
}

#[test]
fn two_tries_are_both_known_though_a_record_between_them_was_refused() {
    let (old, new, all) = ("a@1 b@2! c@3!", "!a@1 !b@2 c@3", "a@1 b@2 c@3");
    for [first, second] in [[old, new], [new, old]] {
        let tries = [first, second, first, second, all, all];
        check(&tries, &["+", "+", "-1", "-1", "-+-2", "---3"]);
    }
}

/// The four logs that a mute spares show only twelve times with their next neighbours.
#[test]
fn a_run_goes_on_through_logs_that_were_rejected() {
    for logs_per_time in [1, 5] {
        let block = |logs: std::ops::Range<i64>| {
            let level = |number| if number % 25 == 10 { "INFO" } else { "DEBUG" };
            let log = |it: i64| {
                format!(
                    "l{it}@{}/{}",
                    (1 + it / logs_per_time) * MILLISECOND,
                    level(it)
                )
            };
            logs.map(log).join(" ")
        };
        let muted = Store {
            has_rule: true,
            ..Store::default()
        }
        .then(&block(0..100));
        for (has_rule, logs) in itertools::iproduct!([true, false], [0..120, 3..90]) {
            for store in [muted.clone(), muted.expired()] {
                let store = Store { has_rule, ..store }.then(&block(logs.clone()));
                assert!(store.live_rows().map(|it| it.record.body()).all_unique());
                assert!(has_rule || store.live_rows().count() >= logs.clone().count());
            }
        }
    }
}
