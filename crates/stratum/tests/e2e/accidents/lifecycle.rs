//! A lifecycle rule, or a careless hand, deletes the small objects that hold a cluster together.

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

    bed.cluster
        .add(node("all").flag("retention", "1d"))
        .unwrap();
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
