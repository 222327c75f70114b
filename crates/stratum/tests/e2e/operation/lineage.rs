//! What real nodes leave in the bucket is enough to find the live files without the catalog. The
//! catalog's simulation tries that under faults.

use std::sync::Arc;

use stratum_catalog::{Checkpoint, Upload, rebuild, uploads_to_open};
use stratum_lab::cluster::Store;
use stratum_lab::s3::{Family, Faults};
use stratum_model::{Kind, Nanos, ObjectName};

use crate::bed::{Bed, eventually, forgetful_node};
use crate::records::{now, numbered};

const BATCH: u64 = 100;

async fn checkpoints(bed: &Bed) -> Vec<String> {
    let folder = format!("{}checkpoints/", Store::S3_PREFIX);
    let objects = bed.bucket.objects(&folder).await.unwrap();
    objects.into_iter().map(|object| object.path).collect()
}

/// The rows of the data files that a rebuild keeps.
async fn rebuilt_rows(bed: &Bed) -> u64 {
    let newest = checkpoints(bed).await.into_iter().max().unwrap();
    let checkpoint = Checkpoint::decode(&bed.bucket.read(&newest).await.unwrap()).unwrap();
    let paths = bed.objects(&[Family::Data]).await;
    let files = paths
        .iter()
        .flat_map(|it| ObjectName::parse(&it.path[Store::S3_PREFIX.len()..]));
    let mut uploads = Vec::new();
    for file in uploads_to_open(Some(&checkpoint), files) {
        let bytes = bed
            .bucket
            .read(&format!("{}{file}", Store::S3_PREFIX))
            .await
            .unwrap();
        let described = stratum_format::describe(&file, &bytes).unwrap();
        let (entry, lineage) = (Arc::new(described.entry), described.lineage);
        uploads.push(Upload { entry, lineage });
    }
    let recovered = rebuild(Some(&checkpoint), &uploads, Nanos::MIN).unwrap();
    let data = recovered
        .iter()
        .filter(|it| it.entry.object.kind == Kind::Data);
    let kept = data.map(|it| it.entry.rows - it.repeats.iter().filter(|it| **it).count() as u64);
    kept.sum()
}

#[tokio::test]
async fn a_rebuild_keeps_each_record_once_after_merges_deletions_and_a_lost_upload() {
    let mut bed = Bed::start([forgetful_node("all")]).await;
    let batch = |number: u64| numbered(now(), number * BATCH..(number + 1) * BATCH);
    let mut batches = 0;
    let write_and_look = async || {
        bed.store(&batch(batches)).await;
        batches += 1;
        checkpoints(&bed).await.len()
    };
    eventually("a checkpoint is saved", write_and_look, |&count| count > 0).await;

    // The last batch is uploaded twice: by a node that never hears of it, and again after a restart.
    bed.cluster.nodes[0].terminate().await.unwrap();
    bed.cluster.nodes[0].spec = forgetful_node("ingest,catalog");
    bed.cluster.start_stopped().await.unwrap();
    let before = bed.objects(&[Family::Data]).await;
    let lost_replies = Faults {
        lost_replies: 1.0,
        path_contains: "/data/".into(),
        ..Faults::default()
    };
    bed.bucket.set_faults(&lost_replies).await.unwrap();
    let (client, last) = (bed.client(0).clone(), batch(batches));
    let copy = last.clone();
    let unacked = tokio::spawn(async move { client.send(&copy).await });
    let files = async || bed.objects(&[Family::Data]).await;
    eventually("it is uploaded", files, |files| {
        files.iter().any(|it| !before.contains(it))
    })
    .await;
    bed.cluster.nodes[0].kill();
    assert!(unacked.await.unwrap().is_err());
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&last).await;
    bed.cluster.nodes[0].kill();

    assert_eq!(rebuilt_rows(&bed).await, (batches + 1) * BATCH);
}
