//! `stratum upgrade`, and the rolling upgrade before it. See docs/upgrading.md.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use futures::future::join_all;
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::{
    client::{Ack, Fleet},
    cluster::{Cluster, NodeSpec, Store},
};
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::samples::{check_answers, manifest, objects_of, read_sample, restore, samples};
use crate::{
    bed::{BINARY, Bed, TIMEOUT, eventually, node, status_of},
    real_data,
    records::{CENSUS, attributes, census_of, log, logs_of, now, numbered, span, spans_of},
    removal::call,
};

const BATCH_RECORDS: u64 = 50;

/// Whether it succeeded, and what it said.
pub async fn upgrade(cluster: &Cluster) -> (bool, String) {
    let command = cluster.nodes[0].command("upgrade");
    let output = tokio::process::Command::from(command).output().await;
    let output = output.unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat());
    (output.status.success(), said.unwrap())
}

/// The store's, and the highest that the first node knows.
pub async fn levels(cluster: &Cluster) -> [u64; 2] {
    let reply = cluster.nodes[0].client().get("/api/v1/status").send().await;
    let status: Value = reply.unwrap().json().await.unwrap();
    ["feature_level", "feature_level_max"].map(|name| status[name].as_u64().unwrap())
}

/// Senders that repeat each batch at another node, as if its ack were lost. Two of the six give it a key.
struct Load {
    batches: Arc<AtomicU64>,
    stop: CancellationToken,
    senders: Vec<JoinHandle<()>>,
}

impl Load {
    fn start(fleet: &Fleet) -> Self {
        let (batches, stop) = (Arc::<AtomicU64>::default(), CancellationToken::new());
        let send = async |fleet: Fleet,
                          batches: Arc<AtomicU64>,
                          stop: CancellationToken,
                          has_keys: bool| {
            while !stop.is_cancelled() {
                let first = batches.fetch_add(1, SeqCst) * BATCH_RECORDS;
                // Only times just after `now()` are sure to be certain.
                let mut export = numbered(now() - first, first..first + BATCH_RECORDS);
                if has_keys {
                    let timeless = (first..first + BATCH_RECORDS).map(|it| log(0, &it.to_string()));
                    export = logs_of("keyed", timeless).with_key(first.to_string());
                }
                for _ in 0..2 {
                    assert_eq!(fleet.send(&export).await, Ok(Ack::default()));
                }
            }
        };
        let spawn = |it| tokio::spawn(send(fleet.clone(), batches.clone(), stop.clone(), it >= 4));
        let senders = (0..6).map(spawn).collect();
        Self {
            batches,
            stop,
            senders,
        }
    }

    async fn expect_progress(&self) {
        let begun = async || self.batches.load(SeqCst);
        let wanted = begun().await + 3 * self.senders.len() as u64;
        eventually("more batches are stored", begun, |it| *it >= wanted).await;
    }

    /// Returns how many records were sent.
    async fn finish(self) -> u64 {
        self.stop.cancel();
        for ended in join_all(self.senders).await {
            ended.unwrap();
        }
        self.batches.load(SeqCst) * BATCH_RECORDS
    }
}

/// The last release, which CI may not have.
pub fn release_0_4() -> Option<PathBuf> {
    real_data::path_or_skip("STRATUM_OLD_BIN", "")
}

/// The oldest whose nodes may run beside this one's.
pub fn release_0_3() -> Option<PathBuf> {
    real_data::path_or_skip("STRATUM_OLDEST_BIN", "")
}

/// One at a time, under load.
async fn replace(cluster: &mut Cluster, nodes: &[usize], binary: &Path, load: &Load) {
    for &index in nodes {
        let node = &mut cluster.nodes[index];
        node.terminate().await.unwrap();
        node.binary = binary.into();
        node.start().unwrap();
        node.wait_ready().await.unwrap();
        load.expect_progress().await;
    }
}

fn nodes() -> [NodeSpec; 5] {
    ["all", "all", "catalog", "query", "ingest"].map(node)
}

