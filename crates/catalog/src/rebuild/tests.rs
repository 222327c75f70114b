//! Buckets from which more than the catalog is lost. The simulation has the ordinary ones.

use std::{collections::BTreeSet, sync::Arc};

use itertools::Itertools;
use stratum_dedup::{FileIds, Identity, IdentityBuilder, Selection};
use stratum_model::{
    Entry, Extent, Kind, Lineage, Log, Nanos, ObjectName, Origin, Part, Signal, Tenant, TimeRange,
    Version,
};

use super::*;

/// A file is written `7:ab`: it began at version 7, and has the rows `a` and `b`. A capital letter
/// at the end tells it from another try, and is no row.
pub(crate) fn entry(file: &str) -> Arc<Entry> {
    let (began, rows) = file.split_once(':').unwrap();
    let unique = rows.bytes().fold(0, |all, it| all << 8 | u64::from(it));
    let rows = rows.trim_end_matches(char::is_uppercase).as_bytes();
    Arc::new(Entry {
        object: ObjectName {
            tenant: Tenant::default(),
            kind: Kind::Data,
            began: Version(began.parse().unwrap()),
            unique,
        },
        signal: Signal::Logs,
        bytes: 1,
        rows: rows.len() as u64,
        times: TimeRange {
            min: rows[0].into(),
            max: rows[rows.len() - 1].into(),
        }
        .into(),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        class: None,
        purge: None,
        rederiving: None,
        token_version: stratum_model::token::VERSION,
        key_layout: None,
        setback: None,
        group_bytes: 0,
        nested_keys: Default::default(),
        late: None,
        oldest_input: Default::default(),
        footer: Extent::of(0, rows),
    })
}

/// Of these live files, with its floor just after them.
fn checkpoint(live: &[&str]) -> Checkpoint {
    let live = live.iter().map(|it| entry(it)).collect_vec();
    let floor = live.iter().map(|it| it.object.began.0 + 1).max();
    Checkpoint {
        commit_floor: Version(floor.unwrap_or(0)),
        live,
        ..Checkpoint::default()
    }
}

pub(super) fn plan_of<'a>(
    checkpoint: Option<&Checkpoint>,
    inventory: &'a FileInventory,
) -> Plan<'a> {
    futures::executor::block_on(rebuild(checkpoint, inventory, &InInventory, Nanos::MIN)).unwrap()
}

/// A merged file is followed by its inputs, a damaged one begins with `!`, and a marked one with `?`.
/// One that was live at the last sweep begins with `-` if it is lost. `commits/` is there if any is marked.
fn plan_for<T>(checkpoint: Option<&Checkpoint>, bucket: &[&str], read: impl Fn(Plan) -> T) -> T {
    let (mut inventory, mut uploads) = (FileInventory::default(), Vec::new());
    let marked = bucket
        .iter()
        .filter_map(|it| it.strip_prefix('?')?.split(' ').next());
    inventory.markers = marked.map(|it| entry(it).object.clone()).collect();
    inventory.knows_all_commits = bucket.iter().any(|it| it.starts_with('?'));
    let lost = bucket.iter().filter_map(|it| it.strip_prefix('-'));
    inventory.last_live = Some(LiveList {
        version: None,
        files: lost.map(|it| entry(it).object.clone()).collect(),
        is_current: inventory.knows_all_commits,
    });
    for line in bucket.iter().filter(|it| !it.starts_with('-')) {
        let mut files = line.trim_start_matches(['!', '?']).split(' ').map(entry);
        let (entry, inputs) = (files.next().unwrap(), files.collect_vec());
        inventory.present.insert(entry.object.clone());
        let lineage = Lineage::of_merge(&inputs);
        uploads.push((Upload { entry, lineage }, line.starts_with('!')));
    }
    loop {
        let mut files = files_to_open(checkpoint, &inventory);
        if files.is_empty() {
            files = files_to_search(checkpoint, &inventory, Nanos::MIN);
        }
        if files.is_empty() {
            return read(plan_of(checkpoint, &inventory));
        }
        for (upload, is_damaged) in uploads.extract_if(.., |it| files.contains(&it.0.entry.object))
        {
            let file = upload.entry.object.clone();
            inventory.damaged.extend(is_damaged.then_some(file));
            inventory.uploads.push(upload);
        }
    }
}

