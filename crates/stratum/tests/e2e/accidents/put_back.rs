//! All of a folder but `data/` is put back from a backup that lacks the last commit, whose log has no identity.

use std::{path::Path, process::Command};

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::json;
use stratum_lab::cluster::{Cluster, Store};

use crate::bed::{BINARY, eventually, forgetful_node, node};
use crate::records::{logs_of, now, numbered};
use crate::removal::call;

/// Returns what it printed.
fn run(dir: &Path, script: &str) -> String {
    let mut shell = Command::new("sh");
    let output = shell.args(["-ec", script]).current_dir(dir).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// The two scripts run in a folder that has `store`. The node is paused for the backup, so the last file has no
/// later version in its name.
async fn check_is_whole(back_up: &str, restore: &str) {
    let attempt = async || is_mended_by_a_node(back_up, restore).await;
    eventually("only one version is missing", attempt, |it| *it).await;
}

/// On a slow machine the leader may tick meanwhile. Then two versions are missing, and it takes a recovery.
async fn is_mended_by_a_node(back_up: &str, restore: &str) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::folder(dir.path().join("store"));
    let cluster = Cluster::start(BINARY, store, [node("ingest,query,catalog")]).await;
    let mut cluster = cluster.unwrap();
    let fleet = cluster.fleet("ingest");
    fleet.send(&numbered(now(), 0..10)).await.unwrap();
    cluster.nodes[0].pause();
    run(dir.path(), &format!("{back_up}; rm -r backup/data"));
    cluster.nodes[0].resume();
    let last = logs_of("shop", [LogRecord::default()]);
    fleet.send(&last).await.unwrap();
    cluster.kill_all();

    let clear = "mv store old; mkdir store; mv old/data store";
    run(dir.path(), &format!("{clear}; {restore}"));
    let is_mended = cluster.start_stopped().await.is_ok();
    if !is_mended {
        let log = cluster.nodes[0].log_tail();
        let refusal = "catalog/ is older than the rest of the store: it ends at version ";
        let ends_at = log
            .split_once(refusal)
            .expect(&log)
            .1
            .split_once(',')
            .unwrap()
            .0;
        let last = run(
            dir.path(),
            "ls store/data/commits | tail -n 1 | cut -d - -f 1",
        );
        let [ends_at, last] = [ends_at, &last].map(|it| it.parse::<u64>().unwrap());
        assert!(last >= ends_at + 2, "it was refused without cause: {log}");
        let status = cluster.nodes[0].command("recover").status();
        assert!(status.unwrap().success());
        cluster.start_stopped().await.unwrap();
    }
    let answer = fleet.sql("SELECT count(*) FROM logs").await;
    assert_eq!(json!(answer.unwrap().rows), json!([[11]]));
    is_mended
}

#[tokio::test]
async fn a_catalog_that_is_copied_back_gets_its_last_commit_again() {
    check_is_whole("cp -Rp store backup", "cp -Rp backup/* store").await;
}

/// Links keep every time of a file, as a snapshot does.
#[tokio::test]
async fn so_does_one_that_is_rolled_back_with_its_times() {
    let link = "cp -Rl store backup; rm backup/cluster/*; cp store/cluster/* backup/cluster";
    check_is_whole(link, "mv backup/* store").await;
}

/// The node writes the manifest's copy again.
#[tokio::test]
async fn so_does_one_whose_secret_is_changed() {
    let restore = "mv backup/* store; rm -r store/catalog/store";
    check_is_whole("cp -Rp store backup", restore).await;
}

#[tokio::test]
async fn a_commit_lies_with_the_data_only_until_its_file_is_merged() {
    let dir = tempfile::tempdir().unwrap();
    let nodes = [forgetful_node("ingest,query,catalog")];
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), nodes).await;
    let mut cluster = cluster.unwrap();
    let copies = async || run(dir.path(), "ls data/commits").lines().count();
    for _ in 0..3 {
        let export = logs_of("shop", [LogRecord::default()]);
        cluster.fleet("ingest").send(&export).await.unwrap();
    }
    cluster.kill_all();
    let leftover = dir
        .path()
        .join("commits/00000000000000000001-0000000000000001");
    std::fs::write(&leftover, "").unwrap();
    let is_swept = async || !leftover.exists();
    cluster.start_stopped().await.unwrap();
    eventually("the leader sweeps", is_swept, |it| *it).await;
    eventually("one copy is left", &copies, |it| *it == 1).await;

    cluster.add(forgetful_node("compact")).unwrap();
    cluster.start_stopped().await.unwrap();
    eventually("it is removed", &copies, |it| *it == 0).await;
}

#[tokio::test]
async fn a_backup_has_the_change_of_a_setting_that_only_the_last_commit_has() {
    let masking = json!({ "cards": true, "keys": [], "patterns": [] });
    let attempt = async || {
        let dir = tempfile::tempdir().unwrap();
        let start = async |folder| {
            let store = Store::folder(dir.path().join(folder));
            Cluster::start(BINARY, store, [node("ingest,query,catalog")])
                .await
                .unwrap()
        };
        let last_version = || {
            let name = run(dir.path(), "ls store/commits | tail -n 1 | cut -d - -f 1");
            name.parse::<u64>().unwrap()
        };
        let mut cluster = start("store").await;
        cluster
            .fleet("ingest")
            .send(&numbered(now(), 0..10))
            .await
            .unwrap();
        cluster.nodes[0].pause();
        let before = last_version();
        run(
            dir.path(),
            "mkdir old; cp -Rp store/catalog old; cp -Rp store/watermark old || true",
        );
        cluster.nodes[0].resume();
        let set = cluster.nodes[0]
            .client()
            .put("/api/v1/masking")
            .json(&masking);
        assert_eq!(call(set).await.0, 200);
        cluster.kill_all();
        run(
            dir.path(),
            "rm -rf store/catalog store/watermark; cp -Rp old/* store",
        );
        let mut backup = cluster.nodes[0].command("backup");
        let backup = backup.arg("--to").arg(dir.path().join("backup"));
        // If the leader has ticked meanwhile, more than that version is missing.
        if last_version() != before + 1 || !backup.output().unwrap().status.success() {
            return None;
        }
        let restored = start("backup").await;
        Some(
            call(restored.nodes[0].client().get("/api/v1/masking"))
                .await
                .1,
        )
    };
    let restored = eventually("only one version is missing", attempt, Option::is_some).await;
    assert_eq!(restored.unwrap()["cards"], true);
}
