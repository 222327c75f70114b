//! Stores are restored, copied and pointed at by hand, and not always rightly.

use std::time::Duration;

use serde_json::{Value, json};
use stratum_lab::cluster::{Cluster, Store};

use super::{
    copy_of, data_files, lose_all, node_with_grace, put_all, stop, store_batch, until_logged,
};
use crate::bed::{BINARY, Bed, eventually, node, status_of};
use crate::operation::{starting::check_refusal, verify::verify};
use crate::records::{CENSUS, census_of, now, numbered};
use crate::search::{ask, post};

const OLDER: &str = "catalog/ is older than the rest of the store";

/// Merges nothing, so that its data files are known.
async fn stopped_store(batches: std::ops::Range<u64>) -> Bed {
    let mut bed = Bed::start([node_with_grace("ingest,query,catalog", "1s")]).await;
    for batch in batches {
        store_batch(&bed, batch).await;
    }
    stop(&mut bed).await;
    bed
}

async fn check_older_copy(folders: &[&str]) {
    let mut bed = stopped_store(0..1).await;
    let mut older = copy_of(&bed, "").await;
    bed.cluster.start_stopped().await.unwrap();
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let (newer, files) = (copy_of(&bed, "").await, data_files(&bed).await);

    older.retain(|path, _| folders.iter().any(|folder| path.starts_with(folder)));
    for folder in folders {
        lose_all(&bed, folder).await;
    }
    put_all(&bed, &older).await;
    let (is_sound, said) = verify(&bed, &[]).await;
    assert!(!is_sound && said.contains(OLDER), "{said}");
    check_refusal(&mut bed, &[OLDER, "Nothing has been deleted"]).await;
    assert_eq!(data_files(&bed).await, files);

    lose_all(&bed, "catalog/").await;
    put_all(&bed, &newer).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn an_older_catalog_is_neither_served_nor_collected_from() {
    check_older_copy(&["catalog/"]).await;
}

#[tokio::test]
async fn an_older_catalog_is_found_out_though_its_lease_was_restored_too() {
    check_older_copy(&["catalog/", "cluster/"]).await;
}

/// A store that was put back whole to its first 10 rows, and has passed its old version since. With it
/// come a page and a tail from when it had 30, whose cursors were seen to outlast a plain restart.
async fn restored_under_readers() -> (Bed, [(&'static str, Value); 2]) {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let backup = copy_of(&bed, "").await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&numbered(now(), 10..30)).await;
    let first = json!({ "limit": 1, "wait_ms": 0 });
    let readers = [
        ("", ask(&bed, "", first.clone()).await),
        ("/tail", ask(&bed, "/tail", first).await),
    ];
    stop(&mut bed).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&numbered(now(), 30..40)).await;
    let mut passed = 0;
    for (route, answer) in &readers {
        let next = ask(&bed, route, json!({ "cursor": answer["next"] })).await;
        passed = answer["snapshot"].as_u64().unwrap();
        assert_ne!(next["rows"], json!([]), "{route}");
    }

    stop(&mut bed).await;
    lose_all(&bed, "").await;
    put_all(&bed, &backup).await;
    bed.cluster.start_stopped().await.unwrap();
    for first in (100..).step_by(100) {
        bed.store(&numbered(now(), first..first + 100)).await;
        if ask(&bed, "", json!({})).await["snapshot"].as_u64() > Some(passed) {
            break;
        }
    }
    (bed, readers)
}

#[tokio::test]
async fn a_cursor_outlasts_a_restart_but_not_a_restore() {
    let (bed, readers) = restored_under_readers().await;
    for (route, answer) in readers {
        let (status, said) = post(&bed, 0, route, json!({ "cursor": answer["next"] })).await;
        assert_eq!(status, 410, "{route}: {said}");
        assert!(said.to_string().contains("has been restored"), "{said}");
    }
}

#[tokio::test]
async fn a_snapshots_number_outlasts_a_restart_but_not_a_restore() {
    let (mut bed, [(_, page), _]) = restored_under_readers().await;
    for (route, field) in [("", "snapshot"), ("/tail", "after")] {
        let (status, said) = post(&bed, 0, route, json!({ field: page["snapshot"] })).await;
        assert_eq!(status, 410, "{said}");
    }

    let before = ask(&bed, "", json!({})).await;
    stop(&mut bed).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&numbered(now(), 40..50)).await;
    let again = ask(&bed, "", json!({ "snapshot": before["snapshot"] })).await;
    assert_eq!(again["rows"], before["rows"]);
    let since = ask(&bed, "/tail", json!({ "after": before["snapshot"] })).await;
    assert_eq!(since["rows"].as_array().unwrap().len(), 10);
}

#[tokio::test]
async fn a_leader_acknowledges_nothing_into_an_exact_copy_until_it_is_restarted() {
    check_pointed_at_a_copy(None).await;
}

#[tokio::test]
async fn a_leader_acknowledges_nothing_into_a_copy_that_lacks_its_probes() {
    check_pointed_at_a_copy(Some("probe/")).await;
}

/// To put every object again is, for the node, to point its endpoint at a copy.
async fn check_pointed_at_a_copy(lacking: Option<&str>) {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    store_batch(&bed, 0).await;
    // S3 tells times in whole seconds.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    bed.cluster.nodes[0].pause();
    put_all(&bed, &copy_of(&bed, "").await).await;
    if let Some(folder) = lacking {
        lose_all(&bed, folder).await;
    }
    bed.cluster.nodes[0].resume();
    let export = numbered(now(), 10..20);
    tokio::select! {
        biased;
        sent = bed.client(0).send(&export) => assert_eq!(status_of(sent), 503),
        () = until_logged(&bed, "it is a copy of the store that this node began with") => {}
    }

    bed.cluster.kill_all();
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&export).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

#[tokio::test]
async fn an_ingester_that_outlives_a_restore_stores_an_undone_request_again() {
    let mut bed = Bed::start([node("query,catalog"), node("ingest")]).await;
    store_batch(&bed, 0).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    let backup = copy_of(&bed, "").await;
    bed.cluster.start_stopped().await.unwrap();
    let undone = numbered(now(), 10..20);
    bed.store(&undone).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    lose_all(&bed, "").await;
    put_all(&bed, &backup).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(10));

    bed.store(&undone).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
}

