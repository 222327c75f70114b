//! The accidents that only a store in a folder can have.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command, time::Instant};

use serde_json::json;
use stratum_lab::client::Fleet;
use stratum_lab::cluster::{Cluster, NodeSpec, Port, Store};

use crate::bed::{BINARY, eventually, node};
use crate::records::{CENSUS, census_of, now, numbered};

async fn check_census(cluster: &Cluster, count: u64) {
    assert_eq!(
        json!(cluster.fleet("query").sql(CENSUS).await.unwrap().rows),
        census_of(count)
    );
}

/// A lock on a file that has been deleted keeps nobody from locking a new one of that name.
#[tokio::test]
async fn without_the_cluster_folder_there_is_still_one_leader() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node("all")])
        .await
        .unwrap();
    cluster
        .fleet("ingest")
        .send(&numbered(now(), 0..10))
        .await
        .unwrap();
    fs::rename(dir.path().join("cluster"), dir.path().join("gone")).unwrap();
    cluster.add(node("all")).unwrap();
    let began = Instant::now();
    cluster.start_stopped().await.unwrap();
    // A status names nobody if the leader takes over a second to answer.
    let named = async |node: usize| cluster.nodes[node].client().status().await.unwrap().leader;
    let [leader, _] = eventually(
        "both name one leader",
        async || [named(0).await, named(1).await],
        |[first, second]| first.is_some() && first == second,
    )
    .await;
    let second = Fleet::new([cluster.nodes[1].client().clone()]);
    second.send(&numbered(now(), 10..20)).await.unwrap();
    // That ack took a new term. Only a stall of 2 s, as on a busy machine, may cost the first node the lead.
    let log = fs::read_to_string(cluster.nodes[1].log_path()).unwrap();
    let has_stalled = log.contains("taking the lead from a node that seems to be paused")
        && began.elapsed().as_secs() >= 2;
    if !has_stalled {
        assert_eq!(leader, Some(cluster.nodes[0].advertised()));
        assert!(!log.contains("leading the catalog"), "{log}");
    }
    check_census(&cluster, 20).await;
}

#[tokio::test]
async fn a_leader_that_no_node_can_reach_is_replaced() {
    let (dir, closed) = (tempfile::tempdir().unwrap(), Port::reserve().unwrap());
    let unreachable = NodeSpec {
        advertise: Some(closed.address()),
        ..node("catalog")
    };
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [unreachable]).await;
    let mut cluster = cluster.unwrap();
    cluster.add(node("all")).unwrap();
    cluster.start_stopped().await.unwrap();
    let export = numbered(now(), 0..10);
    cluster.fleet("ingest").send(&export).await.unwrap();
    check_census(&cluster, 10).await;
}

/// As release 0.1 left it. What its operator opens afterwards stays open.
#[tokio::test]
async fn a_folder_whose_secret_is_open_to_every_user_is_closed() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node("all")]).await;
    let mut cluster = cluster.unwrap();
    let export = numbered(now(), 0..10);
    cluster.fleet("ingest").send(&export).await.unwrap();
    for (opened, expected) in [(".", [false; 3]), ("data", [false, false, true])] {
        cluster.kill_all();
        let mut chmod = Command::new("chmod");
        chmod.args(["-R", "o+rX"]).arg(dir.path().join(opened));
        assert!(chmod.status().unwrap().success());
        cluster.start_stopped().await.unwrap();
        let is_open = |name| fs::metadata(dir.path().join(name)).unwrap().mode() & 0o7 != 0;
        assert_eq!(["cluster", "catalog", "data"].map(is_open), expected);
    }
}

#[tokio::test]
async fn a_leader_that_is_stopped_logs_no_error() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node("all")]).await;
    let mut cluster = cluster.unwrap();
    let export = numbered(now(), 0..10);
    cluster.fleet("ingest").send(&export).await.unwrap();
    cluster.nodes[0].terminate().await.unwrap();
    let log = cluster.nodes[0].log_tail();
    assert!(!log.contains("ERROR"), "{log}");
}

/// A small file system of its own, which only root may mount.
struct Disk<'a>(&'a Path);

impl Drop for Disk<'_> {
    fn drop(&mut self) {
        Command::new("umount")
            .arg("--lazy")
            .arg(self.0)
            .status()
            .ok();
    }
}

#[tokio::test]
async fn a_full_disk_refuses_writes_and_loses_none() {
    let dir = tempfile::tempdir().unwrap();
    let mount = Command::new("mount")
        .args(["-t", "tmpfs", "-o", "size=8m", "tmpfs"])
        .arg(dir.path())
        .output();
    if !mount.is_ok_and(|mount| mount.status.success()) {
        return eprintln!("skipped: only root can mount a disk to fill");
    }
    let disk = Disk(dir.path());
    let mut cluster = Cluster::start(BINARY, Store::folder(disk.0.join("store")), [node("all")])
        .await
        .unwrap();
    let exports: Vec<_> = (0..500)
        .map(|batch| numbered(now(), batch * 10..(batch + 1) * 10))
        .collect();
    cluster.fleet("ingest").send(&exports[0]).await.unwrap();

    // With a little room left, so that it ends in the middle of whatever the node is writing.
    let filler = disk.0.join("filler");
    fs::write(&filler, vec![1; 8 << 20]).unwrap_err();
    let file = fs::File::options().write(true).open(&filler).unwrap();
    file.set_len(file.metadata().unwrap().len() - (100 << 10))
        .unwrap();
    drop(file);
    let mut acked = 1;
    let refusal = loop {
        match cluster.nodes[0].client().send(&exports[acked]).await {
            Ok(_) => acked += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.status(), Some(503), "{refusal}");

    cluster.kill_all();
    cluster.nodes[0].start().unwrap();
    fs::remove_file(&filler).unwrap();
    eventually(
        "it is ready",
        async || cluster.nodes[0].client().is_ready().await,
        |ready| *ready,
    )
    .await;
    cluster.fleet("ingest").send(&exports[acked]).await.unwrap();
    check_census(&cluster, (acked as u64 + 1) * 10).await;
}
