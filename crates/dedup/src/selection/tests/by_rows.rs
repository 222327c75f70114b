//! Retries whose ids have expired, or are lost.

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};
use stratum_model::{Delivery, MINUTE, Version};

use super::*;
use crate::{BlockTimes, Cutoff, EqualRows, Fingerprint, record_ids::tests::decode};

/// All that a store is to these rules.
#[derive(Clone, Default)]
struct Model {
    lasting: Ids,
    short_lived: Ids,
    /// Each with its time, and with what stands for its block if it came under a key.
    rows: Vec<(Version, Fingerprint, Nanos, Option<u32>)>,
    /// The places among the `rows` of those that are tombstones.
    purged: Vec<usize>,
    version: Version,
    horizon: IdHorizon,
}

impl Model {
    fn with(request: &str) -> Self {
        let mut model = Self::default();
        model.send(request);
        model
    }

    fn now(&self) -> Cutoff {
        Cutoff::through(Some(self.version), Some(Nanos::MAX))
    }

    fn expired(&self) -> Self {
        let mut model = self.clone();
        (model.short_lived, model.horizon.expired) = (Ids::default(), self.now());
        model.horizon.expired_pairs = Some(self.horizon.expired_pairs());
        model
    }

    /// As release 0.2 leaves it, if all its logs state their time.
    fn without_pairs(&self) -> Self {
        let mut model = self.expired();
        model.lasting[IdKind::Block] = IdSet::default();
        model.lasting[IdKind::Record] = IdSet::default();
        model.horizon.expired_pairs = None;
        model
    }

    fn without_ids(&self) -> Self {
        let mut model = self.expired();
        (model.lasting, model.horizon.lost) = (Ids::default(), self.now());
        model
    }

    /// Purges the rows of that `time`.
    fn purged(&self, time: Nanos) -> Self {
        let mut model = self.clone();
        (model.purged).extend(self.rows.iter().positions(|it| it.2 == time));
        model.horizon.purged_before = self.horizon.purged_before.max(time + 1);
        model
    }

    /// A request may begin with `key:`, or with `certain:` if its sender cannot be told of rejections.
    /// Returns its marks, and the rows that were left out.
    fn send(&mut self, request: &str) -> (String, Vec<u128>) {
        let (how, request) = request.split_once(':').unwrap_or(("", request));
        let key = (how == "key").then_some(&b"k"[..]);
        let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, key);
        if how == "certain" {
            builder.require_certainty();
        }
        let (mut identity, [rows, as_purged]) =
            decode(builder, request, &[("service.name", "cart")]);

        let known = Known {
            stored: Ids::from_fn(|kind| self.lasting[kind].merged(&self.short_lived[kind])),
            horizon: self.horizon,
            ..Known::default()
        };
        identity.heed_forgotten_rows(&known.stored);
        let late = identity.rows_to_find(&known).into_iter();
        let late = late.map(|at| (at, rows[at as usize])).collect_vec();
        let mut equal = EqualRows::of(late.iter().map(|it| it.1));
        let newest = identity.newest_version_to_read(&known);
        let (tombstones, live): (Vec<_>, Vec<_>) =
            (self.rows.iter().enumerate()).partition(|it| self.purged.contains(&it.0));
        (live.iter().filter(|it| it.1.0 <= newest)).for_each(|it| equal.add(it.1.1));
        tombstones.iter().for_each(|it| equal.add_purged(it.1.1));
        equal.note_in(&mut identity, &late, self.horizon);
        let mut blocks = BlockTimes::of(identity.gaps_to_check());
        for &(_, row, time, key) in &self.rows {
            row.block.or(key).inspect(|&block| blocks.add(block, time));
        }
        blocks.note_in(&mut identity);
        let logs = identity.logs_that_may_be_purged(&known).into_iter();
        let logs = logs.map(|at| (at, as_purged[at as usize])).collect_vec();
        let mut equal = EqualRows::of(logs.iter().map(|it| it.1));
        tombstones.iter().for_each(|it| equal.add_purged(it.1.1));
        equal.note_purged_in(&mut identity, &logs);
        let key = identity.key_hash.map(Delivery::Key);
        let key = |row: Fingerprint| BlockTimes::block_of(key?, row.resource);
        let rows = std::iter::zip(rows, identity.rows.iter().map(|it| it.time)).collect_vec();

