//! What `make dist` ships works away from the checkout.

use std::process::Command;

use stratum_lab::cluster::{Cluster, Store};

use crate::bed::{BINARY, node};

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn the_archive_stores_and_finds_a_line() {
    let dir = tempfile::tempdir().unwrap();
    let checkout = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let settings = [
        format!("BINARY={BINARY}"),
        format!("OUT={}", dir.path().display()),
    ];
    output_of((Command::new("make").args(["-C", checkout, "archive"])).args(settings));
    let archive = dir.path().read_dir().unwrap().next().unwrap().unwrap();
    let mut unpack = Command::new("tar");
    unpack.arg("-xzf").arg(archive.path()).current_dir(&dir);
    output_of(unpack.arg("--strip-components=1"));

    let binary = dir.path().join("stratum");
    let version = output_of(Command::new(&binary).arg("--version"));
    let version = version.trim().strip_prefix("stratum ").unwrap();
    let changelog = std::fs::read_to_string(dir.path().join("CHANGELOG.md")).unwrap();
    assert!(changelog.contains(&format!("\n## {version}")), "{version}");

    let mut cluster = Cluster::new(&binary, Store::folder(dir.path().join("store"))).unwrap();
    cluster.add(node("all")).unwrap();
    cluster.start_stopped().await.unwrap();
    let stratum = |arguments: &[&str]| {
        let mut command = Command::new(&binary);
        command
            .env_clear()
            .env("HOME", dir.path())
            .current_dir(&dir);
        let url = cluster.nodes[0].client().url();
        output_of(command.args(arguments).args(["--url", url]))
    };
    std::fs::write(dir.path().join("app.log"), "ERROR the bank timed out\n").unwrap();
    stratum(&["ingest", "app.log"]);
    assert!(stratum(&["search", "level:error"]).contains("the bank timed out"));
}
