//! No recovery, backup or restore undoes a purge, or forgets the retention rules.

use serde_json::json;
use stratum_lab::{client::Export, s3::Faults};
use stratum_model::ObjectName;

use super::{copy_of, lose_all, node_with_grace, put_all, stop};
use crate::bed::{Bed, eventually, node};
use crate::records::{DAY, HOUR, log, logs_of, now, rfc3339, span, spans_of};
use crate::removal::{
    SECRETS, call, leaky, places_with_the_secret, purge_the_secret, until_purge_is,
};

async fn recover(bed: &mut Bed, lost: &[&str], flags: &[&str]) -> String {
    for folder in lost {
        lose_all(bed, folder).await;
    }
    let output = bed.cluster.nodes[0]
        .command("recover")
        .args(flags)
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(report.contains("can be served"), "{output:?}");
    bed.cluster.start_stopped().await.unwrap();
    report
}

async fn check_only_others_are_left(bed: &Bed, count: u64) {
    let counts = bed
        .rows("SELECT count(body), count(attributes['card']) FROM logs")
        .await;
    assert_eq!(
        (counts, bed.count("logs").await),
        (json!([[count, 0]]), count)
    );
}

#[tokio::test]
async fn a_recovery_from_the_flushed_files_keeps_a_purge_and_the_rules() {
    let mut bed = Bed::start([node("all")]).await;
    let export = leaky("pay", now() - HOUR, 100);
    bed.store(&export).await;
    bed.store(&leaky("noisy", now() - 5 * DAY, 100)).await;
    let rules = json!({ "retention": "20days", "rules": [{ "query": "service:noisy", "retention": "3days" }] });
    call(bed.client(0).put("/api/v1/retention").json(&rules)).await;
    let purge = purge_the_secret(&bed).await;
    assert_eq!(purge["rows"], 20, "hidden rows are purged too");
    until_purge_is(&bed, &purge, "removed").await;
    bed.cluster.kill_all();

    let report = recover(&mut bed, &["catalog/"], &[]).await;
    assert!(report.contains("20 records had been purged"), "{report}");
    bed.store(&export).await;
    check_only_others_are_left(&bed, 90).await;
    assert_eq!(call(bed.client(0).get("/api/v1/retention")).await.1, rules);
    call(
        bed.client(0)
            .put("/api/v1/retention")
            .json(&json!({ "retention": "20d", "rules": [] })),
    )
    .await;
    check_only_others_are_left(&bed, 180).await;
}

#[tokio::test]
async fn files_that_are_put_back_from_before_a_purge_are_purged_and_erased_again() {
    let mut bed = Bed::start([node_with_grace("all", "24h")]).await;
    let export = leaky("pay", now() - HOUR, 100);
    bed.store(&export).await;
    let is_saved = |it: &super::Objects| !it.is_empty();
    eventually(
        "a checkpoint lists the merged file",
        async || copy_of(&bed, "spare/").await,
        is_saved,
    )
    .await;
    let mut before = super::Objects::new();
    for folder in ["checkpoints/", "data/", "index/", "rollup/"] {
        before.extend(copy_of(&bed, folder).await);
    }
    let purge = purge_the_secret(&bed).await;
    until_purge_is(&bed, &purge, "erased").await;
    stop(&mut bed).await;
    for folder in ["checkpoints/", "spare/"] {
        lose_all(&bed, folder).await;
    }
    put_all(&bed, &before).await;

    recover(
        &mut bed,
        &["catalog/", "ids/", "id-copies/"],
        &["--keep-all"],
    )
    .await;
    check_only_others_are_left(&bed, 90).await;
    bed.cluster.fleet("ingest").send(&export).await.unwrap();
    until_purge_is(&bed, &purge, "erased").await;
    check_only_others_are_left(&bed, 90).await;
    assert_eq!(places_with_the_secret(&bed).await, Default::default());
}

