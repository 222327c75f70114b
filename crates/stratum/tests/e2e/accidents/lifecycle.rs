//! A lifecycle rule, or a careless hand, deletes the small objects that hold a cluster together.

use std::time::Duration;

use super::{copy_of, lose_all, put_all, stop, store_batch};
use crate::bed::{Bed, eventually, forgetful_node, node};
use crate::operation::starting::check_refusal;
use crate::records::{CENSUS, DAY, census_of, now, numbered};

#[tokio::test]
async fn without_the_cluster_folder_a_new_node_joins_the_running_ones() {
    let mut bed = Bed::start([node("all").flag("retention", "90d")]).await;
    bed.store(&numbered(now() - 60 * DAY, 0..10)).await;
    let secret = bed.secret().await;
    lose_all(&bed, "cluster/").await;
    store_batch(&bed, 1).await;
    lose_all(&bed, "cluster/").await;

    bed.cluster.add(node("all")).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.secret().await, secret);
    for node in 0..2 {
        let status = async || {
            bed.client(node)
                .status()
                .await
                .map(|status| status.nodes.len())
        };
        eventually("they know each other", status, |nodes| *nodes == Ok(2))
            .await
            .unwrap();
    }
    store_batch(&bed, 2).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(30));
}

#[tokio::test]
async fn without_any_copy_of_the_manifest_a_node_exits_and_says_what_to_do() {
    let mut bed = Bed::single().await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    let cluster = copy_of(&bed, "cluster/").await;
    lose_all(&bed, "cluster/").await;
    lose_all(&bed, "catalog/store/").await;
    let left = copy_of(&bed, "").await;
    check_refusal(&mut bed, &["cluster/charter.json is gone", "put back"]).await;
    assert!(copy_of(&bed, "").await == left);

    put_all(&bed, &cluster).await;
    bed.cluster.start_stopped().await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

#[tokio::test]
async fn the_leader_puts_back_both_copies_of_the_manifest() {
    let bed = Bed::start([forgetful_node("all")]).await;
    let secret = bed.secret().await;
    lose_all(&bed, "catalog/store/").await;
    lose_all(&bed, "cluster/").await;
    for folder in ["cluster/charter.json", "catalog/store/"] {
        let copies = async || copy_of(&bed, folder).await.len();
        eventually("it is back", copies, |copies| *copies == 1).await;
    }
    assert_eq!(bed.secret().await, secret);
}

#[tokio::test]
async fn a_cluster_folder_that_was_copied_back_does_not_make_the_bucket_a_copy() {
    let bed = Bed::start([forgetful_node("all")]).await;
    store_batch(&bed, 0).await;
    let backup = copy_of(&bed, "cluster/").await;
    // S3 tells times in whole seconds.
    tokio::time::sleep(Duration::from_millis(1100)).await;
    put_all(&bed, &backup).await;
    let path = "cluster/anchor";
    eventually(
        "the spare anchor is replaced",
        async || copy_of(&bed, path).await.remove(path),
        |anchor| anchor.as_ref().is_some_and(|it| *it != backup[path]),
    )
    .await;
    lose_all(&bed, "probe/").await;
    store_batch(&bed, 1).await;
    assert_eq!(bed.rows(CENSUS).await, census_of(20));
    assert!(!bed.log(0).contains("it is a copy"), "{}", bed.log(0));
}
