//! Everything is sent again after a recovery that has lost ids. What is live must stay single, and what
//! is missing must be stored.

use std::time::Duration;

use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValueList, any_value::Value};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use stratum_lab::client::Export;
use stratum_lab::s3::{Faults, Outage};
use stratum_model::ObjectName;

use super::histories::{
    STRANGER, UNMERGING, going_on, named, only, settle, store_all, synced, with_batch,
    with_merged_batch,
};
use super::salvage::{holding, recover, recover_in_doubt, run, without};
use super::{Objects, copy_of, lose_all, node_with_grace, put_all, stop};
use crate::bed::{Bed, eventually, metric, node};
use crate::records::{DAY, attributes, log, logs_of, now, numbered, span, spans_of};

pub(super) const IDS: [&str; 2] = ["ids/", "id-copies/"];
const MILLISECOND: u64 = 1_000_000;

pub(super) async fn merged(objects: &Objects, exports: &[Export]) -> Objects {
    let story = async |bed: &Bed| {
        store_all(bed, exports).await;
        settle(bed).await;
    };
    going_on(objects, "all", story).await
}

/// Whatever the replies say of records that equal stored ones.
async fn send_all(bed: &Bed, exports: &[Export]) {
    for export in exports {
        bed.client(0).send(export).await.unwrap();
    }
}

pub(super) fn without_the_file_of(rows: u64, store: &Objects) -> Objects {
    let mut store = store.clone();
    store.retain(|path, bytes| {
        let name = ObjectName::parse(path).filter(|_| path.starts_with("data/"));
        let file = name.map(|it| stratum_format::describe(&it, &bytes.clone().into()));
        file.is_none_or(|it| it.unwrap().entry.rows != rows)
    });
    store
}

async fn counts(bed: &Bed) -> [u64; 2] {
    [bed.count("logs").await, bed.count("spans").await]
}

/// 170 logs and 10 spans, with each kind of identity that no row shows.
fn of_every_kind(time: u64) -> Vec<Export> {
    let coarse = time / MILLISECOND * MILLISECOND;
    let with_attributes = |number: u64| LogRecord {
        attributes: attributes(&[("z", ""), ("a", "1")]),
        observed_time_unix_nano: time + 1001 * number + 7,
        ..log(0, "")
    };
    let [_, spans] = named(1, time);
    vec![
        numbered(time, 0..100),
        logs_of("web", (0..20).map(with_attributes)),
        logs_of(
            "node",
            (0..40).map(|it| log(coarse + it / 2 * MILLISECOND, "twin")),
        ),
        logs_of("job", (0..10).map(|_| log(coarse, "equal"))).with_key("first"),
        spans.with_key("second"),
    ]
}

#[tokio::test]
async fn records_whose_ids_are_lost_are_known_by_their_rows() {
    let time = now();
    let exports = of_every_kind(time);
    let mut bed = holding(&without(&merged(&Objects::new(), &exports).await, &IDS)).await;
    assert!(recover(&bed).await.contains("lack ids"));
    // A later recovery, which lacks nothing, hands that on.
    assert!(!recover(&bed).await.contains("lack ids"));
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&numbered(time, 91..110)).await;
    assert_eq!(counts(&bed).await, [180, 10]);
    send_all(&bed, &exports).await;
    assert_eq!(counts(&bed).await, [180, 10]);

    // These equal stored records, and are new.
    let line = || log(time / MILLISECOND * MILLISECOND, "equal");
    let [_, spans] = named(1, time);
    let new = [
        logs_of("job", [line()]),
        logs_of("job", (0..10).map(|_| line())).with_key("third"),
        spans,
    ];
    store_all(&bed, &new).await;
    assert_eq!(counts(&bed).await, [191, 20]);
}

/// No recovery tells the nodes of it.
#[tokio::test]
async fn so_they_are_as_soon_as_both_copies_of_their_ids_are_gone() {
    let time = now();
    let mut exports = of_every_kind(time);
    exports.extend(named(11, time));
    let mut bed = holding(&without(&merged(&Objects::new(), &exports).await, &IDS)).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(counts(&bed).await, [200, 20]);
    send_all(&bed, &exports).await;
    assert_eq!(counts(&bed).await, [200, 20]);
}

