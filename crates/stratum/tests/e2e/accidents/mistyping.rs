//! A slip in `--store` must not have records acknowledged into a second store.

use stratum_lab::cluster::{Cluster, Store};

use crate::bed::{BINARY, Bed, node};

/// Of places in the bucket or the folder `top`, which has a store at `logs/stratum`.
async fn check(top: Store) {
    let start = async |path: &str, is_meant: bool| {
        let store = Store {
            url: format!("{}/{path}", top.url),
            ..top.clone()
        };
        let spec = node("catalog").env("STRATUM_NEW_STORE", is_meant.to_string());
        Cluster::start(BINARY, store, [spec]).await.map(drop)
    };
    start("logs/stratum", false).await.unwrap();
    for slip in ["logs/startum", "log/stratum", "logs/"] {
        let refusal = start(slip, false).await.expect_err(slip).to_string();
        let advice = format!("{}/logs/stratum. Correct --store", top.url);
        assert!(refusal.contains(&advice), "{refusal}");
    }
    start("logs/stratum2", false).await.unwrap();
    start("logs/startum", true).await.unwrap();
    start("logs/startum", false).await.unwrap();
}

#[tokio::test]
async fn a_slip_for_the_name_of_a_store_creates_no_other() {
    let (bed, dir) = (Bed::stopped([]), tempfile::tempdir().unwrap());
    let bucket = Store {
        url: "s3://stratum".into(),
        ..Store::s3(bed.endpoint())
    };
    let folder = Store::folder(dir.path().canonicalize().unwrap());
    tokio::join!(check(bucket), check(folder));
}

#[tokio::test]
#[should_panic(expected = "it has become a store")]
async fn known_issue_a_wrong_name_that_resembles_no_store_creates_one() {
    let dir = tempfile::tempdir().unwrap();
    let start = |path| {
        Cluster::start(
            BINARY,
            Store::folder(dir.path().join(path)),
            [node("catalog")],
        )
    };
    start("stratum-data").await.unwrap();
    assert!(
        start("elsewhere/stratum-data").await.is_err(),
        "it has become a store"
    );
}
