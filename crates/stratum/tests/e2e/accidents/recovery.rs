//! `stratum recover`, on what real nodes leave behind. The catalog's simulation checks the same
//! rebuild after every step of a thousand histories.

use std::{process::Stdio, time::Duration};

use serde_json::json;
use stratum_lab::client::Export;
use stratum_lab::cluster::{Cluster, Node, Store};
use stratum_lab::s3::{Faults, Outage};

use super::{copy_of, data_files, lose_all, node_with_grace, put_all, stop};
use crate::bed::{BINARY, Bed, eventually, node};
use crate::operation::{starting::check_refusal, verify::verify};
use crate::records::{CENSUS, census_of, now, numbered};

const BATCH: u64 = 100;

fn command(node: &Node) -> tokio::process::Command {
    node.command("recover").into()
}

/// Whether it succeeded, and what it said.
async fn try_recover(node: &Node) -> (bool, String) {
    let output = command(node).output().await.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.success(), said.unwrap())
}

async fn recover(bed: &Bed) -> String {
    let (has_succeeded, said) = try_recover(&bed.cluster.nodes[0]).await;
    assert!(has_succeeded, "{said}");
    said
}

/// Every request that was ever sent, so that each can be sent again.
#[derive(Default)]
struct Sent(Vec<Export>);

impl Sent {
    fn next(&mut self) -> &Export {
        let first = self.records();
        // Its times begin at `now()`. Further on they could fall beside a whole millisecond, where a
        // retry is not certain, and its reply says so.
        let export = numbered(now() - first, first..first + BATCH);
        self.0.push_mut(export)
    }

    fn records(&self) -> u64 {
        self.0.len() as u64 * BATCH
    }

    /// The store has each record once, knows every retry, and takes new records.
    async fn check(&mut self, bed: &mut Bed) {
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(bed.rows(CENSUS).await, census_of(self.records()));
        self.next();
        futures::future::join_all(self.0.iter().map(|export| bed.store(export))).await;
        assert_eq!(bed.rows(CENSUS).await, census_of(self.records()));
        let (is_sound, said) = verify(bed, &[]).await;
        assert!(is_sound, "{said}");
    }
}

#[tokio::test]
async fn records_and_ids_come_back_after_merges_and_deletions_whatever_is_lost() {
    let mut bed = Bed::start([node_with_grace("all", "1h")]).await;
    let mut sent = Sent::default();
    bed.store(sent.next()).await;
    let first = data_files(&bed).await.remove(0);
    let write_and_look = async || {
        bed.store(sent.next()).await;
        data_files(&bed).await
    };
    eventually("the first file is deleted", write_and_look, |it| {
        !it.contains(&first)
    })
    .await;
    let (has_succeeded, said) = try_recover(&bed.cluster.nodes[0]).await;
    assert!(!has_succeeded && said.contains("stop every node"), "{said}");

    let older = copy_of(&bed, "catalog/").await;
    for lost in [&["catalog/"][..], &["catalog/", "cluster/", "watermark/"]] {
        bed.store(sent.next()).await;
        bed.cluster.nodes[0].kill();
        for folder in lost {
            lose_all(&bed, folder).await;
        }
        if let [_] = lost {
            put_all(&bed, &older).await;
        }
        let said = recover(&bed).await;
        assert!(
            said.contains("from the checkpoint") && !said.contains("These"),
            "{said}"
        );
        sent.check(&mut bed).await;
    }
}

/// Its first block is uploaded by a node that never hears of it, and again beside another.
#[tokio::test]
async fn a_block_that_was_uploaded_twice_is_kept_once() {
    check_uploaded_twice(|block, both| [block, both]).await;
}

/// The older file is the one that gives way, so here it is written again without that block.
#[tokio::test]
async fn so_is_one_that_was_first_uploaded_beside_another() {
    check_uploaded_twice(|block, both| [both, block]).await;
}