/// The copy is of an idle, running store, so the name of the one file that it lacks proves nothing.
#[tokio::test]
async fn an_older_catalog_is_found_out_though_no_lease_and_no_name_is_newer() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    store_batch(&bed, 0).await;
    let mut older = copy_of(&bed, "catalog/").await;
    older.extend(copy_of(&bed, "cluster/").await);
    store_batch(&bed, 1).await;
    stop(&mut bed).await;
    let files = data_files(&bed).await;

    lose_all(&bed, "catalog/").await;
    lose_all(&bed, "cluster/").await;
    put_all(&bed, &older).await;
    check_refusal(&mut bed, &[OLDER, "Nothing has been deleted"]).await;
    assert_eq!(data_files(&bed).await, files);
}

#[tokio::test]
async fn an_older_catalog_that_is_put_under_running_nodes_stops_them() {
    let mut bed = stopped_store(0..1).await;
    let older = copy_of(&bed, "catalog/").await;
    bed.cluster
        .add(node_with_grace("ingest,query,catalog", "1s"))
        .unwrap();
    bed.cluster.start_stopped().await.unwrap();
    store_batch(&bed, 1).await;
    let leader = eventually(
        "one leads",
        async || bed.cluster.leader().await,
        Option::is_some,
    )
    .await
    .unwrap();
    let files = data_files(&bed).await;

    bed.cluster.nodes[1 - leader].pause();
    bed.cluster.nodes[leader].terminate().await.unwrap();
    lose_all(&bed, "catalog/").await;
    put_all(&bed, &older).await;
    bed.cluster.nodes[1 - leader].resume();
    until_logged(&bed, OLDER).await;
    let refusal = bed
        .client(1 - leader)
        .send(&numbered(now(), 20..30))
        .await
        .unwrap_err();
    assert!(
        refusal.status() == Some(503) && refusal.to_string().contains(OLDER),
        "{refusal}"
    );
    assert_eq!(data_files(&bed).await, files);
}

#[tokio::test]
async fn two_stores_that_were_copied_over_each_other_are_refused() {
    let (mut bed, other) = tokio::join!(stopped_store(0..2), stopped_store(2..9));
    put_all(&bed, &copy_of(&other, "").await).await;
    let mixed = copy_of(&bed, "").await;
    check_refusal(&mut bed, &["two stores have been copied into one place"]).await;
    assert!(copy_of(&bed, "").await == mixed);
}