#[track_caller]
fn check(live: Option<&[&str]>, bucket: &[&str], kept: &[&str], is_sure: bool) {
    let (files, warnings) = plan_for(live.map(checkpoint).as_ref(), bucket, |plan| {
        let files = plan.files.iter().map(|it| it.entry.object.clone());
        (BTreeSet::from_iter(files), plan.warnings)
    });
    let kept = kept.iter().map(|it| entry(it).object.clone()).collect();
    assert_eq!(
        (files, warnings.is_empty()),
        (kept, is_sure),
        "{warnings:?}"
    );
}

#[test]
fn a_merged_file_is_passed_over_only_if_its_inputs_are_sound() {
    let (old, merged) = (Some(&["1:a"][..]), "4:bc 2:b 3:c");
    let flushed = ["1:a", "2:b", "3:c"];
    check(old, &["1:a", "2:b", "3:c", merged], &flushed, true);
    check(old, &["1:a", "2:b", "3:c", "!4:bc 2:b 3:c"], &flushed, true);
    check(old, &["1:a", merged], &["1:a", "4:bc"], false);
    check(old, &["1:a", "2:b", merged], &["1:a", "4:bc"], false);
    check(
        old,
        &["1:a", "2:b", "!3:c", merged],
        &["1:a", "4:bc"],
        false,
    );
    check(old, &["!1:a", "2:b", "3:ab 1:a 2:b"], &["3:ab"], false);
}

#[test]
fn a_merge_replaces_the_inputs_that_remain_only_if_it_is_complete() {
    let (first, second) = ("3:a 1:ab 2:c", "3:bc 1:ab 2:c");
    check(None, &["2:c", first, second], &["3:a", "3:bc"], false);
    check(None, &["2:c", first], &["2:c", "3:a"], false);
    let bucket = ["1:ab", "2:c", first, second, "5:ad 3:a 4:d"];
    check(None, &bucket, &["3:bc", "5:ad"], false);
}

/// Here `a` had expired.
#[test]
fn a_damaged_input_gives_way_to_a_merge_that_has_fewer_rows() {
    let bucket = ["!1:ab", "2:c", "3:bc 1:ab 2:c"];
    check(None, &bucket, &["2:c", "3:bc"], false);
}

#[test]
fn of_two_tries_of_a_merge_one_is_kept() {
    check(None, &["3:abX 1:a 2:b", "3:abY 1:a 2:b"], &["3:abX"], false);
    let bucket = ["3:ab 1:a 2:b", "4:abc 1:a 2:b 3:c"];
    check(None, &bucket, &["4:abc"], false);
}

#[test]
fn a_merge_that_the_checkpoint_knows_to_be_overtaken_is_no_doubt() {
    let bucket = ["3:ab 1:a 2:b", "5:abX 1:a 2:b"];
    check(Some(&["3:ab"]), &bucket, &["3:ab"], true);
}

#[test]
fn a_lost_file_of_the_checkpoint_stays_listed_unless_others_may_have_its_rows() {
    let live = Some(&["3:ab", "3:x"][..]);
    check(live, &["3:x", "4:z"], &["3:ab", "3:x", "4:z"], false);
    // Its inputs are still there, or it has been merged twice more.
    check(live, &["1:a", "2:b", "3:x"], &["1:a", "2:b", "3:x"], false);
    check(live, &["3:x", "7:abc 5:ab 6:c"], &["3:x", "7:abc"], false);
}

#[test]
fn nothing_derived_outlasts_a_covered_file_that_is_replaced() {
    let mut old = checkpoint(&["1:a", "1:x", "1:i"]);
    old.live
        .iter_mut()
        .for_each(|it| Arc::make_mut(it).covered = true);
    Arc::make_mut(&mut old.live[2]).object.kind = Kind::Rollup;
    let kept = plan_for(Some(&old), &["1:a", "1:x", "3:ab 1:a 2:b"], |plan| {
        plan.files.into_iter().map(|it| it.entry).collect_vec()
    });
    assert_eq!(kept, [entry("1:x"), entry("3:ab")]);
}

/// A flush of one request with a key, whose log has no time and is stamped with `now`.
fn try_of_a_request(file: &str, now: Nanos) -> Upload {
    flush_with_key(file, b"key", now)
}

pub fn flush_with_key(file: &str, key: &[u8], now: Nanos) -> Upload {
    flush_of_a_log(file, Some(key), now)
}

fn flush_of_a_log(file: &str, key: Option<&[u8]>, now: Nanos) -> Upload {
    flush_of(file, &[try_of_a_log(key, now)], now)
}