#[tokio::test]
async fn records_without_a_time_get_their_ids_back_without_a_recovery() {
    let mut exports = Vec::from(named(11, now()));
    exports.push(exports[0].clone().with_key("one"));
    let mut bed = holding(&without(&merged(&Objects::new(), &exports).await, &IDS)).await;
    // The second process finds the marker.
    for _ in 0..2 {
        bed.cluster.start_stopped().await.unwrap();
        let before = counts(&bed).await;
        send_all(&bed, &exports).await;
        assert_eq!(counts(&bed).await, before, "they are doubled");
        stop(&mut bed).await;
    }
}

/// Whole requests keep their ids, so these retries are cut otherwise.
#[tokio::test]
async fn so_they_are_after_the_id_window_whatever_is_recovered_then() {
    let time = now();
    let exports = |logs, spans: std::ops::Range<u64>| {
        let spans = spans_of("shop", spans.map(|it| span(1, it, "pay", time)));
        [numbered(time, logs), spans]
    };
    let mut bed = Bed::start([node_with_grace("all", "1s").flag("id-window", "0s")]).await;
    store_all(&bed, &exports(0..100, 1..11)).await;
    settle(&bed).await;
    let count = async |kind| metric(&bed, &format!("stratum_catalog_ids{{kind=\"{kind}\"}}")).await;
    let ids = async || [count("request").await, count("record").await];
    eventually("only requests and blocks have ids", ids, |it| *it == [2, 0]).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;

    let check = async |lost: &[&str], flags: Option<&[&str]>| {
        let mut bed = holding(&without(&store, lost)).await;
        if let Some(flags) = flags {
            let (_, said) = run(&bed, "recover", flags).await;
            assert!(!said.contains("lack ids") || !flags.is_empty(), "{said}");
        }
        bed.cluster.start_stopped().await.unwrap();
        store_all(&bed, &exports(49..110, 6..12)).await;
        assert_eq!(counts(&bed).await, [110, 11], "without {lost:?}");
        assert!(metric(&bed, "stratum_ingest_compared_rows_total").await >= 5);
    };
    tokio::join!(
        check(&[], None),
        check(&["catalog/"], Some(&[])),
        check(
            &["catalog/", "commits/", "data/commits/"],
            Some(&["--keep-all"])
        ),
    );
}

#[tokio::test]
async fn so_is_each_of_the_equal_named_records_of_a_block() {
    let time = now();
    let line = |time| LogRecord {
        attributes: attributes(&[("log.record.uid", "1")]),
        ..log(time, "paid")
    };
    let exports = [
        logs_of("shop", [time, time, 0, 0].map(line)),
        spans_of("shop", [1, 2, 2, 2].map(|it| span(1, it, "pay", time))),
    ];
    let mut bed = holding(&without(&merged(&Objects::new(), &exports).await, &IDS)).await;
    recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    store_all(&bed, &exports).await;
    assert_eq!(counts(&bed).await, [4, 4]);
}

/// The backup read `ids/` last, after the segments of its own records had been merged with later ones.
#[tokio::test]
async fn a_backup_whose_ids_are_newer_than_its_files_stores_just_what_it_lacks() {
    let (old, new) = (numbered(now(), 0..100), numbered(now(), 100..150));
    let earlier = merged(&Objects::new(), std::slice::from_ref(&old)).await;
    let later = merged(&earlier, std::slice::from_ref(&new)).await;
    let mut segments = only(&later, &IDS);
    segments.retain(|path, _| !earlier.contains_key(path));
    let mut bed = holding(&synced(&without(&earlier, &IDS), &segments)).await;
    assert!(recover(&bed).await.contains("Some ids are forgotten"));
    bed.cluster.start_stopped().await.unwrap();
    store_all(&bed, &[old, new]).await;
    assert_eq!(bed.count("logs").await, 150);
}

#[tokio::test]
async fn a_lost_file_costs_the_records_of_later_ones_nothing() {
    let exports = [numbered(now() - 3 * DAY, 0..100), numbered(now(), 100..150)];
    let store = merged(&Objects::new(), &exports).await;
    let mut bed = holding(&without_the_file_of(100, &store)).await;
    recover_in_doubt(&bed, "is not in the bucket").await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("logs").await, 50);
    store_all(&bed, &exports).await;
    assert_eq!(bed.count("logs").await, 150);
}

/// The backup has a merged file, and lacks the flushes that it was made of, with their ids. Those come later.
#[tokio::test]
async fn a_flush_that_is_put_back_beside_its_merged_file_doubles_nothing() {
    let mut exports = of_every_kind(now());
    exports.push(logs_of("cron", [log(now() / DAY * DAY, "no identity")]));
    let story = async |bed: &Bed| store_all(bed, &exports).await;
    let flushed = going_on(&Objects::new(), UNMERGING, story).await;
    let store = only(&merged(&flushed, &[]).await, &["data/"]);
    let mut bed = holding(&store).await;
    recover_in_doubt(&bed, "commits/").await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(counts(&bed).await, [171, 10]);

    stop(&mut bed).await;
    let mut bed = holding(&copy_of(&bed, "").await).await;
    put_all(&bed, &only(&flushed, &["data/"])).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(counts(&bed).await, [171, 10]);
}