#[tokio::test]
async fn half_a_copy_is_left_for_the_other_half() {
    let whole = copy_of(&stopped_store(0..2).await, "").await;
    for (first, refusal) in [("data/", "no catalog"), ("cluster/", "no catalog")] {
        let mut bed = Bed::stopped([node_with_grace("all", "1s")]);
        let half = whole
            .clone()
            .into_iter()
            .filter(|(path, _)| path.starts_with(first))
            .collect();
        put_all(&bed, &half).await;
        check_refusal(&mut bed, &[refusal]).await;
        assert_eq!(copy_of(&bed, "catalog/manifest/").await.len(), 0);

        put_all(&bed, &whole).await;
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.rows(CENSUS).await, census_of(20));
    }
}

/// The unknown file may be all that is left of the missing one's rows.
#[tokio::test]
async fn nothing_unknown_is_deleted_while_a_listed_file_is_missing() {
    let mut bed = stopped_store(0..1).await;
    let file = copy_of(&bed, "data/").await;
    lose_all(&bed, "data/").await;
    let unknown = super::salvage::renamed(file.keys().next().unwrap());
    bed.put(&unknown, b"rows".into()).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(status_of(bed.client(0).sql(CENSUS).await), 503);
    until_logged(&bed, "keeping unknown objects beyond the grace").await;
    assert_eq!(data_files(&bed).await.len(), 1);

    put_all(&bed, &file).await;
    until_logged(&bed, "deleting an unknown object").await;
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

#[tokio::test]
async fn objects_that_come_back_from_older_versions_double_nothing() {
    let mut bed = stopped_store(0..5).await;
    let (mut deleted, flushed) = (copy_of(&bed, "").await, data_files(&bed).await);
    bed.cluster.nodes[0].spec = node_with_grace("all", "1s");
    bed.cluster.start_stopped().await.unwrap();
    let are_gone = |files: &Vec<_>| !flushed.iter().any(|file| files.contains(file));
    eventually(
        "they are merged and deleted",
        async || data_files(&bed).await,
        are_gone,
    )
    .await;
    stop(&mut bed).await;

    let current = copy_of(&bed, "").await;
    deleted.retain(|path, _| !current.contains_key(path));
    put_all(&bed, &deleted).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(50));
    eventually(
        "they are deleted again",
        async || data_files(&bed).await,
        are_gone,
    )
    .await;
    assert_eq!(bed.rows(CENSUS).await, census_of(50));
}

#[tokio::test]
async fn a_node_on_the_wrong_prefix_says_that_its_store_is_new_and_harms_no_other() {
    let bed = Bed::start([node_with_grace("all", "1s")]).await;
    store_batch(&bed, 0).await;
    let right = Store::s3(bed.endpoint());
    for url in [
        right.url.rsplit_once('/').unwrap().0.to_owned(),
        format!("{}/data", right.url),
    ] {
        let wrong = Store {
            url,
            ..right.clone()
        };
        let mut idle = Cluster::new(BINARY, wrong.clone()).unwrap();
        let verify = idle
            .add(node("all"))
            .unwrap()
            .command("verify")
            .output()
            .unwrap();
        assert!(
            String::from_utf8_lossy(&verify.stderr).contains("there is no store"),
            "{verify:?}"
        );
        let insistent = node("all").env("STRATUM_NEW_STORE", "true");
        let stray = Cluster::start(BINARY, wrong, [insistent.flag("retention", "1s")])
            .await
            .unwrap();
        assert!(
            stray.nodes[0].log_tail().contains("created a new store"),
            "{}",
            stray.nodes[0].log_tail()
        );
    }
    store_batch(&bed, 1).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
    assert!(verify(&bed, &[]).await.0);
}

/// The leader has all that it needs in memory, and goes on writing after a gap in the log.
#[tokio::test]
async fn after_an_older_catalog_was_put_under_the_leader_the_next_one_does_not_serve() {
    let mut bed = stopped_store(0..1).await;
    let older = copy_of(&bed, "catalog/").await;
    bed.cluster.start_stopped().await.unwrap();
    store_batch(&bed, 1).await;
    bed.cluster.nodes[0].pause();
    lose_all(&bed, "catalog/").await;
    put_all(&bed, &older).await;
    bed.cluster.nodes[0].resume();
    bed.client(0).send(&numbered(now(), 20..30)).await.ok();
    bed.cluster.kill_all();

    let files = data_files(&bed).await;
    check_refusal(&mut bed, &["catalog/", "Nothing has been deleted"]).await;
    assert_eq!(data_files(&bed).await, files);
}