        let stored = known.stored;
        let mut new = Ids::clone(&Selection::of(&[&identity], &stored).ids);
        for kind in IdKind::ALL {
            let [lasting, short_lived] = new.take_families(kind);
            self.lasting[kind] = self.lasting[kind].merged(&lasting);
            self.short_lived[kind] = self.short_lived[kind].merged(&short_lived);
        }
        let marks = store(&mut stored.clone(), &[identity]).remove(0);
        let (kept, left_out): (Vec<_>, Vec<_>) =
            marks.chars().zip(rows).partition(|it| it.0 == '+');
        self.version.0 += 1;
        self.rows.extend(
            kept.into_iter()
                .map(|it| (self.version, it.1.0, it.1.1, key(it.1.0))),
        );
        (marks, left_out.into_iter().map(|it| it.1.0.hash).collect())
    }

    #[track_caller]
    fn check(&self, request: &str, expected: &str) {
        assert_eq!(self.clone().send(request).0, expected, "{request}");
    }
}

const LIVE: &str = "a@1001 b@1002 c@1003 d@1004 e@1005";

#[test]
fn rows_leave_out_all_that_lost_ids_would() {
    let model = Model::with(LIVE).without_ids();
    model.check(LIVE, "-----");
    model.check(&format!("x@1006 | {LIVE}"), "+-----");
    model.check("c@1003 d@1004 e@1005 f@1006", "---+");
    model.check("e@1005 d@1004 c@1003 b@1002 a@1001", "-----");
    // Chance could explain these, so the sender is told.
    model.check("a@1001 b@1002 d@1004 e@1005", "----4");
    model.check("c@1003 a@1001 e@1005 | x@1006", "---+3");
    model.check("a@1001 b@1002 x@1003", "--+2");
    model.check("a@1001 b@1002 x@1003 d@1004 e@1005", "--+--4");
    // A log without a time has no equal row, so it does not part its neighbours.
    model.check("a@1001 x@0 b@1002", "-+-2");
    // And these are no retries.
    model.check("a@1001 x@1002", "++");
    model.check("a@1001 a@1001 b@1002", "-+-2");
    model.check(&format!("key:{LIVE}"), "+++++");
    let coarse = Model::with("a@1000 b@2000").without_ids();
    coarse.check("a@1000 b@2000", "++");
    coarse.check("a@1000 b@2000 x@2001", "+++");
}

#[test]
fn where_an_earlier_release_dropped_the_pairs_only_a_certain_match_is_left_out() {
    for how in ["", "key:"] {
        let model = Model::with(&format!("{how}{LIVE}")).without_pairs();
        let check = |request: &str, expected| model.check(&format!("{how}{request}"), expected);
        check(LIVE, "-----");
        check(&format!("x@1006 | {LIVE}"), "+-----");
        check("c@1003 d@1004 e@1005 f@1006", "---+");
        check("e@1005 d@1004 c@1003 b@1002 a@1001", "-----");
        check("a@1001 c@1003 e@1005", "+++");
        check("a@1001 b@1002", "++");
        check("a@1001 | !x@1", "+");
    }
    let coarse = "instance@1000 instance@2000";
    let model = Model::with(coarse).without_pairs();
    model.check(&format!("{coarse} | x@1"), "--+2");
}

#[test]
fn a_long_run_of_coarse_times_is_certain_under_its_key() {
    let [first, second] = [1, 100].map(|it| lines(it * MILLISECOND, MILLISECOND, 20));
    let model = Model::with(&format!("key:{first} | {second}")).without_pairs();
    model.check(&format!("key:{first}"), &"-".repeat(20));
}

#[test]
fn so_is_one_among_the_rows_of_another_resource() {
    let first = lines(MILLISECOND, 2 * MILLISECOND, 20);
    let second = (1..=20).map(|it| format!("instance@{}", 2 * it * MILLISECOND));
    let model = Model::with(&format!("key:{first} | {}", second.format(" "))).without_pairs();
    model.check(&format!("key:{first}"), &"-".repeat(20));
}

/// Its rows are also those of one block, of which a new request under a reused key equals every other log.
#[test]
#[should_panic(expected = "++++++++++++++++++++")]
fn known_issue_a_block_among_the_rows_of_another_of_its_key_is_not() {
    let [first, second] = [1, 2].map(|it| lines(it * MILLISECOND, 2 * MILLISECOND, 20));
    let model = Model::with(&format!("key:{first} | {second}")).without_pairs();
    model.check(&format!("key:{first}"), &"-".repeat(20));
}

