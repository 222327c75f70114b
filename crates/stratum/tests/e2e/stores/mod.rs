//! Every kind of store passes one suite, or is refused with the reason.

mod azurite;
mod doctor;
mod suite;

use std::process::Output;
use std::sync::Arc;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::{ObjectStore, prefix::PrefixStore};
use stratum_lab::cluster::{Cluster, NodeSpec, Store};
use stratum_lab::s3::{self, Faults, Vendor};

use self::azurite::Azurite;
use crate::bed::{BINARY, forgetful_node};

/// A place for a store.
struct Place {
    url: String,
    /// What a node needs to reach it: always an endpoint and keys, so that it looks for no others.
    env: Vec<(String, String)>,
    /// The test's own view of what is there.
    objects: Arc<dyn ObjectStore>,
}

impl Place {
    fn s3(url: &str, env: Vec<(String, String)>) -> Self {
        let configure = |builder: AmazonS3Builder, (name, value): &(String, String)| {
            builder.with_config(name.to_lowercase().parse().unwrap(), value)
        };
        let builder = env.iter().fold(AmazonS3Builder::new(), configure);
        let bucket = builder.with_url(url).with_allow_http(true).build().unwrap();
        let prefix = url.splitn(4, '/').nth(3).unwrap();
        Self {
            url: url.into(),
            env,
            objects: Arc::new(PrefixStore::new(bucket, prefix)),
        }
    }

    fn imitating(vendor: Vendor) -> (Self, s3::Server) {
        let mut config = s3::Config::fast();
        config.conditions.vendor = vendor;
        let server = s3::Server::start(config).unwrap();
        let mut place = Self::s3("s3://stratum/store", s3::client_env(&server.endpoint()));
        if vendor == Vendor::Gcs {
            place.url = "gs://stratum/store".into();
            place.env.extend([
                ("GOOGLE_BASE_URL".into(), server.endpoint()),
                ("GOOGLE_BEARER_TOKEN".into(), "stratum-lab".into()),
            ]);
        }
        (place, server)
    }

    fn azure(azurite: &Azurite) -> Self {
        Self {
            url: "az://stratum/store".into(),
            env: azurite.env(),
            objects: Arc::new(PrefixStore::new(azurite.client(), "store")),
        }
    }

    /// None of its nodes has been started.
    fn cluster(&self, nodes: usize) -> Cluster {
        let store = Store {
            url: self.url.clone(),
            s3_endpoint: None,
        };
        let with = |spec: NodeSpec, (name, value): &(String, String)| spec.env(name, value);
        let mut cluster = Cluster::new(BINARY, store).unwrap();
        for _ in 0..nodes {
            cluster
                .add(self.env.iter().fold(forgetful_node("all"), with))
                .unwrap();
        }
        cluster
    }

    /// Whether a command succeeded on it, and all that it said.
    async fn run(&self, command: &str) -> (bool, String) {
        let command = self.cluster(1).nodes[0].command(command);
        let output = tokio::process::Command::from(command).output().await;
        let Output {
            status,
            stdout,
            stderr,
        } = output.unwrap();
        (
            status.success(),
            String::from_utf8([stdout, stderr].concat()).unwrap(),
        )
    }

    async fn assert_refused(&self, reason: &str) {
        let error = self
            .cluster(1)
            .start_stopped()
            .await
            .unwrap_err()
            .to_string();
        assert!(
            error.contains("exit status: 1") && error.contains(reason),
            "{error}"
        );
        let (is_fit, said) = self.run("doctor").await;
        assert!(!is_fit && said.contains(reason), "{said}");
    }
}

async fn check_imitation(vendor: Vendor) {
    let (place, _server) = Place::imitating(vendor);
    suite::check(&place).await;
}

#[tokio::test]
async fn the_suite_passes_on_an_imitation_of_s3() {
    check_imitation(Vendor::Amazon).await;
}

#[tokio::test]
async fn the_suite_passes_on_an_imitation_of_gcs() {
    check_imitation(Vendor::Gcs).await;
}

#[tokio::test]
async fn the_suite_passes_on_an_imitation_of_r2() {
    check_imitation(Vendor::R2).await;
}

#[tokio::test]
async fn the_suite_passes_on_an_imitation_of_ceph() {
    check_imitation(Vendor::Ceph).await;
}

#[tokio::test]
async fn the_suite_passes_on_azurite() {
    let azurite = Azurite::start().await;
    suite::check(&Place::azure(&azurite)).await;
}

#[tokio::test]
async fn the_suite_passes_on_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let place = Place {
        url: folder.path().display().to_string(),
        env: Vec::new(),
        objects: Arc::new(LocalFileSystem::new_with_prefix(&folder).unwrap()),
    };
    suite::check(&place).await;
}

#[tokio::test]
#[ignore = "needs a bucket: see docs/stores.md"]
async fn the_suite_passes_on_your_bucket() {
    let given = |name| std::env::var(name).unwrap_or_else(|_| panic!("set {name}"));
    let names = [
        "AWS_ENDPOINT_URL",
        "AWS_REGION",
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
    ];
    let env = names.map(|name| (name.to_owned(), given(name)));
    let url = format!("{}/{}", given("STRATUM_TEST_STORE"), crate::records::now());
    suite::check(&Place::s3(&url, env.into())).await;
}

#[tokio::test]
async fn a_store_without_conditional_puts_is_refused() {
    let (swift, _server) = Place::imitating(Vendor::Swift);
    swift
        .assert_refused("does not honour conditional PUTs")
        .await;
}

#[tokio::test]
async fn gcs_is_refused_under_the_name_of_s3() {
    let (mut gcs, _server) = Place::imitating(Vendor::Gcs);
    gcs.url = gcs.url.replace("gs:", "s3:");
    gcs.assert_refused("gs://").await;
}

/// As with versioning on.
#[tokio::test]
async fn ceph_is_refused_if_it_ignores_a_condition() {
    let (ceph, server) = Place::imitating(Vendor::Ceph);
    let faults = Faults {
        ignored_headers: vec!["if-none-match".into()],
        ..Faults::default()
    };
    server.control().set_faults(&faults).await.unwrap();
    ceph.assert_refused("on Ceph, turn versioning off").await;
}

#[tokio::test]
async fn a_missing_container_and_a_wrong_key_are_named() {
    let azurite = Azurite::start().await;
    let mut missing = Place::azure(&azurite);
    missing.url = "az://missing/store".into();
    missing.assert_refused("the bucket does not exist").await;
    let mut denied = Place::azure(&azurite);
    denied
        .env
        .push(("AZURE_STORAGE_ACCOUNT_KEY".into(), "d3Jvbmch".into()));
    denied.assert_refused("denied access").await;
}