fn try_of_a_log(key: Option<&[u8]>, now: Nanos) -> Identity {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, key);
    builder.add_log(&Origin::default(), &Log::default(), now, Ok(()));
    builder.finish().unwrap()
}

fn flush_of(file: &str, requests: &[Identity], now: Nanos) -> Upload {
    let requests = requests.iter().collect_vec();
    let ids = FileIds::of(&requests, &Selection::of_new(&requests), None);
    let mut entry = entry(file);
    Arc::make_mut(&mut entry).rows = requests.len() as u64;
    Arc::make_mut(&mut entry).times = TimeRange::at(now).into();
    let lineage = Lineage {
        ids: stratum_wire::encode(&ids).into(),
        ..Lineage::default()
    };
    Upload { entry, lineage }
}

fn inventory_of(uploads: impl IntoIterator<Item = Upload>) -> FileInventory {
    let uploads = Vec::from_iter(uploads);
    FileInventory {
        present: uploads.iter().map(|it| it.entry.object.clone()).collect(),
        uploads,
        ..FileInventory::default()
    }
}

#[test]
fn of_two_tries_of_a_request_the_later_is_kept_unless_it_is_damaged() {
    let mut inventory = inventory_of([try_of_a_request("1:a", 10), try_of_a_request("2:a", 20)]);
    let times = |inventory: &FileInventory| {
        let files = plan_of(None, inventory).files;
        files
            .iter()
            .map(|it| it.entry.times.hull().max)
            .collect_vec()
    };
    assert_eq!(times(&inventory), [20]);
    inventory.uploads[1].lineage.replaces = vec![entry("1:a").object.clone()];
    inventory.damaged.insert(entry("2:a").object.clone());
    assert_eq!(times(&inventory), [10]);
}

#[test]
fn of_two_tries_that_overlapped_the_later_stamp_is_kept() {
    let inventory = inventory_of([try_of_a_request("2:a", 10), try_of_a_request("1:a", 20)]);
    let kept = &plan_of(None, &inventory).files[0].entry;
    assert!(kept.times.hull().max == 20, "the earlier stamp is kept");
}

/// The earlier try's file has a newer row of another request, and `commits/` is lost.
#[test]
fn the_later_stamp_of_a_log_is_kept_though_its_file_ranks_last() {
    let mut earlier = try_of_a_request("1:a", 10);
    Arc::make_mut(&mut earlier.entry).times = TimeRange { min: 10, max: 30 }.into();
    let inventory = inventory_of([earlier, try_of_a_request("2:a", 20)]);
    let kept = plan_of(None, &inventory).files;
    assert!(kept.iter().map(|it| it.entry.times.hull().min).eq([20]));
}

/// No order of the files would do. With 40 requests they are compared in different batches.
#[test]
fn of_two_files_each_keeps_the_logs_that_it_stamped_later() {
    for count in [2, 40] {
        let flush = |file: &str, later: u8| {
            let try_of = |key: u8| try_of_a_log(Some(&[key]), 10 + Nanos::from(key % 2 == later));
            flush_of(file, &(0..count).map(try_of).collect_vec(), 10)
        };
        let inventory = inventory_of([flush("1:a", 0), flush("2:a", 1)]);
        let files = plan_of(None, &inventory).files;
        assert_eq!(files.len(), 2);
        for file in files {
            let later = u8::from(file.entry.object.began == Version(2));
            let is_earlier = (0..count).map(|key| key % 2 != later);
            assert_eq!(file.repeats, is_earlier.collect_vec());
        }
    }
}

/// The other may have another request's rows, of any time.
#[test]
fn of_two_tries_the_one_that_was_committed_is_kept() {
    for committed in [10, 20] {
        let mut inventory =
            inventory_of([10, 20].map(|it| try_of_a_request(&format!("{it}:a"), it)));
        let file = entry(&format!("{committed}:a")).object.clone();
        inventory.committed.insert(file.clone());
        let kept = plan_of(None, &inventory).files;
        assert!(kept.iter().map(|it| &it.entry.object).eq([&file]));
    }
}