/// The first two nodes go to the new release, back, and there again. The others stay old, and sleep
/// through the upgrade.
async fn upgrade_beside_paused_old_nodes(cluster: &mut Cluster, old: &Path) {
    let (new, [standby, query, ingest]) = (Path::new(BINARY), [2, 3, 4]);
    for node in &mut cluster.nodes {
        node.binary = old.into();
    }
    cluster.start_stopped().await.unwrap();
    let [_, old_level] = levels(cluster).await;
    let load = Load::start(&cluster.fleet("ingest").with_timeout(TIMEOUT / 40));
    for binary in [new, old, new] {
        replace(cluster, &[0, 1], binary, &load).await;
        // The lead passes to one of those two.
        replace(cluster, &[standby], old, &load).await;
    }
    let (is_done, said) = upgrade(cluster).await;
    let names = |node: usize| said.contains(&cluster.nodes[node].advertised());
    assert!(!is_done && names(standby) && !names(0), "{said}");
    let [level, level_max] = levels(cluster).await;
    assert!(level == old_level && level < level_max);

    cluster.nodes[standby..].iter().for_each(|it| it.pause());
    let is_done = |outcome: &(bool, String)| outcome.0;
    eventually("it is upgraded", async || upgrade(cluster).await, is_done).await;
    cluster.nodes[standby..].iter().for_each(|it| it.resume());
    for node in &cluster.nodes[standby..] {
        let is_ready = async || node.client().is_ready().await;
        eventually("an old node is shut out", is_ready, |it| !it).await;
    }
    load.expect_progress().await;

    // Only the old standby is left to lead.
    cluster.nodes[..standby].iter_mut().for_each(|it| it.kill());
    let standby_log = async || cluster.nodes[standby].log_tail();
    let has_tried = |log: &String| log.contains("cannot lead");
    eventually("it finds that it cannot", standby_log, has_tried).await;
    let unstored = numbered(now(), 0..1);
    let written = cluster.nodes[ingest].client().send(&unstored).await;
    let answered = cluster.nodes[query].client().sql(CENSUS).await;
    assert_eq!([status_of(written), status_of(answered)], [503, 503]);

    cluster.nodes[query].start().unwrap();
    let refusal = cluster.nodes[query].wait_ready().await.unwrap_err();
    assert!(refusal.to_string().contains("upgrade Stratum"), "{refusal}");

    for node in &mut cluster.nodes {
        node.binary = new.into();
        node.kill();
    }
    cluster.start_stopped().await.unwrap();
    load.expect_progress().await;
    let records = load.finish().await;
    let census = cluster.fleet("query").sql(CENSUS).await.unwrap();
    assert_eq!(Value::from(census.rows), census_of(records));
    assert_eq!(levels(cluster).await, [level_max; 2]);
}

#[tokio::test]
async fn a_rolling_upgrade_can_be_undone_until_the_level_is_raised_and_then_shuts_old_nodes_out() {
    let Some(old) = release_0_4() else { return };
    upgrade_beside_paused_old_nodes(&mut Bed::stopped(nodes()).cluster, &old).await;
}

#[tokio::test]
async fn so_can_one_that_skips_a_release() {
    let Some(old) = release_0_3() else { return };
    upgrade_beside_paused_old_nodes(&mut Bed::stopped(nodes()).cluster, &old).await;
}

#[tokio::test]
async fn so_can_that_of_a_folder() {
    let Some(old) = release_0_4() else { return };
    upgrade_a_folder(&old).await;
}

#[tokio::test]
async fn so_can_that_of_a_folder_that_skips_a_release() {
    let Some(old) = release_0_3() else { return };
    upgrade_a_folder(&old).await;
}

async fn upgrade_a_folder(old: &Path) {
    let folder = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::new(BINARY, Store::folder(folder.path())).unwrap();
    for spec in nodes() {
        cluster.add(spec).unwrap();
    }
    upgrade_beside_paused_old_nodes(&mut cluster, old).await;
}

/// Release 0.3 rejects the record that this one may cut. Each try goes to the next release or level.
#[tokio::test]
async fn a_forwarders_retry_doubles_no_log_beside_a_record_over_1_mib() {
    let Some(old) = release_0_3() else { return };
    let (mut bed, time, new) = (Bed::stopped([node("all")]), now(), Path::new(BINARY));
    let export = |service: &str, has_uids: bool| {
        let bodies = ["a".into(), "x".repeat(1_100_000), "b".into()];
        let logs = (1..).zip(bodies).map(|(place, body): (u64, String)| {
            let mut log = log(time + 1111 * place, &body);
            if has_uids {
                log.attributes = attributes(&[("log.record.uid", &place.to_string())]);
            }
            log
        });
        logs_of(service, logs)
    };
    let mut exports = Vec::new();
    let steps = [(&*old, false), (new, false), (&*old, false), (new, true)];
    for (number, (binary, upgrades)) in steps.into_iter().enumerate() {
        bed.cluster.nodes[0].binary = binary.into();
        bed.cluster.start_stopped().await.unwrap();
        if upgrades {
            let outcome = async || upgrade(&bed.cluster).await;
            eventually("it is upgraded", outcome, |it| it.0).await;
        }
        exports.extend([false, true].map(|it| export(&format!("{number}-{it}"), it)));
        for export in &exports {
            let request = (bed.client(0).post("/v1/logs").body(export.body.clone()))
                .header("content-type", export.content_type)
                .header("stratum-acknowledged", "true");
            let send = async || request.try_clone().unwrap().send().await.unwrap().status();
            eventually("it is taken", send, |it| it.is_success()).await;
        }
        let small = bed.count("logs WHERE body IN ('a', 'b')").await;
        assert_eq!(small, 2 * exports.len() as u64, "in step {number}");
        bed.cluster.nodes[0].terminate().await.unwrap();
    }
    bed.cluster.start_stopped().await.unwrap();
    let cut = "logs WHERE service LIKE '%true' AND attributes['stratum.truncated'] IS NOT NULL";
    assert_eq!(bed.count(cut).await, 4);
}