#[tokio::test]
async fn no_purge_is_undone_in_silence_for_want_of_its_tombstones() {
    let mut bed = Bed::start([node("all")]).await;
    bed.store(&leaky("pay", now() - HOUR, 100)).await;
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    stop(&mut bed).await;
    let mut tombstones = copy_of(&bed, "tombstones/").await;
    let try_to_recover = |flags: &[&str], code, expected| {
        let output = bed.cluster.nodes[0]
            .command("recover")
            .args(flags)
            .output()
            .unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "{said}");
        assert!(
            said.contains("tombstones/") && said.contains(expected),
            "{said}"
        );
    };
    for folder in ["catalog/", "tombstones/"] {
        lose_all(&bed, folder).await;
    }
    try_to_recover(&[], 1, "purged records could come back");
    tombstones.values_mut().for_each(|bytes| bytes[0] ^= 1);
    put_all(&bed, &tombstones).await;
    try_to_recover(&[], 1, "purged records could come back");
    try_to_recover(&["--keep-all"], 3, "Purge them again");

    bed.cluster.start_stopped().await.unwrap();
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    check_only_others_are_left(&bed, 90).await;
}

#[tokio::test]
async fn a_recovery_carries_out_no_purge_that_was_not_committed() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    bed.store(&leaky("pay", now() - HOUR, 100)).await;
    purge_the_secret(&bed).await;
    bed.cluster.kill_all();
    // The same rows, under a name that no commit has.
    let (mut path, bytes) = copy_of(&bed, "tombstones/").await.pop_first().unwrap();
    // The last two digits also choose its folder.
    let at = path.rfind('.').unwrap() - 3;
    let other = if &path[at..=at] == "0" { "1" } else { "0" };
    path.replace_range(at..=at, other);
    lose_all(&bed, "tombstones/").await;
    bed.put(&path, bytes).await;
    recover(&mut bed, &["catalog/"], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 100);
}

#[tokio::test]
async fn a_salvage_spares_equal_records_that_were_stored_after_a_purge() {
    let mut bed = Bed::start([node_with_grace("all", "24h")]).await;
    let export = leaky("pay", now() - HOUR, 100);
    bed.store(&export.clone().with_key("first")).await;
    let purge = purge_the_secret(&bed).await;
    until_purge_is(&bed, &purge, "removed").await;
    bed.store(&export.with_key("second")).await;
    let look = async || {
        let status = call(bed.client(0).get("/api/v1/status")).await.1;
        (status, super::data_files(&bed).await.len())
    };
    eventually("only merged files are left", look, |it| {
        it.0["compaction_backlog"] == 0 && it.0["files"] == it.1
    })
    .await;
    stop(&mut bed).await;
    recover(
        &mut bed,
        &["catalog/", "checkpoints/", "spare/"],
        &["--keep-all"],
    )
    .await;
    assert_eq!(bed.count("logs").await, 190);
}

#[tokio::test]
async fn a_file_that_is_put_back_keeps_equal_logs_from_after_a_purge() {
    let mut bed = Bed::start([node("ingest,query,catalog"), node("compact")]).await;
    let export = leaky("pay", now() - HOUR, 100);
    bed.store(&export.clone().with_key("first")).await;
    until_purge_is(&bed, &purge_the_secret(&bed).await, "removed").await;
    bed.cluster.nodes[1].kill();
    let before = copy_of(&bed, "data/").await;
    bed.store(&export.with_key("second")).await;
    bed.cluster.nodes[0].terminate().await.unwrap();
    let mut newer = copy_of(&bed, "data/").await;
    newer.retain(|path, _| !before.contains_key(path));
    lose_all(&bed, "data/").await;
    put_all(&bed, &before).await;
    recover(&mut bed, &["catalog/", "commits/"], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 90);
    stop(&mut bed).await;
    put_all(&bed, &newer).await;
    recover(&mut bed, &[], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 190);
}

