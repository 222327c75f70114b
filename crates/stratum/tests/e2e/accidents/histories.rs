//! Stores that are put together from copies of different times, or of copies that went on by
//! themselves. None may lose a record that a sound file holds, or acknowledge one that it lacks.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::client::Export;
use stratum_model::{ObjectName, Version};

use super::salvage::{census, holding, recover, recover_in_doubt, run, without};
use super::{Objects, copy_of, node_with_grace, put_all, stop, store_batch, until_logged};
use crate::bed::{Bed, eventually, node};
use crate::operation::starting::check_refusal;
use crate::records::{DAY, attributes, census_of, log, logs_of, now, numbered, span, spans_of};

pub(super) const UNMERGING: &str = "ingest,query,catalog";
pub(super) const STRANGER: &str = "is of another copy of the store";

/// Waits until all that has been stored is merged, and what that replaced is deleted. Its ids are then
/// under `ids/`, and a checkpoint lists the files.
pub(super) async fn settle(bed: &Bed) {
    let look = async || {
        let status = bed.client(0).status().await.unwrap();
        let (files, checkpoints) = (copy_of(bed, "data/").await, copy_of(bed, "spare/").await);
        let is_merged = |(path, bytes): (&String, &Vec<u8>)| {
            let name = ObjectName::parse(path).unwrap();
            let file = stratum_format::describe(&name, &bytes.clone().into());
            !file.unwrap().lineage.inputs.is_empty()
        };
        let is_settled = files.len() as u64 == status.files && files.iter().all(is_merged);
        is_settled && status.compaction_backlog == 0 && !checkpoints.is_empty()
    };
    eventually("it settles", look, |it| *it).await;
}

/// Runs a node on these objects for the `story`, and returns what it leaves.
pub(super) async fn going_on(
    objects: &Objects,
    roles: &str,
    story: impl AsyncFnOnce(&Bed),
) -> Objects {
    let mut bed = holding(objects).await;
    bed.cluster.nodes[0].spec = node_with_grace(roles, "1s");
    bed.cluster.start_stopped().await.unwrap();
    story(&bed).await;
    stop(&mut bed).await;
    copy_of(&bed, "").await
}

pub(super) async fn with_batch(objects: &Objects, batch: u64) -> Objects {
    going_on(objects, UNMERGING, async |bed| {
        store_batch(bed, batch).await
    })
    .await
}

pub(super) async fn with_merged_batch(objects: &Objects, batch: u64) -> Objects {
    let story = async |bed: &Bed| {
        store_batch(bed, batch).await;
        settle(bed).await;
    };
    going_on(objects, "all", story).await
}

/// As after a sync that deletes nothing.
pub(super) fn synced(target: &Objects, source: &Objects) -> Objects {
    target
        .iter()
        .chain(source)
        .map(|(path, bytes)| (path.clone(), bytes.clone()))
        .collect()
}

pub(super) fn only(objects: &Objects, prefixes: &[&str]) -> Objects {
    let mut objects = objects.clone();
    objects.retain(|path, _| prefixes.iter().any(|it| path.starts_with(it)));
    objects
}

/// Ten spans, and ten logs with a uid for each way of giving them a time.
pub(super) fn named(first: u64, time: u64) -> [Export; 2] {
    let numbers = first..first + 10;
    let lines = numbers.clone().flat_map(|number| {
        [(time, 0), (0, time), (0, 0)].map(|(stated, observed)| LogRecord {
            attributes: attributes(&[("log.record.uid", &format!("{number}-{stated}-{observed}"))]),
            observed_time_unix_nano: observed,
            ..log(stated, "paid")
        })
    });
    let spans = numbers.map(|it| span(1, it, "pay", time));
    [logs_of("shop", lines), spans_of("shop", spans)]
}

pub(super) async fn store_all(bed: &Bed, exports: &[Export]) {
    for export in exports {
        bed.store(export).await;
    }
}