/// The retry reaches it while no node leads, and waits there for one.
#[tokio::test]
async fn an_ingester_that_was_overlooked_doubles_no_record_that_is_known_by_its_row() {
    let exports = [numbered(now(), 0..100)];
    let store = merged(&Objects::new(), &exports).await;
    let mut bed = Bed::stopped([node("query,catalog"), node("ingest")]);
    put_all(&bed, &without(&store, &["cluster/lease"])).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    for prefix in IDS {
        lose_all(&bed, prefix).await;
    }
    assert!(recover(&bed).await.contains("lack ids"));
    let (client, export) = (bed.client(1).clone(), exports[0].clone());
    let reply = tokio::spawn(async move { client.send(&export).await });
    bed.cluster.start_stopped().await.unwrap();
    reply.await.unwrap().ok();
    assert_eq!(bed.count("logs").await, 100);
}

/// It is looking for the lost file all through the recovery.
#[tokio::test]
async fn an_ingester_that_was_overlooked_acknowledges_no_retry_of_what_a_recovery_gave_up() {
    let exports = [numbered(now(), 0..100)];
    let store = merged(&Objects::new(), &exports).await;
    let lost = only(&store, &["data/"]).pop_first().unwrap().0;
    let mut bed = Bed::stopped([node("query,catalog"), node("ingest")]);
    put_all(&bed, &without(&store, &["cluster/lease", &lost])).await;
    bed.cluster.start_stopped().await.unwrap();
    let silence = Faults {
        outage: Some(Outage::Silence),
        path_contains: lost,
        ..Faults::default()
    };
    bed.bucket.set_faults(&silence).await.unwrap();
    let (client, export) = (bed.client(1).clone(), exports[0].clone());
    let reply = tokio::spawn(async move { client.send(&export).await });
    // Were its ids not looked up by then, the test would pass and show nothing.
    tokio::time::sleep(Duration::from_millis(500)).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    bed.cluster.start_stopped().await.unwrap();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    if reply.await.unwrap().is_err() {
        bed.store(&exports[0]).await;
    }
    assert_eq!(bed.count("logs").await, 100);
}

/// The runbook's steps: a merged file is lost, its records are sent `again`, and then it turns up.
async fn kept_once_a_lost_file_is_back(first: &[Export], again: &[Export]) -> [u64; 2] {
    let store = merged(&Objects::new(), first).await;
    let mut bed = holding(&without(&store, &["data/"])).await;
    recover_in_doubt(&bed, "is not in the bucket").await;
    bed.cluster.start_stopped().await.unwrap();
    store_all(&bed, again).await;
    stop(&mut bed).await;
    put_all(&bed, &only(&store, &["data/"])).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    counts(&bed).await
}

#[tokio::test]
async fn a_file_that_turns_up_doubles_no_named_record_that_was_changed_on_its_way() {
    let time = now();
    let exports = |via, other: u64| {
        let line = |(uid, time)| LogRecord {
            attributes: attributes(&[("log.record.uid", uid), ("via", via)]),
            observed_time_unix_nano: now(),
            ..log(time, "paid")
        };
        let mut spans = [1, 2 + other].map(|it| span(1, it, "pay", time));
        spans[0].attributes = attributes(&[("via", via)]);
        // The first of each is the same record in both tries, and no other is.
        let lines = [
            ("same", time),
            ("reused", time + other),
            (via, time),
            ("", time),
        ];
        [logs_of("shop", lines.map(line)), spans_of("shop", spans)]
    };
    let kept = kept_once_a_lost_file_is_back(&exports("a", 0), &exports("b", 1)).await;
    assert_eq!(kept, [7, 3]);
}

/// A row does not say whether it stated its time. If it did, its uid may be another log's too.
#[tokio::test]
async fn a_file_that_turns_up_keeps_its_log_beside_one_of_the_same_uid_at_another_time() {
    let line = LogRecord {
        attributes: attributes(&[("log.record.uid", "1")]),
        ..log(0, "paid")
    };
    let exports = [logs_of("shop", [line])];
    let [logs, _] = kept_once_a_lost_file_is_back(&exports, &exports).await;
    assert_eq!(logs, 2);
}