#[test]
fn doubt_doubles_only_logs_whose_pairs_that_release_dropped() {
    let mut model = Model::with(LIVE).without_pairs();
    model.send("x@1001 y@1002 z@1003");
    model
        .expired()
        .check("a@1001 b@1002 | x@1001 y@1002", "++--2");
}

/// Each gap spans a third of the block, so this would take hours if each were walked.
#[test]
fn a_large_block_that_is_not_in_time_order_is_compared_with_its_rows() {
    let logs = (0..100_000i64)
        .map(|it| format!("a@{}", 1001 + it * 38_197 % 100_000))
        .collect_vec();
    let (marks, _) = Model::with(&logs.join(" "))
        .without_ids()
        .send(&logs[1..].join(" "));
    assert!(!marks.contains('+'));
}

#[test]
fn one_log_out_of_a_stored_block_is_new_unless_ids_were_lost() {
    Model::with(LIVE).expired().check("a@1001", "+");
    Model::with(LIVE).expired().check("a@1001 | !x@1", "+");
    Model::with(LIVE).without_ids().check("a@1001", "-1");
    Model::with("a@1001").expired().check("a@1001 | x@1", "-+1");
}

#[test]
fn scattered_lines_that_equal_live_rows_are_kept_as_they_are_by_ids() {
    for how in ["", "key:"] {
        let model = Model::with(&format!("{how}{LIVE}"));
        for model in [model.expired(), model.without_ids(), model] {
            for new in [
                "a@1001 x@1002 c@1003",
                "a@1001 x@1002 c@1003 x@1004 e@1005",
                "a@1001 x@1002 x@1002 c@1003",
            ] {
                model.check(&format!("{how}{new}"), &"+".repeat(new.split(' ').count()));
            }
        }
    }
}

/// As `lines_that_are_all_scattered_over_a_stored_block_may_be_new`, but too late for ids.
#[test]
fn a_late_block_that_equals_every_third_stored_log_is_kept_or_counted_where_ids_are_lost() {
    let tick = 4 * MILLISECOND + 13;
    let (busy, quiet) = (lines(123_457, tick, 60), lines(123_457, 3 * tick, 20));
    let model = Model::with(&busy);
    for how in ["", "key:"] {
        let (model, quiet) = (
            Model::with(&format!("{how}{busy}")),
            format!("{how}{quiet}"),
        );
        model.expired().check(&quiet, &"+".repeat(20));
        model.without_ids().check(&quiet, &("-".repeat(20) + "20"));
    }
    (model.without_ids()).check(&format!("certain:{quiet}"), &"+".repeat(20));
    (model.without_ids()).check(&format!("certain:{busy}"), &"-".repeat(60));
}

#[test]
fn a_line_that_is_meant_twice_is_stored_twice_whichever_knows_each() {
    let (mut model, all) = (Model::with("a@1 b@2").expired(), "a@1 b@2 a@1 c@3");
    model.check(&format!("a@1 c@3 | {all}"), "++----4");
    model.send("a@1 c@3");
    model.check(all, "----4");
}

#[test]
fn one_stored_log_without_a_time_cancels_one_of_two() {
    let model = Model::with("b@1002 e@0 d@2001").expired();
    model.check("e@0 d@2001 b@1002 e@0", "---+3");
}

#[test]
fn a_stored_log_without_a_time_is_not_spent_on_a_twin_that_is_kept() {
    let mut model = Model::with("a@1001 e@0 d@2000");
    model.send("e@0 e@0 a@1001");
    model.send("d@2000 b@1002");
    for model in [model.expired(), model] {
        model.check("e@0 e@0 e@0 d@2000 b@1002", "++---3");
    }
}

#[test]
fn a_row_that_has_cancelled_a_span_by_its_name_cancels_no_other_through_a_pair() {
    let model = Model::with("key:span@1000 | b@1002 span@1000");
    let request = "key:span@1000 span@1000 b@1002 span@1000";
    model.check(request, "---+");
    model.expired().check(request, "---+");
    Model::with("b@1002 span@1000").check("span@1000 b@1002 span@1000", "--+");
}

/// The first two blocks leave one copy of the log, which begins two pairs.
#[test]
fn one_stored_log_cancels_one_however_many_pairs_it_lies_under() {
    for log in ["e@0", "e@1005"] {
        let model = Model::with(&format!("a@1001 {log} d@2001 | a@1001 {log} b@1002"));
        for model in [model.expired(), model] {
            model.check(&format!("{log} d@2001 a@1001 {log} b@1002"), "---+-4");
        }
    }
    let mut model = Model::with("a@1001 e@0 d@2000 | a@1001 e@0 b@1002").expired();
    model.send("c@1003");
    // Its first two logs have no identity by themselves.
    model.check("e@0 d@2000 a@1001 e@0 b@1002", "++---3");
}