/// Release 0.3 orders spans without an end otherwise, so its count of the rows of one time would be wrong here.
#[tokio::test]
async fn a_cursor_goes_on_in_the_other_release_unless_that_orders_the_rows_otherwise() {
    for (old, of_spans) in [(release_0_3(), 410), (release_0_4(), 200)] {
        let Some(old) = old else { continue };
        let mut bed = Bed::stopped([node("all")]);
        bed.cluster.nodes[0].binary = old;
        bed.cluster.start_stopped().await.unwrap();
        bed.cluster.add(node("all")).unwrap();
        bed.cluster.start_stopped().await.unwrap();
        let (time, attributes) = (now(), attributes(&[("env", "prod")]));
        let logs = (0..3).map(|it| LogRecord {
            attributes: attributes.clone(),
            ..log(time + it, "paid")
        });
        bed.store(&logs_of("cart", logs)).await;
        bed.store(&spans_of("cart", (1..4).map(|it| span(1, it, "pay", time))))
            .await;
        for (query, signal, status) in [
            ("env != dev", "logs", 200),
            ("service:cart", "spans", of_spans),
        ] {
            for (first, second) in [(0, 1), (1, 0)] {
                let mut search = json!({ "query": query, "signal": signal, "limit": 1 });
                let page = async |node, search: &Value| {
                    call(bed.client(node).post("/api/v1/search").json(search)).await
                };
                search["cursor"] = page(first, &search).await.1["next"].take();
                assert!(search["cursor"].is_string());
                assert_eq!(page(second, &search).await.0, status, "{query}");
            }
        }
    }
}

#[tokio::test]
async fn a_new_store_needs_no_upgrade() {
    let bed = Bed::single().await;
    let [level, level_max] = levels(&bed.cluster).await;
    let (is_done, said) = upgrade(&bed.cluster).await;
    assert!(
        level == level_max && is_done && said.contains("already"),
        "{said}"
    );
}

#[tokio::test]
async fn it_refuses_while_a_node_runs_without_a_leader() {
    let mut bed = store_at_level_1().await;
    bed.cluster.kill_all();
    bed.cluster.add(node("ingest")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    bed.cluster.nodes[0].terminate().await.unwrap();
    let (has_succeeded, said) = upgrade(&bed.cluster).await;
    assert!(
        !has_succeeded && said.contains("without a leader"),
        "{said}"
    );
    bed.cluster.kill_all();
    let (has_succeeded, said) = upgrade(&bed.cluster).await;
    assert!(has_succeeded && said.contains("Raised"), "{said}");
}

async fn store_at_level_1() -> Bed {
    restore(&read_sample(&samples().join("format-5.json.zst"))).await
}

#[tokio::test]
async fn it_raises_a_stopped_store_over_several_levels() {
    let mut bed = store_at_level_1().await;
    let (has_succeeded, said) = upgrade(&bed.cluster).await;
    assert!(has_succeeded && said.contains("Raised"), "{said}");
    bed.cluster.start_stopped().await.unwrap();
    let [level, level_max] = levels(&bed.cluster).await;
    assert_eq!(level, level_max);
    check_answers(&bed).await;
}

/// Nodes of release 0.2 may be running at that level.
#[tokio::test]
async fn a_node_does_not_join_a_cluster_below_level_2_and_changes_nothing() {
    let Some(old) = release_0_3() else { return };
    let mut bed = store_at_level_1().await;
    bed.cluster.nodes[0].binary = old;
    bed.cluster.start_stopped().await.unwrap();
    bed.cluster.add(node("all")).unwrap();
    let refusal = bed.cluster.start_stopped().await.unwrap_err().to_string();
    assert!(refusal.contains("of release 0.3"), "{refusal}");
    assert_eq!(levels(&bed.cluster).await, [1, 2]);
    assert_eq!(manifest(&objects_of(&bed).await)["format"], 5);

    let (has_succeeded, said) = upgrade(&bed.cluster).await;
    assert!(has_succeeded, "{said}");
    bed.cluster.nodes[1].start().unwrap();
    bed.cluster.nodes[1].wait_ready().await.unwrap();
    check_answers(&bed).await;
}
