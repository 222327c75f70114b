//! What becomes of a request that two histories could have led to. Each is a row of `docs/deduplication.md`.

use super::*;
use crate::record_ids::tests::lines;

/// It is the retry of a request whose answer was lost, or the same line was logged twice in a millisecond.
#[test]
fn a_repeat_without_an_identity_is_stored() {
    Store::with("a@1000000").check("a@1000000", "+");
}

/// Two workers that log once at every tick of a cached clock send the same bytes as one whose retry is cut.
#[test]
fn a_run_of_equal_lines_with_certain_times_is_a_retry_whoever_wrote_it() {
    let [first, second] = [60, 20].map(|count| lines(123_457, 4 * MILLISECOND + 13, count));
    Store::with(&first).check(&second, &"-".repeat(20));
}

/// The block `a b c a b c d` is cut after its third log. Its second piece is what a retry of the first
/// would be, had a Collector joined a log to that.
#[test]
fn a_piece_that_equals_part_of_another_is_taken_for_its_retry() {
    Store::with("a@1001 b@1002 c@1003").check("a@1001 b@1002 c@1003 d@1004", "---+");
}

/// It is a second event, or a piece of a retry.
#[test]
fn a_new_log_that_equals_a_purged_one_is_rejected() {
    let store = Store::with("a@1001 b@2000 c@3000 d@1004").purged(2000);
    store.check("b@2000", "-1");
}

/// The stored block was `a c b`, and this is a piece of it. Or it was `a b c`, and these are new.
#[test]
fn equal_neighbours_are_counted_as_a_retry_where_ids_are_lost_and_rows_have_no_links() {
    for stored in ["a@1001 c@1003 b@1002", "a@1001 b@1002 c@1003"] {
        let store = Store::without_links(stored).without_ids();
        store.check("a@1001 c@1003 x@1004", "--+2");
    }
}

/// The same two histories.
#[test]
fn an_uncertain_piece_whose_pairs_release_0_2_deleted_is_stored() {
    for stored in ["a@1001 c@1003 b@1002", "a@1001 b@1002 c@1003"] {
        Store::with(stored)
            .without_pairs()
            .check("a@1001 c@1003", "++");
    }
}

/// Its rows are also those of one block, of which a new request under a reused key equals every other log.
#[test]
fn a_block_that_release_0_2_stored_among_the_rows_of_another_of_its_key_is_stored() {
    let [first, second] = [1, 2].map(|it| lines(it * MILLISECOND, 2 * MILLISECOND, 20));
    for stored in [
        format!("{first} | {second}"),
        lines(MILLISECOND, MILLISECOND, 40),
    ] {
        let store = Store::with(&format!("key:{stored}")).without_pairs();
        store.check(&format!("key:{first}"), &"+".repeat(20));
    }
}

/// It is a piece of a retry, or the key is reused for lines that were logged again in the same milliseconds.
#[test]
fn a_piece_without_an_identity_is_stored_under_its_key() {
    Store::with("key:a@1000000 b@2000000 c@3000000").check("key:b@2000000 c@3000000", "++");
}

/// The purged row came under this key, and this is a piece of its retry. Or it came under another, and these are new.
#[test]
fn a_log_under_a_key_is_stored_if_its_purged_equal_does_not_show_a_key() {
    for key in ["key", "other key"] {
        let store = Store::without_links(&format!("{key}:a@1000000 b@2000000 c@3000000"));
        (store.purged(2_000_000)).check("key:b@2000000 c@3000000", "++");
    }
}

/// It is the retry of the first block, or new beside the second. Their rows are the same, with the same links.
#[test]
fn a_reordered_block_with_new_logs_among_other_rows_of_its_key_is_stored_where_ids_are_lost() {
    let [retried, other] = ["d", "e"].map(|middle| {
        Store::with(&format!(
            "key:a@1001 b@1002 c@1003 !x@1 !{middle}@2 !y@3 | z@1002"
        ))
        .without_ids()
    });
    let rows = |store: &Store| store.rows.iter().map(|it| it.fingerprint).collect_vec();
    assert_eq!(rows(&retried), rows(&other));
    retried.check("key:y@3 a@1001 d@2 c@1003 b@1002 x@1", "++++++");
}

/// The first try stored every log, so its pairs may have expired, and a rejected log has no row to be sought by.
#[test]
fn known_issue_a_coarse_piece_is_stored_again_if_a_new_rule_rejects_most_of_it() {
    let level = |number| if number == 10 { "INFO" } else { "DEBUG" };
    let log = |it: i64| format!("l{it}@{}/{}", it * MILLISECOND, level(it));
    let store = Store {
        has_rule: true,
        ..Store::with(&(1..30).map(log).join(" "))
    };
    store.check(&(1..40).map(log).join(" "), "+");
}