#[tokio::test]
async fn ids_that_were_copied_later_than_the_files_acknowledge_nothing() {
    let (old, new) = (named(1, now()), named(11, now()));
    let store = async |objects: &Objects, exports: &[Export]| {
        let story = async |bed: &Bed| {
            store_all(bed, exports).await;
            settle(bed).await;
        };
        going_on(objects, "all", story).await
    };
    let earlier = store(&Objects::new(), &old).await;
    let later = store(&earlier, &new).await;
    let ids = ["ids/", "id-copies/"];
    let check = async |objects: Objects, words| {
        let mut bed = holding(&objects).await;
        let said = recover(&bed).await;
        assert!(said.contains(words), "{said}");
        bed.cluster.start_stopped().await.unwrap();
        store_all(&bed, &[old.clone(), new.clone()].concat()).await;
        assert_eq!(
            [bed.count("logs").await, bed.count("spans").await],
            [60, 20]
        );
    };
    tokio::join!(
        check(
            synced(&earlier, &only(&later, &ids)),
            "Some ids are forgotten"
        ),
        check(
            synced(&without(&later, &ids), &only(&earlier, &ids)),
            "lack ids"
        ),
        check(without(&later, &ids), "lack ids"),
    );
}

#[tokio::test]
async fn the_records_of_a_lost_file_are_stored_when_they_are_sent_again() {
    let (lost, spans) = (numbered(now() - 3 * DAY, 0..100), &named(1, now())[1]);
    let story = async |bed: &Bed| {
        store_all(bed, &[lost.clone(), spans.clone()]).await;
        settle(bed).await;
    };
    let store = going_on(&Objects::new(), "all", story).await;
    let mut file = only(&store, &["data/"]);
    file.retain(|path, bytes| {
        let name = ObjectName::parse(path).unwrap();
        stratum_format::describe(&name, &bytes.clone().into())
            .unwrap()
            .entry
            .rows
            == 100
    });
    let path = file.keys().next().unwrap();
    let check = async |objects: Objects| {
        let mut bed = holding(&objects).await;
        recover_in_doubt(&bed, path).await;
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.count("logs").await, 0);
        store_all(&bed, &[lost.clone(), spans.clone(), lost.clone()]).await;
        let counts = async |bed: &Bed| [bed.count("logs").await, bed.count("spans").await];
        assert_eq!(counts(&bed).await, [100, 10]);

        stop(&mut bed).await;
        put_all(&bed, &file).await;
        recover_in_doubt(&bed, STRANGER).await;
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(counts(&bed).await, [100, 10]);
    };
    let mut cut_short = store.clone();
    cut_short.get_mut(path).unwrap().truncate(100);
    tokio::join!(check(without(&store, &[path])), check(cut_short));
}