/// Both merges have the first request and another of their own, and their inputs are gone.
#[tokio::test]
async fn a_merge_that_was_never_listed_doubles_no_named_record() {
    let time = now();
    let with = async |store: &Objects, first| {
        let [_, spans] = named(first, time);
        going_on(store, UNMERGING, async |bed| bed.store(&spans).await).await
    };
    let shared = with(&Objects::new(), 1).await;
    let merged_with = async |first| merged(&with(&shared, first).await, &[]).await;
    let (live, other) = tokio::join!(merged_with(11), merged_with(21));
    let mut store = only(&live, &["data/"]);
    for (path, bytes) in only(&other, &["data/"]) {
        let marker = path.replace("data/", "unlisted/").replace(".parquet", "");
        store.extend([(path, bytes), (marker, Vec::new())]);
    }
    let mut bed = holding(&store).await;
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.count("spans").await, 30);
}

/// Each request has 3 coarse logs of one day and 10 of another, too few for an identity of their own.
#[tokio::test]
async fn a_lost_file_costs_the_other_rows_of_its_requests_nothing() {
    let noon = now() / DAY * DAY - DAY / 2;
    let lines = |time, count| (0..count).map(move |it| log(time + it * MILLISECOND, "paid"));
    let exports = [("web", 0), ("shop", 6)].map(|(service, more)| {
        let logs = lines(noon - DAY, 3).chain(lines(noon, 10 + more));
        logs_of(service, logs).with_key(service)
    });
    let store = merged(&Objects::new(), &exports).await;
    let check = async |lost| {
        let mut bed = holding(&without_the_file_of(lost, &store)).await;
        recover_in_doubt(&bed, "is not in the bucket").await;
        bed.cluster.start_stopped().await.unwrap();
        store_all(&bed, &exports).await;
        assert_eq!(bed.count("logs").await, 32, "{lost} were lost");
    };
    tokio::join!(check(6), check(26));
}

#[tokio::test]
async fn a_row_is_known_whatever_the_order_of_its_nested_keys() {
    let time = now();
    let export = |pairs: &[(&str, &str)]| {
        let values = attributes(pairs);
        let map = Some(AnyValue {
            value: Some(Value::KvlistValue(KeyValueList { values })),
        });
        let lines = (0..10).map(|it| {
            let mut line = log((time + 1234 * it) | 1, "");
            line.attributes = attributes(&[("map", "")]);
            (line.body, line.attributes[0].value) = (map.clone(), map.clone());
            line
        });
        logs_of("shop", lines)
    };
    let store = merged(&Objects::new(), &[export(&[("a", "1"), ("b", "2")])]).await;
    let mut bed = holding(&without(&store, &IDS)).await;
    recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    send_all(&bed, &[export(&[("b", "2"), ("a", "1")])]).await;
    assert_eq!(bed.count("logs").await, 10);
    send_all(&bed, &[export(&[("b", "1"), ("a", "2")])]).await;
    assert_eq!(bed.count("logs").await, 20);
}

/// Only the checkpoint of the first recovery told which rows it had lacked.
#[tokio::test]
async fn old_ids_that_are_put_back_without_a_checkpoint_vouch_for_no_lost_row() {
    let exports = [numbered(now() - 3 * DAY, 0..100), numbered(now(), 100..150)];
    let backup = merged(&Objects::new(), &exports).await;
    let check = async |has_run| {
        let bed = holding(&without_the_file_of(100, &backup)).await;
        recover_in_doubt(&bed, "is not in the bucket").await;
        let mut store = copy_of(&bed, "").await;
        if has_run {
            store = going_on(&store, UNMERGING, async |_| {}).await;
        }
        let store = without(&store, &["catalog/", "checkpoints/", "spare/"]);
        let mut bed = holding(&synced(&store, &only(&backup, &IDS))).await;
        let (code, said) = run(&bed, "recover", &["--keep-all"]).await;
        assert!(code == 0 || code == 3, "{said}");
        bed.cluster.start_stopped().await.unwrap();
        send_all(&bed, &exports).await;
        assert_eq!(bed.count("logs").await, 150, "{has_run}: {said}");
    };
    tokio::join!(check(true), check(false));
}

/// Counts the logs of the service `web`, once the flush of one history has been put beside another that
/// has merged its own `exports`.
async fn kept_of_two_histories(flushed: Export, exports: &[Export]) -> u64 {
    let shared = with_batch(&Objects::new(), 0).await;
    let story = async |bed: &Bed| bed.store(&flushed).await;
    let (other, this) = tokio::join!(
        going_on(&shared, UNMERGING, story),
        merged(&shared, exports)
    );
    let mut bed = holding(&synced(&only(&other, &["data/"]), &this)).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.count("logs WHERE service = 'web'").await
}

