//! The ids that a recovery keeps, or makes again.

use super::*;

/// A store that was recovered just after the file of `export` was merged, and that file's path. The
/// merge's other input was lost, so the new catalog lists its output and not that file, whose ids are
/// in no segment yet.
async fn recovered_after_a_merge(export: &Export) -> (Bed, String) {
    let mut bed = Bed::start([node_with_grace(UNMERGING, "2s")]).await;
    bed.store(export).await;
    let flushed = copy_of(&bed, "data/").await.pop_first().unwrap().0;
    store_batch(&bed, 10).await;
    let other = without(&copy_of(&bed, "data/").await, &[&flushed]);
    let other = other.into_keys().next().unwrap();
    bed.cluster.add(node_with_grace("compact", "2s")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let progress = async || {
        let backlog = bed.client(0).status().await.unwrap().compaction_backlog;
        (copy_of(&bed, "index/").await.len(), backlog)
    };
    eventually("it is merged", progress, |it| it.0 > 0 && it.1 == 0).await;
    stop(&mut bed).await;
    let bed = holding(&without(&copy_of(&bed, "").await, &["catalog/", &other])).await;
    run(&bed, "recover", &["--keep-all"]).await;
    (bed, flushed)
}

async fn census_after_a_retry(mut bed: Bed, export: &Export) -> Value {
    bed.cluster.start_stopped().await.unwrap();
    bed.store(export).await;
    bed.rows(CENSUS).await
}

#[tokio::test]
async fn ids_are_archived_before_a_file_that_a_recovery_left_out_is_deleted() {
    let export = numbered(now(), 0..100);
    let (mut bed, flushed) = recovered_after_a_merge(&export).await;
    bed.cluster.start_stopped().await.unwrap();
    let is_there = async || copy_of(&bed, "data/").await.contains_key(&flushed);
    eventually("it is deleted", is_there, |it| !it).await;
    stop(&mut bed).await;

    let lost = ["catalog/", "checkpoints/", "spare/"];
    let bed = holding(&without(&copy_of(&bed, "").await, &lost)).await;
    run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(census_after_a_retry(bed, &export).await, census_of(110));
}

/// Builds up to 62a37f9 deleted files whose ids they had saved nowhere else.
#[tokio::test]
async fn ids_that_only_a_checkpoint_has_come_back() {
    let export = numbered(now(), 0..100);
    let (bed, flushed) = recovered_after_a_merge(&export).await;
    let lost = ["catalog/", &flushed];
    let bed = holding(&without(&copy_of(&bed, "").await, &lost)).await;
    run(&bed, "recover", &["--keep-all"]).await;
    assert_eq!(census_after_a_retry(bed, &export).await, census_of(110));
}

#[tokio::test]
async fn a_reordered_retry_is_known_by_the_ids_that_a_recovery_rebuilds() {
    let start = now();
    let shuffled = |step: u64| {
        let numbers = (0..40).map(|it| it * step % 40);
        logs_of(
            "shop",
            numbers.map(|it| log(start + it * 10_007, &it.to_string())),
        )
    };
    let mut bed = Bed::start([node(UNMERGING)]).await;
    bed.store(&shuffled(7)).await;
    stop(&mut bed).await;
    let store = copy_of(&bed, "").await;

    let mut bed = holding(&without(&store, &["catalog/", "ids/", "id-copies/"])).await;
    recover(&bed).await;
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&shuffled(11)).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(40));
}