#[tokio::test]
async fn a_second_sync_into_a_recovered_copy_is_refused_and_then_recovered() {
    let first = with_batch(&Objects::new(), 0).await;
    let copy = holding(&first).await;
    recover(&copy).await;
    put_all(
        &copy,
        &without(&with_batch(&first, 1).await, &["cluster/lease"]),
    )
    .await;
    let mut bed = copy;
    check_refusal(&mut bed, &["another copy", "stratum recover"]).await;
    recover_in_doubt(&bed, STRANGER).await;
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn two_histories_that_merged_the_same_records_are_recovered_with_each_once() {
    let shared = with_merged_batch(&Objects::new(), 0).await;
    let (this, other) = tokio::join!(with_merged_batch(&shared, 1), with_merged_batch(&shared, 2));
    let this = with_merged_batch(&this, 3).await;
    let bed = holding(&synced(&this, &other)).await;
    recover_in_doubt(&bed, STRANGER).await;
    assert_eq!(census(bed).await, census_of(40));
}

#[tokio::test]
async fn a_file_that_is_put_back_after_a_recovery_outlasts_the_grace_and_is_taken_in() {
    let first = with_batch(&Objects::new(), 0).await;
    let store = with_batch(&first, 1).await;
    let mut file = only(&store, &["data/"]);
    file.retain(|path, _| !first.contains_key(path));
    let path = file.keys().next().unwrap();
    let bed = holding(&without(&store, &["catalog/", path])).await;
    recover_in_doubt(&bed, path).await;

    // An unknown index goes in the sweep in which the file would.
    let index = "index/00/default/1-0000000000000000.index";
    let story = async |bed: &Bed| {
        put_all(bed, &file).await;
        bed.put(index, b"keys".into()).await;
        let is_there = async || !copy_of(bed, index).await.is_empty();
        eventually("it is deleted", is_there, |it| !it).await;
    };
    let bed = holding(&going_on(&copy_of(&bed, "").await, UNMERGING, story).await).await;
    recover_in_doubt(&bed, STRANGER).await;
    assert_eq!(census(bed).await, census_of(20));
}

#[tokio::test]
async fn the_inputs_of_a_missing_merged_file_are_not_deleted() {
    let flushed = with_batch(&with_batch(&Objects::new(), 0).await, 1).await;
    let merged = going_on(&flushed, "all", async |bed| {
        let files = async || bed.client(0).status().await.unwrap().files;
        eventually("they are merged", files, |it| *it == 1).await;
    });
    let store = synced(
        &without(&merged.await, &["data/"]),
        &only(&flushed, &["data/"]),
    );
    let story = async |bed: &Bed| until_logged(bed, "keeping unknown objects beyond").await;
    let bed = holding(&going_on(&store, UNMERGING, story).await).await;
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    assert_eq!(census(bed).await, census_of(20));
}

/// The last sync read `spare/` later than `data/`.
#[tokio::test]
async fn a_backup_that_was_synced_again_and_again_has_each_record_once() {
    let (mut store, mut backup) = (Objects::new(), Objects::new());
    let mut first = 0;
    for runs_left in (0..3).rev() {
        let story = async |bed: &Bed| {
            // Each is larger than all before it, so they are merged.
            for _ in 0..2 {
                let end = 2 * first + 10;
                bed.store(&numbered(now(), first..end)).await;
                let files = async || bed.client(0).status().await.unwrap().files;
                eventually("they are merged", files, |it| *it == 1).await;
                first = end;
            }
            settle(bed).await;
        };
        store = going_on(&store, "all", story).await;
        backup = synced(
            &backup,
            &match runs_left {
                0 => only(&store, &["spare/"]),
                _ => store.clone(),
            },
        );
    }
    let bed = holding(&backup).await;
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    assert_eq!(census(bed).await, census_of(150));
}

/// The first backup has the flush of a log without an identity, and the second its merged file.
#[tokio::test]
async fn a_flush_from_before_a_recovery_in_doubt_is_not_doubled_by_a_backup() {
    let line = logs_of("shop", [log(now() / 1_000_000 * 1_000_000, "0")]);
    let first = going_on(&Objects::new(), UNMERGING, async |bed| {
        bed.store(&line).await
    })
    .await;
    let bed = holding(&without(&with_merged_batch(&first, 1).await, &["commits/"])).await;
    recover_in_doubt(&bed, "commits/").await;
    let later = with_batch(&copy_of(&bed, "").await, 2).await;
    let mut bed = holding(&synced(&only(&first, &["data/"]), &later)).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs").await, 21);
}

/// Ten spans are stored under a key and merged, and then stored without one. Returns how many are
/// recovered from `data/` alone, once the name of the last flush has been `changed`.
async fn recovered_namesakes(changed: fn(&mut ObjectName)) -> u64 {
    let [_, spans] = named(1, now());
    let merged = going_on(&Objects::new(), "all", async |bed| {
        bed.store(&spans.clone().with_key("first")).await;
        settle(bed).await;
    })
    .await;
    let both = going_on(&merged, UNMERGING, async |bed| {
        bed.store(&spans).await;
        assert_eq!(bed.count("spans").await, 20);
    })
    .await;
    let renamed = only(&both, &["data/"]).into_iter().map(|(path, bytes)| {
        let mut name = ObjectName::parse(&path).unwrap();
        if !merged.contains_key(&path) {
            changed(&mut name);
        }
        (name.to_string(), bytes)
    });
    let mut bed = holding(&renamed.collect()).await;
    recover_in_doubt(&bed, "commits/").await;
    bed.cluster.start_stopped().await.unwrap();
    bed.count("spans").await
}

#[tokio::test]
async fn a_flush_gives_no_record_up_to_a_namesake_in_an_older_merged_file() {
    assert_eq!(recovered_namesakes(|_| {}).await, 20);
}

/// As if the merge had begun after the flush, and left it for later.
#[tokio::test]
async fn a_flush_gives_no_record_up_to_a_namesake_that_came_under_a_key() {
    assert_eq!(
        recovered_namesakes(|name| name.began = Version(1)).await,
        20
    );
}

#[tokio::test]
async fn a_command_leaves_the_format_of_an_older_store_alone() {
    let sample = crate::operation::samples::store_of_e3ae1b8();
    let bed = crate::operation::samples::restore(&sample).await;
    let before = copy_of(&bed, "cluster/charter").await;
    let (code, said) = run(&bed, "retention", &["3650d"]).await;
    assert!(code != 0 && said.contains("older format"), "{said}");
    assert!(copy_of(&bed, "cluster/charter").await == before);
}

/// Its listing found the last merge, and had passed the places of the earlier ones before they were made.
#[tokio::test]
async fn a_backup_that_missed_a_merge_between_two_others_has_each_record_once() {
    let mut bed = holding(&Objects::new()).await;
    bed.cluster.nodes[0].spec = node("all");
    bed.cluster.start_stopped().await.unwrap();
    // Each is larger than all before it, so they are merged.
    for numbers in [0..10, 10..30, 30..70] {
        bed.store(&numbered(now(), numbers)).await;
        let files = async || bed.client(0).status().await.unwrap();
        eventually("they are merged", files, |it| {
            it.files == 1 && it.compaction_backlog == 0
        })
        .await;
    }
    stop(&mut bed).await;
    let describe = |(path, bytes): (String, Vec<u8>)| {
        let name = ObjectName::parse(&path).unwrap();
        stratum_format::describe(&name, &bytes.into()).unwrap()
    };
    let files = Vec::from_iter(copy_of(&bed, "data/").await.into_iter().map(describe));
    let merged = files.iter().filter(|it| !it.lineage.inputs.is_empty());
    let missed = merged.filter(|it| it.entry.rows < 70);
    let missed = Vec::from_iter(missed.map(|it| it.entry.object.to_string()));
    assert!(!missed.is_empty());
    let mut backup = copy_of(&bed, "").await;
    backup.retain(|path, _| !missed.contains(path));

    let bed = holding(&backup).await;
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    assert_eq!(census(bed).await, census_of(70));
}

#[tokio::test]
async fn two_restores_of_one_backup_share_no_snapshot_number() {
    let backup = with_batch(&Objects::new(), 0).await;
    let restore = async || {
        let said = recover(&holding(&backup).await).await;
        said.split([' ', ':'])
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };
    let first = restore().await;
    tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    assert!(restore().await > first + 100_000);
}

/// The second request adds no row, and its id has the time of its own arrival.
#[tokio::test]
async fn a_lost_record_without_a_time_is_not_known_by_a_later_request_that_had_it() {
    let timeless = |count: u64| {
        let with_uid = |number: u64| LogRecord {
            attributes: attributes(&[("log.record.uid", &number.to_string())]),
            ..log(0, "paid")
        };
        logs_of("shop", (0..count).map(with_uid))
    };
    let store = async |objects: &Objects, exports: &[Export]| {
        let story = async |bed: &Bed| {
            store_all(bed, exports).await;
            settle(bed).await;
        };
        going_on(objects, "all", story).await
    };
    let earlier = store(&Objects::new(), &[timeless(10)]).await;
    let spans = named(1, now())[1].clone();
    let later = store(&earlier, &[timeless(7), spans]).await;
    let file = only(&earlier, &["data/"]);
    let path = file.keys().next().unwrap();
    let mut bed = holding(&without(&later, &[path])).await;
    recover_in_doubt(&bed, path).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&timeless(7)).await;
    assert_eq!(bed.count("logs").await, 7);
}