/// Its pairs are all different, so they show only one copy.
#[test]
fn a_log_that_a_cut_block_repeats_is_counted_in_the_rows_and_in_its_batch() {
    let (head, tail) = ("a@1 b@2", "a@1 c@3");
    let whole = format!("{head} {tail}");
    Model::with(&whole).check("a@1 b@2 a@1", "---3");
    Model::with("a@1 b@2 | c@3 a@1").check("a@1 b@2 c@3 a@1", "----4");
    Model::with(&format!("{whole} d@4")).check(&whole, "----4");
    Model::with(&format!("{head} | {tail}")).check(&whole, "----4");
    Model::with(head).check(&format!("{tail} | {whole}"), "++----4");
    Model::default().check(&format!("{head} | {tail} | {whole}"), "++++----4");
    let batch = [head, tail, &whole].map(identity);
    assert_eq!(store(&mut Ids::default(), &batch), ["++", "++", "----4"]);
}

/// Two copies are stored, but both known pairs are those of the second.
#[test]
fn an_equal_row_of_another_block_cancels_no_log_in_silence() {
    let model = Model::with("a@1001 | span@1000 a@1001 span@1000");
    model.check("a@1001 span@1000 a@1001", "--+");
    model.expired().check("a@1001 span@1000 a@1001", "--+");
}

/// Both stores know the same pairs of the request, and no row can be found of a log without a time.
#[test]
fn a_repeated_log_without_a_time_is_kept_unless_ids_have_counted_it() {
    let request = "e@0 a@1 e@0 b@2";
    let twice = Model::with(&format!("{request} c@3"));
    let once = Model::with("c@3 e@0 a@1 | c@3 e@0 b@2 | a@1 e@0 b@2");
    let copies = |model: &Model| model.rows.iter().filter(|it| it.2 == 500).count();
    assert_eq!([&twice, &once].map(copies), [2, 1]);
    twice.check(request, "----4");
    once.check(request, "--+-3");
}

#[test]
fn a_cut_retry_doubles_no_repeated_log_that_has_no_time() {
    Model::with("e@0 a@1 e@0 b@2 c@3").check("e@0 a@1 e@0 b@2", "----4");
    let model = Model::with("e@0 a@1 e@0 b@2 e@0 c@3 e@0 d@4");
    model.check("e@0 b@2 e@0 c@3 e@0", "-----5");
    Model::with("e@0 a@1 e@0 b@2").check("e@0 a@1 e@0 b@2 e@0 c@3", "----++4");
}

#[test]
fn a_block_that_came_in_pieces_doubles_no_pair_that_it_repeats() {
    let model = Model::with("a@1 b@2 | c@3 a@1 | b@2 d@4");
    model.check("a@1 b@2 c@3 a@1 b@2 d@4", "------6");
}

#[test]
#[should_panic(expected = "++++")]
fn known_issue_a_pair_that_is_stored_less_often_than_its_block_has_it_is_not_doubled() {
    Model::with("a@1 b@2").check("a@1 b@2 a@1 b@2", "--++2");
}

#[test]
#[should_panic(expected = "++--")]
fn known_issue_a_log_whose_only_neighbour_in_a_piece_was_refused_is_known() {
    let model = Model::with("a@1001 b@1002 !c@1003 d@1004 e@1005");
    model.check("b@1002 c@1003 d@1004 e@1005", "-+--3");
}