/// Their times give them an identity, which is not certain.
fn coarse_lines() -> Vec<LogRecord> {
    let first = now() / MILLISECOND - 40;
    Vec::from_iter((first..first + 40).map(|it| log(it * MILLISECOND, "paid")))
}

/// The order changes the block's delivery, as it does if a release that keeps none stores one of the tries.
#[tokio::test]
async fn a_flush_of_another_history_gives_way_to_a_stored_id_whatever_the_deliveries() {
    let mut lines = coarse_lines();
    lines[0].attributes = attributes(&[("log.record.uid", "1")]);
    let reversed = [logs_of("web", lines.iter().rev().cloned())];
    assert_eq!(
        kept_of_two_histories(logs_of("web", lines), &reversed).await,
        40
    );
}

/// They look just like the equal lines of two senders.
#[tokio::test]
async fn logs_that_two_histories_got_in_different_cuts_are_all_kept() {
    let lines = coarse_lines();
    let halves = [&lines[..20], &lines[20..]].map(|it| logs_of("web", it.to_vec()));
    let kept = kept_of_two_histories(logs_of("web", lines), &halves).await;
    assert_eq!(kept, 80);
}

/// Its row has the time of its first arrival, which the retry does not know.
#[tokio::test]
async fn a_recovery_gives_a_keyed_log_without_a_time_its_id_back() {
    let export = [logs_of("shop", [log(0, "paid")]).with_key("first")];
    let mut bed = holding(&without(&merged(&Objects::new(), &export).await, &IDS)).await;
    recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    store_all(&bed, &export).await;
    assert_eq!(bed.count("logs").await, 1);
}

/// Each history has stored a block with certain times, and the two have one line in common.
#[tokio::test]
async fn lines_of_two_histories_that_are_equal_to_the_nanosecond_are_both_kept() {
    let (time, shared) = (now(), with_batch(&Objects::new(), 0).await);
    let exports = [1, 2].map(|history: u64| {
        let own = (1..5).map(|it| log(time / DAY * DAY + 1001 * it + 7, &history.to_string()));
        [logs_of(
            "web",
            own.chain([log(time / DAY * DAY + 9007, "equal")]),
        )]
    });
    let (this, other) = tokio::join!(merged(&shared, &exports[0]), merged(&shared, &exports[1]));
    let mut bed = holding(&synced(&other, &with_merged_batch(&this, 1).await)).await;
    recover_in_doubt(&bed, STRANGER).await;
    bed.cluster.start_stopped().await.unwrap();
    let kept = bed.count("logs WHERE body = 'equal'").await;
    assert_eq!(kept, 2);
}

/// Nothing that is left says that the ids and the tombstones are sealed.
#[tokio::test]
async fn a_tenant_that_has_masked_keeps_its_purges_when_the_write_rules_are_lost() {
    let logs = (0..20).map(|number| LogRecord {
        attributes: attributes(&[("log.record.uid", &number.to_string())]),
        ..log(
            0,
            &format!(
                "4111111111111111 {}",
                ["forget", "keep"][usize::from(number >= 5)]
            ),
        )
    });
    let export = logs_of("pay", logs);
    let story = async |bed: &Bed| {
        let mask = async |cards: bool| {
            let request = bed
                .client(0)
                .put("/api/v1/masking")
                .json(&serde_json::json!({ "cards": cards }));
            assert_eq!(crate::removal::call(request).await.0, 200);
        };
        mask(true).await;
        bed.store(&export).await;
        let request = serde_json::json!({ "query": "forget", "from": "now-1d" });
        let (_, purge) =
            crate::removal::call(bed.client(0).post("/api/v1/purges").json(&request)).await;
        crate::removal::until_purge_is(bed, &purge, "erased").await;
        mask(false).await;
    };
    let store = going_on(&Objects::new(), "all", story).await;
    let lost = [
        "catalog/",
        "commits/",
        "data/commits/",
        "checkpoints/",
        "spare/",
    ];
    let mut bed = holding(&without(&store, &lost)).await;
    assert_eq!(run(&bed, "recover", &["--keep-all"]).await.0, 3);
    bed.cluster.start_stopped().await.unwrap();
    send_all(&bed, &[export]).await;
    assert_eq!(bed.count("logs").await, 15);
}
