//! Mistakes of people, clocks and buckets. None may destroy a record, or turn one away for good.

mod backups;
mod clock;
mod conditions;
mod copies;
mod failing_disk;
mod folder;
mod grace;
mod histories;
mod lifecycle;
mod mistyping;
mod mutes;
mod outages;
mod power_cut;
mod present;
mod purges;
mod put_back;
mod readings;
mod recovery;
mod registrars;
mod resending;
pub mod salvage;
mod second_loss;

use std::{cell::Cell, collections::BTreeMap, path::Path, process::Command};

use stratum_lab::client::{Ack, Fleet};
use stratum_lab::cluster::{NodeSpec, Store};
use stratum_lab::s3::Family;

use crate::bed::{Bed, eventually, forgetful_node};
use crate::records::{now, numbered};

/// By their paths in the store.
type Objects = BTreeMap<String, Vec<u8>>;

/// It deletes within seconds whatever needs no grace, so that a test soon sees what is kept.
fn node_with_grace(roles: &str, grace: &str) -> NodeSpec {
    forgetful_node(roles).env("STRATUM_GRACE", grace)
}

/// Has the node preload a library of this C `source`, which is built in the folder `disk` and finds that in `$DISK`.
fn on_disk(node: NodeSpec, disk: &Path, source: &str) -> NodeSpec {
    std::fs::write(disk.join("disk.c"), source).unwrap();
    let compiled = Command::new("cc")
        .args(["-shared", "-fPIC", "-o", "disk.so", "disk.c"])
        .current_dir(disk)
        .status();
    assert!(compiled.unwrap().success());
    node.env("LD_PRELOAD", disk.join("disk.so").to_string_lossy())
        .env("DISK", disk.to_string_lossy())
}

/// Stores the logs numbered from `10 * batch`, ten of them.
async fn store_batch(bed: &Bed, batch: u64) {
    bed.store(&numbered(now(), batch * 10..(batch + 1) * 10))
        .await;
}

async fn stop(bed: &mut Bed) {
    for node in &mut bed.cluster.nodes {
        node.terminate().await.unwrap();
    }
}

/// Of `data/`, only the data files.
async fn copy_of(bed: &Bed, folder: &str) -> Objects {
    let mut objects = Objects::new();
    for object in bed
        .bucket
        .objects(&format!("{}{folder}", Store::S3_PREFIX))
        .await
        .unwrap()
    {
        if folder == "data/" && object.family != Family::Data {
            continue;
        }
        let bytes = match bed.bucket.read(&object.path).await {
            // A running node has deleted it since the listing.
            Err(error) if error.to_string().contains("answered 404") => continue,
            read => read.unwrap(),
        };
        objects.insert(
            object.path[Store::S3_PREFIX.len()..].to_owned(),
            bytes.into(),
        );
    }
    objects
}

async fn put_all(bed: &Bed, objects: &Objects) {
    for (path, bytes) in objects {
        bed.put(path, bytes.clone()).await;
    }
}

async fn lose_all(bed: &Bed, folder: &str) {
    for object in bed
        .bucket
        .objects(&format!("{}{folder}", Store::S3_PREFIX))
        .await
        .unwrap()
    {
        bed.bucket.lose(&object.path).await.ok();
    }
}

async fn data_files(bed: &Bed) -> Vec<String> {
    bed.objects(&[Family::Data])
        .await
        .into_iter()
        .map(|object| object.path)
        .collect()
}

async fn until_logged(bed: &Bed, words: &str) {
    let logs = async || {
        (0..bed.cluster.nodes.len())
            .map(|node| bed.log(node))
            .collect::<String>()
    };
    eventually(words, logs, |logs| logs.contains(words)).await;
}

/// Writes batches without a pause, as a client that retries, until `story` ends. Each must be taken
/// whole. Returns how many records that was.
async fn under_load(fleet: Fleet, story: impl Future<Output = ()>) -> u64 {
    let (count, is_over) = (Cell::new(0), Cell::new(false));
    let write = async || {
        while !is_over.get() {
            let first = count.replace(count.get() + 10);
            assert_eq!(
                fleet.send(&numbered(now(), first..first + 10)).await,
                Ok(Ack::default())
            );
        }
    };
    let story = async {
        story.await;
        is_over.set(true);
    };
    tokio::join!(write(), write(), write(), story);
    count.get()
}
