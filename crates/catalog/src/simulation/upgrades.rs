//! Raising the feature level, beside nodes of the last release.

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{
    cluster::{Cluster, Role, simulate},
    faults::put_to_work,
    salvage::recover,
    scenarios::{INGEST, LEADER, QUERY, STANDBY, seconds},
};
use crate::{
    CatalogError, InDoubt, Level, Settings, env::Bucket, leader::rows, state::Head,
    system::ClusterManifest,
};

const OLD: Level = Level::OLDEST_WRITTEN;
const MANIFEST: &str = "cluster/charter.json";

/// On a store at the last release's level, whose query node and ingester are old.
fn check<F: Future<Output = ()> + Send + 'static>(seeds: u64, scenario: fn(Cluster) -> F) {
    for seed in 0..seeds {
        let run = simulate(seed, async move |universe| {
            let mut cluster = Cluster::new(universe, Settings::default());
            cluster.new_store_level = OLD;
            let roles = [Role::All, Role::All, Role::Query, Role::Ingest];
            for (node, role) in roles.into_iter().enumerate() {
                let member = cluster.start(node, role);
                if role != Role::All {
                    member.process.act_as_last_release();
                }
                cluster.expect_service(node, seconds(5)).await;
            }
            let manifest = serde_json::to_vec(&ClusterManifest::new(cluster.settings, OLD));
            let manifest = (MANIFEST.to_owned(), manifest.unwrap().into());
            cluster.universe.stored.lock().control.extend([manifest]);
            scenario(cluster).await;
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}

/// The level in the metadata DB and in the manifest.
async fn stored_levels(cluster: &Cluster) -> (Level, Level) {
    let row = cluster.universe.stored.lock().metadata_db[&rows::HEAD_KEY].clone();
    let bucket: &dyn Bucket = &*cluster.member(LEADER).worker.bucket;
    let manifest = ClusterManifest::find(bucket).await.unwrap().unwrap();
    let head: Head = rows::decode(&row).unwrap();
    let is_plain = stratum_wire::decode::<Head>(&row).is_ok();
    assert!(!is_plain, "a release without levels could lead");
    (head.level, manifest.level())
}

async fn upgrade_without_the_old_nodes(cluster: &Cluster) {
    for node in [QUERY, INGEST] {
        cluster.member(node).process.pause();
    }
    let catalog = cluster.member(STANDBY).worker.catalog;
    assert_eq!(catalog.upgrade().await, Ok(OLD));
}

#[test]
fn an_upgrade_names_the_old_nodes_that_run_and_changes_nothing() {
    check(3, |cluster| async move {
        let outdated = [QUERY, INGEST].map(|node| node.to_string()).into();
        let upgraded = cluster.member(STANDBY).worker.catalog.upgrade().await;
        assert_eq!(upgraded, Err(CatalogError::OutdatedNodes(outdated)));
        let unchanged = (OLD, OLD);
        assert_eq!(stored_levels(&cluster).await, unchanged);
        cluster.expect_service(QUERY, seconds(5)).await;
    });
}

#[test]
fn old_nodes_that_sleep_through_an_upgrade_neither_write_nor_answer() {
    check(10, |cluster| async move {
        let quiet = CancellationToken::new();
        for node in cluster.nodes() {
            put_to_work(cluster.member(node), &quiet);
        }
        sleep(cluster.universe.millis(1000..3000)).await;
        upgrade_without_the_old_nodes(&cluster).await;
        let raised = (Level::NEWEST, Level::NEWEST);
        assert_eq!(stored_levels(&cluster).await, raised);

        for node in [QUERY, INGEST] {
            cluster.member(node).process.resume(false);
        }
        // Far less than the stale limit.
        sleep(seconds(2)).await;
        for _ in 0..2 {
            assert!(cluster.member(QUERY).worker.query().await.is_err());
            assert!(cluster.member(INGEST).worker.ingest().await.is_err());
            assert!(!cluster.member(QUERY).worker.catalog.is_ready());
            cluster.expect_service(STANDBY, seconds(10)).await;
            cluster.member(LEADER).process.kill();
        }
        let catalog = cluster.member(STANDBY).worker.catalog;
        assert_eq!(catalog.upgrade().await, Ok(Level::NEWEST));
        assert_eq!(stored_levels(&cluster).await, raised);
    });
}

#[test]
fn a_recovery_keeps_the_level_as_long_as_anything_tells_of_it() {
    async fn recover_without(cluster: &Cluster, lost: &[&str]) -> Level {
        for node in cluster.nodes() {
            cluster.member(node).process.kill();
        }
        sleep(seconds(9)).await;
        cluster.universe.oracle.lock().is_recovering = true;
        cluster.universe.oracle.lock().skips_rebuilds = true;
        let is_kept = |path: &String, _: &mut _| !lost.iter().any(|it| path.contains(it));
        cluster.universe.stored.lock().control.retain(is_kept);
        cluster.universe.stored.lock().metadata_db.clear();
        recover(cluster, InDoubt::KeepAll).await.unwrap();
        let (level, of_manifest) = stored_levels(cluster).await;
        assert_eq!(of_manifest, level);
        level
    }
    const MANIFESTS: [&str; 2] = [MANIFEST, "catalog/"];
    check(2, |cluster| async move {
        assert_eq!(recover_without(&cluster, &["commits/"]).await, OLD);
        assert_eq!(recover_without(&cluster, &MANIFESTS).await, OLD);
        // It may have been raised since the checkpoint.
        let all = [MANIFEST, "catalog/", "commits/"];
        assert_eq!(recover_without(&cluster, &all).await, Level::NEWEST);
    });
    check(2, |cluster| async move {
        upgrade_without_the_old_nodes(&cluster).await;
        assert_eq!(recover_without(&cluster, &MANIFESTS).await, Level::NEWEST);
    });
}

#[test]
fn the_first_leader_of_an_older_store_raises_it_before_it_answers() {
    for (seed, older) in (0..).zip([0, 1, 0, 1].map(|it| Level::known(it).unwrap())) {
        let run = simulate(seed, async move |universe| {
            let mut cluster = Cluster::new(universe, Settings::default());
            cluster.new_store_level = older;
            let manifest = serde_json::to_vec(&ClusterManifest::new(cluster.settings, older));
            let manifest = (MANIFEST.to_owned(), manifest.unwrap().into());
            cluster.universe.stored.lock().control.extend([manifest]);
            let catalog = cluster.start(LEADER, Role::All).worker.catalog;
            catalog.ready().await;
            assert_eq!(catalog.level(), OLD);
            assert_eq!(stored_levels(&cluster).await, (OLD, OLD));
            cluster.expect_service(LEADER, seconds(5)).await;
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}
