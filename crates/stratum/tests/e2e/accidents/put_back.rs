//! All of a folder but `data/` is put back from a backup that lacks the last commit, whose log has no identity.

use std::{fs, path::Path, process::Command};

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::cluster::{Cluster, Store};
use stratum_model::{ObjectName, Version};

use super::salvage::renamed;
use crate::bed::{BINARY, eventually, node};
use crate::records::{logs_of, now, numbered};

/// Returns what it printed.
fn run(dir: &Path, script: &str) -> String {
    let mut shell = Command::new("sh");
    let output = shell.args(["-ec", script]).current_dir(dir).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().to_owned()
}

/// The two scripts run in `dir`, which has `store`. The last file gets the name that it would have had if
/// the node had not been stopped for the backup.
async fn restored(dir: &Path, back_up: &str, restore: &str) -> Cluster {
    let store = dir.join("store");
    let nodes = [node("ingest,query,catalog")];
    let cluster = Cluster::start(BINARY, Store::folder(&store), nodes).await;
    let mut cluster = cluster.unwrap();
    let (first, last) = (
        numbered(now(), 0..10),
        logs_of("shop", [LogRecord::default()]),
    );
    cluster.fleet("ingest").send(&first).await.unwrap();
    cluster.nodes[0].terminate().await.unwrap();
    let first = run(&store, "find data -type f");
    let version = run(&store, "ls commits | tail -1 | cut -d- -f1");
    run(dir, &format!("{back_up}; rm -r backup/data"));

    cluster.start_stopped().await.unwrap();
    cluster.fleet("ingest").send(&last).await.unwrap();
    cluster.nodes[0].terminate().await.unwrap();
    let last = run(&store, &format!("find data -type f ! -path {first}"));
    let mut name = ObjectName::parse(&renamed(&first)).unwrap();
    name.began = Version(version.parse().unwrap());
    let path = store.join(name.to_string());
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::rename(store.join(last), path).unwrap();

    let clear = "mv store old; mkdir store; mv old/data store";
    run(dir, &format!("{clear}; {restore}"));
    cluster.start_stopped().await.unwrap();
    cluster
}

async fn count(cluster: &Cluster) -> Value {
    let answer = cluster
        .fleet("query")
        .sql("SELECT count(*) FROM logs")
        .await;
    json!(answer.unwrap().rows)[0][0].clone()
}

async fn check_is_whole(back_up: &str, restore: &str) {
    let dir = tempfile::tempdir().unwrap();
    if dir.path().metadata().unwrap().created().is_err() {
        return eprintln!("skipped: this file system does not tell when a file was made");
    }
    let cluster = restored(dir.path(), back_up, restore).await;
    eventually(restore, async || count(&cluster).await, |it| *it == 11).await;
}

#[tokio::test]
async fn a_catalog_that_is_copied_back_gets_its_last_commit_again() {
    check_is_whole("cp -Rp store backup", "cp -Rp backup/* store").await;
}

#[tokio::test]
async fn so_does_one_that_is_moved_back() {
    check_is_whole("cp -Rp store backup", "mv backup/* store").await;
}

/// The manifest never changes, so a sync leaves it alone.
#[tokio::test]
async fn so_does_one_that_is_synced_back() {
    let sync =
        "rm -r backup/catalog/store; cp -Rp backup/* store; mv old/catalog/store store/catalog";
    check_is_whole("cp -Rp store backup", sync).await;
}

/// Links keep every time of a file, as a snapshot does. So this is just what a crash before the commit leaves.
#[tokio::test]
#[should_panic(expected = "is served without its last commit")]
async fn known_issue_a_catalog_that_is_rolled_back_with_its_times_lacks_its_last_commit() {
    let dir = tempfile::tempdir().unwrap();
    let link = "cp -Rl store backup; rm backup/cluster/*; cp store/cluster/* backup/cluster";
    let cluster = restored(dir.path(), link, "mv backup/* store").await;
    let is_whole = count(&cluster).await == 11;
    assert!(is_whole, "the store is served without its last commit");
}