#[tokio::test]
async fn a_recovery_says_that_it_has_forgotten_the_ids_of_a_lost_flush() {
    let store = with_batch(&Objects::new(), 0).await;
    let bed = holding(&without(&store, &["data/"])).await;
    let said = recover_in_doubt(&bed, "is not in the bucket").await;
    assert!(said.contains("Some ids are forgotten"), "{said}");
}

/// The exit code of a recovery, once bytes inside a file of the checkpoint have been overwritten.
async fn recovery_of_an_older_damaged_file(flags: &[&str]) -> i32 {
    let mut store = with_merged_batch(&Objects::new(), 0).await;
    for (_, bytes) in store.iter_mut().filter(|it| it.0.starts_with("data/")) {
        bytes[10..100].fill(0);
    }
    let bed = holding(&store).await;
    assert_eq!(run(&bed, "verify", &[]).await.0, 1);
    run(&bed, "recover", flags).await.0
}

#[tokio::test]
async fn keep_all_finds_damage_inside_an_older_file() {
    assert_eq!(recovery_of_an_older_damaged_file(&["--keep-all"]).await, 3);
}

#[tokio::test]
async fn a_plain_recovery_refuses_damage_inside_an_older_file() {
    assert_eq!(recovery_of_an_older_damaged_file(&[]).await, 1);
}

#[tokio::test]
async fn a_recovery_can_be_told_to_read_only_recent_files() {
    assert_eq!(
        recovery_of_an_older_damaged_file(&["--recent-only"]).await,
        0
    );
}