#[tokio::test]
async fn a_lost_file_of_another_service_stops_no_purge() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let store =
        async |bed: &Bed, service, body| bed.store(&logs_of(service, [log(now(), body)])).await;
    store(&bed, "batch", "bob prod").await;
    stop(&mut bed).await;
    let lost = copy_of(&bed, "data/").await;
    assert_eq!(lost.len(), 1);
    bed.cluster.start_stopped().await.unwrap();
    store(&bed, "web", "alice prod").await;
    stop(&mut bed).await;
    let mut kept = copy_of(&bed, "data/").await;
    kept.retain(|path, _| !lost.contains_key(path));
    lose_all(&bed, "data/").await;
    put_all(&bed, &kept).await;
    // A new node has no local copy.
    bed.cluster.add(node("ingest,query,catalog")).unwrap();
    bed.cluster.nodes.remove(0);
    bed.cluster.start_stopped().await.unwrap();
    let purge = async |query| {
        let request = json!({ "query": query });
        call(bed.client(0).post("/api/v1/purges").json(&request)).await
    };
    assert_eq!(purge("bob").await.0, 503);
    let (status, answer) = purge("service:web alice prod").await;
    assert!(status == 200 && answer["rows"] == 1, "{answer}");
}

/// Purges a named document, loses all ids, and sends it again.
async fn check_a_document_stays_purged(has_time: bool, is_recovered: bool) {
    let mut document = json!({ "message": SECRETS[0] });
    if has_time {
        document["@timestamp"] = rfc3339(now() - HOUR).into();
    }
    let bulk = format!(
        "{}\n{document}\n",
        json!({ "create": { "_index": "pay", "_id": "one" } })
    );
    let send = async |bed: &Bed| {
        assert_eq!(
            call(bed.client(0).post("/_bulk").body(bulk.clone()))
                .await
                .0,
            200
        )
    };
    check_it_stays_purged(send, is_recovered).await;
}

async fn check_it_stays_purged(send: impl AsyncFn(&Bed), is_recovered: bool) {
    let mut bed = Bed::start([node_with_grace("all", "24h")]).await;
    send(&bed).await;
    until_purge_is(&bed, &purge_the_secret(&bed).await, "erased").await;
    let archive = async || {
        bed.store(&spans_of("other", [span(1, 1, "tick", now())]))
            .await;
        copy_of(&bed, "ids/").await.len()
    };
    eventually("its ids are archived", archive, |it| *it > 0).await;
    archive().await;
    stop(&mut bed).await;
    for folder in ["ids/", "id-copies/"] {
        lose_all(&bed, folder).await;
    }
    if is_recovered {
        recover(&mut bed, &[], &["--keep-all"]).await;
    }
    bed.cluster.start_stopped().await.unwrap();
    send(&bed).await;
    assert_eq!(bed.count("logs").await, 0, "it is back");
}

#[tokio::test]
async fn a_document_stays_purged_when_its_id_is_lost() {
    check_a_document_stays_purged(true, false).await;
}

#[tokio::test]
async fn a_recovery_gives_back_the_ids_of_purged_records_without_a_time() {
    check_a_document_stays_purged(false, true).await;
}

#[tokio::test]
async fn so_does_an_ingester_without_a_recovery() {
    check_a_document_stays_purged(false, false).await;
}

#[tokio::test]
async fn a_purged_record_with_a_key_and_no_time_stays_purged() {
    let export = logs_of("pay", [log(0, SECRETS[0])]).with_key("one");
    let check = |is_recovered| {
        check_it_stays_purged(async |bed: &Bed| bed.store(&export).await, is_recovered)
    };
    tokio::join!(check(false), check(true));
}

