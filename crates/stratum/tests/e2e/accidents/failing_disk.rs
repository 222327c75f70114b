//! A folder whose disk gives `EIO`, through `failing_disk.c`. Only the lasting fault of one file is damage.

use std::{fs, os::unix::fs::symlink, time::Duration};

use serde_json::json;
use stratum_lab::{
    client::Export,
    cluster::{Cluster, NodeSpec, Store},
};
use tempfile::TempDir;
use tokio::time::timeout;

use super::on_disk;
use crate::bed::{BINARY, TIMEOUT, eventually, forgetful_node, node};
use crate::records::{CENSUS, census_of, log, logs_of};

const UNMERGING: &str = "ingest,query,catalog";
const LOGS: u64 = 5000;
/// Longer than an unreadable object is waited for.
const LONG: Duration = Duration::from_secs(30);

struct Disk(TempDir);

impl Disk {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn under(&self, node: NodeSpec) -> NodeSpec {
        on_disk(node, self.0.path(), include_str!("failing_disk.c"))
    }

    fn fail(&self, calls: &[&str], paths: &str) {
        for call in calls {
            symlink(paths, self.0.path().join(call)).unwrap();
        }
    }

    fn mend(&self, calls: &[&str]) {
        for call in calls {
            fs::remove_file(self.0.path().join(call)).unwrap();
        }
    }
}

/// Only its ids tell its retry, since its logs state no time.
fn keyed() -> Export {
    logs_of("shop", (0..LOGS).map(|it| log(0, &it.to_string()))).with_key("key")
}

async fn send(cluster: &Cluster) {
    let (fleet, export) = (cluster.fleet("ingest").with_retry_timeout(TIMEOUT), keyed());
    fleet.send(&export).await.unwrap();
}

/// A stopped store, which has the ids of [`keyed`] only under `ids/` and `id-copies/`.
async fn with_archived_ids(disk: &Disk) -> Cluster {
    let store = disk.0.path().join("store");
    let nodes = [disk.under(forgetful_node("all"))];
    let mut cluster = Cluster::start(BINARY, Store::folder(&store), nodes)
        .await
        .unwrap();
    send(&cluster).await;
    let is_archived = async || ["ids", "checkpoints"].map(|it| store.join(it).exists());
    eventually("ids are archived", is_archived, |it| *it == [true; 2]).await;
    cluster.nodes[0].terminate().await.unwrap();
    cluster
}

/// The sender tries again all through a fault of these `calls`, and afterwards.
async fn check_stored_once(calls: &[&str], paths: &str, lasts: Duration) {
    let disk = Disk::new();
    let mut cluster = with_archived_ids(&disk).await;
    disk.fail(calls, paths);
    cluster.start_stopped().await.unwrap();
    let is_acknowledged = timeout(lasts, send(&cluster)).await.is_ok();
    disk.mend(calls);
    send(&cluster).await;
    cluster.nodes[0].kill();
    cluster.nodes[0].spec = node(UNMERGING);
    cluster.start_stopped().await.unwrap();
    let census = cluster.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(LOGS));
    assert!(!is_acknowledged, "the retry did not need the disk");
}

#[tokio::test]
async fn a_retry_waits_for_a_disk_that_fails_altogether() {
    check_stored_once(&["read", "sync"], "*/store/id*", LONG).await;
}

#[tokio::test]
async fn a_retry_waits_for_a_disk_that_can_be_written_and_not_read() {
    check_stored_once(&["read"], "*/store/id*", LONG).await;
}

#[tokio::test]
async fn a_retry_waits_out_the_passing_errors_of_its_ids_own_files() {
    check_stored_once(&["read"], "*.ids", Duration::from_secs(3)).await;
}

#[tokio::test]
async fn bad_sectors_in_both_copies_of_the_ids_do_not_stop_writes_for_good() {
    let disk = Disk::new();
    let mut cluster = with_archived_ids(&disk).await;
    disk.fail(&["read"], "*.ids");
    cluster.start_stopped().await.unwrap();
    send(&cluster).await;
    let log = fs::read_to_string(cluster.nodes[0].log_path()).unwrap();
    assert!(log.contains("some retries may be stored twice"), "{log}");
}

#[tokio::test]
async fn verify_and_backup_call_a_bad_sector_of_the_ids_damage() {
    let disk = Disk::new();
    let cluster = with_archived_ids(&disk).await;
    let [backup, other] = ["backup", "other"].map(|it| disk.0.path().join(it));
    let back_up = |to| {
        cluster.nodes[0]
            .command("backup")
            .arg("--to")
            .arg(to)
            .output()
            .unwrap()
    };
    assert!(back_up(&backup).status.success());
    disk.fail(&["read"], "*.ids");
    let mut verify = std::process::Command::new(BINARY);
    let verify = verify
        .envs(cluster.nodes[0].spec.env.clone())
        .args(["verify", "--store"])
        .arg(&backup);
    for output in [verify.output().unwrap(), back_up(&other)] {
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert!(said.contains(".ids is missing or damaged"), "{said}");
    }
}

#[tokio::test]
async fn a_leader_that_cannot_write_is_replaced_by_a_node_that_can() {
    let disk = Disk::new();
    let store = Store::folder(disk.0.path().join("store"));
    let cluster = Cluster::start(BINARY, store, [disk.under(node("catalog"))]).await;
    let mut cluster = cluster.unwrap();
    cluster.add(node(UNMERGING)).unwrap();
    cluster.start_stopped().await.unwrap();
    disk.fail(&["sync"], "*/store/*");
    send(&cluster).await;
    let census = cluster.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(LOGS));
}