/// Every block of up to six logs of three kinds, in every two or three pieces.
#[test]
fn a_block_that_came_in_pieces_then_lacks_no_log() {
    let text = |logs: &[Nanos]| logs.iter().map(|time| format!("a@{time}")).join(" ");
    let blocks =
        (4..=6).flat_map(|count| std::iter::repeat_n(1001..1004, count).multi_cartesian_product());
    for block in blocks {
        for ends in (1..3).flat_map(|cuts| (2..block.len() - 1).combinations(cuts)) {
            let (mut model, ends) = (
                Model::default(),
                [0].into_iter().chain(ends).chain([block.len()]),
            );
            for (start, end) in ends.tuple_windows().chain([(0, block.len())]) {
                model.send(&text(&block[start..end]));
            }
            let stored = model.rows.iter().map(|it| it.2).counts();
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
        let mut model = Model::with(&format!("{how}a@1 b@2! c@3! d@4! e@5!"));
        model.send(&format!("{how}!a@1 !b@2 c@3 d@4! e@5!"));
        model.send(&format!("{how}!a@1 !b@2 !c@3 !d@4 e@5"));
        model.check(&format!("{how}a@1 b@2 c@3 d@4 e@5"), marks);
    }
}

/// The same late request is a piece of the one block, and new beside the other.
#[test]
fn only_ids_can_tell_a_reused_key_from_a_cut_retry_so_they_last() {
    let late = "key:a@1001 c@1003";
    let [cut, other] = ["key:a@1001 c@1003 b@1002", "key:a@1001 b@1002 c@1003"].map(Model::with);
    cut.check(late, "--");
    other.check(late, "++");
    assert_eq!(cut.rows.iter().counts(), other.rows.iter().counts());
    cut.expired().check(late, "--");
    other.expired().check(late, "++");
}

#[test]
fn a_record_that_names_itself_needs_a_row_for_each_occurrence() {
    let model = Model::with("span@1 span@1 uid@2").expired();
    model.check("span@1 span@3 span@1 span@1 | uid@2", "-+-+-");
    model.check("key:span@1 uid@2", "++");
}

#[test]
fn under_a_key_one_stored_record_cancels_one_of_the_whole_request() {
    for (block, once, twice) in [
        ("a@1 b@2", "--++", "----+"),
        ("span@1 uid@0", "--++", "----+"),
        ("a@1 uid@2", "--++", "----+"),
    ] {
        let (one, two) = (format!("key:{block}"), format!("key:{block} | {block}"));
        Model::with(&one).check(&two, once);
        Model::with(&two).check(&format!("{two} | x@3"), twice);
    }
    Model::with("key:a@1 b@2 c@3").check("key:a@1 b@2 | b@2 c@3", "--+-");
}

#[test]
fn a_regrouped_request_with_a_key_doubles_no_log_that_two_blocks_share() {
    Model::with("key:a@1 e@0 | b@2 e@0").check("key:a@1 e@0 | b@2 e@0 | x@3", "----+");
    Model::with("key:a@1 e@0").check("key:a@1 e@0 | a@1 e@0", "--++");
    Model::with("key:a@1 e@0 | b@2 e@0").check("key:a@1 e@0 | b@2 e@0 | b@2 e@0", "----++");
}

/// That release stored both rows, and the id of only one.
#[test]
fn nor_a_span_that_release_0_2_stored_from_two_blocks() {
    let request = "key:span@1 | span@1 | span@1 | x@3";
    let mut model = Model::with("key:span@1");
    model.check(request, "-+++");
    model.rows.push(model.rows[0]);
    model.check(request, "--++");
}

#[test]
fn a_purged_log_between_refused_ones_stays_purged() {
    for how in ["", "key:"] {
        let model = Model::with(&format!("{how}{LIVE} f@1006"))
            .purged(1001)
            .purged(1003)
            .purged(1005);
        model.check(
            &format!("{how}a@1001 !b@1002 c@1003 !d@1004 e@1005"),
            "---3",
        );
    }
}

#[test]
fn a_tombstone_stops_an_equal_log_unless_its_neighbours_show_that_it_is_new() {
    for how in ["", "key:"] {
        let model = Model::with(&format!("{how}a@1001 b@2000 c@3000 d@1004")).purged(2000);
        for model in [
            model.expired(),
            model.without_pairs(),
            model.without_ids(),
            model,
        ] {
            let check = |request: &str, expected| model.check(&format!("{how}{request}"), expected);
            check("b@2000", "-1");
            check("b@2000 c@3000", "-+1");
            check("b@2000 b@2000", "-+1");
            // Under a key whose ids are lost, any equal row cancels a log.
            if how.is_empty() || model.horizon.lost == Cutoff::default() {
                check("x@1001 b@2000 y@1003", "+++");
            }
            check("x@2000", "+");
            model.check("certain:b@2000", "+");
            model.check(["key:b@2000", "b@2000"][how.len().min(1)], "+");
        }
    }
    // It had no identity, so an equal one is new.
    Model::with("key:b@2000")
        .purged(2000)
        .check("key:b@2000 c@3000", "++");
}

/// It is a second event, but its bytes are those of a piece of a retry.
#[test]
#[should_panic(expected = "-1")]
fn known_issue_a_new_log_that_equals_a_purged_one_is_rejected() {
    let model = Model::with("a@1001 b@2000 c@3000 d@1004").purged(2000);
    model.check("b@2000", "+");
}

#[test]
#[should_panic(expected = "+++")]
fn known_issue_a_purged_log_returns_among_new_neighbours() {
    let model = Model::with("a@1001 b@2000 c@3000 d@1004").purged(2000);
    model.check("x@1001 b@2000 y@1003", "+-+1");
}

#[test]
#[should_panic(expected = "++")]
fn known_issue_an_uncertain_piece_whose_pairs_release_0_2_deleted_is_doubled() {
    let model = Model::with(LIVE).without_pairs();
    model.check("a@1001 b@1002", "--2");
}

#[test]
fn a_stored_name_says_nothing_of_a_line_that_travels_with_it() {
    let model = Model::with("uid@1000 | a@2000 b@2001").expired();
    model.check("uid@1000 a@2000 x@3000", "-++");
}

#[test]
fn where_certainty_is_required_a_named_record_vouches_for_no_other() {
    for (request, expected) in [
        ("certain:uid@1001 a@0", "-+"),
        ("certain:uid@1001 | a@0", "-+"),
        ("certain:uid@1001 uid@1002 uid@1003 a@1004", "---+"),
        ("certain:uid@1001 a@1002 b@1003 c@1004 d@0", "-----"),
    ] {
        Model::with(request).check(request, expected);
    }
}

#[test]
fn a_request_that_has_lost_its_id_is_known_but_for_logs_without_a_time() {
    for (request, expected) in [
        ("a@1000 | span@1", "--"),
        ("key:a@1000 b@0", "-+"),
        ("key:a@1001 b@0 | span@1", "-+-"),
    ] {
        Model::with(request).without_ids().check(request, expected);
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
        let (mut model, mut with_ids) = (Model::default(), Model::default());
        for (request, expires) in history {
            prop_assert_eq!(model.send(&request).0, with_ids.send(&request).0, "{}", request);
            if expires {
                model = model.expired();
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
        let (mut model, mut stored) = (Model::default(), Vec::<Vec<i32>>::new());
        let mut pieces = Vec::new();
        for (block, [earlier, first, last], expires) in history {
            let mut send = |logs: &[i32]| {
                let request = logs.iter().map(|time| format!("a@{time}")).join(" ");
                model.send(&format!("{how}{request}")).0.matches('+').count()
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
                model = model.expired();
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
        let mut model = Model::with(&request(&times));
        for (new, ([purged, first, last], accident, sides)) in (5001..).step_by(2).zip(history) {
            model = model.purged(*purged.get(&times));
            model = match accident {
                0 => model.without_ids(),
                1 | 2 => model.without_pairs(),
                3 => model.expired(),
                _ => model,
            };
            let ends = [first, last].map(|it| it.index(times.len()));
            let piece = &times[ends[0].min(ends[1])..=ends[0].max(ends[1])];
            let [before, after] = [0, 1].map(|side| {
                Vec::from_iter((sides[side] && piece.len() > 1).then_some(new + side as Nanos))
            });
            let (stored, retry) = (model.rows.len(), request(&[&before, piece, &after].concat()));
            model.send(&retry);
            let added = model.rows[stored..].iter().map(|it| it.2).collect_vec();
            prop_assert!(!model.purged.iter().any(|&at| added.contains(&model.rows[at].2)), "{retry}");
            prop_assert!(before.iter().chain(&after).all(|it| added.contains(it)), "{retry}");
        }
    }

    #[test]
    fn nothing_is_left_out_that_is_not_stored_whichever_ids_are_gone(
        history in vec((any_request(), 0..6), 2..9),
    ) {
        let mut model = Model::default();
        for (request, accident) in history {
            let before = model.rows.iter().counts_by(|it| it.1.hash);
            let (marks, left_out) = model.send(&request);
            // One row cancels one record of each block, and may have come in an earlier block.
            let (blocks, after) = (request.split('|').count(), model.rows.iter().counts_by(|it| it.1.hash));
            let cancelling = if blocks == 1 { before } else { after };
            for (record, count) in left_out.iter().counts() {
                prop_assert!(count <= cancelling.get(record).unwrap_or(&0) * blocks, "{request}: {marks}");
            }
            model = match accident {
                0 => model.without_ids(),
                1 => model.without_pairs(),
                2 | 3 => model.expired(),
                _ => model,
            };
        }
    }
}