/// The first try was uploaded before an upgrade, and has other ids than the second.
#[test]
fn a_legacy_try_that_was_never_committed_is_left_out_or_doubted() {
    let mut legacy = flush_with_key("1:a", b"as it was hashed then", 10);
    Arc::make_mut(&mut legacy.entry).token_version = 0;
    let retry = try_of_a_request("2:a", 20);
    let [old, new] = [&legacy, &retry].map(|it| it.entry.object.clone());
    let mut inventory = inventory_of([legacy, retry]);
    let outcome = |inventory: &FileInventory, doubt: Option<RecoveryWarning>| {
        let mut plan = plan_of(None, inventory);
        plan.warnings.extend(doubt);
        let kept = plan.keep_uncommitted_if_in_doubt(inventory, &InInventory, Nanos::MIN);
        futures::executor::block_on(kept).unwrap();
        let with_ids = plan.flushed.committed.len() + plan.flushed.in_question.len();
        (plan.files.len(), with_ids, plan.warnings)
    };
    inventory.committed.insert(new);
    assert_eq!(
        outcome(&inventory, None),
        (2, 2, vec![RecoveryWarning::Legacy(old.clone())])
    );
    inventory.knows_all_commits = true;
    assert_eq!(outcome(&inventory, None), (1, 1, vec![]));
    assert_eq!(
        outcome(&inventory, Some(RecoveryWarning::Inherited)),
        (2, 2, vec![RecoveryWarning::Inherited])
    );
    inventory.committed.insert(old);
    assert_eq!(outcome(&inventory, None), (2, 2, vec![]));
}

#[test]
fn an_upload_that_a_change_of_the_masking_has_overtaken_is_left_out_unless_it_was_committed() {
    let upload = try_of_a_request("2:a", 20);
    let (file, mut inventory) = (upload.entry.object.clone(), inventory_of([upload]));
    inventory.knows_all_commits = true;
    assert_eq!(plan_of(None, &inventory).files.len(), 1);
    let cards = crate::RuleChange::SetMasking(stratum_model::Masking {
        cards: true,
        ..Default::default()
    });
    (inventory.write_rules).change(&file.tenant, &cards, Version(3));
    assert_eq!(plan_of(None, &inventory).files.len(), 0);
    inventory.committed.insert(file);
    assert_eq!(plan_of(None, &inventory).files.len(), 1);
}

/// How many files are kept of a first try that the last commit does not know, and its retry.
fn tries_kept(key: Option<&[u8]>, is_abandoned: bool) -> usize {
    let first = flush_of_a_log("1:a", key, 10);
    let abandoned = is_abandoned.then(|| first.entry.object.clone());
    let mut inventory = inventory_of([first, flush_of_a_log("2:a", None, 20)]);
    inventory.markers.abandoned.extend(abandoned);
    inventory.committed.insert(entry("2:a").object.clone());
    inventory.knows_all_commits = true;
    plan_of(None, &inventory).files.len()
}

/// One with an id may have been committed after all, and its retry acknowledged as stored.
#[test]
fn an_abandoned_upload_loses_only_its_requests_without_an_id() {
    assert_eq!(tries_kept(None, true), 1);
    assert_eq!(tries_kept(Some(b"key"), true), 2);
}

/// Its ingester was killed between the upload and the commit. Or it is another client's equal request, whose
/// commit is lost with its copy.
#[test]
fn an_upload_without_an_identity_that_nobody_gave_up_is_kept_beside_an_equal_one() {
    assert_eq!(tries_kept(None, false), 2);
}

/// The rows that `--keep-all` would keep, sorted.
fn rows_kept(bucket: &[&str]) -> String {
    let rows = |file: &Arc<Entry>| {
        let letters = file.object.unique.to_be_bytes().into_iter().map(char::from);
        letters.filter(char::is_ascii_lowercase)
    };
    let files = plan_for(None, bucket, |plan| plan.files);
    let kept = files.iter().flat_map(|file| {
        let mut others = file.overlaps.iter().flat_map(rows).collect_vec();
        rows(&file.entry).filter(move |row| {
            let equal = others.iter().position(|it| it == row);
            equal.map(|at| others.swap_remove(at)).is_none()
        })
    });
    kept.sorted().collect()
}

#[test]
fn a_merge_that_is_incomplete_and_lacks_an_input_doubles_nothing() {
    // It was cut short before its second output, and so were two tries that cut elsewhere.
    assert_eq!(rows_kept(&["2:bd", "3:ab 1:a 2:bd"]), "abd");
    assert_eq!(rows_kept(&["3:ab 1:a 2:bcde", "4:bc 1:a 2:bcde"]), "abc");
    // The input that remains was itself merged.
    let bucket = ["1:b", "2:d", "3:bd 1:b 2:d", "5:ab 3:bd 4:a"];
    assert_eq!(rows_kept(&bucket), "abd");
}