/// Stores one export and purges by each query in turn. Then it recovers beside the `upload` of another, which
/// has lost its commit, and counts the logs.
async fn logs_left_beside(upload: &Export, stored: &Export, queries: &[&str]) -> u64 {
    let start = || Bed::start([node("ingest,query,catalog")]);
    let (mut bed, other) = tokio::join!(start(), start());
    bed.store(stored).await;
    // Its file is just what a later try that lost its commit would have left.
    other.store(upload).await;
    let mut purges = Vec::new();
    for query in queries {
        let request = json!({ "query": query, "signal": "logs", "from": "now-7d" });
        purges.push(
            call(bed.client(0).post("/api/v1/purges").json(&request))
                .await
                .1,
        );
    }
    bed.cluster.add(node("compact")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    for purge in &purges {
        until_purge_is(&bed, purge, "removed").await;
    }
    bed.cluster.kill_all();
    put_all(&bed, &copy_of(&other, "data/").await).await;
    recover(&mut bed, &["catalog/"], &[]).await;
    bed.count("logs").await
}

#[tokio::test]
async fn another_upload_of_purged_lines_does_not_take_their_place() {
    let export = logs_of("pay", [log(0, SECRETS[0])]).with_key("one");
    assert_eq!(logs_left_beside(&export, &export, &[SECRETS[0]]).await, 0);
}

#[tokio::test]
async fn each_of_several_purges_reaches_another_upload_of_its_logs() {
    let (second, names) = (
        (now() - HOUR) / 1_000_000_000 * 1_000_000_000,
        ["alice", "bob"],
    );
    let export = logs_of("pay", names.map(|it| log(second, it)));
    assert_eq!(logs_left_beside(&export, &export, &names).await, 0);
}

#[tokio::test]
async fn so_does_one_when_that_upload_is_put_back_after_a_recovery() {
    let second = (now() - HOUR) / 1_000_000_000 * 1_000_000_000;
    let export = logs_of("pay", [log(second, SECRETS[0])]);
    let start = || Bed::start([node("ingest,query,catalog")]);
    let (mut bed, other) = tokio::join!(start(), start());
    other.store(&export).await;
    // So the purge's search is of a later version than that upload's name.
    for number in 0..20 {
        bed.store(&spans_of("other", [span(1, number + 1, "tick", now())]))
            .await;
    }
    bed.store(&export).await;
    let request = json!({ "query": SECRETS[0], "signal": "logs", "from": "now-7d" });
    assert_eq!(
        call(bed.client(0).post("/api/v1/purges").json(&request))
            .await
            .1["rows"],
        1
    );
    bed.cluster.kill_all();
    recover(&mut bed, &[], &["--keep-all"]).await;
    stop(&mut bed).await;
    put_all(&bed, &copy_of(&other, "data/").await).await;
    recover(&mut bed, &[], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 0);
}

#[tokio::test]
async fn so_does_one_when_that_upload_was_named_at_the_version_that_it_searched() {
    let second = (now() - HOUR) / 1_000_000_000 * 1_000_000_000;
    let export = logs_of("pay", [log(second, SECRETS[0])]);
    let start = || Bed::start([node("ingest,query,catalog")]);
    let (mut bed, other) = tokio::join!(start(), start());
    other.store(&export).await;
    bed.store(&export).await;
    let request = json!({ "query": SECRETS[0], "signal": "logs", "from": "now-7d" });
    call(bed.client(0).post("/api/v1/purges").json(&request)).await;
    bed.cluster.kill_all();
    let (mut upload, bytes) = first_named(copy_of(&other, "data/").await);
    upload.began = first_named(copy_of(&bed, "tombstones/").await).0.began;
    bed.put(&upload.to_string(), bytes).await;
    recover(&mut bed, &["catalog/"], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 0);
}

#[tokio::test]
async fn a_purge_reaches_an_upload_that_was_named_while_its_tombstones_were_uploaded() {
    let second = (now() - HOUR) / 1_000_000_000 * 1_000_000_000;
    let export = logs_of("pay", [log(second, SECRETS[0])]);
    let start = || Bed::start([node("ingest,query,catalog")]);
    let (mut bed, other) = tokio::join!(start(), start());
    other.store(&export).await;
    bed.store(&export).await;
    let slow_tombstones = stratum_lab::s3::Faults {
        hangs: 1.0,
        hang_ms: 2000,
        path_contains: "tombstones/".into(),
        ..Default::default()
    };
    bed.bucket.set_faults(&slow_tombstones).await.unwrap();
    let request = json!({ "query": SECRETS[0], "signal": "logs", "from": "now-7d" });
    let meanwhile = async {
        for number in 1..20 {
            bed.store(&spans_of("other", [span(1, number, "tick", now())]))
                .await;
        }
    };
    tokio::join!(
        call(bed.client(0).post("/api/v1/purges").json(&request)),
        meanwhile
    );
    bed.cluster.kill_all();
    bed.bucket.set_faults(&Default::default()).await.unwrap();
    let (mut upload, bytes) = first_named(copy_of(&other, "data/").await);
    upload.began.0 = first_named(copy_of(&bed, "tombstones/").await).0.began.0 + 1;
    bed.put(&upload.to_string(), bytes).await;
    recover(&mut bed, &["catalog/"], &["--keep-all"]).await;
    assert_eq!(bed.count("logs").await, 0, "the purged log is back");
}

fn first_named(objects: super::Objects) -> (ObjectName, Vec<u8>) {
    let mut objects = objects.into_iter();
    let named = objects.find_map(|(path, bytes)| Some((ObjectName::parse(&path)?, bytes)));
    named.unwrap()
}

#[tokio::test]
async fn a_recovery_spares_equal_logs_that_were_committed_just_after_a_purge() {
    let mut bed = Bed::start([node("all"), node("ingest")]).await;
    let time = now() - HOUR;
    let logs = (0..3000).map(|it| {
        log(
            time + it,
            &format!("{} {:?}", SECRETS[0], rand::random::<[u64; 32]>()),
        )
    });
    let export = logs_of("pay", logs);
    bed.store(&export.clone().with_key("first")).await;
    let slow = Faults {
        hangs: 1.0,
        hang_ms: 3000,
        path_contains: ".parquet".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&slow).await.unwrap();
    let meanwhile = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        bed.bucket.set_faults(&Faults::default()).await.unwrap();
        bed.store(&spans_of("other", [span(1, 1, "tick", now())]))
            .await;
        purge_the_secret(&bed).await
    };
    let second = export.with_key("second");
    let (ack, purge) = tokio::join!(bed.client(1).send(&second), meanwhile);
    ack.unwrap();
    until_purge_is(&bed, &purge, "removed").await;
    stop(&mut bed).await;
    recover(&mut bed, &[], &[]).await;
    assert_eq!(purge["rows"], 6000 - bed.count("logs").await);
}

#[tokio::test]
async fn a_recovery_spares_an_uncommitted_upload_under_another_key() {
    let second = (now() - HOUR) / 1_000_000_000 * 1_000_000_000;
    // Only the second gives its block an identity.
    let check = async |time| {
        let [purged, other] =
            ["one", "two"].map(|it| logs_of("pay", [log(time, "alice")]).with_key(it));
        assert_eq!(logs_left_beside(&other, &purged, &["alice"]).await, 1);
        assert_eq!(logs_left_beside(&purged, &purged, &["alice"]).await, 0);
    };
    tokio::join!(check(second), check(second + 1));
}

/// It may be the purged log's lost first try.
#[tokio::test]
async fn a_recovery_purges_an_uncommitted_upload_without_a_key() {
    let second = (now() - HOUR) / 1_000_000_000 * 1_000_000_000;
    let export = logs_of("pay", [log(second, "alice")]);
    let purged = export.clone().with_key("one");
    assert_eq!(logs_left_beside(&export, &purged, &["alice"]).await, 0);
}
