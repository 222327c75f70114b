//! What `make dist` ships works away from the checkout. Each package is made of the binary under test.

mod api_server;
mod chart;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::Signal;
use serde_json::Value;
use stratum_lab::client::Client;
use stratum_lab::cluster::Port;
use stratum_lab::process::{Process, on_path};

use crate::bed::{BINARY, eventually};

const CHECKOUT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn output_of(command: &mut Command) -> String {
    let output = command
        .output()
        .unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Returns the one file that the `target` makes.
fn make(target: &str, dir: &Path) -> PathBuf {
    let out = dir.join("dist");
    let settings = [format!("BINARY={BINARY}"), format!("OUT={}", out.display())];
    output_of((Command::new("make").args(["-C", CHECKOUT, target])).args(settings));
    let mut made = out.read_dir().unwrap().map(|it| it.unwrap().path());
    made.find(|it| it.is_file()).unwrap()
}

/// Where a node listens.
struct Ports([Port; 3]);

impl Ports {
    fn reserve() -> Self {
        Self([(); 3].map(|()| Port::reserve().unwrap()))
    }

    fn env(&self) -> impl Iterator<Item = (&'static str, String)> {
        let addresses = self.0.iter().map(|port| port.address().to_string());
        ["STRATUM_HTTP", "STRATUM_GRPC", "STRATUM_PEER"]
            .into_iter()
            .zip(addresses)
    }

    fn url(&self) -> String {
        format!("http://{}", self.0[0].address())
    }

    async fn wait_for(&self, node: &mut Process) {
        let client = Client::new(&self.url());
        let look = async || {
            assert_eq!(node.exit_status(), None);
            client.is_ready().await
        };
        eventually("the node is ready", look, |ready| *ready).await;
    }
}

/// `serve` starts a node on the `ports`, and the `client` is a binary to use it with.
async fn store_and_find_a_line(serve: Command, ports: &Ports, client: &Path, dir: &Path) {
    let mut node = Process::spawn(serve, &[]).unwrap();
    ports.wait_for(&mut node).await;
    let stratum = |arguments: &[&str]| {
        let mut command = Command::new(client);
        command.env_clear().env("HOME", dir).current_dir(dir);
        output_of(command.args(arguments).args(["--url", &ports.url()]))
    };
    fs::write(dir.join("app.log"), "ERROR the bank timed out\n").unwrap();
    stratum(&["ingest", "app.log"]);
    assert!(stratum(&["search", "level:error"]).contains("the bank timed out"));
    node.signal(Signal::SIGTERM);
    eventually("it stops", async || node.exit_status(), Option::is_some).await;
}

#[tokio::test]
async fn the_archive_stores_and_finds_a_line() {
    let dir = tempfile::tempdir().unwrap();
    let mut unpack = Command::new("tar");
    unpack.arg("-xzf").arg(make("archive", dir.path()));
    output_of(unpack.arg("--strip-components=1").current_dir(&dir));

    let binary = dir.path().join("stratum");
    let version = output_of(Command::new(&binary).arg("--version"));
    let version = version.trim().strip_prefix("stratum ").unwrap();
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    assert!(read("CHANGELOG.md").contains(&format!("\n## {version}")));
    assert!(read("deploy/chart/Chart.yaml").contains(&format!("\nappVersion: {version}\n")));

    let (mut serve, ports) = (Command::new(&binary), Ports::reserve());
    serve
        .arg("serve")
        .current_dir(&dir)
        .env_clear()
        .env("TMPDIR", dir.path())
        .envs(ports.env());
    store_and_find_a_line(serve, &ports, &binary, dir.path()).await;
}

/// No systemd runs the unit. It verifies it, and the test runs its command with its settings.
#[tokio::test]
async fn the_deb_stores_and_finds_a_line_and_a_purge_keeps_the_store() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().join("root").display().to_string();
    let installed = |path: &str| PathBuf::from(format!("{root}{path}"));
    fs::create_dir_all(installed("/var/lib/dpkg")).unwrap();
    let dpkg = |action: &str, package: &Path| {
        let mut dpkg = Command::new("dpkg");
        dpkg.env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin");
        dpkg.args([format!("--root={root}"), format!("--log={root}/dpkg.log")]);
        output_of(
            dpkg.args(["--force-not-root,script-chrootless,depends", action])
                .arg(package),
        )
    };
    dpkg("--install", &make("deb", dir.path()));

    let read = |path: &str| fs::read_to_string(installed(path)).unwrap();
    let unit = read("/lib/systemd/system/stratum.service");
    let setting = |name| unit.lines().find_map(|it| it.strip_prefix(name)).unwrap();
    assert!(read("/etc/passwd").starts_with(&format!("{}:x:", setting("User="))));
    let moved = dir.path().join("stratum.service");
    fs::write(
        &moved,
        unit.replace("ExecStart=", &format!("ExecStart={root}")),
    )
    .unwrap();
    output_of(
        Command::new("systemd-analyze")
            .args(["verify", "--recursive-errors=no"])
            .arg(moved),
    );

    let (binary, argument) = setting("ExecStart=").split_once(' ').unwrap();
    let variables = read(setting("EnvironmentFile="));
    let variables = variables.lines().filter(|it| !it.starts_with('#'));
    let variables = variables.filter_map(|it| it.split_once('='));
    let (mut serve, ports) = (Command::new(installed(binary)), Ports::reserve());
    serve.arg(argument).env_clear().envs(ports.env());
    serve.envs(variables.map(|(name, path)| (name, installed(path))));
    store_and_find_a_line(serve, &ports, &installed(binary), dir.path()).await;

    dpkg("--purge", "stratum".as_ref());
    assert!(!installed(binary).exists());
    assert!(installed("/var/lib/stratum/store/data").exists());
}

#[tokio::test]
async fn the_image_stores_and_finds_a_line_and_is_not_root() {
    let dir = tempfile::tempdir().unwrap();
    let buildah = |arguments: &[&str]| {
        let mut command = Command::new(on_path("buildah"));
        command.arg("--root").arg(dir.path().join("images"));
        command.arg("--runroot").arg(dir.path().join("run"));
        command.arg("--storage-driver=vfs").args(arguments);
        command
    };
    let image = format!("oci-archive:{}", make("image", dir.path()).display());
    output_of(&mut buildah(&["from", "--name=node", &image]));
    let description = output_of(&mut buildah(&["inspect", "node"]));
    let config = &serde_json::from_str::<Value>(&description).unwrap()["OCIv1"]["config"];

    let (mut serve, ports) = (buildah(&["run", "--isolation=chroot"]), Ports::reserve());
    let variables = ports.env().chain([("STRATUM_STORE", "/tmp/store".into())]);
    serve.args(variables.map(|(name, value)| format!("--env={name}={value}")));
    serve
        .arg("node")
        .args(texts(&config["Entrypoint"]))
        .args(texts(&config["Cmd"]));
    store_and_find_a_line(serve, &ports, BINARY.as_ref(), dir.path()).await;

    let files = output_of(&mut buildah(&["mount", "node"]));
    let store = fs::metadata(format!("{}/tmp/store", files.trim())).unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::uid(&store), 65532);
}

fn texts(list: &Value) -> impl Iterator<Item = &str> {
    list.as_array()
        .unwrap()
        .iter()
        .map(|it| it.as_str().unwrap())
}
