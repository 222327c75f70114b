//! A node that cannot start says why, and what to do.

use stratum_lab::cluster::NodeSpec;
use stratum_lab::s3::{Faults, Outage};

use crate::bed::{Bed, eventually, node};

pub async fn check_refusal(bed: &mut Bed, expected: &[&str]) {
    bed.cluster.nodes[0].start().unwrap();
    let status = eventually(
        "it ends",
        async || bed.cluster.nodes[0].exit_status(),
        Option::is_some,
    )
    .await;
    let log = bed.log(0);
    let last_line = log.lines().last().unwrap();
    assert!(
        status.unwrap().code() == Some(1) && expected.iter().all(|words| last_line.contains(words)),
        "{log}"
    );
    assert!(!log.contains("hunter2"), "{log}");
}

async fn with_outage(outage: Outage, spec: NodeSpec) -> Bed {
    let bed = Bed::stopped([spec]);
    bed.bucket
        .set_faults(&Faults {
            outage: Some(outage),
            ..Faults::default()
        })
        .await
        .unwrap();
    bed
}

#[tokio::test]
async fn wrong_credentials_and_a_missing_bucket_are_told_apart() {
    let mut denied = with_outage(
        Outage::Denied,
        node("all").env("AWS_SESSION_TOKEN", "hunter2"),
    )
    .await;
    check_refusal(
        &mut denied,
        &[
            "denied access",
            "SignatureDoesNotMatch",
            "check AWS_ACCESS_KEY_ID",
        ],
    )
    .await;
    check_refusal(
        &mut with_outage(Outage::NoBucket, node("all")).await,
        &["does not exist", "create it"],
    )
    .await;
}

#[tokio::test]
async fn an_outage_is_waited_out() {
    let mut bed = with_outage(Outage::Reset, node("all")).await;
    bed.cluster.nodes[0].start().unwrap();
    eventually(
        "it complains",
        async || bed.log(0),
        |log| log.contains("check --store and AWS_ENDPOINT_URL"),
    )
    .await;
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    bed.cluster.nodes[0].wait_ready().await.unwrap();
}

#[tokio::test]
async fn a_port_in_use_is_named_with_its_flag() {
    let mut bed = Bed::stopped([node("all")]);
    let address = bed.cluster.nodes[0].grpc();
    let _squatter = tokio::net::TcpListener::bind(address).await.unwrap();
    check_refusal(
        &mut bed,
        &[
            &address.to_string(),
            "already in use",
            "choose another with --grpc",
        ],
    )
    .await;
}

#[tokio::test]
async fn unusable_settings_are_named_but_not_quoted() {
    let junk = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&junk, "\nhunter2").unwrap();
    let junk = junk.path().display();
    let check =
        async |spec, expected: &[&str]| check_refusal(&mut Bed::stopped([spec]), expected).await;
    check(
        node("all").flag("keys", "/nowhere"),
        &["/nowhere", "No such file", "stratum key new"],
    )
    .await;
    check(node("all").flag("keys", &junk), &["--keys", "line 2"]).await;
    check(
        node("all").flag("tls-cert", &junk).flag("tls-key", &junk),
        &["--tls-cert", "no certificate"],
    )
    .await;
    check(
        node("all").env("AWS_ENDPOINT_URL", "http://me:hunter2@127.0.0.1:1"),
        &["AWS_SECRET_ACCESS_KEY"],
    )
    .await;
    for variable in [
        "AWS_ENDPOINT_URL",
        "AWS_ENDPOINT_URL_S3",
        "AWS_ENDPOINT",
        "AWS_ENDPOINT_URL_STS",
        "GOOGLE_BASE_URL",
        "AZURE_STORAGE_ENDPOINT",
        "AZURE_AUTHORITY_HOST",
        "AZURITE_BLOB_STORAGE_URL",
    ] {
        check(
            node("all").env(variable, "http://me@corp:hunter2@127.0.0.1:1"),
            &[variable, "AWS_SECRET_ACCESS_KEY"],
        )
        .await;
    }
}
