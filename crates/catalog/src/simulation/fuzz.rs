//! A cluster in which any cluster manifest, lease, row of the metadata DB or message between nodes may
//! arrive garbled, as if its checksum had passed. No promise is checked. But no task may panic,
//! since nothing would start it again.

use std::{sync::Arc, time::Duration};

use stratum_dedup::{Id, IdSet, Ids, Receipt};
use stratum_fuzz::{IndexedRandom, Rng};
use stratum_model::{Kind, Lineage, Signal, SnapshotNumber, Tenant, TimeRange};
use tokio::time::sleep;

use super::{
    bucket::SimulatedBucket,
    cluster::{Cluster, Role, simulate},
    row::Row,
    universe::Universe,
    workload::Worker,
};
use crate::{Level, Result, Settings, env::Host, system::ClusterManifest};

const BYTES_MAX: usize = 32 << 20;

/// Everything that a node asks of the catalog.
async fn work(worker: &Worker) -> Result<()> {
    let Worker {
        catalog, universe, ..
    } = worker;
    let row = Row::new(0, catalog.clock()?.now);
    let id = Id {
        time: 0,
        hash: universe.roll(0..20).into(),
    };
    let ids = Arc::new(Ids::from_fn(|kind| {
        IdSet::from_iter([(id, kind.has_receipts().then(Receipt::default))])
    }));
    catalog
        .hold(catalog.new_holder(), ids.clone(), Duration::from_secs(1))
        .await?;
    catalog
        .commit(worker.upload(vec![row], Lineage::default()).await?, ids)
        .await?;
    catalog.status().await;
    let snapshot = catalog.snapshot(None).await?;
    let entries: Vec<_> = snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .collect();
    if entries.len() > 3 {
        let _claim = catalog.claim(entries.clone()).await;
        let output = worker
            .upload(vec![row], Lineage::of_merge(&entries))
            .await?;
        catalog.swap(entries, vec![output]).await?;
    }
    catalog.claimed().await;
    let earlier = SnapshotNumber(snapshot.number().0.saturating_sub(3));
    catalog.arrivals(earlier, Some(snapshot.number())).await?;
    catalog.snapshot(Some(earlier)).await.map(drop)
}

async fn story(universe: Arc<Universe>) {
    let (bucket, short) = (
        SimulatedBucket::new(universe.clone(), 0),
        Duration::from_secs(2),
    );
    let settings = Settings {
        snapshot_lifetime: short,
        query_timeout_max: short,
        ..Settings::default()
    };
    ClusterManifest::load(&bucket, Some((settings, Level::NEWEST)))
        .await
        .ok();
    let Ok((manifest, _)) = ClusterManifest::load(&bucket, Some((settings, Level::NEWEST))).await
    else {
        return;
    };
    let cluster = Cluster::new(universe.clone(), manifest.settings);
    // Started twice, so that a leader reads what the one before it wrote.
    for node in [0, 1, 2, 0, 1] {
        let member = cluster.start(node, if node < 2 { Role::All } else { Role::Query });
        let worker = member.worker.clone();
        member.process.spawn(Box::pin(async move {
            loop {
                if work(&worker).await.is_ok() {
                    worker.universe.note("served");
                }
                sleep(Duration::from_millis(700)).await;
            }
        }));
        sleep(Duration::from_secs(4)).await;
    }
}

#[test]
fn fuzz_catalog() {
    stratum_fuzz::run(300, BYTES_MAX, |random| {
        let garbling = *[0.002, 0.02, 0.2, 0.9].choose(random).unwrap();
        let run = simulate(random.random(), |universe| {
            universe
                .garbling
                .set(garbling)
                .expect("the universe is new");
            story(universe)
        });
        assert_eq!(
            run.failure
                .as_deref()
                .map(|failure| failure.split_once(": ").unwrap_or_default().1),
            None
        );
        run.seen.contains(&"served")
    });
}