#[test]
fn a_command_makes_no_folder_of_a_mistyped_store() {
    let parent = tempfile::tempdir().unwrap();
    let typo = parent.path().join("typo");
    for words in [&["verify"][..], &["recover"], &["retention", "1d"]] {
        let mut command = std::process::Command::new(crate::bed::BINARY);
        let output = command
            .args(words)
            .arg("--store")
            .arg(&typo)
            .output()
            .unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            said.contains("there is no store") && !typo.exists(),
            "{said}"
        );
    }
}

#[tokio::test]
async fn verify_changes_nothing() {
    let store = without(&with_batch(&Objects::new(), 0).await, &["cluster/lease"]);
    let bed = holding(&store).await;
    assert_eq!(run(&bed, "verify", &[]).await.0, 0);
    assert!(copy_of(&bed, "").await == store);
}

#[tokio::test]
async fn a_new_leader_gives_the_checkpoint_its_second_copy() {
    // There is nothing to delete, which would bring a checkpoint anyway.
    let bed = holding(&with_batch(&Objects::new(), 0).await).await;
    recover(&bed).await;
    let story = async |bed: &Bed| {
        let spares = async || copy_of(bed, "spare/").await.len();
        eventually("it has a copy", spares, |it| *it > 0).await;
    };
    let store = without(&copy_of(&bed, "").await, &["spare/"]);
    going_on(&store, UNMERGING, story).await;
}

#[tokio::test]
async fn a_node_that_may_lead_raises_the_format_of_an_older_store() {
    let sample = crate::operation::samples::store_of_e3ae1b8();
    let mut bed = crate::operation::samples::restore(&sample).await;
    bed.cluster.nodes[0].spec = node(UNMERGING);
    bed.cluster.start_stopped().await.unwrap();
    let copies = only(
        &copy_of(&bed, "").await,
        &["cluster/charter", "catalog/store/"],
    );
    let format = |it: &Vec<u8>| serde_json::from_slice::<Value>(it).unwrap()["format"].take();
    assert_eq!(
        Vec::from_iter(copies.values().map(format)),
        [json!(6), json!(6)]
    );
}

/// Each kind of id, and pieces that only pairs and uids know.
#[tokio::test]
async fn no_record_is_acknowledged_by_a_file_that_is_lost_or_damaged() {
    let (time, bed) = (
        now(),
        Bed::start([node("ingest,query"), node("catalog")]).await,
    );
    let ([with_uids, spans], [more_with_uids, _]) = (named(1, time), named(6, time));
    let stored = [numbered(time, 0..100), with_uids, spans];
    store_all(&bed, &stored).await;
    let (files, older) = (copy_of(&bed, "data/").await, numbered(time - DAY, 0..100));
    bed.store(&older).await;
    let resent = [&stored[..], &[numbered(time, 7..50), more_with_uids]].concat();

    let harms: [fn(&mut Vec<u8>); 3] = [Vec::clear, |it| it.truncate(100), |it| it[10] ^= 1];
    for harm in harms {
        store_all(&bed, &stored).await;
        for (path, mut bytes) in files.clone() {
            harm(&mut bytes);
            match bytes.is_empty() {
                true => super::lose_all(&bed, &path).await,
                false => bed.put(&path, bytes).await,
            }
        }
        for export in &resent {
            let refusal = bed.client(0).send(export).await.unwrap_err();
            let names_the_cure = refusal.to_string().contains("stratum recover --keep-all");
            assert!(refusal.status() == Some(503) && names_the_cure, "{refusal}");
        }
        bed.store(&older).await;
        put_all(&bed, &files).await;
    }
    store_all(&bed, &resent).await;
    assert_eq!(bed.count("logs").await, 245);
}

#[tokio::test]
async fn equal_records_of_two_histories_are_both_kept() {
    let line = logs_of("shop", [log(now() / DAY * DAY, "equal")]);
    let shared = going_on(&Objects::new(), UNMERGING, async |bed| {
        bed.store(&line).await
    })
    .await;
    let history = async || {
        let story = async |bed: &Bed| {
            bed.store(&line).await;
            settle(bed).await;
        };
        going_on(&shared, "all", story).await
    };
    let (this, other) = tokio::join!(history(), history());
    let this = with_merged_batch(&this, 1).await;
    let mut bed = holding(&synced(&other, &this)).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs WHERE body = 'equal'").await, 3);
}