#[test]
fn two_merges_that_shared_an_input_that_is_still_there_double_nothing() {
    assert_eq!(rows_kept(&["2:b", "4:ab 1:a 2:b", "5:bc 2:b 3:c"]), "abc");
    // Either or both lack their output for `d`.
    let (first, second) = ("4:ab 1:a 2:bd", "5:bc 2:bd 3:c");
    assert_eq!(rows_kept(&["2:bd", first, second]), "abcd");
    assert_eq!(rows_kept(&["2:bd", "4:abd 1:a 2:bd", second]), "abcd");
    assert_eq!(rows_kept(&["2:bd", first, "5:bcd 2:bd 3:c"]), "abcd");
}

#[test]
fn a_merge_is_passed_over_if_complete_ones_have_all_its_lost_inputs() {
    let (first, second) = ("4:ab 1:a 2:b", "5:bc 2:b 3:c");
    assert_eq!(rows_kept(&["1:a", "3:c", first, second]), "abc");
    assert_eq!(rows_kept(&["1:a", first, second]), "abc");
    assert_eq!(rows_kept(&["3:c", first, second]), "abc");
    assert_eq!(rows_kept(&[first, second, "7:ad 1:a 6:d"]), "abcd");
    // An incomplete one does not stand in for another.
    assert_eq!(
        rows_kept(&["1:a", "4:abd 1:a 2:bd", "5:bc 2:bd 3:c"]),
        "abcd"
    );
}

/// Each lacks its output for `c`, and what is left has as many rows as the inputs.
#[test]
fn two_tries_that_divided_their_rows_differently_do_not_make_a_complete_merge() {
    assert_eq!(rows_kept(&["2:c", "3:a 1:ab 2:c", "4:ab 1:ab 2:c"]), "abc");
}

/// Three recoveries have each cut the file, which is now lost. Only the last kept both records `a`.
#[test]
fn two_cuts_of_a_file_that_have_the_same_row_do_not_cancel_two_of_a_third() {
    let bucket = ["2:ab 1:aabcd", "3:ac 1:aabcd", "4:aad 1:aabcd"];
    assert_eq!(rows_kept(&bucket), "aabcd");
}

#[test]
fn a_merge_gives_way_to_one_that_took_all_its_lost_inputs() {
    // Each lacks an output, and the second lacks another input too.
    let (first, second) = ("4:abd 1:a 2:bde", "5:bce 2:bde 3:cf");
    assert_eq!(rows_kept(&["1:a", first, second]), "abcde");
    assert_eq!(rows_kept(&["1:a", "3:cf", first, second]), "abcdef");
    // The other `b` is another record.
    assert_eq!(
        rows_kept(&["1:b", "4:bbd 1:b 2:bd", "5:bc 2:bd 3:c"]),
        "bbcd"
    );
}

#[test]
fn a_merge_that_was_merged_again_doubles_nothing() {
    // It shared a sound input with a merge that was never committed.
    let (first, again) = ("4:ab 1:a 2:b", "7:abd 4:ab 6:d");
    assert_eq!(rows_kept(&["2:b", first, "5:bc 2:b 3:c", again]), "abcd");
    // It shared a lost one.
    assert_eq!(rows_kept(&["1:a", first, "5:bc 2:b 3:c", again]), "abcd");
    // Its other output is lost.
    let bucket = ["1:a", "2:bc", "4:ab 1:a 2:bc", again];
    assert_eq!(rows_kept(&bucket), "abcd");
}

#[test]
fn a_damaged_output_that_was_merged_again_replaces_its_inputs() {
    let (damaged, other) = ("!4:ab 1:a 2:bc", "4:c 1:a 2:bc");
    let bucket = ["1:a", "2:bc", damaged, other, "7:abd 4:ab 6:d"];
    check(None, &bucket, &["4:c", "7:abd"], false);
}

/// Two merges took the file that has `b`, each with another file, and all three are lost. Neither has
/// a marker. Nothing shows which row they shared. In the second bucket each also lacks its output for `d`.
#[test]
fn two_merges_that_shared_only_some_lost_inputs_are_both_kept_whole() {
    assert_eq!(rows_kept(&["4:ab 1:a 2:b", "5:bc 2:b 3:c"]), "abbc");
    assert_eq!(rows_kept(&["4:ab 1:a 2:bd", "5:bc 2:bd 3:c"]), "abbc");
}

