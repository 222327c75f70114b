//! A store's life in a minute. While one client writes every batch twice and another checks every
//! answer, files are merged and deleted, one leader is killed and the next is paused. Then all nodes
//! are replaced by one with an empty disk.

use std::cell::Cell;

use futures::TryStreamExt;
use object_store::path::Path;
use serde_json::json;
use stratum_lab::client::{Export, Fleet};
use stratum_lab::cluster::Cluster;

use super::Place;
use crate::bed::{TIMEOUT, eventually, leader_other_than};
use crate::records::{CENSUS, census_of, now, numbered};

const BATCH: u64 = 100;

struct Load {
    began: u64,
    acked: Cell<u64>,
    is_done: Cell<bool>,
}

impl Load {
    fn batch(&self, number: u64) -> Export {
        numbered(self.began, number * BATCH..(number + 1) * BATCH)
    }

    /// Each new batch goes with a repeat of an old one.
    async fn write(&self, fleet: &Fleet) {
        while !self.is_done.get() {
            let number = self.acked.get();
            let (new, old) = (self.batch(number), self.batch(number / 2));
            tokio::try_join!(fleet.send(&new), fleet.send(&old)).unwrap();
            self.acked.set(number + 1);
        }
    }

    async fn read(&self, fleet: &Fleet) {
        while !self.is_done.get() {
            let before = self.acked.get();
            let answer = fleet.sql(CENSUS).await.unwrap();
            let count = answer.number().unwrap();
            assert_eq!(json!(answer.rows), census_of(count));
            assert!(
                count.is_multiple_of(BATCH) && count <= (self.acked.get() + 1) * BATCH,
                "{count}"
            );
            assert!(
                answer.stale || count >= before * BATCH,
                "{count} rows after {before} batches"
            );
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }

    async fn goes_on(&self) {
        let before = self.acked.get();
        eventually(
            "writes go on",
            async || self.acked.get(),
            |it| *it > before + 2,
        )
        .await;
    }
}

pub async fn check(place: &Place) {
    let (is_fit, said) = place.run("doctor").await;
    assert!(is_fit, "{said}");

    let mut cluster = place.cluster(3);
    cluster.start_stopped().await.unwrap();
    let fleet = cluster.fleet("all").with_retry_timeout(TIMEOUT);
    let load = Load {
        began: now(),
        acked: Cell::new(1),
        is_done: Cell::new(false),
    };
    fleet.send(&load.batch(0)).await.unwrap();
    let faults = async {
        deal_faults(place, &mut cluster, &load).await;
        load.is_done.set(true);
    };
    tokio::join!(load.write(&fleet), load.read(&fleet), faults);
    cluster.kill_all();

    // It takes the lease, though it has not probed the bucket as a node does.
    let (has_led, said) = place.run("upgrade").await;
    assert!(has_led, "{said}");

    let mut cold = place.cluster(1);
    cold.start_stopped().await.unwrap();
    let (fleet, acked) = (
        cold.fleet("all").with_retry_timeout(TIMEOUT),
        load.acked.get(),
    );
    assert_eq!(
        json!(fleet.sql(CENSUS).await.unwrap().rows),
        census_of(acked * BATCH)
    );
    for number in [0, acked - 1, acked] {
        fleet.send(&load.batch(number)).await.unwrap();
    }
    let answer = async || fleet.sql(CENSUS).await.unwrap();
    let answer = eventually("an answer is fresh", answer, |it| !it.stale).await;
    assert_eq!(json!(answer.rows), census_of((acked + 1) * BATCH));
}

async fn deal_faults(place: &Place, cluster: &mut Cluster, load: &Load) {
    load.goes_on().await;
    let early = eventually(
        "files are listed",
        async || data_files(place).await,
        Option::is_some,
    );
    let early = early.await.unwrap();

    let killed = leader_other_than(cluster, None).await;
    cluster.nodes[killed].kill();
    let paused = leader_other_than(cluster, Some(killed)).await;
    load.goes_on().await;

    cluster.nodes[paused].pause();
    // In a folder the leader holds a lock, and keeps it while it is paused.
    if place.url.contains("://") {
        // The paused one will wake believing that it leads, and without these.
        let third = Fleet::new([cluster.nodes[3 - killed - paused].client().clone()]);
        third.send(&load.batch(load.acked.get())).await.unwrap();
        leader_other_than(cluster, Some(paused)).await;
    }
    cluster.nodes[paused].resume();
    cluster.start_stopped().await.unwrap();
    load.goes_on().await;

    let lacks_one = |files: &Option<Vec<Path>>| {
        (files.as_ref()).is_some_and(|files| early.iter().any(|it| !files.contains(it)))
    };
    eventually(
        "a merged file is deleted",
        async || data_files(place).await,
        lacks_one,
    )
    .await;
}

async fn data_files(place: &Place) -> Option<Vec<Path>> {
    let listing = place.objects.list(Some(&"data".into()));
    let mut files: Vec<_> = listing.map_ok(|it| it.location).try_collect().await.ok()?;
    files.retain(|it| it.extension() == Some("parquet"));
    Some(files)
}
