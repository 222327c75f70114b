//! The shapes that Stratum runs in.

use std::path::Path;

use serde_json::json;
use stratum_lab::client::Client;
use stratum_lab::cluster::{Cluster, Port, Store};
use stratum_lab::s3::{self, Faults};
use tokio::process::{Child, Command};

use crate::bed::{BINARY, Bed, eventually, node};
use crate::records::{CENSUS, census_of, now, numbered};

#[tokio::test]
async fn with_no_flags_it_runs_alone_on_a_folder() {
    let dir = tempfile::tempdir().unwrap();
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let client = Client::new(&format!("http://{}", ports[0].address()));
    let exports = [numbered(now(), 0..100), numbered(now(), 100..200)];

    for stored in [1, 2] {
        let mut server = serve_in(dir.path(), &ports);
        eventually(
            "it is ready",
            async || client.is_ready().await,
            |ready| *ready,
        )
        .await;
        for export in &exports[..stored] {
            client.send(export).await.unwrap();
        }
        assert_eq!(
            json!(client.sql(CENSUS).await.unwrap().rows),
            census_of(stored as u64 * 100)
        );
        server.kill().await.unwrap();
    }
    assert!(dir.path().join("stratum-data").is_dir());
}

/// The default ports may be taken, so the environment moves them.
fn serve_in(dir: &Path, ports: &[Port; 3]) -> Child {
    let addresses = ports.iter().map(|port| port.address().to_string());
    let mut command = Command::new(BINARY);
    command
        .arg("serve")
        .current_dir(dir)
        .env_clear()
        .env("TMPDIR", dir)
        .env("STRATUM_LOG", "warn");
    command.envs(
        ["STRATUM_HTTP", "STRATUM_GRPC", "STRATUM_PEER"]
            .into_iter()
            .zip(addresses),
    );
    command.kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn each_role_runs_in_its_own_process() {
    let bed = Bed::start(["catalog", "ingest", "query", "compact"].map(node)).await;
    for batch in 0..40 {
        bed.store(&numbered(now(), batch * 10..(batch + 1) * 10))
            .await;
        assert_eq!(bed.count("logs").await, (batch + 1) * 10);
    }
    for node in &bed.cluster.nodes {
        let look = async || node.client().status().await.unwrap();
        let status = eventually("all are known and files merged", look, |now| {
            now.nodes.len() == 4 && now.files < 40
        })
        .await;
        assert_eq!(
            (status.rows, status.leader),
            (400, Some(bed.cluster.nodes[0].advertised()))
        );
        assert!(node.client().metrics().await.is_ok());
    }
    assert!(
        bed.client(1)
            .metrics()
            .await
            .unwrap()
            .contains("# TYPE stratum_")
    );
    assert_eq!(bed.rows(CENSUS).await, census_of(400));
}

#[tokio::test]
async fn a_rolling_restart_loses_nothing() {
    let mut bed = Bed::start([node("all"), node("all")]).await;
    let fleet = bed.cluster.fleet("ingest");
    let (stop, mut stopped) = tokio::sync::oneshot::channel();
    let writer = tokio::spawn(async move {
        let mut count = 0;
        while count == 0 || stopped.try_recv().is_err() {
            fleet
                .send(&numbered(now(), count..count + 10))
                .await
                .unwrap();
            count += 10;
        }
        count
    });
    for node in 0..2 {
        let stored = bed.count("logs").await;
        eventually(
            "writes flow",
            async || bed.count("logs").await,
            |count| *count > stored,
        )
        .await;
        assert!(bed.cluster.nodes[node].terminate().await.unwrap().success());
        bed.cluster.start_stopped().await.unwrap();
    }
    stop.send(()).unwrap();
    let count = writer.await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(count));
}

#[tokio::test]
async fn without_keys_it_will_not_listen_beyond_loopback() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args([
        "serve",
        "--http=0.0.0.0:0",
        "--grpc=127.0.0.1:0",
        "--peer=127.0.0.1:0",
    ]);
    let run = command
        .current_dir(&dir)
        .env_clear()
        .kill_on_drop(true)
        .output();
    let output = tokio::time::timeout(std::time::Duration::from_secs(120), run)
        .await
        .unwrap()
        .unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("--no-auth"),
        "{output:?}"
    );
}

#[tokio::test]
async fn a_store_that_ignores_either_condition_is_refused_at_start() {
    for header in ["if-none-match", "if-match"] {
        let s3 = s3::Server::start(s3::Config::fast()).unwrap();
        s3.control()
            .set_faults(&Faults {
                ignored_headers: vec![header.into()],
                ..Faults::default()
            })
            .await
            .unwrap();
        let started = Cluster::start(BINARY, Store::s3(s3.endpoint()), [node("all")]).await;
        let error = started.err().expect("the node served").to_string();
        assert!(
            error.contains("exit status: 1") && error.contains("does not honour conditional PUTs"),
            "{error}"
        );
        assert!(
            s3.control()
                .objects(Store::S3_PREFIX)
                .await
                .unwrap()
                .is_empty()
        );
    }
}

/// Either would otherwise name a folder inside the container.
#[test]
fn the_images_own_store_and_a_url_that_lost_a_slash_are_refused() {
    for image in [
        include_str!("../../../../Dockerfile"),
        include_str!("../../../../packaging/Containerfile"),
    ] {
        assert!(image.contains("ENV STRATUM_STORE=\"\""));
    }
    for store in ["", "s3:/bucket/prefix"] {
        let folder = tempfile::tempdir().unwrap();
        let mut serve = std::process::Command::new("timeout");
        serve
            .args(["60", crate::bed::BINARY, "serve"])
            .current_dir(&folder);
        serve.args(["--http", "--grpc", "--peer"].map(|it| format!("{it}=127.0.0.1:0")));
        let said = serve.env("STRATUM_STORE", store).output().unwrap().stderr;
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains("s3://bucket/prefix"), "{said}");
    }
}
