//! Mutes under a wrong clock, on a backup, and after a recovery.

use serde_json::{Value, json};
use stratum_lab::cluster::{Cluster, Store};

use super::{
    copy_of,
    salvage::{holding, run, without},
    stop, store_batch,
};
use crate::bed::{BINARY, Bed, node};
use crate::removal::call;

async fn muting_cart() -> Bed {
    let bed = Bed::single().await;
    let mute = json!({ "service": "cart", "for": "1h" });
    assert_eq!(
        call(bed.client(0).post("/api/v1/mutes").json(&mute))
            .await
            .0,
        200
    );
    bed
}

/// Of one log of `cart` that states no time.
async fn rejected(bed: &Bed) -> Value {
    let request = bed.client(0).post("/api/v1/lines?service=cart");
    call(request.body("up")).await.1["rejected"].take()
}

#[tokio::test]
async fn a_mute_goes_by_the_clock_by_which_it_is_listed() {
    let mut bed = muting_cart().await;
    stop(&mut bed).await;
    bed.bucket.shift_clock(86_400).await.unwrap();
    bed.cluster.start_stopped().await.unwrap();
    let (_, listed) = call(bed.client(0).get("/api/v1/mutes")).await;
    assert_eq!(listed["mutes"][0]["service"], "cart");
    assert_eq!(rejected(&bed).await, 1);
}

#[tokio::test]
async fn a_node_on_a_backup_names_its_mutes() {
    let (bed, folder) = (muting_cart().await, tempfile::tempdir().unwrap());
    store_batch(&bed, 0).await;
    let place = Store::folder(folder.path());
    let (code, said) = run(&bed, "backup", &["--to", &place.url]).await;
    assert_eq!(code, 0, "{said}");
    let look = Cluster::start(BINARY, place, [node("query")])
        .await
        .unwrap();
    let client = look.nodes[0].client();
    let (_, found) = call(
        client
            .post("/api/v1/search")
            .json(&json!({ "query": "service:cart" })),
    )
    .await;
    let (_, listed) = call(client.get("/api/v1/mutes")).await;
    let named = [
        &found["muted"][0]["service"],
        &listed["mutes"][0]["service"],
    ];
    assert_eq!(named, ["cart"; 2], "{found} {listed}");
}

#[tokio::test]
async fn a_recovery_that_lacks_the_last_commit_lifts_every_mute_and_says_so() {
    let mut bed = muting_cart().await;
    store_batch(&bed, 0).await;
    stop(&mut bed).await;
    // It saves a checkpoint, which has the mute.
    assert_eq!(run(&bed, "recover", &[]).await.0, 0);
    let store = copy_of(&bed, "").await;
    for (lost, is_lifted) in [
        (&["catalog/"][..], false),
        (&["catalog/", "commits/"], true),
    ] {
        let mut bed = holding(&without(&store, lost)).await;
        let (_, said) = run(&bed, "recover", &["--keep-all"]).await;
        assert_eq!(said.contains(r#"The mute of "cart""#), is_lifted, "{said}");
        bed.cluster.start_stopped().await.unwrap();
        assert_eq!(rejected(&bed).await, u8::from(!is_lifted));
    }
}