/// The missing merge divided its rows by service, so the next names no ancestors. Its inputs might have
/// been others, with equal rows.
#[test]
fn files_that_no_lineage_ties_together_are_all_kept() {
    assert_eq!(rows_kept(&["1:a", "2:b", "4:c", "5:abc 3:ab 4:c"]), "aabbc");
}

/// The last merge lacks its output for `e`, so the first one's input stays. No rule works out the rows of a
/// damaged file.
#[test]
fn a_damaged_file_that_an_incomplete_merge_took_loses_no_row() {
    let bucket = ["1:a", "2:e", "!4:ae 1:a 2:e", "7:ab 4:ae 6:b"];
    assert_eq!(rows_kept(&bucket), "aabe");
}

/// The marked files were never committed. The tries that were have been merged again and deleted, and
/// the checkpoints are lost.
#[test]
fn an_upload_whose_committed_twin_is_deleted_gives_way_if_it_is_marked() {
    let merged = "6:abc 4:abY 5:c";
    assert_eq!(rows_kept(&["?3:abX 1:a 2:b", merged]), "abc");
    assert_eq!(rows_kept(&["?3:abX", merged]), "abc");
    // Not all of its requests came again.
    assert_eq!(rows_kept(&["?3:bd", merged]), "abcd");
    // It has an input that the other try did not take, or was itself merged.
    assert_eq!(rows_kept(&["2:d", "?3:ad 1:a 2:d", merged]), "abcd");
    let chain = ["?3:abX 1:a 2:b", "?6:abcX 3:abX 5:c", merged];
    assert_eq!(rows_kept(&chain), "abc");
    // Without a marker it may be live, and its rows other records that are equal.
    assert_eq!(rows_kept(&["3:abX", merged]), "aabbc");
}

#[test]
fn a_marked_file_keeps_the_rows_that_no_other_has() {
    assert_eq!(rows_kept(&["?3:ab 1:a 2:b"]), "ab");
    assert_eq!(rows_kept(&["?3:abX 1:a 2:b", "?3:abY 1:a 2:b"]), "ab");
    assert_eq!(rows_kept(&["2:b", "?3:ab 1:a 2:b"]), "ab");
    // A merge is passed over for its inputs, or takes the place of one that is damaged.
    assert_eq!(rows_kept(&["?1:a", "2:b", "3:ab 1:a 2:b"]), "ab");
    check(None, &["!1:a", "2:b", "?3:ab 1:a 2:b"], &["3:ab"], false);
}

#[test]
fn a_marked_merge_does_not_give_way_to_a_later_flush() {
    assert_eq!(rows_kept(&["?3:ab 1:a 2:b", "4:a"]), "aab");
}

/// A recovery listed it, and its marker stayed.
#[test]
fn a_file_of_the_checkpoint_gives_way_to_no_equal_row() {
    let bucket = ["?1:a", "?3:ab 1:a 2:b", "6:ac 4:a 5:c"];
    let files = plan_for(Some(&checkpoint(&["1:a"])), &bucket, |plan| plan.files);
    let listed = files.iter().find(|it| it.entry == entry("1:a")).unwrap();
    assert_eq!(listed.overlaps, []);
}

/// `4:a` was another record, equal to `1:a`.
#[test]
fn a_marked_file_gives_way_to_no_equal_row_if_a_live_file_is_lost() {
    let (lost, other) = ("-3:abY", "6:ac 4:a 5:c");
    assert_eq!(rows_kept(&["?3:abX 1:a 2:b", lost, other]), "aabc");
    assert_eq!(rows_kept(&["?3:abX", lost, other]), "aabc");
}

/// It came after the last sweep, from a node that had been frozen since before the other try. Or it is live,
/// and its rows are other records.
#[test]
fn an_upload_without_a_marker_is_kept_beside_equal_rows() {
    assert_eq!(rows_kept(&["3:abX 1:a 2:b", "6:abc 4:abY 5:c"]), "aabbc");
}

/// They are compared a batch at a time.
#[test]
fn of_any_number_of_tries_one_is_kept() {
    let inventory = inventory_of((1..=200).map(|it| try_of_a_request(&format!("{it}:a"), it)));
    let plan = plan_of(None, &inventory);
    assert_eq!((plan.files.len(), plan.repeats), (1, 199));
}