async fn check_uploaded_twice(order: fn(Export, Export) -> [Export; 2]) {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let mut sent = Sent::default();
    let lost_replies = Faults {
        lost_replies: 1.0,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&lost_replies).await.unwrap();
    let (client, block) = (bed.client(0).clone(), sent.next().clone());
    // Messages that are put end to end decode as one.
    let mut both = sent.next().clone();
    both.body = [&block.body[..], &both.body].concat().into();
    let [first, second] = order(block, both);
    let unacked = tokio::spawn(async move { client.send(&first).await });
    eventually(
        "it is uploaded",
        async || data_files(&bed).await,
        |it| !it.is_empty(),
    )
    .await;
    bed.cluster.nodes[0].kill();
    assert!(unacked.await.unwrap().is_err());
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    // It lands late, or the next leader would commit it as it starts.
    let upload = copy_of(&bed, "data/").await;
    super::lose_all(&bed, "data/").await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&second).await;
    stop(&mut bed).await;
    put_all(&bed, &upload).await;

    let mut damaged = copy_of(&bed, "catalog/manifest/").await;
    damaged.values_mut().for_each(|bytes| bytes.fill(7));
    put_all(&bed, &damaged).await;
    let said = recover(&bed).await;
    assert!(
        said.contains("100 records had been uploaded twice"),
        "{said}"
    );
    assert!(!copy_of(&bed, "catalog-before-").await.is_empty());
    sent.check(&mut bed).await;
}

#[tokio::test]
async fn a_recovery_that_is_killed_leaves_nothing_to_serve_and_can_be_run_again() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let mut sent = Sent::default();
    bed.store(sent.next()).await;
    stop(&mut bed).await;

    // It gets as far as its checkpoint, and can move nothing.
    let stuck = Faults {
        outage: Some(Outage::Silence),
        path_contains: "/catalog-before-".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&stuck).await.unwrap();
    let mut recovery = command(&bed.cluster.nodes[0])
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let checkpoints = async || copy_of(&bed, "checkpoints/").await.len();
    eventually("it saves a checkpoint", checkpoints, |&count| count > 0).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    recovery.kill().await.unwrap();
    bed.bucket.set_faults(&Faults::default()).await.unwrap();

    check_refusal(&mut bed, &["stratum recover"]).await;
    recover(&bed).await;
    sent.check(&mut bed).await;
}

#[tokio::test]
async fn a_folder_is_recovered_from_its_data_files_alone_and_an_empty_one_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(BINARY, Store::folder(dir.path()), [node("all")]).await;
    let (mut cluster, export) = (cluster.unwrap(), numbered(now(), 0..BATCH));
    cluster.fleet("ingest").send(&export).await.unwrap();
    assert!(!try_recover(&cluster.nodes[0]).await.0);
    cluster.nodes[0].kill();
    let keep_only = |kept: &str| {
        let folders = std::fs::read_dir(dir.path())
            .unwrap()
            .map(|it| it.unwrap().path());
        for folder in folders.filter(|it| it.is_dir() && !it.ends_with(kept)) {
            std::fs::remove_dir_all(folder).unwrap();
        }
    };

    keep_only("data");
    let (has_succeeded, said) = try_recover(&cluster.nodes[0]).await;
    assert!(
        !has_succeeded && said.contains("commits/ is gone"),
        "{said}"
    );
    let output = command(&cluster.nodes[0]).arg("--keep-all").output().await;
    let (status, said) = output
        .map(|it| (it.status, String::from_utf8(it.stdout)))
        .unwrap();
    assert!(status.code() == Some(3) && said.unwrap().contains("settings were lost"));
    cluster.start_stopped().await.unwrap();
    cluster.fleet("ingest").send(&export).await.unwrap();
    let census = cluster.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(json!(census.rows), census_of(BATCH));

    cluster.nodes[0].kill();
    keep_only("nothing");
    let (has_succeeded, said) = try_recover(&cluster.nodes[0]).await;
    assert!(!has_succeeded && said.contains("no store there"), "{said}");
}
